//! Appointments across a recovery, and across a restore from an export.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use client::{Broker, Client, Config, Error, Place};
use proofs::read::Watched;
use proofs::{Genesis, Hash, Height, Key, SecretKey, Value, transaction};
use rustix::process::Signal;
use serde_json::{Value as Json, json};

use super::{DAY, at, plan, wish};
use crate::harness::{Federation, Peer, Ran, Running, SLOT, eventually, harborline, has, run};

/// Reads a webhook's request, and answers that it is taken.
pub(super) fn take(mut stream: TcpStream) -> String {
    stream.set_nonblocking(false).unwrap();
    stream.set_read_timeout(Some(Duration::from_millis(500))).unwrap();
    let mut request = Vec::new();
    _ = stream.read_to_end(&mut request);
    stream.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\nconnection: close\r\n\r\n").unwrap();
    String::from_utf8_lossy(&request).into_owned()
}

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
        taken += &take(call());
    }
    assert!(taken.contains("\"before\""), "it was never told: {}", federation.run("webhook list").out);
}

/// Has the log grow beyond `height`.
pub(super) fn pass(peer: &Peer, height: u64) {
    while peer.put(json!({"dock/tick": "1"}))["height"].as_u64().unwrap() <= height {}
}

/// Recovers from a backup of each peer's data, which lacks 60 blocks and all that happens `meanwhile`.
/// So the new log has heights that the old one had passed.
pub(super) fn recover_without<T>(federation: &mut Federation, meanwhile: impl FnOnce() -> T) -> T {
    let peer = federation.peers[0].clone();
    federation.stop(Signal::TERM);
    let copy = |from: &Path, to: &Path| {
        _ = fs::remove_dir_all(to);
        assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
    };
    federation.peers.iter().for_each(|each| copy(&each.data, &each.data.with_file_name("backup")));
    federation.resume();
    pass(&peer, peer.height() + 60);
    let lost = meanwhile();
    federation.stop(Signal::TERM);
    federation.peers.iter().for_each(|each| copy(&each.data.with_file_name("backup"), &each.data));
    federation.run("dev recover --accept-loss unseen,notarized").says(0, "resumes it");
    federation.resume();
    lost
}

/// Adds a webhook, and returns its receiver and the height that it starts from.
pub(super) fn add_webhook(peer: &Peer, name: &str) -> (TcpListener, u64) {
    let receiver = TcpListener::bind("127.0.0.1:0").unwrap();
    receiver.set_nonblocking(true).unwrap();
    let url = format!("http://{}/", receiver.local_addr().unwrap());
    let added = peer.post("/v1/webhooks", json!({"name": name, "url": url}));
    (receiver, added["delivered_through"].as_u64().unwrap())
}

#[test]
fn a_webhook_misses_nothing_silently_after_a_recovery_that_lost_its_last_blocks() {
    let mut federation = Federation::start("--peers 2 --shards 2");
    let peer = federation.peers[0].clone();
    peer.expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    let (receiver, passed) = recover_without(&mut federation, || add_webhook(&peer, "tms"));

    let first = peer.appoint(wish("F", "10:00", 30, "first"));
    assert!(peer.height() < passed, "the new log has passed the webhook already");
    pass(&peer, passed);
    peer.appoint(wish("F", "11:00", 30, "second"));
    // It may stop instead, if it says that a recovery is why. A restart must not make it forget.
    for _ in 0..2 {
        let listed = || peer.get("/v1/webhooks")["webhooks"][0].clone();
        let call = eventually("the webhook calls, or says why not", || match receiver.accept() {
            Ok((stream, _)) => Some(Some(take(stream))),
            Err(_) => listed()["error"].as_str().is_some_and(|why| why.contains("recover")).then_some(None),
        });
        assert!(
            call.is_none_or(|call| call.contains("\"first\"")),
            "it was never told of {first}: {}",
            listed()
        );
        federation.stop(Signal::TERM);
        federation.resume();
    }
}

/// The receiver believes in a booking that is no more, and its door can go to a rival.
#[test]
fn a_webhook_that_has_posted_a_change_that_a_recovery_lost_says_so_though_it_had_no_answer() {
    let mut federation = Federation::start("--peers 2 --shards 2");
    let peer = federation.peers[0].clone();
    peer.expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    let (receiver, _) = add_webhook(&peer, "tms");
    let id = recover_without(&mut federation, || {
        let id = peer.appoint(wish("F", "10:00", 30, "lost"));
        eventually("the webhook calls", || receiver.accept().ok());
        id
    });
    drop(receiver);
    peer.expect(404, &format!("GET /v1/appointments/{id}"), json!(null));
    peer.appoint(wish("F", "11:00", 30, "later"));
    eventually("the webhook says why it has stopped", || {
        let why = peer.get("/v1/webhooks")["webhooks"][0]["error"].to_string();
        assert!(!why.contains("the receiver"), "it goes on, and no one is told that {id} is lost");
        why.contains("add the webhook again").then_some(())
    });
}

/// Takes a webhook's requests until one has `load`, and returns that one's id.
fn hear_of(receiver: &TcpListener, load: &str) -> String {
    let call = || Some(take(receiver.accept().ok()?.0)).filter(|call| call.contains(&format!("\"{load}\"")));
    eventually(load, call).lines().find(|line| line.starts_with("webhook-id")).unwrap().to_owned()
}

