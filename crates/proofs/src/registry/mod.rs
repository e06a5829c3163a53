//! The brokers, their stake, their peers, who is present, who keeps what, and who may write what.
//!
//! It changes only by certified [`Action`]s and by rules that every block applies, so all who follow the log
//! derive the same one. Only the pool holds it whole. Anyone else is sent an [`RegistryProof`] of the rows that it
//! needs, which is the same registry with the other rows hidden.

mod action;
mod archivists;
mod bars;
mod budget;
mod bundle;
mod closing;
mod column;
mod cosigned;
mod custody;
mod enact;
mod enrolment;
mod epoch_set;
mod forecast;
mod index;
mod invitation_terms;
mod invitations;
mod keepers;
mod lacks;
mod mark;
mod parts;
mod places;
mod predecessor;
mod presence;
mod proposals;
mod readiness;
mod recover;
mod registry_proof;
mod resign;
mod roll_call;
mod rotation;
mod rows;
mod stake_line;
mod standby;
mod upgrade;
mod vault;
mod witness;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

pub use self::action::{
    Action, Applicant, Approval, BrokerOp, Card, CommittedAction, GovernanceOp, Invitation, NewRoot,
    PROPOSED_OPS_MAX, Refusal, Resolution,
};
pub use self::budget::Budget;
pub use self::bundle::Bundle;
pub(crate) use self::bundle::pre_recovery_digest;
pub(crate) use self::column::Column;
pub(crate) use self::cosigned::{Checkpoint, Checkpoints, Drift, Table};
pub use self::cosigned::{Cosigner, cosigned_digest};
pub use self::enact::NextRegistry;
pub use self::enrolment::{EnrolmentClaim, EnrolmentProof};
pub use self::epoch_set::EpochSet;
pub use self::forecast::{QuorumOutlook, SeatChange};
use self::index::Index;
pub use self::invitation_terms::{InvitationRights, Invitations, ListedInvitation, Rollout};
pub use self::lacks::{Lacks, Missing};
pub use self::mark::{VIA, has_ready_mark, with_ready_mark};
pub use self::parts::Gap;
pub use self::predecessor::{Beginning, Handed, LAST_BLOCKS_MAX, PreRecoveryEpochs, Predecessor};
pub use self::presence::{Attendance, Stake};
pub use self::proposals::{OpenResolution, ProposalEnd, ProposalPage};
pub use self::readiness::{Readiness, ReadyVoters};
pub use self::recover::Dropped;
pub use self::registry_proof::{RegistryProof, Topic};
use self::rows::Keepers;
pub use self::rows::{Account, BROKERS_MAX, Broker, Entry, Name, Namespace, Peer, Right, Sharing, Voter};
pub use self::rows::{Presence, VaultDuty, is_plain};
pub use self::upgrade::Switch;
use self::upgrade::Upgrade;
pub use self::vault::{
    Assignment, AssignmentId, Health, PreRecovery, Rebuildable, Renewal, Report, Vault, panel,
};
use crate::codec::List;
use crate::version::{extended, is_default};
use crate::{
    BrokerId, Contact, Epoch, FederationId, Hash, Height, PeerId, PeerKey, Protocol, Rule, Shard, Shards,
    Writer,
};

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
    #[error("{0} has not proved that its voting or witness key is its own")]
    NotPossessed(Name),
    #[error("there are too many brokers, peers or namespaces")]
    TooLarge,
}

#[derive(Clone, Debug, Default)]
struct Head {
    namespaces: List<Namespace, 255>,
    /// The number that the next resolution must bear.
    resolutions: u64,
    /// The last broker whose peers were considered for shards.
    considered: BrokerId,
    /// The next shard to look at, and how many more are to be looked at in a hurry.
    next_shard: u16,
    hurried: u16,
    archive: Health,
    rebuildable: Rebuildable,
    safe_epochs: EpochSet,
    v2: HeadV2,
}

extended! {
    Head { namespaces, resolutions, considered, next_shard, hurried, archive, rebuildable, safe_epochs } + { v2 }
}

/// What protocol version 2 adds to the registry. Every registry proof carries it. Under version 1 every field but
/// `upgrade` keeps its default value, and `upgrade` does until peers say that they are ready.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct HeadV2 {
    upgrade: Upgrade,
    closed_at: Option<Height>,
    budget: Budget,
    /// The stake that has left the draw by its own act since the last resolution.
    resigned_stake: u64,
    /// The one federation that may be restored from this closed log. Protocol version 4 adds it.
    successor: Option<FederationId>,
}

extended!(HeadV2 { upgrade, closed_at } + { budget, resigned_stake } + { successor });

