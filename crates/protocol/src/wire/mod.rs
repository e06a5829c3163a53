//! Everything that is said on a link. The link says who sent it; nothing else in a message is believed unproved.
//!
//! [`Message`] is the envelope. Each family of messages has a file of its own, and none names a role's state.

mod allowance;
pub mod archive;
mod ask;
pub mod forward;
mod fresh;
pub mod keeper;
mod mempool;
mod seat;
mod shred;

use borsh::{BorshDeserialize, BorshSerialize};
use proofs::codec::{self, List, Malformed, within};
use proofs::outcome::OutcomeProof;
use proofs::pass::Pass;
use proofs::registry::{EnrolmentProof, Invitation};
use proofs::transaction::{TRANSACTION_BYTES_MAX, Transaction, TransactionId};
use proofs::{BareHeader, ClaimedHeader, Height, Shard, Shards};

pub use self::allowance::{Allowance, LoadReport, Service, Window};
pub use self::ask::{ANSWERED_HEADERS_MAX, Advance, Answer, AskId, Cannot, Query};
pub(crate) use self::fresh::NONCE_ROOTS_MAX;
pub use self::fresh::{NonceRoots, RootsTaken};
pub(crate) use self::mempool::PARTS_MAX;
pub use self::mempool::{MESSAGE_TRANSACTIONS_MAX, Part, Rejection, Submission, Taken};
pub use self::seat::{Content, Proposal, SeatMessage, StepTimes};
pub(crate) use self::shred::Seal;
pub use self::shred::{Forecast, INSTALMENTS_MAX, PayloadId, Portion, Shred};

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// Anyone may ask any peer, unless [`Query::needs_enrolment`]. `known` is the asker's certified height.
    Ask {
        id: AskId,
        known: Height,
        query: Query,
    },
    /// `advance` is the header that the answer is proved against, unless the asker is sure to have it.
    Answer {
        id: AskId,
        advance: Option<Box<Advance>>,
        answer: Answer,
    },
    /// From a client to any member, or from a proxy to a batcher. Sending the same bytes again, to anyone, is always safe.
    Submit {
        known: Height,
        #[borsh(deserialize_with = "within::<_, _, { 2 * TRANSACTION_BYTES_MAX }>")]
        transactions: List<Submission, MESSAGE_TRANSACTIONS_MAX>,
    },
    /// From a member: the outcomes that one block gave to this client's transactions.
    Receipts {
        advance: Box<Advance>,
        outcomes: OutcomeProof,
    },
    /// From a member. It proves nothing: a liar can say this and pass the transaction on all the same.
    Rejection(List<(TransactionId, Rejection), MESSAGE_TRANSACTIONS_MAX>),
    /// From a seat on duty to the peers that it feeds, once a block is certified.
    Feed {
        header: Box<ClaimedHeader>,
        feed: keeper::ShardUpdate,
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
    /// From a member or a keeper. It goes with its answers to a client for as long as it limits that client, and once more.
    Allowance(Service, Allowance),
    /// From a client that is being limited, and so has few answers: to a keeper of this shard, or else to a member.
    WantAllowance(Option<Shard>),
    /// Goes to a proxy just ahead of a submission, or of a request for an allowance.
    LoadReport(LoadReport),
    WantFeed(keeper::FeedRequest),
    /// From a member, on request: the headers after the asker's, of which only the last has votes that the sender
    /// vouches for. `feed` is as of that one, with the runs of the blocks that the sender decided.
    Backlog {
        headers: List<BareHeader, ANSWERED_HEADERS_MAX>,
        feed: keeper::ShardUpdate,
        changed: Height,
    },
}

impl Message {
    /// Whether this carries a fold.
    pub fn is_fold(&self) -> bool {
        matches!(self, Self::Seat(SeatMessage::Fold(_) | SeatMessage::Witness { .. }))
    }

    /// Whether this is bulk that should take only what a line has left: the archive's pieces, and a copy of a shard that has
    /// keepers to spare.
    pub fn can_wait(&self) -> bool {
        match self {
            Self::Answer { id, answer: Answer::Keeper(keeper::Answer::Chunk(_)), .. } => id.is_unhurried(),
            _ => matches!(self, Self::Parcel(_) | Self::Answer { answer: Answer::Pieces(_), .. }),
        }
    }

    /// Whether this is bulk that no round waits for, though a shard does: a fold, or what a keeper lacks.
    pub fn is_background(&self) -> bool {
        use keeper::Answer::{Chunk, Draft, Runs};
        self.is_fold()
            || matches!(self, Self::Answer { answer: Answer::Keeper(Chunk(_) | Runs { .. } | Draft(_)), .. })
    }

    /// Whether a member whose certified height is `tip` should catch up before it handles this.
    pub(crate) fn may_need_blocks_after(&self, tip: Height) -> bool {
        use Query::*;
        match self {
            Self::Receipts { advance, .. }
            | Self::Answer {
                advance: Some(advance), answer: Answer::Fresh(_) | Answer::Indexed(..), ..
            } => advance.header.leaf.header.height > tip,
            Self::Ask { query, known, .. } => match query {
                Feed { height, .. } | Segments { height, .. } | Consistency { new: height, .. } => {
                    *height > tip
                }
                Header(height) => *height.max(known) > tip,
                Tip | Next | Headers { .. } | Roster(_) | Registry(_) | Outcome { .. } => true,
                _ => false,
            },
            _ => false,
        }
    }

    /// What a message may take in memory, besides twice its length. A part of the sparsest registry takes less.
    const ROOM_BYTES: usize = 64 << 20;

    /// Decodes what a link has brought, and says about how much memory that takes.
    pub fn decode(bytes: &[u8]) -> Result<(Self, usize), Malformed> {
        let (message, taken) = codec::decode_in(Self::ROOM_BYTES + 2 * bytes.len(), bytes)?;
        Ok((message, taken.max(bytes.len())))
    }

    /// The query that an encoded message answers, if it is an answer. This decodes nothing else.
    pub fn answered_by(mut bytes: &[u8]) -> Option<AskId> {
        const ANSWER: u8 = 1;
        let (tag, id) = <(u8, AskId)>::deserialize(&mut bytes).ok()?;
        (tag == ANSWER).then_some(id)
    }

    /// Whether this may be large, and so must let votes and answers pass it.
    pub fn is_bulk(&self) -> bool {
        use SeatMessage::{Fold, Instalment, Part, Rows, Shred, Snapshot, StateDelta, Witness};
        match self {
            Self::Seat(message) => matches!(
                message,
                Fold(_)
                    | Witness { .. }
                    | Part(_)
                    | Shred { .. }
                    | Instalment { .. }
                    | StateDelta(_)
                    | Snapshot(_)
                    | Rows(_)
            ),
            Self::Backlog { feed, .. } | Self::Answer { answer: Answer::Feed { feed, .. }, .. } => {
                !feed.segments.is_empty()
            }
            Self::Parcel(_) | Self::Ask { query: Query::Handover(_), .. } => true,
            Self::Answer { answer: Answer::Keeper(answer), .. } => answer.is_bulk(),
            Self::Answer { answer, .. } => {
                matches!(
                    answer,
                    Answer::Share(_)
                        | Answer::Roster(_)
                        | Answer::Genesis(_)
                        | Answer::Manifest(_)
                        | Answer::Pieces(_)
                        | Answer::Inherited(..)
                        | Answer::PreRecovery(_)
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

#[cfg(test)]
mod tests {
    use proofs::registry::{Broker, Peer, Registry};
    use proofs::{BrokerId, Hash, PeerKey};

    use super::*;
    use crate::ledger::Patch;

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
