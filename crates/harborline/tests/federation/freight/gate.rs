//! A kiosk marks visitors, and their facility's owner follows and sums them up.

use proofs::claims::{Kind, Lane};
use serde_json::{Value, json};

use super::{DAY, always_open, at, columns, in_days, plan, ruling_on, wish};
use crate::harness::{Federation, has};

#[test]
fn a_gates_token_finds_and_marks_at_its_own_firms_facilities_and_does_nothing_else() {
    let federation = Federation::start("--peers 3 --shards 2");
    let [owner, acme, bolt] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    bolt.expect(200, "PUT /v1/facilities/G", plan(&["A"]));
    let [came, missed, dropped] = [("08:00", "L1"), ("09:00", "L2"), ("10:00", "L3")]
        .map(|(clock, load)| acme.appoint(wish("F", clock, 60, load)));
    let (elsewhere, kiosk) = (owner.appoint(wish("G", "08:00", 60, "L1")), federation.token("kiosk", "gate"));
    acme.expect(200, &format!("DELETE /v1/appointments/{dropped}"), Value::Null);

    assert_eq!(
        kiosk.lists("/v1/facilities/F/appointments?load=l1", &["id", "holder"]),
        json!([[came, "b1"]])
    );
    has(
        &kiosk.once("k", &ruling_on(&came), &json!({"state": "arrived", "day": DAY})),
        json!({"result": "done"}),
    );
    has(
        &owner.once("k", "POST /v1/appointments", &wish("G", "09:00", 60, "L4")),
        json!({"result": "booked"}),
    );
    kiosk.rule(&came, "completed");
    kiosk.refuses(409, &ruling_on(&missed), json!({"state": "no_show"}), "start");
    federation.run(&format!("facility mark F {missed} arrived")).says(0, "arrived");
    for (request, body) in [
        (ruling_on(&missed), json!({"state": "evicted"})),
        (ruling_on(&missed), json!({"state": "booked"})),
        (format!("POST /v1/facilities/F/appointments/{missed}/move"), json!({"minutes": 30})),
        (format!("POST /v1/facilities/G/appointments/{elsewhere}/state"), json!({"state": "arrived"})),
        ("GET /v1/facilities/G/appointments?load=L1".into(), Value::Null),
        ("GET /v1/appointments?load=L1".into(), Value::Null),
        (format!("GET /v1/facilities/G/day?day={DAY}"), Value::Null),
        ("GET /v1/calendar.ics".into(), Value::Null),
        ("POST /v1/appointments".into(), wish("F", "12:00", 60, "L")),
        ("POST /v1/facilities/F/evictions".into(), json!({"broker": "b1"})),
        ("POST /v1/transactions".into(), json!({"writes": {"@b0/a": "b"}})),
    ] {
        kiosk.expect(403, &request, body);
    }
    let dispatcher = federation.token("ann", "dispatch");
    dispatcher.appoint(wish("G", "12:00", 60, "L5"));
    for token in [&kiosk, &dispatcher] {
        token.expect(403, "PUT /v1/facilities/F", plan(&["A"]));
        token.expect(403, "PATCH /v1/facilities/F", json!({}));
        token.expect(403, "PUT /v1/barred/b1", Value::Null);
        token.expect(403, &format!("PUT /v1/trailers/T/{DAY}"), json!({"pallets": 1}));
    }
    for token in [dispatcher, federation.token("eye", "read")] {
        token.expect(403, &ruling_on(&missed), json!({"state": "arrived"}));
    }

    // A holder cannot erase a mark.
    acme.refuses(409, &format!("DELETE /v1/appointments/{missed}"), Value::Null, "arrived");
    acme.refuses(
        409,
        &format!("POST /v1/appointments/{missed}/move"),
        json!({"start": at("15:00")}),
        "arrived",
    );
    assert_eq!(
        acme.lists(&format!("/v1/appointments?day={DAY}"), &["state"]),
        json!([["completed"], ["arrived"]])
    );
    let board = |peer: &crate::harness::Peer| {
        columns(&peer.get(&format!("/v1/facilities/F/day?day={DAY}"))["holdings"], &["state"])
    };
    assert_eq!(
        [board(owner), board(bolt)],
        [json!([["completed"], ["arrived"]]), json!([["booked"], ["booked"]])]
    );

    let line = &owner.get(&format!("/v1/facilities/F/report?from={DAY}"))["brokers"][0];
    has(
        line,
        json!({"broker": "b1", "appointments": 3, "completed": 1, "no_shows": 0, "cancellations": 1, "late_cancellations": 0}),
    );
    assert!(line["mean_dwell_minutes"].is_number(), "{line}");
    let csv = owner.download(&format!("/v1/facilities/F/report.csv?from={DAY}&to=2100-02-01"));
    assert!(csv.starts_with("broker,appointments,") && csv.contains("\nb1,3,2,1,0,1,0,0,"), "{csv}");
    federation.run(&format!("facility report F {DAY}")).says(0, &csv);
    assert_eq!(owner.download("/v1/facilities/F/report.csv?from=2099-01-01").lines().count(), 1);
    acme.expect(403, &format!("GET /v1/facilities/F/report?from={DAY}"), Value::Null);
    owner.rule(&missed, "booked");
    has(&acme.get(&format!("/v1/appointments/{missed}")), json!({"state": "booked", "change": "unmarked"}));
}

