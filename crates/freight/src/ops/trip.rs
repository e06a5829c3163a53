//! Several appointments and trailer space, in one transaction that has a take and a record for each.

use std::collections::BTreeSet;

use async_recursion::async_recursion as boxed;
use client::Tx;
use futures::future::{try_join, try_join_all};
use proofs::Height;
use proofs::claims::{Position, TAKES_MAX, Target};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::error::require;
use crate::model::name::Id;
use crate::ops::booking::Order;
use crate::ops::booking::lock::Lock;
use crate::ops::booking::twin::{OtherDoors, Wish, introduce};
use crate::ops::doors::Placing;
use crate::ops::load::Load;
use crate::ops::repeat::Placement;
use crate::ops::run::Which;
use crate::ops::site::no_facility;
use crate::ops::survey::{Doors, Survey};
use crate::ops::taking::joined;
use crate::ops::write::{Ask, BY_CLAIMS, Decision, Written};
use crate::{Appointment, AppointmentRequest, Details, Error, Freight, Saved, SealingKey, Space, Taken};

/// What is to be booked together, all or nothing. That is ten bookings at most.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TripRequest {
    #[schema(min_items = 1, max_items = 10)]
    pub appointments: Vec<AppointmentRequest>,
    pub space: Option<TripSpace>,
}

/// Pallets on one run of a trailer.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TripSpace {
    #[schema(example = "T7")]
    pub trailer: String,
    #[schema(example = "2027-01-04")]
    pub day: String,
    #[schema(minimum = 1, maximum = 1000, example = 4)]
    #[serde(deserialize_with = "crate::model::number::whole")]
    pub pallets: u16,
    /// Without it, the first appointment's.
    pub load: Option<String>,
    #[schema(value_type = Option<Object>)]
    pub details: Option<Details>,
}

/// What was booked together. From then on each is moved or cancelled by itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Trip {
    /// In the order that they were asked for.
    pub appointments: Vec<Appointment>,
    pub space: Option<Space>,
}

struct Legs {
    orders: Vec<Order>,
    pallets: Option<(Which, u16, Load)>,
}

/// What a request key's marker keeps: the ids of the appointments, in order, and of the space.
type Stored = (Vec<String>, Option<String>);

enum Decided {
    /// Each appointment in the order that was asked for, with the number of its take, and the id of the space.
    New(Vec<(usize, Placing)>, Option<Id>),
    /// All of the trip stands already.
    Found(Box<Saved<Trip>>),
}

