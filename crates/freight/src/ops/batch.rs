//! Many appointments at once: the rows of a spreadsheet, or a weekly series. Each is a booking of its own, with its own result.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::OnceLock;

use client::{Ending, Tx};
use futures::future::ready;
use futures::{FutureExt, StreamExt, stream};
use jiff::ToSpan;
use jiff::tz::TimeZone;
use proofs::claims::Label;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::error::require;
use crate::model::name::Name;
use crate::model::time::Minute;
use crate::ops::batch_row::{AT_ONCE, Outcome, ask_of_row, key_of_row, outwait_overload};
use crate::ops::booking::{Booking, Order, Source};
use crate::ops::doors::Placing;
use crate::ops::limited::Limited;
use crate::ops::load::LOAD_BYTES_MAX;
use crate::ops::sheet::{SheetRow, read_sheet};
use crate::ops::site::no_facility;
use crate::ops::write::{Ask, Written, key_of_part};
use crate::typed::{TypedTime, on_day_of};
use crate::{Appointment, AppointmentRequest, Error, Freight, Saved};

const BOOKINGS_MAX: usize = 10_000;
pub(crate) const WEEKS_MAX: u32 = 260;

/// What is to be booked. It has `appointments` or `csv`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct BatchRequest {
    /// A time with no offset is read by its facility's clocks.
    pub appointments: Vec<AppointmentRequest>,
    /// A spreadsheet with the columns `facility`, `start` and `load`, and perhaps `day`, `minutes`, `door`, `load_type` and
    /// `latest_start`. Every other column goes into the details.
    pub csv: Option<String>,
    /// Book each in this many weeks running, at the same time by its facility's clocks.
    #[schema(minimum = 1, maximum = 260)]
    #[serde(deserialize_with = "crate::whole_or_none")]
    pub weeks: Option<u32>,
    /// Say what would happen now, and change nothing.
    pub dry_run: bool,
    /// Make only this many of the bookings, so that a caller can show progress.
    #[schema(minimum = 1, maximum = 10000)]
    #[serde(deserialize_with = "crate::whole_or_none")]
    pub limit: Option<usize>,
    /// How many bookings earlier requests for the same batch have dealt with.
    #[schema(maximum = 10000)]
    #[serde(deserialize_with = "crate::model::number::whole")]
    pub offset: usize,
}

/// What became of each booking of a batch.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Batch {
    /// How many bookings the whole batch has.
    pub total: usize,
    /// By row, and then by week.
    pub rows: Vec<BatchRow>,
}

/// What became of one row in one week.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct BatchRow {
    /// From 1, or as a spreadsheet counts its rows.
    pub row: usize,
    /// From 1.
    pub week: u32,
    /// The load that the row names, whatever its result.
    pub load: String,
    pub result: RowResult,
    /// Why it was not booked. Empty if it was.
    pub message: String,
    /// As it is now. In a dry run, one that is `free` has an empty id.
    pub appointment: Option<Appointment>,
}

/// From best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RowResult {
    Booked,
    /// An earlier run had booked it.
    Already,
    /// In a dry run, it would have been booked.
    Free,
    Taken,
    Denied,
    Invalid,
    Failed,
    /// It may have been booked. Run the batch again.
    Unknown,
}

impl std::fmt::Display for RowResult {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(f)
    }
}

impl BatchRequest {
    fn rows(&self) -> Result<Vec<SheetRow>, Error> {
        require!(self.csv.is_some() == self.appointments.is_empty(), "give either appointments or csv");
        let listed = (1..).zip(&self.appointments).map(|(number, it)| SheetRow {
            number,
            load: it.load.clone(),
            request: Ok(it.clone()),
        });
        self.csv.as_deref().map_or_else(|| Ok(listed.collect()), read_sheet)
    }
}

