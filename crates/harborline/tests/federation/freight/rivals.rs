//! What a rival's own writes can do to another broker's appointments.

use std::collections::BTreeSet;
use std::time::Duration;

use fixtures::may_fail;
use proofs::codec::decode;
use proofs::provenance::ReceiptFile;
use rustix::process::Signal;
use serde_json::{Map, Value, json};

use super::{DAY, always_open, at, columns, plan, wish, with};
use crate::harness::{Federation, Peer, Ran, eventually, has};

#[test]
fn a_rival_gets_no_receipt_that_verifies_for_a_door_that_another_broker_holds() {
    let federation = Federation::start("");
    let [owner, acme, rogue, _] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    federation.settle();
    let (id, fake) = (acme.appoint(wish("F", "08:00", 30, "L1")), "f".repeat(20));
    let record = acme.get(&format!("/v1/keys/@b1/.freight/appointments/{id}"))["value"].clone();
    rogue.put(json!({
        format!("@b2/.freight/appointments/{fake}"): record.as_str().unwrap().replace(&id, &fake),
        // With a space of no width at their ends these are free keys, which look like acme's cells in print.
        format!("facility/f/{DAY}T14:00Z a\u{200b}"): fake,
        format!("facility/f/{DAY}T14:15Z a\u{200b}"): fake,
    }));
    // A modified client need not ask for it as an appointment's.
    federation.out(&format!("receipt @b2/.freight/appointments/{fake} forged --broker b2"));
    let verified = federation.run("verify forged --genesis genesis");
    assert_ne!(verified.code, Some(0), "the forgery passes: {}", verified.out);
}

/// Has b2 write the record of an appointment at door A of F, with these cells, and returns what `verify` says of it.
fn forge(federation: &Federation, id: char, change: Value, cells: &[&str]) -> Ran {
    let (id, start) = (id.to_string().repeat(20), format!("{DAY}T14:00:00Z"));
    let record = json!({
        "id": id, "facility": "F", "door": "A", "start": start, "minutes": 15, "cell_minutes": 15,
        "state": "booked", "sequence": 0,
    });
    let place = format!("@b2/.freight/appointments/{id}");
    let cells = cells.iter().map(|cell| (format!("facility/f/{DAY}T{cell}"), json!(id)));
    let record = (place.clone(), json!(with(record, change).to_string()));
    federation.peers[2].put(Map::from_iter(cells.chain([record])).into());
    federation.out(&format!("receipt {place} {id} --broker b2"));
    federation.run(&format!("verify {id} --genesis genesis"))
}

/// A federation in which b1 has door A of F for half an hour from 14:00 UTC, and that appointment's id.
fn with_an_appointment() -> (Federation, String) {
    let federation = Federation::start("");
    federation.peers[0].expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    let id = federation.peers[1].appoint(wish("F", "08:00", 30, "L1"));
    (federation, id)
}

