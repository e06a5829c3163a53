use std::fs::{File, TryLockError};
use std::io::{self, Read, Write};
use std::os::windows::fs::{FileExt as _, OpenOptionsExt};
use std::os::windows::io::AsRawHandle;
use std::path::Path;
use std::ptr::null_mut;
use std::time::{Duration, Instant};

use winapi_util::file::Information;
use windows_sys::Win32::Foundation::{
    ERROR_ACCESS_DENIED, ERROR_INVALID_FUNCTION, ERROR_LOCK_VIOLATION, ERROR_NOT_SUPPORTED,
    ERROR_SHARING_VIOLATION,
};
use windows_sys::Win32::Storage::FileSystem::{
    FILE_FLAG_BACKUP_SEMANTICS, GetDiskFreeSpaceExW, LOCKFILE_EXCLUSIVE_LOCK, LOCKFILE_FAIL_IMMEDIATELY,
    LockFileEx, UnlockFile,
};
use windows_sys::Win32::System::IO::OVERLAPPED;

use super::{succeeded, wide};
use crate::types::Identity;

/// Windows bars other processes from the bytes that are locked. So a lock covers one byte that no file reaches, and
/// this is the high half of its offset.
const LOCKED_OFFSET_HIGH: u32 = 1 << 30;

pub trait FileExt {
    fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<usize>;
    fn read_exact_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()>;
    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
}

impl FileExt for File {
    fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<usize> {
        self.seek_read(bytes, offset)
    }

    fn read_exact_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        At(self, offset).read_exact(bytes)
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        At(self, offset).write_all(bytes)
    }
}

/// A file with a cursor that no other thread moves.
struct At<'a>(&'a File, u64);

impl Read for At<'_> {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        self.0.seek_read(bytes, self.1).inspect(|&count| self.1 += count as u64)
    }
}

impl Write for At<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.seek_write(bytes, self.1).inspect(|&count| self.1 += count as u64)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// A folder opens only with this flag, and only a handle that may write can be flushed.
pub fn sync_folder(folder: &Path) -> io::Result<()> {
    File::options().write(true).custom_flags(FILE_FLAG_BACKUP_SEMANTICS).open(folder)?.sync_all()
}

/// A virus scanner or an indexer may have either file open for a moment, and Windows refuses meanwhile.
#[allow(clippy::disallowed_methods, reason = "this is the rename that the others call")]
pub fn rename(from: impl AsRef<Path>, to: impl AsRef<Path>) -> io::Result<()> {
    let in_use = [ERROR_ACCESS_DENIED, ERROR_SHARING_VIOLATION].map(|code| Some(code as i32));
    let deadline = Instant::now() + Duration::from_secs(2);
    loop {
        match std::fs::rename(&from, &to) {
            Err(error) if in_use.contains(&error.raw_os_error()) && Instant::now() < deadline => {
                std::thread::sleep(Duration::from_millis(10));
            }
            renamed => return renamed,
        }
    }
}

fn information(path: &Path) -> io::Result<Information> {
    let file = File::options().access_mode(0).custom_flags(FILE_FLAG_BACKUP_SEMANTICS).open(path)?;
    winapi_util::file::information(&file)
}

/// The creation time is no use here: backup tools restore it, and NTFS gives a renamed file that of the file it
/// replaces. But NTFS's file index counts each reuse of its record, and a volume keeps its serial number.
pub fn identity(path: &Path) -> io::Result<Identity> {
    let found = information(path)?;
    let (inode, volume) = (found.file_index(), found.volume_serial_number());
    Ok(Identity { inode, generation: u128::from(volume) << 64 | u128::from(inode) })
}

/// A new file inherits its folder's permissions.
pub fn give_to_owner_of_folder(_: &Path) {}

pub fn other_owner_for_root(_: &Path) -> Option<u32> {
    None
}

pub fn is_unsupported(error: &io::Error) -> bool {
    [ERROR_INVALID_FUNCTION, ERROR_NOT_SUPPORTED]
        .iter()
        .any(|code| error.raw_os_error() == Some(*code as i32))
}

pub fn sync_anywhere(file: &File) -> io::Result<()> {
    file.sync_all()
}

pub fn names_of(path: &Path) -> io::Result<u64> {
    Ok(information(path)?.number_of_links())
}

/// A symbolic link would need an administrator.
pub fn link_folder(target: &Path, link: &Path) -> io::Result<()> {
    junction::create(std::path::absolute(link.with_file_name(target))?, link)
}

pub fn free_bytes(path: &Path) -> io::Result<u64> {
    let mut free = 0;
    // SAFETY: the name ends in NUL, and the two results that are not wanted may be null.
    succeeded(unsafe { GetDiskFreeSpaceExW(wide(path).as_ptr(), &mut free, null_mut(), null_mut()) })?;
    Ok(free)
}

/// A folder itself cannot be locked.
pub fn lock_folder(folder: &Path) -> io::Result<File> {
    let file = File::options().write(true).create(true).truncate(false).open(folder.join("folder.lock"))?;
    file.lock().map(|()| file)
}

pub fn try_lock(file: &File) -> Result<(), TryLockError> {
    lock(file, LOCKFILE_FAIL_IMMEDIATELY | LOCKFILE_EXCLUSIVE_LOCK)
}

pub fn try_lock_shared(file: &File) -> Result<(), TryLockError> {
    lock(file, LOCKFILE_FAIL_IMMEDIATELY)
}

fn lock(file: &File, flags: u32) -> Result<(), TryLockError> {
    let mut range = OVERLAPPED::default();
    range.Anonymous.Anonymous.OffsetHigh = LOCKED_OFFSET_HIGH;
    // SAFETY: the handle is open and synchronous, so `range` is not used after the call.
    let locked = succeeded(unsafe { LockFileEx(file.as_raw_handle(), flags, 0, 1, 0, &mut range) });
    locked.map_err(|error| match error.raw_os_error() {
        Some(code) if code == ERROR_LOCK_VIOLATION as i32 => TryLockError::WouldBlock,
        _ => TryLockError::Error(error),
    })
}

pub fn unlock(file: &File) -> io::Result<()> {
    // SAFETY: the handle is open.
    succeeded(unsafe { UnlockFile(file.as_raw_handle(), 0, LOCKED_OFFSET_HIGH, 1, 0) })
}
