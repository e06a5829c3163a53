//! From a spreadsheet of appointments to requests.

use std::borrow::Cow;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use csv::StringRecord;

use crate::error::{quoted, require};
use crate::model::same::folded_column;
use crate::rules::order::Doubt;
use crate::sheet::columns::{self, Choices, Columns};
use crate::sheet::dates::{DateOrder, is_half_converted, time_in};
use crate::sheet::grid::{self, Grid, Role};
use crate::sheet::meaning::{Bearing, Kind, Meaning, day_in, is_destroyed, may_head_loads};
use crate::sheet::row::{BOOKINGS_MAX, Row, Typed};
use crate::typed::{Reading, Table, TypedTime, looks_like_a_time, parse_day};
use crate::{AppointmentRequest, Details, Error};

const COLUMNS: [&str; 9] =
    ["facility", "start", "load", "day", "minutes", "door", "load_type", "latest_start", "hold_seconds"];

const ROLES: [Role; 9] = [
    Role::Name,
    Role::Start,
    Role::Name,
    Role::Day,
    Role::Count,
    Role::Name,
    Role::Name,
    Role::Time,
    Role::Count,
];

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
    roles: Vec<Role>,
    /// Why no row can be booked as it is read.
    doubt: Option<Doubt>,
    /// The same, where a row can still cancel its stop.
    doubt_of_booking: Option<Doubt>,
}

