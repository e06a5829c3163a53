//! The plans that a facility had before its present one. They come from the log, so an owner can hide none.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use async_recursion::async_recursion as boxed;
use proofs::claims::{Entry, PageRows, Party, Resource};
use proofs::{Height, Time};
use tokio::time::Instant;

use crate::model::name::Name;
use crate::model::site::{Published, Site};
use crate::replay::generation::Generation;
use crate::replay::story::Placed;
use crate::state::plans::archive_deadline;
use crate::{Error, Freight};

/// How far back one appointment is held to plans that all say the same of it.
const ALIKE_PLANS_MAX: usize = 256;

/// The height at which a plan was saved. Version 1's frozen plan has none.
pub type SavedAt = Option<Height>;

/// What a feed names as unread while it lacks any.
pub fn name_of_plans(resource: &Resource) -> String {
    format!("the former plans of {}", resource.name)
}

impl Freight {
    /// The plans of `site` from the one in force at `since`, oldest first and without the present one. There is no list if it
    /// cannot be read by `deadline`. It starts later if the key's history no longer reaches so far.
    pub(crate) async fn plans_since(
        &self,
        site: &Site,
        since: Height,
        deadline: Instant,
    ) -> Option<Vec<SavedAt>> {
        let Some(present) = site.saved_at().filter(|present| since < *present) else {
            return Some(Vec::new());
        };
        let place = (site.resource().plan_key(None), present);
        let fetch = || {
            let (client, key) = (self.client().clone(), place.0.clone());
            let frozen = site.title.old_plan.as_ref().map(|_| None);
            async move {
                let history = client.history(&key, present).await.ok()?;
                let earlier = history.heights().iter().filter(|height| **height < present).copied().map(Some);
                Some(Arc::from_iter(frozen.filter(|_| history.is_whole()).into_iter().chain(earlier)))
            }
        };
        let saves = self.kept_plans().saves.get(&place, deadline, fetch).await?;
        Some(saves[saves.partition_point(|saved| *saved <= Some(since)).saturating_sub(1)..].to_vec())
    }

    /// One of those plans, if it can be read by `deadline`. That is `Some(None)` if it was not usable.
    pub(crate) async fn former_plan(
        &self,
        site: &Site,
        saved: SavedAt,
        deadline: Instant,
    ) -> Option<Option<Published>> {
        let Some(height) = saved else {
            return Some(site.title.old_plan.clone().and_then(|row| Published::parse(&site.title.id, row)));
        };
        let place = (site.resource().plan_key(None), height);
        let fetch = || {
            let (client, key, id) = (self.client().clone(), place.0.clone(), site.title.id.clone());
            async move {
                let row = match height {
                    Height(0) => client.history(&key, client.tip().height).await.ok()?.imported()?.clone(),
                    _ => client.writes(&key, vec![height]).await.ok()?.pop()?.row,
                };
                Some(Published::parse(&id, row))
            }
        };
        self.kept_plans().plans.get(&place, deadline, fetch).await
    }

    /// The height since which every plan has stranded the newest revision `placed`, or every plan has allowed it, as far back as
    /// plans can be read by `deadline`. An owner leaves only once, and that has height 0.
    pub(crate) async fn unchanged_since(&self, placed: &Placed, deadline: Instant) -> Height {
        if placed.is_owner_gone {
            return Height(0);
        }
        let (made, now) = (self.lineage().height_of(placed.moment).unwrap_or_default(), self.now());
        let (mut since, is_stranded) = (placed.site.saved_at(), placed.is_stranded(now));
        // A plan that allows what is left of an appointment may have stranded the whole.
        let agrees = |plan: Option<Published>| {
            let times = [now, now.min(placed.span.start.minus(1))];
            times.into_iter().all(|at| placed.was_stranded_by(plan.as_ref(), at) == is_stranded)
        };
        let saves = self.plans_since(&placed.site, made, deadline).await.unwrap_or_default();
        for saved in saves.into_iter().rev().take(ALIKE_PLANS_MAX) {
            if !self.former_plan(&placed.site, saved, deadline).await.is_some_and(agrees) {
                break;
            }
            since = saved;
        }
        since.unwrap_or_default()
    }

