//! The handle that callers hold, and the tasks behind it that dial, accept and deliver.

use std::collections::VecDeque;
use std::fmt::Debug;
use std::net::IpAddr;
use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture};
use parking_lot::Mutex;
use proofs::{Address, BrokerId, Contact, FederationId, PeerKey, SecretKey};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::connection::{Connection, Stream};
use crate::greeting::Greeting;
use crate::limit::Limit;
use crate::nat::{Nat, relays_of};
use crate::relay::Relay;
use crate::table::{Line, Table};
use crate::tls::Tls;
use crate::turns::{Caller, Party, Turns};
use crate::{
    Counters, Event, Fault, Lane, Listener, MESSAGE_BYTES_MAX, STRANGER_MESSAGE_BYTES_MAX, files, tcp,
};

pub const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(10);
/// Enough for a whole pool to call at once.
const HANDSHAKES_MAX: usize = 1024;
const PAUSE_MIN: Duration = Duration::from_millis(50);
const PAUSE_MAX: Duration = Duration::from_secs(1);

/// The federation that `contact` says that it is of, if it answers.
pub async fn federation_of(contact: &Contact, caller: &SecretKey) -> Option<FederationId> {
    let ask = async {
        let socket = tokio::net::TcpStream::connect(&*contact.address).await.ok()?;
        let called = Tls::new(caller).connect(socket).await.ok();
        let (_, mut stream) = called.filter(|(answered, _)| *answered == contact.key)?;
        Greeting::ask_federation(&mut stream).await.ok()
    };
    tokio::time::timeout(HANDSHAKE_TIME_MAX, ask).await.ok()?
}

pub struct Config {
    pub secret: SecretKey,
    pub federation: FederationId,
    /// A client has none: its replies come back over the connections that it opens.
    pub listener: Option<Listener>,
    /// What others are told to dial. If that names relays, it waits for calls there.
    pub address: Option<Address>,
    /// Whether its listener also relays for peers behind NAT, who must name it by that address.
    pub relay: bool,
    /// How many keys outside the address book may be connected, if the limit on files allows. One more displaces the
    /// quietest.
    pub strangers_max: usize,
    /// The most that a message may hold from a stranger who has been [introduced](Links::introduce).
    pub introduced_bytes_max: usize,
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
            address: None,
            relay: false,
            strangers_max: 4096,
            introduced_bytes_max: STRANGER_MESSAGE_BYTES_MAX,
            rest: Duration::ZERO,
            sent_bytes_per_s: None,
        }
    }
}

/// One key's links to all others. Cheap to clone, and usable from any thread. Dropping the last clone closes them.
#[derive(Clone)]
pub struct Links {
    shared: Arc<Shared>,
    port_free: CancellationToken,
    _open: Arc<DropGuard>,
}

