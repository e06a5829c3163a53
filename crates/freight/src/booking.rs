//! Booking, moving and cancelling. Each is one transaction over an appointment's cells and its record.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use client::{Choice, Tx};
use futures::future::try_join_all;
use parking_lot::Mutex;
use proofs::row::Row;
use proofs::transaction::{NAMES_MAX, TRANSACTION_BYTES_MAX};
use proofs::{Height, Key};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::appointment::{Placed, Record};
use crate::error::require;
use crate::freight::to_value;
use crate::holding::stretches;
use crate::load::Load;
use crate::name::{Id, Name};
use crate::plan::Schedule;
use crate::time::{Minute, Span};
use crate::{Appointment, Details, Error, Freight, Replaces, Saved, State, Taken, keys};

/// How many free doors one transaction offers. Up to this many brokers who race for any door all win in one block.
const DOORS_OFFERED_MAX: usize = 8;
/// Every seat checks a proof for each key offered, so a long appointment offers fewer doors.
pub const KEYS_OFFERED_MAX: usize = 256;
/// An answer of "taken" names every cell that it looked at, and a move also names up to a day of old cells.
const CELLS_READ_MAX: usize = NAMES_MAX - 300;
/// So many cells are proved in one transaction, however many keys a rival has put beside them in their shard's tree.
const CELLS_SURE_TO_FIT: usize = 16;
/// How often one move writes its old cells again. A fold may put them back in the tree before the move reads them.
const REWRITES_MAX: usize = 3;

/// What a broker asks for.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AppointmentRequest {
    #[schema(example = "ORD-17")]
    pub facility: String,
    /// RFC 3339, with any offset.
    #[schema(example = "2027-01-04T08:00:00-06:00")]
    pub start: String,
    #[schema(minimum = 1, maximum = 1440, example = 90)]
    #[serde(deserialize_with = "crate::number::whole")]
    pub minutes: u32,
    /// Sealed, as are the details, to this broker and the facility's owner.
    #[schema(example = "L123")]
    pub load: String,
    /// Without it, the first door that is free.
    pub door: Option<String>,
    #[schema(value_type = Option<Object>)]
    pub details: Option<Details>,
}

/// Where an appointment is to go, at the same facility.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MoveRequest {
    /// RFC 3339, with any offset.
    #[schema(example = "2027-01-04T10:00:00-06:00")]
    pub start: String,
    /// Without it, the present door if that is free, and else the first that is.
    pub door: Option<String>,
    /// Without it, as long as before.
    #[schema(minimum = 1, maximum = 1440)]
    #[serde(default, deserialize_with = "crate::number::whole_or_none")]
    pub minutes: Option<u32>,
    /// The appointment's `version` when it was read. If it has been moved since, this move is refused. Its `sequence` does as
    /// well, unless the federation began with a recovery or a restore.
    #[schema(maximum = 9007199254740991u64)]
    #[serde(
        default,
        deserialize_with = "crate::number::whole_or_none",
        skip_serializing_if = "Option::is_none"
    )]
    pub replaces: Option<u64>,
}

impl AppointmentRequest {
    /// A request for the first free door, with no details.
    pub fn new(facility: &str, start: &str, minutes: u32, load: &str) -> Self {
        Self {
            facility: facility.into(),
            start: start.into(),
            minutes,
            load: load.into(),
            door: None,
            details: None,
        }
    }
}

/// A time, and perhaps a door, that has not been held to a facility's plan yet.
struct Wish {
    start: Minute,
    minutes: u32,
    door: Option<Name>,
}

/// A time that the plan allows, and the doors that would do, best first.
struct Candidates<'a> {
    schedule: &'a Schedule,
    span: Span,
    doors: Vec<&'a Name>,
}

fn parse_door(door: Option<&str>) -> Result<Option<Name>, Error> {
    door.map(|door| Name::new("door", door)).transpose()
}

fn cells_of(result: &Result<Record, Taken>) -> Vec<Key> {
    result.clone().ok().and_then(Placed::new).map_or(Vec::new(), |placed| placed.cells())
}

