//! A key's newest write, and the place and the leaf that a trie gives it.

mod borrowed;

use std::ops::Deref;

use borsh::{BorshDeserialize, BorshSerialize};

use self::borrowed::Contents;
pub(crate) use self::borrowed::take_short;
pub use self::borrowed::{Borrowed, BorrowedRow, Packed};
use crate::codec::{List, decode, encode};
use crate::trie::{Hashed, Span};
use crate::{Folder, Hash, Height, Key, Position, Value, Writer};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Row {
    pub key: Key,
    /// `None` is a tombstone: the key was deleted.
    pub value: Option<Value>,
    pub writer: Writer,
    pub position: Position,
}

impl Row {
    /// Covers all but the key, which the leaf's path spells.
    pub(crate) fn digest(&self) -> Hash {
        Hashed::Row.hash(&Contents(self.lend()))
    }

    /// The length of its encoding.
    pub fn bytes(&self) -> usize {
        self.lend().bytes()
    }

    pub fn lend(&self) -> BorrowedRow<'_> {
        let (key, value) = (self.key.as_str().as_bytes(), self.value.as_ref().map(Value::as_bytes));
        BorrowedRow { key, value, writer: self.writer, position: self.position }
    }
}

/// Where a key lies in a trie: its folder's hash, its name and a zero. So a folder is one subtree, in name order.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Path(pub(crate) Vec<u8>);

impl Path {
    pub fn of(key: &Key) -> Self {
        Self::of_bytes(key.as_str().as_bytes())
    }

    pub fn of_bytes(key: &[u8]) -> Self {
        let (folder, name) = Key::split_bytes(key);
        Self([&Folder::hash_of(folder).0, name, &[0]].concat())
    }

    pub fn in_folder(folder: &Hash, name: &str) -> Self {
        Self([&folder.0, name.as_bytes(), &[0]].concat())
    }

    /// Sorts after `key`, and before every later key.
    pub fn after(key: &Key) -> Self {
        Self([&key.folder_hash().0, key.name().as_bytes(), &[1]].concat())
    }

    /// The first sorts before all of the folder's keys, and the second after them: UTF-8 has no byte 0xff.
    pub(crate) fn around(folder: &Folder) -> (Self, Self) {
        let hash = folder.hash().0;
        (Self(hash.to_vec()), Self([&hash[..], &[0xff]].concat()))
    }

    pub fn span(&self) -> Span<'_> {
        Span::only(&self.0)
    }
}

impl Deref for Path {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl std::borrow::Borrow<[u8]> for Path {
    fn borrow(&self) -> &[u8] {
        &self.0
    }
}

impl AsRef<[u8]> for Path {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

/// What a shard's tree holds for a key. It takes only this, and no value, to work out the key's next leaf.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Leaf {
    pub(crate) row: Hash,
    pub(crate) height: Height,
    pub(crate) past: PastDigest,
}

/// What a leaf commits to of its key's [`Past`]. Protocol version 1 has only the first two.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum PastDigest {
    None,
    /// The hash chain over the heights of the key's earlier writes. It starts from the key's imported row, if any.
    Chain(Hash),
    /// The leaf's row was imported, and has not been written over.
    Import,
}

fn chain(past: Option<Hash>, height: Height) -> Option<Hash> {
    Some(Hashed::Past.hash(&(past, height)))
}

impl From<Option<Hash>> for PastDigest {
    fn from(chain: Option<Hash>) -> Self {
        chain.map_or(Self::None, Self::Chain)
    }
}

impl PastDigest {
    pub(crate) fn of_stored(stored: &[u8]) -> Self {
        if stored == Past::STORED_IMPORT {
            Self::Import
        } else {
            stored.first_chunk().copied().map(Hash).into()
        }
    }
}

impl Leaf {
    pub(crate) fn after(old: Option<Self>, row: Hash, height: Height) -> Self {
        Self { row, height, past: old.and_then(|old| chain(old.chain(), old.height)).into() }
    }

    /// The leaf of a key that has been written only once, at `height`. No block has height 0, so that is an import's.
    pub(crate) fn of_first(row: Hash, height: Height) -> Self {
        Self { row, height, past: if height == Height(0) { PastDigest::Import } else { PastDigest::None } }
    }

    /// The hash chain that the key's next write extends.
    pub(crate) fn chain(self) -> Option<Hash> {
        match self.past {
            PastDigest::None => None,
            PastDigest::Chain(chain) => Some(chain),
            PastDigest::Import => Some(self.row),
        }
    }
}

