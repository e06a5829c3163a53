//! Answers that would mislead: from a gateway that has lost its disk, to a question that was not asked, or about
//! rows that have changed hands in a restore.

use std::fs;

use borsh::BorshDeserialize;
use client::export::MAGIC;
use client::{Client, Config, Fate, Ticket};
use proofs::codec::encode;
use proofs::provenance::Provenance;
use proofs::transaction::TransactionId;
use proofs::{Genesis, Hash, SecretKey};
use rustix::process::Signal;
use serde_json::json;

use crate::harness::{DAY, Federation, Peer, Running, SLOT, eventually, harborline, has, run, signal};

#[test]
fn a_gateway_whose_disk_is_lost_or_rolled_back_answers_nothing_until_it_has_caught_up() {
    for is_rolled_back in [false, true] {
        let federation = Federation::start("");
        let [ann, bob, cat, dan] = &federation.peers[..] else { panic!() };
        let copy = federation.path("copy");
        let settings = federation.path("p0/settings.toml");
        let hasty = fs::read_to_string(&settings).unwrap().replace("_seconds = 30", "_seconds = 4");
        fs::write(settings, hasty).unwrap();
        ann.read(SLOT, &ann.put(json!({"dock/D/day/early": "L0"})));
        signal(ann.pid, Signal::STOP);
        run(std::process::Command::new("cp").arg("-a").args([&ann.data, &copy])).says(0, "");
        signal(ann.pid, Signal::CONT);
        // The only peer that ann will reach is one that never saw her booking.
        bob.kill();
        let booked = ann.book(SLOT, "L1");
        has(&booked, json!({"result": "booked"}));
        [ann, cat, dan].iter().for_each(|peer| peer.kill());
        fs::remove_dir_all(&ann.data).unwrap();
        if is_rolled_back {
            fs::rename(&copy, &ann.data).unwrap();
        }
        let _behind = [ann, bob].map(|peer| peer.restart());
        eventually("both are up", || (ann.is_up() && bob.is_up()).then_some(()));

        for path in [format!("keys/{SLOT}"), format!("folders/{DAY}"), format!("history/{SLOT}")] {
            let (status, answer) = ann.ask(&format!("GET /v1/{path}"), &[], "");
            assert_eq!(status, 503, "{answer} after {booked}");
        }
        has(&ann.get("/v1/status"), json!({"serving": false}));

        let _back = [cat, dan].map(|peer| peer.restart());
        let read = eventually("ann has caught up", || {
            Some(ann.ask(&format!("GET /v1/keys/{SLOT}"), &[], "")).filter(|(status, _)| *status == 200)
        });
        has(&read.1, json!({"value": "L1"}));
    }
}

#[test]
fn asking_again_for_ones_own_booking_says_that_it_is_booked() {
    let federation = Federation::start("");
    let book = format!("book {SLOT} L1 --or {DAY}0900 --json");
    let first = federation.run(&book).json(0);
    let same = json!({"result": "booked", "choice": 0, "repeat": true, "height": first["height"]});
    has(&federation.run(&book).json(0), same);
    federation.run(&format!("book {SLOT} L2")).says(3, "your own broker has");
}

#[test]
fn a_release_or_a_move_leaves_a_rivals_booking_with_the_same_words() {
    let federation = Federation::start("");
    let [ann, bob, ..] = &federation.peers[..] else { panic!() };
    has(&ann.book(SLOT, "1001"), json!({"result": "booked"}));
    bob.read(SLOT, &federation.run(&format!("release {SLOT} 1001 --json")).json(0));
    has(&bob.book(SLOT, "1001"), json!({"result": "booked", "repeat": false}));
    federation.run(&format!("release {SLOT} 1001")).says(3, "Not released");
    federation.run(&format!("move {SLOT} 1001 --to {DAY}0900")).says(3, "no longer has the booking");
    federation.run(&format!("list {DAY}")).says(0, "1 in all");
}

#[test]
fn the_ticket_of_a_booking_that_was_refused_does_not_say_saved() {
    let federation = Federation::start("");
    federation.peers[0].read(SLOT, &federation.peers[1].book(SLOT, "L1"));
    // The refusal is stored under the request key, by a transaction that commits.
    let taken = federation.run(&format!("book {SLOT} L2 --request-key L2 --json")).json(3);
    federation.run(&format!("outcome {}", taken["ticket"].as_str().unwrap())).says(3, "changed nothing");
}

