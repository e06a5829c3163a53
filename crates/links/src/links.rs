//! The handle that callers hold, and the tasks behind it that dial, accept and deliver.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use proofs::{Address, Contact, FederationId, PeerKey, SecretKey};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::connection::{Connection, Stream};
use crate::greeting::Greeting;
use crate::limit::Limit;
use crate::table::{Line, Table};
use crate::tls::Tls;
use crate::{Counters, Event, Fault, Lane, Listener, tcp};

pub const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(10);
/// Enough for a whole pool to call at once.
const HANDSHAKES_MAX: usize = 1024;
const PAUSE_MIN: Duration = Duration::from_millis(50);
const PAUSE_MAX: Duration = Duration::from_secs(1);

pub struct Config {
    pub secret: SecretKey,
    pub federation: FederationId,
    /// A client has none: its replies come back over the connections that it opens.
    pub listener: Option<Listener>,
    /// How many keys outside the address book may be connected. One more displaces the quietest.
    pub strangers_max: usize,
    /// How long a link rests after a short write, so that a busy sender's messages share the next.
    pub rest: Duration,
    /// The most to send, over all connections together.
    pub sent_bytes_per_s: Option<NonZero<u64>>,
}

impl Config {
    pub fn new(secret: SecretKey, federation: FederationId) -> Self {
        Self {
            secret,
            federation,
            listener: None,
            strangers_max: 4096,
            rest: Duration::ZERO,
            sent_bytes_per_s: None,
        }
    }
}

/// One key's links to all others. Cheap to clone, and usable from any thread. Dropping the last clone closes them.
#[derive(Clone)]
pub struct Links {
    shared: Arc<Shared>,
    _open: Arc<DropGuard>,
}

pub struct Shared {
    pub table: Mutex<Table>,
    pub greeting: Greeting,
    pub rest: Duration,
    pub limit: Option<Limit>,
    pub handler: Box<dyn Fn(Event) -> BoxFuture<'static, ()> + Send + Sync>,
    own: PeerKey,
    own_ip: Option<IpAddr>,
    tls: Tls,
    runtime: Handle,
    closed: CancellationToken,
}

impl Links {
    /// Starts on the current Tokio runtime. `handler` is called from many tasks at once, one for each link.
    pub fn start<F>(config: Config, handler: impl Fn(Event) -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let (own, closed) = (config.secret.peer_key(), CancellationToken::new());
        let (news, unread_news) = mpsc::channel(16_384);
        let local = Line::new(false);
        let shared = Arc::new(Shared {
            table: Mutex::new(Table::new(own, local.clone(), config.strangers_max, news)),
            greeting: Greeting::new(&config.federation),
            rest: config.rest,
            limit: config.sent_bytes_per_s.map(Limit::new),
            handler: Box::new(move |event| handler(event).boxed()),
            own,
            own_ip: config.listener.as_ref().map(|listener| listener.address().ip()),
            tls: Tls::new(&config.secret),
            runtime: Handle::current(),
            closed: closed.clone(),
        });
        shared.spawn(shared.clone().deliver_news(unread_news));
        shared.spawn(shared.clone().deliver_own_mail(local));
        if let Some(listener) = config.listener {
            shared.spawn(shared.clone().accept(listener.into_async()));
        }
        Self { shared, _open: Arc::new(closed.drop_guard()) }
    }

    pub fn key(&self) -> PeerKey {
        self.shared.own
    }

    /// Enters a peer in the address book, or changes its address.
    pub fn learn(&self, contact: Contact) {
        self.shared.table.lock().learn(contact);
    }

    /// Whether `key` is in the address book.
    pub fn knows(&self, key: &PeerKey) -> bool {
        self.shared.table.lock().budget_of(key).is_none()
    }

    /// Queues `message`, and dials if there is no connection.
    pub fn send(&self, to: &PeerKey, lane: Lane, message: Bytes) {
        if self.shared.table.lock().push(to, lane, message) {
            self.shared.start_dialling(*to, false);
        }
    }

    /// Tries once to connect ahead of need, unless that is done or under way.
    pub fn dial(&self, key: &PeerKey) {
        if self.shared.table.lock().want(key) {
            self.shared.start_dialling(*key, false);
        }
    }

    pub fn is_up(&self, key: &PeerKey) -> bool {
        self.shared.table.lock().is_up(key)
    }

    pub fn counters(&self) -> Counters {
        self.shared.table.lock().counters
    }

