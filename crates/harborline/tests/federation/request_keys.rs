//! Under a request key, a gateway's answer and a command's exit code speak of the request, and not of one call.

use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};

use serde_json::{Value, json};

use crate::harness::{Federation, Peer, SLOT, eventually, has};

const KEYED: (&str, &str) = ("idempotency-key", "order 7");

fn book(peer: &Peer, headers: &[(&str, &str)]) -> (u16, Value) {
    peer.ask("POST /v1/bookings", headers, &json!({"any_of": [[SLOT]], "value": "L1"}).to_string())
}

#[test]
fn a_saved_request_is_not_disowned_by_a_gateway_that_is_down_or_has_restarted_in_a_stall() {
    let federation = Federation::start("");
    federation.run("facility put F --time-zone UTC --doors 1 --hours mon-sun=06:00-18:00").says(0, "Saved");
    let commands = [
        format!("book {SLOT} L1 --request-key key"),
        "appointment book F 2100-01-04T08:00 --minutes 60 --load L1 --request-key door".into(),
        "trailer put T 2100-01-04 --pallets 4 --request-key run".into(),
    ];
    commands.iter().for_each(|words| federation.run(words).says(0, ""));
    federation.peers.iter().for_each(Peer::kill);
    for words in &commands {
        federation.run(words).says(4, "another of your broker's peers");
        has(&federation.run(&format!("{words} --json --dir lost")).json(4), json!({"result": "unknown"}));
    }
    let _alone = federation.peers[0].restart_hasty();
    for words in &commands {
        let ran = federation.run(words);
        assert!(matches!(ran.code, Some(0 | 4)) && !ran.out.contains("Nothing changed"), "{ran:?}");
    }
}

#[test]
fn a_saved_request_is_not_disowned_by_a_gateway_whose_disk_has_failed() {
    let federation = Federation::start("");
    let ann = &federation.peers[0];
    has(&book(ann, &[KEYED]).1, json!({"result": "booked"}));
    let header_file = ann.data.join("gateway.header");
    fs::remove_file(&header_file).unwrap();
    fs::create_dir(&header_file).unwrap();
    ann.put(json!({"@b0/clock/tick": "tock"}));
    let (_, again) = book(ann, &[KEYED]);
    assert!(again["result"] == "booked" || again["result"] == "unknown", "{again}");
}

#[test]
fn a_saved_request_is_not_disowned_because_its_peer_or_its_token_has_been_revoked() {
    let federation = Federation::start("--peers 8 --brokers 4");
    let (ann, anns_other) = (&federation.peers[0], &federation.peers[4]);
    anns_other.read(SLOT, &book(ann, &[KEYED]).1);
    let (status, again) = book(ann, &[KEYED, ("authorization", "Bearer revoked")]);
    assert_eq!((status, &again["result"]), (401, &json!("unknown")), "{again}");

    federation.until_it_waits("revoke p4 --broker b0");
    let again = eventually("it can no longer read", || {
        Some(book(anns_other, &[KEYED]).1).filter(|answer| answer["result"] != "booked")
    });
    has(&again, json!({"result": "unknown", "ticket": null}));
}

#[test]
fn a_saved_request_is_not_disowned_because_the_token_of_its_repeat_may_not_write_its_keys() {
    // Only version 1 has keys that an admin's token may write and a clerk's may not.
    let federation = &crate::upgrade::fixture::Version1::open().federation;
    let (ann, clerk) = (&federation.peers[0], federation.token("clerk", "book"));
    let body = json!({"any_of": [[SLOT]], "value": "L1", "also": {"facility/f": "x"}}).to_string();
    has(&ann.ask("POST /v1/bookings", &[KEYED], &body).1, json!({"result": "booked"}));
    let (status, again) = clerk.ask("POST /v1/bookings", &[KEYED], &body);
    assert_eq!((status, &again["result"]), (403, &json!("unknown")), "{again}");
}

#[test]
fn a_transaction_that_was_refused_under_its_key_is_refused_again_once_the_cause_has_gone() {
    let (federation, held) = (Federation::start(""), "held/D/0800");
    let [ann, bob, ..] = &federation.peers[..] else { panic!() };
    let before = ann.get(&format!("/v1/keys/{held}"))["height"].clone();
    bob.read(held, &ann.book(held, "L1"));
    let ask =
        |key, body: Value| bob.ask("POST /v1/transactions", &[("idempotency-key", key)], &body.to_string()).1;
    let ask_both = |read_height: &Value| {
        let denied = ask("put", json!({"writes": {held: "L2"}}));
        has(&denied, json!({"result": "denied", "outcome": "denied"}));
        let failed = ask("if", json!({"read_height": read_height, "reads": [held], "writes": {SLOT: "L2"}}));
        has(&failed, json!({"result": "failed", "outcome": "conflict"}));
        [denied, failed]
    };
    assert!(ask_both(&before).iter().all(|answer| answer["height"].is_u64()));
    let released = ann.post("/v1/releases", json!({"keys": [held], "value": "L1"}));
    ask_both(&bob.read(held, &released)["height"]);
}

