//! The queries that anyone may ask a peer, and their answers.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use proofs::bundle::Manifest;
use proofs::checkpoint::Route;
use proofs::codec::List;
use proofs::fresh::NoncePath;
use proofs::log::ConsistencyProof;
use proofs::outcome::Search;
use proofs::pieces::Share;
use proofs::pool::Roster;
use proofs::read_index::ReadIndex;
use proofs::registry::{Bundle, RegistryProof, Topic};
use proofs::transaction::TransactionId;
use proofs::{BlockId, ClaimedHeader, Contact, Epoch, Hash, Height, Leaf, Shard, Shards, Time};

use super::forward::Forward;
use super::{archive, keeper};
use crate::storage::archive::Pieces;

pub const ANSWERED_HEADERS_MAX: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct AskId(pub u64);

impl AskId {
    const FIRST_FORWARDED: u64 = 1 << 60;

    /// The id under which a member passes a client's read on to a keeper.
    pub fn forwarded(serial: u64) -> Self {
        Self(Self::FIRST_FORWARDED + serial)
    }

    pub fn is_forwarded(self) -> bool {
        (Self::FIRST_FORWARDED..2 * Self::FIRST_FORWARDED).contains(&self.0)
    }

    /// Added to a keeper's id, whose top bit is set, if the answer [can wait](super::Message::can_wait). Release 0.2.0 echoes
    /// that, and answers as usual.
    pub(crate) const UNHURRIED: u64 = 1 << 62;

    pub fn is_unhurried(self) -> bool {
        self.0 >= 3 * Self::UNHURRIED
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Query {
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
    Keeper(keeper::Query),
    /// The headers that follow the asker's own, unless it is [`Answer::Far`] behind.
    Next,
    /// The way from the block at this height to the newest checkpoint.
    Checkpoint {
        from: Height,
    },
    /// Any member of the pool answers once a read index or a certified block commits to `nonce`, with a header as the advance.
    Fresh {
        nonce: Hash,
        /// Whether a caller is waiting. Otherwise an idle log is not woken, and its next block will do.
        is_urgent: bool,
    },
    /// The front of the genesis file, for one who has only the federation's id.
    Genesis,
    Archive(archive::Query),
    /// All of a block that a recovery handed on.
    Inherited(BlockId),
    Handover(archive::Handover),
    /// Members of the pool pass this on to a keeper, and pass back its answer.
    Forward(Forward),
    /// The runs after `after` and up to `height` that a member has, of those `shards` that the asker keeps. The answer
    /// is an [`Answer::Feed`], with the shards' entries unless the asker knows a later height.
    Segments {
        after: Height,
        height: Height,
        shards: List<Shard, { Shards::COUNT_MAX }>,
    },
    /// Whether the peer could vote if it had a seat. Release 9647447a ignores this.
    Fitness,
}

impl Query {
    /// Whether the answer may hold keys or values. The other queries are what it takes to join and to verify.
    pub fn needs_enrolment(&self) -> bool {
        use Query::*;
        match self {
            // These are only headers and a roster, which a newcomer needs where no checkpoint leads.
            Archive(archive::Query::Manifest(Bundle::Epoch(_))) => false,
            // A revoked peer needs old headers to prove the pieces that it hands over.
            Archive(archive::Query::PreRecovery { with_pieces: false, .. }) | Handover(_) => false,
            Keeper(_) | Forward(_) | Feed { .. } | Segments { .. } | Share(_) | Archive(_) | Inherited(_) => {
                true
            }
            Tip | Header(_) | Headers { .. } | Next | Consistency { .. } | Roster(_) | Checkpoint { .. } => {
                false
            }
            Genesis | Registry(_) | Outcome { .. } | Fresh { .. } | Fitness => false,
        }
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Answer {
    Header,
    Headers(List<ClaimedHeader, ANSWERED_HEADERS_MAX>),
    Roster(Box<Roster>),
    Consistency(ConsistencyProof),
    /// It is as of the header at this height.
    Registry(Height, Box<RegistryProof>),
    Share(Share),
    Outcome(Search),
    Feed {
        height: Height,
        feed: keeper::ShardUpdate,
    },
    Keeper(keeper::Answer),
    /// Ask someone else.
    Cannot(Cannot),
    Far,
    /// Only members of the pool hold checkpoints, so some are named, unproved, whether or not there is a route.
    Checkpoint {
        route: Option<Box<(Route, Leaf)>>,
        members: List<Contact, 3>,
    },
    Genesis(Vec<u8>),
    Manifest(Box<Manifest>),
    Pieces(Pieces),
    Inherited(Box<Leaf>, Share),
    PreRecovery(Box<archive::PreRecoveryBlock>),
    Wants(archive::Wants),
    Kept,
    Fresh(NoncePath),
    /// The peer's own word, which nothing proves.
    Fitness {
        clock: Time,
        may_vote: bool,
    },
    /// Answers [`Query::Fresh`] with the way to an index's root. The advance is the block of the round before the index's.
    Indexed(NoncePath, Arc<ReadIndex>),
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
    #[error("that is too large to be forwarded")]
    TooLarge,
}

/// A header, and what moves a client to it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Advance {
    pub header: ClaimedHeader,
    /// Ties the header to the log at the client's `known` height, whichever is the later. There is none if
    /// the two are the same or adjacent, since a leaf carries its parent's root, or if the peer cannot tell.
    pub consistency: Option<(Height, ConsistencyProof)>,
}
