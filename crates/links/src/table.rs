//! Who is linked, by which connection, and what waits to be sent to them.
//!
//! Each key has at most one current connection, and only that one takes messages from its queues. When two
//! peers dial each other at once, both keep the connection that needed no relay, or else the one that the lower key
//! dialled. The other is retired: it finishes what it has begun and reads to its end, so nothing is lost.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use proofs::{Address, BrokerId, Contact, PeerKey};
use tokio::sync::{Notify, mpsc};
use tokio_util::sync::CancellationToken;

use crate::links::HANDSHAKE_TIME_MAX;
use crate::owner::Owner;
use crate::queue::{Budget, Queue};
use crate::turns::Party;
use crate::{Event, Fault, LANES, Lane, MESSAGE_BYTES_MAX, files};

const INTRODUCED_MAX: usize = 64;
/// An address at which another key answers is left alone for twice as long each time. It may be an honest peer's.
const WRONG_ADDRESS_REST_MIN: Duration = Duration::from_millis(250);
const WRONG_ADDRESS_REST_MAX: Duration = Duration::from_secs(300);
const STRANGERS_BUDGET_BYTES: usize = 128 << 20;
/// Eight of the longest messages.
const PEERS_BUDGET_BYTES: usize = 8 * MESSAGE_BYTES_MAX;

/// Totals since the links were started, and how many connections are open now.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    pub sent_bytes: u64,
    pub sent_messages: u64,
    pub received_bytes: u64,
    pub received_messages: u64,
    /// Never written, because a queue was full or their peer could not be reached.
    pub dropped_messages: u64,
    pub handshakes: u64,
    pub connections: u64,
}

/// The table's hold on one connection.
pub struct Line {
    pub dialled: bool,
    /// Whether it was made through a relay.
    pub relayed: bool,
    pub opened: Instant,
    /// Wakes its writer.
    pub wake: Notify,
    /// Asks its writer to send something, which will show whether the other end still knows the connection.
    pub doubted: AtomicBool,
    pub cut: CancellationToken,
    /// Since when messages have been read from it and not yet handled, and partly written to it, with their bytes.
    pub unread: Mutex<Option<(Instant, usize)>>,
    pub unwritten: Mutex<Option<(Instant, usize)>>,
}

impl Line {
    pub fn new(dialled: bool, relayed: bool) -> Arc<Self> {
        let (wake, doubted, cut, unread, unwritten) = Default::default();
        Arc::new(Self { dialled, relayed, opened: Instant::now(), wake, doubted, cut, unread, unwritten })
    }
}

#[derive(Default)]
struct Link {
    queues: [Queue; LANES],
    current: Option<Arc<Line>>,
    retired: Option<Arc<Line>>,
    dialling: bool,
    /// When it last carried a message, if its key was a stranger's when it connected.
    stranger_used: Option<Instant>,
    /// The broker in whose turns it is served, unless its key is in the address book.
    vouched_for: Option<BrokerId>,
}

impl Link {
    fn is_current(&self, line: &Arc<Line>) -> bool {
        self.current.as_ref().is_some_and(|current| Arc::ptr_eq(current, line))
    }

    fn has_mail(&self) -> bool {
        self.queues.iter().any(|queue| !queue.is_empty())
    }

    /// Since when it has held memory, and how much, unless that is too little to be charged for.
    fn debt(&self) -> Option<(Instant, usize, &Line)> {
        let line = self.current.as_deref()?;
        let in_hand = [*line.unread.lock(), *line.unwritten.lock()];
        let charged = self.queues.iter().filter(|_| self.stranger_used.is_some());
        let held = charged.map(Queue::backlog).chain(in_hand).flatten();
        let (since, bytes) = held.reduce(|(one, some), (other, more)| (one.min(other), some + more))?;
        (bytes > Budget::FREE_BYTES).then_some((since, bytes, line))
    }

    fn retire(&mut self, line: Arc<Line>) {
        line.wake.notify_one();
        if let Some(earlier) = self.retired.replace(line) {
            earlier.cut.cancel();
        }
    }
}

