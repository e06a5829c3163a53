//! Which of this broker's appointments at one facility may carry which load.
//!
//! No row indexes loads, since that would make every booking larger. So a handle makes this index from the broker's copies of its
//! claims, and extends it by the rows that have come since. The index may name too many appointments for a load, and never too
//! few: each claim and each edit leaves its appointment unread until that has been opened at the row's height or later.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use proofs::claims::{Entry, Fact, Page, Party, Position, Target};
use proofs::row::Row;
use proofs::{Height, Key};

use crate::model::name::Id;
use crate::model::remark::Remark;

#[derive(Default)]
pub struct LoadIndex {
    pages: BTreeMap<Page, Filed>,
    /// Whether it has the appointments that have no copies.
    pub is_seeded: bool,
    /// It has every row up to here, from this page on.
    pub covers: Option<(Height, Page)>,
}

#[derive(Default)]
struct Filed {
    /// The last of the broker's own rows that has been taken in. The owner's gifts sort after all of those, so they come again.
    last: Option<Key>,
    ids: BTreeMap<Position, Id>,
    /// Each with the height at which it must be opened.
    unread: BTreeMap<Id, Height>,
    /// By the fingerprint of each reading.
    by_load: HashMap<u64, Vec<Id>>,
}

/// An appointment whose load the index has yet to be told.
#[derive(Clone, Copy)]
pub struct Unread {
    page: Page,
    pub id: Id,
    pub since: Height,
}

impl LoadIndex {
    /// The copy after which `page` must be read.
    pub fn last(&self, page: Page) -> Option<&Key> {
        self.pages.get(&page)?.last.as_ref()
    }

    /// Takes in all the copies that the broker has signed or been given in `page`, in order, after the [last](Self::last).
    pub fn extend(&mut self, page: Page, copies: &[Row]) {
        let mut entries =
            Vec::from_iter(copies.iter().filter_map(|row| Some((row, Entry::parse_copy(row)?.1))));
        if entries.is_empty() {
            return;
        }
        entries.sort_by_key(|(_, entry)| entry.position);
        let filed = self.pages.entry(page).or_default();
        for (row, entry) in entries {
            if entry.party() == Party::Holder {
                filed.last = Some(row.key.clone());
            } else if filed.ids.contains_key(&entry.position) {
                continue;
            }
            let id = match (&entry.fact, Remark::in_entry(&entry)) {
                (Fact::Claim { tag, .. } | Fact::Given { tag, .. }, _) => {
                    Id::in_tag(*tag).inspect(|id| _ = filed.ids.insert(entry.position, *id))
                }
                (Fact::Amendment { target: Target::Claim(at), .. }, Some(Remark::Load(_))) => {
                    filed.ids.get(at).copied()
                }
                (Fact::Amendment { target: Target::Old(tag), .. }, Some(Remark::Load(_))) => Id::in_tag(*tag),
                _ => None,
            };
            filed.unread.extend(id.map(|id| (id, row.position.height)));
        }
    }

    /// Adds an appointment that has no copy.
    pub fn add(&mut self, page: Page, id: Id) {
        self.pages.entry(page).or_default().unread.entry(id).or_default();
    }

    pub fn forget_before(&mut self, first: Page) {
        self.pages = self.pages.split_off(&first);
    }

    /// By page, so that few pages are replayed for each part of them.
    pub fn unread(&self) -> impl Iterator<Item = Unread> {
        self.pages.iter().flat_map(|(&page, filed)| {
            filed.unread.iter().map(move |(&id, &since)| Unread { page, id, since })
        })
    }

    /// Files an appointment that has been opened under the `fingerprints` of its loads.
    pub fn file(&mut self, Unread { page, id, .. }: Unread, fingerprints: &BTreeSet<u64>) {
        let Some(filed) = self.pages.get_mut(&page) else { return };
        fingerprints.iter().for_each(|it| filed.by_load.entry(*it).or_default().push(id));
        filed.unread.remove(&id);
    }

    /// The appointments that have been filed under any of `fingerprints`.
    pub fn carrying(&self, fingerprints: &BTreeSet<u64>) -> BTreeSet<Id> {
        let in_page = |filed: &Filed| {
            Vec::from_iter(fingerprints.iter().filter_map(|it| filed.by_load.get(it)).flatten().copied())
        };
        self.pages.values().flat_map(in_page).collect()
    }

    /// How many claims it has.
    pub fn claims(&self) -> usize {
        self.pages.values().map(|filed| filed.ids.len()).sum()
    }
}
