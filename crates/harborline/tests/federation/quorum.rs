//! No command that goes ahead without `--force` stops the log, and `stop` does stop its peer.

use std::fs;
use std::process::Command;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::json;

use crate::harness::{Federation, Peer, Running, SLOT, eventually, has, signal};
use crate::roll::is_seated;

/// Writes through `peer` until the log has reached `height`.
pub fn reach(peer: &Peer, height: u64) {
    while peer.put(json!({"dock/tick": "1"}))["height"].as_u64() < Some(height) {}
}

#[test]
fn a_resolution_that_would_stop_the_log_is_refused_at_every_step() {
    let federation = Federation::start("--shards 2 --epoch-blocks 10000");
    // These two are harmless while all four firms are present.
    federation.out("resolution propose --remove b2 --broker b0");
    federation.out("resolution approve 0 --broker b1");
    federation.out("resolution propose early --stake b3=2");
    (0..3).for_each(|nth| _ = federation.out(&format!("resolution sign early --broker b{nth}")));

    federation.out("retire p3 --broker b3");
    for words in [
        "resolution approve 0 --broker b2",
        "resolution submit early",
        "resolution propose --stake b1=0",
        "resolution propose late --remove b2",
        "leave b2 --broker b2",
    ] {
        federation.run(words).says(1, "Those seats are of b3.");
    }
    let refused = federation.run("resolution propose --stake b1=0");
    assert!(!refused.errors.contains("--force goes ahead"), "the seats would refuse it: {}", refused.errors);
    federation.out("resolution propose forced --remove b2 --force");
    federation.resolve("--remove b2 --remove b3");
}

#[test]
fn a_voter_that_has_died_is_not_counted_on_while_its_heartbeat_lasts() {
    let federation = Federation::start("--peers 3 --shards 2 --epoch-blocks 10000");
    let mut laptop =
        federation.serving(&format!("join {} --dir laptop --name laptop", federation.out("invite --voter")));
    laptop.stop(Signal::KILL);
    for words in ["retire p0", "revoke p0", "voter p0 --standby", "resolution propose --stake b0=9"] {
        federation.run(words).says(1, "Those seats are of b0.");
    }
    let _laptop = federation.serving("peer --progress --dir laptop");
    federation.out("retire p0");
}

#[test]
fn a_retired_voter_stays_until_the_pool_that_may_have_it_is_drawn() {
    let federation = Federation::start("--peers 3 --shards 1 --epoch-blocks 80");
    let (asked, _new) = (&federation.peers[1], federation.join("new", ""));
    federation.out("voter p0 --standby");
    assert!(asked.height() < 80, "the setting up missed its epoch");
    reach(asked, 81);
    federation.out("voter p0");
    federation.out("retire new");
    federation.run("stop --dir new").says(1, "its votes in");
}

#[test]
fn a_kiosk_that_is_replaced_gets_no_vote() {
    let federation = Federation::start("--shards 2");
    drop(federation.join("kiosk", "--kiosk"));
    let contacts = fs::read_to_string(federation.path("contacts")).unwrap();
    let contact = contacts.lines().next().unwrap();
    let replace = |flag: &str| {
        let card = federation
            .out(&format!("apply b0 --genesis genesis --contact {contact} --dir k2 --name k2 {flag}"));
        federation.run(&format!("enrol {card} --replacing kiosk --retire"))
    };
    replace("").says(1, "--kiosk");
    replace("--kiosk").says(0, "k2 is enrolled");
    has(&federation.run("peers --json").json(0), json!({"name": "k2", "role": "non-voter"}));
}

#[test]
fn peers_that_slept_through_a_change_of_stake_accept_a_recovery_which_does_not_wait_for_them() {
    let mut federation = Federation::start("--peers 5 --brokers 4 --shards 2");
    let peers = federation.peers.clone();
    let kiosk = federation.join("kiosk", "--kiosk");
    federation.resolve("--stake b0=10 --stake b1=10 --stake b2=10 --stake b3=10");
    let booked = peers[0].book(SLOT, "load L1");
    // The kiosk's last header then names a table of brokers that it does not hold.
    eventually("both have seen the change", || {
        let kiosk = federation.run("status --json --dir kiosk").json(0)["height"].as_u64();
        (kiosk.min(Some(peers[4].height())) > booked["height"].as_u64()).then_some(())
    });
    drop(kiosk);
    federation.out("stop --dir p4");
    federation.resolve("--stake b2=11");
    federation.stop(Signal::TERM);

    let salvage = |name| {
        let said = federation.out(&format!("recover salvage --dir {name}"));
        said.split_whitespace().find(|word| word.ends_with(".salvage")).unwrap().to_owned()
    };
    let salvages = ["p0", "p1", "p2", "p4"].map(salvage).join(" ");
    let draft = federation.run(&format!(
        "recover draft {salvages} --drop-broker b3 --accept-loss unproved --dir p0 --out new.genesis"
    ));
    (0..3).for_each(|nth| _ = federation.out(&format!("sign new.genesis --broker b{nth}")));
    let accept =
        |words: &str| federation.run(&format!("accept new.genesis --blocks new.blocks --dir {words}"));
    ["p0", "p1", "p2", "p4"].iter().for_each(|name| accept(name).says(0, "Accepted"));
    draft.says(0, "p4 has missed a change of brokers");
    let mut running = Vec::from_iter(peers[..3].iter().map(Peer::restart));
    peers[..3].iter().for_each(Peer::wait_until_serving);
    has(&peers[1].book(SLOT, "load L2"), json!({"result": "taken"}));
    assert!(!is_seated(&peers[1], "p4"));
    running.push(peers[4].restart());
    peers[4].wait_until_serving();

    accept("kiosk").says(1, "--trust-federation");
    accept(&format!("kiosk --trust-federation {}", "0".repeat(64))).says(1, "is not the federation");
    let id = peers[0].get("/v1/status")["federation"].as_str().unwrap().to_owned();
    accept(&format!("kiosk --trust-federation {id}")).says(0, "Accepted");
    federation.serving("peer --progress --dir kiosk");
}

