//! A machine's network interface, and the connections that wait for it.

use std::collections::{BTreeMap, VecDeque};

use links::spare::{SendWindow, Stamp};
use links::{CHANNELS, Channel, REPEATS_COMPARED_MAX};
use protocol::Message;

/// What one connection sends before the next has its turn.
const TURN_BYTES: u64 = 16 << 10;
/// An echo comes this long after its mark has passed. A real window spans the uplink and the downlink. Here a message crosses
/// one and then the other, so each has a window.
const ECHO_MS: u64 = 70;

pub fn channel_of(message: &Message, bytes: u64) -> Channel {
    match message {
        _ if message.can_wait() => Channel::Spare,
        _ if message.is_background() => Channel::background(bytes as usize),
        _ if message.is_bulk() => Channel::Bulk,
        _ => Channel::Urgent,
    }
}

/// How a link fills its socket.
#[derive(Clone, Copy)]
pub struct Writes {
    /// The most bulk in one write.
    bulk_bytes: usize,
    /// A socket takes another write while it has less than this to send.
    unsent_max: u64,
}

impl Writes {
    /// A limit holds each write back until the uplink has room for it. Without one, the socket is kept full.
    pub fn under(limit: Option<&links::Limit>) -> Self {
        let unsent_max = if limit.is_some() { 1 } else { links::TURN_BYTES as u64 };
        Self { bulk_bytes: limit.map_or(links::TURN_BYTES, links::Limit::turn_bytes), unsent_max }
    }
}

enum Written<T> {
    /// An item goes with its last fragment.
    Fragment(u64, Option<T>),
    Mark,
}

struct Connection<T> {
    /// Each item has the bytes that it has left to write.
    channels: [VecDeque<(u64, T)>; CHANNELS],
    /// What has been written, which nothing can pass.
    socket: VecDeque<Written<T>>,
    unsent: u64,
    /// Once the spare channel has been used.
    window: Option<SendWindow>,
}

impl<T> Connection<T> {
    fn write(&mut self, writes: Writes, now_ms: u64) {
        while self.unsent < writes.unsent_max {
            let shares =
                links::shares(writes.bulk_bytes, self.window.as_ref().map_or(usize::MAX, SendWindow::room));
            let (before, mut spare_bytes) = (self.socket.len(), 0);
            for (channel, share) in self.channels.iter_mut().zip(shares) {
                let mut room = share as u64;
                while let Some((left, _)) = channel.front_mut().filter(|_| room > 0) {
                    let bytes = room.min(*left);
                    (*left, room, self.unsent) = (*left - bytes, room - bytes, self.unsent + bytes);
                    let ended = if *left == 0 { channel.pop_front() } else { None };
                    self.socket.push_back(Written::Fragment(bytes, ended.map(|(_, item)| item)));
                }
                // The spare channel is the last.
                spare_bytes = share - room as usize;
            }
            if self.window.as_mut().is_some_and(|window| window.sent(spare_bytes, now_ms)) {
                self.socket.push_back(Written::Mark);
            }
            if self.socket.len() == before {
                return;
            }
        }
    }

    /// Sends up to `room` bytes, and says how many that was, and how many marks.
    fn send(&mut self, room: u64, writes: Writes, now_ms: u64, carried: &mut Vec<T>) -> (u64, usize) {
        let (mut sent, mut marks) = (0, 0);
        while let Some(written) = self.socket.front_mut().filter(|_| sent < room) {
            let Written::Fragment(left, item) = written else {
                self.socket.pop_front();
                marks += 1;
                continue;
            };
            let bytes = (room - sent).min(*left);
            (*left, sent, self.unsent) = (*left - bytes, sent + bytes, self.unsent - bytes);
            if *left == 0 {
                carried.extend(item.take());
                self.socket.pop_front();
            }
            self.write(writes, now_ms);
        }
        (sent, marks)
    }
}

