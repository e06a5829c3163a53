//! Moving and cancelling an appointment. Each amends every live claim of the appointment, and so conflicts with any other
//! change to it.

use async_recursion::async_recursion as boxed;
use client::Tx;
use proofs::claims::{self, Against, Amendment, Area, Claim, Claims, Edit, Guard, Lane, Note, Party, Wish};
use proofs::codec::List;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::model::booked::MovedTo;
use crate::model::name::Id;
use crate::model::{keys, old_keys, time};
use crate::ops::doors::{Placing, Wanted};
use crate::ops::holding::page_of;
use crate::ops::load::Load;
use crate::ops::repeat::{self, PLACED};
use crate::ops::story::Placed;
use crate::ops::survey::Doors;
use crate::ops::taking::{FreeSpace, amend, list};
use crate::ops::write::{Ask, BY_CLAIMS, Decision, Written};
use crate::{Appointment, Error, Freight, Replaces, Saved, State};

/// Where an appointment is to go, at the same facility.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MoveRequest {
    /// RFC 3339, with any offset.
    #[schema(example = "2027-01-04T10:00:00-06:00")]
    pub start: String,
    /// Without it, the present door if that is free, and else the first that is.
    pub door: Option<String>,
    /// Without it, as long as before.
    #[schema(minimum = 1, maximum = 1440)]
    #[serde(default, deserialize_with = "crate::model::number::whole_or_none")]
    pub minutes: Option<u32>,
    /// The appointment's `version` when it was read. If it has been moved since, this move is refused. Its `sequence` does as
    /// well, unless the federation began with a recovery or a restore.
    #[schema(maximum = 9007199254740991u64)]
    #[serde(
        default,
        deserialize_with = "crate::model::number::whole_or_none",
        skip_serializing_if = "Option::is_none"
    )]
    pub replaces: Option<u64>,
    /// At a facility that requires approval, a move frees the present time at once, and the new one is only `requested`.
    /// That lapses unless the owner approves it, so a `booked` appointment moves there only if this is true.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub give_up_approval: bool,
}

fn ended(id: Id) -> Error {
    Error::Conflict(format!("appointment {id} has ended, so it can no longer be moved or cancelled"))
}

/// The parts of `span` before and after `other`.
fn outside(span: claims::Span, other: claims::Span) -> impl Iterator<Item = claims::Span> {
    let before = claims::Span::between(span.start(), other.start().min(span.end()));
    before.into_iter().chain(claims::Span::between(other.end().max(span.start()), span.end()))
}

/// What leaves `claim` only the time within `kept`. One that loses nothing gets an empty note.
fn trim(claim: &Claim, kept: Option<claims::Span>) -> Vec<Edit> {
    let Some(kept) =
        kept.filter(|kept| claim.live.iter().any(|area| area.span.intersection(*kept).is_some()))
    else {
        return vec![Edit::Release(None)];
    };
    let lost =
        claim.live.iter().flat_map(|area| outside(area.span, kept).map(|span| Area { span, ..area.clone() }));
    let releases = Vec::from_iter(lost.map(|area| Edit::Release(Some(area))));
    if releases.is_empty() { vec![Edit::Note(Note::default())] } else { releases }
}

impl Placed {
    pub fn why_gone(&self) -> Error {
        let how = match self.state {
            State::Cancelled => "been cancelled",
            State::Lapsed => "lapsed",
            _ => "lost its door",
        };
        Error::Conflict(format!("appointment {} has {how}. Book a new one", self.id))
    }

    /// Fails unless this newest revision has a live claim.
    pub fn check_live(&self) -> Result<(), Error> {
        if self.claims.is_empty() { Err(self.why_gone()) } else { Ok(()) }
    }

    /// The same `edit` of each live claim.
    pub fn amend_all(&self, edit: Edit) -> impl Iterator<Item = Amendment> {
        self.claims.iter().map(move |claim| amend(self.site.resource(), claim, edit.clone()))
    }

    /// A note on the first live claim. Every move and cancellation amends that claim too, and so conflicts with it.
    pub fn note(&self, note: Edit) -> Amendment {
        amend(self.site.resource(), &self.claims[0], note)
    }

