//! As much of release 7089d78's formats as it takes to check one of its exports. Its logs cannot be run.
//!
//! Its headers, votes, shard tables and rows are protocol version 1's. Its brokers have no sealing key, its rosters have
//! no peer numbers, and its registry has a shorter head.

use std::io::Read;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::BlockId;
use crate::bls::VotingKey;
use crate::checkpoint::Route;
use crate::codec::{self, List};
use crate::pool::{self, MemberId, Pool};
use crate::provenance::{Earlier, Vouched};
use crate::registry::{
    self, Attendance, Checkpoints, Column, Cosigner, LAST_BLOCKS_MAX, Name, Namespace, Voter,
};
use crate::seats::SEATS;
use crate::settings::Settings;
use crate::table::Table;
use crate::{
    BadProof, BrokerId, ClaimedHeader, Contact, Epoch, Federation, FederationId, Hash, Leaf, PeerKey, Shards,
    Time, version,
};

const PLACES_MAX: usize = SEATS * pool::Roster::CREW_MAX;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Broker {
    name: Name,
    root: PeerKey,
    stake: u32,
    witness: Option<Voter>,
}

/// Only its brokers are ever shown.
#[derive(BorshSerialize, BorshDeserialize)]
struct Registry {
    head: Head,
    brokers: Column<Broker>,
    accounts: Column<()>,
    peers: Column<()>,
    keepers: Column<()>,
    checkpoints: Checkpoints,
    vaults: Column<()>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Head {
    namespaces: List<Namespace, 255>,
    counters: (u64, BrokerId, [u16; 2]),
    archive: (Epoch, Option<u8>, [u16; 3], bool),
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Roster {
    epoch: Epoch,
    seed: Hash,
    members: List<(Name, Contact, BrokerId, VotingKey, bool, bool), PLACES_MAX>,
    crews: List<MemberId, PLACES_MAX>,
    attendance: Attendance,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Predecessor(FederationId, Leaf, List<(BlockId, bool), LAST_BLOCKS_MAX>, Table, Registry);

/// The front of a genesis file.
#[derive(BorshDeserialize)]
pub struct Genesis {
    name: Name,
    time: Time,
    settings: Settings,
    registry: Registry,
    imported: List<Hash, { Shards::COUNT_MAX }>,
    predecessor: Option<Predecessor>,
    roster: Roster,
    id: FederationId,
}

/// The start of an export. The shards follow, as in any other.
#[derive(BorshDeserialize)]
pub struct Export {
    checkpoint: Option<Box<(Route<Broker>, Leaf)>>,
    epochs: List<(Roster, ClaimedHeader), 4096>,
    block: Earlier,
    registry: Registry,
}

fn read_after<T: BorshDeserialize, const N: usize>(magic: &[u8; N], input: &mut impl Read) -> Option<T> {
    <[u8; N]>::deserialize_reader(input).ok().filter(|found| found == magic)?;
    T::deserialize_reader(input).ok()
}

impl Cosigner for Broker {
    fn stake(&self) -> u32 {
        self.stake
    }

    fn witness(&self) -> Option<&Voter> {
        self.witness.as_ref()
    }
}

impl Registry {
    fn root(&self) -> Hash {
        let hidden = [
            self.accounts.root(),
            self.peers.root(),
            self.keepers.root(),
            self.checkpoints.root(),
            self.vaults.root(),
        ];
        Hash::of("registry", &(&self.head, self.brokers.root(), hidden))
    }
}

impl Roster {
    fn digest(&self) -> Hash {
        Hash::of("pool", self)
    }

    /// The same seats in today's layout, which counts votes alike.
    fn converted(self) -> pool::Roster {
        let Self { epoch, seed, members, crews, attendance } = self;
        let member = |(name, contact, broker, voting, may_lead, is_present)| pool::Member {
            peer: None,
            name,
            contact,
            broker,
            voting,
            may_lead,
            is_present,
        };
        let (members, (protocol, protocol_since)) =
            (List::first_of(members.into_iter().map(member)), Default::default());
        pool::Roster {
            epoch,
            seed,
            members,
            crews,
            attendance,
            protocol,
            protocol_since,
            incumbents: Default::default(),
        }
    }
}

impl Genesis {
    /// There is none unless `file` is a sound genesis file of that release.
    pub fn read(mut file: &[u8]) -> Option<Self> {
        let genesis: Self = read_after(version::LEGACY_GENESIS, &mut file)?;
        let Self { name, time, settings, registry, imported, predecessor, roster, id } = &genesis;
        let founding = Hash::of("founding", &(name, time, settings, registry.root(), imported, predecessor));
        let is_sound =
            id.0 == Hash::of("federation", &codec::encode(&(founding, roster))) && settings.check().is_ok();
        is_sound.then_some(genesis)
    }

    pub fn name(&self) -> &Name {
        &self.name
    }

    pub fn federation(&self) -> Federation {
        Federation { id: self.id, settings: self.settings, generation: Default::default() }
    }
}

impl Export {
    /// There is none unless `input` starts as an export of that release does, with the brokers that its header names.
    /// Release 882db9df gave its exports the same version, so only that tells the two apart.
    pub fn read(input: &mut impl Read) -> Option<Self> {
        read_after(version::EXPORT_V1, input).filter(|export: &Self| {
            export.registry.root() == export.leaf().header.registry && export.registry.brokers.is_whole()
        })
    }

    pub fn leaf(&self) -> &Leaf {
        &self.block.leaf
    }

    /// In order. Nothing can be sealed to any of them.
    pub fn brokers(&self) -> impl Iterator<Item = registry::Broker> {
        self.registry.brokers.iter().map(|(_, broker)| {
            let Broker { name, root, stake, witness } = broker.clone();
            registry::Broker { name, root, sealing: PeerKey([0; 32]), stake, witness }
        })
    }

    /// Any checkpoint is believed, and the answer says whether there was one.
    pub fn verify(self, genesis: &Genesis) -> Result<Vouched, BadProof> {
        let (federation, founders) = (genesis.federation(), &genesis.registry.brokers);
        let from = (federation.settings.origin, founders.root());
        let mut trusted =
            self.checkpoint.map(|it| it.0.follow(federation.id, founders, from, it.1)).transpose()?;
        let checkpoint = trusted.as_ref().map(|header| header.height);
        let epochs =
            self.epochs.first().zip(self.epochs.last()).map(|(first, last)| (first.0.epoch, last.0.epoch));
        for (roster, sealed) in self.epochs {
            let named = match &trusted {
                Some(last) => {
                    last.next_pool.filter(|_| last.height == federation.settings.closing(last.epoch))
                }
                None => Some(genesis.roster.digest()),
            };
            BadProof::unless(named == Some(roster.digest()), "the log names another pool")?;
            trusted = Some(sealed.verify(&Pool::of_any(federation, roster.converted())?)?);
        }
        let last = trusted.ok_or(BadProof("no one has signed its block"))?;
        Ok(Vouched { header: self.block.verify(&last)?, checkpoint, epochs })
    }
}
