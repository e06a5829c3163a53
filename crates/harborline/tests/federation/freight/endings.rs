//! A request ends the same way over HTTP, in an exit code and in the metrics.

use serde_json::{Value, json};

use super::{at, plan, wish, with};
use crate::harness::{Federation, has};

#[test]
fn a_refusal_names_its_kind_and_its_exit_code_follows_from_that() {
    let federation = Federation::start("--peers 2 --shards 2");
    let [owner, acme] = &federation.peers[..] else { panic!() };
    owner.once("k", "PUT /v1/facilities/F", &plan(&["A"]));
    acme.appoint(wish("F", "08:00", 60, "L1"));
    for words in ["facility put F --doors B", "facility evict-all F b0"] {
        has(&federation.run(&format!("{words} --broker b1 --json")).json(5), json!({"kind": "forbidden"}));
    }
    has(&owner.expect(409, "PUT /v1/facilities/F", plan(&["B"])), json!({"kind": "would_strand"}));
    has(&owner.expect(404, "GET /v1/nothing", Value::Null), json!({"kind": "not_found"}));
    has(
        &federation.run("facility put F --name Yard --request-key k --json").json(1),
        json!({"kind": "key_reused"}),
    );
}

#[test]
fn a_sheet_that_booked_some_rows_and_found_others_taken_is_done_in_part() {
    let federation = Federation::start("--peers 2 --shards 2");
    federation.peers[0].expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    let sheet = format!("facility,start,minutes,load\nF,{0},60,L1\nF,{0},60,L2\n", at("08:00"));
    std::fs::write(federation.path("sheet.csv"), sheet).unwrap();
    federation.run("appointment import sheet.csv").says(6, ",booked,");
    federation.run("appointment import sheet.csv").says(3, ",already,");
}

#[test]
fn every_ending_of_a_write_is_counted_and_a_streams_error_has_its_kind() {
    let federation = Federation::start("--peers 2 --shards 2");
    let [owner, other] = &federation.peers[..] else { panic!() };
    let counts =
        |results: [&str; 3]| results.map(|it| owner.metric(&format!("writes_total{{result=\"{it}\"}}")));
    owner.expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    let series = json!({"appointments": [wish("F", "08:00", 60, "L1")], "weeks": 3});
    owner.post("/v1/appointment-batches", with(series.clone(), json!({"dry_run": true})));
    owner.post("/v1/appointment-batches", series);
    owner.expect(404, "POST /v1/appointments", wish("G", "08:00", 60, "L2"));
    assert_eq!(counts(["done", "booked", "invalid"]), [1.0, 3.0, 1.0]);

    other.kill();
    owner.kill();
    let _alone = owner.restart_hasty();
    let request = wish("F", "12:00", 60, "L3");
    has(&owner.once("k", "POST /v1/appointments", &request), json!({"result": "unknown"}));
    has(&owner.expect(503, "POST /v1/appointments", request), json!({"kind": "unavailable"}));
    owner.ask("POST /v1/appointments", &[("authorization", "Bearer wrong"), ("idempotency-key", "k")], "{}");
    assert_eq!(counts(["unknown", "failed", "denied"]), [1.0; 3]);

    let stream = owner.send("GET /v1/appointment-changes", &[("accept", "text/event-stream")], "");
    let events = stream.into_body().read_to_string().unwrap();
    assert!(events.contains(r#""kind":"unavailable","status":503"#), "{events}");
}

#[test]
fn a_trip_is_not_taken_because_a_wide_window_is_listed_before_a_narrow_one() {
    let federation = Federation::start("--peers 2 --shards 2");
    federation.peers[0].expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    let stops = ["12:00", "08:30"]
        .map(|latest| with(wish("F", "08:00", 60, latest), json!({"latest_start": at(latest)})));
    has(&federation.peers[1].post("/v1/trips", json!({"appointments": stops})), json!({"result": "booked"}));
}

/// It fits only if the two shorter stops share door B.
#[test]
fn a_trip_is_booked_though_only_one_arrangement_of_its_stops_fits() {
    let federation = Federation::start("--peers 2 --shards 2");
    let [owner, acme] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/F", plan(&["A", "B"]));
    let stop = |(first, last, minutes, door): (&str, &str, u32, Option<&str>)| {
        let load = format!("{first} {last} {minutes}");
        with(wish("F", first, minutes, &load), json!({"latest_start": at(last), "door": door}))
    };
    let stops =
        [("08:00", "09:00", 90, None), ("08:00", "08:30", 120, None), ("08:30", "09:30", 90, Some("B"))]
            .map(stop);
    let booked = acme.post("/v1/trips", json!({"appointments": stops}));
    has(&booked, json!({"result": "booked"}));
    let day = owner.get(&format!("/v1/facilities/F/day?day={}", super::DAY));
    assert_eq!(super::columns(&day["holdings"], &["state"]), json!(vec![["booked"]; stops.len()]));
    assert_eq!(
        acme.post("/v1/trips", json!({"appointments": stops}))["appointments"],
        booked["appointments"]
    );
}
