//! The client's limiter: how many operations may run at once. One that would only lengthen a queue is refused before
//! it has read anything, which is also the one time that "no" is certain without a proof.
//!
//! How long a write takes says little, since a healthy federation may need a quarter of a second or ten times that.
//! So the window stays open until the batchers say that they are full, and is then what they took.
//! A burst or a stall waits in front of the window, where brokers take turns. Only a lasting excess is refused.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use parking_lot::Mutex;
use proofs::PeerKey;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep, timeout};

use crate::Error;
use crate::flow::lag::{ANSWER_LATE, Lag};

const WINDOW_MIN: f64 = 4.0;
/// Bounds the operations that run, and likewise those that wait.
const OPERATIONS_MAX: usize = 1 << 16;
/// Batchers say nothing when it is the keepers or our own cores that cannot keep up, so reading has its own window.
const READING_MIN: f64 = 8.0;
const READING_MAX: f64 = 2048.0;
/// A read that takes this long is not in a queue but at a silent shard, and must not keep out those of other shards.
const READ_STUCK: Duration = Duration::from_secs(3);
/// While the batchers are busy, each operation that ends widens the window by this much. So about this share of
/// transactions is turned back in a steady overload.
const GROWTH: f64 = 0.25;
/// With no cut for this long, the window doubles with each turn. With no refusal, queues may grow long again.
const CALM: Duration = Duration::from_secs(3);
/// A wait this long is no longer a burst or a stall. It is an overload.
const WAIT_MAX: Duration = Duration::from_millis(4250);

pub const OVERLOADED: Error = Error::Overloaded { retry_after: Duration::from_secs(1) };

/// A client has one for requests that write and one for plain reads, so that neither kind keeps the other waiting.
pub struct Admission {
    state: Mutex<State>,
    /// Wakes one of the transactions that were turned back.
    room: Notify,
}

#[derive(Default)]
struct State {
    /// How many may run at once, and when that was last cut. There is none until the batchers are busy.
    window: Option<(f64, Instant)>,
    /// How many may be reading at once, and when an answer was last late. It lapses once none has been for a while.
    reading_window: Option<(f64, Instant)>,
    /// How far and how fast that window opens, from 0 to 1.
    rank: f64,
    running: usize,
    /// How many of those have yet to finish their first read.
    reading: usize,
    /// And how many were turned back, and have not been sent again.
    aside: usize,
    queues: BTreeMap<PeerKey, VecDeque<oneshot::Sender<()>>>,
    queued: usize,
    served_last: Option<PeerKey>,
    refused_at: Option<Instant>,
    lag: Lag,
}

/// Room for one operation.
pub struct Permit<'a> {
    admission: &'a Admission,
    /// The place in the queue, until that has been called.
    call: Option<oneshot::Receiver<()>>,
    is_reading: bool,
}

/// Cuts the window to what the federation has taken, and counts one transaction as turned back for as long as it lives.
struct Aside<'a>(&'a Admission);

impl<'a> Aside<'a> {
    fn new(admission: &'a Admission) -> Self {
        let state = &mut *admission.state.lock();
        state.aside += 1;
        let taken = state.size().min(state.under_way() as f64);
        state.window = Some((taken.max(WINDOW_MIN), Instant::now()));
        Self(admission)
    }
}

impl Drop for Aside<'_> {
    fn drop(&mut self) {
        let state = &mut *self.0.state.lock();
        state.aside -= 1;
        if state.aside > 0 && state.has_room_again() {
            self.0.room.notify_one();
        }
    }
}

impl Admission {
    /// For requests that may write.
    pub fn of_writes() -> Self {
        Self::new(1.0)
    }

    /// For plain reads. They give way, since a write ends a booking and a read only begins one.
    pub fn of_reads() -> Self {
        Self::new(0.5)
    }

    fn new(rank: f64) -> Self {
        Self { state: Mutex::new(State { rank, ..State::default() }), room: Notify::new() }
    }

    /// A peer took this long to answer. Reading is held back only for as long as most answers are late.
    pub fn note_answer(&self, took: Duration, is_far: bool) {
        let state = &mut *self.state.lock();
        state.lag.note_answer(took, is_far);
        if took > ANSWER_LATE {
            // Thousands of clients may each be keeping their least in the same queue.
            let least = if state.lag.is_of_a_queue() { 1.0 } else { READING_MIN };
            let size = state.reading_size().min(state.reading as f64) - 1.0;
            state.reading_window = Some((size.max(least), Instant::now()));
        } else if let Some((size, _)) = &mut state.reading_window {
            *size += state.rank;
        }
    }

    /// See [`Lag::gap`].
    pub fn repeat_gap(&self) -> Duration {
        self.state.lock().lag.gap()
    }

