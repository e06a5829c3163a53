//! What a rival's own writes can do to another broker's appointments.

use std::collections::BTreeSet;
use std::time::Duration;

use fixtures::may_fail;
use serde_json::{Map, Value, json};

use super::{DAY, always_open, columns, plan, wish, with};
use crate::harness::{Federation, Peer, eventually, has};

/// A federation in which b1 has door A of F for half an hour from 14:00 UTC, and that appointment's id.
fn with_an_appointment() -> (Federation, String) {
    let federation = Federation::start("");
    federation.peers[0].expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    let id = federation.peers[1].appoint(wish("F", "08:00", 30, "L1"));
    (federation, id)
}

#[test]
fn an_appointment_at_no_door_holds_up_a_slot_length_only_until_its_door_is_left_out() {
    let (federation, id) = with_an_appointment();
    let put = |doors, slot_minutes: u32| with(plan(doors), json!({"slot_minutes": slot_minutes}));
    let (owner, request) = (&federation.peers[0], "PUT /v1/facilities/F?strand=true");
    owner.refuses(409, request, put(&["A"], 20), "b1 has door A");
    owner.expect(200, request, put(&["B"], 30));
    owner.expect(200, request, put(&["B"], 20));
    // Cells of five minutes would leave most of the appointment's time to a rival.
    owner.refuses(409, request, put(&["A", "B"], 20), "b1 has door A");
    federation.out(&format!("appointment cancel {id} --broker b1"));
    owner.expect(200, request, put(&["A", "B"], 20));
}

#[test]
fn a_rivals_cell_at_no_door_does_not_fix_the_slot_length_for_good() {
    let federation = Federation::start("");
    let [owner, _, rogue, _] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/F", always_open("UTC", 30));
    rogue.put(json!({"facility/f/8999-01-01T00:00Z nowhere": "0".repeat(20)}));
    federation.settle();
    owner.expect(200, "PUT /v1/facilities/F?strand=true", always_open("UTC", 20));
}

/// For each bit of `name`, a name that parts from it there, wherever that is printable.
fn forks(name: &str) -> impl Iterator<Item = String> {
    (0..name.len()).flat_map(|at| (0..7).map(move |bit| (at, bit))).filter_map(|(at, bit)| {
        let first = ((name.as_bytes()[at] >> bit) ^ 1) << bit;
        let byte = (first..first + (1 << bit)).find(|byte| (b' '..=b'~').contains(byte) && *byte != b'/')?;
        Some(format!("{}{}~", &name[..at], char::from(byte)))
    })
}

