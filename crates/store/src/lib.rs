//! What a peer keeps on its disk.
//!
//! What was reported durable survives a power loss. What was damaged is never returned as data.

mod archive;
mod checksum;
mod files;
mod journal;
mod note;
pub mod rows;
mod shelf;
mod simulated;
mod store;

pub use archive::Volumes;
pub use files::{Birth, Directory, Files};
pub use journal::CannotOpen;
pub use simulated::Simulated;
pub use store::Store;
