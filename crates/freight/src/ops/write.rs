//! How every freight write is made. The client owns each retry: a body reads, and gives its claims or a refusal.

use std::sync::OnceLock;

use client::{Evidence, FirstUse, MarkerPlace, RequestKey, Tx};
use futures::future::{BoxFuture, try_join};
use parking_lot::Mutex;
use proofs::claims::Refusal;
use proofs::outcome::Receipt;
use proofs::{Height, Position, Rule, Time};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::json::json;
use crate::ops::same::respell_numbers;
use crate::{Error, Freight};

const NOT_UPGRADED: &str = "the federation still runs protocol version 1, under which this program only reads freight. \
    Finish the upgrade by running `harborline upgrade ready` for each peer, and then send the same request again";

/// How a request key starts that no caller chose.
const GENERATED: &str = "harborline-generated:";
/// How the key starts of a request that [must be its load's first](Ask::must_be_first).
const FIRST: &str = "harborline-first:";

/// For a result that the caller holds to the claims itself.
pub const BY_CLAIMS: Evidence<Vec<u8>> =
    Evidence { places: &|_| Vec::new(), is_borne_out: &|_, _| Some(true) };

/// What a write came to.
#[derive(Clone, Debug)]
pub struct Saved<T> {
    pub value: T,
    /// The certified block that holds the write. There is none if nothing needed writing.
    pub height: Option<Height>,
    /// Whether an earlier call had made the write: one with the same request key, or else one that made the very same
    /// appointment.
    pub is_repeat: bool,
    /// For a repeated booking or move, the booking as it is now, unless that is still `value`. It may have been moved,
    /// cancelled or stranded. Space that has been given back has no pallets.
    pub current: Option<T>,
}

/// A request, as its key knows it. Rivals see only digests of these, which are keyed with the broker's secret.
pub struct Ask<'a> {
    pub key: Option<RequestKey<'a>>,
    /// Another key under which the same request may have been made. Any other request under that one is ignored.
    pub alias: Option<RequestKey<'a>>,
    /// The same for every spelling of the request's names and times.
    pub parsed: String,
    /// The same for every spelling of its numbers too, if that differs.
    respelled: Option<String>,
    /// What its marker knows it by, if that is not `parsed`.
    pub misread: Option<String>,
    /// What protocol version 1 digested.
    pub as_typed: String,
    /// Whether the request seals a load, or names a marker, under the sealing key.
    pub uses_sealing_key: bool,
    /// Whether it makes several bookings, whose records then lie apart from its marker.
    books_several: bool,
    /// The key with the white space that version 1 saved around it, once that has been searched for.
    pub padded_key: OnceLock<Option<String>>,
    /// The answer, unless the request turns out to be a repeat.
    pub refusal: Option<Error>,
}

/// What a body has decided.
pub struct Decision<T> {
    pub value: T,
    /// What a request key's marker keeps for a repeat. Rivals can read it.
    pub stored: Vec<u8>,
}

pub enum Written<T> {
    /// There is no receipt if nothing needed writing.
    Now(T, Option<Box<Receipt>>),
    /// What an earlier call with the same request key stored, and where.
    Earlier(Vec<u8>, Position),
}

impl<T> Saved<T> {
    pub(crate) fn now(value: T, receipt: Option<&Receipt>) -> Self {
        Self { value, height: receipt.map(|it| it.position().height), is_repeat: false, current: None }
    }

    pub(crate) fn earlier(value: T, height: Height) -> Self {
        Self { value, height: Some(height), is_repeat: true, current: None }
    }

    pub(crate) fn with<U>(self, value: U) -> Saved<U> {
        Saved { value, height: self.height, is_repeat: self.is_repeat, current: None }
    }
}

impl<'a> Ask<'a> {
    pub fn new(
        request_key: Option<&'a str>,
        parsed: &impl Serialize,
        as_typed: &impl Serialize,
    ) -> Result<Self, Error> {
        let mut parsed = serde_json::json!(parsed);
        parsed.sort_all_objects();
        let text = parsed.to_string();
        let key = request_key.map(RequestKey::parse).transpose()?;
        let uses_sealing_key = key.is_some();
        Ok(Self {
            key,
            alias: None,
            parsed: text,
            respelled: respell_numbers(&mut parsed).then(|| parsed.to_string()),
            misread: None,
            as_typed: json(as_typed),
            uses_sealing_key,
            books_several: false,
            padded_key: OnceLock::new(),
            refusal: None,
        })
    }

    /// A request of a kind that protocol version 1 did not have.
    pub fn of(request_key: Option<&'a str>, parsed: &impl Serialize) -> Result<Self, Error> {
        Self::new(request_key, parsed, parsed)
    }

