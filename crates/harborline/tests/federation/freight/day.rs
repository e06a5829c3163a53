//! A dispatcher's day, over HTTP and from the command line.

use serde_json::{Value, json};

use super::{DAY, at, columns, plan, wish, with};
use crate::harness::{Federation, Running, has};

const BOOK: &str = "POST /v1/appointments";

#[test]
fn appointments_are_booked_moved_and_cancelled_whole() {
    let federation = Federation::start("");
    let [owner, acme, bolt, _] = &federation.peers[..] else { panic!() };
    let made = owner.expect(200, "PUT /v1/facilities/ORD-9", plan(&["Door 1", "2"]));
    has(&made, json!({"id": "ORD-9", "owner": "b0", "doors": ["Door 1", "2"]}));
    acme.refuses(403, "PUT /v1/facilities/%20ord-9", plan(&["1"]), "belongs to b0");
    bolt.expect(200, "PUT /v1/facilities/MDW", plan(&["A"]));
    let from = acme.height();

    let details = json!({"details": {"driver": "Sam"}});
    let booked = acme.post("/v1/appointments", with(wish("ord-9 ", "08:00", 90, "L1"), details.clone()));
    let place =
        json!({"facility": "ORD-9", "door": "Door 1", "start": at("08:00"), "minutes": 90, "load": "L1"});
    has(&booked["appointment"], with(place, details));
    let id = booked["appointment"]["id"].as_str().unwrap();
    let respelled = json!({"start": format!("{DAY}T20:30:00+05:30"), "door": " DOOR 1"});
    let overlap = with(wish("Ord-9", "00:00", 30, "L2"), respelled);
    has(&bolt.post("/v1/appointments", overlap.clone()), json!({"result": "taken", "holders": ["b1"]}));
    let retried = acme.post("/v1/appointments", overlap);
    assert!(
        retried["message"].as_str().unwrap().contains(&format!("your own appointment {id}")),
        "{retried}"
    );
    bolt.appoint(wish("ORD-9", "09:00", 60, "L2"));
    has(&bolt.post("/v1/appointments", wish("ORD-9", "09:00", 30, "L3")), json!({"result": "taken"}));

    for (status, change, words) in [
        (422, json!({"start": at("12:15")}), "off the grid"),
        (422, json!({"start": at("17:30")}), "out of hours"),
        (422, json!({"start": "2100-01-05T12:00:00-06:00"}), "is closed"),
        (422, json!({"start": "2024-01-01T12:00:00-06:00"}), "in the past"),
        (422, json!({"start": "2100-01-04T12:00:00"}), "with an offset"),
        (422, json!({"minutes": 45}), "multiple of 30"),
        (422, json!({"door": "9"}), "has no door 9"),
        (404, json!({"facility": "LAX"}), "no facility LAX"),
    ] {
        acme.refuses(status, BOOK, with(wish("ORD-9", "12:00", 60, "L4"), change), words);
    }
    let free = acme.get(&format!("/v1/facilities/ord-9/free?day={DAY}&minutes=150"));
    assert_eq!(columns(&free["free"], &["start", "door"])[0], json!([at("06:00"), "2"]));
    assert_eq!(columns(&free["free"], &["start", "door"])[2], json!([at("09:30"), "Door 1"]));

    // A request key books once, through any peer's program, and serves no other request.
    let once =
        |clock| acme.ask(BOOK, &[("idempotency-key", "L5")], &wish("MDW", clock, 30, "L5").to_string());
    let (first, again) = (once("07:00").1, once("07:00").1);
    has(&again, json!({"appointment": first["appointment"], "height": first["height"], "repeat": true}));
    assert_eq!(once("07:30").0, 409);

    // A move may overlap its old time, and one that fails leaves the appointment as it was.
    let (path, list) = (format!("/v1/appointments/{id}"), format!("/v1/appointments?day={DAY}"));
    let moved = acme.post(&format!("{path}/move"), json!({"start": at("08:30")}));
    has(&moved["appointment"], json!({"id": id, "door": "Door 1", "start": at("08:30"), "load": "L1"}));
    has(
        &acme.post(&format!("{path}/move"), json!({"start": at("08:30"), "door": "2"})),
        json!({"result": "taken"}),
    );
    bolt.refuses(404, &format!("DELETE {path}"), Value::Null, "b2 has no appointment");
    bolt.appoint(with(wish("ORD-9", "08:00", 30, "L6"), json!({"door": "door 1"})));
    assert_eq!(
        columns(&acme.get(&list)["appointments"], &["facility", "start", "load"]),
        json!([["MDW", at("07:00"), "L5"], ["ORD-9", at("08:30"), "L1"]])
    );
    federation.settle();
    let board = format!("/v1/facilities/ORD-9/day?day={DAY}");
    let seen =
        |peer: &crate::harness::Peer| columns(&peer.get(&board)["holdings"], &["holder", "minutes", "load"]);
    assert_eq!(seen(owner), json!([["b2", 30, "L6"], ["b1", 90, "L1"], ["b2", 60, "L2"]]));
    assert_eq!(seen(acme), json!([["b2", 30, null], ["b1", 90, "L1"], ["b2", 60, null]]));
    assert_eq!(
        columns(&acme.get("/v1/facilities")["facilities"], &["id", "owner"]),
        json!([["MDW", "b2"], ["ORD-9", "b0"]])
    );

    federation.run(&format!("appointment receipt {id} moved --broker b1")).says(0, "Saved");
    federation.run(&format!("appointment receipt {id} moved --broker b1")).says(1, "moved exists");
    federation.run("verify moved --genesis genesis").says(0, &at("08:30"));
    has(&acme.expect(200, &format!("DELETE {path}"), Value::Null), json!({"result": "done"}));
    acme.refuses(409, &format!("POST {path}/move"), json!({"start": at("13:00")}), "cancelled");
    bolt.appoint(with(wish("ORD-9", "08:30", 90, "L7"), json!({"door": "door 1"})));
    assert_eq!(columns(&acme.get(&list)["appointments"], &["load"]), json!([["L5"]]));
    let history = acme.get(&format!("{path}/history"));
    let revisions: Value =
        history["revisions"].as_array().unwrap().iter().map(|each| each["appointment"].clone()).collect();
    assert_eq!(
        columns(&revisions, &["state", "start"]),
        json!([["booked", at("08:00")], ["booked", at("08:30")], ["cancelled", at("08:30")]])
    );

    // The feed has this broker's changes and no others, and goes on from any height that it gave.
    for (from, wanted) in [
        (json!(from), &[("booked", "L1"), ("booked", "L5"), ("moved", "L1"), ("cancelled", "L1")][..]),
        (moved["height"].clone(), &[("cancelled", "L1")]),
    ] {
        let watch = Running::start(
            &mut federation.command(&format!("appointment watch --json --broker b1 --from {from}")),
        );
        for (kind, load) in wanted {
            let change: Value = serde_json::from_str(&watch.line_with("")).unwrap();
            assert_eq!((&change["kind"], &change["appointment"]["load"]), (&json!(kind), &json!(load)));
        }
    }
}

