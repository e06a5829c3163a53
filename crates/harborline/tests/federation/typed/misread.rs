//! Input that release 9647447a misread is now read as it was meant, or refused. What was saved by the misreading is still found.

use std::fs;

use serde_json::{Value, json};

use crate::harness::{Federation, Peer, eventually, has, run};

const BATCH: &str = "POST /v1/appointment-batches";
const BOOK: &str = "POST /v1/appointments";

fn with_facility() -> Federation {
    let federation = Federation::start("--peers 2");
    federation.out(
        "facility put F --time-zone UTC --doors 1,2,R1 --hours daily=00:00-24:00 --door-type reefer=R1 \
         --load-type frozen=60@reefer",
    );
    federation
}

fn wish(start: &str, load: &str) -> Value {
    json!({"facility": "F", "start": format!("2100-01-04 {start}"), "minutes": 60, "load": load})
}

fn keyed(peer: &Peer, key: &str, request: &str, body: impl ToString) -> (u16, Value) {
    peer.ask(request, &[("idempotency-key", key)], &body.to_string())
}

#[test]
fn a_name_that_differs_from_anothers_only_in_spacing_is_not_made() {
    let federation = with_facility();
    let plan = json!({"name": "x", "time_zone": "UTC", "slot_minutes": 60, "doors": ["1"], "hours": {}});
    for (path, body) in [("facilities/NAME", plan), ("trailers/NAME/2100-01-04", json!({"pallets": 4}))] {
        let put = |name| format!("PUT /v1/{}", path.replace("NAME", name));
        federation.peers[0].expect(200, &put("DC%204"), body.clone());
        federation.peers[1].refuses(
            409,
            &put("dc4"),
            body.clone(),
            "only in spacing from DC 4, which b0 owns",
        );
        federation.peers[1].expect(200, &put("DC-4"), body);
    }
}

