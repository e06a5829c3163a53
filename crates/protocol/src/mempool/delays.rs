//! How long a proxy's transactions have lately waited at its batcher, whose queue the proxy cannot see.

use std::collections::BTreeMap;

use proofs::Height;

/// A delay is remembered for this many blocks.
const LIFE_BLOCKS: u64 = 8;
/// Fewer brokers say nothing of how a newcomer will fare.
const BROKERS_MIN: usize = 3;

/// In blocks, for each key `K` of each broker `B`. Each entry is for a transaction that had room in the proxy.
pub struct Delays<B, K> {
    last: BTreeMap<(B, K), (Height, u64)>,
    /// That of the median broker's best key.
    usual: u64,
}

impl<B, K> Default for Delays<B, K> {
    fn default() -> Self {
        Self { last: BTreeMap::new(), usual: 0 }
    }
}

impl<B: Ord + Copy, K: Ord> Delays<B, K> {
    pub fn note(&mut self, tip: Height, sender: (B, K), blocks: u64) {
        self.last.insert(sender, (tip, blocks));
    }

    pub fn expected(&self, sender: &(B, K)) -> u64 {
        self.last.get(sender).map_or(self.usual, |(_, blocks)| *blocks)
    }

    pub fn advance(&mut self, tip: Height) {
        self.last.retain(|_, (at, _)| tip.since(*at) < LIFE_BLOCKS);
        let mut brokers = BTreeMap::new();
        for ((broker, _), (_, blocks)) in &self.last {
            brokers.entry(*broker).and_modify(|best| *best = *blocks.min(best)).or_insert(*blocks);
        }
        let mut sorted = Vec::from_iter(brokers.into_values());
        sorted.sort_unstable();
        self.usual = if sorted.len() < BROKERS_MIN { 0 } else { sorted[(sorted.len() - 1) / 2] };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_newcomer_expects_what_most_brokers_have_met_and_not_what_a_floods_keys_have() {
        let mut delays = Delays::default();
        (0..100).for_each(|key| delays.note(Height(1), (0, key), 6));
        (1..3).for_each(|broker| delays.note(Height(1), (broker, 0), 1));
        delays.advance(Height(2));
        assert_eq!([(0, 0), (0, 100), (9, 0)].map(|sender| delays.expected(&sender)), [6, 1, 1]);
        delays.advance(Height(1 + LIFE_BLOCKS));
        assert_eq!(delays.expected(&(0, 0)), 0);
    }
}
