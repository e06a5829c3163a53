//! Bulk reads: operations that read from many shards, such as a day's list of appointments.
//!
//! A bulk read is admitted or refused once, before or at its first query. All of a client's bulk reads share a few queries
//! in flight. Their volume never makes the client dial keepers, and they wait for members that are busy. See
//! journal/decisions/bulk-reads.md.

use std::cell::Cell;
use std::pin::pin;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

use crate::Error;
use crate::flow::admission::{Admission, Servers};
use crate::flow::controller::Limit;
use crate::rpc::meter::note_refusal;

pub const QUERIES_AT_ONCE: usize = 32;
/// A query gives up its turn after this long, so that a silent shard cannot hold up the reads of other shards.
const TURN_MAX: Duration = Duration::from_secs(2);
const USUAL_LIMIT: Limit = Limit { window: 32.0, ..Limit::NONE };
/// The limit for [`BUSY_LASTS`] after members have refused a bulk read's query.
const BUSY_LIMIT: Limit = Limit { window: 2.0, sheds: true };
const BUSY_LASTS: Duration = Duration::from_secs(2);

tokio::task_local! {
    /// Set within a bulk read.
    static HAS_ASKED: Cell<bool>;
}

pub struct BulkReads {
    admission: Admission<()>,
    turns: Semaphore,
    busy_at: Mutex<Option<Instant>>,
}

/// Whether the caller is part of a bulk read.
pub fn is_bulk() -> bool {
    HAS_ASKED.try_with(|_| ()).is_ok()
}

/// Notes a query, and says whether that is the second or a later one of a bulk read, which may not be refused.
pub fn note_query_of_admitted() -> bool {
    HAS_ASKED.try_with(|has_asked| has_asked.replace(true)).unwrap_or(false)
}

impl Default for BulkReads {
    fn default() -> Self {
        Self {
            admission: Admission::new(|()| 1),
            turns: Semaphore::new(QUERIES_AT_ONCE),
            busy_at: None.into(),
        }
    }
}

impl Servers for &BulkReads {
    fn limit(&self) -> Limit {
        if self.busy_at.lock().is_some_and(|at| at.elapsed() < BUSY_LASTS) { BUSY_LIMIT } else { USUAL_LIMIT }
    }

    fn refresh(&self) {}
}

impl BulkReads {
    pub async fn admit<T>(&self, reads: impl Future<Output = T>) -> Result<T, Error> {
        let _permit = self.admission.enter((), Duration::ZERO, self).await.inspect_err(note_refusal)?;
        Ok(HAS_ASKED.scope(Cell::new(false), reads).await)
    }

    pub fn note_busy_members(&self) {
        *self.busy_at.lock() = Some(Instant::now());
    }

    /// Runs one `query` of a bulk read, once few enough others are in flight.
    pub async fn in_turn<T>(&self, query: impl Future<Output = T>) -> T {
        let (turn, mut query) = (self.turns.acquire().await, pin!(query));
        if let Ok(answer) = timeout(TURN_MAX, &mut query).await {
            return answer;
        }
        drop(turn);
        query.await
    }
}
