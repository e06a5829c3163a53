//! Salvages of disks that give errors, or once did.

use std::process::Command;

use proofs::Shard;
use protocol::keeper::{Change, Disk, numbers_of};
use rustix::process::Signal;
use serde_json::json;
use store::rows::RowFile;

use crate::harness::{Federation, SLOT, has, run};

#[test]
fn a_salvage_names_what_it_cannot_read_and_leaves_that_out_only_if_told_to() {
    if !Command::new("strace").arg("true").output().is_ok_and(|ended| ended.status.success()) {
        return fixtures::skip("read errors, for lack of strace");
    }
    let mut federation = Federation::start("--peers 4 --shards 1 --keys 32");
    let booked = federation.peers[0].book(SLOT, "load L1");
    federation.peers.iter().for_each(|peer| drop(peer.read(SLOT, &booked)));
    federation.stop(Signal::TERM);
    // Every read of `file` fails, from the `first` on.
    let salvage = |place: usize, file: &str, first: u32, flags: &[&str]| {
        let (peer, mut command) = (&federation.peers[place], Command::new("strace"));
        command.args([
            "-f",
            "-o",
            "/dev/null",
            "-e",
            &format!("inject=read,pread64:error=EIO:when={first}+"),
        ]);
        command.arg("-P").arg(peer.data.join(file).canonicalize().unwrap());
        command.arg(federation.command("recover").get_program()).args(["recover", "salvage", "--dir"]);
        run(command.arg(federation.path(&peer.name)).args(flags))
    };
    let past_the_root =
        (1..20).find(|first| !salvage(1, "rows", *first, &[]).errors.contains("all of")).unwrap();
    for (place, file, first, named) in [
        (0, "journal", 1, "the journal in"),
        (1, "rows", past_the_root, "shard 0 in"),
        (2, "rows", 1, "all of"),
        (3, "blocks-0", 1, "some of the blocks"),
    ] {
        salvage(place, file, first, &[]).says(1, named);
        let skipped = salvage(place, file, first, &["--skip-unreadable"]);
        skipped.says(0, named);
        skipped.says(0, "has retired");
    }
    assert!(federation.path("p0/data/journal.damaged").exists());
}

#[test]
fn a_recovery_keeps_a_shard_whose_only_copies_are_set_aside() {
    let mut federation = Federation::start("--peers 2 --shards 1 --keys 32 --epoch-blocks 1000");
    let booked = federation.peers[0].book(SLOT, "load L1");
    federation.stop(Signal::TERM);
    for peer in &federation.peers {
        let [from, to] = numbers_of(Shard(0));
        RowFile::open(peer.data.join("rows")).unwrap().write(&[Change::Move { from, to }]).unwrap();
    }
    federation.out("dev recover");
    federation.resume();
    has(&federation.peers[0].read(SLOT, &booked), json!({"value": "load L1"}));
}
