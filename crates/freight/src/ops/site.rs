//! Finding a facility: its owner, its plan and the lanes of its doors.

use std::collections::BTreeMap;
use std::sync::Arc;

use async_recursion::async_recursion as boxed;
use client::{At, KeyRange, Snapshot};
use futures::future::try_join;
use proofs::claims::{Kind, Listing, Page};
use proofs::row::Row;
use proofs::{BrokerId, Folder, Height};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::json::from_row;
use crate::model::name::Name;
use crate::model::old_keys;
use crate::model::plan::is_title;
use crate::model::site::{Published, Site, Terms};
use crate::model::title::Title;
use crate::{Closure, Error, Freight, Holding, Hours, Plan};

/// A facility's plan, with its id and its owner.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Facility {
    /// As it was spelled when the facility was made.
    pub id: String,
    pub owner: String,
    pub name: String,
    pub time_zone: String,
    /// The last few that it had before, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub earlier_time_zones: Vec<String>,
    pub slot_minutes: u32,
    pub doors: Vec<String>,
    pub hours: Hours,
    pub closures: Vec<Closure>,
    #[serde(flatten)]
    pub rules: crate::Rules,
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

/// What is stored for the list of all facilities.
#[derive(Serialize, Deserialize)]
pub struct StoredEntry {
    pub id: String,
    pub name: String,
    pub time_zone: String,
}

impl Facility {
    pub(crate) fn new(Terms { schedule, earlier_clocks, .. }: &Terms, owner: String, version: u64) -> Self {
        let Plan { name, time_zone, slot_minutes, doors, hours, closures, .. } = schedule.plan.clone();
        let (id, stranded) = (schedule.id.to_string(), Vec::new());
        let earlier_time_zones = earlier_clocks.time_zones();
        Self {
            id,
            owner,
            name,
            time_zone,
            earlier_time_zones,
            slot_minutes,
            doors,
            hours,
            closures,
            rules: schedule.plan.rules(),
            version,
            stranded,
        }
    }
}

/// What `parse` makes of a row in a list of facilities or runs, and the broker that listed it.
pub fn line_of<T>(row: &Row, parse: impl Fn(&Row) -> Option<(Name, T)>) -> Option<(Name, BrokerId, T)> {
    let (label, broker) = match Listing::parse(row) {
        Some(Listing { resource, .. }) => (resource.name.label.as_str().to_owned(), resource.owner),
        None => (row.key.name().to_owned(), row.writer.broker),
    };
    parse(row).filter(|(id, _)| id.folded() == label).map(|(id, rest)| (id, broker, rest))
}

pub fn no_facility(id: &Name) -> Error {
    Error::NotFound(format!("there is no facility {id}"))
}

impl Freight {
    /// A facility, whoever owns it.
    #[boxed]
    pub async fn facility(&self, id: &str) -> Result<Facility, Error> {
        let id = &Name::new("facility", id)?;
        let site = self.site(&self.snapshot().await?, id).await?.ok_or_else(|| no_facility(id))?;
        self.show_facility(&site).await
    }

    pub(crate) async fn show_facility(&self, site: &Site) -> Result<Facility, Error> {
        let published @ Published { schedule, row, .. } = &self.published(site).await?;
        let owner = self.name_of(site.resource().owner).await?;
        Ok(Facility::new(&published.terms(), owner, self.version_of(row.position.height, &schedule.plan)))
    }

    /// Every facility, whoever owns it.
    #[boxed]
    pub async fn facilities(&self) -> Result<Facilities, Error> {
        let parse = |row: &Row| {
            let StoredEntry { id, name, time_zone } = from_row(row)?;
            (is_title(&name) && is_title(&time_zone))
                .then_some((Name::new("facility", &id).ok()?, (name, time_zone)))
        };
        let (entries, height) = self.listed(&old_keys::facilities(), None, parse).await?;
        let entry = |(id, owner, (name, time_zone))| FacilityEntry { id, owner, name, time_zone };
        Ok(Facilities { height: height.0, facilities: entries.into_iter().map(entry).collect() })
    }

