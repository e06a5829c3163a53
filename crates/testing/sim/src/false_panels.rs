//! What is left of the archive after false panels, false snapshots and a peer's change of number.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use proofs::bundle::Manifest;
use proofs::chunk::Chunk;
use proofs::codec::{List, encode};
use proofs::pieces::{Coded, PIECES_NEEDED};
use proofs::registry::{Action, Assignment, BrokerOp, Bundle, Card, EpochSet, Renewal, Report, Vault, panel};
use proofs::row::{Kept, Path};
use proofs::table::EntryProof;
use proofs::transaction::Offer;
use proofs::tree::Tree;
use proofs::{BrokerId, Epoch, FederationId, Hash, Height, PeerId, PeerKey, SecretKey, Shard, Shards};
use protocol::keeper::Disk as _;
use protocol::wire::{Answer, Message, Query, Submission, archive};
use tokio::task::spawn_local;
use tokio::time::sleep;

use crate::brokers::Office;
use crate::churn::invite;
use crate::network::{MachineId, Partition};
use crate::plan::WRITERS;
use crate::world::{Sim, World};
use crate::{Character, Plan, story};

const PATIENCE: Duration = Duration::from_secs(30);

/// Equal brokers with as many peers each, one shard, and no faults. Peer `p` is broker `p % brokers`'s.
fn calm(brokers: usize, peers: usize, liars: &[MachineId]) -> Plan {
    let mut plan = Plan::new(1);
    (plan.settings.epoch_blocks, plan.settings.keepers_per_shard, plan.settings.crew) = (1000, 20, 5);
    (plan.settings.shards, plan.settings.checkpoint_epochs) = (Shards::new(1).unwrap(), 2);
    let peer =
        |peer| Character { broker: peer % brokers, is_faulty: liars.contains(&peer), ..Character::default() };
    Plan {
        stakes: vec![1000; brokers],
        peers: (0..peers).map(peer).collect(),
        faults: Vec::new(),
        latency_ms: 20,
        slowness_ms: 5,
        ..plan
    }
}

fn play(plan: Plan, script: impl AsyncFnOnce(&Sim)) {
    let played = proofs::memo::during(|| crate::catch(|| story::stage(plan, script)));
    played.unwrap_or_else(|why| panic!("{why}"));
}

/// Waits up to `limit` seconds for `find` to find something.
async fn within<T>(sim: &Sim, limit: u64, find: impl Fn(&mut World) -> Option<T>) -> Option<T> {
    let deadline = sim.now_ms() + 1000 * limit;
    while sim.with(&find).is_none() && sim.now_ms() < deadline {
        sleep(Duration::from_millis(20)).await;
    }
    sim.with(&find)
}

/// Has the `liars` answer for themselves whenever `answer` gives them something to say. It is shown who asks.
fn answer_as(
    sim: &Sim,
    liars: &[MachineId],
    mut answer: impl FnMut(MachineId, &Message) -> Option<Message> + 'static,
) {
    let liars = Vec::from_iter(liars.iter().map(|liar| (*liar, sim.plan.secrets(*liar).0.peer_key())));
    let (replies, sim) = (Rc::<RefCell<Vec<_>>>::default(), sim.clone());
    let waiting = replies.clone();
    let tap = move |from: MachineId, to: &[PeerKey], message: &Message| {
        let liar = *liars.iter().find(|(_, key)| to.contains(key))?;
        waiting.borrow_mut().push((liar, from, answer(from, message)?));
        Some(vec![(Vec::from_iter(to.iter().copied().filter(|key| *key != liar.1)), message.clone())])
    };
    sim.with(|world| world.outside.tap = Some(Box::new(tap)));
    spawn_local(async move {
        loop {
            sleep(Duration::from_millis(10)).await;
            for (liar, asker, reply) in replies.take() {
                sim.with(|World { outside, .. }| {
                    let key = outside.places.iter().find(|(_, places)| places.contains(&asker));
                    outside.send(liar, &Vec::from_iter(key.map(|(key, _)| *key)), &reply);
                });
            }
        }
    });
}

