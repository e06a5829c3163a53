//! What a bulk eviction leaves of an appointment. It ends all of a holder's claims in one page.

use std::collections::BTreeMap;

use proofs::BrokerId;
use proofs::claims::{self, Claim, Edit, Entry, Fact, Moment, Target};

use super::{last_mark, mark_beside};
use crate::State;
use crate::model::remark::Remark;
use crate::model::time::Span;
use crate::replay::claim::{are_scattered, left_after, page_of};

/// `claim` as it stood before `sweep`.
fn before(claim: &Claim, sweep: &Entry) -> Claim {
    let mut claim = claim.clone();
    claim.amendments.retain(|entry| entry.position < sweep.position);
    Claim { live: left_after(&claim, &claim.amendments), state: claims::State::Standing, ..claim }
}

/// Corrects the `claims` of one appointment after its first sweep, and gives that sweep if it has left them as a record. A sweep
/// spares a visit that is over, or that has begun and that its `rulings` have completed. No later ruling counts for a record.
///
/// Any broker's booking sweeps a holder that `has_departed` from the federation. Such a sweep has no ruling. It also leaves
/// the record of any marked visit, and ends every other appointment in all of its pages.
pub fn settle(
    claims: &mut [Claim],
    rulings: &BTreeMap<Moment, State>,
    owner: BrokerId,
    has_departed: bool,
) -> Option<Moment> {
    let sweeps = claims.iter().filter_map(Claim::ending).filter(|entry| entry.fact == Fact::Eviction);
    let sweep = &sweeps.min_by_key(|entry| entry.position)?.clone();
    let is_by_booking = has_departed && rulings.get(&sweep.moment()) != Some(&State::Evicted);
    let was_live = |claim: &Claim| match claim.ending() {
        Some(ending) => ending.position >= sweep.position,
        None => claim.hold.is_none_or(|hold| hold.lapse > sweep.time),
    };
    let stood = Vec::from_iter(claims.iter().filter(|it| was_live(it)).map(|claim| before(claim, sweep)));
    let mark = last_mark(rulings.range(..sweep.moment()))
        .map(|(mark, _)| mark)
        .filter(|mark| mark_beside(stood.iter(), owner).is_some_and(|it| it.0 == *mark));
    let mut spans = stood.iter().flat_map(|claim| &claim.live).map(|area| Span::of_claim(area.span));
    let was_finished =
        stood.iter().all(|claim| claim.hold.is_none() && claim.target < Target::Claim(sweep.position))
            && !are_scattered(&stood)
            && match mark {
                Some(State::Completed) => spans.any(|span| span.start.time() <= sweep.time),
                _ => spans.all(|span| span.end.time() <= sweep.time),
            };
    let is_spared = was_finished || is_by_booking && mark.is_some();
    for (claim, mut stood) in claims.iter_mut().filter(|it| was_live(it)).zip(stood) {
        if is_spared {
            let is_kept = |it: &&Entry| {
                it.position > sweep.position
                    && matches!(it.fact, Fact::Amendment { edit: Edit::Note(_), .. })
                    && !matches!(Remark::in_entry(it), Some(Remark::Ruling(..)))
            };
            stood.amendments.extend(claim.amendments.iter().filter(is_kept).cloned());
            *claim = stood;
        } else if is_by_booking && !claim.is_inherited {
            stood.amendments.push(Entry { page: page_of(claim), ..sweep.clone() });
            *claim = Claim { live: Vec::new(), state: claims::State::Evicted, ..stood };
        }
    }
    is_spared.then(|| sweep.moment())
}
