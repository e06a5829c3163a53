//! All that release 9647447a stored or gave out means the same to this one.

use std::io::{BufRead, BufReader};

use rustix::process::Signal;
use serde_json::{Value, json};

use super::check_webhook;
use super::fixture::Version2;
use crate::harness::{Peer, eventually, has};

/// Asserts that `now` has all that `then` had, but for the named fields. An object may have gained some.
#[track_caller]
fn keeps(now: &Value, then: &Value, but: &[&str], place: &str) {
    match (now, then) {
        (Value::Object(_), Value::Object(fields)) => {
            for (field, value) in fields.iter().filter(|(field, _)| !but.contains(&field.as_str())) {
                keeps(&now[field], value, &["message"], &format!("{place}.{field}"));
            }
        }
        (Value::Array(items), Value::Array(earlier)) if items.len() == earlier.len() => {
            items.iter().zip(earlier).for_each(|(now, then)| keeps(now, then, but, place));
        }
        // Release 9647447a worded a declined request as any other eviction.
        (_, Value::String(then)) if now == "the facility's owner has declined the request" => {
            assert!(then.starts_with("the facility's owner has taken door"), "{place}: {then}");
        }
        _ => assert_eq!(now, then, "{place}"),
    }
}

fn peer_of<'a>(old: &'a Version2, made: &Value) -> &'a Peer {
    &old.federation.peers[made["peer"].as_u64().unwrap() as usize]
}

/// Appointments with their histories, whole lists, a plan, a run, the bars and a ticket.
fn check_reads(old: &Version2) {
    let reads = old.made["reads"].as_array().unwrap();
    assert!(reads.len() > 80);
    for read in reads {
        let path = read["path"].as_str().unwrap();
        keeps(&peer_of(old, read).get(path), &read["answer"], &["height", "block_time", "message"], path);
    }
}

fn ids(answer: &Value) -> Vec<&Value> {
    let rows = answer["rows"].as_array().into_iter().flatten().map(|row| &row["appointment"]);
    let stops = answer["appointments"].as_array().into_iter().flatten();
    rows.chain(stops).chain([&answer["appointment"], &answer["space"]]).map(|it| &it["id"]).collect()
}

fn check_repeats(old: &Version2) {
    for key in old.made["requests"].as_object().unwrap().keys() {
        let ((status, again), first) = (old.repeat(key), old.answer(key));
        assert_eq!((status, ids(&again)), (200, ids(first)), "{key}: {again}");
        for field in ["result", "evicted", "remaining", "version"] {
            assert_eq!(again[field], first[field], "{field} of {key}: {again}");
        }
        if ["booked", "done"].iter().any(|saved| first["result"] == *saved) {
            has(&again, json!({"repeat": true, "height": first["height"]}));
        }
    }
}

fn check_repeats_with_no_key(old: &Version2) {
    for (name, made) in old.made["unkeyed"].as_object().unwrap() {
        let (status, again) =
            peer_of(old, made).ask(made["request"].as_str().unwrap(), &[], &made["body"].to_string());
        assert_eq!((status, ids(&again)), (200, ids(&made["answer"])), "{name} with no key: {again}");
    }
}

/// Each cursor is of the event before a booking's.
fn check_cursors(old: &Version2) {
    for (cursor, next) in
        old.made["cursors"].as_array().unwrap().iter().zip(["before-cursor-1", "undelivered"])
    {
        let request = format!("GET {}", cursor["path"].as_str().unwrap());
        let stream =
            peer_of(old, cursor).send(&request, &[("last-event-id", cursor["id"].as_str().unwrap())], "");
        let lines = BufReader::new(stream.into_body().into_reader()).lines().map(Result::unwrap);
        let mut steps =
            lines.filter_map(|line| serde_json::from_str::<Value>(line.strip_prefix("data:")?).ok());
        let first = steps.find(|step| step["changes"] != json!([])).unwrap();
        assert_eq!(first["changes"][0]["appointment"]["load"], next, "{request}: {first}");
    }
}

fn check_tokens(old: &Version2, peer: &Peer) {
    for (scope, allowed, refused) in [
        ("metrics", "/v1/status", Some("/v1/calendar.ics")),
        ("calendar", "/v1/calendar.ics", Some("/v1/facilities")),
        ("gate", "/v1/facilities", Some("/v1/keys/@b0/note")),
        ("read", "/v1/keys/@b0/note", Some("/v1/tokens")),
        ("dispatch", "/v1/keys/@b0/note", Some("/v1/tokens")),
        ("book", "/v1/keys/@b0/note", Some("/v1/tokens")),
        ("admin", "/v1/tokens", None),
        ("revoked", "/v1/tokens", None),
    ] {
        let holder = Peer { token: old.made["tokens"][scope].as_str().unwrap().into(), ..peer.clone() };
        let status = |path| holder.send(&format!("GET {path}"), &[], "").status().as_u16();
        assert_eq!(status(allowed), if scope == "revoked" { 401 } else { 200 }, "{scope}");
        assert_eq!(refused.map(status), refused.map(|_| 403), "{scope}");
    }
}

fn check_files(old: &Version2) {
    for key in ["single-old", "confirmed", "cancelled", "evicted", "approved", "requested", "utc-midnight"] {
        let id = old.answer(key)["appointment"]["id"].as_str().unwrap();
        old.federation.run(&format!("verify {key}.receipt --genesis genesis")).says(0, id);
    }
    old.federation.run("verify note.receipt --genesis genesis").says(0, "kept");
    old.federation.run("verify rows.snapshot --genesis genesis").says(0, "has all");
}

