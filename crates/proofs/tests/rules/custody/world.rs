//! A registry that is moved on block by block, beside the disks that its honest peers would have.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use fixtures::{found, secret};
use harborline_proofs::codec::List;
use harborline_proofs::genesis::Founding;
use harborline_proofs::registry::{
    Action, Assignment, BrokerOp, Card, CommittedAction, EpochSet, Peer, Registry, Report, Vault, panel,
};
use harborline_proofs::seats::Seats;
use harborline_proofs::settings::Settings;
use harborline_proofs::{BrokerId, CertifiedHeader, Genesis, Hash, Height, Leaf, PeerId, Shard, Shards};

/// What the liars say of the archive. They never make a snapshot, and always say that they have filled their shards.
#[derive(Clone, Copy, PartialEq)]
pub enum Lies {
    /// That they hold whatever they are given.
    Claim,
    /// The same, and that all others fail every audit.
    Accuse,
    /// That they hold whatever they are given, but for a snapshot that is not safe yet.
    Stale,
    /// That they hold what they have just been told to drain.
    Hoard,
    Nothing,
}

/// What an honest peer has on its disk for one assignment.
pub struct Volumes {
    places: Seats,
    epochs: u32,
    snapshots: Vec<Height>,
}

/// Its peers say what real ones would, and a liar says more.
pub struct World {
    genesis: Arc<Genesis>,
    pub registry: Registry,
    pub settings: Settings,
    pub last: Leaf,
    pub away: BTreeSet<PeerId>,
    pub liars: BTreeSet<BrokerId>,
    pub lies: Lies,
    /// The honest peers that have spent their `archive_megabytes`, and so fill no more.
    pub full: BTreeSet<PeerId>,
    /// The shards on honest peers' disks. A keeper clears one as soon as it hears that it has been let go.
    pub copies: BTreeSet<(Shard, PeerId)>,
    /// The same for the archive, by vault and assignment.
    pub pieces: BTreeMap<(Shard, PeerId, Height), Volumes>,
    /// How long an honest peer takes to copy its shards, and to fill a new assignment.
    pub copy_blocks: u64,
    pub fill_blocks: u64,
    /// How many peers have been enrolled, and so the number of the next.
    pub enrolled: u32,
}

/// What `harborline found` gives, but for shorter epochs.
pub fn usual() -> Settings {
    Settings { shards: Shards::new(64).unwrap(), epoch_blocks: 64, ..Settings::default() }
}

impl World {
    pub fn new(brokers: &[(u32, u32)], settings: Settings, has_rows: bool) -> Self {
        let founding = found(brokers, settings).founding().clone();
        let roots = settings.shards.all().filter(|_| has_rows).map(|shard| Hash::of("rows", &shard));
        let genesis = Genesis::new(Founding { imported: List::first_of(roots), ..founding }).unwrap();
        let (registry, last) =
            ((**genesis.registry()).clone(), CertifiedHeader::genesis(&genesis).leaf().clone());
        let kept = |(id, _)| registry.shards_kept_by(id).iter().map(move |shard| (*shard, id));
        let copies = registry.peers().flat_map(kept).collect();
        let (away, liars, full, pieces, fill_blocks) = Default::default();
        let enrolled = registry.peers().count() as u32;
        let (genesis, lies, copy_blocks) = (genesis.into(), Lies::Accuse, 100);
        Self {
            genesis,
            registry,
            settings,
            last,
            away,
            liars,
            lies,
            full,
            copies,
            pieces,
            copy_blocks,
            fill_blocks,
            enrolled,
        }
    }

    pub fn height(&self) -> Height {
        self.last.header.height
    }

    pub fn vaults(&self) -> impl Iterator<Item = (Shard, &Vault)> {
        self.settings.shards.all().filter_map(|number| Some((number, self.registry.vault(number)?)))
    }

    pub fn is_liar(&self, id: PeerId) -> bool {
        self.registry.peer(id).is_some_and(|peer| self.liars.contains(&peer.broker))
    }

    pub fn has_honest_copy(&self, shard: Shard) -> bool {
        self.copies.range((shard, PeerId(0))..=(shard, PeerId(u32::MAX))).any(|(_, id)| !self.is_liar(*id))
    }

    pub fn without_honest_copy(&self) -> Vec<Shard> {
        self.settings.shards.all().filter(|shard| !self.has_honest_copy(*shard)).collect()
    }

    pub fn has_snapshot(&self, shard: Shard) -> bool {
        self.registry.vault(shard).is_some_and(|vault| vault.snapshot.is_some())
    }

