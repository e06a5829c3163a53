//! One machine, and the peer that runs on it. It does what the peer crate does with threads, sockets and files,
//! but each job and each write ends when the seed says, and the oracle sees all that the peer says and stores.

use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use proofs::bls::VotingSecret;
use proofs::registry::{Action, Report};
use proofs::transaction::Transaction;
use proofs::tree::{BadRows, Rows};
use proofs::{FederationId, Genesis, PeerKey, SecretKey, Shard, Time};
use protocol::Message;
use protocol::keeper::{self, Change, Disk as _, Keeper, MemoryDisk, Worker};
use protocol::liar::{Habits, Liar};
use protocol::node::{self, Effect, Effects, Input, Node};
use protocol::runtime;
use protocol::runtime::{Disk, Now, SyncId, Tick};
use protocol::wire::SeatMessage;
use rand::RngExt;
use store::{Simulated, Store, Volumes};

use crate::event::{Event, HostTask};
use crate::network::MachineId;
use crate::outside::Outside;
use crate::plan::FOUNDED;
use crate::pruned::{Bare, Pruned};
use crate::{Plan, Scheme};

/// How long a peer whose disk has failed waits before it tries again.
const DISK_RETRY_MS: u64 = 1000;

/// All that outlasts a crash.
#[derive(Default)]
pub struct Disks {
    pub files: Simulated,
    pub rows: Arc<RowDisk>,
    pruned: Arc<Pruned>,
}

/// How much of a backup is put back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Restore {
    /// The data, and not the note beside it.
    Data,
    /// Both, file by file.
    Folder,
    /// The whole machine, which nothing on it can tell.
    Image,
}

#[derive(Default)]
pub struct RowDisk {
    pub rows: MemoryDisk,
    is_full: AtomicBool,
}

pub struct Host {
    pub place: MachineId,
    /// Its number in the plan, which a twin shares.
    pub peer: usize,
    pub key: PeerKey,
    pub is_faulty: bool,
    pub habits: Option<Habits>,
    schemes: Vec<Scheme>,
    pub disks: Disks,
    /// How far its clock is always out, and how much further for now.
    pub skew_ms: i64,
    pub jump_ms: i64,
    pub slowness_ms: u64,
    pub paused_until: u64,
    /// If set, it loses power just after its next vote leaves, and is back at once.
    pub is_trapped: bool,
    /// If set, it never tells the log that it has made a snapshot.
    pub hides_snapshots: bool,
    /// If set, its operator starts it with `--trust-disk`.
    pub trusts_disk: bool,
    secrets: (SecretKey, VotingSecret),
    /// Whether it has joined, and has not been replaced.
    pub is_wanted: bool,
    /// Whether an episode has it asleep, or has left its seats empty.
    pub is_away: bool,
    prunes_early: bool,
    /// Whether its operator has run `upgrade ready`.
    has_consent: bool,
    pub options: runtime::Options,
    process: Option<Process>,
    /// Counts crashes, so that what a dead process was waiting for is dropped.
    life: u64,
    /// How many faults are keeping it down.
    holds: usize,
}

struct Process {
    node: Node,
    keeper: Keeper,
    liar: Option<Liar>,
    store: Store,
    writes: Vec<Disk>,
    started: u64,
    alarm: u64,
}

impl Process {
    fn node_wake_at(&self) -> Tick {
        self.liar.as_ref().map_or(self.node.wake_at(), |liar| liar.wake_at(&self.node))
    }
}

impl Disks {
    pub fn copy(&self) -> Self {
        let rows = RowDisk { rows: self.rows.rows.clone(), is_full: false.into() };
        let copy = Self { files: self.files.copy(), rows: Arc::new(rows), pruned: self.pruned.copy().into() };
        copy.set_room(None);
        copy
    }

    pub fn restore(&mut self, backup: Self, restore: Restore) {
        match restore {
            Restore::Data => backup.files.take_note_of(&self.files),
            Restore::Folder => backup.files.renumber(),
            Restore::Image => {}
        }
        *self = backup;
    }

