//! One row of a batch, whether it is booked alone or with others: what it asks for, and its request key.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use jiff::ToSpan;
use jiff::tz::TimeZone;
use proofs::Hash;

use crate::error::require;
use crate::json::json;
use crate::model::ask::{Ask, Parsing};
use crate::model::load::{LOAD_BYTES_MAX, Load};
use crate::model::name::Name;
use crate::model::same::in_one_spelling;
use crate::model::time::Minute;
use crate::rules::order::{Doubt, Order, ask_of_row};
use crate::sheet::columns::Columns;
use crate::sheet::meaning::Meaning;
use crate::typed::{Reading, TypedTime, check_ends, on_day_of};
use crate::{AppointmentRequest, Error};

pub const BOOKINGS_MAX: usize = 10_000;
/// A row's names and times are read again for each week.
const CELL_BYTES_MAX: usize = 1024;
/// One row that is not blank.
pub struct Row {
    /// From 1, or as a spreadsheet counts them.
    pub number: usize,
    /// Known even if the row makes no request.
    pub load: String,
    pub typed: Result<Typed, Error>,
    /// Only in a sheet of stops.
    pub stop: String,
    /// Likewise: whether it says, beyond doubt, that its stop is cancelled.
    pub is_cancelled: bool,
    /// Likewise: whether neither its facility nor its start is blank.
    pub has_place: bool,
}

/// What a row asks for, as far as that can be told without reading the log.
#[derive(Clone)]
pub struct Typed {
    pub facility: Name,
    /// Its times are as they were typed, and its details are in `load`.
    request: AppointmentRequest,
    load: Load,
    /// The same for rows with the very same load and details.
    load_digest: Hash,
    /// The same for rows that also have the same private fields, and the same cells that are left out.
    whole_load: Hash,
    meaning: Meaning,
    withheld: Arc<BTreeSet<String>>,
    /// What release 0.2.0 makes of a sheet's row, with every other column in its details. Only digests of this are stored. They name
    /// the row's marker and its id, so that a request key is found whichever release stored it, and whatever is shared.
    first: Option<Box<Typed>>,
    /// Whether that release refuses the row as it reads the sheet, and leaves it out of the batch's digest.
    pub is_newly_read: bool,
    /// What release 9647447a makes of the row, if that differs. It then takes the place of `first`.
    pub misread: Option<Box<Typed>>,
    /// The row with the columns that were shared and private when its request key was first used, if those differ. This names its
    /// marker where neither of those releases makes a booking of it.
    pub as_first_sent: Option<Box<Typed>>,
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
    pub fn new(number: usize, load: &str, typed: Result<Typed, Error>) -> Self {
        // Every week of a series repeats the load, so one that is too long to book is cut.
        Self {
            number,
            load: load.chars().take(LOAD_BYTES_MAX).collect(),
            typed,
            stop: String::new(),
            is_cancelled: false,
            has_place: false,
        }
    }
}

impl Typed {
    pub fn new(mut request: AppointmentRequest, reading: Reading) -> Result<Self, Error> {
        let facility = Name::new("facility", &request.facility)?;
        let AppointmentRequest { start, latest_start, door, load_type, .. } = &request;
        let cells = [&request.facility, start].into_iter().chain(latest_start).chain(door).chain(load_type);
        require!(
            cells.map(String::len).max() <= Some(CELL_BYTES_MAX),
            "a name or a time has over {CELL_BYTES_MAX} bytes"
        );
        let load = Load::new(&request.load, request.details.take().as_ref())?
            .with_private(request.private.take().as_ref())?
            .of_type(request.load_type.as_deref())?;
        if let Some(end) = request.latest_start.as_ref().filter(|_| reading == Reading::Present) {
            check_ends(&request.start, end)?;
        }
        request.latest_start = request.latest_start.map(|end| on_day_of(&request.start, &end));
        let fields = [Some(&load.details), load.private.as_ref()].map(|it| it.map(in_one_spelling));
        Ok(Self {
            facility,
            whole_load: Hash::of("whole load of a row", &json(&(&load.load, &load.load_type, fields))),
            request,
            load_digest: Hash::of("load of a row", &Ask::of(None, &load)?.parsed),
            load,
            meaning: Meaning::default(),
            withheld: Arc::default(),
            first: None,
            is_newly_read: false,
            misread: None,
            as_first_sent: None,
        })
    }

