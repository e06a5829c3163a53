//! Who is left holding the archive and the rows, after ordinary absences and a minority's lies.

mod laptops;
mod rogues;
mod world;

use harborline_proofs::codec::List;
use harborline_proofs::pieces::PIECES_NEEDED;
use harborline_proofs::registry::{Action, Assignment, BrokerOp, EpochSet, Report};
use harborline_proofs::settings::Settings;
use harborline_proofs::{BrokerId, Height, PeerId, Shard, Shards};

use self::world::{Lies, World, usual};

/// Four equal brokers with a peer each, once every vault has an epoch.
fn four_brokers() -> World {
    let mut world = World::new(&[(1, 1); 4], usual(), false);
    world.run(66 * usual().epoch_blocks);
    assert_eq!(world.fewest_places(|id| id != PeerId(3)), 150);
    world
}

#[test]
fn one_disk_of_four_can_be_lost_however_often_the_other_peers_have_restarted() {
    let mut world = four_brokers();
    for _ in 0..8 {
        (0..3).for_each(|id| world.restart(PeerId(id)));
        let left = world.fewest_places(|id| id != PeerId(3));
        assert!(left >= PIECES_NEEDED, "that vault is lost with the disk of the peer that stayed up");
    }
}

#[test]
fn no_vault_is_lost_with_the_disks_of_peers_that_have_no_seats() {
    let mut world = World::new(&[(1, 1); 4], usual(), false);
    (0..4).for_each(|_| world.enrol_kiosks(&[0, 1, 2, 3].map(BrokerId)));
    world.run(66 * usual().epoch_blocks);
    let with_voters = world.fewest_places(|id| world.registry.peer(id).unwrap().voter.is_some());
    assert!(with_voters >= PIECES_NEEDED, "all the voters together have {with_voters} places of some vault");
}

#[test]
fn a_liar_with_a_quarter_of_the_stake_cannot_have_a_vault_to_itself() {
    let mut world = four_brokers();
    world.liars.insert(BrokerId(3));
    (0..3).for_each(|id| world.restart(PeerId(id)));
    // Every honest peer is now up for good, and holds all that it is given.
    let fewest = (0..400 * usual().epoch_blocks).map(|_| {
        world.run(1);
        (world.fewest_places(|id| id.0 < 3), world.height())
    });
    let (honest, height) = fewest.min().unwrap();
    assert!(honest >= PIECES_NEEDED, "at height {height}, the honest have {honest} places of some vault");
}

#[test]
fn honest_peers_whose_archives_are_full_do_not_hand_what_they_have_to_a_liar() {
    let mut world = four_brokers();
    (world.liars, world.lies, world.full) = ([BrokerId(3)].into(), Lies::Claim, (0..3).map(PeerId).collect());
    for _ in 0..100 * usual().epoch_blocks {
        world.run(1);
        let honest = world.fewest_places(|id| id.0 < 3);
        assert!(
            honest >= PIECES_NEEDED,
            "at height {}, they have {honest} places of some vault",
            world.height()
        );
    }
}

#[test]
fn a_liar_cannot_put_an_end_to_a_vaults_repairs() {
    let mut world = World::new(&[(1, 1); 4], Settings { shards: Shards::new(4).unwrap(), ..usual() }, false);
    (world.liars, world.lies) = ([BrokerId(3)].into(), Lies::Hoard);
    world.enrol_idlers(99);
    world.run(5 * usual().epoch_blocks);
    // Half of the liar's peers leave while the other half come back, again and again.
    for turn in 0..40 {
        world.away = (3..103).filter(|id| id % 2 == turn % 2).map(PeerId).collect();
        world.block(world.away.iter().map(|id| world.deed(*id, Action::Leave)).collect());
        world.run(24);
    }
    // Then each honest broker in turn retires its peer as the runbook says, and leaves it running for ten epochs.
    for broker in [0, 1, 2].map(BrokerId) {
        world.enrol_kiosks(&[broker]);
        world.run(8);
        world.block(world.orders([(broker, BrokerOp::Revoke(PeerId(broker.0)))]));
        world.run(10 * usual().epoch_blocks);
    }
    let left = world.fewest_places(|id| world.registry.peer(id).is_some() && !world.is_liar(id));
    let (epoch, archived) = (world.last.header.epoch, world.registry.archive().archived);
    assert!(left >= PIECES_NEEDED, "the successors have {left} places; epoch {epoch}, archived {archived}");
}

