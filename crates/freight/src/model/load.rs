//! A booking's load and details, which are sealed to its broker and to the owner of the facility or the trailer.

use proofs::{Key, PeerKey, Value};
use serde::{Deserialize, Serialize};

use crate::error::require;
use crate::holding::{Details, DetailsText};
use crate::model::name::Name;
use crate::model::pair::PairKeys;
use crate::{Error, SealingKey};

pub(crate) const LOAD_BYTES_MAX: usize = 200;
const DETAILS_BYTES_MAX: usize = 8 << 10;
/// JSON parsers give up at about 128 levels, and details lie a few levels down in an answer.
const DETAILS_DEPTH_MAX: usize = 32;
/// A sealed load's length shows only how many of these it fills, or that it fits in half of one, as most do.
const PADDING_BYTES: usize = 256;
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
