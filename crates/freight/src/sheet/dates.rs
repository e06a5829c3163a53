//! Dates such as `01/12/27`, which have one meaning only once a sender has stated their order.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Error;
use crate::model::words::{number, refusal};
use crate::typed::parse_day;

/// The order of the month, the day and the year. A year of two digits is from 2000 to 2099.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum DateOrder {
    Mdy,
    Dmy,
    Ymd,
}

impl std::str::FromStr for DateOrder {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        serde_json::from_value(text.to_lowercase().into())
            .map_err(|_| "the order of dates is mdy, dmy or ymd")
    }
}

/// The day that databases and spreadsheets give a time that has none.
const NO_DAYS: [&str; 4] = ["12/30/1899", "30/12/1899", "30.12.1899", "1899-12-30"];

/// `9:30:00` from `12/30/1899 9:30:00`.
pub fn time_in(cell: &str) -> &str {
    cell.split_once(' ').filter(|(day, _)| NO_DAYS.contains(day)).map_or(cell, |(_, time)| time)
}

/// The first two numbers of each date in `cell` that is all digits, and ends with its year.
fn fronts(cell: &str) -> impl Iterator<Item = [u32; 2]> {
    time_in(cell).split_whitespace().filter_map(|word| {
        let [first, second, year] =
            Vec::from_iter(word.trim_end_matches(',').split(['/', '-', '.'])).try_into().ok()?;
        number(year, 2..=4).and(Some([number(first, 1..=2)?, number(second, 1..=2)?]))
    })
}

/// Whether a spreadsheet has read a column's dates in the wrong order. It then swaps the day and the month of those that allow that,
/// which become its `moments`, and leaves the rest as `texts`.
pub fn is_half_converted(moments: &[&str], texts: &[&str]) -> bool {
    let days = Vec::from_iter(moments.iter().filter_map(|it| parse_day(it.get(..10)?).ok()));
    days.iter().all(|it| it.day() <= 12)
        && days.iter().any(|it| it.day() != it.month())
        && texts.iter().flat_map(|it| fronts(it)).any(|[first, second]| first.max(second) > 12)
}

impl DateOrder {
    /// Whether this order puts the dates of `cells` on one day of three months or more, where another puts them in one month.
    pub fn scatters<'a>(self, cells: impl Iterator<Item = &'a str>) -> bool {
        let dates = BTreeSet::from_iter(cells.flat_map(fronts));
        let days = BTreeSet::from_iter(dates.iter().map(|it| it[usize::from(self == Self::Mdy)]));
        self != Self::Ymd && dates.len() >= 3 && days.len() == 1 && days.last() <= Some(&12)
    }

    /// `cell` with any such date in it written as `2027-01-12`. One that fits only another order is refused.
    pub fn rewrite(self, cell: &str) -> Result<String, Error> {
        let words = cell
            .split_whitespace()
            .map(|word| self.date(word.trim_end_matches(',')).unwrap_or(Ok(word.into())));
        Ok(words.collect::<Result<Vec<_>, _>>()?.join(" "))
    }

    fn date(self, word: &str) -> Option<Result<String, Error>> {
        (!NO_DAYS.contains(&word)).then_some(())?;
        let [first, second, third] = Vec::from_iter(word.split(['/', '-', '.'])).try_into().ok()?;
        let is_name = |part: &str| part.len() >= 3 && part.bytes().all(|byte| byte.is_ascii_alphabetic());
        // A year of four digits in front has one meaning, and so has a month's name.
        number(third, 1..=4)?;
        [first, second].iter().all(|part| number(part, 1..=2).is_some() || is_name(part)).then_some(())?;
        let (year, month, day) = match self {
            Self::Ymd if !is_name(first) => (first, second, third),
            _ if is_name(second) || self == Self::Dmy && !is_name(first) => (third, second, first),
            _ => (third, first, second),
        };
        let century = if year.len() == 2 { "20" } else { "" };
        let day = Some(format!("{century}{year}"))
            .filter(|year| year.len() == 4)
            .and_then(|year| parse_day(&format!("{year}-{month}-{day}")).ok());
        let order = serde_json::json!(self);
        Some(
            day.map(|day| day.to_string())
                .ok_or_else(|| refusal(word, format_args!("is not a day in the stated order, {order}"))),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::DateOrder::{Dmy, Mdy, Ymd};

    #[test]
    fn a_date_is_read_only_in_the_stated_order() {
        for (order, cell, read) in [
            (Mdy, "01/12/2027", "2027-01-12"),
            (Dmy, "01.12.2027 8:00", "2027-12-01 8:00"),
            (Mdy, "Thu, 1/14/27, 9:00 AM", "Thu, 2027-01-14 9:00 AM"),
            (Mdy, "14-Jan-27", "2027-01-14"),
            (Ymd, "27/1/14", "2027-01-14"),
            (Dmy, "2027-01-12 08:00-09:00", "2027-01-12 08:00-09:00"),
            (Dmy, "2027-01-12T08:00:00-06:00", "2027-01-12T08:00:00-06:00"),
        ] {
            assert_eq!(order.rewrite(cell).unwrap(), read);
        }
        for (order, cell) in [(Mdy, "13/01/2027"), (Dmy, "1/14/27"), (Ymd, "01/12/2027"), (Mdy, "1/2/027")] {
            assert!(order.rewrite(cell).unwrap_err().to_string().contains("stated order"), "{cell}");
        }
    }
}