#[test]
fn a_stray_no_show_erases_no_time_of_a_visit() {
    let federation = Federation::start("--peers 2 --shards 2");
    let [owner, acme] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/F", always_open("UTC", 60));
    let id =
        acme.appoint(json!({"facility": "F", "start": in_days(2, "08:00"), "minutes": 120, "load": "L1"}));
    // Only an owner can give a visit the present slot, which must not end meanwhile.
    while jiff::Timestamp::now().as_second() % 3600 > 3570 {
        std::thread::sleep(std::time::Duration::from_secs(1));
    }
    let start = jiff::Timestamp::now().strftime("%FT%H:00:00Z").to_string();
    owner.post(&format!("/v1/facilities/F/appointments/{id}/move"), json!({"start": start}));
    let times_after = |marks: &[&str]| {
        for mark in marks {
            // Times are given in whole seconds.
            std::thread::sleep(std::time::Duration::from_millis(1100));
            owner.rule(&id, mark);
        }
        let shown = acme.get(&format!("/v1/appointments/{id}"));
        ["arrived_at", "completed_at"].map(|field| shown[field].as_str().map(str::to_owned))
    };
    let first = times_after(&["arrived", "completed"]);
    assert!(first[0].is_some() && first[0] < first[1]);
    assert_eq!(times_after(&["no_show"]), [None, None]);
    assert_eq!(times_after(&["completed"]), first);
    assert_eq!(times_after(&["no_show", "arrived"]), [first[0].clone(), None]);
    assert!(times_after(&["no_show", "booked", "arrived"])[0] > first[1]);

    // A no-show cannot erase itself.
    federation.run(&format!("facility mark F {id} no-show")).says(0, "no_show");
    acme.refuses(409, &format!("DELETE /v1/appointments/{id}"), Value::Null, "no_show");
    let to = json!({"start": in_days(2, "08:00")});
    acme.refuses(409, &format!("POST /v1/appointments/{id}/move"), to.clone(), "no_show");
    let days = format!("from={}&to={}", &start[..10], &in_days(3, "00:00")[..10]);
    has(&owner.get(&format!("/v1/facilities/F/report?{days}"))["brokers"][0], json!({"no_shows": 1}));
    let report = owner.download(&format!("/v1/facilities/F/report.csv?{days}"));
    assert!(report.contains("\nb1,1,0,0,1,0,0,0,"), "{report}");
    federation.run("facility visits F --state no-show").says(0, "1 in all");
    assert_eq!(
        acme.lists(&format!("/v1/appointments?day={}", &start[..10]), &["state"]),
        json!([["no_show"]])
    );
    let board = owner.get(&format!("/v1/facilities/F/day?day={}", &start[..10]));
    assert_eq!(columns(&board["holdings"], &["state"]), json!([["no_show"]]));

    owner.post(&format!("/v1/facilities/F/appointments/{id}/move"), to);
    has(&acme.get(&format!("/v1/appointments/{id}")), json!({"state": "booked", "moved_by_owner": true}));
    for csv in [
        owner.download(&format!("/v1/facilities/F/visits.csv?{days}")),
        acme.download(&format!("/v1/visits.csv?{days}")),
    ] {
        assert!(csv.lines().count() == 2 && csv.contains(&id), "{csv}");
    }
}

#[test]
fn an_owners_feed_and_calendar_have_each_revision_as_its_holder_numbers_it() {
    let federation = Federation::start("--peers 2 --shards 2");
    let [owner, acme] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/F", always_open("UTC", 30));
    let id =
        acme.appoint(json!({"facility": "F", "start": in_days(2, "08:00"), "minutes": 60, "load": "L1"}));
    acme.expect(200, &format!("PATCH /v1/appointments/{id}"), json!({"load": "L2"}));
    acme.post(&format!("/v1/appointments/{id}/move"), json!({"start": in_days(20, "08:00")}));
    owner.rule(&id, "arrived");
    let changes = json!([["booked", 0, "L1"], ["edited", 1, "L2"], ["moved", 2, "L2"], ["arrived", 3, "L2"]]);
    for (peer, feed) in [(acme, "/v1"), (owner, "/v1/facilities/F")] {
        assert_eq!(
            peer.feeds(&format!("{feed}/appointment-changes?from=0"), 4, &["change", "sequence", "load"]),
            changes
        );
    }
    let calendar = owner.download("/v1/calendar.ics?facility=F&visitors=true");
    assert!(
        calendar.contains("SUMMARY:ARRIVED: b1: L2 at F") && calendar.contains("SEQUENCE:3"),
        "{calendar}"
    );
    acme.expect(403, "GET /v1/facilities/F/appointment-changes", Value::Null);
    acme.expect(403, "GET /v1/calendar.ics?facility=F&visitors=true", Value::Null);
}

#[test]
fn a_rival_that_copies_an_id_cannot_have_the_wrong_appointment_evicted_or_hide_its_own() {
    let federation = Federation::start("--peers 3 --shards 2");
    let [owner, acme, _] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/F", plan(&["A", "B"]));
    let id = acme.appoint(wish("F", "08:00", 60, "L1"));
    federation.seize(2, Kind::Facility, Lane::new(1).unwrap(), &id);
    owner.refuses(409, &ruling_on(&id), json!({"state": "evicted"}), "b1 and b2 both");
    has(
        &owner.expect(200, &ruling_on(&id), json!({"state": "evicted", "holder": "b2"})),
        json!({"result": "done"}),
    );
    for (holder, state) in [("b1", "booked"), ("b2", "evicted")] {
        has(
            &owner.get(&format!("/v1/facilities/F/appointments/{id}?holder={holder}")),
            json!({"state": state}),
        );
    }
}
