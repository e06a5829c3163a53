//! A federation's first month, compressed: heartbeats lapse, keepers are drawn, block stores are pruned, peers sleep
//! and leave, and brokers change their stakes and keys, all amid the usual faults and liars.
//!
//! A plan's [`Episode`]s each begin at a height, and may overlap. One that would take more seats than the log can
//! spare waits until it would not, and is left out if that takes too long.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use client::Client;
use futures::future::join_all;
use proofs::bls::VotingSecret;
use proofs::codec::List;
use proofs::registry::{Action, BrokerOp, Card, EpochSet, GovernanceOp, Presence, Report, Resolution, Voter};
use proofs::seats::SEATS;
use proofs::settings::Settings;
use proofs::transaction::Offer;
use proofs::{BrokerId, Hash, Height, PeerId, SecretKey, Shards};
use protocol::liar::{Habits, Lie};
use protocol::wire::{Message, Submission};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::brokers::{Books, Office};
use crate::host::Disks;
use crate::kinds::{Episode, Life};
use crate::ordeals::insist;
use crate::plan::{FAULTY_SEATS_MAX, WRITERS, one_of, some_of, text};
use crate::world::{OFFICES, Sim, World};
use crate::{Character, Fault, Plan, Scheme, Work};

/// How many blocks an episode waits for seats that the log can spare.
const POSTPONED_BLOCKS_MAX: u64 = 100;
/// The schemes that are cheap enough for a long run.
const SCHEMES: &[Scheme] = &[Scheme::CensorHeartbeats, Scheme::StarveKeepers, Scheme::Frame];

