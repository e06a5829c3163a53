//! A gateway that is behind, or has lost its place, says so.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::SocketAddr;
use std::process::{Child, Stdio};
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{fs, thread};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{DAY, Federation, PATIENCE, Peer, Running, SLOT, eventually, harborline, run};

const CLIENTS: &str = "127.0.0.1";
const OTHERS: [&str; 3] = ["127.1.0.1", "127.1.0.2", "127.1.0.3"];
const LAST: &str = "127.1.0.4";

/// Four peers of three brokers, behind the forwarders that `torture` uses. The first and the last are one broker's.
struct Wired {
    _running: Vec<Running>,
    wires: Child,
    federation: Federation,
}

fn edit_settings(peer: &Peer, edit: impl FnOnce(&mut toml::Table)) {
    let path = peer.data.with_file_name("settings.toml");
    let mut settings = fs::read_to_string(&path).unwrap().parse().unwrap();
    edit(&mut settings);
    fs::write(path, settings.to_string()).unwrap();
}

impl Wired {
    fn start() -> Self {
        let mut federation = Federation::start("--brokers 3");
        federation.stop(Signal::TERM);
        let hide = |(peer, host): (&Peer, &str)| {
            let known: SocketAddr = peer.setting("listen").parse().unwrap();
            let hidden = format!("{host}:{}", known.port());
            edit_settings(peer, |settings| {
                settings["listen"] = hidden.clone().into();
                settings["patience_seconds"] = 6.into();
            });
            json!([known, hidden])
        };
        let routes = Vec::from_iter(federation.peers.iter().zip(OTHERS.into_iter().chain([LAST])).map(hide));
        let wires = harborline("wires").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let mut wired = Self { _running: Vec::new(), wires, federation };
        wired.tell(json!({"Forward": routes}));
        wired._running = wired.federation.peers.iter().map(Peer::restart).collect();
        for peer in &wired.federation.peers {
            peer.wait_until_serving();
            eventually("it votes and reads", || {
                let reads = peer.ask(&format!("GET /v1/keys/{SLOT}"), &[], "").0 == 200;
                (reads && peer.get("/v1/status")["mending"] == false).then_some(())
            });
        }
        wired
    }

    fn tell(&mut self, order: Value) {
        writeln!(self.wires.stdin.as_mut().unwrap(), "{order}").unwrap();
        self.wires.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    }

    /// Cuts the last peer off, has the first do `work`, and then lets gateways reach no peer but the last. Returns
    /// the last peer, and what `work` did.
    fn leave_behind(&mut self, work: impl FnOnce(&Peer) -> Value) -> (Peer, Value) {
        let apart = [json!([[LAST], OTHERS]), json!([OTHERS, [LAST]])];
        self.tell(json!({"Cuts": apart}));
        let done = work(&self.federation.peers[0]);
        self.tell(json!({"Cuts": [apart[0], apart[1], [[CLIENTS], OTHERS], [OTHERS, [CLIENTS]]]}));
        (self.federation.peers[3].clone(), done)
    }
}

impl Drop for Wired {
    fn drop(&mut self) {
        _ = self.wires.kill();
        _ = self.wires.wait();
    }
}

/// The first three have just enough seats, so a write may need a second try.
fn book_under_a_key(peer: &Peer) -> Value {
    let body = json!({"any_of": [[SLOT]], "value": "L1"}).to_string();
    eventually("it is booked", || {
        let (_, answer) = peer.ask("POST /v1/bookings", &[("idempotency-key", "order 7")], &body);
        (answer["result"] == "booked").then_some(answer)
    })
}

/// The lines of a watch of [`DAY`].
fn watch(peer: &Peer, headers: &[(&str, &str)]) -> mpsc::Receiver<String> {
    let body = peer.send(&format!("GET /v1/watch/{DAY}"), headers, "").into_body().into_reader();
    let (said, lines) = mpsc::channel();
    thread::spawn(move || {
        BufReader::new(body).lines().map_while(Result::ok).try_for_each(|it| said.send(it))
    });
    lines
}

