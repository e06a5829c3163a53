//! Many appointments at once: the rows of a spreadsheet, or a weekly series. Each is a booking of its own, with its own result.

mod binding;
mod foresight;
mod former;
mod key;
mod rounds;
mod steps;
mod sync;
mod unbound;
mod weight;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, OnceLock};

use async_recursion::async_recursion as boxed;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use client::{Ending, Kind};
use futures::future::ready;
use futures::{FutureExt, StreamExt, stream};
use jiff::tz::TimeZone;
use proofs::claims::Label;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use utoipa::ToSchema;

use self::foresight::Step;
use self::key::{BatchKey, Zones};
use self::steps::Steps;
use crate::error::require;
use crate::json::json;
use crate::model::ask::key_of_part;
use crate::model::day::needs_order;
use crate::model::load::Load;
use crate::model::name::Name;
use crate::model::same::{by_load, respell_numbers};
use crate::model::site::{Site, no_facility};
use crate::model::time::Span;
use crate::model::zone;
use crate::ops::limited::{AT_ONCE, Limited, Outcome, outwait_overload};
use crate::rules::order::{Doubt, DryRunSays, Order, Source, ask_of_row, introduce};
use crate::rules::turns::{limited_reach, neighbours, rank, whole_pages};
use crate::rules::twin::other_appointment;
use crate::sheet::columns::{Choices, folded};
use crate::sheet::dates::DateOrder;
use crate::sheet::grid::Grid;
use crate::sheet::reader::{Cells, Sheet, read_sheet};
use crate::sheet::row::{BOOKINGS_MAX, Row, Typed, key_of_row, marker_of};
use crate::sheet::workbook::Opened;
use crate::typed::Reading;
use crate::{Appointment, AppointmentRequest, Difference, Error, Freight, Saved, StopChange};

pub(crate) const WEEKS_MAX: u32 = 260;

/// What is to be booked. It has `appointments`, `csv` or `xlsx`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct BatchRequest {
    /// A time with no offset is read by its facility's clocks.
    #[serde(deserialize_with = "or_default")]
    pub appointments: Vec<AppointmentRequest>,
    /// A spreadsheet with the columns `facility`, `start` and `load`, and perhaps `day`, `minutes`, `door`, `load_type`,
    /// `latest_start` and `hold_seconds`. Another column goes into the details only if it is in `share`.
    pub csv: Option<String>,
    /// An Excel workbook in base64, in place of `csv`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub xlsx: Option<String>,
    /// Which sheet of `xlsx`, if it has several.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sheet: Option<String>,
    /// The heading of each field that the spreadsheet has under another name, as in `{"load": "Order #"}`. The fields are those of `csv`,
    /// and `stop`, `end`, `status`, `cancelled` and `time_zone`.
    #[serde(deserialize_with = "or_default", skip_serializing_if = "BTreeMap::is_empty")]
    pub columns: BTreeMap<String, String>,
    /// How to read a date such as `01/12/27`. Without it, only a date that has one meaning is taken.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub date_order: Option<DateOrder>,
    /// The columns that go into the private fields, which only this broker can read.
    #[serde(deserialize_with = "or_default", skip_serializing_if = "Vec::is_empty")]
    pub private: Vec<String>,
    /// Make each row's `load` and `stop` match, as `PUT /v1/loads/{load}/stops/{stop}` does. A row whose status is Cancelled cancels its stop.
    #[serde(deserialize_with = "or_default", skip_serializing_if = "std::ops::Not::not")]
    pub sync: bool,
    /// With `sync`, as for one stop.
    #[serde(deserialize_with = "or_default", skip_serializing_if = "std::ops::Not::not")]
    pub give_up_approval: bool,
    /// With `sync`, as for one stop.
    #[serde(deserialize_with = "or_default", skip_serializing_if = "std::ops::Not::not")]
    pub rebook: bool,
    /// The columns of `csv` that go into the details, which the facility's owner can read. Any other stays with this gateway.
    /// Send it even if it is empty: a gateway of release 0.2.0, which would share every column, then refuses the request.
    #[serde(deserialize_with = "or_default")]
    pub share: Vec<String>,
    /// The columns of `csv` that do not bear on a booking, though their names suggest a time zone, a door, an end or a status.
    #[serde(deserialize_with = "or_default", skip_serializing_if = "Vec::is_empty")]
    pub ignore: Vec<String>,
    /// Book a row even if its load has an appointment at that facility that no row describes.
    #[serde(deserialize_with = "or_default", skip_serializing_if = "std::ops::Not::not")]
    pub second_door: bool,
    /// Book each in this many weeks running, at the same time by its facility's clocks.
    #[schema(minimum = 1, maximum = 260)]
    #[serde(deserialize_with = "crate::whole_or_none")]
    pub weeks: Option<u32>,
    /// Say what would happen now, and change nothing.
    #[serde(deserialize_with = "or_default")]
    pub dry_run: bool,
    /// A dry run then foresees each as a single booking under this call's request key, and not as a row.
    #[serde(deserialize_with = "or_default", skip_serializing_if = "std::ops::Not::not")]
    pub alone: bool,
    /// Make only this many of the bookings, so that a caller can show progress.
    #[schema(minimum = 1, maximum = 10000)]
    #[serde(deserialize_with = "crate::whole_or_none")]
    pub limit: Option<usize>,
    /// How many bookings earlier requests for the same batch have dealt with.
    #[schema(maximum = 10000)]
    #[serde(deserialize_with = "crate::model::number::whole_or_zero")]
    pub offset: usize,
    /// The typed cells of `xlsx`, once that has been opened.
    #[doc(hidden)]
    #[serde(skip)]
    pub grid: Option<Arc<Grid>>,
}

