//! The cap: how much weight this member puts into a payload when it leads.
//!
//! Every member times the blocks as they are certified, by its own clock. Each block gives an estimate: its weight,
//! scaled to the time that a round should take. The cap follows the median of the last nine, which have nine
//! different terms' leaders, so liars who pad or dawdle cannot drive it. Slow rounds can only lower the cap, and
//! quick ones only raise it, so a light load leaves room for a burst.

use std::collections::VecDeque;
use std::time::Duration;

use proofs::{Header, Height};

use crate::consensus::BLOCK_GAP;
use crate::ledger::BLOCK_WEIGHT_MAX;
use crate::time::Tick;

const BLOCKS: usize = 9;
/// About 300 bookings. A round of twice this takes hardly longer than an empty one.
const WEIGHT_MIN: usize = 128 << 10;
/// What a federation is trusted to take until it shows otherwise. Quick rounds bring the cap back up to this by steps.
const WEIGHT_START: usize = BLOCK_WEIGHT_MAX / 2;
const STEP: usize = WEIGHT_MIN / 8;

pub struct Cap {
    weight: usize,
    /// The last block that was timed, and when it came, unless the log was idle.
    last: Option<(Height, Tick)>,
    /// The weight of each recent block, and how long after its parent it came.
    blocks: VecDeque<(usize, Duration)>,
    /// How long a round takes with nothing in it.
    empty_round: Duration,
}

fn median<T: Ord>(all: impl Iterator<Item = T>) -> T {
    let mut sorted = Vec::from_iter(all);
    sorted.sort_unstable();
    sorted.swap_remove(sorted.len() / 2)
}

impl Default for Cap {
    fn default() -> Self {
        Self { weight: WEIGHT_START, last: None, blocks: VecDeque::new(), empty_round: BLOCK_GAP }
    }
}

impl Cap {
    pub fn weight(&self) -> usize {
        self.weight
    }

    /// Takes in that the certified log has just reached `tip`.
    pub fn note(&mut self, now: Tick, tip: &Header) {
        let last = std::mem::replace(&mut self.last, (tip.quiet == 0).then_some((tip.height, now)));
        let Some((height, at)) = last.filter(|(height, _)| *height < tip.height && tip.quiet == 0) else {
            return;
        };
        let took = now.since(at).div_f64(tip.height.since(height) as f64);
        self.blocks.push_front((tip.weight as usize, took.max(BLOCK_GAP)));
        self.blocks.truncate(BLOCKS);
        if self.blocks.len() < BLOCKS {
            return;
        }
        let took = median(self.blocks.iter().map(|(_, took)| *took));
        let is_light = median(self.blocks.iter().map(|(weight, _)| *weight)) <= 2 * WEIGHT_MIN;
        self.empty_round = if is_light { took } else { took.min(self.empty_round) };
        // Longer rounds than this would get little more done, and every booking waits for three or four.
        let aim = 2 * self.empty_round + BLOCK_GAP * 3 / 2;
        let scaled =
            |(weight, took): &(usize, Duration)| (*weight as f64 * aim.div_duration_f64(*took)) as usize;
        let estimate = median(self.blocks.iter().map(scaled));
        let weight = match took > aim {
            true => self.weight.min(estimate),
            false => {
                estimate.clamp(self.weight, self.weight * 9 / 8).max(WEIGHT_START.min(self.weight + STEP))
            }
        };
        self.weight = weight.clamp(WEIGHT_MIN, BLOCK_WEIGHT_MAX);
    }

    /// Rounds are being skipped, perhaps because their payloads are too heavy for any block to come and be timed.
    pub fn halve(&mut self) {
        self.weight = WEIGHT_MIN.max(self.weight / 2);
        self.blocks.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::ms;

    /// Runs 60 blocks, and returns the last one's weight and time. `block` gives both, from the cap and the height.
    fn run(cap: &mut Cap, block: impl Fn(usize, u64) -> (usize, u64)) -> (usize, u64) {
        let header = fixtures::Log::busy(1).certified(1).header().clone();
        let ((mut height, mut now), mut last) = (cap.last.unwrap_or_default(), (0, 0));
        for _ in 0..60 {
            last = block(cap.weight(), height.0);
            (height, now) = (height.next(), now + ms(last.1));
            cap.note(now, &Header { height, weight: last.0 as u32, ..header.clone() });
        }
        last
    }

    #[test]
    fn in_overload_rounds_settle_near_the_aim_however_fast_the_federation_is() {
        for weight_a_ms in [1 << 10, 4 << 10, 11 << 10] {
            let (_, took) = run(&mut Cap::default(), |cap, _| (cap, 150 + (cap / weight_a_ms) as u64));
            assert!((600..850).contains(&took), "{took} ms at {weight_a_ms}");
        }
        let (weight, _) = run(&mut Cap::default(), |cap, _| (cap, 150 + (cap / (20 << 10)) as u64));
        assert_eq!(weight, BLOCK_WEIGHT_MAX);
    }

    #[test]
    fn a_federation_that_is_slow_when_empty_is_not_starved() {
        let mut cap = Cap::default();
        run(&mut cap, |cap, _| (cap, 900 + (cap >> 10) as u64));
        let (weight, _) = run(&mut cap, |cap, _| (cap, 900 + (cap >> 10) as u64));
        assert!(weight > 4 * WEIGHT_MIN, "{weight}");
    }

    #[test]
    fn neither_a_light_load_nor_four_slow_leaders_in_nine_lower_the_cap() {
        for lie in [(BLOCK_WEIGHT_MAX, 3000), (1, 3000)] {
            let mut cap = Cap::default();
            run(&mut cap, |_, height| if height % 9 < 4 { lie } else { (400 << 10, 200) });
            assert_eq!(cap.weight(), WEIGHT_START);
        }
    }
}
