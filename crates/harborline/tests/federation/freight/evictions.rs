//! An owner ends hoarding, and the holder always learns of it.

use serde_json::{Value, json};

use super::{DAY, always_open, columns, in_days, plan, ruling_on, wish, with};
use crate::harness::{Federation, eventually, has};

#[test]
fn an_eviction_and_its_sealed_reason_reach_the_holders_list_feed_and_calendar() {
    let federation = Federation::start("--peers 3 --shards 2");
    let [owner, acme, bolt] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/F", always_open("UTC", 30));
    let overnight = json!({"facility": "F", "start": in_days(2, "23:30"), "minutes": 60, "load": "L1"});
    let id = acme.once("L1", "POST /v1/appointments", &overnight)["appointment"]["id"]
        .as_str()
        .unwrap()
        .to_owned();
    let evict = json!({"state": "evicted", "reason": "Leaking roof"});
    for other in [acme, bolt] {
        other.refuses(403, &ruling_on(&id), evict.clone(), "belongs to b0");
    }
    owner.refuses(404, &ruling_on(&"1".repeat(20)), evict.clone(), "has no appointment");
    owner.refuses(422, &ruling_on(&id), json!({"state": "cancelled"}), "an owner can make");
    owner.refuses(422, &ruling_on(&id), json!({"state": "evicted", "reason": "x".repeat(201)}), "200 bytes");
    for repeat in [false, true] {
        has(&owner.once("out", &ruling_on(&id), &evict), json!({"result": "done", "repeat": repeat}));
    }
    owner.rule(&id, "evicted");
    owner.refuses(409, &ruling_on(&id), json!({"state": "booked"}), "is evicted");

    let (day, fields) = (&in_days(2, "")[..10], ["state", "change", "sequence", "reason"]);
    let evicted = json!(["evicted", "evicted", 1, "Leaking roof"]);
    assert_eq!(acme.lists(&format!("/v1/appointments?day={day}"), &fields), json!([evicted]));
    for (peer, feed) in [(acme, "/v1"), (owner, "/v1/facilities/F")] {
        let changes = peer.feeds(&format!("{feed}/appointment-changes?from=0"), 2, &fields);
        assert_eq!(changes, json!([["booked", "booked", 0, null], evicted]));
    }
    let calendar = acme.download("/v1/calendar.ics").replace("\r\n ", "");
    assert!(calendar.contains("SUMMARY:EVICTED") && calendar.contains("Leaking roof"), "{calendar}");
    has(&acme.once("L1", "POST /v1/appointments", &overnight)["current"], evict.clone());
    let rows = bolt.get("/v1/folders/~facility/f/A/")["rows"].clone();
    for value in rows.as_array().unwrap().iter().map(|row| &row["value"]) {
        let decode = |text| base64::Engine::decode(&base64::prelude::BASE64_STANDARD, text).unwrap();
        let bytes = value["base64"].as_str().map_or(value.to_string().into_bytes(), decode);
        assert!(!String::from_utf8_lossy(&bytes).contains("Leaking"));
    }

    // The door is free, and an owner can evict itself too.
    let own = owner.appoint(overnight);
    federation.run(&format!("facility evict F {own} --reason Mistake")).says(0, "evicted");
    has(&owner.get(&format!("/v1/appointments/{own}")), json!({"state": "evicted", "reason": "Mistake"}));
    for list in [format!("/v1/appointments?day={day}").as_str(), "/v1/stranded-appointments"] {
        assert_eq!(owner.lists(list, &["id", "state"]), json!([[own, "evicted"]]));
    }
    assert!(owner.download("/v1/calendar.ics").contains("SUMMARY:EVICTED"));
}

