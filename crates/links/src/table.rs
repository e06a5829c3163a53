//! Who is linked, by which connection, and what waits to be sent to them.
//!
//! Each key has at most one current connection, and only that one takes messages from its queues. When two
//! peers dial each other at once, both keep the connection that needed no relay, or else the one that the lower key
//! dialled. The other is retired: it finishes what it has begun and reads to its end, so nothing is lost.

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use proofs::caller::{Class, Payer};
use proofs::{Address, BrokerId, Contact, PeerKey};
use tokio::sync::{Notify, mpsc};
use tokio_util::sync::CancellationToken;

use crate::knock::{Knock, Knocks};
use crate::owner::Owner;
use crate::party::{ANY_KEY, Group, Party, Tier, class_share, party_of};
use crate::queue::{MemoryPool, Queue};
use crate::stream::HANDSHAKE_TIME_MAX;
use crate::{CHANNELS, Channel, Config, Event, Fault, MESSAGE_BYTES_MAX, files};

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
    /// Calls that were hung up on before their handshakes ended, to make room for others.
    pub displaced_calls: u64,
    pub connections: u64,
}

/// The table's hold on one connection.
pub struct Line {
    pub dialled: bool,
    /// Whether it was made through a relay.
    pub relayed: bool,
    /// Whom it is charged to until it has shown who it is.
    pub from: Group,
    pub opened: Instant,
    /// Whether the other end's greeting has come.
    greeted: AtomicBool,
    /// The link version that the greetings agreed on.
    pub version: OnceLock<u16>,
    /// The edition of the credentials that it last carried.
    shown: AtomicU64,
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
    pub fn dialled(relayed: bool, is_greeted: bool) -> Arc<Self> {
        Arc::new(Self {
            dialled: true,
            relayed,
            greeted: is_greeted.into(),
            ..Self::new(Group::Broker(None))
        })
    }

    pub fn answered(from: Group) -> Arc<Self> {
        Arc::new(Self::new(from))
    }

    fn new(from: Group) -> Self {
        let (dialled, version, shown, wake, doubted, cut, unread, unwritten) = Default::default();
        let (relayed, opened, greeted) = (from == Group::Network(None), Instant::now(), true.into());
        Self {
            dialled,
            relayed,
            from,
            opened,
            greeted,
            version,
            shown,
            wake,
            doubted,
            cut,
            unread,
            unwritten,
        }
    }

    pub fn is_greeted(&self) -> bool {
        self.greeted.load(Ordering::Relaxed)
    }
}

#[derive(Default)]
struct Link {
    queues: [Queue; CHANNELS],
    current: Option<Arc<Line>>,
    retired: Option<Arc<Line>>,
    dialling: bool,
    /// Whether it connected while its key was not in the address book, and the key still is not.
    is_stranger: bool,
    /// Whom it is charged to, if it is among the links that may be displaced.
    payer: Option<Payer>,
    /// Whether its queues may hold a message that the credentials must precede.
    needs_credentials: bool,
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
        let charged = self.queues.iter().filter(|_| self.is_stranger);
        let held = charged.map(Queue::backlog).chain(in_hand).flatten();
        let (since, bytes) = held.reduce(|(one, some), (other, more)| (one.min(other), some + more))?;
        (bytes > MemoryPool::FREE_BYTES).then_some((since, bytes, line))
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
    /// The keys in the book that had no standing at the last review, and have not been learnt since.
    lapsing: HashSet<PeerKey>,
    /// The keys in the book at whose address another key has answered: when it last did, and how long that stands.
    misaddressed: HashMap<PeerKey, (Instant, Duration)>,
    /// The operator's contacts, each with whether it is the address to dial next. Only a block can correct the book,
    /// and the log may need these very peers to make one.
    named: HashMap<PeerKey, (Address, bool)>,
    brokers: HashMap<PeerKey, BrokerId>,
    /// By broker, or by key in the book where that is not known.
    owners: HashMap<Result<BrokerId, PeerKey>, Arc<Owner>>,
    /// Strangers that can be dialled, newest first.
    introduced: VecDeque<Contact>,
    links: HashMap<PeerKey, Link>,
    /// The links that may be displaced, each payer's quietest first: all of a client's, and a peer's to strangers.
    displaceable: fair::Queue<Class, Option<BrokerId>, PeerKey, PeerKey>,
    displaceable_max: usize,
    is_client: bool,
    drops_repeats: bool,
    /// The keys in the book whose last connection ended before they had greeted.
    refusers: HashSet<PeerKey>,
    pub knocks: Knocks,
    roots: HashMap<PeerKey, BrokerId>,
    credentials: Vec<Bytes>,
    credentials_edition: u64,
    /// For all that strangers send and are sent.
    pub budget: MemoryPool,
    /// For all that keys in the address book send, of which one broker may have thousands.
    pub peers_budget: MemoryPool,
    /// Ups and downs are queued under the table's lock, so the handler sees them in the order that they happened.
    news: mpsc::Sender<Event>,
    pub counters: Counters,
}

