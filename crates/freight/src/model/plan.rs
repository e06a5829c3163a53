//! What a facility offers: its doors, its hours and its closures, and which times those allow.

use std::cell::LazyCell;
use std::collections::BTreeMap;

use jiff::tz::TimeZone;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Error;
use crate::error::{quoted, require};
use crate::model::day::parse_day;
use crate::model::name::Name;
use crate::model::number::whole_or_none;
use crate::model::time::{DAY_MINUTES, Minute, Span};
use crate::model::week::{Hours, Week};
use crate::model::zone::{self, ZoneRules};

pub const DOORS_MAX: usize = 256;
const CLOSURES_MAX: usize = 100;
const TITLE_BYTES_MAX: usize = 200;
const DIRECTIONS_BYTES_MAX: usize = 1000;
/// No zone puts its clocks back by more.
const SETBACK_MINUTES_MAX: u32 = 120;

/// A facility as its owner describes it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    /// What people call the facility.
    #[schema(example = "O'Hare cross-dock")]
    pub name: String,
    /// The IANA name of a place. An abbreviation such as `EST` is refused.
    #[schema(example = "America/Chicago")]
    pub time_zone: String,
    /// Appointments start this far apart, counted from opening time, and last a multiple of it. A multiple of 5.
    #[schema(minimum = 5, maximum = 1440, example = 30)]
    #[serde(deserialize_with = "crate::model::number::whole")]
    pub slot_minutes: u32,
    /// In the order that the first free door is looked for. `1-40` and `D1-D12` are ranges, unless the facility already has
    /// a door of that name. In double quotes, any name is one door.
    pub doors: Vec<String>,
    pub hours: Hours,
    #[serde(default)]
    pub closures: Vec<Closure>,
    /// How many appointments one broker may have that start on one day.
    #[schema(minimum = 1, maximum = 4294967295u32)]
    #[serde(default, deserialize_with = "whole_or_none", skip_serializing_if = "Option::is_none")]
    pub limit_per_day: Option<u32>,
    /// An appointment is booked or moved at least this long before it starts.
    #[schema(maximum = 52559999)]
    #[serde(default, deserialize_with = "whole_or_none", skip_serializing_if = "Option::is_none")]
    pub min_notice_minutes: Option<u32>,
    /// An appointment is booked or moved at most this many times 24 hours before it starts.
    #[schema(minimum = 1, maximum = 36500)]
    #[serde(default, deserialize_with = "whole_or_none", skip_serializing_if = "Option::is_none")]
    pub max_days_ahead: Option<u32>,
    /// Whether another broker's booking or move is only `requested` until the owner approves it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub requires_approval: bool,
    /// The doors of each type, as in `{"reefer": ["R1-R4"]}`. A door may have several types.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub door_types: BTreeMap<String, Vec<String>>,
    /// What a booking may give as its `load_type`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub load_types: BTreeMap<String, LoadType>,
    /// Where trucks are to go. Every broker can read this, as it can the next two.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub address: Option<String>,
    /// Whom to call.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub contact: Option<String>,
    /// What a driver should know.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub instructions: Option<String>,
}

/// What a plan tells a driver.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Directions {
    /// Where trucks are to go. Every broker can read this, as it can the next two.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub address: Option<String>,
    /// Whom to call.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub contact: Option<String>,
    /// What a driver should know.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub instructions: Option<String>,
}

/// How long one type of load takes, and where.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LoadType {
    #[schema(minimum = 5, maximum = 1440, example = 90)]
    #[serde(deserialize_with = "crate::model::number::whole")]
    pub minutes: u32,
    /// It needs a door of one of these types. Without any, every door will do.
    #[serde(default)]
    pub door_types: Vec<String>,
}

/// A plan's limits and types.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Rules {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub limit_per_day: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min_notice_minutes: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_days_ahead: Option<u32>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub requires_approval: bool,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub door_types: BTreeMap<String, Vec<String>>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub load_types: BTreeMap<String, LoadType>,
}

impl Plan {
    pub(crate) fn directions(&self) -> Directions {
        Directions {
            address: self.address.clone(),
            contact: self.contact.clone(),
            instructions: self.instructions.clone(),
        }
    }

