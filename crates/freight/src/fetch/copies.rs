//! A holder's copies of its claims, which only seats write. They have what a page is read without: the rows that a bulk eviction
//! has swept, and the rest of a long note.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use async_recursion::async_recursion as boxed;
use client::{KeyRange, Snapshot};
use proofs::claims::{
    self, Copies, Edit, Entry, Fact, Limits, Old, Page, PageRows, Party, Position, Resource, Section, Target,
};
use proofs::read::Sieve;
use proofs::row::Row;
use proofs::{BrokerId, Height};

use crate::model::notice::Notice;
use crate::model::remark::Remark;
use crate::replay::filing::Retold;
use crate::replay::survey::{Survey, counted};
use crate::{Error, Freight};

/// More than nearly any broker has at one facility in a day.
const BRIEF_ROWS: usize = 1024;
/// Later than any row.
const BEYOND: Position = Position { generation: u32::MAX, height: Height(0), index: 0, row: 0 };

/// All of a range of this broker's own copies.
pub fn unsieved(range: claims::KeyRange) -> KeyRange {
    KeyRange::from(range).sieved(Sieve::first(usize::MAX))
}

/// A range of the broker's own copies, with only the first rows of each party in each page of each resource. [`rests`] has the others.
pub fn in_brief(range: claims::KeyRange) -> KeyRange {
    KeyRange::from(range).sieved(Sieve::first(BRIEF_ROWS))
}

/// The ranges that `rows`, which were read [`in_brief`], may have left out, each with its resource and with who signed its rows.
pub fn rests(rows: &[Row]) -> impl Iterator<Item = (Resource, Party, KeyRange)> {
    fn section(row: &Row) -> Option<&str> {
        Some(row.key.name().rsplit_once('.')?.0)
    }
    let full = rows.chunk_by(|one, next| section(one) == section(next)).filter(|it| it.len() >= BRIEF_ROWS);
    full.filter_map(|it| Entry::parse_copy(it.last()?)).map(|(resource, last)| {
        let rest = rows_between(&resource, &last, [last.position, BEYOND]).sieved(Sieve::first(usize::MAX));
        (resource, last.party(), rest)
    })
}

/// The copies that lie with that of `like`, strictly between two positions.
fn rows_between(resource: &Resource, like: &Entry, positions: [Position; 2]) -> KeyRange {
    let [after, before] = positions.map(|position| Entry { position, ..like.clone() }.copy_key(resource));
    KeyRange::strictly_between(&after, &before)
}

/// The copies in `ranges`, each with its resource.
pub async fn copies_in(snapshot: &Snapshot, ranges: Vec<KeyRange>) -> Result<Vec<(Resource, Entry)>, Error> {
    let rows = snapshot.scan(&ranges).await?;
    Ok(rows.iter().flat_map(|rows| rows.iter()).filter_map(Entry::parse_copy).collect())
}

async fn copies(snapshot: &Snapshot, ranges: Vec<KeyRange>) -> Result<Vec<Entry>, Error> {
    Ok(copies_in(snapshot, ranges).await?.into_iter().map(|(_, entry)| entry).collect())
}

/// Every row that counts, and bears on a claim that `holder` has ever had in `page`. Some may come twice. Version 1 left the
/// holder up to so many `old` claims there.
///
/// Each bulk eviction starts a new count. So if a party has more rows than one count, each period between two evictions is
/// read by itself. The owner's gifts lie apart from its amendments, and share their count.
#[boxed]
pub async fn rows_ever(
    snapshot: &Snapshot,
    (resource, page): (&Resource, Page),
    holder: BrokerId,
    old: usize,
) -> Result<Vec<Entry>, Error> {
    let (most, ranges) = (Limits::PROTOCOL.counted_rows + old, Copies(holder).at(resource, page));
    let first = ranges.iter().map(|range| KeyRange::from(range.clone()).sieved(Sieve::first(most))).collect();
    let mut entries = copies(snapshot, first).await?;
    let [has_more_evictions, holder_has_more, owner_has_more] =
        [Section::Evictions, Section::Signed(Party::Holder), Section::Signed(Party::Owner)]
            .map(|section| entries.iter().filter(|entry| entry.section() == section).count() >= most);
    let amendment = |by| {
        let position = Position::default();
        let fact = Fact::Amendment { by, target: Target::Claim(position), edit: Edit::Confirm };
        Entry { page, holder, position, time: Default::default(), fact, protocol: Default::default() }
    };
    if has_more_evictions {
        let all = KeyRange::strictly_between(&ranges[1].after, &amendment(Party::Owner).copy_key(resource));
        entries.extend(copies(snapshot, vec![all.sieved(Sieve::first(usize::MAX))]).await?);
    }
    let evictions =
        BTreeSet::from_iter(entries.iter().filter(|it| it.fact == Fact::Eviction).map(|it| it.position));
    let end_after = |start: Position| evictions.range(start..).find(|end| **end > start).copied();
    // Rows of the kind of `like`, from `start` to the end of the transaction that has the next eviction.
    let period = |like: &Entry, start: Position| {
        let end = end_after(start).map_or(BEYOND, |end| Position { row: u16::MAX, ..end });
        rows_between(resource, like, [start, end]).sieved(Sieve::first(most))
    };
    let given = || entries.iter().filter(|entry| matches!(entry.fact, Fact::Given { .. }));
    let gift = given().nth(most - 1).cloned();
    // Any period may have a claim of the holder's own, or a gift to which a link leads.
    for like in holder_has_more.then(|| amendment(Party::Holder)).into_iter().chain(gift) {
        let starts = [Position::default()].into_iter().chain(evictions.iter().copied());
        entries.extend(copies(snapshot, starts.map(|start| period(&like, start)).collect()).await?);
    }
    if owner_has_more {
        let (like, claims) =
            (&amendment(Party::Owner), entries.iter().filter(|it| it.fact.claim().is_some()));
        let starts = BTreeSet::from_iter(
            claims.map(|claim| evictions.range(..claim.position).next_back().copied().unwrap_or_default()),
        );
        // What follows an eviction in its transaction is in the next count, and may be its ruling or a link.
        let rest = |end: Position| rows_between(resource, like, [end, Position { row: u16::MAX, ..end }]);
        let rests = starts.iter().filter_map(|start| end_after(*start)).map(rest);
        let periods = starts.iter().map(|start| period(like, *start));
        let ranges = periods.chain(rests.map(|range| range.sieved(Sieve::first(most)))).collect();
        entries.extend(copies(snapshot, ranges).await?);
    }
    Ok(entries)
}