/// Says which of a trip's appointments a refusal is about.
fn about(index: usize) -> impl Fn(Error) -> Error {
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

impl Freight {
    /// Books all of a trip, or nothing. Fails with [`Error::Taken`] if any part of it is not free.
    ///
    /// Without a `request_key`, an identical trip that stands is returned as a repeat, and one that stands in part is refused.
    #[boxed]
    pub async fn book_trip(
        &self,
        TripRequest { appointments, space }: &TripRequest,
        request_key: Option<&str>,
    ) -> Result<Saved<Trip>, Error> {
        require!(
            !appointments.is_empty() && appointments.len() + space.iter().len() <= TAKES_MAX,
            "a trip has at least one appointment, and at most {TAKES_MAX} bookings with its trailer space"
        );
        let mut parsing = self.parsing(request_key);
        let parse = |(index, request)| Order::parse(request, &mut parsing).map_err(about(index));
        let mut orders = appointments.iter().enumerate().map(parse).collect::<Result<Vec<_>, _>>()?;
        introduce(&mut orders);
        let pallets = |TripSpace { trailer, day, pallets, load, details }: &TripSpace| {
            require!(*pallets > 0, "book at least one pallet");
            let load = Load::new(load.as_ref().unwrap_or(&appointments[0].load), details.as_ref())?;
            Ok((Which::new(trailer, day)?, *pallets, load))
        };
        let legs = &Legs { orders, pallets: space.as_ref().map(pallets).transpose()? };
        let run = legs.pallets.as_ref().map(|(which, pallets, load)| (which.canonical(), pallets, load));
        let parsed = ("book trip", Vec::from_iter(legs.orders.iter().map(Order::canonical)), run);
        let ask = &Ask::of(request_key, &parsed)?.after(parsing).booking_several();

        let body = |tx: Tx| Box::pin(async move { self.decide_trip(&tx, ask, legs).await });
        match self.write(ask, &BY_CLAIMS, body).await? {
            Written::Now(Decided::Found(trip), _) => Ok(*trip),
            Written::Now(Decided::New(placings, space), receipt) => {
                let saved = |((nth, placing), order): (&(usize, Placing), &Order)| {
                    Ok(placing.saved(receipt.as_deref(), *nth, Some(order.load.clone()))?.value)
                };
                let appointments =
                    placings.iter().zip(&legs.orders).map(saved).collect::<Result<_, Error>>()?;
                let space = space
                    .zip(legs.pallets.as_ref())
                    .map(|(id, (_, pallets, load))| self.own_space(id, *pallets, load));
                Ok(Saved::now(Trip { appointments, space }, receipt.as_deref()))
            }
            Written::Earlier(stored, marker) => {
                let stored = serde_json::from_slice(&stored).map_err(|_| ask.planted())?;
                Box::pin(self.trip_earlier(ask, legs, stored, marker.height)).await
            }
        }
    }

    async fn decide_trip(&self, tx: &Tx, ask: &Ask<'_>, legs: &Legs) -> Result<Decision<Decided>, Error> {
        if ask.looks_for_twins() || ask.must_be_first() {
            tx.require_fresh()?;
        }
        let drawn = Vec::from_iter(legs.orders.iter().map(|_| Id::random()));
        let reads = Vec::from_iter(
            legs.orders.iter().zip(&drawn).map(|(order, id)| self.read_leg(tx, ask, order, *id)),
        );
        let read = try_join_all(reads).await?;
        if ask.looks_for_twins()
            && let Some(trip) = Box::pin(self.twin_trip(tx, legs, &read)).await?
        {
            let Trip { appointments, space } = &trip.value;
            let stored: Stored = (
                appointments.iter().map(|it| it.id.clone()).collect(),
                space.as_ref().and_then(|it| it.id.clone()),
            );
            return Ok(Decision::storing(Decided::Found(trip.into()), &stored));
        }
        let search = ask.must_be_first().then(OtherDoors::default);
        for (index, (order, (secret, survey))) in legs.orders.iter().zip(&read).enumerate() {
            let lock = &Lock { freight: self, secret, resource: survey.site.resource(), load: &order.load };
            if let Some(search) = &search {
                Box::pin(self.check_no_second_door(tx, lock, search, Wish::Door))
                    .await
                    .map_err(about(index))?;
            }
            if ask.looks_for_twins() || search.is_some() {
                lock.take(tx, order.reach(&survey.site), search.as_ref().map(OtherDoors::name)).await?;
            }
        }
        let stops = Vec::from_iter(legs.orders.iter().zip(read.iter().map(|(_, survey)| survey)));
        let turns = Box::pin(self.turns(tx, &stops)).await?;
        let mut read = Vec::from_iter(read.into_iter().enumerate());
        read.sort_by_key(|(index, _)| turns.iter().position(|(turn, _)| turn == index));
        let (mut indexes, mut planned) = (Vec::new(), Vec::new());
        for ((index, (secret, survey)), (_, narrowed)) in read.into_iter().zip(&turns) {
            let (order, title) = (&legs.orders[index], survey.site.title.clone());
            let id = match ask.looks_for_twins() {
                true => {
                    self.unused_id(tx, &survey, (&Ask::of(None, &order.canonical())?, &secret), &planned)
                        .await?
                }
                false => drawn[index],
            };
            let placing =
                self.place(tx, survey, (id, narrowed), &planned, Vec::new()).await.map_err(about(index))?;
            self.record(tx, ask, id, &order.load, (&title, &placing.claims)).await?;
            indexes.push(index);
            planned.push(placing);
        }
        let (mut parts, mut space) = (Vec::from_iter(planned.iter().map(|it| it.claims.clone())), None);
        if let Some((which, pallets, load)) = &legs.pallets {
            let (decision, claims) = self.decide_space(tx, ask, which, *pallets, load).await?;
            space = Some(decision.value);
            parts.push(claims);
        }
        tx.claim(joined(&parts)?);
        let mut placings = Vec::from_iter(planned.into_iter().enumerate());
        placings.sort_by_key(|(nth, _)| indexes[*nth]);
        let stored: Stored =
            (placings.iter().map(|(_, it)| it.id.to_string()).collect(), space.map(|id| id.to_string()));
        Ok(Decision::storing(Decided::New(placings, space), &stored))
    }

    /// The standing trip that `legs` describe. If only a part stands, to book them would give that part a second door.
    async fn twin_trip(
        &self,
        tx: &Tx,
        legs: &Legs,
        read: &[(SealingKey, Survey)],
    ) -> Result<Option<Saved<Trip>>, Error> {
        let twins = self.twins_of_stops(tx, legs, read, None).await?;
        let Some((index, first)) =
            twins.iter().enumerate().find_map(|(index, twin)| Some((index, twin.clone()?)))
        else {
            return Box::pin(self.check_no_pallets_left(tx, legs, read)).await.map(|()| None);
        };
        let space = self.twin_space(tx, legs, |_| true).await?;
        let placed = twins.into_iter().collect::<Option<Vec<_>>>();
        let Some(placed) = placed.filter(|_| space.is_some() == legs.pallets.is_some()) else {
            return Err(about(index)(Error::Conflict(format!(
                "this load already has appointment {}, though not all of the trip stands. Book the rest without that one, or \
                 send the trip under a request key",
                first.value.id
            ))));
        };
        let (placed, own_space) =
            Box::pin(self.booked_together(tx, legs, read)).await?.unwrap_or((placed, None));
        let height = placed[0].height.unwrap_or_default();
        Ok(Some(together(placed, own_space.or(space).map(|space| Saved::earlier(space, height)), height)))
    }

    async fn twins_of_stops(
        &self,
        tx: &Tx,
        legs: &Legs,
        read: &[(SealingKey, Survey)],
        made_by: Option<Position>,
    ) -> Result<Vec<Option<Saved<Appointment>>>, Error> {
        let mut twins = Vec::new();
        for (index, (order, (_, survey))) in legs.orders.iter().zip(read).enumerate() {
            twins.push(self.twin(tx, survey, order, made_by).await.map_err(about(index))?);
        }
        Ok(twins)
    }

    /// Twins of all the stops that one transaction booked, with any pallets that came with them. The load's other appointments may
    /// fit some stops too.
    async fn booked_together(
        &self,
        tx: &Tx,
        legs: &Legs,
        read: &[(SealingKey, Survey)],
    ) -> Result<Option<(Vec<Saved<Appointment>>, Option<Space>)>, Error> {
        for at in self.makers_of_twins(tx, &read[0].1, &legs.orders[0]).await? {
            let twins = match self.twins_of_stops(tx, legs, read, Some(at)).await {
                Err(trouble @ Error::Client(_)) => return Err(trouble),
                twins => twins.ok().and_then(|twins| twins.into_iter().collect()),
            };
            if let Some(twins) = twins {
                return Ok(Some((
                    twins,
                    self.twin_space(tx, legs, |claim| transaction_of(claim) == Some(at)).await?,
                )));
            }
        }
        Ok(None)
    }

    /// Refuses a trip whose stops have all lapsed, moved or been cancelled, while the pallets that were booked with them stand.
    async fn check_no_pallets_left(
        &self,
        tx: &Tx,
        legs: &Legs,
        read: &[(SealingKey, Survey)],
    ) -> Result<(), Error> {
        if legs.pallets.is_none() {
            return Ok(());
        }
        let mut earlier = BTreeSet::new();
        for (order, (_, survey)) in legs.orders.iter().zip(read) {
            earlier.extend(
                self.traces_left_by(tx, survey, order)
                    .await?
                    .iter()
                    .filter_map(|it| transaction_of(it.claim)),
            );
        }
        let came_with_a_stop = |claim| transaction_of(claim).is_some_and(|it| earlier.contains(&it));
        let Some(left) = self.twin_space(tx, legs, came_with_a_stop).await? else { return Ok(()) };
        Err(Error::Conflict(format!(
            "this trip's pallets are booked already, as {}, though its stops no longer stand. Book the stops without the \
             pallets, or send the trip under a request key",
            left.id.unwrap_or_default()
        )))
    }

    /// This broker's booking of just so many pallets for that load, by a claim that `counts`.
    async fn twin_space(
        &self,
        tx: &Tx,
        legs: &Legs,
        counts: impl Fn(Target) -> bool,
    ) -> Result<Option<Space>, Error> {
        let Some((which, pallets, load)) = &legs.pallets else { return Ok(None) };
        let wanted = (usize::from(*pallets), load.likeness());
        let mut own = self.own_pallets(tx, which).await?.into_iter();
        let found = own.find(|it| counts(it.claim) && (it.pallets, it.load.likeness()) == wanted);
        Ok(found.map(|it| self.own_space(it.id, *pallets, load)))
    }

    /// Fetches all that deciding `order` reads, if its appointment is to be `id`.
    async fn read_leg(
        &self,
        tx: &Tx,
        ask: &Ask<'_>,
        order: &Order,
        id: Id,
    ) -> Result<(SealingKey, Survey), Error> {
        let (snapshot, facility) = (&tx.snapshot(), &order.facility);
        let title = self.title(snapshot, facility, None).await?.ok_or_else(|| no_facility(facility))?;
        self.check_clock(tx, order)?;
        let survey = self.survey(snapshot, facility, order.wanted.span(), Doors::Named);
        try_join(self.prepare_record(tx, ask, &title, Some(id)), survey).await
    }

    async fn trip_earlier(
        &self,
        ask: &Ask<'_>,
        legs: &Legs,
        (ids, space): Stored,
        height: Height,
    ) -> Result<Saved<Trip>, Error> {
        let id = |stored: Option<&String>| stored.and_then(|id| Id::parse(id)).ok_or_else(|| ask.planted());
        let mut looks = Vec::new();
        for (index, order) in legs.orders.iter().enumerate() {
            let first = Placement::of_booking(ask, id(ids.get(index))?);
            looks.push(self.placed_earlier(ask, first, &order.wanted, height, Some(&order.load)));
        }
        let placed = try_join_all(looks).await?;
        let space = match &legs.pallets {
            Some((which, pallets, load)) => Some(
                self.space_earlier(ask, (which, *pallets, load), (id(space.as_ref())?, false), height)
                    .await?,
            ),
            None => None,
        };
        let height = placed[0].height.unwrap_or(height);
        Ok(together(placed, space, height))
    }
}

fn transaction_of(claim: Target) -> Option<Position> {
    let Target::Claim(position) = claim else { return None };
    Some(Position { row: 0, ..position })
}

/// The answer to a repeated trip, from the answers about its parts.
fn together(placed: Vec<Saved<Appointment>>, space: Option<Saved<Space>>, height: Height) -> Saved<Trip> {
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
