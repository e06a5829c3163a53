//! A receipt that verifies proves its door, whichever protocol version made it.

use proofs::codec::decode;
use proofs::provenance::ReceiptFile;
use rustix::process::Signal;
use serde_json::{Map, Value, json};

use super::frozen::{as_text, old_appointment, old_facility};
use super::{DAY, at, plan, wish, with};
use crate::harness::{Federation, Ran};
use crate::upgrade::fixture::Version1;

/// A federation in which b1 has door A of F for half an hour from 14:00 UTC, and that appointment's id.
fn with_an_appointment() -> (Federation, String) {
    let federation = Federation::start("");
    federation.peers[0].expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    let id = federation.peers[1].appoint(wish("F", "08:00", 30, "L1"));
    (federation, id)
}

/// Saves a new receipt of b1's appointment `id` as `file`, and returns what `verify` says of it.
fn verify(federation: &Federation, id: &str, file: &str) -> Ran {
    federation.out(&format!("appointment receipt {id} {file} --broker b1"));
    federation.run(&format!("verify {file} --genesis genesis"))
}

#[test]
fn a_receipt_says_which_door_and_time_it_proves_and_between_which_heights() {
    let (federation, id) = with_an_appointment();
    let (acme, path) = (&federation.peers[1], format!("/v1/appointments/{id}"));
    let held = format!(r#"So b1 held door "A" at "F" from {} for 30 minutes."#, at("08:00"));
    verify(&federation, &id, "booked").says(0, &held);
    let moved = &acme.post(&format!("{path}/move"), json!({"start": at("07:30"), "minutes": 60}))["height"];
    let verified = verify(&federation, &id, "moved");
    for words in ["for 60 minutes.", &format!("stood from height {moved} of generation 0"), "and still stood"]
    {
        verified.says(0, words);
    }
    let cancelled = &acme.expect(200, &format!("DELETE {path}"), Value::Null)["height"];
    let verified = verify(&federation, &id, "cancelled");
    for words in ["for 60 minutes, but only until that change", &format!("until height {cancelled} of")] {
        verified.says(0, words);
    }
}

#[test]
fn a_rival_gets_no_receipt_for_a_door_by_copying_another_brokers_record() {
    let (federation, id) = with_an_appointment();
    let record =
        |broker| format!("@{broker}/.requests/{}/{}", &id[..2], &id[2..]).parse::<proofs::Key>().unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (rogue, _) =
            federation.program(&client::Client::connect(federation.client_config()).unwrap(), 2).await;
        let copy =
            rogue.client().get(&[record("b1")], Default::default()).await.unwrap().rows[0].value().cloned();
        rogue.request().put(&[(record("b2"), Some(copy.unwrap()))]).await.unwrap();
    });
    federation.run(&format!("appointment receipt {id} forged --broker b2")).says(1, "has no appointment");
    // A modified client need not ask for it as an appointment's.
    federation.out(&format!("receipt {} forged --broker b2", record("b2")));
    assert!(!federation.run("verify forged --genesis genesis").out.contains("held door"));
}

