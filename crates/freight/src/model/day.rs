//! Calendar days.

use jiff::ToSpan;
use jiff::civil::Date;

use crate::Error;
use crate::model::time::YEARS;
use crate::model::words::{abbreviated, number, plain, refusal, weekday};

const MONTHS: [&str; 12] = [
    "january",
    "february",
    "march",
    "april",
    "may",
    "june",
    "july",
    "august",
    "september",
    "october",
    "november",
    "december",
];

const SHORT_YEAR: &str = "is not a day with a four-digit year, as in 2027-01-04";
const SWAPPABLE: &str = "is ambiguous, since the day and the month could be swapped";

/// Whether a refusal with these `words` is of a date that would have one meaning in a stated order.
pub fn needs_order(words: &str) -> bool {
    words.contains(SHORT_YEAR) || words.contains(SWAPPABLE)
}

/// How many days ahead the word at the start of `text` is, and what follows that word.
fn relative(text: &str) -> Option<(i32, &str)> {
    [("yesterday", -1), ("today", 0), ("tomorrow", 1)].into_iter().find_map(|(word, ahead)| {
        let (start, rest) = text.trim_start().split_at_checked(word.len())?;
        start.eq_ignore_ascii_case(word).then_some((ahead, rest))
    })
}

/// Whether a day or a time means another once midnight has passed.
pub fn is_relative(text: &str) -> bool {
    relative(text).is_some()
}

/// `text` with a date in place of a leading `yesterday`, `today` or `tomorrow`. Only the caller knows its own `today`.
pub fn with_date(text: &str, today: Date) -> String {
    relative(text)
        .map_or(text.into(), |(ahead, rest)| format!("{}{rest}", today.saturating_add(ahead.days())))
}

/// Reads `2027-01-20`, `2027/1/20`, `20270120`, `Wed, Jan 20, 2027` or `20-Jan-2027`. It reads `1/20/2027` and
/// `20.1.2027` too, unless the day and the month could be swapped.
pub fn parse_day(text: &str) -> Result<Date, Error> {
    if is_relative(text) {
        return Err(refusal(
            text,
            "is not a day here, since only the command line knows your date. Write it as in 2027-01-04",
        ));
    }
    let plain = plain(text);
    let mut words = Vec::from_iter(plain.split([' ', ',', '-', '/', '.']).filter(|word| !word.is_empty()));
    let named_weekday = words.first().and_then(|word| weekday(word));
    words.drain(..usize::from(named_weekday.is_some()));
    let readings = match words[..] {
        _ if plain.starts_with('-') => [None, None],
        [all] if number(all, 8..=8).is_some() => [date(&all[..4], &all[4..6], &all[6..]), None],
        [year, month, day] if number(year, 4..=4).is_some() => [date(year, month, day), None],
        [_, _, year] if number(year, 2..=2).is_some() => {
            return Err(refusal(text, SHORT_YEAR));
        }
        [first, second, year] => [date(year, first, second), date(year, second, first)],
        _ => [None, None],
    };
    let is_other_year = |word: &&str| number(word, 4..=4).is_some_and(|year| !YEARS.contains(&(year as i16)));
    match readings {
        [Some(one), Some(other)] if one != other => {
            Err(refusal(text, format_args!("{SWAPPABLE}. Write {one} or {other}")))
        }
        [Some(day), _] | [_, Some(day)] => match named_weekday {
            Some(named) if named != day.weekday().to_monday_zero_offset() as usize => {
                Err(refusal(text, format_args!("contradicts itself, since {day} is a {:?}", day.weekday())))
            }
            _ => Ok(day),
        },
        [None, None] if words.len() == 3 && words.iter().any(is_other_year) => {
            Err(refusal(text, format_args!("is not a day of the years {} to {}", YEARS.start(), YEARS.end())))
        }
        [None, None] => Err(refusal(text, "is not a day, as in 2027-01-04")),
    }
}

fn date(year: &str, month: &str, day: &str) -> Option<Date> {
    let month = number(month, 1..=2).or_else(|| Some(abbreviated(month, &MONTHS)? as u32 + 1))?;
    let day = ["st", "nd", "rd", "th"].iter().find_map(|ending| day.strip_suffix(ending)).unwrap_or(day);
    let year = Some(number(year, 4..=4)? as i16).filter(|year| YEARS.contains(year))?;
    Date::new(year, month as i8, number(day, 1..=2)? as i8).ok()
}
