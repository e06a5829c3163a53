//! Keeps a client's operations within what its servers admit. It measures nothing, and goes only by the [`Limit`].
//!
//! An operation starts if the window has room, or if its tenant (such as a broker) is within an equal part of the window.
//! Otherwise it waits its tenant's turn, and is refused after [`REFUSAL_WAIT`] unless the [`Waitlist`] has a place for it.

use std::collections::BTreeMap;
use std::time::Duration;

use protocol::gate::LONG_STALL;
use tokio::time::Instant;

use super::fading::Fading;
use super::waitlist::Waitlist;

pub const REFUSAL_WAIT: Duration = Duration::from_millis(875);
/// Once transactions have waited this long for a block, more would only leave a backlog. They wait, and later are refused.
const STALL_HOLDS: Duration = Duration::from_secs(2);
/// Bounds the operations that run, and likewise those that wait.
const OPERATIONS_MAX: usize = 1 << 16;
/// Half of a window is used again only this long after an operation has ended, and a tenth after nine times as long. A rest
/// that grew with the operation's own time would make thousands of clients swing together.
const REST: Duration = Duration::from_millis(250);
/// Refused callers are asked back at this part of the best recent rate at which operations ended, so that they bring no second overload.
const RETURN_SHARE: f64 = 0.25;
const RETURN_GAP_MAX: Duration = Duration::from_secs(20);
pub const RETRY_AFTER_MIN: Duration = Duration::from_secs(1);
const RETRY_AFTER_MAX: Duration = Duration::from_secs(300);
/// No caller waits longer than an overload of this age has lasted. An overload twice as old may ask for four times as long.
const BURST: Duration = Duration::from_secs(2);
/// Once an overload has outlasted a [`BURST`], each operation that has ended in it allows a wait this much longer. Those show
/// the client's rate, and callers who come back faster are a second overload. See journal/decisions/the-second-overload.md.
const WAIT_AN_END: Duration = Duration::from_secs(10);
/// An overload is over once nothing has been refused for this long.
const OVER_AFTER: Duration = Duration::from_secs(10);
const RATE_SPAN: Duration = Duration::from_secs(4);
/// How long the best rate is remembered. The present rate is lowest just when callers are refused, and says little of the room
/// that they will find.
const BEST_RATE_SPAN: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Limit {
    /// How many operations may be under way. A fraction is room for one more, after a [`REST`].
    pub window: f64,
    /// Whether the excess is refused. A short stall, the client's own bounds and a server that still has room only delay it.
    pub sheds: bool,
}

impl Limit {
    pub const NONE: Self = Self { window: OPERATIONS_MAX as f64, sheds: false };

    /// The limit once the log has been `stalled` for that long. Servers that are down or out of reach cannot set one.
    pub fn of_stall(stalled: Duration) -> Option<Self> {
        (stalled > STALL_HOLDS).then_some(Self { window: 2.0, sheds: stalled > LONG_STALL })
    }

    /// Whether a stall of this length may still be a hiccup. The callers of a longer one are all refused.
    pub fn stall_allows_waitlist(stalled: Duration) -> bool {
        stalled <= 2 * LONG_STALL
    }
}

/// Where an operation waits.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Ticket<L> {
    pub tenant: L,
    number: u64,
}

/// `T` is whatever wakes an operation. It is dropped unused if the operation is refused.
pub struct Controller<L, T> {
    limit: Limit,
    now: Instant,
    ended_at: Option<Instant>,
    ended: Fading,
    /// The most operations that have lately ended in a second.
    best_rate: Fading,
    refused_at: Option<Instant>,
    /// The first refusal of the present overload.
    overloaded_since: Instant,
    /// How many operations have ended since then.
    ended_since: u32,
    /// When the last of the refused callers has been asked back.
    returns_until: Instant,
    running: usize,
    queue: fair::Queue<(), L, (), (u64, T)>,
    /// When the queue was last empty.
    backlog_since: Instant,
    waitlist: Waitlist,
    /// Those with operations that run or wait.
    tenants: BTreeMap<L, OperationQueue>,
    tickets: u64,
}

