//! A keeper answers only what it can prove, and sends its folds, whatever it is fed.

use harborline_protocol::keeper::{Disk, Input};
use harborline_protocol::runtime::Origin;
use harborline_protocol::wire;
use harborline_protocol::wire::keeper::{Answer, At, Query, ShardUpdate};
use harborline_protocol::wire::{AskId, Cannot, Message};
use proofs::body::Runs;
use proofs::codec::List;
use proofs::read::Watched;
use proofs::run::Run;
use proofs::table::Cadence;
use proofs::{Height, PeerKey, Shard};

use crate::world::{Counts, FOLD_PERIOD, SEAT, World, key, row};

#[test]
fn any_of_the_last_64_heights_can_be_read() {
    let mut world = World::new(2, Vec::new());
    world.traffic(150);
    let (tip, keys) = (world.tip(), Vec::from_iter(world.model.keys().step_by(29).cloned()));
    for height in tip.minus(64).through(tip) {
        keys.iter().for_each(|key| assert_eq!(world.read(0, key, At::Exactly(height)), Ok(height)));
    }
    assert_eq!(world.read(0, &keys[0], At::Exactly(tip.minus(65))), Err(Cannot::NotHeld));
    assert_eq!(world.read(0, &keys[0], At::AtLeast(Height(3))), Ok(tip));
    assert_eq!(
        world.counts,
        Counts { folds: world.counts.folds, ..Counts::default() },
        "nothing was fetched"
    );
}

/// A keeper that has just restarted admits a revoked key by its old headers, and catches up while the read waits.
#[test]
fn a_reader_that_was_admitted_far_behind_is_given_no_new_rows() {
    let mut world = World::new(1, Vec::new());
    world.traffic(40);
    let tip = world.tip();
    let refusals = [32, 33].map(|lag| {
        let read = Query::History { key: key("dock/3/0"), at: At::AtLeast(Height(0)) };
        let id = world.ask_admitted_at(Some(tip.minus(lag)), 0, read);
        world.answer(id).unwrap().err()
    });
    assert_eq!(refusals, [None, Some(Cannot::Behind(tip.minus(33)))]);
}

/// Its rows are large enough to be stored at every flush, and its runs too many to be spared.
fn busy(blocks: u64) -> World {
    let mut world = World::new(1, Vec::new());
    for block in 0..blocks {
        let write = |n: u64| {
            (key(&format!("dock/{}/{n}", n % 7)), (n % 9 != block % 9).then(|| format!("{block:0900}")))
        };
        world.block((0..80).map(|index| write(block * 40 + index)).chain([write(block % 50)]));
    }
    world
}

#[test]
fn a_busy_shard_is_stored_past_its_old_heights_and_still_proves_them() {
    let mut world = busy(150);
    let (tip, keys) = (world.tip(), Vec::from_iter(world.model.keys().step_by(41).cloned()));
    let (mark, _) = world.machines[0].disk.marked(Shard(0)).unwrap().unwrap();
    assert!(mark.start().height > tip.minus(48));
    for height in Vec::from_iter(tip.minus(64).through(tip)).into_iter().rev() {
        keys.iter().for_each(|key| assert_eq!(world.read(0, key, At::Exactly(height)), Ok(height)));
    }
    assert_eq!(world.counts, Counts { folds: world.counts.folds, ..Counts::default() });
}

#[test]
fn a_watch_from_64_heights_back_gets_the_runs_that_have_left_memory() {
    let mut world = busy(150);
    let (from, folder) = (world.tip().minus(64), key("dock/3/0").folder());
    let watched = Watched::Folder(folder.clone());
    let id = world.ask(0, Query::Changes { watched: watched.clone(), from });
    let Some(Ok((Answer::Changes(proof), header))) = world.answer(id) else { panic!() };
    let written = world.model.values().flatten();
    let written = written.filter(|row| folder.holds(&row.key) && row.position.height > from);
    assert_eq!(proof.check(header.table, &watched, from).unwrap().rows().len(), written.count());
}

#[test]
fn listings_and_histories_span_the_disk_the_layers_and_the_runs() {
    let mut world = World::new(1, Vec::new());
    world.traffic(150);
    let (folder, at) = (key("dock/3/0").folder(), At::Exactly(world.tip().minus(9)));
    let (mut after, mut listed) = (None, Vec::new());
    loop {
        let id = world.ask(0, Query::List { folder: folder.clone(), after: after.clone(), limit: 30, at });
        let Some(Ok((Answer::List(proof), header))) = world.answer(id) else { panic!() };
        let page = proof.check(header.table, &folder, after.as_ref()).unwrap();
        listed.extend_from_slice(page.rows());
        after = page.next().cloned();
        if after.is_none() {
            break;
        }
    }
    let rows = world
        .model
        .keys()
        .filter(|key| folder.holds(key))
        .filter_map(|key| world.row_at(key, world.tip().minus(9)));
    assert_eq!(listed, Vec::from_iter(rows.filter(|row| row.value.is_some()).cloned()));

    for (key, rows) in world.model.clone() {
        let id = world.ask(0, Query::History { key: key.clone(), at: At::AtLeast(world.tip()) });
        let Some(Ok((Answer::History(proof), header))) = world.answer(id) else { panic!() };
        let heights = Vec::from_iter(rows.iter().map(|row| row.position.height));
        assert_eq!(proof.check(header.table, &key).unwrap().heights(), heights);
    }
}

