//! A broker's own record of each appointment, and the ways to look one up.
//!
//! A record is written in the same transaction as the appointment's cells, and a copy of the record goes in the
//! folder of the appointment's day. A cancelled appointment keeps its record.

use std::collections::{BTreeMap, BTreeSet};

use client::{At, leaves};
use futures::future::try_join_all;
use jiff::ToSpan;
use jiff::civil::Date;
use proofs::provenance::ReceiptFile;
use proofs::row::Row;
use proofs::{Height, Key};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::error::quoted;
use crate::facility::Published;
use crate::freight::{AsOf, from_row};
use crate::load::Load;
use crate::name::{Id, Name};
use crate::time::{DAY_MINUTES, Minute, Span, parse_day};
use crate::{Details, Error, Freight, keys, version};

/// One of this broker's appointments.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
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
    pub details: Option<Details>,
    pub state: State,
    /// 0 when it is booked, and one more with each move and with its cancellation. Its first change after a recovery or
    /// a restore leaps further, past the numbers of any changes that were lost.
    pub sequence: u32,
    /// What a move or a cancellation of this revision `replaces`.
    pub version: u64,
    /// In a listing or a look-up, why the appointment must be moved: its facility's plan no longer allows it, or its
    /// door has been lost.
    pub stranded: Option<String>,
}

/// Whether an appointment holds its door.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum State {
    Booked,
    Cancelled,
}

/// The appointments that start on one day, by each facility's own clocks.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Appointments {
    /// The certified height at which the list is proved complete.
    pub height: u64,
    /// Earliest first.
    pub appointments: Vec<Appointment>,
}

/// Every state that an appointment has been in.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AppointmentHistory {
    /// The certified height up to which the history is proved complete.
    pub height: u64,
    /// Oldest first. Those from before the federation was founded are left out.
    pub revisions: Vec<Revision>,
}

/// An appointment as one certified transaction left it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Revision {
    pub height: u64,
    /// The block's time, in Unix milliseconds.
    pub time: u64,
    pub transaction: String,
    pub appointment: Appointment,
}

/// What is stored, in the clear.
#[derive(Clone, Serialize, Deserialize)]
pub struct Record {
    pub id: String,
    pub facility: String,
    pub door: String,
    pub start: String,
    pub minutes: u32,
    pub cell_minutes: u32,
    pub state: State,
    pub sequence: u32,
}

/// A record whose fields have been parsed.
pub struct Placed {
    pub record: Record,
    pub id: Id,
    pub facility: Name,
    pub door: Name,
    pub span: Span,
    /// The day that it is filed under, by the clocks that the facility had when the record was written.
    pub day: Date,
    /// The height of its row, or 0 if it was not read from one.
    pub written: Height,
}

/// The usable plans of some facilities, by their folded ids.
type Plans = BTreeMap<String, Published>;

impl Record {
    pub fn show(self, load: Option<Load>) -> Appointment {
        let version = version::digest(&self);
        let Self { id, facility, door, start, minutes, state, sequence, .. } = self;
        let (load, details) = Load::split(load);
        Appointment {
            id,
            facility,
            door,
            start,
            minutes,
            load,
            details,
            state,
            sequence,
            version,
            stranded: None,
        }
    }
}

impl Placed {
    /// Any program of the broker's own can write anything in its namespace, so even these rows are checked.
    pub fn parse(row: &Row) -> Option<Self> {
        let placed = Self::new(from_row(row)?).filter(|placed| placed.record.id == row.key.name())?;
        Some(Self { written: row.position.height, ..placed })
    }

    pub fn new(record: Record) -> Option<Self> {
        let is_sound = record.minutes <= DAY_MINUTES && matches!(record.cell_minutes, 5 | 15);
        Some(Self {
            id: Id::parse(&record.id).filter(|_| is_sound)?,
            facility: Name::new("facility", &record.facility).ok()?,
            door: Name::new("door", &record.door).ok()?,
            span: Span::new(Minute::stored(&record.start)?, record.minutes),
            day: parse_day(record.start.get(..10)?).ok()?,
            written: Height(0),
            record,
        })
    }

    /// The day on which it starts, by its facility's present clocks.
    fn day_by(&self, plans: &Plans) -> Date {
        let plan = plans.get(self.facility.folded());
        plan.map_or(self.day, |published| self.span.start.wall_clock(&published.schedule.zone).date())
    }

    /// Whether one transaction's `writes` give the appointment each of its cells, as a booking's or a move's do.
    pub fn is_held_by(&self, writes: &[Row]) -> bool {
        let (Span { start, end }, length) = (self.span, self.record.cell_minutes);
        let is_in_whole_cells = start < end && [start, end].iter().all(|edge| edge.floor(length) == *edge);
        is_in_whole_cells && self.cells().iter().all(|cell| leaves(writes, cell, Some(&self.id.to_value())))
    }

