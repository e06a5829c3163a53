use std::fs::File;
use std::io::{self, Write};
use std::os::windows::fs::OpenOptionsExt;
use std::os::windows::io::{AsRawHandle, HandleOrNull, OwnedHandle};
use std::os::windows::process::CommandExt;
use std::path::Path;
use std::process::{Command, ExitCode};

use tokio::io::AsyncReadExt;
use tokio::net::windows::named_pipe::{NamedPipeServer, ServerOptions};
use tokio::signal::windows::{CtrlC, CtrlClose, CtrlShutdown, ctrl_c, ctrl_close, ctrl_shutdown};
use tokio::sync::mpsc;
use windows_sys::Win32::Storage::FileSystem::SECURITY_IDENTIFICATION;
use windows_sys::Win32::System::Console::FreeConsole;
use windows_sys::Win32::System::Threading::{
    CREATE_NO_WINDOW, OpenProcess, PROCESS_TERMINATE, TerminateProcess,
};

use super::succeeded;
use crate::types::Signal;

/// The main thread has only 1 or 2 MB.
pub fn run_main(main: fn() -> ExitCode) -> ExitCode {
    let thread = std::thread::Builder::new().name("main".into()).stack_size(8 << 20).spawn(main);
    thread
        .expect("a new process can start a thread")
        .join()
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

pub fn files_max() -> Option<u64> {
    None
}

pub fn has_open(_: u32, _: &Path) -> bool {
    true
}

pub fn replace_with(command: &mut Command) -> io::Error {
    // Ctrl-C reaches both processes, and this one must outlast the other.
    let _ignored = ctrl_c();
    match command.status() {
        Ok(status) => std::process::exit(status.code().unwrap_or(1)),
        Err(error) => error,
    }
}

/// Closes this process's window, if it has its own, and gives `child` none.
pub fn leave_console(child: &mut Command) {
    child.creation_flags(CREATE_NO_WINDOW);
    // SAFETY: the call has no preconditions.
    unsafe { FreeConsole() };
}

pub fn opener(path: &Path) -> Command {
    let mut command = Command::new("rundll32");
    command.arg("url.dll,FileProtocolHandler").arg(path);
    command
}

/// Windows has no SIGTERM, so a process is asked to stop by a byte on this pipe. By default, only a pipe's creator
/// and the administrators may write to it.
fn stop_pipe(id: u32) -> String {
    format!(r"\\.\pipe\harborline-stop-{id}")
}

pub fn signal(id: u32, signal: Signal) -> io::Result<()> {
    match signal {
        // The flag keeps whoever made the pipe from acting as this user.
        Signal::Stop => File::options()
            .write(true)
            .security_qos_flags(SECURITY_IDENTIFICATION)
            .open(stop_pipe(id))?
            .write_all(&[0]),
        Signal::Kill => {
            // SAFETY: the result is null, or a handle that nothing else owns.
            let process = unsafe { HandleOrNull::from_raw_handle(OpenProcess(PROCESS_TERMINATE, 0, id)) };
            let process = OwnedHandle::try_from(process).map_err(|_| io::Error::last_os_error())?;
            // SAFETY: the handle is open.
            succeeded(unsafe { TerminateProcess(process.as_raw_handle(), 1) })
        }
        Signal::Pause | Signal::Resume => Err(io::ErrorKind::Unsupported.into()),
    }
}

pub fn outlive_terminal() -> io::Result<()> {
    Ok(())
}

pub struct StopRequests {
    interrupt: CtrlC,
    closed_window: CtrlClose,
    shutdown: CtrlShutdown,
    piped: mpsc::Receiver<()>,
}

impl StopRequests {
    pub fn watch() -> io::Result<Self> {
        let (sender, piped) = mpsc::channel(1);
        // Another user who has taken the name must not keep a peer from starting. `stop` then has to kill the peer.
        if let Ok(pipe) = listen(true) {
            tokio::spawn(read_requests(pipe, sender));
        }
        Ok(Self { interrupt: ctrl_c()?, closed_window: ctrl_close()?, shutdown: ctrl_shutdown()?, piped })
    }

    pub async fn next(&mut self) {
        tokio::select! {
            _ = self.interrupt.recv() => {}
            _ = self.closed_window.recv() => {}
            _ = self.shutdown.recv() => {}
            Some(()) = self.piped.recv() => {}
        }
    }
}

fn listen(is_first: bool) -> io::Result<NamedPipeServer> {
    ServerOptions::new()
        .first_pipe_instance(is_first)
        .access_outbound(false)
        .create(stop_pipe(std::process::id()))
}

async fn read_requests(mut pipe: NamedPipeServer, requests: mpsc::Sender<()>) -> io::Result<()> {
    loop {
        // This fails if the caller has already written and gone, and its byte can still be read.
        _ = pipe.connect().await;
        if std::mem::replace(&mut pipe, listen(false)?).read_u8().await.is_ok() {
            _ = requests.try_send(());
        }
    }
}

pub fn lower_thread_priority(_: i32) {}

pub fn limit_file_size(_: u32, _: Option<u64>) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}
