//! A disk that is lost while its peer's places are passing to others.

use proofs::codec::List;
use proofs::registry::{Action, Assignment, Bundle, GovernanceOp, Resolution, Vault};
use proofs::{BrokerId, PeerId, PeerKey, Shard};
use protocol::wire::{Query, archive};
use store::Files;

use super::*;
use crate::host::{Disks, Restore};
use crate::ordeals::insist;

fn restart_with_room(sim: &Sim, place: MachineId, archive_bytes_max: Option<u64>) {
    kill(sim, place);
    sim.with(|world| world.hosts[place].options.archive_bytes_max = archive_bytes_max);
    start(sim, place);
}

fn says_mended(world: &mut World, place: MachineId) -> bool {
    world.hosts[place].status().is_some_and(|(status, _)| status.mending.is_none())
}

async fn set_stake(sim: &Sim, broker: BrokerId, stake: u32) {
    let (client, plan) = (sim.connect(0, PATIENCE), &sim.plan);
    let resolution =
        Resolution { sequence: 0, governance_ops: List::first_of([GovernanceOp::Stake(broker, stake)]) };
    let approve = |by| resolution.approve(client.genesis().id(), BrokerId(by as u32), &plan.root(by));
    let approvals = List::first_of((0..plan.stakes.len()).map(approve));
    let (root, resolve) = (client.broker(plan.root(1)), Action::Resolve(resolution, approvals));
    insist(async || root.act(resolve.clone()).await).await.expect("all have approved");
}

/// Seed 638 of a lifetime, staged. With no stake the peer has only the draining assignment, and with some it has a new
/// one too.
#[test]
fn a_peer_is_mending_until_it_has_again_what_it_reported_for_a_post_that_has_been_relieved() {
    for stake in [0, 200] {
        let mut plan = calm(4).with_rows(30);
        (plan.settings.epoch_blocks, plan.settings.presence_epochs) = (10, u8::MAX);
        play(plan, async |sim| {
            let first_assignment = |world: &mut World| {
                let vault = world.outside.oracle.registry().vault(Shard(0))?;
                vault.assignments.iter().find(|assignment| assignment.peer == PeerId(0)).cloned()
            };
            let is_filled = |world: &mut World| {
                first_assignment(world)
                    .is_some_and(|assignment| assignment.epochs.has(1) && assignment.has_snapshot)
            };
            assert!(within(sim, 300, is_filled).await);

            // Its successors have no room, so the assignment stays.
            (1..4).for_each(|successor| restart_with_room(sim, successor, Some(0)));
            set_stake(sim, BrokerId(0), stake).await;
            let is_draining = |world: &mut World| {
                first_assignment(world).is_some_and(|assignment| !assignment.is_filling())
            };
            assert!(within(sim, 300, is_draining).await);
            let draining = sim.with(first_assignment).expect("it has one").since;

            restart_with_room(sim, 1, Some(0));
            assert!(
                within(sim, 300, |world| says_mended(world, 1)).await,
                "a full disk that has lost nothing is never mended"
            );

            kill(sim, 0);
            sim.with(|World { hosts, outside, .. }| {
                hosts[0].disks.restore(Disks::default(), Restore::Data);
                hosts[0].options.archive_bytes_max = Some(0);
                outside.oracle.damage(0, true);
            });
            start(sim, 0);
            let is_too_soon = within(sim, 120, |world| says_mended(world, 0)).await;
            assert!(!is_too_soon, "it says that it is mended, and has stored nothing");

            restart_with_room(sim, 0, None);
            let is_mended = |world: &mut World| {
                world.pardon_the_mended();
                !world.outside.oracle.is_faulty(0)
            };
            assert!(within(sim, 300, is_mended).await, "it is never mended");
            assert!(
                sim.with(first_assignment)
                    .is_some_and(|assignment| assignment.since == draining && !assignment.is_filling())
            );
            sim.with(|World { hosts, outside, .. }| {
                let federation = outside.genesis.id();
                outside.oracle.audit_vaults(&|place| Some(hosts[place].disks.archive(federation)));
            });
        });
    }
}