#[test]
fn evicting_a_broker_frees_all_its_days_and_spares_its_record_and_its_later_bookings() {
    let federation = Federation::start("--peers 3 --shards 2");
    let [owner, hoarder, bolt] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/F", always_open("UTC", 30));
    let on =
        |days, clock| json!({"facility": "F", "start": in_days(days, clock), "minutes": 60, "load": "L"});
    let series = json!({"appointments": [on(2, "08:00"), on(3, "23:30")], "weeks": 100});
    assert_eq!(
        columns(&hoarder.post("/v1/appointment-batches", series)["rows"], &["result"]),
        json!(vec![["booked"]; 200])
    );
    owner.rule(&hoarder.appoint(on(2, "06:00")), "arrived");
    bolt.appoint(on(3, "10:00"));

    let (before, evict) =
        (owner.get("/v1/facilities")["height"].clone(), json!({"broker": "b1", "reason": "Hoarding"}));
    bolt.refuses(403, "POST /v1/facilities/F/evictions", evict.clone(), "belongs to b0");
    owner.refuses(404, "POST /v1/facilities/F/evictions", json!({"broker": "b9"}), "no broker");
    has(
        &owner.once("all", "POST /v1/facilities/F/evictions", &evict),
        json!({"result": "done", "evicted": 200}),
    );
    hoarder.appoint(on(9, "08:00"));
    has(
        &owner.once("all", "POST /v1/facilities/F/evictions", &evict),
        json!({"evicted": 200, "repeat": true}),
    );

    let mut states = vec![json!(["evicted", "Hoarding"]); 200];
    states.extend([json!(["arrived", null]), json!(["booked", null])]);
    let mut listed =
        hoarder.lists("/v1/appointments?load=L", &["state", "reason"]).as_array().unwrap().clone();
    listed.sort_by_key(|row| row[1].is_null());
    assert_eq!(listed, states);
    for (peer, feed) in [(hoarder, "/v1"), (owner, "/v1/facilities/F")] {
        let changes =
            peer.feeds(&format!("{feed}/appointment-changes?from={before}"), 200, &["change", "reason"]);
        assert_eq!(changes, json!(states[..200]));
    }
    let visits = owner
        .lists(&format!("/v1/facilities/F/appointments?day={}", &in_days(3, "")[..10]), &["holder", "state"]);
    assert_eq!(visits, json!([["b2", "booked"], ["b1", "evicted"]]));
    federation.run("facility evict-all F b1").says(0, "Evicted 1 of b1's");
    federation.run("facility evict-all F b1").says(0, "nothing left");
}

#[test]
fn evicting_a_broker_changes_no_earlier_revision_of_a_confirmed_hold_or_an_approved_request() {
    let federation = Federation::start("--peers 2 --shards 2");
    let [owner, acme] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    let held = acme.appoint(with(wish("F", "08:00", 60, "L1"), json!({"hold_seconds": 3600})));
    acme.post(&format!("/v1/appointments/{held}/confirm"), Value::Null);
    owner.expect(200, "PATCH /v1/facilities/F", json!({"requires_approval": true}));
    owner.rule(&acme.appoint(wish("F", "10:00", 60, "L2")), "booked");
    let told = || {
        [(acme, "/v1"), (owner, "/v1/facilities/F")].map(|(peer, feed)| {
            peer.feeds(&format!("{feed}/appointment-changes?from=0"), 4, &["state", "lapses_at", "version"])
        })
    };
    let before = told();
    assert_eq!([0, 1, 2, 3].map(|nth| before[0][nth][1].is_string()), [true, false, true, false]);
    has(&owner.post("/v1/facilities/F/evictions", json!({"broker": "b1"})), json!({"evicted": 2}));
    assert_eq!(acme.lists(&format!("/v1/appointments?day={DAY}"), &["state"]), json!(vec![["evicted"]; 2]));
    assert_eq!(told(), before);
}

