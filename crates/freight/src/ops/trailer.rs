//! Offering a trailer's run, and booking and giving back its pallets.

use async_recursion::async_recursion as boxed;
use client::{Evidence, Snapshot, Tx};
use futures::future::try_join;
use proofs::claims::{self, Kind};
use proofs::row::Row;
use proofs::{Height, Position};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::error::{quoted, require};
use crate::model::ask::{Ask, Decision, Parsing};
use crate::model::booked::Booked;
use crate::model::load::Load;
use crate::model::name::Id;
use crate::model::{keys, old_keys};
use crate::ops::abandoned::why_evicted;
use crate::ops::write::{BY_CLAIMS, Written};
use crate::replay::pallets::{Lot, sold};
use crate::replay::run::{CheckedTrailerRun, PALLETS_MAX, RunSurvey, Which, is_of};
use crate::rules::attempt::Decide;
use crate::rules::space::Resized;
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
        let is_saved = |row: &Row| {
            places.contains(&row.key) && CheckedTrailerRun::parse(row).is_some_and(|it| it.pallets == pallets)
        };
        let evidence = Evidence {
            places: &|_| places.to_vec(),
            is_borne_out: &|_, writes| Some(writes.iter().any(is_saved)),
        };
        let rule: Decide<_> = &|attempt| attempt.resize(which, pallets, replaces);
        let body = |tx: Tx| async move { self.loader(&tx).decide(ask, rule).await };
        let (saved, position) = self.write_as_owner(resource, ask, &evidence, body).await?.stored(ask)?;
        let run =
            Box::pin(self.at_least(position.height).run_as_left(which, pallets, &saved.value, position))
                .await;
        Ok(saved.with(run.map_err(|_| Error::unfinished("the run's bookings could not be listed"))?))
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
        let mut survey = self.offered(snapshot, which).await?;
        let present = self.run(which, &survey).await?;
        let is_unchanged = present.written.height == position.height;
        let moment_in =
            |sheet: &_| resized.dated.map(|dated| dated.moment(position, [sheet])).unwrap_or_default();
        let since = moment_in(&survey.sheet);
        self.unsweep(&survey.title.resource, &mut survey.sheet, since).await?;
        let moment = moment_in(&survey.sheet);
        let view = survey.without_expelled(survey.sheet.replay(moment));
        let after = moment.position.map(|at| claims::Position { row: u16::MAX, ..at });
        let sold = present.sold.filter(|_| is_unchanged);
        let run = CheckedTrailerRun { pallets, written: position, after, sold, ..present };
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
        let mut parsing = Parsing::under(request_key);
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
        let body = |tx: Tx| async move {
            let (snapshot, random, mut loader) = (&tx.snapshot(), Id::random(), self.loader(&tx));
            let title = self
                .title(snapshot, &which.trailer, Some(which.page))
                .await?
                .ok_or_else(|| which.not_offered())?;
            let record = self.prepare_record(&tx, ask, title.resource.owner, Some(random));
            let (secret, run) = try_join(record, self.run_survey_under(snapshot, which, title)).await?;
            (loader.facts.secret, loader.facts.run) = (Some(secret), Some(run));
            let space =
                loader.decide(ask, &|attempt| attempt.book_space(which, pallets, load, random)).await?;
            Ok(Decision {
                value: space.0,
                stored: loader.record_space(ask, which, load, &space).await?.to_result(),
            })
        };
        match self.write(ask, &evidence, body).await? {
            Written::Now(id, receipt) => {
                Ok(Saved::now(Space::new(id, self.broker_name(), pallets, load), receipt.as_deref()))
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
        let loss = survey.lots_of(self.broker_id()).get(&(self.broker_id(), Some(id))).and_then(Lot::loss);
        let view = survey.view.without(|claim| !is_of(claim, self.broker_id(), id));
        if !is_of_version_1 && view.claims().is_empty() && survey.sheet.evicted(self.broker_id()).is_none() {
            return Err(ask.planted());
        }
        let space = |pallets| Space::new(id, self.broker_name(), pallets, load);
        let (left, trailer) =
            (sold(&view) as u16, survey.run.as_ref().map_or(&which.trailer, |run| &run.trailer));
        let stranded = self.why_stranded(trailer, which.page, survey.title.resource.owner).await;
        let stranded =
            loss.or(stranded.map_err(|trouble| trouble.under_key(ask.key()))?).filter(|_| left > 0);
        let stranded = stranded.or_else(|| was_evicted.then(|| why_evicted(trailer)));
        let current = (left != pallets || stranded.is_some()).then(|| Space { stranded, ..space(left) });
        Ok(Saved { current, ..Saved::earlier(space(pallets), height) })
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
        let written = self.submit(ask, &BY_CLAIMS, &|attempt| attempt.release_space(which, id, none())).await;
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
        Ok(self.submit(ask, &BY_CLAIMS, &|attempt| attempt.evict_space(which, broker)).await?.stored(ask)?.0)
    }

    async fn holds_space(&self, which: &Which, id: Id, since: Height) -> Result<bool, Error> {
        let survey = self.offered(&self.at_least(since).snapshot().await?, which).await?;
        Ok(survey.view.live().any(|claim| is_of(claim, self.broker_id(), id)))
    }

    async fn offered(&self, snapshot: &Snapshot, which: &Which) -> Result<RunSurvey, Error> {
        self.run_survey(snapshot, which).await?.ok_or_else(|| which.not_offered())
    }
}
