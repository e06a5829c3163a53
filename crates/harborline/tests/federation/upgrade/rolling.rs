//! The upgrade after this one needs no stop. The tests' build plays the next release: see `proofs::next_release`.

use std::collections::BTreeMap;
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Federation, PATIENCE, Peer, Ran, Running, eventually, has, run};

const DOORS: usize = 8;
const SLOTS_A_DAY: usize = DOORS * 12;

fn of_next_release(federation: &Federation, words: &str) -> Command {
    let mut command = federation.command(words);
    command.env("HARBORLINE_TEST_NEXT_RELEASE", "1");
    command
}

fn run_next_release(federation: &Federation, words: &str) -> Ran {
    run(&mut of_next_release(federation, words))
}

/// Stops `peer`, and starts the next release on its folder.
fn install(federation: &Federation, peer: &Peer) -> Running {
    federation.run(&format!("stop --dir {}", peer.name)).says(0, "");
    let running = Running::start(of_next_release(federation, "").args(&peer.command[1..]));
    eventually("the peer votes again", || {
        let status = peer.is_up().then(|| peer.get("/v1/status"))?;
        (peer.liar || status["serving"] == true && status["mending"] == false).then_some(())
    });
    has(&peer.get("/v1/status"), json!({"newest_protocol": 5}));
    running
}

fn say_ready(federation: &Federation, peer: &Peer) {
    run_next_release(federation, &format!("upgrade ready --dir {}", peer.name)).says(0, "protocol version 5");
    wait_for(peer, "ready_for_protocol", 5);
}

fn wait_for(peer: &Peer, field: &str, version: u8) {
    let what = format!("{} has {field} {version}", peer.name);
    eventually(&what, || (peer.get("/v1/status")[field] == version).then_some(()));
}

fn day_of(slot: usize) -> String {
    (jiff::civil::date(2100, 1, 4) + jiff::Span::new().days((slot / SLOTS_A_DAY) as i64)).to_string()
}

/// Every broker wants the same door and hour, and then the next.
#[derive(Default)]
struct Race {
    slot: AtomicUsize,
    /// The load of each slot's confirmed appointment.
    winners: Mutex<BTreeMap<usize, String>>,
}

/// Stops the dispatchers, also when the test fails.
struct Stop<'a>(&'a AtomicBool);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

impl Race {
    /// Repeats each request under its key until the answer is definite.
    fn dispatch(&self, peer: &Peer, is_over: &AtomicBool) {
        let agent: ureq::Agent =
            ureq::Agent::config_builder().proxy(None).timeout_global(Some(PATIENCE)).build().into();
        while !is_over.load(Relaxed) {
            let (slot, deadline) = (self.slot.load(Relaxed), Instant::now() + 4 * PATIENCE);
            let (load, start) = (format!("{slot}-{}", peer.name), 6 + slot % SLOTS_A_DAY / DOORS);
            let wish = json!({
                "facility": "F", "door": format!("D{}", slot % DOORS), "minutes": 60, "load": load,
                "start": format!("{}T{start:02}:00:00Z", day_of(slot)),
            });
            let is_booked = loop {
                let request = (agent.post(format!("{}/v1/appointments", peer.http)))
                    .header("authorization", format!("Bearer {}", peer.token))
                    .header("idempotency-key", &load);
                let answer =
                    request.send(wish.to_string()).and_then(|answer| answer.into_body().read_to_string());
                let json: Option<Value> =
                    answer.as_ref().ok().map(|text| serde_json::from_str(text).unwrap());
                match json.as_ref().and_then(|json| json["result"].as_str()) {
                    Some(result @ ("booked" | "taken")) => break result == "booked",
                    _ => assert!(Instant::now() < deadline, "{load} got no definite answer: {answer:?}"),
                }
                thread::sleep(Duration::from_millis(200));
            };
            if is_booked {
                assert_eq!(
                    self.winners.lock().insert(slot, load.clone()),
                    None,
                    "{load} booked a slot twice"
                );
            }
            self.slot.fetch_max(slot + 1, Relaxed);
        }
    }

