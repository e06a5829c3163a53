//! The order of one handle's requests for each stop.
//!
//! Requests take turns at a stop in the order in which they come. A sheet lets go of its turns between its writes, and writes no
//! stop that a later request has asked for. A turn that ends before its transaction is decided leaves the stop *in doubt*, and so
//! does the start of a program, which cannot know what its last run sent. The next turn must then [fence](crate::ops::fence) it.
//!
//! A change that names an appointment by its id does not know its stop, and takes no turn. It is only noted, for later requests for
//! stops to wait for or to fence.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;

use crate::Error;
use crate::model::name::Id;
use crate::model::stop::StopName;

/// Up to so many stops are fenced one by one. A fence of all stops makes every stop's transaction in flight try again.
const FENCED_SINGLY_MAX: usize = 16;
/// If more stops than this are in doubt, all are taken to be, and none is remembered. Far fewer changes by id need a fence of all.
const REMEMBERED_MAX: usize = 16_384;

/// Orders a handle's events. It starts at 1.
type Tick = u64;

type Running = Arc<tokio::sync::Mutex<()>>;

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
    /// The changes by id that are running, each with a lock that it holds.
    by_id: BTreeMap<Tick, (Id, Running)>,
    /// Those that have left a transaction undecided.
    left_by_id: BTreeMap<Tick, Id>,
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
    /// Those of them that a sheet may not write.
    overtaken: BTreeSet<StopName>,
    pub undecided: Undecided,
}

/// A running change of an appointment that is named by its id.
pub struct ById {
    all: Arc<StopTurns>,
    tick: Tick,
    pub undecided: Undecided,
    _running: OwnedMutexGuard<()>,
}

/// Whether a request may have sent a transaction, and has not learned its fate.
#[derive(Default)]
pub struct Undecided(AtomicBool);

impl Undecided {
    pub fn set(&self, is_undecided: bool) {
        self.0.store(is_undecided, Ordering::Relaxed);
    }

    /// Passes on how the request's write has `ended`.
    pub fn until<T>(&self, ended: Result<T, Error>) -> Result<T, Error> {
        if !ended.as_ref().is_err_and(|why| why.kind().ending() == client::Ending::Unknown) {
            self.set(false);
        }
        ended
    }
}

/// What must commit before a request may believe what it reads of its stops.
pub enum Fence {
    Stops(Vec<StopName>),
    All,
}

impl Default for Memory {
    fn default() -> Self {
        let (arrivals, stops, all_fenced, fenced_singly, prune_at, by_id, left_by_id) = Default::default();
        Self {
            now: 1,
            others_left: 1,
            arrivals,
            stops,
            all_fenced,
            fenced_singly,
            prune_at,
            by_id,
            left_by_id,
        }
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

    pub fn change_by_id(self: &Arc<Self>, id: Id) -> ById {
        let (memory, running) = (&mut *self.memory.lock(), Running::default());
        let (tick, _running) = (memory.tick(), running.clone().try_lock_owned().expect("it is new"));
        memory.by_id.insert(tick, (id, running));
        ById { all: self.clone(), tick, undecided: Undecided::default(), _running }
    }

    /// Runs `fence`, which makes every stop's transaction that has been sent so far conflict.
    pub async fn fence_all<E>(&self, fence: impl Future<Output = Result<(), E>>) -> Result<(), E> {
        let began = self.memory.lock().tick();
        fence.await.map(|()| self.memory.lock().all_fenced = began)
    }
}

impl Arrival {
    /// The earlier changes by id that are still running.
    pub fn running_by_id(&self) -> Vec<(Id, Running)> {
        self.all.memory.lock().by_id.range(..self.tick).map(|(_, it)| it.clone()).collect()
    }

    /// Those that have left a transaction undecided.
    pub fn left_by_id(&self) -> BTreeMap<Tick, Id> {
        self.all.memory.lock().left_by_id.range(..self.tick).map(|(tick, id)| (*tick, *id)).collect()
    }

    pub fn note_fenced_by_id(&self, fenced: &BTreeMap<Tick, Id>) {
        self.all.memory.lock().left_by_id.retain(|tick, _| !fenced.contains_key(tick));
    }

    /// Waits for its turn at each of `stops`. A sheet that has been overtaken needs that too, to say that a stop is in step.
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
                queues.push((stop, queue.left.clone()));
            }
        }
        // Every request takes its turns in the order of their names, so no two wait for each other.
        let mut held = BTreeMap::new();
        for (stop, queue) in queues {
            held.insert(stop.clone(), queue.lock_owned().await);
        }
        let memory = self.all.memory.lock();
        let overtaken = held.keys().filter(|stop| self.is_sheet && memory.stops[*stop].newest > self.tick);
        Turns {
            all: self.all.clone(),
            overtaken: overtaken.cloned().collect(),
            held,
            undecided: Undecided::default(),
        }
    }
}

impl Drop for Arrival {
    fn drop(&mut self) {
        self.all.memory.lock().arrivals.remove(&self.tick);
    }
}

impl Turns {
    pub fn may_write(&self, stop: &StopName) -> bool {
        !self.overtaken.contains(stop)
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
}

impl Drop for ById {
    fn drop(&mut self) {
        let Memory { by_id, left_by_id, .. } = &mut *self.all.memory.lock();
        let left = by_id.remove(&self.tick).filter(|_| *self.undecided.0.get_mut());
        left_by_id.extend(left.map(|(id, _)| (self.tick, id)));
        if left_by_id.len() > REMEMBERED_MAX {
            left_by_id.pop_first();
        }
    }
}

impl Drop for Turns {
    fn drop(&mut self) {
        if *self.undecided.0.get_mut() {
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
    fn a_later_request_waits_for_a_sheets_write_and_the_sheet_then_writes_no_more_there() {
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
        assert!(!turns.may_write(&stops[0]) && turns.may_write(&stops[1]));
    }

    #[test]
    fn a_stop_is_in_doubt_from_an_undecided_transaction_until_it_is_fenced() {
        for count in [1, REMEMBERED_MAX + 1] {
            let (all, stops) = (fenced(), stops(4 * REMEMBERED_MAX));
            take(&all.arrive(true), &stops[..count]).undecided.set(true);
            stops[count..].chunks(1000).for_each(|others| drop(take(&all.arrive(true), others)));
            assert!(all.memory.lock().stops.len() < REMEMBERED_MAX);
            let mut turns = take(&all.arrive(false), &stops[..1]);
            assert!(matches!(turns.fence(), Some(Fence::Stops(_))));
            turns.note_fenced();
            assert!(turns.fence().is_none());
        }
    }

    #[test]
    fn a_sheet_that_is_overtaken_still_fences_what_an_earlier_one_has_left() {
        let (all, stops) = (fenced(), stops(1));
        take(&all.arrive(true), &stops).undecided.set(true);
        let sheet = all.arrive(true);
        drop(take(&all.arrive(true), &stops));
        let turns = take(&sheet, &stops);
        assert!(!turns.may_write(&stops[0]) && turns.fence().is_some());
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
