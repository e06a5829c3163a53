//! Ordeals: troubles that take several steps, and so would seldom come about by chance. A plan may have one, and
//! its faults and work go on until that is over.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use client::{Client, Error, Request};
use futures::future::select;
use proofs::bls::VotingSecret;
use proofs::codec::List;
use proofs::registry::{
    Action, BrokerOp, Bundle, Card, EpochSet, GovernanceOp, Refusal, Registry, Report, Resolution, Topic,
    Voter,
};
use proofs::seats::SEATS;
use proofs::transaction::Offer;
use proofs::{BrokerId, Epoch, Hash, Height, PeerId, SecretKey, Shard};
use protocol::liar::{Habits, Lie};
use protocol::wire::{Answer, AskId, Message, Submission};
use store::Store;

use crate::brokers::Office;
use crate::host::Disks;
use crate::kinds::Ordeal;
use crate::plan::{WRITERS, text};
use crate::world::{Sim, World};

const SNAPSHOT_EPOCHS: u64 = 32;

impl Ordeal {
    pub(crate) async fn undergo(self, sim: &Sim) {
        let client = &sim.connect(WRITERS, Duration::from_secs(10));
        match self {
            Self::Sleep | Self::Amnesia => sleep(sim, self == Self::Amnesia).await,
            Self::Rekey { brokers, loses_disk } => rekey(sim, client, brokers, loses_disk).await,
            Self::Stall | Self::Drip => stall(sim, self == Self::Drip).await,
            Self::LateReport => report_late(sim).await,
            Self::LostSnapshot => lose_snapshot(sim, client).await,
            Self::LostEpochs => lose_epochs(sim, client).await,
            Self::SpoiledSnapshot => spoil_snapshot(sim, client).await,
            Self::UnmadeSnapshot => hide_snapshot(sim, client).await,
            Self::FullArchive => fill_archive(sim, client).await,
            Self::Attrition => {
                destroy_a_fifth(sim, client).await;
                for sequence in 0..2 {
                    write_off_the_dead(sim, client, sequence).await;
                    destroy_a_fifth(sim, client).await;
                }
            }
            Self::UnattendedAttrition => {
                for _ in 0..3 {
                    destroy_a_fifth(sim, client).await;
                }
            }
            Self::Desertion => desert(sim).await,
            Self::Government => govern(sim, client).await,
            Self::BadKeepers(lies) => outlast_keepers(sim, lies).await,
        }
    }
}

/// Reads the registry until it shows something, which it must within `blocks`.
pub async fn await_registry<T>(
    (sim, client): (&Sim, &Client),
    (what, blocks): (&str, u64),
    topic: Topic,
    shows: impl Fn(&Registry) -> Option<T>,
) -> T {
    let last = sim.oracle().saved.plus(blocks);
    loop {
        if let Some(shown) = client.known_registry(topic).await.ok().as_ref().and_then(&shows) {
            return shown;
        }
        assert!(sim.oracle().saved < last, "waited {blocks} blocks in vain for {what}");
        sim.rest_ms(300..=300).await;
    }
}

async fn sleep(sim: &Sim, loses_disk: bool) {
    sim.with(|World { hosts, outside, .. }| hosts[0].kill(outside, false));
    sim.wait_until("300 blocks", |world| world.outside.oracle.saved > Height(300)).await;
    sim.with(|World { hosts, outside, .. }| {
        if loses_disk {
            hosts[0].disks = Disks::default();
            outside.oracle.damage(0, false);
        }
        hosts[0].release(outside, 0);
    });
}

async fn rekey(sim: &Sim, client: &Client, brokers: usize, loses_disk: bool) {
    let reach = async |height| {
        sim.wait_until("more blocks", |world| world.outside.oracle.saved >= Height(height)).await
    };
    // Half way between two checkpoints, so that each is signed by every broker.
    reach(5 * sim.plan.settings.checkpoint_blocks() / 2).await;
    for broker in 0..brokers {
        let witness = VotingSecret::from_seed(Hash::of("new witness", &(broker as u64)).0);
        let order = BrokerOp::Rekey { root: None, witness: Some(Voter::of(&witness)) };
        let root = client.broker(sim.plan.root(broker));
        insist(async || root.order(BrokerId(broker as u32), order.clone()).await).await.expect("it may");
        sim.with(|World { hosts, outside, .. }| {
            hosts[broker].kill(outside, false);
            hosts[broker].options.witness = Some(witness);
            hosts[broker].release(outside, 0);
        });
    }
    for height in (400..=3200).step_by(400) {
        reach(height).await;
    }
    if loses_disk {
        sim.with(|World { hosts, outside, .. }| {
            hosts[3].kill(outside, false);
            hosts[3].disks = Disks::default();
            outside.oracle.damage(3, false);
            hosts[3].release(outside, 0);
        });
    }
}