/// Four equal brokers that were founded with rows, as `harborline found` does it. One lies, and has 20 idle peers.
fn imported_beside_a_liar() -> World {
    let mut world = World::new(&[(1, 1); 4], Settings { epoch_blocks: 1000, ..usual() }, true);
    world.liars.insert(BrokerId(3));
    world.enrol_idlers(20);
    world
}

#[test]
fn an_upgrade_in_turns_leaves_an_honest_copy_of_rows_that_have_no_snapshot() {
    let mut world = imported_beside_a_liar();
    // That is 100 s in a busy log.
    world.copy_blocks = 500;
    world.run(5000);
    assert_eq!(world.without_honest_copy(), []);
    for id in 0..3 {
        // Each new idle peer takes over from a busier one of the liar's, and says that it has filled.
        world.restart_amid(PeerId(id), |world| world.enrol_idlers(2));
    }
    let lost = world.without_honest_copy().iter().filter(|shard| !world.has_snapshot(**shard)).count();
    assert_eq!(lost, 0, "so many of 64 shards are with the liar alone, at height {}", world.height());
}

#[test]
fn evening_the_load_leaves_an_honest_copy_of_rows_that_have_no_snapshot() {
    let mut world = World::new(&[(1, 1); 12], Settings { keepers_per_shard: 3, ..usual() }, true);
    world.liars = [9, 10, 11].map(BrokerId).into();
    let from_the_start = world.without_honest_copy();
    world.enrol_idlers(20);
    world.run(100);
    assert_eq!(world.registry.archive().snapshots, 0);
    let mut lost = world.without_honest_copy();
    lost.retain(|shard| !from_the_start.contains(shard));
    assert_eq!(lost, [], "at height {}", world.height());
}

#[test]
fn a_liar_that_withholds_snapshots_does_not_keep_every_shard_from_its_first() {
    let mut world = imported_beside_a_liar();
    // This is over three hours in a busy log. With no liar, it takes 2,114 blocks.
    world.run(60_000);
    assert_eq!(world.registry.archive().snapshots, 64);
}

#[test]
fn with_no_liar_every_shard_soon_has_a_snapshot() {
    let mut world = World::new(&[(1, 1); 4], Settings { epoch_blocks: 1000, ..usual() }, true);
    while world.registry.archive().snapshots < 64 {
        world.run(1);
        assert!(world.height() < Height(10_000));
    }
}

#[test]
fn a_liar_with_one_peer_delays_the_first_snapshots_by_no_more_than_two_of_its_turns() {
    let mut world = World::new(&[(1, 1); 4], Settings { epoch_blocks: 1000, ..usual() }, true);
    world.liars.insert(BrokerId(3));
    world.run(3000 + 2 * world.settings.archive_patience());
    assert_eq!(world.registry.archive().snapshots, 64);
}

#[test]
fn a_drawn_liars_word_does_not_cost_a_shard_its_last_honest_copy_before_it_has_a_snapshot() {
    let settings = Settings { keepers_per_shard: 3, keeper_term_blocks: 256, ..usual() };
    let mut world = World::new(&[(1, 1); 12], settings, false);
    world.liars = [9, 10, 11].map(BrokerId).into();
    let from_the_start = world.without_honest_copy();
    while world.height().0 <= 65 * settings.epoch_blocks {
        let is_lost = |shard: &Shard| !from_the_start.contains(shard) && !world.has_snapshot(*shard);
        assert_eq!(
            world.without_honest_copy().into_iter().find(is_lost),
            None,
            "at height {}",
            world.height()
        );
        world.run(16);
    }
}

/// Broker 4 has no stake. Its peers take the 16 empty places, and eight more arrive whenever an honest peer has lapsed.
#[test]
fn a_broker_with_no_stake_cannot_have_every_true_holder_of_imported_rows_let_go() {
    let mut world = World::new(
        &[(1, 1), (1, 1), (1, 1), (1, 1), (0, 0)],
        Settings { epoch_blocks: 1000, ..usual() },
        true,
    );
    (world.liars, world.copy_blocks) = ([BrokerId(4)].into(), 1000);
    world.enrol_idlers(16);
    (0..4).for_each(|id| world.restart_amid(PeerId(id), |world| world.enrol_idlers(8)));
    assert_eq!(world.copies.iter().filter(|(_, id)| id.0 < 4).count(), 4 * 64);
}