#[test]
fn no_edit_silently_strands_an_appointment_or_oversells_a_trailer() {
    let federation = Federation::start("");
    let [owner, acme, bolt, _] = &federation.peers[..] else { panic!() };
    let (put, doors) = ("PUT /v1/facilities/F", plan(&["1", "2"]));
    owner.expect(200, put, doors.clone());
    let id = acme.appoint(with(wish("F", "08:00", 60, "L1"), json!({"door": "2"})));
    for edit in [
        json!({"doors": ["1"]}),
        json!({"hours": {"mon": ["08:30", "18:00"]}}),
        json!({"time_zone": "Asia/Tokyo"}),
        json!({"closures": [{"start": DAY, "end": DAY}]}),
        json!({"closures": [{"start": at("08:45"), "end": at("12:00"), "door": "2"}]}),
    ] {
        owner.refuses(409, put, with(doors.clone(), edit), "would strand b1's appointment");
    }
    owner.expect(200, put, with(doors.clone(), json!({"slot_minutes": 20})));
    has(
        &bolt.post("/v1/appointments", with(wish("F", "08:40", 20, "L2"), json!({"door": "2"}))),
        json!({"result": "taken"}),
    );

    // Finer slots leave the appointment all of its time.
    let closed = json!({"slot_minutes": 15, "closures": [{"start": DAY, "end": DAY, "door": "1"}]});
    let version = &owner.expect(200, put, with(doors.clone(), closed))["version"];
    bolt.refuses(422, BOOK, with(wish("F", "10:00", 15, "L2"), json!({"door": "1"})), "is closed");
    has(&bolt.post("/v1/appointments", wish("F", "08:45", 15, "L2")), json!({"result": "taken"}));
    let forced = owner.expect(200, &format!("{put}?strand=true&replaces={version}"), plan(&["1"]));
    assert_eq!(columns(&forced["stranded"], &["holder", "id"]), json!([["b1", id]]));
    federation.settle();
    federation.run(&format!("appointment list {DAY} --broker b1")).says(0, "STRANDED: F has no door 2");
    federation.run(&format!("appointment move {id} {DAY}T08:00 --broker b1")).says(0, "door 1 at F");

    // Of an edit and a booking that race, only one is saved.
    for round in 0..8 {
        let (put, facility) = (format!("PUT /v1/facilities/R{round}"), format!("R{round}"));
        owner.expect(200, &put, doors.clone());
        let request = with(wish(&facility, "08:00", 30, "L3"), json!({"door": "2"})).to_string();
        let statuses = std::thread::scope(|scope| {
            let edit = scope.spawn(|| owner.ask(&put, &[], &plan(&["1"]).to_string()).0);
            (bolt.ask(BOOK, &[], &request).0, edit.join().unwrap())
        });
        assert!(matches!(statuses, (200, 409) | (422, 200)), "{statuses:?}");
    }

    let (run, space) = (format!("PUT /v1/trailers/T7/{DAY}"), format!("/v1/trailers/t7/{DAY}/space"));
    has(&owner.expect(200, &run, json!({"pallets": 10})), json!({"pallets": 10, "free": 10}));
    acme.refuses(403, &run, json!({"pallets": 99}), "belongs to b0");
    let first = acme.post(&space, json!({"pallets": 6, "load": "L4"}));
    has(
        &bolt.post(&space, json!({"pallets": 5, "load": "L5"})),
        json!({"result": "taken", "holders": ["b1"]}),
    );
    has(&bolt.post(&space, json!({"pallets": 4, "load": "L5"})), json!({"result": "booked"}));
    owner.refuses(409, &run, json!({"pallets": 9}), "10 pallets are sold");
    let release = format!("trailer release T7 {DAY} {}", first["space"]["id"].as_str().unwrap());
    federation.run(&format!("{release} --broker b2")).says(1, "b2 has no booking");
    federation.run(&format!("{release} --broker b1")).says(0, "Gave back");
    let shrunk = owner.expect(200, &run, json!({"pallets": 5}));
    assert_eq!(
        (&shrunk["free"], columns(&shrunk["bookings"], &["holder", "load"])),
        (&json!(1), json!([["b2", "L5"]]))
    );
    federation.run(&format!("trailer book T7 {DAY} --pallets 2 --load L6 --broker b1")).says(3, "1 of its 5");
    federation.run(&format!("trailer book T7 {DAY} --pallets 1 --load L6 --broker b1")).says(0, "Booked");
    federation.run(&format!("trailer list {DAY}")).says(0, "T7  5 pallets, owned by b0");
}
