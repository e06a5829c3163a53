//! Booking an appointment. It is one take, and one record with the sealed load.

use async_recursion::async_recursion as boxed;
use client::Tx;
use proofs::Value;
use proofs::claims::Kind;

use crate::fetch::loader::Loader;
use crate::json::json;
use crate::model::ask::{Ask, Decision, Parsing};
use crate::model::booked::Booked;
use crate::model::name::Id;
use crate::ops::repeat::{self, PLACED};
use crate::ops::write::Written;
use crate::rules::booking::Booking;
use crate::rules::doors::Spot;
use crate::rules::order::{Order, Source, unnamed_ids};
use crate::{Appointment, AppointmentRequest, Error, Freight, Saved};

impl Loader<'_> {
    /// Decides `order` after the bookings that are `planned`, and seals its load. Also gives the record of a new appointment.
    pub async fn book(
        &mut self,
        ask: &Ask<'_>,
        order: &Order,
        planned: &[Spot],
    ) -> Result<Decision<(Booking, Option<Booked>)>, Error> {
        if !order.is_wrong() {
            let is_unnamed = !order.source.is_dry_run() && ask.naming_key().is_none();
            let likely_key = is_unnamed.then(|| self.freight.likely_key(self.tx)).flatten();
            self.prefetch(ask, &[(order, likely_key.and_then(|key| unnamed_ids(ask, &key).next()))]).await?;
        }
        let booking = self.decide(ask, &|attempt| attempt.book(order, planned)).await?;
        let (id, record) = match &booking {
            Booking::New(_) if order.source.is_dry_run() => return Ok(Decision::of((booking, None))),
            Booking::New(it) => {
                (it.id, Some(self.record(ask, it.id, &order.load, (&it.site().title, &it.claims)).await?))
            }
            Booking::Found(twin) => (Id::parse(&twin.value.id).expect("an appointment has an id"), None),
        };
        if order.source != Source::Alone {
            return Ok(Decision::storing((booking, record), &id.to_string()));
        }
        // The marker names a twin just as it would name a new appointment, so that release 9647447a can answer a repeat too.
        let of_twin = || {
            let (name, sealed) =
                (order.facility.of_kind(Kind::Facility), Value::new(Vec::new()).expect("it is empty"));
            Booked { tag: id.tag(), name, pages: Default::default(), sealed }.to_result()
        };
        Ok(Decision {
            stored: record.as_ref().map_or_else(of_twin, Booked::to_result),
            value: (booking, record),
        })
    }
}

impl Freight {
    /// Books the door that is asked for, or else the first that is free. Fails with [`Error::Taken`] if none is.
    ///
    /// With a `request_key` the request takes effect once, however often and through whichever peer it is made. Without
    /// one, an identical appointment that still stands is returned as a repeat. If that is stranded, the request is refused.
    #[boxed]
    pub async fn book(
        &self,
        request: &AppointmentRequest,
        request_key: Option<&str>,
    ) -> Result<Saved<Appointment>, Error> {
        let mut parsing = Parsing::under(request_key);
        let order = Order::parse(request, &mut parsing)?;
        let mut ask = order.ask(request_key)?.after(parsing);
        if self.client().may_have_old_rows() {
            ask.as_typed = json(&("book", request));
        }
        self.book_order(&ask.sealing(), &order).await
    }

    pub(crate) async fn book_order(&self, ask: &Ask<'_>, order: &Order) -> Result<Saved<Appointment>, Error> {
        let Order { wanted, load, .. } = order;
        let body = |tx: Tx| async move { self.loader(&tx).book(ask, order, &[]).await };
        match self.write(ask, &PLACED, body).await? {
            Written::Now((Booking::New(placing), record), receipt) => {
                if let Some((receipt, record)) =
                    receipt.as_ref().zip(record).filter(|_| order.source == Source::Alone)
                {
                    self.known().keep_record(receipt.position(), record);
                }
                placing.saved(receipt.as_deref(), 0, Some(load.clone()))
            }
            Written::Now((Booking::Found(found), _), _) => Ok(*found),
            // A row may have made no appointment, so its marker has only an id.
            Written::Earlier(stored, marker) if order.source == Source::Batch => {
                let id: String = serde_json::from_slice(&stored).map_err(|_| ask.planted())?;
                let found = Box::pin(self.at_tip().at_least(marker.height).appointment(&id)).await;
                Ok(Saved::earlier(found.map_err(|trouble| ask.unverified(trouble))?, marker.height))
            }
            Written::Earlier(stored, marker) => {
                let first = match Booked::from_result(&stored).map(|booked| Id::of_tag(booked.tag)) {
                    Some(id) => repeat::Placement::of_booking(ask, id),
                    None => repeat::Placement::of_version_1(ask, &stored)?,
                };
                Box::pin(self.placed_earlier(ask, first, wanted, marker.height, Some(load))).await
            }
        }
    }
}
