//! A key's newest write, and the place and the leaf that a trie gives it.

use std::ops::Deref;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::codec::{List, decode, encode};
use crate::lent::{Contents, Lent, LentRow};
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

    pub fn lend(&self) -> LentRow<'_> {
        let (key, value) = (self.key.as_str().as_bytes(), self.value.as_ref().map(Value::as_bytes));
        LentRow { key, value, writer: self.writer, position: self.position }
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
    pub(crate) fn after(key: &Key) -> Self {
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
    /// The hash chain over the heights of the key's earlier writes.
    pub(crate) past: Option<Hash>,
}

fn chain(past: Option<Hash>, height: Height) -> Option<Hash> {
    Some(Hashed::Past.hash(&(past, height)))
}

impl Leaf {
    pub(crate) fn after(old: Option<Self>, row: Hash, height: Height) -> Self {
        Self { row, height, past: old.and_then(|old| chain(old.past, old.height)) }
    }
}

/// The heights of a key's earlier writes, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Past {
    /// The chain over heights that no longer fit. Only the log has those.
    pub forgotten: Option<Hash>,
    pub heights: List<Height, { Past::HEIGHTS_MAX }>,
}

impl Past {
    /// A counter may be written in every block for years, and its row must still fit in a message.
    pub const HEIGHTS_MAX: usize = 10_000;

    /// Nothing may be forgotten while there is room for it.
    pub(crate) fn is_well_formed(&self) -> bool {
        self.forgotten.is_none() || self.heights.len() == Self::HEIGHTS_MAX
    }

    pub(crate) fn chain(&self) -> Option<Hash> {
        self.heights.iter().copied().fold(self.forgotten, chain)
    }

    /// What a keeper stores for a past: nothing if it is empty, and else its chain and then its encoding.
    fn stored(&self, chain: Option<Hash>) -> Vec<u8> {
        chain.map(|chain| encode(&(chain, self))).unwrap_or_default()
    }

    /// A past that was damaged comes back empty, which no one will believe.
    fn from_stored(stored: &[u8]) -> Self {
        stored.get(32..).and_then(|past| decode(past).ok()).unwrap_or_default()
    }

    /// The stored past of `old`, with more heights after it.
    pub(crate) fn extended(old: Lent, later: &[Height]) -> Vec<u8> {
        let past = Self::from_stored(old.past);
        let heights = [&past.heights, later].concat();
        let (dropped, heights) = heights.split_at(heights.len().saturating_sub(Self::HEIGHTS_MAX));
        let forgotten = dropped.iter().copied().fold(past.forgotten, chain);
        let past = Self { forgotten, heights: List::first_of(heights.iter().copied()) };
        past.stored(later.iter().copied().fold(old.chain(), chain))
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

    pub fn bytes(&self) -> usize {
        self.row.bytes() + 3 + self.past.len()
    }

    pub fn lend(&self) -> Lent<'_> {
        Lent { path: &self.path, row: self.row.lend(), past: &self.past }
    }
}
