//! The plans that a facility had before its present one. They come from the log, so an owner can hide none.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use proofs::claims::{Party, Sheet};
use proofs::{Height, Time};
use tokio::time::timeout;

use crate::model::name::Name;
use crate::model::site::{Published, Site};
use crate::{Error, Freight};

/// An appointment must be shown, and can be cancelled, even while old blocks are out of reach.
const AUDIT_TIME_MAX: Duration = Duration::from_secs(4);

/// The height at which a plan was saved. Version 1's frozen plan has none.
pub type SavedAt = Option<Height>;

impl Freight {
    /// The plans of `site` from the one in force at `since`, oldest first and without the present one.
    pub(crate) async fn plans_since(&self, site: &Site, since: Height) -> Result<Vec<SavedAt>, Error> {
        let edited = site.plan.as_ref().filter(|row| Some(*row) != site.title.old_plan.as_ref());
        let Some(present) = edited.map(|row| row.position.height).filter(|present| since < *present) else {
            return Ok(Vec::new());
        };
        let place = (site.resource().plan_key(None), present);
        let saves = match self.kept_plans().saves.get(&place) {
            Some(saves) => saves,
            None => {
                let history = self.client().history(&place.0, present).await?;
                let earlier = history.heights().iter().filter(|height| **height < present).copied().map(Some);
                let saves = Arc::from_iter(site.title.old_plan.iter().map(|_| None).chain(earlier));
                self.kept_plans().saves.put(place, Arc::clone(&saves));
                saves
            }
        };
        Ok(saves[saves.partition_point(|saved| *saved <= Some(since)).saturating_sub(1)..].to_vec())
    }

    /// One of those plans, unless it was not usable.
    pub(crate) async fn former_plan(&self, site: &Site, saved: SavedAt) -> Result<Option<Published>, Error> {
        let (key, parse) = (site.resource().plan_key(None), |row| Published::parse(&site.title.id, row));
        let Some(height) = saved else { return Ok(site.title.old_plan.clone().and_then(parse)) };
        if let Some(plan) = self.kept_plans().plans.get(&(key.clone(), height)) {
            return Ok(plan);
        }
        let row = match height {
            Height(0) => self.client().history(&key, self.client().tip().height).await?.imported().cloned(),
            _ => self.client().writes(&key, vec![height]).await?.pop().map(|write| write.row),
        };
        let plan = parse(row.ok_or(client::Error::NotHeld)?);
        self.kept_plans().plans.put((key, height), plan.clone());
        Ok(plan)
    }

    /// `site` with the clocks under which this broker wrote its rows in `sheets`, whatever the plan admits of those.
    pub(crate) async fn with_proven_clocks(&self, site: &Arc<Site>, sheets: &[Sheet]) -> Arc<Site> {
        let Some(published) = site.published.as_ref().filter(|_| site.resource().owner != self.broker_id())
        else {
            return site.clone();
        };
        let to_come =
            sheets.iter().filter(|sheet| sheet.page() >= self.now().page()).flat_map(Sheet::counted);
        let own = to_come.filter(|it| it.holder == self.broker_id() && it.party() == Party::Holder);
        // An imported row was written under a plan that this log may never have had.
        let mut written =
            BTreeMap::from_iter(own.filter_map(|it| Some((it.time, self.height_of(it.moment())?))));
        written.retain(|_, height| *height < published.row.position.height);
        if written.is_empty() {
            return site.clone();
        }
        let mut clocks = (*published.earlier_clocks).clone();
        let audit = async {
            for (time, height) in written {
                if let Some(saved) = self.plans_since(site, height).await?.first()
                    && let Some(plan) = self.former_plan(site, *saved).await?
                {
                    clocks.prove(&plan.schedule, time);
                }
            }
            Ok::<_, Error>(())
        };
        _ = timeout(AUDIT_TIME_MAX, Box::pin(audit)).await;
        let published = Some(Published::clone(published).with_clocks(clocks));
        Arc::new(Site { published, ..Site::clone(site) })
    }

    /// When the present plan of each of `facilities` was saved. That may have stranded an appointment, or allowed one
    /// again, with no revision. A plan whose block has no date here is left out.
    pub async fn plan_dates(&self, facilities: BTreeSet<String>) -> Result<BTreeMap<String, Time>, Error> {
        let names = facilities.iter().map(|id| Name::new("facility", id));
        let (names, snapshot) = (names.collect::<Result<Vec<_>, _>>()?, &self.at_tip().snapshot().await?);
        let titles = Vec::from_iter(self.titles(snapshot, &names, None).await?.into_iter().flatten());
        let mut dates = BTreeMap::new();
        for site in self.sites_and(snapshot, &titles, Vec::new()).await?.0 {
            if let Some(row) = site.plan.as_ref().filter(|row| Some(*row) != site.title.old_plan.as_ref())
                && row.position.height > Height(0)
                && let Ok(time) = self.client().block_time(row.position.height).await
            {
                dates.insert(site.id().to_string(), time);
            }
        }
        Ok(dates)
    }
}
