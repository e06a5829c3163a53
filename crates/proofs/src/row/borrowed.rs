//! Rows that are used where they lie, and many rows in one buffer.
//!
//! A keeper passes over several rows for each one that is written, and holds a million for a while. Giving each
//! its own memory would cost more than hashing them.

use std::io::{self, Write};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::row::{Kept, Leaf, PastDigest, Path, Row};
use crate::trie::{Hashed, Hasher, Later, Prefix, Span, start_of};
use crate::{Hash, Key, Position, Value, Writer};

/// A [`Row`], with the same encoding. If it came from a disk, its key and value may be anything.
#[derive(Clone, Copy, Debug)]
pub struct BorrowedRow<'a> {
    pub key: &'a [u8],
    pub value: Option<&'a [u8]>,
    pub writer: Writer,
    pub position: Position,
}

/// What follows the key in a row's encoding.
pub(crate) struct Contents<'a>(pub BorrowedRow<'a>);

impl BorshSerialize for Contents<'_> {
    #[inline]
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0.value.map(|value| value.len() as u16).serialize(writer)?;
        writer.write_all(self.0.value.unwrap_or_default())?;
        (self.0.writer, self.0.position).serialize(writer)
    }
}

#[inline]
fn take<T: BorshDeserialize>(bytes: &mut &[u8]) -> T {
    T::deserialize(bytes).expect("it was packed here")
}

#[inline]
fn take_bytes<'a>(bytes: &mut &'a [u8], len: usize) -> &'a [u8] {
    bytes.split_off(..len).expect("it was packed here")
}

#[inline]
pub(crate) fn take_short<'a>(bytes: &mut &'a [u8]) -> &'a [u8] {
    let len = take_bytes(bytes, 1)[0];
    take_bytes(bytes, len.into())
}

#[inline]
fn pack_short(short: &[u8], bytes: &mut Vec<u8>) {
    bytes.push(short.len() as u8);
    bytes.extend_from_slice(short);
}

impl<'a> BorrowedRow<'a> {
    #[inline]
    pub(crate) fn pack(self, bytes: &mut Vec<u8>) {
        pack_short(self.key, bytes);
        Contents(self).serialize(bytes).expect("a vector takes any bytes");
    }

    /// `bytes` must start with what [`Self::pack`] wrote.
    #[inline]
    pub(crate) fn unpack(bytes: &mut &'a [u8]) -> Self {
        let key = take_short(bytes);
        let value = take::<Option<u16>>(bytes).map(|len| take_bytes(bytes, len.into()));
        Self { key, value, writer: take(bytes), position: take(bytes) }
    }

    /// The length of its encoding.
    pub fn bytes(self) -> usize {
        22 + self.key.len() + self.value.map_or(0, |value| 2 + value.len())
    }

    pub(crate) fn digest(self, hasher: &mut Hasher) -> Later {
        hasher.later(Hashed::Row, &[], &Contents(self))
    }

    pub fn to_row(self) -> Option<Row> {
        Some(Row {
            key: Key::new(str::from_utf8(self.key).ok()?).ok()?,
            value: self.value.map(|value| Value::new(value.to_vec())).transpose().ok()?,
            writer: self.writer,
            position: self.position,
        })
    }
}

/// A [`Kept`].
#[derive(Clone, Copy, Debug)]
pub struct Borrowed<'a> {
    pub path: &'a [u8],
    pub row: BorrowedRow<'a>,
    /// Its [`Past`](crate::row::Past), as a keeper stores that.
    pub past: &'a [u8],
}

impl Borrowed<'_> {
    pub(crate) fn past_digest(self) -> PastDigest {
        PastDigest::of_stored(self.past)
    }

    /// Its leaf, given its row's digest.
    pub(crate) fn leaf(self, row: Hash) -> Leaf {
        Leaf { row, height: self.row.position.height, past: self.past_digest() }
    }

    /// The hash of that leaf, which need not wait for the digest.
    pub(crate) fn leaf_hash(self, hasher: &mut Hasher) -> Later {
        let row = self.row.digest(hasher);
        hasher.later(
            Hashed::Leaf,
            &[row],
            &(self.row.position.height, self.past_digest(), Prefix::whole(self.path)),
        )
    }

    pub fn to_kept(self) -> Option<Kept> {
        Some(Kept { path: Path(self.path.to_vec()), row: self.row.to_row()?, past: self.past.to_vec() })
    }
}

#[derive(Clone, Debug, Default)]
pub struct Packed {
    bytes: Vec<u8>,
    offsets: Vec<usize>,
    /// The start of each row's path, side by side, so that a search seldom leaves the cache.
    starts: Vec<u64>,
}

impl Packed {
    pub fn with_capacity(rows: usize, bytes: usize) -> Self {
        Self {
            bytes: Vec::with_capacity(bytes),
            offsets: Vec::with_capacity(rows),
            starts: Vec::with_capacity(rows),
        }
    }

    pub fn push(&mut self, lent: Borrowed) {
        self.offsets.push(self.bytes.len());
        self.starts.push(start_of(lent.path));
        pack_short(lent.path, &mut self.bytes);
        lent.row.pack(&mut self.bytes);
        self.bytes.extend_from_slice(lent.past);
    }

    pub fn len(&self) -> usize {
        self.offsets.len()
    }

    pub fn is_empty(&self) -> bool {
        self.offsets.is_empty()
    }

    pub fn shrink_to_fit(&mut self) {
        self.bytes.shrink_to_fit();
        self.offsets.shrink_to_fit();
        self.starts.shrink_to_fit();
    }

    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Sorts as the row's path does, but faster.
    #[inline]
    pub fn order(&self, index: usize) -> (u64, &[u8]) {
        (self.starts[index], take_short(&mut &self.bytes[self.offsets[index]..]))
    }

    #[inline]
    pub fn get(&self, index: usize) -> Borrowed<'_> {
        let end = self.offsets.get(index + 1).copied().unwrap_or(self.bytes.len());
        let bytes = &mut &self.bytes[self.offsets[index]..end];
        Borrowed { path: take_short(bytes), row: BorrowedRow::unpack(bytes), past: bytes }
    }

    pub fn iter(&self) -> impl Iterator<Item = Borrowed<'_>> {
        (0..self.len()).map(|index| self.get(index))
    }

    /// The indexes of the rows in `span`. The rows must have been pushed in order.
    pub fn within(&self, span: Span) -> Range<usize> {
        let count_before = |path: &[u8], is_included: bool| {
            let start = start_of(path);
            let from = self.starts.partition_point(|other| *other < start);
            if self.starts.get(from) != Some(&start) {
                return from;
            }
            let tied = &self.offsets[from..][..self.starts[from..].partition_point(|other| *other == start)];
            let order = |offset: &usize| take_short(&mut &self.bytes[*offset..]).cmp(path);
            from + tied
                .partition_point(|offset| order(offset).is_lt() || is_included && order(offset).is_eq())
        };
        count_before(span.first, false)..count_before(span.last, true)
    }
}

impl FromIterator<Kept> for Packed {
    fn from_iter<T: IntoIterator<Item = Kept>>(rows: T) -> Self {
        let mut packed = Self::default();
        rows.into_iter().for_each(|kept| packed.push(kept.lend()));
        packed
    }
}
