//! What becomes of a firm's blocks, seats and invitations when its office is replaced.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixStream;

use rustix::process::Signal;
use serde_json::json;

use crate::harness::{Federation, Running, SLOT, eventually};

#[test]
fn a_peer_that_was_retired_before_a_recovery_hands_over_the_blocks_that_only_it_has() {
    let federation = Federation::start("--peers 1 --shards 2 --epoch-blocks 10000");
    let old = &federation.peers[0];
    let booked = old.book(SLOT, "load L1")["height"].as_u64().unwrap();
    let office = federation.join("office", "");
    // The recovery itself hands on the last 128 blocks.
    while old.put(json!({"@b0/clock/tick": "tock"}))["height"].as_u64().unwrap() < booked + 140 {}
    federation.out("retire p0");
    old.kill();
    drop(office);
    let salvages = ["p0", "office"].map(|peer| {
        let said = federation.out(&format!("recover salvage --dir {peer}"));
        said.split_whitespace().find(|word| word.ends_with(".salvage")).unwrap().to_owned()
    });
    let draft =
        format!("recover draft {} --accept-loss unproved --dir p0 --out new.genesis", salvages.join(" "));
    let drafted = federation.run(&draft);
    federation.out("sign new.genesis --broker b0");
    let _running = ["p0", "office"].map(|peer| {
        federation.out(&format!("accept new.genesis --blocks new.blocks --dir {peer}"));
        Running::start(&mut federation.command(&format!("peer --dir {peer}")))
    });
    drafted.says(0, "must `accept` too");
    eventually("the booking has its history", || {
        federation.run(&format!("history {SLOT} --dir office")).out.contains("load L1").then_some(())
    });
}

/// Replaces p0 by a peer that was invited without `--voter`. Also returns the warnings of `retire`.
fn replace_by_a_standby(federation: &Federation) -> (Running, String) {
    let office = federation.serving(&format!("join {} --dir office --name office", federation.out("invite")));
    let retired = federation.run("retire p0");
    retired.says(0, "is revoked");
    (office, retired.errors)
}

fn assert_laptop_stands_by(federation: &Federation, code: &str) {
    let _laptop = Running::start(&mut federation.command(&format!("join {code} --dir laptop --name laptop")));
    let line = eventually("the laptop is enrolled", || {
        federation.out("peers --broker b0").lines().find(|line| line.contains("laptop")).map(str::to_owned)
    });
    assert!(line.contains("standby"), "the laptop has taken the seats: {line}");
}

#[test]
fn a_firm_whose_voters_all_stand_by_adds_no_laptop_until_it_has_named_a_regular_one() {
    let federation = Federation::start("--peers 2 --shards 2 --epoch-blocks 10000");
    let (_office, warnings) = replace_by_a_standby(&federation);
    federation.run("invite --laptops 40").says(1, "no regular voter");
    assert!(warnings.contains("no regular voter"), "{warnings}");
    federation.out("invite --kiosk");
    federation.out("invite --voter");
    federation.out("voter office");
    assert_laptop_stands_by(&federation, &federation.out("invite --laptops 40"));
}

#[test]
fn a_laptop_stands_by_though_its_firm_has_lost_its_regular_voter_since_the_invitation() {
    let federation = Federation::start("--peers 2 --shards 2 --epoch-blocks 10000");
    let code = federation.out("invite --laptops 40");
    let _office = replace_by_a_standby(&federation);
    assert_laptop_stands_by(&federation, &code);
}

#[test]
fn a_restored_office_still_expects_the_laptops_that_it_invited() {
    let federation = Federation::start("--peers 1 --shards 1");
    federation.out("invite --laptops 40");
    federation.out(&back_up(&federation));
    let note = |peer: &str| fs::read(federation.path(peer).join("inviting")).expect("it expects no laptop");
    assert_eq!(note("restored"), note("p0"));
}

/// Saves a backup of p0, and returns the command that restores it to the folder `restored`.
fn back_up(federation: &Federation) -> String {
    let saved = federation.out("backup save backup --root roots --dir p0");
    let key = saved.split_whitespace().last().unwrap();
    format!("backup restore backup --root roots --key {key} --dir restored")
}

#[test]
fn a_backup_is_restored_to_a_folder_that_is_marked_as_one_that_may_roll_back() {
    let federation = Federation::start("--peers 1 --shards 1");
    let (restore, mark) = (back_up(&federation), federation.path("restored/may-roll-back"));
    fs::create_dir(federation.path("restored")).unwrap();
    fs::write(&mark, "").unwrap();
    federation.out(&restore);
    assert!(mark.exists() && federation.path("restored/settings.toml").exists());
}

#[test]
fn a_restored_peer_listens_at_its_socket_though_that_folder_was_lost_too() {
    let mut federation = Federation::start("--peers 1 --shards 1");
    fs::create_dir(federation.path("run")).unwrap();
    fs::set_permissions(federation.path("run"), fs::Permissions::from_mode(0o755)).unwrap();
    federation.out("socket run/gateway");
    let restore = back_up(&federation);
    federation.stop(Signal::TERM);
    fs::remove_dir(federation.path("run")).unwrap();
    federation.out(&restore);
    let _peer = Running::start(&mut federation.command("peer --dir restored"));
    eventually("the socket answers", || UnixStream::connect(federation.path("run/gateway")).ok());
}

#[test]
fn a_log_whose_first_office_has_retired_goes_on_though_every_journal_is_lost() {
    let federation = Federation::start("--peers 1 --shards 2 --epoch-blocks 20");
    let old = &federation.peers[0];
    old.book(SLOT, "load L1");
    let mut office = federation.join("office", "");
    let done = |words| (federation.run(words).code == Some(0)).then_some(());
    let tick = || done("put @b0/clock/tick tock --dir office");
    eventually("the new office has the shards", || tick().and_then(|()| done("retire p0")));
    eventually("the old office stops by itself", || tick().filter(|()| !old.is_up()));
    office.stop(Signal::KILL);
    fs::remove_file(federation.path("office/data/journal")).unwrap();
    let _office = Running::start(&mut federation.command("peer --dir office --trust-disk"));
    eventually("the log goes on", tick);
    assert!(federation.out(&format!("get {SLOT} --dir office")).contains("load L1"));
}

#[test]
fn a_firm_is_warned_when_its_last_regular_voter_stands_by() {
    let federation = Federation::start("--peers 2 --shards 2 --epoch-blocks 10000");
    let _laptop =
        federation.serving(&format!("join {} --dir laptop --name laptop", federation.out("invite")));
    let changed = federation.run("voter p0 --standby");
    assert!(changed.code == Some(0) && changed.errors.contains("no regular voter"), "{changed:?}");
}
