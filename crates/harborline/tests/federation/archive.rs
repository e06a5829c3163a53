//! History, receipts and rows in bulk, and what is left of them when peers are destroyed.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use borsh::BorshDeserialize;
use client::export::MAGIC;
use proofs::Genesis;
use proofs::bls::VotingSecret;
use proofs::codec::{decode, encode};
use proofs::provenance::{Provenance, ReceiptFile};
use proofs::registry::cosigned_digest;
use serde_json::{Value, json};

use crate::harness::{Federation, Peer, Running, SLOT, eventually, has};
use crate::laptops::change_settings;

/// Changes one bit in each of many places, one at a time. No such file may pass.
fn refuses_every_forgery(federation: &Federation, name: &str) {
    let true_words = federation.run(&format!("verify {name} --genesis genesis")).out;
    let file = fs::read(federation.path(name)).unwrap();
    let mut refused = 0;
    for place in (0..40).map(|step| step * (file.len() - 1) / 39) {
        let mut forged = file.clone();
        forged[place] ^= 1;
        fs::write(federation.path(name), forged).unwrap();
        let ran = federation.run(&format!("verify {name} --genesis genesis"));
        // A frontier that nothing is proved by, or a peer's spare field, may change and say nothing new.
        assert!(ran.code == Some(1) || ran.out == true_words, "byte {place}: {ran:?}");
        refused += usize::from(ran.code == Some(1));
    }
    assert!(refused >= 35, "only {refused} were refused");
    fs::write(federation.path(name), file).unwrap();
}

#[test]
fn the_past_can_be_shown_proved_and_carried_to_another_federation() {
    let federation = Federation::start("--peers 4 --epoch-blocks 6 --shards 4 --keys 3000 --fold-period 4");
    let (old, peers) = ("dock/past/000000003/0700", &federation.peers);
    let first = peers[1].book(SLOT, "load L1");
    peers[2].put(json!({SLOT: null, old: "moved"}));
    federation.bench("run", "bookings --rate 50 --seconds 4 --brokers 4 --seed 1");
    let last = peers[3].book(SLOT, "load L2");
    eventually("the first write is archived", || {
        let archived = peers[0].get("/v1/status")["archive"]["archived_epoch"].as_u64()?;
        (6 * archived >= first["height"].as_u64()? && peers[0].height() >= last["height"].as_u64()?)
            .then_some(())
    });

    let history = federation.run(&format!("history {SLOT} --json")).json(0);
    has(&history, json!({"complete": true, "imported": false}));
    let who_and_what = |write: &Value| json!([write["writer"], write["value"]]);
    let writes: Value = history["writes"].as_array().unwrap().iter().map(who_and_what).collect();
    assert_eq!(writes, json!([["b1", "load L1"], ["b2", null], ["b3", "load L2"]]));
    has(&history["writes"][0], json!({"height": first["height"], "id": first["id"]}));
    federation.run(&format!("history {old}")).says(0, "when the federation was founded");

    federation.run(&format!("receipt {SLOT} receipt --height {}", first["height"])).says(0, "Saved");
    federation.run("receipt dock/never/written receipt").says(1, "no such write");
    federation.run("audit").says(0, "running them again gave the same outcomes");
    federation.run("audit --from 2 --to 5").says(0, "blocks 2 to 5");
    federation.close().run("export snapshot").says(0, "Verified");

    let (mut federation, snapshot) = (federation, tempfile::NamedTempFile::new().unwrap());
    federation.stop(rustix::process::Signal::TERM);
    federation.run("verify receipt --genesis genesis").says(0, "broker b1 saved");
    refuses_every_forgery(&federation, "receipt");
    refuses_every_forgery(&federation, "snapshot");

    fs::copy(federation.path("snapshot"), &snapshot).unwrap();
    let successor = Federation::start(&format!("--shards 2 --import {}", snapshot.path().display()));
    has(&successor.peers[0].get(&format!("/v1/keys/{SLOT}")), json!({"value": "load L2", "writer": "b3"}));
    has(&successor.peers[0].get(&format!("/v1/keys/{old}")), json!({"value": "moved"}));
    assert_eq!(
        successor.peers[0].get("/v1/folders/dock/past/000000100/")["rows"].as_array().unwrap().len(),
        16
    );
    let verify = format!("verify {} --genesis genesis", federation.path("receipt").display());
    successor.run(&verify).says(1, "proves nothing");
}