#[derive(Default)]
struct OperationQueue {
    operations: usize,
    refused_at: Option<Instant>,
}

impl<L: Ord + Copy, T> Controller<L, T> {
    /// Tenants get turns in proportion to their `weight`.
    pub fn new(now: Instant, weight: fn(&L) -> u32) -> Self {
        let queue = fair::Queue::new(OPERATIONS_MAX).with_shares(|()| 1, weight);
        Self {
            limit: Limit::NONE,
            now,
            ended_at: None,
            ended: Fading::default(),
            best_rate: Fading::default(),
            refused_at: None,
            overloaded_since: now,
            ended_since: 0,
            returns_until: now,
            running: 0,
            queue,
            backlog_since: now,
            waitlist: Waitlist::default(),
            tenants: BTreeMap::new(),
            tickets: 0,
        }
    }

    /// Call this before any other method, whenever time has passed.
    pub fn advance(&mut self, now: Instant) {
        self.now = now;
        if self.queue.is_empty() {
            self.backlog_since = now;
        }
    }

    /// Once refusals have begun they stay prompt, whatever one server says.
    pub fn sheds(&self) -> bool {
        self.limit.sheds || self.is_refusing()
    }

    pub fn is_refusing(&self) -> bool {
        self.refused_at.is_some_and(|at| self.now - at < 2 * REFUSAL_WAIT)
    }

    pub fn set_limit(&mut self, limit: Limit) {
        self.limit = Limit { window: limit.window.min(Limit::NONE.window), ..limit };
    }

    fn has_room(&self) -> bool {
        let free = self.limit.window - self.running as f64;
        let has_rested = |at: Instant| (self.now - at).div_duration_f64(REST) >= free.recip() - 1.0;
        free > 0.0 && self.ended_at.is_none_or(has_rested)
    }

    /// Room comes only with a block's receipts. So a tenant within its equal part overdraws the window, and the busy tenants
    /// make up for that.
    fn may_borrow(&self, tenant: L) -> bool {
        (self.tenants[&tenant].operations * self.tenants.len()) as f64 <= self.limit.window
            && self.running < OPERATIONS_MAX
    }

    /// Counts an operation in, until it [leaves](Self::leave). Returns whether it runs at once.
    pub fn arrive(&mut self, tenant: L) -> bool {
        if self.tenants.is_empty() {
            self.waitlist.fade_until(self.now);
        }
        self.tenants.entry(tenant).or_default().operations += 1;
        let starts = self.queue.is_empty() && self.has_room() || self.may_borrow(tenant);
        self.running += usize::from(starts);
        starts
    }

    /// Whether the waitlist has a place for the last of this many operations.
    fn has_places_for(&self, operations: usize) -> bool {
        operations as f64 <= self.waitlist.places(self.now - self.backlog_since).ceil()
    }

    /// Whether the waitlist has a place for every operation that waits.
    pub fn has_places_for_all(&self) -> bool {
        self.has_places_for(self.queue.len())
    }

    /// See [`Waitlist::stretch`].
    pub fn stretch(&self) -> f64 {
        self.waitlist.stretch(self.now - self.backlog_since, self.queue.len())
    }

    /// Whether operations have been held back for longer than one off the waitlist would be.
    pub fn has_backlog(&self) -> bool {
        self.limit.sheds && self.now - self.backlog_since > REFUSAL_WAIT
    }

    /// Notes the end of an operation that was served.
    pub fn note_served(&mut self) {
        self.waitlist.note_end(self.now, self.queue.is_empty() && !self.sheds());
    }

    pub fn note_stall(&mut self) {
        self.waitlist.note_stall(self.now);
    }

    pub fn close_waitlist(&mut self) {
        self.waitlist.close();
    }

    /// Notes that an operation which could have had a place on the waitlist is refused.
    pub fn shorten_waitlist(&mut self) {
        self.waitlist.note_refusal(self.now, self.now - self.backlog_since);
    }

