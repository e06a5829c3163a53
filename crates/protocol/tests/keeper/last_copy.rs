//! A keeper deletes no copy of a shard before it has a sound one. Here there is no archive to fall back on.

use harborline_protocol::keeper::Disk;
use harborline_protocol::wire::Cannot;
use harborline_protocol::wire::keeper::At;
use proofs::tree::BadRows;
use proofs::trie::Span;
use proofs::{Height, Shard};

use crate::world::{World, key, row};

const IMPORTED: usize = 100;
const NEWEST: At = At::AtLeast(Height(0));

/// Two keepers, which both serve the imported rows.
fn imported() -> World {
    let row = |nth| row(key(&format!("yard/{nth}/a")), Some("imported".into()), Height(0), 0);
    let mut world = World::new(2, (0..IMPORTED).map(row).collect());
    world.traffic(40);
    world.traffic_until_serving(1);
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
