//! Choosing a door and a start for a booking or a move.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use jiff::civil::Date;
use proofs::claims::{
    self, Against, Awards, Claim, Claims, Guard, Hold, Label, Lane, Party, Take, View, Wish,
};
use proofs::outcome::{Receipt, Verdict};
use proofs::{BrokerId, Protocol};
use serde::Serialize;

use crate::error::require;
use crate::model::ask::Parsing;
use crate::model::lineage::generation_in_version;
use crate::model::load::Load;
use crate::model::name::{Id, Name};
use crate::model::plan::Schedule;
use crate::model::site::{Published, Site};
use crate::model::time::{DAY_MINUTES, Minute, Span};
use crate::replay::appointment::in_zone;
use crate::replay::story;
use crate::replay::survey::Survey;
use crate::rules::attempt::{Attempt, Stop};
use crate::rules::room::list;
use crate::rules::taking::FreeSpace;
use crate::{Appointment, ChangeKind, Error, Saved, State};

const WINDOW_DAYS_MAX: u32 = 7;
/// A take offers this many free starts. If rivals get them all first, it conflicts and its client reads again.
const STARTS_OFFERED_MAX: usize = 16;

/// A time, and perhaps a door, that has not been held to a facility's plan yet.
#[derive(Clone)]
pub struct Wanted {
    start: Minute,
    /// Any start up to this one will do.
    pub latest: Minute,
    /// A move may leave this out, and so may a booking that has a load type.
    minutes: Option<u32>,
    door: Option<Name>,
    load_type: Option<Name>,
    /// The door that a move leaves.
    present: Option<Name>,
    waiver: Option<Waiver>,
}

/// Why a move may have a start that has passed.
#[derive(Clone, Copy, PartialEq)]
pub enum Waiver {
    /// The holder adds time from this minute on, and only that time needs notice.
    Extension(Minute),
    /// The owner makes it, and is bound by neither notice nor limit.
    Owner,
}

/// The starts and the doors that the plan allows, best first. There is at least one start.
#[derive(Clone)]
pub struct Candidates {
    site: Arc<Site>,
    schedule: Arc<Schedule>,
    starts: Vec<(claims::Span, Vec<Lane>)>,
    /// What keeps the broker's other bookings from taking it past the facility's limit meanwhile.
    guards: Vec<Guard>,
    needs_approval: bool,
    may_have_begun: bool,
}

/// A booking or a move that has been decided, but for the start and the door that the seats will give it.
#[derive(Clone)]
pub struct Placing {
    pub id: Id,
    candidates: Candidates,
    pub claims: Arc<Claims>,
    hold: Option<Hold>,
    sequence: u32,
    /// What a move keeps.
    pub remarks: story::Remarks,
    /// That of the log.
    pub generation: u32,
}

/// The door and the time that another booking of the same request hopes for.
#[derive(Clone)]
pub struct Spot {
    facility: Label,
    pub id: Id,
    pub span: claims::Span,
    pub lane: Lane,
}

impl Wanted {
    pub fn parse(
        parsing: &mut Parsing,
        start: &str,
        minutes: Option<u32>,
        door: Option<&str>,
    ) -> Result<Self, Error> {
        let start = parsing.or(Minute::parse(start), || Minute::stored(start))?;
        let door = door.map(|door| Name::new("door", door)).transpose()?;
        Ok(Self { start, latest: start, minutes, door, load_type: None, present: None, waiver: None })
    }

    /// For a search, which has no one start.
    pub fn at_any_time(minutes: Option<u32>, load_type: Option<Name>) -> Self {
        Self {
            start: Minute::NEVER,
            latest: Minute::NEVER,
            minutes,
            door: None,
            load_type,
            present: None,
            waiver: None,
        }
    }

