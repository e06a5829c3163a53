//! Windows, holds, trips, edits and searches.

use serde_json::{Value, json};

use super::{DAY, always_open, at, columns, plan, wish, with};
use crate::harness::{Federation, eventually, has};

const BOOK: &str = "POST /v1/appointments";

#[test]
fn racers_for_a_window_get_its_earliest_starts_and_the_rest_find_it_taken() {
    let federation = Federation::start("--peers 2 --shards 2");
    let [owner, acme] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/F", always_open("America/Chicago", 30));
    let window = |load: &str| with(wish("F", "16:10", 60, load), json!({"latest_start": at("19:30")}));
    let book = |load: &str| acme.once(load, BOOK, &window(load));
    let loads = ["L1", "L2", "L3", "L4", "L5", "L6"];
    let answers = std::thread::scope(|threads| {
        loads.map(|load| threads.spawn(move || book(load))).map(|it| it.join().unwrap())
    });
    let mut starts =
        Vec::from_iter(answers.iter().filter_map(|answer| answer["appointment"]["start"].as_str()));
    starts.sort();
    assert_eq!(starts, ["16:30", "17:30", "18:30", "19:30"].map(at));
    for (load, answer) in loads.iter().zip(&answers) {
        assert_eq!(book(load)["appointment"], answer["appointment"]);
        match answer["appointment"]["id"].as_str() {
            Some(id) => assert_eq!(acme.get(&format!("/v1/appointments/{id}")), answer["appointment"]),
            None => has(answer, json!({"result": "taken"})),
        }
    }
    acme.refuses(
        422,
        BOOK,
        with(window("L7"), json!({"latest_start": at("08:00")})),
        "no earlier than start",
    );

    owner.expect(200, "PUT /v1/facilities/G", plan(&["A"]));
    let week = format!(
        "appointment book G {} --minutes 60 --load L8 --latest-start 2100-01-11T12:00:00-06:00 --json",
        at("17:30")
    );
    for repeat in [false, true] {
        let answer = federation.run(&week).json(0);
        assert_eq!(
            (&answer["repeat"], &answer["appointment"]["start"]),
            (&json!(repeat), &json!("2100-01-11T06:00:00-06:00"))
        );
    }
}

#[test]
fn a_hold_keeps_its_door_until_it_lapses_and_a_move_does_not_prolong_it() {
    let federation = Federation::start("--peers 2 --shards 2");
    let [acme, bolt] = &federation.peers[..] else { panic!() };
    bolt.expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    let hold = |clock, seconds| with(wish("F", clock, 60, clock), json!({"hold_seconds": seconds}));
    acme.refuses(422, BOOK, hold("08:00", 0), "hold_seconds");
    let short = acme.once("short", BOOK, &hold("08:00", 5))["appointment"].clone();
    let long = acme.post("/v1/appointments", hold("10:00", 3600))["appointment"].clone();
    let [short_id, long_id] = [&short, &long].map(|held| held["id"].as_str().unwrap());
    has(&bolt.post("/v1/appointments", wish("F", "10:00", 60, "L")), json!({"result": "taken"}));
    let moved = acme.post(&format!("/v1/appointments/{long_id}/move"), json!({"start": at("10:30")}));
    has(
        &moved["appointment"],
        json!({"state": "held", "lapses_at": long["lapses_at"], "start": at("10:30")}),
    );
    for _ in 0..2 {
        federation.run(&format!("appointment confirm {long_id} --request-key yes")).says(0, "Confirmed");
    }
    has(
        &acme.get(&format!("/v1/appointments/{long_id}")),
        json!({"state": "booked", "change": "confirmed", "sequence": 2}),
    );

    let path = format!("/v1/appointments/{short_id}");
    eventually("the hold lapses", || (acme.get(&path)["state"] == "lapsed").then_some(()));
    acme.refuses(409, &format!("POST {path}/confirm"), Value::Null, "has lapsed");
    let repeat = acme.once("short", BOOK, &hold("08:00", 5));
    assert_eq!((&repeat["appointment"], &repeat["current"]["state"]), (&short, &json!("lapsed")));
    bolt.appoint(wish("F", "08:00", 60, "L"));
    assert_eq!(acme.lists(&format!("/v1/appointments?day={DAY}"), &["state"]), json!([["booked"]]));
    assert_eq!(
        acme.lists(&format!("/v1/appointments?day={DAY}&cancelled=true"), &["state"]),
        json!([["lapsed"], ["booked"]])
    );
}