impl Table {
    /// `local` stands for the connection that carries messages to this key itself.
    pub fn new(config: &Config, local: Arc<Line>, news: mpsc::Sender<Event>) -> Self {
        let own = config.secret.peer_key();
        Self {
            own,
            book: HashMap::new(),
            lapsing: HashSet::new(),
            misaddressed: HashMap::new(),
            // Of two addresses for one key, the first is the newer.
            named: config.contacts.iter().rev().map(|it| (it.key, (it.address.clone(), false))).collect(),
            brokers: HashMap::new(),
            owners: HashMap::new(),
            introduced: VecDeque::new(),
            links: HashMap::from([(own, Link { current: Some(local), ..Link::default() })]),
            displaceable: fair::Queue::new(usize::MAX).with_shares(class_share, |_| 1),
            displaceable_max: config.strangers_max,
            is_client: config.is_client(),
            drops_repeats: config.drops_repeats,
            refusers: HashSet::new(),
            knocks: Knocks::default(),
            roots: HashMap::new(),
            credentials: Vec::new(),
            credentials_edition: 0,
            budget: MemoryPool::new(STRANGERS_BUDGET_BYTES),
            peers_budget: MemoryPool::new(PEERS_BUDGET_BYTES),
            news,
            counters: Counters::default(),
        }
    }

    fn tell(&self, event: Event) {
        // A handler that is thousands of these behind has its timeouts to rely on.
        let _ = self.news.try_send(event);
    }

    pub fn learn(&mut self, contact: Contact) {
        self.lapsing.remove(&contact.key);
        if let Some(link) = self.links.get_mut(&contact.key) {
            link.is_stranger = false;
        }
        if !self.is_client {
            self.charge(&contact.key, None);
            self.knocks.expect(contact.key);
        }
        if self.book.insert(contact.key, contact.address.clone()).is_some_and(|old| old != contact.address) {
            self.misaddressed.remove(&contact.key);
        }
    }

    pub fn attribute(&mut self, key: PeerKey, broker: BrokerId) {
        self.brokers.insert(key, broker);
    }

    pub fn expect_roots(&mut self, roots: HashMap<PeerKey, BrokerId>) {
        roots.keys().for_each(|key| self.knocks.expect(*key));
        self.roots = roots;
    }

    /// Whom a call with this knock is charged to.
    pub fn knocker(&self, knock: &Knock) -> Option<Payer> {
        let key = self.knocks.key_of(knock)?;
        let root = self.roots.get(&key).map(|broker| (Class::Root, Some(*broker), key));
        root.or(self.knows(&key).then(|| (Class::Member, self.brokers.get(&key).copied(), key)))
    }

    fn payer_of(&self, key: &PeerKey) -> Option<Payer> {
        self.links.get(key)?.payer
    }