impl Plan {
    /// A small federation whose terms are all short, in a story that outlasts them. It shares nothing with
    /// [`Self::new`]'s plan for the same seed.
    pub fn lifetime(seed: u64) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(Hash::of("lifetime", &seed).number());
        let size = one_of(&[4, 4, 5, 5, 6, 6, 7, 8, 9, 10], rng);
        let brokers = (size / one_of(&[1, 1, 1, 2], rng)).max(4);
        let settings = Settings {
            shards: Shards::new(one_of(&[1, 1, 2, 2, 4, 4, 16], rng)).expect("a power of two"),
            epoch_blocks: one_of(&[2, 4, 8, 12, 20, 30, 50], rng),
            whole_payloads_kib: one_of(&[0, 4096, 4096], rng),
            crew: rng.random_range(1..=5),
            fold_period: one_of(&[1, 4, 8, 32], rng),
            fold_periods_max: one_of(&[1, 1, 16], rng),
            keepers_per_shard: one_of(&[1, 2, 2, 3, 3, 20], rng),
            keeper_term_blocks: one_of(&[16, 40, 100, 300], rng),
            presence_epochs: one_of(&[2, 2, 3, 6], rng),
            checkpoint_epochs: one_of(&[1, 2, 4], rng),
            for_tests: true,
            origin: Height(0),
        };
        let shape = rng.random_range(0..4);
        let stake = |broker| match shape {
            0 | 1 => 10_000,
            2 => rng.random_range(5000..15_000),
            _ if broker < 4 => 50_000,
            _ => one_of(&[0, 200, 2000], rng),
        };
        let mut plan = Self {
            protocol: proofs::Protocol::NEWEST,
            has_claims: false,
            has_switch: false,
            seed,
            settings,
            stakes: (0..brokers).map(stake).collect(),
            peers: (0..size)
                .map(|peer| Character { broker: peer % brokers, ..Character::default() })
                .collect(),
            idle_keys: 0,
            imported: one_of(&[0, 0, 30, 300], rng),
            faults: some_of(Fault::ALL, rng),
            work: some_of(Work::ALL, rng).into_iter().map(lighter).collect(),
            ordeal: None,
            has_long_outage: false,
            life: Some(Life::default()),
            // No block store is pruned before height 1,024.
            blocks: one_of(&[300, 300, 300, 500, 500, 1400, 1600, 2300], rng),
            churn_from: 0,
            awaits_first_block: false,
            has_own_peers: false,
            latency_ms: one_of(&[1, 5, 20, 60], rng),
            slowness_ms: one_of(&[1, 5, 30], rng),
            loss: 0.0,
            rest_ms: one_of(&[500, 2000, 8000], rng),
            flood_per_s: 10,
            limits: None,
        };
        let liar = rng.random_bool(0.5).then(|| rng.random_range(0..brokers));
        if rng.random_bool(0.25) && size <= 7 {
            let (faults, settings) = (plan.faults.clone(), plan.settings);
            let churn_from = rng.random_range(0..plan.blocks);
            plan = Self { faults, settings, churn_from, ..plan.with_churn() };
        }
        plan.faults.extend(rng.random_bool(0.2).then_some(Fault::LostShard));
        let episodes = (0..rng.random_range(2..=12)).filter_map(|_| plan.draw_episode(liar, rng)).collect();
        let liars_boast = liar.is_some() && rng.random_bool(0.25);
        plan.life = Some(Life { episodes, prunes_early: true, liars_boast });
        liar.into_iter().for_each(|broker| plan.cast_liar(broker, rng));
        plan
    }

    fn draw_episode(&self, liar: Option<usize>, rng: &mut ChaCha8Rng) -> Option<(u64, Episode)> {
        let (peer, at) = (rng.random_range(0..self.peers.len()), rng.random_range(0..self.blocks));
        let broker = self.peers[peer].broker;
        let episode = match rng.random_range(0..15) {
            0..6 => {
                let blocks = one_of(&[10, 30, 70, 140, 300, self.blocks - 100], rng);
                let (is_polite, loses_disk) = (rng.random_bool(0.5), rng.random_bool(0.2));
                return Some((
                    at.min(self.blocks - blocks),
                    Episode::Sleep { peer, blocks, is_polite, loses_disk },
                ));
            }
            12 | 13 => {
                let blocks = one_of(&[70, 250, self.blocks - 100], rng);
                return Some((at.min(self.blocks - blocks), Episode::Restore { peer, blocks }));
            }
            14 => Episode::Stumble { blocks: 60 },
            6 => Episode::Upgrade { blocks: one_of(&[2, 15, 25], rng) },
            7 => Episode::Shutdown,
            8 | 9 if liar != Some(broker) => {
                let stake = self.stakes[broker].max(1000) / 100 * one_of(&[0, 50, 130, 200], rng);
                // Four brokers can spare no one's stake.
                (stake > 0 || self.stakes.len() > 4).then_some(Episode::Stake { broker, stake })?
            }
            10 => Episode::Rekey { broker },
            11 if !self.has_churn() && liar != Some(broker) => Episode::Rotate { peer, is_renamed: false },
            _ => return None,
        };
        Some((at, episode))
    }

    /// Gives `broker` as much stake as it can have without passing some number of seats, whoever lapses.
    fn cast_liar(&mut self, broker: usize, rng: &mut ChaCha8Rng) {
        let mut lies = [some_of(&Lie::OF_MEMBERS, rng), some_of(&Lie::OF_KEEPERS, rng)].concat();
        // Its blocks would take gigabytes in a run this long.
        lies.retain(|lie| *lie != Lie::FullPayload);
        let habits = Habits { lies, percent: one_of(&[30, 80, 100], rng) };
        let schemes = if rng.random_bool(0.2) { some_of(SCHEMES, rng) } else { Vec::new() };
        for peer in self.peers.iter_mut().filter(|peer| peer.broker == broker) {
            (peer.is_faulty, peer.habits, peer.schemes) = (true, Some(habits.clone()), schemes.clone());
        }
        let seats = one_of(&[8, 14, 14, 40, FAULTY_SEATS_MAX], rng);
        self.stakes[broker] = self.stakes.iter().sum();
        while self.seats_max([broker]) > seats {
            self.stakes[broker] = self.stakes[broker] * 49 / 50;
        }
    }

    /// [`Self::seats_max`], where stakes change and brokers lapse. The draw always spans two-thirds of the stake, and
    /// four times that of the largest broker in it if there is so much.
    pub(crate) fn seats_max_in(&self, life: &Life, brokers: &BTreeSet<usize>) -> usize {
        let stakes = |broker: usize| {
            let changes = life.episodes.iter().filter_map(move |(_, episode)| match *episode {
                Episode::Stake { broker: other, stake } if other == broker => Some(stake),
                _ => None,
            });
            changes.chain([self.stakes[broker]]).map(|stake| stake as usize)
        };
        let stake = |broker| match brokers.contains(&broker) {
            true => stakes(broker).max().unwrap_or(0),
            false => stakes(broker).min().unwrap_or(0),
        };
        let total: usize = (0..self.stakes.len()).map(stake).sum();
        let own = Vec::from_iter(brokers.iter().map(|broker| stake(*broker)).filter(|stake| *stake > 0));
        let line = (2 * total / 3).max(4 * own.iter().max().unwrap_or(&0)).min(total);
        own.iter().map(|stake| (stake * SEATS).div_ceil(line) + 1).sum()
    }
}

