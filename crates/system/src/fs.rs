//! Durable names, positioned reads and writes, advisory locks, and telling a file from its copies.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

/// Reads and writes at an offset. They may move the file's cursor.
pub use crate::os::fs::FileExt;
/// The bytes that this user may still write on the disk of a path.
pub use crate::os::fs::free_bytes;
/// Gives a new file to the user who owns its folder, if this process may. It follows no link.
pub use crate::os::fs::give_to_owner_of_folder;
/// The [`Identity`] of a file or a folder.
pub use crate::os::fs::identity;
/// Makes a link to a folder. A relative target starts from the link's own folder.
pub use crate::os::fs::link_folder;
/// Waits for a folder's exclusive lock, which lasts until the result is dropped.
pub use crate::os::fs::lock_folder;
/// How many hard links a file has.
pub use crate::os::fs::names_of;
/// If this process is root's and a file is another user's, that user's number.
pub use crate::os::fs::other_owner_for_root;
/// Renames a file, in place of any that has the new name.
pub use crate::os::fs::rename;
/// Makes the names in a folder durable: those that were created, renamed or removed.
pub use crate::os::fs::sync_folder;
/// Locks that keep out only other locks. On Windows, those of `std` also keep other processes from reading the file.
pub use crate::os::fs::{try_lock, try_lock_shared, unlock};
pub use crate::types::Identity;

/// Makes the name of the file at `path` durable.
pub fn sync_name(path: &Path) -> io::Result<()> {
    sync_folder(&std::path::absolute(path)?.with_file_name(""))
}

/// Gives a finished `draft` the name that a user has chosen, and never in place of another file. That may be on a network
/// share, and some of those cannot sync a folder.
pub fn save_as_new(draft: tempfile::NamedTempFile, path: &Path) -> io::Result<()> {
    crate::os::fs::sync_anywhere(draft.as_file())?;
    draft.persist_noclobber(path)?;
    sync_name(path).or_else(|error| if crate::os::fs::is_unsupported(&error) { Ok(()) } else { Err(error) })
}

/// Makes a durable file that is never seen without `contents`, unless there is one at `path` already.
pub fn create_whole(path: &Path, contents: &[u8]) -> io::Result<()> {
    let folder = std::path::absolute(path)?.with_file_name("");
    let mut draft = tempfile::Builder::new().make_in(&folder, |name| File::create_new(name))?;
    draft.write_all(contents)?;
    draft.as_file().sync_all()?;
    match draft.persist_noclobber(path) {
        Err(refused) if refused.error.kind() != io::ErrorKind::AlreadyExists => Err(refused.error),
        _ => sync_folder(&folder),
    }
}
