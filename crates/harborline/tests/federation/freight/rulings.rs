//! A ruling or an eviction hits only what it was meant for.

use serde_json::json;

use super::{always_open, in_days, plan, ruling_on, wish, with};
use crate::harness::{Federation, has};

#[test]
fn a_ruling_on_a_version_that_has_been_replaced_is_refused() {
    let federation = Federation::start("--peers 2 --shards 2");
    let [owner, acme] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/F", with(plan(&["A"]), json!({"requires_approval": true})));
    let id = acme.appoint(wish("F", "08:00", 60, "L1"));
    let visit = || owner.get(&format!("/v1/facilities/F/appointments/{id}"));
    let requested = visit()["version"].clone();
    let approve = json!({"state": "booked", "replaces": requested});
    has(&owner.once("yes", &ruling_on(&id), &approve), json!({"result": "done", "repeat": false}));
    owner.refuses(
        409,
        &ruling_on(&id),
        json!({"state": "evicted", "replaces": requested}),
        "has been changed",
    );
    federation.out(&format!("facility mark F {id} arrived --replaces {}", visit()["version"]));
    owner.refuses(409, &ruling_on(&id), approve.clone(), "has been changed");
    has(&owner.once("yes", &ruling_on(&id), &approve), json!({"result": "done", "repeat": true}));
    has(&visit(), json!({"state": "arrived", "sequence": 2}));
}

#[test]
fn a_rivals_booking_spares_a_departed_firms_visits_and_ends_its_other_appointments_whole() {
    let federation = Federation::start("--peers 5 --shards 2");
    let [owner, rival, .., leaver] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/F", always_open("UTC", 30));
    let at = |clock| json!({"facility": "F", "start": in_days(3, clock), "minutes": 60, "load": "L"});
    let [visit, _, _] = ["06:00", "10:00", "23:30"].map(|clock| leaver.appoint(at(clock)));
    owner.rule(&visit, "completed");
    owner.expect(200, "PATCH /v1/facilities/F", json!({"requires_approval": true}));
    let request = leaver.appoint(with(at("12:00"), json!({"start": in_days(9, "12:00")})));
    federation.out("leave b4 --broker b4");
    rival.appoint(at("10:00"));

    let day = &in_days(3, "")[..10];
    assert_eq!(
        owner.lists(&format!("/v1/facilities/F/appointments?day={day}"), &["holder", "state", "minutes"]),
        json!([
            ["b4", "completed", 60],
            ["b1", "requested", 60],
            ["b4", "evicted", 60],
            ["b4", "evicted", 60]
        ])
    );
    let report = owner.get(&format!("/v1/facilities/F/report?from={day}"));
    has(&report["brokers"][1], json!({"broker": "b4", "completed": 1, "evictions": 2}));
    for id in [visit, request] {
        owner.refuses(409, &ruling_on(&id), json!({"state": "booked"}), "no longer in the federation");
    }
}
