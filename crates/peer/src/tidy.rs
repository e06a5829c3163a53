//! Giving memory back while a peer is outside the pool.
//!
//! What one thread allocates and another frees stays with the first until that one next runs short, which a thread
//! with little to do never does. So each gathers it up before it waits, and once more when it has waited a while.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

pub(crate) const EVERY: Duration = Duration::from_secs(1);

static IS_WANTED: AtomicBool = AtomicBool::new(false);

thread_local! {
    static DUE: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// A member of the pool is better off keeping its memory.
pub fn want(is_wanted: bool) {
    IS_WANTED.store(is_wanted, Relaxed);
}

pub(crate) fn is_wanted() -> bool {
    IS_WANTED.load(Relaxed)
}

/// For a thread that has worked and is about to wait. Returns when it should do [`now`], if it is still waiting.
pub fn before_waiting() -> Option<Instant> {
    let at = is_wanted().then(Instant::now)?;
    if DUE.get().is_none_or(|due| due <= at) {
        now();
        DUE.set(Some(at + EVERY));
    }
    Some(at + EVERY)
}

pub(crate) fn now() {
    mimalloc::collect(true);
}
