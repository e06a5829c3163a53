//! A request that must be [its load's first](Ask::must_be_first) is refused if that load has a door at that facility and time, or
//! pallets on that run. A batch's rows have [a rule of their own](super::twin).
//!
//! Both checks read fresh pages, and their transactions read and write the load's *lock*: a key for that load and page. So of two
//! that race, the later conflicts and checks again. A guard on the whole page would do too, but the broker's other bookings would
//! starve it, and a batch's rows would trip each other's.

use std::collections::{BTreeMap, BTreeSet};

use client::Tx;
use proofs::claims::{Against, Claims, Guard, Page, Resource, Target};
use proofs::{Key, Value};
use unicode_normalization::UnicodeNormalization;

use crate::json::json;
use crate::model::keys;
use crate::model::name::Id;
use crate::model::time::Span;
use crate::ops::booking::{Order, Source};
use crate::ops::load::Load;
use crate::ops::pallets::pallets_of;
use crate::ops::run::Which;
use crate::ops::survey::Survey;
use crate::ops::taking::list;
use crate::ops::write::Ask;
use crate::{Appointment, Error, Freight, SealingKey};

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

/// A load's letters and digits. Two dispatchers may type one load with other punctuation, spaces or accents.
pub fn bare(load: &Load) -> String {
    load.load.to_lowercase().nfd().filter(|each| each.is_alphanumeric()).collect()
}

pub fn is_same(one: &Load, other: &Load) -> bool {
    bare(one) == bare(other)
}

/// Of two transactions that race to take one `lock`, the later conflicts.
fn take(tx: &Tx, lock: Key) {
    tx.depend_on_key(&lock);
    tx.put(lock, Value::new(Vec::new()).expect("it is empty"));
}

pub fn guarded(mut claims: Claims, guards: Vec<Guard>) -> Result<Claims, Error> {
    claims.guards = list(claims.guards.into_iter().chain(guards))?;
    Ok(claims)
}

impl Freight {
    /// If `ask` must be first, refuses it if `load` has a door within `span`, and else gives its guards.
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
        for (placed, its) in self.open_all(standing, survey.header.height).await? {
            let Appointment { id, facility, door, start, minutes, stranded, .. } =
                placed.check(None, self.now());
            if stranded.is_none() && its.is_some_and(|its| is_same(&its, load)) {
                return Err(Error::Conflict(format!(
                    "this load already has appointment {id} at door {door}, {start} for {minutes} minutes, at {facility}"
                )));
            }
        }
        self.lock_load(tx, ask, survey.site.resource(), (load, span)).await?;
        Ok(self.first_guards(tx, survey.site.resource(), span))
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
        let span = Span::of_claim(which.page.span());
        self.lock_load(tx, ask, resource, (load, span)).await?;
        Ok(self.first_guards(tx, resource, span))
    }

    /// Takes the locks of `load` in the pages of `span`. A new sealing key renames them, and conflicts with the transaction.
    pub(crate) async fn lock_load(
        &self,
        tx: &Tx,
        ask: &Ask<'_>,
        resource: &Resource,
        (load, span): (&Load, Span),
    ) -> Result<(), Error> {
        tx.require_fresh()?;
        let secret = self.present_key(tx, ask).await?;
        for page in pages_of(span) {
            let name = json(&("lock", resource.name.deed_key().as_str(), page.day(), bare(load)));
            take(tx, keys::lock(self.broker_name(), secret.digest(&name)));
        }
        Ok(())
    }

    /// Takes the lock that all bookings, stops and rows like `order` share, unless only its request key could make it a repeat.
    pub(crate) fn exclude_twins(&self, tx: &Tx, ask: &Ask<'_>, secret: &SealingKey, order: &Order) {
        if ask.looks_for_twins() || ask.must_be_first() || order.source == Source::Batch {
            // Twins may differ in whether they name their door or their length.
            let start = order.wanted.span().start.since_epoch();
            let name = json(&("twins", order.facility.folded(), start, order.likeness().to_string()));
            take(tx, keys::lock(self.broker_name(), secret.digest(&name)));
        }
    }

    /// A booking that takes no lock, and races this one, may count as the later. A first attempt still gives way to it.
    fn first_guards(&self, tx: &Tx, resource: &Resource, span: Span) -> Vec<Guard> {
        if tx.has_lost() { Vec::new() } else { self.against_own_rows(resource, span) }
    }

    pub(crate) fn against_own_rows(&self, resource: &Resource, span: Span) -> Vec<Guard> {
        let against = Against::RowsOf(self.broker_id());
        pages_of(span).map(|page| Guard { resource: resource.clone(), page, against }).collect()
    }

    /// This broker's bookings on a run that will be carried, earliest first.
    pub(crate) async fn own_pallets(&self, tx: &Tx, which: &Which) -> Result<Vec<OwnPallets>, Error> {
        let Some(survey) = self.run_survey(&tx.snapshot(), which).await? else { return Ok(Vec::new()) };
        if self.why_stranded(&which.trailer, which.page, survey.title.resource.owner).await?.is_some() {
            return Ok(Vec::new());
        }
        let (lots, mut held) = (Box::pin(self.own_lots(&survey)).await?, BTreeMap::new());
        let is_carried =
            |id: &Id| lots.get(&(self.broker_id(), Some(*id))).is_none_or(|it| it.left_off.is_none());
        for claim in survey.view.live().filter(|claim| claim.holder == self.broker_id()) {
            if let Some(id) = Id::in_tag(claim.tag).filter(is_carried) {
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
