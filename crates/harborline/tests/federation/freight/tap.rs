//! A real client whose every message is kept, as its receiver sees it once TLS is off.

use std::sync::Arc;
use std::time::{Duration, Instant};

use client::{Client, Transport};
use parking_lot::Mutex;
use proofs::transaction::Offer;
use proofs::{Contact, Time};
use protocol::message::Message;

use crate::harness::Federation;

pub type Sent = Arc<Mutex<Vec<(Instant, Message)>>>;

struct Tap {
    network: Arc<dyn Transport>,
    sent: Sent,
    delay: Duration,
}

impl Transport for Tap {
    fn send(&self, to: &Contact, message: Message) {
        self.sent.lock().push((Instant::now(), message.clone()));
        let (network, to, delay) = (self.network.clone(), to.clone(), self.delay);
        tokio::spawn(async move {
            tokio::time::sleep(delay).await;
            network.send(&to, message);
        });
    }

    fn time(&self) -> Time {
        self.network.time()
    }
}

/// The transactions that have not been let through. With none, all are.
pub type Withheld = Arc<Mutex<Option<Vec<Offer>>>>;

struct Dam(Arc<dyn Transport>, Withheld);

impl Transport for Dam {
    fn send(&self, to: &Contact, message: Message) {
        match (&message, &mut *self.1.lock()) {
            (Message::Submit { transactions, .. }, Some(withheld)) => {
                withheld.extend(transactions.iter().map(|each| each.transaction.offer()));
            }
            _ => self.0.send(to, message),
        }
    }

    fn time(&self) -> Time {
        self.0.time()
    }
}

impl Federation {
    pub(super) fn client_that_withholds_transactions(&self) -> (Client, Withheld) {
        let withheld = Withheld::new(Some(Vec::new()).into());
        let dam = |network| Dam(network, withheld.clone());
        (Client::connect_through(self.client_config(), dam).unwrap(), withheld)
    }

    /// A client that holds each message back for `delay`, and the list of what it has sent.
    pub(super) fn tapped_client(&self, delay: Duration) -> (Client, Sent) {
        let sent = Sent::default();
        let tap = |network| Tap { network, sent: sent.clone(), delay };
        (Client::connect_through(self.client_config(), tap).unwrap(), sent)
    }
}
