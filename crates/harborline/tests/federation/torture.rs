//! A short run of `torture`. journal/testing/ records the long ones.

use serde_json::json;

use crate::harness::{harborline, has, run};

#[test]
fn every_promise_holds_under_every_kind_of_fault() {
    let summary = run(&mut harborline("torture --longest 1 --rate 50 --burst 300 --epoch-blocks 30")).json(0);
    has(&summary, json!({"ok": true}));
    assert!(summary["faults"].as_object().unwrap().len() >= 9, "{summary}");
    assert!(
        ["watched", "receipts", "caller_crashes", "displaced"].iter().all(|count| summary[count] != 0),
        "{summary}"
    );
}

#[test]
fn no_appointment_is_lost_or_doubled_while_gateways_die_and_lose_their_disks() {
    let flags =
        "--appointments 20 --only kill,kill-all,split,roll-back,wipe --longest 2 --rate 20 --burst 100";
    let summary = run(&mut harborline(&format!("torture {flags}"))).json(0);
    has(&summary, json!({"ok": true}));
    assert!(summary["appointments"]["booked"].is_u64(), "{summary}");
}

#[test]
fn every_promise_holds_while_stakes_change() {
    let flags = "--stakes --only kill,split,kill-all --longest 2 --rate 50 --burst 300 --epoch-blocks 10";
    let summary = run(&mut harborline(&format!("torture {flags}"))).json(0);
    has(&summary, json!({"ok": true}));
    assert_ne!(summary["restaked"], 0, "{summary}");
}

#[test]
fn gateways_that_lag_or_lose_their_disks_give_no_wrong_answer() {
    let flags = "--gateways 3 --only deafen,roll-back,wipe --rounds 3 --longest 3 --rate 50 --burst 300";
    let summary = run(&mut harborline(&format!("torture {flags}"))).json(0);
    has(&summary, json!({"ok": true}));
    let answers = &summary["gateway_answers"];
    assert!(
        ["booked", "done", "taken", "read", "lost"].iter().all(|kind| answers[kind].is_u64()),
        "{summary}"
    );
}