pub struct Table {
    own: PeerKey,
    book: HashMap<PeerKey, Address>,
    /// The keys in the book at whose address another key has answered: when it last did, and how long that stands.
    misaddressed: HashMap<PeerKey, (Instant, Duration)>,
    brokers: HashMap<PeerKey, BrokerId>,
    /// By broker, or by key in the book where that is not known.
    owners: HashMap<Result<BrokerId, PeerKey>, Arc<Owner>>,
    /// Strangers that can be dialled, newest first.
    introduced: VecDeque<Contact>,
    links: HashMap<PeerKey, Link>,
    strangers: usize,
    strangers_max: usize,
    /// For all that strangers send and are sent.
    pub budget: Budget,
    /// For all that keys in the address book send, of which one broker may have thousands.
    pub peers_budget: Budget,
    /// Ups and downs are queued under the table's lock, so the handler sees them in the order that they happened.
    news: mpsc::Sender<Event>,
    pub counters: Counters,
}

impl Table {
    /// `local` stands for the connection that carries messages to `own`.
    pub fn new(own: PeerKey, local: Arc<Line>, strangers_max: usize, news: mpsc::Sender<Event>) -> Self {
        Self {
            own,
            book: HashMap::new(),
            misaddressed: HashMap::new(),
            brokers: HashMap::new(),
            owners: HashMap::new(),
            introduced: VecDeque::new(),
            links: HashMap::from([(own, Link { current: Some(local), ..Link::default() })]),
            strangers: 0,
            strangers_max,
            budget: Budget::new(STRANGERS_BUDGET_BYTES),
            peers_budget: Budget::new(PEERS_BUDGET_BYTES),
            news,
            counters: Counters::default(),
        }
    }

    fn tell(&self, event: Event) {
        // A handler that is thousands of these behind has its timeouts to rely on.
        let _ = self.news.try_send(event);
    }

    pub fn learn(&mut self, contact: Contact) {
        if self.links.get_mut(&contact.key).and_then(|link| link.stranger_used.take()).is_some() {
            self.strangers -= 1;
        }
        if self.book.insert(contact.key, contact.address.clone()).is_some_and(|old| old != contact.address) {
            self.misaddressed.remove(&contact.key);
        }
    }

    pub fn attribute(&mut self, key: PeerKey, broker: BrokerId) {
        self.brokers.insert(key, broker);
    }

    pub fn vouch(&mut self, key: &PeerKey, broker: Option<BrokerId>) {
        if let Some(link) = self.links.get_mut(key) {
            link.vouched_for = broker;
        }
    }

    /// In whose turns the link to `key` is served, unless it needs none.
    pub fn party_of(&self, key: &PeerKey, is_new: bool) -> Option<Party> {
        (!self.knows(key)).then(|| match self.links.get(key).and_then(|link| link.vouched_for) {
            Some(broker) => Party::Broker(broker),
            None if is_new => Party::Newcomers,
            None => Party::Strangers,
        })
    }

    pub fn owner_of(&mut self, key: &PeerKey) -> Arc<Owner> {
        if !self.knows(key) {
            return Arc::default();
        }
        self.owners.entry(self.brokers.get(key).copied().ok_or(*key)).or_default().clone()
    }

    /// Charges `message` to the owner of `to`, unless little waits for that key, or it is a stranger's and pays anyway.
    pub fn pay_for(&mut self, to: &PeerKey, lane: Lane, message: Bytes) -> Option<Bytes> {
        let backlog = self.links.get(to).and_then(|link| link.queues[lane as usize].backlog());
        if backlog.map_or(0, |(_, bytes)| bytes) + message.len() <= Budget::FREE_BYTES || !self.knows(to) {
            return Some(message);
        }
        let paid = self.owner_of(to).pay_for(message);
        self.counters.dropped_messages += u64::from(paid.is_none());
        paid
    }

