//! Dissemination: how a sealed payload reaches a round's seats, and how a fold gets its certificate.
//!
//! The leader erasure-codes its payload into [`shred`]s and sends each to a relay, who sends it to every seat, or to one
//! group of them if the shreds are few. Each seat receives a large payload one and a half times, and acknowledges nothing. A seat
//! keeps one [`stream`] a round, which only that round's leader can fill, so no member can park data at a seat.
//! A large payload goes in [`instalment`]s as it fills, each with an [`assembly`] of its own.
//!
//! Folds' witnesses are several times the size of the transactions that they fold, and stay out of payloads. A
//! [`carrier`] has a few seats check each one, by their [`fold_checker`], and gives a leader only the certificate.

mod assembly;
mod carrier;
mod fold_checker;
mod instalment;
mod shred;
mod spread;
mod stream;

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use proofs::Round;
use proofs::committee::Committee;
use proofs::pool::MemberId;
use proofs::seats::Seats;

pub use self::assembly::Supply;
pub(crate) use self::carrier::{Carrier, SLOW_BYTES_A_SECOND};
pub(crate) use self::fold_checker::{CheckedFold, FoldChecker, Purpose};
pub use self::instalment::{INSTALMENT_WEIGHT, last_portion};
pub use self::shred::ShreddedPayload;
use self::spread::Spread;
use self::stream::Stream;
pub use self::stream::Unproposed;
use crate::consensus::{Pacemaker, Schedule, Upload};
use crate::ledger::Payload;
use crate::runtime::{Context, RoleHost, Tick};
use crate::wire::{Forecast, PayloadId, Portion, Shred};

/// A seat that the quorum has outrun goes on rebuilding a payload for this many rounds, to feed its keepers.
const ROUNDS_BEHIND: u32 = 2;
/// Where many relays fail, some group is short in nearly every round, and the quorum needs them all. So a leader whose
/// relays have failed gives all seats the same ones for this long, which is its next twelve payloads.
const UNGROUPED_ROUNDS: u32 = 108;

/// A host that takes the results of dissemination's jobs.
pub(crate) trait Host: RoleHost<Done: From<Rebuilt> + From<CheckedFold>> {}

/// The result of rebuilding and checking a payload.
pub(crate) struct Rebuilt {
    pub epoch: proofs::Epoch,
    round: Round,
    id: PayloadId,
    payload: Option<Arc<Payload>>,
    made: Made,
}

enum Made {
    /// With the instalments that it names.
    Portion(Portion, Vec<PayloadId>),
    /// All the portions together. The id is the last one's.
    Whole,
}

impl Rebuilt {
    pub fn is_joined(&self) -> bool {
        matches!(self.made, Made::Whole)
    }

    pub fn transaction_count(&self) -> usize {
        self.payload.as_ref().map_or(0, |payload| payload.transaction_count())
    }
}

/// One epoch's payloads, for the rounds near the present one.
#[derive(Default)]
pub(crate) struct Payloads {
    streams: BTreeMap<Round, Stream>,
    /// Those that we sealed.
    spreads: BTreeMap<(Round, Portion), Spread>,
    /// The last of our rounds whose relays failed.
    relays_failed_in: Option<Round>,
}

fn portions_of(round: Round) -> RangeInclusive<(Round, Portion)> {
    (round, Portion::Instalment(0))..=(round, Portion::Last)
}

impl Payloads {
    pub fn enter_round(&mut self, round: Round) {
        self.streams = self.streams.split_off(&round.minus(ROUNDS_BEHIND));
        self.spreads = self.spreads.split_off(portions_of(round).start());
    }

    /// Our stream for `round`, unless we have no seat in it or it is not near.
    fn stream(&mut self, schedule: &Schedule, round: Round) -> Option<&mut Stream> {
        if let Some(leader) = schedule.leader_of(round) {
            let new = || Stream::new(schedule.pool().committee(round), schedule.me, leader);
            self.streams.entry(round).or_insert_with(new).follow(leader);
        }
        self.streams.get_mut(&round).filter(|stream| stream.last.seats != Seats::default())
    }

    /// Sends out a portion that we have sealed.
    pub fn sealed(&mut self, cx: &mut Context<impl Host>, schedule: &Schedule, sealed: ShreddedPayload) {
        let (round, portion) = (sealed.round(), sealed.portion());
        if round >= schedule.round() {
            if let Some(stream) = self.stream(schedule, round) {
                stream.take_own(cx, &sealed);
            }
            // Groups save time and cost the leader bytes, and no one waits for an instalment.
            let is_grouped = portion == Portion::Last
                && self.relays_failed_in.is_none_or(|failed| failed.plus(UNGROUPED_ROUNDS) < round);
            let spread = Spread::start(cx, schedule.pool().committee(round), sealed, is_grouped);
            self.spreads.insert((round, portion), spread);
        }
    }

