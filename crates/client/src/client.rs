//! The handle that programs hold, and the state that all of its callers share.

use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use proofs::read::ProvenRow;
use proofs::settings::Settings;
use proofs::{CertifiedHeader, Contact, Epoch, Genesis, Header, Height, Key, SecretKey};
use rand::RngExt;
use rand_chacha::ChaCha12Rng;
use tokio::sync::{Notify, Semaphore};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::flow::budget::RetryBudget;
use crate::flow::estimator::Estimator;
use crate::rpc::allowances::Allowances;
use crate::rpc::ranking::Remotes;
use crate::rpc::reader::Reader;
use crate::rpc::remote::Rooms;
use crate::state::archive::Archive;
use crate::state::bulk::BulkReads;
use crate::state::canvass::Canvass;
use crate::state::coalesce::Coalesced;
use crate::state::demand::Freshness;
use crate::state::forward::Forwarding;
use crate::state::gathering::Gathering;
use crate::state::host::Host;
use crate::state::keepers::Keepers;
use crate::state::key_material::KeyMaterial;
use crate::state::lease::Recency;
use crate::state::outbox::Outbox;
use crate::state::proxies::Proxies;
use crate::state::rebuilt::Rebuilt;
use crate::state::registry::{Known, Memberships};
use crate::state::scans::ScanCache;
use crate::state::stages::Stages;
use crate::state::stored::Stored;
use crate::state::trust::Trust;
use crate::{Error, Transport};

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
    /// Where that peer listens, if it runs on this machine. It is dialled there first.
    pub own_peer_listens: Option<std::net::SocketAddr>,
    /// A peer in this same process, from which the client takes headers, pools and the registry.
    pub host: Option<Arc<dyn Host>>,
    /// A closing header to start from, which an invitation vouched for.
    pub pin: Option<CertifiedHeader>,
    /// The enrolled key to read as, since peers answer no one else. By default, the first given to [`Client::broker`].
    pub reader: Option<SecretKey>,
    /// A limit on what it sends, which a gateway shares with its peer.
    pub upload: Option<links::Limit>,
}

/// One certified height and one set of links, for any number of brokers and tasks. Cheap to clone.
#[derive(Clone)]
pub struct Client {
    pub(crate) core: Arc<Core>,
    /// These end with the last clone.
    pub(crate) _tasks: Arc<JoinSet<()>>,
}

pub struct Core {
    pub config: Config,
    pub transport: Arc<dyn Transport>,
    pub reader: Arc<Reader>,
    pub trust: RwLock<Trust>,
    pub tip_moved: Notify,
    /// Something suggests that the log has moved on without this client.
    pub tip_doubted: Notify,
    /// A link has broken, or could not be made.
    pub link_failed: Notify,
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
    pub gathering: Gathering,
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
    pub stages: Mutex<Stages>,
    pub random: Mutex<ChaCha12Rng>,
    /// Whether nonces come from `random` too, so that a simulation can be replayed.
    pub is_seeded: bool,
}

impl Config {
    pub fn new(genesis: Arc<Genesis>) -> Self {
        Self {
            genesis,
            header_file: None,
            patience: Duration::from_secs(60),
            contacts: Vec::new(),
            own_peer: None,
            own_peer_listens: None,
            host: None,
            pin: None,
            reader: None,
            upload: None,
        }
    }
}

impl Client {
    pub fn genesis(&self) -> &Arc<Genesis> {
        &self.core.config.genesis
    }

    /// How long an operation waits for the federation.
    pub fn patience(&self) -> Duration {
        self.core.config.patience
    }

    /// What this client has sent and received so far, and over how many links.
    pub fn traffic(&self) -> links::Counters {
        self.core.transport.counters()
    }

    /// Where the time of this client's write requests has gone.
    pub fn stages(&self) -> Stages {
        self.core.stages.lock().clone()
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
        (self.transport.time() + Duration::from_millis(self.lead_ms.load(Relaxed)))
            .since(header.proposed_at())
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

    pub fn tip(&self) -> CertifiedHeader {
        self.trust.read().tip().clone()
    }

    pub fn height(&self) -> Height {
        self.trust.read().tip().height
    }

    /// The epoch of the block after the tip.
    pub fn open_epoch(&self) -> Epoch {
        self.settings().epoch_of(self.height().next())
    }

    pub fn settings(&self) -> Settings {
        self.config.genesis.federation().settings
    }
}
