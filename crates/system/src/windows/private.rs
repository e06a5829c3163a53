use std::ffi::c_void;
use std::fs::File;
use std::io;
use std::os::windows::io::{AsRawHandle, FromRawHandle, OwnedHandle};
use std::path::Path;
use std::ptr::null_mut;

use windows_sys::Win32::Foundation::{GENERIC_READ, GENERIC_WRITE, INVALID_HANDLE_VALUE, LocalFree};
use windows_sys::Win32::Security::Authorization::{
    ConvertSidToStringSidA, ConvertStringSecurityDescriptorToSecurityDescriptorW, GetSecurityInfo,
    SDDL_REVISION_1, SE_FILE_OBJECT,
};
use windows_sys::Win32::Security::{
    ACCESS_ALLOWED_ACE, ACE_HEADER, DACL_SECURITY_INFORMATION, GetAce, GetTokenInformation, PSID,
    SECURITY_ATTRIBUTES, TOKEN_QUERY, TOKEN_USER, TokenUser,
};
use windows_sys::Win32::Storage::FileSystem::{
    CREATE_NEW, CreateDirectoryW, CreateFileW, FILE_ATTRIBUTE_NORMAL, FILE_SHARE_DELETE, FILE_SHARE_READ,
    FILE_SHARE_WRITE,
};
use windows_sys::Win32::System::SystemServices::{ACCESS_ALLOWED_ACE_TYPE, ACCESS_DENIED_ACE_TYPE};
use windows_sys::Win32::System::Threading::{GetCurrentProcess, OpenProcessToken};

use super::{succeeded, wide};

/// LocalSystem and Administrators, who can take any file, as root can.
const SUPERUSERS: [&str; 2] = ["S-1-5-18", "S-1-5-32-544"];

/// Memory that Windows has allocated for a result.
struct Local(*mut c_void);

impl Drop for Local {
    fn drop(&mut self) {
        // SAFETY: the pointer is null, or from a call whose result must be freed so.
        unsafe { LocalFree(self.0) };
    }
}

/// # Safety
/// `sid` must point to a valid security identifier.
unsafe fn text_of(sid: PSID) -> io::Result<String> {
    let mut text = Local(null_mut());
    // SAFETY: the caller vouches for `sid`, and on success `text` ends in NUL.
    unsafe {
        succeeded(ConvertSidToStringSidA(sid, (&raw mut text.0).cast()))?;
        Ok(std::ffi::CStr::from_ptr(text.0.cast()).to_string_lossy().into_owned())
    }
}

/// The security identifier of this process's user.
fn user() -> io::Result<String> {
    // A `TOKEN_USER`, and the identifier of at most 68 bytes that it points to.
    let (mut token, mut found, mut length) = (null_mut(), [0_u64; 16], 0);
    // SAFETY: `found` is aligned and as long as the call is told, and is read only after the call has filled it.
    unsafe {
        succeeded(OpenProcessToken(GetCurrentProcess(), TOKEN_QUERY, &mut token))?;
        let (_closed_on_return, size) = (OwnedHandle::from_raw_handle(token), size_of_val(&found) as u32);
        succeeded(GetTokenInformation(token, TokenUser, found.as_mut_ptr().cast(), size, &mut length))?;
        text_of((*found.as_ptr().cast::<TOKEN_USER>()).User.Sid)
    }
}

