//! A keeper's rows, in one redb file with a table for each shard.
//!
//! A write is all or nothing, and durable when it returns. A file that turns out to be damaged is thrown away:
//! the keeper notices that its rows are gone, and fetches them again.

mod format;

use std::ops::Bound;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::sync::Arc;
use std::{fs, io};

use parking_lot::{MappedRwLockReadGuard, RwLock, RwLockReadGuard};
use proofs::Shard;
use proofs::codec::{decode, encode};
use proofs::lent::{Lent, Packed};
use proofs::run::Run;
use proofs::tree::{Damaged, Rows};
use proofs::trie::{Span, start_of};
use protocol::keeper::{Change, Disk, Mark, Save};
use redb::{
    CursorError, Database, Error, Key as _, ReadOnlyTable, ReadableDatabase, ReadableTable, Table,
    TableDefinition, WriteTransaction,
};

use self::format::{Paths, Place};

const MARKS: TableDefinition<u16, &[u8]> = TableDefinition::new("marks");
const RUNS: TableDefinition<(u16, u64), &[u8]> = TableDefinition::new("runs");
/// Enough for the B-trees' upper levels. The system's own cache holds the rest, and gives it back when needed.
const CACHE_BYTES: usize = 8 << 20;

fn rows_name(shard: Shard) -> String {
    format!("rows {shard}")
}

fn rows_table(name: &str) -> TableDefinition<'_, Place, &'static [u8]> {
    TableDefinition::new(name)
}

fn corrupted(why: impl ToString) -> Error {
    Error::Corrupted(why.to_string())
}

/// redb checks its pages only on opening, and may panic on one that is damaged later.
fn guarded<T>(work: impl FnOnce() -> Result<T, Error>) -> Result<T, Error> {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| Err(corrupted("a page makes no sense")))
}

/// A table that was never written to is empty.
fn if_exists<T>(table: Result<T, redb::TableError>) -> Result<Option<T>, Error> {
    match table {
        Err(redb::TableError::TableDoesNotExist(_)) => Ok(None),
        table => Ok(Some(table?)),
    }
}

pub struct RowFile {
    path: PathBuf,
    /// `None` if it could not be opened again after a failure.
    database: RwLock<Option<Database>>,
}

impl RowFile {
    /// Creates the file if need be. Fails if another process has it open.
    pub fn open(path: impl Into<PathBuf>) -> io::Result<Self> {
        let file = Self { path: path.into(), database: RwLock::new(None) };
        file.reopen(false).map(|()| file)
    }

    /// After a failed write, redb refuses all else until this is done.
    fn reopen(&self, is_damaged: bool) -> io::Result<()> {
        let mut database = self.database.write();
        let _ = guarded(|| database.take().map_or(Ok(()), |old| Ok(old.close()?)));
        let open = || {
            guarded(|| {
                Ok(Database::builder()
                    .set_cache_size(CACHE_BYTES)
                    .set_check_integrity_on_open(true)
                    .create(&self.path)?)
            })
        };
        let opened = match if is_damaged { Err(corrupted("a write came upon it")) } else { open() } {
            Err(error) if is_damage(&error) => {
                tracing::warn!(
                    "{} is damaged ({error}), so its rows will be fetched again",
                    self.path.display()
                );
                fs::remove_file(&self.path)?;
                open()
            }
            opened => opened,
        };
        *database = Some(opened.map_err(io::Error::other)?);
        Ok(())
    }

    fn database(&self) -> io::Result<MappedRwLockReadGuard<'_, Database>> {
        let get = || RwLockReadGuard::try_map(self.database.read_recursive(), Option::as_ref).ok();
        get().map_or_else(
            || self.reopen(false).and_then(|()| get().ok_or(io::ErrorKind::Interrupted.into())),
            Ok,
        )
    }

    fn read<T>(&self, read: impl FnOnce(redb::ReadTransaction) -> Result<T, Error>) -> Result<T, Damaged> {
        let database = self.database().map_err(|_| Damaged)?;
        guarded(|| read(database.begin_read()?)).map_err(|_| Damaged)
    }
}

fn is_damage(error: &Error) -> bool {
    match error {
        Error::Io(error) => matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof),
        Error::Corrupted(_) | Error::TableTypeMismatch(..) | Error::UpgradeRequired(_) => true,
        _ => false,
    }
}