#[test]
fn a_receipt_that_rests_on_a_landmark_passes_only_if_the_log_has_its_block() {
    let mut federation = Federation::start("--peers 1 --epoch-blocks 4 --shards 1");
    // The same keys make two logs, so each has checkpoints that the other's witness would have signed.
    federation.stop(rustix::process::Signal::TERM);
    let copy = tempfile::tempdir().unwrap();
    let copy_over = |from: &Path, to: &Path| {
        crate::harness::run(Command::new("cp").arg("-a").arg(from.join(".")).arg(to)).says(0, "")
    };
    copy_over(&federation.path(""), copy.path());
    let book = |federation: &mut Federation, load: &str| {
        federation.begin_again_with("--trust-disk");
        federation.wait_until_ready();
        let (peer, genesis) = (&federation.peers[0], fs::read(federation.path("genesis")).unwrap());
        let height = peer.book(SLOT, load)["height"].as_u64().unwrap();
        while peer.put(json!({"@b0/busy/key": "work"}))["height"].as_u64() < Some(height + 20) {}
        federation.out(&format!("receipt {SLOT} whole"));
        rest_on_a_checkpoint(&fs::read(federation.path("whole")).unwrap(), &genesis, peer.secret("voting"))
    };
    let forged = book(&mut federation, "load L2");
    federation.stop(rustix::process::Signal::TERM);
    fs::remove_dir_all(federation.path("p0")).unwrap();
    fs::remove_file(federation.path("whole")).unwrap();
    copy_over(copy.path(), &federation.path(""));
    let real = book(&mut federation, "load L1");
    fs::write(federation.path("forged"), forged).unwrap();
    fs::write(federation.path("real"), real).unwrap();

    federation.run("verify real --genesis genesis").says(0, "rests on the log");
    federation.run("verify forged --genesis genesis").says(1, "it is forged");
    federation.run("verify forged --genesis genesis --dir nowhere").says(1, "could not be asked");
    federation.run("verify forged --genesis genesis --trust-witnesses").says(0, "landmark");
}

#[test]
fn an_export_that_rests_on_a_landmark_is_restored_with_no_network_only_by_trusting_its_witnesses() {
    let mut old = Federation::start("--peers 1 --epoch-blocks 4 --shards 1");
    let height = old.peers[0].book(SLOT, "L1")["height"].as_u64().unwrap();
    while old.peers[0].put(json!({"@b0/busy/key": "work"}))["height"].as_u64() < Some(height + 20) {}
    old.close().out("export whole");
    let [whole, genesis] = ["whole", "genesis"].map(|name| fs::read(old.path(name)).unwrap());
    let mut rows = &whole[MAGIC.len()..];
    let claim =
        on_a_checkpoint(Provenance::deserialize(&mut rows).unwrap(), &genesis, old.peers[0].secret("voting"));
    fs::write(old.path("late"), [&encode(&(MAGIC, claim)), rows].concat()).unwrap();
    old.stop(rustix::process::Signal::TERM);

    fs::write(old.path("card"), old.run("card b0 --root new.root --dir new --name office").out).unwrap();
    let needs_trust = |command: &str| {
        let command = format!("{command} --import late --exported-from genesis");
        old.run(&command).says(1, "add --trust-witnesses");
        old.run(&format!("{command} --trust-witnesses")).says(0, "signatures of the landmark");
    };
    needs_trust("found west card --shards 1 --out west");
    old.run("sign west --root new.root --without-naming").says(0, "has signed");
    needs_trust("accept west --dir new --without-naming");
}

fn rest_on_a_checkpoint(receipt: &[u8], genesis: &[u8], witness: [u8; 32]) -> Vec<u8> {
    let mut receipt: ReceiptFile = decode(&receipt[ReceiptFile::MAGIC.len()..]).unwrap();
    receipt.provenance = on_a_checkpoint(receipt.provenance, genesis, witness);
    receipt.to_file()
}

