//! What an appointment costs in round trips, beside a plain key.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use client::{Booking, Client};
use freight::{AppointmentRequest, MoveRequest, SpaceRequest, StopRequest};
use futures::future::try_join_all;
use proofs::Height;
use proofs::codec::encode;
use proofs::transaction::Offer;
use protocol::wire::{Message, Query, keeper};

use super::tap::{Sent, Sleep};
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
            // The same query to a second peer is no new trip, and following the log goes on in the background.
            let (is_new, is_last) = match message {
                Message::Ask { query: Query::Keeper(keeper::Query::Read { keys, at, .. }), .. } => {
                    (asked.insert(encode(&(keys, at))), false)
                }
                Message::Ask { query: query @ (Query::Keeper(_) | Query::Registry(_)), .. } => {
                    (asked.insert(encode(query)), false)
                }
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
async fn an_appointment_takes_no_more_round_trips_than_a_key() {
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
    assert!(at_new_facility <= open && at_known_facility <= open);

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

#[tokio::test]
async fn a_new_facility_takes_one_round_of_reads_where_version_1_may_have_written_too() {
    let federation = Federation::with_a_past("");
    for facility in 0..TRIES {
        federation.peers[0].expect(200, &format!("PUT /v1/facilities/F{facility}"), plan(&["A"]));
    }
    let (client, sent) = federation.tapped_client(DELAY);
    let (_, freight) = federation.program(&client, 1).await;
    let book = async |nth: usize| {
        let request = AppointmentRequest::new(&format!("F{nth}"), &at("08:00"), 60, "L1");
        freight.book(&request, Some(&nth.to_string())).await.unwrap();
    };
    assert_eq!(round_trips(&sent, book).await, 2);
}

#[test]
fn a_gateways_appointment_at_any_of_60_doors_weighs_at_most_900() {
    let federation = Federation::start("--peers 2 --brokers 2");
    let [owner, broker] = &federation.peers[..] else { unreachable!() };
    owner.expect(200, "PUT /v1/facilities/F", plan(&["1-60"]));
    federation.settle();
    // A firm's first keyed request also writes the row that guards its request keys, which weighs 66.
    // Then one finds every door free, and the others pass some over.
    for (load, start, most) in
        [("L0", "14:00", 966), ("L1", "08:00", 900), ("L2", "08:00", 900), ("L3", "08:00", 900)]
    {
        let request = super::with(
            wish("F", start, 90, load),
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
        assert!(weight <= most, "{load}: {weight}");
    }
}

/// Whether `work` asks for a proof of freshness, by a nonce or by an empty transaction.
async fn proves_freshness<T>(sent: &Sent, work: impl Future<Output = Result<T, freight::Error>>) -> bool {
    sent.lock().clear();
    Box::pin(work).await.unwrap();
    sent.lock()
        .iter()
        .any(|(_, message)| fixtures::is_nonce(message) || offers(message).any(|it| is_empty(&it)))
}

fn offers(message: &Message) -> impl Iterator<Item = Offer> {
    let submitted = if let Message::Submit { transactions, .. } = message { &transactions[..] } else { &[] };
    submitted.iter().map(|each| each.transaction.offer())
}

fn is_empty(offer: &Offer) -> bool {
    offer.names().count() == 0 && offer.claims.is_none()
}

/// Whether a caller waited for a nonce in any block above `after`, up to `last`.
async fn has_urgent_nonce(client: &Client, after: Height, last: Height) -> bool {
    let headers = try_join_all(after.next().through(last).map(|height| client.header(height))).await.unwrap();
    headers.iter().any(|header| header.nonces.is_some_and(|nonces| nonces.is_urgent))
}

/// Whether the first transaction in `sent` was read at a proof whose nonce was sent after the machine woke.
fn rests_on_a_later_proof(sleep: &Sleep, sent: &Sent, slept_at_first_read: bool) -> bool {
    let sent = Vec::from_iter(sent.lock().drain(..).map(|(_, message)| message));
    let read_height = sent.iter().flat_map(offers).next().unwrap().read_height;
    let is_read = |message: &Message| matches!(message, Message::Ask { query: Query::Keeper(_), .. });
    let earlier = sent.iter().take_while(|message| offers(message).next().is_none());
    let mut awake = earlier.skip_while(|message| slept_at_first_read && !is_read(message));
    match awake.find(|message| fixtures::is_nonce(message)) {
        Some(Message::Ask { query: Query::Fresh { nonce, .. }, .. }) => {
            sleep.written_before.get(nonce).is_some_and(|written| read_height >= *written)
        }
        _ => false,
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn under_leases_a_gateways_first_booking_waits_for_no_proof_whatever_its_disk_held() {
    /// A gateway looks for its enrolment, waits for its first renewal, and then for an idle log's block.
    const LEASE_IS_DUE: Duration = Duration::from_secs(20);
    let federation = Federation::start("--peers 8 --voters 4 --brokers 4");
    let [owner, damaged, _, _, unused, wiped, ..] = &federation.peers[..] else { unreachable!() };
    owner.expect(200, "PUT /v1/facilities/F", plan(&["1-9"]));
    (0..2).for_each(|broker| federation.allow_leases(broker));
    let _kiosk = federation.join("kiosk", "--kiosk --broker b0");
    damaged.kill();
    std::fs::write(damaged.data.join("gateway.header"), [0; 700]).unwrap();
    let _damaged = damaged.restart();
    damaged.wait_until_serving();
    wiped.kill();
    std::fs::remove_dir_all(&wiped.data).unwrap();
    let _wiped = wiped.restart();
    wiped.wait_until_serving();
    tokio::time::sleep(LEASE_IS_DUE).await;

    let observer = federation.tapped_client(Duration::ZERO).0;
    for peer in [unused, damaged, wiped] {
        assert!(peer.data.join("gateway.header").exists());
        let (before, request) = (Height(owner.height()), wish("F", "08:00", 60, &peer.name).to_string());
        let (_, answer) = peer.ask("POST /v1/appointments", &[("idempotency-key", &peer.name)], &request);
        assert_eq!(answer["result"], "booked", "{answer}");
        let booked = Height(answer["height"].as_u64().unwrap());
        assert!(!has_urgent_nonce(&observer, before, booked).await, "{} waited for a proof", peer.name);
    }
    let kiosk = federation.path("kiosk").join(owner.data.file_name().unwrap());
    assert!(kiosk.exists() && !kiosk.join("gateway.header").exists(), "a kiosk needs no lease");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_minutes_sleep_ends_any_proof_even_one_made_within_the_request() {
    let federation = Federation::start("--peers 2");
    federation.peers[0].expect(200, "PUT /v1/facilities/F", plan(&["1-9"]));
    (0..2).for_each(|broker| federation.allow_leases(broker));
    let (client, sent, sleep) = federation.sleeping_client().await;
    let (_, freight) = federation.program(&client, 1).await;
    client.fresh_height().await.unwrap();
    for (load, within, proofs) in [("L1", Duration::ZERO, 1), ("L2", client::Lease::TERM, 2)] {
        for (clock, key) in [("08:00", Some(load)), ("10:00", None)] {
            sleep.lock().slept += client::Lease::TERM;
            sleep.lock().at_next_read = within;
            let request = AppointmentRequest::new("F", &at(clock), 60, load);
            assert!(proves_freshness(&sent, freight.book(&request, key)).await);
            assert!(sent.lock().iter().filter(|(_, message)| fixtures::is_nonce(message)).count() >= proofs);
            let is_recent = rests_on_a_later_proof(&sleep.lock(), &sent, !within.is_zero());
            assert!(is_recent, "{load} was sealed on a proof that was a minute old");
        }
    }
    let id =
        freight.book(&AppointmentRequest::new("F", &at("12:00"), 60, "L3"), None).await.unwrap().value.id;
    sleep.lock().slept += client::Lease::TERM;
    let cancel = freight.cancel(&id, None, Some("cancel"));
    assert!(proves_freshness(&sent, cancel).await, "a marker was named on a proof that was a minute old");
}

#[tokio::test(flavor = "multi_thread")]
async fn every_booking_proves_freshness_unless_both_brokers_allow_leases() {
    let federation = Federation::start("--peers 2");
    federation.peers[0].expect(200, "PUT /v1/facilities/F0", plan(&["1-20"]));
    federation.peers[1].expect(200, "PUT /v1/facilities/F1", plan(&["1-20"]));
    let (client, sent) = federation.tapped_client(Duration::ZERO);
    let programs = [federation.program(&client, 0).await.1, federation.program(&client, 1).await.1];
    let book = async |broker: usize, facility, key: Option<&str>| {
        let request = AppointmentRequest::new(facility, &at("08:00"), 60, &rand::random::<u64>().to_string());
        programs[broker].book(&request, key).await
    };
    assert!(proves_freshness(&sent, book(1, "F0", Some("first"))).await);
    assert!(proves_freshness(&sent, book(1, "F1", None)).await);
    federation.allow_leases(1);
    assert!(proves_freshness(&sent, book(1, "F0", None)).await);
    assert!(proves_freshness(&sent, book(1, "F0", None)).await, "the owner has not allowed leases");
    federation.allow_leases(0);
    book(0, "F1", None).await.unwrap();
    assert!(!proves_freshness(&sent, book(1, "F0", Some("second"))).await);
    assert!(!proves_freshness(&sent, book(1, "F0", None)).await);
    let id = book(1, "F0", None).await.unwrap().value.id;
    let to = MoveRequest {
        start: at("11:00"),
        door: None,
        minutes: None,
        replaces: None,
        give_up_approval: false,
    };
    assert!(!proves_freshness(&sent, programs[1].move_to(&id, &to, Some("move"))).await);
    assert!(!proves_freshness(&sent, programs[1].cancel(&id, None, Some("cancel"))).await);
    let stop =
        StopRequest { facility: "F0".into(), start: at("11:00"), minutes: 60, ..StopRequest::default() };
    let put = || programs[1].put_stop(("S", "1"), &stop, Some("stop"));
    put().await.unwrap();
    assert!(proves_freshness(&sent, put()).await, "a repeat says what has become of its appointment");

    // The choice outlasts a later change of key.
    for (flag, is_demanded) in [("--fresh-proofs true", true), ("", true), ("--fresh-proofs false", false)] {
        federation.until_it_waits(format!("rekey --sealing-only --broker b0 {flag}").trim());
        client.fresh_height().await.unwrap();
        book(0, "F1", None).await.expect("a program learns its own broker's choice by booking");
        assert_eq!(proves_freshness(&sent, book(1, "F0", None)).await, is_demanded);
        assert_eq!(proves_freshness(&sent, book(0, "F1", Some(&format!("own{flag}")))).await, is_demanded);
        assert!(!proves_freshness(&sent, book(1, "F1", None)).await);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_answer_rests_on_the_lease_of_a_program_that_lags() {
    let federation = Federation::start("--peers 2");
    let [owner, acme] = &federation.peers[..] else { panic!() };
    (0..2).for_each(|broker| federation.allow_leases(broker));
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
    (0..2).for_each(|broker| federation.allow_leases(broker));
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
    (0..2).for_each(|broker| federation.allow_leases(broker));
    let request = |pallets| SpaceRequest { pallets, load: "L".into(), details: None };
    let (_, owner) = federation.program(&federation.tapped_client(Duration::ZERO).0, 0).await;
    let (lagging, _) = federation.lagging_program(1).await;
    owner.book_space("T", DAY, &request(3), None).await.unwrap();
    let refusal = lagging.book_space("T", DAY, &request(5), Some("in")).await.unwrap_err();
    assert!(refusal.to_string().contains("has 1 of its 4"), "{refusal}");
}

/// The freed hour is in another page than the stop that would be refused.
#[tokio::test(flavor = "multi_thread")]
async fn a_program_that_lags_does_not_store_taken_for_a_trip_whose_stops_fit() {
    let federation = Federation::start("--peers 2");
    let owner = &federation.peers[0];
    (0..2).for_each(|broker| federation.allow_leases(broker));
    let mut plan = plan(&["A"]);
    (plan["slot_minutes"], plan["hours"]["mon"]) = (60.into(), serde_json::json!(["06:00", "23:00"]));
    owner.expect(200, "PUT /v1/facilities/F", plan);
    let gone = owner.appoint(wish("F", "17:00", 60, "L0"));
    owner.appoint(wish("F", "19:00", 120, "L1"));
    let (lagging, _) = federation.lagging_program(1).await;
    owner.expect(200, &format!("DELETE /v1/appointments/{gone}"), serde_json::Value::Null);
    let stop = |(start, latest)| AppointmentRequest {
        latest_start: Some(at(latest)),
        ..AppointmentRequest::new("F", &at(start), 60, start)
    };
    let appointments = [("17:00", "18:00"), ("18:00", "20:00")].map(stop).into();
    let trip = lagging.book_trip(&freight::TripRequest { appointments, space: None }, Some("trip")).await;
    let starts =
        Vec::from_iter(trip.expect("both stops fit").value.appointments.into_iter().map(|it| it.start));
    assert_eq!(starts, [at("17:00"), at("18:00")]);
}
