//! A facility's stored plan and lanes, parsed and checked.

use std::collections::BTreeMap;
use std::sync::Arc;

use client::KeyRange;
use proofs::claims::{Lane, LaneNames, Resource};
use proofs::read::Sieve;
use proofs::row::Row;
use proofs::{BrokerId, Height};
use serde::{Deserialize, Serialize};

use crate::json::from_row;
use crate::model::clocks::EarlierClocks;
use crate::model::name::Name;
use crate::model::plan::Schedule;
use crate::model::time::Minute;
use crate::model::title::{Title, contested};
use crate::model::zone::ZoneRules;
use crate::{Error, Plan};

/// Version 1 let the length of a facility's cells change this often.
const RECUTS_MAX: usize = 32;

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
    /// The rules that an earlier plan brought in, and every plan since has kept.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub rules_since: BTreeMap<Rule, SavedAt>,
}

/// A limit that gateways enforce, and seats do not.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Rule {
    Limit,
    Approval,
    Notice,
}

/// The first generation of a log, and a height in that log.
pub type SavedAt = (u32, u64);

/// A stored plan that has passed every check that its owner's client should have made.
#[derive(Clone)]
pub struct Published {
    pub schedule: Arc<Schedule>,
    pub earlier_clocks: Arc<EarlierClocks>,
    former_doors: Arc<[Name]>,
    pub rules_since: BTreeMap<Rule, SavedAt>,
    pub row: Row,
}

/// A facility at one height, whether or not its plan is usable.
#[derive(Clone)]
pub struct Site {
    pub title: Title,
    pub lanes: LaneNames,
    /// The row of the plan in force. That is version 1's until the owner saves another.
    pub plan: Option<Row>,
    pub published: Option<Published>,
    /// How many rows name lanes. None is ever changed.
    pub namings: usize,
    /// The lane of each of the plan's doors.
    pub door_lanes: Vec<Option<Lane>>,
}

/// All that an appointment is held to.
#[derive(Clone)]
pub struct SiteRules {
    pub schedule: Arc<Schedule>,
    pub earlier_clocks: Arc<EarlierClocks>,
    pub owner: BrokerId,
}

impl StoredPlan {
    pub fn new(id: String, plan: Plan) -> Self {
        let (recuts, zone_rules, earlier_clocks, former_doors, rules_since) = Default::default();
        Self { id, plan, recuts, zone_rules, earlier_clocks, former_doors, rules_since }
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
        let rules_since = std::mem::take(&mut stored.rules_since);
        Some(Self {
            schedule: Arc::new(stored.schedule(id)?),
            earlier_clocks,
            former_doors,
            rules_since,
            row,
        })
    }

    /// The plan's doors, and then those that earlier plans had.
    pub fn doors_ever(&self) -> impl Iterator<Item = &Name> {
        self.schedule.doors.iter().chain(self.former_doors.iter())
    }

    pub fn with_clocks(self, clocks: EarlierClocks) -> Self {
        Self { earlier_clocks: clocks.into(), ..self }
    }

    pub fn terms(&self) -> SiteRules {
        let (schedule, earlier_clocks) = (self.schedule.clone(), self.earlier_clocks.clone());
        SiteRules { schedule, earlier_clocks, owner: self.row.writer.broker }
    }
}

impl Site {
    /// The rows that name a facility's lanes, and its plan.
    pub fn ranges(resource: &Resource) -> [KeyRange; 2] {
        let lane_names = KeyRange::from(resource.lane_names()).sieved(Sieve::first(LaneNames::COUNTED_ROWS));
        [lane_names, KeyRange::only(&resource.plan_key(None))]
    }

    pub fn new(title: Title, namings: &[Row], plan: Option<&Row>) -> Self {
        let old_doors =
            title.old_plan.iter().filter_map(from_row::<StoredPlan>).flat_map(|old| old.plan.doors);
        let old_doors = old_doors.filter_map(|door| Some(Name::new("door", &door).ok()?.label()));
        let (lanes, plan) = (LaneNames::new(old_doors, namings), plan.or(title.old_plan.as_ref()).cloned());
        let published = plan.clone().and_then(|row| Published::parse(&title.id, row));
        let doors = published.iter().flat_map(|it| &it.schedule.doors);
        let door_lanes = doors.map(|door| lanes.lane(&door.label())).collect();
        Self { title, lanes, plan, published, namings: namings.len(), door_lanes }
    }

    /// Its plan, if that can be booked.
    pub fn usable(&self) -> Option<&Published> {
        self.published.as_ref().filter(|_| !self.title.is_contested(self.plan.as_ref()))
    }

    /// Why it has no usable plan. `names` are those of its [parties](Title::parties).
    pub fn why_unusable(&self, names: [String; 2]) -> Error {
        match &self.plan {
            plan if self.title.is_contested(plan.as_ref()) => {
                contested(format!("facility {}", self.id()), names)
            }
            None => no_facility(self.id()),
            Some(_) => Error::Conflict(format!(
                "{} holds facility {}, and has not given it a usable plan",
                names[0],
                self.id()
            )),
        }
    }

    pub fn resource(&self) -> &Resource {
        &self.title.resource
    }

    /// As the owner spells it, if the plan is usable.
    pub fn id(&self) -> &Name {
        self.published.as_ref().map_or(&self.title.id, |published| &published.schedule.id)
    }

    pub fn why_abandoned(&self) -> String {
        crate::model::title::why_abandoned(self.id())
    }

    /// `door` as the owner spells it, if the plan still has it.
    pub fn spelled(&self, door: Name) -> Name {
        let mut doors = self.published.iter().flat_map(Published::doors_ever);
        doors.find(|listed| **listed == door).cloned().unwrap_or(door)
    }
}

/// What is stored for the list of all facilities.
#[derive(Serialize, Deserialize)]
pub struct StoredEntry {
    pub id: String,
    pub name: String,
    pub time_zone: String,
}

pub fn no_facility(id: &Name) -> Error {
    Error::NotFound(format!("there is no facility {id}"))
}

impl Site {
    /// The height at which its plan was saved. Version 1's frozen plan has none.
    pub fn saved_at(&self) -> Option<Height> {
        let edited = self.plan.as_ref().filter(|row| Some(*row) != self.title.old_plan.as_ref());
        edited.map(|row| row.position.height)
    }
}
