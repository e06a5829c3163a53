//! What an appointment costs in round trips, beside a plain key.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use client::Booking;
use freight::{AppointmentRequest, MoveRequest, SpaceRequest};
use proofs::codec::encode;
use protocol::wire::{Message, Question, keeper};

use super::tap::Sent;
use super::{DAY, at, plan, wish};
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
                &AppointmentRequest {
                    details: serde_json::json!({"notes": "n".repeat(58)}).as_object().cloned(),
                    ..AppointmentRequest::new(&format!("F{attempt}"), &at("08:00"), 90, "L1234567")
                },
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
    assert!(at_new_facility <= held + 1 && at_known_facility <= open);

    let sent = sent.lock();
    let submitted = sent.iter().flat_map(|(_, message)| match message {
        Message::Submit { transactions, .. } => &transactions[..],
        _ => &[],
    });
    let booking = submitted.map(|each| &each.transaction).find(|it| it.name_count() > 0).unwrap();
    let (offer, bytes) = (booking.offer(), encode(booking).len());
    println!("any of 60 doors, with 70 bytes of details, takes {bytes} bytes");
    assert_eq!(
        (offer.claims.as_ref().unwrap().takes.len(), offer.common.writes.len(), offer.holders.len()),
        (1, 1, 0)
    );
    assert!(bytes <= 550, "{bytes}");
}

#[test]
fn a_gateways_appointment_at_any_of_60_doors_weighs_at_most_900() {
    let federation = Federation::start("--peers 2 --brokers 2");
    let [owner, broker] = &federation.peers[..] else { unreachable!() };
    owner.expect(200, "PUT /v1/facilities/F", plan(&["1-60"]));
    federation.settle();
    // The first finds every door free, and the others pass some over.
    for load in ["L1", "L2", "L3"] {
        let request = super::with(
            wish("F", "08:00", 90, load),
            serde_json::json!({"details": {"notes": "n".repeat(58)}}),
        );
        let weight = crate::harness::eventually("a booking has a block to itself", || {
            let key = rand::random::<u64>().to_string();
            let (_, answer) =
                broker.ask("POST /v1/appointments", &[("idempotency-key", &key)], &request.to_string());
            assert_eq!(answer["result"], "booked");
            let block = broker.get(&format!("/v1/blocks/{}", answer["height"]));
            block["weight"].as_u64().filter(|_| block["transactions"] == 1)
        });
        assert!(weight <= 900, "{weight}");
    }
}

/// Whether `work` sends a proof of freshness.
async fn proves_freshness<T>(sent: &Sent, work: impl Future<Output = Result<T, freight::Error>>) -> bool {
    count_proofs(sent, work).await > 0
}

