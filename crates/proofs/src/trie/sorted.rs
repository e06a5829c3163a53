//! A whole trie in a few flat vectors, built once.

use std::ops::Range;

use borsh::BorshSerialize;

use super::{Builder, EMPTY, PartialTree, Prefix, Prover, Span, branch_hash, leaf_hash};
use crate::Hash;

#[derive(Clone, Copy, Debug)]
struct Node {
    hash: Hash,
    /// A leaf's index, or the number of leaves plus a branch's index.
    index: u32,
}

#[derive(Clone, Debug)]
struct Branch {
    bits: u16,
    sides: [Node; 2],
    /// Any leaf below, whose path spells the prefix.
    leaf: u32,
    /// The start of that path. Most prefixes end within it, which saves a read two cache misses a level.
    start: [u8; 6],
}

#[derive(Clone, Debug)]
pub struct Sorted<Leaf = Hash> {
    paths: Vec<u8>,
    leaves: Vec<(Range<u32>, Leaf)>,
    branches: Vec<Branch>,
    top: Option<Node>,
}

impl<Leaf: BorshSerialize> Sorted<Leaf> {
    /// The paths must ascend, none may be a prefix of another, and none may pass `PATH_BYTES_MAX`.
    pub fn new(sorted: impl IntoIterator<Item = (impl AsRef<[u8]>, Leaf)>) -> Self {
        let mut paths = Vec::new();
        let store = |(path, leaf): (_, Leaf)| {
            let start = paths.len() as u32;
            paths.extend_from_slice(AsRef::<[u8]>::as_ref(&path));
            (start..paths.len() as u32, leaf)
        };
        let leaves: Vec<_> = sorted.into_iter().map(store).collect();
        paths.shrink_to_fit();
        let mut trie = Self { paths, leaves, branches: Vec::new(), top: None };

        let mut branches = Vec::with_capacity(trie.len().saturating_sub(1));
        let mut builder =
            Builder::new(|prefix: Prefix, (left, leaf): (Node, u32), (right, _): (Node, u32)| {
                let index = (trie.len() + branches.len()) as u32;
                let start = std::array::from_fn(|index| prefix.bytes.get(index).copied().unwrap_or(0));
                branches.push(Branch { bits: prefix.bits as u16, sides: [left, right], leaf, start });
                (Node { hash: branch_hash(prefix, &left.hash, &right.hash), index }, leaf)
            });
        for index in 0..trie.len() as u32 {
            let (path, leaf) = trie.leaf(index as usize);
            debug_assert!(index == 0 || trie.leaf(index as usize - 1).0 < path, "paths ascend");
            builder.push(Prefix::whole(path), (Node { hash: leaf_hash(path, leaf), index }, index));
        }
        trie.top = builder.finish().map(|(top, _)| top);
        trie.branches = branches;
        trie
    }

    pub fn root(&self) -> Hash {
        self.top.map_or(EMPTY, |top| top.hash)
    }

    pub fn len(&self) -> usize {
        self.leaves.len()
    }

    pub fn is_empty(&self) -> bool {
        self.leaves.is_empty()
    }

    fn path(&self, range: &Range<u32>) -> &[u8] {
        &self.paths[range.start as usize..range.end as usize]
    }

    pub fn leaf(&self, index: usize) -> (&[u8], &Leaf) {
        let (range, leaf) = &self.leaves[index];
        (self.path(range), leaf)
    }

    /// The indexes of the leaves in `span`.
    pub fn find(&self, span: Span) -> Range<usize> {
        let start = self.leaves.partition_point(|(range, _)| self.path(range) < span.first);
        let within = |(range, _): &(Range<u32>, Leaf)| self.path(range) <= span.last;
        match self.leaves.get(start) {
            Some(leaf) if within(leaf) => start..start + self.leaves[start..].partition_point(within),
            _ => start..start,
        }
    }

    /// Shows what is at each of `paths`, which may come in any order, or that nothing is.
    pub fn prove(&self, paths: &[impl AsRef<[u8]>]) -> PartialTree<Leaf> {
        let mut spans: Vec<_> = paths.iter().map(|path| Span::only(path.as_ref())).collect();
        spans.sort_unstable_by_key(|span| span.first);
        self.prove_spans(&spans)
    }

    /// Shows every leaf in `spans`, which must be in order and apart.
    pub fn prove_spans(&self, spans: &[Span]) -> PartialTree<Leaf> {
        self.prove_with(spans, |_| ())
    }

    /// Also gives `shown` the index of each leaf in the proof, in order. Not all need lie in `spans`.
    pub(crate) fn prove_with(&self, spans: &[Span], shown: impl FnMut(usize)) -> PartialTree<Leaf> {
        let mut prover = Prover::default();
        self.show(0, spans, &mut prover, shown);
        prover.finish()
    }

    /// Writes this trie as a subtree, of whose paths the reader already has `known` bits.
    pub(crate) fn show(
        &self,
        known: usize,
        spans: &[Span],
        prover: &mut Prover,
        mut shown: impl FnMut(usize),
    ) {
        let mut stack = Vec::with_capacity(16);
        stack.extend(self.top.map(|top| (top, known, spans)));
        while let Some((node, known, spans)) = stack.pop() {
            if spans.is_empty() {
                prover.hidden(&node.hash);
            } else if let Some(index) = (node.index as usize).checked_sub(self.len()) {
                let Branch { bits, sides, leaf, start } = &self.branches[index];
                let bits = usize::from(*bits);
                let bytes = if bits <= start.len() * 8 { start } else { self.leaf(*leaf as usize).0 };
                let prefix = Prefix { bytes, bits };
                prover.branch(known, prefix);
                let spans = prefix.sides(spans);
                stack.extend([1, 0].map(|side| (sides[side], prefix.bits + 1, spans[side])));
            } else {
                let (path, leaf) = self.leaf(node.index as usize);
                prover.leaf(known, path, leaf);
                shown(node.index as usize);
            }
        }
    }
}
