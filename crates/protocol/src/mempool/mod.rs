//! The mempool: from a client's submission to a sealed payload, and from the certified block back to a receipt.
//!
//! A batcher checks what clients submit at its [`ingress`], queues it fairly among brokers, and sends one copy to the
//! leader whose payload is open ([`batcher`]). That leader's [`builder`] checks each batcher's part, takes a fair share
//! from each up to its [`cap`], and seals. Load is limited there, once, before anything is copied 200 times.

mod batcher;
mod builder;
mod cap;
mod fair_queue;
mod hogs;
mod ingress;
mod outcomes;
mod sponsors;

use borsh::{BorshDeserialize, BorshSerialize};
use proofs::codec::{List, within};
use proofs::outcome::BLOCK_TRANSACTIONS_MAX;
use proofs::transaction::Transaction;
use proofs::{Epoch, Round};

pub(crate) use self::batcher::{Batcher, turn_back};
pub(crate) use self::builder::{Builder, CheckedParts};
pub(crate) use self::cap::Cap;
pub(crate) use self::ingress::{Arrival, Client};
pub(crate) use self::outcomes::RecentOutcomes;
use crate::ledger::BLOCK_WEIGHT_MAX;

/// How many parts a batcher may send for one round.
const PARTS_MAX: usize = 255;
/// A part stops growing at this weight, so that no sender's part keeps a leader from another's for long.
const PART_WEIGHT: usize = 128 << 10;
/// A heavier transaction may be more than a batcher's whole share. Each goes in a part of its own, and such parts are
/// accounted for apart from the rest, so that neither kind can crowd out the other.
const LIGHT_WEIGHT_MAX: usize = 32 << 10;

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