    /// The payload that we have sealed for `round`.
    pub fn own(&self, round: Round) -> Option<(PayloadId, Option<Forecast>)> {
        self.spreads.get(&(round, Portion::Last)).map(|spread| (spread.id(), spread.sealed.forecast()))
    }

    /// The instalments that we have sent for `round`, in order.
    pub fn own_instalments(&self, round: Round) -> impl Iterator<Item = PayloadId> {
        self.spreads.range(*portions_of(round).start()..(round, Portion::Last)).map(|(_, spread)| spread.id())
    }

    pub fn handle_shred(
        &mut self,
        cx: &mut Context<impl Host>,
        schedule: &Schedule,
        from: MemberId,
        (portion, shred): (Portion, Shred),
        relay: bool,
    ) {
        if let Some(stream) = self.stream(schedule, shred.round()) {
            stream.receive(cx, schedule.round(), from, (portion, shred), relay);
        }
    }

    pub fn handle_want(
        &mut self,
        cx: &mut Context<impl Host>,
        from: MemberId,
        (round, portion): (Round, Portion),
        held: Seats,
    ) {
        if let Some(spread) = self.spreads.get_mut(&(round, portion)) {
            spread.handle_want(cx, from, held);
            self.relays_failed_in = self.relays_failed_in.max(spread.have_relays_failed().then_some(round));
        }
    }

    /// We have proposed our payload for `round`, so its seats may now ask for shreds.
    pub fn proposed(&mut self, round: Round) {
        self.spreads.range_mut(portions_of(round)).for_each(|(_, spread)| spread.proposals = 1);
    }

    /// Our proposal for `round` has not been notarized in the usual time.
    pub fn resend(&mut self, cx: &mut Context<impl Host>, round: Round) {
        self.spreads.range_mut(portions_of(round)).for_each(|(_, spread)| spread.repair(cx));
    }

    /// A proposal has named the payload of `committee`'s round. Any other payload for that round is dropped.
    pub fn expect(
        &mut self,
        cx: &Context<impl Host>,
        me: MemberId,
        committee: &Committee,
        leader: MemberId,
        id: PayloadId,
    ) {
        let new = || Stream::new(committee.clone(), me, leader);
        self.streams.entry(committee.round()).or_insert_with(new).expect(cx.now.tick, leader, id);
    }

    pub fn rebuilt(&mut self, cx: &mut Context<impl Host>, pacemaker: &mut Pacemaker, rebuilt: Rebuilt) {
        if let Some(stream) = self.streams.get_mut(&rebuilt.round) {
            stream.rebuilt(cx, pacemaker, rebuilt);
        }
    }

    /// How far we have got with the payload that was proposed for `round`.
    pub fn supply(&self, round: Round) -> Supply {
        self.streams.get(&round).map_or(Supply::Short, |stream| stream.supply().clone())
    }

    /// Whose the present round's payload is, and how much is uploaded to spread it.
    pub fn upload(&self, schedule: &Schedule, pacemaker: &Pacemaker) -> Upload {
        let is_trusted = !schedule.is_trial || pacemaker.are_all_failing();
        Upload {
            broker: is_trusted.then(|| schedule.pool().member(schedule.leader()).broker),
            bytes: self.streams.get(&schedule.round()).map_or(0, Stream::upload_bytes),
        }
    }

    /// The payloads that we have rebuilt, of `rounds`.
    pub fn ready(&self, rounds: Range<Round>) -> impl Iterator<Item = &Payload> {
        self.streams.range(rounds).filter_map(|(_, stream)| match stream.supply() {
            Supply::Ready(payload) => Some(&**payload),
            _ => None,
        })
    }

    /// The payloads from round `first` on that are checked and have a forecast, and whose proposals have yet to come.
    pub fn unproposed(&self, first: Round) -> impl Iterator<Item = Unproposed<'_>> {
        self.streams.range(first..).filter_map(|(_, stream)| stream.unproposed())
    }

    /// When the first shred of that round's last portion came, when there were enough, and when the payload had been checked.
    pub fn times(&self, round: Round) -> [Option<Tick>; 3] {
        let times = |it: &Stream| [it.last.first_shred_at, it.last.complete_at, it.checked_at];
        self.streams.get(&round).map_or([None; 3], times)
    }

    /// Whether not one shred has come of the last portion that was proposed for `round`.
    pub fn has_nothing(&self, round: Round) -> bool {
        self.streams.get(&round).is_none_or(|stream| stream.last.has_nothing())
    }

    /// Asks for the shreds that the present round still lacks, once they are overdue.
    pub fn advance(&mut self, cx: &mut Context<impl Host>, schedule: &Schedule, pacemaker: &Pacemaker) {
        let upload_time = pacemaker.uploads.time_for(self.upload(schedule, pacemaker));
        if let Some(stream) = self.streams.get_mut(&schedule.round()) {
            stream.fetch(cx, pacemaker, upload_time);
        }
    }
}
