//! Late answers are no overload, and must not leave a client with liars, the dead or a lost transaction.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use harborline_client::{Client, Error};
use parking_lot::Mutex;
use proofs::Height;
use protocol::Message;
use protocol::wire::{Answer, Query};
use tokio::time::{Instant, sleep};

use crate::harness::{Federation, broker_of, key, put};

const A: &str = "dock/d/0800";
const SECOND: Duration = Duration::from_secs(1);
const NEVER: Duration = Duration::from_secs(3600);

/// How long each keeper takes over a read, in the order in which they were first asked.
type Delays = Arc<Mutex<[Duration; 4]>>;

async fn client_of_slow_keepers(federation: &Federation, at_first: Duration) -> (Client, Delays) {
    let (delays, mut asked) = (Delays::new(Mutex::new([at_first; 4])), Vec::new());
    let set = delays.clone();
    let client = federation.slow_client(move |peer, message| {
        if matches!(message, Message::Ask { query: Query::Keeper(_), .. }) && !asked.contains(&peer) {
            asked.push(peer);
        }
        let is_read = matches!(message, Message::Answer { answer: Answer::Keeper(_), .. });
        let place = asked.iter().position(|each| *each == peer).filter(|_| is_read);
        place.map_or(Duration::ZERO, |place| set.lock()[place])
    });
    read(&client).await.unwrap();
    (client, delays)
}

async fn read(client: &Client) -> Result<Duration, Error> {
    let began = Instant::now();
    client.get(&[key(A)], Height(1)).await.map(|_| began.elapsed())
}

/// Begins a read every `gap`. Returns how many failed, and the longest that any other took.
async fn keep_reading(client: &Client, count: u32, gap: Duration) -> (usize, Duration) {
    let all = join_all((0..count).map(async |nth| {
        sleep(gap * nth).await;
        read(client).await
    }));
    let all = all.await;
    (all.iter().filter(|each| each.is_err()).count(), all.into_iter().flatten().max().unwrap_or_default())
}

/// Every keeper is late with three reads.
async fn be_late(client: &Client, delays: &Delays, by: Duration) {
    *delays.lock() = [by; 4];
    assert_eq!(keep_reading(client, 3, Duration::ZERO).await.0, 0);
}

#[tokio::test(start_paused = true)]
async fn keepers_that_are_late_on_purpose_do_not_keep_a_client_from_the_honest_one() {
    let (client, delays) = client_of_slow_keepers(&Federation::start().await, Duration::ZERO).await;
    be_late(&client, &delays, 3 * SECOND).await;
    *delays.lock() = [8 * SECOND, 8 * SECOND, 8 * SECOND, Duration::ZERO];
    let (failed, slowest) = keep_reading(&client, 120, SECOND / 2).await;
    assert!(failed == 0 && slowest < 4 * SECOND, "{failed} of 120 reads failed, and one took {slowest:?}");
}

#[tokio::test(start_paused = true)]
async fn keepers_that_were_late_and_fall_silent_do_not_hold_a_read_up() {
    let (client, delays) = client_of_slow_keepers(&Federation::start().await, Duration::ZERO).await;
    be_late(&client, &delays, 3 * SECOND).await;
    *delays.lock() = [NEVER, NEVER, NEVER, Duration::ZERO];
    let (failed, slowest) = keep_reading(&client, 10, SECOND / 10).await;
    assert!(failed == 0 && slowest < 4 * SECOND, "{failed} of 10 reads failed, and one took {slowest:?}");
}

#[tokio::test(start_paused = true)]
async fn one_dead_keeper_delays_a_far_clients_reads_by_under_a_second() {
    const FAR: Duration = Duration::from_millis(600);
    let (client, delays) = client_of_slow_keepers(&Federation::start().await, FAR).await;
    keep_reading(&client, 10, SECOND).await;
    delays.lock()[0] = NEVER;
    let (failed, slowest) = keep_reading(&client, 20, SECOND / 4).await;
    assert!(failed == 0 && slowest < FAR + SECOND, "{failed} of 20 reads failed, and one took {slowest:?}");
}

#[tokio::test(start_paused = true)]
async fn a_client_whose_keepers_are_far_is_refused_no_read_though_other_peers_are_near() {
    let (client, _) = client_of_slow_keepers(&Federation::start().await, SECOND * 7 / 10).await;
    let (failed, _) = keep_reading(&client, 100, SECOND / 5).await;
    assert_eq!(failed, 0, "of 100 reads, five a second");
}

