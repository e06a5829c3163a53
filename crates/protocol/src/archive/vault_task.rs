//! All that one vault wants of this peer: to free what is no longer its own, to fill its assignments, to make a
//! snapshot and to audit the others. It says what it has done until the vault's record shows that.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use proofs::bundle::Manifest;
use proofs::codec::{List, decode};
use proofs::registry::{Assignment, Bundle, EpochSet, Report, panel};
use proofs::seats::Seats;
use proofs::settings::Settings;
use proofs::transaction::WINDOW_BLOCKS;
use proofs::{Hash, Height, PeerId, Shard};

use super::audit::Audit;
use super::job::Outcome;
use super::leftovers::thin;
use super::pre_recovery::given_up;
use super::tasks::{Held, Holdings, Left, Tasks};
use super::view::View;
use super::{Done, Host, Tools};
use crate::keeper;
use crate::keeper::Commission;
use crate::ledger::State;
use crate::runtime::{Context, Effect, Tick, Urgency, ms};
use crate::storage::archive::{Disk, Segment, Volume};

/// How long a report gets to reach the log.
const REPORT_BLOCKS: u64 = 4;
/// While there is more to fill, progress is reported this seldom.
const PROGRESS_BLOCKS: u64 = 32;
const LOOK_AGAIN: Duration = ms(500);

pub struct VaultTask {
    number: Shard,
    /// The height of the call that this answers.
    pub called: Height,
    pub progressed: Tick,
    /// Whether it is one of the few that may work on a backlog.
    pub has_turn: bool,
    /// It has a job out, besides those of its tasks.
    is_working: bool,
    pub view: Option<Arc<View>>,
    swept: Height,
    pub tasks: Tasks,
    snapshot: Making,
    audited: Option<Bundle>,
    pub audit: Option<Audit>,
    faults: Option<(Height, Seats)>,
    /// When it last reported, and how often it has.
    reported: (Height, u32),
    /// Since then it has got a bundle that is not safe yet.
    has_news: bool,
}

#[derive(Default)]
struct Making {
    commission: Weak<Commission>,
    /// The last snapshot that was commissioned, and whether it did not fit. If so, the request is left to lapse.
    lacks_room: (Height, Arc<AtomicBool>),
    look_at: Tick,
    made: Option<(Height, Hash)>,
}

impl VaultTask {
    pub fn new(number: Shard, called: Height, now: Tick, has_turn: bool) -> Self {
        let (view, swept, tasks, snapshot, audited, audit, faults, reported) = Default::default();
        Self {
            number,
            called,
            progressed: now,
            has_turn,
            is_working: false,
            view,
            swept,
            tasks,
            snapshot,
            audited,
            audit,
            faults,
            reported,
            has_news: false,
        }
    }

    fn work(
        &mut self,
        cx: &mut Context<impl Host>,
        work: impl FnOnce(&dyn Disk) -> Outcome + Send + 'static,
    ) {
        let (number, block_store) = (self.number, cx.chain.stored.block_store.clone());
        self.is_working = true;
        cx.out.work(Urgency::Archive, move || Done::VaultTask(number, work(block_store.archive())));
    }

    pub fn is_working(&self) -> bool {
        self.is_working || self.tasks.is_working()
    }

