//! The order of one handle's requests for each stop.
//!
//! Requests take turns at a stop in the order in which they come. A sheet lets go of its turns between its writes, and writes no
//! stop that a later request has asked for. A turn that ends before its transaction is decided leaves the stop *in doubt*, and so
//! does the start of a program, which cannot know what its last run sent. The next turn must then [fence](crate::ops::fence) it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;

use crate::model::stop::StopName;

/// Up to so many stops are fenced one by one. A fence of all stops makes every stop's transaction in flight try again.
const FENCED_SINGLY_MAX: usize = 16;
/// If more stops than this are in doubt, all are taken to be, and none is remembered.
const REMEMBERED_MAX: usize = 16_384;

/// Orders a handle's events. It starts at 1.
type Tick = u64;

#[derive(Default)]
pub struct StopTurns {
    memory: Mutex<Memory>,
    /// Held while all stops are fenced, so that requests which come together share one fence.
    pub fencing: tokio::sync::Mutex<()>,
}

struct Memory {
    now: Tick,
    /// The requests that are running.
    arrivals: BTreeSet<Tick>,
    stops: BTreeMap<StopName, Queue>,
    /// When a stop that is not in `stops` may last have had a transaction left undecided.
    others_left: Tick,
    /// No transaction that was left before this can commit any more.
    all_fenced: Tick,
    /// How many stops have been fenced singly since `others_left`.
    fenced_singly: usize,
    prune_at: usize,
}

struct Queue {
    newest: Tick,
    /// When a transaction was last left undecided, unless the stop has been fenced since.
    left: Arc<tokio::sync::Mutex<Tick>>,
}

/// A request's place in the order.
pub struct Arrival {
    all: Arc<StopTurns>,
    tick: Tick,
    is_sheet: bool,
}

/// A request's turns at some stops.
pub struct Turns {
    all: Arc<StopTurns>,
    held: BTreeMap<StopName, OwnedMutexGuard<Tick>>,
    is_undecided: AtomicBool,
}

/// What must commit before a request may believe what it reads of its stops.
pub enum Fence {
    Stops(Vec<StopName>),
    All,
}

impl Default for Memory {
    fn default() -> Self {
        let (arrivals, stops, all_fenced, fenced_singly, prune_at) = Default::default();
        Self { now: 1, others_left: 1, arrivals, stops, all_fenced, fenced_singly, prune_at }
    }
}

impl Memory {
    fn tick(&mut self) -> Tick {
        self.now += 1;
        self.now
    }

    /// Forgets the stops that are idle, and that no running request can have been overtaken at.
    fn prune(&mut self) {
        let oldest = self.arrivals.first().copied().unwrap_or(Tick::MAX);
        let is_idle = |it: &Queue| it.newest < oldest && Arc::strong_count(&it.left) == 1;
        let implied = self.all_fenced.max(self.others_left);
        let is_in_doubt = |it: &Queue| it.left.try_lock().is_ok_and(|left| *left > implied);
        self.stops.retain(|_, it| !is_idle(it) || is_in_doubt(it));
        if self.stops.values().filter(|it| is_idle(it)).count() > REMEMBERED_MAX {
            self.stops.retain(|_, it| !is_idle(it));
            (self.others_left, self.fenced_singly) = (self.tick(), 0);
        }
        self.prune_at = (2 * self.stops.len()).max(1024);
    }
}

impl StopTurns {
    pub fn arrive(self: &Arc<Self>, is_sheet: bool) -> Arrival {
        let memory = &mut *self.memory.lock();
        let tick = memory.tick();
        memory.arrivals.insert(tick);
        Arrival { all: self.clone(), tick, is_sheet }
    }

    /// Runs `fence`, which makes every stop's transaction that has been sent so far conflict.
    pub async fn fence_all<E>(&self, fence: impl Future<Output = Result<(), E>>) -> Result<(), E> {
        let began = self.memory.lock().tick();
        fence.await.map(|()| self.memory.lock().all_fenced = began)
    }
}

impl Arrival {
    /// Waits for its turn at each of `stops`. A sheet gets none where a later request has come.
    pub async fn turns_at(&self, stops: BTreeSet<&StopName>) -> Turns {
        let mut queues = Vec::new();
        {
            let memory = &mut *self.all.memory.lock();
            if memory.stops.len() >= memory.prune_at {
                memory.prune();
            }
            for stop in stops {
                let new = || Queue { newest: 0, left: Arc::new(memory.others_left.into()) };
                let queue = memory.stops.entry(stop.clone()).or_insert_with(new);
                queue.newest = queue.newest.max(self.tick);
                if !self.is_sheet || queue.newest == self.tick {
                    queues.push((stop, queue.left.clone()));
                }
            }
        }
        // Every request takes its turns in the order of their names, so no two wait for each other.
        let mut held = BTreeMap::new();
        for (stop, queue) in queues {
            held.insert(stop.clone(), queue.lock_owned().await);
        }
        let memory = self.all.memory.lock();
        held.retain(|stop, _| !self.is_sheet || memory.stops[stop].newest == self.tick);
        Turns { all: self.all.clone(), held, is_undecided: false.into() }
    }
}

