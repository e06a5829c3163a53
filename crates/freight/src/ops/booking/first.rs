//! A request that must be [its load's first](Ask::must_be_first) is refused if that load has a door at that facility and time, or
//! pallets on that run. The check is part of its transaction, which conflicts with all that its broker writes there meanwhile.
//!
//! A batch's rows have a rule of their own, and no such guard, since they would trip each other's. They conflict with a key
//! that these requests write.

use std::collections::{BTreeMap, BTreeSet};

use client::Tx;
use proofs::Value;
use proofs::claims::{Against, Claims, Guard, Page, Resource, Target};
use unicode_normalization::UnicodeNormalization;

use crate::model::keys;
use crate::model::name::Id;
use crate::model::time::Span;
use crate::ops::load::Load;
use crate::ops::pallets::pallets_of;
use crate::ops::run::Which;
use crate::ops::survey::Survey;
use crate::ops::taking::list;
use crate::ops::write::Ask;
use crate::{Appointment, Error, Freight};

/// One of this broker's bookings on a run.
pub struct OwnPallets {
    pub id: Id,
    pub claim: Target,
    pub pallets: usize,
    pub load: Load,
}

fn pages_of(span: Span) -> impl Iterator<Item = Page> {
    let [first, last] = span.pages();
    first.through(last)
}

/// Two dispatchers may type one load with other punctuation, spaces or accents.
pub fn is_same(one: &Load, other: &Load) -> bool {
    let bare =
        |it: &Load| String::from_iter(it.load.to_lowercase().nfd().filter(|each| each.is_alphanumeric()));
    bare(one) == bare(other)
}

pub fn guarded(mut claims: Claims, guards: Vec<Guard>) -> Result<Claims, Error> {
    claims.guards = list(claims.guards.into_iter().chain(guards))?;
    Ok(claims)
}

impl Freight {
    /// If `ask` must be first, refuses it if `load` has a door within `span`, and else gives the guards that keep that so.
    pub(crate) async fn check_first_door(
        &self,
        tx: &Tx,
        ask: &Ask<'_>,
        survey: &Survey,
        (load, span): (&Load, Span),
    ) -> Result<Vec<Guard>, Error> {
        if !ask.must_be_first() {
            return Ok(Vec::new());
        }
        let survey = &self.widened(tx, survey.clone(), span).await?;
        let near = self.traces(tx, survey).await?.into_iter().filter(|it| it.span.overlaps(span));
        let ids = Vec::from_iter(BTreeSet::from_iter(near.map(|it| it.id)));
        let stories = if ids.is_empty() { Vec::new() } else { self.stories(&tx.snapshot(), &ids).await? };
        let mut standing = Vec::from_iter(stories.iter().map(|story| story.newest()));
        standing.retain(|it| it.state.holds_door() && it.span.overlaps(span));
        let mut pages = BTreeSet::from_iter(pages_of(span));
        for (placed, its) in self.open_all(standing, survey.header.height).await? {
            let Appointment { id, facility, door, start, minutes, stranded, .. } =
                placed.check(None, self.now());
            if stranded.is_none() && its.is_some_and(|its| is_same(&its, load)) {
                return Err(Error::Conflict(format!(
                    "this load already has appointment {id} at door {door}, {start} for {minutes} minutes, at {facility}"
                )));
            }
            // An edit could give it this load, by a note in any of its pages.
            pages.extend(pages_of(placed.span));
        }
        for page in pages_of(span) {
            let empty = Value::new(Vec::new()).expect("it is empty");
            tx.put(keys::first_bookings(self.broker_name(), survey.site.id(), page), empty);
        }
        Ok(pages.into_iter().map(|page| self.against_own_rows(survey.site.resource(), page)).collect())
    }

    /// The same for pallets on a run, which is of `resource`.
    pub(crate) async fn check_first_pallets(
        &self,
        tx: &Tx,
        ask: &Ask<'_>,
        (which, resource): (&Which, &Resource),
        load: &Load,
    ) -> Result<Vec<Guard>, Error> {
        if !ask.must_be_first() {
            return Ok(Vec::new());
        }
        let own = self.own_pallets(tx, which).await?;
        let pallets: usize = own.iter().filter(|it| is_same(&it.load, load)).map(|it| it.pallets).sum();
        if pallets > 0 {
            let noun = if pallets == 1 { "pallet" } else { "pallets" };
            return Err(Error::Conflict(format!(
                "this load already has {pallets} {noun} on {}",
                which.title()
            )));
        }
        Ok(vec![self.against_own_rows(resource, which.page)])
    }

    /// Has a batch's row conflict with any request that must be first, and is saved in the pages of `span` meanwhile.
    pub(crate) fn yield_to_firsts(&self, tx: &Tx, survey: &Survey, span: Span) {
        for page in pages_of(span) {
            tx.depend_on_key(&keys::first_bookings(self.broker_name(), survey.site.id(), page));
        }
    }

    pub(crate) fn against_own_rows(&self, resource: &Resource, page: Page) -> Guard {
        Guard { resource: resource.clone(), page, against: Against::RowsOf(self.broker_id()) }
    }

    /// This broker's bookings on a run that will be carried, earliest first.
    pub(crate) async fn own_pallets(&self, tx: &Tx, which: &Which) -> Result<Vec<OwnPallets>, Error> {
        let Some(survey) = self.run_survey(&tx.snapshot(), which).await? else { return Ok(Vec::new()) };
        if self.why_stranded(&which.trailer, which.page, survey.title.resource.owner).await?.is_some() {
            return Ok(Vec::new());
        }
        let mut held = BTreeMap::new();
        for claim in survey.view.live().filter(|claim| claim.holder == self.broker_id()) {
            if let Some(id) = Id::in_tag(claim.tag) {
                held.entry(id).or_insert((claim.target, BTreeSet::new())).1.extend(pallets_of(claim));
            }
        }
        let bookings = Vec::from_iter(held.keys().map(|id| Some((self.broker_id(), *id))));
        let mut own = Vec::new();
        for ((id, (claim, lanes)), load) in
            held.into_iter().zip(self.loads(&bookings, survey.header.height).await?)
        {
            own.extend(load.map(|load| OwnPallets { id, claim, pallets: lanes.len(), load }));
        }
        own.sort_by_key(|it| it.claim);
        Ok(own)
    }
}
