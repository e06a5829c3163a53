//! The rules, and not any one attack: rogue brokers do as they please, while the honest go about their business.
//!
//! `ROGUE_SEEDS=1000 cargo test -p harborline-proofs --test rules rogue` runs more seeds than usual.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};

use harborline_proofs::codec::List;
use harborline_proofs::pieces::PIECES_NEEDED;
use harborline_proofs::registry::{Action, BrokerOp, CommittedAction, EpochSet, Report};
use harborline_proofs::settings::Settings;
use harborline_proofs::{BrokerId, Hash, Height, PeerId, Shard, Shards};

use super::world::{Lies, World};

const BLOCKS: u64 = 1200;
const HEALING_BLOCKS: u64 = 1500;
const ROGUE_PEERS_MAX: usize = 24;

struct Dice(u64, u64);

impl Dice {
    fn below(&mut self, end: u64) -> u64 {
        self.1 += 1;
        Hash::of("dice", &(self.0, self.1)).number() % end
    }

    fn one_in(&mut self, count: u64) -> bool {
        self.below(count) == 0
    }

    fn pick<T: Copy>(&mut self, all: &[T]) -> T {
        all[self.below(all.len() as u64) as usize]
    }
}

struct Trial {
    world: World,
    dice: Dice,
    /// Says when a peer gets new keys, if any do.
    rekeys: Option<Dice>,
    /// How seldom a rogue's peer comes or goes, and how seldom one claims all that it was given and is revoked.
    restlessness: (u64, u64),
    /// Each honest broker's voter, and its successor if it has one.
    voters: BTreeMap<BrokerId, (PeerId, Option<PeerId>)>,
    /// The honest voter that is restarting, and until when.
    restarting: Option<(PeerId, Height)>,
    dead: Vec<PeerId>,
}

impl Trial {
    /// A quarter of the stake is with one rogue or several, and two more rogues have none.
    fn new(seed: u64, has_rekeys: bool) -> Self {
        let mut dice = Dice(seed, 0);
        let (honest, rogues) = dice.pick(&[(3, 1), (3, 1), (3, 4), (6, 1), (9, 3), (30, 10)]);
        let mut brokers =
            [vec![(3 * rogues, 1); honest as usize], vec![(honest, 1); rogues as usize]].concat();
        (1..brokers.len()).for_each(|last| brokers.swap(last, dice.below(last as u64 + 1) as usize));
        // Equal stakes cannot be told apart, so the last of them are the rogues'.
        let by_stake = (0..brokers.len()).rev().filter(|at| brokers[*at].0 == honest).take(rogues as usize);
        let liars = Vec::from_iter(by_stake.chain(brokers.len()..brokers.len() + 2));
        brokers.extend([(0, 0); 2]);
        let settings = Settings {
            shards: Shards::new(dice.pick(&[1, 2, 4])).unwrap(),
            keepers_per_shard: dice.pick(&[2, 3, 20]),
            keeper_term_blocks: dice.pick(&[64, 256, 16_384]),
            epoch_blocks: dice.pick(&[8, 8, 32]),
            presence_epochs: 2,
            ..fixtures::settings()
        };
        let mut world = World::new(&brokers, settings, dice.one_in(2));
        world.liars = liars.into_iter().map(|at| BrokerId(at as u32)).collect();
        (world.copy_blocks, world.fill_blocks) = (dice.pick(&[2, 20, 50]), dice.pick(&[0, 10, 100]));
        let honest = world.registry.peers().filter(|(id, _)| !world.is_liar(*id));
        let voters = honest.map(|(id, peer)| (peer.broker, (id, None))).collect();
        let rekeys = has_rekeys.then_some(Dice(!seed, 0));
        Self { world, dice, rekeys, restlessness: (20, 50), voters, restarting: None, dead: Vec::new() }
    }

