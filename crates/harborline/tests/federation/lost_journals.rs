//! Every member loses its WAL, and all other copies of the ledger's state that are not with its blocks.

use std::fs;
use std::path::Path;

use rustix::process::Signal;
use serde_json::json;

use crate::harness::{Federation, Peer, Running, SLOT, eventually, has};

fn keep_only_blocks_and_rows(data: &Path) {
    for entry in fs::read_dir(data).unwrap().map(Result::unwrap) {
        let name = entry.file_name().into_string().unwrap();
        if !["blocks-", "rosters-", "archive-", "landing", "rows"].iter().any(|kept| name.starts_with(kept)) {
            fs::remove_file(entry.path()).unwrap();
        }
    }
}

/// A peer that joins has none of the first headers, just as if it had pruned them.
#[test]
fn a_log_whose_only_member_lacks_the_first_blocks_goes_on_from_its_blocks_and_rows() {
    let federation = Federation::start("--peers 1 --shards 2 --epoch-blocks 20");
    let old = &federation.peers[0];
    old.book(SLOT, "load L1");
    let mut office = federation.join("office", "");
    let done = |words| (federation.run(words).code == Some(0)).then_some(());
    let tick = || done("put @b0/clock/tick tock --dir office");
    eventually("the new office has the shards", || tick().and_then(|()| done("retire p0")));
    eventually("the old office stops by itself", || tick().filter(|()| !old.is_up()));
    office.stop(Signal::KILL);
    keep_only_blocks_and_rows(&federation.path("office/data"));
    let _office = Running::start(&mut federation.command("peer --dir office --trust-disk"));
    eventually("the log goes on", tick);
    assert!(federation.out(&format!("get {SLOT} --dir office")).contains("load L1"));
}

#[test]
#[ignore = "no file is pruned before block 3,072, which takes over ten minutes"]
fn a_log_that_has_pruned_its_first_blocks_goes_on_from_its_blocks_and_rows() {
    let mut federation = Federation::start("--peers 4 --shards 2 --epoch-blocks 100");
    let peers = federation.peers.clone();
    peers[0].book(SLOT, "load L1");
    std::thread::scope(|scope| {
        let is_pruned = || peers.iter().all(|peer| !peer.data.join("blocks-0").exists());
        let work = move |peer: &Peer| {
            while !is_pruned() {
                let written = peer.put(json!({format!("@{}/busy/key", peer.broker): "work"}));
                assert!(written["height"].as_u64() < Some(4000), "nothing is pruned");
            }
        };
        peers.iter().for_each(|peer| _ = scope.spawn(move || work(peer)));
    });
    let last = peers[1].put(json!({"dock/last": "load L2"}));
    federation.stop(Signal::TERM);
    peers.iter().for_each(|peer| keep_only_blocks_and_rows(&peer.data));

    let start = |peer: &Peer| {
        Running::start(&mut federation.command(&format!("peer --dir {} --trust-disk", peer.name)))
    };
    let _running = Vec::from_iter(peers.iter().map(start));
    peers.iter().for_each(Peer::wait_until_serving);
    has(&peers[2].book(SLOT, "load L3"), json!({"result": "taken"}));
    has(&peers[3].read("dock/last", &last), json!({"value": "load L2"}));
    has(&peers[0].book("dock/next", "load L4"), json!({"result": "booked"}));
}
