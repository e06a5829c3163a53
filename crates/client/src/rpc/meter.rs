//! What a server needs to know of each of its own callers' work: the memory that it holds, whether it was refused for
//! overload, whether it has sent anything, what it has saved, and whether its answer is an old one.
//!
//! No call here fails. A server ends work that it will not pay for, or no longer allows, by dropping it.

use std::cell::Cell;
use std::future::{pending, poll_fn};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::SeqCst};
use std::time::Duration;

use futures::FutureExt;
use proofs::Position;

use crate::Error;

tokio::task_local! {
    static HELD: Cell<isize>;
    static RETRY_AFTER: Cell<Option<Duration>>;
    static SENDING: Arc<Sending>;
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

/// Runs `poll`, and counts how many more bytes are held by the futures which are polled within it. What any client hands them
/// is held until they end, unless it was read [`in_passing`].
pub fn count_held<T>(poll: impl FnOnce() -> T) -> (T, isize) {
    HELD.sync_scope(Cell::new(0), || (poll(), HELD.with(Cell::get)))
}

/// Has [`count_held`] count `bytes`.
pub fn note_held(bytes: usize) {
    add_held(bytes as isize);
}

fn add_held(bytes: isize) {
    _ = HELD.try_with(|held| held.update(|sum| sum + bytes));
}

/// Notes the `bytes` that the work which follows will hold, and lets a server drop that work before it begins.
pub async fn reserve(bytes: usize) {
    note_held(bytes);
    tokio::task::yield_now().await;
}

/// Runs one `step` of a long read. What the step has fetched is no longer counted once it has ended.
pub async fn in_passing<T>(step: impl Future<Output = T>) -> T {
    let (mut step, mut held) = (pin!(step), 0);
    poll_fn(|context| {
        let (polled, bytes) = count_held(|| step.as_mut().poll(context));
        add_held(if polled.is_ready() { -held } else { bytes });
        held += bytes;
        polled
    })
    .await
}

/// Runs a transaction's `reads`, which are not counted, since the client itself bounds how many transactions are under way.
pub(crate) fn uncounted<T>(reads: impl Future<Output = T>) -> impl Future<Output = T> {
    HELD.scope(Cell::new(0), reads)
}

/// Runs `work`. If that was refused for overload or for a spent budget, this also says when to try again, whatever `work` made of the error.
pub async fn with_retry_after<T>(work: impl Future<Output = T>) -> (T, Option<Duration>) {
    RETRY_AFTER.scope(Cell::new(None), async { (work.await, RETRY_AFTER.with(Cell::get)) }).await
}

/// The transactions of one caller's work, also of the parts that other tasks do [on its behalf](on_behalf).
#[derive(Default)]
pub struct Sending(AtomicU8);

const HAS_SENT: u8 = 1;
const IS_FORBIDDEN: u8 = 2;
const IS_HALTED: u8 = 4;

impl Sending {
    /// That of the present work, within [`with_has_sent`].
    pub fn present() -> Arc<Self> {
        SENDING.try_with(Arc::clone).unwrap_or_default()
    }

    pub fn has_sent(&self) -> bool {
        self.0.load(SeqCst) & HAS_SENT != 0
    }

    /// The work may see through what it has sent, and halts for good where it would send more. Says whether it has sent
    /// something, and has not halted.
    pub fn forbid(&self) -> bool {
        self.0.fetch_or(IS_FORBIDDEN, SeqCst) & (HAS_SENT | IS_HALTED) == HAS_SENT
    }

    /// Forbids only work that has sent nothing, and says whether this is such.
    pub fn forbid_unless_begun(&self) -> bool {
        self.0.fetch_update(SeqCst, SeqCst, |it| (it & HAS_SENT == 0).then_some(it | IS_FORBIDDEN)).is_ok()
    }

    /// Notes a transaction, and says whether it may be sent.
    fn allows_another(&self) -> bool {
        let note = |it| Some(it | if it & IS_FORBIDDEN == 0 { HAS_SENT } else { IS_HALTED });
        self.0.fetch_update(SeqCst, SeqCst, note).is_ok_and(|it| it & IS_FORBIDDEN == 0)
    }
}

/// Runs `work`, and says whether that has sent any transaction.
pub fn with_has_sent<T>(work: impl Future<Output = T>) -> impl Future<Output = (T, bool)> {
    SENDING.scope(Arc::default(), work.map(|done| (done, SENDING.with(|it| it.has_sent()))))
}

/// Runs `work`, and calls `note` with each transaction that `work` has sent and seen committed.
pub fn with_commits<T>(
    note: impl Fn(Position) + Send + Sync + 'static,
    work: impl Future<Output = T>,
) -> impl Future<Output = T> {
    ON_COMMIT.scope(Arc::new(note), work)
}

/// `work` for another task, whose transactions are still the present task's.
pub fn on_behalf<T, F: Future<Output = T>>(work: F) -> impl Future<Output = T> + use<T, F> {
    let work = SENDING.scope(Sending::present(), work);
    ON_COMMIT.scope(ON_COMMIT.try_with(Arc::clone).unwrap_or_else(|_| Arc::new(drop)), work)
}

pub(crate) fn note_commit(position: Position) {
    _ = ON_COMMIT.try_with(|note| note(position));
}

pub(crate) fn note_sending() {
    _ = SENDING.try_with(|it| it.0.fetch_or(HAS_SENT, SeqCst));
}

/// Comes before a transaction's first copy. It never returns if that is [forbidden](Sending::forbid).
pub(crate) async fn begin_sending() {
    if SENDING.try_with(|it| it.allows_another()) == Ok(false) {
        pending().await
    }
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
