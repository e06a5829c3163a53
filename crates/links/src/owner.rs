//! What calls and answers draw on, shared by broker, since one broker can have thousands of keys and addresses.

use std::io;
use std::sync::{Arc, LazyLock, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::CancellationToken;

use crate::MESSAGE_BYTES_MAX;
use crate::queue::{Charge, MemoryPool, OVERHEAD_BYTES};

/// How many names are looked up at once.
const LOOKUPS_MAX: usize = 128;
/// How many of one owner's names are looked up at once, and how many of its relays are checked.
const TURNS_MAX: usize = 16;
/// A budget lends twice its size, so the longest message fits with some to spare.
const UNSENT_BYTES: usize = MESSAGE_BYTES_MAX * 5 / 8;
/// A place that has carried nothing for this long goes to whoever has none.
const QUIET: Duration = Duration::from_secs(5);

/// A broker, or a key whose broker is not known.
pub struct Owner {
    lookups: Permits,
    pub checks: Permits,
    unsent: MemoryPool,
}

/// Permits for work that cannot be displaced once it has begun. Half of those that all owners share are kept for each
/// owner's first, so it takes as many slow owners as that to hold up another.
pub struct Permits {
    first: Arc<Semaphore>,
    further: Arc<Semaphore>,
}

impl Permits {
    pub fn shared(count: usize) -> Self {
        Self { first: Semaphore::new(count / 2).into(), further: Semaphore::new(count / 2).into() }
    }

    fn of_one_owner() -> Self {
        Self { first: Semaphore::new(1).into(), further: Semaphore::new(TURNS_MAX - 1).into() }
    }

    /// Waits for one of this owner's permits, and one of the same kind of those that are `shared`.
    pub async fn acquire(&self, shared: &Self) -> [Option<OwnedSemaphorePermit>; 2] {
        let both = |own: &Arc<Semaphore>, shared: &Arc<Semaphore>| {
            let (own, shared) = (own.clone(), shared.clone());
            async { [own.acquire_owned().await.ok(), shared.acquire_owned().await.ok()] }
        };
        tokio::select! {
            biased;
            first = both(&self.first, &shared.first) => first,
            further = both(&self.further, &shared.further) => further,
        }
    }
}

struct Paid {
    message: Bytes,
    _charge: Charge,
}

impl AsRef<[u8]> for Paid {
    fn as_ref(&self) -> &[u8] {
        &self.message
    }
}

impl Default for Owner {
    fn default() -> Self {
        let (lookups, checks) = (Permits::of_one_owner(), Permits::of_one_owner());
        Self { lookups, checks, unsent: MemoryPool::new(UNSENT_BYTES) }
    }
}

impl Owner {
    /// A look-up holds a thread until it ends, however soon its caller gives up, and a rival's names may take long.
    pub async fn look_up<T: Send + 'static>(
        &self,
        ask: impl FnOnce() -> T + Send + 'static,
    ) -> io::Result<T> {
        static THREADS: LazyLock<Permits> = LazyLock::new(|| Permits::shared(LOOKUPS_MAX));
        let turns = self.lookups.acquire(&THREADS).await;
        Ok(tokio::task::spawn_blocking(move || (ask(), turns).0).await?)
    }

    /// The same message, paid for until it has been written, unless too much is waiting for this owner's keys.
    pub fn pay_for(&self, message: Bytes) -> Option<Bytes> {
        let charge = self.unsent.charge(MemoryPool::FREE_BYTES, message.len() + OVERHEAD_BYTES)?;
        Some(Bytes::from_owner(Paid { message, _charge: charge }))
    }
}

/// The places for endpoints at other peers' relays. Each is given back when it is dropped.
#[derive(Default)]
pub struct RelaySlots(Mutex<Vec<Weak<RelaySlot>>>);

pub struct RelaySlot {
    owner: Arc<Owner>,
    pub used: Mutex<Instant>,
    pub displaced: CancellationToken,
}

