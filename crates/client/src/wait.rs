//! Ways to wait that every layer uses.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout_at};

use crate::Error;

/// How long to wait for a trouble to pass.
pub const RESPITE: Duration = Duration::from_millis(200);

/// Other answers from the same peer wait behind a query about the log.
pub const STEP_TIME_MAX: Duration = Duration::from_secs(3);

/// Starts `work` afresh for as long as it fails in a way that may pass.
pub async fn persist<T, F>(deadline: Instant, work: impl Fn() -> F) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    let mut was_not_held = false;
    loop {
        match work().await {
            // A search that the deadline cut short does not undo the last one, in which every holder answered.
            Err(Error::Unfetched { .. }) if was_not_held && Instant::now() >= deadline => {
                return Err(Error::NotHeld);
            }
            Err(error) if error.may_pass() && Instant::now() + 2 * RESPITE < deadline => {
                was_not_held = error == Error::NotHeld;
                sleep(RESPITE).await
            }
            result => return result,
        }
    }
}

/// Waits until `ready` has something, looking again each time that `changed` wakes its waiters.
///
/// Tokio's own watch channel wakes its waiters in a random order, which a simulation could not replay.
pub async fn until<T>(changed: &Notify, ready: impl Fn() -> Option<T>) -> T {
    loop {
        let change = changed.notified();
        match ready() {
            Some(found) => return found,
            None => change.await,
        }
    }
}

/// The next of `running` to finish, or nothing if `wake` comes first.
pub async fn next_by<F: Future>(running: &mut FuturesUnordered<F>, wake: Instant) -> Option<F::Output> {
    let next = async {
        match running.next().await {
            Some(done) => done,
            None => std::future::pending().await,
        }
    };
    timeout_at(wake, next).await.ok()
}
