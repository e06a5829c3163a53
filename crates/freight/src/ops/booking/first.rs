//! A form's request must be [its load's first](Ask::must_be_first). It is refused if it would give that load a
//! [second door](super::twin) at the facility, or more pallets on the run.

use std::collections::{BTreeMap, BTreeSet};

use client::Tx;
use proofs::claims::{Resource, Target};

use crate::model::name::Id;
use crate::model::time::Span;
use crate::ops::booking::lock::Lock;
use crate::ops::booking::twin::{OtherDoors, Wish};
use crate::ops::load::Load;
use crate::ops::pallets::pallets_of;
use crate::ops::run::Which;
use crate::ops::write::Ask;
use crate::{Error, Freight};

/// One of this broker's bookings on a run.
pub struct OwnPallets {
    pub id: Id,
    pub claim: Target,
    pub pallets: usize,
    pub load: Load,
}

impl Freight {
    /// If `ask` must be first, refuses it if `load`, which an edit is to give an appointment at `span`, has a door at `resource`.
    pub(crate) async fn check_first_load(
        &self,
        tx: &Tx,
        ask: &Ask<'_>,
        resource: &Resource,
        (load, span): (&Load, Span),
    ) -> Result<(), Error> {
        self.check_first_change(tx, ask, resource, (load, span), Wish::Door).await
    }

    /// If `ask` must be first, refuses to move appointment `id` to `span` if its `load` has another door then.
    pub(crate) async fn check_first_move(
        &self,
        tx: &Tx,
        ask: &Ask<'_>,
        resource: &Resource,
        (id, load, span): (Id, &Load, Span),
    ) -> Result<(), Error> {
        self.check_first_change(tx, ask, resource, (load, span), Wish::Move(id, span)).await
    }

    async fn check_first_change(
        &self,
        tx: &Tx,
        ask: &Ask<'_>,
        resource: &Resource,
        (load, span): (&Load, Span),
        wish: Wish<'_>,
    ) -> Result<(), Error> {
        if ask.must_be_first() {
            tx.require_fresh()?;
            let (secret, doors) = (&self.present_key(tx, ask).await?, OtherDoors::default());
            let lock = &Lock { freight: self, secret, resource, load };
            self.check_no_second_door(tx, lock, &doors, wish).await?;
            lock.take(tx, (span, span.start), Some(doors.name())).await?;
        }
        Ok(())
    }

    /// If `ask` must be first, refuses it if `load` has pallets on the run `which`, which is of `resource`.
    pub(crate) async fn check_first_pallets(
        &self,
        tx: &Tx,
        ask: &Ask<'_>,
        (which, resource): (&Which, &Resource),
        load: &Load,
    ) -> Result<(), Error> {
        if !ask.must_be_first() {
            return Ok(());
        }
        tx.require_fresh()?;
        let own = self.own_pallets(tx, which).await?;
        let pallets: usize = own.iter().filter(|it| it.load.is_same(load)).map(|it| it.pallets).sum();
        if pallets > 0 {
            let noun = if pallets == 1 { "pallet" } else { "pallets" };
            return Err(Error::Conflict(format!(
                "this load already has {pallets} {noun} on {}",
                which.title()
            )));
        }
        let secret = &self.present_key(tx, ask).await?;
        Lock { freight: self, secret, resource, load }.take_on_run(tx, which.page);
        Ok(())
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
