//! The keeper: holds some shards' rows, proves what they are, and sends their folds.
//!
//! No one trusts a keeper, and a keeper trusts no one, not even its own disk. It answers only from rows that hash
//! to a certified root, and otherwise refuses. It promises nothing by storing a row, since the log can refill it,
//! so it writes to disk late and in bulk. All that is slow leaves as a [`Job`], so reads never wait for it.

mod aside;
mod chain;
mod context;
mod disk;
mod forgery;
mod guess;
mod holding;
mod import;
mod job;
mod snapshot;
mod versions;
mod worker;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use proofs::body::Runs;
use proofs::codec::List;
use proofs::pool::Pool;
use proofs::registry::Rebuildable;
use proofs::table::{EntryProof, Table};
use proofs::tree::BadRows;
use proofs::{CertifiedHeader, Contact, Genesis, Height, PeerId, PeerKey, Shard};

pub use self::aside::numbers_of;
pub(crate) use self::context::{CARRIER_CREWS, FEED_BLOCKS, FETCHED_BLOCKS, REMINDER_GAP, crew_of};
use self::context::{Context, FEED_PATIENCE, Request};
pub use self::disk::{Change, Disk, MemoryDisk, Remains, RowsLabel, Save};
pub use self::forgery::note as forgery_note;
pub use self::holding::is_ample;
use self::holding::{Holding, Stage};
use self::import::Imported;
pub use self::import::{import, in_order};
pub use self::job::{Done, Job};
use self::job::{Finding, Opening, Outcome, Spell};
pub use self::snapshot::{Commission, Restored};
pub use self::worker::Worker;
use crate::gate::{Gate, Wait};
use crate::recent::Recent;
use crate::runtime::{Now, Origin, Tick, ms};
use crate::wire;
use crate::wire::keeper::{At, Query, Segment, ShardUpdate};
use crate::wire::{Cannot, Message};

/// How far below the tip a read may be.
pub(crate) const HEIGHTS_SERVED: u64 = 64;
/// What a crash loses must be fetched again, but each flush costs two syncs and a merge.
const FLUSH_PERIOD: Duration = ms(5000);
/// How long the shards rest after the disk has refused a write.
const DISK_PAUSE: Duration = ms(10_000);
/// How many feeds may wait for their headers. A sender gets one place at each height.
const EARLY_FEEDS_MAX: usize = 32;
/// Past this much memory the largest is dropped. If it was true, it is asked for again.
const EARLY_FEEDS_BYTES_MAX: usize = 64 << 20;
const PUT_OFF_MAX: usize = 256;

#[derive(Clone)]
pub enum Input {
    Certified(CertifiedHeader),
    Pool(Arc<Pool>),
    /// Every shard that this peer is to keep, with all of its keepers in the registry's order.
    Assigned {
        me: PeerId,
        shards: Vec<(Shard, Vec<Contact>)>,
        /// Other shards, with their keepers. It goes on keeping those of them that it has, since their keepers may all go.
        precarious: Vec<(Shard, Vec<Contact>)>,
        /// Whether that registry is from after this peer started, and has it present. An older one may lack a shard
        /// that the peer has filled since, and one that has it absent is about to give it shards.
        is_current: bool,
        /// Any other shard stays on the disk, whoever is to keep it, since that may be its only copy.
        rebuildable: Rebuildable,
    },
    /// Asks which of these shards it serves by now. The answer is a [`Message::Filled`] to this same peer.
    Filling(Vec<Shard>),
    /// This peer ran the block itself. It comes after the block's header.
    Ran {
        height: Height,
        table: Table,
        runs: Arc<Runs>,
    },
    /// It may come before the block's header, or never.
    Fed {
        from: PeerKey,
        height: Height,
        feed: ShardUpdate,
    },
    /// Answers [`Effect::Open`].
    Opened,
    /// Whether this peer now goes without feeds, so that its keeper must fetch the runs itself.
    Resting(bool),
    /// Answers [`Effect::Rebuild`].
    Rebuilt {
        height: Height,
        runs: Arc<Runs>,
    },
    /// Answers a [`Message::Restore`], unless the archive has no snapshot to give.
    Restored(Box<Restored>),
    /// The archive wants a snapshot. A keeper that cannot make one now ignores this.
    Snapshot(Arc<Commission>),
    /// A message that [`Worker::of`] gives to this keeper.
    Received(Origin, Message),
    LinkDown(PeerKey),
    Done(Done),
    Woke,
}

