//! What the archive still gives after a recovery.

mod handover;

use std::collections::BTreeSet;
use std::fs;
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use client::{Client, Config};
use proofs::codec::encode;
use proofs::pieces::{Coded, Gathered};
use proofs::read::Watched;
use proofs::registry::{Assignment, Bundle, Missing, Topic, Vault};
use proofs::seats::Seats;
use proofs::transaction::WINDOW_BLOCKS;
use proofs::{BlockId, Folder, Genesis, Hash, Height, Key, PeerId, SecretKey, Shard, Shards};
use protocol::Stored;
use protocol::storage::archive::{Disk, Segment, Volume};
use rustix::process::Signal;
use serde_json::{Value, json};
use store::{Directory, Store, Volumes};

use crate::archive::replace_every_peer;
use crate::harness::{Federation, Peer, Ran, SLOT, eventually, has};

fn shard_of(key: &str) -> u16 {
    Shards::new(2).unwrap().of(&Key::new(key).unwrap().folder_hash()).0
}

/// Makes blocks come sooner, by writing to the shard that [`SLOT`] is not in.
fn hurry(peer: &Peer) {
    let mut keys = (0..).map(|number| format!("dock/busy/{number}/key"));
    peer.put(json!({keys.find(|key| shard_of(key) != shard_of(SLOT)).unwrap(): "work"}));
}

fn hurry_until(peer: &Peer, what: &str, holds: impl Fn(&Value) -> bool) {
    eventually(what, || {
        hurry(peer);
        holds(&peer.get("/v1/status")).then_some(())
    });
}

/// The row, unless no keeper gives it within a minute.
fn read(peer: &Peer, key: &str) -> Result<Value, Value> {
    let deadline = Instant::now() + Duration::from_secs(60);
    loop {
        match peer.ask(&format!("GET /v1/keys/{key}"), &[], "") {
            (200, row) => return Ok(row),
            (_, refusal) if Instant::now() > deadline => return Err(refusal),
            _ => std::thread::sleep(Duration::from_millis(200)),
        }
    }
}

/// A shard has a safe snapshot and one later write, and then both of its keepers lose their rows.
fn a_snapshot_refills_a_quiet_shard(is_recovered: bool) {
    let mut federation =
        Federation::start("--peers 8 --keepers 2 --shards 2 --epoch-blocks 30 --fold-period 4 --keys 32");
    let booked = federation.peers[0].book(SLOT, "load L1")["height"].as_u64().unwrap();
    hurry_until(&federation.peers[0], "the booking is old", |status| {
        status["height"].as_u64().unwrap() > booked + 140
    });
    if is_recovered {
        federation.stop(Signal::TERM);
        federation.run("dev recover").says(0, "resumes it");
        federation.resume();
    }
    let peers = &federation.peers;
    hurry_until(&peers[0], "each shard has a snapshot", |status| {
        status["archive"]["snapshots"] == 2 && status["archive"]["archived_epoch"].as_u64() > Some(1)
    });
    has(&peers[0].book("dock/ORD-17/2027-01-04/0900", "load L2"), json!({"result": "booked"}));
    let later = peers[0].height();
    hurry_until(&peers[0], "that is old too", |status| status["height"].as_u64().unwrap() > later + 40);

    let keeps =
        |peer: &&Peer| peer.get("/v1/status")["shards"].as_array().unwrap().contains(&shard_of(SLOT).into());
    let (keepers, others): (Vec<_>, Vec<_>) = peers.iter().partition(keeps);
    keepers.iter().for_each(|keeper| keeper.kill());
    let restart = |keeper: &&Peer| {
        fs::remove_file(keeper.data.join("rows")).unwrap();
        keeper.restart()
    };
    let _running = Vec::from_iter(keepers.iter().map(restart));
    println!("{}", others[0].get("/v1/status")["archive"]);
    has(&read(others[0], SLOT).expect("the booking is gone"), json!({"value": "load L1"}));
}

#[test]
fn a_quiet_shard_comes_back_from_its_snapshot() {
    a_snapshot_refills_a_quiet_shard(false);
}

#[test]
fn a_shard_that_was_quiet_across_a_recovery_comes_back_from_its_snapshot() {
    a_snapshot_refills_a_quiet_shard(true);
}

#[test]
fn a_recovery_refills_a_shard_that_lost_its_keepers_from_the_archive_that_the_survivors_hold() {
    let mut federation =
        Federation::start("--peers 8 --keepers 2 --shards 2 --epoch-blocks 4 --fold-period 4 --keys 32");
    let peers = federation.peers.clone();
    let booked = peers[0].book(SLOT, "load L1")["height"].as_u64().unwrap();
    hurry_until(&peers[0], "all of that is archived", |status| {
        status["archive"]["snapshots"] == 2
            && 4 * status["archive"]["archived_epoch"].as_u64().unwrap() > booked
    });
    let shards = |peer: &Peer| peer.get("/v1/status")["shards"].as_array().unwrap().clone();
    let keepers = peers.iter().filter(|peer| shards(peer).contains(&shard_of(SLOT).into()));
    let lost = Vec::from_iter(keepers.chain(peers.iter().find(|peer| shards(peer).is_empty())));
    let names = Vec::from_iter(lost.iter().map(|peer| peer.name.as_str())).join(",");
    lost.iter().for_each(|peer| peer.kill());
    federation.stop(Signal::TERM);
    federation
        .run(&format!("dev recover --drop-peer {names} --accept-loss blocks,notarized"))
        .says(0, "resumes it");

    let _running = Vec::from_iter(federation.list().iter().map(Peer::restart));
    let peer = &federation.peers[0];
    eventually("it listens", || peer.is_up().then_some(()));
    has(&read(peer, SLOT).expect("the booking is gone"), json!({"value": "load L1"}));
}

