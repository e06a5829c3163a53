//! When a restarted peer may vote again. It cannot know that its disk is current.
//!
//! It sends a heartbeat with a fresh nonce, and votes from the round after one whose certify votes cover it:
//! it cannot have voted there before. Only if the log is stuck without it does it fall back on its WAL and
//! on what the committee remembers, and only as [`crate::storage`] allows.

use std::time::Duration;

use proofs::certificate::Vote;
use proofs::codec::List;
use proofs::committee::Committee;
use proofs::outcome::OutcomeProof;
use proofs::pool::MemberId;
use proofs::seats::SEATS;
use proofs::transaction::{Offer, SignedTransaction, WINDOW_BLOCKS};
use proofs::{ClaimedHeader, Epoch, Height, Round};

use super::epoch_state::EpochState;
use super::wal::Wal;
use super::{Held, Host, route};
use crate::runtime::{Context, Tick, ms};
use crate::storage::{AbstainReason, may_resume};
use crate::wire::{Message, SeatMessage, Submission};

/// An idle log with a dead leader moves more often than this.
const STUCK_AFTER: Duration = ms(2500);
/// Members off duty ask later, and so not at all when the seats resume at once.
const STUCK_OFF_DUTY_AFTER: Duration = ms(4000);
/// How long after its own start a peer waits for the last of those that it has asked. Bookings should flow within 15 s.
const STRAGGLERS_WAIT: Duration = ms(8000);
const ASK_AGAIN: Duration = ms(500);
/// Outside a large pool, peers that start together spread their heartbeats over this many blocks.
const SPREAD_BLOCKS: u64 = 64;
const RESEND_BLOCKS: u64 = 16;

pub enum VoteEligibility {
    Unsure(Box<Unsure>),
    /// It may vote from this round on.
    Sure(Epoch, Round),
}

#[derive(Default)]
pub struct Heartbeat {
    signed: Option<SignedTransaction>,
    send_at: Tick,
    send_from: Option<Height>,
    sent: usize,
    /// The block that it is in. That and all later ones were made since this peer started.
    pub saved: Option<Height>,
    /// The round after the one that certified that block. Only this run of the program can have voted from then on.
    pub covers_from: Option<(Epoch, Round)>,
}

#[derive(Default)]
pub struct Unsure {
    /// The operator's word that the WAL lacks nothing.
    is_trusted: bool,
    started: Option<Tick>,
    nonce: Option<u64>,
    /// The members of this epoch's pool that have said what they remember.
    recalled: (Epoch, Vec<MemberId>),
    recall_at: Tick,
    recalls: usize,
    /// How many it asks, beyond the usual collectors.
    widened: usize,
}

impl VoteEligibility {
    /// Why `journal` may lack a vote, unless the operator has vouched for it.
    pub fn doubt(&self, wal: &Wal) -> Option<AbstainReason> {
        wal.doubt().filter(|_| !matches!(self, Self::Unsure(unsure) if unsure.is_trusted))
    }

    /// The first round of `epoch` in which this peer may vote.
    pub fn first_round(&self, epoch: Epoch) -> Option<Round> {
        match *self {
            Self::Sure(since, round) if since == epoch => Some(round),
            Self::Sure(since, _) if since < epoch => Some(Round(1)),
            _ => None,
        }
    }
}

impl Heartbeat {
    pub fn send(&mut self, cx: &mut Context<impl Host>) {
        if self.saved.is_some() || !self.has_turn(cx) || !cx.is_time(self.send_at) {
            return;
        }
        self.send_at = cx.wake_by(cx.now.tick + ASK_AGAIN);
        let known = cx.chain.tip().height;
        if self.signed.as_ref().is_none_or(|old| known.since(old.read_height()) > WINDOW_BLOCKS / 8) {
            let nonce =
                [cx.random().to_le_bytes(), cx.random().to_le_bytes()].concat().try_into().expect("16 bytes");
            let offer = Offer {
                nonce,
                read_height: known,
                common: Default::default(),
                choices: List::default(),
                holders: List::default(),
                action: None,
                claims: None,
            };
            self.signed = offer.sign(cx.federation().id, &cx.me.secret).ok();
        }
        let (pool, turn) = (cx.chain.latest_pool(), self.sent / 2 + usize::from(cx.me.key.0[0]));
        // Every other try goes by stake, since most batchers may be one liar's.
        let in_turn = pool.batchers()[turn % pool.batchers().len()];
        let batcher =
            pool.key(if self.sent.is_multiple_of(2) { in_turn } else { pool.batcher_by_stake(turn) });
        self.sent += 1;
        let heartbeat = self
            .signed
            .iter()
            .map(|each| Submission { transaction: each.transaction().clone(), insist: true });
        cx.out.send(batcher, Message::Submit { known, transactions: List::first_of(heartbeat) });
    }

    /// No round waits for a peer outside a large pool, and each try costs a handshake. So it goes by blocks and not by
    /// the clock, or thousands would keep a slow log slow.
    fn has_turn(&mut self, cx: &Context<impl Host>) -> bool {
        let (tip, turn) = (cx.chain.tip().height, u64::from(cx.me.key.0[1]) % SPREAD_BLOCKS);
        if !cx.chain.keeps_to_a_few() {
            return true;
        }
        let from = self.send_from.get_or_insert(tip.plus(turn));
        let has_turn = tip >= *from;
        if has_turn {
            (*from, self.send_at) = (tip.plus(RESEND_BLOCKS), cx.now.tick);
        }
        has_turn
    }