    fn misbehave(&mut self) -> Vec<CommittedAction> {
        let (Self { world, dice, rekeys, restlessness, .. }, mut deeds, mut orders) =
            (&mut *self, Vec::new(), Vec::new());
        if dice.one_in(200) {
            world.lies = dice.pick(&[Lies::Claim, Lies::Accuse, Lies::Accuse, Lies::Hoard, Lies::Nothing]);
            *restlessness = (dice.pick(&[5, 40, 1000]), dice.pick(&[2, 2, 50, 1000]));
        }
        let (comings, revocations, registry) = (restlessness.0, restlessness.1, world.registry.clone());
        for broker in world.liars.clone() {
            let peers = Vec::from_iter(registry.peers_of(broker));
            for _ in peers.len()..2 + ROGUE_PEERS_MAX / world.liars.len() * 2 {
                orders.extend(
                    dice.one_in(revocations.min(50)).then(|| world.enrolment(broker, dice.one_in(2))),
                );
            }
            for (id, entry) in peers {
                if entry.presence.is_present() && dice.one_in(revocations) {
                    for (number, vault) in world.vaults() {
                        for assignment in vault.assignments.iter().filter(|assignment| assignment.peer == id)
                        {
                            let (epochs, snapshots) =
                                (EpochSet::of(0..dice.below(1000) as u32), List::default());
                            let held = Report::Held { assignment: assignment.since, epochs, snapshots };
                            deeds.push(world.deed(id, Action::Archive(number, held)));
                        }
                    }
                    orders.push((broker, BrokerOp::Revoke(id)));
                } else if rekeys.as_mut().is_some_and(|dice| dice.one_in(2 * revocations)) {
                    orders.push(world.rekeying(id));
                } else if dice.one_in(comings) && !world.away.remove(&id) {
                    world.away.insert(id);
                    deeds.push(world.deed(id, Action::Leave));
                }
            }
        }
        [deeds, world.orders(orders)].concat()
    }

    /// One voter restarts at a time, or the log would stop.
    fn live(&mut self) -> Vec<CommittedAction> {
        let (Self { world, dice, rekeys, voters, restarting, dead, .. }, mut deeds) =
            (&mut *self, Vec::new());
        let (broker, registry) = (dice.pick(&Vec::from_iter(voters.keys().copied())), world.registry.clone());
        let ((voter, successor), next) = (voters[&broker], PeerId(world.enrolled));
        let is_present = |id| registry.entry(id).is_some_and(|entry| entry.presence.is_present());
        match *restarting {
            Some((id, until)) if world.height() >= until => {
                world.away.remove(&id);
                restarting.take_if(|_| is_present(id));
            }
            None if dice.one_in(10) => {
                *restarting = Some((voter, world.height().plus(dice.pick(&[5, 30, 30, 100, 300]))));
                world.away.insert(voter);
                deeds.extend((!dice.one_in(4)).then(|| world.deed(voter, Action::Leave)));
            }
            _ => {}
        }
        if dice.one_in(100) && !world.full.remove(&voter) {
            world.full.insert(voter);
        }
        // Equal brokers reach their budgets at about the same time.
        if dice.one_in(600) {
            world.full = voters.values().map(|(voter, _)| *voter).collect();
        }
        // As `revoke` asks, a peer that may have a shard's only copy stays until its successor has one.
        let is_spare = |new: PeerId| {
            let is_safe = |shard: &Shard| world.has_snapshot(*shard) || world.copies.contains(&(*shard, new));
            is_present(new)
                && !world.away.contains(&voter)
                && registry.shards_kept_by(voter).iter().all(is_safe)
        };
        let order = match successor {
            Some(new) if is_spare(new) => {
                voters.insert(broker, (new, None));
                restarting.take_if(|(id, _)| *id == voter);
                Some((broker, BrokerOp::Revoke(voter)))
            }
            None if dice.one_in(150) => {
                voters.insert(broker, (voter, Some(next)));
                Some(world.enrolment(broker, true))
            }
            _ if dice.one_in(300) => {
                dead.push(next);
                Some(world.enrolment(broker, false))
            }
            // The old peer is left running, as the runbook says.
            None if !world.away.contains(&voter) && rekeys.as_mut().is_some_and(|dice| dice.one_in(200)) => {
                Some(world.rekeying(voter))
            }
            _ => None,
        };
        // A kiosk dies as soon as it has been given something to do.
        world.away.extend(dead.iter().filter(|id| is_present(**id)));
        [deeds, world.orders(order)].concat()
    }