#[test]
fn a_booking_from_before_a_recovery_keeps_its_history_and_its_receipt() {
    let mut federation = Federation::start("--peers 4 --shards 2");
    federation.peers[0].book(SLOT, "load L1");
    federation.stop(Signal::TERM);
    federation.run("dev recover --drop-peer p3").says(0, "resumes it");
    federation.resume();
    federation.run(&format!("history {SLOT}")).says(0, "load L1");
    federation.run(&format!("receipt {SLOT} receipt")).says(0, "Saved");
}

#[test]
fn no_write_is_found_at_the_height_where_any_recovery_began() {
    let mut federation = Federation::start("--peers 4 --shards 2");
    federation.peers[0].book(SLOT, "load L1");
    federation.stop(Signal::TERM);
    let origins = [(); 2].map(|()| {
        federation.run("dev recover").says(0, "resumes it");
        let genesis = Genesis::from_file(&fs::read(federation.path("genesis")).unwrap()).unwrap();
        genesis.federation().settings.origin
    });
    federation.resume();
    for origin in origins {
        federation.run(&format!("receipt {SLOT} receipt --height {origin}")).says(1, "no such write");
    }
}

/// The booking is in none of the blocks that either recovery hands on, and only the first federation's disks have it.
#[test]
fn an_old_booking_keeps_its_shard_its_history_and_its_receipt_through_two_recoveries() {
    let mut federation = Federation::start("--peers 6 --shards 2 --epoch-blocks 8 --fold-period 4 --keys 32");
    let peer = federation.peers[0].clone();
    let first = peer.book(SLOT, "load L1");
    hurry_until(&peer, "each shard has a snapshot", |status| status["archive"]["snapshots"] == 2);
    let second = peer.put(json!({SLOT: "load L2"}));
    let later = peer.height();
    hurry_until(&peer, "the bookings are old", |status| status["height"].as_u64().unwrap() > later + 140);
    federation.stop(Signal::TERM);
    for each in &federation.peers {
        fs::remove_file(each.data.join("rows")).unwrap();
    }
    for dropped in ["p5", "p4"] {
        federation.run(&format!("dev recover --drop-peer {dropped}")).says(0, "resumes it");
    }
    let _running = Vec::from_iter(federation.list().iter().map(Peer::restart));
    eventually("it listens", || peer.is_up().then_some(()));
    has(&read(&peer, SLOT).expect("the booking is gone"), json!({"value": "load L2"}));

    let history = peer.get(&format!("/v1/history/{SLOT}"));
    has(&history, json!({"complete": true, "imported": false}));
    assert_eq!(history["writes"].as_array().unwrap().len(), 2, "{history}");
    for (written, saved) in history["writes"].as_array().unwrap().iter().zip([&first, &second]) {
        has(written, json!({"height": saved["height"], "id": saved["id"]}));
    }
    federation.run(&format!("receipt {SLOT} receipt")).says(0, "Saved");
    federation.run("verify receipt --genesis genesis").says(0, second["id"].as_str().unwrap());

    // A folder's watch, which is what a webhook follows, goes through every block of all three federations.
    let third = peer.put(json!({SLOT: "load L3"}));
    let genesis = Genesis::from_file(&fs::read(federation.path("genesis")).unwrap()).unwrap();
    let reader = Some(SecretKey::from_seed(peer.secret("identity")));
    let heights = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::connect(Config { reader, ..Config::new(genesis.into()) }).unwrap();
        let folder = Folder::new(&SLOT[..=SLOT.rfind('/').unwrap()]).unwrap();
        let (mut watch, mut heights) =
            (client.watch(Watched::Folder(folder), client.vouched_place(Height(0))), Vec::new());
        while watch.height().0 < third["height"].as_u64().unwrap() {
            heights.extend(watch.next().await.unwrap().rows.iter().map(|row| row.position.height.0));
        }
        heights
    });
    assert_eq!(heights, [first, second, third].map(|saved| saved["height"].as_u64().unwrap()));
}

/// A stopped federation that has been recovered, with a booking that is in none of the blocks that were handed on.
fn recovered_long_after_a_booking() -> Federation {
    let mut federation = Federation::start("--peers 4 --shards 2");
    let peer = &federation.peers[0];
    let booked = peer.book(SLOT, "load L1")["height"].as_u64().unwrap();
    hurry_until(peer, "the booking is old", |status| status["height"].as_u64().unwrap() > booked + 140);
    federation.stop(Signal::TERM);
    federation.run("dev recover").says(0, "resumes it");
    federation
}

fn retired_folders(peer: &Peer) -> impl Iterator<Item = PathBuf> + use<> {
    let all = fs::read_dir(peer.data.with_file_name("")).unwrap().map(|entry| entry.unwrap().path());
    all.filter(|path| path.join("genesis").exists())
}

fn lose_retired_folder(peer: &Peer) {
    retired_folders(peer).for_each(|old| fs::remove_dir_all(old).unwrap());
}

fn restart_without_retired_folder(peer: &Peer) -> impl Sized + use<> {
    peer.kill();
    lose_retired_folder(peer);
    let running = peer.restart();
    peer.wait_until_serving();
    running
}

