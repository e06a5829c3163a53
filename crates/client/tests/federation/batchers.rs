//! Whom a client hands its transactions to, and how often.

use std::time::Duration;

use proofs::codec::List;
use proofs::registry::BrokerOp;
use proofs::{BrokerId, Height, PeerId};
use protocol::Message;
use protocol::wire::{Allowance, Answer, Cannot, Rejection, Service, Window};
use tokio::time::{Instant, sleep, timeout};

use crate::harness::{Federation, PEERS, Wire, key, put, root_of, value};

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

/// The honest members answer every question with "busy" for this long.
fn keep_members_busy(wire: &Wire, spell: Duration) {
    let until = Instant::now() + spell;
    wire.tamper(move |_, message| match message {
        Message::Ask { id, .. } if Instant::now() < until => {
            vec![Message::Answer { id, advance: None, answer: Answer::Cannot(Cannot::Busy) }]
        }
        message => vec![message],
    });
}

#[tokio::test(start_paused = true)]
async fn many_voters_with_a_fifth_of_the_stake_cannot_tell_a_client_that_it_is_not_enrolled() {
    let (client, wire) = Federation::with_ghosts(100).await.client();
    keep_members_busy(&wire, Duration::from_secs(4));
    wire.have_ghosts_refuse(Cannot::NotEnrolled, Duration::ZERO);
    client.latest().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn many_silent_voters_do_not_keep_a_client_from_members_that_were_busy_for_a_moment() {
    let (client, wire) = Federation::with_ghosts(100).await.client();
    keep_members_busy(&wire, Duration::from_secs(2));
    timeout(Duration::from_secs(15), client.latest()).await.unwrap().unwrap();
}

/// The silent voters are 60 of the 64 batchers. Only the one that is asked as the spell ends may cost its 4 s.
#[tokio::test(start_paused = true)]
async fn liars_that_are_most_of_the_batchers_by_number_cost_a_query_only_one_wait() {
    let federation = Federation::with_ghosts(100).await;
    for spell in [100, 2000, 5000].map(Duration::from_millis) {
        let (client, wire) = federation.client();
        keep_members_busy(&wire, spell);
        timeout(spell + Duration::from_millis(4200), client.latest()).await.unwrap().unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn liars_that_refuse_just_before_they_would_count_as_silent_cost_a_query_no_more() {
    let federation = Federation::with_ghosts(100).await;
    for (spell, delay) in [(2000, 150), (2000, 300), (5000, 900)] {
        let [spell, delay] = [spell, delay].map(Duration::from_millis);
        let ((client, wire), began) = (federation.client(), Instant::now());
        keep_members_busy(&wire, spell);
        wire.have_ghosts_refuse(Cannot::Busy, delay);
        let (answer, took) = (client.latest().await, began.elapsed());
        assert!(answer.is_ok() && took < spell + Duration::from_millis(4200), "{delay:?}: {took:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_revocation_that_met_full_queues_waits_for_no_allowance() {
    let federation = Federation::start().await;
    let ((client, wire), until) = (federation.client(), Instant::now() + Duration::from_secs(3));
    wire.tamper(move |_, message| match message {
        Message::Submit { transactions, .. } if Instant::now() < until => {
            let id = transactions[0].transaction.id(federation.genesis.id());
            vec![
                Message::Allowance(Service::Writes, Allowance::Shedding(Window::of(0.0))),
                Message::Rejection(List::first_of([(id, Rejection::Busy { retry_after_ms: 200 })])),
            ]
        }
        message => vec![message],
    });
    let root = client.broker(root_of(0));
    let revoked = root.order(BrokerId(0), BrokerOp::Revoke(PeerId(PEERS)));
    timeout(Duration::from_secs(8), revoked).await.unwrap().unwrap();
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
    client.broker(root_of(0)).order(BrokerId(0), BrokerOp::Revoke(PeerId(PEERS))).await.unwrap();
    let copies = Vec::from_iter(copies.try_iter());
    assert_eq!(copies, [copies[0]; PEERS as usize]);
}
