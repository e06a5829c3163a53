//! Which requests are repeats, and which are new.

use serde_json::{Value, json};

use super::{DAY, always_open, at, columns, plan, ruling_on, wish, with};
use crate::harness::{Federation, Peer, has};

const BATCH: &str = "POST /v1/appointment-batches";

/// The first peer's broker owns the facility F.
fn federation() -> Federation {
    let federation = Federation::start("--peers 2 --shards 2");
    federation.peers[0].expect(200, "PUT /v1/facilities/F", plan(&["A", "B", "C"]));
    federation
}

impl Peer {
    /// The result of a batch of one row, and the id of any appointment.
    #[track_caller]
    fn row(&self, row: Value) -> (String, String) {
        let row = &self.expect(200, BATCH, json!({"appointments": [row]}))["rows"][0];
        (row["result"].as_str().unwrap().into(), row["appointment"]["id"].as_str().unwrap_or_default().into())
    }

    #[track_caller]
    fn shift(&self, id: &str, clock: &str) {
        has(
            &self.post(&format!("/v1/appointments/{id}/move"), json!({"start": at(clock)})),
            json!({"result": "booked"}),
        );
    }
}

#[test]
fn offset_counts_as_release_9647447a_did_though_a_facility_is_made_between_steps() {
    let federation = federation();
    let [owner, acme] = &federation.peers[..] else { panic!() };
    for (late, key) in [("G", None), ("H", Some(("idempotency-key", "k")))] {
        let rows = [
            with(wish("F", "08:00", 60, "window"), json!({"latest_start": at("10:00")})),
            wish("F", "12:00", 60, "any door"),
            with(wish("F", "14:00", 60, "one door"), json!({"door": "A"})),
            wish("F", "12:00", 60, "any door"),
            wish(late, "12:00", 60, "no facility"),
        ];
        let step = |offset| {
            let body = json!({"appointments": rows, "offset": offset, "limit": 1});
            let (_, answer) = acme.ask(BATCH, key.as_slice(), &body.to_string());
            if offset == 1 {
                owner.expect(200, &format!("PUT /v1/facilities/{late}"), plan(&["A"]));
            }
            answer["rows"][0]["row"].clone()
        };
        assert_eq!((0..5).map(step).collect::<Value>(), json!([4, 5, 3, 2, 1]));
    }
}

#[test]
fn steps_with_no_key_leave_no_row_out_though_a_facility_is_made_and_the_gateway_restarts() {
    let federation = federation();
    let [owner, acme] = &federation.peers[..] else { panic!() };
    let rows = [wish("F", "08:00", 60, "L1"), wish("G", "08:00", 60, "L2")];
    let step = |offset: usize| {
        acme.expect(200, BATCH, json!({"appointments": rows, "offset": offset, "limit": 1}))["rows"][0]["row"]
            .take()
    };
    assert_eq!(step(0), 2);
    owner.expect(200, "PUT /v1/facilities/G", plan(&["A"]));
    acme.kill();
    let _running = acme.restart();
    acme.wait_until_serving();
    assert_eq!([1, 0, 1].map(step), [1, 1, 2]);
}

impl Peer {
    /// The row that one step answers for, of a batch with a row at F and a row at G, or else the status of its refusal.
    fn step(&self, offset: usize, key: Option<&str>) -> Value {
        let rows = [wish("F", "08:00", 60, "L1"), wish("G", "08:00", 60, "L2")];
        let body = json!({"appointments": rows, "offset": offset, "limit": 1}).to_string();
        match self.ask(BATCH, key.map(|key| ("idempotency-key", key)).as_slice(), &body) {
            (200, answer) => answer["rows"][0]["row"].clone(),
            (status, _) => status.into(),
        }
    }
}

