//! What an operator sees when the archive stops, and when it has not.

use rustix::process::Signal;
use serde_json::json;

use crate::harness::{Federation, Peer, eventually, has};
use crate::laptops::change_settings;

/// Blocks that have something to do come sooner.
fn work(peer: &Peer) {
    peer.put(json!({format!("@{}/busy/key", peer.broker): "work"}));
}

fn warning_of(peer: &Peer) -> Option<String> {
    peer.get("/v1/status")["archive_warning"].as_str().map(str::to_owned)
}

/// Every check of `peer` has `words`, and a load balancer still sends it requests.
fn assert_all_say(federation: &Federation, peer: &Peer, words: &str) {
    let (code, health) = peer.ask("GET /v1/health", &[], "");
    assert!(code == 200 && health["archive_warning"].as_str().unwrap().contains(words), "{health}");
    federation.run(&format!("status --dir {}", peer.name)).says(0, words);
    federation.run(&format!("doctor --dir {}", peer.name)).says(1, words);
}

fn assert_all_is_well(federation: &Federation, peer: &Peer) {
    has(&peer.get("/v1/health"), json!({"archive_warning": null}));
    for metric in ["overdue_epochs", "late_snapshots", "failing"] {
        assert_eq!(peer.metric(&format!("archive_{metric}")), 0.0, "{metric}");
    }
    federation.run(&format!("doctor --dir {}", peer.name)).says(0, "it has every epoch up to");
}

#[test]
fn every_peer_tells_of_an_archive_that_has_stopped_until_it_has_caught_up() {
    let mut federation = Federation::start("--peers 5 --brokers 4 --voters 4 --shards 2 --epoch-blocks 10");
    let peers = federation.peers.clone();
    let [full, also_full, roomy, _, clerk] = &peers[..] else { panic!() };
    federation.stop(Signal::TERM);
    let give = |megabytes: u32| {
        [full, also_full].map(|peer| {
            change_settings(peer, json!({"archive_megabytes": megabytes}));
            peer.restart()
        })
    };
    let (cramped, _others) = (give(0), Vec::from_iter(peers[2..].iter().map(Peer::restart)));
    peers.iter().for_each(Peer::wait_until_serving);

    for peer in [full, roomy, clerk] {
        eventually("it says that the archive is behind", || {
            work(roomy);
            warning_of(peer).filter(|warning| warning.contains("is behind"))
        });
        assert_all_say(&federation, peer, "the archive is behind");
        assert!(peer.metric("archive_overdue_epochs") > 0.0);
    }
    assert_all_say(&federation, full, "archive_megabytes");
    assert_all_say(&federation, roomy, "some peers are");
    assert_eq!([full, roomy].map(|peer| peer.metric("archive_failing")), [1.0, 0.0]);

    drop(cramped);
    let _given_room = give(100);
    peers.iter().for_each(Peer::wait_until_serving);
    for peer in &peers {
        eventually("the archive has caught up", || {
            work(roomy);
            warning_of(peer).is_none().then_some(())
        });
        assert_all_is_well(&federation, peer);
    }
}

#[test]
fn a_peer_whose_disk_refuses_its_part_says_so_and_the_others_raise_no_alarm() {
    let federation = Federation::start("--peers 4 --shards 1 --epoch-blocks 10");
    let (broken, sound) = (&federation.peers[0], &federation.peers[1]);
    let first = eventually("an epoch is archived", || {
        work(sound);
        let names = std::fs::read_dir(&broken.data).unwrap().map(|entry| entry.unwrap().file_name());
        names
            .map(|name| name.into_string().unwrap())
            .find(|name| name.contains("-epoch-1-") && !name.contains('.'))
    });
    // A folder cannot be written as a file.
    let later =
        (2..100).map(|epoch| broken.data.join(first.replace("-epoch-1-", &format!("-epoch-{epoch}-"))));
    let obstacles = Vec::from_iter(later.filter(|path| std::fs::create_dir(path).is_ok()));
    eventually("it says that it cannot store an epoch", || {
        work(sound);
        warning_of(broken)
    });
    assert_all_say(&federation, broken, "this peer cannot store epoch");
    assert_eq!(broken.metric("archive_failing"), 1.0);
    let end = sound.height() + 120;
    while sound.height() < end {
        work(sound);
        assert_eq!(warning_of(sound), None);
    }
    assert_all_is_well(&federation, sound);

    obstacles.iter().for_each(|path| std::fs::remove_dir(path).unwrap());
    eventually("it has stored what it could not", || {
        work(sound);
        warning_of(broken).is_none().then_some(())
    });
}
