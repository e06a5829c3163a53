//! Times of day.

use crate::model::time::DAY_MINUTES;
use crate::model::week::clock;
use crate::model::words::number;

/// A time of day, and what its spelling tells about the text around it.
#[derive(Clone, Copy)]
pub struct Clock {
    /// After midnight. `24:00` is a whole day.
    pub minutes: u32,
    pub seconds: Seconds,
    /// Whether it may be a time after noon whose PM was left out, as `5:00` may and `05:00` is not.
    pub may_lack_pm: bool,
    notation: Notation,
}

/// Which clock a spelling belongs to.
#[derive(Clone, Copy, PartialEq)]
enum Notation {
    /// As `5pm` and `noon`.
    Hours12,
    /// As `17:00`, `05:00` and `1030`.
    Hours24,
    /// As `5:00` and `11`.
    Either,
}

const HALF_DAY_MINUTES: u32 = DAY_MINUTES / 2;

#[derive(Clone, Copy, PartialEq)]
pub enum Seconds {
    Absent,
    Zero,
    More,
}

impl Clock {
    /// Reads `08:00`, `8:00`, `8`, `0800`, `08:00:00.000`, `2:30 pm`, `2p.m.` or `noon`, in lower case.
    pub fn parse(text: &str) -> Option<Self> {
        let text = if text == "noon" { "12pm" } else { text };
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
        let is_military = digits.len() >= 4 && !digits.contains(':');
        let notation = match half {
            "" if is_military || hour.starts_with('0') || number(hour, 1..=2)? > 12 => Notation::Hours24,
            "" => Notation::Either,
            _ => Notation::Hours12,
        };
        let hour = match (number(hour, 1..=2)?, &*half.replace('.', "")) {
            (hour, "") => hour,
            (hour @ 1..=12, "a" | "am") => hour % 12,
            (hour @ 1..=12, "p" | "pm") => hour % 12 + 12,
            _ => return None,
        };
        let minutes = hour * 60 + number(minute, 2..=2).filter(|minute| *minute < 60)?;
        (minutes <= DAY_MINUTES).then_some(Self { minutes, seconds, may_lack_pm, notation })
    }

    /// The same face of a 12-hour clock in the other half of the day, if that can have been meant beside `other`.
    fn in_other_half(self, other: Self) -> Option<u32> {
        (self.notation == Notation::Either && other.notation != Notation::Hours24)
            .then_some((self.minutes + HALF_DAY_MINUTES) % DAY_MINUTES)
    }

    /// Refuses a range that an AM or a PM on one end would make twelve hours shorter, as in `1-5pm` and `6pm-11`.
    pub fn check_range(self, end: Self) -> Result<(), String> {
        let length = |(from, to): (u32, u32)| (to + DAY_MINUTES - from) % DAY_MINUTES;
        let typed = (self.minutes, end.minutes);
        let others = [
            self.in_other_half(end).map(|from| (from, end.minutes)),
            end.in_other_half(self).map(|to| (self.minutes, to)),
        ];
        let shorter = others.into_iter().flatten().find(|other| (1..length(typed)).contains(&length(*other)));
        shorter.map_or(Ok(()), |other| Err(either_half(typed, other)))
    }

    /// Refuses a range that follows an earlier one only if it is in the afternoon, as in `8-12,1-5`.
    pub fn check_range_after(self, end: Self, [began, earlier]: [Self; 2]) -> Result<(), String> {
        // A morning that meets the earlier range at noon is the first half of one stretch.
        if [end.minutes, began.minutes] == [HALF_DAY_MINUTES; 2] {
            return Ok(());
        }
        match self.in_other_half(earlier).zip(end.in_other_half(self)) {
            Some(other) if self.minutes < earlier.minutes && earlier.minutes <= other.0 => {
                Err(either_half((self.minutes, end.minutes), other))
            }
            _ => Ok(()),
        }
    }
}

fn either_half(one: (u32, u32), other: (u32, u32)) -> String {
    let [one, other] = [one, other].map(|(from, to)| format!("from {} to {}", clock(from), clock(to)));
    format!("is ambiguous, since it may mean {one} or {other}. Add AM or PM to each time")
}