impl BatchRow {
    fn new((row, week): (&SheetRow, u32), outcome: Outcome) -> Self {
        // Every week of a series repeats the load, so one that is too long to book is cut.
        let (row, load) = (row.number, row.load.chars().take(LOAD_BYTES_MAX).collect());
        let message = outcome.as_ref().err().map(Error::to_string).unwrap_or_default();
        let result = match &outcome {
            Ok(Saved { value: now, .. }) if !now.state.holds_door() => {
                let message = format!("It was booked under this request key, and is now {}.", now.state);
                return Self {
                    row,
                    week,
                    load,
                    result: RowResult::Failed,
                    message,
                    appointment: Some(now.clone()),
                };
            }
            Ok(Saved { is_repeat: true, .. }) => RowResult::Already,
            Ok(Saved { height: None, .. }) => RowResult::Free,
            Ok(_) => RowResult::Booked,
            Err(Error::Taken(_)) => RowResult::Taken,
            Err(Error::Client(why)) if why.ending() == Ending::Unknown => RowResult::Unknown,
            Err(Error::Client(why)) if why.ending() == Ending::Denied => RowResult::Denied,
            Err(Error::Client(why)) if why.ending() == Ending::Failed => RowResult::Failed,
            Err(_) => RowResult::Invalid,
        };
        Self { row, week, load, result, message, appointment: outcome.ok().map(|it| it.value) }
    }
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

impl Freight {
    /// Books each row.
    ///
    /// Running it again books only what is missing: a row whose appointment still stands is left alone,
    /// even if that has been moved or edited. Under one `request_key`, each row keeps its first result, a refusal included.
    pub async fn book_batch(&self, batch: &BatchRequest, request_key: Option<&str>) -> Result<Batch, Error> {
        let request_key = request_key.filter(|_| !batch.dry_run);
        key_of_part(request_key, 0)?;
        require!(
            batch.limit.is_none_or(|limit| (1..=BOOKINGS_MAX).contains(&limit))
                && batch.offset <= BOOKINGS_MAX,
            "limit is at least 1, and neither it nor offset is over {BOOKINGS_MAX}"
        );
        let sheet = batch.rows()?;
        let (mut orders, limited) = Box::pin(self.orders(batch, &sheet, request_key)).await?;
        // A row that any door will do for must not take the one door that another names.
        orders.sort_by_key(|(_, order)| order.as_ref().ok().map(|it| it.wanted.freedom()));
        let (total, mut rows, mut valid) = (orders.len(), Vec::new(), Vec::new());
        for (origin, order) in orders.into_iter().skip(batch.offset).take(batch.limit.unwrap_or(total)) {
            match order {
                Ok(order) => valid.push((origin, order)),
                Err(why) => rows.push(BatchRow::new(origin, Err(why))),
            }
        }
        let (recent, mut planned, mut left) = (&self.at_tip(), Vec::new(), &valid[..]);
        let gives_up_at = OnceLock::new();
        while let Some((_, first)) = left.first() {
            let (wave, later) =
                left.split_at(left.partition_point(|(_, it)| it.wanted.freedom() == first.wanted.freedom()));
            let sharing = wave.iter().map(|(_, order)| order).enumerate();
            let sharing = sharing.filter(|(_, it)| !batch.dry_run && limited.contains(&it.facility.label()));
            let sharing = Vec::from_iter(sharing);
            let mut shared =
                Limited { freight: self, request_key, gives_up_at: &gives_up_at }.book(sharing).boxed().await;
            let mut bookings = Vec::new();
            for (index, (_, order)) in wave.iter().enumerate() {
                if let Some(outcome) = shared.remove(&index) {
                    bookings.push(ready(outcome).boxed());
                    continue;
                }
                let row = move || match batch.dry_run {
                    true => async move { recent.foresee(order, &mut Vec::new()).await }.boxed(),
                    false => async move { self.book_row(order, request_key).boxed().await }.boxed(),
                };
                bookings.push(outwait_overload(&gives_up_at, row).boxed());
            }
            let outcomes: Vec<_> = stream::iter(bookings).buffered(AT_ONCE).collect().await;
            for ((origin, order), mut outcome) in wave.iter().zip(outcomes) {
                // What is free by itself may be wanted by an earlier row.
                if batch.dry_run && outcome.as_ref().is_ok_and(|it| !it.is_repeat) {
                    outcome = recent.foresee(order, &mut planned).await;
                }
                rows.push(BatchRow::new(*origin, outcome));
            }
            left = later;
        }
        rows.sort_by_key(|it| (it.row, it.week));
        Ok(Batch { total, rows })
    }

