//! Telling the members that hold no seat how long a round's steps take, which only seats can measure.
//!
//! A leader that is in no crew seals its payloads by these times. A member of the next pool starts its timeouts from
//! them, or on a slow network a new pool would skip its first leaders. A liar moves only its own share of the samples.

use proofs::committee::Committee;
use proofs::pool::MemberId;
use proofs::{PeerKey, Round};

use super::Host;
use super::route::{self, COLLECTORS};
use crate::consensus::{BLOCK_GAP, LEADER_WARNING_ROUNDS, Pacemaker, Schedule};
use crate::ledger::State;
use crate::runtime::Context;
use crate::wire::{SeatMessage, StepTimes};

/// The next pool is told at each of an epoch's last few blocks.
const CLOSING_BLOCKS: u64 = 5;

/// We have decided the block that leads to `state`, as one of `committee`.
pub fn report(
    cx: &mut Context<impl Host>,
    pacemaker: &Pacemaker,
    (committee, me): (&Committee, MemberId),
    state: &State,
) {
    let (pool, round, mut to) = (committee.pool(), committee.round(), Vec::new());
    if committee.collectors(COLLECTORS).contains(&me) {
        let leader = state.leader(&pool.committee(round.plus(LEADER_WARNING_ROUNDS)));
        to.extend((pool.stake(leader) == 0).then(|| pool.key(leader)));
    }
    if cx.federation().settings.closing(pool.epoch()).since(state.id.height) < CLOSING_BLOCKS {
        to.extend(route::incoming(committee, me, state, cx.chain));
    }
    if !to.is_empty() {
        cx.out.send_all(to, SeatMessage::StepTimes(round, pacemaker.step_times()));
    }
}

/// `schedule` is ours, if we are in the present pool.
pub fn receive(
    cx: &mut Context<impl Host>,
    pacemaker: &mut Pacemaker,
    schedule: Option<&Schedule>,
    from: PeerKey,
    (round, times): (Round, StepTimes),
) {
    let is_reporter = match schedule {
        Some(schedule) => {
            let pool = schedule.pool();
            pool.stake(schedule.me) == 0
                && schedule.leader_of(round.plus(LEADER_WARNING_ROUNDS)) == Some(schedule.me)
                && pool.committee(round).collectors(COLLECTORS).iter().any(|id| pool.key(*id) == from)
        }
        None => route::feeds_incoming(cx.chain, from, cx.me.key),
    };
    if is_reporter && cx.grants(from, "step times", 8 * BLOCK_GAP) {
        pacemaker.note_step_times(times);
    }
}
