//! One level of the hierarchy, scheduled by self-clocked fair queueing (Golestani, 1994).
//!
//! A child pays for an item before the item is served, so a child that empties leaves no debt to remember.

use std::cmp::{Reverse, min_by_key};
use std::collections::{BTreeMap, VecDeque};

pub struct Queued<T> {
    pub item: T,
    /// The room that the item takes, and the service that it counts as.
    pub weight: usize,
    pub cost: usize,
    /// Lower for older items, and never the same for two.
    pub arrival: i64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum End {
    Front,
    Back,
}

/// One key's items, or a level above them.
pub trait Node: Default {
    /// Names one key below this node.
    type Path: Copy;
    type Item;

    fn weight(&self) -> usize;
    fn next(&self) -> Option<(Self::Path, &Queued<Self::Item>)>;
    fn oldest(&self) -> Option<&Queued<Self::Item>>;
    /// `shares` has one share for each step of `path`.
    fn divide(&self, path: Self::Path, shares: &[u32], total: usize) -> usize;
    fn push(&mut self, path: Self::Path, shares: &[u32], end: End, queued: Queued<Self::Item>);
    fn pop(&mut self) -> Option<(Self::Path, Queued<Self::Item>)>;
    fn heaviest(&self) -> Option<Self::Path>;
    /// Changes the items of one key, if it has any.
    fn edit<R>(&mut self, path: Self::Path, edit: impl FnOnce(&mut Fifo<Self::Item>) -> R) -> Option<R>;
}

pub struct Fifo<T> {
    items: VecDeque<Queued<T>>,
    weight: usize,
}

impl<T> Default for Fifo<T> {
    fn default() -> Self {
        Self { items: VecDeque::new(), weight: 0 }
    }
}

impl<T> Fifo<T> {
    pub fn take_all(&mut self) -> VecDeque<Queued<T>> {
        std::mem::take(self).items
    }

    pub fn take_newest(&mut self) -> Option<Queued<T>> {
        self.take(self.items.len().checked_sub(1)?)
    }

    pub fn take_first(&mut self, wanted: impl Fn(&T) -> bool) -> Option<Queued<T>> {
        self.take(self.items.iter().position(|queued| wanted(&queued.item))?)
    }

    fn take(&mut self, index: usize) -> Option<Queued<T>> {
        let queued = self.items.remove(index)?;
        self.weight -= queued.weight;
        // Otherwise each key in turn could fill the queue, and then keep that memory with one item.
        if self.items.capacity() > 4 * (self.items.len() + 1) {
            self.items.shrink_to(2 * self.items.len());
        }
        Some(queued)
    }
}

impl<T> Node for Fifo<T> {
    type Path = ();
    type Item = T;

    fn weight(&self) -> usize {
        self.weight
    }

    fn next(&self) -> Option<((), &Queued<T>)> {
        Some(((), self.items.front()?))
    }

    fn oldest(&self) -> Option<&Queued<T>> {
        self.items.front()
    }

    fn divide(&self, (): (), _: &[u32], total: usize) -> usize {
        total
    }

    fn push(&mut self, (): (), _: &[u32], end: End, queued: Queued<T>) {
        self.weight += queued.weight;
        if end == End::Front { self.items.push_front(queued) } else { self.items.push_back(queued) }
    }

    fn pop(&mut self) -> Option<((), Queued<T>)> {
        Some(((), self.take(0)?))
    }

    fn heaviest(&self) -> Option<()> {
        Some(())
    }

    fn edit<R>(&mut self, (): (), edit: impl FnOnce(&mut Self) -> R) -> Option<R> {
        Some(edit(self))
    }
}

/// The children that have items queued.
pub struct Level<K, N> {
    /// A tournament tree: the child at index `i` is above those at `2i + 1` and `2i + 2`.
    children: Vec<Child<K, N>>,
    indexes: BTreeMap<K, usize>,
    weight: usize,
    shares: u64,
    virtual_time: u128,
    tickets: u64,
}

struct Child<K, N> {
    name: K,
    node: N,
    share: u32,
    /// The virtual times at which it began to pay for its next item, and at which it will have paid.
    start: u128,
    finish: u128,
    /// Among equal `finish` times, the lowest ticket goes first.
    ticket: u64,
    /// Its weight for each unit of its share.
    load: u128,
    oldest_arrival: i64,
    winners: Winners,
}

/// Indexes of the children that win each contest, within one subtree of the tournament.
#[derive(Clone, Copy)]
struct Winners {
    next: usize,
    heaviest: usize,
    oldest: usize,
}

impl Winners {
    fn only(index: usize) -> Self {
        Self { next: index, heaviest: index, oldest: index }
    }
}

/// In fixed point, so that the result is not zero even for the largest share.
fn per_share(amount: usize, share: u32) -> u128 {
    amount as u128 * u128::from((1 << 48) / u64::from(share))
}

impl<K, N> Default for Level<K, N> {
    fn default() -> Self {
        Self {
            children: Vec::new(),
            indexes: BTreeMap::new(),
            weight: 0,
            shares: 0,
            virtual_time: 0,
            tickets: 0,
        }
    }
}

type Taken<K, N> = ((K, <N as Node>::Path), Queued<<N as Node>::Item>);

impl<K: Ord + Copy, N: Node> Level<K, N> {
    pub fn get(&self, name: &K) -> Option<&N> {
        Some(&self.children[*self.indexes.get(name)?].node)
    }