#[derive(Clone, Debug, Default)]
struct Rows {
    head: Head,
    brokers: Column<Broker>,
    accounts: Column<Account>,
    peers: Column<Entry>,
    keepers: Column<Keepers>,
    checkpoints: Checkpoints,
    vaults: Column<Vault>,
    governance: Governance,
}

extended! {
    Rows { head, brokers, accounts, peers, keepers, checkpoints, vaults } + { governance }, marked EXTENDED_OUTER
}

/// The columns that protocol version 2 adds.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Governance {
    /// During an upgrade, one row: the last closing block's count, for peers that hold no registry.
    readiness: Column<(Height, Readiness)>,
    proposals: Column<OpenResolution>,
}

impl Rows {
    fn root(&self) -> Hash {
        let Self { head, brokers, accounts, peers, keepers, checkpoints, vaults, governance } = self;
        let columns = [
            brokers.root(),
            accounts.root(),
            peers.root(),
            keepers.root(),
            checkpoints.root(),
            vaults.root(),
        ];
        match is_default(governance) {
            true => Hash::of("registry", &(head, columns)),
            false => Hash::of(
                "governed registry",
                &(head, columns, governance.readiness.root(), governance.proposals.root()),
            ),
        }
    }
}

/// Cheap to clone. One that came of an [`RegistryProof`] knows only the rows that were shown.
#[derive(Clone, Debug, Default)]
pub struct Registry {
    rows: Rows,
    index: Index,
}

/// Whether all that precedes the first `/` of `key` is `namespace`.
fn is_in(key: &[u8], namespace: &[u8]) -> bool {
    key.iter().take_while(|byte| **byte != b'/').eq(namespace)
}

impl Registry {
    /// Makes a first registry, in which every peer that can be reached is present, and every shard has its keepers.
    pub fn found(
        brokers: Vec<Broker>,
        peers: Vec<Peer>,
        namespaces: Vec<Namespace>,
        shards: Shards,
        keepers_per_shard: u8,
    ) -> Result<Self, BadRegistry> {
        check_names(brokers.iter().map(|broker| &broker.name))?;
        check_names(namespaces.iter().map(|namespace| &namespace.name))?;
        if brokers.len() > BROKERS_MAX || peers.len() > rows::PEERS_MAX {
            return Err(BadRegistry::TooLarge);
        }
        let witnesses = brokers.iter().map(|broker| (&broker.name, &broker.witness));
        let mut keys = witnesses.chain(peers.iter().map(|peer| (&peer.name, &peer.voter)));
        if let Some((name, _)) = keys.find(|(_, key)| key.as_ref().is_some_and(|key| !key.is_possessed())) {
            return Err(BadRegistry::NotPossessed(name.clone()));
        }

        let keepers = keepers::first(&peers, shards, keepers_per_shard.into());
        let mut kept = vec![Vec::new(); peers.len()];
        for (shard, keepers) in shards.all().zip(&keepers) {
            keepers.iter().for_each(|keeper| kept[keeper.0 as usize].push(shard));
        }
        let namespaces = List::new(namespaces).map_err(|_| BadRegistry::TooLarge)?;
        let rows = Rows {
            head: Head { namespaces, ..Head::default() },
            accounts: brokers.iter().map(|_| Account::default()).collect(),
            brokers: brokers.into_iter().collect(),
            keepers: keepers.into_iter().map(|peers| Keepers { peers, ..Keepers::default() }).collect(),
            ..Rows::default()
        };
        let mut registry = Self { rows, index: Index::default() }.starting_on(Protocol::NEWEST);
        for (peer, shards) in peers.into_iter().zip(kept) {
            if registry.broker(peer.broker).is_none() {
                return Err(BadRegistry::NoSuchBroker(peer.name));
            }
            if registry.find(&peer.key).is_some() {
                return Err(BadRegistry::Twice(peer.key.to_string()));
            }
            let presence = if peer.address.is_some() { Presence::Present(Epoch(0)) } else { Presence::Never };
            registry.add(Entry {
                shards: List::first_of(shards),
                ..Entry::new(peer, presence, Protocol::NEWEST)
            });
        }
        if registry.line().is_empty() { Err(BadRegistry::NoVoters) } else { Ok(registry) }
    }

    pub fn root(&self) -> Hash {
        self.rows.root()
    }

    /// Whether no row is hidden. This looks at them all.
    pub fn is_whole(&self) -> bool {
        let Rows { head: _, brokers, accounts, peers, keepers, checkpoints, vaults, governance } = &self.rows;
        brokers.is_whole()
            && accounts.is_whole()
            && peers.is_whole()
            && keepers.is_whole()
            && checkpoints.is_whole()
            && vaults.is_whole()
            && governance.readiness.is_whole()
            && governance.proposals.is_whole()
    }