#[test]
fn a_webhook_from_before_two_recoveries_that_lost_nothing_hears_it_all_under_the_same_ids() {
    let mut federation = Federation::start("--peers 2 --shards 2");
    let peer = federation.peers[0].clone();
    let (receiver, _) = add_webhook(&peer, "tms");
    let file = peer.data.with_file_name("webhooks.toml");
    let backup = fs::read(&file).unwrap();
    peer.expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    let (loads, mut ids) = (["10:00", "11:00", "12:00"], Vec::new());
    for load in loads {
        if !ids.is_empty() {
            federation.stop(Signal::TERM);
            federation.run("dev recover").says(0, "resumes it");
            federation.resume();
        }
        peer.appoint(wish("F", load, 30, load));
        ids.push(hear_of(&receiver, load));
    }
    federation.stop(Signal::TERM);
    fs::write(&file, backup).unwrap();
    federation.resume();
    assert_eq!(ids, loads.map(|load| hear_of(&receiver, load)));
}

#[test]
fn a_webhook_that_stored_no_root_goes_on_in_a_first_log_and_stops_in_a_later_one() {
    let mut federation = Federation::start("--peers 2 --shards 2");
    let peer = federation.peers[0].clone();
    let (receiver, _) = add_webhook(&peer, "tms");
    federation.stop(Signal::TERM);
    let file = peer.data.with_file_name("webhooks.toml");
    let stored = fs::read_to_string(&file).unwrap();
    let rootless = Vec::from_iter(stored.lines().filter(|line| !line.starts_with("root"))).join("\n");
    fs::write(&file, &rootless).unwrap();
    federation.resume();
    peer.expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    peer.appoint(wish("F", "10:00", 30, "load"));
    hear_of(&receiver, "load");

    federation.stop(Signal::TERM);
    fs::write(&file, &rootless).unwrap();
    federation.run("dev recover").says(0, "resumes it");
    federation.resume();
    eventually("it says so", || {
        federation.out("webhook list").contains("add the webhook again").then_some(())
    });
}

/// Runs a program that is given the `genesis` file at `path`, and the key in the peer's folder `dir`.
fn with_library<T>(path: &Path, dir: &Path, program: impl AsyncFnOnce(Broker) -> T) -> T {
    let genesis = Genesis::from_file(&fs::read(path).unwrap()).unwrap();
    let secrets: toml::Table = fs::read_to_string(dir.join("secrets.toml")).unwrap().parse().unwrap();
    let key = SecretKey::from_seed(hex::FromHex::from_hex(secrets["identity"].as_str().unwrap()).unwrap());
    let run = async { program(Client::connect(Config::new(genesis.into())).unwrap().broker(key)).await };
    tokio::runtime::Runtime::new().unwrap().block_on(run)
}

/// The place of a read, as a program stores it.
async fn stored_place(broker: Broker) -> Place {
    let read = broker.client().get(&[SLOT.parse().unwrap()], Height(0)).await.unwrap();
    broker.client().place(&read.header).to_string().parse().unwrap()
}

/// The first value that a watch of the slot tells of. It is the same when asked again after a refusal.
async fn first_heard(broker: &Broker, from: Place) -> Result<String, Error> {
    let mut watch = broker.client().watch(Watched::Key(SLOT.parse().unwrap()), from);
    if let Ok(heard) = watch.next().await {
        return Ok(heard.rows[0].value.clone().unwrap().to_string());
    }
    assert_eq!(watch.place(), from, "a place that was refused must not be given out as one of this log");
    Err(watch.next().await.unwrap_err())
}

fn lost<T>(place: Place) -> Result<T, Error> {
    Err(Error::LostPlace { height: place.height() })
}

#[test]
fn a_watch_of_the_library_misses_nothing_silently_after_a_recovery_that_lost_its_last_blocks() {
    let mut federation = Federation::start("--peers 2 --shards 2");
    let (peer, genesis, dir) =
        (federation.peers[0].clone(), federation.path("genesis"), federation.path("p0"));
    let place = || with_library(&genesis, &dir, stored_place);
    peer.put(json!({SLOT: "kept"}));
    let (kept, kept_by_watch) = (
        place(),
        with_library(&genesis, &dir, async |broker| {
            broker.client().watch(Watched::Key(SLOT.parse().unwrap()), Height(0)).next().await.unwrap().to
        }),
    );
    federation.settle();
    let stored = recover_without(&mut federation, place);
    let first = peer.put(json!({SLOT: "first"}));
    assert!(
        first["height"].as_u64().unwrap() <= stored.height().0,
        "the new log has passed the watch already"
    );
    pass(&peer, stored.height().0);
    let new = place();
    peer.put(json!({SLOT: "second"}));
    // A recovery may keep a notarized block where a program saw another certified.
    let rival = format!("{}@{}", kept.to_string().rsplit_once('@').unwrap().0, Hash::ZERO).parse().unwrap();
    with_library(&genesis, &dir, async |broker| {
        for from in [stored.height().into(), stored, rival, kept.height().into()] {
            assert_eq!(first_heard(&broker, from).await, lost(from), "it may skip a change after {from}");
            let (slot, folder) = (SLOT.parse::<Key>().unwrap(), "dock/".parse().unwrap());
            assert_eq!(broker.client().changes(&folder, from).await.map(drop), lost(from));
            assert_eq!(broker.displaced(slot, from).await.map(drop), lost(from));
        }
        for (from, value) in
            [(Height(0).into(), "kept"), (kept, "first"), (kept_by_watch, "first"), (new, "second")]
        {
            assert_eq!(first_heard(&broker, from).await, Ok(value.into()), "from {from}");
        }
    });
}

#[test]
fn a_watch_of_the_library_misses_nothing_silently_after_a_restore() {
    let old = Federation::start("--peers 2 --shards 2");
    let stored = with_library(&old.path("genesis"), &old.path("p0"), stored_place);
    old.peers[0].put(json!({SLOT: "imported"}));
    let (_ran, _peers) = restore(&old, &[]);
    with_library(&old.path("b0/genesis"), &old.path("b0"), async |broker| {
        let (new, write) =
            (stored_place(broker.clone()).await, [(SLOT.parse().unwrap(), "new".parse().ok())]);
        while broker.request().put(&write).await.unwrap().position.unwrap().height <= stored.height() {}
        for from in [stored.height().into(), stored, Height(0).into()] {
            assert_eq!(first_heard(&broker, from).await, lost(from), "it may skip a change after {from}");
        }
        assert_eq!(first_heard(&broker, new).await, Ok("new".into()));
    });
}