#[test]
fn steps_leave_no_row_out_across_a_new_sealing_key_or_under_a_request_key_each() {
    for (protocol, keys) in [(3, [None; 2]), (3, [Some("one"), Some("two")]), (2, [Some("one"), Some("two")])]
    {
        let federation = Federation::start(&format!("--protocol {protocol} --peers 2 --shards 2"));
        let [owner, acme] = &federation.peers[..] else { panic!() };
        owner.expect(200, "PUT /v1/facilities/F", plan(&["A"]));
        assert_eq!(acme.step(0, keys[0]), 2);
        owner.expect(200, "PUT /v1/facilities/G", plan(&["A"]));
        federation.until_it_waits("rekey --sealing-only --broker b1");
        acme.kill();
        let _running = acme.restart();
        acme.wait_until_serving();
        assert_eq!(acme.step(1, keys[1]), 1);
    }
}

/// A batch of two rows takes `steps` while a facility is missing. Once that is made, this gives another run's second step. A
/// single row stands in for that run's first step, which at release 9647447a would book row 1 and leave no other trace.
fn second_step_of_a_rerun(steps: usize) -> Value {
    let federation = Federation::start("--protocol 2 --peers 2 --shards 2");
    let [owner, acme] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    assert_eq!(Vec::from_iter((0..steps).map(|offset| acme.step(offset, None))), [2, 1][..steps]);
    owner.expect(200, "PUT /v1/facilities/G", plan(&["A"]));
    acme.row(wish("F", "08:00", 60, "L1"));
    let second = acme.step(1, None);
    // A step that is refused books nothing.
    let booked = acme.lists(&format!("/v1/appointments?day={DAY}"), &["load"]);
    assert_eq!(booked.as_array().unwrap().len(), if second == 2 { 2 } else { 1 }, "{second}: {booked}");
    assert_eq!([0, 1].map(|offset| acme.step(offset, None)), [1, 2]);
    second
}

#[test]
fn a_rerun_that_began_at_release_9647447a_does_not_go_by_the_order_of_a_run_that_is_over() {
    assert_eq!(second_step_of_a_rerun(2), 2);
}

#[test]
fn a_rerun_that_began_at_release_9647447a_does_not_go_by_the_order_of_an_unfinished_run() {
    assert_eq!(second_step_of_a_rerun(1), 409);
}

/// The first step is left out, since at release 9647447a it would refuse row 2 and leave no trace.
#[test]
fn a_run_that_began_at_release_9647447a_before_a_facility_was_made_is_refused() {
    let federation = Federation::start("--protocol 2 --peers 2 --shards 2");
    let [owner, acme] = &federation.peers[..] else { panic!() };
    for facility in ["F", "G"] {
        owner.expect(200, &format!("PUT /v1/facilities/{facility}"), plan(&["A"]));
    }
    assert_eq!([1, 1].map(|offset| acme.step(offset, None)), [409; 2]);
    // Had G been there, that step would have booked row 1.
    acme.row(wish("F", "08:00", 60, "L1"));
    assert_eq!(acme.step(1, None), 2);
}

#[test]
fn null_counts_as_missing_in_a_batch() {
    let federation = federation();
    let row = |minutes: Value| {
        let nulls = json!({"door": null, "details": null, "latest_start": null, "hold_seconds": null, "load_type": null});
        with(with(wish("F", "08:00", 60, "L1"), nulls), json!({"minutes": minutes}))
    };
    let nulls = json!({"csv": null, "weeks": null, "dry_run": null, "limit": null, "offset": null});
    let batch = with(nulls, json!({"appointments": [row(Value::Null), row(json!(60))]}));
    assert_eq!(
        columns(&federation.peers[1].expect(200, BATCH, batch)["rows"], &["result"]),
        json!([["invalid"], ["booked"]])
    );
}

#[test]
fn a_firm_booking_with_no_key_gets_no_second_door_beside_its_loads_hold() {
    let federation = federation();
    let (acme, firm) = (&federation.peers[1], wish("F", "08:00", 60, "L1"));
    let held = acme.appoint(with(firm.clone(), json!({"hold_seconds": 600})));
    acme.refuses(409, "POST /v1/appointments", firm.clone(), &held);
    has(&acme.once("another truck", "POST /v1/appointments", &firm), json!({"result": "booked"}));
}

#[test]
fn a_time_that_a_load_has_left_can_be_booked_for_it_anew() {
    let federation = federation();
    let acme = &federation.peers[1];
    let first = acme.appoint(wish("F", "08:00", 60, "L1"));
    acme.shift(&first, "12:00");
    assert_ne!(acme.appoint(wish("F", "08:00", 60, "L1")), first);
}

