//! What someone who has no enrolled key can do to a peer through its port.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{fs, thread};

use bytes::Bytes;
use links::Channel;
use proofs::Height;
use proofs::codec::List;
use proofs::pass::Pass;
use protocol::wire::{Answer, AskId, Message, Query, keeper};
use rustix::process::Signal;

use super::super::{Caller, Finish, Siege, allow_many_files, anyone};
use super::{FILES, bushy_patch, bushy_registry_proof, files, limit_files, limit_files_to};
use crate::harness::{Federation, SLOT, eventually};

#[test]
fn callers_who_never_finish_at_a_relay_do_not_take_its_peers_files() {
    let mut federation = Federation::start("--peers 1");
    federation.stop(Signal::TERM);
    let settings = federation.path("p0/settings.toml");
    fs::write(&settings, fs::read_to_string(&settings).unwrap().replace("relay = false", "relay = true"))
        .unwrap();
    federation.resume();
    let ann = &federation.peers[0];
    limit_files(ann);

    // It does not even name the federation.
    let upgrade = "GET /relay HTTP/1.1\r\nhost: x\r\nconnection: upgrade\r\nupgrade: websocket\r\n\
    sec-websocket-key: AAAAAAAAAAAAAAAAAAAAAA==\r\nsec-websocket-version: 13\r\n\
    sec-websocket-protocol: iroh-relay-v1\r\n\r\n";
    let (port, mut sockets) = (ann.setting("listen"), Vec::new());
    for _ in 0..FILES + 100 {
        let Ok(mut socket) = TcpStream::connect(&port) else { continue };
        socket.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
        _ = socket.write_all(upgrade.as_bytes());
        _ = socket.read(&mut [0; 1024]);
        sockets.push(socket);
    }
    // A handshake is given ten seconds.
    thread::sleep(Duration::from_secs(25));
    let (files, errors) = files(ann);
    assert!(files < 2048 && errors.is_empty(), "the peer has {files} files open, and says {errors:?}");
}

#[test]
fn strangers_links_do_not_take_a_peers_files() {
    let siege = Siege::start("");
    let (ann, files_max) = (&siege.federation.peers[0], 512);
    limit_files_to(ann, files_max);
    let link = |_| {
        let stranger = siege.stranger();
        stranger.tip(0);
        stranger
    };
    let _strangers = Vec::from_iter((0..files_max + 100).map(link));
    assert_eq!(ann.book(SLOT, "load L1")["result"], "booked");
    let (files, errors) = files(ann);
    assert!(files < 384 && errors.is_empty(), "the peer has {files} files open, and says {errors:?}");
}

#[test]
fn a_peer_that_is_out_of_files_does_not_blame_its_disk() {
    let federation = Federation::start("--peers 1");
    limit_files_to(&federation.peers[0], 3);
    let error = eventually("it stops", || files(&federation.peers[0]).1.pop());
    assert!(error.contains("may open no more files"), "{error}");
    federation.peers[0].kill();
}

#[test]
fn strangers_messages_stay_within_their_budget_once_they_are_decoded() {
    stays_within_the_strangers_budget(bushy_registry_proof(13, 1));
}

#[test]
fn strangers_messages_that_need_no_question_stay_within_their_budget_too() {
    stays_within_the_strangers_budget(bushy_patch(13, 1));
}

fn stays_within_the_strangers_budget(message: Bytes) {
    let siege = Siege::start("");
    let ann = &siege.federation.peers[0];
    let (before, strangers) = (ann.peak_megabytes(), Vec::from_iter((0..200).map(|_| siege.stranger())));
    for Caller { links, peers, .. } in &strangers {
        (0..8).for_each(|_| links.send(&peers[0], Channel::Urgent, message.clone()));
    }
    for slot in 0..5 {
        let began = Instant::now();
        let answer = ann.book(&format!("dock/D/day/{slot}"), "load L1");
        println!("{} in {:.1?}", answer["result"], began.elapsed());
    }
    thread::sleep(Duration::from_secs(5));
    let after = ann.peak_megabytes();
    assert!(
        after < before + 600,
        "messages of {} bytes took it from {before} MB to {after} MB",
        message.len()
    );
}

