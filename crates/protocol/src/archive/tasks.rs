//! Which of a vault's bundles this peer is filling. What is not safe yet never waits for what is.
//!
//! Each queue has a bundle of its own under way, so a long backlog, a large snapshot or a lost epoch holds up only
//! its own kind. Small bundles cost waits rather than bytes, so several of those are filled at once.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use proofs::registry::{Assignment, AssignmentId, Bundle, EpochSet, Lacks, Missing};
use proofs::{Height, PeerId, Shards};

use super::fill::Filling;
use super::handover::Remnants;
use super::job::{Outcome, Pass, Step, Work};
use super::partial_repair::{PartialRepair, missing};
use super::room::is_urgent;
use super::snapshot::is_makers_fault;
use super::view::View;
use super::{Done, Host, STUCK, Tools};
use crate::runtime::{Context, Tick, Urgency, ms};
use crate::storage::archive::Volume;

/// A bundle may be lost for good, or withheld. So after this long in vain, it gives way to others in its queue.
const TURN: Duration = ms(10_000);
/// After this many, the log is told that a new snapshot cannot be had, so that another keeper may be asked.
const TURNS_MISSED: u128 = 3;

/// In the order in which they are served.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Queue {
    /// Epochs that are not safe, oldest first, since they become safe in that order.
    New,
    Renewal,
    /// Safe epochs that the log says that this peer holds, or has repaired. Until it has looked, that may be untrue.
    Claimed,
    Snapshot,
    /// The other safe epochs, newest first, so that all that an assignment holds stays in one stretch.
    Owed,
}

/// What one assignment has been seen to have on disk, since this peer started or last suspected a loss.
#[derive(Default)]
pub struct Held {
    pub epochs: EpochSet<{ 1 << 16 }>,
    pub snapshots: Vec<Height>,
    /// How the last pass of partial repair ended in each pre-recovery epoch, by its order.
    partly_repaired: BTreeMap<u32, Pass>,
    /// The least that it has been seen to lack of each, whether or not the rest had been sought.
    seen: BTreeMap<u32, Missing>,
}

impl Held {
    fn has(&self, view: &View, bundle: Bundle) -> bool {
        match bundle {
            Bundle::Snapshot(_, since) => self.snapshots.contains(&since),
            epoch => view.vault.order(epoch, view.shards).is_some_and(|at| self.epochs.has(at)),
        }
    }

    /// What it lacks of the first `count` epochs, and who has disclaimed all of that, if it has repaired some of those
    /// and holds the others.
    pub fn lacks(&self, count: u32) -> Option<(Lacks, BTreeSet<AssignmentId>)> {
        let passes = self.epochs.lacking(0..count).map(|order| self.partly_repaired.get(&order));
        let passes: Vec<_> = passes.collect::<Option<_>>()?;
        let mut disclaimed = passes.first()?.disclaimed.clone();
        disclaimed.retain(|old| passes.iter().all(|pass| pass.disclaimed.contains(old)));
        Some((Missing::among(passes.iter().map(|pass| &pass.missing)).summary(), disclaimed))
    }

    /// The orders of the pre-recovery epochs in which `assignment` may lack what it has said that it repaired: those that
    /// have not been looked at, and then all, for as long as it lacks more than it said.
    pub fn doubted(&self, view: &View, assignment: &Assignment) -> Vec<u32> {
        let former = &view.vault.former;
        let Some(said) = former.lacked_by(assignment) else { return Vec::new() };
        let damaged = assignment.epochs.lacking(0..former.count).filter(|order| !self.epochs.has(*order));
        let (seen, unseen): (Vec<_>, Vec<_>) = damaged.partition(|order| self.seen.contains_key(order));
        let has_all = || {
            let lacks = Missing::among(seen.iter().map(|order| &self.seen[order])).summary();
            // An enrolled peer would report this, and the log would take it in place of what was said.
            let is_revoked = view.vault.revoked.iter().any(|(id, _)| *id == assignment.peer);
            lacks.is_within(said) || is_revoked && former.is_news(assignment, &lacks)
        };
        if seen.is_empty() || !unseen.is_empty() || has_all() { unseen } else { seen }
    }
}

