//! From a spreadsheet of appointments to requests.

use std::collections::HashMap;

use csv::StringRecord;

use crate::error::{quoted, require};
use crate::ops::batch_row::{BOOKINGS_MAX, Row};
use crate::ops::booking::twin::folded_column;
use crate::typed::Table;
use crate::{AppointmentRequest, Details, Error};

const COLUMNS: [&str; 9] =
    ["facility", "start", "load", "day", "minutes", "door", "load_type", "latest_start", "hold_seconds"];

/// Every row's details repeat the names of its columns.
const COLUMN_BYTES_MAX: usize = 1024;

/// Every named column that is not a field of a request goes into the details.
pub fn read_sheet(text: &str) -> Result<Vec<Row>, Error> {
    let is_booking = |cells: &[&str]| !cells.contains(&"") && cells[1].contains(':');
    let table = Table::read(text.trim_start_matches('\u{feff}'), &COLUMNS[..3], &is_booking, BOOKINGS_MAX)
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
    let columns = COLUMNS.map(|name| table.column(name).ok().flatten());
    details.retain(|(at, _)| !columns.contains(&Some(*at)));
    let request = |record: &StringRecord| {
        table.check_width(record).map_err(Error::Invalid)?;
        let is_named = |(cell, name): (&str, &str)| cell.is_empty() || !name.is_empty();
        require!(record.iter().zip(&table.header).all(is_named), "it has a cell in a column with no name");
        let cell = |at: usize| Some(record[at].to_owned()).filter(|cell| !cell.is_empty());
        let [facility, start, load, day, minutes, door, load_type, latest_start, hold_seconds] =
            columns.map(|at| cell(at?));
        let on_day = |time: String| day.as_ref().map(|day| format!("{day} {time}")).unwrap_or(time);
        let number = |text: String| {
            text.parse().map_err(|_| Error::Invalid(format!("{} is not a whole number", quoted(&text))))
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
    Ok(table.rows.iter().map(|(number, record)| Row::new(*number, &load(record), request(record))).collect())
}
