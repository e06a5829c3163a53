//! A trailer's run on one day. A run is one page of its trailer, and each pallet is a lane.

use std::collections::BTreeSet;

use jiff::civil::Date;
use proofs::claims::{self, Claim, Page, PageRows, Target, View};
use proofs::row::Row;
use proofs::{BrokerId, CertifiedHeader, Position};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::json::from_row;
use crate::model::convert::page_of;
use crate::model::day::parse_day;
use crate::model::load::Load;
use crate::model::name::{Id, Name};
use crate::model::old_keys;
use crate::model::time::{Minute, Span};
use crate::model::title::{Title, contested};
use crate::replay::pallets::{Extent, Lots, lots};
use crate::replay::survey::Expelled;
use crate::{DetailsText, Error};

pub const PALLETS_MAX: u16 = 1000;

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
pub struct StoredTrailerRun {
    pub trailer: String,
    pub pallets: u16,
    /// The lanes that were sold when it was saved. It is left out unless a modified client had claimed others too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sold: Option<BTreeSet<u16>>,
}

/// What version 1 stored. A run that shrank gave up whichever positions were unsold.
#[derive(Deserialize)]
struct OldTrailerRun {
    trailer: String,
    positions: BTreeSet<u16>,
}

/// A stored run that has passed every check that its owner's client should have made.
#[derive(Clone)]
pub struct CheckedTrailerRun {
    pub trailer: Name,
    pub pallets: u16,
    pub written: Position,
    /// The last row of its page that is no later than the run's own.
    pub after: Option<claims::Position>,
    /// See [`StoredRun::sold`].
    pub sold: Option<BTreeSet<u16>>,
}

/// Which run a request is about.
#[derive(Clone)]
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
    pub run: Option<CheckedTrailerRun>,
    pub sheet: PageRows,
    pub view: View,
    pub header: CertifiedHeader,
    pub expelled: Expelled,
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

impl CheckedTrailerRun {
    pub fn extent(&self) -> Extent<'_> {
        Extent { pallets: self.pallets, after: self.after, sold: self.sold.as_ref() }
    }

    /// Reads a run of either version. The caller must check that it is of the right trailer.
    pub fn parse(row: &Row) -> Option<Self> {
        let old = || {
            let OldTrailerRun { trailer, positions } = from_row(row)?;
            let is_sound = positions.last().is_none_or(|last| *last <= PALLETS_MAX);
            is_sound.then_some(StoredTrailerRun { trailer, pallets: positions.len() as u16, sold: None })
        };
        let StoredTrailerRun { trailer, pallets, sold } = old().or_else(|| from_row(row))?;
        let trailer = Name::new("trailer", &trailer).ok().filter(|_| pallets <= PALLETS_MAX)?;
        Some(Self { trailer, pallets, written: row.position, after: None, sold })
    }
}

/// A run has no time zone, so its day is past only once that day has ended everywhere.
pub fn end_of_run(page: Page) -> Minute {
    Span::of_claim(page.span()).end.plus(12 * 60)
}

impl Which {
    /// What a request key knows the run by.
    pub(crate) fn canonical(&self) -> String {
        old_keys::run_key(&self.trailer, self.page).to_string()
    }

    pub fn past(&self) -> Error {
        Error::Invalid(format!("{} is in the past", self.day))
    }
}

/// One of this broker's bookings on a run.
pub struct OwnPallets {
    pub id: Id,
    pub claim: Target,
    pub pallets: usize,
    pub load: Load,
}

impl RunSurvey {
    /// The run, if that can be booked.
    pub fn usable(&self) -> Option<&CheckedTrailerRun> {
        self.run.as_ref().filter(|_| !self.title.is_contested(self.plan.as_ref()))
    }

    /// Why the run `which` cannot be. `names` are those of its [parties](Title::parties).
    pub fn why_unusable(&self, which: &Which, names: [String; 2]) -> Error {
        match &self.plan {
            plan if self.title.is_contested(plan.as_ref()) => contested(which.title(), names),
            None => which.not_offered(),
            Some(_) => {
                Error::Conflict(format!("{} holds {}, and has not made it usable", names[0], which.title()))
            }
        }
    }

    /// A `view` of its page, less the claims of brokers that have been expelled.
    pub fn without_expelled(&self, view: View) -> View {
        let is_sweepable = view.sweepable(self.header.protocol);
        view.without(|claim| is_sweepable(claim) && self.expelled.contains(&claim.holder))
    }

    /// The bookings of `broker`, whether or not the run is usable.
    pub fn lots_of(&self, broker: BrokerId) -> Lots {
        let view = self.without_expelled(self.view.clone());
        let mut lots = lots(&view, self.run.as_ref().map(CheckedTrailerRun::extent), broker);
        lots.retain(|(holder, _), _| *holder == broker);
        lots
    }
}

impl Space {
    pub(crate) fn new(id: Id, holder: &str, pallets: u16, load: &Load) -> Self {
        let (load, details) = Load::split(Some(load.clone()));
        Self { id: Some(id.to_string()), holder: holder.into(), pallets, load, details, stranded: None }
    }
}

pub fn is_of(claim: &Claim, holder: BrokerId, id: Id) -> bool {
    (claim.holder, claim.tag) == (holder, id.tag())
}
