//! Claims that a bulk eviction has ended. A page is read without their rows, but the holder's copies have them.

use std::collections::BTreeSet;

use async_recursion::async_recursion as boxed;
use client::{KeyRange, Snapshot};
use proofs::BrokerId;
use proofs::claims::{
    self, Claim, Copies, Edit, Entry, Fact, Limits, Page, Party, Position, Resource, Section, Target,
};
use proofs::read::Sieve;

use crate::model::remark::Remark;
use crate::model::time::Span;
use crate::ops::holding::{are_scattered, is_eviction_ruling, left_after, mark_of, page_of};
use crate::{Error, State};

async fn copies(snapshot: &Snapshot, ranges: Vec<KeyRange>) -> Result<Vec<Entry>, Error> {
    let rows = Box::pin(snapshot.scan(&ranges)).await?;
    Ok(rows.iter().flat_map(|rows| rows.iter()).filter_map(Entry::parse_copy).map(|it| it.1).collect())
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
        let claims = entries.iter().filter(|entry| matches!(entry.fact, Fact::Claim { .. }));
        let starts =
            claims.map(|claim| evictions.range(..claim.position).next_back().copied().unwrap_or_default());
        let periods =
            BTreeSet::from_iter(starts).into_iter().map(|start| period(Party::Owner, start)).collect();
        entries.extend(copies(snapshot, periods).await?);
    }
    Ok(entries)
}

/// Whether a `sweep` found these claims of one visit over, or begun and completed. An owner cannot evict such a visit.
/// The mark alone is only the owner's word, behind which it could take a door unseen.
pub fn was_finished(claims: &[Claim], sweep: &Entry, owner: BrokerId) -> bool {
    let claims = Vec::from_iter(claims.iter().map(|claim| before(claim, sweep)));
    let spans = || claims.iter().flat_map(|claim| &claim.live).map(|area| Span::of_claim(area.span));
    claims.iter().all(|claim| claim.hold.is_none() && claim.target < Target::Claim(sweep.position))
        && !are_scattered(&claims)
        && (matches!(mark_of(&claims, owner), Some((State::Completed, _)))
            && spans().any(|span| span.start.time() <= sweep.time)
            || spans().all(|span| span.end.time() <= sweep.time))
}

/// `claim` as it stood before `sweep`.
fn before(claim: &Claim, sweep: &Entry) -> Claim {
    let mut claim = claim.clone();
    claim.amendments.retain(|entry| entry.position < sweep.position);
    Claim { live: left_after(&claim, &claim.amendments), state: claims::State::Standing, ..claim }
}

/// Corrects the `claims` of one appointment after a sweep, which ends all of a holder's claims in one page. A visit that
/// [was finished](was_finished) keeps its record.
///
/// Any broker's booking sweeps a holder that `has_departed` from the federation. Such a sweep has no ruling. It also leaves
/// the record of any marked visit, and ends every other appointment in all of its pages.
pub fn settle(claims: &mut [Claim], owner: BrokerId, has_departed: bool) {
    let sweeps = claims.iter().filter_map(Claim::ending).filter(|entry| entry.fact == Fact::Eviction);
    let Some(sweep) = &sweeps.min_by_key(|entry| entry.position).cloned() else { return };
    let is_ruling = |entry: &Entry| entry.moment() == sweep.moment() && is_eviction_ruling(entry, owner);
    let is_by_booking = has_departed && !claims.iter().flat_map(|claim| &claim.amendments).any(is_ruling);
    let was_live = |claim: &Claim| match claim.ending() {
        Some(ending) => ending.position >= sweep.position,
        None => claim.hold.is_none_or(|hold| hold.lapse > sweep.time),
    };
    let stood = Vec::from_iter(claims.iter().filter(|it| was_live(it)).map(|claim| before(claim, sweep)));
    let is_spared = was_finished(&stood, sweep, owner) || is_by_booking && mark_of(&stood, owner).is_some();
    for (claim, mut stood) in claims.iter_mut().filter(|it| was_live(it)).zip(stood) {
        if is_spared {
            // A later ruling must not make the record look like a booking.
            let later = claim.amendments.iter().filter(|entry| entry.position > sweep.position);
            let notes =
                later.filter(|entry| matches!(entry.fact, Fact::Amendment { edit: Edit::Note(_), .. }));
            stood.amendments.extend(
                notes.filter(|it| !matches!(Remark::in_entry(it), Some(Remark::Ruling(..)))).cloned(),
            );
            *claim = stood;
        } else if is_by_booking && !claim.is_inherited {
            stood.amendments.push(Entry { page: page_of(claim), ..sweep.clone() });
            *claim = Claim { live: Vec::new(), state: claims::State::Evicted, ..stood };
        }
    }
}
