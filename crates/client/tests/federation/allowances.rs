//! A client refuses work only if all the servers that could take it admit no more, and then does so at once.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use freight::{AppointmentRequest, BatchRequest, RowResult, Stranding};
use futures::FutureExt;
use futures::future::join_all;
use harborline_client::{Broker, Client, Config, Error, with_retry_after};
use proofs::Height;
use protocol::Message;
use protocol::wire::{Allowance, Answer, Query, Rejection, Service, Window};
use tokio::time::{Instant, sleep};

use crate::answers::turn_back;
use crate::doors::{Dock, desk_of, time};
use crate::harness::{Federation, Wire, booking, broker_of, key, peer_key, put};

const SECOND: Duration = Duration::from_secs(1);
const BUSY: Rejection = Rejection::Busy { retry_after_ms: 250 };

pub fn nothing_of(service: Service) -> Message {
    Message::Allowance(service, Allowance::Shedding(Window::of(0.0)))
}

/// Books 50 a second for 2 s. Returns how many were refused, each of which must be within a second.
async fn count_refusals(broker: &Broker, folder: &str) -> usize {
    let book = async |number: u32| {
        sleep(SECOND / 50 * number).await;
        let began = Instant::now();
        let error =
            broker.request().book(&booking(&[&format!("dock/{folder}/{number}")], "L1")).await.err()?;
        assert!(matches!(error, Error::Overloaded { .. }) && began.elapsed() < SECOND, "{error}");
        Some(())
    };
    join_all((0..100).map(book)).await.into_iter().flatten().count()
}

#[tokio::test(start_paused = true)]
async fn a_client_holds_writes_back_when_batchers_are_busy_but_not_when_strangers_crowd_them() {
    let federation = Federation::start().await;
    let id = federation.genesis.id();
    for (why, is_any_refused) in [(BUSY, true), (Rejection::Crowded, false)] {
        let ((broker, wire), until) = (federation.broker(0), Instant::now() + 6 * SECOND);
        wire.tamper(move |_, message| {
            match turn_back(id, &message, why).filter(|_| Instant::now() < until) {
                Some(no) if why == BUSY => vec![nothing_of(Service::Writes), no],
                no => vec![no.unwrap_or(message)],
            }
        });
        assert_eq!(count_refusals(&broker, &is_any_refused.to_string()).await > 0, is_any_refused, "{why:?}");
        assert_eq!(count_refusals(&broker, &format!("after-{is_any_refused}")).await, 0);
    }
}

/// The first `count` proxies that are sent a transaction say "busy", and admit nothing from then on.
fn have_proxies_lie(federation: &Federation, wire: &Wire, count: usize) {
    let (id, mut liars) = (federation.genesis.id(), Vec::new());
    wire.tamper(move |peer, message| {
        let no = turn_back(id, &message, BUSY);
        liars.extend((no.is_some() && liars.len() < count && !liars.contains(&peer)).then_some(peer));
        match message {
            Message::Submit { .. } | Message::WantAllowance(_) if liars.contains(&peer) => {
                [nothing_of(Service::Writes)].into_iter().chain(no).collect()
            }
            message => vec![message],
        }
    });
}

#[tokio::test(start_paused = true)]
async fn two_proxies_of_three_that_admit_nothing_get_no_booking_refused() {
    let federation = Federation::start().await;
    let (broker, wire) = federation.broker(0);
    have_proxies_lie(&federation, &wire, 2);
    for folder in ["a", "b", "c"] {
        assert_eq!(count_refusals(&broker, folder).await, 0);
    }
}

/// After ten idle seconds, makes 50 bookings at once that each take over a second. Returns how many failed.
async fn count_refusals_of_a_burst(liars: usize) -> usize {
    let federation = Federation::start().await;
    let (broker, wire) = federation.broker(0);
    have_proxies_lie(&federation, &wire, liars);
    assert_eq!(count_refusals(&broker, "before").await, 0);
    sleep(10 * SECOND).await;
    let book = async |number: u32| {
        broker.request().think(SECOND).book(&booking(&[&format!("dock/burst/{number}")], "L1")).await.err()
    };
    join_all((0..50).map(book)).await.into_iter().flatten().count()
}

#[tokio::test(start_paused = true)]
async fn one_lying_proxy_gets_none_of_an_idle_clients_burst_refused() {
    assert_eq!(count_refusals_of_a_burst(1).await, 0);
}

#[tokio::test(start_paused = true)]
async fn two_lying_proxies_get_none_of_an_idle_clients_burst_refused() {
    let refused = count_refusals_of_a_burst(2).await;
    assert!(refused == 0, "{refused} of the burst were refused");
}

/// Books a batch of 1,000 while the proxies admit nothing for a `spell`. Returns how many were booked, when the caller is told
/// to come back, and how long it took.
async fn book_a_batch(spell: Duration, request_key: Option<&str>) -> (usize, Option<Duration>, Duration) {
    let dock = Dock::open().await;
    dock.edit(&["A"], 15, Stranding::Refuse).await.unwrap();
    let (client, wire) = dock.federation.client();
    let (desk, began) = (desk_of(&client, 1).await, Instant::now());
    wire.tamper(move |_, message| match message {
        Message::WantAllowance(None) if began.elapsed() < spell => vec![nothing_of(Service::Writes)],
        Message::Receipts { .. } if began.elapsed() < spell => vec![nothing_of(Service::Writes), message],
        message => vec![message],
    });
    let row = |hour: u32| AppointmentRequest::new("F", &time(60 * hour), 60, &format!("L{hour}"));
    let batch =
        BatchRequest { appointments: (1..=20).map(row).collect(), weeks: Some(50), ..Default::default() };
    let (batch, retry_after) = with_retry_after(desk.book_batch(&batch, request_key)).await;
    let booked = batch.unwrap().rows.iter().filter(|row| row.result == RowResult::Booked).count();
    (booked, retry_after, began.elapsed())
}