/// The same claim, with no votes. The only broker's witness signs its very block as a checkpoint.
fn on_a_checkpoint(
    Provenance { leaf, tie, .. }: Provenance,
    genesis: &[u8],
    witness: [u8; 32],
) -> Provenance {
    let (block, brokers) = (leaf.id(), leaf.header.brokers);
    let digest = cosigned_digest(Genesis::from_file(genesis).unwrap().id(), block, brokers);
    let (no_drift, hops, signers) = (0u16, 1u8, (1u16, 1u8));
    let signature = VotingSecret::from_seed(witness).sign(&digest);
    let route = decode(&encode(&(no_drift, hops, no_drift, block, brokers, signers, signature))).unwrap();
    let checkpoint = Some(Box::new((route, leaf.clone())));
    Provenance { checkpoint, epochs: Default::default(), leaf, tie }
}

#[test]
fn imported_rows_outlive_every_keeper_of_their_shard() {
    let mut rows = tempfile::NamedTempFile::new().unwrap();
    let row = |number| {
        json!({"key": format!("dock/old/{number}"), "value": format!("{number:>500}")}).to_string() + "\n"
    };
    std::io::Write::write_all(&mut rows, (0..4000).map(row).collect::<String>().as_bytes()).unwrap();
    let flags =
        format!("--peers 8 --keepers 2 --shards 1 --epoch-blocks 4 --import {}", rows.path().display());
    let federation = Federation::start(&flags);
    let peers = &federation.peers;
    eventually("the rows are archived", || {
        (peers[0].get("/v1/status")["archive"]["snapshots"] == 1).then_some(())
    });
    let written = peers[0].put(json!({"dock/old/7": "newer than the snapshot"}));

    let (keepers, others): (Vec<_>, Vec<_>) =
        peers.iter().partition(|peer| peer.get("/v1/status")["shards"] == json!([0]));
    assert_eq!(keepers.len(), 2);
    for keeper in keepers {
        keeper.kill();
        fs::remove_dir_all(&keeper.data).unwrap();
    }
    eventually("another peer serves the shard", || {
        // Blocks that have something to do come sooner, and it takes blocks for the dead to be missed.
        others[0].put(json!({format!("@{}/busy/key", others[0].broker): "work"}));
        let mut statuses = others.iter().map(|peer| peer.get("/v1/status"));
        statuses.any(|status| status["shards"] == json!([0]) && status["serving"] == true).then_some(())
    });
    has(&others[0].read("dock/old/7", &written), json!({"value": "newer than the snapshot"}));
    has(&others[0].read("dock/old/3999", &written), json!({"value": format!("{:>500}", 3999)}));
    federation.run("export snapshot").says(0, "all 4001 keys");
}

#[test]
fn an_export_syncs_its_folder_once_the_file_has_its_name() {
    let strace = || Command::new("strace");
    if !strace().arg("true").output().is_ok_and(|ended| ended.status.success()) {
        return fixtures::skip("the order of syncs, for lack of strace");
    }
    let federation = Federation::start("--peers 1 --shards 2 --keys 32");
    let folder = fs::canonicalize(federation.path("")).unwrap();
    let mut export = strace();
    export.args("-f -y -e trace=fsync,renameat2,linkat -o calls".split(' ')).current_dir(&folder);
    export.arg(env!("CARGO_BIN_EXE_harborline")).args(["export", "snapshot", "--dir", "."]);
    crate::harness::run(&mut export).says(0, "");
    let calls = fs::read_to_string(federation.path("calls")).unwrap();
    let mut since_naming = calls.lines().skip_while(|call| !call.contains("snapshot\""));
    let synced = format!("<{}>", folder.display());
    assert!(since_naming.any(|call| call.contains("fsync(") && call.contains(&synced)), "{calls}");
}

