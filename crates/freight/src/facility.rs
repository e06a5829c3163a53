//! Making, editing and finding facilities. The broker that first wrote a facility's plan owns the facility.

use std::collections::BTreeSet;
use std::sync::Arc;

use client::{At, Tx};
use futures::future::join;
use jiff::tz::TimeZone;
use proofs::row::Row;
use proofs::{Height, Key};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::appointment::Placed;
use crate::freight::{from_row, to_value};
use crate::holding::{SlowScan, Stretch, stretches};
use crate::name::Name;
use crate::plan::{Schedule, is_title};
use crate::time::{DAY_MINUTES, Minute, Span};
use crate::zone::ZoneRules;
use crate::{Closure, Error, Freight, Holding, Hours, Plan, Replaces, Saved, State, keys};

/// A plan keeps every change of a cell's length, and must fit in a value.
const RECUTS_MAX: usize = 32;

/// A facility's plan, with its id and its owner.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Facility {
    /// As it was spelled when the facility was made.
    pub id: String,
    pub owner: String,
    pub name: String,
    pub time_zone: String,
    pub slot_minutes: u32,
    pub doors: Vec<String>,
    pub hours: Hours,
    pub closures: Vec<Closure>,
    /// What an edit of this plan `replaces`.
    pub version: u64,
    /// In the answer to an edit that was allowed to strand appointments, those that the plan does not allow.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stranded: Vec<Holding>,
}

/// A facility's line in the list.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct FacilityEntry {
    pub id: String,
    pub owner: String,
    pub name: String,
    pub time_zone: String,
}

/// Every facility in the federation, in order of id.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Facilities {
    pub height: u64,
    pub facilities: Vec<FacilityEntry>,
}

/// What an edit does about appointments that its new plan does not allow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Stranding {
    /// Fail with [`Error::Strands`].
    Refuse,
    /// Save the plan. The appointments keep their cells, and are shown as stranded to the owner and their holders.
    Allow,
}

#[derive(Serialize, Deserialize)]
struct StoredPlan {
    id: String,
    plan: Plan,
    /// The schedule's `recuts`, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    recuts: Vec<String>,
    #[serde(default)]
    zone_rules: Option<ZoneRules>,
}

#[derive(Serialize, Deserialize)]
struct StoredEntry {
    id: String,
    name: String,
    time_zone: String,
}

/// A stored plan that has passed every check that its owner's client should have made.
#[derive(Clone)]
pub struct Published {
    pub schedule: Arc<Schedule>,
    pub row: Row,
}

impl Published {
    pub fn parse(id: &Name, row: Row) -> Option<Self> {
        let stored: StoredPlan = from_row(&row)?;
        let spelled = Name::new("facility", &stored.id).ok().filter(|spelled| spelled == id)?;
        let mut schedule = Schedule::new(spelled, stored.plan).ok()?;
        let recuts = stored.recuts.iter().take(RECUTS_MAX).map(|recut| Minute::stored(recut));
        schedule.zone_rules = stored.zone_rules;
        schedule.recuts = recuts.collect::<Option<_>>()?;
        Some(Self { schedule: Arc::new(schedule), row })
    }
}

impl Facility {
    pub(crate) fn new(schedule: &Schedule, owner: String, version: u64) -> Self {
        let Plan { name, time_zone, slot_minutes, doors, hours, closures } = schedule.plan.clone();
        let (id, stranded) = (schedule.id.to_string(), Vec::new());
        Self { id, owner, name, time_zone, slot_minutes, doors, hours, closures, version, stranded }
    }
}