    /// Returns what is left to do. Anything but a backlog counts as news, until the log shows that it is done.
    pub fn advance(
        &mut self,
        cx: &mut Context<impl Host>,
        tools: &mut Tools,
        state: Option<&State>,
        me: PeerId,
        held: &mut Holdings,
    ) -> Left {
        let confirmable = if self.reported.1 > 0 { self.reported.0.plus(REPORT_BLOCKS) } else { Height(0) };
        // No call tells a peer that its room need no longer be saved, or that a bundle is waiting for its word.
        let lately =
            if tools.is_saving_room { cx.chain.tip().height.minus(REPORT_BLOCKS) } else { Height(0) };
        let least = confirmable.max(lately).max(self.called);
        let newest = tools.fetcher.view(cx, state, self.number, (least, self.called));
        let is_current = newest.is_some();
        // A call is not kept waiting until the last report can be confirmed. On an idle log that takes seconds.
        let newer = self.view.take().map(|old| match old.height < self.called {
            true => tools.fetcher.newer_view(cx, state, old, self.called),
            false => old,
        });
        self.view = newest.or(newer);
        let Some(view) = self.view.clone() else { return Left::News };
        self.tasks.heed_losses(&view, me, held);
        let is_audited = self.audit(cx, tools, &view, me);
        if self.swept < view.height && self.tasks.drop_unwanted(&view, me, held) && !self.is_working {
            self.sweep(cx, &view, me, held);
        }
        let is_made = !self.is_working && self.make_snapshot(cx, &view, me);
        let left = self.tasks.choose(cx, tools, (&view, me), held, self.has_turn);
        self.tasks.advance(cx, tools, (&view, me), held);
        if self.tasks.is_on_schedule(cx.chain.tip().height) {
            self.progressed = cx.now.tick;
        }

        let (tip, mut reports) = (cx.chain.tip().height, self.reports(&view, me, held));
        let is_settled =
            is_current && self.swept == view.height && is_audited && is_made && reports.is_empty();
        // Until an epoch is safe its seats must keep it, so that is never kept waiting.
        let is_awaited = |report: &Report| match report {
            Report::Held { assignment: since, epochs, snapshots } => {
                view.assignments_of(me).any(|assignment| {
                    let mut unsaid = assignment.epochs.lacking(view.vault.safe..view.vault.epochs());
                    assignment.since == *since
                        && (unsaid.any(|order| epochs.has(order))
                            || snapshots
                                .iter()
                                .any(|at| !view.holds(assignment, Bundle::Snapshot(self.number, *at))))
                })
            }
            _ => true,
        };
        let is_due = left == Left::Nothing
            || !self.has_turn
            || tip.since(self.reported.0.max(self.called)) >= PROGRESS_BLOCKS;
        reports.retain(|report| is_due || is_awaited(report));
        if (is_current || self.has_news && tip > self.reported.0) && !reports.is_empty() {
            self.has_news = false;
            tools.reports.extend(reports.into_iter().map(|report| (self.number, report, self.reported.1)));
            self.reported = (tip, self.reported.1 + 1);
        }
        if is_settled { left } else { Left::News }
    }

    fn sweep(&mut self, cx: &mut Context<impl Host>, view: &View, me: PeerId, held: &mut Holdings) {
        let mut spent = cx.chain.stored.block_store.archive().volumes(self.number, None);
        let ids = Vec::from_iter(view.ids_of(cx.me.key).chain([me]));
        spent.retain(|volume| !ids.iter().any(|id| view.needs(*id, volume)));
        spent.retain(|volume| !volume.has_remnants() || given_up(&cx.chain.stored, volume.bundle).is_empty());
        let scarce = spent.extract_if(.., |volume| view.is_scarce(volume));
        // Volumes of remnants are still written to, so they are not compared.
        let scarce = Vec::from_iter(scarce.filter(|volume| !volume.has_remnants()));
        held.compared.retain(|volume| scarce.binary_search(volume).is_ok());
        let is_new = |same: &&[Volume]| same.len() > 1 && same.iter().any(|it| !held.compared.contains(it));
        // One pre-recovery epoch is read at a time.
        let rivals = scarce.chunk_by(|a, b| a.bundle == b.bundle).find(is_new).unwrap_or_default().to_vec();
        held.compared.extend(&rivals);
        let items = rivals.first().and_then(|volume| {
            let Bundle::PreRecovery(number) = volume.bundle else { return None };
            let (first, last) = cx.chain.stored.former.heights(number)?.into_inner();
            Some(last.since(first) as u32 + 1)
        });
        if rivals.is_empty() {
            self.swept = view.height;
        }
        if !spent.is_empty() || !rivals.is_empty() {
            let remnants = held.remnants.clone();
            self.work(cx, move |disk| {
                let freed = spent.into_iter().try_for_each(|volume| remnants.remove(disk, volume));
                Outcome::Swept(freed.and_then(|()| thin(disk, &rivals, items.unwrap_or(0))))
            });
        }
    }

