//! Deciding a trip: several appointments and trailer space, all or nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use proofs::Height;
use proofs::claims::{Claims, Position, Target};
use serde::{Deserialize, Serialize};

use crate::model::load::Load;
use crate::model::name::Id;
use crate::replay::run::Which;
use crate::replay::survey::Survey;
use crate::rules::attempt::{Attempt, Stop};
use crate::rules::doors::Placing;
use crate::rules::lock::Lock;
use crate::rules::order::Order;
use crate::rules::taking::joined;
use crate::rules::twin::Wish;
use crate::{Appointment, Error, Saved, Space, Taken};

/// Appointments that one transaction booked, and any pallets that came with them.
type Together = (Vec<Saved<Appointment>>, Option<Space>);

/// What was booked together. From then on each is moved or cancelled by itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Trip {
    /// In the order that they were asked for.
    pub appointments: Vec<Appointment>,
    pub space: Option<Space>,
}

pub struct Legs {
    pub orders: Vec<Order>,
    pub pallets: Option<(Which, u16, Load)>,
}

pub enum Decided {
    /// Each appointment in the order that was asked for, with the number of its take. Then the take of any pallets.
    New(Vec<(usize, Placing)>, Option<(Id, Arc<Claims>)>),
    /// All of the trip stands already.
    Found(Box<Saved<Trip>>),
}

/// Says which of a trip's appointments a refusal is about.
pub fn about(index: usize) -> impl Fn(Error) -> Error {
    move |error| {
        let named = |why| format!("for appointment {} of the trip, {why}", index + 1);
        match error {
            Error::Taken(Taken { why, holders }) => Error::Taken(Taken { why: named(why), holders }),
            Error::Invalid(why) => Error::Invalid(named(why)),
            Error::Conflict(why) => Error::Conflict(named(why)),
            other => other,
        }
    }
}

fn transaction_of(claim: Target) -> Option<Position> {
    let Target::Claim(position) = claim else { return None };
    Some(Position { row: 0, ..position })
}

/// The answer to a repeated trip, from the answers about its parts.
pub fn together(placed: Vec<Saved<Appointment>>, space: Option<Saved<Space>>, height: Height) -> Saved<Trip> {
    let has_changed =
        placed.iter().any(|it| it.current.is_some()) || space.iter().any(|it| it.current.is_some());
    let current = has_changed.then(|| Trip {
        appointments: placed.iter().map(as_now).collect(),
        space: space.as_ref().map(as_now),
    });
    let first = Trip {
        appointments: placed.into_iter().map(|it| it.value).collect(),
        space: space.map(|it| it.value),
    };
    Saved { current, ..Saved::earlier(first, height) }
}

fn as_now<T: Clone>(saved: &Saved<T>) -> T {
    saved.current.as_ref().unwrap_or(&saved.value).clone()
}

