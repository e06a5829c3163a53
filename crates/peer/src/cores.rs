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

    fn run(&self, one: Task, other: Task) {
        let start = || {
            ThreadPoolBuilder::new().num_threads(self.count).thread_name(|_| "block helper".into()).build()
        };
        match self.pool.get_or_init(|| (self.count > 1).then(start)?.ok()) {
            Some(pool) => _ = pool.join(one, other),
            None => _ = (one(), other()),
        }
    }
}
