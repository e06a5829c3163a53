//! The threads among which a large block's checking and deciding are split.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use proofs::cores::{Cores, Task};
use rayon::{ThreadPool, ThreadPoolBuilder};

/// Most peers never decide a large block, so the threads start only when one first comes.
pub struct Helpers {
    count: usize,
    pool: OnceLock<Option<ThreadPool>>,
    /// How many of its threads have no task. A job waits for each task that it hands out, so none may queue behind another.
    idle: AtomicUsize,
}

impl Helpers {
    pub fn shared(count: usize) -> Arc<dyn Cores> {
        Arc::new(Self { count, pool: OnceLock::new(), idle: count.saturating_sub(1).into() })
    }
}

impl Cores for Helpers {
    fn count(&self) -> usize {
        self.count
    }

    fn run(&self, more: usize, task: Task) {
        // The job's own thread is one of the count.
        let others = self.count.saturating_sub(1);
        let start =
            || ThreadPoolBuilder::new().num_threads(others).thread_name(|_| "block helper".into()).build();
        let Some(pool) = self.pool.get_or_init(|| (others > 0).then(start)?.ok()) else { return task() };
        let idle = self.idle.fetch_update(Relaxed, Relaxed, |idle| Some(idle.saturating_sub(more)));
        pool.in_place_scope(|scope| {
            for _ in 0..more.min(idle.unwrap_or(0)) {
                scope.spawn(|_| {
                    task();
                    self.idle.fetch_add(1, Relaxed);
                });
            }
            task();
        });
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;
    use std::time::Duration;

    use proofs::cores::{join, lend, split};

    use super::*;

    #[test]
    fn a_step_does_not_wait_for_a_helper_that_has_other_work() {
        let (helpers, patience) = (Helpers::shared(2), Duration::from_secs(20));
        // The second turn needs the helper to have been given back.
        for _ in 0..2 {
            let ((begin, begun), (end, ended)) = (channel(), channel());
            let own = move || {
                begun.recv_timeout(patience).expect("the helper takes the other half");
                assert_eq!(split(2, 1, |some| some), [0..1, 1..2]);
                _ = end.send(());
            };
            let other = move || begin.send(()).is_ok() && ended.recv_timeout(patience).is_ok();
            assert!(lend(&helpers, || join(true, own, other)).1);
        }
    }
}
