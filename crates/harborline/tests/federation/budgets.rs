//! A broker that spends its budget of space, on real peers.

use serde_json::{Map, Value, json};

use crate::harness::{Federation, SLOT, has};

#[test]
fn an_overdrawn_broker_is_told_when_to_try_again_and_its_request_key_is_not_spent() {
    let federation = Federation::start("--peers 2 --shards 2");
    federation.resolve("--budget 16+0");
    let peer = &federation.peers[0];
    let write = |headers: &[(&str, &str)], count, value: Value| {
        let writes = Map::from_iter((0..count).map(|nth| (format!("@b0/bulk/{nth}"), value.clone())));
        let body = json!({"read_height": peer.get("/v1/status")["height"], "reads": [], "writes": writes});
        peer.ask("POST /v1/transactions", headers, &body.to_string()).1
    };
    let (value, once) = (json!("x".repeat(16_000)), [("idempotency-key", "late")]);
    let says_when =
        |answer: &Value| answer["message"].as_str().unwrap().contains("budget of space. Try again in");
    for count in [15, 1] {
        let mut answers = (0..60).map(|_| write(&[], count, value.clone()));
        let refusal = answers.find(|answer| answer["outcome"] != "committed").expect("the budget runs out");
        assert!(refusal["outcome"] == "refused" && says_when(&refusal), "{refusal}");
    }
    let unsettled = write(&once, 15, value.clone());
    assert!(unsettled["outcome"] == "unknown" && says_when(&unsettled), "{unsettled}");
    assert_eq!(peer.get("/v1/status")["budget_left_bytes"].as_u64().unwrap() >> 20, 4);
    federation.run("status").says(0, "has 4 MiB of its budget left");

    // These deletions weigh more than the write that was refused, so the reserve pays for them.
    has(&write(&[], 900, Value::Null), json!({"outcome": "committed"}));
    has(&federation.peers[1].book(SLOT, "L1"), json!({"result": "booked"}));
    federation.resolve("--budget 64+0");
    has(&write(&once, 15, value), json!({"outcome": "committed"}));
}