    /// Any outcome will do: even a denial shows that the block was made after the nonce was.
    pub fn handle_receipts(
        &mut self,
        cx: &Context<impl Host>,
        header: ClaimedHeader,
        outcomes: &OutcomeProof,
    ) -> Option<VoteEligibility> {
        let id = self.signed.as_ref()?.id();
        let pool = cx
            .chain
            .pool(header.leaf.header.epoch)
            .filter(|_| outcomes.found.iter().any(|each| each.id == id))?;
        let header = header.verify(pool).ok()?;
        outcomes.receipts(&header).ok()?;
        (self.signed, self.saved) = (None, Some(header.height));
        let (epoch, round) =
            *self.covers_from.insert((header.epoch, header.certified_by().statement.round.next()));
        Some(VoteEligibility::Sure(epoch, round))
    }
}

impl Unsure {
    pub fn new(is_trusted: bool) -> Self {
        Self { is_trusted, ..Self::default() }
    }

    /// Asks the collectors what they remember, if the log is stuck, and resumes once enough of them have answered.
    /// Members off duty do so too, or each round's new seats would start from nothing. A peer in `doubt` only says so.
    pub fn recall(
        &mut self,
        cx: &mut Context<impl Host>,
        duty: &EpochState,
        doubt: Option<AbstainReason>,
    ) -> Option<VoteEligibility> {
        let (committee, epoch) = (&duty.schedule.committee, duty.pool.epoch());
        let (started, is_on_duty) = (*self.started.get_or_insert(cx.now.tick), duty.schedule.is_on_duty());
        if !cx.is_time(cx.chain.moved_at + if is_on_duty { STUCK_AFTER } else { STUCK_OFF_DUTY_AFTER }) {
            return None;
        }
        if self.recalled.0 != epoch {
            self.recalled = (epoch, vec![duty.me]);
        }
        let asked = self.asked(committee);
        let (heard, unheard): (Vec<_>, Vec<_>) =
            asked.into_iter().partition(|member| self.recalled.1.contains(member));
        let seats = |members: &[MemberId]| {
            members.iter().map(|member| committee.seats_of(*member).count()).sum::<usize>()
        };
        let (seats_heard, seats_unheard) = (seats(&heard), seats(&unheard));
        let has_most = seats_heard > 2 * seats_unheard;
        let has_enough = seats_unheard == 0 || has_most && cx.is_time(started + STRAGGLERS_WAIT);
        // The headers that we still lack may show that our disk is old.
        let has_caught_up = duty.agreement.certified().1.height <= cx.chain.tip().height;
        if may_resume(doubt) && has_enough && has_caught_up {
            tracing::info!(
                seats_unheard,
                "the log was stuck, so this peer votes again on the word of its journal"
            );
            return Some(VoteEligibility::Sure(epoch, Round(1)));
        }
        if !cx.is_time(self.recall_at) {
            return None;
        }
        self.recall_at = cx.wake_by(cx.now.tick + 2 * ASK_AGAIN);
        self.recalls += 1;
        if let Some(doubt) = doubt.filter(|_| is_on_duty) {
            // The other seats are told a few at a time, so that their operators need not take this peer for dead.
            let all = committee.collectors(SEATS);
            let turn = all.iter().cycle().skip((self.recalls - 1) * route::COLLECTORS_MAX % all.len());
            let to = turn.take(route::COLLECTORS_MAX.min(all.len())).map(|member| duty.pool.key(*member));
            cx.out.send_all(to, SeatMessage::Abstaining { epoch, doubt });
        }
        if may_resume(doubt) {
            if !has_most {
                self.widen(heard.len() > unheard.len() || seats_heard > seats_unheard);
            }
            let nonce = *self.nonce.get_or_insert_with(|| cx.random());
            let asked = self.asked(committee).into_iter();
            let unheard = asked.filter(|member| !self.recalled.1.contains(member));
            cx.out
                .send_all(unheard.map(|member| duty.pool.key(member)), SeatMessage::Recall { epoch, nonce });
        }
        None
    }

    /// Votes go only to collectors, so they are who might remember ours. In the end that is every seat that someone holds.
    fn asked(&self, committee: &Committee) -> Vec<MemberId> {
        let mut asked = committee.collectors(route::COLLECTORS_MAX + self.widened);
        asked.retain(|member| !committee.pool().member(*member).is_empty());
        asked
    }

    /// Each member that is asked costs a handshake. So their number doubles only while most are answering, which shows
    /// that it is weight that is lacking, and not time.
    fn widen(&mut self, are_most_answering: bool) {
        let more = match are_most_answering {
            true => route::COLLECTORS_MAX + self.widened,
            false if self.recalls.is_multiple_of(4) => route::COLLECTORS_MAX,
            false => 0,
        };
        self.widened = (self.widened + more).min(SEATS);
    }

    pub fn handle_recalled(
        &mut self,
        cx: &mut Context<impl Host>,
        held: &mut Held,
        duty: &mut EpochState,
        from: MemberId,
        nonce: u64,
        votes: &[Vote],
    ) {
        if self.nonce != Some(nonce)
            || self.recalled.0 != duty.pool.epoch()
            || self.recalled.1.contains(&from)
        {
            return;
        }
        self.recalled.1.push(from);
        for vote in votes.iter().filter(|vote| vote.statement.epoch == self.recalled.0) {
            if !held.wal.votes(self.recalled.0).any(|known| known == vote.statement) {
                if !vote.is_by(&duty.pool, duty.me) {
                    return;
                }
                held.wal.compare(vote.statement, cx.out);
                duty.recall(cx, held, vote.statement);
            }
        }
    }
}
