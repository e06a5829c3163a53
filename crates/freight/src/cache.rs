//! A bounded cache.

use std::collections::HashMap;
use std::hash::Hash;

use parking_lot::Mutex;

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
    fn insert(&mut self, key: K, (value, weight): (V, usize), half: usize) {
        if self.newer_weight >= half {
            (self.older, self.newer_weight) = (std::mem::take(&mut self.newer), 0);
        }
        let replaced = self.newer.insert(key, (value, weight)).map_or(0, |(_, weight)| weight);
        self.newer_weight = self.newer_weight + weight - replaced;
    }
}

impl<K: Eq + Hash + Clone, V: Clone, const HALF: usize> Cache<K, V, HALF> {
    pub fn get(&self, key: &K) -> Option<V> {
        let halves = &mut *self.0.lock();
        if let Some((value, _)) = halves.newer.get(key) {
            return Some(value.clone());
        }
        let (key, older) = halves.older.remove_entry(key)?;
        halves.insert(key, older.clone(), HALF);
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
        self.0.lock().insert(key, (value, 1), HALF);
    }

    /// The value of `key`, or else a new one, which all callers then share. It weighs from now on what `weight` says.
    pub fn weigh(&self, key: K, weight: impl FnOnce(&V) -> usize) -> V
    where
        V: Default,
    {
        let halves = &mut *self.0.lock();
        let newer = halves.newer.remove(&key).inspect(|(_, weight)| halves.newer_weight -= weight);
        let (value, _) = newer.or_else(|| halves.older.remove(&key)).unwrap_or_default();
        halves.insert(key, (value.clone(), weight(&value)), HALF);
        value
    }
}
