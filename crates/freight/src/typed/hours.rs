//! Opening hours.

use super::clock::{Clock, Seconds};
use crate::model::time::DAY_MINUTES;
use crate::model::week::clock;
use crate::model::words::{plain, refusal, weekday};
use crate::{Error, Hours};

/// The days of [`Hours`], in order.
pub const WEEK: [&str; 7] = ["mon", "tue", "wed", "thu", "fri", "sat", "sun"];

impl Hours {
    /// Adds hours that are written as `mon-fri=06:00-18:00`, `sun-thu=10pm-6am` or `sat,sun=closed`.
    pub fn add(&mut self, text: &str) -> Result<(), Error> {
        let split = text.split_once('=').and_then(|(days, times)| Some((parse_days(&plain(days))?, times)));
        let (days, times) =
            split.ok_or_else(|| refusal(text, "is not days and hours, as in mon-fri=06:00-18:00"))?;
        stretches(times)?;
        let Self { mon, tue, wed, thu, fri, sat, sun } = self;
        let week = [mon, tue, wed, thu, fri, sat, sun];
        days.into_iter().for_each(|day| week[day].push(times.to_owned()));
        Ok(())
    }

    /// With `06:00-18:00` as `06:00` and `18:00`, and otherwise as typed.
    pub(crate) fn split_at_dashes(&self) -> Self {
        let [mon, tue, wed, thu, fri, sat, sun] =
            self.days().map(|times| times.iter().flat_map(|it| it.splitn(2, '-')).map(Into::into).collect());
        Self { mon, tue, wed, thu, fri, sat, sun }
    }

    /// Refuses hours that may lack an AM or a PM. A request key's digest is of [`Self::tidied`], which therefore reads them.
    pub(super) fn check_halves(&self) -> Result<(), Error> {
        for text in self.days().map(|times| times.join(" ")) {
            let mut earlier = None;
            for [opens, closes] in shifts(&text)? {
                let follows = |earlier| opens.check_range_after(closes, earlier);
                let follows = earlier.replace([opens, closes]).map_or(Ok(()), follows);
                opens.check_range(closes).and(follows).map_err(|why| refusal(&text, why))?;
            }
        }
        Ok(())
    }

    /// The canonical form: `HH:MM` in rising order, with a night shift cut at midnight and shifts that meet joined.
    pub(crate) fn tidied(&self) -> Result<Self, Error> {
        let mut week: [Vec<(u32, u32)>; 7] = Default::default();
        for (day, times) in self.days().into_iter().enumerate() {
            for (opens, closes) in stretches(&times.join(" "))? {
                week[day].push((opens, closes.min(DAY_MINUTES)));
                if closes > DAY_MINUTES {
                    week[(day + 1) % 7].push((0, closes - DAY_MINUTES));
                }
            }
        }
        let mut days: [Vec<String>; 7] = Default::default();
        for (day, stretches) in week.into_iter().enumerate() {
            days[day] = joined(WEEK[day], stretches)?.into_iter().map(clock).collect();
        }
        let [mon, tue, wed, thu, fri, sat, sun] = days;
        Ok(Self { mon, tue, wed, thu, fri, sat, sun })
    }
}

/// Reads `mon`, `mon,wed`, `sun-thu`, `weekdays` or `daily`.
fn parse_days(text: &str) -> Option<Vec<usize>> {
    let mut days = Vec::new();
    for part in text.split(',').map(str::trim) {
        let (first, last) = match part {
            "daily" => ("mon", "sun"),
            "weekdays" => ("mon", "fri"),
            "weekends" => ("sat", "sun"),
            _ => part.split_once('-').unwrap_or((part, part)),
        };
        let (first, last) = (weekday(first.trim())?, weekday(last.trim())?);
        days.extend((0..=(last + 7 - first) % 7).map(|later| (first + later) % 7));
    }
    Some(days)
}

/// When each of a day's shifts opens and closes, in minutes after its midnight. A night shift closes after 24:00.
fn stretches(text: &str) -> Result<Vec<(u32, u32)>, Error> {
    let read = |[opens, closes]: [Clock; 2]| stretch(opens, closes).map_err(|why| refusal(text, why));
    shifts(text)?.into_iter().map(read).collect()
}

/// The opening and the closing time of each of a day's shifts, in the order that they were typed.
fn shifts(text: &str) -> Result<Vec<[Clock; 2]>, Error> {
    let mut plain = plain(text).replace("midnight", "12am").replace(" and ", " ").replace(" to ", " ");
    if ["24h", "24 hours", "open 24 hours", "all day"].contains(&&*plain) {
        plain = "00:00-24:00".into();
    }
    let plain = plain.replace(" a", "a").replace(" p", "p");
    let words = Vec::from_iter(plain.split([' ', '-', ',', ';']).filter(|word| !word.is_empty()));
    if words.iter().all(|word| *word == "closed") {
        return Ok(Vec::new());
    }
    let parse = |word: &&str| match Clock::parse(word) {
        Some(clock) if clock.seconds != Seconds::More => Ok(clock),
        _ if *word == "closed" => Err(refusal(text, "says both that a day is closed and when it is open")),
        _ => Err(refusal(word, "is not a time from 00:00 to 24:00, as in 06:00 or 2:30 PM")),
    };
    let clocks = words.iter().map(parse).collect::<Result<Vec<_>, _>>()?;
    let (pairs, []) = clocks.as_chunks() else {
        return Err(refusal(
            text,
            "lacks a closing time: a day's hours are opening and closing times in turn",
        ));
    };
    Ok(pairs.to_vec())
}

fn stretch(opening: Clock, closing: Clock) -> Result<(u32, u32), &'static str> {
    // 23:59 and 17:29 name the last minute that is open. Taken as they stand, they would cost the last slot.
    let (opens, closes) = (opening.minutes, closing.minutes + u32::from(closing.minutes % 5 == 4));
    if opens == DAY_MINUTES {
        Err("opens at 24:00. Open the next day at 00:00")
    } else if opens == closing.minutes {
        Err("opens and closes at the same time. Write 00:00-24:00 for a whole day, or `closed`")
    } else if opens < closes {
        Ok((opens, closes))
    } else if closing.may_lack_pm && opens < closes + DAY_MINUTES / 2 {
        Err(
            "is ambiguous, since it may close that afternoon or the next morning. Add AM or PM, or write 17:00 or 05:00",
        )
    } else {
        Ok((opens, closes + DAY_MINUTES))
    }
}

/// Opening and closing times in turn. An overlap is refused, since one shift may have been meant to replace the other.
fn joined(day: &str, mut stretches: Vec<(u32, u32)>) -> Result<Vec<u32>, Error> {
    stretches.sort_unstable();
    stretches.dedup();
    let mut times = Vec::new();
    for (opens, closes) in stretches {
        match times.last_mut() {
            Some(last) if *last == opens => *last = closes,
            Some(last) if *last > opens => {
                let (from, to) = (clock(opens), clock(closes.min(*last)));
                return Err(Error::Invalid(format!(
                    "the hours of {day} overlap from {from} to {to}: give each hour once"
                )));
            }
            _ => times.extend([opens, closes]),
        }
    }
    Ok(times)
}