#[test]
fn a_rows_window_gets_a_door_beside_its_loads_other_visit_only_if_the_batch_has_both() {
    let federation = federation();
    let acme = &federation.peers[1];
    let out = with(wish("F", "12:00", 60, "L1"), json!({"details": {"leg": "out"}}));
    acme.row(out.clone());
    let leg = |clock| {
        with(wish("F", clock, 60, "L1"), json!({"latest_start": at("16:00"), "details": {"leg": "in"}}))
    };
    assert_eq!(["12:00", "08:00"].map(|clock| acme.row(leg(clock)).0), ["invalid"; 2]);
    let both = acme.expect(200, BATCH, json!({"appointments": [out, leg("08:00")]}));
    assert_eq!(columns(&both["rows"], &["result"]), json!([["already"], ["booked"]]));
    assert_eq!(acme.row(leg("08:00")).0, "already");
}

#[test]
fn a_corrected_row_gets_no_second_door_though_its_appointment_was_moved() {
    let federation = federation();
    let acme = &federation.peers[1];
    for (load, latest) in [("L1", None), ("L2", Some(at("10:00")))] {
        let row = |driver| {
            with(wish("F", "08:00", 60, load), json!({"latest_start": latest, "details": {"driver": driver}}))
        };
        acme.shift(&acme.row(row("Sam")).1, "15:00");
        assert_eq!(["Samuel", "Sam"].map(|driver| acme.row(row(driver)).0), ["invalid", "already"], "{load}");
    }
}

#[test]
fn a_generated_key_keeps_its_answer_though_the_twin_was_moved_to_that_time() {
    let federation = federation();
    let acme = &federation.peers[1];
    let (id, stop) = (acme.appoint(wish("F", "08:00", 60, "L1")), wish("F", "12:00", 60, "L1"));
    acme.shift(&id, "12:00");
    let book = || acme.once("harborline-generated:1", "POST /v1/appointments", &stop);
    for _ in 0..2 {
        let trip = acme.once("harborline-generated:2", "POST /v1/trips", &json!({"appointments": [stop]}));
        assert_eq!(columns(&trip["appointments"], &["id", "start"]), json!([[id, at("12:00")]]));
        has(&book()["appointment"], json!({"id": id, "start": at("12:00")}));
    }
    let first = acme.once("harborline-generated:3", "POST /v1/appointments", &stop);
    acme.expect(200, &format!("DELETE /v1/appointments/{id}"), Value::Null);
    has(&book(), json!({"height": first["height"], "appointment": first["appointment"]}));
    has(&book()["current"], json!({"id": id, "state": "cancelled"}));
}

#[test]
fn a_trip_whose_pallets_stand_does_not_book_them_again() {
    let federation = federation();
    let [owner, acme] = &federation.peers[..] else { panic!() };
    owner.expect(200, &format!("PUT /v1/trailers/T/{DAY}"), json!({"pallets": 20}));
    let trip = |clock| json!({"appointments": [wish("F", clock, 60, "L1")], "space": {"trailer": "T", "day": DAY, "pallets": 4}});
    let first = acme.post("/v1/trips", trip("08:00"));
    has(&acme.post("/v1/trips", trip("08:00")), json!({"repeat": true, "space": first["space"]}));
    acme.expect(
        200,
        &format!("DELETE /v1/appointments/{}", first["appointments"][0]["id"].as_str().unwrap()),
        Value::Null,
    );
    acme.refuses(409, "POST /v1/trips", trip("08:00"), first["space"]["id"].as_str().unwrap());
    has(&acme.post("/v1/trips", trip("12:00")), json!({"result": "booked", "repeat": false}));
}

#[test]
fn a_second_trucks_trip_may_have_the_same_start_and_as_many_pallets_of_one_order() {
    let federation = federation();
    let [owner, acme] = &federation.peers[..] else { panic!() };
    owner.expect(200, &format!("PUT /v1/trailers/T/{DAY}"), json!({"pallets": 20}));
    for (load, door) in [("L1", "A"), ("L2", "B"), ("L1", "C")] {
        let stop = with(wish("F", "08:00", 60, load), json!({"door": door}));
        let space = json!({"trailer": "T", "day": DAY, "pallets": 4, "load": "PO7"});
        let trip = acme.post("/v1/trips", json!({"appointments": [stop], "space": space}));
        has(&trip, json!({"result": "booked", "repeat": false}));
    }
}

