//! A few of the registry's rows, with the proof that a certified header commits to them.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Governance, Registry, Rows};
use crate::{BadProof, BrokerId, Header, PeerId, PeerKey, Shard, Writer};

/// What a registry proof is about. Every one also shows the namespaces, and the next resolution's number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Topic {
    /// The peer with this key, and its broker.
    Peer(PeerKey),
    /// The same, and every keeper of that peer's shards.
    Place(PeerKey),
    Keepers(Shard),
    Writer(Writer),
    /// A broker, its account and all of its peers.
    Broker(BrokerId),
    Brokers,
    Vault(Shard),
    /// A vault, and every peer that has a part in it.
    Archivists(Shard),
    /// Every broker with its account, which is all of the registry that a restore takes over.
    Accounts,
    /// A broker and its account, without its peers.
    Account(BrokerId),
    /// The last count of readiness for an upgrade, and a page of the proposals that are numbered below `before`.
    Governance {
        before: u32,
    },
    /// The account of every broker that has been expelled. It is proved only against a header that counts those.
    Expelled,
}

impl Topic {
    /// With the newest proposals.
    pub const GOVERNANCE: Self = Self::Governance { before: u32::MAX };
}

/// A claim about some rows.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct RegistryProof(pub(super) Rows);

/// The rows of a topic.
#[derive(Default)]
struct Wanted {
    brokers: Vec<u32>,
    accounts: Vec<u32>,
    peers: BTreeSet<PeerId>,
    shards: Vec<Shard>,
    vault: Option<u32>,
    readiness: Option<u32>,
    proposals: std::ops::Range<u32>,
}

impl Registry {
    fn wanted(&self, topic: Topic) -> Wanted {
        let mut wanted = Wanted::default();
        match topic {
            Topic::Peer(key) | Topic::Place(key) => {
                if let Some((id, peer)) = self.find(&key) {
                    (wanted.brokers, wanted.peers) = (vec![peer.broker.0], [id].into());
                    if let Some(entry) = self.entry(id).filter(|_| topic == Topic::Place(key)) {
                        wanted.shards.extend(entry.held().iter());
                        let leavers = wanted.shards.iter().flat_map(|shard| self.leavers(*shard));
                        wanted.peers.extend(leavers.map(|(id, _)| id));
                    }
                }
            }
            Topic::Keepers(shard) => wanted.shards.push(shard),
            Topic::Writer(Writer { broker, peer }) => {
                (wanted.brokers, wanted.peers) = (vec![broker.0], [peer].into())
            }
            Topic::Broker(broker) => {
                (wanted.brokers, wanted.accounts) = (vec![broker.0], vec![broker.0]);
                wanted.peers.extend(self.peers_of(broker).map(|(id, _)| id));
            }
            Topic::Account(broker) => (wanted.brokers, wanted.accounts) = (vec![broker.0], vec![broker.0]),
            Topic::Expelled => wanted.accounts.extend(self.expelled().map(|broker| broker.0)),
            Topic::Vault(vault) => wanted.vault = Some(vault.0.into()),
            Topic::Archivists(vault) => {
                wanted.vault = Some(vault.0.into());
                let vault = self.vault(vault).into_iter();
                wanted
                    .peers
                    .extend(vault.flat_map(|vault| vault.peers().chain(vault.elders.iter().copied())));
            }
            Topic::Governance { before } => {
                wanted.readiness = Some(0);
                wanted.proposals =
                    self.proposals_before(before).first..before.min(self.rows.governance.proposals.len());
            }
            Topic::Brokers | Topic::Accounts => {
                wanted.brokers.extend(0..self.rows.brokers.len().min(super::BROKERS_MAX as u32));
                wanted.accounts.extend(wanted.brokers.iter().filter(|_| topic == Topic::Accounts));
            }
        }
        wanted.peers.extend(wanted.shards.iter().flat_map(|shard| self.keeper_ids(*shard)));
        wanted
    }

    pub fn registry_proof(&self, topic: Topic) -> RegistryProof {
        let (wanted, rows) = (self.wanted(topic), &self.rows);
        RegistryProof(Rows {
            head: rows.head.clone(),
            brokers: rows.brokers.showing(wanted.brokers),
            accounts: rows.accounts.showing(wanted.accounts),
            peers: rows.peers.showing(wanted.peers.iter().map(|id| id.0)),
            keepers: rows.keepers.showing(wanted.shards.iter().map(|shard| shard.0.into())),
            checkpoints: rows.checkpoints.hidden(),
            vaults: rows.vaults.showing(wanted.vault),
            governance: Governance {
                readiness: rows.governance.readiness.showing(wanted.readiness),
                proposals: rows.governance.proposals.showing_range(wanted.proposals),
            },
        })
    }

    /// The same registry, with only its brokers in sight.
    pub fn only_brokers(&self) -> Self {
        Self::of(self.registry_proof(Topic::Brokers).0)
    }
}

impl RegistryProof {
    /// Rows are found by number, so that a key is *not* enrolled cannot be proved.
    /// Every other row of the topic is shown, or is shown not to exist.
    pub fn check(self, header: &Header, topic: Topic) -> Result<Registry, BadProof> {
        let registry = Registry::of(self.0);
        BadProof::unless(registry.root() == header.registry, "these rows are of another registry")?;
        let (wanted, rows) = (registry.wanted(topic), &registry.rows);
        let has_all_peers = |id: &u32| {
            let count = registry.account(BrokerId(*id)).map_or(0, |account| account.peers);
            matches!(topic, Topic::Accounts | Topic::Account(_) | Topic::Expelled)
                || registry.peers_of(BrokerId(*id)).count() == count as usize
        };
        let is_all_there = wanted.brokers.iter().all(|id| !rows.brokers.hides(*id))
            && wanted.accounts.iter().all(|id| !rows.accounts.hides(*id) && has_all_peers(id))
            && (topic != Topic::Expelled || header.expelled == Some(wanted.accounts.len() as u32))
            && wanted.peers.iter().all(|id| !rows.peers.hides(id.0))
            && wanted.vault.is_none_or(|vault| !rows.vaults.hides(vault))
            && wanted.readiness.is_none_or(|row| !rows.governance.readiness.hides(row))
            && !rows.governance.proposals.hides_any(&wanted.proposals)
            && wanted.shards.iter().all(|shard| !rows.keepers.hides(shard.0.into()));
        BadProof::unless(is_all_there, "a row that was asked for is left out").map(|()| registry)
    }
}
