//! The threads among which a large block's checking and deciding are split.

use std::sync::{Arc, OnceLock};

use proofs::cores::{Cores, Task};
use rayon::{ThreadPool, ThreadPoolBuilder};

/// Most peers never decide a large block, so the threads start only when one first comes.
pub struct Helpers {
    count: usize,
    pool: OnceLock<Option<ThreadPool>>,
}

impl Helpers {
    pub fn shared(count: usize) -> Arc<dyn Cores> {
        Arc::new(Self { count, pool: OnceLock::new() })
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
        pool.in_place_scope(|scope| {
            (0..more).for_each(|_| scope.spawn(|_| task()));
            task();
        });
    }
}
