//! Whether a broker has been expelled, with as few questions to the registry as can show that.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use proofs::registry::{Registry, Topic};
use proofs::{BrokerId, CertifiedHeader, Genesis, Hash, Header, Height};

use crate::client::persist;
use crate::{Client, Error};

/// What the registry last said of each broker that was asked about.
pub struct Memberships(Mutex<BTreeMap<BrokerId, Membership>>);

#[derive(Clone, Copy)]
enum Membership {
    Expelled,
    /// An expulsion takes a broker's stake, so this holds wherever the broker table has this root.
    Staked(Hash, Height),
    /// This holds only wherever the whole registry has this root.
    Unstaked(Hash, Height),
}

impl Membership {
    fn of(broker: BrokerId, registry: &Registry, header: &Header) -> Self {
        if registry.account(broker).is_some_and(|account| account.is_removed) {
            Self::Expelled
        } else if registry.broker(broker).is_some_and(|broker| broker.stake > 0) {
            Self::Staked(header.brokers, header.height)
        } else {
            Self::Unstaked(header.registry, header.height)
        }
    }

    fn is_expelled_at(self, header: &Header) -> Option<bool> {
        match self {
            Self::Expelled => Some(true),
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
        self.0.lock().insert(broker, Membership::of(broker, registry, header));
    }
}

impl Client {
    /// Whether a resolution has removed `broker`, as of `header` or later.
    pub async fn is_expelled(&self, broker: BrokerId, header: &Header) -> Result<bool, Error> {
        let (core, deadline) = (&self.core, self.core.deadline());
        let known = core.memberships.0.lock().get(&broker).and_then(|known| known.is_expelled_at(header));
        if let Some(is_expelled) = known {
            return Ok(is_expelled);
        }
        let ask = || core.registry_and_header(Topic::Account(broker), deadline);
        let (registry, later) = Box::pin(persist(deadline, ask)).await?;
        Ok(matches!(Membership::of(broker, &registry, &later), Membership::Expelled))
    }
}