    /// Makes the link to `key` the most recently used of `payer`'s, or takes it off the displaceable links.
    fn charge(&mut self, key: &PeerKey, payer: Option<Payer>) {
        let Some(link) = self.links.get_mut(key) else { return };
        if let Some(old) = std::mem::replace(&mut link.payer, payer) {
            self.displaceable.remove_first(&old, |link| link == key);
        }
        if let Some(payer) = payer {
            _ = self.displaceable.push(payer, *key, 1);
        }
    }

    pub fn vouch(&mut self, key: &PeerKey, payer: Payer) {
        if self.payer_of(key).is_some_and(|old| old != payer) {
            self.charge(key, Some(payer));
        }
    }

    /// In whose turns the link to `key` is served, unless it needs none. A new link says where it is from.
    pub fn party_of(&self, key: &PeerKey, new_from: Option<Group>) -> Option<Party> {
        (!self.knows(key)).then(|| {
            match (self.payer_of(key).unwrap_or((Class::Stranger, None, *key)), new_from) {
                ((Class::Stranger, ..), Some(from)) => (Tier::Newcomer, from, ANY_KEY),
                (payer, _) => party_of(payer),
            }
        })
    }

    pub fn set_credentials(&mut self, messages: Vec<Bytes>) {
        self.credentials_edition += u64::from(self.credentials != messages);
        self.credentials = messages;
    }

    /// The credentials, if `line` must carry them before it takes more from its queues.
    pub fn credentials_due(&mut self, key: &PeerKey, line: &Arc<Line>) -> Option<Vec<Bytes>> {
        let link = self.links.get_mut(key).filter(|link| link.needs_credentials && link.is_current(line))?;
        link.needs_credentials = link.has_mail();
        let edition = self.credentials_edition;
        (link.needs_credentials && line.shown.swap(edition, Ordering::Relaxed) != edition)
            .then(|| self.credentials.clone())
    }

    pub fn owner_of(&mut self, key: &PeerKey) -> Arc<Owner> {
        if !self.knows(key) {
            return Arc::default();
        }
        self.owners.entry(self.brokers.get(key).copied().ok_or(*key)).or_default().clone()
    }

    /// Charges `message` to the owner of `to`, unless little waits for that key, or it is a stranger's and pays anyway.
    pub fn pay_for(&mut self, to: &PeerKey, channel: Channel, message: Bytes) -> Option<Bytes> {
        let backlog = self.links.get(to).and_then(|link| link.queues[channel as usize].backlog());
        if backlog.map_or(0, |(_, bytes)| bytes) + message.len() <= MemoryPool::FREE_BYTES || !self.knows(to)
        {
            return Some(message);
        }
        let paid = self.owner_of(to).pay_for(message);
        self.counters.dropped_messages += u64::from(paid.is_none());
        paid
    }

    /// Whether another key answered at `key`'s address so lately that a call is not worth making.
    pub fn is_misaddressed(&self, key: &PeerKey) -> bool {
        self.misaddressed.get(key).is_some_and(|(answered, rest)| answered.elapsed() < *rest)
            && self.address_of(key).as_ref() == self.book.get(key)
    }

    pub fn note_wrong_answer(&mut self, key: PeerKey, address: &Address) {
        if self.book.get(&key) == Some(address) {
            let rest = self.misaddressed.get(&key).map_or(WRONG_ADDRESS_REST_MIN, |(_, rest)| 2 * *rest);
            self.misaddressed.insert(key, (Instant::now(), rest.min(WRONG_ADDRESS_REST_MAX)));
        }
    }

    pub fn forget(&mut self, key: &PeerKey) {
        self.book.remove(key);
        self.refusers.remove(key);
        self.misaddressed.remove(key);
        self.lapsing.remove(key);
        let lines = self.links.get(key).into_iter().flat_map(|link| link.current.iter().chain(&link.retired));
        lines.for_each(|line| line.cut.cancel());
    }

