//! Each of a peer's roles as a pure state machine. No clock, socket or disk.
//!
//! Time and messages come in as arguments and [`Effects`] go out, so the same code runs in a real peer and,
//! from a seed, in the simulator. A [`Node`] follows the log and takes its turns in a seat; a
//! [`keeper`] holds rows beside it.

pub mod agreement;
pub mod archive;
mod chain;
pub mod consensus;
pub mod dissemination;
pub mod effect;
pub mod keeper;
pub mod ledger;
pub mod liar;
pub mod mempool;
pub mod message;
pub mod node;
pub mod recent;
pub mod record;
pub mod recovery;
pub mod resume;
pub mod seat;
pub mod seconding;
pub mod time;
mod vote_checker;

pub use chain::Stored;
pub use effect::{Effect, Effects};
pub use message::Message;
pub use node::Node;
pub use vote_checker::VoteChecker;
