//! What a liar sends cannot fill a client's memory while it waits for its header. Each that measures has a process of its own.
#![cfg(target_os = "linux")]

#[allow(dead_code)]
#[path = "federation/harness.rs"]
mod harness;

use std::process::Command;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use harborline_client::{Client, Config, Inbox};
use proofs::codec::{self, List};
use proofs::outcome::OutcomeProof;
use proofs::read::ReadProof;
use proofs::row::Row;
use proofs::{Epoch, Height, Value};
use protocol::Message;
use protocol::wire::{Advance, Answer, Query, keeper};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::harness::{Federation, PEERS, Wire, key, peer_key, put};

const LIES: usize = 160;
const LIE_BYTES: usize = 4 << 20;
/// A link takes some time over each, in which the client's tasks run.
const LIE_TIME: Duration = Duration::from_millis(10);
const TAKEN_MEGABYTES_MAX: usize = 250;

fn peak_megabytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<usize>().unwrap() >> 10
}

/// Runs the test `name` in a process of its own, unless this is that one. Otherwise one test's peak would hide another's.
fn has_run_alone(name: &str) -> bool {
    if std::env::var_os("HARBORLINE_ALONE").is_some() {
        return false;
    }
    let mut alone = Command::new(std::env::current_exe().unwrap());
    let ran = alone.args([name, "--nocapture"]).env("HARBORLINE_ALONE", "1").output().unwrap();
    let (said, errors) = (String::from_utf8_lossy(&ran.stdout), String::from_utf8_lossy(&ran.stderr));
    assert!(
        said.contains("ok. 1 passed") && !errors.contains("panicked"),
        "alone, it did not pass: {errors}"
    );
    true
}

/// A client that knows only genesis, so that it must ask how any later header is tied to that.
fn newcomer(federation: &Federation) -> (Client, Inbox, Wire) {
    let wire = federation.client().1;
    let (client, inbox) =
        Client::over(Config::new(federation.genesis.clone()), wire.clone(), [1; 32]).unwrap();
    (client, inbox, wire)
}

#[tokio::test(start_paused = true)]
async fn receipts_that_wait_for_a_liars_header_do_not_fill_a_clients_memory() {
    if has_run_alone("receipts_that_wait") {
        return;
    }
    let federation = Federation::start().await;
    let header = federation.client().0.latest().await.unwrap().sealed().clone();
    let (client, inbox, wire) = newcomer(&federation);
    wire.tamper(|_, _| Vec::new());
    timeout(Duration::from_secs(1), client.latest()).await.unwrap_err();

    let tree = codec::decode(&codec::encode(&vec![1u8; LIE_BYTES])).unwrap();
    let lie = codec::encode(&Message::Receipts {
        advance: Box::new(Advance { header, consistency: None }),
        outcomes: OutcomeProof { found: List::default(), tree },
    });
    let before = peak_megabytes();
    for _ in 0..LIES {
        inbox.received_encoded(peer_key(0), &lie);
        sleep(LIE_TIME).await;
    }
    let taken = peak_megabytes().saturating_sub(before);
    assert!(taken < TAKEN_MEGABYTES_MAX, "they took {taken} MB");
}

/// The megabytes that a new client takes while its first `liars` peers pad answers, each `gap` after the last.
async fn taken_by_answers(
    federation: &Federation,
    liars: u32,
    gap: Duration,
) -> (usize, Client, Inbox, Wire) {
    let broker = federation.broker(0).0;
    let height = put(&broker, "dock/a/0800", &"x".repeat(Value::BYTES_MAX)).await;
    let row = broker.client().get(&[key("dock/a/0800")], height).await.unwrap().rows[0].row().cloned();
    let rows =
        |rows: Vec<_>| codec::encode(&List::<Option<Row>, { ReadProof::KEYS_MAX }>::new(rows).unwrap());
    let (absent, padding) = (rows(vec![None]), rows(vec![row; LIE_BYTES / Value::BYTES_MAX]));

    // The liars leave their header untied. Nothing else is answered.
    let ((client, inbox, wire), (liar, mut answers)) = (newcomer(federation), mpsc::unbounded_channel());
    wire.tamper(move |peer, mut message| {
        match &mut message {
            Message::Ask { query: Query::Keeper(_), .. } if peer < liars => return vec![message],
            Message::Answer {
                advance: Some(advance),
                answer: Answer::Keeper(keeper::Answer::Read(_)),
                ..
            } => {
                advance.consistency = None;
                _ = liar.send((peer, message));
            }
            _ => {}
        }
        Vec::new()
    });
    let (before, keys) = (peak_megabytes(), [key("dock/a/0900")]);
    let reads = join_all((0..LIES).map(|_| client.get(&keys, Height(1))));
    let lie = async {
        for _ in 0..LIES {
            let (peer, answer) = answers.recv().await.unwrap();
            let answer = [codec::encode(&answer).strip_suffix(&absent[..]).unwrap(), &padding].concat();
            inbox.received_encoded(peer_key(peer), &answer);
            if !gap.is_zero() {
                sleep(gap).await;
            }
        }
    };
    tokio::select! {
        _ = reads => panic!("the reads ended before the lies"),
        () = lie => {}
    }
    (peak_megabytes().saturating_sub(before), client, inbox, wire)
}

