//! What a caller is told when its gateway admits no more.

use std::thread;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Federation, SLOT, has, signal};

#[test]
fn a_refused_call_is_told_when_to_come_back_and_its_saved_request_is_not_disowned() {
    let federation = Federation::start("");
    let (gateway, body) = (&federation.peers[0], json!({"any_of": [[SLOT]], "value": "L1"}).to_string());
    let keyed = &[("idempotency-key", "L1 in")][..];
    has(&gateway.ask("POST /v1/bookings", keyed, &body).1, json!({"result": "booked"}));
    let signal_half = |with| federation.peers[2..].iter().for_each(|peer| signal(peer.pid, with));
    signal_half(Signal::STOP);
    let answers = thread::scope(|scope| {
        for slot in ["dock/a/1", "dock/a/2"] {
            scope.spawn(move || gateway.book(slot, "L2"));
        }
        thread::sleep(Duration::from_secs(15));
        let answers = [keyed, &[]].map(|headers| gateway.send("POST /v1/bookings", headers, &body));
        signal_half(Signal::CONT);
        answers
    });
    for (mut answer, result) in answers.into_iter().zip(["unknown", "failed"]) {
        let seconds: u64 = answer.headers()["retry-after"].to_str().unwrap().parse().unwrap();
        assert!((1..=21).contains(&seconds), "{seconds}");
        assert_eq!(answer.headers()["harborline-sent"], "nothing");
        let body: Value = serde_json::from_str(&answer.body_mut().read_to_string().unwrap()).unwrap();
        has(&body, json!({"result": result}));
    }
}

#[test]
fn a_large_write_that_is_too_old_fails_and_is_not_left_unknown() {
    let federation = Federation::start("--shards 1");
    let peer = &federation.peers[0];
    let read_height = peer.height();
    crate::quorum::reach(peer, read_height + 80);
    let writes = serde_json::Value::from_iter((0..1000).map(|nth| (format!("dock/plan/{nth}"), "x")));
    let answer = peer.transact(&read_height.into(), &["dock/plan/version"], writes);
    assert_eq!(answer["result"], "failed", "{answer}");
}
