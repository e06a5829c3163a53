//! A third of the seats gone for good, under load, and the brokers' way back.

use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::time::Duration;
use std::{fs, thread};

use proofs::transaction::TransactionId;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Federation, Peer, Running, SLOT, eventually, has, run, signal};

/// What a salvage and a file of last blocks start with.
const MAGIC_BYTES: usize = 21;

fn workload(federation: &Federation, name: &str, words: &str) {
    fs::write(federation.path(&format!("{name}.trace")), federation.run(&format!("workload {words}")).out)
        .unwrap();
}

fn salvage(federation: &Federation, peer: &Peer) -> String {
    let said = federation.run(&format!("recover salvage --dir {}", peer.name));
    said.says(0, "retired");
    said.out.split_whitespace().find(|word| word.ends_with(".salvage")).unwrap().to_owned()
}

/// Retires the peers, and lists their salvages.
fn salvages(federation: &Federation, peers: &[Peer]) -> String {
    Vec::from_iter(peers.iter().map(|peer| salvage(federation, peer))).join(" ")
}

/// Every peer of five loses power just after a booking, which no keeper has flushed.
fn crashed_after_a_booking() -> (Federation, Value) {
    let mut federation = Federation::start("--peers 5 --shards 2");
    let booked = federation.peers[0].book(SLOT, "load L1");
    federation.peers.iter().for_each(|peer| signal(peer.pid, Signal::KILL));
    has(&booked, json!({"result": "booked"}));
    federation.stop(Signal::TERM);
    (federation, booked)
}

/// Starts the peers, and reads the booking from them.
fn find_the_booking(peers: &[Peer], booked: &Value) -> Vec<Running> {
    let running = peers.iter().map(Peer::restart).collect();
    peers.iter().for_each(Peer::wait_until_serving);
    has(&peers[0].read(SLOT, booked), json!({"value": "load L1"}));
    running
}

/// Asks as a program does, which has the federation's genesis file and a file for its certified height.
fn latest(federation: &Federation, seconds: u64) -> Result<u64, client::Error> {
    let genesis = proofs::Genesis::from_file(&fs::read(federation.path("genesis")).unwrap()).unwrap();
    let (header_file, patience) = (Some(federation.path("header")), Duration::from_secs(seconds));
    let config = client::Config { header_file, patience, ..client::Config::new(genesis.into()) };
    let ask = async { Ok(client::Client::connect(config)?.latest().await?.height.0) };
    tokio::runtime::Runtime::new().unwrap().block_on(ask)
}

