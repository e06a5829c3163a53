//! What makes a batch one request under its key.
//!
//! A row's marker is named by what the row asks for. So that a repeat finds those markers, more are stored before any row is
//! booked. The [binding](super::binding) holds the key to all that names them. The key's own marker holds it to the rows as older
//! releases read them. One for each facility keeps the time zone by which those rows were first read.

use std::sync::OnceLock;

use client::{FirstUse, RequestKey, Tx};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use jiff::tz::TimeZone;
use proofs::Hash;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::Instant;

use crate::model::ask::{Ask, Decision};
use crate::model::name::Name;
use crate::model::zone;
use crate::ops::limited::{AT_ONCE, outwait_overload};
use crate::ops::write::BY_CLAIMS;
use crate::rules::order::{Order, ask_of_row};
use crate::sheet::row::{Typed, key_of_row, weeks_later};
use crate::{Error, Freight};

/// A facility's time zones by name, of which the last is the present one, or else why it has none.
pub type Zones = Result<Vec<String>, Error>;

/// A time zone's name, and a digest of the offsets that it gave to a batch's times.
type Clocks = (String, String);

#[derive(Clone, Copy)]
pub struct BatchKey<'a> {
    pub freight: &'a Freight,
    pub key: &'a str,
    pub weeks: u32,
    pub gives_up_at: &'a OnceLock<Instant>,
}

/// The same for the same rows in any order.
pub fn digest_of(rows: impl IntoIterator<Item = Hash>) -> Hash {
    let mut digests = Vec::from_iter(rows);
    digests.sort_unstable_by_key(|digest| digest.0);
    Hash::of("rows", &digests)
}

impl BatchKey<'_> {
    /// The zone by which `rows`, which are all that the batch has at `facility`, were first read. If there was no such facility
    /// then, that refusal is final.
    pub async fn zone(self, facility: &Name, zones: &Zones, rows: &[&Typed]) -> Result<TimeZone, Error> {
        let key = self.of_part(facility.folded())?;
        let ask = &Ask::of(Some(&key), &"clocks")?;
        let (name, offsets): Clocks = match self.kept(ask).await? {
            Some(stored) => serde_json::from_slice(&stored).map_err(|_| self.reused())?,
            None => {
                let clocks = match zones {
                    Ok(names) => Ok(self.first_clocks(names, rows).await?),
                    Err(missing @ Error::NotFound(_)) => Err(missing.clone()),
                    // The plan may have been usable when a program that kept no zone booked these rows.
                    Err(trouble) => return Err(trouble.clone().under_key(Some(self.key))),
                };
                self.keep(ask, &clocks).await?
            }
        };
        let differs = || {
            format!("this program's rules for the time zone {name} are not those that first read the batch")
        };
        let zone = zone::named(&name).ok().filter(|zone| self.offsets(zone, rows) == offsets);
        zone.ok_or_else(|| client::Error::unsettled(differs()).into())
    }

    /// The present clocks, unless rows were stored by earlier ones. Release 9647447a kept no zone.
    async fn first_clocks(self, names: &[String], rows: &[&Typed]) -> Result<Clocks, Error> {
        let (mut name, earlier) = names.split_last().expect("a plan has a zone");
        for old in earlier {
            let zone = &zone::named(old)?;
            let mut looks = Vec::new();
            for row in rows {
                for order in (0..self.weeks).flat_map(|week| row.order(week, zone)) {
                    looks.push(self.has_ended(order).boxed());
                }
            }
            if stream::iter(looks).buffer_unordered(AT_ONCE).try_any(std::future::ready).await? {
                name = old;
                break;
            }
        }
        Ok((name.clone(), self.offsets(&zone::named(name)?, rows)))
    }

    pub async fn has_ended(self, order: Order) -> Result<bool, Error> {
        let key = key_of_row(&order, Some(self.key))?;
        match self.kept(&ask_of_row(&order, key.as_deref())?).await {
            Err(trouble) if trouble.kind() == client::Kind::Unknown => Err(trouble),
            ended => Ok(!matches!(ended, Ok(None))),
        }
    }

    /// Rivals can read this, so it tells nothing of the times themselves.
    fn offsets(self, zone: &TimeZone, rows: &[&Typed]) -> String {
        let times = rows.iter().flat_map(|row| row.times());
        let read = times.flat_map(|time| (0..self.weeks).flat_map(|week| weeks_later(time, week, zone)));
        let mut offsets = Vec::from_iter(read.map(|time| time[time.len() - "+00:00".len()..].to_owned()));
        offsets.sort_unstable();
        Hash::of("offsets", &offsets).to_string()
    }

    pub fn of_part(self, part: &str) -> Result<String, Error> {
        Ok(Hash::of("part of a batch", &(RequestKey::parse(self.key)?.as_str(), part)).to_string())
    }

    /// The transaction of a batch's own marker says nothing of whether its rows were saved.
    pub fn reused(self) -> Error {
        client::Error::key_reused(Some(self.key), FirstUse::Unknown).into()
    }

    /// The result or the refusal that the marker of `ask` holds, if there is one.
    pub async fn kept(self, ask: &Ask<'_>) -> Result<Option<Vec<u8>>, Error> {
        let recalled = outwait_overload(self.gives_up_at, || self.freight.recall(ask).boxed()).await?;
        Ok(recalled.map(|(stored, _)| stored))
    }

    /// Stores `ending` in the marker of `ask`, unless that has one, and gives what the marker then holds.
    pub async fn keep<T>(self, ask: &Ask<'_>, ending: &Result<T, Error>) -> Result<T, Error>
    where
        T: Clone + Serialize + DeserializeOwned + Send + Sync,
    {
        let body = |_: Tx| std::future::ready(ending.clone().map(|it| Decision::storing(it.clone(), &it)));
        match outwait_overload(self.gives_up_at, || self.freight.write(ask, &BY_CLAIMS, body).boxed()).await {
            // Such a log books nothing, and each row's own marker still has its answer.
            Err(Error::Client(client::Error::Closed)) => ending.clone(),
            Err(trouble) if trouble.awaits_upgrade() => ending.clone().map_err(|_| trouble),
            Err(Error::Client(client::Error::KeyReused { .. })) => Err(self.reused()),
            written => Ok(written?.stored(ask)?.0.value),
        }
    }
}