fn volumes(peer: &Peer) -> impl Iterator<Item = PathBuf> + use<> {
    let files = fs::read_dir(&peer.data).unwrap().map(|entry| entry.unwrap());
    files.filter(|file| file.file_name().to_string_lossy().starts_with("archive-")).map(|file| file.path())
}

fn restart_without_volumes(peer: &Peer) -> impl Sized + use<> {
    peer.kill();
    volumes(peer).for_each(|volume| fs::remove_file(volume).unwrap());
    let running = peer.restart();
    peer.wait_until_serving();
    running
}

#[test]
fn a_history_whose_old_blocks_are_gone_is_refused() {
    let mut federation = recovered_long_after_a_booking();
    federation.peers.iter().for_each(lose_retired_folder);
    federation.resume();
    has(&read(&federation.peers[0], SLOT).unwrap(), json!({"value": "load L1"}));
    federation.run(&format!("history {SLOT}")).says(1, "no peer holds");
}

#[test]
fn a_block_from_before_a_recovery_is_not_called_lost_while_a_member_is_down() {
    let mut federation = recovered_long_after_a_booking();
    federation.peers.iter().for_each(lose_retired_folder);
    federation.resume();
    has(&read(&federation.peers[0], SLOT).unwrap(), json!({"value": "load L1"}));
    federation.peers[3].kill();
    federation.run(&format!("history {SLOT}")).says(1, "could not be fetched");
}

/// Loses every block so far, and keeps the rows.
fn lose_old_blocks(federation: &mut Federation) {
    let peer = federation.peers[0].clone();
    let made = peer.height();
    hurry_until(&peer, "they are old", |status| status["height"].as_u64() > Some(made + 140));
    federation.stop(Signal::TERM);
    federation.run("dev recover").says(0, "resumes it");
    federation.peers.iter().for_each(lose_retired_folder);
    federation.resume();
}

fn put_facility(federation: &Federation, words: &str) {
    federation.out(&format!("facility put {words} --time-zone UTC --doors A --hours mon=06:00-18:00"));
}

fn book_at(federation: &Federation, facility: &str) -> Ran {
    federation.run(&format!("appointment book {facility} 2100-01-04T08:00:00Z --minutes 30 --load L1"))
}

#[test]
fn a_facility_that_was_renamed_can_be_booked_though_the_old_blocks_are_gone() {
    let mut federation = Federation::start("--peers 2 --shards 2");
    for words in ["F --name First", "F --name Second", "G --name Edited", "G --name Edited", "H"] {
        put_facility(&federation, words);
    }
    federation.out("trailer put T 2100-01-04 --pallets 4");
    federation.out("trailer put T 2100-01-04 --pallets 6");
    lose_old_blocks(&mut federation);
    book_at(&federation, "G").says(0, "");
    book_at(&federation, "F").says(0, "");
    federation.run("trailer book T 2100-01-04 --pallets 5 --load L1").says(0, "");

    let rival = "facility put H --time-zone UTC --doors A --hours mon=06:00-18:00 --broker b1";
    federation.run(rival).says(5, "belongs to b0");
    put_facility(&federation, "H");
    book_at(&federation, "H").says(0, "");
}

#[test]
fn a_facility_that_was_exported_with_no_deed_is_restored_with_one() {
    let plan = json!({"name": "F", "time_zone": "UTC", "slot_minutes": 30, "doors": ["A"], "hours": {}});
    let rows = json!({
        "facility/f/plan": {"id": "F", "plan": plan}, "facility/g/plan": {"id": "G", "plan": plan},
        "facility/g/plan/deed": {}, "space/2100-01-04/t": {"trailer": "T", "positions": [1, 2, 3, 4]},
    });
    let mut new = Federation::with_rows("--peers 2 --shards 2", &[("b0", rows)]);
    put_facility(&new, "F --name Second");
    put_facility(&new, "G --name Second");
    new.out("trailer put T 2100-01-04 --pallets 6");
    lose_old_blocks(&mut new);
    book_at(&new, "F").says(0, "");
    book_at(&new, "G").says(0, "");
    new.run("trailer book T 2100-01-04 --pallets 5 --load L1").says(0, "");
}

#[test]
fn a_facility_whose_deed_a_thief_went_for_can_be_booked_though_the_old_blocks_are_gone() {
    let mut federation = Federation::start("--peers 2 --shards 2");
    put_facility(&federation, "F --name First");
    put_facility(&federation, "F --name Second");
    federation.run("delete ~facility/f/deed").says(5, "may not write");
    lose_old_blocks(&mut federation);
    book_at(&federation, "F").says(0, "");
}

#[test]
fn a_history_from_before_a_recovery_outlives_the_loss_of_each_disk_in_turn() {
    let mut federation = recovered_long_after_a_booking();
    federation.resume();
    let _running = Vec::from_iter(federation.peers.iter().map(restart_without_retired_folder));
    federation.run(&format!("history {SLOT}")).says(0, "load L1");
}

/// Makes the old disks of `peers` forget the first `count` headers and shares that they persisted.
fn lose_first_blocks(peers: &[Peer], count: usize) {
    for old in peers.iter().flat_map(retired_folders) {
        let block_store = fs::File::options().write(true).open(old.join("data/blocks-0.index")).unwrap();
        block_store.write_all_at(&vec![0; 16 * count], 0).unwrap();
    }
}

