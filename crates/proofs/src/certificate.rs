//! Votes, and the certificates that 134 seats' votes add up to.

use std::ops::Deref;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::bls::{BlsSignature, DecodedSignature, VotingSecret};
use crate::committee::Committee;
use crate::pool::{MemberId, Pool};
use crate::seats::Seats;
use crate::{BadProof, BlockId, Epoch, FederationId, Hash, PeerKey, Round};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum VoteKind {
    /// The block is valid, and this seat's piece of it is on disk. It is not saved yet.
    Notarize(BlockId),
    /// The block is notarized, and this seat will never skip its round.
    Certify(BlockId),
    /// This seat will never certify in this round.
    Skip,
}

/// What a seat signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Statement {
    pub epoch: Epoch,
    pub round: Round,
    pub vote_kind: VoteKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    pub statement: Statement,
    pub signature: BlsSignature,
}

/// A claim that `seats` voted for `statement`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Aggregate {
    pub statement: Statement,
    pub seats: Seats,
    pub signature: BlsSignature,
}

/// An aggregate that a quorum of its round's committee really signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Certificate(Aggregate);

/// Two votes that no honest peer would both cast.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Evidence {
    pub voter: PeerKey,
    pub votes: [Vote; 2],
}

impl VoteKind {
    pub fn block(&self) -> Option<BlockId> {
        match self {
            Self::Notarize(block) | Self::Certify(block) => Some(*block),
            Self::Skip => None,
        }
    }

    /// Whether an honest seat cannot vote for both in one round.
    pub fn contradicts(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Notarize(a), Self::Notarize(b)) | (Self::Certify(a), Self::Certify(b)) => a != b,
            (Self::Certify(_), Self::Skip) | (Self::Skip, Self::Certify(_)) => true,
            _ => false,
        }
    }
}

impl Statement {
    pub fn digest(&self, federation: FederationId) -> Hash {
        Hash::of("vote", &(federation, self))
    }

    pub fn sign(self, federation: FederationId, secret: &VotingSecret) -> Vote {
        Vote { statement: self, signature: secret.sign(&self.digest(federation)) }
    }
}

impl Vote {
    pub fn is_by(&self, pool: &Pool, member: MemberId) -> bool {
        self.signature.is_by([&pool.member(member).voting], &self.statement.digest(pool.federation().id))
    }
}

impl Aggregate {
    /// Adds up votes without checking them. Returns nothing if a signature is malformed.
    pub fn of(
        statement: Statement,
        committee: &Committee,
        votes: &[(MemberId, impl Copy + Into<DecodedSignature>)],
    ) -> Option<Self> {
        let mut seats = Seats::default();
        votes.iter().for_each(|(member, _)| seats |= committee.seats_of(*member));
        let signature = BlsSignature::aggregate(votes.iter().map(|(_, signature)| *signature))?;
        Some(Self { statement, seats, signature })
    }

    pub fn verify(self, pool: &Arc<Pool>) -> Result<Certificate, BadProof> {
        Self::verify_all(&[self], pool).map(|_| Certificate(self))
    }

    /// Accepts all or none, at about half the cost of one at a time.
    pub fn verify_all(all: &[Self], pool: &Arc<Pool>) -> Result<Vec<Certificate>, BadProof> {
        verify_quorums(all.iter().map(|each| each.signed(pool)), pool)?;
        Ok(all.iter().copied().map(Certificate).collect())
    }

    pub(crate) fn signed(&self, pool: &Pool) -> Signed {
        let Self { statement, seats, signature } = *self;
        Signed {
            round: (statement.epoch, statement.round),
            seats,
            signature,
            digest: statement.digest(pool.federation().id),
        }
    }
}

/// A claim that some seats of a round signed a digest.
#[derive(BorshSerialize)]
pub(crate) struct Signed {
    pub round: (Epoch, Round),
    pub seats: Seats,
    pub signature: BlsSignature,
    pub digest: Hash,
}

/// Accepts `all` if a quorum really signed each. The pool remembers the last few, which are not checked again.
pub(crate) fn verify_quorums(
    all: impl IntoIterator<Item = Signed>,
    pool: &Arc<Pool>,
) -> Result<(), BadProof> {
    pool.check_known().map_err(crate::version::Outdated::refusal)?;
    let claim = |Signed { round: (epoch, round), seats, signature, digest }: &Signed| {
        BadProof::unless(*epoch == pool.epoch(), "the certificate is of another epoch")?;
        BadProof::unless(seats.is_quorum(), "fewer than 134 seats signed")?;
        // A peer signs once, however many seats it holds.
        let signers = pool.committee(*round).holders_of(seats.iter());
        let keys = signers.into_iter().map(|signer| &pool.member(signer).voting).collect();
        Ok((*signature, keys, *digest))
    };
    let named = all.into_iter().map(|each| (Hash::of("verified certificate", &each), each));
    let unseen = Vec::from_iter(named.filter(|(name, _)| !pool.verified.has(name)));
    let claims = unseen.iter().map(|(_, each)| claim(each)).collect::<Result<Vec<_>, _>>()?;
    BadProof::unless(BlsSignature::are_by(&claims), "the seats named did not sign this")?;
    unseen.into_iter().for_each(|(name, _)| pool.verified.add(name));
    Ok(())
}

impl Deref for Certificate {
    type Target = Aggregate;

    fn deref(&self) -> &Aggregate {
        &self.0
    }
}

impl Evidence {
    pub fn check(&self, pool: &Pool) -> Result<(), BadProof> {
        let [a, b] = self.votes.map(|vote| vote.statement);
        let same_round = (a.epoch, a.round) == (b.epoch, b.round) && a.epoch == pool.epoch();
        BadProof::unless(same_round && a.vote_kind.contradicts(&b.vote_kind), "the votes do not conflict")?;
        let voter = pool.find(&self.voter).ok_or(BadProof("the voter is not in the pool"))?;
        BadProof::unless(self.votes.iter().all(|vote| vote.is_by(pool, voter)), "the voter did not sign both")
    }
}