fn lighter(work: Work) -> Work {
    if work == Work::Overload { Work::Overwrite } else { work }
}

/// Returns once every episode is over.
pub async fn live(sim: &Sim) {
    let Some(life) = &sim.plan.life else { return };
    let play = async |(number, (at, episode)): (usize, &(u64, Episode))| {
        sim.reach(Height(*at)).await;
        let client = &sim.connect(OFFICES + 1 + number, Duration::from_secs(10));
        tracing::debug!("{} ms: {episode:?} begins", sim.now_ms());
        if episode.play(sim, client, *at).await.is_some() {
            let name = format!("{episode:?}");
            sim.count(format!("episode: {}", name.split(' ').next().unwrap_or_default()));
        }
        tracing::debug!("{} ms: {episode:?} is over", sim.now_ms());
    };
    join_all(life.episodes.iter().enumerate().map(play)).await;
}

/// A client that reads once, early on, and is then put aside. With churn, no peer that it knows would be left.
pub async fn dormant(sim: &Sim) -> Option<Office> {
    sim.plan.life.as_ref().filter(|_| !sim.plan.has_churn())?;
    sim.reach(Height(sim.within(1..=sim.plan.blocks / 4))).await;
    let office = Office::open(sim, OFFICES, Rc::default(), Duration::from_secs(60));
    _ = office.get(&[text("dock/0/0")]).await;
    Some(office)
}

/// Once all is well, the dormant client reads again, and a new one asks about the distant past.
pub async fn look_back(sim: &Sim, dormant: Option<Office>, books: &[Rc<Books>]) {
    if sim.plan.life.is_none() {
        return;
    }
    let keys = sim.oracle().model.keys();
    if let Some(office) = dormant {
        office.get(&[sim.one_of(&keys)]).await.expect("a client that had slept could not read");
    }
    let office = Office::open(sim, WRITERS, Rc::default(), Duration::from_secs(60));
    let tickets = Vec::from_iter(books.iter().flat_map(|books| books.tickets.borrow().clone()));
    for _ in 0..4 {
        office.history(&sim.one_of(&keys)).await.expect("a history failed after the faults");
        if !tickets.is_empty() {
            office.look_up(sim.one_of(&tickets)).await.expect("an old lookup failed after the faults");
        }
    }
}

