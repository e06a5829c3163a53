//! Getting this peer's pieces of one bundle onto its disk, whether the bundle is new, repaired or merely checked.
//!
//! A piece can only be made from 50 others. So each stripe has a repairer, one of those who lack it, who rebuilds it
//! once and sends all the others their pieces. When nothing has come for a while, other repairers take a turn, and
//! in the end each peer fends for itself, as it does at once for a small, safe bundle. One stripe is in memory at a time.
//! A large new epoch takes those turns by its [`Schedule`], and not by silence.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use proofs::bundle::Catalog;
use proofs::codec::List;
use proofs::pieces::PIECES_NEEDED;
use proofs::registry::{Assignment, Bundle};
use proofs::seats::Seats;
use proofs::settings::Settings;
use proofs::{Contact, Hash, Height, Key, PeerId, PeerKey};

use super::job::{Step, UNSYNCED_BYTES_MAX, Work};
use super::own_stripe::OwnStripe;
use super::pace::stripe_bytes;
use super::packing::{manifest_page, stripe_page};
use super::parcels::Packed;
use super::read::table_at;
use super::schedule::Schedule;
use super::snapshot::{inspect, recode};
use super::view::View;
use super::{Host, Tools, fetch, pace};
use crate::consensus::BLOCK_GAP;
use crate::ledger::Preimage;
use crate::runtime::{Context, Tick, ms};
use crate::storage::archive::{Disk, Pieces, Segment, Volume, check_room};
use crate::wire::Message;
use crate::wire::archive::Parcel;

const REPAIRER_TURNS: u8 = 3;
/// A repairer has at least this many bytes to itself, since each costs a link to every archivist.
const REPAIRER_BYTES: u64 = 4 << 20;
/// A scheduled epoch has this many at least, so that in a small vault all uplinks share the work.
const SCHEDULED_REPAIRERS_MIN: usize = 16;
/// A new snapshot all comes from one keeper.
const SNAPSHOT_REPAIRERS_MAX: usize = 4;
const QUIET_MAX: Duration = ms(1500);
// A task that is stuck starts again from the first turn, so all the turns must fit before that.
const _: () = assert!(3 * QUIET_MAX.as_millis() * (REPAIRER_TURNS as u128) < super::STUCK.as_millis());
const QUIET_MS_A_BLOCK: u64 = 20;
/// A bundle as small as this costs less to rebuild than to wait for.
const SMALL_BYTES: u64 = 256 << 10;
const SURVEY_BYTES: usize = 8 << 20;

pub struct Filling {
    view: Arc<View>,
    catalog: Arc<Catalog>,
    /// This peer's assignments that need the bundle.
    pub own: Vec<Assignment>,
    /// The first item of each stripe that one of them lacks, and that assignment's volume.
    lacking: BTreeSet<(u32, Volume)>,
    stage: Stage,
    /// Set once the disk has been surveyed, if the bundle can wait.
    schedule: Option<Schedule>,
    /// What its own block store has of the stripe that it is rebuilding, if it is self-sufficient.
    own_stripe: Option<OwnStripe>,
    /// When a repairer last delivered a stripe.
    delivered_at: Tick,
    /// When the vault's shared pace allows another stripe.
    shared_turn_at: Tick,
}

/// A stripe that this peer is to rebuild.
#[derive(Clone)]
struct Rebuild {
    items: Range<u32>,
    /// Whether it is the stripe's repairer, and so sends the others their pieces.
    is_for_others: bool,
}

enum Stage {
    /// Looks at what the disk has, from this stripe on.
    Surveying(usize),
    Receiving {
        turn: u8,
        quiet_since: Tick,
        rebuilding: Option<Rebuild>,
    },
    /// Rebuilds a new snapshot, stripe by stripe, to see that it is the shard's tree.
    Inspecting {
        stripe: usize,
        after: Option<Key>,
        is_begun: bool,
    },
    Syncing {
        at: Tick,
    },
}