impl Freight {
    /// Makes a facility that this broker will own, or replaces the plan of one that it owns.
    pub async fn put_facility(
        &self,
        id: &str,
        plan: &Plan,
        replaces: Replaces,
        stranding: Stranding,
        request_key: Option<&str>,
    ) -> Result<Saved<Facility>, Error> {
        let plan = &self.tidy_plan(id, plan, request_key).await?;
        let id = &Name::new("facility", id)?;
        let checked = Schedule::new(id.clone(), plan.clone())?;
        let places = &[keys::plan(id), keys::facility_entry(id)];
        let slow = &SlowScan::default();
        let body = |tx: Tx| async move {
            let rows = tx.rows(places).await?;
            if let Some(row) = rows.iter().flatten().find(|row| !self.wrote(row)) {
                return Err(Error::NotOwner {
                    what: format!("facility {id}"),
                    owner: self.writer_of(row).await?,
                });
            }
            if rows[0].is_none() {
                Box::pin(self.claim(&tx, format!("facility {id}"), &places[0])).await?;
            }
            let old = rows[0].clone().and_then(|row| Published::parse(id, row)).map(|old| old.schedule);
            let version =
                |row: &Row| self.version_of(row.position.height, &old.as_ref().map(|old| &old.plan));
            replaces.check(rows[0].as_ref().map(version), &format!("facility {id}"))?;
            let new = Schedule::new(old.as_ref().map_or(id, |old| &old.id).clone(), plan.clone())?;
            let recuts = old.as_ref().map_or(Ok(Vec::new()), |old| self.recuts(old, &new))?;
            self.check_cells(&tx, old.as_deref(), &new, !recuts.is_empty(), slow).await?;
            if let (Some(old), Some(row)) = (&old, &rows[0]) {
                self.check_edit(&tx, old, row.position.height, &new, stranding, slow).await?;
            }
            let (id, Plan { name, time_zone, .. }) = (new.id.to_string(), new.plan.clone());
            let zone_rules = Some(ZoneRules::of(&new.zone, self.now()));
            tx.put(
                places[0].clone(),
                to_value(&StoredPlan { id: id.clone(), plan: new.plan, recuts, zone_rules })?,
            );
            let line = to_value(&StoredEntry { id: id.clone(), name, time_zone })?;
            if rows[1].as_ref().and_then(|row| row.value.as_ref()) != Some(&line) {
                tx.put(places[1].clone(), line);
            }
            Ok(vec![id])
        };
        let request = (replaces.qualify("put facility"), id.folded(), plan, stranding);
        let is_saved = |_: &_, writes: &[Row]| {
            let stored = writes.iter().rfind(|row| row.key == places[0]).and_then(from_row::<StoredPlan>);
            stored.is_some_and(|stored| stored.plan == checked.plan)
        };
        let save = || self.write(&request, request_key, places, |_| places.to_vec(), is_saved, body);
        let saved = match save().await {
            // The listing has used up the request's patience, and nothing was sent after it.
            Err(_) if slow.take_outlasted() => save().await?,
            saved => saved?,
        };
        let height = saved.height.unwrap_or_default();
        let mut facility = Facility {
            id: saved.value.clone(),
            ..Facility::new(&checked, self.broker_name().into(), self.version_of(height, &checked.plan))
        };
        if stranding == Stranding::Allow {
            let stranded = Box::pin(self.at_least(height).stranded_by(&checked, height)).await;
            facility.stranded = stranded.map_err(|_| Error::unlisted("the appointments that it strands"))?;
        }
        Ok(saved.with(facility))
    }

    /// What the plan that was `saved` at `saved_at` strands. It may have been replaced since, so the cells are read by the
    /// plan of their own height, and whatever has been booked since and is allowed by that is left out.
    async fn stranded_by(&self, saved: &Schedule, saved_at: Height) -> Result<Vec<Holding>, Error> {
        let ahead = Span { start: self.now().floor(15), end: Minute::NEVER };
        let (published, cells, height) = self.survey(&saved.id.to_string(), |_| Ok(ahead)).await?;
        let (present, planned) = (&published.schedule, published.row.position.height);
        let mut stretches = self.stretches_as_booked(present, planned, &cells, height).await?;
        stretches.retain(|each| {
            each.written <= saved_at || present.strands_rest(&each.door, each.span, self.now()).is_some()
        });
        self.stranded(saved, stretches, present, planned).await
    }

