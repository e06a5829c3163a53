//! Which of a vault's epochs someone holds. That is nearly always all from the first, but one that has been lost
//! must not keep a holder from those after it.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::codec::List;

/// Epochs, by their order in their vault. Each edge begins a stretch of them or ends one, so any list means something.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Orders<const EDGES_MAX: usize = 8>(List<u32, EDGES_MAX>);

impl<const EDGES_MAX: usize> Orders<EDGES_MAX> {
    pub fn of(stretch: Range<u32>) -> Self {
        Self::wherever(vec![stretch.start, stretch.end], |order| stretch.contains(&order))
    }

    /// `holds` may change only at `edges`. If there are too many stretches, the oldest are left out.
    fn wherever(mut edges: Vec<u32>, holds: impl Fn(u32) -> bool) -> Self {
        let mut is_inside = false;
        edges.sort_unstable();
        edges.retain(|edge| std::mem::replace(&mut is_inside, holds(*edge)) != is_inside);
        Self(List::first_of(edges.split_off(edges.len().saturating_sub(EDGES_MAX))))
    }

    pub fn has(&self, order: u32) -> bool {
        self.0.iter().filter(|edge| **edge <= order).count() % 2 == 1
    }

    pub fn has_all(&self, others: &Orders) -> bool {
        self.0.iter().chain(&others.0).all(|edge| self.has(*edge) || !others.has(*edge))
    }

    /// These and `others`, as far as they are below `end`.
    pub fn with<const OTHER: usize>(&self, others: &Orders<OTHER>, end: u32) -> Self {
        let edges = [&self.0[..], &others.0, &[end]].concat();
        Self::wherever(edges, |order| order < end && (self.has(order) || others.has(order)))
    }

    /// Those of `among` that are missing, in order.
    pub fn lacking(&self, among: Range<u32>) -> impl Iterator<Item = u32> {
        let first_from = move |from: u32| {
            let later = self.0.iter().copied().filter(|edge| *edge > from);
            later.chain([from]).filter(|order| *order < among.end && !self.has(*order)).min()
        };
        std::iter::successors(first_from(among.start), move |last| first_from(last + 1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        /// A peer may send any edges, in any order.
        #[test]
        fn orders_act_as_sets(edges in [(); 2].map(|()| proptest::collection::vec(0..12u32, 0..=8)), end in 0..12u32) {
            let [a, b] = edges.map(|edges| Orders::<8>(List::first_of(edges)));
            let (both, cut) = (Orders::<16>::default().with(&a, end).with(&b, end), a.with(&b, end));
            assert!((0..14).all(|order| both.has(order) == (order < end && (a.has(order) || b.has(order)))));
            assert!(both.has_all(&cut) && (both.0.len() > 8 || both.0[..] == cut.0[..]));
            assert_eq!(a.has_all(&b), (0..14).all(|order| a.has(order) || !b.has(order)));
            assert!(a.lacking(3..end).eq((3..end).filter(|order| !a.has(*order))));
        }
    }
}
