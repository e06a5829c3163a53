//! What a load has already: whether a request that no request key names is a repeat, and whether it would take a second door.
//!
//! A single booking, a row of a batch and a stop of a trip all follow one rule. An appointment is a request's *twin* if it has a
//! door, and is or was first booked as the request describes. Only the claims and the loads say so, so the answer outlasts edits,
//! new sealing keys, changes of the facility's clocks and, for a row, moves. The parts of one request are matched to twins one to one.
//!
//! A row or a form that has no twin would take a *second door* if its load has any appointment at the facility that is still to
//! be kept, and that is no other row's twin. It is then refused, unless its sender has asked for that.
//!
//! [`same`](crate::ops::same) compares the loads, and [`lock`](super::lock) keeps both answers true until the request is saved.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use client::Tx;
use proofs::claims::{Copies, Entry, Fact, Position, Target};
use proofs::{Hash, Height};

use crate::model::name::Id;
use crate::model::site::Published;
use crate::model::time::{Minute, Span};
use crate::model::zone;
use crate::ops::booking::lock::Lock;
use crate::ops::booking::upcoming::Upcoming;
use crate::ops::booking::{Order, Source, ask_of_row, unnamed_ids};
use crate::ops::load::Load;
use crate::ops::lookup::unsieved;
use crate::ops::same::by_load;
use crate::ops::story::{Placed, Story};
use crate::ops::survey::{Doors, Survey};
use crate::{Appointment, Error, Freight, Saved, State};

/// How many of a part's ids are compared with a twin that several parts fit.
const IDS_COMPARED_MAX: usize = 64;

/// Among more parts than this, a twin goes only to those whose start is nearest. Overlapping windows would otherwise chain all of a
/// sheet's rows together, and each row would read them all.
const FREELY_MATCHED_MAX: usize = 32;

/// How every refusal that names another appointment of the load begins. A request key keeps only the words.
const ALREADY_HAS: &str = "this load already has appointment ";

/// The parts of one request that name the same facility and load, and which of them one order is.
pub type Siblings = (Arc<[Order]>, usize);

/// Some time that one of this broker's appointments has, or has had.
pub struct Trace {
    pub id: Id,
    pub claim: Target,
    pub span: Span,
}

/// One request's search for its loads' other doors, with the first that it has found for each load.
pub type OtherDoors = Upcoming<Option<Arc<Standing>>>;

/// What a request that must take no second door wants for its load.
#[derive(Clone, Copy)]
pub enum Wish<'a> {
    Door,
    /// A door for this row. Its load may keep the doors that the batch's other rows describe.
    Row(&'a Order),
    /// This time for this appointment. A move adds no door, so only another one at that time is in its way.
    Move(Id, Span),
}

/// The id of the other appointment of its load, if that is what a refusal with these `words` is about.
pub fn other_appointment(words: &str) -> Option<String> {
    let (_, rest) = words.split_once(ALREADY_HAS)?;
    Id::parse(rest.split([' ', ',']).next()?).map(|id| id.to_string())
}

/// An appointment at one revision.
struct Revision {
    placed: Placed,
    load: Option<Load>,
    likeness: Option<Hash>,
    /// Its time. If the facility's clocks have changed since, also those that may now have the local time that its holder was told.
    spans: Vec<Span>,
}

/// An appointment that has a door.
pub struct Standing {
    first: Revision,
    newest: Revision,
}

/// Tells each of `orders`, which are the parts of one request, which others could have the same twin.
pub fn introduce<'a>(orders: impl IntoIterator<Item = &'a mut Order>) {
    let groups = by_load(Vec::from_iter(orders), |order| (order.facility.label(), &order.load));
    for group in groups.into_iter().filter(|group| group.len() > 1) {
        let all = Arc::<[Order]>::from_iter(group.iter().map(|order| Order::clone(order)));
        group.into_iter().enumerate().for_each(|(nth, order)| order.siblings = Some((all.clone(), nth)));
    }
}

impl Order {
    /// The parts of its request that could have the same twin, and which of them it is.
    fn parts(&self) -> (&[Self], usize) {
        self.siblings.as_ref().map_or((std::slice::from_ref(self), 0), |(all, own)| (all, *own))
    }
}

