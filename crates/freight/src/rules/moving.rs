//! Deciding a holder's changes to an appointment. A move or a cancellation amends every live claim of the appointment, and so
//! conflicts with any other change to it.

use proofs::Rule;
use proofs::claims::{
    self, Against, Amendment, Area, Claim, Claims, Edit, Guard, Hold, Lane, Note, Party, Refusal, Wish,
};
use proofs::codec::List;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::error::require;
use crate::model::ask::Decision;
use crate::model::booked::MovedTo;
use crate::model::load::Load;
use crate::model::name::Id;
use crate::model::remark::Remark;
use crate::model::same::strictest_reading;
use crate::model::site::Site;
use crate::model::version::{DIGEST_MIN, Replaces};
use crate::model::{keys, time};
use crate::replay::judge::LATE_MINUTES_MAX;
use crate::replay::story::{self, LEAP, Placed, Remarks, Story};
use crate::replay::stretch::{outside, page_of};
use crate::rules::attempt::{Attempt, Need, Stop, or_need};
use crate::rules::doors::{Placing, Waiver, Wanted};
use crate::rules::room::list;
use crate::rules::taking::{FreeSpace, amend};
use crate::rules::twin;
use crate::{ChangeKind, Details, Error, State};

/// Where an appointment is to go, at the same facility.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MoveRequest {
    /// RFC 3339, with any offset.
    #[schema(example = "2027-01-04T10:00:00-06:00")]
    pub start: String,
    /// Without it, the present door if that is free, and else the first that is.
    pub door: Option<String>,
    /// Without it, as long as before. The present start with more minutes extends a visit that is running.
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

/// Changes to what an appointment carries. What is left out stays as it is.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct LoadChanges {
    #[schema(example = "L124")]
    pub load: Option<String>,
    /// All of the details.
    #[schema(value_type = Option<Object>)]
    pub details: Option<Details>,
    /// All of the private fields.
    #[schema(value_type = Option<Object>)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub private: Option<Details>,
    /// As for a move.
    #[schema(maximum = 9007199254740991u64)]
    #[serde(deserialize_with = "crate::whole_or_none")]
    pub replaces: Option<u64>,
}

/// What a change does to an appointment besides any move.
#[derive(Clone, Copy, Default)]
pub struct Revising<'a> {
    /// A new load.
    pub load: Option<&'a Load>,
    /// Whether it makes a hold permanent.
    pub confirms: bool,
}

