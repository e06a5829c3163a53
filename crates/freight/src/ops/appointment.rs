//! An appointment as callers see it, with its history.

use std::collections::BTreeMap;

use async_recursion::async_recursion as boxed;
use jiff::civil::Date;
use jiff::tz::TimeZone;
use proofs::claims::{Moment, Party};
use proofs::{Height, Key, Value};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::error::quoted;
use crate::holding::State;
use crate::model::name::Id;
use crate::model::time::Minute;
use crate::model::{keys, old_keys};
use crate::ops::follow::lapses::LapseHeights;
use crate::ops::frozen::{Record, Recorded};
use crate::ops::load::Load;
use crate::ops::story::{self, ChangeKind, Placed};
use crate::ops::survey::header_of;
use crate::ops::version;
use crate::ops::version::{DIGEST_MIN, Replaces};
use crate::state::plans::archive_deadline;
use crate::{DetailsText, Error, Freight};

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
    /// When it was marked as arrived.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub arrived_at: Option<String>,
    /// When it was marked as completed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub completed_at: Option<String>,
}

/// The appointments that start on one day, by each facility's own clocks.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Appointments {
    /// The certified height at which the list is proved complete, but for what is `unread`.
    pub height: u64,
    /// The day that was asked for, or the first of several.
    #[serde(default)]
    pub day: String,
    /// Earliest first.
    pub appointments: Vec<Appointment>,
    /// The facilities that cannot be read, whose appointments are missing. Only a `partial` list has any.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unread: Vec<String>,
    /// When each last changed, by its `holder` and `id`. One that has not changed since protocol version 1 is left out.
    #[serde(skip)]
    pub changed: BTreeMap<(Option<String>, String), proofs::Time>,
}

/// Every state that an appointment has been in.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AppointmentHistory {
    /// The certified height up to which the history is proved complete.
    pub height: u64,
    /// Oldest first. Those from before the federation was founded are left out.
    pub revisions: Vec<Revision>,
}

/// An appointment as one certified transaction, or its lapse, left it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Revision {
    pub height: u64,
    /// The block's time, in Unix milliseconds.
    pub time: u64,
    /// Names the transaction for good, as `generation-height-index`. Under protocol version 1 it is the transaction's id.
    /// A lapse has no transaction, and has `lapse-height`, or `lapse-by-height` if old blocks that would show an earlier
    /// height cannot be read.
    pub transaction: String,
    pub appointment: Appointment,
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

    /// One that has only what `load` says.
    pub(crate) fn carrying(load: Option<Load>) -> Self {
        let load_type = load.as_ref().and_then(|load| load.load_type.clone());
        let (load, details) = Load::split(load);
        Self { load, details, load_type, ..Self::default() }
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
    fn zone(&self) -> TimeZone {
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
                State::Evicted if self.is_declined => {
                    Some("the facility's owner has declined the request".into())
                }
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
            arrived_at: self.remarks.arrived.and_then(|time| in_zone(time, &zone)),
            completed_at: self.remarks.completed.and_then(|time| in_zone(time, &zone)),
            ..Appointment::carrying(load)
        }
    }

    /// Whether a list shows it. A list shows every loss that the holder did not choose.
    pub fn is_listed(&self) -> bool {
        match self.state {
            State::Lapsed => self.hold.is_some_and(|hold| hold.confirmer == Party::Owner),
            state => state != State::Cancelled,
        }
    }

    pub fn lacks_plan(&self) -> String {
        format!("{} no longer has a usable plan", self.site.id())
    }

    /// Why no one will keep it, if its facility's owner is no longer a member.
    pub fn lacks_owner(&self) -> Option<String> {
        self.is_owner_gone.then(|| self.site.why_abandoned())
    }

    /// Held to the facility's plan, since an owner may strand an appointment and not say so.
    pub fn check(&self, load: Option<Load>, now: Minute) -> Appointment {
        let by_plan = || match &self.site.published {
            Some(_) if self.state.is_mark() => None,
            Some(published) => {
                let terms = published.terms();
                let accepted = terms.clocks_accepted_since(&self.claims, self.changed);
                terms.strands(&self.door, self.span, self.claims.first()?.holder, accepted, now)
            }
            None => Some(self.lacks_plan()),
        };
        if !self.state.holds_door() {
            return self.show(load);
        }
        let is_to_come = self.span.end > now;
        Appointment {
            stranded: is_to_come
                .then(|| self.loss.clone().or_else(|| self.lacks_owner()).or_else(by_plan))
                .flatten(),
            ..self.show(load)
        }
    }
}