impl RelaySlots {
    pub fn has_one_for(&self, owner: &Arc<Owner>, max: usize) -> bool {
        room(&mut self.0.lock(), owner, max).is_some()
    }

    pub fn take(&self, owner: &Arc<Owner>, max: usize) -> Option<Arc<RelaySlot>> {
        let mut places = self.0.lock();
        room(&mut places, owner, max)?.inspect(|old| old.displaced.cancel());
        let (owner, used) = (owner.clone(), Mutex::new(Instant::now()));
        let place = Arc::new(RelaySlot { owner, used, displaced: CancellationToken::new() });
        places.push(Arc::downgrade(&place));
        Some(place)
    }
}

/// Whether `owner` can have one more of `max` places, and which must give way if one must: the quietest of whoever has
/// most. Among equals a busy one stays, since two links that took turns at a place would both be of no use.
fn room(places: &mut Vec<Weak<RelaySlot>>, owner: &Arc<Owner>, max: usize) -> Option<Option<Arc<RelaySlot>>> {
    places.retain(|place| place.upgrade().is_some_and(|place| !place.displaced.is_cancelled()));
    if places.len() < max {
        return Some(None);
    }
    let mut held = Vec::from_iter(places.iter().filter_map(Weak::upgrade));
    held.sort_by_key(|place| Arc::as_ptr(&place.owner));
    let own = held.iter().filter(|place| Arc::ptr_eq(&place.owner, owner)).count();
    let by_owner = held.chunk_by(|one, other| Arc::ptr_eq(&one.owner, &other.owner));
    let ranked =
        by_owner.flat_map(|all| all.iter().map(|place| (all.len(), place.used.lock().elapsed(), place)));
    let may_go =
        |(count, quiet, _): &(usize, Duration, _)| *count > own + 1 || *count > own && *quiet >= QUIET;
    ranked
        .filter(may_go)
        .max_by_key(|(count, quiet, _)| (*count, *quiet))
        .map(|(.., place)| Some(place.clone()))
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn one_owners_slow_names_hold_up_no_one_elses() {
        let (slow, other, mut stuck) = (Owner::default(), Owner::default(), Vec::new());
        for (sender, receiver) in (0..2 * LOOKUPS_MAX).map(|_| std::sync::mpsc::channel::<()>()) {
            stuck.push(sender);
            _ = tokio::task::unconstrained(slow.look_up(move || receiver.recv())).now_or_never();
        }
        tokio::time::timeout(Duration::from_secs(60), other.look_up(|| ())).await.unwrap().unwrap();
    }

    #[test]
    fn among_equals_only_a_quiet_place_gives_way() {
        let (places, [ann, bob, cat]) = (RelaySlots::default(), [(); 3].map(|()| Arc::<Owner>::default()));
        let held = [&ann, &bob].map(|owner| places.take(owner, 2).unwrap());
        held.iter().for_each(|place| *place.used.lock() += 1000 * QUIET);
        assert!(!places.has_one_for(&cat, 2));
        *held[1].used.lock() = Instant::now() - QUIET;
        assert!(!places.has_one_for(&ann, 2) && places.take(&cat, 2).is_some());
        assert_eq!(held.map(|place| place.displaced.is_cancelled()), [false, true]);
    }

    #[tokio::test]
    async fn eight_owners_slow_names_hold_up_no_one_elses() {
        let (slow, mut stuck) = ([(); 8].map(|()| Owner::default()), Vec::new());
        for owner in slow.iter().cycle().take(LOOKUPS_MAX) {
            let (sender, receiver) = std::sync::mpsc::channel::<()>();
            let mut asking = Box::pin(tokio::task::unconstrained(owner.look_up(move || receiver.recv())));
            assert!(asking.as_mut().now_or_never().is_none());
            stuck.push((sender, asking));
        }
        let found = tokio::time::timeout(Duration::from_secs(1), Owner::default().look_up(|| ())).await;
        assert!(found.is_ok(), "its name is never looked up");
    }
}