fn ended(id: Id) -> Error {
    Error::Conflict(format!("appointment {id} has ended, so it can no longer be moved or cancelled"))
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

    /// The state that a cancellation leaves it in. One that was evicted, or has lapsed, stays so.
    pub fn ending(&self) -> State {
        if matches!(self.state, State::Evicted | State::Lapsed) { self.state } else { State::Cancelled }
    }

    /// The revision that follows this newest one, once its holder's cancellation is in a block of that `time`. A hold may have lapsed by then.
    pub fn cancelled(&self, time: proofs::Time) -> Self {
        match self.hold.filter(|hold| hold.lapse <= time) {
            None => {
                let remarks = Remarks { reason: None, is_moved_by_owner: false, ..self.remarks.clone() };
                Self {
                    reason: None,
                    ..self.followed_by(ChangeKind::Cancelled, (State::Cancelled, None), remarks)
                }
            }
            lapsed => self.followed_by(ChangeKind::Lapsed, (State::Lapsed, lapsed), self.remarks.clone()),
        }
    }

    /// The next revision, if that stays at the same place.
    fn followed_by(
        &self,
        change: ChangeKind,
        (state, hold): (State, Option<Hold>),
        remarks: Remarks,
    ) -> Self {
        let sequence = self.next_sequence;
        let version = remarks.in_version(story::version(self.id, &self.door, self.span, state, sequence));
        Self { state, hold, change, sequence, version, remarks, ..self.clone() }
    }

    /// Fails unless this newest revision has a live claim.
    pub fn check_live(&self) -> Result<(), Error> {
        if self.claims.is_empty() { Err(self.why_gone()) } else { Ok(()) }
    }

    /// Fails if it is too late `now` for either party to move it.
    pub fn check_not_too_late(&self, now: time::Minute) -> Result<(), Error> {
        let why = match self.is_replaced {
            true => "has ended, and its stop has been given another or has been cancelled".into(),
            false if now < self.span.end.plus(LATE_MINUTES_MAX) => return Ok(()),
            false => format!("has ended over {} hours ago", LATE_MINUTES_MAX / 60),
        };
        Err(Error::Conflict(format!("appointment {} {why}, so it can no longer be moved", self.id)))
    }

    /// What an answer of "taken" to a move rests on, besides the new time: the appointment's door and length.
    pub fn grounds(&self) -> impl Iterator<Item = Guard> {
        let (resource, against) = (self.site.resource(), Against::RowsOf(self.holder));
        self.claims.iter().map(move |claim| Guard {
            resource: resource.clone(),
            page: page_of(claim),
            against,
        })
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
    pub fn giving_up(&self, kept: Option<claims::Span>) -> impl Iterator<Item = Amendment> {
        let edits = self
            .claims
            .iter()
            .flat_map(move |claim| trim(claim, kept).into_iter().map(move |it| (claim, it)));
        edits.map(|(claim, edit)| amend(self.site.resource(), claim, edit))
    }

    /// What the appointment must take to have `span` at its own door, if it has some of that and the rest is free. To
    /// release the overlap and take it again would put the appointment behind any claim that has queued for it.
    pub fn lacks(&self, space: &FreeSpace, lane: Lane, span: claims::Span) -> Option<Vec<Wish>> {
        let is_whole = self.state.holds_door() && self.loss.is_none() && self.freed.is_none();
        let has = self.span.in_claim().filter(|has| is_whole && has.intersection(span).is_some())?;
        outside(span, has)
            .map(|part| Wish::new(part, lane.into(), 1).filter(|_| space.is_free(part, lane)))
            .collect()
    }
}

impl Placed {
    fn check_unmarked(&self) -> Result<(), Error> {
        let Some(mark) = self.remarks.mark else { return Ok(()) };
        Err(Error::Conflict(format!(
            "the facility has marked appointment {} as {mark}, so it can no longer be moved or cancelled",
            self.id
        )))
    }

    /// Seats deny a booking with an owner that has left, but not an amendment, which could seal a load to that owner.
    pub fn check_owner_is_member(&self) -> Result<(), Error> {
        if self.is_owner_gone {
            Err(client::Error::ClaimDenied(Refusal::OwnerExpelled).into())
        } else {
            Ok(())
        }
    }
}

impl Attempt<'_> {
    /// Also gives the appointment's load.
    pub fn move_to(
        &self,
        id: Id,
        wanted: &Wanted,
        to: &MoveRequest,
    ) -> Result<Decision<(Placing, Option<Load>)>, Stop> {
        let story = self.story(id)?;
        let (old, revision) = (story.newest(), story.moments().count());
        old.check_live()?;
        if !self.protocol.has(Rule::VisitsInMotion) {
            self.check_changeable(&old, to.replaces)?;
        } else {
            old.check_not_too_late(self.now)?;
            if self.extension(&old, wanted)?.is_none() {
                old.check_unmarked()?;
            }
            self.check_revision(&old, to.replaces)?;
        }

        // The load is read now, so that nothing can fail once the move is saved.
        let (_, load) = self.opened(&[(story, story.last())])?[0];
        self.check_still_its_stops(&old, load.as_ref())?;
        let placing = self.relocate(story, (wanted, to.give_up_approval), Revising::default())?;
        Ok(Decision::storing((placing, load.clone()), &revision))
    }

    /// All the time that `old` would have, if `wanted` extends it once it has begun or its truck has arrived.
    fn extension(&self, old: &Placed, wanted: &Wanted) -> Result<Option<time::Span>, Stop> {
        let longer =
            wanted.extension_of(&old.door, old.span).filter(|_| self.protocol.has(Rule::VisitsInMotion));
        let Some(longer) = longer else { return Ok(None) };
        self.require_fresh()?;
        let is_running = old.state == State::Arrived || !old.state.is_mark() && old.span.start <= self.now;
        Ok(is_running.then_some(longer))
    }

    /// Refuses to trade `old`, if that is firm, for a request at `site`, or to give up the approval that it has.
    pub fn check_keeps_approval(&self, old: &Placed, site: &Site) -> Result<(), Error> {
        let (facility, lost) = match (self.needs_approval_at(site), self.needs_approval_at(&old.site)) {
            _ if old.state != State::Booked => return Ok(()),
            (true, _) => (site.id(), "its confirmed door and become a request, which may lapse"),
            (false, true) => (old.site.id(), "its approved door there"),
            (false, false) => return Ok(()),
        };
        Err(Error::Conflict(format!(
            "{facility} approves each move, so appointment {} would lose {lost}. To move it all the same, send a new request with \
             give_up_approval, or --give-up-approval",
            old.id
        )))
    }

    /// Moves the appointment of `story`, which can be changed, to the earliest start that is `wanted` and free.
    pub fn relocate(
        &self,
        story: &Story,
        (wanted, give_up_approval): (&Wanted, bool),
        revising: Revising,
    ) -> Result<Placing, Stop> {
        let (old, load) = self.opened(&[(story, story.last())])?[0];
        let (id, load) = (old.id, revising.load.or(load.as_ref()));
        let extension = self.extension(old, wanted)?;
        let moving = &match extension {
            Some(longer) => {
                require!(longer.end > self.now, "{} is in the past", longer.end.in_zone(&old.zone()));
                Wanted::waiving(Waiver::Extension(old.span.end), &old.door, longer, Some(old.door.clone()))
            }
            None => wanted.moving((&old.door, old.span.minutes()), load, old.site.published.as_ref()),
        };
        let survey = self.survey(old.site.id(), moving.span())?;
        let (survey, candidates) = self.candidates_for(survey, (id, moving), &[])?;
        if extension.is_some() && candidates.needs_approval() {
            let why = format!(
                "{} approves each change, so ask its owner to extend appointment {id}",
                survey.site.id()
            );
            return Err(Error::Conflict(why).into());
        }
        if !give_up_approval {
            self.check_keeps_approval(old, &survey.site)?;
        }
        let mut space = self.free_space(survey.pages_read(), candidates.reach(), &old.claims)?;
        if wanted.is_window()
            && let Some((earliest, ..)) = candidates.free_in(&space).first()
        {
            let wanted = &wanted.starting_at(time::Minute::of_claim(earliest.start()));
            return self.relocate(story, (wanted, give_up_approval), revising);
        }
        let (span, lane) = candidates.best();
        if let Some(load) = load {
            let then = time::Span::of_claim(span);
            self.check_first_change(old.site.resource(), (load, then), twin::Wish::Move(id, then))?;
        }
        // All of an appointment's claims lapse together, so a request takes all of its time anew.
        let hold = old.hold.filter(|hold| hold.confirmer == Party::Holder && !revising.confirms);
        let keeps_claims =
            survey.lane(&old.door) == Some(lane) && hold == old.hold && !candidates.needs_approval();

        space.rest_on(old.grounds());
        let (taking, kept) = match old.lacks(&space, lane, span).filter(|_| keeps_claims) {
            Some(parts) => (space.take_each(id, parts)?, Some(span)),
            None => (self.take_door(survey, space, &candidates, id)?, None),
        };
        // A claim that has been released takes no more notes.
        let (notes, remarks) = self.noting_load(old, revising.load)?;
        let amendments = list(taking.amendments.iter().cloned().chain(notes).chain(old.giving_up(kept)))?;
        let late = if self.protocol.has(Rule::VisitsInMotion) { LATE_MINUTES_MAX } else { 0 };
        let last = old.span.end.plus(late).min(extension.map_or(wanted.span().start, |longer| longer.end));
        let deadline = old.hold.map(|hold| hold.lapse).into_iter().chain([last.time()]).min();
        let claims = story.survey.admit(self.broker, Claims { amendments, deadline, ..taking })?;
        let mut placing = Placing::new(id, candidates, claims, hold, old.next_sequence)?;
        placing.remarks = Remarks { is_moved_by_owner: false, ..remarks };
        self.claim(placing.claims.clone());
        self.file_pages(old, span)?;
        Ok(placing)
    }

    /// Makes sure that the appointment's id leads to each page of `span`.
    fn file_pages(&self, old: &Placed, span: claims::Span) -> Result<(), Stop> {
        let place = keys::pages(self.name, old.id);
        let MovedTo(filed) = self.row(place.clone())?.and_then(MovedTo::parse).unwrap_or_default();
        let is_new = |page: &_| {
            !filed.contains(page)
                && old.claims.iter().all(|claim| claim.origin.is_some() || page_of(claim) != *page)
        };
        let new = Vec::from_iter(span.pages().map(|(page, _)| page).filter(is_new));
        if !new.is_empty() {
            let pages = List::new([&filed[..], &new].concat()).map_err(|_| {
                let (id, most) = (old.id, MovedTo::PAGES_MAX);
                Error::Conflict(format!(
                    "appointment {id} has been moved to {most} days. Book a new one, and cancel it"
                ))
            })?;
            self.put(place, MovedTo(pages).to_value());
        }
        Ok(())
    }

    /// Gives the state that the appointment ends in. One that has ended needs no write.
    pub fn cancel(&self, id: Id, replaces: Option<u64>) -> Result<Decision<State>, Stop> {
        let story = self.story(id)?;
        let old = story.newest();
        if !old.claims.is_empty() {
            self.check_changeable(&old, replaces)?;
            // A release goes in the owner's folder, so the next owner's readers would not see one that is made now.
            if !old.site.title.is_recorded {
                return Err(Error::Conflict(format!(
                    "facility {} has been deleted. Cancel appointment {id} if it is made again",
                    old.site.id()
                ))
                .into());
            }
            let (amendments, deadline) = (list(old.giving_up(None))?, Some(old.span.end.time()));
            self.claim(
                story.survey.admit(self.broker, Claims { amendments, deadline, ..Claims::default() })?,
            );
        }
        Ok(Decision::of(old.ending()))
    }

    /// Makes a hold permanent. One that is booked needs no write.
    pub fn confirm(&self, id: Id) -> Result<Decision<()>, Stop> {
        let story = self.story(id)?;
        let placed = story.newest();
        placed.check_live()?;
        placed.check_owner_is_member()?;
        match placed.state {
            State::Held => _ = self.revise(story, Revising { load: None, confirms: true })?,
            State::Requested => {
                return Err(Error::Conflict(format!(
                    "only the facility's owner can approve appointment {id}"
                ))
                .into());
            }
            State::Queued => return Err(placed.why_gone().into()),
            _ => self.require_fresh()?,
        }
        Ok(Decision::of(()))
    }

    /// An appointment that has ended is the facility's record of what was booked, whether or not a truck came. The client's
    /// header may be old, so each change also gives the seats that deadline.
    pub fn check_changeable(&self, placed: &Placed, replaces: Option<u64>) -> Result<(), Stop> {
        if placed.span.end <= self.now {
            return Err(ended(placed.id).into());
        }
        placed.check_unmarked()?;
        self.check_revision(placed, replaces)
    }
}