/// Whether a transaction's `writes` made the appointment that `result` tells of, at `start`.
fn is_placed(result: &Result<Record, Taken>, start: Minute, writes: &[Row]) -> bool {
    let Ok(record) = result else { return true };
    Placed::new(record.clone()).is_some_and(|placed| placed.span.start == start && placed.is_held_by(writes))
}

/// Whether the proof of who holds `cells` may be too large for one transaction.
async fn are_crowded(tx: &Tx, cells: &[Key]) -> Result<bool, Error> {
    Ok(cells.len() > CELLS_SURE_TO_FIT && tx.holders_bytes(cells).await? > TRANSACTION_BYTES_MAX * 3 / 4)
}

impl<'a> Candidates<'a> {
    fn new(schedule: &'a Schedule, wish: &Wish, now: Minute) -> Result<Self, Error> {
        let mut doors = match &wish.door {
            Some(door) => vec![schedule.door(door)?],
            None => schedule.doors.iter().collect(),
        };
        let (span, first) = (schedule.span(wish.start, wish.minutes, now)?, doors[0]);
        doors.retain(|door| schedule.check_no_closure(door, span).is_ok());
        if doors.is_empty() {
            schedule.check_no_closure(first, span)?;
        }
        require!(
            doors.len() * span.cells(schedule.cell_minutes()).count() <= CELLS_READ_MAX,
            "{} has too many doors to search for so long an appointment: name one that is listed as free",
            schedule.id
        );
        Ok(Self { schedule, span, doors })
    }

    fn cells(&self) -> Vec<Key> {
        self.doors.iter().flat_map(|door| self.schedule.cells(door, self.span)).collect()
    }
}

impl Freight {
    /// Books the door that is asked for, or else the first that is free. Fails with [`Error::Taken`] if none is.
    ///
    /// With a `request_key` the request takes effect once, however often and through whichever peer it is made.
    pub async fn book(
        &self,
        request: &AppointmentRequest,
        request_key: Option<&str>,
    ) -> Result<Saved<Appointment>, Error> {
        let facility = &Name::new("facility", &request.facility)?;
        let (start, door) = (Minute::parse(&request.start)?, parse_door(request.door.as_deref())?);
        let wish = &Wish { start, minutes: request.minutes, door };
        let (load, id, plan) =
            (&Load::new(&request.load, request.details.as_ref())?, Id::random(), &keys::plan(facility));
        // With the plan as it was last seen, all else can be read in the same round trip as the plan itself.
        let mut prefetch = vec![plan.clone(), keys::load(self.broker_name(), id)];
        if let Some(published) = self.recall(plan)
            && let Ok(candidates) = Candidates::new(&published.schedule, wish, self.now())
            && let Some(owner) = self.client().known_name(published.row.writer.broker)
        {
            prefetch.extend(candidates.cells().into_iter().chain(self.announcements(&owner)));
        }

        let body = |tx: Tx| async move {
            // An old announcement may name a stolen key, which opens the load, or tests guesses at a marker's digest.
            tx.send_only_if_fresh();
            let published =
                self.published(facility, tx.rows(std::slice::from_ref(plan)).await?.remove(0)).await?;
            let candidates = Candidates::new(&published.schedule, wish, self.now())?;
            let owner = self.writer_of(&published.row).await?;
            let wanted = [&candidates.cells()[..], &self.announcements(&owner)].concat();
            self.prefetch_at(&tx, &published, &wanted).await?;
            let offered = self.offer_doors(&tx, &candidates, id, None).await;
            if offered.is_ok() {
                self.put_load(&tx, id, load, self.recipients(&tx, published.row.writer.broker).await?)
                    .await?;
            }
            Self::settle(offered, request_key)
        };
        let is_booked = |result: &_, writes: &[Row]| is_placed(result, start, writes);
        let saved = self.write(&("book", request), request_key, &prefetch, cells_of, is_booked, body).await?;
        let record = saved.value.clone().map_err(Error::Taken)?;
        Ok(saved.with(record.show(Some(load.clone()))))
    }

