//! A binary, path-compressed Merkle trie over byte paths, none of which is a prefix of another.
//!
//! A set of leaves has exactly one root. A branch's hash covers its whole prefix, so a subtree keeps its hash
//! whatever is inserted around it, and paths that start alike form one ordered subtree. Leaves are never removed.

mod abridged;
mod hasher;
mod opened;
mod partial;
mod prefix;
mod sorted;

pub(crate) use abridged::Node;
pub(crate) use hasher::{Hashed, Hasher, Later};
pub(crate) use opened::Opened;
pub(crate) use partial::Prover;
pub use partial::{Checked, PartialTree};
pub use prefix::{PATH_BYTES_MAX, Span, start_of};
pub(crate) use prefix::{Prefix, Trail};
pub use sorted::Sorted;

use crate::Hash;

/// The root of a trie with no leaves.
pub const EMPTY: Hash = Hash::ZERO;

/// Joins leaves and whole subtrees, given in order, into the one trie that holds them.
pub(crate) struct Builder<Node> {
    /// Each branch that still lacks its right side: how long its prefix is, and its left side.
    open: Vec<(usize, Node)>,
    last: Option<Node>,
    trail: Trail,
}

impl<Node> Default for Builder<Node> {
    fn default() -> Self {
        Self { open: Vec::with_capacity(16), last: None, trail: Trail::default() }
    }
}

impl<Node> Builder<Node> {
    /// Closes every open branch whose prefix has at least `bits` bits.
    fn close(&mut self, bits: usize, mut join: impl FnMut(Prefix, Node, Node) -> Node) -> Option<Node> {
        let mut right = self.last.take()?;
        while let Some((at, left)) = self.open.pop_if(|(at, _)| *at >= bits) {
            right = join(self.trail.prefix().first(at), left, right);
        }
        Some(right)
    }

    pub(crate) fn push(&mut self, prefix: Prefix, node: Node, join: impl FnMut(Prefix, Node, Node) -> Node) {
        let shared = self.trail.prefix().shared_bits(prefix);
        if let Some(left) = self.close(shared, join) {
            self.open.push((shared, left));
        }
        self.trail.set(prefix);
        self.last = Some(node);
    }

    pub(crate) fn finish(mut self, join: impl FnMut(Prefix, Node, Node) -> Node) -> Option<Node> {
        self.close(0, join)
    }

    /// The nodes that are yet to be joined.
    pub(crate) fn loose(&mut self) -> impl Iterator<Item = &mut Node> {
        self.open.iter_mut().map(|(_, left)| left).chain(&mut self.last)
    }
}

/// A builder that keeps nothing but the root.
impl Builder<Later> {
    pub(crate) fn add(&mut self, hasher: &mut Hasher, prefix: Prefix, hash: Later) {
        self.push(prefix, hash, |prefix, left, right| hasher.branch(prefix, left, right));
    }

    pub(crate) fn root(self, hasher: &mut Hasher) -> Hash {
        let top = self.finish(|prefix, left, right| hasher.branch(prefix, left, right));
        top.map_or(EMPTY, |top| hasher.get(top))
    }
}