#[test]
fn whoever_revokes_or_stops_a_peer_is_told_that_the_archive_still_needs_it() {
    let federation = Federation::start("--peers 4 --shards 2 --epoch-blocks 8");
    let peers = &federation.peers;
    eventually("an epoch is archived", || {
        peers[0].put(json!({"@b0/busy/key": "work"}));
        (peers[0].get("/v1/status")["archive"]["archived_epoch"].as_u64() > Some(1)).then_some(())
    });
    // Nothing is handed on until the dead successor has lapsed.
    federation.join("heir", "--broker b3").stop(rustix::process::Signal::KILL);
    assert!(federation.until_it_waits("revoke p3 --broker b3").contains("the archive's vaults"));
    federation.run("stop --dir p3").says(1, "vaults still need its pieces");
    eventually("it has handed them on", || {
        (0..8).for_each(|_| _ = peers[0].put(json!({"@b0/busy/key": "work"})));
        (federation.run("stop --dir p3").code == Some(0)).then_some(())
    });
}

fn without_room(peer: &Peer) -> Running {
    change_settings(peer, json!({"archive_megabytes": 0}));
    peer.kill();
    let running = peer.restart();
    peer.wait_until_serving();
    running
}

#[test]
fn a_revoked_peer_is_not_stopped_while_the_archive_lacks_an_epoch_in_which_it_had_seats() {
    let federation = Federation::start("--peers 4 --shards 1 --epoch-blocks 8");
    let (_running, ann) = (Vec::from_iter(federation.peers.iter().map(without_room)), &federation.peers[0]);
    let work = |blocks| {
        let goal = ann.height() + blocks;
        while ann.put(json!({"@b0/busy/key": "work"}))["height"].as_u64() < Some(goal) {}
    };
    work(8);
    assert!(federation.until_it_waits("revoke p3 --broker b3").contains("is revoked"));
    eventually("it knows that it is revoked", || {
        work(8);
        (federation.peers[3].get("/v1/status")["revoked"] == true).then_some(())
    });
    work(8);
    federation.run("stop --dir p3").says(1, "in which it had seats");
}

/// Two brokers of four replace their peers, and the log would stop without both of the old ones.
#[test]
fn a_revoked_peer_is_not_stopped_while_it_has_seats_in_the_open_epoch() {
    let federation = Federation::start("--peers 4 --shards 1 --epoch-blocks 10000");
    let _successors = [2, 3].map(|nth| federation.join(&format!("heir{nth}"), &format!("--broker b{nth}")));
    for nth in [2, 3] {
        federation.until_it_waits(&format!("revoke p{nth} --broker b{nth}"));
        eventually("it knows that it is revoked", || {
            (federation.peers[nth].get("/v1/status")["revoked"] == true).then_some(())
        });
        federation.run(&format!("stop --dir p{nth}")).says(1, "the log needs its votes in epoch 1");
    }
    federation.peers[0].put(json!({"@b0/busy/key": "work"}));
    federation.out("stop --dir p3 --force");
}

#[test]
fn a_peer_that_is_yet_to_be_enrolled_is_stopped_and_not_told_to_delete_its_keys() {
    let federation = Federation::start("--peers 1 --shards 1");
    let contacts = fs::read_to_string(federation.path("contacts")).unwrap();
    let contact = contacts.lines().next().unwrap();
    federation.out(&format!("apply b0 --genesis genesis --contact {contact} --dir bob --name bob"));
    let _bob = Running::start(&mut federation.command("peer --dir bob"));
    eventually("it knows that it is not enrolled", || {
        let status = serde_json::from_str::<Value>(&federation.run("status --json --dir bob").out).ok()?;
        (status["revoked"] == true).then_some(())
    });
    let stopped = federation.run("stop --dir bob");
    assert!(stopped.code == Some(0) && !stopped.errors.contains("secrets.toml"), "{}", stopped.errors);
}

/// An epoch that the archive has no room for holds `archived` back as a lost one does.
#[test]
fn an_epoch_that_the_archive_lacks_keeps_only_its_own_seats_from_erasing_their_keys() {
    let federation = Federation::start("--peers 4 --shards 1 --epoch-blocks 8");
    let (_running, ann) = (Vec::from_iter(federation.peers.iter().map(without_room)), &federation.peers[0]);
    let invitation = federation.out("invite --kiosk --broker b0");
    let _kiosk = federation.serving(&format!("join {invitation} --dir kiosk --name kiosk"));
    eventually("it has noted its enrolment", || federation.path("kiosk/enrolled").exists().then_some(()));
    let secrets = |name: &str| fs::read(federation.path(name).join("secrets.toml")).unwrap();
    let (seated, unseated) = (secrets("p3"), secrets("kiosk"));
    federation.until_it_waits("revoke p3 --broker b3");
    federation.until_it_waits("revoke kiosk --broker b0");
    let work = || ann.put(json!({"@b0/busy/key": "work"}))["height"].as_u64().unwrap();
    let revoked = ann.height();
    while work() < revoked + 200 {}
    eventually("the kiosk has erased its keys", || {
        work();
        (secrets("kiosk") != unseated).then_some(())
    });
    assert_eq!(secrets("p3"), seated);
}

