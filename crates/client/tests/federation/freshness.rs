//! Proofs of freshness cost the log no transaction, and no member or flood can do more than delay one.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use fixtures::is_nonce;
use futures::future::join_all;
use harborline_client::{Booked, Booking, Broker, Client, Error, Won};
use parking_lot::Mutex;
use proofs::{CertifiedHeader, Hash, Height, Key, Nonces, Protocol};
use protocol::Message;
use protocol::wire::{Answer, AskId, Query, keeper};
use rand::{RngExt, SeedableRng};
use tokio::time::{Instant, sleep};

use crate::harness::{Federation, PEERS, Wire, booking, get, key, put, value, won};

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

/// Runs `work` while a broker writes to the log without a pause.
async fn beside_writes<T>(federation: &Federation, work: impl Future<Output = T>) -> T {
    let writer = federation.broker(3).0;
    let writes = async {
        loop {
            put(&writer, "dock/busy/key", "L").await;
        }
    };
    tokio::select! {
        done = async { sleep(Duration::from_secs(1)).await; work.await } => done,
        () = writes => unreachable!(),
    }
}

#[tokio::test(start_paused = true)]
async fn a_fresh_read_of_a_busy_log_waits_for_no_block_and_misses_no_write() {
    let federation = idle_federation().await;
    let (client, writer) = (federation.client().0, federation.broker(0).0);
    let reads = async {
        time_proof(&client).await;
        for nth in 0..40 {
            put(&writer, SLOT, &format!("L{nth}")).await;
            sleep(Duration::from_millis(5 * nth)).await;
            assert!(time_proof(&client).await < Duration::from_millis(70), "{nth}");
            assert_eq!(get(&client, SLOT).await, Some(format!("L{nth}")));
        }
    };
    beside_writes(&federation, reads).await;
}

