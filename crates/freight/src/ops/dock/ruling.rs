//! Approving, marking or evicting one appointment. Seats copy the ruling to its holder in the same transaction.

use async_recursion::async_recursion as boxed;
use client::{RequestKey, Snapshot, Tx};
use proofs::claims::Kind;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::error::require;
use crate::model::ask::{Ask, Decision};
use crate::model::day::parse_day;
use crate::model::load::Load;
use crate::model::remark::RULED;
use crate::ops::dock::visits::Dock;
use crate::ops::repeat::has_ever;
use crate::ops::write::BY_CLAIMS;
use crate::replay::story::Placed;
use crate::rules::attempt::Decide;
use crate::typed::parse_second;
use crate::{Error, Replaces, Saved, State};

/// The state that an owner gives an appointment at its facility.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Ruling {
    /// `booked` approves a request, or takes a mark back. `evicted` frees the door, and so also declines a request.
    #[schema(value_type = String, pattern = "^(booked|arrived|completed|no_show|evicted)$", example = "arrived")]
    pub state: State,
    /// With `arrived` or `completed`, when that happened, in RFC 3339. Without it, when the log saves the mark. The same mark
    /// with another time corrects that time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub at: Option<String>,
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
        Ruling { state, at, reason, holder, day, replaces }: &Ruling,
        [request_key, alias]: [Option<&str>; 2],
    ) -> Result<Saved<()>, Error> {
        require!(
            RULED.contains(state),
            "an owner can make an appointment booked, arrived, completed, no_show or evicted"
        );
        let (id, reason) = (self.parse_id(id)?, &Load::of_reason(reason.as_deref())?);
        let (day, holder) = (day.as_deref().map(parse_day).transpose()?, holder.as_deref());
        let stated = at.as_deref().map(parse_second).transpose()?;
        require!(
            stated.is_none() || matches!(state, State::Arrived | State::Completed),
            "`at` goes only with arrived or completed"
        );
        let verb = stated.map_or("rule".into(), |time| format!("rule at {}", time.0));
        let verb = replaces.map_or(Replaces::Any, Replaces::Version).qualify(&verb);
        let ask_about = |holder: Option<String>| {
            let mut ask =
                Ask::of(request_key, &(&verb, self.id.folded(), id.to_string(), state, reason, holder))?;
            ask.alias = alias.map(RequestKey::parse).transpose()?;
            Ok::<_, Error>(ask)
        };
        let mut ask = ask_about(holder.map(Load::folded))?;
        if let Some(holder) = holder
            && let exact @ Some(_) = self.freight.exact_name(holder, &ask).await?
        {
            ask = ask_about(exact)?;
        }
        let ask = &if reason.is_some() { ask.sealing() } else { ask };

        let sighted = &self.locate_for(ask, id, holder, day).await?;
        let body = |tx: Tx| async move {
            let story = &self.story(&tx.snapshot(), id, sighted.as_ref().map_err(Error::clone)?).await?;
            let rule: Decide<_> = &|attempt| {
                attempt.rule((&self.id, story), (*state, stated, reason.as_ref()), (*replaces, day))
            };
            self.freight.loader(&tx).decide(ask, rule).await.map(Decision::of)
        };
        let resource = &self.freight.own_resource(&self.id, Kind::Facility);
        let written = self.freight.write_as_owner(resource, ask, &BY_CLAIMS, body).await;
        let written = written.map_err(|trouble| match trouble.is_past_deadline() {
            true if *state == State::Evicted => Error::Conflict(format!(
                "appointment {id} is over or has lapsed, so it can no longer be evicted"
            )),
            true => Error::Conflict(format!("appointment {id} has lapsed. Book a new one")),
            false => trouble,
        })?;
        let bears_out = |placed: &Placed| {
            let arrived = placed.remarks.arrived.filter(|_| *state == State::Arrived);
            placed.state == *state
                || placed.ruled == Some(*state)
                || arrived.zip(stated).is_some_and(|(it, stated)| it.is_as_stated(stated))
        };
        // A rival may have copied the id since the ruling was saved.
        let ruled = |snapshot: Snapshot| async move {
            let stories = self.stories(&snapshot, sighted.clone()?).await?;
            let ruled = stories.into_iter().find(|story| has_ever(story, bears_out));
            ruled.ok_or_else(|| self.no_visit(&id.to_string()))
        };
        self.freight.done((ask, written), ruled, bears_out).await
    }
}
