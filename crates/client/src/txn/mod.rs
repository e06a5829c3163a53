//! Transactions, from a broker's request to the proof of its outcome.

pub mod actions;
pub mod attempt;
pub mod booking;
pub mod chase;
pub mod condition;
pub mod counter;
pub mod fate;
pub mod idempotency;
pub mod keyless;
pub mod listings;
pub mod marker;
pub mod marker_index;
pub mod move_note;
pub mod offer;
pub mod plain_markers;
pub mod request;
pub mod request_key;
pub mod signer;
pub mod snapshot;
pub mod submit;
pub mod tx;
