//! The cap: how much weight this member puts into a payload when it leads.
//!
//! Every member times the blocks as they are certified, by its own clock. Each block gives an estimate: its weight,
//! scaled to the time that a round should take. The cap follows the median of the last nine, which have nine
//! different terms' leaders, so liars who pad or dawdle cannot drive it. It is never much over what payloads have
//! lately weighed, so a surge waits at the batchers, who can reject it, and not in one long round.
//!
//! Every broker waits for long rounds, so they are not made long for one broker's sake. One that has more of a payload
//! than all the others together has a second cap, which aims at rounds that are hardly longer than empty ones.

use std::collections::VecDeque;
use std::iter::repeat;
use std::time::Duration;

use proofs::{Header, Height, Round};

use crate::consensus::BLOCK_GAP;
use crate::ledger::BLOCK_WEIGHT_MAX;
use crate::runtime::Tick;

const BLOCKS: usize = 9;
/// This many blocks in a row are enough to raise the cap, so that it keeps up with a load that there is room for.
const BLOCKS_TO_RISE: usize = 3;
/// About 300 bookings. A round of twice this takes hardly longer than an empty one.
const WEIGHT_MIN: usize = 128 << 10;
/// What a federation is trusted to take until it shows otherwise. Quick rounds bring the cap back up to this by steps.
const WEIGHT_START: usize = BLOCK_WEIGHT_MAX / 4;
const ONE_BROKER_START: usize = WEIGHT_START / 4;
const STEP: usize = WEIGHT_MIN / 8;

#[derive(Clone, Copy)]
pub struct Limits {
    pub payload: usize,
    /// One broker may have this much of a payload, or as much as all the others together if that is more.
    pub one_broker: usize,
}

pub struct Cap {
    weight: usize,
    one_broker: usize,
    /// The last block that was timed, and when it came, unless the log was idle.
    last: Option<(Height, Tick)>,
    /// That block's round and weight.
    parent: (Round, usize),
    /// The newest first.
    blocks: VecDeque<Timed>,
    /// How long a round takes with nothing in it.
    empty_round: Duration,
    /// From when a block was due until it was notarized: for the last, and about the least of late. Unlike the time between
    /// blocks, that shows a load before the load fills the gap between them.
    voting: Option<(Duration, Duration)>,
}

struct Timed {
    weight: usize,
    /// How long after its parent it came.
    took: Duration,
    /// Whether it followed a skip, or a payload far over the cap. A liar can slow the next leader's block with either.
    is_excused: bool,
}

fn median<T: Ord>(all: impl Iterator<Item = T>) -> T {
    let mut sorted = Vec::from_iter(all);
    sorted.sort_unstable();
    sorted.swap_remove(sorted.len() / 2)
}

impl Default for Cap {
    fn default() -> Self {
        let (last, parent, blocks) = (None, (Round(0), 0), VecDeque::new());
        Self {
            weight: WEIGHT_START,
            one_broker: ONE_BROKER_START,
            last,
            parent,
            blocks,
            voting: None,
            empty_round: BLOCK_GAP,
        }
    }
}

impl Cap {
    pub fn weight(&self) -> usize {
        self.weight
    }

    pub fn limits(&self) -> Limits {
        Limits { payload: self.weight, one_broker: self.one_broker }
    }

    /// Whether the last round that had no excuse took over half as long again as an empty one.
    pub fn is_strained(&self) -> bool {
        self.blocks
            .iter()
            .find(|block| !block.is_excused)
            .is_some_and(|block| block.took > self.empty_round * 3 / 2)
    }

    /// Takes in that a block has been notarized, this long after it was due.
    pub fn note_voting(&mut self, took: Duration) {
        let least = self.voting.map_or(took, |(_, least)| took.min(least + BLOCK_GAP / 200));
        self.voting = Some((took, least));
    }

