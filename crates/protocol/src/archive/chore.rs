//! All that one vault wants of this peer: to free what is no longer its own, to fill its posts, to make a snapshot
//! and to audit the others. It says what it has done until the vault's record shows that.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use proofs::bundle::{Bundle, Contents};
use proofs::codec::{List, decode};
use proofs::committee::Seats;
use proofs::registry::{Orders, Post, Report, Vault, panel};
use proofs::{Hash, Height, PeerId, Shard};

use super::audit::Audit;
use super::disk::{Disk, Page, Volume};
use super::fill::{Filling, Step};
use super::snapshot::Commission;
use super::view::View;
use super::{Done, Tools};
use crate::effect::{Effect, Urgency};
use crate::keeper;
use crate::ledger::State;
use crate::node::Context;
use crate::time::{Tick, ms};

/// How long a report gets to reach the log.
const REPORT_BLOCKS: u64 = 4;
/// While there is more to fill, progress is reported this seldom.
const PROGRESS_BLOCKS: u64 = 32;
/// A bundle may be lost for good, or withheld. So after this long in vain, it gives way to any other.
const TURN: Duration = ms(10_000);
const LOOK_AGAIN: Duration = ms(500);

/// What one post has been seen to have on disk, since this peer started.
#[derive(Default)]
pub struct Held {
    epochs: Orders<{ 1 << 16 }>,
    snapshots: Vec<Height>,
}

/// What is known of one vault from one chore to the next.
#[derive(Default)]
pub struct Holdings {
    /// By the height at which each was given.
    posts: BTreeMap<Height, Held>,
    /// How long each bundle has been sought since any of it last came.
    wasted: BTreeMap<Bundle, Duration>,
    /// A bundle that could not be stored, and until when it is left alone.
    pub resting: Option<(Bundle, Tick)>,
}

pub struct Chore {
    number: Shard,
    /// The height of the call that this answers.
    pub called: Height,
    pub progressed: Tick,
    pub is_working: bool,
    view: Option<Arc<View>>,
    swept: Height,
    /// The bundle whose turn it is, and when that was last noted.
    sought: Option<(Bundle, Tick)>,
    filling: Option<Filling>,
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
    look_at: Tick,
    made: Option<(Height, Hash)>,
}

pub enum Outcome {
    Swept,
    Filled(Step),
    Looked(Height, Option<Hash>),
}

impl Chore {
    pub fn new(number: Shard, called: Height, now: Tick) -> Self {
        let (view, swept, sought, filling, snapshot, audited, audit, faults, reported) = Default::default();
        Self {
            number,
            called,
            progressed: now,
            is_working: false,
            view,
            swept,
            sought,
            filling,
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
        cx: &mut Context,
        work: impl FnOnce(&dyn Disk) -> io::Result<Outcome> + Send + 'static,
    ) {
        let (number, shelf) = (self.number, cx.chain.stored.shelf.clone());
        self.is_working = true;
        cx.out.work(Urgency::Archive, move || Done::Chore(number, work(shelf.archive())));
    }

    /// Returns whether nothing is left to do.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        tools: &mut Tools,
        state: Option<&State>,
        me: PeerId,
        held: &mut Holdings,
    ) -> bool {
        let confirmable = if self.reported.1 > 0 { self.reported.0.plus(REPORT_BLOCKS) } else { Height(0) };
        let newest = tools.fetcher.view(cx, state, self.number, (confirmable.max(self.called), self.called));
        let is_current = newest.is_some();
        // A call is not kept waiting until the last report can be confirmed. On an idle log that takes seconds.
        let newer = self.view.take().map(|old| match old.height < self.called {
            true => tools.fetcher.newer_view(cx, state, old, self.called),
            false => old,
        });
        self.view = newest.or(newer);
        let Some(view) = self.view.clone() else { return false };
        let is_audited = self.audit(cx, tools, &view, me);
        if self.is_working {
            return false;
        }
        if self.swept < view.height {
            self.sweep(cx, &view, me, held);
        }
        let is_made = self.is_working || self.make_snapshot(cx, &view, me);
        let is_filled = self.is_working || self.fill(cx, tools, &view, me, held);

        let (tip, is_done) = (cx.chain.tip().height, is_filled && !self.is_working);
        let mut reports = self.reports(&view, me, held);
        let is_settled = is_current && is_done && is_audited && is_made && reports.is_empty();
        // Until an epoch is safe its seats must keep it, so that is never kept waiting.
        let is_awaited =
            |report: &Report| !matches!(report, Report::Held { epochs, .. } if !epochs.has(view.vault.safe));
        reports.retain(|report| {
            is_done || is_awaited(report) || tip.since(self.reported.0.max(self.called)) >= PROGRESS_BLOCKS
        });
        if (is_current || self.has_news && tip > self.reported.0) && !reports.is_empty() {
            self.has_news = false;
            tools.reports.extend(reports.into_iter().map(|report| (self.number, report, self.reported.1)));
            self.reported = (tip, self.reported.1 + 1);
        }
        is_settled
    }

