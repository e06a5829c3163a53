//! What has been read of facilities' former plans. Each has taken an old block to read, and none ever changes.

use std::hash::Hash;
use std::sync::Arc;
use std::time::Duration;

use proofs::{Height, Key, Time};
use tokio::time::{Instant, timeout, timeout_at};

use crate::cache::Cache;
use crate::model::site::Published;

/// An appointment must be shown, and can be cancelled, even while old blocks are out of reach.
const WAIT_MAX: Duration = Duration::from_secs(4);
/// A fetch is given up after this long, and only then is another begun.
const FETCH_PERIOD: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct FormerPlans {
    /// The heights at which a plan's key was written before some height. Version 1's frozen plan has none.
    pub saves: Archived<(Key, Height), Arc<[Option<Height>]>>,
    pub plans: Archived<(Key, Height), Option<Published>>,
    pub dates: Archived<Height, Time>,
}

/// A cache of what the archive may have lost. Callers wait only for the first fetch of each value, so a loss slows them once.
pub struct Archived<K, V>(Cache<K, Arc<Sought<V>>, 1024>);

struct Sought<V> {
    found: tokio::sync::SetOnce<V>,
    awaited_until: Instant,
    next_fetch: parking_lot::Mutex<Instant>,
}

/// When a view that begins now stops waiting for the archive.
pub fn archive_deadline() -> Instant {
    Instant::now() + WAIT_MAX
}

impl<K, V> Default for Archived<K, V> {
    fn default() -> Self {
        Self(Cache::default())
    }
}

impl<K: Eq + Hash + Clone, V: Clone + Send + Sync + 'static> Archived<K, V> {
    /// The value of `key`, if that is known by `deadline`. A `fetch` outlasts its caller, and none begins after `deadline`.
    pub async fn get<F>(&self, key: &K, deadline: Instant, fetch: impl FnOnce() -> F) -> Option<V>
    where
        F: Future<Output = Option<V>> + Send + 'static,
    {
        let now = Instant::now();
        if deadline <= now {
            return self.0.get(key)?.found.get().cloned();
        }
        let new =
            || Sought { found: Default::default(), awaited_until: now + WAIT_MAX, next_fetch: now.into() };
        let sought = self.0.get_or(key, || new().into());
        if sought.begin_fetch(now) {
            let (sought, fetch) = (sought.clone(), Box::pin(fetch()));
            tokio::spawn(async move {
                if let Ok(Some(value)) = timeout(FETCH_PERIOD, fetch).await {
                    _ = sought.found.set(value);
                }
            });
        }
        if now < sought.awaited_until {
            _ = timeout_at(deadline.min(sought.awaited_until), sought.found.wait()).await;
        }
        sought.found.get().cloned()
    }
}

impl<V> Sought<V> {
    /// Whether the caller is to fetch the value.
    fn begin_fetch(&self, now: Instant) -> bool {
        let next = &mut *self.next_fetch.lock();
        let is_due = !self.found.initialized() && *next <= now;
        if is_due {
            *next = now + FETCH_PERIOD;
        }
        is_due
    }
}
