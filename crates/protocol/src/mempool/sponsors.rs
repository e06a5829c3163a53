//! Whose share of a batcher's queue a transaction takes.

use std::collections::HashMap;

use proofs::transaction::{Transaction, WINDOW_BLOCKS};
use proofs::{BrokerId, Hash, PeerKey};

use crate::ledger::{State, weight};

/// An empty transaction with a signature of its own weighs less than this.
const PROOF_WEIGHT_MAX: usize = 1 << 10;

#[derive(Default)]
pub struct Sponsors {
    /// Each broker by its root key, as of the broker table that has this hash.
    roots: HashMap<PeerKey, BrokerId>,
    table: Option<Hash>,
}

/// Whether it does nothing but get a receipt, which is how a client proves a read fresh.
pub fn is_proof_of_freshness(transaction: &Transaction) -> bool {
    transaction.action().is_none() && transaction.name_count() == 0 && weight(transaction) <= PROOF_WEIGHT_MAX
}

impl Sponsors {
    /// The broker whose share a transaction takes. One that is too old takes no broker's, since the log is full of those.
    pub fn of(&mut self, tip: &State, transaction: &Transaction) -> Option<BrokerId> {
        if tip.id.height.since(transaction.read_height()) > WINDOW_BLOCKS {
            return None;
        }
        let (registry, signer) = (&tip.registry, transaction.signer());
        let broker = registry.sponsor(&signer, transaction.action().map(AsRef::as_ref), tip.header().time);
        if broker.is_some() || !is_proof_of_freshness(transaction) {
            return broker;
        }
        // A proof names no broker, and a root key is no peer's.
        let table = registry.brokers_root();
        if self.table.replace(table) != Some(table) {
            self.roots = registry.brokers().map(|(id, broker)| (broker.root, id)).collect();
        }
        self.roots.get(&signer).copied().filter(|broker| registry.is_root(*broker, &signer))
    }
}
