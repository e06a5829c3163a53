//! How much of the spare channel one connection may have on its way, so that the channel takes only what the line has left.
//!
//! The sender puts a mark in the stream now and then, and the receiver echoes each with the time at which it read that
//! mark. The least such delay is the line's own. Anything more is a queue: in the socket, in a router, or before a busy
//! receiver. As in LEDBAT (RFC 6817), the window grows while that queue is under a target, and shrinks while it is over.
//!
//! The two clocks need not agree. A receiver that lies changes only how fast it is itself sent that channel.

use std::collections::VecDeque;

/// The queue that the spare channel may add to a vote's way.
const TARGET_MS: i32 = 50;
const FIRST_BYTES: usize = 16 << 10;
/// The channel never stops, since it carries repairs of the archive.
const BYTES_MIN: usize = 4 << 10;
const BYTES_MAX: usize = 16 << 20;
const MARKS_A_WINDOW: usize = 4;
/// No sender has more marks than this unanswered.
pub const MARKS_MAX: usize = 16;
/// The least of this many delays counts, since a task that wakes late makes one look long.
const RECENT: usize = 3;
/// The line's own delay may grow by a millisecond in this many, which allows for clocks that drift and routes that change.
const DRIFT_MS: u64 = 5000;

/// A clock's milliseconds, of which only differences are used.
pub type Stamp = u16;

struct Probe {
    /// What was sent since the mark before.
    bytes: usize,
    sent: Stamp,
}

/// A pure state machine, so the simulation's links run it too. Times are in milliseconds from any start.
pub struct SendWindow {
    bytes: usize,
    unmarked: usize,
    /// Those that have no echo yet, oldest first.
    marks: VecDeque<Probe>,
    /// The least delay, and when that was seen.
    least: Option<(Stamp, u64)>,
    queues_ms: [i32; RECENT],
}

impl Default for SendWindow {
    fn default() -> Self {
        Self { bytes: FIRST_BYTES, unmarked: 0, marks: VecDeque::new(), least: None, queues_ms: [0; RECENT] }
    }
}

impl SendWindow {
    fn on_its_way(&self) -> usize {
        self.marks.iter().map(|mark| mark.bytes).sum()
    }

    /// The most that the next write may have of the channel. If that is nothing, an echo is due.
    pub fn room(&self) -> usize {
        let is_open = self.on_its_way() < self.bytes && self.marks.len() < MARKS_MAX;
        if is_open { self.bytes / MARKS_A_WINDOW } else { 0 }
    }

    /// Counts the channel's part of one write, and says whether a mark must follow it.
    pub fn sent(&mut self, bytes: usize, now_ms: u64) -> bool {
        self.unmarked += bytes;
        let is_due =
            bytes > 0 && self.unmarked >= self.bytes / MARKS_A_WINDOW && self.marks.len() < MARKS_MAX;
        if is_due {
            self.marks.push_back(Probe { bytes: std::mem::take(&mut self.unmarked), sent: now_ms as Stamp });
        }
        is_due
    }

    /// The receiver has `read` the oldest unanswered mark, by its own clock.
    pub fn echoed(&mut self, read: Stamp, now_ms: u64) {
        let is_in_use = self.on_its_way() >= self.bytes / 2;
        let Some(mark) = self.marks.pop_front() else { return };
        self.queues_ms.rotate_left(1);
        self.queues_ms[RECENT - 1] = self.queue_ms(read.wrapping_sub(mark.sent), now_ms);
        let queue_ms = self.queues_ms.into_iter().min().unwrap_or_default();
        // A window's worth of echoes changes the window by half at most.
        let headroom = (TARGET_MS - queue_ms).clamp(-TARGET_MS, if is_in_use { TARGET_MS } else { 0 });
        let change = mark.bytes as isize * headroom as isize / (2 * TARGET_MS) as isize;
        self.bytes = self.bytes.saturating_add_signed(change).clamp(BYTES_MIN, BYTES_MAX);
    }

