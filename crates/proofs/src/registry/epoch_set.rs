//! Which of a vault's epochs someone holds. That is nearly always all from the first, but one that has been lost
//! must not keep a holder from those after it.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::codec::List;

/// Epochs, by their order in their vault. Each edge begins a stretch of them or ends one, so any list means something.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EpochSet<const EDGES_MAX: usize = 32>(List<u32, EDGES_MAX>);

impl<const EDGES_MAX: usize> EpochSet<EDGES_MAX> {
    pub fn of(stretch: Range<u32>) -> Self {
        Self::wherever(vec![stretch.start, stretch.end], |order| stretch.contains(&order))
    }

    /// `holds` may change only at `edges`. If there are too many stretches, the shortest are left out, but
    /// never the newest, by which epochs become safe.
    fn wherever(mut edges: Vec<u32>, holds: impl Fn(u32) -> bool) -> Self {
        let mut is_inside = false;
        edges.sort_unstable();
        edges.retain(|edge| std::mem::replace(&mut is_inside, holds(*edge)) != is_inside);
        while edges.len() > EDGES_MAX {
            let length = |start: &usize| edges[start + 1] - edges[*start];
            let shortest = (0..edges.len() - 2).step_by(2).min_by_key(length).unwrap_or(0);
            edges.drain(shortest..shortest + 2);
        }
        Self(List::first_of(edges))
    }

    pub fn has(&self, order: u32) -> bool {
        self.0.iter().filter(|edge| **edge <= order).count() % 2 == 1
    }

    pub fn has_all(&self, others: &EpochSet) -> bool {
        self.0.iter().chain(&others.0).all(|edge| self.has(*edge) || !others.has(*edge))
    }

    /// These and `others`, as far as they are below `end`.
    pub fn with<const OTHER: usize>(&self, others: &EpochSet<OTHER>, end: u32) -> Self {
        let edges = [&self.0[..], &others.0, &[end]].concat();
        Self::wherever(edges, |order| order < end && (self.has(order) || others.has(order)))
    }

    pub fn add(&mut self, stretch: Range<u32>) {
        *self = self.with(&EpochSet::<2>::of(stretch), u32::MAX);
    }

    /// The stretches of `among` that are held, or else those that are not, in order.
    pub fn stretches(&self, among: Range<u32>, are_held: bool) -> Vec<Range<u32>> {
        let inner = self.0.iter().copied().filter(|edge| among.contains(edge));
        let mut edges = Vec::from_iter(inner.chain([among.start, among.end.max(among.start)]));
        edges.sort_unstable();
        let stretches = edges.windows(2).map(|ends| ends[0]..ends[1]);
        stretches.filter(|stretch| !stretch.is_empty() && self.has(stretch.start) == are_held).collect()
    }

    /// Those of `among` that are missing, in order.
    pub fn lacking(&self, among: Range<u32>) -> impl DoubleEndedIterator<Item = u32> + use<EDGES_MAX> {
        self.stretches(among, false).into_iter().flatten()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        /// A peer may send any edges, in any order.
        #[test]
        fn orders_act_as_sets(edges in [(); 2].map(|()| proptest::collection::vec(0..12u32, 0..=8)), end in 0..12u32) {
            let [a, b] = edges.map(|edges| EpochSet::<32>(List::first_of(edges)));
            let (both, cut) = (EpochSet::<16>::default().with(&a, end).with(&b, end), EpochSet::<8>(List::first_of(a.0.clone())).with(&b, end));
            assert!((0..14).all(|order| both.has(order) == (order < end && (a.has(order) || b.has(order)))));
            let cut = EpochSet(List::first_of(cut.0));
            assert!(both.has_all(&cut) && (both.0.len() > 8 || both.0[..] == cut.0[..]));
            assert_eq!(a.has_all(&b), (0..14).all(|order| a.has(order) || !b.has(order)));
            assert!(a.lacking(3..end).eq((3..end).filter(|order| !a.has(*order))));
        }
    }

    #[test]
    fn of_too_many_stretches_the_shortest_are_left_out_but_never_the_newest() {
        let held = EpochSet::<8>(List::first_of([0, 500, 510, 511, 520, 523, 530, 531]));
        assert_eq!(EpochSet::<6>::default().with(&held, 600).0[..], [0, 500, 520, 523, 530, 531]);
    }
}
