//! Lets a simulation work out once what each of its peers would work out alike. A real peer never turns it on.
//!
//! Only pure functions are remembered, under a digest of all their inputs, so no result is ever changed.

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

/// The result of `work`, which must depend on nothing but `inputs`.
pub(crate) fn of<T: Clone + 'static, I: BorshSerialize>(
    purpose: &'static str,
    inputs: impl FnOnce() -> I,
    work: impl FnOnce() -> T,
) -> T {
    if MEMO.with_borrow(Option::is_none) {
        return work();
    }
    let key = Hash::of(purpose, &inputs());
    MEMO.with_borrow(|memo| memo.as_ref()?.get(&key)?.downcast_ref().cloned()).unwrap_or_else(|| {
        let result = work();
        MEMO.with_borrow_mut(|memo| memo.as_mut().map(|memo| memo.insert(key, Box::new(result.clone()))));
        result
    })
}