/// Each of its peers takes a place that another has left, and says that it has filled.
#[test]
fn a_broker_that_keeps_changing_its_keepers_leaves_room_for_the_others() {
    let settings = Settings { shards: Shards::new(1).unwrap(), epoch_blocks: 10_000, ..usual() };
    let mut world = World::new(&[(1, 1), (1, 1), (1, 1), (1, 1), (0, 0)], settings, true);
    world.liars.insert(BrokerId(4));
    for _ in 0..20 {
        world.enrol_idlers(16);
        world.run(2);
        world.away = (4..world.enrolled).map(PeerId).collect();
        world.block(world.away.iter().map(|id| world.deed(*id, Action::Leave)).collect());
        world.run(17);
    }
    let successor = PeerId(world.enrolled);
    world.enrol_kiosks(&[BrokerId(0)]);
    world.run(2);
    assert_eq!(world.registry.shards_kept_by(successor), [Shard(0)]);
}

/// Broker 4 has one of the vault's places. Over and over, the peer that has it says that it holds an epoch, and is
/// revoked in the same block.
#[test]
fn a_broker_that_keeps_revoking_its_archivist_does_not_end_a_vaults_repair() {
    let settings = Settings { shards: Shards::new(1).unwrap(), ..fixtures::settings() };
    let (mut world, rogue) =
        (World::new(&[(50, 1), (50, 1), (50, 1), (49, 1), (1, 1)], settings, false), BrokerId(4));
    (world.liars, world.lies) = ([rogue].into(), Lies::Nothing);
    world.run(12);
    for old in (4..804).map(PeerId) {
        world.enrol_idlers(1);
        let assignments = world
            .registry
            .vault(Shard(0))
            .unwrap()
            .assignments
            .iter()
            .filter(|assignment| assignment.peer == old);
        let held = |assignment: &Assignment| Report::Held {
            assignment: assignment.since,
            epochs: EpochSet::of(0..1),
            snapshots: List::default(),
        };
        let said = assignments.map(|assignment| world.deed(old, Action::Archive(Shard(0), held(assignment))));
        world.block(said.chain(world.orders([(rogue, BrokerOp::Revoke(old))])).collect());
    }
    for broker in [0, 1].map(BrokerId) {
        world.enrol_kiosks(&[broker]);
        world.run(40);
        world.block(world.orders([(broker, BrokerOp::Revoke(PeerId(broker.0)))]));
    }
    world.run(40);
    assert_eq!(world.fewest_places(|id| world.registry.peer(id).is_some()), 199);
    assert!(world.last.header.epoch.since(world.registry.archive().archived) <= 2);
}

/// A panel has every second one of forty equal brokers, so these eleven are most of every second panel.
#[test]
fn false_audits_cost_no_honest_peer_its_pieces() {
    let settings = Settings { shards: Shards::new(4).unwrap(), ..fixtures::settings() };
    let mut world = World::new(&[(1, 1); 40], settings, false);
    world.liars = (0..22).step_by(2).map(BrokerId).collect();
    let mut were_draining = false;
    for _ in 0..1000 {
        world.run(1);
        were_draining |= world
            .vaults()
            .any(|(_, vault)| vault.assignments.iter().any(|assignment| assignment.is_draining));
        assert!(world.fewest_places(|_| true) >= 145, "at height {}", world.height());
    }
    assert!(were_draining && world.last.header.epoch.since(world.registry.archive().archived) <= 2);
}

/// Ten brokers of forty lie, and four have just died. The dead have 20 places, and a repair usually waits for 30.
fn with_a_tenth_dead(lies: Lies) -> World {
    let settings = Settings { shards: Shards::new(1).unwrap(), presence_epochs: 2, ..fixtures::settings() };
    let mut world = World::new(&[(1, 1); 40], settings, false);
    (world.liars, world.lies) = ((0..10).map(BrokerId).collect(), lies);
    world.run(400);
    world.away = (10..14).map(PeerId).collect();
    world
}