    /// Each facility, or each `run` on a page, with its owner and what `parse` makes of its line in the list. Version 1's
    /// lines are in the folder `old`. Anyone can list any name, so only an owner's line counts.
    pub(crate) async fn listed<T>(
        &self,
        old: &Folder,
        run: Option<Page>,
        parse: impl Fn(&Row) -> Option<(Name, T)>,
    ) -> Result<(Vec<(String, String, T)>, Height), Error> {
        let snapshot = self.snapshot().await?;
        let line = |row: Row| line_of(&row, &parse);
        let (client, new) = (self.client(), run.map_or(Kind::Facility, |_| Kind::Trailer).listings(run));
        let at = At::AtLeast(client.tip().height.max(self.floor()));
        let ((mut lines, first), (later, second)) =
            try_join(client.sift(old, None, at, &line), client.sift(&new, None, at, &line)).await?;
        lines.extend(later);
        Ok((self.owned(&snapshot, lines, run).await?, first.min(second)))
    }

    /// Those `lines` that their names' owners wrote, each with the owner's name.
    pub(crate) async fn owned<T>(
        &self,
        snapshot: &Snapshot,
        lines: Vec<(Name, BrokerId, T)>,
        run: Option<Page>,
    ) -> Result<Vec<(String, String, T)>, Error> {
        let ids = Vec::from_iter(lines.iter().map(|(id, ..)| id.clone()));
        let mut owned = BTreeMap::new();
        for (title, (id, broker, rest)) in self.titles(snapshot, &ids, run).await?.into_iter().zip(lines) {
            if title.is_some_and(|title| title.resource.owner == broker) {
                owned.insert(id.label(), (id.to_string(), self.name_of(broker).await?, rest));
            }
        }
        Ok(owned.into_values().collect())
    }

    /// A snapshot that is fresh, unless this handle names a height.
    pub(crate) async fn snapshot(&self) -> Result<Snapshot, Error> {
        Ok(self.client().snapshot(self.floor()).await?)
    }

    pub(crate) async fn name_of(&self, broker: BrokerId) -> Result<String, Error> {
        Ok(self.client().broker_name(broker).await?.to_string())
    }

    /// There is none if no one owns the name.
    pub(crate) async fn site(&self, snapshot: &Snapshot, id: &Name) -> Result<Option<Arc<Site>>, Error> {
        let title = self.title(snapshot, id, None).await?;
        Ok(self.sites(snapshot, title.as_slice()).await?.pop())
    }

    /// One round of reads gives them all.
    pub(crate) async fn sites(&self, snapshot: &Snapshot, titles: &[Title]) -> Result<Vec<Arc<Site>>, Error> {
        Ok(self.sites_and(snapshot, titles, Vec::new()).await?.0)
    }

    /// The same, and the rows of more `ranges`, which share a proof with the plan in their folder.
    pub(crate) async fn sites_and(
        &self,
        snapshot: &Snapshot,
        titles: &[Title],
        mut ranges: Vec<KeyRange>,
    ) -> Result<(Vec<Arc<Site>>, Vec<Arc<[Row]>>), Error> {
        let asked = ranges.len();
        ranges.extend(titles.iter().flat_map(|title| Site::ranges(&title.resource)));
        let mut more = snapshot.scan(&ranges).await?;
        let rows = more.split_off(asked);
        let site = |(title, [namings, plan]): (&Title, &[Arc<[Row]>; 2])| {
            let is_same = |site: &Arc<Site>| {
                (site.resource(), site.namings) == (&title.resource, namings.len())
                    && site.plan.as_ref() == plan.first().or(title.old_plan.as_ref())
                    && site.published.is_some()
            };
            self.known().sites.get(&title.resource.name).filter(is_same).unwrap_or_else(|| {
                let site = Arc::new(Site::new(title.clone(), namings, plan.first()));
                self.known().sites.put(title.resource.name.clone(), site.clone());
                site
            })
        };
        Ok((titles.iter().zip(rows.as_chunks().0).map(site).collect(), more))
    }

    /// The site's plan, or why it has none that can be booked.
    pub(crate) async fn published(&self, site: &Site) -> Result<Published, Error> {
        self.check_uncontested(&site.title, site.plan.as_ref(), || format!("facility {}", site.id())).await?;
        match (&site.published, &site.plan) {
            (Some(published), _) => Ok(published.clone()),
            (None, None) => Err(no_facility(site.id())),
            (None, Some(_)) => {
                let (owner, id) = (self.name_of(site.resource().owner).await?, site.id());
                Err(Error::Conflict(format!(
                    "{owner} holds facility {id}, and has not given it a usable plan"
                )))
            }
        }
    }
}