/// Null counts as left out.
fn or_default<'de, T: Deserialize<'de> + Default, D: serde::Deserializer<'de>>(
    from: D,
) -> Result<T, D::Error> {
    Option::deserialize(from).map(Option::unwrap_or_default)
}

/// What became of each booking of a batch.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Batch {
    /// How many bookings the whole batch has.
    pub total: usize,
    /// By row, and then by week.
    pub rows: Vec<BatchRow>,
    /// The columns of `csv` that go into the details.
    #[serde(default)]
    pub shared: Vec<String>,
    /// Those that go into the private fields.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub private: Vec<String>,
    /// Its other columns, which the facility's owner is not shown.
    #[serde(default)]
    pub left_out: Vec<String>,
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
    /// With `sync`, the stop that the row names.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub stop: Option<String>,
    /// With `sync`, what was done, or would be. A row that is refused has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub change: Option<StopChange>,
    /// With `sync`, how that changes the appointment that the stop had.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub differences: Vec<Difference>,
    /// With `sync`, whether the stop takes an appointment that its load had already.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub adopted: bool,
    /// With `sync`, whether the stop needs a dispatcher though its row is not refused: its appointment is stranded, or the
    /// facility's owner has moved that from where the row asks.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub out_of_step: bool,
    /// Why it was not booked. Empty if it was, unless a sync has something to report.
    pub message: String,
    /// As it is now. In a dry run, one that is `free` has an empty id.
    pub appointment: Option<Appointment>,
    /// The id of another appointment of its load, if it is refused because of that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub other: Option<String>,
    /// Whether it is refused since that was its request key's first answer, which may no longer be true.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub repeat: bool,
}

/// How a request key may know a batch. The same text has another digest by each.
#[derive(Clone, Copy, PartialEq)]
enum Spelling {
    Present,
    /// As release 0.2.0 did: with numbers as they were sent, and without the rows that it could not read.
    First,
}

/// From best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RowResult {
    Booked,
    /// A sync has cancelled it.
    Done,
    /// An earlier run had booked it, or it needed no change.
    Already,
    /// In a dry run, it would have been booked or changed.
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

/// A row, and one of its weeks, from 1.
type Origin<'a> = (&'a Row, u32);

