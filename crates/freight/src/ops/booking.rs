//! Booking an appointment. It is one take, and one record with the sealed load.

pub mod first;
pub mod lock;
pub mod twin;
mod upcoming;

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use async_recursion::async_recursion as boxed;
use client::Tx;
use futures::FutureExt;
use futures::future::try_join;
use parking_lot::Mutex;
use proofs::claims::{Against, Claim, Guard, Hold, Kind, Party};
use proofs::{Hash, Time, Value};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use self::lock::Lock;
use self::twin::{OtherDoors, Siblings, Wish};
use crate::error::require;
use crate::model::booked::Booked;
use crate::model::keys;
use crate::model::name::{Id, Name};
use crate::model::site::Site;
use crate::model::time::{Minute, Span};
use crate::ops::doors::{Placing, Wanted};
use crate::ops::load::Load;
use crate::ops::outdated::Parsing;
use crate::ops::repeat::{self, PLACED};
use crate::ops::survey::{Doors, Survey};
use crate::ops::taking::list;
use crate::ops::write::{Ask, Decision, Written};
use crate::{Appointment, Details, Error, Freight, Saved, SealingKey};

/// How many of a request's ids are looked up before it takes a random one.
const IDS_TRIED_MAX: usize = 8;
const HOLD_SECONDS_MAX: u32 = 7 * 24 * 3600;
const LEASE_MINUTES: u32 = client::Lease::TERM.as_secs().div_ceil(60) as u32;

/// What a broker asks for.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AppointmentRequest {
    #[schema(example = "ORD-17")]
    pub facility: String,
    /// RFC 3339, with any offset.
    #[schema(example = "2027-01-04T08:00:00-06:00")]
    pub start: String,
    /// It may be left out if there is a `load_type`.
    #[schema(minimum = 1, maximum = 1440, example = 90)]
    #[serde(default, deserialize_with = "crate::model::number::whole_or_zero")]
    pub minutes: u32,
    /// Up to 200 bytes of UTF-8. Sealed, as are the details, to this broker and the facility's owner.
    #[schema(example = "L123")]
    pub load: String,
    /// Without it, the first door that is free.
    pub door: Option<String>,
    #[schema(value_type = Option<Object>)]
    pub details: Option<Details>,
    /// With it, the earliest start that is free from `start` to this, which is at most 7 days later.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub latest_start: Option<String>,
    /// With it, the appointment is `held`, and lapses after so long unless it is confirmed.
    #[schema(minimum = 1, maximum = 604800)]
    #[serde(default, deserialize_with = "crate::whole_or_none", skip_serializing_if = "Option::is_none")]
    pub hold_seconds: Option<u32>,
    /// One of the facility's `load_types`, which gives the length and the doors that will do.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub load_type: Option<String>,
}

impl AppointmentRequest {
    /// A request for the first free door, with no details.
    pub fn new(facility: &str, start: &str, minutes: u32, load: &str) -> Self {
        Self { facility: facility.into(), start: start.into(), minutes, load: load.into(), ..Self::default() }
    }
}

/// A request that has been parsed.
#[derive(Clone)]
pub struct Order {
    pub facility: Name,
    pub wanted: Wanted,
    pub load: Load,
    pub hold_seconds: Option<u32>,
    pub source: Source,
    pub siblings: Option<Siblings>,
    /// The canonical form of what an earlier release makes of the same row, if that differs.
    pub misread: Option<Arc<serde_json::Value>>,
    /// The folded names of the columns that its sheet leaves out. A twin may have these details, or not.
    pub withheld: Arc<BTreeSet<String>>,
    /// A row's search for its load's other doors, unless the batch may take second ones.
    pub other_doors: Option<Arc<OtherDoors>>,
    pub doubt: Option<Doubt>,
    pub forecast: Option<Forecast>,
    likeness: OnceLock<Hash>,
}

/// Why a row is refused. That is said only once the log has been read, since the row's request key may have an earlier answer.
/// The key stores the words in the clear, so they quote no cell.
#[derive(Clone, Debug)]
pub enum Doubt {
    /// It does not ask for this booking, so no appointment is its twin.
    Wrong(String),
    /// It may not ask for this booking. If it has a twin, that does no harm.
    Unsure(String),
}

/// What a dry run has just said of a row that competes with others of its batch.
#[derive(Clone)]
pub enum Forecast {
    /// One start and one door. If that is no longer free, the row asks for all that it wants.
    Gets(Box<Wanted>),
    /// It is refused, so it goes last, and leaves these places to the rows of later steps.
    Yields(Arc<[Placing]>),
}

