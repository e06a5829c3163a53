//! A range of the names in one folder.

use borsh::{BorshDeserialize, BorshSerialize};

use super::Sieve;
use super::bound::Bound;
use crate::row::Row;
use crate::{Folder, Key};

/// The keys of a folder whose names are from one place up to, and not including, another.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct KeyRange {
    pub(super) folder: Folder,
    pub(super) from: Bound,
    pub(super) to: Bound,
    pub(super) sieve: Option<Sieve>,
}

impl KeyRange {
    pub fn between(folder: Folder, from: &str, to: &str) -> Self {
        Self { folder, from: Bound::join(&[from.as_bytes()]), to: Bound::join(&[to.as_bytes()]), sieve: None }
    }

    /// The names from those that start with `first` to those that start with `last`, both included.
    pub fn prefixes(folder: Folder, first: &str, last: &str) -> Self {
        Self { to: Bound::join(&[last.as_bytes(), &[0xff]]), ..Self::between(folder, first, last) }
    }

    /// The keys after `after` and before `before`, which lie in one folder.
    pub fn strictly_between(after: &Key, before: &Key) -> Self {
        Self { from: Bound::after(after.name()), ..Self::between(after.folder(), "", before.name()) }
    }

    pub fn prefix(folder: Folder, prefix: &str) -> Self {
        Self::prefixes(folder, prefix, prefix)
    }

    pub fn only(key: &Key) -> Self {
        Self { to: Bound::after(key.name()), ..Self::prefix(key.folder(), key.name()) }
    }

    /// The same range, less what `sieve` skips. It must be of rows that are never changed or deleted.
    pub fn sieved(self, sieve: Sieve) -> Self {
        Self { sieve: Some(sieve), ..self }
    }

    pub fn folder(&self) -> &Folder {
        &self.folder
    }

    pub fn is_sieved(&self) -> bool {
        self.sieve.is_some()
    }

    /// Its key, if it was made by [`Self::only`].
    pub fn only_key(&self) -> Option<Key> {
        let name = str::from_utf8(&self.from).ok().filter(|name| self.to == Bound::after(name))?;
        Key::new(&format!("{}{name}", self.folder)).ok()
    }

    pub fn holds(&self, key: &Key) -> bool {
        let (folder, name) = key.split();
        (&*self.from..&*self.to).contains(&name.as_bytes()) && folder == self.folder.as_str()
    }

    /// Whether one scan can have `later` after this range, given that their folders are in order.
    pub fn ends_before(&self, later: &Self) -> bool {
        self.folder != later.folder || self.to <= later.from
    }

    /// Moves the start past `key`, which must be the first in the range, and past whatever the sieve then skips.
    /// Returns whether it skipped anything.
    pub(super) fn pass(&mut self, key: &Key) -> bool {
        let name = key.name();
        let (after, sieve) = (Bound::after(name), self.sieve.as_mut());
        let later = sieve.and_then(|sieve| sieve.pass(name)).filter(|later| *later > after);
        let has_skipped = later.is_some();
        self.from = later.unwrap_or(after);
        has_skipped
    }

    /// What a scan gives once `newer` rows have been written, if it gave `older` before. All are in order of key.
    pub fn update(&self, mut older: &[Row], newer: Vec<Row>) -> Vec<Row> {
        let keeps_all = |sieve: &Sieve| sieve.keeps_all(older.len(), newer.iter().map(|row| &row.key));
        let (is_whole, mut all) =
            (self.sieve.as_ref().is_none_or(keeps_all), Vec::with_capacity(older.len() + newer.len()));
        for row in newer {
            let (before, rest) = older.split_at(older.partition_point(|old| old.key < row.key));
            older = &rest[usize::from(rest.first().is_some_and(|old| old.key == row.key))..];
            all.extend_from_slice(before);
            all.push(row);
        }
        all.extend_from_slice(older);
        if is_whole { all } else { self.clone().select(all).collect() }
    }

    /// Those of `rows`, which are in order of key, that a scan of this range gives.
    pub fn select(mut self, rows: impl IntoIterator<Item = Row>) -> impl Iterator<Item = Row> {
        rows.into_iter().filter(move |row| self.holds(&row.key).then(|| self.pass(&row.key)).is_some())
    }
}

impl From<crate::claims::KeyRange> for KeyRange {
    fn from(range: crate::claims::KeyRange) -> Self {
        Self::strictly_between(&range.after, &range.before)
    }
}
