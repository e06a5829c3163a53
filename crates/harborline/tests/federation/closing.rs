//! Closing a log, and restoring a federation from its export.

use std::fs;

use proofs::{BrokerId, Generation, Genesis};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Federation, Peer, Running, SLOT, eventually, harborline, has, run};

const IMPORT: &str = "--import snapshot --exported-from genesis";

/// Books `slot` under a request key of the same name.
fn book_once(peer: &Peer, slot: &str) -> Value {
    let body = json!({"any_of": [[slot]], "value": "L1"}).to_string();
    peer.ask("POST /v1/bookings", &[("idempotency-key", slot)], &body).1
}

fn make_cards(old: &Federation, firms: &[&str]) {
    for firm in firms {
        let card = old.out(&format!("card {firm} --root {firm}.root --dir {firm} --name {firm}-office"));
        fs::write(old.path(&format!("{firm}.card")), card).unwrap();
    }
}

fn successor_of(old: &Federation, flags: &str) -> Federation {
    Federation::start(&format!("{flags} --shards 2 --import {}", old.path("snapshot").display()))
}

#[test]
fn an_export_of_an_open_log_is_imported_only_if_its_loss_is_accepted() {
    let old = Federation::start("--peers 1 --shards 2");
    old.run("export snapshot").says(0, "The log is not closed");
    has(&old.peers[0].book(SLOT, "L1"), json!({"result": "booked"}));
    // It is the export that must be of a closed log.
    make_cards(old.close(), &["b0"]);
    old.run("dev --dir trial --import snapshot").says(1, "`--accept-loss unclosed` goes ahead");
    for command in ["found west b0.card --shards 2 --out west", "accept west --dir b0"] {
        old.run(&format!("{command} {IMPORT}")).says(1, "confirmed bookings could be lost");
        old.run(&format!("{command} {IMPORT} --accept-loss unclosed")).says(0, "Accepted as lost");
        old.out("sign west --root b0.root");
    }
}

#[test]
fn a_closed_log_refuses_writes_for_good_and_its_heir_takes_the_same_request_keys() {
    let mut old = Federation::start("--peers 2 --shards 2 --epoch-blocks 8");
    let peer = old.peers[0].clone();
    has(&book_once(&peer, "dock/before"), json!({"result": "booked"}));
    old.close();
    let is_closed = |answer: &Value| {
        has(answer, json!({"result": "denied"}));
        let words = answer["message"].as_str().unwrap();
        assert!(words.contains("log is closed") && !words.contains("always"), "{answer}");
    };
    let refused = peer.book("held/slot", "L1");
    is_closed(&refused);
    is_closed(&peer.get(&format!("/v1/outcomes/{}", refused["ticket"].as_str().unwrap())));
    is_closed(&book_once(&peer, "dock/after"));
    has(&book_once(&peer, "dock/before"), json!({"result": "booked", "repeat": true}));
    old.run("put @b0/notes/a text").says(5, "log is closed");
    old.run("delete dock/before").says(5, "log is closed");
    eventually("the status says so", || old.out("status").contains("closed the log").then_some(()));
    old.out("resolution propose change --remove b1");
    for broker in ["b0", "b1"] {
        old.out(&format!("resolution sign change --broker {broker}"));
    }
    old.run("resolution submit change").says(1, "log is closed");
    old.run("audit").says(0, "gave the same outcomes");

    old.stop(Signal::TERM);
    old.out("dev recover");
    old.resume();
    is_closed(&book_once(&peer, "dock/after"));
    has(&peer.get("/v1/keys/dock/before"), json!({"value": "L1"}));
    old.run("export snapshot").says(0, "all 3 keys");

    let successor = successor_of(&old, "--peers 2");
    has(&successor.peers[0].get("/v1/status"), json!({"generation": 2, "closed_at": null}));
    has(&book_once(&successor.peers[0], "dock/before"), json!({"result": "booked", "repeat": true}));
    has(&book_once(&successor.peers[0], "dock/after"), json!({"result": "booked", "repeat": false}));
}

