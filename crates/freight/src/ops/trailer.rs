//! Offering a trailer's run, and booking and giving back its pallets. A booking of pallets is one claim on as many lanes.

use std::sync::Arc;

use async_recursion::async_recursion as boxed;
use client::{Evidence, Snapshot, Tx};
use futures::future::try_join;
use proofs::claims::{
    self, Against, Amendment, Change, Claim, Claims, Edit, Guard, Kind, Publication, View, Wish,
};
use proofs::codec::List;
use proofs::row::Row;
use proofs::{Height, Position};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};
use utoipa::ToSchema;

use crate::error::{quoted, require};
use crate::freight::to_value;
use crate::model::booked::Booked;
use crate::model::name::Id;
use crate::model::time::Span;
use crate::model::title::Title;
use crate::model::{keys, old_keys};
use crate::ops::abandoned::why_evicted;
use crate::ops::load::Load;
use crate::ops::pallets::{Lot, lanes_of_run, sold, sold_on, unsold};
use crate::ops::repeat::Dated;
use crate::ops::run::{PALLETS_MAX, Run, RunSurvey, StoredRun, Which, end_of_run};
use crate::ops::taking::{amend, list};
use crate::ops::write::{Ask, BY_CLAIMS, Decision, Written};
use crate::{Details, Error, Freight, Replaces, Saved, Space, Taken, TrailerRun};

/// What an owner offers.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Capacity {
    /// How many the trailer takes in all.
    #[schema(maximum = 1000, example = 26)]
    #[serde(deserialize_with = "crate::model::number::whole")]
    pub pallets: u16,
}

/// What a broker asks of a run.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SpaceRequest {
    #[schema(minimum = 1, maximum = 1000, example = 4)]
    #[serde(deserialize_with = "crate::model::number::whole")]
    pub pallets: u16,
    /// Up to 200 bytes of UTF-8. Sealed, as are the details, to this broker and the run's owner.
    #[schema(example = "L123")]
    pub load: String,
    #[schema(value_type = Option<Object>)]
    pub details: Option<Details>,
}

/// What a request key's marker keeps of a change to a run's size.
#[derive(Clone, Serialize, Deserialize)]
struct Resized {
    trailer: String,
    /// Version 1 kept each booking's id, holder and pallets, unless they were too many for a row.
    #[serde(deserialize_with = "if_listed")]
    bookings: Option<Vec<(Option<String>, String, u16)>>,
    #[serde(default)]
    dated: Option<Dated>,
}

/// Some of version 1's markers have only a number where the bookings are.
fn if_listed<'de, D: Deserializer<'de>, T: DeserializeOwned>(stored: D) -> Result<Option<T>, D::Error> {
    Ok(serde_json::from_value(Deserialize::deserialize(stored)?).ok())
}

impl Which {
    /// What a request key knows the run by.
    pub(crate) fn canonical(&self) -> String {
        old_keys::run_key(&self.trailer, self.page).to_string()
    }

    fn past(&self) -> Error {
        Error::Invalid(format!("{} is in the past", self.day))
    }
}

impl Freight {
    /// Offers a run of a trailer, or changes the run's size. The broker that first offers a trailer owns its name on all
    /// days. A run cannot shrink below what is sold.
    #[boxed]
    pub async fn put_trailer(
        &self,
        trailer: &str,
        day: &str,
        pallets: u16,
        replaces: Replaces,
        request_key: Option<&str>,
    ) -> Result<Saved<TrailerRun>, Error> {
        let which = &Which::new(trailer, day)?;
        require!(pallets <= PALLETS_MAX, "a trailer takes at most {PALLETS_MAX} pallets");
        let request = (replaces.qualify("put trailer"), which.canonical(), pallets);
        let ask = &Ask::new(request_key, &request, &request)?;
        let resource = &self.own_resource(&which.trailer, Kind::Trailer);
        let places = [resource.plan_key(Some(which.page)), old_keys::run_key(&which.trailer, which.page)];
        let is_saved =
            |row: &Row| places.contains(&row.key) && Run::parse(row).is_some_and(|it| it.pallets == pallets);
        let evidence = Evidence {
            places: &|_| places.to_vec(),
            is_borne_out: &|_, writes| Some(writes.iter().any(is_saved)),
        };
        let body =
            |tx: Tx| Box::pin(async move { self.decide_size(&tx, ask, which, pallets, replaces).await });
        let (saved, position) = self.write_as_owner(resource, ask, &evidence, body).await?.stored(ask)?;
        let run =
            Box::pin(self.at_least(position.height).run_as_left(which, pallets, &saved.value, position))
                .await;
        Ok(saved.with(run.map_err(|_| Error::unfinished("the run's bookings could not be listed"))?))
    }

