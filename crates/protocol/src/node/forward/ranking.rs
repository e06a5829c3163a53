//! Which keeper a member asks first, and how long it waits before it asks the next as well.

use std::collections::BTreeMap;
use std::time::Duration;

use proofs::PeerKey;

use crate::runtime::{Tick, ms};
use crate::wire::keeper::FRONT_KEEPERS;

/// How long it is remembered that a keeper has failed, or was slower than another.
pub const SUSPICION: Duration = ms(300_000);
const HEDGE_GAP_FIRST: Duration = ms(100);
const HEDGE_GAP_MIN: Duration = ms(40);
const HEDGE_GAP_MAX: Duration = ms(500);
/// So many answers earn one hedge, so that keepers that are all slow get little more work.
const ANSWERS_A_HEDGE: u32 = 4;
pub const HEDGES_AHEAD: u32 = 64;

#[derive(Default)]
pub struct Ranking {
    marks: BTreeMap<PeerKey, Penalties>,
    sweep_at: Tick,
    /// A moving average of how long true answers take.
    answer_time: Option<Duration>,
    /// The answers that have yet to pay for hedges.
    hedge_debt: u32,
}

/// Until when each is held against a keeper.
#[derive(Clone, Copy, Default)]
struct Penalties {
    failed: Tick,
    outrun: Tick,
}

impl Ranking {
    /// Sorts a shard's first `keepers`, best first. One that is not in front may be resting, and has no link dialled ahead, so
    /// it goes before only those that have failed.
    pub fn order(&self, now: Tick, keepers: impl Iterator<Item = PeerKey>) -> Vec<PeerKey> {
        let mut ranked = Vec::from_iter(keepers.enumerate());
        ranked.sort_by_key(|(rank, keeper)| {
            let Penalties { failed, outrun } = self.marks.get(keeper).copied().unwrap_or_default();
            (failed.max(now), *rank >= FRONT_KEEPERS, outrun.max(now))
        });
        ranked.into_iter().map(|(_, keeper)| keeper).collect()
    }

    /// `keeper` has lied, or has not answered at all.
    pub fn suspect(&mut self, now: Tick, keeper: PeerKey) {
        self.marks_of(now, keeper).failed = now + SUSPICION;
    }

    /// Another has answered a read that `keeper` was asked too.
    pub fn note_outrun(&mut self, now: Tick, keeper: PeerKey) {
        self.marks_of(now, keeper).outrun = now + SUSPICION;
    }

    fn marks_of(&mut self, now: Tick, keeper: PeerKey) -> &mut Penalties {
        if now >= self.sweep_at {
            self.sweep_at = now + SUSPICION;
            self.marks.retain(|_, marks| now < marks.failed.max(marks.outrun));
        }
        self.marks.entry(keeper).or_default()
    }

    pub fn note_answer(&mut self, took: Duration) {
        self.answer_time = Some((self.answer_time.unwrap_or(HEDGE_GAP_FIRST / 2) * 15 + took) / 16);
        self.hedge_debt = self.hedge_debt.saturating_sub(1);
    }

    pub fn hedge_gap(&self) -> Duration {
        self.answer_time.map_or(HEDGE_GAP_FIRST, |usual| (HEDGE_GAP_MIN + usual * 3 / 2).min(HEDGE_GAP_MAX))
    }

    /// Whether another keeper may be asked just because one is late.
    pub fn spend_hedge(&mut self) -> bool {
        let is_earned = self.hedge_debt < HEDGES_AHEAD * ANSWERS_A_HEDGE;
        self.hedge_debt += if is_earned { ANSWERS_A_HEDGE } else { 0 };
        is_earned
    }
}
