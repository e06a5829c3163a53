//! Adds that share a transaction are each counted once.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use harborline_client::{Broker, Done, Ending, Error, FirstUse, Request};
use tokio::time::{Instant, sleep, timeout};

use crate::harness::{Federation, get, key, put};

const COUNT: &str = "dock/d/count";

async fn add(broker: &Broker, name: Option<String>, delta: i64) -> Result<Done<Option<Vec<i64>>>, Error> {
    name.as_deref().into_iter().fold(broker.request(), Request::key).add(&[(key(COUNT), delta)]).await
}

#[tokio::test(start_paused = true)]
async fn thousands_of_adds_take_a_few_transactions_and_each_gets_its_own_count() {
    let federation = Federation::start().await;
    let (broker, _) = federation.broker(0);
    let all = join_all((0..3000).map(|nth| add(&broker, (nth % 2 == 0).then(|| nth.to_string()), 1))).await;
    let all = Vec::from_iter(all.into_iter().map(Result::unwrap));
    assert!(
        BTreeSet::from_iter(all.iter().map(|done| done.value.as_ref().unwrap()[0])).into_iter().eq(1..=3000)
    );
    assert!(BTreeSet::from_iter(all.iter().map(|done| done.position)).len() <= 4);
    for nth in [0, 700, 2998] {
        let again = add(&federation.broker(0).0, Some(nth.to_string()), 1).await.unwrap();
        assert_eq!(
            (again.is_repeat, &again.value, again.position),
            (true, &all[nth].value, all[nth].position)
        );
    }
    assert!(matches!(add(&broker, Some("0".into()), 2).await, Err(Error::KeyReused { .. })));
    assert_eq!(get(broker.client(), COUNT).await.unwrap(), "3000");
}

#[tokio::test(start_paused = true)]
async fn a_number_with_a_sign_is_no_counter() {
    let (broker, _) = Federation::start().await.broker(0);
    for text in ["-5", "+5", "-0"] {
        put(&broker, COUNT, text).await;
        assert_eq!(add(&broker, None, 10).await.err(), Some(Error::NotACounter { key: key(COUNT) }));
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_that_is_sent_twice_through_each_of_two_clients_counts_once() {
    let federation = Federation::start().await;
    let brokers = [federation.broker(0).0, federation.broker(0).0];
    let all = join_all((0..160).map(|nth| add(&brokers[nth % 2], Some((nth / 4).to_string()), 1))).await;
    let counts = Vec::from_iter(all.iter().map(|done| done.as_ref().unwrap().value.as_ref().unwrap()[0]));
    assert!(counts.chunks(4).all(|four| four == [four[0]; 4]));
    assert!(BTreeSet::from_iter(counts).into_iter().eq(1..=40));
    assert_eq!(all.iter().flatten().filter(|done| !done.is_repeat).count(), 40);
    assert_eq!(get(brokers[0].client(), COUNT).await.unwrap(), "40");
}

#[tokio::test(start_paused = true)]
async fn an_add_that_is_refused_spoils_no_other_and_stays_refused() {
    let federation = Federation::start().await;
    let (broker, _) = federation.broker(0);
    put(&broker, COUNT, "5").await;
    let deltas = [-2, -100, i64::MAX, -2, -2, -1];
    let ask = || {
        join_all(deltas.iter().enumerate().map(|(nth, delta)| add(&broker, Some(nth.to_string()), *delta)))
    };
    let values = |all: Vec<Result<Done<_>, _>>| {
        Vec::from_iter(all.into_iter().map(|done| done.map(|done| done.value)))
    };
    let overflow = Err(Error::NotACounter { key: key(COUNT) });
    let wanted = [Ok(Some(vec![3])), Ok(None), overflow, Ok(Some(vec![1])), Ok(None), Ok(Some(vec![0]))];
    broker.id().await.unwrap();
    let first = values(ask().await);
    // The add that overflows in its batch goes alone, and by then it may fit.
    assert!(
        (0..6).all(|nth| first[nth] == wanted[nth] || nth == 2 && first[2] == Ok(Some(vec![i64::MAX]))),
        "{first:?}"
    );
    put(&broker, COUNT, "1000").await;
    assert_eq!(values(ask().await), first);
    let reused = add(&broker, Some("1".into()), 7).await.unwrap_err();
    assert_eq!(reused, Error::key_reused(Some("1"), FirstUse::NotSaved));
    assert_eq!(get(broker.client(), COUNT).await.unwrap(), "1000");

    for request in [broker.request(), broker.request().key("denied"), broker.request().key("denied")] {
        assert!(matches!(request.add(&[(key("@b1/count"), 1)]).await, Err(Error::KeyDenied { .. })));
    }
}

#[tokio::test(start_paused = true)]
async fn callers_that_stop_waiting_and_ask_again_are_counted_once() {
    let federation = Federation::start().await;
    let (broker, _) = federation.broker(0);
    let impatient = async |nth: u64| {
        _ = timeout(Duration::from_millis(1 + 15 * nth), add(&broker, Some(nth.to_string()), 1)).await;
        add(&broker, Some(nth.to_string()), 1).await.unwrap().value.unwrap()[0]
    };
    assert!(BTreeSet::from_iter(join_all((0..60).map(impatient)).await).into_iter().eq(1..=60));
    assert_eq!(get(broker.client(), COUNT).await.unwrap(), "60");
}

#[tokio::test(start_paused = true)]
async fn when_receipts_are_lost_each_add_ends_soon_and_its_ticket_tells_the_truth() {
    let federation = Federation::start().await;
    let ((broker, wire), (other, _)) = (federation.broker(0), federation.broker(1));
    put(&broker, COUNT, "0").await;
    let mut has_sent = false;
    wire.tamper(move |_, message| {
        let is_submission = matches!(message, protocol::Message::Submit { .. });
        has_sent |= is_submission;
        Vec::from_iter((is_submission || !has_sent).then_some(message))
    });
    let late = async |(delay, delta)| {
        sleep(Duration::from_secs(delay)).await;
        (delta, add(&broker, None, delta).await.unwrap_err())
    };
    let (began, mut saved) = (Instant::now(), 0);
    let endings = join_all([(0, 1), (0, -1000), (0, 2), (3, 4), (3, 8)].map(late)).await;
    assert!(began.elapsed() < Duration::from_secs(100));
    for (delta, error) in endings {
        match error {
            Error::Undecided { ticket } => {
                let outcome = other.client().look_up(ticket).await.unwrap().outcome();
                saved += if outcome == harborline_client::Outcome::Committed { delta } else { 0 };
            }
            error => assert_eq!(error.ending(), Ending::Failed),
        }
    }
    assert_eq!((saved, get(other.client(), COUNT).await.unwrap().as_str()), (3, "3"));
}
