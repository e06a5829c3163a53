//! Deciding an edit of a facility's plan.

use std::sync::Arc;

use proofs::claims::{Claims, Kind, Publication, Resource};
use proofs::row::Row;
use proofs::{BrokerId, Rule, Time};
use serde::{Deserialize, Serialize};

use crate::error::require;
use crate::model::ask::Decision;
use crate::model::clocks;
use crate::model::lineage::{Dated, Lineage};
use crate::model::name::Name;
use crate::model::plan::Schedule;
use crate::model::site::{Published, SiteRules, StoredEntry, StoredPlan};
use crate::model::zone::ZoneRules;
use crate::replay::stretch::Stretch;
use crate::rules::attempt::{Attempt, Need, Stop, or_need};
use crate::rules::notes::{first_notes, guards_on};
use crate::rules::room::{list, to_value};
use crate::{Closure, Directions, Error, Plan, Replaces};

/// A plan must fit in a value, so it keeps the spelling of only so many doors that it has dropped.
const FORMER_DOORS_MAX: usize = 64;

/// What an edit does about appointments that its new plan does not allow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Stranding {
    /// Fail with [`Error::Strands`].
    Refuse,
    /// Save the plan. The appointments keep their doors and times, and their holders are told that they are stranded.
    Allow,
}

/// One request to save a plan.
pub struct Edit<'a> {
    pub id: &'a Name,
    /// Gives the plan to save, from the one that is in force.
    pub plan: &'a (dyn Fn(Option<&Plan>) -> Result<Plan, Error> + Sync),
    pub replaces: Replaces,
    pub stranding: Stranding,
    /// Whether the caller may not know of a closure that its plan lacks.
    pub is_blind: bool,
    /// When the request began, if this is not its first attempt.
    pub retried_since: Option<Time>,
}

/// What a request key's marker keeps of an edit.
#[derive(Clone, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Edited {
    Saved {
        plan: Box<StoredPlan>,
        dated: Dated,
        /// Whether its own transaction had every note that was due.
        has_told_all: bool,
    },
    /// Version 1 kept only the facility's id.
    Old(String),
}

