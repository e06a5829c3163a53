//! Where a keeper's rows rest. Nothing there is believed until it has been hashed to a certified root.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use borsh::{BorshDeserialize, BorshSerialize};
use proofs::mend::SharedRows;
use proofs::row::{Borrowed, Kept, Packed, Path};
use proofs::run::{Link, Run};
use proofs::tree::{BadRows, Rows};
use proofs::trie::Span;
use proofs::{Height, Key, Shard};

/// Says what a shard's stored rows are.
///
/// They need not all be of one height. Each row carries the height that wrote it, so replaying the runs after
/// `start` brings them all to the same one, and a shard can be copied while it changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RowsLabel {
    /// Every row is here, and is at least as new as this link.
    pub(super) whole: Option<Link>,
    /// A copy is under way: every row up to this key is here, and is at least as new as this link.
    pub(super) copied: Option<(Link, Key)>,
    /// No row is newer than this.
    pub(super) newest: Height,
    /// The stored runs lead from `start` to `head`, and there is no later run up to height `through`.
    pub(super) head: Link,
    pub(super) through: Height,
}

impl RowsLabel {
    pub(super) fn genesis() -> Self {
        Self { whole: Some(Link::default()), ..Self::default() }
    }

    /// The height up to which the disk has all that was written to the shard, unless it lacks some rows.
    pub fn whole_through(&self) -> Option<Height> {
        self.whole.filter(|_| self.copied.is_none()).map(|whole| whole.height.max(self.through))
    }

    /// The link that replaying starts from.
    pub fn start(&self) -> Link {
        self.copied.as_ref().map(|(link, _)| *link).or(self.whole).unwrap_or_default()
    }
}

pub enum Change {
    /// Forgets all about the shard.
    Clear(Shard),
    /// Puts all that is stored under one number, sound or not, in place of what is under another.
    Move {
        from: Shard,
        to: Shard,
    },
    Save(Box<Save>),
}

pub struct Save {
    pub shard: Shard,
    /// Each goes over any row with its key that was stored, or that is in an earlier one of these.
    pub rows: Vec<Arc<Packed>>,
    /// These are added, and those up to `forgotten` are dropped. That is never past the mark's start.
    pub runs: Vec<Run>,
    pub forgotten: Height,
    pub mark: RowsLabel,
}

/// All that can still be read of a damaged shard. No later write changes it.
#[derive(Clone)]
pub struct Remains {
    pub mark: RowsLabel,
    /// Oldest first.
    pub runs: Vec<Run>,
    /// The rows that passed the disk's own checks.
    pub rows: SharedRows,
    /// What looks like rows where the disk has no checksum for each, in any order.
    pub doubtful: Vec<Kept>,
    /// How much failed the disk's checks.
    pub lost_bytes: usize,
}

pub trait Disk: Send + Sync {
    /// The shards that have a mark.
    fn shards(&self) -> Result<Vec<Shard>, BadRows>;

    /// A shard's mark and its runs, oldest first.
    fn marked(&self, shard: Shard) -> Result<Option<(RowsLabel, Vec<Run>)>, BadRows>;

    fn rows(&self, shard: Shard) -> Result<Box<dyn Rows + '_>, BadRows>;

    /// Reads what it can of a shard. A disk that refuses a whole shard for damage to a part must do better than this.
    fn remains(&self, shard: Shard) -> Option<Remains> {
        let ((mark, runs), mut rows) = (self.marked(shard).ok()??, BTreeMap::new());
        self.rows(shard)
            .ok()?
            .scan(Span::ALL, &mut |kept| rows.insert(kept.path.clone(), kept).is_none())
            .ok()?;
        Some(Remains { mark, runs, rows: Arc::new(rows), doubtful: Vec::new(), lost_bytes: 0 })
    }

    /// What passes for the shard's rows as of genesis, if a copy was kept apart and can be read.
    fn imported(&self, _shard: Shard) -> Option<SharedRows> {
        None
    }

    /// Makes all of the changes durable, in order, or none. Reads do not wait for it.
    fn write(&self, changes: &[Change]) -> io::Result<()>;
}

/// A disk for simulations. Every write is durable at once, so to lose one, never run its job.
#[derive(Default)]
pub struct MemoryDisk(Mutex<BTreeMap<Shard, Stored>>);

#[derive(Clone, Default)]
struct Stored {
    mark: RowsLabel,
    runs: BTreeMap<Height, Run>,
    rows: Arc<BTreeMap<Path, Kept>>,
}

impl MemoryDisk {
    fn lock(&self) -> MutexGuard<'_, BTreeMap<Shard, Stored>> {
        self.0.lock().expect("nothing panics under the lock")
    }

    /// Loses the row that is `percent` of the way through the shard, as a bad sector might. Returns its key.
    pub fn damage(&self, shard: Shard, percent: usize) -> Option<Key> {
        let mut shards = self.lock();
        let rows = Arc::make_mut(&mut shards.get_mut(&shard)?.rows);
        let path = rows.keys().nth(rows.len() * percent / 100)?.clone();
        rows.remove(&path).map(|kept| kept.row.key)
    }
}

/// A copy that does not see later writes, as a backup is.
impl Clone for MemoryDisk {
    fn clone(&self) -> Self {
        Self(Mutex::new(self.lock().clone()))
    }
}

impl Disk for MemoryDisk {
    fn shards(&self) -> Result<Vec<Shard>, BadRows> {
        Ok(self.lock().keys().copied().collect())
    }

    fn marked(&self, shard: Shard) -> Result<Option<(RowsLabel, Vec<Run>)>, BadRows> {
        Ok(self
            .lock()
            .get(&shard)
            .map(|stored| (stored.mark.clone(), stored.runs.values().cloned().collect())))
    }

    fn rows(&self, shard: Shard) -> Result<Box<dyn Rows + '_>, BadRows> {
        Ok(Box::new(self.lock().get(&shard).map(|stored| stored.rows.clone()).unwrap_or_default()))
    }

    fn write(&self, changes: &[Change]) -> io::Result<()> {
        let mut shards = self.lock();
        for change in changes {
            match change {
                Change::Clear(shard) => drop(shards.remove(shard)),
                Change::Move { from, to } => {
                    drop(shards.remove(from).map(|stored| shards.insert(*to, stored)))
                }
                Change::Save(save) => {
                    let Save { shard, rows, runs, forgotten, mark } = &**save;
                    let stored = shards.entry(*shard).or_default();
                    let rows = rows.iter().flat_map(|rows| rows.iter()).filter_map(Borrowed::to_kept);
                    Arc::make_mut(&mut stored.rows).extend(rows.map(|kept| (kept.path.clone(), kept)));
                    stored.runs.extend(runs.iter().map(|run| (run.height(), run.clone())));
                    stored.runs.retain(|height, _| height > forgotten);
                    stored.mark = mark.clone();
                }
            }
        }
        Ok(())
    }
}
