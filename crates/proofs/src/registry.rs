//! The brokers, their stake, their peers, and who may write what.

use std::collections::{BTreeSet, HashMap};
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::bls::{BlsSignature, VotingKey};
use crate::codec::{List, Text, invalid};
use crate::{Address, BrokerId, Contact, Hash, Key, PeerId, PeerKey, Shard, Shards, Writer};

pub type Name = Text<64>;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Broker {
    pub name: Name,
    pub root: PeerKey,
    pub stake: u32,
}

/// A key that a broker has enrolled. One that only writes, as a program's does, needs no address.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Peer {
    pub name: Name,
    pub key: PeerKey,
    pub broker: BrokerId,
    pub address: Option<Address>,
    pub may_write: bool,
    pub voter: Option<Voter>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Voter {
    pub key: VotingKey,
    pub possession: BlsSignature,
}

/// A namespace that any broker may write.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Namespace {
    pub name: Name,
    pub sharing: Sharing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Sharing {
    Open,
    /// Only a live row's own broker, or the steward, may write over it.
    Held {
        steward: Option<BrokerId>,
    },
}

/// What a broker may do with a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Right {
    Own,
    Shared(Sharing),
    None,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadRegistry {
    #[error("{0} is listed twice")]
    Twice(String),
    #[error("peer {0} belongs to a broker that is not listed")]
    NoSuchBroker(Name),
    #[error("{0} cannot be a broker's or a namespace's name: use letters, digits, '-', '_' and '.'")]
    BadName(Name),
    #[error("no broker with stake has a peer that can vote and be reached")]
    NoVoters,
    #[error("peer {0} has not proved that its voting key is its own")]
    NotPossessed(Name),
    #[error("a shard's keeper is not a peer that can be reached")]
    NoSuchKeeper,
    #[error("there are too many brokers, peers or namespaces")]
    TooLarge,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Lists {
    brokers: List<Broker, 65_535>,
    peers: List<Peer, 1_000_000>,
    namespaces: List<Namespace, 255>,
    keepers: List<List<PeerId, 255>, { Shards::COUNT_MAX }>,
}

#[derive(Clone, Debug)]
pub struct Registry {
    lists: Lists,
    root: Hash,
    ids: HashMap<PeerKey, PeerId>,
    kept: Vec<Vec<Shard>>,
}

impl Peer {
    pub fn contact(&self) -> Option<Contact> {
        Some(Contact { key: self.key, address: self.address.clone()? })
    }
}

impl Registry {
    /// Makes a first registry, and gives each of `shards` its keepers.
    pub fn found(
        brokers: Vec<Broker>,
        peers: Vec<Peer>,
        namespaces: Vec<Namespace>,
        shards: Shards,
        keepers_per_shard: u8,
    ) -> Result<Self, BadRegistry> {
        let unproved = |peer: &&Peer| peer.voter.as_ref().is_some_and(|v| !v.key.is_possessed(&v.possession));
        if let Some(peer) = peers.iter().find(unproved) {
            return Err(BadRegistry::NotPossessed(peer.name.clone()));
        }
        Self::index(Lists {
            keepers: List::first_of(assign_keepers(&peers, shards, keepers_per_shard.into())),
            brokers: List::new(brokers).map_err(|_| BadRegistry::TooLarge)?,
            peers: List::new(peers).map_err(|_| BadRegistry::TooLarge)?,
            namespaces: List::new(namespaces).map_err(|_| BadRegistry::TooLarge)?,
        })
    }

    fn index(lists: Lists) -> Result<Self, BadRegistry> {
        check_names(lists.brokers.iter().map(|broker| &broker.name))?;
        check_names(lists.namespaces.iter().map(|namespace| &namespace.name))?;
        let mut ids = HashMap::new();
        for (id, peer) in (0..).map(PeerId).zip(&lists.peers) {
            if peer.broker.0 as usize >= lists.brokers.len() {
                return Err(BadRegistry::NoSuchBroker(peer.name.clone()));
            }
            if ids.insert(peer.key, id).is_some() {
                return Err(BadRegistry::Twice(peer.key.to_string()));
            }
        }
        let mut kept = vec![Vec::new(); lists.peers.len()];
        for (shard, keepers) in (0..).map(Shard).zip(&lists.keepers) {
            for keeper in keepers {
                kept.get_mut(keeper.0 as usize).ok_or(BadRegistry::NoSuchKeeper)?.push(shard);
            }
        }
        let registry = Self { root: Hash::of("registry", &lists), lists, ids, kept };
        if registry.voters().is_empty() { Err(BadRegistry::NoVoters) } else { Ok(registry) }
    }

    pub fn root(&self) -> Hash {
        self.root
    }

    pub fn broker(&self, id: BrokerId) -> Option<&Broker> {
        self.lists.brokers.get(id.0 as usize)
    }

    pub fn brokers(&self) -> impl Iterator<Item = (BrokerId, &Broker)> {
        (0..).map(BrokerId).zip(&self.lists.brokers)
    }

    pub fn peer(&self, id: PeerId) -> Option<&Peer> {
        self.lists.peers.get(id.0 as usize)
    }

    pub fn peers(&self) -> impl Iterator<Item = (PeerId, &Peer)> {
        (0..).map(PeerId).zip(&self.lists.peers)
    }

    pub fn namespaces(&self) -> &[Namespace] {
        &self.lists.namespaces
    }

    pub fn find(&self, key: &PeerKey) -> Option<(PeerId, &Peer)> {
        let id = *self.ids.get(key)?;
        Some((id, self.peer(id)?))
    }

    /// Who `key` writes as, if it may write at all.
    pub fn writer(&self, key: &PeerKey) -> Option<Writer> {
        let (id, peer) = self.find(key)?;
        peer.may_write.then_some(Writer { broker: peer.broker, peer: id })
    }

    pub fn right(&self, broker: BrokerId, key: &Key) -> Right {
        let namespace = key.namespace();
        match namespace.strip_prefix('@') {
            Some(owner) if self.broker(broker).is_some_and(|broker| *broker.name == *owner) => Right::Own,
            Some(_) => Right::None,
            None => (self.namespaces().iter().find(|shared| *shared.name == *namespace))
                .map_or(Right::None, |shared| Right::Shared(shared.sharing)),
        }
    }

    pub fn keepers(&self, shard: Shard) -> impl Iterator<Item = Contact> {
        let keepers = self.lists.keepers.get(usize::from(shard.0)).into_iter().flatten();
        keepers.filter_map(|id| self.peer(*id)?.contact())
    }

    pub fn shards_kept_by(&self, peer: PeerId) -> &[Shard] {
        self.kept.get(peer.0 as usize).map_or(&[], Vec::as_slice)
    }

    /// Each broker in the draw, with its stake and the peers that the stake is spread over.
    pub fn voters(&self) -> Vec<(BrokerId, u32, Vec<&Peer>)> {
        let mut voters: Vec<_> = self.brokers().map(|(id, broker)| (id, broker.stake, Vec::new())).collect();
        for peer in self.lists.peers.iter().filter(|peer| peer.voter.is_some() && peer.address.is_some()) {
            voters[peer.broker.0 as usize].2.push(peer);
        }
        voters.retain(|(_, stake, peers)| *stake > 0 && !peers.is_empty());
        voters
    }
}

fn check_names<'a>(names: impl Iterator<Item = &'a Name>) -> Result<(), BadRegistry> {
    let mut seen = BTreeSet::new();
    for name in names {
        if name.is_empty() || !name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte))
        {
            return Err(BadRegistry::BadName(name.clone()));
        }
        if !seen.insert(name) {
            return Err(BadRegistry::Twice(name.to_string()));
        }
    }
    Ok(())
}