/// What a sheet is read from.
#[derive(Clone, Copy)]
pub enum Cells<'a> {
    Text(&'a str),
    Typed(&'a Grid),
}

/// Under the [former](Reading::Former) reading, every named column that is not a field goes into the details. Such rows serve only
/// to find what was saved.
pub fn read_sheet(cells: Cells, reading: Reading, choices: Choices) -> Result<Sheet, Error> {
    let is_present = reading == Reading::Present;
    let Choices { headings, date_order, .. } = choices;
    let choices = if is_present { choices } else { Choices { headings, date_order, ..Choices::default() } };
    let table = &table_of(cells, reading, choices)?;
    if let Cells::Typed(_) = cells {
        grid::check_headings(&table.header)?;
    }
    let mut reader = Reader::new(table, is_present, choices)?;
    let mut columns = Columns::new(&table.header, reader.others.iter().map(|(_, name)| *name), choices)?;
    columns
        .left_out
        .retain(|name| reader.stated.iter().chain(&reader.stop).all(|at| table.header[*at] != **name));
    Arc::make_mut(&mut columns.all).extend(reader.fields[6].map(|_| COLUMNS[6].to_owned()));
    reader.assign_roles(&columns);
    reader.check_dates(cells, date_order)?;
    let row = |(number, record): &(usize, StringRecord)| {
        let (record, fault) = match cells {
            Cells::Text(_) => (Cow::Borrowed(record), None),
            Cells::Typed(grid) => {
                let (record, fault) = grid.read(*number, &reader.roles);
                (Cow::Owned(record), fault)
            }
        };
        let cell = |at: Option<usize>| at.and_then(|at| record.get(at)).unwrap_or_default();
        let is_cancelled = choices.has_stops && fault.is_none() && reader.is_cancelled(&record);
        let dated = fault.map_or_else(|| reader.dated(&record, date_order), |why| Err(Error::Invalid(why)));
        let typed = dated.and_then(|record| {
            let first = reader.request(&record, false).and_then(|request| Typed::new(request, reading));
            if is_present { reader.meant(&record, first, &columns) } else { first }
        });
        Row {
            stop: cell(reader.stop).into(),
            is_cancelled,
            has_place: reader.fields[..2].iter().all(|at| !cell(*at).trim().is_empty()),
            ..Row::new(*number, cell(reader.fields[2]), typed)
        }
    };
    Ok(Sheet { rows: table.rows.iter().map(row).collect(), columns })
}

/// How long the names of a sheet's columns are together. That is 0 if the sheet cannot be read.
pub fn heading_bytes(cells: Cells, choices: Choices) -> usize {
    table_of(cells, Reading::Present, choices).map_or(0, |table| table.header.iter().map(str::len).sum())
}

fn table_of(cells: Cells, reading: Reading, choices: Choices) -> Result<Table, Error> {
    let fields = Vec::from_iter(COLUMNS.into_iter().chain(["stop"]).chain(BEARING.map(|(field, _)| field)));
    for (field, heading) in choices.headings.into_iter().flatten() {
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
            && if reading == Reading::Present {
                looks_like_a_time(cells[1], line)
            } else {
                cells[1].contains(':')
            }
    };
    let required = Vec::from_iter(COLUMNS[..3].iter().map(|field| choices.heading(field).unwrap_or(field)));
    match cells {
        Cells::Text(text) => {
            Table::read(text.trim_start_matches('\u{feff}'), &required, &is_booking, BOOKINGS_MAX, reading)
        }
        Cells::Typed(grid) => Table::of_cells(grid.shown(), &required, &is_booking, BOOKINGS_MAX),
    }
    .map_err(Error::Invalid)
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
        bearing.extend(unstated.map(|(at, name)| Bearing::of(*at, name)));
        let is_sure = named.contains_key("load") || choices.heading("load").is_some();
        let rival = heeded().find(|(_, name)| !is_sure && may_head_loads(name));
        let doubt = rival.map(|(_, name)| {
            Doubt::Unsure(format!(
                "its load may be in the column `{name:.60}`. Call the right column just `load`"
            ))
        });
        let kept = columns::folded(choices.private);
        let mut shown =
            COLUMNS.iter().zip(fields).filter_map(|(field, at)| Some((field, &table.header[at?])));
        let doubt_of_booking = shown.find(|(_, name)| kept.contains(&folded_column(name))).map(|(field, name)| {
            Doubt::Wrong(format!(
                "the column `{name:.60}` cannot be private, since it has the row's `{field}`, which the facility's owner reads. \
                 Take it out of `private` (`--private`)"
            ))
        });
        let roles = vec![Role::Unused; table.header.len()];
        Ok(Self {
            table,
            is_present,
            fields,
            others,
            bearing,
            stated,
            stop,
            may_lack_zeros,
            roles,
            doubt,
            doubt_of_booking,
        })
    }

    fn assign_roles(&mut self, columns: &Columns) {
        let saved =
            HashSet::<_>::from_iter(columns.shared.iter().chain(&columns.private).map(String::as_str));
        let saved =
            self.others.iter().filter(|(_, name)| saved.contains(name)).map(|(at, _)| (*at, Role::Words));
        let bearing = self.bearing.iter().filter_map(|it| {
            let role = match it.kind {
                Kind::Unknown => return None,
                Kind::Day => Role::Day,
                Kind::Time | Kind::End => Role::Time,
                Kind::Length => Role::Count,
                Kind::Door => Role::Name,
                _ => Role::Words,
            };
            Some((it.at, role))
        });
        let fields = self.fields.into_iter().zip(ROLES).chain([(self.stop, Role::Name)]);
        for (at, role) in saved.chain(bearing).chain(fields.filter_map(|(at, role)| Some((at?, role)))) {
            self.roles[at] = role;
        }
    }

    fn has_dates(&self, at: usize) -> bool {
        matches!(self.roles.get(at), Some(Role::Day | Role::Start | Role::Time))
    }

    /// Looks for signs that days and months are swapped, which no one row shows.
    fn check_dates(&mut self, cells: Cells, order: Option<DateOrder>) -> Result<(), Error> {
        let Table { header, rows, .. } = self.table;
        for (number, record) in rows {
            let fits = |order| self.dated(record, order).is_ok();
            require!(
                fits(order)
                    || ![DateOrder::Mdy, DateOrder::Dmy, DateOrder::Ymd].map(Some).into_iter().any(fits),
                "row {number} has a date that is no day in the stated order, and is one in another, so the other rows' dates may be \
                 misread. Correct that date, or state the sheet's order (`date_order`, `--date-order`)"
            );
        }
        let column = |at| rows.iter().filter_map(move |(number, record)| Some((*number, record.get(at)?)));
        let dated = Vec::from_iter((0..header.len()).filter(|at| self.has_dates(*at)));
        if let Cells::Typed(grid) = cells {
            for &at in &dated {
                let [moments, texts] = [true, false].map(|wanted| {
                    Vec::from_iter(
                        column(at).filter(|(number, _)| grid.is_moment(*number, at) == wanted).map(|it| it.1),
                    )
                });
                require!(
                    !is_half_converted(&moments, &texts),
                    "the column {} has dates up to the 12th, and text for later days. A spreadsheet does that when it swaps days \
                     and months. Import the file that it opened, or type those dates again",
                    quoted(&header[at])
                );
            }
        }
        if order.is_some_and(|order| order.scatters(dated.iter().flat_map(|at| column(*at)).map(|it| it.1))) {
            let why = "the stated order puts the sheet's dates on one day of several months, and another order puts them all in one \
                month. Check that order (`date_order`, `--date-order`). If it is right, write the dates as in 2027-01-12";
            self.doubt_of_booking.get_or_insert(Doubt::Unsure(why.into()));
        }
        Ok(())
    }

    /// The field whose name a spreadsheet has destroyed in `record`, if any.
    fn destroyed(&self, record: &StringRecord) -> Option<&'static str> {
        let names = [("load", self.fields[2]), ("stop", self.stop)];
        names
            .into_iter()
            .find(|(_, at)| at.and_then(|at| record.get(at)).is_some_and(is_destroyed))
            .map(|it| it.0)
    }

    /// `record`, with its dates read in any stated `order`.
    fn dated<'r>(
        &self,
        record: &'r StringRecord,
        order: Option<DateOrder>,
    ) -> Result<Cow<'r, StringRecord>, Error> {
        let Some(order) = order else { return Ok(Cow::Borrowed(record)) };
        let cells = record
            .iter()
            .enumerate()
            .map(|(at, cell)| if self.has_dates(at) { order.rewrite(cell) } else { Ok(cell.into()) });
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
            && self.destroyed(record).is_none()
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
        if let Some(field) = self.destroyed(record) {
            meaning.doubt = Some(Doubt::Wrong(format!(
                "a spreadsheet has turned its {field} into a rounded number, a date or an error, so the real one is lost. Format the \
                 column `{field}` as text, and fill it again"
            )));
        }
        self.doubt.iter().chain(&self.doubt_of_booking).for_each(|doubt| meaning.note(doubt.clone()));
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
        let [start, latest_start] = [start, latest_start]
            .map(|time| time.map(|it| if is_lenient { time_in(&it).into() } else { it }));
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