/// A running federation whose survivors have an old booking, but not the first blocks of its epoch.
fn recovered_with_a_gap(epoch_blocks: u64) -> Federation {
    let mut federation = Federation::start(&format!("--peers 4 --shards 2 --epoch-blocks {epoch_blocks}"));
    let peer = federation.peers[0].clone();
    hurry_until(&peer, "it has begun", |status| status["height"].as_u64() > Some(10));
    let booked = peer.book(SLOT, "load L1")["height"].as_u64().unwrap();
    hurry_until(&peer, "the booking is old", |status| status["height"].as_u64() > Some(booked + 140));
    federation.stop(Signal::TERM);
    federation.run("dev recover").says(0, "resumes it");
    lose_first_blocks(&federation.peers, 8);
    for old in federation.peers.iter().flat_map(retired_folders) {
        let files = fs::read_dir(old.join("data")).unwrap().map(|entry| entry.unwrap().path());
        let first_epoch = files.filter(|path| path.to_string_lossy().contains("-epoch-1-"));
        first_epoch.for_each(|volume| fs::remove_file(volume).unwrap());
    }
    federation.resume();
    assert_eq!(peer.get(&format!("/v1/history/{SLOT}"))["writes"].as_array().unwrap().len(), 1);
    federation
}

#[test]
fn what_is_left_of_an_old_epoch_outlives_a_change_of_every_peers_keys() {
    let federation = recovered_with_a_gap(40);
    hurry_until(&federation.peers[0], "each shard has a snapshot", |it| it["archive"]["snapshots"] == 2);
    let _old = Vec::from_iter(federation.peers.iter().map(restart_without_retired_folder));
    let _new = replace_every_peer(&federation);
    let get = format!("get {SLOT} --dir new-p0");
    eventually("a new peer reads the row", || (federation.run(&get).code == Some(0)).then_some(()));
    federation.run(&format!("history {SLOT} --dir new-p0")).says(0, "load L1");
}

/// Waits until the vault that has the first pre-recovery epoch `is` so, as the peer in `dir` can see.
fn wait_for_vault(federation: &Federation, dir: &str, what: &str, is: impl Fn(&Vault) -> bool) -> Vault {
    let genesis = Genesis::from_file(&fs::read(federation.path("genesis")).unwrap()).unwrap();
    let peer = Peer { data: federation.path(dir).join("data"), ..federation.peers[0].clone() };
    let config =
        Config { reader: Some(SecretKey::from_seed(peer.secret("identity"))), ..Config::new(genesis.into()) };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(async { Client::connect(config).unwrap() });
    eventually(what, || {
        federation.run(&format!("put @b0/busy/key work --dir {dir}"));
        let look = async {
            client.latest().await?;
            client.known_registry(Topic::Vault(Shard(0))).await
        };
        runtime.block_on(look).ok()?.vault(Shard(0)).filter(|vault| is(vault)).cloned()
    })
}

/// The successors get all else, and seek the damaged epoch in vain, since for a while its holders cannot read it.
#[test]
fn the_holders_of_what_is_left_of_an_old_epoch_are_kept_until_their_heirs_have_it() {
    let federation = recovered_with_a_gap(40);
    hurry_until(&federation.peers[0], "each shard has a snapshot", |it| it["archive"]["snapshots"] == 2);
    let has_repaired_partly =
        |vault: &Vault, assignment: &Assignment| vault.former.lacked_by(assignment).is_some();
    wait_for_vault(&federation, "p0", "all have gleaned", |it| {
        it.assignments.iter().all(|assignment| has_repaired_partly(it, assignment))
    });
    let _old = Vec::from_iter(federation.peers.iter().map(restart_without_retired_folder));
    let files =
        federation.peers.iter().flat_map(volumes).filter(|it| it.to_string_lossy().contains("-former-0-"));
    let files = Vec::from_iter(files.map(|path| (fs::read(&path).unwrap(), path)));
    let hide = || files.iter().for_each(|(_, path)| fs::write(path, []).unwrap());
    hide();

    let _new = replace_every_peer(&federation);
    let vault = wait_for_vault(&federation, "new-p0", "the heirs have all else", |vault| {
        let (old, successors): (Vec<_>, Vec<_>) =
            vault.assignments.iter().partition(|assignment| assignment.is_draining);
        let has_all = |successor: &&Assignment| old.iter().all(|old| successor.epochs.has_all(&old.epochs));
        successors.iter().map(|successor| successor.counted.count()).sum::<usize>() == 200
            && successors.iter().all(|successor| {
                successor.has_snapshot && has_repaired_partly(vault, successor) && has_all(successor)
            })
    });
    let kept = vault
        .assignments
        .iter()
        .filter(|assignment| assignment.former.is_some())
        .flat_map(|assignment| assignment.places.iter());
    assert_eq!(BTreeSet::from_iter(kept).len(), 200, "the only holders have been let go");

    files.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    wait_for_vault(&federation, "new-p0", "they are let go", |it| {
        it.assignments.iter().all(|assignment| !assignment.is_draining)
    });
    hide();
    let get = format!("get {SLOT} --dir new-p0");
    eventually("a new peer reads the row", || (federation.run(&get).code == Some(0)).then_some(()));
    federation.run(&format!("history {SLOT} --dir new-p0")).says(0, "load L1");
}

/// The pages that an assignment with `places` would have repaired of `heights`, by the old disks.
fn pages(old: &[Stored], places: Seats, heights: RangeInclusive<u64>) -> Vec<(Height, Vec<u8>)> {
    let page = |height| {
        let header = old.iter().find_map(|disk| disk.header(height))?;
        let mut pieces = Gathered::new(header.body);
        old.iter()
            .filter_map(|disk| disk.block_store.share(header.id()))
            .for_each(|(_, it)| _ = pieces.add(it));
        let share = pieces.rebuild().map(|body| Coded::new(body).share(places));
        Some((height, encode(&(header.leaf(), share.unwrap_or_default()))))
    };
    heights.map(Height).filter_map(page).collect()
}

