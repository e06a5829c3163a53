//! Keeps a client's operations within what its servers admit. It measures nothing, and goes only by the [`Limit`].
//!
//! Operations beyond the window wait, and lanes (such as brokers) take turns. One is refused only if the servers are shedding,
//! its lane has more than an equal part of the window, and one of that lane's has waited for [`REFUSAL_WAIT`].

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

/// An operation that has waited this long is refused then, or else is admitted and only waits on.
pub const REFUSAL_WAIT: Duration = Duration::from_millis(875);
/// No operation waits longer, whatever the servers say or fail to say. The last few of a lane's backlog get twice as long.
const WAIT_MAX: Duration = Duration::from_secs(7);
const LAST_FEW: usize = 16;
/// Once transactions have waited this long for a block, more would only leave a backlog. They wait, and later are refused.
const STALL_HOLDS: Duration = Duration::from_secs(2);
const STALL_SHEDS: Duration = Duration::from_secs(6);
/// Bounds the operations that run, and likewise those that wait.
const OPERATIONS_MAX: usize = 1 << 16;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Limit {
    /// How many operations may be under way. A fraction is the chance of one more.
    pub window: f64,
    /// Whether the excess is to be refused.
    pub sheds: bool,
}

impl Limit {
    pub const NONE: Self = Self { window: OPERATIONS_MAX as f64, sheds: false };

    /// The limit once the log has been `stalled` for that long. Servers that are down or out of reach cannot set one.
    pub fn of_stall(stalled: Duration) -> Option<Self> {
        (stalled > STALL_HOLDS).then_some(Self { window: 2.0, sheds: stalled > STALL_SHEDS })
    }
}

/// Where an operation waits.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Ticket<L> {
    pub lane: L,
    number: u64,
}

/// `T` is whatever wakes an operation. It is dropped unused if the operation is refused.
pub struct Controller<L, T> {
    limit: Limit,
    /// From 0 to 1, drawn for each arrival. It rounds the window.
    draw: f64,
    running: usize,
    queue: fair::Queue<(), L, (), (u64, T)>,
    /// Those with operations that run or wait.
    lanes: BTreeMap<L, Lane>,
    tickets: u64,
}

#[derive(Default)]
struct Lane {
    operations: usize,
    refused_at: Option<Instant>,
}

impl<L: Ord + Copy, T> Controller<L, T> {
    /// Lanes get turns in proportion to their `weight`.
    pub fn new(weight: fn(&L) -> u32) -> Self {
        let queue = fair::Queue::new(OPERATIONS_MAX).with_shares(|()| 1, weight);
        Self { limit: Limit::NONE, draw: 0.0, running: 0, queue, lanes: BTreeMap::new(), tickets: 0 }
    }

    pub fn set_limit(&mut self, limit: Limit) {
        self.limit = Limit { window: limit.window.min(Limit::NONE.window), ..limit };
    }

    fn has_room(&self) -> bool {
        self.running as f64 + self.draw < self.limit.window
    }

    /// Room comes only with a block's receipts. So a lane within its equal part overdraws the window, by a quarter at most,
    /// and the busy lanes make up for that.
    fn may_borrow(&self, lane: L) -> bool {
        (self.lanes[&lane].operations * self.lanes.len()) as f64 <= self.limit.window
            && self.queue.weight_of_broker(&(), &lane) == 0
            && self.running < OPERATIONS_MAX.min((1.25 * self.limit.window) as usize)
    }

    /// Counts an operation in, until it [leaves](Self::leave). Returns whether it runs at once.
    pub fn arrive(&mut self, lane: L, draw: f64) -> bool {
        self.draw = draw;
        self.lanes.entry(lane).or_default().operations += 1;
        let starts = self.queue.is_empty() && self.has_room() || self.may_borrow(lane);
        self.running += usize::from(starts);
        starts
    }

    /// Queues an operation that did not run at once. In an overload a queue is only delay, so a lane that is being refused
    /// keeps a short one.
    pub fn wait(&mut self, now: Instant, lane: L, waker: T) -> Ticket<L> {
        self.tickets += 1;
        let short = (self.limit.window as usize / 4 / self.lanes.len()).max(1);
        let refused_at = &mut self.lanes.get_mut(&lane).expect("the operation has arrived").refused_at;
        if refused_at.is_some_and(|at| now - at < REFUSAL_WAIT)
            && self.queue.weight_of_broker(&(), &lane) >= short
        {
            *refused_at = Some(now);
        } else {
            _ = self.queue.push(((), lane, ()), (self.tickets, waker), 1);
        }
        Ticket { lane, number: self.tickets }
    }

    /// The next waiting operation that there is room for, which now counts as running.
    pub fn start_next(&mut self) -> Option<T> {
        let (_, waker) = self.has_room().then(|| self.queue.pop())??.item;
        self.running += 1;
        Some(waker)
    }

    /// Says whether an operation is refused, now that it has waited for this many `spells` of [`REFUSAL_WAIT`].
    pub fn refuses(&mut self, now: Instant, lane: L, spells: u32) -> bool {
        let wait_max =
            if self.queue.weight_of_broker(&(), &lane) <= LAST_FEW { 2 * WAIT_MAX } else { WAIT_MAX };
        let equal_part = self.limit.window / self.lanes.len() as f64;
        let lane = self.lanes.get_mut(&lane).expect("the operation has arrived");
        let is_excess = self.limit.sheds && lane.operations as f64 > equal_part;
        let is_refused = spells == 1 && is_excess || spells * REFUSAL_WAIT >= wait_max;
        lane.refused_at = if is_refused { Some(now) } else { lane.refused_at };
        is_refused
    }

    /// Takes an operation out of the queue, if it is there.
    pub fn withdraw(&mut self, Ticket { lane, number }: Ticket<L>) {
        self.queue.remove_first(&((), lane, ()), |(each, _)| *each == number);
    }

    /// Counts an operation out.
    pub fn leave(&mut self, lane: L, has_run: bool) {
        self.running -= usize::from(has_run);
        let operations = &mut self.lanes.get_mut(&lane).expect("the operation has arrived").operations;
        *operations -= 1;
        if *operations == 0 {
            self.lanes.remove(&lane);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quiet_lane_overdraws_a_full_window_by_a_quarter_and_a_busy_one_not_at_all() {
        let mut controller = Controller::<u8, ()>::new(|_| 1);
        controller.set_limit(Limit { window: 20.0, sheds: true });
        let started = [0, 1].map(|lane| (0..).take_while(|_| controller.arrive(lane, 0.0)).count());
        assert_eq!(started, [20, 5]);
    }
}
