//! Space on a trailer's run. Each pallet position is a held key, so there is no counter for anyone to falsify.

use std::collections::{BTreeMap, BTreeSet};

use client::{At, Choice, Tx};
use futures::future::join;
use jiff::civil::Date;
use jiff::tz::TimeZone;
use proofs::row::Row;
use proofs::{Height, Key, Value};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};
use utoipa::ToSchema;

use crate::booking::KEYS_OFFERED_MAX;
use crate::error::{quoted, require};
use crate::freight::{from_row, json, to_value};
use crate::load::Load;
use crate::name::{Id, Name};
use crate::time::parse_day;
use crate::{Details, Error, Freight, Replaces, Saved, Taken, keys};

const PALLETS_MAX: u16 = 1000;
/// How many disjoint sets of positions one transaction offers, so that racing brokers can win in one block.
const SETS_OFFERED_MAX: usize = 8;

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
    pub details: Option<Details>,
}

/// What an owner offers.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Capacity {
    /// How many the trailer takes in all.
    #[schema(maximum = 1000, example = 26)]
    #[serde(deserialize_with = "crate::number::whole")]
    pub pallets: u16,
}

/// What a broker asks of a run.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SpaceRequest {
    #[schema(minimum = 1, maximum = 1000, example = 4)]
    #[serde(deserialize_with = "crate::number::whole")]
    pub pallets: u16,
    /// Sealed, as are the details, to this broker and the run's owner.
    #[schema(example = "L123")]
    pub load: String,
    #[schema(value_type = Option<Object>)]
    pub details: Option<Details>,
}

#[derive(Serialize, Deserialize)]
struct StoredRun {
    trailer: String,
    /// A run that shrinks gives up whichever positions are unsold, so these need not be consecutive.
    positions: BTreeSet<u16>,
}

/// A stored run that has passed every check that its owner's client should have made.
pub struct Run {
    trailer: Name,
    positions: BTreeSet<u16>,
    row: Row,
}

/// A run as a change of its size left it. A request key's row stores this, so it has no loads.
#[derive(Clone, Serialize, Deserialize)]
struct Resized {
    trailer: String,
    /// Each booking's id, holder and pallets, unless they are too many for a row.
    #[serde(deserialize_with = "if_listed")]
    bookings: Option<Vec<(Option<String>, String, u16)>>,
}

/// An earlier version stored only a number where the bookings are.
fn if_listed<'de, D: Deserializer<'de>, T: DeserializeOwned>(stored: D) -> Result<Option<T>, D::Error> {
    Ok(serde_json::from_value(Deserialize::deserialize(stored)?).ok())
}

/// Which run a request is about.
struct Which {
    trailer: Name,
    day: Date,
    key: Key,
}

impl Which {
    fn new(trailer: &str, day: &str) -> Result<Self, Error> {
        let (trailer, day) = (Name::new("trailer", trailer)?, parse_day(day)?);
        Ok(Self { key: keys::trailer_run(&trailer, day), trailer, day })
    }

    /// Every position that a run of any size may have.
    fn all_pallets(&self) -> Vec<Key> {
        (1..=PALLETS_MAX).map(|position| keys::pallet(&self.key, position)).collect()
    }

    fn pallets<'a>(&self, positions: impl IntoIterator<Item = &'a u16>) -> Vec<Key> {
        positions.into_iter().map(|position| keys::pallet(&self.key, *position)).collect()
    }

    fn pallets_in<'a>(&self, rows: &'a [Row]) -> impl Iterator<Item = &'a Row> {
        rows.iter().filter(|row| row.key.split().0.strip_suffix('/') == Some(self.key.as_str()))
    }

    fn title(&self) -> String {
        format!("the run of trailer {} on {}", self.trailer, self.day)
    }
}

impl Run {
    pub fn parse(day: Date, row: &Row) -> Option<Self> {
        let StoredRun { trailer, positions } = from_row(row)?;
        let trailer = Name::new("trailer", &trailer).ok()?;
        let is_sound = keys::trailer_run(&trailer, day) == row.key
            && positions.last().is_none_or(|last| *last <= PALLETS_MAX);
        is_sound.then(|| Self { trailer, positions, row: row.clone() })
    }

    pub fn pallets(&self) -> Vec<Key> {
        self.positions.iter().map(|position| keys::pallet(&self.row.key, *position)).collect()
    }
}

