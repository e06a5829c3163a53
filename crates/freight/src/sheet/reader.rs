//! From a spreadsheet of appointments to requests.

use std::borrow::Cow;
use std::collections::HashMap;
use std::sync::Arc;

use csv::StringRecord;

use crate::error::{quoted, require};
use crate::model::same::folded_column;
use crate::rules::order::Doubt;
use crate::sheet::columns::{self, Choices, Columns};
use crate::sheet::dates::DateOrder;
use crate::sheet::meaning::{Bearing, Kind, Meaning, day_in, is_destroyed, may_head_loads};
use crate::sheet::row::{BOOKINGS_MAX, Row, Typed};
use crate::typed::{Reading, Table, TypedTime, looks_like_a_time, parse_day};
use crate::{AppointmentRequest, Details, Error};

const COLUMNS: [&str; 9] =
    ["facility", "start", "load", "day", "minutes", "door", "load_type", "latest_start", "hold_seconds"];

/// The other fields that a sender can name a column for, besides `stop`.
const BEARING: [(&str, Kind); 4] =
    [("end", Kind::End), ("status", Kind::Status), ("cancelled", Kind::Cancelled), ("time_zone", Kind::Zone)];

/// Every row's details repeat the names of its columns.
const COLUMN_BYTES_MAX: usize = 1024;

/// The rows of a batch, and what becomes of their other columns.
#[derive(Default)]
pub struct Sheet {
    pub rows: Vec<Row>,
    pub columns: Columns,
}

struct Reader<'a> {
    table: &'a Table,
    is_present: bool,
    /// Where each of [`COLUMNS`] is.
    fields: [Option<usize>; 9],
    others: Vec<(usize, &'a str)>,
    bearing: Vec<Bearing>,
    /// Those of `bearing` that the sender has named.
    stated: Vec<usize>,
    stop: Option<usize>,
    may_lack_zeros: bool,
    /// Why the column that is taken for the load may be the wrong one.
    doubt: Option<Doubt>,
}

/// Under the [former](Reading::Former) reading, every named column that is not a field goes into the details. Such rows serve only
/// to find what was saved.
pub fn read_sheet(text: &str, reading: Reading, choices: Choices) -> Result<Sheet, Error> {
    let is_present = reading == Reading::Present;
    let Choices { headings, date_order, .. } = choices;
    let choices = if is_present { choices } else { Choices { headings, date_order, ..Choices::default() } };
    let fields = Vec::from_iter(COLUMNS.into_iter().chain(["stop"]).chain(BEARING.map(|(field, _)| field)));
    for (field, heading) in headings.into_iter().flatten() {
        require!(
            fields.contains(&&**field),
            "{} is no field of a row. Those are {}",
            quoted(field),
            fields.join(", ")
        );
        require!(!heading.trim().is_empty(), "name the column that has `{field}`");
    }
    let is_booking = |cells: &[&str], line: &[&str]| {
        !cells.contains(&"")
            && if is_present { looks_like_a_time(cells[1], line) } else { cells[1].contains(':') }
    };
    let required = Vec::from_iter(COLUMNS[..3].iter().map(|field| choices.heading(field).unwrap_or(field)));
    let table =
        &Table::read(text.trim_start_matches('\u{feff}'), &required, &is_booking, BOOKINGS_MAX, reading)
            .map_err(Error::Invalid)?;
    let reader = Reader::new(table, is_present, choices)?;
    let mut columns = Columns::new(&table.header, reader.others.iter().map(|(_, name)| *name), choices)?;
    columns
        .left_out
        .retain(|name| reader.stated.iter().chain(&reader.stop).all(|at| table.header[*at] != **name));
    Arc::make_mut(&mut columns.all).extend(reader.fields[6].map(|_| COLUMNS[6].to_owned()));
    for (number, record) in &table.rows {
        let fits = |order| reader.dated(record, order).is_ok();
        require!(
            fits(date_order)
                || ![DateOrder::Mdy, DateOrder::Dmy, DateOrder::Ymd].map(Some).into_iter().any(fits),
            "row {number} has a date that is no day in the stated order, and is one in another, so the other rows' dates may be \
             misread. Correct that date, or state the sheet's order (`date_order`, `--date-order`)"
        );
    }
    let row = |(number, record): &(usize, StringRecord)| {
        let cell = |at: Option<usize>| at.and_then(|at| record.get(at)).unwrap_or_default();
        let typed = reader.dated(record, date_order).and_then(|record| {
            let first = reader.request(&record, false).and_then(|request| Typed::new(request, reading));
            if is_present { reader.meant(&record, first, &columns) } else { first }
        });
        let load = cell(reader.fields[2]);
        let is_cancelled = choices.has_stops && !is_destroyed(load) && reader.is_cancelled(record);
        let has_place = reader.fields[..2].iter().all(|at| !cell(*at).trim().is_empty());
        Row { stop: cell(reader.stop).into(), is_cancelled, has_place, ..Row::new(*number, load, typed) }
    };
    Ok(Sheet { rows: table.rows.iter().map(row).collect(), columns })
}