#[test]
fn brokers_with_two_thirds_of_the_stake_recover_every_confirmed_booking_and_fewer_cannot() {
    let mut federation = Federation::start("--peers 5 --epoch-blocks 16 --fold-period 8");
    let peers = federation.peers.clone();
    let (left, lost) = peers.split_at(3);
    let booked = lost[0].book(SLOT, "load L1");
    latest(&federation, 60).unwrap();
    let old = left[0].get("/v1/status")["federation"].clone();
    workload(&federation, "before", "bookings --rate 100 --seconds 12 --brokers 5 --seed 1");

    let mut bench = federation
        .command("bench --dir . --trace before.trace --history before.history --patience-seconds 10");
    let start = left[0].height();
    let bench = thread::spawn(move || run(&mut bench));
    eventually("an epoch has passed", || (left[0].height() > start + 24).then_some(()));
    // The survivors crash too, and so lose the rows that they had not flushed.
    peers.iter().for_each(|peer| signal(peer.pid, Signal::KILL));
    lost.iter().for_each(|peer| {
        peer.kill();
        fs::remove_dir_all(peer.data.with_file_name("")).unwrap();
    });
    let mut running: Vec<_> = left.iter().map(Peer::restart).collect();
    eventually("it says whom it waits for", || {
        let status = federation.run("status --json");
        (status.code == Some(0) && status.json(0)["stuck"]["waiting_for"] == json!(["p3", "p4"]))
            .then_some(())
    });
    federation.run("status").says(0, "needs 134 of its 200 seats");
    federation.run("status").says(0, "harborline recover");

    federation.run("recover salvage --dir p0").says(1, "stop it first");
    // p2 sleeps through all this.
    running.drain(..2).for_each(drop);
    let salvages = salvages(&federation, &left[..2]);
    federation.run("peer --dir p0").says(1, "has retired");
    // Two peers of five lack pieces of any block that one of them was too slow to vote for. Every booking is read back below.
    let lacking = "--accept-loss unproved,notarized,blocks,shards";
    let mut lost = Vec::<u64>::new();
    for peer in ["p0", "p1"] {
        let draft = format!(
            "recover draft {salvages} --drop-peer p3 --drop-broker b4 {lacking} --dir {peer} --out {peer}.genesis"
        );
        let said = federation.run(&draft);
        said.says(0, "It recovers");
        let named = said.out.lines().filter(|line| line.contains("These confirmed blocks"));
        lost = named
            .flat_map(|line| line.split(|each: char| !each.is_ascii_digit()))
            .flat_map(str::parse)
            .collect();
        // Both keep every shard, so only a lost block can cost one.
        assert!(!said.out.contains("These shards") || !lost.is_empty(), "{said:?}");
    }
    let accept =
        |peer: &str| federation.run(&format!("accept p0.genesis p1.genesis --blocks p0.blocks --dir {peer}"));
    for (copy, broker) in [("p0", "b0"), ("p1", "b1"), ("p1", "b2"), ("p0", "b2")] {
        federation.run(&format!("sign {copy}.genesis --broker {broker}")).says(0, "has signed");
    }
    accept("p0").says(1, "only 3 of the 5 stake");
    federation.run("sign p1.genesis --broker b3").says(0, "has signed");
    ["p0", "p1"].into_iter().for_each(|peer| accept(peer).says(0, "Accepted"));
    running.extend(left[..2].iter().map(Peer::restart));
    left[..2].iter().for_each(Peer::wait_until_serving);

    let status = left[0].get("/v1/status");
    assert!(status["federation"] != old && status["height"].as_u64().unwrap() > start + 24, "{status}");
    has(
        &left[0].read(SLOT, &status),
        json!({"value": "load L1", "writer": "b3", "written_at": booked["height"]}),
    );
    has(&left[1].book(SLOT, "load L2"), json!({"result": "taken"}));
    let outcome = |ticket: &str| left[0].get(&format!("/v1/outcomes/{ticket}"));
    has(
        &outcome(booked["ticket"].as_str().unwrap()),
        json!({"outcome": "committed", "root": booked["root"]}),
    );
    let never_sent = client::Ticket {
        id: TransactionId(proofs::Hash::ZERO),
        read_height: proofs::Height(start),
        ..booked["ticket"].as_str().unwrap().parse().unwrap()
    };
    // Only every block of its window can prove that. Either of the two salvages could be hiding a block after the last that was kept.
    let last_kept =
        home::read_front(&federation.path("p0")).unwrap().predecessor().unwrap().last.header.height;
    let is_proved = never_sent.last_height() <= last_kept
        && !lost.iter().any(|height| (start + 1..=start + 64).contains(height));
    has(&outcome(&never_sent.to_string()), json!({"result": if is_proved { "failed" } else { "unknown" }}));
    // The new window knows nothing of the old log's writes, so it must not judge a read from then.
    let stale = json!({"read_height": start + 20, "federation": status["federation"], "reads": [SLOT], "writes": {SLOT: "load L3"}});
    let stale = left[1].post("/v1/transactions", stale);
    has(&stale, json!({"outcome": "too_old"}));

    eventually("the sleeper is told", || {
        federation.run("status --dir p2").out.contains("harborline accept").then_some(())
    });
    drop(running.remove(0));
    accept("p2").says(0, "Accepted");
    running.push(left[2].restart());
    left[2].wait_until_serving();
    has(&left[2].read(SLOT, &stale), json!({"value": "load L1"}));

    assert!(bench.join().unwrap().json(0)["committed_per_s"].as_f64().unwrap() > 0.0);
    fs::write(federation.path("contacts"), "").unwrap();
    let refused = latest(&federation, 3).unwrap_err().to_string();
    assert!(refused.contains("you must accept its new one"), "{refused}");
    fs::copy(federation.path("p0.genesis"), federation.path("genesis")).unwrap();
    assert!(latest(&federation, 3).unwrap_err().to_string().contains("only 2 of the 5 stake"));
    fs::copy(federation.path("p0/genesis"), federation.path("genesis")).unwrap();
    assert!(latest(&federation, 60).unwrap() > start + 24);
    federation.bench("read-back", "read-back --rate 500 --history before.history");
    federation.bench("after", "bookings --rate 100 --seconds 8 --brokers 4 --seed 2");
    let verdict = federation.check(&["before", "read-back", "after"]);
    assert!(verdict["results"]["booked"].as_u64().unwrap() > 300, "{verdict}");
    drop(running);
    federation.stop(Signal::TERM);
}

