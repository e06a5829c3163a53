//! Four real peers on one thread, and links that a test can tamper with.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use harborline_client::{Booking, Broker, Client, Config, Host, HostView, Inbox, Transport, Won};
use parking_lot::Mutex;
use proofs::bls::VotingSecret;
use proofs::genesis::Founding;
use proofs::registry::{self, BrokerOp, Card, Namespace, Peer, Registry, Sharing, Voter};
use proofs::settings::Settings;
use proofs::{
    BrokerId, Contact, Genesis, Hash, Height, Key, Leaf, PeerKey, SecretKey, Shards, Time, Value, codec,
};
use protocol::keeper::{self, Keeper, MemoryDisk, Worker};
use protocol::runtime::{Now, Origin, Tick};
use protocol::{Effect, Effects, Message, Node, node, runtime};
use store::{Simulated, Store};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

pub const PEERS: u32 = 4;
const BROKERS: u32 = 16;
const DELAY: Duration = Duration::from_millis(5);

/// Sees what passes between a client and peer number so-and-so, either way, and says what passes in its place.
pub type Tamper = Box<dyn FnMut(u32, Message) -> Vec<Message> + Send>;

type Post = (Instant, PeerKey, Message);

#[derive(Clone)]
pub struct Federation {
    pub genesis: Arc<Genesis>,
    /// How fast the peers' clocks are. A client's is right.
    pub fast_by: Arc<Mutex<Duration>>,
    /// How far every clock has been put forward.
    pub skipped: Arc<Mutex<Duration>>,
    /// Whether the peers say that they are ready for the newest protocol version.
    pub is_ready: Arc<AtomicBool>,
    born: Instant,
    /// Peer 0, as a client in its process would see it.
    pub host: Arc<TestHost>,
    mailboxes: Arc<Mutex<BTreeMap<PeerKey, mpsc::UnboundedSender<Post>>>>,
}

#[derive(Debug, Default)]
pub struct TestHost {
    status: Mutex<Option<node::Status>>,
    leaves: Mutex<BTreeMap<Height, Leaf>>,
    /// While this is set, the host shows nothing new, like a peer that checks a header only now and then.
    pub is_frozen: AtomicBool,
}

impl Host for TestHost {
    fn view(&self) -> HostView {
        let node::Status { tip, pool, next_pool, registry, .. } = self.status.lock().clone().unwrap();
        HostView { tip, pools: [pool].into_iter().chain(next_pool).collect(), registry }
    }

    fn leaf(&self, height: Height) -> Option<Leaf> {
        self.leaves.lock().get(&height).cloned()
    }
}

/// A client's links.
#[derive(Clone)]
pub struct Wire {
    key: PeerKey,
    pub federation: Arc<Mutex<Federation>>,
    /// What it has sent to any but the peers, none of which arrives.
    pub strays: Arc<Mutex<Vec<(Contact, Message)>>>,
    /// Whether the client is told that each peer needs a new link.
    pub is_cold: Arc<AtomicBool>,
    tamper: Arc<Mutex<Tamper>>,
    sent_back: mpsc::UnboundedSender<Post>,
}

fn secret(purpose: &'static str, number: u32) -> SecretKey {
    SecretKey::from_seed(Hash::of(purpose, &number).0)
}

fn voting(number: u32) -> VotingSecret {
    VotingSecret::from_seed(Hash::of("voting", &number).0)
}

fn witness(broker: u32) -> VotingSecret {
    VotingSecret::from_seed(Hash::of("witness", &broker).0)
}

pub fn peer_key(number: u32) -> PeerKey {
    secret("peer", number).peer_key()
}

