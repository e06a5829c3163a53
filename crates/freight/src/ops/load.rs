//! A booking's load and details, which are sealed to its broker and to the owner of the facility or the trailer.

use std::sync::Arc;
use std::time::Duration;

use proofs::row::Row;
use proofs::{BrokerId, Height, Key, PeerKey, Value};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};

use crate::error::require;
use crate::holding::{Details, DetailsText};
use crate::model::booked::Booked;
use crate::model::keys;
use crate::model::name::{Id, Name};
use crate::model::pair::PairKeys;
use crate::{Error, Freight, Keyring, SealingKey};

pub(crate) const LOAD_BYTES_MAX: usize = 200;
const DETAILS_BYTES_MAX: usize = 8 << 10;
/// JSON parsers give up at about 128 levels, and details lie a few levels down in an answer.
const DETAILS_DEPTH_MAX: usize = 32;
/// A sealed load's length shows only how many of these it fills, or that it fits in half of one, as most do.
const PADDING_BYTES: usize = 256;
/// A rival decides how many loads a day has and how large they are, so no one deadline covers more than these.
const READ_AT_ONCE: usize = 256;
/// How long one listing looks in old blocks for records that have been written over. A rival can write over its own.
const SEARCH_TIME_MAX: Duration = Duration::from_secs(5);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Load {
    pub load: String,
    pub details: DetailsText,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub load_type: Option<String>,
}

fn depth(value: &serde_json::Value) -> usize {
    match value {
        serde_json::Value::Array(items) => 1 + items.iter().map(depth).max().unwrap_or(0),
        serde_json::Value::Object(fields) => 1 + fields.values().map(depth).max().unwrap_or(0),
        _ => 0,
    }
}

/// A whole number beyond 64 bits has been rounded by the time that it is parsed.
fn may_be_rounded(value: &serde_json::Value) -> bool {
    match value {
        serde_json::Value::Array(items) => items.iter().any(may_be_rounded),
        serde_json::Value::Object(fields) => fields.values().any(may_be_rounded),
        _ => value.is_f64() && value.as_f64().is_some_and(|number| number.abs() >= 2f64.powi(63)),
    }
}

impl Load {
    pub fn new(load: &str, details: Option<&Details>) -> Result<Self, Error> {
        let load = Self::within_limits(load, details)?;
        require!(
            !details.into_iter().flat_map(Details::values).any(may_be_rounded),
            "a number in the details is too large to be kept exactly: put it in quotes"
        );
        Ok(load)
    }

    fn within_limits(load: &str, details: Option<&Details>) -> Result<Self, Error> {
        let load = Self {
            load: load.to_owned(),
            details: details.unwrap_or(&Details::new()).into(),
            load_type: None,
        };
        require!(
            !load.load.trim().is_empty() && load.load.len() <= LOAD_BYTES_MAX,
            "a load is named in 1 to {LOAD_BYTES_MAX} bytes: put the rest in its details"
        );
        require!(
            load.details.as_str().len() <= DETAILS_BYTES_MAX,
            "details take at most {DETAILS_BYTES_MAX} bytes of JSON: leave some out"
        );
        require!(
            details.into_iter().flat_map(Details::values).all(|value| depth(value) < DETAILS_DEPTH_MAX),
            "details nest at most {DETAILS_DEPTH_MAX} deep: flatten them"
        );
        Ok(load)
    }

    /// A modified client can seal anything, so what is opened is held to the same limits.
    pub fn parse(text: &[u8]) -> Option<Self> {
        let Self { load, details, load_type } = serde_json::from_slice(text).ok()?;
        Self::within_limits(&load, Some(&details.parse())).ok()?.of_type(load_type.as_deref()).ok()
    }

    pub fn of_type(self, load_type: Option<&str>) -> Result<Self, Error> {
        let name = load_type.map(|name| Name::new("load type", name)).transpose()?;
        Ok(Self { load_type: name.map(|name| name.folded().into()), ..self })
    }

    pub fn type_name(&self) -> Option<Name> {
        Name::new("load type", self.load_type.as_ref()?).ok()
    }

    /// An owner's reason is sealed and opened as a load of that name is. A blank one is no reason.
    pub fn of_reason(reason: Option<&str>) -> Result<Option<Self>, Error> {
        let Some(reason) = reason.map(str::trim).filter(|reason| !reason.is_empty()) else { return Ok(None) };
        require!(reason.len() <= LOAD_BYTES_MAX, "a reason has at most {LOAD_BYTES_MAX} bytes");
        Self::new(reason, None).map(Some)
    }

    pub fn seal(&self, place: &Key, pairs: &PairKeys, own: &SealingKey, owner: PeerKey) -> Value {
        let mut text = crate::json::json(self).into_bytes();
        let step = if text.len() <= PADDING_BYTES / 2 { PADDING_BYTES / 2 } else { PADDING_BYTES };
        text.resize(text.len().next_multiple_of(step), b' ');
        pairs.seal(place, &text, own, owner)
    }

    /// The fields of an answer, which are null for a load that this broker cannot open.
    pub fn split(load: Option<Self>) -> (Option<String>, Option<DetailsText>) {
        load.map(|Self { load, details, .. }| (load, details)).unzip()
    }
}