#[test]
fn a_test_federation_is_recovered_twice_and_then_grows() {
    let mut federation = Federation::start("--peers 5 --epoch-blocks 12 --fold-period 4");
    federation.peers[1].book(SLOT, "load L1");
    federation.run(&format!("receipt {SLOT} old.receipt --broker b1")).says(0, "Saved");
    fs::copy(federation.path("genesis"), federation.path("old.genesis")).unwrap();
    for (seed, (name, dropped)) in [("first", "p3,p4"), ("second", "p2")].into_iter().enumerate() {
        federation.bench(name, &format!("bookings --rate 50 --seconds 4 --brokers 5 --seed {seed}"));
        federation.peers.iter().filter(|peer| dropped.contains(&peer.name)).for_each(Peer::kill);
        federation.stop(Signal::TERM);
        federation.run(&format!("dev recover --drop-peer {dropped}")).says(0, "resumes it");
        federation.resume();
    }
    federation.bench("third", "bookings --rate 50 --seconds 8 --brokers 5 --seed 2");
    federation.run("dev add").says(0, "is serving");
    federation.bench("read-back", "read-back --rate 500 --history first.history --history second.history");
    federation.run("verify old.receipt --genesis old.genesis").says(0, "broker b1 saved");
    federation.run("verify old.receipt --genesis genesis").says(1, "proves nothing");
    federation.run(&format!("receipt {SLOT} receipt")).says(0, "Saved");
    federation.run("verify receipt --genesis genesis").says(0, "broker b1 saved");
    federation.peers[0].put(json!({SLOT: "load L2"}));
    federation.run(&format!("receipt {SLOT} new.receipt")).says(0, "Saved");
    federation.run("verify new.receipt --genesis genesis").says(0, "broker b0 saved");
    federation.run(&format!("history {SLOT}")).says(0, "2 in all (proved complete");
    let is_archived =
        || federation.peers[0].get("/v1/status")["archive"]["archived_epoch"].as_u64() > Some(1);
    eventually("the new log is archived", || is_archived().then_some(()));
    federation.run("audit").says(0, "running them again gave the same outcomes");
    federation.check(&["first", "second", "third", "read-back"]);
}

#[test]
fn a_firm_that_a_recovery_did_without_counts_as_absent() {
    let (federation, booked) = crashed_after_a_booking();
    let left = &federation.peers[..4];
    let salvages = salvages(&federation, left);
    federation.out(&format!("recover draft {salvages} --accept-loss unproved --dir p0 --out new"));
    (0..5).for_each(|broker| federation.run(&format!("sign new --broker b{broker}")).says(0, "signed"));
    left.iter()
        .for_each(|peer| _ = federation.out(&format!("accept new --blocks new.blocks --dir {}", peer.name)));
    let _running = find_the_booking(left, &booked);
    let status = federation.peers[0].get("/v1/status");
    assert!(status["present_percent"] == 80 && status["presence_warning"].is_string(), "{status}");

    let _kiosk = federation.join("kiosk", "--kiosk --dir p0 --root roots");
    let status: Value = federation.out("status --json --dir kiosk").parse().unwrap();
    assert_eq!(status.get("present_percent"), Some(&json!(null)), "a peer outside the pool cannot tell");
}

#[test]
fn a_rivals_file_of_last_blocks_that_lacks_them_is_refused() {
    let (federation, booked) = crashed_after_a_booking();
    let left = &federation.peers[..3];
    let salvages = salvages(&federation, left);
    federation.run(&format!("recover draft {salvages} --drop-peer p3,p4 --dir p0 --out new")).says(0, "kept");
    (0..5).for_each(|broker| federation.run(&format!("sign new --broker b{broker}")).says(0, "signed"));

    let true_file = fs::read(federation.path("new.blocks")).unwrap();
    fs::write(federation.path("rival.blocks"), [&true_file[..MAGIC_BYTES], &[0; 4]].concat()).unwrap();
    for Peer { name, .. } in left {
        let accept = |blocks| federation.run(&format!("accept new --blocks {blocks} --dir {name}"));
        accept("rival.blocks").says(1, "lacks block");
        accept("new.blocks").says(0, "Accepted");
    }
    find_the_booking(left, &booked);
}