impl Freight {
    pub(crate) fn no_appointment(&self, id: &str) -> Error {
        Error::NotFound(format!("{} has no appointment {}", self.broker_name(), quoted(id)))
    }

    pub(crate) fn parse_id(&self, id: &str) -> Result<Id, Error> {
        Id::parse(id).ok_or_else(|| self.no_appointment(id))
    }

    /// One of this broker's appointments, in any state.
    #[boxed]
    pub async fn appointment(&self, id: &str) -> Result<Appointment, Error> {
        let (id, mut snapshot) = (self.parse_id(id)?, self.snapshot().await?);
        let mut found = vec![self.find(&snapshot, id).await?];
        // A read that names a height must go on in a stall, so it writes nothing.
        if self.floor() == Height(0) && found[0].is_untold(self.now()) {
            self.note_untold(&found).await;
            snapshot = self.at_tip().snapshot().await?;
            found = vec![self.find(&snapshot, id).await?];
        }
        let (placed, load) = self.open_all(found, header_of(&snapshot).height).await?.remove(0);
        Ok(placed.check(load, self.now()))
    }

    /// Every change that the appointment's holder or its facility's owner has made to it, with nothing left out.
    #[boxed]
    pub async fn history(&self, id: &str) -> Result<AppointmentHistory, Error> {
        let (id, snapshot) = (self.parse_id(id)?, &self.snapshot().await?);
        let (placed, height) = (self.story(snapshot, id).await?.revisions(), header_of(snapshot).height);
        let placed = self.open_all(placed, height).await?;
        let mut revisions = Vec::new();
        if let (Placed { old: Some(_), .. }, load) = &placed[0] {
            let (key, heights) = self.old_heights(id, height).await?;
            for write in self.client().writes(&key, heights).await? {
                let Some(old) = Recorded::parse(&write.row) else { continue };
                let (transaction, appointment) = (write.id.to_string(), old.record.show(load.clone()));
                revisions.push(Revision {
                    height: old.written.0,
                    time: write.time.0,
                    transaction,
                    appointment,
                });
            }
        }
        let deadline = archive_deadline();
        for (placed, load) in placed {
            let made = if placed.is_lapse() {
                let before = Height(revisions.last().map_or(0, |last| last.height));
                let lapsed = LapseHeights::new(self.client(), [before, height])
                    .at_latest(placed.moment.time, deadline)
                    .await;
                lapsed.map(|(height, is_exact)| {
                    (height, format!("lapse-{}{height}", if is_exact { "" } else { "by-" }))
                })
            } else {
                let made = self.height_of(placed.moment).zip(placed.moment.position);
                made.map(|(height, at)| (height, format!("{}-{height}-{}", at.generation, at.index)))
            };
            let (time, appointment) = (placed.moment.time.0, placed.show(load));
            revisions.extend(made.map(|(Height(height), transaction)| Revision {
                height,
                time,
                transaction,
                appointment,
            }));
        }
        Ok(AppointmentHistory { height: height.0, revisions })
    }

    /// The block of this log that `moment` is in. There is none for a row that was imported from an earlier log.
    pub(crate) fn height_of(&self, moment: Moment) -> Option<Height> {
        let first = self.client().genesis().founding().v2.first_generation;
        moment.position.filter(|position| position.generation >= first.0).map(|position| position.height)
    }