    /// The amendments that give up all of the appointment's time but `kept`.
    fn giving_up(&self, kept: Option<claims::Span>) -> impl Iterator<Item = Amendment> {
        let edits = self
            .claims
            .iter()
            .flat_map(move |claim| trim(claim, kept).into_iter().map(move |it| (claim, it)));
        edits.map(|(claim, edit)| amend(self.site.resource(), claim, edit))
    }

    /// What the appointment must take to have `span` at its own door, if it has some of that and the rest is free. To
    /// release the overlap and take it again would put the appointment behind any claim that has queued for it.
    fn lacks(&self, space: &FreeSpace, lane: Lane, span: claims::Span) -> Option<Vec<Wish>> {
        let is_whole = self.state.holds_door() && self.loss.is_none();
        let has = self.span.in_claim().filter(|has| is_whole && has.intersection(span).is_some())?;
        outside(span, has)
            .map(|part| Wish::new(part, lane.into(), 1).filter(|_| space.is_free(part, lane)))
            .collect()
    }
}

impl Freight {
    /// Moves an appointment whole, even to a time that overlaps its old one. If it is refused, it stands as it was.
    #[boxed]
    pub async fn move_to(
        &self,
        id: &str,
        to: &MoveRequest,
        request_key: Option<&str>,
    ) -> Result<Saved<Appointment>, Error> {
        let mut parsing = self.parsing(request_key);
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
        let body = |tx: Tx| Box::pin(async move { self.decide_move(&tx, ask, id, wanted, to).await });
        match self.write(ask, &PLACED, body).await? {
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

    async fn decide_move(
        &self,
        tx: &Tx,
        ask: &Ask<'_>,
        id: Id,
        wanted: &Wanted,
        to: &MoveRequest,
    ) -> Result<Decision<(Placing, Option<Load>)>, Error> {
        let snapshot = &tx.snapshot();
        let story = self.story(snapshot, id).await?;
        let (old, revision) = (story.newest(), story.moments().count());
        old.check_live()?;
        self.check_changeable(&old, to.replaces)?;

        // The load is read now, so that nothing can fail once the move is saved.
        let (old, load) = self.open_one(old, snapshot).await?;
        let wanted =
            &wanted.moving((&old.door, old.span.minutes()), load.as_ref(), old.site.published.as_ref());
        let survey = self.survey(snapshot, old.site.id(), wanted.span(), Doors::Named).await?;
        let (survey, candidates) = self.candidates_for(tx, survey, (id, wanted), &[]).await?;
        if old.state == State::Booked && candidates.needs_approval() && !to.give_up_approval {
            return Err(Error::Conflict(format!(
                "{} approves each move, so appointment {id} would lose its confirmed door and become a request, which may \
                 lapse. To move it all the same, send a new request with give_up_approval, or --give-up-approval",
                old.site.id()
            )));
        }
        let (span, lane) = candidates.best();
        if let Some(load) = &load {
            let then = (id, load, time::Span::of_claim(span));
            Box::pin(self.check_first_move(tx, ask, old.site.resource(), then)).await?;
        }
        // All of an appointment's claims lapse together, so a request takes all of its time anew.
        let hold = old.hold.filter(|hold| hold.confirmer == Party::Holder);
        let keeps_claims =
            survey.lane(&old.door) == Some(lane) && hold == old.hold && !candidates.needs_approval();

        let mut space = self.space_at(&survey, &candidates, &old.claims).await?;
        // An answer of "taken" rests on the appointment's door and length, too.
        let (resource, against) = (old.site.resource(), Against::RowsOf(self.broker_id()));
        space.rest_on(old.claims.iter().map(|claim| Guard {
            resource: resource.clone(),
            page: page_of(claim),
            against,
        }));
        let (taking, kept) = match old.lacks(&space, lane, span).filter(|_| keeps_claims) {
            Some(parts) => (space.take_each(id, parts)?, Some(span)),
            None => (self.take_door(tx, &survey, space, &candidates, id).await?, None),
        };
        let amendments = list(taking.amendments.iter().cloned().chain(old.giving_up(kept)))?;
        let deadline = old
            .hold
            .map(|hold| hold.lapse)
            .into_iter()
            .chain([old.span.end.min(wanted.span().start).time()])
            .min();
        let claims = story.survey.admit(self.broker_id(), Claims { amendments, deadline, ..taking })?;
        let mut placing = Placing::new(id, candidates, claims, hold, old.next_sequence)?;
        placing.remarks = old.remarks.clone();
        tx.claim(placing.claims.clone());
        self.file_pages(tx, &old, span).await?;
        Ok(Decision::storing((placing, load), &revision))
    }

    /// Makes sure that the appointment's id leads to each page of `span`.
    async fn file_pages(&self, tx: &Tx, old: &Placed, span: claims::Span) -> Result<(), Error> {
        let place = keys::pages(self.broker_name(), old.id);
        let row = tx.rows(std::slice::from_ref(&place)).await?.remove(0);
        let MovedTo(filed) = row.as_ref().and_then(MovedTo::parse).unwrap_or_default();
        let is_new =
            |page: &_| !filed.contains(page) && old.claims.iter().all(|claim| page_of(claim) != *page);
        let new = Vec::from_iter(span.pages().map(|(page, _)| page).filter(is_new));
        if !new.is_empty() {
            let pages = List::new([&filed[..], &new].concat()).map_err(|_| {
                let (id, most) = (old.id, MovedTo::PAGES_MAX);
                Error::Conflict(format!(
                    "appointment {id} has been moved to {most} days. Book a new one, and cancel it"
                ))
            })?;
            tx.put(place, MovedTo(pages).to_value());
        }
        Ok(())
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
        let ending = &parking_lot::Mutex::new(State::Cancelled);
        let note_ending = |newest: &Placed| {
            let was_lost = matches!(newest.state, State::Evicted | State::Lapsed);
            *ending.lock() = if was_lost { newest.state } else { State::Cancelled };
        };
        let (id, verb) =
            (self.parse_id(id)?, replaces.map_or(Replaces::Any, Replaces::Version).qualify("cancel"));
        let old_record = old_keys::record_key(self.broker_name(), id);
        let ask = &Ask::new(request_key, &(&verb, id.to_string()), &(&verb, old_record.as_str()))?;
        let body = |tx: Tx| async move {
            let story = Box::pin(self.story(&tx.snapshot(), id)).await?;
            let old = story.newest();
            note_ending(&old);
            if !old.claims.is_empty() {
                self.check_changeable(&old, replaces)?;
                // A release goes in the owner's folder, so the next owner's readers would not see one that is made now.
                if self.title(&tx.snapshot(), old.site.id(), None).await?.is_none() {
                    return Err(Error::Conflict(format!(
                        "facility {} has been deleted. Cancel appointment {id} if it is made again",
                        old.site.id()
                    )));
                }
                let (amendments, deadline) = (list(old.giving_up(None))?, Some(old.span.end.time()));
                let claims = Claims { amendments, deadline, ..Claims::default() };
                tx.claim(story.survey.admit(self.broker_id(), claims)?);
            }
            Ok(Decision::storing((), &()))
        };
        let written = self.write(ask, &BY_CLAIMS, body).await?;
        let story =
            |snapshot| async move { self.story(&snapshot, id).await.inspect(|it| note_ending(&it.newest())) };
        let saved = self
            .done((ask, written), story, |it| !it.state.holds_door() && it.state != State::Queued)
            .await?;
        Ok(saved.with(*ending.lock()))
    }

    /// An appointment that has ended is the facility's record of what was booked, whether or not a truck came. The client's
    /// header may be old, so each change also gives the seats that deadline.
    fn check_changeable(&self, placed: &Placed, replaces: Option<u64>) -> Result<(), Error> {
        if placed.span.end <= self.now() {
            return Err(ended(placed.id));
        }
        if let Some(mark) = placed.remarks.mark {
            return Err(Error::Conflict(format!(
                "the facility has marked appointment {} as {mark}, so it can no longer be moved or cancelled",
                placed.id
            )));
        }
        self.check_revision(placed, replaces)
    }
}