/// Those pages of `survey` that have a bulk eviction and that `are_wanted`, with the rows that were swept.
pub async fn unswept(
    snapshot: &Snapshot,
    survey: &Survey,
    are_wanted: impl Fn(Page) -> bool,
) -> Result<Vec<PageRows>, Error> {
    let is_swept =
        |it: &&PageRows| are_wanted(it.page()) && it.counted().iter().any(|it| it.fact == Fact::Eviction);
    let (resource, swept) = (survey.site.resource(), Vec::from_iter(survey.sheets.iter().filter(is_swept)));
    let mut whole = Vec::new();
    if swept.is_empty() {
        return Ok(whole);
    }
    let ranges = Vec::from_iter(swept.iter().map(|it| counted(resource, [it.page(); 2], 0, Sieve::first)));
    for (sheet, rows) in swept.into_iter().zip(snapshot.scan(&ranges).await?) {
        let mut entries = Vec::from_iter(Entry::parse_all(rows.iter()));
        // Either party's rows may be cut short before a claim, since an owner can give one.
        let sections = entries.chunk_by(|a, b| (a.holder, a.section()) == (b.holder, b.section()));
        let cut_short = sections.filter(|rows| rows.len() > Limits::PROTOCOL.counted_rows);
        for holder in BTreeSet::from_iter(cut_short.map(|rows| rows[0].holder)) {
            entries.extend(rows_ever(snapshot, (resource, sheet.page()), holder, 0).await?);
        }
        whole.push(sheet.retold(sheet.counted().iter().cloned().chain(entries), sheet.old().to_vec()));
    }
    Ok(whole)
}

/// Makes whole those of the cut `amendments` at `resource` that are notices or remarks.
#[boxed]
pub async fn complete(
    snapshot: &Snapshot,
    resource: &Resource,
    mut amendments: Vec<&mut Entry>,
) -> Result<(), Error> {
    amendments.retain(|it| Notice::in_entry(it).is_some() || Remark::valid_in(it, resource.owner).is_some());
    if amendments.is_empty() {
        return Ok(());
    }
    let keys = Vec::from_iter(BTreeSet::from_iter(amendments.iter().map(|it| it.copy_key(resource))));
    let rows = Box::pin(snapshot.rows(&keys)).await?;
    let copies = rows.iter().flatten().filter_map(Entry::parse_copy);
    let copies = BTreeMap::from_iter(copies.map(|(_, copy)| (copy.position, copy)));
    for entry in amendments {
        if let Some(copy) = copies.get(&entry.position) {
            entry.clone_from(copy);
        }
    }
    Ok(())
}

impl Freight {
    /// The part that `holder` has of one `sheet` of `survey`, with its `old` claims. Requests at one height share that.
    pub(crate) async fn retold(
        &self,
        snapshot: &Snapshot,
        (survey, sheet): (&Survey, &PageRows),
        holder: BrokerId,
        old: &[Old],
    ) -> Result<Arc<Retold>, Error> {
        let read = || async {
            let swept = match sheet.evicted(holder) {
                Some(_) => {
                    rows_ever(snapshot, (survey.site.resource(), sheet.page()), holder, old.len()).await?
                }
                None => Vec::new(),
            };
            Ok(Arc::new(Retold::new(sheet, holder, swept, old, survey.time)))
        };
        if !old.is_empty() || !sheet.old().is_empty() {
            return read().await;
        }
        let place = (survey.site.resource().clone(), sheet.page(), holder, survey.header.height);
        let kept = || {
            self.known().swept.weigh(place.clone(), |it| 1 + it.get().map_or(0, |it| it.view.claims().len()))
        };
        kept().get_or_try_init(read).await.cloned().inspect(|_| drop(kept()))
    }
}
