//! A limit on the bytes that all of one process's connections send in a second.
//!
//! Each write books the time that its bytes are worth, and waits for those booked before it. A write as small as
//! a vote is booked too, but goes at once, so a limit that is too low slows a peer's bulk before its votes. A vote
//! still waits for the write before it on its own connection, so under a low limit writes are short.

use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use proofs::PeerKey;
use tokio::time::{Instant, sleep_until};

use crate::frame::{BACKGROUND_PARTS, TURN_BYTES};

const SMALL_BYTES_MAX: usize = 1024;
/// How much a quiet spell saves up.
const BURST: Duration = Duration::from_millis(250);
/// Small writes can hold a large one up for no longer than this.
const DEBT_MAX: Duration = Duration::from_secs(1);
/// About what one channel's part of a write is worth.
const TURN_TIME: Duration = Duration::from_millis(10);

/// Its clones are one limit, which any number of [`Links`](crate::Links) may share.
#[derive(Clone, Debug)]
pub struct Limit {
    bytes_per_s: NonZero<u64>,
    /// When all that has been booked is paid for.
    paid_at: Arc<Mutex<Instant>>,
    /// The keys that share it. What they send to each other takes none of the uplink.
    sharers: Arc<Mutex<Vec<PeerKey>>>,
}

impl Limit {
    pub fn new(bytes_per_s: NonZero<u64>) -> Self {
        Self { bytes_per_s, paid_at: Arc::new(Mutex::new(Instant::now())), sharers: Arc::default() }
    }

    pub(crate) fn share(self, key: PeerKey) -> Share {
        self.sharers.lock().push(key);
        Share { limit: self, key }
    }
}

/// One key's use of a limit.
pub struct Share {
    limit: Limit,
    key: PeerKey,
}

impl Drop for Share {
    fn drop(&mut self) {
        self.limit.sharers.lock().retain(|key| *key != self.key);
    }
}

impl Share {
    /// The limit on what is sent to `key`, if any.
    pub fn towards(&self, key: &PeerKey) -> Option<&Limit> {
        (!self.limit.sharers.lock().contains(key)).then_some(&self.limit)
    }
}

impl Limit {
    /// The most bulk for one write. Even the background's part of that is too long to pass as small.
    pub fn turn_bytes(&self) -> usize {
        let worth = self.bytes_per_s.get() as f64 * TURN_TIME.as_secs_f64();
        (worth as usize).clamp(BACKGROUND_PARTS * (SMALL_BYTES_MAX + 1), TURN_BYTES)
    }

    pub(crate) async fn admit(&self, bytes: usize) {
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Channel;
    use crate::frame::Outgoing;

    #[test]
    fn on_an_office_uplink_a_vote_waits_behind_little_and_no_channel_escapes_the_limit() {
        let limit = Limit::new(250_000.try_into().unwrap());
        for channel in [Channel::Bulk, Channel::Background, Channel::LongBackground, Channel::Spare] {
            let mut outgoing = Outgoing::default();
            outgoing.channel(channel).push_back(vec![0; 1 << 20].into());
            let bytes = outgoing.next_write(crate::shares(limit.turn_bytes(), usize::MAX)).len();
            assert!((SMALL_BYTES_MAX + 1..5000).contains(&bytes), "a write of {bytes} bytes");
        }
    }
}
