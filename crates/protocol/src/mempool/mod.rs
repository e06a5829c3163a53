//! The mempool: from a client's submission to a sealed payload, and from the certified block back to a receipt.
//!
//! A batcher checks what clients submit at its [`ingress`], queues it fairly among brokers, and sends one copy to the
//! leader whose payload is open ([`batcher`]). That leader's [`builder`] checks each batcher's part, takes a fair share
//! from each up to its [`cap`], and seals. Load is limited there, once, before anything is copied 200 times.

mod batcher;
mod builder;
mod cap;
mod fair_queue;
mod hogs;
mod ingress;
mod outcomes;
mod sponsors;

pub(crate) use self::batcher::{Batcher, turn_back};
pub(crate) use self::builder::{Builder, CheckedParts};
pub(crate) use self::cap::Cap;
pub(crate) use self::ingress::{Arrival, Client};
pub(crate) use self::outcomes::RecentOutcomes;
use crate::dissemination::Sealed;
use crate::runtime::RoleHost;

/// A part stops growing at this weight, so that no sender's part keeps a leader from another's for long.
const PART_WEIGHT: usize = 128 << 10;
/// A heavier transaction may be more than a batcher's whole share. Each goes in a part of its own, and such parts are
/// accounted for apart from the rest, so that neither kind can crowd out the other.
const LIGHT_WEIGHT_MAX: usize = 32 << 10;

/// A host that takes the results of the mempool's jobs.
pub(crate) trait Host: RoleHost<Done: From<Vec<Arrival>> + From<CheckedParts> + From<Sealed>> {}