    /// The same for `load`, at any start up to `latest`.
    pub fn for_load(self, load: &Load, latest: Option<&str>) -> Result<Self, Error> {
        let latest = latest.map_or(Ok(self.start), Minute::parse)?;
        require!(
            (self.start..=self.start.plus(WINDOW_DAYS_MAX * DAY_MINUTES)).contains(&latest),
            "latest_start is no earlier than start, and at most {WINDOW_DAYS_MAX} days later"
        );
        Ok(Self { latest, load_type: load.type_name(), ..self })
    }

    /// The same for the type of `load`.
    pub fn carrying(&self, load: &Load) -> Self {
        Self { load_type: load.type_name(), ..self.clone() }
    }

    /// The same, for a move of `load` from `door`, where it has `minutes`. A type that the plan has dropped binds no move.
    pub fn moving(
        &self,
        (door, minutes): (&Name, u32),
        load: Option<&Load>,
        plan: Option<&Published>,
    ) -> Self {
        let is_known = |name: &Name| plan.is_some_and(|plan| plan.schedule.load_type(name).is_ok());
        let load_type = load.and_then(Load::type_name).filter(is_known);
        let minutes = self.minutes.or(load_type.is_none().then_some(minutes));
        Self { minutes, load_type, present: Some(door.clone()), ..self.clone() }
    }

    /// For a move of a visit at `present` to just that time, at `door` or else at any that can replace the present one.
    pub fn waiving(waiver: Waiver, present: &Name, span: Span, door: Option<Name>) -> Self {
        let (start, minutes, present) = (span.start, Some(span.minutes()), Some(present.clone()));
        Self { start, latest: start, minutes, door, load_type: None, present, waiver: Some(waiver) }
    }

    /// The longer time that it asks for, if it keeps that `door` and the start of `span`.
    pub fn extension_of(&self, door: &Name, span: Span) -> Option<Span> {
        let longer = Span::new(span.start, self.minutes.filter(|minutes| *minutes > span.minutes())?);
        (!self.is_window() && self.is_met_by(door, longer)).then_some(longer)
    }

    /// The same for every spelling of the start, the length and the door.
    pub fn canonical(&self) -> impl Serialize {
        (self.start.since_epoch(), self.minutes, self.door.as_ref().map(Name::folded))
    }

    /// Each wish that may have got `door` at `span`: one for that very start, or one with this one's starts.
    pub fn that_may_have_got(&self, door: &Name, span: Span) -> Vec<Self> {
        let mut all = Vec::new();
        for (start, latest) in BTreeSet::from([(span.start, span.start), (self.start, self.latest)]) {
            for minutes in [Some(span.minutes()), None] {
                all.extend([None, Some(door.clone())].map(|door| Self {
                    start,
                    latest,
                    minutes,
                    door,
                    ..self.clone()
                }));
            }
        }
        all
    }

    /// The same, with the length that `plan` gives its type of load.
    pub fn sized(&self, plan: Option<&Published>) -> Self {
        let of_type = || Some(plan?.schedule.load_type(self.load_type.as_ref()?).ok()?.minutes);
        Self { minutes: self.minutes.or_else(of_type), ..self.clone() }
    }

    /// The same with the plan's name for its door, if a spreadsheet has taken that for a number, as in `1.0` or `1` for `01`.
    pub fn with_door_of(&self, plan: &Published) -> Option<Self> {
        let number =
            |door: &Name| door.folded().strip_suffix(".0").unwrap_or(door.folded()).parse::<u32>().ok();
        let wanted = number(self.door.as_ref().filter(|door| plan.schedule.door(door).is_err())?)?;
        match Vec::from_iter(plan.schedule.doors.iter().filter(|door| number(door) == Some(wanted)))[..] {
            [door] => Some(Self { door: Some(door.clone()), ..self.clone() }),
            _ => None,
        }
    }

    /// The same at just that `start` and `door`.
    pub fn exactly(&self, start: Minute, door: Option<Name>) -> Self {
        Self { start, latest: start, door, ..self.clone() }
    }

