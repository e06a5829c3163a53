//! Telling the block store what it may drop: the epochs that the archive has, but for the latest.

use std::ops::Range;

use proofs::registry::EpochSet;
use proofs::settings::Settings;
use proofs::{Epoch, Height};

use super::Effects;
use crate::runtime::Disk;

const PERSISTED_BLOCKS_MIN: u64 = 1024;

#[derive(Default)]
pub struct Pruner {
    /// The block store needs no block below this.
    pub floor: Height,
    /// Nor any of these, which come after epochs that are not safe. They are in order.
    beyond: Vec<Range<Height>>,
    /// What those were worked out from.
    basis: (Epoch, EpochSet),
}

impl Pruner {
    pub fn new(origin: Height) -> Self {
        Self { floor: origin, ..Self::default() }
    }

    /// Newcomers and sleepy clients need the headers since the last few checkpoints, archived or not.
    pub fn advance(&mut self, settings: Settings, tip: Height, safe: &EpochSet, out: &mut Effects) {
        let lately =
            settings.epoch_of(tip.minus((3 * settings.checkpoint_blocks()).max(PERSISTED_BLOCKS_MIN)));
        if (lately, safe) == (self.basis.0, &self.basis.1) {
            return;
        }
        self.basis = (lately, safe.clone());
        let mut beyond = Vec::new();
        for Range { start, end } in safe.stretches(1..lately.next().0, true) {
            let last = Epoch(end).previous().previous();
            let heights = settings.closing(Epoch(start).previous()).next()..settings.closing(last);
            if start == 1 && heights.end > self.floor {
                self.floor = heights.end;
                out.disk(Disk::Prune(self.floor, last));
            } else if start > 1 && !heights.is_empty() {
                if !self.beyond.contains(&heights) {
                    out.disk(Disk::PruneAmong(heights.clone(), Epoch(start)..last));
                }
                beyond.push(heights);
            }
        }
        self.beyond = beyond;
    }

    /// The first blocks from `from` on that the block store must have, with none between them that it may drop.
    pub fn owed(&self, from: Height) -> Range<Height> {
        let mut start = from.max(self.floor.next());
        for dropped in &self.beyond {
            if start < dropped.start {
                return start..dropped.start;
            }
            start = start.max(dropped.end.next());
        }
        start..Height(u64::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::runtime::Effect;

    #[test]
    fn the_epochs_after_one_that_is_not_safe_are_dropped_and_not_mended() {
        let (settings, mut safe) = (Settings::default(), EpochSet::of(1..4));
        let (mut pruner, mut out) = (Pruner::default(), Effects::default());
        safe.add(5..20);
        (0..2).for_each(|_| pruner.advance(settings, Height(20_000), &safe, &mut out));
        let heights = out.drain().map(|effect| match effect {
            Effect::Disk(Disk::Prune(below, _)) => (0, below.0),
            Effect::Disk(Disk::PruneAmong(heights, _)) => (heights.start.0, heights.end.0),
            _ => unreachable!(),
        });
        assert_eq!(Vec::from_iter(heights), [(0, 2000), (4001, 13_000)]);
        assert_eq!(pruner.owed(Height(1)), Height(2001)..Height(4001));
        assert_eq!(pruner.owed(Height(4001)).start, Height(13_001));
    }
}
