//! Whole numbers in requests. In JSON Schema 30.0 is a whole number too, and some languages write every number so.

use serde::de::Error;
use serde::{Deserialize, Deserializer};

fn convert<T: TryFrom<i64>, E: Error>(number: f64) -> Result<T, E> {
    let whole = Some(number as i64).filter(|_| number.fract() == 0.0);
    whole.and_then(|whole| whole.try_into().ok()).ok_or_else(|| E::custom(format!("{number} is not a count")))
}

/// For `#[serde(deserialize_with)]`.
pub fn whole<'de, T: TryFrom<i64>, D: Deserializer<'de>>(from: D) -> Result<T, D::Error> {
    convert(f64::deserialize(from)?)
}

/// The same, for a field that may be null.
pub fn whole_or_none<'de, T: TryFrom<i64>, D: Deserializer<'de>>(from: D) -> Result<Option<T>, D::Error> {
    Option::deserialize(from)?.map(convert).transpose()
}