/// Each facility that a batch names.
type Facilities = BTreeMap<Label, (Name, Zones)>;

/// Those of a batch's facilities that exist.
type Sites = BTreeMap<Label, Arc<Site>>;

fn site_of<'a>(sites: &'a Sites, order: &Order) -> Option<&'a Site> {
    sites.get(&order.facility.label()).map(|site| &**site)
}

fn is_limited(sites: &Sites, order: &Order) -> bool {
    site_of(sites, order).and_then(|site| site.published.as_ref()?.schedule.plan.limit_per_day).is_some()
}

fn window(sites: &Sites, order: &Order) -> Span {
    order.wanted.sized(site_of(sites, order).and_then(|site| site.published.as_ref())).window()
}

/// Numbers `orders`, and splits them so that the transactions of different groups cannot conflict by a guard, or more than once by a lock.
fn conflicting<'a>(orders: &[&'a Order], sites: &Sites) -> Vec<Vec<(usize, &'a Order)>> {
    let (limited, others) =
        orders.iter().copied().enumerate().partition(|(_, order)| is_limited(sites, order));
    let groups = [limited].into_iter().chain(by_load(others, |(_, order)| ((), &order.load)));
    let reach = |order: &Order| match is_limited(sites, order) {
        true => limited_reach(order),
        false => whole_pages(window(sites, order)),
    };
    groups.flat_map(|rows| neighbours(rows, reach)).collect()
}

/// Those of `rows` that compete with others, as far as that bears on this step. They are in the order in which they choose.
fn contested<'a>(rows: &'a mut [(Step, Origin, Order)], sites: &Sites) -> Vec<(Step, &'a mut Order)> {
    let reach =
        |order: &Order| if is_limited(sites, order) { limited_reach(order) } else { window(sites, order) };
    let mut numbers = BTreeSet::new();
    for group in neighbours(rows.iter().map(|(.., order)| order).enumerate().collect(), reach) {
        if let Some(last @ 1..) = group.iter().rposition(|(nth, _)| rows[*nth].0 == Step::This) {
            numbers.extend(group[..=last].iter().map(|(nth, _)| *nth));
        }
    }
    let rows = rows.iter_mut().enumerate().filter(|(nth, _)| numbers.contains(nth));
    rows.map(|(_, (step, _, order))| (*step, order)).collect()
}

/// Each of `rows` in each week, by the clocks that `zone_of` gives it.
fn each_week<'a>(
    rows: &'a [Row],
    (weeks, may_take_second_doors): (u32, bool),
    zone_of: impl Fn(&Typed) -> Result<TimeZone, Error>,
) -> impl Iterator<Item = (Origin<'a>, Result<Order, Error>)> {
    let (mut seen, mut alike) = (HashMap::new(), HashMap::new());
    let mut order = move |Row { number, typed, .. }: &Row, week| {
        let typed = typed.as_ref().map_err(Error::clone)?;
        let mut order = typed.order(week, &zone_of(typed)?)?;
        let Order { facility, wanted, hold_seconds, .. } = &order;
        let place = json(&(facility.folded(), wanted.canonical(), wanted.latest.since_epoch(), hold_seconds));
        let first = *seen.entry((place.clone(), marker_of(&order))).or_insert(*number);
        require!(first == *number, "row {first} asks for the very same appointment");
        if !order.is_wrong() && !may_take_second_doors {
            let readings =
                order.load.readings().into_iter().map(|load| Load { load, ..order.load.clone() }.likeness());
            let firsts = readings.map(|same| *alike.entry((place.clone(), same)).or_insert(*number));
            let first = firsts.fold(*number, usize::min);
            let why = format!(
                "row {first} asks for the same appointment, but for spelling or for columns that are not shared. If the load needs \
                 both doors, ask for a second one (`second_door`, `--second-door`)"
            );
            order.doubt = order.doubt.or((first != *number).then_some(Doubt::Unsure(why)));
        }
        Ok(order)
    };
    let origins = rows.iter().flat_map(move |row| (1..=weeks).map(move |week| (row, week)));
    origins.map(move |(row, week)| ((row, week), order(row, week - 1)))
}