pub enum Effect {
    /// The peer may be this one. The message may be lost.
    Send(PeerKey, Message),
    /// Notes where a peer listens.
    Learn(Contact),
    /// Runs the job, and hands its result back to this same keeper as [`Input::Done`].
    Work(Job),
    /// Has the node fetch and check the headers that it has put off, since someone is waiting for the newest rows.
    Open,
    /// Rebuilds a block from its pieces, trying until it succeeds.
    Rebuild(Height),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    Copying { percent: u8 },
    CatchingUp,
    Serving,
}

pub struct Keeper {
    context: Context,
    /// The shards that had rows at genesis, each with its tree's root then.
    imported: Arc<BTreeMap<Shard, Imported>>,
    /// `None` until the first assignment.
    holdings: Option<BTreeMap<Shard, Holding>>,
    early_feeds: BTreeMap<(Height, PeerKey), ShardUpdate>,
    /// The queries that wait for the node to check those feeds' headers.
    put_off: Vec<Request>,
    /// When to ask for the tip's feed, and how often that has been tried.
    unfed: Option<(Tick, usize)>,
    is_storing: bool,
    /// Until its assignment is current it frees nothing, and cannot know that it has all its shards.
    is_current: bool,
    rebuildable: Rebuildable,
    must_free: bool,
    flush_at: Tick,
    gate: Gate,
}

impl Keeper {
    /// `key` is this peer's own.
    pub fn new(genesis: &Genesis, key: PeerKey, worker: Worker, disk: Arc<dyn Disk>) -> Self {
        let table = genesis.table();
        let context = Context {
            shards: table.shards(),
            worker,
            disk,
            key,
            id: PeerId::default(),
            recent: Recent::new(CertifiedHeader::genesis(genesis)),
            pool: genesis.pool().clone(),
            origin: table.height(),
            rebuilding: BTreeSet::new(),
            feeds: Default::default(),
            downloads: Default::default(),
            silent: Default::default(),
            serial: 0,
            now: Tick::default(),
            wake_at: None,
            effects: Vec::new(),
        };
        Self {
            context,
            imported: Arc::new(Imported::by_shard(genesis)),
            holdings: None,
            early_feeds: BTreeMap::new(),
            put_off: Vec::new(),
            unfed: None,
            is_storing: false,
            is_current: false,
            rebuildable: Rebuildable::default(),
            must_free: false,
            gate: Gate::default(),
            // Reads are slower during a flush, so keepers that start together must not flush together.
            flush_at: Tick(FLUSH_PERIOD * key.0[0].into() / 256),
        }
    }

    /// When to send [`Input::Woke`], unless another input comes first.
    pub fn wake_at(&self) -> Option<Tick> {
        self.context.wake_at
    }

    pub fn progress(&self) -> impl Iterator<Item = (Shard, Progress)> {
        self.holdings.iter().flatten().map(|(shard, holding)| (*shard, holding.progress(&self.context)))
    }

    /// The shards whose certified trees are false, each with the height of the first. It holds on to their true rows.
    pub fn forged(&self) -> impl Iterator<Item = (Shard, Height)> {
        self.holdings.iter().flatten().filter_map(|(shard, holding)| Some((*shard, holding.forged()?)))
    }

    /// How often its gate has closed since the last call.
    pub fn take_gate_closings(&mut self) -> crate::gate::Closings {
        std::mem::take(&mut self.gate.closings)
    }

    /// Whether it knows its shards, and can answer for them all.
    pub fn is_serving(&self) -> bool {
        self.is_current && !self.is_catching_up()
    }

    fn is_catching_up(&self) -> bool {
        self.progress().any(|(_, progress)| progress != Progress::Serving)
    }

