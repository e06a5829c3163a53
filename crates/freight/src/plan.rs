//! What a facility offers: its doors, its hours and its closures, and which times those allow.
//!
//! A door's time is cut into *cells* on the UTC clock, whatever the facility's slots and time zone are. Overlapping
//! appointments therefore share a cell even if the plan was edited between them, or their clients' time zone
//! tables differ.

use jiff::tz::TimeZone;
use proofs::Key;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::error::{quoted, require};
use crate::name::Name;
use crate::time::{DAY_MINUTES, Minute, Span, parse_day};
use crate::{Error, keys};

const DOORS_MAX: usize = 256;
const CLOSURES_MAX: usize = 100;
const TITLE_BYTES_MAX: usize = 200;

/// A facility as its owner describes it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    /// What people call the facility.
    #[schema(example = "O'Hare cross-dock")]
    pub name: String,
    /// An IANA name.
    #[schema(example = "America/Chicago")]
    pub time_zone: String,
    /// Appointments start this far apart, counted from opening time, and last a multiple of it. A multiple of 5.
    #[schema(minimum = 5, maximum = 1440, example = 30)]
    #[serde(deserialize_with = "crate::number::whole")]
    pub slot_minutes: u32,
    /// In the order that the first free door is looked for.
    pub doors: Vec<String>,
    pub hours: Hours,
    #[serde(default)]
    pub closures: Vec<Closure>,
}

/// Each day's opening and closing times in turn, by the facility's clocks: `["06:00", "12:00", "13:00", "24:00"]`.
/// A day that is left out is closed.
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

/// A time when the facility, or one of its doors, takes no appointments.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Closure {
    /// An RFC 3339 time, or the first day that is closed.
    pub start: String,
    /// An RFC 3339 time, or the last day that is closed.
    pub end: String,
    /// Without it, every door is closed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub door: Option<String>,
}

/// A plan that makes sense.
pub struct Schedule {
    pub id: Name,
    /// With its names tidied.
    pub plan: Plan,
    pub zone: TimeZone,
    pub doors: Vec<Name>,
    /// From Monday on: when each stretch opens and closes, in minutes after midnight.
    hours: Vec<Vec<(u32, u32)>>,
    closures: Vec<(Span, Option<Name>)>,
    /// When the length of a cell has changed, from 5 minutes to 15 or back. The cells before each were left as they were.
    pub recuts: Vec<Minute>,
}

/// Every time zone's offset is a multiple of a quarter of an hour, so every facility's slots are whole cells.
fn cell_minutes(slot_minutes: u32) -> u32 {
    if slot_minutes.is_multiple_of(15) { 15 } else { 5 }
}

fn parse_hours(times: &[String], cell_minutes: u32) -> Result<Vec<(u32, u32)>, Error> {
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
        "a day's hours are opening and closing times in turn, each later than the last. For a night shift, close \
         one day at 24:00 and open the next at 00:00"
    );
    let stretches: Vec<_> = minutes.chunks(2).map(|pair| (pair[0], pair[1])).collect();
    require!(
        stretches.iter().all(|(opens, _)| opens.is_multiple_of(cell_minutes)),
        "with these slots, an opening time must be a multiple of {cell_minutes} minutes past the hour"
    );
    Ok(stretches)
}

/// Whether `text` is fit to show as a facility's name.
pub fn is_title(text: &str) -> bool {
    !text.trim().is_empty() && text.len() <= TITLE_BYTES_MAX && !text.chars().any(char::is_control)
}

fn clock(minutes: u32) -> String {
    format!("{:02}:{:02}", minutes / 60, minutes % 60)
}

impl Closure {
    fn parse(&self, zone: &TimeZone, doors: &[Name]) -> Result<(Span, Option<Name>), Error> {
        let span = |text: &str| match parse_day(text) {
            Ok(day) => Ok(Span::of_day(day, zone)),
            Err(_) => Minute::parse(text).map(|minute| Span::new(minute, 0)),
        };
        let span = Span { start: span(&self.start)?.start, end: span(&self.end)?.end };
        require!(span.start < span.end, "the closure from {} ends before it starts", quoted(&self.start));
        let door = self.door.as_deref().map(|door| Name::new("door", door)).transpose()?;
        if let Some(door) = &door {
            require!(doors.contains(door), "a closure names door {door}, which is not among the doors");
        }
        Ok((span, door))
    }
}