#[test]
fn a_revocation_that_is_saved_late_is_never_said_not_to_be() {
    let federation = Federation::start("--peers 8 --brokers 4");
    let paused = Vec::from_iter(federation.peers.iter().filter(|peer| *peer.broker > *"b1"));
    paused.iter().for_each(|peer| signal(peer.pid, Signal::STOP));
    // Without --force, no order is given in a stall.
    let revoke = federation.run("revoke id:4 --broker b0 --force");
    paused.iter().for_each(|peer| signal(peer.pid, Signal::CONT));
    let ticket = revoke.errors.split([' ', ',']).find(|word| word.contains('@')).unwrap();
    assert_eq!(revoke.code, Some(4), "{revoke:?}");
    let outcome = eventually("the ticket is settled", || {
        Some(federation.run(&format!("outcome {ticket}"))).filter(|ran| ran.code != Some(4))
    });
    // The batchers that had it are free to drop it.
    let was_saved = outcome.code == Some(0);
    assert!(was_saved || outcome.out.contains("never will be"), "{outcome:?}");
    eventually("the list of peers agrees", || {
        (federation.run("peers --broker b0").out.contains("p4") != was_saved).then_some(())
    });
}

#[test]
fn after_a_recovery_the_ticket_of_a_booking_that_was_refused_does_not_say_saved() {
    let mut federation = Federation::start("--peers 5");
    federation.peers[0].read(SLOT, &federation.peers[1].book(SLOT, "L1"));
    let taken = federation.run(&format!("book {SLOT} L2 --request-key L2 --json")).json(3);
    let outcome = format!("outcome {}", taken["ticket"].as_str().unwrap());
    federation.run(&outcome).says(3, "changed nothing");
    federation.peers[3..].iter().for_each(Peer::kill);
    federation.stop(Signal::TERM);
    federation.run("dev recover --drop-peer p3,p4").says(0, "resumes it");
    federation.resume();
    federation.run(&format!("get {SLOT}")).says(0, "written by b1");
    federation.run(&outcome).says(3, "changed nothing");
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_recovery_a_program_settles_old_tickets_without_a_gateway() {
    let mut federation = Federation::start("--peers 5");
    let booked = federation.peers[1].book(SLOT, "L1");
    let taken = federation.run(&format!("book {SLOT} L2 --request-key L2 --json")).json(3);
    federation.peers[3..].iter().for_each(Peer::kill);
    federation.stop(Signal::TERM);
    federation.run("dev recover --drop-peer p3,p4").says(0, "resumes it");
    federation.resume();

    let genesis = Genesis::from_file(&fs::read(federation.path("genesis")).unwrap()).unwrap();
    let reader = Some(SecretKey::from_seed(federation.peers[0].secret("identity")));
    let client = Client::connect(Config { reader, ..Config::new(genesis.into()) }).unwrap();
    for (answer, was_saved) in [(booked, true), (taken, false)] {
        let ticket: Ticket = answer["ticket"].as_str().unwrap().parse().unwrap();
        let Fate::Included(receipt) = client.look_up(ticket).await.unwrap() else { panic!("{answer}") };
        assert_eq!(receipt.position().height.0, answer["height"]);
        assert_eq!(client.changed_anything(receipt.position()).await, Ok(was_saved));
        let never_sent = client.look_up(Ticket { id: TransactionId(Hash::ZERO), ..ticket }).await;
        assert!(matches!(never_sent, Ok(Fate::NeverIncluded)), "{never_sent:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_federation_that_imported_a_booking_does_not_disown_its_ticket() {
    let old = Federation::start("--peers 2 --shards 2");
    let ticket: Ticket = old.peers[0].book(SLOT, "L1")["ticket"].as_str().unwrap().parse().unwrap();
    old.close().run("export snapshot").says(0, "");
    let successor = Federation::start(&format!("--shards 2 --import {}", old.path("snapshot").display()));
    while successor.peers[0].put(json!({"dock/busy": "work"}))["height"].as_u64()
        <= Some(ticket.last_height().0)
    {}
    successor.run(&format!("get {SLOT}")).says(0, "L1");
    successor.run(&format!("outcome {ticket}")).says(4, "another federation");

    let genesis = Genesis::from_file(&fs::read(successor.path("genesis")).unwrap()).unwrap();
    let reader = Some(SecretKey::from_seed(successor.peers[0].secret("identity")));
    let client = Client::connect(Config { reader, ..Config::new(genesis.into()) }).unwrap();
    assert_eq!(client.look_up(ticket).await.err(), Some(client::Error::Undecided { ticket }));
}

#[test]
fn a_listing_and_a_watch_say_that_they_leave_out_the_folders_beneath() {
    let federation = Federation::start("");
    federation.peers[0].book(SLOT, "L1");
    federation.run("list dock/").says(0, "directly in dock/, and none in the folders beneath it");
    let covers = &federation.peers[0].get("/v1/folders/dock/")["covers"];
    let mut watch = std::process::Command::new("sh");
    watch.args(["-c", "exec \"$0\" watch dock/ --dir \"$1\" 2>&1", env!("CARGO_BIN_EXE_harborline")]);
    Running::start(watch.arg(federation.path(""))).line_with(covers.as_str().unwrap());
}

#[test]
fn a_parameter_is_obeyed_or_refused() {
    let federation = Federation::start("");
    let ann = &federation.peers[0];
    let old = ann.put(json!({SLOT: "old"}))["height"].as_u64().unwrap();
    ann.put(json!({SLOT: "new"}));
    has(&ann.get(&format!("/v1/keys/{SLOT}?height={old}")), json!({"value": "old", "height": old}));
    let refuses = |request: String, status, advice| {
        let (found, answer) = ann.ask(&request, &[], &json!({"writes": {SLOT: "wrong"}}).to_string());
        assert!(found == status && answer["error"].as_str().unwrap().contains(advice), "{request}: {answer}");
    };
    refuses(format!("GET /v1/keys/{SLOT}?minheight=1"), 400, "min_height");
    refuses("GET /v1/status?height=1".into(), 400, "height");
    refuses("POST /v1/transactions?dry_run=1".into(), 400, "dry_run");
    refuses(format!("GET /v1/folders/{DAY}?height={old}&min_height={}", old + 1), 409, "min_height");
    refuses(format!("GET /v1/folders/{DAY}?after=dock/other/0800"), 409, "after");
    while ann.put(json!({"@b0/clock/tick": "tock"}))["height"].as_u64().unwrap() <= old + 65 {}
    refuses(format!("GET /v1/folders/{DAY}?height={old}"), 409, "last 64");
    refuses(format!("GET /v1/keys/{SLOT}?height={old}"), 409, "last 64");
}

#[test]
fn no_command_writes_over_a_file_that_is_there() {
    let federation = Federation::start("");
    federation.peers[0].book(SLOT, "L1");
    let card = federation.run("card acme --root acme.root --dir acme --name office");
    fs::write(federation.path("acme.card"), card.out).unwrap();
    let key = fs::read(federation.path("acme.root")).unwrap();
    for words in [
        &format!("receipt {SLOT} acme.root"),
        "export acme.root",
        "found west acme.card --out acme.root",
        "resolution propose acme.root --declare yard",
    ] {
        federation.run(words).says(1, "acme.root exists");
        assert_eq!(fs::read(federation.path("acme.root")).unwrap(), key, "{words}");
    }
}

#[test]
fn a_restore_gives_each_row_to_the_firm_that_had_it_or_says_which_it_cannot_place() {
    let (old, slot) = (Federation::start("--peers 2 --shards 2"), "held/ORD-17/2027-01-04/0800");
    old.peers[0].read(slot, &old.peers[1].book(slot, "L1"));
    old.close().run("export snapshot").says(0, "all 1 keys");
    let command = |words: &str| {
        let mut command = harborline(words);
        command.current_dir(old.path("")).stdin(std::process::Stdio::null());
        command
    };
    let ran = |words: &str| run(&mut command(words));
    // The newcomer's name comes first, so a founding that went by names would change every other firm's number.
    let firms = ["abel", "b0", "b1"];
    for firm in firms {
        let card = ran(&format!("card {firm} --root {firm}.root --dir {firm} --name {firm}-office"));
        fs::write(old.path(&format!("{firm}.card")), card.out).unwrap();
    }
    let found = |cards: &str, rest: &str| ran(&format!("found west {cards} --shards 2 --out all {rest}"));
    let all = "abel.card b0.card b1.card";
    found(all, "--import snapshot --exported-from genesis --held held").says(0, "");
    let named = old.name_successor("all");
    firms.iter().for_each(|firm| ran(&format!("sign all --root {firm}.root {named}")).says(0, "has signed"));
    let _peers = firms.map(|firm| {
        ran(&format!("accept all --import snapshot --exported-from genesis --dir {firm} {named}"))
            .says(0, "Accepted");
        Running::start(&mut command(&format!("peer --dir {firm}")))
    });
    ran("status --wait 100 --dir b0").says(0, "is serving");
    ran(&format!("get {slot} --dir b0")).says(0, "written by b1");
    ran(&format!("release {slot} L1 --dir b0")).says(3, "Not released");
    ran(&format!("delete {slot} --dir b0")).says(5, "another broker holds");

    fs::remove_file(old.path("all")).unwrap();
    found("abel.card b0.card", "--import snapshot --exported-from genesis --held held")
        .says(1, &format!("{slot} is b1's"));
    found(all, "--import snapshot --exported-from genesis").says(1, &format!("{slot} is in a namespace"));
    for (row, why) in [
        (json!({"key": slot, "value": "L1"}), "name its broker"),
        (json!({"key": slot, "value": "L1", "broker": 1}), "by its name"),
        (json!({"key": "@gone/loads/L1", "value": "L1"}), "@gone/loads/L1 is gone's"),
    ] {
        fs::write(old.path("rows"), row.to_string()).unwrap();
        found(all, "--import rows --held held").says(1, why);
    }
}

/// The forgery has the height and date of an export that has a booking, and the rows of one from before it.
#[test]
fn a_snapshot_whose_header_was_made_up_to_leave_out_a_booking_is_not_imported() {
    let old = Federation::start("--peers 1 --shards 2");
    let export_after_booking = |slot: &str, name: &str| {
        has(&old.peers[0].book(slot, name), json!({"result": "booked"}));
        old.run(&format!("export {name}")).says(0, "");
        let file = fs::read(old.path(name)).unwrap();
        let mut rest = &file[MAGIC.len()..];
        (Provenance::deserialize(&mut rest).unwrap(), rest.to_vec())
    };
    let (earlier, rows) = export_after_booking(&format!("{DAY}early"), "earlier");
    let (mut claim, _) = export_after_booking(SLOT, "later");
    claim.leaf.header.table = earlier.leaf.header.table;
    claim.leaf.header.brokers = earlier.leaf.header.brokers;
    fs::write(old.path("forged"), [encode(&(MAGIC, claim)), rows].concat()).unwrap();
    old.run("verify later --genesis genesis").says(0, "all 2 keys");
    old.run("verify forged --genesis genesis").says(1, "proves nothing");

    let mut old = old;
    old.stop(Signal::TERM);
    fs::write(old.path("card"), old.run("card b0 --root new.root --dir new --name office").out).unwrap();
    let found = |rest: &str| {
        old.run(&format!("found west card --shards 2 --out west --accept-loss unclosed --import {rest}"))
    };
    let accept =
        |rest: &str| old.run(&format!("accept west --dir new --accept-loss unclosed --import {rest}"));
    // The forgery's rows, as lines.
    let row = json!({"key": format!("{DAY}early"), "value": "earlier", "broker": "b0"});
    fs::write(old.path("lines"), row.to_string()).unwrap();
    let refusals = [
        ("forged", "Give --exported-from"),
        ("later", "Give --exported-from"),
        ("forged --exported-from genesis", "proves nothing"),
        ("forged --exported-from genesis --trust-witnesses", "proves nothing"),
        ("lines --exported-from genesis", "Get the export itself"),
    ];
    for (rest, why) in refusals {
        found(rest).says(1, why);
        assert!(!old.path("west").exists());
    }
    found("lines").says(0, "nothing vouches for its rows");
    old.run("sign west --root new.root").says(0, "has signed");
    refusals.iter().for_each(|(rest, why)| accept(rest).says(1, why));
    accept("later --exported-from west").says(1, "proves nothing");
    accept("later --exported-from genesis").says(1, "the same file");

    // An export is also the way from a release whose genesis files are of an earlier version.
    let mut genesis = fs::read(old.path("genesis")).unwrap();
    let id = Genesis::from_file(&genesis).unwrap().id();
    genesis[b"harborline\0".len()] = 8;
    fs::write(old.path("older"), genesis).unwrap();
    fs::remove_file(old.path("west")).unwrap();
    fs::write(old.path("oldest"), b"harborline\0\x04 in another layout").unwrap();
    found("later --exported-from oldest").says(1, "is of version 4");
    found("later --exported-from older")
        .says(0, &format!("{id}. later has all 2 keys that had a value at height"));
    old.run("sign west --root new.root").says(0, "has signed");
    accept("later --exported-from genesis").says(0, "Accepted");
}
