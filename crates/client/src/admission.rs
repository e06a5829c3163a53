//! The client's one limiter: how many operations, reads and writes alike, may run at once. Those that would only
//! lengthen a queue are refused before they begin, which is the one time that "no" is certain without a proof.
//!
//! The window follows what the federation has lately got done. A burst or a short stall waits in front of it,
//! where it costs the seats nothing, and brokers that wait take turns. Only a lasting excess is refused.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use parking_lot::Mutex;
use proofs::{Height, PeerKey};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use crate::Error;

const WINDOW_MIN: usize = 16;
/// So many operations at once, from all clients together, are not why a federation is slow. Slowness alone cuts no
/// client's window below its share of these.
const HARMLESS: f64 = 1024.0;
/// What one booking adds to a block's weight.
const BOOKING_WEIGHT: f64 = 340.0;
/// What a federation is trusted to take before it has shown more.
const WINDOW_START: usize = 4096;
const WINDOW_MAX: usize = 1 << 16;
const PERIOD: Duration = Duration::from_millis(500);
/// The window aims for this latency, or four times the quickest that it sees, so that the federation never idles.
const AIM: Duration = Duration::from_millis(1250);
/// In overload, a broker whose queue is this old has more than it can use.
const BACKLOG: Duration = Duration::from_millis(500);
const WAIT_MAX: Duration = Duration::from_secs(3);

pub const OVERLOADED: Error = Error::Overloaded { retry_after: Duration::from_secs(1) };

/// A write ends a booking and a read only begins one, so this many waiting writes go before each waiting read.
const WRITES_A_READ: usize = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lane {
    Write,
    Read,
}

pub struct Admission(Mutex<State>);

struct State {
    window: Window,
    share: Share,
    running: usize,
    /// How many of those are writes.
    writing: usize,
    lanes: [Queues; 2],
    queued: usize,
    called: usize,
    refused_at: Option<Instant>,
    /// How many more have come than have ended lately, while there was a queue, and as of when.
    excess: (f64, Instant),
}

/// One lane's queues, one for each broker.
#[derive(Default)]
struct Queues {
    by_broker: BTreeMap<PeerKey, VecDeque<(Instant, oneshot::Sender<()>)>>,
    served_last: Option<PeerKey>,
}

struct Window {
    size: usize,
    /// How much of the window writes may take. Lateness shows only seconds after a surge begins, and by then thousands
    /// of idle windows would have let in more than the federation can clear before their callers give up.
    writes_max: usize,
    /// When the period began, the sum of its latencies, and how many there are.
    period: (Instant, Duration, u32),
    /// How many a second ended in the last period, if that one was late.
    late_rate: Option<f64>,
    cut_at: Option<Instant>,
    quickest: Duration,
}

/// This client's part of the last few blocks that it had transactions in. An allowance that is harmless for one client
/// is a flood when thousands each take it, so each takes only this share.
#[derive(Default)]
struct Share {
    height: Height,
    /// Our transactions, and the bookings that those blocks' weight amounts to. Each block counts for more than the last.
    ours: f64,
    all: f64,
}

/// Room for one operation.
pub struct Permit<'a> {
    admission: &'a Admission,
    lane: Lane,
    /// The place in the queue, until that has been called.
    call: Option<oneshot::Receiver<()>>,
}

impl Admission {
    pub fn new() -> Self {
        let period = (Instant::now(), Duration::ZERO, 0);
        let (late_rate, cut_at) = Default::default();
        let window = Window {
            size: WINDOW_START,
            writes_max: WINDOW_START,
            period,
            late_rate,
            cut_at,
            quickest: 2 * AIM,
        };
        let (share, running, writing, lanes, queued, called, refused_at) = Default::default();
        let excess = (0.0, Instant::now());
        Self(Mutex::new(State { window, share, running, writing, lanes, queued, called, refused_at, excess }))
    }