    /// The same at just that `start`.
    pub fn starting_at(&self, start: Minute) -> Self {
        self.exactly(start, self.door.clone())
    }

    pub fn is_window(&self) -> bool {
        self.latest > self.start
    }

    /// Of several requests, those with less freedom choose first.
    pub fn freedom(&self) -> (bool, bool, bool) {
        (self.is_window(), self.door.is_none(), self.door.is_none() && self.load_type.is_none())
    }

    /// The time to read first. A length that no plan allows is refused once the plan is known.
    pub fn span(&self) -> Span {
        Span::new(self.start, self.minutes.unwrap_or_default().clamp(1, DAY_MINUTES))
    }

    /// All the time in which an appointment that meets it may start.
    pub fn window(&self) -> Span {
        Span { start: self.start, end: self.latest.plus(self.span().minutes()) }
    }

    pub fn is_met_by(&self, door: &Name, span: Span) -> bool {
        (self.start..=self.latest).contains(&span.start)
            && self.minutes.is_none_or(|minutes| minutes == span.minutes())
            && self.door.as_ref().is_none_or(|wanted| wanted == door)
    }

    /// Whether it asks for a start, or else a door or a length, that a move `from` one place `to` another has given up.
    pub fn undoes(&self, [(door, from), (new_door, to)]: &[(Name, Span); 2]) -> bool {
        (self.start..=self.latest).contains(&from.start)
            && (from.start != to.start
                || door != new_door && self.door.as_ref() == Some(door)
                || from.minutes() != to.minutes() && self.minutes == Some(from.minutes()))
    }

    /// Its length under `schedule`, and the places in that of the doors that would do, best first.
    pub fn fitted(&self, schedule: &Schedule) -> Result<(Option<u32>, Vec<usize>), Error> {
        let mut doors = match &self.door {
            Some(door) => vec![schedule.door_number(door)?],
            None => Vec::from_iter(0..schedule.doors.len()),
        };
        if let Some(present) = &self.present {
            doors.sort_by_key(|door| schedule.doors[*door] != *present);
            if self.door.is_none() && self.load_type.is_none() {
                doors.retain(|door| schedule.can_replace(&schedule.doors[*door], present));
            }
        }
        let Some(name) = &self.load_type else { return Ok((self.minutes, doors)) };
        let (load, id) = (schedule.load_type(name)?, &schedule.id);
        let minutes = self.minutes.unwrap_or(load.minutes);
        require!(minutes == load.minutes, "a load of type {name} takes {} minutes at {id}", load.minutes);
        doors.retain(|door| schedule.suits(&schedule.doors[*door], load));
        require!(
            !doors.is_empty(),
            "a load of type {name} needs a door of type {} at {id}",
            load.door_types.join(" or ")
        );
        Ok((Some(minutes), doors))
    }
}

impl Candidates {
    fn new(survey: &Survey, published: &Published, wanted: &Wanted, now: Minute) -> Result<Self, Error> {
        let schedule = &published.schedule;
        let (site, (minutes, doors)) = (survey.site.clone(), wanted.fitted(schedule)?);
        let at = |span: Span| {
            match wanted.waiver {
                None => schedule.check_notice(span.start, now)?,
                Some(Waiver::Extension(added)) => schedule.check_notice(added, now)?,
                Some(Waiver::Owner) => {}
            }
            let open =
                doors.iter().filter(|door| schedule.check_no_closure(&schedule.doors[**door], span).is_ok());
            let mut lanes = Vec::with_capacity(doors.len());
            lanes.extend(open.filter_map(|door| site.door_lanes[*door]));
            let (id, first) = (&schedule.id, &schedule.doors[doors[0]]);
            if lanes.is_empty() {
                schedule.check_no_closure(first, span)?;
                return Err(Error::Conflict(format!(
                    "the plan of {id} gives door {first} no lane. Ask its owner to save it again"
                )));
            }
            Ok((span.in_claim().expect("a plan allows a day at most"), lanes))
        };
        let cell = schedule.cell_minutes();
        let later = Span { start: wanted.start.floor(cell).plus(cell), end: wanted.latest.plus(1) };
        let later = schedule.spans(later, minutes.unwrap_or_default(), now);
        let may_have_begun = wanted.waiver.is_some();
        let after = if may_have_begun { wanted.start.minus(1) } else { now };
        let first = schedule.span(wanted.start, minutes.unwrap_or_default(), after);
        let mut starts = Vec::from_iter(later.iter().filter_map(|span| at(*span).ok()));
        match first.clone().and_then(at) {
            Ok(first) => starts.insert(0, first),
            Err(why) if starts.is_empty() => {
                // That a window begins before the doors open is not why none of it will do.
                let first_in_hours = first.ok().or(later.first().copied());
                return Err(first_in_hours.and_then(|span| at(span).err()).unwrap_or(why));
            }
            Err(_) => {}
        }
        Ok(Self {
            site,
            schedule: schedule.clone(),
            starts,
            guards: Vec::new(),
            needs_approval: false,
            may_have_begun,
        })
    }