/// A recovered federation whose old disks have been taken away, with those, and the height of an old booking.
fn recovered_without_old_disks() -> (Federation, Vec<Stored>, u64) {
    recovered_without_old_disks_of(1000)
}

fn recovered_without_old_disks_of(epoch_blocks: u64) -> (Federation, Vec<Stored>, u64) {
    let mut federation = Federation::start(&format!("--peers 4 --shards 2 --epoch-blocks {epoch_blocks}"));
    let peer = federation.peers[0].clone();
    hurry_until(&peer, "it has begun", |status| status["height"].as_u64() > Some(10));
    let booked = peer.book(SLOT, "load L1")["height"].as_u64().unwrap();
    hurry_until(&peer, "the booking is old", |status| status["height"].as_u64() > Some(booked + 140));
    federation.stop(Signal::TERM);
    let (before, aside) = (genesis_of(&federation), federation.path("aside"));
    federation.run("dev recover").says(0, "resumes it");
    fs::create_dir(&aside).unwrap();
    let set_aside = |(nth, old): (usize, PathBuf)| {
        let new = aside.join(nth.to_string());
        fs::rename(old, &new).unwrap();
        Store::open_retired(Arc::new(Directory(new.join("data"))), &before).unwrap()
    };
    let old = Vec::from_iter(federation.peers.iter().flat_map(retired_folders).enumerate().map(set_aside));
    federation.resume();
    (federation, old, booked)
}

fn genesis_of(federation: &Federation) -> Genesis {
    Genesis::from_file(&fs::read(federation.path("genesis")).unwrap()).unwrap()
}

/// Gives a stopped `holder` the blocks from `booked` on.
fn write_pages(genesis: &Genesis, holder: &Peer, assignment: &Assignment, old: &[Stored], booked: u64) {
    let disk = Volumes::open(Arc::new(Directory(holder.data.clone())), genesis.id()).unwrap();
    let (first, last) = genesis.pre_recovery_epochs().heights(0).unwrap().into_inner();
    for (height, page) in pages(old, assignment.places, booked..=last.0) {
        let volume = Volume { vault: Shard(0), bundle: Bundle::PreRecovery(0), assignment: assignment.since };
        disk.write(volume, Segment::Block(height.since(first) as u32), page).unwrap();
    }
}

/// Likewise, but hides them. Returns its index, and what that must say for it to find them.
fn plant(
    genesis: &Genesis,
    holder: &Peer,
    assignment: &Assignment,
    old: &[Stored],
    booked: u64,
) -> (PathBuf, Vec<u8>) {
    let is_index = |path: &PathBuf| {
        path.to_string_lossy().contains("-former-0-") && path.extension().is_some_and(|it| it == "index")
    };
    let index = volumes(holder).find(is_index).unwrap();
    let without = fs::read(&index).unwrap();
    write_pages(genesis, holder, assignment, old, booked);
    let with = fs::read(&index).unwrap();
    fs::write(&index, without).unwrap();
    (index, with)
}

fn let_go_of_b3(federation: &Federation, assignment: &Assignment) {
    federation.out("resolution propose change --stake b3=0");
    for broker in ["b0", "b1", "b2"] {
        federation.out(&format!("resolution sign change --broker {broker}"));
    }
    federation.out("resolution submit change");
    wait_for_vault(federation, "p0", "it is let go", |it| {
        it.assignments.iter().all(|it| it.peer != assignment.peer)
    });
}

fn wait_until_all_have_the_booking(federation: &Federation, booked: u64) {
    let first = *genesis_of(federation).pre_recovery_epochs().heights(0).unwrap().start();
    federation.run(&format!("history {SLOT}")).says(0, "load L1");
    let lost = Missing::of((first.0..booked).map(|height| (Height(height), false))).summary();
    wait_for_vault(federation, "p0", "the heirs have the block", |it| {
        let has_it = |assignment: &Assignment| {
            it.former.lacked_by(assignment).is_some_and(|lacks| lacks.is_within(&lost))
        };
        it.assignments.iter().all(has_it)
    });
}

/// The only holder of a booking's block has not reported it, and cannot find it when its successors ask.
#[test]
fn a_holder_that_is_let_go_keeps_what_is_left_of_an_old_epoch_and_its_heirs_glean_that() {
    let (federation, old, booked) = recovered_without_old_disks();
    let vault = wait_for_vault(&federation, "p0", "all have gleaned", |it| {
        it.assignments.iter().filter(|assignment| it.former.lacked_by(assignment).is_some()).count() == 4
    });
    let assignment = vault.assignments.iter().find(|assignment| assignment.peer == PeerId(3)).unwrap();

    let holder = &federation.peers[3];
    holder.kill();
    let (index, with) = plant(&genesis_of(&federation), holder, assignment, &old, booked);
    let running = holder.restart();

    let_go_of_b3(&federation, assignment);
    drop(running);
    let running = holder.restart();
    holder.wait_until_serving();
    hurry_until(holder, "it has freed what it may", |status| status["archive"]["filling"] == 0);
    assert!(index.exists(), "the only pieces of a block have been freed");

    fs::write(&index, with).unwrap();
    wait_until_all_have_the_booking(&federation, booked);
    drop(running);
    federation.run(&format!("history {SLOT}")).says(0, "load L1");
}