fn store_rows(table: &mut Table<Place, &[u8]>, rows: &[Arc<Packed>]) -> Result<(), Error> {
    // In order, so that each page is written once. The sort is stable, so a key's last row wins.
    let mut rows: Vec<_> = rows.iter().rev().flat_map(|rows| rows.iter()).collect();
    rows.sort_by_cached_key(|lent| (start_of(lent.path), lent.path));
    rows.dedup_by_key(|lent| lent.path);
    let last = table.last()?.map(|(place, _)| place.value().to_vec());
    let is_among_stored =
        |lent: &Lent| last.as_ref().is_some_and(|last| Place::compare(&format::place(*lent), last).is_le());
    let (among, beyond) = rows.split_at(rows.partition_point(is_among_stored));
    for &lent in among {
        table.insert(&format::place(lent)[..], &format::record(lent)[..])?;
    }
    // Imports and copies only append, which a cursor does a page at a time.
    let mut end = table.upper_bound_mut(Bound::<&[u8]>::Unbounded)?;
    for &lent in beyond {
        end.insert_before(&format::place(lent)[..], &format::record(lent)[..]).map_err(
            |error| match error {
                CursorError::Storage(error) => error.into(),
                unordered => corrupted(unordered),
            },
        )?;
    }
    Ok(end.close()?)
}

fn apply(transaction: &WriteTransaction, change: &Change) -> Result<(), Error> {
    let (mut marks, mut stored_runs) = (transaction.open_table(MARKS)?, transaction.open_table(RUNS)?);
    match change {
        Change::Clear(shard) => {
            marks.remove(shard.0)?;
            stored_runs.retain_in((shard.0, 0)..=(shard.0, u64::MAX), |_, _| false)?;
            transaction.delete_table(rows_table(&rows_name(*shard)))?;
        }
        Change::Save(save) => {
            let Save { shard, rows, runs, mark } = &**save;
            marks.insert(shard.0, &encode(mark)[..])?;
            for run in runs {
                stored_runs.insert((shard.0, run.height().0), &encode(run)[..])?;
            }
            stored_runs.retain_in((shard.0, 0)..=(shard.0, mark.start().height.0), |_, _| false)?;
            store_rows(&mut transaction.open_table(rows_table(&rows_name(*shard)))?, rows)?;
        }
    }
    Ok(())
}

impl Disk for RowFile {
    fn shards(&self) -> Result<Vec<Shard>, Damaged> {
        self.read(|transaction| {
            let Some(marks) = if_exists(transaction.open_table(MARKS))? else { return Ok(Vec::new()) };
            marks.iter()?.map(|entry| Ok(Shard(entry?.0.value()))).collect()
        })
    }

    fn marked(&self, shard: Shard) -> Result<Option<(Mark, Vec<Run>)>, Damaged> {
        self.read(|transaction| {
            let Some(marks) = if_exists(transaction.open_table(MARKS))? else { return Ok(None) };
            let Some(mark) = marks.get(shard.0)? else { return Ok(None) };
            let runs = transaction.open_table(RUNS)?;
            let runs = runs.range((shard.0, 0)..=(shard.0, u64::MAX))?;
            let runs =
                runs.map(|entry| decode(entry?.1.value()).map_err(corrupted)).collect::<Result<_, _>>()?;
            Ok(Some((decode(mark.value()).map_err(corrupted)?, runs)))
        })
    }

    fn rows(&self, shard: Shard) -> Result<Box<dyn Rows + '_>, Damaged> {
        let _open = self.database().map_err(|_| Damaged)?;
        let table =
            self.read(|transaction| if_exists(transaction.open_table(rows_table(&rows_name(shard)))))?;
        Ok(Box::new(Snapshot { table, _open }))
    }

    fn write(&self, changes: &[Change]) -> io::Result<()> {
        let database = self.database()?;
        let written = guarded(|| {
            let mut transaction = database.begin_write()?;
            transaction.set_quick_repair(true);
            changes.iter().try_for_each(|change| apply(&transaction, change))?;
            Ok(transaction.commit()?)
        });
        drop(database);
        written.or_else(|error| self.reopen(is_damage(&error)).and(Err(io::Error::other(error))))
    }
}

/// A shard's rows as they were when it was taken.
struct Snapshot<'a> {
    table: Option<ReadOnlyTable<Place, &'static [u8]>>,
    _open: MappedRwLockReadGuard<'a, Database>,
}

impl Rows for Snapshot<'_> {
    fn lend(&self, span: Span, visit: &mut dyn FnMut(Lent) -> bool) -> Result<(), Damaged> {
        let Some(table) = &self.table else { return Ok(()) };
        let scan = || {
            let mut paths = Paths::default();
            for entry in table.range(&format::seek(span.first)[..]..)? {
                let (place, record) = entry?;
                if format::is_past(place.value(), span.last) {
                    break;
                }
                let lent = format::lent(place.value(), record.value(), &mut paths)
                    .ok_or_else(|| corrupted("a row"))?;
                if lent.path > span.last || !visit(lent) {
                    break;
                }
            }
            Ok(())
        };
        guarded(scan).map_err(|_| Damaged)
    }
}
