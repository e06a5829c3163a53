//! Appointments across a recovery, and across a restore from an export.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpListener;
use std::time::Duration;

use client::Client;
use proofs::{Hash, Value};
use rustix::process::Signal;
use serde_json::json;

use super::{DAY, at, plan, wish};
use crate::harness::{Federation, Ran, Running, eventually, harborline, has, run};

#[test]
fn a_webhook_hears_of_an_appointment_that_was_booked_just_before_a_recovery() {
    let mut federation = Federation::start("--peers 4 --shards 2");
    let receiver = TcpListener::bind("127.0.0.1:0").unwrap();
    receiver.set_nonblocking(true).unwrap();
    let call = || eventually("the webhook calls", || receiver.accept().ok()).0;
    let url = format!("http://{}/", receiver.local_addr().unwrap());
    let peer = federation.peers[0].clone();
    peer.post("/v1/webhooks", json!({"name": "tms", "url": url}));
    peer.expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    let book = |load, clock| peer.appoint(wish("F", clock, 30, load));
    // The receiver is too slow to answer this one before the federation stops.
    book("before", "10:00");
    drop(call());
    federation.stop(Signal::TERM);
    federation.run("dev recover --drop-peer p3").says(0, "resumes it");
    while receiver.accept().is_ok() {}
    federation.resume();
    book("after", "11:00");

    let mut taken = String::new();
    while !taken.contains("\"after\"") {
        let mut stream = call();
        stream.set_nonblocking(false).unwrap();
        stream.set_read_timeout(Some(Duration::from_millis(500))).unwrap();
        let mut request = Vec::new();
        _ = stream.read_to_end(&mut request);
        stream.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\nconnection: close\r\n\r\n").unwrap();
        taken += &String::from_utf8_lossy(&request);
    }
    assert!(taken.contains("\"before\""), "it was never told: {}", federation.run("webhook list").out);
}

/// Founds a federation of b0 and b1 on an export of `old`. The firms that have `lost` their root keys, which
/// `found` must refuse until it is told so, have new ones. The others have theirs in `b0.root` and `b1.root`.
fn restore<'a>(old: &'a Federation, lost: &[&str]) -> (impl Fn(&str) -> Ran + use<'a>, [Running; 2]) {
    old.settle();
    old.out("export snapshot");
    let command = |words: &str| {
        let mut command = harborline(words);
        command.current_dir(old.path("")).stdin(std::process::Stdio::null());
        command
    };
    let (ran, firms) = (move |words: &str| run(&mut command(words)), ["b0", "b1"]);
    for firm in firms {
        let card = ran(&format!("card {firm} --root {firm}.root --dir {firm} --name {firm}-office"));
        fs::write(old.path(&format!("{firm}.card")), card.out).unwrap();
    }
    let mut found = "found west b0.card b1.card --shards 2 --out all --import snapshot".to_owned();
    for firm in lost {
        ran(&found).says(1, "old request keys for freight can book again");
        found += &format!(" --lost-root {firm}");
    }
    ran(&found).says(0, "");
    firms.iter().for_each(|firm| ran(&format!("sign all --root {firm}.root")).says(0, "has signed"));
    let peers = firms.map(|firm| {
        ran(&format!("accept all --import snapshot --dir {firm}")).says(0, "Accepted");
        Running::start(&mut command(&format!("peer --dir {firm}")))
    });
    firms.iter().for_each(|firm| ran(&format!("status --wait 100 --dir {firm}")).says(0, "is serving"));
    (ran, peers)
}

#[test]
fn a_firm_that_is_restored_under_a_new_root_key_can_read_the_loads_that_it_books_from_then_on() {
    let old = Federation::start("--peers 2 --shards 2");
    old.peers[0].expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    old.out("keygen lost.root --name b1");
    old.out("rekey lost.root --broker b1");
    let (ran, _peers) = restore(&old, &["b0", "b1"]);
    let booked = ran(&format!("appointment book F {} --minutes 30 --load L1 --dir b1 --json", at("08:00")));
    has(&booked.json(0)["appointment"], json!({"load": "L1"}));
    let seen_by = |firm| {
        let holding =
            || ran(&format!("facility day F {DAY} --dir {firm} --json")).json(0)["holdings"].get(0).cloned();
        eventually("it is shown", holding)["load"].clone()
    };
    assert_eq!(["b0", "b1"].map(seen_by), [json!("L1"), json!("L1")], "as the owner and the holder read it");
}