    /// The earliest start, and the best door then.
    pub fn best(&self) -> (claims::Span, Lane) {
        (self.starts[0].0, self.starts[0].1[0])
    }

    pub fn needs_approval(&self) -> bool {
        self.needs_approval
    }

    /// Each start that has a free door, with its day and all of those doors.
    pub fn free_in(&self, space: &FreeSpace) -> Vec<(claims::Span, Date, Vec<Lane>)> {
        let free = |(span, lanes): &(_, Vec<Lane>)| {
            let lanes = Vec::from_iter(lanes.iter().copied().filter(|lane| space.is_free(*span, *lane)));
            (!lanes.is_empty()).then(|| (*span, self.day_of(*span), lanes))
        };
        self.starts.iter().filter_map(free).collect()
    }

    /// From the first start to the end of the last.
    pub fn reach(&self) -> Span {
        let [first, last] = [0, self.starts.len() - 1].map(|index| Span::of_claim(self.starts[index].0));
        Span { start: first.start, end: last.end }
    }

    fn day_of(&self, span: claims::Span) -> Date {
        Minute::of_claim(span.start()).wall_clock(&self.schedule.zone).date()
    }

    /// All that bears on the limit of each day with a start. One minute more shows what began the day before.
    fn whole_days(&self) -> Span {
        let day = |index: usize| Span::of_day(self.day_of(self.starts[index].0), &self.schedule.zone);
        Span { start: day(0).start.minus(1), end: day(self.starts.len() - 1).end.max(self.reach().end) }
    }

    /// Each start up to the first that is free, and some fallbacks. That start has three wishes: the doors before the first
    /// that is free, that door, and the rest. However many doors there are, those are enough for the seats to tell when a
    /// better one is passed over.
    fn wishes(&self, space: &FreeSpace) -> Vec<Wish> {
        let wish = |span, lanes: &[Lane]| Wish::new(span, lanes.iter().copied().collect(), 1);
        let free = |(span, lanes): &(_, Vec<_>)| lanes.iter().position(|lane| space.is_free(*span, *lane));
        let (mut wishes, mut starts) = (Vec::new(), self.starts.iter());
        while let Some(start @ (span, lanes)) = starts.next() {
            let Some(best) = free(start) else {
                wishes.extend(wish(*span, lanes));
                continue;
            };
            let split = [&lanes[..best], &lanes[best..=best], &lanes[best + 1..]];
            wishes.extend(split.into_iter().filter_map(|lanes| wish(*span, lanes)));
            // A record names two pages, and a trip counts each of its appointments against one day's limit.
            let page = |span, end: usize| Span::of_claim(span).pages()[end].day();
            let is_near = |(later, _): &&_| {
                page(*later, 1) <= page(*span, 0) + 1 && self.day_of(*later) == self.day_of(*span)
            };
            let later = starts.take_while(is_near).filter(|start| free(start).is_some());
            wishes.extend(later.take(STARTS_OFFERED_MAX - 1).filter_map(|(span, lanes)| wish(*span, lanes)));
            break;
        }
        wishes
    }
}

