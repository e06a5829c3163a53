//! A trie with some subtrees replaced by their hashes.
//!
//! It speaks for every path that does not lead into a hidden subtree: what is there, or that nothing is. So this
//! one type proves presence, absence, a complete range, a chunk and a fold.
//!
//! The nodes are written top down and left to right, each with only the bits that its parent has not given.

use std::cmp::Ordering;
use std::io::{self, Read, Write};
use std::marker::PhantomData;

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;

use super::{EMPTY, Hasher, Later, PATH_BYTES_MAX, Prefix, Span, Trail};
use crate::{BadProof, Hash};

// A node's first byte. Anything less is a branch, and counts the bits that its prefix adds.
pub(super) const LONG_BRANCH: u8 = 253;
pub(super) const LEAF: u8 = 254;
pub(super) const HIDDEN: u8 = 255;

/// Most runs in a read are hidden whole, and those take no memory of their own.
const HIDDEN_BYTES: usize = 1 + size_of::<Hash>();

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PartialTree<Leaf = Hash> {
    nodes: SmallVec<[u8; HIDDEN_BYTES.next_multiple_of(4)]>,
    leaf: PhantomData<Leaf>,
}

impl<Leaf> PartialTree<Leaf> {
    pub(crate) fn of(nodes: &[u8]) -> Self {
        Self { nodes: SmallVec::from_slice(nodes), leaf: PhantomData }
    }

    pub(crate) fn nodes(&self) -> &[u8] {
        &self.nodes
    }

    /// Shows nothing but its `root`.
    pub(crate) fn hidden(root: &Hash) -> Self {
        let mut nodes = [HIDDEN; HIDDEN_BYTES];
        nodes[1..].copy_from_slice(&root.0);
        Self::of(&nodes)
    }

    /// Its root, if it shows nothing else.
    pub(crate) fn hidden_root(&self) -> Option<Hash> {
        self.nodes.strip_prefix(&[HIDDEN])?.try_into().ok().map(Hash)
    }
}

impl<Leaf> BorshSerialize for PartialTree<Leaf> {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.nodes[..].serialize(writer)
    }
}

impl<Leaf> BorshDeserialize for PartialTree<Leaf> {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (len, mut room) = (u32::deserialize_reader(reader)?, [0; HIDDEN_BYTES]);
        if let Some(nodes) = room.get_mut(..len as usize) {
            return reader.read_exact(nodes).map(|()| Self::of(nodes));
        }
        let nodes = Vec::<u8>::deserialize_reader(&mut len.to_le_bytes().chain(reader))?;
        Ok(Self { nodes: nodes.into(), leaf: PhantomData })
    }
}

pub(crate) struct Prover(pub(super) Vec<u8>);

impl Default for Prover {
    /// Has room for one path through a run.
    fn default() -> Self {
        Self(Vec::with_capacity(512))
    }
}

impl Prover {
    /// Returns where the hash is, for [`Self::fill`].
    pub fn hidden(&mut self, hash: &Hash) -> usize {
        self.0.push(HIDDEN);
        self.0.extend_from_slice(&hash.0);
        self.0.len() - hash.0.len()
    }

    pub fn fill(&mut self, place: usize, hash: &Hash) {
        self.0[place..][..hash.0.len()].copy_from_slice(&hash.0);
    }

    fn bits_after(&mut self, known: usize, prefix: Prefix) {
        if prefix.bits > known {
            self.0.extend_from_slice(&prefix.used_bytes()[known / 8..]);
        }
    }

    /// Its left side and then its right must follow.
    pub fn branch(&mut self, known: usize, prefix: Prefix) {
        match (prefix.bits - known).to_le_bytes() {
            [added @ ..LONG_BRANCH, 0, ..] => self.0.push(added),
            [low, high, ..] => self.0.extend([LONG_BRANCH, low, high]),
        }
        self.bits_after(known, prefix);
    }

    pub fn leaf(&mut self, known: usize, path: &[u8], leaf: &impl BorshSerialize) {
        self.0.extend([LEAF, path.len() as u8]);
        self.bits_after(known, Prefix::whole(path));
        leaf.serialize(&mut self.0).expect("a vector takes any bytes");
    }

    pub fn finish<Leaf>(self) -> PartialTree<Leaf> {
        PartialTree { nodes: self.0.into(), leaf: PhantomData }
    }
}

pub(super) struct Reader<'a>(pub &'a [u8]);

impl Reader<'_> {
    pub fn take<T: BorshDeserialize>(&mut self) -> Result<T, BadProof> {
        T::deserialize(&mut self.0).map_err(|_| BadProof("a node is malformed"))
    }

    pub fn extend(&mut self, trail: &mut Trail, bits: usize) -> Result<(), BadProof> {
        let known = trail.prefix().bits;
        BadProof::unless((known..=PATH_BYTES_MAX * 8).contains(&bits), "a path has an impossible length")?;
        if bits > known {
            let bytes = self.0.split_off(..bits.div_ceil(8) - known / 8);
            trail.extend(bits, bytes.ok_or(BadProof("a path is cut short"))?);
        }
        Ok(())
    }
}

impl<Leaf: BorshSerialize + BorshDeserialize> PartialTree<Leaf> {
    /// Returns the root, after showing `visit` each leaf and hidden subtree in order. What it saw means
    /// nothing unless that root is the expected one.
    pub(crate) fn walk(
        &self,
        hasher: &mut Hasher,
        visit: impl FnMut(&mut Hasher, Prefix, Later, Option<Leaf>) -> Result<(), BadProof>,
    ) -> Result<Later, BadProof> {
        self.walk_opening(hasher, |_| Ok(()), visit)
    }