pub struct Shared {
    pub table: Mutex<Table>,
    pub turns: Turns,
    pub greeting: Greeting,
    pub introduced_bytes_max: usize,
    pub rest: Duration,
    pub limit: Option<Limit>,
    pub handler: Box<dyn Fn(Event) -> BoxFuture<'static, ()> + Send + Sync>,
    pub(crate) relay: Option<Relay>,
    own: PeerKey,
    own_ip: Option<IpAddr>,
    tls: Tls,
    nat: Nat,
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
        let local = Line::new(false, false);
        let shared = Arc::new_cyclic(|shared| Shared {
            table: Mutex::new(Table::new(own, local.clone(), config.strangers_max, news)),
            turns: Turns::default(),
            greeting: Greeting::new(&config.federation),
            introduced_bytes_max: config.introduced_bytes_max.min(MESSAGE_BYTES_MAX),
            rest: config.rest,
            limit: config.sent_bytes_per_s.map(Limit::new),
            handler: Box::new(move |event| handler(event).boxed()),
            own,
            own_ip: config.listener.as_ref().map(|listener| listener.address().ip()),
            tls: Tls::new(&config.secret),
            nat: Nat::new(&config, closed.clone()),
            relay: Relay::new(&config, shared.clone()),
            runtime: Handle::current(),
            closed: closed.clone(),
        });
        shared.spawn(shared.clone().deliver_news(unread_news));
        shared.spawn(shared.clone().deliver_own_mail(local));
        for of_strangers in [true, false] {
            shared.spawn(shared.clone().keep_to_budget(of_strangers));
        }
        let port_free = CancellationToken::new();
        let port_held = port_free.clone().drop_guard();
        if let Some(listener) = config.listener {
            let relay = shared.relay.as_ref().map(|relay| relay.run(listener.address(), closed.clone()));
            // Were calls taken faster than their handshakes go on, a flood of them would push out every other.
            let accept = shared.clone().with_newcomers(shared.clone().accept(listener.into_async()));
            let accept = closed.child_token().run_until_cancelled_owned(Box::pin(accept));
            shared.runtime.spawn(async move {
                tokio::join!(accept, OptionFuture::from(relay));
                drop(port_held);
            });
        }
        for relay in &shared.nat.homes {
            shared.spawn(shared.clone().with_newcomers(shared.clone().wait_at(relay.clone())));
        }
        Self { shared, port_free, _open: Arc::new(closed.drop_guard()) }
    }

    pub fn key(&self) -> PeerKey {
        self.shared.own
    }

    /// Enters a peer in the address book, or changes its address.
    pub fn learn(&self, contact: Contact) {
        self.shared.table.lock().learn(contact);
    }

    /// Takes a peer out of the address book, and hangs up on it.
    pub fn forget(&self, key: &PeerKey) {
        self.shared.table.lock().forget(key);
    }

    /// Says whose `key` is. A broker's keys then have one share of what calls and [replies](Self::reply) draw on.
    pub fn attribute(&self, key: PeerKey, broker: BrokerId) {
        self.shared.table.lock().attribute(key, broker);
    }

    /// Has the link to `key` served in `caller`'s turns, or in the strangers' again. It is forgotten with the link.
    pub fn vouch(&self, key: &PeerKey, caller: Option<Caller>) {
        self.shared.table.lock().vouch(key, caller);
    }

    /// Lets a peer be dialled at an address that is only hearsay. It stays a stranger, and only the last few are kept.
    pub fn introduce(&self, contact: Contact) {
        self.shared.table.lock().introduce(contact);
    }

    /// Whether `key` is in the address book.
    pub fn knows(&self, key: &PeerKey) -> bool {
        self.shared.table.lock().knows(key)
    }

    /// Queues `message`, and dials if there is no connection.
    pub fn send(&self, to: &PeerKey, lane: Lane, message: Bytes) {
        if self.shared.table.lock().push(to, lane, message) {
            self.shared.start_dialling(*to, false);
        }
    }

    /// Like [`Self::send`], for what any key can have made for itself alone. It is dropped while too many such
    /// messages wait for the keys of its broker.
    pub fn reply(&self, to: &PeerKey, lane: Lane, message: Bytes) {
        let paid = self.shared.table.lock().pay_for(to, lane, message);
        paid.into_iter().for_each(|message| self.send(to, lane, message));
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

    /// Returns once the port can be listened on again, which is a little after [`Self::close`].
    pub async fn port_free(&self) {
        self.port_free.cancelled().await;
    }
}

