//! Imported rows that have no snapshot yet, and are damaged on every disk.

use std::fs;
use std::ops::Range;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Federation, Peer, eventually, has};

const ROWS: Range<usize> = 0..400;

/// A federation that is founded on [`ROWS`], and its answer to one booking.
fn founded(flags: &str) -> (Federation, Value) {
    founded_on(ROWS, flags)
}

fn founded_on(rows: Range<usize>, flags: &str) -> (Federation, Value) {
    let import = tempfile::NamedTempFile::new().unwrap();
    let line =
        |nth| json!({"key": format!("dock/yard/{nth:03}"), "value": format!("load {nth:03}")}).to_string();
    fs::write(&import, Vec::from_iter(rows.map(line)).join("\n")).unwrap();
    let federation = Federation::start(&format!("{flags} --shards 1 --import {}", import.path().display()));
    let booked = federation.peers[0].book("dock/yard/new", "booked");
    has(&booked, json!({"result": "booked"}));
    (federation, booked)
}

/// Overwrites `len` bytes, which begin `shift` after each place where `text` does.
fn damage(peer: &Peer, text: &str, shift: isize, len: usize) {
    let mut bytes = fs::read(peer.data.join("rows")).unwrap();
    let places = Vec::from_iter((0..bytes.len()).filter(|at| bytes[*at..].starts_with(text.as_bytes())));
    assert!(!places.is_empty());
    places.into_iter().for_each(|at| bytes[at.wrapping_add_signed(shift)..][..len].fill(b'x'));
    fs::write(peer.data.join("rows"), bytes).unwrap();
}

/// Leaves the keepers nothing to mend from but each other.
fn stop_and_lose_imports(federation: &mut Federation) {
    federation.stop(Signal::TERM);
    for peer in &federation.peers {
        _ = fs::remove_file(peer.data.join("rows.imported"));
    }
}

fn assert_served_again(peers: &[Peer], booked: &Value) {
    let _running = Vec::from_iter(peers.iter().map(Peer::restart));
    peers.iter().for_each(Peer::wait_until_serving);
    has(&peers[1].read("dock/yard/new", booked), json!({"value": "booked"}));
    for nth in ROWS {
        let read = peers[nth % peers.len()].read(&format!("dock/yard/{nth:03}"), booked);
        has(&read, json!({"value": format!("load {nth:03}")}));
    }
}

fn damage_another_row_on_every_disk(flags: &str) {
    let (mut federation, booked) = founded(&format!("--peers 4 --epoch-blocks 1000 {flags}"));
    stop_and_lose_imports(&mut federation);
    // A value, a key, the lengths before a key, and a stretch of rows.
    let all = [("load 050", 7, 1), ("yard/100", 7, 1), ("dock/yard/150", -3, 1), ("load 250", 2, 512)];
    for (peer, (text, shift, len)) in federation.peers.iter().zip(all) {
        damage(peer, text, shift, len);
    }
    assert_served_again(&federation.peers, &booked);
}

#[test]
fn imported_rows_are_served_again_after_damage_to_another_row_on_every_disk() {
    damage_another_row_on_every_disk("");
}

#[test]
fn so_are_rows_that_have_no_checksums() {
    damage_another_row_on_every_disk("--protocol 3");
}

fn garble_many_rows_in_two_copies(mut federation: Federation, booked: &Value) {
    stop_and_lose_imports(&mut federation);
    for nth in 0..80 {
        damage(&federation.peers[nth % 2], &format!("load {nth:03}"), 1, 1);
    }
    assert_served_again(&federation.peers, booked);
}

#[test]
fn two_keepers_mend_each_other_though_each_has_many_garbled_rows() {
    let (federation, booked) = founded("--peers 2 --epoch-blocks 1000");
    garble_many_rows_in_two_copies(federation, &booked);
}

/// An SSTable whose rows have checksums is listed in the newer encoding.
fn has_checksums(peer: &Peer) -> bool {
    fs::read(peer.data.join("rows")).unwrap().windows(8).any(|bytes| bytes == proofs::version::EXTENDED)
}

