//! From one sheet of an Excel workbook to CSV text, so that both kinds of file are then read by the same rules.
//!
//! Cells are taken for their values, and not as they are displayed. So a date needs no stated order.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Cursor, Read};

use calamine::{DataRef, ExcelDateTime, Reader, SheetType, SheetVisible, Xlsx};
use jiff::Unit;
use jiff::civil::DateTime;

use crate::Error;
use crate::error::{quoted, require};
use crate::sheet::row::BOOKINGS_MAX;

/// A small file can unpack to gigabytes, can name its last cell, and can repeat one long text in every cell.
const UNPACKED_BYTES_MAX: u64 = 128 << 20;
const TEXT_BYTES_MAX: usize = 32 << 20;
const ROWS_MAX: u32 = 2 * BOOKINGS_MAX as u32;
const COLUMNS_MAX: u32 = 512;
const CELLS_MAX: usize = 2_000_000;
/// The day after 9999-12-31.
const SERIAL_END: f64 = 2_958_466.0;

type Workbook<'a> = Xlsx<Cursor<&'a [u8]>>;

/// Each cell that is not blank, by row and column.
type Cells = BTreeMap<(u32, u32), String>;

fn unreadable(why: impl std::fmt::Display) -> Error {
    let why = why.to_string();
    Error::Invalid(format!(
        "the workbook cannot be read ({why:.200}). Save it as .xlsx with no password, or as CSV"
    ))
}

fn check_size(file: &[u8]) -> Result<(), Error> {
    let (mut parts, mut left) =
        (zip::ZipArchive::new(Cursor::new(file)).map_err(unreadable)?, UNPACKED_BYTES_MAX);
    for nth in 0..parts.len() {
        let mut part = parts.by_index(nth).map_err(unreadable)?.take(left);
        left -= io::copy(&mut part, &mut io::sink()).map_err(unreadable)?;
        require!(left > 0, "the workbook unpacks to over {} MiB: split it", UNPACKED_BYTES_MAX >> 20);
    }
    Ok(())
}

/// A spreadsheet keeps 15 digits, so a longer number is written as one that has been rounded.
fn number(value: f64) -> String {
    let value = format!("{value:.14e}").parse().unwrap_or(value);
    if value.abs() < 1e15 { value.to_string() } else { format!("{value:E}").replace('E', "E+") }
}

/// A time of day, a day with a time, or a day alone if it has no fraction.
fn instant(value: &ExcelDateTime) -> String {
    let serial = value.as_f64();
    if (0.0..2.0).contains(&serial) {
        // A formula that has passed midnight gives more than a day.
        let seconds = (serial * 86_400.0).round() as u32;
        let seconds = if seconds > 86_400 { seconds - 86_400 } else { seconds };
        let clock = format!("{:02}:{:02}", seconds / 3600, seconds / 60 % 60);
        return if seconds.is_multiple_of(60) { clock } else { format!("{clock}:{:02}", seconds % 60) };
    }
    let dated =
        (value.is_datetime() && (2.0..SERIAL_END).contains(&serial)).then(|| value.to_ymd_hms_milli());
    let dated = dated.and_then(|(year, month, day, hour, minute, second, milli)| {
        let [month, day, hour, minute, second] = [month, day, hour, minute, second].map(|it| it as i8);
        DateTime::new(year as i16, month, day, hour, minute, second, i32::from(milli) * 1_000_000)
            .ok()?
            .round(Unit::Second)
            .ok()
    });
    match dated {
        Some(it) if serial.fract() == 0.0 => it.date().to_string(),
        Some(it) => format!("{} {}", it.date(), it.time()),
        None => "#VALUE!".into(),
    }
}