    async fn decide_size(
        &self,
        tx: &Tx,
        ask: &Ask<'_>,
        which: &Which,
        pallets: u16,
        replaces: Replaces,
    ) -> Result<Decision<Resized>, Error> {
        let (snapshot, resource) = (&tx.snapshot(), self.own_resource(&which.trailer, Kind::Trailer));
        let (title, mut claims) =
            (self.title(snapshot, &which.trailer, Some(which.page)).await?, Claims::default());
        match &title {
            Some(title) => self.check_owner(which.title(), title.resource.owner).await?,
            None => {
                Box::pin(self.check_old_runs(tx, ask, which)).await?;
                claims.deeds = Box::pin(self.deeds_for(tx, &which.trailer, Some(which.page))).await?;
            }
        }
        if title.as_ref().is_none_or(|title| !title.is_old || title.contested_by.is_some()) {
            self.check_no_other_maker(snapshot, &which.trailer, Some(which.page), which.title()).await?;
        }
        self.check_to_come(which)?;
        let title = title.unwrap_or_else(|| Title::unrecorded(which.trailer.clone(), resource.clone()));
        let survey = self.run_survey_under(snapshot, which, title).await?;
        let old = survey.run.as_ref();
        let version = |row: &Row| self.version_of(row.position.height, &old.map(|old| old.pallets));
        replaces.check(survey.plan.as_ref().map(version), &which.title())?;

        let view = self.without_expelled(&survey, survey.view.clone()).await?;
        let lanes = sold_on(&view, old.map(Run::extent));
        let (count, title) = (lanes.len(), which.title());
        if count > pallets.into() {
            return Err(Error::Conflict(format!(
                "{count} pallets are sold on {title}. Have some given back first"
            )));
        }
        // Views show every claim that is earlier than the run's row, so none may slip in uncounted.
        claims.guards =
            list([Guard { resource: resource.clone(), page: which.page, against: Against::AnyRow }])?;
        let trailer = old.map_or(&which.trailer, |old| &old.trailer).to_string();
        let stored = |sold| to_value(&StoredRun { trailer: trailer.clone(), pallets, sold });
        let plan = stored((count < sold(&view)).then(|| lanes.iter().map(|lane| lane.number()).collect()))?;
        let (page, listing) = (Some(which.page), Some(stored(None)?));
        claims.plans =
            list([Publication { name: resource.name, page, plan, listing, lanes: List::default() }])?;
        tx.claim(claims);
        let resized = Resized { trailer, bookings: None, dated: Some(self.date(tx)) };
        Ok(Decision::storing(resized.clone(), &resized))
    }

    /// The run as the change at `position` left it.
    async fn run_as_left(
        &self,
        which: &Which,
        pallets: u16,
        resized: &Resized,
        position: Position,
    ) -> Result<TrailerRun, Error> {
        let snapshot = &self.snapshot().await?;
        let survey = self.offered(snapshot, which).await?;
        let present = self.run(which, &survey).await?;
        let is_unchanged = present.written.height == position.height;
        let moment = resized.dated.map(|dated| dated.moment(position, [&survey.sheet])).unwrap_or_default();
        let view = self.without_expelled(&survey, survey.sheet.replay(moment)).await?;
        let after = moment.position.map(|at| claims::Position { row: u16::MAX, ..at });
        let sold = present.sold.filter(|_| is_unchanged);
        let run = Run { pallets, written: position, after, sold, ..present };
        let shown = self.show_run(which, self.broker_id(), &run, &view, position.height).await?;
        let Some(listed) = &resized.bookings else {
            return if resized.dated.is_some() || is_unchanged {
                Ok(shown)
            } else {
                Err(which.not_offered())
            };
        };
        // Version 1 left no trace on the run of pallets that it gave back, but their loads are still there.
        let places = Vec::from_iter(listed.iter().map(|(id, holder, _)| {
            let holder = holder.parse::<proofs::registry::Name>().ok()?;
            Some(keys::load(&holder, Id::parse(id.as_deref()?)?))
        }));
        let rows = snapshot.rows(&Vec::from_iter(places.iter().flatten().cloned())).await?;
        let sealed = rows.into_iter().map(|row| row.and_then(|row| Some((row.key, row.value?)))).collect();
        let mut loads = self.open_loads(sealed).await?.into_iter();
        let bookings = listed.iter().cloned().zip(places).map(|((id, holder, pallets), place)| {
            let (load, details) = Load::split(place.and_then(|_| loads.next()?));
            Space { id, holder, pallets, load, details, stranded: None }
        });
        let free = listed.iter().fold(pallets, |left, (.., sold)| left.saturating_sub(*sold));
        Ok(TrailerRun { free, bookings: bookings.collect(), ..shown })
    }

