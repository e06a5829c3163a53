use std::io;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, ExitCode};

use rustix::process::{Pid, Resource, Rlimit, getrlimit, kill_process, setrlimit};
use tokio::signal::unix::{self, SignalKind};

use crate::types::Signal;

/// macOS reports no hard limit, and refuses a soft one above this.
const OPEN_MAX: u64 = 10_240;

pub fn run_main(main: fn() -> ExitCode) -> ExitCode {
    let files = getrlimit(Resource::Nofile);
    let most = files.maximum.or(files.current.map(|current| current.max(OPEN_MAX)));
    _ = setrlimit(Resource::Nofile, Rlimit { current: most, ..files });
    main()
}

pub fn files_max() -> Option<u64> {
    getrlimit(Resource::Nofile).current
}

pub fn replace_with(command: &mut Command) -> io::Error {
    command.exec()
}

pub fn leave_console(_: &mut Command) {}

pub fn opener(path: &Path) -> Command {
    let mut command = Command::new(if cfg!(target_os = "macos") { "open" } else { "xdg-open" });
    command.arg(path);
    command
}

fn pid(id: u32) -> io::Result<Pid> {
    id.try_into().ok().and_then(Pid::from_raw).ok_or(io::ErrorKind::InvalidInput.into())
}

pub fn signal(id: u32, signal: Signal) -> io::Result<()> {
    let signal = match signal {
        Signal::Stop => rustix::process::Signal::TERM,
        Signal::Kill => rustix::process::Signal::KILL,
        Signal::Pause => rustix::process::Signal::STOP,
        Signal::Resume => rustix::process::Signal::CONT,
    };
    Ok(kill_process(pid(id)?, signal)?)
}

#[cfg(target_os = "linux")]
pub fn has_open(id: u32, path: &Path) -> bool {
    use std::os::unix::fs::MetadataExt;
    let identity = |path: &Path| path.metadata().ok().map(|found| (found.dev(), found.ino()));
    let mut open = match std::fs::read_dir(format!("/proc/{id}/fd")) {
        Ok(open) if std::fs::read_link(format!("/proc/{id}/exe")).is_ok() => open.flatten(),
        // Linux hides the files of a process of another group. This is also so of one that has just ended.
        _ => return true,
    };
    identity(path).is_some_and(|wanted| open.any(|file| identity(&file.path()) == Some(wanted)))
}

#[cfg(not(target_os = "linux"))]
pub fn has_open(_: u32, _: &Path) -> bool {
    true
}

/// Tokio's handler stays for the life of the process.
pub fn outlive_terminal() -> io::Result<()> {
    unix::signal(SignalKind::hangup()).map(drop)
}

pub struct StopRequests([unix::Signal; 2]);

impl StopRequests {
    pub fn watch() -> io::Result<Self> {
        Ok(Self([unix::signal(SignalKind::interrupt())?, unix::signal(SignalKind::terminate())?]))
    }

    pub async fn next(&mut self) {
        let [interrupt, terminate] = &mut self.0;
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    }
}

#[cfg(target_os = "linux")]
pub fn lower_thread_priority(niceness: i32) {
    _ = rustix::process::nice(niceness);
}

#[cfg(not(target_os = "linux"))]
pub fn lower_thread_priority(_: i32) {}

#[cfg(target_os = "linux")]
pub fn limit_file_size(id: u32, bytes: Option<u64>) -> io::Result<()> {
    let usual = getrlimit(Resource::Fsize);
    let limit = Rlimit { current: bytes.or(usual.current), ..usual };
    Ok(rustix::process::prlimit(Some(pid(id)?), Resource::Fsize, limit).map(drop)?)
}

#[cfg(not(target_os = "linux"))]
pub fn limit_file_size(_: u32, _: Option<u64>) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}
