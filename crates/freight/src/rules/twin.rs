//! What a load has already: whether a request that no request key names is a repeat, and whether it would take a second door.
//!
//! A single booking, a row of a batch and a stop of a trip all follow one rule. An appointment is a request's *twin* if it has a
//! door, and is or was first booked as the request describes. Only the claims and the loads say so, so the answer outlasts edits,
//! new sealing keys, changes of the facility's clocks and, for a row, moves. The parts of one request are matched to twins one to one.
//!
//! A row or a form that has no twin would take a *second door* if its load has any appointment at the facility that is still to
//! be kept, and that is no other row's twin. It is then refused, unless its sender has asked for that.
//!
//! A [stop](super::adoption) adopts such an appointment instead, and is refused only if it cannot tell which.
//!
//! [`same`](crate::model::same) compares the loads, and [`lock`](super::lock) keeps both answers true until the request is saved.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use proofs::Hash;
use proofs::claims::{Area, Claim, Limits, Page, PageRows, Party, Position, Resource, Tag, Target};
use serde_json::Value;

use crate::model::load::Load;
use crate::model::name::Id;
use crate::model::same::{folded_column, in_one_spelling};
use crate::model::site::Published;
use crate::model::time::{Minute, Span};
use crate::model::zone;
use crate::replay::filing::Retold;
use crate::replay::story::{Opened, Placed};
use crate::replay::survey::Survey;
use crate::rules::attempt::{Attempt, Need, OtherDoors, Stop, or_need};
use crate::rules::lock::Lock;
use crate::rules::order::{Order, Source};
use crate::{Appointment, Error, Saved, State};

/// Among more parts than this, a twin goes only to those whose start is nearest. Overlapping windows would otherwise chain all of a
/// sheet's rows together, and each row would read them all.
const FREELY_MATCHED_MAX: usize = 32;

/// A row in pages where its broker has had more claims than this asks which of them may carry its load, and reads only those.
const CLAIMS_READ_MAX: usize = 128;

/// How every refusal that names another appointment of the load begins. A request key keeps only the words.
const ALREADY_HAS: &str = "this load already has appointment ";

/// Some time that one of this broker's appointments has, or has had.
pub struct Trace {
    pub id: Id,
    pub claim: Target,
    is_gift: bool,
    pub span: Span,
}

