//! A booking's load and details, which are sealed to its broker and to the owner of the facility or the trailer.
//!
//! Its private fields and its stop's name are sealed to the broker alone, and that ciphertext lies inside the other. A load that has
//! neither is stored as it was before there were any, and release 0.2.0 reads one that has them as if it had not.

use base64::Engine;
use base64::prelude::BASE64_STANDARD_NO_PAD as BASE64;
use proofs::{Key, PeerKey, Value};
use serde::{Deserialize, Serialize};

use crate::error::require;
use crate::holding::{Details, DetailsText};
use crate::model::name::Name;
use crate::model::pair::PairKeys;
use crate::{Error, SealingKey};

pub(crate) const LOAD_BYTES_MAX: usize = 200;
const DETAILS_BYTES_MAX: usize = 8 << 10;
/// With the largest details, and in base64, these still fit in a value.
const PRIVATE_BYTES_MAX: usize = 4 << 10;
const STOP_BYTES_MAX: usize = 48;
/// JSON parsers give up at about 128 levels, and details lie a few levels down in an answer.
const DETAILS_DEPTH_MAX: usize = 32;
/// A sealed load's length shows only how many of these it fills, or that it fits in half of one, as most do.
const PADDING_BYTES: usize = 256;

/// Its JSON has only what the owner may read.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Load {
    pub load: String,
    pub details: DetailsText,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub load_type: Option<String>,
    /// Never empty.
    #[serde(skip)]
    pub private: Option<DetailsText>,
    /// The stop that its appointment is kept in step with.
    #[serde(skip)]
    pub stop: Option<String>,
}

/// What is sealed to the broker and the owner.
#[derive(Serialize)]
struct Shared<'a> {
    #[serde(flatten)]
    load: &'a Load,
    /// A sealed [`Own`].
    own: String,
}

/// The same, as it is read.
#[derive(Deserialize)]
struct Parsed {
    load: String,
    details: Details,
    load_type: Option<String>,
    own: Option<serde_json::Value>,
}

/// What is sealed to the broker alone.
#[derive(Serialize, Deserialize)]
struct Own {
    private: Option<Details>,
    stop: Option<String>,
}