    pub fn handle(&mut self, now: Now, input: Input, effects: &mut Vec<Effect>) {
        self.context.now = now.tick;
        if let Input::Received(origin, message) = &input
            && let Some(allowance) = self.allowance_for(origin, message)
        {
            effects.push(Effect::Send(origin.link(), Message::Allowance(wire::Service::Reads, allowance)));
        }
        if let Input::Received(from, Message::Ask { id, known, query: wire::Query::Keeper(query) }) = input {
            self.receive(Request { from, id, known, query });
            self.context.hurry(self.holdings.iter().flatten().map(|(shard, _)| *shard));
        } else {
            // A header without checked votes is always followed by a later one, so nothing is done at its height.
            let is_passing = matches!(&input, Input::Certified(header) if header.unchecked().is_some());
            self.take(input);
            if !is_passing {
                self.settle();
            }
        }
        effects.append(&mut self.context.effects);
    }

    /// Notes how long a client's message has waited, and says what is to go with its answer.
    fn allowance_for(&mut self, origin: &Origin, message: &Message) -> Option<wire::Allowance> {
        let (now, link) = (self.context.now, origin.link());
        let wait = Wait { here: origin.waited(now), ..Wait::default() };
        let mut receive = |reads| self.gate.receive(now, (link, origin.caller.payer()), reads, wait);
        match message {
            Message::Ask { .. } => receive(1).or_else(|| self.gate.with_answer(now, &link)),
            Message::WantAllowance(_) => receive(0).or_else(|| Some(self.gate.when_asked(now, &link))),
            _ => None,
        }
    }

    fn receive(&mut self, request: Request) {
        let is_read = !request.query.is_for_chunk()
            && !matches!(request.query, Query::Runs { .. } | Query::Draft { .. });
        let is_behind = if self.context.feeds.is_resting {
            is_read
        } else {
            self.has_early_feed() && !self.holds_height_of(&request.query)
        };
        if !is_behind || self.put_off.len() >= PUT_OFF_MAX {
            if is_read {
                self.context.stay_fed();
            }
            return self.asked(request);
        }
        if self.put_off.is_empty() {
            self.context.open();
        }
        self.put_off.push(request);
    }

    /// Whether `query` names a height that can be served already. No newer header, and so no pairing, is then needed.
    fn holds_height_of(&self, query: &Query) -> bool {
        let Some(At::Exactly(height) | At::Preferably(height)) = query.at() else { return false };
        let holding = query.shard(self.context.shards).and_then(|shard| self.holdings.as_ref()?.get(&shard));
        holding.is_some_and(|holding| holding.holds(height) && holding.served(self.context.tip()).is_some())
    }

    fn has_early_feed(&self) -> bool {
        !self.early_feeds.is_empty()
    }

    fn asked(&mut self, request: Request) {
        let shard = request.query.shard(self.context.shards);
        match shard.and_then(|shard| self.holdings.as_mut()?.get_mut(&shard)) {
            Some(holding) => holding.asked(request, &mut self.context),
            None => self.context.refuse(&request, Cannot::NotHeld),
        }
    }

    fn take_feed(&mut self, from: PeerKey, height: Height, feed: ShardUpdate, is_fed: bool) {
        let is_awaited = self.holdings.iter().flatten().any(|(_, holding)| !holding.waiting.is_empty());
        self.context.was_fed(height);
        self.fed(from, height, feed, is_fed);
        // In a large pool it takes many blocks to learn that an assignment is current, and no one waits for that.
        let is_starting = !self.context.pool.is_large() && !self.is_current;
        let is_awaited = is_awaited || is_starting || self.is_catching_up();
        if self.has_early_feed() && !self.context.feeds.is_resting && is_awaited {
            self.context.open();
        }
    }

