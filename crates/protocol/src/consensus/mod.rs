//! When things happen in a round, and what the roles that serve consensus may know of it.
//!
//! [`crate::agreement`] says which votes are allowed. Nothing here bears on safety.

mod late_votes;
mod pacemaker;
mod schedule;
mod tally;
mod uploads;

pub(crate) use self::late_votes::PROBE_ROUNDS;
#[cfg(test)]
pub(crate) use self::tally::EARLY_SIGNATURES;
pub(crate) use self::tally::{Sifted, Tally};
pub use self::uploads::{Upload, slow_upload_time};
pub use pacemaker::{BLOCK_GAP, CLOCK_SKEW_MAX, Filling, Pacemaker, Progress, SEALING_ROUNDS_MAX, Timing};
pub use schedule::{LEADER_WARNING_ROUNDS, ROUNDS_AHEAD, Schedule};