    /// Takes in that the certified log has just reached `tip`.
    pub fn note(&mut self, now: Tick, tip: &Header) {
        let last = std::mem::replace(&mut self.last, (tip.quiet == 0).then_some((tip.height, now)));
        let (round, parent_weight) = std::mem::replace(&mut self.parent, (tip.round, tip.weight as usize));
        let Some((height, at)) = last.filter(|(height, _)| *height < tip.height && tip.quiet == 0) else {
            return;
        };
        let count = tip.height.since(height);
        let is_excused =
            u64::from(tip.round.0.saturating_sub(round.0)) > count || parent_weight > 2 * self.weight;
        let took = now.since(at).div_f64(count as f64).max(BLOCK_GAP);
        self.blocks.push_front(Timed { weight: tip.weight as usize, took, is_excused });
        self.blocks.truncate(BLOCKS);

        let mut weight = self.weight;
        if self.blocks.len() == BLOCKS {
            let took = median(self.blocks.iter().map(|block| block.took));
            let is_light = median(self.blocks.iter().map(|block| block.weight)) <= 2 * WEIGHT_MIN;
            self.empty_round = if is_light { took } else { took.min(self.empty_round) };
            weight = median(self.estimates()).max(weight * 7 / 8);
        }
        let agreed = self.estimates().chain(repeat(0)).take(BLOCKS_TO_RISE).min();
        self.weight = weight.max(agreed.unwrap_or(0)).clamp(WEIGHT_MIN, BLOCK_WEIGHT_MAX);

        let is_slowed = took > self.empty_round * 5 / 4
            || self.voting.is_some_and(|(last, least)| last > least + BLOCK_GAP / 8);
        // A light block says nothing of what one broker's flood costs.
        let one_broker = match (2 * tip.weight as usize >= self.one_broker, is_slowed) {
            (true, true) if is_excused => self.one_broker,
            (true, true) => self.one_broker / 2,
            (true, false) => self.one_broker * 9 / 8,
            (false, _) => ONE_BROKER_START.clamp(self.one_broker * 7 / 8, self.one_broker + STEP),
        };
        self.one_broker = one_broker.clamp(WEIGHT_MIN, BLOCK_WEIGHT_MAX);
    }

    /// What each block says that the cap should be. One that was slow for some other reason says to leave it.
    fn estimates(&self) -> impl Iterator<Item = usize> {
        // Longer rounds than this would get little more done, and every booking waits for three or four.
        let aim = 2 * self.empty_round + BLOCK_GAP * 3 / 2;
        self.blocks.iter().map(move |&Timed { weight, took, is_excused }| {
            let scaled = (weight as f64 * aim.div_duration_f64(took).min(2.0)) as usize;
            match took > aim {
                true if is_excused || weight < self.weight / 2 => self.weight,
                true => scaled.min(self.weight),
                false => scaled.max(WEIGHT_START.min(self.weight + STEP)),
            }
        })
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
    use crate::runtime::ms;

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
    fn one_broker_gets_what_leaves_rounds_short_however_fast_the_federation_is() {
        for weight_a_ms in [2 << 10, 8 << 10, 40 << 10] {
            let (mut cap, header) = (Cap::default(), fixtures::Log::busy(1).certified(1).header().clone());
            let mut now = 0;
            for height in (1..=200).map(Height) {
                let weight = cap.limits().one_broker;
                now += 200.max(150 + weight / weight_a_ms) as u64;
                cap.note(Tick(ms(now)), &Header { height, weight: weight as u32, ..header.clone() });
            }
            assert!(now / 200 < 300, "rounds of {} ms at {weight_a_ms}", now / 200);
            assert!(cap.limits().one_broker >= 50 * weight_a_ms, "it is denied what would slow no round");
        }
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

    /// Three of the nine leaders lie. Each makes the honest block after its turn late too, so six in nine are.
    #[test]
    fn honest_blocks_that_liars_make_late_do_not_lower_the_cap() {
        let mut padded = Cap::default();
        run(&mut padded, |cap, height| match height % 3 {
            0 => (BLOCK_WEIGHT_MAX, 9000),
            1 => (cap.min(WEIGHT_START), 2000),
            _ => (cap.min(WEIGHT_START), 650),
        });
        assert!(padded.weight() >= WEIGHT_START, "{}", padded.weight());

        let (mut skipped, header) = (Cap::default(), fixtures::Log::busy(1).certified(1).header().clone());
        for turn in 1..60 {
            let (height, round, weight) = (Height(turn), Round(2 * turn as u32), skipped.weight() as u32);
            skipped.note(Tick(ms(2000 * turn)), &Header { height, round, weight, ..header.clone() });
        }
        assert_eq!(skipped.weight(), WEIGHT_START);
    }

    #[test]
    fn the_cap_keeps_up_with_a_load_that_there_is_room_for_and_comes_back_after_it() {
        let mut cap = Cap::default();
        run(&mut cap, |cap, height| {
            assert!(height < 8 || cap >= 4 << 20, "{cap} at {height}");
            (cap.min(4 << 20), 200)
        });
        run(&mut cap, |_, _| (400 << 10, 200));
        assert_eq!(cap.weight(), WEIGHT_START);
    }
}
