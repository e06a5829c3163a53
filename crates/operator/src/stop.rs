//! Stops peer processes: in good order if they will, and by force if not.

use std::path::Path;
use std::time::{Duration, Instant};

use system::process::{Signal, signal};

/// How long a peer may take to finish its open calls and stop before it is killed, which costs it only a slower start.
const GRACE: Duration = Duration::from_secs(10);

/// Stops the peers that still run from `dirs`, as they do after whatever started them was killed.
pub async fn stop_strays(dirs: Vec<&Path>) {
    stop(|| dirs.iter().filter_map(|dir| home::lock_holder(dir)).collect()).await;
}

pub async fn stop(running: impl Fn() -> Vec<u32>) {
    // A paused peer must wake to hear that it should stop.
    for signals in [&[Signal::Stop, Signal::Resume][..], &[Signal::Kill]] {
        for pid in running() {
            signals.iter().for_each(|each| _ = signal(pid, *each));
        }
        let deadline = Instant::now() + GRACE;
        while !running().is_empty() && Instant::now() < deadline {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }
}
