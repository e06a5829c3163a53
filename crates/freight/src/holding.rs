//! Who holds which door and when, worked out from the cells' keys and writers.
//!
//! A cell's value is believed only as an id, and a record only for the length of a cell that the plan cannot tell. So at
//! the plan's doors a modified client can appear to hold no more of the time to come than it does hold, and
//! a key that no honest client would make is ignored. Of cells that overlap, [`crate::overlaps`] finds the true one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use client::{At, Tx};
use parking_lot::Mutex;
use proofs::row::Row;
use proofs::{BrokerId, Height, Key};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::appointment::Placed;
use crate::facility::Published;
use crate::freight::AsOf;
use crate::name::{Id, Name};
use crate::plan::Schedule;
use crate::time::{Minute, Span};
use crate::{Details, Error, Freight, keys};

/// A stretch of one door's time that one broker holds.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Holding {
    pub door: String,
    pub start: String,
    pub minutes: u32,
    /// The broker that holds the door.
    pub holder: String,
    /// The holder's id for the appointment. Null if a modified client holds the door without one.
    pub id: Option<String>,
    /// Null, as are the details, unless this broker is the holder or owns the facility.
    pub load: Option<String>,
    #[schema(value_type = Option<Object>)]
    pub details: Option<Details>,
    /// Why the facility's present plan no longer allows the appointment.
    pub stranded: Option<String>,
    /// Present, as true, if another holding claims some of this time, and the old plan that would tell which of them is
    /// true cannot be had. Also if its length is unknown, since it was changed during a listing that took over 64 blocks.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub disputed: bool,
}

/// Consecutive cells of one door, with one holder and one id.
pub struct Stretch {
    pub door: Name,
    pub span: Span,
    pub holder: BrokerId,
    pub id: Option<Id>,
    /// Where the oldest of its cells was written.
    pub written: Height,
    pub is_disputed: bool,
}

/// A row whose key is spelled as a cell's.
pub struct Cell {
    pub door: Name,
    pub start: Minute,
    pub minutes: u32,
    holder: BrokerId,
    id: Option<Id>,
    pub written: Height,
    pub is_disputed: bool,
}

/// The cells among `rows`, each as long as `schedule` says.
fn cells<'a>(schedule: &Schedule, rows: impl IntoIterator<Item = &'a Row>) -> Vec<Cell> {
    let cell = |row: &Row| {
        let (door, start) = keys::parse_cell(&schedule.id, &row.key)?;
        let (holder, id) = (row.writer.broker, row.value.as_ref().and_then(Id::held_in));
        Some(Cell {
            door,
            start,
            minutes: schedule.cell_minutes_at(start),
            holder,
            id,
            written: row.position.height,
            is_disputed: false,
        })
    };
    rows.into_iter().filter_map(cell).collect()
}

/// Joins cells into stretches, in order of start. `rows` are in the order of their keys.
pub fn stretches<'a>(schedule: &Schedule, rows: impl IntoIterator<Item = &'a Row>) -> Vec<Stretch> {
    join(schedule, cells(schedule, rows))
}

fn join(schedule: &Schedule, cells: Vec<Cell>) -> Vec<Stretch> {
    let (mut stretches, mut latest) = (Vec::<Stretch>::new(), BTreeMap::new());
    for Cell { door, start, minutes, holder, id, written, is_disputed } in cells {
        if start.floor(minutes) != start {
            continue;
        }
        let (span, whose) = (Span::new(start, minutes), (door.folded().to_owned(), holder, id));
        match latest.get(&whose).and_then(|last: &usize| stretches.get_mut(*last)) {
            Some(last) if last.span.end == start => {
                last.span.end = span.end;
                last.written = last.written.min(written);
                last.is_disputed |= is_disputed;
            }
            _ => {
                latest.insert(whose, stretches.len());
                let door = schedule.door(&door).cloned().unwrap_or(door);
                stretches.push(Stretch { door, span, holder, id, written, is_disputed });
            }
        }
    }
    stretches
}

/// Only cells are kept, and only an id of each value, however much rubbish the folder holds.
fn slim(facility: &Name, row: Row) -> Option<Row> {
    keys::parse_cell(facility, &row.key)?;
    Some(Row { value: row.value.as_ref().and_then(Id::held_in).map(Id::to_value), ..row })
}

/// A facility's cells to come, where those took so long to list that the transaction which asked must begin again.
/// Its later attempts read only what has changed since.
#[derive(Default)]
pub struct SlowScan {
    found: Mutex<Option<(BTreeMap<Key, Row>, Height)>>,
    has_outlasted: AtomicBool,
}

impl SlowScan {
    /// Whether the last attempt was given up for it.
    pub fn take_outlasted(&self) -> bool {
        self.has_outlasted.swap(false, Relaxed)
    }
}

impl Freight {
    /// All that is held within `span`, proved complete at the height returned. The plan was saved at `planned`.
    pub(crate) async fn scan(
        &self,
        schedule: &Schedule,
        planned: Height,
        span: Span,
        at: At,
    ) -> Result<(Vec<Stretch>, Height), Error> {
        let (rows, height) = self.cells_in(&schedule.id, span, at).await?;
        Ok((Box::pin(self.stretches_as_booked(schedule, planned, &rows, height)).await?, height))
    }