#[test]
fn a_request_key_books_once_though_its_firm_is_restored_and_takes_a_new_root_key() {
    let old = Federation::start("--peers 2 --shards 2");
    old.peers[0].expect(200, "PUT /v1/facilities/F", plan(&["A", "B"]));
    old.settle();
    let book = format!("appointment book F {} --minutes 30 --load L1 --request-key L1 --json", at("08:00"));
    let first = old.run(&format!("{book} --broker b1")).json(0);
    old.out("keygen b1.root --name b1");
    old.out("rekey b1.root --broker b1");
    let (ran, _peers) = restore(&old, &["b0"]);
    let repeat = || ran(&format!("{book} --dir b1")).json(0)["appointment"].clone();
    assert_eq!(repeat(), first["appointment"], "it was booked again");
    ran("keygen new.root --name b1").says(0, "");
    ran("rekey new.root --root b1.root --dir b1").says(0, "the keys are replaced");
    assert_eq!(repeat(), first["appointment"], "it was booked again");
}

#[test]
fn a_restore_under_a_new_root_key_that_would_let_a_request_key_book_again_is_refused() {
    let old = Federation::start("--peers 2 --shards 2");
    old.peers[1].expect(200, "PUT /v1/facilities/F", plan(&["A", "B"]));
    old.out(&format!(
        "appointment book F {} --minutes 30 --load L1 --request-key L1 --broker b1",
        at("08:00")
    ));
    // The firm that has nothing that rests on its sealing key needs no flag.
    drop(restore(&old, &["b1"]));
}

fn keyed_booking(request_key: &str, clock: &str) -> String {
    format!("appointment book F {} --minutes 30 --load L1 --request-key {request_key} --json", at(clock))
}

/// With b1's program's key, writes `value` over the marker of freight's `request_key`.
fn tamper(federation: &Federation, request_key: &str, value: Option<Value>) {
    let name = Hash::of("sealed digest", &(federation.peers[1].secret("sealing"), request_key));
    let writes = [(client::marker_key("b1", &name.to_string()).unwrap(), value)];
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::connect(federation.client_config()).unwrap();
        federation.program(&client, 1).await.0.request().put(&writes).await.unwrap();
    });
}

#[test]
fn a_request_key_whose_marker_a_thief_changed_is_neither_booked_again_nor_disowned_after_a_restore() {
    let old = Federation::start("--peers 2 --shards 2");
    old.peers[0].expect(200, "PUT /v1/facilities/F", plan(&["A", "B"]));
    let rubbish = || Some("rubbish".parse().unwrap());
    let changes =
        [("a", "08:00", None), ("b", "09:00", rubbish()), ("c", "10:00", None), ("d", "11:00", rubbish())];
    for (nth, (key, clock, value)) in changes.iter().enumerate() {
        old.out(&format!("{} --broker b1", keyed_booking(key, clock)));
        tamper(&old, key, value.clone());
        // The first two are folded into their shards' trees.
        (0..if nth == 1 { 100 } else { 0 })
            .for_each(|_| _ = old.peers[0].put(json!({"@b0/clock/tick": "tock"})));
    }
    old.out("keygen b1.root --name b1");
    old.out("rekey b1.root --broker b1");
    let (ran, _peers) = restore(&old, &["b0"]);
    let codes = changes.map(|(key, clock, _)| ran(&format!("{} --dir b1", keyed_booking(key, clock))).code);
    assert_eq!(codes, [Some(4); 4], "an export has only the newest value, so each is unknown");
}

#[test]
fn a_request_key_gives_its_first_result_after_a_recovery_has_dropped_the_peer_that_saved_it() {
    let mut federation = Federation::start("--peers 5 --brokers 4 --shards 2");
    federation.peers[1].expect(200, "PUT /v1/facilities/F", plan(&["A", "B"]));
    let book = |federation: &Federation, key, clock, peer| {
        let booked = federation.run(&format!("{} --dir {peer}", keyed_booking(key, clock))).json(0);
        [booked["appointment"].clone(), booked["height"].clone()]
    };
    let early = book(&federation, "early", "08:00", "p4");
    (0..100).for_each(|_| _ = federation.peers[0].put(json!({"@b0/clock/tick": "tock"})));
    let last = book(&federation, "last", "09:00", "p4");
    federation.stop(Signal::TERM);
    federation.run("dev recover --drop-peer p4").says(0, "resumes it");
    federation.resume();
    assert_eq!(book(&federation, "last", "09:00", "p0"), last);
    assert_eq!(book(&federation, "early", "08:00", "p0"), early);
}
