//! Telling a feed of its broker's pallets that an owner has evicted or left off its run, or whose owner has left the federation or
//! been expelled.
//!
//! Pallets have no revisions, so nothing is written. Each feed tells of a booking once for each save of the run that leaves it
//! off, and once if its owner goes.

use std::collections::{BTreeMap, BTreeSet};

use async_recursion::async_recursion as boxed;
use client::Snapshot;
use jiff::tz::TimeZone;
use parking_lot::Mutex;
use proofs::claims::{Claim, Copies, Edit, Entry, Fact, Kind, Page, PageRows, Party, Resource};
use proofs::row::Row;
use proofs::{BrokerId, Height, Shard};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::fetch::copies::{copies_in, unsieved};
use crate::model::load::Load;
use crate::model::name::{Id, Name};
use crate::model::time::Minute;
use crate::replay::run::{RunSurvey, Space, Which, end_of_run, is_of};
use crate::{Error, Freight};

/// Pallets that this broker has on a run whose owner is no longer in the federation, has left them off the run, or has evicted them.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct StrandedSpace {
    /// The certified height that was read, or that of the eviction.
    pub height: u64,
    pub trailer: String,
    pub day: String,
    pub space: Space,
    /// Present, as true, if the owner took some or all of the pallets back. `space` has those that are left.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub evicted: bool,
    /// The run's owner.
    #[serde(skip)]
    pub owner: BrokerId,
    /// If a save of the run has left the pallets off, the height of that, which is the same in every feed.
    #[serde(skip)]
    pub left_off_at: Option<Height>,
    /// Likewise, if the owner has left, the height at which it did.
    #[serde(skip)]
    pub abandoned_at: Option<Height>,
}

/// A trailer, and a day on which it may have a run.
pub type RunId = (Resource, Page);

/// The runs on which a broker has booked pallets.
#[derive(Default)]
pub struct BookedRuns(Mutex<BTreeMap<RunId, Booked>>);

#[derive(Clone, Copy)]
struct Booked {
    /// The height of the broker's first claim. An earlier save of the run has left none of its bookings off.
    since: Height,
    /// The height of the last save that the bookings have been held to.
    checked: Option<Height>,
    /// Whether the feed has been told that the owner is gone.
    is_abandoned: bool,
}

impl BookedRuns {
    /// Adds a claim that was made at `height`.
    pub fn add(&self, run: RunId, height: Height) {
        let runs = &mut *self.0.lock();
        let booked = runs.entry(run).or_insert(Booked { since: height, checked: None, is_abandoned: false });
        booked.since = booked.since.min(height);
    }

    pub fn count(&self) -> usize {
        self.0.lock().len()
    }

    /// The runs of which there may be more to tell. One proof gives the plans in one shard.
    pub fn by_shard(&self, freight: &Freight) -> BTreeMap<Shard, Vec<RunId>> {
        let (now, shards) = (freight.now(), freight.client().genesis().federation().settings.shards);
        let (runs, mut by_shard) = (&mut *self.0.lock(), BTreeMap::<_, Vec<_>>::new());
        runs.retain(|(_, page), _| now < end_of_run(*page));
        for (run, _) in runs.iter().filter(|(_, booked)| !booked.is_abandoned) {
            by_shard.entry(shards.of(&run.0.folder().hash())).or_default().push(run.clone());
        }
        by_shard
    }

    /// The stranded bookings on `runs` that no earlier poll gave. What cannot be read is left for the next poll.
    #[boxed]
    pub async fn poll(&self, freight: &Freight, runs: &[RunId]) -> Vec<StrandedSpace> {
        let keys = Vec::from_iter(runs.iter().map(|(resource, page)| resource.plan_key(Some(*page))));
        let read = async { Ok::<_, Error>(freight.at_tip().snapshot().await?.rows(&keys).await?) };
        let (plans, client, mut found) = (read.await.unwrap_or_default(), freight.client(), Vec::new());
        for (run, plan) in runs.iter().zip(plans) {
            let Some(booked) = self.0.lock().get(run).copied() else { continue };
            let Ok(is_abandoned) = client.is_expelled(run.0.owner, &client.tip()).await else { continue };
            let saved = plan.map(|row| row.position.height);
            let is_due = is_abandoned || Some(booked.since) <= saved && booked.checked < saved;
            if is_due && let Ok((stranded, read)) = Box::pin(freight.stranded_on(run, is_abandoned)).await {
                found.extend(stranded);
                self.0
                    .lock()
                    .insert(run.clone(), Booked { checked: saved.max(read), is_abandoned, ..booked });
            }
        }
        found
    }
}

fn day_of(page: Page) -> jiff::civil::Date {
    Minute::of_claim(page.span().start()).wall_clock(&TimeZone::UTC).date()
}

fn is_cut(entry: &Entry) -> bool {
    matches!(entry.fact, Fact::Eviction | Fact::Amendment { by: Party::Owner, edit: Edit::Release(_), .. })
}

pub fn why_evicted(trailer: &impl std::fmt::Display) -> String {
    format!("the owner of trailer {trailer} has taken pallets back")
}

