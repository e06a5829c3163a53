//! Recoveries that give up blocks, since three peers of five are gone and a fourth had missed those blocks.

use std::fs;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Federation, Peer, Running, SLOT, eventually, has};

/// p3 is down during `work`, and p4 alone has too few pieces of its blocks. Only those two give salvages.
fn stopped_after<T>(work: impl FnOnce(&Federation) -> T) -> (Federation, T) {
    let mut federation = Federation::start("--peers 5 --shards 1 --epoch-blocks 1000");
    federation.out("facility put F --time-zone UTC --doors 1,2 --hours mon=06:00-18:00 --broker b4");
    federation.peers[3].kill();
    let done = work(&federation);
    federation.stop(Signal::TERM);
    (federation, done)
}

/// Has p4's disk take all that has been written, so that the recovery loses blocks and no row.
fn flush(federation: &Federation) {
    let (peer, last) = (&federation.peers[4], "the last value to be written");
    peer.put(json!({"@b4/last": last}));
    let has_it =
        || fs::read(peer.data.join("rows")).unwrap().windows(last.len()).any(|some| some == last.as_bytes());
    eventually("the value is in the file", || has_it().then_some(()));
    let height = peer.height();
    eventually("that write has had time to end", || (peer.height() > height + 3).then_some(()));
}

fn recover(federation: &Federation, losses: &str) -> Vec<Running> {
    let salvages = ["p3", "p4"].map(|dir| {
        let said = federation.out(&format!("recover salvage --dir {dir}"));
        said.split_whitespace().find(|word| word.ends_with(".salvage")).unwrap().to_owned()
    });
    let flags =
        format!("--drop-peer p0,p1,p2 --accept-loss unseen,unproved,notarized,{losses} --dir p4 --out new");
    federation
        .run(&format!("recover draft {} {flags}", salvages.join(" ")))
        .says(0, "too few pieces here to be handed on");
    (0..5).for_each(|broker| _ = federation.out(&format!("sign new --broker b{broker}")));
    accept_and_start(federation, &federation.peers[3..])
}

fn accept_and_start(federation: &Federation, peers: &[Peer]) -> Vec<Running> {
    let start = |peer: &Peer| {
        federation.out(&format!("accept new --blocks new.blocks --dir {}", peer.name));
        let running = peer.restart();
        eventually("it is up", || peer.is_up().then_some(()));
        running
    };
    peers.iter().map(start).collect()
}

fn book(peer: &Peer, load: &str) -> Value {
    let wish = json!({"facility": "F", "start": "2100-01-04T08:00:00Z", "minutes": 30, "load": load});
    peer.ask("POST /v1/appointments", &[("idempotency-key", load)], &wish.to_string()).1
}

#[test]
fn dropped_peers_that_come_back_hand_over_the_lost_blocks_and_with_them_a_lost_shard() {
    let (federation, booked) = stopped_after(|federation| federation.peers[4].book(SLOT, "load L1"));
    fs::remove_file(federation.path("p4/data/rows")).unwrap();
    let _survivors = recover(&federation, "blocks,shards");
    let survivor = &federation.peers[4];
    let dropped = accept_and_start(&federation, &federation.peers[..3]);
    let read = || survivor.ask(&format!("GET /v1/keys/{SLOT}?min_height={}", booked["height"]), &[], "").1;
    eventually("the booking is back", || (read()["value"] == "load L1").then_some(()));

    // The archivists keep the pieces, though they count that epoch as whole without them.
    drop(dropped);
    let height = survivor.height();
    while survivor.height() < height + 100 {
        survivor.put(json!({"@b4/busy": "work"}));
    }
    federation.run(&format!("history {SLOT} --dir p4")).says(0, "load L1");
}

#[test]
fn a_keyed_repeat_of_a_standing_booking_is_answered_though_its_block_is_lost() {
    let (federation, booked) =
        stopped_after(|federation| (book(&federation.peers[4], "L1"), flush(federation)).0);
    has(&booked, json!({"result": "booked"}));
    let _survivors = recover(&federation, "blocks");
    federation.peers[3..].iter().for_each(Peer::wait_until_serving);
    let repeat = book(&federation.peers[4], "L1");
    has(&repeat, json!({"result": "booked", "repeat": true, "appointment": booked["appointment"]}));
}

/// Returns the error of a webhook that had posted nothing when the blocks were lost, unless it gets past them.
fn error_of_a_webhook_behind_lost_blocks() -> Option<String> {
    let (federation, ()) = stopped_after(|federation| {
        // The gateway refuses every post.
        federation.out(&format!("webhook add tms {}/ --dir p4", federation.peers[4].http));
        let booked = book(&federation.peers[4], "L1");
        // Keepers no longer reach back to the webhook's place.
        while federation.peers[4].height() < booked["height"].as_u64().unwrap() + 70 {
            federation.peers[4].put(json!({"@b4/busy": "work"}));
        }
        flush(federation);
    });
    let _survivors = recover(&federation, "blocks");
    let survivor = &federation.peers[4];
    eventually("the webhook has found the booking, or has given up", || {
        std::thread::sleep(Duration::from_millis(200));
        let error = survivor.get("/v1/webhooks")["webhooks"][0]["error"].as_str()?.to_owned();
        let has_posted = !error.contains("cannot read the log");
        (has_posted || error.contains("a recovery lost block")).then(|| (!has_posted).then_some(error))
    })
}

#[test]
#[should_panic(expected = "a recovery lost block")]
fn a_webhook_gets_past_the_blocks_that_a_recovery_has_lost() {
    assert_eq!(error_of_a_webhook_behind_lost_blocks(), None);
}

#[test]
#[should_panic(expected = "an older booking went with the last blocks")]
fn a_lost_block_takes_no_older_row_of_its_shard_with_it() {
    let (federation, older_rows) = stopped_after(|federation| {
        let peer = &federation.peers[4];
        peer.book(SLOT, "load L1");
        flush(federation);
        let rows = fs::read(peer.data.join("rows")).unwrap();
        peer.put(json!({"@b4/unflushed": "the last write"}));
        rows
    });
    // As a power cut leaves it.
    fs::write(federation.path("p4/data/rows"), older_rows).unwrap();
    let _survivors = recover(&federation, "blocks,shards");
    let (_, read) = federation.peers[4].ask(&format!("GET /v1/keys/{SLOT}"), &[], "");
    assert_eq!(read["value"], "load L1", "an older booking went with the last blocks");
}
