//! A day with a time of day, and perhaps an offset from UTC.

use jiff::civil::{Date, DateTime};
use jiff::tz::{AmbiguousOffset, Offset, TimeZone};
use jiff::{SignedDuration, Timestamp};

use super::clock::{Clock, Seconds};
use super::parse_day;
use crate::Error;
use crate::model::time::{DAY_MINUTES, Minute};
use crate::model::words::{number, plain, refusal};

const BYTES_MAX: usize = 128;
const NO_TIME: &str = "is not a time, as in 2027-01-04 08:00 or, with an offset, 2027-01-04T08:00:00-06:00";
const RANGE: &str = "may mean from one time to another. Give one time alone: an appointment's length goes in `minutes`. \
    If that is an offset, give the seconds too, as in 04:00:00-05:00";

/// A time as it was typed: RFC 3339, or any day that [`parse_day`] reads and then `8:00`, `0800` or `2:00 PM`.
#[derive(Clone, Copy)]
pub struct TypedTime<'a> {
    text: &'a str,
    wall: DateTime,
    clock: Clock,
    offset: Option<Offset>,
    /// Whether the offset could as well be the end of a range, as in `08:00-09:00`.
    may_be_range: bool,
}

impl<'a> TypedTime<'a> {
    pub fn parse(text: &'a str) -> Result<Self, Error> {
        let plain = plain(text);
        if plain.len() > BYTES_MAX {
            return Err(refusal(text, NO_TIME));
        }
        let annotated = plain.strip_suffix(']').and_then(|rest| rest.split_once('['));
        let (plain, zone) = annotated.map_or((&*plain, None), |(rest, zone)| (rest, Some(zone)));
        let (day, separator, time) = split(plain).ok_or_else(|| refusal(text, NO_TIME))?;
        let suffix_at = ["+", "-", "z", "utc", "gmt"].iter().filter_map(|start| time.find(start)).min();
        let (clock, suffix) = time.split_at(suffix_at.unwrap_or(time.len()));
        let clock = Clock::parse(clock.trim()).ok_or_else(|| refusal(text, NO_TIME))?;
        let day = parse_day(day.trim_end_matches(" at")).map_err(|why| match why {
            Error::Invalid(why) => refusal(text, format_args!("{NO_TIME}: {why}")),
            other => other,
        })?;
        if clock.seconds == Seconds::More {
            return Err(refusal(text, "is not a whole minute"));
        }
        let east = match offset_minutes(suffix) {
            None if suffix.starts_with('-') => return Err(refusal(text, RANGE)),
            None if !suffix.is_empty() => return Err(refusal(text, NO_TIME)),
            east => east,
        };
        // Programs write a `T`, and some leave out the seconds. Only a span of up to half a day is then doubted.
        let length = |end: u32| if end > clock.minutes { 0 } else { end + DAY_MINUTES - clock.minutes };
        let may_be_range = suffix.starts_with('-')
            && clock.seconds == Seconds::Absent
            && east.is_some_and(|east| separator == " " || length(east.unsigned_abs()) <= DAY_MINUTES / 2);
        let wall = DateTime::from(day) + SignedDuration::from_mins(clock.minutes.into());
        let offset = east.map(|east| Offset::from_seconds(east * 60).expect("it is under a day"));
        let time = Self { text, wall, clock, offset, may_be_range };
        match zone {
            Some(zone) => time.annotated(zone.trim_start_matches('!'), suffix == "z"),
            None => Ok(time),
        }
    }

    /// Holds the offset to the zone in an RFC 9557 suffix, such as `[America/Chicago]`. `Z` agrees with any zone.
    fn annotated(self, zone: &str, is_utc: bool) -> Result<Self, Error> {
        let zone = TimeZone::get(zone).map_err(|_| refusal(self.text, "names an unknown time zone"))?;
        let instant =
            self.timestamp().ok_or_else(|| refusal(self.text, "needs an offset before its time zone"))?;
        if !is_utc && self.offset != Some(zone.to_offset(instant)) {
            let why = match zone.to_ambiguous_timestamp(self.wall).offset() {
                AmbiguousOffset::Gap { .. } => {
                    "contradicts itself, since that zone's clocks skip that time".into()
                }
                _ => format!("contradicts itself, since that zone is then at {}", zone.to_offset(instant)),
            };
            return Err(refusal(self.text, why));
        }
        Ok(Self { may_be_range: false, ..self })
    }

    fn timestamp(&self) -> Option<Timestamp> {
        self.offset?.to_timestamp(self.wall).ok()
    }

    fn minute(&self, instant: Timestamp) -> Result<Minute, Error> {
        Minute::new(instant).ok_or_else(|| refusal(self.text, "is not between the years 1970 and 9000"))
    }

    pub fn day(&self) -> Date {
        self.wall.date()
    }

    pub fn wall(&self) -> DateTime {
        self.wall
    }

    /// Those of its own offset, or else `zone`.
    pub fn clocks(&self, zone: &TimeZone) -> TimeZone {
        self.offset.map_or_else(|| zone.clone(), TimeZone::fixed)
    }

    /// Whether the time can be read only by some facility's clocks.
    pub fn needs_zone(&self) -> bool {
        self.offset.is_none() || self.may_be_range
    }