#[tokio::test(start_paused = true)]
async fn an_index_that_is_replayed_or_shown_with_an_older_block_is_refused() {
    for replays_index in [false, true] {
        let federation = idle_federation().await;
        let ((client, wire), mut first) = (federation.client(), None);
        wire.tamper(move |_, message| match message {
            Message::Answer { id, advance, answer: answer @ Answer::Indexed(..) } => {
                let (advance, old) = first.get_or_insert((advance, answer.clone())).clone();
                vec![Message::Answer { id, advance, answer: if replays_index { old } else { answer } }]
            }
            Message::Answer { answer: Answer::Fresh(_), .. } => Vec::new(),
            message => vec![message],
        });
        let proofs = async {
            client.fresh_height().await.unwrap();
            put(&federation.broker(0).0, SLOT, "L1").await;
            assert!(matches!(client.fresh_height().await, Err(Error::Stale { .. })));
        };
        beside_writes(&federation, proofs).await;
    }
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
            (&Message::Ask { id, query: Query::Fresh { nonce, is_urgent }, .. }, Some(first)) => {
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

/// Until it sends a transaction, `behind` is shown only the present height, and its nonces are lost.
async fn lag_until_it_submits(behind: &Broker, wire: &Wire) {
    let mut stuck = Some(behind.client().latest().await.unwrap().height);
    wire.tamper(move |_, mut message| {
        match &mut message {
            Message::Ask { query: Query::Keeper(keeper::Query::Read { at, .. }), .. } => {
                *at = stuck.map_or(*at, keeper::At::Exactly)
            }
            Message::Ask { query: query @ Query::Tip, .. } => {
                *query = stuck.map_or(Query::Tip, Query::Header)
            }
            Message::Submit { .. } => stuck = None,
            _ => {}
        }
        Vec::from_iter((stuck.is_none() || !is_nonce(&message)).then_some(message))
    });
}

#[tokio::test(start_paused = true)]
async fn a_booking_with_an_old_read_and_no_proof_is_not_made_beside_its_own_fallback() {
    let (federation, fallback) = (idle_federation().await, "dock/d/0900");
    let ((behind, wire), (ahead, _)) = (federation.broker(0), federation.broker(0));
    lag_until_it_submits(&behind, &wire).await;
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
            let query = Query::Fresh { nonce: Hash::of("flood", &nth), is_urgent: true };
            let ask = Message::Ask { id: AskId(nth), known: Height(0), query };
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

/// Each case is played in two folders: by a client that lags and has no proof, and by one that proves freshness first.
#[tokio::test(start_paused = true)]
async fn bookings_and_moves_that_go_without_a_proof_end_as_those_with_one_do() {
    let federation = idle_federation().await;
    let writers = [0, 1].map(|number| federation.broker(number).0);
    let play = async |seed, lags: bool| {
        let random = &mut rand_chacha::ChaCha12Rng::seed_from_u64(seed);
        let namespace = ["dock", "held"][random.random_range(0..2)];
        let slots = Vec::from_iter((0..5).map(|nth| key(&format!("{namespace}/{seed}-{lags}/{nth}"))));
        let (behind, wire) = federation.broker(0);
        let pair = |first: usize| slots[first..first + 2].to_vec();
        let mut last = 0;
        for step in 0..4 {
            if step == 2 && lags {
                behind.client().fresh_height().await.unwrap();
                lag_until_it_submits(&behind, &wire).await;
            }
            let (writer, first) = (usize::from(random.random_ratio(1, 3)), random.random_range(0..4));
            let made = Booking::new(vec![pair(first)], value("L"));
            let done = writers[writer].request().book(&made).await.unwrap();
            if done.is_repeat {
                writers[writer]
                    .request()
                    .release(&Won { keys: pair(first), value: value("L") })
                    .await
                    .unwrap();
            } else if (writer, done.value) == (0, Booked::Choice(0)) {
                last = first;
            }
        }
        let (first, stride) = (random.random_range(0..4), [1, 3][random.random_range(0..2)]);
        let any_of: Vec<Vec<Key>> = (0..3).map(|nth| pair((first + nth * stride) % 4)).collect();
        let replaces = random.random_bool(0.5).then(|| Won { keys: pair(last), value: value("L") });
        // An answer that sends nothing must wait for a proof.
        tokio::spawn(async move {
            sleep(Duration::from_secs(2)).await;
            wire.tamper(|_, message| vec![message]);
        });
        let request = if lags { behind.request() } else { behind.request().fresh() };
        let done = request.book(&Booking { replaces, ..Booking::new(any_of, value("L")) }).await.unwrap();
        let rows = writers[0].client().get(&slots, Height(0)).await.unwrap().rows;
        let holders = rows.iter().map(|row| row.value().and(row.row()).map(|row| row.writer.broker));
        (done.value, done.is_repeat, Vec::from_iter(holders))
    };
    for seeds in Vec::from_iter(0..120).chunks(10) {
        let compare = async |&seed| {
            let (lagging, fresh) = futures::join!(Box::pin(play(seed, true)), Box::pin(play(seed, false)));
            assert_eq!(lagging, fresh, "seed {seed}");
        };
        join_all(seeds.iter().map(compare)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_proof_that_was_held_back_serves_no_caller_who_came_after_its_nonce() {
    let federation = idle_federation().await;
    let writer = federation.broker(0).0;
    let client = federation.slow_client(|_, message| match message {
        Message::Answer { answer: Answer::Fresh(_) | Answer::Indexed(..), .. } => Duration::from_secs(2),
        _ => Duration::ZERO,
    });
    let prove = async |nth| {
        sleep(Duration::from_millis(70) * nth).await;
        let (written, began) = (put(&writer, &format!("dock/d/{nth}"), "L1").await, Instant::now());
        assert!(client.fresh_height().await.unwrap() >= written, "caller {nth}");
        assert!(began.elapsed() >= Duration::from_secs(2), "caller {nth} was served by an earlier nonce");
    };
    join_all((0..60).map(prove)).await;
}

#[tokio::test(start_paused = true)]
async fn proofs_are_fresh_and_prompt_while_the_log_switches_versions() {
    let federation = Federation::on_version_1_with_epochs_of(20).await;
    let (writer, client, away) = (federation.broker(0).0, federation.client().0, federation.client().0);
    away.fresh_height().await.unwrap();
    federation.is_ready.store(true, std::sync::atomic::Ordering::Relaxed);
    let prove = async |client: &Client, nth| {
        sleep(Duration::from_millis(130) * nth).await;
        let (written, began) = (put(&writer, &format!("dock/d/{nth}"), "L1").await, Instant::now());
        let proved = client.fresh_height().await.unwrap();
        assert!(began.elapsed() < Duration::from_secs(1), "caller {nth}: {:?}", began.elapsed());
        let header = client.header(proved).await.unwrap();
        let has_index = header.protocol.has(proofs::Rule::ReadIndex);
        assert!(proved > written || has_index && proved == written, "caller {nth}: {proved} for {written}");
        // An index proves the block before the one that has its nonces.
        let next_has_nonces = async || {
            federation.reach(proved.next()).await;
            federation.client().0.header(proved.next()).await.unwrap().nonces.is_some()
        };
        (header.protocol, header.nonces.is_some() || has_index && next_has_nonces().await)
    };
    let kinds = join_all((1..250).map(|nth| prove(&client, nth))).await;
    assert_eq!((kinds[0], kinds[248]), ((Protocol::V1, false), (Protocol::NEWEST, true)));
    assert!(!kinds.contains(&(Protocol::V1, true)));
    assert_eq!(prove(&away, 0).await, (Protocol::NEWEST, true));
}
