//! What a modified client could write under protocol version 1, which stays in the frozen folders.

use serde_json::{Value, json};

use super::frozen::{old_appointment, old_facility};
use super::{DAY, at, columns, plan, wish, with};
use crate::harness::{Federation, has};

#[test]
fn rubbish_takes_no_held_door_and_fails_no_honest_request() {
    let cell = |name: &str| format!("facility/f/{DAY}T{name}");
    let pallet = |name: &str| format!("space/{DAY}/t/{name}");
    let forged = |id: &str, change| json!({"id": id, "plan": with(plan(&["A"]), change)});
    let (id, junk) = ("1".repeat(20), "\u{ff}\0");
    let rubbish = json!({
        // Other spellings of cells that acme holds, and keys that are no cells at all.
        cell("14:00Z A"): id, cell("14:00:00Z a"): id, cell("08:00-06:00 a"): id, cell("14:05Z a"): id,
        cell("14:00Z  a"): id, cell("25:00Z a"): id, cell("14:00Z"): junk, cell("14:00Z \u{41e}"): id,
        cell("14:00Z nowhere"): "x".repeat(16384), "facility/f/9999-12-31T23:45Z a": id, "facility/f/zzz": "",
        // Real cells: one with rubbish, and one with acme's id.
        cell("16:00Z a"): junk, cell("17:00Z b"): id, format!("@b2/.freight/loads/{id}"): junk,
        // Facilities and runs that make no sense.
        "facility/g": "{", "facility/g/plan": junk, "facility/F": {"id": "F", "name": "x", "time_zone": "UTC"},
        "facility/h/plan": forged("H", json!({"time_zone": "Nowhere"})), "facility/i/plan": forged("I", json!({"slot_minutes": 0})),
        "facility/j/plan": forged("F", json!({})), format!("space/{DAY}/u"): "-6",
        pallet("0003"): junk, pallet("3"): "x", pallet("0007"): "x", pallet("free"): "-6",
    });
    let federation = Federation::with_rows(
        "",
        &[
            ("b0", old_facility(plan(&["A", "B"]))),
            ("b0", json!({format!("space/{DAY}/t"): {"trailer": "T", "positions": [1, 2, 3, 4, 5, 6]}})),
            ("b1", old_appointment("b1", '1', "A", &at("08:00"), 4, 15)),
            ("b1", json!({pallet("0001"): "2".repeat(20), pallet("0002"): "2".repeat(20)})),
            ("b2", rubbish),
        ],
    );
    let [owner, acme, rogue, _] = &federation.peers[..] else { panic!() };
    let space = format!("/v1/trailers/T/{DAY}/space");

    // No raw write reaches what version 1 stored, or what seats write.
    owner.expect(200, "PUT /v1/facilities/New", plan(&["A"]));
    acme.appoint(wish("New", "08:00", 60, "L0"));
    let rows = ["~facility/new/", "~facility/new/A/", "~held/B1/"]
        .map(|folder| rogue.get(&format!("/v1/folders/{folder}")));
    let new = rows
        .iter()
        .flat_map(|rows| rows["rows"].as_array().unwrap())
        .map(|row| row["key"].as_str().unwrap().into());
    let (run, record) = (format!("space/{DAY}/t"), format!("@b1/.freight/appointments/{id}"));
    let old = [cell("14:45Z a"), "facility/f/plan".into(), "facility/f".into(), pallet("0001"), run, record];
    assert_eq!(new.clone().count(), 5);
    for key in old.into_iter().chain(new) {
        let read = || rogue.get(&format!("/v1/keys/{}", key.replace(' ', "%20")))["value"].clone();
        let before = read();
        for value in [json!("mine"), Value::Null] {
            let (status, answer) =
                rogue.ask("POST /v1/transactions", &[], &json!({"writes": {&key: value}}).to_string());
            assert!(answer["outcome"] == "denied" || status == 403, "{key}: {answer}");
        }
        assert!(before != Value::Null && read() == before, "{key}");
    }

    let holdings = owner.get(&format!("/v1/facilities/F/day?day={DAY}"))["holdings"].clone();
    assert_eq!(
        columns(&holdings, &["holder", "door", "start", "minutes", "load"]),
        json!([
            ["b1", "A", at("08:00"), 60, null],
            ["b2", "A", at("10:00"), 15, null],
            ["b2", "B", at("11:00"), 15, null]
        ])
    );
    assert_eq!(
        columns(&acme.get("/v1/facilities")["facilities"], &["id", "owner"]),
        json!([["F", "b0"], ["New", "b0"]])
    );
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

    // Position 7 counts too, since the run may have had it when it was taken.
    has(&acme.post(&space, json!({"pallets": 3, "load": "L4"})), json!({"result": "taken"}));
    has(&acme.post(&space, json!({"pallets": 2, "load": "L4"})), json!({"result": "booked"}));
    has(&acme.get(&format!("/v1/trailers/T/{DAY}")), json!({"pallets": 6, "free": 0}));
    assert_eq!(
        columns(&acme.get(&format!("/v1/trailers?day={DAY}"))["trailers"], &["trailer"]),
        json!([["T"]])
    );
}