/// Sends the log a report in `liar`'s name.
fn report(sim: &Sim, liar: MachineId, report: Report) {
    sim.with(|World { hosts, outside, .. }| {
        let (known, nonce) = (outside.oracle.saved, u128::from(outside.now).to_le_bytes());
        let offer = Offer::to_act(nonce, known, Action::Archive(Shard(0), report));
        let signed = offer.sign(outside.genesis.id(), &sim.plan.secrets(liar).0).unwrap();
        let transactions =
            List::first_of([Submission { transaction: signed.transaction().clone(), insist: true }]);
        let key = hosts[liar].key;
        outside.send((liar, key), &[key], &Message::Submit { known, transactions });
    });
}

fn vault(world: &World) -> Vault {
    world.outside.oracle.registry().vault(Shard(0)).cloned().unwrap_or_default()
}

/// Has `keeper` offer a snapshot of `entry` whose only chunk is empty, and `assignments` say that they hold it.
async fn offer_no_rows(
    sim: &Sim,
    (keeper, since): (PeerId, Height),
    entry: Box<EntryProof>,
    assignments: &[Assignment],
) -> Hash {
    let chunk = Chunk::prove(&Tree::default(), &BTreeMap::<Path, Kept>::new(), None, 1).unwrap();
    let coded = Coded::new(encode(&chunk));
    let contents = Manifest::Snapshot { entry, chunks: List::first_of([coded.coding()]) };
    let (digest, bundle, keeper) =
        (contents.digest(), Bundle::Snapshot(Shard(0), since), keeper.0 as MachineId);
    answer_as(sim, &[keeper], move |_, message| {
        let Message::Ask { id, query: Query::Archive(query), .. } = message else { return None };
        let answer = match query {
            archive::Query::Manifest(asked) if *asked == bundle => Answer::Manifest(contents.clone().into()),
            archive::Query::Pieces { bundle: asked, .. } if *asked == bundle => {
                Answer::Pieces(List::first_of([(0, coded.share((0..PIECES_NEEDED).collect()))]))
            }
            _ => return None,
        };
        Some(Message::Answer { id: *id, advance: None, answer })
    });
    for _ in 0..20 {
        report(sim, keeper, Report::Snapshot(since, digest));
        for assignment in assignments {
            let (epochs, snapshots) = (EpochSet::default(), List::first_of([since]));
            report(
                sim,
                assignment.peer.0 as MachineId,
                Report::Held { assignment: assignment.since, epochs, snapshots },
            );
        }
        sleep(Duration::from_secs(2)).await;
    }
    digest
}

/// Forty equal brokers have five seats and five places each, and a panel has every second one. So these eleven have
/// 55 seats and 55 places, and are most of every second panel.
fn eleven_of_forty() -> (Vec<MachineId>, Plan) {
    let liars = Vec::from_iter((0..22).step_by(2));
    let mut plan = Plan { imported: 50, ..calm(40, 40, &liars) };
    (plan.settings.epoch_blocks, plan.settings.keepers_per_shard, plan.settings.crew) = (4, 3, 1);
    (liars, plan)
}

/// The oracle fails the run as soon as the log calls a snapshot safe that is not the shard's rows.
#[test]
fn eleven_brokers_of_forty_cannot_replace_a_shards_snapshot_with_rubbish() {
    let (liars, plan) = eleven_of_forty();
    play(plan, async |sim| {
        let office = Office::open(sim, 0, Rc::default(), PATIENCE);
        let mut good = within(sim, 600, |world| vault(world).snapshot).await.expect("it has a snapshot");
        let (Renewal { keeper, since, .. }, assignments) = loop {
            sim.with(|world| world.hosts.iter_mut().for_each(|host| host.hides_snapshots = true));
            let asked = within(sim, 600, |world| vault(world).renewal).await.expect("another is asked for");
            let mut assignments = sim.with(|world| vault(world).assignments.into_vec());
            assignments.retain(|assignment| liars.contains(&(assignment.peer.0 as usize)));
            if assignments
                .iter()
                .filter(|assignment| (assignment.places & panel(asked.since)).count() > 0)
                .count()
                > 10
            {
                break (asked, assignments);
            }
            // The panel is known beforehand, so the keepers are honest until it is the liars'.
            sim.with(|world| world.hosts.iter_mut().for_each(|host| host.hides_snapshots = false));
            let newer = |world: &mut World| vault(world).snapshot.filter(|newer| *newer != good);
            good = within(sim, 600, newer).await.expect("an honest keeper's snapshot becomes safe");
        };

        // The entry is true. The only chunk has none of the rows.
        sleep(Duration::from_secs(2)).await;
        let entry = Box::new(office.client.entries().await.unwrap().2.remove(0));
        let digest = offer_no_rows(sim, (keeper, since), entry, &assignments).await;
        assert_ne!(
            sim.with(|world| vault(world).snapshot),
            Some((since, digest)),
            "rubbish has replaced {good:?}"
        );
    });
}

