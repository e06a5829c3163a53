//! Which of a day's appointments were booked in spite of the plan's limits. Seats know nothing of plans, so a modified client
//! can do that, and the owner can then evict it.

use std::collections::BTreeMap;

use proofs::claims::{Claim, Party, Target, View};

use crate::model::lineage::Lineage;
use crate::model::site::{Published, Rule, SavedAt};
use crate::model::time::{Minute, Span};
use crate::replay::claim::is_confirmation;
use crate::replay::stretch::{Stretch, last_changed};
use crate::replay::survey::Survey;
use crate::{Error, Plan};

/// An honest client may know the log's clock only as it was this long before its booking committed.
const CLOCK_LAG_MINUTES: u32 = 5;

impl Rule {
    /// What `plan` sets the rule to, if anything.
    fn in_plan(self, plan: &Plan) -> Option<[Option<u32>; 2]> {
        let values = match self {
            Self::Limit => [plan.limit_per_day, None],
            Self::Approval => [plan.requires_approval.then_some(1), None],
            Self::Notice => [plan.min_notice_minutes, plan.max_days_ahead],
        };
        (values != [None; 2]).then_some(values)
    }
}

impl Lineage {
    /// The `rules_since` of the plan `new`, which replaces `old`.
    pub fn rules_kept(self, old: &Published, new: &Plan) -> BTreeMap<Rule, SavedAt> {
        // Both of the other rules count the facility's days.
        let has_same_days = |rule| rule == Rule::Approval || new.time_zone == old.schedule.plan.time_zone;
        let is_kept = |rule: &Rule| {
            has_same_days(*rule)
                && rule.in_plan(new).is_some_and(|it| rule.in_plan(&old.schedule.plan) == Some(it))
        };
        let kept = [Rule::Limit, Rule::Approval, Rule::Notice].into_iter().filter(is_kept);
        kept.map(|rule| (rule, self.in_force_since(old, rule))).collect()
    }

    fn in_force_since(self, plan: &Published, rule: Rule) -> SavedAt {
        plan.rules_since.get(&rule).copied().unwrap_or((self.first_generation, plan.row.position.height.0))
    }

    /// For each of `stretches`, which overlap `day`, the limit that it breaks. A rule binds only the claims made under it.
    pub fn breaches(
        self,
        survey: &Survey,
        plan: &Published,
        day: Span,
        stretches: &[Stretch],
    ) -> Vec<Option<String>> {
        let (schedule, owner) = (&plan.schedule, survey.site.resource().owner);
        let is_bound = |rule, target| {
            let Target::Claim(at) = target else { return false };
            let ((log, height), this_log) = (self.in_force_since(plan, rule), self.first_generation);
            at.generation >= log && at.height.0 > height || log < this_log && this_log <= at.generation
        };
        // An appointment takes its turn in the day's limit when it first comes to that day, unless the owner has moved it there.
        let claims =
            survey.views.iter().flat_map(View::claims).filter(|_| schedule.plan.limit_per_day.is_some());
        let (judged, mut turns) = (survey.judge_each(claims), BTreeMap::<_, Vec<_>>::new());
        let first =
            judged.iter().filter(|(_, it)| !it.was_ever_moved_by_owner()).filter_map(|(whose, it)| {
                let on_day = it.claims().iter().filter(|it| Span::of_claim(it.area.span).overlaps(day));
                Some((*whose, on_day.map(|claim| claim.target).min()?))
            });
        let first = BTreeMap::from_iter(first);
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
        // The earliest minute that each booking or move claimed. Pages are in order.
        let mut claimed_from = BTreeMap::new();
        for Claim { holder, tag, time, area, .. } in survey.views.iter().flat_map(View::claims) {
            claimed_from.entry((*holder, *tag, *time)).or_insert(Minute::of_claim(area.span.start()));
        }
        let breach = |stretch: &Stretch| {
            let limit = schedule.plan.limit_per_day.filter(|limit| {
                let is_beyond = |turn| {
                    turns[&stretch.holder]
                        .get(*limit as usize)
                        .is_some_and(|over| (turn, stretch.span.start, stretch.lane) >= *over)
                };
                turn(stretch).is_some_and(|turn| is_bound(Rule::Limit, turn) && is_beyond(turn))
            });
            if let Some(limit) = limit {
                return Some(format!("it is beyond the limit of {limit} a day"));
            }
            let was_requested = |claim: &Claim| {
                claim.origin.is_some()
                    || claim.hold.is_some_and(|hold| hold.confirmer == Party::Owner)
                    || claim
                        .amendments
                        .iter()
                        .any(|entry| is_confirmation(entry) && entry.party() == Party::Owner)
            };
            let is_unapproved =
                stretch.claims.iter().any(|it| is_bound(Rule::Approval, it.target) && !was_requested(it));
            if schedule.plan.requires_approval && stretch.holder != owner && is_unapproved {
                return Some("it was booked without approval".into());
            }
            let newest = stretch.claims.iter().max_by_key(|claim| claim.target);
            let newest =
                newest.filter(|claim| is_bound(Rule::Notice, claim.target) && claim.origin.is_none())?;
            let refusal = |start, time| match [0, CLOCK_LAG_MINUTES]
                .map(|lag| schedule.check_notice(start, Minute::of_block(time).minus(lag)))
            {
                [Err(Error::Invalid(why)), Err(_)] => Some(format!("when it was booked, {why}")),
                _ => None,
            };
            // An extension needs notice only for the time that it adds.
            let is_extension = stretch
                .claims
                .iter()
                .any(|it| it.time < newest.time && it.area.span.start() < newest.area.span.start());
            let added = claimed_from.get(&(newest.holder, newest.tag, newest.time)).filter(|_| is_extension);
            let (start, made) = (stretch.span.start, newest.time?);
            if added.is_some_and(|added| refusal(*added, made).is_none()) {
                return None;
            }
            // A move that only gives up the first of its time makes no claim.
            let was_shortened = || {
                claimed_from
                    .get(&(newest.holder, newest.tag, newest.time))
                    .is_some_and(|it| refusal(*it, made).is_none())
                    && refusal(start, last_changed(&stretch.claims)).is_none()
            };
            refusal(start, made).filter(|_| !was_shortened())
        };
        stretches.iter().map(|it| it.state.holds_door().then(|| breach(it)).flatten()).collect()
    }
}
