//! Files and folders that only their owner and the machine's administrators can open, from the moment they exist.

use std::io;
use std::path::Path;

use tempfile::NamedTempFile;

/// The command that makes a file private, for its owner to type.
pub use crate::os::private::command_for;
/// Makes a folder and any missing ancestors. Those that exist stay as they are.
pub use crate::os::private::create_folder;
/// Makes a file, and fails if the name is taken.
pub use crate::os::private::create_new;
/// Whether another user has any access to a file.
pub use crate::os::private::is_shared;

/// A file in `folder` that is removed unless it is persisted.
pub fn temporary(folder: &Path) -> io::Result<NamedTempFile> {
    tempfile::Builder::new().make_in(folder, create_new)
}
