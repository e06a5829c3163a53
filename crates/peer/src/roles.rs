//! The threads, each a loop that feeds one state machine, or the disk, and carries out what it asks.
//!
//! Only the node's thread ever waits for room in another's inbox, and nothing waits for the node, so no two
//! threads can wait for each other.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, Scope};
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use proofs::cores::{self, Cores};
use proofs::{Genesis, Rule, Time};
use protocol::Stored;
use protocol::keeper::{self, Keeper};
use protocol::liar::Liar;
use protocol::node::{self, Effect, Effects, Job, Node};
use protocol::runtime::{Disk, Now, Tick, Urgency};
use protocol::wire::Message;
use store::Store;
use store::rows::RowFile;

use crate::cores::Helpers;
use crate::data::{Data, open_retired};
use crate::inbox::{Inbox, Rank, Taken};
use crate::metrics::Metrics;
use crate::post::{HOLD_BACK, Post};
use crate::readers::Readers;
use crate::{CannotStart, Config};

/// How far the disk or a keeper may fall behind before the node waits for it.
const BACKLOG_MAX: usize = 1024;
/// With this many jobs waiting the node hears no clients, and with more, nothing but votes.
const JOBS_MAX_FOR_CLIENTS: usize = 256;
const JOBS_MAX_FOR_BULK: usize = 4096;
/// A sync that has been asked for does not wait for more writes than this.
const GROUP_MAX: usize = 256;
/// Folds and answers get a third of the time that the round's own work does, while both want a core. The archive gets
/// a sixth.
const BACKGROUND_NICENESS: i32 = 5;
const ARCHIVE_NICENESS: i32 = 8;
/// While more reads wait, a keeper holds its answers for up to this long. Answers that are sent together share their
/// wake-ups and their write, which cost more than a proof does.
const ANSWERS_HELD_MAX: Duration = Duration::from_micros(500);
/// The files of blocks, rows and the archive are looked over so often that it takes one part in this many of a thread, within these bounds.
const STOCK_TIME_SHARE: u32 = 500;
const STOCK_PERIOD_MIN: Duration = Duration::from_secs(10);
const STOCK_PERIOD_MAX: Duration = Duration::from_secs(600);
const STATUS_PERIOD: Duration = Duration::from_millis(50);

/// What the threads share, from one opening of the disk to its closing.
pub struct Roles {
    pub post: Arc<Post>,
    pub stored: Stored,
    pub status: Mutex<node::Status>,
    serving: Vec<AtomicBool>,
    /// For each worker, how far it has got with each of its shards.
    pub progress: Vec<Mutex<Vec<(proofs::Shard, keeper::Progress)>>>,
    /// A shard whose certified tree a keeper has found to be false, and the height of that tree.
    pub forged: std::sync::OnceLock<(proofs::Shard, proofs::Height)>,
    writes: Inbox<Disk>,
    /// Ranked by their urgency.
    node_jobs: Inbox<Job>,
    background_jobs: Inbox<Job>,
    archive_jobs: Inbox<Job>,
    keeper_jobs: Inbox<(usize, keeper::Job)>,
    /// For the present round's jobs, and for the next round's, so that neither queues behind the other.
    helpers: [Arc<dyn Cores>; 2],
    started: Instant,
    liar: Option<Mutex<Liar>>,
}

/// What each thread takes for its own.
pub struct Machines {
    node: Node,
    effects: Effects,
    keepers: Vec<Keeper>,
    store: Store,
    rows: Arc<RowFile>,
    workers: usize,
}

fn now(started: Instant) -> Now {
    let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Now { tick: Tick(started.elapsed()), wall: Time(wall.as_millis() as u64) }
}

