//! One peer as a client sees it: the questions and transactions that it owes a word about.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use parking_lot::{Mutex, RwLock};
use proofs::outcome::Receipt;
use proofs::transaction::TransactionId;
use proofs::{Address, Contact, Height, PeerKey};
use protocol::message::{Advance, Answer, AskId, Cannot, Message, Question, TurnedBack};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit, oneshot};
use tokio::time::Instant;

use crate::Trouble;
use crate::client::Core;
use crate::standing::Standing;

/// What one peer has sent may wait for its header in so many units of memory. A block's receipts take under half of theirs.
const UNIT_BYTES: usize = 32 << 10;
const RECEIPTS_UNITS: usize = 256;
const ANSWERS_UNITS: usize = 1024;
/// As much again of its large answers may wait for their callers to run.
const UNTAKEN_BYTES_MAX: usize = ANSWERS_UNITS * UNIT_BYTES;

/// Where an answer waits for its caller. It is empty if later answers have needed the room.
type Untaken = Mutex<Option<Reply>>;

pub struct Remote {
    pub key: PeerKey,
    pub address: RwLock<(Address, Source)>,
    pub standing: Standing,
    pub questions: Owed<AskId, Arc<Untaken>>,
    pub transactions: Owed<TransactionId, Word>,
    /// Held while this peer backs up a claim about the log, so that it is asked only once.
    pub catching_up: tokio::sync::Mutex<()>,
    /// These bound what waits for its header, which a liar can hold back.
    unchecked_receipts: Arc<Semaphore>,
    unchecked_answers: Semaphore,
    /// The large ones with their sizes, oldest first.
    untaken: Mutex<VecDeque<(usize, Weak<Untaken>)>>,
    asked: AtomicU64,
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
    TurnedBack(TurnedBack),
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
            standing: Standing::new(),
            questions: Owed::new(),
            transactions: Owed::new(),
            catching_up: Default::default(),
            unchecked_receipts: Arc::new(Semaphore::new(RECEIPTS_UNITS)),
            unchecked_answers: Semaphore::new(ANSWERS_UNITS),
            untaken: Mutex::default(),
            asked: AtomicU64::new(0),
        }
    }

    pub fn contact(&self) -> Contact {
        Contact { key: self.key, address: self.address.read().0.clone() }
    }

    pub fn room_for_receipts(&self, size: usize) -> Option<OwnedSemaphorePermit> {
        let units = (size / UNIT_BYTES + 1).try_into().ok()?;
        self.unchecked_receipts.clone().try_acquire_many_owned(units).ok()
    }

    /// Small answers are bounded by their questions. One that is larger than all the room may wait alone.
    pub fn room_for_answer(&self, size: usize) -> Option<SemaphorePermit<'_>> {
        self.unchecked_answers.try_acquire_many((size / UNIT_BYTES).min(ANSWERS_UNITS) as u32).ok()
    }

    pub fn answered(&self, id: AskId, reply: Reply) {
        let reply = match reply.answer {
            Answer::Cannot(why) => Err(Trouble::Cannot(why)),
            _ => Ok(self.keep_for_caller(reply)),
        };
        self.questions.settle(&id, reply);
    }

    /// The oldest give way. If the newest did, a caller that had paused would keep an honest peer's room from all others.
    fn keep_for_caller(&self, reply: Reply) -> Arc<Untaken> {
        let (size, kept) = (reply.size, Arc::new(Mutex::new(Some(reply))));
        if size >= UNIT_BYTES {
            let mut untaken = self.untaken.lock();
            untaken.retain(|(_, each)| each.strong_count() > 0);
            let mut bytes = size + untaken.iter().map(|(size, _)| size).sum::<usize>();
            while bytes > UNTAKEN_BYTES_MAX
                && let Some((size, oldest)) = untaken.pop_front()
            {
                bytes -= size;
                _ = oldest.upgrade().and_then(|oldest| oldest.lock().take());
            }
            untaken.push_back((size, Arc::downgrade(&kept)));
        }
        kept
    }

    pub fn turned_back(&self, id: TransactionId, why: TurnedBack) {
        self.transactions.settle(&id, Ok(Word::TurnedBack(why)));
    }

    pub fn lost(&self, trouble: Trouble) {
        self.questions.fail_all(&trouble);
        self.transactions.fail_all(&trouble);
    }
}

impl Core {
    /// Waits for as long as the link lasts.
    pub async fn ask(&self, remote: &Remote, question: Question) -> Result<Reply, Trouble> {
        self.ask_as_of(self.height(), remote, question).await
    }

    /// Likewise, for an answer whose header is to be tied to the block at `known`.
    pub async fn ask_as_of(
        &self,
        known: Height,
        remote: &Remote,
        question: Question,
    ) -> Result<Reply, Trouble> {
        let id = AskId(remote.asked.fetch_add(1, Relaxed));
        let ask = Message::Ask { id, known, question };
        let untaken = remote.questions.wait(id, || self.transport.send(&remote.contact(), ask)).await?;
        untaken.lock().take().ok_or(Trouble::Cannot(Cannot::Busy))
    }

    pub fn name(&self, remote: &Remote) -> String {
        let Contact { key, address } = &remote.contact();
        match self.config.genesis.registry().find(key) {
            Some((_, peer)) => format!("{} at {address}", peer.name),
            None => format!("{key:?} at {address}"),
        }
    }
}