#[test]
fn a_draft_that_leaves_out_what_a_salvage_proves_is_refused() {
    let mut federation = Federation::start("--peers 4 --shards 2 --epoch-blocks 30");
    let peers = federation.peers.clone();
    while peers[0].put(json!({"dock/busy/key": "work"}))["height"].as_u64().unwrap() <= 200 {}
    let booked = peers[0].book(SLOT, "load L1")["height"].as_u64().unwrap();
    federation.stop(Signal::TERM);
    fs::remove_dir_all(&peers[3].data).unwrap();
    let all = salvages(&federation, &peers);
    let draft =
        |salvages: &str, peer| federation.run(&format!("recover draft {salvages} --dir {peer} --out new"));
    draft(&all, "p3").says(1, &format!("because of {}", salvage(&federation, &peers[0])));
    draft("--drop-peer p0,p1,p2", "p3").says(1, "only 0 seats");
    assert!(!federation.path("new").exists());

    draft(&all, "p0").says(0, "kept");
    let genesis = proofs::Genesis::from_file(&fs::read(federation.path("new")).unwrap()).unwrap();
    assert!(genesis.federation().settings.origin.0 > booked);
}

#[test]
fn whoever_passes_a_salvage_on_cannot_change_what_it_holds() {
    let mut federation = Federation::start("--peers 4 --shards 2");
    let peers = federation.peers.clone();
    // p0 is down while the others confirm a booking.
    peers[0].kill();
    has(&peers[1].book(SLOT, "load L1"), json!({"result": "booked"}));
    federation.stop(Signal::TERM);
    let names = Vec::from_iter(peers.iter().map(|peer| salvage(&federation, peer)));
    // A salvage starts with its peer's key and signature. The rival puts those before what p0 had.
    let (signed, old) = (MAGIC_BYTES + 32 + 64, fs::read(federation.path(&names[0])).unwrap());
    for name in &names[1..] {
        let true_file = fs::read(federation.path(name)).unwrap();
        fs::write(federation.path(name), [&true_file[..signed], &old[signed..]].concat()).unwrap();
    }
    federation
        .run(&format!("recover draft {} --dir p0 --out new", names.join(" ")))
        .says(1, "has been changed");
}

#[test]
fn a_draft_refuses_to_lose_a_shard_until_that_loss_is_accepted() {
    let mut federation = Federation::start("--peers 4 --shards 1 --keys 32");
    federation.stop(Signal::TERM);
    // The registry still lists the survivors as keepers.
    federation.peers[..3].iter().for_each(|peer| fs::remove_file(peer.data.join("rows")).unwrap());
    let recover = |flags| federation.run(&format!("dev recover --drop-peer p3 {flags}"));
    recover("").says(1, "`--accept-loss shards`");
    recover("--accept-loss unseen,notarized,blocks").says(1, "comes back: 0.");
    recover("--accept-loss shards").says(0, "Accepted as lost");
}

#[test]
fn a_draft_refuses_to_rest_on_a_rivals_word_until_that_is_accepted() {
    let mut federation = Federation::start("--peers 4 --shards 1 --keys 32");
    federation.stop(Signal::TERM);
    fs::remove_file(federation.peers[0].data.join("rows")).unwrap();
    let draft = |left: usize, flags: &str| {
        let salvages = salvages(&federation, &federation.peers[..left]);
        federation.run(&format!("recover draft {salvages} {flags}"))
    };
    let refused =
        draft(2, "--drop-peer p2,p3 --accept-loss unseen,notarized,blocks,shards --dir p1 --out new");
    refused.says(1, "could hide confirmed blocks");
    refused.says(1, "`--accept-loss unproved`");
    draft(4, "--dir p0 --out new").says(1, "they hold the rest: 0.");
    draft(4, "--accept-loss unproved --dir p0 --out new").says(0, "Accepted as unproved");
    draft(4, "--dir p1 --out other").says(0, "kept");
    let [new, other] = ["new", "other"].map(|file| federation.out(&format!("inspect {file}")));
    assert_eq!(new, other, "the drafts differ, though only one drafter needed the flag");
    assert!(new.contains("must send `federation`"), "{new}");
}

