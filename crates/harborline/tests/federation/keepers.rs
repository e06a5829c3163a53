//! Keepers that stay present, and are of no use to their readers.

use std::fs;

use rustix::process::Signal;
use serde_json::json;

use crate::harness::{Federation, Peer, SLOT, eventually, has};

#[test]
fn a_shard_whose_keepers_lie_or_fall_silent_gets_new_ones() {
    let federation =
        Federation::start("--peers 12 --keepers 2 --shards 1 --keeper-term-blocks 48 --fold-period 4");
    let keeps = |peer: &&Peer| peer.get("/v1/status")["shards"] == json!([0]);
    let (keepers, others): (Vec<_>, Vec<_>) = federation.peers.iter().partition(keeps);
    let (reader, writer) = (others[0], others[1]);
    let booked = writer.book(SLOT, "load L1");
    has(&reader.read(SLOT, &booked), json!({"value": "load L1"}));

    assert_eq!(keepers.len(), 2);
    let _liars = Vec::from_iter(keepers.iter().zip(["silent", "lying"]).map(|(keeper, how)| {
        keeper.kill();
        let command = [&keeper.command[..], &[format!("--lie={how}-keeper")]].concat();
        let running = Peer { command, ..(*keeper).clone() }.restart();
        keeper.wait_until_serving();
        running
    }));
    let read = || reader.ask(&format!("GET /v1/keys/{SLOT}"), &[], "");
    let (status, answer) = read();
    // The read waits for as long as a term may last, so a new keeper may be drawn in time to answer it.
    assert!(status != 200 || others.iter().any(keeps), "a bad keeper was believed: {answer}");
    if status == 200 {
        has(&answer, json!({"value": "load L1"}));
    }

    // A put reads nothing, so it needs no keeper until the shard is full. It also hurries the log.
    let mut confirmed = Vec::new();
    eventually("another peer serves the shard", || {
        let key = format!("dock/meanwhile/{}", confirmed.len());
        let (_, put) =
            writer.ask("POST /v1/transactions", &[], &json!({"writes": {&key: "put"}}).to_string());
        confirmed.extend((put["outcome"] == "committed").then_some(key));
        others.iter().any(|peer| keeps(peer) && peer.get("/v1/status")["serving"] == true).then_some(())
    });
    has(
        &eventually("the booking is read again", || Some(read()).filter(|(status, _)| *status == 200)).1,
        json!({"value": "load L1"}),
    );
    let last = writer.book("dock/ORD-17/2027-01-04/0900", "load L2");
    has(&last, json!({"outcome": "committed"}));
    let listed = reader.get(&format!("/v1/folders/dock/meanwhile/?min_height={}", last["height"]));
    let listed =
        Vec::from_iter(listed["rows"].as_array().unwrap().iter().map(|row| row["key"].as_str().unwrap()));
    assert!(
        !confirmed.is_empty() && confirmed.iter().all(|key| listed.contains(&key.as_str())),
        "{listed:?}"
    );
}

#[test]
fn silent_keepers_do_not_hide_the_honest_one_that_is_ranked_last() {
    let mut federation = Federation::start("--peers 20 --voters 4 --shards 1");
    let booked = federation.peers[0].book(SLOT, "L1");
    federation.stop(Signal::TERM);
    let honest = &federation.peers[7];
    let _running = Vec::from_iter(federation.peers.iter().map(|peer| {
        let mut peer = peer.clone();
        peer.command.extend((peer.name != honest.name).then(|| "--lie=silent-keeper".into()));
        peer.restart()
    }));
    federation.peers.iter().for_each(Peer::wait_until_serving);
    let read = || {
        federation.peers[0].ask(&format!("GET /v1/keys/{SLOT}?min_height={}", booked["height"]), &[], "").1
    };
    // So many callers use up the budget for retries.
    std::thread::scope(|scope| {
        for _ in 0..10 {
            scope.spawn(|| assert!((0..2).any(|_| read()["value"] == "L1")));
        }
    });
}

#[test]
fn a_keeper_writes_no_snapshot_that_the_archive_has_no_room_for() {
    let mut federation = Federation::start("--shards 1 --epoch-blocks 30 --keys 100000");
    federation.stop(Signal::TERM);
    let archive = |peer: &Peer| {
        let files = fs::read_dir(&peer.data).unwrap().flatten();
        files.filter(|file| file.file_name().to_string_lossy().starts_with("archive-"))
    };
    for peer in &federation.peers {
        let home = home::Home::at(federation.path(&peer.name));
        let settings = home::Settings { archive_megabytes: 2, ..home.settings().unwrap() };
        home.set_up(&settings, &home.secrets().unwrap()).unwrap();
        archive(peer).for_each(|file| fs::remove_file(file.path()).unwrap());
    }
    federation.resume();
    eventually("a keeper has given up its snapshot", || {
        federation.peers[0].put(json!({"dock/tick": "1"}));
        for peer in &federation.peers {
            let bytes: u64 = archive(peer).flat_map(|file| file.metadata()).map(|file| file.len()).sum();
            assert!(bytes < 3_000_000, "{} has {bytes} bytes", peer.name);
        }
        let log = |peer: &Peer| fs::read_to_string(peer.data.with_file_name("peer.log")).unwrap();
        federation.peers.iter().map(log).find(|log| log.contains("could not be made (it would pass"))
    });
}

/// Their heartbeats are good for 7,000 blocks, and no keeper is drawn before block 16,384.
#[test]
fn a_shard_whose_keepers_die_is_served_again_long_before_their_heartbeats_lapse() {
    let federation = Federation::start("--peers 12 --keepers 2 --shards 1 --epoch-blocks 1000");
    let keeps = |peer: &&Peer| peer.get("/v1/status")["shards"] == json!([0]);
    let (keepers, others): (Vec<_>, Vec<_>) = federation.peers.iter().partition(keeps);
    let booked = others[1].book(SLOT, "load L1");
    has(&others[0].read(SLOT, &booked), json!({"value": "load L1"}));

    assert_eq!(keepers.len(), 2);
    keepers.iter().for_each(|keeper| keeper.kill());
    let read =
        || Some(others[0].ask(&format!("GET /v1/keys/{SLOT}"), &[], "")).filter(|(status, _)| *status == 200);
    // A put reads nothing, and hurries the log.
    let (_, row) = eventually("the booking is read again", || {
        (0..20).for_each(|_| _ = others[1].put(json!({"dock/clock": "tock"})));
        read()
    });
    has(&row, json!({"value": "load L1"}));
    assert!(others[0].height() < 1000);
}
