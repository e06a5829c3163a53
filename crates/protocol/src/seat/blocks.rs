//! The states that a seat holds: the last certified one, and those of the blocks that may yet be.
//!
//! Steps from other members are applied only on the way to a block that is known to be notarized or certified,
//! so a liar's steps cost nothing but the room that they wait in. [`EarlyDeltas`] are the one exception.
//!
//! That way may be longer than an answer, a link or that room can hold. So it is first traced back from its newest
//! block, keeping each block's parent even if its step is dropped, and is then fetched and applied from its oldest.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use proofs::codec::encoded_len;
use proofs::{BlockId, Epoch, Height, PeerKey, Round};

use super::early_deltas::EarlyDeltas;
use super::transfer::Transfer;
use super::{Done, Host};
use crate::consensus::{Pacemaker, Schedule};
use crate::ledger::{Block, Gap, Patch, Sources, State, StateDelta, StateTransfer};
use crate::runtime::{Context, Disk, Tick, Urgency, ms};
use crate::storage::Record;
use crate::wire::SeatMessage;

/// Blocks that are not certified yet keep their rows until this many later ones have been decided. Should one be
/// certified after that, keepers rebuild it from its pieces.
const OPEN_WHOLE_BLOCKS: usize = 8;
/// A member that is further behind than this is sent a snapshot.
const DELTAS_KEPT: usize = 48;
/// A fresh snapshot is asked for once this many members running have sent no more of the last.
const PART_TRIES_MAX: u32 = 6;
/// After this many questions in vain, a block's voters may all have lost their disks, so others are asked too.
const VOTERS_ASKS_MAX: u32 = 8;
const OFFERED_MAX: usize = 128;
/// The memory that those may take. The member that was last asked has room for half of it.
const OFFERED_BYTES_MAX: usize = 128 << 20;
/// An answer has at most this many steps, and the member that was last asked has room for them all.
const ANSWER_DELTAS_MAX: usize = OFFERED_MAX / 2;
/// An answer ends once it has this many bytes, which is half of what a link holds.
const ANSWER_BYTES: usize = 8 << 20;
const ASK_AGAIN: Duration = ms(300);

/// How hard a member tries to get the state that it lacks.
#[derive(Clone, Copy)]
pub struct Haste {
    /// How long a step from a crewmate, or a block that we are still deciding, is waited for before asking.
    grace: Duration,
    /// How long the first member that is asked gets to answer.
    patience: Duration,
}

impl Haste {
    /// A third of the seats are always later than the quorum. Were their crewmates all to ask, deltas would cost a
    /// third more.
    pub const NONE: Self = Self { grace: ms(600), patience: ASK_AGAIN };

    /// Others will wait for us. A crewmate that is on time has sent its step two messages' time ago.
    pub fn awaited(pacemaker: &Pacemaker) -> Self {
        Self { grace: ms(15), patience: pacemaker.round_trip() }
    }
}

pub struct Blocks {
    /// The state after the last certified block that we have. The chain of headers may be ahead of it.
    pub tip: Arc<State>,
    steps: VecDeque<Arc<StateDelta>>,
    open: BTreeMap<BlockId, Arc<Block>>,
    offered: Offered<Arc<StateDelta>>,
    /// The parent of each block that is known to be on the way to a target.
    parents: BTreeMap<BlockId, BlockId>,
    /// Steps read back from our own WAL. They may hold blocks that we voted for, so none is dropped early.
    recovered: BTreeMap<BlockId, Arc<StateDelta>>,
    applying: BTreeSet<BlockId>,
    pub early: EarlyDeltas,
    /// Members whose steps did not apply, since the tip last moved. Theirs are tried last.
    failed: BTreeSet<PeerKey>,
    transfer: Transfer,
    sources: Sources,
    /// The block that was first found to be missing, and when.
    gap: Option<(BlockId, Tick)>,
    /// The last few members that were asked for steps, when, and up to which height.
    asked: VecDeque<(PeerKey, Tick, Height)>,
    tries: u32,
    /// How often steps have been asked for since one was last applied.
    asks_in_vain: u32,
    /// How many questions have gone by since a voter last sent a part of a snapshot, or a block was gained.
    voters_misses: u32,
    /// The others that were asked along with the last voter, and up to which height.
    also_asked: Vec<(PeerKey, Height)>,
    /// How many blocks have been traced or applied since `tries` last started afresh.
    gained: usize,
}

