//! Transactions, from a broker's request to the proof of its outcome.

pub mod attempt;
pub mod booking;
pub mod chase;
pub mod fate;
pub mod idempotency;
pub mod offer;
pub mod proxies;
pub mod request;
pub mod request_key;
pub mod signer;
pub mod submit;
pub mod tx;
