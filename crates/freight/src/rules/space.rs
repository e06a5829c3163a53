//! Deciding a run's size, and who has its pallets. A booking of pallets is one claim on as many lanes.

use std::sync::Arc;

use proofs::claims::{Against, Amendment, Change, Claims, Edit, Guard, Publication, Wish};
use proofs::codec::List;
use proofs::row::Row;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};

use crate::error::quoted;
use crate::model::ask::Decision;
use crate::model::lineage::Dated;
use crate::model::load::Load;
use crate::model::name::Id;
use crate::model::time::Span;
use crate::replay::pallets::{lanes_of_run, sold, sold_on, unsold};
use crate::replay::run::{
    CheckedTrailerRun, OwnPallets, RunSurvey, StoredTrailerRun, Which, end_of_run, is_of,
};
use crate::rules::attempt::{Attempt, Need, Stop, or_need};
use crate::rules::lock::Lock;
use crate::rules::room::{PagesRead, list, to_value};
use crate::rules::taking::amend;
use crate::{Error, Replaces};

/// What a request key's marker keeps of a change to a run's size.
#[derive(Clone, Serialize, Deserialize)]
pub struct Resized {
    trailer: String,
    /// Version 1 kept each booking's id, holder and pallets, unless they were too many for a row.
    #[serde(deserialize_with = "if_listed")]
    pub bookings: Option<Vec<(Option<String>, String, u16)>>,
    #[serde(default)]
    pub dated: Option<Dated>,
}

/// Some of version 1's markers have only a number where the bookings are.
fn if_listed<'de, D: Deserializer<'de>, T: DeserializeOwned>(stored: D) -> Result<Option<T>, D::Error> {
    Ok(serde_json::from_value(Deserialize::deserialize(stored)?).ok())
}

