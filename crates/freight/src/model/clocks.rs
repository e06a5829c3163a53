//! The clocks that a facility used to have. An appointment is an instant, so a change of time zone, or of that zone's
//! rules, moves it to another local time than its holder was told. That strands it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use jiff::tz::TimeZone;
use proofs::Time;
use serde::{Deserialize, Serialize};

use crate::model::plan::Schedule;
use crate::model::time::{DAY_MINUTES, Minute};
use crate::model::zone::{self, ZoneRules};

/// A plan must fit in a value, so it keeps more earlier clocks than this only while an appointment rests on them.
const EARLIER_KEPT: usize = 8;
const DAYS_COMPARED: u32 = 6 * 366;

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct EarlierClocks {
    /// Those that the plan admits, oldest first.
    declared: Vec<Clocks>,
    /// The plan that the log shows to have been in force at each time when this broker booked or moved something.
    #[serde(skip)]
    proven: BTreeMap<Time, Arc<Schedule>>,
    /// The times whose plans could not be read.
    #[serde(skip)]
    pub unproven: BTreeSet<Time>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Clocks {
    /// The time of the last block in which anything can have been booked by them, in Unix milliseconds.
    until: u64,
    /// What was booked up to this time was booked by earlier clocks, which have been dropped.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    after: Option<u64>,
    time_zone: String,
    rules: Option<ZoneRules>,
}

/// Minutes east of UTC, by the rules of the program that saved the plan.
fn offset(zone: &TimeZone, rules: Option<&ZoneRules>, at: Minute) -> i64 {
    i64::from(zone::offset_minutes(zone, at)) + rules.map_or(0, |rules| rules.minutes_ahead(zone, at))
}

fn offset_by(schedule: &Schedule, at: Minute) -> i64 {
    offset(&schedule.zone, schedule.zone_rules.as_ref(), at)
}

/// Whether the two plans' clocks differ on any day of the next years.
pub fn differ(old: &Schedule, new: &Schedule, now: Minute) -> bool {
    (0..DAYS_COMPARED)
        .map(|day| now.plus(day * DAY_MINUTES))
        .any(|at| offset_by(old, at) != offset_by(new, at))
}

impl EarlierClocks {
    pub fn is_empty(&self) -> bool {
        self.declared.is_empty()
    }

    pub fn time_zones(&self) -> Vec<String> {
        self.declared
            .iter()
            .filter_map(|clocks| Some(zone::named(&clocks.time_zone).ok()?.iana_name()?.to_owned()))
            .collect()
    }

    /// Adds the clocks of the plan `old`, under which nothing is booked after `until`.
    pub fn push(&mut self, old: &Schedule, until: Time) {
        self.declared.push(Clocks {
            until: until.0,
            after: None,
            time_zone: old.plan.time_zone.clone(),
            rules: old.zone_rules.clone(),
        });
    }

    /// Drops the oldest clocks beyond [`EARLIER_KEPT`], but none that was in force at the time `needed_since` or later.
    pub fn trim(&mut self, needed_since: Option<Time>) {
        let spare = &self.declared[..self.declared.len().saturating_sub(EARLIER_KEPT)];
        let count = spare.iter().take_while(|it| needed_since.is_none_or(|time| it.until < time.0)).count();
        let dropped = self.declared.drain(..count).next_back();
        if let Some(dropped) = dropped {
            self.declared[0].after = Some(dropped.until);
        }
    }

    /// Whether it has more than [`EARLIER_KEPT`].
    pub fn is_long(&self) -> bool {
        self.declared.len() > EARLIER_KEPT
    }

    pub fn prove(&mut self, plan: &Arc<Schedule>, changed: Time) {
        self.proven.insert(changed, plan.clone());
    }

    pub fn proven(&self, changed: Time) -> Option<&Arc<Schedule>> {
        self.proven.get(&changed)
    }

    /// Whether the clocks of the time `changed` have been dropped, and the log has not proved them.
    pub fn lacks(&self, changed: Time) -> bool {
        self.declared.first().is_some_and(|it| Some(changed.0) <= it.after)
            && !self.proven.contains_key(&changed)
    }

    /// How the `present` clocks have moved an appointment at `start`, which its holder last `changed` then.
    pub fn shift(&self, present: &Schedule, start: Minute, changed: Time) -> Option<String> {
        let declared = self
            .declared
            .iter()
            .find(|clocks| changed.0 <= clocks.until)
            .filter(|clocks| clocks.after < Some(changed.0));
        if self.lacks(changed) {
            let id = &present.id;
            return Some(format!(
                "the time zone of {id} has changed over {EARLIER_KEPT} times since it was booked"
            ));
        }
        let declared =
            declared.and_then(|it| Some(offset(&zone::named(&it.time_zone).ok()?, it.rules.as_ref(), start)));
        let told = self.proven.get(&changed).map(|plan| offset_by(plan, start)).into_iter().chain(declared);
        let later = told.map(|told| offset_by(present, start) - told).find(|later| *later != 0)?;
        let (id, at) = (&present.id, start.in_zone(&present.zone));
        let (minutes, way) = (later.abs(), if later > 0 { "later" } else { "earlier" });
        Some(format!(
            "the time zone of {id} has changed, so {at} is {minutes} minutes {way} by its clocks than was booked"
        ))
    }
}
