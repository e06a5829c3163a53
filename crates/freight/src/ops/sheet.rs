//! From a spreadsheet of appointments to requests.

use std::collections::HashMap;

use csv::StringRecord;

use crate::error::{quoted, require};
use crate::ops::batch_row::{BOOKINGS_MAX, Row};
use crate::ops::load::folded_column;
use crate::typed::{Reading, Table, TypedTime, looks_like_a_time, parse_day};
use crate::{AppointmentRequest, Details, Error};

const COLUMNS: [&str; 9] =
    ["facility", "start", "load", "day", "minutes", "door", "load_type", "latest_start", "hold_seconds"];

/// Every row's details repeat the names of its columns.
const COLUMN_BYTES_MAX: usize = 1024;

/// Every named column that is not a field of a request goes into the details.
pub fn read_sheet(text: &str, reading: Reading) -> Result<Vec<Row>, Error> {
    let is_present = reading == Reading::Present;
    let is_booking = |cells: &[&str], line: &[&str]| {
        !cells.contains(&"")
            && if is_present { looks_like_a_time(cells[1], line) } else { cells[1].contains(':') }
    };
    let table =
        Table::read(text.trim_start_matches('\u{feff}'), &COLUMNS[..3], &is_booking, BOOKINGS_MAX, reading)
            .map_err(Error::Invalid)?;
    let mut details = Vec::from_iter(table.header.iter().enumerate().filter(|(_, name)| !name.is_empty()));
    let mut named = HashMap::new();
    for (at, name) in &details {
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
    for name in COLUMNS {
        table.column(name).and_then(|_| table.check_spelling(name)).map_err(Error::Invalid)?;
    }
    let columns = COLUMNS.map(|name| table.column(name).ok().flatten());
    details.retain(|(at, _)| !columns.contains(&Some(*at)));
    let times = [columns[1], columns[7]].into_iter().flatten();
    let mut times = times.flat_map(|at| table.rows.iter().filter_map(move |(_, record)| record.get(at)));
    let may_lack_zeros = is_present && times.any(is_military_number);
    let request = |record: &StringRecord| {
        table.check_width(record).map_err(Error::Invalid)?;
        let is_named = |(cell, name): (&str, &str)| cell.is_empty() || !name.is_empty();
        require!(record.iter().zip(&table.header).all(is_named), "it has a cell in a column with no name");
        let cell = |at: usize| Some(record[at].to_owned()).filter(|cell| !cell.is_empty());
        let [facility, start, load, day, minutes, door, load_type, latest_start, hold_seconds] =
            columns.map(|at| cell(at?));
        for time in start.iter().chain(&latest_start) {
            require!(
                !(may_lack_zeros && ["5", "10", "15", "20"].contains(&&**time)),
                "{time} may mean {time}:00, or 00:{time:0>2} with its zeros dropped as a spreadsheet does. Write it with a colon"
            );
        }
        if is_present
            && let Some((day, time)) =
                day.as_ref().zip(start.as_deref().and_then(|start| TypedTime::parse(start).ok()))
        {
            require!(parse_day(day)? == time.day(), "its `day` and its `start` name different days");
        }
        let on_day = |time: String| match &day {
            Some(day) if !is_present || TypedTime::parse(&time).is_err() => format!("{day} {time}"),
            _ => time,
        };
        let number = |text: String| {
            let whole =
                text.split_once('.').filter(|(_, fraction)| is_present && ["0", "00"].contains(fraction));
            whole
                .map_or(&*text, |(whole, _)| whole)
                .parse()
                .map_err(|_| Error::Invalid(format!("{} is not a whole number", quoted(&text))))
        };
        Ok(AppointmentRequest {
            facility: facility.unwrap_or_default(),
            start: start.map(on_day).unwrap_or_default(),
            minutes: minutes.map(number).transpose()?.unwrap_or_default(),
            load: load.unwrap_or_default(),
            door,
            details: Some(Details::from_iter(
                details.iter().filter_map(|(at, name)| Some(((*name).into(), cell(*at)?.into()))),
            )),
            latest_start: latest_start.map(on_day),
            hold_seconds: hold_seconds.map(number).transpose()?,
            load_type,
        })
    };
    let load =
        |record: &StringRecord| columns[2].and_then(|at| record.get(at)).unwrap_or_default().to_owned();
    Ok(table
        .rows
        .iter()
        .map(|(number, record)| Row::new(*number, &load(record), request(record), reading))
        .collect())
}

/// Whether `cell` is as `1030` or `45`, which a spreadsheet makes of 1030 and 0045 if it takes them for numbers.
fn is_military_number(cell: &str) -> bool {
    !cell.starts_with('0') && cell.parse().is_ok_and(|number: u16| number > 24)
}

#[cfg(test)]
mod tests;