fn yields(order: &Order) -> bool {
    matches!(order.forecast, Some(DryRunSays::Yields(_)))
}

fn present_zone(zones: &Zones) -> Result<TimeZone, Error> {
    zone::named(zones.as_ref().map_err(Error::clone)?.last().expect("a plan has a zone"))
}

impl BatchRequest {
    fn rows(&self, weeks: u32, reading: Reading) -> Result<Sheet, Error> {
        require!(self.csv.is_some() == self.appointments.is_empty(), "give either appointments or csv");
        require!((1..=WEEKS_MAX).contains(&weeks), "a series has 1 to {WEEKS_MAX} weeks");
        let sheet = match &self.csv {
            Some(csv) => {
                let cells = if reading == Reading::Present { self.cells(csv) } else { Cells::Text(csv) };
                read_sheet(cells, reading, self.choices())?
            }
            None => {
                require!(
                    self.share.is_empty() && self.ignore.is_empty(),
                    "only a csv has columns to share or ignore"
                );
                require!(
                    self.private.is_empty()
                        && self.columns.is_empty()
                        && self.date_order.is_none()
                        && !self.sync,
                    "only a csv or an xlsx can be synced, or has private columns, headings or an order of dates"
                );
                let listed = (1..).zip(&self.appointments).take(BOOKINGS_MAX + 1);
                let rows =
                    listed.map(|(number, it)| Row::new(number, &it.load, Typed::new(it.clone(), reading)));
                Sheet { rows: rows.collect(), ..Sheet::default() }
            }
        };
        require!(
            sheet.rows.len() * weeks as usize <= BOOKINGS_MAX,
            "a batch has at most {BOOKINGS_MAX} bookings: split it"
        );
        Ok(sheet)
    }

    fn cells<'a>(&'a self, csv: &'a str) -> Cells<'a> {
        self.grid.as_deref().map_or(Cells::Text(csv), Cells::Typed)
    }

    fn choices(&self) -> Choices<'_> {
        let Self { share, private, ignore, columns, date_order, sync, .. } = self;
        Choices { share, private, ignore, headings: Some(columns), date_order: *date_order, has_stops: *sync }
    }

    /// The same with the sheet of its workbook opened, if it has a workbook. Its `csv` is then what release 0.3.0 read.
    async fn unpacked(&self) -> Result<Option<Self>, Error> {
        let Some(xlsx) = &self.xlsx else { return Ok(None) };
        client::reserve(weight::UNPACKING_BYTES).await;
        require!(
            self.csv.is_none() && self.appointments.is_empty(),
            "give only one of appointments, csv and xlsx"
        );
        let file = BASE64_STANDARD
            .decode(xlsx)
            .map_err(|_| Error::Invalid("xlsx is a workbook's bytes in base64".into()))?;
        let opened = Opened::new(&file, self.sheet.as_deref())?;
        Ok(Some(Self {
            csv: Some(opened.to_csv()?),
            grid: Some(opened.grid.into()),
            xlsx: None,
            ..self.clone()
        }))
    }

    /// The same with one spelling for each number in its details, unless that is no change.
    fn respelled(&self) -> Option<Self> {
        let mut batch = Some(self).filter(|it| !it.appointments.is_empty())?.clone();
        let details =
            batch.appointments.iter_mut().flat_map(|it| &mut it.details).flat_map(|it| it.values_mut());
        details.fold(false, |any, value| respell_numbers(value) | any).then_some(batch)
    }
}

