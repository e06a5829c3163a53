//! A limit on the bytes that all of one key's connections send in a second.
//!
//! Each write books the time that its bytes are worth, and waits for those booked before it. A write as small as
//! a vote is booked too, but goes at once, so a limit that is too low slows a peer's bulk before its votes.

use std::num::NonZero;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

const SMALL_BYTES_MAX: usize = 1024;
/// How much a quiet spell saves up.
const BURST: Duration = Duration::from_millis(250);
/// Small writes can hold a large one up for no longer than this.
const DEBT_MAX: Duration = Duration::from_secs(1);

pub struct Limit {
    bytes_per_s: NonZero<u64>,
    /// When all that has been booked is paid for.
    paid_at: Mutex<Instant>,
}

impl Limit {
    pub fn new(bytes_per_s: NonZero<u64>) -> Self {
        Self { bytes_per_s, paid_at: Mutex::new(Instant::now()) }
    }

    pub async fn admit(&self, bytes: usize) {
        let turn = {
            let (mut paid_at, now) = (self.paid_at.lock(), Instant::now());
            if bytes > SMALL_BYTES_MAX || *paid_at < now + DEBT_MAX {
                *paid_at =
                    now.max(*paid_at) + Duration::from_secs_f64(bytes as f64 / self.bytes_per_s.get() as f64);
            }
            paid_at.checked_sub(BURST).filter(|turn| *turn > now && bytes > SMALL_BYTES_MAX)
        };
        if let Some(turn) = turn {
            sleep_until(turn).await;
        }
    }
}
