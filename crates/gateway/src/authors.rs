//! Which named token made each of the transactions that this gateway has sent.
//!
//! The log shows only the peer that signed. A token's name there would lengthen every booking, so the names stay here, in a
//! file that is written after the answer has gone. A name that is missing is left out of a history, and never guessed.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use freight::Author;
use parking_lot::Mutex;
use proofs::{Genesis, Position};
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};
use tokio::sync::Notify;
use tokio::task::spawn_blocking;

/// Each write syncs a disk that the peer's WAL shares.
const WRITE_PAUSE: Duration = Duration::from_millis(500);
/// While the file cannot be written, later names are dropped.
const UNWRITTEN_MAX: usize = 100_000;
const CACHE_BYTES: usize = 1 << 20;

/// A transaction's height, and its place in that block.
type LogPosition = (u64, u32);

pub struct Authors {
    file: PathBuf,
    /// A recovery or a restore uses heights again, so each federation has a table of its own.
    table: String,
    /// Opened by the first name.
    database: Mutex<Option<Arc<Database>>>,
    unwritten: Mutex<BTreeMap<LogPosition, Arc<str>>>,
    was_added: Notify,
}

impl Authors {
    pub fn new(file: PathBuf, genesis: &Genesis) -> Self {
        let (database, unwritten, was_added) = Default::default();
        Self { file, table: genesis.id().to_string(), database, unwritten, was_added }
    }

    pub fn add(&self, Position { height, index }: Position, token: &Arc<str>) {
        let unwritten = &mut *self.unwritten.lock();
        if unwritten.len() < UNWRITTEN_MAX {
            unwritten.insert((height.0, index), token.clone());
            self.was_added.notify_one();
        }
    }

    fn table(&self) -> TableDefinition<'_, LogPosition, &'static str> {
        TableDefinition::new(&self.table)
    }

    fn open(&self) -> Result<Arc<Database>> {
        let database = &mut *self.database.lock();
        if database.is_none() {
            *database = Some(Database::builder().set_cache_size(CACHE_BYTES).create(&self.file)?.into());
        }
        Ok(database.clone().expect("it was just opened"))
    }

    fn write(&self) -> Result<()> {
        let (names, write) = (self.unwritten.lock().clone(), self.open()?.begin_write()?);
        let mut table = write.open_table(self.table())?;
        names.iter().try_for_each(|(place, name)| table.insert(place, &**name).map(drop))?;
        drop(table);
        write.commit()?;
        self.unwritten.lock().retain(|place, _| !names.contains_key(place));
        Ok(())
    }

    /// Writes the names as they are added.
    pub async fn keep(self: Arc<Self>) {
        loop {
            self.was_added.notified().await;
            let authors = self.clone();
            if let Err(why) =
                spawn_blocking(move || authors.write()).await.unwrap_or_else(|it| Err(it.into()))
            {
                tracing::warn!("cannot note in {} which tokens made changes: {why:#}", self.file.display());
                // A database that has failed takes no more writes until it is opened again.
                *self.database.lock() = None;
                tokio::time::sleep(120 * WRITE_PAUSE).await;
                self.was_added.notify_one();
            }
            tokio::time::sleep(WRITE_PAUSE).await;
        }
    }

    fn find(&self, place: LogPosition) -> Option<String> {
        if let Some(name) = self.unwritten.lock().get(&place) {
            return Some(name.to_string());
        }
        self.file.try_exists().ok().filter(|exists| *exists)?;
        let table = self.open().ok()?.begin_read().ok()?.open_table(self.table()).ok()?;
        Some(ReadableTable::get(&table, place).ok()??.value().to_owned())
    }

    /// Adds the token to each of `authors` whose transaction this gateway sent for one.
    pub async fn complete(self: &Arc<Self>, authors: Vec<&mut Author>) {
        let places = Vec::from_iter(authors.iter().map(|it| (it.position.height.0, it.position.index)));
        let known = self.clone();
        let names = spawn_blocking(move || Vec::from_iter(places.into_iter().map(|place| known.find(place))));
        for (author, name) in authors.into_iter().zip(names.await.unwrap_or_default()) {
            author.token = name;
        }
    }
}