    pub fn cells(&self) -> Vec<Key> {
        let starts = self.span.cells(self.record.cell_minutes);
        starts.map(|start| keys::cell(&self.facility, &self.door, start)).collect()
    }
}

impl Freight {
    pub(crate) fn no_appointment(&self, id: &str) -> Error {
        Error::NotFound(format!("{} has no appointment {}", self.broker_name(), quoted(id)))
    }

    pub(crate) fn record_key(&self, id: &str) -> Result<Key, Error> {
        Ok(keys::appointment(self.broker_name(), Id::parse(id).ok_or_else(|| self.no_appointment(id))?))
    }

    /// This broker's appointments that start on `day`, at every facility.
    pub async fn appointments(&self, day: &str) -> Result<Appointments, Error> {
        self.appointments_on(&[parse_day(day)?]).await
    }

    /// The same for several days. All are read at one height, so an appointment that is being moved appears once.
    pub async fn appointments_on(&self, days: &[Date]) -> Result<Appointments, Error> {
        const DAYS_AT_ONCE: usize = 16;
        let list = |day: Date, mut at| async move {
            let (folder, mut after, mut placed) = (keys::day(self.broker_name(), day), None, Vec::new());
            loop {
                let page = self.client().page(&folder, after.as_ref(), at, usize::MAX).await?;
                placed.extend(page.rows.iter().filter_map(Placed::parse));
                (after, at) = (page.next, At::Exactly(page.header.height));
                if after.is_none() {
                    return Ok::<_, Error>((placed, page.header.height));
                }
            }
        };
        // A record is filed by the clocks that its facility had then, and two zones may be 26 hours apart.
        let around = |day: Date| (-2..=2).filter_map(move |more: i32| day.checked_add(more.days()).ok());
        let filed = Vec::from_iter(days.iter().copied().flat_map(around).collect::<BTreeSet<_>>());
        let (first, later) =
            filed.split_first().ok_or_else(|| Error::Invalid("name at least one day".into()))?;
        let (mut placed, height) = list(*first, At::AtLeast(self.floor())).await?;
        for some in later.chunks(DAYS_AT_ONCE) {
            let listed = try_join_all(some.iter().map(|day| list(*day, At::Exactly(height)))).await?;
            placed.extend(listed.into_iter().flat_map(|(more, _)| more));
        }
        let plans = self.plans_of(&placed, height).await?;
        placed.retain(|each| days.contains(&each.day_by(&plans)));
        placed.sort_by_key(|each| (each.span.start, each.cells().first().cloned()));
        Ok(Appointments {
            height: height.0,
            appointments: self.check_and_open(&placed, &plans, height).await?,
        })
    }

    /// One of this broker's appointments, which may have been cancelled.
    pub async fn appointment(&self, id: &str) -> Result<Appointment, Error> {
        let (placed, height) = self.placed(id).await?;
        let placed = &[placed];
        let plans = self.plans_of(placed, height).await?;
        Ok(self.check_and_open(placed, &plans, height).await?.remove(0))
    }

    pub(crate) async fn placed(&self, id: &str) -> Result<(Placed, Height), Error> {
        let (row, height) = self.row(&self.record_key(id)?).await?;
        Ok((row.as_ref().and_then(Placed::parse).ok_or_else(|| self.no_appointment(id))?, height))
    }

    /// When the appointment was booked, moved and cancelled, with nothing left out.
    pub async fn history(&self, id: &str) -> Result<AppointmentHistory, Error> {
        let (key, heights, height) = self.heights(id).await?;
        let writes = self.client().writes(&key, heights).await?;
        let (writes, placed): (Vec<_>, Vec<_>) =
            writes.iter().filter_map(|write| Some((write, Placed::parse(&write.row)?))).unzip();
        let revision = |(write, appointment): (&client::Written, _)| Revision {
            height: write.row.position.height.0,
            time: write.time.0,
            transaction: write.id.to_string(),
            appointment,
        };
        let revisions = writes.into_iter().zip(self.open_all(&placed, height).await?).map(revision).collect();
        Ok(AppointmentHistory { height: height.0, revisions })
    }

