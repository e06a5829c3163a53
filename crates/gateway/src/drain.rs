//! Lets a gateway's open calls finish before its peer stops.

use std::time::Duration;

use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tokio_util::task::task_tracker::TaskTrackerToken;

/// A call that takes longer is waiting for a stalled log, or for a caller that does not read. It is then cut off, as by a crash.
const DRAIN_TIME_MAX: Duration = Duration::from_secs(5);

/// Cheap to clone.
#[derive(Clone, Default)]
pub struct Drain {
    pub(crate) begun: CancellationToken,
    connections: TaskTracker,
}

impl Drain {
    /// Refuses new calls, ends streams, and returns once the other calls have been answered. The gateway keeps its ports, so
    /// that no other user takes one while the peer's folder says that it listens there.
    pub async fn finish_calls(&self) {
        self.begun.cancel();
        self.connections.close();
        _ = tokio::time::timeout(DRAIN_TIME_MAX, self.connections.wait()).await;
    }

    /// Has [`Self::finish_calls`] wait until the result is dropped, unless that has begun.
    pub(crate) fn hold(&self) -> Option<TaskTrackerToken> {
        Some(self.connections.token()).filter(|_| !self.begun.is_cancelled())
    }
}
