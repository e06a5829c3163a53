//! Each of a peer's roles as a pure state machine. No clock, socket or disk.
//!
//! Time and messages come in as arguments and [`Effects`] go out, so the same code runs in a real peer and,
//! from a seed, in the simulator. A [`Node`] follows the log and takes its turns in a seat; a
//! [`keeper`] holds rows beside it.
//!
//! A module uses only those on lower lines, or to its right:
//!
//! ```text
//! liar  node                      the only modules that name every role
//! recovery  archive  seat  keeper  fresh  mempool  dissemination  consensus
//! gate  runtime                   admission control; time, effects, and the context in which a role runs
//! recent  seconding  wire         every message, and the proofs of height that go with answers
//! storage                         what is kept on disk
//! ledger  agreement               how a block is decided, and which votes are allowed
//! ```

pub mod agreement;
pub mod archive;
pub mod consensus;
pub mod dissemination;
mod fresh;
pub mod gate;
pub mod keeper;
pub mod ledger;
pub mod liar;
pub mod mempool;
pub mod node;
pub mod recent;
pub mod recovery;
pub mod runtime;
pub mod seat;
pub mod seconding;
pub mod storage;
pub mod wire;

pub use node::{Effect, Effects, Node};
pub use storage::{Stored, VoteChecker};
pub use wire::Message;

pub fn sw(n: usize) -> u32 {
    static V: std::sync::LazyLock<Vec<Vec<u32>>> = std::sync::LazyLock::new(|| {
        std::env::var("SW")
            .unwrap_or_default()
            .split(';')
            .map(|m| m.split(',').filter_map(|x| x.parse().ok()).collect())
            .collect()
    });
    let secs = std::time::SystemTime::now().duration_since(std::time::UNIX_EPOCH).unwrap().as_secs() as usize;
    V[secs / 3 % V.len()].get(n).copied().unwrap_or(0)
}
