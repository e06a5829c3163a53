//! Which rows of a page a scan passes over, so that a flood of claims costs a reader a bounded number of rows.
//!
//! A row of claims is named `GROUP.KIND.POSITION`. A group is one holder in one page, and an *account* is a group's rows
//! of one kind: its bulk evictions, newest first, or the rows of one signer, oldest first. The keeper and the reader run
//! the same sieve over the same rows, so the reader knows which gaps the proof may have.

use borsh::{BorshDeserialize, BorshSerialize};

use super::range::Bound;
use crate::Key;

const EVICTION: u8 = b'e';
const BY_HOLDER: u8 = b'h';

/// A rule for skipping rows, and how far a scan has got in applying it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Sieve {
    rows_max: u32,
    skips_evicted: bool,
    /// The account of the last row that counted, and how many of its rows have.
    account: Bound,
    count: u32,
    /// The name of the last bulk eviction that was met.
    eviction: Bound,
}

/// A name's group with its dot, its kind, and its position.
fn split(name: &[u8]) -> Option<(&[u8], u8, &[u8])> {
    let dot = name.iter().rposition(|byte| *byte == b'.')?;
    let (kind, group) = name[..dot].split_last()?;
    Some((group, *kind, &name[dot + 1..]))
}

/// An eviction's position has each hexadecimal digit inverted, so that the newest sorts first.
fn invert(position: &[u8]) -> Vec<u8> {
    let invert = |digit: &u8| char::from(*digit).to_digit(16).map(|value| b"fedcba9876543210"[value as usize]);
    position.iter().map(|digit| invert(digit).unwrap_or(*digit)).collect()
}

impl Sieve {
    /// Keeps each group's newest bulk eviction, and the first `rows_max` rows of each signer since.
    pub fn counted(rows_max: u32) -> Self {
        Self { skips_evicted: true, ..Self::first(rows_max) }
    }

    /// Keeps the first `rows_max` rows of each account, whether or not they have been evicted.
    pub fn first(rows_max: u32) -> Self {
        Self { rows_max, skips_evicted: false, account: Bound::default(), count: 0, eviction: Bound::default() }
    }

    /// Whether this sieve skips nothing of a range for which it gave the rows with these `keys`.
    pub fn skips_none<'a>(mut self, keys: impl IntoIterator<Item = &'a Key>) -> bool {
        keys.into_iter().all(|key| self.pass(key.name().as_bytes()).is_none())
    }

    /// Whether writing `key` may have made a sieve skip rows that it used to keep.
    pub fn may_hide_earlier_rows(key: &Key) -> bool {
        split(key.name().as_bytes()).is_some_and(|(_, kind, _)| kind == EVICTION)
    }

    /// Takes the next row's name, and returns the later name to go on from, if rows are to be skipped.
    pub(super) fn pass(&mut self, name: &[u8]) -> Option<Bound> {
        let (group, kind, position) = split(name)?;
        let at = |kind: u8, position: &[u8]| Some(Bound::join(&[group, &[kind, b'.'], position]));
        if self.skips_evicted && kind == EVICTION {
            self.eviction = Bound::join(&[name]);
            return at(BY_HOLDER, &invert(position));
        }
        if let Some((evicted, _, when)) = split(&self.eviction)
            && evicted == group
            && *position < *invert(when)
        {
            return at(kind, &invert(when));
        }
        let account = &name[..=group.len()];
        if *self.account != *account {
            (self.account, self.count) = (Bound::join(&[account]), 0);
        }
        self.count = self.count.saturating_add(1);
        (self.count >= self.rows_max).then(|| Bound::join(&[account, b".", &[0xff]]))
    }
}
