//! What a liar sends cannot fill a client's memory while it waits for its header. These measure their whole process.
#![cfg(target_os = "linux")]

#[allow(dead_code)]
#[path = "federation/harness.rs"]
mod harness;

use std::time::Duration;

use futures::future::join_all;
use harborline_client::{Client, Config, Inbox};
use proofs::codec::{self, List};
use proofs::outcome::OutcomeProof;
use proofs::read::ReadProof;
use proofs::row::Row;
use proofs::{Height, Value};
use protocol::message::{Advance, Answer, Question};
use protocol::{Message, keeper};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::harness::{Federation, Wire, key, peer_key, put};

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

/// A client that knows only genesis, so that it must ask how any later header is tied to that.
fn newcomer(federation: &Federation) -> (Client, Inbox, Wire) {
    let wire = federation.client().1;
    let (client, inbox) =
        Client::over(Config::new(federation.genesis.clone()), wire.clone(), [1; 32]).unwrap();
    (client, inbox, wire)
}

#[tokio::test(start_paused = true)]
async fn receipts_that_wait_for_a_liars_header_do_not_fill_a_clients_memory() {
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
        inbox.heard_encoded(peer_key(0), &lie);
        sleep(LIE_TIME).await;
    }
    let taken = peak_megabytes().saturating_sub(before);
    assert!(taken < TAKEN_MEGABYTES_MAX, "they took {taken} MB");
}

#[tokio::test(start_paused = true)]
async fn answers_that_wait_for_a_liars_header_do_not_fill_a_clients_memory() {
    let federation = Federation::start().await;
    let broker = federation.broker(0).0;
    let height = put(&broker, "dock/a/0800", &"x".repeat(Value::BYTES_MAX)).await;
    let row = broker.client().get(&[key("dock/a/0800")], height).await.unwrap().rows[0].row().cloned();
    let rows =
        |rows: Vec<_>| codec::encode(&List::<Option<Row>, { ReadProof::KEYS_MAX }>::new(rows).unwrap());
    let (absent, padding) = (rows(vec![None]), rows(vec![row; LIE_BYTES / Value::BYTES_MAX]));

    // Peer 0 pads its answers and leaves their header untied. Nothing else is answered.
    let ((client, inbox, wire), (liar, mut answers)) = (newcomer(&federation), mpsc::unbounded_channel());
    wire.tamper(move |peer, mut message| {
        match &mut message {
            Message::Ask { question: Question::Keeper(_), .. } if peer == 0 => return vec![message],
            Message::Answer {
                advance: Some(advance),
                answer: Answer::Keeper(keeper::Answer::Read(_)),
                ..
            } => {
                advance.consistency = None;
                _ = liar.send(message);
            }
            _ => {}
        }
        Vec::new()
    });
    let (before, keys) = (peak_megabytes(), [key("dock/a/0900")]);
    let reads = join_all((0..LIES).map(|_| client.get(&keys, Height(1))));
    let lie = async {
        for _ in 0..LIES {
            let answer = codec::encode(&answers.recv().await.unwrap());
            inbox.heard_encoded(peer_key(0), &[answer.strip_suffix(&absent[..]).unwrap(), &padding].concat());
            sleep(LIE_TIME).await;
        }
    };
    tokio::select! {
        _ = reads => panic!("the reads ended before the lies"),
        () = lie => {}
    }
    let taken = peak_megabytes().saturating_sub(before);
    assert!(taken < TAKEN_MEGABYTES_MAX, "they took {taken} MB");

    // The room is free again, also for an answer that is large and true.
    wire.tamper(move |peer, message| match message {
        Message::Ask { .. } | Message::Submit { .. } => Vec::from_iter((peer == 0).then_some(message)),
        answer => {
            inbox.heard_encoded(peer_key(peer), &codec::encode(&answer));
            Vec::new()
        }
    });
    let keys = Vec::from_iter((0..8).map(|nth| key(&format!("dock/a/1{nth}"))));
    let value = Value::new(vec![1; Value::BYTES_MAX]).ok();
    let writes = Vec::from_iter(keys.iter().map(|key| (key.clone(), value.clone())));
    let height = broker.request().put(&writes).await.unwrap().position.unwrap().height;
    assert_eq!(client.get(&keys, height).await.unwrap().rows[7].value(), value.as_ref());
}
