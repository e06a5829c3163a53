//! Whose share of a batcher's backlog, and of a payload, a well-signed transaction takes.

use std::collections::HashMap;

use proofs::registry::Action;
use proofs::transaction::{Transaction, WINDOW_BLOCKS};
use proofs::{BrokerId, Hash, PeerKey};

use super::LIGHT_WEIGHT_MAX;
use crate::ledger::{State, weight};

/// Each purpose of a key queues as a key of its own, so a key's bookings never hold up its heartbeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Purpose {
    /// A root key's order or an approved resolution. Either may be what ends a flood.
    Governance,
    /// A peer that is not heard from loses its stake's seats.
    Heartbeat,
    /// It does nothing but get a receipt, which is how a client proves a read fresh.
    ProofOfFreshness,
    Other,
}

/// The signer or, since anyone may sign for a resolution, the resolution's hash.
pub type Author = (PeerKey, Purpose);

#[derive(Clone, Copy, Debug)]
pub struct Account {
    /// Strangers and resolutions have none.
    pub broker: Option<BrokerId>,
    pub author: Author,
}

impl Account {
    /// Believes the signer that `transaction` names.
    pub fn of(tip: &State, transaction: &Transaction) -> Self {
        let (registry, signer) = (&tip.registry, transaction.signer());
        let stranger = Self { broker: None, author: (signer, Purpose::Other) };
        // Anyone can copy old transactions out of the log.
        if tip.id.height.since(transaction.read_height()) > WINDOW_BLOCKS {
            return stranger;
        }
        // No broker will pay for it, so it must not take the room of those who do. A heavy one has its own queue, and
        // would never get its verdict among strangers'.
        if tip.overdraws(transaction).is_some() && weight(transaction) <= LIGHT_WEIGHT_MAX {
            return stranger;
        }
        let action = transaction.action().map(AsRef::as_ref);
        let broker = registry.sponsor(&signer, action, tip.header().time);
        let purpose = match action {
            Some(Action::Resolve(resolution, approvals)) => {
                if resolution.sequence != registry.resolutions() || !registry.is_approved_by(approvals) {
                    return stranger;
                }
                let hash = PeerKey(Hash::of("resolution as author", resolution).0);
                return Self { broker: None, author: (hash, Purpose::Governance) };
            }
            Some(Action::BrokerOp { .. }) if broker.is_some() => Purpose::Governance,
            Some(Action::Present(_)) => Purpose::Heartbeat,
            None if transaction.claims().is_none() && transaction.name_count() == 0 => {
                Purpose::ProofOfFreshness
            }
            _ => Purpose::Other,
        };
        Self { broker, author: (signer, purpose) }
    }

    pub fn is_governance(&self) -> bool {
        self.author.1 == Purpose::Governance
    }
}

/// Each broker by its root key, as of the broker table with this hash. The registry has no such index.
#[derive(Default)]
pub struct Roots(HashMap<PeerKey, BrokerId>, Option<Hash>);

impl Roots {
    /// Like [`Account::of`], but a root key's proof of freshness, which names no broker, is its broker's too.
    pub fn account(&mut self, tip: &State, transaction: &Transaction) -> Account {
        let (account, registry) = (Account::of(tip, transaction), &tip.registry);
        let Account { broker: None, author: (signer, Purpose::ProofOfFreshness) } = account else {
            return account;
        };
        let table = registry.brokers_root();
        if self.1.replace(table) != Some(table) {
            self.0 = registry.brokers().map(|(id, broker)| (broker.root, id)).collect();
        }
        let broker = self.0.get(&signer).copied().filter(|broker| registry.is_root(*broker, &signer));
        Account { broker, ..account }
    }
}
