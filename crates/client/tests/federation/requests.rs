//! What brokers ask for, in a federation where nobody lies.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use harborline_client::{
    Booked, Booking, Broker, Choice, Done, Ending, Error, Evidence, FirstUse, Outcome, Tx, Won,
};
use parking_lot::Mutex;
use proofs::outcome::Verdict;
use proofs::read::HolderProof;
use proofs::transaction::{Offer, Read};
use proofs::{BrokerId, Height, Key};
use protocol::Message;
use tokio::time::Instant;

use crate::harness::{Federation, Wire, booking, broker_of, get, key, put, value, won};

const A: &str = "dock/d/0800";
const B: &str = "dock/d/0900";

#[tokio::test(start_paused = true)]
async fn a_booking_is_made_moved_and_released() {
    let federation = Federation::start().await;
    let ((broker, _), (rival, _)) = (federation.broker(0), federation.broker(1));
    let height = put(&rival, "dock/a/0800", "theirs").await;
    broker.client().header(height).await.unwrap();
    let also = vec![(key("@b0/loads/L1"), Some(value("yes")))];
    let first = Booking { also, ..booking(&["dock/a/0800", "dock/a/0830", "dock/b/0900"], "L1") };
    let mut attempts = Vec::new();
    assert_eq!(broker.request().record(&mut attempts).book(&first).await.unwrap().value, Booked::Choice(1));
    assert_eq!(attempts[0].reads.len(), 3);
    assert_eq!(attempts[0].checked, ["dock/a/0800", "dock/a/0830"].map(|slot| Read::Key(key(slot))));
    assert_eq!(attempts[0].writes, [first.also[0].clone(), (key("dock/a/0830"), Some(value("L1")))]);

    let won = |slot| won(slot, "L1");
    let stuck = broker.request().move_to(won("dock/a/0830"), vec![vec![key("dock/a/0800")]]).await.unwrap();
    assert!(stuck.value == Booked::Taken && stuck.receipt.is_none());
    assert_eq!(get(broker.client(), "dock/a/0830").await.unwrap(), "L1");
    broker.request().move_to(won("dock/a/0830"), vec![vec![key("dock/b/0900")]]).await.unwrap();
    assert_eq!(get(broker.client(), "dock/a/0830").await, None);

    assert!(!broker.request().release(&won("dock/a/0800")).await.unwrap().value);
    assert!(broker.request().release(&won("dock/b/0900")).await.unwrap().value);
    assert_eq!(get(broker.client(), "dock/b/0900").await, None);
}

/// Returns each broker's result and number of transactions.
async fn race(federation: &Federation, dock: &str, offers: bool) -> Vec<(Booked, usize)> {
    let slots: Vec<_> = (0..8).map(|slot| vec![key(&format!("dock/{dock}/{slot}"))]).collect();
    let run = async |number| {
        let ((broker, _), mut attempts) = (federation.broker(number), Vec::new());
        let request = broker.request().record(&mut attempts);
        let request = if offers { request } else { request.plain_retries() };
        let booked =
            request.book(&Booking::new(slots.clone(), value(&number.to_string()))).await.unwrap().value;
        (booked, attempts.iter().filter(|attempt| attempt.sent.is_some()).count())
    };
    join_all((0..16).map(run)).await
}

#[tokio::test(start_paused = true)]
async fn a_race_gives_each_slot_to_one_broker_and_offers_need_no_second_transaction() {
    let federation = Federation::start().await;
    for (dock, offers) in [("a", true), ("b", false)] {
        let results = race(&federation, dock, offers).await;
        let slot = |(booked, _): &(Booked, usize)| {
            if let Booked::Choice(slot) = booked { Some(*slot) } else { None }
        };
        assert_eq!(results.iter().filter_map(slot).count(), 8);
        assert_eq!(results.iter().filter_map(slot).collect::<BTreeSet<_>>().len(), 8);
        assert_eq!(results.iter().map(|(_, sent)| *sent).max(), Some(if offers { 1 } else { 8 }));
    }
}

#[tokio::test(start_paused = true)]
async fn a_run_replays_exactly() {
    let run = || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
        runtime.unwrap().block_on(async {
            let (began, federation) = (Instant::now(), Federation::with_epochs_of(6).await);
            (
                race(&federation, "a", false).await,
                federation.client().0.latest().await.unwrap().id(),
                began.elapsed(),
            )
        })
    };
    assert_eq!(std::thread::spawn(run).join().unwrap(), std::thread::spawn(run).join().unwrap());
}

#[tokio::test(start_paused = true)]
async fn sixteen_brokers_add_to_one_counter() {
    let federation = Federation::start().await;
    let began = Instant::now();
    let add = async |number, delta| {
        federation.broker(number).0.request().add(&[(key("dock/a/count"), delta)]).await
    };
    let sums = join_all((0..16).map(|number| add(number, 1))).await;
    // The clock is virtual, so this does not depend on the machine.
    assert!(began.elapsed() < Duration::from_secs(15), "{:?}", began.elapsed());
    let sums: BTreeSet<_> = sums.into_iter().map(|done| done.unwrap().value.unwrap()[0]).collect();
    assert!(sums.into_iter().eq(1..=16));
    assert_eq!(add(0, -17).await.unwrap().value, None);
}

#[tokio::test(start_paused = true)]
async fn sixteen_brokers_put_to_one_key_at_their_first_attempt_and_its_history_has_them_all() {
    let (federation, gate) = (Federation::start().await, key("dock/a/gate"));
    let put = async |number: u32| {
        let (writes, mut attempts) = ([(gate.clone(), Some(value(&number.to_string())))], Vec::new());
        let done = federation.broker(number).0.request().record(&mut attempts).put(&writes).await;
        assert_eq!(attempts.len(), 1);
        (done.unwrap().position.unwrap(), writes[0].1.clone())
    };
    let mut puts = join_all((0..16).map(put)).await;
    puts.sort_by_key(|(position, _)| *position);
    let (client, _) = federation.client();
    let history = client.history(&gate, puts[15].0.height).await.unwrap();
    assert!(history.heights().len() < 8, "{:?}", history.heights());
    let writes = client.writes(&gate, history.heights().to_vec()).await.unwrap();
    assert_eq!(Vec::from_iter(writes.into_iter().map(|each| (each.row.position, each.row.value))), puts);
    assert_eq!(get(&client, "dock/a/gate").await, puts[15].1.as_ref().map(ToString::to_string));
}