#[test]
fn a_receipt_says_which_door_and_time_it_proves_and_fails_unless_it_has_all_of_their_cells() {
    let (federation, id) = with_an_appointment();
    for (fake, change, cells) in [
        ('1', json!({"start": format!("{DAY}T14:05:00Z")}), &["14:05Z a"][..]),
        ('2', json!({"minutes": 0}), &[]),
        ('3', json!({"door": "A\u{200b}"}), &["14:00Z a\u{200b}"]),
        ('4', json!({"start": format!("{DAY}T14:15:00Z"), "minutes": 30}), &["14:30Z a"]),
    ] {
        let verified = forge(&federation, fake, change, cells);
        assert_eq!(verified.code, Some(1), "the forgery passes: {}", verified.out);
    }
    let verify = |file: &str| {
        federation.out(&format!("appointment receipt {id} {file} --broker b1"));
        federation.run(&format!("verify {file} --genesis genesis"))
    };
    verify("booked").says(0, &format!(r#"b1 held door "A" at "F" from {} for 30 minutes"#, at("08:00")));
    federation.out(&format!("appointment move {id} {} --minutes 60 --broker b1", at("07:30")));
    verify("moved").says(0, "for 60 minutes");
    federation.out(&format!("appointment cancel {id} --broker b1"));
    assert!(verify("cancelled").out.contains("Verified") && !verify("again").out.contains("held door"));
}

#[test]
fn a_rival_gets_no_receipt_that_verifies_for_ten_minutes_in_cells_that_the_facility_does_not_use() {
    let (federation, _) = with_an_appointment();
    let change = json!({"start": format!("{DAY}T14:05:00Z"), "minutes": 10, "cell_minutes": 5});
    let verified = forge(&federation, '1', change, &["14:05Z a", "14:10Z a"]);
    assert_ne!(verified.code, Some(0), "the forgery passes: {}", verified.out);
}

/// Saves a new receipt for `record` as `file`, with what `change` makes of it, and returns what `verify` says of it.
fn verify_changed(
    federation: &Federation,
    record: &str,
    file: &str,
    change: impl Fn(&mut ReceiptFile),
) -> Ran {
    federation.out(&format!("receipt {record} {file}"));
    let bytes = std::fs::read(federation.path(file)).unwrap();
    let mut receipt: ReceiptFile = decode(&bytes[ReceiptFile::MAGIC.len()..]).unwrap();
    change(&mut receipt);
    std::fs::write(federation.path(file), receipt.to_file()).unwrap();
    federation.run(&format!("verify {file} --genesis genesis"))
}

#[test]
fn a_receipt_is_held_to_the_plan_that_its_facility_had_when_it_was_booked() {
    let (federation, id) = with_an_appointment();
    let short = json!({"start": format!("{DAY}T14:05:00Z"), "minutes": 10, "cell_minutes": 5});
    forge(&federation, '1', short, &["14:05Z a", "14:10Z a"]).says(1, "did not use");
    let recut = with(plan(&["B"]), json!({"slot_minutes": 20}));
    let owner = &federation.peers[0];
    owner.expect(200, "PUT /v1/facilities/F?strand=true", plan(&["B"]));
    owner.expect(200, "PUT /v1/facilities/F?strand=true", recut);
    // Door A has gone, so its appointment did not hold up the shorter cells.
    let short = json!({"start": format!("{DAY}T14:20:00Z"), "minutes": 10, "cell_minutes": 5});
    forge(&federation, '2', short, &["14:20Z a", "14:25Z a"]).says(1, "did not use");
    forge(&federation, '3', json!({"door": "B"}), &["14:00Z b"]).says(1, "did not use");

    let own = format!("@b1/.freight/appointments/{id}");
    let forged = format!("@b2/.freight/appointments/{}", "1".repeat(20));
    verify_changed(&federation, &own, "own", |_| {}).says(0, "So b1 held door");
    verify_changed(&federation, &forged, "late", |_| {}).says(1, "did not use");
    let without_block = |receipt: &mut ReceiptFile| receipt.premise.as_mut().unwrap().written = None;
    verify_changed(&federation, &forged, "no-block", without_block).says(1, "does not show");
    let without_history = |receipt: &mut ReceiptFile| receipt.premise.as_mut().unwrap().history = None;
    verify_changed(&federation, &forged, "no-history", without_history).says(1, "does not show");
    let another_block = |receipt: &mut ReceiptFile| {
        let premise = receipt.premise.as_mut().unwrap();
        premise.written = Some((premise.block.clone(), receipt.body.clone()));
    };
    verify_changed(&federation, &forged, "another", another_block).says(1, "another block");
    // Nor can the owner take back what it has let another book.
    owner.put(json!({"facility/f/plan": null}));
    verify_changed(&federation, &own, "deleted", |_| {}).says(0, "So b1 held door");

    let mut old = std::fs::read(federation.path("own")).unwrap();
    old[ReceiptFile::MAGIC.len() - 1] = 1;
    std::fs::write(federation.path("old"), old).unwrap();
    federation.run("verify old --genesis genesis").says(1, "an earlier version");
}

#[test]
#[should_panic(expected = "the receipt does not prove its door")]
fn a_receipt_proves_its_door_though_the_imported_plan_that_it_was_booked_by_has_been_replaced() {
    let old = Federation::start("--peers 2 --shards 2");
    old.peers[0].expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    old.settle();
    old.out("export snapshot");
    let new = Federation::start(&format!("--peers 2 --shards 2 --import {}", old.path("snapshot").display()));
    drop(old);
    let own = format!("@b1/.freight/appointments/{}", new.peers[1].appoint(wish("F", "08:00", 30, "L1")));
    verify_changed(&new, &own, "before", |_| {}).says(0, "So b1 held door");
    new.peers[0].expect(200, "PUT /v1/facilities/F", plan(&["A", "B"]));
    new.settle();
    let verified = verify_changed(&new, &own, "after", |_| {});
    verified.says(0, "b1 held door");
    assert!(!verified.out.contains("It is unknown whether"), "the receipt does not prove its door");
}

#[test]
fn an_appointments_receipt_proves_a_plan_from_before_a_recovery() {
    let (mut federation, before) = with_an_appointment();
    federation.settle();
    federation.stop(Signal::TERM);
    federation.run("dev recover --drop-peer p3").says(0, "resumes it");
    federation.resume();
    let after = federation.peers[1].appoint(wish("F", "09:00", 30, "L2"));
    federation.peers[0].expect(200, "PUT /v1/facilities/F", plan(&["A", "B"]));
    for id in [before, after] {
        federation.out(&format!("appointment receipt {id} {id} --broker b1"));
        federation.run(&format!("verify {id} --genesis genesis")).says(0, "So b1 held door");
    }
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
    let (federation, id) = with_a_crowded_appointment();
    let move_to = |start: &str| {
        let start = json!({"start": start}).to_string();
        federation.peers[1].ask(&format!("POST /v1/appointments/{id}/move"), &[], &start).1
    };
    has(&move_to("2100-02-01T00:00:00Z"), json!({"result": "booked"}));
    (0..100).for_each(|_| _ = federation.peers[2].put(json!({"facility/f/tick": "tock"})));
    let moved = move_to(&format!("{DAY}T00:00:00Z"));
    assert!(moved["result"] == "booked" || moved.to_string().contains("larger than 768 KiB"), "{moved}");
    may_fail(moved["result"] == "booked", moved);
}

fn assert_vacated(acme: &Peer, id: &str) {
    has(&acme.get(&format!("/v1/appointments/{id}")), json!({"state": "cancelled"}));
    let free = acme.get(&format!("/v1/facilities/F/free?day={DAY}"));
    assert_eq!(free["free"].as_array().unwrap().len(), 48);
}
