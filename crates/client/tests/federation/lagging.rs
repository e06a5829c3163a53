//! One broker with two clients, of which one reads a height that the other has written past.

use std::sync::Arc;

use harborline_client::{Booked, Booking, Broker, Won};
use parking_lot::Mutex;
use proofs::Height;
use protocol::Message;
use protocol::wire::keeper::At;
use protocol::wire::{Query, keeper};

use crate::harness::{Federation, booking, get, key, put, value};

const A: &str = "dock/d/0800";
const B: &str = "dock/d/0900";

/// A client of broker 0 whose keepers stay at the present height until it has sent a transaction or a nonce.
async fn lagging(federation: &Federation) -> Broker {
    let (broker, wire) = federation.broker(0);
    let stuck = Arc::new(Mutex::new(Some(broker.client().latest().await.unwrap().height)));
    wire.tamper(move |_, mut message| {
        match &mut message {
            Message::Ask { query: Query::Keeper(keeper::Query::Read { at, .. }), .. } => {
                *at = stuck.lock().map_or(*at, At::Exactly);
            }
            sent if fixtures::needs_block(sent) => *stuck.lock() = None,
            _ => {}
        }
        vec![message]
    });
    broker
}

async fn start() -> (Federation, Broker) {
    let federation = Federation::start().await;
    let broker = federation.broker(0).0;
    (federation, broker)
}

/// Writes a key, and waits until every peer has that block.
async fn write(federation: &Federation, broker: &Broker, name: &str, text: Option<&str>) -> Height {
    let done = broker.request().put(&[(key(name), text.map(value))]).await.unwrap();
    let height = done.position.unwrap().height;
    tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    federation.reach(height).await;
    height
}

fn won(slots: &[&str]) -> Won {
    Won { keys: slots.iter().map(|slot| key(slot)).collect(), value: value("L1") }
}

#[tokio::test(start_paused = true)]
async fn a_move_that_has_not_seen_the_booking_still_releases_it() {
    let (federation, ahead) = start().await;
    let behind = lagging(&federation).await;
    write(&federation, &ahead, A, Some("L1")).await;
    let moved = behind.request().move_to(won(&[A]), vec![vec![key(B)]]).await.unwrap();
    assert_eq!(moved.value, Booked::Choice(0));
    assert_eq!(get(behind.client(), A).await, None);
}

#[tokio::test(start_paused = true)]
async fn a_release_that_has_not_seen_the_booking_is_not_skipped() {
    for name in [Some("release L1"), None] {
        let (federation, ahead) = start().await;
        let behind = lagging(&federation).await;
        write(&federation, &ahead, A, Some("L1")).await;
        let request = name.into_iter().fold(behind.request(), |request, name| request.key(name));
        assert!(request.release(&won(&[A])).await.unwrap().value, "{name:?}");
        assert_eq!(get(behind.client(), A).await, None);
    }
}

#[tokio::test(start_paused = true)]
async fn a_booking_that_has_not_seen_a_release_gets_the_slot() {
    for (name, slots, load) in [(Some("L2"), &[A][..], "L2"), (None, &[A, B], "L2"), (None, &[A], "L1")] {
        let (federation, ahead) = start().await;
        write(&federation, &ahead, A, Some("L1")).await;
        let behind = lagging(&federation).await;
        write(&federation, &ahead, A, None).await;
        let request = name.into_iter().fold(behind.request(), |request, name| request.key(name));
        assert_eq!(request.book(&booking(slots, load)).await.unwrap().value, Booked::Choice(0), "{slots:?}");
        assert_eq!(get(behind.client(), A).await.unwrap(), load);
    }
}

#[tokio::test(start_paused = true)]
async fn a_named_refusal_is_not_stored_on_a_value_that_has_changed() {
    let (federation, ahead) = start().await;
    let (adding, asking) = (lagging(&federation).await, lagging(&federation).await);
    write(&federation, &ahead, A, Some("10")).await;
    let is_there = |tx: harborline_client::Tx| async move { Ok(tx.get(&key(A)).await?.is_some()) };
    assert!(asking.request().key("ask").transact(is_there).await.unwrap().value);
    assert_eq!(adding.request().key("add").add(&[(key(A), -4)]).await.unwrap().value, Some(vec![6]));
}

#[tokio::test(start_paused = true)]
async fn asking_again_for_ones_own_booking_finds_it_and_books_no_fallback() {
    let (federation, broker) = start().await;
    let slots =
        Booking { also: vec![(key("@b0/loads/L1"), Some(value("booked")))], ..booking(&[A, B], "L1") };
    let first = broker.request().book(&slots).await.unwrap();
    let again = broker.request().book(&slots).await.unwrap();
    assert_eq!((again.value, again.is_repeat, again.position), (Booked::Choice(0), true, first.position));
    assert_eq!(get(broker.client(), B).await, None);

    // The same words from a rival are another booking. With other writes beside them, they take no second slot.
    let (rival, _) = federation.broker(1);
    rival.client().header(first.position.unwrap().height).await.unwrap();
    assert_eq!(rival.request().book(&booking(&[A], "L1")).await.unwrap().value, Booked::Taken);
    put(&broker, "@b0/loads/L1", "changed").await;
    assert_eq!(broker.request().book(&slots).await.unwrap().value, Booked::Taken);
    assert_eq!(get(broker.client(), B).await, None);
}

#[tokio::test(start_paused = true)]
async fn a_move_may_overlap_its_old_slot_and_then_writes_all_of_the_new() {
    let (_federation, broker) = start().await;
    let slots = ["held/d/0800", "held/d/0830", "held/d/0900"];
    broker.request().book(&Booking::new(vec![won(&slots[..2]).keys], value("L1"))).await.unwrap();
    let shift =
        async || broker.request().move_to(won(&slots[..2]), vec![won(&slots[1..]).keys]).await.unwrap();
    let (moved, again) = (shift().await, shift().await);
    assert_eq!((moved.value, moved.is_repeat), (Booked::Choice(0), false));
    assert_eq!((again.value, again.is_repeat, again.position), (moved.value, true, moved.position));
    let rows = broker.client().get(&won(&slots).keys, Height(0)).await.unwrap().rows;
    assert!(rows.iter().all(|row| Some(row.row().unwrap().position) == moved.position));
    assert!(rows.iter().map(|row| row.value().is_some()).eq([false, true, true]));
}

#[tokio::test(start_paused = true)]
async fn asking_again_through_a_client_that_has_not_seen_the_booking_takes_no_second_slot() {
    let (federation, ahead) = start().await;
    let behind = lagging(&federation).await;
    let wanted = booking(&[A, B], "L1");
    assert_eq!(ahead.request().book(&wanted).await.unwrap().value, Booked::Choice(0));
    assert_eq!(
        behind.request().book(&wanted).await.unwrap().value,
        Booked::Choice(0),
        "one load has two slots"
    );
}
