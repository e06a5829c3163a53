//! The benchmark of appointments, against real gateways.

use serde_json::json;

use crate::harness::{Federation, has};

#[test]
fn the_freight_workloads_run_and_pass_their_check() {
    let federation = Federation::start("--peers 4 --brokers 4");
    // Two of these brokers have no gateway, so others stand in for them.
    federation.bench("mix", "freight --rate 50 --seconds 4 --brokers 6");
    federation.bench("doors", "door-race --rivals 40 --seconds 1");
    federation.bench("pallets", "pallet-race --rivals 20 --seconds 1");
    let verdict = federation.check(&["mix", "doors", "pallets"]);
    has(&verdict, json!({"ok": true}));
    assert!(
        verdict["results"]["booked"].as_u64() > Some(200) && verdict["reads"].as_u64() > Some(180),
        "{verdict}"
    );
}