/// How long a repairer is waited for, if the usual stripe has `bytes`. All the turns together must take less time than
/// a vault has for an epoch. Any leader can make stripes large, so each of the three parts has its bound.
fn quiet(cx: &Context<impl Host>, bytes: usize, leisure: Duration) -> Duration {
    let (settings, options) = (cx.federation().settings, &cx.me.options);
    let blocks = settings.epoch_blocks.saturating_mul(settings.shards.count() as u64);
    let parts: [_; 3] =
        [ms(blocks.saturating_mul(QUIET_MS_A_BLOCK)), pace::time_for(options, 10 * bytes), leisure / 16];
    parts.into_iter().map(|part| part.min(QUIET_MAX) * pace::slowness(options)).sum()
}

fn write(disk: &dyn Disk, catalog: &Catalog, volume: Volume, first: u32, pieces: &Pieces) -> io::Result<()> {
    let bytes = stripe_page(catalog, pieces);
    let is_large = bytes.len() > UNSYNCED_BYTES_MAX;
    disk.write(volume, Segment::Stripe(first), bytes)?;
    if is_large { disk.sync(volume) } else { Ok(()) }
}

/// Whether `pieces` are all that `places` should hold of `items`.
pub fn are_whole(pieces: &Pieces, catalog: &Catalog, items: &Range<u32>, places: Seats) -> bool {
    let places: Seats = places.iter().take(PIECES_NEEDED).collect();
    (0..).zip(catalog.codings(items)).all(|(nth, coding)| {
        let theirs = pieces.iter().find(|(at, share)| *at == nth && share.seats() == places);
        theirs.is_some_and(|(_, share)| share.check(*coding).is_ok())
    })
}

impl Filling {
    pub fn new(view: Arc<View>, catalog: Arc<Catalog>, own: Vec<Assignment>) -> Self {
        Self {
            view,
            catalog,
            own,
            lacking: BTreeSet::new(),
            stage: Stage::Surveying(0),
            schedule: None,
            own_stripe: None,
            delivered_at: Tick::default(),
            shared_turn_at: Tick::default(),
        }
    }

    pub fn bundle(&self) -> Bundle {
        self.catalog.bundle()
    }

    pub fn is_small(&self) -> bool {
        self.catalog.bytes() <= SMALL_BYTES
    }

    fn is_safe(&self) -> bool {
        self.view.is_safe(self.bundle())
    }

    /// Whether it only waits for its schedule, which is no lack of progress.
    pub fn is_on_schedule(&self, tip: Height) -> bool {
        let is_awaited = |(schedule, &(first, _)): (&Schedule, &(u32, Volume))| {
            schedule.covers(first) && schedule.turn(first, tip).is_none_or(|turn| turn < REPAIRER_TURNS)
        };
        matches!(self.stage, Stage::Receiving { rebuilding: None, .. })
            && self.schedule.as_ref().zip(self.lacking.first()).is_some_and(is_awaited)
    }

    fn is_self_sufficient(&self, peer: &PeerKey) -> bool {
        self.schedule.as_ref().is_some_and(|schedule| schedule.is_self_sufficient(peer))
    }

    /// How long work that is behind its schedule, or has none, may take. A new epoch is on its seats' disks meanwhile, so
    /// that has a quarter of an epoch. Anything else may be scarce.
    fn leisure(&self, settings: Settings) -> Duration {
        match self.bundle() {
            Bundle::Epoch(_) if !self.is_safe() => BLOCK_GAP.mul_f64(settings.epoch_blocks as f64 / 4.0),
            _ => Duration::ZERO,
        }
    }

