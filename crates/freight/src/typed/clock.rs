//! Times of day.

use crate::model::time::DAY_MINUTES;
use crate::model::words::number;

/// A time of day, and what its spelling tells about the text around it.
#[derive(Clone, Copy)]
pub struct Clock {
    /// After midnight. `24:00` is a whole day.
    pub minutes: u32,
    pub seconds: Seconds,
    /// Whether it may be a time after noon whose PM was left out, as `5:00` may and `05:00` is not.
    pub may_lack_pm: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Seconds {
    Absent,
    Zero,
    More,
}

impl Clock {
    /// Reads `08:00`, `8:00`, `8`, `0800`, `08:00:00.000`, `2:30 pm`, `2p.m.` or `noon`, in lower case.
    pub fn parse(text: &str) -> Option<Self> {
        let text = if text == "noon" { "12:00" } else { text };
        let (digits, half) = text.split_at(text.find(['a', 'p']).unwrap_or(text.len()));
        let digits = Some(digits.trim_end()).filter(|digits| digits.is_ascii())?;
        let (hour, minute, second) = match Vec::from_iter(digits.split(':'))[..] {
            [hour, minute, second] => (hour, minute, Some(second)),
            [hour, minute] => (hour, minute, None),
            [all] if all.len() >= 4 => {
                (&all[..2], &all[2..4], Some(&all[4..]).filter(|rest| !rest.is_empty()))
            }
            [hour] => (hour, "00", None),
            _ => return None,
        };
        let seconds = match second.map(|second| second.split_once(['.', ',']).unwrap_or((second, "0"))) {
            None => Seconds::Absent,
            Some((whole, fraction)) => match (number(whole, 2..=2)?, number(fraction, 1..=9)?) {
                (0, 0) => Seconds::Zero,
                _ => Seconds::More,
            },
        };
        let may_lack_pm = half.is_empty() && hour.len() == 1 && hour != "0";
        let hour = match (number(hour, 1..=2)?, &*half.replace('.', "")) {
            (hour, "") => hour,
            (hour @ 1..=12, "a" | "am") => hour % 12,
            (hour @ 1..=12, "p" | "pm") => hour % 12 + 12,
            _ => return None,
        };
        let minutes = hour * 60 + number(minute, 2..=2).filter(|minute| *minute < 60)?;
        (minutes <= DAY_MINUTES).then_some(Self { minutes, seconds, may_lack_pm })
    }
}
