//! A keeper deletes no copy of a shard before it has a sound one. Here there is no archive to fall back on.

use std::collections::BTreeMap;

use harborline_protocol::keeper::Disk;
use harborline_protocol::wire::keeper::{self, At};
use harborline_protocol::wire::{Answer, Cannot, Message, Query};
use proofs::chunk::Chunk;
use proofs::tree::{BadRows, Tree};
use proofs::trie::Span;
use proofs::{Height, Shard};

use crate::world::{World, key, row};

const IMPORTED: usize = 100;
const NEWEST: At = At::AtLeast(Height(0));

/// Two keepers, which both serve the imported rows.
fn imported() -> World {
    imported_at(2)
}

fn imported_at(keepers: usize) -> World {
    let row = |nth| row(key(&format!("yard/{nth}/a")), Some("imported".into()), Height(0), 0);
    let mut world = World::new(keepers, (0..IMPORTED).map(row).collect());
    world.traffic(40);
    world.traffic_until_serving(keepers - 1);
    world
}

fn fail(world: &mut World, index: usize, fault: Option<BadRows>) {
    *world.machines[index].disk.fault.lock().unwrap() = fault;
    if fault.is_some() {
        assert_eq!(world.read(index, &key("yard/7/a"), NEWEST), Err(Cannot::NotHeld));
    }
}

fn imported_rows_on(disk: &dyn Disk) -> usize {
    let mut count = 0;
    for number in disk.shards().unwrap() {
        let mut visit = |kept: proofs::row::Kept| {
            count += usize::from(kept.row.position.height == Height(0));
            true
        };
        disk.rows(number).unwrap().scan(Span::ALL, &mut visit).unwrap();
    }
    count
}

#[test]
fn a_shard_is_served_again_after_a_fault_under_all_of_its_keepers_has_passed() {
    for fault in [BadRows::Unreadable, BadRows::Damaged] {
        for (blocks, restarts) in [(15, false), (200, false), (200, true)] {
            let mut world = imported();
            (0..2).for_each(|index| fail(&mut world, index, Some(fault)));
            world.traffic(blocks);
            (0..2).for_each(|index| fail(&mut world, index, None));
            (0..2).filter(|_| restarts).for_each(|index| world.start(index));
            (0..2).for_each(|index| world.traffic_until_serving(index));
        }
    }
}

#[test]
fn a_sound_copy_that_was_set_aside_is_served_again_when_its_refill_breaks_off() {
    let row = |nth| row(key(&format!("yard/{nth}/a")), Some("x".repeat(4000)), Height(0), 0);
    let mut world = World::new(2, (0..2000).map(row).collect());
    world.traffic(40);
    world.traffic_until_serving(1);
    world.chunk_budget = 1;
    fail(&mut world, 0, Some(BadRows::Damaged));
    fail(&mut world, 0, None);
    world.traffic(10);
    assert_eq!(world.machines[0].disk.shards().unwrap().len(), 3, "no refill has begun");
    assert!(!world.is_serving(0));

    world.stop(1);
    (world.machines[1].disk, world.chunk_budget) = (Default::default(), usize::MAX);
    world.start(1);
    (0..2).for_each(|index| world.traffic_until_serving(index));
}

/// Older releases look for a copy under no other number.
#[test]
fn a_copy_keeps_its_number_while_nothing_comes_to_replace_it() {
    for fault in [BadRows::Unreadable, BadRows::Damaged] {
        let mut world = imported();
        (0..2).for_each(|index| fail(&mut world, index, Some(fault)));
        for _ in 0..40 {
            world.traffic(10);
            assert_eq!(world.machines[0].disk.shards(), Ok(vec![Shard(0), Shard(1)]));
        }
        fail(&mut world, 1, None);
        world.traffic_until_serving(1);
    }
}

#[test]
fn a_brief_read_error_costs_no_copy() {
    let mut world = imported();
    let copies = world.counts.first_chunks;
    fail(&mut world, 0, Some(BadRows::Unreadable));
    world.traffic(15);
    fail(&mut world, 0, None);
    world.traffic_until_serving(0);
    assert_eq!(world.counts.first_chunks, copies);
}

