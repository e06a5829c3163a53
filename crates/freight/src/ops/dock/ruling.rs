//! Approving, marking or evicting one appointment. Seats copy the ruling to its holder in the same transaction.

use std::collections::BTreeSet;

use async_recursion::async_recursion as boxed;
use client::{RequestKey, Snapshot, Tx};
use jiff::civil::Date;
use proofs::claims::{Claims, Edit, Kind, Target};
use proofs::{BrokerId, Rule, Value};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::parts;
use super::visits::Dock;
use crate::error::require;
use crate::model::day::parse_day;
use crate::model::keys;
use crate::model::notice::Notice;
use crate::model::remark::{RULED, Remark};
use crate::ops::amending::or_lapsed;
use crate::ops::holding::{are_scattered, page_of};
use crate::ops::load::Load;
use crate::ops::repeat::has_ever;
use crate::ops::story::{Placed, Story};
use crate::ops::taking::list;
use crate::ops::write::{Ask, BY_CLAIMS, Decision};
use crate::{Error, Replaces, Saved, State};

/// The state that an owner gives an appointment at its facility.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Ruling {
    /// `booked` approves a request, or takes a mark back. `evicted` frees the door, and so also declines a request.
    #[schema(value_type = String, pattern = "^(booked|arrived|completed|no_show|evicted)$", example = "arrived")]
    pub state: State,
    /// Up to 200 bytes, which are sealed to the owner and the holder.
    pub reason: Option<String>,
    /// The broker that booked it. That is needed only if a modified client has copied the id.
    pub holder: Option<String>,
    /// The day on which it starts. Only that day is then read, which is quicker at a busy facility.
    pub day: Option<String>,
    /// The appointment's `version` when it was read. If it has changed since, the ruling is refused, as a move would be.
    #[schema(maximum = 9007199254740991u64)]
    #[serde(default, deserialize_with = "crate::whole_or_none", skip_serializing_if = "Option::is_none")]
    pub replaces: Option<u64>,
}

fn key_of_gate(request_key: Option<&str>) -> Result<Option<String>, Error> {
    Ok(request_key.map(RequestKey::parse).transpose()?.map(|key| format!("gate\0{}", key.as_str())))
}

impl Dock {
    /// Approves, marks or evicts the appointment `id`. One that is in that state already is left as it is.
    #[boxed]
    pub async fn rule(
        &self,
        id: &str,
        ruling: &Ruling,
        request_key: Option<&str>,
    ) -> Result<Saved<()>, Error> {
        self.rule_under(id, ruling, [request_key, key_of_gate(request_key)?.as_deref()]).await
    }

    /// The same for a kiosk, which must not use up, or test for, the request keys of its firm's other requests. One ruling under
    /// one key still takes effect once, whether a kiosk or the office sends it.
    #[boxed]
    pub async fn rule_at_gate(
        &self,
        id: &str,
        ruling: &Ruling,
        request_key: Option<&str>,
    ) -> Result<Saved<()>, Error> {
        self.rule_under(id, ruling, [key_of_gate(request_key)?.as_deref(), request_key]).await
    }

    async fn rule_under(
        &self,
        id: &str,
        Ruling { state, reason, holder, day, replaces }: &Ruling,
        [request_key, alias]: [Option<&str>; 2],
    ) -> Result<Saved<()>, Error> {
        require!(
            RULED.contains(state),
            "an owner can make an appointment booked, arrived, completed, no_show or evicted"
        );
        let (id, reason) = (self.parse_id(id)?, &Load::of_reason(reason.as_deref())?);
        let (day, holder) = (day.as_deref().map(parse_day).transpose()?, holder.as_deref());
        let verb = replaces.map_or(Replaces::Any, Replaces::Version).qualify("rule");
        let mut ask = Ask::of(
            request_key,
            &(verb, self.id.folded(), id.to_string(), state, reason, holder.map(Load::folded)),
        )?;
        ask.alias = alias.map(RequestKey::parse).transpose()?;
        let ask = &if reason.is_some() { ask.sealing() } else { ask };

        // A rival can fill more pages than a transaction has time to search.
        let snapshot = &self.freight.snapshot().await.map_err(|trouble| trouble.under_key(ask.key()))?;
        let sighted = &match self.locate(snapshot, id, holder, day).await {
            Err(trouble @ Error::Client(_)) => return Err(trouble.under_key(ask.key())),
            located => located,
        };
        let body = |tx: Tx| {
            Box::pin(async move {
                let story = self.story(&tx.snapshot(), id, sighted.as_ref().map_err(Error::clone)?).await?;
                let placed = self.subject(&story, *state, *replaces, day)?;
                self.decide_ruling(&tx, ask, (&story, placed), *state, reason.as_ref())
                    .await
                    .map(|()| Decision::storing((), &()))
            })
        };
        let resource = &self.freight.own_resource(&self.id, Kind::Facility);
        let written = self.freight.write_as_owner(resource, ask, &BY_CLAIMS, body).await;
        let written = written.map_err(|trouble| or_lapsed(trouble, id))?;
        let bears_out = |placed: &Placed| placed.state == *state || placed.ruled == Some(*state);
        // A rival may have copied the id since the ruling was saved.
        let ruled = |snapshot: Snapshot| async move {
            let stories = self.stories(&snapshot, sighted.clone()?).await?;
            let ruled = stories.into_iter().find(|story| has_ever(story, bears_out));
            ruled.ok_or_else(|| self.no_visit(&id.to_string()))
        };
        self.freight.done((ask, written), ruled, bears_out).await
    }

