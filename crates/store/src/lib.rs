//! What a peer keeps on its disk.
//!
//! What was reported durable survives a power loss. What was damaged is never returned as data.

mod archive;
mod block_store;
mod checksum;
mod entry;
mod files;
mod note;
pub mod rows;
mod simulated;
mod spares;
mod store;
mod wal;

pub use archive::Volumes;
pub use files::{Birth, Directory, Files};
pub use simulated::Simulated;
pub use store::Store;
pub use wal::CannotOpen;
