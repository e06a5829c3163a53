//! What a plan asks of a new booking or a move besides an open door: notice, a horizon, and the right type of door.
//!
//! Seats know nothing of plans. Honest clients obey these rules, and an edit of them strands no appointment.

use crate::Error;
use crate::error::require;
use crate::model::name::Name;
use crate::model::plan::{LoadType, Schedule};
use crate::model::time::{DAY_MINUTES, Minute};

const TYPES_MAX: usize = 32;
const DAYS_MAX: u32 = 36_500;

fn is_named(text: &str, name: &Name) -> bool {
    Name::new("name", text).is_ok_and(|each| each == *name)
}

/// The names of some types, of which no two may be the same.
fn names<'a>(kind: &str, all: impl Iterator<Item = &'a String>) -> Result<Vec<Name>, Error> {
    let mut names = Vec::new();
    for name in all {
        let name = Name::new(kind, name)?;
        require!(!names.contains(&name), "{kind} {name} is listed twice");
        require!(names.len() < TYPES_MAX, "a plan has at most {TYPES_MAX} {kind}s");
        names.push(name);
    }
    Ok(names)
}

impl Schedule {
    /// Refuses a plan whose limits or types make no sense.
    pub(super) fn check_limits_and_types(&self) -> Result<(), Error> {
        let plan = &self.plan;
        require!(
            plan.limit_per_day != Some(0),
            "limit_per_day is at least 1. To take no bookings, add a closure"
        );
        let days = plan.max_days_ahead.unwrap_or(DAYS_MAX);
        require!((1..=DAYS_MAX).contains(&days), "max_days_ahead is from 1 to {DAYS_MAX}");
        require!(
            plan.min_notice_minutes.unwrap_or(0) < days * DAY_MINUTES,
            "min_notice_minutes leaves no time within {days} days that could be booked"
        );
        let door_types = names("door type", plan.door_types.keys())?;
        for door in plan.door_types.values().flatten() {
            self.door(&Name::new("door", door)?)?;
        }
        for (name, load) in names("load type", plan.load_types.keys())?.iter().zip(plan.load_types.values()) {
            self.check_length(load.minutes)?;
            for needed in &load.door_types {
                let needed = Name::new("door type", needed)?;
                require!(
                    door_types.contains(&needed),
                    "load type {name} needs door type {needed}, which the plan lacks"
                );
            }
        }
        Ok(())
    }

    /// Refuses a `start` that is too soon or too far ahead to be booked `now`.
    pub fn check_notice(&self, start: Minute, now: Minute) -> Result<(), Error> {
        let (id, at) = (&self.id, || start.in_zone(&self.zone));
        if let Some(minutes) = self.plan.min_notice_minutes {
            require!(
                start >= now.plus(minutes),
                "{} is too soon: {id} needs {minutes} minutes' notice",
                at()
            );
        }
        if let Some(days) = self.plan.max_days_ahead {
            let last = now.plus(days * DAY_MINUTES);
            require!(start <= last, "{} is too far ahead: {id} takes bookings up to {days} days ahead", at());
        }
        Ok(())
    }

    pub fn load_type(&self, name: &Name) -> Result<&LoadType, Error> {
        let types = &self.plan.load_types;
        types.iter().find(|(each, _)| is_named(each, name)).map(|(_, found)| found).ok_or_else(|| {
            let all = Vec::from_iter(types.keys().cloned()).join(", ");
            let all = if all.is_empty() { "none" } else { &all };
            Error::Invalid(format!("{} has no load type {name}. It has {all}", self.id))
        })
    }

    fn types_of(&self, door: &Name) -> impl Iterator<Item = &String> {
        let types = self.plan.door_types.iter();
        types.filter(move |(_, doors)| doors.iter().any(|each| is_named(each, door))).map(|(name, _)| name)
    }

    pub fn suits(&self, door: &Name, load: &LoadType) -> bool {
        let mut needed = load.door_types.iter().filter_map(|name| Name::new("door type", name).ok());
        load.door_types.is_empty() || needed.any(|name| self.types_of(door).any(|has| is_named(has, &name)))
    }

    /// Whether `door` has every type that `other` has.
    pub fn can_replace(&self, door: &Name, other: &Name) -> bool {
        self.types_of(other).all(|needed| self.types_of(door).any(|has| has == needed))
    }
}
