//! The rows in a broker's own namespace that lead from a booking's id to its claims.
//!
//! A booking's record is also the marker of its request key, so only the record's first value counts. Neither row says
//! what is held: only the claims do.

use borsh::{BorshDeserialize, BorshSerialize};
use proofs::Value;
use proofs::claims::{self, Page};
use proofs::codec::{self, List};
use proofs::row::Row;

/// The first byte of a record. Any other result that a marker stores is JSON, which never starts so.
const FORMAT: u8 = 2;

/// The record of an appointment, or of a booking of pallets.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Booked {
    pub tag: claims::Tag,
    pub name: claims::Name,
    pub pages: List<Page, 2>,
    /// The load, sealed for the record's key.
    pub sealed: Value,
}

/// Every page that moves have added to those on which an appointment was booked.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct MovedTo(pub List<Page, { MovedTo::PAGES_MAX }>);

impl Booked {
    pub fn parse(row: &Row) -> Option<Self> {
        Self::from_result(&client::stored_result::<Vec<u8>>(row.value.as_ref()?)?)
    }

    pub fn from_result(stored: &[u8]) -> Option<Self> {
        codec::decode(stored.strip_prefix(&[FORMAT])?).ok()
    }

    pub fn to_result(&self) -> Vec<u8> {
        codec::encode(&(FORMAT, self))
    }
}

impl MovedTo {
    pub const PAGES_MAX: usize = 256;

    pub fn parse(row: &Row) -> Option<Self> {
        codec::decode(row.value.as_ref()?.as_bytes()).ok()
    }

    pub fn to_value(&self) -> Value {
        Value::new(codec::encode(self)).expect("the pages are few")
    }
}