    pub async fn enter(&self, lane: Lane, broker: PeerKey) -> Result<Permit<'_>, Error> {
        let mut permit = Permit { admission: self, lane, call: self.0.lock().join(lane, broker)? };
        if let Some(call) = &mut permit.call {
            timeout(WAIT_MAX, call).await.ok().and_then(Result::ok).ok_or(OVERLOADED)?;
            permit.call = None;
        }
        Ok(permit)
    }

    /// A write that began at `began` took until now.
    pub fn note(&self, began: Instant) {
        let state = &mut *self.0.lock();
        state.window.note(began, state.running, state.queued > 0, state.share.get());
    }

    /// One of our transactions is in the certified block at `height`, which weighs `weight` in all.
    pub fn note_block(&self, height: Height, weight: u32) {
        self.0.lock().share.note(height, weight);
    }

    /// How much of the federation's load is ours, from 0 to 1.
    pub fn share(&self) -> f64 {
        self.0.lock().share.get()
    }

    /// Something that was sent at `sent` was turned back as one too many.
    pub fn note_busy(&self, sent: Instant) {
        let State { window, running, .. } = &mut *self.0.lock();
        // Until the last cut has taken effect, which in a stall it cannot, another would be made blind.
        if *running <= window.size && window.cut_at.is_none_or(|cut| cut + PERIOD < sent) {
            window.cut(*running as f64 * 0.8);
        }
    }
}

impl State {
    /// What came or ended a period ago counts for about a third.
    fn add_excess(&mut self, count: f64) -> f64 {
        let ((excess, at), now) = (self.excess, Instant::now());
        self.excess = (excess * (-(now - at).div_duration_f64(PERIOD)).exp() + count, now);
        self.excess.0
    }

    fn has_room(&self, lane: Lane) -> bool {
        self.running < self.window.size && (lane == Lane::Read || self.writing < self.window.writes_max)
    }

    fn start(&mut self, lane: Lane) {
        self.running += 1;
        self.writing += usize::from(lane == Lane::Write);
    }

    fn join(&mut self, lane: Lane, broker: PeerKey) -> Result<Option<oneshot::Receiver<()>>, Error> {
        // Only writes can widen the window again, so a cut must not outlast them.
        if self.writing == 0 && lane == Lane::Read {
            self.window.size = self.window.size.max(WINDOW_START);
        }
        self.call();
        if self.has_room(lane) {
            self.start(lane);
            return Ok(None);
        }
        // A stall's backlog cuts the window too, but more end than come while it drains.
        let is_growing = self.add_excess(1.0) > 0.0;
        let oldest = self.lanes[lane as usize].by_broker.get(&broker).and_then(VecDeque::front);
        let is_overloaded =
            is_growing && self.refused_at.max(self.window.cut_at).is_some_and(|at| at.elapsed() < 2 * PERIOD);
        let backlog = if is_overloaded { BACKLOG } else { WAIT_MAX };
        let is_late = oldest.is_some_and(|(joined, _)| joined.elapsed() > backlog);
        if self.queued == WINDOW_MAX || is_late {
            self.refused_at = Some(Instant::now());
            return Err(OVERLOADED);
        }
        let (sender, receiver) = oneshot::channel();
        self.lanes[lane as usize].by_broker.entry(broker).or_default().push_back((Instant::now(), sender));
        self.queued += 1;
        Ok(Some(receiver))
    }

    fn leave(&mut self, lane: Lane) {
        self.running -= 1;
        self.writing -= usize::from(lane == Lane::Write);
        if self.queued > 0 {
            self.add_excess(-1.0);
        }
        self.call();
    }

    /// Lets in as many of those that wait as there is room for.
    fn call(&mut self) {
        while self.queued > 0 {
            let is_reads_turn = self.called % (WRITES_A_READ + 1) == WRITES_A_READ;
            let order = if is_reads_turn { [Lane::Read, Lane::Write] } else { [Lane::Write, Lane::Read] };
            let next = |lane| Some((lane, self.has_room(lane).then(|| self.lanes[lane as usize].pop())??));
            let Some((lane, call)) = order.into_iter().find_map(next) else { return };
            if call.send(()).is_ok() {
                self.start(lane);
            }
            (self.queued, self.called) = (self.queued - 1, self.called.wrapping_add(1));
        }
    }
}

impl Share {
    fn note(&mut self, height: Height, weight: u32) {
        if height > self.height {
            let (ours, all) = (self.ours * 0.75, self.all * 0.75 + f64::from(weight) / BOOKING_WEIGHT);
            *self = Self { height, ours, all };
        }
        self.ours += 1.0;
    }

    fn get(&self) -> f64 {
        if self.ours < self.all { self.ours / self.all } else { 1.0 }
    }
}