    pub fn pop_among(&mut self, wanted: impl Fn(&K) -> bool) -> Option<Taken<K, N>> {
        let candidates = self.children.iter().enumerate().filter(|(_, child)| wanted(&child.name));
        self.serve(candidates.min_by_key(|(_, child)| (child.finish, child.ticket))?.0)
    }

    fn winners(&self) -> Option<Winners> {
        Some(self.children.first()?.winners)
    }

    fn serve(&mut self, index: usize) -> Option<Taken<K, N>> {
        let child = &mut self.children[index];
        (self.virtual_time, self.tickets) = (self.virtual_time.max(child.finish), self.tickets + 1);
        let (name, paid) = (child.name, child.finish);
        (child.start, child.ticket) = (paid, self.tickets);
        self.change(index, N::pop).map(|(path, queued)| ((name, path), queued))
    }

    /// Applies `edit` to one child, and brings all that follows from that child up to date.
    fn change<R>(&mut self, index: usize, edit: impl FnOnce(&mut N) -> R) -> R {
        let child = &mut self.children[index];
        self.weight -= child.node.weight();
        let result = edit(&mut child.node);
        self.weight += child.node.weight();
        if let Some(((_, next), oldest)) = child.node.next().zip(child.node.oldest()) {
            let price = per_share(next.cost, child.share);
            // A child that was passed over has saved up for one item at most.
            child.start = child.start.max(self.virtual_time.saturating_sub(price));
            (child.finish, child.oldest_arrival) = (child.start + price, oldest.arrival);
            child.load = per_share(child.node.weight(), child.share);
        } else {
            self.drop_child(index);
        }
        self.replay(index);
        result
    }

    fn drop_child(&mut self, index: usize) {
        let gone = self.children.swap_remove(index);
        self.shares -= u64::from(gone.share);
        self.indexes.remove(&gone.name);
        self.indexes.extend(self.children.get(index).map(|moved| (moved.name, index)));
        if self.children.capacity() > 4 * (self.children.len() + 1) {
            self.children.shrink_to(2 * self.children.len());
        }
        // The moved child still names its old index, which no contest may look at.
        if index < self.children.len() {
            self.children[index].winners = Winners::only(index);
        }
        self.replay(self.children.len());
    }

    /// Holds the contests again, from `index` up to the root.
    fn replay(&mut self, index: usize) {
        for index in std::iter::successors(Some(index), |index| Some(index.checked_sub(1)? / 2)) {
            let all = &self.children;
            let below = all.iter().skip(2 * index + 1).take(2).map(|child| child.winners);
            let winners = below.fold(Winners::only(index), |one, other| Winners {
                next: min_by_key(one.next, other.next, |at| (all[*at].finish, all[*at].ticket)),
                heaviest: min_by_key(one.heaviest, other.heaviest, |at| {
                    (Reverse(all[*at].load), all[*at].oldest_arrival)
                }),
                oldest: min_by_key(one.oldest, other.oldest, |at| all[*at].oldest_arrival),
            });
            if let Some(child) = self.children.get_mut(index) {
                child.winners = winners;
            }
        }
    }
}

impl<K: Ord + Copy, N: Node> Node for Level<K, N> {
    type Path = (K, N::Path);
    type Item = N::Item;

    fn weight(&self) -> usize {
        self.weight
    }

    fn next(&self) -> Option<(Self::Path, &Queued<N::Item>)> {
        let child = &self.children[self.winners()?.next];
        child.node.next().map(|(path, queued)| ((child.name, path), queued))
    }

    fn oldest(&self) -> Option<&Queued<N::Item>> {
        self.children[self.winners()?.oldest].node.oldest()
    }

    fn divide(&self, (name, path): Self::Path, shares: &[u32], total: usize) -> usize {
        let (node, share) = (self.get(&name), u128::from(shares[0]));
        let all = u128::from(self.shares) + if node.is_some() { 0 } else { share };
        let part = (total as u128 * share / all) as usize;
        node.map_or(part, |node| node.divide(path, &shares[1..], part))
    }

    fn push(&mut self, (name, path): Self::Path, shares: &[u32], end: End, queued: Queued<N::Item>) {
        let index = *self.indexes.entry(name).or_insert(self.children.len());
        if index == self.children.len() {
            (self.shares, self.tickets) = (self.shares + u64::from(shares[0]), self.tickets + 1);
            self.children.push(Child {
                name,
                node: N::default(),
                share: shares[0],
                start: self.virtual_time,
                finish: 0,
                ticket: self.tickets,
                load: 0,
                oldest_arrival: 0,
                winners: Winners::only(index),
            });
        }
        self.change(index, |node| node.push(path, &shares[1..], end, queued));
    }

    fn pop(&mut self) -> Option<Taken<K, N>> {
        self.serve(self.winners()?.next)
    }

    fn heaviest(&self) -> Option<Self::Path> {
        let child = &self.children[self.winners()?.heaviest];
        Some((child.name, child.node.heaviest()?))
    }

    fn edit<R>(&mut self, (name, path): Self::Path, edit: impl FnOnce(&mut Fifo<N::Item>) -> R) -> Option<R> {
        self.change(*self.indexes.get(&name)?, |node| node.edit(path, edit))
    }
}