/// The heights of a key's earlier writes, oldest first, and what came before those.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Past {
    pub start: Start,
    pub heights: List<Height, { Past::HEIGHTS_MAX }>,
}

/// How a key's past begins. Protocol version 1 has only the first two, so it keeps no imported row that is written over.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Start {
    #[default]
    Nothing,
    /// The chain over heights that no longer fit. Only the log has those.
    Forgotten(Hash),
    /// The key's row is still the imported one, so there is no need for a copy.
    Import,
    /// The row that the key was imported with. No block has it, so it stays beside the key's later rows.
    Imported(Box<Row>),
}

impl Start {
    fn chain(&self) -> Option<Hash> {
        match self {
            Self::Nothing | Self::Import => None,
            Self::Forgotten(chain) => Some(*chain),
            Self::Imported(row) => Some(row.digest()),
        }
    }
}

impl Past {
    /// A counter may be written in every block for years, and its row must still fit in a message.
    pub const HEIGHTS_MAX: usize = 10_000;
    const STORED_IMPORT: &[u8] = &[0];

    /// The past of a row that a federation is founded with.
    pub fn of_import() -> Self {
        Self { start: Start::Import, heights: List::default() }
    }

    /// Whether this may be the past of `key` in a tree. No two that are well formed have the same digest, so a keeper
    /// cannot leave out a height or an imported row that there is room for.
    pub fn is_well_formed(&self, key: &Key) -> bool {
        let is_from_genesis = self.heights.first() == Some(&Height(0));
        match &self.start {
            Start::Nothing => true,
            Start::Forgotten(_) => self.heights.len() == Self::HEIGHTS_MAX && !is_from_genesis,
            Start::Import => self.heights.is_empty(),
            Start::Imported(row) => is_from_genesis && row.key == *key,
        }
    }

    pub(crate) fn chain(&self) -> Option<Hash> {
        self.heights.iter().copied().fold(self.start.chain(), chain)
    }

    /// What a keeper stores for a past: nothing if it is empty, one byte for an import's, and else its chain and then
    /// its encoding.
    fn stored(&self, chain: Option<Hash>) -> Vec<u8> {
        match chain {
            Some(chain) => encode(&(chain, self)),
            None if self.start == Start::Import => Self::STORED_IMPORT.to_vec(),
            None => Vec::new(),
        }
    }

    /// A past that was damaged comes back empty, which no one will believe.
    fn from_stored(stored: &[u8]) -> Self {
        if stored == Self::STORED_IMPORT {
            return Self::of_import();
        }
        stored.get(32..).and_then(|past| decode(past).ok()).unwrap_or_default()
    }

    /// The same past, with a copy of `row` if that is the key's imported row.
    pub(crate) fn with_import(self, row: BorrowedRow) -> Self {
        match (self.start == Start::Import).then(|| row.to_row()).flatten() {
            Some(row) => Self { start: Start::Imported(row.into()), ..self },
            None => self,
        }
    }

    /// The stored past of `old`, with more heights after it.
    pub(crate) fn extended(old: Borrowed, later: &[Height]) -> Vec<u8> {
        let Self { mut start, heights } = Self::from_stored(old.past).with_import(old.row);
        let so_far =
            if let PastDigest::Chain(chain) = old.past_digest() { Some(chain) } else { start.chain() };
        let heights = [&heights, later].concat();
        let (dropped, heights) = heights.split_at(heights.len().saturating_sub(Self::HEIGHTS_MAX));
        for height in dropped {
            start = chain(start.chain(), *height).map_or(Start::Nothing, Start::Forgotten);
        }
        let past = Self { start, heights: List::first_of(heights.iter().copied()) };
        past.stored(later.iter().copied().fold(so_far, chain))
    }
}

/// A row with its path, and the heights of its earlier writes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Kept {
    pub path: Path,
    pub row: Row,
    pub(crate) past: Vec<u8>,
}

impl Kept {
    pub fn new(row: Row, past: Past) -> Self {
        Self { path: Path::of(&row.key), row, past: past.stored(past.chain()) }
    }

    pub fn past(&self) -> Past {
        Past::from_stored(&self.past)
    }

    /// The past, unless its heights are damaged. The leaf's hash covers only the chain that is stored before them.
    pub fn checked_past(&self) -> Option<Past> {
        Some(self.past()).filter(|past| past.stored(past.chain()) == self.past)
    }

    pub fn bytes(&self) -> usize {
        self.row.bytes() + 3 + self.past.len()
    }

    pub fn lend(&self) -> Borrowed<'_> {
        Borrowed { path: &self.path, row: self.row.lend(), past: &self.past }
    }
}