    /// Every booking reads the plan, and an edit that looks for appointments depends on all of the cells. So of an
    /// edit and a booking that race, the later sees the earlier.
    async fn check_edit(
        &self,
        tx: &Tx,
        old: &Schedule,
        planned: Height,
        new: &Schedule,
        stranding: Stranding,
        slow: &SlowScan,
    ) -> Result<(), Error> {
        if stranding == Stranding::Allow || !new.may_narrow(old) {
            return Ok(());
        }
        tx.depend_on(&keys::facility(&old.id));
        let (mut cells, height) = self.scan_ahead(tx, &old.id, self.present_cell(old), slow).await?;
        cells.retain(|row| {
            keys::parse_cell(&old.id, &row.key).is_some_and(|(door, _)| old.doors.contains(&door))
        });
        let mut stretches = Box::pin(self.stretches_as_booked(old, planned, &cells, height)).await?;
        stretches.retain(|stretch| old.strands(&stretch.door, stretch.span).is_none());
        let stranded = self.stranded(new, stretches, old, planned).await?;
        if stranded.is_empty() { Ok(()) } else { Err(Error::Strands(stranded)) }
    }

    /// Cells of another length would not keep rivals from the doors of the appointments to come. Those outlast a plan
    /// that is deleted or spoilt, and only their records say how long their cells are.
    ///
    /// A plan that `has_recuts` is checked whenever it gains a door, so doors that it lacks can wait until then.
    async fn check_cells(
        &self,
        tx: &Tx,
        old: Option<&Schedule>,
        new: &Schedule,
        has_recuts: bool,
        slow: &SlowScan,
    ) -> Result<(), Error> {
        let is_recut = old.is_none_or(|old| old.cell_minutes() != new.cell_minutes());
        let had = |door: &Name| old.is_some_and(|old| old.doors.contains(door));
        if is_recut {
            tx.depend_on(&keys::facility(&new.id));
        } else if !has_recuts || new.doors.iter().all(had) {
            return Ok(());
        }
        let counts = |door: &Name| match is_recut {
            true => !has_recuts || had(door) || new.doors.contains(door),
            false => !had(door) && new.doors.contains(door),
        };
        let finest = Schedule::new(new.id.clone(), Plan { slot_minutes: 5, ..new.plan.clone() })?;
        let start = self.now().floor(old.map_or(15, Schedule::cell_minutes));
        // At a door that comes back, the cell of an appointment that is still going on may be longer than `old` has them.
        let ((cells, height), mut records) =
            (self.scan_ahead(tx, &new.id, start.floor(15), slow).await?, BTreeSet::new());
        for stretch in stretches(&finest, &cells).iter().filter(|stretch| counts(&stretch.door)) {
            if let Some(id) = stretch.id {
                records.insert(keys::appointment(&self.holding(&finest, stretch).await?.holder, id));
            }
        }
        for row in self.rows(&Vec::from_iter(records), height).await?.iter().flatten() {
            let Some(Placed { record, facility, door, span, .. }) = Placed::parse(row) else { continue };
            if facility == new.id
                && record.state == State::Booked
                && span.end > start
                && record.cell_minutes != new.cell_minutes()
            {
                // The refusal may be stored under a request key, so it must not rest on an old read.
                tx.rows(std::slice::from_ref(&row.key)).await?;
                return Err(Error::Conflict(format!(
                    "slots of {} minutes cannot replace those of the appointments to come at {}: {} has door {door} at \
                     {}. Either both lengths or neither must be a multiple of 15",
                    new.plan.slot_minutes,
                    new.id,
                    self.writer_of(row).await?,
                    span.start.in_zone(&new.zone)
                )));
            }
        }
        Ok(())
    }

    /// What the plan that follows `old` stores as its `recuts`.
    fn recuts(&self, old: &Schedule, new: &Schedule) -> Result<Vec<String>, Error> {
        let (mut recuts, now) = (old.recuts.clone(), self.present_cell(old));
        if old.cell_minutes() != new.cell_minutes() {
            // Two changes at one time undo each other.
            if let Some(place) = recuts.iter().position(|recut| *recut == now) {
                recuts.remove(place);
            } else {
                recuts.push(now);
            }
        }
        if recuts.len() > RECUTS_MAX {
            return Err(Error::Conflict(format!(
                "the slots of {} have changed {RECUTS_MAX} times between a multiple of 15 minutes and another length, \
                 and cannot again",
                old.id
            )));
        }
        Ok(recuts.iter().map(|recut| recut.in_zone(&TimeZone::UTC)).collect())
    }

