//! Following a key or a folder. Each step is proved complete, so a keeper cannot leave a change out.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use async_recursion::async_recursion as boxed;
use futures::TryStreamExt;
use parking_lot::Mutex;
use proofs::body::Body;
use proofs::read::{ChangesProof, KeyRange, Watched};
use proofs::row::Row;
use proofs::transaction::Transaction;
use proofs::{CertifiedHeader, Height, Key};
use protocol::wire::Cannot;
use protocol::wire::keeper::{Answer, Query, WATCH_PATIENCE};
use tokio::time::Instant;

use crate::ask::Pace;
use crate::client::Core;
use crate::wait::persist;
use crate::{At, Client, Errand, Error, NameRange, Place, Trouble};

/// How many old blocks are rebuilt in one step.
const REBUILT_MAX: u64 = 32;
/// Such a step ends sooner, with the block that takes its rows past this.
const REBUILT_ROW_BYTES: usize = 4 << 20;
/// Liars make a turn round the keepers slow. So once those have refused, a watch that is over a step behind
/// rebuilds blocks for this long before it asks them again.
const REFUSAL_LASTS: Duration = Duration::from_secs(60);
/// A watch whose newest header is this much older than usual may be being fed old blocks.
const LAG_MAX_MS: i64 = 20_000;

/// A place in the changes to a key or a folder. An error or a cancelled call loses no change, and the watch goes on
/// looking between cancelled calls, so it may be polled with any timeout.
pub struct Watch {
    client: Client,
    watched: Watched,
    /// The only keys of a watched folder whose changes are given.
    only: Option<KeyRange>,
    /// The errand moves this past blocks that change nothing, and the caller past those that it is given.
    progress: Arc<Mutex<Progress>>,
    errand: Errand<Result<(Vec<Displaced>, Progress), Error>>,
}

#[derive(Clone, Copy, Default)]
struct Progress {
    /// As the caller gave it, until a step has shown that it is of this log.
    place: Place,
    /// When the keepers last did not reach back to it.
    refused_at: Option<Instant>,
    /// How far our clock is ahead of a new header's date.
    usual_lag_ms: i64,
    /// How many proofs running have shown that dates are ahead of our clock and losing time, as they do once clocks
    /// that were fast have been put right. Each doubles the lag that raises a doubt.
    false_alarms: u32,
    /// Whether it has all that peers will show, and that looks old.
    is_doubted: bool,
}

#[derive(Clone, Debug)]
pub struct Changes {
    /// In the order that they were written. A key's change in a block is its last write there.
    pub rows: Vec<Row>,
    /// Nothing else changed up to this place. A new watch from here misses nothing and repeats nothing.
    pub to: Place,
}

/// A write over a booking, with its signer and the proof.
#[derive(Clone, Debug)]
pub struct Displaced {
    pub row: Row,
    /// What `proof` is checked against.
    pub header: CertifiedHeader,
    pub proof: ChangeProof,
}

#[derive(Clone, Debug)]
pub enum ChangeProof {
    /// A keeper's proof of the changes after this height.
    Changes(Height, Arc<ChangesProof>),
    /// The signed transaction, out of the rebuilt body of the header's own block.
    Transaction(Transaction),
}

/// Every write up to a height, and the newest header that came with them.
type Step = (Vec<Displaced>, Height, CertifiedHeader);

impl Client {
    /// Follows the changes after `from`. Unless that is surely of this log, the watch gives only [`Error::LostPlace`].
    ///
    /// ```no_run
    /// # use harborline_client::{Client, Error, Folder, Height, Watched};
    /// # async fn follow(client: Client, folder: Folder) -> Result<(), Error> {
    /// let listing = client.list(&folder, Height(0)).await?;
    /// let mut watch = client.watch(Watched::Folder(folder), client.place(&listing.header));
    /// let changes = watch.next().await?;
    /// println!("{} changes: the next run goes on from {}", changes.rows.len(), changes.to);
    /// # Ok(())
    /// # }
    /// ```
    pub fn watch(&self, watched: Watched, from: impl Into<Place>) -> Watch {
        let progress = Arc::new(Mutex::new(Progress { place: from.into(), ..Progress::default() }));
        Watch { client: self.clone(), watched, only: None, progress, errand: Errand::default() }
    }