impl Drop for Arrival {
    fn drop(&mut self) {
        self.all.memory.lock().arrivals.remove(&self.tick);
    }
}

impl Turns {
    pub fn has(&self, stop: &StopName) -> bool {
        self.held.contains_key(stop)
    }

    pub fn fence(&self) -> Option<Fence> {
        let memory = self.all.memory.lock();
        let in_doubt = self.held.iter().filter(|(_, left)| ***left > memory.all_fenced);
        let stops = Vec::from_iter(in_doubt.map(|(stop, _)| stop.clone()).take(FENCED_SINGLY_MAX + 1));
        let so_far = if memory.others_left > memory.all_fenced { memory.fenced_singly } else { 0 };
        match stops.len() {
            0 => None,
            count if so_far + count > FENCED_SINGLY_MAX => Some(Fence::All),
            _ => Some(Fence::Stops(stops)),
        }
    }

    /// Notes that each of its stops that was in doubt has been fenced singly.
    pub fn note_fenced(&mut self) {
        let fenced = self.held.values_mut().map(|left| std::mem::take(&mut **left)).filter(|left| *left > 0);
        self.all.memory.lock().fenced_singly += fenced.count();
    }

    /// Notes whether a transaction that may have been sent in these turns is still undecided.
    pub fn set_undecided(&self, is_undecided: bool) {
        self.is_undecided.store(is_undecided, Ordering::Relaxed);
    }
}

impl Drop for Turns {
    fn drop(&mut self) {
        if *self.is_undecided.get_mut() {
            let now = self.all.memory.lock().tick();
            self.held.values_mut().for_each(|left| **left = now);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn stops(count: usize) -> Vec<StopName> {
        (0..count).map(|nth| StopName::new(&format!("L{nth}"), "1").unwrap()).collect()
    }

    fn take(arrival: &Arrival, stops: &[StopName]) -> Turns {
        arrival.turns_at(stops.iter().collect()).now_or_never().expect("no one else has a turn")
    }

    fn fenced() -> Arc<StopTurns> {
        let all = Arc::<StopTurns>::default();
        all.fence_all(async { Ok::<_, ()>(()) }).now_or_never().unwrap().unwrap();
        all
    }

    #[test]
    fn a_later_request_waits_for_a_sheets_write_and_the_sheet_then_gets_no_turn_there() {
        let (all, stops) = (fenced(), stops(2));
        let (sheet, later) = (all.arrive(true), all.arrive(false));
        let writing = take(&sheet, &stops);
        let mut waiting = later.turns_at([&stops[0]].into()).boxed();
        assert!((&mut waiting).now_or_never().is_none());
        drop(writing);
        assert!(waiting.now_or_never().unwrap().fence().is_none());
        drop(later);
        // Enough other stops come and go for the idle ones to be forgotten.
        self::stops(5000)[2..].chunks(1).for_each(|stop| drop(take(&all.arrive(false), stop)));
        let turns = take(&sheet, &stops);
        assert!(!turns.has(&stops[0]) && turns.has(&stops[1]));
    }

    #[test]
    fn a_stop_is_in_doubt_from_an_undecided_transaction_until_it_is_fenced() {
        for count in [1, REMEMBERED_MAX + 1] {
            let (all, stops) = (fenced(), stops(4 * REMEMBERED_MAX));
            take(&all.arrive(true), &stops[..count]).set_undecided(true);
            stops[count..].chunks(1000).for_each(|others| drop(take(&all.arrive(true), others)));
            assert!(all.memory.lock().stops.len() < REMEMBERED_MAX);
            let mut turns = take(&all.arrive(false), &stops[..1]);
            assert!(matches!(turns.fence(), Some(Fence::Stops(_))));
            turns.note_fenced();
            assert!(turns.fence().is_none());
        }
    }

    #[test]
    fn a_new_handle_fences_its_first_stops_singly_and_then_all() {
        let (all, stops) = (Arc::<StopTurns>::default(), stops(FENCED_SINGLY_MAX + 1));
        assert!(matches!(take(&all.arrive(true), &stops).fence(), Some(Fence::All)));
        for stop in stops[1..].chunks(1) {
            let mut turns = take(&all.arrive(false), stop);
            assert!(matches!(turns.fence(), Some(Fence::Stops(_))));
            turns.note_fenced();
        }
        assert!(matches!(take(&all.arrive(false), &stops[..1]).fence(), Some(Fence::All)));
    }
}