/// A federation in which b1 has F's only door for all of the day, and a rival has crowded its cells, and that
/// appointment's id.
fn with_a_crowded_appointment() -> (Federation, String) {
    const DOOR: &str = "reefer yard, north side, spot 12";
    let federation = Federation::start("");
    let [owner, acme, rogue, _] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/F", with(always_open("UTC", 30), json!({"doors": [DOOR]})));
    let id = acme.appoint(with(wish("F", "00:00", 1440, "L1"), json!({"start": format!("{DAY}T00:00:00Z")})));
    let cells = (0..96).map(|nth| format!("{DAY}T{:02}:{:02}Z {DOOR}", nth / 4, nth % 4 * 15));
    let names = BTreeSet::from_iter(cells.flat_map(|cell| Vec::from_iter(forks(&cell))));
    for names in Vec::from_iter(names).chunks(1000) {
        let writes = Map::from_iter(names.iter().map(|name| (format!("facility/f/{name}"), json!(""))));
        let put = || rogue.post("/v1/transactions", json!({"writes": writes}));
        eventually("it is saved", || (put()["result"] == "done").then_some(()));
    }
    // Once those are folded into the shard's tree, every proof of the cells must pass all of them.
    (0..100).for_each(|_| _ = rogue.put(json!({"facility/f/tick": "tock"})));
    federation.settle();
    (federation, id)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cancellation_that_was_cut_short_goes_on_and_frees_no_cell_that_has_been_booked_since() {
    let (federation, id) = with_a_crowded_appointment();
    let (client, _) = federation.tapped_client(Duration::from_millis(300));
    let (_, freight) = federation.program(&client, 1).await;
    let cancelling = tokio::spawn({
        let id = id.clone();
        async move { freight.cancel(&id, Some(0), Some("off")).await }
    });
    let acme = &federation.peers[1];
    let free = || acme.get(&format!("/v1/facilities/F/free?day={DAY}"))["free"].as_array().unwrap().len();
    eventually("some cells are free", || (free() > 0).then_some(()));
    cancelling.abort();

    let book = |peer: usize| {
        let start = json!({"start": format!("{DAY}T0{peer}:00:00Z")});
        [federation.peers[peer].appoint(with(wish("F", "00:00", 30, "L2"), start))]
    };
    let booked = [1, 2].map(book);
    let again =
        acme.ask(&format!("DELETE /v1/appointments/{id}?replaces=0"), &[("idempotency-key", "off")], "");
    has(&again.1, json!({"result": "done", "repeat": true}));
    let day = acme.get(&format!("/v1/facilities/F/day?day={DAY}"));
    assert_eq!((columns(&day["holdings"], &["id"]), free()), (json!(booked), 46));
}

#[test]
fn a_rival_cannot_keep_a_long_appointment_from_being_cancelled() {
    let (federation, id) = with_a_crowded_appointment();
    let acme = &federation.peers[1];
    has(&acme.expect(200, &format!("DELETE /v1/appointments/{id}"), Value::Null), json!({"result": "done"}));
    assert_vacated(acme, &id);
}

#[test]
fn a_rival_cannot_keep_a_long_appointment_from_being_cancelled_under_a_request_key() {
    let (federation, id) = with_a_crowded_appointment();
    let acme = &federation.peers[1];
    let cancel = || acme.ask(&format!("DELETE /v1/appointments/{id}"), &[("idempotency-key", "off")], "").1;
    has(&cancel(), json!({"result": "done"}));
    has(&cancel(), json!({"result": "done", "repeat": true}));
    assert_vacated(acme, &id);
}

#[test]
fn a_rival_cannot_keep_a_long_appointment_from_being_moved() {
    let (federation, id) = with_a_crowded_appointment();
    let start = json!({"start": "2100-02-01T00:00:00Z"}).to_string();
    let (_, moved) = federation.peers[1].ask(&format!("POST /v1/appointments/{id}/move"), &[], &start);
    assert_eq!(moved["result"], "booked", "{moved}");
}

#[test]
fn a_rival_cannot_keep_a_long_appointment_from_being_moved_over_its_old_time_under_a_request_key() {
    let (federation, id) = with_a_crowded_appointment();
    let (acme, start) = (&federation.peers[1], json!({"start": format!("{DAY}T01:00:00Z")}).to_string());
    let ask =
        || acme.ask(&format!("POST /v1/appointments/{id}/move"), &[("idempotency-key", "on")], &start).1;
    has(&ask(), json!({"result": "booked"}));
    has(&ask(), json!({"result": "booked", "repeat": true}));
    has(&acme.get(&format!("/v1/appointments/{id}")), json!({"sequence": 1, "stranded": null}));
    assert_eq!(acme.get(&format!("/v1/facilities/F/free?day={DAY}"))["free"].as_array().unwrap().len(), 2);
}

#[test]
fn a_rival_cannot_keep_a_long_appointment_from_a_free_time_by_crowding_that() {
    may_fail("larger than 768 KiB", || {
        let (federation, id) = with_a_crowded_appointment();
        let move_to = |start: &str| {
            let start = json!({"start": start}).to_string();
            federation.peers[1].ask(&format!("POST /v1/appointments/{id}/move"), &[], &start).1
        };
        has(&move_to("2100-02-01T00:00:00Z"), json!({"result": "booked"}));
        (0..100).for_each(|_| _ = federation.peers[2].put(json!({"facility/f/tick": "tock"})));
        let moved = move_to(&format!("{DAY}T00:00:00Z"));
        assert_eq!(moved["result"], "booked", "{moved}");
    });
}

fn assert_vacated(acme: &Peer, id: &str) {
    has(&acme.get(&format!("/v1/appointments/{id}")), json!({"state": "cancelled"}));
    let free = acme.get(&format!("/v1/facilities/F/free?day={DAY}"));
    assert_eq!(free["free"].as_array().unwrap().len(), 48);
}
