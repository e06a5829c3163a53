//! Roots of nonces on their way from a batcher to a leader, and their paths on the way back.

use borsh::{BorshDeserialize, BorshSerialize};
use proofs::codec::List;
use proofs::fresh::Branch;
use proofs::{Epoch, Hash, Round};

use super::AskId;

/// How many trees of nonces a member has under way, and so how many roots a leader takes from each batcher.
pub(crate) const NONCE_ROOTS_MAX: usize = 32;

impl AskId {
    const FIRST_OF_ROOTS: u64 = 1 << 59;

    /// The id under which a member asks several batchers the time, to learn which is nearest. No one can answer it early.
    pub(crate) fn of_race(lot: u32) -> Self {
        Self(Self::FIRST_OF_ROOTS + (1 << u32::BITS) + u64::from(lot))
    }

    pub(crate) fn is_of_race(self) -> bool {
        self == Self::of_race(self.0 as u32)
    }

    /// The id under which a member hands a root of nonces to a batcher.
    pub fn of_root(serial: u32) -> Self {
        Self(Self::FIRST_OF_ROOTS + u64::from(serial))
    }

    pub(crate) fn is_of_root(self) -> bool {
        self == Self::of_root(self.0 as u32)
    }
}

/// From a batcher, for the proposal of `round`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct NonceRoots {
    pub epoch: Epoch,
    pub round: Round,
    pub roots: List<Hash, NONCE_ROOTS_MAX>,
    /// Whether an idle leader should propose at once.
    pub is_urgent: bool,
}

/// A leader's word to a batcher that it has proposed a block with these roots. Nothing but speed depends on its truth.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct RootsTaken {
    pub epoch: Epoch,
    pub round: Round,
    pub roots: List<Hash, NONCE_ROOTS_MAX>,
    /// From the root of the tree over `roots` to the block's root.
    pub branch: Branch,
}
