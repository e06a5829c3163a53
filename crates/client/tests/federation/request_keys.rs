//! Under a request key, a request takes effect once, and an answer speaks of the request and not of one call.

use std::future::ready;

use harborline_client::{Booked, Tx};

use crate::harness::{Federation, booking, get, key, value, won};

const A: &str = "dock/d/0800";

#[tokio::test(start_paused = true)]
async fn a_repeat_writes_nothing_though_its_body_writes_before_it_awaits() {
    let federation = Federation::start().await;
    let ((broker, _), (rival, _)) = (federation.broker(0), federation.broker(1));
    let claim = |tx: Tx| {
        tx.put(key(A), value("L1"));
        ready(Ok(()))
    };
    let first = broker.request().key("order 7").transact(claim).await.unwrap();
    broker.request().release(&won(A, "L1")).await.unwrap();
    rival.client().header(broker.client().tip().height).await.unwrap();
    assert_eq!(rival.request().book(&booking(&[A], "L2")).await.unwrap().value, Booked::Choice(0));

    let again = broker.request().key("order 7").transact(claim).await.unwrap();
    assert_eq!((again.is_repeat, again.position), (true, first.position));
    assert_eq!(get(broker.client(), A).await.unwrap(), "L2", "a repeat wrote over a rival's booking");
}
