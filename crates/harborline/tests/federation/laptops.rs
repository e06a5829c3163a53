//! Peers that sleep, move and are set up wrongly, and a dispatcher's spreadsheet.

use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Federation, Peer, Running, SLOT, eventually, has, signal};

pub fn change_settings(peer: &Peer, changes: Value) {
    let path = peer.data.with_file_name("settings.toml");
    let mut settings: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    settings.extend(toml::Table::try_from(changes).unwrap());
    fs::write(path, settings.to_string()).unwrap();
}

#[test]
fn a_peer_that_slept_until_it_was_absent_and_then_moved_is_needed_for_a_quorum_and_gives_it() {
    let federation = Federation::start("--epoch-blocks 8");
    let [ann, bob, _, dan] = &federation.peers[..] else { panic!() };
    let busy_until = |words: &str| {
        eventually(words, || {
            ann.put(json!({"@b0/clock/tick": "tock"}));
            federation.run("peers --broker b3").out.contains(words).then_some(())
        })
    };
    signal(dan.pid, Signal::STOP);
    let booked = ann.book(SLOT, "load L1");
    has(&ann.get("/v1/status"), json!({"present_percent": 100, "presence_warning": null}));
    busy_until("p3\tabsent");
    eventually("status warns", || {
        ann.put(json!({"@b0/clock/tick": "tock"}));
        federation.run("status").out.contains("Warning: only 75% of the stake is present").then_some(())
    });
    let health = ann.get("/v1/health");
    assert!(health["presence_warning"].as_str().is_some_and(|it| it.contains("resolution")), "{health}");
    signal(dan.pid, Signal::CONT);
    has(&dan.read(SLOT, &booked), json!({"value": "load L1"}));
    busy_until("p3\tpresent");

    dan.kill();
    let moved = dan.setting("listen").replace("127.0.0.1", "127.0.0.2");
    change_settings(dan, json!({"listen": moved, "address": moved, "upload_kb_per_s": 200}));
    let _dan = dan.restart();
    dan.wait_until_serving();
    // Rosters are drawn ahead, and have the old address for two more epochs.
    let from = dan.put(json!({"@b3/clock/tick": "tock"}))["height"].as_u64().unwrap();
    while ann.put(json!({"@b0/clock/tick": "tock"}))["height"].as_u64().unwrap() < from + 24 {}
    bob.kill();
    has(&ann.book("dock/D/day/0900", "load L2"), json!({"result": "booked"}));
}

/// Gives each of `offices` another port, one after another.
fn move_offices(offices: &[Peer]) -> Vec<Running> {
    let ports = operator::ports::Claims::for_later(offices.len()).unwrap();
    let mut running = Vec::new();
    for (nth, office) in offices.iter().enumerate() {
        office.kill();
        let moved = format!("127.0.0.1:{}", ports[nth]);
        change_settings(office, json!({"listen": moved, "address": moved}));
        running.push(office.restart());
        office.wait_until_serving();
        // The others must have its new address before the next one moves.
        let tick = || office.put(json!({"dock/clock": "tock"}))["height"].as_u64().unwrap();
        let from = tick();
        while tick() < from + 24 {}
    }
    running
}

#[test]
fn a_laptop_books_though_every_office_has_moved_since_the_roster_was_drawn() {
    let federation = Federation::start("--shards 4 --epoch-blocks 2000");
    let _laptop =
        federation.serving(&format!("join {} --dir laptop --name laptop", federation.out("invite")));
    federation.out("put @b0/desk/first taken --dir laptop");
    let _offices = move_offices(&federation.peers);

    federation.out("put @b0/desk/again taken --dir laptop");
    assert!(federation.out("peers --dir laptop").contains("p0"));
    federation.run("doctor --dir p0").says(0, "3 of the 3 peers");
    let code = federation.out("invite --dir p0 --root roots");
    let _newcomer = federation.serving(&format!("join {code} --dir new --name new"));
    federation.out("put @b0/desk/third taken --dir new");
}

#[test]
fn a_sleeper_and_an_old_invitation_work_though_all_offices_but_one_have_moved_meanwhile() {
    let federation = Federation::start("--shards 4 --epoch-blocks 2000");
    let laptop = federation.serving(&format!("join {} --dir laptop --name laptop", federation.out("invite")));
    let old_code = federation.out("invite");
    drop(laptop);
    // The office that made both invitations is among those that move.
    let _offices = move_offices(&federation.peers[..3]);

    let _laptop = Running::start(&mut federation.command("peer --dir laptop"));
    eventually("it serves", || {
        federation.run("status --dir laptop").out.contains("is serving").then_some(())
    });
    federation.out("put @b0/desk/first taken --dir laptop");
    let _newcomer = federation.serving(&format!("join {old_code} --dir new --name new"));
    federation.out("put @b0/desk/second taken --dir new");
}

