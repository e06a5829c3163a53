//! A test federation: what it starts, what it leaves alone, and how it resumes.

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::process::{Command, Stdio};

use rustix::process::Signal;
use serde_json::json;

use crate::harness::{Federation, Peer, SLOT, eventually, has, run, signal};

#[test]
fn it_lists_its_peers_and_stops_them_all_even_a_paused_one() {
    let mut federation = Federation::start("--peers 3 --brokers 2");
    let listed: Vec<_> =
        federation.peers.iter().map(|peer| (&*peer.name, &*peer.broker, peer.liar)).collect();
    assert_eq!(listed, [("p0", "b0", false), ("p1", "b1", false), ("p2", "b0", false)]);
    for peer in &federation.peers {
        has(&peer.get("/v1/status"), json!({"name": peer.name, "serving": true}));
        assert_eq!(peer.data, federation.path(&peer.name).join("data"));
        assert!(peer.setting("listen").starts_with("127.0.0.1:"));
    }
    for secret in ["peers.json", "writers", "p0/secrets.toml"] {
        assert_eq!(
            fs::metadata(federation.path(secret)).unwrap().permissions().mode() & 0o077,
            0,
            "{secret}"
        );
    }
    federation.run("dev").says(1, "is in use by process");

    signal(federation.peers[1].pid, Signal::STOP);
    assert!(federation.stop(Signal::INT).success());
    assert!(!federation.peers.iter().any(Peer::is_up));
    federation.run("dev --peers 9").says(1, "was founded with --peers 3");
}

#[test]
fn peers_past_the_voters_keep_shards_and_book_and_have_their_own_share_of_liars() {
    let mut federation = Federation::start("--peers 8 --voters 4 --liars 25");
    let liars = federation.peers.iter().filter(|peer| peer.liar).map(|peer| &*peer.name);
    assert_eq!(Vec::from_iter(liars), ["p3", "p7"]);
    for (number, peer) in federation.peers.iter().enumerate().filter(|(_, peer)| !peer.liar) {
        let (_, health) = peer.ask("GET /v1/health", &[], "");
        assert_eq!(health["in_pool"], number < 4, "{}", peer.name);
        assert_ne!(health["shards"], json!([]));
    }
    has(&federation.peers[6].book(SLOT, "load L1"), json!({"result": "booked"}));
    assert!(federation.peers[6].metric("client_handshakes_total") > 0.0);
    assert!(federation.stop(Signal::TERM).success());
    federation.run("dev --voters 5").says(1, "was founded with --voters 4");
    federation.resume();
}

#[test]
fn a_booking_waits_for_the_round_trips_between_sites_and_an_added_peer_has_a_site() {
    let mut federation = Federation::start("--peers 2 --site-delays 500");
    // Only the second booking finds its links made. A quorum needs both sites.
    for key in ["dock/first", "dock/second"] {
        let began = std::time::Instant::now();
        has(&federation.peers[0].book(key, "load L1"), json!({"result": "booked"}));
        assert!(began.elapsed().as_millis() >= 500, "{:?}", began.elapsed());
    }
    federation.run("dev add").says(0, "is serving");
    assert!(federation.list()[2].command.contains(&"--site-delays=500".to_owned()));
}

#[test]
fn a_dead_peer_stays_dead_until_a_script_wipes_and_restarts_it() {
    let federation = Federation::start("");
    let [ann, .., dan] = &federation.peers[..] else { panic!() };
    dan.kill();
    let booked = ann.book(SLOT, "load L1");
    has(&booked, json!({"result": "booked"}));
    assert!(!dan.is_up());

    fs::remove_dir_all(&dan.data).unwrap();
    let _dan = dan.restart();
    dan.wait_until_serving();
    has(&dan.read(SLOT, &booked), json!({"value": "load L1"}));
}