#[test]
fn a_gateway_that_is_cut_off_does_not_say_that_a_confirmed_key_is_absent() {
    let mut wired = Wired::start();
    let (behind, booked) = wired.leave_behind(book_under_a_key);
    thread::sleep(Duration::from_secs(20));
    let (status, read) = behind.ask(&format!("GET /v1/keys/{SLOT}"), &[], "");
    assert!(status != 200 || read["value"] == "L1", "{read}, 20 s after {booked}");
}

#[test]
fn a_gateway_that_is_behind_does_not_deny_a_write_whose_height_it_is_given() {
    let mut wired = Wired::start();
    let (behind, booked) = wired.leave_behind(book_under_a_key);
    let height = &booked["height"];
    let paths = [
        format!("receipts/{SLOT}?height={height}"),
        format!("blocks/{height}"),
        format!("watch/{DAY}?from={height}"),
    ];
    let ask =
        |path| Some(behind.ask(&format!("GET /v1/{path}"), &[], "")).filter(|(status, _)| *status != 503);
    let denials = Vec::from_iter(paths.iter().filter_map(ask));
    assert!(denials.is_empty(), "{denials:?}, after {booked}");
}

/// Others have reached that height, and the request may have been saved there.
#[test]
fn a_keyed_transaction_is_not_called_failed_by_a_gateway_that_cannot_show_its_height() {
    let mut wired = Wired::start();
    let (behind, booked) = wired.leave_behind(book_under_a_key);
    let body = json!({"read_height": booked["height"].as_u64().unwrap() + 90, "writes": {SLOT: "early"}});
    let (_, answer) =
        behind.ask("POST /v1/transactions", &[("idempotency-key", "order-8")], &body.to_string());
    assert_eq!(answer["result"], "unknown", "{answer}");
}

#[test]
fn in_a_stall_every_route_answers_a_read_that_names_a_height_and_refuses_one_that_does_not() {
    let mut wired = Wired::start();
    let behind = wired.federation.peers[3].clone();
    assert_eq!(behind.ask("GET /v1/facilities", &[], "").0, 200);
    let height = book_under_a_key(&behind)["height"].as_u64().unwrap();
    eventually("it has the block", || (behind.height() >= height).then_some(()));
    wired.leave_behind(|_| Value::Null);
    let paths = [
        format!("keys/{SLOT}?"),
        format!("folders/{DAY}?"),
        format!("history/{SLOT}?after={height}&"),
        "facilities?".into(),
        "appointments?day=2030-01-07&".into(),
        "trailers?day=2030-01-07&".into(),
    ];
    thread::scope(|scope| {
        for path in &paths {
            let behind = &behind;
            let status =
                move |least: u64| behind.ask(&format!("GET /v1/{path}min_height={least}"), &[], "").0;
            scope.spawn(move || assert_eq!([status(height), status(0)], [200, 503], "{path}"));
        }
    });
}

#[test]
fn in_a_stall_every_command_answers_a_read_that_names_a_height() {
    let mut wired = Wired::start();
    let behind = wired.federation.peers[3].clone();
    assert_eq!(behind.ask("GET /v1/facilities", &[], "").0, 200);
    let height = book_under_a_key(&behind)["height"].as_u64().unwrap();
    eventually("it has the block", || (behind.height() >= height).then_some(()));
    wired.leave_behind(|_| Value::Null);
    let answers = |words: &str, code, said| {
        let mut command = harborline(&format!("{words} --min-height {height}"));
        run(command.arg("--dir").arg(behind.data.parent().unwrap())).says(code, said);
    };
    answers(&format!("get {SLOT}"), 0, "L1");
    answers(&format!("list {DAY}"), 0, "L1");
    answers("history dock/never", 0, "height");
    answers("receipt dock/never never.receipt", 1, "no such write");
    for words in ["facility list", "appointment list", "trailer list"] {
        answers(words, 0, "height");
    }
}

