//! Merkle trees over SHA-256, as RFC 9162 section 2.1 defines them.
//!
//! The log of block headers is one. So are the shard table and a block's pieces, which never grow.

use borsh::{BorshDeserialize, BorshSerialize};
use sha2::{Digest, Sha256};

use crate::codec::List;
use crate::{BadProof, Hash};

pub fn leaf_hash(data: &[u8]) -> Hash {
    Hash(Sha256::new().chain_update([0]).chain_update(data).finalize().into())
}

pub(crate) fn node_hash(left: &Hash, right: &Hash) -> Hash {
    Hash(Sha256::new().chain_update([1]).chain_update(left.0).chain_update(right.0).finalize().into())
}

/// The root over complete subtrees that are given left to right, each smaller than the last.
fn join(subtrees: impl DoubleEndedIterator<Item = Hash>) -> Option<Hash> {
    subtrees.rev().reduce(|right, left| node_hash(&left, &right))
}

/// The complete subtree of `1 << level` leaves that ends just before leaf `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Subtree {
    pub level: u32,
    pub end: u64,
}

/// The complete subtrees that cover leaves `start..end`, largest first.
fn cover(mut start: u64, end: u64) -> impl Iterator<Item = Subtree> {
    std::iter::from_fn(move || {
        let level = (end - start).checked_ilog2()?;
        start += 1 << level;
        Some(Subtree { level, end: start })
    })
}

/// A tree's right edge: enough to compute its root and to append to it.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Frontier {
    size: u64,
    subtrees: List<Hash, 64>,
}

impl Frontier {
    pub fn size(&self) -> u64 {
        self.size
    }

    /// A decoded frontier means nothing until this holds.
    pub fn is_well_formed(&self) -> bool {
        self.size < u64::MAX && self.subtrees.len() == self.size.count_ones() as usize
    }

    pub fn root(&self) -> Hash {
        join(self.subtrees.iter().copied()).unwrap_or_else(|| Hash(Sha256::digest([]).into()))
    }

    pub fn with(&self, leaf: Hash) -> Self {
        let merged = self.size.trailing_ones();
        let kept = self.subtrees.len().saturating_sub(merged as usize);
        let subtrees = self.subtrees[..kept].iter().copied().chain([self.completed_by(leaf, merged)]);
        Self { size: self.size.saturating_add(1), subtrees: List::first_of(subtrees) }
    }

    /// The size and root of the smallest tree that has leaf `index` and ends with one of this edge's subtrees.
    pub fn first_with(&self, index: u64) -> Option<(u64, Hash)> {
        let (count, last) = (1..).zip(cover(0, self.size)).find(|(_, subtree)| subtree.end > index)?;
        Some((last.end, join(self.subtrees.iter().take(count).copied())?))
    }

    fn completed_by(&self, leaf: Hash, level: u32) -> Hash {
        self.subtrees.iter().rev().take(level as usize).fold(leaf, |right, left| node_hash(left, &right))
    }

    /// The hash of `subtree`, if it is part of this edge or appending `leaf` would complete it.
    ///
    /// So whoever keeps each header beside the frontier before it can prove anything about the log.
    pub fn subtree(&self, leaf: Hash, subtree: Subtree) -> Option<Hash> {
        if subtree.end.checked_sub(1) == Some(self.size) {
            return Some(self.completed_by(leaf, subtree.level));
        }
        cover(0, self.size).zip(&self.subtrees).find(|(held, _)| *held == subtree).map(|(_, hash)| *hash)
    }
}

/// Walks from the root of a tree of `size` leaves towards `leaf`, until `arrived`, and collects the siblings
/// bottom up. Also returns the range where it stopped.
fn siblings(
    leaf: u64,
    size: u64,
    arrived: impl Fn(u64, u64) -> bool,
    hash: &mut impl FnMut(u64, u64) -> Option<Hash>,
) -> Option<(Vec<Hash>, u64, u64)> {
    let (mut start, mut end, mut path) = (0, size, Vec::new());
    while !arrived(start, end) {
        let middle = start + (1 << (end - start - 1).ilog2());
        if leaf < middle {
            path.push(hash(middle, end)?);
            end = middle;
        } else {
            path.push(hash(start, middle)?);
            start = middle;
        }
    }
    path.reverse();
    Some((path, start, end))
}

fn range_hash(start: u64, end: u64, find: &mut impl FnMut(Subtree) -> Option<Hash>) -> Option<Hash> {
    join(cover(start, end).map(find).collect::<Option<Vec<_>>>()?.into_iter())
}