/// What members have offered for each block, with the order in which it came and the memory that it takes.
struct Offered<T> {
    all: BTreeMap<(BlockId, PeerKey), (u64, usize, T)>,
    count: u64,
}

impl<T> Offered<T> {
    fn new() -> Self {
        Self { all: BTreeMap::new(), count: 0 }
    }

    fn insert(&mut self, id: BlockId, from: PeerKey, (offer, bytes): (T, usize), asked: Option<&PeerKey>) {
        self.count += 1;
        self.all.insert((id, from), (self.count, bytes, offer));
        self.make_room(OFFERED_MAX, |_| 1, asked);
        self.make_room(OFFERED_BYTES_MAX, |bytes| bytes, asked);
    }

    /// Drops the earliest offers of whoever's take most, until all fit in `room`. The member that was last `asked` has
    /// half of that, which is room for a whole answer, whatever it or any other has offered before.
    fn make_room(&mut self, room: usize, size: impl Fn(usize) -> usize, asked: Option<&PeerKey>) {
        while self.all.values().map(|(_, bytes, _)| size(*bytes)).sum::<usize>() > room {
            let mut taken = BTreeMap::<PeerKey, usize>::new();
            for ((_, sender), (_, bytes, _)) in &self.all {
                *taken.entry(*sender).or_default() += size(*bytes);
            }
            let excess =
                |sender| taken[sender].saturating_sub(if asked == Some(sender) { room / 2 } else { 0 });
            let crowding =
                self.all.iter().max_by_key(|((_, sender), (nth, ..))| (excess(sender), Reverse(*nth)));
            crowding.map(|(key, _)| *key).and_then(|key| self.all.remove(&key));
        }
    }

    fn of(&self, id: BlockId) -> impl Iterator<Item = (PeerKey, &T)> {
        let offers = self.all.range((id, PeerKey([0; 32]))..=(id, PeerKey([u8::MAX; 32])));
        offers.map(|((_, from), (.., offer))| (*from, offer))
    }
}

/// Sends `step` to these members, with its outcomes to those that have a use for them.
pub fn send_delta(cx: &mut Context<impl Host>, to: Vec<PeerKey>, step: Arc<StateDelta>) {
    let (batchers, others): (Vec<_>, Vec<_>) = to.into_iter().partition(|key| cx.chain.is_batcher(key));
    if !others.is_empty() {
        cx.out.send_all(others, SeatMessage::StateDelta(Arc::new(step.without_outcomes())));
    }
    cx.out.send_all(batchers, SeatMessage::StateDelta(step));
}

/// Any other member of the tip's pool or the next, since those follow the state.
fn any_follower(cx: &mut Context<impl Host>) -> Option<PeerKey> {
    let epoch = cx.chain.tip().epoch;
    let pools = [epoch, epoch.next()].into_iter().filter_map(|epoch| cx.chain.pool(epoch));
    let members = pools.flat_map(|pool| pool.members()).filter(|(_, member)| !member.is_empty());
    let keys = Vec::from_iter(members.map(|(_, member)| member.contact.key).filter(|key| *key != cx.me.key));
    cx.pick(&keys).copied()
}

impl Blocks {
    pub fn new(tip: Arc<State>) -> Self {
        Self {
            tip,
            steps: VecDeque::new(),
            open: BTreeMap::new(),
            offered: Offered::new(),
            parents: BTreeMap::new(),
            recovered: BTreeMap::new(),
            applying: BTreeSet::new(),
            early: EarlyDeltas::default(),
            failed: BTreeSet::new(),
            transfer: Transfer::default(),
            sources: Sources::default(),
            gap: None,
            asked: VecDeque::new(),
            tries: 0,
            asks_in_vain: 0,
            voters_misses: 0,
            also_asked: Vec::new(),
            gained: 0,
        }
    }