/// How many minutes later `at` is by a facility's present time zone than by each of its earlier ones.
fn shifts(plan: &Published, at: Minute) -> Vec<i64> {
    let offset = |zone: &_| i64::from(zone::offset_minutes(zone, at));
    let earlier = plan.earlier_clocks.time_zones().into_iter().flat_map(|name| zone::named(&name));
    earlier.map(|zone| offset(&plan.schedule.zone) - offset(&zone)).collect()
}

fn shifted(Span { start, end }: Span, minutes: i64) -> Span {
    let (shift, by) = (if minutes < 0 { Minute::minus } else { Minute::plus }, minutes.unsigned_abs() as u32);
    Span { start: shift(start, by), end: shift(end, by) }
}

impl Revision {
    /// The details that are `withheld` take no part in its likeness.
    fn new((placed, load): (Placed, Option<Load>), withheld: &BTreeSet<String>) -> Self {
        let Placed { site, span, changed, .. } = &placed;
        let moved = site
            .published
            .iter()
            .filter(|it| it.earlier_clocks.shift(&it.schedule, span.start, *changed).is_some());
        let spans = moved
            .flat_map(|it| shifts(it, span.start))
            .chain([0])
            .map(|later| shifted(*span, -later))
            .collect();
        Self { likeness: load.as_ref().map(|load| load.likeness_without(withheld)), spans, placed, load }
    }

    /// The order in which first revisions were booked. Of a trip's identical stops, an earlier one got the better start and door.
    fn seniority(&self) -> impl Ord + use<> {
        let Placed { moment, span, door, site, id, .. } = &self.placed;
        let rank =
            site.published.as_ref().and_then(|plan| plan.schedule.doors.iter().position(|it| it == door));
        (*moment, span.start, rank, *id)
    }

    fn is_placed_for(&self, order: &Order) -> bool {
        self.spans.iter().any(|span| order.wanted.is_met_by(&self.placed.door, *span))
    }

    /// The same by the present clocks alone.
    fn meets(&self, order: &Order) -> bool {
        order.wanted.is_met_by(&self.placed.door, self.placed.span)
    }

    fn carries(&self, order: &Order) -> bool {
        self.likeness == Some(order.likeness())
    }

    /// Whether its load may be `load` as another dispatcher typed that. This can bar a request, and makes no twin.
    fn has_same(&self, load: &Load) -> bool {
        self.load.as_ref().is_some_and(|its| its.is_same(load))
    }

    fn names_load_of(&self, order: &Order) -> bool {
        self.load.as_ref().is_some_and(|load| Load::folded(&load.load) == Load::folded(&order.load.load))
    }
}

impl Standing {
    fn is_twin_of(&self, order: &Order, now: Minute) -> bool {
        self.fits(order, now) && !self.is_too_weak_for(order)
    }

    /// Whether it is a hold, and `order` is firm.
    fn is_too_weak_for(&self, order: &Order) -> bool {
        self.newest.placed.state == State::Held && order.hold_seconds.is_none()
    }

    fn fits(&self, order: &Order, now: Minute) -> bool {
        let Self { first, newest } = self;
        // A sheet is run again to fill its gaps. Whoever asks anew for one load that has left or missed its time wants another door.
        let is_spent = || {
            !newest.is_placed_for(order)
                || !newest.meets(order) && self.flaw(now).is_none()
                || newest.placed.state == State::NoShow
                || newest.placed.span.end <= now && now < order.wanted.latest
        };
        (first.is_placed_for(order) || newest.is_placed_for(order))
            && (first.carries(order) || newest.carries(order))
            && newest.names_load_of(order)
            && !(order.source.is_alone() && is_spent())
    }

    /// Whether a truck may yet come to it with `load`. One that is stranded counts, since a later plan may restore it.
    fn awaits(&self, load: &Load, now: Minute) -> bool {
        let Placed { state, span, .. } = self.newest.placed;
        self.newest.has_same(load) && state != State::NoShow && now < span.end
    }

    /// Whether the row `order` may have booked it, though it is over or has gone to another load.
    fn may_be_of(&self, order: &Order) -> bool {
        self.newest.has_same(&order.load) || self.first.carries(order) && self.first.is_placed_for(order)
    }