#[test]
fn liars_that_store_nothing_and_a_few_dead_peers_do_not_stop_the_archive() {
    let mut world = with_a_tenth_dead(Lies::Nothing);
    world.run(1200);
    let lag = world.last.header.epoch.since(world.registry.archive().archived);
    assert!(lag <= 2 && world.registry.vault(Shard(0)).unwrap().can_rebuild, "{lag} epochs wait");
}

#[test]
fn liars_that_take_no_new_snapshot_and_a_few_dead_peers_do_not_stop_its_renewal() {
    let mut world = with_a_tenth_dead(Lies::Stale);
    let died = world.height();
    while world.registry.vault(Shard(0)).unwrap().snapshot.is_none_or(|(since, _)| since < died) {
        world.run(1);
        assert!(world.height() < Height(8000), "the snapshot is never renewed");
    }
}

#[test]
fn voters_whose_archives_are_full_do_not_hand_what_they_have_to_kiosks() {
    let mut world = World::new(&[(1, 1); 4], Settings { shards: Shards::new(1).unwrap(), ..usual() }, false);
    world.enrol_kiosks(&[0, 1, 2, 3].map(BrokerId));
    world.run(2 * usual().epoch_blocks);
    let before = Vec::from_iter(world.pieces.keys().copied());
    world.full = (0..3).map(PeerId).collect();
    world.run(3 * world.settings.archive_patience());
    assert!(
        before.iter().all(|assignment| world.pieces.contains_key(assignment)),
        "a voter has freed its pieces"
    );
    assert!(world.last.header.epoch.since(world.registry.archive().archived) <= 2);
}

#[test]
fn a_peer_that_returns_before_its_heirs_are_full_has_its_places_back_without_a_copy() {
    let mut world = four_brokers();
    let before = Vec::from_iter(world.pieces.keys().copied());
    world.fill_blocks = 500;
    world.restart(PeerId(0));
    world.run(usual().epoch_blocks);
    let assignments = world
        .vaults()
        .flat_map(|(number, vault)| vault.assignments.iter().map(move |assignment| (number, assignment)));
    assert!(assignments.map(|(number, assignment)| (number, assignment.peer, assignment.since)).eq(before));
    assert_eq!(world.registry.archive().weakest, Some(200));
}

#[test]
fn a_vault_that_one_disks_loss_would_end_is_not_called_sound() {
    let fragile = |brokers: &[(u32, u32)]| {
        let mut world = World::new(brokers, Settings { shards: Shards::new(1).unwrap(), ..usual() }, false);
        world.run(70);
        world.registry.archive().fragile
    };
    assert_eq!([&[(1, 1)][..], &[(151, 1), (49, 1)], &[(3, 1), (1, 1)]].map(fragile), [1, 1, 0]);
}

/// The only keeper lapses, and then so does its successor, which has had no time to fill.
#[test]
fn an_absent_keeper_is_not_let_go_for_an_absent_heir_that_has_nothing() {
    let settings = Settings { shards: Shards::new(1).unwrap(), keepers_per_shard: 1, ..usual() };
    let mut world = World::new(&[(1, 1); 10], settings, true);
    world.run(3 * settings.epoch_blocks);
    let (first, keepers) = (*world.copies.first().unwrap(), |world: &World| {
        Vec::from_iter((0..10).map(PeerId).filter(|id| !world.registry.shards_kept_by(*id).is_empty()))
    });
    for _ in 0..2 {
        let id = keepers(&world).into_iter().find(|id| world.away.insert(*id)).unwrap();
        world.block(vec![world.deed(id, Action::Leave)]);
        world.run(20);
    }
    assert!(world.has_snapshot(Shard(0)) && world.copies.contains(&first));
}

/// Each new peer starts with an empty folder, and has no room yet.
#[test]
fn a_peer_with_new_keys_is_not_taken_to_hold_what_the_old_one_did() {
    let mut world = World::new(&[(1, 1); 4], Settings { shards: Shards::new(1).unwrap(), ..usual() }, true);
    world.run(3 * usual().epoch_blocks);
    world.full = (0..4).map(PeerId).collect();
    world.block(world.orders((0..4).map(|id| world.rekeying(PeerId(id)))));
    world.run(2);
    assert!(
        world.registry.archive().weakest < Some(50),
        "the new peers are taken to hold what the old ones did"
    );
    let former = world
        .vaults()
        .flat_map(|(_, vault)| &vault.assignments)
        .filter(|assignment| assignment.former.is_some());
    assert_eq!(former.count(), 4);
    assert_eq!(world.fewest_places(|_| true), 200);
}

