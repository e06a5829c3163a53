//! Making a facility, and editing its plan.

use std::collections::BTreeMap;

use async_recursion::async_recursion as boxed;
use client::{Evidence, Tx};
use proofs::Position;
use proofs::claims::Kind;
use proofs::row::Row;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::error::require;
use crate::json::from_row;
use crate::model::ask::{Ask, Parsing};
use crate::model::lineage::Dated;
use crate::model::name::Name;
use crate::model::number::set_or_removed;
use crate::model::old_keys;
use crate::model::plan::{LoadType, Schedule};
use crate::model::site::{Site, SiteRules, StoredPlan};
use crate::rules::plan::{Edit, Edited, Stranding};
use crate::{Closure, Error, Facility, Freight, Hours, Plan, Replaces, Saved, WholePlan};

const DEFAULT_SLOT_MINUTES: u32 = 30;
/// Changes to a plan. What is left out stays as it is. A new facility needs `time_zone`, `doors` and `hours`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct PlanChanges {
    /// For a new facility, the default is its id.
    pub name: Option<String>,
    #[schema(example = "America/Chicago")]
    pub time_zone: Option<String>,
    /// For a new facility, the default is 30.
    #[schema(minimum = 5, maximum = 1440)]
    #[serde(deserialize_with = "crate::model::number::whole_or_none")]
    pub slot_minutes: Option<u32>,
    /// All of the doors. A door that is left out takes its own closures with it.
    pub doors: Option<Vec<String>>,
    /// The whole week.
    pub hours: Option<Hours>,
    /// Closures to add to those that the plan has.
    pub close: Vec<Closure>,
    /// Whether to drop all of the plan's closures first.
    pub reopen: bool,
    /// As in a plan. Null removes it.
    #[schema(value_type = Option<u32>, minimum = 1, maximum = 4294967295u32)]
    #[serde(deserialize_with = "set_or_removed", skip_serializing_if = "Option::is_none")]
    pub limit_per_day: Option<Option<u32>>,
    /// As in a plan. Null removes it.
    #[schema(value_type = Option<u32>, maximum = 52559999)]
    #[serde(deserialize_with = "set_or_removed", skip_serializing_if = "Option::is_none")]
    pub min_notice_minutes: Option<Option<u32>>,
    /// As in a plan. Null removes it.
    #[schema(value_type = Option<u32>, minimum = 1, maximum = 36500)]
    #[serde(deserialize_with = "set_or_removed", skip_serializing_if = "Option::is_none")]
    pub max_days_ahead: Option<Option<u32>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub requires_approval: Option<bool>,
    /// All of the door types.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub door_types: Option<BTreeMap<String, Vec<String>>>,
    /// All of the load types.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub load_types: Option<BTreeMap<String, LoadType>>,
    /// As in a plan. Null or a blank removes it.
    #[serde(deserialize_with = "text_or_blank", skip_serializing_if = "Option::is_none")]
    pub address: Option<String>,
    /// As in a plan. Null or a blank removes it.
    #[serde(deserialize_with = "text_or_blank", skip_serializing_if = "Option::is_none")]
    pub contact: Option<String>,
    /// As in a plan. Null or a blank removes it.
    #[serde(deserialize_with = "text_or_blank", skip_serializing_if = "Option::is_none")]
    pub instructions: Option<String>,
}

fn text_or_blank<'de, D: serde::Deserializer<'de>>(given: D) -> Result<Option<String>, D::Error> {
    Ok(Some(Option::deserialize(given)?.unwrap_or_default()))
}