/// Only a quorum of places can make such a snapshot safe, so here all of them lie.
#[test]
fn a_keeper_takes_no_rows_from_a_safe_snapshot_whose_tree_no_header_certifies() {
    let mut plan = Plan { imported: 50, ..calm(4, 4, &[]) };
    plan.settings.epoch_blocks = 4;
    play(plan, async |sim| {
        let office = Office::open(sim, 0, Rc::default(), PATIENCE);
        sim.with(|world| world.hosts.iter_mut().for_each(|host| host.hides_snapshots = true));
        let Renewal { keeper, since, .. } = within(sim, 600, |world| vault(world).renewal).await.unwrap();
        sim.oracle().expect_forgery(Bundle::Snapshot(Shard(0), since));
        sleep(Duration::from_secs(2)).await;
        let mut entry = Box::new(office.client.entries().await.unwrap().2.remove(0));
        entry.entry.tree = Tree::default().root();
        let digest =
            offer_no_rows(sim, (keeper, since), entry, &sim.with(|world| vault(world).assignments)).await;
        assert_eq!(sim.with(|world| vault(world).snapshot), Some((since, digest)));

        sim.with(|World { hosts, outside, .. }| {
            hosts.iter_mut().for_each(|host| host.lose_shard(outside, Shard(0)))
        });
        sleep(2 * PATIENCE).await;
        let count = |what| sim.with(|world| world.outside.report.count(what));
        assert!(count("chunks sought in the archive") > 0);
        assert_eq!(count("chunks restored"), 0);
    });
}

/// Every honest peer is up and answers every audit. The liars' only lie is that the honest places have failed.
#[test]
fn eleven_brokers_of_forty_cannot_have_the_honest_delete_the_archive_by_failing_their_audits() {
    let (liars, mut plan) = eleven_of_forty();
    // With one vault, whoever had all of it would be set to drain for having over twice its share.
    (plan.settings.epoch_blocks, plan.settings.shards) = (6, Shards::new(4).unwrap());
    play(plan, async |sim| {
        let is_filled = |world: &mut World| (vault(world).safe >= 1).then_some(());
        within(sim, 600, is_filled).await.expect("the first epoch is archived");
        let own = liars.clone();
        let tap = move |from: MachineId, _: &[PeerKey], message: &Message| {
            let Message::Submit { transactions, .. } = message else { return None };
            let is_mild = |each: &Submission| match each.transaction.action().map(|action| &**action) {
                Some(Action::Archive(_, Report::Faults(_, faulty))) => faulty.count() < 100,
                _ => false,
            };
            (own.contains(&from) && transactions.iter().any(is_mild)).then(Vec::new)
        };
        sim.with(|world| world.outside.tap = Some(Box::new(tap)));

        let (mut last, first) = (None, Some(Bundle::Epoch(Epoch(1))));
        let holders = |world: &mut World| {
            let honest = world.hosts.iter().filter(|host| !host.is_faulty);
            let disks = honest.map(|host| host.disks.archive(world.outside.genesis.id()));
            disks.filter(|disk| !disk.volumes(Shard(0), first).is_empty()).count()
        };
        for _ in 0..6 {
            let next = |world: &mut World| vault(world).audit.filter(|(since, _)| Some(*since) != last);
            let (since, _) = within(sim, 600, next).await.expect("an audit begins");
            let assignments = sim.with(|world| vault(world).assignments.into_vec());
            let honest =
                assignments.iter().filter(|assignment| !liars.contains(&(assignment.peer.0 as usize)));
            let faulty = honest.flat_map(|assignment| assignment.places.iter()).collect();
            sleep(Duration::from_millis(200)).await;
            liars.iter().for_each(|liar| report(sim, *liar, Report::Faults(since, faulty)));
            last = Some(since);
            let (left, seats) = (sim.with(holders), sim.oracle().faulty_seats);
            assert!(
                5 * left >= PIECES_NEEDED,
                "at height {since}, {left} of the 29 honest peers have any piece of epoch 1. The liars have {seats} seats"
            );
        }
    });
}