#[test]
fn a_saved_request_is_not_disowned_because_the_body_of_its_repeat_was_cut_short() {
    let federation = Federation::start("");
    let Peer { http, token, .. } = &federation.peers[0];
    has(&book(&federation.peers[0], &[KEYED]).1, json!({"result": "booked"}));
    let (mut socket, mut answer) = (TcpStream::connect(&http["http://".len()..]).unwrap(), String::new());
    let head = format!("host: localhost\r\nauthorization: Bearer {token}\r\n{}: {}", KEYED.0, KEYED.1);
    write!(socket, "POST /v1/bookings HTTP/1.1\r\n{head}\r\ncontent-length: 99\r\n\r\n{{").unwrap();
    socket.shutdown(Shutdown::Write).unwrap();
    socket.read_to_string(&mut answer).unwrap();
    assert!(answer.contains(r#""result":"unknown""#), "{answer}");
}

#[test]
fn a_saved_command_that_says_tomorrow_is_not_disowned_after_midnight() {
    let federation = Federation::start("");
    federation.run("facility put F --time-zone UTC --doors 1 --hours mon-sun=06:00-18:00").says(0, "Saved");
    for (key, words) in [
        ("run", "trailer put T DAY --pallets 4"),
        ("space", "trailer book T DAY --pallets 1 --load L1"),
        ("door", "appointment book F DAYT08:00 --minutes 60 --load L1"),
    ] {
        let run = |day| federation.run(&format!("{} --request-key {key}", words.replace("DAY", day)));
        // To the gateway, this is a command whose `tomorrow` has come to mean another date.
        run("2100-01-04").says(0, "");
        run("tomorrow").says(4, "with the date");
        run("2100-01-05").says(1, "used for a different request");
        run("2100-01-04").says(0, "");
    }
}

#[test]
fn a_command_that_names_no_facility_or_appointment_is_refused_for_good_under_its_key() {
    let federation = Federation::start("");
    let book = |start| {
        federation.run(&format!("appointment book F {start} --minutes 60 --load L1 --request-key in"))
    };
    let move_it = format!("appointment move {} 2100-01-04T08:00 --request-key move", "0".repeat(20));
    for _ in 0..2 {
        book("2100-01-04T08:00").says(1, "there is no facility F");
        federation.run(&move_it).says(1, "has no appointment");
    }
    federation.run("facility put F --time-zone UTC --doors 1 --hours mon-sun=06:00-18:00").says(0, "Saved");
    book("2100-01-04T08:00").says(1, "");
    federation.run("appointment list 2100-01-04").says(0, "0 in all");
}

#[test]
fn a_saved_command_is_not_disowned_after_its_facilitys_time_zone_is_edited() {
    let federation = Federation::start("");
    let put = |zone| {
        let words = format!("facility put F --time-zone {zone} --doors 1 --hours mon-sun=06:00-18:00");
        federation.run(&words).says(0, "Saved");
    };
    let book = |start, key| {
        federation.run(&format!("appointment book F {start} --minutes 60 --load L1 --request-key {key}"))
    };
    put("America/Chicago");
    book("2100-01-04T08:00", "in").says(0, "");
    put("America/New_York");
    let again = book("2100-01-04T08:00", "in");
    assert_ne!(again.code, Some(1), "a saved command is told that it was not saved: {}", again.errors);
    again.says(0, "An earlier request did so");
    book("2100-01-04T11:00", "in").says(1, "used for a different request");
}

#[test]
fn a_saved_command_is_not_disowned_because_the_clocks_have_come_to_skip_its_time() {
    let federation = Federation::start("");
    let put = |zone| format!("facility put F --time-zone {zone} --doors 1 --hours mon-sun=00:00-24:00");
    let book = "appointment book F 2100-03-14T02:30 --minutes 60 --load L1";
    federation.out(&put("UTC"));
    federation.out(&format!("{book} --request-key in"));
    federation.out(&put("America/Chicago"));
    federation.run(&format!("{book} --request-key in")).says(4, "the clocks change");
    federation.run(book).says(1, "the clocks change");
}

#[test]
fn a_repeated_booking_of_a_plain_key_says_what_has_become_of_the_key() {
    let federation = Federation::start("--peers 2");
    let [ann, bob] = &federation.peers[..] else { panic!() };
    let first = book(ann, &[("idempotency-key", "r1")]).1;
    let repeat = || {
        let again = book(ann, &[("idempotency-key", "r1")]).1;
        has(&again, json!({"result": "booked", "repeat": true, "height": first["height"]}));
        again
    };
    assert_eq!(repeat().get("current"), None);

    has(&ann.post("/v1/releases", json!({"keys": [SLOT], "value": "L1"})), json!({"result": "done"}));
    has(&repeat()["current"][0], json!({"key": SLOT, "value": null}));
    has(&book(bob, &[]).1, json!({"result": "booked"}));
    has(&repeat()["current"][0], json!({"key": SLOT, "value": "L1", "writer": "b1"}));
    let words = format!("This booking no longer stands: {SLOT} = \"L1\", written by b1");
    federation.run(&format!("book {SLOT} L1 --request-key r1")).says(0, &words);

    bob.kill();
    assert!(repeat()["message"].as_str().unwrap().contains("Whether it still stands is not known"));
}