impl PlanChanges {
    /// The plan that these changes make of `old`, with each change as it was typed.
    fn applied(&self, id: &str, old: Option<&Plan>) -> Result<Plan, Error> {
        let Self { name, time_zone, slot_minutes, doors, hours, close, .. } = self.clone();
        require!(
            old.is_some() || time_zone.is_some() && doors.is_some() && hours.is_some(),
            "a new facility needs a time zone, doors and hours"
        );
        let new = Plan { name: id.into(), slot_minutes: DEFAULT_SLOT_MINUTES, ..Plan::default() };
        let old = old.cloned().unwrap_or(new);
        Ok(Plan {
            name: name.unwrap_or(old.name),
            time_zone: time_zone.unwrap_or(old.time_zone),
            slot_minutes: slot_minutes.unwrap_or(old.slot_minutes),
            doors: doors.unwrap_or(old.doors),
            hours: hours.unwrap_or(old.hours),
            closures: close,
            limit_per_day: self.limit_per_day.unwrap_or(old.limit_per_day),
            min_notice_minutes: self.min_notice_minutes.unwrap_or(old.min_notice_minutes),
            max_days_ahead: self.max_days_ahead.unwrap_or(old.max_days_ahead),
            requires_approval: self.requires_approval.unwrap_or(old.requires_approval),
            door_types: self.door_types.clone().unwrap_or_default(),
            load_types: self.load_types.clone().unwrap_or(old.load_types),
            address: self.address.clone().or(old.address),
            contact: self.contact.clone().or(old.contact),
            instructions: self.instructions.clone().or(old.instructions),
        })
    }

    pub(crate) fn tidied(&self, id: &str, old: Option<&Plan>) -> Result<Plan, Error> {
        let mut new = self.applied(id, old)?.tidied(old.map_or(&[], |old| &old.doors))?;
        if let Some(old) = old.filter(|_| self.door_types.is_none()) {
            let mut kept = old.door_types.clone();
            kept.values_mut().for_each(|doors| doors.retain(|door| new.has_door(door)));
            new.door_types = kept;
        }
        let stays = |closure: &&Closure| {
            !self.reopen
                && closure.door.as_ref().is_none_or(|door| new.has_door(door))
                && !new.closures.contains(closure)
        };
        new.closures =
            old.iter().flat_map(|old| &old.closures).filter(stays).chain(&new.closures).cloned().collect();
        Ok(new)
    }

    /// The same for every spelling of the time zone and the hours.
    fn canonical(&self) -> Self {
        let time_zone = self.time_zone.as_ref().map(|zone| zone.trim().replace(' ', "_").to_lowercase());
        let hours = self.hours.as_ref().map(|hours| hours.tidied().unwrap_or_else(|_| hours.clone()));
        Self { time_zone, hours, ..self.clone() }
    }
}

impl Freight {
    /// Makes a facility that this broker will own, or replaces the plan of one that it owns. Unless the edit names the
    /// version that it replaces, it may not drop a closure that is still to come. Limits and types that a [`Plan`] lacks
    /// stay, and [`Self::change_facility`] removes them.
    pub async fn put_facility(
        &self,
        id: &str,
        plan: impl Into<WholePlan>,
        replaces: Replaces,
        stranding: Stranding,
        request_key: Option<&str>,
    ) -> Result<Saved<Facility>, Error> {
        let WholePlan { ref plan, removes } = plan.into();
        let verb = [&[replaces.qualify("put facility")], &removes[..]].concat().join(" without ");
        let name = &Name::new("facility", id)?;
        let check = |plan| Schedule::new(name.clone(), plan).map(|schedule| schedule.plan);
        let (tidied, mut parsing) =
            (self.tidy_plan(id, plan, request_key).await, Parsing::under(request_key));
        let tidied = parsing.or(tidied, || check(plan.clone()).ok())?;
        let parsed = (&verb, name.folded(), &tidied, stranding);
        let ask = &Ask::new(request_key, &parsed, &(&verb, name.folded(), plan, stranding))?.after(parsing);
        let whole = |old: Option<&Plan>| {
            let plan = plan.tidied(old.map_or(&[], |old| &old.doors))?;
            Ok(WholePlan { plan, removes: removes.clone() }.over(old))
        };
        let edit = Edit {
            id: name,
            plan: &whole,
            replaces,
            stranding,
            is_blind: replaces == Replaces::Any,
            retried_since: None,
        };
        Box::pin(self.edit(ask, &edit, Some(plan))).await
    }

    /// Changes only some of a facility's plan, or makes the facility. The changes are made to the plan that is in force
    /// when they are saved, so they undo no one else's.
    #[boxed]
    pub async fn change_facility(
        &self,
        id: &str,
        changes: &PlanChanges,
        replaces: Replaces,
        stranding: Stranding,
        request_key: Option<&str>,
    ) -> Result<Saved<Facility>, Error> {
        let name = &Name::new("facility", id)?;
        let parsed = (replaces.qualify("change facility"), name.folded(), changes.canonical(), stranding);
        // Version 1's command line sent the same flags as a whole plan.
        let whole =
            changes.applied(id, None).ok().map(|plan| Plan { hours: plan.hours.split_at_dashes(), ..plan });
        let as_typed = (replaces.qualify("put facility"), name.folded(), &whole, stranding);
        let edit = Edit {
            id: name,
            plan: &|old| changes.tidied(id, old),
            replaces,
            stranding,
            is_blind: false,
            retried_since: None,
        };
        Box::pin(self.edit(&Ask::new(request_key, &parsed, &as_typed)?, &edit, whole.as_ref())).await
    }