#[test]
fn a_trip_is_booked_whole_or_not_at_all() {
    let federation = Federation::start("--peers 3 --shards 2");
    let [acme, shipper, receiver] = &federation.peers[..] else { panic!() };
    shipper.expect(200, "PUT /v1/facilities/F", plan(&["A", "B"]));
    receiver.expect(200, "PUT /v1/facilities/G", plan(&["A"]));
    receiver.expect(200, &format!("PUT /v1/trailers/T/{DAY}"), json!({"pallets": 4}));
    receiver.appoint(wish("G", "12:00", 60, "L0"));
    let pickup = wish("F", "08:00", 60, "L1");
    let trip = |clock, pallets| json!({"appointments": [pickup, wish("G", clock, 60, "L1")], "space": {"trailer": "T", "day": DAY, "pallets": pallets}});
    for taken in [trip("12:00", 3), trip("14:00", 5), json!({"appointments": [pickup, pickup, pickup]})] {
        has(&acme.post("/v1/trips", taken.clone()), json!({"result": "taken"}));
        has(&acme.once(&taken.to_string(), "POST /v1/trips", &taken), json!({"result": "taken"}));
    }
    acme.refuses(422, "POST /v1/trips", json!({"appointments": vec![&pickup; 11]}), "at most 10");
    assert_eq!(acme.lists("/v1/appointments?load=L1&cancelled=true", &["id"]), json!([]));

    let booked = acme.once("trip", "POST /v1/trips", &trip("14:00", 3));
    assert_eq!(
        columns(&booked["appointments"], &["facility", "start"]),
        json!([["F", at("08:00")], ["G", at("14:00")]])
    );
    assert_eq!(acme.get("/v1/appointments?load=L1")["appointments"], booked["appointments"]);
    assert_eq!(receiver.get(&format!("/v1/trailers/T/{DAY}"))["bookings"], json!([booked["space"]]));
    shipper.rule(booked["appointments"][0]["id"].as_str().unwrap(), "evicted");
    let repeat = acme.once("trip", "POST /v1/trips", &trip("14:00", 3));
    has(&repeat, json!({"repeat": true, "appointments": booked["appointments"], "space": booked["space"]}));
    assert_eq!(columns(&repeat["current_appointments"], &["state"]), json!([["evicted"], ["booked"]]));

    let both = json!({"appointments": [pickup, with(pickup.clone(), json!({"door": "A"}))]});
    std::fs::write(federation.path("trip.json"), both.to_string()).unwrap();
    let answer = federation.run("appointment trip trip.json --json").json(0);
    assert_eq!(columns(&answer["appointments"], &["door"]), json!([["B"], ["A"]]));
}

#[test]
fn a_facilitys_day_shows_a_load_as_it_was_at_the_days_height() {
    let federation = Federation::start("--peers 2 --shards 2");
    let [acme, owner] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    let ids = [8, 9, 10, 11, 12, 13].map(|hour| acme.appoint(wish("F", &format!("{hour:02}:00"), 60, "L0")));
    let path = format!("/v1/facilities/F/day?day={DAY}");
    // A read that waited for a proof of freshness would always begin just after a block.
    let path = format!("{path}&min_height={}", owner.get(&path)["height"]);
    let edit = |id: &str, nth| {
        let load = json!({"load": format!("L{nth}")});
        acme.expect(200, &format!("PATCH /v1/appointments/{id}"), load)["height"].as_u64().unwrap()
    };
    let (edits, days) = std::thread::scope(|scope| {
        let editing = ids.map(|id| scope.spawn(move || Vec::from_iter((1..=30).map(|nth| edit(&id, nth)))));
        let read = || editing.iter().any(|it| !it.is_finished()).then(|| owner.get(&path));
        let days = std::thread::scope(|scope| {
            let readers = [(); 4].map(|()| scope.spawn(|| Vec::from_iter(std::iter::from_fn(read))));
            readers.map(|reader| reader.join().unwrap()).concat()
        });
        (editing.map(|it| it.join().unwrap()), days)
    });
    assert!(!days.is_empty());
    for day in days {
        let height = day["height"].as_u64().unwrap();
        let loads = edits.each_ref().map(|made| [format!("L{}", made.partition_point(|at| *at <= height))]);
        assert_eq!(columns(&day["holdings"], &["load"]), json!(loads), "at height {height}");
    }
}