async fn count_proofs<T>(sent: &Sent, work: impl Future<Output = Result<T, freight::Error>>) -> usize {
    sent.lock().clear();
    Box::pin(work).await.unwrap();
    let sent = sent.lock();
    // A nonce that follows another with no read between them is only a hedge.
    let steps = sent.iter().filter_map(|(_, message)| match message {
        Message::Ask { question: Question::Keeper(_), .. } => Some(false),
        message => fixtures::is_nonce(message).then_some(true),
    });
    let mut are_nonces = Vec::from_iter(steps);
    are_nonces.dedup();
    are_nonces.into_iter().filter(|is_nonce| *is_nonce).count()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_minutes_sleep_ends_any_proof_even_one_made_within_the_request() {
    let federation = Federation::start("--peers 2");
    federation.peers[0].expect(200, "PUT /v1/facilities/F", plan(&["1-9"]));
    let (client, sent, sleep) = federation.sleeping_client();
    let (_, freight) = federation.program(&client, 1).await;
    client.fresh_height().await.unwrap();
    for (load, within, proofs) in [("L1", Duration::ZERO, 1), ("L2", client::Lease::TERM, 2)] {
        for (clock, key) in [("08:00", Some(load)), ("10:00", None)] {
            sleep.lock().slept += client::Lease::TERM;
            sleep.lock().at_next_read = within;
            let request = AppointmentRequest::new("F", &at(clock), 60, load);
            let count = count_proofs(&sent, freight.book(&request, key)).await;
            assert!(count >= proofs, "{load} was sealed on a proof that was a minute old");
        }
    }
    let id =
        freight.book(&AppointmentRequest::new("F", &at("12:00"), 60, "L3"), None).await.unwrap().value.id;
    sleep.lock().slept += client::Lease::TERM;
    let cancel = freight.cancel(&id, None, Some("cancel"));
    assert!(proves_freshness(&sent, cancel).await, "a marker was named on a proof that was a minute old");
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_first_booking_proves_freshness_unless_either_broker_demands_it() {
    let federation = Federation::start("--peers 2");
    federation.peers[0].expect(200, "PUT /v1/facilities/F0", plan(&["1-9"]));
    federation.peers[1].expect(200, "PUT /v1/facilities/F1", plan(&["1-9"]));
    let (client, sent) = federation.tapped_client(Duration::ZERO);
    let programs = [federation.program(&client, 0).await.1, federation.program(&client, 1).await.1];
    let book = async |broker: usize, facility, key: Option<&str>| {
        let request = AppointmentRequest::new(facility, &at("08:00"), 60, &rand::random::<u64>().to_string());
        programs[broker].book(&request, key).await
    };
    assert!(proves_freshness(&sent, book(1, "F0", Some("first"))).await);
    assert!(!proves_freshness(&sent, book(1, "F0", Some("second"))).await);
    assert!(!proves_freshness(&sent, book(1, "F0", None)).await);
    let id = book(1, "F0", None).await.unwrap().value.id;
    let to = MoveRequest { start: at("11:00"), door: None, minutes: None, replaces: None };
    assert!(!proves_freshness(&sent, programs[1].move_to(&id, &to, Some("move"))).await);
    assert!(!proves_freshness(&sent, programs[1].cancel(&id, None, Some("cancel"))).await);

    // The choice outlasts a later change of key.
    for (flag, is_demanded) in [("--fresh-proofs true", true), ("", true), ("--fresh-proofs false", false)] {
        federation.until_it_waits(format!("rekey --sealing-only --broker b0 {flag}").trim());
        client.fresh_height().await.unwrap();
        assert_eq!(proves_freshness(&sent, book(1, "F0", None)).await, is_demanded);
        assert_eq!(proves_freshness(&sent, book(0, "F1", Some(&format!("own{flag}")))).await, is_demanded);
        assert!(!proves_freshness(&sent, book(1, "F1", None)).await);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_answer_rests_on_the_lease_of_a_program_that_lags() {
    let federation = Federation::start("--peers 2");
    let [owner, acme] = &federation.peers[..] else { panic!() };
    for (facility, is_keyed) in [("F", false), ("G", true)] {
        let request = |clock| AppointmentRequest::new(facility, &at(clock), 60, "L");
        let (lagging, _) = federation.lagging_program(1).await;
        owner.expect(200, &format!("PUT /v1/facilities/{facility}"), plan(&["A"]));
        lagging.book(&request("06:00"), is_keyed.then_some("new")).await.expect("the facility exists");

        let id = owner.appoint(wish(facility, "08:00", 60, "L0"));
        let (lagging, _) = federation.lagging_program(1).await;
        owner.expect(200, &format!("DELETE /v1/appointments/{id}"), serde_json::Value::Null);
        lagging.book(&request("08:00"), is_keyed.then_some("freed")).await.expect("the door is free");
    }

    owner.expect(200, "PUT /v1/facilities/H", plan(&["A", "B"]));
    let (lagging, _) = federation.lagging_program(1).await;
    acme.ask(
        "POST /v1/appointments",
        &[("idempotency-key", "twin")],
        &wish("H", "08:00", 60, "L").to_string(),
    );
    let again = lagging.book(&AppointmentRequest::new("H", &at("08:00"), 60, "L"), None).await;
    assert!(again.unwrap().is_repeat, "a twin was booked");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_program_that_lags_does_not_store_taken_beside_a_holder_that_has_been_expelled() {
    let federation = Federation::start("--peers 5");
    federation.peers[0].expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    federation.peers[4].appoint(wish("F", "08:00", 60, "L0"));
    federation.out("resolution propose change --remove b4");
    (0..4).for_each(|broker| _ = federation.out(&format!("resolution sign change --broker b{broker}")));
    let (lagging, _) = federation.lagging_program(1).await;
    federation.out("resolution submit change");
    let request = AppointmentRequest::new("F", &at("08:00"), 60, "L");
    lagging.book(&request, Some("in")).await.expect("the door is free");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_program_that_lags_does_not_store_an_old_count_of_the_pallets_left() {
    let federation = Federation::start("--peers 2");
    federation.peers[0].expect(200, &format!("PUT /v1/trailers/T/{DAY}"), serde_json::json!({"pallets": 4}));
    let request = |pallets| SpaceRequest { pallets, load: "L".into(), details: None };
    let (_, owner) = federation.program(&federation.tapped_client(Duration::ZERO).0, 0).await;
    let (lagging, _) = federation.lagging_program(1).await;
    owner.book_space("T", DAY, &request(3), None).await.unwrap();
    let refusal = lagging.book_space("T", DAY, &request(5), Some("in")).await.unwrap_err();
    assert!(refusal.to_string().contains("has 1 of its 4"), "{refusal}");
}
