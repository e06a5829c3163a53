//! Deciding an owner's approval, mark or eviction of one appointment.

use std::collections::BTreeSet;

use jiff::civil::Date;
use proofs::claims::{Claims, Edit, Target};

use crate::model::load::Load;
use crate::model::name::Name;
use crate::model::notice::Notice;
use crate::model::remark::Remark;
use crate::replay::parts;
use crate::replay::story::{Placed, Story};
use crate::replay::stretch::{are_scattered, page_of};
use crate::rules::attempt::{Attempt, Need, Stop, or_need};
use crate::rules::room::list;
use crate::{Error, State};

impl Attempt<'_> {
    /// Gives `state` to the visit of `story` at this broker's `facility` that has the version which it `replaces`, or is on `day`.
    pub fn rule(
        &self,
        (facility, story): (&Name, &Story),
        (state, reason): (State, Option<&Load>),
        (replaces, day): (Option<u64>, Option<Date>),
    ) -> Result<(), Stop> {
        let placed = self.subject(story, state, replaces, day)?;
        let refuse = |why: &str| Err(Error::Conflict(format!("appointment {} {why}", placed.id)).into());
        let edit = match (placed.state, state) {
            (old, new) if old == new => return self.require_fresh(),
            (old, _) if placed.claims.is_empty() => return refuse(&format!("is {old}, and has no door")),
            (old, State::Evicted) if old == State::Completed || placed.span.end <= self.now => {
                return refuse("is over, so it can no longer be evicted");
            }
            (_, State::Evicted)
                if placed.holder != self.broker && placed.claims.iter().any(|it| it.is_inherited) =>
            {
                return refuse(
                    "may have been booked with an earlier owner, so only its holder can give it up",
                );
            }
            (_, State::Evicted) => {
                self.check_no_other_maker(facility, None, format!("facility {facility}"))?;
                Some(Edit::Release(None))
            }
            (State::Requested, State::Booked) => Some(Edit::Confirm),
            (State::Requested, _) => return refuse("has not been approved. Make it booked first"),
            (old @ (State::Held | State::Queued | State::Lapsed), _) => {
                return refuse(&format!("is {old}, so it can only be evicted"));
            }
            _ => None,
        };
        let was_swept = story.survey.sheets.iter().any(|sheet| {
            let evicted = sheet.evicted(placed.holder).map(Target::Claim);
            placed.claims.iter().any(|claim| {
                page_of(claim) == sheet.page() && Some(claim.target) < evicted && !claim.is_inherited
            })
        });
        if (was_swept || edit == Some(Edit::Confirm)) && story.survey.expelled.contains(&placed.holder) {
            return refuse("has no door, since its holder is no longer in the federation");
        } else if was_swept {
            return refuse(
                "is only a record, since all of its holder's claims of that day have been evicted",
            );
        }
        let seal = |reason: &Load| {
            or_need(self.facts.sealed.as_ref(), || {
                Need::SealedReason(reason.clone(), placed.holder, facility.clone())
            })
        };
        let reason = reason.map(seal).transpose()?;
        let ruling = placed.note(Remark::ruling(state, reason));
        // No plan strands a marked visit, so a mark may end a stranding, and taking it back may begin one.
        let mut notice = None;
        if state.holds_door() && placed.state.is_mark() != state.is_mark() {
            self.depend_on_key(placed.site.resource().plan_key(None));
            let (ruled, now) = (Placed { state, ..placed.clone() }, self.now);
            let is_ended = placed.notice.is_some() && ruled.stranding(now).is_none();
            let due = match state.is_mark() {
                true => is_ended.then(|| Edit::Note(Notice::Restored.encode())),
                false => ruled.notice_due(now),
            };
            notice = due.map(|it| placed.note(it));
        }
        let amendments = list(
            [ruling]
                .into_iter()
                .chain(notice)
                .chain(edit.into_iter().flat_map(|edit| placed.amend_all(edit))),
        )?;
        let claims = Claims { amendments, deadline: placed.hold.map(|hold| hold.lapse), ..Claims::default() };
        self.claim(story.survey.admit(self.broker, claims)?);
        Ok(())
    }

    /// What a ruling that gives `state` acts on. An eviction ends all that an id holds. Any other ruling touches only claims
    /// that lie wholly within the visit which the owner was shown.
    fn subject(
        &self,
        story: &Story,
        state: State,
        replaces: Option<u64>,
        day: Option<Date>,
    ) -> Result<Placed, Stop> {
        let (whole, visit) = (story.newest(), parts::visit(story, replaces, day));
        // A feed shows the whole.
        self.check_revision(if replaces == Some(whole.version) { &whole } else { &visit }, replaces)?;
        if state == State::Evicted {
            return Ok(whole);
        }
        let targets = BTreeSet::from_iter(visit.claims.iter().map(|claim| claim.target));
        let is_other =
            replaces == Some(whole.version) && (&visit.door, visit.span) != (&whole.door, whole.span);
        if is_other || are_scattered(whole.claims.iter().filter(|claim| targets.contains(&claim.target))) {
            return Err(Error::Conflict(format!(
                "appointment {} also holds other doors or times, so it can only be evicted",
                whole.id
            ))
            .into());
        }
        Ok(visit)
    }
}
