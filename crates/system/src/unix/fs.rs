use std::fs::{File, TryLockError};
use std::io;
pub use std::os::unix::fs::FileExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use rustix::io::Errno;

use crate::types::Identity;

#[allow(clippy::disallowed_methods, reason = "this is the rename that the others call")]
pub fn rename(from: impl AsRef<Path>, to: impl AsRef<Path>) -> io::Result<()> {
    std::fs::rename(from, to)
}

pub fn sync_folder(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

/// The generation is the birth time in nanoseconds, or 0 where the file system has none. The device is left out,
/// since its number can change at any boot.
pub fn identity(path: &Path) -> io::Result<Identity> {
    let found = path.metadata()?;
    let born = found.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    Ok(Identity { inode: found.ino(), generation: born.unwrap_or_default().as_nanos() })
}

pub fn give_to_owner_of_folder(path: &Path) {
    if let Ok(folder) = path.with_file_name(".").metadata() {
        _ = std::os::unix::fs::lchown(path, Some(folder.uid()), None);
    }
}

pub fn other_owner_for_root(path: &Path) -> Option<u32> {
    Some(path.metadata().ok()?.uid()).filter(|owner| *owner != 0 && rustix::process::geteuid().is_root())
}

pub fn is_unsupported(error: &io::Error) -> bool {
    Errno::from_io_error(error)
        .is_some_and(|found| [Errno::INVAL, Errno::NOTSUP, Errno::OPNOTSUPP].contains(&found))
}

/// On macOS a full sync also flushes the drive's cache, and a share refuses that.
pub fn sync_anywhere(file: &File) -> io::Result<()> {
    file.sync_all()
        .or_else(|error| if is_unsupported(&error) { Ok(rustix::fs::fsync(file)?) } else { Err(error) })
}

pub fn names_of(path: &Path) -> io::Result<u64> {
    Ok(path.metadata()?.nlink())
}

pub fn link_folder(target: &Path, link: &Path) -> io::Result<()> {
    std::os::unix::fs::symlink(target, link)
}

pub fn free_bytes(path: &Path) -> io::Result<u64> {
    let disk = rustix::fs::statvfs(path)?;
    Ok(disk.f_bavail * disk.f_frsize)
}

pub fn lock_folder(folder: &Path) -> io::Result<File> {
    let folder = File::open(folder)?;
    folder.lock().map(|()| folder)
}

pub fn try_lock(file: &File) -> Result<(), TryLockError> {
    file.try_lock()
}

pub fn try_lock_shared(file: &File) -> Result<(), TryLockError> {
    file.try_lock_shared()
}

pub fn unlock(file: &File) -> io::Result<()> {
    file.unlock()
}