impl Freight {
    /// Offers a run that this broker will own, or changes the size of one that it owns. A run cannot shrink below
    /// what is sold.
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
        let body = |tx: Tx| async move {
            let row = tx.rows(std::slice::from_ref(&which.key)).await?.remove(0);
            if let Some(row) = row.as_ref().filter(|row| !self.wrote(row)) {
                return Err(Error::NotOwner { what: which.title(), owner: self.writer_of(row).await? });
            }
            self.check_to_come(which)?;
            let was_made = row.is_some() || Box::pin(self.claim(&tx, which.title(), &which.key)).await?;
            let old = row.as_ref().and_then(|row| Run::parse(which.day, row));
            let size = old.as_ref().map(|old| old.positions.len());
            replaces.check(row.map(|row| self.version_of(row.position.height, &size)), &which.title())?;
            let offered = match &old {
                Some(old) => Vec::from_iter(old.positions.iter().copied()),
                // Bookings outlast a run that is deleted or spoilt, which may have had any position.
                None if was_made => Vec::from_iter(1..=PALLETS_MAX),
                None => Vec::new(),
            };
            let mut positions = BTreeSet::new();
            for (position, row) in offered.iter().zip(tx.rows(&which.pallets(&offered)).await?) {
                positions.extend(row.is_some().then_some(*position));
            }
            if positions.len() > pallets.into() {
                let (count, title) = (positions.len(), which.title());
                return Err(Error::Conflict(format!(
                    "{count} pallets are sold on {title}. Have some given back first"
                )));
            }
            // The positions that were read as unsold come first, and only then any that are new to the run.
            let mut spare = offered.into_iter().chain(1..=PALLETS_MAX);
            while positions.len() < pallets.into() {
                positions.insert(spare.next().expect("there are enough positions"));
            }
            let trailer = old.as_ref().map_or(&which.trailer, |old| &old.trailer).to_string();
            // A modified client may hold a position that is new to the run.
            let spaces = self.spaces(&tx.rows(&which.pallets(&positions)).await?).await?.into_iter();
            let bookings = Some(spaces.map(|space| (space.id, space.holder, space.pallets)).collect())
                .filter(|bookings| request_key.is_none() || json(bookings).len() < Value::BYTES_MAX * 3 / 4);
            tx.put(which.key.clone(), to_value(&StoredRun { trailer: trailer.clone(), positions })?);
            Ok(vec![Resized { trailer, bookings }])
        };
        let request = (replaces.qualify("put trailer"), which.key.as_str(), pallets);
        let is_saved = |_: &_, writes: &[Row]| {
            let run =
                writes.iter().rfind(|row| row.key == which.key).and_then(|row| Run::parse(which.day, row));
            run.is_some_and(|run| run.positions.len() == usize::from(pallets))
        };
        let places = std::slice::from_ref(&which.key);
        let saved = self.write(&request, request_key, places, |_| places.to_vec(), is_saved, body).await?;
        let (Resized { trailer, bookings }, height) = (saved.value.clone(), saved.height.unwrap_or_default());
        let run = async {
            let Some(bookings) = bookings else {
                let present = self.at_least(height).trailer(&trailer, day).await.ok();
                return present.filter(|run| run.version == self.version_of(height, &pallets));
            };
            let space = |(id, holder, pallets)| Space { id, holder, pallets, load: None, details: None };
            let bookings =
                self.open_spaces(bookings.into_iter().map(space).collect(), true, height).await.ok()?;
            Some(TrailerRun {
                height: height.0,
                trailer,
                day: day.to_owned(),
                owner: self.broker_name().into(),
                pallets,
                free: unsold(pallets, &bookings),
                bookings,
                version: self.version_of(height, &pallets),
            })
        };
        Ok(saved.with(run.await.ok_or_else(|| Error::unlisted("the run's bookings"))?))
    }

    /// Books pallets on a run, all or none. Fails with [`Error::Taken`] if too few are left.
    pub async fn book_space(
        &self,
        trailer: &str,
        day: &str,
        request: &SpaceRequest,
        request_key: Option<&str>,
    ) -> Result<Saved<Space>, Error> {
        let (which, id) = (&Which::new(trailer, day)?, Id::random());
        let load = &Load::new(&request.load, request.details.as_ref())?;
        require!(request.pallets > 0, "book at least one pallet");
        let offer = async |tx: &Tx| {
            // As for a door, an old announcement may name a stolen key.
            tx.send_only_if_fresh();
            let run = self.read_run(tx, which).await?;
            self.check_to_come(which)?;
            let (pallets, mut takes, mut sets) = (run.pallets(), Vec::new(), 0);
            let wanted = usize::from(request.pallets);
            let owner = self.writer_of(&run.row).await?;
            let (title, places) = (which.title(), [&pallets[..], &self.announcements(&owner)].concat());
            let (read, owned) =
                join(tx.prefetch(&places), Box::pin(self.check_owner(&title, &run.row))).await;
            owned.and(Ok(read?))?;
            tx.may_drop_fallbacks();
            for pallet in &pallets {
                takes.push(pallet.clone());
                if takes.len() == wanted && sets < SETS_OFFERED_MAX && sets * wanted < KEYS_OFFERED_MAX {
                    let choice = Choice { takes: takes.clone(), value: id.to_value(), also: Vec::new() };
                    match tx.choose(choice, &[]).await? {
                        Some(sold) => takes.retain(|pallet| *pallet != sold),
                        None => (takes, sets) = (Vec::new(), sets + 1),
                    }
                }
            }
            if sets == 0 {
                let sold = tx.rows(&pallets).await?;
                let left = sold.iter().filter(|row| row.is_none()).count();
                let why = format!("{} has {left} of its {} pallets left", which.title(), pallets.len());
                let holders = self.spaces(&sold).await?.into_iter().map(|space| space.holder).collect();
                return Err(Error::Taken(Taken::new(why, holders)));
            }
            self.put_load(tx, id, load, self.recipients(tx, run.row.writer.broker).await?).await?;
            Ok(vec![id.to_string(); sets])
        };
        let offer = &offer;
        let body = |tx: Tx| async move { Self::settle(offer(&tx).await, request_key) };
        let named = ("book space", which.key.as_str(), request);
        let prefetch = [which.key.clone(), keys::load(self.broker_name(), id)];
        let is_booked = |result: &Result<String, Taken>, writes: &[Row]| {
            let Ok(id) = result else { return true };
            let taken =
                which.pallets_in(writes).filter(|row| Id::parse(id).is_some_and(|id| self.holds(row, id)));
            taken.count() == usize::from(request.pallets)
        };
        let saved =
            self.write(&named, request_key, &prefetch, |_| which.all_pallets(), is_booked, body).await?;
        let (id, (load, details)) =
            (saved.value.clone().map_err(Error::Taken)?, Load::split(Some(load.clone())));
        let holder = self.broker_name().into();
        Ok(saved.with(Space { id: Some(id), holder, pallets: request.pallets, load, details }))
    }

    /// Gives back all the pallets of this broker's booking `id`.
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
        let body = |tx: Tx| async move {
            let pallets = self.read_run(&tx, which).await?.pallets();
            // Other brokers' pallets are not depended on, so their bookings cannot hold up a release.
            let at = tx.height().expect("the run has been read");
            let read =
                if pallets.is_empty() { Vec::new() } else { self.client().get_at(&pallets, at).await?.rows };
            let own = read.iter().filter_map(|proven| proven.row()).filter(|row| self.holds(row, id));
            let own: Vec<_> = own.map(|row| row.key.clone()).collect();
            if tx.rows(&own).await?.is_empty() {
                // The booking may be newer than the read, so the refusal does depend on them.
                tx.rows(&pallets).await?;
                return Err(none());
            }
            own.into_iter().for_each(|pallet| tx.delete(pallet));
            Ok(vec![()])
        };
        let request = ("release space", which.key.as_str(), id.to_string());
        let is_released = |(): &_, writes: &[Row]| {
            which.pallets_in(writes).any(|row| row.value.is_none())
                && !which.pallets_in(writes).any(|row| self.holds(row, id))
        };
        self.write(
            &request,
            request_key,
            std::slice::from_ref(&which.key),
            |()| which.all_pallets(),
            is_released,
            body,
        )
        .await
    }

    /// A run and its bookings, with the loads that this broker may open.
    pub async fn trailer(&self, trailer: &str, day: &str) -> Result<TrailerRun, Error> {
        let which = Which::new(trailer, day)?;
        let (row, height) = self.row(&which.key).await?;
        let run = self.run(&which, row).await?;
        let mut places = run.pallets();
        places.push(which.key);
        let read = self.client().get_at(&places, height).await?;
        let rows =
            read.rows[..run.positions.len()].iter().map(|proven| proven.value().and(proven.row().cloned()));
        let bookings = self.spaces(&Vec::from_iter(rows)).await?;
        let bookings = self.open_spaces(bookings, self.wrote(&run.row), height).await?;
        let pallets = run.positions.len() as u16;
        Ok(TrailerRun {
            height: height.0,
            trailer: run.trailer.to_string(),
            day: day.to_owned(),
            owner: self.writer_of(&run.row).await?,
            pallets,
            free: unsold(pallets, &bookings),
            bookings,
            version: self.version_of(run.row.position.height, &pallets),
        })
    }

    /// Every run on `day`, whoever owns it.
    pub async fn trailers(&self, day: &str) -> Result<TrailerRuns, Error> {
        let day = parse_day(day)?;
        let parse = |row: Row| {
            Run::parse(day, &row)
                .map(|run| (run.trailer.to_string(), row.writer.broker, run.positions.len() as u16))
        };
        let (runs, height) =
            self.client().sift(&keys::trailer_runs(day), None, At::AtLeast(self.floor()), parse).await?;
        let mut trailers = Vec::new();
        for (trailer, owner, pallets) in runs {
            trailers.push(TrailerEntry {
                trailer,
                owner: self.client().broker_name(owner).await?.to_string(),
                pallets,
            });
        }
        Ok(TrailerRuns { height: height.0, trailers })
    }

    /// A run has no time zone, so its day is past only once that day has ended everywhere.
    fn check_to_come(&self, which: &Which) -> Result<(), Error> {
        let earliest_today = self.now().minus(12 * 60).wall_clock(&TimeZone::UTC).date();
        require!(which.day >= earliest_today, "{} is in the past", which.day);
        Ok(())
    }

    async fn read_run(&self, tx: &Tx, which: &Which) -> Result<Run, Error> {
        self.run(which, tx.rows(std::slice::from_ref(&which.key)).await?.remove(0)).await
    }

    async fn run(&self, which: &Which, row: Option<Row>) -> Result<Run, Error> {
        let row = row.ok_or_else(|| Error::NotFound(format!("no one offers {}", which.title())))?;
        match Run::parse(which.day, &row) {
            Some(run) => Ok(run),
            None => {
                let (owner, title) = (self.writer_of(&row).await?, which.title());
                Err(Error::Conflict(format!("{owner} holds {title}, and has not made it usable")))
            }
        }
    }

    /// Groups the positions that are held by holder and id.
    async fn spaces(&self, pallets: &[Option<Row>]) -> Result<Vec<Space>, Error> {
        let mut counts = BTreeMap::<_, u16>::new();
        for row in pallets.iter().flatten() {
            *counts.entry((row.writer.broker, row.value.as_ref().and_then(Id::held_in))).or_default() += 1;
        }
        let mut spaces = Vec::new();
        for ((holder, id), pallets) in counts {
            let holder = self.client().broker_name(holder).await?.to_string();
            spaces.push(Space {
                id: id.map(|id| id.to_string()),
                holder,
                pallets,
                load: None,
                details: None,
            });
        }
        Ok(spaces)
    }

    /// `spaces` with the loads that this broker may open, which is all of them if it owns their run.
    async fn open_spaces(
        &self,
        mut spaces: Vec<Space>,
        is_owner: bool,
        since: Height,
    ) -> Result<Vec<Space>, Error> {
        let place = |space: &Space| {
            let id = space.id.as_deref().filter(|_| is_owner || space.holder == self.broker_name())?;
            let holder = space.holder.parse::<proofs::registry::Name>().ok()?;
            Some(keys::load(&holder, Id::parse(id)?))
        };
        let places = Vec::from_iter(spaces.iter().map(place));
        for (space, load) in spaces.iter_mut().zip(self.loads(&places, since).await?) {
            (space.load, space.details) = Load::split(load);
        }
        Ok(spaces)
    }
}

fn unsold(pallets: u16, bookings: &[Space]) -> u16 {
    bookings.iter().fold(pallets, |left, space| left.saturating_sub(space.pallets))
}
