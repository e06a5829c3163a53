//! JSON, as rows and markers hold it.

use proofs::row::Row;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub(crate) fn json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("these shapes are JSON")
}

pub(crate) fn from_row<T: DeserializeOwned>(row: &Row) -> Option<T> {
    serde_json::from_slice(row.value.as_ref()?.as_bytes()).ok()
}
