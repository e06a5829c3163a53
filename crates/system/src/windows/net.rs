use std::io;
pub use std::os::windows::io::AsRawSocket as Descriptor;
use std::path::Path;

use anyhow::{Result, bail};
/// None is ever made.
pub use tokio::net::TcpListener as LocalListener;

const WSAEMFILE: i32 = 10_024;
const NO_SOCKETS: &str =
    "a gateway on Windows has no Unix socket: use its port on loopback, or `harborline https`";

pub fn descriptor(socket: &impl Descriptor) -> usize {
    socket.as_raw_socket() as usize
}

pub fn out_of_files() -> io::Error {
    io::Error::from_raw_os_error(WSAEMFILE)
}

pub fn is_out_of_files(error: &io::Error) -> bool {
    error.raw_os_error() == Some(WSAEMFILE)
}

pub fn check_local(_: &Path) -> Result<()> {
    bail!(NO_SOCKETS)
}

pub fn bind_local(_: &Path) -> Result<LocalListener> {
    bail!(NO_SOCKETS)
}