    /// `site` with the clocks under which this broker wrote its rows in `sheets`, whatever the plan admits of those.
    pub(crate) async fn with_proven_clocks(&self, site: &Arc<Site>, sheets: &[PageRows]) -> Arc<Site> {
        let Some(published) = site.published.as_ref().filter(|_| site.resource().owner != self.broker_id())
        else {
            return site.clone();
        };
        let today = self.now().page();
        let height_of = |it: &Entry| self.lineage().height_of(it.moment());
        let is_earlier = |it: &&Entry| height_of(it) <= Some(published.row.position.height);
        let to_come = sheets.iter().filter(|sheet| sheet.page() >= today);
        let earlier = to_come.flat_map(|sheet| sheet.counted().iter().take_while(is_earlier));
        let own = earlier.filter(|it| it.holder == self.broker_id() && it.party() == Party::Holder);
        // An imported row was written under a plan that this log may never have had.
        let written = BTreeMap::from_iter(own.filter_map(|it| Some((it.time, height_of(it)?))));
        if written.is_empty() {
            return site.clone();
        }
        let (mut clocks, deadline) = ((*published.earlier_clocks).clone(), archive_deadline());
        for (time, height) in written {
            // No holder can have read a plan of its row's own block, whichever of the two is first there.
            let plan = match self.plans_since(site, height.previous(), deadline).await.as_deref() {
                Some([saved, ..]) if *saved <= Some(height.previous()) => {
                    self.former_plan(site, *saved, deadline).await
                }
                Some([]) => continue,
                _ => None,
            };
            clocks.unproven.extend(plan.is_none().then_some(time));
            plan.flatten().into_iter().for_each(|plan| clocks.prove(&plan.schedule, time));
        }
        let published = Some(Published::clone(published).with_clocks(clocks));
        Arc::new(Site { published, ..Site::clone(site) })
    }

    /// The date of an old block, if that can be read by `deadline`.
    pub(crate) async fn archived_date(&self, height: Height, deadline: Instant) -> Option<Time> {
        let client = self.client().clone();
        let fetch = || async move { client.block_time(height).await.ok() };
        self.kept_plans().dates.get(&height, deadline, fetch).await
    }

    /// When the present plan of each of `facilities` was saved. That may have stranded an appointment, or allowed one
    /// again, with no revision. A plan's block may have no date here. With each comes whether its owner has gone.
    #[boxed]
    pub async fn plan_dates(
        &self,
        facilities: BTreeSet<String>,
    ) -> Result<BTreeMap<String, (Option<Time>, bool)>, Error> {
        let names = facilities.iter().map(|id| Name::new("facility", id));
        let (names, snapshot) = (names.collect::<Result<Vec<_>, _>>()?, &self.at_tip().snapshot().await?);
        let titles = Vec::from_iter(self.titles(snapshot, &names, None).await?.into_iter().flatten());
        let sites = self.sites(snapshot, &titles).await?;
        let (mut dates, deadline) = (BTreeMap::new(), archive_deadline());
        for site in sites {
            let time = match site.saved_at().filter(|height| *height > Height(0)) {
                Some(height) => self.archived_date(height, deadline).await,
                None => None,
            };
            let is_gone = self.client().is_expelled(site.resource().owner, &self.client().tip()).await?;
            dates.insert(site.id().to_string(), (time, is_gone));
        }
        Ok(dates)
    }
}

impl Freight {
    /// The present generation, with the beginnings that place any lapse from the time `earliest` on.
    pub(crate) async fn generation(&self, earliest: Option<Time>) -> Generation {
        let (genesis, deadline) = (self.client().genesis(), archive_deadline());
        let mut beginnings = genesis.generation_dates().into_vec();
        for origin in genesis.undated_origins() {
            if earliest.is_none_or(|time| beginnings.last() < Some(&time)) {
                break;
            }
            let Some(began) = Box::pin(self.archived_date(origin, deadline)).await else { break };
            beginnings.push(began);
        }
        Generation { number: genesis.federation().generation.0, beginnings: beginnings.into() }
    }
}