impl Roles {
    pub fn open(
        config: &Config,
        data: &Data,
        metrics: Arc<Metrics>,
    ) -> Result<(Self, Machines), CannotStart> {
        let genesis: &Genesis = &config.genesis;
        let listener = Some(links::Listener::bind(&config.listen)?);
        let (store, wal) = data.store_of(genesis.id(), config.secret.peer_key())?;
        store.set_retired(open_retired(&config.retired));
        let rows = data.rows()?;

        let (started, mut effects) = (Instant::now(), Effects::default());
        let node = node::Config {
            genesis: config.genesis.clone(),
            secret: config.secret.clone(),
            voting: config.voting.clone(),
            entropy: rand::random(),
            trust_disk: config.trust_disk,
            options: config.options.clone(),
        };
        let liar = config.lies.clone().map(|habits| Liar::new(&node, habits)).transpose()?.map(Mutex::new);
        let node = Node::start(now(started), node, wal, store.block_store(), &mut effects);
        // A node that could not read its tip takes its votes for lost, and is about to write that down.
        store
            .block_store()
            .check_reads()
            .map_err(|error| CannotStart::Data(config.data.clone(), error.into()))?;

        let shards = genesis.federation().settings.shards;
        let count = (config.threads / 2).clamp(1, shards.count());
        let keeper = |index| {
            Keeper::new(genesis, config.secret.peer_key(), keeper::Worker { index, count }, rows.clone())
        };
        let own = config
            .options
            .address
            .clone()
            .map(|address| proofs::Contact { key: config.secret.peer_key(), address });
        let links = links::Config {
            neighbour: own.zip(listener.as_ref()).map(|(own, at)| links::Neighbour::new(own, at.address())),
            listener,
            address: config.options.address.clone(),
            contacts: config.options.contacts.clone(),
            relay: config.relay,
            limit: config.upload.clone(),
            drops_repeats: true,
            // A peer that walks the archive knows its archivists only by hearsay.
            introduced_bytes_max: proofs::bundle::Manifest::epoch_bytes_max(genesis.federation().settings),
            ..links::Config::new(config.secret.clone(), genesis.id())
        };
        let (stored, status) = (Stored::new(genesis, store.block_store()), node.status());
        let readers =
            Readers::new(stored.clone(), status.tip.clone(), status.pool.clone(), config.answers_strangers);
        let post = Post::new(links, genesis.federation(), count, Some(readers.into()), metrics, started);
        post.follow(&status);
        post.keep_enrolment();
        let roles = Self {
            post,
            stored,
            status: Mutex::new(status),
            serving: (0..count).map(|_| AtomicBool::new(false)).collect(),
            progress: (0..count).map(|_| Mutex::default()).collect(),
            forged: Default::default(),
            writes: Inbox::default(),
            node_jobs: Inbox::default(),
            background_jobs: Inbox::default(),
            archive_jobs: Inbox::default(),
            keeper_jobs: Inbox::default(),
            helpers: [config.threads; 2].map(Helpers::shared),
            started,
            liar,
        };
        let keepers = (0..count).map(keeper).collect();
        Ok((roles, Machines { node, effects, keepers, store, rows, workers: config.threads.max(1) }))
    }

    pub fn since(&self, tick: Tick) -> Duration {
        Tick(self.started.elapsed()).since(tick)
    }

    pub fn is_serving(&self) -> bool {
        self.serving.iter().all(|serving| serving.load(Ordering::Relaxed))
    }

    /// Runs the node on this thread until [`Self::stop`], or until the disk fails. Panics if any thread does.
    pub fn run(&self, machines: Machines) -> io::Result<()> {
        let Machines { node, effects, keepers, store, rows, workers } = machines;
        let mut written = Ok(());
        thread::scope(|scope| {
            let _stop = OnExit(|| self.stop());
            self.spawn(scope, "journal", || written = self.write(store, &rows));
            // One worker is kept for what this round is waiting for, since the next payload can occupy any other for long.
            self.spawn(scope, "urgent worker", || {
                self.work_for_node(|| self.node_jobs.take(Rank::Own, None))
            });
            // Each thread that has had a stripe keeps the memory, so only one ever does.
            self.spawn(scope, "archivist", || self.work_for_archivist(&rows));
            // The next block is decided while the payload after it is checked.
            for _ in 0..workers.max(2) {
                self.spawn(scope, "node worker", move || {
                    self.work_for_node(|| self.node_jobs.take(Rank::Bulk, None))
                });
            }
            for _ in 0..workers {
                self.spawn(scope, "background", move || {
                    yield_to_the_round(BACKGROUND_NICENESS);
                    self.work_for_node(|| self.background_jobs.take(Rank::Bulk, None))
                });
            }
            for (worker, keeper) in keepers.into_iter().enumerate() {
                self.spawn(scope, "keeper", move || self.keep(worker, keeper));
                self.spawn(scope, "keeper worker", || self.work_for_keepers());
            }
            self.agree(node, effects);
        });
        written
    }

