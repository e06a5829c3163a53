//! Booking an appointment. It is one take, and one record with the sealed load.

use std::collections::BTreeSet;
use std::sync::Arc;

use client::Tx;
use futures::FutureExt;
use futures::future::try_join;
use proofs::Hash;
use proofs::claims::{Against, Claim, Guard};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::model::name::{Id, Name};
use crate::ops::booked::Booked;
use crate::ops::doors::{Candidates, Placing, Wanted};
use crate::ops::keys;
use crate::ops::load::Load;
use crate::ops::repeat::{self, PLACED};
use crate::ops::story::Placed;
use crate::ops::survey::{Doors, Survey};
use crate::ops::taking::list;
use crate::ops::write::{Ask, Decision, Written};
use crate::{Appointment, Details, Error, Freight, Saved, SealingKey};

/// How many of a request's ids are looked up before it takes a random one.
const IDS_TRIED_MAX: usize = 8;
const LEASE_MINUTES: u32 = client::Lease::TERM.as_secs().div_ceil(60) as u32;

/// What a broker asks for.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AppointmentRequest {
    #[schema(example = "ORD-17")]
    pub facility: String,
    /// RFC 3339, with any offset.
    #[schema(example = "2027-01-04T08:00:00-06:00")]
    pub start: String,
    #[schema(minimum = 1, maximum = 1440, example = 90)]
    #[serde(deserialize_with = "crate::model::number::whole")]
    pub minutes: u32,
    /// Sealed, as are the details, to this broker and the facility's owner.
    #[schema(example = "L123")]
    pub load: String,
    /// Without it, the first door that is free.
    pub door: Option<String>,
    #[schema(value_type = Option<Object>)]
    pub details: Option<Details>,
}

impl AppointmentRequest {
    /// A request for the first free door, with no details.
    pub fn new(facility: &str, start: &str, minutes: u32, load: &str) -> Self {
        Self {
            facility: facility.into(),
            start: start.into(),
            minutes,
            load: load.into(),
            door: None,
            details: None,
        }
    }
}

enum Booking {
    New(Box<Placing>),
    /// A request with no key has found the very appointment that it asks for.
    Found(Box<Placed>),
}

/// The ids that `ask` may give its appointment, in order. Identical requests with no key have the same, so of two that
/// race, the later conflicts and then finds the earlier.
fn ids<'a>(ask: &'a Ask, secret: &'a SealingKey) -> impl Iterator<Item = Id> + 'a {
    (0u32..).map(|nth| match &ask.key {
        Some(request_key) => secret.id_for(request_key),
        None => Id::of(Hash::of("unnamed booking id", &(secret.seed(), &ask.parsed, nth))),
    })
}

impl Freight {
    /// Books the door that is asked for, or else the first that is free. Fails with [`Error::Taken`] if none is.
    ///
    /// With a `request_key` the request takes effect once, however often and through whichever peer it is made. Without
    /// one, an identical appointment that still stands is returned as a repeat.
    pub async fn book(
        &self,
        request: &AppointmentRequest,
        request_key: Option<&str>,
    ) -> Result<Saved<Appointment>, Error> {
        let facility = &Name::new("facility", &request.facility)?;
        let mut parsing = self.parsing(request_key);
        let load = &parsing.load(&request.load, request.details.as_ref())?;
        let wanted =
            &Wanted::parse(&mut parsing, &request.start, Some(request.minutes), request.door.as_deref())?;
        let parsed = ("book", facility.folded(), wanted.canonical(), load);
        let ask = &Ask::new(request_key, &parsed, &("book", request))?.after(parsing).sealing();

        let body =
            |tx: Tx| async move { self.decide_booking(&tx, ask, facility, wanted, load).await }.boxed();
        match self.write(ask, &PLACED, body).await? {
            Written::Now(Booking::New(placing), receipt) => placing.saved(receipt, Some(load.clone())),
            Written::Now(Booking::Found(placed), _) => {
                let height = self.height_of(placed.moment).or(placed.old.as_ref().map(|old| old.written));
                Ok(Saved::earlier(placed.check(Some(load.clone()), self.now()), height.unwrap_or_default()))
            }
            Written::Earlier(stored, marker) => {
                let first = match Booked::from_result(&stored).map(|booked| Id::of_tag(booked.tag)) {
                    Some(id) => repeat::Placement::Revision(id, 0),
                    None => repeat::Placement::of_version_1(ask, &stored)?,
                };
                Box::pin(self.placed_earlier(ask, first, wanted, marker.height, Some(load.clone()))).await
            }
        }
    }