    /// For a request that seals a load. An old announcement may name a stolen key, and even a transaction that conflicts
    /// is seen. So the sealing keys must be proved fresh, unless their brokers allow a [`client::Lease`].
    pub fn sealing(self) -> Self {
        Self { uses_sealing_key: true, ..self }
    }

    pub fn booking_several(self) -> Self {
        Self { books_several: true, ..self.sealing() }
    }

    /// The key whose hash is the id of the request's one booking.
    pub fn naming_key(&self) -> Option<&RequestKey<'a>> {
        self.key.as_ref().filter(|_| !self.books_several)
    }

    /// Whether it may repeat a request that had no key, or another key. A key that a library has made up covers only that
    /// library's own retries.
    pub fn looks_for_twins(&self) -> bool {
        self.key().is_none_or(|key| key.starts_with(GENERATED))
    }

    /// Whether it is refused if its load has a door at that facility already, or pallets on that run. The key says so, and
    /// not the body, so that a gateway of any release can answer a repeat.
    pub fn must_be_first(&self) -> bool {
        self.key().is_some_and(|key| key.starts_with(FIRST))
    }

    pub fn as_marked(&self) -> &String {
        self.misread.as_ref().unwrap_or(&self.parsed)
    }

    /// Each text by which its marker may know it. A new marker has the first.
    pub fn forms(&self, respells_numbers: bool) -> Vec<&String> {
        let mut forms = Vec::from_iter(
            [self.as_marked()].into_iter().chain(self.respelled.iter().filter(|_| self.misread.is_none())),
        );
        if respells_numbers {
            forms.reverse();
        }
        forms
    }

    pub fn key(&self) -> Option<&str> {
        self.key.as_ref().map(RequestKey::as_str)
    }

    /// The ending of a repeat whose stored result the claims do not bear out. A stolen key has planted it, or has hidden
    /// the booking that it tells of.
    pub fn planted(&self) -> Error {
        client::Error::key_reused(self.key(), FirstUse::Unknown).into()
    }

    /// The ending of a repeat that met `trouble` while it looked up its stored result.
    pub fn unverified(&self, trouble: Error) -> Error {
        if matches!(trouble, Error::NotFound(_)) { self.planted() } else { trouble.under_key(self.key()) }
    }
}

/// The request key of transaction `nth` of a request that takes several.
pub fn key_of_part(request_key: Option<&str>, nth: usize) -> Result<Option<String>, Error> {
    let Some(key) = request_key.map(RequestKey::parse).transpose()? else { return Ok(None) };
    let derived = || proofs::Hash::of("part of a request", &(key.as_str(), nth as u64)).to_string();
    Ok(Some(if nth == 0 { key.as_typed().into() } else { derived() }))
}

impl<T> Decision<T> {
    pub fn storing(value: T, stored: &impl Serialize) -> Self {
        Self { value, stored: json(stored).into() }
    }
}

impl<T: DeserializeOwned> Written<T> {
    /// The result and the position of a write that always sends a transaction, and stores its whole result.
    pub fn stored(self, ask: &Ask) -> Result<(Saved<T>, Position), Error> {
        match self {
            Self::Now(value, receipt) => {
                let receipt = receipt.expect("a transaction was sent");
                Ok((Saved::now(value, Some(&receipt)), receipt.position()))
            }
            Self::Earlier(stored, position) => {
                let value = serde_json::from_slice(&stored).map_err(|_| ask.planted())?;
                Ok((Saved::earlier(value, position.height), position))
            }
        }
    }
}