#[test]
fn bookings_that_race_the_closing_are_restored_exactly_if_they_were_confirmed() {
    let old = Federation::start("--peers 2 --shards 2");
    let book_until_closed = |nth: usize| {
        let book = |count| book_once(&old.peers[nth % 2], &format!("dock/race/{nth}-{count}"));
        let (count, last) = (0..500).map(book).enumerate().find(|(_, it)| it["result"] != "booked").unwrap();
        has(&last, json!({"result": "denied"}));
        count
    };
    let confirmed: usize = std::thread::scope(|scope| {
        let bookers = Vec::from_iter((0..8).map(|nth| scope.spawn(move || book_until_closed(nth))));
        old.peers[0].book(SLOT, "L1");
        old.close().out("export snapshot");
        bookers.into_iter().map(|booker| booker.join().unwrap()).sum()
    });
    let restored = successor_of(&old, "--peers 2").peers[0].get("/v1/folders/dock/race/");
    assert!(
        confirmed > 0 && restored["rows"].as_array().unwrap().len() == confirmed,
        "{confirmed}: {restored}"
    );
}

#[test]
fn a_restore_keeps_brokers_numbers_expulsions_and_the_date() {
    let old = Federation::start("--peers 5 --shards 2");
    has(&old.peers[1].book("held/slot", "L1"), json!({"result": "booked"}));
    let booked_at = old.peers[0].get("/v1/history/held/slot")["writes"][0]["time"].as_u64().unwrap();
    old.resolve("--remove b1 --close");
    old.out("export snapshot");

    // The expelled b1 has a row and needs no card, and a card does not bring it back.
    make_cards(&old, &["abel", "b1", "b2"]);
    old.out(&format!("found west abel.card b2.card --held held --shards 2 --out west {IMPORT}"));
    old.run(&format!("found west abel.card b1.card b2.card --held held --shards 2 --out copy {IMPORT}"))
        .says(0, "b1 was expelled");
    let genesis = Genesis::from_file(&fs::read(old.path("west")).unwrap()).unwrap();
    let (registry, founding) = (genesis.registry(), genesis.founding());
    let names = Vec::from_iter(registry.brokers().map(|(_, broker)| &*broker.name));
    assert_eq!(names, ["b0", "b1", "b2", "b3", "b4", "abel"]);
    assert!(registry.has_removed(BrokerId(1)) && founding.time.0 >= booked_at);
    assert_eq!(genesis.federation().generation, Generation(1));

    let forged = proofs::genesis::Founding { v2: Default::default(), ..founding.clone() };
    fs::write(old.path("forged"), Genesis::new(forged).unwrap().to_file()).unwrap();
    let named = old.name_successor("west");
    for (file, firm) in [("west", "abel"), ("copy", "b2")] {
        old.out(&format!("sign {file} --root {firm}.root {named}"));
        old.out(&format!("sign forged --root {firm}.root --without-naming"));
    }
    let _peers = ["abel", "b2"].map(|firm| {
        old.run(&format!("accept forged --dir {firm} {IMPORT} --without-naming")).says(1, "not accepted");
        old.out(&format!("accept west copy --dir {firm} {IMPORT} {named}"));
        Running::start(&mut old.command(&format!("peer --dir {firm}")))
    });
    old.out("status --wait 100 --dir abel");
    old.run("get held/slot --dir abel").says(0, "written by b1");
    old.run("put @abel/notes/a text --dir abel").says(0, "Saved");

    let trial = successor_of(&old, "--peers 3");
    assert_eq!(Vec::from_iter(trial.peers.iter().map(|peer| &peer.broker)), ["b0", "b2"]);
    trial.peers[1].put(json!({"@b2/notes/a": "text"}));
}

