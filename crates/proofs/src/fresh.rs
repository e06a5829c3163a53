//! Proofs of freshness: a Merkle path from a client's nonce to the root in a certified header, or in a
//! [read index](crate::read_index).
//!
//! A header that commits to a nonce was made after the nonce was drawn, and so was every block that extends that
//! header. Certified blocks form one chain. So every block that was certified before the nonce was drawn is an
//! ancestor of the header, and rows that are proved at its parent or later reflect all of those blocks.
//!
//! Nothing else about the trees matters: not who built them, nor their shape, nor their other leaves. Any chain of
//! hashes from the nonce to the root shows which came first, so leaves are not told apart from inner nodes.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::codec::List;
use crate::log::{InclusionProof, Tree};
use crate::pool::Pool;
use crate::read_index::ReadIndex;
use crate::{BadProof, CertifiedHeader, Hash, Height, Time};

/// A path usually crosses four trees: a member's, two of a batcher's, and the leader's. An epoch's edge can add more.
const TREES_MAX: usize = 8;

/// A Merkle tree over nonces, or over the roots of other such trees.
pub struct NonceTree(Tree);

/// The way from one leaf of a [`NonceTree`] to its root.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Branch {
    index: u8,
    leaves: u8,
    siblings: InclusionProof,
}

/// The way from a nonce through nested trees, lowest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NoncePath(List<Branch, TREES_MAX>);

/// A certified header that is at or above every block that was certified before a certain nonce was drawn.
#[derive(Clone, Debug)]
pub struct FreshHeader {
    header: CertifiedHeader,
    date: Time,
}

impl NonceTree {
    pub const LEAVES_MAX: usize = u8::MAX as usize;

    pub fn new(leaves: Vec<Hash>) -> Self {
        assert!(leaves.len() <= Self::LEAVES_MAX, "whoever gathers nonces bounds them");
        Self(Tree::new(leaves))
    }

    pub fn root(&self) -> Hash {
        self.0.root()
    }

    /// Each leaf's branch, in order.
    pub fn branches(&self) -> impl Iterator<Item = Branch> {
        let leaves = self.0.leaves().len() as u8;
        (0..leaves).map(move |index| {
            let siblings = self.0.prove(index.into()).expect("the tree has that leaf");
            Branch { index, leaves, siblings }
        })
    }
}

impl NoncePath {
    /// This path, from one tree further down. Returns nothing if it would be too long.
    pub fn above(&self, branch: Branch) -> Option<Self> {
        List::new([branch].into_iter().chain(self.0.iter().cloned()).collect()).ok().map(Self)
    }

    /// The root that this path would put `nonce` under.
    pub fn root(&self, nonce: Hash) -> Result<Hash, BadProof> {
        let climb = |leaf, each: &Branch| each.siblings.root(leaf, each.index.into(), each.leaves.into());
        self.0.iter().try_fold(nonce, climb)
    }

    /// The result is worth something only to whoever drew `nonce` at random, and knows when.
    pub fn verify(&self, nonce: Hash, header: CertifiedHeader) -> Result<FreshHeader, BadProof> {
        BadProof::unless(header.has_nonces(self.root(nonce)?), "that block does not commit to the nonce")?;
        Ok(FreshHeader { date: header.time, header })
    }

    /// The same by an `index`, whose epoch has this `pool`. `known` is the verifier's height when it drew `nonce`, so
    /// that the leaked keys of a pool that it has left behind prove nothing.
    pub fn verify_indexed(
        &self,
        (nonce, known): (Hash, Height),
        header: CertifiedHeader,
        (index, pool): (&ReadIndex, &Arc<Pool>),
    ) -> Result<FreshHeader, BadProof> {
        BadProof::unless(
            index.statement.root == self.root(nonce)?,
            "that index does not commit to the nonce",
        )?;
        BadProof::unless(header.height >= known, "that block is older than one from before the nonce")?;
        index.check(&header, pool)?;
        Ok(FreshHeader { date: index.statement.date.max(header.time), header })
    }
}

impl FreshHeader {
    pub fn header(&self) -> &CertifiedHeader {
        &self.header
    }

    /// The log's time at some moment after the nonce was drawn, as seats checked it. The header may be a little older.
    pub fn date(&self) -> Time {
        self.date
    }
}
