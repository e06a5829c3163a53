//! A bounded cache.

use std::collections::HashMap;
use std::hash::Hash;

use parking_lot::Mutex;

/// When its newer half has `HALF` entries, it drops the older half.
pub struct Cache<K, V, const HALF: usize>(Mutex<[HashMap<K, V>; 2]>);

impl<K, V, const HALF: usize> Default for Cache<K, V, HALF> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Eq + Hash + Clone, V: Clone, const HALF: usize> Cache<K, V, HALF> {
    pub fn get(&self, key: &K) -> Option<V> {
        let older = match &mut *self.0.lock() {
            [newer, _] if newer.contains_key(key) => return newer.get(key).cloned(),
            [_, older] => older.remove(key)?,
        };
        self.put(key.clone(), older.clone());
        Some(older)
    }

    pub fn get_or(&self, key: &K, make: impl FnOnce() -> V) -> V {
        self.get(key).unwrap_or_else(|| {
            let value = make();
            self.put(key.clone(), value.clone());
            value
        })
    }

    pub fn put(&self, key: K, value: V) {
        let [newer, older] = &mut *self.0.lock();
        if newer.len() >= HALF {
            *older = std::mem::take(newer);
        }
        newer.insert(key, value);
    }
}
