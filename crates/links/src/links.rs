//! The handle that callers hold, and the tasks behind it.

mod accept;
mod connection;
mod dial;

use std::collections::VecDeque;
use std::net::IpAddr;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture};
use parking_lot::Mutex;
use proofs::caller::Payer;
use proofs::{BrokerId, Contact, FederationId, PeerKey, SecretKey};
use tokio::runtime::Handle;
use tokio::sync::{Notify, mpsc};
use tokio::time::sleep;
use tokio_util::sync::{CancellationToken, DropGuard};

use self::connection::Connection;
use crate::greeting::Greeting;
use crate::handshakes::Handshakes;
use crate::limit::Share;
use crate::nat::Nat;
use crate::party::{ANY_KEY, Group, Tier};
use crate::relay::Relay;
use crate::scheduler::Scheduler;
use crate::stream::{HANDSHAKE_TIME_MAX, Stream};
use crate::table::{Line, Table};
use crate::tls::Tls;
use crate::{Channel, Config, Counters, Event, MESSAGE_BYTES_MAX};

/// How long links that were cut get to give their memory back, before more are cut.
const REPAYMENT_TIME: Duration = Duration::from_millis(50);

/// The federation that `contact` says that it is of, if it answers.
pub async fn federation_of(contact: &Contact, caller: &SecretKey) -> Option<FederationId> {
    let ask = async {
        let socket = tokio::net::TcpStream::connect(&*contact.address).await.ok()?;
        let called = Tls::new(caller).connect(socket, None).await.ok();
        let (_, mut stream) = called.filter(|(answered, _)| *answered == contact.key)?;
        Greeting::ask_federation(&mut stream).await.ok()
    };
    tokio::time::timeout(HANDSHAKE_TIME_MAX, ask).await.ok()?
}

/// One key's links to all others. Cheap to clone, and usable from any thread. Dropping the last clone closes them.
#[derive(Clone)]
pub struct Links {
    shared: Arc<Shared>,
    port_free: CancellationToken,
    _open: Arc<DropGuard>,
}

