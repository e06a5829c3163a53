//! Well signed actions with odd values, by seed. Every seat decides each block, and does so again after a restart, so
//! one that panics would end the log. `HARBORLINE_ODD_SEEDS=100..5000` tries other seeds.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use fixtures::{Draft, Log, broker, found, secret, settings, voting};
use harborline_protocol::ledger::{State, StateDelta, StateTransfer};
use proofs::bls::{BlsSignature, VotingSecret};
use proofs::certificate::{Aggregate, Statement, VoteKind};
use proofs::codec::{List, decode, encode};
use proofs::genesis::Founding;
use proofs::pool::Pool;
use proofs::registry::{
    Action, Applicant, Beginning, Broker, BrokerOp, Card, Dropped, EpochSet, GovernanceOp, InvitationRights,
    Lacks, Namespace, NewRoot, Predecessor, Presence, Registry, Report, Resolution, Sharing, Topic, Voter,
    cosigned_digest,
};
use proofs::seats::{SEATS, Seats};
use proofs::settings::Settings;
use proofs::transaction::SignedTransaction;
use proofs::{
    Address, BrokerId, CertifiedHeader, ClaimedHeader, Epoch, Genesis, Hash, Height, PeerId, PeerKey,
    SecretKey, Shard, Shards, Time, Writer,
};

const BROKERS_MAX: u32 = 6;

/// Few enough that they are often used twice, and for two purposes.
struct Keys {
    secrets: BTreeMap<PeerKey, SecretKey>,
    voters: Vec<(Voter, VotingSecret)>,
}

impl Keys {
    fn new() -> Self {
        let own = |broker| ["", ".0", ".1", ".2", ".3", ".4"].map(|end| format!("b{broker}{end}"));
        let names = Vec::from_iter((0..BROKERS_MAX).flat_map(own));
        Self {
            secrets: names.iter().map(|name| secret(name)).map(|key| (key.peer_key(), key)).collect(),
            voters: names.iter().map(|name| voting(name)).map(|key| (Voter::of(&key), key)).collect(),
        }
    }

    fn voting(&self, key: &[u8; 96]) -> Option<&VotingSecret> {
        self.voters.iter().find(|(voter, _)| voter.key.bytes() == key).map(|(_, secret)| secret)
    }
}

struct Dice(Cell<u64>);

impl Dice {
    fn below(&self, end: u64) -> u64 {
        self.0.set(Hash::of("dice", &self.0.get()).number());
        self.0.get() % end.max(1)
    }

    fn one_in(&self, count: u64) -> bool {
        self.below(count) == 0
    }

    fn pick<T>(&self, all: impl IntoIterator<Item = T>) -> Option<T> {
        let mut all = Vec::from_iter(all);
        (!all.is_empty()).then(|| all.swap_remove(self.below(all.len() as u64) as usize))
    }

    fn of<T, const COUNT: usize>(&self, all: [T; COUNT]) -> T {
        self.pick(all).unwrap()
    }

    /// Mostly `right`, and otherwise near it or at an extreme.
    fn about(&self, right: u64) -> u64 {
        let odd = [0, 1, right.wrapping_sub(1), right.wrapping_add(1), self.below(right), u64::MAX];
        if self.one_in(5) { self.of(odd) } else { right }
    }

    fn some<T, const MAX: usize>(&self, most: u64, each: impl Fn() -> T) -> List<T, MAX> {
        List::first_of((0..self.below(most + 1)).map(|_| each()))
    }

    fn stake(&self) -> u32 {
        self.of([0, 1, 1, 1, 2, 3, 1000, u32::MAX])
    }
}

struct Story<'a> {
    keys: &'a Keys,
    dice: Dice,
    log: Log,
    /// The brokers that act oddly.
    rogues: Vec<BrokerId>,
}