/// What a request that must take no second door wants for its load.
#[derive(Clone, Copy)]
pub enum Wish<'a> {
    Door,
    /// A door for this row. Its load may keep the doors that the batch's other rows describe.
    Row(&'a Order),
    /// This time for this appointment. A move adds no door, so only another one at that time is in its way.
    Move(Id, Span),
    /// Another spelling for this load. The doors that it has already are not in its way, but those of a further reading are.
    Respelling(&'a Load),
}

/// The id of the other appointment of its load, if that is what a refusal with these `words` is about.
pub fn other_appointment(words: &str) -> Option<String> {
    let (_, rest) = words.split_once(ALREADY_HAS)?;
    Id::parse(rest.split([' ', ',']).next()?).map(|id| id.to_string())
}

impl Placed {
    /// Whether a truck may yet come to it, if it has a door. One that is stranded counts, since a later plan may restore it.
    pub fn is_awaited(&self, now: Minute) -> bool {
        self.state != State::NoShow && now < self.span.end
    }

    /// The refusal of a request that it is in the way of. The `rest` says why.
    pub fn is_in_the_way(&self, rest: &str) -> Error {
        let Appointment { id, door, start, minutes, .. } = self.show(None);
        Error::Conflict(format!("{ALREADY_HAS}{id} at door {door}, {start} for {minutes} minutes, {rest}"))
    }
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
    fn new(opened: &Opened, withheld: &BTreeSet<String>) -> Self {
        let (placed, load) = opened.clone();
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

    /// Whether it has the private fields of `order`, and none whose cell is blank. Any others may be a dispatcher's.
    fn has_private_of(&self, order: &Order) -> bool {
        let fields = |load: &Load| {
            let Some(Value::Object(fields)) = load.private.as_ref().map(in_one_spelling) else {
                return BTreeMap::new();
            };
            fields.into_iter().map(|(name, value)| (folded_column(&name), value)).collect()
        };
        let (its, asked) = (self.load.as_ref().map(fields).unwrap_or_default(), fields(&order.load));
        asked
            .keys()
            .chain(order.private_columns.iter().flat_map(|it| it.iter()))
            .all(|name| its.get(name) == asked.get(name))
    }

    fn names_load_of(&self, order: &Order) -> bool {
        self.load.as_ref().is_some_and(|load| Load::folded(&load.load) == Load::folded(&order.load.load))
    }
}

impl Standing {
    fn new([first, newest]: [&Opened; 2], withheld: &BTreeSet<String>) -> Self {
        Self { first: Revision::new(first, withheld), newest: Revision::new(newest, withheld) }
    }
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

    /// Whether a truck may yet come to it with `load`.
    fn awaits(&self, load: &Load, now: Minute) -> bool {
        self.newest.has_same(load) && self.newest.placed.is_awaited(now)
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

    /// The refusal of a request whose twin this would be, but for `why`.
    fn is_no_use(&self, why: &str) -> Error {
        self.newest.placed.is_in_the_way(&format!(
            "which {why}. Change or cancel that one, or book this by itself under a request key"
        ))
    }

    fn bars(&self, wish: Wish, now: Minute) -> Error {
        let rest = match wish {
            Wish::Row(order) => format!(
                "which {}. Move, change or cancel that one. To keep both, give each a row, or ask for a second door \
                 (`second_door`, `--second-door`)",
                self.difference(order)
            ),
            Wish::Door | Wish::Move(..) | Wish::Respelling(_) => format!("at {}", self.as_now(now).facility),
        };
        self.newest.placed.is_in_the_way(&rest)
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

impl Attempt<'_> {
    /// The appointments with a door that may carry the load of `lock`.
    pub fn doors_of_load(&self, lock: &Lock) -> Result<&OtherDoors, Stop> {
        let (load, taker) = ((lock.resource.clone(), lock.load.fingerprints()), lock.taker()?);
        or_need(self.facts.other_doors.get(&load).map(Arc::as_ref), || Need::OtherDoors(load.clone(), taker))
    }

    /// Refuses the `wish` of a request for the load of `lock`, if that would be a second door. Gives the name of its search.
    pub fn check_no_second_door(&self, lock: &Lock, wish: Wish) -> Result<&[u8], Stop> {
        let (others, now) = (self.doors_of_load(lock)?, self.now);
        let (parts, withheld) = match wish {
            Wish::Row(order) => (order.parts().0, &*order.withheld),
            Wish::Door | Wish::Move(..) | Wish::Respelling(_) => (&[][..], &BTreeSet::new()),
        };
        let standing = |nth: usize| Standing::new(others.ends[nth].each_ref(), withheld);
        let in_the_way = others.in_the_way.get_or_init(|| {
            let mut all =
                Vec::from_iter((0..others.ends.len()).map(standing).filter(|it| it.awaits(lock.load, now)));
            if let Wish::Move(id, span) = wish {
                all.retain(|it| it.newest.placed.id != id && it.newest.placed.span.overlaps(span));
            }
            if let Wish::Respelling(old) = wish {
                all.retain(|it| !it.newest.has_same(old));
            }
            let found = all.into_iter().map(|it| (self.claimants(&it, parts, now), it)).collect();
            let unmatched = self.matched(found, parts, now).into_iter().filter(|(part, _)| part.is_none());
            let first = unmatched.map(|(_, it)| it.newest.placed).min_by_key(|it| it.span.start)?;
            others.ends.iter().position(|[(it, _), _]| it.id == first.id)
        });
        in_the_way.map_or(Ok(&others.search), |nth| Err(standing(nth).bars(wish, now).into()))
    }

    /// A form's move or change of load must give `load` no second door at `resource`. Its appointment will be at `span`.
    pub fn check_first_change(
        &self,
        resource: &Resource,
        (load, span): (&Load, Span),
        wish: Wish,
    ) -> Result<(), Stop> {
        if self.ask.must_be_first() {
            self.require_fresh()?;
            let lock = &Lock { attempt: self, resource, load };
            lock.take((span, span.start), Some(self.check_no_second_door(lock, wish)?))?;
        }
        Ok(())
    }

    /// This broker's part of a page, if a bulk eviction has swept that. A page is read without the rows that were swept.
    fn swept(&self, survey: &Survey, sheet: &PageRows) -> Result<Option<&Retold>, Stop> {
        let page = (survey.site.resource().name.label.clone(), sheet.page());
        let need = || Need::Swept(page.0.clone(), page.1);
        sheet
            .evicted(self.broker)
            .map(|_| or_need(self.facts.swept.get(&page).map(Arc::as_ref), need))
            .transpose()
    }

    /// All that this broker has claimed in the pages of `survey`, or from some page on only under some tags. A claim may come twice.
    pub fn own_claims<'s>(
        &'s self,
        survey: &'s Survey,
        only: Option<(Page, &BTreeSet<Tag>)>,
    ) -> Result<Vec<&'s Claim>, Stop> {
        let mut claims = Vec::new();
        for (nth, (sheet, view)) in survey.sheets.iter().zip(&survey.views).enumerate() {
            let swept = self.swept(survey, sheet)?.into_iter();
            match only.filter(|(first, _)| *first <= sheet.page()) {
                Some((_, tags)) => claims
                    .extend(survey.tagged(nth, tags).into_iter().chain(swept.flat_map(|it| it.tagged(tags)))),
                None => claims.extend(view.claims().iter().chain(swept.flat_map(|it| it.view.claims()))),
            }
        }
        claims.retain(|claim| claim.holder == self.broker);
        Ok(claims)
    }

    /// This broker's claims in `survey`, less any that a row need not read to find its twin.
    fn claims_to_read<'s>(&'s self, survey: &'s Survey, order: &Order) -> Result<Vec<&'s Claim>, Stop> {
        let mut rows = 0;
        for sheet in survey.sheets.iter().filter(|_| !order.source.is_alone()) {
            rows += Limits::PROTOCOL.counted_rows.saturating_sub(sheet.rows_left(self.broker, Party::Holder));
            rows += self.swept(survey, sheet)?.map_or(0, |it| it.view.claims().len());
        }
        if rows <= CLAIMS_READ_MAX {
            return self.own_claims(survey, None);
        }
        let load = (survey.site.resource().clone(), order.load.fingerprints());
        let (first, ids) = or_need(self.facts.carriers.get(&load), || Need::Carriers(load.clone()))?;
        self.own_claims(survey, Some((*first, &ids.iter().map(|id| id.tag()).collect())))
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
    pub fn twin(
        &self,
        survey: &Survey,
        order: &Order,
        made_by: Option<Position>,
    ) -> Result<Option<Saved<Appointment>>, Stop> {
        let (parts, own) = order.parts();
        let (mut found, mut seen, now) = (Vec::new(), BTreeSet::new(), self.now);
        // A rival for one twin may have another elsewhere, so each rival's own time is searched too.
        let (mut rivals, mut unsearched, mut searched) = (BTreeSet::from([own]), vec![own], BTreeSet::new());
        while let Some(nth) = unsearched.pop() {
            if searched.insert((parts[nth].wanted.window().start, parts[nth].wanted.latest)) {
                let near = self.standing_near(survey, &parts[nth], &mut seen)?;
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
                return Err(held.is_no_use("is only held, and can be confirmed").into());
            }
            let other = owned_by(None).find(|it| order.must_be_first && it.may_be_of(order));
            return other.map_or(Ok(None), |other| Err(other.bars(Wish::Row(order), now).into()));
        };
        // New clocks do not strand an owner's own appointments.
        let Standing { first, newest } = twin;
        let is_shifted = newest.is_placed_for(order) && !newest.meets(order) && !first.meets(order);
        let shift = || is_shifted.then(|| "was booked for this time by the facility's earlier clocks".into());
        if let Some(flaw) = twin.flaw(now).or_else(shift) {
            return Err(twin.is_no_use(&flaw).into());
        }
        if !order.source.is_alone() && !first.has_private_of(order) && !newest.has_private_of(order) {
            let why =
                "which has other private fields. Edit that one, or keep the sheet in step (`sync`, `--sync`)";
            return Err(newest.placed.is_in_the_way(why).into());
        }
        let saved =
            |value, placed: &Placed| Saved::earlier(value, placed.height(self.lineage).unwrap_or_default());
        Ok(Some(match newest.carries(order) && newest.meets(order) {
            true => saved(twin.as_now(now), &newest.placed),
            false => Saved {
                current: Some(twin.as_now(now)),
                ..saved(first.placed.show(first.load.clone()), &first.placed)
            },
        }))
    }

    /// The transactions that booked an appointment which could be the twin of `order`.
    pub fn makers_of_twins(&self, survey: &Survey, order: &Order) -> Result<BTreeSet<Position>, Stop> {
        let near = self.standing_near(survey, order, &mut BTreeSet::new())?;
        let twins = near.iter().filter(|it| it.is_twin_of(order, self.now));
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
        spans.len() == 1 && order.gives_id(&self.keyring, placed.id)
    }

    /// All that this broker has claimed at about the time of `order`.
    pub fn traces_near(&self, survey: &Survey, order: &Order) -> Result<Vec<Trace>, Stop> {
        let window = order.wanted.sized(survey.site.published.as_ref()).window();
        let shifts = survey.site.published.iter().flat_map(|it| shifts(it, window.start));
        let shifts = BTreeSet::from_iter(shifts.chain([0]));
        let widen = |all: Span, by: &i64| {
            let Span { start, end } = shifted(window, *by);
            Span { start: all.start.min(start), end: all.end.max(end) }
        };
        let reach = shifts.iter().fold(window, widen);
        let claims = self.claims_to_read(self.widened(survey, reach)?, order)?.into_iter();
        let traces =
            claims.filter(|claim| Span::of_claim(claim.area.span).overlaps(reach)).flat_map(|claim| {
                let trace = |area: &Area| {
                    Some(Trace {
                        id: Id::in_tag(claim.tag)?,
                        claim: claim.target,
                        is_gift: claim.origin.is_some(),
                        span: Span::of_claim(area.span),
                    })
                };
                claim.live.iter().chain([&claim.area]).filter_map(trace)
            });
        let is_near = |span: Span| match order.source {
            Source::Alone | Source::DryRunAlone => (window.start..=order.wanted.latest).contains(&span.start),
            Source::Batch | Source::DryRun => span.overlaps(window),
        };
        Ok(traces.filter(|it| shifts.iter().any(|by| is_near(shifted(it.span, -by)))).collect())
    }

    /// What an earlier try of `order`, which has no twin, may have claimed. Another load's appointment is another truck's, and so
    /// is one with other details or another door that still has its time.
    pub fn traces_left_by(&self, survey: &Survey, order: &Order) -> Result<Vec<Trace>, Stop> {
        let mut near = self.traces_near(survey, order)?;
        let stories = self.stories_at(survey, &near.iter().map(|it| it.id).collect())?;
        near.retain(|it| !it.is_gift || stories.iter().any(|story| story.judged().counts(it.claim)));
        let firsts = self.opened(&Vec::from_iter(stories.iter().map(|story| (*story, 0))))?;
        for (story, first) in stories.iter().zip(firsts) {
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
    fn standing_near(
        &self,
        survey: &Survey,
        order: &Order,
        seen: &mut BTreeSet<Id>,
    ) -> Result<Vec<Standing>, Stop> {
        let near = self.traces_near(survey, order)?;
        let mut stories =
            self.stories_at(survey, &near.iter().map(|it| it.id).filter(|id| seen.insert(*id)).collect())?;
        stories.retain(|story| story.newest().state.holds_door());
        let ends = self.opened(&Vec::from_iter(
            stories.iter().flat_map(|story| [(*story, 0), (*story, story.last())]),
        ))?;
        let mut standing =
            Vec::from_iter(ends.as_chunks().0.iter().map(|ends| Standing::new(*ends, &order.withheld)));
        standing.retain(|it| it.first.has_same(&order.load) || it.newest.has_same(&order.load));
        Ok(standing)
    }
}