#[tokio::test(start_paused = true)]
async fn a_write_has_its_receipt_within_five_seconds_of_a_healing_though_answers_were_late_before() {
    let (federation, mut all) = (Federation::start().await, Vec::new());
    for seconds in [1, 4] {
        let (delay, heals) = (Arc::new(Mutex::new(Duration::ZERO)), Arc::new(Mutex::new(Instant::now())));
        let (late, cut) = (delay.clone(), heals.clone());
        let client = federation.slow_client(move |_, message| {
            let is_cut = Instant::now() < *cut.lock();
            if let (true, Message::Submit { transactions, .. }) = (is_cut, message) {
                *transactions = Default::default();
            }
            if is_cut { NEVER } else { *late.lock() }
        });
        let broker = broker_of(&client, 0);
        put(&broker, A, "L1").await;
        *delay.lock() = 3 * SECOND;
        keep_reading(&client, 3, Duration::ZERO).await;
        (*delay.lock(), *heals.lock()) = (Duration::ZERO, Instant::now() + seconds * SECOND);
        put(&broker, A, "L2").await;
        all.push(heals.lock().elapsed());
    }
    assert!(all.iter().all(|took| *took < 5 * SECOND), "{all:?}");
}

#[tokio::test(start_paused = true)]
async fn one_dead_batcher_delays_a_write_by_under_a_second_just_after_a_stall() {
    let (federation, mut took) = (Federation::start().await, Vec::new());
    for dies in [false, true] {
        let fault = Arc::new(Mutex::new((Duration::ZERO, false)));
        let (set, mut dead) = (fault.clone(), None);
        let client = federation.slow_client(move |peer, message| {
            let (late, dies) = *set.lock();
            if let Message::Submit { transactions, .. } = message
                && dies
                && *dead.get_or_insert(peer) == peer
            {
                *transactions = Default::default();
            }
            if dead == Some(peer) { NEVER } else { late }
        });
        let broker = broker_of(&client, 0);
        for _ in 0..5 {
            put(&broker, A, "L1").await;
        }
        *fault.lock() = (SECOND * 8 / 10, false);
        tokio::join!(keep_reading(&client, 3, Duration::ZERO), put(&broker, A, "L2"));
        *fault.lock() = (Duration::ZERO, dies);
        let began = Instant::now();
        put(&broker, A, "L3").await;
        took.push(began.elapsed());
    }
    assert!(took[1] < took[0] + SECOND, "with all alive, and with one dead: {took:?}");
}

/// The third keeper is asked after 833 ms. The first answers just before, so neither liar is ever outrun.
#[tokio::test(start_paused = true)]
async fn two_keepers_that_time_their_answers_get_no_read_of_a_light_load_refused() {
    let (client, delays) = client_of_slow_keepers(&Federation::start().await, Duration::ZERO).await;
    *delays.lock() = [SECOND * 3 / 10; 4];
    keep_reading(&client, 20, SECOND).await;
    *delays.lock() = [SECOND * 8 / 10, SECOND * 8 / 10, Duration::ZERO, Duration::ZERO];
    let (failed, _) = keep_reading(&client, 100, SECOND / 5).await;
    assert_eq!(failed, 0, "reads were refused, of 100 at five a second");
}

#[tokio::test(start_paused = true)]
async fn a_client_whose_route_has_just_grown_longer_is_refused_no_read_of_a_light_load() {
    let (client, delays) = client_of_slow_keepers(&Federation::start().await, Duration::ZERO).await;
    *delays.lock() = [SECOND * 7 / 10; 4];
    let (failed, _) = keep_reading(&client, 100, SECOND / 5).await;
    assert_eq!(failed, 0, "reads were refused, of 100 at five a second");
}

#[tokio::test(start_paused = true)]
async fn a_client_whose_route_is_longer_after_a_stall_is_refused_no_read_of_a_light_load() {
    let (client, delays) = client_of_slow_keepers(&Federation::start().await, Duration::ZERO).await;
    *delays.lock() = [3 * SECOND; 4];
    let stall = async {
        sleep(2 * SECOND).await;
        *delays.lock() = [SECOND * 7 / 10; 4];
    };
    let ((failed, _), ()) = tokio::join!(keep_reading(&client, 100, SECOND / 5), stall);
    assert_eq!(failed, 0, "reads were refused, of 100 at five a second");
}

#[tokio::test(start_paused = true)]
async fn a_far_client_is_refused_none_of_twenty_reads_a_second() {
    let (client, _) = client_of_slow_keepers(&Federation::start().await, SECOND * 55 / 100).await;
    let (failed, _) = keep_reading(&client, 320, SECOND / 20).await;
    assert_eq!(failed, 0, "reads were refused, of 320 at twenty a second");
}