    /// To look at, whether or not its peer is running.
    pub fn archive(&self, federation: FederationId) -> Box<dyn protocol::storage::archive::Disk> {
        Box::new(Volumes::open(Arc::new(self.files.clone()), federation).expect("it can be read"))
    }

    pub fn set_room(&self, bytes: Option<usize>) {
        self.files.set_room(bytes);
        self.rows.is_full.store(bytes.is_some(), Relaxed);
    }
}

impl keeper::Disk for RowDisk {
    fn shards(&self) -> Result<Vec<Shard>, BadRows> {
        self.rows.shards()
    }

    fn marked(&self, shard: Shard) -> Result<Option<(keeper::RowsLabel, Vec<proofs::run::Run>)>, BadRows> {
        self.rows.marked(shard)
    }

    fn rows(&self, shard: Shard) -> Result<Box<dyn Rows + '_>, BadRows> {
        self.rows.rows(shard)
    }

    fn write(&self, changes: &[keeper::Change]) -> io::Result<()> {
        if self.is_full.load(Relaxed) {
            Err(io::ErrorKind::StorageFull.into())
        } else {
            self.rows.write(changes)
        }
    }
}

impl Host {
    pub fn found(plan: &Plan, genesis: &Genesis, place: MachineId, peer: usize) -> Self {
        let (secrets, disks) = (plan.secrets(peer), Disks::default());
        Store::found(Arc::new(disks.files.clone()), genesis.id()).expect("a new disk works");
        let own = genesis.registry().find(&secrets.0.peer_key()).filter(|_| plan.imported > 0);
        for shard in own.map_or(&[][..], |(id, _)| genesis.registry().shards_kept_by(id)) {
            plan.import(*shard, &[&*disks.rows]);
        }
        Self {
            key: secrets.0.peer_key(),
            is_faulty: plan.peers[peer].is_faulty,
            habits: plan.peers[peer].habits.clone(),
            schemes: plan.peers[peer].schemes.clone(),
            skew_ms: 0,
            jump_ms: 0,
            slowness_ms: plan.slowness_ms,
            paused_until: 0,
            is_trapped: false,
            hides_snapshots: false,
            trusts_disk: false,
            is_wanted: plan.peers[peer].replaces.is_none(),
            is_away: false,
            has_consent: false,
            prunes_early: plan.life.as_ref().is_some_and(|life| life.prunes_early),
            options: runtime::Options {
                archive_bytes_max: (plan.life.as_ref())
                    .and_then(|life| (life.liars_boast && plan.peers[peer].is_faulty).then_some(0)),
                witness: Some(plan.witness(plan.peers[peer].broker)),
                sent_bytes_per_s: plan.limits.and_then(crate::Limits::sent_bytes_per_s),
                ..Default::default()
            },
            process: None,
            life: 0,
            holds: 1,
            place,
            peer,
            disks,
            secrets,
        }
    }

    pub fn is_up(&self) -> bool {
        self.process.is_some()
    }

    pub fn is_writing(&self) -> bool {
        self.process.as_ref().is_some_and(|process| !process.writes.is_empty())
    }

    /// Its node's status, and whether its keeper is serving.
    pub fn status(&self) -> Option<(node::Status, bool)> {
        self.process.as_ref().map(|process| (process.node.status(), process.keeper.is_serving()))
    }

    /// Kills it, perhaps in the middle of a write, and keeps it down until [`Self::release`].
    pub fn kill(&mut self, outside: &mut Outside, loses_power: bool) {
        self.holds += 1;
        self.life += 1;
        if let Some(machines) = &mut outside.machines {
            machines.kill(self.place);
        }
        if let Some(mut process) = self.process.take() {
            self.disks.files.fail_after(Some(outside.rng.random_range(0..8)));
            let _ = process.write();
            self.disks.files.fail_after(None);
            let told = process.liar.iter().flat_map(Liar::told);
            told.for_each(|(lie, count)| outside.report.add(format!("lie: {lie:?}"), *count));
        }
        if loses_power {
            self.disks.files.lose_power(&mut outside.rng);
        }
    }