#[test]
fn peers_outlive_a_killed_dev_and_the_next_takes_over_on_the_same_ports() {
    let mut federation = Federation::start("");
    federation.stop(Signal::KILL);
    let (before, booked) = (federation.peers.clone(), federation.peers[0].book(SLOT, "load L1"));
    federation.resume();
    for (old, new) in before.iter().zip(&federation.peers) {
        assert_eq!((&old.http, &old.token), (&new.http, &new.token));
        has(&new.read(SLOT, &booked), json!({"value": "load L1"}));
    }
    assert!(federation.stop(Signal::TERM).success());
    assert!(!before.iter().any(Peer::is_up));
}

/// Stops the federation, and puts a copy in the place of each of these peers' folders.
fn copy_folders(federation: &mut Federation, names: &[&str]) {
    assert!(federation.stop(Signal::TERM).success());
    for name in names {
        let (folder, copy) = (federation.path(name), federation.path("copy"));
        run(Command::new("cp").arg("-a").args([&folder, &copy])).says(0, "");
        fs::remove_dir_all(&folder).unwrap();
        fs::rename(copy, folder).unwrap();
    }
}

/// Waits until `peer` says that the log is stuck without just these, which are copies.
fn expect_to_abstain(peer: &Peer, names: &[&str]) {
    let why = format!("because the folder was copied or moved: {}.", names.join(", "));
    eventually("it says why it waits", || {
        let stuck = &peer.is_up().then(|| peer.get("/v1/status"))?["stuck"];
        (stuck["abstaining"] == json!(names) && stuck["why"].as_str()?.contains(&why)).then_some(())
    });
}

#[test]
fn it_does_not_go_on_from_an_old_backup_of_its_whole_folder() {
    let (mut federation, backup) = (Federation::start("--shards 2"), tempfile::tempdir().unwrap());
    let (folder, backup) = (federation.path(""), backup.path().to_owned());
    let copy = |paths: [_; 2]| run(Command::new("cp").arg("-aT").args(paths)).says(0, "");
    federation.stop(Signal::TERM);
    copy([&folder, &backup]);
    federation.resume();
    has(&federation.peers[0].book(SLOT, "load L1"), json!({"result": "booked"}));
    federation.stop(Signal::TERM);
    fs::remove_dir_all(&folder).unwrap();
    copy([&backup, &folder]);

    // A `dev` that goes on is stopped once it is ready, and then exits with 0.
    let mut dev = federation.command("dev").stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    if BufReader::new(dev.stdout.as_mut().unwrap()).lines().any(|line| line.unwrap().starts_with("ready")) {
        signal(dev.id(), Signal::TERM);
    }
    assert_eq!(dev.wait().unwrap().code(), Some(1), "it went on without the booking");
}

#[test]
fn it_vouches_for_one_start_for_a_federation_that_was_copied_whole_but_not_for_lost_data() {
    let mut federation = Federation::start("--shards 2");
    let booked = federation.peers[0].book(SLOT, "load L1");
    for wiped in [0, 1] {
        copy_folders(&mut federation, &["p0", "p1", "p2", "p3"]);
        federation.peers[..wiped].iter().for_each(|peer| fs::remove_dir_all(&peer.data).unwrap());
        federation
            .begin_again_with("--trust-disk")
            .line_with(&format!("so {} of 4 get --trust-disk", 4 - wiped));
        federation.wait_until_ready();
        for peer in &federation.peers {
            assert_eq!(peer.command[1..], ["peer", "--dir", federation.path(&peer.name).to_str().unwrap()]);
            has(&peer.read(SLOT, &booked), json!({"value": "load L1"}));
            has(&peer.book(SLOT, "load L2"), json!({"result": "taken"}));
        }
    }
    federation.stop(Signal::TERM);
    assert!(federation.begin_again().line_with("").starts_with("ready"));
}

