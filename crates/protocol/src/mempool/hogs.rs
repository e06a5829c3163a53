//! Which key has filled its broker's queue, so that the broker's other keys are not refused on its account.

use std::collections::HashMap;

use proofs::{BrokerId, PeerKey};

#[derive(Default)]
pub struct Hogs {
    /// What each key has queued, if anything.
    weights: HashMap<(BrokerId, PeerKey), usize>,
    /// Each broker's key that had the most queued, as of the last that was added.
    heaviest: HashMap<BrokerId, PeerKey>,
}

impl Hogs {
    pub fn add(&mut self, broker: BrokerId, key: PeerKey, weight: usize) {
        let own = *self.weights.entry((broker, key)).and_modify(|own| *own += weight).or_insert(weight);
        let heaviest = self.heaviest.entry(broker).or_insert(key);
        if self.weights.get(&(broker, *heaviest)).is_none_or(|most| *most < own) {
            *heaviest = key;
        }
    }

    pub fn remove(&mut self, broker: BrokerId, key: PeerKey, weight: usize) {
        match self.weights.get_mut(&(broker, key)) {
            Some(own) if *own > weight => *own -= weight,
            _ => _ = self.weights.remove(&(broker, key)),
        }
    }

    pub fn weight_of(&self, broker: BrokerId, key: PeerKey) -> usize {
        self.weights.get(&(broker, key)).copied().unwrap_or(0)
    }

    /// The weight of a key other than `key` that has over three-quarters of what `broker` has `queued`.
    pub fn other_than(&self, key: PeerKey, broker: BrokerId, queued: usize) -> Option<usize> {
        let hog = self.heaviest.get(&broker).filter(|hog| **hog != key)?;
        self.weights.get(&(broker, *hog)).copied().filter(|weight| 4 * weight > 3 * queued)
    }
}