fn check_all(old: &Version2) {
    check_webhook(old);
    check_reads(old);
    check_cursors(old);
    check_tokens(old, &old.federation.peers[1]);
    check_files(old);
    check_repeats(old);
    // The lists and histories show whatever a repeat has booked or changed.
    check_reads(old);
    old.federation.run("audit").says(0, "running them again gave the same outcomes");
}

fn check_writes(old: &Version2) {
    check_repeats_with_no_key(old);
    check_reads(old);
    let mut wish = old.made["requests"]["rival"]["body"].clone();
    has(&old.federation.peers[1].post("/v1/appointments", wish.clone()), json!({"result": "taken"}));
    wish["door"] = "2".into();
    has(&old.federation.peers[1].post("/v1/appointments", wish), json!({"result": "booked"}));
}

#[test]
fn all_that_a_federation_of_protocol_version_2_gave_out_means_the_same_and_no_repeat_books_again() {
    check_all(&Version2::open());
}

#[test]
fn a_log_of_version_2_takes_no_freight_until_it_has_switched_and_doctor_says_so() {
    let old = &Version2::open();
    let (federation, peer) = (&old.federation, &old.federation.peers[1]);
    federation.run("doctor --dir p1").says(1, "reads freight and refuses to write it");
    let mut wish = old.made["requests"]["rival"]["body"].clone();
    wish["door"] = "2".into();
    peer.refuses(409, "POST /v1/appointments", wish.clone(), "harborline upgrade ready");
    let mut row = wish.clone();
    (row["load"], row["start"]) =
        ("row".into(), wish["start"].as_str().unwrap().replace("2100-01-04", "2100-01-11").into());
    let requests =
        [("POST /v1/appointments", wish), ("POST /v1/appointment-batches", json!({"appointments": [row]}))];
    let send = |(request, body): &(&str, Value)| {
        peer.ask(request, &[("idempotency-key", request)], &body.to_string()).1
    };
    for answer in requests.iter().map(send).map(|answer| answer.to_string()) {
        assert!(answer.contains("unknown") && answer.contains("harborline upgrade ready"), "{answer}");
    }
    check_reads(old);
    peer.put(json!({"@b1/plain": "keys work throughout"}));

    federation.switch();
    assert!(!federation.run("doctor --dir p1").out.contains("refuses to write"));
    has(&send(&requests[0]), json!({"result": "booked", "repeat": false}));
    has(&send(&requests[1])["rows"][0], json!({"result": "booked"}));
}

#[test]
fn a_federation_of_protocol_version_2_switches_and_is_recovered_with_all_that_it_gave_out() {
    let mut old = Version2::open();
    old.federation.run("status").says(0, "protocol version 2. To move to version 4");
    old.federation.switch();
    check_all(&old);
    check_writes(&old);

    let day = |old: &Version2| old.federation.peers[0].get("/v1/facilities/ORD-17/day?day=2100-01-04");
    let held = |old: &Version2| super::rows(&day(old)["holdings"], &["load", "holder", "door", "start"]);
    let before = held(&old);
    old.federation.stop(Signal::TERM);
    old.federation.run("dev recover").says(0, "4 peers are now in federation");
    old.federation.resume();
    has(&old.federation.peers[0].get("/v1/status"), json!({"protocol": 4}));
    assert_eq!(held(&old), before);
}

#[test]
fn a_backup_that_was_saved_under_protocol_version_2_restores_its_peer() {
    let old = &Version2::open();
    let (federation, peer) = (&old.federation, &old.federation.peers[1]);
    let settings = std::fs::read(federation.path("p1/settings.toml")).unwrap();
    peer.kill();
    let key = federation.key_of("p1");
    std::fs::remove_dir_all(federation.path("p1")).unwrap();
    federation.run(&format!("backup restore p1.backup --root b1.root --key {key} --dir p1")).says(0, "");
    // The backup has the gateway's port on the machine that made the fixture.
    std::fs::write(federation.path("p1/settings.toml"), settings).unwrap();
    let mut running = peer.restart();
    peer.wait_until_serving();
    eventually("it reads the log", || (peer.ask("GET /v1/keys/@b0/note", &[], "").0 == 200).then_some(()));
    check_tokens(old, peer);
    check_reads(old);
    assert!(running.stop(Signal::TERM).success());
}

#[test]
fn a_key_that_booked_a_batch_under_release_9647447a_takes_no_other_rows() {
    let old = Version2::open();
    old.federation.switch();
    let made = &old.made["requests"]["paged"];
    let csv = made["body"]["csv"].as_str().unwrap();
    for (was, is) in [("20:00", "22:00"), ("paged-", "other-")] {
        let body = json!({"csv": csv.replace(was, is)}).to_string();
        let (status, answer) =
            peer_of(&old, made).ask("POST /v1/appointment-batches", &[("idempotency-key", "paged")], &body);
        assert_eq!(status, 409, "{answer}");
    }
    assert_eq!(ids(&old.repeat("paged").1), ids(old.answer("paged")));
}

#[test]
#[should_panic(expected = "the key has taken other rows")]
fn a_key_that_booked_a_batch_under_release_9647447a_takes_no_rows_of_another_year() {
    let old = Version2::open();
    old.federation.switch();
    let made = &old.made["requests"]["paged"];
    // The same loads would be refused, since each has a door.
    let csv = made["body"]["csv"].as_str().unwrap().replace("2100-", "2106-").replace("paged-", "other-");
    let body = json!({"csv": csv}).to_string();
    let (_, answer) =
        peer_of(&old, made).ask("POST /v1/appointment-batches", &[("idempotency-key", "paged")], &body);
    assert_ne!(answer["rows"][0]["result"], "booked", "the key has taken other rows");
}
