//! For how long answers have been overdue with no new block.

use std::time::Duration;

use tokio::time::Instant;

use crate::client::Core;

/// A block's gap and a quick round.
pub const RESEND_MIN: Duration = Duration::from_millis(350);
pub const RESEND_MAX: Duration = Duration::from_secs(3);

impl Core {
    /// Asks whether the log has moved on. However many transactions wait, that is done less often as the tip ages.
    pub fn doubt_tip(&self) {
        let (tip, now) = (self.tip(), Instant::now());
        let (gap, doubted) = (self.age(&tip).clamp(RESEND_MIN, RESEND_MAX), &mut *self.outbox.doubted.lock());
        if doubted.is_none_or(|(.., last)| now - last >= gap) {
            let ongoing =
                doubted.filter(|(height, _, last)| *height == tip.height && now - *last < 2 * RESEND_MAX);
            *doubted = Some((tip.height, ongoing.map_or(now, |(_, first, _)| first), now));
            self.tip_doubted.notify_one();
        }
    }

    /// For how long transactions have been overdue with no new block.
    pub fn stalled_for(&self) -> Duration {
        let doubted = *self.outbox.doubted.lock();
        let ongoing =
            doubted.filter(|(height, _, last)| last.elapsed() < 2 * RESEND_MAX && *height == self.height());
        ongoing.map_or(Duration::ZERO, |(_, first, _)| first.elapsed())
    }
}
