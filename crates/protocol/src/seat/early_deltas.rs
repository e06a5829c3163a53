//! Deltas that a member applies before their blocks are notarized, because it is about to lead or come on duty.
//!
//! A state made here is only a guess. It is not logged, served or voted on until its block's identity is known to be
//! notarized, and that identity commits to all of the state. Only the seats whose task it is to send us a round's delta
//! are heard, and only once a round, so a lying crewmate costs us one delta's work in each round that it is on duty.

use std::collections::BTreeMap;
use std::sync::Arc;

use proofs::pool::MemberId;
use proofs::{BlockId, Epoch, Round};

use super::decision::may_follow;
use super::{Done, Host, route};
use crate::consensus::{CLOCK_SKEW_MAX, ROUNDS_AHEAD, Schedule};
use crate::ledger::{Block, State, StateDelta};
use crate::runtime::{Context, Urgency};

/// Each state has its own copy of the pages that its block touched.
const STATES_MAX: usize = 4;

/// A full block of appointments has a delta of under 2 MB.
const DELTA_BYTES_MAX: usize = 4 << 20;

pub struct AppliedEarly {
    round: (Epoch, Round),
    pub block: Option<Block>,
}

enum Stage {
    Waiting(Arc<StateDelta>),
    Applying(BlockId),
    Applied(Block),
    /// The delta was false, or its block has been handed over.
    Spent,
}

#[derive(Default)]
pub struct EarlyDeltas {
    rounds: BTreeMap<(Epoch, Round), Stage>,
    /// The last round whose state we know that we will soon need.
    wanted: (Epoch, Round),
}

impl EarlyDeltas {
    pub fn offer(
        &mut self,
        cx: &Context<impl Host>,
        schedule: &Schedule,
        from: MemberId,
        delta: &Arc<StateDelta>,
    ) {
        let (pool, me, header) = (schedule.pool(), schedule.me, &delta.leaf.header);
        let near = schedule.round().previous()..schedule.round().plus(ROUNDS_AHEAD);
        let skew = header.time.since(cx.now.wall).max(cx.now.wall.since(header.time));
        if header.epoch != pool.epoch() || !near.contains(&header.round) || skew > CLOCK_SKEW_MAX {
            return;
        }
        let next = [1, 2].map(|ahead| header.round.plus(ahead));
        let will_lead = next.iter().any(|round| schedule.leader_of(*round) == Some(me));
        if route::sends_delta(&pool.committee(header.round), from, me, will_lead)
            && delta.bytes() <= DELTA_BYTES_MAX
        {
            let round = (header.epoch, header.round);
            self.rounds.entry(round).or_insert_with(|| Stage::Waiting(delta.clone()));
            if will_lead || next.iter().any(|round| pool.committee(*round).has(me)) {
                self.wanted = self.wanted.max(round);
            }
        }
    }

    /// Starts on the oldest delta that is wanted and whose parent is here or is `held`.
    pub fn advance<'a>(
        &mut self,
        cx: &mut Context<impl Host>,
        schedule: &Schedule,
        held: impl Fn(BlockId) -> Option<&'a Arc<State>>,
    ) -> Option<()> {
        let pool = schedule.pool();
        self.rounds.retain(|round, _| *round >= (pool.epoch(), schedule.round().minus(2)));
        let is_busy = self.rounds.values().any(|stage| matches!(stage, Stage::Applying(_)));
        if is_busy || self.states().count() >= STATES_MAX {
            return None;
        }
        let (round, delta, parent) = self.rounds.range(..=self.wanted).find_map(|(round, stage)| {
            let Stage::Waiting(delta) = stage else { return None };
            let id = delta.leaf.parent();
            let parent = held(id).or_else(|| self.states().find(|state| state.id == id))?;
            Some((*round, delta.clone(), parent.clone()))
        })?;
        self.rounds.insert(round, Stage::Applying(delta.leaf.id()));
        let pool = pool.clone();
        cx.out.work(Urgency::Soon, move || {
            let is_routine =
                may_follow(&parent, &pool, round.1, delta.leaf.header.time) && delta.is_routine();
            let block = is_routine.then(|| parent.apply(&pool, &delta).ok()).flatten();
            Done::AppliedEarly(Box::new(AppliedEarly { round, block }))
        });
        Some(())
    }

    pub fn applied(&mut self, AppliedEarly { round, block }: AppliedEarly) {
        if let Some(stage) = self.rounds.get_mut(&round) {
            *stage = block.map_or(Stage::Spent, Stage::Applied);
        }
    }

    pub fn states(&self) -> impl Iterator<Item = &Arc<State>> {
        self.rounds.values().filter_map(|stage| match stage {
            Stage::Applied(block) => Some(&block.state),
            _ => None,
        })
    }

    pub fn is_applying(&self, id: BlockId) -> bool {
        self.rounds.values().any(|stage| matches!(stage, Stage::Applying(own) if *own == id))
    }

    /// Block `id` is now known to be on the way to a notarized one. Hands it over if it has been applied, and otherwise
    /// leaves it to the caller.
    pub fn take(&mut self, id: BlockId) -> Option<Block> {
        let stage = self.rounds.values_mut().find(|stage| match stage {
            Stage::Waiting(delta) => delta.leaf.id() == id,
            Stage::Applied(block) => block.state.id == id,
            Stage::Applying(_) | Stage::Spent => false,
        })?;
        let Stage::Applied(block) = std::mem::replace(stage, Stage::Spent) else { return None };
        Some(block)
    }
}
