//! The file in which a gateway keeps its newest header, and which its broker's programs share.

use std::fs::{self, File};

use serde_json::json;

use crate::harness::{Federation, SLOT, has};

#[test]
fn a_gateway_does_without_a_header_file_that_is_damaged() {
    let federation = Federation::start("");
    let ann = &federation.peers[0];
    ann.kill();
    // A power cut during the first write leaves the file's length and none of its bytes.
    fs::write(ann.data.join("gateway.header"), [0; 700]).unwrap();
    let _back = ann.restart();
    ann.wait_until_serving();
    let (status, answer) = ann.ask(&format!("GET /v1/keys/{SLOT}"), &[], "");
    assert_eq!(status, 200, "{answer}");
}

#[test]
fn a_paused_program_that_shares_the_header_file_does_not_hang_the_gateway() {
    let federation = Federation::start("");
    let [ann, bob, ..] = &federation.peers[..] else { panic!() };
    ann.get(&format!("/v1/keys/{SLOT}"));
    let programs = File::open(ann.data.join("gateway.header")).unwrap();
    programs.lock().unwrap();
    let booked = federation.run(&format!("book {SLOT} L1"));
    federation.settle();
    has(&bob.get(&format!("/v1/keys/{SLOT}")), json!({"value": "L1"}));
    assert_eq!(booked.code, Some(0), "it was saved, and the gateway did not answer: {booked:?}");
    booked.says(0, "Booked");
    has(&ann.get(&format!("/v1/keys/{SLOT}")), json!({"value": "L1"}));
}
