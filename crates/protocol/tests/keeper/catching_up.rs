//! A keeper that has missed runs, or lost its rows, gets them back from fellows that may lie.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use harborline_protocol::keeper::Progress;
use harborline_protocol::wire::keeper::At;
use harborline_protocol::wire::{Answer, Cannot, Message, keeper};
use proofs::codec::{List, decode, encode};
use proofs::{Height, Shard, Value};

use crate::world::{Lie, TestDisk, World, key, row};

/// Each shard is about four chunks long, and the last machine starts with nothing.
fn large(machines: usize) -> World {
    let large =
        |n| row(key(&format!("dock/{}/{n}", n % 97)), Some("x".repeat(Value::BYTES_MAX)), Height(0), 0);
    World::new(machines, (0..900).map(large).collect())
}

#[test]
fn a_keeper_that_is_not_fed_asks_the_pool_and_its_fellows() {
    let mut world = World::new(3, Vec::new());
    world.machines[0].is_unfed = true;
    world.traffic(100);
    world.assert_right(0);
    assert_eq!((world.counts.first_chunks, world.counts.rebuilds), (0, 0));
}

#[test]
fn after_a_short_absence_the_runs_are_enough() {
    let mut world = World::new(3, Vec::new());
    world.traffic(150);
    world.stop(0);
    world.traffic(30);
    world.start(0);
    assert_eq!(world.read(0, &key("dock/1/1"), At::AtLeast(Height(0))), Err(Cannot::NotHeld));
    world.traffic_until_serving(0);
    assert_eq!((world.counts.first_chunks, world.counts.rebuilds), (0, 0));
}

#[test]
fn a_disk_rolled_far_back_is_brought_up_by_a_copy() {
    for blocks in [300, 1100] {
        let mut world = World::new(3, Vec::new());
        world.traffic(100);
        let backup = world.machines[0].disk.memory.clone();
        world.traffic(blocks);
        world.machines[0].disk = Arc::new(TestDisk { memory: backup, ..TestDisk::default() });
        world.start(0);
        world.traffic_until_serving(0);
        assert_eq!((world.counts.first_chunks, world.counts.rebuilds), (2, 0));
    }
}

#[test]
fn when_every_keeper_loses_power_only_the_last_blocks_are_rebuilt() {
    let mut world = World::new(4, Vec::new());
    world.traffic(170);
    (0..4).for_each(|index| world.start(index));
    // The log need not move for them to serve again.
    world.wait(40);
    (0..4).for_each(|index| world.assert_right(index));
    assert!((1..=4 * 26).contains(&world.counts.rebuilds), "{:?}", world.counts);
}

#[test]
fn when_every_disk_is_lost_the_whole_log_is_rebuilt() {
    let mut world = World::new(2, Vec::new());
    world.traffic(2500);
    for index in 0..2 {
        world.machines[index].disk = Arc::default();
        world.start(index);
    }
    (0..2).for_each(|index| world.traffic_until_serving(index));
}

#[test]
fn a_copy_resumes_after_a_crash_while_the_tree_changes() {
    let mut world = large(2);
    world.chunk_budget = 0;
    world.traffic(20);
    world.chunk_budget = 4;
    world.start(1);
    world.traffic(15);
    let progress = Vec::from_iter(world.machines[1].keeper.as_ref().unwrap().progress());
    assert!(
        progress.iter().all(|(_, progress)| matches!(progress, Progress::Copying { percent: 20..80 })),
        "{progress:?}"
    );
    assert_eq!(world.read(1, &key("dock/1/1"), At::AtLeast(Height(0))), Err(Cannot::NotHeld));

    world.chunk_budget = usize::MAX;
    world.start(1);
    world.traffic_until_serving(1);
    assert_eq!(world.counts.first_chunks, 2);
}

#[test]
fn a_copy_that_outlasts_hundreds_of_runs_still_ends_right() {
    let mut world = large(2);
    world.chunk_budget = 0;
    world.traffic(20);
    world.chunk_budget = 4;
    world.start(1);
    world.traffic(700);
    assert_eq!((world.counts.first_chunks, world.counts.later_chunks, world.is_serving(1)), (2, 2, false));
    world.chunk_budget = usize::MAX;
    world.traffic_until_serving(1);
    assert_eq!(world.counts.first_chunks, 2);
}

/// Machine 0 misses `blocks` that each write 100 new rows. Returns the world, and the bytes of those rows.
fn after_an_absence(blocks: u64) -> (World, usize) {
    let mut world = large(4);
    world.traffic_until_serving(3);
    world.traffic(150);
    world.stop(0);
    let away = world.tip();
    for block in 0..blocks {
        world.block((0..100).map(|n| (key(&format!("dock/{n}/new-{block}")), Some("x".repeat(100)))));
    }
    world.counts = Default::default();
    let missed = world.model.values().flatten().filter(|row| row.position.height > away);
    let missed = missed.map(proofs::row::Row::bytes).sum();
    (world, missed)
}

#[test]
fn a_keeper_that_was_away_fetches_at_most_three_times_what_it_missed() {
    for blocks in [40, 150, 300] {
        let (mut world, missed) = after_an_absence(blocks);
        world.start(0);
        world.traffic_until_serving(0);
        println!("{blocks} blocks, {missed} bytes: {:?}", world.counts);
        assert!(world.counts.answered_bytes <= 3 * missed && world.counts.rebuilds == 0);
    }
}

#[test]
fn a_stretch_that_was_damaged_meanwhile_is_fetched_whole_and_no_other_is() {
    let (mut world, missed) = after_an_absence(150);
    assert!(
        world.machines[0].disk.memory.damage(Shard(0), 50).is_some_and(|key| !key.name().contains("new"))
    );
    world.start(0);
    world.traffic_until_serving(0);
    assert!(world.counts.answered_bytes <= 3 * missed + (2 << 20), "{:?}", world.counts);
}