#[test]
fn it_vouches_for_no_copy_while_any_folder_is_the_original() {
    let mut federation = Federation::start("--shards 2");
    let booked = federation.peers[0].book(SLOT, "load L1");
    copy_folders(&mut federation, &["p1", "p2", "p3"]);
    federation.begin_again();
    federation.peers.iter().for_each(|peer| expect_to_abstain(peer, &["p1", "p2", "p3"]));
    federation.run("status").says(0, "--trust-disk");

    // The three have new notes by now, and are copies all the same.
    copy_folders(&mut federation, &["p0"]);
    federation.begin_again_with("--trust-disk").line_with("so 4 of 4 get --trust-disk");
    federation.wait_until_ready();
    has(&federation.peers[1].read(SLOT, &booked), json!({"value": "load L1"}));
}

/// Only on Linux is every address in 127/8 this machine's own.
#[cfg(target_os = "linux")]
#[test]
fn machines_that_share_a_seed_make_one_federation() {
    // While this is held on one address the port is given to no one else, and the peers use it on others.
    let held = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = held.local_addr().unwrap().port();
    let flags =
        format!("--peers 3 --brokers 6 --hosts 127.0.0.2,127.0.0.3,127.0.0.4 --base-port {port} --seed s");
    let mut machines = [0, 1, 2].map(|index| Federation::begin(&format!("{flags} --host-index {index}")));
    machines.iter_mut().for_each(Federation::wait_until_ready);
    for (index, machine) in machines.iter().enumerate() {
        assert_eq!(machine.peers.iter().map(|peer| &peer.name).collect::<Vec<_>>(), [&format!("p{index}")]);
    }
    machines[2].bench("all", "bookings --rate 20 --seconds 2 --brokers 6");
    machines[2].check(&["all"]);

    // A connection that a peer closes keeps other federations off its ports while it is down. Links between peers
    // usually do that, but here they are on other addresses.
    let _callers = machines
        .each_ref()
        .map(|machine| TcpStream::connect(machine.peers[0].http.trim_start_matches("http://")).unwrap());

    // No machine can see that the folders on the others are copies too.
    for (machine, name) in machines.iter_mut().zip(["p0", "p1"]) {
        copy_folders(machine, &[name]);
    }
    machines[..2].iter_mut().for_each(|machine| _ = machine.begin_again());
    expect_to_abstain(&machines[2].peers[0], &["p0", "p1"]);
}

#[test]
fn a_recovery_drops_a_peer_whose_number_was_dropped_before() {
    let mut federation = Federation::start("--shards 2");
    for _ in 0..2 {
        federation.run("dev add").says(0, "p4 of b0 is serving");
        federation.stop(Signal::TERM);
        federation.run("dev recover --drop-peer p4").says(0, "resumes it");
        federation.resume();
    }
}

#[test]
fn it_resumes_a_folder_that_was_renamed() {
    let mut federation = Federation::start("--shards 2");
    let booked = federation.peers[0].book(SLOT, "load L1");
    federation.stop(Signal::TERM);
    let elsewhere = tempfile::tempdir().unwrap();
    fs::rename(federation.dir.path(), elsewhere.path()).unwrap();
    federation.dir = elsewhere;
    federation.resume();
    has(&federation.peers[1].read(SLOT, &booked), json!({"value": "load L1"}));
}

#[test]
fn it_resumes_after_a_recovery_whose_survivors_were_wiped_or_copied() {
    let mut federation = Federation::start("--shards 2");
    let booked = federation.peers[0].book(SLOT, "load L1");
    federation.peers.iter().for_each(|peer| _ = peer.read(SLOT, &booked));
    copy_folders(&mut federation, &["p1"]);
    fs::remove_dir_all(&federation.peers[2].data).unwrap();
    federation.run("dev recover --drop-peer p3 --accept-loss unseen,notarized,blocks").says(0, "resumes it");
    federation.resume();
    has(&federation.peers[2].read(SLOT, &booked), json!({"value": "load L1"}));
}

