//! A transaction's messages on its way from a client, through a proxy and a batcher, to a leader.

use borsh::{BorshDeserialize, BorshSerialize};
use proofs::codec::{List, within};
use proofs::transaction::{BLOCK_TRANSACTIONS_MAX, BadTransaction, Transaction};
use proofs::{BrokerId, Epoch, Height, Round};

use crate::ledger::BLOCK_WEIGHT_MAX;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Submission {
    pub transaction: Transaction,
    /// Pass it on even if it looks doomed.
    pub insist: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Rejection {
    Invalid(BadTransaction),
    /// Something that each of its choices read had changed by this certified height.
    Doomed {
        by: Height,
    },
    Busy {
        retry_after_ms: u32,
    },
    /// This peer is not a member, or is too far behind the client, or has lost its batcher.
    NotGathering,
    /// There is no more room for strangers, or for another copy of this transaction. Anyone can cause that,
    /// so it says nothing of the federation's load.
    Crowded,
}

/// The most transactions that one message submits, turns back or has receipts for.
pub const MESSAGE_TRANSACTIONS_MAX: usize = 1024;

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
    /// For each part by its number, whether each of its transactions is in the payload. One that is not listed is not.
    pub parts: List<List<bool, BLOCK_TRANSACTIONS_MAX>, PARTS_MAX>,
    /// The most weight of light transactions that this batcher could have had in the payload.
    pub share: u32,
    /// A broker that is near the most that one may have of a payload, and how much of its weight this batcher is to send.
    pub throttled: Option<(BrokerId, u32)>,
}