impl BatchRow {
    fn new((row, week): Origin, outcome: Outcome) -> Self {
        let outcome = outcome.map(|mut it| Saved { value: it.current.take().unwrap_or(it.value), ..it });
        let message = outcome.as_ref().err().map(Error::to_string).unwrap_or_default();
        let result = match &outcome {
            Ok(Saved { value: now, .. }) if !now.state.holds_door() => {
                let message = format!("It was booked under this request key, and is now {}.", now.state);
                return Self {
                    appointment: Some(now.clone()),
                    ..Self::saying((row, week), RowResult::Failed, message)
                };
            }
            Ok(Saved { is_repeat: true, .. }) => RowResult::Already,
            Ok(Saved { height: None, .. }) => RowResult::Free,
            Ok(_) => RowResult::Booked,
            Err(why) if why.kind() == Kind::Taken => RowResult::Taken,
            Err(why) => match why.kind().ending() {
                Ending::Unknown => RowResult::Unknown,
                Ending::Denied => RowResult::Denied,
                Ending::Failed => RowResult::Failed,
                Ending::Invalid => RowResult::Invalid,
            },
        };
        let repeat = matches!(outcome, Err(Error::Replayed(_)));
        Self {
            appointment: outcome.ok().map(|it| it.value),
            repeat,
            ..Self::saying((row, week), result, message)
        }
    }

    fn saying((row, week): Origin, result: RowResult, message: String) -> Self {
        let (load, other) = (row.load.clone(), other_appointment(&message));
        let (stop, change, differences, adopted, appointment, repeat) = Default::default();
        Self {
            row: row.number,
            week,
            load,
            result,
            stop,
            change,
            differences,
            adopted,
            out_of_step: false,
            message,
            appointment,
            other,
            repeat,
        }
    }
}

impl Freight {
    /// Books each row, or with `sync` makes each row's stop match.
    ///
    /// Running it again books only what is missing: a row whose appointment still stands is left alone,
    /// even if that has been moved or edited, and one whose load has any other appointment there is refused. Under a `request_key` the batch is one request, whatever its `offset` and `limit`:
    /// each row keeps its first result, a refusal included, and other rows are refused.
    #[boxed]
    pub async fn book_batch(&self, batch: &BatchRequest, request_key: Option<&str>) -> Result<Batch, Error> {
        let arrival = batch.sync.then(|| self.known().stop_turns.arrive(true));
        let unpacked = client::in_passing(batch.unpacked().boxed()).await?;
        let batch = unpacked.as_ref().unwrap_or(batch);
        client::reserve(batch.expanded_bytes()).await;
        require!(
            batch.sync || !batch.rebook && !batch.give_up_approval,
            "only a sync can rebook, or give up an approval"
        );
        let mut ended = match arrival {
            Some(arrival) => self.sync_sheet(arrival, batch, request_key).boxed().await?,
            None => self.book_either_way(batch, request_key).boxed().await?,
        };
        let lacks_order = |it: &&mut BatchRow| batch.csv.is_some() && needs_order(&it.message);
        for row in ended.rows.iter_mut().filter(lacks_order) {
            row.message += " Or state the order of the sheet's dates (`date_order`, `--date-order`).";
        }
        Ok(ended)
    }

    async fn book_either_way(&self, batch: &BatchRequest, request_key: Option<&str>) -> Result<Batch, Error> {
        let respelled = request_key.filter(|_| self.respells_numbers()).and_then(|_| batch.respelled());
        let present =
            self.book_spelled(respelled.as_ref().unwrap_or(batch), Spelling::Present, request_key).boxed();
        match present.await {
            Err(reused) if reused.kind() == Kind::KeyReused => {
                self.book_spelled(batch, Spelling::First, request_key).boxed().await
            }
            ended => ended,
        }
    }

