//! A binary, path-compressed Merkle trie over byte paths, none of which is a prefix of another.
//!
//! A set of leaves has exactly one root. A branch's hash covers its whole prefix, so a subtree keeps its hash
//! whatever is inserted around it, and paths that start alike form one ordered subtree. Leaves are never removed.

mod partial;
mod prefix;
mod sorted;

use borsh::BorshSerialize;
use sha2::{Digest, Sha256};

pub(crate) use partial::Prover;
pub use partial::{Checked, PartialTree};
pub use prefix::{PATH_BYTES_MAX, Span};
pub(crate) use prefix::{Prefix, Trail};
pub use sorted::Sorted;

use crate::Hash;

/// The root of a trie with no leaves.
pub const EMPTY: Hash = Hash::ZERO;

/// The first byte of whatever is hashed here. The log has 0 and 1.
#[derive(Clone, Copy)]
pub(crate) enum Hashed {
    Leaf = 2,
    Branch,
    Row,
    Past,
}

impl Hashed {
    pub(crate) fn hash(self, value: &impl BorshSerialize) -> Hash {
        struct Sink(Sha256);

        impl std::io::Write for Sink {
            #[inline]
            fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
                self.0.update(bytes);
                Ok(bytes.len())
            }

            fn flush(&mut self) -> std::io::Result<()> {
                Ok(())
            }
        }

        let mut sink = Sink(Sha256::new().chain_update([self as u8]));
        value.serialize(&mut sink).expect("a hasher takes any bytes");
        Hash(sink.0.finalize().into())
    }
}

pub(crate) fn leaf_hash(path: &[u8], leaf: &impl BorshSerialize) -> Hash {
    Hashed::Leaf.hash(&(leaf, Prefix::whole(path)))
}

pub(crate) fn branch_hash(prefix: Prefix, left: &Hash, right: &Hash) -> Hash {
    Hashed::Branch.hash(&(left, right, prefix))
}

/// Joins leaves and whole subtrees, given in order, into the one trie that holds them.
pub(crate) struct Builder<Node, Join> {
    join: Join,
    /// Each branch that still lacks its right side: how long its prefix is, and its left side.
    open: Vec<(usize, Node)>,
    last: Option<Node>,
    trail: Trail,
}

impl<Node, Join: FnMut(Prefix, Node, Node) -> Node> Builder<Node, Join> {
    pub(crate) fn new(join: Join) -> Self {
        Self { join, open: Vec::new(), last: None, trail: Trail::default() }
    }

    /// Closes every open branch whose prefix has at least `bits` bits.
    fn close(&mut self, bits: usize) -> Option<Node> {
        let mut right = self.last.take()?;
        while let Some((at, left)) = self.open.pop_if(|(at, _)| *at >= bits) {
            right = (self.join)(self.trail.prefix().first(at), left, right);
        }
        Some(right)
    }

    pub(crate) fn push(&mut self, prefix: Prefix, node: Node) {
        let shared = self.trail.prefix().shared_bits(prefix);
        if let Some(left) = self.close(shared) {
            self.open.push((shared, left));
        }
        self.trail.set(prefix);
        self.last = Some(node);
    }

    pub(crate) fn finish(mut self) -> Option<Node> {
        self.close(0)
    }
}

/// A builder that keeps nothing but the root.
pub(crate) fn root_builder() -> Builder<Hash, impl FnMut(Prefix, Hash, Hash) -> Hash> {
    Builder::new(|prefix: Prefix, left, right| branch_hash(prefix, &left, &right))
}