/// The archive has no room, so only the block stores had the rosters.
#[test]
fn a_revoked_peer_with_no_part_in_an_epoch_whose_roster_is_lost_erases_its_keys() {
    let federation = Federation::start("--peers 4 --shards 1 --epoch-blocks 4");
    let (_running, ann) = (Vec::from_iter(federation.peers.iter().map(without_room)), &federation.peers[0]);
    let invitation = federation.out("invite --kiosk --broker b0");
    let _kiosk = federation.serving(&format!("join {invitation} --dir kiosk --name kiosk"));
    eventually("it has noted its enrolment", || federation.path("kiosk/enrolled").exists().then_some(()));
    let secrets = || fs::read(federation.path("kiosk/secrets.toml")).unwrap();
    let (keys, work) = (secrets(), || ann.put(json!({"@b0/busy/key": "work"}))["height"].as_u64().unwrap());
    federation.until_it_waits("revoke kiosk --broker b0");
    let revoked = work();
    while work() < revoked + 100 {}

    // It leads to the rosters of the first 16 epochs.
    for name in ["p0", "p1", "p2", "p3", "kiosk"] {
        fs::write(federation.path(name).join("data/rosters-0.index"), []).unwrap();
    }
    while work() < revoked + 160 {}
    eventually("the kiosk has erased its keys", || {
        work();
        (secrets() != keys).then_some(())
    });
}

#[test]
fn revoking_a_brokers_only_copy_of_imported_rows_takes_a_flag() {
    let federation = Federation::start("--peers 5 --shards 2 --keys 32");
    federation.run("revoke p4 --broker b4").says(1, "only copy of 2 shards");
    federation.run("revoke p4 --broker b4 --force").says(0, "is revoked");
}

/// The new peers' folders are `new-p0` and so on.
pub fn replace_every_peer(federation: &Federation) -> Vec<Running> {
    let old = &federation.peers;
    let contacts = fs::read_to_string(federation.path("contacts")).unwrap();
    let contact = contacts.lines().next().unwrap();
    let apply = |Peer { name, broker, .. }: &Peer| {
        let apply =
            format!("apply {broker} --genesis genesis --contact {contact} --dir new-{name} --name {name}");
        format!("enrol {} --replacing {name} --broker {broker} --force --retire", federation.out(&apply))
    };
    // Each does this at about the same time, and before the new peers have copied anything.
    let orders = Vec::from_iter(old.iter().map(apply));
    std::thread::scope(|scope| {
        for order in &orders {
            scope.spawn(|| federation.run(order).says(0, "is enrolled"));
        }
    });
    let start =
        |peer: &Peer| Running::start(&mut federation.command(&format!("peer --dir new-{}", peer.name)));
    old.iter().map(start).collect()
}

#[test]
fn rows_outlive_a_change_of_every_peers_keys_while_the_old_peers_keep_running() {
    let federation = Federation::start("--peers 4 --shards 2 --epoch-blocks 30 --keys 32");
    let (old, row) = (&federation.peers, "dock/past/000000001/0700");
    eventually("each shard has a snapshot", || {
        old[0].put(json!({"@b0/busy/key": "work"}));
        (old[0].get("/v1/status")["archive"]["snapshots"] == 2).then_some(())
    });
    let _running = replace_every_peer(&federation);
    let deadline = Instant::now() + Duration::from_secs(90);
    while federation.run(&format!("get {row} --dir new-p0")).code != Some(0) {
        assert!(Instant::now() < deadline, "the row is gone: {:?}", federation.run("status --dir new-p0"));
        std::thread::sleep(Duration::from_millis(200));
    }
}