    /// Queues an operation that did not run at once. In an overload a queue is only delay, so a tenant that is being refused
    /// keeps a short one, unless the operation `may_be_listed` and finds a place.
    pub fn wait(&mut self, tenant: L, waker: T, may_be_listed: bool) -> Ticket<L> {
        let now = self.now;
        self.tickets += 1;
        let short = (self.limit.window as usize / 4 / self.tenants.len()).max(1);
        let is_refused = self.tenants[&tenant].refused_at.is_some_and(|at| now - at < REFUSAL_WAIT);
        let has_place = may_be_listed && self.has_places_for(self.queue.len() + 1);
        if !is_refused || !self.limit.sheds || has_place || self.queue.weight_of_broker(&(), &tenant) < short
        {
            _ = self.queue.push(((), tenant, ()), (self.tickets, waker), 1);
        }
        Ticket { tenant, number: self.tickets }
    }

    /// The next waiting operation that there is room for, which now counts as running.
    pub fn start_next(&mut self) -> Option<T> {
        let (_, waker) = self.has_room().then(|| self.queue.pop())??.item;
        self.running += 1;
        Some(waker)
    }

    /// Notes that an operation is refused, and says when its caller should come back: after those refused before it. A
    /// [`BURST`] is soon over, so its callers come back sooner.
    pub fn refuse(&mut self, tenant: L) -> Duration {
        let now = self.now;
        if self.refused_at.replace(now).is_none_or(|at| now - at >= OVER_AFTER) {
            (self.overloaded_since, self.ended_since) = (now, 0);
        }
        self.tenants.get_mut(&tenant).expect("the operation has arrived").refused_at = Some(now);
        // A new client has ended nothing yet, and an operation takes about a second.
        let rate = self.best_rate.at(now, BEST_RATE_SPAN).max(self.limit.window / 2.0);
        let gap = Duration::from_secs_f64((RETURN_SHARE * rate).recip().min(RETURN_GAP_MAX.as_secs_f64()));
        let lasted = (now - self.overloaded_since).min(RETRY_AFTER_MAX);
        let shown = if lasted > BURST { WAIT_AN_END * self.ended_since } else { Duration::ZERO };
        let retry_after = (self.returns_until - now)
            .min(lasted.mul_f64(lasted.div_duration_f64(BURST)).max(shown))
            .clamp(RETRY_AFTER_MIN, RETRY_AFTER_MAX);
        self.returns_until = now + retry_after + gap;
        retry_after
    }

    /// Forgets the callers that have been asked back, and since when. A stall's length is no overload's.
    pub fn forget_returns(&mut self) {
        (self.returns_until, self.overloaded_since, self.ended_since) = (self.now, self.now, 0);
    }

    /// Takes an operation out of the queue, if it is there.
    pub fn withdraw(&mut self, Ticket { tenant, number }: Ticket<L>) {
        self.queue.remove_first(&((), tenant, ()), |(each, _)| *each == number);
    }