/// Where `field` is: under the heading that the sender has given, or else under its own name.
fn column_of(table: &Table, field: &str, choices: Choices) -> Result<Option<usize>, Error> {
    let Some(heading) = choices.heading(field) else {
        return table
            .column(field)
            .and_then(|at| table.check_spelling(field).map(|()| at))
            .map_err(Error::Invalid);
    };
    let at = table.column(heading).map_err(Error::Invalid)?;
    require!(at.is_some(), "the sheet has no column {} to take `{field}` from", quoted(heading));
    Ok(at)
}

impl<'a> Reader<'a> {
    fn new(table: &'a Table, is_present: bool, choices: Choices) -> Result<Self, Error> {
        let mut others = Vec::from_iter(table.header.iter().enumerate().filter(|(_, name)| !name.is_empty()));
        let mut named = HashMap::new();
        for (at, name) in &others {
            require!(
                name.len() <= COLUMN_BYTES_MAX,
                "the name of column {} has over {COLUMN_BYTES_MAX} bytes: shorten it",
                at + 1
            );
            if let Some(first) = named.insert(folded_column(name), at + 1) {
                let name = name.replace(' ', "_");
                return Err(Error::Invalid(format!(
                    "columns {first} and {} are both named `{name}`: rename one",
                    at + 1
                )));
            }
        }
        let mut fields = [None; 9];
        for (at, field) in fields.iter_mut().zip(COLUMNS) {
            *at = column_of(table, field, choices)?;
        }
        let names_stops = choices.has_stops || choices.heading("stop").is_some();
        let stop = if names_stops { column_of(table, "stop", choices)? } else { None };
        require!(
            stop.is_some() || !choices.has_stops,
            "to be synced, a sheet needs a column `stop`, which tells a load's stops apart, as 1 and 2 or PU and DEL do. If it has \
             another heading, name that (`columns`, `--column stop=HEADING`)"
        );
        let mut bearing = Vec::new();
        for (field, kind) in BEARING.into_iter().filter(|(field, _)| choices.heading(field).is_some()) {
            bearing.extend(
                column_of(table, field, choices)?.map(|at| Bearing::stated(at, &table.header[at], kind)),
            );
        }
        let stated = Vec::from_iter(bearing.iter().map(|it| it.at));
        others.retain(|(at, _)| !fields.contains(&Some(*at)));
        let times = [fields[1], fields[7]].into_iter().flatten();
        let mut times = times.flat_map(|at| table.rows.iter().filter_map(move |(_, record)| record.get(at)));
        let may_lack_zeros = is_present && times.any(is_military_number);

        let ignored = columns::folded(choices.ignore);
        let heeded = || others.iter().filter(|(_, name)| !ignored.contains(&folded_column(name)));
        let unstated = heeded().filter(|(at, _)| !stated.contains(at) && Some(*at) != stop);
        bearing.extend(unstated.filter_map(|(at, name)| Bearing::of(*at, name)));
        let is_sure = named.contains_key("load") || choices.heading("load").is_some();
        let rival = heeded().find(|(_, name)| !is_sure && may_head_loads(name));
        let doubt = rival.map(|(_, name)| {
            Doubt::Unsure(format!(
                "its load may be in the column `{name:.60}`. Call the right column just `load`"
            ))
        });
        Ok(Self { table, is_present, fields, others, bearing, stated, stop, may_lack_zeros, doubt })
    }

