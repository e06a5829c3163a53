//! A queue that serves its senders in turn, by weight, so that none can keep another waiting by sending more.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;

/// What each sender may take in one turn. A heavier item waits for several turns.
const TURN_WEIGHT: usize = 1 << 10;

pub struct FairQueue<K, T> {
    queues: BTreeMap<K, Queue<T>>,
    weight: usize,
    /// The sender that was served last.
    turn: Option<K>,
    /// The sender that had the most queued, as of the last item that was added.
    heaviest: Option<K>,
}

struct Queue<T> {
    items: VecDeque<(T, usize)>,
    weight: usize,
    /// What its turns have earned it and it has not taken yet.
    credit: usize,
}

impl<K, T> Default for FairQueue<K, T> {
    fn default() -> Self {
        Self { queues: BTreeMap::new(), weight: 0, turn: None, heaviest: None }
    }
}

impl<K: Ord + Copy, T> FairQueue<K, T> {
    pub fn weight(&self) -> usize {
        self.weight
    }

    pub fn weight_of(&self, sender: &K) -> usize {
        self.queues.get(sender).map_or(0, |queue| queue.weight)
    }

    pub fn senders(&self) -> usize {
        self.queues.len()
    }

    /// The weight of a sender that has more queued than all the others together.
    pub fn flood(&self) -> Option<usize> {
        self.heaviest.map(|sender| self.weight_of(&sender)).filter(|weight| 2 * weight > self.weight)
    }

    /// The item that `sender` would be served next.
    pub fn front(&self, sender: &K) -> Option<&T> {
        self.queues.get(sender)?.items.front().map(|(item, _)| item)
    }

    fn charge(&mut self, sender: K, weight: usize) -> &mut VecDeque<(T, usize)> {
        if self.heaviest.is_none_or(|heaviest| self.weight_of(&heaviest) < self.weight_of(&sender) + weight) {
            self.heaviest = Some(sender);
        }
        let empty = || Queue { items: VecDeque::new(), weight: 0, credit: 0 };
        let queue = self.queues.entry(sender).or_insert_with(empty);
        queue.weight += weight;
        self.weight += weight;
        &mut queue.items
    }

    pub fn push(&mut self, sender: K, item: T, weight: usize) {
        self.charge(sender, weight).push_back((item, weight));
    }

    /// Adds an item that goes before its sender's others.
    pub fn push_front(&mut self, sender: K, item: T, weight: usize) {
        self.charge(sender, weight).push_front((item, weight));
    }

    pub fn remove(&mut self, sender: &K) -> impl Iterator<Item = T> + use<K, T> {
        let queue = self.queues.remove(sender).inspect(|queue| self.weight -= queue.weight);
        queue.into_iter().flat_map(|queue| queue.items).map(|(item, _)| item)
    }

    /// Takes an equal weight from each sender in turn, until they weigh `wanted` or none is left.
    pub fn take(&mut self, wanted: usize) -> Vec<T> {
        let (floor, mut taken) = (self.weight.saturating_sub(wanted), Vec::new());
        while self.weight > floor {
            let after = (self.turn.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
            let Some((&sender, _)) = self.queues.range(after).next().or(self.queues.first_key_value()) else {
                break;
            };
            self.turn = Some(sender);
            let Some(queue) = self.queues.get_mut(&sender) else { break };
            queue.credit += TURN_WEIGHT;
            while queue.items.front().is_some_and(|(_, weight)| *weight <= queue.credit)
                && let Some((item, weight)) = queue.items.pop_front()
            {
                queue.credit -= weight;
                queue.weight -= weight;
                self.weight -= weight;
                taken.push(item);
            }
            if queue.items.is_empty() {
                self.queues.remove(&sender);
            }
        }
        taken
    }
}