#[test]
fn an_export_and_an_audit_go_on_in_a_stall_and_say_that_their_block_is_not_proved_the_newest() {
    let federation = Federation::start("--shards 2");
    let (behind, others) = federation.peers.split_first().unwrap();
    behind.book("dock/a/early", "L0");
    // Its gateway may hear of a block before the peer has stored it.
    let later = behind.put(json!({"dock/a/early": "L0"}))["height"].as_u64().unwrap();
    eventually("it has the block", || (behind.height() >= later).then_some(()));
    behind.kill();
    others[0].book(SLOT, "L1");
    others.iter().for_each(Peer::kill);
    let _behind = behind.restart();
    eventually("it is up", || behind.is_up().then_some(()));

    let doubt = "is not proved to be the newest";
    thread::scope(|scope| {
        scope.spawn(|| federation.run("audit --dir p0").says(0, doubt));
        let old = federation.run("export old.snapshot --dir p0");
        assert!(
            old.out.starts_with("The export is of height") && !old.out.contains("Verified"),
            "{}",
            old.out
        );
        old.says(7, doubt);
    });
    federation.run("verify old.snapshot --genesis p0/genesis").says(0, "all 1 keys");

    // On a slow machine the proof may come too late even now. But only an export that has both bookings is "Verified".
    let _others = Vec::from_iter(others.iter().map(Peer::restart));
    let mut files = 0..;
    let said = eventually("an export is proved fresh", || {
        let said = federation.run(&format!("export {}.snapshot --dir p0", files.next()?)).out;
        said.starts_with("Verified").then_some(said)
    });
    assert!(said.contains("all 2 keys"), "a confirmed booking is left out: {said}");
}

#[test]
fn revoke_does_not_stop_the_log_on_the_word_of_a_peer_that_is_behind() {
    let federation = Federation::start("--shards 2 --epoch-blocks 10000");
    let (behind, others) = federation.peers.split_last().unwrap();
    behind.kill();
    federation.until_it_waits("revoke p0 --broker b0 --force");
    others.iter().for_each(Peer::kill);
    let _behind = behind.restart();
    eventually("it is up", || behind.is_up().then_some(()));

    thread::scope(|scope| {
        let revoke = scope.spawn(|| federation.run("revoke p1 --broker b1"));
        // The peer that is behind has this long to be believed.
        thread::sleep(Duration::from_secs(6));
        let _others = Vec::from_iter(others.iter().map(Peer::restart));
        revoke.join().unwrap().says(1, "nothing changed");
        federation.run("revoke p1 --broker b1").says(1, "would stop the log");
    });
}

#[test]
fn a_forced_revocation_on_an_old_registry_does_not_pass_over_a_later_peer_of_that_name_in_silence() {
    let federation = Federation::start("--shards 2 --epoch-blocks 10000");
    let (behind, others) = federation.peers.split_last().unwrap();
    let contacts = fs::read_to_string(federation.path("contacts")).unwrap();
    let contact = contacts.lines().next().unwrap();
    let card =
        federation.out(&format!("apply b0 --genesis genesis --contact {contact} --dir later --name p0"));
    behind.kill();
    federation.out(&format!("enrol {card} --voter --broker b0"));
    others.iter().for_each(Peer::kill);
    let _behind = behind.restart();
    eventually("it is up", || behind.is_up().then_some(()));

    thread::scope(|scope| {
        let revoke = scope.spawn(|| federation.run("revoke p0 --broker b0 --force"));
        // The peer that is behind has this long to be believed.
        thread::sleep(Duration::from_secs(6));
        let _others = Vec::from_iter(others.iter().map(Peer::restart));
        let said = revoke.join().unwrap();
        assert!(federation.out("peers --broker b0").contains("\tp0\t"));
        said.says(1, "nothing changed");
        assert_eq!(federation.out("peers --broker b0").matches("\tp0\t").count(), 2);
    });
}

#[test]
fn a_forced_revocation_in_a_stall_asks_for_the_peers_number() {
    let federation = Federation::start("--peers 2 --shards 1");
    federation.peers[1].kill();
    federation.run("revoke p1 --broker b1 --force").says(1, "It was id:1.");
}

#[test]
fn a_peer_is_not_called_revoked_by_stop_on_the_word_of_a_member_that_is_behind() {
    let federation = Federation::start("--shards 2 --epoch-blocks 10000");
    let (behind, others) = federation.peers.split_last().unwrap();
    behind.kill();
    let invitation = federation.out("invite --kiosk --broker b0");
    let _kiosk = federation.serving(&format!("join {invitation} --dir kiosk --name kiosk"));
    eventually("it has noted its enrolment", || federation.path("kiosk/enrolled").exists().then_some(()));
    others.iter().for_each(Peer::kill);
    let _behind = behind.restart();
    eventually("it is up", || behind.is_up().then_some(()));

    let stopped = federation.run("stop --dir kiosk");
    assert!(stopped.code == Some(0) && !stopped.errors.contains("revoked"), "{stopped:?}");
}