    fn present_cell(&self, schedule: &Schedule) -> Minute {
        self.now().floor(schedule.cell_minutes())
    }

    /// The appointments among `stretches` that have not ended, and that `new` does not allow. Those were read by the
    /// `saved` plan of height `planned`, and lack the cells that are over.
    async fn stranded(
        &self,
        new: &Schedule,
        mut stretches: Vec<Stretch>,
        saved: &Schedule,
        planned: Height,
    ) -> Result<Vec<Holding>, Error> {
        let (mut stranded, now) = (Vec::new(), self.now());
        stretches.retain(|each| each.id.is_some() && new.strands_rest(&each.door, each.span, now).is_some());
        let begun = if stretches.iter().any(|each| each.span.start <= now) {
            let last_day = Span { start: now.floor(15).minus(DAY_MINUTES), end: now.plus(1) };
            Box::pin(self.scan(saved, planned, last_day, At::AtLeast(planned))).await?.0
        } else {
            Vec::new()
        };
        for mut rest in stretches {
            let whole = begun.iter().find(|each| {
                (each.holder, each.id, &each.door) == (rest.holder, rest.id, &rest.door)
                    && each.span.overlaps(rest.span)
            });
            rest.span.start = whole.map_or(rest.span.start, |whole| whole.span.start.min(rest.span.start));
            stranded.push(self.holding(new, &rest).await?);
        }
        Ok(stranded)
    }

    /// A facility, whoever owns it.
    pub async fn facility(&self, id: &str) -> Result<Facility, Error> {
        let (published, _) = self.look_up(id).await?;
        Ok(Facility::new(
            &published.schedule,
            self.writer_of(&published.row).await?,
            self.version_of(published.row.position.height, &published.schedule.plan),
        ))
    }

    /// Every facility, whoever owns it.
    pub async fn facilities(&self) -> Result<Facilities, Error> {
        let parse = |row: Row| {
            let StoredEntry { id, name, time_zone } = from_row(&row)?;
            let id = Name::new("facility", &id).ok()?;
            let is_sound = keys::facility_entry(&id) == row.key && is_title(&name) && is_title(&time_zone);
            is_sound.then_some((id, row.writer.broker, name, time_zone))
        };
        let (entries, height) =
            self.client().sift(&keys::facilities(), None, At::AtLeast(self.floor()), parse).await?;
        let mut facilities = Vec::new();
        for (id, owner, name, time_zone) in entries {
            let owner = self.client().broker_name(owner).await?.to_string();
            facilities.push(FacilityEntry { id: id.to_string(), owner, name, time_zone });
        }
        Ok(Facilities { height: height.0, facilities })
    }

    /// Reads `keys`, and meanwhile makes sure that `published` is by its facility's owner.
    pub(crate) async fn prefetch_at(
        &self,
        tx: &Tx,
        published: &Published,
        keys: &[Key],
    ) -> Result<(), Error> {
        let what = format!("facility {}", published.schedule.id);
        let (read, owned) = join(tx.prefetch(keys), Box::pin(self.check_owner(&what, &published.row))).await;
        owned.and(Ok(read?))
    }

    /// A facility's plan, and the height that it was read at.
    pub(crate) async fn look_up(&self, id: &str) -> Result<(Published, Height), Error> {
        let id = Name::new("facility", id)?;
        let (row, height) = self.row(&keys::plan(&id)).await?;
        Ok((self.published(&id, row).await?, height))
    }

    /// The plan in `row`, which is what the key of facility `id` holds.
    pub(crate) async fn published(&self, id: &Name, row: Option<Row>) -> Result<Published, Error> {
        let row = row.ok_or_else(|| Error::NotFound(format!("there is no facility {id}")))?;
        let Some(published) = Published::parse(id, row.clone()) else {
            let owner = self.writer_of(&row).await?;
            return Err(Error::Conflict(format!(
                "{owner} holds facility {id}, and has not given it a usable plan"
            )));
        };
        self.remember(&published);
        Ok(published)
    }
}