/// If there are `ghosts`, they are the voters of a fifth broker with as much stake, and none of them ever answers.
fn genesis(epoch_blocks: u64, held: &[&str], ghosts: u32) -> Genesis {
    let shards = Shards::new(4).unwrap();
    let settings = Settings {
        shards,
        epoch_blocks,
        fold_period: 8,
        fold_periods_max: 1,
        for_tests: true,
        ..Settings::default()
    };
    let broker = |number| registry::Broker {
        name: format!("b{number}").parse().unwrap(),
        root: secret("root", number).peer_key(),
        sealing: freight::SealingKey::of_root(&secret("root", number).seed()).public(),
        stake: u32::from(number < PEERS || number == PEERS && ghosts > 0),
        witness: Some(Voter::of(&witness(number))),
    };
    let writer = |number| Peer {
        name: format!("w{number}").parse().unwrap(),
        key: secret("writer", number).peer_key(),
        broker: BrokerId(number),
        address: None,
        may_write: true,
        voter: None,
    };
    let peer = |number| Peer {
        name: format!("p{number}").parse().unwrap(),
        key: peer_key(number),
        address: Some(format!("host{number}:1").parse().unwrap()),
        voter: Some(Voter { key: voting(number).key(), possession: voting(number).prove_possession() }),
        ..writer(number)
    };
    let ghosts = (0..ghosts).map(|number| Peer { broker: BrokerId(PEERS), ..peer(BROKERS + number) });
    let peers = (0..PEERS).map(peer).chain((0..BROKERS).map(writer)).chain(ghosts).collect();
    let held = held.iter().map(|name| (*name, Sharing::Held { steward: None }));
    let namespaces = [("dock", Sharing::Open)].into_iter().chain(held);
    let namespaces = namespaces.map(|(name, sharing)| Namespace { name: name.parse().unwrap(), sharing });
    let registry =
        Registry::found((0..BROKERS).map(broker).collect(), peers, namespaces.collect(), shards, 20);
    let (name, registry) = ("test".parse().unwrap(), Arc::new(registry.unwrap()));
    Genesis::new(Founding {
        name,
        time: Time(0),
        settings,
        registry,
        imported: Default::default(),
        predecessor: None,
        v2: Default::default(),
        v4: Default::default(),
    })
    .unwrap()
}

impl Federation {
    pub async fn start() -> Self {
        Self::with_epochs_of(1000).await
    }

    pub async fn with_epochs_of(blocks: u64) -> Self {
        Self::of(genesis(blocks, &["held"], 0)).await
    }

    pub async fn for_freight() -> Self {
        Self::of(genesis(1000, &freight::NAMESPACES, 0)).await
    }

    pub async fn for_freight_on_version_1() -> Self {
        Self::on_version_1_with_epochs_of(1000).await
    }

    pub async fn on_version_1_with_epochs_of(blocks: u64) -> Self {
        let founding = genesis(blocks, &freight::NAMESPACES, 0).founding().clone();
        let registry = Arc::new(Registry::clone(&founding.registry).starting_on(proofs::Protocol::V1));
        Self::of(Genesis::new(Founding { registry, ..founding }).unwrap()).await
    }

    /// Each shard is kept by only two of the peers.
    pub async fn with_few_keepers() -> Self {
        Self::with_few_keepers_of(Shards::new(4).unwrap()).await
    }

    pub async fn with_few_keepers_of(shards: Shards) -> Self {
        let founding = genesis(1000, &freight::NAMESPACES, 0).founding().clone();
        let (old, settings) =
            (&founding.registry, Settings { shards, keepers_per_shard: 2, ..founding.settings });
        let brokers = old.brokers().map(|(_, broker)| broker.clone()).collect();
        let peers = old.peers().map(|(_, peer)| peer.clone()).collect();
        let registry =
            Registry::found(brokers, peers, old.namespaces().to_vec(), settings.shards, 2).unwrap();
        Self::of(Genesis::new(Founding { registry: registry.into(), settings, ..founding }).unwrap()).await
    }

    pub async fn with_ghosts(count: u32) -> Self {
        Self::of(genesis(1000, &["held"], count)).await
    }