    async fn decide_booking(
        &self,
        tx: &Tx,
        ask: &Ask<'_>,
        facility: &Name,
        wanted: &Wanted,
        load: &Load,
    ) -> Result<Decision<Booking>, Error> {
        let snapshot = &tx.snapshot();
        let title = self.title_to_survey(snapshot, facility, wanted.span()).await?;
        // Under a lease, the log's clock may be that much further on than the client knows.
        if wanted.span().start.minus(LEASE_MINUTES + 1) <= self.now() {
            tx.require_fresh()?;
        }
        let likely_id = self.likely_key().and_then(|key| ids(ask, &key).next());
        let secret = self.prepare_record(tx, ask, &title, likely_id);
        let (secret, survey) =
            try_join(secret, self.survey(snapshot, facility, wanted.span(), Doors::Named)).await?;
        let mut id = ids(ask, &secret).next().expect("there is no last id");

        if ask.key.is_none() {
            if let Some(placed) = Box::pin(self.identical(tx, &survey, wanted, load)).await? {
                tx.require_fresh()?;
                return Ok(Decision::storing(Booking::Found(placed.into()), &()));
            }
            id = self.unused_id(tx, &survey, ask, &secret).await?;
        } else if self.had_booked(&survey.views, wanted.span()) {
            let is_alike = |claim: &Claim| {
                wanted
                    .span()
                    .in_claim()
                    .is_some_and(|span| span.pages().any(|(_, part)| part == claim.area.span))
            };
            Box::pin(self.check_not_booked_by_version_1(ask, &survey.views, &is_alike, load)).await?;
        }
        let published = self.bookable(tx, &survey).await?;
        let candidates = Candidates::new(&survey, &published, wanted, self.now())?;
        let space = self.space_at(&survey, &candidates, &[]).await?;
        let mut claims = self.take_door(tx, &survey, space, &candidates, id).await?;
        if ask.key.is_none() && !tx.is_fresh() {
            // An identical appointment may have been booked, or moved here, since the read.
            let against = Against::RowsOf(self.broker_id());
            let guard = |(page, _)| Guard { resource: title.resource.clone(), page, against };
            claims.guards = list(claims.guards.into_iter().chain(candidates.span.pages().map(guard)))?;
        }
        let claims = Arc::new(claims);
        tx.claim(claims.clone());
        let stored = self.record(tx, ask, id, load, (&survey.site.title, &claims)).await?;
        let placing = Placing::new(id, &candidates, claims, 0);
        Ok(Decision { value: Booking::New(placing.into()), stored })
    }

    /// This broker's standing appointment with the very time, load and details that are wanted, and any door named.
    async fn identical(
        &self,
        tx: &Tx,
        survey: &Survey,
        wanted: &Wanted,
        load: &Load,
    ) -> Result<Option<Placed>, Error> {
        let own = survey.stretches().into_iter().filter(|each| each.holder == self.broker_id());
        let alike = own.filter(|each| each.state.holds_door() && wanted.is_met_by(&each.door, each.span));
        let ids = Vec::from_iter(alike.filter_map(|each| each.id));
        let bookings = Vec::from_iter(ids.iter().map(|id| Some((self.broker_id(), *id))));
        for (id, its_load) in ids.into_iter().zip(self.loads(&bookings, survey.header.height).await?) {
            // The appointment may go on into a page that the survey lacks.
            if its_load.as_ref() == Some(load)
                && let placed = self.find(&tx.snapshot(), id).await?
                && wanted.is_met_by(&placed.door, placed.span)
            {
                return Ok(Some(placed));
            }
        }
        Ok(None)
    }

    /// The transaction depends on the id's record, so no id is used twice.
    async fn unused_id(
        &self,
        tx: &Tx,
        survey: &Survey,
        ask: &Ask<'_>,
        secret: &SealingKey,
    ) -> Result<Id, Error> {
        let claims = survey.views.iter().flat_map(|view| view.claims());
        let used =
            BTreeSet::from_iter(claims.filter(|it| it.holder == self.broker_id()).map(|claim| claim.tag));
        let unseen =
            Vec::from_iter(ids(ask, secret).filter(|id| !used.contains(&id.tag())).take(IDS_TRIED_MAX));
        for id in unseen {
            if !tx.was_written(&keys::record(self.broker_name(), id)).await? {
                return Ok(id);
            }
        }
        Ok(Id::random())
    }
}