    fn make_snapshot(&mut self, cx: &mut Context<impl Host>, view: &View, me: PeerId) -> bool {
        let asked = view.vault.renewal.filter(|renewal| renewal.keeper == me && renewal.digest.is_none());
        let Some(since) = asked.map(|renewal| renewal.since) else { return true };
        if self.snapshot.commission.strong_count() > 0 {
            self.progressed = cx.now.tick;
            cx.wake_by(cx.now.tick + LOOK_AGAIN);
        } else if self.snapshot.made.is_none_or(|(made, _)| made != since)
            && !matches!(&self.snapshot.lacks_room, (tried, lacks) if *tried == since && lacks.load(Relaxed))
            && cx.is_time(self.snapshot.look_at)
        {
            let volume = Volume::own_snapshot(self.number, since);
            self.work(cx, move |disk| {
                let contents =
                    disk.read(volume, Segment::Manifest).and_then(|bytes| decode::<Manifest>(&bytes).ok());
                Outcome::Looked(since, contents.map(|contents| contents.digest()))
            });
        }
        false
    }

    /// The audit that waits for this peer's word, if there is one.
    fn open_audit(view: &View, me: PeerId) -> Option<Height> {
        let (since, heard) = view.vault.audit?;
        let is_unheard = |assignment: &Assignment| {
            (assignment.places & panel(since)).iter().any(|place| !heard.contains(place))
        };
        view.assignments_of(me)
            .any(|assignment| !assignment.is_draining && assignment.since < since && is_unheard(assignment))
            .then_some(since)
    }

    fn audit(&mut self, cx: &mut Context<impl Host>, tools: &mut Tools, view: &View, me: PeerId) -> bool {
        let is_new = |since: &Height| self.faults.is_none_or(|(done, _)| done != *since);
        let Some(since) = Self::open_audit(view, me).filter(is_new) else { return true };
        if self.audit.is_none() {
            let epochs = (0..view.vault.safe).map(|order| view.vault.epoch(self.number, order, view.shards));
            let safe =
                epochs.chain(view.vault.snapshot.map(|(since, _)| Bundle::Snapshot(self.number, since)));
            // One that this peer lacks may be lost, contents and all.
            let own = Vec::from_iter(view.assignments_of(me));
            let safe = Vec::from_iter(
                safe.filter(|bundle| own.iter().any(|assignment| view.holds(assignment, *bundle))),
            );
            self.audited =
                self.audited.filter(|bundle| safe.contains(bundle)).or_else(|| cx.pick(&safe).copied());
            let catalog = self.audited.and_then(|bundle| tools.fetcher.catalog(cx, view, bundle));
            self.audit = catalog
                .map(|catalog| Audit::new(cx, [(); 2].map(|()| tools.fetcher.new_id()), view, catalog));
        }
        if let Some(faults) = self.audit.as_mut().and_then(|audit| audit.advance(cx)) {
            (self.faults, self.audit, self.audited) = (Some((since, faults)), None, None);
        }
        false
    }

    /// What this peer has done that `view` does not show.
    pub(super) fn reports(&self, view: &View, me: PeerId, held: &Holdings) -> Vec<Report> {
        let holding = |assignment: &Assignment| {
            let held = held.assignments.get(&assignment.since)?;
            let current =
                view.vault.snapshots().map(|(since, _)| since).filter(|since| held.snapshots.contains(since));
            let snapshots: List<_, 2> = List::first_of(current);
            // It repeats no earlier report unseen, since the log may have set that aside by the time that this one comes.
            let epochs = EpochSet::default().with(&held.epochs, view.vault.epochs());
            let is_news = assignment.epochs.with(&epochs, view.vault.epochs()) != assignment.epochs
                || snapshots
                    .iter()
                    .any(|since| !view.holds(assignment, Bundle::Snapshot(self.number, *since)));
            is_news.then_some(Report::Held { assignment: assignment.since, epochs, snapshots })
        };
        let partial_repair = |assignment: &Assignment| {
            let former = &view.vault.former;
            let held = held.assignments.get(&assignment.since)?;
            // A draining assignment speaks only if it cannot show that it has all that it said.
            (assignment.is_filling() || !held.doubted(view, assignment).is_empty()).then_some(())?;
            let (lacks, disclaimed) = held.lacks(former.count)?;
            let asked = view.vault.assignments.iter().filter(|old| disclaimed.contains(&old.id()));
            let disclaimed = List::first_of(
                asked.filter(|old| former.unheard(assignment, old).count() > 0).map(Assignment::id),
            );
            let is_news = former.is_news(assignment, &lacks) || !disclaimed.is_empty();
            is_news.then_some(Report::PartlyRepaired { assignment: assignment.since, lacks, disclaimed })
        };
        let is_awaited = |since| {
            view.vault.renewal.is_some_and(|renewal| renewal.since == since && renewal.digest.is_none())
        };
        let made = self
            .snapshot
            .made
            .filter(|(since, _)| is_awaited(*since))
            .map(|(since, digest)| Report::Snapshot(since, digest));
        let missed = view.vault.renewal.filter(|renewal| {
            held.has_missed(Bundle::Snapshot(self.number, renewal.since))
                && view
                    .assignments_of(me)
                    .any(|assignment| assignment.counted & renewal.missed != assignment.counted)
        });
        let faults = self.faults.filter(|(since, _)| Self::open_audit(view, me) == Some(*since));
        view.assignments_of(me)
            .filter_map(holding)
            .chain(view.answered_by(me).filter_map(partial_repair))
            .chain(made)
            .chain(missed.map(|renewal| Report::Missed(renewal.since)))
            .chain(faults.map(|(since, places)| Report::Faults(since, places)))
            .collect()
    }