    pub fn broker(&self, id: BrokerId) -> Option<&Broker> {
        self.rows.brokers.get(id.0)
    }

    pub fn brokers(&self) -> impl Iterator<Item = (BrokerId, &Broker)> {
        self.rows.brokers.iter().map(|(id, broker)| (BrokerId(id), broker))
    }

    /// The broker with exactly the name `typed`, or else all those whose names differ from it only in case. The log allows
    /// such pairs, though no tool proposes one.
    pub fn brokers_meant_by(&self, typed: &str) -> Vec<(BrokerId, &Broker)> {
        let mut alike = Vec::from_iter(self.brokers().filter(|(_, broker)| broker.answers_to(typed)));
        if let Some(exact) = alike.iter().position(|(_, broker)| *broker.name == *typed.trim()) {
            return vec![alike.swap_remove(exact)];
        }
        alike
    }

    /// The root of the broker table alone, which is all that a checkpoint is checked against.
    pub fn brokers_root(&self) -> Hash {
        self.rows.brokers.root()
    }

    pub(crate) fn broker_table(&self) -> &Column<Broker> {
        &self.rows.brokers
    }

    pub(crate) fn checkpoints(&self) -> &Checkpoints {
        &self.rows.checkpoints
    }

    pub fn account(&self, id: BrokerId) -> Option<&Account> {
        self.rows.accounts.get(id.0)
    }

    /// A height after which this log has replaced no key of `broker`'s peers, if the registry can tell.
    pub fn keys_unchanged_since(&self, broker: BrokerId) -> Option<Height> {
        let account = self.account(broker).filter(|_| self.protocol().has(crate::Rule::DatedRotations))?;
        Some(account.rotated.max(self.protocol_since()))
    }

    /// Brings into the cache what [`Self::right`] needs of `writers`, and the bars of `owners`.
    pub fn prefetch(&self, writers: impl Iterator<Item = BrokerId>, owners: impl Iterator<Item = BrokerId>) {
        for broker in self.rows.brokers.get_all(writers.map(|id| id.0)) {
            std::hint::black_box(broker.name.bytes().next());
        }
        for account in self.rows.accounts.get_all(owners.map(|id| id.0)) {
            std::hint::black_box((account.is_removed, account.barred.len()));
        }
    }

    /// A revoked peer has none, and its number is never used again.
    pub fn entry(&self, id: PeerId) -> Option<&Entry> {
        self.rows.peers.get(id.0)
    }

    /// Whether that number is shown to have been given out and given up. No registry from before the peer's time shows so.
    pub fn has_revoked(&self, id: PeerId) -> bool {
        id.0 < self.rows.peers.len() && !self.rows.peers.hides(id.0) && self.entry(id).is_none()
    }

    pub fn peer(&self, id: PeerId) -> Option<&Peer> {
        self.entry(id).map(|entry| &entry.peer)
    }

    pub fn peers(&self) -> impl Iterator<Item = (PeerId, &Peer)> {
        self.rows.peers.iter().map(|(id, entry)| (PeerId(id), &entry.peer))
    }

    pub fn namespaces(&self) -> &[Namespace] {
        &self.rows.head.namespaces
    }

    /// The number that the next [`Resolution`] must bear.
    pub fn resolutions(&self) -> u64 {
        self.rows.head.resolutions
    }

    pub fn find(&self, key: &PeerKey) -> Option<(PeerId, &Peer)> {
        let (Writer { peer: id, .. }, _) = *self.index.keys.get(key)?;
        Some((id, self.peer(id)?))
    }

    /// Who `key` writes as, if it may write at all.
    pub fn writer(&self, key: &PeerKey) -> Option<Writer> {
        self.index.keys.get(key).and_then(|(writer, may_write)| may_write.then_some(*writer))
    }

    pub fn right(&self, broker: BrokerId, key: &[u8]) -> Right {
        let is_own = |owner| self.broker(broker).is_some_and(|broker| is_in(owner, broker.name.as_bytes()));
        match key.strip_prefix(b"@") {
            Some(owner) if is_own(owner) => {
                let mut folders = owner.split(|byte| *byte == b'/');
                if folders.nth(1) == Some(b".keys") { Right::Root } else { Right::Own }
            }
            Some(_) => Right::None,
            None => self.sharing(key).map_or(Right::None, Right::Shared),
        }
    }

    /// Whether no one may write `key` any more, whatever its [`Right`], since version 1 kept freight there.
    pub fn has_frozen(&self, key: &[u8]) -> bool {
        crate::claims::is_frozen(key) && self.protocol().has(Rule::Claims)
            || crate::next_release::freezes(key) && self.protocol() > Protocol::NEWEST
    }