    /// Whether to fetch `items` now, which every other archivist may be fetching too. Nothing is spread out for a safe
    /// bundle, which may be scarce.
    fn take_shared_turn(
        &mut self,
        cx: &mut Context<impl Host>,
        tools: &mut Tools,
        items: &Range<u32>,
    ) -> bool {
        let (bytes, settings) = (stripe_bytes(&self.catalog, items), cx.federation().settings);
        if !cx.is_time(self.shared_turn_at) || !tools.take_turn(cx, self.is_safe(), bytes) {
            return false;
        }
        let (uninspected, time_left) = match self.bundle() {
            Bundle::Snapshot(_, since) if !self.is_safe() => {
                let inspected = if let Stage::Inspecting { stripe, .. } = self.stage { stripe } else { 0 };
                let age = cx.chain.tip().height.since(since);
                let blocks = self.view.vault.snapshot_blocks(settings, cx.chain.tip().protocol);
                (self.catalog.stripes().len() - inspected, pace::snapshot_time_left(blocks, age))
            }
            _ => (0, self.leisure(settings)),
        };
        let gap = pace::gap(self.view.contacts.len(), bytes, self.lacking.len() + uninspected, time_left);
        self.shared_turn_at = cx.now.tick + gap;
        true
    }

    fn volume(&self, assignment: &Assignment) -> Volume {
        Volume { vault: self.view.number, bundle: self.bundle(), assignment: assignment.since }
    }

    /// The next job, if one can be started.
    pub fn advance(&mut self, cx: &mut Context<impl Host>, tools: &mut Tools) -> Option<Work> {
        let (catalog, volumes) =
            (self.catalog.clone(), Vec::from_iter(self.own.iter().map(|assignment| self.volume(assignment))));
        let (is_safe, is_small) = (self.is_safe(), self.is_small());
        match &mut self.stage {
            &mut Stage::Surveying(from) => {
                let places: usize =
                    self.own.iter().map(|assignment| assignment.places.count().min(PIECES_NEEDED)).sum();
                let (needed, budget) = (
                    catalog.bytes() * places as u64 / PIECES_NEEDED as u64,
                    cx.me.options.archive_bytes_max.unwrap_or(u64::MAX),
                );
                let preimages = match catalog.bundle() {
                    Bundle::Epoch(epoch) => tools.preimages.of(cx.federation().settings, epoch),
                    _ => Vec::new(),
                };
                let survey = move |disk: &dyn Disk| {
                    survey(disk, (&catalog, &preimages), &volumes, from, budget.saturating_sub(needed))
                };
                // A large stripe costs its repairer seconds of the pace. If it took no parcels meanwhile, and its word
                // were needed, the whole vault would be no quicker than one repairer.
                // Other bundles wait until a reported one has been given room, so that is not paced either.
                let is_awaited = from == 0 && (!is_safe && !is_small || tools.is_saving_room);
                (is_awaited || tools.may_go(cx, is_safe)).then(|| Box::new(survey) as Work)
            }
            Stage::Receiving { .. } => self.unpack(tools).or_else(|| self.rebuild(cx, tools)),
            &mut Stage::Inspecting { stripe, ref after, is_begun } => {
                let (items, after) = (catalog.stripes()[stripe].clone(), after.clone());
                let table = table_at(cx, &mut tools.fetcher, None, catalog.entry()?.height)?;
                (is_begun || self.take_shared_turn(cx, tools, &items)).then_some(())?;
                self.stage = Stage::Inspecting { stripe, after: after.clone(), is_begun: true };
                let gathered = tools.fetcher.stripe(cx, (&self.view, &catalog), &items, true)?;
                tools.fetcher.forget_stripe(catalog.bundle(), &items);
                Some(Box::new(move |_| {
                    inspect(&catalog, table, &items, &gathered, after).map(Step::Inspected)
                }))
            }
            Stage::Syncing { at } => cx.is_time(*at).then_some(Box::new(move |disk| {
                volumes.iter().try_for_each(|volume| disk.sync(*volume)).map(|()| Step::Synced)
            })),
        }
    }