#[test]
fn a_barred_broker_is_denied_and_a_repeated_bar_does_not_undo_its_lifting() {
    let federation = Federation::start("--peers 3 --shards 2");
    let [owner, acme, bolt] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    bolt.expect(200, "PUT /v1/facilities/G", plan(&["A"]));
    acme.appoint(wish("F", "06:00", 60, "L0"));
    has(&owner.once("bar", "PUT /v1/barred/b1", &Value::Null), json!({"result": "done", "repeat": false}));
    has(&acme.post("/v1/appointments", wish("F", "08:00", 60, "L1")), json!({"result": "denied"}));
    acme.appoint(wish("G", "08:00", 60, "L1"));
    assert_eq!(
        acme.lists(&format!("/v1/appointments?day={DAY}"), &["state"]),
        json!([["booked"], ["booked"]])
    );
    federation.run("facility barred").says(0, "b1");
    owner.refuses(404, "PUT /v1/barred/b9", Value::Null, "no broker");
    owner.refuses(422, "PUT /v1/barred/b0", Value::Null, "itself");

    federation.run("facility unbar b1").says(0, "Lifted");
    has(&owner.once("bar", "PUT /v1/barred/b1", &Value::Null), json!({"result": "done", "repeat": true}));
    assert_eq!(owner.get("/v1/barred"), json!({"barred": []}));
    acme.appoint(wish("F", "08:00", 60, "L2"));
}

#[test]
fn evicting_a_broker_sees_a_mark_and_a_move_that_overtake_it() {
    let federation = Federation::start("--peers 2 --shards 2");
    let [owner, acme] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/F", always_open("UTC", 30));
    let [marked, moved] = ["08:00", "10:00"].map(|clock| acme.appoint(wish("F", clock, 60, "L")));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let (dock, withheld) = runtime.block_on(async {
        let (client, withheld) = federation.client_that_withholds_transactions();
        (federation.program(&client, 0).await.1.dock("F").unwrap(), withheld)
    });
    let all = freight::EvictionRequest { broker: "b1".into(), reason: None };
    let eviction = runtime.spawn(async move { dock.evict_all(&all, Some("all")).await });
    eventually("it is sent", || withheld.lock().iter().flatten().find(|it| it.claims.is_some()).map(drop));
    owner.rule(&marked, "arrived");
    let later = json!({"start": "2100-02-01T08:00:00Z"});
    has(&acme.post(&format!("/v1/appointments/{moved}/move"), later), json!({"result": "booked"}));
    *withheld.lock() = None;
    let evicted = runtime.block_on(eviction).unwrap().unwrap().value.evicted;
    assert_eq!(acme.lists("/v1/appointments?load=L", &["state"]), json!([["arrived"], ["evicted"]]));
    assert_eq!(evicted, 1);
}

#[test]
fn a_lifting_that_was_cut_short_is_finished_by_its_repeat_and_undoes_no_later_bar() {
    let federation = Federation::start("--peers 2 --shards 2");
    let (owner, lift) = (&federation.peers[0], "DELETE /v1/barred/b1");
    let is_lifted = || owner.get("/v1/barred") == json!({"barred": []});
    let cut_short = |key: &'static str, is_time: &dyn Fn() -> bool| {
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let (_, freight) = runtime.block_on(async {
            let (client, _) = federation.tapped_client(std::time::Duration::from_millis(700));
            federation.program(&client, 0).await
        });
        runtime.spawn(async move { freight.set_barred("b1", false, Some(key)).await });
        eventually("it has got that far", || is_time().then_some(()));
    };
    owner.expect(200, "PUT /v1/barred/b1", Value::Null);
    cut_short("late", &is_lifted);
    owner.expect(200, "PUT /v1/barred/b1", Value::Null);
    let first = owner.once("late", lift, &Value::Null);
    assert!(!is_lifted(), "the repeat has lifted a later bar");
    has(&owner.once("late", lift, &Value::Null), json!({"result": "done", "height": first["height"]}));

    cut_short("early", &|| owner.get("/v1/keys/@b0/.freight/bars/1")["value"] == "false");
    has(&owner.once("early", lift, &Value::Null), json!({"result": "done"}));
    assert!(is_lifted());
}