    pub fn release(&mut self, outside: &mut Outside, after_ms: u64) {
        self.holds -= 1;
        self.host_task(outside, after_ms, HostTask::Start);
    }

    /// Restarts it without `shard`'s rows.
    pub fn lose_shard(&mut self, outside: &mut Outside, shard: Shard) {
        self.kill(outside, false);
        self.disks.rows.rows.write(&[Change::Clear(shard)]).expect("memory takes any write");
        self.release(outside, 0);
    }

    /// From now on it is honest.
    pub fn reform(&mut self, outside: &mut Outside) {
        (self.habits, self.schemes) = (None, Vec::new());
        self.kill(outside, false);
        self.release(outside, 0);
    }

    pub fn consent(&mut self, outside: &mut Outside) {
        self.has_consent = true;
        self.host_task(outside, 0, HostTask::Ready);
    }

    /// Tells its node that someone waits for the newest block, as its keeper does for a reader.
    pub fn rouse(&self, outside: &mut Outside) {
        self.host_task(outside, 0, HostTask::Open);
    }

    /// Tells its node that it is about to stop.
    pub fn leave(&mut self, outside: &mut Outside) {
        self.host_task(outside, 0, HostTask::Leave);
    }

    /// Restarts it with new keys.
    pub fn rekey(&mut self, outside: &mut Outside, secrets: (SecretKey, VotingSecret)) {
        self.kill(outside, false);
        (self.key, self.secrets) = (secrets.0.peer_key(), secrets);
        outside.places.insert(self.key, vec![self.place]);
        outside.oracle.rekey(self.place, self.key);
        self.release(outside, 0);
    }

    fn host_task(&self, outside: &mut Outside, after_ms: u64, host_task: HostTask) {
        outside.after(after_ms, self.place, Event::HostTask(self.life, host_task));
    }

    fn slow_task(&self, outside: &mut Outside, host_task: HostTask) {
        let takes = outside.rng.random_range(0..=self.slowness_ms);
        self.host_task(outside, takes, host_task);
    }

    fn job(&self, outside: &mut Outside, job: HostTask) {
        match &mut outside.machines {
            Some(machines) => machines.work(self.place, self.life, job),
            None => self.slow_task(outside, job),
        }
    }

    fn now(&self, outside: &Outside) -> Now {
        let started = self.process.as_ref().map_or(outside.now, |process| process.started);
        let wall = Time((FOUNDED.0 + outside.now).saturating_add_signed(self.skew_ms + self.jump_ms));
        Now { tick: Tick(Duration::from_millis(outside.now - started)), wall }
    }

    pub fn happen(&mut self, outside: &mut Outside, event: Event) {
        if outside.now < self.paused_until {
            return outside.after(self.paused_until - outside.now, self.place, event);
        }
        let _span = tracing::debug_span!("", ms = outside.now, place = self.place).entered();
        match event {
            Event::Arrives { from: (_, from), message, since_ms, .. } => {
                if let Some(scheme) = outside.cabal.receive(&self.schemes, from, &message) {
                    return outside.report.add(format!("scheme: {scheme:?}"), 1);
                }
                let waited = |since_ms| Duration::from_millis(outside.now.saturating_sub(since_ms));
                let arrived = since_ms.map(|since_ms| self.now(outside).tick.minus(waited(since_ms)));
                let (origin, message) =
                    (runtime::Origin { arrived, ..outside.origin(from) }, Rc::unwrap_or_clone(message));
                match Worker::of(&message, outside.genesis.federation().settings.shards, 1) {
                    Some(_) => self.tell_keeper(outside, keeper::Input::Received(origin, message)),
                    None => self.tell_node(outside, Input::Received(origin, message)),
                }
            }
            Event::LinkDown(peer) => {
                self.tell_node(outside, Input::LinkDown(peer));
                self.tell_keeper(outside, keeper::Input::LinkDown(peer));
            }
            Event::HostTask(life, _) if life != self.life => {}
            Event::HostTask(_, host_task) => match host_task {
                HostTask::Start => self.start(outside),
                HostTask::Wake => self.wake(outside),
                HostTask::Write => self.write(outside),
                HostTask::Job(job) => self.tell_node(outside, Input::Done(job.run())),
                HostTask::Done(done) => self.tell_node(outside, Input::Done(done)),
                HostTask::KeeperJob(job) => self.tell_keeper(outside, keeper::Input::Done(job.run())),
                HostTask::Leave => self.tell_node(outside, Input::Leave),
                HostTask::Ready => self.tell_node(outside, Input::Ready(proofs::Protocol::NEWEST)),
                HostTask::Open => self.tell_node(outside, Input::Open),
                HostTask::Rebuild(height) => self.tell_node(outside, Input::Rebuild(height)),
            },
        }
        self.set_alarm(outside);
    }

