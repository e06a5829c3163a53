//! Finding the transactions of a block whose verdicts may depend on its order.
//!
//! An earlier transaction bears on a later one only by writing a key that the later one names, or into a folder that
//! the later one read. Few of a block's transactions meet in that way. To take too many for contended costs only time,
//! so names are compared by a short hash, under a key that only this process knows.

use std::hash::BuildHasher;

use foldhash::quality::RandomState;
use foldhash::{HashMap, HashMapExt, HashSet};
use proofs::Key;
use proofs::claims::{Commit, is_reserved, may_hold_entries};
use proofs::transaction::{BorrowedPart, Transaction};

/// Takes in a payload's transactions, each with its place there.
pub struct Contention<'a> {
    key: RandomState,
    /// The place of the first transaction that names each key.
    firsts: HashMap<u32, u16>,
    /// The folders that were read.
    listed: HashSet<&'a [u8]>,
    pub reserved: Reserved<'a>,
    /// By place.
    contended: Vec<bool>,
}

/// The keys and folders that were named, of those that seats write for claims.
#[derive(Default)]
pub struct Reserved<'a> {
    names: HashSet<&'a [u8]>,
    /// Whether a take or an amendment could write one. Nearly all are plans.
    has_pages: bool,
}

impl<'a> Reserved<'a> {
    fn insert(&mut self, name: &'a [u8]) {
        self.names.insert(name);
        self.has_pages |= may_hold_entries(name);
    }

    /// Those that `commit` writes, or writes in.
    pub fn written_by(&self, commit: Commit) -> Vec<&'a [u8]> {
        let mut written = Vec::new();
        if self.has_pages || !commit.claims.plans.is_empty() || !commit.claims.deeds.is_empty() {
            commit.rows(|key, _| {
                written.extend(
                    [key, Key::split_bytes(key).0].into_iter().filter_map(|it| self.names.get(it).copied()),
                );
            });
        }
        written
    }
}

impl<'a> Contention<'a> {
    /// For a payload of `count` transactions.
    pub fn new(count: usize) -> Self {
        Self {
            key: RandomState::default(),
            firsts: HashMap::with_capacity(3 * count),
            listed: HashSet::default(),
            reserved: Reserved::default(),
            contended: vec![false; count],
        }
    }

    /// Every choice counts, since a transaction that loses a race goes on to its next.
    pub fn add(&mut self, place: u16, transaction: &'a Transaction) {
        for part in transaction.parts() {
            part.names().for_each(|name| self.add_name(place, name));
        }
    }

    fn add_name(&mut self, place: u16, name: &'a [u8]) {
        if is_reserved(name) {
            self.reserved.insert(name);
            return self.contended[usize::from(place)] = true;
        }
        if name.ends_with(b"/") {
            self.listed.insert(name);
            return self.contended[usize::from(place)] = true;
        }
        let first = *self.firsts.entry(self.key.hash_one(name) as u32).or_insert(place);
        if first != place {
            self.contended[usize::from(first)] = true;
            self.contended[usize::from(place)] = true;
        }
    }

    /// Whether the transaction at `place` may bear on another, or another on it. All must have been added.
    pub fn has(&self, place: u16, transaction: &Transaction) -> bool {
        let is_listed = |key| self.listed.contains(Key::split_bytes(key).0);
        self.contended[usize::from(place)]
            || !self.listed.is_empty()
                && transaction.parts().flat_map(BorrowedPart::writes).any(|write| is_listed(write.key))
    }
}