impl Placing {
    /// `taking` has the takes of appointment `id`, which become holds if `hold` or the facility's plan says so.
    pub fn new(
        id: Id,
        mut candidates: Candidates,
        mut taking: Claims,
        hold: Option<Hold>,
        sequence: u32,
    ) -> Result<Self, Error> {
        let request = |take: &Take| Hold {
            lapse: Minute::of_claim(take.wishes[0].span().start()).time(),
            confirmer: Party::Owner,
        };
        let hold = taking.takes.first().filter(|_| candidates.needs_approval).map(request).or(hold);
        if hold.is_some() {
            taking.takes = list(taking.takes.into_iter().map(|take| Take { hold, ..take }))?;
        }
        if !candidates.guards.is_empty() {
            taking.guards = list(taking.guards.into_iter().chain(candidates.guards.drain(..)))?;
        }
        // It may be held up on its way, and nothing is booked in the past.
        let starts = taking.takes.iter().flat_map(|take| take.wishes.iter().map(|wish| wish.span().start()));
        let starts = starts.filter(|_| !candidates.may_have_begun);
        taking.deadline = starts.map(|start| Minute::of_claim(start).time()).chain(taking.deadline).min();
        candidates.starts.truncate(1);
        Ok(Self {
            id,
            candidates,
            claims: taking.into(),
            hold,
            sequence,
            remarks: Default::default(),
            generation: 0,
        })
    }

    /// What it gets if no rival is quicker. A move that keeps its door takes only the time that it lacks.
    fn hoped_for(&self) -> (claims::Span, Lane) {
        match self.claims.takes.first().map(|take| &take.wishes[0]).filter(|_| self.sequence == 0) {
            Some(wish) => (wish.span(), wish.lanes().iter().next().expect("a wish has a lane")),
            None => self.candidates.best(),
        }
    }

    pub fn site(&self) -> &Site {
        &self.candidates.site
    }

    pub fn spot(&self) -> Spot {
        let (span, lane) = self.hoped_for();
        Spot { facility: self.site().id().label(), id: self.id, span, lane }
    }

    /// What it gets if no rival is quicker.
    pub fn start_and_door(&self) -> (Minute, Name) {
        let (span, lane) = self.hoped_for();
        (Minute::of_claim(span.start()), self.door_of(lane).clone())
    }

    fn door_of(&self, lane: Lane) -> &Name {
        let door = self.site().door_lanes.iter().position(|each| *each == Some(lane));
        &self.candidates.schedule.doors[door.expect("a grant is among its take's lanes")]
    }

    /// The appointment as it would be if no rival were quicker.
    pub fn foreseen(&self, load: Load) -> Appointment {
        self.show(self.hoped_for(), Some(load))
    }

    /// The appointment as the transaction of `receipt` left it, where its first take was number `nth`.
    pub fn saved(
        &self,
        receipt: Option<&Receipt>,
        nth: usize,
        load: Option<Load>,
    ) -> Result<Saved<Appointment>, Error> {
        match receipt.map(|it| (it.verdict(), it.header().protocol)) {
            Some((Verdict::Claimed(grants), protocol)) => {
                Ok(Saved::now(self.granted(grants, protocol, nth, load), receipt))
            }
            _ => Err(client::Error::unsettled("its verdict names no door").into()),
        }
    }

    /// The same by the `grants` of a block of `protocol`.
    pub fn granted(&self, grants: Awards, protocol: Protocol, nth: usize, load: Option<Load>) -> Appointment {
        let (mut span, mut lane) = self.hoped_for();
        if let Some(won) = self.claims.takes.first().and_then(|take| grants.iter().nth(nth)?.of(take)) {
            lane = won.area.lanes.iter().next().expect("a grant has a lane");
            span = if self.sequence == 0 { won.area.span } else { span };
        }
        let shown = self.show((span, lane), load);
        let generation = generation_in_version(self.generation, protocol).filter(|_| self.sequence == 0);
        Appointment {
            version: story::Remarks { generation, ..Default::default() }.in_version(shown.version),
            ..shown
        }
    }