/// Climbs from node `index`, in a level whose last node is `last`, telling `step` whether each sibling is on
/// the left. Fails unless the path ends exactly at the root.
fn climb(
    mut index: u64,
    mut last: u64,
    path: &[Hash],
    mut step: impl FnMut(&Hash, bool),
) -> Result<(), BadProof> {
    for sibling in path {
        BadProof::unless(last != 0, "the path is too long")?;
        if index == last {
            // On the right edge, a node with no sibling moves up unchanged.
            index >>= index.trailing_zeros();
            last = index;
        }
        step(sibling, index & 1 == 1);
        (index, last) = (index >> 1, last >> 1);
    }
    BadProof::unless(last == 0, "the path is too short")
}

/// Shows that a leaf is at a given place in a tree.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct InclusionProof(pub List<Hash, 64>);

impl InclusionProof {
    /// Returns nothing if there is no such leaf, or `find` lacks a subtree.
    pub fn prove(index: u64, size: u64, mut find: impl FnMut(Subtree) -> Option<Hash>) -> Option<Self> {
        if index >= size {
            return None;
        }
        let mut hash = |start, end| range_hash(start, end, &mut find);
        let (path, ..) = siblings(index, size, |start, end| end - start == 1, &mut hash)?;
        Some(Self(List::first_of(path)))
    }

    /// The root of the tree that this path would put `leaf` in.
    pub fn root(&self, leaf: Hash, index: u64, size: u64) -> Result<Hash, BadProof> {
        BadProof::unless(index < size, "the leaf lies outside the tree")?;
        let mut hash = leaf;
        climb(index, size - 1, &self.0, |sibling, on_left| {
            hash = if on_left { node_hash(sibling, &hash) } else { node_hash(&hash, sibling) };
        })?;
        Ok(hash)
    }

    pub fn check(&self, leaf: Hash, index: u64, size: u64, root: Hash) -> Result<(), BadProof> {
        BadProof::unless(self.root(leaf, index, size)? == root, "the leaf is not under that root")
    }
}

/// Shows that a larger tree only appends to a smaller one.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ConsistencyProof(pub List<Hash, 65>);

impl ConsistencyProof {
    /// Returns nothing unless `0 < old_size <= new_size` and `find` has every subtree that is needed.
    pub fn prove(
        old_size: u64,
        new_size: u64,
        mut find: impl FnMut(Subtree) -> Option<Hash>,
    ) -> Option<Self> {
        if old_size == 0 || old_size > new_size {
            return None;
        }
        let mut hash = |start, end| range_hash(start, end, &mut find);
        let (path, start, end) = siblings(old_size - 1, new_size, |_, end| end == old_size, &mut hash)?;
        // If the walk stopped at the whole old tree, the verifier has that hash already.
        let first = if start == 0 { None } else { Some(hash(start, end)?) };
        Some(Self(List::first_of(first.into_iter().chain(path))))
    }

    /// Each tree is given as its size and its root.
    pub fn check(&self, old: (u64, Hash), new: (u64, Hash)) -> Result<(), BadProof> {
        let ((old_size, old_root), (new_size, new_root)) = (old, new);
        BadProof::unless(0 < old_size && old_size <= new_size, "the log would have shrunk")?;
        if old_size == new_size {
            return BadProof::unless(
                self.0.is_empty() && old_root == new_root,
                "two logs of one size differ",
            );
        }
        let (first, path) = if old_size.is_power_of_two() {
            (&old_root, &self.0[..])
        } else {
            self.0.split_first().ok_or(BadProof("the path is empty"))?
        };
        let (mut old, mut new) = (*first, *first);
        let shift = old_size.trailing_zeros();
        climb((old_size - 1) >> shift, (new_size - 1) >> shift, path, |sibling, on_left| {
            if on_left {
                (old, new) = (node_hash(sibling, &old), node_hash(sibling, &new));
            } else {
                new = node_hash(&new, sibling);
            }
        })?;
        BadProof::unless(old == old_root && new == new_root, "the new log does not extend the old one")
    }
}

/// A whole tree in memory.
#[derive(Clone, Debug)]
pub struct Tree {
    levels: Vec<Vec<Hash>>,
}

impl Tree {
    pub fn new(leaves: Vec<Hash>) -> Self {
        let above = |level: &Vec<Hash>| {
            (level.len() > 1)
                .then(|| level.chunks_exact(2).map(|pair| node_hash(&pair[0], &pair[1])).collect())
        };
        Self { levels: std::iter::successors(Some(leaves), above).collect() }
    }

    pub fn leaves(&self) -> &[Hash] {
        &self.levels[0]
    }

    pub fn subtree(&self, Subtree { level, end }: Subtree) -> Option<Hash> {
        self.levels.get(level as usize)?.get((end >> level).checked_sub(1)? as usize).copied()
    }

    pub fn root(&self) -> Hash {
        range_hash(0, self.leaves().len() as u64, &mut |subtree| self.subtree(subtree))
            .unwrap_or_else(|| Frontier::default().root())
    }

    pub fn prove(&self, index: usize) -> Option<InclusionProof> {
        InclusionProof::prove(index as u64, self.leaves().len() as u64, |subtree| self.subtree(subtree))
    }
}
