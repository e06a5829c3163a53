//! Which of a day's appointments were booked in spite of the plan's limits. Seats know nothing of plans, so a modified client
//! can do that, and the owner can then evict it.

use std::collections::BTreeMap;

use proofs::claims::{Claim, Moment, Party, Target, View};

use crate::model::site::Published;
use crate::model::time::{Minute, Span};
use crate::ops::holding::{Stretch, is_confirmation};
use crate::ops::survey::Survey;
use crate::{Error, Freight};

/// An honest client may know the log's clock only as it was this long before its booking committed.
const CLOCK_LAG_MINUTES: u32 = 5;

impl Freight {
    /// For each of `stretches`, which overlap `day`, the limit that it breaks. A plan binds only the claims made under it.
    pub(crate) fn breaches(
        &self,
        survey: &Survey,
        plan: &Published,
        day: Span,
        stretches: &[Stretch],
    ) -> Vec<Option<String>> {
        let (schedule, owner) = (&plan.schedule, survey.site.resource().owner);
        let is_bound = |target| {
            let Target::Claim(at) = target else { return false };
            self.height_of(Moment { position: Some(at), ..Moment::default() })
                > Some(plan.row.position.height)
        };
        // An appointment takes its turn in the day's limit when it first comes to that day.
        let (mut first, mut turns) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        for claim in
            survey.views.iter().flat_map(View::claims).filter(|it| Span::of_claim(it.area.span).overlaps(day))
        {
            let earliest = first.entry((claim.holder, claim.tag)).or_insert(claim.target);
            *earliest = claim.target.min(*earliest);
        }
        let turn = |it: &Stretch| {
            first.get(&(it.holder, it.claims[0].tag)).copied().filter(|_| it.span.start >= day.start)
        };
        for stretch in stretches.iter().filter(|it| it.state.holds_door()) {
            turns
                .entry(stretch.holder)
                .or_default()
                .extend(turn(stretch).map(|turn| (turn, stretch.span.start, stretch.lane)));
        }
        turns.values_mut().for_each(|turns| turns.sort());
        let breach = |stretch: &Stretch| {
            let limit = schedule.plan.limit_per_day.filter(|limit| {
                let is_beyond = |turn| {
                    turns[&stretch.holder]
                        .get(*limit as usize)
                        .is_some_and(|over| (turn, stretch.span.start, stretch.lane) >= *over)
                };
                turn(stretch).is_some_and(|turn| is_bound(turn) && is_beyond(turn))
            });
            if let Some(limit) = limit {
                return Some(format!("it is beyond the limit of {limit} a day"));
            }
            let Claim { time, hold, amendments, .. } = stretch
                .claims
                .iter()
                .max_by_key(|claim| claim.target)
                .filter(|claim| is_bound(claim.target))?;
            let was_requested = hold.is_some_and(|hold| hold.confirmer == Party::Owner)
                || amendments.iter().any(|entry| is_confirmation(entry) && entry.party() == Party::Owner);
            if schedule.plan.requires_approval && stretch.holder != owner && !was_requested {
                return Some("it was booked without approval".into());
            }
            let made = Minute::of_block((*time)?);
            match [0, CLOCK_LAG_MINUTES].map(|lag| schedule.check_notice(stretch.span.start, made.minus(lag)))
            {
                [Err(Error::Invalid(why)), Err(_)] => Some(format!("when it was booked, {why}")),
                _ => None,
            }
        };
        stretches.iter().map(|it| it.state.holds_door().then(|| breach(it)).flatten()).collect()
    }
}
