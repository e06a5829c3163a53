//! The two queues that a limited machine is made of: one that serves senders in turn, and a link's two lanes.

use std::collections::{BTreeMap, VecDeque};

/// What one connection sends before the next has its turn.
const TURN_BYTES: u64 = 16 << 10;

/// Serves its keys in turn, and each key's items in order.
pub struct Fair<K, T> {
    queues: BTreeMap<K, VecDeque<T>>,
    turns: VecDeque<K>,
}

impl<K, T> Default for Fair<K, T> {
    fn default() -> Self {
        Self { queues: BTreeMap::new(), turns: VecDeque::new() }
    }
}

impl<K: Copy + Ord, T> Fair<K, T> {
    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    pub fn has(&self, key: K) -> bool {
        self.queues.get(&key).is_some_and(|queue| !queue.is_empty())
    }

    pub fn push(&mut self, key: K, item: T) {
        let queue = self.queues.entry(key).or_default();
        self.turns.extend(queue.is_empty().then_some(key));
        queue.push_back(item);
    }

    /// Gives the next key's oldest item a turn, and returns the item if that turn `finishes` it.
    pub fn serve(&mut self, finishes: impl FnOnce(&mut T) -> bool) -> Option<T> {
        let key = self.turns.pop_front()?;
        let queue = self.queues.get_mut(&key).expect("a key that has a turn has a queue");
        let item = if finishes(&mut queue[0]) { queue.pop_front() } else { None };
        self.turns.extend((!queue.is_empty()).then_some(key));
        item
    }
}

/// One direction of a machine's network interface. Connections share it equally. As on a real link, the urgent lane
/// goes first, but takes only half while bulk is waiting.
pub struct Line<K, T> {
    /// Urgent and then bulk. Each item has the bytes that it has left to send.
    lanes: [Fair<K, (u64, T)>; 2],
}

impl<K, T> Default for Line<K, T> {
    fn default() -> Self {
        Self { lanes: Default::default() }
    }
}

impl<K: Copy + Ord, T> Line<K, T> {
    pub fn push(&mut self, connection: K, is_bulk: bool, bytes: u64, item: T) {
        self.lanes[usize::from(is_bulk)].push(connection, (bytes, item));
    }

    /// Carries this many bytes, and returns the items whose last byte was among them.
    pub fn carry(&mut self, mut room: u64) -> Vec<T> {
        let mut carried = Vec::new();
        for (lane, reserved) in [(0, room / 2), (1, 0), (0, 0)] {
            while room > reserved && !self.lanes[lane].is_empty() {
                let finished = self.lanes[lane].serve(|(left, _)| {
                    let bytes = (*left).min(TURN_BYTES).min(room - reserved);
                    (*left, room) = (*left - bytes, room - bytes);
                    *left == 0
                });
                carried.extend(finished.map(|(_, item)| item));
            }
        }
        carried
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_vote_overtakes_bulk_and_each_lane_keeps_its_order() {
        let mut line = Line::default();
        for (is_bulk, bytes, name) in [(true, 150_000, "long"), (true, 10, "short"), (false, 200, "vote")] {
            line.push(0, is_bulk, bytes, name);
        }
        assert_eq!([line.carry(100_000), line.carry(100_000)], [vec!["vote"], vec!["long", "short"]]);
    }

    #[test]
    fn neither_a_lane_nor_a_connection_can_starve_another() {
        let mut line = Line::default();
        (0..1000).for_each(|_| line.push(0, false, 1000, "flood"));
        line.push(1, false, 1000, "vote");
        line.push(1, true, 50_000, "bulk");
        let carried = line.carry(100_000);
        assert_eq!((carried[1], carried[50], carried.len()), ("vote", "bulk", 51));
    }
}