/// What is known of one vault from one task to the next.
#[derive(Default)]
pub struct Holdings {
    /// By the height at which each was given.
    pub assignments: BTreeMap<Height, Held>,
    /// How long each bundle has been sought since any of it last came.
    wasted: BTreeMap<Bundle, Duration>,
    /// The queues in which a bundle could not be stored, and until when each is left alone.
    resting: BTreeMap<Queue, Tick>,
    /// The last bundle of each queue that this peer's disk would not take, and why, until it is stored or the queue is empty.
    failures: BTreeMap<Queue, (Bundle, Arc<str>)>,
    /// The pre-recovery epochs of which no stripe has come since they were sought in vain, or for a whole turn.
    damaged: BTreeSet<Bundle>,
    partial_repairs: BTreeMap<Bundle, PartialRepair>,
    /// The volumes whose assignments are gone that have been compared with their fellows.
    pub compared: BTreeSet<Volume>,
    pub remnants: Remnants,
    /// The volumes that the disk has newly found fault with.
    pub suspects: BTreeSet<Volume>,
    /// The last audit in which this peer saw that it had failed.
    failed_audit: Option<Height>,
}

struct Task {
    bundle: Bundle,
    queue: Queue,
    /// When its wasted time was last noted.
    noted: Tick,
    filling: Option<Filling>,
    /// It has a job out. It is never dropped meanwhile, or that job's result could be taken for another's.
    is_working: bool,
    /// The disk may have lost pages of the bundle since it was surveyed, so filling it shows nothing.
    is_outdated: bool,
}

/// Oldest first.
#[derive(Default)]
pub struct Tasks(Vec<Task>);

/// What is left to fill.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Left {
    Nothing,
    /// Only bundles that are safe already.
    Backlog,
    News,
}

impl Queue {
    const ALL: [Self; 5] = [Self::New, Self::Renewal, Self::Claimed, Self::Snapshot, Self::Owed];

    fn is_backlog(self) -> bool {
        self > Self::Renewal
    }

    /// The first `count` bundles in this queue that `assignment` lacks.
    fn wants(self, view: &View, assignment: &Assignment, held: &Held, count: usize) -> Vec<Bundle> {
        let (vault, epoch) = (&view.vault, |order| view.vault.epoch(view.number, order, view.shards));
        let safe = |are_claimed| {
            let stretches = assignment.epochs.stretches(0..vault.safe, are_claimed).into_iter();
            stretches.flat_map(|among| held.epochs.lacking(among)).map(epoch)
        };
        let snapshots = vault.snapshots().filter(|(since, _)| !held.snapshots.contains(since));
        let snapshots = snapshots.map(|(since, _)| Bundle::Snapshot(view.number, since));
        let new = held.epochs.lacking(vault.safe..vault.epochs()).map(epoch);
        let is_owed = |bundle: &Bundle| view.owes(assignment, *bundle);
        match self {
            Self::New => new.filter(is_owed).take(count).collect(),
            Self::Claimed => safe(true)
                .take(count)
                .chain(held.doubted(view, assignment).into_iter().map(epoch).take(count))
                .collect(),
            Self::Owed if assignment.is_filling() => safe(false).rev().take(count).collect(),
            Self::Owed => Vec::new(),
            Self::Renewal | Self::Snapshot => snapshots
                .filter(is_owed)
                .filter(|bundle| view.is_safe(*bundle) == self.is_backlog())
                .collect(),
        }
    }
}

impl Holdings {
    fn turns_wasted(&self, bundle: Bundle) -> u128 {
        self.wasted.get(&bundle).map_or(0, |wasted| wasted.as_millis() / TURN.as_millis())
    }

    pub fn failure(&self) -> Option<Arc<str>> {
        self.failures.values().next().map(|(_, words)| words.clone())
    }

    pub fn has_missed(&self, bundle: Bundle) -> bool {
        self.turns_wasted(bundle) >= TURNS_MISSED
    }