#[test]
fn a_row_gets_no_later_door_once_its_window_or_its_hold_is_corrected_too() {
    let federation = federation();
    let acme = &federation.peers[1];
    for (door, first) in [("A", json!({"latest_start": at("12:00")})), ("B", json!({"hold_seconds": 600}))] {
        let row = |driver| {
            let rest = json!({"door": door, "latest_start": at("13:00"), "details": {"driver": driver}});
            with(wish("F", "08:00", 60, door), rest)
        };
        assert_eq!([with(row("Sam"), first), row("Tom")].map(|it| acme.row(it).0), ["booked", "invalid"]);
    }
}

#[test]
fn a_mark_takes_effect_once_under_its_key_whether_a_kiosk_or_the_office_repeats_it() {
    let federation = federation();
    let (office, kiosk) = (&federation.peers[0], &federation.token("kiosk", "gate"));
    for (key, first, second) in [("L1", kiosk, office), ("L2", office, kiosk)] {
        let id = federation.peers[1].appoint(wish("F", "08:00", 60, key));
        let mark = |token: &Peer| token.once(key, &ruling_on(&id), &json!({"state": "arrived"}));
        let marked = mark(first);
        office.rule(&id, "completed");
        has(&mark(second), json!({"result": "done", "repeat": true, "height": marked["height"]}));
    }
    let booked = office.once("used", "POST /v1/appointments", &wish("F", "12:00", 60, "L3"));
    let marked = kiosk.once(
        "used",
        &ruling_on(booked["appointment"]["id"].as_str().unwrap()),
        &json!({"state": "arrived"}),
    );
    has(&marked, json!({"result": "done", "repeat": false}));
}

#[test]
fn a_repeated_edit_lists_what_it_stranded_though_that_has_been_swept() {
    let federation = federation();
    let [owner, acme] = &federation.peers[..] else { panic!() };
    let id = acme.appoint(wish("F", "08:00", 60, "L1"));
    let edit = || owner.once("k", "PATCH /v1/facilities/F?strand=true", &json!({"doors": ["B"]}));
    assert_eq!(columns(&edit()["stranded"], &["id"]), json!([[id]]));
    has(&owner.post("/v1/facilities/F/evictions", json!({"broker": "b1"})), json!({"evicted": 1}));
    assert_eq!(columns(&edit()["stranded"], &["id"]), json!([[id]]));
}

#[test]
fn a_row_whose_type_gives_its_length_gets_no_second_door() {
    let federation = federation();
    let [owner, acme] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PATCH /v1/facilities/F", json!({"load_types": {"frozen": {"minutes": 90}}}));
    let row = |clock| json!({"facility": "F", "start": at(clock), "load": "L1", "load_type": "frozen"});
    assert_eq!(
        ["08:30", "08:00", "07:00"].map(|clock| acme.row(row(clock)).0),
        ["booked", "invalid", "invalid"]
    );
}

#[test]
fn an_owner_is_not_told_that_it_has_a_time_which_new_clocks_have_shifted() {
    let federation = federation();
    let owner = &federation.peers[0];
    let first = owner.appoint(wish("F", "10:00", 60, "L1"));
    owner.expect(200, "PATCH /v1/facilities/F", json!({"time_zone": "America/Los_Angeles"}));
    let again = with(wish("F", "10:00", 60, "L1"), json!({"start": format!("{DAY}T10:00:00-08:00")}));
    assert_eq!(owner.row(again.clone()).0, "invalid");
    assert_ne!(owner.appoint(again), first);
}