/// Has b1 book the slot in a recovered log, below the place at which a program of b0's read that it was free.
fn book_below_a_lost_read(federation: &mut Federation) -> Place {
    let (genesis, dir) = (federation.path("genesis"), federation.path("p0"));
    let read_at = recover_without(federation, || with_library(&genesis, &dir, stored_place));
    let booked = federation.peers[1].put(json!({SLOT: "first"}));
    assert!(
        booked["height"].as_u64().unwrap() <= read_at.height().0,
        "the new log has passed the read already"
    );
    pass(&federation.peers[0], read_at.height().0);
    read_at
}

#[test]
fn a_transaction_of_the_library_that_read_in_a_lost_block_does_not_write_over_a_booking() {
    let mut federation = Federation::start("--peers 2 --shards 2");
    let read_at = book_below_a_lost_read(&mut federation);
    with_library(&federation.path("genesis"), &federation.path("p0"), async |broker| {
        let slot: Key = SLOT.parse().unwrap();
        let (reads, writes) = ([transaction::Read::Key(slot.clone())], [(slot, "second".parse().ok())]);
        for (nth, from) in [read_at.height().into(), read_at].into_iter().enumerate() {
            assert_eq!(broker.request().submit(from, &reads, &writes).await.map(drop), lost(from));
            let keyed = broker.request().key(&nth.to_string()).submit(from, &reads, &writes).await;
            assert_eq!(keyed.map(drop), lost(from));
        }
    });
    has(&federation.peers[0].get(&format!("/v1/keys/{SLOT}")), json!({"value": "first"}));
}

/// Books `slot` through `peer`, on the word of `read`. The request names the read's log if `read` does.
fn book_as_read(peer: &Peer, headers: &[(&str, &str)], slot: &str, read: &Json) -> (u16, Json) {
    let mut body = json!({"read_height": read["height"], "reads": [slot], "writes": {slot: "second"}});
    read.get("federation").iter().for_each(|id| body["federation"] = (*id).clone());
    peer.ask("POST /v1/transactions", headers, &body.to_string())
}

fn bare(read: &Json) -> Json {
    json!({"height": read["height"]})
}

/// `lost` read that the slot was free, in an earlier log. This one has passed that height, and has the slot booked below it.
fn takes_only_reads_of_its_own_log(peers: &[Peer], lost: &Json) {
    let value = || peers[0].get(&format!("/v1/keys/{SLOT}"))["value"].clone();
    // Other reads, of the slot or at that height, vouch for nothing.
    assert_eq!(value(), "first");
    peers[0].get(&format!("/v1/keys/dock/tick?height={}", lost["height"]));
    for (read, key) in [(bare(lost), "bare"), (lost.clone(), "named")] {
        for headers in [&[][..], &[("idempotency-key", key)], &[("idempotency-key", key)]] {
            let (status, answer) = book_as_read(&peers[0], headers, SLOT, &read);
            assert_eq!(value(), "first", "the slot is booked twice");
            assert!(status == 409 && answer["error"].as_str().unwrap().contains("Read afresh"), "{answer}");
        }
    }
    let saved = |(_, answer)| has(&answer, json!({"outcome": "committed"}));
    let read = |path: &str| peers[0].get(&format!("/v1/{path}"));
    assert_eq!(book_as_read(&peers[0], &[], "dock/a", &bare(&read("keys/dock/a"))).0, 409);
    saved(book_as_read(&peers[0], &[], "dock/day/b", &read("folders/dock/day/")));
    saved(book_as_read(&peers[1], &[], "dock/c", &read("keys/dock/c")));
    // A repeat gets its first answer, though nothing vouches for its height.
    let key = [("idempotency-key", "repeated")];
    saved(book_as_read(&peers[0], &key, "dock/d", &read("keys/dock/d")));
    has(&book_as_read(&peers[0], &key, "dock/d", lost).1, json!({"result": "done", "repeat": true}));
}

/// Has `peer` book the slot below the height of `read`, and has the log pass that height.
fn book_below(peer: &Peer, read: &Json) {
    let (booked, height) = (peer.put(json!({SLOT: "first"})), read["height"].as_u64().unwrap());
    assert!(booked["height"].as_u64().unwrap() <= height, "the new log has passed the read already");
    pass(peer, height);
}

#[test]
fn a_transaction_over_http_that_read_in_a_lost_block_does_not_write_over_a_booking() {
    let mut federation = Federation::start("--peers 2 --shards 2");
    let peer = federation.peers[0].clone();
    let lost = recover_without(&mut federation, || peer.get(&format!("/v1/keys/{SLOT}")));
    book_below(&federation.peers[1], &lost);
    takes_only_reads_of_its_own_log(&federation.peers, &lost);
}

/// The gateway of `firm` in the federation that `old` was restored to.
fn restored_peer(old: &Federation, ran: &impl Fn(&str) -> Ran, firm: &str) -> Peer {
    let link = ran(&format!("token create tms --scope admin --link --dir {firm}")).out;
    let (http, token) = (link.split_once("/#").unwrap().0, link.trim().rsplit_once('=').unwrap().1);
    Peer { http: http.into(), token: token.into(), ..old.peers[0].clone() }
}

/// Reads that the slot is free, at a height that a new log will take a while to reach.
fn read_late(old: &Federation) -> Json {
    pass(&old.peers[0], 60);
    old.peers[0].get(&format!("/v1/keys/{SLOT}"))
}

