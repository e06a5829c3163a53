//! A client with no links to keepers reads through members, and no member can hide or falsify a row.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use harborline_client::Client;
use parking_lot::Mutex;
use proofs::Height;
use protocol::Message;
use protocol::wire::keeper::At;
use protocol::wire::{Answer, Cannot, Query, keeper};
use tokio::time::{Instant, sleep};

use crate::harness::{Federation, Wire, key, put, value};

const A: &str = "dock/d/0800";

/// A cold client, and the height at which `A` was booked.
async fn start() -> (Federation, Client, Wire, Height) {
    let federation = Federation::with_few_keepers().await;
    let height = put(&federation.broker(0).0, A, "L1").await;
    sleep(Duration::from_millis(100)).await;
    let (client, wire) = federation.client();
    wire.is_cold.store(true, Relaxed);
    (federation, client, wire, height)
}

async fn read(client: &Client, height: Height) {
    assert_eq!(client.get(&[key(A)], height).await.unwrap().rows[0].value(), Some(&value("L1")));
}

/// How many of the reads since the last call were forwarded, and how many were direct.
fn routes(queries: &Mutex<Vec<Query>>) -> [usize; 2] {
    let queries = std::mem::take(&mut *queries.lock());
    let forwarded = queries.iter().filter(|query| matches!(query, Query::Forward(_)));
    [forwarded.count(), queries.iter().filter(|query| matches!(query, Query::Keeper(_))).count()]
}

#[tokio::test(start_paused = true)]
async fn a_shard_is_read_directly_only_while_it_is_read_often() {
    let (_federation, client, wire, height) = start().await;
    let queries = wire.queries();
    for (gap_ms, reads, expected) in [(3000, 30, [30, 0]), (0, 100, [16, 84]), (70_000, 1, [1, 0])] {
        sleep(Duration::from_secs(3)).await;
        for _ in 0..reads {
            sleep(Duration::from_millis(gap_ms)).await;
            read(&client, height).await;
        }
        assert_eq!(routes(&queries), expected, "with gaps of {gap_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn members_that_all_swallow_refuse_or_falsify_a_read_only_delay_it() {
    for lie in ["swallow", "not held", "not enrolled", "old", "another key"] {
        let (_federation, client, wire, height) = start().await;
        wire.tamper(move |_, mut message| {
            let Message::Ask { id, query: Query::Forward(forward), .. } = &mut message else {
                return vec![message];
            };
            let keeper::Query::Read { keys, at, .. } = &mut forward.query else { unreachable!() };
            let refusal = |why| vec![Message::Answer { id: *id, advance: None, answer: Answer::Cannot(why) }];
            match lie {
                "swallow" => return Vec::new(),
                "not held" => return refusal(Cannot::NotHeld),
                "not enrolled" => return refusal(Cannot::NotEnrolled),
                "old" => *at = At::Exactly(height.previous()),
                _ => *keys = proofs::codec::List::first_of([key("dock/d/0900")]),
            }
            vec![message]
        });
        let began = Instant::now();
        read(&client, height).await;
        let limit = Duration::from_millis(if lie == "swallow" { 4500 } else { 500 });
        assert!(began.elapsed() < limit, "{lie}: {:?}", began.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_member_that_swallows_reads_delays_only_the_first() {
    let (_federation, client, wire, height) = start().await;
    let (swallowed, mut liar) = (Arc::new(Mutex::new(0)), None);
    let count = swallowed.clone();
    wire.tamper(move |peer, message| match message {
        Message::Ask { query: Query::Forward(_), .. } if *liar.get_or_insert(peer) == peer => {
            *count.lock() += 1;
            Vec::new()
        }
        Message::Ask { query: Query::Keeper(_), .. } => panic!("a keeper was dialled"),
        message => vec![message],
    });
    for _ in 0..10 {
        read(&client, height).await;
    }
    assert_eq!(*swallowed.lock(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_listing_that_is_too_large_to_forward_is_read_directly() {
    let (federation, client, wire, _) = start().await;
    let (broker, mut height) = (federation.broker(0).0, Height(0));
    for nth in 0..10 {
        height = put(&broker, &format!("dock/large/{nth}"), &"x".repeat(8000)).await;
    }
    let queries = wire.queries();
    assert_eq!(client.list(&"dock/large/".parse().unwrap(), height).await.unwrap().rows.len(), 10);
    assert_eq!(routes(&queries), [1, 1]);
}
