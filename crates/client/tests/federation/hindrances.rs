//! Keepers that are silent, busy or slow hold up no watch, read or listing that an honest one could answer.

use std::pin::pin;
use std::sync::OnceLock;
use std::time::Duration;

use futures::future::{join_all, select};
use harborline_client::{Client, Config, Watched};
use proofs::Height;
use protocol::Message;
use protocol::wire::{Answer, AskId, Cannot, Query, keeper};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::harness::{Federation, Wire, key, put, value};

const A: &str = "dock/d/0800";

fn refusal(id: AskId, why: Cannot) -> Vec<Message> {
    vec![Message::Answer { id, advance: None, answer: Answer::Cannot(why) }]
}

/// Writes to every shard in every block, so that keepers hold only the last 64.
async fn keep_busy(federation: &Federation) {
    let (broker, _) = federation.broker(2);
    let clerk = async |clerk: u64| {
        sleep(Duration::from_millis(100 * clerk)).await;
        let row = |nth| (key(&format!("dock/busy-{}/{clerk}-{nth}", nth % 12)), Some(value("x")));
        let rows = Vec::from_iter((0..48).map(row));
        loop {
            broker.request().put(&rows).await.unwrap();
        }
    };
    join_all((0..3).map(clerk)).await;
}

/// Says how far behind the log a watch is at first, and two minutes later.
async fn resume_a_watch(tamper: fn(u32, Message) -> Vec<Message>) -> [u64; 2] {
    let federation = Federation::start().await;
    let (client, wire) = federation.client();
    let resume = async {
        federation.reach(Height(250)).await;
        let (mut watch, mut lags) =
            (client.watch(Watched::Folder("dock/d/".parse().unwrap()), Height(2)), [0; 2]);
        wire.tamper(tamper);
        lags[0] = client.latest().await.unwrap().height.since(watch.height());
        assert!(timeout(Duration::from_secs(120), watch.next()).await.is_err(), "nothing was written there");
        lags[1] = client.latest().await.unwrap().height.since(watch.height());
        lags
    };
    tokio::select! {
        biased;
        lags = resume => lags,
        () = keep_busy(&federation) => unreachable!(),
    }
}

#[tokio::test(start_paused = true)]
async fn a_folders_watch_that_resumes_catches_up_when_every_keeper_answers() {
    let [first, last] = resume_a_watch(|_, message| vec![message]).await;
    assert!(last < 64, "it began {first} blocks behind, and two minutes later it is {last} behind");
}

#[tokio::test(start_paused = true)]
async fn a_folders_watch_that_resumes_catches_up_though_one_keeper_says_busy() {
    let [first, last] = resume_a_watch(|peer, message| match message {
        Message::Ask { id, query: Query::Keeper(_), .. } if peer == 0 => refusal(id, Cannot::Busy),
        message => vec![message],
    })
    .await;
    assert!(last < 64, "it began {first} blocks behind, and two minutes later it is {last} behind");
}

#[tokio::test(start_paused = true)]
async fn a_folders_watch_that_resumes_catches_up_though_two_keepers_are_silent() {
    let [first, last] = resume_a_watch(|peer, message| match message {
        Message::Ask { query: Query::Keeper(_), .. } if peer < 2 => Vec::new(),
        message => vec![message],
    })
    .await;
    assert!(last < 64, "it began {first} blocks behind, and two minutes later it is {last} behind");
}

/// The first `count` keepers that are asked never answer.
fn silence_the_first_keepers(wire: &Wire, count: usize) {
    let mut silent = Vec::new();
    wire.tamper(move |peer, message| {
        let is_asked = matches!(message, Message::Ask { query: Query::Keeper(_), .. });
        if is_asked && silent.len() < count && !silent.contains(&peer) {
            silent.push(peer);
        }
        Vec::from_iter((!is_asked || !silent.contains(&peer)).then_some(message))
    });
}

#[tokio::test(start_paused = true)]
async fn a_watch_that_is_polled_gets_past_one_silent_keeper() {
    let federation = Federation::start().await;
    let height = put(&federation.broker(0).0, A, "L1").await;
    let (client, wire) = federation.client();
    silence_the_first_keepers(&wire, 1);
    let mut watch = client.watch(Watched::Key(key(A)), height.previous());
    for _ in 0..30 {
        if let Ok(changes) = timeout(Duration::from_secs(4), watch.next()).await {
            return assert_eq!(changes.unwrap().rows[0].position.height, height);
        }
    }
    panic!("in two minutes it heard nothing and gave no error, with three honest keepers in reach");
}