    /// Returns whether the bundle is now safely on disk.
    pub fn done(&mut self, cx: &mut Context<impl Host>, tools: &mut Tools, step: Step) -> bool {
        let (now, stripes) = (cx.now.tick, self.catalog.stripes().len());
        let (is_safe, is_small) = (self.is_safe(), self.is_small());
        match (step, &mut self.stage) {
            (Step::Surveyed { next, lacking, bytes }, stage) => {
                // Reading costs far less than sending.
                tools.take_turn(cx, is_safe, bytes / 8);
                self.lacking.extend(lacking);
                // No repairer comes to one that is thought to have its pieces.
                let is_alone =
                    self.own.iter().all(|assignment| self.view.holds(assignment, self.catalog.bundle()));
                let turn = if is_alone || is_safe && is_small { REPAIRER_TURNS } else { 0 };
                let receiving = Stage::Receiving { turn, quiet_since: now, rebuilding: None };
                *stage = if next < stripes { Stage::Surveying(next) } else { receiving };
                if next >= stripes && !is_alone && !is_safe && !is_small {
                    self.schedule =
                        Schedule::of(cx.federation().settings, &self.catalog, cx.chain.tip().height);
                }
            }
            (Step::Read(stripe), _) => self.own_stripe = Some(stripe),
            (Step::Stored { written, to_send }, Stage::Receiving { quiet_since, rebuilding, .. }) => {
                let (tip, stripe) = (cx.chain.tip().height, self.schedule.as_ref().zip(written.first()));
                match stripe.and_then(|(schedule, (first, _))| schedule.sent_by(*first, tip)) {
                    Some(end) => tools.outbox.spread(to_send, tip, end),
                    None => to_send.into_iter().for_each(|(to, message)| cx.out.send(to, message)),
                }
                for stripe in written {
                    self.lacking.remove(&stripe);
                    if rebuilding.as_ref().is_none_or(|own| own.items.start != stripe.0) {
                        self.delivered_at = now;
                    }
                    if self.schedule.as_ref().is_none_or(|schedule| !schedule.covers(stripe.0)) {
                        *quiet_since = now;
                    }
                }
            }
            (Step::Inspected(after), &mut Stage::Inspecting { stripe, .. }) if stripe + 1 < stripes => {
                self.stage = Stage::Inspecting { stripe: stripe + 1, after, is_begun: false };
            }
            (Step::Inspected(_), stage) => *stage = Stage::Syncing { at: now },
            (step, _) => return matches!(step, Step::Synced),
        }
        if self.lacking.is_empty() && matches!(self.stage, Stage::Receiving { .. }) {
            self.stage = match self.bundle() {
                Bundle::Snapshot(..) if !is_safe => {
                    Stage::Inspecting { stripe: 0, after: None, is_begun: false }
                }
                _ if is_safe => Stage::Syncing { at: now },
                // All get a new bundle at once. If all synced it at once, a quorum's votes would wait behind that.
                _ => {
                    let spread = pace::time_for(&cx.me.options, self.catalog.bytes() as usize).min(QUIET_MAX);
                    Stage::Syncing { at: now + spread * (cx.random() % 256) as u32 / 256 }
                }
            };
        }
        false
    }

    /// Checks and stores what repairers have sent.
    fn unpack(&self, tools: &mut Tools) -> Option<Work> {
        let places = |parcel: &Packed| {
            Some(self.own.iter().find(|assignment| self.volume(assignment) == parcel.volume)?.places)
        };
        let parcels = tools.parcels.take(self.bundle());
        let parcels = parcels.filter(|parcel| self.lacking.contains(&(parcel.first, parcel.volume)));
        let parcels: Vec<_> = parcels.filter_map(|parcel| Some((places(&parcel)?, parcel))).collect();
        let catalog = parcels.first().map(|_| self.catalog.clone())?;
        Some(Box::new(move |disk| {
            let mut written = Vec::new();
            for (places, parcel) in parcels {
                let (volume, first) = (parcel.volume, parcel.first);
                let Some(pieces) = parcel.pieces() else { continue };
                let is_right = |items| {
                    pieces.len() == Range::len(&items) && are_whole(&pieces, &catalog, &items, places)
                };
                if !written.contains(&(first, volume)) && catalog.stripe_of(first).is_some_and(is_right) {
                    write(disk, &catalog, volume, first, &pieces)?;
                    written.push((first, volume));
                }
            }
            Ok(Step::Stored { written, to_send: Vec::new() })
        }))
    }

