//! What keepers are asked, what they answer, and what they are fed.

use std::collections::BTreeSet;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use proofs::body::Runs;
use proofs::chunk::Chunk;
use proofs::codec::List;
use proofs::read::{ChangesProof, HistoryProof, ListProof, ReadProof, Scan, ScanProof, Stretch, Watched};
use proofs::row::{Past, Row};
use proofs::run::{Link, Run};
use proofs::table::{EntryProof, Table};
use proofs::{Folder, Hash, Height, Key, Protocol, Shard, Shards};

/// How long a watch is held while nothing changes. It is then answered with the proof that nothing did.
pub const WATCH_PATIENCE: Duration = Duration::from_secs(4);

/// Clients spread over the first so many of a shard's keepers, and turn to the others only when those fail them. A
/// keeper that is asked checks a certificate for each block, which is most of what a peer outside the pool ever does.
pub const FRONT_KEEPERS: usize = 2;

/// The height to read at. A keeper that is just short of it holds the query until it gets there.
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
pub enum Query {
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
        /// Whether to prove what [`Scan::following_deed_in`] gives, in its place.
        follows_deed: bool,
    },
    /// The rows that follow `after` in the keeper's damaged copy of the tree with this root. Release 9647447a ignores it.
    Draft {
        shard: Shard,
        tree: Hash,
        after: Option<Key>,
    },
    /// A [`Self::Chunk`], less the rows that were written up to a height. Only protocol version 4 has it.
    ChunkSince {
        shard: Shard,
        tree: Hash,
        after: Option<Key>,
        since: Height,
    },
}

/// A stretch of a damaged copy, in order. Any row may be wrong or missing.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct UnprovedRows {
    pub rows: Vec<(Row, Past)>,
    pub more: bool,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Answer {
    Read(
        #[borsh(serialize_with = "ReadProof::send", deserialize_with = "ReadProof::receive")] Box<ReadProof>,
    ),
    List(Box<ListProof>),
    History(Box<HistoryProof>),
    Changes(Box<ChangesProof>),
    Chunk(Chunk),
    /// Oldest first, following the link `before`.
    Runs {
        before: Link,
        runs: List<Run, 255>,
    },
    Scan(
        #[borsh(serialize_with = "ScanProof::send", deserialize_with = "ScanProof::receive")] Box<ScanProof>,
    ),
    Draft(UnprovedRows),
}

impl Query {
    /// The height that it asks for, if it is a read.
    pub fn at(&self) -> Option<At> {
        match self {
            Self::Read { at, .. }
            | Self::List { at, .. }
            | Self::Scan { at, .. }
            | Self::History { at, .. } => Some(*at),
            Self::Changes { .. }
            | Self::Chunk { .. }
            | Self::ChunkSince { .. }
            | Self::Runs { .. }
            | Self::Draft { .. } => None,
        }
    }

    /// Whether it asks for a stretch of a shard's tree.
    pub fn is_for_chunk(&self) -> bool {
        matches!(self, Self::Chunk { .. } | Self::ChunkSince { .. })
    }

    /// The shard that it is about, unless it names no key.
    pub fn shard(&self, shards: Shards) -> Option<Shard> {
        let folder = match self {
            Self::Read { keys, .. } => keys.first()?.folder_hash(),
            Self::List { folder, .. } => folder.hash(),
            Self::Scan { scan, .. } => scan.ranges().first()?.0.folder().hash(),
            Self::History { key, .. } => key.folder_hash(),
            Self::Changes { watched, .. } => watched.folder_hash(),
            Self::Chunk { shard, .. }
            | Self::ChunkSince { shard, .. }
            | Self::Runs { shard, .. }
            | Self::Draft { shard, .. } => {
                return Some(*shard);
            }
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
            Self::Chunk(_) | Self::Runs { .. } | Self::Draft(_) => None,
        }
    }

    /// Of an answer that members may forward: the oldest protocol version whose programs can decode it.
    pub fn protocol(&self) -> Option<Protocol> {
        match self {
            Self::Read(proof) => Some(proof.protocol()),
            Self::List(proof) => Some(proof.protocol()),
            Self::Scan(proof) => Some(proof.protocol()),
            Self::History(proof) => Some(proof.protocol()),
            Self::Changes(_) | Self::Chunk(_) | Self::Runs { .. } | Self::Draft(_) => None,
        }
    }

    /// What its asker is charged for it, given that it was `sent` in so many bytes. A dense proof is no less work for being short.
    pub fn cost(&self, sent: usize) -> usize {
        if let Self::Scan(proof) = self { sent.max(proof.plain_row_bytes()) } else { sent }
    }

    pub fn is_bulk(&self) -> bool {
        matches!(self, Self::Chunk(_) | Self::Runs { .. } | Self::Draft(_))
    }
}

/// From a peer to a member of a large pool, which feeds no one unasked.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub enum FeedRequest {
    /// Asks for one [`super::Message::Backlog`].
    Backlog { after: Height },
    /// Asks to be fed, for [`SUBSCRIPTION_LASTS`], each block in which the member holds the sender's `nth` feeding seat.
    Subscribe { nth: u8 },
}

pub const SUBSCRIPTION_LASTS: Duration = Duration::from_secs(12);

/// Some shards' entries and runs. None is believed until a certified header proves it.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct ShardUpdate {
    /// All at one height, each with that block's run if it had one and the sender has it.
    pub(crate) entries: List<(EntryProof, Option<Run>), { Shards::COUNT_MAX }>,
    /// Runs up to that height.
    pub(crate) segments: List<Segment, { Shards::COUNT_MAX }>,
}

/// Consecutive runs of one shard, which lead from the link `before` to the head of the entry in `proof`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Segment {
    pub before: Link,
    pub runs: List<Run, 255>,
    pub proof: EntryProof,
}

impl ShardUpdate {
    /// `runs` may be empty: a keeper can tell from an entry what it lacks, and gets that from its fellows.
    pub fn new(table: &Table, runs: &Runs, shards: &[Shard]) -> Self {
        let entry = |shard: &Shard| Some((table.prove(*shard)?, runs.get(shard).cloned()));
        let entries = List::first_of(BTreeSet::from_iter(shards).into_iter().filter_map(entry));
        Self { entries, segments: List::default() }
    }

    /// About how much memory it takes, with its runs' tries.
    pub(crate) fn bytes(&self) -> usize {
        const ENTRY_BYTES: usize = 1 << 10;
        const INDEXED_ROW_BYTES: usize = 256;
        let bytes = |run: &Run| run.bytes() + run.count() * INDEXED_ROW_BYTES;
        let newest = self.entries.iter().flat_map(|(_, run)| run).map(bytes);
        let older = self.segments.iter().flat_map(|each| &each.runs).map(|run| ENTRY_BYTES + bytes(run));
        (self.entries.len() + self.segments.len()) * ENTRY_BYTES + newest.chain(older).sum::<usize>()
    }
}
