//! Proofs of freshness cost the log no transaction, and no member or flood can do more than delay one.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use fixtures::is_nonce;
use futures::future::join_all;
use harborline_client::{Booked, Client, Error};
use parking_lot::Mutex;
use proofs::{CertifiedHeader, Hash, Height, Nonces};
use protocol::Message;
use protocol::wire::{Answer, AskId, Question, keeper};
use tokio::time::{Instant, sleep};

use crate::harness::{Federation, PEERS, Wire, booking, get, put, won};

const SLOT: &str = "dock/d/0800";
/// By then a new federation has sent its heartbeats, and is idle.
const SETTLED: Duration = Duration::from_secs(10);

async fn idle_federation() -> Federation {
    let federation = Federation::start().await;
    sleep(SETTLED).await;
    federation
}

/// The blocks that are certified while `work` runs.
async fn blocks_during(federation: &Federation, work: impl Future) -> Vec<CertifiedHeader> {
    let observer = federation.client().0;
    let before = observer.latest().await.unwrap().height;
    work.await;
    let heights = before.next().through(observer.latest().await.unwrap().height);
    join_all(heights.map(async |height| observer.header(height).await.unwrap())).await
}

async fn time_proof(client: &Client) -> Duration {
    let began = Instant::now();
    client.fresh_height().await.unwrap();
    began.elapsed()
}

/// The peer that each of the client's nonces goes to.
fn watch_nonces(wire: &Wire) -> mpsc::Receiver<u32> {
    let (sent, peers) = mpsc::channel();
    wire.tamper(move |peer, message| {
        _ = is_nonce(&message).then(|| sent.send(peer));
        vec![message]
    });
    peers
}

#[tokio::test(start_paused = true)]
async fn a_fresh_read_wakes_an_idle_log_and_puts_no_transaction_in_it() {
    let federation = idle_federation().await;
    let client = federation.client().0;
    let reads = async {
        for nth in 0..10 {
            sleep(Duration::from_millis(4000 + 97 * nth)).await;
            assert!(time_proof(&client).await < Duration::from_millis(200));
        }
    };
    let blocks = blocks_during(&federation, reads).await;
    assert!(blocks.iter().all(|header| header.transactions == 0));
}

#[tokio::test(start_paused = true)]
async fn reads_are_fresh_on_version_1_too() {
    let federation = Federation::for_freight_on_version_1().await;
    let (client, wire) = federation.client();
    let nonces = watch_nonces(&wire);
    assert_eq!(get(&client, SLOT).await, None);
    let written = put(&federation.broker(0).0, SLOT, "L1").await;
    assert_eq!(get(&client, SLOT).await.as_deref(), Some("L1"));
    assert!(client.tip().height > written && nonces.try_iter().count() == 0);
}

#[tokio::test(start_paused = true)]
async fn a_lease_is_held_for_hours_and_wakes_no_idle_log() {
    let federation = idle_federation().await;
    let (client, wire) = federation.client();
    let nonces = watch_nonces(&wire);
    client.always_keep_lease();
    *federation.skipped.lock() = Duration::from_secs(7200);
    let blocks = blocks_during(&federation, sleep(Duration::from_secs(130))).await;
    assert!(client.keep_lease());
    assert_eq!(nonces.try_iter().count(), 3);
    assert!(blocks.iter().all(|header| header.quiet > 0));
}

#[tokio::test(start_paused = true)]
async fn a_proof_that_is_replayed_or_forged_is_refused() {
    for is_forged in [false, true] {
        let federation = idle_federation().await;
        let ((client, wire), first) = (federation.client(), Arc::new(Mutex::new(None)));
        wire.tamper(move |_, message| match (&message, &mut *first.lock()) {
            (Message::Answer { advance: Some(advance), answer: Answer::Fresh(path), .. }, first @ None) => {
                *first = Some((advance.clone(), path.clone()));
                vec![message]
            }
            (&Message::Ask { id, question: Question::Fresh { nonce, is_urgent }, .. }, Some(first)) => {
                let (mut advance, path) = first.clone();
                if is_forged {
                    advance.header.leaf.header.nonces =
                        Some(Nonces { root: path.root(nonce).unwrap(), is_urgent });
                }
                vec![Message::Answer { id, advance: Some(advance), answer: Answer::Fresh(path) }]
            }
            _ => vec![message],
        });
        client.fresh_height().await.unwrap();
        assert!(matches!(client.fresh_height().await, Err(Error::Stale { .. })));
    }
}