    /// What an assignment's `volume` of a pre-recovery epoch lacks, once every block of it has been sought and the rest
    /// synced.
    pub fn missing(&self, volume: Volume, shards: Shards) -> Option<Missing> {
        let Bundle::PreRecovery(number) = volume.bundle else { return None };
        let held = self
            .assignments
            .get(&volume.assignment)
            .filter(|_| volume.bundle.vault(shards) == volume.vault)?;
        let order = number / shards.count() as u32;
        let whole = held.epochs.has(order).then(Missing::default);
        whole.or_else(|| Some(held.partly_repaired.get(&order)?.missing.clone()))
    }

    fn has(&self, view: &View, assignment: &Assignment, bundle: Bundle) -> bool {
        self.assignments.get(&assignment.since).is_some_and(|held| held.has(view, bundle))
    }

    /// Whether it counts on all of `volume`, or on the part that could be repaired.
    fn has_seen(&self, view: &View, Volume { bundle, assignment, .. }: Volume) -> bool {
        let order = view.vault.order(bundle, view.shards);
        self.assignments.get(&assignment).is_some_and(|held| {
            held.has(view, bundle) || order.is_some_and(|order| held.seen.contains_key(&order))
        })
    }

    /// This peer's assignments that may lack what they have said that they repaired of `bundle`, and whether each has been
    /// looked at.
    fn doubting<'a>(&self, view: &'a View, me: PeerId, bundle: Bundle) -> Vec<(&'a Assignment, bool)> {
        let (Bundle::PreRecovery(_), Some(order)) = (bundle, view.vault.order(bundle, view.shards)) else {
            return Vec::new();
        };
        let nothing = Held::default();
        let doubt = |assignment: &'a Assignment| {
            let held = self.assignments.get(&assignment.since).unwrap_or(&nothing);
            held.doubted(view, assignment)
                .contains(&order)
                .then(|| (assignment, held.seen.contains_key(&order)))
        };
        view.answered_by(me).filter_map(doubt).collect()
    }

    /// The next job towards keeping what is left of `bundle`, if that is a pre-recovery epoch which cannot be had
    /// whole.
    fn partial_repair(
        &mut self,
        cx: &mut Context<impl Host>,
        tools: &mut Tools,
        (view, me): (&View, PeerId),
        bundle: Bundle,
    ) -> Option<Work> {
        let Bundle::PreRecovery(number) = bundle else { return None };
        self.damaged.extend(tools.fetcher.is_in_vain(bundle).then_some(bundle));
        let (doubting, is_damaged) = (self.doubting(view, me, bundle), self.damaged.contains(&bundle));
        // A partial repair has one count for all of its assignments. So each is first looked at alone, and not blamed for
        // another's lack.
        let unseen = doubting.iter().find(|(_, is_seen)| !is_seen);
        let own = view.answered_by(me).filter(|assignment| match unseen {
            Some((first, _)) => first.since == assignment.since,
            None => {
                doubting.iter().any(|(it, _)| it.since == assignment.since)
                    || is_damaged && view.owes(assignment, bundle) && !self.has(view, assignment, bundle)
            }
        });
        let own = Vec::from_iter(own.map(|assignment| {
            (Volume { vault: view.number, bundle, assignment: assignment.since }, assignment.places)
        }));
        let heights = cx.chain.stored.former.heights(number).filter(|_| !own.is_empty())?;
        if self.partial_repairs.get(&bundle).is_none_or(|partial_repair| partial_repair.own != own) {
            self.partial_repairs.insert(bundle, PartialRepair::new(own, heights));
        }
        self.partial_repairs.get_mut(&bundle)?.advance(cx, tools, || view.forerunners(me))
    }

    /// Notes what is `missing` of `bundle` in the assignments that repair it in part, and the `pass` that showed that,
    /// if one did.
    fn note(&mut self, view: &View, bundle: Bundle, missing: &Missing, pass: Option<&Pass>) -> Option<()> {
        let order = view.vault.order(bundle, view.shards)?;
        for (volume, _) in &self.partial_repairs.get(&bundle)?.own {
            let held = self.assignments.entry(volume.assignment).or_default();
            if held.seen.get(&order).is_none_or(|least| missing.count() <= least.count()) {
                held.seen.insert(order, missing.clone());
            }
            held.partly_repaired.extend(pass.map(|pass| (order, pass.clone())));
        }
        Some(())
    }

    fn add(&mut self, view: &View, assignment: &Assignment, bundle: Bundle) {
        self.partial_repairs.remove(&bundle);
        self.damaged.remove(&bundle);
        self.failures.retain(|_, (failed, _)| *failed != bundle);
        let held = self.assignments.entry(assignment.since).or_default();
        match bundle {
            Bundle::Epoch(_) | Bundle::PreRecovery(_) => {
                let order = view.vault.order(bundle, view.shards).unwrap_or(0);
                held.epochs.add(order..order + 1);
            }
            Bundle::Snapshot(_, since) => {
                held.snapshots.retain(|old| view.vault.snapshots().any(|(at, _)| at == *old));
                held.snapshots.push(since);
            }
        }
    }
}

