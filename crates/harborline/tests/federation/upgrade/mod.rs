//! What earlier releases stored is all there under this one, before the switch and after it.

pub mod fixture;
mod freight;
#[cfg(debug_assertions)]
mod rolling;
mod version_2;

use std::io::{BufRead, BufReader, Read, Write};
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use hmac::{Hmac, KeyInit, Mac};
use rustix::process::Signal;
use serde_json::{Value, json};

use self::fixture::{Released, Version1};
use crate::harness::{Federation, Peer, eventually, has};

const DAY: &str = "2100-01-04";

/// These fields of each object in `list`, in order of their text.
fn rows(list: &Value, fields: &[&str]) -> Value {
    let row = |object: &Value| Value::from_iter(fields.iter().map(|field| object[field].clone()));
    let mut rows = Vec::from_iter(list.as_array().unwrap().iter().map(row));
    rows.sort_by_key(Value::to_string);
    rows.into()
}

fn check_keys(old: &Version1) {
    let peer = &old.federation.peers[2];
    for (key, request, value, writer) in [
        ("@b0/note", "note-2", "after the recovery", "b0"),
        ("dock/ORD-17/2100-01-04/0800", "slot", "slot", "b2"),
        ("@b3/last", "last", "confirmed just before the kill", "b3"),
    ] {
        let wanted = json!({"value": value, "writer": writer, "written_at": old.answer(request)["height"]});
        has(&peer.get(&format!("/v1/keys/{key}")), wanted);
    }
    let last = old.answer("last");
    has(&peer.get(&format!("/v1/blocks/{}", last["height"])), json!({"root": last["root"]}));
    let history = old.federation.run("history @b0/note");
    ["before the recovery", "after the recovery"].iter().for_each(|value| history.says(0, value));
}

/// Loads were sealed both before `b1`'s rekey and after it.
fn check_freight(old: &Version1) {
    let peers = &old.federation.peers;
    for (key, peer, state) in [
        ("before-recovery", 1, "booked"),
        ("after-rekey", 1, "booked"),
        ("rival", 2, "booked"),
        ("move", 1, "booked"),
        ("cancelled", 1, "cancelled"),
    ] {
        let was = &old.answer(key)["appointment"];
        let found = peers[peer].get(&format!("/v1/appointments/{}", was["id"].as_str().unwrap()));
        for field in ["facility", "door", "start", "minutes", "load", "details"] {
            has(&found, json!({field: was[field], "state": state}));
        }
    }
    let day = peers[0].get(&format!("/v1/facilities/ORD-17/day?day={DAY}"));
    let held = json!([
        ["after-rekey", "b1", "2", 60],
        ["before-recovery", "b1", "1", 90],
        ["moved", "b1", "1", 60],
        ["rival", "b2", "1", 30],
        ["undelivered", "b1", "2", 30],
    ]);
    assert_eq!(rows(&day["holdings"], &["load", "holder", "door", "minutes"]), held, "{day}");
    let run = peers[0].get(&format!("/v1/trailers/T7/{DAY}"));
    let sold = json!([["pallets-kept", "b1", 4], ["pallets-rival", "b2", 10]]);
    assert_eq!(rows(&run["bookings"], &["load", "holder", "pallets"]), sold);
    has(&run, json!({"owner": "b0", "pallets": 26, "free": 12}));
}

fn check_request_keys(old: &Version1, keys: &[&str]) {
    for key in keys {
        let ((status, again), first) = (old.repeat(key), old.answer(key));
        assert_eq!(status, 200, "{key}: {again}");
        has(&again, json!({"repeat": true, "result": first["result"]}));
        assert!(first["height"].is_null() || again["height"] == first["height"], "{key}: {again}");
        assert!(
            ["appointment", "space"].iter().all(|it| again[it]["id"] == first[it]["id"]),
            "{key}: {again}"
        );
    }
}