    fn start(&mut self, outside: &mut Outside) {
        if self.holds > 0 || self.is_up() {
            return;
        }
        let (store, wal) = match Store::open(Arc::new(self.disks.files.clone()), outside.genesis.id()) {
            Ok(opened) => opened,
            Err(error) => {
                tracing::debug!(%error, "cannot start");
                return self.host_task(outside, DISK_RETRY_MS, HostTask::Start);
            }
        };
        outside.oracle.reopened(self.place, &wal, &*store.block_store());
        if self.trusts_disk {
            outside.oracle.trust(self.place);
        }
        let config = node::Config {
            // As in a real federation, only the first pool has more of the file than its front.
            genesis: match outside.genesis.pool().find(&self.key) {
                Some(_) => outside.genesis.clone(),
                None => {
                    Genesis::from_front(&mut &outside.genesis.to_front()[..]).expect("it is sound").into()
                }
            },
            secret: self.secrets.0.clone(),
            voting: Some(self.secrets.1.clone()),
            entropy: outside.rng.random(),
            trust_disk: self.trusts_disk,
            options: self.options.clone(),
        };
        let liar = self.habits.clone().map(|habits| Liar::new(&config, habits).expect("it is for tests"));
        let mut effects = Effects::default();
        let block_store = match self.prunes_early {
            true => Arc::new(Bare(store.block_store(), self.disks.pruned.clone())),
            false => store.block_store(),
        };
        self.process = Some(Process {
            node: Node::start(self.now(outside), config, wal, block_store, &mut effects),
            keeper: Keeper::new(&outside.genesis, self.key, Worker::ONLY, self.disks.rows.clone()),
            writes: Vec::new(),
            started: outside.now,
            alarm: u64::MAX,
            liar,
            store,
        });
        self.carry_out(outside, effects);
        if self.has_consent {
            self.consent(outside);
        }
    }

    fn set_alarm(&mut self, outside: &mut Outside) {
        let Some(process) = &mut self.process else { return };
        let tick = process.keeper.wake_at().into_iter().fold(process.node_wake_at(), Tick::min);
        let at = (process.started + tick.0.as_nanos().div_ceil(1_000_000) as u64).max(outside.now);
        if at < process.alarm {
            process.alarm = at;
            self.host_task(outside, at - outside.now, HostTask::Wake);
        }
    }

    fn wake(&mut self, outside: &mut Outside) {
        let now = self.now(outside).tick;
        for _ in 0..8 {
            let Some(process) = self.process.as_mut().filter(|process| process.alarm <= outside.now) else {
                return;
            };
            if process.node_wake_at() <= now {
                self.tell_node(outside, Input::Woke);
            } else if process.keeper.wake_at().is_some_and(|tick| tick <= now) {
                self.tell_keeper(outside, keeper::Input::Woke);
            } else {
                return process.alarm = u64::MAX;
            }
        }
        panic!("peer {} keeps asking to be woken at once, and would spin", self.place);
    }