    fn as_now(&self, now: Minute) -> Appointment {
        self.newest.placed.check(self.newest.load.clone(), now)
    }

    /// Why a truck cannot be sent to it.
    fn flaw(&self, now: Minute) -> Option<String> {
        let placed = &self.newest.placed;
        let no_show = (placed.state == State::NoShow).then(|| "was a no-show".into());
        no_show.or_else(|| placed.check(None, now).stranded.map(|why| format!("is stranded: {why}")))
    }

    /// How it differs from `order`. A refusal may be stored in the clear, so this quotes nothing of the load.
    fn difference(&self, order: &Order) -> &'static str {
        match (self.newest.carries(order), self.newest.is_placed_for(order)) {
            _ if !self.newest.names_load_of(order) && !self.first.names_load_of(order) => {
                "is of a load that is spelled almost alike, or with other leading zeros"
            }
            _ if !self.newest.names_load_of(order) => "has since been given to another load",
            (false, true) => "has other details, or another type of load",
            (false, false) => "has other details, and another start, length or door",
            (true, false) => "has another start, length or door",
            (true, true) if self.is_too_weak_for(order) => "is only held",
            (true, true) => "is just as this describes",
        }
    }

    fn refusal(&self, rest: &str, now: Minute) -> Error {
        let Appointment { id, door, start, minutes, .. } = self.as_now(now);
        Error::Conflict(format!("{ALREADY_HAS}{id} at door {door}, {start} for {minutes} minutes, {rest}"))
    }

    /// The refusal of a request whose twin this would be, but for `why`.
    fn is_no_use(&self, why: &str, now: Minute) -> Error {
        self.refusal(
            &format!("which {why}. Change or cancel that one, or book this by itself under a request key"),
            now,
        )
    }

    fn bars(&self, wish: Wish, now: Minute) -> Error {
        let rest = match wish {
            Wish::Row(order) => format!(
                "which {}. Move, change or cancel that one. To keep both, give each a row, or ask for a second door \
                 (`second_door`, `--second-door`)",
                self.difference(order)
            ),
            Wish::Door | Wish::Move(..) => format!("at {}", self.as_now(now).facility),
        };
        self.refusal(&rest, now)
    }
}

/// Gives `part` one of its `twins`, moving other parts to others of theirs if it must. `owners` has each twin's part.
fn augment(
    part: usize,
    twins: &BTreeMap<usize, Vec<usize>>,
    owners: &mut BTreeMap<usize, usize>,
    tried: &mut BTreeSet<usize>,
) -> bool {
    let free = twins[&part].iter().find(|twin| !owners.contains_key(twin));
    let found = free.or_else(|| {
        twins[&part].iter().find(|twin| tried.insert(**twin) && augment(owners[twin], twins, owners, tried))
    });
    found.map(|twin| owners.insert(*twin, part)).is_some()
}

impl Freight {
    /// Refuses the `wish` of a request for the load of `lock`, if that would be a second door.
    pub(crate) async fn check_no_second_door(
        &self,
        tx: &Tx,
        lock: &Lock<'_>,
        search: &OtherDoors,
        wish: Wish<'_>,
    ) -> Result<(), Error> {
        let now = self.now();
        let judge = |stories: Vec<Story>, height| async move {
            let (parts, withheld) = match wish {
                Wish::Row(order) => (order.parts().0, order.withheld.clone()),
                Wish::Door | Wish::Move(..) => (&[][..], Arc::default()),
            };
            let mut standing = self.standing(&stories, height, &withheld).await?;
            standing.retain(|it| it.awaits(lock.load, now));
            if let Wish::Move(id, span) = wish {
                standing.retain(|it| it.newest.placed.id != id && it.newest.placed.span.overlaps(span));
            }
            let found = standing.into_iter().map(|it| (self.claimants(&it, parts, now), it)).collect();
            let unmatched = self.matched(found, parts, now).into_iter().filter(|(part, _)| part.is_none());
            Ok(unmatched.map(|(_, it)| it).min_by_key(|it| it.newest.placed.span.start).map(Arc::new))
        };
        search.judged(tx, lock, judge).await?.map_or(Ok(()), |other| Err(other.bars(wish, now)))
    }