#[test]
fn a_read_waits_for_its_height_but_not_for_long() {
    let mut world = World::new(1, Vec::new());
    world.traffic(3);
    let read = |height| Query::Read {
        keys: List::first_of([key("dock/1/1")]),
        at: At::AtLeast(Height(height)),
        known: Default::default(),
    };
    let (soon, never) = (world.ask(0, read(4)), world.ask(0, read(99)));
    assert!(world.answer(soon).is_none());
    world.traffic(1);
    assert_eq!(world.answer(soon).unwrap().unwrap().1.height, Height(4));
    assert!(world.answer(never).is_none());
    world.wait(20);
    assert_eq!(world.answer(never).unwrap().unwrap_err(), Cannot::Behind(Height(4)));

    let flood = Vec::from_iter((0..10_000).map(|_| world.ask(0, read(99))));
    assert_eq!(flood.into_iter().filter(|id| world.answer(*id).is_none()).count(), 8192);
}

#[test]
fn a_watch_is_held_until_something_changes() {
    let (mut world, slot) = (World::new(1, Vec::new()), key("dock/1/watched"));
    let watched = Watched::Key(slot.clone());
    let changes = |world: &mut World, id, from| {
        let (Answer::Changes(proof), header) = world.answer(id)?.unwrap() else { panic!() };
        Some(proof.check(header.table, &watched, from).unwrap())
    };
    world.traffic(5);
    let id = world.ask(0, Query::Changes { watched: watched.clone(), from: Height(2) });
    world.traffic(5);
    assert_eq!(changes(&mut world, id, Height(2)), None);
    world.block([(slot.clone(), None)]);
    assert_eq!(changes(&mut world, id, Height(2)).unwrap().rows(), world.model[&slot]);

    let id = world.ask(0, Query::Changes { watched: watched.clone(), from: Height(11) });
    world.traffic(25);
    let quiet = changes(&mut world, id, Height(11)).unwrap();
    assert!(quiet.rows().is_empty() && quiet.to() > Height(25));

    world.traffic(200);
    let id = world.ask(0, Query::Changes { watched: watched.clone(), from: Height(2) });
    assert_eq!(world.answer(id).unwrap().unwrap_err(), Cannot::NotHeld);
}

#[test]
fn one_keeper_sends_each_fold_and_others_step_in_for_the_dead() {
    let mut world = World::new(4, Vec::new());
    world.traffic(40);
    let cuts = 2 * 40 / FOLD_PERIOD as usize;
    assert!((cuts - 2..=cuts).contains(&world.counts.folds), "{:?}", world.counts);
    (1..4).for_each(|index| world.stop(index));
    for _ in 0..100 {
        world.traffic(1);
        assert!(world.tip().since(world.table().entry(Shard(0)).unwrap().folded.height) < 48);
    }
    world.assert_right(0);
}

#[test]
fn slow_jobs_and_flushes_never_spoil_a_read() {
    let mut world = World::new(2, Vec::new());
    world.traffic(100);
    for job_steps in [3, 30, 400, 0] {
        world.machines[0].job_steps = job_steps;
        for back in 0..130 {
            world.traffic(1);
            let _ = world.read(0, &key("dock/2/9"), At::Exactly(world.tip().minus(9 + back % 56)));
        }
    }
    world.assert_right(0);
    assert_eq!((world.counts.first_chunks, world.counts.rebuilds), (0, 0), "nothing was taken for damage");
}

#[test]
fn a_keeper_that_is_given_many_blocks_at_once_answers_at_the_newest_without_asking_anyone() {
    let (mut world, slot) = (World::new(4, Vec::new()), key("dock/2/9"));
    world.traffic(20);
    let before = world.tip();
    world.machines[0].is_put_off = true;
    world.traffic(16);
    world.open(0, before);
    assert!(world.is_serving(0));
    let (keys, at) = (List::first_of([slot]), At::AtLeast(Height(0)));
    let id = world.ask(0, Query::Read { keys, at, known: Default::default() });
    world.wait(4);
    assert!(world.answer(id).unwrap().unwrap().1.height > before.plus(7));
    world.assert_right(0);
    assert_eq!(world.counts, Counts { folds: world.counts.folds, ..Counts::default() });
}