#[test]
fn accepting_a_recovery_again_after_files_were_lost_or_restored_keeps_the_journal() {
    let mut federation = Federation::start("--peers 4 --shards 2");
    federation.stop(Signal::TERM);
    let backup =
        ["p0/genesis", "p0/secrets.toml"].map(|name| (name, fs::read(federation.path(name)).unwrap()));
    federation.run("dev recover --drop-peer p3").says(0, "resumes it");
    federation.resume();
    let booked = federation.peers[0].book(SLOT, "load L1");
    federation.stop(Signal::TERM);

    let wal = || fs::read(federation.path("p0/data/journal")).unwrap();
    let voted = wal();
    for restored in [&backup[..1], &backup, &[]] {
        fs::remove_file(federation.path("p0/genesis")).unwrap();
        restored.iter().for_each(|(name, bytes)| fs::write(federation.path(name), bytes).unwrap());
        federation.run("accept genesis --blocks recovered.blocks --dir p0").says(0, "Accepted");
        assert!(wal().len() == voted.len(), "the peer has forgotten its votes");
    }
    find_the_booking(&federation.peers, &booked);
}

#[test]
fn the_last_booking_outlives_a_second_recovery_that_follows_at_once() {
    let (mut federation, booked) = crashed_after_a_booking();
    for dropped in ["p3,p4", "p2"] {
        federation.run(&format!("dev recover --drop-peer {dropped}")).says(0, "resumes it");
    }
    let peers = federation.list();
    let _running = find_the_booking(peers, &booked);
    has(
        &peers[0].get(&format!("/v1/outcomes/{}", booked["ticket"].as_str().unwrap())),
        json!({"outcome": "committed", "root": booked["root"]}),
    );
}

#[test]
fn a_draft_leaves_out_the_salvages_of_an_earlier_recovery() {
    let mut federation = Federation::start("--peers 4 --shards 2");
    federation.stop(Signal::TERM);
    let earlier = salvages(&federation, &federation.peers);
    federation.run("dev recover").says(0, "resumes it");
    let all = format!("{earlier} {}", salvages(&federation, &federation.peers));
    let draft = |salvages: &str| {
        federation.run(&format!("recover draft {salvages} --accept-loss unproved --dir p0 --out new"))
    };
    draft(&earlier).says(1, "for an earlier recovery");
    draft(&all).says(0, "kept");
}

#[test]
fn a_resolution_that_was_signed_before_a_recovery_is_refused_until_it_is_signed_again() {
    let mut federation = Federation::start("--peers 4 --shards 2");
    federation.out("resolution propose change --declare gate");
    (0..4).for_each(|nth| _ = federation.out(&format!("resolution sign change --broker b{nth}")));
    federation.stop(Signal::TERM);
    federation.run("dev recover").says(0, "resumes it");
    federation.resume();
    federation.run("resolution submit change").says(1, "sign it again");
    (0..3).for_each(|nth| _ = federation.out(&format!("resolution sign change --broker b{nth}")));
    federation.run("resolution submit change").says(0, "in effect");
}

#[test]
fn a_peer_whose_salvage_is_taken_from_its_folder_stays_retired() {
    let mut federation = Federation::start("--peers 4 --shards 2");
    federation.stop(Signal::TERM);
    // If it voted again, a rival could draft with this salvage, which would vouch that nothing was confirmed since.
    let file = federation.path(&salvage(&federation, &federation.peers[0]));
    let sent = fs::read(&file).unwrap();
    fs::remove_file(&file).unwrap();
    // With its gateway's port taken, a peer that is let through fails too, and for that reason.
    let _port = std::net::TcpListener::bind(federation.peers[0].http.trim_start_matches("http://"));
    federation.run("peer --dir p0").says(1, "has retired");
    salvage(&federation, &federation.peers[0]);
    assert!(fs::read(&file).unwrap() == sent);
}

/// That folder is empty until the recovery is accepted, and many tools leave out an empty one.
#[test]
fn a_peer_that_has_its_salvage_and_has_lost_its_retired_folder_stays_retired() {
    let mut federation = Federation::start("--peers 1 --shards 1");
    federation.stop(Signal::TERM);
    let file = federation.path(&salvage(&federation, &federation.peers[0]));
    let retired = file.with_extension("").with_extension("");
    fs::remove_dir(&retired).unwrap();
    let _port = std::net::TcpListener::bind(federation.peers[0].http.trim_start_matches("http://"));
    federation.run("peer --dir p0").says(1, "has retired");
    salvage(&federation, &federation.peers[0]);
    assert!(retired.exists());
}

