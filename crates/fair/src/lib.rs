//! Hierarchical fair queueing: among classes, then among a class's brokers, then among a broker's keys.
//!
//! - **Service.** At each level, siblings that have items waiting are served equal weight, or weight in proportion to
//!   their shares. More keys gain a broker nothing, and more items gain a key nothing. A key's items keep their order.
//! - **Room.** The queue never holds more than its capacity. It makes room by evicting the newest item of the heaviest
//!   key of the heaviest broker of the heaviest class, so a flood displaces only itself.
//! - **Purity.** It has no clock and no hashing, so the same calls give the same results. Each call takes logarithmic
//!   time, and a sender with nothing queued takes no memory.
//!
//! Use `()` for a level that is not needed.
//!
//! ```
//! let mut queue = harborline_fair::Queue::new(3);
//! for item in ["a1", "a2", "a3"] {
//!     assert!(queue.push(((), "acme", 1), item, 1).is_empty());
//! }
//! assert_eq!(queue.push(((), "bolt", 1), "b1", 1)[0].item, "a3");
//! assert_eq!(queue.take(usize::MAX), ["a1", "b1", "a2"]);
//! ```

mod level;

use level::{End, Fifo, Level, Node, Queued};

/// Items of type `T`, each charged to a sender: a class `C`, a broker `B` and a key `K`.
pub struct Queue<C, B, K, T> {
    classes: Level<C, Level<B, Level<K, Fifo<T>>>>,
    capacity: usize,
    len: usize,
    pushes: i64,
    is_by_item: bool,
    class_share: fn(&C) -> u32,
    broker_share: fn(&B) -> u32,
}

/// An item that has left the queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry<S, T> {
    pub sender: S,
    pub item: T,
    pub weight: usize,
}

impl<C: Ord + Copy, B: Ord + Copy, K: Ord + Copy, T> Queue<C, B, K, T> {
    /// Holds items that weigh `capacity` together, with equal shares for all.
    pub fn new(capacity: usize) -> Self {
        let classes = Level::default();
        Self {
            classes,
            capacity,
            len: 0,
            pushes: 0,
            is_by_item: false,
            class_share: |_| 1,
            broker_share: |_| 1,
        }
    }

    /// Gives classes and brokers service and room in these proportions. A share of 0 counts as 1.
    pub fn with_shares(self, class_share: fn(&C) -> u32, broker_share: fn(&B) -> u32) -> Self {
        Self { class_share, broker_share, ..self }
    }

    /// Serves senders equal numbers of items. Weights then count only as room.
    pub fn by_item(self) -> Self {
        Self { is_by_item: true, ..self }
    }

    /// Adds `item` behind its key's others. Returns what was evicted, which may include `item` itself.
    #[must_use = "the senders of evicted items may have to be told"]
    pub fn push(&mut self, sender: (C, B, K), item: T, weight: usize) -> Vec<Entry<(C, B, K), T>> {
        self.insert(End::Back, Entry { sender, item, weight })
    }

    /// Like [`Self::push`], but `item` goes before its key's others, and counts as the oldest in the queue.
    #[must_use = "the senders of evicted items may have to be told"]
    pub fn push_front(&mut self, sender: (C, B, K), item: T, weight: usize) -> Vec<Entry<(C, B, K), T>> {
        self.insert(End::Front, Entry { sender, item, weight })
    }

    fn insert(&mut self, end: End, entry: Entry<(C, B, K), T>) -> Vec<Entry<(C, B, K), T>> {
        if entry.weight > self.capacity {
            return vec![entry];
        }
        let Entry { sender, item, weight } = entry;
        (self.len, self.pushes) = (self.len + 1, self.pushes + 1);
        let arrival = if end == End::Back { self.pushes } else { -self.pushes };
        let cost = if self.is_by_item { 1 } else { weight.max(1) };
        self.classes.push(path(sender), &self.shares(&sender), end, Queued { item, weight, cost, arrival });
        self.resize(self.capacity)
    }

    fn shares(&self, (class, broker, _): &(C, B, K)) -> [u32; 3] {
        [(self.class_share)(class).max(1), (self.broker_share)(broker).max(1), 1]
    }