    /// Counts an operation out.
    pub fn leave(&mut self, tenant: L, has_run: bool) {
        self.running -= usize::from(has_run);
        self.ended_since = self.ended_since.saturating_add(has_run.into());
        self.ended_at = if has_run { Some(self.now) } else { self.ended_at };
        self.ended.add(self.now, RATE_SPAN, has_run.into());
        let rate = self.ended.at(self.now, RATE_SPAN) / RATE_SPAN.as_secs_f64();
        self.best_rate.raise_to(self.now, BEST_RATE_SPAN, rate);
        let operations = &mut self.tenants.get_mut(&tenant).expect("the operation has arrived").operations;
        *operations -= 1;
        if *operations == 0 {
            self.tenants.remove(&tenant);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn limited_to(window: f64, now: Instant) -> Controller<u8, ()> {
        let mut controller = Controller::new(now, |_| 1);
        controller.set_limit(Limit { window, sheds: true });
        controller
    }

    #[test]
    fn a_quiet_tenant_overdraws_a_full_window_by_its_equal_part_and_a_busy_one_not_at_all() {
        let mut controller = limited_to(20.0, Instant::now());
        let started = [0, 1].map(|tenant| (0..).take_while(|_| controller.arrive(tenant)).count());
        assert_eq!(started, [20, 10]);
    }

    #[test]
    fn a_fifth_of_a_window_rests_for_a_second_after_each_operation_however_often_callers_try() {
        let start = Instant::now();
        let (mut controller, mut ends_at, mut count) = (limited_to(0.2, start), None, 0);
        for tick in 0..10_000 {
            controller.advance(start + Duration::from_millis(10 * tick));
            ends_at.take_if(|at| *at == tick).inspect(|_| controller.leave(0, true));
            match controller.arrive(0) {
                true => (ends_at, count) = (Some(tick + 100), count + 1),
                false => controller.leave(0, false),
            }
        }
        assert_eq!(count, 50);
    }

    #[test]
    fn refused_callers_are_asked_back_soon_after_a_burst_and_always_within_five_minutes() {
        let start = Instant::now();
        let mut controller = limited_to(8.0, start);
        controller.arrive(0);
        let mut longest_at = |second, callers| {
            controller.advance(start + Duration::from_secs(second));
            (0..callers).map(|_| controller.refuse(0).as_secs()).max().unwrap()
        };
        assert!((0..400).all(|second| longest_at(second, 100) == (second * second / 2).clamp(1, 300)));
        assert_eq!(longest_at(420, 100), 1, "a new burst");
        assert!((1..20).all(|nth| longest_at(420 + 3 * nth, 1) == 1), "no one is ahead of these");
    }

    /// For 6 s, 20 operations end in each second and 80 are refused.
    #[test]
    fn a_surges_callers_come_back_soon_while_it_may_be_a_burst_and_then_at_under_a_third_of_capacity() {
        let start = Instant::now();
        let (mut controller, mut returns) = (limited_to(40.0, start), [0; 400]);
        controller.arrive(0);
        for tick in 0..120 {
            let now = Duration::from_millis(50 * tick);
            controller.advance(start + now);
            controller.arrive(0);
            controller.leave(0, true);
            for wait in [(); 4].map(|()| controller.refuse(0)) {
                assert!(now > BURST || wait <= BURST);
                returns[(now + wait).as_secs() as usize] += 1;
            }
        }
        assert!(returns[5..].iter().all(|count| *count <= 6), "{returns:?}");
    }

    #[test]
    fn the_burst_that_follows_a_stall_is_asked_back_soon() {
        let start = Instant::now();
        let mut controller = limited_to(1.0, start);
        controller.arrive(0);
        for second in 0..30 {
            controller.advance(start + Duration::from_secs(second));
            controller.refuse(0);
            controller.forget_returns();
        }
        assert!((0..10).all(|_| controller.refuse(0) == RETRY_AFTER_MIN));
    }

    /// One operation ends in each second. Then one takes 12 s, and four callers are refused meanwhile.
    #[test]
    fn a_quiet_clients_few_refused_callers_are_asked_back_by_its_usual_rate() {
        let start = Instant::now();
        let (mut controller, mut waits) = (limited_to(0.3, start), Vec::new());
        for second in 0..32 {
            controller.advance(start + Duration::from_secs(second));
            if second <= 20 {
                assert!(controller.arrive(0));
            }
            match second {
                ..=19 => controller.leave(0, true),
                21 | 29.. => waits.push(controller.refuse(0).as_secs()),
                _ => {}
            }
        }
        assert_eq!(waits, [1, 1, 3, 6]);
    }

    /// For a minute, 20 operations end in each second and 40 are refused.
    #[test]
    fn the_callers_of_a_long_overload_come_back_at_under_a_third_of_capacity() {
        let start = Instant::now();
        let (mut controller, mut returns) = (limited_to(20.0, start), [0; 400]);
        controller.arrive(0);
        for tick in 0..1200 {
            let now = Duration::from_millis(50 * tick);
            controller.advance(start + now);
            controller.arrive(0);
            controller.leave(0, true);
            (0..2).for_each(|_| returns[(now + controller.refuse(0)).as_secs() as usize] += 1);
        }
        assert!(returns[60..300].iter().all(|count| *count <= 6), "{returns:?}");
    }
}