    /// Like [`Self::watch`], for the keys of `range`. Keepers prove all of the folder's changes, and the client picks from them.
    pub fn watch_in(&self, range: &NameRange, from: impl Into<Place>) -> Watch {
        Watch { only: Some(range.keys()), ..self.watch(Watched::Folder(range.folder().clone()), from) }
    }
}

impl Watch {
    /// What to store: every change up to here has been returned.
    pub fn place(&self) -> Place {
        self.progress.lock().place
    }

    pub fn height(&self) -> Height {
        self.place().height()
    }

    /// Waits for at least one change. Even an idle log grows, so this fails if the watch gets no further for the
    /// client's patience: the log is then stalled or out of reach. It may be called again after an error.
    #[boxed]
    pub async fn next(&mut self) -> Result<Changes, Error> {
        self.next_or(|_| false).await
    }

    /// The same, but it also returns, with no change, once it has got to a height for which `is_over`. A call that follows
    /// a cancelled one goes on by that one's `is_over`.
    pub async fn next_or(
        &mut self,
        is_over: impl Fn(Height) -> bool + Send + 'static,
    ) -> Result<Changes, Error> {
        let rows = self.next_writes(is_over).await?.into_iter().map(|write| write.row).collect();
        Ok(Changes { rows, to: self.place() })
    }

    pub async fn next_writes(
        &mut self,
        is_over: impl Fn(Height) -> bool + Send + 'static,
    ) -> Result<Vec<Displaced>, Error> {
        let (core, watched, shared) = (self.client.core.clone(), self.watched.clone(), self.progress.clone());
        let only = self.only.clone();
        let look = async move {
            loop {
                let progress = *shared.lock();
                let (mut writes, progress) = core.watch_step(&watched, progress).await?;
                writes.retain(|write| only.as_ref().is_none_or(|only| only.holds(&write.row.key)));
                if !writes.is_empty() || is_over(progress.place.height()) {
                    return Ok((writes, progress));
                }
                *shared.lock() = progress;
            }
        };
        let (writes, progress) = self.errand.finish(look).await?;
        *self.progress.lock() = progress;
        Ok(writes)
    }
}

impl Core {
    /// Gets at least one block further, or fails.
    async fn watch_step(
        &self,
        watched: &Watched,
        mut progress: Progress,
    ) -> Result<(Vec<Displaced>, Progress), Error> {
        let (from, deadline) = (self.height_of(progress.place).await?, self.deadline() + WATCH_PATIENCE);
        let lag_ms = |header: &CertifiedHeader| self.transport.time().0.wrapping_sub(header.time.0) as i64;
        // A date only raises the doubt. Once a proof has laid that, a wrong clock does not raise it again.
        if progress.is_doubted {
            let asked_at = self.transport.time();
            self.fresh_height(deadline).await?;
            // No one can raise this by holding the receipt back.
            let least_lag_ms = asked_at.0.wrapping_sub(self.log_time().0) as i64;
            let crawls = (progress.usual_lag_ms.saturating_add(LAG_MAX_MS / 2)..0).contains(&least_lag_ms);
            progress.false_alarms = if crawls { progress.false_alarms + 1 } else { 0 };
            progress.usual_lag_ms = lag_ms(&self.tip());
        }
        let is_refused = progress.refused_at.is_some_and(|at| at.elapsed() < REFUSAL_LASTS);
        let skips_keepers = &AtomicBool::new(is_refused && self.height().since(from) > REBUILT_MAX);
        let step = || async move {
            let mut refused_at = progress.refused_at;
            if !skips_keepers.swap(false, Relaxed) {
                match self.writes_after(watched, from, deadline).await {
                    Err(Error::NotHeld) => refused_at = Some(Instant::now()),
                    answer => return Ok((answer?, None)),
                }
            }
            Ok((self.old_writes_after(watched, from, deadline).await?, refused_at))
        };
        let ((writes, height, newest), refused_at) = persist(deadline, step).await?;
        let lag_ms = lag_ms(&newest);
        let lag_max_ms = LAG_MAX_MS << if lag_ms < LAG_MAX_MS { progress.false_alarms.min(20) } else { 0 };
        let is_doubted = height >= newest.height && lag_ms.saturating_sub(progress.usual_lag_ms) > lag_max_ms;
        self.report(self.tip()).await?;
        let usual_lag_ms = progress.usual_lag_ms.min(lag_ms);
        let place = self.place(height, &newest);
        Ok((writes, Progress { place, refused_at, usual_lag_ms, is_doubted, ..progress }))
    }

