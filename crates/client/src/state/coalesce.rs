//! Request coalescing: callers that want the same thing at the same certified height share one proof.
//!
//! What a key or a range held at one height never changes, so a shared answer is the very answer that a keeper would prove
//! again. Each caller chooses its own height, so sharing makes no read older.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use proofs::Height;
use tokio::sync::watch;
use tokio::time::timeout;

/// The lowest heights are forgotten first.
const READS_MAX: usize = 256;
/// The first caller may have stopped polling its read, so the others then ask for themselves.
const WAIT_MAX: Duration = Duration::from_secs(1);

/// The reads that are under way, and some that have ended.
pub struct Coalesced<K, V>(Mutex<BTreeMap<(Height, K), Answer<V>>>);

type Answer<V> = watch::Receiver<Option<V>>;

impl<K, V> Default for Coalesced<K, V> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Ord + Clone, V: Clone> Coalesced<K, V> {
    /// What `read` gives, which must be the answer to `query` at exactly its height. An answer that `is_kept` serves later
    /// callers too. An error is never shared, since it may be due to one caller's deadline.
    pub async fn get<E, F: Future<Output = Result<V, E>>>(
        &self,
        query: (Height, K),
        read: impl FnOnce() -> F,
        is_kept: impl FnOnce(&V) -> bool,
    ) -> Result<V, E> {
        let others = match self.join(&query) {
            Ok(mut first) => {
                let shared = async { first.wait_for(Option::is_some).await.ok()?.clone() };
                if let Ok(Some(answer)) = timeout(WAIT_MAX, shared).await {
                    return Ok(answer);
                }
                None
            }
            Err(others) => Some(others),
        };
        let answer = Box::pin(read()).await?;
        if let Some(others) = others {
            others.send_replace(Some(answer.clone()));
            if !is_kept(&answer) {
                self.0.lock().remove(&query);
            }
        }
        Ok(answer)
    }

    /// The first caller's answer, unless this is the first caller, which must then tell the others.
    fn join(&self, query: &(Height, K)) -> Result<Answer<V>, watch::Sender<Option<V>>> {
        let reads = &mut *self.0.lock();
        let has_not_failed = |first: &&Answer<V>| first.has_changed().is_ok() || first.borrow().is_some();
        if let Some(first) = reads.get(query).filter(has_not_failed) {
            return Ok(first.clone());
        }
        if reads.len() >= READS_MAX {
            reads.pop_first();
        }
        let (others, answer) = watch::channel(None);
        reads.insert(query.clone(), answer);
        Err(others)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::FutureExt;
    use futures::future::join_all;
    use tokio::time::{Instant, sleep};

    use super::*;

    #[derive(Default)]
    struct Keeper {
        shared: Coalesced<&'static str, u32>,
        asked: Cell<u32>,
    }

    impl Keeper {
        /// Each answer is the number of its question. The first question about "down" fails.
        async fn get(&self, height: u64, key: &'static str) -> Result<u32, ()> {
            let read = || async {
                let number = self.asked.replace(self.asked.get() + 1);
                sleep(Duration::from_millis(5)).await;
                if (key, number) == ("down", 0) { Err(()) } else { Ok(number) }
            };
            self.shared.get((Height(height), key), read, |_| key != "large").await
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_the_same_question_at_the_same_height_is_shared() {
        let keeper = Keeper::default();
        let all = || {
            join_all(
                [(1, "a"), (1, "a"), (2, "a"), (1, "large"), (1, "large")]
                    .map(|(at, key)| keeper.get(at, key)),
            )
        };
        assert_eq!(all().await, [0, 0, 1, 2, 2].map(Ok));
        assert_eq!(all().await, [0, 0, 1, 3, 3].map(Ok));
        join_all((0..1000).map(|height| keeper.get(height, "b"))).await;
        assert_eq!(keeper.shared.0.lock().len(), READS_MAX);
    }

    #[tokio::test(start_paused = true)]
    async fn a_first_caller_that_fails_gives_up_or_stalls_fails_no_other() {
        let keeper = Keeper::default();
        assert_eq!(join_all([1, 1].map(|at| keeper.get(at, "down"))).await, [Err(()), Ok(1)]);

        let began = Instant::now();
        assert_eq!(keeper.get(1, "dropped").now_or_never(), None);
        assert_eq!(keeper.get(1, "dropped").await, Ok(3));
        assert!(began.elapsed() < WAIT_MAX);

        let mut stalled = Box::pin(keeper.get(1, "stalled"));
        assert_eq!(stalled.as_mut().now_or_never(), None);
        assert_eq!(keeper.get(1, "stalled").await, Ok(5));
    }
}
