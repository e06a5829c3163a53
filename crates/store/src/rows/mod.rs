//! A keeper's rows and runs, in one file.
//!
//! A write is all or nothing, and durable when it returns, and no read waits for it. A shard that turns out to be
//! damaged is thrown away: the keeper notices that its rows are gone, and fetches them again.

mod format;
mod levels;
mod space;
mod sstable;

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::{Mutex, RwLock};
use proofs::codec::{decode, encode};
use proofs::row::Borrowed;
use proofs::run::Run;
use proofs::tree::{Damaged, Rows};
use proofs::trie::{Span, start_of};
use proofs::{Height, Shard};
use protocol::keeper::{Change, Disk, Mark, Save};

use self::format::Line;
use self::levels::Levels;
use self::space::{Extent, Space};
use self::sstable::SsTable;
use crate::{Directory, Files};

pub struct RowFile {
    file: File,
    /// Held for the whole of a write.
    space: Mutex<Space>,
    /// Its encoding is the file's root.
    shards: RwLock<BTreeMap<Shard, Arc<Stored>>>,
}

#[derive(Clone, Default, BorshSerialize)]
struct Stored {
    mark: Mark,
    runs: Vec<Runs>,
    levels: Levels,
}

/// A [`Stored`] as the root lists it.
type Listed = (Mark, Vec<Runs>, Vec<Vec<Arc<Extent>>>);

/// The runs that one write added.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Runs {
    extent: Arc<Extent>,
    /// Those up to this height have been dropped since.
    dropped: Height,
    last: Height,
}

impl Stored {
    /// Reads all of it, and so checks it.
    fn open(file: &File, space: &mut Space, (mark, runs, levels): Listed) -> io::Result<Self> {
        runs.iter()
            .map(|runs| &runs.extent)
            .chain(levels.iter().flatten())
            .for_each(|extent| space.hold(extent));
        runs.iter().try_for_each(|runs| runs.extent.read(file).map(drop))?;
        let level = |level: Vec<_>| level.into_iter().map(|extent| SsTable::read(file, extent)).collect();
        Ok(Self { mark, runs, levels: Levels(levels.into_iter().map(level).collect::<io::Result<_>>()?) })
    }

    fn save(&mut self, file: &File, space: &mut Space, save: &Save) -> io::Result<()> {
        self.mark = save.mark.clone();
        if let Some(last) = save.runs.iter().map(Run::height).max() {
            self.runs.push(Runs { extent: space.put(file, encode(&save.runs))?, dropped: Height(0), last });
        }
        self.runs.iter_mut().for_each(|runs| runs.dropped = runs.dropped.max(save.forgotten));
        self.runs.retain(|runs| runs.last > runs.dropped);

        // The sort is stable, so a key's last row wins.
        let mut rows: Vec<_> = save.rows.iter().rev().flat_map(|rows| rows.iter()).collect();
        rows.sort_by_cached_key(|lent| (start_of(lent.path), lent.path));
        rows.dedup_by_key(|lent| lent.path);
        let mut lines = Vec::new();
        rows.into_iter().for_each(|lent| Line::write(lent, &mut lines));
        self.levels.add(file, space, &lines)
    }
}

fn warn_of(shard: Shard) {
    tracing::warn!(%shard, "a shard's stored rows are damaged, so they will be fetched again");
}

impl RowFile {
    /// Creates the file if need be. Fails if another process has it open.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        let file = File::options().read(true).write(true).create(true).truncate(false).open(&path)?;
        file.try_lock()?;
        Directory(std::path::absolute(&path)?.with_file_name("")).sync_names()?;
        // A kill may have left the newest root unsynced, and the next write uses the space of the one before.
        file.sync_data()?;
        let mut space = Space::open(&file);
        let root =
            space.root().and_then(|root| decode::<BTreeMap<Shard, Listed>>(&root.read(&file).ok()?).ok());
        if root.is_none() && file.metadata()?.len() > 0 {
            tracing::warn!("{} is damaged, so its rows will be fetched again", path.as_ref().display());
        }
        let open = |(shard, listed)| {
            Some((
                shard,
                Stored::open(&file, &mut space, listed).inspect_err(|_| warn_of(shard)).ok()?.into(),
            ))
        };
        let shards = RwLock::new(root.into_iter().flatten().filter_map(open).collect());
        Ok(Self { file, space: Mutex::new(space), shards })
    }

    fn stored(&self, shard: Shard) -> Option<Arc<Stored>> {
        self.shards.read().get(&shard).cloned()
    }
}

/// Closing it is not enough: a child process that is just being started shares the lock for a moment.
impl Drop for RowFile {
    fn drop(&mut self) {
        _ = self.file.unlock();
    }
}

impl Disk for RowFile {
    fn shards(&self) -> Result<Vec<Shard>, Damaged> {
        Ok(self.shards.read().keys().copied().collect())
    }

    fn marked(&self, shard: Shard) -> Result<Option<(Mark, Vec<Run>)>, Damaged> {
        let Some(stored) = self.stored(shard) else { return Ok(None) };
        let mut by_height = BTreeMap::new();
        for Runs { extent, dropped, .. } in &stored.runs {
            let runs: Vec<Run> =
                decode(&extent.read(&self.file).map_err(|_| Damaged)?).map_err(|_| Damaged)?;
            by_height.extend(
                runs.into_iter().map(|run| (run.height(), run)).filter(|(height, _)| height > dropped),
            );
        }
        Ok(Some((stored.mark.clone(), by_height.into_values().collect())))
    }

    fn rows(&self, shard: Shard) -> Result<Box<dyn Rows + '_>, Damaged> {
        Ok(Box::new(Snapshot { file: &self.file, stored: self.stored(shard).unwrap_or_default() }))
    }

    fn write(&self, changes: &[Change]) -> io::Result<()> {
        let space = &mut *self.space.lock();
        space.sweep(&self.file)?;
        let mut shards = self.shards.read().clone();
        for change in changes {
            match change {
                Change::Clear(shard) => drop(shards.remove(shard)),
                Change::Save(save) => {
                    let saved =
                        Arc::make_mut(shards.entry(save.shard).or_default()).save(&self.file, space, save);
                    if saved.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::InvalidData) {
                        warn_of(save.shard);
                        self.shards.write().remove(&save.shard);
                    }
                    saved?;
                }
            }
        }
        space.commit(&self.file, encode(&shards))?;
        std::mem::swap(&mut *self.shards.write(), &mut shards);
        Ok(())
    }
}

/// A shard's rows as they were when it was taken. Their space is not used again while it lasts.
struct Snapshot<'a> {
    file: &'a File,
    stored: Arc<Stored>,
}

impl Rows for Snapshot<'_> {
    fn lend(&self, span: Span, visit: &mut dyn FnMut(Borrowed) -> bool) -> Result<(), Damaged> {
        self.stored.levels.lend(self.file, span, visit).map_err(|_| Damaged)
    }
}