    /// Books pallets on a run, all or none. Fails with [`Error::Taken`] if too few are left.
    #[boxed]
    pub async fn book_space(
        &self,
        trailer: &str,
        day: &str,
        request: &SpaceRequest,
        request_key: Option<&str>,
    ) -> Result<Saved<Space>, Error> {
        let (which, pallets) = (&Which::new(trailer, day)?, request.pallets);
        let mut parsing = self.parsing(request_key);
        let load = &parsing.load(&request.load, request.details.as_ref())?;
        require!(pallets > 0, "book at least one pallet");
        let parsed = ("book space", which.canonical(), pallets, load);
        let ask = &Ask::new(request_key, &parsed, &("book space", which.canonical(), request))?
            .after(parsing)
            .sealing();

        let of_version_1 = |stored: &[u8]| serde_json::from_slice::<Result<String, Taken>>(stored).ok();
        let old_id = |stored: &[u8]| of_version_1(stored)?.ok();
        let evidence = Evidence::<Vec<u8>> {
            places: &|stored| {
                old_id(stored).map_or(Vec::new(), |_| old_keys::pallet_keys(&which.trailer, which.page))
            },
            is_borne_out: &|stored, writes| {
                let held = writes.iter().filter(|row| row.key.as_str().starts_with(&which.canonical()));
                let held = held.filter_map(|row| Id::held_in(row.value.as_ref()?));
                let count = |id: String| held.filter(|held| held.to_string() == id).count();
                Some(old_id(stored).is_none_or(|id| count(id) == usize::from(pallets)))
            },
        };
        let body =
            |tx: Tx| Box::pin(async move { Ok(self.decide_space(&tx, ask, which, pallets, load).await?.0) });
        match self.write(ask, &evidence, body).await? {
            Written::Now(id, receipt) => {
                Ok(Saved::now(self.own_space(id, pallets, load), receipt.as_deref()))
            }
            Written::Earlier(stored, marker) => {
                let old =
                    of_version_1(&stored).transpose().map_err(Error::Taken)?.as_deref().and_then(Id::parse);
                let id = old.or(Booked::from_result(&stored).map(|booked| Id::of_tag(booked.tag)));
                let id = id.ok_or_else(|| ask.planted())?;
                self.space_earlier(ask, (which, pallets, load), (id, old.is_some()), marker.height).await
            }
        }
    }

    pub(crate) fn own_space(&self, id: Id, pallets: u16, load: &Load) -> Space {
        let (load, details) = Load::split(Some(load.clone()));
        Space {
            id: Some(id.to_string()),
            holder: self.broker_name().into(),
            pallets,
            load,
            details,
            stranded: None,
        }
    }

