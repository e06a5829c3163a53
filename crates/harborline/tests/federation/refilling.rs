//! What the archive still gives after a recovery.

use std::fs;
use std::time::{Duration, Instant};

use fixtures::may_fail;
use proofs::{Key, Shards};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Federation, Peer, SLOT, eventually, has};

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
    may_fail("no peer holds what was asked for", || {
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
            .run(&format!("dev recover --drop-peer {names} --accept-loss shards,blocks,notarized"))
            .says(0, "resumes it");

        let _running = Vec::from_iter(federation.list().iter().map(Peer::restart));
        let peer = &federation.peers[0];
        eventually("it listens", || peer.is_up().then_some(()));
        has(&read(peer, SLOT).expect("the booking is gone"), json!({"value": "load L1"}));
    });
}

#[test]
#[should_panic(expected = "0 in all (proved complete")]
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
