//! Starting a client: its transport, its state and every layer's background tasks.

use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_recursion::async_recursion as boxed;
use parking_lot::{Mutex, RwLock};
use proofs::{Hash, SecretKey};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha12Rng;
use tokio::sync::{Notify, Semaphore};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::client::{Client, Config, Core};
use crate::flow::budget::RetryBudget;
use crate::flow::estimator::Estimator;
use crate::network::Network;
use crate::rpc::allowances::Allowances;
use crate::rpc::ranking::Remotes;
use crate::rpc::reader::Reader;
use crate::rpc::remote::Rooms;
use crate::state::archive::Archive;
use crate::state::coalesce::Coalesced;
use crate::state::demand::Freshness;
use crate::state::forward::Forwarding;
use crate::state::keepers::Keepers;
use crate::state::key_material::KeyMaterial;
use crate::state::lease::Recency;
use crate::state::outbox::Outbox;
use crate::state::proxies::Proxies;
use crate::state::rebuilt::Rebuilt;
use crate::state::registry::{Known, Memberships};
use crate::state::scans::ScanCache;
use crate::state::stored::{READ_TRIES, Shared, Slots, Stored, failed, highest, in_use, is_damaged};
use crate::state::trust::Trust;
use crate::{Error, Inbox, Transport};

impl Client {
    /// Starts on the current Tokio runtime. Peers are dialled when they are first needed.
    pub fn connect(config: Config) -> Result<Self, Error> {
        let own = config.clone();
        Self::start(config, None, |inbox, reader| Network::start(&own, inbox, reader))
    }

    /// Like [`Self::connect`], with what `wrap` makes of the real network, so that sending can be watched or slowed.
    pub fn connect_through<T: Transport>(
        config: Config,
        wrap: impl FnOnce(Arc<dyn Transport>) -> T,
    ) -> Result<Self, Error> {
        let own = config.clone();
        Self::start(config, None, |inbox, reader| Arc::new(wrap(Network::start(&own, inbox, reader))))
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
        // The file is opened again for each write, and the program may have changed its directory by then.
        let open = |path| Stored::open(std::path::absolute(&path).unwrap_or(path), &config.genesis);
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
            link_failed: Notify::new(),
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
            bulk_reads: Default::default(),
            scans: ScanCache::default(),
            gathering: Default::default(),
            shared_rows: Coalesced::default(),
            key_material: KeyMaterial::default(),
            memberships: Memberships::new(&config.genesis),
            archive: Archive::default(),
            leaves: Mutex::default(),
            known: Known::new(&config.genesis),
            stages: Mutex::default(),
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
        tasks.spawn(core.clone().keep_near());
        tasks.spawn(core.clone().keep_enrolment());
        tasks.spawn(core.clone().keep_addresses());
        Ok(Self { core, _tasks: Arc::new(tasks) })
    }

    /// Like [`Self::connect`], but a damaged header file is first made again, from a height that is proved fresh and so is
    /// no lower than all that the file can have held. That takes a quorum, so it fails while the log is stalled or out of reach.
    #[boxed]
    pub async fn connect_mending(config: Config) -> Result<Self, Error> {
        let (path, genesis) = match Self::connect(config.clone()) {
            Err(Error::HeaderFile { path, .. }) => {
                (config.header_file.clone().unwrap_or(path), &config.genesis)
            }
            connected => return connected,
        };
        let open_if_damaged = |path: &Path| {
            let mut file = Shared::open(path, READ_TRIES).ok().filter(|file| file.is_locked)?;
            is_damaged(&file.slots(genesis)).then_some(file)
        };
        let damaged = Vec::from_iter(in_use(&path).filter(|each| open_if_damaged(each).is_some()));
        if !damaged.is_empty() {
            // What it writes will be the highest, so it must extend what the sound files hold.
            let sound = highest(in_use(&path).filter(|each| !damaged.contains(each)), genesis)?;
            let pin = config.pin.clone().into_iter().chain(sound).max_by_key(|header| header.height);
            let scout = Self::connect(Config { header_file: None, pin, ..config.clone() })?;
            scout.fresh_height().await?;
            for each in &damaged {
                let Some(mut file) = open_if_damaged(each) else { continue };
                file.fill(Slots::default(), genesis.id(), &scout.tip())
                    .map_err(|error| failed(each, error))?;
            }
        }
        Self::connect(config)
    }
}
