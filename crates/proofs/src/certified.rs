//! The proof that a block is saved, and the header that checking that proof yields.

use std::ops::Deref;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::bls::BlsSignature;
use crate::certificate::{Aggregate, Certificate, Statement, VoteKind};
use crate::header::{BlockId, Header, Leaf};
use crate::log::{ConsistencyProof, Frontier};
use crate::pool::{Pool, Roster};
use crate::{BadProof, Epoch, Federation, Genesis};

/// A claim that a block is saved, with all that it takes to check that against the epoch's pool.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClaimedHeader {
    pub leaf: Leaf,
    /// The block's own certify votes or, if it has a `descendant`, its notarize votes.
    pub votes: Aggregate,
    pub descendant: Option<Box<Descendant>>,
}

/// Certify votes for a later block of the same epoch, and the proof that it extends this one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Descendant {
    pub votes: Aggregate,
    pub extends: ConsistencyProof,
}

/// A [`ClaimedHeader`] without the log before it, for a reader that has the header before.
pub type BareHeader = (Header, Aggregate, Option<Box<Descendant>>);

/// A header that is saved: it will never be lost or reversed.
#[derive(Clone, Debug)]
pub struct CertifiedHeader(Arc<(ClaimedHeader, BlockId, Option<UncheckedVotes>)>);

/// The votes that came with a header, which was accepted because a later one extends it.
type UncheckedVotes = (Aggregate, Option<Box<Descendant>>);

impl ClaimedHeader {
    pub fn bare(self) -> BareHeader {
        (self.leaf.header, self.votes, self.descendant)
    }

    /// Appends `headers` to `log`, one after another.
    pub fn following(
        mut log: Frontier,
        headers: impl IntoIterator<Item = BareHeader>,
    ) -> impl Iterator<Item = Self> {
        headers.into_iter().map(move |(header, votes, descendant)| {
            let after = log.with(header.leaf_hash());
            Self { leaf: Leaf { header, before: std::mem::replace(&mut log, after) }, votes, descendant }
        })
    }

    /// Like [`CertifiedHeader::vouched`], but keeps the votes, to be checked if someone asks for them.
    pub fn vouched(self, block: BlockId) -> Result<CertifiedHeader, BadProof> {
        Ok(CertifiedHeader::vouched(self.leaf.clone(), block)?.with_unchecked(self))
    }

    pub fn verify(self, pool: &Arc<Pool>) -> Result<CertifiedHeader, BadProof> {
        Ok(Self::verify_all(vec![self], pool)?.remove(0))
    }

    /// Accepts all or none, at about half the cost of one at a time.
    pub fn verify_all(all: Vec<Self>, pool: &Arc<Pool>) -> Result<Vec<CertifiedHeader>, BadProof> {
        let votes = |each: &Self| {
            std::iter::once(each.votes).chain(each.descendant.as_ref().map(|later| later.votes))
        };
        let mut certificates =
            Aggregate::verify_all(&Vec::from_iter(all.iter().flat_map(votes)), pool)?.into_iter();
        let mut next = || certificates.next().expect("one for each aggregate");
        let seal = |Self { leaf, descendant, .. }| {
            CertifiedHeader::seal(leaf, next(), descendant.map(|later| (next(), later.extends)))
        };
        all.into_iter().map(seal).collect()
    }

    /// Accepts all or none of some consecutive headers, oldest first, at the cost of one. Only the newest has its
    /// votes checked and so is sealed: each of the others is the parent of the next.
    pub fn verify_newest(mut all: Vec<Self>, pool: &Arc<Pool>) -> Result<Vec<CertifiedHeader>, BadProof> {
        let mut newest_first = Vec::from_iter(all.pop().map(|newest| newest.verify(pool)).transpose()?);
        for older in all.into_iter().rev() {
            let parent = newest_first.last().expect("the newest is there").leaf().parent();
            newest_first.push(older.vouched(parent)?);
        }
        newest_first.reverse();
        Ok(newest_first)
    }
}

impl CertifiedHeader {
    pub fn genesis(genesis: &Genesis) -> Self {
        Self::without_votes(genesis.leaf())
    }