/// One direction of a machine's network interface. Connections share it equally, whatever they carry: as on a real link,
/// channels order only what one connection has yet to write.
///
/// A full downlink holds a real sender back. Here there is no flow control, and all that was sent waits for the downlink.
pub struct Line<K, T> {
    writes: Writes,
    /// Those that have something to send, or a window.
    connections: BTreeMap<K, Connection<T>>,
    /// Those whose sockets are not empty.
    turns: VecDeque<K>,
    /// When each mark that has no echo yet was carried.
    marks: VecDeque<(u64, K)>,
    /// Each call of [`Self::carry`] is a millisecond.
    now_ms: u64,
}

impl<K: Copy + Ord, T> Line<K, T> {
    pub fn new(writes: Writes) -> Self {
        let (connections, turns, marks) = Default::default();
        Self { writes, connections, turns, marks, now_ms: 0 }
    }

    fn write(&mut self, key: K, change: impl FnOnce(&mut Connection<T>)) {
        let new =
            || Connection { channels: Default::default(), socket: VecDeque::new(), unsent: 0, window: None };
        let connection = self.connections.entry(key).or_insert_with(new);
        let was_idle = connection.socket.is_empty();
        change(connection);
        connection.write(self.writes, self.now_ms);
        self.turns.extend((was_idle && !connection.socket.is_empty()).then_some(key));
    }

    pub fn push(&mut self, key: K, channel: Channel, bytes: u64, item: T) {
        self.write(key, |connection| {
            if channel == Channel::Spare {
                connection.window.get_or_insert_default();
            }
            connection.channels[channel as usize].push_back((bytes, item));
        });
    }

    /// The items among which a link looks for a repeat. It forgets each once its socket has all of it.
    pub fn unwritten(&self, key: K, channel: Channel) -> impl Iterator<Item = &T> {
        let items = self.connections.get(&key).into_iter().flat_map(move |it| &it.channels[channel as usize]);
        items.rev().take(REPEATS_COMPARED_MAX).map(|(_, item)| item)
    }

    /// Carries this many bytes, and returns the items whose last byte was among them.
    pub fn carry(&mut self, mut room: u64) -> Vec<T> {
        self.now_ms += 1;
        let (mut carried, now_ms) = (Vec::new(), self.now_ms);
        while let Some(&(carried_ms, key)) = self.marks.front().filter(|(at, _)| *at + ECHO_MS <= now_ms) {
            self.marks.pop_front();
            self.write(key, |it| it.window.iter_mut().for_each(|it| it.echoed(carried_ms as Stamp, now_ms)));
        }
        while room > 0
            && let Some(key) = self.turns.pop_front()
        {
            let connection = self.connections.get_mut(&key).expect("only a connection has a turn");
            let (bytes, marks) = connection.send(room.min(TURN_BYTES), self.writes, now_ms, &mut carried);
            room -= bytes;
            self.marks.extend(std::iter::repeat_n((now_ms, key), marks));
            if !connection.socket.is_empty() {
                self.turns.push_back(key);
            } else if connection.window.is_none() {
                self.connections.remove(&key);
            }
        }
        carried
    }
}

#[cfg(test)]
mod tests {
    use links::Channel::{Bulk, LongBackground, Urgent};

    use super::*;

    #[test]
    fn a_vote_overtakes_only_unwritten_bulk_and_each_channel_keeps_its_order() {
        let limit = links::Limit::new(250_000.try_into().unwrap());
        for (limit, written) in [(None, 65_535), (Some(&limit), 4100)] {
            let mut line = Line::new(Writes::under(limit));
            for (channel, bytes, name) in
                [(Bulk, 150_000, "long"), (Bulk, 10, "short"), (Urgent, 200, "vote")]
            {
                line.push(0, channel, bytes, name);
            }
            let carried = [written + 199, 1, 150_000].map(|room| line.carry(room));
            assert_eq!(carried, [vec![], vec!["vote"], vec!["long", "short"]]);
        }
    }

    #[test]
    fn neither_a_channel_nor_a_connection_can_starve_another() {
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
