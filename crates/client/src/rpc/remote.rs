//! One peer as a client sees it: the queries and transactions that it owes a word about.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard, RwLock};
use proofs::outcome::Receipt;
use proofs::transaction::TransactionId;
use proofs::{Address, Contact, PeerKey};
use protocol::wire::{Advance, Answer, AskId, Rejection, Service};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::Instant;

use crate::Trouble;
use crate::flow::estimator::Estimator;
use crate::flow::grant::GrantedWindow;
use crate::rpc::memory::{Kept, Room};
use crate::rpc::score::PeerScore;

/// One peer's receipts may wait for their header in so many units of memory. A block's take under half of that.
const UNIT_BYTES: usize = 32 << 10;
const RECEIPTS_UNITS: usize = 256;

/// Where the messages of all peers wait until they can be checked. Each kind has a room of its own, or answers that wait
/// for a header could crowd out the roster that they wait for.
pub struct Rooms {
    /// Answers whose callers have yet to run.
    untaken: Room,
    /// These two wait for a header, which a liar can hold back.
    pub answers: Room,
    pub receipts: Room,
}

impl Default for Rooms {
    fn default() -> Self {
        // Small answers are bounded by their queries. Receipts need no query.
        let [untaken, answers, receipts] = [UNIT_BYTES, UNIT_BYTES, 1 << 10].map(Room::for_messages_from);
        Self { untaken, answers, receipts }
    }
}

pub struct Remote {
    pub key: PeerKey,
    pub address: RwLock<(Address, Source)>,
    pub standing: PeerScore,
    pub answer_time: Mutex<Estimator>,
    /// By service.
    grants: [Mutex<GrantedWindow>; 2],
    pub queries: Owed<AskId, Kept<Reply>>,
    pub transactions: Owed<TransactionId, Word>,
    /// Held while this peer backs up a claim about the log, so that it is asked only once.
    pub catching_up: tokio::sync::Mutex<()>,
    unchecked_receipts: Arc<Semaphore>,
    pub asked: AtomicU64,
}

pub struct Reply {
    pub advance: Option<Box<Advance>>,
    pub answer: Answer,
    /// The bytes of memory that it takes.
    pub size: usize,
}

/// What a batcher said of a transaction.
pub enum Word {
    /// With the time that it arrived.
    Receipt(Receipt, Instant),
    Rejection(Rejection),
}

/// Where an address is from, with the better last.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Source {
    Hearsay,
    Log,
}

/// Callers who each wait for one thing. One who stops waiting leaves nothing behind.
pub struct Owed<K, T> {
    waiting: Mutex<BTreeMap<K, oneshot::Sender<Result<T, Trouble>>>>,
    count: AtomicUsize,
}

struct Claim<'a, K: Ord, T> {
    owed: &'a Owed<K, T>,
    key: K,
    receiver: oneshot::Receiver<Result<T, Trouble>>,
}

impl<K: Ord + Copy, T> Owed<K, T> {
    fn new() -> Self {
        Self { waiting: Mutex::default(), count: AtomicUsize::new(0) }
    }

    /// Calls `send`, and waits. A later wait for the same key takes this one's place.
    pub async fn wait(&self, key: K, send: impl FnOnce()) -> Result<T, Trouble> {
        let (sender, receiver) = oneshot::channel();
        self.waiting.lock().insert(key, sender);
        self.count.fetch_add(1, Relaxed);
        let mut claim = Claim { owed: self, key, receiver };
        send();
        (&mut claim.receiver).await.unwrap_or(Err(Trouble::Silent))
    }

    pub fn settle(&self, key: &K, result: Result<T, Trouble>) {
        let sender = self.waiting.lock().remove(key);
        _ = sender.map(|sender| sender.send(result));
    }

    fn fail_all(&self, trouble: &Trouble) {
        let all = std::mem::take(&mut *self.waiting.lock());
        all.into_values().for_each(|sender| _ = sender.send(Err(trouble.clone())));
    }

    pub fn has(&self, key: &K) -> bool {
        self.waiting.lock().contains_key(key)
    }

    pub fn count(&self) -> usize {
        self.count.load(Relaxed)
    }
}

impl<K: Ord, T> Drop for Claim<'_, K, T> {
    fn drop(&mut self) {
        self.owed.count.fetch_sub(1, Relaxed);
        if !self.receiver.is_terminated() {
            self.receiver.close();
            let mut waiting = self.owed.waiting.lock();
            if waiting.get(&self.key).is_some_and(oneshot::Sender::is_closed) {
                waiting.remove(&self.key);
            }
        }
    }
}

impl Remote {
    pub fn new(contact: Contact) -> Self {
        Self {
            key: contact.key,
            address: RwLock::new((contact.address, Source::Hearsay)),
            standing: PeerScore::new(),
            answer_time: Mutex::new(Estimator::new(Duration::from_millis(50))),
            grants: Default::default(),
            queries: Owed::new(),
            transactions: Owed::new(),
            catching_up: Default::default(),
            unchecked_receipts: Arc::new(Semaphore::new(RECEIPTS_UNITS)),
            asked: AtomicU64::new(0),
        }
    }

    pub fn contact(&self) -> Contact {
        Contact { key: self.key, address: self.address.read().0.clone() }
    }

    pub fn grant(&self, service: Service) -> MutexGuard<'_, GrantedWindow> {
        self.grants[service as usize].lock()
    }

    pub fn room_for_receipts(&self, size: usize) -> Option<OwnedSemaphorePermit> {
        let units = (size / UNIT_BYTES + 1).try_into().ok()?;
        self.unchecked_receipts.clone().try_acquire_many_owned(units).ok()
    }

    pub fn answered(&self, id: AskId, reply: Reply, rooms: &Rooms) {
        let reply = match reply.answer {
            Answer::Cannot(why) => Err(Trouble::Cannot(why)),
            // An answer to no query must not make others give way.
            _ if !self.queries.has(&id) => return,
            _ => Ok(rooms.untaken.keep(self.key, reply.size, reply)),
        };
        self.queries.settle(&id, reply);
    }

    pub fn rejected(&self, id: TransactionId, why: Rejection) {
        self.transactions.settle(&id, Ok(Word::Rejection(why)));
    }

    pub fn lost(&self, trouble: Trouble) {
        self.queries.fail_all(&trouble);
        self.transactions.fail_all(&trouble);
    }
}
