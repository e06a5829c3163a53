//! A holder's copies of its claims, which only seats write. They have what a page is read without: the rows that a bulk eviction
//! has swept, and the rest of a long note.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use async_recursion::async_recursion as boxed;
use client::{KeyRange, Snapshot};
use proofs::BrokerId;
use proofs::claims::{
    self, Copies, Edit, Entry, Fact, Limits, Old, Page, Party, Position, Resource, Section, Sheet, Target,
};
use proofs::read::Sieve;

use crate::model::notice::Notice;
use crate::model::remark::Remark;
use crate::replay::filing::Retold;
use crate::replay::survey::Survey;
use crate::{Error, Freight};

/// All of a range of this broker's own copies.
pub fn unsieved(range: claims::KeyRange) -> KeyRange {
    KeyRange::from(range).sieved(Sieve::first(usize::MAX))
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
/// read by itself.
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
    let key = |by, position| {
        let fact = Fact::Amendment { by, target: Target::Claim(position), edit: Edit::Confirm };
        Entry { page, holder, position, time: Default::default(), fact, protocol: Default::default() }
            .copy_key(resource)
    };
    if has_more_evictions {
        let all = KeyRange::strictly_between(&ranges[1].after, &key(Party::Owner, Position::default()));
        entries.extend(copies(snapshot, vec![all.sieved(Sieve::first(usize::MAX))]).await?);
    }
    let evictions =
        BTreeSet::from_iter(entries.iter().filter(|it| it.fact == Fact::Eviction).map(|it| it.position));
    // A period takes in all of the transaction that ends it, and so that eviction's ruling.
    let period = |party, start: Position| {
        let end =
            evictions.range(start..).find(|end| **end > start).map(|end| Position { row: u16::MAX, ..*end });
        let end = end.unwrap_or(Position { generation: u32::MAX, ..start });
        KeyRange::strictly_between(&key(party, start), &key(party, end)).sieved(Sieve::first(most))
    };
    if holder_has_more {
        let starts = [Position::default()].into_iter().chain(evictions.iter().copied());
        let periods = starts.map(|start| period(Party::Holder, start)).collect();
        entries.extend(copies(snapshot, periods).await?);
    }
    if owner_has_more {
        let claims = entries.iter().filter(|entry| entry.fact.claim().is_some());
        let starts =
            claims.map(|claim| evictions.range(..claim.position).next_back().copied().unwrap_or_default());
        let periods =
            BTreeSet::from_iter(starts).into_iter().map(|start| period(Party::Owner, start)).collect();
        entries.extend(copies(snapshot, periods).await?);
    }
    Ok(entries)
}

/// Makes whole those of the `amendments` at `resource` that are notices or remarks.
#[boxed]
pub async fn complete(
    snapshot: &Snapshot,
    resource: &Resource,
    mut amendments: Vec<&mut Entry>,
) -> Result<(), Error> {
    amendments.retain(|it| {
        it.may_be_cut() && (Notice::in_entry(it).is_some() || Remark::valid_in(it, resource.owner).is_some())
    });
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
        (survey, sheet): (&Survey, &Sheet),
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
