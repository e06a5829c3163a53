//! A workbook's sheet, whose cells keep their types. What a cell says depends on what its column is for, so that is asked last.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use csv::StringRecord;

use crate::Error;
use crate::sheet::meaning::day_in;

/// What stands for the result of a formula that has none.
pub const NO_RESULT: &str = "=?";
const UNCALCULATED: &str =
    "is a formula that was never calculated. Open the file in a spreadsheet, and save it";

/// A row and a column, from 0.
pub type Place = (u32, u32);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Type {
    Text,
    Number,
    /// Its format is a power of ten, a fraction or the like, so it is shown here as its value.
    OddNumber,
    /// A day, a time of day, or both.
    Moment,
    /// A time of day by a sum that has passed midnight.
    PastMidnight,
    Error,
    /// A formula that was saved with no result.
    Uncalculated,
}

#[derive(Debug)]
pub struct Cell {
    pub kind: Type,
    /// As the sheet shows it, but with any date as `2027-01-12`.
    pub shown: String,
    /// All that it holds, if that differs.
    pub value: Option<String>,
}

/// What a column is for.
#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    /// A load, a stop, a facility, a door or a type of load.
    Name,
    Day,
    Start,
    /// An end, or another time that is measured from the start.
    Time,
    /// Minutes or seconds.
    Count,
    /// It is saved, or it bears on the booking.
    Words,
    Unused,
}

#[derive(Debug, Default)]
pub struct Grid {
    /// Those that are not blank. A merged cell is in each of its rows.
    pub(super) cells: BTreeMap<Place, Arc<Cell>>,
    /// The places that a merged cell covers beyond its first column.
    pub(super) covered: BTreeSet<Place>,
    pub(super) hidden_rows: BTreeSet<u32>,
    pub(super) width: u32,
}

/// As in `G3`.
pub fn address((row, column): Place) -> String {
    let digits = std::iter::successors(Some(column), |left| (left / 26).checked_sub(1));
    let letters = Vec::from_iter(digits.map(|left| char::from(b'A' + (left % 26) as u8)));
    format!("{}{}", String::from_iter(letters.into_iter().rev()), u64::from(row) + 1)
}

/// A heading that is not known may be that of any field.
pub fn check_headings(header: &StringRecord) -> Result<(), Error> {
    let unknown = header.iter().position(|heading| heading == NO_RESULT);
    unknown
        .map_or(Ok(()), |at| Err(Error::Invalid(format!("the heading of column {} {UNCALCULATED}", at + 1))))
}

impl Cell {
    pub fn value(&self) -> &str {
        self.value.as_deref().unwrap_or(&self.shown)
    }

    /// Its text in a column that has `role`, and why that may not be what was meant.
    fn read(&self, role: Role) -> (&str, Option<&'static str>) {
        let (shown, value) = (&*self.shown, self.value());
        let digits = shown.replace([',', '-', ' '], "");
        let is_value = |text: &str| text.trim_start_matches('0') == value.trim_start_matches('0');
        match (self.kind, role) {
            (_, Role::Unused) => (shown, None),
            (Type::Uncalculated, _) => (shown, Some(UNCALCULATED)),
            (Type::Number, Role::Name) if is_value(&digits) => (shown, None),
            (Type::Number, Role::Name)
                if digits.trim_end_matches('0').strip_suffix('.').is_some_and(is_value) =>
            {
                (value, None)
            }
            (Type::Text, Role::Name) if shown.trim() == value.trim() => (shown, None),
            (Type::Text | Type::Number | Type::OddNumber, Role::Name) => (
                value,
                Some("shows another name than it holds. Format its column as text, and fill it again"),
            ),
            (Type::Moment | Type::PastMidnight | Type::Error, Role::Name) => (
                shown,
                Some(
                    "has a date, a time or an error for a name, so the real one is lost. Format its column as text, and fill it again",
                ),
            ),
            (Type::PastMidnight, Role::Start) => (
                value,
                Some(
                    "is a time that has passed midnight, so it may be on its row's day or on the next. Type the time itself",
                ),
            ),
            (Type::Number, Role::Count) if shown.parse::<f64>().is_ok() => (shown, None),
            (Type::Moment | Type::PastMidnight, Role::Start | Role::Time) | (_, Role::Count) => (value, None),
            (Type::Moment, Role::Day) => (day_in(shown), None),
            _ => (shown, None),
        }
    }
}

impl Grid {
    fn record<'a>(&'a self, row: u32, mut text: impl FnMut(Place, &'a Cell) -> &'a str) -> StringRecord {
        let places = (0..self.width).map(|column| (row, column));
        places.map(|place| self.cells.get(&place).map_or("", |cell| text(place, cell).trim())).collect()
    }

    /// Each row that is not blank, with its number from 1.
    pub fn shown(&self) -> impl Iterator<Item = (usize, StringRecord)> {
        let rows = BTreeSet::from_iter(self.cells.keys().map(|(row, _)| *row));
        rows.into_iter().map(|row| (row as usize + 1, self.record(row, |_, cell| &cell.shown)))
    }

    /// The row of that `number`, whose columns have these `roles`, and why it may not be what was meant.
    pub fn read(&self, number: usize, roles: &[Role]) -> (StringRecord, Option<String>) {
        let (row, mut fault) = (number as u32 - 1, None);
        let record = self.record(row, |place, cell| {
            let (text, why) = cell.read(roles[place.1 as usize]);
            fault = fault.or(why.map(|why| (place, why)));
            text
        });
        let mut covered = self.covered.range((row, 0)..(row, self.width));
        let covered = covered.find(|(_, column)| roles[*column as usize] != Role::Unused);
        let why = "is merged with the cell to its left, so it may be blank or say the same. Unmerge it";
        let fault = fault.or(covered.map(|place| (*place, why)));
        let fault = fault.map(|(place, why)| format!("its cell {} {why}", address(place)));
        let why = "it is a further line of the tall row above, which is one appointment. Put all its lines in one row";
        let fault = fault.or_else(|| self.is_further_line(row, roles).then(|| why.into()));
        let why = "it is hidden or filtered out, so it may or may not be meant. Show the row, or delete it";
        let hidden = self.hidden_rows.contains(&row).then(|| why.into());
        (record, hidden.or(fault))
    }

    /// Whether the start of `row` is merged with that of the row above, and all else that says what to book is the same too.
    fn is_further_line(&self, row: u32, roles: &[Role]) -> bool {
        let Some(((above, _), _)) = self.cells.range(..(row, 0)).next_back() else { return false };
        (0..).zip(roles).all(|(column, role)| {
            let [upper, lower] = [*above, row].map(|row| self.cells.get(&(row, column)));
            match role {
                Role::Words | Role::Unused => true,
                Role::Start => upper.zip(lower).is_some_and(|(upper, lower)| Arc::ptr_eq(upper, lower)),
                _ => lower.is_none_or(|lower| upper.is_some_and(|upper| upper.shown == lower.shown)),
            }
        })
    }

    pub fn cell_count(&self) -> usize {
        self.cells.len()
    }

    /// Whether the spreadsheet has taken that cell for a date or a time.
    pub fn is_moment(&self, number: usize, column: usize) -> bool {
        self.cells.get(&(number as u32 - 1, column as u32)).is_some_and(|cell| cell.kind == Type::Moment)
    }
}
