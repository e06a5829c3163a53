//! Choosing a door for a booking or a move.

use std::sync::Arc;

use client::Tx;
use proofs::claims::{self, Claim, Claims, Lane, Wish};
use proofs::outcome::{Receipt, Verdict};
use serde::Serialize;

use crate::model::name::{Id, Name};
use crate::model::plan::Schedule;
use crate::model::time::{DAY_MINUTES, Minute, Span};
use crate::ops::appointment;
use crate::ops::load::Load;
use crate::ops::outdated::Parsing;
use crate::ops::site::Published;
use crate::ops::survey::Survey;
use crate::ops::taking::FreeSpace;
use crate::{Appointment, ChangeKind, Error, Freight, Saved, State};

/// A time, and perhaps a door, that has not been held to a facility's plan yet.
pub struct Wanted {
    start: Minute,
    /// A move may leave this out.
    minutes: Option<u32>,
    door: Option<Name>,
}

/// A time that the plan allows, and the doors that would do, best first. There is at least one.
#[derive(Clone)]
pub struct Candidates {
    schedule: Arc<Schedule>,
    pub span: claims::Span,
    pub doors: Vec<(Name, Lane)>,
}

/// A booking or a move that has been decided, but for the door that the seats will give it.
pub struct Placing {
    id: Id,
    candidates: Candidates,
    claims: Arc<Claims>,
    sequence: u32,
}

impl Wanted {
    pub fn parse(
        parsing: &mut Parsing,
        start: &str,
        minutes: Option<u32>,
        door: Option<&str>,
    ) -> Result<Self, Error> {
        Ok(Self {
            start: parsing.or(Minute::parse(start), || Minute::stored(start))?,
            minutes,
            door: door.map(|door| Name::new("door", door)).transpose()?,
        })
    }

    /// The same for every spelling.
    pub fn canonical(&self) -> impl Serialize {
        (self.start.since_epoch(), self.minutes, self.door.as_ref().map(Name::folded))
    }

    /// With a length of `minutes`, unless it has its own.
    pub fn lasting(&self, minutes: u32) -> Self {
        Self { start: self.start, minutes: self.minutes.or(Some(minutes)), door: self.door.clone() }
    }

    /// The time to read. A length that no plan allows is refused once the plan is known.
    pub fn span(&self) -> Span {
        Span::new(self.start, self.minutes.unwrap_or_default().clamp(1, DAY_MINUTES))
    }

    pub fn is_met_by(&self, door: &Name, span: Span) -> bool {
        span.start == self.start
            && self.minutes.is_none_or(|minutes| minutes == span.minutes())
            && self.door.as_ref().is_none_or(|wanted| wanted == door)
    }
}

impl Candidates {
    pub fn new(survey: &Survey, published: &Published, wanted: &Wanted, now: Minute) -> Result<Self, Error> {
        let schedule = &published.schedule;
        let mut doors = match &wanted.door {
            Some(door) => vec![schedule.door(door)?],
            None => schedule.doors.iter().collect(),
        };
        let (span, first) = (schedule.span(wanted.start, wanted.minutes.unwrap_or_default(), now)?, doors[0]);
        doors.retain(|door| schedule.check_no_closure(door, span).is_ok());
        if doors.is_empty() {
            schedule.check_no_closure(first, span)?;
        }
        let with_lane = |door: &Name| Some((door.clone(), survey.site.lanes.lane(&door.label())?));
        let doors = Vec::from_iter(doors.into_iter().filter_map(with_lane));
        if doors.is_empty() {
            let id = &schedule.id;
            return Err(Error::Conflict(format!(
                "the plan of {id} gives door {first} no lane. Ask its owner to save it again"
            )));
        }
        Ok(Self {
            schedule: schedule.clone(),
            span: span.in_claim().expect("a plan allows a day at most"),
            doors,
        })
    }

    pub fn preferring(mut self, door: &Name) -> Self {
        self.doors.sort_by_key(|(each, _)| each != door);
        self
    }