    fn wait_for_more_bookings(&self) {
        let before = self.winners.lock().len();
        eventually("more is booked", || (self.winners.lock().len() >= before + 2).then_some(()));
    }

    /// The facility's owner lists exactly the confirmed appointments, one for each slot.
    fn check(&self, owner: &Peer) {
        let (slots, mut listed) = (self.slot.load(Relaxed), Vec::new());
        for first in (0..slots).step_by(SLOTS_A_DAY) {
            let day = owner.get(&format!("/v1/facilities/F/day?day={}", day_of(first)));
            has(&day, json!({"queued": []}));
            listed.extend(
                day["holdings"].as_array().unwrap().iter().map(|it| it["load"].as_str().unwrap().to_owned()),
            );
        }
        let mut confirmed = Vec::from_iter(self.winners.lock().values().cloned());
        assert_eq!(confirmed.len(), slots, "a slot was called taken, and no one was told that it had it");
        listed.sort();
        confirmed.sort();
        assert_eq!(listed, confirmed);
        println!("{slots} slots were each booked once");
    }
}

#[test]
fn peers_are_replaced_in_turn_under_load_with_a_liar_a_sleeper_and_one_that_never_upgrades() {
    let federation = Federation::start("--peers 11 --brokers 11 --liars 10 --shards 4 --epoch-blocks 12");
    let honest = Vec::from_iter(federation.peers.iter().filter(|peer| !peer.liar));
    let [owner, sleeper, old, ..] = honest[..] else { unreachable!() };
    assert_eq!(honest.len(), 10);
    let doors = Vec::from_iter((0..DOORS).map(|door| format!("D{door}"))).join(",");
    let plan = format!("--time-zone UTC --doors {doors} --hours mon-sun=06:00-18:00 --dir {}", owner.name);
    federation.run(&format!("facility put F {plan}")).says(0, "");
    let retired_key = || owner.post("/v1/transactions", json!({"writes": {"dock/retired/1": "written"}}));
    let upgraded = Vec::from_iter(federation.peers.iter().filter(|peer| peer.name != old.name));

    let (race, is_over, is_over_for_old) = (&Race::default(), &AtomicBool::default(), &AtomicBool::default());
    let mut running = Vec::new();
    thread::scope(|scope| {
        let (_stop, stop_old) = (Stop(is_over), Stop(is_over_for_old));
        let old_dispatcher = scope.spawn(|| race.dispatch(old, is_over_for_old));
        for peer in upgraded.iter().filter(|peer| !peer.liar) {
            scope.spawn(|| race.dispatch(peer, is_over));
        }
        for peer in &upgraded {
            running.push((&peer.name, install(&federation, peer)));
            race.wait_for_more_bookings();
        }
        // The new message goes between new peers at once, and never to the old one. The new rule waits for the switch.
        assert!(owner.metric("next_release_messages") > 0.0);
        assert_eq!(old.metric("malformed_messages_total"), 0.0);
        has(&retired_key(), json!({"outcome": "committed"}));
        drop(stop_old);
        old_dispatcher.join().unwrap();

        upgraded.iter().for_each(|peer| say_ready(&federation, peer));
        let asleep = &running.iter().find(|(name, _)| **name == sleeper.name).unwrap().1;
        has(&sleeper.get("/v1/status"), json!({"protocol": 4}));
        asleep.signal(Signal::STOP);
        let warning = federation.run(&format!("status --dir {}", old.name));
        warning.says(0, "This program cannot run it: install a newer release");
        // The runbook promises the switch within eight epochs, and the first may have only just begun.
        let latest = owner.height() + 9 * 12;
        while owner.get("/v1/status")["protocol"] != 5 {
            assert!(owner.height() <= latest, "the switch is late");
            race.wait_for_more_bookings();
        }
        race.wait_for_more_bookings();
        asleep.signal(Signal::CONT);
        wait_for(sleeper, "protocol", 5);
        race.wait_for_more_bookings();
    });
    race.check(owner);
    has(&retired_key(), json!({"outcome": "denied"}));
    sleeper.wait_until_serving();
    sleeper.put(json!({"dock/awake": "yes"}));
    eventually("the old peer says why", || old.get("/v1/status")["trouble"].is_string().then_some(()));
    let status = federation.run(&format!("status --dir {}", old.name));
    status.says(0, "This peer no longer votes or answers, since the log runs protocol version 5");
    run_next_release(&federation, &format!("audit --dir {}", owner.name)).says(0, "gave the same outcomes");

    // Installing the release is all that it takes to come back.
    let _late = install(&federation, old);
    wait_for(old, "ready_for_protocol", 5);
    has(&old.get("/v1/keys/dock/awake"), json!({"value": "yes"}));
}

