//! A stored plan's opening hours, on the wall clock. A *local minute* counts from 00:00 on 1 January 1970 on that clock.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Error;
use crate::error::{quoted, require};
use crate::model::time::DAY_MINUTES;

const DAY: i64 = DAY_MINUTES as i64;

/// From Monday on: when each stretch opens and closes, in minutes after midnight.
#[derive(PartialEq)]
pub struct Week(Vec<Vec<(u32, u32)>>);

/// Each day's opening and closing times in turn, by the facility's clocks: `["06:00", "12:00", "13:00", "24:00"]`.
/// A day that is left out is closed. A request may also say `["6:00", "2:30 PM"]`, `["Closed"]`, or `["22:00", "06:00"]`
/// for a night shift, which is stored as two stretches.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Hours {
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub mon: Vec<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub tue: Vec<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub wed: Vec<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub thu: Vec<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub fri: Vec<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub sat: Vec<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub sun: Vec<String>,
}

/// The one spelling of a time of day in a stored plan.
pub fn clock(minutes: u32) -> String {
    format!("{:02}:{:02}", minutes / 60, minutes % 60)
}

fn parse_stretches(times: &[String], cell_minutes: u32) -> Result<Vec<(u32, u32)>, Error> {
    let parse = |text: &String| {
        let (hour, minute) = text.split_once(':')?;
        let (hour, minute): (u8, u8) = (hour.parse().ok()?, minute.parse().ok()?);
        let minutes = u32::from(hour) * 60 + u32::from(minute);
        (minutes <= DAY_MINUTES && *text == clock(minutes)).then_some(minutes)
    };
    let malformed =
        |text: &str| Error::Invalid(format!("{} is not a time from 00:00 to 24:00", quoted(text)));
    let minutes = times.iter().map(|text| parse(text).ok_or_else(|| malformed(text)));
    let minutes = minutes.collect::<Result<Vec<_>, _>>()?;
    require!(
        minutes.len().is_multiple_of(2) && minutes.is_sorted_by(|a, b| a < b),
        "a day's hours are opening and closing times in turn, each later than the last"
    );
    let stretches: Vec<_> = minutes.chunks(2).map(|pair| (pair[0], pair[1])).collect();
    require!(
        stretches.iter().all(|(opens, _)| opens.is_multiple_of(cell_minutes)),
        "with these slots, an opening time must be a multiple of {cell_minutes} minutes past the hour"
    );
    Ok(stretches)
}

impl Week {
    pub fn new(hours: &Hours, cell_minutes: u32) -> Result<Self, Error> {
        hours
            .days()
            .into_iter()
            .map(|day| parse_stretches(day, cell_minutes))
            .collect::<Result<_, _>>()
            .map(Self)
    }

    /// The stretches of the day that `local` lies in.
    fn day(&self, local: i64) -> &[(u32, u32)] {
        const THURSDAY: i64 = 3;
        &self.0[(local.div_euclid(DAY) + THURSDAY).rem_euclid(7) as usize]
    }

    /// When the stretch opens that holds all of the `minutes` from `local`.
    fn opening(&self, local: i64, minutes: u32) -> Option<i64> {
        let minute = local.rem_euclid(DAY) as u32;
        let (opens, _) =
            self.day(local).iter().find(|(opens, closes)| *opens <= minute && minute + minutes <= *closes)?;
        Some(local - i64::from(minute - opens))
    }

    /// The local minute from which slots are counted, if all of the `minutes` from `local` are open. Slots run on
    /// through midnight from the time that the doors opened. If that was a midnight, or never, each day starts afresh.
    pub fn slots_origin(&self, local: i64, minutes: u32) -> Option<i64> {
        let today = self.opening(local, minutes)?;
        let earlier = |opening: &i64| self.opening(opening - 1, 1);
        let mut openings = std::iter::successors(Some(today), earlier).take(8);
        Some(openings.find(|opening| opening.rem_euclid(DAY) != 0).unwrap_or(today))
    }

    /// The hours of the day that `local` lies in, to follow "is".
    pub fn day_in_words(&self, local: i64) -> String {
        let stretch = |(opens, closes): &(u32, u32)| format!("from {} to {}", clock(*opens), clock(*closes));
        match self.day(local) {
            [] => "closed".into(),
            stretches => format!("open {}", stretches.iter().map(stretch).collect::<Vec<_>>().join(" and ")),
        }
    }
}

impl Hours {
    /// From Monday on.
    pub fn days(&self) -> [&[String]; 7] {
        [&self.mon, &self.tue, &self.wed, &self.thu, &self.fri, &self.sat, &self.sun]
    }
}
