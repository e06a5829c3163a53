//! What a server needs to know of each of its own callers' work: the memory that its reads have brought in, whether it
//! was refused for overload, whether it has sent anything, what it has saved, and whether its answer is an old one.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use proofs::Position;

use crate::Error;

tokio::task_local! {
    static FETCHED: Cell<usize>;
    static RETRY_AFTER: Cell<Option<Duration>>;
    static HAS_SENT: Cell<bool>;
    static IS_REPLAY: Cell<bool>;
    static ON_COMMIT: Arc<dyn Fn(Position) + Send + Sync>;
}

/// What follows the words of a refusal that [is a replay](is_replay).
pub const REPLAY_WORDS: &str = "That is the answer that this request key first got, and it may no longer be true. To ask again, use a new request key.";

/// Runs `work`, and says whether it ended with a [replay](is_replay).
pub fn with_replay<T>(work: impl Future<Output = T>) -> impl Future<Output = (T, bool)> {
    IS_REPLAY.scope(Cell::new(false), work.map(|done| (done, is_replay())))
}

/// Within [`with_replay`], whether the last request that had a key got the ending that an earlier call had stored.
pub fn is_replay() -> bool {
    IS_REPLAY.try_with(Cell::get).unwrap_or(false)
}

pub(crate) fn note_replay(is_replay: bool) {
    _ = IS_REPLAY.try_with(|noted| noted.set(is_replay));
}

/// Runs `poll`, and counts the bytes that any client hands to the futures which are polled within it.
pub fn count_fetched<T>(poll: impl FnOnce() -> T) -> (T, usize) {
    FETCHED.sync_scope(Cell::new(0), || (poll(), FETCHED.with(Cell::get)))
}

pub fn note_fetched(bytes: usize) {
    _ = FETCHED.try_with(|fetched| fetched.update(|sum| sum + bytes));
}

/// Runs `work`. If that was refused for overload or for a spent budget, this also says when to try again, whatever `work` made of the error.
pub async fn with_retry_after<T>(work: impl Future<Output = T>) -> (T, Option<Duration>) {
    RETRY_AFTER.scope(Cell::new(None), async { (work.await, RETRY_AFTER.with(Cell::get)) }).await
}

/// Runs `work`, and says whether that has sent any transaction.
pub fn with_has_sent<T>(work: impl Future<Output = T>) -> impl Future<Output = (T, bool)> {
    HAS_SENT.scope(Cell::new(false), work.map(|done| (done, HAS_SENT.with(Cell::get))))
}

/// Runs `work`, and calls `note` with each transaction that `work` has sent and seen committed.
pub fn with_commits<T>(
    note: impl Fn(Position) + Send + Sync + 'static,
    work: impl Future<Output = T>,
) -> impl Future<Output = T> {
    ON_COMMIT.scope(Arc::new(note), work)
}

/// `work` for another task, whose commits are still the present task's.
pub fn on_behalf<T, F: Future<Output = T>>(work: F) -> impl Future<Output = T> + use<T, F> {
    ON_COMMIT.scope(ON_COMMIT.try_with(Arc::clone).unwrap_or_else(|_| Arc::new(drop)), work)
}

pub(crate) fn note_commit(position: Position) {
    _ = ON_COMMIT.try_with(|note| note(position));
}

pub(crate) fn note_sending() {
    _ = HAS_SENT.try_with(|noted| noted.set(true));
}

pub(crate) fn note_refusal(error: &Error) {
    if let Error::Overloaded { retry_after } | Error::Overdrawn { retry_after } = error {
        note_retry_after(*retry_after);
    }
}

/// Has [`with_retry_after`] give `wait`.
pub fn note_retry_after(wait: Duration) {
    _ = RETRY_AFTER.try_with(|noted| noted.set(Some(wait)));
}
