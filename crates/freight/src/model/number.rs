//! Whole numbers in requests. In JSON Schema 30.0 is a whole number too, and some languages write every number so.

use serde::de::Error;
use serde::{Deserialize, Deserializer};
use serde_json::Number;

fn convert<T: TryFrom<u64>, E: Error>(number: Number) -> Result<T, E> {
    let float = number.as_f64().filter(|float| float.fract() == 0.0 && *float >= 0.0);
    let whole = number.as_u64().or(float.map(|float| float as u64)).and_then(|whole| whole.try_into().ok());
    whole.ok_or_else(|| {
        E::custom(format!("{number} is not a count: give a whole number within this field's limits"))
    })
}

/// For `#[serde(deserialize_with)]`.
pub fn whole<'de, T: TryFrom<u64>, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
    convert(Number::deserialize(from)?)
}

/// For `#[serde(deserialize_with)]`, on a whole number that may be null.
pub fn whole_or_none<'de, T: TryFrom<u64>, D: Deserializer<'de>>(from: D) -> Result<Option<T>, D::Error> {
    Option::deserialize(from)?.map(convert).transpose()
}

/// For `#[serde(deserialize_with)]`, on a whole number that is 0 if it is left out. Null counts as left out.
pub fn whole_or_zero<'de, T: TryFrom<u64> + Default, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
    whole_or_none(from).map(Option::unwrap_or_default)
}

/// For `#[serde(deserialize_with)]`, on a change that sets a whole number, or removes it by null.
pub fn set_or_removed<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Option<u32>>, D::Error> {
    whole_or_none(from).map(Some)
}
