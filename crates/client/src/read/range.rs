//! Part of a folder, chosen by its keys' names. A keeper proves that a page of a range leaves no row out.

use std::fmt;

use async_recursion::async_recursion as boxed;
use proofs::read::{KeyRange, Scan};
use proofs::{Folder, Key};

use crate::{At, Client, Error, Listing};

/// The keys directly in a folder whose names start with a prefix and lie between two bounds. A key's name is what follows
/// its last slash. Names are compared by their UTF-8 bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NameRange {
    folder: Folder,
    prefix: String,
    start: String,
    end: Option<String>,
}

impl NameRange {
    /// The names that start with `prefix`, from `start` up to but not including `end`. An empty `prefix` or `start` leaves
    /// nothing out.
    pub fn new(folder: Folder, prefix: &str, start: &str, end: Option<&str>) -> Result<Self, Error> {
        let is_name = |text: &str| {
            text.len() <= Key::BYTES_MAX
                && !text.contains(|each: char| each == '/' || each.is_ascii_control())
        };
        if ![prefix, start].into_iter().chain(end).all(is_name) {
            return Err(Error::BadRequest(
                "a prefix, a start or an end is a name within the folder, of up to 200 bytes, with no slash or control \
                 character: leave the folder out",
            ));
        }
        if end == Some("") {
            return Err(Error::BadRequest(
                "the range's end is empty, and no name comes before that: leave the end out",
            ));
        }
        Ok(Self { folder, prefix: prefix.into(), start: start.into(), end: end.map(Into::into) })
    }

    /// The keys after `after` and before `before`, which lie in one folder.
    pub(crate) fn strictly_between(after: &Key, before: &Key) -> Self {
        Self { end: Some(before.name().into()), ..after.folder().into() }.after(after)
    }

    pub fn folder(&self) -> &Folder {
        &self.folder
    }

    pub fn is_whole_folder(&self) -> bool {
        self.first().is_empty() && self.end.is_none()
    }

    pub(crate) fn keys(&self) -> KeyRange {
        let cuts_prefix = |end: &&String| **end < self.prefix || end.starts_with(&self.prefix);
        match self.end.as_ref().filter(cuts_prefix) {
            Some(end) => KeyRange::between(self.folder.clone(), self.first(), end),
            None => KeyRange::prefixes(self.folder.clone(), self.first(), &self.prefix),
        }
    }

    /// No name in the range comes before this.
    fn first(&self) -> &str {
        self.start.as_str().max(&self.prefix)
    }

    fn after(self, key: &Key) -> Self {
        // No name has a control character, so none lies between `key` and this.
        Self { start: self.start.max(format!("{}\u{1}", key.name())), ..self }
    }

    /// A key of the folder that comes shortly before the range, if there is one.
    fn key_before(&self) -> Option<Key> {
        let mut name = self.first().to_owned();
        name.pop();
        Key::new(&format!("{}{name}", self.folder)).ok()
    }

    /// Whether the range may have a key after `key`.
    fn goes_past(&self, key: &Key) -> bool {
        key.name() < self.first() || self.keys().holds(key)
    }
}

impl From<Folder> for NameRange {
    fn from(folder: Folder) -> Self {
        Self { folder, prefix: String::new(), start: String::new(), end: None }
    }
}

impl fmt::Display for NameRange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the keys directly in {}", self.folder)?;
        let end = self.end.as_deref().unwrap_or_default();
        let bounds = [("start with", &*self.prefix), ("are at least", &self.start), ("come before", end)];
        for (nth, (words, bound)) in bounds.iter().filter(|(_, bound)| !bound.is_empty()).enumerate() {
            write!(f, " {} {words} {bound:?}", if nth == 0 { "whose names" } else { "and" })?;
        }
        Ok(())
    }
}

impl Client {
    /// Like [`Self::page`], for the keys of `range`. A page may be empty and yet have a `next`, if its keys were all deleted.
    #[boxed]
    pub async fn page_in(
        &self,
        range: &NameRange,
        after: Option<&Key>,
        at: At,
        limit: usize,
    ) -> Result<Listing, Error> {
        if after.is_some_and(|after| !range.folder.holds(after)) {
            return Err(Error::BadRequest("`after` is not in the range's folder: give a page's `next`"));
        }
        if range.is_whole_folder() {
            return self.page(&range.folder, after, at, limit).await;
        }
        let rest = after.into_iter().fold(range.clone(), NameRange::after);
        let (Listing { header, mut rows, mut next }, keys) =
            (self.first_rows(&rest, after, at).await?, rest.keys());
        rows.retain(|row| row.value.is_some() && keys.holds(&row.key));
        let limit = limit.max(1);
        if rows.len() > limit {
            rows.truncate(limit);
            next = rows.last().map(|row| row.key.clone());
        }
        Ok(Listing {
            header: self.core.report(header).await?,
            rows,
            next: next.filter(|key| rest.goes_past(key)),
        })
    }

    /// As many of the first rows of `range` as fit in one proof. Tombstones and the range's neighbours may be among them,
    /// but no key up to `after`, where the last page ended.
    async fn first_rows(&self, range: &NameRange, after: Option<&Key>, at: At) -> Result<Listing, Error> {
        let (core, scan) =
            (&self.core, &Scan::new(vec![(range.keys(), None)]).expect("one range is in order"));
        let page = |at, deadline| async move {
            let ((header, (proven, _)), mut ranges) =
                (core.scan_once((scan, &[]), at, deadline).await?, Vec::new());
            let (rest, rows) = (proven.add_to(&mut ranges), ranges.remove(0).rows);
            Ok(Listing { header, next: rest.and(rows.last()).map(|row| row.key.clone()), rows })
        };
        match at {
            At::AtLeast(height) => self.admit(range.folder.hash(), height, page).await,
            At::Exactly(height) | At::Preferably(height) => {
                let (before, deadline) = (range.key_before().max(after.cloned()), core.deadline());
                let rewind =
                    || core.rewind_page(&range.folder, before.as_ref(), height, usize::MAX, deadline);
                core.or_rewound(page(at, deadline), rewind).await
            }
        }
    }
}