async fn stall(sim: &Sim, is_dripped: bool) {
    let reach = async |height| {
        sim.wait_until("more blocks", |world| world.outside.oracle.saved >= Height(height)).await
    };
    reach(10).await;
    let backup = sim.with(|world| world.hosts[0].disks.copy());
    reach(50).await;
    sim.with(|World { hosts, outside, .. }| {
        hosts.iter_mut().for_each(|host| host.kill(outside, false));
        outside.oracle.damage(0, true);
        (hosts[0].disks, hosts[0].jump_ms) = (backup, -3_600_000);
        hosts[0].release(outside, 0);
    });
    for _ in 0..20 {
        sim.rest_ms(1000..=1000).await;
        if is_dripped {
            sim.with(show_next_header);
        }
    }
    // One other is enough to mend from, and too few to make a block.
    sim.with(|World { hosts, outside, .. }| hosts[1].release(outside, 0));
    sim.rest_ms(5000..=5000).await;
    sim.with(|World { hosts, outside, .. }| hosts[2..].iter_mut().for_each(|host| host.release(outside, 0)));
    sim.wait_until("the old disk to be mended", |world| !world.outside.oracle.is_faulty(0)).await;
    sim.with(|world| world.hosts[0].jump_ms = 0);
}

/// Shows the first peer the header after its tip, in the name of each whom it may have asked.
fn show_next_header(World { hosts, outside, .. }: &mut World) {
    let next = hosts[0].status().expect("it is up").0.tip.height.next();
    let opened = Store::open(Arc::new(hosts[1].disks.files.copy()), outside.genesis.id());
    let header = opened.expect("the disk works").0.block_store().header(next).expect("it is an old one");
    let answer = Answer::Headers(List::first_of([header]));
    let message = Message::Answer { id: AskId(0), advance: None, answer };
    hosts[1..].iter().for_each(|host| outside.send((host.place, host.key), &[hosts[0].key], &message));
}

async fn report_late(sim: &Sim) {
    let restart = |disks: Option<Disks>, archive_bytes_max| {
        sim.with(|World { hosts, outside, .. }| {
            let host = &mut hosts[0];
            host.kill(outside, false);
            if let Some(disks) = disks {
                host.disks = disks;
                outside.oracle.damage(0, false);
            }
            host.options.archive_bytes_max = archive_bytes_max;
            host.release(outside, 0);
        })
    };
    let assignment = |world: &mut World| {
        let vault = world.outside.oracle.registry().vault(Shard(0)).filter(|vault| vault.safe > 0)?;
        vault.assignments.iter().find(|assignment| assignment.peer == PeerId(0)).cloned()
    };
    // With no room it makes no report of its own, so the one that is held back is made here.
    restart(None, Some(0));
    sim.wait_until("a safe epoch", |world| assignment(world).is_some()).await;
    let (lost, since) =
        sim.with(|world| (world.outside.oracle.saved, assignment(world).expect("it has one").since));
    let report = Report::Held { assignment: since, epochs: EpochSet::of(0..1), snapshots: List::default() };
    let offer = Offer::to_act([0; 16], lost, Action::Archive(Shard(0), report));
    let signed = offer.sign(sim.plan.genesis().id(), &sim.plan.secrets(0).0).expect("it is well formed");
    restart(Some(Disks::default()), Some(0));

    let is_at = |world: &mut World, blocks| {
        world.pardon_the_mended();
        assert!(
            world.outside.oracle.is_faulty(0),
            "peer 0 says that it is mended, and lacks what it reported"
        );
        world.outside.oracle.saved >= lost.plus(blocks)
    };
    sim.wait_until("50 blocks", |world| is_at(world, 50)).await;
    let transactions =
        List::first_of([Submission { transaction: signed.transaction().clone(), insist: true }]);
    sim.with(|World { hosts, outside, .. }| {
        outside.send((0, hosts[0].key), &[hosts[1].key], &Message::Submit { known: lost, transactions })
    });
    sim.wait_until("100 more", |world| is_at(world, 150)).await;
    assert!(
        sim.with(assignment).is_some_and(|assignment| assignment.epochs.has(0)),
        "the report was not saved"
    );
    restart(None, None);
}

