//! From one sheet of an Excel workbook to a [`Grid`] of typed cells.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Cursor;
use std::sync::Arc;

use calamine::{DataRef, ExcelDateTime, Reader, SheetType, SheetVisible, Xlsx};
use jiff::Unit;
use jiff::civil::DateTime;

use crate::Error;
use crate::error::{quoted, require};
use crate::sheet::format::Format;
use crate::sheet::grid::{Cell, Grid, NO_RESULT, Place, Type, address};
use crate::sheet::meaning::day_in;
use crate::sheet::package::{Layout, Package, unreadable};
use crate::sheet::row::BOOKINGS_MAX;

/// A small file can name its last cell, and can repeat one long text in every cell.
const TEXT_BYTES_MAX: usize = 32 << 20;
const ROWS_MAX: u32 = 2 * BOOKINGS_MAX as u32;
const COLUMNS_MAX: u32 = 512;
const CELLS_MAX: usize = 2_000_000;
/// A small file can give each of its sheets the same long part. Later sheets are taken to have cells.
const SEARCHED_SHEETS_MAX: usize = 10;
/// A longer run of spaces counts as a cell, since every cell may share it.
const BLANK_BYTES_MAX: usize = 255;
/// A spreadsheet takes no longer format.
const FORMAT_BYTES_MAX: usize = 255;
/// The day after 9999-12-31.
const SERIAL_END: f64 = 2_958_466.0;
const DAY_SECONDS: u64 = 86_400;

type Workbook<'a> = Xlsx<Cursor<&'a [u8]>>;

/// One sheet of a workbook.
#[derive(Default)]
pub struct Opened {
    pub grid: Grid,
    /// Its cells' bare values. Release 0.3.0 read only those, and they name what it stored under request keys.
    values: BTreeMap<Place, String>,
    text_bytes: usize,
}

/// A spreadsheet keeps 15 digits, so a longer number is written as one that has been rounded.
fn number(value: f64) -> String {
    let value = format!("{value:.14e}").parse().unwrap_or(value);
    if value.abs() < 1e15 { value.to_string() } else { format!("{value:E}").replace('E', "E+") }
}

fn seconds_in(days: f64) -> u64 {
    (days * DAY_SECONDS as f64).round() as u64
}

fn clock(seconds: u64) -> String {
    let clock = format!("{:02}:{:02}", seconds / 3600, seconds / 60 % 60);
    if seconds.is_multiple_of(60) { clock } else { format!("{clock}:{:02}", seconds % 60) }
}

