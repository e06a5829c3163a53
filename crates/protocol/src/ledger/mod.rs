//! What a seat knows after each block, and how the next block follows from it.
//!
//! A seat on duty *decides* a block from its batches. Other members of the pool only *apply* the changes that
//! came of it. Both derive the header in the same way, so a certified root vouches for the whole state.

mod decide;
mod draw;
mod index;
mod marks;
mod replay;
mod room;
mod snapshot;
mod state;
mod window;

pub use decide::{BLOCK_WEIGHT_MAX, Opening, Ran, checking_weight, weight};
pub use snapshot::{Gap, Part, Snapshot, Sources};
pub use state::{Block, Changes, State, Step};
pub use window::{WINDOW_BYTES_MAX, Window};