/// The plan needs one shard, and imported rows.
async fn outlast_keepers(sim: &Sim, lies: &[Lie]) {
    let office = Office::open(sim, WRITERS, Rc::default(), Duration::from_secs(5)).share(sim.plan.writer(0));
    let (settings, old) = (sim.plan.settings, [sim.plan.rows().pop().expect("it has rows").key]);
    let keepers = || Vec::from_iter(sim.oracle().registry().keepers(Shard(0)).map(|keeper| keeper.key));
    await_snapshot(sim, &office.client, Height(0)).await;
    office.get(&old).await.expect("a read failed while the keepers were honest");
    let (bad, began) = (keepers(), sim.oracle().saved);
    sim.with(|World { hosts, outside, .. }| {
        for host in hosts.iter_mut().filter(|host| bad.contains(&host.key)) {
            host.kill(outside, false);
            (host.habits, host.hides_snapshots) = (Some(Habits::always(lies)), true);
            host.release(outside, 0);
        }
    });
    let within = |terms| sim.oracle().saved.since(began) <= terms * u64::from(settings.keeper_term_blocks);
    // A put needs no keeper, until the shard is full of unfolded runs.
    let put = async || {
        let writes = [(text("dock/meanwhile"), Some(text("a load")))];
        office.request("put", None, async |request: Request| request.put(&writes).await).await.is_ok()
    };
    let writing = async {
        loop {
            sim.rest_ms(50..=50).await;
            put().await;
        }
    };
    let reading = async {
        while office.get(&old).await.is_err() {
            assert!(within(5), "the shard stayed unreadable");
            sim.count("reads that bad keepers failed");
            sim.rest_ms(1000..=1000).await;
        }
    };
    select(Box::pin(reading), Box::pin(writing)).await;
    sim.with(|world| world.outside.report.add("blocks unreadable", world.outside.oracle.saved.since(began)));
    while !put().await {
        assert!(within(6), "the shard stayed unwritable");
    }
    while bad.iter().all(|keeper| keepers().contains(keeper)) {
        assert!(within(6), "no bad keeper made way");
        sim.rest_ms(1000..=1000).await;
    }
    while keepers().iter().any(|keeper| bad.contains(keeper)) {
        assert!(within(12), "bad keepers kept their places");
        sim.rest_ms(1000..=1000).await;
    }
}

async fn desert(sim: &Sim) {
    let first = sim.plan.peers.len() - sim.plan.peers.len() * 3 / 10;
    sim.wait_until("a block", |world| world.outside.oracle.saved > Height(0)).await;
    sim.rest_ms(0..=500).await;
    sim.with(|World { hosts, outside, .. }| {
        hosts[first..].iter_mut().for_each(|host| host.kill(outside, false))
    });
    let last = Height(sim.plan.blocks);
    sim.wait_until("the log to go on without them", |world| world.outside.oracle.saved >= last).await;
    sim.with(|World { hosts, outside, .. }| {
        hosts[first..].iter_mut().for_each(|host| host.release(outside, 0))
    });
}

/// The first shard's next snapshot after the one that was asked for at `last`.
async fn await_snapshot(sim: &Sim, client: &Client, last: Height) -> Height {
    let newer = |registry: &Registry| Some(registry.vault(Shard(0))?.snapshot?.0).filter(|at| *at > last);
    let blocks = SNAPSHOT_EPOCHS * sim.plan.settings.epoch_blocks + 200;
    await_registry((sim, client), ("a new snapshot", blocks), Topic::Vault(Shard(0)), newer).await
}

async fn spoil_snapshot(sim: &Sim, client: &Client) {
    let due = Height(SNAPSHOT_EPOCHS * sim.plan.settings.epoch_blocks);
    sim.wait_until("a snapshot to be due", |world| world.outside.oracle.saved >= due.minus(2)).await;
    sim.with(|world| {
        world
            .hosts
            .iter()
            .for_each(|host| _ = host.disks.rows.rows.damage(Shard(0), 50).expect("it has rows"))
    });
    await_snapshot(sim, client, Height(0)).await;
}

async fn hide_snapshot(sim: &Sim, client: &Client) {
    let asked = |world: &mut World| world.outside.oracle.registry().vault(Shard(0))?.renewal;
    sim.wait_until("a keeper to be asked", |world| asked(world).is_some()).await;
    let first = sim.with(asked).expect("one was asked");
    let key = sim.oracle().registry().peer(first.keeper).expect("it is enrolled").key;
    sim.with(|world| world.hosts.iter_mut().for_each(|host| host.hides_snapshots = host.key == key));
    let lapse = first.since.plus(sim.plan.settings.archive_patience());
    await_snapshot(sim, client, lapse).await;
}

async fn lose_snapshot(sim: &Sim, client: &Client) {
    let lost = await_snapshot(sim, client, Height(0)).await;
    destroy(sim, Bundle::Snapshot(Shard(0), lost));
    await_snapshot(sim, client, lost).await;
}