/// `apply` makes a WAL which says that its new keys have never voted.
#[test]
fn secrets_that_are_restored_beside_another_keys_journal_do_not_begin_the_log_again() {
    let mut federation = Federation::start("--peers 1 --shards 1");
    let peer = federation.peers[0].clone();
    has(&peer.book(SLOT, "load L1"), json!({"result": "booked"}));
    let key = proofs::SecretKey::from_seed(peer.secret("identity")).peer_key();
    let contact = format!("{key}@{}", peer.setting("listen"));
    federation.run(&format!("apply b0 --genesis genesis --contact {contact} --dir new")).says(0, "");
    federation.stop(Signal::TERM);
    for file in ["genesis", "settings.toml", "secrets.toml"] {
        fs::copy(federation.path("p0").join(file), federation.path("new").join(file)).unwrap();
    }

    let _running = Running::start(&mut federation.command("peer --dir new"));
    let status = eventually("it abstains, or makes a block", || {
        let status = peer.is_up().then(|| peer.get("/v1/status"))?;
        (status["stuck"]["abstaining"] == json!(["p0"]) || status["height"] != 0).then_some(status)
    });
    assert_eq!(status["height"], 0, "the log has begun again");
}

#[test]
fn a_peer_that_is_restored_from_before_a_recovery_is_not_told_that_it_never_voted() {
    let mut federation = Federation::start("--peers 4 --shards 2");
    federation.stop(Signal::TERM);
    let backup = |peer: &str| {
        let paths = ["genesis", "settings.toml", "secrets.toml"].map(|it| federation.path(peer).join(it));
        paths.map(|path| (fs::read(&path).unwrap(), path))
    };
    let backups = [backup("p0"), backup("p1")];
    federation.run("dev recover --drop-peer p3").says(0, "resumes it");
    federation.resume();
    federation.peers[0].book(SLOT, "load L1");
    federation.stop(Signal::TERM);

    // One loses its whole folder, and one only its data.
    fs::remove_dir_all(federation.path("p0")).unwrap();
    fs::remove_dir_all(federation.path("p1/data")).unwrap();
    fs::create_dir(federation.path("p0")).unwrap();
    for (bytes, path) in backups.concat() {
        fs::write(&path, bytes).unwrap();
        fs::set_permissions(&path, fs::Permissions::from_mode(0o600)).unwrap();
    }
    for peer in ["p0", "p1"] {
        federation.run(&format!("accept genesis --blocks recovered.blocks --dir {peer}")).says(0, "Accepted");
    }
    // A draft counts only the seats of peers that know every vote of theirs.
    for peer in &federation.peers[..2] {
        salvage(&federation, peer);
        let others = Vec::from_iter(["p0", "p1", "p2"].into_iter().filter(|it| *it != peer.name)).join(",");
        let draft = format!("recover draft --drop-peer {others} --dir {} --out new", peer.name);
        federation.run(&draft).says(1, "only 0 seats");
    }
}

#[test]
fn a_restored_peer_that_gives_a_salvage_after_the_recovery_is_not_told_that_it_never_voted() {
    let mut federation = Federation::start("--peers 4 --shards 2");
    federation.stop(Signal::TERM);
    let paths = ["genesis", "settings.toml", "secrets.toml"].map(|it| federation.path("p0").join(it));
    let backup = paths.map(|path| (fs::read(&path).unwrap(), path));
    federation.run("dev recover --drop-peer p3").says(0, "resumes it");
    federation.resume();
    federation.peers[0].book(SLOT, "load L1");
    federation.stop(Signal::TERM);

    fs::remove_dir_all(federation.path("p0")).unwrap();
    fs::create_dir(federation.path("p0")).unwrap();
    for (bytes, path) in backup {
        fs::write(&path, bytes).unwrap();
        fs::set_permissions(&path, fs::Permissions::from_mode(0o600)).unwrap();
    }
    salvage(&federation, &federation.peers[0]);
    federation.run("accept genesis --blocks recovered.blocks --dir p0").says(0, "Accepted");
    salvage(&federation, &federation.peers[0]);
    let draft = federation.run("recover draft --drop-peer p1,p2 --dir p0 --out new");
    assert!(draft.errors.contains("only 0 seats"), "its seats count as heard: {}{}", draft.out, draft.errors);
}