fn check_tokens(old: &Version1) {
    for (name, wanted) in [("read", [200, 403]), ("book", [200, 200]), ("revoked", [401, 401])] {
        let token = old.made["tokens"][name].as_str().unwrap().into();
        let holder = Peer { token, ..old.federation.peers[1].clone() };
        let ask = |request| holder.ask(request, &[], r#"{"writes": {"@b1/by-token": "yes"}}"#).0;
        assert_eq!(["GET /v1/keys/@b0/note", "POST /v1/transactions"].map(ask), wanted, "{name}");
    }
}

fn check_files(federation: &Federation) {
    for (file, words) in [
        ("before-recovery.receipt --genesis first.genesis", r#"So b1 held door "1" at "ORD-17""#),
        ("after-rekey.receipt --genesis genesis", r#"So b1 held door "2" at "ORD-17""#),
        ("note.receipt --genesis genesis", "after the recovery"),
        ("rows.snapshot --genesis genesis", "has all"),
    ] {
        federation.run(&format!("verify {file}")).says(0, words);
    }
}

/// The receiver had taken every change but the last.
fn check_webhook<const PROTOCOL: u16>(old: &Released<PROTOCOL>) {
    old.receiver.set_nonblocking(true).unwrap();
    let secret = old.made["webhook_secret"].as_str().unwrap().trim_start_matches("whsec_");
    let (secret, mut calls) = (BASE64_STANDARD.decode(secret).unwrap(), 0);
    eventually("the webhook has delivered its last change", || {
        if let Ok((mut stream, _)) = old.receiver.accept() {
            stream.set_nonblocking(false).unwrap();
            stream.set_read_timeout(Some(Duration::from_secs(1))).unwrap();
            let mut call = String::new();
            _ = stream.read_to_string(&mut call);
            _ = stream.write_all(b"HTTP/1.1 204 No Content\r\nconnection: close\r\n\r\n");
            let (head, body) = call.split_once("\r\n\r\n").unwrap();
            let header = |name| head.lines().find_map(|line| line.strip_prefix(name)).unwrap();
            let signed = [header("webhook-id: "), header("webhook-timestamp: "), body].join(".");
            let signature = BASE64_STANDARD.decode(header("webhook-signature: v1,")).unwrap();
            let mac = Hmac::<sha2::Sha256>::new_from_slice(&secret).unwrap();
            mac.chain_update(signed).verify_slice(&signature).unwrap();
            let change: Value = serde_json::from_str(body).unwrap();
            has(&change["data"]["appointment"], json!({"load": "undelivered"}));
            calls += 1;
        }
        let through =
            old.federation.peers[1].get("/v1/webhooks")["webhooks"][0]["delivered_through"].as_u64();
        (through >= old.answer("undelivered")["height"].as_u64()).then_some(())
    });
    assert!(calls > 0, "the webhook skipped a change");
}

fn check_all(old: &Version1) {
    check_keys(old);
    check_freight(old);
    check_request_keys(old, &["note-1", "note-2", "slot", "last"]);
    check_tokens(old);
    check_files(&old.federation);
    old.federation.run("audit").says(0, "running them again gave the same outcomes");
}

#[test]
fn a_federation_of_the_last_release_opens_and_switches_with_all_that_it_stored() {
    let mut old = Version1::open();
    check_webhook(&old);
    check_all(&old);
    let federation = &old.federation;
    federation
        .run("status")
        .says(0, "protocol version 1. To move to version 4, run `harborline upgrade ready`");

    // Three of four are too few, however long they wait.
    for peer in &federation.peers[..3] {
        federation.run(&format!("upgrade ready --dir {}", peer.name)).says(0, "The peer is ready");
        eventually("the log has that", || (peer.get("/v1/status")["ready_for_protocol"] == 2).then_some(()));
    }
    let (last, three_epochs_on) = (&federation.peers[3], federation.peers[3].height() + 36);
    while last.put(json!({"@b3/across": "under version 1"}))["height"].as_u64() < Some(three_epochs_on) {}
    has(&last.get("/v1/status"), json!({"protocol": 1, "ready_for_protocol": 1}));
    for command in ["status", "peers --all"] {
        let ran = federation.run(command);
        ["75% of the present stake is ready", "Not ready: b3."].iter().for_each(|words| ran.says(0, words));
    }
    for command in
        ["resolution propose --declare gate", "invite --laptops 2", "leave b1", "voter p1 --standby"]
    {
        federation.run(&format!("{command} --root b1.root --dir p1")).says(1, "finish the upgrade");
    }
    federation.run("resolution propose force --force-switch").says(1, "pass `--stake BROKER=0`");

    federation.switch();
    federation.run("status").says(0, "The log runs protocol version 4.");
    last.put(json!({"@b3/across": "under version 4"}));
    let freight = ["before-recovery", "after-rekey", "move", "cancel", "pallets-kept", "release"];
    check_request_keys(&old, &freight);
    has(&old.repeat("refused").1, json!({"result": "taken", "holders": ["b1"]}));
    check_all(&old);
    let history = federation.run("history @b3/across");
    ["under version 1", "under version 4"].iter().for_each(|value| history.says(0, value));
    federation.run("receipt @b3/across across.receipt").says(0, "Saved");
    federation.run("verify across.receipt --genesis genesis --trust-witnesses").says(0, "under version 4");
    federation.run("invite --root b1.root --dir p1").says(0, "");

    old.federation.stop(Signal::TERM);
    old.federation.run("dev recover").says(0, "4 peers are now in federation");
    old.federation.resume();
    has(&old.federation.peers[0].get("/v1/status"), json!({"protocol": 4}));
    check_freight(&old);
}

#[test]
fn a_feed_tells_of_what_each_version_booked_after_three_switches() {
    let old = Version1::open();
    let (federation, peer) = (&old.federation, &old.federation.peers[1]);
    let wish = |load: &str, hour: u8| json!({"facility": "ORD-17", "start": format!("{DAY}T{hour}:00:00-06:00"), "minutes": 30, "load": load});
    let book =
        |load, hour| has(&peer.post("/v1/appointments", wish(load, hour)), json!({"result": "booked"}));
    // This is the consent that an earlier release leaves, which reaches no further than its own version.
    let switch_to = |version: u8| {
        for peer in &federation.peers {
            std::fs::write(federation.path(&format!("{}/ready-for-protocol-{version}", peer.name)), "")
                .unwrap();
        }
        eventually("the log switches", || (peer.get("/v1/status")["protocol"] == version).then_some(()));
    };
    switch_to(2);
    peer.refuses(409, "POST /v1/appointments", wish("second", 16), "harborline upgrade ready");
    has(&peer.get("/v1/status"), json!({"protocol": 2, "ready_for_protocol": 2}));
    switch_to(3);
    book("third", 16);
    has(&peer.get("/v1/status"), json!({"protocol": 3, "ready_for_protocol": 3}));
    federation.switch();
    book("fourth", 17);

    let from = old.answer("undelivered")["height"].as_u64().unwrap() - 1;
    let stream = peer.send(&format!("GET /v1/appointment-changes?from={from}"), &[], "");
    let lines = BufReader::new(stream.into_body().into_reader()).lines().map(Result::unwrap);
    let steps = lines.filter_map(|line| serde_json::from_str::<Value>(line.strip_prefix("data:")?).ok());
    let changes = steps.flat_map(|step| step["changes"].as_array().cloned().unwrap_or_default());
    let loads = changes.map(|change| change["appointment"]["load"].clone());
    assert_eq!(Vec::from_iter(loads.take_while(|load| load != "fourth")), ["undelivered", "third"]);
}

#[test]
fn a_log_of_version_3_books_freight_before_its_switch_and_keeps_it_through_that_and_a_recovery() {
    let mut federation = Federation::start("--protocol 3 --peers 2 --shards 2 --epoch-blocks 8");
    let peer = federation.peers[1].clone();
    federation.out("facility put F --time-zone UTC --doors A --hours mon-sun=06:00-18:00");
    let book = |load: &str| {
        let wish = json!({"facility": "F", "start": format!("{DAY}T08:00:00Z"), "minutes": 30, "load": load});
        peer.ask("POST /v1/appointments", &[("idempotency-key", load)], &wish.to_string()).1
    };
    let first = book("L1");
    has(&first, json!({"result": "booked"}));
    federation.run("status").says(0, "protocol version 3. To move to version 4");
    assert!(!federation.run("doctor --dir p1").out.contains("refuses to write"));
    let check = |rival| {
        has(&peer.get("/v1/status"), json!({"protocol": 4}));
        let again = book("L1");
        has(&again, json!({"repeat": true, "height": first["height"]}));
        assert_eq!(again["appointment"]["id"], first["appointment"]["id"]);
        has(&book(rival), json!({"result": "taken"}));
    };
    federation.switch();
    check("L2");
    federation.run("audit").says(0, "running them again gave the same outcomes");
    federation.stop(Signal::TERM);
    federation.run("dev recover").says(0, "2 peers are now in federation");
    federation.resume();
    check("L3");
}

#[test]
fn a_recovery_under_version_1_stays_on_it_and_can_switch_later() {
    let mut old = Version1::open();
    old.federation.stop(Signal::TERM);
    old.federation.run("dev recover").says(0, "4 peers are now in federation");
    assert!(std::fs::read(old.federation.path("genesis")).unwrap().starts_with(b"harborline\0\x09"));
    old.federation.resume();
    has(&old.federation.peers[0].get("/v1/status"), json!({"protocol": 1}));
    old.federation.switch();
    check_freight(&old);
}

#[test]
fn a_new_federation_starts_on_the_newest_version_and_only_a_peers_folder_can_be_made_ready() {
    let federation = Federation::start("--peers 1");
    has(&federation.peers[0].get("/v1/status"), json!({"protocol": 4, "ready_for_protocol": 4}));
    federation.run("upgrade ready --dir p0/data").says(1, "holds no peer and no federation");
    federation.run("upgrade ready --dir nowhere").says(1, "holds no peer and no federation");
}

#[test]
fn peers_stop_voting_and_clients_refuse_once_a_certified_roster_names_an_unknown_version() {
    let mut federation = Federation::start("--peers 2 --shards 2 --epoch-blocks 8");
    let genesis = proofs::Genesis::from_file(&std::fs::read(federation.path("genesis")).unwrap()).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = client::Client::connect(client::Config::new(genesis.into())).unwrap();
        for peer in &federation.peers {
            let ready = proofs::registry::Action::Ready(proofs::Protocol::NEWEST.next());
            client.broker(proofs::SecretKey::from_seed(peer.secret("identity"))).act(ready).await.unwrap();
        }
    });
    let (words, peer) = ("Install a newer release", federation.peers[0].clone());
    for _ in 0..2 {
        let status = || peer.is_up().then(|| peer.get("/v1/status"));
        let status = eventually("the peer says why", || status().filter(|it| it["trouble"].is_string()));
        let first = status["height"].as_u64().unwrap() + 1;
        assert!(
            status["trouble"].to_string().contains(&format!("version 5 from height {first}")),
            "{status}"
        );
        for command in ["get dock/a", "put dock/a 1", "export snapshot"] {
            federation.run(command).says(1, words);
        }
        has(&peer.get("/v1/status"), json!({"height": first - 1, "serving": false}));
        federation.stop(Signal::TERM);
        federation.begin_again();
    }
}
