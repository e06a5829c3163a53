//! Days and times as people type them. The gateway is sent only dates, and times with an offset.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use freight::Facility;
use jiff::Timestamp;
use jiff::civil::{Date, Time};
use jiff::tz::TimeZone;

use crate::desk::{Remote, whole_history};
use crate::gateway::shapes::Content;

/// A start that no facility can ever book.
pub const LONG_AGO: &str = "1970-01-01T00:00:00Z";

/// A time cannot be read by a facility's clocks as they are now. It may have been on another day, or by other clocks.
#[derive(Debug)]
pub struct Unclear(String);

impl std::error::Error for Unclear {}

impl std::fmt::Display for Unclear {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.0)
    }
}

/// Whether a day or a time means another once midnight has passed.
pub fn is_relative(text: &str) -> bool {
    text.starts_with("today") || text.starts_with("tomorrow")
}

/// The clocks of a facility.
pub fn zone_of(gateway: &Remote, facility: &str) -> Result<TimeZone> {
    let facility: Facility = gateway.get(&format!("/v1/facilities/{facility}"), &[])?;
    Ok(TimeZone::get(&facility.time_zone)?)
}

/// All the clocks that a facility has had.
pub fn zones_of(gateway: &Remote, facility: &str) -> Result<Vec<TimeZone>> {
    let history = whole_history(gateway, &freight::plan_key(facility)?)?;
    ensure!(history.complete && !history.imported, "the facility's first plans are not known");
    let zone = |plan| {
        let Content::Text(plan) = plan else { return None };
        let stored: serde_json::Value = serde_json::from_str(&plan).ok()?;
        Some(stored["plan"]["time_zone"].as_str()?.to_owned())
    };
    let names = BTreeSet::from_iter(history.writes.into_iter().filter_map(|write| zone(write.value?)));
    Ok(names.iter().filter_map(|name| TimeZone::get(name).ok()).collect())
}

/// `today` and `tomorrow` become dates in `zone`. Anything else is left for the gateway to judge.
pub fn day(text: &str, zone: impl FnOnce() -> Result<TimeZone>) -> Result<String> {
    day_at(Timestamp::now(), text, zone)
}

fn day_at(now: Timestamp, text: &str, zone: impl FnOnce() -> Result<TimeZone>) -> Result<String> {
    Ok(match text {
        "today" => zone()?.to_datetime(now).date().to_string(),
        "tomorrow" => zone()?.to_datetime(now).date().tomorrow()?.to_string(),
        _ => text.to_owned(),
    })
}

/// The same, by this machine's clock.
pub fn day_here(text: &str) -> Result<String> {
    day(text, || Ok(TimeZone::system()))
}

/// Whether `text` ends as `14:00-15:00` does, which jiff would read as 14:00 at an offset of -15:00. After a space, as
/// people type it, it may also cross midnight. Only seconds that its other end lacks mark a time with an offset.
fn may_be_range(text: &str) -> bool {
    let ends = text.rsplit([' ', 'T', 't']).next().and_then(|time| time.split_once('-'));
    ends.is_some_and(|(from, to)| {
        let [from, to] = [from, to].map(|end| end.replace(|each: char| !each.is_ascii_digit(), ""));
        let is_offset = from.len() > to.len().max("HHMM".len());
        !is_offset && (from < to || text.contains(' '))
    })
}

/// A time with an offset stands. A day and a time of day are read by the clocks of `zone`.
pub fn start(now: Timestamp, text: &str, zone: impl FnOnce() -> Result<TimeZone>) -> Result<String> {
    let is_range = may_be_range(text);
    if text.parse::<Timestamp>().is_ok() && !is_range {
        return Ok(text.to_owned());
    }
    let malformed = || format!("{text:?} is not a time, as in '2027-01-04 08:00' or 'tomorrow 08:00'");
    let ((date, time), zone) = (text.split_once([' ', 'T']).with_context(malformed)?, zone()?);
    let date: Date = day_at(now, date, || Ok(zone.clone()))?.parse().ok().with_context(malformed)?;
    if let Ok(instant) = format!("{date}T{time}").parse::<Timestamp>() {
        ensure!(
            !is_range || time.parse::<Time>().is_ok_and(|time| time == zone.to_datetime(instant).time()),
            Unclear(format!(
                "{text:?} may mean from one time to another. Give the start alone, and its length with --minutes. If \
                 that is an offset, give the seconds too, as in 04:00:00-05:00"
            ))
        );
        return Ok(instant.display_with_offset(zone.to_offset(instant)).to_string());
    }
    // jiff would read a time of day, and drop whatever follows it.
    ensure!(time.bytes().all(|byte| byte.is_ascii_digit() || byte == b':'), malformed());
    let wall = date.to_datetime(time.parse::<Time>().ok().with_context(malformed)?);
    let instant = zone.to_ambiguous_timestamp(wall).unambiguous().map_err(|_| {
        Unclear(format!(
            "the clocks change then, so {wall} comes twice or never. Give the date and the offset that you mean, as in -05:00"
        ))
    })?;
    Ok(instant.display_with_offset(zone.to_offset(instant)).to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_that_the_clocks_skip_or_repeat_needs_its_offset() {
        let start = |text| start(Timestamp::now(), text, || Ok(TimeZone::get("America/Chicago")?)).ok();
        assert_eq!(start("2027-07-05 08:00").unwrap(), "2027-07-05T08:00:00-05:00");
        assert_eq!(start("2027-11-07T01:30-06:00").unwrap(), "2027-11-07T01:30:00-06:00");
        assert!(start("tomorrow 09:00[Asia/Tokyo]").is_none());
        assert_eq!(
            [start("2027-11-07 01:30"), start("2027-03-14 02:30"), start("08:00")],
            [None, None, None]
        );
    }

    #[test]
    fn a_stretch_of_time_is_not_read_as_a_time_and_an_offset() {
        let start = |text| start(Timestamp::now(), text, || Ok(TimeZone::get("America/Chicago")?)).ok();
        for stretch in
            ["tomorrow 14:00-15:00", "2027-07-05 09:00-10:00", "2027-07-05 0900-1030", "today 23:00-01:00"]
        {
            assert_eq!(start(stretch), None, "{stretch}");
        }
        assert_eq!(start("2027-07-05 09:00-04:00"), None);
        for time in ["2027-07-05 04:00-05:00", "2027-07-05T09:00-04:00", "2027-07-05 09:00:00-10:00"] {
            assert!(start(time).is_some(), "{time}");
        }
    }
}