fn spoiling_answers() -> Lie {
    Box::new(|message| {
        let Message::Answer { answer: Answer::Keeper(_), .. } = message else { return Some(message) };
        let mut bytes = encode(&message);
        let middle = bytes.len() / 2;
        bytes[middle] ^= 1;
        decode(&bytes).ok()
    })
}

#[test]
fn one_honest_fellow_among_liars_is_enough() {
    let mut world = large(7);
    world.stop(6);
    world.traffic(30);
    for index in 0..5 {
        world.machines[index].lie =
            Some(if index % 2 == 0 { spoiling_answers() } else { Box::new(|_| None) });
    }
    world.start(6);
    world.traffic_until_serving(6);
}

#[test]
fn a_liar_who_starts_a_copy_and_stops_destroys_nothing() {
    let mut world = large(3);
    world.stop(2);
    world.traffic(100);
    world.stop(0);
    world.traffic(300);
    world.machines[1].lie = Some(Box::new(|message| match message {
        Message::Answer { answer: Answer::Keeper(keeper::Answer::Runs { .. }), .. } => None,
        _ => Some(message),
    }));
    world.start(0);
    let is_copying = |(_, progress)| matches!(progress, Progress::Copying { .. });
    while !world.machines[0].keeper.as_ref().unwrap().progress().any(is_copying) {
        world.chunk_budget = 1;
        world.traffic(1);
    }
    world.chunk_budget = 0;
    world.traffic_until_serving(0);
}

/// The fellow sends no folds, and gives one run at a time. It could take a second over each.
#[test]
fn a_fellow_that_gives_a_little_now_and_then_cannot_keep_a_keeper_from_the_blocks() {
    let mut world = World::new(2, Vec::new());
    world.stop(0);
    world.machines[1].lie = Some(Box::new(|message| match message {
        Message::Answer { id, advance, answer: Answer::Keeper(keeper::Answer::Runs { before, runs }) } => {
            let (newest, older) = runs.split_last()?;
            let before = older.iter().fold(before, |link, run| run.link(link));
            let runs = keeper::Answer::Runs { before, runs: List::first_of([newest.clone()]) };
            Some(Message::Answer { id, advance, answer: Answer::Keeper(runs) })
        }
        Message::Answer { .. } => Some(message),
        _ => None,
    }));
    world.traffic(200);
    world.start(0);
    world.traffic_until_serving(0);
    assert!(world.counts.runs < 20, "{:?}", world.counts);
}

#[test]
fn a_damaged_row_is_never_served_and_the_shard_is_fetched_again() {
    for is_running in [true, false] {
        let mut world = large(3);
        world.traffic(150);
        let lost = world.machines[0].disk.memory.damage(Shard(0), 0).unwrap();
        if !is_running {
            world.start(0);
            world.wait(8);
        }
        assert_eq!(world.read(0, &lost, At::AtLeast(Height(0))), Err(Cannot::NotHeld));
        world.traffic_until_serving(0);
    }
}

#[test]
fn a_full_disk_stops_a_keeper_only_until_there_is_room() {
    let mut world = World::new(2, Vec::new());
    world.traffic(100);
    world.machines[0].disk.is_full.store(true, Ordering::Relaxed);
    world.traffic(200);
    assert!(!world.is_serving(0));
    world.machines[0].disk.is_full.store(false, Ordering::Relaxed);
    world.traffic_until_serving(0);
}

/// Found by the simulation. It kept copying its fellow's old tree, and each copy made it start its search over.
#[test]
fn a_run_that_no_fellow_gives_is_rebuilt_though_they_give_their_tree() {
    let mut world = World::new(2, Vec::new());
    (0..50).for_each(|_| world.block([]));
    world.stop(0);
    world.block([(key("dock/1/1"), Some("lost".into()))]);
    world.machines[1].lie = Some(Box::new(|message| match message {
        Message::Answer { id, answer: Answer::Keeper(keeper::Answer::Runs { .. }), .. } => {
            Some(Message::Answer { id, advance: None, answer: Answer::Cannot(Cannot::NotHeld) })
        }
        message => Some(message),
    }));
    world.start(0);
    world.wait(600);
    assert!(world.is_serving(0));
    world.assert_right(0);
}

#[test]
fn a_copy_yields_to_bookings_unless_its_shard_is_short_of_live_keepers() {
    // Whether the last chunk that an empty keeper is sent can wait. The first fellows are dead, or refuse.
    let yields = |fellows: usize, dead: usize, refusing: usize| {
        let (mut world, sent) = (large(fellows + 1), Rc::new(RefCell::new(Vec::new())));
        world.traffic_until_serving(fellows);
        for (index, machine) in world.machines.iter_mut().enumerate() {
            let sent = sent.clone();
            machine.lie = Some(Box::new(move |mut message| {
                let can_wait = message.can_wait();
                if let Message::Answer { answer: answer @ Answer::Keeper(keeper::Answer::Chunk(_)), .. } =
                    &mut message
                {
                    if index < refusing {
                        *answer = Answer::Cannot(Cannot::NotHeld);
                    } else {
                        sent.borrow_mut().push(can_wait);
                    }
                }
                Some(message)
            }));
        }
        (0..dead).for_each(|index| world.stop(index));
        world.machines[fellows].disk = Arc::default();
        world.start(fellows);
        world.traffic_until_serving(fellows);
        sent.take().pop().unwrap()
    };
    assert_eq!(
        [yields(8, 0, 0), yields(7, 0, 0), yields(8, 7, 0), yields(8, 0, 7)],
        [true, false, false, false]
    );
}
