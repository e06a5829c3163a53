//! Which process runs from a folder, and how `stop` keeps a service manager from starting another.

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io::Write;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use system::fs::{try_lock, try_lock_shared};

/// Has the id of the last process that locked it, or blanks if that was a peer which ended in good order.
const LOCK: &str = "lock";

/// Takes `dir` for this process, until the system lets go of it when the process ends.
pub fn lock(dir: &Path) -> Result<()> {
    hold(dir).map(std::mem::forget)
}

/// Takes `dir` until the result is dropped. Windows may refuse to remove the folder meanwhile.
pub fn hold(dir: &Path) -> Result<File> {
    let path = dir.join(LOCK);
    // In a container root may always have run a folder that another user made. The lock is then root's.
    let is_roots = path.metadata().is_ok() && system::fs::other_owner_for_root(&path).is_none();
    if let Some(user) = crate::user_other_than_root(dir).filter(|_| !is_roots) {
        bail!(
            "nothing changed: {} belongs to user {user}, who could not read the files that root would make there. Run it \
             as that user, or give the whole folder to root",
            dir.display()
        );
    }
    let opened = OpenOptions::new().create(true).truncate(false).write(true).open(&path);
    let file = opened.with_context(|| format!("cannot open {}", path.display()))?;
    once_let_go(|| try_lock(&file)).map_err(|error| match lock_holder(dir) {
        Some(pid) => anyhow!("{} is in use by process {pid}: stop it first", dir.display()),
        None => anyhow!("cannot lock {}: {error}", path.display()),
    })?;
    write_id(&file, &std::process::id().to_string());
    Ok(file)
}

/// The id is padded and written in place, so that a peer on a full disk can still start.
fn write_id(mut file: &File, id: &str) {
    _ = file.write_all(format!("{id:<10}").as_bytes());
}

/// The id of the process that runs from `dir` now, as that process knows itself.
pub fn lock_holder(dir: &Path) -> Option<u32> {
    let file = File::open(dir.join(LOCK)).ok()?;
    try_lock_shared(&file).err()?;
    std::io::read_to_string(file).ok()?.trim().parse().ok()
}

/// The same, unless that id is another process's here, as it is if the peer runs in a container.
pub fn process_to_signal(dir: &Path) -> Option<u32> {
    lock_holder(dir).filter(|pid| system::process::has_open(*pid, &dir.join(LOCK)))
}

/// Whether a process runs from `dir`, and does not end within a moment.
pub fn stays_locked(dir: &Path) -> bool {
    File::open(dir.join(LOCK)).is_ok_and(|file| once_let_go(|| try_lock_shared(&file)).is_err())
}

/// For a peer that is about to exit with success, after which no service manager starts it again.
pub fn note_orderly_end(dir: &Path) {
    _ = OpenOptions::new().write(true).open(dir.join(LOCK)).map(|file| write_id(&file, ""));
}

/// Whether the last process that ran from `dir` may have failed or been killed.
pub fn may_have_failed(dir: &Path) -> bool {
    fs::read_to_string(dir.join(LOCK)).is_ok_and(|id| !id.trim().is_empty())
}

/// Until the result is dropped, [`is_being_stopped`] holds. The lock is on a file that every peer has, so that it can be
/// taken on a full disk.
pub fn begin_stopping(dir: &Path) -> Result<File> {
    let path = dir.join("settings.toml");
    let file = File::open(&path).with_context(|| format!("cannot open {}", path.display()))?;
    once_let_go(|| try_lock_shared(&file)).with_context(|| format!("cannot lock {}", path.display()))?;
    Ok(file)
}

pub fn is_being_stopped(dir: &Path) -> bool {
    let file = File::open(dir.join("settings.toml"));
    file.is_ok_and(|file| matches!(try_lock(&file), Err(TryLockError::WouldBlock)))
}

/// A process that was just killed takes a moment to let go of its locks and ports, and does so one at a time.
pub(crate) fn once_let_go<T, E>(take: impl Fn() -> Result<T, E>) -> Result<T, E> {
    let deadline = Instant::now() + Duration::from_secs(2);
    loop {
        match take() {
            Err(_) if Instant::now() < deadline => std::thread::sleep(Duration::from_millis(20)),
            taken => return taken,
        }
    }
}