#[test]
fn a_peer_that_is_restored_from_just_after_it_retired_is_not_told_that_it_never_voted() {
    let mut federation = Federation::start("--peers 4 --shards 2");
    federation.stop(Signal::TERM);
    salvage(&federation, &federation.peers[0]);
    run(Command::new("cp").args(["-a", "p0", "backup"]).current_dir(federation.path(""))).says(0, "");
    federation.run("dev recover --drop-peer p3").says(0, "resumes it");
    federation.resume();
    federation.peers[0].book(SLOT, "load L1");
    federation.stop(Signal::TERM);

    fs::remove_dir_all(federation.path("p0")).unwrap();
    fs::rename(federation.path("backup"), federation.path("p0")).unwrap();
    federation.run("accept genesis --blocks recovered.blocks --dir p0").says(0, "Accepted");
    salvage(&federation, &federation.peers[0]);
    federation.run("recover draft --drop-peer p1,p2 --dir p0 --out new").says(1, "only 0 seats");
}

fn stopped_long_after_a_booking() -> (Federation, Peer) {
    let mut federation = Federation::start("--peers 1 --shards 1 --epoch-blocks 8");
    let peer = federation.peers[0].clone();
    has(&peer.book(SLOT, "load L1"), json!({"result": "booked"}));
    // By then the WAL has been replaced in a later epoch.
    while peer.put(json!({"dock/busy/key": "work"}))["height"].as_u64().unwrap() <= 140 {}
    federation.stop(Signal::TERM);
    (federation, peer)
}

/// Zeroes up to so many `bytes` of the lines that say where the headers are.
fn damage_headers(peer: &Peer, bytes: usize) {
    let mut index = fs::read(peer.data.join("blocks-0.index")).unwrap();
    index.iter_mut().take(bytes).for_each(|byte| *byte = 0);
    fs::write(peer.data.join("blocks-0.index"), index).unwrap();
}

#[test]
fn a_peer_whose_first_headers_are_damaged_goes_on_from_the_end_of_its_log() {
    let (_federation, peer) = stopped_long_after_a_booking();
    damage_headers(&peer, 128);
    let _running = peer.restart();
    let height = eventually("it has a block", || peer.is_up().then(|| peer.height()).filter(|it| *it > 0));
    assert!(height > 140, "the log has begun again");
    peer.wait_until_serving();
    let written = peer.put(json!({"dock/busy/key": "more"}));
    has(&peer.read(SLOT, &written), json!({"value": "load L1"}));
}

/// The sound WAL has dropped the votes of the rounds that the damaged headers showed to be over.
#[test]
fn a_peer_whose_headers_are_damaged_does_not_begin_the_log_again_on_the_word_of_its_journal() {
    let (_federation, peer) = stopped_long_after_a_booking();
    // Until the WAL is next replaced, it has copies of the newest headers, which lead to the tip.
    let files = store::Directory(peer.data.clone());
    let id = store::Store::federation_of(&files).unwrap().unwrap();
    let (mut store, records) = store::Store::open(std::sync::Arc::new(files), id).unwrap();
    store.apply(protocol::runtime::Disk::Replace(records)).unwrap();
    drop(store);
    damage_headers(&peer, usize::MAX);
    let _running = peer.restart();
    let status = eventually("it abstains, or makes a block", || {
        let status = peer.is_up().then(|| peer.get("/v1/status"))?;
        (status["stuck"]["abstaining"] == json!(["p0"]) || status["height"] != 0).then_some(status)
    });
    assert_eq!(status["height"], 0, "the log has begun again");
}

#[test]
fn a_peer_whose_data_is_a_link_or_is_lost_after_its_salvage_accepts_two_recoveries_with_all_that_it_has() {
    let mut federation = Federation::start("--peers 4 --shards 1 --keys 32");
    let booked = federation.peers[0].book(SLOT, "load L1");
    federation.stop(Signal::TERM);
    fs::rename(federation.path("p0/data"), federation.path("disk")).unwrap();
    std::os::unix::fs::symlink("../disk", federation.path("p0/data")).unwrap();
    salvage(&federation, &federation.peers[2]);
    fs::remove_dir_all(federation.path("p2/data")).unwrap();

    for dropped in ["p3", "p2"] {
        let old = proofs::Genesis::from_file(&fs::read(federation.path("genesis")).unwrap()).unwrap();
        federation.run(&format!("dev recover --drop-peer {dropped}")).says(0, "resumes it");
        let retired = federation.path(&format!("p0/retired-{}/data", hex::encode(&old.id().0.0[..4])));
        assert!(federation.path("p0/data/rows").exists(), "its rows were left behind");
        assert!(retired.join("blocks-0").exists(), "its old blocks cannot be found");
        assert!(federation.path("p0/data").is_symlink(), "its data has left its disk");
    }
    find_the_booking(federation.list(), &booked);
}

