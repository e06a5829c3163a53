//! Block headers, which are the log's leaves, and the proof that one is saved.

use std::ops::Deref;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::bls::BlsSignature;
use crate::certificate::{Aggregate, BlockId, Certificate, Motion, Statement};
use crate::log::{ConsistencyProof, Frontier, Subtree, leaf_hash};
use crate::pieces::Coding;
use crate::pool::Pool;
use crate::version::extended;
use crate::{BadProof, Epoch, Genesis, Hash, Height, Protocol, Round, Time, codec};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Header {
    pub height: Height,
    pub epoch: Epoch,
    /// The round in which the block was first proposed, whose committee holds its pieces.
    pub round: Round,
    pub time: Time,
    /// The leader's verifiable random output.
    pub lot: BlsSignature,
    /// The root of the shard table, which every read is proved against.
    pub table: Hash,
    /// The root of this block's outcomes, by transaction id.
    pub outcomes: Hash,
    pub window: Hash,
    /// The digest of the block's delta, so that a peer can refuse a false one before applying any of it.
    pub delta: Hash,
    pub registry: Hash,
    /// The root of the registry's broker table, so that whoever has this header can check a later landmark.
    pub brokers: Hash,
    /// What has been gathered towards the next draw.
    pub draw: Hash,
    /// The next epoch's pool, once it is drawn. A closing header always has one.
    pub next_pool: Option<Hash>,
    pub body: Coding,
    pub transactions: u32,
    /// A moving average of the bytes in a block, which rises faster than it falls.
    pub load: u32,
    /// The weight of the payload's transactions, by which leaders judge how much a round can take.
    pub weight: u32,
    /// How many blocks in a row, up to this one, have had nothing but the registry's actions. It stops at 255,
    /// or at 1 while the log is switching versions, which keeps blocks coming at full pace.
    pub quiet: u8,
    /// The version of the rules that decided this block.
    pub protocol: Protocol,
    /// The height of the first block under that version, or 0 if the log was founded on it.
    pub protocol_since: Height,
}

extended! {
    Header {
        height, epoch, round, time, lot, table, outcomes, window, delta, registry, brokers, draw, next_pool, body,
        transactions, load, weight, quiet,
    } + { protocol, protocol_since }
}

/// A header with the log before it, which together give the log's root.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Leaf {
    pub header: Header,
    pub before: Frontier,
}

/// A claim that a block is saved, with all that it takes to check that against the epoch's pool.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealedHeader {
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

/// A header that is saved: it will never be lost or reversed.
#[derive(Clone, Debug)]
pub struct CertifiedHeader(Arc<(SealedHeader, BlockId, Option<UncheckedVotes>)>);

/// The votes that came with a header, which was accepted because a later one extends it.
type UncheckedVotes = (Aggregate, Option<Box<Descendant>>);

impl Header {
    pub fn leaf_hash(&self) -> Hash {
        leaf_hash(&codec::encode(self))
    }
}

impl Leaf {
    pub fn after(&self) -> Frontier {
        self.before.with(self.header.leaf_hash())
    }

    pub fn id(&self) -> BlockId {
        BlockId { height: self.header.height, root: self.after().root() }
    }

    pub fn parent(&self) -> BlockId {
        BlockId { height: self.header.height.previous(), root: self.before.root() }
    }

    pub fn is_well_formed(&self) -> bool {
        self.before.is_well_formed() && self.before.size() == self.header.height.0
    }

    /// Of the earlier blocks whose roots this leaf gives, the first that is at `height` or later.
    pub fn towards(&self, height: Height) -> Option<BlockId> {
        self.before.first_with(height.0).map(|(size, root)| BlockId { height: Height(size).previous(), root })
    }

    /// A subtree that ends with this leaf, or that lies on the edge of the log before it.
    pub fn subtree(&self, subtree: Subtree) -> Option<Hash> {
        self.before.subtree(self.header.leaf_hash(), subtree)
    }
}

impl ConsistencyProof {
    /// The proof between two blocks, from `leaves`, which include both. If they are too few, this gives the height of
    /// another to fetch: there is at most one for each doubling of the gap.
    pub fn from_leaves(a: Height, b: Height, leaves: &[Leaf]) -> Result<Self, Height> {
        let mut lacking = a;
        let made = Self::prove(a.min(b).next().0, a.max(b).next().0, |subtree| {
            lacking = Height(subtree.end).previous();
            leaves.iter().find_map(|leaf| leaf.subtree(subtree))
        });
        made.ok_or(lacking)
    }
}

impl SealedHeader {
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
            newest_first.push(CertifiedHeader::vouched(older.leaf.clone(), parent)?.with_unchecked(older));
        }
        newest_first.reverse();
        Ok(newest_first)
    }
}

impl CertifiedHeader {
    pub fn genesis(genesis: &Genesis) -> Self {
        Self::without_votes(genesis.leaf())
    }

    /// Takes `leaf` as `block`, which something other than its own votes has shown to be saved: a landmark, an
    /// invitation, or a later block that extends it.
    pub fn vouched(leaf: Leaf, block: BlockId) -> Result<Self, BadProof> {
        BadProof::unless(leaf.is_well_formed() && leaf.id() == block, "that is another block's header")?;
        Ok(Self::without_votes(leaf))
    }

    fn without_votes(leaf: Leaf) -> Self {
        let Header { epoch, round, .. } = leaf.header;
        let statement = Statement { epoch, round, motion: Motion::Certify(leaf.id()) };
        let votes = Aggregate { statement, seats: Default::default(), signature: BlsSignature::NONE };
        Self::trust(SealedHeader { leaf, votes, descendant: None })
    }

    fn with_unchecked(self, claim: SealedHeader) -> Self {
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
            None => {
                BadProof::unless(own.statement.motion == Motion::Certify(id), "the block is not certified")?
            }
            Some((later, extends)) => {
                BadProof::unless(own.statement.motion == Motion::Notarize(id), "the block is not notarized")?;
                let Motion::Certify(later) = later.statement.motion else {
                    return Err(BadProof("the descendant is not certified"));
                };
                extends.check(id.log(), later.log())?;
            }
        }
        let descendant = descendant.map(|(votes, extends)| Box::new(Descendant { votes: *votes, extends }));
        Ok(Self(Arc::new((SealedHeader { leaf, votes: *own, descendant }, id, None))))
    }

    /// Takes back a header that this same program verified and then stored on its own disk.
    pub fn trust(stored: SealedHeader) -> Self {
        let id = stored.leaf.id();
        Self(Arc::new((stored, id, None)))
    }

    /// Likewise, for what [`Self::unchecked`] gave.
    pub fn trust_leaf(stored: SealedHeader) -> Self {
        Self::without_votes(stored.leaf.clone()).with_unchecked(stored)
    }

    /// The header as it came, if its votes were not checked. They may be false, and must be verified to be shown.
    pub fn unchecked(&self) -> Option<SealedHeader> {
        let (votes, descendant) = self.0.2.clone()?;
        Some(SealedHeader { leaf: self.leaf().clone(), votes, descendant })
    }

    /// The header as it came, checked or not, for a reader that verifies the votes and blames no one for them.
    pub fn claim(&self) -> SealedHeader {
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

    pub fn sealed(&self) -> &SealedHeader {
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