    pub fn recover(&mut self, record: &Record) {
        match record {
            Record::Snapshot(snapshot) => self.transfer.recover(snapshot.clone()),
            Record::StateDelta(step) => _ = self.recovered.insert(step.leaf.id(), step.clone()),
            _ => {}
        }
    }

    /// What a WAL needs to bring all of this back.
    pub fn records(&self) -> Vec<Record> {
        let steps = self.open.values().map(|block| &block.step).chain(self.recovered.values());
        let snapshot = Record::Snapshot(Box::new(self.tip.snapshot()));
        std::iter::once(snapshot).chain(steps.cloned().map(Record::StateDelta)).collect()
    }

    pub fn state(&self, id: BlockId) -> Option<&Arc<State>> {
        if id == self.tip.id { Some(&self.tip) } else { self.open.get(&id).map(|block| &block.state) }
    }

    /// The state after that round's block, as far as we can guess. The block may never be notarized.
    pub fn likely_state(&self, epoch: Epoch, round: Round) -> Option<&Arc<State>> {
        let held = [&self.tip].into_iter().chain(self.open.values().map(|block| &block.state));
        held.chain(self.early.states()).find(|it| (it.header().epoch, it.header().round) == (epoch, round))
    }

    /// `schedule` is ours, if we are in the present pool.
    pub fn apply_early(&mut self, cx: &mut Context<impl Host>, schedule: Option<&Schedule>) {
        let mut early = std::mem::take(&mut self.early);
        if let Some(schedule) = schedule {
            early.advance(cx, schedule, |id| self.state(id));
            self.early = early;
        }
    }

    pub fn step(&self, id: BlockId) -> Option<&Arc<StateDelta>> {
        let certified =
            || self.steps.iter().find(|step| step.leaf.header.height == id.height && step.leaf.id() == id);
        self.open.get(&id).map(|block| &block.step).or_else(|| self.recovered.get(&id)).or_else(certified)
    }

    /// The step of block `id` that we hold, or else one that we have been offered.
    pub fn any_step(&self, id: BlockId) -> Option<&Arc<StateDelta>> {
        self.step(id).or_else(|| Some(self.best_delta(id)?.1))
    }

    /// Whether a step has turned out to be false since the tip last moved.
    pub fn was_misled(&self) -> bool {
        !self.failed.is_empty()
    }

    /// The steps that we hold after height `after` and up to `to`, oldest first.
    pub fn path(&self, after: Height, to: BlockId) -> Vec<Arc<StateDelta>> {
        let back = std::iter::successors(self.step(to), |step| self.step(step.leaf.parent()));
        let mut path: Vec<_> = back.take_while(|step| step.leaf.header.height > after).cloned().collect();
        path.reverse();
        path
    }

    /// Holds a block, and writes it to the WAL ahead of any vote for it.
    pub fn add(&mut self, cx: &mut Context<impl Host>, block: Block) {
        let id = block.state.id;
        if id.height <= self.tip.id.height || (block.runs.is_none() && self.open.contains_key(&id)) {
            return;
        }
        let is_in_wal = self.recovered.remove(&id).is_some() || self.open.contains_key(&id);
        if !is_in_wal {
            cx.out.disk(Disk::Append(Record::StateDelta(block.step.clone())));
        }
        self.open.insert(id, Arc::new(block));
        self.voters_misses = 0;
        let mut whole = Vec::from_iter(self.open.values_mut().filter(|block| block.runs.is_some()));
        whole.sort_by_key(|block| Reverse((block.state.header().epoch, block.state.header().round)));
        for block in whole.into_iter().skip(OPEN_WHOLE_BLOCKS) {
            let Block { state, step, outcomes, .. } = &**block;
            *block = Arc::new(Block {
                state: state.clone(),
                step: step.clone(),
                outcomes: outcomes.clone(),
                runs: None,
            });
        }
    }