#[derive(Clone, Copy, PartialEq)]
pub enum Source {
    /// A single booking, or a stop of a trip.
    Alone,
    Batch,
    /// A batch that has proved freshness once, and sends nothing.
    DryRun,
    /// The same for a single booking.
    DryRunAlone,
}

impl Source {
    fn is_alone(self) -> bool {
        matches!(self, Self::Alone | Self::DryRunAlone)
    }

    fn is_dry_run(self) -> bool {
        matches!(self, Self::DryRun | Self::DryRunAlone)
    }
}

impl Order {
    pub fn parse(request: &AppointmentRequest, parsing: &mut Parsing) -> Result<Self, Error> {
        let load = parsing.load(&request.load, request.details.as_ref())?;
        Self::carrying(load.of_type(request.load_type.as_deref())?, request, parsing)
    }

    /// The same, for a request whose `load` has been parsed.
    pub fn carrying(load: Load, request: &AppointmentRequest, parsing: &mut Parsing) -> Result<Self, Error> {
        let AppointmentRequest { start, minutes, door, latest_start, hold_seconds, load_type, .. } = request;
        let facility = Name::new("facility", &request.facility)?;
        let minutes = Some(*minutes).filter(|minutes| *minutes > 0 || load_type.is_none());
        let wanted = Wanted::parse(parsing, start, minutes, door.as_deref())?
            .for_load(&load, latest_start.as_deref())?;
        require!(
            hold_seconds.is_none_or(|seconds| (1..=HOLD_SECONDS_MAX).contains(&seconds)),
            "hold_seconds is from 1 to {HOLD_SECONDS_MAX}"
        );
        Ok(Self::new(facility, wanted, load, *hold_seconds))
    }

    pub fn new(facility: Name, wanted: Wanted, load: Load, hold_seconds: Option<u32>) -> Self {
        Self {
            facility,
            wanted,
            load,
            hold_seconds,
            source: Source::Alone,
            siblings: None,
            misread: None,
            withheld: Arc::default(),
            other_doors: None,
            doubt: None,
            forecast: None,
            likeness: OnceLock::new(),
        }
    }

    pub fn likeness(&self) -> Hash {
        *self.likeness.get_or_init(|| self.load.likeness())
    }

    pub fn is_wrong(&self) -> bool {
        matches!(self.doubt, Some(Doubt::Wrong(_)))
    }

    /// All the time that it may get at `site`, and its last start.
    pub fn reach(&self, site: &Site) -> (Span, Minute) {
        (self.wanted.sized(site.published.as_ref()).window(), self.wanted.latest)
    }

    /// The same for every spelling. Markers keep its digest, so what a request leaves out adds nothing.
    pub fn canonical(&self) -> serde_json::Value {
        let Self { facility, wanted, load, hold_seconds, .. } = self;
        let plain = ("book", facility.folded(), wanted.canonical(), load);
        match wanted.latest == wanted.span().start && hold_seconds.is_none() {
            true => serde_json::json!(plain),
            false => serde_json::json!((plain, wanted.latest.since_epoch(), hold_seconds)),
        }
    }
}

pub enum Booking {
    New(Box<Placing>),
    /// The request has found its twin.
    Found(Box<Saved<Appointment>>),
}

impl Booking {
    /// The marker names the twin just as it would name a new appointment, so that release 9647447a can answer a repeat too.
    fn found(order: &Order, twin: Box<Saved<Appointment>>) -> Decision<Self> {
        let id = Id::parse(&twin.value.id).expect("an appointment has an id");
        if order.source != Source::Alone {
            return Decision::storing(Self::Found(twin), &id.to_string());
        }
        let (name, sealed) =
            (order.facility.of_kind(Kind::Facility), Value::new(Vec::new()).expect("it is empty"));
        let stored = Booked { tag: id.tag(), name, pages: Default::default(), sealed }.to_result();
        Decision { value: Self::Found(twin), stored }
    }
}

pub(super) fn ask_of_row<'a>(order: &Order, row_key: Option<&'a str>) -> Result<Ask<'a>, Error> {
    let mut ask = Ask::of(row_key, &order.canonical())?.booking_several();
    if let Some(misread) = order.misread.as_deref() {
        ask.misread = Some(Ask::of(None, misread)?.parsed);
    }
    Ok(ask)
}