    /// The doors before the first that is free, that door, and the rest. However many doors there are, those three are
    /// enough for the seats to tell when a better one is passed over.
    fn wishes(&self, space: &FreeSpace) -> Vec<Wish> {
        let busy = self.doors.iter().take_while(|(_, lane)| !space.is_free(self.span, *lane)).count();
        let (busy, others) = self.doors.split_at(busy);
        let (best, rest) = others.split_at(others.len().min(1));
        let wish =
            |doors: &[(Name, Lane)]| Wish::new(self.span, doors.iter().map(|(_, lane)| *lane).collect(), 1);
        [busy, best, rest].into_iter().filter_map(wish).collect()
    }
}

impl Placing {
    pub fn new(id: Id, candidates: &Candidates, claims: Arc<Claims>, sequence: u32) -> Self {
        Self { id, candidates: candidates.clone(), claims, sequence }
    }

    /// The appointment as the transaction of `receipt` left it. A move that took nothing has kept its door.
    pub fn saved(
        &self,
        receipt: Option<Box<Receipt>>,
        load: Option<Load>,
    ) -> Result<Saved<Appointment>, Error> {
        let Self { id, candidates: Candidates { schedule, span, doors }, claims, sequence } = self;
        let Some(Verdict::Claimed(grants)) = receipt.as_deref().map(Receipt::verdict) else {
            return Err(client::Error::unsettled("its verdict names no door").into());
        };
        let won = claims.granted(grants).next().map(|granted| granted.area.lanes);
        let is_won = |(_, lane): &&(Name, Lane)| won.as_ref().is_none_or(|won| won.contains(*lane));
        let (door, _) = doors.iter().find(is_won).expect("a grant is among its take's lanes");
        let (span, state, (load, details)) = (Span::of_claim(*span), State::Booked, Load::split(load));
        let appointment = Appointment {
            id: id.to_string(),
            facility: schedule.id.to_string(),
            door: door.to_string(),
            start: span.start.in_zone(&schedule.zone),
            minutes: span.minutes(),
            load,
            details,
            state,
            change: if *sequence == 0 { ChangeKind::Booked } else { ChangeKind::Moved },
            sequence: *sequence,
            version: appointment::version(*id, door, span, state, *sequence),
            stranded: None,
        };
        Ok(Saved::now(appointment, receipt.as_deref()))
    }
}

impl Freight {
    /// The surveyed facility's plan. The transaction depends on it, so it conflicts with any edit.
    pub(crate) async fn bookable(&self, tx: &Tx, survey: &Survey) -> Result<Published, Error> {
        tx.depend_on_key(&survey.site.resource().plan_key(None));
        self.published(&survey.site).await
    }

    pub(crate) async fn space_at(
        &self,
        survey: &Survey,
        candidates: &Candidates,
        own: &[Claim],
    ) -> Result<FreeSpace, Error> {
        let pages = (&survey.sheets[..], &survey.views[..]);
        self.free_space(&survey.header, survey.site.resource(), pages, candidates.span, own).await
    }

    /// One take of the best door that is free, or else [`Error::Taken`].
    pub(crate) async fn take_door(
        &self,
        tx: &Tx,
        survey: &Survey,
        space: FreeSpace,
        candidates: &Candidates,
        id: Id,
    ) -> Result<Claims, Error> {
        if let Some(claims) = space.take_best(tx, id, &candidates.wishes(&space))? {
            return Ok(claims);
        }
        let Candidates { schedule, span, doors } = candidates;
        let mut in_the_way = survey.stretches_in(space.views());
        in_the_way.retain(|each| {
            each.span.overlaps(Span::of_claim(*span)) && doors.iter().any(|(_, lane)| *lane == each.lane)
        });
        // This may be the caller's own earlier try, which it must not book a second time elsewhere.
        let first = match in_the_way.iter().min_by_key(|each| (each.holder != self.broker_id(), each.state)) {
            Some(first) => {
                let whose = match first.id.filter(|_| first.holder == self.broker_id()) {
                    Some(id) => format!("your own appointment {id}"),
                    None => self.name_of(first.holder).await?,
                };
                format!("{whose} has door {} at {}", first.door, first.span.start.in_zone(&schedule.zone))
            }
            None => "the door is held".into(),
        };
        let why = if doors.len() > 1 { format!("every door is taken, and {first}") } else { first };
        Err(Error::Taken(self.taken(why, in_the_way.iter().map(|each| each.holder).collect()).await?))
    }
}