impl Episode {
    /// Returns nothing if it was left out.
    async fn play(self, sim: &Sim, client: &Client, at: u64) -> Option<()> {
        let (plan, federation) = (&sim.plan, client.genesis().id());
        match self {
            Self::Sleep { peer, blocks, is_polite, loses_disk } => {
                sleep(sim, peer, blocks, is_polite, loses_disk).await?
            }
            Self::Restore { peer, blocks } => {
                let backup = sim.with(|world| world.hosts[peer].disks.copy());
                sim.reach(Height(at + blocks)).await;
                take_seats(sim, peer).await?;
                sim.with(|World { hosts, outside, .. }| {
                    hosts[peer].kill(outside, true);
                    outside.oracle.damage(peer, true);
                    (hosts[peer].disks, hosts[peer].is_away) = (backup, false);
                    hosts[peer].release(outside, 0);
                });
            }
            Self::Stumble { blocks } => {
                let mut filling = BTreeSet::new();
                while sim.oracle().saved < Height(at + blocks) {
                    sim.rest_ms(50..=50).await;
                    sim.with(|World { hosts, outside, .. }| {
                        for host in hosts {
                            let registry = outside.oracle.registry();
                            let entry = registry.find(&host.key).and_then(|(id, _)| registry.entry(id));
                            let Some(entry) = entry.cloned() else { continue };
                            let was =
                                BTreeSet::from_iter(filling.extract_if(.., |(at, _)| *at == host.place));
                            filling.extend(entry.filling.iter().map(|(shard, _)| (host.place, *shard)));
                            if was.difference(&filling).any(|(_, shard)| entry.shards.contains(shard)) {
                                host.kill(outside, false);
                                host.release(outside, 0);
                                outside.report.add("restarts just after filling", 1);
                            }
                        }
                    });
                }
            }
            Self::Upgrade { blocks } => {
                for peer in 0..plan.peers.len() {
                    sleep(sim, peer, blocks, true, false).await;
                }
            }
            Self::Shutdown => {
                join_all((0..plan.peers.len()).map(|peer| stop(sim, peer, true))).await;
                for peer in 0..plan.peers.len() {
                    sim.rest_ms(0..=2000).await;
                    sim.with(|World { hosts, outside, .. }| hosts[peer].release(outside, 0));
                }
            }
            Self::Stake { broker, stake } => {
                let id = BrokerId(broker as u32);
                // Another resolution may take this one's turn.
                for _ in 0..4 {
                    let sequence = sim.oracle().registry().resolutions();
                    let resolution = Resolution {
                        sequence,
                        governance_ops: List::first_of([GovernanceOp::Stake(id, stake)]),
                    };
                    let approve =
                        |broker| resolution.approve(federation, BrokerId(broker as u32), &plan.root(broker));
                    let approvals = List::first_of((0..plan.stakes.len()).map(approve));
                    let (action, root) =
                        (Action::Resolve(resolution.clone(), approvals), client.broker(plan.root(0)));
                    _ = insist(async || root.act(action.clone()).await).await;
                    if sim.oracle().registry().broker(id)?.stake == stake {
                        return Some(());
                    }
                }
                return None;
            }
            Self::Rekey { broker } => {
                let witness = VotingSecret::from_seed(Hash::of("new witness", &(broker as u64, at)).0);
                let (root, voter) = (plan.root(broker), Some(Voter::of(&witness)));
                let (order, root) = (BrokerOp::Rekey { root: None, witness: voter }, client.broker(root));
                insist(async || root.order(BrokerId(broker as u32), order.clone()).await).await.ok()?;
                sim.with(|World { hosts, outside, .. }| {
                    for host in hosts.iter_mut().filter(|host| plan.peers[host.peer].broker == broker) {
                        host.kill(outside, false);
                        host.options.witness = Some(witness.clone());
                        host.release(outside, 0);
                    }
                });
            }
            Self::Rotate { peer, is_renamed } => {
                take_seats(sim, peer).await?;
                let seed = |purpose| Hash::of(purpose, &(plan.seed, peer as u64, at)).0;
                let secret = SecretKey::from_seed(seed("new identity"));
                let voting = VotingSecret::from_seed(seed("new voting"));
                let (broker, voter) = (plan.peers[peer].broker, Some(Voter::of(&voting)));
                let (id, root) = (BrokerId(broker as u32), client.broker(plan.root(broker)));
                let name = text(if is_renamed { format!("renamed{peer}") } else { format!("p{peer}") });
                let address = Some(text(format!("p{peer}:1")));
                let order = BrokerOp::Rotate(
                    PeerId(peer as u32),
                    Card::sign((federation, id), &secret, name, address, voter),
                );
                _ = insist(async || root.order(id, order.clone()).await).await;
                sim.with(|World { hosts, outside, .. }| {
                    // No link can be made to the old key, which is so at any machine that has another.
                    outside.places.insert(hosts[peer].key, vec![hosts.len() + OFFICES]);
                    hosts[peer].rekey(outside, (secret, voting));
                });
                // The old key's seats are empty until the next draws.
                let epoch = plan.settings.epoch_of(sim.oracle().saved);
                sim.reach(plan.settings.closing(epoch.plus(2)).plus(2)).await;
                sim.with(|world| world.hosts[peer].is_away = false);
            }
        }
        Some(())
    }
}