    /// Moves an appointment whole, even to a time that overlaps its old one. If it is refused, it stands as it was.
    pub async fn move_to(
        &self,
        id: &str,
        to: &MoveRequest,
        request_key: Option<&str>,
    ) -> Result<Saved<Appointment>, Error> {
        let (key, start, door) =
            (self.record_key(id)?, Minute::parse(&to.start)?, &parse_door(to.door.as_deref())?);
        // The load is read first, so that nothing can fail once the move is saved.
        let before = match self.with_load(id).await {
            // Only the log can say that to a request that has a key.
            Err(Error::NotFound(_)) if request_key.is_some() => None,
            found => Some(found.map_err(|trouble| trouble.under_key(request_key))?),
        };
        let (crowded, rewrites_left) = (&Mutex::new(None), &AtomicUsize::new(REWRITES_MAX));
        let body = |tx: Tx| async move {
            // Only an attempt that sent nothing may be followed by another request.
            *crowded.lock() = None;
            let old = self.read_record(&tx, id).await?;
            if old.record.state == State::Cancelled {
                return Err(Error::Conflict(format!("appointment {id} has been cancelled. Book a new one")));
            }
            self.check_revision(&old.record, to.replaces)?;
            let mut places = old.cells();
            places.push(keys::plan(&old.facility));
            let plan = tx.rows(&places).await?.pop().flatten();
            let published = self.published(&old.facility, plan).await?;
            let wish = Wish { start, minutes: to.minutes.unwrap_or(old.record.minutes), door: door.clone() };
            let mut candidates = Candidates::new(&published.schedule, &wish, self.now())?;
            candidates.doors.sort_by_key(|door| **door != old.door);
            self.prefetch_at(&tx, &published, &candidates.cells()).await?;
            let offered = self.offer_doors(&tx, &candidates, old.id, Some(&old)).await;
            if offered.is_ok()
                && rewrites_left.load(Relaxed) > 0
                && are_crowded(&tx, &self.own_cells(&tx, &old).await?).await?
            {
                *crowded.lock() = Some((old, published.row));
                return Err(client::Error::unsettled("a rival has crowded the appointment's cells").into());
            }
            Self::settle(offered, request_key)
        };
        let (request, is_moved) =
            (("move", key.as_str(), to), |result: &_, writes: &[Row]| is_placed(result, start, writes));
        let (prefetch, mut since, mut may_have_written) = (std::slice::from_ref(&key), self.clone(), false);
        let saved = loop {
            let saved = since.write(&request, request_key, prefetch, cells_of, is_moved, body).await;
            let Some((old, plan)) = crowded.lock().take().filter(|_| saved.is_err()) else {
                break saved
                    .map_err(|refusal| if may_have_written { refusal.after_rewriting() } else { refusal })?;
            };
            rewrites_left.fetch_sub(1, Relaxed);
            let rewritten = Box::pin(self.rewrite_cells(&old, &plan)).await;
            may_have_written |= !matches!(rewritten, Ok(None));
            match rewritten {
                Ok(height) => since = since.at_least(height.unwrap_or_default()),
                // The move's own ending will say what is wrong.
                Err(_) => rewrites_left.store(0, Relaxed),
            }
        };
        let record = saved.value.clone().map_err(Error::Taken)?;
        let Appointment { load, details, .. } = match before {
            Some(before) => before,
            None => {
                let since = self.at_least(saved.height.unwrap_or_default());
                since.with_load(id).await.map_err(|trouble| trouble.under_key(request_key))?
            }
        };
        Ok(saved.with(Appointment { load, details, ..record.show(None) }))
    }

