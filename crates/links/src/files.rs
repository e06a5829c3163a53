//! A process may have only so many files open, and its sockets must not leave the store without.
//!
//! Each kind of caller that anyone can multiply gets a part of the limit. The last few are never a socket's.

use std::io;

use tokio::net::TcpStream;

/// The store opens a file for each read or write, on each of its threads.
const RESERVE: usize = 128;

/// The limit is read each time, since an operator can change it while the peer runs.
fn limit() -> usize {
    system::process::files_max().and_then(|limit| limit.try_into().ok()).unwrap_or(usize::MAX)
}

/// `wanted`, unless that is over one in `parts` of the files that this process may open.
pub fn share(wanted: usize, parts: usize) -> usize {
    wanted.min(limit() / parts).max(1)
}

/// Closes `socket` if it has one of the files that are kept in reserve.
pub fn spare(socket: TcpStream) -> io::Result<TcpStream> {
    if !is_spare(&socket) {
        return Err(system::net::out_of_files());
    }
    Ok(socket)
}

/// A new file gets the lowest free number, so the highest stay free unless a socket keeps one.
pub fn is_spare(socket: &impl system::net::Descriptor) -> bool {
    let limit = limit();
    system::net::descriptor(socket) < limit - RESERVE.min(limit.div_ceil(8))
}

/// What to say of `error`, if it is for want of files.
pub fn shortage(error: &io::Error) -> Option<&'static str> {
    system::net::is_out_of_files(error).then_some("this process may open no more files")
}
