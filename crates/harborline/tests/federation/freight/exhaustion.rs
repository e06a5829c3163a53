//! A rival fills a folder that others must list. These tests run apart from the rest, as `attacks::exhaustion` says.
#![cfg(target_os = "linux")]

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use serde_json::{Map, json};
use tokio::runtime::Runtime;

use super::{DAY, plan};
use crate::harness::{Federation, Peer, eventually};

/// Fills `folder` with rows that only `rogue` can ever delete.
fn litter(rogue: &Peer, folder: &str, megabytes: usize) {
    for batch in 0..2 * megabytes {
        let row = |nth| (format!("{folder}~{batch:04}{nth:02}"), json!("x".repeat(16384)));
        let writes = json!({"writes": Map::from_iter((0..32).map(row))});
        eventually("it is saved", || {
            (rogue.post("/v1/transactions", writes.clone())["result"] == "done").then_some(())
        });
    }
}

#[test]
fn a_rivals_rubbish_in_the_list_of_facilities_is_not_held_in_memory() {
    const RUBBISH_MEGABYTES: usize = 40;
    const CONSOLES: usize = 16;
    let federation = Federation::start("");
    let [owner, acme, rogue, _] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    litter(rogue, "facility/", RUBBISH_MEGABYTES);
    federation.settle();
    let before = acme.peak_megabytes();
    std::thread::scope(|scope| {
        (0..CONSOLES).for_each(|_| _ = scope.spawn(|| acme.ask("GET /v1/facilities", &[], "")));
    });
    let grown = acme.peak_megabytes() - before;
    assert!(grown < CONSOLES * RUBBISH_MEGABYTES / 3, "to list one facility, the peer grew by {grown} MB");
}

#[test]
fn a_rivals_rubbish_makes_a_listing_slow_and_not_impossible() {
    Runtime::new().unwrap().block_on(async {
        let federation = Federation::start("");
        let [owner, _, rogue, busy] = &federation.peers[..] else { panic!() };
        owner.expect(200, "PUT /v1/facilities/F", plan(&["A"]));
        litter(rogue, &format!("facility/f/{DAY}T15:00Z"), 60);
        // A page has a megabyte, which takes this long at 16 Mbit/s.
        let (client, _) = federation.tapped_client(Duration::from_millis(500));
        let (_, freight) = federation.program(&client, 1).await;
        let (busy, is_done) = (busy.clone(), Arc::new(AtomicBool::new(false)));
        let traffic = std::thread::spawn({
            let is_done = is_done.clone();
            move || {
                while !is_done.load(Relaxed) {
                    busy.put(json!({"@b3/clock/tick": "tock"}));
                }
            }
        });
        let free = freight.free("F", DAY, None).await;
        is_done.store(true, Relaxed);
        traffic.join().unwrap();
        assert_eq!(
            free.map(|found| found.free.len()).map_err(|why| why.to_string()),
            Ok(24),
            "the day cannot be listed"
        );
    })
}
