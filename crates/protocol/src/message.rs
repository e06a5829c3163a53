//! Everything that is said on a link. The link says who sent it; nothing else in a message is believed unproved.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use proofs::bundle::Bundle;
use proofs::bundle::Contents;
use proofs::certificate::{Aggregate, BlockId, Vote};
use proofs::codec::{self, List, Malformed, within};
use proofs::committee::Seats;
use proofs::fold::Fold;
use proofs::identity::Signature;
use proofs::landmark::Route;
use proofs::log::ConsistencyProof;
use proofs::outcome::{OutcomeProof, Search};
use proofs::pass::Pass;
use proofs::pieces::Share;
use proofs::pool::Roster;
use proofs::registry::{EnrolmentProof, Excerpt, Invitation, Topic};
use proofs::transaction::{BadTransaction, TRANSACTION_BYTES_MAX, Transaction, TransactionId};
use proofs::{Contact, Epoch, Height, Leaf, Round, SealedHeader, Shard, Shards};

use crate::dissemination::Shred;
use crate::ledger::{FoldCertificate, Gap, Patch, Snapshot, Step};
use crate::mempool::{Part, Taken};
use crate::resume::Doubt;
use crate::seat::Proposal;
use crate::{archive, keeper};

pub const ANSWERED_HEADERS_MAX: usize = 64;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// Anyone may ask any peer, unless [`Question::needs_enrolment`]. `known` is the asker's certified height.
    Ask {
        id: AskId,
        known: Height,
        question: Question,
    },
    /// `advance` is the header that the answer is proved against, unless the asker is sure to have it.
    Answer {
        id: AskId,
        advance: Option<Box<Advance>>,
        answer: Answer,
    },
    /// From a client to a batcher. Sending the same bytes again, to anyone, is always safe.
    Submit {
        known: Height,
        #[borsh(deserialize_with = "within::<_, _, { 2 * TRANSACTION_BYTES_MAX }>")]
        transactions: List<Submission, 1024>,
    },
    /// From a batcher: the outcomes that one block gave to this client's transactions.
    Receipts {
        advance: Box<Advance>,
        outcomes: OutcomeProof,
    },
    /// From a batcher. It proves nothing: a liar can say this and pass the transaction on all the same.
    TurnedBack(List<(TransactionId, TurnedBack), 1024>),
    /// From a seat on duty to the peers that it feeds, once a block is certified.
    Feed {
        header: Box<SealedHeader>,
        feed: keeper::Feed,
        /// When that peer's place in the registry last changed. It is only a hint to ask.
        changed: Height,
    },
    Seat(SeatMessage),
    /// From a peer to the seat that feeds it: an action of its own, to be passed on to a batcher.
    Relay(Transaction),
    /// From a keeper to its own node: shards that it was filling, and now serves.
    Filled(List<Shard, { Shards::COUNT_MAX }>),
    /// From a keeper to its own node: it wants this chunk of the shard's snapshot.
    Restore(Shard, archive::Bookmark),
    Parcel(archive::Parcel),
    /// From a client, first on each link. This and the next two are a link's credentials.
    Pass(Pass),
    /// From a client that is joining, with a pass by the invitation's key.
    Invitation(Box<(Invitation, Pass)>),
    /// A recent proof for the key that the link speaks for.
    Enrolment(Box<EnrolmentProof>),
    /// From a gateway to its own peer, which then sends it each new [`Self::Enrolment`] of the key that they share.
    FollowEnrolment,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct AskId(pub u64);

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Question {
    /// Answered by [`Answer::Header`], with the peer's latest header as the advance.
    Tip,
    /// Likewise, with the header of this height.
    Header(Height),
    /// As many consecutive headers as fit in an answer.
    Headers {
        from: Height,
    },
    Roster(Epoch),
    Consistency {
        old: Height,
        new: Height,
    },
    /// Members of the pool can tell.
    Registry(Topic),
    /// The peer's pieces of a block.
    Share(BlockId),
    /// Looks through the blocks after `after`, as far as a transaction that read there could commit.
    Outcome {
        id: TransactionId,
        after: Height,
    },
    /// What a keeper should have been fed. Members of the pool can tell, for the last few heights.
    Feed {
        height: Height,
        shards: List<Shard, { Shards::COUNT_MAX }>,
    },
    Keeper(keeper::Question),
    /// The headers that follow the asker's own, unless it is [`Answer::Far`] behind.
    Next,
    /// The way from the block at this height to the newest landmark.
    Landmark {
        from: Height,
    },
    /// The front of the genesis file, for one who has only the federation's id.
    Genesis,
    Archive(archive::Question),
    /// All of a block that a recovery handed on.
    Inherited(BlockId),
    Handover(archive::Handover),
}

