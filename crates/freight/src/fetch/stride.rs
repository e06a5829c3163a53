//! Cutting a long range of pages into strides, so that a reader holds one stride's rows at a time, however many the range has.

use std::collections::BTreeSet;

use client::{KeyRange, Snapshot};
use proofs::claims::{Entry, Page};

use crate::Error;

/// One day touches so many pages, by some clocks. To cut those apart would only cost a round trip.
const PAGES_UNCUT_MAX: u32 = 3;

/// The first pages of a range: as many as one proof has the rows of, and at least one that has rows.
pub struct Stride {
    pub pages: [Page; 2],
    /// No other of those has a row.
    pub used: BTreeSet<Page>,
    pub rest: Option<[Page; 2]>,
}

impl Stride {
    /// Of the pages from `first` to `last`, whose claims or copies lie in `ranges`.
    pub async fn first_of(
        snapshot: &Snapshot,
        [first, last]: [Page; 2],
        ranges: &[KeyRange],
    ) -> Result<Self, Error> {
        if last.day() < first.day() + PAGES_UNCUT_MAX {
            return Ok(Self { pages: [first, last], used: first.through(last).collect(), rest: None });
        }
        let (rows, is_whole) = snapshot.scan_start(ranges).await?;
        let entries = rows.iter().filter_map(|row| Entry::parse(row).or_else(|| Entry::parse_copy(row)));
        let mut used = BTreeSet::from_iter(entries.map(|(_, entry)| entry.page));
        // The proof may have ended within its last page.
        let end = match is_whole {
            true => last,
            false => used.iter().rev().take(2).min().map_or(first, |page| *page),
        };
        used.retain(|page| *page <= end);
        Ok(Self { pages: [first, end], used, rest: end.through(last).nth(1).map(|next| [next, last]) })
    }
}