    /// Writes the cells to come that `placed` holds again as they are, a few at a time, and returns the height of the
    /// last. Until the shard's next fold, their proof then passes none of the keys in its tree.
    ///
    /// Nothing is written once `plan` has been replaced. The cell may be past by then, and a day reads a past cell by
    /// the plan under which it was written. Nor is anything once the appointment has changed, which may refuse the move.
    async fn rewrite_cells(&self, placed: &Placed, plan: &Row) -> Result<Option<Height>, Error> {
        let to_come = keys::before_cells(&placed.facility, self.now().plus(1));
        let cells = Vec::from_iter(placed.cells().into_iter().filter(|cell| *cell > to_come));
        let grounds = &[keys::appointment(self.broker_name(), placed.id), plan.key.clone()];
        let rewrite = |cells| {
            let body = move |tx: Tx| async move {
                let mut rows = tx.rows(&[cells, &grounds[..]].concat()).await?;
                let mut last_written = || rows.pop().flatten().map(|row| row.position);
                if last_written() == Some(plan.position)
                    && last_written().is_some_and(|at| at.height == placed.written)
                {
                    let own = rows.into_iter().flatten().filter(|row| self.holds(row, placed.id));
                    own.for_each(|row| tx.put(row.key, placed.id.to_value()));
                }
                Ok(vec![()])
            };
            self.write(&(), None, &[], |()| Vec::new(), |(), _| true, body)
        };
        let saved = try_join_all(Vec::from_iter(cells.chunks(CELLS_SURE_TO_FIT).map(rewrite))).await?;
        Ok(saved.into_iter().filter_map(|saved| saved.height).max())
    }

    async fn with_load(&self, id: &str) -> Result<Appointment, Error> {
        let (placed, height) = self.placed(id).await?;
        Ok(self.open_all(&[placed], height).await?.remove(0))
    }

    /// Gives up an appointment's door. Cancelling a cancelled appointment writes nothing, and is no error.
    ///
    /// `replaces` is as for a move. If it has been moved since, it is not cancelled.
    ///
    /// If a rival has made the cells too costly to prove at once, they are given up after the cancellation is saved.
    /// Should that be cut short, the ending is unknown, and the same call goes on with it.
    pub async fn cancel(
        &self,
        id: &str,
        replaces: Option<u64>,
        request_key: Option<&str>,
    ) -> Result<Saved<()>, Error> {
        let key = &self.record_key(id)?;
        let body = |tx: Tx| async move {
            let old = self.read_record(&tx, id).await?;
            let cells = self.own_cells(&tx, &old).await?;
            let leaves_cells = are_crowded(&tx, &cells).await?;
            if !leaves_cells {
                cells.into_iter().for_each(|cell| tx.delete(cell));
            }
            if old.record.state == State::Booked {
                self.check_revision(&old.record, replaces)?;
                tx.delete(keys::day_entry(self.broker_name(), old.day, old.id));
                let sequence = self.sequence_after(old.record.sequence, old.written);
                tx.put(key.clone(), to_value(&Record { state: State::Cancelled, sequence, ..old.record })?);
            }
            // An earlier version stored none.
            Ok(vec![Some(leaves_cells)])
        };
        let request = (replaces.map_or(Replaces::Any, Replaces::Version).qualify("cancel"), key.as_str());
        // One that found it cancelled wrote nothing. But a cancellation is final, so the record can bear any out.
        let saved = self
            .write(&request, request_key, std::slice::from_ref(key), |_| Vec::new(), |_, _| true, body)
            .await?;
        if saved.is_repeat {
            match self.at_least(saved.height.unwrap_or_default()).placed(id).await {
                Ok((placed, _)) if placed.record.state == State::Cancelled => {}
                Err(trouble @ Error::Client(_)) => return Err(trouble.under_key(request_key)),
                _ => {
                    return Err(
                        client::Error::KeyReused { key: request_key.unwrap_or_default().into() }.into()
                    );
                }
            }
        }
        if saved.value == Some(true)
            && self.at_least(saved.height.unwrap_or_default()).vacate(id).await.is_err()
        {
            let why = "the appointment is cancelled, but some of its door's time may still be held for it";
            return Err(client::Error::unsettled(why).into());
        }
        Ok(saved.with(()))
    }

    /// Gives up the cells of an appointment that is cancelled, a few at a time.
    async fn vacate(&self, id: &str) -> Result<(), Error> {
        let (placed, _) = self.placed(id).await?;
        for cells in placed.cells().chunks(CELLS_SURE_TO_FIT) {
            let body = |tx: Tx| async move {
                let rows = tx.rows(cells).await?.into_iter().flatten();
                rows.filter(|row| self.holds(row, placed.id)).for_each(|row| tx.delete(row.key));
                Ok(vec![()])
            };
            self.write(&(), None, &[], |()| Vec::new(), |(), _| true, body).await?;
        }
        Ok(())
    }