    fn sweep(&mut self, cx: &mut Context, view: &View, me: PeerId, held: &mut Holdings) {
        let mut spent = cx.chain.stored.shelf.archive().volumes(self.number, None);
        spent.retain(|volume| !view.needs(me, volume));
        held.posts.retain(|since, _| view.may_have_post(me, *since));
        let is_wanted = |filling: &Filling| {
            view.digest(filling.bundle()).is_some()
                && filling.own.iter().all(|own| view.posts_of(me).any(|post| post.since == own.since))
        };
        self.filling.take_if(|filling| !is_wanted(filling));
        self.swept = view.height;
        if !spent.is_empty() {
            self.work(cx, move |disk| {
                spent.into_iter().try_for_each(|volume| disk.remove(volume)).map(|()| Outcome::Swept)
            });
        }
    }

    fn make_snapshot(&mut self, cx: &mut Context, view: &View, me: PeerId) -> bool {
        let asked = view.vault.renewal.filter(|renewal| renewal.keeper == me && renewal.digest.is_none());
        let Some(since) = asked.map(|renewal| renewal.since) else { return true };
        if self.snapshot.commission.strong_count() > 0 {
            self.progressed = cx.now.tick;
            cx.wake_by(cx.now.tick + LOOK_AGAIN);
        } else if self.snapshot.made.is_none_or(|(made, _)| made != since)
            && cx.is_time(self.snapshot.look_at)
        {
            let volume = Volume::own_snapshot(self.number, since);
            self.work(cx, move |disk| {
                let contents =
                    disk.read(volume, Page::Contents).and_then(|bytes| decode::<Contents>(&bytes).ok());
                Ok(Outcome::Looked(since, contents.map(|contents| contents.digest())))
            });
        }
        false
    }

