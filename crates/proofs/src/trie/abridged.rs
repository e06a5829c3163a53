//! A partial tree less the subtrees whose leaves its reader has already.
//!
//! An *implied* node stands for the subtree of all the reader's leaves that lie below it. The reader writes that subtree out,
//! and then checks the whole as any partial tree. So nothing here is trusted: a wrong leaf gives a wrong root.

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;

use super::partial::{HIDDEN, LEAF, LONG_BRANCH, Reader};
use super::{PartialTree, Prefix, Prover, Trail};
use crate::{BadProof, Hash};

/// A leaf with an empty path, which no trie has.
const IMPLIED: [u8; 2] = [LEAF, 0];

pub(crate) enum Node<Leaf> {
    Branch,
    Leaf(Leaf),
    Hidden(Hash),
    Implied,
}

impl Prover {
    /// Writes the subtree that has just these `leaves`. Fails if there are none, and may fail if they are out of order.
    pub fn subtree(&mut self, known: usize, leaves: &[(&[u8], impl BorshSerialize)]) -> Option<()> {
        let mut stack = SmallVec::<[_; 16]>::from_iter([(known, leaves)]);
        while let Some((known, leaves)) = stack.pop() {
            let [(first, _), .., (last, _)] = leaves else {
                let (path, leaf) = leaves.first()?;
                self.leaf(known, path, leaf);
                continue;
            };
            let bits =
                Some(Prefix::whole(first).shared_bits(Prefix::whole(last))).filter(|it| *it >= known)?;
            let is_left = |path: &[u8]| path.get(bits / 8).is_none_or(|byte| byte >> (7 - bits % 8) & 1 == 0);
            let (left, right) = leaves.split_at(leaves.partition_point(|(path, _)| is_left(path)));
            if left.is_empty() || right.is_empty() {
                return None;
            }
            self.branch(known, Prefix::whole(first).first(bits));
            stack.extend([(bits + 1, right), (bits + 1, left)]);
        }
        Some(())
    }
}

impl<Leaf: BorshSerialize + BorshDeserialize> PartialTree<Leaf> {
    /// Shows `visit` each node, parents first and left to right, and hashes nothing. With a node come how many bits lead to it,
    /// its own prefix or path, and its bytes.
    pub(crate) fn each_node(
        &self,
        mut visit: impl FnMut(usize, Prefix, Node<Leaf>, &[u8]) -> Option<()>,
    ) -> Result<(), BadProof> {
        let (mut reader, mut trail) = (Reader(self.nodes()), Trail::default());
        // The branches whose right sides are still to come.
        let mut above = SmallVec::<[usize; 32]>::new();
        while !self.nodes().is_empty() {
            let (start, known) = (reader.0, trail.prefix().bits);
            let node = match reader.take()? {
                HIDDEN => Node::Hidden(reader.take()?),
                LEAF => match reader.take::<u8>()? {
                    0 => Node::Implied,
                    len => {
                        reader.extend(&mut trail, 8 * usize::from(len))?;
                        Node::Leaf(reader.take()?)
                    }
                },
                tag => {
                    let added = if tag == LONG_BRANCH { reader.take::<u16>()? } else { tag.into() };
                    reader.extend(&mut trail, known + usize::from(added))?;
                    Node::Branch
                }
            };
            let (is_branch, bits) = (matches!(node, Node::Branch), trail.prefix().bits);
            visit(known, trail.prefix(), node, &start[..start.len() - reader.0.len()])
                .ok_or(BadProof("a node has no place there"))?;
            if is_branch {
                above.push(bits);
                trail.turn(bits, 0);
            } else if let Some(bits) = above.pop() {
                trail.turn(bits, 1);
            } else {
                break;
            }
        }
        BadProof::unless(reader.0.is_empty(), "bytes follow the trie")
    }

    /// Leaves out each subtree of leaves that are all `is_implied`. The reader must have no leaf that this trie lacks.
    pub(crate) fn abridge(&mut self, mut is_implied: impl FnMut(&[u8], Leaf) -> bool) {
        if self.hidden_root().is_some() {
            return;
        }
        let mut nodes = Vec::with_capacity(self.nodes().len());
        // Where each branch above starts, and whether its left side is implied, once that is known.
        let mut above = SmallVec::<[(usize, Option<bool>); 32]>::new();
        let walked = self.each_node(|_, prefix, node, bytes| {
            let mut is_whole = match node {
                Node::Branch => {
                    above.push((nodes.len(), None));
                    nodes.extend_from_slice(bytes);
                    return Some(());
                }
                Node::Leaf(leaf) => is_implied(prefix.used_bytes(), leaf),
                Node::Hidden(_) | Node::Implied => false,
            };
            nodes.extend_from_slice(if is_whole { &IMPLIED } else { bytes });
            while let Some(&(start, Some(is_left_whole))) = above.last() {
                above.pop();
                is_whole &= is_left_whole;
                if is_whole {
                    nodes.truncate(start);
                    nodes.extend_from_slice(&IMPLIED);
                }
            }
            above.last_mut().into_iter().for_each(|(_, left)| *left = Some(is_whole));
            Some(())
        });
        if walked.is_ok() {
            *self = Prover(nodes).finish();
        }
    }

    /// The same trie with its implied nodes written out from `leaves`, which are in order. There is none if that changes nothing.
    pub(crate) fn filled(&self, mut leaves: &[(&[u8], Leaf)]) -> Result<Option<Self>, BadProof> {
        if leaves.is_empty() {
            return Ok(None);
        }
        let mut prover = Prover(Vec::with_capacity(self.nodes().len() + 80 * leaves.len()));
        self.each_node(|known, way, node, bytes| {
            if !matches!(node, Node::Implied) {
                prover.0.extend_from_slice(bytes);
                return Some(());
            }
            leaves = &leaves[leaves.partition_point(|(path, _)| way.compare(path).is_gt())..];
            prover.subtree(
                known,
                leaves.split_off(..leaves.partition_point(|(path, _)| way.compare(path).is_eq()))?,
            )
        })?;
        Ok(Some(prover.finish()))
    }
}