    /// Drops the port, every connection and whatever is queued. A handler that holds a clone needs this.
    pub fn close(&self) {
        self.shared.closed.cancel();
    }
}

impl Shared {
    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) -> AbortHandle {
        // Each task has a token of its own, so that tasks do not contend for one lock whenever they wake.
        self.runtime.spawn(self.closed.child_token().run_until_cancelled_owned(Box::pin(task))).abort_handle()
    }

    async fn deliver_news(self: Arc<Self>, mut news: mpsc::Receiver<Event>) {
        while let Some(event) = news.recv().await {
            tracing::debug!(?event, "a link changed");
            (self.handler)(event).await;
        }
    }

    async fn deliver_own_mail(self: Arc<Self>, local: Arc<Line>) {
        loop {
            let mut messages = VecDeque::new();
            for queue in self.table.lock().queues(&self.own, &local).into_iter().flatten() {
                queue.take_turn(&mut messages);
            }
            if messages.is_empty() {
                local.wake.notified().await;
            } else {
                (self.handler)(Event::Heard { from: self.own, messages: messages.into() }).await;
                tokio::task::consume_budget().await;
            }
        }
    }

    /// Dials until there is a connection, or nothing left that is worth sending.
    pub fn start_dialling(self: &Arc<Self>, key: PeerKey, again: bool) {
        let shared = self.clone();
        self.spawn(async move {
            let mut pause = if again { PAUSE_MIN } else { Duration::ZERO };
            loop {
                if !pause.is_zero() {
                    // Peers that lost each other at the same moment should not all call at the same moment.
                    sleep(pause.mul_f32(rand::random_range(0.5..1.0))).await;
                }
                let Some(address) = shared.table.lock().next_dial(&key, !pause.is_zero()) else { return };
                match in_time(shared.call(key, &address)).await {
                    Ok(stream) => return shared.carry(key, stream, true),
                    Err(fault) => shared.table.lock().dial_failed(&key, fault),
                }
                pause = (2 * pause).clamp(PAUSE_MIN, PAUSE_MAX);
            }
        });
    }

    async fn call(&self, key: PeerKey, address: &Address) -> Result<Stream, Fault> {
        let socket = tcp::connect(&address.to_string(), self.own_ip).await?;
        let (answered, mut stream) = self.tls.connect(socket).await?;
        if answered != key {
            return Err(Fault::WrongKey);
        }
        self.greeting.say(&mut stream).await?;
        self.greeting.expect(&mut stream).await?;
        Ok(stream)
    }

    async fn accept(self: Arc<Self>, listener: TcpListener) {
        let mut handshakes = VecDeque::<AbortHandle>::new();
        loop {
            let (socket, caller) = match listener.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(PAUSE_MAX / 10).await;
                    continue;
                }
            };
            handshakes.retain(|handshake| !handshake.is_finished());
            // The oldest gives way, so callers that never finish cannot keep the port to themselves.
            if handshakes.len() == HANDSHAKES_MAX {
                handshakes.pop_front().inspect(AbortHandle::abort);
            }
            let shared = self.clone();
            handshakes.push_back(self.spawn(async move {
                match in_time(shared.answer(socket)).await {
                    Ok((key, stream)) => shared.carry(key, stream, false),
                    Err(fault) => tracing::debug!(%caller, %fault, "turned a caller away"),
                }
            }));
        }
    }

    async fn answer(&self, socket: TcpStream) -> Result<(PeerKey, Stream), Fault> {
        let (key, mut stream) = self.tls.accept(tcp::tuned(socket)?).await?;
        if key == self.own {
            return Err(Fault::Misbehaved("it has this peer's own key"));
        }
        if let Err(fault) = self.greeting.expect(&mut stream).await {
            // From this the caller learns why.
            self.greeting.say(&mut stream).await?;
            return Err(fault);
        }
        Ok((key, stream))
    }

    fn carry(self: &Arc<Self>, key: PeerKey, stream: Stream, dialled: bool) {
        self.spawn(Connection::attach(self.clone(), key, dialled).run(stream));
    }
}

async fn in_time<T>(handshake: impl Future<Output = Result<T, Fault>>) -> Result<T, Fault> {
    let ended = timeout(HANDSHAKE_TIME_MAX, handshake).await;
    ended.unwrap_or_else(|_| Err(Fault::Unreachable("it did not finish its handshake".into())))
}