    async fn book_spelled(
        &self,
        batch: &BatchRequest,
        spelling: Spelling,
        request_key: Option<&str>,
    ) -> Result<Batch, Error> {
        let (own_key, request_key) =
            (request_key.filter(|_| batch.alone), request_key.filter(|_| !batch.dry_run));
        key_of_part(request_key, 0)?;
        require!(
            batch.limit.is_none_or(|limit| (1..=BOOKINGS_MAX).contains(&limit))
                && batch.offset <= BOOKINGS_MAX,
            "limit is at least 1, and neither it nor offset is over {BOOKINGS_MAX}"
        );
        let (weeks, gives_up_at) = (batch.weeks.unwrap_or(1), OnceLock::new());
        let (Sheet { rows: sheet, columns }, digest, binding) =
            self.rows_of(batch, weeks, (request_key, spelling)).boxed().await?;
        let steps = Steps::new(batch, weeks, &sheet);
        let read = self.facilities_of([&sheet, steps.rows()]).boxed().await;
        let (facilities, sites) = read.map_err(|it| it.under_key(request_key))?;
        let key = request_key.map(|key| BatchKey { freight: self, key, weeks, gives_up_at: &gives_up_at });
        let begun = &self.known().batches;
        let mut usable = steps.usable(begun, digest, &facilities);
        if !batch.dry_run {
            let shared = steps.share(self, digest, &facilities, usable).boxed().await;
            usable = shared.map_err(|it| it.of_one_part().under_key(request_key))?;
        }
        if let Some(key) = key {
            usable = key.bind((&sheet, digest, &binding), &facilities, usable).boxed().await?;
        }
        let mut orders = Self::orders(&sheet, (weeks, batch.second_door), &facilities, key).boxed().await;
        steps.sort(&mut orders, &facilities, &usable);
        let source = match batch.dry_run {
            true if batch.alone => Source::DryRunAlone,
            true => Source::DryRun,
            false => Source::Batch,
        };
        let (must_be_first, searching) =
            (!batch.second_door && source != Source::DryRunAlone, self.searching());
        let freight = if must_be_first { &searching } else { self };
        let private_columns = Arc::new(folded(&columns.private));
        for order in orders.iter_mut().flat_map(|(_, order)| order) {
            (order.source, order.must_be_first) = (source, must_be_first);
            order.private_columns = Some(private_columns.clone());
            let plan = site_of(&sites, order).and_then(|site| site.published.as_ref());
            if let Some(wanted) =
                plan.filter(|_| batch.csv.is_some()).and_then(|plan| order.wanted.with_door_of(plan))
            {
                order.misread = order.misread.take().or_else(|| Some(json(&order.canonical()).into()));
                order.wanted = wanted;
            }
        }
        introduce(orders.iter_mut().flat_map(|(_, order)| order).filter(|order| !order.is_wrong()));

        steps.note(begun, digest, usable);

        let (total, mut rows, mut valid) = (orders.len(), Vec::new(), Vec::new());
        let asked = batch.offset..batch.offset + batch.limit.unwrap_or(total);
        // Nothing of a dry run is in the log, so the bookings before its offset are foreseen again.
        for (nth, (origin, order)) in
            orders.into_iter().enumerate().skip(if batch.dry_run { 0 } else { asked.start })
        {
            let step = if asked.contains(&nth) { Step::This } else { Step::Other };
            match order {
                Ok(order) => valid.push((step, origin, order)),
                Err(why) => rows.extend((step == Step::This).then(|| BatchRow::new(origin, Err(why)))),
            }
        }
        valid.sort_by_cached_key(|(_, (row, week), order)| {
            (rank(order, site_of(&sites, order)), row.number, *week)
        });
        valid.truncate(valid.iter().rposition(|(step, ..)| *step == Step::This).map_or(0, |last| last + 1));
        if !batch.dry_run {
            freight
                .forecast(contested(&mut valid, &sites))
                .boxed()
                .await
                .map_err(|it| it.under_key(request_key))?;
            valid.retain(|(step, ..)| *step == Step::This);
            valid.sort_by_key(|(.., order)| yields(order));
        }
        let orders = &Vec::from_iter(valid.iter().map(|(.., order)| order));
        let outcomes = match batch.dry_run {
            true => freight.dry_run(orders, own_key).boxed().await?,
            false => freight.book_rows(orders, &sites, request_key, &gives_up_at).boxed().await,
        };
        let ended = valid.iter().zip(outcomes).filter(|((step, ..), _)| *step == Step::This);
        rows.extend(ended.map(|((_, origin, _), outcome)| BatchRow::new(*origin, outcome)));
        rows.sort_by_key(|it| (it.row, it.week));
        Ok(Batch {
            total,
            rows,
            shared: columns.shared,
            private: columns.private,
            left_out: columns.left_out,
        })
    }

