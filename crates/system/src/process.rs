//! Starting, stopping and limiting processes.

use std::io;

use crate::os::process::StopRequests;
/// How many files this process may have open, if there is a limit.
pub use crate::os::process::files_max;
/// Whether the process with an id has a file open. Only Linux tells, and not always. Otherwise the answer is yes.
pub use crate::os::process::has_open;
/// Makes another process's writes past an offset in any file fail, or with `None` succeed again. Only Linux can.
pub use crate::os::process::limit_file_size;
/// Lowers this thread's priority by a niceness. Only on Linux has each thread its own.
pub use crate::os::process::lower_thread_priority;
/// The command that shows a file in its default program.
pub use crate::os::process::opener;
/// From here on, SIGHUP does nothing. On Windows a closed console always ends its processes, so that asks for an orderly stop.
pub use crate::os::process::outlive_terminal;
/// Runs a command in place of this process, and returns only if it cannot start. On Windows, this process waits for
/// the command and exits with its code.
pub use crate::os::process::replace_with;
/// Runs a program's `main` with 8 MB of stack, and with as many files as the system allows.
pub use crate::os::process::run_main;
/// Sends a [`Signal`] to the process that has an id.
pub use crate::os::process::signal;
pub use crate::types::Signal;

/// Whether [`Signal::Pause`] and [`Signal::Resume`] work.
pub const CAN_PAUSE: bool = cfg!(unix);

/// Ctrl-C and [`Signal::Stop`], which both ask for an orderly stop.
pub struct Signals(StopRequests);

impl Signals {
    /// From here on, neither signal ends the process by itself, and none is missed.
    pub fn watch() -> io::Result<Self> {
        StopRequests::watch().map(Self)
    }

    /// Does `work`, unless a signal comes first.
    pub async fn until_stopped<T>(&mut self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            () = self.0.next() => None,
            done = work => Some(done),
        }
    }
}