impl Attempt<'_> {
    pub fn save_plan(&self, edit: &Edit) -> Result<Decision<Edited>, Stop> {
        let (site, dated) = or_need(self.facts.site.clone(), || Need::Site(edit.id.clone()))?;
        let resource = Resource { name: edit.id.of_kind(Kind::Facility), owner: self.broker };
        let (what, old) =
            (format!("facility {}", edit.id), site.as_ref().and_then(|site| site.published.as_ref()));
        if let Some(site) = &site {
            self.check_owner(what.clone(), site.resource().owner)?;
            if site.title.parties()[1] != self.broker {
                self.check_no_other_maker(edit.id, None, what.clone())?;
            }
        }
        let version =
            |row: &Row| self.lineage.version_of(row.position.height, &old.map(|old| &old.schedule.plan));
        edit.replaces.check(site.as_ref().and_then(|site| site.plan.as_ref()).map(version), &what)?;
        let (mut stored, new) = edit.next_plan((self.broker, self.lineage), old, Time(dated.time))?;
        if stored.plan.directions() != Directions::default() {
            self.require_rule(Rule::PrivateFields, "an address, a contact or instructions")?;
        }

        let (mut claims, mut has_told_all) = (Claims::default(), true);
        if site.is_some() {
            let ahead = || Need::Ahead(edit.id.clone(), new.clone(), dated.minute());
            let (survey, has_all) = or_need(self.facts.ahead.as_ref(), ahead)?;
            let has_new_clocks =
                old.is_some_and(|old| clocks::differ(&old.schedule, &new.schedule, dated.minute()));
            if new.earlier_clocks.is_long() && *has_all {
                stored.earlier_clocks.trim(new.clocks_needed_since(&survey.stretches(), dated.minute()));
            }
            let may_strand = has_new_clocks || old.is_none_or(|old| new.schedule.may_narrow(&old.schedule));
            let must_not_strand = may_strand && edit.stranding == Stranding::Refuse;
            if must_not_strand {
                let stranded = survey.stranded(&new, old.map(Published::terms).as_ref(), self.now);
                if !stranded.is_empty() {
                    self.meet(stranded.iter().map(|it| it.holder))?;
                    let show =
                        |it: &Stretch| Ok(it.show(self.name_of(it.holder)?, self.broker, &new, self.now));
                    return Err(
                        Error::Strands(stranded.iter().map(show).collect::<Result<_, Stop>>()?).into()
                    );
                }
            }
            // Every booking depends on the plan. So of this edit and a booking that race, the later sees the earlier.
            let guards = old.filter(|_| must_not_strand && !has_new_clocks).and_then(|old| {
                guards_on(survey, &new.schedule.narrows_only_within(&old.schedule)?, dated.minute())
            });
            let excludes_races = must_not_strand && guards.is_none() || has_new_clocks;
            if excludes_races {
                self.draft.borrow_mut().folder_read = Some(resource.folder());
            }
            let notes = survey.notes_due(&new, self.now);
            claims = first_notes(
                &survey.without_overtakers(&notes, edit.retried_since),
                guards.unwrap_or_default(),
            );
            // Otherwise the last edit's notes, or a booking, may land while this is on its way.
            has_told_all = claims.amendments.len() == notes.len() && excludes_races;
        } else {
            self.check_no_other_maker(edit.id, None, what.clone())?;
            claims.deeds = self.deeds(edit.id, None)?;
        }

        let mut lanes = site.as_ref().map(|site| site.lanes.clone()).unwrap_or_default();
        let lanes = lanes.extend(new.schedule.doors.iter().map(Name::label)).ok_or_else(|| {
            let most = proofs::claims::Lane::COUNT;
            Error::Conflict(format!(
                "{what} has had {most} names of doors, and can have no more. Use an earlier name"
            ))
        })?;
        let (bytes, most) = (crate::json::json(&stored).len(), proofs::Value::BYTES_MAX);
        require!(
            bytes <= most || !stored.earlier_clocks.is_long(),
            "a plan has up to {most} bytes, and this one has {bytes}, since it keeps each time zone that {what} has had since \
             its earliest visit to come was booked. Have the oldest visits moved, or evict them, or shorten the plan"
        );
        require!(
            bytes <= most,
            "a plan has up to {most} bytes, and this one has {bytes}. Shorten its doors' names, which each door type repeats, \
             or drop some types or closures"
        );
        let Plan { name, time_zone, .. } = stored.plan.clone();
        let (plan, listing) =
            (to_value(&stored)?, Some(to_value(&StoredEntry { id: stored.id.clone(), name, time_zone })?));
        claims.plans = list([Publication { name: resource.name, page: None, plan, listing, lanes }])?;
        self.claim(claims);
        let edited = Edited::Saved { plan: stored.into(), dated, has_told_all };
        Ok(Decision::storing(edited.clone(), &edited))
    }
}

impl Edit<'_> {
    /// The plan that its `owner` makes of `old`, if it reads a block of that `time`.
    pub fn next_plan(
        &self,
        (owner, lineage): (BrokerId, Lineage),
        old: Option<&Published>,
        time: Time,
    ) -> Result<(StoredPlan, SiteRules), Error> {
        let id = old.map_or(self.id, |old| &old.schedule.id);
        let mut new = Schedule::new(id.clone(), (self.plan)(old.map(|old| &old.schedule.plan))?)?;
        let now = crate::model::time::Minute::of_block(time);
        new.zone_rules = Some(ZoneRules::of(&new.zone, now));
        let mut earlier_clocks = old.map(|old| old.earlier_clocks.as_ref().clone()).unwrap_or_default();
        if let Some(Published { schedule: old, .. }) = old {
            if let Some(Closure { start, end, .. }) = new.drops_closure(old, now).filter(|_| self.is_blind) {
                return Err(Error::Conflict(format!(
                    "{id} has a closure from {start} to {end}, which this plan would drop. Keep the closure, or give the \
                     `version` that you have read as what your edit `replaces`"
                )));
            }
            if clocks::differ(old, &new, now) {
                earlier_clocks.push(old, time);
            }
        }
        let dropped =
            old.into_iter().flat_map(Published::doors_ever).filter(|door| !new.doors.contains(door));
        let dropped = dropped.filter(|door| door.to_string() != door.folded());
        let stored = StoredPlan {
            former_doors: dropped.take(FORMER_DOORS_MAX).map(Name::to_string).collect(),
            zone_rules: new.zone_rules.clone(),
            rules_since: old.map(|old| lineage.rules_kept(old, &new.plan)).unwrap_or_default(),
            earlier_clocks: earlier_clocks.clone(),
            ..StoredPlan::new(id.to_string(), new.plan.clone())
        };
        Ok((stored, SiteRules { schedule: Arc::new(new), earlier_clocks: earlier_clocks.into(), owner }))
    }
}