/// A log that began under version 2 may have names that no deed tells of, so its list is searched.
#[test]
fn making_a_facility_or_a_run_reads_no_list_of_the_others() {
    for (flags, most) in [("", 2.0), ("--protocol 2", 6.0)] {
        let federation = Federation::start(&format!("--peers 1 --epoch-blocks 12 {flags}"));
        let peer = &federation.peers[0];
        federation.out("upgrade ready");
        let is_newest = || peer.get("/v1/status")["protocol"] == proofs::Protocol::NEWEST.0;
        eventually("the log runs the newest version", || is_newest().then_some(()));
        let plan = json!({"name": "x", "time_zone": "UTC", "slot_minutes": 60, "doors": ["1"], "hours": {}});
        for (path, body) in [("facilities/NAME", plan), ("trailers/NAME/2100-01-04", json!({"pallets": 4}))] {
            let put = |name: &str| format!("PUT /v1/{}", path.replace("NAME", name));
            let fetched = |name: &str| {
                let sent = || peer.metric(r#"offered_bytes_total{kind="rows"}"#);
                let before = sent();
                peer.expect(200, &put(name), body.clone());
                sent() - before
            };
            let make = |names: std::ops::Range<u32>| {
                names.for_each(|nth| _ = peer.expect(200, &put(&format!("Yard%20{nth}")), body.clone()))
            };
            make(0..5);
            let among_few = fetched("Yard%20998");
            std::thread::scope(|all| {
                (1..100).for_each(|nth| _ = all.spawn(move || make(9 * nth..9 * nth + 9)))
            });
            // Proofs grow with the runs that are not yet folded, which an idle minute would end.
            let among_many = fetched("Yard%20999");
            assert!(
                0.0 < among_few && among_many < most * among_few + 30_000.0,
                "{among_few}, then {among_many}"
            );
            peer.refuses(409, &put("ya%20rd457"), body.clone(), "only in spacing from Yard 457");
        }
    }
}

#[test]
fn no_flag_and_no_part_of_one_is_dropped() {
    let federation = with_facility();
    let mut put =
        federation.command("facility put F --json --door-type reefer=1 --door-type reefer=r1 --doors");
    let plan = run(put.arg(r#"1,"Bay 1, North",R1"#)).json(0);
    has(&plan, json!({"doors": ["1", "Bay 1, North", "R1"], "door_types": {"reefer": ["1", "R1"]}}));
    let book = "appointment book F 2100-01-04T1:00 --minutes 60 --load L1";
    federation.out("facility put F --load-type dry=90 --request-key used");
    for (words, cause) in [
        ("facility put F --load-type dry=60 --load-type dry=90", "gives dry twice"),
        ("facility put F --load-type dry=60 --load-type none", "both `none` and dry"),
        (&format!(r#"{book} --details {{"po":1,"po":2}}"#), "`po` is given twice"),
        (&format!("{book} --latest-start 3pm"), "Add AM or PM"),
    ] {
        federation.run(words).says(1, cause);
        federation.run(&format!("{words} --request-key k")).says(1, cause);
        federation.run(&format!("{words} --request-key used")).says(4, cause);
    }
}

#[test]
fn a_body_that_would_be_ignored_or_rounded_is_refused_unless_its_key_has_an_answer() {
    let federation = with_facility();
    let peer = &federation.peers[0];
    let weighing = |tons: &str| {
        wish("08:00Z", "L1").to_string().replace('}', &format!(r#", "details": {{"t": {tons}}}}}"#))
    };
    let (status, answer) = keyed(peer, "book", BOOK, weighing("0.50000000000000000001"));
    assert!(status == 400 && answer.to_string().contains("too many digits"), "{answer}");
    let booked = keyed(peer, "book", BOOK, weighing("0.5")).1;
    has(&keyed(peer, "book", BOOK, weighing("0.50000000000000000001")).1, json!({"repeat": true}));

    let cancel = format!("DELETE /v1/appointments/{}", booked["appointment"]["id"].as_str().unwrap());
    peer.refuses(400, &cancel, json!({"replaces": 1}), "takes no body");
    peer.refuses(400, "GET /v1/keys/dock/a", json!({"min_height": 1}), "takes no body");
    assert_eq!(keyed(peer, "cancel", &cancel, json!({"replaces": 1})).0, 400);
    has(&keyed(peer, "cancel", &cancel, json!({})).1, json!({"result": "done"}));
    has(&keyed(peer, "cancel", &cancel, json!({"replaces": 1})).1, json!({"result": "done", "repeat": true}));
}

#[test]
fn a_plan_that_was_saved_by_a_misreading_keeps_its_answer() {
    let federation = with_facility();
    let put = |key: &str, door: &str, hours: &str| {
        let plan = json!({"name": "x", "time_zone": "UTC", "slot_minutes": 60, "doors": [door], "hours": {"mon": [hours]}});
        keyed(&federation.peers[0], key, "PUT /v1/facilities/G", plan)
    };
    let first = put("old", "\"1 thru 2\"", "01:00-17:00");
    assert_eq!([first.0, put("edit", "9", "8-16").0, put("unclear", "9", "1-5pm").0], [200, 200, 422]);
    assert_eq!(put("old", "1 thru 2", "1-5pm"), first);
    has(&put("new", "1 thru 2", "8-16").1, json!({"doors": ["1", "2"]}));
}

#[test]
fn a_row_that_was_booked_by_a_misreading_is_not_booked_again() {
    let federation = with_facility();
    let peer = &federation.peers[0];
    let mut misread = wish("8:00", "L1");
    misread["details"] = json!({"LoadType": "frozen"});
    let first = keyed(peer, "old", BATCH, json!({"appointments": [misread]})).1["rows"][0].take();
    let csv = "facility,start,minutes,load,LoadType\nF,2100-01-04 8:00,60,L1,frozen\n";
    let two_exports = format!("{csv}facility,start,minutes,LoadType,load\n");
    for csv in [csv, &two_exports] {
        let again = keyed(peer, "old", BATCH, json!({"csv": csv})).1;
        has(&again["rows"][0], json!({"result": "already", "appointment": first["appointment"]}));
    }
    assert_eq!(keyed(peer, "new", BATCH, json!({"csv": two_exports})).0, 422);
    let again = peer.expect(200, BATCH, json!({"csv": format!("{csv}F,2100-01-04 8:00,60,L2,frozen")}));
    assert!(again["rows"][0]["message"].as_str().unwrap().contains("its appointment for this row stands"));
    has(&again["rows"][1]["appointment"], json!({"door": "R1"}));
}

#[test]
fn a_keyed_row_is_found_by_its_misreading_and_is_booked_as_it_was_meant() {
    let federation = with_facility();
    let peer = &federation.peers[0];
    let csv = "facility,start,minutes,load,Door #\nF,2100-01-04 8:00,60,L1,2\n";
    let booked = [0, 1].map(|offset| {
        let step = json!({"csv": csv, "weeks": 2, "offset": offset, "limit": 1});
        keyed(peer, "k", BATCH, step).1["rows"][0]["appointment"].take()
    });
    let mut misread = wish("8:00", "L1");
    misread["details"] = json!({"Door #": "2"});
    let again = keyed(peer, "k", BATCH, json!({"appointments": [misread], "weeks": 2})).1;
    for (week, first) in booked.iter().enumerate() {
        has(first, json!({"door": "2"}));
        has(&again["rows"][week], json!({"result": "already", "appointment": first}));
    }
}

#[test]
fn a_step_that_asks_for_a_rows_misreading_is_another_request() {
    let federation = with_facility();
    let csv = "facility,start,minutes,load,Door #\nF,2100-01-04 8:00,60,L1,2\n";
    let mut misread = wish("8:00", "L1");
    misread["details"] = json!({"Door #": "2"});
    let steps = [(0, "csv", json!(csv)), (1, "appointments", json!([misread])), (2, "csv", json!(csv))];
    let [first, other, last] = steps.map(|(offset, field, rows)| {
        // The two readings describe different appointments, so each would be in the other's way.
        let step = json!({field: rows, "weeks": 3, "offset": offset, "limit": 1, "second_door": true});
        keyed(&federation.peers[0], "k", BATCH, step).1
    });
    has(&other, json!({"kind": "key_reused"}));
    assert_eq!([first, last].map(|it| it["rows"][0]["appointment"]["door"].clone()), ["2", "2"]);
    federation.run("appointment list --load L1 --all").says(0, "2 in all");
}

#[test]
fn a_trips_file_and_a_request_key_are_taken_as_people_save_and_type_them() {
    let federation = with_facility();
    let trip = json!({"appointments": [wish("08:00", "CAFE\u{301}")]});
    fs::write(federation.path("trip.json"), format!("\u{feff}{trip}")).unwrap();
    federation.run("appointment trip trip.json --request-key Müller-7").says(0, "2100-01-04T08:00");
    federation.run("appointment list --load café").says(0, "1 in all");
}

#[test]
fn a_refusal_names_its_true_cause() {
    let federation = with_facility();
    let peer = &federation.peers[0];
    let doors = Vec::from_iter((0..256).map(|door| format!("North Building Door {door:03}")));
    let plan = json!({"doors": doors, "door_types": {"reefer": doors, "dry": doors}});
    federation.out("facility put F --hours daily=06:00-18:00 --closed 2100-01-04");
    let (mut window, mut endless) = (wish("05:00Z", "L1"), wish("08:00Z", "L1"));
    window["latest_start"] = json!("2100-01-04 12:00Z");
    endless.as_object_mut().unwrap().remove("minutes");
    let said = [("PATCH /v1/facilities/F", plan), (BOOK, window), (BOOK, endless)]
        .map(|(request, body)| peer.ask(request, &[], &body.to_string()).1.to_string());
    let said = format!("{said:?} {}", federation.out("facility visits --help"));
    let causes =
        ["a plan has up to 16384 bytes", "is closed from", "`minutes` is missing", "from 24 hours ago"];
    assert_eq!(causes.map(|cause| said.contains(cause)), [true; 4], "{said}");
}

#[test]
fn a_closure_strands_a_marked_visit_only_once_its_mark_is_taken_back() {
    let federation = with_facility();
    let [owner, holder] = [0, 1].map(|nth| &federation.peers[nth]);
    let booked = holder.expect(200, BOOK, wish("08:00Z", "L1"));
    let id = booked["appointment"]["id"].as_str().unwrap();
    let mark = |state| {
        owner.expect(200, &format!("POST /v1/facilities/F/appointments/{id}/state"), json!({"state": state}))
    };
    mark("arrived");
    federation.out("facility put F --closed 2100-01-04");
    for (state, is_stranded) in [("completed", false), ("booked", true), ("arrived", false)] {
        mark(state);
        let get = |peer: &Peer, path: &str| peer.expect(200, &format!("GET /v1/{path}"), Value::Null);
        let now = get(holder, &format!("appointments/{id}"));
        let history = get(holder, &format!("appointments/{id}/history"));
        let told = &history["revisions"].as_array().unwrap().last().unwrap()["appointment"];
        let day = get(owner, "facilities/F/day?day=2100-01-04");
        for view in [&now, told, &day["holdings"][0]] {
            assert_eq!(
                (&view["state"], view["stranded"].is_string()),
                (&json!(state), is_stranded),
                "{view}"
            );
        }
    }
}

#[test]
fn a_series_warns_that_the_facilitys_date_differs() {
    let federation = with_facility();
    // The two zones are 25 hours apart.
    federation.out("facility put F --time-zone Pacific/Pago_Pago");
    for flag in ["--dry-run", "--weeks 2"] {
        let mut book = federation.command(&format!("appointment book F --minutes 60 --load L1 {flag}"));
        let ran = run(book.arg("tomorrow 8am").env("TZ", "Pacific/Kiritimati"));
        assert!(ran.code == Some(0) && ran.errors.contains("set TZ=Pacific/Pago_Pago"), "{ran:?}");
    }
}
