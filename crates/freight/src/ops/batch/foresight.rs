//! What will become of a batch's rows if no one else books meanwhile. A dry run reports that, and a real run follows it, so neither
//! the steps nor the lot among a block's transactions decide which row gets a door.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use client::Tx;
use futures::{FutureExt, StreamExt, stream};
use proofs::registry::Topic;

use crate::model::name::{Id, Name};
use crate::model::time::Minute;
use crate::ops::batch_row::{AT_ONCE, Outcome, outwait_overload};
use crate::ops::booking::{Booking, Forecast, Order, Source};
use crate::ops::doors::Placing;
use crate::ops::survey::Doors;
use crate::ops::write::{Ask, Decision, Written};
use crate::{Appointment, Error, Freight, Saved};

/// Which step of a batch a row belongs to.
#[derive(Clone, Copy, PartialEq)]
pub enum Step {
    This,
    Other,
}

impl Freight {
    /// What a real run would answer for each of `orders`, which are in the order in which they choose.
    pub(super) async fn dry_run(
        &self,
        orders: &[&Order],
        request_key: Option<&str>,
    ) -> Result<Vec<Outcome>, Error> {
        let show = |(foreseen, order): (Result<_, Error>, &&Order)| match foreseen? {
            Booking::Found(found) => Ok(*found),
            Booking::New(placing) => Ok(Saved::now(
                Appointment { id: String::new(), ..placing.foreseen(order.load.clone()) },
                None,
            )),
        };
        Ok(self.foresee_all(orders, request_key).await?.into_iter().zip(orders).map(show).collect())
    }

    /// Gives a forecast to each of this step's `contested` rows. The others are those of later steps. All are in the
    /// order in which they choose.
    pub(super) async fn forecast(&self, mut contested: Vec<(Step, &mut Order)>) -> Result<(), Error> {
        if contested.is_empty() {
            return Ok(());
        }
        let mut dry = Vec::from_iter(contested.iter().map(|(_, order)| Order::clone(order)));
        dry.iter_mut().for_each(|order| order.source = Source::DryRun);
        let foreseen = self.foresee_all(&Vec::from_iter(&dry), None).await?;
        let (mut reserved, mut refused) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for ((step, order), foreseen) in contested.iter_mut().zip(foreseen) {
            match (*step, foreseen) {
                (Step::This, Ok(Booking::New(placing))) => {
                    let Appointment { start, door, .. } = placing.foreseen(order.load.clone());
                    let (start, door) = (Minute::parse(&start)?, Name::new("door", &door)?);
                    order.forecast = Some(Forecast::Gets(order.wanted.exactly(start, Some(door)).into()));
                }
                (Step::Other, Ok(Booking::New(placing))) => {
                    reserved.entry(order.facility.label()).or_default().push(*placing);
                }
                (Step::This, Err(_)) => refused.push(order),
                _ => {}
            }
        }
        let reserved = BTreeMap::from_iter(reserved.into_iter().map(|(at, all)| (at, Arc::<[_]>::from(all))));
        for order in refused {
            let reserved = reserved.get(&order.facility.label()).cloned().unwrap_or_default();
            order.forecast = Some(Forecast::Yields(reserved));
        }
        Ok(())
    }

    async fn foresee_all(
        &self,
        orders: &[&Order],
        request_key: Option<&str>,
    ) -> Result<Vec<Result<Booking, Error>>, Error> {
        let recent = &self.proved().await?.at_tip();
        let denial = &self.denial_of_any_write().boxed().await?;
        let (gives_up_at, mut looks) = (&OnceLock::new(), Vec::new());
        for order in orders {
            let look = move || recent.foresee_unless_denied(order, request_key, denial).boxed();
            looks.push(outwait_overload(gives_up_at, look).boxed());
        }
        let mut all: Vec<_> = stream::iter(looks).buffered(AT_ONCE).collect().await;

        // What is free by itself may be wanted by an earlier row.
        let (mut planned, mut trouble) = (BTreeMap::<_, Vec<_>>::new(), None);
        for (order, foreseen) in orders.iter().zip(&mut all).filter(|(it, _)| it.source == Source::DryRun) {
            let Ok(Booking::New(placing)) = foreseen else { continue };
            let planned = planned.entry(order.facility.label()).or_default();
            let look = || recent.place_after(order, planned).boxed();
            let placed = match trouble.clone() {
                Some(trouble) => Err(trouble),
                None => outwait_overload(gives_up_at, look).await,
            };
            // Each of the other rows would wait as long for the same failure.
            trouble = placed.as_ref().err().cloned();
            match placed.and_then(|decided| decided) {
                Ok(placed) => {
                    planned.push(placed.clone());
                    **placing = placed;
                }
                Err(why) => *foreseen = Err(why),
            }
        }
        Ok(all)
    }

    /// Seats deny a kiosk, and everyone once the log is closed.
    async fn denial_of_any_write(&self) -> Result<Option<client::Error>, Error> {
        if !self.broker().may_write().await? {
            return Ok(Some(client::Error::SignerDenied));
        }
        let registry = self.client().known_registry(Topic::Broker(self.broker_id())).await?;
        Ok(registry.closed_at().map(|_| client::Error::Closed))
    }

    async fn foresee_unless_denied(
        &self,
        order: &Order,
        request_key: Option<&str>,
        denial: &Option<client::Error>,
    ) -> Result<Booking, Error> {
        let foreseen = self.foresee(order, request_key).await?;
        if let Booking::New(..) = foreseen {
            denial.clone().map_or(Ok(()), Err)?;
            if let Some(title) = self.title(&self.snapshot().await?, &order.facility, None).await?
                && self.is_barred_by(title.resource.owner).boxed().await?
            {
                return Err(client::Error::ClaimDenied(proofs::claims::Refusal::Barred).into());
            }
        }
        Ok(foreseen)
    }

    /// Decides `order` as if it were the only row, and sends nothing.
    pub(super) async fn foresee(&self, order: &Order, request_key: Option<&str>) -> Result<Booking, Error> {
        let ask = &Ask::of(request_key, &order.canonical())?.sealing();
        let body = |tx: Tx| async move { unstored(self.decide_booking(&tx, ask, order, &[]).await) }.boxed();
        match self.rehearse(ask, body).boxed().await? {
            Written::Now(decided, _) => Ok(decided?.value),
            // A repeat sends nothing.
            Written::Earlier(..) => Ok(Booking::Found(self.book_order(ask, order).boxed().await?.into())),
        }
    }

    /// The place or the refusal of `order`, which has no twin, after those that are `planned`.
    async fn place_after(&self, order: &Order, planned: &[Placing]) -> Result<Result<Placing, Error>, Error> {
        let place = |tx: Tx| async move {
            let survey =
                self.survey(&tx.snapshot(), &order.facility, order.wanted.span(), Doors::Named).await?;
            self.place(&tx, survey, (Id::random(), order), planned, Vec::new()).await
        };
        let ask = &Ask::of(None, &())?.sealing();
        match self.rehearse(ask, |tx| place(tx).map(unstored).boxed()).boxed().await? {
            Written::Now(decided, _) => Ok(decided),
            Written::Earlier(..) => unreachable!("a request with no key has no marker"),
        }
    }
}

/// Makes a result of a refusal, so that no request key stores it.
fn unstored<T>(decided: Result<T, Error>) -> Result<Decision<Result<T, Error>>, Error> {
    match decided {
        Err(trouble @ Error::Client(_)) => Err(trouble),
        decided => Ok(Decision::storing(decided, &())),
    }
}