    /// Joins `rows`, which are of `height`. A plan tells the length of the cells to come at its own doors, and of those
    /// that were written after it. Any other may be from a plan with another length, which only its record tells.
    pub(crate) async fn stretches_as_booked(
        &self,
        schedule: &Schedule,
        planned: Height,
        rows: &[Row],
        height: Height,
    ) -> Result<Vec<Stretch>, Error> {
        let (mut cells, now) = (cells(schedule, rows), self.now());
        let in_doubt = |cell: &Cell| {
            let is_old = cell.start <= now && cell.written <= planned;
            Some((cell.holder, cell.id?)).filter(|_| is_old || !schedule.doors.contains(&cell.door))
        };
        let (appointments, mut records) =
            (BTreeSet::from_iter(cells.iter().filter_map(in_doubt)), Vec::new());
        for (holder, id) in &appointments {
            records.push(keys::appointment(&self.client().broker_name(*holder).await?, *id));
        }
        let mut bookings = Vec::new();
        for part in records.chunks(Self::PART_KEYS_MAX) {
            bookings.extend(self.rows_at(part, height).await?.into_iter().map(|AsOf { row, is_later }| {
                let placed = row.as_ref().and_then(Placed::parse);
                (placed.map(|placed| (placed.record.cell_minutes, placed.written)), is_later)
            }));
        }
        let bookings = BTreeMap::from_iter(appointments.into_iter().zip(bookings));
        for cell in &mut cells {
            let Some((booking, is_later)) = in_doubt(cell).map(|its| bookings[&its]) else { continue };
            let (mut minutes, booked) = booking.unwrap_or((cell.minutes, cell.written));
            // Its record may have had another length then, and this cell must not drop out for that.
            if is_later {
                cell.is_disputed = true;
                if cell.start.floor(minutes) != cell.start {
                    minutes = 5;
                }
            }
            // A move that fails may have written the cell again.
            cell.written = cell.written.min(booked);
            // A record is only its holder's word. So at the plan's doors it cannot claim time to come.
            let is_harmless = cell.start.plus(minutes) <= now || minutes == schedule.cell_minutes();
            if is_harmless || !schedule.doors.contains(&cell.door) {
                cell.minutes = minutes;
            }
        }
        cells.retain(|cell| cell.start.floor(cell.minutes) == cell.start);
        self.settle_overlaps(&schedule.id, &mut cells, height).await;
        Ok(join(schedule, cells))
    }

    async fn cells_in(&self, facility: &Name, span: Span, at: At) -> Result<(Vec<Row>, Height), Error> {
        let [start, end] = [span.start, span.end].map(|edge| keys::before_cells(facility, edge));
        let keep = |row| slim(facility, row);
        Ok(self.client().sift(&keys::facility(facility), Some((&start, &end)), at, keep).await?)
    }

    /// The cells from `start` on, at the height of `tx` or a later one, which is returned. `start` is in this
    /// quarter of an hour.
    pub(crate) async fn scan_ahead(
        &self,
        tx: &Tx,
        id: &Name,
        start: Minute,
        slow: &SlowScan,
    ) -> Result<(Vec<Row>, Height), Error> {
        let read = tx.height().expect("the plan has been read");
        let ahead = keys::before_cells(id, start)..keys::before_cells(id, Minute::NEVER);
        let Some((mut cells, mut height)) = slow.found.lock().take() else {
            let span = Span { start: start.floor(15), end: Minute::NEVER };
            let (rows, height) = self.cells_in(id, span, At::Exactly(read)).await?;
            if height == read {
                return Ok((rows.into_iter().filter(|row| ahead.contains(&row.key)).collect(), height));
            }
            *slow.found.lock() = Some((rows.into_iter().map(|row| (row.key.clone(), row)).collect(), height));
            slow.has_outlasted.store(true, Relaxed);
            return Err(client::Error::unsettled("the facility's cells took long to list").into());
        };
        while height < read {
            let changes =
                self.client().changes(&keys::facility(id), self.client().vouched_place(height)).await?;
            for row in changes.rows() {
                cells.remove(&row.key);
                let cell = row.value.as_ref().and_then(|_| slim(id, row.clone()));
                cells.extend(cell.map(|cell| (cell.key.clone(), cell)));
            }
            height = changes.to();
        }
        let found = cells.values().filter(|row| ahead.contains(&row.key)).cloned().collect();
        *slow.found.lock() = Some((cells, height));
        Ok((found, height))
    }

    /// A facility's plan, and the cells within the `span` that follows from it, both of the height returned.
    pub(crate) async fn survey(
        &self,
        facility: &str,
        span: impl Fn(&Schedule) -> Result<Span, Error>,
    ) -> Result<(Published, Vec<Row>, Height), Error> {
        const TRIES: usize = 3;
        let (mut published, mut height) = self.look_up(facility).await?;
        for _ in 0..TRIES {
            let (schedule, planned) = (&published.schedule, published.row.position);
            let (cells, scanned) = self.cells_in(&schedule.id, span(schedule)?, At::Exactly(height)).await?;
            if scanned > height {
                (published, height) = self.at_least(scanned).look_up(facility).await?;
            }
            if published.row.position == planned {
                return Ok((published, cells, scanned));
            }
        }
        Err(Error::Conflict(format!("the plan of {} keeps changing. Ask again", published.schedule.id)))
    }

    /// `stretch` with its holder named, and without its load.
    pub(crate) async fn holding(&self, schedule: &Schedule, stretch: &Stretch) -> Result<Holding, Error> {
        Ok(Holding {
            door: stretch.door.to_string(),
            start: stretch.span.start.in_zone(&schedule.zone),
            minutes: stretch.span.minutes(),
            holder: self.client().broker_name(stretch.holder).await?.to_string(),
            id: stretch.id.map(|id| id.to_string()),
            load: None,
            details: None,
            stranded: schedule.strands_rest(&stretch.door, stretch.span, self.now()),
            disputed: stretch.is_disputed,
        })
    }
}
