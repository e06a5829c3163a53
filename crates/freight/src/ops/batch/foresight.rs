//! What will become of a batch's rows if no one else books meanwhile. A dry run reports that, and a real run follows it, so neither
//! the steps nor the lot among a block's transactions decide which row gets a door.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use client::Tx;
use futures::{FutureExt, StreamExt, stream};
use proofs::registry::Topic;

use crate::model::ask::{Ask, Decision};
use crate::ops::limited::{AT_ONCE, Outcome, outwait_overload};
use crate::ops::write::Written;
use crate::rules::attempt::Decide;
use crate::rules::booking::Booking;
use crate::rules::doors::{Placing, Spot};
use crate::rules::order::{DryRunSays, Order, Source};
use crate::{Appointment, Error, Freight, Saved};

/// So many rows of one day are placed on one read of that day.
const PLACED_AT_ONCE: usize = 512;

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
                    let (start, door) = placing.start_and_door();
                    order.forecast = Some(DryRunSays::Gets(order.wanted.exactly(start, Some(door)).into()));
                }
                (Step::Other, Ok(Booking::New(placing))) => {
                    reserved.entry(order.facility.label()).or_default().push(placing.spot());
                }
                (Step::This, Err(_)) => refused.push(order),
                _ => {}
            }
        }
        let reserved = BTreeMap::from_iter(reserved.into_iter().map(|(at, all)| (at, Arc::<[_]>::from(all))));
        for order in refused {
            let reserved = reserved.get(&order.facility.label()).cloned().unwrap_or_default();
            order.forecast = Some(DryRunSays::Yields(reserved));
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
        let (mut by_facility, mut trouble) = (BTreeMap::<_, Vec<_>>::new(), None);
        for (nth, order) in orders.iter().enumerate() {
            if order.source == Source::DryRun && matches!(all[nth], Ok(Booking::New(_))) {
                by_facility.entry(order.facility.label()).or_default().push((nth, *order));
            }
        }
        for here in by_facility.into_values() {
            let mut planned = Vec::new();
            let by_page = here.chunk_by(|(_, one), (_, next)| {
                one.wanted.span().start.page() == next.wanted.span().start.page()
            });
            for some in Vec::from_iter(by_page.flat_map(|rows| rows.chunks(PLACED_AT_ONCE))) {
                let placed = match trouble.clone() {
                    Some(trouble) => Err(trouble),
                    None => {
                        outwait_overload(gives_up_at, || recent.place_after(some, &planned).boxed()).await
                    }
                };
                // Each of the other rows would wait as long for the same failure.
                trouble = placed.as_ref().err().cloned();
                for ((nth, _), placed) in
                    some.iter().zip(placed.unwrap_or_else(|why| vec![Err(why); some.len()]))
                {
                    planned.extend(placed.iter().map(Placing::spot));
                    all[*nth] = placed.map(|it| Booking::New(it.into()));
                }
            }
        }
        Ok(all)
    }

    /// Seats deny a kiosk, and everyone once the log is closed.
    pub(super) async fn denial_of_any_write(&self) -> Result<Option<client::Error>, Error> {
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
        let ask = &order.ask(request_key)?.sealing();
        let body =
            |tx: Tx| async move { unstored(self.loader(&tx).book(ask, order, &[]).await).map(Decision::of) };
        match self.rehearse(ask, body).boxed().await? {
            Written::Now(decided, _) => Ok(decided?.value.0),
            // A repeat sends nothing.
            Written::Earlier(..) => Ok(Booking::Found(self.book_order(ask, order).boxed().await?.into())),
        }
    }

    /// The place or the refusal of each of `rows` in turn, after those that are `planned`. None has a twin.
    async fn place_after(
        &self,
        rows: &[(usize, &Order)],
        planned: &[Spot],
    ) -> Result<Vec<Result<Placing, Error>>, Error> {
        let ask = &Ask::of(None, &())?.sealing();
        let body = |tx: Tx| async move {
            let (mut loader, mut planned, mut all) = (self.loader(&tx), planned.to_vec(), Vec::new());
            for (_, order) in rows {
                let rule: Decide<_> =
                    &|it| it.foresee(it.survey(&order.facility, order.wanted.span())?, order, &planned);
                let placed = unstored(loader.decide(ask, rule).await)?;
                planned.extend(placed.iter().map(Placing::spot));
                all.push(placed);
            }
            Ok(Decision::of(all))
        };
        match self.rehearse(ask, body).await? {
            Written::Now(decided, _) => Ok(decided),
            Written::Earlier(..) => unreachable!("a request with no key has no marker"),
        }
    }
}

/// Makes a result of a refusal, so that no request key stores it.
pub fn unstored<T>(decided: Result<T, Error>) -> Result<Result<T, Error>, Error> {
    match decided {
        Err(trouble @ Error::Client(_)) => Err(trouble),
        decided => Ok(decided),
    }
}
