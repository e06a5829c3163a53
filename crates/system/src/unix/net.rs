pub use std::os::fd::AsRawFd as Descriptor;
use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt};
use std::os::unix::net::{SocketAddr, UnixStream};
use std::path::Path;
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use rustix::io::Errno;
pub use tokio::net::UnixListener as LocalListener;

pub fn descriptor(socket: &impl Descriptor) -> usize {
    socket.as_raw_fd() as usize
}

pub fn out_of_files() -> io::Error {
    Errno::MFILE.into()
}

pub fn is_out_of_files(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE))
}

pub fn check_local(socket: &Path) -> Result<()> {
    let (path, own) = (socket.display(), rustix::process::geteuid().as_raw());
    SocketAddr::from_pathname(socket).with_context(|| format!("{path} is too long for a socket"))?;
    for (depth, folder) in socket.ancestors().enumerate().skip(1) {
        let found = folder.metadata().with_context(|| format!("cannot read {}", folder.display()))?;
        // In a sticky folder, such as /tmp, others can make new files and cannot replace a folder of ours.
        let is_shared = found.mode() & 0o022 != 0 && (depth == 1 || found.mode() & 0o1000 == 0);
        ensure!(
            !is_shared && [0, own].contains(&found.uid()),
            "another user can write in {}, and so could take the socket's place: choose another folder",
            folder.display()
        );
    }
    let is_free = socket.symlink_metadata().ok().is_none_or(|found| found.file_type().is_socket());
    ensure!(is_free, "{path} exists, and is no socket: choose another path");
    Ok(())
}

pub fn bind_local(path: &Path) -> Result<LocalListener> {
    check_local(path)?;
    ensure!(UnixStream::connect(path).is_err(), "another program listens there");
    // A peer leaves its socket's file behind.
    _ = fs::remove_file(path);
    let listener = LocalListener::bind(path)?;
    // The folder decides who may call, and every caller needs a token.
    fs::set_permissions(path, fs::Permissions::from_mode(0o666))?;
    Ok(listener)
}
