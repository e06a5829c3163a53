//! What has been proved of the registry: names, signers, and which brokers have been expelled.

use std::collections::BTreeMap;

use parking_lot::{Mutex, RwLock};
use proofs::registry::{Name, Namespace, Registry};
use proofs::{BrokerId, CertifiedHeader, Genesis, Hash, Header, Height, PeerKey, Writer};

use crate::state::coalesce::Coalesced;

/// What the registry last said of each broker that was asked about. It serves for headers that do not count expulsions.
pub struct Memberships(pub Mutex<BTreeMap<BrokerId, Membership>>);

#[derive(Clone, Copy)]
pub enum Membership {
    /// By the block at this height.
    Expelled(Height),
    /// An expulsion takes a broker's stake, so this holds wherever the broker table has this root.
    Staked(Hash, Height),
    /// This holds only wherever the whole registry has this root.
    Unstaked(Hash, Height),
}

/// What can never change once it is in the registry, and so need be asked for only once.
pub struct Known {
    pub namespaces: RwLock<Vec<Namespace>>,
    /// Each broker's name and first sealing key.
    pub brokers: RwLock<BTreeMap<BrokerId, (Name, PeerKey)>>,
    /// Every broker that had been expelled by some height, with the block that did so.
    pub expelled: RwLock<BTreeMap<BrokerId, Height>>,
    /// The questions about those that are under way.
    pub expelled_asked: Coalesced<(), ()>,
    /// Only this client's own signers are looked up.
    pub signers: RwLock<BTreeMap<PeerKey, Writer>>,
}

impl Membership {
    pub fn of(broker: BrokerId, registry: &Registry, header: &Header) -> Self {
        if let Some(height) = registry.removed_at(broker) {
            Self::Expelled(height)
        } else if registry.broker(broker).is_some_and(|broker| broker.stake > 0) {
            Self::Staked(header.brokers, header.height)
        } else {
            Self::Unstaked(header.registry, header.height)
        }
    }

    pub fn is_expelled_at(self, header: &Header) -> Option<bool> {
        match self {
            Self::Expelled(_) => Some(true),
            Self::Staked(root, seen) => (root == header.brokers || header.height <= seen).then_some(false),
            Self::Unstaked(root, seen) => (root == header.registry || header.height <= seen).then_some(false),
        }
    }
}

impl Memberships {
    pub fn new(genesis: &Genesis) -> Self {
        let first = CertifiedHeader::genesis(genesis);
        let staked = genesis.registry().brokers().filter(|(_, broker)| broker.stake > 0);
        Self(Mutex::new(
            staked.map(|(id, _)| (id, Membership::Staked(first.brokers, first.height))).collect(),
        ))
    }

    /// `registry` is the one at `header`, and shows `broker`'s account.
    pub fn note(&self, broker: BrokerId, registry: &Registry, header: &Header) {
        let known = &mut *self.0.lock();
        // An answer of an earlier block may come later.
        if !matches!(known.get(&broker), Some(Membership::Expelled(_))) {
            known.insert(broker, Membership::of(broker, registry, header));
        }
    }
}

impl Known {
    pub fn new(genesis: &Genesis) -> Self {
        let namespaces = RwLock::new(genesis.registry().namespaces().to_vec());
        let (brokers, expelled, expelled_asked, signers) = Default::default();
        Self { namespaces, brokers, expelled, expelled_asked, signers }
    }
}