    async fn of(genesis: Genesis) -> Self {
        let (fast_by, skipped, is_ready, host, mailboxes) = Default::default();
        let federation = Self {
            genesis: Arc::new(genesis),
            fast_by,
            skipped,
            is_ready,
            born: Instant::now(),
            host,
            mailboxes,
        };
        for number in 0..PEERS {
            tokio::spawn(federation.clone().run_peer(number, federation.mailbox(peer_key(number)).1));
        }
        federation.reach(Height(2)).await;
        federation
    }

    /// Enrols and starts a fifth peer, whose number is [`PEERS`].
    pub async fn add_peer(&self) {
        let (name, address) = ("late".parse().unwrap(), "late:1".parse().ok());
        let (whose, voter) = ((self.genesis.id(), BrokerId(0)), Some(Voter::of(&voting(PEERS))));
        let card = Card::sign(whose, &secret("peer", PEERS), name, address, voter);
        let root = self.client().0.broker(root_of(0));
        root.order(BrokerId(0), BrokerOp::Enrol { card, may_write: true }).await.unwrap();
        tokio::spawn(self.clone().run_peer(PEERS, self.mailbox(peer_key(PEERS)).1));
    }

    /// Half of the peers hear nothing more, so the log stops.
    pub fn stall(&self) {
        // A peer takes a closed mailbox for a mistake.
        (PEERS / 2..PEERS)
            .for_each(|number| std::mem::forget(self.mailboxes.lock().remove(&peer_key(number))));
    }

    pub async fn reach(&self, height: Height) {
        let client = self.client().0;
        while client.latest().await.unwrap().height < height {
            sleep(Duration::from_millis(500)).await;
        }
    }

    fn now(&self) -> Now {
        Now { tick: Tick(self.born.elapsed()), wall: self.time() + *self.fast_by.lock() }
    }

    pub fn time(&self) -> Time {
        Time(1_000_000) + self.born.elapsed() + *self.skipped.lock()
    }

    fn mailbox(&self, key: PeerKey) -> (mpsc::UnboundedSender<Post>, mpsc::UnboundedReceiver<Post>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        self.mailboxes.lock().insert(key, sender.clone());
        (sender, receiver)
    }

    fn post(&self, from: PeerKey, to: PeerKey, message: &Message) {
        let message = codec::decode(&codec::encode(message)).unwrap();
        _ = self
            .mailboxes
            .lock()
            .get(&to)
            .map(|mailbox| mailbox.send((Instant::now() + DELAY, from, message)).is_ok());
    }