impl Story<'_> {
    fn registry(&self) -> &Registry {
        &self.log.tip.registry
    }

    fn any_key(&self) -> &SecretKey {
        self.dice.pick(self.keys.secrets.values()).unwrap()
    }

    fn any_voter(&self) -> Option<Voter> {
        self.dice.pick(&self.keys.voters).filter(|_| !self.dice.one_in(3)).map(|(voter, _)| voter.clone())
    }

    fn any_broker(&self) -> BrokerId {
        BrokerId(self.dice.about(self.dice.below(self.registry().brokers().count() as u64)) as u32)
    }

    fn any_shard(&self) -> Shard {
        Shard(self.dice.about(self.dice.below(self.log.tip.table.shards().count() as u64)) as u16)
    }

    fn any_address(&self) -> Address {
        self.dice.of(["", ":", "b0.0:1", "a:99999", &"x".repeat(255)]).parse().unwrap()
    }

    fn root(&self, broker: BrokerId) -> &SecretKey {
        self.registry().broker(broker).map_or_else(|| self.any_key(), |it| &self.keys.secrets[&it.root])
    }

    fn card(&self, broker: BrokerId, key: &SecretKey) -> Card {
        let name =
            self.dice.of(["", "b0.0", "the empty seats of broker 0", &"é".repeat(32)]).parse().unwrap();
        let address = (!self.dice.one_in(3)).then(|| self.any_address());
        Card::sign((self.log.genesis.id(), broker), key, name, address, self.any_voter())
    }

    fn act(&self, signer: &SecretKey, action: Action, read_height: u64) -> SignedTransaction {
        let mut draft = Draft { signer: signer.clone(), ..self.log.draft(0, "") }.read_at(read_height);
        draft.offer.action = Some(action.into());
        draft.sign()
    }

    /// What the peers that are `is_live` would say if they were honest, so that the archive and the keepers get far.
    fn duties(&self, is_live: impl Fn(PeerId) -> bool) -> Vec<(PeerId, Action)> {
        let (registry, settings) = (self.registry(), self.log.genesis.federation().settings);
        let (epoch, mut said) = (settings.epoch_of(self.log.tip.id.height.next()), Vec::new());
        for (id, entry) in registry.peers().map(|(id, _)| (id, registry.entry(id).unwrap())) {
            said.extend(
                (entry.presence < Presence::Present(epoch.minus(5))).then_some((id, Action::Present(epoch))),
            );
            let filled = List::first_of(entry.filling.iter().map(|(shard, _)| *shard));
            said.extend((!filled.is_empty()).then_some((id, Action::Filled(filled))));
        }
        for (number, vault) in settings.shards.all().filter_map(|at| Some((at, registry.vault(at)?))) {
            let (epochs, snapshots) =
                (EpochSet::of(0..vault.epochs()), List::first_of(vault.snapshots().map(|it| it.0)));
            for assignment in vault.assignments.iter().filter(|assignment| assignment.is_filling()) {
                let held = usize::from(assignment.has_snapshot) + usize::from(assignment.has_renewal);
                if assignment.epochs != epochs || held < snapshots.len() {
                    let (epochs, snapshots) = (epochs.clone(), snapshots.clone());
                    said.push((
                        assignment.peer,
                        Action::Archive(
                            number,
                            Report::Held { assignment: assignment.since, epochs, snapshots },
                        ),
                    ));
                }
            }
            let asked = vault.renewal.filter(|asked| asked.digest.is_none());
            said.extend(
                asked.map(|it| (it.keeper, Action::Archive(number, Report::Snapshot(it.since, Hash::ZERO)))),
            );
        }
        said.retain(|(id, _)| is_live(*id));
        said
    }

    fn odd_broker_op(&self, broker: BrokerId) -> BrokerOp {
        let own = self.dice.pick(self.registry().peers_of(broker));
        let id = PeerId(self.dice.about(own.map_or(0, |(id, _)| id.0.into())) as u32);
        let same = own.filter(|_| self.dice.one_in(2)).map(|(_, entry)| &self.keys.secrets[&entry.peer.key]);
        let root = || NewRoot::sign((self.log.genesis.id(), broker), self.any_key());
        match self.dice.below(7) {
            0 | 1 => {
                BrokerOp::Enrol { card: self.card(broker, self.any_key()), may_write: self.dice.one_in(2) }
            }
            2 | 3 => BrokerOp::Revoke(id),
            4 | 5 => BrokerOp::Rotate(id, self.card(broker, same.unwrap_or_else(|| self.any_key()))),
            _ => BrokerOp::Rekey { root: self.dice.one_in(2).then(root), witness: self.any_voter() },
        }
    }

    fn odd_report(&self, id: PeerId, number: Shard) -> Option<Report> {
        let (dice, vault) = (&self.dice, self.registry().vault(number)?);
        let about = |height: Option<Height>| Height(dice.about(height.unwrap_or_default().0));
        let assignment = about(
            dice.pick(vault.assignments.iter().filter(|assignment| assignment.peer == id))
                .map(|assignment| assignment.since),
        );
        let renewal = about(vault.renewal.map(|asked| asked.since));
        Some(match dice.below(6) {
            0 | 1 => {
                let edges: List<_, 32> = dice.some(dice.of([2, 3, 32]), || {
                    dice.about(dice.below(u64::from(vault.epochs()) + 2)) as u32
                });
                let snapshots = dice.some(2, || about(dice.pick(vault.snapshots()).map(|(since, _)| since)));
                Report::Held { assignment, epochs: decode(&encode(&edges)).unwrap(), snapshots }
            }
            2 => dice.of([Report::Snapshot(renewal, Hash::ZERO), Report::Missed(renewal)]),
            3 | 4 => {
                let sparseness = dice.of([1, 2, 50]);
                let faulty: Seats =
                    (0..SEATS).filter(|place| (*place as u64).is_multiple_of(sparseness)).collect();
                Report::Faults(about(vault.audit.map(|(since, _)| since)), faulty)
            }
            _ => {
                let stretches: List<_, 8> = dice.some(8, || (dice.one_in(2), dice.about(3), dice.about(5)));
                let lacks: Lacks =
                    decode(&encode(&(dice.about(dice.below(9)) as u32, Hash::ZERO, stretches))).unwrap();
                let disclaimed =
                    dice.some(16, || dice.pick(&vault.assignments).map(|it| it.id()).unwrap_or_default());
                Report::PartlyRepaired { assignment, lacks, disclaimed }
            }
        })
    }

    fn odd_resolution(&self) -> Action {
        let (dice, federation) = (&self.dice, self.log.genesis.id());
        let governance_op = || match dice.below(7) {
            0 | 1 => {
                let (root, card) = (self.any_key(), broker(dice.below(12) as u32, dice.stake()));
                GovernanceOp::Admit(Applicant::sign(
                    Broker { root: root.peer_key(), witness: self.any_voter(), ..card },
                    root,
                ))
            }
            2 => GovernanceOp::Remove(self.any_broker()),
            3 => {
                let name = dice.of(["", "dock", "@", "b0", "."]).parse().unwrap();
                GovernanceOp::Declare(Namespace {
                    name,
                    sharing: Sharing::Held { steward: Some(self.any_broker()) },
                })
            }
            _ => GovernanceOp::Stake(self.any_broker(), dice.stake()),
        };
        let resolution = Resolution {
            sequence: dice.about(self.registry().resolutions()),
            governance_ops: dice.some(3, governance_op),
        };
        let approve = |(id, _)| resolution.approve(federation, id, self.root(id));
        let approvals = List::first_of(self.registry().brokers().map(approve));
        Action::Resolve(resolution, approvals)
    }

    fn cosignature(&self, broker: BrokerId) -> Option<Action> {
        let settings = self.log.genesis.federation().settings;
        let height = settings.checkpoint_by(self.log.tip.id.height);
        let state = &self.log.block(Some(height.since(settings.origin)).filter(|nth| *nth > 0)?).state;
        let secret = self.keys.voting(self.registry().broker(broker)?.witness.as_ref()?.key.bytes())?;
        let good = secret.sign(&cosigned_digest(self.log.genesis.id(), state.id, state.header().brokers));
        let infinity = BlsSignature(std::array::from_fn(|at| if at == 0 { 0xc0 } else { 0 }));
        let signature = self.dice.of([good, good, good, infinity, BlsSignature::NONE, state.header().lot]);
        Some(Action::Cosign(Height(self.dice.about(height.0)), signature))
    }

    fn oddity(&self) -> Option<SignedTransaction> {
        let (dice, registry, tip) = (&self.dice, self.registry(), self.log.tip.header());
        let broker = if dice.one_in(10) { self.any_broker() } else { *dice.pick(&self.rogues)? };
        let own = dice.pick(registry.peers_of(broker));
        let by_own = |action| Some((&self.keys.secrets[&own?.1.peer.key], action));
        let (signer, action) = match dice.below(24) {
            0..6 => {
                let sequence = dice.about(registry.account(broker)?.sequence + dice.below(4) / 3);
                (self.root(broker), Action::BrokerOp { broker, sequence, order: self.odd_broker_op(broker) })
            }
            6 => {
                let (key, expires) = (self.any_key(), Time(dice.about(tip.time.0 + 5000)));
                let (may_write, may_vote) = (dice.one_in(2), !dice.one_in(4));
                let terms = InvitationRights { broker, key: key.peer_key(), expires, may_write, may_vote };
                let invitation = terms.sign(self.log.genesis.id(), self.root(broker));
                (key, Action::Join(invitation, self.card(broker, self.any_key())))
            }
            7 if dice.one_in(3) => (self.any_key(), self.odd_resolution()),
            7..10 => by_own(Action::Present(Epoch(dice.about(tip.epoch.0.into()) as u32)))?,
            10 => by_own(Action::Leave)?,
            11 => by_own(Action::Move(self.any_address()))?,
            12 => by_own(Action::Filled(dice.some(9, || self.any_shard())))?,
            13..16 => {
                let (_, peer) = dice.pick(registry.peers())?;
                (&self.keys.secrets[&peer.key], self.cosignature(peer.broker)?)
            }
            _ => {
                let number = self.any_shard();
                by_own(Action::Archive(
                    number,
                    self.odd_report(own?.0, number).unwrap_or(Report::Missed(tip.height)),
                ))?
            }
        };
        Some(self.act(signer, action, dice.about(tip.height.0)))
    }

    /// Goes on for some blocks, behind which a member follows that has only their encodings.
    fn run(&mut self, blocks: u64) {
        let (mut follower, mut moods) = (self.log.tip.clone(), (0, 0, 0));
        for nth in 0..blocks {
            if nth == 0 || self.dice.one_in(40) {
                let sleepers =
                    self.dice.below(u64::MAX) & self.dice.of([0, 0, self.dice.below(u64::MAX), u64::MAX]);
                moods = (sleepers, self.dice.of([1, 2, 4, 12]), self.dice.of([1, 2, 8]));
            }
            let (sleepers, oddities, laziness) = moods;
            let sign = |(id, action)| {
                let signer = &self.keys.secrets[&self.registry().peer(id)?.key];
                Some(self.act(signer, action, self.log.tip.id.height.0))
            };
            let duties = self.duties(|id| sleepers >> (id.0 % 64) & 1 == 0 && self.dice.one_in(laziness));
            let mut said = Vec::from_iter(duties.into_iter().filter_map(sign));
            said.extend((0..self.dice.below(oddities + 1)).filter_map(|_| self.oddity()));
            said.push(self.log.sign(0, &format!("dock/{nth}/a=1")));
            self.log.skipped = if self.dice.one_in(10) { self.dice.of([1, 2, 17, 1000]) } else { 0 };
            let pool = self.log.opening().0;
            let block = self.log.decide(&[self.log.batch(&said)]).block;
            let step: StateDelta = decode(&encode(&block.step)).unwrap();
            self.log.push(block);

            let state = follower.apply(&pool, &step).unwrap().state;
            let header = CertifiedHeader::vouched(state.leaf.clone(), state.id).unwrap();
            let snapshot: StateTransfer = decode(&encode(&state.snapshot())).unwrap();
            follower = Arc::new(snapshot.verify(pool.federation(), &header).unwrap());
            self.look_up(&follower);
            if header.height == pool.federation().settings.closing(header.epoch) {
                self.vote(&pool, &state);
            }
        }
    }

    /// Asks `state` some of what clients and peers do, and checks the answers as they would.
    fn look_up(&self, state: &State) {
        let (registry, key, shard) = (&state.registry, self.any_key().peer_key(), self.any_shard());
        let (broker, peer) = (self.any_broker(), PeerId(self.dice.about(3) as u32));
        let topic = self.dice.of([
            Topic::Place(key),
            Topic::Keepers(shard),
            Topic::Writer(Writer { broker, peer }),
            Topic::Broker(broker),
            Topic::Archivists(shard),
        ]);
        let shown = registry.registry_proof(topic).check(state.header(), topic).unwrap();
        _ = (
            shown.keepers(shard).count(),
            shown.stake_of(broker),
            registry.vault(shard).map(|it| it.needs(&key)),
        );
        let genesis = &self.log.genesis;
        let origin = genesis.federation().settings.origin;
        if let Some(route) = self.dice.one_in(16).then(|| registry.route(origin)).flatten() {
            let leaf = self.log.block(route.end().unwrap().height.since(origin)).state.leaf.clone();
            route.verify(genesis, &genesis.header(), leaf).unwrap();
        }
    }

    /// Whoever can vote for the block that left `state` does. A client must accept that exactly if it is a quorum.
    fn vote(&self, pool: &Arc<Pool>, state: &State) {
        let (header, present) = (state.header(), pool.members().filter(|(_, it)| it.is_present).count());
        assert!(present == 0 || present == pool.present().len(), "the present come first");
        assert!(!pool.batchers().is_empty() && pool.batchers().is_sorted());
        let committee = pool.committee(header.round);
        assert!(!committee.collectors(3).is_empty() && committee.relays().next().is_some());
        if !self.dice.one_in(8) {
            return;
        }
        let statement =
            Statement { epoch: header.epoch, round: header.round, vote_kind: VoteKind::Certify(state.id) };
        let sign = |id| {
            let secret = self.keys.voting(pool.member(id).voting.bytes())?;
            Some((id, statement.sign(pool.federation().id, secret).signature))
        };
        let votes = Vec::from_iter(committee.members().into_iter().filter_map(sign));
        if let Some(votes) = Aggregate::of(statement, &committee, &votes) {
            let is_quorum = votes.seats.is_quorum();
            let sealed = ClaimedHeader { leaf: state.leaf.clone(), votes, descendant: None };
            assert_eq!(sealed.verify(pool).is_ok(), is_quorum);
        }
    }

    /// A recovery from the tip, unless it is refused.
    fn successor(&self) -> Option<Genesis> {
        let (State { leaf, table, registry: old, .. }, before) = (&*self.log.tip, &self.log.genesis);
        let (dice, settings) = (&self.dice, before.federation().settings);
        let dead = BTreeSet::from_iter(old.peers().filter(|_| dice.one_in(6)).map(|(_, peer)| peer.key));
        let dropped = Dropped {
            brokers: dice.some::<_, 2>(1, || self.any_broker()).into_vec(),
            peers: dice.some::<_, 2>(2, || PeerId(dice.below(16) as u32)).into_vec(),
        };
        let mut registry = old.recovered(settings, leaf, |key| !dead.contains(key), &dropped).ok()?;
        let predecessor = Predecessor {
            id: before.id(),
            last: leaf.clone(),
            last_blocks: List::default(),
            table: table.clone(),
            beginnings: List::first_of(settings.shards.all().map(|_| Beginning::default())),
            earlier: List::first_of(before.lineage()),
            signers: Arc::new(old.only_brokers()),
        };
        registry.inherit_archive(
            old,
            settings,
            &predecessor,
            &old.peers().map(|(id, _)| id).collect::<Vec<_>>(),
        );
        let founding = Founding {
            settings: Settings { origin: leaf.header.height.next(), ..settings },
            registry: Arc::new(registry),
            imported: List::default(),
            predecessor: Some(Box::new(predecessor)),
            ..before.founding().clone()
        };
        Some(Genesis::from_file(&Genesis::new(founding).ok()?.to_file()).unwrap())
    }
}