/// A time of day, a day with a time, or a day alone if it has no fraction.
fn instant(value: &ExcelDateTime) -> String {
    let serial = value.as_f64();
    if (0.0..2.0).contains(&serial) {
        // A formula that has passed midnight gives more than a day.
        let seconds = seconds_in(serial);
        return clock(if seconds > DAY_SECONDS { seconds - DAY_SECONDS } else { seconds });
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

fn bare_value(data: &DataRef) -> String {
    match data {
        DataRef::Empty => String::new(),
        DataRef::Int(whole) => whole.to_string(),
        DataRef::Float(value) => number(*value),
        DataRef::String(text) | DataRef::DateTimeIso(text) | DataRef::DurationIso(text) => text.clone(),
        DataRef::SharedString(text) => (*text).into(),
        DataRef::Bool(value) => value.to_string().to_uppercase(),
        DataRef::Error(error) => error.to_string(),
        DataRef::DateTime(value) => instant(value),
    }
}

/// The cell that has `data`, whose bare value is `value`.
fn typed(data: &DataRef, mut value: String, format: &Format) -> Cell {
    let (kind, shown) = match data {
        DataRef::Float(amount) => {
            // A difference of two times is seldom quite whole, and is shown as if it were.
            let whole =
                Some(amount.round()).filter(|it| *it != 0.0 && (it - amount).abs() < 1e-6).map(number);
            let shown =
                format.show_general(whole.as_ref().unwrap_or(&value)).or_else(|| format.show(*amount));
            (if shown.is_some() { Type::Number } else { Type::OddNumber }, shown)
        }
        DataRef::DateTime(moment) if moment.as_f64() < 0.0 => {
            (Type::Error, format.is_elapsed().then(|| format!("-{}", clock(seconds_in(-moment.as_f64())))))
        }
        DataRef::DateTime(moment) => {
            let seconds = seconds_in(moment.as_f64());
            let has_day = value.contains('-');
            if has_day && !value.contains(':') && format.shows_time() {
                value += " 00:00:00";
            }
            let is_past = !has_day && seconds >= DAY_SECONDS + u64::from(format.is_elapsed());
            let kind = if is_past { Type::PastMidnight } else { Type::Moment };
            let mut shown = match (format.shows_day(), format.shows_time()) {
                _ if format.is_elapsed() => Some(clock(seconds)),
                (false, true) => Some(clock(seconds % DAY_SECONDS)),
                (true, false) => value.split(' ').next().map(Into::into),
                _ => None,
            };
            if let Some(half) = format.half_of_day() {
                shown.iter_mut().chain([&mut value]).for_each(|text| *text += half);
            }
            (kind, shown)
        }
        DataRef::DateTimeIso(text) => {
            value = if format.shows_time() { text } else { day_in(text) }.into();
            (Type::Moment, None)
        }
        DataRef::Error(_) => (Type::Error, None),
        _ => (Type::Text, format.show_text(&value)),
    };
    match shown.filter(|shown| *shown != value) {
        Some(shown) => Cell { kind, shown, value: Some(value) },
        None => Cell { kind, shown: value, value: None },
    }
}

fn has_cells(workbook: &mut Workbook, sheet: &str) -> Result<bool, Error> {
    let mut reader = workbook.worksheet_cells_reader(sheet).map_err(unreadable)?;
    while let Some(cell) = reader.next_cell().map_err(unreadable)? {
        let value = bare_value(cell.get_value());
        if value.len() > BLANK_BYTES_MAX || !value.trim().is_empty() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The sheet that is `named`, or else the only one that shows anything.
fn choose(workbook: &mut Workbook, named: Option<&str>) -> Result<String, Error> {
    let mut sheets = workbook.sheets_metadata().to_vec();
    sheets.retain(|it| it.typ == SheetType::WorkSheet);
    let is_named =
        |name: &str| named.is_some_and(|it| it.trim().to_lowercase() == name.trim().to_lowercase());
    if let Some(sheet) = sheets.iter().find(|it| is_named(&it.name)) {
        return Ok(sheet.name.clone());
    }
    let mut filled = Vec::new();
    let visible = sheets.into_iter().filter(|it| it.visible == SheetVisible::Visible);
    for (nth, sheet) in visible.enumerate().take(2 * SEARCHED_SHEETS_MAX) {
        if nth >= SEARCHED_SHEETS_MAX || has_cells(workbook, &sheet.name)? {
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

impl Opened {
    pub fn new(file: &[u8], sheet: Option<&str>) -> Result<Self, Error> {
        let mut package = Package::open(file)?;
        let mut workbook = Xlsx::new(Cursor::new(file)).map_err(unreadable)?;
        let (sheet, mut opened) = (choose(&mut workbook, sheet)?, Self::default());
        let layout = package.layout(&sheet)?;
        opened.read_cells(&mut workbook, &sheet, &layout)?;
        opened.spread(&layout)?;
        opened.grid.hidden_rows = layout.hidden_rows;
        Ok(opened)
    }

    fn read_cells(&mut self, workbook: &mut Workbook, sheet: &str, layout: &Layout) -> Result<(), Error> {
        let mut reader = workbook.worksheet_cells_reader(sheet).map_err(unreadable)?;
        let (mut formats, mut has_formula) = (BTreeMap::new(), layout.has_formula.iter());
        let (mut days, mut with_times) = (Vec::new(), BTreeSet::new());
        while let Some((cell, style)) = reader.next_cell_with_style_id().map_err(unreadable)? {
            let (place, data) = (cell.get_position(), cell.get_value());
            let (value, style) = (bare_value(data), style.min(reader.styles().len()));
            // Programs save a formula with no result, or with 0 and the wish that it be calculated.
            let is_made_up = layout.is_uncalculated && ["", "0", "00:00"].contains(&&*value);
            if has_formula.next() == Some(&true) && (*data == DataRef::Empty || is_made_up) {
                self.put(
                    place,
                    Cell { kind: Type::Uncalculated, shown: NO_RESULT.into(), value: None }.into(),
                )?;
            } else if !value.trim().is_empty() {
                let format = formats.entry(style).or_insert_with(|| {
                    let code = reader
                        .styles()
                        .get(style)
                        .and_then(|it| Some(&*it.number_format.as_ref()?.format_code));
                    Format::parse(code.filter(|code| code.len() <= FORMAT_BYTES_MAX).unwrap_or("General"))
                });
                self.put(place, typed(data, value.clone(), format).into())?;
            } else {
                self.count(value.len())?;
                continue;
            }
            match (data, value.contains('-'), value.contains(':')) {
                (DataRef::DateTime(_), true, true) => _ = with_times.insert(place.1),
                (DataRef::DateTime(_), true, false) => days.push(place),
                _ => {}
            }
            self.values.extend((!value.trim().is_empty()).then_some((place, value)));
        }
        for place in days.into_iter().filter(|(_, column)| with_times.contains(column)) {
            self.values.entry(place).and_modify(|day| day.push_str(" 00:00:00"));
        }
        Ok(())
    }

    fn put(&mut self, place: Place, cell: Arc<Cell>) -> Result<(), Error> {
        require!(
            place.0 < ROWS_MAX && place.1 < COLUMNS_MAX,
            "a sheet has at most {ROWS_MAX} rows and {COLUMNS_MAX} columns, and this one has something in cell {}. Clear that \
             cell, or split the sheet",
            address(place)
        );
        self.count(cell.shown.len().max(cell.value().len()))?;
        self.grid.width = self.grid.width.max(place.1 + 1);
        self.grid.cells.insert(place, cell);
        Ok(())
    }

    /// Counts one more cell, or one more step of work.
    fn count(&mut self, bytes: usize) -> Result<(), Error> {
        self.text_bytes += bytes + 1;
        require!(
            self.text_bytes <= TEXT_BYTES_MAX,
            "the sheet has over {} MiB of text: split it",
            TEXT_BYTES_MAX >> 20
        );
        let cells = self.grid.cells.len() + self.grid.covered.len();
        require!(cells < CELLS_MAX, "a sheet has at most {CELLS_MAX} cells: split it");
        Ok(())
    }

    /// Puts each merged cell in all of its rows, and an array's formula in all of its cells if that has no result. A row that has no
    /// cell of its own is only the lower part of a tall one.
    fn spread(&mut self, Layout { merged, arrays, .. }: &Layout) -> Result<(), Error> {
        let rows = BTreeSet::from_iter(self.grid.cells.keys().map(|(row, _)| *row));
        let ranges = arrays.iter().map(|it| (it, true)).chain(merged.iter().map(|it| (it, false)));
        for (&[first, last], is_array) in
            ranges.filter(|([first, last], _)| first.0 <= last.0 && first.1 <= last.1)
        {
            let cell = self.grid.cells.get(&first).filter(|it| !is_array || it.kind == Type::Uncalculated);
            let Some(cell) = cell.cloned() else { continue };
            for &row in rows.range(first.0..=last.0) {
                for column in first.1..self.grid.width.min(last.1 + 1) {
                    if is_array || column == first.1 {
                        self.put((row, column), cell.clone())?;
                    } else {
                        self.count(0)?;
                        self.grid.cells.remove(&(row, column));
                        self.grid.covered.insert((row, column));
                    }
                }
            }
        }
        Ok(())
    }

    /// The text that release 0.3.0 made of the sheet. The rows keep their numbers.
    pub fn to_csv(&self) -> Result<String, Error> {
        let last = |of: fn(&Place) -> u32| self.values.keys().map(of).max().unwrap_or_default();
        let (mut text, last_column) = (csv::Writer::from_writer(Vec::new()), last(|it| it.1));
        for row in 0..=last(|it| it.0) {
            let record =
                (0..=last_column).map(|column| self.values.get(&(row, column)).map_or("", String::as_str));
            text.write_record(record).map_err(unreadable)?;
        }
        String::from_utf8(text.into_inner().map_err(unreadable)?).map_err(unreadable)
    }
}
