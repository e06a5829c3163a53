//! Splits one job among cores.
//!
//! This crate starts no thread. Whoever runs a job may [`lend`] it some, and otherwise the parts run one after another.
//! No result depends on how the work was split, so a simulation needs no threads to replay a peer.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;

/// One half of a job.
pub type Task<'a> = &'a mut (dyn FnMut() + Send);

/// Threads that a job may use.
pub trait Cores: Send + Sync {
    /// How many parts are worth running at once.
    fn count(&self) -> usize;

    /// Calls each task once, and returns when both have.
    fn run(&self, one: Task, other: Task);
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

/// Runs both, at the same time if the work `is_large` enough to pay for waking another core.
pub fn join<A: Send, B: Send>(
    is_large: bool,
    one: impl FnOnce() -> A + Send,
    other: impl FnOnce() -> B + Send,
) -> (A, B) {
    let Some(cores) = is_large.then(lent).flatten() else { return (one(), other()) };
    let (mut one, mut other, mut first, mut second) = (Some(one), Some(other), None, None);
    cores.run(&mut || first = one.take().map(|task| lend(&cores, task)), &mut || {
        second = other.take().map(|task| lend(&cores, task))
    });
    first.zip(second).expect("each task was called once")
}

/// Cuts `0..len` into a range for each core, each of `least` or more, and returns their results in order.
/// There is always at least one range.
pub fn split<T: Send>(len: usize, least: usize, work: impl Fn(Range<usize>) -> T + Sync) -> Vec<T> {
    let parts = if len < 2 * least { 1 } else { lent().map_or(1, |cores| cores.count().min(len / least)) };
    halve(0..len, parts, &work)
}

fn halve<T: Send>(all: Range<usize>, parts: usize, work: &(dyn Fn(Range<usize>) -> T + Sync)) -> Vec<T> {
    if parts <= 1 {
        return vec![work(all)];
    }
    let middle = all.start + all.len() * (parts / 2) / parts;
    let (mut first, second) = join(
        true,
        || halve(all.start..middle, parts / 2, work),
        || halve(middle..all.end, parts - parts / 2, work),
    );
    first.extend(second);
    first
}

/// Joins the results of a [`split`]. Unlike `concat`, it copies nothing if the work was not split.
pub fn flatten<T>(parts: Vec<Vec<T>>) -> Vec<T> {
    let (len, mut parts) = (parts.iter().map(Vec::len).sum::<usize>(), parts.into_iter());
    let mut all = parts.next().unwrap_or_default();
    all.reserve_exact(len - all.len());
    parts.for_each(|part| all.extend(part));
    all
}