    /// How much of `delay` is not the line's own.
    fn queue_ms(&mut self, delay: Stamp, now_ms: u64) -> i32 {
        let (least, seen_ms) = *self.least.get_or_insert((delay, now_ms));
        let drift = (now_ms.saturating_sub(seen_ms) / DRIFT_MS).min(i16::MAX as u64) as i32;
        let queue_ms = i32::from(delay.wrapping_sub(least).cast_signed()) - drift;
        if queue_ms <= 0 {
            self.least = Some((delay, now_ms));
        }
        queue_ms.max(0)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    struct Path {
        bytes_a_ms: usize,
        round_trip_ms: u64,
        /// What other traffic puts in the same queue.
        others_a_ms: usize,
    }

    /// Keeps the channel full for 20 s. Returns its bytes a millisecond, and the longest queue in ms, in the last 10 s.
    fn run(Path { bytes_a_ms, round_trip_ms, others_a_ms }: Path, clocks_apart: Stamp) -> (usize, usize) {
        let (mut window, mut echoes) = (SendWindow::default(), VecDeque::<(u64, Stamp)>::new());
        let (mut queued, mut carried, mut longest) = (0, 0, 0);
        for now in 0..20_000 {
            while let Some(&(_, read)) = echoes.front().filter(|(due, _)| *due <= now) {
                echoes.pop_front();
                window.echoed(read, now);
            }
            while let bytes @ 1.. = window.room().min(16 << 10) {
                queued += bytes;
                carried += if now >= 10_000 { bytes } else { 0 };
                if window.sent(bytes, now) {
                    let read = now + (queued / bytes_a_ms) as u64 + round_trip_ms / 2;
                    echoes.push_back((
                        read + round_trip_ms / 2 + 1,
                        (read as Stamp).wrapping_add(clocks_apart),
                    ));
                }
            }
            queued = (queued + others_a_ms).saturating_sub(bytes_a_ms);
            longest = longest.max(if now >= 10_000 { queued / bytes_a_ms } else { 0 });
        }
        (carried / 10_000, longest)
    }

    #[test]
    fn the_channel_fills_what_is_left_of_any_line_and_keeps_its_queue_short() {
        for (mbit_s, round_trip_ms) in [(2, 20), (2, 70), (5, 40), (20, 70), (20, 200), (1000, 2), (1000, 70)]
        {
            for (others_percent, clocks_apart) in [(0, 0), (60, 32_760), (0, 65_500)] {
                let (bytes_a_ms, others_a_ms) = (125 * mbit_s, 125 * mbit_s * others_percent / 100);
                let (rate, queue_ms) = run(Path { bytes_a_ms, round_trip_ms, others_a_ms }, clocks_apart);
                let case =
                    format!("{mbit_s} Mbit/s, {round_trip_ms} ms, {others_percent}%: {rate}, {queue_ms} ms");
                assert!(rate >= (bytes_a_ms - others_a_ms) * 8 / 10, "{case}");
                assert!(queue_ms < 200, "{case}");
            }
        }
    }

    #[test]
    fn a_channel_that_is_little_used_earns_no_burst() {
        let mut window = SendWindow::default();
        for now in 0..10_000 {
            if window.sent(1000, now) {
                window.echoed(now as Stamp, now);
            }
        }
        assert_eq!(window.bytes, FIRST_BYTES);
    }

    proptest! {
        #[test]
        fn whatever_a_receiver_echoes_the_channel_is_open_or_an_echo_is_due(
            steps in prop::collection::vec((any::<bool>(), any::<Stamp>(), 0..1_000_000u64), 0..500),
        ) {
            let (mut window, mut now) = (SendWindow::default(), 0);
            for (is_echo, number, pause) in steps {
                now += pause;
                match is_echo {
                    true => window.echoed(number, now),
                    false => _ = window.sent(window.room().min(number.into()), now),
                }
                prop_assert!(window.room() > 0 || !window.marks.is_empty());
                prop_assert!(window.marks.len() <= MARKS_MAX);
            }
        }
    }
}