    /// Whether another key answered at `key`'s address so lately that a call is not worth making.
    pub fn is_misaddressed(&self, key: &PeerKey) -> bool {
        self.misaddressed.get(key).is_some_and(|(answered, rest)| answered.elapsed() < *rest)
    }

    pub fn note_wrong_answer(&mut self, key: PeerKey, address: &Address) {
        if self.book.get(&key) == Some(address) {
            let rest = self.misaddressed.get(&key).map_or(WRONG_ADDRESS_REST_MIN, |(_, rest)| 2 * *rest);
            self.misaddressed.insert(key, (Instant::now(), rest.min(WRONG_ADDRESS_REST_MAX)));
        }
    }

    pub fn forget(&mut self, key: &PeerKey) {
        self.book.remove(key);
        self.misaddressed.remove(key);
        if let Some(line) = self.links.get(key).and_then(|link| link.current.as_ref()) {
            line.cut.cancel();
        }
    }

    pub fn introduce(&mut self, contact: Contact) {
        self.introduced.retain(|other| other.key != contact.key);
        self.introduced.truncate(INTRODUCED_MAX - 1);
        self.introduced.push_front(contact);
    }

    pub fn address_of(&self, key: &PeerKey) -> Option<Address> {
        let introduced = || Some(&self.introduced.iter().find(|contact| contact.key == *key)?.address);
        self.book.get(key).or_else(introduced).cloned()
    }

    pub fn is_up(&self, key: &PeerKey) -> bool {
        self.links.get(key).is_some_and(|link| link.current.is_some())
    }

    pub fn knows(&self, key: &PeerKey) -> bool {
        self.book.contains_key(key)
    }

    /// The budget for what `key` sends.
    pub fn budget_of(&self, key: &PeerKey) -> &Budget {
        if self.knows(key) { &self.peers_budget } else { &self.budget }
    }

    /// Says whether the caller must start dialling.
    #[must_use]
    pub fn push(&mut self, to: &PeerKey, lane: Lane, message: Bytes) -> bool {
        let dial = self.want(to);
        let queued =
            self.links.get_mut(to).filter(|_| message.len() <= MESSAGE_BYTES_MAX).is_some_and(|link| {
                let queue = &mut link.queues[lane as usize];
                if let Some(line) = link.current.as_ref().filter(|_| queue.is_empty()) {
                    line.wake.notify_one();
                }
                queue.push(message, Instant::now(), link.stranger_used.map(|_| &self.budget))
            });
        self.counters.dropped_messages += u64::from(!queued);
        dial
    }

    /// Says whether the caller must start dialling.
    #[must_use]
    pub fn want(&mut self, key: &PeerKey) -> bool {
        if self.links.get(key).is_some_and(|link| link.current.is_some() || link.dialling) {
            return false;
        }
        let known = self.address_of(key).is_some();
        if known {
            self.links.entry(*key).or_default().dialling = true;
        } else {
            self.tell(Event::Down(*key, Fault::NoAddress));
        }
        known
    }

    /// Where to dial `key` now, or `None` if the caller must stop dialling.
    pub fn next_dial(&mut self, key: &PeerKey, only_for_mail: bool) -> Option<Address> {
        let link = self.links.get_mut(key)?;
        let now = Instant::now();
        if link.current.is_none() {
            let stale: usize = link.queues.iter_mut().map(|queue| queue.drop_stale(now)).sum();
            self.counters.dropped_messages += stale as u64;
            // Later introductions may have pushed its address out.
            if (link.has_mail() || !only_for_mail)
                && let Some(address) = self.address_of(key)
            {
                return Some(address);
            }
        }
        self.links.get_mut(key)?.dialling = false;
        self.forget_if_unused(key);
        None
    }

    pub fn dial_failed(&mut self, key: &PeerKey, fault: Fault) {
        if !self.is_up(key) {
            self.tell(Event::Down(*key, fault));
        }
    }

