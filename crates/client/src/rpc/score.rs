//! Whom to ask first. A client keeps to few peers, and turns away from one that fails it until the blame fades.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use links::Fault;
use parking_lot::{Mutex, RwLock};
use proofs::pool::{MemberId, Pool};
use proofs::{Contact, Epoch, Hash, PeerKey};
use protocol::wire::Service;
use tokio::time::Instant;

use crate::Trouble;
use crate::client::Core;
use crate::rpc::remote::{Remote, Source};

/// A peer with this many of our questions in hand shares the work with the next.
const QUERIES_IN_HAND: usize = 32;

/// How many peers that are known only on someone's word are remembered, besides those that are being asked.
const HEARSAY_MAX: usize = 256;

/// How many seconds a failing is remembered for.
#[derive(Clone, Copy)]
pub struct Blame(u64);

impl Blame {
    /// Honest peers are often a moment behind, or busy.
    pub const SLIGHT: Self = Self(1);
    pub const SLOW: Self = Self(10);
    pub const STALE: Self = Self(60);
    pub const LIED: Self = Self(600);
    const MOST: Self = Self(1200);
    /// Peers within this much of each other rank the same, so that a client does not flit between them.
    const STEP: Self = Self(60);

    pub fn of(trouble: &Trouble) -> Self {
        match trouble {
            _ if trouble.is_final() => Self::LIED,
            Trouble::Link(Fault::Idle) => Self(0),
            Trouble::Cannot(_) => Self::SLIGHT,
            _ => Self::SLOW,
        }
    }
}

/// Times are milliseconds after `born`.
pub struct PeerScore {
    born: Instant,
    blamed_until: AtomicU64,
    blamed_at: Mutex<Option<Instant>>,
}

impl PeerScore {
    pub fn new() -> Self {
        let (blamed_until, blamed_at) = Default::default();
        Self { born: Instant::now(), blamed_until, blamed_at }
    }

    fn left_ms(&self, now: Instant) -> u64 {
        self.blamed_until.load(Relaxed).saturating_sub(self.ms(now))
    }

    pub fn is_blamed(&self) -> bool {
        self.left_ms(Instant::now()) > 0
    }

    fn ms(&self, now: Instant) -> u64 {
        now.duration_since(self.born).as_millis() as u64
    }

    /// Blames it for something asked at `asked`. One lapse fails many callers at once, and adds up only once.
    pub fn blame(&self, blame: Blame, asked: Instant) -> bool {
        let (now, mut blamed_at) = (Instant::now(), self.blamed_at.lock());
        let (left, more) = (self.left_ms(now), blame.0 * 1000);
        let is_new = blamed_at.is_none_or(|last| last < asked);
        if is_new || left < more / 2 {
            self.blamed_until.store(self.ms(now) + (left + more).min(Blame::MOST.0 * 1000), Relaxed);
            *blamed_at = Some(now);
        }
        is_new || left < more / 2
    }
}

/// Peers that could all do one job, in this client's own order.
pub struct PeerRanking {
    remotes: Vec<Arc<Remote>>,
    /// If they are a pool's members, that pool.
    pool: Option<Arc<Pool>>,
    /// If the first few are the only ones that this client keeps links to, how many those are.
    warm: Option<usize>,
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
            let blame = blame.max(self.warm.is_some_and(|warm| place >= warm).into());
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
    salt: Hash,
    by_key: RwLock<BTreeMap<PeerKey, Arc<Remote>>>,
    /// Those that were first met on someone's word, oldest first.
    hearsay: Mutex<VecDeque<Arc<Remote>>>,
    batchers: RwLock<BTreeMap<Epoch, Arc<PeerRanking>>>,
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

    fn note(&self, contact: Contact, source: Source) -> Arc<Remote> {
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
    fn trim_hearsay(&self) -> Vec<PeerKey> {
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

impl Core {
    /// For a contact on someone's word, which replaces only another's word. Were the first to stand, a liar could put any
    /// peer out of reach by naming it early.
    pub fn meet_stranger(&self, contact: Contact) -> Arc<Remote> {
        let remote = self.remotes.note(contact, Source::Hearsay);
        self.remotes.trim_hearsay().iter().for_each(|key| self.transport.forget(key));
        remote
    }

    pub fn strangers(&self, contacts: &[Contact]) -> PeerRanking {
        PeerRanking {
            remotes: contacts.iter().map(|contact| self.meet_stranger(contact.clone())).collect(),
            pool: None,
            warm: None,
        }
    }

    /// The members of the newest known pool to ask about the log. This client's proxies come first.
    pub fn members(&self) -> Arc<PeerRanking> {
        let pool = self.newest_pool();
        self.proxies.before(&self.remotes, &pool, self.batchers_of(&pool))
    }

    /// The members that are sure to have recent blocks' outcomes. They are few, so for all else ask [`Self::members`].
    pub fn batchers(&self) -> Arc<PeerRanking> {
        self.batchers_of(&self.newest_pool())
    }

    pub fn newest_pool(&self) -> Arc<Pool> {
        let open = self.open_epoch();
        self.trust.read().pool_by(open).unwrap_or(self.config.genesis.pool()).clone()
    }

    fn batchers_of(&self, pool: &Arc<Pool>) -> Arc<PeerRanking> {
        if let Some(order) = self.remotes.batchers.read().get(&pool.epoch()) {
            return order.clone();
        }
        let meet = |id| self.remotes.meet(pool.member(id).contact.clone());
        let remotes = batchers_to_ask(pool, self.remotes.salt).into_iter().map(meet).collect();
        let order = Arc::new(PeerRanking { remotes, pool: Some(pool.clone()), warm: None });
        let known = &mut *self.remotes.batchers.write();
        known.retain(|epoch, _| epoch.next() >= pool.epoch());
        known.insert(pool.epoch(), order.clone());
        order
    }
}

/// The batchers, shuffled by stake. Those known to be present come first.
fn batchers_to_ask(pool: &Pool, salt: Hash) -> Vec<MemberId> {
    let mut places = Vec::from_iter(pool.batchers_by_stake().iter().copied().zip(0u32..));
    places.sort_by_cached_key(|(id, nth)| (!pool.member(*id).is_present, Hash::of("order", &(salt, nth))));
    let mut seen = BTreeSet::new();
    places.into_iter().map(|(id, _)| id).filter(|id| seen.insert(*id)).collect()
}
