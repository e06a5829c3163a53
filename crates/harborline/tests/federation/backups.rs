//! A backup that any release has saved is restored whole, and one is saved only for the key that can open it.

use std::fs;
use std::path::Path;

use rustix::process::Signal;
use serde_json::Value;
use sha2::{Digest, Sha256};

use crate::harness::{Federation, Running, eventually, harborline, run};

/// Each release that could save a backup. `scripts/make-backup-fixture` has made one with each.
const RELEASES: [&str; 3] = ["9647447a", "6517866f", "b5df0063"];

#[test]
fn a_backup_of_each_release_is_restored_with_every_file_that_it_could_have() {
    for release in RELEASES {
        let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/backups").join(release);
        let made: Value = serde_json::from_slice(&fs::read(fixture.join("made.json")).unwrap()).unwrap();
        let dir = tempfile::tempdir().unwrap();
        home::write_private(&dir.path().join("root"), &fs::read(fixture.join("root")).unwrap()).unwrap();
        let restore =
            format!("backup restore --root root --dir peer --key {}", made["key"].as_str().unwrap());
        run(harborline(&restore).arg(fixture.join("backup")).current_dir(&dir))
            .says(0, "has peer laptop again");
        for (name, digest) in made["files"].as_object().unwrap() {
            let restored = fs::read(dir.path().join("peer").join(name)).unwrap();
            // The first of these releases restored the stamp, which is now left empty.
            if name != home::REVOKED_STAMP {
                assert_eq!(hex::encode(Sha256::digest(restored)), *digest, "{name} of {release}");
            }
        }
    }
}

#[test]
fn a_backup_is_not_saved_for_another_brokers_root_key_or_a_replaced_one() {
    let mut federation = Federation::start("--peers 2 --shards 1");
    federation.out("keygen new.root --name b0");
    federation.until_it_waits("rekey new.root --broker b0");
    // The file's first key is the one that b0 was founded with.
    let refuses = |federation: &Federation, peer: &str| {
        federation
            .run(&format!("backup save copy --root roots --dir {peer}"))
            .says(1, "does not hold the root key");
        assert!(!federation.path("copy").exists());
    };
    ["p0", "p1"].iter().for_each(|peer| refuses(&federation, peer));
    federation.out("backup save online --root new.root --dir p0");

    federation.stop(Signal::TERM);
    refuses(&federation, "p1");
    federation.run("backup save offline --root new.root --dir p0").says(0, "it is not known whether");
}

#[test]
fn a_laptop_that_was_backed_up_while_it_waited_for_its_sealing_key_asks_again_once_restored() {
    let federation = Federation::start("--peers 1 --shards 1");
    let code = federation.out("invite");
    // Without this file the sibling answers no one.
    let [inviting, aside] = ["p0/inviting", "inviting"].map(|file| federation.path(file));
    fs::rename(&inviting, &aside).unwrap();
    let join = Running::start(&mut federation.command(&format!("join {code} --dir ann")));
    eventually("the laptop asks", || federation.path("ann/asking").exists().then_some(()));
    let saved = federation.out("backup save copy --dir ann");
    drop(join);
    fs::rename(&aside, &inviting).unwrap();

    let key = saved.split_whitespace().last().unwrap();
    federation.out(&format!("backup restore copy --root roots --key {key} --dir restored"));
    let _restored = federation.serving("peer --progress --dir restored");
    let home = home::Home::at(federation.path("restored"));
    eventually("the laptop has the key", || home.secrets().unwrap().sealing);
}
