//! A broker's peers: how they join, get their keys and leave.
//!
//! All of this speaks to the federation directly, since a broker's root key signs it and no peer is ever given that key.

pub mod code;
mod doubt;
pub(crate) mod enrolment;
pub mod erase;
mod fitness;
mod grant;
pub mod handover;
pub mod invitations;
pub mod join;
pub mod names;
mod notes;
mod passphrase;
pub mod quorum;
mod relays;
mod reseal;
pub mod retire;
pub mod root;
pub mod sibling;
pub mod successors;
pub mod thefts;

use std::time::Duration;

/// How long `peers` waits for the log to prove its list fresh.
pub const PROOF_TIME_MAX: Duration = Duration::from_secs(5);
pub const ASKED_AT_ONCE: usize = 16;
