//! Folders that are old, and that look like the original, do not restart a stuck log.

use std::fs;
use std::process::Command;

use rustix::process::Signal;
use serde_json::json;

use crate::harness::{Federation, Peer, SLOT, eventually, has, run};

/// Starts the one peer of a federation, and asserts that it does not go on with the log.
fn assert_abstains(peer: &Peer) {
    let _running = peer.restart();
    let status = eventually("it abstains, or serves", || {
        let status = peer.is_up().then(|| peer.get("/v1/status"))?;
        (status["stuck"]["abstaining"] == json!(["p0"]) || status["serving"] == true).then_some(status)
    });
    assert_eq!(status["stuck"]["abstaining"], json!(["p0"]), "the log goes on from an old state");
}

#[test]
fn a_folder_that_was_stopped_for_a_move_does_not_go_on_without_its_copys_bookings() {
    let mut federation = Federation::start("--peers 1 --shards 1");
    federation.out("stop --moving --dir p0");
    federation.stop(Signal::TERM);
    run(Command::new("cp").args(["-a", "p0", "server"]).current_dir(federation.path(""))).says(0, "");
    let moved = federation.serving("peer --trust-disk --progress --dir server");
    has(&federation.peers[0].book(SLOT, "L1"), json!({"result": "booked"}));
    drop(moved);
    assert_abstains(&federation.peers[0]);
}

/// To a peer, the start of a restored image is just like any other start.
#[test]
fn a_peer_that_may_roll_back_resumes_a_stuck_log_only_on_its_operators_word() {
    let mut federation = Federation::start("--peers 1 --shards 1");
    fs::write(federation.path("p0/may-roll-back"), "").unwrap();
    federation.peers[0].book(SLOT, "L1");
    federation.stop(Signal::TERM);
    for _ in 0..2 {
        assert_abstains(&federation.peers[0]);
        let _trusted = federation.serving("peer --trust-disk --progress --dir p0");
        has(&federation.peers[0].book(SLOT, "L2"), json!({"result": "taken"}));
    }
}

#[cfg(target_os = "linux")]
#[test]
fn a_first_machine_that_lost_its_folder_rejoins_the_log_of_the_others() {
    let held = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let (port, hosts) = (held.local_addr().unwrap().port(), "127.0.0.2,127.0.0.3,127.0.0.4,127.0.0.5");
    let flags =
        |nth| format!("--shards 2 --keys 10 --hosts {hosts} --base-port {port} --seed s --host-index {nth}");
    let mut machines = Vec::from_iter((0..4).map(|nth| Federation::begin(&flags(nth))));
    machines.iter_mut().for_each(Federation::wait_until_ready);
    machines.remove(0).peers[0].book(SLOT, "L1");
    has(&Federation::start(&flags(0)).peers[0].book(SLOT, "L2"), json!({"result": "taken"}));
}

/// The log begins with three of its four founders, and then needs the fourth.
#[cfg(target_os = "linux")]
#[test]
fn a_founder_that_is_merely_late_votes_in_a_log_that_waits_for_it() {
    let held = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let (port, hosts) = (held.local_addr().unwrap().port(), "127.0.0.2,127.0.0.3,127.0.0.4,127.0.0.5");
    let flags = |nth| format!("--shards 2 --hosts {hosts} --base-port {port} --seed s --host-index {nth}");
    let mut early = Vec::from_iter((0..3).map(|nth| Federation::begin(&flags(nth))));
    early.iter_mut().for_each(Federation::wait_until_ready);
    has(&early[0].peers[0].book(SLOT, "L1"), json!({"result": "booked"}));
    early[2].peers[0].kill();
    has(&Federation::start(&flags(3)).peers[0].book(SLOT, "L2"), json!({"result": "taken"}));
}

#[test]
fn dev_passes_its_operators_word_to_the_peers_that_may_roll_back() {
    let mut federation = Federation::start("--peers 2 --shards 1");
    federation.peers[0].book(SLOT, "L1");
    for name in ["p0", "p1"] {
        federation.stop(Signal::TERM);
        fs::write(federation.path(name).join("may-roll-back"), "").unwrap();
        federation.begin_again_with("--trust-disk");
        federation.wait_until_ready();
        has(&federation.peers[0].book(SLOT, "L2"), json!({"result": "taken"}));
    }
    federation.stop(Signal::TERM);
    federation.run("dev").says(1, "give --trust-disk");
}

#[test]
fn the_salvage_of_a_peer_that_may_roll_back_does_not_vouch_for_the_end_of_the_log() {
    let mut federation = Federation::start("--peers 1 --shards 1");
    federation.stop(Signal::TERM);
    fs::write(federation.path("p0/may-roll-back"), "").unwrap();
    federation.out("recover salvage --dir p0");
    federation.run("recover draft --dir p0 --out new").says(1, "--accept-loss unseen");
}