#[test]
fn a_folder_that_is_restored_from_before_it_accepted_loses_nothing_that_its_linked_data_has() {
    let mut federation = Federation::start("--peers 4 --shards 1");
    federation.peers[0].put(json!({"dock/early/key": "work"}));
    federation.stop(Signal::TERM);
    fs::rename(federation.path("p0/data"), federation.path("disk")).unwrap();
    std::os::unix::fs::symlink("../disk", federation.path("p0/data")).unwrap();
    let retired = federation.path(&salvage(&federation, &federation.peers[0]));
    let retired = retired.with_extension("").with_extension("");
    run(Command::new("cp").args(["-a", "p0", "backup"]).current_dir(federation.path(""))).says(0, "");
    federation.run("dev recover --drop-peer p3").says(0, "resumes it");
    federation.resume();
    has(&federation.peers[0].book(SLOT, "load L1"), json!({"result": "booked"}));
    federation.stop(Signal::TERM);
    let files = [retired.join("data/blocks-0"), federation.path("p0/data/blocks-0")];
    let [old, new] = files.each_ref().map(|file| fs::read(file).unwrap());

    let restore_and_accept = || {
        fs::remove_dir_all(federation.path("p0")).unwrap();
        run(Command::new("cp").args(["-a", "backup", "p0"]).current_dir(federation.path(""))).says(0, "");
        federation.run("accept genesis --blocks recovered.blocks --dir p0").says(0, "Accepted");
        assert!(fs::read(&files[1]).unwrap().starts_with(&new), "it has lost its new blocks");
    };
    let within = fs::canonicalize(retired.join("data")).unwrap();
    // A WAL may be lost, and an earlier release left no word that the files were all moved.
    for lacking in [None, Some(within.join("whole")), Some(federation.path("disk/journal"))] {
        lacking.iter().for_each(|file| fs::remove_file(file).unwrap());
        restore_and_accept();
        assert!(fs::read(&files[0]).unwrap() == old, "its old blocks have been written over");
    }
    // The disk may also have been replaced since, or cleared of the old blocks.
    fs::remove_dir_all(within).unwrap();
    restore_and_accept();
}

#[test]
fn a_recovery_of_a_test_federation_that_was_cut_short_is_finished_by_a_second_run() {
    let (mut federation, booked) = crashed_after_a_booking();
    // p0 accepts, p1 fails at its last step, and p2 does not begin.
    fs::create_dir(federation.path("p1/genesis.draft")).unwrap();
    federation.run("dev recover --drop-peer p3,p4").says(1, "cannot write");
    fs::remove_dir(federation.path("p1/genesis.draft")).unwrap();
    federation.run("dev recover --drop-peer p3,p4").says(0, "resumes it");
    find_the_booking(federation.list(), &booked);
}

#[test]
fn a_second_recovery_of_a_test_federation_never_passes_over_a_peer_that_it_is_told_to_drop() {
    let (mut federation, booked) = crashed_after_a_booking();
    let cut_short = |flags: &str, obstacle: &str| {
        fs::create_dir_all(federation.path(obstacle)).unwrap();
        federation.run(&format!("dev recover {flags}")).says(1, "cannot write");
        fs::remove_dir(federation.path(obstacle)).unwrap();
    };
    let genesis = || proofs::Genesis::from_file(&fs::read(federation.path("genesis")).unwrap()).unwrap();
    // No peer has accepted the first draft, so that binds no one. p0 has accepted the second.
    salvage(&federation, &federation.peers[0]);
    cut_short(
        "--drop-peer p2",
        &format!("p0/retired-{}/genesis.draft", hex::encode(&genesis().id().0.0[..4])),
    );
    cut_short("--drop-peer p4", "p1/genesis.draft");
    federation.run("dev recover --drop-peer p3,p4").says(1, "which keeps p3.");
    federation.run("dev recover --drop-peer p3").says(0, "resumes it");
    let names = Vec::from_iter(genesis().registry().peers().map(|(_, peer)| peer.name.to_string()));
    assert_eq!(Vec::from_iter(names.iter().filter(|name| name.starts_with('p'))), ["p0", "p1", "p2"]);
    find_the_booking(federation.list(), &booked);
}
