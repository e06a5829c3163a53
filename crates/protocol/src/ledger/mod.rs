//! What a seat knows after each block, and how the next block follows from it.
//!
//! A seat on duty *decides* a block from its payload. Other members of the pool only *apply* the changes that
//! came of it. Both derive the header in the same way, so a certified root vouches for the whole state.

mod billing;
mod budgets;
mod claims;
mod contention;
mod decide;
mod draw;
mod fingerprints;
mod fold_certificate;
mod foresight;
mod index;
mod pages;
mod payload;
mod prepared;
mod replay;
mod room;
mod state;
mod state_transfer;
mod turns;
mod weight;
mod window;

pub use billing::UNPAID_WEIGHT_MAX;
pub use budgets::Budgets;
pub use decide::Ran;
pub use fold_certificate::{FOLD_CERTIFICATE_ROUNDS, FoldCertificate};
pub(crate) use foresight::Foresight;
pub use foresight::{Preimage, Preimages};
pub use payload::{PAYLOAD_BYTES_MAX, PAYLOAD_FOLDS_MAX, Payload};
pub use state::{Block, Changes, Late, Opening, State, StateDelta};
pub use state_transfer::{Gap, Patch, Sources, StateTransfer};
pub use turns::TURN_BLOCKS;
pub use weight::{BLOCK_WEIGHT_MAX, checking_weight, weight};
pub use window::{WINDOW_BYTES_MAX, Window};
