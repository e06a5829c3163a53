//! What an appointment costs in round trips, beside a plain key.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use client::Booking;
use freight::AppointmentRequest;
use proofs::codec::encode;
use protocol::keeper;
use protocol::message::{Message, Question};

use super::tap::Sent;
use super::{at, plan};
use crate::harness::Federation;

/// Each message is held this long, so one that waited for another's answer is sent at least this much later.
const DELAY: Duration = Duration::from_millis(100);
/// A slow peer, or a block that ends between two reads, can add a trip to any one try.
const TRIES: usize = 5;

/// The fewest round trips that a try took, up to and including its submission. A proof of freshness is not
/// counted.
async fn round_trips(sent: &Sent, book: impl AsyncFn(usize)) -> usize {
    let mut fewest = usize::MAX;
    for attempt in 0..TRIES {
        sent.lock().clear();
        book(attempt).await;
        let (mut asked, mut trips, mut began) = (BTreeSet::new(), 0, None::<Instant>);
        for (time, message) in sent.lock().iter() {
            // The same question to a second peer is no new trip, and following the log goes on in the background.
            let (is_new, is_last) = match message {
                Message::Ask {
                    question: Question::Keeper(keeper::Question::Read { keys, at, .. }), ..
                } => (asked.insert(encode(&(keys, at))), false),
                Message::Ask {
                    question: question @ (Question::Keeper(_) | Question::Registry(_)), ..
                } => (asked.insert(encode(question)), false),
                Message::Submit { transactions, .. } => {
                    (false, transactions.iter().any(|each| each.transaction.name_count() > 0))
                }
                _ => (false, false),
            };
            if (is_new || is_last) && began.is_none_or(|began| *time - began >= DELAY) {
                (trips, began) = (trips + 1, Some(*time));
            }
            if is_last {
                break;
            }
        }
        fewest = fewest.min(trips);
    }
    fewest
}

#[tokio::test]
async fn an_appointment_takes_at_most_one_more_round_trip_than_a_key() {
    let federation = Federation::start("");
    let doors = ["1-60"];
    for facility in 0..TRIES {
        federation.peers[0].expect(200, &format!("PUT /v1/facilities/F{facility}"), plan(&doors));
    }
    let (client, sent) = federation.tapped_client(DELAY);
    let (broker, freight) = federation.program(&client, 1).await;
    let key = async |namespace: &str, attempt: usize| {
        let slot = vec![format!("{namespace}/F/{attempt}").parse().unwrap()];
        broker.request().book(&Booking::new(vec![slot], "L".parse().unwrap())).await.unwrap();
    };
    let appointment = async |attempt: usize| {
        freight
            .book(
                &AppointmentRequest::new(&format!("F{attempt}"), &at("08:00"), 90, "L"),
                Some(&rand::random::<u64>().to_string()),
            )
            .await
            .unwrap();
    };
    let open = round_trips(&sent, async |attempt| key("dock", attempt).await).await;
    let held = round_trips(&sent, async |attempt| key("held", attempt).await).await;
    let at_new_facility = round_trips(&sent, &appointment).await;
    let at_known_facility = round_trips(&sent, &appointment).await;
    println!(
        "open key {open}, held key {held}, new facility {at_new_facility}, known facility {at_known_facility}"
    );
    assert!(open >= 2, "a key takes a read and a submission");
    assert!(at_new_facility <= held + 1 && at_known_facility <= open + 1);

    let sent = sent.lock();
    let submitted = sent.iter().flat_map(|(_, message)| match message {
        Message::Submit { transactions, .. } => &transactions[..],
        _ => &[],
    });
    let booking = submitted.map(|each| &each.transaction).find(|it| it.name_count() > 0).unwrap();
    let (offer, bytes) = (booking.offer(), encode(booking).len());
    println!("any of 60 doors takes {bytes} bytes");
    assert_eq!(
        (offer.claims.as_ref().unwrap().takes.len(), offer.common.writes.len(), offer.holders.len()),
        (1, 1, 0)
    );
    assert!(bytes < 1000, "{bytes}");
}