async fn lose_epochs(sim: &Sim, client: &Client) {
    let (since, registry) =
        sim.with(|World { outside, .. }| (outside.oracle.saved, outside.oracle.registry().clone()));
    (1..=2).for_each(|epoch| destroy(sim, Bundle::Epoch(Epoch(epoch))));
    for (id, peer) in registry.peers().filter(|(_, peer)| peer.voter.is_some()).take(2) {
        let root = client.broker(sim.plan.root(peer.broker.0 as usize));
        let revoke = insist(async || root.order(peer.broker, BrokerOp::Revoke(id)).await);
        _ = tokio::time::timeout(Duration::from_secs(200), revoke).await.expect("no new client catches up");
        sim.with(|world| world.hosts.iter_mut().for_each(|host| host.is_wanted &= host.key != peer.key));
    }
    let epochs = sim.oracle().registry().archive().archived.0 + 10;
    let lies = |id| registry.peer(id).is_some_and(|peer| sim.plan.peers[peer.broker.0 as usize].is_faulty);
    let has_the_rest = |registry: &Registry| {
        let vault = registry.vault(Shard(0)).filter(|vault| vault.safe >= epochs)?;
        let mut assignments =
            vault.assignments.iter().filter(|assignment| !assignment.is_draining && !lies(assignment.peer));
        let has_successors = assignments.clone().any(|assignment| assignment.since > since);
        (has_successors && assignments.all(|assignment| assignment.epochs.has_all(&EpochSet::of(2..epochs))))
            .then_some(())
    };
    await_registry((sim, client), ("the other epochs", 600), Topic::Vault(Shard(0)), has_the_rest).await;
}

/// Destroys every piece of one of the first vault's bundles.
fn destroy(sim: &Sim, bundle: Bundle) {
    sim.oracle().write_off(bundle);
    sim.with(|World { hosts, outside, .. }| {
        for host in hosts {
            host.kill(outside, false);
            let opened = Store::open(Arc::new(host.disks.files.clone()), outside.genesis.id());
            let block_store = opened.expect("the disk works").0.block_store();
            for volume in block_store.archive().volumes(Shard(0), Some(bundle)) {
                block_store.archive().remove(volume).expect("the disk works");
            }
            host.release(outside, 0);
        }
    });
}

async fn fill_archive(sim: &Sim, client: &Client) {
    let allow = |bytes| {
        sim.with(|World { hosts, outside, .. }| {
            for host in hosts {
                host.kill(outside, false);
                host.options.archive_bytes_max = bytes;
                host.release(outside, 0);
            }
        })
    };
    let archived = |registry: &Registry| Some(registry.archive().archived);
    allow(Some(0));
    // An idle log makes a block a second.
    for height in (400..=3200).step_by(400) {
        sim.wait_until("the log to go on", |world| world.outside.oracle.saved > Height(height)).await;
    }
    let stuck_at = await_registry((sim, client), ("an answer", 200), Topic::Vault(Shard(0)), archived).await;
    assert_eq!(stuck_at, Epoch(0), "peers took more of the archive than they had room for");
    assert_eq!(sim.oracle().pruned(), Height(0), "blocks were dropped before they were archived");
    allow(None);
}

async fn destroy_a_fifth(sim: &Sim, client: &Client) {
    await_whole_archive(sim, client).await;
    sim.with(|World { hosts, outside, .. }| {
        let alive: Vec<_> = hosts.iter_mut().filter(|host| host.is_wanted).collect();
        let fifth = (alive.len() + 2) / 5;
        for host in alive.into_iter().take(fifth) {
            host.kill(outside, true);
            (host.is_wanted, host.disks) = (false, Disks::default());
            outside.oracle.damage(host.place, false);
            outside.report.add("peers destroyed", 1);
        }
    });
    await_whole_archive(sim, client).await;
}

/// Each peer has a broker of its own. The dead stay enrolled, and only the survivors sign.
async fn write_off_the_dead(sim: &Sim, client: &Client, sequence: u64) {
    let (plan, federation) = (&sim.plan, client.genesis().id());
    let (alive, dead): (Vec<_>, Vec<_>) =
        (0..plan.peers.len()).partition(|peer| sim.with(|world| world.hosts[*peer].is_wanted));
    let governance_ops =
        List::first_of(dead.iter().map(|broker| GovernanceOp::Stake(BrokerId(*broker as u32), 0)));
    let (resolution, root) = (Resolution { sequence, governance_ops }, client.broker(plan.root(alive[0])));
    let approve =
        |broker: &usize| resolution.approve(federation, BrokerId(*broker as u32), &plan.root(*broker));
    let resolve = Action::Resolve(resolution.clone(), List::first_of(alive.iter().map(approve)));
    // This may be refused because an earlier try was saved, so it is the registry that is checked.
    _ = insist(async || root.act(resolve.clone()).await).await;
    let is_passed = |registry: &Registry| (registry.resolutions() > sequence).then_some(());
    await_registry((sim, client), ("the resolution", 200), Topic::Brokers, is_passed).await;
}

