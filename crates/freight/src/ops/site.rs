//! Showing facilities.

use async_recursion::async_recursion as boxed;
use client::At;
use futures::future::try_join;
use proofs::claims::{Kind, Page};
use proofs::row::Row;
use proofs::{Folder, Height};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::fetch::site::line_of;
use crate::json::from_row;
use crate::model::name::Name;
use crate::model::old_keys;
use crate::model::plan::is_title;
use crate::model::site::{Published, Site, SiteRules, StoredEntry, no_facility};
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
    #[serde(flatten)]
    pub directions: crate::Directions,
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

impl Facility {
    pub(crate) fn new(
        SiteRules { schedule, earlier_clocks, .. }: &SiteRules,
        owner: String,
        version: u64,
    ) -> Self {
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
            directions: schedule.plan.directions(),
            version,
            stranded,
        }
    }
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
        Ok(Facility::new(
            &published.terms(),
            owner,
            self.lineage().version_of(row.position.height, &schedule.plan),
        ))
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
}
