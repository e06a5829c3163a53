//! Shards whose last keepers may go.

use std::collections::BTreeSet;

use proofs::{Height, Shard};
use protocol::keeper::{Disk, forgery_note};
use rustix::process::Signal;
use serde_json::{Value, json};
use store::rows::RowFile;

use crate::harness::{Federation, Peer, eventually, has};

/// One peer that has no vote, and four that have.
const WITH_A_CLERK: &str = "--peers 5 --brokers 4 --voters 4 --shards 8";

/// Enough folders to reach each of eight shards.
fn keys() -> impl Iterator<Item = String> {
    (0..40).map(|yard| format!("dock/yard-{yard}/0800"))
}

fn write_all(peer: &Peer, value: &str) -> Value {
    peer.put(keys().map(|key| (key, json!(value))).collect())
}

#[test]
fn offices_go_on_serving_the_shards_that_laptops_displace_them_from() {
    an_office_serves_every_shard_beside("--laptops 2", 2);
}

#[test]
fn under_version_3_laptops_displace_an_office_from_no_shard() {
    an_office_serves_every_shard_beside("--laptops 2", 3);
}

#[test]
fn offices_go_on_serving_the_shards_that_kiosks_displace_them_from() {
    an_office_serves_every_shard_beside("--kiosk --laptops 2", 2);
}

#[test]
fn under_version_3_kiosks_displace_an_office_from_no_shard() {
    an_office_serves_every_shard_beside("--kiosk --laptops 2", 3);
}

/// Two peers join by an invitation with these `flags`, and are switched off in the end.
fn an_office_serves_every_shard_beside(flags: &str, protocol: u8) {
    let federation = Federation::start(&format!(
        "--protocol {protocol} --peers 1 --shards 8 --keepers 1 --epoch-blocks 4 --keys 200"
    ));
    let (code, office) = (federation.out(&format!("invite {flags} --broker b0")), &federation.peers[0]);
    let others =
        ["ann", "bob"].map(|name| federation.serving(&format!("join {code} --dir {name} --name {name}")));
    let look = || {
        write_all(office, "by day");
        let status = office.get("/v1/status");
        let kept = status["shards"].as_array().unwrap().len();
        assert!(protocol == 2 || kept == 8, "the log has the office keep only {kept} shards");
        (status, kept)
    };
    let settled_in = eventually("keepers may be let go, and under version 2 the office has been", || {
        let (status, kept) = look();
        let is_settled = if protocol == 2 { kept < 6 } else { status["archive"]["snapshots"] == 8 };
        status["epoch"].as_u64().filter(|_| is_settled)
    });
    // By then the log has been round the shards many times, and a keeper that was let go may have freed its rows.
    for epoch in settled_in..settled_in + 12 {
        eventually("the archive has another epoch", || {
            look().0["archive"]["archived_epoch"].as_u64().filter(|archived| *archived >= epoch)
        });
    }
    let assert_serves_all = || {
        office.wait_until_serving();
        let health = office.get("/v1/health");
        let kept = health["shards"].as_array().unwrap().iter().map(|it| it["shard"].as_u64().unwrap());
        assert_eq!(BTreeSet::from_iter(kept), (0..8).collect());
    };
    assert_serves_all();
    office.kill();
    let _office = office.restart();
    assert_serves_all();

    drop(others);
    let written = write_all(office, "by night");
    keys().for_each(|key| has(&office.read(&key, &written), json!({"value": "by night"})));
}

/// Read from a copy of its file, since a peer that runs has that locked.
fn shards_on_disk(federation: &Federation, name: &str) -> BTreeSet<u16> {
    let copy = federation.path("rows-copy");
    std::fs::copy(federation.path(name).join("data/rows"), &copy).unwrap();
    RowFile::open(copy).unwrap().shards().unwrap().iter().map(|shard| shard.0).collect()
}

#[test]
fn outside_the_pool_a_laptop_frees_shards_and_an_office_that_was_away_does_not() {
    an_office_comes_back_to_laptops("--protocol 2 --keepers 1", |federation, pass| {
        pass(40);
        assert_offices_have_each_shard(federation, 1);
    });
}

/// Under version 3 a laptop gets a place only once each firm's office has one. With three other offices no shard is
/// precarious, so the one that was away may free those that it lost. They come back eight at a time.
#[test]
fn under_version_3_a_laptop_frees_shards_and_an_office_that_was_away_gets_all_back() {
    an_office_comes_back_to_laptops("--protocol 3 --keepers 5", |federation, pass| {
        pass(40);
        for name in ["p1", "p2", "p3"] {
            assert_eq!(shards_on_disk(federation, name), (0..64).collect(), "{name} was never away");
        }
        eventually("the log has it keep every shard, and it has them", || {
            pass(1);
            let listed = federation.peers[0].get("/v1/status")["shards"].as_array()?.len();
            (listed == 64 && shards_on_disk(federation, "p0").len() >= 64).then_some(())
        });
        assert_offices_have_each_shard(federation, 4);
    });
}

#[track_caller]
fn assert_offices_have_each_shard(federation: &Federation, least: usize) {
    let kept =
        Vec::from_iter(federation.peers.iter().map(|it| (&it.name, shards_on_disk(federation, &it.name))));
    for shard in 0..64 {
        let offices =
            Vec::from_iter(kept.iter().filter(|(_, own)| own.contains(&shard)).map(|(name, _)| name));
        assert!(offices.len() >= least, "only {offices:?} have shard {shard}");
    }
    assert!(kept.iter().flat_map(|(_, own)| own).all(|shard| *shard < 64), "a copy has been set aside");
}