    /// The answer to a request for pallets that was saved at `height` as booking `id`, with what has become of that since.
    pub(crate) async fn space_earlier(
        &self,
        ask: &Ask<'_>,
        (which, pallets, load): (&Which, u16, &Load),
        (id, is_of_version_1): (Id, bool),
        height: Height,
    ) -> Result<Saved<Space>, Error> {
        let read = async {
            let snapshot = &self.snapshot().await?;
            let survey = self.offered(snapshot, which).await?;
            Ok::<_, Error>((self.was_evicted(snapshot, &survey, id).await?, survey))
        };
        let (was_evicted, survey) = Box::pin(read).await.map_err(|trouble| trouble.under_key(ask.key()))?;
        let lots = Box::pin(self.own_lots(&survey)).await.map_err(|trouble| trouble.under_key(ask.key()))?;
        let loss = lots.get(&(self.broker_id(), Some(id))).and_then(Lot::loss);
        let view = survey.view.without(|claim| !self.is_own(claim, id));
        if !is_of_version_1 && view.claims().is_empty() && survey.sheet.evicted(self.broker_id()).is_none() {
            return Err(ask.planted());
        }
        let space = |pallets| self.own_space(id, pallets, load);
        let (left, trailer) =
            (sold(&view) as u16, survey.run.as_ref().map_or(&which.trailer, |run| &run.trailer));
        let stranded = self.why_stranded(trailer, which.page, survey.title.resource.owner).await;
        let stranded =
            loss.or(stranded.map_err(|trouble| trouble.under_key(ask.key()))?).filter(|_| left > 0);
        let stranded = stranded.or_else(|| was_evicted.then(|| why_evicted(trailer)));
        let current = (left != pallets || stranded.is_some()).then(|| Space { stranded, ..space(left) });
        Ok(Saved { current, ..Saved::earlier(space(pallets), height) })
    }

    /// Also gives the claims that it has set.
    pub(crate) async fn decide_space(
        &self,
        tx: &Tx,
        ask: &Ask<'_>,
        which: &Which,
        pallets: u16,
        load: &Load,
    ) -> Result<(Decision<Id>, Arc<Claims>), Error> {
        let (snapshot, random) = (&tx.snapshot(), Id::random());
        let title = self.title(snapshot, &which.trailer, Some(which.page)).await?;
        let title = title.ok_or_else(|| which.not_offered())?;
        let secret = self.prepare_record(tx, ask, &title, Some(random));
        let (secret, survey) =
            try_join(secret, self.run_survey_under(snapshot, which, title.clone())).await?;
        let id = ask.naming_key().map_or(random, |request_key| secret.id_for(request_key));
        let (run, resource, span) =
            (self.run(which, &survey).await?, &survey.title.resource, which.page.span());
        if self.had_booked(std::slice::from_ref(&survey.view), Span::of_claim(span)) {
            let is_alike = |claim: &Claim| claim.area.lanes.iter().count() == usize::from(pallets);
            let views = std::slice::from_ref(&survey.view);
            Box::pin(self.check_not_booked_by_version_1(ask, views, &is_alike, load)).await?;
        }
        self.check_to_come(which)?;
        tx.depend_on_key(&resource.plan_key(Some(which.page)));
        Box::pin(self.check_first_pallets(tx, ask, (which, resource), load)).await?;

        // All clients wish for the same lanes, so those that race cannot together take more than is left.
        let page = (std::slice::from_ref(&survey.sheet), std::slice::from_ref(&survey.view));
        let mut space = self.free_space(&survey.header, resource, page, Span::of_claim(span), &[]).await?;
        // An answer of "taken" says how many are left.
        space.rest_on([Guard { resource: resource.clone(), page: which.page, against: Against::AnyRow }]);
        let lanes = unsold(&space.views()[0], &lanes_of_run(&space.views()[0], run.extent()));
        let (left, wanted) = (lanes.len(), Wish::new(span, lanes.into_iter().collect(), pallets.into()));
        let Some(claims) = space.take_best(tx, id, wanted.as_slice())? else {
            let why = format!("{} has {left} of its {} pallets left", which.title(), run.pallets);
            let holders = Vec::from_iter(space.views()[0].live().map(|claim| claim.holder));
            return Err(Error::Taken(self.taken(why, holders).await?));
        };
        if !title.is_old {
            Box::pin(self.check_deed_against_old_runs(tx, ask, which, resource.owner)).await?;
        }
        let claims = Arc::new(claims);
        tx.claim(claims.clone());
        let stored = self.record(tx, ask, id, load, (&survey.title, &claims)).await?;
        Ok((Decision { value: id, stored }, claims))
    }

