//! Whom a client hands its transactions to, and how often.

use std::time::Duration;

use proofs::registry::Order;
use proofs::{BrokerId, Height, PeerId};
use protocol::Message;
use tokio::time::{Instant, sleep, timeout};

use crate::harness::{Federation, PEERS, key, put, root_of, value};

#[tokio::test(start_paused = true)]
async fn a_broker_with_a_fifth_of_the_stake_and_many_silent_voters_holds_up_no_write_for_long() {
    let federation = Federation::with_ghosts(100).await;
    federation.reach(Height(30)).await;
    let mut waits = Vec::new();
    for number in 0..8 {
        let (broker, began) = (federation.broker(number).0, Instant::now());
        let done = broker.request().put(&[(key(&format!("@b{number}/a")), Some(value("x")))]).await;
        waits.push(done.ok().map(|_| began.elapsed().as_secs()));
    }
    assert!(waits.iter().all(|wait| wait.is_some_and(|wait| wait < 5)), "the writes took {waits:?} seconds");
}

#[tokio::test(start_paused = true)]
async fn a_stall_of_half_a_minute_costs_each_transaction_one_hedge() {
    let federation = Federation::start().await;
    let ((broker, wire), (sent, copies)) = (federation.broker(0), std::sync::mpsc::channel());
    put(&broker, "@b0/a", "x").await;
    federation.stall();
    sleep(Duration::from_secs(1)).await;
    broker.client().latest().await.unwrap();
    wire.tamper(move |_, message| {
        if let Message::Submit { transactions, .. } = &message {
            sent.send(transactions.len()).unwrap();
        }
        vec![message]
    });
    assert!(timeout(Duration::from_secs(30), put(&broker, "@b0/a", "y")).await.is_err());
    assert_eq!(copies.try_iter().sum::<usize>(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_revocation_goes_to_every_member_of_a_small_pool_at_once() {
    let federation = Federation::start().await;
    let ((client, wire), (sent, copies)) = (federation.client(), std::sync::mpsc::channel());
    wire.tamper(move |_, message| {
        if matches!(&message, Message::Submit { transactions, .. } if transactions[0].transaction.action().is_some()) {
            sent.send(Instant::now()).unwrap();
        }
        vec![message]
    });
    client.broker(root_of(0)).order(BrokerId(0), Order::Revoke(PeerId(PEERS))).await.unwrap();
    let copies = Vec::from_iter(copies.try_iter());
    assert_eq!(copies, [copies[0]; PEERS as usize]);
}