    /// Each row in each week, and the facilities that have a daily limit.
    async fn orders<'a>(
        &self,
        batch: &BatchRequest,
        rows: &'a [SheetRow],
        request_key: Option<&str>,
    ) -> Result<(Vec<((&'a SheetRow, u32), Result<Order, Error>)>, BTreeSet<Label>), Error> {
        let weeks = batch.weeks.unwrap_or(1);
        require!((1..=WEEKS_MAX).contains(&weeks), "a series has 1 to {WEEKS_MAX} weeks");
        require!(
            rows.len() * weeks as usize <= BOOKINGS_MAX,
            "a batch has at most {BOOKINGS_MAX} bookings: split it"
        );

        let names =
            rows.iter().filter_map(|row| Name::new("facility", &row.request.as_ref().ok()?.facility).ok());
        let names = Vec::from_iter(BTreeMap::from_iter(names.map(|name| (name.label(), name))).into_values());
        let mut limited = BTreeSet::new();
        let read_zones = async {
            let (snapshot, mut zones) = (&self.snapshot().await?, BTreeMap::new());
            let titles = Vec::from_iter(self.titles(snapshot, &names, None).await?.into_iter().flatten());
            for site in self.sites(snapshot, &titles).await? {
                let published = self.published(&site).await;
                if published.as_ref().is_ok_and(|it| it.schedule.plan.limit_per_day.is_some()) {
                    limited.insert(site.id().label());
                }
                zones.insert(site.id().label(), published.map(|it| it.schedule.zone.clone()));
            }
            Ok(zones)
        };
        let zones = read_zones.await.map_err(|trouble: Error| trouble.under_key(request_key))?;

        let (mut orders, mut seen) = (Vec::new(), HashMap::new());
        let mut order = |SheetRow { number, request, .. }: &SheetRow, week| {
            let mut request = request.clone()?;
            let facility = Name::new("facility", &request.facility)?;
            let zone = &zones.get(&facility.label()).ok_or_else(|| no_facility(&facility))?.clone()?;
            request.latest_start = request.latest_start.map(|end| on_day_of(&request.start, &end));
            for time in [&mut request.start].into_iter().chain(&mut request.latest_start) {
                *time = weeks_later(time, week, zone)?;
            }
            let mut order = Order::parse(&request, &mut self.parsing(None))?;
            order.source = if batch.dry_run { Source::DryRun } else { Source::Batch };
            let first = *seen.entry(Ask::of(None, &order.canonical())?.parsed).or_insert(*number);
            require!(first == *number, "row {first} asks for the very same appointment");
            Ok(order)
        };
        for row in rows {
            orders.extend((0..weeks).map(|week| ((row, week + 1), order(row, week))));
        }
        Ok((orders, limited))
    }

    async fn book_row(&self, order: &Order, request_key: Option<&str>) -> Outcome {
        let key = key_of_row(order, request_key)?;
        self.book_order(&ask_of_row(order, key.as_deref())?, order).await
    }

    /// Decides `order` as a booking does, after those that are `planned`, and sends nothing.
    async fn foresee(&self, order: &Order, planned: &mut Vec<Placing>) -> Outcome {
        let (ask, earlier) = (&Ask::of(None, &order.canonical())?.sealing(), &*planned);
        let body = |tx: Tx| async move { self.decide_booking(&tx, ask, order, earlier).await }.boxed();
        match self.rehearse(ask, body).boxed().await? {
            Written::Now(Booking::Found(found), _) => Ok(*found),
            Written::Now(Booking::New(placing), _) => {
                let foreseen = Appointment { id: String::new(), ..placing.foreseen(order.load.clone()) };
                planned.push(*placing);
                Ok(Saved::now(foreseen, None))
            }
            Written::Earlier(..) => unreachable!("a request with no key has no marker"),
        }
    }
}
