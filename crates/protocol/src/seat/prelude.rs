//! The next epoch's first payloads, which are built and spread while this epoch's last blocks are being voted on.
//!
//! Whether a payload is valid depends on no state, and the roster says who leads the first rounds. So only the first
//! proposal need wait for the closing block's certificate. No vote is cast here.

use proofs::{Epoch, PeerKey, Round};

use super::{Done, Held, Host};
use crate::consensus::Schedule;
use crate::dissemination::Payloads;
use crate::mempool::{Batcher, Builder};
use crate::runtime::Context;
use crate::wire::{Portion, SeatMessage};

pub struct Prelude {
    /// As of the first round.
    schedule: Schedule,
    pub builder: Builder,
    pub payloads: Payloads,
}

impl Prelude {
    /// There is none unless we are in the next pool. Payloads are made by the tip's rules, so there is none before a
    /// switch of versions either.
    pub fn start(cx: &Context<impl Host>, held: &Held) -> Option<Self> {
        let pool = cx.chain.pool(cx.chain.epoch().next())?;
        let is_ours = cx.me.voting.is_some() && pool.protocol() == cx.chain.tip().protocol;
        let me = pool.find(&cx.me.key).filter(|_| is_ours)?;
        let timing = held.pacemaker.enter(cx.now.tick);
        let schedule = Schedule::new(pool.committee(Round(1)), me, &held.blocks.tip, timing);
        Some(Self { schedule, builder: Builder::default(), payloads: Payloads::default() })
    }

    pub fn epoch(&self) -> Epoch {
        self.schedule.pool().epoch()
    }

    pub fn takes(&self, message: &SeatMessage) -> bool {
        message.epoch() == Some(self.epoch())
            && matches!(
                message,
                SeatMessage::Part(_)
                    | SeatMessage::Taken(_)
                    | SeatMessage::Shred { .. }
                    | SeatMessage::Instalment { .. }
            )
    }

    pub fn receive(
        &mut self,
        cx: &mut Context<impl Host>,
        (held, batcher): (&Held, &mut Batcher),
        from: PeerKey,
        message: SeatMessage,
    ) {
        let schedule = &self.schedule;
        let Some(from) = schedule.pool().find(&from) else { return };
        match message {
            SeatMessage::Part(part) => {
                self.builder.handle_part((schedule, &held.blocks.tip), held.cap.weight(), from, part)
            }
            SeatMessage::Taken(taken) => {
                batcher.in_next_epoch(|batcher| batcher.handle_taken(cx, schedule, &held.cap, from, &taken))
            }
            SeatMessage::Shred { shred, relay } => {
                self.payloads.handle_shred(cx, schedule, from, (Portion::Last, shred), relay)
            }
            SeatMessage::Instalment { number, shred, relay } => {
                self.payloads.handle_shred(cx, schedule, from, (Portion::Instalment(number), shred), relay)
            }
            _ => {}
        }
    }

    /// Takes the result of a job, or gives it back if the job was not for the next epoch.
    pub fn done(&mut self, cx: &mut Context<impl Host>, held: &mut Held, done: Done) -> Option<Done> {
        match done {
            Done::Parts(checked) if checked.epoch == self.epoch() => {
                self.builder.checked(cx.now.tick, checked)
            }
            Done::Sealed(sealed) if sealed.epoch() == self.epoch() => {
                self.payloads.sealed(cx, &self.schedule, *sealed)
            }
            Done::Rebuilt(rebuilt) if rebuilt.epoch == self.epoch() => {
                self.payloads.rebuilt(cx, &mut held.pacemaker, rebuilt)
            }
            done => return Some(done),
        }
        None
    }

    /// Does whatever has become possible. `present` is this epoch's schedule, if we are in its pool too.
    pub fn advance(
        &mut self,
        cx: &mut Context<impl Host>,
        (held, batcher): (&Held, &mut Batcher),
        present: Option<&Schedule>,
    ) {
        let (tip, state, pacemaker) = (cx.chain.tip(), &held.blocks.tip, &held.pacemaker);
        let left = cx.federation().settings.closing(self.epoch().previous()).since(tip.height);
        let Some(timing) = pacemaker.opening(cx.chain.moved_at, tip, left) else { return };
        self.schedule.timing = timing;
        let schedule = &self.schedule;
        let is_batcher = |schedule: &Schedule| schedule.pool().is_batcher(schedule.me);
        if is_batcher(schedule)
            && !present.is_some_and(|present| is_batcher(present) && batcher.has_open_round(present))
            && cx.is_time(pacemaker.first_parts_at(timing))
        {
            for (id, part) in batcher.in_next_epoch(|batcher| batcher.advance(cx, schedule)) {
                self.builder.take_own(cx.now.tick, (schedule, state), held.cap.weight(), id, part);
            }
        }
        self.builder.advance(
            cx,
            (schedule, pacemaker, &self.payloads),
            (state, false),
            held.cap.limits(),
            |_| true,
        );
    }
}
