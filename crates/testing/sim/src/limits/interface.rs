//! A machine's network interface, and the connections that wait for it.

use std::collections::{BTreeMap, VecDeque};

use links::{Lane, REPEATS_COMPARED_MAX};
use protocol::Message;

/// What one connection sends before the next has its turn.
const TURN_BYTES: u64 = 16 << 10;

pub fn lane_of(message: &Message, bytes: u64) -> Lane {
    match message {
        _ if message.is_background() => Lane::background(bytes as usize),
        _ if message.is_bulk() => Lane::Bulk,
        _ => Lane::Urgent,
    }
}

/// How a link fills its socket.
#[derive(Clone, Copy)]
pub struct Writes {
    /// What each lane may put into one write.
    shares: [usize; 4],
    /// A socket takes another write while it has less than this to send.
    unsent_max: u64,
}

impl Writes {
    /// A limit holds each write back until the uplink has room for it. Without one, the socket is kept full.
    pub fn under(limit: Option<&links::Limit>) -> Self {
        let unsent_max = if limit.is_some() { 1 } else { links::TURN_BYTES as u64 };
        Self { shares: links::shares(limit.map_or(links::TURN_BYTES, links::Limit::turn_bytes)), unsent_max }
    }
}

struct Connection<T> {
    /// Each item has the bytes that it has left to write.
    lanes: [VecDeque<(u64, T)>; 4],
    /// The fragments that have been written, which nothing can pass. An item goes with its last.
    socket: VecDeque<(u64, Option<T>)>,
    unsent: u64,
}

impl<T> Connection<T> {
    fn write(&mut self, writes: Writes) {
        while self.unsent < writes.unsent_max && self.lanes.iter().any(|lane| !lane.is_empty()) {
            for (lane, mut room) in self.lanes.iter_mut().zip(writes.shares.map(|share| share as u64)) {
                while let Some((left, _)) = lane.front_mut().filter(|_| room > 0) {
                    let bytes = room.min(*left);
                    (*left, room, self.unsent) = (*left - bytes, room - bytes, self.unsent + bytes);
                    let ended = if *left == 0 { lane.pop_front() } else { None };
                    self.socket.push_back((bytes, ended.map(|(_, item)| item)));
                }
            }
        }
    }

    /// Sends up to `room` bytes, and says how many that was.
    fn send(&mut self, room: u64, writes: Writes, carried: &mut Vec<T>) -> u64 {
        let mut sent = 0;
        while let Some((left, _)) = self.socket.front_mut().filter(|_| sent < room) {
            let bytes = (room - sent).min(*left);
            (*left, sent, self.unsent) = (*left - bytes, sent + bytes, self.unsent - bytes);
            if *left == 0 {
                carried.extend(self.socket.pop_front().and_then(|(_, item)| item));
            }
            self.write(writes);
        }
        sent
    }
}

/// One direction of a machine's network interface. Connections share it equally, whatever they carry: as on a real link,
/// lanes order only what one connection has yet to write.
///
/// A full downlink holds a real sender back. Here there is no flow control, and all that was sent waits for the downlink.
pub struct Line<K, T> {
    writes: Writes,
    /// Those that have something to send, and their order.
    connections: BTreeMap<K, Connection<T>>,
    turns: VecDeque<K>,
}

impl<K: Copy + Ord, T> Line<K, T> {
    pub fn new(writes: Writes) -> Self {
        Self { writes, connections: BTreeMap::new(), turns: VecDeque::new() }
    }

    pub fn push(&mut self, key: K, lane: Lane, bytes: u64, item: T) {
        let connection = self.connections.entry(key).or_insert_with(|| {
            self.turns.push_back(key);
            Connection { lanes: Default::default(), socket: VecDeque::new(), unsent: 0 }
        });
        connection.lanes[lane as usize].push_back((bytes, item));
        connection.write(self.writes);
    }