/// It has joined since the recovery, and is in no pool.
#[test]
fn a_holder_that_only_the_elders_list_is_found_by_a_reader_and_by_its_heirs() {
    let (federation, old, booked) = recovered_without_old_disks();
    let contacts = fs::read_to_string(federation.path("contacts")).unwrap();
    let contact = contacts.lines().next().unwrap();
    let card = federation.out(&format!("apply b3 --genesis genesis --contact {contact} --dir p4 --name p4"));
    federation.out(&format!("enrol {card} --voter --broker b3"));
    let running = federation.serving("peer --dir p4 --progress");
    federation.until_it_waits("revoke p3 --broker b3 --force");
    let is_its = |assignment: &&Assignment| assignment.peer > PeerId(3) && assignment.places.count() == 50;
    let vault = wait_for_vault(&federation, "p0", "the newcomer has gleaned", |it| {
        it.assignments.iter().filter(is_its).any(|assignment| it.former.lacked_by(assignment).is_some())
    });
    let assignment = vault.assignments.iter().find(is_its).unwrap();

    drop(running);
    let holder = Peer { data: federation.path("p4/data"), ..federation.peers[3].clone() };
    let (index, with) = plant(&genesis_of(&federation), &holder, assignment, &old, booked);
    let running = federation.serving("peer --dir p4 --progress");
    let_go_of_b3(&federation, assignment);

    fs::write(&index, with).unwrap();
    wait_until_all_have_the_booking(&federation, booked);
    drop(running);
    federation.run(&format!("history {SLOT}")).says(0, "load L1");
}

#[test]
fn a_revoked_holder_erases_its_keys_only_when_its_heirs_have_what_is_left_of_an_old_epoch() {
    let (federation, ..) = after_a_late_holder_has_retired(50);
    federation.run(&format!("history {SLOT}")).says(0, "load L1");
}

/// The holder has joined since the recovery, and has so many `pieces` of the booking's block only once its successors
/// have let it go. The blocks before that one are lost for good. Also returns the old disks, the block's height and the
/// pieces.
fn after_a_late_holder_has_retired(pieces: usize) -> (Federation, Vec<Stored>, u64, Seats) {
    const EPOCH_BLOCKS: u64 = 64;
    let (federation, old, booked) = recovered_without_old_disks_of(EPOCH_BLOCKS);
    let contacts = fs::read_to_string(federation.path("contacts")).unwrap();
    let contact = contacts.lines().next().unwrap();
    let card = federation.out(&format!("apply b3 --genesis genesis --contact {contact} --dir p4 --name p4"));
    federation.out(&format!("enrol {card} --voter --broker b3"));
    let running = federation.serving("peer --dir p4 --progress");
    federation.until_it_waits("revoke p3 --broker b3 --force");
    let is_its = |assignment: &&Assignment| assignment.peer > PeerId(3) && assignment.places.count() == 50;
    let vault = wait_for_vault(&federation, "p0", "the newcomer has gleaned", |it| {
        it.assignments.iter().filter(is_its).any(|assignment| it.former.lacked_by(assignment).is_some())
    });
    let assignment = vault.assignments.iter().find(is_its).unwrap();
    let assignment = &with_places(assignment, assignment.places.iter().take(pieces));

    drop(running);
    let holder = Peer { data: federation.path("p4/data"), ..federation.peers[3].clone() };
    let (index, with) = plant(&genesis_of(&federation), &holder, assignment, &old, booked);
    let running = federation.serving("peer --dir p4 --progress");
    let keys = || fs::read(federation.path("p4/secrets.toml")).ok();
    let (first_keys, peer) = (keys(), &federation.peers[0]);
    federation.until_it_waits("revoke p4 --broker b3 --force");
    wait_for_vault(&federation, "p0", "it is let go", |it| {
        it.assignments.iter().all(|it| it.peer != assignment.peer)
    });
    eventually("it knows that it is revoked", || {
        hurry(peer);
        let status = serde_json::from_str::<Value>(&federation.run("status --json --dir p4").out).ok()?;
        (status["revoked"] == true).then_some(())
    });
    federation.run("stop --dir p4").says(1, "from before a recovery");

    // It looks for the proof every two seconds, and could erase its keys some epochs after that.
    std::thread::sleep(Duration::from_secs(3));
    running.signal(Signal::STOP);
    let spent = peer.height() + 3 * EPOCH_BLOCKS + 140;
    while peer.height() < spent {
        hurry(peer);
    }
    fs::write(&index, with).unwrap();
    running.signal(Signal::CONT);
    let deadline = Instant::now() + Duration::from_secs(300);
    while keys() == first_keys {
        assert!(Instant::now() < deadline, "a block that is lost for good keeps it from erasing its keys");
        hurry(peer);
    }
    drop(running);
    (federation, old, booked, assignment.places)
}

fn with_places(assignment: &Assignment, places: impl Iterator<Item = usize>) -> Assignment {
    let mut assignment = assignment.clone();
    assignment.places = places.collect();
    assignment
}

