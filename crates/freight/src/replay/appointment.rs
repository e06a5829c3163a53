//! An appointment as callers see it.

use jiff::civil::Date;
use jiff::tz::TimeZone;
use proofs::claims::Party;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::error::quoted;
use crate::holding::State;
use crate::model::load::Load;
use crate::model::time::Minute;
use crate::model::version;
use crate::replay::frozen::Record;
use crate::replay::story::{ChangeKind, Placed, Remarks};
use crate::replay::stranding::Verdict;
use crate::{DetailsText, Error};

/// The `stranded` of a request that was evicted while it waited for approval.
pub const DECLINED: &str = "the facility's owner has declined the request";

/// One of this broker's appointments, or a visitor's at one of its facilities.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Appointment {
    pub id: String,
    pub facility: String,
    pub door: String,
    /// With the offset of the facility's clocks.
    pub start: String,
    pub minutes: u32,
    /// Null, as are the details, only if the sealed load cannot be read.
    pub load: Option<String>,
    #[schema(value_type = Option<Object>)]
    pub details: Option<DetailsText>,
    /// What only its own firm can read.
    #[schema(value_type = Option<Object>)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub private: Option<DetailsText>,
    /// The stop of its load that it is kept in step with. Only its own firm can read that too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stop: Option<String>,
    pub state: State,
    /// The change that left the appointment as it is.
    #[serde(default)]
    pub change: ChangeKind,
    /// 0 when it is booked, and one more with each change, whether its holder, its facility's owner or a lapse made that. Its
    /// first change after a recovery or a restore leaps further, past the numbers of any changes that were lost.
    pub sequence: u32,
    /// What a move or a cancellation of this revision `replaces`.
    pub version: u64,
    /// Why the appointment cannot be kept: its facility's plan no longer allows it, or it lacks some or all of its time.
    pub stranded: Option<String>,
    /// Why it may be stranded, though `stranded` is null: the plan that it was booked under cannot be read.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub doubt: Option<String>,
    /// The broker that booked it. Only the views of its facility's owner have this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub holder: Option<String>,
    /// The type that it was booked with, in lower case.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub load_type: Option<String>,
    /// What the facility's owner said when it evicted, approved or marked the appointment.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
    /// When it lapses or has lapsed, unless it is confirmed or approved.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lapses_at: Option<String>,
    /// When the truck arrived: the time that its mark states, or else when it was marked.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub arrived_at: Option<String>,
    /// When it was completed, likewise.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub completed_at: Option<String>,
    /// When the log saved the mark, if `arrived_at` is a stated time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub arrival_marked_at: Option<String>,
    /// When the log saved the mark, if `completed_at` is a stated time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub completion_marked_at: Option<String>,
    /// From when its door is free for others, since it is completed or a no-show. `minutes` stays as it was booked.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub freed_from: Option<String>,
    /// Present, as true, if the facility's owner made its last move.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub moved_by_owner: bool,
    /// The `start` when the truck arrived, if the owner has moved that since. Lateness and detention count from it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub due_at: Option<String>,
}

/// RFC 3339, to the second. A modified client can give a hold a time that has no date.
pub fn in_zone(time: proofs::Time, zone: &TimeZone) -> Option<String> {
    let instant = jiff::Timestamp::from_second((time.0 / 1000) as i64).ok()?;
    Some(instant.display_with_offset(zone.to_offset(instant)).to_string())
}

impl Appointment {
    /// What a hold or a request still needs to be firm, in words for its holder.
    pub fn condition(&self) -> Option<String> {
        let who = if self.state == State::Held { "you confirm it" } else { "the facility approves it" };
        Some(format!("{} until {} unless {who}", self.state, self.lapses_at.as_ref()?))
    }

    /// As its facility shows it. A gate's token reads that, so not even the owner's own visit has its private fields there.
    pub(crate) fn into_visit_of(self, holder: String) -> Self {
        Self { holder: Some(holder), private: None, stop: None, ..self }
    }

