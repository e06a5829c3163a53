//! Another user of the machine, who has no token, attacks a gateway while its broker books through it.

use std::collections::VecDeque;
use std::io::{BufRead, BufReader, ErrorKind, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Instant;

use rustix::process::{Pid, Resource, Rlimit, prlimit};
use serde_json::json;

use super::{Finish, Siege, allow_many_files};
use crate::harness::{DAY, Federation, PATIENCE, Peer, eventually, harborline, has, run};

/// The most files that many systems let a process have.
const FILES: u64 = 4096;
const DOCUMENT: &str = "GET /openapi.json HTTP/1.1\r\nhost: localhost\r\n\r\n";

fn call(peer: &Peer, words: &str) -> TcpStream {
    let mut socket = TcpStream::connect(&peer.http["http://".len()..]).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    _ = socket.write_all(words.as_bytes());
    socket
}

/// Books ten slots, each on a new connection. The rogue's peer is dead, so the log cannot do without this one.
fn book(peer: &Peer, mut between: impl FnMut()) {
    for slot in 0..10 {
        between();
        let began = Instant::now();
        has(&peer.book(&format!("{DAY}{slot}"), "load L1"), json!({"result": "booked"}));
        println!("booked in {:?}", began.elapsed());
    }
    has(&peer.get("/v1/status"), json!({"trouble": null, "serving": true}));
}

#[test]
fn callers_who_never_finish_take_neither_the_peers_files_nor_its_brokers_connections() {
    let siege = Siege::start("");
    let ann = &siege.federation.peers[0];
    allow_many_files();
    let few = Rlimit { current: Some(FILES), maximum: Some(FILES) };
    prlimit(Pid::from_raw(ann.pid as i32), Resource::Nofile, few).unwrap();
    let watch = ann.send(&format!("GET /v1/watch/{DAY}"), &[], "").into_body().into_reader();

    let half_a_body = "POST /v1/bookings HTTP/1.1\r\nhost: localhost\r\ncontent-length: 99999999999\r\n\r\n{";
    let mut ways = ["", "GET /v1/status HTTP/1.1\r\nhost: loc", half_a_body, DOCUMENT].into_iter().cycle();
    let mut sockets = VecDeque::new();
    book(ann, || {
        sockets.extend(ways.by_ref().take(1000).map(|words| call(ann, words)));
        sockets.drain(..sockets.len().saturating_sub(2 * FILES as usize));
    });
    // It is older than any of those.
    assert!(
        BufReader::new(watch).lines().map_while(Result::ok).any(|line| line.contains(&format!("{DAY}9")))
    );
}

#[test]
fn a_flood_of_requests_is_answered_slowly_and_leaves_the_peer_its_time() {
    let siege = Siege::start("");
    let ann = &siege.federation.peers[0];
    let (sockets, is_over) = (Vec::from_iter((0..256).map(|_| call(ann, ""))), AtomicBool::new(false));
    let (many, began) = (DOCUMENT.repeat(100), Instant::now());
    let answered: usize = thread::scope(|scope| {
        let ask = |mut socket: &TcpStream| {
            let (mut answered, mut lines) = (0, BufReader::new(socket).split(b'\n').map_while(Result::ok));
            while !is_over.load(Ordering::Relaxed) && socket.write_all(many.as_bytes()).is_ok() {
                let heads = lines.by_ref().take_while(|_| !is_over.load(Ordering::Relaxed));
                answered += heads.filter(|line| line == b"\r").take(100).count();
            }
            answered
        };
        let finish = Finish(&is_over);
        let askers = Vec::from_iter(sockets.iter().map(|socket| scope.spawn(move || ask(socket))));
        book(ann, || {});
        drop(finish);
        sockets.iter().for_each(|socket| _ = socket.shutdown(Shutdown::Both));
        askers.into_iter().map(|asker| asker.join().unwrap()).sum()
    });
    println!("{answered} answers in {:?}", began.elapsed());
    // A busy machine can only make them fewer.
    assert!((1..=1 + began.elapsed().as_millis() as usize / 5).contains(&answered));
}

#[test]
fn a_long_head_is_not_waited_for() {
    let federation = Federation::start("--peers 1");
    let endless = format!("GET /openapi.json HTTP/1.1\r\ncookie: {}", "x".repeat(200_000));
    // It hangs up with some of that unread, which may lose its answer.
    match call(&federation.peers[0], &endless).read_to_end(&mut Vec::new()) {
        Ok(_) => {}
        Err(why) => assert_eq!(why.kind(), ErrorKind::ConnectionReset),
    }
}

#[test]
fn a_request_whose_head_cannot_be_read_is_told_in_json_what_to_change() {
    let federation = Federation::start("--peers 1");
    let ask = |path: &str, fields: &str| format!("GET {path} HTTP/1.1\r\nhost: localhost\r\n{fields}\r\n");
    let long_key = |bytes| ask(&format!("/v1/keys/dock/{}", "x".repeat(bytes)), "");
    for (request, advice) in [
        (long_key(100_000), "64 KiB"),
        (long_key(1_000_000), "64 KiB"),
        (ask("/v1/status", &"a: b\r\n".repeat(200)), "100 headers"),
        (ask("/v1/keys/dock/a b", ""), "Percent-encode"),
        (ask("/v1/status", "content-length: some\r\n"), "check the headers"),
        (DOCUMENT.to_owned() + "\0\r\n\r\n", "HTTP/1.1"),
        (ask("/v1/status", "connection: keep-alive\r\n").replace("1.1", "1.0") + "\0\r\n\r\n", "HTTP/1.1"),
    ] {
        let mut answers = String::new();
        call(&federation.peers[0], &request).read_to_string(&mut answers).unwrap();
        let (heads, body) = answers.rsplit_once("\r\n\r\n").unwrap();
        let body: serde_json::Value = serde_json::from_str(body).expect("the refusal is JSON");
        assert!(heads.rsplit_once("HTTP/1.1 ").unwrap().1.starts_with('4'), "{heads}");
        assert!(body["error"].as_str().unwrap().contains(advice), "{body}");
        // It may have been the second try under a request key.
        assert_eq!(body["result"], "unknown", "{body}");
    }
}

#[test]
fn a_token_that_holds_back_long_bodies_is_refused_more_and_keeps_no_other_token_out() {
    let federation = Federation::start("--peers 1");
    let (ann, thief) = (&federation.peers[0], federation.token("stolen", "book"));
    let head = format!(
        "POST /v1/bookings HTTP/1.1\r\nhost: localhost\r\nauthorization: Bearer {}\r\n\
        content-length: 6000000\r\n\r\n",
        thief.token
    );
    let all_but_a_byte = head + &" ".repeat(5_999_999);
    let (mut held, mut status) = (Vec::from_iter((0..64).map(|_| call(ann, &all_but_a_byte))), [0; 12]);
    held[63].write_all(b" ").and_then(|()| held[63].read_exact(&mut status)).unwrap();
    assert_eq!(str::from_utf8(&status), Ok("HTTP/1.1 503"));
    book(ann, || {});
}

#[test]
fn a_token_that_holds_its_share_of_memory_is_refused_long_reads_and_no_other_token_is() {
    let federation = Federation::start("--peers 1");
    let (ann, thief) = (&federation.peers[0], federation.token("stolen", "book"));
    let (path, value) = (format!("/v1/keys/{DAY}0"), "\u{1}".repeat(16_000));
    has(&ann.book(&format!("{DAY}0"), &value), json!({"result": "booked"}));
    let head = format!(
        "POST /v1/bookings HTTP/1.1\r\nhost: localhost\r\nauthorization: Bearer {}\r\n\
        content-length: 6000000\r\n\r\n",
        thief.token
    );
    let all_but_a_byte = head + &" ".repeat(5_999_999);
    let _held = Vec::from_iter((0..64).map(|_| call(ann, &all_but_a_byte)));
    let is_refused = || thief.ask(&format!("GET {path}"), &[], "").0 == 503;
    eventually("its long answer is refused", || is_refused().then_some(()));
    thief.get("/v1/status");
    assert!(ann.get(&path)["value"] == value, "another token's answer is not whole");
}

#[test]
fn a_program_can_open_all_of_its_tokens_connections_before_it_uses_any() {
    let federation = Federation::start("--peers 1");
    let (ann, program) = (&federation.peers[0], federation.token("program", "read"));
    allow_many_files();
    let few = Rlimit { current: Some(1024), maximum: Some(1024) };
    prlimit(Pid::from_raw(ann.pid as i32), Resource::Nofile, few).unwrap();
    let request =
        format!("GET /v1/me HTTP/1.1\r\nhost: localhost\r\nauthorization: Bearer {}\r\n\r\n", program.token);
    let mut sockets = Vec::from_iter((0..120).map(|_| call(ann, "")));
    // Once this is answered, the gateway has taken all of those.
    ann.get("/v1/me");
    let ask = |socket: &mut TcpStream| {
        let mut status = [0; 12];
        _ = socket.write_all(request.as_bytes()).and_then(|()| socket.read_exact(&mut status));
        usize::from(&status == b"HTTP/1.1 200")
    };
    assert_eq!(sockets.iter_mut().map(ask).sum::<usize>(), 120);
}

#[test]
fn a_tokens_watches_are_charged_for_the_rows_that_they_keep() {
    let federation = Federation::start("--peers 1");
    let (ann, thief) = (&federation.peers[0], federation.token("stolen", "read"));
    for part in 0..25 {
        let row = |number| (format!("{DAY}{part}-{number}"), json!("v".repeat(16_000)));
        ann.put(serde_json::Map::from_iter((0..40).map(row)).into());
    }
    // Each keeps 16 MB, and a token may have 256.
    let watch = |peer: &Peer| peer.send(&format!("GET /v1/watch/{DAY}"), &[], "");
    let watches = Vec::from_iter((0..24).map(|_| watch(&thief)).take_while(|watch| watch.status() == 200));
    assert!((14..20).contains(&watches.len()), "{}", watches.len());
    // There is no room for another 16 MB, so of ten that begin together, most are stopped long before they have their rows.
    let before = ann.metric("sent_bytes_total");
    let refused =
        || thief.refuses(503, &format!("GET /v1/watch/{DAY}"), json!(null), "long reads and watches");
    thread::scope(|scope| (0..10).for_each(|_| _ = scope.spawn(refused)));
    let fetched = ann.metric("sent_bytes_total") - before;
    assert!(fetched < 80e6, "{fetched}");
    assert_eq!(watch(ann).status(), 200);
    thief.get(&format!("/v1/keys/{DAY}0-0"));
    drop(watches);
    eventually("its share is free again", || (watch(&thief).status() == 200).then_some(()));
}

#[test]
fn stop_lets_an_open_call_finish_and_refuses_new_ones() {
    let federation = Federation::start("--peers 1");
    let ann = &federation.peers[0];
    let body = json!({"writes": {format!("{DAY}0"): "L1"}}).to_string();
    let head = format!(
        "POST /v1/transactions HTTP/1.1\r\nhost: localhost\r\nauthorization: Bearer {}\r\nexpect: 100-continue\r\n\
        content-length: {}\r\n\r\n",
        ann.token,
        body.len()
    );
    let (mut open, _stranger) = (call(ann, &head), call(ann, "GET /v1/sta"));
    let watch = ann.send(&format!("GET /v1/watch/{DAY}"), &[], "");
    // The handler has asked for the body.
    open.read_exact(&mut [0; "HTTP/1.1 100 Continue\r\n\r\n".len()]).unwrap();

    let mut stop = harborline("stop --force --dir");
    stop.arg(ann.data.parent().unwrap());
    let stop = thread::spawn(move || run(&mut stop));
    watch.into_body().read_to_string().expect("a stream ends in good order");
    ann.refuses(503, "GET /v1/me", json!(null), "this peer is stopping");
    open.write_all(body.as_bytes()).unwrap();
    let answer = std::io::read_to_string(open).unwrap();
    assert!(answer.starts_with("HTTP/1.1 200") && answer.contains(r#""outcome":"committed""#), "{answer}");
    stop.join().unwrap().says(0, "");
    assert!(!ann.is_up());
}
