//! A watch misses nothing, however long it was away and whatever keepers leave out.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use harborline_client::{ChangeProof, Client, Error, Watch};
use proofs::read::Watched;
use proofs::{Height, Value};
use protocol::Message;
use protocol::wire::keeper::Query::Changes;
use protocol::wire::{Answer, Cannot, Query};
use tokio::time::{sleep, timeout};

use crate::harness::{Federation, key, put, value};

async fn take(watch: &mut Watch, count: usize) -> Vec<String> {
    let mut values = Vec::new();
    while values.len() < count {
        let rows = watch.next().await.unwrap().rows;
        values.extend(rows.into_iter().map(|row| row.value.unwrap_or_default().to_string()));
    }
    values
}

fn folder() -> Watched {
    Watched::Folder("dock/a/".parse().unwrap())
}

#[tokio::test(start_paused = true)]
async fn a_keeper_that_skips_a_change_is_passed_over() {
    let federation = Federation::start().await;
    let (broker, _) = federation.broker(0);
    let skipped = put(&broker, "dock/a/0800", "1").await;
    put(&broker, "dock/a/0830", "2").await;
    let ((client, wire), mut lies) = (federation.client(), 0..3);
    wire.tamper(move |_, mut message| {
        if let Message::Ask { query: Query::Keeper(Changes { from, .. }), .. } = &mut message
            && lies.next().is_some()
        {
            *from = skipped;
        }
        vec![message]
    });
    let mut watch = client.watch(folder(), Height(1));
    let (seen, _) = futures::join!(take(&mut watch, 3), put(&broker, "dock/a/0800", "3"));
    assert_eq!(seen, ["1", "2", "3"]);
}

#[tokio::test(start_paused = true)]
async fn a_watch_resumes_from_further_back_than_keepers_hold() {
    let federation = Federation::with_epochs_of(50).await;
    let ((broker, _), (rival, _)) = (federation.broker(0), federation.broker(1));
    let booked_at = put(&broker, "dock/a/0800", "1").await;
    put(&rival, "dock/a/0800", "2").await;
    // Keepers drop old runs only once those hold over 512 rows.
    let filler: Vec<_> = (0..600).map(|nth| (key(&format!("dock/a/{nth}")), Some(value("filler")))).collect();
    rival.request().put(&filler).await.unwrap();
    while put(&rival, "dock/a/0900", "filler").await < booked_at.plus(120) {}
    put(&rival, "dock/a/0800", "3").await;

    let client = broker.client();
    assert_eq!(
        take(&mut client.watch(Watched::Key(key("dock/a/0800")), Height(1)), 3).await,
        ["1", "2", "3"]
    );
    let (mut watch, mut seen) = (client.watch(folder(), booked_at), Vec::new());
    while seen.last().is_none_or(|last| last != "3") {
        seen.extend(take(&mut watch, 1).await.into_iter().filter(|value| value != "filler"));
    }
    assert_eq!(seen, ["2", "3"]);
    let displaced = broker.displaced(key("dock/a/0800"), booked_at).await.unwrap().unwrap();
    assert!(matches!(displaced.proof, ChangeProof::Transaction(_)));
}

#[tokio::test(start_paused = true)]
async fn a_broker_hears_who_displaced_its_booking() {
    let federation = Federation::start().await;
    let ((broker, _), (rival, _)) = (federation.broker(0), federation.broker(1));
    let booked_at = put(&broker, "dock/a/0800", "L1").await;
    let writes = async {
        put(&broker, "dock/a/0800", "L1, late").await;
        put(&rival, "dock/a/0800", "L2").await
    };
    let (displaced, height) = futures::join!(broker.displaced(key("dock/a/0800"), booked_at), writes);
    let displaced = displaced.unwrap().unwrap();
    assert_eq!(displaced.row.position.height, height);
    assert_eq!(&*broker.client().names(displaced.row.writer).await.unwrap().1.unwrap(), "w1");
    let ChangeProof::Changes(from, proof) = displaced.proof else { panic!() };
    let proved = proof.check(displaced.header.table, &Watched::Key(key("dock/a/0800")), from).unwrap();
    assert!(proved.rows().contains(&displaced.row));

    let booked_at = put(&broker, "dock/a/0900", "L3").await;
    broker.request().put(&[(key("dock/a/0900"), None)]).await.unwrap();
    assert!(broker.displaced(key("dock/a/0900"), booked_at).await.unwrap().is_none());
}

#[tokio::test(start_paused = true)]
async fn a_watch_that_is_seldom_polled_keeps_up_between_the_polls() {
    let federation = Federation::start().await;
    let mut watch = federation.client().0.watch(folder(), Height(1));
    assert!(watch.next().now_or_never().is_none());
    sleep(Duration::from_secs(100)).await;
    let height = put(&federation.broker(0).0, "dock/a/0800", "1").await;
    sleep(Duration::from_secs(100)).await;
    assert!(watch.height() < height, "it has not returned that change");
    assert_eq!(watch.next().now_or_never().unwrap().unwrap().rows[0].position.height, height);
}

#[tokio::test(start_paused = true)]
async fn an_open_watch_sends_no_stream_of_transactions_however_wrong_the_dates_are() {
    for (fast_by, most) in [(0, 0), (3600, 1)] {
        let federation = Federation::start().await;
        *federation.fast_by.lock() = Duration::from_secs(fast_by);
        let ((client, wire), sent) = (federation.client(), Arc::new(AtomicUsize::new(0)));
        let count = sent.clone();
        wire.tamper(move |_, message| {
            count.fetch_add(fixtures::needs_block(&message).into(), Relaxed);
            vec![message]
        });
        assert!(timeout(Duration::from_secs(120), client.watch(folder(), Height(1)).next()).await.is_err());
        assert!(sent.load(Relaxed) <= most, "{sent:?} with clocks {fast_by} s apart");
    }
}