fn padded(value: &impl Serialize) -> Vec<u8> {
    let mut text = crate::json::json(value).into_bytes();
    let step = if text.len() <= PADDING_BYTES / 2 { PADDING_BYTES / 2 } else { PADDING_BYTES };
    text.resize(text.len().next_multiple_of(step), b' ');
    text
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
            private: None,
            stop: None,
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
        Some(Self::parse_with_own(text)?.0)
    }

    /// Also gives what is sealed to its broker alone.
    fn parse_with_own(text: &[u8]) -> Option<(Self, Option<Value>)> {
        let Parsed { load, details, load_type, own } = serde_json::from_slice(text).ok()?;
        let load = Self::within_limits(&load, Some(&details)).ok()?.of_type(load_type.as_deref()).ok()?;
        Some((load, own.and_then(|own| Value::new(BASE64.decode(own.as_str()?).ok()?).ok())))
    }

    /// The load whose opened `text` was sealed for `place`, with its private fields if those were sealed by one of `keys`.
    pub fn open(text: &[u8], place: &Key, pairs: &PairKeys, keys: &[SealingKey]) -> Option<Self> {
        let (load, own) = Self::parse_with_own(text)?;
        let whole = |own: Value| {
            let Own { private, stop } = serde_json::from_slice(&pairs.open_own(place, &own, keys)?).ok()?;
            load.clone().with_private(private.as_ref()).ok()?.at_stop(stop.as_deref()).ok()
        };
        Some(own.and_then(whole).unwrap_or(load))
    }

    pub fn with_private(self, private: Option<&Details>) -> Result<Self, Error> {
        let Some(fields) = private.filter(|fields| !fields.is_empty()) else {
            return Ok(Self { private: None, ..self });
        };
        let private = DetailsText::from(fields);
        require!(
            private.as_str().len() <= PRIVATE_BYTES_MAX,
            "private fields take at most {PRIVATE_BYTES_MAX} bytes of JSON: leave some out"
        );
        require!(
            fields.values().all(|value| depth(value) < DETAILS_DEPTH_MAX),
            "private fields nest at most {DETAILS_DEPTH_MAX} deep: flatten them"
        );
        require!(
            !fields.values().any(may_be_rounded),
            "a number in the private fields is too large to be kept exactly: put it in quotes"
        );
        Ok(Self { private: Some(private), ..self })
    }

    pub fn at_stop(self, stop: Option<&str>) -> Result<Self, Error> {
        let stop = stop.map(str::trim);
        require!(
            stop.is_none_or(|stop| (1..=STOP_BYTES_MAX).contains(&stop.len())),
            "a stop is named in 1 to {STOP_BYTES_MAX} bytes, as in 1 or pickup"
        );
        Ok(Self { stop: stop.map(Into::into), ..self })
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
        if self.private.is_none() && self.stop.is_none() {
            return pairs.seal(place, &padded(self), own, owner);
        }
        let inner = Own { private: self.private.as_ref().map(DetailsText::parse), stop: self.stop.clone() };
        let inner = BASE64.encode(pairs.seal(place, &padded(&inner), own, own.public()).as_bytes());
        pairs.seal(place, &padded(&Shared { load: self, own: inner }), own, owner)
    }

    /// The fields of an answer, which are null for a load that this broker cannot open.
    pub fn split(load: Option<Self>) -> (Option<String>, Option<DetailsText>) {
        load.map(|Self { load, details, .. }| (load, details)).unzip()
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
    fn only_its_broker_opens_private_fields_and_the_largest_load_fits_in_a_value() {
        let [broker, owner] = [1, 2].map(|seed| [SealingKey::from_seed([seed; 32])]);
        let (place, pairs) = (&Key::new("@a/b").unwrap(), &PairKeys::default());
        let filling = |bytes: usize| serde_json::json!({"a": "x".repeat(bytes - 8)}).as_object().cloned();
        let plain = Load::new(&"\u{1}".repeat(LOAD_BYTES_MAX), filling(DETAILS_BYTES_MAX).as_ref()).unwrap();
        let plain = plain.of_type(Some(&"\"x".repeat(24))).unwrap();
        let load = plain.clone().with_private(filling(PRIVATE_BYTES_MAX).as_ref()).unwrap();
        let load = load.at_stop(Some(&"\u{1}".repeat(STOP_BYTES_MAX))).unwrap();
        let sealed = load.seal(place, pairs, &broker[0], owner[0].public());
        assert!(sealed.as_bytes().len() + 200 < Value::BYTES_MAX, "{}", sealed.as_bytes().len());
        let open = |keys| Load::open(&pairs.open(place, &sealed, keys).unwrap(), place, pairs, keys);
        assert!(open(&broker) == Some(load) && open(&owner) == Some(plain));
    }

    #[test]
    fn a_load_with_no_private_fields_is_sealed_in_178_bytes() {
        let (key, place) = (&SealingKey::from_seed([1; 32]), &Key::new("@a/b").unwrap());
        let load = Load::new("L123", None).unwrap().with_private(Some(&Details::new())).unwrap();
        assert_eq!(load.seal(place, &PairKeys::default(), key, key.public()).as_bytes().len(), 178);
    }

    #[test]
    fn a_fraction_in_the_details_keeps_its_last_digit() {
        for latitude in (1..100).map(|step| 41.0 + 1.0 / f64::from(step)) {
            let text = format!(r#"{{"load": "L", "details": {{"latitude": {latitude}}}}}"#);
            assert_eq!(Load::parse(text.as_bytes()).unwrap().details.parse()["latitude"], latitude);
        }
    }
}