#[test]
fn an_edited_load_is_what_every_view_and_search_shows_wherever_it_moves() {
    let federation = Federation::start("--peers 3 --shards 2");
    let [acme, owner, bolt] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/F", plan(&["A", "B"]));
    let request = wish("F", "08:00", 60, "L1");
    let id = acme.once("L1", BOOK, &request)["appointment"]["id"].as_str().unwrap().to_owned();
    let (path, found) = (format!("/v1/appointments/{id}"), |query| {
        acme.lists(&format!("/v1/appointments?load={query}"), &["id"])
    });
    assert_eq!(found("l1"), json!([[id]]));

    let details = json!({"details": {"notes": "x".repeat(8000)}});
    has(
        &acme.once("edit", &format!("PATCH {path}"), &with(details.clone(), json!({"load": "L9"}))),
        json!({"result": "done"}),
    );
    federation.run(&format!("appointment edit {id} --load L2")).says(0, "Edited");
    has(
        &acme.once("edit", &format!("PATCH {path}"), &with(details.clone(), json!({"load": "L9"}))),
        json!({"repeat": true}),
    );
    acme.refuses(409, &format!("PATCH {path}"), json!({"load": "L3", "replaces": 1}), "has been changed");
    acme.refuses(422, &format!("PATCH {path}"), json!({}), "give a new load");
    owner.expect(404, &format!("PATCH {path}"), json!({"load": "L3"}));
    let repeat = acme.once("L1", BOOK, &request);
    assert_eq!([&repeat["appointment"]["load"], &repeat["current"]["load"]], ["L1", "L2"]);

    let later = json!({"start": "2100-03-01T08:00:00-06:00"});
    let edited = with(details, json!({"load": "L2"}));
    has(&acme.post(&format!("{path}/move"), later.clone())["appointment"], edited.clone());
    has(&owner.get("/v1/facilities/F/day?day=2100-03-01")["holdings"][0], edited);
    has(
        &bolt.get("/v1/facilities/F/day?day=2100-03-01")["holdings"][0],
        json!({"load": null, "details": null}),
    );
    assert_eq!([found("L1"), found("L2")], [json!([]), json!([[id]])]);

    bolt.expect(200, "PUT /v1/facilities/G", plan(&["A"]));
    let twice = acme.post("/v1/appointments?warn=true", with(wish("G", "08:00", 30, "L2"), later));
    assert!(twice["result"] == "booked" && twice["warnings"][0].as_str().unwrap().contains(&id), "{twice}");
    assert_eq!(acme.post("/v1/appointments?warn=true", wish("G", "08:00", 30, "L2")).get("warnings"), None);

    // An edit is no move, so it does not accept a stranding.
    owner.expect(200, "PATCH /v1/facilities/F?strand=true", json!({"doors": ["B"]}));
    acme.expect(200, &format!("PATCH {path}"), json!({"load": "L4"}));
    let last =
        acme.get(&format!("{path}/history"))["revisions"].as_array().unwrap().last().unwrap()["appointment"]
            .clone();
    assert!(last["change"] == "edited" && last["stranded"].is_string(), "{last}");
    acme.expect(200, &format!("DELETE {path}"), Value::Null);
    assert_eq!([found("L4"), found("L4&cancelled=true")], [json!([]), json!([[id]])]);
    federation.run("appointment list --load L4 --cancelled").says(0, &format!("{id}  cancelled"));
}