#[test]
fn a_damaged_copy_stays_until_a_sound_one_has_come_and_no_longer() {
    let mut world = imported();
    world.stop(1);
    world.machines[0].disk.memory.damage(Shard(0), 0).unwrap();
    let left = imported_rows_on(&*world.machines[0].disk);
    for _ in 0..2 {
        world.start(0);
        world.traffic(100);
        assert!(!world.is_serving(0));
        assert_eq!(imported_rows_on(&*world.machines[0].disk), left);
    }
    world.start(1);
    world.traffic_until_serving(0);
    world.traffic(1);
    assert_eq!(imported_rows_on(&*world.machines[0].disk), IMPORTED);
}

/// Stops each keeper at another height, and starts them all again, each with the loss of another row of each shard.
fn damaged_at(keepers: usize) -> World {
    let mut world = imported_at(keepers);
    world.traffic(150);
    for index in 0..keepers {
        world.traffic(30);
        world.stop(index);
        for shard in [Shard(0), Shard(1)] {
            // A row that is written over would be damaged in vain.
            let disk = &world.machines[index].disk.memory;
            let is_imported =
                |percent: &usize| disk.clone().damage(shard, *percent).unwrap().as_str().starts_with("yard");
            let mut places = (0..100).filter(is_imported);
            disk.damage(shard, places.nth(index).unwrap());
        }
    }
    (0..keepers).for_each(|index| world.start(index));
    world
}

#[test]
fn keepers_mend_a_shard_whose_copies_are_each_damaged_in_another_row() {
    for keepers in [2, 4] {
        let mut world = damaged_at(keepers);
        (0..keepers).for_each(|index| world.traffic_until_serving(index));
        world.traffic(1);
        world.machines.iter().for_each(|machine| assert_eq!(imported_rows_on(&*machine.disk), IMPORTED));
    }
}

#[test]
fn a_shard_is_mended_beside_a_liar_and_a_release_that_knows_no_mending() {
    let mut world = damaged_at(4);
    world.machines[0].lie = Some(Box::new(|mut message| {
        if let Message::Answer { answer: Answer::Keeper(answer), .. } = &mut message {
            let keeper::Answer::Draft(page) = answer else { return None };
            page.rows.iter_mut().step_by(2).for_each(|(row, _)| row.position.height = Height(9999));
        }
        Some(message)
    }));
    world.machines[1].lie = Some(Box::new(|message| match message {
        Message::Ask { query: Query::Keeper(keeper::Query::Draft { .. }), .. }
        | Message::Answer { answer: Answer::Keeper(keeper::Answer::Draft(_)), .. } => None,
        other => Some(other),
    }));
    (1..4).for_each(|index| world.traffic_until_serving(index));
}

/// The seats certify that each shard's next fold empties it, and the second keeper gives that tree to whoever asks.
fn forge_folds(world: &mut World) {
    world.forged_tree = Some(Tree::default().root());
    world.machines[1].lie = Some(Box::new(|message| match message {
        Message::Answer { id, advance, answer: Answer::Cannot(_) } => {
            let chunk = Chunk::prove(&Tree::default(), &BTreeMap::new(), None, 1).unwrap();
            Some(Message::Answer { id, advance, answer: Answer::Keeper(keeper::Answer::Chunk(chunk)) })
        }
        other => Some(other),
    }));
    world.traffic(100);
}

#[test]
fn a_keeper_does_not_give_up_its_rows_for_a_forged_fold() {
    let mut world = imported();
    forge_folds(&mut world);
    for shards in [&[Shard(0), Shard(1)][..], &[], &[]] {
        world.assign(0, shards);
        world.traffic(100);
        assert_eq!(imported_rows_on(&*world.machines[0].disk), IMPORTED, "it has given up the true rows");
        assert_eq!(world.machines[0].keeper.as_ref().unwrap().forged().count(), 2);
        assert!(!world.is_serving(0));
        assert_eq!(world.read(0, &key("yard/7/a"), NEWEST), Err(Cannot::NotHeld));
        world.start(0);
    }
}

#[test]
#[should_panic(expected = "it has given up the true rows")]
fn a_keeper_that_was_off_does_not_give_up_its_rows_for_a_forged_fold() {
    let mut world = imported();
    world.stop(0);
    forge_folds(&mut world);
    world.start(0);
    world.traffic(300);
    assert_eq!(imported_rows_on(&*world.machines[0].disk), IMPORTED, "it has given up the true rows");
}