    /// Takes `leaf` as `block`, which something other than its own votes has shown to be saved: a checkpoint, an
    /// invitation, or a later block that extends it.
    pub fn vouched(leaf: Leaf, block: BlockId) -> Result<Self, BadProof> {
        BadProof::unless(leaf.is_well_formed() && leaf.id() == block, "that is another block's header")?;
        Ok(Self::without_votes(leaf))
    }

    fn without_votes(leaf: Leaf) -> Self {
        let Header { epoch, round, .. } = leaf.header;
        let statement = Statement { epoch, round, vote_kind: VoteKind::Certify(leaf.id()) };
        let votes = Aggregate { statement, seats: Default::default(), signature: BlsSignature::NONE };
        Self::trust(ClaimedHeader { leaf, votes, descendant: None })
    }

    fn with_unchecked(self, claim: ClaimedHeader) -> Self {
        let (sealed, id, _) = Arc::unwrap_or_clone(self.0);
        Self(Arc::new((sealed, id, Some((claim.votes, claim.descendant)))))
    }

    /// Joins a leaf to certificates that were checked already.
    pub fn seal(
        leaf: Leaf,
        own: Certificate,
        descendant: Option<(Certificate, ConsistencyProof)>,
    ) -> Result<Self, BadProof> {
        BadProof::unless(leaf.is_well_formed(), "the header is not at its own height")?;
        BadProof::unless(leaf.header.epoch == own.statement.epoch, "the header is of another epoch")?;
        let id = leaf.id();
        match &descendant {
            None => BadProof::unless(
                own.statement.vote_kind == VoteKind::Certify(id),
                "the block is not certified",
            )?,
            Some((later, extends)) => {
                BadProof::unless(
                    own.statement.vote_kind == VoteKind::Notarize(id),
                    "the block is not notarized",
                )?;
                let VoteKind::Certify(later) = later.statement.vote_kind else {
                    return Err(BadProof("the descendant is not certified"));
                };
                extends.check(id.log(), later.log())?;
            }
        }
        let descendant = descendant.map(|(votes, extends)| Box::new(Descendant { votes: *votes, extends }));
        Ok(Self(Arc::new((ClaimedHeader { leaf, votes: *own, descendant }, id, None))))
    }

    /// Takes back a header that this same program verified and then stored on its own disk.
    pub fn trust(stored: ClaimedHeader) -> Self {
        let id = stored.leaf.id();
        Self(Arc::new((stored, id, None)))
    }

    /// Likewise, for what [`Self::unchecked`] gave.
    pub fn trust_leaf(stored: ClaimedHeader) -> Self {
        Self::without_votes(stored.leaf.clone()).with_unchecked(stored)
    }

    /// The header as it came, if its votes were not checked. They may be false, and must be verified to be shown.
    pub fn unchecked(&self) -> Option<ClaimedHeader> {
        let (votes, descendant) = self.0.2.clone()?;
        Some(ClaimedHeader { leaf: self.leaf().clone(), votes, descendant })
    }

    /// The header as it came, checked or not, for a reader that verifies the votes and blames no one for them.
    pub fn claim(&self) -> ClaimedHeader {
        self.unchecked().unwrap_or_else(|| self.sealed().clone())
    }

    pub fn id(&self) -> BlockId {
        self.0.1
    }

    pub fn header(&self) -> &Header {
        &self.leaf().header
    }

    pub fn leaf(&self) -> &Leaf {
        &self.sealed().leaf
    }

    pub fn sealed(&self) -> &ClaimedHeader {
        &self.0.0
    }

    /// Whether it can be shown to others, who take no one's word for a block but genesis.
    pub fn is_sealed(&self) -> bool {
        self.epoch == Epoch(0) || self.sealed().votes.signature != BlsSignature::NONE
    }

    /// The certify votes that saved this block.
    pub fn certified_by(&self) -> &Aggregate {
        self.sealed().descendant.as_ref().map_or(&self.sealed().votes, |descendant| &descendant.votes)
    }
}

impl Deref for CertifiedHeader {
    type Target = Header;

    fn deref(&self) -> &Header {
        self.header()
    }
}

impl Pool {
    /// Accepts the roster that `header` names as the next.
    pub fn verify(
        federation: Federation,
        roster: Roster,
        header: &CertifiedHeader,
    ) -> Result<Arc<Self>, BadProof> {
        Self::named_by(federation, roster, header)
    }
}