#[test]
fn a_transaction_over_http_that_read_before_a_restore_does_not_write_over_a_booking() {
    let old = Federation::start("--peers 2 --shards 2");
    let lost = read_late(&old);
    let (ran, _peers) = restore(&old, &[]);
    let peers = ["b0", "b1"].map(|firm| restored_peer(&old, &ran, firm));
    // The slot is held there, so only a colleague could write over it.
    book_below(&peers[0], &lost);
    takes_only_reads_of_its_own_log(&peers, &lost);
}

#[test]
fn a_plain_booking_that_may_be_a_repeat_from_before_a_restore_takes_no_fallback() {
    let old = Federation::start("--peers 2 --shards 2");
    let booking = |any_of| json!({"any_of": any_of, "value": "L1", "also": {"@b0/L1": "booked"}});
    let (both, later) =
        (booking(json!([["dock/d/0800"], ["dock/d/0900"]])), booking(json!([["dock/d/0900"]])));
    old.peers[0].post("/v1/bookings", both.clone());
    old.peers[0].put(json!({"@b0/L1": "on its way"}));
    let (ran, _peers) = restore(&old, &[]);
    let peer = restored_peer(&old, &ran, "b0");
    let (_, answer) = peer.ask("POST /v1/bookings", &[], &both.to_string());
    assert_eq!(answer["kind"], "declined", "{answer}");
    assert_eq!(peer.post("/v1/bookings", later)["result"], "booked");
}

/// Books the slot A, makes `changes`, restores, and gives the result of a move of A. Each change is from some slots to others.
fn move_after_a_restore(changes: &[(&str, &str)]) -> serde_json::Value {
    let keys = |slots: &str| Vec::from_iter(slots.chars().map(|slot| format!("dock/d/{slot}")));
    let held = |slots| json!({"keys": keys(slots), "value": "L1"});
    let request = |change| match change {
        ("", to) => ("/v1/bookings", json!({"any_of": [keys(to)], "value": "L1"})),
        (from, "") => ("/v1/releases", held(from)),
        (from, to) => ("/v1/moves", json!({"from": held(from), "any_of": [keys(to)]})),
    };
    let old = Federation::start("--peers 2 --shards 2");
    for (path, body) in [("", "A")].iter().chain(changes).copied().map(request) {
        old.peers[0].post(path, body);
    }
    let ((ran, _peers), (path, body)) = (restore(&old, &[]), request(("A", "Z")));
    restored_peer(&old, &ran, "b0").post(path, body)["result"].take()
}

#[test]
fn a_booking_that_was_lengthened_twice_is_not_split_after_a_restore() {
    assert_eq!(move_after_a_restore(&[("A", "AB"), ("AB", "A"), ("A", "AB")]), "skipped");
}

#[test]
fn a_booking_whose_added_slot_was_booked_apart_can_be_moved_after_a_restore() {
    let result = move_after_a_restore(&[("A", "AB"), ("B", ""), ("", "B")]);
    assert_eq!(result, "booked", "two bookings are taken for one");
}

#[test]
fn a_new_booking_of_slots_that_another_with_its_value_has_left_can_be_moved_after_a_restore() {
    assert_eq!(move_after_a_restore(&[("A", "B"), ("", "A")]), "booked");
}

#[test]
fn a_booking_that_has_come_back_is_skipped_after_a_restore_only_if_it_is_longer() {
    assert_eq!(move_after_a_restore(&[("A", "B"), ("B", "A")]), "booked");
    assert_eq!(move_after_a_restore(&[("A", "B"), ("B", "AC")]), "skipped");
}

/// After a restore, moves a booking that was saved with another key of its value. The first answer has `field` as `wanted`.
fn move_a_booking_of_unknown_length(field: &str, wanted: &str) {
    let old = Federation::start("--peers 2 --shards 2");
    let shift = |to| json!({"from": {"keys": ["dock/d/A"], "value": "L1"}, "any_of": [[to]]});
    old.peers[0].put(json!({"dock/d/A": "L1"}));
    old.peers[0].post("/v1/moves", shift("dock/d/B"));
    old.peers[0]
        .post("/v1/bookings", json!({"any_of": [["dock/d/A"]], "value": "L1", "also": {"@b0/A": "L1"}}));
    let (ran, _peers) = restore(&old, &[]);
    let peer = restored_peer(&old, &ran, "b0");
    let (_, answer) = peer.ask("POST /v1/moves", &[], &shift("dock/d/Z").to_string());
    assert_eq!(answer[field], wanted, "the first move is {}: {answer}", answer["kind"]);
    if wanted != "booked" {
        peer.put(json!({"dock/d/A": "L1"}));
        assert_eq!(peer.post("/v1/moves", shift("dock/d/Z"))["result"], "booked");
    }
}

#[test]
fn a_move_is_refused_if_an_export_cannot_show_how_long_its_booking_is() {
    move_a_booking_of_unknown_length("kind", "declined");
}

#[test]
#[should_panic(expected = "the first move is \"declined\"")]
fn a_booking_that_was_saved_with_another_key_of_its_value_can_be_moved_after_a_restore() {
    move_a_booking_of_unknown_length("result", "booked");
}

#[test]
fn an_appointment_from_before_a_restore_is_not_said_to_be_certified_at_height_0() {
    let old = Federation::start("--peers 2 --shards 2 --seed 7");
    old.peers[0].expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    let book = |peer: &Peer| peer.once("k", "POST /v1/appointments", &wish("F", "08:00", 60, "L1"));
    book(&old.peers[0]);
    old.close().out("export snapshot");
    let new = Federation::start(&format!(
        "--peers 2 --shards 2 --seed 7 --import {}",
        old.path("snapshot").display()
    ));
    let answer = book(&new.peers[0]);
    assert!(answer["message"].as_str().unwrap().ends_with(", before this log began."), "{answer}");
}