impl Attempt<'_> {
    /// `drawn` has a random id for each stop, and then one for the pallets. The caller must store the record of each new booking.
    pub fn book_trip(&self, legs: &Legs, drawn: &[Id]) -> Result<Decided, Stop> {
        let (looks_for_twins, must_be_first) = (self.ask.looks_for_twins(), self.ask.must_be_first());
        // Where one stop goes decides where another at that facility can, and a refusal guards only the pages of the last.
        let facilities = BTreeSet::from_iter(legs.orders.iter().map(|order| order.facility.label()));
        if looks_for_twins
            || must_be_first
            || facilities.len() < legs.orders.len()
            || legs.orders.iter().any(|order| order.needs_fresh_reads(self.now))
        {
            self.require_fresh()?;
        }
        let read = legs.orders.iter().map(|order| self.survey(&order.facility, order.wanted.span()));
        let read = &read.collect::<Result<Vec<_>, _>>()?;
        if looks_for_twins && let Some(trip) = self.twin_trip(legs, read)? {
            return Ok(Decided::Found(trip.into()));
        }
        let stops = Vec::from_iter(legs.orders.iter().zip(read.iter().copied()));
        for (index, (order, survey)) in stops.iter().enumerate() {
            let lock = &Lock { attempt: self, resource: survey.site.resource(), load: &order.load };
            let search = must_be_first.then(|| self.check_no_second_door(lock, Wish::Door));
            let search = search.transpose().map_err(at_stop(index))?;
            if looks_for_twins || must_be_first {
                lock.take(order.reach(&survey.site), search)?;
            }
        }
        // To arrange the stops can take a second, and each need has the rule run again. So the ids' needs come first.
        let mut ids = Vec::new();
        for (index, (order, survey)) in stops.iter().enumerate() {
            let id = match looks_for_twins {
                true => self.unused_id(survey, &order.ask(None)?, &ids)?,
                false => drawn[index],
            };
            ids.push(id);
        }
        let (mut placings, mut planned, mut parts) = (BTreeMap::new(), Vec::new(), Vec::new());
        for (index, narrowed) in self.turns(&stops)? {
            let placing = self
                .place(read[index], (ids[index], &narrowed), &planned, Vec::new())
                .map_err(at_stop(index))?;
            planned.push(placing.spot());
            parts.push(placing.claims.clone());
            placings.insert(index, (placings.len(), placing));
        }
        let book_space = |(which, pallets, load): &(Which, u16, Load)| {
            self.book_space(which, *pallets, load, drawn[legs.orders.len()])
        };
        let space = legs.pallets.as_ref().map(book_space).transpose()?;
        parts.extend(space.iter().map(|(_, claims)| claims.clone()));
        self.claim(joined(&parts)?);
        Ok(Decided::New(placings.into_values().collect(), space))
    }

    /// The standing trip that `legs` describe. If only a part stands, to book them would give that part a second door.
    fn twin_trip(&self, legs: &Legs, read: &[&Survey]) -> Result<Option<Saved<Trip>>, Stop> {
        let twins = self.twins_of_stops(legs, read, None)?;
        let Some((index, first)) =
            twins.iter().enumerate().find_map(|(index, twin)| Some((index, twin.clone()?)))
        else {
            return self.check_no_pallets_left(legs, read).map(|()| None);
        };
        let space = self.twin_space(legs, |_| true)?;
        let placed = twins.into_iter().collect::<Option<Vec<_>>>();
        let Some(placed) = placed.filter(|_| space.is_some() == legs.pallets.is_some()) else {
            return Err(about(index)(Error::Conflict(format!(
                "this load already has appointment {}, though not all of the trip stands. Book the rest without that one, or \
                 send the trip under a request key",
                first.value.id
            ))).into());
        };
        let (placed, own_space) = self.booked_together(legs, read)?.unwrap_or((placed, None));
        let height = placed[0].height.unwrap_or_default();
        Ok(Some(together(placed, own_space.or(space).map(|space| Saved::earlier(space, height)), height)))
    }

    fn twins_of_stops(
        &self,
        legs: &Legs,
        read: &[&Survey],
        made_by: Option<Position>,
    ) -> Result<Vec<Option<Saved<Appointment>>>, Stop> {
        let mut twins = Vec::new();
        for (index, (order, survey)) in legs.orders.iter().zip(read).enumerate() {
            twins.push(self.twin(survey, order, made_by).map_err(at_stop(index))?);
        }
        Ok(twins)
    }

    /// Twins of all the stops that one transaction booked, with any pallets that came with them. The load's other appointments may
    /// fit some stops too.
    fn booked_together(&self, legs: &Legs, read: &[&Survey]) -> Result<Option<Together>, Stop> {
        for at in self.makers_of_twins(read[0], &legs.orders[0])? {
            let twins = match self.twins_of_stops(legs, read, Some(at)) {
                Err(stop) if !stop.is_refusal() => return Err(stop),
                twins => twins.ok().and_then(|twins| twins.into_iter().collect()),
            };
            if let Some(twins) = twins {
                return Ok(Some((twins, self.twin_space(legs, |claim| transaction_of(claim) == Some(at))?)));
            }
        }
        Ok(None)
    }

    /// Refuses a trip whose stops have all lapsed, moved or been cancelled, while the pallets that were booked with them stand.
    fn check_no_pallets_left(&self, legs: &Legs, read: &[&Survey]) -> Result<(), Stop> {
        if legs.pallets.is_none() {
            return Ok(());
        }
        let mut earlier = BTreeSet::new();
        for (order, survey) in legs.orders.iter().zip(read) {
            earlier
                .extend(self.traces_left_by(survey, order)?.iter().filter_map(|it| transaction_of(it.claim)));
        }
        let came_with_a_stop = |claim| transaction_of(claim).is_some_and(|it| earlier.contains(&it));
        let Some(left) = self.twin_space(legs, came_with_a_stop)? else { return Ok(()) };
        Err(Error::Conflict(format!(
            "this trip's pallets are booked already, as {}, though its stops no longer stand. Book the stops without the \
             pallets, or send the trip under a request key",
            left.id.unwrap_or_default()
        )).into())
    }

    /// This broker's booking of just so many pallets for that load, by a claim that `counts`.
    fn twin_space(&self, legs: &Legs, counts: impl Fn(Target) -> bool) -> Result<Option<Space>, Stop> {
        let Some((which, pallets, load)) = &legs.pallets else { return Ok(None) };
        let wanted = (usize::from(*pallets), load.likeness());
        let mut own = self.own_pallets(which)?.iter();
        let found = own.find(|it| counts(it.claim) && (it.pallets, it.load.likeness()) == wanted);
        Ok(found.map(|it| Space::new(it.id, self.name, *pallets, load)))
    }
}

fn at_stop(index: usize) -> impl Fn(Stop) -> Stop {
    move |stop| match stop {
        Stop::Failed(error) => about(index)(error).into(),
        need => need,
    }
}
