//! The mempool: from a client's submission to a sealed payload, and from the certified block back to a receipt.
//!
//! Any member of the pool takes submissions ([`intake`]), and checks their signatures at its [`ingress`]. A member that is
//! no batcher passes them to one as a [`proxy`]. A [`batcher`] keeps them in its [`backlog`], and sends one copy to the
//! leader whose payload is open. That leader's [`builder`] checks each batcher's part, adds it to a [`draft`] of the
//! payload, and seals that within its [`cap`]. Load is limited there, once, before anything is copied 200 times.
//!
//! Every queue on the way is a [`fair::Queue`], so a flood displaces only itself. Until its signature has been checked, a
//! transaction is charged to the link that brought it. From then on it is charged to its signer's [`account`].

mod account;
mod backlog;
mod batcher;
mod builder;
mod cap;
mod clients;
mod delays;
mod ingress;
mod intake;
mod open_payload;
mod outcomes;
mod proxy;
mod record;

pub(crate) use self::batcher::Batcher;
pub use self::batcher::BatcherStages;
pub(crate) use self::builder::{Builder, CheckedParts};
pub(crate) use self::cap::Cap;
pub(crate) use self::clients::Client;
pub(crate) use self::ingress::Arrival;
pub(crate) use self::intake::Mempool;
pub(crate) use self::outcomes::RecentOutcomes;
pub(crate) use self::proxy::draw_batcher;
use crate::dissemination::ShreddedPayload;
use crate::runtime::RoleHost;

/// A part stops growing at this weight, so that a leader can check the first while the next is on its way.
const PART_WEIGHT: usize = 128 << 10;
/// A heavier transaction may be more than a batcher's whole share. Heavy ones are accounted for apart from the rest, so
/// that neither kind can crowd out the other.
const LIGHT_WEIGHT_MAX: usize = 32 << 10;
/// The most that a batcher queues of one class, and that a proxy has on its way.
const QUEUE_WEIGHT: usize = 2 << 20;
/// A client that has read this far past our tip is better served by a member that is not behind.
pub(crate) const BEHIND_BLOCKS_MAX: u64 = 8;

/// A host that takes the results of the mempool's jobs.
pub(crate) trait Host:
    RoleHost<Done: From<Vec<Arrival>> + From<CheckedParts> + From<ShreddedPayload>>
{
}

/// A leader keeps a large transaction that came late for this many rounds, in which it leads again. Its batcher waits as long.
const LATE_ROUNDS: u32 = 2 * proofs::pool::LEADERS as u32;

/// Whether a slow link may need longer for `transaction` than a payload is open. A batcher gives up on a heavy one after a few
/// misses, so every one that is heavy by its length must count.
fn is_large(transaction: &proofs::transaction::Transaction) -> bool {
    transaction.encoded_len() > LIGHT_WEIGHT_MAX
}