    /// The other assignments that were present, and lacked the bundle, when this began.
    fn others(&self) -> impl Iterator<Item = &Assignment> {
        let (view, me) = (&self.view, self.own[0].peer);
        let lacks = |assignment: &&Assignment| {
            assignment.is_filling()
                && !view.holds(assignment, self.bundle())
                && view.present(assignment.peer).is_some()
        };
        view.vault.assignments.iter().filter(lacks).filter(move |assignment| assignment.peer != me)
    }

    /// A stripe that this peer lacks, and is to rebuild now. Those that have no schedule are in this `turn`.
    fn next_own(&self, cx: &Context<impl Host>, turn: u8, leisure: Duration) -> Option<Rebuild> {
        let (me, stripes) = (self.own[0].peer, self.catalog.stripes());
        let peers = Vec::from_iter(BTreeSet::<PeerId>::from_iter(
            self.others().map(|assignment| assignment.peer).chain([me]),
        ));
        let most =
            if self.view.maker(self.bundle()).is_some() { SNAPSHOT_REPAIRERS_MAX } else { stripes.len() };
        // A repairer fetches each byte once, and sends it four times over.
        let each = REPAIRER_BYTES.max(pace::BYTES_A_SECOND * leisure.as_secs() / 5);
        let repairers = (1 + (self.catalog.bytes() / each) as usize).min(most).min(peers.len());
        let first_in =
            |turn: u8| Hash::of("couriers", &(self.bundle(), turn)).number() as usize % peers.len();
        let (first, first_scheduled) = (first_in(turn), first_in(0));
        let scheduled_repairers = repairers.max(SCHEDULED_REPAIRERS_MIN).min(peers.len());
        let is_self_sufficient = self.is_self_sufficient(&cx.me.key);
        // Repairers that deliver are only behind. If all then fended for themselves, the vault's work would grow fiftyfold.
        let is_deserted = cx.now.tick.since(self.delivered_at) >= 3 * QUIET_MAX;
        self.lacking.iter().find_map(|&(item, _)| {
            let nth = stripes.partition_point(|stripe| stripe.start < item);
            let (is_alone, repairer) = match self.schedule.as_ref().filter(|schedule| schedule.covers(item)) {
                Some(schedule) => {
                    let turn = schedule.turn(item, cx.chain.tip().height)?;
                    (
                        turn >= REPAIRER_TURNS && is_deserted,
                        first_scheduled + (nth + usize::from(turn)) % scheduled_repairers,
                    )
                }
                None => (turn == REPAIRER_TURNS, first + nth % repairers),
            };
            let is_for_others = !is_alone && peers[repairer % peers.len()] == me;
            (is_for_others || is_self_sufficient || is_alone)
                .then(|| Rebuild { items: stripes[nth].clone(), is_for_others })
        })
    }

    /// Those of the others to which a repairer sends their pieces.
    fn recipients(&self) -> impl Iterator<Item = (&Contact, &Assignment)> {
        let present =
            self.others().filter_map(|assignment| Some((self.view.present(assignment.peer)?, assignment)));
        present.filter(|(contact, _)| !self.is_self_sufficient(&contact.key))
    }