    pub fn review(&mut self, has_standing: impl Fn(&PeerKey) -> bool) {
        let lapsing =
            self.book.keys().copied().filter(|key| *key != self.own && !has_standing(key)).collect();
        let earlier = std::mem::replace(&mut self.lapsing, lapsing);
        for key in earlier {
            if let Some(address) = self.book.get(&key).cloned().filter(|_| self.lapsing.contains(&key)) {
                self.forget(&key);
                self.brokers.remove(&key);
                self.owners.remove(&Err(key));
                self.introduce(Contact { key, address });
            }
        }
    }

    pub fn introduce(&mut self, contact: Contact) {
        self.introduced.retain(|other| other.key != contact.key);
        self.introduced.truncate(INTRODUCED_MAX - 1);
        self.introduced.push_front(contact);
    }

    pub fn address_of(&self, key: &PeerKey) -> Option<Address> {
        let introduced = || Some(&self.introduced.iter().find(|contact| contact.key == *key)?.address);
        let named = self.named.get(key).and_then(|(address, is_next)| is_next.then_some(address));
        named.or_else(|| self.book.get(key)).or_else(introduced).cloned()
    }

    pub fn is_up(&self, key: &PeerKey) -> bool {
        self.links.get(key).is_some_and(|link| link.current.as_ref().is_some_and(|line| line.is_greeted()))
    }

    pub fn is_receiving(&self, key: &PeerKey) -> bool {
        self.links
            .get(key)
            .and_then(|link| link.current.as_ref())
            .is_some_and(|line| line.unread.lock().is_some())
    }

    pub fn version_with(&self, key: &PeerKey) -> Option<u16> {
        self.links.get(key)?.current.as_ref()?.version.get().copied()
    }

    pub fn has_refused(&self, key: &PeerKey) -> bool {
        self.refusers.contains(key)
    }

    /// The greeting has come on a connection that was attached without waiting for it.
    pub fn greeted(&mut self, key: PeerKey, line: &Arc<Line>) {
        line.greeted.store(true, Ordering::Relaxed);
        if self.links.get(&key).is_some_and(|link| link.is_current(line)) {
            self.tell(Event::Up(key));
        }
    }

    pub fn knows(&self, key: &PeerKey) -> bool {
        self.book.contains_key(key)
    }

    /// The budget for what `key` sends.
    pub fn budget_of(&self, key: &PeerKey) -> &MemoryPool {
        if self.knows(key) { &self.peers_budget } else { &self.budget }
    }

    /// Says whether the caller must start dialling.
    #[must_use]
    pub fn push(&mut self, to: &PeerKey, channel: Channel, message: Bytes) -> bool {
        let dial = self.want(to);
        let queued =
            self.links.get_mut(to).filter(|_| message.len() <= MESSAGE_BYTES_MAX).is_some_and(|link| {
                let queue = &mut link.queues[channel as usize];
                if self.drops_repeats
                    && *to != self.own
                    && self.book.contains_key(to)
                    && queue.is_repeat(&message)
                {
                    return true;
                }
                if let Some(line) = link.current.as_ref().filter(|_| queue.is_empty()) {
                    line.wake.notify_one();
                }
                queue.push(message, Instant::now(), link.is_stranger.then_some(&self.budget))
            });
        self.counters.dropped_messages += u64::from(!queued);
        dial
    }

    #[must_use]
    pub fn push_with_credentials(&mut self, to: &PeerKey, channel: Channel, message: Bytes) -> bool {
        let dial = self.push(to, channel, message);
        self.links.entry(*to).and_modify(|link| link.needs_credentials = true);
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
        self.named.entry(*key).and_modify(|(_, is_next)| *is_next = !*is_next);
        if !self.is_up(key) {
            self.tell(Event::Down(*key, fault));
        }
    }

