//! Places in a trie: the bits that lead to a node, and the spans of paths that a proof speaks for.

use std::cmp::Ordering;
use std::io::{self, Write};

use borsh::BorshSerialize;

/// This bounds a trie's depth, and so every walk and stack here.
pub const PATH_BYTES_MAX: usize = 232;

fn byte_at(bytes: &[u8], index: usize) -> u8 {
    bytes.get(index).copied().unwrap_or(0)
}

/// A path's first bytes, as a number that sorts as they do.
#[inline]
pub fn start_of(path: &[u8]) -> u64 {
    let short =
        || (0..).zip(path).fold(0, |start, (index, byte)| start | u64::from(*byte) << (56 - 8 * index));
    path.first_chunk().map_or_else(short, |start| u64::from_be_bytes(*start))
}

/// Keeps the first `bits % 8` bits of a byte.
fn mask(bits: usize) -> u8 {
    !(0xff >> (bits % 8))
}

/// The first `bits` bits of `bytes`. Whatever follows them means nothing.
#[derive(Clone, Copy)]
pub(crate) struct Prefix<'a> {
    pub bytes: &'a [u8],
    pub bits: usize,
}

impl<'a> Prefix<'a> {
    pub fn whole(path: &'a [u8]) -> Self {
        Self { bytes: path, bits: path.len() * 8 }
    }

    pub fn first(self, bits: usize) -> Self {
        Self { bits, ..self }
    }

    pub fn used_bytes(self) -> &'a [u8] {
        &self.bytes[..self.bits.div_ceil(8)]
    }

    #[inline]
    pub fn shared_bits(self, other: Prefix) -> usize {
        let bits = self.bits.min(other.bits);
        let (ours, theirs) = (self.first(bits).used_bytes(), other.first(bits).used_bytes());
        let ((our_words, our_rest), (their_words, their_rest)) = (ours.as_chunks(), theirs.as_chunks());
        let mut shared = 0;
        for (ours, theirs) in our_words.iter().zip(their_words) {
            let differing = u64::from_be_bytes(*ours) ^ u64::from_be_bytes(*theirs);
            if differing != 0 {
                return bits.min(shared + differing.leading_zeros() as usize);
            }
            shared += 64;
        }
        bits.min(shared + (start_of(our_rest) ^ start_of(their_rest)).leading_zeros() as usize)
    }

    /// Whether all that starts with this prefix sorts before `path` or after it. `Equal` if `path` starts with it.
    #[inline]
    pub fn compare(self, path: &[u8]) -> Ordering {
        let whole = self.bits / 8;
        // Paths in one folder share 32 bytes.
        let words = self.bytes[..whole].as_chunks::<8>().0.iter().zip(path.as_chunks::<8>().0);
        let same = 8 * words.take_while(|(ours, theirs)| ours == theirs).count();
        let differs = (same..whole).find(|&index| self.bytes[index] != byte_at(path, index));
        let (index, mask) = differs.map_or((whole, mask(self.bits)), |index| (index, 0xff));
        (byte_at(self.bytes, index) & mask).cmp(&(byte_at(path, index) & mask))
    }

    /// Where `path` lies as to the branch with this prefix: before it (-1), on its left (0) or right (1), or after it (2).
    #[inline]
    pub fn side_of(self, path: &[u8]) -> i32 {
        match self.compare(path) {
            Ordering::Greater => -1,
            Ordering::Equal => i32::from(byte_at(path, self.bits / 8) >> (7 - self.bits % 8) & 1),
            Ordering::Less => 2,
        }
    }

    /// Those of `spans`, which are in order and apart, that reach into each side of the branch with this prefix.
    #[inline]
    pub fn sides<'s, 'p>(self, spans: &'s [Span<'p>]) -> [&'s [Span<'p>]; 2] {
        let side_of = |path| self.side_of(path);
        if let [span] = spans {
            let reach = side_of(span.first)..=side_of(span.last);
            return [0, 1].map(|side| if reach.contains(&side) { spans } else { &[] });
        }
        [0, 1].map(|side| {
            let rest = &spans[spans.partition_point(|span| side_of(span.last) < side)..];
            &rest[..rest.partition_point(|span| side_of(span.first) <= side)]
        })
    }
}

impl BorshSerialize for Prefix<'_> {
    #[inline]
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let [low, high] = (self.bits as u16).to_le_bytes();
        writer.write_all(&[low, high, byte_at(self.bytes, self.bits / 8) & mask(self.bits)])?;
        writer.write_all(&self.bytes[..self.bits / 8])
    }
}

/// A prefix that owns its bytes, for a walk to move about.
#[derive(Clone)]
pub(crate) struct Trail {
    bytes: [u8; PATH_BYTES_MAX + 1],
    bits: usize,
}

impl Default for Trail {
    fn default() -> Self {
        Self { bytes: [0; PATH_BYTES_MAX + 1], bits: 0 }
    }
}

impl Trail {
    pub fn prefix(&self) -> Prefix<'_> {
        Prefix { bytes: &self.bytes, bits: self.bits }
    }

    pub fn set(&mut self, prefix: Prefix) {
        let bytes = prefix.used_bytes();
        self.bytes[..bytes.len()].copy_from_slice(bytes);
        self.bits = prefix.bits;
    }

    /// Grows to `bits`. `bytes` starts with the byte that holds the next bit; the bits before that one stay.
    pub fn extend(&mut self, bits: usize, bytes: &[u8]) {
        let (index, mask) = (self.bits / 8, mask(self.bits));
        let kept = self.bytes[index] & mask;
        self.bytes[index..index + bytes.len()].copy_from_slice(bytes);
        self.bytes[index] = kept | self.bytes[index] & !mask;
        self.bits = bits;
    }

    /// Goes back to the branch after `bits` bits, and takes its left side (0) or its right (1).
    pub fn turn(&mut self, bits: usize, side: u8) {
        self.bytes[bits / 8] = self.bytes[bits / 8] & mask(bits) | side << (7 - bits % 8);
        self.bits = bits + 1;
    }

    /// Calls `with` on the span from the first path that starts with this prefix to the last that starts with `end`.
    pub fn span_to<T>(&self, end: &Self, with: impl FnOnce(Span) -> T) -> T {
        let (mut first, mut last) = (self.clone(), end.clone());
        first.extend(self.bits, &[0]);
        last.extend(end.bits, &[0xff; PATH_BYTES_MAX + 1][end.bits / 8..]);
        with(Span { first: first.prefix().used_bytes(), last: &last.bytes })
    }
}

/// The paths from `first` to `last`, both included.
#[derive(Clone, Copy, Debug)]
pub struct Span<'a> {
    pub first: &'a [u8],
    pub last: &'a [u8],
}

impl<'a> Span<'a> {
    pub const ALL: Self = Self { first: &[], last: &[0xff; PATH_BYTES_MAX] };

    pub fn only(path: &'a [u8]) -> Self {
        Self { first: path, last: path }
    }
}
