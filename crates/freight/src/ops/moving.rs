//! A holder's changes to an appointment: moving, cancelling, confirming, and editing the load.

use async_recursion::async_recursion as boxed;
use proofs::Position;

use crate::error::require;
use crate::model::ask::{Ask, Parsing};
use crate::model::load::Load;
use crate::model::old_keys;
use crate::ops::repeat::{self, PLACED};
use crate::ops::write::{BY_CLAIMS, Written};
use crate::replay::story::Placed;
use crate::rules::doors::Wanted;
use crate::{Appointment, Error, Freight, LoadChanges, MoveRequest, Replaces, Saved, State};

impl Freight {
    /// Moves an appointment whole, even to a time that overlaps its old one. If it is refused, it stands as it was.
    #[boxed]
    pub async fn move_to(
        &self,
        id: &str,
        to: &MoveRequest,
        request_key: Option<&str>,
    ) -> Result<Saved<Appointment>, Error> {
        let mut parsing = Parsing::under(request_key);
        let (id, wanted) =
            (self.parse_id(id)?, &Wanted::parse(&mut parsing, &to.start, to.minutes, to.door.as_deref())?);
        let verb = if to.give_up_approval { "move, giving up approval" } else { "move" };
        let parsed = (verb, id.to_string(), wanted.canonical(), to.replaces);
        let ask = &Ask::new(
            request_key,
            &parsed,
            &("move", old_keys::record_key(self.broker_name(), id).as_str(), to),
        )?
        .after(parsing);
        match self.submit_by_id((ask, id), &PLACED, &|attempt| attempt.move_to(id, wanted, to)).await? {
            Written::Now((placing, load), receipt) => placing.saved(receipt.as_deref(), 0, load),
            Written::Earlier(stored, marker) => {
                let first = match serde_json::from_slice(&stored) {
                    Ok(revision) => repeat::Placement::Revision(id, revision),
                    Err(_) => repeat::Placement::of_version_1(ask, &stored)?,
                };
                Box::pin(self.placed_earlier(ask, first, wanted, marker.height, None)).await
            }
        }
    }

    /// Gives up an appointment's door. Cancelling a cancelled appointment writes nothing, and is no error.
    ///
    /// `replaces` is as for a move. If it has been changed since, it is not cancelled.
    #[boxed]
    pub async fn cancel(
        &self,
        id: &str,
        replaces: Option<u64>,
        request_key: Option<&str>,
    ) -> Result<Saved<()>, Error> {
        Ok(self.end(id, replaces, request_key).await?.with(()))
    }

    /// The same, with the state that the appointment has ended in. One that was evicted, or has lapsed, stays so.
    #[boxed]
    pub async fn end(
        &self,
        id: &str,
        replaces: Option<u64>,
        request_key: Option<&str>,
    ) -> Result<Saved<State>, Error> {
        let (id, verb) =
            (self.parse_id(id)?, replaces.map_or(Replaces::Any, Replaces::Version).qualify("cancel"));
        let old_record = old_keys::record_key(self.broker_name(), id);
        let ask = &Ask::new(request_key, &(&verb, id.to_string()), &(&verb, old_record.as_str()))?;
        match self.submit_by_id((ask, id), &BY_CLAIMS, &|attempt| attempt.cancel(id, replaces)).await? {
            Written::Now(ending, receipt) => Ok(Saved::now(ending, receipt.as_deref())),
            Written::Earlier(_, Position { height, .. }) => {
                let story = |snapshot| async move { self.story(&snapshot, id).await };
                let has_ended = |it: &Placed| !it.state.holds_door() && it.state != State::Queued;
                Ok(Saved::earlier(
                    self.borne_out(ask, height, story, has_ended).await?.newest().ending(),
                    height,
                ))
            }
        }
    }
}

impl Freight {
    /// Makes a held appointment permanent, unless it has lapsed. Confirming a booked one writes nothing, and is no error.
    #[boxed]
    pub async fn confirm(&self, id: &str, request_key: Option<&str>) -> Result<Saved<()>, Error> {
        let id = self.parse_id(id)?;
        let ask = &Ask::of(request_key, &("confirm", id.to_string()))?;
        let written = self.submit_by_id((ask, id), &BY_CLAIMS, &|attempt| attempt.confirm(id)).await?;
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
        let (id, LoadChanges { load, details, private, .. }) = (self.parse_id(id)?, changes);
        require!(
            load.is_some() || details.is_some() || private.is_some(),
            "give a new load, new details or new private fields"
        );
        Load::new(load.as_deref().unwrap_or("unchanged"), details.as_ref())?
            .with_private(private.as_ref())?;
        let ask = &Ask::of(request_key, &("edit load", id.to_string(), changes))?.sealing();

        let story = |snapshot| async move { self.story(&snapshot, id).await };
        let written =
            self.submit_by_id((ask, id), &BY_CLAIMS, &|attempt| attempt.edit_load(id, changes)).await?;
        // An edit that changed nothing has left no revision.
        self.done((ask, written), story, |_| true).await
    }
}
