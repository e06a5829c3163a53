//! Answering a request whose key has been used. No row of a resource ever changes, so a marker stores only enough to
//! replay the first answer from the claims. A result that a stolen key has planted is then found to be false.

use client::{Evidence, Snapshot};
use proofs::Height;

use crate::fetch::survey::header_of;
use crate::model::ask::Ask;
use crate::model::load::Load;
use crate::model::name::Id;
use crate::ops::write::Written;
use crate::replay::frozen::{Record, Recorded};
use crate::replay::story::{Placed, Story};
use crate::rules::doors::Wanted;
use crate::{Appointment, Error, Freight, Saved, Taken};

/// The same for a booking or a move, unless version 1 stored it. Its transaction must then have taken its cells.
pub const PLACED: Evidence<Vec<u8>> = Evidence {
    places: &|stored| recorded(stored).map_or(Vec::new(), |old| old.cells()),
    is_borne_out: &|stored, writes| Some(recorded(stored).is_none_or(|old| old.is_held_by(writes))),
};

/// What an earlier booking or move made of an appointment.
pub enum Placement {
    /// A place among its revisions.
    Revision(Id, usize),
    /// An appointment that the request booked, or found as it was at some revision.
    Twin(Id),
    Recorded(Box<Recorded>),
}

fn recorded(stored: &[u8]) -> Option<Recorded> {
    Recorded::new(serde_json::from_slice::<Result<Record, Taken>>(stored).ok()?.ok()?)
}

/// Whether any revision of `story` `fits`.
pub fn has_ever(story: &Story, fits: impl Fn(&Placed) -> bool) -> bool {
    fits(&story.newest()) || (0..story.moments().count()).rev().any(|index| fits(&story.revision(index)))
}

impl Placement {
    pub fn of_booking(ask: &Ask, id: Id) -> Self {
        if ask.looks_for_twins() { Self::Twin(id) } else { Self::Revision(id, 0) }
    }

    pub fn of_version_1(ask: &Ask, stored: &[u8]) -> Result<Self, Error> {
        if let Ok(Err(taken)) = serde_json::from_slice::<Result<Record, Taken>>(stored) {
            return Err(Error::Taken(taken));
        }
        recorded(stored).map(|old| Self::Recorded(old.into())).ok_or_else(|| ask.planted())
    }
}

impl Freight {
    /// The answer to a write that has no result. A repeat's `story` must have a revision that `bears_out` its marker.
    pub(crate) async fn done<F: Future<Output = Result<Story, Error>>>(
        &self,
        (ask, written): (&Ask<'_>, Written<()>),
        story: impl FnOnce(Snapshot) -> F,
        bears_out: impl Fn(&Placed) -> bool,
    ) -> Result<Saved<()>, Error> {
        match written {
            Written::Now((), receipt) => Ok(Saved::now((), receipt.as_deref())),
            Written::Earlier(_, at) => {
                self.borne_out(ask, at.height, story, bears_out).await.map(|_| Saved::earlier((), at.height))
            }
        }
    }

    /// The `story` of a repeat whose marker was stored at `height`, if that has a revision which `bears_out` the marker.
    pub(crate) async fn borne_out<F: Future<Output = Result<Story, Error>>>(
        &self,
        ask: &Ask<'_>,
        height: Height,
        story: impl FnOnce(Snapshot) -> F,
        bears_out: impl Fn(&Placed) -> bool,
    ) -> Result<Story, Error> {
        let story = Box::pin(async { story(self.at_least(height).snapshot().await?).await });
        let story = story.await.map_err(|trouble| ask.unverified(trouble))?;
        if has_ever(&story, bears_out) { Ok(story) } else { Err(ask.planted()) }
    }

    /// The answer to a booking or a move that was saved at `height`, with what has become of the appointment since.
    pub(crate) async fn placed_earlier(
        &self,
        ask: &Ask<'_>,
        first: Placement,
        wanted: &Wanted,
        height: Height,
        load: Option<&Load>,
    ) -> Result<Saved<Appointment>, Error> {
        let id = match &first {
            Placement::Revision(id, _) | Placement::Twin(id) => *id,
            Placement::Recorded(old) => old.id,
        };
        let look_up = async {
            let snapshot = &self.snapshot().await?;
            let story = self.stories(snapshot, &[id]).await?.pop();
            let is_wanted = |placed: &Placed| wanted.is_met_by(&placed.door, placed.span);
            let mut height = height;
            let value = match first {
                Placement::Recorded(old) => {
                    let load = match load {
                        None => self
                            .loads(&[Some((self.broker_id(), id))], header_of(snapshot).height)
                            .await?
                            .remove(0),
                        known => known.cloned(),
                    };
                    wanted.is_met_by(&old.door, old.span).then(|| old.record.show(load))
                }
                Placement::Revision(_, nth) => {
                    let story = story.as_ref().filter(|story| nth < story.moments().count());
                    match story.map(|story| story.revision(nth)).filter(is_wanted) {
                        Some(placed) => {
                            let (placed, opened) = self.open_one(placed, snapshot).await?;
                            Some(placed.show(load.cloned().or(opened)))
                        }
                        None => None,
                    }
                }
                Placement::Twin(_) => {
                    // The first answer had the revision that stood then, or else the first one.
                    let mut answers = Vec::new();
                    if let Some(story) = &story {
                        let all = (0..story.moments().count()).rev().map(|nth| story.revision(nth));
                        let then = all.filter(|it| {
                            self.lineage().height_of(it.moment) <= Some(height)
                                && it.state.holds_door()
                                && is_wanted(it)
                        });
                        // A restore does not keep the order of a marker and the revisions, so the earliest that fits is taken.
                        let count = if height == Height(0) { usize::MAX } else { 1 };
                        answers.extend(
                            [story.revision(0)].into_iter().filter(is_wanted).chain(then.take(count)),
                        );
                    }
                    let answers = self.open_all(answers, header_of(snapshot).height).await?;
                    let is_alike = |(_, its): &(_, Option<Load>)| {
                        its.as_ref().map(Load::likeness) == load.map(Load::likeness)
                    };
                    answers.into_iter().max_by_key(is_alike).map(|(placed, opened)| {
                        height = self.lineage().height_of(placed.moment).unwrap_or(height);
                        placed.show(opened.or(load.cloned()))
                    })
                }
            };
            let Some(story) = story else { return Ok((value, height, None)) };
            let (newest, opened) = self.open_one(story.newest(), snapshot).await?;
            let load = load.filter(|_| newest.remarks.load.is_none()).cloned().or(opened);
            Ok::<_, Error>((value, height, Some(newest.check(load, self.now()))))
        };
        let (value, height, current) = look_up.await.map_err(|trouble| trouble.under_key(ask.key()))?;
        let value = value.ok_or_else(|| ask.planted())?;
        let current = current
            .filter(|now| now.version != value.version || now.stranded.is_some() || !now.state.holds_door());
        Ok(Saved { current, ..Saved::earlier(value, height) })
    }
}