    /// `as_typed` is the plan that version 1 saved, if this repeats a request that it stored.
    async fn edit(
        &self,
        ask: &Ask<'_>,
        edit: &Edit<'_>,
        as_typed: Option<&Plan>,
    ) -> Result<Saved<Facility>, Error> {
        let terms = |site: &Site, time| {
            Ok(edit.next_plan((self.broker_id(), self.lineage()), site.published.as_ref(), time)?.1)
        };
        let suspects =
            &self.suspects(edit.id, &terms).await.map_err(|trouble| trouble.under_key(ask.key()))?;
        let resource = &self.own_resource(edit.id, Kind::Facility);
        let places = [resource.plan_key(None), old_keys::plan_key(edit.id)];
        let saved_by = |edited| match edited {
            Edited::Saved { plan, dated, .. } => Some((self.terms(edit.id, *plan)?, Some(dated))),
            Edited::Old(id) => Some((self.terms(edit.id, StoredPlan::new(id, as_typed?.clone()))?, None)),
        };
        let is_saved = |stored: &Vec<u8>, writes: &[Row]| {
            let written =
                writes.iter().filter(|row| places.contains(&row.key)).filter_map(from_row::<StoredPlan>);
            let saved = serde_json::from_slice(stored).ok().and_then(saved_by);
            Some(
                saved
                    .is_some_and(|(terms, _)| { written }.any(|written| written.plan == terms.schedule.plan)),
            )
        };
        let evidence = Evidence { places: &|_| places.to_vec(), is_borne_out: &is_saved };
        // Whoever is left out here is told afterwards.
        let retries = &self.retries(1);
        let body = |tx: Tx| async move {
            let (mut loader, edit) = (self.loader(&tx), &Edit { retried_since: retries(), ..*edit });
            loader.suspects = Some(suspects);
            loader.decide(ask, &|attempt| attempt.save_plan(edit)).await
        };
        let (saved, position) = self.write_as_owner(resource, ask, &evidence, body).await?.stored(ask)?;
        let (terms, dated) = saved_by(saved.value.clone()).ok_or_else(|| ask.planted())?;

        let (since, Position { height, .. }) = (self.at_least(position.height), position);
        let version = self.lineage().version_of(height, &terms.schedule.plan);
        let mut facility = Facility::new(&terms, self.broker_name().into(), version);
        if edit.stranding == Stranding::Refuse
            && matches!(saved.value, Edited::Saved { has_told_all: true, .. })
        {
            return Ok(saved.with(facility));
        }
        let survey = since.survey_since(edit.id, suspects, &terms, dated).await;
        let survey =
            survey.map_err(|_| Error::unfinished("the appointments that it strands could not be listed"))?;
        let told = since.tell_holders(&survey).await;
        told.map_err(|_| {
            Error::unfinished("the holders of some appointments that it strands have not been told")
        })?;
        if edit.stranding == Stranding::Allow {
            let stranded = async {
                let then = Box::pin(since.as_edited(survey, dated, position)).await?;
                let (now, mut shown) = (dated.map_or(self.now(), Dated::minute), Vec::new());
                for it in then.stranded(&terms, None, now) {
                    shown.push(it.show(self.name_of(it.holder).await?, self.broker_id(), &terms, now));
                }
                Ok::<_, Error>(shown)
            };
            facility.stranded = stranded
                .await
                .map_err(|_| Error::unfinished("the holders that it strands could not be named"))?;
        }
        Ok(saved.with(facility))
    }

    fn terms(&self, id: &Name, stored: StoredPlan) -> Option<SiteRules> {
        let earlier_clocks = stored.earlier_clocks.clone().into();
        Some(SiteRules { schedule: stored.schedule(id)?.into(), earlier_clocks, owner: self.broker_id() })
    }
}