/// Few of the 64 vaults have an epoch yet, and their turn has just passed.
#[test]
fn the_places_of_a_peer_that_is_revoked_or_has_new_keys_stop_counting_as_sound_at_once() {
    let weakest = [false, true].map(|has_new_keys| {
        let mut world = World::new(&[(1, 1); 4], usual(), false);
        world.run(2 * usual().epoch_blocks + 10);
        assert_eq!(world.registry.archive().weakest, Some(200));
        world.full = (0..4).map(PeerId).collect();
        let revocation = (BrokerId(0), BrokerOp::Revoke(PeerId(0)));
        world.block(world.orders([if has_new_keys { world.rekeying(PeerId(0)) } else { revocation }]));
        let at_once = world.registry.archive().weakest;
        world.run(32);
        at_once.max(world.registry.archive().weakest)
    });
    assert_eq!(weakest, [Some(150); 2], "its places still count as sound");
}

/// It has yet to say that it has them when it is revoked for the second time.
#[test]
fn a_key_gets_the_only_copy_of_its_shards_back_however_often_it_is_revoked() {
    let mut world = World::new(&[(1, 1); 4], Settings { keepers_per_shard: 1, ..usual() }, true);
    // It may write, since a kiosk never gets a shard's only place.
    let (broker, BrokerOp::Enrol { card, .. }) = world.enrolment(BrokerId(3), false) else { unreachable!() };
    let card = BrokerOp::Enrol { card, may_write: true };
    world.block(world.orders([(broker, card.clone())]));
    world.run(110);
    let mut id = PeerId(4);
    let mut had = world.registry.shards_kept_by(id).to_vec();
    had.retain(|shard| world.copies.contains(&(*shard, id)));
    assert!(!had.is_empty() && world.registry.archive().snapshots == 0);
    for _ in 0..3 {
        world.block(world.orders([(broker, BrokerOp::Revoke(id))]));
        world.block(world.orders([(broker, card.clone())]));
        id.0 += 1;
        assert!(
            had.iter().all(|shard| world.registry.shards_kept_by(id).contains(shard)),
            "{id:?} lacks some"
        );
    }
}

#[test]
fn no_keeper_is_let_go_while_the_archive_lacks_an_epoch_that_is_not_overdue() {
    let mut world = World::new(&[(1, 3); 4], Settings { keepers_per_shard: 12, ..usual() }, true);
    world.run(600);
    assert!(world.vaults().all(|(_, vault)| vault.can_rebuild));
    let before = world.copies.clone();
    world.full = world.registry.peers().map(|(id, _)| id).collect();
    world.run(70);
    world.enrol_kiosks(&[BrokerId(0), BrokerId(1)]);
    world.run(300);
    assert!(world.copies.len() > before.len() && world.copies.is_superset(&before));
    world.full.clear();
    world.run(100);
    assert!(!world.copies.is_superset(&before), "no keeper is ever let go");
}

#[test]
fn no_keeper_is_let_go_while_the_epoch_in_which_it_became_spare_is_not_in_the_archive() {
    let settings = Settings { keepers_per_shard: 12, epoch_blocks: 256, ..usual() };
    let mut world = World::new(&[(1, 3); 4], settings, true);
    world.run(4 * settings.epoch_blocks + 32);
    assert!(world.vaults().all(|(_, vault)| vault.can_rebuild));
    let before = world.copies.clone();
    world.full = world.registry.peers().map(|(id, _)| id).collect();
    world.enrol_kiosks(&[BrokerId(0), BrokerId(1)]);
    world.run(300);
    assert!(world.copies.is_superset(&before), "a keeper has freed writes that the archive lacks");
    assert!(world.copies.len() > before.len());
    world.full.clear();
    world.run(300);
    assert!(!world.copies.is_superset(&before), "no keeper is ever let go");
}
