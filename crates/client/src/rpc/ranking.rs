//! Whom to ask first. A client keeps to few peers, in an order of its own.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use proofs::pool::Pool;
use proofs::{Contact, Epoch, Hash, PeerKey};
use protocol::wire::Service;
use tokio::time::Instant;

use crate::rpc::remote::{Remote, Source};
use crate::rpc::score::Blame;

/// A peer with this many of our questions in hand shares the work with the next.
const QUERIES_IN_HAND: usize = 32;
/// How many peers that are known only on someone's word are remembered, besides those that are being asked.
const HEARSAY_MAX: usize = 256;

/// Peers that could all do one job, in this client's own order.
pub struct PeerRanking {
    pub remotes: Vec<Arc<Remote>>,
    /// If they are a pool's members, that pool.
    pub pool: Option<Arc<Pool>>,
    /// If the first few are the only ones that this client keeps links to, how many those are.
    pub warm: Option<usize>,
}

impl PeerRanking {
    /// Whether `some` of these peers, each named once, are most of them. Members count by stake, since a broker can
    /// enrol any number of voters.
    pub fn are_most(&self, some: impl Iterator<Item = PeerKey>) -> bool {
        let Some(pool) = &self.pool else { return 2 * some.count() > self.remotes.len() };
        let stake: usize = some.filter_map(|key| pool.find(&key)).map(|id| pool.batcher_stake(id)).sum();
        2 * stake > pool.batchers_by_stake().len()
    }

    pub fn all(&self) -> &[Arc<Remote>] {
        &self.remotes
    }

    /// The same peers, each once, behind those that go `first`.
    pub fn after(&self, first: impl ExactSizeIterator<Item = Arc<Remote>>) -> Self {
        let mut seen = BTreeSet::new();
        Self {
            warm: Some(first.len()),
            remotes: first.chain(self.remotes.iter().cloned()).filter(|it| seen.insert(it.key)).collect(),
            pool: self.pool.clone(),
        }
    }

    /// A member that `may_answer`, and whose stake earns it another query before `next` has its first. `asked` names each
    /// peer once for every query. Liars can be most of the members, but so get only their stake's share of the queries.
    pub fn owed_before(
        &self,
        next: &Remote,
        asked: &[PeerKey],
        may_answer: impl Fn(&PeerKey) -> bool,
    ) -> Option<Arc<Remote>> {
        let pool = self.pool.as_ref()?;
        let due = |remote: &Remote| {
            let queries = asked.iter().filter(|key| **key == remote.key).count();
            pool.find(&remote.key).map_or(0, |id| pool.stake(id)) / (1 + queries)
        };
        let again =
            self.remotes.iter().filter(|remote| asked.contains(&remote.key) && may_answer(&remote.key));
        again.max_by_key(|remote| due(remote)).filter(|remote| due(remote) > due(next)).cloned()
    }

    /// The least blamed of those not in `passed`, and of those one that has room.
    pub fn pick(&self, passed: &[PeerKey]) -> Option<Arc<Remote>> {
        let now = Instant::now();
        let rank = |&(place, remote): &(usize, &Arc<Remote>)| {
            let blame = remote.standing.left_ms(now).div_ceil(Blame::STEP.0 * 1000);
            // When the log is slow every proxy has had a lapse, which is no reason for every client to dial a batcher.
            let is_cold = self.warm.is_some_and(|warm| place >= warm) && remote.answer_time.lock().is_guess();
            let blame = blame.max(is_cold.into());
            let in_hand = remote.queries.count();
            // More connections mean more and smaller messages, so a busy client still keeps to a few.
            (blame, remote.grant(Service::Reads).excess(now, in_hand), place / 4, in_hand / QUERIES_IN_HAND)
        };
        let left = self.remotes.iter().enumerate().filter(|(_, remote)| !passed.contains(&remote.key));
        left.min_by_key(rank).map(|(_, remote)| remote.clone())
    }
}

/// Every peer that this client has had a use for.
pub struct Remotes {
    /// Gives each client its own order, so that clients spread over peers.
    pub salt: Hash,
    by_key: RwLock<BTreeMap<PeerKey, Arc<Remote>>>,
    /// Those that were first met on someone's word, oldest first.
    hearsay: Mutex<VecDeque<Arc<Remote>>>,
    pub batchers: RwLock<BTreeMap<Epoch, Arc<PeerRanking>>>,
}

impl Remotes {
    pub fn new(salt: Hash) -> Self {
        Self { salt, by_key: RwLock::default(), hearsay: Mutex::default(), batchers: RwLock::default() }
    }

    pub fn get(&self, key: &PeerKey) -> Option<Arc<Remote>> {
        self.by_key.read().get(key).cloned()
    }

    /// For a contact that the log has proved, which replaces an older address.
    pub fn meet(&self, contact: Contact) -> Arc<Remote> {
        self.note(contact, Source::Log)
    }

    pub fn note(&self, contact: Contact, source: Source) -> Arc<Remote> {
        let new = || {
            let remote = Arc::new(Remote::new(contact.clone()));
            self.hearsay.lock().extend((source == Source::Hearsay).then(|| remote.clone()));
            remote
        };
        let remote = self.by_key.write().entry(contact.key).or_insert_with(new).clone();
        let mut address = remote.address.write();
        if source >= address.1 {
            *address = (contact.address, source);
        }
        drop(address);
        remote
    }

    /// Forgets the oldest hearsay that is over the bound and not in use, and says whose that was.
    pub fn trim_hearsay(&self) -> Vec<PeerKey> {
        let (mut by_key, mut hearsay) = (self.by_key.write(), self.hearsay.lock());
        let (mut excess, mut forgotten) = (hearsay.len().saturating_sub(HEARSAY_MAX), Vec::new());
        hearsay.retain(|remote| {
            let is_hearsay = remote.address.read().1 == Source::Hearsay;
            // Only these two lists hold one that is not in use.
            let goes = is_hearsay && excess > 0 && Arc::strong_count(remote) == 2;
            if goes {
                by_key.remove(&remote.key);
                forgotten.push(remote.key);
                excess -= 1;
            }
            is_hearsay && !goes
        });
        forgotten
    }

    /// Peers come and go, so those who are on no list and have no blame to remember are not kept.
    pub fn forget_unused(&self) {
        let now = Instant::now();
        self.by_key
            .write()
            .retain(|_, remote| Arc::strong_count(remote) > 1 || remote.standing.left_ms(now) > 0);
    }

    /// The first `shuffled` of `contacts` in this client's own order, and then the rest as they come.
    pub fn order(&self, contacts: impl Iterator<Item = Contact>, shuffled: usize) -> PeerRanking {
        let mut remotes: Vec<_> = contacts.map(|contact| self.meet(contact)).collect();
        let shuffled = shuffled.min(remotes.len());
        remotes[..shuffled].sort_by_cached_key(|remote| Hash::of("order", &(self.salt, remote.key)));
        PeerRanking { remotes, pool: None, warm: None }
    }
}