/// Peer 3 loses its number by `order`, and is enrolled again. It has a new number then, while the vault lists its pieces
/// under the old one. No successor has room for them.
fn enrol_again_after(order: impl FnOnce(FederationId) -> BrokerOp) {
    let mut plan = calm(4, 4, &[]);
    plan.settings.epoch_blocks = 8;
    play(plan, async |sim| {
        let is_held = |world: &mut World| {
            let vault = vault(world);
            (vault.safe > 0 && vault.assignments.iter().all(|assignment| assignment.epochs.has(0)))
                .then_some(())
        };
        within(sim, 600, is_held).await.expect("the first epoch is archived");
        sim.with(|World { hosts, outside, .. }| {
            for host in hosts {
                host.kill(outside, false);
                host.options.archive_bytes_max = Some(0);
                host.release(outside, 0);
            }
        });
        let client = sim.connect(WRITERS, PATIENCE);
        client.broker(sim.plan.root(3)).order(BrokerId(3), order(client.genesis().id())).await.unwrap();
        let (code, invitation, card) = invite(sim, &client, 3);
        client.broker(code).join(invitation, card).await.unwrap();
        let is_back = |world: &mut World| {
            vault(world)
                .assignments
                .iter()
                .find(|assignment| assignment.broker.0 == 3 && assignment.peer.0 != 3)
                .cloned()
        };
        within(sim, 600, is_back).await.expect("it is given its broker's places");
        sleep(PATIENCE).await;
        let kept = sim.with(|World { hosts, outside, .. }| {
            hosts[3].disks.archive(outside.genesis.id()).volumes(Shard(0), Some(Bundle::Epoch(Epoch(1))))
        });
        assert!(!kept.is_empty(), "it has freed the first epoch");
    });
}

#[test]
fn a_revoked_peer_that_is_enrolled_again_keeps_the_pieces_that_it_has_yet_to_hand_on() {
    enrol_again_after(|_| BrokerOp::Revoke(PeerId(3)));
}

/// The machine with the new key never starts, so the broker goes back to the old one.
#[test]
fn a_replaced_key_that_is_enrolled_again_keeps_the_pieces_that_it_has_yet_to_hand_on() {
    enrol_again_after(|federation| {
        let (secret, name) = (SecretKey::from_seed([7; 32]), "spare".parse().unwrap());
        BrokerOp::Rotate(PeerId(3), Card::sign((federation, BrokerId(3)), &secret, name, None, None))
    });
}

