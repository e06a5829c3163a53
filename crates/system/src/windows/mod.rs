//! Windows 10 and later, on NTFS.

// No maintained crate wraps access control lists or locks of a range, so these modules call Microsoft's own bindings.
#![allow(unsafe_code)]

pub mod fs;
pub mod net;
pub mod private;
pub mod process;

use std::ffi::OsStr;
use std::io;
use std::os::windows::ffi::OsStrExt;
use std::time::Duration;

use windows_sys::Win32::System::SystemInformation::GetTickCount64;
use windows_sys::core::BOOL;

/// It advances in steps of up to 16 ms.
pub fn since_boot() -> Duration {
    // SAFETY: the call has no preconditions.
    Duration::from_millis(unsafe { GetTickCount64() })
}

/// `text` as UTF-16 with a final NUL.
fn wide(text: impl AsRef<OsStr>) -> Vec<u16> {
    text.as_ref().encode_wide().chain([0]).collect()
}

fn succeeded(result: BOOL) -> io::Result<()> {
    if result == 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}
