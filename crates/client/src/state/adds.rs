//! The adds that wait for their turn at a counter.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use proofs::Key;
use proofs::outcome::Receipt;
use tokio::sync::oneshot;

use crate::Error;

/// For all of a broker's counters together.
const WAITING_MAX: usize = 16_384;

/// The counters' values after an add, unless one would have gone below 0.
pub type Counts = Option<Vec<i64>>;

pub struct WaitingAdd {
    pub deltas: Vec<(Key, i64)>,
    /// Where its request key's marker may lie, if it has one. A new marker goes in the first.
    pub markers: Vec<Key>,
    /// As it was typed.
    pub request_key: Option<String>,
    /// Where a layer that hides its request keys may have a marker of that key, as of the latest attempt.
    pub hidden: Vec<Key>,
    pub reply: oneshot::Sender<Reply>,
}

pub enum Reply {
    Ended(Counts, Option<Receipt>),
    Failed {
        error: Error,
        has_sent: bool,
    },
    /// No batch has made the add, and none will.
    GoAlone,
}

/// A queue for each list of counters. A queue exists just as long as one task is serving it.
#[derive(Default)]
pub struct AddQueues(Mutex<Queues>);

#[derive(Default)]
struct Queues {
    /// Each add has the number of its arrival.
    by_counters: BTreeMap<Vec<Key>, BTreeMap<u64, WaitingAdd>>,
    arrivals: u64,
    waiting: usize,
}

impl AddQueues {
    /// The add's number, and whether the caller must start a task to serve the queue. There is none if too many wait.
    pub fn join(&self, counters: &[Key], add: WaitingAdd) -> Option<(u64, bool)> {
        let Queues { by_counters, arrivals, waiting } = &mut *self.0.lock();
        if *waiting >= WAITING_MAX {
            return None;
        }
        (*arrivals, *waiting) = (*arrivals + 1, *waiting + 1);
        let is_new = !by_counters.contains_key(counters);
        by_counters.entry(counters.to_vec()).or_default().insert(*arrivals, add);
        Some((*arrivals, is_new))
    }

    /// Whether the add was still waiting. If so, no transaction that can commit has it.
    pub fn withdraw(&self, counters: &[Key], number: u64) -> bool {
        let Queues { by_counters, waiting, .. } = &mut *self.0.lock();
        let was_waiting = by_counters.get_mut(counters).and_then(|queue| queue.remove(&number)).is_some();
        *waiting -= usize::from(was_waiting);
        was_waiting
    }

    /// Puts back what the last batch `left`, and takes the oldest add and then more for as long as each `fits`. If there is
    /// none, the queue ends, and so must its task.
    pub fn next_batch(
        &self,
        counters: &[Key],
        mut left: BTreeMap<u64, WaitingAdd>,
        mut fits: impl FnMut(&WaitingAdd) -> bool,
    ) -> Option<BTreeMap<u64, WaitingAdd>> {
        let Queues { by_counters, waiting, .. } = &mut *self.0.lock();
        let queue = by_counters.get_mut(counters).expect("only its task ends a queue");
        *waiting += left.len();
        queue.append(&mut left);
        if queue.is_empty() {
            by_counters.remove(counters);
            return None;
        }
        let first_unfit = queue.iter().skip(1).find(|(_, add)| !fits(add)).map(|(number, _)| *number);
        let later = first_unfit.map(|number| queue.split_off(&number)).unwrap_or_default();
        *waiting -= queue.len();
        Some(std::mem::replace(queue, later))
    }
}