impl Shared {
    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) -> AbortHandle {
        // Each task has a token of its own, so that tasks do not contend for one lock whenever they wake.
        self.runtime.spawn(self.closed.child_token().run_until_cancelled_owned(Box::pin(task))).abort_handle()
    }

    async fn with_newcomers<F: Future>(self: Arc<Self>, work: F) -> F::Output {
        self.turns.take(|| Some(Party::Newcomers), Box::pin(work)).await
    }

    async fn deliver_news(self: Arc<Self>, mut news: mpsc::Receiver<Event>) {
        while let Some(event) = news.recv().await {
            tracing::debug!(?event, "a link changed");
            (self.handler)(event).await;
        }
    }

    /// To refuse whoever comes last would let a few who never read, or never finish, stop all large messages.
    async fn keep_to_budget(self: Arc<Self>, of_strangers: bool) {
        let overdrawn = {
            let table = self.table.lock();
            if of_strangers { &table.budget } else { &table.peers_budget }.overdrawn.clone()
        };
        loop {
            overdrawn.notified().await;
            self.table.lock().call_in_debts(of_strangers);
            sleep(PAUSE_MIN).await;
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
                    Ok(()) => return,
                    Err(fault) => shared.table.lock().dial_failed(&key, fault),
                }
                pause = (2 * pause).clamp(PAUSE_MIN, PAUSE_MAX);
            }
        });
    }

    async fn call(self: &Arc<Self>, key: PeerKey, address: &Address) -> Result<(), Fault> {
        if self.table.lock().is_misaddressed(&key) {
            return Err(Fault::WrongKey);
        }
        let (relays, owner) = (relays_of(address), self.table.lock().owner_of(&key));
        let mut stream = if relays.is_empty() {
            let socket = crate::sites::reach(address, tcp::connect(address, self.own_ip, &owner)).await?;
            let (answered, stream) = self.tls.connect(socket).await?;
            if answered != key {
                self.table.lock().note_wrong_answer(key, address);
                return Err(Fault::WrongKey);
            }
            stream
        } else {
            // Boxed, so that other calls do not carry its size.
            self.nat.call(key, &relays, &owner).boxed().await?
        };
        self.greeting.say(&mut stream).await?;
        self.greeting.expect(&mut stream).await?;
        self.carry(key, stream, Line::new(true, !relays.is_empty()));
        Ok(())
    }

    async fn accept(self: Arc<Self>, listener: TcpListener) {
        let mut handshakes = VecDeque::new();
        loop {
            match listener.accept().await {
                Ok((socket, caller)) => self.admit(&mut handshakes, caller, self.clone().answer(socket)),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(PAUSE_MAX / 10).await;
                }
            }
        }
    }

    async fn wait_at(self: Arc<Self>, relay: String) {
        let (mut handshakes, mut has_warned) = (VecDeque::new(), false);
        loop {
            match self.nat.endpoint_at(&relay, &Arc::default()).await {
                Ok((endpoint, _)) => {
                    tracing::info!(relay, "waiting for calls at a relay");
                    has_warned = false;
                    while let Some(caller) = endpoint.accept().await {
                        let from = caller.remote_addr();
                        let answer = Nat::answer(endpoint.clone(), caller);
                        self.admit(&mut handshakes, from, self.clone().answer_through_relay(answer));
                    }
                }
                Err(fault) if !std::mem::replace(&mut has_warned, true) => {
                    tracing::warn!(relay, %fault, "no one can call this peer through this relay for now")
                }
                Err(_) => {}
            }
            sleep(PAUSE_MAX / 2).await;
        }
    }

    fn admit(
        self: &Arc<Self>,
        handshakes: &mut VecDeque<AbortHandle>,
        caller: impl Debug + Send + 'static,
        handshake: impl Future<Output = Result<(), Fault>> + Send + 'static,
    ) {
        handshakes.retain(|handshake| !handshake.is_finished());
        // The oldest gives way, so callers that never finish cannot keep the port to themselves.
        while handshakes.len() >= files::share(HANDSHAKES_MAX, 8) {
            handshakes.pop_front().inspect(AbortHandle::abort);
        }
        let handshake = self.clone().with_newcomers(handshake);
        handshakes.push_back(self.spawn(async move {
            if let Err(fault) = in_time(handshake).await {
                tracing::debug!(?caller, %fault, "turned a caller away");
            }
        }));
    }

    async fn answer(self: Arc<Self>, socket: TcpStream) -> Result<(), Fault> {
        let socket = tcp::tuned(socket)?;
        if let Some(relay) = &self.relay
            && Relay::is_wanted_by(&socket).await
        {
            return relay.serve(socket, self.clone()).boxed().await;
        }
        let (key, stream) = self.tls.accept(socket).await?;
        self.welcome(key, stream, false).await
    }

    async fn answer_through_relay(
        self: Arc<Self>,
        answer: impl Future<Output = Result<(PeerKey, Stream), Fault>>,
    ) -> Result<(), Fault> {
        let (key, stream) = answer.await?;
        self.welcome(key, stream, true).await?;
        // A caller that can be dialled is called back, since TCP is cheaper and outlives any relay.
        let address = self.table.lock().address_of(&key);
        if let Some(address) = address.filter(|address| relays_of(address).is_empty()) {
            _ = self.call(key, &address).await;
        }
        Ok(())
    }

    async fn welcome(self: &Arc<Self>, key: PeerKey, mut stream: Stream, relayed: bool) -> Result<(), Fault> {
        if key == self.own {
            return Err(Fault::Misbehaved("it has this peer's own key"));
        }
        if let Err(fault) = self.greeting.expect(&mut stream).await {
            // From this the caller learns why.
            self.greeting.say(&mut stream).await?;
            stream.shutdown().await?;
            return Err(fault);
        }
        self.carry(key, stream, Line::new(false, relayed));
        Ok(())
    }

    fn carry(self: &Arc<Self>, key: PeerKey, stream: Stream, line: Arc<Line>) {
        self.spawn(Connection::attach(self.clone(), key, line).run(stream));
    }
}

pub async fn in_time<T>(handshake: impl Future<Output = Result<T, Fault>>) -> Result<T, Fault> {
    let ended = timeout(HANDSHAKE_TIME_MAX, handshake).await;
    ended.unwrap_or_else(|_| Err(Fault::Unreachable("it did not finish its handshake".into())))
}
