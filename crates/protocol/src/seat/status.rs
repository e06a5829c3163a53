//! What a seat can tell its operator.

use proofs::certificate::Evidence;
use proofs::registry::Name;
use proofs::seats::Seats;
use proofs::{Round, Rule};

use super::Seat;
use super::duty_times::DutyTimes;
use super::eligibility::VoteEligibility;
use crate::mempool::BatcherStages;
use crate::storage::AbstainReason;

#[derive(Clone, Debug, Default)]
pub struct SeatStatus {
    /// The present round, if this peer is in the pool.
    pub round: Option<Round>,
    /// Whether it has shown, since it started, that it cannot vote twice.
    pub may_vote: bool,
    /// Why its WAL could not vouch for it, should the log be stuck without it.
    pub doubt: Option<AbstainReason>,
    /// Only then is it sent the round's votes.
    pub is_on_duty: bool,
    /// The seats of the present round that this peer knows to be up, once the log has stood still for a second.
    pub seats_heard: usize,
    /// The seats of brokers that have no voter left. No one is waited for in those.
    pub seats_empty: usize,
    /// The round's members that it waits for, each with the number of seats that it holds.
    pub unheard: Vec<(Name, usize)>,
    /// Those of them, this peer included, that are up but may have forgotten a vote.
    pub abstaining: Vec<(Name, AbstainReason)>,
    pub window_bytes: usize,
    pub duty_times: DutyTimes,
    pub batcher_stages: BatcherStages,
    /// The weight left in the budget of this peer's broker. Only a member of the pool knows, from protocol version 2 on.
    pub budget_left: Option<u64>,
    pub evidence: Vec<Evidence>,
}

impl Seat {
    /// Whether it has shown, since it started, that it cannot vote twice.
    pub fn may_vote(&self) -> bool {
        matches!(self.standing, VoteEligibility::Sure(..))
    }

    /// Who has been heard is worked out only if the round `is_slow`, since no one asks otherwise.
    pub fn status(&self, is_slow: bool) -> SeatStatus {
        let mut status = SeatStatus {
            may_vote: self.may_vote(),
            doubt: self.standing.doubt(&self.held.wal),
            window_bytes: self.held.blocks.tip.window.bytes(),
            batcher_stages: self.mempool.batcher.stages,
            duty_times: self.held.duty_times,
            evidence: self.held.wal.evidence.clone(),
            ..SeatStatus::default()
        };
        if let Some(duty) = &self.duty {
            let (committee, mut heard) = (&duty.schedule.committee, Seats::default());
            (status.round, status.is_on_duty) = (Some(committee.round()), duty.schedule.is_on_duty());
            let (tip, broker) = (&self.held.blocks.tip, duty.pool.member(duty.me).broker);
            status.budget_left = tip.header().protocol.has(Rule::Budgets).then(|| tip.budgets.left(broker));
            let holders = if is_slow { committee.seats_by_member() } else { Default::default() };
            for (member, seats) in holders {
                if duty.pool.member(member).is_empty() {
                    status.seats_empty += seats.count();
                    continue;
                }
                let key = duty.pool.key(member);
                let has_voted =
                    duty.collector.votes_of(member).any(|vote| vote.statement.round == committee.round());
                // One that voted and then died is waited for too, since a round takes more than one vote.
                let is_up = member == duty.me
                    || (has_voted || self.recalling.contains(&key))
                        && !self.held.pacemaker.silent.contains(&key);
                let doubt = match member == duty.me {
                    true => status.doubt.filter(|_| !status.may_vote),
                    false => self.abstaining.get(&key).copied(),
                };
                if is_up && doubt.is_none() {
                    heard |= seats;
                } else {
                    let name = &duty.pool.member(member).name;
                    status.unheard.push((name.clone(), seats.count()));
                    status.abstaining.extend(doubt.map(|doubt| (name.clone(), doubt)));
                }
            }
            status.seats_heard = heard.count();
        }
        status
    }
}