    fn write(&mut self, outside: &mut Outside) {
        let Some(process) = &mut self.process else { return };
        let promised = outside.oracle.writing(self.place, &process.writes);
        for write in &process.writes {
            if let Disk::Prune(height, epoch) = write {
                self.disks.pruned.raise(*height, *epoch);
            }
        }
        match process.write() {
            Ok(None) => {}
            Ok(Some(id)) => {
                outside.oracle.synced(self.place, promised);
                self.tell_node(outside, Input::Synced(id));
            }
            Err(error) => {
                tracing::debug!(%error, "the disk has failed");
                self.kill(outside, false);
                self.release(outside, DISK_RETRY_MS);
            }
        }
    }

    fn tell_node(&mut self, outside: &mut Outside, input: Input) {
        let (now, mut effects) = (self.now(outside), Effects::default());
        match &mut self.process {
            Some(Process { node, liar: Some(liar), .. }) => liar.handle(node, now, input, &mut effects),
            Some(Process { node, .. }) => node.handle(now, input, &mut effects),
            None => {}
        }
        self.carry_out(outside, effects);
    }

    fn carry_out(&mut self, outside: &mut Outside, mut effects: Effects) {
        for effect in effects.drain() {
            let Some(process) = &mut self.process else { return };
            outside.oracle.watch(outside.now, self.place, &effect);
            match effect {
                Effect::Send(_, message) if self.hides_snapshots && offers_snapshot(self.key, &message) => {}
                Effect::Send(to, message) if outside.cabal.withholds(&self.schemes, &to, &message) => {
                    outside.report.add("feeds withheld", 1);
                }
                Effect::Send(to, message) => {
                    outside.send((self.place, self.key), &to, &message);
                    if matches!(message, Message::Seat(SeatMessage::Vote { .. })) && self.is_trapped {
                        self.is_trapped = false;
                        self.kill(outside, true);
                        self.release(outside, 0);
                    }
                }
                Effect::Dial(to) => outside.note_link(self.key, to),
                Effect::Learn(_) | Effect::Introduce(_) | Effect::HangUp(_) | Effect::HoldBack(_) => {}
                Effect::Disk(write) => {
                    process.writes.push(write);
                    if process.writes.len() == 1 {
                        self.slow_task(outside, HostTask::Write);
                    }
                }
                Effect::Work(job) => self.job(outside, HostTask::Job(job)),
                Effect::Keeper(input) => self.tell_keeper(outside, input),
            }
        }
    }

    fn tell_keeper(&mut self, outside: &mut Outside, input: keeper::Input) {
        if matches!(input, keeper::Input::Restored(_)) {
            outside.report.add("chunks restored", 1);
        }
        let (now, mut effects) = (self.now(outside), Vec::new());
        match &mut self.process {
            Some(Process { keeper, liar: Some(liar), .. }) => liar.keep(keeper, now, input, &mut effects),
            Some(Process { keeper, .. }) => keeper.handle(now, input, &mut effects),
            None => {}
        }
        for effect in effects {
            match effect {
                keeper::Effect::Send(to, message) => outside.send((self.place, self.key), &[to], &message),
                keeper::Effect::Learn(_) => {}
                keeper::Effect::Work(job) => self.job(outside, HostTask::KeeperJob(job)),
                keeper::Effect::Open => self.host_task(outside, 0, HostTask::Open),
                keeper::Effect::Rebuild(height) => self.host_task(outside, 0, HostTask::Rebuild(height)),
            }
        }
    }
}

impl Process {
    fn write(&mut self) -> io::Result<Option<SyncId>> {
        self.writes.drain(..).try_for_each(|write| self.store.apply(write))?;
        self.store.commit()
    }
}

fn offers_snapshot(keeper: PeerKey, message: &Message) -> bool {
    let is_offer = |each: &Transaction| {
        let action = each.action().filter(|_| each.signer() == keeper);
        action.is_some_and(|action| matches!(**action, Action::Archive(_, Report::Snapshot(..))))
    };
    match message {
        Message::Relay(transaction) => is_offer(transaction),
        Message::Submit { transactions, .. } => transactions.iter().any(|each| is_offer(&each.transaction)),
        _ => false,
    }
}