#[test]
fn a_peer_that_was_enrolled_again_is_not_told_to_delete_its_keys_on_the_word_of_a_member_that_is_behind() {
    let federation = Federation::start("--shards 2 --epoch-blocks 10000");
    let (behind, others) = federation.peers.split_last().unwrap();
    let contacts = fs::read_to_string(federation.path("contacts")).unwrap();
    let contact = contacts.lines().next().unwrap();
    let card =
        federation.out(&format!("apply b0 --genesis genesis --contact {contact} --dir bob --name bob"));
    federation.out(&format!("enrol {card} --voter --broker b0"));
    let bob = federation.serving("peer --progress --dir bob");
    eventually("it has noted its enrolment", || federation.path("bob/enrolled").exists().then_some(()));
    federation.until_it_waits("revoke bob --broker b0 --force");
    eventually("it knows that it is revoked", || {
        others[0].put(json!({"@b0/busy/key": "work"}));
        let status = serde_json::from_str::<Value>(&federation.run("status --json --dir bob").out).ok()?;
        (status["revoked"] == true).then_some(())
    });

    bob.signal(Signal::STOP);
    // A peer may show a block before it has stored it, but not the one before.
    let later =
        (0..3).map(|_| others[0].put(json!({"@b0/busy/key": "work"}))["height"].as_u64().unwrap()).max();
    eventually("it is past the paused peer", || (Some(behind.height()) >= later).then_some(()));
    behind.kill();
    federation.out(&format!("enrol {card} --voter --reinstate --broker b0"));
    others.iter().for_each(Peer::kill);
    let _behind = behind.restart();
    eventually("it is up", || behind.is_up().then_some(()));
    bob.signal(Signal::CONT);

    let stopped = federation.run("stop --dir bob");
    assert!(
        !stopped.errors.contains("is revoked") && !stopped.errors.contains("secrets.toml"),
        "{stopped:?}"
    );
}

/// Bob knows that b0 has revoked him. He is paused, and b1 enrols his key.
fn paused_and_enrolled_by_another_broker(federation: &Federation) -> Running {
    let contacts = fs::read_to_string(federation.path("contacts")).unwrap();
    let contact = contacts.lines().next().unwrap();
    let enrol = |broker: &str| {
        let apply =
            format!("apply {broker} --genesis genesis --contact {contact} --dir bob --name bob --reinstate");
        federation.out(&format!("enrol {} --voter --broker {broker}", federation.out(&apply)));
    };
    enrol("b0");
    let bob = federation.serving("peer --progress --dir bob");
    eventually("it has noted its enrolment", || federation.path("bob/enrolled").exists().then_some(()));
    federation.until_it_waits("revoke bob --broker b0 --force");
    eventually("it knows that it is revoked", || {
        federation.peers[0].put(json!({"@b0/busy/key": "work"}));
        let status = serde_json::from_str::<Value>(&federation.run("status --json --dir bob").out).ok()?;
        (status["revoked"] == true).then_some(())
    });
    // It looks for the proof every two seconds.
    thread::sleep(Duration::from_secs(3));
    bob.signal(Signal::STOP);
    let settings = federation.path("bob/settings.toml");
    fs::write(&settings, fs::read_to_string(&settings).unwrap().replace("broker = 0", "broker = 1")).unwrap();
    enrol("b1");
    bob
}

#[test]
fn a_peer_that_another_broker_has_enrolled_is_not_told_to_delete_its_keys() {
    let federation = Federation::start("--shards 2 --epoch-blocks 10000");
    let bob = paused_and_enrolled_by_another_broker(&federation);
    let stopped = thread::scope(|scope| {
        let stop = scope.spawn(|| federation.run("stop --dir bob"));
        // It is asked before it can catch up.
        thread::sleep(Duration::from_millis(700));
        bob.signal(Signal::CONT);
        stop.join().unwrap()
    });
    assert!(
        !stopped.errors.contains("is revoked") && !stopped.errors.contains("secrets.toml"),
        "{stopped:?}"
    );
}