    pub(crate) fn rules(&self) -> Rules {
        let Self { limit_per_day, min_notice_minutes, max_days_ahead, requires_approval, .. } = *self;
        let (mut door_types, load_types) = (self.door_types.clone(), self.load_types.clone());
        // A type may have been saved with another spelling of its doors.
        let label = |door: &str| Name::new("door", door).ok().map(|door| door.label());
        let spellings =
            LazyCell::new(|| BTreeMap::from_iter(self.doors.iter().map(|door| (label(door), door))));
        for door in door_types.values_mut().flatten() {
            if let Some(spelling) = spellings.get(&label(door)) {
                door.clone_from(spelling);
            }
        }
        Rules { limit_per_day, min_notice_minutes, max_days_ahead, requires_approval, door_types, load_types }
    }
}

/// A time when the facility, or one of its doors, takes no appointments.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Closure {
    /// A time, or the first day that is closed. A time with no offset is read by the facility's clocks.
    pub start: String,
    /// A time, or the last day that is closed.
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
    /// The time zone rules of the program that saved the plan. A plan that has not been saved has none.
    pub zone_rules: Option<ZoneRules>,
    hours: Week,
    closures: Vec<(Span, Option<Name>)>,
    /// When the length of a cell has changed, from 5 minutes to 15 or back. The cells before each were left as they were.
    pub recuts: Vec<Minute>,
}

/// Every time zone's offset is a multiple of a quarter of an hour, so every facility's slots are whole cells.
fn cell_minutes(slot_minutes: u32) -> u32 {
    if slot_minutes.is_multiple_of(15) { 15 } else { 5 }
}

/// Whether `text` is fit to show as a facility's name.
pub fn is_title(text: &str) -> bool {
    !text.trim().is_empty() && text.len() <= TITLE_BYTES_MAX && !text.chars().any(char::is_control)
}

impl Closure {
    fn parse(&self, zone: &TimeZone, doors: &[Name]) -> Result<(Span, Option<Name>), Error> {
        let span = |text: &str| match parse_day(text) {
            Ok(day) => Ok(Span::of_day(day, zone)),
            Err(no_day) => Minute::stored(text).map(|minute| Span::new(minute, 0)).ok_or(no_day),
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
    /// Reads a plan in its stored form. One that a caller typed is [tidied](Plan::tidied) first.
    pub fn new(id: Name, mut plan: Plan) -> Result<Self, Error> {
        require!(
            is_title(&plan.name),
            "a facility's name has 1 to {TITLE_BYTES_MAX} bytes, and no control characters"
        );
        for text in [&plan.address, &plan.contact, &plan.instructions].into_iter().flatten() {
            require!(
                text.len() <= DIRECTIONS_BYTES_MAX && !text.chars().any(|it| it.is_control() && it != '\n'),
                "an address, a contact and instructions each have up to {DIRECTIONS_BYTES_MAX} bytes, and no control characters"
            );
        }
        let zone = zone::named(&plan.time_zone)?;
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
                "door {door} is listed twice, since case, spacing and accents do not count"
            );
            doors.push(door);
        }
        let hours = Week::new(&plan.hours, cell_minutes(plan.slot_minutes))?;
        require!(plan.closures.len() <= CLOSURES_MAX, "there can be {CLOSURES_MAX} closures: drop past ones");
        let closures =
            plan.closures.iter().map(|each| each.parse(&zone, &doors)).collect::<Result<_, _>>()?;
        plan.doors = doors.iter().map(Name::to_string).collect();
        plan.time_zone = zone.iana_name().unwrap_or_default().to_owned();
        let schedule = Self { id, plan, zone, doors, zone_rules: None, hours, closures, recuts: Vec::new() };
        schedule.check_limits_and_types().map(|()| schedule)
    }

    /// How long a cell is that starts at `start`.
    pub fn cell_minutes_at(&self, start: Minute) -> u32 {
        let is_as_now = self.recuts.iter().filter(|recut| start < **recut).count().is_multiple_of(2);
        if is_as_now == (self.cell_minutes() == 15) { 15 } else { 5 }
    }

    pub fn cell_minutes(&self) -> u32 {
        cell_minutes(self.plan.slot_minutes)
    }

    /// The door that `wanted` names, as the owner spells it.
    pub fn door(&self, wanted: &Name) -> Result<&Name, Error> {
        Ok(&self.doors[self.door_number(wanted)?])
    }

    /// Its place among the plan's doors.
    pub fn door_number(&self, wanted: &Name) -> Result<usize, Error> {
        self.doors.iter().position(|door| door == wanted).ok_or_else(|| {
            let doors = self.plan.doors.join(", ");
            Error::Invalid(format!("{} has no door {wanted}. Its doors are {doors}", self.id))
        })
    }

