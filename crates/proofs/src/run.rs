//! One block's writes to one shard, and the hash chain that a shard's runs form.

use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::row::{Path, Row};
use crate::trie::{Sorted, Span};
use crate::{Hash, Height, Key, Shard};

/// The most bytes that a write to `key` can add to a fold, however the shard's other keys were chosen.
pub fn weight(key: &Key) -> u32 {
    // To put a branch at each of a folder hash's first n bits takes 2^n hashes, but a name is anyone's to choose.
    const HASH_LEVELS_MAX: usize = 88;
    // A branch, and the hash of its other side.
    const LEVEL_BYTES: usize = 34;
    // The write's leaf in its run, and the node where its path ends in the tree.
    const ENDS_BYTES: usize = 700;
    ((HASH_LEVELS_MAX + 8 * (key.name().len() + 1)) * LEVEL_BYTES + ENDS_BYTES) as u32
}

/// Names a run, and through it all of its shard's earlier runs. The default comes before the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Link {
    pub height: Height,
    pub hash: Hash,
}

impl Link {
    pub fn then(self, height: Height, run_root: Hash) -> Self {
        Self { height, hash: Hash::of("link", &(self, height, run_root)) }
    }
}

/// All that the shard table needs to know of a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RunSummary {
    pub shard: Shard,
    pub root: Hash,
    pub weight: u32,
}

/// Cheap to clone. It travels as plain rows, and whoever decodes it works out the root.
#[derive(Clone, Debug)]
pub struct Run(Arc<Inner>);

#[derive(Debug)]
struct Inner {
    summary: RunSummary,
    height: Height,
    /// In the order of the trie's leaves.
    rows: Vec<Row>,
    trie: Sorted,
}

impl Run {
    /// The rows may come in any order. Of several with one key, the last position wins.
    pub fn new(shard: Shard, height: Height, rows: Vec<Row>) -> Self {
        let mut rows: Vec<_> = rows.into_iter().map(|row| (Path::of(&row.key), row)).collect();
        rows.sort_by(|a, b| a.0.cmp(&b.0).then(a.1.position.cmp(&b.1.position)));
        rows.dedup_by(|later, kept| {
            later.0 == kept.0 && {
                std::mem::swap(later, kept);
                true
            }
        });
        let trie = Sorted::new(rows.iter().map(|(path, row)| (path, row.digest())));
        let weight = rows.iter().map(|(_, row)| weight(&row.key)).fold(0, u32::saturating_add);
        let mut rows: Vec<_> = rows.into_iter().map(|(_, row)| row).collect();
        rows.shrink_to_fit();
        Self(Arc::new(Inner { summary: RunSummary { shard, root: trie.root(), weight }, height, rows, trie }))
    }

    pub fn shard(&self) -> Shard {
        self.0.summary.shard
    }

    pub fn height(&self) -> Height {
        self.0.height
    }

    pub fn summary(&self) -> RunSummary {
        self.0.summary
    }

    pub fn rows(&self) -> &[Row] {
        &self.0.rows
    }

    /// This run's link, given the one before it.
    pub fn link(&self, previous: Link) -> Link {
        previous.then(self.height(), self.0.summary.root)
    }

    pub(crate) fn trie(&self) -> &Sorted {
        &self.0.trie
    }

    /// The rows in `span`, in order, with their paths.
    pub(crate) fn within(&self, span: Span) -> impl Iterator<Item = (&[u8], &Row)> + use<'_> {
        self.0.trie.find(span).map(|index| (self.0.trie.leaf(index).0, &self.0.rows[index]))
    }
}

impl PartialEq for Run {
    fn eq(&self, other: &Self) -> bool {
        (self.summary(), self.height()) == (other.summary(), other.height())
    }
}

impl Eq for Run {}

impl BorshSerialize for Run {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.shard(), self.height(), self.rows()).serialize(writer)
    }
}

impl BorshDeserialize for Run {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (shard, height, rows) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self::new(shard, height, rows))
    }
}