#[test]
fn a_lost_read_height_is_refused_though_its_key_has_been_read_at_that_height_again() {
    let mut federation = Federation::start("--peers 2 --shards 2");
    let (peer, path) = (federation.peers[0].clone(), format!("/v1/keys/{SLOT}"));
    let lost = recover_without(&mut federation, || peer.get(&path));
    book_below(&federation.peers[1], &lost);
    peer.get(&format!("{path}?height={}", lost["height"]));
    book_as_read(&peer, &[], SLOT, &bare(&lost));
    assert_eq!(peer.get(&path)["value"], "first", "the slot is booked twice");
}

#[test]
fn a_test_federation_refuses_a_read_height_of_the_log_that_it_imported() {
    let old = Federation::start("--peers 2 --shards 2");
    let lost = read_late(&old);
    old.close().out("export snapshot");
    let new = Federation::start(&format!("--peers 2 --shards 2 --import {}", old.path("snapshot").display()));
    book_below(&new.peers[1], &lost);
    takes_only_reads_of_its_own_log(&new.peers, &lost);
}

#[test]
fn a_test_federation_with_rows_from_the_start_takes_a_read_height_from_any_gateway() {
    let federation = Federation::start("--peers 2 --shards 2 --keys 10");
    let read = federation.peers[0].get(&format!("/v1/keys/{SLOT}"));
    has(&book_as_read(&federation.peers[1], &[], SLOT, &bare(&read)).1, json!({"outcome": "committed"}));
    let booked = make_things_to_edit(&federation.peers[0]);
    assert_eq!(move_over(&federation.peers[0], &booked, &booked["sequence"], "11:00").0, 200);
}

#[test]
fn a_keyed_transaction_with_a_bare_height_keeps_its_first_answer_through_a_recovery_and_a_restart() {
    let mut federation = Federation::start("--peers 2 --shards 2");
    let peer = federation.peers[0].clone();
    let read = |slot: &str| bare(&peer.get(&format!("/v1/keys/{slot}")));
    let book = |slot, read: &Json| book_as_read(&peer, &[("idempotency-key", slot)], slot, read).1;
    let (first, unsent) = (read("dock/a"), read("dock/c"));
    let saved = book("dock/a", &first);
    federation.settle();
    federation.stop(Signal::TERM);
    federation.run("dev recover").says(0, "resumes it");
    federation.resume();
    has(&book("dock/a", &first), json!({"result": "done", "repeat": true, "height": saved["height"]}));
    assert_eq!(book_as_read(&peer, &[], "dock/c", &unsent).0, 409);

    let mut second = read("dock/b");
    second["federation"] = peer.get("/v1/status")["federation"].clone();
    let saved = book("dock/b", &second);
    federation.stop(Signal::TERM);
    federation.resume();
    has(&book("dock/b", &second), json!({"result": "done", "repeat": true, "height": saved["height"]}));
}

/// Moves `appointment` to `clock`, if it is still what the move `replaces`. Null replaces whatever is there.
fn move_over(peer: &Peer, appointment: &Json, replaces: &Json, clock: &str) -> (u16, Json) {
    let request = format!("POST /v1/appointments/{}/move", appointment["id"].as_str().unwrap());
    let edit = json!({"start": at(clock), "replaces": replaces});
    let (status, answer) = peer.ask(&request, &[], &edit.to_string());
    (status, answer["appointment"].clone())
}

/// The same, if its version is still that of `read`.
fn move_as_read(peer: &Peer, read: &Json, clock: &str) -> (u16, Json) {
    move_over(peer, read, &read["version"].as_u64().unwrap().into(), clock)
}

/// Neither number of the `lost` revision moves or cancels the appointment.
fn refuses_edits_of(peer: &Peer, lost: &Json) {
    for number in ["sequence", "version"].map(|field| &lost[field]) {
        assert_eq!(
            move_over(peer, lost, number, "13:00").0,
            409,
            "it replaced a revision that it never read"
        );
        let cancel = format!("DELETE /v1/appointments/{}?replaces={number}", lost["id"].as_str().unwrap());
        peer.expect(409, &cancel, json!(null));
    }
}

/// Makes facility F and a run, and books an appointment. Returns that.
fn make_things_to_edit(peer: &Peer) -> Json {
    peer.expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    peer.expect(200, &format!("PUT /v1/trailers/T/{DAY}"), json!({"pallets": 2}));
    peer.get(&format!("/v1/appointments/{}", peer.appoint(wish("F", "10:00", 30, "load"))))
}

/// The facility's and the run's paths and keys, each with an edit.
fn things_to_edit() -> [(String, String, Json); 2] {
    [
        ("/v1/facilities/F".into(), "~facility/f/A/plan".into(), plan(&["A", "B"])),
        (
            format!("/v1/trailers/T/{DAY}"),
            format!("~trailer/t/A/planE{:x}", super::owners::page().day()),
            json!({"pallets": 3}),
        ),
    ]
}

fn written_at(peer: &Peer, key: &str) -> u64 {
    peer.get(&format!("/v1/keys/{key}"))["written_at"].as_u64().unwrap()
}