/// Whoever replaces disks one at a time waits for that word.
#[test]
fn a_peer_is_mending_until_it_has_again_what_it_had_gleaned() {
    let federation = recovered_with_a_gap(40);
    wait_for_vault(&federation, "p0", "all have gleaned", |it| {
        it.assignments.iter().all(|assignment| it.former.lacked_by(assignment).is_some())
    });
    let is_mended = |status: &Value| status["mending"] == false;
    let mut running = Vec::from_iter(federation.peers.iter().map(restart_without_retired_folder));
    federation.peers.iter().for_each(|peer| hurry_until(peer, "a mere restart is got over", is_mended));

    let (peer, others) = federation.peers.split_first().unwrap();
    let partial_repairs = |peer| volumes(peer).filter(|it| it.to_string_lossy().contains("-former-0-"));
    let files =
        Vec::from_iter(others.iter().flat_map(partial_repairs).map(|path| (fs::read(&path).unwrap(), path)));
    let hide = || files.iter().for_each(|(_, path)| fs::write(path, []).unwrap());
    // It stops first, or the others could refill their volumes from it.
    drop(running.remove(0));
    hide();
    partial_repairs(peer).for_each(|volume| fs::remove_file(volume).unwrap());
    let _again = peer.restart();
    peer.wait_until_serving();
    let (height, since) = (others[0].height(), Instant::now());
    hurry_until(peer, "no report from the lost disk can come", |status| {
        assert!(!is_mended(status), "it says that it is mended");
        status["height"].as_u64() > Some(height + 3 * WINDOW_BLOCKS) && since.elapsed().as_secs() > 15
    });

    files.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    hurry_until(peer, "it is mended", is_mended);
    hide();
    federation.run(&format!("history {SLOT}")).says(0, "load L1");
}

/// Restarts `peer` with no room for more of the archive, so that it takes no new assignment's pieces.
fn restart_with_no_room(peer: &Peer) -> impl Sized + use<> {
    let path = peer.data.with_file_name("settings.toml");
    let settings = fs::read_to_string(&path).unwrap().replace("archive_megabytes =", "# ");
    fs::write(path, format!("archive_megabytes = 0\n{settings}")).unwrap();
    restart_without_retired_folder(peer)
}

/// The others have no room, so the log goes on counting on the assignment of a peer whose broker has given up its
/// stake.
#[test]
fn a_peer_is_mending_until_it_has_again_what_it_had_gleaned_for_a_post_that_has_been_relieved() {
    let federation = recovered_with_a_gap(40);
    wait_for_vault(&federation, "p0", "all have gleaned", |it| {
        it.assignments.iter().all(|assignment| it.former.lacked_by(assignment).is_some())
    });
    let (peer, others) = federation.peers.split_first().unwrap();
    let mut running = Vec::from_iter(others.iter().map(restart_with_no_room));
    federation.out("resolution propose change --stake b0=0");
    (1..4).for_each(|nth| _ = federation.out(&format!("resolution sign change --broker b{nth}")));
    federation.out("resolution submit change");
    wait_for_vault(&federation, "p0", "its post is relieved", |it| {
        it.assignments.iter().any(|assignment| assignment.peer == PeerId(0) && !assignment.is_filling())
    });

    let is_mended = |status: &Value| status["mending"] == false;
    let partial_repairs = |peer| volumes(peer).filter(|it| it.to_string_lossy().contains("-former-0-"));
    peer.kill();
    partial_repairs(peer).for_each(|volume| fs::remove_file(volume).unwrap());
    let _again = restart_without_retired_folder(peer);
    drop(running.remove(0));
    let _full = restart_without_retired_folder(&others[0]);
    hurry_until(&others[0], "a full disk that has lost nothing is mended", is_mended);
    hurry_until(peer, "it is mended", is_mended);
    others.iter().flat_map(partial_repairs).for_each(|path| fs::write(path, []).unwrap());
    federation.run(&format!("history {SLOT}")).says(0, "load L1");
}

#[test]
fn an_old_block_that_is_lost_does_not_keep_the_rest_of_its_epoch_from_being_repaired() {
    let federation = recovered_with_a_gap(1000);
    let _running = Vec::from_iter(federation.peers.iter().map(restart_without_retired_folder));
    federation.run(&format!("history {SLOT}")).says(0, "load L1");
}

/// One peer has every header, but its pieces of the first blocks are too few. No peer has a whole block.
#[test]
fn what_is_left_of_an_old_epoch_outlives_the_loss_of_each_new_disk_in_turn() {
    let mut federation = Federation::start("--peers 6 --shards 2 --epoch-blocks 1000");
    let peer = federation.peers[0].clone();
    let lost = peer.put(json!({"dock/lost/key": "lost"}))["height"].as_u64().unwrap();
    hurry_until(&peer, "it has begun", |status| status["height"].as_u64() > Some(2 * lost + 20));
    let booked = peer.book(SLOT, "load L1")["height"].as_u64().unwrap();
    hurry_until(&peer, "the booking is old", |status| status["height"].as_u64() > Some(booked + 140));
    federation.stop(Signal::TERM);
    federation.run("dev recover").says(0, "resumes it");
    lose_first_blocks(&federation.peers[1..], 2 * lost as usize + 8);
    federation.resume();
    let wait_for_pieces = |peer: &Peer| {
        let has_pieces = |index: Vec<u8>| {
            // The second line of each item's two.
            let line = |item: u64| index.chunks(12).nth(2 * item as usize + 2);
            (booked..booked + 140).all(|item| line(item).is_some_and(|line| line != [0; 12]))
        };
        eventually("it has its pieces of the rest", || {
            let indexes = volumes(peer).filter(|path| path.extension().is_some_and(|it| it == "index"));
            let mut former = indexes.filter(|path| path.to_string_lossy().contains("-former-0-"));
            former.any(|path| fs::read(path).is_ok_and(has_pieces)).then_some(())
        });
    };
    federation.peers.iter().for_each(wait_for_pieces);
    federation.stop(Signal::TERM);
    federation.peers.iter().for_each(lose_retired_folder);
    federation.resume();
    let replace = |peer: &Peer| {
        let running = restart_without_volumes(peer);
        wait_for_pieces(peer);
        running
    };
    let _running = Vec::from_iter(federation.peers.iter().map(replace));
    federation.run(&format!("history {SLOT}")).says(0, "load L1");
    federation.run(&format!("receipt {SLOT} receipt")).says(0, "Saved");
    assert_eq!(peer.get("/v1/status")["archive"]["weakest_places"], 0, "a lost block is hidden");
}

