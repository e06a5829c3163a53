//! Following a key or a folder. Each step is proved complete, so a keeper cannot leave a change out.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::TryStreamExt;
use proofs::body::Body;
use proofs::read::{ChangesProof, Watched};
use proofs::row::Row;
use proofs::transaction::Transaction;
use proofs::{CertifiedHeader, Height, Key};
use protocol::keeper::{Answer, Question, WATCH_PATIENCE};
use tokio::time::{Instant, sleep_until};

use crate::ask::Pace;
use crate::client::{Core, RESPITE, persist};
use crate::{At, Broker, Client, Error, Trouble};

/// How many old blocks are rebuilt before the keepers are tried again.
const REBUILT_MAX: u64 = 32;
/// Keepers that have refused to follow a key are not tried again while it is this far behind. Liars make that slow.
const FAR_BLOCKS: u64 = 96;

/// A place in the changes to a key or a folder. An error or a cancelled call leaves it where it was.
#[derive(Clone)]
pub struct Watch {
    client: Client,
    watched: Watched,
    height: Height,
    /// Whether the keepers, when they were last asked, did not reach back to it.
    was_refused: bool,
}

#[derive(Clone, Debug)]
pub struct Changes {
    /// In the order that they were written. A key's change in a block is its last write there.
    pub rows: Vec<Row>,
    /// Nothing else changed up to this height. A new watch from here misses nothing and repeats nothing.
    pub to: Height,
}

/// A write over a booking, with its signer and the proof.
#[derive(Clone, Debug)]
pub struct Displaced {
    pub row: Row,
    /// What `proof` is checked against.
    pub header: CertifiedHeader,
    pub proof: Witness,
}

#[derive(Clone, Debug)]
pub enum Witness {
    /// A keeper's proof of the changes after this height.
    Changes(Height, Arc<ChangesProof>),
    /// The signed transaction, out of the rebuilt body of the header's own block.
    Transaction(Transaction),
}

/// Every write up to a height.
type Step = (Vec<Displaced>, Height);

impl Client {
    /// Follows the changes after height `from`.
    pub fn watch(&self, watched: Watched, from: Height) -> Watch {
        Watch { client: self.clone(), watched, height: from, was_refused: false }
    }
}

impl Watch {
    /// Every change up to here has been returned.
    pub fn height(&self) -> Height {
        self.height
    }

    /// Waits for at least one change.
    pub async fn next(&mut self) -> Result<Changes, Error> {
        let rows = self.next_writes().await?.into_iter().map(|write| write.row).collect();
        Ok(Changes { rows, to: self.height })
    }

    async fn next_writes(&mut self) -> Result<Vec<Displaced>, Error> {
        let core = &self.client.core;
        loop {
            let (began, deadline) = (Instant::now(), core.deadline() + WATCH_PATIENCE);
            let (watched, from) = (&self.watched, self.height);
            let is_far = matches!(watched, Watched::Key(_)) && core.height().since(from) > FAR_BLOCKS;
            let asks_keepers = !(self.was_refused && is_far);
            let step = || async move {
                if asks_keepers {
                    match core.writes_after(watched, from, deadline).await {
                        Err(Error::NotHeld) => {}
                        answer => return Ok((answer?, false)),
                    }
                }
                Ok((core.old_writes_after(watched, from, deadline).await?, true))
            };
            let ((writes, to), was_refused) = persist(deadline, step).await?;
            core.report(core.tip()).await?;
            (self.height, self.was_refused) = (to, was_refused);
            if !writes.is_empty() {
                return Ok(writes);
            }
            // A keeper that will not hold the question must not make this spin.
            sleep_until(began + RESPITE).await;
        }
    }
}

impl Broker {
    /// Waits for the end of the booking that this broker made at `key` at height `booked_at`. Returns nothing
    /// if the broker released it itself.
    pub async fn displaced(&self, key: Key, booked_at: Height) -> Result<Option<Displaced>, Error> {
        let own = self.id().await?;
        let mut watch = self.client.watch(Watched::Key(key), booked_at);
        loop {
            let ends_it = |write: &Displaced| write.row.writer.broker != own || write.row.value.is_none();
            if let Some(write) = watch.next_writes().await?.into_iter().find(ends_it) {
                return Ok((write.row.writer.broker != own).then_some(write));
            }
        }
    }
}

impl Core {
    async fn writes_after(&self, watched: &Watched, from: Height, deadline: Instant) -> Result<Step, Error> {
        let question = |_| Question::Changes { watched: watched.clone(), from };
        let check = |answer, table| match answer {
            Answer::Changes(proof) => Ok((proof.check(table, watched, from)?, Arc::from(proof))),
            _ => Err(Trouble::OFF_THE_POINT),
        };
        let (shard, pace) = (self.shard(&watched.folder_hash()), Pace::Parked(WATCH_PATIENCE));
        let (header, (changes, proof)) =
            self.ask_keepers(shard, At::AtLeast(from), pace, deadline, question, check).await?;
        let proof = Witness::Changes(from, proof);
        let write = |row: &Row| Displaced { row: row.clone(), header: header.clone(), proof: proof.clone() };
        Ok((changes.rows().iter().map(write).collect(), changes.to()))
    }

    /// Goes on from a height that keepers no longer reach back to.
    async fn old_writes_after(
        &self,
        watched: &Watched,
        from: Height,
        deadline: Instant,
    ) -> Result<Step, Error> {
        let (from, to) = match watched {
            Watched::Key(key) => self.next_written(key, from, deadline).await?,
            Watched::Folder(_) => (from, from.plus(REBUILT_MAX)),
        };
        let to = to.min(self.latest(deadline).await?.height).max(from);
        let bodies =
            self.bodies(from, to, deadline).map_ok(|(header, body)| writes_in(watched, &header, &body));
        Ok((bodies.try_concat().await?, to))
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
    let is_watched = |row: &Row| match watched {
        Watched::Key(key) => row.key == *key,
        Watched::Folder(folder) => folder.holds(&row.key),
    };
    let last: BTreeMap<_, _> =
        body.rows(header.height).filter(is_watched).map(|row| (row.key.clone(), row)).collect();
    let write = |row: Row| {
        let proof = Witness::Transaction(body.transactions[row.position.index as usize].transaction.clone());
        Displaced { row, header: header.clone(), proof }
    };
    let mut writes: Vec<_> = last.into_values().map(write).collect();
    writes.sort_by_key(|write| write.row.position);
    writes
}