/// A laptop frees shards, and `p0` is stopped and started again. `check` is given a way to let some blocks pass under load.
fn an_office_comes_back_to_laptops(flags: &str, check: impl FnOnce(&Federation, &dyn Fn(u64))) {
    let federation =
        Federation::start(&format!("{flags} --peers 4 --shards 64 --epoch-blocks 10 --keys 2000"));
    let (office, other) = (&federation.peers[0], &federation.peers[1]);
    let pass = |blocks: u64| {
        let end = other.height() + blocks;
        eventually("the log has moved on", || {
            write_all(other, "load");
            (other.height() >= end).then_some(())
        })
    };
    let code = federation.out("invite --laptops 4 --broker b0");
    let join = |name| federation.serving(&format!("join {code} --dir {name} --name {name}"));
    let _ann = join("ann");
    pass(30);
    let (anns, _others) = (shards_on_disk(&federation, "ann"), ["bob", "cat", "dan"].map(join));
    eventually("the first laptop has freed a shard that another took, and the archive has them all", || {
        pass(1);
        let has_freed = !anns.is_subset(&shards_on_disk(&federation, "ann"));
        (has_freed && other.get("/v1/status")["archive"]["snapshots"] == 64).then_some(())
    });
    pass(30);

    // It says that it is going, so its laptops get its seats.
    federation.out("stop --dir p0");
    pass(40);
    let _office = office.restart();
    check(&federation, &pass);
}

#[test]
fn status_and_health_tell_of_a_shard_whose_only_keeper_is_away() {
    let federation = Federation::start(&format!("{WITH_A_CLERK} --keepers 1 --keys 200 --epoch-blocks 1000"));
    let (office, clerk) = (&federation.peers[0], &federation.peers[4]);
    let (kept, health) =
        (clerk.get("/v1/status")["shards"].clone(), || office.ask("GET /v1/health", &[], ""));
    assert_eq!(health().0, 200);
    federation.out("stop --dir p4");
    eventually("health fails", || (health().0 == 503).then_some(()));
    has(&office.get("/v1/status"), json!({"unreadable_shards": kept}));
    federation.run("status --dir p0").says(0, "of the shards cannot be read");
    let _clerk = clerk.restart();
    eventually("health passes again", || (health().0 == 200).then_some(()));
}

/// The log counts that keeper as present for thousands of blocks more.
#[test]
fn health_tells_of_a_shard_whose_only_keeper_has_lost_power() {
    let federation = Federation::start(&format!("{WITH_A_CLERK} --keepers 1 --keys 200 --epoch-blocks 1000"));
    let (office, clerk) = (&federation.peers[0], &federation.peers[4]);
    let kept = clerk.get("/v1/status")["shards"].as_array().unwrap().clone();
    let alarm = format!("{} of the shards cannot be read, such as shard {}", kept.len(), kept[0]);
    let health = || office.ask("GET /v1/health", &[], "");
    clerk.kill();
    std::thread::scope(|scope| {
        for key in keys() {
            scope.spawn(move || office.ask(&format!("GET /v1/keys/{key}"), &[], ""));
        }
    });
    eventually("health fails, and counts its shards", || {
        let (code, health) = health();
        (code == 503 && health["error"].as_str()?.contains(&alarm)).then_some(())
    });
    let _clerk = clerk.restart();
    eventually("health passes again, though no one has read since", || (health().0 == 200).then_some(()));
}

#[test]
fn the_last_keeper_of_a_shard_is_not_retired() {
    let federation = Federation::start(&format!("{WITH_A_CLERK} --keepers 1 --epoch-blocks 1000"));
    write_all(&federation.peers[0], "load");
    federation.run("retire p4 --broker b0").says(1, "may have the last copy of");
}

#[test]
fn a_revoked_peer_with_the_last_copy_of_a_shard_is_not_stopped() {
    let federation = Federation::start(&format!("{WITH_A_CLERK} --keepers 1 --keys 200 --epoch-blocks 1000"));
    federation.out("revoke p4 --broker b0 --force");
    eventually("it knows", || (federation.peers[4].get("/v1/status")["revoked"] == true).then_some(()));
    federation.run("stop --dir p4").says(1, "may have the last copy of");
    federation.out("stop --dir p4 --force");
}

#[test]
fn a_keeper_reads_its_own_shards_while_no_voter_is_in_reach() {
    let federation = Federation::start(WITH_A_CLERK);
    let (clerk, voters) = federation.peers.split_last().unwrap();
    let written = write_all(clerk, "load");
    eventually("the clerk is past that block", || {
        (Some(clerk.height()) > written["height"].as_u64()).then_some(())
    });
    clerk.wait_until_serving();
    voters.iter().for_each(Peer::kill);
    keys().for_each(|key| has(&clerk.read(&key, &written), json!({"value": "load"})));
}

#[test]
fn status_and_health_tell_of_a_forged_fold_that_a_keeper_has_noted() {
    let mut federation = Federation::start("--peers 1 --shards 2");
    let peer = federation.peers[0].clone();
    federation.stop(Signal::TERM);
    RowFile::open(peer.data.join("rows")).unwrap().write(&[forgery_note(Shard(1), Height(7))]).unwrap();
    let (_running, alarm) = (peer.restart(), "false rows for shard 1 as of height 7");
    eventually("health fails, and says why", || {
        let (code, health) = peer.is_up().then(|| peer.ask("GET /v1/health", &[], ""))?;
        (code == 503 && health["error"].as_str()?.contains(alarm)).then_some(())
    });
    assert!(federation.run("status --dir p0").out.contains(alarm));
}
