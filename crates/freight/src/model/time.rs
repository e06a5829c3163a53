//! Instants, as whole minutes of UTC. Keys are made only from these, so no offset or clock change can alias one.

use jiff::Timestamp;
use jiff::civil::{Date, DateTime};
use jiff::tz::TimeZone;

pub const DAY_MINUTES: u32 = 24 * 60;
/// Keys sort by time only while years have four digits, and arithmetic near these ends stays within jiff's range.
pub const YEARS: std::ops::RangeInclusive<i16> = 1970..=9000;

/// Minutes since the Unix epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Minute(i64);

/// From `start` up to, and not including, `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    pub start: Minute,
    pub end: Minute,
}

impl Minute {
    /// Later than any time that can be booked.
    pub const NEVER: Self = Self(3_700_000_000);

    /// The start of the last year in `YEARS`. What ends by then lies within them, by any facility's clocks.
    pub const HORIZON: Self = Self(3_697_423_200);

    /// `instant`, if it is a whole minute within the allowed years.
    pub fn new(instant: Timestamp) -> Option<Self> {
        let is_allowed = YEARS.contains(&TimeZone::UTC.to_datetime(instant).year());
        (is_allowed && instant.as_nanosecond() % 60_000_000_000 == 0).then(|| Self::of(instant))
    }

    /// Reads a time in a stored row, as every release must. What a caller typed goes to [`Self::parse`].
    pub fn stored(text: &str) -> Option<Self> {
        Self::new(text.parse().ok()?)
    }

    pub fn since_epoch(self) -> i64 {
        self.0
    }

    /// The minute that a block's time lies in.
    pub fn of_block(time: proofs::Time) -> Self {
        Self((time.0 / 60_000) as i64).min(Self::NEVER)
    }

    /// The first time of a block that lies in this minute.
    pub fn time(self) -> proofs::Time {
        proofs::Time(self.0.max(0) as u64 * 60_000)
    }

    pub fn of(instant: Timestamp) -> Self {
        Self(instant.as_second().div_euclid(60))
    }

    pub fn instant(self) -> Timestamp {
        Timestamp::from_second(self.0 * 60).expect("every minute is near the allowed years")
    }

    pub fn plus(self, minutes: u32) -> Self {
        Self(self.0 + i64::from(minutes))
    }

    pub fn minus(self, minutes: u32) -> Self {
        Self(self.0 - i64::from(minutes))
    }

    /// The start of the cell that this minute lies in.
    pub fn floor(self, cell_minutes: u32) -> Self {
        Self(self.0 - self.0.rem_euclid(cell_minutes.into()))
    }

    pub fn wall_clock(self, zone: &TimeZone) -> DateTime {
        zone.to_datetime(self.instant())
    }

    /// RFC 3339, with the offset that `zone` has at this instant.
    pub fn in_zone(self, zone: &TimeZone) -> String {
        self.instant().display_with_offset(zone.to_offset(self.instant())).to_string()
    }

    /// The spelling in a key, as in `2027-01-04T14:00Z`.
    pub fn in_key(self) -> String {
        self.wall_clock(&TimeZone::UTC).strftime("%Y-%m-%dT%H:%MZ").to_string()
    }
}

impl Span {
    pub fn new(start: Minute, minutes: u32) -> Self {
        Self { start, end: start.plus(minutes) }
    }

    /// A calendar day in `zone`, which is not 24 hours long when the clocks change.
    pub fn of_day(day: Date, zone: &TimeZone) -> Self {
        let first = |day: Date| {
            Minute::of(day.to_zoned_datetime(zone.clone()).expect("the year is allowed").timestamp())
        };
        Self { start: first(day), end: first(day.tomorrow().expect("the year is allowed")) }
    }

    pub fn minutes(self) -> u32 {
        u32::try_from(self.end.0 - self.start.0).unwrap_or(u32::MAX)
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.start < other.end && other.start < self.end
    }

    /// The start of each cell.
    pub fn cells(self, cell_minutes: u32) -> impl Iterator<Item = Minute> {
        (self.start.0..self.end.0).step_by(cell_minutes as usize).map(Minute)
    }
}