    /// Moves the tip up by one block, if the chain has certified one that we hold.
    pub fn promote(&mut self, cx: &Context<impl Host>) -> Option<Arc<Block>> {
        let height = self.tip.id.height.next();
        let is_held =
            height <= cx.chain.tip().height && self.open.keys().next().is_some_and(|id| id.height == height);
        // A chain that has skipped ahead lacks that header, but its tip still descends from the block.
        let descended = || Some(self.path(self.tip.id.height, cx.chain.tip().id()).first()?.leaf.id());
        let id = is_held.then(|| cx.chain.header(height).map(|header| header.id()).or_else(descended))??;
        let block = self.open.remove(&Some(id).filter(|id| id.height == height)?)?;
        self.steps.push_back(block.step.clone());
        self.steps.drain(..self.steps.len().saturating_sub(DELTAS_KEPT));
        self.move_tip(block.state.clone());
        Some(block)
    }

    fn move_tip(&mut self, tip: Arc<State>) {
        let height = tip.id.height;
        self.open.retain(|id, _| id.height > height);
        self.offered.all.retain(|(id, _), _| id.height > height);
        self.parents.retain(|id, _| id.height > height);
        self.recovered.retain(|id, _| id.height > height);
        self.failed.clear();
        self.transfer.forget_through(height);
        self.sources.push(&tip);
        self.tip = tip;
    }

    fn has_asked(&self, member: PeerKey) -> bool {
        self.asked.iter().any(|(asked, ..)| *asked == member)
    }

    /// A late part is kept, but does not put off giving up. Or liars could hold us to an old snapshot a row at a time.
    pub fn handle_rows(&mut self, now: Tick, from: PeerKey, part: &Patch) {
        if self.transfer.handle_part(now, from, part) && self.has_asked(from) {
            (self.tries, self.voters_misses) = (u32::from(self.transfer.request().is_none()), 0);
        }
    }

    pub fn handle_snapshot(
        &mut self,
        cx: &mut Context<impl Host>,
        from: PeerKey,
        snapshot: Box<StateTransfer>,
    ) {
        self.transfer.handle_snapshot(cx, from, snapshot);
    }

    /// Jumps to the waiting snapshot, once the chain has a header to check it by. Returns whether it did.
    pub fn jump(&mut self, cx: &Context<impl Host>) -> bool {
        if self.transfer.check(cx, &self.tip) {
            self.tries = 0;
        }
        let Some(state) = self.transfer.finish(cx) else { return false };
        self.steps.clear();
        self.move_tip(Arc::new(state));
        true
    }

    pub fn handle_delta(
        &mut self,
        cx: &Context<impl Host>,
        schedule: Option<&Schedule>,
        from: PeerKey,
        step: Arc<StateDelta>,
    ) {
        // A batcher does without a block's outcomes only if whoever it has asked for that block has none to give.
        let height = step.leaf.header.height;
        let mut asked =
            self.asked.iter().map(|(asked, _, to)| (*asked, *to)).chain(self.also_asked.iter().copied());
        let was_asked_for = asked.any(|(asked, to)| asked == from && height <= to);
        let will_do = step.has_outcomes() || !cx.chain.is_batcher(&cx.me.key) || was_asked_for;
        if !will_do || !step.leaf.is_well_formed() || height <= self.tip.id.height {
            return;
        }
        let id = step.leaf.id();
        if !self.open.contains_key(&id) {
            if let Some(schedule) = schedule.filter(|_| !self.applying.contains(&id))
                && let Some(member) = schedule.pool().find(&from)
            {
                self.early.offer(cx, schedule, member, &step);
            }
            let bytes = step.bytes();
            self.offered.insert(id, from, (step, bytes), self.asked.back().map(|(asked, ..)| asked));
        }
    }

    pub fn applied(
        &mut self,
        cx: &mut Context<impl Host>,
        id: BlockId,
        from: Option<PeerKey>,
        block: Option<Block>,
    ) {
        self.applying.remove(&id);
        match block {
            Some(block) => {
                self.asks_in_vain = 0;
                self.gained += 1;
                self.add(cx, block)
            }
            None => self.failed.extend(from),
        }
        match from {
            Some(from) => _ = self.offered.all.remove(&(id, from)),
            None => _ = self.recovered.remove(&id),
        }
    }

