//! A process may have only so many files open, and its sockets must not leave the store without.
//!
//! Each kind of caller that anyone can multiply gets a part of the limit. The last few are never a socket's.

use std::io;

use tokio::net::TcpStream;

/// The store opens a file for each read or write, on each of its threads.
const RESERVE: usize = 128;

/// The limit is read each time, since an operator can change it while the peer runs.
fn limit() -> usize {
    #[cfg(unix)]
    if let Some(limit) = rustix::process::getrlimit(rustix::process::Resource::Nofile).current {
        return limit.try_into().unwrap_or(usize::MAX);
    }
    usize::MAX
}

/// `wanted`, unless that is over one in `parts` of the files that this process may open.
pub fn share(wanted: usize, parts: usize) -> usize {
    wanted.min(limit() / parts).max(1)
}

/// Closes `socket` if it has one of the files that are kept in reserve.
pub fn spare(socket: TcpStream) -> io::Result<TcpStream> {
    #[cfg(unix)]
    if !is_spare(&socket) {
        return Err(rustix::io::Errno::MFILE.into());
    }
    Ok(socket)
}

/// A new file gets the lowest free number, so the highest stay free unless a socket keeps one.
#[cfg(unix)]
pub fn is_spare(socket: &impl std::os::fd::AsRawFd) -> bool {
    let limit = limit();
    (socket.as_raw_fd() as usize) < limit - RESERVE.min(limit.div_ceil(8))
}

/// What to say of `error`, if it is for want of files.
pub fn shortage(error: &io::Error) -> Option<&'static str> {
    #[cfg(unix)]
    if let Some(rustix::io::Errno::MFILE | rustix::io::Errno::NFILE) = rustix::io::Errno::from_io_error(error)
    {
        return Some("this process may open no more files");
    }
    _ = error;
    None
}