/// Waits until the log can do without `peer`, as well as all that it must do without already.
async fn take_seats(sim: &Sim, peer: usize) -> Option<()> {
    let last = sim.oracle().saved.plus(POSTPONED_BLOCKS_MAX);
    let take = |world: &mut World| {
        let is_free = world.hosts[peer].is_wanted && !world.hosts[peer].is_away;
        let can_go = is_free && world.can_spare(&sim.plan, peer);
        world.hosts[peer].is_away |= can_go;
        can_go
    };
    while !sim.with(take) {
        let height = Some(sim.oracle().saved).filter(|height| *height < last)?;
        sim.reach(height.next()).await;
    }
    Some(())
}

async fn sleep(sim: &Sim, peer: usize, blocks: u64, is_polite: bool, loses_disk: bool) -> Option<()> {
    take_seats(sim, peer).await?;
    stop(sim, peer, is_polite).await;
    let last = sim.oracle().saved.plus(blocks);
    sim.reach(last).await;
    let loses_disk = loses_disk && sim.has_archived_its_rows();
    sim.with(|World { hosts, outside, .. }| {
        if loses_disk {
            hosts[peer].disks = Disks::default();
            outside.oracle.damage(peer, false);
        }
        hosts[peer].is_away = false;
        hosts[peer].release(outside, 0);
    });
    Some(())
}

/// A polite peer waits for up to two seconds to see that its word is saved, as the program does.
async fn stop(sim: &Sim, peer: usize, is_polite: bool) {
    if is_polite {
        sim.with(|World { hosts, outside, .. }| hosts[peer].leave(outside));
        let is_counted_on = |world: &mut World| {
            let own = world.hosts[peer].status().and_then(|(status, _)| status.enrolled);
            own.is_some_and(|own| matches!(own.entry.presence, Presence::Present(_)))
        };
        let deadline = sim.now_ms() + 2000;
        while sim.with(is_counted_on) && sim.now_ms() < deadline {
            sim.rest_ms(20..=20).await;
        }
    }
    sim.with(|World { hosts, outside, .. }| hosts[peer].kill(outside, !is_polite));
}

/// For ever, each faulty peer says that it holds all of each vault in which it has an assignment.
pub async fn boast(sim: Sim) {
    loop {
        sim.rest_ms(1000..=3000).await;
        let (nonce, batcher) = (sim.within(0..u128::MAX), sim.within(0..sim.plan.peers.len()));
        sim.with(|World { hosts, outside, .. }| {
            let (registry, known) = (outside.oracle.registry().clone(), outside.oracle.saved);
            for host in hosts.iter().filter(|host| host.is_faulty && host.is_up()) {
                let Some((id, _)) = registry.find(&host.key) else { continue };
                for (number, vault) in
                    sim.plan.settings.shards.all().filter_map(|at| Some((at, registry.vault(at)?)))
                {
                    for assignment in vault
                        .assignments
                        .iter()
                        .filter(|assignment| assignment.peer == id && !assignment.is_draining)
                    {
                        let snapshots = List::first_of(vault.snapshots().map(|(since, _)| since));
                        let report = Report::Held {
                            assignment: assignment.since,
                            epochs: EpochSet::of(0..vault.epochs()),
                            snapshots,
                        };
                        let offer =
                            Offer::to_act(nonce.to_le_bytes(), known, Action::Archive(number, report));
                        let signed = offer.sign(outside.genesis.id(), &sim.plan.secrets(host.peer).0);
                        let transaction = signed.expect("it is well formed").transaction().clone();
                        let transactions = List::first_of([Submission { transaction, insist: false }]);
                        let message = Message::Submit { known, transactions };
                        outside.send((host.place, host.key), &[hosts[batcher].key], &message);
                    }
                }
            }
        });
    }
}

