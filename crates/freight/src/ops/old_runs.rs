//! Whose a trailer's name is by the runs that protocol version 1 had under it.
//!
//! Version 1 gave a trailer no owner, but only each run. Each day's runs have their own folder, so no scan finds a trailer's
//! runs, and seats check none. An import sees them all, and writes the deed. After an upgrade in place, clients search some
//! years of days: before they ask for a deed, and before they seal a load to a deed's holder.

use std::ops::RangeInclusive;
use std::sync::Arc;

use proofs::claims::{self, Kind, Page};
use proofs::{BrokerId, Key};

use crate::ops::frozen;
use crate::ops::run::Which;
use crate::{Error, Freight};

/// Runs within this many days of today, or of the run in question, count first.
const NEAR_DAYS: u32 = 31;
/// Then those from a year before today to two years after.
const DAYS_BEFORE: u32 = 366;
const DAYS_AFTER: u32 = 731;

/// The trailer, if version 1 kept one of its runs, or that run's deed, under `key`.
pub fn trailer_in(key: &Key) -> Option<claims::Name> {
    let is_of_run = key.namespace() == "space" && (frozen::has_deed(key) || crate::is_deed(key));
    claims::Name::new(Kind::Trailer, key.as_str().split('/').nth(2).filter(|_| is_of_run)?)
}

fn around(page: Page, before: u32, after: u32) -> RangeInclusive<u32> {
    page.day().saturating_sub(before)..=page.day() + after
}

fn near(page: Page) -> RangeInclusive<u32> {
    around(page, NEAR_DAYS, NEAR_DAYS)
}

impl Freight {
    /// Refuses a trailer's name if version 1 has runs under it, and all are rivals'. Near runs count before the others.
    pub(crate) async fn check_old_runs(&self, which: &Which) -> Result<(), Error> {
        let today = self.now().page();
        let (by_run, by_today) =
            (self.old_owners(which, near(which.page)).await?, self.old_owners(which, near(today)).await?);
        let mut owners = [by_run, by_today].concat();
        if owners.is_empty() {
            owners = self.old_owners(which, around(today, DAYS_BEFORE, DAYS_AFTER)).await?.to_vec();
        }
        match owners.first().filter(|_| !owners.contains(&self.broker_id())) {
            Some(owner) => self.check_owner(format!("trailer {}", which.trailer), *owner).await,
            None => Ok(()),
        }
    }

    /// Fails if only others than the `holder` of a trailer's deed had runs under that name. A modified client skips
    /// [`Self::check_old_runs`], and would read the loads that are meant for them.
    pub(crate) async fn check_deed_against_old_runs(
        &self,
        which: &Which,
        holder: BrokerId,
    ) -> Result<(), Error> {
        let (today, mut others) = (self.now().page(), Vec::new());
        let searched = around(today, DAYS_BEFORE, DAYS_AFTER);
        // The runs that earned the deed may have left the days that are searched, while a rival's have not.
        let earlier = searched.start().saturating_sub(DAYS_BEFORE + DAYS_AFTER)..=*searched.start();
        for days in [near(which.page), searched] {
            others.extend(self.old_owners(which, days).await?.iter());
            if others.contains(&holder) {
                return Ok(());
            }
        }
        if others.is_empty() || self.old_owners(which, earlier).await?.contains(&holder) {
            return Ok(());
        }
        let (trailer, other, holder) =
            (&which.trailer, self.name_of(others[0]).await?, self.name_of(holder).await?);
        Err(Error::Conflict(format!(
            "trailer {trailer} was offered by {other} under protocol version 1, and {holder} has taken its name. Ask {other} \
             where to book"
        )))
    }

    /// The brokers that had runs of the trailer on `days`, by their earliest runs.
    async fn old_owners(&self, which: &Which, days: RangeInclusive<u32>) -> Result<Arc<[BrokerId]>, Error> {
        if !self.client().may_have_old_rows() {
            return Ok(Arc::default());
        }
        let (known, asked) = (&self.known().old_runs, (which.trailer.label(), days.clone()));
        if let Some(owners) = known.get(&asked) {
            return Ok(owners);
        }
        let deeds =
            days.filter_map(Page::new).map(|page| frozen::deed_key(&frozen::run_key(&which.trailer, page)));
        let (deeds, mut owners) = (Vec::from_iter(deeds), Vec::new());
        // The rows are frozen, so they need share neither a transaction's height nor its deadline.
        for row in self.at_tip().snapshot().await?.rows(&deeds).await?.into_iter().flatten() {
            if !owners.contains(&row.writer.broker) {
                owners.push(row.writer.broker);
            }
        }
        known.put(asked, owners.as_slice().into());
        Ok(owners.into())
    }
}
