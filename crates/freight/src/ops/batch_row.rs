//! One row of a batch, whether it is booked alone or with others: what it asks for, its request key, and its patience in an overload.

use std::sync::OnceLock;
use std::time::Duration;

use client::Error::{Overloaded, Unsettled};
use futures::future::BoxFuture;
use jiff::ToSpan;
use jiff::tz::TimeZone;
use proofs::Hash;
use tokio::time::{Instant, sleep};

use crate::error::require;
use crate::model::name::Name;
use crate::model::time::Minute;
use crate::ops::booking::{Order, ask_of_row};
use crate::ops::load::{LOAD_BYTES_MAX, Load};
use crate::ops::outdated::Parsing;
use crate::ops::write::Ask;
use crate::typed::{Reading, TypedTime, check_ends, on_day_of};
use crate::{Appointment, AppointmentRequest, Error, Saved};

pub(super) const BOOKINGS_MAX: usize = 10_000;
/// A row's names and times are read again for each week.
const CELL_BYTES_MAX: usize = 1024;
pub(super) const AT_ONCE: usize = 256;
/// How long after a batch's first refusal for overload its rows are still tried again. A burst's limit is lifted well within this.
const OVERLOAD_PATIENCE: Duration = Duration::from_secs(15);

/// What booking an order came to. In a dry run, one that is free has no height.
pub(super) type Outcome = Result<Saved<Appointment>, Error>;

/// One row that is not blank.
pub struct Row {
    /// From 1, or as a spreadsheet counts them.
    pub number: usize,
    /// Known even if the row makes no request.
    pub load: String,
    pub typed: Result<Typed, Error>,
}

/// What a row asks for, as far as that can be told without reading the log.
#[derive(Clone)]
pub struct Typed {
    pub facility: Name,
    /// Its times are as they were typed, and its details are in `load`.
    request: AppointmentRequest,
    load: Load,
    /// The same for rows with the very same load and details.
    pub load_digest: Hash,
    /// What release 9647447a makes of the row, if that differs. It names the row's marker and id, so both releases find those.
    pub misread: Option<Box<Typed>>,
}

/// `typed`, so many `weeks` later by the clocks of `zone`.
pub(crate) fn weeks_later(typed: &str, weeks: u32, zone: &TimeZone) -> Result<String, Error> {
    let first = TypedTime::parse(typed)?.in_zone(zone)?;
    if weeks == 0 {
        return Ok(first);
    }
    let later = Minute::parse(&first)?.wall_clock(zone).saturating_add(i64::from(weeks).weeks());
    TypedTime::parse(&later.to_string())?.in_zone(zone)
}

impl Row {
    pub fn new(
        number: usize,
        load: &str,
        request: Result<AppointmentRequest, Error>,
        reading: Reading,
    ) -> Self {
        // Every week of a series repeats the load, so one that is too long to book is cut.
        Self {
            number,
            load: load.chars().take(LOAD_BYTES_MAX).collect(),
            typed: request.and_then(|request| Typed::new(request, reading)),
        }
    }
}

impl Typed {
    fn new(mut request: AppointmentRequest, reading: Reading) -> Result<Self, Error> {
        let facility = Name::new("facility", &request.facility)?;
        let AppointmentRequest { start, latest_start, door, load_type, .. } = &request;
        let cells = [&request.facility, start].into_iter().chain(latest_start).chain(door).chain(load_type);
        require!(
            cells.map(String::len).max() <= Some(CELL_BYTES_MAX),
            "a name or a time has over {CELL_BYTES_MAX} bytes"
        );
        let load = Load::new(&request.load, request.details.take().as_ref())?
            .of_type(request.load_type.as_deref())?;
        if let Some(end) = request.latest_start.as_ref().filter(|_| reading == Reading::Present) {
            check_ends(&request.start, end)?;
        }
        request.latest_start = request.latest_start.map(|end| on_day_of(&request.start, &end));
        Ok(Self {
            facility,
            request,
            load_digest: Hash::of("load of a row", &Ask::of(None, &load)?.parsed),
            load,
            misread: None,
        })
    }

    pub fn times(&self) -> impl Iterator<Item = &String> {
        [&self.request.start].into_iter().chain(&self.request.latest_start)
    }

    pub fn needs_zone(&self) -> bool {
        self.times().any(|time| TypedTime::parse(time).is_ok_and(|time| time.needs_zone()))
    }

    /// The booking that it makes so many `weeks` later, by the clocks of `zone`.
    pub fn order(&self, weeks: u32, zone: &TimeZone) -> Result<Order, Error> {
        let mut request = self.request.clone();
        for time in [&mut request.start].into_iter().chain(&mut request.latest_start) {
            *time = weeks_later(time, weeks, zone)?;
        }
        let mut order = Order::carrying(
            self.load.clone(),
            &request,
            &mut Parsing { may_be_repeat: false, refusal: None },
        )?;
        order.misread =
            self.misread.as_ref().and_then(|it| Some(it.order(weeks, zone).ok()?.canonical().into()));
        Ok(order)
    }

    /// The same for every spelling of its names and times. Markers keep a digest of this, so it must not change.
    pub fn digest(&self) -> Hash {
        let AppointmentRequest { minutes, door, hold_seconds, .. } = &self.request;
        let time = |text: &String| {
            let read = TypedTime::parse(text)
                .and_then(|time| Ok((time.needs_zone(), time.in_zone(&TimeZone::UTC)?)));
            read.unwrap_or_else(|_| (true, text.clone()))
        };
        let door =
            door.as_ref().map(|door| Name::new("door", door).map_or(door.clone(), |it| it.folded().into()));
        let times = Vec::from_iter(self.times().map(time));
        Hash::of(
            "row as typed",
            &(self.facility.folded(), times, minutes, door, hold_seconds, self.load_digest),
        )
    }
}

/// Runs `row` again whenever it is refused for overload, until `gives_up_at`, which the batch's first refusal sets. Refusals come
/// at once, so a moment's overload would otherwise fail all the rows that are left.
pub(super) async fn outwait_overload<'a, T>(
    gives_up_at: &OnceLock<Instant>,
    row: impl Fn() -> BoxFuture<'a, Result<T, Error>>,
) -> Result<T, Error> {
    while gives_up_at.get().is_none_or(|at| Instant::now() < *at) {
        match client::with_retry_after(row()).await {
            (Err(Error::Client(Overloaded { .. } | Unsettled { .. })), Some(wait)) => {
                let now = Instant::now();
                sleep(wait.min(*gives_up_at.get_or_init(|| now + OVERLOAD_PATIENCE) - now)).await;
            }
            (outcome, _) => return outcome,
        }
    }
    // Only this last refusal tells the batch's caller when to come back.
    row().await
}

/// A row's key follows from what it asks for, so a sheet that is sorted or added to books nothing twice.
pub(super) fn key_of_row(order: &Order, batch_key: Option<&str>) -> Result<Option<String>, Error> {
    let (ask, batch_key) = (ask_of_row(order, None)?, batch_key.map(client::RequestKey::parse).transpose()?);
    Ok(batch_key.map(|key| Hash::of("row of a batch", &(key.as_str(), ask.as_marked())).to_string()))
}
