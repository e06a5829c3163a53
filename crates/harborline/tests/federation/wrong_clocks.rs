//! What a peer says of the log while its machine's clock is wrong.

use std::process::Command;

use crate::harness::{Federation, Peer, Running, eventually};

/// Starts `peer` again with its clock wrong by `seconds`, unless this machine lacks libfaketime.
fn restart_with_clock(peer: &Peer, seconds: i32) -> Option<Running> {
    let Ok(library) = Command::new("faketime").args(["-m", "-f", "+0", "printenv", "LD_PRELOAD"]).output()
    else {
        fixtures::skip("wrong clocks, for lack of faketime");
        return None;
    };
    peer.kill();
    let mut command = Command::new(&peer.command[0]);
    command.args(&peer.command[1..]).env("LD_PRELOAD", String::from_utf8(library.stdout).unwrap().trim());
    command
        .env("FAKETIME", format!("{seconds:+}"))
        .env("FAKETIME_DONT_FAKE_MONOTONIC", "1")
        .env("NO_FAKE_STAT", "1");
    let running = Running::start(&mut command);
    peer.wait_until_serving();
    Some(running)
}

fn wait_for_fault(peer: &Peer, words: &str) {
    eventually(words, || {
        peer.ask("GET /v1/health", &[], "").1["error"].as_str()?.contains(words).then_some(())
    });
}

#[test]
fn a_slow_clock_hides_no_stall() {
    let federation = Federation::start("--shards 1");
    let Some(_slow) = restart_with_clock(&federation.peers[0], -3600) else { return };
    federation.peers[2..].iter().for_each(Peer::kill);
    wait_for_fault(&federation.peers[0], "the log is stuck");
}

#[test]
fn a_fast_clock_lets_no_needed_voter_stop() {
    let federation = Federation::start("--shards 1 --epoch-blocks 10000");
    let _heir = federation.join("heir", "");
    let Some(_fast) = restart_with_clock(&federation.peers[0], 30) else { return };
    federation.out("retire p0");
    federation.run("stop --dir p0").says(1, "its votes in");
}

#[test]
fn a_voter_whose_clock_is_wrong_is_not_counted_on() {
    let refusal = "Those seats are of b0, b3.";
    for (seconds, code, words) in [(30, 1, refusal), (-30, 1, refusal), (3, 0, "p0 is revoked")] {
        let federation = Federation::start("--shards 1 --epoch-blocks 10000");
        let Some(_wrong) = restart_with_clock(&federation.peers[3], seconds) else { return };
        federation.run("retire p0").says(code, words);
    }
}

#[test]
fn a_peer_with_a_fast_clock_is_healthy_once_it_has_proved_that_the_log_moves_and_until_that_stops() {
    let federation = Federation::start("--shards 1");
    let fast = &federation.peers[0];
    let Some(_running) = restart_with_clock(fast, 30) else { return };
    eventually("it is healthy", || (fast.ask("GET /v1/health", &[], "").0 == 200).then_some(()));
    federation.peers[2..].iter().for_each(Peer::kill);
    wait_for_fault(fast, "the log is stuck");
}