    async fn run_peer(self, number: u32, mut mail: mpsc::UnboundedReceiver<Post>) {
        let (key, files, id) = (peer_key(number), Arc::new(Simulated::default()), self.genesis.id());
        Store::found(files.clone(), id).unwrap();
        let (mut store, wal) = Store::open(files, id).unwrap();
        let config = node::Config {
            genesis: self.genesis.clone(),
            secret: secret("peer", number),
            voting: Some(voting(number)),
            entropy: Hash::of("entropy", &number).0,
            trust_disk: false,
            options: runtime::Options { witness: Some(witness(number)), ..Default::default() },
        };
        let (mut effects, mut kept) = (Effects::default(), Vec::new());
        let mut node = Node::start(self.now(), config, wal, store.block_store(), &mut effects);
        let mut keeper = Keeper::new(&self.genesis, key, Worker::ONLY, Arc::new(MemoryDisk::default()));
        loop {
            let mut inputs = Vec::new();
            for effect in effects.drain() {
                if let (0, Effect::Keeper(keeper::Input::Certified(header))) = (number, &effect) {
                    self.host.leaves.lock().insert(header.height, header.leaf().clone());
                    if !self.host.is_frozen.load(Relaxed) {
                        *self.host.status.lock() = Some(node.status());
                    }
                }
                match effect {
                    Effect::Send(to, message) => to.into_iter().for_each(|to| self.post(key, to, &message)),
                    Effect::Disk(write) => store.apply(write).unwrap(),
                    Effect::Work(job) => inputs.push(node::Input::Done(job.run())),
                    Effect::Keeper(input) => keeper.handle(self.now(), input, &mut kept),
                    Effect::Learn(_)
                    | Effect::Introduce(_)
                    | Effect::Dial(_)
                    | Effect::HangUp(_)
                    | Effect::HoldBack(_) => {}
                }
            }
            while !kept.is_empty() {
                for effect in std::mem::take(&mut kept) {
                    match effect {
                        keeper::Effect::Send(to, message) => self.post(key, to, &message),
                        keeper::Effect::Work(job) => {
                            keeper.handle(self.now(), keeper::Input::Done(job.run()), &mut kept)
                        }
                        keeper::Effect::Rebuild(height) => inputs.push(node::Input::Rebuild(height)),
                        keeper::Effect::Open => inputs.push(node::Input::Open),
                        keeper::Effect::Learn(_) => {}
                    }
                }
            }
            inputs.extend(store.commit().unwrap().map(node::Input::Synced));
            if inputs.is_empty() {
                let wake = keeper.wake_at().map_or(node.wake_at(), |tick| tick.min(node.wake_at()));
                match timeout_at(self.born + wake.0, mail.recv()).await {
                    Ok(post) => {
                        let (due, from, message) = post.unwrap();
                        sleep_until(due).await;
                        match Worker::of(&message, self.genesis.federation().settings.shards, 1) {
                            Some(_) => keeper.handle(
                                self.now(),
                                keeper::Input::Received(Origin::of(from), message),
                                &mut kept,
                            ),
                            None => inputs.push(node::Input::Received(Origin::of(from), message)),
                        }
                    }
                    Err(_) => {
                        keeper.handle(self.now(), keeper::Input::Woke, &mut kept);
                        let ready = node::Input::Ready(proofs::Protocol::NEWEST);
                        inputs.extend(self.is_ready.load(Relaxed).then_some(ready));
                        inputs.push(node::Input::Woke);
                    }
                }
            }
            inputs.into_iter().for_each(|input| node.handle(self.now(), input, &mut effects));
        }
    }

    pub fn client(&self) -> (Client, Wire) {
        self.client_with(Config::new(self.genesis.clone()))
    }

    pub fn client_with(&self, config: Config) -> (Client, Wire) {
        let seed = Hash::of("client", &self.mailboxes.lock().len()).0;
        let (sent_back, mail) = self.mailbox(PeerKey(seed));
        let tamper = Arc::new(Mutex::new(Box::new(|_, message| vec![message]) as Tamper));
        let wire = Wire {
            key: PeerKey(seed),
            federation: Arc::new(Mutex::new(self.clone())),
            strays: Arc::default(),
            is_cold: Arc::default(),
            tamper,
            sent_back,
        };
        let (client, inbox) = Client::over(config, wire.clone(), seed).unwrap();
        tokio::spawn(wire.clone().deliver(mail, inbox));
        (client, wire)
    }

    /// A new client, on whose links `tamper` may change what passes and says how long an answer takes.
    pub fn slow_client(
        &self,
        mut tamper: impl FnMut(u32, &mut Message) -> Duration + Send + 'static,
    ) -> Client {
        let (config, (_, wire)) = (Config::new(self.genesis.clone()), self.client());
        let (client, inbox) = Client::over(config, wire.clone(), [1; 32]).unwrap();
        wire.tamper(move |peer, mut message| {
            let (delay, inbox) = (tamper(peer, &mut message), inbox.clone());
            if matches!(message, Message::Ask { .. } | Message::Submit { .. }) {
                return vec![message];
            }
            tokio::spawn(async move {
                sleep(delay).await;
                inbox.heard(peer_key(peer), message);
            });
            Vec::new()
        });
        client
    }

    /// Broker number `number`, with a client of its own.
    pub fn broker(&self, number: u32) -> (Broker, Wire) {
        let (client, wire) = self.client();
        (broker_of(&client, number), wire)
    }
}

pub fn broker_of(client: &Client, number: u32) -> Broker {
    client.broker(secret("writer", number))
}