    /// The row of a sheet that has this `meaning` and these `columns`, and of which release 0.2.0 made the `first`.
    pub fn of_sheet(
        mut request: AppointmentRequest,
        (meaning, columns): (Meaning, &Columns),
        first: Option<Self>,
    ) -> Result<Self, Error> {
        let cells = request.details.take().unwrap_or_default();
        let all = json(&BTreeMap::from_iter(&cells));
        let [details, private] = columns.split(cells);
        (request.details, request.private) = (Some(details), Some(private));
        let (withheld, is_newly_read, first) =
            (columns.withheld.clone(), first.is_none(), first.map(Box::new));
        let row = Self::new(request, Reading::Present)?;
        let whole_load = Hash::of("whole load of a sheet's row", &(&row.load.load, &row.load.load_type, all));
        Ok(Self { meaning, withheld, is_newly_read, first, whole_load, ..row })
    }

    /// The same, where only its request key's first answer may be given.
    pub fn only_as_repeat(mut self, why: &str) -> Self {
        self.meaning.note(Doubt::Wrong(why.into()));
        self
    }

    fn as_first_read(&self) -> &Self {
        self.first.as_deref().or(self.as_first_sent.as_deref()).unwrap_or(self)
    }

    /// Markers keep a digest of their offsets, so they must not change.
    pub fn times(&self) -> impl Iterator<Item = &String> {
        let request = &self.as_first_read().request;
        [&request.start].into_iter().chain(&request.latest_start)
    }

    pub fn needs_zone(&self) -> bool {
        let times = self.times().chain([&self.request.start]).chain(&self.request.latest_start);
        times.filter_map(|time| TypedTime::parse(time).ok()).any(|time| time.needs_zone())
    }

    /// The booking that it makes so many `weeks` later, if its facility has the clocks of `zone`.
    pub fn order(&self, weeks: u32, zone: &TimeZone) -> Result<Order, Error> {
        let mut request = self.request.clone();
        let clocks = self.meaning.apply(&mut request, zone);
        for time in [&mut request.start].into_iter().chain(&mut request.latest_start) {
            *time = weeks_later(time, weeks, clocks.as_ref().unwrap_or(zone))?;
        }
        let mut order = Order::carrying(self.load.clone(), &request, &mut Parsing::under(None))?;
        let earlier = self.misread.iter().chain(&self.first).chain(&self.as_first_sent);
        let mut earlier = earlier.flat_map(|it| it.order(weeks, zone));
        order.misread = earlier.next().map(|it| json(&it.canonical()).into());
        order.doubt = clocks.err().or_else(|| self.meaning.doubt.clone());
        order.withheld = self.withheld.clone();
        Ok(order)
    }

    /// The same for every spelling of its names and times. Markers keep a digest of this, so it must not change.
    pub fn digest(&self) -> Hash {
        self.as_first_read().digest_with(self.as_first_read().load_digest)
    }

    /// Covers all that can name its marker, whatever is shared. Markers keep a digest of this too.
    pub fn whole_digest(&self) -> Hash {
        Hash::of("whole row", &(self.digest_with(self.whole_load), self.meaning.gist()))
    }

    fn digest_with(&self, load_digest: Hash) -> Hash {
        let AppointmentRequest { start, latest_start, minutes, door, hold_seconds, .. } = &self.request;
        let time = |text: &String| {
            let read = TypedTime::parse(text)
                .and_then(|time| Ok((time.needs_zone(), time.in_zone(&TimeZone::UTC)?)));
            read.unwrap_or_else(|_| (true, text.clone()))
        };
        let door =
            door.as_ref().map(|door| Name::new("door", door).map_or(door.clone(), |it| it.folded().into()));
        let times = Vec::from_iter([start].into_iter().chain(latest_start).map(time));
        Hash::of("row as typed", &(self.facility.folded(), times, minutes, door, hold_seconds, load_digest))
    }
}

/// A row's key follows from what it asks for, so a sheet that is sorted or added to books nothing twice.
pub fn key_of_row(order: &Order, batch_key: Option<&str>) -> Result<Option<String>, Error> {
    let (ask, batch_key) = (ask_of_row(order, None)?, batch_key.map(client::RequestKey::parse).transpose()?);
    Ok(batch_key.map(|key| Hash::of("row of a batch", &(key.as_str(), ask.as_marked())).to_string()))
}

/// The same for rows that have the same marker and id.
pub fn marker_of(order: &Order) -> Hash {
    Hash::of("marked row", &order.misread.as_deref().map_or_else(|| json(&order.canonical()), Into::into))
}
