//! Showing a trailer's run, and who has space on it.

use async_recursion::async_recursion as boxed;
use proofs::claims::{Page, View};
use proofs::row::Row;
use proofs::{BrokerId, Height};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::model::convert::page_of;
use crate::model::day::parse_day;
use crate::model::load::Load;
use crate::model::name::{Id, Name};
use crate::model::old_keys;
use crate::model::title::why_abandoned;
use crate::replay::pallets::{Lots, lanes_of_run, lots, unsold};
use crate::replay::run::{CheckedTrailerRun, Which, end_of_run};
use crate::{Error, Freight, Space};

/// A trailer's run on one day, and who has space on it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TrailerRun {
    /// The certified height that was read.
    pub height: u64,
    /// The trailer, as it was spelled when the run was made.
    pub trailer: String,
    pub day: String,
    pub owner: String,
    pub pallets: u16,
    /// How many of the pallets are unsold.
    pub free: u16,
    pub bookings: Vec<Space>,
    /// What a change of the run's size `replaces`. Bookings leave it as it is. The answer to a change shows the run as
    /// that change left it.
    pub version: u64,
}

/// A run's line in the list of a day's runs.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TrailerEntry {
    pub trailer: String,
    pub owner: String,
    pub pallets: u16,
}

/// Every run on one day, in order of trailer.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TrailerRuns {
    pub height: u64,
    #[serde(default)]
    pub day: String,
    pub trailers: Vec<TrailerEntry>,
}

impl Freight {
    /// A run and its bookings, with the loads that this broker may open.
    #[boxed]
    pub async fn trailer(&self, trailer: &str, day: &str) -> Result<TrailerRun, Error> {
        let which = &Which::new(trailer, day)?;
        let survey =
            self.run_survey(&self.snapshot().await?, which).await?.ok_or_else(|| which.not_offered())?;
        let run = self.run(which, &survey).await?;
        let view = survey.without_expelled(survey.view.clone());
        self.show_run(which, survey.title.resource.owner, &run, &view, survey.header.height).await
    }

    /// `run` with the bookings in `view`, which is of `height`.
    pub(crate) async fn show_run(
        &self,
        which: &Which,
        owner: BrokerId,
        run: &CheckedTrailerRun,
        view: &View,
        height: Height,
    ) -> Result<TrailerRun, Error> {
        let lots = lots(view, Some(run.extent()), self.broker_id());
        Ok(TrailerRun {
            height: height.0,
            trailer: run.trailer.to_string(),
            day: which.day.to_string(),
            owner: self.name_of(owner).await?,
            pallets: run.pallets,
            free: unsold(view, &lanes_of_run(view, run.extent())).len() as u16,
            bookings: self.show_lots((&run.trailer, which.page), owner, lots, height).await?,
            version: self.lineage().version_of(run.written.height, &run.pallets),
        })
    }

    /// `lots`, which are of `height`, with the loads that this broker may open.
    pub(crate) async fn show_lots(
        &self,
        (trailer, page): (&Name, Page),
        owner: BrokerId,
        lots: Lots,
        height: Height,
    ) -> Result<Vec<Space>, Error> {
        let places = Vec::from_iter(lots.keys().map(|(holder, id)| self.may_open(owner, *holder, *id)));
        let (stranded, mut bookings) = (self.why_stranded(trailer, page, owner).await?, Vec::new());
        for (load, ((holder, id), lot)) in self.loads(&places, height).await?.into_iter().zip(lots) {
            let (id, (load, details)) = (id.map(|id| id.to_string()), Load::split(load));
            bookings.push(Space {
                id,
                holder: self.name_of(holder).await?,
                pallets: lot.pallets.len() as u16,
                load,
                details,
                stranded: lot.loss().or(stranded.clone()),
            });
        }
        Ok(bookings)
    }

    /// Why nothing on a run will be carried, if its owner has left the federation.
    pub(crate) async fn why_stranded(
        &self,
        trailer: &Name,
        run: Page,
        owner: BrokerId,
    ) -> Result<Option<String>, Error> {
        let is_stranded =
            self.now() < end_of_run(run) && self.client().is_expelled(owner, &self.client().tip()).await?;
        Ok(is_stranded.then(|| why_abandoned(trailer)))
    }

    /// Which load to open for a booking, if this broker is its holder or the `owner` of its resource.
    pub(crate) fn may_open(
        &self,
        owner: BrokerId,
        holder: BrokerId,
        id: Option<Id>,
    ) -> Option<(BrokerId, Id)> {
        Some((holder, id?)).filter(|_| [owner, holder].contains(&self.broker_id()))
    }

    /// Every run on `day`, whoever owns it.
    #[boxed]
    pub async fn trailers(&self, day: &str) -> Result<TrailerRuns, Error> {
        let day = parse_day(day)?;
        let parse = |row: &Row| CheckedTrailerRun::parse(row).map(|run| (run.trailer, run.pallets));
        let (runs, height) = self.listed(&old_keys::runs(page_of(day)), Some(page_of(day)), parse).await?;
        let entry = |(trailer, owner, pallets)| TrailerEntry { trailer, owner, pallets };
        Ok(TrailerRuns {
            height: height.0,
            day: day.to_string(),
            trailers: runs.into_iter().map(entry).collect(),
        })
    }
}