#[test]
fn strangers_do_not_keep_an_enrolled_reader_from_a_keeper_outside_the_pool() {
    let refusals = read_amid_strangers(false);
    assert!(refusals <= 3, "a reader was first refused {refusals} times");
}

#[test]
fn strangers_who_keep_making_links_and_passes_do_not_keep_a_new_reader_from_a_keeper() {
    let refusals = read_amid_strangers(true);
    assert!(refusals <= 3, "a reader was first refused {refusals} times");
}

/// The most times that any of five readers is refused before it is answered.
fn read_amid_strangers(are_fresh: bool) -> usize {
    let siege = Siege::start("--shards 2");
    allow_many_files();
    let _kiosk = siege.federation.join("kiosk", "--kiosk");
    let kiosk = siege.contact("kiosk");
    let caller = || siege.stranger_at(&kiosk);
    let with_pass = |signer: &proofs::SecretKey| {
        let reader = caller();
        reader.send(0, &Message::Pass(Pass::sign(siege.genesis.id(), signer, reader.links.key())));
        reader
    };
    let keys = List::first_of([SLOT.parse().unwrap()]);
    let read = keeper::Query::Read { keys, at: keeper::At::AtLeast(Height(0)), known: Default::default() };
    let ask = Message::Ask { id: AskId(0), known: Height(0), query: Query::Keeper(read) };
    let (is_over, strangers) = (AtomicBool::new(false), Vec::from_iter((0..1000).map(|_| caller())));
    let refusals = thread::scope(|scope| {
        let _finish = Finish(&is_over);
        scope.spawn(|| {
            let mut fresh = Vec::new();
            for some in strangers.chunks(10).cycle().take_while(|_| !is_over.load(Ordering::Relaxed)) {
                if are_fresh {
                    fresh.extend(some.iter().map(|_| with_pass(&anyone())).inspect(|new| new.send(0, &ask)));
                    fresh.drain(..fresh.len().saturating_sub(strangers.len()));
                } else {
                    some.iter().for_each(|stranger| stranger.send(0, &ask));
                }
                thread::sleep(Duration::from_millis(5));
            }
        });
        thread::sleep(Duration::from_secs(5));
        let refusals = |broker| {
            let _inside = siege.runtime.enter();
            let proof =
                crate::readers::enrolment(&siege.genesis, &siege.contact("p0"), &siege.writer(broker));
            let reader = with_pass(&siege.writer(broker));
            reader.send(0, &proof);
            let is_refused = |_: &usize| {
                thread::sleep(Duration::from_millis(100));
                reader.send(0, &ask);
                reader.receive(|answer| {
                    Some(matches!(answer, Message::Answer { answer: Answer::Cannot(_), .. }))
                })
            };
            (0..100).take_while(is_refused).count()
        };
        Vec::from_iter((0..5).map(refusals))
    });
    refusals.into_iter().max().unwrap()
}

#[test]
fn a_token_that_only_sees_metrics_cannot_take_the_peers_files_nor_keep_them_once_revoked() {
    let federation = Federation::start("--peers 1");
    let (ann, thief) = (&federation.peers[0], federation.token("stolen", "metrics"));
    limit_files(ann);
    let request =
        format!("GET /v1/me HTTP/1.1\r\nhost: localhost\r\nauthorization: Bearer {}\r\n\r\n", thief.token);
    let call = |_| {
        let mut socket = TcpStream::connect(&ann.http["http://".len()..]).ok()?;
        socket.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
        _ = socket.write_all(request.as_bytes()).and_then(|()| socket.read(&mut [0; 1024]));
        Some(socket)
    };
    let _most = Vec::from_iter((0..FILES - 1000).filter_map(call));
    federation.run("token revoke stolen").says(0, "revoked");
    thread::sleep(Duration::from_secs(2));
    let kept = files(ann).0;
    // These are only strangers now.
    let _rest = Vec::from_iter((0..1024).filter_map(call));
    thread::sleep(Duration::from_secs(20));
    let errors = files(ann).1;
    assert!(
        kept < 2048 && errors.is_empty(),
        "after the revocation it had {kept} files open. It says {errors:?}"
    );
}