#[tokio::test(start_paused = true)]
async fn a_listing_in_a_transaction_has_no_phantoms() {
    let federation = Federation::start().await;
    let claim_if_empty = async |number: u32| {
        let (broker, _) = federation.broker(number);
        let done = broker.transact(|tx| async move {
            let folder = "dock/a/".parse()?;
            if tx.list(&folder).await?.is_empty() {
                tx.put(key(&format!("dock/a/{number}")), value("mine"));
            }
            tx.list(&folder).await
        });
        done.await.unwrap().value
    };
    let seen = join_all((0..4).map(claim_if_empty)).await;
    assert!(seen.iter().all(|rows| rows.len() == 1 && *rows == seen[0]), "{seen:?}");
}

#[tokio::test(start_paused = true)]
async fn a_submission_says_why_it_was_not_saved() {
    let federation = Federation::start().await;
    let (broker, wire) = federation.broker(0);
    let changed_at = put(&broker, "dock/a/0800", "L1").await;
    let submit = async |height, name| {
        let (reads, mut attempts) = ([Read::Key(key("dock/a/0800"))], Vec::new());
        let done = broker.request().record(&mut attempts).submit(height, &reads, &[(key(name), None)]).await;
        (done.err(), attempts.pop().map(|attempt| attempt.outcome()))
    };
    let conflict = Error::Conflict { name: "dock/a/0800".into(), changed_at };
    assert_eq!(submit(changed_at.previous(), "@b0/a").await, (Some(conflict), Some(Outcome::Conflict)));
    let denied = Error::KeyDenied { key: "@b1/a".into() };
    assert_eq!(submit(changed_at, "@b1/a").await, (Some(denied), Some(Outcome::Denied)));
    assert_eq!(submit(changed_at, "@b0/a").await, (None, Some(Outcome::Committed)));
    assert_eq!(submit(Height(999), "@b0/a").await, (Some(Error::TooNew { read_height: Height(999) }), None));
    assert!(matches!(submit(changed_at.plus(40), "@b0/a").await, (Some(Error::TooNew { .. }), None)));
    // A read can end so too.
    assert!(Error::TooNew { read_height: Height(999) }.to_string().starts_with("Nothing changed"));
    // A client that can get no proof would see the same of a height that the log has reached.
    wire.tamper(|_, message| Vec::from_iter(Some(message).filter(|it| !fixtures::needs_block(it))));
    assert!(matches!(submit(Height(999), "@b0/a").await, (Some(Error::Stale { .. }), None)));
    wire.tamper(|_, message| vec![message]);
    federation.reach(changed_at.plus(66)).await;
    let too_old = Error::TooOld { read_height: changed_at };
    assert_eq!(submit(changed_at, "held/a/b").await, (Some(too_old), Some(Outcome::TooOld)));
}

#[tokio::test(start_paused = true)]
async fn a_held_slot_is_its_holders_alone() {
    let federation = Federation::start().await;
    let ((broker, _), (rival, _)) = (federation.broker(0), federation.broker(1));
    let slots = booking(&["held/a/0800", "held/b/0800", "held/c/0800"], "L1");
    assert_eq!(broker.request().book(&slots).await.unwrap().value, Booked::Choice(0));
    let theft = rival.request().put(&[(key("held/a/0800"), Some(value("L2")))]).await.unwrap_err();
    assert_eq!((theft.ending(), theft), (Ending::Denied, Error::Held { key: "held/a/0800".into() }));
    put(&broker, "held/a/0800", "L3").await;
}

