//! The order by which `offset` counts a batch's bookings.
//!
//! Steps of one batch may go to gateways of different releases, so the order is frozen: first the bookings that the
//! [former reading](Reading::Former) could not make at all, and then the rest by their freedom. That depends on which facilities have
//! a usable plan, so later steps go by what the first one found.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use async_recursion::async_recursion as boxed;
use jiff::tz::TimeZone;
use proofs::{Hash, Time};
use tokio::time::Instant;

use crate::model::keys;
use crate::model::site::no_facility;
use crate::ops::batch::{Facilities, Origin, each_week, present_zone};
use crate::rules::room::to_value;
use crate::sheet::row::{Row, Typed};
use crate::state::known::Batches;
use crate::typed::Reading;
use crate::{BatchRequest, Error, Freight};

/// A step that comes later than this after the one before it is taken for part of another run.
const PAUSE_MAX: Duration = Duration::from_secs(300);

/// How many of the broker's newest sealing keys a run's row is looked for under.
const KEYS_MAX: usize = 16;

/// What a run found usable and when it began. Under protocol version 2, release 0.2.0 left nothing there once the run was over.
type Begun = Option<(String, u64)>;

fn usable_now(facilities: &Facilities) -> String {
    facilities.values().map(|(_, zones)| if zones.is_ok() { '1' } else { '0' }).collect()
}

pub struct Steps<'a> {
    batch: &'a BatchRequest,
    weeks: u32,
    present: &'a [Row],
    former: Option<Vec<Row>>,
}

impl<'a> Steps<'a> {
    pub fn new(batch: &'a BatchRequest, weeks: u32, present: &'a [Row]) -> Self {
        let is_step = batch.offset > 0 || batch.limit.is_some_and(|it| it < present.len() * weeks as usize);
        let former = is_step.then(|| batch.rows(weeks, Reading::Former).ok().map(|it| it.rows)).flatten();
        Self { batch, weeks, present, former }
    }

    /// The reading that decides the order.
    pub fn rows(&self) -> &[Row] {
        self.former.as_deref().unwrap_or(self.present)
    }

    /// A digit for each of `facilities`, which is 1 if its plan was usable when the run began.
    pub fn usable(&self, begun: &Batches, digest: Hash, facilities: &Facilities) -> String {
        self.remembered(begun, digest).unwrap_or_else(|| usable_now(facilities))
    }

    /// What the run's first step found [usable](Self::usable), through whichever gateway. That step leaves a row in the log if it
    /// misses a facility, or if an earlier run has left one.
    #[boxed]
    pub async fn share(
        &self,
        freight: &Freight,
        digest: Hash,
        facilities: &Facilities,
        mut usable: String,
    ) -> Result<String, Error> {
        if self.former.is_none() {
            return Ok(usable);
        }
        let (keyring, BatchRequest { offset, .. }) = (freight.refresh_keyring().await?, self.batch);
        let name = self.name(digest, 0).to_string();
        let newest = keyring.keys().iter().rev().take(KEYS_MAX);
        let places = Vec::from_iter(newest.map(|key| keys::batch(freight.broker_name(), key.digest(&name))));
        let (place, now) = (places[0].clone(), freight.client().tip().time);
        let rows = freight.at_tip().snapshot().await?.rows(&places).await?;
        let value = rows.into_iter().flatten().max_by_key(|row| row.position).and_then(|row| row.value);
        let noted = value.and_then(|value| serde_json::from_slice::<Begun>(value.as_bytes()).ok());
        let must_write = match noted {
            Some(None) => {
                usable = usable_now(facilities);
                true
            }
            Some(Some((first, began))) if *offset > 0 => {
                if first.len() == usable.len() && now.since(Time(began)) < self.age_max() {
                    usable = first;
                }
                false
            }
            Some(Some((first, _))) => usable.contains('0') || first != usable,
            None => usable.contains('0') && *offset == 0,
        };
        if must_write {
            let run: Begun = Some((usable.clone(), now.0));
            match freight.broker().request().put(&[(place, Some(to_value(&run)?))]).await {
                // A closed log gets no new facility.
                Ok(_) | Err(client::Error::Closed) => {}
                Err(trouble) => return Err(trouble.into()),
            }
        }
        Ok(usable)
    }

    /// How long ago the run may have begun.
    fn age_max(&self) -> Duration {
        PAUSE_MAX * self.batch.offset.div_ceil(self.batch.limit.unwrap_or(1)) as u32
    }

    /// What this gateway went by, if it has just taken the step before.
    fn remembered(&self, begun: &Batches, digest: Hash) -> Option<String> {
        let (usable, noted) = begun.get(&self.name(digest, self.batch.offset))?;
        (noted.elapsed() < PAUSE_MAX).then_some(usable)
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
        let ranks: HashMap<_, _> = each_week(self.rows(), (self.weeks, true), zone_of)
            .filter_map(|((row, week), order)| Some(((row.number, week), order.ok()?.wanted.freedom())))
            .collect();
        bookings.sort_by_key(|((row, week), _)| ranks.get(&(row.number, *week)));
    }

    fn name(&self, digest: Hash, offset: usize) -> Hash {
        Hash::of("step of a batch", &(digest, self.weeks, self.batch.dry_run, offset as u64))
    }
}
