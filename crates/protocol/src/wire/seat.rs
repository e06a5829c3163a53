//! The messages between members of the pool.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use proofs::bls::BlsSignature;
use proofs::certificate::{Aggregate, Vote};
use proofs::codec::List;
use proofs::compressed_fold::CompressedFold;
use proofs::identity::Signature;
use proofs::read_index::{ReadIndex, Unvoted};
use proofs::seats::Seats;
use proofs::{BlockId, Epoch, Height, Leaf, Nonces, Round, Shard, Time};

use super::fresh::{NonceRoots, RootsTaken};
use super::mempool::{Part, Taken};
use super::shred::{PayloadId, Portion, Shred};
use crate::agreement::Notarized;
use crate::ledger::{FoldCertificate, Gap, Patch, StateDelta, StateTransfer};
use crate::storage::AbstainReason;

/// What members of the pool say to each other.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum SeatMessage {
    /// From a keeper, to the member that is to carry the fold.
    Fold(Arc<CompressedFold>),
    /// From a carrier to a seat of `round`: a fold to check and sign.
    Witness {
        epoch: Epoch,
        round: Round,
        fold: Arc<CompressedFold>,
    },
    /// The seat's answer: its signature for a fold certificate.
    Attestation {
        epoch: Epoch,
        round: Round,
        shard: Shard,
        signature: Signature,
    },
    /// From a carrier to a leader.
    FoldCertificate {
        epoch: Epoch,
        certificate: Box<FoldCertificate>,
    },
    /// From a batcher to a leader.
    Part(Part),
    Taken(Taken),
    /// `relay` is the leader's request to pass the shred on to every seat.
    Shred {
        shred: Shred,
        relay: bool,
    },
    /// From a seat to its round's leader. `held` has the indexes of the shreds that the seat has.
    WantShreds {
        epoch: Epoch,
        round: Round,
        held: Seats,
    },
    Proposal(Arc<Proposal>),
    /// `is_resent` asks whoever has left that round for the certificates that let it.
    Vote {
        vote: Vote,
        is_resent: bool,
    },
    Certificates(List<Aggregate, 255>),
    /// From a seat on duty to its crewmates, or in answer to `WantDeltas`.
    StateDelta(Arc<StateDelta>),
    Snapshot(Box<StateTransfer>),
    /// The blocks after height `after` that lead to `to`, or a snapshot in place of the older ones.
    WantDeltas {
        after: Height,
        to: BlockId,
    },
    WantCertificates {
        epoch: Epoch,
        from: Round,
    },
    /// From a restarted peer that the log is stuck without.
    Recall {
        epoch: Epoch,
        nonce: u64,
    },
    Recalled {
        epoch: Epoch,
        nonce: u64,
        certificates: List<Aggregate, 255>,
        yours: List<Vote, 255>,
    },
    /// The next part of the snapshot at this height.
    WantRows(Height, Gap),
    Rows(Patch),
    /// From a seat that is up, and does not vote in a stuck log. It is only for operators to read.
    Abstaining {
        epoch: Epoch,
        doubt: AbstainReason,
    },
    /// From a carrier to a seat of `round` that has been sent the fold up to `to`, perhaps for an earlier round.
    WantAttestation {
        epoch: Epoch,
        round: Round,
        shard: Shard,
        to: Height,
    },
    NonceRoots(NonceRoots),
    RootsTaken(RootsTaken),
    /// From a seat of this round, to a leader or an incoming member that has no seat to measure them from.
    StepTimes(Round, StepTimes),
    /// The next leader's copy of a batcher's roots, in a log that has a read index. Urgent ones are indexed, and wake no one.
    SpareRoots(NonceRoots),
    /// From a leader to its seats, which answer with an `IndexSignature`.
    WantIndex(Unvoted),
    IndexSignature(Unvoted, BlsSignature),
    /// From a leader to a batcher. The branch leads to the index's root.
    RootsIndexed(RootsTaken, Arc<ReadIndex>),
    /// As `Shred` and `WantShreds`, for an instalment of a payload.
    Instalment {
        number: u8,
        shred: Shred,
        relay: bool,
    },
    WantInstalment {
        epoch: Epoch,
        round: Round,
        number: u8,
        held: Seats,
    },
    /// From a collector that has decided this block to the next leader, if that is a seat too and so is sent no delta.
    Decided(Box<Leaf>),
}

impl Portion {
    pub(crate) fn message(self, shred: Shred, relay: bool) -> SeatMessage {
        match self {
            Self::Instalment(number) => SeatMessage::Instalment { number, shred, relay },
            Self::Last => SeatMessage::Shred { shred, relay },
        }
    }

    pub(crate) fn want(self, epoch: Epoch, round: Round, held: Seats) -> SeatMessage {
        match self {
            Self::Instalment(number) => SeatMessage::WantInstalment { epoch, round, number, held },
            Self::Last => SeatMessage::WantShreds { epoch, round, held },
        }
    }
}

/// How long each step of a round has usually taken of late.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct StepTimes {
    pub proposing_ms: u16,
    pub spreading_ms: u16,
    pub voting_ms: u16,
}

impl SeatMessage {
    /// The epoch whose rounds this is about, if it is about any.
    pub fn epoch(&self) -> Option<Epoch> {
        match self {
            Self::Witness { epoch, .. }
            | Self::WantAttestation { epoch, .. }
            | Self::Attestation { epoch, .. }
            | Self::FoldCertificate { epoch, .. }
            | Self::Part(Part { epoch, .. })
            | Self::Taken(Taken { epoch, .. })
            | Self::NonceRoots(NonceRoots { epoch, .. })
            | Self::SpareRoots(NonceRoots { epoch, .. })
            | Self::RootsTaken(RootsTaken { epoch, .. })
            | Self::RootsIndexed(RootsTaken { epoch, .. }, _)
            | Self::WantIndex(Unvoted { epoch, .. })
            | Self::IndexSignature(Unvoted { epoch, .. }, _)
            | Self::WantShreds { epoch, .. }
            | Self::WantInstalment { epoch, .. }
            | Self::WantCertificates { epoch, .. }
            | Self::Abstaining { epoch, .. }
            | Self::Recall { epoch, .. }
            | Self::Recalled { epoch, .. } => Some(*epoch),
            Self::Shred { shred, .. } | Self::Instalment { shred, .. } => Some(shred.epoch()),
            Self::Decided(leaf) => Some(leaf.header.epoch),
            Self::Proposal(proposal) => Some(proposal.epoch),
            Self::Vote { vote, .. } => Some(vote.statement.epoch),
            Self::Certificates(all) => all.first().map(|first| first.statement.epoch),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    pub epoch: Epoch,
    pub round: Round,
    pub parent: Notarized,
    /// The latest of the certificates that justify the parent and the payload. A seat asks for any others that it lacks.
    pub certificates: List<Aggregate, 9>,
    /// Nothing, if the parent is the closing block and is only being proposed again.
    pub content: Option<Content>,
}

#[derive(Clone, Debug)]
pub struct Content {
    pub time: Time,
    pub lot: BlsSignature,
    pub payload: PayloadId,
    pub nonces: Option<Nonces>,
    pub delay_ms: u16,
}

proofs::extended!(Content { time, lot, payload, nonces } + { delay_ms });
