//! A request as its request key knows it, and what a write comes to.

use std::sync::OnceLock;

use client::{FirstUse, RequestKey};
use proofs::Height;
use proofs::outcome::Receipt;
use serde::Serialize;

use crate::json::json;
use crate::model::load::Load;
use crate::model::same::respell_numbers;
use crate::{Details, Error};

/// How a request key starts that no caller chose.
const GENERATED: &str = "harborline-generated:";

/// How the key starts of a request that [must be its load's first](Ask::must_be_first).
const FIRST: &str = "harborline-first:";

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
        let respelled = respell_numbers(&mut parsed).then(|| parsed.to_string());
        Ok(Self { as_typed: json(as_typed), ..Self::spelled(request_key, text, respelled)? })
    }

    /// The same for a request whose texts are at hand.
    pub fn spelled(
        request_key: Option<&'a str>,
        parsed: String,
        respelled: Option<String>,
    ) -> Result<Self, Error> {
        let key = request_key.map(RequestKey::parse).transpose()?;
        let uses_sealing_key = key.is_some();
        Ok(Self {
            key,
            alias: None,
            parsed,
            respelled,
            misread: None,
            as_typed: String::new(),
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
    /// For a write whose repeat needs nothing from its marker.
    pub fn of(value: T) -> Self {
        Self::storing(value, &())
    }
    pub fn storing(value: T, stored: &impl Serialize) -> Self {
        Self { value, stored: json(stored).into() }
    }
}

/// Parses the fields of one request. Text that an earlier release took, and that is now refused, may repeat a request that was
/// saved under its key. So it is refused only once the log has shown the key to be unused.
pub struct Parsing {
    pub may_be_repeat: bool,
    /// Why a new request with these fields is refused.
    pub refusal: Option<Error>,
}

impl Parsing {
    pub fn under(request_key: Option<&str>) -> Self {
        Self { may_be_repeat: request_key.is_some(), refusal: None }
    }
    /// What is `parsed` by today's rules, or else what `version_1` made of the same text.
    pub fn or<T>(
        &mut self,
        parsed: Result<T, Error>,
        version_1: impl FnOnce() -> Option<T>,
    ) -> Result<T, Error> {
        match parsed {
            Err(refusal @ Error::Invalid(_)) if self.may_be_repeat => {
                self.refusal.get_or_insert_with(|| refusal.clone());
                version_1().ok_or(refusal)
            }
            parsed => parsed,
        }
    }

    pub fn load(&mut self, load: &str, details: Option<&Details>) -> Result<Load, Error> {
        let as_sealed = || serde_json::json!({"load": load, "details": details}).to_string();
        self.or(Load::new(load, details), || Load::parse(as_sealed().as_bytes()))
    }
}

impl Ask<'_> {
    /// With whatever the `parsing` of its fields has found outdated.
    pub fn after(mut self, parsing: Parsing) -> Self {
        self.refusal = parsing.refusal;
        self
    }
}
