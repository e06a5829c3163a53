//! A holder's changes that leave an appointment where it is: confirming a hold, and editing the load.

use async_recursion::async_recursion as boxed;
use client::Tx;
use proofs::claims::{Claims, Edit, Refusal};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::error::require;
use crate::model::keys;
use crate::model::name::Id;
use crate::model::remark::Remark;
use crate::ops::load::Load;
use crate::ops::story::{LEAP, Placed};
use crate::ops::taking::list;
use crate::ops::write::{Ask, BY_CLAIMS, Decision};
use crate::{Details, Error, Freight, Saved, State};

/// Changes to what an appointment carries. What is left out stays as it is.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct LoadChanges {
    #[schema(example = "L124")]
    pub load: Option<String>,
    /// All of the details.
    #[schema(value_type = Option<Object>)]
    pub details: Option<Details>,
    /// As for a move.
    #[schema(maximum = 9007199254740991u64)]
    #[serde(deserialize_with = "crate::whole_or_none")]
    pub replaces: Option<u64>,
}

/// Seats deny a change to a hold that reaches them after its time.
pub fn or_lapsed(trouble: Error, id: Id) -> Error {
    match trouble.is_past_deadline() {
        true => Error::Conflict(format!("appointment {id} has lapsed. Book a new one")),
        false => trouble,
    }
}

impl Placed {
    /// Seats deny a booking with an owner that has left, but not an amendment, which could seal a load to that owner.
    fn check_owner_is_member(&self) -> Result<(), Error> {
        if self.is_owner_gone {
            Err(client::Error::ClaimDenied(Refusal::OwnerExpelled).into())
        } else {
            Ok(())
        }
    }
}

impl Freight {
    /// Makes a held appointment permanent, unless it has lapsed. Confirming a booked one writes nothing, and is no error.
    #[boxed]
    pub async fn confirm(&self, id: &str, request_key: Option<&str>) -> Result<Saved<()>, Error> {
        let id = self.parse_id(id)?;
        let ask = &Ask::of(request_key, &("confirm", id.to_string()))?;
        let body = |tx: Tx| async move {
            let story = Box::pin(self.story(&tx.snapshot(), id)).await?;
            let placed = story.newest();
            placed.check_live()?;
            placed.check_owner_is_member()?;
            match placed.state {
                State::Held => {
                    let (amendments, deadline) =
                        (list(placed.amend_all(Edit::Confirm))?, placed.hold.map(|hold| hold.lapse));
                    let claims = Claims { amendments, deadline, ..Claims::default() };
                    tx.claim(story.survey.admit(self.broker_id(), claims)?);
                }
                State::Requested => {
                    return Err(Error::Conflict(format!(
                        "only the facility's owner can approve appointment {id}"
                    )));
                }
                State::Queued => return Err(placed.why_gone()),
                _ => tx.require_fresh()?,
            }
            Ok(Decision::storing((), &()))
        };
        let written = self.write(ask, &BY_CLAIMS, body).await?;
        let story = |snapshot| async move { self.story(&snapshot, id).await };
        self.done((ask, written), story, |placed| placed.state == State::Booked).await
    }

    /// Changes an appointment's load or its details. Its history keeps the earlier ones.
    #[boxed]
    pub async fn edit_load(
        &self,
        id: &str,
        changes: &LoadChanges,
        request_key: Option<&str>,
    ) -> Result<Saved<()>, Error> {
        let (id, LoadChanges { load, details, .. }) = (self.parse_id(id)?, changes);
        require!(load.is_some() || details.is_some(), "give a new load, new details or both");
        Load::new(load.as_deref().unwrap_or("unchanged"), details.as_ref())?;
        let ask = &Ask::of(request_key, &("edit load", id.to_string(), changes))?.sealing();
        let body = |tx: Tx| Box::pin(async move { self.decide_load(&tx, ask, id, changes).await });
        let story = |snapshot| async move { self.story(&snapshot, id).await };
        let written = self.write(ask, &BY_CLAIMS, body).await?;
        // An edit that changed nothing has left no revision.
        self.done((ask, written), story, |_| true).await
    }

    async fn decide_load(
        &self,
        tx: &Tx,
        ask: &Ask<'_>,
        id: Id,
        changes: &LoadChanges,
    ) -> Result<Decision<()>, Error> {
        let snapshot = &tx.snapshot();
        let story = self.story(snapshot, id).await?;
        let (placed, old) = self.open_one(story.newest(), snapshot).await?;
        placed.check_live()?;
        placed.check_owner_is_member()?;
        self.check_revision(&placed, changes.replaces)?;
        let Some(name) = changes.load.as_ref().or(old.as_ref().map(|old| &old.load)) else {
            return Err(Error::Conflict(format!(
                "the load of appointment {id} cannot be read, so give that too"
            )));
        };
        let details = changes.details.clone().or_else(|| Some(old.as_ref()?.details.parse()));
        let new = Load::new(name, details.as_ref())?
            .of_type(old.as_ref().and_then(|old| old.load_type.as_deref()))?;
        if Some(&new) == old.as_ref() {
            tx.require_fresh()?;
            return Ok(Decision::storing((), &()));
        }
        if old.is_none_or(|old| !old.is_same(&new)) {
            Box::pin(self.check_first_load(tx, ask, placed.site.resource(), (&new, placed.span))).await?;
        }
        let place = keys::edited_load(self.broker_name(), id);
        let sealed = self.seal_to_owner(tx, ask, (&new, &place), (&placed.site.title, None)).await?;
        // A booking that a recovery lost, and that was sent again, goes through the same sequences once more.
        let may_recur = self.client().genesis().follows_another() && placed.next_sequence < LEAP;
        let claims = Claims {
            amendments: list(
                Remark::load(&sealed)
                    .chain(may_recur.then(Remark::in_version))
                    .map(|piece| placed.note(piece)),
            )?,
            deadline: placed.hold.map(|hold| hold.lapse),
            ..Claims::default()
        };
        tx.claim(story.survey.admit(self.broker_id(), claims)?);
        Ok(Decision::storing((), &()))
    }
}