    fn take(&mut self, input: Input) {
        let (context, mut holdings) = (&mut self.context, self.holdings.iter_mut().flatten());
        match input {
            Input::Certified(header) => self.certified(header),
            Input::Opened => {
                std::mem::take(&mut self.put_off).into_iter().for_each(|request| self.asked(request))
            }
            Input::Resting(is_resting) => context.set_resting(is_resting),
            Input::Pool(pool) => context.feeds.last_pool = Some(std::mem::replace(&mut context.pool, pool)),
            Input::Assigned { me, mut shards, precarious, is_current, rebuildable } => {
                let stored = context
                    .disk
                    .shards()
                    .map(|all| BTreeSet::from_iter(all.into_iter().map(aside::shard_of)));
                let may_have =
                    |shard: &Shard| stored.as_ref().ok().is_none_or(|stored| stored.contains(shard));
                shards.extend(precarious.into_iter().filter(|(shard, _)| may_have(shard)));
                self.must_free |= rebuildable != self.rebuildable;
                (self.is_current, self.rebuildable) = (is_current, rebuildable);
                self.assign(me, shards)
            }
            Input::Filling(shards) => self.tell_filled(&shards),
            Input::Ran { height, table, runs } => {
                for (shard, holding) in holdings {
                    holding.chain.rebuilt(height, runs.get(shard).cloned());
                    table
                        .prove(*shard)
                        .into_iter()
                        .for_each(|proof| holding.fed(proof, runs.get(shard).cloned(), true));
                }
            }
            // Only a feed whose header is here is ever asked for, so strangers' answers cannot crowd out an early one.
            Input::Received(_, Message::Answer { answer: wire::Answer::Feed { height, .. }, .. })
                if height > context.tip() => {}
            Input::Fed { from, height, feed } => self.take_feed(from, height, feed, true),
            Input::Received(from, Message::Answer { answer: wire::Answer::Feed { height, feed }, .. }) => {
                self.take_feed(from.link(), height, feed, false)
            }
            Input::Rebuilt { height, runs } => {
                context.rebuilding.remove(&height);
                holdings.for_each(|(shard, holding)| holding.rebuilt(height, runs.get(shard).cloned()));
            }
            Input::Received(from, Message::Answer { id, answer, .. }) => {
                context.downloads.answered(from.link(), id);
                if let Some((_, holding)) = holdings.find(|(_, holding)| holding.awaits(from.link(), id)) {
                    let answer = if let wire::Answer::Keeper(answer) = answer { Some(answer) } else { None };
                    match holding.mending.as_mut().filter(|mending| mending.awaits(from.link(), id)) {
                        Some(mending) => mending.answered(answer, context),
                        None => holding.answered(id, answer, context),
                    }
                }
            }
            Input::Restored(restored) => {
                let holding = holdings.find(|(shard, _)| **shard == restored.shard);
                holding.into_iter().for_each(|(_, holding)| holding.restored(&restored, context));
            }
            Input::Snapshot(commission) => {
                holdings
                    .find(|(shard, _)| **shard == commission.shard)
                    .and_then(|(_, holding)| holding.take_snapshot(commission, context));
            }
            Input::LinkDown(peer) => {
                context.downloads.link_down(peer);
                holdings.for_each(|(_, holding)| holding.link_down(peer, context))
            }
            Input::Done(Done(outcome)) => self.done(outcome),
            Input::Received(..) | Input::Woke => {}
        }
    }

    fn done(&mut self, outcome: Outcome) {
        match outcome {
            Outcome::Found(spell, finding) => self.found(spell, finding),
            Outcome::Mended(spell, found) => {
                let mending =
                    self.holdings.as_mut().and_then(|all| all.get_mut(&spell.shard)?.mending.as_mut());
                if let Some(mending) = mending.filter(|mending| mending.spell == spell) {
                    mending.found(found, &self.context);
                }
            }
            Outcome::Stored(findings) => {
                self.is_storing = false;
                findings.into_iter().for_each(|(spell, finding)| self.found(spell, finding));
            }
            Outcome::NotStored(error) => {
                tracing::error!(
                    "rows cannot be written ({error}). No booking is lost. Check the disk's free space"
                );
                self.is_storing = false;
                let holdings = self.holdings.iter_mut().flatten();
                holdings
                    .for_each(|(_, holding)| holding.close(Opening::AsStored, DISK_PAUSE, &mut self.context));
            }
            Outcome::Nothing => {}
        }
    }

    fn tell_filled(&mut self, shards: &[Shard]) {
        let serving = self.progress().filter(|(_, progress)| *progress == Progress::Serving);
        let filled = List::first_of(serving.map(|(shard, _)| shard).filter(|shard| shards.contains(shard)));
        if !filled.is_empty() {
            self.context.effects.push(Effect::Send(self.context.key, Message::Filled(filled)));
        }
    }