    /// Proves the appointment's newest revision, or the one at `height`, to anyone who has the genesis file. The
    /// receipt shows the door and the time. The load stays sealed.
    pub async fn receipt(&self, id: &str, height: Option<Height>) -> Result<ReceiptFile, Error> {
        let none =
            || Error::NotFound("the appointment has no such revision: its history shows those it has".into());
        let named = height.unwrap_or_default();
        match self.client().reach(named).await {
            Err(client::Error::TooNew { .. }) => return Err(none()),
            reached => reached?,
        }
        let (key, heights, _) = self.at_least(named).heights(id).await?;
        let found = heights.into_iter().rfind(|each| height.is_none_or(|height| height == *each));
        crate::receipt(self.client(), &key, found.ok_or_else(none)?).await?.ok_or_else(none)
    }

    /// The record's key, the blocks that wrote the record, and the height up to which that is proved.
    async fn heights(&self, id: &str) -> Result<(Key, Vec<Height>, Height), Error> {
        let (key, (_, height)) = (self.record_key(id)?, self.placed(id).await?);
        let proven = self.client().history(&key, height).await?;
        Ok((
            key,
            proven.heights().iter().copied().filter(|each| *each > Height(0)).collect(),
            proven.height(),
        ))
    }

    /// Each record with its load.
    pub(crate) async fn open_all(&self, placed: &[Placed], since: Height) -> Result<Vec<Appointment>, Error> {
        let places: Vec<_> =
            placed.iter().map(|each| Some(keys::load(self.broker_name(), each.id))).collect();
        let loads = self.loads(&places, since).await?;
        Ok(placed.iter().zip(loads).map(|(each, load)| each.record.clone().show(load)).collect())
    }

    /// The plans as they were at `height`. A later one may strand what has been moved since, or have other clocks.
    async fn plans_of(&self, placed: &[Placed], height: Height) -> Result<Plans, Error> {
        let facilities: BTreeMap<_, _> =
            placed.iter().map(|each| (keys::plan(&each.facility), &each.facility)).collect();
        let rows = self.rows_at(&Vec::from_iter(facilities.keys().cloned()), height).await?;
        let mut plans = Plans::new();
        for ((key, id), AsOf { row, is_later }) in facilities.iter().zip(rows) {
            // Its owner may be a rival, who must not be able to have this refused by rewriting it.
            let row = if is_later { Box::pin(self.row_by_history(key, height)).await? } else { row };
            plans.extend(row.and_then(|row| Some((id.folded().to_owned(), Published::parse(id, row)?))));
        }
        Ok(plans)
    }

    /// Each record with its load, by its facility's present clocks. One to come is held to the plan and to its cells.
    async fn check_and_open(
        &self,
        placed: &[Placed],
        plans: &Plans,
        height: Height,
    ) -> Result<Vec<Appointment>, Error> {
        let now = self.now();
        let is_to_come = |each: &&Placed| each.record.state == State::Booked && each.span.end > now;
        let lost = self.lost(placed.iter().filter(is_to_come), height).await?;
        let mut appointments = self.open_all(placed, height).await?;
        for (appointment, each) in appointments.iter_mut().zip(placed) {
            let plan = plans.get(each.facility.folded());
            if let Some(published) = plan {
                appointment.start = each.span.start.in_zone(&published.schedule.zone);
            }
            if is_to_come(&each) {
                appointment.stranded = match plan {
                    _ if lost.contains(&each.id) => {
                        Some(format!("door {} is no longer held for it", each.door))
                    }
                    Some(published) => published.schedule.strands_rest(&each.door, each.span, now),
                    None => Some(format!("{} no longer has a usable plan", each.facility)),
                };
            }
        }
        Ok(appointments)
    }

    /// Those of `placed` that lack a cell at `height`. A raw write of this broker's, or of a steward's, can take one.
    ///
    /// Keepers may no longer hold that height, so each record is read again with its cells. One that has changed has
    /// given up its cells by a move or a cancellation.
    async fn lost(&self, placed: impl Iterator<Item = &Placed>, height: Height) -> Result<Vec<Id>, Error> {
        let places =
            |each: &Placed| [vec![keys::appointment(self.broker_name(), each.id)], each.cells()].concat();
        let (placed, places): (Vec<_>, Vec<_>) = placed.map(|each| (each, places(each))).unzip();
        let (mut rows, mut lost) = (self.rows_at(&places.concat(), height).await?.into_iter(), Vec::new());
        for (each, places) in placed.into_iter().zip(places) {
            let own = Vec::from_iter(rows.by_ref().take(places.len()));
            let present = own[0].row.as_ref().and_then(Placed::parse);
            let has_changed = present.is_some_and(|present| present.record.sequence != each.record.sequence);
            let is_held = |cell: &AsOf| cell.row.as_ref().is_some_and(|row| self.holds(row, each.id));
            if !has_changed && !own[1..].iter().all(is_held) {
                lost.push(each.id);
            }
        }
        Ok(lost)
    }
}
