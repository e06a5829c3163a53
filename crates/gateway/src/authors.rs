//! Which named token made each of the transactions that this gateway has sent.
//!
//! The log shows only the peer that signed. A token's name there would lengthen every booking, so the names stay here, in a
//! file that is written after the answer has gone. A name that is missing is left out of a history, and never guessed.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use freight::Author;
use home::Home;
use parking_lot::Mutex;
use proofs::{Genesis, Height, Position};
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

type Table<'a> = TableDefinition<'a, LogPosition, &'static str>;

/// Additions to one counter share a transaction, which then has all of their tokens' names. No name has a comma.
fn merged(one: &str, other: &str) -> String {
    Vec::from_iter(BTreeSet::from_iter([one, other].into_iter().flat_map(|it| it.split(", ")))).join(", ")
}

/// Whether trying the same file again is of no use. An error of the disk's may pass.
fn is_damage(error: &redb::Error) -> bool {
    match error {
        redb::Error::Io(error) => [ErrorKind::InvalidData, ErrorKind::UnexpectedEof].contains(&error.kind()),
        redb::Error::PreviousIo | redb::Error::DatabaseAlreadyOpen => false,
        _ => true,
    }
}

pub struct Authors {
    file: PathBuf,
    damaged_file: PathBuf,
    genesis: Arc<Genesis>,
    /// Opened by the first name.
    database: Mutex<Option<Arc<Database>>>,
    unwritten: Mutex<BTreeMap<LogPosition, Arc<str>>>,
    was_added: Notify,
}

impl Authors {
    pub fn new(home: &Home, genesis: Arc<Genesis>) -> Self {
        let (database, unwritten, was_added) = Default::default();
        Self {
            file: home.authors(),
            damaged_file: home.damaged_authors(),
            genesis,
            database,
            unwritten,
            was_added,
        }
    }

    pub fn add(&self, Position { height, index }: Position, token: &Arc<str>) {
        let unwritten = &mut *self.unwritten.lock();
        if unwritten.len() < UNWRITTEN_MAX {
            let names = unwritten.entry((height.0, index));
            names.and_modify(|names| *names = merged(names, token).into()).or_insert_with(|| token.clone());
            self.was_added.notify_one();
        }
    }

    /// A recovery or a restore may use heights again, so each federation has a table of its own. A recovery keeps the
    /// earlier heights, whose names stay in the earlier tables.
    fn table_at(&self, height: Height) -> String {
        self.genesis.id_at(height).to_string()
    }

    fn open(&self) -> Result<Arc<Database>, redb::Error> {
        let database = &mut *self.database.lock();
        if database.is_none() {
            *database = Some(Database::builder().set_cache_size(CACHE_BYTES).create(&self.file)?.into());
        }
        Ok(database.clone().expect("it was just opened"))
    }

    fn write(&self) -> Result<(), redb::Error> {
        let (names, write) = (self.unwritten.lock().clone(), self.open()?.begin_write()?);
        let mut table = write.open_table(Table::new(&self.genesis.id().to_string()))?;
        for (place, name) in &names {
            let all = table.insert(place, &**name)?.map(|earlier| merged(earlier.value(), name));
            if let Some(all) = all {
                table.insert(place, &*all)?;
            }
        }
        drop(table);
        write.commit()?;
        self.unwritten.lock().retain(|place, name| names.get(place) != Some(name));
        Ok(())
    }

    /// Closes a database that has failed, which takes no more writes. Returns whether the next write has a new file.
    fn close(&self, is_damaged: bool) -> bool {
        let database = &mut *self.database.lock();
        *database = None;
        is_damaged && system::fs::rename(&self.file, &self.damaged_file).is_ok()
    }

    /// Writes the names as they are added.
    pub async fn keep(self: Arc<Self>) {
        loop {
            self.was_added.notified().await;
            let authors = self.clone();
            let failure = match spawn_blocking(move || authors.write()).await {
                Ok(written) => written.err().map(|why| (is_damage(&why), why.to_string())),
                // The database panics on some damage.
                Err(why) => Some((why.is_panic(), why.to_string())),
            };
            if let Some((is_damaged, why)) = failure {
                tracing::warn!("cannot note in {} which tokens made changes: {why}", self.file.display());
                let authors = self.clone();
                if !spawn_blocking(move || authors.close(is_damaged)).await.unwrap_or(false) {
                    tokio::time::sleep(120 * WRITE_PAUSE).await;
                }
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
        let name = self.table_at(Height(place.0));
        let table = self.open().ok()?.begin_read().ok()?.open_table(Table::new(&name)).ok()?;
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