    /// The instant, by the clocks of `zone` if the time has no offset.
    pub(crate) fn resolve(&self, zone: &TimeZone) -> Result<Minute, Error> {
        self.minute(match self.timestamp() {
            // If that is the zone's own offset, both readings start at the same instant.
            Some(instant) if self.may_be_range && self.offset != Some(zone.to_offset(instant)) => {
                return Err(refusal(self.text, RANGE));
            }
            Some(instant) => instant,
            None => zone.to_ambiguous_timestamp(self.wall).unambiguous().map_err(|_| {
                Error::Invalid(format!(
                    "the clocks change then, so {0} comes twice or never. Give the offset that you mean, as in {0}-05:00",
                    self.wall
                ))
            })?,
        })
    }

    /// RFC 3339 with the offset of `zone`, by whose clocks a time with no offset is read.
    pub fn in_zone(&self, zone: &TimeZone) -> Result<String, Error> {
        Ok(self.resolve(zone)?.in_zone(zone))
    }
}

impl Minute {
    /// Reads a time from a request. It needs an offset, so that a repeat names the same instant whatever has become of
    /// the facility's plan.
    pub fn parse(text: &str) -> Result<Self, Error> {
        let time = TypedTime::parse(text)?;
        match time.timestamp() {
            None => Err(refusal(text, "is not a time with an offset, as in 2027-01-04T08:00:00-06:00")),
            Some(_) if time.may_be_range => Err(refusal(text, RANGE)),
            Some(instant) => time.minute(instant),
        }
    }
}

/// Reads a time of which the seconds count, such as a mark's. It needs an offset.
pub(crate) fn parse_second(text: &str) -> Result<proofs::Time, Error> {
    let exact = text.trim().parse::<Timestamp>().ok().filter(|_| text.trim().get(16..17) == Some(":"));
    match exact.and_then(|instant| u64::try_from(instant.as_second()).ok()) {
        Some(second) => Ok(proofs::Time(1000 * second)),
        None => Ok(Minute::parse(text)?.time()),
    }
}

/// `end` on the day of `start`, if `end` is a time of day alone. A `start` with an offset lends no day, since `end` could
/// then be meant by that offset or by the facility's clocks.
pub fn on_day_of(start: &str, end: &str) -> String {
    match (TypedTime::parse(start), Clock::parse(&plain(end))) {
        (Ok(TypedTime { wall, offset: None, .. }), Some(_)) => format!("{} {end}", wall.date()),
        _ => end.into(),
    }
}

/// Refuses a window or a closure on one day of which one end may lack its AM or PM, as from `1:00` to `3:00 PM`.
pub fn check_ends(start: &str, end: &str) -> Result<(), Error> {
    match (TypedTime::parse(start), TypedTime::parse(&on_day_of(start, end))) {
        (Ok(from), Ok(to)) if from.wall.date() == to.wall.date() && from.offset.or(to.offset).is_none() => {
            from.clock.check_range(to.clock).map_err(|why| refusal(&format!("{start}..{end}"), why))
        }
        _ => Ok(()),
    }
}

/// Whether a cell was meant as a time or a range of times, with or without a day, even if it cannot be booked. Titles and notes
/// have numbers too, so a mere number is a time only if its `line` has a day.
pub fn looks_like_a_time(cell: &str, line: &[&str]) -> bool {
    let is_day = |text: &&str| {
        let numbers = text.split(['/', '-', '.']).map(|part| part.parse::<u16>().is_ok());
        parse_day(text).is_ok() || numbers.eq([true; 3])
    };
    let is_clock = |text: &str| {
        [text.into(), text.replacen(['.', 'h'], ":", 1), format!("0{text}")]
            .iter()
            .any(|text: &String| Clock::parse(text.trim_end_matches(':')).is_some())
    };
    cell.contains(':')
        || TypedTime::parse(cell).is_ok()
        || (cell.contains(char::is_alphabetic) || line.iter().any(is_day))
            && parse_day(cell).is_err()
            && plain(cell).splitn(2, '-').map(str::trim).all(is_clock)
}

/// Splits off the day at a space or a `t`: the first that follows the year and is followed by a time.
fn split(text: &str) -> Option<(&str, &str, &str)> {
    let has_year = |day: &str| day.as_bytes().windows(4).any(|four| four.iter().all(u8::is_ascii_digit));
    let mut splits =
        text.match_indices([' ', 't']).map(|(at, separator)| (&text[..at], separator, &text[at + 1..]));
    splits.find(|(day, _, time)| {
        let after_hour = time.trim_start_matches(|each: char| each.is_ascii_digit());
        *time == "noon" || after_hour.len() < time.len() && (has_year(day) || after_hour.starts_with(':'))
    })
}

/// Minutes east of UTC, from `z`, `utc`, `-06:00`, `-0600`, `-06` or `gmt-0600`.
fn offset_minutes(text: &str) -> Option<i32> {
    if ["z", "utc", "gmt"].contains(&text) {
        return Some(0);
    }
    let (sign, size) =
        text.strip_prefix("utc").or(text.strip_prefix("gmt")).unwrap_or(text).split_at_checked(1)?;
    let (hours, minutes) = size.split_at_checked(2)?;
    let minutes = if minutes.is_empty() { "00" } else { minutes.strip_prefix(':').unwrap_or(minutes) };
    match (sign, number(hours, 2..=2)? as i32, number(minutes, 2..=2)? as i32) {
        ("+", hours @ ..24, minutes @ ..60) => Some(hours * 60 + minutes),
        ("-", hours @ ..24, minutes @ ..60) => Some(-hours * 60 - minutes),
        _ => None,
    }
}