#[test]
fn a_false_feed_changes_nothing() {
    let mut world = World::new(2, Vec::new());
    world.traffic(10);
    world.machines[0].is_unfed = true;
    let (slot, before) = (key("dock/1/1"), world.table().clone());
    world.traffic(1);
    let (height, shard) = (world.tip(), before.shards().of(&slot.folder_hash()));
    let run = Run::new(shard, height, vec![row(slot, Some("forged".into()), height, 0)]);
    for table in
        [before.advance(height, Cadence::every(FOLD_PERIOD), &[run.summary()], &[]), world.table().clone()]
    {
        let feed = ShardUpdate::new(&table, &Runs::from([(shard, run.clone())]), &[shard]);
        world.give(0, Input::Fed { from: SEAT, height, feed });
        world.assert_right(0);
    }
    assert_eq!(world.read(0, &key("dock/1/1"), At::AtLeast(height)), Ok(height));
}

/// It replays the log from before it was given the first shard, whose old keeper has let go since.
#[test]
fn a_keeper_frees_nothing_and_is_not_serving_on_a_registry_from_before_its_start() {
    let mut world = World::new(1, Vec::new());
    world.traffic(150);
    let (me, rebuildable) = (proofs::PeerId(0), [Shard(0), Shard(1)].into_iter().collect());
    world.give(
        0,
        Input::Assigned { me, shards: Vec::new(), precarious: Vec::new(), is_current: false, rebuildable },
    );
    world.wait(10);
    assert_eq!((world.machines[0].disk.shards(), world.is_serving(0)), (Ok(vec![Shard(0), Shard(1)]), false));
    world.assign(0, &[Shard(0)]);
    world.wait(10);
    assert_eq!(world.machines[0].disk.shards(), Ok(vec![Shard(0)]));
}

#[test]
fn a_keeper_frees_no_shard_that_the_archive_cannot_rebuild() {
    let mut world = World::new(1, Vec::new());
    world.traffic(150);
    let (me, rebuildable) = (proofs::PeerId(0), [Shard(1)].into_iter().collect());
    world.give(
        0,
        Input::Assigned { me, shards: Vec::new(), precarious: Vec::new(), is_current: true, rebuildable },
    );
    world.wait(10);
    assert_eq!(world.machines[0].disk.shards(), Ok(vec![Shard(0)]));
    world.assign(0, &[]);
    world.wait(10);
    assert_eq!(world.machines[0].disk.shards(), Ok(vec![]));
}

#[test]
fn a_shard_is_freed_and_gained_again() {
    let mut world = World::new(2, Vec::new());
    world.traffic(150);
    world.assign(0, &[Shard(1)]);
    world.traffic(2);
    assert_eq!(world.machines[0].disk.shards(), Ok(vec![Shard(1)]));
    for key in Vec::from_iter(world.model.keys().cloned()) {
        let is_kept = world.table().shards().of(&key.folder_hash()) == Shard(1);
        assert_eq!(world.read(0, &key, At::AtLeast(Height(0))).is_ok(), is_kept);
    }
    world.assign(0, &[Shard(0), Shard(1)]);
    world.traffic_until_serving(0);
}

#[test]
fn strangers_cannot_crowd_out_a_feed_that_comes_before_its_header() {
    let mut world = World::new(1, Vec::new());
    world.traffic(5);
    let (header, table, runs) = world.blocks[5].clone();
    let mut late = World::new(1, Vec::new());
    late.traffic(4);
    let (height, feed) = (header.height, |shards| ShardUpdate::new(&table, &runs, shards));
    late.give(0, Input::Fed { from: SEAT, height, feed: feed(&[Shard(0), Shard(1)]) });
    for stranger in 0..32 {
        let answer = wire::Answer::Feed { height, feed: feed(&[]) };
        let unasked = Message::Answer { id: AskId(0), advance: None, answer };
        late.give(0, Input::Received(Origin::of(PeerKey([stranger; 32])), unasked));
    }
    late.give(0, Input::Certified(header));
    late.model = world.model;
    assert_eq!(late.read(0, &key("dock/0/0"), At::AtLeast(Height(0))), Ok(height));
}

#[test]
fn a_read_at_a_height_that_is_held_has_no_newer_certificate_checked() {
    let mut world = World::new(1, Vec::new());
    world.traffic(4);
    world.machines[0].is_put_off = true;
    world.traffic(1);
    let (header, table, runs) = world.blocks[5].clone();
    let (height, feed) = (header.height, ShardUpdate::new(&table, &runs, &[Shard(0), Shard(1)]));
    world.give(0, Input::Fed { from: SEAT, height, feed });
    let held = height.previous();
    for (at, openings) in [(At::Preferably(held), 0), (At::Exactly(held), 0), (At::AtLeast(held), 1)] {
        world.machines[0].openings = 0;
        assert_eq!(world.read(0, &key("dock/0/0"), at), Ok(held));
        assert_eq!(world.machines[0].openings, openings, "{at:?}");
    }
    world.ask(0, wire::keeper::Query::History { key: key("dock/0/0"), at: At::Preferably(height) });
    assert_eq!(world.machines[0].openings, 2);
}
