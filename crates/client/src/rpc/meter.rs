//! How much memory a caller's reads have brought in, so that a server can charge each of its own callers.

use std::cell::Cell;

tokio::task_local! {
    static FETCHED: Cell<usize>;
}

/// Runs `poll`, and counts the bytes that any client hands to the futures which are polled within it.
pub fn count_fetched<T>(poll: impl FnOnce() -> T) -> (T, usize) {
    FETCHED.sync_scope(Cell::new(0), || (poll(), FETCHED.with(Cell::get)))
}

pub fn note_fetched(bytes: usize) {
    _ = FETCHED.try_with(|fetched| fetched.update(|sum| sum + bytes));
}
