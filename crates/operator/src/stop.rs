//! Stops peer processes: in good order if they will, and by force if not.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use home::lock;
use system::process::{Signal, signal};
use system::service::RESTART_GAP_S;

/// During an upgrade, a service may start an earlier release, which runs on until it is signalled.
const TRIES_MAX: usize = 3;
const LOOK_GAP: Duration = Duration::from_millis(20);
/// How long a peer may take to finish its open calls and stop before it is killed, which costs it only a slower start.
const GRACE: Duration = Duration::from_secs(10);
/// How long after a peer's failure its service manager has surely started it again.
const RESTART_TIME_MAX: Duration = Duration::from_secs(2 * RESTART_GAP_S + 1);

/// Stops the peer in `dir` so that it stays stopped. Every service manager starts a peer again if it has failed or been
/// killed, and none does after a success. So a peer that starts while this runs exits at once, with success.
pub async fn stop_peer(dir: &Path) -> Result<()> {
    let _stopping = lock::begin_stopping(dir)?;
    for _ in 0..TRIES_MAX {
        stop_strays(vec![dir]).await;
        ensure!(
            !lock::stays_locked(dir),
            "the peer in {} is still running. If another user or a container runs it, stop it as that user or in that container",
            dir.display()
        );
        let deadline = Instant::now() + RESTART_TIME_MAX;
        while lock::may_have_failed(dir) && Instant::now() < deadline {
            tokio::time::sleep(LOOK_GAP).await;
        }
        if lock::lock_holder(dir).is_none() {
            return Ok(());
        }
    }
    bail!("something keeps starting the peer in {}: stop its service", dir.display())
}

/// Stops the peers that still run from `dirs`, as they do after whatever started them was killed.
pub async fn stop_strays(dirs: Vec<&Path>) {
    stop(|| dirs.iter().filter_map(|dir| lock::process_to_signal(dir)).collect()).await;
}

pub async fn stop(running: impl Fn() -> Vec<u32>) {
    // A paused peer must wake to hear that it should stop.
    for signals in [&[Signal::Stop, Signal::Resume][..], &[Signal::Kill]] {
        for pid in running() {
            signals.iter().for_each(|each| _ = signal(pid, *each));
        }
        let deadline = Instant::now() + GRACE;
        while !running().is_empty() && Instant::now() < deadline {
            tokio::time::sleep(LOOK_GAP).await;
        }
    }
}