/// What a watch of a quiet folder says within `seconds`, if it reaches only peers that are kept at `pace` of real time.
async fn watch_slow_peers(pace: f64, seconds: u64) -> Option<Error> {
    let federation = Federation::start().await;
    let (began, from) = (tokio::time::Instant::now(), federation.client().0.latest().await.unwrap().height);
    // Each answer is a true one of when it was given, and no transaction or nonce gets through.
    let client = federation.slow_client(move |_, message| {
        if let Message::Submit { transactions, .. } = message {
            *transactions = Default::default();
        }
        if let Message::Ask { query: query @ Query::Fresh { .. }, .. } = message {
            *query = Query::Header(Height(u64::MAX));
        }
        began.elapsed().mul_f64(1.0 / pace - 1.0)
    });
    let mut watch = client.watch(folder(), from);
    timeout(Duration::from_secs(seconds), watch.next()).await.ok()?.err()
}

#[tokio::test(start_paused = true)]
async fn a_watch_that_is_fed_ever_older_blocks_says_so() {
    assert_eq!(watch_slow_peers(1.0, 120).await, None);
    assert!(watch_slow_peers(0.8, 240).await.is_some());
}

#[tokio::test(start_paused = true)]
async fn an_open_watch_sends_no_stream_of_transactions_while_dates_crawl() {
    let federation = Federation::start().await;
    *federation.fast_by.lock() = Duration::from_secs(3600);
    sleep(Duration::from_secs(5)).await;
    *federation.fast_by.lock() = Duration::ZERO;
    let ((client, wire), sent) = (federation.client(), Arc::new(AtomicUsize::new(0)));
    let (mut watch, count) = (client.watch(folder(), Height(1)), sent.clone());
    assert!(timeout(Duration::from_secs(400), watch.next()).await.is_err());
    wire.tamper(move |_, message| {
        count.fetch_add(fixtures::needs_block(&message).into(), Relaxed);
        vec![message]
    });
    assert!(timeout(Duration::from_secs(400), watch.next()).await.is_err());
    assert!(sent.load(Relaxed) <= 4, "{sent:?} in 400 s");
}

/// A client that no keeper tells of changes, and that gets a block's pieces `delay` after it asks for them.
fn rebuilding_client(federation: &Federation, delay: Duration) -> Client {
    federation.slow_client(move |_, message| match message {
        Message::Answer { answer: answer @ Answer::Keeper(_), .. } => {
            *answer = Answer::Cannot(Cannot::NotHeld);
            Duration::ZERO
        }
        Message::Answer { answer: Answer::Share(_), .. } => delay,
        _ => Duration::ZERO,
    })
}

#[tokio::test(start_paused = true)]
async fn a_watch_gets_through_old_blocks_that_come_too_slowly_for_a_whole_step() {
    let federation = Federation::start().await;
    let (broker, _) = federation.broker(0);
    let (from, written) =
        (put(&broker, "dock/b/0800", "x").await, Vec::from_iter((0..32).map(|nth| nth.to_string())));
    for text in &written {
        put(&broker, "dock/a/0800", text).await;
    }
    let mut watch = rebuilding_client(&federation, Duration::from_secs(35)).watch(folder(), from);
    assert_eq!(take(&mut watch, written.len()).await, written);
}

#[tokio::test(start_paused = true)]
async fn a_watch_takes_a_rivals_old_rubbish_a_few_megabytes_at_a_time() {
    let federation = Federation::start().await;
    let (rival, _) = federation.broker(1);
    let (from, rubbish) = (put(&rival, "dock/b/0800", "x").await, value(&"x".repeat(Value::BYTES_MAX)));
    let rows = Vec::from_iter((0..40).map(|nth| (key(&format!("dock/a/{nth}")), Some(rubbish.clone()))));
    for _ in 0..9 {
        rival.request().put(&rows).await.unwrap();
    }
    let (mut watch, mut left) =
        (rebuilding_client(&federation, Duration::ZERO).watch(folder(), from), 9 * 40);
    while left > 0 {
        let count = watch.next().await.unwrap().rows.len();
        assert!(count * Value::BYTES_MAX < 5 << 20, "{count} rows came at once");
        left -= count;
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_watch_from_the_end_of_a_step_that_was_cut_short_misses_nothing_and_repeats_nothing() {
    let federation = Federation::start().await;
    let (broker, _) = federation.broker(0);
    let (from, mut written) = (put(&broker, "dock/b/0800", "x").await, Vec::new());
    for nth in 0..32 {
        written.push(put(&broker, "dock/a/0800", &nth.to_string()).await);
    }
    let client = rebuilding_client(&federation, Duration::from_secs(35));
    let (mut place, mut heights, mut steps) = (client.vouched_place(from), Vec::new(), 0);
    while heights.len() < written.len() {
        let changes = client.watch(folder(), place).next().await.unwrap();
        heights.extend(changes.rows.iter().map(|row| row.position.height));
        (place, steps) = (changes.to, steps + 1);
        assert_eq!(heights, written[..written.partition_point(|height| *height <= place.height())]);
    }
    assert!(steps > 1);
}