impl Tasks {
    pub fn is_working(&self) -> bool {
        self.0.iter().any(|task| task.is_working)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether one of them only waits for its schedule.
    pub fn is_on_schedule(&self, tip: Height) -> bool {
        self.0.iter().filter_map(|task| task.filling.as_ref()).any(|filling| filling.is_on_schedule(tip))
    }

    /// How many are under way besides the first in each queue.
    pub fn extra(&self) -> usize {
        let count = |queue| self.0.iter().filter(|task| task.queue == queue).count();
        Queue::ALL.into_iter().map(|queue| count(queue).saturating_sub(1)).sum()
    }

    /// If the disk or an audit says that something which was seen is lost, all of the vault is looked at again, as after a
    /// start. Only the holder can make its word true again.
    pub fn heed_losses(&mut self, view: &View, me: PeerId, held: &mut Holdings) {
        let suspects = std::mem::take(&mut held.suspects);
        let audit = view.vault.audit.map(|(since, _)| since);
        let has_failed = view.answered_by(me).any(Assignment::has_failed_lately)
            && std::mem::replace(&mut held.failed_audit, audit) != audit;
        let has_lost = has_failed || suspects.iter().any(|volume| held.has_seen(view, *volume));
        if has_lost {
            tracing::warn!(
                "this peer may have lost some of its files of the archive's vault {}, so it checks them all, and fetches \
                 what is missing",
                view.number
            );
            held.assignments.clear();
            held.partial_repairs.clear();
        }
        for task in &mut self.0 {
            task.is_outdated |= suspects.iter().any(|volume| volume.bundle == task.bundle);
        }
    }

    /// Drops what `view` no longer wants. Returns whether it could, which it cannot while one of those has a job out.
    pub fn drop_unwanted(&mut self, view: &View, me: PeerId, held: &mut Holdings) -> bool {
        held.assignments.retain(|since, _| view.may_have_assignment(me, *since));
        held.wasted.retain(|bundle, _| view.digest(*bundle).is_some());
        let is_wanted = |task: &Task| {
            let mut own = task.filling.iter().flat_map(|filling| &filling.own);
            let doubting = held.doubting(view, me, task.bundle).into_iter().map(|(assignment, _)| assignment);
            let wanting = Vec::from_iter(
                view.owing(me, task.bundle).chain(doubting).map(|assignment| assignment.since),
            );
            view.digest(task.bundle).is_some()
                && !wanting.is_empty()
                && own.all(|own| wanting.contains(&own.since))
        };
        self.0.retain(|task| task.is_working || is_wanted(task));
        self.0.iter().all(is_wanted)
    }

    /// Begins whatever there is room for. The backlog is left alone unless it `has_turn`.
    pub fn choose(
        &mut self,
        cx: &mut Context<impl Host>,
        tools: &mut Tools,
        (view, me): (&View, PeerId),
        held: &mut Holdings,
        has_turn: bool,
    ) -> Left {
        let (now, nothing, mut left) = (cx.now.tick, Held::default(), Left::Nothing);
        for task in &mut self.0 {
            // A laptop that slept has not been seeking it all that time.
            let spent = now.since(std::mem::replace(&mut task.noted, now)).min(TURN);
            *held.wasted.entry(task.bundle).or_default() += spent / super::pace::slowness(&cx.me.options);
        }
        let given_way = held.wasted.values().filter(|wasted| **wasted >= TURN).count();
        for queue in Queue::ALL {
            let count = self.0.iter().filter(|task| task.queue == queue).count();
            let is_stuck = |task: &mut Task| {
                task.queue == queue && !task.is_working && held.turns_wasted(task.bundle) > 0
            };
            let mut stuck = Vec::from_iter(self.0.extract_if(.., is_stuck));
            held.damaged.extend(
                stuck.iter().map(|task| task.bundle).filter(|it| matches!(it, Bundle::PreRecovery(_))),
            );
            let (room, most) = (count.max(1) + tools.room - (count - stuck.len()), count + tools.room + 1);
            let wants = |assignment| {
                let own = held.assignments.get(&(assignment as &Assignment).since).unwrap_or(&nothing);
                queue.wants(view, assignment, own, given_way + most)
            };
            let mut wants = Vec::from_iter(view.answered_by(me).flat_map(wants));
            if count > 0 || !wants.is_empty() {
                left = left.max(if queue.is_backlog() { Left::Backlog } else { Left::News });
            } else {
                held.failures.remove(&queue);
            }
            let is_resting = held.resting.get(&queue).is_some_and(|until| !cx.is_time(*until));
            wants.retain(|bundle| {
                !is_resting
                    && (has_turn || !queue.is_backlog())
                    && self.0.iter().all(|task| task.bundle != *bundle)
            });
            wants.sort_unstable_by(|a, b| if queue == Queue::Owed { b.cmp(a) } else { a.cmp(b) });
            wants.dedup();
            // What has been reported comes first, or a full disk might never get round to checking that.
            let is_claimed = |bundle| {
                view.answered_by(me)
                    .any(|assignment| view.holds(assignment, bundle) && !held.has(view, assignment, bundle))
            };
            if tools.is_saving_room && queue != Queue::Claimed {
                wants.retain(|bundle| {
                    is_claimed(*bundle) || is_urgent(cx.federation().settings, view, *bundle)
                });
            }
            wants.sort_by_cached_key(|bundle| (held.turns_wasted(*bundle), !is_claimed(*bundle)));
            wants.truncate(room);
            tools.room = tools.room.min(room - wants.len());
            self.0.extend(wants.into_iter().map(|bundle| {
                let old = stuck.iter_mut().find(|task| task.bundle == bundle);
                let filling = old.and_then(|task| task.filling.take());
                Task { bundle, queue, noted: now, filling, is_working: false, is_outdated: false }
            }));
        }
        left
    }

    pub fn advance(
        &mut self,
        cx: &mut Context<impl Host>,
        tools: &mut Tools,
        (view, me): (&Arc<View>, PeerId),
        held: &mut Holdings,
    ) {
        let mut has_large = [false; Queue::ALL.len()];
        for Task { bundle, queue, filling, is_working, .. } in &mut self.0 {
            let bundle = *bundle;
            if filling.is_none() {
                // An assignment's report of partial repair leaves out an epoch that it has whole, though it may not
                // have said so.
                let doubting = held.doubting(view, me, bundle);
                let has_reported = |assignment: &Assignment| {
                    view.holds(assignment, bundle)
                        || doubting.iter().any(|(it, _)| it.since == assignment.since)
                };
                let own = view.answered_by(me).filter(|assignment| {
                    (assignment.is_filling() || has_reported(assignment))
                        && !held.has(view, assignment, bundle)
                });
                // Those that have reported it go first and alone, since the disk may have no room for the others.
                let (claiming, open): (Vec<_>, Vec<_>) = own.cloned().partition(has_reported);
                let own = if claiming.is_empty() { open } else { claiming };
                // A look at what has been repaired comes before even that.
                let may_fill = doubting.iter().all(|(_, is_seen)| *is_seen);
                let catalog = may_fill.then(|| tools.fetcher.catalog(cx, view, bundle)).flatten();
                *filling = catalog.map(|catalog| Filling::new(view.clone(), catalog, own));
            }
            if filling.as_ref().is_some_and(|filling| filling.is_on_schedule(cx.chain.tip().height)) {
                held.wasted.remove(&bundle);
            }
            // Only one large bundle in a queue has a stripe in memory. To wait for it is no waste.
            let is_large = filling.as_ref().is_some_and(|filling| !filling.is_small());
            if is_large && std::mem::replace(&mut has_large[*queue as usize], true) {
                held.wasted.remove(&bundle);
            } else if !*is_working
                && let Some(work) = (filling.as_mut().and_then(|filling| filling.advance(cx, tools)))
                    .or_else(|| held.partial_repair(cx, tools, (view, me), bundle))
            {
                let (number, block_store) = (view.number, cx.chain.stored.block_store.clone());
                *is_working = true;
                cx.out.work(Urgency::Archive, move || {
                    Done::VaultTask(number, Outcome::Filled(bundle, work(block_store.archive())))
                });
            }
        }
    }

    /// Takes a job's result. Returns something if it was progress, which is whether the bundle is now on disk.
    pub fn done(
        &mut self,
        cx: &mut Context<impl Host>,
        tools: &mut Tools,
        (view, held): (&View, &mut Holdings),
        bundle: Bundle,
        step: io::Result<Step>,
    ) -> Option<bool> {
        let place = self.0.iter().position(|task| task.bundle == bundle)?;
        let step = step.inspect_err(|error| {
            tracing::warn!("{bundle} cannot be archived here: {error}");
            let queue = self.0.remove(place).queue;
            held.partial_repairs.remove(&bundle);
            held.resting.insert(queue, cx.now.tick + STUCK);
            if !is_makers_fault(error) {
                held.failures.insert(queue, (bundle, format!("{bundle} in the archive: {error}").into()));
            }
        });
        let (step, task) = (step.ok()?, &mut self.0[place]);
        task.is_working = false;
        // A liar's parcels, of which nothing is written, are no progress.
        let is_progress = match &step {
            Step::Stored { written, .. } => !written.is_empty(),
            Step::Surveyed { lacking, .. } => lacking.is_empty(),
            Step::Inspected(_) | Step::Synced | Step::PartlyRepaired => true,
            Step::Read(_) | Step::Unrepaired(_) | Step::Passed(_) => false,
        };
        if is_progress {
            task.noted = cx.now.tick;
            held.wasted.remove(&bundle);
        }
        if is_progress && matches!(step, Step::Stored { .. }) {
            held.damaged.remove(&bundle);
        }
        let filled = match step {
            Step::Unrepaired(lacking) => {
                held.note(view, bundle, &missing(&lacking), None)?;
                held.partial_repairs.get_mut(&bundle)?.surveyed(lacking);
                None
            }
            Step::PartlyRepaired => None,
            Step::Passed(pass) => {
                held.note(view, bundle, &pass.missing, Some(&pass))?;
                None
            }
            step => task.filling.take_if(|filling| filling.done(cx, tools, step)),
        };
        if let Some(filling) = &filled
            && !self.0.remove(place).is_outdated
        {
            filling.own.iter().for_each(|assignment| held.add(view, assignment, bundle));
        }
        is_progress.then_some(filled.is_some())
    }
}

#[cfg(test)]
mod tests {
    use fixtures::{found, secret};
    use proofs::codec::List;
    use proofs::registry::Predecessor;
    use proofs::registry::{Action, BrokerOp, CommittedAction, GovernanceOp, Report, Resolution};
    use proofs::settings::Settings;
    use proofs::table::Table;
    use proofs::{BrokerId, CertifiedHeader, Shard};