impl Sim {
    async fn reach(&self, height: Height) {
        while self.oracle().saved < height {
            let saved = self.oracle().saved;
            self.wait_until("the log to go on", |world| world.outside.oracle.saved > saved).await;
        }
    }
}

impl World {
    /// Whether this machine, the liars, the disks that have not caught up and those who are away can hold no more
    /// than 66 seats.
    pub fn can_spare(&mut self, plan: &Plan, place: usize) -> bool {
        self.pardon_the_mended();
        let Self { hosts, outside, .. } = self;
        let lost = hosts
            .iter()
            .filter(|host| host.place == place || host.is_away || outside.oracle.is_faulty(host.place));
        plan.seats_max(lost.map(|host| host.peer)) <= FAULTY_SEATS_MAX
    }

    /// The draws may give the liars every place of a shard at any time, if there are enough of them. If so, they turn
    /// honest.
    pub fn reform_drawn_keepers(&mut self, plan: &Plan) {
        let Self { hosts, outside, .. } = self;
        let liars = hosts.iter().filter(|host| host.is_faulty && host.is_wanted).count();
        if liars < plan.settings.keepers_per_shard.into() {
            return;
        }
        hosts.iter_mut().filter(|host| host.is_faulty).for_each(|host| host.reform(outside));
    }

    /// Something that the registry should show again, now that all have been back since `healed`.
    pub fn unsettled(&mut self, plan: &Plan, healed: Height) -> Option<String> {
        plan.life.as_ref()?;
        let (registry, tip) = (self.outside.oracle.registry(), self.outside.oracle.saved);
        let is_long_ago = |since| tip.since(since) > 30;
        for host in self.hosts.iter().filter(|host| host.is_wanted && !host.is_faulty) {
            let (id, _) = registry.find(&host.key).expect("it is enrolled");
            let entry = registry.entry(id)?;
            for vault in entry.duties.iter().filter_map(|duty| registry.vault(duty.vault)) {
                let old = EpochSet::of(0..vault.safe.saturating_sub(4));
                let mut own = vault
                    .assignments
                    .iter()
                    .filter(|assignment| assignment.peer == id && !assignment.is_draining);
                if let Some(assignment) =
                    own.find(|assignment| is_long_ago(assignment.since) && !assignment.epochs.has_all(&old))
                {
                    return Some(format!("{assignment:?} lacks some of {} epochs", vault.safe));
                }
            }
            if !matches!(entry.presence, Presence::Present(_)) {
                return Some(format!("peer {} is {:?}", host.place, entry.presence));
            }
            if let Some((shard, since)) = entry.filling.iter().find(|(_, since)| is_long_ago(*since)) {
                return Some(format!("peer {} has been filling shard {shard} since {since}", host.place));
            }
        }
        let goal = plan.settings.checkpoint_by(healed);
        let from = self.outside.oracle.first_leading_to(goal);
        let checkpoint = registry.route(from).and_then(|route| Some(route.end()?.height));
        if checkpoint.unwrap_or_default() < goal {
            return Some(format!("the last landmark that block {from} leads to is {checkpoint:?}"));
        }
        // The new client of `look_back` must walk that far.
        if from > Height(0) {
            self.outside.report.add("changes of keys that no landmark bridges", 1);
        }
        None
    }
}