#[test]
fn stop_ends_a_peer_that_its_service_is_about_to_start_again() {
    let mut federation = Federation::start("--peers 1 --shards 1");
    federation.stop(Signal::TERM);
    let (peer, _service) =
        (&federation.peers[0], Running::start(&mut federation.command("service --run --dir p0")));
    peer.wait_until_serving();
    signal(fs::read_to_string(federation.path("p0/lock")).unwrap().trim().parse().unwrap(), Signal::KILL);
    federation.out("stop --dir p0");
    std::thread::sleep(Duration::from_secs(5));
    let is_back = peer.is_up();
    federation.out("stop --dir p0");
    assert!(!is_back);
}

#[cfg(target_os = "linux")]
#[test]
fn stop_signals_no_other_process_that_has_the_id_of_a_peer_in_a_container() {
    let federation = Federation::start("--peers 1 --shards 1");
    let mut other = Command::new("sleep").arg("100").spawn().unwrap();
    fs::write(federation.path("p0/lock"), other.id().to_string()).unwrap();
    let stopped = federation.run("stop --dir p0");
    let has_ended = other.try_wait().unwrap().is_some();
    other.kill().and_then(|()| other.wait()).unwrap();
    assert!(!has_ended);
    stopped.says(1, "is still running");
}

#[test]
fn a_replaced_voter_stays_until_the_pool_that_may_have_it_is_drawn() {
    let federation = Federation::start("--peers 3 --shards 1 --epoch-blocks 80");
    let (asked, _new) = (&federation.peers[1], federation.join("new", ""));
    federation.out("voter p0 --standby");
    let contacts = fs::read_to_string(federation.path("contacts")).unwrap();
    let contact = contacts.lines().next().unwrap();
    let card =
        federation.out(&format!("apply b0 --genesis genesis --contact {contact} --dir newer --name newer"));
    assert!(asked.height() < 80, "the setting up missed its epoch");
    reach(asked, 81);
    federation.out(&format!("enrol {card} --replacing new --retire --force"));
    federation.run("stop --dir new").says(1, "its votes in");
}

#[test]
fn a_voter_that_the_log_needs_is_replaced_only_by_a_peer_that_answers() {
    let federation = Federation::start("--peers 3 --shards 1 --epoch-blocks 10");
    let contacts = fs::read_to_string(federation.path("contacts")).unwrap();
    let contact = contacts.lines().last().unwrap();
    let card =
        federation.out(&format!("apply b0 --genesis genesis --contact {contact} --dir new --name new"));
    let replace = format!("enrol {card} --replacing p0 --retire");
    federation.run(&replace).says(1, "Those seats are of b0.");
    let new = Running::start(&mut federation.command("peer --progress --dir new"));
    new.line_with("the log is verified");
    federation.run(&replace).says(0, "new is enrolled");
    reach(&federation.peers[1], federation.peers[1].height() + 40);
}

#[test]
fn a_live_voter_that_takes_no_calls_does_not_turn_the_check_off() {
    let federation = Federation::start("--shards 1 --epoch-blocks 10000");
    let (home, port) =
        (home::Home::at(federation.path("p2")), operator::ports::Claims::for_later(1).unwrap());
    federation.out("stop --dir p2");
    let hidden = home::Settings { listen: format!("127.0.0.1:{}", port[0]), ..home.settings().unwrap() };
    home.set_up(&hidden, &home.secrets().unwrap()).unwrap();
    let _hidden = federation.serving("peer --progress --dir p2");
    reach(&federation.peers[0], federation.peers[0].height() + 10);
    federation.peers[3].kill();
    federation.run("resolution propose --stake b3=2").says(1, "Those seats are of b2, b3.");
}