    /// Each appointment that was `found`, with the one of its claimants among `parts` whose twin it is.
    fn matched(
        &self,
        mut found: Vec<(Vec<usize>, Standing)>,
        parts: &[Order],
        now: Minute,
    ) -> Vec<(Option<usize>, Standing)> {
        found.sort_by_cached_key(|(claimants, it)| {
            let is_anothers = !claimants.iter().any(|nth| self.has_made(&parts[*nth], &it.first));
            (it.flaw(now).is_some(), is_anothers, it.newest.placed.sequence > 0, it.first.seniority())
        });
        let (mut twins, mut owners) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        for (twin, (claimants, _)) in found.iter().enumerate() {
            claimants.iter().for_each(|part| twins.entry(*part).or_default().push(twin));
        }
        for part in twins.keys() {
            augment(*part, &twins, &mut owners, &mut BTreeSet::new());
        }
        found.into_iter().enumerate().map(|(twin, (_, it))| (owners.get(&twin).copied(), it)).collect()
    }

    /// The twin of `order`, if it has one. It is refused if that twin is of no use. So is a row that may have booked an appointment
    /// which is no row's twin. With `made_by`, only what that transaction booked counts.
    pub(crate) async fn twin(
        &self,
        tx: &Tx,
        survey: &Survey,
        order: &Order,
        made_by: Option<Position>,
    ) -> Result<Option<Saved<Appointment>>, Error> {
        let (parts, own) = order.parts();
        let (mut found, mut seen, now) = (Vec::new(), BTreeSet::new(), self.now());
        // A rival for one twin may have another elsewhere, so each rival's own time is searched too.
        let (mut rivals, mut unsearched, mut searched) = (BTreeSet::from([own]), vec![own], BTreeSet::new());
        while let Some(nth) = unsearched.pop() {
            if searched.insert((parts[nth].wanted.window().start, parts[nth].wanted.latest)) {
                let near = self.standing_near(tx, survey, &parts[nth], &mut seen).await?;
                found.extend(near.into_iter().map(|it| (self.claimants(&it, parts, now), it)));
            }
            for (claimants, _) in found.iter().filter(|(claimants, _)| nth == own || claimants.contains(&nth))
            {
                unsearched.extend(claimants.iter().filter(|nth| rivals.insert(**nth)));
            }
        }
        found.retain(|(_, it)| made_by.is_none_or(|at| it.first.placed.moment.position == Some(at)));
        let matched = self.matched(found, parts, now);
        let owned_by = |part| matched.iter().filter(move |(owner, _)| *owner == part).map(|(_, it)| it);
        let Some(twin) = owned_by(Some(own)).next() else {
            if let Some(held) = owned_by(None).find(|it| it.fits(order, now) && it.is_too_weak_for(order)) {
                return Err(held.is_no_use("is only held, and can be confirmed", now));
            }
            let other = owned_by(None).find(|it| order.other_doors.is_some() && it.may_be_of(order));
            return other.map_or(Ok(None), |other| Err(other.bars(Wish::Row(order), now)));
        };
        // New clocks do not strand an owner's own appointments.
        let Standing { first, newest } = twin;
        let is_shifted = newest.is_placed_for(order) && !newest.meets(order) && !first.meets(order);
        let shift = || is_shifted.then(|| "was booked for this time by the facility's earlier clocks".into());
        if let Some(flaw) = twin.flaw(now).or_else(shift) {
            return Err(twin.is_no_use(&flaw, now));
        }
        let saved = |value, Placed { moment, old, .. }: &Placed| {
            Saved::earlier(
                value,
                self.height_of(*moment).or(old.as_ref().map(|old| old.written)).unwrap_or_default(),
            )
        };
        Ok(Some(match newest.carries(order) && newest.meets(order) {
            true => saved(twin.as_now(now), &newest.placed),
            false => Saved {
                current: Some(twin.as_now(now)),
                ..saved(first.placed.show(first.load.clone()), &first.placed)
            },
        }))
    }