    /// The same, with what its `remarks` say of its marks and its last move.
    pub(crate) fn remarked(self, remarks: &Remarks, zone: &TimeZone) -> Self {
        let Remarks { arrived, completed, is_moved_by_owner, .. } = *remarks;
        let [arrived_at, completed_at] = [arrived, completed].map(|it| in_zone(it?.at, zone));
        let [arrival_marked_at, completion_marked_at] =
            [arrived, completed].map(|it| in_zone(it?.saved?, zone));
        Self {
            arrived_at,
            completed_at,
            arrival_marked_at,
            completion_marked_at,
            moved_by_owner: is_moved_by_owner,
            due_at: remarks.due.map(|due| due.in_zone(zone)),
            ..self
        }
    }

    /// One that has only what `load` says.
    pub(crate) fn carrying(load: Option<Load>) -> Self {
        let Some(Load { load, details, load_type, private, stop }) = load else { return Self::default() };
        Self { load: Some(load), details: Some(details), load_type, private, stop, ..Self::default() }
    }
}

impl Record {
    pub fn show(self, load: Option<Load>) -> Appointment {
        let version = version::digest(&self);
        let Self { id, facility, door, start, minutes, state, sequence, .. } = self;
        let change = match (state, sequence) {
            (State::Cancelled, _) => ChangeKind::Cancelled,
            (_, 0) => ChangeKind::Booked,
            _ => ChangeKind::Moved,
        };
        Appointment {
            id,
            facility,
            door,
            start,
            minutes,
            state,
            change,
            sequence,
            version,
            ..Appointment::carrying(load)
        }
    }
}

impl Placed {
    /// The facility's present clocks, or else those of version 1's record, or else UTC.
    pub fn zone(&self) -> TimeZone {
        let recorded = || {
            let start = jiff::fmt::temporal::Pieces::parse(&self.old.as_ref()?.record.start).ok()?;
            Some(start.to_numeric_offset()?.to_time_zone())
        };
        let planned = self.site.published.as_ref().map(|published| published.schedule.zone.clone());
        planned.or_else(recorded).unwrap_or(TimeZone::UTC)
    }

    pub fn day(&self) -> Date {
        self.span.start.wall_clock(&self.zone()).date()
    }

    /// As its own transaction left it. It is stranded only if the owner had said so by then.
    pub fn show(&self, load: Option<Load>) -> Appointment {
        let zone = self.zone();
        Appointment {
            id: self.id.to_string(),
            facility: self.site.id().to_string(),
            door: self.door.to_string(),
            start: self.span.start.in_zone(&zone),
            minutes: self.span.minutes(),
            state: self.state,
            change: self.change,
            sequence: self.sequence,
            version: self.version,
            stranded: match self.state {
                State::Evicted if self.is_declined => Some(DECLINED.into()),
                State::Evicted => Some(format!("the facility's owner has taken door {} back", self.door)),
                State::Lapsed if self.is_listed() => {
                    Some("the facility's owner did not approve it in time".into())
                }
                State::Queued => {
                    Some(format!("an earlier claim has door {} for some of its time", self.door))
                }
                state => self.loss.clone().or_else(|| self.notice.clone()).filter(|_| state.holds_door()),
            },
            reason: self.reason.clone(),
            lapses_at: self.hold.and_then(|hold| in_zone(hold.lapse, &zone)),
            freed_from: self.freed.filter(|_| self.state.frees_time()).map(|from| from.in_zone(&zone)),
            ..Appointment::carrying(load).remarked(&self.remarks, &zone)
        }
    }

    /// Whether a list shows it. A list shows every loss that the holder did not choose.
    pub fn is_listed(&self) -> bool {
        match self.state {
            State::Lapsed => self.hold.is_some_and(|hold| hold.confirmer == Party::Owner),
            state => state != State::Cancelled,
        }
    }

    /// Held to the facility's plan, since an owner may strand an appointment and not say so.
    pub fn check(&self, load: Option<Load>, now: Minute) -> Appointment {
        if !self.state.holds_door() {
            return self.show(load);
        }
        let Verdict { shown, doubt, .. } = self.verdict(now);
        let stranded = self.loss.clone().or(shown).filter(|_| self.span.end > now);
        Appointment { doubt: doubt.filter(|_| stranded.is_none()), stranded, ..self.show(load) }
    }
}

pub fn no_appointment(holder: &str, id: &str) -> Error {
    Error::NotFound(format!("{holder} has no appointment {}", quoted(id)))
}