    /// Changes the capacity, and returns what no longer fits.
    #[must_use = "the senders of evicted items may have to be told"]
    pub fn resize(&mut self, capacity: usize) -> Vec<Entry<(C, B, K), T>> {
        self.capacity = capacity;
        std::iter::from_fn(|| if self.weight() > capacity { self.evict() } else { None }).collect()
    }

    /// The heaviest key of the heaviest broker of the heaviest class. Among equals, the one with the oldest item.
    pub fn heaviest(&self) -> Option<(C, B, K)> {
        self.classes.heaviest().map(sender)
    }

    /// Removes the newest item of the [heaviest](Self::heaviest) sender.
    pub fn evict(&mut self) -> Option<Entry<(C, B, K), T>> {
        self.take_newest(self.heaviest()?)
    }

    pub fn heaviest_of_class(&self, class: &C) -> Option<(C, B, K)> {
        Some(sender((*class, self.classes.get(class)?.heaviest()?)))
    }

    pub fn evict_of_class(&mut self, class: &C) -> Option<Entry<(C, B, K), T>> {
        self.take_newest(self.heaviest_of_class(class)?)
    }

    fn take_newest(&mut self, sender: (C, B, K)) -> Option<Entry<(C, B, K), T>> {
        let path = path(sender);
        self.classes.edit(path, Fifo::take_newest)?.map(|queued| self.left((path, queued)))
    }

    /// Who must make way for `weight` more from `sender`: a heavier broker of its class, or else a heavier key of its broker.
    fn heavier_than(&self, own @ (class, broker, _): &(C, B, K), weight: usize) -> Option<(C, B, K)> {
        let heaviest = self.heaviest_of_class(class)?;
        if self.weight_of_broker(class, broker) + weight < self.weight_of_broker(class, &heaviest.1) {
            return Some(heaviest);
        }
        let sibling = (*class, *broker, self.keys(class, broker)?.heaviest()?.0);
        (self.weight_of(own) + weight < self.weight_of(&sibling)).then_some(sibling)
    }

    /// Whether [`Self::displace`] would add such an item.
    pub fn has_room(&self, sender: &(C, B, K), weight: usize, room: usize) -> bool {
        self.weight_of_class(&sender.0) < room || self.heavier_than(sender, weight).is_some()
    }

    /// Like [`Self::push`], where the sender's class counts as full once it weighs `room`. A full class takes an item only in
    /// place of those of strictly heavier senders, whatever their shares, so equal senders cannot keep evicting each other.
    /// Returns what was evicted, or nothing if `item` was not added.
    pub fn displace(
        &mut self,
        sender: (C, B, K),
        item: T,
        weight: usize,
        room: usize,
    ) -> Option<Evicted<C, B, K, T>> {
        self.has_room(&sender, weight, room).then_some(())?;
        let (mut evicted, mut freed) = (Vec::new(), 0);
        while freed < weight
            && self.weight_of_class(&sender.0) >= room
            && let Some(entry) =
                self.heavier_than(&sender, weight).and_then(|heavier| self.take_newest(heavier))
        {
            freed += entry.weight;
            evicted.push(entry);
        }
        evicted.extend(self.push(sender, item, weight));
        Some(evicted)
    }

    /// Removes the item whose turn has come.
    pub fn pop(&mut self) -> Option<Entry<(C, B, K), T>> {
        self.classes.pop().map(|taken| self.left(taken))
    }

    /// Like [`Self::pop`], among the classes that are `wanted`. A class that is passed over saves up no turns.
    pub fn pop_among(&mut self, wanted: impl Fn(&C) -> bool) -> Option<Entry<(C, B, K), T>> {
        self.classes.pop_among(wanted).map(|taken| self.left(taken))
    }

    fn left(&mut self, (path, queued): (Path<C, B, K>, Queued<T>)) -> Entry<(C, B, K), T> {
        self.len -= 1;
        Entry { sender: sender(path), item: queued.item, weight: queued.weight }
    }

    /// Pops items until they weigh at least `wanted`, or none is left.
    pub fn take(&mut self, wanted: usize) -> Vec<T> {
        let floor = self.weight().checked_sub(wanted);
        let next = || if Some(self.weight()) > floor { self.pop() } else { None };
        std::iter::from_fn(next).map(|entry| entry.item).collect()
    }

