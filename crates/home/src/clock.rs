//! This machine's clock, and how a time is written for people.

use std::time::{Duration, SystemTime};

use proofs::Time;

pub fn now() -> Time {
    Time(SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64))
}

pub fn date(time: Time) -> String {
    // The last moment that has four digits in its year.
    let time = Duration::from_millis(time.0.min(253_402_300_799_999));
    humantime::format_rfc3339_millis(std::time::UNIX_EPOCH + time).to_string()
}