    /// Whether any operation is waiting to begin.
    pub fn is_full(&self) -> bool {
        self.state.lock().queued > 0
    }

    /// Waits for room, in turn with other brokers.
    pub async fn enter(&self, broker: PeerKey) -> Result<Permit<'_>, Error> {
        let mut permit = Permit { admission: self, call: self.state.lock().join(broker), is_reading: true };
        if let Some(call) = &mut permit.call
            && !matches!(timeout(WAIT_MAX, call).await, Ok(Ok(())))
        {
            self.state.lock().refused_at = Some(Instant::now());
            return Err(OVERLOADED);
        }
        permit.call = None;
        Ok(permit)
    }

    /// A running transaction was turned back as one too many, by batchers that cannot all be lying. Returns once
    /// it may be sent again: after `pause`, when another has ended, and before any new operation begins.
    pub async fn step_back(&self, pause: Duration) {
        let _aside = Aside::new(self);
        sleep(pause).await;
        loop {
            let room = self.room.notified();
            if self.state.lock().has_room_again() {
                return;
            }
            room.await;
        }
    }
}

impl State {
    fn size(&self) -> f64 {
        self.window.map_or(OPERATIONS_MAX as f64, |(size, _)| size)
    }

    fn reading_size(&self) -> f64 {
        let window = self.reading_window.filter(|(_, late_at)| late_at.elapsed() < CALM);
        window.map_or(READING_MAX, |(size, _)| size).min(self.rank * READING_MAX)
    }

    fn has_room(&self) -> bool {
        self.running < self.size() as usize && self.reading < self.reading_size() as usize
    }

    /// How many the federation has in hand. An action on the registry can be turned back too, and has no permit.
    fn under_way(&self) -> usize {
        self.running.saturating_sub(self.aside)
    }

    fn has_room_again(&self) -> bool {
        self.under_way() < self.size() as usize
    }

    fn start(&mut self) {
        (self.running, self.reading) = (self.running + 1, self.reading + 1);
    }

    /// Returns a place in the queue, unless there is room at once.
    fn join(&mut self, broker: PeerKey) -> Option<oneshot::Receiver<()>> {
        self.call();
        if self.has_room() {
            self.start();
            return None;
        }
        let (sender, receiver) = oneshot::channel();
        self.queues.entry(broker).or_default().push_back(sender);
        self.queued += 1;
        // In an overload a queue is only delay. Brokers share a short one equally, and each keeps its newest.
        if self.refused_at.is_some_and(|at| at.elapsed() < CALM) || self.queued > OPERATIONS_MAX {
            let share = (self.running / 4 / self.queues.len()).max(1);
            let queue = self.queues.entry(broker).or_default();
            self.queued -= queue.drain(..queue.len().saturating_sub(share)).count();
        }
        Some(receiver)
    }

    fn leave(&mut self) {
        self.running -= 1;
        if let Some((size, cut_at)) = &mut self.window {
            *size = (*size + if cut_at.elapsed() < CALM { GROWTH } else { 1.0 }).min(OPERATIONS_MAX as f64);
        }
        // A cut must not outlast the load that it was made for.
        if self.running + self.queued == 0 {
            self.window = None;
        }
    }

    /// Lets in as many of those that wait as there is room for, one from each broker in turn.
    fn call(&mut self) {
        while self.has_room()
            && let after = (self.served_last.map_or(Unbounded, Excluded), Unbounded)
            && let Some((&broker, _)) = self.queues.range(after).chain(&self.queues).next()
        {
            let queue = self.queues.entry(broker).or_default();
            let call = queue.pop_front().expect("no queue is kept empty");
            if queue.is_empty() {
                self.queues.remove(&broker);
            }
            (self.queued, self.served_last) = (self.queued - 1, Some(broker));
            if call.send(()).is_ok() {
                self.start();
            }
        }
    }
}

