//! Whose share of a batcher's queue a transaction takes.

use std::collections::HashMap;

use proofs::registry::Action;
use proofs::transaction::{Transaction, WINDOW_BLOCKS};
use proofs::{BrokerId, Hash, PeerKey};

use super::LIGHT_WEIGHT_MAX;
use crate::ledger::{State, weight};

/// An empty transaction with a signature of its own weighs less than this.
const PROOF_WEIGHT_MAX: usize = 1 << 10;
/// Anyone can send a resolution again and again, so those with enough approvals have a share that is no broker's.
const RESOLUTIONS: BrokerId = BrokerId(u32::MAX);

/// What a key has room for one of, whatever its broker has queued.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Errand {
    /// It does nothing but get a receipt, which is how a client proves a read fresh.
    ProofOfFreshness,
    /// A peer that is not heard from loses its stake's seats.
    Heartbeat,
    /// It may revoke the very key that is flooding. Only a root key's has a sponsor.
    Order,
}

#[derive(Default)]
pub struct Sponsors {
    /// Each broker by its root key, as of the broker table that has this hash.
    roots: HashMap<PeerKey, BrokerId>,
    table: Option<Hash>,
}

impl Errand {
    pub fn of(transaction: &Transaction) -> Option<Self> {
        let (errand, weight_max) = match transaction.action().map(AsRef::as_ref) {
            None if transaction.claims().is_some() => return None,
            None => (Self::ProofOfFreshness, PROOF_WEIGHT_MAX),
            Some(Action::Present(_)) => (Self::Heartbeat, PROOF_WEIGHT_MAX),
            Some(Action::Order { .. }) => (Self::Order, LIGHT_WEIGHT_MAX),
            Some(_) => return None,
        };
        (transaction.name_count() == 0 && weight(transaction) <= weight_max).then_some(errand)
    }
}

/// Who is behind a transaction, among those who take one share: its signer or, since anyone may sign for a resolution,
/// the resolution itself.
pub fn author(transaction: &Transaction) -> PeerKey {
    match transaction.action().map(AsRef::as_ref) {
        Some(Action::Resolve(resolution, _)) => PeerKey(Hash::of("resolution as author", resolution).0),
        _ => transaction.signer(),
    }
}

impl Sponsors {
    /// The broker whose share a transaction takes. One that is too old takes no broker's, since the log is full of those.
    pub fn of(&mut self, tip: &State, transaction: &Transaction) -> Option<BrokerId> {
        if tip.id.height.since(transaction.read_height()) > WINDOW_BLOCKS {
            return None;
        }
        let (registry, signer) = (&tip.registry, transaction.signer());
        let action = transaction.action().map(AsRef::as_ref);
        if let Some(Action::Resolve(resolution, approvals)) = action {
            let is_due = resolution.sequence == registry.resolutions() && registry.is_approved_by(approvals);
            return is_due.then_some(RESOLUTIONS);
        }
        let broker = registry.sponsor(&signer, action, tip.header().time);
        if broker.is_some() || Errand::of(transaction) != Some(Errand::ProofOfFreshness) {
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