#[test]
fn a_year_of_overlapping_windows_is_known_again_however_its_load_is_spelt() {
    let federation = federation();
    let [owner, acme] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/G", always_open("UTC", 30));
    let on = |day: i64, hour: i64| {
        (at("00:00").parse::<jiff::Timestamp>().unwrap() + jiff::SignedDuration::from_hours(24 * day + hour))
            .to_string()
    };
    let mut peaks = Vec::new();
    for (load, result) in [("MILK", "booked"), ("MILK", "already"), ("milk", "already")] {
        let row = |day| json!({"facility": "G", "start": on(day, 8), "latest_start": on(day + 1, 16), "minutes": 60, "load": load});
        let rows = acme.expect(200, BATCH, json!({"appointments": (2..367).map(row).collect::<Value>()}));
        assert_eq!(columns(&rows["rows"], &["result"]), json!(vec![[result]; 365]));
        peaks.push(acme.peak_megabytes());
    }
    assert!(peaks[2] < peaks[0] + 200, "each row has read all of the sheet's appointments: {peaks:?}");
}

#[test]
fn another_load_with_the_same_value_gets_its_fallback_though_its_other_key_exists() {
    let federation = federation();
    let own = &federation.peers[0];
    let book = |load| {
        let any_of = ["0800", "0900", "1000", "1100"].map(|time| [format!("dock/F/{time}")]);
        own.post(
            "/v1/bookings",
            json!({"any_of": any_of, "value": "reserved", "also": {format!("@b0/loads/{load}"): "booked"}}),
        )
    };
    own.put(json!({"@b0/loads/L1": "new", "@b0/loads/L2": "new"}));
    has(&book("L1"), json!({"choice": 0}));
    has(&book("L2"), json!({"choice": 1}));
    own.put(json!({"@b0/loads/L1": "dispatched", "@b0/loads/L3": "new"}));
    has(&book("L3"), json!({"choice": 2}));
    has(&book("L1"), json!({"result": "taken"}));
}

#[test]
fn a_dry_run_of_one_booking_says_what_that_booking_would_do() {
    let federation = Federation::start("--peers 1");
    let peer = &federation.peers[0];
    peer.expect(200, "PUT /v1/facilities/F", plan(&["1-9"]));
    let book = |flags: &str| {
        federation.out(&format!("appointment book F {} --minutes 60 --load L {flags}", super::at("08:00")))
    };
    let id = peer.appoint(wish("F", "08:00", 60, "L"));
    assert!(book("--dry-run").contains(",already,"));
    assert!(book("--dry-run --request-key k").contains(",free,"));
    peer.post(&format!("/v1/appointments/{id}/move"), json!({"start": super::at("12:00")}));
    assert!(book("--dry-run").contains(",free,"));
    book("--request-key k");
    assert!(book("--dry-run --request-key k").contains(",already,"));
}

#[test]
fn two_keyless_bookings_of_one_load_that_race_and_differ_only_in_a_window_get_one_door() {
    let federation = Federation::start("--peers 2");
    let [owner, acme] = &federation.peers[..] else { unreachable!() };
    owner.expect(200, "PUT /v1/facilities/F", plan(&["1-9"]));
    for load in ["L1", "L2", "L3"] {
        let book = |latest| {
            acme.appoint(super::with(
                wish("F", "08:00", 60, load),
                json!({"latest_start": super::at(latest)}),
            ))
        };
        let (one, other) = std::thread::scope(|scope| {
            let other = scope.spawn(|| book("10:00"));
            (book("09:00"), other.join().unwrap())
        });
        assert_eq!(one, other);
    }
}

/// At release 9647447a the second step would be row 2 if G had been made meanwhile, and row 1 if not. No first step suits both.
#[test]
#[should_panic(expected = "a row is left out")]
fn a_run_that_goes_on_at_release_9647447a_after_a_facility_is_made_leaves_no_row_out() {
    let federation = Federation::start("--protocol 2 --peers 2 --shards 2");
    let [owner, acme] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    let first = acme.step(0, None);
    owner.expect(200, "PUT /v1/facilities/G", plan(&["A"]));
    // A dry run stands in for that release, since it too counts by the facilities that there are now.
    let rows = [wish("F", "08:00", 60, "L1"), wish("G", "08:00", 60, "L2")];
    let second = acme.expect(200, BATCH, json!({"appointments": rows, "offset": 1, "dry_run": true}));
    assert_ne!(first, second["rows"][0]["row"], "a row is left out");
}
