//! The part of deciding a block that needs no parent. A seat does it as it checks the payload, while the round before
//! is still voting.

use std::sync::OnceLock;

use proofs::cores;
use proofs::transaction::{Admissible, BorrowedPart, CORE_TRANSACTIONS_MIN};

use super::claims;
use super::contention::Contention;
use super::fingerprints::{Fingerprint, Fingerprinter, marked_name};

/// What follows from a payload's transactions alone, by their places there.
#[derive(Debug, Default)]
pub struct Prepared {
    pub weights: Vec<u32>,
    contention: OnceLock<Contention>,
    marks: Vec<Fingerprint>,
    /// Where each transaction's marks end.
    ends: Vec<u32>,
}

/// One transaction's marks.
pub struct Marks<'a> {
    /// Of the names in its common part and its first choice. Only the loser of a race needs its other choices looked up.
    pub names: &'a [Fingerprint],
    /// Of its [first page](claims::first_page).
    pub page: Option<Fingerprint>,
}

impl Prepared {
    /// `weights` has each transaction's [weight](super::weight()).
    pub fn of(transactions: &[Admissible], weights: Vec<u32>) -> Self {
        let mark = |some: &[Admissible]| {
            let mut marker = Fingerprinter::default();
            let mark_and_count = |transaction: &Admissible| {
                let names = transaction.parts().take(2).flat_map(BorrowedPart::names);
                let mut count = 0;
                names.for_each(|name| {
                    marker.push(marked_name(name, transaction.read_height()));
                    count += 1;
                });
                if let Some((resource, page)) = transaction.claims().and_then(claims::first_page) {
                    marker.push_page(resource, page);
                    count += 1;
                }
                count
            };
            let counts: Vec<u32> = some.iter().map(mark_and_count).collect();
            (counts, Vec::from_iter(marker.finish()))
        };
        let marked =
            cores::split(transactions.len(), CORE_TRANSACTIONS_MIN, |some| mark(&transactions[some]));
        let (counts, marks) = marked.into_iter().unzip();
        let mut ends = cores::flatten(counts);
        (1..ends.len()).for_each(|place| ends[place] += ends[place - 1]);
        Self { weights, contention: OnceLock::new(), marks: cores::flatten(marks), ends }
    }

    /// It is worked out when it is first asked for, since that of a payload's portion is of no use.
    pub fn contention(&self, transactions: &[Admissible]) -> &Contention {
        self.contention.get_or_init(|| Contention::among(transactions))
    }

    /// What [`Self::of`] gives for the transactions that were prepared in these `parts`.
    pub fn join<'a>(parts: impl Iterator<Item = &'a Self>) -> Self {
        let mut whole = Self::default();
        for part in parts {
            let before = whole.marks.len() as u32;
            whole.ends.extend(part.ends.iter().map(|end| before + end));
            whole.marks.extend_from_slice(&part.marks);
            whole.weights.extend_from_slice(&part.weights);
        }
        whole
    }

    /// The marks of `transaction`, which is at `place`.
    pub fn marks(&self, place: usize, transaction: &Admissible) -> Marks<'_> {
        let start = place.checked_sub(1).map_or(0, |before| self.ends[before]);
        let own = &self.marks[start as usize..self.ends[place] as usize];
        // A transaction with claims has no choices, so all of its names are marked.
        let (names, page) = own.split_at(own.len().min(transaction.name_count()));
        Marks { names, page: page.first().copied() }
    }
}