impl Schedule {
    pub fn new(id: Name, mut plan: Plan) -> Result<Self, Error> {
        require!(
            is_title(&plan.name),
            "a facility's name has 1 to {TITLE_BYTES_MAX} bytes, and no control characters"
        );
        let zone = TimeZone::get(&plan.time_zone).ok().filter(|zone| zone.iana_name().is_some());
        let zone = zone.ok_or_else(|| {
            Error::Invalid(format!("{} is not a time zone, as in America/Chicago", quoted(&plan.time_zone)))
        })?;
        require!(
            (5..=DAY_MINUTES).contains(&plan.slot_minutes) && plan.slot_minutes.is_multiple_of(5),
            "slot_minutes is a multiple of 5, up to {DAY_MINUTES}"
        );
        require!((1..=DOORS_MAX).contains(&plan.doors.len()), "a facility has 1 to {DOORS_MAX} doors");
        let mut doors = Vec::new();
        for door in &plan.doors {
            let door = Name::new("door", door)?;
            require!(
                !doors.contains(&door),
                "door {door} is listed twice, since case and spacing do not count"
            );
            doors.push(door);
        }
        let Hours { mon, tue, wed, thu, fri, sat, sun } = &plan.hours;
        let hours =
            [mon, tue, wed, thu, fri, sat, sun].map(|day| parse_hours(day, cell_minutes(plan.slot_minutes)));
        let hours = hours.into_iter().collect::<Result<_, _>>()?;
        require!(plan.closures.len() <= CLOSURES_MAX, "there can be {CLOSURES_MAX} closures: drop past ones");
        let closures =
            plan.closures.iter().map(|each| each.parse(&zone, &doors)).collect::<Result<_, _>>()?;
        plan.doors = doors.iter().map(Name::to_string).collect();
        plan.time_zone = zone.iana_name().unwrap_or_default().to_owned();
        Ok(Self { id, plan, zone, doors, hours, closures, recuts: Vec::new() })
    }

    /// How long a cell is that starts at `start`.
    pub fn cell_minutes_at(&self, start: Minute) -> u32 {
        let is_as_now = self.recuts.iter().filter(|recut| start < **recut).count().is_multiple_of(2);
        if is_as_now == (self.cell_minutes() == 15) { 15 } else { 5 }
    }

    pub fn cell_minutes(&self) -> u32 {
        cell_minutes(self.plan.slot_minutes)
    }

    /// The keys that an appointment holds.
    pub fn cells(&self, door: &Name, span: Span) -> Vec<Key> {
        span.cells(self.cell_minutes()).map(|start| keys::cell(&self.id, door, start)).collect()
    }

    /// The door that `wanted` names, as the owner spells it.
    pub fn door(&self, wanted: &Name) -> Result<&Name, Error> {
        self.doors.iter().find(|door| *door == wanted).ok_or_else(|| {
            let doors = self.plan.doors.join(", ");
            Error::Invalid(format!("{} has no door {wanted}. Its doors are {doors}", self.id))
        })
    }

    /// How long after opening time `cell` starts, if the facility is open for all of that cell.
    fn since_opening(&self, cell: Minute) -> Option<u32> {
        let (stretches, minute) = self.day_of(cell);
        let holds =
            |(opens, closes): &&(u32, u32)| *opens <= minute && minute + self.cell_minutes() <= *closes;
        stretches.iter().find(holds).map(|(opens, _)| minute - opens)
    }

    /// The hours of the day that `at` lies in, and the minutes since midnight by the facility's clocks.
    fn day_of(&self, at: Minute) -> (&[(u32, u32)], u32) {
        let wall = at.wall_clock(&self.zone);
        let stretches = &self.hours[wall.weekday().to_monday_zero_offset() as usize];
        (stretches, wall.hour() as u32 * 60 + wall.minute() as u32)
    }