    /// How many minutes the facility's clocks are ahead at `at` by its owner's rules, compared with this program's.
    fn owner_ahead(&self, at: Minute) -> i64 {
        self.zone_rules.as_ref().map_or(0, |rules| rules.minutes_ahead(&self.zone, at))
    }

    /// Refuses a `span`, of a day or so, in which this program and the owner's would show different times.
    pub fn check_rules(&self, span: Span) -> Result<(), Error> {
        self.rules_conflict(span).map_or(Ok(()), |why| Err(Error::Conflict(why)))
    }

    pub fn rules_conflict(&self, span: Span) -> Option<String> {
        let owners = &self.zone_rules.as_ref()?.release;
        let at = span.cells(self.cell_minutes()).find(|cell| self.owner_ahead(*cell) != 0)?;
        Some(format!(
            "this program's time zone rules ({}) and those that {}'s plan was saved with ({}) differ by {} minutes in {} \
             on {}. The firm with the older rules must upgrade Harborline, and if that is the owner, save the plan again",
            zone::zone_rules_release(),
            self.id,
            quoted(owners),
            self.owner_ahead(at).abs(),
            self.plan.time_zone,
            at.wall_clock(&self.zone).date()
        ))
    }

    /// The local minute of `at` by the owner's rules, so that every firm finds the same instants open.
    fn local(&self, at: Minute) -> i64 {
        at.since_epoch() + i64::from(zone::offset_minutes(&self.zone, at)) + self.owner_ahead(at)
    }

    /// How long after opening time `cell` starts on the wall clock, if the facility is open for so many `minutes` from then.
    fn since_opening(&self, cell: Minute, minutes: u32) -> Option<i64> {
        let origin = |cell| self.hours.slots_origin(self.local(cell), minutes);
        // When the clocks go back, they can leave a stretch and enter it again. The facility stays open in between.
        let bridged = || {
            let (before, after) = (cell.minus(SETBACK_MINUTES_MAX), cell.plus(SETBACK_MINUTES_MAX));
            if self.local(after) - self.local(before) >= i64::from(2 * SETBACK_MINUTES_MAX) {
                return None;
            }
            let origins = |start, end| Span { start, end }.cells(minutes).filter_map(origin);
            origins(before, cell).find(|earlier| origins(cell, after).any(|later| later == *earlier))
        };
        origin(cell).or_else(bridged).map(|origin| self.local(cell) - origin)
    }

    fn check_open(&self, span: Span) -> Result<(), Error> {
        // An appointment from an earlier plan need not be in whole cells of this one.
        let is_whole = [span.start, span.end].iter().all(|edge| edge.floor(self.cell_minutes()) == *edge);
        let step = if is_whole { self.cell_minutes() } else { 5 };
        let Some(shut) = span.cells(step).find(|cell| self.since_opening(*cell, step).is_none()) else {
            return Ok(());
        };
        let (at, hours) = (shut.in_zone(&self.zone), self.hours.day_in_words(self.local(shut)));
        Err(Error::Invalid(format!("{at} is out of hours: on that day {} is {hours}", self.id)))
    }

    pub fn check_length(&self, minutes: u32) -> Result<(), Error> {
        let slot = self.plan.slot_minutes;
        require!(
            minutes > 0,
            "`minutes` is missing or 0: an appointment at {} lasts a multiple of {slot} minutes",
            self.id
        );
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
        self.check_rules(span)?;
        require!(
            self.is_on_grid(start),
            "{} is off the grid: appointments at {} start every {slot} minutes from opening time",
            start.in_zone(&self.zone),
            self.id
        );
        self.check_open(span).map(|()| span)
    }

    /// Each time that [`Self::span`] allows with a start in `window`, which begins on a cell's edge. A cell is not checked anew
    /// for each start that needs it.
    pub fn spans(&self, window: Span, minutes: u32, now: Minute) -> Vec<Span> {
        if self.check_length(minutes).is_err() {
            return Vec::new();
        }
        let (cell, mut open_until) = (self.cell_minutes(), window.start);
        let is_open = |span: &Span| {
            let is_shut = |at: &Minute| self.owner_ahead(*at) != 0 || self.since_opening(*at, cell).is_none();
            let unchecked = Span { start: span.start.max(open_until), ..*span };
            open_until = unchecked.cells(cell).find(is_shut).unwrap_or(span.end);
            open_until == span.end
        };
        let spans = window.cells(cell).map(|start| Span::new(start, minutes));
        let may_start =
            |span: &Span| span.start > now && span.end <= Minute::HORIZON && self.is_on_grid(span.start);
        spans.filter(may_start).filter(is_open).collect()
    }