#[test]
fn older_rows_get_checksums_once_their_peer_is_ready_to_upgrade_and_no_sooner() {
    let (federation, booked) = founded("--peers 2 --epoch-blocks 1000 --protocol 3");
    let [first, second] = &federation.peers[..] else { panic!() };
    for peer in [first, second] {
        assert!(!has_checksums(second));
        federation.out(&format!("upgrade ready --dir {}", peer.name));
        eventually("its imported rows have checksums", || {
            let rows = fs::read(peer.data.join("rows")).unwrap();
            // The last byte of the lengths before a key says so.
            rows.windows(14).any(|bytes| bytes == b"\x80dock/yard/399").then_some(())
        });
        eventually("its file lists them", || has_checksums(peer).then_some(()));
    }
    garble_many_rows_in_two_copies(federation, &booked);
}

#[test]
fn the_import_fills_a_shard_again_that_has_lost_one_row_on_every_disk_or_every_row() {
    let (mut federation, booked) = founded("--peers 2 --epoch-blocks 1000");
    federation.stop(Signal::TERM);
    federation.peers.iter().for_each(|peer| damage(peer, "load 050", 1, 1));
    assert_served_again(&federation.peers, &booked);
    federation.peers.iter().for_each(|peer| fs::remove_file(peer.data.join("rows")).unwrap());
    assert_served_again(&federation.peers, &booked);
}

#[test]
fn the_import_still_has_a_row_that_every_disk_loses_after_a_recovery() {
    let (mut federation, _) = founded("--peers 2 --epoch-blocks 1000");
    federation.stop(Signal::TERM);
    federation.run("dev recover").says(0, "resumes it");
    federation.resume();
    let written = federation.peers[0].put(json!({"dock/yard/later": "written"}));
    federation.stop(Signal::TERM);
    federation.peers.iter().for_each(|peer| damage(peer, "load 050", 1, 1));
    assert_served_again(&federation.peers, &written);
}

#[test]
fn another_logs_import_does_not_keep_a_shard_from_its_fellows_after_a_recovery() {
    let (other, _) = founded_on(0..10, "--peers 1 --epoch-blocks 1000");
    let (mut federation, _) = founded("--peers 2 --epoch-blocks 1000");
    federation.stop(Signal::TERM);
    federation.run("dev recover").says(0, "resumes it");
    federation.resume();
    let written = federation.peers[0].put(json!({"dock/yard/later": "written"}));
    federation.stop(Signal::TERM);
    let data = &federation.peers[0].data;
    fs::remove_file(data.join("rows")).unwrap();
    fs::copy(other.peers[0].data.join("rows.imported"), data.join("rows.imported")).unwrap();
    assert_served_again(&federation.peers, &written);
}

#[test]
fn the_import_is_kept_until_the_archive_has_a_snapshot_of_it() {
    let (federation, _) = founded("--peers 1 --epoch-blocks 30");
    let peer = &federation.peers[0];
    eventually("the import's copy has gone", || {
        peer.put(json!({"@b0/busy/key": "work"}));
        (!peer.data.join("rows.imported").exists()).then_some(())
    });
    has(&peer.get("/v1/status")["archive"], json!({"snapshots": 1}));
}

fn lose_all_rows_after(writes: usize, recoveries: usize) {
    let (mut federation, _) = founded("--peers 2 --epoch-blocks 1000 --fold-period 4");
    (0..writes)
        .for_each(|nth| _ = federation.peers[0].put(json!({format!("dock/yard/new/{nth}"): "folded"})));
    for _ in 0..recoveries {
        federation.stop(Signal::TERM);
        federation.run("dev recover").says(0, "resumes it");
        federation.resume();
        federation.peers[0].put(json!({"dock/yard/later": "written"}));
    }
    federation.stop(Signal::TERM);
    federation.peers.iter().for_each(|peer| fs::remove_file(peer.data.join("rows")).unwrap());
    let _running = Vec::from_iter(federation.peers.iter().map(Peer::restart));
    eventually("the shard is served again", || {
        federation.run("get dock/yard/001 --dir p0").out.contains("load 001").then_some(())
    });
    federation.run("get dock/yard/new/0 --dir p0").says(0, "folded");
    federation.run("get dock/yard/later --dir p0").says(0, "written");
}

#[test]
fn the_import_fills_a_shard_whose_rows_every_disk_loses_after_a_recovery() {
    lose_all_rows_after(20, 1);
}

/// A recovery hands on only the last 128 blocks, so the others come from the archive.
#[test]
fn the_import_fills_a_shard_through_the_archived_blocks_of_two_recoveries() {
    lose_all_rows_after(150, 2);
}