#[test]
fn the_doctor_explains_a_closed_port_a_full_disk_and_the_wrong_federation() {
    let (federation, other) = (Federation::start(""), Federation::start("--peers 1"));
    let ann = &federation.peers[0];
    let wrong = |peer: &str, check: &str| {
        let findings = federation.run(&format!("doctor --json --dir {peer}")).json(1);
        let finding = findings.as_array().unwrap().iter().find(|finding| finding["check"] == check).unwrap();
        has(finding, json!({"ok": false}));
        finding["words"].as_str().unwrap().to_owned()
    };
    federation.run("doctor --dir p0").says(0, "3 of the 3 peers");

    change_settings(ann, json!({"address": "127.0.0.1:1"}));
    assert!(wrong("p0", "port").contains("open or forward that port"));
    federation.run("stop --dir p0").says(0, "");
    assert!(wrong("p0", "peer").contains("it is not running"));
    if cfg!(target_os = "linux") {
        // No file system has less room than this one.
        fs::remove_dir_all(&ann.data).unwrap();
        std::os::unix::fs::symlink("/proc", &ann.data).unwrap();
        assert!(wrong("p0", "disk").contains("only 0 MB are free"));
    }
    fs::copy(other.path("genesis"), federation.path("p0/genesis")).unwrap();
    assert!(wrong("p0", "folder").contains("different federations"));

    let key = proofs::SecretKey::from_seed(federation.peers[1].secret("identity")).peer_key();
    change_settings(
        &other.peers[0],
        json!({"contacts": [format!("{key}@{}", federation.peers[1].setting("listen"))]}),
    );
    assert!(wrong(other.path("p0").to_str().unwrap(), "others").contains("is of another federation"));
}

#[test]
fn a_peer_whose_disk_has_failed_blames_its_disk_and_no_one_else() {
    let federation = Federation::start("");
    let ann = &federation.peers[0];
    fs::rename(&ann.data, federation.path("unplugged")).unwrap();
    // With a block this old, a peer that is well says that the log is stuck.
    let is_old = |status: &Value| status["trouble"].is_string() && status["age_ms"].as_u64() > Some(6000);
    let status = eventually("its newest block is old", || Some(ann.get("/v1/status")).filter(is_old));
    has(&status, json!({"stuck": null}));
    let said = federation.run("status --dir p0");
    said.says(0, "cannot be written");
    assert!(["stuck", "waiting", "catching up"].iter().all(|words| !said.out.contains(words)), "{said:?}");
}

#[test]
fn each_row_of_a_csv_file_gets_its_own_result_and_a_dry_run_changes_nothing() {
    let federation = Federation::start("");
    let taken = federation.peers[1].book(SLOT, "load L9");
    federation.peers[0].read(SLOT, &taken);
    let rows = [
        "a,dock/D/day/0900,\"L1, \"\"urgent\"\"\"",
        &format!("b,{SLOT},L2"),
        "c,@b1/x/y,L3",
        "d,dock/D/day/0900,L4",
        "e,,L5",
        "f",
    ];
    fs::write(federation.path("day.csv"), format!("\u{feff}note,Key,value\r\n{}\r\n", rows.join("\r\n")))
        .unwrap();
    let results = |flags: &str, code| {
        let ran = federation.run(&format!("book-csv day.csv --json {flags}"));
        assert_eq!(ran.code, Some(code), "{ran:?}");
        let lines = ran.out.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        lines
            .map(|line| format!("{} {}", line["row"], line["result"].as_str().unwrap()))
            .collect::<Vec<_>>()
            .join(", ")
    };
    for (flags, first) in [
        ("--dry-run", "free"),
        ("--dry-run", "free"),
        ("", "booked"),
        ("", "already"),
        ("--dry-run", "already"),
    ] {
        assert_eq!(
            results(flags, if first == "booked" { 6 } else { 1 }),
            format!("2 {first}, 3 taken, 4 denied, 5 invalid, 6 invalid, 7 invalid")
        );
    }
    has(&federation.peers[0].get("/v1/keys/dock/D/day/0900"), json!({"value": "L1, \"urgent\""}));
}

#[test]
fn enrolling_a_standby_voters_card_as_a_voter_makes_it_one() {
    let federation = Federation::start("--peers 1 --shards 1");
    let card = federation.out(&federation.apply_in("second"));
    federation.out(&format!("enrol {card}"));
    let _second = federation.serving("peer --progress --dir second");
    let role = || {
        let peers = federation.out("peers");
        peers.lines().find(|line| line.contains("\tsecond\t")).unwrap().split('\t').nth(5).unwrap().to_owned()
    };
    assert_eq!(role(), "standby");
    federation.out(&format!("enrol {card} --voter"));
    assert_eq!(role(), "voter");

    let kiosk = federation.out(&format!("{} --kiosk", federation.apply_in("kiosk")));
    federation.run(&format!("enrol {kiosk} --voter")).says(1, "cannot vote");
}
