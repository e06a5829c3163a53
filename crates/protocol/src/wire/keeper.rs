//! What keepers are asked, what they answer, and what they are fed.

use std::collections::BTreeSet;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use proofs::body::Runs;
use proofs::chunk::Chunk;
use proofs::codec::List;
use proofs::read::{ChangesProof, HistoryProof, ListProof, ReadProof, Scan, ScanProof, Stretch, Watched};
use proofs::run::{Link, Run};
use proofs::table::{EntryProof, Table};
use proofs::{Folder, Hash, Height, Key, Shard, Shards};

/// How long a watch is held while nothing changes. It is then answered with the proof that nothing did.
pub const WATCH_PATIENCE: Duration = Duration::from_secs(4);

/// The height to read at. A keeper that is just short of it holds the question until it gets there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum At {
    /// The keeper's newest, if that is no lower than this.
    AtLeast(Height),
    /// This one, which must be within 64 of the tip.
    Exactly(Height),
    /// This one if the keeper holds it, and otherwise its newest. The reader has checked this height's certificate.
    Preferably(Height),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Question {
    /// The keys must all be in one shard.
    Read {
        keys: List<Key, { ReadProof::KEYS_MAX }>,
        at: At,
        /// The runs that the proof may leave out.
        known: Stretch,
    },
    List {
        folder: Folder,
        after: Option<Key>,
        limit: u16,
        at: At,
    },
    History {
        key: Key,
        at: At,
    },
    /// Held until something has changed after `from`, or for [`WATCH_PATIENCE`].
    Changes {
        watched: Watched,
        from: Height,
    },
    /// The rows that follow `after` in the tree with this root.
    Chunk {
        shard: Shard,
        tree: Hash,
        after: Option<Key>,
    },
    /// The run with link `last`, and as many as fit of those between height `after` and it.
    Runs {
        shard: Shard,
        after: Height,
        last: Link,
    },
    /// The ranges must all be in one shard.
    Scan {
        scan: Scan,
        at: At,
    },
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Answer {
    Read(Box<ReadProof>),
    List(Box<ListProof>),
    History(Box<HistoryProof>),
    Changes(Box<ChangesProof>),
    Chunk(Chunk),
    /// Oldest first, following the link `before`.
    Runs {
        before: Link,
        runs: List<Run, 255>,
    },
    Scan(Box<ScanProof>),
}

impl Question {
    /// The shard that it is about, unless it names no key.
    pub fn shard(&self, shards: Shards) -> Option<Shard> {
        let folder = match self {
            Self::Read { keys, .. } => keys.first()?.folder_hash(),
            Self::List { folder, .. } => folder.hash(),
            Self::Scan { scan, .. } => scan.ranges().first()?.0.folder().hash(),
            Self::History { key, .. } => key.folder_hash(),
            Self::Changes { watched, .. } => watched.folder_hash(),
            Self::Chunk { shard, .. } | Self::Runs { shard, .. } => return Some(*shard),
        };
        Some(shards.of(&folder))
    }
}

impl Answer {
    /// The height that a proof is of.
    pub fn height(&self) -> Option<Height> {
        match self {
            Self::Read(proof) => Some(proof.height()),
            Self::List(proof) => Some(proof.height()),
            Self::Scan(proof) => Some(proof.height()),
            Self::Changes(proof) => Some(proof.height()),
            Self::History(proof) => Some(proof.height()),
            Self::Chunk(_) | Self::Runs { .. } => None,
        }
    }

    pub fn is_bulk(&self) -> bool {
        matches!(self, Self::Chunk(_) | Self::Runs { .. })
    }
}

/// Some shards' entries at one height, each with that block's run if it had one and the sender has it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Feed(pub(crate) List<(EntryProof, Option<Run>), { Shards::COUNT_MAX }>);

impl Feed {
    /// `runs` may be empty: a keeper can tell from an entry what it lacks, and gets that from its fellows.
    pub fn new(table: &Table, runs: &Runs, shards: &[Shard]) -> Self {
        let shards = BTreeSet::from_iter(shards);
        Self(List::first_of(
            shards.into_iter().filter_map(|shard| Some((table.prove(*shard)?, runs.get(shard).cloned()))),
        ))
    }

    /// About how much memory it takes, with its runs' tries.
    pub(crate) fn bytes(&self) -> usize {
        const ENTRY_BYTES: usize = 1 << 10;
        const INDEXED_ROW_BYTES: usize = 256;
        let runs = self.0.iter().flat_map(|(_, run)| run);
        self.0.len() * ENTRY_BYTES
            + runs.map(|run| run.bytes() + run.count() * INDEXED_ROW_BYTES).sum::<usize>()
    }
}
