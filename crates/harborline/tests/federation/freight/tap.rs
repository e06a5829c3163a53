//! A real client whose every message is kept, as its receiver sees it once TLS is off.

use std::sync::Arc;
use std::time::{Duration, Instant};

use client::{Client, Transport};
use parking_lot::Mutex;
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

impl Federation {
    /// A client that holds each message back for `delay`, and the list of what it has sent.
    pub(super) fn tapped_client(&self, delay: Duration) -> (Client, Sent) {
        let sent = Sent::default();
        let tap = |network| Tap { network, sent: sent.clone(), delay };
        (Client::connect_through(self.client_config(), tap).unwrap(), sent)
    }
}