#[test]
fn a_peer_that_another_broker_has_enrolled_does_not_erase_its_keys() {
    let federation = Federation::start("--shards 1 --epoch-blocks 8");
    let bob = paused_and_enrolled_by_another_broker(&federation);
    let read = |name: &str| fs::read(federation.path("bob").join(name)).ok();
    let (keys, enrolment) = (read("secrets.toml"), read("enrolled"));
    let work = || federation.peers[0].put(json!({"@b0/busy/key": "work"}))["height"].as_u64().unwrap();
    let enrolled = work();
    while work() < enrolled + 180 {}

    bob.signal(Signal::CONT);
    eventually("it has noted its new enrolment", || {
        work();
        assert!(read("secrets.toml") == keys, "an enrolled peer has erased its keys");
        (read("enrolled") != enrolment).then_some(())
    });
    assert!(read("secrets.toml") == keys, "an enrolled peer has erased its keys");
}

#[test]
fn status_shows_no_height_below_one_that_its_gateway_has_confirmed() {
    let mut wired = Wired::start();
    wired.tell(json!({"Cuts": [[[LAST], OTHERS], [OTHERS, [LAST]]]}));
    let behind = &wired.federation.peers[3];
    let (booked, status) = (book_under_a_key(behind), behind.get("/v1/status"));
    let is_old = status["height"].as_u64() < booked["height"].as_u64();
    assert!(!is_old || status["serving"] == false, "it says that it serves: {status} after {booked}");
}

#[test]
fn a_watch_at_a_gateway_that_is_cut_off_says_so_within_a_minute() {
    let mut wired = Wired::start();
    let lines = watch(&wired.federation.peers[3], &[]);
    wired.leave_behind(|_| Value::Null);
    let deadline = Instant::now() + Duration::from_secs(60);
    let is_warning = |line: &str| ["event: notice", "event: error"].contains(&line);
    let next = || lines.recv_timeout(deadline.saturating_duration_since(Instant::now())).ok();
    assert!(std::iter::from_fn(next).any(|line| is_warning(&line)), "it looks like a quiet folder");
}

#[test]
fn a_watch_that_reconnects_after_a_quiet_spell_still_hears_of_a_displacement() {
    let federation = Federation::start("");
    let [ann, bob, ..] = &federation.peers[..] else { panic!() };
    let booked = ann.book(SLOT, "L1")["height"].as_u64().unwrap();
    let first = watch(ann, &[]);
    while ann.put(json!({"@b0/clock/tick": "tock"}))["height"].as_u64().unwrap() <= booked + 100 {}
    let last_id = first.try_iter().filter_map(|line| Some(line.strip_prefix("id: ")?.to_owned())).last();

    let second = watch(ann, &[("last-event-id", &last_id.unwrap())]);
    bob.put(json!({SLOT: "L2"}));
    let mut lines = Vec::new();
    while !lines.last().is_some_and(|line: &String| line.contains("\"L2\"")) {
        lines.push(second.recv_timeout(PATIENCE).unwrap());
    }
    assert!(lines.iter().any(|line| line == "event: displaced"), "no displacement in {lines:#?}");
}

#[test]
fn a_watch_that_resumes_after_a_long_break_hears_of_displacements_during_it_and_after_it() {
    let federation = Federation::start("");
    let [ann, bob, ..] = &federation.peers[..] else { panic!() };
    let [during, after, freed, never] = ["1", "2", "3", "4"].map(|name| format!("{DAY}{name}"));
    ann.put(json!({&during: "L1", &after: "L2", &freed: "L3"}));
    let left = ann.put(json!({&freed: null}))["height"].as_u64().unwrap();
    bob.put(json!({&during: "M1", &freed: "M3", &never: "M4"}));
    while ann.put(json!({"@b0/clock/tick": "tock"}))["height"].as_u64().unwrap() <= left + 100 {}

    let resumed = watch(ann, &[("last-event-id", &left.to_string())]);
    bob.put(json!({&after: "M2"}));
    let mut displaced = Vec::new();
    while displaced.last() != Some(&json!("L2")) {
        let line = resumed.recv_timeout(PATIENCE).unwrap();
        let data: Value = line.strip_prefix("data: ").map_or(Value::Null, |data| data.parse().unwrap());
        assert!(data["error"].is_null(), "{data}");
        displaced.extend(data.get("was").map(|was| was["value"].clone()));
    }
    assert_eq!(displaced, ["L1", "L2"]);
}

