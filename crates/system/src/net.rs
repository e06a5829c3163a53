//! TCP options, the limit on open sockets, and Unix sockets.

use std::io;
use std::time::Duration;

/// A socket's descriptor, which is below [`crate::process::files_max`]. A new file gets the lowest that is free.
pub use crate::os::net::{Descriptor, descriptor};
/// Unix sockets. `check_local` refuses a path at which another user could listen, or that is another file's.
/// On Windows it refuses every path.
pub use crate::os::net::{LocalListener, bind_local, check_local};
/// The error for want of file descriptors.
pub use crate::os::net::{is_out_of_files, out_of_files};

/// Whether a listener needs `SO_REUSEADDR` to take a port whose old connections linger. On Windows the option would
/// let it take a port that is in use.
pub const REUSES_ADDRESS: bool = cfg!(unix);

/// Whether an accepted socket has its listener's options.
pub const INHERITS_OPTIONS: bool = cfg!(target_os = "linux");

/// On Linux, bounds how long sent data may go unacknowledged, and how much unsent data the kernel takes.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
pub fn bound_sending(socket: &socket2::Socket, silence: Duration, unsent_bytes: u32) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    {
        socket.set_tcp_user_timeout(Some(silence))?;
        socket.set_tcp_notsent_lowat(unsent_bytes)?;
    }
    Ok(())
}
