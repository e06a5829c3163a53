//! A running peer, and what it does when its disk fails.
//!
//! It then stops as a crashed one would, which others notice at once, and says why in its status. When the disk
//! takes writes again, it starts again from what the disk holds. So it never votes on a write that was refused.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use proofs::pool::Pool;
use proofs::registry::Presence;
use proofs::{CertifiedHeader, Height, Protocol, Shard};
use protocol::keeper::Progress;
use protocol::storage::BlockStore;
use protocol::{node, runtime};
use tokio::runtime::Handle;
use tokio::sync::watch;

use crate::data::Data;
use crate::inbox::Rank;
use crate::metrics::Metrics;
use crate::roles::{Machines, Roles};
use crate::{CannotStart, Config, Status};

/// The log may be stuck, or everyone may be leaving at once.
const LEAVING_TIME_MAX: Duration = Duration::from_secs(2);
const DISK_RETRY: Duration = Duration::from_secs(1);

/// Cheap to clone. The peer runs until [`Peer::stop`].
#[derive(Clone)]
pub struct Peer {
    shared: Arc<Shared>,
    ended: watch::Receiver<Option<String>>,
}

struct Shared {
    state: Mutex<State>,
    told_to_stop: Condvar,
    metrics: Arc<Metrics>,
}

struct State {
    roles: Arc<Roles>,
    trouble: Option<String>,
    must_stop: bool,
}

impl Peer {
    /// Links and decoding run on the current Tokio runtime, and the rest on threads of the peer's own.
    pub fn start(config: Config) -> Result<Self, CannotStart> {
        let (data, metrics) = (Data::lock(&config.data)?, Arc::<Metrics>::default());
        let (roles, machines) = Roles::open(&config, &data, metrics.clone())?;
        let state = Mutex::new(State { roles: Arc::new(roles), trouble: None, must_stop: false });
        let shared = Arc::new(Shared { state, told_to_stop: Condvar::new(), metrics });
        let (end, ended) = watch::channel(None);
        let (peer, runtime) = (Self { shared: shared.clone(), ended }, Handle::current());
        let run = move || {
            let _inside = runtime.enter();
            let why = match catch_unwind(AssertUnwindSafe(|| shared.run(config, data, machines))) {
                Ok(()) => "it was asked to stop",
                Err(_) => {
                    "it met a bug, which its log shows. No booking is lost: start it again, and report this"
                }
            };
            end.send_replace(Some(why.into()));
        };
        thread::Builder::new().name("node".into()).spawn(run).map_err(CannotStart::Thread)?;
        Ok(peer)
    }

    pub fn status(&self) -> Status {
        let State { roles, trouble, .. } = &*self.shared.state.lock();
        let node = roles.status.lock().clone();
        let (still_for, serving) = (roles.since(node.moved_at), trouble.is_none() && roles.is_serving());
        let has_met_another = roles.post.has_met_another.load(Ordering::Relaxed);
        let forgery = |(shard, height): &(Shard, Height)| {
            format!(
                "A third of a round's seats have certified false rows for shard {shard} as of height {height}, so a \
                 booked slot may read as free. Keep this peer's folder, which has the true rows, and tell the other firms. \
                 Book again only in a new federation."
            )
        };
        let trouble = trouble.clone().or_else(|| roles.forged.get().map(forgery));
        Status { node, still_for, serving, trouble, has_met_another }
    }

    /// The shards that it keeps, in order, and how far it has got with each.
    pub fn shards(&self) -> Vec<(Shard, Progress)> {
        let mut all: Vec<_> =
            self.shared.roles().progress.iter().flat_map(|worker| worker.lock().clone()).collect();
        all.sort_by_key(|(shard, _)| *shard);
        all
    }

    /// Whether its keeper answers for `shard`.
    pub fn serves(&self, shard: Shard) -> bool {
        self.shared.roles().progress.iter().any(|worker| worker.lock().contains(&(shard, Progress::Serving)))
    }

