//! What a node keeps on disk, and the traits through which it reads that back. The `store` crate implements them.

pub mod archive;
mod record;
mod resume;
mod vote_checker;

pub use self::record::{BlockStore, BlockStoreItem, Record, Stored};
pub use self::resume::{AbstainReason, Remembered, may_resume};
pub use self::vote_checker::VoteChecker;