    /// Safe at any moment, as a crash is. What the node has already handed to the disk is still written.
    pub fn stop(&self) {
        self.post.links.close();
        self.post.node.close();
        self.post.keepers.iter().for_each(Inbox::close);
        self.node_jobs.close();
        self.background_jobs.close();
        self.archive_jobs.close();
        self.keeper_jobs.close();
        self.writes.close();
    }

    /// However one thread ends, the others must not go on without it.
    fn spawn<'s>(&'s self, scope: &'s Scope<'s, '_>, name: &str, work: impl FnOnce() + Send + 's) {
        let thread = thread::Builder::new().name(name.into()).spawn_scoped(scope, || {
            let _stop = OnExit(|| self.stop());
            work();
        });
        thread.expect("the system allows a few more threads");
    }

    /// The next input, which is `woke` if none comes in time.
    fn next<T>(&self, inbox: &Inbox<T>, last: Rank, wake_at: Option<Tick>, woke: T) -> Option<T> {
        let deadline = wake_at.and_then(|tick| self.started.checked_add(tick.0));
        match inbox.take(last, deadline) {
            Taken::Item(input) => Some(input),
            Taken::TimedOut => Some(woke),
            Taken::Closed => None,
        }
    }

    fn agree(&self, mut node: Node, mut effects: Effects) {
        let (mut published, mut input) = (Tick::default(), node::Input::Woke);
        loop {
            self.post.metrics.node_time.time(|| {
                let now = now(self.started);
                let mut has_news = matches!(input, node::Input::Woke);
                self.tell_node(&mut node, now, input, &mut effects);
                if node.wake_at() <= now.tick {
                    self.tell_node(&mut node, now, node::Input::Woke, &mut effects);
                }
                for effect in effects.drain() {
                    has_news |= matches!(effect, Effect::Keeper(keeper::Input::Certified(_)));
                    self.carry_out(effect);
                }
                if has_news || now.tick.since(published) >= STATUS_PERIOD {
                    let status = node.status();
                    self.post.follow(&status);
                    (*self.status.lock(), published) = (status, now.tick);
                }
            });
            let wake_at = self.liar.as_ref().map_or(node.wake_at(), |liar| liar.lock().wake_at(&node));
            match self.next(&self.post.node, self.last_heard(), Some(wake_at), node::Input::Woke) {
                Some(next) => input = next,
                None => return,
            }
        }
    }

    /// The lowest rank that the node takes in, given the jobs that it has waiting.
    fn last_heard(&self) -> Rank {
        match self.node_jobs.len(Rank::Own)
            + self.node_jobs.len(Rank::Votes)
            + self.background_jobs.len(Rank::Bulk)
        {
            ..JOBS_MAX_FOR_CLIENTS => Rank::Strangers,
            JOBS_MAX_FOR_CLIENTS..JOBS_MAX_FOR_BULK => Rank::Bulk,
            _ => Rank::Votes,
        }
    }

    fn tell_node(&self, node: &mut Node, now: Now, input: node::Input, effects: &mut Effects) {
        match &self.liar {
            Some(liar) => liar.lock().handle(node, now, input, effects),
            None => node.handle(now, input, effects),
        }
    }

    fn tell_keeper(
        &self,
        keeper: &mut Keeper,
        now: Now,
        input: keeper::Input,
        effects: &mut Vec<keeper::Effect>,
    ) {
        match &self.liar {
            Some(liar) => liar.lock().keep(keeper, now, input, effects),
            None => keeper.handle(now, input, effects),
        }
    }

    /// Only a member has a registry, and only a member learns all the keys that a broker cares to enrol.
    fn learn(&self, contact: proofs::Contact) {
        let registry = self.status.lock().registry.clone();
        if let Some((_, peer)) = registry.as_ref().and_then(|registry| registry.find(&contact.key)) {
            self.post.links.attribute(contact.key, peer.broker);
        }
        self.post.links.learn(contact);
    }

    fn carry_out(&self, effect: Effect) {
        match effect {
            Effect::Send(to, message) => self.post.send(&to, message),
            Effect::Learn(contact) => self.learn(contact),
            Effect::Introduce(contact) => self.post.links.introduce(contact),
            Effect::Dial(peer) => self.post.links.dial(&peer),
            Effect::HangUp(peer) => self.post.links.hang_up(&peer),
            Effect::HoldBack(caller) => self.post.node.hold_back(caller, HOLD_BACK),
            Effect::Disk(write) => self.writes.put_below(BACKLOG_MAX, Rank::Own, write),
            Effect::Work(job) => match job.urgency() {
                Urgency::Now => self.node_jobs.put_below(2 * JOBS_MAX_FOR_BULK, Rank::Own, job),
                Urgency::Soon => self.node_jobs.put_below(2 * JOBS_MAX_FOR_BULK, Rank::Votes, job),
                Urgency::Later => self.background_jobs.put_below(2 * JOBS_MAX_FOR_BULK, Rank::Bulk, job),
                Urgency::Archive => self.archive_jobs.put(Rank::Bulk, job),
            },
            Effect::Keeper(input) => {
                if let (keeper::Input::Certified(header), Some(readers)) = (&input, &self.post.readers) {
                    readers.certified(header);
                }
                self.post
                    .keepers
                    .iter()
                    .for_each(|inbox| inbox.put_below(BACKLOG_MAX, Rank::Own, input.clone()));
            }
        }
    }

    /// Whatever piles up during one sync shares the next.
    fn write(&self, mut store: Store, rows: &RowFile) -> io::Result<()> {
        while let Taken::Item(first) = self.writes.take(Rank::Own, None) {
            let mut group = std::iter::once(first).chain(self.writes.waiting(Rank::Own)).take(GROUP_MAX);
            let synced = self.post.metrics.wal_time.time(|| {
                group.try_for_each(|write| store.apply(write))?;
                store.commit()
            });
            if store.has(Rule::RowChecksums) {
                rows.begin_checksums();
            }
            if let Some(id) = synced? {
                self.post.metrics.syncs.add(1);
                self.post.node.put(Rank::Own, node::Input::Synced(id));
            }
        }
        Ok(())
    }

    fn work_for_node(&self, next: impl Fn() -> Taken<Job>) {
        while let Taken::Item(job) = next() {
            let done = self.post.metrics.node_job_time.time(|| match job.urgency() {
                Urgency::Now => cores::lend(&self.helpers[0], || job.run()),
                Urgency::Soon => cores::lend(&self.helpers[1], || job.run()),
                Urgency::Later | Urgency::Archive => job.run(),
            });
            self.post.node.put(Rank::Own, node::Input::Done(done));
        }
    }

    fn keep(&self, worker: usize, mut keeper: Keeper) {
        let (inbox, mut effects) = (&self.post.keepers[worker], Vec::new());
        let mut held_since = None;
        while let Some(input) = self.next(inbox, Rank::Strangers, keeper.wake_at(), keeper::Input::Woke) {
            self.post.metrics.keeper_time.time(|| {
                let now = now(self.started);
                let mut has_news = !matches!(input, keeper::Input::Received(_, Message::Ask { .. }));
                let is_assigned = matches!(input, keeper::Input::Assigned { .. });
                self.tell_keeper(&mut keeper, now, input, &mut effects);
                if keeper.wake_at().is_some_and(|tick| tick <= now.tick) {
                    self.tell_keeper(&mut keeper, now, keeper::Input::Woke, &mut effects);
                    has_news = true;
                }
                let held = self.since(*held_since.get_or_insert(now.tick));
                if !has_news && may_hold_answers(inbox, held) {
                    return;
                }
                held_since = None;
                for effect in effects.drain(..) {
                    match effect {
                        keeper::Effect::Send(to, message) => self.post.send(&[to], message),
                        keeper::Effect::Learn(contact) => self.learn(contact),
                        keeper::Effect::Work(job) => self.keeper_jobs.put(Rank::Bulk, (worker, job)),
                        keeper::Effect::Open => self.post.node.put(Rank::Own, node::Input::Open),
                        keeper::Effect::Rebuild(height) => {
                            self.post.node.put(Rank::Own, node::Input::Rebuild(height))
                        }
                    }
                }
                self.post.metrics.note_keeper_closings(keeper.take_gate_closings());
                if has_news {
                    let is_serving = keeper.is_serving();
                    if !self.serving[worker].swap(is_serving, Ordering::Relaxed) || !is_serving || is_assigned
                    {
                        *self.progress[worker].lock() = keeper.progress().collect();
                        keeper.forged().for_each(|forged| _ = self.forged.set(forged));
                    }
                }
            });
        }
    }

    fn work_for_archivist(&self, rows: &RowFile) {
        yield_to_the_round(ARCHIVE_NICENESS);
        let mut stock_at = Instant::now() + STOCK_PERIOD_MIN;
        loop {
            match self.archive_jobs.take(Rank::Bulk, Some(stock_at)) {
                Taken::Item(job) => {
                    let done = self.post.metrics.archive_job_time.time(|| job.run());
                    self.post.node.put(Rank::Own, node::Input::Done(done));
                }
                Taken::TimedOut => {}
                Taken::Closed => return,
            }
            let began = Instant::now();
            if began >= stock_at {
                self.stored.block_store.take_stock();
                stock_at =
                    began + (STOCK_TIME_SHARE * began.elapsed()).clamp(STOCK_PERIOD_MIN, STOCK_PERIOD_MAX);
                self.look_after(rows);
            }
        }
    }

    fn look_after(&self, rows: &RowFile) {
        if let Err(error) = rows.take_stock() {
            tracing::warn!(%error, "the file `rows` cannot be found in this peer's data, or put back there");
        }
        if let Err(error) = rows.add_checksums() {
            tracing::warn!(%error, "this peer's older rows cannot be given checksums yet");
        }
        let (archive, shards) = (self.status.lock().archive.health, self.stored.federation.settings.shards);
        if archive.has_every_snapshot(shards)
            && let Err(error) = rows.forget_import()
        {
            tracing::warn!(%error, "the file `rows.imported` is no longer needed, and cannot be deleted");
        }
    }

    fn work_for_keepers(&self) {
        yield_to_the_round(BACKGROUND_NICENESS);
        while let Taken::Item((worker, job)) = self.keeper_jobs.take(Rank::Bulk, None) {
            let done = self.post.metrics.keeper_job_time.time(|| job.run());
            self.post.keepers[worker].put(Rank::Own, keeper::Input::Done(done));
        }
    }
}