#[test]
fn a_receipt_proves_its_door_though_the_imported_plan_that_it_was_booked_by_has_been_replaced() {
    let rows =
        [("b0", old_facility(plan(&["A"]))), ("b1", old_appointment("b1", '1', "A", &at("09:00"), 2, 15))];
    let federation = Federation::with_rows("--peers 2 --shards 2", &rows);
    let ids = [federation.peers[1].appoint(wish("F", "08:00", 30, "L1")), "1".repeat(20)];
    for when in ["before", "after"] {
        ids.iter().for_each(|id| {
            verify(&federation, id, &format!("{when}-{id}")).says(0, r#"So b1 held door "A""#)
        });
        federation.peers[0].expect(200, "PUT /v1/facilities/F", plan(&["B", "A"]));
    }
}

#[test]
fn an_appointments_receipt_proves_a_door_from_before_a_recovery_and_names_its_generation() {
    let (mut federation, before) = with_an_appointment();
    federation.settle();
    federation.stop(Signal::TERM);
    federation.run("dev recover --drop-peer p3").says(0, "resumes it");
    federation.resume();
    let after = federation.peers[1].appoint(wish("F", "09:00", 30, "L2"));
    federation.peers[0].expect(200, "PUT /v1/facilities/F", plan(&["A", "B"]));
    for (generation, id) in [before, after].iter().enumerate() {
        let verified = verify(&federation, id, id);
        verified.says(0, "So b1 held door");
        verified.says(0, &format!("of generation {generation}"));
    }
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
fn a_receipt_of_version_1_needs_all_of_its_cells_and_the_plan_that_its_facility_had_then() {
    let old = Version1::open();
    let (federation, id) = (&old.federation, "a".repeat(20));
    let [owner, acme, ..] = &federation.peers[..] else { panic!() };
    for (peer, rows) in
        [(owner, old_facility(plan(&["A"]))), (acme, old_appointment("b1", 'a', "A", &at("08:00"), 2, 15))]
    {
        peer.put(rows.as_object().unwrap().iter().map(|(key, value)| (key, as_text(value))).collect());
    }
    verify(federation, &id, "booked")
        .says(0, &format!(r#"b1 held door "A" at "F" from {} for 30 minutes"#, at("08:00")));
    for (fake, change, cells) in [
        ('4', json!({"start": format!("{DAY}T15:05:00Z")}), &["15:05Z a"][..]),
        ('5', json!({"minutes": 0}), &[]),
        // With a space of no width at their ends these are free keys, which look like acme's cells in print.
        ('6', json!({"door": "A\u{200b}"}), &["14:00Z a\u{200b}"]),
        ('7', json!({"minutes": 30}), &["14:00Z a\u{200b}", "14:15Z a\u{200b}"]),
        ('8', json!({"start": format!("{DAY}T14:15:00Z"), "minutes": 30}), &["14:30Z a"]),
    ] {
        let verified = forge(federation, fake, change, cells);
        assert_eq!(verified.code, Some(1), "the forgery passes: {}", verified.out);
    }
    let short = json!({"start": format!("{DAY}T14:05:00Z"), "minutes": 10, "cell_minutes": 5});
    forge(federation, '1', short, &["14:05Z a", "14:10Z a"]).says(1, "did not use");
    let recut = json!({"id": "F", "plan": with(plan(&["B"]), json!({"slot_minutes": 20}))});
    owner.put(json!({"facility/f/plan": recut.to_string()}));
    let short = json!({"start": format!("{DAY}T14:20:00Z"), "minutes": 10, "cell_minutes": 5});
    forge(federation, '2', short, &["14:20Z a", "14:25Z a"]).says(1, "did not use");
    forge(federation, '3', json!({"door": "B"}), &["14:00Z b"]).says(1, "did not use");

    let own = format!("@b1/.freight/appointments/{id}");
    let forged = format!("@b2/.freight/appointments/{}", "1".repeat(20));
    verify_changed(federation, &own, "own", |_| {}).says(0, "So b1 held door");
    verify_changed(federation, &forged, "late", |_| {}).says(1, "did not use");
    let without_block = |receipt: &mut ReceiptFile| receipt.premise.as_mut().unwrap().written = None;
    verify_changed(federation, &forged, "no-block", without_block).says(1, "does not show");
    let without_history = |receipt: &mut ReceiptFile| receipt.premise.as_mut().unwrap().history = None;
    verify_changed(federation, &forged, "no-history", without_history).says(1, "does not show");
    let another_block = |receipt: &mut ReceiptFile| {
        let premise = receipt.premise.as_mut().unwrap();
        premise.written = Some((premise.block.clone(), receipt.body.clone()));
    };
    verify_changed(federation, &forged, "another", another_block).says(1, "another block");
    // Nor can the owner take back what it has let another book.
    owner.put(json!({"facility/f/plan": null}));
    verify_changed(federation, &own, "deleted", |_| {}).says(0, "So b1 held door");

    let mut older = std::fs::read(federation.path("own")).unwrap();
    older[ReceiptFile::MAGIC.len() - 1] = 1;
    std::fs::write(federation.path("old"), older).unwrap();
    federation.run("verify old --genesis genesis").says(1, "an earlier version");

    // A receipt may lack a block from before a recovery. Without that plan it does not prove its door.
    owner.put(json!({"facility/ord-17/plan": "{}"}));
    let record = format!(
        "@b1/.freight/appointments/{}",
        old.answer("after-rekey")["appointment"]["id"].as_str().unwrap()
    );
    verify_changed(federation, &record, "unproved", without_block)
        .says(1, "lacks the plan that would prove its door");
}
