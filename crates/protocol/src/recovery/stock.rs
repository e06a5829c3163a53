//! What the survivors' pieces add up to.
//!
//! A salvage proves none of the pieces that it lists. So a broker is believed for only as many as its stake gives it,
//! which it could as well have and withhold.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use proofs::pieces::PIECES_NEEDED;
use proofs::registry::Bundle;
use proofs::seats::{SEATS, Seats};
use proofs::{BrokerId, Height};

use crate::archive::Inventory;

pub struct Stock {
    /// Whether the blocks can be rebuilt, from each height up to the next that is here.
    blocks: BTreeMap<Height, bool>,
    /// Those that can be rebuilt, each with the height up to which it has every write.
    snapshots: Vec<(Bundle, Height)>,
}

/// The pieces of one block or snapshot that each claims. A claim with no broker is everyone's, and is proved.
type Claims = BTreeMap<Option<BrokerId>, Seats>;

impl Stock {
    /// Everyone has all of the blocks that are `handed` on. `due` is how many of the places a broker's stake gives it.
    pub fn new<'a>(
        inventories: impl Iterator<Item = (BrokerId, &'a Inventory)>,
        handed: impl Iterator<Item = Height>,
        due: impl Fn(BrokerId) -> usize,
    ) -> Self {
        let mut stretches = Vec::from_iter(handed.map(|height| (None, (height, 1, (0..SEATS).collect()))));
        let mut snapshots = BTreeMap::<_, Claims>::new();
        for (broker, inventory) in inventories {
            stretches.extend(inventory.blocks.iter().map(|stretch| (Some(broker), *stretch)));
            for (bundle, through, seats) in &inventory.snapshots {
                *snapshots.entry((*bundle, *through)).or_default().entry(Some(broker)).or_default() |= *seats;
            }
        }
        let mut ends = BTreeMap::<Height, Vec<_>>::from([(Height(0), Vec::new())]);
        for (broker, (first, count, seats)) in stretches {
            ends.entry(first).or_default().push((broker, seats, 1));
            ends.entry(first.plus(count.into())).or_default().push((broker, seats, -1));
        }
        // Each stretch is looked at twice, however many others overlap it.
        let (mut counts, mut claims) = (BTreeMap::new(), Claims::new());
        let blocks = ends.into_iter().map(|(height, changes)| {
            for (broker, seats, change) in changes {
                let counts = counts.entry(broker).or_insert([0_i64; SEATS]);
                seats.iter().for_each(|seat| counts[seat] += change);
                claims.insert(broker, (0..SEATS).filter(|seat| counts[*seat] > 0).collect());
            }
            claims.retain(|_, seats| seats.count() > 0);
            (height, are_enough(&claims, &due))
        });
        let snapshots = snapshots.into_iter().filter(|(_, claims)| are_enough(claims, &due));
        Self { blocks: blocks.collect(), snapshots: snapshots.map(|(snapshot, _)| snapshot).collect() }
    }

    /// Whether every block from `first` to `last` can be rebuilt.
    pub fn has_blocks(&self, first: Height, last: Height) -> bool {
        let start = self.blocks.range(..=first).next_back().map_or(first, |(start, _)| *start);
        first > last || self.blocks.range(start..=last).all(|(_, is_held)| *is_held)
    }

    /// The stretches of blocks from `first` to `last` that cannot be rebuilt.
    pub fn gaps(&self, first: Height, last: Height) -> Vec<RangeInclusive<Height>> {
        let mut changes = Vec::from_iter(&self.blocks);
        changes.dedup_by_key(|(_, is_held)| **is_held);
        let ends = changes.iter().skip(1).map(|(next, _)| next.previous()).chain([last]);
        let lacked = changes.iter().zip(ends).filter(|((_, is_held), _)| !**is_held);
        lacked
            .map(|((start, _), end)| first.max(**start)..=last.min(end))
            .filter(|it| !it.is_empty())
            .collect()
    }

    /// The height up to which a snapshot has every write, if it can be rebuilt. Where survivors differ, the lowest counts.
    pub fn snapshot(&self, bundle: Bundle) -> Option<Height> {
        self.snapshots.iter().find(|(each, _)| *each == bundle).map(|(_, through)| *through)
    }
}

/// Those who claim least choose first, so that a wide claim takes no place that another needs.
fn are_enough(claims: &Claims, due: impl Fn(BrokerId) -> usize) -> bool {
    let (mut claims, mut counted) = (Vec::from_iter(claims), Seats::default());
    claims.sort_by_key(|(_, seats)| seats.count());
    claims.into_iter().any(|(broker, seats)| {
        let new = seats.iter().filter(|seat| !counted.contains(*seat));
        counted |= new.take(broker.map_or(SEATS, &due)).collect();
        counted.count() >= PIECES_NEEDED
    })
}

#[cfg(test)]
mod tests {
    use proofs::Shard;

    use super::*;

    const BUNDLE: Bundle = Bundle::Snapshot(Shard(0), Height(3));

    /// Each is of another broker, with an eighth of the stake.
    fn stock(all: &[&Inventory]) -> Stock {
        Stock::new((0..).map(BrokerId).zip(all.iter().copied()), [Height(17)].into_iter(), |_| 25)
    }

    fn holding(seats: Seats) -> Inventory {
        Inventory { blocks: vec![(Height(1), 20, seats)], snapshots: vec![(BUNDLE, Height(4), seats)] }
    }

    #[test]
    fn only_distinct_pieces_count_and_one_gap_ends_a_stretch() {
        let (ann, high) = (holding((0..25).collect()), Seats::from_iter(25..50));
        let blocks = vec![(Height(1), 5, high), (Height(7), 10, high), (Height(u64::MAX), u32::MAX, high)];
        let bob = Inventory { blocks, ..holding(high) };
        let has = |first, last| stock(&[&ann, &bob]).has_blocks(Height(first), Height(last));
        assert!(has(1, 5) && has(7, 17) && has(9, 9) && has(30, 29));
        assert!(!has(1, 6) && !has(6, 17) && !has(7, 18) && !has(30, 30));
        assert_eq!(stock(&[&ann, &bob]).snapshot(BUNDLE), Some(Height(4)));
        assert_eq!(stock(&[&ann, &ann]).snapshot(BUNDLE), None);
        assert!(!stock(&[&ann, &ann]).has_blocks(Height(1), Height(1)));
    }

    #[test]
    fn a_claim_to_every_piece_counts_for_a_brokers_due_and_displaces_no_other() {
        let liar = holding((0..SEATS).collect());
        for (honest, is_enough) in [(0..24, false), (0..25, true)] {
            let stock = stock(&[&liar, &holding(honest.collect())]);
            assert_eq!(stock.has_blocks(Height(1), Height(16)), is_enough);
            assert_eq!(stock.snapshot(BUNDLE).is_some(), is_enough);
        }
    }

    /// To go through all that each stretch overlaps would take ten billion steps.
    #[test]
    fn a_hundred_thousand_stretches_that_overlap_do_not_hang_a_draft() {
        let blocks = (0..100_000).map(|first| (Height(first), 100_000, Seats::from_iter([0]))).collect();
        assert!(!stock(&[&Inventory { blocks, snapshots: Vec::new() }]).has_blocks(Height(1), Height(1)));
    }
}