    /// The step to try for block `id`, and who offered it, unless it is from our own WAL.
    fn best_delta(&self, id: BlockId) -> Option<(Option<PeerKey>, &Arc<StateDelta>)> {
        let offered = || self.offered.of(id).min_by_key(|(from, _)| self.failed.contains(from));
        let own = self.recovered.get(&id).map(|step| (None, step));
        own.or_else(|| offered().map(|(from, step)| (Some(from), step)))
    }

    /// The blocks that are still to be applied on the way to `target`, oldest first. Fails with the newest whose
    /// parent is unknown. A block's identity commits to its parent's, so even a false step shows the true parent.
    fn trace(&mut self, certified: Height, target: BlockId) -> Result<Vec<BlockId>, BlockId> {
        // No one keeps older steps than these, and a liar could lead us back through the whole log.
        let oldest = certified.minus(OFFERED_MAX as u64);
        self.parents.retain(|id, _| id.height >= oldest);
        let (mut id, mut way) = (target, Vec::new());
        while id.height > self.tip.id.height && !self.open.contains_key(&id) && !self.applying.contains(&id) {
            way.push(id);
            id = match self.parents.get(&id) {
                Some(parent) => *parent,
                None => {
                    let parent = self.best_delta(id).ok_or(id)?.1.leaf.parent();
                    self.parents.insert(id, parent);
                    // An older one is traced afresh at every call.
                    self.gained += usize::from(id.height >= oldest);
                    parent
                }
            };
        }
        way.reverse();
        Ok(way)
    }

    /// Applies the next step towards `target`. Returns the block to ask for, with those before it.
    fn pursue(&mut self, cx: &mut Context<impl Host>, target: BlockId) -> Option<BlockId> {
        let way = match self.trace(cx.chain.tip().height, target) {
            Ok(way) => way,
            Err(untraced) => return Some(untraced),
        };
        let id = *way.first()?;
        if let Some((from, step)) = self.best_delta(id).map(|(from, step)| (from, step.clone()))
            && let Some(parent) = self.state(self.parents[&id]).cloned()
            && !self.early.is_applying(id)
        {
            if let Some(block) = self.early.take(id) {
                self.applied(cx, id, from, Some(block));
                cx.wake_by(cx.now.tick);
                return self.pursue(cx, target);
            }
            let stored = cx.chain.stored.clone();
            let pool = cx.chain.pool(step.leaf.header.epoch).cloned();
            self.applying.insert(id);
            cx.out.work(Urgency::Now, move || {
                let pool = pool.or_else(|| stored.pool(step.leaf.header.epoch));
                Done::Applied {
                    id,
                    from,
                    block: pool.and_then(|pool| parent.apply(&pool, &step).ok()).map(Box::new),
                }
            });
        }
        // A step from a member that has failed us is tried, but is asked for too. Or members who keep offering false
        // steps would keep us from ever asking for the true one.
        let is_missing = |id: &&BlockId| {
            self.best_delta(**id).is_none_or(|(from, _)| from.is_some_and(|from| self.failed.contains(&from)))
        };
        // An answer starts at its newest step and may be cut short, so in the end only the next step is asked for.
        let span = ANSWER_DELTAS_MAX >> self.asks_in_vain.min(ANSWER_DELTAS_MAX.ilog2());
        // One question covers every hole in the span, or steps that are held here and there would each cost another.
        way.iter().take(span).rfind(is_missing).copied()
    }

    /// The highest block below `missing` that we have a step for. What others have offered is not trusted twice.
    fn held_below(&self, missing: BlockId) -> Height {
        let offered = self.offered.all.keys().map(|(id, _)| id).filter(|_| self.tries <= 1);
        let heights = self.open.keys().chain(offered).map(|id| id.height);
        heights.filter(|height| *height < missing.height).max().unwrap_or(self.tip.id.height)
    }

