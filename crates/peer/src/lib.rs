//! Runs the protocol's state machines against links, a disk and threads. It decides nothing itself.
//!
//! ```text
//! links --decode--> node thread ----> journal thread
//!       \             |     \-------> workers: signatures, blocks and folds to check
//!        \            v
//!         `-------> keeper threads -> workers: trees to fold, rows to write
//! ```
//!
//! Every arrow is an inbox in which votes pass bulk and clients. When one is full, a client is told so at once,
//! and a peer's message is dropped, as the network might have dropped it.

mod asked;
mod config;
mod cores;
mod data;
mod enrolment;
mod inbox;
mod metrics;
mod peer;
mod post;
mod readers;
mod roles;
mod status;

pub use config::Config;
pub use data::{
    CannotStart, Retired, Unreadable, check, doubt_if_copied, found, inherit, rows_file, salvage,
};
pub use peer::Peer;
pub use status::Status;
