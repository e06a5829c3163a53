//! Splits one job among cores.
//!
//! This crate starts no thread. Whoever runs a job may [`lend`] it some, and otherwise the parts run one after another.
//! No result depends on how the work was split, so a simulation needs no threads to replay a peer.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

/// Does the parts of a job that no thread has begun yet, until there are none.
pub type Task<'a> = &'a (dyn Fn() + Sync);

/// Threads that a job may use.
pub trait Cores: Send + Sync {
    /// How many parts are worth running at once.
    fn count(&self) -> usize;

    /// Calls `task` on this thread, and up to so many `more` times on others that are free. Returns when every call has.
    fn run(&self, more: usize, task: Task);
}

thread_local! {
    static LENT: RefCell<Option<Arc<dyn Cores>>> = const { RefCell::new(None) };
}

/// Lets `job` split its work among `cores`.
pub fn lend<T>(cores: &Arc<dyn Cores>, job: impl FnOnce() -> T) -> T {
    let (before, done) = (LENT.replace(Some(cores.clone())), job());
    LENT.set(before);
    done
}

/// A decoder whose memory is being counted stays on the thread that counts it.
fn lent() -> Option<Arc<dyn Cores>> {
    LENT.with_borrow(Clone::clone).filter(|_| !crate::codec::is_counting_room())
}

/// The result of each of `inputs`, in order. The job's own thread goes through them, and other threads take what it has not
/// reached when they get a core. So no part waits for a thread that is late, though the job still waits for that thread to report.
fn share<I: Send, T: Send>(cores: &Arc<dyn Cores>, inputs: Vec<I>, work: impl Fn(I) -> T + Sync) -> Vec<T> {
    let parts = Vec::from_iter(inputs.into_iter().map(|input| Mutex::new((Some(input), None))));
    let next = AtomicUsize::new(0);
    cores.run(parts.len() - 1, &|| {
        while let Some(Ok(mut part)) = parts.get(next.fetch_add(1, Ordering::Relaxed)).map(Mutex::lock) {
            part.1 = part.0.take().map(|input| lend(cores, || work(input)));
        }
    });
    parts.into_iter().map(|part| part.into_inner().ok().and_then(|it| it.1).expect("it was done")).collect()
}

/// Runs both, at the same time if the work `is_large` enough to pay for waking another core. `one` should take longer.
pub fn join<A: Send, B: Send>(
    is_large: bool,
    one: impl FnOnce() -> A + Send,
    other: impl FnOnce() -> B + Send,
) -> (A, B) {
    let Some(cores) = is_large.then(lent).flatten() else { return (one(), other()) };
    let (mut first, mut second) = (None, None);
    let both: [Box<dyn FnOnce() + Send + '_>; 2] =
        [Box::new(|| first = Some(one())), Box::new(|| second = Some(other()))];
    share(&cores, both.into(), |task| task());
    first.zip(second).expect("each was called")
}

/// Cuts `0..len` into a range for each core, each of `least` or more, and returns their results in order.
/// There is always at least one range.
pub fn split<T: Send>(len: usize, least: usize, work: impl Fn(Range<usize>) -> T + Sync) -> Vec<T> {
    let Some(cores) = (len >= 2 * least).then(lent).flatten().filter(|cores| cores.count() > 1) else {
        return vec![work(0..len)];
    };
    let count = cores.count().min(len / least);
    share(&cores, (0..count).map(|nth| len * nth / count..len * (nth + 1) / count).collect(), work)
}

/// Joins the results of a [`split`]. Unlike `concat`, it copies nothing if the work was not split.
pub fn flatten<T>(parts: Vec<Vec<T>>) -> Vec<T> {
    let (len, mut parts) = (parts.iter().map(Vec::len).sum::<usize>(), parts.into_iter());
    let mut all = parts.next().unwrap_or_default();
    all.reserve_exact(len - all.len());
    parts.for_each(|part| all.extend(part));
    all
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Its other threads get no core until the job's own has nothing left to do.
    struct Late;

    impl Cores for Late {
        fn count(&self) -> usize {
            3
        }

        fn run(&self, more: usize, task: Task) {
            task();
            std::thread::scope(|scope| (0..more).for_each(|_| _ = scope.spawn(task)));
        }
    }

    #[test]
    fn no_part_waits_for_a_thread_that_is_late() {
        let (here, cores) = (|| std::thread::current().id(), Arc::new(Late) as Arc<dyn Cores>);
        let parts = lend(&cores, || split(10, 2, |some| (some, join(true, here, here))));
        assert_eq!(parts, [0..3, 3..6, 6..10].map(|some| (some, (here(), here()))));
    }
}