    /// Removes all of `sender`'s items, in order.
    pub fn remove(&mut self, sender: &(C, B, K)) -> Vec<Entry<(C, B, K), T>> {
        let path = path(*sender);
        let all = self.classes.edit(path, Fifo::take_all).unwrap_or_default();
        all.into_iter().map(|queued| self.left((path, queued))).collect()
    }

    /// Removes the first of `sender`'s items that is `wanted`. This looks through that sender's items in order.
    pub fn remove_first(&mut self, sender: &(C, B, K), wanted: impl Fn(&T) -> bool) -> Option<T> {
        let path = path(*sender);
        self.classes
            .edit(path, |items| items.take_first(wanted))?
            .map(|queued| self.left((path, queued)).item)
    }

    /// The item that [`Self::pop`] would return, and its sender.
    pub fn peek(&self) -> Option<((C, B, K), &T)> {
        self.classes.next().map(|(path, queued)| (sender(path), &queued.item))
    }

    /// The item that has waited longest. Keep a time in `T` to learn how long.
    pub fn oldest(&self) -> Option<&T> {
        Some(&self.classes.oldest()?.item)
    }

    pub fn oldest_of_class(&self, class: &C) -> Option<&T> {
        Some(&self.classes.get(class)?.oldest()?.item)
    }

    pub fn oldest_of_broker(&self, class: &C, broker: &B) -> Option<&T> {
        Some(&self.keys(class, broker)?.oldest()?.item)
    }

    pub fn oldest_of(&self, (class, broker, key): &(C, B, K)) -> Option<&T> {
        Some(&self.keys(class, broker)?.get(key)?.oldest()?.item)
    }

    /// The oldest item of `sender`'s class, and the part of that item's wait, from 0 to 1, that a new item of `sender`'s can
    /// expect. Senders take turns, so each waits in proportion to what it has queued.
    pub fn wait_of(&self, sender @ (class, broker, _): &(C, B, K)) -> Option<(&T, f64)> {
        let (oldest, heaviest) = (self.classes.get(class)?.oldest()?, self.heaviest_of_class(class)?);
        let part = |own: f64, most: usize| (own / most.max(1) as f64).min(1.0);
        let sibling = self.keys(class, broker).and_then(Node::heaviest);
        let sibling = sibling.map_or(0, |(key, ())| self.weight_of(&(*class, *broker, key)));
        let ahead =
            self.weight_of_broker(class, broker) as f64 * part(self.weight_of(sender) as f64, sibling);
        let usual = (self.weight() / self.len).min(oldest.weight) as f64;
        Some((&oldest.item, part(ahead + usual, self.weight_of_broker(class, &heaviest.1))))
    }

    fn keys(&self, class: &C, broker: &B) -> Option<&Level<K, Fifo<T>>> {
        self.classes.get(class)?.get(broker)
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn weight(&self) -> usize {
        self.classes.weight()
    }

    pub fn weight_of_class(&self, class: &C) -> usize {
        self.classes.get(class).map_or(0, Node::weight)
    }

    pub fn weight_of_broker(&self, class: &C, broker: &B) -> usize {
        self.keys(class, broker).map_or(0, Node::weight)
    }

    pub fn weight_of(&self, (class, broker, key): &(C, B, K)) -> usize {
        self.keys(class, broker).and_then(|keys| keys.get(key)).map_or(0, Node::weight)
    }

    /// `sender`'s part of `total`, if that were divided among `sender` and all who have items queued.
    pub fn share_of(&self, sender: &(C, B, K), total: usize) -> usize {
        self.classes.divide(path(*sender), &self.shares(sender), total)
    }
}

type Evicted<C, B, K, T> = Vec<Entry<(C, B, K), T>>;
type Path<C, B, K> = (C, (B, (K, ())));

fn path<C, B, K>((class, broker, key): (C, B, K)) -> Path<C, B, K> {
    (class, (broker, (key, ())))
}

fn sender<C, B, K>((class, (broker, (key, ()))): Path<C, B, K>) -> (C, B, K) {
    (class, broker, key)
}
