//! A real client whose every message is kept, as its receiver sees it once TLS is off.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use client::{Broker, Client, Transport};
use freight::Freight;
use parking_lot::Mutex;
use proofs::transaction::Offer;
use proofs::{Contact, Hash, Height, Time};
use protocol::wire::keeper::At;
use protocol::wire::{Message, Query, keeper};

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

/// The transactions that have not been let through. With none, all are. A proof of freshness always is.
pub type Withheld = Arc<Mutex<Option<Vec<Offer>>>>;

struct Dam(Arc<dyn Transport>, Withheld);

impl Transport for Dam {
    fn send(&self, to: &Contact, message: Message) {
        match (&message, &mut *self.1.lock()) {
            (Message::Submit { transactions, .. }, Some(withheld))
                if transactions.iter().any(|each| each.transaction.name_count() > 0) =>
            {
                withheld.extend(transactions.iter().map(|each| each.transaction.offer()));
            }
            _ => self.0.send(to, message),
        }
    }

    fn time(&self) -> Time {
        self.0.time()
    }
}

/// Keepers can answer for only 64 blocks, so a lag must end though nothing has been sent.
const LAG_MAX: Duration = Duration::from_secs(10);

/// Every peer answers as of one height, until a transaction or a nonce is sent.
struct Lag(Tap, Arc<Mutex<Option<Height>>>);

impl Transport for Lag {
    fn send(&self, to: &Contact, mut message: Message) {
        match &mut message {
            Message::Ask {
                query: Query::Keeper(keeper::Query::Read { at, .. } | keeper::Query::Scan { at, .. }),
                ..
            } => {
                *at = self.1.lock().map_or(*at, At::Exactly);
            }
            Message::Ask { query: query @ Query::Tip, known, .. } => {
                if let Some(height) = *self.1.lock() {
                    (*query, *known) = (Query::Header(height), height.previous());
                }
            }
            sent if fixtures::needs_block(sent) => *self.1.lock() = None,
            _ => {}
        }
        self.0.send(to, message);
    }

    fn time(&self) -> Time {
        self.0.time()
    }
}

/// A machine whose wall clock jumps, as it does in sleep.
#[derive(Default)]
pub struct Sleep {
    pub slept: Duration,
    /// How long it is to sleep when it next asks a keeper.
    pub at_next_read: Duration,
    /// Each nonce is held back while another client writes. A proof of that nonce must reach the write's height.
    pub written_before: BTreeMap<Hash, Height>,
}

struct Sleeper(Tap, Arc<Mutex<Sleep>>, Broker);

impl Transport for Sleeper {
    fn send(&self, to: &Contact, message: Message) {
        if let Message::Ask { query: Query::Keeper(_), .. } = message {
            let sleep = &mut *self.1.lock();
            sleep.slept += std::mem::take(&mut sleep.at_next_read);
        }
        let Message::Ask { query: Query::Fresh { nonce, .. }, .. } = message else {
            return self.0.send(to, message);
        };
        self.0.sent.lock().push((Instant::now(), message.clone()));
        let (network, to, sleep, writer) =
            (self.0.network.clone(), to.clone(), self.1.clone(), self.2.clone());
        tokio::spawn(async move {
            let writes = [("dock/tick".parse().unwrap(), Some("now".parse().unwrap()))];
            let written = writer.request().put(&writes).await.unwrap().position.unwrap().height;
            sleep.lock().written_before.entry(nonce).or_insert(written);
            network.send(&to, message);
        });
    }

    fn time(&self) -> Time {
        Time(self.0.time().0 + self.1.lock().slept.as_millis() as u64)
    }
}

impl Federation {
    pub(super) async fn sleeping_client(&self) -> (Client, Sent, Arc<Mutex<Sleep>>) {
        let (writer, _) = self.program(&self.tapped_client(Duration::ZERO).0, 0).await;
        let (sent, sleep) = (Sent::default(), Arc::<Mutex<Sleep>>::default());
        let tap = |network| {
            Sleeper(Tap { network, sent: sent.clone(), delay: Duration::ZERO }, sleep.clone(), writer)
        };
        (Client::connect_through(self.client_config(), tap).unwrap(), sent, sleep)
    }

    /// Broker number `broker`'s program, which lags from now on, and the list of what it has sent since.
    pub(super) async fn lagging_program(&self, broker: usize) -> (Freight, Sent) {
        self.program_lagging_for(broker, LAG_MAX).await
    }

    pub(super) async fn program_lagging_through_rekey(&self, broker: usize) -> (Freight, Sent) {
        self.program_lagging_for(broker, client::Lease::TERM + LAG_MAX).await
    }

    async fn program_lagging_for(&self, broker: usize, longest: Duration) -> (Freight, Sent) {
        let (sent, stuck) = (Sent::default(), Arc::new(Mutex::new(None)));
        let lag = |network| Lag(Tap { network, sent: sent.clone(), delay: Duration::ZERO }, stuck.clone());
        let client = Client::connect_through(self.client_config(), lag).unwrap();
        let (_, freight) = self.program(&client, broker).await;
        let height = client.fresh_height().await.unwrap();
        *stuck.lock() = Some(height.max(client.tip().height));
        sent.lock().clear();
        tokio::spawn(async move {
            tokio::time::sleep(longest).await;
            *stuck.lock() = None;
        });
        (freight, sent)
    }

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
