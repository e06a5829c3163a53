//! Claims that a bulk eviction has ended. A page is read without their rows, but the holder's copies have them.

use proofs::BrokerId;
use proofs::claims::{self, Claim, Edit, Entry, Fact, Target};

use crate::State;
use crate::model::remark::Remark;
use crate::model::time::Span;
use crate::replay::stretch::{are_scattered, is_eviction_ruling, left_after, mark_of, page_of};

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
pub fn before(claim: &Claim, sweep: &Entry) -> Claim {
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
