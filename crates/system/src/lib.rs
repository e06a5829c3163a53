//! All that Harborline does differently on Linux, macOS and Windows.
//!
//! The public modules state what holds everywhere. `unix/` and `windows/` each implement the same functions.

pub mod fs;
pub mod net;
#[cfg_attr(unix, path = "unix/mod.rs")]
#[cfg_attr(windows, path = "windows/mod.rs")]
mod os;
pub mod private;
pub mod process;
pub mod service;
mod types;

/// The time since the machine booted. Unlike `Instant`, this clock runs while the machine sleeps.
pub use os::since_boot;
