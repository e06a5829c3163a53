//! A key's newest write, and the place and the leaf that a trie gives it.

use std::ops::Deref;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::codec::List;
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
        Hashed::Row.hash(&(self.writer, self.position, &self.value))
    }

    /// The length of its encoding.
    pub fn bytes(&self) -> usize {
        22 + self.key.as_str().len() + self.value.as_ref().map_or(0, |value| 2 + value.as_bytes().len())
    }
}

/// Where a key lies in a trie: its folder's hash, its name and a zero. So a folder is one subtree, in name order.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Path(Vec<u8>);

impl Path {
    pub fn of(key: &Key) -> Self {
        Self::in_folder(&key.folder_hash(), key.name())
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

    fn push(&mut self, height: Height) {
        let mut heights = std::mem::take(&mut self.heights).into_vec();
        if heights.len() == Self::HEIGHTS_MAX {
            self.forgotten = chain(self.forgotten, heights.remove(0));
        }
        heights.push(height);
        self.heights = List::first_of(heights);
    }
}

/// A row as a keeper holds it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Kept {
    pub path: Path,
    pub row: Row,
    /// The heights of its earlier writes, if there were any, with their chain worked out.
    pub past: Option<Box<(Past, Hash)>>,
}

impl Kept {
    pub fn new(row: Row, past: Past) -> Self {
        Self { path: Path::of(&row.key), row, past: past.chain().map(|chain| Box::new((past, chain))) }
    }

    pub fn past(&self) -> Past {
        self.past.as_ref().map(|past| past.0.clone()).unwrap_or_default()
    }

    pub fn bytes(&self) -> usize {
        self.row.bytes() + 3 + self.past.as_ref().map_or(0, |past| 8 * past.0.heights.len())
    }

    pub fn leaf(&self) -> Leaf {
        let past = self.past.as_ref().map(|past| past.1);
        Leaf { row: self.row.digest(), height: self.row.position.height, past }
    }

    /// Takes in a later write to the same key. One that it already has changes nothing, so runs can be replayed.
    pub fn overwrite(&mut self, row: &Row) {
        let height = self.row.position.height;
        if row.position.height > height {
            let (mut past, hash) = self.past.take().map(|past| (past.0, Some(past.1))).unwrap_or_default();
            past.push(height);
            self.past = chain(hash, height).map(|hash| Box::new((past, hash)));
            self.row = row.clone();
        }
    }
}