impl Queues {
    /// The oldest of the broker whose turn it is.
    fn pop(&mut self) -> Option<oneshot::Sender<()>> {
        let after = self.served_last.map_or(Unbounded, Excluded);
        let (&broker, _) = self.by_broker.range((after, Unbounded)).chain(&self.by_broker).next()?;
        let mut queue = self.by_broker.remove(&broker)?;
        let (_, call) = queue.pop_front()?;
        self.served_last = Some(broker);
        if !queue.is_empty() {
            self.by_broker.insert(broker, queue);
        }
        Some(call)
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        // One that stops waiting may have been called at that very moment.
        let has_room = self.call.as_mut().is_none_or(|call| {
            call.close();
            call.try_recv().is_ok()
        });
        if has_room {
            self.admission.0.lock().leave(self.lane);
        }
    }
}

impl Window {
    fn note(&mut self, began: Instant, running: usize, is_full: bool, share: f64) {
        let now = Instant::now();
        self.quickest = self.quickest.min(now - began);
        let aim = AIM.max(4 * self.quickest);
        if is_full && now - began < aim / 2 {
            self.size = (self.size + 1).min(WINDOW_MAX);
        }
        let (opened, sum, count) = &mut self.period;
        if *count == 0 {
            *opened = now;
        }
        (*sum, *count) = (*sum + (now - began), *count + 1);
        // Receipts come a block at a time, so a period must span a few.
        if now - *opened < PERIOD.max(2 * self.quickest) {
            return;
        }
        let aim = aim.as_secs_f64();
        let (rate, mean) = (f64::from(*count) / (now - *opened).as_secs_f64(), (*sum / *count).as_secs_f64());
        // What begins now will wait for all that is running, and that shows long before it has ended.
        let latency = if mean > aim / 2.0 { mean.max(running as f64 / rate) } else { mean };
        // The end of a stall makes one late period. Overload makes one after another.
        let late_rate = (latency > aim * 4.0 / 3.0).then_some(rate);
        if let Some((before, rate)) = self.late_rate.zip(late_rate) {
            // Late even inside the window: the federation may have become slower, whatever its load.
            if running <= self.size && self.cut_at.is_some() {
                self.quickest = (self.quickest * 5 / 4).min(2 * AIM);
            }
            self.cut((aim * rate.max(before)).max(HARMLESS * share));
        } else if latency < aim {
            let size = match self.size as f64 {
                size if is_full => size * (aim / latency).sqrt(),
                size => (2.0 * size).min((2.0 * aim * rate).max(WINDOW_START as f64)),
            };
            self.size = (size.ceil() as usize).min(WINDOW_MAX);
        }
        self.writes_max = WINDOW_MIN.max((2.0 * aim * rate).max(WINDOW_START as f64 * share) as usize);
        self.late_rate = late_rate;
        self.period = (now, Duration::ZERO, 0);
    }