impl Wire {
    pub fn tamper(&self, tamper: impl FnMut(u32, Message) -> Vec<Message> + Send + 'static) {
        *self.tamper.lock() = Box::new(tamper);
    }

    /// From now on, the voters that do not run refuse every query for this reason, after this `delay`.
    pub fn have_ghosts_refuse(&self, why: protocol::wire::Cannot, delay: Duration) {
        let wire = self.clone();
        tokio::spawn(async move {
            loop {
                for (ghost, message) in std::mem::take(&mut *wire.strays.lock()) {
                    let Message::Ask { id, .. } = message else { continue };
                    let answer = protocol::wire::Answer::Cannot(why);
                    let refusal = Message::Answer { id, advance: None, answer };
                    _ = wire.sent_back.send((Instant::now() + delay, ghost.key, refusal));
                }
                sleep(DELAY).await;
            }
        });
    }

    /// Collects the queries that the client asks from now on.
    pub fn queries(&self) -> Arc<Mutex<Vec<protocol::wire::Query>>> {
        let queries = Arc::<Mutex<Vec<_>>>::default();
        let noted = queries.clone();
        self.tamper(move |_, message| {
            if let Message::Ask { query, .. } = &message {
                noted.lock().push(query.clone());
            }
            vec![message]
        });
        queries
    }

    /// From now on the client's links lead to `other`.
    pub fn move_to(&self, other: &Federation) {
        other.mailboxes.lock().insert(self.key, self.sent_back.clone());
        *self.federation.lock() = other.clone();
    }

    fn pass(&self, peer: PeerKey, message: Message) -> Vec<Message> {
        match (0..=PEERS).find(|number| peer_key(*number) == peer) {
            Some(number) => self.tamper.lock()(number, message),
            None => vec![message],
        }
    }

    async fn deliver(self, mut mail: mpsc::UnboundedReceiver<Post>, inbox: Inbox) {
        while let Some((due, from, message)) = mail.recv().await {
            sleep_until(due).await;
            self.pass(from, message).into_iter().for_each(|message| inbox.heard(from, message));
        }
    }
}

impl Transport for Wire {
    fn send(&self, to: &Contact, message: Message) {
        if (0..=PEERS).all(|number| peer_key(number) != to.key) {
            return self.strays.lock().push((to.clone(), message));
        }
        for message in self.pass(to.key, message) {
            match message {
                Message::Ask { .. } | Message::Submit { .. } | Message::WantAllowance(_) => {
                    self.federation.lock().post(self.key, to.key, &message)
                }
                reply => _ = self.sent_back.send((Instant::now() + DELAY, to.key, reply)),
            }
        }
    }

    fn is_up(&self, _: &PeerKey) -> bool {
        !self.is_cold.load(Relaxed)
    }

    fn time(&self) -> Time {
        self.federation.lock().time()
    }
}

pub fn key(text: &str) -> Key {
    text.parse().unwrap()
}

pub fn value(text: &str) -> Value {
    text.parse().unwrap()
}

/// A booking of any one of `slots`.
pub fn booking(slots: &[&str], load: &str) -> Booking {
    Booking::new(slots.iter().map(|slot| vec![key(slot)]).collect(), value(load))
}

/// Writes one key, and returns the height.
pub async fn put(broker: &Broker, name: &str, text: &str) -> Height {
    broker.request().put(&[(key(name), Some(value(text)))]).await.unwrap().position.unwrap().height
}

pub async fn get(client: &Client, name: &str) -> Option<String> {
    client.get(&[key(name)], Height(0)).await.unwrap().rows[0].value().map(Value::to_string)
}

pub fn won(slot: &str, load: &str) -> Won {
    Won { keys: vec![key(slot)], value: value(load) }
}

pub fn root_of(broker: u32) -> SecretKey {
    secret("root", broker)
}

/// Makes every later write of the header file fail, as a full disk does.
pub fn spoil(header_file: &std::path::Path) {
    std::fs::remove_file(header_file).unwrap();
    std::fs::create_dir(header_file).unwrap();
}