impl Freight {
    /// Runs `body` as one transaction, afresh after each conflict. If `body` fails, none of its writes is made. Under a
    /// request key its refusal is stored in the clear, so that must hold no load.
    pub(crate) async fn write<T, F>(
        &self,
        ask: &Ask<'_>,
        evidence: &Evidence<'_, Vec<u8>>,
        body: impl Fn(Tx) -> F,
    ) -> Result<Written<T>, Error>
    where
        F: Future<Output = Result<Decision<T>, Error>>,
    {
        let is_upgraded = self.is_upgraded().await.map_err(|trouble| trouble.under_key(ask.key()))?;
        let refusal =
            &ask.refusal.clone().or_else(|| (!is_upgraded).then(|| Error::Conflict(NOT_UPGRADED.into())));
        let (body, decided) = (&body, &Mutex::new(None));
        let attempt = |tx: Tx| async move {
            // A request key that version 1 stored is still answered, and this refusal is never stored.
            if let Some(refusal) = refusal {
                return Err(client::Error::unsettled(refusal));
            }
            match body(tx.clone()).await {
                Ok(Decision { value, stored }) => {
                    *decided.lock() = Some(value);
                    Ok(vec![stored])
                }
                Err(Error::Client(trouble)) => Err(trouble),
                Err(refusal) if ask.key.is_some() => Err(client::Error::Declined(refusal.into_stored())),
                Err(refusal) => {
                    if ask.uses_sealing_key {
                        tx.require_fresh()?;
                    }
                    Err(client::Error::Declined(json(&refusal)))
                }
            }
        };
        let namer = |tx: Tx| -> BoxFuture<Result<Vec<MarkerPlace>, client::Error>> {
            Box::pin(async move {
                let key = ask.key.as_ref().expect("only a request with a key is named");
                self.places_with_alias(&tx, key, ask).await.map_err(|trouble| match trouble {
                    Error::Client(trouble) => trouble,
                    trouble => client::Error::unsettled(trouble),
                })
            })
        };
        let request = self.broker().request().named_by(&namer).min_height(self.floor());
        let request = ask.key.iter().map(RequestKey::as_typed).fold(request, client::Request::key);
        let request = self.proof().into_iter().fold(request, client::Request::fresh_by);
        let request = if ask.uses_sealing_key && is_upgraded { self.to_seal(request) } else { request };
        match request.offer(&(), &[], evidence, attempt).await {
            Ok(client::Done { value, position: Some(position), is_repeat: true, .. }) => {
                Ok(Written::Earlier(value, position))
            }
            Ok(done) => {
                let value = decided.lock().take().expect("the last attempt decided");
                Ok(Written::Now(value, done.receipt.map(Box::new)))
            }
            Err(client::Error::Declined(stored)) => {
                Err(serde_json::from_str(&stored).unwrap_or(client::Error::Declined(stored).into()))
            }
            Err(trouble @ client::Error::ClaimDenied(Refusal::Lapsed)) => {
                let closing = self.closing_before(Time(u64::MAX)).await;
                let closing = closing.map_err(|trouble| trouble.under_key(ask.key()))?;
                Err(closing.map_or(trouble, |_| client::Error::Closed).into())
            }
            Err(trouble) => {
                let refusal = refusal.clone().filter(|refusal| trouble == client::Error::unsettled(refusal));
                // Another call under this key may yet be saved: by a program of version 1, or after the switch.
                let may_be_overtaken = ask.key.is_some() && !is_upgraded;
                Err(refusal.filter(|_| !may_be_overtaken).unwrap_or(trouble.into()))
            }
        }
    }

    async fn places_with_alias(
        &self,
        tx: &Tx,
        key: &RequestKey<'_>,
        ask: &Ask<'_>,
    ) -> Result<Vec<MarkerPlace>, Error> {
        let Some(alias) = &ask.alias else { return self.marker_places(tx, key, ask).await };
        let both = try_join(self.marker_places(tx, key, ask), self.marker_places(tx, alias, ask));
        let (own, others) = Box::pin(both).await?;
        Ok(Box::pin(MarkerPlace::with_alias(tx, own, others)).await?)
    }

    /// Runs `body` as [`Self::write`] does, and sends nothing that it decides. A refusal is still stored under a request key.
    pub(crate) async fn rehearse<T, F>(
        &self,
        ask: &Ask<'_>,
        body: impl Fn(Tx) -> F,
    ) -> Result<Written<T>, Error>
    where
        F: Future<Output = Result<Decision<T>, Error>>,
    {
        let (body, decided, unsent) =
            (&body, &Mutex::new(None), &client::Error::unsettled("nothing has been sent"));
        let stopping = |tx: Tx| async move {
            let Decision { value, .. } = body(tx).await?;
            *decided.lock() = Some(value);
            Err(unsent.clone().into())
        };
        match self.write(ask, &BY_CLAIMS, stopping).await {
            Err(Error::Client(trouble)) if trouble == *unsent => {
                Ok(Written::Now(decided.lock().take().expect("the last attempt decided"), None))
            }
            ended => ended,
        }
    }

    /// Whether a new marker knows `1200.0` as `1200`. Release 0.2.0 would take a repeat of that request for another request.
    pub(crate) fn respells_numbers(&self) -> bool {
        self.client().tip().protocol.has(Rule::RespelledNumbers)
    }

    async fn is_upgraded(&self) -> Result<bool, Error> {
        let is_upgraded = || self.client().tip().protocol.has(Rule::Claims);
        if !is_upgraded() {
            self.client().fresh_height().await?;
        }
        Ok(is_upgraded())
    }
}