/// Reading stops after `most` cells.
fn cells(workbook: &mut Workbook, sheet: &str, most: usize) -> Result<Cells, Error> {
    let (mut reader, mut cells) = (workbook.worksheet_cells_reader(sheet).map_err(unreadable)?, Cells::new());
    let (mut bytes, mut days, mut with_times) = (0, Vec::new(), BTreeSet::new());
    while cells.len() < most
        && let Some(cell) = reader.next_cell().map_err(unreadable)?
    {
        let place @ (_, column) = cell.get_position();
        let text = match cell.get_value() {
            DataRef::Empty => continue,
            DataRef::Int(whole) => whole.to_string(),
            DataRef::Float(value) => number(*value),
            DataRef::String(text) | DataRef::DateTimeIso(text) | DataRef::DurationIso(text) => text.clone(),
            DataRef::SharedString(text) => (*text).into(),
            DataRef::Bool(value) => value.to_string().to_uppercase(),
            DataRef::Error(error) => error.to_string(),
            DataRef::DateTime(value) => {
                let text = instant(value);
                match (text.contains('-'), text.contains(':')) {
                    (true, true) => _ = with_times.insert(column),
                    (true, false) => days.push(place),
                    (false, _) => {}
                }
                text
            }
        };
        bytes += text.len() + 1;
        require!(
            bytes <= TEXT_BYTES_MAX,
            "the sheet has over {} MiB of text: split it",
            TEXT_BYTES_MAX >> 20
        );
        cells.extend((!text.trim().is_empty()).then_some((place, text)));
    }
    // Among days with times, one that has none is at midnight.
    for place in days.into_iter().filter(|(_, column)| with_times.contains(column)) {
        cells.entry(place).and_modify(|day| day.push_str(" 00:00:00"));
    }
    Ok(cells)
}

/// The sheet that is `named`, or else the only one that shows anything.
fn choose(workbook: &mut Workbook, named: Option<&str>) -> Result<String, Error> {
    let sheets = workbook.sheets_metadata().iter().filter(|it| it.typ == SheetType::WorkSheet).cloned();
    let mut filled = Vec::new();
    for sheet in Vec::from_iter(sheets) {
        if named.is_some_and(|name| name.trim().to_lowercase() == sheet.name.trim().to_lowercase()) {
            return Ok(sheet.name);
        }
        if filled.len() < 10
            && sheet.visible == SheetVisible::Visible
            && !cells(workbook, &sheet.name, 1)?.is_empty()
        {
            filled.push(sheet.name);
        }
    }
    require!(!filled.is_empty(), "the workbook is empty");
    require!(
        filled.len() == 1 && named.is_none(),
        "name one of the workbook's sheets (`sheet`, `--sheet`): {}",
        Vec::from_iter(filled.iter().map(|name| quoted(name))).join(", ")
    );
    Ok(filled.remove(0))
}

/// The rows keep their numbers.
pub fn to_csv(file: &[u8], sheet: Option<&str>) -> Result<String, Error> {
    check_size(file)?;
    let mut workbook = Xlsx::new(Cursor::new(file)).map_err(unreadable)?;
    let sheet = choose(&mut workbook, sheet)?;
    let cells = cells(&mut workbook, &sheet, CELLS_MAX)?;
    let last = |of: fn(&(u32, u32)) -> u32| cells.keys().map(of).max().unwrap_or_default();
    let (last_row, last_column) = (last(|it| it.0), last(|it| it.1));
    require!(
        last_row < ROWS_MAX && last_column < COLUMNS_MAX && cells.len() < CELLS_MAX,
        "a sheet has at most {ROWS_MAX} rows, {COLUMNS_MAX} columns and {CELLS_MAX} cells: split it"
    );
    let mut text = csv::Writer::from_writer(Vec::new());
    for row in 0..=last_row {
        let record = (0..=last_column).map(|column| cells.get(&(row, column)).map_or("", String::as_str));
        text.write_record(record).map_err(unreadable)?;
    }
    String::from_utf8(text.into_inner().map_err(unreadable)?).map_err(unreadable)
}
