//! An edit names the version that it replaces.

use std::thread;

use super::*;
use crate::harness::has;

const CHANGED: &str = "has been changed since you read it";

#[test]
fn of_edits_that_replace_one_version_only_one_is_saved() {
    let federation = Federation::start("");
    let owner = &federation.peers[0];
    let run = format!("/v1/trailers/T/{DAY}");
    for (path, bodies) in [
        ("/v1/facilities/F", ["A", "B", "C"].map(|door| plan(&[door]))),
        (&run, [10, 20, 30].map(|pallets| json!({"pallets": pallets}))),
    ] {
        owner.refuses(409, &format!("PUT {path}?replaces=1"), bodies[0].clone(), CHANGED);
        let mut version = "none".to_owned();
        for _ in 0..2 {
            let request = &format!("PUT {path}?replaces={version}");
            let mut answers = thread::scope(|scope| {
                let edits = bodies
                    .each_ref()
                    .map(|body| scope.spawn(move || owner.ask(request, &[], &body.to_string())));
                edits.map(|edit| edit.join().unwrap())
            });
            answers.sort_by_key(|(status, _)| *status);
            assert_eq!(answers.each_ref().map(|(status, _)| *status), [200, 409, 409], "{answers:?}");
            let (saved, stored) = (&answers[0].1, owner.get(path));
            for field in ["version", "doors", "pallets"] {
                assert_eq!(saved[field], stored[field]);
            }
            version = saved["version"].to_string();
        }
        owner.expect(200, &format!("PUT {path}"), bodies[0].clone());
    }
    federation.run(&format!("trailer put T {DAY} --pallets 1 --replaces none")).says(1, "exists already");
}

#[test]
fn an_edit_that_is_sent_again_under_its_key_is_not_refused_for_its_own_change() {
    let federation = Federation::start("");
    let put = |replaces: &str| {
        let request = format!("PUT /v1/facilities/F?replaces={replaces}");
        federation.peers[0].ask(&request, &[("idempotency-key", "add F")], &plan(&["A"]).to_string())
    };
    let first = put("none");
    assert_eq!((first.0, put("none")), (200, first));
    assert_ne!(put("1").0, 200, "that is another request");
}

#[test]
fn a_move_or_a_cancellation_of_an_appointment_that_has_moved_since_it_was_read_is_refused() {
    let federation = Federation::start("");
    let acme = &federation.peers[0];
    acme.expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    let id = acme.appoint(wish("F", "08:00", 60, "L1"));
    let request = format!("POST /v1/appointments/{id}/move");
    acme.expect(200, &request, json!({"start": at("14:00"), "minutes": 180, "replaces": 0}));
    acme.refuses(409, &request, json!({"start": at("09:00"), "minutes": 60, "replaces": 0}), CHANGED);
    federation.run(&format!("appointment move {id} {} --replaces 0", at("09:00"))).says(1, CHANGED);
    federation.run(&format!("appointment cancel {id} --replaces 0")).says(1, CHANGED);
    has(&acme.get(&format!("/v1/appointments/{id}")), json!({"start": at("14:00"), "state": "booked"}));
    // The second finds it cancelled, which is what it asks for.
    for _ in 0..2 {
        acme.expect(200, &format!("DELETE /v1/appointments/{id}?replaces=1"), json!(null));
    }
}

#[test]
fn a_repeat_does_not_answer_with_the_version_of_a_colleagues_later_edit() {
    let federation = Federation::start("");
    let owner = &federation.peers[0];
    for (path, own, colleagues) in [
        ("/v1/facilities/F".to_owned(), plan(&["A"]), plan(&["B"])),
        (format!("/v1/trailers/T/{DAY}"), json!({"pallets": 10}), json!({"pallets": 20})),
    ] {
        let request = format!("PUT {path}");
        let version =
            || owner.ask(&request, &[("idempotency-key", &path)], &own.to_string()).1["version"].as_u64();
        let first = version().unwrap();
        owner.expect(200, &request, colleagues);
        assert_eq!(version(), Some(first), "{path}");
    }
}

#[test]
fn a_repeated_resize_shows_the_run_as_that_request_left_it() {
    let federation = Federation::start("");
    let (owner, run) = (&federation.peers[0], format!("/v1/trailers/T/{DAY}"));
    let resize = |key, pallets: u16| {
        owner.ask(
            &format!("PUT {run}"),
            &[("idempotency-key", key)],
            &json!({"pallets": pallets}).to_string(),
        )
    };
    let book =
        |pallets: u16, load| owner.post(&format!("{run}/space"), json!({"pallets": pallets, "load": load}));
    resize("make", 5);
    book(2, "L1");
    let first = resize("grow", 10);
    has(&first.1, json!({"pallets": 10, "free": 8}));
    assert_eq!(columns(&first.1["bookings"], &["load", "pallets"]), json!([["L1", 2]]));
    resize("colleague's", 20);
    book(15, "L2");
    assert_eq!(resize("grow", 10), first);
}

#[test]
fn an_edit_whose_answer_cannot_be_printed_does_not_say_that_it_saved_nothing() {
    let federation = Federation::start("--peers 1");
    let facility = "facility put F --time-zone UTC --doors A --hours mon=06:00-18:00";
    for words in [facility, "trailer put T 2100-01-04 --pallets 4"] {
        let (_, unread) = std::io::pipe().unwrap();
        assert_eq!(federation.command(words).stdout(unread).status().unwrap().code(), Some(0), "{words}");
    }
    federation.out("facility show F");
    federation.out("trailer show T 2100-01-04");
}
