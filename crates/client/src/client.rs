//! The handle that programs hold, and the state that all of its callers share.

use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use proofs::read::ProvenRow;
use proofs::{CertifiedHeader, Contact, Genesis, Hash, Header, Key, SecretKey};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha12Rng;
use tokio::sync::{Notify, Semaphore};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::flow::budget::RetryBudget;
use crate::flow::estimator::Estimator;
use crate::fresh::Freshness;
use crate::fresh::renewal::Recency;
use crate::light::archive::Archive;
use crate::light::expelled::Memberships;
use crate::light::host::Host;
use crate::light::registry::Known;
use crate::light::stored::Stored;
use crate::light::tip::Canvass;
use crate::light::trust::Trust;
use crate::read::bulk::BulkReads;
use crate::read::coalesce::Coalesced;
use crate::read::forward::Forwarding;
use crate::read::keepers::Keepers;
use crate::read::key_material::KeyMaterial;
use crate::read::rebuild::Rebuilt;
use crate::read::scan::ScanCache;
use crate::rpc::allowances::Allowances;
use crate::rpc::reader::Reader;
use crate::rpc::remote::Rooms;
use crate::rpc::score::Remotes;
use crate::rpc::transport::Network;
use crate::txn::proxies::Proxies;
use crate::txn::submit::Outbox;
use crate::{Error, Inbox, Transport};

#[derive(Clone, Debug)]
pub struct Config {
    pub genesis: Arc<Genesis>,
    /// Where the certified header is kept. Without a file, a restarted client begins again from genesis.
    /// Programs that share one also keep spares beside it, whose names end with a number.
    pub header_file: Option<PathBuf>,
    /// How long an operation goes on trying. A transaction that was sent late gets a quarter as long again.
    pub patience: Duration,
    /// Peers to ask the way, since those that the client knows of may all have gone. If they have, and the client is
    /// new or has slept for a day, it takes the word of most of these for a checkpoint.
    pub contacts: Vec<Contact>,
    /// The operator's own peer, whose word alone seconds a checkpoint. It should be the first of the contacts too.
    pub own_peer: Option<Contact>,
    /// A peer in this same process, from which the client takes headers, pools and the registry.
    pub host: Option<Arc<dyn Host>>,
    /// A closing header to start from, which an invitation vouched for.
    pub pin: Option<CertifiedHeader>,
    /// The enrolled key to read as, since peers answer no one else. By default, the first given to [`Client::broker`].
    pub reader: Option<SecretKey>,
}

/// One certified height and one set of links, for any number of brokers and tasks. Cheap to clone.
#[derive(Clone)]
pub struct Client {
    pub(crate) core: Arc<Core>,
    /// These end with the last clone.
    _tasks: Arc<JoinSet<()>>,
}

pub struct Core {
    pub config: Config,
    pub transport: Arc<dyn Transport>,
    pub reader: Arc<Reader>,
    pub trust: RwLock<Trust>,
    pub tip_moved: Notify,
    /// Something suggests that the log has moved on without this client.
    pub tip_doubted: Notify,
    /// Held while a certificate is checked, so that those who were sent the same one wait for the result.
    pub checking: tokio::sync::Mutex<()>,
    pub canvassed: tokio::sync::Mutex<Option<Canvass>>,
    /// How far ahead of our clock the tip was dated when it came, in milliseconds.
    pub lead_ms: AtomicU64,
    /// Why it has stopped for good: a fork, or a protocol version that it does not know.
    pub halt: OnceLock<Error>,
    pub freshness: Freshness,
    pub recency: Recency,
    pub stored: Option<Stored>,
    pub remotes: Remotes,
    pub rooms: Rooms,
    pub keepers: Keepers,
    pub forwarding: Forwarding,
    pub bulk_reads: BulkReads,
    pub scans: ScanCache,
    pub shared_rows: Coalesced<Vec<Key>, Vec<ProvenRow>>,
    pub key_material: KeyMaterial,
    pub memberships: Memberships,
    pub archive: Archive,
    pub leaves: Mutex<protocol::archive::Leaves>,
    pub known: Known,
    pub outbox: Outbox,
    pub proxies: Proxies,
    /// Bounds the searches for transactions that are overdue, since a partition makes them all so at once.
    pub searches: Semaphore,
    pub rebuilt: Rebuilt,
    pub allowances: Allowances,
    pub retries: Mutex<RetryBudget>,
    /// It depends on the log, and hardly on the proxy.
    pub receipt_time: Mutex<Estimator>,
    random: Mutex<ChaCha12Rng>,
    /// Whether nonces come from `random` too, so that a simulation can be replayed.
    is_seeded: bool,
}

impl Config {
    pub fn new(genesis: Arc<Genesis>) -> Self {
        Self {
            genesis,
            header_file: None,
            patience: Duration::from_secs(60),
            contacts: Vec::new(),
            own_peer: None,
            host: None,
            pin: None,
            reader: None,
        }
    }
}

impl Client {
    /// Starts on the current Tokio runtime. Peers are dialled when they are first needed.
    pub fn connect(config: Config) -> Result<Self, Error> {
        let federation = config.genesis.id();
        Self::start(config, None, |inbox, reader| Network::start(federation, inbox, reader))
    }

    /// Like [`Self::connect`], with what `wrap` makes of the real network, so that sending can be watched or slowed.
    pub fn connect_through<T: Transport>(
        config: Config,
        wrap: impl FnOnce(Arc<dyn Transport>) -> T,
    ) -> Result<Self, Error> {
        let federation = config.genesis.id();
        Self::start(config, None, |inbox, reader| Arc::new(wrap(Network::start(federation, inbox, reader))))
    }