#[test]
fn a_backup_that_is_recovered_again_becomes_another_federation() {
    let mut federation = Federation::start("--shards 2");
    federation.stop(Signal::TERM);
    let copies = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [first, second] = copies.each_ref().map(|copy| {
        run(Command::new("cp").arg("-aT").args([&federation.path(""), copy.path()])).says(0, "");
        let recover = "dev recover --accept-loss unseen,notarized,blocks --dir";
        let recovered = run(federation.command(recover).arg(copy.path()));
        recovered.says(0, "are now in federation");
        recovered.out.lines().last().unwrap().to_owned()
    });
    assert_ne!(first, second, "its peers would vote twice");
}

#[test]
fn a_recovery_retires_no_peer_if_one_is_of_another_federation() {
    let mut federation = Federation::start("--shards 2");
    federation.stop(Signal::TERM);
    let shell = |script| run(Command::new("sh").args(["-c", script]).current_dir(federation.path("")));
    shell("cp -a p3 backup").says(0, "");
    federation.run("dev recover").says(0, "resumes it");
    shell("mv p3 aside && mv backup p3").says(0, "");
    federation.run("dev recover").says(1, "federation");
    shell("rm -r p3 && mv aside p3").says(0, "");
    federation.resume();
}

/// Founds a federation twice on two machines, with the same flags and empty folders.
#[cfg(target_os = "linux")]
fn found_twice(peers_and_hosts: &str) {
    let held = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = held.local_addr().unwrap().port();
    let flags = format!("{peers_and_hosts} --shards 2 --base-port {port} --seed s");
    let [first, second] = ["load L1", "load L2"].map(|load| {
        let mut machines = [1, 0].map(|index| Federation::begin(&format!("{flags} --host-index {index}")));
        machines.iter_mut().for_each(Federation::wait_until_ready);
        has(&machines[1].peers[0].book(SLOT, load), json!({"result": "booked"}));
        let [one, other] = machines.map(|machine| fs::read(machine.path("genesis")).unwrap());
        assert!(one == other, "the machines are of different federations");
        one
    });
    assert!(first != second, "the log has begun again");
}

/// The other machine only offers load.
#[cfg(target_os = "linux")]
#[test]
fn a_machine_that_lost_its_folder_does_not_begin_the_log_of_its_seed_again() {
    found_twice("--peers 1 --hosts 127.0.0.2");
}

#[cfg(target_os = "linux")]
#[test]
fn machines_that_all_lost_their_folders_do_not_begin_the_log_of_their_seed_again() {
    found_twice("--peers 2 --hosts 127.0.0.2,127.0.0.3");
}

#[test]
fn it_resumes_after_churn_has_retired_a_founder_whose_folder_is_a_link() {
    let (dir, disk) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let folder = disk.path().join("p0");
    fs::create_dir(&folder).unwrap();
    std::os::unix::fs::symlink(&folder, dir.path().join("p0")).unwrap();
    let mut federation = Federation::begin_in(dir, "--peers 4 --epoch-blocks 8 --shards 2 --churn 40000");
    federation.wait_until_ready();
    eventually("the founder is retired", || (!folder.join("settings.toml").exists()).then_some(()));
    federation.stop(Signal::TERM);
    federation.resume();
    assert!(!federation.path("p0").is_symlink() && federation.peers.iter().all(|peer| peer.name != "p0"));
}

/// Three rehearsals send a nonce and a read each. A gateway that has only started sends one nonce, for its lease.
#[test]
fn a_restarted_gateway_is_healthy_only_once_it_has_rehearsed_a_bookings_reads() {
    let federation = Federation::start("--peers 5 --voters 4 --shards 2");
    let peer = &federation.peers[4];
    has(&peer.book(SLOT, "load L1"), json!({"result": "booked"}));
    // By then its disk has a block, which tells it that it has run before.
    let height = peer.height();
    eventually("the log moves on", || (peer.height() > height + 3).then_some(()));
    peer.kill();
    let _running = peer.restart();
    eventually("it is healthy", || {
        (peer.is_up() && peer.ask("GET /v1/health", &[], "").0 == 200).then_some(())
    });
    assert!(peer.metric("client_sent_messages_total") >= 6.0);
    peer.wait_until_serving();
}
