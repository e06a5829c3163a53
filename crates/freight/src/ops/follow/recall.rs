//! What an earlier feed, or a list, may have said of an appointment that its newest revision does not say. No row records that,
//! so a new feed holds each appointment to every plan since its revision, a few seconds' worth in each poll.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use async_recursion::async_recursion as boxed;
use proofs::Height;
use tokio::time::Instant;

use crate::Freight;
use crate::fetch::former_plans::SavedAt;
use crate::model::name::Id;
use crate::replay::story::Placed;
use crate::state::plans::archive_deadline;

/// How long until the plans that could not be read are tried again.
pub const RETRY_PAUSE: Duration = Duration::from_secs(60);

/// How far a feed has got with one facility's former plans.
#[derive(Clone, Default)]
pub struct Recall {
    /// The plans that are left, once they are known.
    plans: Option<BTreeSet<SavedAt>>,
    given: BTreeSet<Id>,
    paused_until: Option<Instant>,
}

impl Recall {
    fn is_done(&self) -> bool {
        self.plans.as_ref().is_some_and(BTreeSet::is_empty)
    }

    /// Whether it has tried every plan that is left, and could read none of those.
    pub fn is_stuck(&self) -> bool {
        !self.is_done() && self.paused_until.is_some()
    }

    pub fn is_due(&self) -> bool {
        !self.is_done() && self.paused_until.is_none_or(|until| until <= Instant::now())
    }

    /// More of the newest revisions `found` that are no later than `from`, and that a former plan has contradicted since.
    #[boxed]
    pub async fn advance(&mut self, freight: &Freight, from: Height, found: &[Placed]) -> BTreeSet<Id> {
        let (deadline, now) = (archive_deadline(), freight.now());
        let (mut all, mut by_first_plan, mut unsure) =
            (BTreeSet::new(), BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
        self.paused_until = Some(Instant::now() + RETRY_PAUSE);
        for placed in found {
            let made = freight.lineage().height_of(placed.moment).unwrap_or_default();
            if from < made || !placed.is_subject_to_edits(now) {
                continue;
            }
            let Some(mut saves) = freight.plans_since(&placed.site, made, deadline).await else {
                return unsure;
            };
            // A booking or a move was allowed by the plan of its time, unless by other time zone rules than this program's.
            let booked_under =
                placed.site.published.as_ref().and_then(|it| it.earlier_clocks.proven(placed.changed));
            let is_accepted = made > Height(0)
                && placed.changed == placed.moment.time
                && booked_under.is_none_or(|it| it.rules_conflict(placed.span).is_none());
            saves.retain(|saved| !is_accepted || Some(made) <= *saved);
            if let Some(first) = saves.first() {
                by_first_plan.entry(*first).or_default().push(placed);
                if all.first().is_none_or(|earliest| first < earliest) {
                    all.extend(saves);
                }
            }
        }
        let left = self.plans.get_or_insert_with(|| all.clone());
        left.retain(|saved| all.contains(saved));
        for saved in left.clone().into_iter().rev() {
            if deadline <= Instant::now() {
                self.paused_until = None;
                break;
            }
            let Some(plan) = freight.former_plan(&found[0].site, saved, deadline).await else { continue };
            left.remove(&saved);
            for placed in by_first_plan.range(..=saved).flat_map(|(_, some)| some) {
                if placed.was_stranded_by(plan.as_ref(), now) != placed.notice.is_some()
                    && self.given.insert(placed.id)
                {
                    unsure.insert(placed.id);
                }
            }
        }
        unsure
    }
}