    fn fill(
        &mut self,
        cx: &mut Context,
        tools: &mut Tools,
        view: &Arc<View>,
        me: PeerId,
        held: &mut Holdings,
    ) -> bool {
        let turns_wasted = |wasted: &Duration| wasted.as_millis() / TURN.as_millis();
        let is_stuck = self.sought.as_mut().is_some_and(|(bundle, noted)| {
            let wasted = held.wasted.entry(*bundle).or_default();
            // A laptop that slept has not been seeking it all that time.
            *wasted += cx.now.tick.since(std::mem::replace(noted, cx.now.tick)).min(TURN);
            *wasted >= TURN
        });
        if self.filling.is_none() || is_stuck {
            let (mut wants, given_way) =
                (Vec::new(), held.wasted.values().filter(|time| **time >= TURN).count());
            for post in view.posts_of(me) {
                let held = held.posts.entry(post.since).or_default();
                let lacking = |among| held.epochs.lacking(among).take(given_way + 1);
                let orders = lacking(0..view.vault.safe).chain(lacking(view.vault.safe..view.vault.epochs()));
                let epochs = orders.map(|order| Vault::epoch(self.number, order, view.shards));
                let snapshots = view.vault.snapshots().filter(|(since, _)| !held.snapshots.contains(since));
                let snapshots = snapshots.map(|(since, _)| Bundle::Snapshot(self.number, since));
                wants.extend(epochs.chain(snapshots).map(|bundle| (bundle, post)));
            }
            held.wasted.retain(|bundle, _| wants.iter().any(|(wanted, _)| wanted == bundle));
            // Where one old epoch is lost, many may be, and a new one must not wait while each is sought.
            let rank = |bundle: &Bundle| {
                (
                    held.wasted.get(bundle).map_or(0, turns_wasted),
                    given_way > 0 && view.is_safe(*bundle),
                    *bundle,
                )
            };
            let resting = held.resting.filter(|(_, until)| !cx.is_time(*until)).map(|(bundle, _)| bundle);
            let bundles = wants.iter().map(|(bundle, _)| *bundle);
            let first = bundles.filter(|bundle| Some(*bundle) != resting).min_by_key(rank);
            self.sought = first.map(|bundle| (bundle, cx.now.tick));
            let Some(bundle) = first else { return wants.is_empty() };
            let own = wants
                .into_iter()
                .filter(|(wanted, _)| *wanted == bundle)
                .map(|(_, post)| post.clone())
                .collect();
            self.filling =
                self.filling.take().filter(|filling| filling.bundle() == bundle).or_else(|| {
                    Some(Filling::new(view.clone(), tools.fetcher.catalog(cx, view, bundle)?, own))
                });
        }
        if let Some(work) = self.filling.as_mut().and_then(|filling| filling.advance(cx, tools)) {
            self.work(cx, |disk| work(disk).map(Outcome::Filled));
        }
        false
    }

    /// The audit that waits for this peer's word, if there is one.
    fn open_audit(view: &View, me: PeerId) -> Option<Height> {
        let (since, heard) = view.vault.audit?;
        let is_unheard =
            |post: &Post| (post.places & panel(since)).iter().any(|place| !heard.contains(place));
        view.posts_of(me).any(|post| post.since < since && is_unheard(post)).then_some(since)
    }

    fn audit(&mut self, cx: &mut Context, tools: &mut Tools, view: &View, me: PeerId) -> bool {
        let is_new = |since: &Height| self.faults.is_none_or(|(done, _)| done != *since);
        let Some(since) = Self::open_audit(view, me).filter(is_new) else { return true };
        if self.audit.is_none() {
            let epochs = (0..view.vault.safe).map(|order| Vault::epoch(self.number, order, view.shards));
            let safe =
                epochs.chain(view.vault.snapshot.map(|(since, _)| Bundle::Snapshot(self.number, since)));
            // One that this peer lacks may be lost, contents and all.
            let own = Vec::from_iter(view.posts_of(me));
            let safe = Vec::from_iter(safe.filter(|bundle| own.iter().any(|post| view.holds(post, *bundle))));
            self.audited =
                self.audited.filter(|bundle| safe.contains(bundle)).or_else(|| cx.pick(&safe).copied());
            let catalog = self.audited.and_then(|bundle| tools.fetcher.catalog(cx, view, bundle));
            self.audit = catalog.map(|catalog| Audit::new(cx, tools.fetcher.new_id(), view, catalog));
        }
        if let Some(faults) = self.audit.as_mut().and_then(|audit| audit.advance(cx)) {
            (self.faults, self.audit, self.audited) = (Some((since, faults)), None, None);
        }
        false
    }

