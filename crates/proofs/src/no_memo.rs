//! Takes the place of the simulation's `memo.rs` in the program: nothing is remembered, so every check is made.

use crate::Hash;

pub(crate) fn key(_purpose: &'static str, _inputs: &impl Sized) -> Option<Hash> {
    None
}

pub(crate) fn recall<T>(_purpose: &'static str, _inputs: &impl Sized) -> Option<T> {
    None
}

pub(crate) fn note<T>(_purpose: &'static str, _inputs: &impl Sized, _fact: impl FnOnce() -> Option<T>) {}

pub(crate) fn of<T>(_purpose: &'static str, _inputs: &impl Sized, work: impl FnOnce() -> T) -> T {
    work()
}