    /// Who is asked along with a voter once the voters have failed: whoever sent the last of a snapshot, and anyone.
    /// Never in the voter's place, since most members may be dead or lying, with under a third of the seats.
    fn others(&self, cx: &mut Context<impl Host>) -> BTreeSet<PeerKey> {
        if self.voters_misses < VOTERS_ASKS_MAX {
            return BTreeSet::new();
        }
        // A liar can always be the last, by a row at a time, so one that sent some before is asked too.
        let sources = self.transfer.sources().split_last();
        let earlier = sources.and_then(|(_, earlier)| cx.pick(earlier));
        sources.map(|(last, _)| last).into_iter().chain(earlier).copied().chain(any_follower(cx)).collect()
    }

    /// Works towards each of `targets`. If steps are still missing after their grace, it asks one of the members
    /// that `holders` names for the newest missing one and its target.
    pub fn seek<H: Host>(
        &mut self,
        cx: &mut Context<H>,
        targets: &[BlockId],
        Haste { grace, patience }: Haste,
        holders: impl FnOnce(&Context<H>, [BlockId; 2]) -> Vec<PeerKey>,
    ) {
        let missing = targets.iter().filter_map(|target| Some((self.pursue(cx, *target)?, *target))).max();
        // Each block has its own grace, or a member whose crewmates are always a little late would always be asking.
        if self.gap.take_if(|(id, _)| id.height <= self.tip.id.height || self.open.contains_key(id)).is_some()
        {
            self.tries = 0;
        }
        let Some((to, target)) = missing else {
            // A step that is being applied may prove false, and must not start the grace again.
            if self.applying.is_empty() {
                (self.gap, self.tries) = (None, 0);
                self.transfer.stop_waiting();
            }
            return;
        };
        // A long way takes many questions, and those that were answered are no reason to wait longer for the next.
        // Only true blocks count, and only a whole answer's worth, which shows that the link is not what is slow.
        if self.tries == 0 || self.gained >= ANSWER_DELTAS_MAX && self.transfer.request().is_none() {
            (self.gained, self.tries) = (0, self.tries.min(1));
        }
        // A part of a snapshot can be megabytes, so whoever may be sending one is given longer.
        let is_far =
            self.transfer.request().is_some() || to.height.since(self.tip.id.height) > DELTAS_KEPT as u64;
        // A step or two are worth a quick second try. A member that lacks more would only add to what makes it late.
        let is_quick = self.tries == 1 && to.height.since(self.held_below(to)) <= 2;
        let wait = match is_far {
            true => self.transfer.patience(ASK_AGAIN * (self.tries + 3)),
            false if is_quick => patience,
            false => ASK_AGAIN * self.tries.min(4),
        };
        let again = self.asked.back().filter(|_| self.tries > 0).map(|(_, at, _)| *at + wait);
        if cx.is_time(again.unwrap_or(self.gap.get_or_insert((to, cx.now.tick)).1 + grace)) {
            let mut holders = holders(cx, [to, target]);
            // Whoever has just been asked would not answer again so soon.
            let last = self.asked.back().map(|(asked, ..)| *asked).filter(|_| is_quick);
            holders.retain(|holder| *holder != cx.me.key && Some(*holder) != last);
            // We may have been the only voter.
            let Some(holder) = cx.pick(&holders).copied().or(last).or_else(|| any_follower(cx)) else {
                return;
            };
            let others = self.others(cx).into_iter().filter(|other| *other != holder);
            self.also_asked = others.map(|other| (other, to.height)).collect();
            self.voters_misses += 1;
            if self.tries >= PART_TRIES_MAX {
                self.transfer.give_up();
            }
            self.tries += 1;
            self.asks_in_vain += 1;
            self.asked.push_back((holder, cx.now.tick, to.height));
            self.asked.drain(..self.asked.len().saturating_sub(3));
            // Asking for only what is missing keeps lateness from making work. Only the tip shows that a snapshot is due.
            let after = if is_far || self.tries > 2 { self.tip.id.height } else { self.held_below(to) };
            for member in std::iter::once(holder).chain(self.also_asked.iter().map(|(other, _)| *other)) {
                cx.out.send(
                    member,
                    self.transfer.ask(cx.now.tick, member, SeatMessage::WantDeltas { after, to }),
                );
            }
            cx.wake_by(cx.now.tick + patience);
        }
    }

