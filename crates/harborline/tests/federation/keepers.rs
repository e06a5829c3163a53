//! Keepers that stay present, and are of no use to their readers.

use serde_json::json;

use crate::harness::{Federation, Peer, SLOT, eventually, has};

#[test]
fn a_shard_whose_keepers_lie_or_fall_silent_gets_new_ones() {
    let federation =
        Federation::start("--peers 12 --keepers 2 --shards 1 --keeper-term-blocks 48 --fold-period 4");
    let keeps = |peer: &&Peer| peer.get("/v1/status")["shards"] == json!([0]);
    let (keepers, others): (Vec<_>, Vec<_>) = federation.peers.iter().partition(keeps);
    let (reader, writer) = (others[0], others[1]);
    let booked = writer.book(SLOT, "load L1");
    has(&reader.read(SLOT, &booked), json!({"value": "load L1"}));

    assert_eq!(keepers.len(), 2);
    let _liars = Vec::from_iter(keepers.iter().zip(["silent", "lying"]).map(|(keeper, how)| {
        keeper.kill();
        let command = [&keeper.command[..], &[format!("--lie={how}-keeper")]].concat();
        let running = Peer { command, ..(*keeper).clone() }.restart();
        keeper.wait_until_serving();
        running
    }));
    let read = || reader.ask(&format!("GET /v1/keys/{SLOT}"), &[], "");
    let (status, answer) = read();
    // The read waits for as long as a term may last, so a new keeper may be drawn in time to answer it.
    assert!(status != 200 || others.iter().any(keeps), "a bad keeper was believed: {answer}");
    if status == 200 {
        has(&answer, json!({"value": "load L1"}));
    }

    // A put reads nothing, so it needs no keeper until the shard is full. It also hurries the log.
    let mut confirmed = Vec::new();
    eventually("another peer serves the shard", || {
        let key = format!("dock/meanwhile/{}", confirmed.len());
        let (_, put) =
            writer.ask("POST /v1/transactions", &[], &json!({"writes": {&key: "put"}}).to_string());
        confirmed.extend((put["outcome"] == "committed").then_some(key));
        others.iter().any(|peer| keeps(peer) && peer.get("/v1/status")["serving"] == true).then_some(())
    });
    has(
        &eventually("the booking is read again", || Some(read()).filter(|(status, _)| *status == 200)).1,
        json!({"value": "load L1"}),
    );
    let last = writer.book("dock/ORD-17/2027-01-04/0900", "load L2");
    has(&last, json!({"outcome": "committed"}));
    let listed = reader.get(&format!("/v1/folders/dock/meanwhile/?min_height={}", last["height"]));
    let listed =
        Vec::from_iter(listed["rows"].as_array().unwrap().iter().map(|row| row["key"].as_str().unwrap()));
    assert!(
        !confirmed.is_empty() && confirmed.iter().all(|key| listed.contains(&key.as_str())),
        "{listed:?}"
    );
}