/// This log has the appointment as it was `kept`. The first log had moved it since, which made the `lost` revision.
fn edits_only_revisions_of_its_own_log(peer: &Peer, kept: &Json, lost: &Json) {
    let (status, moved) = move_as_read(peer, kept, "12:00");
    assert_eq!(status, 200);
    refuses_edits_of(peer, lost);
    let (_, next) = move_as_read(peer, &moved, "14:00");
    has(&next, json!({"sequence": moved["sequence"].as_u64().unwrap() + 1}));

    for (path, key, edit) in things_to_edit() {
        let over = |version: &Json| format!("PUT {path}?replaces={version}");
        let saved = peer.expect(200, &over(&peer.get(&path)["version"]), edit.clone());
        // The first log gave this version to whatever it wrote at that height.
        peer.expect(409, &over(&written_at(peer, &key).into()), edit.clone());
        assert_eq!(peer.get(&path)["version"], saved["version"]);
        peer.expect(200, &over(&saved["version"]), edit);
    }
}

#[test]
fn an_edit_of_a_revision_that_was_lost_does_not_replace_another() {
    let mut federation = Federation::start("--peers 2 --shards 2");
    let peer = federation.peers[0].clone();
    let kept = make_things_to_edit(&peer);
    federation.settle();
    let (_, lost) = recover_without(&mut federation, || move_as_read(&peer, &kept, "11:00"));
    edits_only_revisions_of_its_own_log(&peer, &kept, &lost);

    // A revision that another recovery keeps has its digest still.
    let versions = || things_to_edit().map(|(path, ..)| peer.get(&path)["version"].as_u64().unwrap());
    let before = versions();
    federation.settle();
    federation.stop(Signal::TERM);
    federation.run("dev recover").says(0, "resumes it");
    federation.resume();
    assert_eq!(versions(), before);
}

/// A federation that can be restored with its loads, and its appointment.
fn with_things_to_restore() -> (Federation, Json) {
    let old = Federation::start("--peers 2 --shards 2");
    old.out("keygen b0.root --name b0");
    old.out("rekey b0.root --broker b0");
    let kept = make_things_to_edit(&old.peers[0]);
    (old, kept)
}

#[test]
fn an_edit_of_a_revision_that_an_export_lacks_does_not_replace_another() {
    let (old, kept) = with_things_to_restore();
    let (ran, _peers) = restore(&old, &[]);
    let (_, lost) = move_as_read(&old.peers[0], &kept, "11:00");
    edits_only_revisions_of_its_own_log(&restored_peer(&old, &ran, "b0"), &kept, &lost);
}

/// Many lost changes bring a sequence that far, and so does a lost log that made the same checkpoint sync.
#[test]
fn an_edit_of_a_lost_revision_does_not_replace_another_that_has_leapt_to_its_sequence() {
    let (mut old, kept) = with_things_to_restore();
    let (ran, _peers) = restore(&old, &[]);
    let peer = restored_peer(&old, &{ ran }, "b0");
    let (_, moved) = move_over(&peer, &kept, &json!(null), "12:00");

    // The old log is recovered too, and makes the same checkpoint sync.
    old.stop(Signal::TERM);
    let roots = ["roots", "b0.root"].map(|name| fs::read_to_string(old.path(name)).unwrap());
    fs::write(old.path("roots"), roots.concat()).unwrap();
    old.run("dev recover").says(0, "resumes it");
    old.resume();
    let (_, lost) = move_over(&old.peers[0], &kept, &json!(null), "11:00");
    assert_eq!(lost["sequence"], moved["sequence"]);
    refuses_edits_of(&peer, &lost);
}

/// A recovery may keep a block that was only notarized, where another was certified, and genesis does not say which
/// blocks those are. The other block's edits would have had the same heights and sequences.
#[test]
fn an_edit_of_a_rival_blocks_revision_does_not_replace_the_one_that_a_recovery_kept() {
    let mut federation = Federation::start("--peers 2 --shards 2");
    let peer = federation.peers[0].clone();
    let (_, kept) = move_over(&peer, &make_things_to_edit(&peer), &json!(null), "11:00");
    federation.settle();
    federation.stop(Signal::TERM);
    federation.run("dev recover").says(0, "resumes it");
    federation.resume();
    let plans = things_to_edit().map(|(path, key, edit)| {
        peer.ask(&format!("PUT {path}?replaces={}", written_at(&peer, &key)), &[], &edit.to_string()).0
    });
    let (moved, _) = move_over(&peer, &kept, &kept["sequence"], "12:00");
    assert_eq!((plans, moved), ([409; 2], 409), "it may have replaced a revision that it never read");
    assert_eq!(move_as_read(&peer, &kept, "12:00").0, 200);
}