/// No peer has a whole block. Each has its new pieces from the others' old disks, and then from their new ones.
#[test]
fn the_new_archive_takes_over_the_blocks_of_two_recoveries_and_repairs_them() {
    let mut federation = Federation::start("--peers 6 --shards 2 --epoch-blocks 40");
    let peer = federation.peers[0].clone();
    for load in ["load L1", "load L2"] {
        let saved = peer.put(json!({SLOT: load}))["height"].as_u64().unwrap();
        hurry_until(&peer, "that is old", |status| status["height"].as_u64().unwrap() > saved + 140);
        federation.stop(Signal::TERM);
        federation.run("dev recover").says(0, "resumes it");
        federation.resume();
    }
    hurry_until(&peer, "the old blocks are taken over", |status| status["archive"]["weakest_places"] == 200);
    federation.stop(Signal::TERM);
    federation.peers.iter().for_each(lose_retired_folder);
    federation.resume();
    let replace = |peer: &Peer| {
        let running = restart_without_volumes(peer);
        hurry_until(peer, "it is mended", |status| status["mending"] == false);
        running
    };
    let _running = Vec::from_iter(federation.peers.iter().map(replace));
    let history = peer.get(&format!("/v1/history/{SLOT}"));
    assert_eq!(history["writes"].as_array().unwrap().len(), 2, "{history}");
    federation.run(&format!("receipt {SLOT} receipt")).says(0, "Saved");
}

#[test]
fn a_recovered_federation_with_short_epochs_archives_its_first() {
    let mut federation = Federation::start("--peers 4 --shards 2 --epoch-blocks 8");
    let archived = |status: &Value| status["archive"]["archived_epoch"].as_u64().unwrap();
    hurry_until(&federation.peers[0], "some epochs are archived", |status| archived(status) > 3);
    let last = federation.peers[0].height();
    federation.stop(Signal::TERM);
    federation.run("dev recover").says(0, "resumes it");
    federation.resume();
    let peer = &federation.peers[0];
    hurry_until(peer, "25 epochs have passed", |status| status["height"].as_u64().unwrap() > last + 200);
    assert_ne!(archived(&peer.get("/v1/status")), 0, "no epoch is archived");
}

/// Takes the pieces of `blocks` off a stopped peer's block store, which leaves it as if it had lost its disk and
/// mended.
fn remove_from_block_store(peer: &Peer, genesis: &Genesis, blocks: &[BlockId]) {
    let index = peer.data.join("blocks-0.index");
    let titles = Vec::from_iter(blocks.iter().map(|it| Hash::of("shelved", &(genesis.id(), 2_u8, it))));
    let mut lines = fs::read(&index).unwrap();
    let named = lines.chunks_mut(16).filter(|line| titles.iter().any(|it| line.starts_with(&it.0[..4])));
    assert!(named.map(|line| line.fill(0)).count() > 0, "the shelf is laid out otherwise");
    fs::write(index, lines).unwrap();
}

#[test]
fn last_blocks_that_only_the_archive_has_settle_tickets_and_repeats_and_are_handed_on_again() {
    let mut federation = Federation::start("--peers 4 --shards 1 --epoch-blocks 6");
    let peers = federation.peers.clone();
    let wish = json!({"any_of": [[SLOT]], "value": "L1"}).to_string();
    let book = || peers[0].ask("POST /v1/bookings", &[("idempotency-key", "L1")], &wish).1;
    let booked = book();
    // While the slot stands, it bears the request out, and no block is needed.
    has(&peers[0].post("/v1/releases", json!({"keys": [SLOT], "value": "L1"})), json!({"result": "done"}));
    federation.stop(Signal::TERM);
    federation.run("dev recover").says(0, "resumes it");
    federation.resume();
    wait_for_vault(&federation, "p0", "all have the old blocks", |it| {
        it.assignments
            .iter()
            .all(|assignment| it.former.lacked_by(assignment).is_some_and(|lacks| lacks.count == 0))
    });
    hurry_until(&peers[0], "an epoch is archived", |it| it["archive"]["archived_epoch"].as_u64() > Some(0));
    federation.stop(Signal::TERM);
    let genesis = genesis_of(&federation);
    let handed = Vec::from_iter(genesis.predecessor().unwrap().last_blocks.iter().map(|(block, _)| *block));
    for peer in &peers {
        remove_from_block_store(peer, &genesis, &handed);
        lose_retired_folder(peer);
    }

    federation.resume();
    let outcome = peers[1].get(&format!("/v1/outcomes/{}", booked["ticket"].as_str().unwrap()));
    has(&outcome, json!({"result": "done", "root": booked["root"]}));
    has(&book(), json!({"result": "booked", "repeat": true, "height": booked["height"]}));

    federation.stop(Signal::TERM);
    let disk = Store::open_retired(Arc::new(Directory(peers[0].data.clone())), &genesis).unwrap();
    let origin = genesis.federation().settings.origin;
    let archived = Vec::from_iter((1..=6).filter_map(|nth| Some(disk.header(origin.plus(nth))?.id())));
    for peer in &peers {
        remove_from_block_store(peer, &genesis, &archived);
    }
    federation.run("dev recover").says(0, "resumes it");
}
