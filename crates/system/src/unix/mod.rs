//! Linux and macOS.

pub mod fs;
pub mod net;
pub mod private;
pub mod process;

use rustix::time::{ClockId, clock_gettime};

#[cfg(target_os = "linux")]
const RUNS_IN_SLEEP: ClockId = ClockId::Boottime;
#[cfg(not(target_os = "linux"))]
const RUNS_IN_SLEEP: ClockId = ClockId::Monotonic;

pub fn since_boot() -> std::time::Duration {
    clock_gettime(RUNS_IN_SLEEP).try_into().expect("the machine booted in the past")
}
