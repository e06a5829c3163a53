//! What the survivors' pieces add up to.

use std::collections::BTreeMap;

use proofs::Height;
use proofs::bundle::Bundle;
use proofs::committee::{SEATS, Seats};
use proofs::pieces::PIECES_NEEDED;

use crate::archive::Inventory;

pub struct Stock {
    /// The pieces of each block from one height up to the next that is here.
    blocks: BTreeMap<Height, Seats>,
    snapshots: BTreeMap<(Bundle, Height), Seats>,
}

impl Stock {
    /// Everyone has all of the blocks that are `handed` on.
    pub fn new<'a>(
        inventories: impl Iterator<Item = &'a Inventory>,
        handed: impl Iterator<Item = Height>,
    ) -> Self {
        let mut stretches =
            Vec::from_iter(handed.map(|height| (height..height.next(), (0..SEATS).collect())));
        let mut snapshots = BTreeMap::<_, Seats>::new();
        for inventory in inventories {
            let blocks = inventory.blocks.iter();
            stretches
                .extend(blocks.map(|(first, count, seats)| (*first..first.plus((*count).into()), *seats)));
            for (bundle, through, seats) in &inventory.snapshots {
                *snapshots.entry((*bundle, *through)).or_default() |= *seats;
            }
        }
        let ends = stretches.iter().flat_map(|(heights, _)| [heights.start, heights.end]);
        let mut blocks = BTreeMap::from_iter(ends.chain([Height(0)]).map(|end| (end, Seats::default())));
        for (heights, seats) in stretches {
            blocks.range_mut(heights).for_each(|(_, held)| *held |= seats);
        }
        Self { blocks, snapshots }
    }

    /// Whether every block from `first` to `last` can be rebuilt.
    pub fn has_blocks(&self, first: Height, last: Height) -> bool {
        let start = self.blocks.range(..=first).next_back().map_or(first, |(start, _)| *start);
        first > last || self.blocks.range(start..=last).all(|(_, held)| held.count() >= PIECES_NEEDED)
    }

    /// The height up to which a snapshot has every write, if it can be rebuilt. Where survivors differ, the lowest counts.
    pub fn snapshot(&self, bundle: Bundle) -> Option<Height> {
        let mut claims = self.snapshots.range((bundle, Height(0))..=(bundle, Height(u64::MAX)));
        claims.find(|(_, held)| held.count() >= PIECES_NEEDED).map(|((_, through), _)| *through)
    }
}

#[cfg(test)]
mod tests {
    use proofs::Shard;

    use super::*;

    #[test]
    fn only_distinct_pieces_count_and_one_gap_ends_a_stretch() {
        let (low, high) = (Seats::from_iter(0..25), Seats::from_iter(25..50));
        let bundle = Bundle::Snapshot(Shard(0), Height(3));
        let ann = Inventory { blocks: vec![(Height(1), 20, low)], snapshots: vec![(bundle, Height(4), low)] };
        let blocks = vec![(Height(1), 5, high), (Height(7), 10, high), (Height(u64::MAX), u32::MAX, high)];
        let bob = Inventory { blocks, snapshots: vec![(bundle, Height(4), high)] };
        let stock = |all: &[&Inventory]| Stock::new(all.iter().copied(), [Height(17)].into_iter());
        let has = |first, last| stock(&[&ann, &bob]).has_blocks(Height(first), Height(last));
        assert!(has(1, 5) && has(7, 17) && has(9, 9) && has(30, 29));
        assert!(!has(1, 6) && !has(6, 17) && !has(7, 18) && !has(30, 30));
        assert_eq!(stock(&[&ann, &bob]).snapshot(bundle), Some(Height(4)));
        assert_eq!(stock(&[&ann, &ann]).snapshot(bundle), None);
        assert!(!stock(&[&ann, &ann]).has_blocks(Height(1), Height(1)));
    }
}
