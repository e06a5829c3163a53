//! Which rows of a page a scan passes over, so that a flood of claims costs a reader a bounded number of rows.
//!
//! The keeper and the reader run the same sieve over the same rows, so the reader knows which gaps the proof may have.

use borsh::{BorshDeserialize, BorshSerialize};

use super::bound::Bound;
use crate::Key;
use crate::claims::{Party, Position, RowName, Section};

/// A rule for skipping rows by their [`RowName`]s, and how far a scan has got in applying it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Sieve {
    rows_max: u32,
    skips_evicted: bool,
    /// The group and section of the last row that counted, and how many of that section's rows have.
    section: Bound,
    count: u32,
    /// The group and position of the last bulk eviction that was met.
    eviction: Option<(Bound, Position)>,
}

impl Sieve {
    /// Keeps each group's newest bulk eviction, and the first `rows_max` rows of each signer since.
    pub fn counted(rows_max: usize) -> Self {
        Self { skips_evicted: true, ..Self::first(rows_max) }
    }

    /// Keeps the first `rows_max` rows of each section, whether or not they have been evicted.
    pub fn first(rows_max: usize) -> Self {
        let rows_max = rows_max.try_into().unwrap_or(u32::MAX);
        Self { rows_max, skips_evicted: false, section: Bound::default(), count: 0, eviction: None }
    }

    /// Whether this sieve skips nothing of a range for which it gave the rows with these `keys`.
    pub fn skips_none<'a>(mut self, keys: impl IntoIterator<Item = &'a Key>) -> bool {
        keys.into_iter().all(|key| self.pass(key.name()).is_none())
    }

    /// Whether writing `key` may have made a sieve skip rows that it used to keep.
    pub fn may_hide_earlier_rows(key: &Key) -> bool {
        RowName::parse(key.name()).is_some_and(|name| name.section == Section::Evictions)
    }

    /// Whether a range that it has cut to `kept` rows surely keeps those, and all that are `added` later.
    pub(super) fn keeps_all<'a>(
        &self,
        kept: usize,
        mut added: impl ExactSizeIterator<Item = &'a Key>,
    ) -> bool {
        kept + added.len() + (self.count as usize) < self.rows_max as usize
            && !added.any(Self::may_hide_earlier_rows)
    }

    /// Takes the next row's name, and returns the later name to go on from, if rows are to be skipped.
    pub(super) fn pass(&mut self, text: &str) -> Option<Bound> {
        let name = RowName::parse(text)?;
        let at = |later: RowName| Some(Bound::join(&[later.to_string().as_bytes()]));
        if self.skips_evicted && name.section == Section::Evictions {
            self.eviction = Some((Bound::join(&[name.group.as_bytes()]), name.position));
            return at(RowName { section: Section::Signed(Party::Holder), ..name });
        }
        if let Some((group, evicted)) = &self.eviction
            && **group == *name.group.as_bytes()
            && name.position < *evicted
        {
            return at(RowName { position: *evicted, ..name });
        }
        let section = &text.as_bytes()[..=text.bytes().rposition(|byte| byte == b'.')?];
        if *self.section != *section {
            (self.section, self.count) = (Bound::join(&[section]), 0);
        }
        self.count = self.count.saturating_add(1);
        (self.count >= self.rows_max).then(|| Bound::join(&[section, &[0xff]]))
    }
}
