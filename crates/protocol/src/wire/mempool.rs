//! A transaction's messages on its way from a client, through a batcher, to a leader.

use borsh::{BorshDeserialize, BorshSerialize};
use proofs::codec::{List, within};
use proofs::transaction::{BLOCK_TRANSACTIONS_MAX, BadTransaction, Transaction};
use proofs::{Epoch, Height, Round};

use crate::ledger::BLOCK_WEIGHT_MAX;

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

/// How many parts a batcher may send for one round.
pub(crate) const PARTS_MAX: usize = 255;

/// Transactions from a batcher, for the payload of `round`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Part {
    pub epoch: Epoch,
    pub round: Round,
    /// Counts the batcher's parts for that round, from 0.
    pub number: u8,
    #[borsh(deserialize_with = "within::<_, _, { 2 + BLOCK_WEIGHT_MAX }>")]
    pub transactions: List<Transaction, BLOCK_TRANSACTIONS_MAX>,
}

/// A leader's word to a batcher that it has sealed the payload of `round`. Nothing but speed depends on its truth.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Taken {
    pub epoch: Epoch,
    pub round: Round,
    /// For each part by its number, how many of its first transactions are in the payload.
    pub counts: List<u16, PARTS_MAX>,
    /// The most weight of light transactions that one batcher could have had in the payload.
    pub share: u32,
}
