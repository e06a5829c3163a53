//! The order by which `offset` counts a batch's bookings.
//!
//! Steps of one batch may go to gateways of different releases, so the order is frozen as that of release 9647447a: first the
//! bookings that it could not make at all, and then the rest by their freedom. That depends on which facilities have a usable
//! plan, so later steps go by what the first one found.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use jiff::tz::TimeZone;
use proofs::{Hash, Key, Protocol, Time};
use tokio::time::Instant;

use super::{Facilities, Origin, each_week, present_zone};
use crate::freight::to_value;
use crate::model::keys;
use crate::ops::batch_row::{Row, Typed};
use crate::ops::site::no_facility;
use crate::state::known::Batches;
use crate::typed::Reading;
use crate::{BatchRequest, Error, Freight};

/// A step that comes later than this after the one before it is taken for part of another run.
const PAUSE_MAX: Duration = Duration::from_secs(300);

/// What a run found usable and when it began, or nothing once it is over.
type Run = Option<(String, u64)>;

fn usable_now(facilities: &Facilities) -> String {
    facilities.values().map(|(_, zones)| if zones.is_ok() { '1' } else { '0' }).collect()
}

pub struct Steps<'a> {
    batch: &'a BatchRequest,
    weeks: u32,
    present: &'a [Row],
    former: Option<Vec<Row>>,
    /// The run's row in the log, if it has missed a facility.
    shared_at: Option<Key>,
}

impl<'a> Steps<'a> {
    pub fn new(batch: &'a BatchRequest, weeks: u32, present: &'a [Row]) -> Self {
        let is_step = batch.offset > 0 || batch.limit.is_some_and(|it| it < present.len() * weeks as usize);
        let former = is_step.then(|| batch.rows(weeks, Reading::Former).ok()).flatten();
        Self { batch, weeks, present, former, shared_at: None }
    }

    /// The reading that decides the order.
    pub fn rows(&self) -> &[Row] {
        self.former.as_deref().unwrap_or(self.present)
    }

    /// A digit for each of `facilities`, which is 1 if its plan was usable when the run began.
    pub fn usable(&self, begun: &Batches, digest: Hash, facilities: &Facilities) -> String {
        match begun.get(&self.name(digest, self.batch.offset)) {
            Some((usable, noted)) if noted.elapsed() < PAUSE_MAX => usable,
            _ => usable_now(facilities),
        }
    }

    /// What the run's first step found [usable](Self::usable), through whichever gateway. That step leaves a row in the log if it
    /// misses a facility, or if an earlier run has left one.
    pub async fn share(
        &mut self,
        freight: &Freight,
        digest: Hash,
        facilities: &Facilities,
        mut usable: String,
    ) -> Result<String, Error> {
        if self.former.is_none() {
            return Ok(usable);
        }
        let (keyring, BatchRequest { offset, limit, .. }) = (freight.refresh_keyring().await?, self.batch);
        let name =
            keyring.keys().last().expect("a keyring has a key").digest(&self.name(digest, 0).to_string());
        let (place, now) = (keys::batch(freight.broker_name(), name), freight.client().tip().time);
        let row = freight.at_tip().snapshot().await?.rows(std::slice::from_ref(&place)).await?.remove(0);
        let value = row.and_then(|row| row.value);
        let noted = value.and_then(|value| serde_json::from_slice::<Run>(value.as_bytes()).ok());
        let must_write = match noted {
            Some(None) => {
                usable = usable_now(facilities);
                true
            }
            Some(Some((first, began))) if *offset > 0 => {
                let age_max = PAUSE_MAX * offset.div_ceil(limit.unwrap_or(1)) as u32;
                if first.len() == usable.len() && now.since(Time(began)) < age_max {
                    usable = first;
                }
                false
            }
            Some(Some((first, _))) => usable.contains('0') || first != usable,
            None => usable.contains('0') && *offset == 0,
        };
        if must_write {
            let run: Run = Some((usable.clone(), now.0));
            freight.broker().request().put(&[(place.clone(), Some(to_value(&run)?))]).await?;
        }
        self.shared_at = usable.contains('0').then_some(place);
        Ok(usable)
    }

    /// Once the last of `total` bookings has been tried, says in the [shared](Self::share) row that the run is over. The next may begin
    /// at release 9647447a, which would leave that row as it is. No such gateway serves under protocol version 3.
    pub async fn finish(self, freight: &Freight, total: usize) -> Result<(), Error> {
        if let Some(place) = self.shared_at
            && self.batch.limit.is_none_or(|limit| self.batch.offset + limit >= total)
            && freight.client().tip().protocol < Protocol::V3
        {
            freight.broker().request().put(&[(place, Some(to_value(&Run::None)?))]).await?;
        }
        Ok(())
    }

    /// Leaves `usable` for the next step.
    pub fn note(&self, begun: &Batches, digest: Hash, usable: String) {
        if let Some(limit) = self.batch.limit {
            begun.put(self.name(digest, self.batch.offset + limit), (usable, Instant::now()));
        }
    }

    pub fn sort<T>(&self, bookings: &mut [(Origin, T)], facilities: &Facilities, usable: &str) {
        let zones = facilities.iter().zip(usable.chars()).filter(|(_, digit)| *digit == '1');
        let zones: BTreeMap<_, _> = zones
            .map(|((label, (_, zones)), _)| (label, present_zone(zones).unwrap_or(TimeZone::UTC)))
            .collect();
        let zone_of =
            |row: &Typed| zones.get(&row.facility.label()).cloned().ok_or_else(|| no_facility(&row.facility));
        let ranks: HashMap<_, _> = each_week(self.rows(), self.weeks, zone_of)
            .filter_map(|((row, week), order)| Some(((row.number, week), order.ok()?.wanted.freedom())))
            .collect();
        bookings.sort_by_key(|((row, week), _)| ranks.get(&(row.number, *week)));
    }

    fn name(&self, digest: Hash, offset: usize) -> Hash {
        Hash::of("step of a batch", &(digest, self.weeks, self.batch.dry_run, offset as u64))
    }
}