    use super::super::vault_task::VaultTask;
    use super::*;

    /// An assignment reports that it lacks every other block of the first 24, and is draining. Returns whether it stays
    /// in doubt once it has found that it lacks `blocks`, and the log has had all that it has to say.
    fn stays_in_doubt(blocks: impl Iterator<Item = u64>) -> bool {
        stays_in_doubt_after(None, blocks)
    }

    /// The same, if its broker gives `order` once the assignment is draining.
    fn stays_in_doubt_after(order: Option<BrokerOp>, blocks: impl Iterator<Item = u64>) -> bool {
        let (me, number, shards) = (PeerId(0), Shard(0), Shards::new(1).unwrap());
        let settings = Settings { shards, presence_epochs: u8::MAX, ..fixtures::settings() };
        let genesis = found(&[(1, 1); 4], settings);
        let (id, mut last) = (genesis.id(), CertifiedHeader::genesis(&genesis).leaf().clone());
        let (last_blocks, beginnings, earlier) = Default::default();
        let (table, signers) = (Table::empty(shards), genesis.registry().clone());
        let old = Predecessor { id, last: last.clone(), last_blocks, table, beginnings, earlier, signers };
        let mut registry = (**genesis.registry()).clone();
        registry.inherit_archive(genesis.registry(), settings, &old, &BTreeSet::new());
        let mut after = |actions: Vec<Action>| {
            let committed = |action: Action| {
                let signer = secret(if matches!(action, Action::BrokerOp { .. }) { "b0" } else { "b0.0" });
                CommittedAction {
                    signer: signer.peer_key(),
                    read_height: last.header.height,
                    action: action.into(),
                }
            };
            let actions = Vec::from_iter(actions.into_iter().map(committed));
            for nth in 0..40 {
                registry = registry.next(
                    settings,
                    &last,
                    last.header.time,
                    if nth == 0 { &actions } else { &[] },
                    &[],
                );
                last.before = last.after();
                last.header.height = last.header.height.next();
                last.header.epoch = settings.epoch_of(last.header.height);
            }
            View::of(&registry, last.header.height, number, shards).unwrap()
        };
        let own = |view: &View| view.answered_by(me).next().unwrap().clone();
        let lacking = |blocks: Vec<u64>| Missing::of(blocks.into_iter().map(|height| (Height(height), true)));

        let (assignment, lacks) =
            (own(&after(Vec::new())).since, lacking((0..24).step_by(2).collect()).summary());
        let resolution =
            Resolution { sequence: 0, governance_ops: List::first_of([GovernanceOp::Stake(BrokerId(0), 0)]) };
        let approve = |by| resolution.approve(id, BrokerId(by), &secret(&format!("b{by}")));
        let view = after(vec![
            Action::Archive(
                number,
                Report::PartlyRepaired { assignment, lacks, disclaimed: List::default() },
            ),
            Action::Resolve(resolution.clone(), List::first_of((0..4).map(approve))),
        ]);
        assert!(!own(&view).is_filling());
        let order = order.map(|order| Action::BrokerOp { broker: BrokerId(0), sequence: 0, order });
        let view = order.map_or(view, |order| after(vec![order]));

        let (missing, mut holdings) = (lacking(blocks.collect()), Holdings::default());
        let held = holdings.assignments.entry(assignment).or_default();
        held.seen.insert(0, missing.clone());
        held.partly_repaired.insert(0, Pass { missing, disclaimed: BTreeSet::new() });
        let reports =
            VaultTask::new(number, view.height, Tick::default(), true).reports(&view, me, &holdings);
        let view = after(reports.into_iter().map(|report| Action::Archive(number, report)).collect());
        !holdings.assignments[&assignment].doubted(&view, &own(&view)).is_empty()
    }

    #[test]
    fn a_relieved_post_that_lacks_over_eight_stretches_is_mended_though_it_has_a_block_more_than_it_said() {
        assert!(!stays_in_doubt((0..24).step_by(2)));
        assert!(stays_in_doubt((0..26).step_by(2)), "it has lost a block");
        assert!(stays_in_doubt((0..22).step_by(2).chain([30])), "it has one block for another");
        assert!(!stays_in_doubt((0..22).step_by(2)), "it is never mended");
    }

    #[test]
    fn a_revoked_peer_that_lacks_over_eight_stretches_is_mended_though_it_has_a_block_more_than_it_said() {
        let stays = |end| stays_in_doubt_after(Some(BrokerOp::Revoke(PeerId(0))), (0..end).step_by(2));
        assert!(!stays(24) && stays(26));
        assert!(!stays(22), "it is never mended");
    }
}