/// `flock` stands in for a peer of an earlier release, which takes no notice of `stop` until it is signalled.
#[cfg(target_os = "linux")]
#[test]
fn stop_also_ends_a_peer_that_comes_back_while_it_waits() {
    let federation = Federation::start("--peers 1 --shards 1");
    federation.peers[0].kill();
    let script = "sleep 2; exec 9<>p0/lock; flock 9; printf %-10s $$ >&9; exec sleep 100";
    let _back = Running::start(Command::new("sh").args(["-c", script]).current_dir(federation.path("")));
    federation.out("stop --dir p0");
    assert_eq!(home::lock_holder(&federation.path("p0")), None);
}

#[test]
fn the_last_relay_of_a_needed_voter_is_not_retired() {
    let federation = Federation::start("--peers 2 --shards 1 --epoch-blocks 10000");
    let join = |name: &str, role: &str, flags: &str| {
        let code = federation.out(&format!("invite {role}"));
        federation.serving(&format!("join {code} --dir {name} --name {name} {flags}"))
    };
    // Each laptop has 50 seats, so the log can spare one.
    let _running = [0, 1].map(|nth| {
        let relay = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        [
            join(&format!("relay{nth}"), "", &format!("--relay --listen {relay}")),
            join(&format!("laptop{nth}"), &format!("--voter --broker b{nth}"), &format!("--via {relay}")),
        ]
    });
    federation.out("retire relay0");
    federation.run("retire relay1").says(1, "would have no relay");
}

#[test]
fn a_retired_voter_that_is_slow_to_answer_is_not_let_go() {
    let federation = Federation::start("--shards 1 --epoch-blocks 10000");
    let _heir = federation.join("heir", "");
    federation.out("retire p0");
    federation.peers[0].kill();
    let retired = federation.peers[0].restart();
    eventually("it runs again", || home::lock_holder(&federation.path("p0")));
    retired.signal(Signal::STOP);
    let ran = federation.run("stop --dir p0");
    retired.signal(Signal::CONT);
    ran.says(1, "its votes in");
}

#[test]
fn a_frozen_voter_that_knew_of_its_retirement_is_not_let_go_though_no_member_answers() {
    let federation = Federation::start("--shards 1 --epoch-blocks 10000");
    let _heir = federation.join("heir", "");
    eventually("it knows its place", || fs::metadata(federation.path("p0/enrolled")).ok());
    federation.out("retire p0");
    eventually("it knows", || (federation.peers[0].get("/v1/status")["revoked"] == true).then_some(()));
    // A peer looks at its standing every 2 s.
    reach(&federation.peers[1], federation.peers[1].height() + 25);
    let all = federation.peers.iter().map(|peer| home::lock_holder(&federation.path(&peer.name)));
    let all = Vec::from_iter(all.chain([home::lock_holder(&federation.path("heir"))]).flatten());
    all.iter().for_each(|pid| signal(*pid, Signal::STOP));
    let ran = federation.run("stop --dir p0");
    all.iter().for_each(|pid| signal(*pid, Signal::CONT));
    ran.says(1, "may still need it");
}

#[test]
fn a_slip_in_a_retired_voters_settings_does_not_let_it_go() {
    let federation = Federation::start("--shards 1 --epoch-blocks 10000");
    let _heir = federation.join("heir", "");
    federation.out("retire p0");
    fs::write(federation.path("p0/settings.toml"), "name = ").unwrap();
    federation.run("stop --dir p0").says(1, "--force");
}

#[test]
fn a_slip_in_a_running_peers_settings_does_not_keep_it_from_being_stopped() {
    let federation = Federation::start("--shards 1");
    fs::write(federation.path("p0/settings.toml"), "name = ").unwrap();
    federation.out("stop --dir p0");
    assert_eq!(home::lock_holder(&federation.path("p0")), None);
}

#[test]
fn a_gateway_counts_a_resolutions_approvals_by_the_present_stakes() {
    let federation = Federation::start("--peers 6 --shards 1");
    let _kiosk = federation.join("kiosk", "--kiosk");
    federation.out("resolution propose --remove b4 --broker b0");
    federation.out("resolution approve 0 --broker b5");
    federation.out("leave b5 --broker b5");
    for name in ["p0", "kiosk"] {
        let says = || federation.out(&format!("status --dir {name}"));
        eventually("it is counted again", || {
            says().contains("Stake 1 approves, with yours, of 4 needed").then_some(())
        });
    }
}

#[test]
fn no_one_signs_a_resolutions_file_that_is_not_the_logs_next() {
    let federation = Federation::start("--shards 1");
    federation.out("resolution propose early --stake b3=2");
    federation.resolve("--stake b2=2");
    federation.run("resolution show early").says(0, "is void");
    federation.run("resolution sign early --broker b0").says(1, "is void");
}