    fn rebuild(&mut self, cx: &mut Context<impl Host>, tools: &mut Tools) -> Option<Work> {
        let Stage::Receiving { mut turn, mut quiet_since, ref rebuilding } = self.stage else { return None };
        let (catalog, bundle) = (self.catalog.clone(), self.bundle());
        let lacks = |Rebuild { items, .. }: &Rebuild| {
            self.own.iter().any(|assignment| self.lacking.contains(&(items.start, self.volume(assignment))))
        };
        let mut rebuilding = rebuilding.clone().filter(lacks);
        let leisure = self.leisure(cx.federation().settings);
        while rebuilding.is_none() {
            let Some(next) = self.next_own(cx, turn, leisure) else {
                let usual = catalog.bytes() as usize / catalog.stripes().len();
                let quiet = quiet(cx, usual, leisure);
                if turn == REPAIRER_TURNS || !cx.is_time(quiet_since + quiet) {
                    break;
                }
                (turn, quiet_since) = (turn + 1, cx.now.tick);
                continue;
            };
            let has_turn = if next.is_for_others {
                let sent: usize = self.recipients().map(|(_, assignment)| assignment.places.count()).sum();
                let bytes = stripe_bytes(&catalog, &next.items) * (PIECES_NEEDED + sent) / PIECES_NEEDED;
                tools.take_turn(cx, self.is_safe(), bytes)
            } else {
                self.take_shared_turn(cx, tools, &next.items)
            };
            if !has_turn {
                break;
            }
            rebuilding = Some(next);
        }
        self.stage = Stage::Receiving { turn, quiet_since, rebuilding: rebuilding.clone() };

        let Rebuild { items, is_for_others } = rebuilding?;
        let gathered = if !self.is_self_sufficient(&cx.me.key) {
            tools.fetcher.stripe(cx, (&self.view, &catalog), &items, self.is_safe())?
        } else if let Some(stripe) = self.own_stripe.as_mut().filter(|stripe| stripe.items == items) {
            stripe.complete(cx, &mut tools.fetcher, (&self.view, &catalog))?
        } else {
            let stored = cx.chain.stored.clone();
            return Some(Box::new(move |_| Ok(Step::Read(OwnStripe::read(&stored, &catalog, items)))));
        };
        tools.fetcher.forget_stripe(bundle, &items);
        let others = Vec::from_iter(self.recipients().filter(|_| is_for_others));
        fetch::learn(cx, others.iter().map(|(contact, _)| (*contact).clone()));
        let others: Vec<_> = others
            .iter()
            .map(|(contact, assignment)| (contact.key, self.volume(assignment), assignment.places))
            .collect();
        let own: Vec<_> =
            self.own.iter().map(|assignment| (self.volume(assignment), assignment.places)).collect();
        Some(Box::new(move |disk| {
            let (coded, first) = (recode(&catalog, &items, &gathered)?, items.start);
            let pieces =
                |places| List::first_of((0..).zip(&coded).map(|(nth, coded)| (nth, coded.share(places))));
            own.iter()
                .try_for_each(|(volume, places)| write(disk, &catalog, *volume, first, &pieces(*places)))?;
            let parcel = |(to, volume, places)| {
                (to, Message::Parcel(Parcel { volume, first, pieces: pieces(places) }))
            };
            let written = own.iter().map(|(volume, _)| (first, *volume)).collect();
            Ok(Step::Stored { written, to_send: others.into_iter().map(parcel).collect() })
        }))
    }
}

/// A volume is begun only while the disk holds no more than `bytes_max`.
fn survey(
    disk: &dyn Disk,
    (catalog, preimages): (&Catalog, &[(Height, Preimage)]),
    volumes: &[Volume],
    mut next: usize,
    bytes_max: u64,
) -> io::Result<Step> {
    for volume in
        volumes.iter().filter(|volume| next == 0 && disk.read(**volume, Segment::Manifest).is_none())
    {
        check_room(disk, bytes_max)?;
        disk.write(*volume, Segment::Manifest, manifest_page(catalog, preimages))?;
    }
    let (mut lacking, mut bytes) = (Vec::new(), 0);
    while let Some(items) = catalog.stripes().get(next).filter(|_| bytes < SURVEY_BYTES) {
        for volume in volumes {
            match disk.read(*volume, Segment::Stripe(items.start)) {
                Some(found) => bytes += found.len(),
                None => lacking.push((items.start, *volume)),
            }
        }
        next += 1;
    }
    Ok(Step::Surveyed { next, lacking, bytes })
}
