//! A conditional write is saved only while its keys are at the versions that were read.

use std::collections::BTreeMap;

use futures::future::join_all;
use harborline_client::{Broker, Condition, Conditional, Request};
use proofs::Height;

use crate::harness::{Federation, get, key, put, value};
use crate::request_keys::{delete, lag};

const A: &str = "dock/d/a";
const B: &str = "dock/e/b";

async fn unchanged(broker: &Broker) -> Condition {
    let read = broker.client().get(&[key(A)], Height(0)).await.unwrap();
    Condition::At(broker.client().version(&key(A), read.rows[0].row()))
}

/// Writes `name` if `A` meets `condition`.
async fn is_saved(request: Request<'_>, condition: Condition, name: &str, text: &str) -> bool {
    let (conditions, writes) = (BTreeMap::from([(key(A), condition)]), [(key(name), Some(value(text)))]);
    request.put_if(&conditions, &writes).await.unwrap().value == Conditional::Saved
}

#[tokio::test(start_paused = true)]
async fn a_version_outlasts_the_window_and_no_write() {
    let federation = Federation::start().await;
    let ((broker, _), (rival, _)) = (federation.broker(0), federation.broker(1));
    let never_written = unchanged(&broker).await;
    put(&rival, A, "x").await;
    let first = unchanged(&broker).await;
    put(&rival, A, "x").await;
    assert!(!is_saved(broker.request(), first, B, "the same value again").await);
    assert!(!is_saved(broker.request(), Condition::Absent, B, "it has a value").await);
    let height = delete(&rival, A).await;
    let deleted = unchanged(&rival).await;
    federation.reach(height.plus(150)).await;
    assert!(!is_saved(broker.request(), never_written, B, "written and deleted").await);
    assert_eq!(get(broker.client(), B).await, None);
    assert!(is_saved(broker.request(), Condition::Absent, B, "absent").await);
    assert!(is_saved(broker.request().key("once"), deleted, A, "mine").await);
    put(&rival, A, "theirs").await;
    assert!(is_saved(broker.request().key("once"), deleted, A, "mine").await);
    assert_eq!(get(broker.client(), A).await.unwrap(), "theirs");

    assert!(!is_saved(broker.request().key("refused"), Condition::Absent, A, "late").await);
    delete(&rival, A).await;
    assert!(!is_saved(broker.request().key("refused"), Condition::Absent, A, "late").await);
}

#[tokio::test(start_paused = true)]
async fn one_of_many_racers_wins() {
    let federation = Federation::start().await;
    let brokers = Vec::from_iter((0..8).map(|nth| federation.broker(nth % 4).0));
    for round in 0..4 {
        let condition = if round == 0 { Condition::Absent } else { unchanged(&brokers[0]).await };
        let race = async |(nth, broker): (usize, &Broker)| {
            let text = format!("{round} {nth}");
            let request = if nth % 2 == 0 { broker.request().key(&text) } else { broker.request() };
            is_saved(request, condition, A, &text).await.then_some(text)
        };
        let winners =
            Vec::from_iter(join_all(brokers.iter().enumerate().map(race)).await.into_iter().flatten());
        assert_eq!(winners, [get(brokers[0].client(), A).await.unwrap()]);
    }
}

#[tokio::test(start_paused = true)]
async fn stale_keepers_make_a_condition_neither_pass_nor_fail() {
    let federation = Federation::start().await;
    let (rival, _) = federation.broker(1);
    for (name, is_current) in [(None, false), (None, true), (Some("old"), false), (Some("new"), true)] {
        let (broker, wire) = federation.broker(0);
        put(&broker, A, "old").await;
        let (old, height) = (unchanged(&broker).await, put(&rival, B, "filler").await);
        put(&rival, A, "new").await;
        let condition = if is_current { unchanged(&rival).await } else { old };
        lag(&wire, height);
        let request = name.into_iter().fold(broker.request(), Request::key);
        assert_eq!(is_saved(request, condition, B, "mine").await, is_current, "{name:?}");
    }
}