impl Question {
    /// Whether the answer may hold keys or values. The other questions are what it takes to join and to verify.
    pub fn needs_enrolment(&self) -> bool {
        use Question::*;
        match self {
            // These are only headers and a roster, which a newcomer needs where no landmark leads.
            Archive(archive::Question::Contents(Bundle::Epoch(_))) => false,
            // A revoked peer needs old headers to prove the pieces that it hands over.
            Archive(archive::Question::Former { with_pieces: false, .. }) | Handover(_) => false,
            Keeper(_) | Feed { .. } | Share(_) | Archive(_) | Inherited(_) => true,
            Tip | Header(_) | Headers { .. } | Next | Consistency { .. } | Roster(_) | Landmark { .. } => {
                false
            }
            Genesis | Registry(_) | Outcome { .. } => false,
        }
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Answer {
    Header,
    Headers(List<SealedHeader, ANSWERED_HEADERS_MAX>),
    Roster(Box<Roster>),
    Consistency(ConsistencyProof),
    /// It is as of the header at this height.
    Registry(Height, Box<Excerpt>),
    Share(Share),
    Outcome(Search),
    Feed {
        height: Height,
        feed: keeper::Feed,
    },
    Keeper(keeper::Answer),
    /// Ask someone else.
    Cannot(Cannot),
    Far,
    /// Only members of the pool hold landmarks, so some are named, unproved, whether or not there is a route.
    Landmark {
        route: Option<Box<(Route, Leaf)>>,
        members: List<Contact, 3>,
    },
    Genesis(Vec<u8>),
    Contents(Box<Contents>),
    Pieces(archive::Pieces),
    Inherited(Box<Leaf>, Share),
    Former(Box<archive::FormerBlock>),
    Wants(archive::Wants),
    Kept,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Cannot {
    #[error("it has only reached height {0}")]
    Behind(Height),
    #[error("it does not hold that")]
    NotHeld,
    #[error("it is too busy")]
    Busy,
    #[error("it answers only enrolled keys")]
    NotEnrolled,
}

/// A header, and what moves a client to it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Advance {
    pub header: SealedHeader,
    /// Ties the header to the log at the client's `known` height, whichever is the later. There is none if
    /// the two are the same or adjacent, since a leaf carries its parent's root, or if the peer cannot tell.
    pub consistency: Option<(Height, ConsistencyProof)>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Submission {
    pub transaction: Transaction,
    /// Pass it on even if it looks doomed.
    pub insist: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum TurnedBack {
    Invalid(BadTransaction),
    /// Something that each of its choices read had changed by this certified height.
    Doomed {
        by: Height,
    },
    Busy {
        retry_after_ms: u32,
    },
    /// This peer is not a batcher, or no longer, or is too far behind the client.
    NotGathering,
    /// There is no more room for links that have not yet brought anything of a broker's. Strangers can cause that,
    /// so it says nothing of the federation's load.
    Crowded,
}

/// What members of the pool say to each other.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum SeatMessage {
    /// From a keeper, to the member that is to carry the fold.
    Fold(Arc<Fold>),
    /// From a carrier to a seat of `round`: a fold to check and sign.
    Witness {
        epoch: Epoch,
        round: Round,
        fold: Arc<Fold>,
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
    /// From a seat on duty to its crewmates, or in answer to `WantSteps`.
    Step(Arc<Step>),
    Snapshot(Box<Snapshot>),
    /// The blocks after height `after` that lead to `to`, or a snapshot in place of the older ones.
    WantSteps {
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
        doubt: Doubt,
    },
    /// From a carrier to a seat of `round` that has been sent the fold up to `to`, perhaps for an earlier round.
    WantAttestation {
        epoch: Epoch,
        round: Round,
        shard: Shard,
        to: Height,
    },
}

impl Message {
    /// Whether this carries a fold, which no round waits for.
    pub fn is_fold(&self) -> bool {
        matches!(self, Self::Seat(SeatMessage::Fold(_) | SeatMessage::Witness { .. }))
    }

    /// What a message may take in memory, besides twice its length. A part of the sparsest registry takes less.
    const ROOM_BYTES: usize = 64 << 20;

    /// Decodes what a link has brought, and says about how much memory that takes.
    pub fn decode(bytes: &[u8]) -> Result<(Self, usize), Malformed> {
        let (message, taken) = codec::decode_in(Self::ROOM_BYTES + 2 * bytes.len(), bytes)?;
        Ok((message, taken.max(bytes.len())))
    }

    /// The question that an encoded message answers, if it is an answer. This decodes nothing else.
    pub fn answered_by(mut bytes: &[u8]) -> Option<AskId> {
        const ANSWER: u8 = 1;
        let (tag, id) = <(u8, AskId)>::deserialize(&mut bytes).ok()?;
        (tag == ANSWER).then_some(id)
    }

    /// Whether this may be large, and so must let votes and answers pass it.
    pub fn is_bulk(&self) -> bool {
        use SeatMessage::{Fold, Part, Rows, Shred, Snapshot, Step, Witness};
        match self {
            Self::Seat(message) => matches!(
                message,
                Fold(_) | Witness { .. } | Part(_) | Shred { .. } | Step(_) | Snapshot(_) | Rows(_)
            ),
            Self::Parcel(_) | Self::Ask { question: Question::Handover(_), .. } => true,
            Self::Answer { answer: Answer::Keeper(answer), .. } => answer.is_bulk(),
            Self::Answer { answer, .. } => {
                matches!(
                    answer,
                    Answer::Share(_)
                        | Answer::Roster(_)
                        | Answer::Genesis(_)
                        | Answer::Contents(_)
                        | Answer::Pieces(_)
                        | Answer::Inherited(..)
                        | Answer::Former(_)
                        | Answer::Wants(_)
                )
            }
            _ => false,
        }
    }
}

impl From<SeatMessage> for Message {
    fn from(message: SeatMessage) -> Self {
        Self::Seat(message)
    }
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
            | Self::WantShreds { epoch, .. }
            | Self::WantCertificates { epoch, .. }
            | Self::Abstaining { epoch, .. }
            | Self::Recall { epoch, .. }
            | Self::Recalled { epoch, .. } => Some(*epoch),
            Self::Shred { shred, .. } => Some(shred.epoch()),
            Self::Proposal(proposal) => Some(proposal.epoch),
            Self::Vote { vote, .. } => Some(vote.statement.epoch),
            Self::Certificates(all) => all.first().map(|first| first.statement.epoch),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use proofs::registry::{Broker, Peer, Registry};
    use proofs::{BrokerId, Hash, PeerKey};

    use super::*;

    /// A snapshot's first message has a part of each of two registries. Short rows take most for their length.
    #[test]
    fn two_parts_of_a_large_registry_of_short_rows_fit_in_a_messages_room() {
        let key = |number: u32| PeerKey(Hash::of("key", &number).0);
        let name = |number: u32| format!("{number:x}").parse().unwrap();
        let broker = |at| Broker { name: name(at), root: key(at), sealing: key(at), stake: 1, witness: None };
        let peer = |at| Peer {
            name: name(0),
            key: key(at),
            broker: BrokerId(at % 3000),
            address: None,
            may_write: true,
            voter: None,
        };
        let mut peers = Vec::from_iter((3000..43_000).map(peer));
        let voter = proofs::registry::Voter::of(&proofs::bls::VotingSecret::from_seed([1; 32]));
        (peers[0].address, peers[0].voter) = ("a:1".parse().ok(), Some(voter));
        let registry = Registry::found(
            (0..3000).map(broker).collect(),
            peers,
            Vec::new(),
            Shards::new(1024).unwrap(),
            1,
        );
        let part = Box::new(registry.unwrap().all_rows().first_part());
        let (_, taken) =
            Message::decode(&codec::encode(&Message::from(SeatMessage::Rows(Patch::Rows(part))))).unwrap();
        println!("{taken}");
        assert!(2 * taken < Message::ROOM_BYTES, "{taken}");
    }
}