impl Attempt<'_> {
    pub fn edit_load(&self, id: Id, changes: &LoadChanges) -> Result<Decision<()>, Stop> {
        let story = self.story(id)?;
        let (placed, old) = self.opened(&[(story, story.last())])?[0];
        placed.check_live()?;
        placed.check_owner_is_member()?;
        self.check_revision(placed, changes.replaces)?;
        let Some(name) = changes.load.as_ref().or(old.as_ref().map(|old| &old.load)) else {
            return Err(Error::Conflict(format!(
                "the load of appointment {id} cannot be read, so give that too"
            ))
            .into());
        };
        let details = changes.details.clone().or_else(|| Some(old.as_ref()?.details.parse()));
        let private = changes.private.clone().or_else(|| Some(old.as_ref()?.private.as_ref()?.parse()));
        // A door that is given to another load is no longer its stop's.
        let same = old.as_ref().filter(|old| strictest_reading(&old.load) == strictest_reading(name));
        let new = Load::new(name, details.as_ref())?
            .at_stop(same.and_then(|old| old.stop.as_deref()))?
            .with_private(private.as_ref())?
            .of_type(old.as_ref().and_then(|old| old.load_type.as_deref()))?;
        if Some(&new) == old.as_ref() {
            self.require_fresh()?;
            return Ok(Decision::of(()));
        }
        if old.as_ref().is_none_or(|old| !new.readings().is_subset(&old.readings())) {
            let wish =
                old.as_ref().filter(|old| old.is_same(&new)).map_or(twin::Wish::Door, twin::Wish::Respelling);
            self.check_first_change(placed.site.resource(), (&new, placed.span), wish)?;
        }
        self.revise(story, Revising { load: Some(&new), confirms: false })?;
        Ok(Decision::of(()))
    }

    /// Changes the live appointment of `story` where it stands. Gives the revision that this makes.
    pub fn revise(&self, story: &Story, Revising { load, confirms }: Revising) -> Result<Placed, Stop> {
        let old = story.newest();
        let (notes, remarks) = self.noting_load(&old, load)?;
        let claims = Claims {
            amendments: list(notes.into_iter().chain(old.amend_all(Edit::Confirm).filter(|_| confirms)))?,
            deadline: old.hold.map(|hold| hold.lapse),
            ..Claims::default()
        };
        self.claim(story.survey.admit(self.broker, claims)?);
        Ok(match confirms {
            true => old.followed_by(ChangeKind::Confirmed, (State::Booked, None), remarks),
            false => old.followed_by(ChangeKind::Edited, (old.state, old.hold), remarks),
        })
    }

    /// The notes that give `placed` any `new` load, and its remarks after those.
    fn noting_load(&self, placed: &Placed, new: Option<&Load>) -> Result<(Vec<Amendment>, Remarks), Stop> {
        let mut remarks = placed.remarks.clone();
        let Some(new) = new else { return Ok((Vec::new(), remarks)) };
        placed.check_owner_is_member()?;
        self.check_storable(new)?;
        let place = keys::edited_load(self.name, placed.id);
        let sealing = || Need::SealedLoad(new.clone(), place, placed.site.title.clone());
        let sealed = or_need(self.facts.sealed.as_ref(), sealing)?;
        // A booking that a recovery lost, and that was sent again, goes through the same sequences once more.
        let may_recur = self.lineage.follows_another && placed.next_sequence < LEAP;
        remarks.load = Some(sealed.clone());
        remarks.is_load_in_version |= may_recur;
        let pieces = Remark::load(sealed).chain(may_recur.then(Remark::in_version));
        Ok((pieces.map(|piece| placed.note(piece)).collect(), remarks))
    }
}

impl Attempt<'_> {
    /// Refuses a move or a cancellation unless the version or the sequence that it has `read` is surely that of `placed`.
    pub fn check_revision(&self, placed: &Placed, read: Option<u64>) -> Result<(), Stop> {
        let (Some(read), what) = (read, format!("appointment {}", placed.id)) else { return Ok(()) };
        let is_sequence = read < DIGEST_MIN;
        if is_sequence && self.lineage.follows_another {
            return Err(Error::Conflict(format!(
                "after a recovery or a restore, a sequence does not say which revision of {what} you read. Look at it \
                 again, and give its `version` as what your change replaces"
            )).into());
        }
        let without_load =
            story::version(placed.id, &placed.door, placed.span, placed.state, placed.sequence);
        if read == without_load && read != placed.version && placed.remarks.is_load_in_version {
            return Err(Error::Conflict(format!(
                "that version does not say whether the load of {what} has been changed, since it is from before a recovery \
                 or from a gateway of an earlier release. Look at it through this gateway, and give that `version`"
            )).into());
        }
        let found = if is_sequence { placed.sequence.into() } else { placed.version };
        Ok(Replaces::Version(read).check(Some(found), &what)?)
    }
}
