//! Whom to ask first. A client keeps to few peers, and turns away from one that fails it until the blame fades.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use links::Fault;
use parking_lot::{Mutex, RwLock};
use proofs::pool::{HANDOVER_BLOCKS, Pool};
use proofs::transaction::TransactionId;
use proofs::{Contact, Epoch, Hash, Height, PeerKey};
use tokio::time::Instant;

use crate::Trouble;
use crate::client::Core;
use crate::flow::lag::Distance;
use crate::rpc::remote::{Remote, Source};

/// How long a batcher that has said that it is busy counts as that.
const BUSY_SPELL: Duration = Duration::from_secs(5);
/// A peer with this many of our questions in hand, or these bytes of our transactions, shares the work with the next.
const QUESTIONS_IN_HAND: usize = 32;
const BYTES_IN_HAND: usize = 24 << 10;

/// How many peers that are known only on someone's word are remembered, besides those that are being asked.
const HEARSAY_MAX: usize = 256;

/// A transaction is usually in one of the next four blocks, however long those take.
const PROMPT_BLOCKS: u64 = 6;

/// How many seconds a failing is remembered for.
#[derive(Clone, Copy)]
pub struct Blame(u64);

impl Blame {
    /// Honest peers are often a moment behind, or busy.
    pub const SLIGHT: Self = Self(1);
    pub const SLOW: Self = Self(10);
    pub const STALE: Self = Self(60);
    /// Every second chance for a batcher that swallows transactions delays about a second's bookings.
    const SWALLOWED: Self = Self(180);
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

/// A transaction, and the last block that a batcher who kept nothing back should have got it into.
type Suspected = (TransactionId, Height);

/// Times are milliseconds after `born`.
pub struct Standing {
    born: Instant,
    blamed_until: AtomicU64,
    busy_until: AtomicU64,
    /// When it was last blamed, and the transactions that it is suspected of swallowing.
    record: Mutex<(Option<Instant>, VecDeque<Suspected>)>,
    pub distance: Mutex<Distance>,
}

impl Standing {
    pub fn new() -> Self {
        let (blamed_until, busy_until, record, distance) = Default::default();
        Self { born: Instant::now(), blamed_until, busy_until, record, distance }
    }

    fn left_ms(&self, now: Instant) -> u64 {
        self.blamed_until.load(Relaxed).saturating_sub(self.ms(now))
    }

    fn ms(&self, now: Instant) -> u64 {
        now.duration_since(self.born).as_millis() as u64
    }

    /// Blames it for something asked at `asked`. One lapse fails many callers at once, and adds up only once.
    pub fn blame(&self, blame: Blame, asked: Instant) -> bool {
        let (now, mut record) = (Instant::now(), self.record.lock());
        let (left, more) = (self.left_ms(now), blame.0 * 1000);
        let is_new = record.0.is_none_or(|last| last < asked);
        if is_new || left < more / 2 {
            self.blamed_until.store(self.ms(now) + (left + more).min(Blame::MOST.0 * 1000), Relaxed);
            record.0 = Some(now);
        }
        is_new || left < more / 2
    }

    pub fn note_busy(&self) {
        self.busy_until.store(self.ms(Instant::now() + BUSY_SPELL), Relaxed);
    }

    fn is_busy(&self, now: Instant) -> bool {
        self.busy_until.load(Relaxed) > self.ms(now)
    }

    /// It has said nothing of `id`, which it was handed when the log was at `height`.
    pub fn suspect(&self, id: TransactionId, sent: Instant, height: Height) {
        if self.blame(Blame::SWALLOWED, sent) {
            let suspected = &mut self.record.lock().1;
            suspected.push_front((id, height.plus(PROMPT_BLOCKS)));
            suspected.truncate(16);
        }
    }

    /// It has answered for the transactions that `has` accepts: with their receipts from the block at `height`, or by
    /// turning them back. That is forgiven in full only if the log had stalled, since any batcher can show a receipt
    /// for what another has got in.
    pub fn delivered(&self, has: impl Fn(&TransactionId) -> bool, height: Option<Height>) {
        let (suspected, mut forgiven) = (&mut self.record.lock().1, 0);
        for (_, due) in suspected.iter().filter(|(id, _)| has(id)) {
            let kept = if height > Some(*due) { Blame::STALE.0 } else { 0 };
            forgiven += (Blame::SWALLOWED.0 - kept) * 1000;
        }
        suspected.retain(|(id, _)| !has(id));
        self.blamed_until.store(self.blamed_until.load(Relaxed).saturating_sub(forgiven), Relaxed);
    }
}

/// Peers that could all do one job, in this client's own order.
pub struct Order {
    remotes: Vec<Arc<Remote>>,
}

/// What a peer is wanted for.
#[derive(Clone, Copy)]
pub enum Load {
    Questions,
    /// A transaction of this many bytes, which those that it has in hand are taken to be like.
    Transaction(usize),
}

impl Order {
    pub fn all(&self) -> &[Arc<Remote>] {
        &self.remotes
    }

    /// Whether more say that they are busy than could be lying. Among hundreds of batchers, a few always do.
    pub fn is_busy(&self) -> bool {
        let now = Instant::now();
        3 * self.remotes.iter().filter(|remote| remote.standing.is_busy(now)).count() > self.remotes.len()
    }