    /// What a ruling that gives `state` acts on. An eviction ends all that an id holds. Any other ruling touches only claims
    /// that lie wholly within the visit which the owner was shown.
    fn subject(
        &self,
        story: &Story,
        state: State,
        replaces: Option<u64>,
        day: Option<Date>,
    ) -> Result<Placed, Error> {
        let (whole, visit) = (story.newest(), parts::visit(story, replaces, day));
        // A feed shows the whole.
        self.freight
            .check_revision(if replaces == Some(whole.version) { &whole } else { &visit }, replaces)?;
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
            )));
        }
        Ok(visit)
    }

    async fn decide_ruling(
        &self,
        tx: &Tx,
        ask: &Ask<'_>,
        (story, placed): (&Story, Placed),
        state: State,
        reason: Option<&Load>,
    ) -> Result<(), Error> {
        let refuse = |why: &str| Err(Error::Conflict(format!("appointment {} {why}", placed.id)));
        let edit = match (placed.state, state) {
            (old, new) if old == new => return Ok(tx.require_fresh()?),
            (old, _) if placed.claims.is_empty() => return refuse(&format!("is {old}, and has no door")),
            (old, State::Evicted) if old == State::Completed || placed.span.end <= self.freight.now() => {
                return refuse("is over, so it can no longer be evicted");
            }
            (_, State::Evicted)
                if placed.holder != self.freight.broker_id()
                    && placed.claims.iter().any(|it| it.is_inherited) =>
            {
                return refuse(
                    "may have been booked with an earlier owner, so only its holder can give it up",
                );
            }
            (_, State::Evicted) => {
                self.check_may_evict(&tx.snapshot()).await.map(|()| Some(Edit::Release(None)))?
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
        if (was_swept || edit == Some(Edit::Confirm))
            && self.freight.client().is_expelled(placed.holder, &story.survey.header).await?
        {
            return refuse("has no door, since its holder is no longer in the federation");
        } else if was_swept {
            return refuse(
                "is only a record, since all of its holder's claims of that day have been evicted",
            );
        }
        let reason = self.seal_reason(tx, ask, placed.holder, reason).await?;
        let ruling = placed.note(Remark::ruling(state, reason.as_ref()));
        // No plan strands a marked visit, so a mark may end a stranding, and taking it back may begin one.
        let mut notice = None;
        if state.holds_door() && placed.state.is_mark() != state.is_mark() {
            tx.depend_on_key(&placed.site.resource().plan_key(None));
            let (ruled, now) = (Placed { state, ..placed.clone() }, self.freight.now());
            // Release 9647447a would tell of that notice in place of the mark.
            let is_ended = story.survey.header.protocol.has(Rule::MarksEndStrandings)
                && placed.notice.is_some()
                && ruled.stranding(now).is_none();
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
        tx.claim(story.survey.admit(self.freight.broker_id(), claims)?);
        Ok(())
    }

    /// A rival that took a name under protocol version 1 may not evict what was booked with its maker.
    pub(super) async fn check_may_evict(&self, snapshot: &Snapshot) -> Result<(), Error> {
        Box::pin(self.freight.check_no_other_maker(snapshot, &self.id, None, format!("facility {}", self.id)))
            .await
    }

    /// A `holder` that has announced an unusable key cannot read the reason, and is evicted all the same.
    pub(super) async fn seal_reason(
        &self,
        tx: &Tx,
        ask: &Ask<'_>,
        holder: BrokerId,
        reason: Option<&Load>,
    ) -> Result<Option<Value>, Error> {
        let (Some(reason), freight) = (reason, &self.freight) else { return Ok(None) };
        let (own, name) = (freight.present_key(tx, ask).await?, freight.name_of(holder).await?);
        freight.check_recent(tx, &name).await?;
        let other = match freight.recipient(tx, holder).await {
            Err(Error::Conflict(_)) => own.public(),
            key => key?,
        };
        Ok(Some(reason.seal(&keys::reasons(&name, &self.id), &freight.known().pairs, &own, other)))
    }
}
