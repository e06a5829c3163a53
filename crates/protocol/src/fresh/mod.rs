//! Shared proofs of freshness: from a client's nonce to a block's root, and from the certified header back to a path.
//!
//! Any member of the pool is a [`prover`]. It queues nonces fairly, and seals each [`batch`] of them in a Merkle tree. A
//! member that is no batcher hands its root to one, by its [`route`], as a nonce like any other. A batcher sends its roots to the
//! [`leader`], who joins them into one as it proposes. Until then its [`indexer`] has the seats sign them, which is sooner.
//! Nothing is stored, and no seat checks a root.
//!
//! Only speed depends on this module. [`proofs::fresh`] and [`proofs::read_index`] say why a proof that verifies is enough.

mod audition;
mod batch;
mod indexer;
mod leader;
mod prover;
mod route;

pub(crate) use self::audition::Audition;
pub(crate) use self::batch::Request;
pub(crate) use self::indexer::{CountedIndex, INDEX_GAP, Indexer};
pub(crate) use self::leader::Gathered;
pub(crate) use self::prover::Prover;
