//! What brokers are promised, as each of them sees it through its own peer.

use std::process::Command;
use std::thread;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{DAY, Federation, Peer, Running, SLOT, eventually, harborline, has, run, signal};

#[test]
fn bookings_pass_the_check_over_three_epochs() {
    let federation = Federation::start("--peers 5 --brokers 20 --epoch-blocks 12 --fold-period 8");
    let epoch = || federation.peers[0].get("/v1/status")["epoch"].as_u64().unwrap();
    let (first, mut runs) = (epoch(), Vec::new());
    while epoch() <= first + 3 {
        runs.push(runs.len().to_string());
        let seed = runs.len();
        federation
            .bench(&runs[seed - 1], &format!("bookings --rate 40 --seconds 12 --brokers 20 --seed {seed}"));
    }
    let verdict = federation.check(&runs.iter().map(String::as_str).collect::<Vec<_>>());
    assert!(verdict["results"]["booked"].as_u64().unwrap() > 200, "{verdict}");
}

#[test]
fn a_race_for_a_slot_has_one_winner_whom_every_loser_is_told_of() {
    let federation = Federation::start("");
    let answers: Vec<Value> = thread::scope(|scope| {
        let racers = federation.peers.iter().cycle().take(12).enumerate();
        let racers = racers.map(|(nth, peer)| scope.spawn(move || peer.book(SLOT, &format!("load {nth}"))));
        racers.collect::<Vec<_>>().into_iter().map(|racer| racer.join().unwrap()).collect()
    });
    let winners: Vec<_> = (0..12).filter(|nth| answers[*nth]["result"] == "booked").collect();
    let [winner] = winners[..] else { panic!("{answers:?}") };
    let holder = json!({"value": format!("load {winner}"), "writer": federation.peers[winner % 4].broker});
    for loser in answers.iter().filter(|answer| **answer != answers[winner]) {
        has(loser, json!({"result": "taken"}));
        has(&loser["holders"][0], holder.clone());
    }
    federation.peers.iter().for_each(|peer| has(&peer.read(SLOT, &answers[winner]), holder.clone()));
}

#[test]
fn write_skew_is_refused() {
    let federation = Federation::start("");
    let [ann, bob, ..] = &federation.peers[..] else { panic!() };
    // Each may go home only while the other is on duty.
    let keys = ["@b0/on-duty/today", "@b1/on-duty/today"];
    ann.put(json!({keys[0]: "yes"}));
    let read_at = &bob.put(json!({keys[1]: "yes"}))["height"];

    let first = ann.transact(read_at, &keys, json!({keys[0]: null}));
    has(&first, json!({"outcome": "committed"}));
    let second = bob.transact(read_at, &keys, json!({keys[1]: null}));
    has(&second, json!({"outcome": "conflict"}));
    let why = second["message"].as_str().unwrap();
    assert!(why.contains(keys[0]) && why.contains(&first["height"].to_string()), "{why}");
    federation.run(&format!("outcome {}", second["ticket"].as_str().unwrap())).says(3, "never will be");
    has(&ann.read(keys[1], &second), json!({"value": "yes"}));
}

#[test]
fn a_phantom_in_a_listed_folder_is_refused() {
    let federation = Federation::start("");
    let [ann, bob, ..] = &federation.peers[..] else { panic!() };
    let empty = ann.get(&format!("/v1/folders/{DAY}"));
    has(&empty, json!({"rows": []}));
    bob.put(json!({"dock/ORD-17/2027-01-05/0800": "another day"}));
    has(
        &ann.transact(&empty["height"], &[DAY], json!({"@b0/counts/a": "0"})),
        json!({"outcome": "committed"}),
    );
    bob.put(json!({SLOT: "a phantom"}));
    has(
        &ann.transact(&empty["height"], &[DAY], json!({"@b0/counts/b": "0"})),
        json!({"outcome": "conflict"}),
    );
}

#[test]
fn a_write_to_another_brokers_key_denies_the_whole_transaction() {
    let federation = Federation::start("");
    let ann = &federation.peers[0];
    for forbidden in ["@b1/loads/L1", "nowhere/L1"] {
        let writes = json!({SLOT: "mine", "@b0/loads/L1": "mine", forbidden: "mine too"});
        let denied = ann.transact(&ann.height().into(), &[], writes);
        has(&denied, json!({"outcome": "denied"}));
        assert!(denied["message"].as_str().unwrap().contains(forbidden), "{denied}");
        for key in [SLOT, "@b0/loads/L1", forbidden] {
            has(&ann.read(key, &denied), json!({"value": null, "writer": null}));
        }
    }
}

#[test]
fn a_held_key_is_its_holders_until_it_is_released() {
    let federation = Federation::start("");
    let ([ann, bob, ..], key) = (&federation.peers[..], "held/ORD-17/2027-01-04/0800") else { panic!() };
    let booked = ann.book(key, "load L1");
    has(&booked, json!({"result": "booked"}));
    for write in [json!("load L2"), Value::Null] {
        let denied = bob.transact(&booked["height"], &[key], json!({key: write}));
        has(&denied, json!({"outcome": "denied"}));
        has(&bob.read(key, &denied), json!({"value": "load L1", "writer": "b0"}));
    }
    let released = ann.post("/v1/releases", json!({"keys": [key], "value": "load L1"}));
    has(&bob.read(key, &released), json!({"value": null}));
    has(&bob.book(key, "load L2"), json!({"result": "booked"}));
}