    /// Whether the disk has been seen to hold all that the log says, once that has been read. A report from a lost
    /// disk can be saved until a window after `fresh`, so until then it must hold all that one could have been of.
    pub fn has_kept_its_word(
        &self,
        me: PeerId,
        held: &Holdings,
        fresh: Height,
        settings: Settings,
    ) -> Option<bool> {
        let view = self.view.as_ref().filter(|view| view.height >= self.called.min(fresh))?;
        let (is_open, nothing) = (view.height < fresh.plus(WINDOW_BLOCKS), Held::default());
        Some(view.answered_by(me).all(|assignment| {
            let held = held.assignments.get(&assignment.since).unwrap_or(&nothing);
            let may_be_claimed = |bundle| {
                let filed = match bundle {
                    Bundle::Epoch(epoch) => settings.closing(epoch),
                    Bundle::Snapshot(_, since) => since,
                    Bundle::PreRecovery(_) => settings.origin,
                };
                view.holds(assignment, bundle)
                    || is_open && assignment.is_filling() && filed.max(assignment.since) < fresh
            };
            let oldest = held.epochs.lacking(0..view.vault.epochs()).take(1);
            let snapshots = view.vault.snapshots().filter(|(since, _)| !held.snapshots.contains(since));
            let mut lacking = (oldest.map(|order| view.vault.epoch(self.number, order, view.shards)))
                .chain(snapshots.map(|(since, _)| Bundle::Snapshot(self.number, since)));
            held.epochs.has_all(&assignment.epochs)
                && held.doubted(view, assignment).is_empty()
                && !lacking.any(may_be_claimed)
        }))
    }

    pub fn done(
        &mut self,
        cx: &mut Context<impl Host>,
        tools: &mut Tools,
        held: &mut Holdings,
        outcome: Outcome,
    ) {
        self.is_working &= matches!(outcome, Outcome::Filled(..));
        match outcome {
            Outcome::Swept(Ok(())) => {}
            Outcome::Swept(Err(error)) => {
                tracing::warn!("vault {} has pieces that cannot be freed ({error})", self.number)
            }
            Outcome::Looked(since, Some(digest)) => self.snapshot.made = Some((since, digest)),
            Outcome::Looked(since, None) => {
                let (federation, block_store) = (cx.federation(), cx.chain.stored.block_store.clone());
                let (bytes_max, lacks_room) =
                    (cx.me.options.archive_bytes_max.unwrap_or(u64::MAX), Arc::default());
                let commission = Arc::new(Commission {
                    shard: self.number,
                    since,
                    federation,
                    block_store,
                    bytes_max,
                    lacks_room,
                    has_many_archivists: cx.chain.latest_pool().is_large(),
                });
                self.snapshot.lacks_room = (since, commission.lacks_room.clone());
                (self.snapshot.commission, self.snapshot.look_at) =
                    (Arc::downgrade(&commission), cx.now.tick + LOOK_AGAIN);
                cx.out.push(Effect::Keeper(keeper::Input::Snapshot(commission)));
            }
            Outcome::Filled(bundle, step) => {
                let Some(view) = &self.view else { return };
                if let Some(is_filled) = self.tasks.done(cx, tools, (view, held), bundle, step) {
                    self.progressed = cx.now.tick;
                    self.has_news |= is_filled && !view.is_safe(bundle);
                }
            }
        }
    }
}