    /// `orders` may have several of one broker's.
    pub fn orders(&self, orders: impl IntoIterator<Item = (BrokerId, BrokerOp)>) -> Vec<CommittedAction> {
        let mut sequences = BTreeMap::new();
        let deed = |(broker, order): (BrokerId, BrokerOp)| {
            let next = sequences.entry(broker).or_insert(self.registry.account(broker).unwrap().sequence);
            let action = Arc::new(Action::BrokerOp { broker, sequence: *next, order });
            *next += 1;
            CommittedAction {
                signer: self.registry.broker(broker).unwrap().root,
                read_height: self.height(),
                action,
            }
        };
        orders.into_iter().map(deed).collect()
    }

    /// No one checks a voting key here, so every voter has the same one.
    pub fn enrolment(&mut self, broker: BrokerId, votes: bool) -> (BrokerId, BrokerOp) {
        self.enrolled += 1;
        let (whose, name) = ((self.genesis.id(), broker), format!("new{}", self.enrolled));
        let voter = self.genesis.registry().peer(PeerId(0)).unwrap().voter.clone().filter(|_| votes);
        let card = Card::sign(whose, &secret(&name), name.parse().unwrap(), "k:1".parse().ok(), voter);
        (broker, BrokerOp::Enrol { card, may_write: false })
    }

    /// Gives `id` new keys.
    pub fn rekeying(&self, id: PeerId) -> (BrokerId, BrokerOp) {
        let Peer { name, broker, address, voter, .. } = self.registry.peer(id).unwrap().clone();
        let keys = secret(&format!("{id:?} at {}", self.height()));
        (broker, BrokerOp::Rotate(id, Card::sign((self.genesis.id(), broker), &keys, name, address, voter)))
    }

    /// Each of these brokers enrols a peer that cannot vote.
    pub fn enrol_kiosks(&mut self, brokers: &[BrokerId]) {
        let orders = Vec::from_iter(brokers.iter().map(|broker| self.enrolment(*broker, false)));
        self.block(self.orders(orders));
    }

    /// Each lying broker enrols this many idle peers, which costs it nothing.
    pub fn enrol_idlers(&mut self, count: u32) {
        (0..count).for_each(|_| self.enrol_kiosks(&Vec::from_iter(self.liars.clone())));
    }

    pub fn deed(&self, id: PeerId, action: Action) -> CommittedAction {
        let signer = self.registry.peer(id).unwrap().key;
        CommittedAction { signer, read_height: self.height(), action: Arc::new(action) }
    }

    fn claims(&self, assignment: &Assignment) -> bool {
        match self.lies {
            _ if !self.is_liar(assignment.peer) => {
                assignment.is_filling()
                    && self.registry.peer(assignment.peer).is_some()
                    && !(self.away.contains(&assignment.peer) || self.full.contains(&assignment.peer))
                    && self.height().since(assignment.since) >= self.fill_blocks
            }
            Lies::Claim | Lies::Accuse | Lies::Stale => assignment.is_filling(),
            Lies::Hoard => assignment.is_draining && assignment.epochs == EpochSet::default(),
            Lies::Nothing => false,
        }
    }

    /// Has the honest fill their assignments in one vault, and returns what everyone says of it.
    fn reports(&mut self, number: Shard, vault: &Vault) -> Vec<(PeerId, Report)> {
        let mut reports = Vec::new();
        for assignment in &vault.assignments {
            let mut snapshots = Vec::from_iter(vault.snapshots().map(|(since, _)| since));
            if self.lies == Lies::Stale && self.is_liar(assignment.peer) {
                snapshots.truncate(vault.snapshot.iter().len());
            }
            let held = usize::from(assignment.has_snapshot) + usize::from(assignment.has_renewal);
            let lacks =
                assignment.epochs.lacking(0..vault.epochs()).next().is_some() || held < snapshots.len();
            if lacks && self.claims(assignment) {
                let volumes = Volumes {
                    places: assignment.places,
                    epochs: vault.epochs(),
                    snapshots: snapshots.clone(),
                };
                self.pieces.extend(
                    (!self.is_liar(assignment.peer))
                        .then_some(((number, assignment.peer, assignment.since), volumes)),
                );
                let (epochs, snapshots) = (EpochSet::of(0..vault.epochs()), List::first_of(snapshots));
                reports.push((
                    assignment.peer,
                    Report::Held { assignment: assignment.since, epochs, snapshots },
                ));
            }
            if let Some((since, heard)) = vault.audit
                && self.lies == Lies::Accuse
                && !assignment.is_draining
                && self.is_liar(assignment.peer)
                && (assignment.places & panel(since)).iter().any(|place| !heard.contains(place))
            {
                let honest = vault
                    .assignments
                    .iter()
                    .filter(|assignment| !assignment.is_draining && !self.is_liar(assignment.peer));
                let accused = honest.flat_map(|assignment| assignment.places.iter()).collect();
                reports.push((assignment.peer, Report::Faults(since, accused)));
            }
        }
        let asked = vault.renewal.filter(|next| next.digest.is_none() && !self.is_liar(next.keeper));
        reports.extend(asked.map(|next| (next.keeper, Report::Snapshot(next.since, Hash::ZERO))));
        reports
    }