    fn show(&self, (span, lane): (claims::Span, Lane), load: Option<Load>) -> Appointment {
        let Self { id, candidates: Candidates { schedule, .. }, hold, sequence, .. } = self;
        let door = self.door_of(lane);
        let mark = self.remarks.mark.filter(|_| hold.is_none());
        let (span, state) =
            (Span::of_claim(span), mark.unwrap_or(State::awaiting(hold.map(|hold| hold.confirmer))));
        Appointment {
            id: id.digits(),
            facility: schedule.id.to_string(),
            door: door.to_string(),
            start: span.start.in_zone(&schedule.zone),
            minutes: span.minutes(),
            state,
            change: if *sequence == 0 { ChangeKind::Booked } else { ChangeKind::Moved },
            sequence: *sequence,
            version: self.remarks.in_version(story::version(*id, door, span, state, *sequence)),
            lapses_at: hold.and_then(|hold| in_zone(hold.lapse, &schedule.zone)),
            ..Appointment::carrying(load).remarked(&self.remarks, &schedule.zone)
        }
    }
}

impl Attempt<'_> {
    pub fn needs_approval_at(&self, site: &Site) -> bool {
        site.published.as_ref().is_some_and(|it| it.schedule.plan.requires_approval)
            && site.resource().owner != self.broker
    }

    /// What the plan allows of `wanted` for appointment `id`, and a survey of all of that. The bookings that are `planned`
    /// count as made. The transaction depends on the plan, so it conflicts with any edit.
    pub fn candidates_for<'s>(
        &'s self,
        survey: &'s Survey,
        (id, wanted): (Id, &Wanted),
        planned: &[Spot],
    ) -> Result<(&'s Survey, Candidates), Stop> {
        self.depend_on_key(survey.site.resource().plan_key(None));
        let published = self.published(&survey.site)?;
        let (mut candidates, schedule) =
            (Candidates::new(survey, published, wanted, self.now)?, &published.schedule);
        candidates.needs_approval = self.needs_approval_at(&survey.site);
        let is_here = |it: &&Spot| it.facility.as_str() == schedule.id.folded();
        let reach = candidates.reach();
        for spot in planned.iter().filter(|it| Span::of_claim(it.span).overlaps(reach)).filter(is_here) {
            let overlapping =
                candidates.starts.iter_mut().filter(|(span, _)| span.intersection(spot.span).is_some());
            overlapping.for_each(|(_, lanes)| lanes.retain(|each| *each != spot.lane));
        }
        let Some(limit) = schedule.plan.limit_per_day.filter(|_| wanted.waiver != Some(Waiver::Owner)) else {
            return Ok((self.widened(survey, candidates.reach())?, candidates));
        };

        let survey = self.widened(survey, candidates.whole_days())?;
        let planned = planned.iter().filter(is_here).map(|it| (it.id, Span::of_claim(it.span)));
        let days = survey.full_days(self.broker, Some(id), planned);
        let ([first, last], against) = (candidates.whole_days().pages(), Against::RowsOf(self.broker));
        let guard = |page| Guard { resource: survey.site.resource().clone(), page, against };
        candidates.guards = first.through(last).map(guard).collect();
        let offered = candidates.starts.len();
        let (first, mut starts) =
            (candidates.day_of(candidates.starts[0].0), std::mem::take(&mut candidates.starts));
        starts.retain(|(span, _)| !days.contains(&candidates.day_of(*span)));
        if starts.is_empty() {
            return Err(Error::Conflict(format!(
                "{} has reached the limit of {} on {first}, which is {limit} a day for each broker",
                self.name, schedule.id
            ))
            .into());
        }
        // No guard sees a lapse, which may have made room on a day that is passed over.
        let has_holds = || {
            survey
                .views
                .iter()
                .flat_map(|view| view.live())
                .any(|it| it.holder == self.broker && it.hold.is_some())
        };
        if starts.len() < offered && has_holds() {
            self.require_fresh()?;
        }
        candidates.starts = starts;
        Ok((survey, candidates))
    }

    /// One take of the earliest start and the best door that are free, or else [`Error::Taken`].
    pub fn take_door(
        &self,
        survey: &Survey,
        space: FreeSpace,
        candidates: &Candidates,
        id: Id,
    ) -> Result<Claims, Stop> {
        if let Some(claims) = space.take_best(id, &candidates.wishes(&space))? {
            return Ok(claims);
        }
        let Candidates { schedule, starts, .. } = candidates;
        let is_near = |claim: &&Claim| Span::of_claim(claim.area.span).overlaps(candidates.reach());
        let near = BTreeSet::from_iter(
            space.views().iter().flat_map(View::live).filter(is_near).map(|it| (it.holder, it.tag)),
        );
        let mut in_the_way =
            survey.stretches_in(space.views(), |claim| near.contains(&(claim.holder, claim.tag)), []);
        in_the_way.retain(|each| {
            starts
                .iter()
                .any(|(span, lanes)| each.span.overlaps(Span::of_claim(*span)) && lanes.contains(&each.lane))
        });
        let holders = BTreeSet::from_iter(in_the_way.iter().map(|each| each.holder));
        self.meet(holders.iter().copied())?;
        // This may be the caller's own earlier try, which it must not book a second time elsewhere.
        let first = match in_the_way.iter().min_by_key(|each| (each.holder != self.broker, each.state)) {
            Some(first) => {
                let whose = match first.id.filter(|_| first.holder == self.broker) {
                    Some(id) => format!("your own appointment {id}"),
                    None => self.name_of(first.holder)?,
                };
                format!("{whose} has door {} at {}", first.door, first.span.start.in_zone(&schedule.zone))
            }
            None if starts[0].1.is_empty() => "another appointment of this request needs the door".into(),
            None => "the door is held".into(),
        };
        let why = match &starts[..] {
            [_, _, ..] => format!("every start in that window is taken, and {first}"),
            [(_, lanes)] if lanes.len() > 1 => format!("every door is taken, and {first}"),
            _ => first,
        };
        Err(self.taken(why, holders))
    }
}