#[tokio::test(start_paused = true)]
async fn one_honest_member_is_found_and_kept_to() {
    let federation = idle_federation().await;
    for honest in 0..PEERS {
        let (client, wire) = federation.client();
        wire.tamper(move |peer, message| {
            Vec::from_iter((peer == honest || !is_nonce(&message)).then_some(message))
        });
        assert!(time_proof(&client).await < Duration::from_secs(4));
        assert!(time_proof(&client).await < Duration::from_millis(500));
    }
}

#[tokio::test(start_paused = true)]
async fn a_booking_whose_proof_is_late_takes_its_best_choice_unless_it_has_its_fallback_already() {
    let (federation, fallback) = (idle_federation().await, "dock/d/0900");
    let ((broker, wire), (rival, _)) = (federation.broker(0), federation.broker(1));
    wire.tamper(|_, message| Vec::from_iter((!is_nonce(&message)).then_some(message)));
    let book = async |load| broker.request().book(&booking(&[SLOT, fallback], load)).await.unwrap();
    broker.client().header(put(&rival, SLOT, "L0").await).await.unwrap();
    assert_eq!(book("L1").await.value, Booked::Choice(1));
    rival.request().release(&won(SLOT, "L0")).await.unwrap();
    let again = book("L1").await;
    assert_eq!((again.value, again.is_repeat), (Booked::Choice(1), true));
    assert_eq!(book("L2").await.value, Booked::Choice(0));
}

#[tokio::test(start_paused = true)]
async fn a_booking_with_an_old_read_and_no_proof_is_not_made_beside_its_own_fallback() {
    let (federation, fallback) = (idle_federation().await, "dock/d/0900");
    let ((behind, wire), (ahead, _)) = (federation.broker(0), federation.broker(0));
    let mut stuck = Some(behind.client().latest().await.unwrap().height);
    wire.tamper(move |_, mut message| {
        match &mut message {
            Message::Ask { question: Question::Keeper(keeper::Question::Read { at, .. }), .. } => {
                *at = stuck.map_or(*at, keeper::At::Exactly)
            }
            Message::Ask { question: question @ Question::Tip, .. } => {
                *question = stuck.map_or(Question::Tip, Question::Header)
            }
            Message::Submit { .. } => stuck = None,
            _ => {}
        }
        Vec::from_iter((stuck.is_none() || !is_nonce(&message)).then_some(message))
    });
    ahead.request().book(&booking(&[fallback], "L1")).await.unwrap();
    let again = behind.request().book(&booking(&[SLOT, fallback], "L1")).await.unwrap();
    assert_eq!((again.value, again.is_repeat), (Booked::Choice(1), true));
}

#[tokio::test(start_paused = true)]
async fn proofs_are_prompt_across_epochs_edges() {
    let federation = Federation::with_epochs_of(8).await;
    sleep(SETTLED).await;
    let client = federation.client().0;
    client.fresh_height().await.unwrap();
    let prove = async |nth| {
        sleep(Duration::from_millis(37) * nth).await;
        time_proof(&client).await
    };
    let slowest = join_all((0..300).map(prove)).await.into_iter().max().unwrap();
    assert!(slowest < Duration::from_millis(500), "{slowest:?}");
}

#[tokio::test(start_paused = true)]
async fn a_stall_brings_fewer_nonces_and_only_over_warm_links() {
    let federation = idle_federation().await;
    let (client, wire) = federation.client();
    client.fresh_height().await.unwrap();
    federation.stall();
    sleep(Duration::from_secs(2)).await;
    client.latest().await.unwrap();
    let nonces = watch_nonces(&wire);
    let read = async |nth| {
        sleep(Duration::from_millis(100) * nth).await;
        assert!(client.fresh_height().await.is_err());
    };
    join_all((0..600).map(read)).await;
    let mut peers = Vec::from_iter(nonces.try_iter());
    assert!(peers.len() < 100, "{} nonces in two minutes", peers.len());
    peers.sort_unstable();
    peers.dedup();
    assert_eq!(peers.len(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_nonces_at_every_member_delays_no_other_clients_proof() {
    let federation = idle_federation().await;
    let (client, flooder) = (federation.client().0, federation.client().1);
    let flood = async {
        for nth in 0u64.. {
            let question = Question::Fresh { nonce: Hash::of("flood", &nth), is_urgent: true };
            let ask = Message::Ask { id: AskId(nth), known: Height(0), question };
            for (_, member) in federation.genesis.pool().members() {
                harborline_client::Transport::send(&flooder, &member.contact, ask.clone());
            }
            if nth % 200 == 0 {
                sleep(Duration::from_millis(10)).await;
            }
        }
    };
    let prove = async {
        for _ in 0..10 {
            assert!(time_proof(&client).await < Duration::from_millis(400));
        }
    };
    tokio::select! { () = flood => {}, () = prove => {} }
}
