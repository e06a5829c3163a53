//! Messages that wait for a connection, within a bound on their bytes.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

use crate::frame::TURN_BYTES;

/// A queue takes a message of any size while it holds less than this.
const BYTES_MAX: usize = 16 << 20;
/// What it costs to hold a message besides its bytes.
pub const OVERHEAD_BYTES: usize = 96;
/// By this age, a message to a peer that cannot be reached has been sent again or is no longer wanted.
const STALE_AFTER: Duration = Duration::from_secs(3);
/// A shorter message is never taken for a repeat.
pub const REPEAT_BYTES_MIN: usize = 16 << 10;
/// A message is compared with no more than this many before it.
pub const REPEATS_COMPARED_MAX: usize = 256;

/// Memory that many links share. It can be overdrawn by as much again, while some are made to give theirs back.
#[derive(Clone)]
pub struct MemoryPool {
    left: Arc<Semaphore>,
    bytes: usize,
    pub overdrawn: Arc<Notify>,
}

/// A part of the budget, which returns to it when this is dropped.
#[derive(Default)]
pub struct Charge {
    permit: Option<OwnedSemaphorePermit>,
}

impl Charge {
    pub fn bytes(&self) -> usize {
        self.permit.as_ref().map_or(0, OwnedSemaphorePermit::num_permits)
    }
}

impl MemoryPool {
    /// Each stranger may hold this much uncharged, so greedy ones cannot shut the others out.
    pub const FREE_BYTES: usize = 16 << 10;

    pub fn new(bytes: usize) -> Self {
        Self { left: Arc::new(Semaphore::new(2 * bytes)), bytes, overdrawn: Arc::default() }
    }

    pub fn left(&self) -> usize {
        self.left.available_permits()
    }

    pub fn overdraft(&self) -> usize {
        self.bytes.saturating_sub(self.left())
    }

    /// Pays for `bytes` in a place that already has `held`.
    pub fn charge(&self, held: usize, bytes: usize) -> Option<Charge> {
        if held + bytes <= Self::FREE_BYTES {
            return Some(Charge::default());
        }
        if self.overdraft() > 0 {
            self.overdrawn.notify_one();
        }
        let permit = self.left.clone().try_acquire_many_owned(bytes.try_into().ok()?).ok()?;
        Some(Charge { permit: Some(permit) })
    }
}

#[derive(Default)]
pub struct Queue {
    messages: VecDeque<(Bytes, Instant, Charge)>,
    bytes: usize,
    /// The last long message that the connection has taken, until it comes for more.
    in_hand: Option<Bytes>,
}

impl Queue {
    pub fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }

    pub fn len(&self) -> usize {
        self.messages.len()
    }

    /// Since when its oldest message has waited, and the bytes of all.
    pub fn backlog(&self) -> Option<(Instant, usize)> {
        self.messages.front().map(|(_, queued, _)| (*queued, self.bytes))
    }

    /// Whether `message` is long, and has yet to be written.
    pub fn is_repeat(&self, message: &Bytes) -> bool {
        let queued = self.messages.iter().rev().take(REPEATS_COMPARED_MAX).map(|(queued, ..)| queued);
        message.len() >= REPEAT_BYTES_MIN && queued.chain(&self.in_hand).any(|unsent| unsent == message)
    }

    /// The connection has ended, and what it had in hand may be lost.
    pub fn forget_hand(&mut self) {
        self.in_hand = None;
    }

    /// Says whether there was room.
    pub fn push(&mut self, message: Bytes, now: Instant, budget: Option<&MemoryPool>) -> bool {
        let bytes = message.len() + OVERHEAD_BYTES;
        let charge = budget.map_or(Some(Charge::default()), |budget| budget.charge(self.bytes, bytes));
        let Some(charge) = charge.filter(|_| self.bytes < BYTES_MAX) else { return false };
        self.bytes += bytes;
        self.messages.push_back((message, now, charge));
        true
    }

    fn pop(&mut self) -> Option<(Bytes, Charge)> {
        let (message, _, charge) = self.messages.pop_front()?;
        self.bytes -= message.len() + OVERHEAD_BYTES;
        if self.is_empty() {
            self.messages.shrink_to(16);
        }
        Some((message, charge))
    }

    /// Moves about one write's worth into `hand`. They stay paid for until the result is dropped.
    pub fn take_turn(&mut self, hand: &mut VecDeque<Bytes>) -> Vec<Charge> {
        let enough = self.bytes.saturating_sub(TURN_BYTES);
        let mut charges = Vec::new();
        while self.bytes > enough
            && let Some((message, charge)) = self.pop()
        {
            hand.push_back(message);
            charges.extend(charge.permit.is_some().then_some(charge));
        }
        self.in_hand = hand.iter().rfind(|message| message.len() >= REPEAT_BYTES_MIN).cloned();
        charges
    }

    /// Returns how many were dropped.
    pub fn drop_stale(&mut self, now: Instant) -> usize {
        let stale = self.messages.partition_point(|(_, queued, _)| now - *queued >= STALE_AFTER);
        (0..stale).filter_map(|_| self.pop()).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn even_empty_messages_fill_a_queue() {
        let (mut queue, now) = (Queue::default(), Instant::now());
        let taken = (0..BYTES_MAX).take_while(|_| queue.push(Bytes::new(), now, None)).count();
        assert_eq!(taken, BYTES_MAX.div_ceil(OVERHEAD_BYTES));
    }

    #[test]
    fn a_greedy_stranger_leaves_the_others_room_for_small_messages() {
        let (budget, now) = (MemoryPool::new(1 << 19), Instant::now());
        let (mut greedy, mut modest) = (Queue::default(), Queue::default());
        let (large, small) = (Bytes::from(vec![0; 100_000]), Bytes::from(vec![0; 1000]));
        while greedy.push(large.clone(), now, Some(&budget)) {}
        while greedy.push(small.clone(), now, Some(&budget)) {}
        assert!(greedy.bytes <= 1 << 20);
        assert!(modest.push(small, now, Some(&budget)));
        assert!(!modest.push(large.clone(), now, Some(&budget)));
        drop(greedy);
        assert!(modest.push(large, now, Some(&budget)));
    }

    #[test]
    fn a_long_message_is_a_repeat_only_until_it_has_been_written() {
        let (mut queue, long) = (Queue::default(), |byte| Bytes::from(vec![byte; REPEAT_BYTES_MIN]));
        queue.push("short".into(), Instant::now(), None);
        queue.push(long(1), Instant::now(), None);
        assert!(queue.is_repeat(&long(1)) && !queue.is_repeat(&long(2)) && !queue.is_repeat(&"short".into()));
        let after_each_turn = [(); 2].map(|()| {
            queue.take_turn(&mut VecDeque::new());
            queue.is_repeat(&long(1))
        });
        assert_eq!(after_each_turn, [true, false]);
    }

    #[test]
    fn only_stale_messages_are_dropped() {
        let (mut queue, start) = (Queue::default(), Instant::now());
        queue.push("old".into(), start, None);
        queue.push("new".into(), start + STALE_AFTER, None);
        assert_eq!(queue.drop_stale(start + STALE_AFTER), 1);
        assert_eq!(queue.pop().unwrap().0, "new");
    }
}