impl Attempt<'_> {
    fn run(&self, which: &Which) -> Result<&RunSurvey, Stop> {
        or_need(self.facts.run.as_ref(), || Need::Run(which.clone()))
    }

    fn offered(&self, which: &Which) -> Result<&RunSurvey, Stop> {
        Some(self.run(which)?).filter(|it| it.title.is_recorded).ok_or_else(|| which.not_offered().into())
    }

    fn check_to_come(&self, which: &Which) -> Result<(), Error> {
        if self.now < end_of_run(which.page) { Ok(()) } else { Err(which.past()) }
    }

    pub fn own_pallets(&self, which: &Which) -> Result<&[OwnPallets], Stop> {
        or_need(self.facts.pallets.as_deref(), || Need::Pallets(which.clone()))
    }

    pub fn resize(&self, which: &Which, pallets: u16, replaces: Replaces) -> Result<Decision<Resized>, Stop> {
        let (survey, mut claims) = (self.run(which)?, Claims::default());
        let resource = survey.title.resource.clone();
        self.check_owner(which.title(), resource.owner)?;
        if !survey.title.is_recorded {
            claims.deeds = self.deeds(&which.trailer, Some(which))?;
        }
        if survey.title.may_have_other_maker() {
            self.check_no_other_maker(&which.trailer, Some(which.page), which.title())?;
        }
        self.check_to_come(which)?;
        let old = survey.run.as_ref();
        let version = |row: &Row| self.lineage.version_of(row.position.height, &old.map(|old| old.pallets));
        replaces.check(survey.plan.as_ref().map(version), &which.title())?;

        let view = survey.without_expelled(survey.view.clone());
        let lanes = sold_on(&view, old.map(CheckedTrailerRun::extent));
        let (count, title) = (lanes.len(), which.title());
        if count > pallets.into() {
            return Err(Error::Conflict(format!(
                "{count} pallets are sold on {title}. Have some given back first"
            ))
            .into());
        }
        // Views show every claim that is earlier than the run's row, so none may slip in uncounted.
        claims.guards =
            list([Guard { resource: resource.clone(), page: which.page, against: Against::AnyRow }])?;
        let trailer = old.map_or(&which.trailer, |old| &old.trailer).to_string();
        let stored = |sold| to_value(&StoredTrailerRun { trailer: trailer.clone(), pallets, sold });
        let plan = stored((count < sold(&view)).then(|| lanes.iter().map(|lane| lane.number()).collect()))?;
        let (page, listing) = (Some(which.page), Some(stored(None)?));
        claims.plans =
            list([Publication { name: resource.name, page, plan, listing, lanes: List::default() }])?;
        self.claim(claims);
        let resized = Resized { trailer, bookings: None, dated: Some(self.lineage.date(&survey.header)) };
        Ok(Decision::storing(resized.clone(), &resized))
    }

    /// Gives the booking's id, which is `random` unless its request key names it, and its take. The caller must store its record.
    pub fn book_space(
        &self,
        which: &Which,
        pallets: u16,
        load: &Load,
        random: Id,
    ) -> Result<(Id, Arc<Claims>), Stop> {
        let (survey, secret) = (self.offered(which)?, self.secret()?);
        let id = self.ask.naming_key().map_or(random, |request_key| secret.id_for(request_key));
        let (pages @ PagesRead { resource, views, .. }, span) = (survey.pages_read(), which.page.span());
        let Some(run) = survey.usable() else {
            return Err(survey.why_unusable(which, self.parties(&survey.title)?).into());
        };
        self.check_is_new(views, Span::of_claim(span), load, |claim| {
            claim.area.lanes.len() == usize::from(pallets)
        })?;
        self.check_to_come(which)?;
        self.depend_on_key(resource.plan_key(Some(which.page)));
        if self.ask.must_be_first() {
            self.require_fresh()?;
            let has: usize =
                self.own_pallets(which)?.iter().filter(|it| it.load.is_same(load)).map(|it| it.pallets).sum();
            if has > 0 {
                let noun = if has == 1 { "pallet" } else { "pallets" };
                return Err(Error::Conflict(format!(
                    "this load already has {has} {noun} on {}",
                    which.title()
                ))
                .into());
            }
            Lock { attempt: self, resource, load }.take_on_run(which.page)?;
        }

        // All clients wish for the same lanes, so those that race cannot together take more than is left.
        let mut space = self.free_space(pages, Span::of_claim(span), &[])?;
        // An answer of "taken" says how many are left.
        space.rest_on([Guard { resource: resource.clone(), page: which.page, against: Against::AnyRow }]);
        let lanes = unsold(&space.views()[0], &lanes_of_run(&space.views()[0], run.extent()));
        let (left, wanted) = (lanes.len(), Wish::new(span, lanes.into_iter().collect(), pallets.into()));
        let Some(claims) = space.take_best(id, wanted.as_slice())? else {
            let why = format!("{} has {left} of its {} pallets left", which.title(), run.pallets);
            return Err(self.taken(why, space.views()[0].live().map(|claim| claim.holder).collect()));
        };
        let claims = Arc::new(claims);
        self.claim(claims.clone());
        Ok((id, claims))
    }

    /// Gives back all the pallets of booking `id`, and fails with `none` if it has none.
    pub fn release_space(&self, which: &Which, id: Id, none: Error) -> Result<Decision<()>, Stop> {
        let survey = self.offered(which)?;
        let own = survey.view.live().filter(|claim| is_of(claim, self.broker, id));
        let amendments = list(own.map(|claim| amend(&survey.title.resource, claim, Edit::Release(None))))?;
        if amendments.is_empty() {
            return Err(none.into());
        }
        self.check_to_come(which)?;
        let deadline = Some(end_of_run(which.page).time());
        self.claim(
            survey.pages_read().admit(self.broker, Claims { amendments, deadline, ..Claims::default() })?,
        );
        Ok(Decision::of(()))
    }

    pub fn evict_space(&self, which: &Which, broker: &str) -> Result<Decision<()>, Stop> {
        let survey = self.offered(which)?;
        let (resource, page) = (&survey.title.resource, which.page);
        self.check_owner(which.title(), resource.owner)?;
        self.check_no_other_maker(&which.trailer, Some(page), which.title())?;
        self.check_to_come(which)?;
        let holder = or_need(self.facts.named, || Need::Named(broker.into()))?;
        let claims = survey.view.live().filter(|claim| claim.holder == holder);
        if claims.clone().any(|claim| claim.is_inherited) {
            return Err(Error::Conflict(format!(
                "{} may have booked with an earlier owner, so only it can give its pallets back",
                quoted(broker)
            ))
            .into());
        }
        // Under version 2, only releases count beside an inherited booking.
        let is_sweepable = survey.view.sweepable(survey.header.protocol);
        let releases =
            claims.filter(|claim| !is_sweepable(claim)).map(|it| amend(resource, it, Edit::Release(None)));
        let sweep =
            Amendment { resource: resource.clone(), page, holder, change: Change::Evict, is_guarded: false };
        let mut amendments = Vec::from_iter(releases);
        if amendments.is_empty() {
            amendments.push(sweep);
        }
        let guard = Guard { resource: resource.clone(), page, against: Against::RowsOf(holder) };
        let guards = list((!survey.view.can_be_swept(survey.header.protocol)).then_some(guard))?;
        self.claim(
            survey
                .pages_read()
                .admit(self.broker, Claims { amendments: list(amendments)?, guards, ..Claims::default() })?,
        );
        Ok(Decision::of(()))
    }
}
