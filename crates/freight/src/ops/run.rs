//! A trailer's run on one day, and who has space on it. A run is one page of its trailer, and each pallet is a lane.

use std::collections::BTreeSet;

use async_recursion::async_recursion as boxed;
use client::{KeyRange, Snapshot};
use futures::TryFutureExt;
use futures::future::try_join;
use jiff::civil::Date;
use proofs::claims::{self, Claims, Entry, Page, Sheet, View};
use proofs::read::Sieve;
use proofs::row::Row;
use proofs::{BrokerId, CertifiedHeader, Height, Position};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::json::from_row;
use crate::model::convert::page_of;
use crate::model::day::parse_day;
use crate::model::name::{Id, Name};
use crate::model::old_keys;
use crate::model::time::{Minute, Span};
use crate::model::title::{Title, why_abandoned};
use crate::ops::load::Load;
use crate::ops::pallets::{Extent, Lots, lanes_of_run, lots, unsold};
use crate::ops::room::PagesRead;
use crate::ops::survey::{counted, header_of, sheets};
use crate::{DetailsText, Error, Freight};

pub const PALLETS_MAX: u16 = 1000;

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

/// Pallets that one broker has booked on a run.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Space {
    /// Null if a modified client holds the pallets without an id.
    pub id: Option<String>,
    pub holder: String,
    pub pallets: u16,
    /// Null, as are the details, unless this broker is the holder or owns the run.
    pub load: Option<String>,
    #[schema(value_type = Option<Object>)]
    pub details: Option<DetailsText>,
    /// Why the pallets will not be carried. The run's owner has taken some back, has saved the run without room for them, or has left the federation.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stranded: Option<String>,
}

/// What is stored as a run's plan, and as its line in the list.
#[derive(Serialize, Deserialize)]
pub struct StoredRun {
    pub trailer: String,
    pub pallets: u16,
    /// The lanes that were sold when it was saved. It is left out unless a modified client had claimed others too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sold: Option<BTreeSet<u16>>,
}

/// What version 1 stored. A run that shrank gave up whichever positions were unsold.
#[derive(Deserialize)]
struct OldRun {
    trailer: String,
    positions: BTreeSet<u16>,
}

/// A stored run that has passed every check that its owner's client should have made.
#[derive(Clone)]
pub struct Run {
    pub trailer: Name,
    pub pallets: u16,
    pub written: Position,
    /// The last row of its page that is no later than the run's own.
    pub after: Option<claims::Position>,
    /// See [`StoredRun::sold`].
    pub sold: Option<BTreeSet<u16>>,
}

/// Which run a request is about.
pub struct Which {
    pub trailer: Name,
    pub day: Date,
    pub page: Page,
}

/// The page of a run, whether or not the run is offered.
pub struct RunSurvey {
    pub title: Title,
    /// The row of the run in force. That is version 1's until the owner saves another.
    pub plan: Option<Row>,
    pub run: Option<Run>,
    pub sheet: Sheet,
    pub view: View,
    pub header: CertifiedHeader,
}

impl RunSurvey {
    /// See [`PagesRead::admit`].
    pub fn admit(&self, signer: BrokerId, claims: Claims) -> Result<Claims, Error> {
        let (sheets, views) = (std::slice::from_ref(&self.sheet), std::slice::from_ref(&self.view));
        PagesRead { resource: &self.title.resource, sheets, views }.admit(signer, claims)
    }
}

impl Which {
    pub fn new(trailer: &str, day: &str) -> Result<Self, Error> {
        let (trailer, day) = (Name::new("trailer", trailer)?, parse_day(day)?);
        Ok(Self { trailer, day, page: page_of(day) })
    }

    pub fn title(&self) -> String {
        format!("the run of trailer {} on {}", self.trailer, self.day)
    }

    pub fn not_offered(&self) -> Error {
        Error::NotFound(format!("no one offers {}", self.title()))
    }
}

impl Run {
    pub fn extent(&self) -> Extent<'_> {
        Extent { pallets: self.pallets, after: self.after, sold: self.sold.as_ref() }
    }

    /// Reads a run of either version. The caller must check that it is of the right trailer.
    pub fn parse(row: &Row) -> Option<Self> {
        let old = || {
            let OldRun { trailer, positions } = from_row(row)?;
            let is_sound = positions.last().is_none_or(|last| *last <= PALLETS_MAX);
            is_sound.then_some(StoredRun { trailer, pallets: positions.len() as u16, sold: None })
        };
        let StoredRun { trailer, pallets, sold } = old().or_else(|| from_row(row))?;
        let trailer = Name::new("trailer", &trailer).ok().filter(|_| pallets <= PALLETS_MAX)?;
        Some(Self { trailer, pallets, written: row.position, after: None, sold })
    }
}