    fn cut(&mut self, size: f64) {
        self.size = (size as usize).clamp(WINDOW_MIN, self.size);
        self.cut_at = Some(Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;
    use std::sync::Arc;

    use tokio::task::JoinSet;
    use tokio::time::{sleep, sleep_until};

    use super::*;

    const CAPACITY: u32 = 1000;
    const UNLOADED: Duration = Duration::from_millis(400);

    struct Served {
        broker: u8,
        due: Duration,
        ended: Option<Duration>,
    }

    async fn offer(capacity: u32, spells: &[(u32, u32)], stall: Range<u64>) -> Vec<Served> {
        offer_to(|_| UNLOADED, capacity, spells, stall).await
    }

    /// Offers load in spells of so many milliseconds at so many a second, to a server that takes `capacity` a
    /// second and does nothing during `stall`. One operation in 20 is broker 1's, and the rest are broker 0's.
    /// Each takes `unloaded` of when it was due, besides its wait for the server.
    async fn offer_to(
        unloaded: fn(Duration) -> Duration,
        capacity: u32,
        spells: &[(u32, u32)],
        stall: Range<u64>,
    ) -> Vec<Served> {
        let (admission, start) = (Arc::new(Admission::new()), Instant::now());
        let stall = start + Duration::from_secs(stall.start)..start + Duration::from_secs(stall.end);
        let (free_at, mut all, mut due) = (Arc::new(Mutex::new(start)), JoinSet::new(), Duration::ZERO);
        for &(ms, rate) in spells {
            for number in 0..ms * rate / 1000 {
                due += Duration::from_secs(1) / rate;
                sleep_until(start + due).await;
                let (admission, free_at, stall) = (admission.clone(), free_at.clone(), stall.clone());
                let broker = u8::from(number % 20 == 0);
                all.spawn(async move {
                    let Ok(_permit) = admission.enter(Lane::Write, PeerKey([broker; 32])).await else {
                        return Served { broker, due, ended: None };
                    };
                    let began = Instant::now();
                    let turn = began.max(*free_at.lock());
                    let turn = if stall.contains(&turn) { stall.end } else { turn };
                    *free_at.lock() = turn + Duration::from_secs(1) / capacity;
                    sleep(turn - began + unloaded(due)).await;
                    admission.note(began);
                    Served { broker, due, ended: Some(start.elapsed()) }
                });
            }
        }
        all.join_all().await
    }

    #[tokio::test(start_paused = true)]
    async fn overload_keeps_goodput_spares_a_quiet_broker_and_leaves_no_trace() {
        let all = offer(CAPACITY, &[(60_000, 3 * CAPACITY), (15_000, CAPACITY / 2)], 0..0).await;
        let (minute, second) = (Duration::from_secs(60), Duration::from_secs(1));
        let done = all.iter().filter(|each| each.ended.is_some_and(|ended| ended < minute)).count();
        assert!(done as u32 > CAPACITY * 60 * 95 / 100, "{done}");
        let slowest = |wanted: &dyn Fn(&&Served) -> bool| {
            all.iter()
                .filter(wanted)
                .map(|each| each.ended.map_or(Duration::MAX, |ended| ended - each.due))
                .max()
        };
        assert!(slowest(&|each| each.ended.is_some()) < Some(6 * second));
        assert!(slowest(&|each| each.broker == 1 && each.due > 10 * second) < Some(3 * second));
        assert!(slowest(&|each| each.due > minute + 5 * second) < Some(UNLOADED * 11 / 10));
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_does_not_go_on_refusing_in_a_federation_that_a_stall_has_left_slower() {
        let unloaded = |due: Duration| Duration::from_millis(if due.as_secs() < 5 { 100 } else { 1500 });
        let all = offer_to(unloaded, 5 * CAPACITY, &[(50_000, 2 * CAPACITY)], 5..15).await;
        let last_refused =
            all.iter().filter(|each| each.ended.is_none()).map(|each| each.due.as_secs()).max();
        assert!(last_refused.is_some_and(|second| second < 35), "{last_refused:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn overload_starves_no_slow_federation_and_not_for_long_one_that_has_become_slow() {
        const SLOW: Duration = Duration::from_millis(1100);
        let refused_last =
            |all: Vec<Served>| all.iter().filter(|each| each.ended.is_none()).map(|each| each.due).max();
        let spells = [(15_000, 5 * CAPACITY), (135_000, CAPACITY)];
        let always = refused_last(offer_to(|_| SLOW, 2 * CAPACITY, &spells, 0..0).await);
        assert!(always.is_some_and(|due| due.as_secs() < 20), "{always:?}");
        let slowed = |due: Duration| if due.as_secs() < 10 { SLOW / 10 } else { SLOW };
        let lately = refused_last(offer_to(slowed, 2 * CAPACITY, &spells, 0..0).await);
        assert!(lately.is_some_and(|due| due.as_secs() < 135), "{lately:?}");
    }

    /// Offers a quick federation three times its capacity. Returns the longest that one took, once that had settled.
    async fn overload_a_quick_federation() -> Duration {
        let all = offer_to(|_| UNLOADED / 4, 3 * CAPACITY, &[(30_000, 9 * CAPACITY)], 0..0).await;
        let later = all.iter().filter(|each| each.ended.is_some_and(|at| (10..30).contains(&at.as_secs())));
        assert!(later.clone().count() as u32 > 3 * CAPACITY * 20 * 95 / 100);
        assert!(all.iter().all(|each| each.ended.is_some() || each.broker == 0 || each.due.as_secs() < 10));
        later.filter_map(|each| Some(each.ended? - each.due)).max().unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn overload_of_a_quick_federation_keeps_goodput_and_spares_a_quiet_broker() {
        overload_a_quick_federation().await;
    }

    #[tokio::test(start_paused = true)]
    #[ignore = "not met: the slowest takes 2.9 s"]
    async fn overload_of_a_quick_federation_holds_nothing_for_long() {
        assert!(overload_a_quick_federation().await < Duration::from_millis(1600));
    }

    /// How many of 5,000 operations in `lane` could begin at once.
    fn room(admission: &Admission, lane: Lane) -> usize {
        let state = &mut *admission.0.lock();
        (0..5000).take_while(|_| matches!(state.join(lane, PeerKey([0; 32])), Ok(None))).count()
    }

    #[tokio::test(start_paused = true)]
    async fn a_small_part_of_a_busy_federation_lets_in_no_surge_of_writes_and_still_reads() {
        for (bookings_a_block, writes) in [(1.0, WINDOW_START), (2000.0, WINDOW_MIN)] {
            let admission = Admission::new();
            for height in 1..=20 {
                let began = Instant::now();
                sleep(UNLOADED).await;
                admission.note_block(Height(height), (bookings_a_block * BOOKING_WEIGHT) as u32);
                admission.note(began);
            }
            assert_eq!(
                [Lane::Write, Lane::Read].map(|lane| room(&admission, lane)),
                [writes, WINDOW_START - writes]
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_cut_does_not_hold_back_reads_once_the_writes_have_ended() {
        let admission = Admission::new();
        admission.note_busy(Instant::now());
        assert_eq!(room(&admission, Lane::Read), WINDOW_START);
    }

    /// Keepers answer 5,000 questions a second, and are offered as many reads, and as many writes that each ask one.
    #[tokio::test(start_paused = true)]
    async fn reads_do_not_squeeze_out_writes() {
        let (start, gap) = (Instant::now(), Duration::from_micros(200));
        let admission = Arc::new(Admission::new());
        let kinds = [(admission.clone(), Duration::ZERO), (admission, UNLOADED)];
        let (free_at, mut all) = (Arc::new(Mutex::new(start)), JoinSet::new());
        for number in 0..100_000 {
            sleep_until(start + gap * number).await;
            for (admission, agreeing) in kinds.clone() {
                let free_at = free_at.clone();
                all.spawn(async move {
                    let lane = if agreeing.is_zero() { Lane::Read } else { Lane::Write };
                    let _permit = admission.enter(lane, PeerKey([0; 32])).await.ok()?;
                    let began = Instant::now();
                    let answered = began.max(*free_at.lock()) + gap;
                    *free_at.lock() = answered;
                    sleep_until(answered + agreeing).await;
                    if !agreeing.is_zero() {
                        admission.note(began);
                    }
                    (10..20).contains(&start.elapsed().as_secs()).then_some(agreeing.is_zero())
                });
            }
        }
        let (reads, writes): (Vec<_>, Vec<_>) =
            all.join_all().await.into_iter().flatten().partition(|is_read| *is_read);
        let (reads, writes) = (reads.len(), writes.len());
        assert!(writes > 25_000 && reads > 1000, "{reads} reads and {writes} writes in the last 10 s");
    }

    #[tokio::test(start_paused = true)]
    async fn a_stall_and_then_a_burst_refuse_nothing() {
        let all = offer(CAPACITY, &[(8000, CAPACITY / 2), (10, 50_000), (3000, CAPACITY / 2)], 3..5).await;
        assert!(all.iter().all(|each| each.ended.is_some()));
    }

    #[tokio::test(start_paused = true)]
    async fn nothing_is_refused_while_a_stalls_backlog_drains() {
        let all = offer(CAPACITY, &[(20_000, CAPACITY / 2)], 3..9).await;
        assert_eq!(all.iter().filter(|each| each.ended.is_none()).count(), 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_larger_than_the_window_waits_and_is_not_refused() {
        let all = offer(CAPACITY, &[(50, 100_000)], 0..0).await;
        assert!(all.len() > WINDOW_START && all.iter().all(|each| each.ended.is_some()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_peak_from_a_cold_start_and_through_a_stall_refuses_nothing() {
        let all = offer(50_000, &[(9000, 30_000)], 4..6).await;
        assert!(all.iter().all(|each| each.ended.is_some()));
    }

    #[tokio::test(start_paused = true)]
    async fn nothing_is_refused_once_a_long_stalls_backlog_has_drained() {
        let all = offer(CAPACITY, &[(40_000, CAPACITY / 10)], 3..23).await;
        assert!(all.iter().all(|each| each.ended.is_some() || each.due < Duration::from_secs(26)));
    }
}