    /// The same, and `opens` is shown the way into each node that is not hidden, parents first and left to right.
    pub(crate) fn walk_opening(
        &self,
        hasher: &mut Hasher,
        mut opens: impl FnMut(Prefix) -> Result<(), BadProof>,
        mut visit: impl FnMut(&mut Hasher, Prefix, Later, Option<Leaf>) -> Result<(), BadProof>,
    ) -> Result<Later, BadProof> {
        if self.nodes.is_empty() {
            return Ok(hasher.known(EMPTY));
        }
        let (mut reader, mut trail) = (Reader(&self.nodes), Trail::default());
        // The branches above, each with its left side once that is done. Each is deeper than the last.
        let mut above = SmallVec::<[(usize, Option<Later>); 32]>::new();
        loop {
            let tag = reader.take()?;
            if tag != HIDDEN {
                opens(trail.prefix())?;
            }
            let (mut hash, leaf) = match tag {
                HIDDEN => (hasher.known(reader.take()?), None),
                LEAF => {
                    let bits = usize::from(reader.take::<u8>()?) * 8;
                    reader.extend(&mut trail, bits)?;
                    let leaf = reader.take()?;
                    (hasher.leaf(trail.prefix().used_bytes(), &leaf), Some(leaf))
                }
                tag => {
                    let added = if tag == LONG_BRANCH { reader.take::<u16>()? } else { tag.into() };
                    let bits = trail.prefix().bits + usize::from(added);
                    reader.extend(&mut trail, bits)?;
                    trail.turn(bits, 0);
                    above.push((bits, None));
                    continue;
                }
            };
            visit(hasher, trail.prefix(), hash, leaf)?;
            while let Some(&(bits, Some(left))) = above.last() {
                hash = hasher.branch(trail.prefix().first(bits), left, hash);
                above.pop();
            }
            let Some((bits, left)) = above.last_mut() else {
                return BadProof::unless(reader.0.is_empty(), "bytes follow the trie").map(|()| hash);
            };
            *left = Some(hash);
            trail.turn(*bits, 1);
        }
    }

    /// Hashes every node, once. The caller must compare the root with one that it trusts.
    pub fn check(&self) -> Result<Checked<Leaf>, BadProof> {
        let hasher = &mut Hasher::with_capacity(self.nodes.len() / 16);
        Ok(self.check_later(hasher)?.finish(hasher))
    }

    /// The same, for one of many tries whose nodes are hashed together.
    pub(crate) fn check_later(&self, hasher: &mut Hasher) -> Result<Unhashed<Leaf>, BadProof> {
        if let Some(root) = self.hidden_root() {
            return Ok(Unhashed { root: hasher.known(root), prefixes: Vec::new(), ends: None });
        }
        let (mut prefixes, mut ends) = (Vec::with_capacity(128), Vec::with_capacity(self.nodes.len() / 32));
        let root = self.walk(hasher, |_, prefix, _, leaf| {
            ends.push(End { start: prefixes.len(), bits: prefix.bits, leaf });
            prefixes.extend_from_slice(prefix.used_bytes());
            Ok(())
        })?;
        Ok(Unhashed { root, prefixes, ends: Some(ends) })
    }
}

/// A [`Checked`] whose root is still to be worked out.
pub(crate) struct Unhashed<Leaf = Hash> {
    pub root: Later,
    prefixes: Vec<u8>,
    ends: Option<Vec<End<Leaf>>>,
}

impl<Leaf> Unhashed<Leaf> {
    pub fn finish(self, hasher: &mut Hasher) -> Checked<Leaf> {
        Checked { root: hasher.get(self.root), prefixes: self.prefixes, ends: self.ends }
    }
}

/// A leaf, or without one a hidden subtree.
#[derive(Clone, Debug)]
struct End<Leaf> {
    start: usize,
    bits: usize,
    leaf: Option<Leaf>,
}

/// What a partial tree says of the trie with its root.
#[derive(Clone, Debug)]
pub struct Checked<Leaf = Hash> {
    root: Hash,
    prefixes: Vec<u8>,
    /// There are none if it is hidden whole.
    ends: Option<Vec<End<Leaf>>>,
}

impl<Leaf: Copy> Checked<Leaf> {
    pub fn root(&self) -> Hash {
        self.root
    }

    fn prefix(&self, end: &End<Leaf>) -> Prefix<'_> {
        Prefix { bytes: &self.prefixes[end.start..], bits: end.bits }
    }

    /// Every leaf in `span`, in order. Fails if any could be hidden.
    pub(crate) fn leaves(
        &self,
        span: Span,
    ) -> Result<impl Iterator<Item = (&[u8], Leaf)> + use<'_, Leaf>, BadProof> {
        const HIDES: BadProof = BadProof("it hides part of what was asked for");
        let ends = self.ends.as_deref().ok_or(HIDES)?;
        let ends =
            &ends[ends.partition_point(|end| self.prefix(end).compare(span.first) == Ordering::Less)..];
        let reach = ends.iter().take_while(|end| self.prefix(end).compare(span.last) != Ordering::Greater);
        let ends = &ends[..reach.count()];
        let shown = |end: &End<Leaf>| Some((self.prefix(end).used_bytes(), end.leaf?));
        ends.iter().all(|end| end.leaf.is_some()).then(|| ends.iter().filter_map(shown)).ok_or(HIDES)
    }

    /// The same, collected.
    pub fn range(&self, span: Span) -> Result<Vec<(&[u8], Leaf)>, BadProof> {
        self.leaves(span).map(Vec::from_iter)
    }

    /// The leaf at `path`, or `None` if there is certainly none. Fails if it could be hidden.
    pub fn get(&self, path: &[u8]) -> Result<Option<Leaf>, BadProof> {
        Ok(self.leaves(Span::only(path))?.next().filter(|(found, _)| *found == path).map(|(_, leaf)| leaf))
    }
}
