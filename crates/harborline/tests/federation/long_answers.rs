//! Answers that take seconds to arrive, since their keepers have slow uplinks.

use std::thread::{scope, sleep};
use std::time::Duration;

use rustix::process::Signal;
use serde_json::{Map, Value, json};

use crate::harness::{Federation, Peer, eventually};
use crate::laptops::change_settings;

/// `dock/big/` has so many pages of a megabyte, and each peer can send `kb_per_s`.
fn offices(pages: usize, kb_per_s: u32) -> Federation {
    let mut federation = Federation::start("--peers 4 --epoch-blocks 1000 --shards 1 --keepers 3");
    for batch in 0..4 * pages {
        let row = |nth| (format!("dock/big/{batch:02}-{nth:02}"), Value::from("x".repeat(10_000)));
        federation.peers[0].put(Map::from_iter((0..25).map(row)).into());
    }
    let written = federation.peers[0].height();
    while federation.peers[0].put(json!({"dock/small/a": "1"}))["height"].as_u64().unwrap() < written + 70 {}
    federation.stop(Signal::TERM);
    federation.peers.iter().for_each(|peer| change_settings(peer, json!({"upload_kb_per_s": kb_per_s})));
    federation.resume();
    federation
}

fn keeper_of_nothing(federation: &Federation) -> &Peer {
    let keeps_nothing = |peer: &&Peer| peer.get("/v1/status")["shards"] == json!([]);
    eventually("one peer keeps nothing", || {
        let idle = Vec::from_iter(federation.peers.iter().filter(keeps_nothing));
        (idle.len() == 1).then(|| idle[0])
    })
}

#[test]
fn a_listing_of_megabytes_arrives_over_slow_uplinks() {
    let federation = offices(4, 200);
    let gateway = keeper_of_nothing(&federation);
    let sent_bytes = || federation.peers.iter().map(|peer| peer.metric("sent_bytes_total")).sum::<f64>();
    let (mut after, mut rows, before) = (String::new(), 0, sent_bytes());
    loop {
        let page = gateway.get(&format!("/v1/folders/dock/big/{after}"));
        rows += page["rows"].as_array().unwrap().len();
        let Some(next) = page["next"].as_str() else { break };
        after = format!("?after={next}");
    }
    assert_eq!(rows, 400);
    // One copy from each keeper makes 12 MB.
    assert!(sent_bytes() - before < 20e6, "{} bytes were sent", sent_bytes() - before);
}

/// The page takes 16 s.
#[test]
fn a_short_read_overtakes_a_page_that_is_on_its_way() {
    let federation = offices(1, 60);
    let gateway = keeper_of_nothing(&federation);
    let read = || gateway.get("/v1/keys/dock/small/a?min_height=1");
    read();
    scope(|threads| {
        let page = threads.spawn(|| gateway.ask("GET /v1/folders/dock/big/?min_height=1", &[], ""));
        sleep(Duration::from_secs(4));
        (0..3).for_each(|_| assert_eq!(read()["value"], "1"));
        assert!(!page.is_finished(), "the reads waited for the page");
    });
}