#[tokio::test(start_paused = true)]
async fn a_held_booking_carries_no_runs_unless_it_has_been_too_late_once() {
    let federation = Federation::start().await;
    let (broker, _) = federation.broker(0);
    for (door, think_s, is_whole) in [("a", 0, false), ("b", 150, true)] {
        let slots = [format!("held/{door}/0800"), format!("held/{door}/0830")];
        put(&broker, &slots[0], "earlier").await;
        let mut attempts = Vec::new();
        let request = broker.request().record(&mut attempts).think(Duration::from_secs(think_s));
        let done = request.book(&booking(&[&slots[0], &slots[1]], "L1")).await.unwrap();
        assert_eq!(attempts[0].outcome() != Outcome::Committed, is_whole, "{attempts:?}");
        let at = done.position.unwrap();
        let (_, body) = broker.client().block(at.height).await.unwrap();
        let (keys, proof) = &body.transactions[at.index as usize].transaction.offer().holders[0];
        assert_eq!((&keys[..], matches!(proof, HolderProof::Whole(_))), (&[key(&slots[1])][..], is_whole));
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_key_books_once_however_it_is_asked() {
    let federation = Federation::start().await;
    let slots = booking(&["dock/a/0800", "dock/a/0830", "dock/a/0900"], "L1");
    put(&federation.broker(1).0, "dock/a/0800", "theirs").await;
    let ask = async |name, booking| federation.broker(0).0.request().key(name).book(booking).await;
    let together = join_all((0..3).map(|_| ask("first", &slots))).await;
    let together: Vec<_> = together.into_iter().map(Result::unwrap).collect();
    assert_eq!(together.iter().filter(|done| !done.is_repeat).count(), 1);
    assert!(
        together.iter().all(|done| (done.value, done.position) == (Booked::Choice(1), together[0].position))
    );
    assert_eq!(get(&federation.client().0, "dock/a/0900").await, None);

    let taken = booking(&["dock/a/0800"], "L1");
    let saved = FirstUse::Saved(together[0].position.unwrap().height);
    assert_eq!(
        ask("first", &taken).await.unwrap_err(),
        Error::KeyReused { key: "first".into(), first: saved }
    );
    assert_eq!(ask("second", &taken).await.unwrap().value, Booked::Taken);
    assert_eq!(
        ask("second", &slots).await.unwrap_err(),
        Error::KeyReused { key: "second".into(), first: FirstUse::NotSaved }
    );
    federation.broker(1).0.request().put(&[(key("dock/a/0800"), None)]).await.unwrap();
    assert_eq!(ask("second", &taken).await.unwrap().value, Booked::Taken);
}

#[tokio::test(start_paused = true)]
async fn a_repeat_is_known_in_any_order_of_also_that_writes_the_same() {
    let federation = Federation::start().await;
    let ask = async |also: [(&str, &str); 3]| {
        let also = also.map(|(name, text)| (key(name), Some(value(text)))).into();
        let booking = Booking { also, ..booking(&["dock/a/0800"], "L1") };
        federation.broker(0).0.request().key("L1").book(&booking).await
    };
    let (draft, seal, driver) = (("dock/a/seal", "6"), ("dock/a/seal", "7"), ("dock/a/driver", "Sam"));
    let first = ask([draft, seal, driver]).await.unwrap();
    let again = ask([driver, draft, seal]).await.unwrap();
    assert_eq!((again.position, again.is_repeat), (first.position, true));
    // The last write to a key is the one that stands.
    assert_eq!(
        ask([driver, seal, draft]).await.unwrap_err(),
        Error::KeyReused { key: "L1".into(), first: FirstUse::Saved(first.position.unwrap().height) }
    );
}

#[tokio::test(start_paused = true)]
async fn a_booking_that_an_earlier_version_digested_in_its_callers_order_is_known() {
    let federation = Federation::start().await;
    let (broker, _) = federation.broker(0);
    let also = vec![(key("dock/a/seal"), None), (key("dock/a/driver"), None)];
    let booking = Booking { also, ..booking(&["dock/a/0800"], "L1") };
    // The digest, and then the result that says that every choice was taken.
    let stored = [&proofs::Hash::of("request", &("book", &booking)).0[..16], &[1]].concat();
    let marker = harborline_client::marker_key("b0", "L1").unwrap();
    broker.request().put(&[(marker, Some(proofs::Value::new(stored).unwrap()))]).await.unwrap();
    let again = broker.request().key("L1").book(&booking).await.unwrap();
    assert_eq!((again.value, again.is_repeat), (Booked::Taken, true));
}

#[tokio::test(start_paused = true)]
async fn a_submission_that_loses_to_its_own_request_key_is_saved() {
    let federation = Federation::start().await;
    let writes = [(key("dock/a/0800"), Some(value("L1")))];
    let submit =
        async || federation.broker(0).0.request().key("L1").submit(Height(2), &[], &writes).await.unwrap();
    let (first, second) = futures::join!(submit(), submit());
    assert!(first.position == second.position && first.is_repeat != second.is_repeat);
}

/// Broker 0 books `A` and gives it up, and then broker 1 books it with the same words.
async fn rebooked_by_a_rival() -> (Federation, Broker) {
    let federation = Federation::start().await;
    let ((broker, _), (rival, _)) = (federation.broker(0), federation.broker(1));
    broker.request().book(&booking(&[A], "load 1001")).await.unwrap();
    broker.request().release(&won(A, "load 1001")).await.unwrap();
    rival.client().header(broker.client().tip().height).await.unwrap();
    let theirs = rival.request().book(&booking(&[A], "load 1001")).await.unwrap();
    assert_eq!((theirs.value, theirs.is_repeat), (Booked::Choice(0), false));
    (federation, broker)
}

async fn holder(broker: &Broker, slot: &str) -> Option<BrokerId> {
    let read = broker.client().get(&[key(slot)], Height(0)).await.unwrap();
    read.rows[0].row().filter(|row| row.value.is_some()).map(|row| row.writer.broker)
}

#[tokio::test(start_paused = true)]
async fn a_release_that_is_sent_again_leaves_a_rivals_booking_with_the_same_words() {
    let (_federation, broker) = rebooked_by_a_rival().await;
    let was_released = broker.request().release(&won(A, "load 1001")).await.unwrap().value;
    assert_eq!((was_released, holder(&broker, A).await), (false, Some(BrokerId(1))));
}

#[tokio::test(start_paused = true)]
async fn a_move_books_no_slot_that_a_rival_has_booked_with_the_same_words() {
    let (_federation, broker) = rebooked_by_a_rival().await;
    let longer = vec![vec![key(A), key(B)]];
    let moved = broker.request().move_to(won(A, "load 1001"), longer).await.map(|done| done.value);
    assert_eq!(holder(&broker, A).await, Some(BrokerId(1)), "the move was told {moved:?}");
}

#[tokio::test(start_paused = true)]
async fn two_moves_of_one_booking_leave_one_booking() {
    let federation = Federation::start().await;
    let (broker, _) = federation.broker(0);
    broker.request().book(&booking(&[A], "L1")).await.unwrap();
    let shift = async |to| broker.request().move_to(won(A, "L1"), vec![vec![key(to)]]).await.unwrap().value;
    let told = futures::join!(shift(B), shift("dock/d/1000"));
    let rows = broker.client().list(&"dock/d/".parse().unwrap(), Height(0)).await.unwrap().rows;
    assert_eq!(rows.len(), 1, "{told:?}");
    assert!(matches!(told, (Booked::Choice(0), Booked::Gone) | (Booked::Gone, Booked::Choice(0))));
}

#[tokio::test(start_paused = true)]
async fn what_an_overlapping_move_has_left_of_a_booking_cannot_be_moved() {
    let federation = Federation::start().await;
    let (broker, _) = federation.broker(0);
    let first = Won { keys: vec![key(A), key(B)], value: value("L1") };
    broker.request().book(&Booking::new(vec![first.keys.clone()], value("L1"))).await.unwrap();
    broker.request().move_to(first.clone(), vec![vec![key(B), key("dock/d/1000")]]).await.unwrap();
    let again = broker.request().move_to(first, vec![vec![key("dock/d/1400")]]).await.unwrap();
    assert_eq!((again.value, holder(&broker, B).await), (Booked::Gone, Some(BrokerId(0))));
}

#[tokio::test(start_paused = true)]
async fn a_booking_that_a_move_has_lengthened_is_not_split_by_a_second_move() {
    let federation = Federation::start().await;
    let (broker, _) = federation.broker(0);
    broker.request().book(&booking(&[A], "L1")).await.unwrap();
    broker.request().move_to(won(A, "L1"), vec![vec![key(A), key(B)]]).await.unwrap();
    let again = broker.request().move_to(won(A, "L1"), vec![vec![key("dock/d/1400")]]).await.unwrap();
    assert!(again.value == Booked::Gone || holder(&broker, B).await.is_none(), "the load has two slots");
}

#[tokio::test(start_paused = true)]
async fn a_stale_move_is_no_repeat_of_one_that_took_more_keys() {
    let federation = Federation::start().await;
    let (broker, _) = federation.broker(0);
    let move_to = async |keys: &[&str]| {
        let to = vec![keys.iter().map(|name| key(name)).collect()];
        broker.request().move_to(won(A, "L1"), to).await.map(|done| (done.value, done.is_repeat)).unwrap()
    };
    broker.request().book(&booking(&[A], "L1")).await.unwrap();
    assert_eq!(move_to(&[B, "dock/d/1000"]).await, (Booked::Choice(0), false));
    assert_eq!(move_to(&[B]).await.0, Booked::Gone, "a part of the booking passed for all of it");
    assert_eq!(move_to(&[B, "dock/d/1000"]).await, (Booked::Choice(0), true));

    // No move has left these keys.
    let from_elsewhere = broker.request().move_to(won("dock/d/0700", "L1"), vec![vec![key(B)]]).await;
    assert_eq!(from_elsewhere.unwrap().value, Booked::Gone);
}

#[tokio::test(start_paused = true)]
async fn a_plain_write_that_version_1_saved_under_a_padded_key_is_known_by_the_bare_key() {
    let federation = Federation::for_freight_on_version_1().await;
    let (broker, _) = federation.broker(0);
    let (writes, marker) =
        (&[(key(A), Some(value("L1")))], |name| harborline_client::marker_key("b0", name).unwrap());
    broker.request().key("model").put(writes).await.unwrap();
    let copy = async |tx: harborline_client::Tx| {
        let stored = tx.rows(&[marker("model")]).await?.remove(0).unwrap().value.unwrap();
        tx.put(marker("order 7 "), stored);
        Ok(())
    };
    broker.request().transact(copy).await.unwrap();
    assert!(broker.request().key("order 7 ").put(writes).await.unwrap().is_repeat);
    assert!(broker.request().key("order 7").put(writes).await.unwrap().is_repeat, "it took effect twice");
}

#[tokio::test(start_paused = true)]
async fn an_add_that_version_1_saved_under_a_padded_key_is_known_by_the_bare_key() {
    let federation = Federation::for_freight_on_version_1().await;
    let ((old, _), (new, _)) = (federation.broker(0), federation.broker(0));
    let (deltas, marker) = (&[(key(A), 1)], |name| harborline_client::marker_key("b0", name).unwrap());
    old.request().key("model").add(deltas).await.unwrap();
    let stored = old.client().get(&[marker("model")], Height(0)).await.unwrap().rows[0].value().cloned();
    old.request().put(&[(marker("order 7\r\n"), stored)]).await.unwrap();
    for (name, count) in [("order 8", 2), ("order 7", 1)] {
        assert_eq!(new.request().key(name).add(deltas).await.unwrap().value, Some(vec![count]));
    }
}

#[tokio::test(start_paused = true)]
async fn a_padded_key_is_known_though_version_1_saved_it_after_this_program_had_listed_the_markers() {
    for is_switched in [false, true] {
        let federation = Federation::on_version_1_with_epochs_of(12).await;
        let ((old, _), (new, _)) = (federation.broker(0), federation.broker(0));
        let (deltas, marker) = (&[(key(A), 1)], |name| harborline_client::marker_key("b0", name).unwrap());
        put(&new, A, "0").await;
        new.request().key("model").add(deltas).await.unwrap();
        let stored = old.client().get(&[marker("model")], Height(0)).await.unwrap().rows[0].value().cloned();
        old.request().put(&[(marker("order 7 "), stored), (key(A), Some(value("2")))]).await.unwrap();
        federation.is_ready.store(is_switched, std::sync::atomic::Ordering::Relaxed);
        while is_switched && new.client().latest().await.unwrap().protocol == proofs::Protocol::V1 {
            put(&new, B, "tick").await;
        }
        put(&new, A, "3").await;
        assert!(new.request().key("order 7").add(deltas).await.unwrap().is_repeat, "it took effect twice");
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "it took effect twice")]
async fn a_key_that_version_1_saved_with_any_mix_of_white_space_is_known_by_the_bare_key() {
    let federation = Federation::for_freight_on_version_1().await;
    let ((old, _), (new, _)) = (federation.broker(0), federation.broker(0));
    let (deltas, marker) = (&[(key(A), 1)], |name| harborline_client::marker_key("b0", name).unwrap());
    old.request().key("model").add(deltas).await.unwrap();
    let stored = old.client().get(&[marker("model")], Height(0)).await.unwrap().rows[0].value().cloned();
    old.request().put(&[(marker("order 7 \t \t"), stored), (key(A), Some(value("2")))]).await.unwrap();
    assert!(new.request().key("order 7").add(deltas).await.unwrap().is_repeat, "it took effect twice");
}

#[tokio::test(start_paused = true)]
async fn a_lengthened_booking_is_followed_through_later_moves_and_can_be_moved_once_it_is_short_again() {
    let federation = Federation::start().await;
    let ((broker, _), earlier) = (federation.broker(0), "dock/d/0700");
    let keys = |slots: &[&str]| Vec::from_iter(slots.iter().map(|slot| key(slot)));
    let shift = async |from: &[&str], to: &[&str]| {
        let from = Won { keys: keys(from), value: value("L1") };
        let done = broker.request().move_to(from, vec![keys(to)]).await.unwrap();
        (done.value, done.is_repeat)
    };
    broker.request().book(&booking(&[A], "L1")).await.unwrap();
    for is_repeat in [false, true] {
        assert_eq!(shift(&[A], &[A, B]).await, (Booked::Choice(0), is_repeat));
    }
    assert_eq!(shift(&[A, B], &[earlier, A]).await, (Booked::Choice(0), false));
    assert_eq!(shift(&[A], &["dock/d/1400"]).await, (Booked::Gone, false));
    broker.request().release(&won(earlier, "L1")).await.unwrap();
    assert_eq!(shift(&[A], &["dock/d/1400"]).await, (Booked::Choice(0), false));
}

#[tokio::test(start_paused = true)]
async fn a_booking_that_has_moved_away_and_come_back_longer_is_not_split() {
    let federation = Federation::start().await;
    let (broker, _) = federation.broker(0);
    let shift = async |from: &str, to: &[&str]| {
        let to = to.iter().map(|slot| key(slot)).collect();
        broker.request().move_to(won(from, "L1"), vec![to]).await.unwrap().value
    };
    broker.request().book(&booking(&[A], "L1")).await.unwrap();
    assert_eq!(shift(A, &[B]).await, Booked::Choice(0));
    assert_eq!(shift(B, &[A, B]).await, Booked::Choice(0));
    assert_eq!(shift(A, &["dock/d/1400"]).await, Booked::Gone);
}

/// Moves L1 between slots, each of which is named by a letter.
async fn move_slots(broker: &Broker, from: &str, to: &str) -> Booked {
    let keys = |slots: &str| Vec::from_iter(slots.chars().map(|slot| key(&format!("dock/d/{slot}"))));
    let from = Won { keys: keys(from), value: value("L1") };
    broker.request().move_to(from, vec![keys(to)]).await.unwrap().value
}

#[tokio::test(start_paused = true)]
async fn a_booking_that_comes_back_longer_after_many_moves_is_not_split() {
    let federation = Federation::start().await;
    let (broker, _) = federation.broker(0);
    broker.request().book(&booking(&["dock/d/a"], "L1")).await.unwrap();
    for step in Vec::from_iter("a b c d e f g h i j k l m n o p q r s t au".split(' ')).windows(2) {
        assert_eq!(move_slots(&broker, step[0], step[1]).await, Booked::Choice(0));
    }
    assert_eq!(move_slots(&broker, "a", "z").await, Booked::Gone);
    assert_eq!(move_slots(&broker, "au", "z").await, Booked::Choice(0));
}

#[tokio::test(start_paused = true)]
async fn a_booking_is_not_split_though_another_with_its_value_has_passed_through_its_first_slot() {
    let federation = Federation::start().await;
    let (broker, _) = federation.broker(0);
    for to in ["b", "c"] {
        broker.request().book(&booking(&["dock/d/a"], "L1")).await.unwrap();
        assert_eq!(move_slots(&broker, "a", to).await, Booked::Choice(0));
    }
    assert_eq!(move_slots(&broker, "b", "ab").await, Booked::Choice(0));
    assert_eq!(move_slots(&broker, "a", "z").await, Booked::Gone);
}

#[tokio::test(start_paused = true)]
async fn other_rows_that_are_written_with_a_booking_and_have_its_value_do_not_lengthen_it() {
    let federation = Federation::start().await;
    let (broker, _) = federation.broker(0);
    let index = (key("@b0/latest"), Some(value("L1")));
    let shift = async |from, to| {
        let moving =
            Booking { also: vec![index.clone()], replaces: Some(won(from, "L1")), ..booking(&[to], "L1") };
        assert_eq!(broker.request().book(&moving).await.unwrap().value, Booked::Choice(0));
    };
    broker.request().book(&booking(&[A], "L1")).await.unwrap();
    for (from, to) in [(A, B), (B, A), (A, B)] {
        shift(from, to).await;
    }
    broker.request().put(&[(key(B), Some(value("L1"))), index.clone()]).await.unwrap();
    shift(B, A).await;
}

#[tokio::test(start_paused = true)]
async fn a_move_with_32_long_choices_that_overlap_its_booking_is_not_too_large() {
    let federation = Federation::start().await;
    let (broker, _) = federation.broker(0);
    let slot =
        |first: usize| Vec::from_iter((first..first + 80).map(|nth| key(&format!("dock/d/{nth:0190}"))));
    broker.request().book(&Booking::new(vec![slot(0)], value("L1"))).await.unwrap();
    let from = Won { keys: slot(0), value: value("L1") };
    let moved = broker.request().move_to(from, (1..=32).map(slot).collect()).await;
    assert_eq!(moved.map(|done| done.value), Ok(Booked::Choice(0)));
}

#[tokio::test(start_paused = true)]
async fn a_move_of_no_keys_books_nothing() {
    let federation = Federation::start().await;
    let ((broker, _), nothing) = (federation.broker(0), Won { keys: Vec::new(), value: value("L1") });
    let moved = broker.request().move_to(nothing, vec![vec![key(A)]]).await;
    assert!(matches!(moved, Err(Error::BadRequest(_))), "{moved:?}");
}

#[tokio::test(start_paused = true)]
async fn a_literal_request_goes_by_values_alone() {
    let (_federation, broker) = rebooked_by_a_rival().await;
    assert!(broker.request().literal().release(&won(A, "load 1001")).await.unwrap().value);
    let moved = broker.request().literal().move_to(won(A, "load 1001"), vec![vec![key(B)]]).await.unwrap();
    assert_eq!(moved.value, Booked::Choice(0));
}

/// Offers `A` or else `B`, while a rival writes `written` to `A` in every block.
async fn book_beside_a_rival_that_keeps_writing(written: Option<&str>) -> Result<Booked, Error> {
    let federation = Federation::start().await;
    // Each of its reads is a few blocks old when it is used.
    let slow = federation.slow_client(|_, _| Duration::from_millis(500));
    let (broker, (rival, _)) = (broker_of(&slow, 0), federation.broker(1));
    let (writes, mut attempts) = (RefCell::new(Vec::new()), Vec::new());
    let write = async |nth: u32| {
        tokio::time::sleep(Duration::from_millis(200) * nth).await;
        let done = rival.request().put(&[(key(A), written.map(value))]).await;
        writes.borrow_mut().extend(done.ok().and_then(|done| done.position));
    };
    let offer = booking(&[A, B], "L1");
    let done = tokio::select! {
        _ = join_all((0..1000).map(write)) => panic!("the offer outlasted its patience"),
        booked = broker.request().record(&mut attempts).book(&offer) => booked?,
    };
    let (read_height, saved_at) = (attempts.last().unwrap().read_height.unwrap(), done.position.unwrap());
    let missed = writes.take().into_iter().find(|write| read_height < write.height && *write < saved_at);
    // A choice that is passed over need only be occupied, as when a race for it is lost.
    let is_passed_over = written.is_some() && done.value == Booked::Choice(1);
    let missed =
        missed.filter(|_| !is_passed_over || attempts.last().unwrap().checked.contains(&Read::Key(key(A))));
    assert_eq!(missed, None, "it read at {read_height}, and committed at {saved_at:?} over a later write");
    Ok(done.value)
}

#[tokio::test(start_paused = true)]
async fn an_offer_whose_first_choice_is_deleted_since_its_read_takes_neither_that_nor_its_fallback() {
    let booked = book_beside_a_rival_that_keeps_writing(None).await;
    assert!(matches!(booked, Ok(Booked::Choice(0)) | Err(_)), "{booked:?}");
}

#[tokio::test(start_paused = true)]
async fn a_rival_that_keeps_deleting_the_first_choice_does_not_starve_an_offer() {
    let booked = book_beside_a_rival_that_keeps_writing(None).await;
    assert_eq!(booked.expect("it was starved"), Booked::Choice(0));
}

#[tokio::test(start_paused = true)]
async fn a_rival_that_keeps_rewriting_the_first_choice_does_not_starve_an_offer() {
    let booked = book_beside_a_rival_that_keeps_writing(Some("L2")).await;
    assert_eq!(booked.expect("it was starved"), Booked::Choice(1));
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Act {
    Keep,
    Rewrite,
    Release,
}

/// Holds back each transaction on `wire` that names a key, until `act` has ended. The result must be polled, and never ends.
fn ahead_of_each_offer(wire: &Wire, mut act: impl AsyncFnMut(&Offer)) -> impl Future<Output = ()> {
    let (let_through, (tell, mut told)) =
        (Arc::new(Mutex::new(BTreeSet::new())), tokio::sync::mpsc::unbounded_channel());
    wire.tamper({
        let let_through = let_through.clone();
        move |_, message| {
            let Message::Submit { transactions, .. } = &message else { return vec![message] };
            let mut offers = transactions.iter().map(|each| each.transaction.offer());
            match offers.find(|offer| offer.names().count() > 0 && !let_through.lock().contains(&offer.nonce))
            {
                Some(offer) => {
                    _ = tell.send(offer);
                    Vec::new()
                }
                None => vec![message],
            }
        }
    });
    async move {
        while let Some(offer) = told.recv().await {
            if !let_through.lock().contains(&offer.nonce) {
                act(&offer).await;
                let_through.lock().insert(offer.nonce);
            }
        }
    }
}

fn bears_with_rewrites(offer: &Offer) -> bool {
    offer.choices.iter().any(|choice| choice.writes.is_empty())
}

/// Offers a slot for each of `acts`, which a rival has, and then two free ones. The rival gets in ahead of each transaction.
/// It rewrites all of its slots until an offer bears with that, and from then on does `acts`, releasing a slot only once.
async fn book_behind_a_rival(acts: &[Act], name: Option<&str>) -> Result<Booked, Error> {
    let federation = Federation::start().await;
    let ((broker, wire), (rival, _)) = (federation.broker(0), federation.broker(1));
    let slots = Vec::from_iter((0..acts.len() + 2).map(|nth| format!("held/d/{nth}")));
    let slots = Vec::from_iter(slots.iter().map(String::as_str));
    let act = async |acts: &[Act]| {
        let acts = slots.iter().zip(acts).filter(|(_, act)| **act != Act::Keep);
        let writes =
            Vec::from_iter(acts.map(|(slot, act)| (key(slot), (*act == Act::Rewrite).then(|| value("L2")))));
        if !writes.is_empty() {
            rival.request().put(&writes).await.unwrap();
        }
    };
    let rewrites = vec![Act::Rewrite; acts.len()];
    act(&rewrites).await;

    let (mut next, mut is_borne_with) = (acts.to_vec(), false);
    let get_in_ahead = ahead_of_each_offer(&wire, async |offer| {
        is_borne_with |= bears_with_rewrites(offer);
        act(if is_borne_with { &next } else { &rewrites }).await;
        next.iter_mut().filter(|act| is_borne_with && **act == Act::Release).for_each(|act| *act = Act::Keep);
    });
    let offer = booking(&slots, "L1");
    let ask = || name.into_iter().fold(broker.request(), |request, name| request.key(name)).book(&offer);
    let booked = tokio::select! {
        () = get_in_ahead => unreachable!("the wire keeps its tamper"),
        done = ask() => done?.value,
    };
    let rows = broker.client().list(&"held/d/".parse().unwrap(), Height(0)).await.unwrap().rows;
    let own = rows.iter().filter(|row| row.writer.broker == BrokerId(0));
    let own = own.map(|row| Booked::Choice(row.key.name().parse().unwrap()));
    assert_eq!(Vec::from_iter(own), [booked], "{acts:?}");
    wire.tamper(|_, message| vec![message]);
    let again = ask().await.unwrap();
    assert_eq!((again.value, again.is_repeat), (booked, true), "{acts:?}");
    Ok(booked)
}

#[tokio::test(start_paused = true)]
async fn an_offer_that_bears_with_rewrites_passes_over_no_choice_that_is_released_meanwhile() {
    let all = [Act::Keep, Act::Rewrite, Act::Release];
    for acts in all.into_iter().flat_map(|first| all.map(|second| [first, second])) {
        let best = acts.iter().position(|act| *act == Act::Release).unwrap_or(acts.len());
        assert_eq!(book_behind_a_rival(&acts, None).await, Ok(Booked::Choice(best)), "{acts:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_rival_that_keeps_rewriting_five_choices_does_not_starve_an_offer_under_a_request_key() {
    let mut acts = [Act::Rewrite; 5];
    assert_eq!(book_behind_a_rival(&acts, Some("L1")).await, Ok(Booked::Choice(5)));
    (acts[1], acts[3]) = (Act::Keep, Act::Release);
    assert_eq!(book_behind_a_rival(&acts, Some("L1")).await, Ok(Booked::Choice(3)));
}

#[tokio::test(start_paused = true)]
async fn a_rival_that_keeps_rewriting_six_choices_does_not_starve_an_offer() {
    let booked = book_behind_a_rival(&[Act::Rewrite; 6], None).await;
    assert_eq!(booked.expect("it was starved"), Booked::Choice(6));
}

#[tokio::test(start_paused = true)]
async fn a_rival_that_keeps_moving_between_two_fallbacks_does_not_starve_an_offer() {
    let federation = Federation::start().await;
    let ((broker, wire), (rival, _)) = (federation.broker(0), federation.broker(1));
    let [best, mut from, mut to] = ["held/d/0", "held/d/1", "held/d/2"];
    let offer = booking(&[best, from, to], "L1");
    rival.request().book(&booking(&[from], "L2")).await.unwrap();
    let get_in_ahead = ahead_of_each_offer(&wire, async |_| {
        rival.request().move_to(won(from, "L2"), vec![vec![key(to)]]).await.unwrap();
        (from, to) = (to, from);
    });
    let booked = tokio::select! {
        () = get_in_ahead => unreachable!("the wire keeps its tamper"),
        done = broker.request().book(&offer) => done,
    };
    assert_eq!(booked.expect("it was starved").value, Booked::Choice(0));
}

/// A rival has slot 0, and moves between slots 2 and 3 ahead of each transaction. Ahead of the first that has dropped its
/// fallbacks, it also writes `also`. Returns what an offer of slots 0 to 3 comes to.
async fn book_beside_a_moving_rival(also: (Key, Option<proofs::Value>)) -> Booked {
    let federation = Federation::start().await;
    let ((broker, wire), (rival, _)) = (federation.broker(0), federation.broker(1));
    let (mut from, mut to, mut also) = (slot(2), slot(3), Some(also));
    rival.request().put(&[slot(0), from.clone()].map(|key| (key, Some(value("L2"))))).await.unwrap();
    let get_in_ahead = ahead_of_each_offer(&wire, async |offer| {
        let mut writes = vec![(from.clone(), None), (to.clone(), Some(value("L2")))];
        writes.extend(also.take_if(|_| offer.choices.len() == 1));
        rival.request().put(&writes).await.unwrap();
        std::mem::swap(&mut from, &mut to);
    });
    let offer = Booking::new(Vec::from_iter((0..4).map(|nth| vec![slot(nth)])), value("L1"));
    tokio::select! {
        () = get_in_ahead => unreachable!("the wire keeps its tamper"),
        done = broker.request().book(&offer) => done.expect("it was starved").value,
    }
}

#[tokio::test(start_paused = true)]
async fn an_offer_that_has_dropped_its_fallbacks_still_takes_the_best_choice_that_is_free() {
    assert_eq!(book_beside_a_moving_rival((slot(9), None)).await, Booked::Choice(1));
    assert_eq!(book_beside_a_moving_rival((slot(0), None)).await, Booked::Choice(0));
}

/// Broker 0 moves from slots 5 and 6 to slots 6 and 7, with fallbacks of which a rival keeps moving between two. Ahead of
/// the first transaction that has dropped them, the same move may be made through another client.
#[tokio::test(start_paused = true)]
async fn a_move_that_has_dropped_its_fallbacks_is_made_once_through_whichever_client() {
    for (name, has_twin) in [(None, false), (None, true), (Some("move"), false), (Some("move"), true)] {
        let federation = Federation::start().await;
        let ((broker, wire), (rival, _)) = (federation.broker(0), federation.broker(1));
        let (twin, _) = federation.broker(0);
        let old = Won { keys: vec![slot(5), slot(6)], value: value("L1") };
        twin.request().book(&Booking::new(vec![old.keys.clone()], old.value.clone())).await.unwrap();
        let any_of = [vec![slot(6), slot(7)], vec![slot(2)], vec![slot(3)], vec![slot(5), slot(8)]];
        let ask = async |broker: &Broker| {
            let request = name.into_iter().fold(broker.request(), |request, name| request.key(name));
            let done = request.move_to(old.clone(), any_of.to_vec()).await.unwrap();
            (done.value, done.is_repeat)
        };
        let (mut from, mut to) = (slot(2), slot(3));
        rival.request().put(&[(from.clone(), Some(value("L2")))]).await.unwrap();
        let get_in_ahead = ahead_of_each_offer(&wire, async |offer| {
            rival.request().put(&[(from.clone(), None), (to.clone(), Some(value("L2")))]).await.unwrap();
            std::mem::swap(&mut from, &mut to);
            if has_twin && offer.choices.len() == 1 {
                assert_eq!(ask(&twin).await.0, Booked::Choice(0));
            }
        });
        tokio::select! {
            () = get_in_ahead => unreachable!("the wire keeps its tamper"),
            done = ask(&broker) => assert_eq!(done, (Booked::Choice(0), has_twin)),
        };
        assert_eq!(ask(&twin).await, (Booked::Choice(0), true));
        let rows = twin.client().list(&"held/d/".parse().unwrap(), Height(0)).await.unwrap().rows;
        let own = rows.iter().filter(|row| row.writer.broker == BrokerId(0));
        assert_eq!(Vec::from_iter(own.map(|row| row.key.name())), ["6", "7"]);
    }
}

/// Runs `ask` while a rival has slots 0 to 4, and rewrites them ahead of each transaction. The result is also all that
/// broker 0 then has in their folder.
async fn beside_five_restless_slots<T>(
    federation: &Federation,
    ask: impl AsyncFn(&Broker) -> Result<Done<T>, Error>,
) -> (T, Vec<String>)
where
    T: PartialEq + std::fmt::Debug,
{
    let ((broker, wire), (rival, _)) = (federation.broker(0), federation.broker(1));
    let rewrites = Vec::from_iter((0..5).map(|nth| (slot(nth), Some(value("L2")))));
    rival.request().put(&rewrites).await.unwrap();
    let get_in_ahead =
        ahead_of_each_offer(&wire, async |_| _ = rival.request().put(&rewrites).await.unwrap());
    let done = tokio::select! {
        () = get_in_ahead => unreachable!("the wire keeps its tamper"),
        done = ask(&broker) => done.unwrap(),
    };
    assert_eq!(done.receipt.unwrap().verdict(), Verdict::Committed { choice: 31 });
    let (elsewhere, _) = federation.broker(0);
    let again = ask(&elsewhere).await.unwrap();
    assert_eq!((&again.value, again.is_repeat), (&done.value, true));
    let rows = elsewhere.client().list(&"held/d/".parse().unwrap(), Height(0)).await.unwrap().rows;
    let own = rows.iter().filter(|row| row.writer.broker == BrokerId(0));
    (done.value, own.map(|row| row.key.name().to_owned()).collect())
}

fn slot(nth: usize) -> Key {
    key(&format!("held/d/{nth}"))
}

#[tokio::test(start_paused = true)]
async fn a_move_that_bears_with_rewrites_gives_up_only_what_its_best_free_choice_leaves() {
    for name in [None, Some("move")] {
        let federation = Federation::start().await;
        let old = Won { keys: vec![slot(5), slot(6)], value: value("L1") };
        let booking = Booking::new(vec![old.keys.clone()], old.value.clone());
        federation.broker(0).0.request().book(&booking).await.unwrap();
        let taken = (0..5).map(|nth| vec![slot(nth)]);
        let any_of = Vec::from_iter(taken.chain([vec![slot(6), slot(7)], vec![slot(5), slot(8)]]));
        let ask = async |broker: &Broker| {
            let request = name.into_iter().fold(broker.request(), |request, name| request.key(name));
            request.move_to(old.clone(), any_of.clone()).await
        };
        let (booked, own) = beside_five_restless_slots(&federation, ask).await;
        assert_eq!((booked, own.join(" ")), (Booked::Choice(5), "6 7".into()));
    }
}

#[tokio::test(start_paused = true)]
async fn of_32_choices_one_that_bears_with_rewrites_has_only_its_own_writes_and_result() {
    let body = |tx: Tx| async move {
        let mut results = Vec::new();
        tx.prefetch(&Vec::from_iter((0..32).map(slot))).await?;
        for nth in 0..32 {
            let also = vec![(slot(100 + nth), Some(value("note")))];
            if tx.choose(Choice { takes: vec![slot(nth)], value: value("L1"), also }, &[]).await?.is_none() {
                results.push(nth);
            }
        }
        Ok(results)
    };
    let evidence = Evidence { places: &|_| Vec::new(), is_borne_out: &|_, _| None };
    let ask = async |broker: &Broker| broker.request().key("L1").offer(&(), &[], &evidence, body).await;
    let (result, own) = beside_five_restless_slots(&Federation::start().await, ask).await;
    assert_eq!((result, own.join(" ")), (5, "105 5".into()));
}

#[tokio::test(start_paused = true)]
async fn what_waits_in_vain_for_a_proof_of_freshness_is_not_sent_and_is_unknown_only_under_a_request_key() {
    let federation = Federation::start().await;
    let (broker, wire) = federation.broker(0);
    put(&broker, B, "L0").await;
    wire.tamper(|_, message| {
        assert!(!matches!(message, Message::Submit { .. }), "it was sent");
        Vec::from_iter((!fixtures::is_nonce(&message)).then_some(message))
    });
    let body = |tx: Tx| async move {
        tx.send_only_if_fresh();
        tx.get(&key(A)).await?;
        tx.put(key(A), value("L1"));
        Ok(())
    };
    let (keyed, unkeyed) = tokio::join!(broker.request().key("L1").transact(body), broker.transact(body));
    assert_eq!([keyed, unkeyed].map(|done| done.unwrap_err().ending()), [Ending::Unknown, Ending::Failed]);
    wire.tamper(|_, message| vec![message]);
    assert!(!broker.request().key("L1").transact(body).await.unwrap().is_repeat);
}

#[tokio::test(start_paused = true)]
async fn choices_that_are_made_at_once_do_not_commit_each_others_writes() {
    let federation = Federation::start().await;
    let (broker, _) = federation.broker(0);
    let choice = |slot: &str| Choice {
        takes: vec![key(&format!("dock/a/{slot}"))],
        value: value("L1"),
        also: vec![(key(&format!("dock/notes/{slot}")), Some(value("booked")))],
    };
    let body = |tx: Tx| async move {
        futures::try_join!(tx.choose(choice("0800"), &[]), tx.choose(choice("0900"), &[]))?;
        Ok(vec![8u8, 9])
    };
    let evidence = Evidence { places: &|_| Vec::new(), is_borne_out: &|_, _| None };
    let done = broker.request().offer(&(), &[], &evidence, body).await;
    assert_eq!(get(broker.client(), "dock/notes/0900").await, get(broker.client(), "dock/a/0900").await);
    assert!(matches!(done, Err(Error::BadRequest(_))), "{done:?}");
}