#[test]
fn a_watch_that_resumes_over_an_imported_row_says_at_once_that_it_was_displaced() {
    let mut rows = tempfile::NamedTempFile::new().unwrap();
    writeln!(rows, "{}", json!({"key": SLOT, "value": "L1", "broker": "b0"})).unwrap();
    let federation = Federation::start(&format!("--import {}", rows.path().display()));
    let [ann, bob, ..] = &federation.peers[..] else { panic!() };
    let left = bob.put(json!({SLOT: "M1"}))["height"].as_u64().unwrap() - 1;
    while ann.put(json!({"@b0/clock/tick": "tock"}))["height"].as_u64().unwrap() <= left + 70 {}

    // After an import, an event's id names its federation.
    let id = format!("{left}@{}", &ann.get("/v1/status")["federation"].as_str().unwrap()[..16]);
    let (resumed, mut kinds) = (watch(ann, &[("last-event-id", &id)]), Vec::new());
    // The gateway's patience is 30 s.
    let deadline = Instant::now() + Duration::from_secs(25);
    while kinds.len() < 3 {
        let line = resumed.recv_timeout(deadline.saturating_duration_since(Instant::now()));
        kinds.extend(line.expect("it waits for a block 0").strip_prefix("event: ").map(str::to_owned));
    }
    assert_eq!(kinds, ["changes", "displaced", "changes"]);
    crate::harness::has(
        &ann.get(&format!("/v1/history/{SLOT}")),
        json!({"imported_value": "L1", "imported_writer": "b0"}),
    );
}

#[test]
fn a_recent_height_can_be_read_after_every_keeper_has_restarted() {
    let mut federation = Federation::start("");
    let first = federation.peers[0].put(json!({SLOT: "L1"}))["height"].as_u64().unwrap();
    while federation.peers[0].put(json!({SLOT: "L2"}))["height"].as_u64().unwrap() < first + 40 {}
    let read = format!("GET /v1/keys/{SLOT}?height={first}");
    assert_eq!(federation.peers[0].ask(&read, &[], "").1["value"], "L1");
    federation.stop(Signal::TERM);
    federation.resume();
    let (status, answer) = federation.peers[0].ask(&read, &[], "");
    assert!(status == 200 || federation.peers[0].height() > first + 64, "it is one of the last 64: {answer}");
    assert!(status != 200 || answer["value"] == "L1", "{answer}");
}

#[test]
fn a_folder_is_listed_as_it_was_at_a_recent_height_after_every_keeper_has_restarted() {
    let mut federation = Federation::start("");
    let peer = federation.peers[0].clone();
    let first = peer.put(json!({"dock/x/b": "1", "dock/x/c": "1", "dock/x/d": "1", "dock/x/e": "1"}));
    let first = first["height"].as_u64().unwrap();
    peer.put(json!({"dock/x/a": "2", "dock/x/b": null, "dock/x/c": "2", "dock/x/e": null, "dock/x/f": "2"}));
    let list = |limit: usize| {
        let (mut rows, mut after) = (Vec::new(), String::new());
        loop {
            let (status, page) =
                peer.ask(&format!("GET /v1/folders/dock/x/?height={first}&limit={limit}{after}"), &[], "");
            rows.extend(page["rows"].as_array().filter(|_| status == 200)?.clone());
            let Some(next) = page["next"].as_str() else { return Some(rows) };
            after = format!("&after={next}");
        }
    };
    let before = list(10).filter(|rows| rows.len() == 4).unwrap();
    federation.stop(Signal::TERM);
    federation.resume();
    for limit in [10, 2, 1] {
        let after = list(limit);
        assert!(
            after.as_ref() == Some(&before) || after.is_none() && peer.height() > first + 64,
            "{after:?}"
        );
    }
}