    /// The items among which a link looks for a repeat. It forgets each once its socket has all of it.
    pub fn unwritten(&self, key: K, lane: Lane) -> impl Iterator<Item = &T> {
        let items = self.connections.get(&key).into_iter().flat_map(move |it| &it.lanes[lane as usize]);
        items.rev().take(REPEATS_COMPARED_MAX).map(|(_, item)| item)
    }

    /// Carries this many bytes, and returns the items whose last byte was among them.
    pub fn carry(&mut self, mut room: u64) -> Vec<T> {
        let mut carried = Vec::new();
        while room > 0
            && let Some(key) = self.turns.pop_front()
        {
            let connection = self.connections.get_mut(&key).expect("only a connection has a turn");
            room -= connection.send(room.min(TURN_BYTES), self.writes, &mut carried);
            if connection.socket.is_empty() {
                self.connections.remove(&key);
            } else {
                self.turns.push_back(key);
            }
        }
        carried
    }
}

#[cfg(test)]
mod tests {
    use links::Lane::{Bulk, LongBackground, Urgent};

    use super::*;

    #[test]
    fn a_vote_overtakes_only_unwritten_bulk_and_each_lane_keeps_its_order() {
        let limit = links::Limit::new(250_000.try_into().unwrap());
        for (limit, written) in [(None, 65_535), (Some(&limit), 4100)] {
            let mut line = Line::new(Writes::under(limit));
            for (lane, bytes, name) in [(Bulk, 150_000, "long"), (Bulk, 10, "short"), (Urgent, 200, "vote")] {
                line.push(0, lane, bytes, name);
            }
            let carried = [written + 199, 1, 150_000].map(|room| line.carry(room));
            assert_eq!(carried, [vec![], vec!["vote"], vec!["long", "short"]]);
        }
    }

    #[test]
    fn neither_a_lane_nor_a_connection_can_starve_another() {
        let mut line = Line::new(Writes::under(None));
        (0..1000).for_each(|_| line.push(0, Urgent, 1000, "flood"));
        line.push(0, Bulk, 1000, "behind the flood");
        line.push(1, Urgent, 1000, "vote");
        line.push(1, Bulk, 50_000, "bulk");
        let mut others = Vec::new();
        for bytes in 1..=200_000 {
            others
                .extend(line.carry(1).into_iter().filter(|name| *name != "flood").map(|name| (name, bytes)));
        }
        // Bulk waits for what its socket has, and for the flood's share of one write.
        let behind = 51_000 + 66_000 + links::TURN_BYTES as u64 + 1000;
        assert_eq!(others, [("vote", 2000), ("bulk", 102_000), ("behind the flood", behind)]);
    }

    #[test]
    fn a_vote_waits_for_one_turn_of_another_connection() {
        for (room, wanted) in [(TURN_BYTES + 999, None), (TURN_BYTES + 1000, Some("vote"))] {
            let mut line = Line::new(Writes::under(None));
            (0..1000).for_each(|_| line.push(0, Urgent, 1000, "flood"));
            line.push(1, Urgent, 1000, "vote");
            assert_eq!(line.carry(room).into_iter().find(|name| *name != "flood"), wanted);
        }
    }

    #[test]
    fn the_background_of_one_connection_takes_as_much_as_the_bulk_of_another() {
        let mut line = Line::new(Writes::under(None));
        line.push(0, LongBackground, 1 << 20, "snapshot");
        line.push(1, Bulk, 1 << 20, "payload");
        assert_eq!(line.carry(2 << 20), ["snapshot", "payload"]);
    }

    #[test]
    fn a_message_is_forgotten_once_its_socket_has_it_which_is_before_it_has_left() {
        let mut line = Line::new(Writes::under(None));
        line.push(0, Bulk, 100_000, "long");
        assert_eq!(line.unwritten(0, Bulk).count(), 1);
        assert!(line.carry(1).is_empty());
        assert_eq!(line.unwritten(0, Bulk).count(), 0);
    }
}
