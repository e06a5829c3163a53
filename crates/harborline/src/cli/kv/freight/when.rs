//! What only the command line knows about a typed day or time: this machine's date, and the facility's time zone.
//! [`freight::typed`] does the parsing. The gateway is sent only dates, and times with an offset.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use freight::Facility;
use freight::typed::{TypedTime, is_relative, parse_day, with_date};
use gateway::shapes::Content;
use jiff::Timestamp;
use jiff::civil::Date;
use jiff::tz::TimeZone;

use crate::cli::kv::{Remote, whole_history};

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
    let mut names = BTreeSet::from_iter(history.writes.into_iter().filter_map(|write| zone(write.value?)));
    names.extend(gateway.get::<Facility>(&format!("/v1/facilities/{facility}"), &[])?.earlier_time_zones);
    Ok(names.iter().filter_map(|name| TimeZone::get(name).ok()).collect())
}

/// This machine's date. Every command counts `tomorrow` from it, since many have no one facility to ask.
pub fn today() -> Date {
    TimeZone::system().to_datetime(Timestamp::now()).date()
}

/// The date that `text` names, as in `2027-01-04`.
pub fn day_here(text: &str) -> Result<String> {
    Ok(parse_day(&with_date(text, today()))?.to_string())
}

/// A time with an offset stands. A day and a time of day are read by the clocks of `zone`.
pub fn start(today: Date, typed: &str, zone: impl FnOnce() -> Result<TimeZone>) -> Result<String> {
    let text = with_date(typed, today);
    let time = TypedTime::parse(&text)?;
    if !time.needs_zone() {
        return Ok(text);
    }
    time.in_zone(&zone()?).map_err(|error| match error {
        freight::Error::Invalid(why) => Unclear(why).into(),
        other => other.into(),
    })
}

/// Says which date `typed` means, if someone at a facility in `zone` would now mean another by it.
pub fn warn_of_another_date(typed: &str, zone: &TimeZone) {
    let (here, there) = (today(), zone.to_datetime(Timestamp::now()).date());
    if is_relative(typed) && here != there {
        let (meant, name) = (with_date(typed, here), zone.iana_name().unwrap_or_default());
        warn!(
            "{typed:?} is {meant}, by this machine's date. At the facility it is {there} now: to count from that, set TZ={name}."
        );
    }
}