impl Freight {
    /// This broker's claims on the surveyed run, with some of the owner's `entries`. A page is read without the claims that
    /// were evicted in bulk, but the holder's copies have them.
    async fn own_sheet(
        &self,
        snapshot: &Snapshot,
        survey: &RunSurvey,
        mut entries: Vec<Entry>,
    ) -> Result<PageRows, Error> {
        let (resource, page) = (&survey.title.resource, survey.sheet.page());
        let copies =
            copies_in(snapshot, Copies(self.broker_id()).at(resource, page).map(unsieved).into()).await?;
        entries.extend(copies.into_iter().map(|(_, entry)| entry));
        Ok(PageRows::new(resource.owner, page, entries, self.pallets(snapshot, &survey.title, page).await?))
    }

    /// Whether the owner of the surveyed run took the last pallets of booking `id`.
    pub(crate) async fn was_evicted(
        &self,
        snapshot: &Snapshot,
        survey: &RunSurvey,
        id: Id,
    ) -> Result<bool, Error> {
        let is_evicted =
            |claim: &Claim| is_of(claim, self.broker_id(), id) && claim.ending().is_some_and(is_cut);
        if survey.sheet.evicted(self.broker_id()).is_none() {
            return Ok(survey.view.claims().iter().any(is_evicted));
        }
        let sheet = self.own_sheet(snapshot, survey, Vec::new()).await?;
        Ok(sheet.at(survey.header.time).claims().iter().any(is_evicted))
    }

    /// The bookings of pallets that owners' rows among `copies` have cut. Those were written up to height `to`.
    pub(crate) async fn evicted_spaces(
        &self,
        copies: &[Row],
        to: Height,
    ) -> Result<Vec<StrandedSpace>, Error> {
        let (mut cuts, mut found) = (BTreeMap::<_, Vec<Entry>>::new(), Vec::new());
        for (resource, entry) in copies.iter().filter_map(Entry::parse_copy) {
            if is_cut(&entry) && resource.name.kind == Kind::Trailer {
                cuts.entry((resource, entry.page)).or_default().push(entry);
            }
        }
        for ((resource, page), entries) in cuts {
            let Some(trailer) = Name::of_label(&resource.name.label) else { continue };
            let (which, snapshot) =
                (&Which { trailer, day: day_of(page), page }, &self.at_least(to).snapshot().await?);
            let survey = self.run_survey(snapshot, which).await?;
            let Some(survey) = survey.filter(|it| it.title.resource == resource) else { continue };
            let (cuts, last) = (
                BTreeSet::from_iter(entries.iter().map(|it| it.position)),
                entries[entries.len() - 1].moment(),
            );
            let view = self.own_sheet(snapshot, &survey, entries).await?.replay(last);
            for claim in view.claims() {
                let cut = claim.amendments.iter().rfind(|it| cuts.contains(&it.position));
                let Some((cut, id)) = cut.zip(Id::in_tag(claim.tag)) else { continue };
                let (load, details) =
                    Load::split(self.loads(&[Some((claim.holder, id))], to).await?.remove(0));
                let left = claim
                    .live
                    .iter()
                    .filter(|area| area.span == page.span())
                    .flat_map(|area| area.lanes.iter());
                let trailer = survey.run.as_ref().map_or(&which.trailer, |run| &run.trailer).to_string();
                let space = Space {
                    id: Some(id.to_string()),
                    holder: self.broker_name().into(),
                    pallets: left.count() as u16,
                    load,
                    details,
                    stranded: Some(why_evicted(&trailer)),
                };
                let (height, day) = (cut.position.height.0, which.day.to_string());
                found.push(StrandedSpace {
                    height,
                    trailer,
                    day,
                    space,
                    evicted: true,
                    owner: resource.owner,
                    left_off_at: None,
                    abandoned_at: None,
                });
            }
        }
        Ok(found)
    }

    /// This broker's bookings that a run leaves off, or all of them if it `is_abandoned`. Also the height of the save that was read.
    async fn stranded_on(
        &self,
        (resource, page): &RunId,
        is_abandoned: bool,
    ) -> Result<(Vec<StrandedSpace>, Option<Height>), Error> {
        let Some(trailer) = Name::of_label(&resource.name.label) else { return Ok(Default::default()) };
        let which = &Which { trailer, day: day_of(*page), page: *page };
        let survey = self.run_survey(&self.at_tip().snapshot().await?, which).await?;
        let Some(survey) = survey.filter(|it| it.title.resource == *resource) else {
            return Ok(Default::default());
        };
        let mut lots = survey.lots_of(self.broker_id());
        lots.retain(|_, lot| is_abandoned || lot.left_off.is_some());
        let trailer = survey.run.as_ref().map_or(&which.trailer, |run| &run.trailer);
        let (height, saved) = (survey.header.height, survey.plan.as_ref().map(|row| row.position.height));
        let spaces = self.show_lots((trailer, *page), resource.owner, lots, height).await?;
        let tell = |space| StrandedSpace {
            height: height.0,
            trailer: trailer.to_string(),
            day: which.day.to_string(),
            space,
            evicted: false,
            owner: resource.owner,
            left_off_at: saved.filter(|_| !is_abandoned),
            abandoned_at: self.client().expelled_at(resource.owner).filter(|_| is_abandoned),
        };
        Ok((spaces.into_iter().filter(|it| it.stranded.is_some()).map(tell).collect(), saved))
    }
}
