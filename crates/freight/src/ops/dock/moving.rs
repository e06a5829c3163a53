//! An owner's move of a visitor's appointment. Seats copy it to the holder in the same transaction.

use async_recursion::async_recursion as boxed;
use client::{Snapshot, Tx};
use proofs::claims::Kind;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::error::require;
use crate::model::ask::{Ask, Decision};
use crate::model::day::parse_day;
use crate::model::load::Load;
use crate::model::name::Name;
use crate::model::time::Minute;
use crate::ops::dock::visits::Dock;
use crate::ops::write::{BY_CLAIMS, Written};
use crate::replay::story::Placed;
use crate::rules::attempt::Decide;
use crate::rules::visit::Destination;
use crate::{Appointment, Error, Saved};

/// Where an owner wants a visitor's appointment. It gives at least one of `start`, `door` and `minutes`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct VisitMove {
    /// RFC 3339, with any offset. It may be the start of the present slot. Without it, the start stays.
    #[schema(example = "2027-01-04T10:00:00-06:00")]
    pub start: Option<String>,
    /// Without it, the present door if that is free, and else the first that is. A running visit keeps its door.
    pub door: Option<String>,
    /// Without it, as long as before.
    #[schema(minimum = 1, maximum = 1440)]
    #[serde(deserialize_with = "crate::whole_or_none")]
    pub minutes: Option<u32>,
    /// Up to 200 bytes, which are sealed to the owner and the holder.
    pub reason: Option<String>,
    /// The broker that booked it. That is needed only if a modified client has copied the id.
    pub holder: Option<String>,
    /// The day on which it starts now. Only that day is then searched, which is quicker at a busy facility.
    pub day: Option<String>,
    /// The appointment's `version` when it was read. If it has changed since, the move is refused.
    #[schema(maximum = 9007199254740991u64)]
    #[serde(deserialize_with = "crate::whole_or_none")]
    pub replaces: Option<u64>,
}

impl Dock {
    /// Gives the appointment `id` another start, door or length. It keeps its id and its holder. If the move is refused, it stands as it was.
    #[boxed]
    pub async fn move_visit(
        &self,
        id: &str,
        to: &VisitMove,
        request_key: Option<&str>,
    ) -> Result<Saved<Appointment>, Error> {
        let VisitMove { start, door, minutes, reason, holder, day, replaces } = to;
        require!(start.is_some() || door.is_some() || minutes.is_some(), "give a start, a door or minutes");
        let (id, reason, holder) =
            (self.parse_id(id)?, &Load::of_reason(reason.as_deref())?, holder.as_deref());
        let day = day.as_deref().map(parse_day).transpose()?;
        let to = &Destination {
            start: start.as_deref().map(Minute::parse).transpose()?,
            minutes: *minutes,
            door: door.as_deref().map(|door| Name::new("door", door)).transpose()?,
        };
        let place = (to.start.map(Minute::since_epoch), minutes, to.door.as_ref().map(Name::folded));
        let parsed = (
            "move visit",
            self.id.folded(),
            id.to_string(),
            place,
            reason,
            holder.map(Load::folded),
            replaces,
        );
        let ask = Ask::of(request_key, &parsed)?;
        let ask = &if reason.is_some() { ask.sealing() } else { ask };

        let sighted = &self.locate_for(ask, id, holder, day).await?;
        let body = |tx: Tx| async move {
            let snapshot = &tx.snapshot();
            let story = &self.story(snapshot, id, sighted.as_ref().map_err(Error::clone)?).await?;
            // These are read now, so that nothing can fail once the move is saved.
            let (old, load) = self.freight.open_one(story.newest(), snapshot).await?;
            let holder = self.freight.name_of(old.holder).await?;
            let rule: Decide<_> = &|attempt| attempt.move_visit(story, to, (*replaces, reason.as_ref()));
            let Decision { value, stored } = self.freight.loader(&tx).decide(ask, rule).await?;
            Ok(Decision { value: (value, load, holder), stored })
        };
        let resource = &self.freight.own_resource(&self.id, Kind::Facility);
        match self.freight.write_as_owner(resource, ask, &BY_CLAIMS, body).await? {
            Written::Now((placing, load, holder), receipt) => {
                let mut saved = placing.saved(receipt.as_deref(), 0, load)?;
                let reason = reason.as_ref().map(|it| it.load.clone());
                saved.value = Appointment { reason, ..saved.value }.into_visit_of(holder);
                Ok(saved)
            }
            Written::Earlier(stored, marker) => {
                let nth: usize = serde_json::from_slice(&stored).map_err(|_| ask.planted())?;
                let look_up = async {
                    let snapshot = &self.freight.at_least(marker.height).snapshot().await?;
                    // A rival may have copied the id since the move was saved.
                    let stories = self.stories(snapshot, sighted.clone()?).await?;
                    let story = stories.iter().find(|it| nth <= it.last() && to.is_met_by(&it.revision(nth)));
                    let story = story.ok_or_else(|| self.no_visit(&id.to_string()))?;
                    let (first, load, holder) = self.opened(snapshot, story.revision(nth)).await?;
                    let value = first.show(load).into_visit_of(holder);
                    let (newest, load, holder) = self.opened(snapshot, story.newest()).await?;
                    let now = newest.check(load, self.freight.now()).into_visit_of(holder);
                    let current = (now.version != value.version || now.stranded.is_some()).then_some(now);
                    Ok::<_, Error>(Saved { current, ..Saved::earlier(value, marker.height) })
                };
                Box::pin(look_up).await.map_err(|trouble| ask.unverified(trouble))
            }
        }
    }

    /// `placed` with its load and its holder's name.
    async fn opened(
        &self,
        snapshot: &Snapshot,
        placed: Placed,
    ) -> Result<(Placed, Option<Load>, String), Error> {
        let holder = self.freight.name_of(placed.holder).await?;
        let (placed, load) = self.freight.open_one(placed, snapshot).await?;
        Ok((placed, load, holder))
    }
}