#[test]
fn a_read_height_needs_no_federation_after_an_import_of_lines() {
    let rows = tempfile::NamedTempFile::new().unwrap();
    fs::write(&rows, r#"{"key": "dock/a", "value": "a"}"#).unwrap();
    let federation = Federation::start(&format!("--peers 2 --shards 2 --import {}", rows.path().display()));
    let read = federation.peers[0].get("/v1/keys/dock/a");
    let answer = federation.peers[1].transact(&read["height"], &["dock/a"], json!({"dock/a": "b"}));
    has(&answer, json!({"outcome": "committed"}));
}

/// `scripts/make-old-export` made the files, and has the requests that are repeated here.
fn restore_an_export_of(release: &str) {
    let dir = tempfile::tempdir().unwrap();
    for name in ["genesis", "snapshot", "acme.root", "bolt.root"] {
        let copy = dir.path().join(name);
        fs::copy(format!("{}/tests/exports/{release}/{name}", env!("CARGO_MANIFEST_DIR")), &copy).unwrap();
        fs::set_permissions(copy, std::os::unix::fs::PermissionsExt::from_mode(0o600)).unwrap();
    }
    let command = |words: &str| {
        let mut command = harborline(words);
        command.current_dir(&dir);
        command
    };
    let (ran, firms) = (|words: &str| run(&mut command(words)), ["acme", "bolt"]);
    for firm in firms {
        let card = ran(&format!("card {firm} --root {firm}.root --dir {firm} --name {firm}")).out;
        fs::write(dir.path().join(format!("{firm}.card")), card).unwrap();
    }
    let (found, import) =
        ("found west acme.card bolt.card --shards 4 --out west", format!("{IMPORT} --trust-witnesses"));
    let export = fs::read(dir.path().join("snapshot")).unwrap();
    let (west, mut founded_on_forgeries) = (dir.path().join("west"), Vec::new());
    for at in (0..export.len()).step_by(211) {
        let mut forged = export.clone();
        forged[at] ^= 1;
        fs::write(dir.path().join("snapshot"), forged).unwrap();
        let founding = ran(&format!("{found} {import} --accept-loss unclosed"));
        if founding.code == Some(0) {
            founded_on_forgeries.push(fs::read(&west).unwrap());
            fs::remove_file(&west).unwrap();
        } else {
            founding.says(1, "");
        }
    }
    fs::write(dir.path().join("snapshot"), export).unwrap();
    ran(&format!("{found} {import}")).says(1, "`--accept-loss unclosed` goes ahead");
    ran(&format!("{found} {import} --accept-loss unclosed")).says(0, "Verified as an export of west");
    // In one of the exports, one of those bytes is the shard that a run names, which changes nothing.
    assert!(founded_on_forgeries.len() <= 1);
    assert!(founded_on_forgeries.iter().all(|genesis| *genesis == fs::read(&west).unwrap()));
    firms.iter().for_each(|firm| ran(&format!("sign west --root {firm}.root")).says(0, "has signed"));
    let _peers = firms.map(|firm| {
        ran(&format!("accept west --dir {firm} {import} --accept-loss unclosed")).says(0, "Accepted");
        Running::start(&mut command(&format!("peer --dir {firm}")))
    });
    firms.iter().for_each(|firm| ran(&format!("status --wait 100 --dir {firm}")).says(0, "is serving"));
    for request in [
        "appointment book F 2100-01-04T08:00:00Z --minutes 30 --load L1 --request-key door",
        "trailer book T 2100-01-04 --pallets 10 --load L2 --request-key pallets",
        "book dock/F/0800 L3 --request-key slot",
    ] {
        has(
            &ran(&format!("{request} --dir bolt --json")).json(0),
            json!({"result": "booked", "repeat": true}),
        );
    }
    for name in ["f", "planted", "taken"] {
        ran(&format!("get facility/{name}/plan/deed --dir bolt")).says(0, "written by acme");
    }
    ran("appointment list 2100-01-04 --dir bolt").says(0, "L1");
    ran("trailer show T 2100-01-04 --dir acme").says(0, "L2");
    ran("appointment book F 2100-01-04T08:00:00Z --minutes 30 --door A --load M --dir acme").says(3, "bolt");
    ran("trailer book T 2100-01-04 --pallets 17 --load M --dir acme").says(3, "16 of its 26");
}

#[test]
fn an_export_of_release_7089d78_is_restored_with_its_loads_and_request_keys() {
    restore_an_export_of("7089d78");
}

#[test]
fn an_export_of_release_882db9df_is_restored_with_its_loads_and_request_keys() {
    restore_an_export_of("882db9df");
}

#[test]
fn a_new_peer_of_a_closed_log_gets_the_keys_to_its_brokers_loads() {
    let old = Federation::start("--peers 1 --shards 1");
    old.out("facility put F --time-zone UTC --doors 1 --hours mon=06:00-18:00");
    old.out("appointment book F 2100-01-04T08:00:00Z --minutes 30 --load SEALED");
    old.until_it_waits("rekey --sealing-only");
    old.close();
    let contact = fs::read_to_string(old.path("contacts")).unwrap();
    let card =
        |name| old.out(&format!("apply b0 --genesis genesis --contact {contact} --dir {name} --name {name}"));
    old.out(&format!("enrol {} --root roots --dir near", card("near")));
    old.run(&format!("enrol {}", card("far"))).says(6, "that peer's own folder");
    old.out("grant --root roots --dir far");
    for name in ["near", "far"] {
        let _running = old.serving(&format!("peer --progress --dir {name}"));
        old.run(&format!("appointment list 2100-01-04 --dir {name}")).says(0, "SEALED");
    }
}
