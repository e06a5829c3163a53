//! An honest appointment is one stretch of time at one door. A modified client can put any claims under one id, so an owner
//! is shown each stretch as a visit of its own, and approves or marks only the one that it names.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use proofs::claims::Claim;

use crate::replay::claim::are_scattered;
use crate::replay::story::{Placed, Remarks, Story, version};

/// The visits that `stories` stand for. Those of one id come in order of start.
pub fn visits(stories: &[Story]) -> Vec<Placed> {
    let (scattered, mut all): (Vec<_>, Vec<_>) =
        stories.iter().map(Story::newest).partition(|it| it.freed.is_none() && are_scattered(&it.claims));
    if scattered.is_empty() {
        return all;
    }
    let mut stretches = BTreeMap::<_, Vec<_>>::new();
    // Each round of reads has a survey of its own.
    let ids = BTreeSet::from_iter(scattered.iter().map(|it| (it.holder, it.id)));
    let mut told = Vec::from_iter(stories.iter().filter(|it| ids.contains(&it.whose())));
    told.sort_by_key(|it| Arc::as_ptr(&it.survey));
    for stretch in told.chunk_by(|one, next| Arc::ptr_eq(&one.survey, &next.survey)).flat_map(|some| {
        let (survey, told) = (&some[0].survey, BTreeMap::from_iter(some.iter().map(|it| it.as_told())));
        survey.stretches_in(&survey.views, |it| told.contains_key(&(it.holder, it.tag)), told.clone())
    }) {
        stretches.entry((stretch.holder, stretch.id)).or_default().push(stretch);
    }
    for mut whole in scattered {
        let targets = BTreeSet::from_iter(whole.claims.iter().map(|claim| claim.target));
        let mut its = stretches.remove(&(whole.holder, Some(whole.id))).unwrap_or_default();
        its.retain(|stretch| stretch.claims.iter().any(|claim| targets.contains(&claim.target)));
        if its.is_empty() {
            all.push(whole);
            continue;
        }
        whole.claims.clear();
        for stretch in its {
            let (mark, state) = (stretch.mark, stretch.mark.unwrap_or(stretch.state));
            let Remarks { arrived, completed, .. } = whole.remarks;
            all.push(Placed {
                version: version(whole.id, &stretch.door, stretch.span, state, whole.sequence),
                remarks: Remarks {
                    mark,
                    arrived: mark.and(arrived),
                    completed: mark.and(completed),
                    ..whole.remarks.clone()
                },
                hold: stretch.claims.iter().filter_map(|claim| claim.hold).min_by_key(|hold| hold.lapse),
                claims: stretch
                    .claims
                    .iter()
                    .map(|claim| Claim { amendments: Vec::new(), ..Claim::clone(claim) })
                    .collect(),
                door: stretch.door,
                span: stretch.span,
                state,
                ..whole.clone()
            });
        }
    }
    all
}

/// The visit of `story` that has `version`, or else its first on `day`, or else its first.
pub fn visit(story: &Story, version: Option<u64>, day: Option<jiff::civil::Date>) -> Placed {
    let all = visits(std::slice::from_ref(story)).into_iter();
    all.min_by_key(|it| (Some(it.version) != version, Some(it.day()) != day)).expect("a story has a visit")
}