/// Calls `create` with the name of `path`, and with an access list that inherits nothing and admits only this user
/// and LocalSystem. `inheritance` says, in SDDL, what takes that list in turn.
fn create<T>(
    path: &Path,
    inheritance: &str,
    create: impl FnOnce(&[u16], &SECURITY_ATTRIBUTES) -> io::Result<T>,
) -> io::Result<T> {
    // A canonical path may be longer than 260 characters.
    let folder = std::path::absolute(path)?.with_file_name("").canonicalize()?;
    let name = wide(folder.join(path.file_name().ok_or(io::ErrorKind::InvalidFilename)?));
    let (user, mut descriptor) = (user()?, Local(null_mut()));
    let list = wide(format!("O:{user}D:P(A;{inheritance};FA;;;{user})(A;{inheritance};FA;;;SY)"));
    // SAFETY: `list` ends in NUL, and the size that is not wanted may be null.
    succeeded(unsafe {
        ConvertStringSecurityDescriptorToSecurityDescriptorW(
            list.as_ptr(),
            SDDL_REVISION_1,
            &mut descriptor.0,
            null_mut(),
        )
    })?;
    let size = size_of::<SECURITY_ATTRIBUTES>() as u32;
    create(
        &name,
        &SECURITY_ATTRIBUTES { nLength: size, lpSecurityDescriptor: descriptor.0, bInheritHandle: 0 },
    )
}

pub fn create_new(path: &Path) -> io::Result<File> {
    let (access, sharing) =
        (GENERIC_READ | GENERIC_WRITE, FILE_SHARE_READ | FILE_SHARE_WRITE | FILE_SHARE_DELETE);
    // SAFETY: `name` ends in NUL, and nothing else owns the new handle.
    create(path, "", |name, security| unsafe {
        match CreateFileW(
            name.as_ptr(),
            access,
            sharing,
            security,
            CREATE_NEW,
            FILE_ATTRIBUTE_NORMAL,
            null_mut(),
        ) {
            INVALID_HANDLE_VALUE => Err(io::Error::last_os_error()),
            handle => Ok(File::from_raw_handle(handle)),
        }
    })
}

pub fn create_folder(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing = Vec::from_iter(path.ancestors().take_while(|folder| !folder.is_dir()));
    missing.into_iter().rev().try_for_each(|folder| {
        // SAFETY: `name` ends in NUL.
        let made = create(folder, "OICI", |name, security| {
            succeeded(unsafe { CreateDirectoryW(name.as_ptr(), security) })
        });
        // Another process may have made it meanwhile.
        if folder.is_dir() { Ok(()) } else { made }
    })
}

pub fn is_shared(path: &Path) -> io::Result<bool> {
    let (file, user) = (File::open(path)?, user()?);
    let (mut list, mut descriptor) = (null_mut(), Local(null_mut()));
    // SAFETY: `list` and its entries lie within `descriptor`, which outlives the block. An entry is read past its
    // header only as the type that the header names.
    unsafe {
        let (handle, what) = (file.as_raw_handle(), DACL_SECURITY_INFORMATION);
        match GetSecurityInfo(
            handle,
            SE_FILE_OBJECT,
            what,
            null_mut(),
            null_mut(),
            &mut list,
            null_mut(),
            &mut descriptor.0,
        ) {
            // A file without a list, as on FAT, is open to everyone.
            0 if list.is_null() => return Ok(true),
            0 => {}
            code => return Err(io::Error::from_raw_os_error(code as i32)),
        }
        for index in 0..(*list).AceCount {
            let mut entry = null_mut();
            succeeded(GetAce(list, index.into(), &mut entry))?;
            let admits_another = match u32::from((*entry.cast::<ACE_HEADER>()).AceType) {
                ACCESS_DENIED_ACE_TYPE => false,
                ACCESS_ALLOWED_ACE_TYPE => {
                    let admitted = text_of((&raw mut (*entry.cast::<ACCESS_ALLOWED_ACE>()).SidStart).cast())?;
                    admitted != user && !SUPERUSERS.contains(&&*admitted)
                }
                _ => true,
            };
            if admits_another {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// The first command drops the file's own entries, and the second those that it inherits.
pub fn command_for(path: &Path) -> String {
    let (path, user) = (path.display(), user().unwrap_or_default());
    format!("`icacls \"{path}\" /reset` and `icacls \"{path}\" /inheritance:r /grant:r *{user}:F`")
}
