//! Claims that a bulk eviction has ended. A page is read without their rows, but the holder's copies have them.

use std::collections::BTreeSet;

use client::{KeyRange, Snapshot};
use proofs::BrokerId;
use proofs::claims::{
    self, Claim, Copies, Edit, Entry, Fact, Limits, Page, Party, Position, Resource, Section, Target,
};
use proofs::read::Sieve;

use crate::Error;
use crate::model::time::Span;
use crate::ops::holding::{is_eviction_ruling, left_after, mark_of, page_of};

async fn copies(snapshot: &Snapshot, ranges: Vec<KeyRange>) -> Result<Vec<Entry>, Error> {
    let rows = Box::pin(snapshot.scan(&ranges)).await?;
    Ok(rows.iter().flat_map(|rows| rows.iter()).filter_map(Entry::parse_copy).map(|it| it.1).collect())
}

/// Every row that counts, and bears on a claim that `holder` has ever had in `page`. Some may come twice. Version 1 left the
/// holder up to so many `old` claims there.
///
/// Each bulk eviction starts a new count. So if a party has more rows than one count, each period between two evictions is
/// read by itself.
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
        Entry { page, holder, position, time: Default::default(), fact }.copy_key(resource)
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
        let claims = entries.iter().filter(|entry| matches!(entry.fact, Fact::Claim { .. }));
        let starts =
            claims.map(|claim| evictions.range(..claim.position).next_back().copied().unwrap_or_default());
        let periods =
            BTreeSet::from_iter(starts).into_iter().map(|start| period(Party::Owner, start)).collect();
        entries.extend(copies(snapshot, periods).await?);
    }
    Ok(entries)
}

/// Corrects the `claims` of one appointment whose holder is no longer in the federation. Any broker's booking sweeps all of
/// that holder's claims from one page. Such a sweep leaves the record of a visit that was marked or over, and ends any other
/// appointment in all of its pages.
pub fn settle_departed(claims: &mut [Claim], owner: BrokerId) {
    let sweeps = claims.iter().filter_map(Claim::ending).filter(|entry| entry.fact == Fact::Eviction);
    let Some(sweep) = sweeps.min_by_key(|entry| entry.position).cloned() else { return };
    let mut amendments = claims.iter().flat_map(|claim| &claim.amendments);
    if amendments.any(|entry| entry.moment() == sweep.moment() && is_eviction_ruling(entry, owner)) {
        return;
    }
    let was_live = |claim: &&mut Claim| match claim.ending() {
        Some(ending) => ending.position >= sweep.position,
        None => claim.hold.is_none_or(|hold| hold.lapse > sweep.time),
    };
    let mut live = Vec::from_iter(claims.iter_mut().filter(was_live));
    for claim in &mut live {
        claim.amendments.retain(|entry| entry.position < sweep.position);
        (claim.live, claim.state) = (left_after(claim, &claim.amendments), claims::State::Standing);
    }
    let is_over = |claim: &&mut Claim| {
        claim.hold.is_none()
            && claim.live.iter().all(|area| Span::of_claim(area.span).end.time() <= sweep.time)
    };
    if mark_of(&live, owner).is_none() && !live.iter().all(is_over) {
        for claim in live {
            claim.amendments.push(Entry { page: page_of(claim), ..sweep.clone() });
            (claim.live, claim.state) = (Vec::new(), claims::State::Evicted);
        }
    }
}