    fn certified(&mut self, header: CertifiedHeader) {
        if header.height > self.context.tip() {
            self.context.recent.push(header);
            for ((height, from), feed) in std::mem::take(&mut self.early_feeds) {
                self.fed(from, height, feed, true);
            }
        }
    }

    fn fed(&mut self, from: PeerKey, height: Height, feed: ShardUpdate, is_fed: bool) {
        if height > self.context.tip() {
            self.early_feeds.insert((height, from), feed);
            if self.early_feeds.len() > EARLY_FEEDS_MAX {
                self.early_feeds.pop_last();
            }
            while self.early_feeds.values().map(ShardUpdate::bytes).sum::<usize>() > EARLY_FEEDS_BYTES_MAX {
                let largest = self.early_feeds.iter().max_by_key(|(_, feed)| feed.bytes());
                largest.map(|(place, _)| *place).and_then(|place| self.early_feeds.remove(&place));
            }
        } else {
            for Segment { before, runs, proof } in feed.segments {
                if let Some(holding) = self.proved_for(&proof) {
                    holding.chain.offer(before, &runs, proof.entry.head);
                    holding.fed(proof, None, false);
                }
            }
            for (proof, run) in feed.entries {
                if let Some(holding) = self.proved_for(&proof).filter(|_| proof.height == height) {
                    holding.fed(proof, run, is_fed);
                }
            }
        }
    }

    /// The holding that `proof` is about, if a certified header proves that entry.
    fn proved_for(&mut self, proof: &EntryProof) -> Option<&mut Holding> {
        let holding = self.holdings.as_mut()?.get_mut(&proof.shard)?;
        proof.check(self.context.recent.get(proof.height)?.table).is_ok().then_some(holding)
    }

    fn assign(&mut self, me: PeerId, shards: Vec<(Shard, Vec<Contact>)>) {
        let (context, before) = (&mut self.context, self.holdings.take());
        context.id = me;
        self.must_free |= before.is_none();
        let forged = || {
            let noted =
                forgery::noted(&*context.disk).into_iter().filter(|(shard, _)| context.worker.holds(*shard));
            let holding = |(shard, fold)| {
                let mut holding = Holding::new(Spell { shard, number: 0 }, false);
                holding.stage = Stage::Forged { fold, note_at: None };
                (shard, holding)
            };
            noted.map(holding).collect()
        };
        let (mut before, holdings) = (before.unwrap_or_else(forged), self.holdings.insert(BTreeMap::new()));
        for (shard, mut keepers) in shards {
            if context.worker.holds(shard) {
                let new = || Holding::new(context.spell(shard), !self.imported.contains_key(&shard));
                let holding = holdings.entry(shard).or_insert(before.remove(&shard).unwrap_or_else(new));
                holding.place =
                    keepers.iter().position(|keeper| keeper.key == context.key).unwrap_or(keepers.len());
                keepers.rotate_left(holding.place);
                keepers.retain(|keeper| keeper.key != context.key);
                holding.fellows = keepers;
            }
        }
        holdings.extend(before.extract_if(.., |_, holding| holding.forged().is_some()));
        self.must_free |= !before.is_empty();
        before.into_values().for_each(|holding| holding.refuse_waiting(context));
    }

    fn found(&mut self, spell: Spell, finding: Result<Finding, BadRows>) {
        if let Some(holding) = self.holdings.as_mut().and_then(|holdings| holdings.get_mut(&spell.shard))
            && holding.spell == spell
            && let Err(fault) = finding.and_then(|finding| holding.found(finding, &mut self.context))
        {
            holding.failed(fault, &mut self.context);
        }
    }

    fn settle(&mut self) {
        self.context.wake_at = None;
        self.holdings.iter_mut().flatten().for_each(|(_, holding)| holding.settle(&mut self.context));
        let is_fetching = self.context.feeds.is_resting && self.fetch_up_to_tip();
        let shards = self.holdings.iter().flatten().map(|(shard, holding)| (*shard, holding.chain.through()));
        self.context.ask_for_missed_feeds(shards);
        if is_fetching {
            self.unfed = None
        } else {
            self.ask_for_feed()
        }
        if self.context.pool.is_large() && self.is_catching_up() {
            self.context.stay_fed();
        }
        if !self.is_storing {
            self.store();
        }
    }