/// Whether a keeper that has `held` its answers for so long takes another read from `inbox` before it sends them.
fn may_hold_answers<T>(inbox: &Inbox<T>, held: Duration) -> bool {
    held < ANSWERS_HELD_MAX && (inbox.len(Rank::Clients) > 0 || inbox.len(Rank::Strangers) > 0)
}

/// Lowers this thread's priority. Only on Linux has each thread its own.
fn yield_to_the_round(niceness: i32) {
    system::process::lower_thread_priority(niceness);
}

struct OnExit<F: Fn()>(F);

impl<F: Fn()> Drop for OnExit<F> {
    fn drop(&mut self) {
        self.0();
    }
}

#[cfg(test)]
mod tests {
    use proofs::PeerKey;

    use super::*;

    /// Held answers would wait with the keeper, so the read that they wait for must be given at once.
    #[test]
    fn a_keeper_holds_its_answers_only_briefly_and_while_a_clients_or_a_strangers_read_waits() {
        let (inbox, reader) = (Inbox::default(), PeerKey([1; 32]));
        for (rank, is_held_back) in
            [(Rank::Clients, false), (Rank::Strangers, false), (Rank::Strangers, true)]
        {
            if is_held_back {
                inbox.hold_back(reader, Duration::from_secs(3600));
            }
            inbox.offer(rank, reader, (), 1).unwrap();
            assert!(may_hold_answers(&inbox, Duration::ZERO) && !may_hold_answers(&inbox, ANSWERS_HELD_MAX));
            assert!(matches!(inbox.take(Rank::Strangers, Some(Instant::now())), Taken::Item(())));
            assert!(!may_hold_answers(&inbox, Duration::ZERO));
        }
    }
}
