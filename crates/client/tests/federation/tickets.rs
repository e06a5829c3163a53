//! No ticket disowns what was saved.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use harborline_client::{Config, Error, Outcome, Ticket};
use proofs::codec::encode;
use proofs::registry::{BrokerOp, Topic};
use proofs::transaction::TransactionId;
use proofs::{BrokerId, Hash, Height, PeerId, Writer};
use protocol::Message;
use protocol::wire::{Answer, Cannot, Query};
use tokio::time::sleep;

use crate::harness::{Federation, PEERS, booking, put, root_of, spoil};

#[test]
fn a_ticket_that_is_cut_short_or_mistyped_is_refused() {
    let ticket =
        Ticket { id: TransactionId(Hash::of("id", &7u8)), read_height: Height(1234), federation: 0xabc };
    let whole = ticket.to_string();
    assert_eq!(whole.parse(), Ok(ticket));
    for place in 0..whole.len() {
        let (before, after) = (&whole[..place], &whole[place + 1..]);
        let mistyped = ["", "0", "1"].map(|digit| format!("{before}{digit}{after}"));
        for text in mistyped.iter().map(String::as_str).chain([before]).filter(|text| *text != whole) {
            assert!(text.parse::<Ticket>().is_err(), "{text}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_order_that_was_obeyed_has_changed_something() {
    let federation = Federation::start().await;
    let (client, _) = federation.client();
    let revoked =
        client.broker(root_of(0)).order(BrokerId(0), BrokerOp::Revoke(PeerId(PEERS))).await.unwrap();
    assert_eq!(client.changed_anything(revoked.position()).await, Ok(true));
}

/// No receipt comes, the members have forgotten every outcome, and a root key is given no block.
#[tokio::test(start_paused = true)]
async fn a_revocation_whose_outcome_is_forgotten_is_told_from_the_registry() {
    let (federation, broker, own, rivals) =
        (Federation::start().await, BrokerId(0), PeerId(PEERS), PeerId(1));
    for (peer, is_saved) in [(rivals, false), (own, false), (own, true)] {
        let (client, wire) = federation.client();
        wire.tamper(move |_, message| {
            let cannot = |id, why| vec![Message::Answer { id, advance: None, answer: Answer::Cannot(why) }];
            match message {
                Message::Submit { .. } if !is_saved => Vec::new(),
                Message::Receipts { .. } => Vec::new(),
                Message::Ask { id, query: Query::Outcome { .. }, .. } => cannot(id, Cannot::NotHeld),
                Message::Ask { id, query, .. } if query.needs_enrolment() => cannot(id, Cannot::NotEnrolled),
                message => vec![message],
            }
        });
        // An empty block would be searched without its pieces.
        let traffic = async {
            sleep(Duration::from_secs(1)).await;
            put(&federation.broker(1).0, "dock/tick", "tock").await
        };
        let root = client.broker(root_of(0));
        let (revoked, _) = tokio::join!(root.revoke(broker, peer, BrokerOp::Revoke), traffic);
        let is_enrolled =
            client.known_registry(Topic::Writer(Writer { broker, peer })).await.unwrap().peer(peer).is_some();
        let is_told = matches!((&revoked, is_saved), (Ok(_), true) | (Err(Error::Undecided { .. }), false));
        assert!(is_told && is_enrolled != is_saved, "{revoked:?}");
    }
}

/// The order never arrives, and the client is told only what it was told before the peer was enrolled.
#[tokio::test(start_paused = true)]
async fn a_peer_is_not_called_revoked_on_a_registry_from_before_it_was_enrolled() {
    let (federation, broker) = (Federation::start().await, BrokerId(0));
    let ((client, wire), is_cut_off) = (federation.client(), Arc::new(AtomicBool::new(false)));
    let (replays, mut asked, mut said) = (is_cut_off.clone(), BTreeMap::new(), BTreeMap::new());
    wire.tamper(move |from, message| match message {
        Message::Ask { id, query, .. } if replays.load(Relaxed) => {
            let old = said.get(&encode(&query)).cloned();
            let (advance, answer) = old.unwrap_or((None, Answer::Cannot(Cannot::NotHeld)));
            vec![Message::Answer { id, advance, answer }]
        }
        Message::Ask { id, ref query, .. } => {
            asked.insert((from, encode(&id)), encode(query));
            vec![message]
        }
        Message::Answer { id, ref advance, ref answer } => {
            let query = asked.remove(&(from, encode(&id)));
            said.extend(query.map(|query| (query, (advance.clone(), answer.clone()))));
            vec![message]
        }
        _ => Vec::new(),
    });
    let next = PeerId(federation.genesis.registry().peers().count() as u32);
    // All of these answers must be of one height.
    loop {
        let height = client.latest().await.unwrap().height;
        for topic in [Topic::Broker(broker), Topic::Writer(Writer { broker, peer: next })] {
            client.known_registry(topic).await.unwrap();
        }
        if client.tip().height == height {
            break;
        }
    }
    is_cut_off.store(true, Relaxed);
    federation.add_peer().await;
    let revoked = client.broker(root_of(0)).revoke(broker, next, BrokerOp::Revoke).await;
    let present = federation.client().0.registry(Topic::Broker(broker)).await.unwrap();
    assert!(present.peer(next).is_some() && matches!(revoked, Err(Error::Undecided { .. })), "{revoked:?}");
}

#[tokio::test(start_paused = true)]
async fn a_ticket_that_was_saved_is_not_disowned_because_the_header_file_cannot_be_written() {
    let (federation, dir) = (Federation::start().await, tempfile::tempdir().unwrap());
    let header_file = dir.path().join("header");
    let config = Config { header_file: Some(header_file.clone()), ..Config::new(federation.genesis.clone()) };
    let ((client, _), mut attempts) = (federation.client_with(config), Vec::new());
    spoil(&header_file);
    federation
        .broker(0)
        .0
        .request()
        .record(&mut attempts)
        .book(&booking(&["dock/d/0800"], "L1"))
        .await
        .unwrap();
    let outcome = client.look_up(attempts[0].ticket.unwrap()).await.map(|fate| fate.outcome());
    assert!(matches!(outcome, Ok(Outcome::Committed) | Err(Error::Undecided { .. })), "{outcome:?}");
}