    /// The key of version 1's record of `id`, and the blocks that wrote the record, as of `since` or later.
    pub(crate) async fn old_heights(&self, id: Id, since: Height) -> Result<(Key, Vec<Height>), Error> {
        let key = old_keys::record_key(self.broker_name(), id);
        let proven = self.client().history(&key, since).await?;
        Ok((key, proven.heights().iter().copied().filter(|each| *each > Height(0)).collect()))
    }

    /// Each revision with its load, and with its reason opened. Version 1 gave a load a row of its own, which is read at `since` or later.
    pub(crate) async fn open_all(
        &self,
        found: Vec<Placed>,
        since: Height,
    ) -> Result<Vec<(Placed, Option<Load>)>, Error> {
        // Many revisions share a load, and many appointments a reason, so each is opened once.
        let (mut sealed, mut elsewhere, mut wanted) = (Distinct::default(), Distinct::default(), Vec::new());
        for Placed { holder, id, site, remarks, sealed: first, .. } in &found {
            let name = self.client().broker_name(*holder).await?;
            let mut add = |place: Key, value: &Value| {
                sealed.index(proofs::Hash::of("sealed", &(&place, value)), (place, value.clone()))
            };
            let load = match (&remarks.load, first) {
                (Some(edited), _) => Ok(add(keys::edited_load(&name, *id), edited)),
                (None, Some(first)) => Ok(add(keys::record(&name, *id), first)),
                (None, None) => Err(elsewhere.index((*holder, *id), (*holder, *id))),
            };
            wanted.push((load, remarks.reason.as_ref().map(|why| add(keys::reasons(&name, site.id()), why))));
        }
        let (opened, read) = (self.open_loads(sealed.all).await?, self.loads(&elsewhere.all, since).await?);
        let join = |(placed, (load, reason)): (Placed, (Result<usize, usize>, Option<usize>))| {
            let reason = reason.and_then(|index| Some(opened[index].as_ref()?.load.clone()));
            (
                Placed { reason, ..placed },
                load.map_or_else(|index| &read[index], |index| &opened[index]).clone(),
            )
        };
        Ok(found.into_iter().zip(wanted).map(join).collect())
    }

    /// The same for one revision, which was read from `snapshot`.
    pub(crate) async fn open_one(
        &self,
        placed: Placed,
        snapshot: &client::Snapshot,
    ) -> Result<(Placed, Option<Load>), Error> {
        Ok(self.open_all(vec![placed], header_of(snapshot).height).await?.remove(0))
    }

    /// Refuses a move or a cancellation unless the version or the sequence that it has `read` is surely that of `placed`.
    pub(crate) fn check_revision(&self, placed: &Placed, read: Option<u64>) -> Result<(), Error> {
        let (Some(read), what) = (read, format!("appointment {}", placed.id)) else { return Ok(()) };
        let is_sequence = read < DIGEST_MIN;
        if is_sequence && self.client().genesis().follows_another() {
            return Err(Error::Conflict(format!(
                "after a recovery or a restore, a sequence does not say which revision of {what} you read. Look at it \
                 again, and give its `version` as what your change replaces"
            )));
        }
        let without_load =
            story::version(placed.id, &placed.door, placed.span, placed.state, placed.sequence);
        if read == without_load && read != placed.version && placed.remarks.is_load_in_version {
            return Err(Error::Conflict(format!(
                "that version does not say whether the load of {what} has been changed, since it is from before a recovery \
                 or from a gateway of an earlier release. Look at it through this gateway, and give that `version`"
            )));
        }
        let found = if is_sequence { placed.sequence.into() } else { placed.version };
        Replaces::Version(read).check(Some(found), &what)
    }
}

/// A list with one item for each key.
struct Distinct<K, T> {
    indexes: BTreeMap<K, usize>,
    all: Vec<Option<T>>,
}

impl<K, T> Default for Distinct<K, T> {
    fn default() -> Self {
        Self { indexes: BTreeMap::new(), all: Vec::new() }
    }
}

impl<K: Ord, T> Distinct<K, T> {
    fn index(&mut self, key: K, item: T) -> usize {
        *self.indexes.entry(key).or_insert_with(|| {
            self.all.push(Some(item));
            self.all.len() - 1
        })
    }
}
