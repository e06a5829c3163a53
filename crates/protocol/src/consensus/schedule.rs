//! The present round and the next few, as one member of the pool sees them.

use std::sync::Arc;

use proofs::Round;
use proofs::committee::Committee;
use proofs::pool::{MemberId, Pool};
use proofs::seats::Seats;

use super::Timing;
use crate::ledger::State;

/// Messages for rounds further ahead than this are dropped. A term's rounds are further apart, so whoever leads each
/// of these rounds is settled already.
pub const ROUNDS_AHEAD: u32 = 6;
/// A whole round waits for its leader. So for this many rounds before its own, a leader is sent every certificate and
/// delta three times over, and asks at once for any that it still lacks.
pub const LEADER_WARNING_ROUNDS: u32 = 3;

/// Made afresh as each round begins.
pub struct Schedule {
    pub me: MemberId,
    pub committee: Committee,
    /// Our seats in the present round.
    pub seats: Seats,
    /// Whether we hold a seat in the present round or the next, or are about to lead.
    pub is_needed_soon: bool,
    /// Whether the present round's leader has yet to show that it makes blocks.
    pub is_trial: bool,
    pub timing: Timing,
    /// The state after the block that the present round should extend, once we have that state.
    pub parent: Option<Arc<State>>,
    /// From the present round on. A round keeps the leader that it began with, though more may be certified meanwhile.
    leaders: [MemberId; ROUNDS_AHEAD as usize + 1],
}

impl Schedule {
    /// `tip` is the last certified state.
    pub fn new(committee: Committee, me: MemberId, tip: &State, timing: Timing) -> Self {
        let (pool, round) = (committee.pool(), committee.round());
        let leaders: [_; _] =
            std::array::from_fn(|ahead| tip.leader(&pool.committee(round.plus(ahead as u32))));
        let leads_soon = leaders[..=LEADER_WARNING_ROUNDS as usize].contains(&me);
        let is_needed_soon = committee.has(me) || pool.committee(round.next()).has(me) || leads_soon;
        let (seats, is_trial) = (committee.seats_of(me), tip.is_trial(&committee));
        Self { me, seats, is_needed_soon, is_trial, committee, timing, parent: None, leaders }
    }

    pub fn pool(&self) -> &Arc<Pool> {
        self.committee.pool()
    }

    pub fn round(&self) -> Round {
        self.committee.round()
    }

    pub fn is_on_duty(&self) -> bool {
        self.seats != Seats::default()
    }

    /// Who leads the present round.
    pub fn leader(&self) -> MemberId {
        self.leaders[0]
    }

    /// Whether we lead the present round, or one that may already have parts on their way to us.
    pub fn has_us_leading(&self) -> bool {
        self.leaders.contains(&self.me)
    }

    /// Who leads `round`, unless that round is over or too far ahead.
    pub fn leader_of(&self, round: Round) -> Option<MemberId> {
        self.leaders.get(round.0.checked_sub(self.round().0)? as usize).copied()
    }

    /// Whether the epoch will close before `round`, unless a round is skipped meanwhile.
    pub fn is_past_closing(&self, round: Round) -> bool {
        let closing = self.pool().federation().settings.closing(self.pool().epoch());
        let blocks = u64::from(round.since(self.round())) + 1;
        self.parent.as_ref().is_some_and(|parent| parent.id.height.plus(blocks) > closing)
    }
}