/// Fills each shard's places with the peers that keep least. A broker gets a second place in a shard only
/// once every broker has had a first, so enrolling many peers buys it nothing.
fn assign_keepers(peers: &[Peer], shards: Shards, places: usize) -> Vec<List<PeerId, 255>> {
    let reachable = (0..).map(PeerId).zip(peers).filter(|(_, peer)| peer.address.is_some());
    let mut queue: BTreeSet<_> =
        reachable.map(|(id, peer)| (0, Hash::of("keeper", &id), id, peer.broker)).collect();
    let fill = |shard: Shard| {
        let mut chosen = Vec::new();
        let mut placed = HashMap::<BrokerId, usize>::new();
        for turn in 0..places {
            let free = queue.iter().filter(|(.., broker)| {
                let count = placed.entry(*broker).or_default();
                let has_a_turn = *count == turn;
                *count += usize::from(has_a_turn);
                has_a_turn
            });
            let picked: Vec<_> = free.take(places - chosen.len()).copied().collect();
            picked.iter().for_each(|candidate| _ = queue.remove(candidate));
            chosen.extend(picked);
        }
        let requeued = |&(load, _, id, broker)| (load + 1, Hash::of("keeper", &(id, shard)), id, broker);
        queue.extend(chosen.iter().map(requeued));
        List::first_of(chosen.iter().map(|(_, _, id, _)| *id))
    };
    shards.all().map(fill).collect()
}

impl BorshSerialize for Registry {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.lists.serialize(writer)
    }
}

impl BorshDeserialize for Registry {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Self::index(Lists::deserialize_reader(reader)?).map_err(invalid)
    }
}