fn tell(keys: &Keys, seed: u64) {
    let dice = Dice(seed.into());
    let settings = Settings {
        shards: Shards::new(dice.of([1, 1, 2, 4])).unwrap(),
        epoch_blocks: dice.of([2, 3, 4, 8]),
        crew: dice.of([1, 1, 1, 2, 5]),
        keepers_per_shard: dice.of([1, 2, 3, 100]),
        keeper_term_blocks: dice.of([16, 64, u32::MAX]),
        presence_epochs: 2,
        checkpoint_epochs: dice.of([0, 2]),
        ..settings()
    };
    let others =
        (0..dice.below(BROKERS_MAX.into())).map(|_| (dice.of([1, dice.stake()]), dice.below(4) as u32));
    let brokers = Vec::from_iter([(1, 1)].into_iter().chain(others));
    let rows = settings.shards.all().map(|shard| Hash::of("rows", &shard));
    let imported = if dice.one_in(2) { List::first_of(rows) } else { List::default() };
    let genesis =
        Genesis::new(Founding { imported, ..found(&brokers, settings).founding().clone() }).unwrap();
    let rogues =
        Vec::from_iter((0..dice.of([1, 2, 2, 8])).map(|_| BrokerId(dice.below(brokers.len() as u64) as u32)));
    let mut story = Story { keys, dice, log: Log::new(genesis.into()), rogues };
    story.run(story.dice.of([30, 90, 90, 90, 400]));
    for _ in 0..story.dice.of([1, 1, 2]) {
        let Some(genesis) = (0..8).find_map(|_| story.successor()) else { return };
        story.log = Log::new(genesis.into());
        story.run(story.dice.of([0, 1, 40, 40, 100]));
    }
}

#[test]
fn no_well_signed_action_stops_a_log_or_its_successor() {
    let seeds = std::env::var("HARBORLINE_ODD_SEEDS").unwrap_or("0..6".into());
    let (first, end) = seeds.split_once("..").expect("seeds are given as FIRST..END");
    let keys = Keys::new();
    // With a memo, a signature that was seen being made is not checked.
    let play = |seed: u64| match seed % 8 {
        0 => tell(&keys, seed),
        _ => proofs::memo::during(|| tell(&keys, seed)),
    };
    let fails = |seed: &u64| catch_unwind(AssertUnwindSafe(|| play(*seed))).is_err();
    let failed = Vec::from_iter((first.parse().unwrap()..end.parse().unwrap()).filter(fails));
    assert!(failed.is_empty(), "these seeds failed: {failed:?}");
}
