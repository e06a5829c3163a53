//! A bounded cache.

use std::collections::HashMap;
use std::hash::Hash;

use parking_lot::{Mutex, MutexGuard};

/// When the entries in its newer half weigh `HALF`, it drops the older half. An entry weighs 1 unless it is [weighed](Self::weigh).
pub struct Cache<K, V, const HALF: usize>(Mutex<Halves<K, V>>);

struct Halves<K, V> {
    newer: HashMap<K, (V, usize)>,
    newer_weight: usize,
    older: HashMap<K, (V, usize)>,
}

impl<K, V, const HALF: usize> Default for Cache<K, V, HALF> {
    fn default() -> Self {
        Self(Mutex::new(Halves { newer: HashMap::new(), newer_weight: 0, older: HashMap::new() }))
    }
}

impl<K: Eq + Hash, V> Halves<K, V> {
    /// Unlocks `halves` before it frees the older half. That takes milliseconds, for which every other request would wait.
    fn insert(mut halves: MutexGuard<Self>, key: K, (value, weight): (V, usize), half: usize) {
        let Self { newer, newer_weight, older } = &mut *halves;
        let dropped = (*newer_weight >= half).then(|| {
            *newer_weight = 0;
            std::mem::replace(older, std::mem::take(newer))
        });
        let replaced = newer.insert(key, (value, weight)).map_or(0, |(_, weight)| weight);
        *newer_weight = *newer_weight + weight - replaced;
        drop(halves);
        drop(dropped);
    }
}

impl<K: Eq + Hash + Clone, V: Clone, const HALF: usize> Cache<K, V, HALF> {
    pub fn get(&self, key: &K) -> Option<V> {
        let mut halves = self.0.lock();
        if let Some((value, _)) = halves.newer.get(key) {
            return Some(value.clone());
        }
        let (key, older) = halves.older.remove_entry(key)?;
        Halves::insert(halves, key, older.clone(), HALF);
        Some(older.0)
    }

    pub fn get_or(&self, key: &K, make: impl FnOnce() -> V) -> V {
        self.get(key).unwrap_or_else(|| {
            let value = make();
            self.put(key.clone(), value.clone());
            value
        })
    }

    pub fn put(&self, key: K, value: V) {
        Halves::insert(self.0.lock(), key, (value, 1), HALF);
    }

    /// The value of `key`, or else a new one, which all callers then share. It weighs from now on what `weight` says.
    pub fn weigh(&self, key: K, weight: impl FnOnce(&V) -> usize) -> V
    where
        V: Default,
    {
        let mut halves = self.0.lock();
        let newer = halves.newer.remove(&key).inspect(|(_, weight)| halves.newer_weight -= weight);
        let (value, _) = newer.or_else(|| halves.older.remove(&key)).unwrap_or_default();
        Halves::insert(halves, key, (value.clone(), weight(&value)), HALF);
        value
    }
}