/// A run has no time zone, so its day is past only once that day has ended everywhere.
pub fn end_of_run(page: Page) -> Minute {
    Span::of_claim(page.span()).end.plus(12 * 60)
}

impl Freight {
    /// A run and its bookings, with the loads that this broker may open.
    #[boxed]
    pub async fn trailer(&self, trailer: &str, day: &str) -> Result<TrailerRun, Error> {
        let which = &Which::new(trailer, day)?;
        let survey =
            self.run_survey(&self.snapshot().await?, which).await?.ok_or_else(|| which.not_offered())?;
        let run = self.run(which, &survey).await?;
        let view = self.without_expelled(&survey, survey.view.clone()).await?;
        self.show_run(which, survey.title.resource.owner, &run, &view, survey.header.height).await
    }

    /// `run` with the bookings in `view`, which is of `height`.
    pub(crate) async fn show_run(
        &self,
        which: &Which,
        owner: BrokerId,
        run: &Run,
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
            version: self.version_of(run.written.height, &run.pallets),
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

    /// This broker's bookings on the surveyed run, whether or not that is usable.
    pub(crate) async fn own_lots(&self, survey: &RunSurvey) -> Result<Lots, Error> {
        let view = self.without_expelled(survey, survey.view.clone()).await?;
        let mut lots = lots(&view, survey.run.as_ref().map(Run::extent), self.broker_id());
        lots.retain(|(holder, _), _| *holder == self.broker_id());
        Ok(lots)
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
        let parse = |row: &Row| Run::parse(row).map(|run| (run.trailer, run.pallets));
        let (runs, height) = self.listed(&old_keys::runs(page_of(day)), Some(page_of(day)), parse).await?;
        let entry = |(trailer, owner, pallets)| TrailerEntry { trailer, owner, pallets };
        Ok(TrailerRuns {
            height: height.0,
            day: day.to_string(),
            trailers: runs.into_iter().map(entry).collect(),
        })
    }

    /// There is none if no one owns the trailer or the run.
    pub(crate) async fn run_survey(
        &self,
        snapshot: &Snapshot,
        which: &Which,
    ) -> Result<Option<RunSurvey>, Error> {
        let Some(title) = self.title(snapshot, &which.trailer, Some(which.page)).await? else {
            return Ok(None);
        };
        Ok(Some(self.run_survey_under(snapshot, which, title).await?))
    }

    pub(crate) async fn run_survey_under(
        &self,
        snapshot: &Snapshot,
        which: &Which,
        title: Title,
    ) -> Result<RunSurvey, Error> {
        let (resource, page) = (&title.resource, which.page);
        let ranges =
            [KeyRange::only(&resource.plan_key(Some(page))), counted(resource, [page; 2], 0, Sieve::counted)];
        let (rows, old) =
            try_join(snapshot.scan(&ranges).err_into(), self.pallets(snapshot, &title, page)).await?;
        let (plan, saved) =
            (rows[0].first().or(title.old_plan.as_ref()).cloned(), rows[0].first().map(|row| row.position));
        let past = (old.len(), old.iter().any(|pallets| pallets.is_inherited));
        let rows = self.recount(snapshot, resource, [page; 2], rows[1].clone(), past).await?;
        // A restore keeps the order of a trailer's rows.
        let earlier = rows.iter().filter(|row| Some(row.position) <= saved).filter_map(Entry::parse);
        let after = earlier.map(|(_, entry)| entry.position).max();
        let (sheet, header) = (sheets(resource.owner, [page], &[rows], old).remove(0), header_of(snapshot));
        let run = plan
            .as_ref()
            .and_then(Run::parse)
            .filter(|run| run.trailer == which.trailer)
            .map(|run| Run { after, ..run });
        Ok(RunSurvey { title, plan, run, view: sheet.at(header.time), sheet, header })
    }

    /// The surveyed run, or why it cannot be booked.
    pub(crate) async fn run(&self, which: &Which, survey: &RunSurvey) -> Result<Run, Error> {
        self.check_uncontested(&survey.title, survey.plan.as_ref(), || which.title()).await?;
        match (&survey.run, &survey.plan) {
            (Some(run), _) => Ok(run.clone()),
            (None, None) => Err(which.not_offered()),
            (None, Some(_)) => {
                let (owner, title) = (self.name_of(survey.title.resource.owner).await?, which.title());
                Err(Error::Conflict(format!("{owner} holds {title}, and has not made it usable")))
            }
        }
    }
}