    /// A certified block's header, and the pool that its committee was drawn from. This reads the disk.
    pub fn block(&self, height: Height) -> Option<(CertifiedHeader, Arc<Pool>)> {
        let roles = self.shared.roles();
        // The tip may not have reached the block store yet.
        let protocol::node::Status { tip, pool, .. } = roles.status.lock().clone();
        let header = if height == tip.height {
            tip
        } else {
            protocol::VoteChecker::new(&roles.stored, pool).seal(roles.stored.header(height)?)?
        };
        roles.stored.pool(header.epoch).map(|pool| (header, pool))
    }

    /// Its headers and pieces. Looking one up reads the disk.
    pub fn block_store(&self) -> Arc<dyn BlockStore> {
        self.shared.roles().stored.block_store.clone()
    }

    /// Prometheus text.
    pub fn metrics(&self) -> String {
        self.shared.metrics.text(&self.status(), self.shared.roles().post.links.counters())
    }

    /// Waits until the peer has stopped for good, and says why.
    pub async fn stopped(&self) -> String {
        let why = self.ended.clone().wait_for(Option::is_some).await.ok().and_then(|why| why.clone());
        why.unwrap_or_default()
    }

    /// Has the peer tell the log that it may run `protocol`.
    pub fn say_ready(&self, protocol: Protocol) {
        self.shared.roles().post.node.put(Rank::Own, node::Input::Ready(protocol));
    }

    /// Tells the log that this peer is going, and waits a little for that to be saved. It goes on working meanwhile.
    pub async fn leave(&self) {
        self.shared.roles().post.node.put(Rank::Own, node::Input::Leave);
        let is_counted_on = |own: Arc<runtime::Enrolled>| matches!(own.entry.presence, Presence::Present(_));
        let said = async {
            while self.status().node.enrolled.is_some_and(is_counted_on) {
                tokio::time::sleep(LEAVING_TIME_MAX / 100).await;
            }
        };
        _ = tokio::time::timeout(LEAVING_TIME_MAX, said).await;
    }

    /// Returns once its threads have ended and its folder and its port are free.
    pub async fn stop(&self) {
        self.shared.state.lock().must_stop = true;
        self.shared.told_to_stop.notify_all();
        self.shared.roles().stop();
        self.stopped().await;
        // If its disk was mended meanwhile, these are new roles, which nothing has stopped.
        let roles = self.shared.roles();
        roles.stop();
        roles.post.links.port_free().await;
    }
}

impl Shared {
    fn roles(&self) -> Arc<Roles> {
        self.state.lock().roles.clone()
    }

    fn run(&self, mut config: Config, data: Data, mut machines: Machines) {
        // The operator spoke of the disk as it was then.
        config.trust_disk = false;
        while let Err(error) = self.roles().run(machines) {
            let trouble = match links::files::shortage(&error) {
                Some(why) => format!(
                    "This peer has stopped because {why} ({error}). No booking is lost. \
                     It will go on by itself. Raise its limit on open files, or this may happen again."
                ),
                None => format!(
                    "This peer has stopped because {} cannot be written ({error}). No booking is lost. \
                     Free some space or mend the disk, and it will go on by itself.",
                    config.data.display()
                ),
            };
            tracing::error!("{trouble}");
            self.state.lock().trouble = Some(trouble);
            // A relay whose old socket was still open would do without UDP from then on.
            Handle::current().block_on(self.roles().post.links.port_free());
            let Some(reopened) = self.reopen(&config, &data) else { return };
            tracing::info!("the disk takes writes again");
            machines = reopened;
        }
    }

    /// Tries until it works, or until the peer is told to stop.
    fn reopen(&self, config: &Config, data: &Data) -> Option<Machines> {
        loop {
            let mut state = self.state.lock();
            if !self.told_to_stop.wait_while_for(&mut state, |state| !state.must_stop, DISK_RETRY).timed_out()
            {
                return None;
            }
            drop(state);
            match data.check_room().and_then(|()| Roles::open(config, data, self.metrics.clone())) {
                Ok((roles, machines)) => {
                    let mut state = self.state.lock();
                    (state.roles, state.trouble) = (Arc::new(roles), None);
                    return (!state.must_stop).then_some(machines);
                }
                Err(error) => tracing::debug!(%error, "cannot start again yet"),
            }
        }
    }
}
