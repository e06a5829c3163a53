//! A keeper's rows and runs, in one file.
//!
//! A write is all or nothing, and durable when it returns, and no read waits for it. Nothing is dropped for being
//! damaged or unreadable. Such a shard keeps its space and gives errors, until the keeper clears it.

mod format;
mod levels;
mod space;
mod sstable;

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::{Mutex, RwLock};
use proofs::codec::{decode, encode};
use proofs::mend::SharedRows;
use proofs::row::Borrowed;
use proofs::run::Run;
use proofs::tree::{BadRows, Rows};
use proofs::trie::{Span, start_of};
use proofs::{Height, Shard};
use protocol::keeper::{Change, Disk, Remains, RowsLabel, Save};
use system::fs::FileExt;

use self::format::Line;
use self::levels::Levels;
use self::space::{Extent, Space, is_damage, unless_damaged};
use self::sstable::SsTable;
use crate::files::set_aside;
use crate::{Directory, Files};

const COPIED_BYTES_MAX: usize = 1 << 20;
/// No other write can begin while so many bytes of old rows are given checksums.
const CONVERTED_BYTES_MAX: usize = 32 << 20;
/// The rows of so many of a shard's damaged SSTables are held in memory for mending, if they have no checksums.
const SCRAPED_MAX: usize = 256;

pub struct RowFile {
    path: PathBuf,
    /// It may be swapped for a copy, which alone gets later writes. So a reader takes it after the shard's [`Slot`].
    file: RwLock<Arc<File>>,
    /// Held for the whole of a write.
    space: Mutex<Space>,
    /// Its encoding is the file's root.
    shards: RwLock<BTreeMap<Shard, Slot>>,
    has_checksums: AtomicBool,
    /// The first shard that [`Self::add_checksums`] has not finished, unless it has been through them all.
    converted_up_to: Mutex<Option<Shard>>,
}

/// Where a founder keeps a copy of its file of rows as that was at genesis. No block has those rows, so the copy stays until
/// the archive has them.
pub fn import_beside(rows: &Path) -> PathBuf {
    rows.with_added_extension("imported")
}

#[derive(Clone)]
enum Slot {
    Written(Arc<Stored>),
    /// It is read whole, and so checked, before its first use.
    Listed(Arc<(Listed, OnceLock<Arc<Stored>>)>),
}

impl Slot {
    fn of(listed: Listed) -> Self {
        Self::Listed(Arc::new((listed, OnceLock::new())))
    }

    /// The same extents, to be checked again.
    fn doubted(&self) -> Self {
        Self::of(self.listed())
    }

    fn listed(&self) -> Listed {
        match self {
            Self::Listed(listed) => listed.0.clone(),
            Self::Written(stored) => {
                let extents = |level: &Vec<SsTable>| level.iter().map(SsTable::extent).cloned().collect();
                (stored.mark.clone(), stored.runs.clone(), stored.levels.0.iter().map(extents).collect())
            }
        }
    }

    fn open(&self, file: &File) -> io::Result<Arc<Stored>> {
        let (listed, checked) = match self {
            Self::Written(stored) => return Ok(stored.clone()),
            Self::Listed(listed) => &**listed,
        };
        let stored =
            checked.get().cloned().map_or_else(|| Stored::open(file, listed.clone()).map(Arc::new), Ok)?;
        Ok(checked.get_or_init(|| stored).clone())
    }
}

impl BorshSerialize for Slot {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Written(stored) => stored.serialize(writer),
            Self::Listed(listed) => listed.0.serialize(writer),
        }
    }
}

#[derive(Clone, Default, BorshSerialize)]
struct Stored {
    mark: RowsLabel,
    runs: Vec<Runs>,
    levels: Levels,
}

/// A [`Stored`] as the root lists it.
type Listed = (RowsLabel, Vec<Runs>, Vec<Vec<Arc<Extent>>>);

/// The runs that one write added.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Runs {
    extent: Arc<Extent>,
    /// Those up to this height have been dropped since.
    dropped: Height,
    last: Height,
}

