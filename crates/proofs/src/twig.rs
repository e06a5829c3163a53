//! The lowest branches of a shard's tree, packed.
//!
//! Nine branches in ten lie just above the pages. A twig holds a few pages' hashes and the prefixes between them, in a
//! third of the memory. The few hashes in between are worked out again when they are wanted.

use crate::Hash;
use crate::trie::{Hasher, Later, Prefix};

pub const PAGES_MAX: usize = 16;
const PAGE_BYTES: usize = size_of::<Hash>();

/// Either a page's hash alone, or a branch: its prefix's bits, its left side's length, its prefix, and both sides.
#[derive(Clone, Copy)]
pub struct Twig<'a>(pub &'a [u8]);

impl<'a> Twig<'a> {
    /// Adds a branch to `bytes`. `side` adds its left side (0) and then its right (1).
    pub fn write(bytes: &mut Vec<u8>, prefix: Prefix, mut side: impl FnMut(&mut Vec<u8>, usize)) {
        let start = bytes.len();
        bytes.extend_from_slice(&(prefix.bits as u32).to_le_bytes());
        bytes.extend_from_slice(prefix.used_bytes());
        let left = bytes.len();
        side(bytes, 0);
        let left_len = (bytes.len() - left) as u16;
        bytes[start + 2..start + 4].copy_from_slice(&left_len.to_le_bytes());
        side(bytes, 1);
    }

    /// Its top branch, unless it is a page.
    #[inline]
    pub fn branch(self) -> Option<(Prefix<'a>, [Self; 2])> {
        let (&[a, b, c, d], rest) = self.0.split_first_chunk().filter(|_| self.0.len() > PAGE_BYTES)?;
        let bits = usize::from(u16::from_le_bytes([a, b]));
        let (bytes, sides) = rest.split_at(bits.div_ceil(8));
        let (left, right) = sides.split_at(u16::from_le_bytes([c, d]).into());
        Some((Prefix { bytes, bits }, [Self(left), Self(right)]))
    }

    pub fn page(self) -> Option<Hash> {
        self.0.try_into().ok().map(Hash)
    }

    /// Its hash, and how many pages it has.
    pub fn hash(self, hasher: &mut Hasher) -> (Later, usize) {
        let Some((prefix, sides)) = self.branch() else {
            return (hasher.known(self.page().expect("it is no branch")), 1);
        };
        let [left, right] = sides.map(|side| side.hash(hasher));
        (hasher.branch(prefix, left.0, right.0), left.1 + right.1)
    }
}