    /// What this peer has done that `view` does not show.
    fn reports(&self, view: &View, me: PeerId, held: &Holdings) -> Vec<Report> {
        let holding = |post: &Post| {
            let held = held.posts.get(&post.since)?;
            let current =
                view.vault.snapshots().map(|(since, _)| since).filter(|since| held.snapshots.contains(since));
            let snapshots: List<_, 2> = List::first_of(current);
            let epochs = post.epochs.with(&held.epochs, view.vault.epochs());
            let is_news = epochs != post.epochs
                || snapshots.iter().any(|since| !view.holds(post, Bundle::Snapshot(self.number, *since)));
            is_news.then_some(Report::Held { post: post.since, epochs, snapshots })
        };
        let is_awaited = |since| {
            view.vault.renewal.is_some_and(|renewal| renewal.since == since && renewal.digest.is_none())
        };
        let made = self
            .snapshot
            .made
            .filter(|(since, _)| is_awaited(*since))
            .map(|(since, digest)| Report::Snapshot(since, digest));
        let faults = self.faults.filter(|(since, _)| Self::open_audit(view, me) == Some(*since));
        view.posts_of(me)
            .filter_map(holding)
            .chain(made)
            .chain(faults.map(|(since, places)| Report::Faults(since, places)))
            .collect()
    }

    /// Whether the disk has been seen to hold all that the log says, once that has been read.
    pub fn has_kept_its_word(&self, me: PeerId, held: &Holdings) -> Option<bool> {
        let view = self.view.as_ref()?;
        Some(view.posts_of(me).all(|post| {
            let nothing = Held::default();
            let held = held.posts.get(&post.since).unwrap_or(&nothing);
            let lacks = |since| {
                view.holds(post, Bundle::Snapshot(self.number, since)) && !held.snapshots.contains(&since)
            };
            held.epochs.has_all(&post.epochs) && !view.vault.snapshots().any(|(since, _)| lacks(since))
        }))
    }

    /// What it is filling.
    pub fn bundle(&self) -> Option<Bundle> {
        self.filling.as_ref().map(Filling::bundle)
    }

    pub fn done(&mut self, cx: &mut Context, tools: &mut Tools, held: &mut Holdings, outcome: Outcome) {
        self.is_working = false;
        match outcome {
            Outcome::Swept => {}
            Outcome::Looked(since, Some(digest)) => self.snapshot.made = Some((since, digest)),
            Outcome::Looked(since, None) => {
                let (federation, shelf) = (cx.federation(), cx.chain.stored.shelf.clone());
                let commission = Arc::new(Commission { shard: self.number, since, federation, shelf });
                (self.snapshot.commission, self.snapshot.look_at) =
                    (Arc::downgrade(&commission), cx.now.tick + LOOK_AGAIN);
                cx.out.push(Effect::Keeper(keeper::Input::Snapshot(commission)));
            }
            Outcome::Filled(step) => {
                // A liar's parcels, of which nothing is written, are no progress.
                let is_progress = match &step {
                    Step::Stored { written, .. } => !written.is_empty(),
                    Step::Surveyed { lacking, .. } => lacking.is_empty(),
                    Step::Inspected(_) | Step::Synced => true,
                };
                if let Some((bundle, noted)) = self.sought.as_mut().filter(|_| is_progress) {
                    (self.progressed, *noted) = (cx.now.tick, cx.now.tick);
                    held.wasted.remove(bundle);
                }
                let Some(filling) = self.filling.take_if(|filling| filling.done(cx, tools, step)) else {
                    return;
                };
                self.has_news |= self.view.as_ref().is_some_and(|view| !view.is_safe(filling.bundle()));
                for post in &filling.own {
                    let held = held.posts.entry(post.since).or_default();
                    match filling.bundle() {
                        Bundle::Epoch(epoch) => {
                            let order = Vault::order(epoch, cx.federation().settings.shards).unwrap_or(0);
                            held.epochs = held.epochs.with(&Orders::<2>::of(order..order + 1), u32::MAX);
                        }
                        Bundle::Snapshot(_, since) => {
                            held.snapshots.retain(|old| {
                                self.view.iter().any(|view| view.vault.snapshots().any(|(at, _)| at == *old))
                            });
                            held.snapshots.push(since);
                        }
                    }
                }
            }
        }
    }
}