    /// `record`, with its dates read in any stated `order`.
    fn dated<'r>(
        &self,
        record: &'r StringRecord,
        order: Option<DateOrder>,
    ) -> Result<Cow<'r, StringRecord>, Error> {
        let Some(order) = order else { return Ok(Cow::Borrowed(record)) };
        let has_dates = |at: usize| {
            [1, 3, 7].iter().any(|field| self.fields[*field] == Some(at))
                || self
                    .bearing
                    .iter()
                    .any(|it| it.at == at && [Kind::Day, Kind::Time, Kind::End].contains(&it.kind))
        };
        let cells = record
            .iter()
            .enumerate()
            .map(|(at, cell)| if has_dates(at) { order.rewrite(cell) } else { Ok(cell.into()) });
        cells.collect::<Result<_, _>>().map(Cow::Owned)
    }

    /// If the sender has named the column that says so, no other can.
    fn is_cancelled(&self, record: &StringRecord) -> bool {
        let tells = |it: &&Bearing| [Kind::Status, Kind::Cancelled].contains(&it.kind);
        let is_stated = |it: &&Bearing| self.stated.contains(&it.at);
        let any_is_stated = self.bearing.iter().filter(tells).any(|it| is_stated(&it));
        let heeded = || self.bearing.iter().filter(|it| !any_is_stated || is_stated(it));
        self.table.check_width(record).is_ok()
            && self.doubt.is_none()
            && heeded().any(|it| it.cancels(record))
            && !heeded().any(|it| it.has_other_status(record))
    }

    /// What `record` asks for. Release 0.2.0 made the `first` of it, which names the row's request key and its id.
    fn meant(
        &self,
        record: &StringRecord,
        first: Result<Typed, Error>,
        columns: &Columns,
    ) -> Result<Typed, Error> {
        let mut request = self.request(record, true)?;
        let mut meaning = Meaning::read(&self.bearing, record, &mut request);
        self.doubt.iter().for_each(|doubt| meaning.note(doubt.clone()));
        Typed::of_sheet(request, (meaning, columns), first.ok())
    }

    /// Has every other column in its details. Unless it `is_lenient`, it takes only what release 0.2.0 did.
    fn request(&self, record: &StringRecord, is_lenient: bool) -> Result<AppointmentRequest, Error> {
        let Self { table, is_present, .. } = *self;
        table.check_width(record).map_err(Error::Invalid)?;
        // A data frame is saved with its index in a first column that has no name.
        let has_index = is_lenient && record[0].bytes().all(|byte| byte.is_ascii_digit());
        let is_named = |(cell, name): (&str, &str)| cell.is_empty() || !name.is_empty();
        require!(
            record.iter().zip(&table.header).skip(has_index.into()).all(is_named),
            "it has a cell in a column with no name"
        );
        let cell = |at: usize| Some(record[at].to_owned()).filter(|cell| !cell.is_empty());
        let [facility, start, load, mut day, minutes, door, load_type, latest_start, hold_seconds] =
            self.fields.map(|at| cell(at?));
        for time in start.iter().chain(&latest_start) {
            require!(
                !(self.may_lack_zeros && ["5", "10", "15", "20"].contains(&&**time)),
                "{time} may mean {time}:00, or 00:{time:0>2} with its zeros dropped as a spreadsheet does. Write it with a colon"
            );
        }
        let whole_start = start.as_deref().and_then(|start| TypedTime::parse(start).ok());
        if is_lenient {
            let mut dates = self.bearing.iter().filter(|it| it.kind == Kind::Day && whole_start.is_none());
            day = day.or_else(|| dates.find_map(|it| cell(it.at))).map(|day| day_in(&day).into());
        }
        if is_present && let Some((day, time)) = day.as_ref().zip(whole_start) {
            require!(parse_day(day)? == time.day(), "its `day` and its `start` name different days");
        }
        let on_day = |time: String| match &day {
            Some(day) if !is_present || TypedTime::parse(&time).is_err() => format!("{day} {time}"),
            _ => time,
        };
        let number = |text: String| {
            let whole =
                text.split_once('.').filter(|(_, fraction)| is_present && ["0", "00"].contains(fraction));
            let scientific = || {
                let number = text.parse::<f64>().ok().filter(|_| is_lenient && text.contains("E+"))?;
                number.to_string().parse().ok()
            };
            let number = whole.map_or(&*text, |(whole, _)| whole).parse().ok().or_else(scientific);
            number.ok_or_else(|| Error::Invalid(format!("{} is not a whole number", quoted(&text))))
        };
        require!(!is_lenient || load.is_some(), "it names no load. If it is a row of totals, remove it");
        require!(
            !is_lenient || facility.is_some(),
            "it names no facility. If it is a row of totals, remove it"
        );
        Ok(AppointmentRequest {
            facility: facility.unwrap_or_default(),
            start: start.map(on_day).unwrap_or_default(),
            minutes: minutes.map(number).transpose()?.unwrap_or_default(),
            load: load.unwrap_or_default(),
            door,
            details: Some(Details::from_iter(
                self.others.iter().filter_map(|(at, name)| Some(((*name).into(), cell(*at)?.into()))),
            )),
            private: None,
            latest_start: latest_start.map(on_day),
            hold_seconds: hold_seconds.map(number).transpose()?,
            load_type,
        })
    }
}

/// Whether `cell` is as `1030` or `45`, which a spreadsheet makes of 1030 and 0045 if it takes them for numbers.
fn is_military_number(cell: &str) -> bool {
    !cell.starts_with('0') && cell.parse().is_ok_and(|number: u16| number > 24)
}

#[cfg(test)]
mod tests;
