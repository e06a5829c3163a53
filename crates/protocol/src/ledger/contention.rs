//! Finding the transactions of a block whose reads and writes may bear on each other.
//!
//! An earlier transaction bears on a later one only by writing a key that the later one names, or into a folder that
//! the later one read. Few of a block's transactions meet in that way. To take too many for contended costs only time,
//! so names are compared by a short hash, under a key that only this process knows.

use std::hash::BuildHasher;

use foldhash::quality::RandomState;
use foldhash::{HashMap, HashMapExt, HashSet};
use proofs::Key;
use proofs::claims::{Commit, is_reserved, may_hold_entries};
use proofs::transaction::{Admissible, BorrowedPart, Transaction};

/// What a payload alone shows of its contention. Only the state tells whose resource a plan is saved in, so the rows
/// that seats write are left to [`Reserved`].
#[derive(Debug, Default)]
pub struct Contention {
    /// By place in the payload.
    contended: Vec<bool>,
}

/// The keys and folders that contended transactions name, of those that seats write for claims.
#[derive(Default)]
pub struct Reserved<'a> {
    names: HashSet<&'a [u8]>,
    /// Whether a take or an amendment could write one.
    has_pages: bool,
}

/// Whether `commit` saves a plan or a deed.
pub fn publishes(commit: &Commit) -> bool {
    !commit.claims.plans.is_empty() || !commit.claims.deeds.is_empty()
}

/// The keys and folders that `transaction` names, of those that only seats write.
pub fn reserved_names(transaction: &Transaction) -> impl Iterator<Item = &[u8]> {
    transaction.parts().flat_map(BorrowedPart::names).filter(|name| is_reserved(name))
}

impl<'a> Reserved<'a> {
    pub fn named_by(contended: impl Iterator<Item = &'a Transaction>) -> Self {
        let names = HashSet::from_iter(contended.flat_map(reserved_names));
        Self { has_pages: names.iter().any(|name| may_hold_entries(name)), names }
    }

    pub fn has_pages(&self) -> bool {
        self.has_pages
    }

    /// Those that `commit` writes, or writes in.
    pub fn written_by(&self, commit: Commit) -> Vec<&'a [u8]> {
        let mut written = Vec::new();
        if self.has_pages || publishes(&commit) {
            commit.rows(|key, _| {
                written.extend(
                    [key, Key::split_bytes(key).0].into_iter().filter_map(|it| self.names.get(it).copied()),
                );
            });
        }
        written
    }
}

impl Contention {
    /// Every choice counts, since a transaction that loses a race goes on to its next.
    pub fn among(transactions: &[Admissible]) -> Self {
        let (key, count) = (RandomState::default(), transactions.len());
        let short = |name: &[u8]| key.hash_one(name) as u32;
        let (mut contended, mut listed) = (vec![false; count], HashSet::default());
        // The first transaction that writes each key, and every other naming of a key.
        let (mut writers, mut named) = (HashMap::with_capacity(2 * count), Vec::with_capacity(4 * count));
        for (transaction, place) in transactions.iter().zip(0u32..) {
            for part in transaction.parts() {
                for name in part.reads() {
                    let is_folder = name.ends_with(b"/");
                    contended[place as usize] |= is_folder || is_reserved(name) && may_hold_entries(name);
                    match is_folder {
                        true => _ = listed.insert(name),
                        false => named.push((short(name), place)),
                    }
                }
                for name in part.writes().map(|write| short(write.key)) {
                    named.extend((*writers.entry(name).or_insert(place) != place).then_some((name, place)));
                }
            }
        }
        for (name, place) in named {
            if let Some(writer) = writers.get(&name).filter(|writer| **writer != place) {
                (contended[*writer as usize], contended[place as usize]) = (true, true);
            }
        }
        for (transaction, contends) in transactions.iter().zip(&mut contended).filter(|_| !listed.is_empty())
        {
            let mut writes = transaction.parts().flat_map(BorrowedPart::writes);
            *contends |= writes.any(|write| listed.contains(Key::split_bytes(write.key).0));
        }
        Self { contended }
    }

    /// Whether the transaction at `place` may bear on another, or another on it, other than by a plan or a deed.
    pub fn has(&self, place: usize) -> bool {
        self.contended[place]
    }
}