    /// Those of `orders` that yield are last, and wait for the others.
    async fn book_rows(
        &self,
        orders: &[&Order],
        sites: &Sites,
        request_key: Option<&str>,
        gives_up_at: &OnceLock<Instant>,
    ) -> Vec<Outcome> {
        let ((first, last), mut outcomes) =
            (orders.split_at(orders.partition_point(|it| !yields(it))), Vec::new());
        for wave in [first, last] {
            let sharing = conflicting(wave, sites);
            let mut shared = Limited { freight: self, request_key, gives_up_at }.book(sharing).boxed().await;
            let mut bookings = Vec::new();
            for (index, order) in wave.iter().enumerate() {
                bookings.push(match shared.remove(&index) {
                    Some(outcome) => ready(outcome).boxed(),
                    None => outwait_overload(gives_up_at, move || self.book_row(order, request_key).boxed())
                        .boxed(),
                });
            }
            outcomes.extend(stream::iter(bookings).buffered(AT_ONCE).collect::<Vec<_>>().await);
        }
        outcomes
    }

    /// The facilities of both `readings` of a batch.
    async fn facilities_of(&self, readings: [&[Row]; 2]) -> Result<(Facilities, Sites), Error> {
        let mut facilities = Facilities::new();
        for Typed { facility, .. } in readings.into_iter().flatten().flat_map(|row| &row.typed) {
            facilities
                .entry(facility.label())
                .or_insert_with(|| (facility.clone(), Err(no_facility(facility))));
        }
        let (snapshot, mut sites) = (&self.snapshot().await?, Sites::new());
        let names = Vec::from_iter(facilities.values().map(|(name, _)| name.clone()));
        let titles = Vec::from_iter(self.titles(snapshot, &names, None).await?.into_iter().flatten());
        for site in self.sites(snapshot, &titles).await? {
            let zones = self.published(&site).await.map(|it| {
                [it.earlier_clocks.time_zones(), vec![it.schedule.plan.time_zone.clone()]].concat()
            });
            facilities.entry(site.id().label()).and_modify(|facility| facility.1 = zones);
            sites.insert(site.id().label(), site);
        }
        Ok((facilities, sites))
    }

    /// Each row in each week.
    async fn orders<'a>(
        rows: &'a [Row],
        (weeks, may_take_second_doors): (u32, bool),
        facilities: &Facilities,
        key: Option<BatchKey<'_>>,
    ) -> Vec<(Origin<'a>, Result<Order, Error>)> {
        let needs_zone = |row: &Typed| weeks > 1 || row.needs_zone();
        let (mut local, mut reads) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for row in rows.iter().flat_map(|row| &row.typed).filter(|row| needs_zone(row)) {
            local.entry(row.facility.label()).or_default().push(row);
        }
        for (label, local) in &local {
            let (name, zones) = &facilities[label];
            let zone = match key {
                Some(key) => Error::noting_replay(key.zone(name, zones, local)).boxed(),
                None => ready(present_zone(zones)).boxed(),
            };
            reads.push(async move { (label.clone(), zone.await) }.boxed());
        }
        let zones: BTreeMap<_, _> = stream::iter(reads).buffer_unordered(AT_ONCE).collect().await;
        let zone_of = |row: &Typed| {
            if needs_zone(row) { zones[&row.facility.label()].clone() } else { Ok(TimeZone::UTC) }
        };
        each_week(rows, (weeks, may_take_second_doors), zone_of).collect()
    }

    async fn book_row(&self, order: &Order, request_key: Option<&str>) -> Outcome {
        let key = key_of_row(order, request_key)?;
        Error::noting_replay(self.book_order(&ask_of_row(order, key.as_deref())?, order).boxed()).await
    }
}