    async fn read_record(&self, tx: &Tx, id: &str) -> Result<Placed, Error> {
        let row = tx.rows(&[self.record_key(id)?]).await?.remove(0);
        row.as_ref().and_then(Placed::parse).ok_or_else(|| self.no_appointment(id))
    }

    /// The cells that the appointment still holds. A raw write of this broker's may have given some away.
    async fn own_cells(&self, tx: &Tx, placed: &Placed) -> Result<Vec<Key>, Error> {
        let rows = tx.rows(&placed.cells()).await?.into_iter().flatten();
        Ok(rows.filter(|row| self.holds(row, placed.id)).map(|row| row.key).collect())
    }

    /// Offers the best free doors as the transaction's choices, and returns the record that each would leave. Each
    /// choice gives up whatever the appointment held in its `old` place and no longer needs.
    async fn offer_doors(
        &self,
        tx: &Tx,
        candidates: &Candidates<'_>,
        id: Id,
        old: Option<&Placed>,
    ) -> Result<Vec<Record>, Error> {
        let (Candidates { schedule, span, doors }, name) = (candidates, self.broker_name());
        let own = if let Some(old) = old { self.own_cells(tx, old).await? } else { Vec::new() };
        let old_entry = old.map(|old| keys::day_entry(name, old.day, id));
        let day_entry = keys::day_entry(name, span.start.wall_clock(&schedule.zone).date(), id);
        tx.prefetch(&candidates.cells()).await?;
        tx.may_drop_fallbacks();

        let (mut records, mut offered_keys) = (Vec::new(), 0);
        for door in doors {
            let record = Record {
                id: id.to_string(),
                facility: schedule.id.to_string(),
                door: door.to_string(),
                start: span.start.in_zone(&schedule.zone),
                minutes: span.minutes(),
                cell_minutes: schedule.cell_minutes(),
                state: State::Booked,
                sequence: old.map_or(0, |old| self.sequence_after(old.record.sequence, old.written)),
            };
            let (takes, value) = (schedule.cells(door, *span), Some(to_value(&record)?));
            let left = own.iter().chain(&old_entry).filter(|key| !takes.contains(key) && **key != day_entry);
            let mut also: Vec<_> = left.map(|key| (key.clone(), None)).collect();
            also.extend([(keys::appointment(name, id), value.clone()), (day_entry.clone(), value)]);
            let key_count = takes.len() + also.len();
            if tx.choose(Choice { takes, value: id.to_value(), also }, &own).await?.is_none() {
                records.push(record);
                offered_keys += key_count;
            }
            if records.len() == DOORS_OFFERED_MAX || offered_keys >= KEYS_OFFERED_MAX {
                break;
            }
        }
        if records.is_empty() {
            Err(Error::Taken(self.who_holds(tx, candidates, &own).await?))
        } else {
            Ok(records)
        }
    }

    async fn who_holds(&self, tx: &Tx, candidates: &Candidates<'_>, own: &[Key]) -> Result<Taken, Error> {
        let rows = tx.rows(&candidates.cells()).await?;
        let stretches =
            stretches(candidates.schedule, rows.iter().flatten().filter(|row| !own.contains(&row.key)));
        let (mut holders, mut words) = (BTreeSet::new(), Vec::new());
        for stretch in &stretches {
            let holding = self.holding(candidates.schedule, stretch).await?;
            words.push(match &holding.id {
                // This may be the caller's own earlier try, which it must not book a second time elsewhere.
                Some(id) if holding.holder == self.broker_name() => (
                    false,
                    format!("your own appointment {id} has door {} at {}", holding.door, holding.start),
                ),
                _ => (true, format!("{} has door {} at {}", holding.holder, holding.door, holding.start)),
            });
            holders.insert(holding.holder);
        }
        // A modified owner can say that the cells to come have another length, and then none is understood.
        let first = words.into_iter().min_by_key(|(is_rivals, _)| *is_rivals);
        let first = first.map_or("the door is held".into(), |(_, words)| words);
        let why =
            if candidates.doors.len() > 1 { format!("every door is taken, and {first}") } else { first };
        Ok(Taken::new(why, holders))
    }
}