#[test]
fn a_transaction_that_read_too_long_ago_is_refused_cleanly() {
    let federation = Federation::start("");
    let ann = &federation.peers[0];
    let old = ann.height();
    while ann.put(json!({"@b0/clock/tick": "tock"}))["height"].as_u64().unwrap() <= old + 65 {}
    let late = ann.transact(&old.into(), &[SLOT], json!({SLOT: "late"}));
    has(&late, json!({"outcome": "too_old", "result": "failed"}));
    has(&ann.read(SLOT, &late), json!({"value": null}));
}

#[test]
fn every_receipt_holds_after_all_peers_stop_and_after_all_are_killed() {
    let mut federation = Federation::start("--epoch-blocks 16 --fold-period 8");
    federation.bench("before", "bookings --rate 40 --seconds 5 --seed 1");
    let mut receipts = Vec::new();
    for (key, is_orderly) in [("dock/D/day/stopped", true), ("dock/D/day/killed", false)] {
        receipts.push((key, federation.peers[0].book(key, "load L1")));
        if !is_orderly {
            federation.peers.iter().for_each(|peer| crate::harness::signal(peer.pid, Signal::KILL));
        }
        assert!(federation.stop(Signal::TERM).success());
        federation.resume();

        for (peer, (key, receipt)) in
            federation.peers.iter().flat_map(|peer| receipts.iter().map(move |each| (peer, each)))
        {
            let Value::String(ticket) = &receipt["ticket"] else { panic!("{receipt}") };
            let (height, root) = (&receipt["height"], &receipt["root"]);
            has(&peer.read(key, receipt), json!({"value": "load L1", "written_at": height}));
            has(&peer.get(&format!("/v1/blocks/{height}")), json!({"root": root}));
            has(&peer.get(&format!("/v1/outcomes/{ticket}")), json!({"outcome": "committed", "root": root}));
        }
    }
    federation.bench("after", "bookings --rate 40 --seconds 2 --seed 2");
    federation.bench("read-back", "read-back --rate 500 --history before.history");
    federation.check(&["before", "after", "read-back"]);
}

#[test]
fn without_a_quorum_a_booking_is_undecided_until_the_log_moves_again() {
    let federation = Federation::start("");
    let [ann, _, cat, dan] = &federation.peers[..] else { panic!() };
    ann.kill();
    let settings = federation.path("p0/settings.toml");
    let hasty =
        std::fs::read_to_string(&settings).unwrap().replace("patience_seconds = 30", "patience_seconds = 3");
    std::fs::write(settings, hasty).unwrap();
    let _ann = ann.restart();
    ann.wait_until_serving();

    let read_at = ann.height();
    [cat, dan].iter().for_each(|peer| peer.kill());
    let stuck = eventually("the log is stuck", || {
        let status = federation.run("status --json").json(0);
        (status["stuck"]["waiting_for"] == json!(["p2", "p3"])).then_some(status)
    });
    federation.run("status").says(0, stuck["stuck"]["why"].as_str().unwrap());
    let undecided = ann.transact(&read_at.into(), &[SLOT], json!({SLOT: "load L1"}));
    has(&undecided, json!({"outcome": "unknown", "result": "unknown", "height": null}));
    let look_up = format!("outcome --json {}", undecided["ticket"].as_str().unwrap());
    has(&federation.run(&look_up).json(4), json!({"outcome": "unknown"}));

    let _back = [cat, dan].map(|peer| peer.restart());
    let settled = eventually("it is settled", || {
        let ran = federation.run(&look_up);
        ran.code.filter(|code| *code != 4).map(|code| ran.json(code))
    });
    let value = if settled["outcome"] == "committed" { json!("load L1") } else { Value::Null };
    let read_at = if settled["height"].is_null() { ann.get("/v1/status") } else { settled };
    has(&federation.peers[1].read(SLOT, &read_at), json!({"value": value}));
}

#[test]
fn peers_whose_data_was_restored_book_no_slot_twice_and_every_status_says_what_to_do() {
    let federation = Federation::start("");
    let [ann, bob, cat, dan] = &federation.peers[..] else { panic!() };
    dan.kill();
    let backup = |peer: &Peer| peer.data.with_file_name("backup");
    for peer in [bob, cat] {
        signal(peer.pid, Signal::STOP);
        run(Command::new("cp").arg("-a").args([&peer.data, &backup(peer)])).says(0, "");
        signal(peer.pid, Signal::CONT);
    }
    let booked = ann.book(SLOT, "L1");
    has(&booked, json!({"result": "booked"}));
    [ann, bob, cat].iter().for_each(|peer| peer.kill());
    for peer in [bob, cat] {
        std::fs::remove_dir_all(&peer.data).unwrap();
        std::fs::rename(backup(peer), &peer.data).unwrap();
    }
    let [mut restored, _cat, _dan] = [bob, cat, dan].map(|peer| peer.restart());
    let expect_to_wait = |peer: &Peer, names: Value| {
        eventually("it says whom it waits for", || {
            let stuck = &peer.is_up().then(|| peer.get("/v1/status"))?["stuck"];
            (stuck["waiting_for"] == names && stuck["abstaining"] == json!(["p1", "p2"])).then_some(())
        })
    };
    expect_to_wait(dan, json!(["p0", "p1", "p2"]));

    let _ann = ann.restart();
    [ann, bob, cat, dan].iter().for_each(|peer| expect_to_wait(peer, json!(["p1", "p2"])));
    federation.run("status").says(0, "--trust-disk");
    restored.stop(Signal::KILL);
    let _bob = Running::start(harborline("peer --trust-disk --dir").arg(federation.path("p1")));
    dan.wait_until_serving();
    has(&dan.read(SLOT, &booked), json!({"value": "L1"}));
    has(&dan.book(SLOT, "L2"), json!({"result": "taken"}));
}
