//! No ticket disowns what was saved.

use harborline_client::{Config, Error, Outcome, Ticket};
use proofs::registry::Order;
use proofs::transaction::TransactionId;
use proofs::{BrokerId, Hash, Height, PeerId};

use crate::harness::{Federation, PEERS, booking, root_of, spoil};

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
