//! A modified client, played by raw writes through a broker's own gateway.

use serde_json::{Value, json};

use super::{DAY, at, columns, plan, wish, with};
use crate::harness::{Federation, has};

#[test]
fn rubbish_takes_no_held_door_and_fails_no_honest_request() {
    let federation = Federation::start("");
    let [owner, acme, rogue, _] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/F", plan(&["A", "B"]));
    owner.expect(200, &format!("PUT /v1/trailers/T/{DAY}"), json!({"pallets": 6}));
    let (id, space) = (acme.appoint(wish("F", "08:00", 60, "L1")), format!("/v1/trailers/T/{DAY}/space"));
    has(&acme.post(&space, json!({"pallets": 2, "load": "L1"})), json!({"result": "booked"}));
    federation.settle();

    let cell = |name: &str| format!("facility/f/{DAY}T{name}");
    let pallet = |name: &str| format!("space/{DAY}/t/{name}");
    let (record, load) = (format!("@b1/.freight/appointments/{id}"), format!("@b1/.freight/loads/{id}"));
    let held = [
        cell("14:45Z a"),
        "facility/f/plan".into(),
        "facility/f".into(),
        pallet("0001"),
        format!("space/{DAY}/t"),
    ];
    for key in held.into_iter().chain([record, load.clone()]) {
        assert_ne!(
            rogue.get(&format!("/v1/keys/{}", key.replace(' ', "%20")))["value"],
            Value::Null,
            "{key}"
        );
        for value in [json!("mine"), Value::Null] {
            has(
                &rogue.post("/v1/transactions", json!({"writes": {&key: value}})),
                json!({"outcome": "denied"}),
            );
        }
    }

    let stored_plan: Value =
        serde_json::from_str(rogue.get("/v1/keys/facility/f/plan")["value"].as_str().unwrap()).unwrap();
    let forged = |id: &str, change| with(with(stored_plan.clone(), json!({"id": id})), change).to_string();
    let no_slots = json!({"plan": with(plan(&["A"]), json!({"slot_minutes": 0}))});
    let binary = json!({"base64": "/wD+"});
    rogue.put(json!({
        // Other spellings of cells that acme holds, and keys that are no cells at all.
        cell("14:00Z A"): id, cell("14:00:00Z a"): id, cell("08:00-06:00 a"): id, cell("14:05Z a"): id,
        cell("14:00Z  a"): id, cell("25:00Z a"): id, cell("14:00Z"): binary, cell("14:00Z \u{41e}"): id,
        cell("14:00Z nowhere"): "x".repeat(16384), "facility/f/9999-12-31T23:45Z a": id, "facility/f/zzz": "",
        // Real cells: one with rubbish, and one with acme's id and a copy of acme's sealed load.
        cell("16:00Z a"): binary, cell("17:00Z b"): id,
        format!("@b2/.freight/loads/{id}"): rogue.get(&format!("/v1/keys/{load}"))["value"],
        // Facilities and runs that make no sense.
        "facility/g": "{", "facility/g/plan": binary, "facility/F": json!({"id": "F", "name": "x", "time_zone": "UTC"}).to_string(),
        "facility/h/plan": forged("H", json!({"plan": with(plan(&["A"]), json!({"time_zone": "Nowhere"}))})), "facility/i/plan": forged("I", no_slots),
        "facility/j/plan": forged("F", json!({})), format!("space/{DAY}/u"): "-6",
        pallet("0003"): binary, pallet("3"): "x", pallet("0007"): "x", pallet("free"): "-6",
    }));
    federation.settle();

    let holdings = owner.get(&format!("/v1/facilities/F/day?day={DAY}"))["holdings"].clone();
    assert_eq!(
        columns(&holdings, &["holder", "door", "start", "minutes", "load"]),
        json!([
            ["b1", "A", at("08:00"), 60, "L1"],
            ["b2", "A", at("10:00"), 15, null],
            ["b2", "B", at("11:00"), 15, null]
        ])
    );
    assert_eq!(columns(&acme.get("/v1/facilities")["facilities"], &["id", "owner"]), json!([["F", "b0"]]));
    assert_eq!(
        acme.get(&format!("/v1/facilities/F/free?day={DAY}"))["free"].as_array().unwrap().len(),
        48 - 4
    );
    let squatted = with(wish("F", "10:00", 30, "L2"), json!({"door": "A"}));
    has(&acme.post("/v1/appointments", squatted), json!({"result": "taken", "holders": ["b2"]}));
    has(&acme.post("/v1/appointments", wish("F", "10:00", 30, "L2"))["appointment"], json!({"door": "B"}));
    for facility in ["G", "H", "I", "J"] {
        acme.refuses(409, "POST /v1/appointments", wish(facility, "08:00", 30, "L3"), "b2 holds facility");
    }
    has(
        &acme.post(&format!("/v1/appointments/{id}/move"), json!({"start": at("08:30")})),
        json!({"result": "booked"}),
    );
    has(&acme.expect(200, &format!("DELETE /v1/appointments/{id}"), Value::Null), json!({"result": "done"}));
    // Rubbish is no appointment, so it holds up no edit, and the owner can overrule what passes for one.
    owner.expect(200, "PUT /v1/facilities/F", plan(&["B"]));
    owner.expect(200, "PUT /v1/facilities/F?strand=true", plan(&["C"]));

    has(&acme.post(&space, json!({"pallets": 4, "load": "L4"})), json!({"result": "taken"}));
    has(&acme.post(&space, json!({"pallets": 3, "load": "L4"})), json!({"result": "booked"}));
    has(&acme.get(&format!("/v1/trailers/T/{DAY}")), json!({"pallets": 6, "free": 0}));
    assert_eq!(
        columns(&acme.get(&format!("/v1/trailers?day={DAY}"))["trailers"], &["trailer"]),
        json!([["T"]])
    );
}