impl Survey {
    /// The days on which `broker` has reached the limit, with those that are `planned`. A move within a day adds nothing to that
    /// day, so the day of appointment `id` is never full.
    pub fn full_days(
        &self,
        broker: BrokerId,
        id: Option<Id>,
        planned: impl IntoIterator<Item = (Id, Span)>,
    ) -> BTreeSet<Date> {
        let limited = self
            .site
            .published
            .as_ref()
            .and_then(|it| Some((it.schedule.plan.limit_per_day?, &it.schedule.zone)));
        let Some((limit, zone)) = limited else { return BTreeSet::new() };
        let own = self.judge_each(self.views.iter().flat_map(View::claims).filter(|it| it.holder == broker));
        // What an owner has moved counts against no one, or it could use up a visitor's limit.
        let counted = own.iter().filter_map(|((_, tag), it)| {
            let its = Id::of_claim(*tag, it.claims().first()?.target)?;
            Some((its, it.span()?)).filter(|_| !it.is_moved_by_owner() || Some(its) == id)
        });
        let mut days = BTreeMap::<_, BTreeSet<_>>::new();
        for (id, span) in counted.chain(planned) {
            days.entry(span.start.wall_clock(zone).date()).or_default().insert(id);
        }
        days.retain(|_, ids| ids.len() >= limit as usize && id.is_none_or(|id| !ids.contains(&id)));
        days.into_keys().collect()
    }
}