    async fn writes_after(&self, watched: &Watched, from: Height, deadline: Instant) -> Result<Step, Error> {
        let query = |_| Query::Changes { watched: watched.clone(), from };
        let check = |answer, table| match answer {
            Answer::Changes(proof) => match proof.check(table, watched, from)? {
                changes if changes.to() == from => Err(Trouble::Cannot(Cannot::Behind(from))),
                changes => Ok((changes, Arc::from(proof))),
            },
            _ => Err(Trouble::OFF_THE_POINT),
        };
        let (shard, pace) = (self.shard(&watched.folder_hash()), Pace::Parked(WATCH_PATIENCE));
        let (header, (changes, proof)) =
            self.ask_keepers(shard, At::AtLeast(from), pace, deadline, query, check).await?;
        let proof = ChangeProof::Changes(from, proof);
        let write = |row: &Row| Displaced { row: row.clone(), header: header.clone(), proof: proof.clone() };
        Ok((changes.rows().iter().map(write).collect(), changes.to(), header))
    }

    /// Goes on from a height that keepers no longer reach back to.
    async fn old_writes_after(
        &self,
        watched: &Watched,
        from: Height,
        deadline: Instant,
    ) -> Result<Step, Error> {
        let (unchanged_to, to) = match watched {
            Watched::Key(key) => self.next_written(key, from, deadline).await?,
            Watched::Folder(_) | Watched::Copies { .. } => (from, from.plus(REBUILT_MAX)),
        };
        let newest = self.latest(deadline).await?;
        let to = to.min(newest.height).max(unchanged_to);
        if to <= from {
            return Err(Error::Stale { height: newest.height });
        }
        let mut bodies = Box::pin(self.bodies(unchanged_to, to, deadline));
        let (mut writes, mut bytes, mut reached) = (Vec::new(), 0, unchanged_to);
        while bytes <= REBUILT_ROW_BYTES {
            let (header, body) = match bodies.try_next().await {
                Ok(Some(block)) => block,
                Err(error) if reached == unchanged_to => {
                    let height = reached.next();
                    let is_lost =
                        !self.config.genesis.pre_recovery_epochs().lost(&(height..=height)).is_empty();
                    return Err(if is_lost && error.may_pass() {
                        Error::LostBlock { height }
                    } else {
                        error
                    });
                }
                // What has been rebuilt is kept, or blocks that come slowly would be asked for again without end.
                Ok(None) | Err(_) => break,
            };
            let more = writes_in(watched, &header, &body);
            bytes += more.iter().map(|write| write.row.bytes()).sum::<usize>();
            writes.extend(more);
            reached = header.height;
        }
        Ok((writes, reached, newest))
    }

    /// How far `key` is proved to have gone unwritten after `from`, which saves rebuilding the blocks between,
    /// and how far to rebuild from there. Each step begins with a turn round the keepers, so it takes in several writes.
    async fn next_written(
        &self,
        key: &Key,
        from: Height,
        deadline: Instant,
    ) -> Result<(Height, Height), Error> {
        let history = self.history(key, At::AtLeast(from.max(self.height())), deadline).await?;
        let from = match history.heights().iter().position(|height| *height > from) {
            Some(0) if !history.is_whole() => return Ok((from, from.plus(REBUILT_MAX))),
            Some(next) => history.heights()[next].previous(),
            None => history.height(),
        };
        let last = history.heights().iter().rfind(|height| **height <= from.plus(REBUILT_MAX));
        Ok((from, last.map_or(from, |last| from.max(*last))))
    }
}

fn writes_in(watched: &Watched, header: &CertifiedHeader, body: &Body) -> Vec<Displaced> {
    let is_watched = |row: &Row| watched.holds(&row.key);
    let last: BTreeMap<_, _> =
        body.rows(header.height).filter(is_watched).map(|row| (row.key.clone(), row)).collect();
    let write = |row: Row| {
        let proof =
            ChangeProof::Transaction(body.transactions[row.position.index as usize].transaction.clone());
        Displaced { row, header: header.clone(), proof }
    };
    let mut writes: Vec<_> = last.into_values().map(write).collect();
    writes.sort_by_key(|write| write.row.position);
    writes
}