    fn is_on_grid(&self, start: Minute) -> bool {
        let (cell, slot) = (self.cell_minutes(), i64::from(self.plan.slot_minutes));
        start.floor(cell) == start && self.since_opening(start, cell).is_none_or(|since| since % slot == 0)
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

    /// A closure of `old` that leaves some of its time after `now`, at its own door or one of this plan's, to no closure of this plan.
    pub fn drops_closure<'a>(&self, old: &'a Self, now: Minute) -> Option<&'a Closure> {
        let mut own = Vec::from_iter(&self.closures);
        own.sort_by_key(|(span, _)| span.start);
        let is_of = |which: &Option<Name>, door: &Name| which.as_ref().is_none_or(|which| which == door);
        let opens = |door: &Name, from: Minute| {
            let closed = own.iter().filter(|(_, which)| is_of(which, door));
            closed
                .fold(from, |opens, (span, _)| if span.start <= opens { opens.max(span.end) } else { opens })
        };
        let is_dropped = |(closure, (span, which)): &(&Closure, &(Span, Option<Name>))| {
            !self.plan.closures.contains(closure)
                && self
                    .doors
                    .iter()
                    .chain(which)
                    .any(|door| is_of(which, door) && opens(door, span.start.max(now)) < span.end)
        };
        old.plan.closures.iter().zip(&old.closures).find(is_dropped).map(|(closure, _)| closure)
    }

    /// Whether going from `old` to this plan could strand anything.
    pub fn may_narrow(&self, old: &Self) -> bool {
        self.narrows_only_within(old).is_none_or(|closed| !closed.is_empty())
    }

    /// The times of the closures that `old` lacks, unless going from `old` to this plan could strand anything at other times.
    pub fn narrows_only_within(&self, old: &Self) -> Option<Vec<Span>> {
        let narrows_any_day = old.doors.iter().any(|door| !self.doors.contains(door))
            || (&self.hours, &self.plan.time_zone) != (&old.hours, &old.plan.time_zone)
            || old.zone_rules.as_ref().is_some_and(|rules| rules.release != zone::zone_rules_release());
        let added = self.closures.iter().filter(|closure| !old.closures.contains(closure));
        (!narrows_any_day).then(|| added.map(|(span, _)| *span).collect())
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
            ..Plan::default()
        };
        Schedule::new(Name::new("facility", "F")?, plan)
    }

    fn book(schedule: &Schedule, start: &str, minutes: u32) -> Result<Vec<String>, String> {
        let now = Minute::parse("2024-01-01T00:00:00Z").unwrap();
        let span = Minute::parse(start).and_then(|start| schedule.span(start, minutes, now));
        span.map(|span| span.cells(schedule.cell_minutes()).map(Minute::in_key).collect())
            .map_err(|why| why.to_string())
    }

    #[test]
    fn every_spelling_of_a_time_has_the_same_minutes() {
        let chicago = open_all_week("america/chicago", 30, &["06:00", "18:00"]).unwrap();
        for start in ["2027-01-04T08:00:00-06:00", "2027-01-04t14:00:00.000z", "2027-01-05T03:45:00+13:45"] {
            let keys = book(&chicago, start, 30).unwrap();
            assert_eq!(keys, ["2027-01-04T14:00Z", "2027-01-04T14:15Z"]);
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
    fn a_window_has_just_the_times_that_are_allowed_one_by_one() {
        let day = Span::of_day(parse_day("2024-11-03").unwrap(), &zone::named("America/Chicago").unwrap());
        let (now, mut found) = (day.start.plus(20), 0);
        for hours in [&["00:00", "24:00"][..], &["00:00", "01:30", "06:00", "09:00", "22:30", "24:00"]] {
            for (slot, minutes) in [(5, 5), (20, 120), (30, 90), (45, 180), (30, 45), (30, 0), (60, 1440)] {
                let schedule = open_all_week("America/Chicago", slot, hours).unwrap();
                let each =
                    Vec::from_iter(day.cells(5).filter_map(|start| schedule.span(start, minutes, now).ok()));
                assert!(schedule.spans(day, minutes, now) == each, "{hours:?}, {slot}, {minutes}");
                found += each.len();
            }
        }
        assert!(found > 500, "{found}");
    }

    /// The time of day of each slot that starts on `day`.
    fn slots(schedule: &Schedule, day: &str) -> String {
        let starts = Span::of_day(parse_day(day).unwrap(), &schedule.zone).cells(5);
        let starts = starts.map(|start| start.in_zone(&schedule.zone));
        let open = starts.filter(|start| book(schedule, start, schedule.plan.slot_minutes).is_ok());
        Vec::from_iter(open.map(|start| start[11..16].to_owned())).join(" ")
    }

    #[test]
    fn a_night_shifts_slots_run_on_through_midnight() {
        let night = open_all_week("America/Chicago", 60, &["00:00", "02:30", "22:30", "24:00"]).unwrap();
        assert_eq!(slots(&night, "2027-02-02"), "00:30 01:30 22:30 23:30");
        let always = open_all_week("America/Chicago", 500, &["00:00", "24:00"]).unwrap();
        assert_eq!(slots(&always, "2027-02-02"), "00:00 08:20 16:40");
    }

    #[test]
    fn hours_that_end_or_start_in_the_repeated_hour_are_one_stretch() {
        let slots =
            |hours: [&str; 2]| slots(&open_all_week("America/Chicago", 30, &hours).unwrap(), "2024-11-03");
        assert_eq!(slots(["00:00", "01:30"]), "00:00 00:30 01:00 01:30 01:00");
        assert_eq!(slots(["01:30", "02:30"]), "01:30 01:00 01:30 02:00");
        assert_eq!(slots(["00:00", "01:00"]), "00:00 00:30");
    }

    #[test]
    fn only_times_on_which_the_owners_time_zone_rules_differ_are_refused() {
        // By the owner's rules Phoenix has summer time, as Denver does.
        let mut phoenix = open_all_week("America/Phoenix", 60, &["08:00", "16:00"]).unwrap();
        let saved = Minute::parse("2024-01-01T00:00:00Z").unwrap();
        phoenix.zone_rules = Some(ZoneRules::of(&zone::named("America/Denver").unwrap(), saved));
        for year in [2025, 2035] {
            book(&phoenix, &format!("{year}-02-01T08:00:00-07:00"), 60).unwrap();
            let why = book(&phoenix, &format!("{year}-07-01T08:00:00-07:00"), 60).unwrap_err();
            assert!(why.contains("time zone rules") && why.contains("differ by 60 minutes"), "{why}");
        }
        let booked = Span::new(Minute::parse("2025-07-01T08:00:00-06:00").unwrap(), 60);
        assert_eq!(phoenix.strands(&phoenix.doors[0], booked), None, "the owner is open then");
        assert!(phoenix.rules_conflict(booked).unwrap().contains("time zone rules"));

        let mut denver = open_all_week("America/Denver", 60, &["08:00", "16:00"]).unwrap();
        denver.zone_rules = phoenix.zone_rules;
        denver.check_rules(Span::new(saved, 10 * 366 * DAY_MINUTES)).unwrap();
    }

    #[test]
    fn firms_with_different_time_zone_rules_agree_on_a_plan_of_the_first_release() {
        let plan = open_all_week("America/Phoenix", 60, &["06:00", "16:00"]).unwrap().plan;
        let stored: crate::model::site::StoredPlan =
            serde_json::from_value(serde_json::json!({"id": "F", "plan": plan})).unwrap();
        let mut schedule = stored.schedule(&Name::new("facility", "F").unwrap()).unwrap();
        let ours = book(&schedule, "2025-07-01T08:00:00-07:00", 60).unwrap();
        // By the other firm's rules Phoenix has summer time, as Denver does.
        schedule.zone = zone::named("America/Denver").unwrap();
        let theirs = book(&schedule, "2025-07-01T08:00:00-06:00", 60).ok();
        assert!(theirs.is_none_or(|theirs| theirs == ours), "two firms book different instants as 08:00");
    }

    #[test]
    fn a_stored_plan_means_what_it_meant_to_the_first_release() {
        let stored = r#"{"name": "x", "time_zone": "EST", "slot_minutes": 60, "doors": ["1-40"],
            "hours": {"mon": ["21:00", "23:59"]}, "closures": [{"start": "2027-02-02 12:00-13:00", "end": "2027-02-05"}]}"#;
        let schedule =
            Schedule::new(Name::new("facility", "F").unwrap(), serde_json::from_str(stored).unwrap())
                .unwrap();
        assert_eq!(schedule.plan.doors, ["1-40"]);
        assert_eq!(slots(&schedule, "2027-07-05"), "21:00 22:00");
        assert_eq!(schedule.closures[0].0.start.in_zone(&schedule.zone), "2027-02-02T20:00:00-05:00");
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