/// Each of version 1's loads takes a key exchange, so small ones are remembered. A rival can make any load take one, so many
/// are opened on a few other threads, where they hold up no booking.
async fn open_each(
    freight: Freight,
    keyring: Arc<Keyring>,
    sealed: &[Option<(Key, Value)>],
) -> Vec<Option<Load>> {
    const INLINE_MAX: usize = 64;
    const REMEMBERED_BYTES_MAX: usize = 1024;
    const THREADS: usize = 4;
    let open = move |each: &Option<(Key, Value)>| {
        let (place, sealed) = each.as_ref()?;
        if let Some(text) = freight.known().pairs.open(place, sealed, keyring.keys()) {
            return Load::parse(&text);
        }
        let (known, digest) = (&freight.known().loads, proofs::Hash::of("opened load", &(place, sealed)));
        if let Some(text) = known.get(&digest) {
            return Load::parse(&text);
        }
        let text = keyring.open(place, sealed)?;
        if text.len() <= REMEMBERED_BYTES_MAX {
            known.put(digest, text.trim_ascii_end().into());
        }
        Load::parse(&text)
    };
    if sealed.iter().flatten().count() <= INLINE_MAX {
        return sealed.iter().map(open).collect();
    }
    let spawn = |some: &[_]| {
        let (some, open) = (some.to_vec(), open.clone());
        tokio::task::spawn_blocking(move || Vec::from_iter(some.iter().map(open)))
    };
    let parts = Vec::from_iter(sealed.chunks(sealed.len().div_ceil(THREADS)).map(spawn));
    let parts = futures::future::join_all(parts).await;
    parts.into_iter().flat_map(|part| part.expect("the runtime outlasts its tasks")).collect()
}

impl Freight {
    /// The record that the key of `newest` first held. A stolen key may have deleted it since, or written over it. There is none if
    /// the log proves that it is lost, as after an import. A block that cannot be fetched is an error.
    pub(crate) async fn first_record(&self, newest: &Row) -> Result<Option<Booked>, Error> {
        match Box::pin(self.client().first_row(newest)).await {
            Err(client::Error::Unsettled { .. }) => Ok(None),
            first => Ok(first?.as_ref().and_then(Booked::parse)),
        }
    }

    /// Opens the load that each of `bookings`, which are a holder and its id, was made with. That never changes, so any height since its
    /// booking will do.
    pub(crate) async fn loads(
        &self,
        bookings: &[Option<(BrokerId, Id)>],
        since: Height,
    ) -> Result<Vec<Option<Load>>, Error> {
        let (mut sealed, mut search_ends) = (Vec::new(), None);
        for some in Vec::from_iter(bookings.iter().flatten().copied()).chunks(READ_AT_ONCE) {
            sealed.extend(self.sealed_loads(some, since.max(self.floor()), &mut search_ends).await?);
        }
        let mut loads = self.open_loads(sealed).await?.into_iter();
        Ok(bookings.iter().map(|booking| booking.and_then(|_| loads.next()?)).collect())
    }

    /// Opens each sealed load, which comes with the key that it is bound to.
    pub(crate) async fn open_loads(
        &self,
        sealed: Vec<Option<(Key, Value)>>,
    ) -> Result<Vec<Option<Load>>, Error> {
        let loads = open_each(self.clone(), self.keyring(), &sealed).await;
        if loads.iter().flatten().count() == sealed.iter().flatten().count() {
            return Ok(loads);
        }
        let keyring = self.refresh_keyring().await?;
        Box::pin(self.secret().check_granted(self.client(), self.broker_name(), &keyring)).await?;
        Ok(open_each(self.clone(), keyring, &sealed).await)
    }

    /// Each sealed load, with the key that it is bound to. Version 1 gave a load a row of its own.
    async fn sealed_loads(
        &self,
        bookings: &[(BrokerId, Id)],
        since: Height,
        search_ends: &mut Option<Instant>,
    ) -> Result<Vec<Option<(Key, Value)>>, Error> {
        let (mut places, mut sealed) = (Vec::new(), Vec::new());
        for (holder, id) in bookings {
            let holder = self.client().broker_name(*holder).await?;
            places.extend([keys::record(&holder, *id), keys::load(&holder, *id)]);
        }
        let rows = self.client().get(&places, since).await?.rows;
        for ([record, old], (holder, _)) in rows.as_chunks().0.iter().zip(bookings) {
            let mut booked = record.row().and_then(Booked::parse);
            if let Some(newest) =
                record.row().filter(|row| booked.is_none() && row.position.height > Height(0))
            {
                if *holder == self.broker_id() {
                    booked = self.first_record(newest).await?;
                } else {
                    // A rival must not be able to stop an owner's lists by writing over its own record.
                    let deadline = *search_ends.get_or_insert_with(|| Instant::now() + SEARCH_TIME_MAX);
                    if Instant::now() < deadline {
                        booked = timeout_at(deadline, self.first_record(newest))
                            .await
                            .ok()
                            .and_then(|found| found.ok()?);
                    }
                }
            }
            let old = old.value().map(|value| (old.key().clone(), value.clone()));
            sealed.push(booked.map(|booked| (record.key().clone(), booked.sealed)).or(old));
        }
        Ok(sealed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sealed_load_that_would_break_an_answer_is_unreadable() {
        let nested = |depth| {
            format!(r#"{{"load": "L", "details": {{"a": {}{}}}}}"#, "[".repeat(depth), "]".repeat(depth))
        };
        assert!(Load::parse(nested(31).as_bytes()).is_some());
        assert!(Load::parse(nested(124).as_bytes()).is_none());
    }

    #[test]
    fn a_fraction_in_the_details_keeps_its_last_digit() {
        for latitude in (1..100).map(|step| 41.0 + 1.0 / f64::from(step)) {
            let text = format!(r#"{{"load": "L", "details": {{"latitude": {latitude}}}}}"#);
            assert_eq!(Load::parse(text.as_bytes()).unwrap().details.parse()["latitude"], latitude);
        }
    }
}