struct Shared {
    table: Arc<Mutex<Table>>,
    turns: Scheduler,
    handshakes: Arc<Handshakes>,
    /// Told whenever a call finds many others waiting.
    crowded: Notify,
    greeting: Greeting,
    introduced_bytes_max: usize,
    rest: Duration,
    limit: Option<Share>,
    handler: Box<dyn Fn(Event) -> BoxFuture<'static, ()> + Send + Sync>,
    relay: Option<Arc<Relay>>,
    is_client: bool,
    secret: SecretKey,
    /// What a client knocks with.
    patron: OnceLock<SecretKey>,
    own: PeerKey,
    own_ip: Option<IpAddr>,
    neighbour: Option<crate::Neighbour>,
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
        let local = Line::answered(Group::Network(None));
        let table = Arc::new(Mutex::new(Table::new(&config, local.clone(), news)));
        let shared = Arc::new(Shared {
            relay: Relay::new(&config, table.clone()),
            table,
            turns: Scheduler::default(),
            handshakes: Arc::default(),
            crowded: Notify::new(),
            is_client: config.is_client(),
            secret: config.secret.clone(),
            patron: OnceLock::new(),
            greeting: Greeting::new(&config.federation),
            introduced_bytes_max: config.introduced_bytes_max.min(MESSAGE_BYTES_MAX),
            rest: config.rest,
            limit: config.limit.clone().map(|limit| limit.share(own)),
            handler: Box::new(move |event| handler(event).boxed()),
            own,
            own_ip: config.listener.as_ref().map(|listener| listener.address().ip()),
            neighbour: config.neighbour.clone(),
            tls: Tls::new(&config.secret),
            nat: Nat::new(&config, closed.clone()),
            runtime: Handle::current(),
            closed: closed.clone(),
        });
        shared.spawn(shared.clone().deliver_news(unread_news));
        shared.spawn(shared.clone().deliver_own_mail(local));
        for of_strangers in [true, false] {
            shared.spawn(shared.clone().keep_to_budget(of_strangers));
        }
        if !shared.is_client {
            let rationed = shared.clone();
            shared.spawn(async move { rationed.turns.keep_to_ration().await });
            shared.spawn(shared.clone().prepare_knocks());
        }
        let port_free = CancellationToken::new();
        let port_held = port_free.clone().drop_guard();
        if let Some(listener) = config.listener {
            let relay = shared.relay.as_ref().map(|relay| relay.run(listener.address(), closed.clone()));
            let accept = shared.clone().accept(listener.into_async());
            let accept = closed.child_token().run_until_cancelled_owned(Box::pin(accept));
            shared.runtime.spawn(async move {
                tokio::join!(accept, OptionFuture::from(relay));
                drop(port_held);
            });
        }
        for relay in &shared.nat.homes {
            let (own, wait) = (shared.clone(), Box::pin(shared.clone().wait_at(relay.clone())));
            // Were these calls taken faster than their handshakes go on, a flood of them would push out every other.
            let party = (Tier::Calling, Group::Network(None), ANY_KEY);
            shared.spawn(async move { own.turns.take(|| Some(party), wait).await });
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

    /// Makes a stranger of each key in the address book that has lacked standing in two reviews running, and was not learnt
    /// between them. It can still be dialled, as one that is [introduced](Self::introduce) can.
    pub fn review(&self, has_standing: impl Fn(&PeerKey) -> bool) {
        self.shared.table.lock().review(has_standing);
    }

    /// Says whose `key` is. A broker's keys then have one share of what calls and [replies](Self::reply) draw on.
    pub fn attribute(&self, key: PeerKey, broker: BrokerId) {
        self.shared.table.lock().attribute(key, broker);
    }

    /// Charges the link to `key` to `payer` from now on. It is forgotten with the link.
    pub fn vouch(&self, key: &PeerKey, payer: Payer) {
        self.shared.table.lock().vouch(key, payer);
    }

    /// Names the brokers' root keys, whose calls go ahead of a flood as those of the address book do.
    pub fn expect_roots(&self, roots: impl IntoIterator<Item = (PeerKey, BrokerId)>) {
        let roots = roots.into_iter().collect();
        self.shared.table.lock().expect_roots(roots);
    }

    /// Has a client whose call fails knock with `patron`'s key when it tries again. Only the first key given counts.
    pub fn knock_as(&self, patron: &SecretKey) {
        self.shared.patron.get_or_init(|| patron.clone());
    }

    /// Whether handshakes and strangers together are held to half of one core, as they are on a member of the pool.
    pub fn ration_strangers(&self, is_rationed: bool) {
        self.shared.turns.ration(is_rationed);
    }

    /// Sets the messages that show who this key speaks for.
    pub fn set_credentials(&self, messages: Vec<Bytes>) {
        self.shared.table.lock().set_credentials(messages);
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
    pub fn send(&self, to: &PeerKey, channel: Channel, message: Bytes) {
        if self.shared.table.lock().push(to, channel, message) {
            self.shared.start_dialling(*to, false);
        }
    }

    /// Like [`Self::send`], but the credentials go first on any connection that has not yet carried the latest.
    pub fn send_with_credentials(&self, to: &PeerKey, channel: Channel, message: Bytes) {
        if self.shared.table.lock().push_with_credentials(to, channel, message) {
            self.shared.start_dialling(*to, false);
        }
    }

    /// Like [`Self::send`], for what any key can have made for itself alone. It is dropped while too many such
    /// messages wait for the keys of its broker.
    pub fn reply(&self, to: &PeerKey, channel: Channel, message: Bytes) {
        let paid = self.shared.table.lock().pay_for(to, channel, message);
        paid.into_iter().for_each(|message| self.send(to, channel, message));
    }

    /// Tries once to connect ahead of need, unless that is done or under way.
    pub fn dial(&self, key: &PeerKey) {
        if self.shared.table.lock().want(key) {
            self.shared.start_dialling(*key, false);
        }
    }

    /// Closes the connection as an idle one is closed, so no message is lost.
    pub fn hang_up(&self, key: &PeerKey) {
        if self.shared.table.lock().release_current(key) {
            self.shared.start_dialling(*key, true);
        }
    }

    pub fn is_up(&self, key: &PeerKey) -> bool {
        self.shared.table.lock().is_up(key)
    }

    /// Whether a message from `key` has begun to arrive, and has yet to be handled.
    pub fn is_receiving(&self, key: &PeerKey) -> bool {
        self.shared.table.lock().is_receiving(key)
    }

    /// The link version that `key`'s connection speaks, once both ends have greeted. Until then, send only the oldest
    /// version's messages.
    pub fn version_with(&self, key: &PeerKey) -> Option<u16> {
        self.shared.table.lock().version_with(key)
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
    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        // Each task has a token of its own, so that tasks do not contend for one lock whenever they wake.
        self.runtime.spawn(self.closed.child_token().run_until_cancelled_owned(Box::pin(task)));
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
            sleep(REPAYMENT_TIME).await;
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
                let (messages, arrived) = (messages.into(), Instant::now());
                (self.handler)(Event::Received { from: self.own, messages, arrived }).await;
                tokio::task::consume_budget().await;
            }
        }
    }

    fn carry(self: &Arc<Self>, key: PeerKey, stream: Stream, line: Arc<Line>) {
        self.spawn(Connection::attach(self.clone(), key, line).run(stream));
    }
}
