//! Calls peers, only to learn whether they answer.

use std::collections::BTreeMap;
use std::time::Duration;

use links::{Event, Fault, Links};
use proofs::{Contact, FederationId, SecretKey};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};

/// Links under a new key, and their events. Those that do not fit in `room` are dropped.
pub(crate) fn as_stranger(federation: FederationId, room: usize) -> (Links, mpsc::Receiver<Event>) {
    let (heard, events) = mpsc::channel(room.max(1));
    let config = links::Config::new(SecretKey::from_seed(rand::random()), federation);
    let links = Links::start(config, move |event| {
        _ = heard.try_send(event);
        std::future::ready(())
    });
    (links, events)
}

/// Whether each proved its key, and is of this federation and version.
pub async fn dial(
    federation: FederationId,
    contacts: &[Contact],
    patience: Duration,
) -> Vec<Result<(), Fault>> {
    let (links, mut events) = as_stranger(federation, 4 * contacts.len());
    for contact in contacts {
        links.learn(contact.clone());
        links.dial(&contact.key);
    }
    let (mut answers, deadline) = (BTreeMap::new(), Instant::now() + patience);
    while answers.len() < contacts.len() {
        match timeout_at(deadline, events.recv()).await {
            Ok(Some(Event::Up(key))) => answers.insert(key, Ok(())),
            Ok(Some(Event::Down(key, fault))) => answers.insert(key, Err(fault)),
            Ok(Some(Event::Received { .. })) => None,
            _ => break,
        };
    }
    links.close();
    contacts.iter().map(|contact| answers.remove(&contact.key).unwrap_or(Err(Fault::NoAddress))).collect()
}
