//! A block is said to be held by no peer only if all who may hold it have said so.

use harborline_client::{Error, Kind};
use protocol::Message;
use protocol::wire::{Answer, Cannot, Query, archive};

use crate::harness::{Federation, PEERS, put};

/// Asks for a block that is `age` blocks old, in epochs of 16. To each query that `is_hindered`, the first so many peers
/// say that they do not hold that, and the others say nothing.
async fn fetch(age: u64, refusers: u32, is_hindered: fn(&Query) -> bool) -> Error {
    let federation = Federation::with_epochs_of(16).await;
    let height = put(&federation.broker(0).0, "dock/a/0800", "L1").await;
    federation.reach(height.plus(age)).await;
    let (client, wire) = federation.client();
    client.latest().await.unwrap();
    wire.tamper(move |peer, message| match message {
        Message::Ask { id, query, .. } if is_hindered(&query) => {
            let refusal = Message::Answer { id, advance: None, answer: Answer::Cannot(Cannot::NotHeld) };
            Vec::from_iter((peer < refusers).then_some(refusal))
        }
        message => vec![message],
    });
    client.block(height).await.map(drop).unwrap_err()
}

fn is_for_pieces(query: &Query) -> bool {
    matches!(query, Query::Share(_) | Query::Archive(archive::Query::Pieces { .. }))
}

fn assert_is_no_absence(error: Error) {
    assert!(error.to_string().contains("could not be fetched"), "{error}");
    assert_eq!(error.kind(), Kind::Unavailable);
}

#[tokio::test(start_paused = true)]
async fn a_block_whose_pieces_do_not_come_in_time_is_not_said_to_be_held_by_no_peer() {
    for age in [0, 20, 80] {
        for refusers in [0, PEERS - 1] {
            assert_is_no_absence(fetch(age, refusers, is_for_pieces).await);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_block_whose_manifest_does_not_come_in_time_is_not_said_to_be_held_by_no_peer() {
    let is_hindered = |query: &Query| matches!(query, Query::Share(_) | Query::Archive(_));
    assert_is_no_absence(fetch(80, PEERS - 1, is_hindered).await);
}

#[tokio::test(start_paused = true)]
async fn a_block_that_all_say_they_lack_is_held_by_no_peer() {
    for age in [0, 20, 80] {
        assert_eq!(fetch(age, PEERS, is_for_pieces).await, Error::NotHeld);
    }
}
