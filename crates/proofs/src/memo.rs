//! Lets a simulation work out once what each of its peers would work out alike.
//!
//! Only what follows from a function's inputs is remembered, under a digest of them all, so no result changes.
//! Only the test fixtures turn on the `memo` feature. The program is built with `no_memo.rs` in this file's place.

use std::any::Any;
use std::cell::RefCell;
use std::collections::HashMap;

use borsh::BorshSerialize;

use crate::Hash;

thread_local! {
    static MEMO: RefCell<Option<HashMap<Hash, Box<dyn Any>>>> = const { RefCell::new(None) };
}

/// Remembers results on this thread, for as long as `run` takes.
pub fn during<T>(run: impl FnOnce() -> T) -> T {
    MEMO.set(Some(HashMap::new()));
    let result = run();
    MEMO.set(None);
    result
}

pub(crate) fn key(purpose: &'static str, inputs: &impl BorshSerialize) -> Option<Hash> {
    MEMO.with_borrow(Option::is_some).then(|| Hash::of(purpose, inputs))
}

pub(crate) fn recall<T: Clone + 'static>(purpose: &'static str, inputs: &impl BorshSerialize) -> Option<T> {
    let key = key(purpose, inputs)?;
    MEMO.with_borrow(|memo| memo.as_ref()?.get(&key)?.downcast_ref().cloned())
}

pub(crate) fn note<T: 'static>(
    purpose: &'static str,
    inputs: &impl BorshSerialize,
    fact: impl FnOnce() -> Option<T>,
) {
    if let Some((key, fact)) = key(purpose, inputs).and_then(|key| Some((key, fact()?))) {
        MEMO.with_borrow_mut(|memo| memo.as_mut().map(|memo| memo.insert(key, Box::new(fact))));
    }
}

/// The result of `work`, which must depend on nothing but `inputs`.
pub(crate) fn of<T: Clone + 'static>(
    purpose: &'static str,
    inputs: &impl BorshSerialize,
    work: impl FnOnce() -> T,
) -> T {
    recall(purpose, inputs).unwrap_or_else(|| {
        let result = work();
        note(purpose, inputs, || Some(result.clone()));
        result
    })
}
