//! Freight's writes, before the switch and after it, on what the last release booked.

use serde_json::{Value, json};

use super::fixture::Version1;
use super::{DAY, rows};
use crate::harness::has;

fn id<'a>(old: &'a Version1, key: &str, what: &str) -> &'a str {
    old.answer(key)[what]["id"].as_str().unwrap()
}

/// A new request for the door and the time that `key` booked.
fn over(old: &Version1, key: &str) -> Value {
    let was = &old.answer(key)["appointment"];
    json!({"facility": "ORD-17", "door": was["door"], "start": was["start"], "minutes": 30, "load": format!("over {key}")})
}

#[test]
fn freight_is_written_only_after_the_switch_and_what_was_booked_before_can_be_moved_and_cancelled() {
    let old = Version1::open();
    let [owner, acme, bolt, late] = &old.federation.peers[..] else { panic!() };
    let (first, run) = (
        format!("/v1/appointments/{}", id(&old, "before-recovery", "appointment")),
        format!("/v1/trailers/T7/{DAY}"),
    );
    let later =
        old.answer("before-recovery")["appointment"]["start"].as_str().unwrap().replace("T08:00", "T08:30");
    let writes = [
        (acme, format!("POST {first}/move"), json!({"start": later})),
        (acme, format!("DELETE /v1/appointments/{}", id(&old, "after-rekey", "appointment")), Value::Null),
        (acme, format!("DELETE {run}/space/{}", id(&old, "pallets-kept", "space")), Value::Null),
        (late, "POST /v1/appointments".into(), over(&old, "before-recovery")),
        (late, "POST /v1/appointments".into(), over(&old, "after-rekey")),
        (late, format!("POST {run}/space"), json!({"pallets": 16, "load": "new"})),
        (owner, "PATCH /v1/facilities/ORD-17".into(), json!({"doors": ["3", "2", "1"], "slot_minutes": 10})),
        (owner, format!("PUT {run}"), json!({"pallets": 27})),
    ];
    let send = |(nth, (peer, request, body)): (usize, &(&crate::harness::Peer, String, Value))| {
        peer.ask(request, &[("idempotency-key", &nth.to_string())], &body.to_string())
    };
    // Another call under the same key may be held up until after the switch, so none is told "nothing changed".
    for (status, answer) in writes.iter().enumerate().map(send) {
        let is_unknown = status == 504 || answer["result"] == "unknown";
        assert!(is_unknown && answer.to_string().contains("harborline upgrade ready"), "{answer}");
    }
    late.refuses(409, "POST /v1/appointments", over(&old, "cancelled"), "harborline upgrade ready");
    has(&old.repeat("rival").1, json!({"result": "booked", "repeat": true}));

    old.federation.switch();
    has(
        &late.post("/v1/appointments", over(&old, "before-recovery")),
        json!({"result": "taken", "holders": ["b1"]}),
    );
    bolt.refuses(403, "PATCH /v1/facilities/ORD-17", json!({"name": "Mine"}), "belongs to b0");
    bolt.refuses(403, "PUT /v1/trailers/T7/2100-01-05", json!({"pallets": 4}), "belongs to b0");
    for (status, answer) in writes.iter().enumerate().map(send) {
        assert!(
            status == 200 && [json!("booked"), json!("done"), Value::Null].contains(&answer["result"]),
            "{answer}"
        );
    }
    has(
        &acme.get(&first),
        json!({"start": later, "change": "moved", "load": "before-recovery", "stranded": null}),
    );
    has(&late.post("/v1/appointments", over(&old, "rival")), json!({"result": "taken", "holders": ["b2"]}));
    let held = json!([
        ["before-recovery", "1", 90],
        ["moved", "1", 60],
        ["over after-rekey", "2", 30],
        ["over before-recovery", "1", 30],
        ["rival", "1", 30],
        ["undelivered", "2", 30],
    ]);
    let day = owner.get(&format!("/v1/facilities/ORD-17/day?day={DAY}"));
    assert_eq!(rows(&day["holdings"], &["load", "door", "minutes"]), held);
    assert_eq!(
        rows(&owner.get(&run)["bookings"], &["load", "pallets"]),
        json!([["new", 16], ["pallets-rival", 10]])
    );

    let again = old.repeat("after-rekey").1;
    has(&again["appointment"], old.answer("after-rekey")["appointment"].clone());
    has(&again["current"], json!({"state": "cancelled"}));
    // A recovery since then has made their versions digests.
    for key in ["plan", "run"] {
        let mut first = old.answer(key).clone();
        first.as_object_mut().unwrap().remove("version");
        has(&old.repeat(key).1, first);
    }
}

#[test]
fn no_load_is_sealed_to_a_rival_that_took_a_deleted_name_before_the_switch() {
    let old = Version1::open();
    let [owner, acme, rogue, _] = &old.federation.peers[..] else { panic!() };
    // The facility's deed is left, and the run's is not.
    for key in ["facility/ord-17/plan".into(), format!("space/{DAY}/t7/deed"), format!("space/{DAY}/t7")] {
        let value = owner.get(&format!("/v1/keys/{key}"))["value"].clone();
        owner.put(json!({&key: null}));
        rogue.put(json!({&key: value}));
    }
    old.federation.switch();
    let space = format!("POST /v1/trailers/T7/{DAY}/space");
    acme.refuses(409, &space, json!({"pallets": 1, "load": "L1"}), "b2 has taken its name");
    acme.refuses(404, "POST /v1/appointments", over(&old, "cancelled"), "there is no facility");

    let plan = &old.made["requests"]["plan"]["body"];
    rogue.refuses(403, "PUT /v1/facilities/ORD-17", plan.clone(), "belongs to b0");
    let mut narrow = plan.clone();
    narrow["doors"] = json!(["2"]);
    owner.refuses(409, "PUT /v1/facilities/ORD-17", narrow, "would strand");
    owner.expect(200, "PUT /v1/facilities/ORD-17", plan.clone());
    has(&acme.post("/v1/appointments", over(&old, "rival")), json!({"result": "taken"}));
    has(&acme.post("/v1/appointments", over(&old, "cancelled")), json!({"result": "booked"}));
}

#[test]
fn the_command_that_saved_a_plan_under_a_key_is_still_a_repeat() {
    let old = Version1::open();
    let flags = "--name Cross-dock --time-zone America/Chicago --doors 1,2 --hours mon=06:00-18:00";
    old.federation.run(&format!("facility put ORD-17 {flags} --request-key plan")).says(0, "Saved");
}