/// `p4` has no vote, so it is never in the pool, and holds no registry.
#[test]
fn everyone_sees_who_is_not_ready_and_a_resolution_postpones_the_switch_and_then_forces_it() {
    let federation = Federation::start("--peers 5 --brokers 4 --voters 4 --shards 2 --epoch-blocks 8");
    let (member, outsider) = (&federation.peers[0], &federation.peers[4]);
    let write_until = |what: &str, is_so: &dyn Fn() -> bool| {
        eventually(what, || {
            member.put(json!({"dock/tick": what}));
            is_so().then_some(())
        });
    };
    let upgrade = |peer: &Peer| peer.ask("GET /v1/governance", &[], "").1["upgrade"].clone();
    has(&member.get("/v1/governance"), json!({"upgrade": null}));
    let _running = [0, 1, 2, 4].map(|number| {
        let running = install(&federation, &federation.peers[number]);
        say_ready(&federation, &federation.peers[number]);
        running
    });
    has(&outsider.get("/v1/health"), json!({"in_pool": false}));
    for peer in [member, outsider] {
        write_until("the count is known", &|| upgrade(peer)["readiness"]["ready_percent"] == 75);
        let status = federation.run(&format!("status --dir {}", peer.name));
        ["75% of the present stake is ready", "Not ready: b3."]
            .iter()
            .for_each(|words| status.says(0, words));
        let gauges = [
            "protocol",
            "newest_protocol",
            "ready_for_protocol",
            "upgrade_ready_percent",
            "upgrade_not_ready_brokers",
        ];
        assert_eq!(gauges.map(|name| peer.metric(name)), [4.0, 5.0, 5.0, 75.0, 1.0]);
    }
    federation.run("peers --broker b3 --json").says(0, r#""ready_for_protocol":4"#);
    let all = federation.run("peers --all --dir p4");
    all.says(0, "For version 5, 75% of the present stake is ready");
    assert_eq!(["\tversion 4\t", "\tversion 5\t"].map(|words| all.out.matches(words).count()), [1, 4]);

    federation.resolve("--postpone-switch 7");
    write_until("it is postponed", &|| upgrade(outsider)["postponed_until"].is_u64());
    federation.run("status").says(0, "The log switches to version 5 no sooner than");
    federation.resolve("--force-switch");
    write_until("the log switches", &|| outsider.get("/v1/status")["protocol"] == 5);
    write_until("the upgrade is over", &|| upgrade(member).is_null());
}

#[test]
fn a_switch_is_not_forced_on_the_word_of_a_ready_voter_that_has_died() {
    let federation = Federation::start("--shards 1 --epoch-blocks 10000");
    let make_ready = |peer| (install(&federation, peer), say_ready(&federation, peer)).0;
    let mut running = Vec::from_iter(federation.peers[..2].iter().map(make_ready));
    // The log itself waits while too few are ready.
    federation.out("resolution propose early --force-switch");
    running.push(make_ready(&federation.peers[2]));
    federation.out("resolution propose sound --force-switch");
    running[2].stop(Signal::KILL);
    federation.run("resolution propose late --force-switch").says(1, "Those seats are of b2, b3.");
}

#[test]
fn a_switch_is_not_forced_early_while_the_log_would_count_a_dead_voter_as_ready() {
    let federation = Federation::start("--shards 1 --epoch-blocks 10000");
    let make_ready = |peer| (install(&federation, peer), say_ready(&federation, peer)).0;
    let mut running = Vec::from_iter(federation.peers[..2].iter().map(make_ready));
    running[1].stop(Signal::KILL);
    federation.run("resolution propose early --force-switch").says(1, "Those seats are of b1, b2, b3.");
}