#[tokio::test(start_paused = true)]
async fn a_short_overload_only_delays_a_batch() {
    for request_key in [None, Some("week 1")] {
        let (booked, retry_after, _) = book_a_batch(3 * SECOND, request_key).await;
        assert_eq!((booked, retry_after), (1000, None));
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_overload_ends_a_batch_and_says_when_to_come_back() {
    let (booked, retry_after, took) = book_a_batch(600 * SECOND, None).await;
    assert!(booked < 1000 && retry_after.is_some() && took < 20 * SECOND, "{booked} in {took:?}");
}

#[tokio::test(start_paused = true)]
async fn a_booking_is_refused_before_its_first_read_only_if_no_keeper_admits_that() {
    let federation = Federation::start().await;
    for full in [3, 4] {
        let (broker, wire) = federation.broker(0);
        wire.tamper(move |peer, message| match message {
            Message::Answer { answer: Answer::Keeper(_), .. } if peer < full => {
                vec![nothing_of(Service::Reads), message]
            }
            Message::WantAllowance(Some(_)) if peer < full => vec![nothing_of(Service::Reads)],
            message => vec![message],
        });
        let refused = count_refusals(&broker, &full.to_string()).await;
        assert!(if full == 4 { refused > 90 } else { refused == 0 }, "{refused} with {full} keepers full");
    }
}

#[tokio::test(start_paused = true)]
async fn answers_that_are_all_late_bring_few_more_questions() {
    let (federation, asked) = (Federation::start().await, Arc::new(AtomicUsize::new(0)));
    let counted = asked.clone();
    let client = federation.slow_client(move |_, message| {
        counted.fetch_add(matches!(message, Message::Ask { query: Query::Keeper(_), .. }).into(), Relaxed);
        SECOND * 3 / 2 * matches!(message, Message::Answer { answer: Answer::Keeper(_), .. }).into()
    });
    let read = async |nth| {
        sleep(SECOND / 20 * nth).await;
        client.get(&[key("dock/d/0800")], Height(1)).await.unwrap();
    };
    let busy_log = async {
        let broker = federation.broker(1).0;
        for folder in 0..5 {
            count_refusals(&broker, &folder.to_string()).await;
        }
    };
    futures::join!(join_all((0..200).map(read)), busy_log);
    assert!(asked.load(Relaxed) < 240, "{asked:?} questions for 200 reads");
}

#[tokio::test(start_paused = true)]
async fn a_new_client_lets_in_no_surge_before_its_first_receipt_and_refuses_none_of_it() {
    let (federation, sent) = (Federation::start().await, Arc::new(AtomicUsize::new(0)));
    let ((broker, wire), counted, mut has_receipt) = (federation.broker(0), sent.clone(), false);
    wire.tamper(move |_, message| {
        has_receipt |= matches!(message, Message::Receipts { .. });
        if let (Message::Submit { transactions, .. }, false) = (&message, has_receipt) {
            counted.fetch_add(transactions.len(), Relaxed);
        }
        vec![message]
    });
    join_all((0..1000).map(async |nth| put(&broker, &format!("@b0/{nth}"), "x").await)).await;
    assert_eq!(sent.load(Relaxed), 256);
}

/// The client books once in 3 s, as each of thousands does.
#[tokio::test(start_paused = true)]
async fn a_quiet_client_sends_each_transaction_once_while_an_overload_makes_every_receipt_late() {
    let (federation, copies) = (Federation::start().await, Arc::new(AtomicUsize::new(0)));
    let (counted, overload_at) = (copies.clone(), Instant::now() + 60 * SECOND);
    let (_, wire) = federation.client();
    let (client, inbox) =
        Client::over(Config::new(federation.genesis.clone()), wire.clone(), [1; 32]).unwrap();
    wire.tamper(move |peer, message| {
        let deliver = |delay, message| {
            let inbox = inbox.clone();
            tokio::spawn(sleep(delay).map(move |()| inbox.heard(peer_key(peer), message)));
        };
        let is_overload = Instant::now() >= overload_at;
        if is_overload && matches!(message, Message::Submit { .. } | Message::WantAllowance(None)) {
            counted.fetch_add(matches!(message, Message::Submit { .. }).into(), Relaxed);
            deliver(SECOND / 50, Message::Allowance(Service::Writes, Allowance::Shedding(Window::of(0.3))));
        }
        match message {
            Message::Ask { .. } | Message::Submit { .. } => return vec![message],
            Message::Receipts { .. } if is_overload => deliver(SECOND * 3 / 2, message),
            _ => deliver(Duration::ZERO, message),
        }
        Vec::new()
    });
    let broker = broker_of(&client, 0);
    for _ in 0..30 {
        tokio::join!(put(&broker, "@b0/a", "x"), sleep(3 * SECOND));
    }
    assert_eq!(copies.load(Relaxed), 10);
}

#[tokio::test(start_paused = true)]
async fn in_a_long_stall_new_bookings_are_refused_at_once() {
    let federation = Federation::start().await;
    let broker = broker_of(&federation.client().0, 0);
    assert_eq!(count_refusals(&broker, "before").await, 0);
    federation.stall();
    for slot in ["dock/a/1", "dock/a/2"] {
        let broker = broker.clone();
        tokio::spawn(async move { broker.request().book(&booking(&[slot], "L1")).await.is_ok() });
    }
    sleep(15 * SECOND).await;
    assert_eq!(count_refusals(&broker, "during").await, 100);
}