    pub fn attach(&mut self, key: PeerKey, line: &Arc<Line>) {
        self.misaddressed.remove(&key);
        self.counters.handshakes += 1;
        self.counters.connections += 1;
        self.refusers.remove(&key);
        let is_stranger = !self.knows(&key);
        if (is_stranger || self.is_client) && self.payer_of(&key).is_none() {
            self.make_room();
            self.links.entry(key).or_default();
            self.charge(&key, Some((Class::Stranger, None, key)));
        }
        let link = self.links.entry(key).or_default();
        link.is_stranger = is_stranger;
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
                if line.is_greeted() {
                    self.tell(Event::Up(key));
                }
            }
        }
    }

    /// Refusing newcomers instead would let idle sockets lock every client out.
    fn make_room(&mut self) {
        if self.displaceable.len() >= files::share(self.displaceable_max, 4)
            && let Some(&key) =
                self.displaceable.heaviest().and_then(|payer| self.displaceable.oldest_of(&payer))
            && let Some(line) = self.links[&key].current.clone()
        {
            line.cut.cancel();
            if self.release(&key, &line, Fault::Idle) {
                // Dialling again for its mail would only displace another.
                self.links.entry(key).and_modify(|link| link.dialling = false);
                self.forget_if_unused(&key);
            }
        }
    }

    /// Hangs up on the strangers, or the peers, who have held memory longest, until the rest are within their budget.
    /// A broker's key that holds no more than its share is spared.
    pub fn call_in_debts(&mut self, of_strangers: bool) {
        let debtors = self.links.values().filter(|link| link.is_stranger == of_strangers);
        let mut debts = Vec::from_iter(debtors.filter_map(|link| Some((link.debt()?, link.payer))));
        debts.sort_by_key(|((since, ..), _)| *since);
        let mut held = fair::Queue::new(usize::MAX).with_shares(class_share, |_| 1);
        for ((_, bytes, _), payer) in &debts {
            _ = payer.map(|payer| held.push(payer, (), *bytes));
        }
        let is_spared = |payer: Payer| {
            payer.1.is_some() && held.weight_of(&payer) <= held.share_of(&payer, STRANGERS_BUDGET_BYTES)
        };
        let mut overdraft = if of_strangers { &self.budget } else { &self.peers_budget }.overdraft();
        for ((_, bytes, line), payer) in debts {
            if overdraft > 0 && !payer.is_some_and(is_spared) {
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
        link.queues.iter_mut().for_each(Queue::forget_hand);
        link.retire(line.clone());
        // The other end retires a crossed connection as soon as it has both, which may be before this end does.
        let crossed = link.dialling && fault == Fault::Idle;
        let dial = link.has_mail() && !link.is_stranger && self.want(key);
        self.charge(key, None);
        if !line.is_greeted() && self.knows(key) {
            self.refusers.insert(*key);
        }
        if !crossed {
            self.tell(Event::Down(*key, fault));
        }
        self.forget_if_unused(key);
        dial
    }

    /// Releases the current connection to `key` as if it were idle.
    #[must_use]
    pub fn release_current(&mut self, key: &PeerKey) -> bool {
        let line = self.links.get(key).and_then(|link| link.current.clone());
        line.is_some_and(|line| line.is_greeted() && self.release(key, &line, Fault::Idle))
    }

    fn forget_if_unused(&mut self, key: &PeerKey) {
        if self.links.get(key).is_some_and(|link| link.current.is_none() && !link.dialling)
            && let Some(link) = self.links.remove(key)
        {
            self.counters.dropped_messages += link.queues.iter().map(Queue::len).sum::<usize>() as u64;
        }
    }

    /// The queues that `line` serves, unless it has been retired.
    pub fn queues(&mut self, key: &PeerKey, line: &Arc<Line>) -> Option<&mut [Queue; CHANNELS]> {
        self.links.get_mut(key).filter(|link| link.is_current(line)).map(|link| &mut link.queues)
    }

    pub fn heard(&mut self, key: &PeerKey, bytes: usize, messages: usize) {
        self.counters.received_bytes += bytes as u64;
        self.counters.received_messages += messages as u64;
        self.charge(key, self.payer_of(key));
    }
}