    pub fn block(&mut self, mut deeds: Vec<CommittedAction>) {
        let (registry, height, mut said) = (self.registry.clone(), self.height(), Vec::new());
        for (number, vault) in self.settings.shards.all().filter_map(|at| Some((at, registry.vault(at)?))) {
            said.extend(
                self.reports(number, vault).into_iter().map(|(id, it)| (id, Action::Archive(number, it))),
            );
        }
        for (id, entry) in registry.peers().filter_map(|(id, _)| Some((id, registry.entry(id)?))) {
            if !entry.presence.is_present() || height.0 % self.settings.epoch_blocks == 1 {
                said.push((id, Action::Present(self.last.header.epoch)));
            }
            let is_filled = |(shard, since): &&(Shard, Height)| {
                self.is_liar(id)
                    || height.since(*since) >= self.copy_blocks
                        && (self.has_honest_copy(*shard) || self.has_snapshot(*shard))
            };
            let filled = List::first_of(entry.filling.iter().filter(is_filled).map(|(shard, _)| *shard));
            if !filled.is_empty() && !self.away.contains(&id) {
                self.copies.extend(filled.iter().map(|shard| (*shard, id)));
                said.push((id, Action::Filled(filled)));
            }
        }
        let may_speak = |id: &PeerId, action: &Action| {
            !self.away.contains(id) || self.is_liar(*id) && matches!(action, Action::Archive(..))
        };
        said.retain(|(id, action)| registry.peer(*id).is_some() && may_speak(id, action));
        deeds.extend(said.into_iter().map(|(id, action)| self.deed(id, action)));
        self.registry = registry.next(self.settings, &self.last, self.last.header.time, &deeds, &[]);
        self.last.before = self.last.after();
        let header = &mut self.last.header;
        (header.height, header.epoch) = (height.next(), self.settings.epoch_of(height.next()));
        header.lot.0[..8].copy_from_slice(&height.0.to_le_bytes());

        // No one is asked for what the registry does not list, so that is as good as freed.
        let registry = &self.registry;
        self.copies.retain(|(shard, id)| registry.entry(*id).is_some_and(|it| it.held().contains(shard)));
        self.pieces.retain(|(number, id, since), _| {
            registry
                .vault(*number)
                .unwrap()
                .assignments
                .iter()
                .any(|assignment| (assignment.peer, assignment.since) == (*id, *since))
        });
    }

    pub fn run(&mut self, blocks: u64) {
        (0..blocks).for_each(|_| self.block(Vec::new()));
    }

    /// As `harborline stop`, and `harborline peer` 100 blocks later, which is 20 s in a busy log.
    pub fn restart(&mut self, id: PeerId) {
        self.restart_amid(id, |_| ());
    }

    pub fn restart_amid(&mut self, id: PeerId, meanwhile: impl FnOnce(&mut Self)) {
        self.away.insert(id);
        self.block(vec![self.deed(id, Action::Leave)]);
        self.run(20);
        meanwhile(self);
        self.run(80);
        self.away.remove(&id);
        self.run(100);
    }

    /// The fewest places at which the disks of the honest peers that count hold any one safe bundle.
    pub fn fewest_places(&self, counts: impl Fn(PeerId) -> bool) -> usize {
        let places = |number, holds: &dyn Fn(&Volumes) -> bool| {
            let (all, mut places) =
                ((number, PeerId(0), Height(0))..(number, PeerId(u32::MAX), Height(0)), Seats::default());
            let held = self
                .pieces
                .range(all)
                .filter(|((_, id, _), held)| holds(held) && counts(*id) && !self.is_liar(*id));
            held.for_each(|(_, held)| places |= held.places);
            places.count()
        };
        let fewest = |(number, vault): (Shard, &Vault)| {
            let epochs = (vault.safe > 0).then(|| places(number, &|held| held.epochs >= vault.safe));
            let snapshot =
                vault.snapshot.map(|(since, _)| places(number, &|held| held.snapshots.contains(&since)));
            epochs.into_iter().chain(snapshot)
        };
        self.vaults().flat_map(fewest).min().unwrap_or(200)
    }
}