    /// The least blamed of those not in `passed`, and of those one that has room.
    pub fn pick(&self, load: Load, passed: &[PeerKey]) -> Option<Arc<Remote>> {
        let now = Instant::now();
        let rank = |&(place, remote): &(usize, &Arc<Remote>)| {
            let blame = remote.standing.left_ms(now).div_ceil(Blame::STEP.0 * 1000);
            let busy = match load {
                // More connections mean more and smaller messages, so a busy client still keeps to a few.
                Load::Questions => (place / 4, remote.questions.count() / QUESTIONS_IN_HAND),
                // Saying "busy" counts for only so much, or one that swallows in silence would be handed everything.
                Load::Transaction(bytes) => {
                    let in_hand = remote.transactions.count() * bytes / BYTES_IN_HAND;
                    (0, in_hand + 2 * usize::from(remote.standing.is_busy(now)))
                }
            };
            (blame, busy)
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
    batchers: RwLock<BTreeMap<Epoch, Arc<Order>>>,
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
    pub fn order(&self, contacts: impl Iterator<Item = Contact>, shuffled: usize) -> Order {
        let mut remotes: Vec<_> = contacts.map(|contact| self.meet(contact)).collect();
        let shuffled = shuffled.min(remotes.len());
        remotes[..shuffled].sort_by_cached_key(|remote| Hash::of("order", &(self.salt, remote.key)));
        Order { remotes }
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

    pub fn strangers(&self, contacts: &[Contact]) -> Order {
        Order { remotes: contacts.iter().map(|contact| self.meet_stranger(contact.clone())).collect() }
    }

    /// The members of the newest known pool to hand transactions to, and to ask about the log.
    pub fn batchers(&self) -> Arc<Order> {
        self.batchers_of(&self.newest_pool())
    }

    pub fn newest_pool(&self) -> Arc<Pool> {
        let open = self.open_epoch();
        self.trust.read().pool_by(open).unwrap_or(self.config.genesis.pool()).clone()
    }

    /// The next pool's, once the epoch is so near its end that a new transaction may be too late for it.
    pub fn next_batchers(&self) -> Option<Arc<Order>> {
        let (settings, height) = (self.settings(), self.height());
        let open = settings.epoch_of(height.next());
        let is_ending = settings.closing(open).since(height) <= HANDOVER_BLOCKS;
        let pool = is_ending.then(|| self.trust.read().pool(open.next()).cloned())??;
        Some(self.batchers_of(&pool))
    }

    fn batchers_of(&self, pool: &Pool) -> Arc<Order> {
        if let Some(order) = self.remotes.batchers.read().get(&pool.epoch()) {
            return order.clone();
        }
        let batchers = pool.batchers().iter().map(|batcher| pool.member(*batcher).contact.clone());
        let present =
            pool.batchers().partition_point(|batcher| usize::from(batcher.0) < pool.present().len());
        let order = Arc::new(self.remotes.order(batchers, present));
        let known = &mut *self.remotes.batchers.write();
        known.retain(|epoch, _| epoch.next() >= pool.epoch());
        known.insert(pool.epoch(), order.clone());
        order
    }
}

/// How long something has lately been taking, and by how much that varies.
pub struct Usual(Mutex<Lately>);

struct Lately {
    mean: f64,
    spread: f64,
    /// How many samples they stand for. That fades with time, since a busy client gets hundreds from one block.
    weight: f64,
    noted: Instant,
}

impl Usual {
    const WEIGHT_MIN: f64 = 16.0;
    const FADES_IN: Duration = Duration::from_secs(4);

    pub fn new(guess: Duration) -> Self {
        Self(Mutex::new(Lately {
            mean: guess.as_secs_f64(),
            spread: 0.0,
            weight: 0.0,
            noted: Instant::now(),
        }))
    }

    /// What it seldom takes longer than.
    pub fn limit(&self) -> Duration {
        let Lately { mean, spread, .. } = *self.0.lock();
        Duration::from_secs_f64(mean + (mean / 2.0).max(3.0 * spread))
    }

    pub fn note(&self, taken: Duration) {
        let Lately { mean, spread, weight, noted } = &mut *self.0.lock();
        let passed = std::mem::replace(noted, Instant::now()).elapsed().div_duration_f64(Self::FADES_IN);
        *weight = (*weight * (1.0 - passed) + 1.0).max(Self::WEIGHT_MIN);
        let error = taken.as_secs_f64().min(8.0 * *mean + 1e-3) - *mean;
        *mean += error / *weight;
        *spread += (error.abs() - *spread) / *weight;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_third_of_the_batchers_cannot_make_a_federation_seem_busy() {
        let contact = |number| Contact { key: PeerKey([number; 32]), address: "a:1".parse().unwrap() };
        let batchers = Remotes::new(Hash::ZERO).order((0..64).map(contact), 48);
        batchers.all()[..21].iter().for_each(|liar| liar.standing.note_busy());
        assert!(!batchers.is_busy());
        batchers.all()[21].standing.note_busy();
        assert!(batchers.is_busy());
        tokio::time::advance(BUSY_SPELL).await;
        assert!(!batchers.is_busy());
    }
}
