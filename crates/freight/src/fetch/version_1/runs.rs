//! Whose a trailer's name is by the runs that protocol version 1 had under it.
//!
//! Version 1 gave a trailer no owner, but only each run, and seats check none. The name is that of the broker that made
//! the first run, on whatever day. An import works that out from every row, and after an upgrade in place clients do.
//! Clients check it before they ask for a deed, and before they seal a load to a deed's holder.

use std::collections::BTreeSet;

use client::{Snapshot, Tx};
use futures::{StreamExt, TryStreamExt, stream};
use proofs::claims::{self, Kind, Page};
use proofs::read::ProvenRow;
use proofs::{BrokerId, Height, Key};

use crate::fetch::version_1::maker::too_often;
use crate::json::from_row;
use crate::model::ask::Ask;
use crate::model::{keys, old_keys};
use crate::replay::run::Which;
use crate::state::known::{Maker, Makers};
use crate::{Error, Freight};

/// Among makers whose order is lost, those with runs within this many days of today, or of the new run, come first.
const NEAR_DAYS: u32 = 31;
const HISTORIES_AT_ONCE: usize = 16;

/// The trailer, if version 1 kept one of its runs, or that run's deed, under `key`.
pub fn trailer_in(key: &Key) -> Option<claims::Name> {
    let is_of_run = key.namespace() == "space" && (old_keys::has_deed(key) || crate::is_deed(key));
    claims::Name::new(Kind::Trailer, key.as_str().split('/').nth(2).filter(|_| is_of_run)?)
}

/// Where an import lists the numbers of a trailer's makers in JSON, unless one of them holds its `deed`.
pub fn makers_key(deed: &Key) -> Key {
    keys::key(format!("{}makers", deed.folder()))
}

impl Freight {
    /// Refuses a trailer's name if version 1 gave it to another broker.
    pub(crate) async fn check_old_runs(&self, tx: &Tx, ask: &Ask<'_>, which: &Which) -> Result<(), Error> {
        let Some(mut makers) = self.trailer_makers(tx, ask, which).await? else { return Ok(()) };
        if makers.len() > 1 {
            let near = |page: Page| page.day().saturating_sub(NEAR_DAYS)..=page.day() + NEAR_DAYS;
            let days = BTreeSet::from_iter(near(which.page).chain(near(self.now().page())));
            let deed = |page| old_keys::deed_key(&old_keys::run_key(&which.trailer, page));
            let deeds = Vec::from_iter(days.into_iter().filter_map(Page::new).map(deed));
            let deeds = self.at_tip().snapshot().await?.rows(&deeds).await?;
            let near = &makers & &deeds.iter().flatten().map(|row| row.writer.broker).collect();
            makers = if near.is_empty() { makers } else { near };
        }
        let what = format!("trailer {}", which.trailer);
        match makers.get(&self.broker_id()).or(makers.first()) {
            Some(maker) => self.check_owner(what, *maker).await,
            None => Err(Error::Conflict(too_often(what))),
        }
    }

    /// Fails if version 1 gave the name to another broker than the `holder` of its deed. A modified client skips
    /// [`Self::check_old_runs`], and would read the loads that are meant for that broker.
    pub(crate) async fn check_deed_against_old_runs(
        &self,
        tx: &Tx,
        ask: &Ask<'_>,
        which: &Which,
        holder: BrokerId,
    ) -> Result<(), Error> {
        let makers = self.trailer_makers(tx, ask, which).await?;
        let Some(makers) = makers.filter(|makers| !makers.contains(&holder)) else { return Ok(()) };
        let what = format!("trailer {}", which.trailer);
        let Some(maker) = makers.first() else { return Err(Error::Conflict(too_often(what))) };
        let (maker, holder) = (self.name_of(*maker).await?, self.name_of(holder).await?);
        Err(Error::Conflict(format!(
            "{what} was offered by {maker} under protocol version 1, and {holder} has taken its name. Ask {maker} where to book"
        )))
    }

    /// There are none if version 1 had no run of the trailer, or if an import has given its maker the deed.
    async fn trailer_makers(&self, tx: &Tx, ask: &Ask<'_>, which: &Which) -> Result<Option<Makers>, Error> {
        if !self.client().may_have_old_rows() {
            return Ok(None);
        }
        let (known, label) = (&self.known().old_runs, which.trailer.label());
        if let Some(makers) = known.get(&label) {
            return Ok(makers);
        }
        // The rows are frozen, so they need share neither a transaction's height nor its deadline.
        let makers = if self.client().tip().v2_since > Height(0) {
            let present = self.present_key(tx, ask).await.ok().map(|(key, _)| key);
            let days = Box::pin(self.old_days(present.as_ref())).await?;
            Box::pin(self.first_makers(&self.at_tip().snapshot().await?, which, days)).await?
        } else {
            let place = makers_key(&which.trailer.of_kind(Kind::Trailer).deed_key());
            let row = self.at_tip().snapshot().await?.rows(&[place]).await?.remove(0);
            row.map(|row| from_row::<Vec<u32>>(&row).into_iter().flatten().map(BrokerId).collect())
        };
        // Any other request may have believed a sealing key that has been replaced.
        if ask.uses_sealing_key {
            known.put(label, makers.clone());
        }
        Ok(makers)
    }

    async fn first_makers(
        &self,
        snapshot: &Snapshot,
        which: &Which,
        days: Vec<Page>,
    ) -> Result<Option<Makers>, Error> {
        let runs = days.into_iter().map(|page| old_keys::run_key(&which.trailer, page));
        let places = Vec::from_iter(runs.map(|run| [run.clone(), old_keys::deed_key(&run)]));
        let (rows, mut asked) = (snapshot.get(places.as_flattened()).await?, Vec::new());
        for (nth, row) in rows.iter().map(ProvenRow::row).enumerate() {
            asked.extend(row.map(|row| async move {
                let history = self.client().history(&row.key, row.position.height).await?;
                let began = history.heights().first().filter(|_| history.is_whole());
                Ok::<_, Error>((began.copied().unwrap_or_default(), nth / 2))
            }));
        }
        let runs: BTreeSet<_> = stream::iter(asked).buffer_unordered(HISTORIES_AT_ONCE).try_collect().await?;
        let mut first: Option<(Height, Makers)> = None;
        for (began, nth) in runs {
            if first.as_ref().is_some_and(|(made, _)| *made < began) {
                break;
            }
            let (made, maker) = match self.find_maker(&self.at_tip().snapshot().await?, &places[nth]).await? {
                (made, Maker::Broker(maker)) => (made, Some(maker)),
                (_, Maker::Unknown) => (began, None),
                (_, Maker::NoOne) => continue,
            };
            first.take_if(|(earliest, _)| made < *earliest);
            let (earliest, makers) = first.get_or_insert((made, Makers::new()));
            makers.extend(maker.filter(|_| made == *earliest));
        }
        Ok(first.map(|(_, makers)| makers))
    }
}
