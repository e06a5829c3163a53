//! Sends the reads that a busy client has [held](crate::state::gathering), one query for each shard and height.
//!
//! Each caller gets the answer that it would have got alone, from a proof that is checked in the same way. An error is never shared.

use std::sync::Arc;

use parking_lot::Mutex;
use proofs::read::{KeyRange, ProvenRow, Scan};
use proofs::{CertifiedHeader, Hash, Height, Key, Shard};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use crate::At;
use crate::client::Core;
use crate::state::bulk::is_bulk;
use crate::state::gathering::{Groups, HOLD_MAX, Held, LULL};
use crate::state::scans::Scanned;

/// A caller that wants more has a query of its own.
const WANTED_MAX: usize = 8;
/// So many callers share a query at most, and wait for each other's rows. A keeper would charge for a longer answer.
const CALLERS_MAX: usize = 8;
const _: () = assert!(CALLERS_MAX * WANTED_MAX <= Scan::RANGES_MAX);

/// Resolves to nothing if the caller must ask for itself after all.
pub type Shared<Found> = oneshot::Receiver<(CertifiedHeader, Vec<Found>)>;

/// All that `callers` want, each once and in order, and when the first of them gives up.
fn all_of<Wanted: Clone + Ord, Found>(callers: &[Held<Wanted, Found>]) -> Option<(Vec<Wanted>, Instant)> {
    let mut all = Vec::from_iter(callers.iter().flat_map(|each| each.wanted.iter().cloned()));
    all.sort_unstable();
    all.dedup();
    Some((all, callers.iter().map(|each| each.deadline).min()?))
}

/// Gives each of `callers` its own part of what was `found` for `all`.
fn share<Wanted: PartialEq, Found: Clone>(
    callers: Vec<Held<Wanted, Found>>,
    all: &[Wanted],
    (header, found): (CertifiedHeader, Vec<Found>),
) {
    for Held { wanted, answer, .. } in callers {
        let own = wanted.iter().map(|wanted| found.get(all.iter().position(|each| each == wanted)?).cloned());
        _ = own.collect::<Option<_>>().map(|own| answer.send((header.clone(), own)));
    }
}

impl Core {
    /// The height that a read of `count` keys or ranges is to be held for, if any.
    pub fn gathers_at(&self, at: At, count: usize) -> Option<Height> {
        let At::Preferably(height) = at else { return None };
        (count <= WANTED_MAX && !is_bulk() && self.gathering.note_read(self.settings().shards))
            .then_some(height)
    }

    /// What `keys` hold at `height`, or later if their keeper lacks that height. There is nothing unless they lie in one shard.
    pub fn gather_keys(
        self: &Arc<Self>,
        keys: &[Key],
        height: Height,
        deadline: Instant,
    ) -> Option<Shared<ProvenRow>> {
        let mut shards = keys.iter().map(|key| self.shard(&key.folder_hash()));
        let shard = shards.next().filter(|first| shards.all(|shard| shard == *first))?;
        let ask = |core: Arc<Self>, at, callers: Vec<_>| async move {
            let (keys, deadline) = all_of(&callers)?;
            let read = core.read(&keys, at, deadline).await.ok()?;
            share(callers, &keys, (read.header, read.rows));
            Some(())
        };
        Some(self.hold(|core| &core.gathering.keys, (shard, height), (keys.to_vec(), deadline), ask))
    }

    /// The same for `ranges`, which make one scan. `folder` is the hash of the first's.
    pub fn gather_ranges(
        self: &Arc<Self>,
        (folder, ranges): (&Hash, &[KeyRange]),
        height: Height,
        deadline: Instant,
    ) -> Shared<Scanned> {
        let ask = |core: Arc<Self>, at, callers: Vec<_>| async move {
            let (mut ranges, deadline): (Vec<KeyRange>, _) = all_of(&callers)?;
            let mut last = None;
            ranges.sort_by_cached_key(|range| {
                last.take_if(|(folder, _)| folder != range.folder());
                last.get_or_insert_with(|| (range.folder().clone(), range.folder().hash())).1
            });
            // Whoever wants a range that overlaps another's asks for itself.
            ranges.dedup_by(|later, earlier| !earlier.ends_before(later));
            share(callers, &ranges, core.scan(&ranges, at, deadline).await.ok()?);
            Some(())
        };
        self.hold(
            |core| &core.gathering.ranges,
            (self.shard(folder), height),
            (ranges.to_vec(), deadline),
            ask,
        )
    }

    /// The first caller to be held starts the task that will `ask` for all.
    fn hold<Wanted: Send + 'static, Found: Send + 'static, F>(
        self: &Arc<Self>,
        groups: fn(&Self) -> &Mutex<Groups<Wanted, Found>>,
        place: (Shard, Height),
        (wanted, deadline): (Vec<Wanted>, Instant),
        ask: impl Fn(Arc<Self>, At, Vec<Held<Wanted, Found>>) -> F + Send + 'static,
    ) -> Shared<Found>
    where
        F: Future<Output = Option<()>> + Send + 'static,
    {
        let ((answer, shared), mut held) = (oneshot::channel(), groups(self).lock());
        let is_first = held.is_empty();
        held.entry(place).or_default().push(Held { wanted, deadline, answer });
        drop(held);
        if is_first {
            let mut taker = Taker { core: Some(self.clone()), groups };
            tokio::spawn(async move {
                let (until, mut count) = (Instant::now() + HOLD_MAX, 0);
                while std::mem::replace(&mut count, taker.count()) < count && Instant::now() < until {
                    sleep(LULL).await;
                }
                let Some((all, core)) = taker.take() else { return };
                for ((_, height), mut callers) in all {
                    while !callers.is_empty() {
                        let some = callers.split_off(callers.len().saturating_sub(CALLERS_MAX));
                        tokio::spawn(ask(core.clone(), At::Preferably(height), some));
                    }
                }
            });
        }
        shared
    }
}

/// Takes the callers that are held, once. If its task's runtime stops first, it lets them go, so that others can be held again.
struct Taker<Wanted, Found> {
    core: Option<Arc<Core>>,
    groups: fn(&Core) -> &Mutex<Groups<Wanted, Found>>,
}

impl<Wanted, Found> Taker<Wanted, Found> {
    fn count(&self) -> usize {
        self.core.as_ref().map_or(0, |core| (self.groups)(core).lock().values().map(Vec::len).sum())
    }

    fn take(&mut self) -> Option<(Groups<Wanted, Found>, Arc<Core>)> {
        let core = self.core.take()?;
        let all = std::mem::take(&mut *(self.groups)(&core).lock());
        Some((all, core))
    }
}

impl<Wanted, Found> Drop for Taker<Wanted, Found> {
    fn drop(&mut self) {
        self.take();
    }
}