/// Each shard has one keeper, and no archivist has room for a snapshot. `revoke` does this only with `--force`.
#[test]
fn a_revoked_peer_that_is_enrolled_again_keeps_the_only_copy_of_its_old_shards() {
    let mut plan = Plan { imported: 300, ..calm(4, 4, &[]) };
    (plan.settings.shards, plan.settings.keepers_per_shard) = (Shards::new(16).unwrap(), 1);
    let script = async |sim: &Sim| {
        let whole = |world: &World, place: MachineId| {
            let rows = &world.hosts[place].disks.rows;
            let is_whole = |shard: &Shard| rows.marked(*shard).unwrap().unwrap().0.whole_through().is_some();
            Vec::from_iter(rows.shards().unwrap().into_iter().filter(is_whole))
        };
        let had = sim.with(|world| whole(world, 3));
        sim.with(|World { hosts, outside, .. }| {
            for host in hosts {
                host.kill(outside, false);
                host.options.archive_bytes_max = Some(0);
                host.release(outside, 0);
            }
        });
        let client = sim.connect(WRITERS, PATIENCE);
        client.broker(sim.plan.root(3)).order(BrokerId(3), BrokerOp::Revoke(PeerId(3))).await.unwrap();
        let (code, invitation, card) = invite(sim, &client, 3);
        client.broker(code).join(invitation, card).await.unwrap();
        let lost = |world: &mut World| {
            had.iter().copied().find(|shard| (0..4).all(|place| !whole(world, place).contains(shard)))
        };
        assert!(!had.is_empty());
        assert_eq!(within(sim, 60, lost).await, None, "the only copy of a shard has been freed");
        let is_copied = |world: &mut World| {
            had.iter().all(|shard| (0..3).any(|place| whole(world, place).contains(shard))).then_some(())
        };
        within(sim, 120, is_copied).await.expect("its heirs copy them from it");
    };
    play(plan, script);
}

/// Cuts `place` off until `meanwhile` is done and the log has gone so far that it will skip ahead.
async fn leave_behind(sim: &Sim, place: MachineId, meanwhile: impl AsyncFnOnce()) {
    let sides = (0..256).map(|other| u8::from(other == place)).collect();
    sim.with(|world| world.outside.network.partitions.insert(0, Partition { sides, is_one_way: false }));
    meanwhile().await;
    let far = sim.oracle().saved.plus(200);
    within(sim, 900, |world| (world.outside.oracle.saved > far).then_some(()))
        .await
        .expect("the log goes on");
    sim.with(|world| world.outside.network.partitions.clear());
}

/// It has no seats to speak of, so no block's header comes to it by another way.
#[test]
fn an_only_keeper_that_skips_ahead_serves_again_before_its_epoch_ends() {
    let mut plan = calm(5, 5, &[]);
    (plan.settings.keepers_per_shard, plan.settings.epoch_blocks) = (1, 4000);
    play(plan, async |sim| {
        sleep(PATIENCE).await;
        let key = sim.oracle().registry().keepers(Shard(0)).next().unwrap().key;
        let keeper = sim.with(|world| world.hosts.iter().position(|host| host.key == key).unwrap());
        let (client, slot) = (sim.connect(WRITERS, PATIENCE), proofs::Key::new("dock/1/1").unwrap());
        let writer = client.broker(sim.plan.secrets((keeper + 1) % 5).0);
        let writes = [(slot.clone(), Some(proofs::Value::new("load").unwrap()))];
        leave_behind(sim, keeper, async || _ = writer.request().put(&writes).await.unwrap()).await;
        sleep(PATIENCE).await;
        client.get(&[slot], Height(0)).await.expect("its keeper serves it");
    });
}

/// One peer has no room, so the snapshot is safe only once the one that was cut off has inspected it.
#[test]
fn an_archivist_inspects_a_snapshot_whose_header_it_skipped() {
    let mut plan = Plan { imported: 50, ..calm(4, 4, &[]) };
    (plan.settings.epoch_blocks, plan.settings.presence_epochs) = (300, 255);
    play(plan, async |sim| {
        let hide =
            |hides| sim.with(|world| world.hosts.iter_mut().for_each(|host| host.hides_snapshots = hides));
        hide(true);
        let asked = within(sim, 1800, |world| vault(world).renewal).await.expect("a snapshot is asked for");
        let [full, late] = [1, 2].map(|nth| (asked.keeper.0 as MachineId + nth) % 4);
        sim.with(|World { hosts, outside, .. }| {
            hosts[full].kill(outside, false);
            hosts[full].options.archive_bytes_max = Some(0);
            hosts[full].release(outside, 0);
        });
        leave_behind(sim, late, async || hide(false)).await;
        let safe = within(sim, 120, |world| vault(world).snapshot).await;
        assert_eq!(safe.map(|(since, _)| since), Some(asked.since));
    });
}