#[tokio::test(start_paused = true)]
async fn answers_that_wait_for_a_liars_header_do_not_fill_a_clients_memory() {
    if has_run_alone("answers_that_wait") {
        return;
    }
    let federation = Federation::start().await;
    let (taken, client, inbox, wire) = taken_by_answers(&federation, 1, LIE_TIME).await;
    assert!(taken < TAKEN_MEGABYTES_MAX, "they took {taken} MB");

    // The room is free again, also for an answer that is large and true.
    wire.tamper(move |peer, message| match message {
        Message::Ask { .. } | Message::Submit { .. } => Vec::from_iter((peer == 0).then_some(message)),
        answer => {
            inbox.received_encoded(peer_key(peer), &codec::encode(&answer));
            Vec::new()
        }
    });
    let keys = Vec::from_iter((0..8).map(|nth| key(&format!("dock/a/1{nth}"))));
    let value = Value::new(vec![1; Value::BYTES_MAX]).ok();
    let writes = Vec::from_iter(keys.iter().map(|key| (key.clone(), value.clone())));
    let height = federation.broker(0).0.request().put(&writes).await.unwrap().position.unwrap().height;
    assert_eq!(client.get(&keys, height).await.unwrap().rows[7].value(), value.as_ref());
}

#[tokio::test(start_paused = true)]
async fn answers_that_a_liar_sends_before_their_callers_can_run_do_not_fill_a_clients_memory() {
    if has_run_alone("answers_that_a_liar_sends") {
        return;
    }
    let (taken, ..) = taken_by_answers(&Federation::start().await, 1, Duration::ZERO).await;
    assert!(taken < TAKEN_MEGABYTES_MAX, "they took {taken} MB");
}

#[tokio::test(start_paused = true)]
async fn many_liars_answers_take_no_more_of_a_clients_memory_than_ones() {
    if has_run_alone("many_liars_answers") {
        return;
    }
    let one = taken_by_answers(&Federation::start().await, 1, LIE_TIME).await.0;
    let more = taken_by_answers(&Federation::start().await, PEERS, LIE_TIME).await.0;
    assert!(more < 32, "each liar had room of its own: one took {one} MB, and the others {more} MB more");
}

#[tokio::test(start_paused = true)]
async fn answers_about_later_epochs_do_not_fill_a_clients_memory_while_a_liar_holds_back_a_roster() {
    if has_run_alone("answers_about_later_epochs") {
        return;
    }
    const BLOCKS: u64 = 16;
    let federation = Federation::with_epochs_of(BLOCKS).await;
    federation.reach(Height(12 * BLOCKS)).await;
    let (settings, (liar, mut asked)) = (federation.genesis.founding().settings, mpsc::unbounded_channel());
    let (client, inbox, wire) = newcomer(&federation);
    let link = inbox.clone();
    // Peer 0 shows no checkpoint, gives the first epoch's true end, and holds back the second's roster.
    wire.tamper(move |peer, mut message| {
        match &mut message {
            _ if peer != 0 => return Vec::new(),
            Message::Ask { query: Query::Roster(Epoch(2)), .. } => return Vec::new(),
            Message::Ask { query: Query::Header(height), .. } if settings.epoch_of(*height) == Epoch(1) => {}
            Message::Ask { id, query: Query::Header(_) | Query::Roster(_), .. } => {
                _ = liar.send(*id);
                return Vec::new();
            }
            Message::Answer { answer: Answer::Checkpoint { route, members }, .. } => {
                (*route, *members) = Default::default()
            }
            _ => {}
        }
        if matches!(message, Message::Ask { .. }) {
            return vec![message];
        }
        link.heard(peer_key(0), message);
        Vec::new()
    });
    let before = peak_megabytes();
    let lie = async {
        for _ in 0..19 {
            let (id, answer) = (asked.recv().await.unwrap(), Answer::Genesis(vec![1; 8 * LIE_BYTES]));
            inbox.received_encoded(
                peer_key(0),
                &codec::encode(&Message::Answer { id, advance: None, answer }),
            );
            sleep(LIE_TIME).await;
        }
    };
    tokio::select! {
        _ = client.latest() => panic!("the call ended before the lies"),
        () = lie => {}
    }
    let taken = peak_megabytes().saturating_sub(before);
    assert!(taken < TAKEN_MEGABYTES_MAX, "they took {taken} MB");
}

#[tokio::test(start_paused = true)]
async fn true_answers_are_all_had_though_they_come_in_bursts_and_other_callers_have_paused() {
    /// Of a megabyte each, so that one peer's share of them is more than all its room.
    const READS: usize = 160;
    let federation = Federation::start().await;
    let (broker, value) = (federation.broker(0).0, Value::new(vec![1; Value::BYTES_MAX]).ok());
    let (keys, mut height) = (Vec::from_iter((0..64).map(|nth| key(&format!("dock/a/{nth}")))), Height(0));
    for some in keys.chunks(8) {
        let writes = Vec::from_iter(some.iter().map(|key| (key.clone(), value.clone())));
        height = broker.request().put(&writes).await.unwrap().position.unwrap().height;
    }
    let ((client, inbox, wire), (link, mut answers)) = (newcomer(&federation), mpsc::unbounded_channel());
    wire.tamper(move |peer, message| match message {
        Message::Ask { .. } | Message::Submit { .. } => Vec::from_iter((peer == 0).then_some(message)),
        answer => {
            _ = link.send(codec::encode(&answer));
            Vec::new()
        }
    });
    tokio::spawn(async move {
        loop {
            sleep(Duration::from_millis(100)).await;
            while let Ok(answer) = answers.try_recv() {
                inbox.received_encoded(peer_key(0), &answer);
            }
        }
    });
    let reads = |count| try_join_all((0..count).map(|_| client.get(&keys, height)));
    let mut paused = Box::pin(reads(READS));
    timeout(Duration::from_millis(50), &mut paused).await.map(drop).unwrap_err();
    for all in [reads(1).await.unwrap(), paused.await.unwrap()] {
        assert!(all.iter().all(|read| read.rows[63].value() == value.as_ref()));
    }
}