    /// How `key` is shared, unless it is a broker's own or in no namespace.
    pub fn sharing(&self, key: &[u8]) -> Option<Sharing> {
        let mut namespaces = self.namespaces().iter().filter(|_| !key.starts_with(b"@"));
        namespaces.find(|shared| is_in(key, shared.name.as_bytes())).map(|shared| shared.sharing)
    }

    /// The keepers of `shard` that are present or, if none is, all of them.
    ///
    /// Brokers take turns, in an order that is the same for every shard, so a peer that is late in one list is late
    /// in the others. Clients ask the first few, and most peers are then asked by no one. The order goes by the
    /// broker's number, which enrolling more peers cannot change. Those that have ignored a roll call come last.
    pub fn keepers(&self, shard: Shard) -> impl Iterator<Item = Contact> {
        let mut all =
            Vec::from_iter(self.keeper_ids(shard).iter().filter_map(|id| Some((id, self.entry(*id)?))));
        if all.iter().any(|(_, entry)| entry.presence.is_present()) {
            all.retain(|(_, entry)| entry.presence.is_present());
        }
        all.sort_unstable_by_key(|(id, _)| *id);
        let mut turns = BTreeMap::<BrokerId, usize>::new();
        let rank = |(id, Entry { peer, .. }): (&PeerId, &Entry)| {
            let turn = turns.entry(peer.broker).and_modify(|turn| *turn += 1).or_default();
            Some(((self.is_silent(*id, shard), *turn, Hash::of("rank", &peer.broker)), peer.contact()?))
        };
        BTreeMap::from_iter(all.into_iter().filter_map(rank)).into_values()
    }

    /// The keepers of every shard whose keepers have changed at `height` or since, each once.
    pub fn keepers_changed_from(&self, height: Height) -> impl Iterator<Item = Contact> {
        let changed = self.rows.keepers.iter().filter(|(_, keepers)| keepers.changed >= height);
        let ids: BTreeSet<_> = changed.flat_map(|(_, keepers)| &keepers.peers).collect();
        ids.into_iter().filter_map(|id| self.peer(*id)?.contact())
    }

    fn keeper_ids(&self, shard: Shard) -> &[PeerId] {
        self.rows.keepers.get(shard.0.into()).map_or(&[], |keepers| &keepers.peers)
    }

    /// The keepers that have been let go from `shard`, and wait for the archive, each with the height since which it has.
    fn leavers(&self, shard: Shard) -> &[(PeerId, Height)] {
        self.rows.keepers.get(shard.0.into()).map_or(&[], |keepers| &keepers.leaving)
    }

    /// Whom a keeper can copy `shard` from: its [keepers](Self::keepers) that are not silent, and then the present peers that are leaving it.
    pub fn holders(&self, shard: Shard) -> impl Iterator<Item = Contact> {
        let leavers = self.leavers(shard).iter().filter_map(|(id, _)| self.entry(*id));
        let present = leavers.filter(|entry| entry.presence.is_present());
        let is_silent =
            move |keeper: &Contact| self.find(&keeper.key).is_some_and(|(id, _)| self.is_silent(id, shard));
        self.keepers(shard)
            .filter(move |keeper| !is_silent(keeper))
            .chain(present.filter_map(|entry| entry.peer.contact()))
    }

    pub fn shards_kept_by(&self, peer: PeerId) -> &[Shard] {
        self.entry(peer).map_or(&[], |entry| &entry.shards)
    }

    /// The last block that changed `entry`, or who else keeps its shards, or that closed the log.
    pub fn place_changed(&self, entry: &Entry) -> Height {
        let shards = entry
            .shards
            .iter()
            .chain(&entry.leaving)
            .filter_map(|shard| self.rows.keepers.get(shard.0.into()));
        shards.map(|keepers| keepers.changed).chain(self.closed_at()).fold(entry.changed, Height::max)
    }
}

impl Broker {
    /// Whether someone who types `name` could mean this broker.
    pub fn answers_to(&self, name: &str) -> bool {
        self.name.eq_ignore_ascii_case(name.trim())
    }
}

fn check_names<'a>(names: impl Iterator<Item = &'a Name>) -> Result<(), BadRegistry> {
    let mut seen = BTreeSet::new();
    for name in names {
        if !rows::is_plain(name) {
            return Err(BadRegistry::BadName(name.clone()));
        }
        if !seen.insert(name) {
            return Err(BadRegistry::Twice(name.to_string()));
        }
    }
    Ok(())
}

impl BorshSerialize for Registry {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.rows.serialize(writer)
    }
}

impl BorshDeserialize for Registry {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Rows::deserialize_reader(reader).map(Self::of)
    }
}
