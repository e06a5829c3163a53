//! Finding a facility: its owner, its plan and the lanes of its doors.

use std::collections::BTreeMap;
use std::sync::Arc;

use client::{At, KeyRange, Snapshot};
use futures::future::try_join;
use proofs::claims::{Kind, LaneNames, Listing, Page, Resource};
use proofs::read::Sieve;
use proofs::row::Row;
use proofs::{BrokerId, Folder, Height};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::freight::from_row;
use crate::model::clocks::EarlierClocks;
use crate::model::name::Name;
use crate::model::plan::{Schedule, is_title};
use crate::model::time::Minute;
use crate::model::zone::ZoneRules;
use crate::ops::frozen;
use crate::ops::owner::Title;
use crate::ops::stranding::Terms;
use crate::{Closure, Error, Freight, Holding, Hours, Plan};

/// Version 1 let the length of a facility's cells change this often.
const RECUTS_MAX: usize = 32;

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

#[derive(Clone, Serialize, Deserialize)]
pub struct StoredPlan {
    pub id: String,
    pub plan: Plan,
    /// The schedule's `recuts`, oldest first. Only version 1's plans have any.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub recuts: Vec<String>,
    #[serde(default)]
    pub zone_rules: Option<ZoneRules>,
    #[serde(default, skip_serializing_if = "EarlierClocks::is_empty")]
    pub earlier_clocks: EarlierClocks,
    /// How earlier plans spelled the doors that this one lacks, last dropped first. A lane's name has no capitals.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_doors: Vec<String>,
}

/// What is stored for the list of all facilities.
#[derive(Serialize, Deserialize)]
pub struct StoredEntry {
    pub id: String,
    pub name: String,
    pub time_zone: String,
}

/// A stored plan that has passed every check that its owner's client should have made.
#[derive(Clone)]
pub struct Published {
    pub schedule: Arc<Schedule>,
    pub earlier_clocks: Arc<EarlierClocks>,
    former_doors: Arc<[Name]>,
    pub row: Row,
}

/// A facility at one height, whether or not its plan is usable.
pub struct Site {
    pub title: Title,
    pub lanes: LaneNames,
    /// The row of the plan in force. That is version 1's until the owner saves another.
    pub plan: Option<Row>,
    pub published: Option<Published>,
    /// How many rows name lanes. None is ever changed.
    pub namings: usize,
}

impl StoredPlan {
    pub fn new(id: String, plan: Plan) -> Self {
        let (recuts, zone_rules, earlier_clocks, former_doors) = Default::default();
        Self { id, plan, recuts, zone_rules, earlier_clocks, former_doors }
    }

    /// There is none unless it makes sense as a plan of the facility `id`.
    pub fn schedule(self, id: &Name) -> Option<Schedule> {
        let spelled = Name::new("facility", &self.id).ok().filter(|spelled| spelled == id)?;
        let mut schedule = Schedule::new(spelled, self.plan).ok()?;
        let recuts = self.recuts.iter().take(RECUTS_MAX).map(|recut| Minute::stored(recut));
        let zone_rules = self.zone_rules.or_else(|| ZoneRules::of_version_1(&schedule.plan.time_zone));
        (schedule.recuts, schedule.zone_rules) = (recuts.collect::<Option<_>>()?, zone_rules);
        Some(schedule)
    }
}

impl Published {
    pub fn parse(id: &Name, row: Row) -> Option<Self> {
        let mut stored: StoredPlan = from_row(&row)?;
        let earlier_clocks = Arc::new(std::mem::take(&mut stored.earlier_clocks));
        let former_doors =
            stored.former_doors.iter().filter_map(|door| Name::new("door", door).ok()).collect();
        Some(Self { schedule: Arc::new(stored.schedule(id)?), earlier_clocks, former_doors, row })
    }

    /// The plan's doors, and then those that earlier plans had.
    pub fn doors_ever(&self) -> impl Iterator<Item = &Name> {
        self.schedule.doors.iter().chain(self.former_doors.iter())
    }

    pub fn terms(&self) -> Terms {
        let (schedule, earlier_clocks) = (self.schedule.clone(), self.earlier_clocks.clone());
        Terms { schedule, earlier_clocks, owner: self.row.writer.broker }
    }
}

impl Site {
    /// The rows that name a facility's lanes, and its plan.
    pub fn ranges(resource: &Resource) -> [KeyRange; 2] {
        let lane_names = KeyRange::from(resource.lane_names()).sieved(Sieve::first(usize::MAX));
        [lane_names, KeyRange::only(&resource.plan_key(None))]
    }

    pub fn new(title: Title, namings: &[Row], plan: Option<&Row>) -> Self {
        let old_doors =
            title.old_plan.iter().filter_map(from_row::<StoredPlan>).flat_map(|old| old.plan.doors);
        let old_doors = old_doors.filter_map(|door| Some(Name::new("door", &door).ok()?.label()));
        let (lanes, plan) = (LaneNames::new(old_doors, namings), plan.or(title.old_plan.as_ref()).cloned());
        let published = plan.clone().and_then(|row| Published::parse(&title.id, row));
        Self { title, lanes, plan, published, namings: namings.len() }
    }

    pub fn resource(&self) -> &Resource {
        &self.title.resource
    }

    /// As the owner spells it, if the plan is usable.
    pub fn id(&self) -> &Name {
        self.published.as_ref().map_or(&self.title.id, |published| &published.schedule.id)
    }

    /// Why its appointments are stranded, once its owner has left or been expelled.
    pub fn why_abandoned(&self) -> String {
        format!("the owner of {} is no longer in the federation", self.id())
    }

    /// `door` as the owner spells it, if the plan still has it.
    pub fn spelled(&self, door: Name) -> Name {
        let mut doors = self.published.iter().flat_map(Published::doors_ever);
        doors.find(|listed| **listed == door).cloned().unwrap_or(door)
    }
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

pub fn no_facility(id: &Name) -> Error {
    Error::NotFound(format!("there is no facility {id}"))
}

impl Freight {
    /// A facility, whoever owns it.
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
    pub async fn facilities(&self) -> Result<Facilities, Error> {
        let parse = |row: &Row| {
            let StoredEntry { id, name, time_zone } = from_row(row)?;
            (is_title(&name) && is_title(&time_zone))
                .then_some((Name::new("facility", &id).ok()?, (name, time_zone)))
        };
        let (entries, height) = self.listed(&frozen::facilities(), None, parse).await?;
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
        let line = |row: Row| {
            let (label, broker) = match Listing::parse(&row) {
                Some(Listing { resource, .. }) => (resource.name.label.as_str().to_owned(), resource.owner),
                None => (row.key.name().to_owned(), row.writer.broker),
            };
            parse(&row).filter(|(id, _)| id.folded() == label).map(|(id, rest)| (id, broker, rest))
        };
        let (client, new) = (self.client(), run.map_or(Kind::Facility, |_| Kind::Trailer).listings(run));
        let at = At::AtLeast(client.tip().height.max(self.floor()));
        let ((mut lines, first), (later, second)) =
            try_join(client.sift(old, None, at, &line), client.sift(&new, None, at, &line)).await?;
        lines.extend(later);
        let ids = Vec::from_iter(lines.iter().map(|(id, ..)| id.clone()));
        let mut owned = BTreeMap::new();
        for (title, (id, broker, rest)) in self.titles(&snapshot, &ids, run).await?.into_iter().zip(lines) {
            if title.is_some_and(|title| title.resource.owner == broker) {
                owned.insert(id.label(), (id.to_string(), self.name_of(broker).await?, rest));
            }
        }
        Ok((owned.into_values().collect(), first.min(second)))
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