    fn check_open(&self, span: Span) -> Result<(), Error> {
        let Some(shut) = span.cells(self.cell_minutes()).find(|cell| self.since_opening(*cell).is_none())
        else {
            return Ok(());
        };
        let stretch = |(opens, closes): &(u32, u32)| format!("from {} to {}", clock(*opens), clock(*closes));
        let hours = match self.day_of(shut).0 {
            [] => "closed".into(),
            stretches => format!("open {}", stretches.iter().map(stretch).collect::<Vec<_>>().join(" and ")),
        };
        let at = shut.in_zone(&self.zone);
        Err(Error::Invalid(format!("{at} is out of hours: on that day {} is {hours}", self.id)))
    }

    pub fn check_length(&self, minutes: u32) -> Result<(), Error> {
        let slot = self.plan.slot_minutes;
        require!(
            (1..=DAY_MINUTES).contains(&minutes) && minutes.is_multiple_of(slot),
            "an appointment at {} lasts a multiple of {slot} minutes, up to a day",
            self.id
        );
        Ok(())
    }

    /// The time that an appointment would take, if it may start at `start` and the facility is open throughout.
    pub fn span(&self, start: Minute, minutes: u32, now: Minute) -> Result<Span, Error> {
        self.check_length(minutes)?;
        let (span, slot) = (Span::new(start, minutes), self.plan.slot_minutes);
        require!(start > now, "{} is in the past", start.in_zone(&self.zone));
        require!(span.end <= Minute::HORIZON, "an appointment must end before the year 9000");
        require!(
            start.floor(self.cell_minutes()) == start
                && self.since_opening(start).is_none_or(|since| since.is_multiple_of(slot)),
            "{} is off the grid: appointments at {} start every {slot} minutes from opening time",
            start.in_zone(&self.zone),
            self.id
        );
        self.check_open(span).map(|()| span)
    }

    pub fn check_no_closure(&self, door: &Name, span: Span) -> Result<(), Error> {
        for (closed, which) in &self.closures {
            require!(
                !closed.overlaps(span) || which.as_ref().is_some_and(|which| which != door),
                "door {door} at {} is closed from {} to {}",
                self.id,
                closed.start.in_zone(&self.zone),
                closed.end.in_zone(&self.zone)
            );
        }
        Ok(())
    }

    /// Why an appointment that is booked could not be kept under this plan.
    pub fn strands(&self, door: &Name, span: Span) -> Option<String> {
        let kept = self.door(door).and_then(|door| self.check_no_closure(door, span));
        match kept.and_then(|()| self.check_open(span)) {
            Err(Error::Invalid(why)) => Some(why),
            _ => None,
        }
    }

    /// The same for what is left of it `now`, which is all that an edit is held to.
    pub fn strands_rest(&self, door: &Name, span: Span, now: Minute) -> Option<String> {
        let rest = Span { start: span.start.max(now.floor(self.cell_minutes())), ..span };
        self.strands(door, rest).filter(|_| span.end > now)
    }

