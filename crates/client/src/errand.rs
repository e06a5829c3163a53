//! Work that goes on when its caller stops waiting, so that calls with a short timeout still get to its end.

use tokio::task::JoinSet;

/// At most one piece of work, which ends when this is dropped.
///
/// It is a task, and not a future that is kept between calls: one that no one polls would hold on to its locks.
pub struct Errand<T>(JoinSet<T>);

impl<T> Default for Errand<T> {
    fn default() -> Self {
        Self(JoinSet::new())
    }
}

impl<T: Send + 'static> Errand<T> {
    /// Waits for the work that a cancelled call began, or else for `work`.
    pub async fn finish(&mut self, work: impl Future<Output = T> + Send + 'static) -> T {
        if self.0.is_empty() {
            self.0.spawn(work);
        }
        match self.0.join_next().await {
            Some(Ok(done)) => done,
            Some(Err(error)) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The runtime is shutting down.
            _ => std::future::pending().await,
        }
    }
}