    pub fn attach(&mut self, key: PeerKey, line: &Arc<Line>) {
        self.misaddressed.remove(&key);
        self.counters.handshakes += 1;
        self.counters.connections += 1;
        let stranger = !self.book.contains_key(&key);
        if stranger && self.links.get(&key).is_none_or(|link| link.stranger_used.is_none()) {
            self.make_room_for_a_stranger();
            self.strangers += 1;
        }
        let link = self.links.entry(key).or_default();
        link.stranger_used = stranger.then_some(line.opened);
        link.dialling &= !line.dialled;
        match link.current.replace(line.clone()) {
            Some(old) if old.dialled != line.dialled && line.opened - old.opened < HANDSHAKE_TIME_MAX => {
                let is_better =
                    if line.relayed == old.relayed { line.dialled == (self.own < key) } else { old.relayed };
                if is_better {
                    link.retire(old);
                } else {
                    old.doubted.store(true, Ordering::Relaxed);
                    old.wake.notify_one();
                    link.current = Some(old);
                    link.retire(line.clone());
                }
            }
            old => {
                // No one dials while it has a connection, so the other end has lost the old one.
                old.inspect(|old| old.cut.cancel());
                self.tell(Event::Up(key));
            }
        }
    }

    /// Refusing newcomers instead would let idle sockets lock every client out.
    fn make_room_for_a_stranger(&mut self) {
        if self.strangers < files::share(self.strangers_max, 4) {
            return;
        }
        let strangers = self.links.iter().filter_map(|(key, link)| Some((link.stranger_used?, *key)));
        if let Some((_, key)) = strangers.min()
            && let Some(line) = self.links[&key].current.clone()
        {
            line.cut.cancel();
            let _ = self.release(&key, &line, Fault::Idle);
        }
    }

    /// Hangs up on the strangers, or the peers, who have held memory longest, until the rest are within their budget.
    pub fn call_in_debts(&mut self, of_strangers: bool) {
        let debtors = self.links.values().filter(|link| link.stranger_used.is_some() == of_strangers);
        let mut debts: Vec<_> = debtors.filter_map(Link::debt).collect();
        debts.sort_by_key(|(since, ..)| *since);
        let mut overdraft = if of_strangers { &self.budget } else { &self.peers_budget }.overdraft();
        for (_, bytes, line) in debts {
            if overdraft > 0 {
                line.cut.cancel();
                overdraft = overdraft.saturating_sub(bytes);
            }
        }
    }

    /// Stops `line` from being the current connection. Says whether the caller must start dialling.
    #[must_use]
    pub fn release(&mut self, key: &PeerKey, line: &Arc<Line>, fault: Fault) -> bool {
        let Some(link) = self.links.get_mut(key).filter(|link| link.is_current(line)) else { return false };
        link.current = None;
        link.retire(line.clone());
        // The other end retires a crossed connection as soon as it has both, which may be before this end does.
        let crossed = link.dialling && fault == Fault::Idle;
        let dial = link.has_mail() && link.stranger_used.is_none() && self.want(key);
        if !crossed {
            self.tell(Event::Down(*key, fault));
        }
        self.forget_if_unused(key);
        dial
    }

    fn forget_if_unused(&mut self, key: &PeerKey) {
        if self.links.get(key).is_some_and(|link| link.current.is_none() && !link.dialling)
            && let Some(link) = self.links.remove(key)
        {
            self.strangers -= usize::from(link.stranger_used.is_some());
            self.counters.dropped_messages += link.queues.iter().map(Queue::len).sum::<usize>() as u64;
        }
    }

    /// The queues that `line` serves, unless it has been retired.
    pub fn queues(&mut self, key: &PeerKey, line: &Arc<Line>) -> Option<&mut [Queue; LANES]> {
        self.links.get_mut(key).filter(|link| link.is_current(line)).map(|link| &mut link.queues)
    }

    pub fn heard(&mut self, key: &PeerKey, bytes: usize, messages: usize) {
        self.counters.received_bytes += bytes as u64;
        self.counters.received_messages += messages as u64;
        if let Some(used) = self.links.get_mut(key).and_then(|link| link.stranger_used.as_mut()) {
            *used = Instant::now();
        }
    }
}