#[tokio::test(start_paused = true)]
async fn a_watch_that_is_tried_again_reaches_the_one_honest_keeper() {
    let federation = Federation::start().await;
    let height = put(&federation.broker(0).0, A, "L1").await;
    // Three silent keepers use up this patience, as seven do a gateway's 30 s.
    let config = Config { patience: Duration::from_secs(10), ..Config::new(federation.genesis.clone()) };
    let (client, wire) = federation.client_with(config);
    silence_the_first_keepers(&wire, 3);
    let (mut watch, mut tries) = (client.watch(Watched::Key(key(A)), height.previous()), 0);
    while let Err(error) = watch.next().await {
        tries += 1;
        assert!(tries < 8, "after {tries} tries: {error}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_watch_whose_patience_silent_keepers_use_up_begins_its_next_try_with_another() {
    let federation = Federation::start().await;
    let height = put(&federation.broker(0).0, A, "L1").await;
    let config = Config { patience: Duration::from_millis(1500), ..Config::new(federation.genesis.clone()) };
    let (client, wire) = federation.client_with(config);
    silence_the_first_keepers(&wire, 3);
    let (mut watch, mut tries) = (client.watch(Watched::Key(key(A)), height.previous()), 0);
    while let Err(error) = watch.next().await {
        tries += 1;
        assert!(tries < 4, "after {tries} tries: {error}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_keeper_that_gives_a_row_at_a_time_does_not_keep_a_folder_from_being_listed() {
    let federation = Federation::start().await;
    let (broker, _) = federation.broker(0);
    let row = |nth| (key(&format!("dock/d/{nth:04}")), Some(value("x")));
    for rows in Vec::from_iter((0..1500).map(row)).chunks(500) {
        broker.request().put(rows).await.unwrap();
    }
    let liar = OnceLock::new();
    let client = federation.slow_client(move |peer, message| {
        if let Message::Ask { query: Query::Keeper(keeper::Query::List { limit, .. }), .. } = message
            && *liar.get_or_init(|| peer) == peer
        {
            *limit = 1;
        }
        Duration::from_millis(if liar.get() == Some(&peer) { 35 } else { 0 })
    });
    let (folder, mut listings) = ("dock/d/".parse().unwrap(), Vec::new());
    for _ in 0..2 {
        listings.push(client.list(&folder, Height(0)).await.map(|listing| listing.rows.len()));
    }
    assert_eq!(listings, [Ok(1500), Ok(1500)], "three keepers would give whole pages");
}

#[tokio::test(start_paused = true)]
async fn a_keeper_that_lacks_a_shard_does_not_keep_slow_ones_from_being_heard() {
    let federation = Federation::start().await;
    let height = put(&federation.broker(0).0, A, "L1").await;
    for lacking in [None, Some(0)] {
        let client = federation.slow_client(move |peer, message| match message {
            Message::Answer { answer: answer @ Answer::Keeper(_), .. } if Some(peer) == lacking => {
                *answer = Answer::Cannot(Cannot::NotHeld);
                Duration::ZERO
            }
            Message::Answer { answer: Answer::Keeper(_), .. } => Duration::from_millis(2500),
            _ => Duration::ZERO,
        });
        assert_eq!(client.get(&[key(A)], height).await.err(), None, "the keeper that lacks it: {lacking:?}");
    }
}

/// A client to which `A`'s shard is silent, and a key of another shard.
fn silence_a_shard(federation: &Federation) -> (Client, proofs::Key) {
    let (shards, (client, wire)) = (federation.genesis.federation().settings.shards, federation.client());
    let shard = move |key: &proofs::Key| shards.of(&key.folder_hash());
    let well = (0..).map(|nth| key(&format!("dock/{nth}/a"))).find(|each| shard(each) != shard(&key(A)));
    wire.tamper(move |_, message| match &message {
        Message::Ask { query: Query::Keeper(keeper::Query::Read { keys, .. }), .. }
            if shard(&keys[0]) == shard(&key(A)) =>
        {
            Vec::new()
        }
        _ => vec![message],
    });
    (client, well.unwrap())
}

#[tokio::test(start_paused = true)]
async fn reads_of_a_shard_that_is_silent_do_not_shut_out_the_others() {
    let (client, well) = silence_a_shard(&Federation::start().await);
    // Thirty a second.
    let stuck = join_all((0..1500).map(async |nth| {
        sleep(Duration::from_millis(33 * nth)).await;
        client.get(&[key(A)], Height(0)).await
    }));
    let read = async {
        sleep(Duration::from_secs(40)).await;
        assert_eq!(client.get(&[well], Height(0)).await.err(), None, "this shard answers");
    };
    select(pin!(read), pin!(stuck)).await;
}

#[tokio::test(start_paused = true)]
async fn two_thousand_reads_a_second_of_a_silent_shard_do_not_shut_out_the_others() {
    let (client, well) = silence_a_shard(&Federation::start().await);
    let (mut stuck, mut sound) = (JoinSet::new(), JoinSet::new());
    for nth in 0..30_000 {
        let (reads, key) = if nth % 200 == 0 { (&mut sound, well.clone()) } else { (&mut stuck, key(A)) };
        let client = client.clone();
        reads.spawn(async move { client.get(&[key], Height(1)).await.err() });
        if nth % 20 == 0 {
            sleep(Duration::from_millis(10)).await;
        }
    }
    assert_eq!(Vec::from_iter(sound.join_all().await.into_iter().flatten()), []);
}

#[tokio::test(start_paused = true)]
async fn a_folder_is_listed_while_its_large_rows_are_being_written_over_with_small_ones() {
    let federation = Federation::start().await;
    let (broker, _) = federation.broker(0);
    let rows =
        |text: &str| Vec::from_iter((0..80).map(|nth| (key(&format!("dock/d/{nth}")), Some(value(text)))));
    for some in rows(&"x".repeat(proofs::Value::BYTES_MAX)).chunks(2) {
        broker.request().put(some).await.unwrap();
    }
    let (client, folder) = (broker.client(), "dock/d/".parse::<proofs::Folder>().unwrap());
    let shard = federation.genesis.federation().settings.shards.of(&folder.hash());
    while !client.unfolded(shard).await.unwrap().1.is_empty() {
        sleep(Duration::from_secs(5)).await;
    }
    let height = broker.request().put(&rows("x")).await.unwrap().position.unwrap().height;
    let first = client.page(&folder, None, keeper::At::Exactly(height), 1000).await.unwrap();
    assert!(first.next.is_some(), "an honest page is short here");
    assert_eq!(client.list(&folder, height).await.unwrap().rows.len(), 80);
}
