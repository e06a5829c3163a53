//! What archivists are asked, what they answer, and what they are sent to keep.

use borsh::{BorshDeserialize, BorshSerialize};
use proofs::codec::List;
use proofs::pieces::Share;
use proofs::registry::Bundle;
use proofs::seats::{SEATS, Seats};
use proofs::settings::Settings;
use proofs::{BlockId, Height, Key, Leaf};

use crate::storage::archive::{Pieces, Volume};

/// Any enrolled key may ask these, and anyone may ask for an epoch's manifest.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub enum Query {
    Manifest(Bundle),
    /// All that the peer has of one stripe.
    Pieces {
        bundle: Bundle,
        first: u32,
        count: u8,
    },
    /// A block from before a recovery.
    PreRecovery {
        block: BlockId,
        with_pieces: bool,
    },
}

/// From a repairer: one assignment's pieces of the stripe that starts with item `first`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Parcel {
    pub volume: Volume,
    pub first: u32,
    pub pieces: Pieces,
}

/// A place in a shard's snapshot.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bookmark {
    /// Which snapshot, once one has been begun.
    pub(crate) since: Option<Height>,
    pub(crate) item: u32,
    pub(crate) after: Option<Key>,
}

/// What one peer has of a block from before a recovery.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PreRecoveryBlock {
    pub(crate) leaf: Leaf,
    pub(crate) shares: List<Share, SEATS>,
    /// A read failed, so it may have more.
    pub(crate) is_unsure: bool,
}

/// From a holder to the archivist whose assignment has `volume`. An archivist is busy until it has sought every block
/// of that pre-recovery epoch itself, so no one can make it store the pieces of a block that it could rebuild.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Handover {
    /// Answered by [`Answer::Wants`](super::Answer::Wants).
    Wants(Volume),
    /// Answered by [`Answer::Kept`](super::Answer::Kept), once the remnant is synced or is not wanted.
    Keep(Volume, Box<Remnant>),
}

/// The blocks of one pre-recovery epoch that an archivist has not rebuilt, each with the pieces that it has if it has the
/// header.
pub type Wants = List<(Height, Option<Seats>), { Settings::EPOCH_BLOCKS_MAX as usize + 1 }>;

/// Some pieces of one block, or its header alone.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Remnant {
    /// The headers on the [`Trail`](crate::archive::Trail) from genesis, of which the block's own is the last.
    pub(crate) path: List<Leaf, 65>,
    pub(crate) share: Share,
}
