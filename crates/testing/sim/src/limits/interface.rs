//! A machine's network interface.

use protocol::Message;

use super::{Senders, senders};

/// What one connection sends before the next has its turn.
const TURN_BYTES: u64 = 16 << 10;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Priority {
    Urgent,
    Bulk,
    Background,
}

impl Priority {
    pub fn of(message: &Message) -> Self {
        match message {
            // Folds stay with the bulk here, which is harder on rounds than real links are.
            _ if message.is_background() && !message.is_fold() => Self::Background,
            _ if message.is_bulk() => Self::Bulk,
            _ => Self::Urgent,
        }
    }
}

/// One direction of a machine's network interface. Connections share it equally. As on a real link, the urgent lane
/// goes first, but takes only half while bulk is waiting, and the background has a small share beside both.
pub struct Line<K, T> {
    /// By priority. Each item has the bytes that it has left to send.
    lanes: [Senders<K, (u64, T)>; 3],
}

impl<K: Copy + Ord, T> Default for Line<K, T> {
    fn default() -> Self {
        Self { lanes: [senders(), senders(), senders()] }
    }
}

impl<K: Copy + Ord, T> Line<K, T> {
    pub fn push(&mut self, connection: K, priority: Priority, bytes: u64, item: T) {
        _ = self.lanes[priority as usize].push(((), (), connection), (bytes, item), 0);
    }

    /// Carries this many bytes, and returns the items whose last byte was among them.
    pub fn carry(&mut self, mut room: u64) -> Vec<T> {
        let mut carried = Vec::new();
        for (lane, reserved) in [(0, room / 2), (1, room / 8), (2, 0), (1, 0), (0, 0)] {
            while room > reserved
                && let Some(fair::Entry { sender, item: (left, item), .. }) = self.lanes[lane].pop()
            {
                let bytes = left.min(TURN_BYTES).min(room - reserved);
                room -= bytes;
                if bytes == left {
                    carried.push(item);
                } else {
                    _ = self.lanes[lane].push_front(sender, (left - bytes, item), 0);
                }
            }
        }
        carried
    }
}

#[cfg(test)]
mod tests {
    use super::Priority::{Bulk, Urgent};
    use super::*;

    #[test]
    fn a_vote_overtakes_bulk_and_each_lane_keeps_its_order() {
        let mut line = Line::default();
        for (priority, bytes, name) in [(Bulk, 150_000, "long"), (Bulk, 10, "short"), (Urgent, 200, "vote")] {
            line.push(0, priority, bytes, name);
        }
        assert_eq!([line.carry(100_000), line.carry(100_000)], [vec!["vote"], vec!["long", "short"]]);
    }

    #[test]
    fn neither_a_lane_nor_a_connection_can_starve_another() {
        let mut line = Line::default();
        (0..1000).for_each(|_| line.push(0, Urgent, 1000, "flood"));
        line.push(1, Urgent, 1000, "vote");
        line.push(1, Bulk, 50_000, "bulk");
        let carried = line.carry(100_000);
        assert_eq!((carried[1], carried[50], carried.len()), ("vote", "bulk", 51));
    }
}
