//! No ticket disowns what was saved.

use std::time::Duration;

use harborline_client::{Config, Error, Outcome, Ticket};
use proofs::registry::{Order, Topic};
use proofs::transaction::TransactionId;
use proofs::{BrokerId, Hash, Height, PeerId};
use protocol::Message;
use protocol::message::{Answer, Cannot, Question};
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
    let revoked = client.broker(root_of(0)).order(BrokerId(0), Order::Revoke(PeerId(PEERS))).await.unwrap();
    assert_eq!(client.changed_anything(revoked.position()).await, Ok(true));
}

/// No receipt comes, the members have forgotten every outcome, and a root key is given no block.
#[tokio::test(start_paused = true)]
async fn a_revocation_whose_outcome_is_forgotten_is_told_from_the_registry() {
    let (federation, (broker, peer)) = (Federation::start().await, (BrokerId(0), PeerId(PEERS)));
    for is_saved in [false, true] {
        let (client, wire) = federation.client();
        wire.tamper(move |_, message| {
            let cannot = |id, why| vec![Message::Answer { id, advance: None, answer: Answer::Cannot(why) }];
            match message {
                Message::Submit { .. } if !is_saved => Vec::new(),
                Message::Receipts { .. } => Vec::new(),
                Message::Ask { id, question: Question::Outcome { .. }, .. } => cannot(id, Cannot::NotHeld),
                Message::Ask { id, question, .. } if question.needs_enrolment() => {
                    cannot(id, Cannot::NotEnrolled)
                }
                message => vec![message],
            }
        });
        // An empty block would be searched without its pieces.
        let traffic = async {
            sleep(Duration::from_secs(1)).await;
            put(&federation.broker(1).0, "dock/tick", "tock").await
        };
        let root = client.broker(root_of(0));
        let (revoked, _) = tokio::join!(root.revoke(broker, peer, Order::Revoke), traffic);
        let is_enrolled = client.known_registry(Topic::Broker(broker)).await.unwrap().peer(peer).is_some();
        let is_told = matches!((&revoked, is_saved), (Ok(_), true) | (Err(Error::Undecided { .. }), false));
        assert!(is_told && is_enrolled != is_saved, "{revoked:?}");
    }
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