    /// The transactions that booked an appointment which could be the twin of `order`.
    pub(crate) async fn makers_of_twins(
        &self,
        tx: &Tx,
        survey: &Survey,
        order: &Order,
    ) -> Result<BTreeSet<Position>, Error> {
        let near = self.standing_near(tx, survey, order, &mut BTreeSet::new()).await?;
        let twins = near.iter().filter(|it| it.is_twin_of(order, self.now()));
        Ok(twins.filter_map(|it| it.first.placed.moment.position).collect())
    }

    /// Those of `parts` that may have `it` as their twin.
    fn claimants(&self, it: &Standing, parts: &[Order], now: Minute) -> Vec<usize> {
        let mut fitting = Vec::from_iter((0..parts.len()).filter(|nth| it.is_twin_of(&parts[*nth], now)));
        // Parts are decided at different moments, so one must not take what another has just booked. A row that is in doubt
        // books nothing, and must not keep a twin from one that would.
        let made = |nth: &usize| {
            fitting.len() > 1 && parts[*nth].doubt.is_none() && self.has_made(&parts[*nth], &it.first)
        };
        let makers = Vec::from_iter(fitting.iter().copied().filter(made));
        if !makers.is_empty() {
            return makers;
        }
        let start = |nth: &usize| parts[*nth].wanted.window().start;
        let nearest = fitting.iter().map(start).max();
        fitting.retain(|nth| parts.len() <= FREELY_MATCHED_MAX || Some(start(nth)) == nearest);
        fitting
    }

    /// Whether the id of the appointment shows that `order` booked it. Under other clocks, the same instant was another row's.
    fn has_made(&self, order: &Order, Revision { placed, spans, .. }: &Revision) -> bool {
        spans.len() == 1 && self.gives_id(order, placed.id)
    }

    fn gives_id(&self, order: &Order, id: Id) -> bool {
        let (Ok(ask), keyring) = (ask_of_row(order, None), self.keyring()) else { return false };
        keyring
            .keys()
            .iter()
            .rev()
            .any(|key| unnamed_ids(&ask, key).take(IDS_COMPARED_MAX).any(|it| it == id))
    }

    /// The request that booked `first` for `load`, if its id shows that. Any window or hold that it had must be that of `like`.
    pub(crate) fn request_that_made(&self, first: &Placed, load: &Load, like: &Order) -> Option<Order> {
        let holds = BTreeSet::from([None, like.hold_seconds]);
        like.wanted.that_may_have_got(&first.door, first.span).into_iter().find_map(|wanted| {
            let order =
                |hold: &Option<u32>| Order::new(like.facility.clone(), wanted.clone(), load.clone(), *hold);
            holds.iter().map(order).find(|order| self.gives_id(order, first.id))
        })
    }

    /// All that this broker has claimed in the pages of `survey`.
    pub(crate) async fn traces(&self, tx: &Tx, survey: &Survey) -> Result<Vec<Trace>, Error> {
        let (own, mut traces) = (self.broker_id(), Vec::new());
        for claim in survey.views.iter().flat_map(|view| view.claims()).filter(|claim| claim.holder == own) {
            let trace = |span| {
                Some(Trace { id: Id::in_tag(claim.tag)?, claim: claim.target, span: Span::of_claim(span) })
            };
            traces.extend(claim.live.iter().chain([&claim.area]).filter_map(|area| trace(area.span)));
        }
        // A page is read without the rows that a bulk eviction has swept, but the holder's copies have them.
        for sheet in survey.sheets.iter().filter(|sheet| sheet.evicted(own).is_some()) {
            let [signed, _] = Copies(own).at(survey.site.resource(), sheet.page());
            let rows = Box::pin(tx.snapshot().scan(&[unsieved(signed)])).await?.remove(0);
            for (_, entry) in rows.iter().filter_map(Entry::parse_copy) {
                if let Fact::Claim { tag, area, .. } = entry.fact {
                    traces.extend(Id::in_tag(tag).map(|id| Trace {
                        id,
                        claim: Target::Claim(entry.position),
                        span: Span::of_claim(area.span),
                    }));
                }
            }
        }
        Ok(traces)
    }