    /// Whether going from `old` to this plan could strand anything.
    pub fn may_narrow(&self, old: &Self) -> bool {
        old.doors.iter().any(|door| !self.doors.contains(door))
            || self.closures.iter().any(|closure| !old.closures.contains(closure))
            || (&self.hours, &self.plan.time_zone) != (&old.hours, &old.plan.time_zone)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn open_all_week(time_zone: &str, slot_minutes: u32, hours: &[&str]) -> Result<Schedule, Error> {
        let [mon, tue, wed, thu, fri, sat, sun] = [(); 7].map(|()| hours.iter().map(|&t| t.into()).collect());
        let (hours, doors) = (Hours { mon, tue, wed, thu, fri, sat, sun }, vec!["A".into()]);
        let plan = Plan {
            name: "x".into(),
            time_zone: time_zone.into(),
            slot_minutes,
            doors,
            hours,
            closures: vec![],
        };
        Schedule::new(Name::new("facility", "F")?, plan)
    }

    fn book(schedule: &Schedule, start: &str, minutes: u32) -> Result<Vec<Key>, String> {
        let now = Minute::parse("2024-01-01T00:00:00Z").unwrap();
        let span = Minute::parse(start).and_then(|start| schedule.span(start, minutes, now));
        span.map(|span| schedule.cells(&schedule.doors[0], span)).map_err(|why| why.to_string())
    }

    #[test]
    fn every_spelling_of_a_time_has_the_same_keys() {
        let chicago = open_all_week("america/chicago", 30, &["06:00", "18:00"]).unwrap();
        for start in ["2027-01-04T08:00:00-06:00", "2027-01-04t14:00:00.000z", "2027-01-05T03:45:00+13:45"] {
            let keys = book(&chicago, start, 30).unwrap();
            let keys: Vec<_> = keys.iter().map(Key::as_str).collect();
            assert_eq!(keys, ["facility/f/2027-01-04T14:00Z a", "facility/f/2027-01-04T14:15Z a"]);
        }
        for (start, minutes, why) in [
            ("2027-01-04T08:00:00", 30, "with an offset"),
            ("2027-02-31T08:00:00Z", 30, "with an offset"),
            ("9999-12-31T23:00:00Z", 30, "with an offset"),
            ("2027-01-04T08:00:01-06:00", 30, "whole minute"),
            ("2027-01-04T08:15:00-06:00", 30, "off the grid"),
            ("2027-01-04T08:07:00-06:00", 30, "off the grid"),
            ("2027-01-04T05:30:00-06:00", 60, "out of hours"),
            ("2027-01-04T17:30:00-06:00", 60, "out of hours"),
            ("2023-12-31T08:00:00-06:00", 30, "in the past"),
            ("2027-01-04T08:00:00-06:00", 45, "multiple of 30"),
            ("2027-01-04T08:00:00-06:00", 0, "multiple of 30"),
            ("2027-01-04T08:00:00-06:00", u32::MAX, "multiple of 30"),
        ] {
            assert!(book(&chicago, start, minutes).unwrap_err().contains(why), "{start} for {minutes}");
        }
    }

    #[test]
    fn the_days_when_clocks_change_have_each_real_slot_once() {
        // These days have passed, so no government can change their rules.
        for (zone, day, slots) in [
            ("America/Chicago", "2024-03-10", 46),
            ("America/Chicago", "2024-11-03", 50),
            ("Australia/Lord_Howe", "2024-04-07", 49),
            ("America/Havana", "2024-03-10", 46),
            ("Asia/Kathmandu", "2024-03-10", 48),
        ] {
            let schedule = open_all_week(zone, 30, &["00:00", "24:00"]).unwrap();
            let starts = Span::of_day(parse_day(day).unwrap(), &schedule.zone).cells(1);
            let booked = starts.filter_map(|start| book(&schedule, &start.in_zone(&schedule.zone), 30).ok());
            let keys: Vec<_> = booked.flatten().collect();
            assert_eq!(
                (keys.len(), BTreeSet::from_iter(&keys).len()),
                (2 * slots, 2 * slots),
                "{zone} {day}"
            );
        }
    }

    #[test]
    fn a_plan_that_makes_no_sense_is_refused() {
        assert!(open_all_week("UTC", 20, &["06:10", "12:00", "13:00", "23:59"]).is_ok());
        for (zone, slot_minutes, hours) in [
            ("Mars/Olympus", 30, &["06:00", "18:00"][..]),
            ("Etc/Unknown", 30, &["06:00", "18:00"]),
            ("UTC", 0, &["06:00", "18:00"]),
            ("UTC", 7, &["06:00", "18:00"]),
            ("UTC", 30, &["06:10", "18:00"]),
            ("UTC", 30, &["18:00", "06:00"]),
            ("UTC", 30, &["06:00"]),
            ("UTC", 30, &["06:00", "24:30"]),
            ("UTC", 30, &["6:00", "18:60"]),
        ] {
            assert!(open_all_week(zone, slot_minutes, hours).is_err(), "{zone} {slot_minutes} {hours:?}");
        }
    }
}
