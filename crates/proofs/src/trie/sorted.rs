//! A whole trie in a few flat vectors, built once.

use std::ops::Range;

use borsh::BorshSerialize;

use super::{Builder, EMPTY, Hasher, Later, PartialTree, Prefix, Prover, Span};
use crate::Hash;

#[derive(Clone, Debug)]
struct Branch {
    bits: u16,
    sides: [u32; 2],
    /// The first leaf below, whose path spells the prefix.
    leaf: u32,
    /// The start of that path. Most prefixes end within it, which saves a read two cache misses a level.
    start: [u8; 6],
}

#[derive(Clone, Debug)]
pub struct Sorted<Leaf = Hash> {
    paths: Vec<u8>,
    leaves: Vec<(Range<u32>, Leaf)>,
    branches: Vec<Branch>,
    /// The leaves' and then the branches', so the top's is last. A node is known by its index here.
    hashes: Vec<Hash>,
    root: Hash,
}

impl<Leaf: BorshSerialize> Sorted<Leaf> {
    /// The paths must ascend, none may be a prefix of another, and none may pass `PATH_BYTES_MAX`.
    pub fn new(sorted: impl IntoIterator<Item = (impl AsRef<[u8]>, Leaf)>) -> Self {
        let sorted = sorted.into_iter();
        let mut paths = Vec::with_capacity(40 * sorted.size_hint().0);
        let store = |(path, leaf): (_, Leaf)| {
            let start = paths.len() as u32;
            paths.extend_from_slice(AsRef::<[u8]>::as_ref(&path));
            (start..paths.len() as u32, leaf)
        };
        let leaves: Vec<_> = sorted.map(store).collect();
        paths.shrink_to_fit();
        let mut trie = Self { paths, leaves, branches: Vec::new(), hashes: Vec::new(), root: EMPTY };

        let mut hasher = Hasher::with_capacity(2 * trie.len());
        let leaves = trie.leaves.iter().map(|(range, leaf)| hasher.leaf(trie.path(range), leaf));
        let leaves: Vec<_> = leaves.collect();
        let (mut builder, mut branches) = (Builder::default(), Vec::with_capacity(trie.len()));
        let mut join = |prefix: Prefix, (left, leaf): (Later, u32), (right, _): (Later, u32)| {
            let start = std::array::from_fn(|index| prefix.bytes.get(index).copied().unwrap_or(0));
            branches.push(Branch {
                bits: prefix.bits as u16,
                sides: [left.number, right.number],
                leaf,
                start,
            });
            (hasher.branch(prefix, left, right), leaf)
        };
        for (index, hash) in leaves.into_iter().enumerate() {
            let path = trie.leaf(index).0;
            debug_assert!(index == 0 || trie.leaf(index - 1).0 < path, "paths ascend");
            builder.push(Prefix::whole(path), (hash, hash.number), &mut join);
        }
        builder.finish(join);
        (trie.branches, trie.hashes) = (branches, hasher.finish());
        trie.root = trie.hashes.last().copied().unwrap_or(EMPTY);
        trie
    }

    pub fn root(&self) -> Hash {
        self.root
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

    fn prefix<'a>(&'a self, Branch { bits, leaf, start, .. }: &'a Branch) -> Prefix<'a> {
        let bits = usize::from(*bits);
        Prefix { bytes: if bits <= start.len() * 8 { start } else { self.leaf(*leaf as usize).0 }, bits }
    }

    /// How many leaves sort before `path`. This goes down the branches that a proof of `path` will need anyway, where
    /// a binary search would miss the cache twice at each step.
    fn count_before(&self, path: &[u8]) -> usize {
        let branch = |node: usize| node.checked_sub(self.len()).map(|index| &self.branches[index]);
        let first_leaf = |node: usize| branch(node).map_or(node, |branch| branch.leaf as usize);
        let (Some(mut node), mut later) = (self.hashes.len().checked_sub(1), None) else { return 0 };
        // All that is before `node` sorts before the path, and `later` is the subtree that follows `node`.
        loop {
            let Some(branch) = branch(node) else {
                return node + usize::from(self.leaf(node).0 < path);
            };
            let [left, right] = branch.sides.map(|side| side as usize);
            match self.prefix(branch).side_of(path) {
                ..0 => return first_leaf(node),
                0 => (node, later) = (left, Some(right)),
                1 => node = right,
                _ => return later.map_or(self.len(), first_leaf),
            }
        }
    }

    /// The indexes of the leaves in `span`.
    pub fn find(&self, span: Span) -> Range<usize> {
        let start = self.count_before(span.first);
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
        if spans.is_empty() && !self.is_empty() {
            return PartialTree::hidden(&self.root);
        }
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
        if spans.is_empty() && !self.is_empty() {
            prover.hidden(&self.root);
            return;
        }
        let mut stack = smallvec::SmallVec::<[_; 16]>::new();
        stack.extend(self.hashes.len().checked_sub(1).map(|top| (top, known, spans)));
        while let Some((node, known, spans)) = stack.pop() {
            if spans.is_empty() {
                prover.hidden(&self.hashes[node]);
            } else if let Some(index) = node.checked_sub(self.len()) {
                let (prefix, sides) = (self.prefix(&self.branches[index]), self.branches[index].sides);
                prover.branch(known, prefix);
                let spans = prefix.sides(spans);
                stack.extend([1, 0].map(|side| (sides[side] as usize, prefix.bits + 1, spans[side])));
            } else {
                let (path, leaf) = self.leaf(node);
                prover.leaf(known, path, leaf);
                shown(node);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_span_has_the_leaves_that_a_scan_would_find() {
        // Few values and a long shared middle, so that bounds leave the trie at every depth.
        let path = |number: u32| {
            let [a, b, c, ..] = Hash::of("path", &number).0.map(|byte| byte & 0xc5);
            [&[a & 0xc1][..], &[7; 9], &[b, c, 0]].concat()
        };
        for count in [0, 1, 2, 40, 400] {
            let paths = Vec::from_iter(std::collections::BTreeSet::from_iter((0..count).map(path)));
            let trie = Sorted::new(paths.iter().map(|path| (path, Hash::ZERO)));
            for number in 0..2000 {
                let (first, last) = (path(number % 500), path(number / 3));
                let span = Span { first: &first[..number as usize % 14], last: &last };
                let start = paths.iter().filter(|path| &path[..] < span.first).count();
                let end = paths.iter().filter(|path| &path[..] <= span.last).count();
                assert_eq!(trie.find(span), start..end.max(start));
            }
        }
    }
}