    /// A resting member gets headers without entries, so it cannot tell which blocks had runs for it, and asks about
    /// them all. Returns whether seats may yet answer for every shard.
    fn fetch_up_to_tip(&mut self) -> bool {
        let (tip, context) = (self.context.tip(), &mut self.context);
        let mut unfed =
            self.holdings.iter().flatten().filter(|(_, holding)| !holding.entries.contains_key(&tip));
        unfed.all(|(_, holding)| {
            holding.chain.through() >= context.oldest_fed()
                && holding.unfed(tip).filter(|height| context.awaits_feed(*height)).count() > 0
        })
    }

    fn ask_for_feed(&mut self) {
        let (height, context) = (self.context.tip(), &mut self.context);
        let unfed =
            self.holdings.iter().flatten().filter(|(_, holding)| !holding.entries.contains_key(&height));
        let shards = List::first_of(unfed.map(|(shard, _)| *shard));
        if shards.is_empty() {
            return self.unfed = None;
        }
        let (at, tries) = self.unfed.get_or_insert((context.now + FEED_PATIENCE, 0));
        if *at <= context.now {
            context.ask_for_feed(height, *tries, shards);
            (*at, *tries) = (context.now + FEED_PATIENCE * (1 + *tries as u32 / 8).min(10), *tries + 1);
        }
        context.wake_by(*at);
    }

    /// Starts one write for all the shards that need one. Only one runs at a time, so they keep their order.
    fn store(&mut self) {
        let (Some(holdings), context) = (&mut self.holdings, &mut self.context) else { return };
        let is_flush = context.now >= self.flush_at;
        if is_flush {
            self.flush_at = context.now + FLUSH_PERIOD;
        }
        let mut errands = Vec::new();
        for holding in holdings.values_mut() {
            errands.extend(holding.errand(context.now, is_flush).map(|errand| (holding.spell, errand)));
            if let Stage::Closed { at, .. } = holding.stage {
                context.wake_by(at);
            }
        }
        let is_freed = (self.is_current && std::mem::take(&mut self.must_free)).then(|| {
            let (worker, kept) = (context.worker, BTreeSet::from_iter(holdings.keys().copied()));
            let rebuildable = self.rebuildable.clone();
            move |shard: &Shard| worker.holds(*shard) && rebuildable.has(*shard) && !kept.contains(shard)
        });
        if !errands.is_empty() || is_freed.is_some() {
            self.is_storing = true;
            context.effects.push(Effect::Work(Job::store(
                context.disk.clone(),
                self.imported.clone(),
                errands,
                is_freed,
            )));
        }
        if !holdings.is_empty() {
            context.wake_by(self.flush_at);
        }
    }
}

#[cfg(test)]
mod tests {
    use proofs::Value;
    use proofs::row::Row;
    use proofs::run::Run;

    use super::*;

    #[test]
    fn a_liars_early_feeds_do_not_fill_a_keepers_memory_nor_crowd_out_a_true_one() {
        let log = fixtures::Log::busy(1);
        let (honest, liar, shard) = (PeerKey([1; 32]), PeerKey([2; 32]), log.shard("dock/1"));
        let mut keeper = Keeper::new(&log.genesis, honest, Worker::ONLY, Arc::new(MemoryDisk::default()));
        let value = Value::new(vec![0; Value::BYTES_MAX]).ok();
        let row = |nth| Row {
            key: format!("a/{nth}").parse().unwrap(),
            value: value.clone(),
            writer: Default::default(),
            position: Default::default(),
        };
        let run = Run::new(shard, Height(1), (0..1024).map(row).collect());
        let feed = |runs: &Runs| ShardUpdate::new(&log.tip.table, runs, &[shard]);
        keeper.fed(honest, Height(20), feed(log.block(1).runs.as_ref().unwrap()), true);
        for height in (1..32).map(Height) {
            keeper.fed(liar, height, feed(&[(shard, run.clone())].into()), true);
        }
        assert!(keeper.early_feeds.contains_key(&(Height(20), honest)));
        let megabytes = ((keeper.early_feeds.len() - 1) * run.bytes()) >> 20;
        assert!(megabytes <= 64, "it holds {megabytes} MB of them");
    }
}