impl Permit<'_> {
    /// Waits for `read`. Another operation may begin to read once that is done, or is stuck.
    pub async fn read<T>(&mut self, mut read: impl Future<Output = T> + Unpin) -> T {
        let done = timeout(READ_STUCK, &mut read).await;
        self.has_read();
        match done {
            Ok(done) => done,
            Err(_) => read.await,
        }
    }

    fn has_read(&mut self) {
        if std::mem::take(&mut self.is_reading) {
            let state = &mut *self.admission.state.lock();
            state.reading -= 1;
            state.call();
        }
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
            let state = &mut *self.admission.state.lock();
            state.reading -= usize::from(self.is_reading);
            state.leave();
            if state.aside > 0 {
                self.admission.room.notify_one();
            }
            state.call();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;
    use std::sync::Arc;

    use futures::FutureExt;
    use tokio::task::JoinSet;
    use tokio::time::sleep_until;

    use super::*;

    const CAPACITY: u32 = 1000;
    const UNLOADED: Duration = Duration::from_millis(400);

    struct Served {
        broker: u8,
        due: Duration,
        ended: Option<Duration>,
        turned_back: u32,
    }

    async fn offer(capacity: u32, spells: &[(u32, u32)], stall: Range<u64>) -> Vec<Served> {
        offer_to(|_| UNLOADED, capacity, spells, stall).await
    }

    async fn offer_to(
        unloaded: impl Fn(Duration) -> Duration,
        capacity: u32,
        spells: &[(u32, u32)],
        stall: Range<u64>,
    ) -> Vec<Served> {
        offer_from(1, unloaded, capacity, spells, stall).await
    }

    /// Offers load in spells of so many milliseconds at so many a second, to a server that takes `capacity` a
    /// second and does nothing during `stall`. One operation in 20 is broker 1's, and the rest are broker 0's.
    /// Each takes `unloaded` of when it was due, besides its wait for the server.
    ///
    /// Like a batcher, the server turns back what two payloads would not clear. A payload takes as long as the cap
    /// aims for, if an empty round is a third of `unloaded`.
    async fn offer_from(
        clients: usize,
        unloaded: impl Fn(Duration) -> Duration,
        capacity: u32,
        spells: &[(u32, u32)],
        stall: Range<u64>,
    ) -> Vec<Served> {
        let (clients, start) =
            (Vec::from_iter((0..clients).map(|_| Arc::new(Admission::of_writes()))), Instant::now());
        let stall = start + Duration::from_secs(stall.start)..start + Duration::from_secs(stall.end);
        let (free_at, mut all, mut due) = (Arc::new(Mutex::new(start)), JoinSet::new(), Duration::ZERO);
        for &(ms, rate) in spells {
            for number in 0..ms * rate / 1000 {
                due += Duration::from_secs(1) / rate;
                sleep_until(start + due).await;
                let admission = clients[(number + number / 100) as usize % clients.len()].clone();
                let (free_at, stall, unloaded) = (free_at.clone(), stall.clone(), unloaded(due));
                let (broker, mut turned_back) = (u8::from(number % 20 == 0), 0);
                all.spawn(async move {
                    let Ok(mut permit) = admission.enter(PeerKey([broker; 32])).await else {
                        return Served { broker, due, ended: None, turned_back };
                    };
                    permit.has_read();
                    let working = |at| if stall.contains(&at) { stall.end } else { at };
                    let payload = unloaded * 2 / 3 + Duration::from_millis(300);
                    while *free_at.lock() > working(Instant::now()) + 2 * payload {
                        turned_back += 1;
                        admission.step_back(Duration::from_millis(200)).await;
                    }
                    let turn = working(Instant::now().max(*free_at.lock()));
                    *free_at.lock() = turn + Duration::from_secs(1) / capacity;
                    sleep_until(turn + unloaded).await;
                    Served { broker, due, ended: Some(start.elapsed()), turned_back }
                });
            }
        }
        all.join_all().await
    }

    #[tokio::test(start_paused = true)]
    async fn below_capacity_nothing_is_refused_through_a_stall_however_slow_the_federation() {
        for (clients, ms) in
            [1, 100].into_iter().flat_map(|clients| [250, 1300, 2500].map(|ms| (clients, ms)))
        {
            let spells = [(30_000, CAPACITY * 4 / 5)];
            let all = offer_from(clients, |_| Duration::from_millis(ms), CAPACITY, &spells, 8..11).await;
            assert!(all.iter().all(|each| each.ended.is_some()), "{clients} clients at {ms} ms");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn overload_from_one_client_or_a_hundred_wastes_little_and_does_not_pile_up() {
        for clients in [1, 100] {
            let spells = [(60_000, 3 * CAPACITY), (10_000, CAPACITY / 2)];
            let all = offer_from(clients, |_| UNLOADED, CAPACITY, &spells, 0..0).await;
            let due_in =
                |seconds: Range<u64>| all.iter().filter(move |each| seconds.contains(&each.due.as_secs()));
            let slowest = |seconds| due_in(seconds).filter_map(|each| Some(each.ended? - each.due)).max();
            let done =
                all.iter().filter(|each| each.ended.is_some_and(|at| at.as_secs() < 60)).count() as u32;
            let turned_back: u32 = all.iter().map(|each| each.turned_back).sum();
            assert!(done > CAPACITY * 60 * 95 / 100 && turned_back < done / 5, "{done} and {turned_back}");
            assert!(slowest(15..60) < Some(Duration::from_secs(4)), "{:?}", slowest(15..60));
            assert!(
                due_in(65..70).all(|each| each.ended.is_some()) && slowest(65..70) < Some(UNLOADED * 11 / 10)
            );
        }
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
    async fn overload_of_a_quick_federation_holds_nothing_for_long() {
        assert!(overload_a_quick_federation().await < Duration::from_millis(1600));
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "a write was held for")]
    async fn overload_of_a_quick_federation_holds_nothing_for_over_600_ms() {
        let slowest = overload_a_quick_federation().await;
        assert!(slowest < Duration::from_millis(600), "a write was held for {slowest:?}");
    }

    /// How many of 5,000 operations could begin at once, and then how many if each finished reading at once.
    fn room(admission: &Admission) -> [usize; 2] {
        let enter = |_| admission.enter(PeerKey([0; 32])).now_or_never()?.ok();
        let reading = Vec::from_iter((0..5000).map_while(enter)).len();
        let permits = (0..5000).map_while(enter).map(|mut permit| (permit.has_read(), permit));
        [reading, Vec::from_iter(permits).len()]
    }

    #[tokio::test(start_paused = true)]
    async fn a_cut_lets_in_no_surge_of_writes_and_does_not_outlast_them() {
        let admission = Admission::of_writes();
        let running = admission.enter(PeerKey([0; 32])).await.unwrap();
        admission.step_back(Duration::ZERO).await;
        assert!(room(&admission).iter().all(|room| *room <= WINDOW_MIN as usize));
        drop(running);
        admission.note_answer(2 * ANSWER_LATE, false);
        assert_eq!(room(&admission), [READING_MIN as usize, 5000]);
        sleep(CALM).await;
        assert_eq!(room(&admission), [READING_MAX as usize, 5000]);
    }

    /// Keepers answer 2,000 questions a second, and are asked three times that. Batchers are never busy.
    #[tokio::test(start_paused = true)]
    async fn a_hundred_clients_do_not_bury_the_keepers() {
        let (start, gap) = (Instant::now(), Duration::from_micros(500));
        let clients = Vec::from_iter((0..100).map(|_| Arc::new(Admission::of_writes())));
        let (free_at, mut all) = (Arc::new(Mutex::new(start)), JoinSet::new());
        for (number, admission) in (0..120_000).zip(clients.into_iter().cycle()) {
            sleep_until(start + gap * number / 3).await;
            let free_at = free_at.clone();
            all.spawn(async move {
                let (_permit, asked) = (admission.enter(PeerKey([0; 32])).await.ok()?, Instant::now());
                let answered = asked.max(*free_at.lock()) + gap;
                *free_at.lock() = answered;
                sleep_until(answered).await;
                admission.note_answer(asked.elapsed(), false);
                Some(asked.elapsed())
            });
        }
        let waits = Vec::from_iter(all.join_all().await.into_iter().flatten());
        assert!(waits.len() > 38_000 && waits.iter().all(|wait| *wait < 4 * ANSWER_LATE), "{}", waits.len());
    }

    /// Keepers answer 5,000 questions a second, and are offered as many reads, and as many writes that each ask one.
    #[tokio::test(start_paused = true)]
    async fn reads_do_not_squeeze_out_writes() {
        let (start, gap) = (Instant::now(), Duration::from_micros(200));
        let kinds =
            [(Arc::new(Admission::of_reads()), Duration::ZERO), (Arc::new(Admission::of_writes()), UNLOADED)];
        let (free_at, mut all) = (Arc::new(Mutex::new(start)), JoinSet::new());
        for number in 0..100_000 {
            sleep_until(start + gap * number).await;
            for (admission, agreeing) in kinds.clone() {
                let (free_at, both) = (free_at.clone(), kinds.clone());
                all.spawn(async move {
                    let mut permit = admission.enter(PeerKey([0; 32])).await.ok()?;
                    let asked = Instant::now();
                    let answered = asked.max(*free_at.lock()) + gap;
                    *free_at.lock() = answered;
                    sleep_until(answered).await;
                    both.iter().for_each(|(each, _)| each.note_answer(asked.elapsed(), false));
                    permit.has_read();
                    sleep(agreeing).await;
                    (10..20).contains(&start.elapsed().as_secs()).then_some(agreeing.is_zero())
                });
            }
        }
        let (reads, writes): (Vec<_>, Vec<_>) =
            all.join_all().await.into_iter().flatten().partition(|is_read| *is_read);
        let (reads, writes) = (reads.len(), writes.len());
        assert!(writes > 25_000 && reads > 2500, "{reads} reads and {writes} writes in the last 10 s");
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
        assert!(all.len() > 4096 && all.iter().all(|each| each.ended.is_some()));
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