/// Waits until no vault has 30 places that are not with a living peer who holds all that is safe, and until the
/// dead have no seats or shards.
async fn await_whole_archive(sim: &Sim, client: &Client) {
    let is_alive = |id: PeerId| sim.with(|world| world.hosts[id.0 as usize].is_wanted);
    for shard in sim.plan.settings.shards.all() {
        let is_whole = |registry: &Registry| {
            let vault = registry.vault(shard)?;
            let sound = vault.assignments.iter().filter(|assignment| {
                is_alive(assignment.peer) && assignment.epochs.has_all(&EpochSet::of(0..vault.safe))
            });
            let places: usize = sound
                .filter(|assignment| !assignment.is_draining)
                .map(|assignment| assignment.places.count())
                .sum();
            (vault.safe > 0 && places + 30 > SEATS).then_some(())
        };
        await_registry((sim, client), ("the archive's repair", 1000), Topic::Vault(shard), is_whole).await;
        let is_kept = |registry: &Registry| {
            registry
                .keepers(shard)
                .all(|keeper| registry.find(&keeper.key).is_some_and(|(id, _)| is_alive(id)))
                .then_some(())
        };
        await_registry((sim, client), ("new keepers", 1000), Topic::Keepers(shard), is_kept).await;
    }
    let is_unseated = |world: &mut World| {
        let mut pools = world.hosts.iter().filter_map(|host| Some(host.status()?.0.pool)).peekable();
        // Crashes may have every survivor down at once, and then no one says that the dead have left.
        pools.peek().is_some()
            && pools
                .all(|pool| world.hosts.iter().all(|host| host.is_wanted || pool.find(&host.key).is_none()))
    };
    sim.wait_until("the dead to leave the pool", is_unseated).await;
}

/// Asks until the answer is proved.
pub async fn insist<T>(ask: impl AsyncFn() -> Result<T, Error>) -> Result<(), Refusal> {
    loop {
        match ask().await {
            Ok(_) => return Ok(()),
            Err(Error::Refused(why)) => return Err(why),
            Err(_) => {}
        }
    }
}

async fn govern(sim: &Sim, client: &Client) {
    let (plan, federation) = (&sim.plan, client.genesis().id());
    // More for an honest broker, so that the liars' seats stay within their bound.
    let (stake, root) = (2 * plan.stakes[1], client.broker(plan.root(0)));
    let resolution =
        Resolution { sequence: 0, governance_ops: List::first_of([GovernanceOp::Stake(BrokerId(1), stake)]) };
    let resolve = |brokers: usize| {
        let approve = |broker| resolution.approve(federation, BrokerId(broker as u32), &plan.root(broker));
        Action::Resolve(resolution.clone(), List::first_of((0..brokers).map(approve)))
    };
    let by_half = insist(async || root.act(resolve(plan.stakes.len() / 2)).await).await;
    assert!(by_half.is_err(), "half of the brokers changed a stake");
    // This may be refused because an earlier try was saved, so it is the registry that is checked.
    _ = insist(async || root.act(resolve(plan.stakes.len())).await).await;
    let is_changed = |registry: &Registry| (registry.broker(BrokerId(1))?.stake == stake).then_some(());
    await_registry((sim, client), ("the new stake", 200), Topic::Brokers, is_changed).await;

    let secret = SecretKey::from_seed(Hash::of("new identity", &plan.seed).0);
    let voting = VotingSecret::from_seed(Hash::of("new voting", &plan.seed).0);
    let voter = Some(Voter::of(&voting));
    let card = Card::sign((federation, BrokerId(0)), &secret, text("p0"), Some(text("p0:1")), voter);
    _ = insist(async || root.order(BrokerId(0), BrokerOp::Rotate(PeerId(0), card.clone())).await).await;
    // The old key's seats are empty from now until the next draws, so the plan must have that many to spare.
    sim.with(|World { hosts, outside, .. }| hosts[0].rekey(outside, (secret, voting)));
    let is_seated =
        |world: &mut World| world.hosts[0].status().is_some_and(|(own, _)| own.seat.round.is_some());
    sim.wait_until("the new key to have seats", is_seated).await;
}