    /// All that this broker has claimed at about the time of `order`.
    pub(crate) async fn traces_near(
        &self,
        tx: &Tx,
        survey: &Survey,
        order: &Order,
    ) -> Result<Vec<Trace>, Error> {
        let (snapshot, window) =
            (&tx.snapshot(), order.wanted.sized(survey.site.published.as_ref()).window());
        let shifts = survey.site.published.iter().flat_map(|it| shifts(it, window.start));
        let shifts = BTreeSet::from_iter(shifts.chain([0]));
        let widen = |all: Span, by: &i64| {
            let Span { start, end } = shifted(window, *by);
            Span { start: all.start.min(start), end: all.end.max(end) }
        };
        let reach = shifts.iter().fold(window, widen);
        let traces = match reach.pages() {
            [first, last] if first.through(last).all(|page| survey.page(page).is_some()) => {
                self.traces(tx, survey).await?
            }
            _ => {
                self.traces(tx, &Box::pin(self.survey(snapshot, &order.facility, reach, Doors::Named)).await?)
                    .await?
            }
        };
        let is_near = |span: Span| match order.source {
            Source::Alone | Source::DryRunAlone => (window.start..=order.wanted.latest).contains(&span.start),
            Source::Batch | Source::DryRun => span.overlaps(window),
        };
        Ok(traces.into_iter().filter(|it| shifts.iter().any(|by| is_near(shifted(it.span, -by)))).collect())
    }

    /// What an earlier try of `order`, which has no twin, may have claimed. Another load's appointment is another truck's, and so
    /// is one with other details or another door that still has its time.
    pub(crate) async fn traces_left_by(
        &self,
        tx: &Tx,
        survey: &Survey,
        order: &Order,
    ) -> Result<Vec<Trace>, Error> {
        let mut near = self.traces_near(tx, survey, order).await?;
        if near.is_empty() {
            return Ok(near);
        }
        let ids = Vec::from_iter(BTreeSet::from_iter(near.iter().map(|it| it.id)));
        let stories = Box::pin(self.stories(&tx.snapshot(), &ids)).await?;
        let firsts = stories.iter().map(|story| story.revision(0)).collect();
        for (story, first) in stories.iter().zip(Box::pin(self.open_all(firsts, survey.header.height)).await?)
        {
            let (first, newest) = (Revision::new(first, &order.withheld), story.newest());
            let is_gone = !newest.state.holds_door() || newest.span.start != first.placed.span.start;
            if !(first.carries(order) && first.is_placed_for(order) || first.names_load_of(order) && is_gone)
            {
                near.retain(|it| it.id != newest.id);
            }
        }
        Ok(near)
    }

    /// This broker's standing appointments that have, or have had, the load of `order` at about its time. Those that have been
    /// `seen` are left out.
    async fn standing_near(
        &self,
        tx: &Tx,
        survey: &Survey,
        order: &Order,
        seen: &mut BTreeSet<Id>,
    ) -> Result<Vec<Standing>, Error> {
        let (snapshot, near) = (&tx.snapshot(), self.traces_near(tx, survey, order).await?);
        let ids = Vec::from_iter(near.iter().map(|it| it.id).filter(|id| seen.insert(*id)));
        if ids.is_empty() {
            return Ok(Vec::new());
        }
        let stories = self.stories(snapshot, &ids).await?;
        let mut standing = self.standing(&stories, survey.header.height, &order.withheld).await?;
        standing.retain(|it| it.first.has_same(&order.load) || it.newest.has_same(&order.load));
        Ok(standing)
    }

    /// Those of `stories`, which were read at `height`, that have a door.
    async fn standing(
        &self,
        stories: &[Story],
        height: Height,
        withheld: &BTreeSet<String>,
    ) -> Result<Vec<Standing>, Error> {
        let ends =
            stories.iter().map(|story| (story, story.newest())).filter(|(_, it)| it.state.holds_door());
        let revisions = ends.flat_map(|(story, newest)| [story.revision(0), newest]).collect();
        let opened = self.open_all(revisions, height).await?;
        let (mut opened, mut standing) =
            (opened.into_iter().map(|it| Revision::new(it, withheld)), Vec::new());
        while let Some((first, newest)) = opened.next().zip(opened.next()) {
            standing.push(Standing { first, newest });
        }
        Ok(standing)
    }
}