    /// Sends the newest steps first, since the asker can use none until it has traced its way back to that one.
    pub fn serve(&self, cx: &mut Context<impl Host>, asker: PeerKey, after: Height, to: BlockId) {
        let mut path = self.path(after, to);
        let reaches = path.first().is_some_and(|first| first.leaf.header.height == after.next());
        let is_too_old = self.steps.front().is_none_or(|oldest| oldest.leaf.header.height > after.next());
        // Only the first pool reads the whole of genesis, so no one else can take steps from there.
        if (after == cx.federation().settings.origin || !reaches && is_too_old) && self.tip.id.height > after
        {
            cx.out.send(asker, SeatMessage::Snapshot(Box::new(self.sources.first_part(&self.tip, after))));
            path.retain(|step| step.leaf.header.height > self.tip.id.height);
        }
        let mut bytes = 0;
        for step in path.into_iter().rev().take(ANSWER_DELTAS_MAX) {
            bytes += encoded_len(&step);
            send_delta(cx, vec![asker], step);
            if bytes >= ANSWER_BYTES {
                break;
            }
        }
    }

    pub fn serve_rows(&self, cx: &mut Context<impl Host>, asker: PeerKey, height: Height, gap: Gap) {
        if let Some(part) = self.sources.part(height, gap) {
            cx.serve(&asker, move || vec![(asker, SeatMessage::Rows(part()).into())]);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn block(height: u64, fork: u8) -> BlockId {
        BlockId { height: Height(height), root: proofs::Hash([fork; 32]) }
    }

    #[test]
    fn the_answers_of_members_that_were_asked_before_do_not_cut_short_the_latest() {
        let mut offered = Offered::new();
        for member in (0..8).map(|number| PeerKey([number; 32])) {
            for height in 1..=ANSWER_DELTAS_MAX as u64 {
                offered.insert(block(height, 0), member, ((), 0), Some(&member));
                assert!(offered.all.len() <= OFFERED_MAX);
            }
            assert_eq!(offered.all.keys().filter(|(_, sender)| *sender == member).count(), ANSWER_DELTAS_MAX);
        }
    }

    /// Or a member that is far behind would never wait longer for an answer, however slow its link.
    #[test]
    fn a_liars_old_steps_do_not_count_as_progress_each_time_that_they_are_traced() {
        let mut log = fixtures::Log::default();
        log.idle(6);
        let mut blocks = Blocks::new(Arc::new(State::genesis(&log.genesis)));
        for height in 2..=6 {
            let step: StateDelta =
                proofs::codec::decode(&proofs::codec::encode(&log.block(height).step)).unwrap();
            blocks.offered.insert(step.leaf.id(), PeerKey([1; 32]), (step.into(), 0), None);
        }
        let gains = [(); 3].map(|()| {
            let traced = blocks.trace(Height(5 + OFFERED_MAX as u64), log.tip.id);
            assert_eq!(traced, Err(log.block(1).state.id));
            std::mem::take(&mut blocks.gained)
        });
        assert_eq!(gains[1..], [0, 0]);
    }

    #[test]
    fn a_crewmates_steps_for_skipped_rounds_do_not_keep_out_its_answer() {
        let (mut offered, member) = (Offered::new(), PeerKey([1; 32]));
        (0..=u8::MAX).for_each(|fork| offered.insert(block(1, fork), member, ((), 0), None));
        let answer = (2..2 + ANSWER_DELTAS_MAX as u64).rev().map(|height| block(height, 0));
        answer.clone().for_each(|id| offered.insert(id, member, ((), 0), Some(&member)));
        assert_eq!(answer.flat_map(|id| offered.of(id)).count(), ANSWER_DELTAS_MAX);
    }
}
