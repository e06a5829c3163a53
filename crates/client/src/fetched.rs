//! A value that many requests need, and that the first of them fetches.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use tokio::sync::OnceCell;

/// Callers take turns at the fetch until one succeeds. A fetch that fails also fails all who came before it began, so no caller
/// waits for more than two, however many there are.
pub struct Fetched<T, E> {
    value: OnceCell<T>,
    begun: AtomicU64,
    /// The last failure, and how many fetches had begun before that one.
    failure: Mutex<Option<(u64, E)>>,
}

impl<T, E> Default for Fetched<T, E> {
    fn default() -> Self {
        Self { value: OnceCell::new(), begun: AtomicU64::new(0), failure: Mutex::new(None) }
    }
}

impl<T, E: Clone> Fetched<T, E> {
    pub fn get(&self) -> Option<&T> {
        self.value.get()
    }

    pub async fn get_or_fetch<F: Future<Output = Result<T, E>>>(
        &self,
        fetch: impl FnOnce() -> F,
    ) -> Result<&T, E> {
        let earlier = self.begun.load(Relaxed);
        let take_turn = || async move {
            if let Some((_, why)) = self.failure.lock().as_ref().filter(|(nth, _)| *nth >= earlier) {
                return Err(why.clone());
            }
            let nth = self.begun.fetch_add(1, Relaxed);
            fetch().await.inspect_err(|why| *self.failure.lock() = Some((nth, why.clone())))
        };
        self.value.get_or_try_init(take_turn).await
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn no_caller_waits_for_more_than_two_failures_and_none_gets_one_from_before_it_came() {
        let (fetched, start) = (&Fetched::default(), Instant::now());
        // A fetch takes 30 s, and works if it begins after a minute.
        let fetch = || async move {
            let began = start.elapsed().as_secs();
            sleep(Duration::from_secs(30)).await;
            if began < 60 { Err(began) } else { Ok(began) }
        };
        let call = async |at| {
            sleep(Duration::from_secs(at)).await;
            (fetched.get_or_fetch(fetch).await.copied(), start.elapsed().as_secs())
        };
        let endings = futures::future::join_all([0, 1, 2, 29, 31, 32, 100].map(call)).await;
        let (failed, served) = ((Err(30), 60), (Ok(60), 90));
        assert_eq!(endings, [(Err(0), 30), failed, failed, failed, served, served, (Ok(60), 100)]);
    }
}
