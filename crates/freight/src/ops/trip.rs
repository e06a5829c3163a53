//! Several appointments and trailer space, in one transaction that has a take and a record for each.

use async_recursion::async_recursion as boxed;
use client::Tx;
use futures::future::try_join_all;
use proofs::Height;
use proofs::claims::TAKES_MAX;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::error::require;
use crate::fetch::loader::Loader;
use crate::model::ask::{Ask, Decision, Parsing};
use crate::model::load::Load;
use crate::model::name::Id;
use crate::ops::repeat::Placement;
use crate::ops::write::{BY_CLAIMS, Written};
use crate::replay::run::Which;
use crate::rules::doors::Placing;
use crate::rules::order::{Order, introduce};
use crate::rules::trip::{Decided, Legs, Trip, about, together};
use crate::{AppointmentRequest, Details, Error, Freight, Saved, Space};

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

/// What a request key's marker keeps: the ids of the appointments, in order, and of the space.
type Stored = (Vec<String>, Option<String>);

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
        let mut parsing = Parsing::under(request_key);
        let parse = |(index, request)| Order::parse(request, &mut parsing).map_err(about(index));
        let mut orders = appointments.iter().enumerate().map(parse).collect::<Result<Vec<_>, _>>()?;
        introduce(&mut orders);
        let pallets = |TripSpace { trailer, day, pallets, load, details }: &TripSpace| {
            require!(*pallets > 0, "book at least one pallet");
            let load = Load::new(load.as_ref().unwrap_or(&appointments[0].load), details.as_ref())?;
            Ok::<_, Error>((Which::new(trailer, day)?, *pallets, load))
        };
        let legs = &Legs { orders, pallets: space.as_ref().map(pallets).transpose()? };
        let run = legs.pallets.as_ref().map(|(which, pallets, load)| (which.canonical(), pallets, load));
        let parsed = ("book trip", Vec::from_iter(legs.orders.iter().map(Order::canonical)), run);
        let ask = &Ask::of(request_key, &parsed)?.after(parsing).booking_several();

        let body = |tx: Tx| async move { self.loader(&tx).book_trip(ask, legs).await };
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
                    .map(|((id, _), (_, pallets, load))| Space::new(id, self.broker_name(), *pallets, load));
                Ok(Saved::now(Trip { appointments, space }, receipt.as_deref()))
            }
            Written::Earlier(stored, marker) => {
                let stored = serde_json::from_slice(&stored).map_err(|_| ask.planted())?;
                Box::pin(self.trip_earlier(ask, legs, stored, marker.height)).await
            }
        }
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

impl Loader<'_> {
    /// Decides a trip, and seals its loads.
    async fn book_trip(&mut self, ask: &Ask<'_>, legs: &Legs) -> Result<Decision<Decided>, Error> {
        if ask.looks_for_twins() || ask.must_be_first() {
            self.tx.require_fresh()?;
        }
        let drawn = &Vec::from_iter((0..=legs.orders.len()).map(|_| Id::random()));
        let likely = Vec::from_iter(legs.orders.iter().zip(drawn.iter().copied().map(Some)));
        self.prefetch(ask, &likely).await?;
        let decided = self.decide(ask, &|attempt| attempt.book_trip(legs, drawn)).await?;
        let stored: Stored = match &decided {
            Decided::Found(trip) => {
                let Trip { appointments, space } = &trip.value;
                (
                    appointments.iter().map(|it| it.id.clone()).collect(),
                    space.as_ref().and_then(|it| it.id.clone()),
                )
            }
            Decided::New(placings, space) => {
                for ((_, it), order) in placings.iter().zip(&legs.orders) {
                    self.record(ask, it.id, &order.load, (&it.site().title, &it.claims)).await?;
                }
                if let Some((space, (which, _, load))) = space.as_ref().zip(legs.pallets.as_ref()) {
                    self.record_space(ask, which, load, space).await?;
                }
                (
                    placings.iter().map(|(_, it)| it.id.to_string()).collect(),
                    space.as_ref().map(|(id, _)| id.to_string()),
                )
            }
        };
        Ok(Decision::storing(decided, &stored))
    }
}
