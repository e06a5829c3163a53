//! A federation in one thread: the peers, stores and clients that ship, with virtual time, network and disks.
//!
//! A seed draws a [`Plan`], and decides all that then happens, so a run replays exactly. Faults and liars do
//! their worst while brokers book, an oracle checks the promises at every step, and then all must heal.
//!
//! A new fault or kind of work is named in `kinds.rs`, and gets an arm in `faults.rs` or `work.rs`. Trouble that takes
//! several steps goes in `ordeals.rs`. A new role runs in `host.rs`, and has its promises checked in `oracle/`.
//! The plans of `lifetime.rs` outlast heartbeats, keepers' terms and block stores, and change stakes and keys.
//! Liars that plan are in `schemes/`. A [`Load`] runs on the cores and links of `limits/`, where `costs.rs` prices
//! each kind of message and job.

mod brokers;
mod cabal;
mod churn;
mod dock;
mod event;
#[cfg(test)]
mod false_panels;
mod faults;
#[cfg(test)]
mod guides;
mod host;
mod kinds;
mod lifetime;
mod limits;
mod load;
mod network;
mod oracle;
mod ordeals;
mod outage;
mod outside;
mod plan;
mod progress;
mod pruned;
pub mod rogue;
mod schemes;
#[cfg(test)]
mod scripts;
mod soak;
mod story;
mod timing;
mod upgrade;
mod work;
mod world;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::panic::{self, AssertUnwindSafe};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Mutex, Once};
use std::time::{Duration, Instant};

use futures::FutureExt;
pub use kinds::{Episode, Fault, Life, Ordeal, Scheme, Work};
pub use limits::{Limits, Usage};
pub use load::{Load, Measurement};
pub use plan::{Character, Plan};

/// What happened in a run that kept every promise.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// Of every message sent, and its time.
    pub digest: u64,
    /// How often each fault, lie and outcome came about.
    pub counts: BTreeMap<String, u64>,
    /// The longest that each thing was waited for with no fault in force, in ms. It shows how near the run came to failing.
    pub waits: BTreeMap<&'static str, u64>,
    /// How long each booking took, if the plan is a timed one.
    pub bookings_ms: Vec<u64>,
}

impl Report {
    pub fn count(&self, what: &str) -> u64 {
        self.counts.get(what).copied().unwrap_or(0)
    }

    /// The bookings' waits at the median, and at the 90th and 99th percentiles.
    pub fn percentiles_ms(&self) -> Option<[u64; 3]> {
        let mut waits = self.bookings_ms.clone();
        waits.sort_unstable();
        (!waits.is_empty()).then(|| [50, 90, 99].map(|percent| waits[waits.len() * percent / 100]))
    }

    pub fn add(&mut self, what: impl ToString, count: u64) {
        *self.counts.entry(what.to_string()).or_default() += count;
    }
}

thread_local! {
    /// Set while this thread runs a plan. Tokio would hide a panic in one of its tasks.
    static PANICS: RefCell<Option<Vec<String>>> = const { RefCell::new(None) };
}

fn has_panicked() -> bool {
    PANICS.with_borrow(|panics| panics.as_ref().is_some_and(|panics| !panics.is_empty()))
}

/// A broken promise and a panic in the system both end a run, with what went wrong.
pub fn run(plan: Plan) -> Result<Report, String> {
    catch(|| story::stage(plan, story::tell)).map(|((), report)| report)
}

/// Likewise, for a plan that a known issue may keep from its end. A wait that fails with `miss` in its message ends the
/// story, and the log and every disk are then audited as after any run. Also returns whether the story reached its end.
pub fn run_until(plan: Plan, miss: &str) -> Result<(bool, Report), String> {
    catch(|| {
        story::stage(plan, async |sim| {
            let has_ended = AssertUnwindSafe(story::tell(sim)).catch_unwind().await.is_ok();
            PANICS
                .with_borrow_mut(|all| all.iter_mut().for_each(|all| all.retain(|why| !why.contains(miss))));
            has_ended
        })
    })
}

/// Turns the first panic during `run`, in any of its tasks, into an error.
fn catch<T>(run: impl FnOnce() -> Option<T>) -> Result<T, String> {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            PANICS.with_borrow_mut(|panics| match panics {
                Some(panics) => panics.push(panic.to_string().replace('\n', " ")),
                None => usual(panic),
            });
        }));
    });
    PANICS.set(Some(Vec::new()));
    let result = panic::catch_unwind(AssertUnwindSafe(run));
    match (PANICS.take().into_iter().flatten().next(), result) {
        (None, Ok(Some(result))) => Ok(result),
        (why, _) => Err(why.unwrap_or_default()),
    }
}

/// Runs plans on `cores` threads, and tells `each` of every result. Returns the summed counts, and the failures.
pub fn run_plans(
    mut plans: Vec<Plan>,
    cores: usize,
    each: impl Fn(&Plan, &Result<Report, String>, Duration) + Sync,
) -> (Report, BTreeMap<u64, String>) {
    // The longest go first, so that no core is left with one at the end.
    plans.sort_by_key(|plan| std::cmp::Reverse(plan.peers.len() / 40));
    let (next, results) = (AtomicUsize::new(0), Mutex::new((Report::default(), BTreeMap::new())));
    let work = || {
        while let Some(plan) = plans.get(next.fetch_add(1, Ordering::Relaxed)) {
            let began = Instant::now();
            let result = proofs::memo::during(|| run(plan.clone()));
            each(plan, &result, began.elapsed());
            let (sum, failures) = &mut *results.lock().expect("nothing panics under the lock");
            match result {
                Ok(report) => {
                    report.counts.into_iter().for_each(|(what, count)| sum.add(what, count));
                    sum.bookings_ms.extend(report.bookings_ms);
                }
                Err(why) => _ = failures.insert(plan.seed, why),
            }
        }
    };
    std::thread::scope(|scope| (0..cores).for_each(|_| _ = scope.spawn(work)));
    results.into_inner().expect("nothing panics under the lock")
}