/// Two logs' marks may be the same, by chance. Nothing that a log adds to all of its heights can tell their revisions apart.
#[test]
fn a_version_in_a_log_that_follows_another_does_not_follow_from_its_height() {
    let rows = tempfile::NamedTempFile::new().unwrap();
    fs::write(&rows, r#"{"key": "dock/a", "value": "a"}"#).unwrap();
    let federation = Federation::start(&format!("--peers 1 --shards 2 --import {}", rows.path().display()));
    let peer = &federation.peers[0];
    make_things_to_edit(peer);
    for (path, key, edit) in things_to_edit() {
        let mark = peer.get(&path)["version"].as_u64().unwrap() - written_at(peer, &key);
        peer.expect(200, &format!("PUT {path}"), edit.clone());
        let request = format!("PUT {path}?replaces={}", mark + written_at(peer, &key));
        assert_eq!(peer.ask(&request, &[], &edit.to_string()).0, 409, "it took another log's version");
    }
}

/// Its receiver would ignore the second.
#[test]
fn a_change_after_a_recovery_does_not_take_the_webhook_id_of_one_that_was_lost() {
    let mut federation = Federation::start("--peers 2 --shards 2");
    let peer = federation.peers[0].clone();
    peer.expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    let id = peer.appoint(wish("F", "10:00", 30, "load"));
    federation.settle();
    let cancel = |webhook| {
        let (receiver, _) = add_webhook(&peer, webhook);
        peer.expect(200, &format!("DELETE /v1/appointments/{id}"), json!(null));
        hear_of(&receiver, "load")
    };
    let lost = recover_without(&mut federation, || cancel("old"));
    assert_ne!(cancel("new"), lost);
}

/// The status, and the lines up to the first id.
pub(super) fn open_stream(peer: &Peer, path: &str, headers: &[(&str, &str)]) -> (u16, String) {
    let response = peer.send(&format!("GET /v1/{path}"), headers, "");
    let (status, mut text) = (response.status().as_u16(), String::new());
    for line in BufReader::new(response.into_body().into_reader()).lines() {
        text += &format!("\n{}", line.unwrap());
        if text.contains("\nid: ") {
            break;
        }
    }
    (status, text)
}

#[test]
fn an_export_that_has_no_rows_begins_another_log_and_a_recovery_does_not_forget_that() {
    let old = Federation::start("--peers 2 --shards 2");
    old.out("export snapshot");
    pass(&old.peers[0], 5);
    let id = |peer| open_stream(peer, "watch/dock/", &[]).1.split_once("\nid: ").unwrap().1.to_owned();
    let (lost, height) = (id(&old.peers[0]), old.peers[0].height());
    let mut new = Federation::start(&format!(
        "--peers 2 --shards 2 --accept-loss unclosed --lost-root b0,b1,b2,b3,b4 --import {}",
        old.path("snapshot").display()
    ));
    let peer = new.peers[0].clone();
    let version = peer.expect(200, "PUT /v1/facilities/F", plan(&["A"]))["version"].clone();
    pass(&peer, height);
    let (kept, resume) = (id(&peer), |id| open_stream(&peer, "watch/dock/", &[("last-event-id", id)]).0);
    assert_eq!([resume(&lost), resume(&kept)], [409, 200], "it resumed from an id of the old log");
    // The old log gave this version to whatever it wrote at that height.
    assert_ne!(version, peer.get("/v1/keys/facility/f/plan")["written_at"]);

    new.settle();
    new.stop(Signal::TERM);
    new.run("dev recover").says(0, "resumes it");
    new.resume();
    assert_eq!([resume(&lost), resume(&kept)], [409, 200], "the recovery forgot the import");
    has(&peer.get("/v1/facilities/F"), json!({"version": version}));
}

#[test]
fn a_stream_misses_nothing_silently_after_a_recovery_that_lost_its_last_blocks() {
    const STREAMS: [&str; 3] = ["watch/dock/", "appointment-changes", "facilities/F/changes"];
    let mut federation = Federation::start("--peers 2 --shards 2");
    let peer = federation.peers[0].clone();
    peer.expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    let open = |path: &str, headers: &[(&str, &str)]| open_stream(&peer, path, headers);
    let ids = || STREAMS.map(|path| open(path, &[]).1.split_once("\nid: ").unwrap().1.to_owned());
    let kept = ids();
    federation.settle();
    let (lost, height) = recover_without(&mut federation, || (ids(), peer.height()));
    pass(&peer, height);
    for (nth, new) in ids().into_iter().enumerate() {
        let path = STREAMS[nth];
        let (status, text) = open(path, &[("last-event-id", &lost[nth])]);
        assert!(status == 409 && text.contains("recover"), "{path} resumed from a lost block: {text}");
        assert_eq!(open(path, &[("last-event-id", &kept[nth])]).0, 200);
        let (status, text) = open(&format!("{path}?from={height}"), &[]);
        assert!(status == 200 && text.contains("event: notice"), "{path} took a height on trust: {text}");
        for (status, text) in
            [open(path, &[("last-event-id", &new)]), open(&format!("{path}?from={new}"), &[])]
        {
            assert!(status == 200 && !text.contains("event: notice"), "{path} doubted its own id: {text}");
        }
    }
}

#[test]
fn a_webhook_that_is_carried_into_a_restored_federation_says_that_it_has_lost_its_place() {
    let old = Federation::start("--peers 2 --shards 2");
    let _receiver = add_webhook(&old.peers[0], "tms");
    let (ran, [mut peer, _other]) = restore(&old, &[]);
    peer.stop(Signal::TERM);
    fs::copy(old.peers[0].data.with_file_name("webhooks.toml"), old.path("b0/webhooks.toml")).unwrap();
    let _peer = Running::start(harborline("peer --dir b0").current_dir(old.path("")));
    eventually("it says so", || ran("webhook list --dir b0").out.contains("restore").then_some(()));
    ran("watch dock/ --from 1@0123456789abcdef --dir b0").says(1, "restore");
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
    let mut found =
        "found west b0.card b1.card --shards 2 --out all --import snapshot --exported-from genesis --accept-loss unclosed"
            .to_owned();
    for firm in lost {
        ran(&found).says(1, "old request keys for freight can book again");
        found += &format!(" --lost-root {firm}");
    }
    ran(&found).says(0, "");
    firms.iter().for_each(|firm| ran(&format!("sign all --root {firm}.root")).says(0, "has signed"));
    let peers = firms.map(|firm| {
        ran(&format!(
            "accept all --import snapshot --exported-from genesis --accept-loss unclosed --dir {firm}"
        ))
        .says(0, "Accepted");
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
fn a_restored_firm_that_had_revoked_a_peer_hides_no_load_and_books_nothing_twice_before_or_after_grant() {
    let old = Federation::start("--peers 2 --shards 2");
    old.peers[0].expect(200, "PUT /v1/facilities/F", plan(&["A", "B"]));
    for words in ["keygen b1.root --name b1", "rekey b1.root --broker b1", "revoke b1-writer --root b1.root"]
    {
        old.out(words);
    }
    let book = format!("appointment book F {} --minutes 30 --load L7 --request-key L7 --json", at("09:00"));
    let first = old.run(&format!("{book} --dir p1")).json(0)["appointment"].clone();
    let (ran, _peers) = restore(&old, &["b0"]);
    let show = format!("appointment show {}", first["id"].as_str().unwrap());
    let asked = [show, format!("appointment list {DAY}"), format!("facility day F {DAY}"), book];
    let ask = || asked.each_ref().map(|words| ran(&format!("{words} --dir b1")));
    for answer in ask() {
        assert!(answer.code != Some(0) && format!("{answer:?}").contains("harborline grant"), "{answer:?}");
    }
    ran("grant --root b1.root --dir b1").says(0, "has the sealing keys");
    let answers = ask();
    answers.iter().for_each(|answer| answer.says(0, "L7"));
    has(&answers[3].json(0), json!({"repeat": true, "appointment": first}));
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

#[test]
fn a_facility_that_is_renamed_after_a_restore_is_still_its_owners() {
    let old = Federation::start("--peers 2 --shards 2");
    old.peers[0].expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    let (ran, _peers) = restore(&old, &["b0"]);
    ran("facility put F --name Another --time-zone America/Chicago --doors A --hours mon=06:00-18:00 --dir b0").says(0, "");
    ran(&format!("{} --dir b1", keyed_booking("in", "08:00"))).says(0, "");
}

#[test]
fn a_renamed_facility_and_a_resized_run_can_be_booked_after_a_recovery() {
    let mut federation = Federation::start("--peers 4 --shards 2");
    let (owner, run) = (federation.peers[0].clone(), format!("/v1/trailers/T/{DAY}"));
    for nth in 1..=40 {
        let mut renamed = plan(&["A"]);
        renamed["name"] = format!("Name {nth}").into();
        owner.expect(200, "PUT /v1/facilities/F", renamed);
        owner.expect(200, &format!("PUT {run}"), json!({"pallets": 1 + nth % 9}));
    }
    pass(&owner, owner.height() + 130);
    federation.stop(Signal::TERM);
    federation.run("dev recover --drop-peer p3").says(0, "resumes it");
    federation.resume();
    let booker = &federation.peers[1];
    booker.appoint(wish("F", "08:00", 30, "L1"));
    has(
        &booker.post(&format!("{run}/space"), json!({"pallets": 1, "load": "L2"})),
        json!({"result": "booked"}),
    );
}

fn keyed_booking(request_key: &str, clock: &str) -> String {
    format!("appointment book F {} --minutes 30 --load L1 --request-key {request_key} --json", at(clock))
}

/// With b1's program's key, writes `value` over the marker of freight's `request_key`.
fn tamper(federation: &Federation, request_key: &str, value: Option<Value>) {
    let id = super::id_for(federation.peers[1].secret("sealing"), request_key);
    let writes = [(super::record_key("b1", &id), value)];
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
fn a_marker_that_a_thief_planted_tells_of_no_booking_after_a_restore() {
    let old = Federation::start("--peers 2 --shards 2");
    let book = |slot: &str| format!("book dock/D/{slot} L1 --request-key {slot} --json");
    old.out(&format!("{} --broker b1", book("made")));
    let booking = client::Booking::new(vec![vec!["dock/D/planted".parse().unwrap()]], "L1".parse().unwrap());
    let result = [&Hash::of("request", &("book", booking)).0[..16], &[0; 9]].concat();
    let writes = [(client::marker_key("b1", "planted").unwrap(), Value::new(result).ok())];
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::connect(old.client_config()).unwrap();
        old.program(&client, 1).await.0.request().put(&writes).await.unwrap();
    });
    old.out("keygen b1.root --name b1");
    old.out("rekey b1.root --broker b1");
    let (ran, _peers) = restore(&old, &[]);
    let codes = ["made", "planted"].map(|slot| ran(&format!("{} --dir b1", book(slot))).code);
    assert_eq!(codes, [Some(0), Some(4)], "only the first is borne out by the imported rows");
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

#[test]
fn a_stop_keeps_its_one_appointment_through_a_rekey_a_revocation_and_a_restore() {
    let old = Federation::start("--peers 2 --shards 2");
    for facility in ["F", "G"] {
        old.peers[0].expect(200, &format!("PUT /v1/facilities/{facility}"), plan(&["A", "B"]));
    }
    old.settle();
    // A stop that has lost its row would still adopt its appointment at the same facility, so each step goes to the other.
    let put = |load: &str, facility: &str| {
        format!(
            "appointment stop put {load} 1 {facility} {} --minutes 30 --private {{\"rate\":2300}} --json",
            at("09:00")
        )
    };
    let left = |answer: Json| answer["differences"][0]["from"].clone();
    for load in ["L1", "L2"] {
        has(&old.run(&format!("{} --dir p1", put(load, "F"))).json(0), json!({"change": "booked"}));
    }
    for words in ["keygen b1.root --name b1", "rekey b1.root --broker b1", "revoke b1-writer --root b1.root"]
    {
        old.out(words);
    }
    assert_eq!(left(old.run(&format!("{} --dir p1", put("L1", "G"))).json(0)), "F");
    let (ran, _peers) = restore(&old, &["b0"]);
    ran(&format!("{} --dir b1", put("L1", "F"))).says(1, "harborline grant");
    ran("grant --root b1.root --dir b1").says(0, "has the sealing keys");
    for (load, from, to) in [("L2", "F", "G"), ("L1", "G", "F")] {
        assert_eq!(left(ran(&format!("{} --dir b1", put(load, to))).json(0)), from);
    }
    let listed = &ran(&format!("appointment list {DAY} --dir b1 --json")).json(0)["appointments"];
    assert_eq!(listed.as_array().unwrap().len(), 2);
    has(&listed[0], json!({"stop": "1", "private": {"rate": 2300}}));
}