    /// What is still to be put right, once the rogues have gone.
    fn trouble(&self, shards: &[Shard]) -> Option<String> {
        let (world, health) = (&self.world, self.world.registry.archive());
        let is_up = |id: PeerId| world.registry.peer(id).is_some() && !world.away.contains(&id);
        let is_kept = |shard: &Shard| world.copies.iter().any(|(kept, id)| kept == shard && is_up(*id));
        let is_present =
            |id: &PeerId| world.registry.entry(*id).is_some_and(|entry| entry.presence.is_present());
        let (places, lag) = (world.fewest_places(is_up), world.last.header.epoch.since(health.archived));
        if places <= 170 || lag > 2 || health.repairing > 0 {
            Some(format!("the weakest vault has {places} places, and {lag} epochs wait: {health:?}"))
        } else if let Some(shard) =
            shards.iter().find(|shard| !(is_kept(shard) && world.has_snapshot(**shard)))
        {
            Some(format!("shard {shard} lacks a keeper or a snapshot"))
        } else {
            world.away.iter().find(|id| is_present(id)).map(|id| format!("{id:?} has not lapsed"))
        }
    }
}

fn run(mut run: Trial) {
    let seed = run.dice.0;
    let shards =
        Vec::from_iter(run.world.settings.shards.all().filter(|shard| run.world.has_honest_copy(*shard)));
    let block = |run: &mut Trial, deeds| {
        let world = &mut run.world;
        world.block(deeds);
        let (height, places) = (world.height(), world.fewest_places(|_| true));
        assert!(
            places >= PIECES_NEEDED,
            "seed {seed}: at {height}, the honest have {places} places of a vault"
        );
        let lost =
            shards.iter().find(|shard| !(world.has_honest_copy(**shard) || world.has_snapshot(**shard)));
        assert_eq!(lost, None, "seed {seed}: at {height}, a shard is with rogues alone");
    };
    for _ in 0..BLOCKS {
        let deeds = [run.live(), run.misbehave()].concat();
        block(&mut run, deeds);
    }
    let world = &mut run.world;
    let gone =
        world.registry.peers().map(|(id, _)| id).filter(|id| world.is_liar(*id) || run.dead.contains(id));
    (world.away, world.lies, world.full) = (gone.collect(), Lies::Nothing, Default::default());
    while let Some(trouble) = run.trouble(&shards) {
        assert!(run.world.height().0 < BLOCKS + HEALING_BLOCKS, "seed {seed}: {trouble}");
        block(&mut run, Vec::new());
    }
}

fn run_seeds(usual: u64, has_rekeys: bool) {
    let (seeds, next) =
        (std::env::var("ROGUE_SEEDS").map_or(usual, |count| count.parse().unwrap()), AtomicU64::new(0));
    let work = || {
        std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed))
            .take_while(|seed| *seed < seeds)
            .for_each(|seed| run(Trial::new(seed, has_rekeys)))
    };
    std::thread::scope(|scope| (0..4).for_each(|_| _ = scope.spawn(work)));
}

#[test]
fn whatever_rogue_brokers_do_honest_disks_can_rebuild_every_shard_and_vault() {
    run_seeds(64, false);
}

#[test]
fn every_shard_and_vault_can_be_rebuilt_though_rogues_and_the_honest_keep_changing_their_keys() {
    run_seeds(16, true);
}