impl Runs {
    /// Adds those that have not been dropped to `by_height`.
    fn read_into(&self, file: &File, by_height: &mut BTreeMap<Height, Run>) -> Result<(), BadRows> {
        let runs: Vec<Run> = decode(&self.extent.read(file).map_err(fault)?).map_err(|_| BadRows::Damaged)?;
        let runs = runs.into_iter().map(|run| (run.height(), run));
        by_height.extend(runs.filter(|(height, _)| *height > self.dropped));
        Ok(())
    }
}

impl Stored {
    /// Reads all of it, and so checks it.
    fn open(file: &File, (mark, runs, levels): Listed) -> io::Result<Self> {
        runs.iter().try_for_each(|runs| runs.extent.read(file).map(drop))?;
        let level = |level: Vec<_>| level.into_iter().map(|extent| SsTable::read(file, extent)).collect();
        Ok(Self { mark, runs, levels: Levels(levels.into_iter().map(level).collect::<io::Result<_>>()?) })
    }

    fn save(&mut self, file: &File, space: &mut Space, save: &Save) -> io::Result<()> {
        self.mark = save.mark.clone();
        if let Some(last) = save.runs.iter().map(Run::height).max() {
            self.runs.push(Runs {
                extent: space.put(file, encode(&save.runs), None)?,
                dropped: Height(0),
                last,
            });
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

/// A durable, locked copy. It is not begun without room, since a full disk stops the peer.
fn copy_to(file: &File, path: &Path) -> io::Result<File> {
    let copy = File::options().read(true).write(true).create(true).truncate(true).open(path)?;
    copy.try_lock()?;
    let len = file.metadata()?.len();
    if system::fs::free_bytes(&path.with_file_name(""))? < len {
        return Err(io::ErrorKind::StorageFull.into());
    }
    let mut bytes = vec![0; COPIED_BYTES_MAX];
    for offset in (0..len).step_by(COPIED_BYTES_MAX) {
        bytes.truncate((len - offset).min(COPIED_BYTES_MAX as u64) as usize);
        file.read_exact_at(&mut bytes, offset)?;
        copy.write_all_at(&bytes, offset)?;
    }
    copy.sync_data().map(|()| copy)
}

fn fault(error: io::Error) -> BadRows {
    if is_damage(&error) { BadRows::Damaged } else { BadRows::Unreadable }
}

/// What the newest root lists. If that root is damaged, the one before will do while all that it lists is still there.
fn read_root(file: &File) -> io::Result<Option<(Space, BTreeMap<Shard, Slot>)>> {
    for (age, root) in Space::roots(file)?.into_iter().enumerate() {
        let bytes = unless_damaged(root.1.read(file))?;
        let Some(listed) = bytes.and_then(|bytes| decode::<BTreeMap<Shard, Listed>>(&bytes).ok()) else {
            continue;
        };
        let mut space = Space::under(root);
        for (_, runs, levels) in listed.values() {
            let extents = runs.iter().map(|runs| &runs.extent).chain(levels.iter().flatten());
            extents.for_each(|extent| space.hold(extent));
        }
        let shards = BTreeMap::from_iter(listed.into_iter().map(|(shard, listed)| (shard, Slot::of(listed))));
        if age == 0
            || unless_damaged(shards.values().try_for_each(|slot| slot.open(file).map(drop)))?.is_some()
        {
            return Ok(Some((space, shards)));
        }
    }
    Ok((file.metadata()?.len() == 0).then(Default::default))
}

impl RowFile {
    /// Creates the file if need be. Fails if another process has it open, or if the disk gives an error.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Self> {
        let path = path.as_ref();
        let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        file.try_lock()?;
        let folder = Directory(std::path::absolute(path)?.with_file_name(""));
        folder.sync_names()?;
        // A kill may have left the newest root unsynced, and the next write uses the space of the one before.
        file.sync_data()?;
        let mut rows = Self {
            path: std::path::absolute(path)?,
            file: RwLock::new(file.into()),
            space: Mutex::default(),
            shards: RwLock::default(),
            has_checksums: AtomicBool::new(false),
            converted_up_to: Mutex::new(Some(Shard(0))),
        };
        let Some((space, shards)) = read_root(&rows.file())? else {
            drop(rows);
            let kept = set_aside(&folder, &path.file_name().unwrap_or_default().to_string_lossy())?;
            tracing::warn!(
                "{} is damaged, so its rows will be fetched again. It is kept as {kept}: delete that once this peer \
                 is serving",
                path.display()
            );
            return Self::open(path);
        };
        (rows.space, rows.shards) = (space.into(), shards.into());
        Ok(rows)
    }

    /// Puts the file back if it has been deleted. Until it is closed it still has every row, and may be their last copy.
    pub fn take_stock(&self) -> io::Result<()> {
        if self.path.try_exists()? {
            return Ok(());
        }
        let (_no_writes, next) = (self.space.lock(), self.path.with_added_extension("next"));
        let copy = copy_to(&self.file(), &next).inspect_err(|_| _ = std::fs::remove_file(&next))?;
        system::fs::rename(&next, &self.path)?;
        *self.file.write() = Arc::new(copy);
        tracing::warn!("{} had gone, and this peer has put it back", self.path.display());
        system::fs::sync_name(&self.path)
    }

    /// Gives a checksum to each row that is written from now on. Release 0.2.0 cannot read such a file.
    pub fn begin_checksums(&self) {
        self.has_checksums.store(true, Ordering::Relaxed);
    }

    /// Once checksums have begun, gives them to some of the rows that were written before. Returns whether to call again.
    ///
    /// A shard that cannot be read is left as it is. It gets them when it is fetched or mended.
    pub fn add_checksums(&self) -> io::Result<bool> {
        if !self.has_checksums.load(Ordering::Relaxed) {
            return Ok(true);
        }
        let mut next = self.converted_up_to.lock();
        let Some(first) = *next else { return Ok(false) };
        let has_old = |slot: &Slot| slot.listed().2.iter().flatten().any(|extent| extent.salt.is_none());
        let mut stopped_at = None;
        if self.shards.read().range(first..).any(|(_, slot)| has_old(slot)) {
            self.change(|space, shards| {
                let (file, mut bytes_left) = (self.file(), CONVERTED_BYTES_MAX);
                for (shard, slot) in shards.range_mut(first..).filter(|(_, slot)| has_old(slot)) {
                    let converted = slot.open(&file).and_then(|mut stored| {
                        Arc::make_mut(&mut stored).levels.add_checksums(&file, space, &mut bytes_left)?;
                        Ok(stored)
                    });
                    match converted {
                        Ok(stored) => *slot = Slot::Written(stored),
                        Err(error) if error.kind() == io::ErrorKind::StorageFull => return Err(error),
                        Err(_) => continue,
                    }
                    if bytes_left == 0 {
                        stopped_at = Some(*shard);
                        break;
                    }
                }
                Ok(())
            })?;
        }
        *next = stopped_at;
        Ok(next.is_some())
    }

    /// Deletes the copy of the imported rows, if there is one.
    pub fn forget_import(&self) -> io::Result<()> {
        let removed = std::fs::remove_file(import_beside(&self.path));
        removed.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
    }

    fn file(&self) -> Arc<File> {
        self.file.read().clone()
    }

    fn stored(&self, shard: Shard) -> Result<Option<Arc<Stored>>, BadRows> {
        let slot = self.shards.read().get(&shard).cloned();
        slot.map(|slot| slot.open(&self.file()).map_err(fault)).transpose()
    }

    /// Makes all that `change` does durable, or none of it.
    fn change(
        &self,
        change: impl FnOnce(&mut Space, &mut BTreeMap<Shard, Slot>) -> io::Result<()>,
    ) -> io::Result<()> {
        let space = &mut *self.space.lock();
        space.has_checksums = self.has_checksums.load(Ordering::Relaxed);
        space.sweep(&self.file())?;
        let mut shards = self.shards.read().clone();
        change(space, &mut shards)?;
        space.commit(&self.file(), encode(&shards))?;
        std::mem::swap(&mut *self.shards.write(), &mut shards);
        Ok(())
    }

    /// `slot` with `save` made to it.
    fn saved(&self, space: &mut Space, slot: Option<Slot>, save: &Save) -> io::Result<Slot> {
        let mut stored = slot.map(|slot| slot.open(&self.file())).transpose()?.unwrap_or_default();
        Arc::make_mut(&mut stored).save(&self.file(), space, save)?;
        Ok(Slot::Written(stored))
    }
}

/// Closing it is not enough: a child process that is just being started shares the lock for a moment.
impl Drop for RowFile {
    fn drop(&mut self) {
        _ = self.file().unlock();
    }
}

impl Disk for RowFile {
    fn shards(&self) -> Result<Vec<Shard>, BadRows> {
        Ok(self.shards.read().keys().copied().collect())
    }

    fn marked(&self, shard: Shard) -> Result<Option<(RowsLabel, Vec<Run>)>, BadRows> {
        let Some(stored) = self.stored(shard)? else { return Ok(None) };
        let mut by_height = BTreeMap::new();
        stored.runs.iter().try_for_each(|runs| runs.read_into(&self.file(), &mut by_height))?;
        Ok(Some((stored.mark.clone(), by_height.into_values().collect())))
    }

    fn rows(&self, shard: Shard) -> Result<Box<dyn Rows + '_>, BadRows> {
        let stored = self.stored(shard)?.unwrap_or_default();
        Ok(Box::new(RowsView { file: self.file(), stored }))
    }

    fn remains(&self, shard: Shard) -> Option<Remains> {
        let (mark, runs, extents) = self.shards.read().get(&shard)?.listed();
        let (file, mut by_height) = (self.file(), BTreeMap::new());
        runs.iter().for_each(|runs| _ = runs.read_into(&file, &mut by_height));
        let (mut without_checksums, mut lost_bytes) = (Vec::new(), 0);
        let mut read = |extent: Arc<Extent>| {
            SsTable::read(&file, extent.clone()).ok().or_else(|| {
                lost_bytes += extent.len as usize;
                without_checksums.extend(extent.salt.is_none().then(|| extent.clone()));
                let (sstable, sound_bytes) = SsTable::sift(&file, extent.clone(), extent.salt?)?;
                lost_bytes -= sound_bytes;
                Some(sstable)
            })
        };
        let levels = extents.into_iter().map(|level| level.into_iter().filter_map(&mut read).collect());
        let stored = Arc::new(Stored { levels: Levels(levels.collect()), ..Stored::default() });
        let scrape = |extent: &Arc<Extent>| Line::scrape(&extent.scrape(&file, 0..extent.len));
        let doubtful = without_checksums.iter().take(SCRAPED_MAX).flat_map(scrape).collect();
        let (runs, rows) = (by_height.into_values().collect(), Arc::new(RowsView { file, stored }));
        Some(Remains { mark, runs, rows, doubtful, lost_bytes })
    }

    fn imported(&self, shard: Shard) -> Option<SharedRows> {
        let file = Arc::new(File::open(import_beside(&self.path)).ok()?);
        let stored = read_root(&file).ok()??.1.get(&shard)?.open(&file).ok()?;
        Some(Arc::new(RowsView { file, stored }))
    }

    fn write(&self, changes: &[Change]) -> io::Result<()> {
        self.change(|space, shards| {
            for change in changes {
                match change {
                    Change::Clear(shard) => drop(shards.remove(shard)),
                    Change::Move { from, to } => {
                        drop(shards.remove(from).map(|slot| shards.insert(*to, slot.doubted())))
                    }
                    Change::Save(save) => {
                        // If the fault is in what was stored before, the keeper then finds it on opening the shard.
                        let doubt = |_: &_| {
                            _ = self.shards.write().entry(save.shard).and_modify(|it| *it = it.doubted())
                        };
                        let saved = self.saved(space, shards.remove(&save.shard), save).inspect_err(doubt)?;
                        shards.insert(save.shard, saved);
                    }
                }
            }
            Ok(())
        })
    }
}

/// A shard's rows as they were when it was taken. Their space is not used again while it lasts.
struct RowsView {
    file: Arc<File>,
    stored: Arc<Stored>,
}

impl Rows for RowsView {
    fn lend(&self, span: Span, visit: &mut dyn FnMut(Borrowed) -> bool) -> Result<(), BadRows> {
        self.stored.levels.lend(&self.file, span, visit).map_err(fault)
    }
}