    /// A second client like this one, with links of its own and no header file, that reads as `reader`.
    pub fn twin_reading_as(&self, reader: SecretKey) -> Result<Self, Error> {
        Self::connect(Config { reader: Some(reader), header_file: None, ..self.core.config.clone() })
    }

    /// Runs over any transport. Nonces come from `seed`, so no two clients may ever share one.
    pub fn over(config: Config, transport: impl Transport, seed: [u8; 32]) -> Result<(Self, Inbox), Error> {
        let client = Self::start(config, Some(seed), |_, _| Arc::new(transport))?;
        let inbox = Inbox(Arc::downgrade(&client.core));
        Ok((client, inbox))
    }

    fn start(
        config: Config,
        seed: Option<[u8; 32]>,
        transport: impl FnOnce(Inbox, Arc<Reader>) -> Arc<dyn Transport>,
    ) -> Result<Self, Error> {
        let open = |path| Stored::open(path, &config.genesis);
        let (stored, tip) = config.header_file.clone().map(open).transpose()?.unzip();
        let tip = config.pin.clone().into_iter().chain(tip.flatten()).max_by_key(|header| header.height);
        let mut random = ChaCha12Rng::from_seed(seed.unwrap_or_else(links::entropy));
        let reader = Arc::<Reader>::default();
        let core = Arc::new_cyclic(|core| Core {
            transport: transport(Inbox(core.clone()), reader.clone()),
            reader,
            trust: RwLock::new(Trust::new(&config.genesis, tip)),
            tip_moved: Notify::new(),
            tip_doubted: Notify::new(),
            checking: Default::default(),
            canvassed: Default::default(),
            lead_ms: AtomicU64::new(0),
            halt: OnceLock::new(),
            freshness: Freshness::default(),
            recency: Recency::new(seed.is_some()),
            stored,
            remotes: Remotes::new(Hash(random.random())),
            rooms: Rooms::default(),
            keepers: Keepers::new(config.genesis.federation().settings.shards),
            forwarding: Forwarding::default(),
            bulk_reads: BulkReads::default(),
            scans: ScanCache::default(),
            shared_rows: Coalesced::default(),
            key_material: KeyMaterial::default(),
            memberships: Memberships::new(&config.genesis),
            archive: Archive::default(),
            leaves: Mutex::default(),
            known: Known::new(&config.genesis),
            outbox: Outbox::default(),
            proxies: Proxies::new(config.genesis.pool().clone(), random.random()),
            searches: Semaphore::new(32),
            rebuilt: Rebuilt::default(),
            allowances: Allowances::new(config.genesis.federation().settings.shards),
            retries: Mutex::new(RetryBudget::new(Instant::now())),
            receipt_time: Mutex::new(Estimator::new(Duration::from_millis(500))),
            random: Mutex::new(random),
            is_seeded: seed.is_some(),
            config,
        });
        if let Some(reader) = &core.config.reader {
            core.reader.read_as(reader);
        }
        let mut tasks = JoinSet::new();
        tasks.spawn(core.clone().keep_sending());
        tasks.spawn(core.clone().keep_up());
        tasks.spawn(core.clone().keep_pools());
        tasks.spawn(core.clone().keep_storing());
        tasks.spawn(core.clone().keep_keepers());
        tasks.spawn(core.clone().keep_proving());
        tasks.spawn(core.clone().keep_renewing());
        tasks.spawn(core.clone().keep_enrolment());
        Ok(Self { core, _tasks: Arc::new(tasks) })
    }

    pub fn genesis(&self) -> &Arc<Genesis> {
        &self.core.config.genesis
    }

    /// What this client has sent and received so far, and over how many links.
    pub fn traffic(&self) -> links::Counters {
        self.core.transport.counters()
    }

    /// The highest header that this client has verified. It may be old, and may not be on disk yet.
    pub fn tip(&self) -> CertifiedHeader {
        self.core.tip()
    }

    pub fn age(&self, header: &Header) -> Duration {
        self.core.age(header)
    }
}

impl Core {
    /// A liar can date blocks seconds ahead, which must not make them look fresh for that much longer.
    pub fn age(&self, header: &Header) -> Duration {
        (self.transport.time() + Duration::from_millis(self.lead_ms.load(Relaxed))).since(header.time)
    }

    pub fn deadline(&self) -> Instant {
        Instant::now() + self.config.patience
    }

    pub fn nonce(&self) -> [u8; 16] {
        if self.is_seeded { self.random.lock().random() } else { links::entropy() }
    }

    pub fn up_to(&self, longest: Duration) -> Duration {
        longest.mul_f64(self.draw())
    }

    /// A random number from 0 to 1.
    pub fn draw(&self) -> f64 {
        self.random.lock().random()
    }

    pub fn unhalted(&self) -> Result<(), Error> {
        self.halt.get().cloned().map_or(Ok(()), Err)
    }
}

/// Starts `work` afresh for as long as it fails in a way that may pass.
pub async fn persist<T, F>(deadline: Instant, work: impl Fn() -> F) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    loop {
        match work().await {
            Err(error) if error.may_pass() && Instant::now() + 2 * RESPITE < deadline => sleep(RESPITE).await,
            result => return result,
        }
    }
}

/// How long to wait for a trouble to pass.
pub const RESPITE: Duration = Duration::from_millis(200);

/// Waits until `ready` has something, looking again each time that `changed` wakes its waiters.
///
/// Tokio's own watch channel wakes its waiters in a random order, which a simulation could not replay.
pub async fn until<T>(changed: &Notify, ready: impl Fn() -> Option<T>) -> T {
    loop {
        let change = changed.notified();
        match ready() {
            Some(found) => return found,
            None => change.await,
        }
    }
}