/// The ids that `ask` may give an appointment that no key names, in order. Identical requests have the same, so of two that
/// race, the later conflicts and then finds the earlier. Release 9647447a finds a row that it misreads only by its id.
pub fn unnamed_ids<'a>(ask: &'a Ask, secret: &'a SealingKey) -> impl Iterator<Item = Id> + 'a {
    (0u32..).map(|nth| Id::of(Hash::of("unnamed booking id", &(secret.seed(), ask.as_marked(), nth))))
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
        let mut parsing = self.parsing(request_key);
        let order = Order::parse(request, &mut parsing)?;
        let ask = Ask::new(request_key, &order.canonical(), &("book", request))?.after(parsing);
        self.book_order(&ask.sealing(), &order).await
    }

    pub(crate) async fn book_order(&self, ask: &Ask<'_>, order: &Order) -> Result<Saved<Appointment>, Error> {
        let Order { wanted, load, .. } = order;
        let record = &Mutex::new(None);
        let note = move |decision: &Decision<_>| *record.lock() = Booked::from_result(&decision.stored);
        let body =
            |tx: Tx| async move { self.decide_booking(&tx, ask, order, &[]).await.inspect(note) }.boxed();
        match self.write(ask, &PLACED, body).await? {
            Written::Now(Booking::New(placing), receipt) => {
                if let Some((receipt, booked)) = receipt.as_ref().zip(record.lock().take()) {
                    self.known().keep_record(receipt.position(), booked);
                }
                placing.saved(receipt.as_deref(), 0, Some(load.clone()))
            }
            Written::Now(Booking::Found(found), _) => Ok(*found),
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

    /// The bookings that are `planned` count as made.
    pub(crate) async fn decide_booking(
        &self,
        tx: &Tx,
        ask: &Ask<'_>,
        order @ Order { facility, wanted, load, .. }: &Order,
        planned: &[Placing],
    ) -> Result<Decision<Booking>, Error> {
        if let Some(Doubt::Wrong(why)) = &order.doubt {
            return Err(Error::Invalid(why.clone()));
        }
        let snapshot = &tx.snapshot();
        let title = self.title_to_survey(snapshot, facility, wanted.span()).await?;
        self.check_clock(tx, order)?;
        let likely_id = self
            .likely_key(tx)
            .filter(|_| !order.source.is_dry_run() && ask.naming_key().is_none())
            .and_then(|key| unnamed_ids(ask, &key).next());
        let secret = self.prepare_record(tx, ask, &title, likely_id);
        let (secret, mut survey) =
            try_join(secret, self.survey(snapshot, facility, wanted.span(), Doors::Named)).await?;

        let looks_for_twin = ask.looks_for_twins() || !order.source.is_alone();
        if looks_for_twin {
            survey = self.widened(tx, survey, wanted.window()).await?;
            if let Some(found) = Box::pin(self.twin(tx, &survey, order, None)).await? {
                if !order.source.is_dry_run() {
                    tx.require_fresh()?;
                }
                return Ok(Booking::found(order, found.into()));
            }
        }
        if let Some(Doubt::Unsure(why)) = &order.doubt {
            return Err(Error::Invalid(why.clone()));
        }
        // A row has its batch's search, and a form has one of its own.
        let search = order.other_doors.clone().or_else(|| ask.must_be_first().then(Arc::default));
        let (site, search) = (survey.site.clone(), search.as_deref());
        let lock = &Lock { freight: self, secret: &secret, resource: site.resource(), load };
        if let Some(search) = search {
            if !order.source.is_dry_run() {
                tx.require_fresh()?;
            }
            let wish = if order.source.is_alone() { Wish::Door } else { Wish::Row(order) };
            Box::pin(self.check_no_second_door(tx, lock, search, wish)).await?;
        }
        if order.source.is_dry_run() {
            let placing =
                Box::pin(self.place(tx, survey, (Id::random(), order), planned, Vec::new())).await?;
            return Ok(Decision::storing(Booking::New(placing.into()), &()));
        }
        let id = match ask.naming_key() {
            Some(request_key) => secret.id_for(request_key),
            None => self.unused_id(tx, &survey, (ask, &secret), planned).await?,
        };
        if ask.naming_key().is_some() && self.had_booked(&survey.views, wanted.span()) {
            let is_alike = |claim: &Claim| {
                wanted
                    .span()
                    .in_claim()
                    .is_some_and(|span| span.pages().any(|(_, part)| part == claim.area.span))
            };
            Box::pin(self.check_not_booked_by_version_1(ask, &survey.views, &is_alike, load)).await?;
        }
        let placing = if order.source == Source::Batch {
            Box::pin(self.place_as_forecast(tx, survey, (id, order), planned)).await?
        } else {
            // A read under a lease may lack a twin that was confirmed before this request began, and that took no lock.
            let ([first, last], against) = (wanted.window().pages(), Against::RowsOf(self.broker_id()));
            let pages = first.through(last).filter(|_| looks_for_twin && !tx.is_fresh());
            let guards =
                pages.map(|page| Guard { resource: site.resource().clone(), page, against }).collect();
            self.place(tx, survey, (id, order), planned, guards).await?
        };
        if looks_for_twin || search.is_some() {
            Box::pin(lock.take(tx, order.reach(&site), search.map(OtherDoors::name))).await?;
        }
        tx.claim(placing.claims.clone());
        let stored = self.record(tx, ask, id, load, (&title, &placing.claims)).await?;
        let value = Booking::New(placing.into());
        Ok(if order.source == Source::Alone {
            Decision { value, stored }
        } else {
            Decision::storing(value, &id.to_string())
        })
    }

    /// Asks for a proof of freshness if the answer to `order` depends on the exact time. Under a lease, the log's clock may be
    /// that much further on than the client knows.
    pub(crate) fn check_clock(&self, tx: &Tx, order: &Order) -> Result<(), Error> {
        let is_imminent = order.wanted.span().start.minus(LEASE_MINUTES + 1) <= self.now();
        let needs_proof = match order.source {
            Source::Alone => is_imminent || order.hold_seconds.is_some(),
            // Rows share their proofs, and then need no guard against each other.
            Source::Batch => true,
            Source::DryRun | Source::DryRunAlone => false,
        };
        if needs_proof {
            tx.require_fresh()?;
        }
        Ok(())
    }

    async fn place_as_forecast(
        &self,
        tx: &Tx,
        survey: Survey,
        (id, order): (Id, &Order),
        planned: &[Placing],
    ) -> Result<Placing, Error> {
        let mut planned = planned.to_vec();
        match &order.forecast {
            Some(Forecast::Gets(place)) => {
                let aimed = &Order { wanted: Wanted::clone(place), ..order.clone() };
                let placed = self.place(tx, survey.clone(), (id, aimed), &planned, Vec::new()).await;
                if matches!(placed, Ok(_) | Err(Error::Client(_))) {
                    return placed;
                }
            }
            Some(Forecast::Yields(reserved)) => planned.extend_from_slice(reserved),
            None => {}
        }
        self.place(tx, survey, (id, order), &planned, Vec::new()).await
    }

    /// Decides the take of the new appointment `id`, which has `guards` besides its own.
    pub(crate) async fn place(
        &self,
        tx: &Tx,
        survey: Survey,
        (id, order): (Id, &Order),
        planned: &[Placing],
        guards: Vec<Guard>,
    ) -> Result<Placing, Error> {
        let (survey, candidates) = self.candidates_for(tx, survey, (id, &order.wanted), planned).await?;
        require!(
            order.hold_seconds.is_none() || !candidates.needs_approval(),
            "{} approves each booking, and a request keeps its door meanwhile. Leave out hold_seconds",
            survey.site.id()
        );
        let space = self.space_at(&survey, &candidates, &[]).await?;
        let mut claims = self.take_door(tx, &survey, space, &candidates, id).await?;
        claims.guards = list(claims.guards.into_iter().chain(guards))?;
        let lapse = |seconds| Time((self.client().log_time().0.div_ceil(1000) + u64::from(seconds)) * 1000);
        let hold = order.hold_seconds.map(|seconds| Hold { lapse: lapse(seconds), confirmer: Party::Holder });
        let mut placing = Placing::new(id, candidates, claims, hold, 0)?;
        placing.generation = self.client().genesis().federation().generation.0;
        Ok(placing)
    }

    /// An id that none of the `planned` has. The transaction depends on the id's record, so no id is used twice.
    pub(crate) async fn unused_id(
        &self,
        tx: &Tx,
        survey: &Survey,
        (ask, secret): (&Ask<'_>, &SealingKey),
        planned: &[Placing],
    ) -> Result<Id, Error> {
        let traces = self.traces(tx, survey).await?;
        let used = BTreeSet::from_iter(traces.iter().map(|it| it.id).chain(planned.iter().map(|it| it.id)));
        let unseen =
            Vec::from_iter(unnamed_ids(ask, secret).filter(|id| !used.contains(id)).take(IDS_TRIED_MAX));
        for id in unseen {
            if !tx.was_written(&keys::record(self.broker_name(), id)).await? {
                return Ok(id);
            }
        }
        Ok(Id::random())
    }
}