    /// Gives back all the pallets of this broker's booking `id`, unless the run's day is past.
    #[boxed]
    pub async fn release_space(
        &self,
        trailer: &str,
        day: &str,
        id: &str,
        request_key: Option<&str>,
    ) -> Result<Saved<()>, Error> {
        let which = &Which::new(trailer, day)?;
        let none = &|| {
            let (broker, id, title) = (self.broker_name(), quoted(id), which.title());
            Error::NotFound(format!(
                "{broker} has no booking {id} on {title}. It may have been given back already"
            ))
        };
        let id = Id::parse(id).ok_or_else(none)?;
        let request = ("release space", which.canonical(), id.to_string());
        let ask = &Ask::new(request_key, &request, &request)?;
        let body = |tx: Tx| async move {
            let survey = Box::pin(self.offered(&tx.snapshot(), which)).await?;
            let own = survey.view.live().filter(|claim| self.is_own(claim, id));
            let amendments =
                list(own.map(|claim| amend(&survey.title.resource, claim, Edit::Release(None))))?;
            if amendments.is_empty() {
                return Err(none());
            }
            self.check_to_come(which)?;
            let deadline = Some(end_of_run(which.page).time());
            tx.claim(survey.admit(self.broker_id(), Claims { amendments, deadline, ..Claims::default() })?);
            Ok(Decision::storing((), &()))
        };
        let written = self.write(ask, &BY_CLAIMS, body).await;
        let written =
            written.map_err(|trouble| if trouble.is_past_deadline() { which.past() } else { trouble });
        let (saved, Position { height, .. }) = written?.stored(ask)?;
        if saved.is_repeat
            && Box::pin(self.holds_space(which, id, height)).await.map_err(|it| it.under_key(ask.key()))?
        {
            return Err(ask.planted());
        }
        Ok(saved)
    }

    /// Takes back all that `broker` has claimed of this broker's trailer on `day`, whether or not a run is offered then.
    #[boxed]
    pub async fn evict_space(
        &self,
        trailer: &str,
        day: &str,
        broker: &str,
        request_key: Option<&str>,
    ) -> Result<Saved<()>, Error> {
        let which = &Which::new(trailer, day)?;
        let ask = &Ask::of(request_key, &("evict space", which.canonical(), broker.trim()))?;
        let body = |tx: Tx| Box::pin(async move { self.decide_eviction(&tx, which, broker).await });
        Ok(self.write(ask, &BY_CLAIMS, body).await?.stored(ask)?.0)
    }

    async fn decide_eviction(&self, tx: &Tx, which: &Which, broker: &str) -> Result<Decision<()>, Error> {
        let survey = self.offered(&tx.snapshot(), which).await?;
        let (resource, page) = (&survey.title.resource, which.page);
        self.check_owner(which.title(), resource.owner).await?;
        self.check_no_other_maker(&tx.snapshot(), &which.trailer, Some(page), which.title()).await?;
        self.check_to_come(which)?;
        let holder = self.broker_named(broker).await?;
        let claims = survey.view.live().filter(|claim| claim.holder == holder);
        if claims.clone().any(|claim| claim.is_inherited) {
            return Err(Error::Conflict(format!(
                "{} may have booked with an earlier owner, so only it can give its pallets back",
                quoted(broker)
            )));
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
        tx.claim(survey.admit(
            self.broker_id(),
            Claims { amendments: list(amendments)?, guards, ..Claims::default() },
        )?);
        Ok(Decision::storing((), &()))
    }

    async fn holds_space(&self, which: &Which, id: Id, since: Height) -> Result<bool, Error> {
        let survey = self.offered(&self.at_least(since).snapshot().await?, which).await?;
        Ok(survey.view.live().any(|claim| self.is_own(claim, id)))
    }

    pub(crate) fn is_own(&self, claim: &Claim, id: Id) -> bool {
        (claim.holder, claim.tag) == (self.broker_id(), id.tag())
    }

    async fn offered(&self, snapshot: &Snapshot, which: &Which) -> Result<RunSurvey, Error> {
        self.run_survey(snapshot, which).await?.ok_or_else(|| which.not_offered())
    }

    /// A view of the surveyed run, less the claims of brokers that have been expelled.
    pub(crate) async fn without_expelled(&self, survey: &RunSurvey, view: View) -> Result<View, Error> {
        let expelled = self.expelled(&survey.header, view.live().map(|claim| claim.holder).collect()).await?;
        let is_sweepable = view.sweepable(survey.header.protocol);
        Ok(view.without(|claim| is_sweepable(claim) && expelled.contains(&claim.holder)))
    }

    fn check_to_come(&self, which: &Which) -> Result<(), Error> {
        if self.now() < end_of_run(which.page) { Ok(()) } else { Err(which.past()) }
    }
}