/// It has reported more epochs that are not safe than it fills at once, and its new assignment lacks every one.
#[test]
fn a_full_disk_that_has_lost_nothing_is_mended_though_it_has_no_room_for_a_second_post() {
    let mut plan = calm(4).with_rows(30);
    (plan.settings.epoch_blocks, plan.settings.presence_epochs) = (4, 2);
    play(plan, async |sim| {
        let has_assignment = |world: &mut World, is: &dyn Fn(&Vault, &Assignment) -> bool| {
            let vault = world.outside.oracle.registry().vault(Shard(0)).expect("it is there");
            vault.assignments.iter().any(|assignment| {
                assignment.peer == PeerId(0) && !assignment.is_draining && is(vault, assignment)
            })
        };
        reach(sim, 40).await;
        (1..4).for_each(|other| restart_with_room(sim, other, Some(0)));
        let is_ahead = |vault: &Vault, assignment: &Assignment| assignment.epochs.has(vault.safe + 20);
        assert!(within(sim, 900, |world| has_assignment(world, &is_ahead)).await);

        restart_with_room(sim, 0, Some(0));
        kill(sim, 3);
        let has_two = |world: &mut World| {
            has_assignment(world, &is_ahead)
                && has_assignment(world, &|_, assignment| !assignment.epochs.has(0))
        };
        assert!(within(sim, 300, has_two).await, "it stands in for no one");
        restart_with_room(sim, 0, Some(0));
        within(sim, 10, |_| false).await;
        assert!(within(sim, 300, |world| says_mended(world, 0)).await, "it is never mended");
    });
}

#[test]
fn a_wiped_peer_that_is_out_of_room_spends_it_first_on_what_it_has_reported() {
    wipe_a_full_peer(false);
}

#[test]
#[should_panic(expected = "it has no room left for what it reported")]
fn a_wiped_peer_that_is_out_of_room_saves_it_however_long_its_refill_takes() {
    wipe_a_full_peer(true);
}

#[test]
#[should_panic(expected = "it has given away the room of what it reported")]
fn a_full_peer_that_loses_its_files_as_it_runs_gets_back_what_it_has_reported() {
    let mut plan = calm(4).with_rows(30);
    (plan.settings.epoch_blocks, plan.settings.presence_epochs) = (4, u8::MAX);
    play(plan, async |sim| {
        let disk = |world: &mut World| world.hosts[0].disks.archive(world.outside.genesis.id());
        reach(sim, 200).await;
        let held = sim.with(disk).bytes();
        restart_with_room(sim, 0, Some(held + held / 100));
        reach(sim, 400).await;
        assert!(sim.with(|world| says_mended(world, 0)));
        let files = sim.with(|world| world.hosts[0].disks.files.clone());
        let is_of_epoch = |name: &String| name.starts_with("archive-") && name.contains("epoch");
        let lost = Vec::from_iter(files.names().unwrap().into_iter().filter(is_of_epoch));
        assert!(!lost.is_empty());
        lost.iter().for_each(|name| files.remove(name).unwrap());
        sim.with(|world| world.outside.oracle.damage(0, false));
        let has_all =
            |_: &mut World| files.names().is_ok_and(|names| lost.iter().all(|it| names.contains(it)));
        assert!(within(sim, 200, has_all).await, "it has given away the room of what it reported");
    });
}

/// It ran out of room long ago, so there are as many epochs that it has yet to take as it has reported.
fn wipe_a_full_peer(is_refill_slow: bool) {
    let mut plan = calm(4).with_rows(30);
    (plan.settings.epoch_blocks, plan.settings.presence_epochs) = (4, u8::MAX);
    play(plan, async |sim| {
        reach(sim, 200).await;
        restart_with_room(sim, 0, Some(0));
        reach(sim, 400).await;
        kill(sim, 0);
        sim.with(|World { hosts, outside, .. }| {
            let held = hosts[0].disks.archive(outside.genesis.id()).bytes();
            hosts[0].disks.restore(Disks::default(), Restore::Data);
            hosts[0].options.archive_bytes_max = Some(held + held / 100);
            outside.oracle.damage(0, true);
        });
        start(sim, 0);
        if is_refill_slow {
            let withhold = |from: MachineId, _: &[PeerKey], message: &Message| match message {
                Message::Ask {
                    query: Query::Archive(archive::Query::Manifest(Bundle::Epoch(epoch))),
                    ..
                } => (from == 0 && epoch.0 < 40).then(Vec::new),
                Message::Ask { query: Query::Headers { from: first }, .. } => {
                    (from == 0 && first.0 < 160).then(Vec::new)
                }
                _ => None,
            };
            sim.with(|world| world.outside.tap = Some(Box::new(withhold)));
            let end = Height(500 + sim.plan.settings.archive_patience() / 2);
            assert!(within(sim, 3000, |world| world.outside.oracle.saved >= end).await);
            sim.with(|world| world.outside.tap = None);
        }
        within(sim, 10, |_| false).await;
        assert!(
            within(sim, 100, |world| says_mended(world, 0)).await,
            "it has no room left for what it reported"
        );
    });
}
