//! What a firm's own record says of one stop, and how that compares with an appointment.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::error::require;
use crate::model::ask::{Ask, Parsing};
use crate::model::load::Load;
use crate::model::name::Id;
use crate::model::same::{folded_column, in_one_spelling};
use crate::model::stop::StopName;
use crate::replay::story::Placed;
use crate::rules::order::Order;
use crate::{AppointmentRequest, Details, DetailsText, Error};

/// What a stop is to be: a booking, whose load the path names. Details and private fields that are left out are removed.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StopRequest {
    #[schema(example = "ORD-17")]
    pub facility: String,
    /// RFC 3339, with any offset.
    #[schema(example = "2027-01-04T08:00:00-06:00")]
    pub start: String,
    /// It may be left out if there is a `load_type`.
    #[schema(minimum = 1, maximum = 1440, example = 90)]
    #[serde(default, deserialize_with = "crate::model::number::whole_or_zero")]
    pub minutes: u32,
    /// Without it, any door will do.
    pub door: Option<String>,
    /// Sealed to this broker and the facility's owner.
    #[schema(value_type = Option<Object>)]
    pub details: Option<Details>,
    /// Fields that only this broker can read, such as rates.
    #[schema(value_type = Option<Object>)]
    pub private: Option<Details>,
    /// With it, any start from `start` to this will do.
    pub latest_start: Option<String>,
    /// With it, a new appointment is `held` for so long. Without it, one that is held is confirmed.
    #[schema(minimum = 1, maximum = 604800)]
    #[serde(default, deserialize_with = "crate::whole_or_none")]
    pub hold_seconds: Option<u32>,
    pub load_type: Option<String>,
    /// Move it even if that gives up an approval, or makes a request of a firm booking.
    #[serde(default)]
    pub give_up_approval: bool,
    /// Ask for this time even though the facility's owner has evicted, moved or stranded the appointment that had it. After a
    /// visit that is over, book another.
    #[serde(default)]
    pub rebook: bool,
    /// Book it beside any appointments of its load there that are no stop's, and that it does not describe.
    #[serde(default)]
    pub second_door: bool,
    /// The id of the appointment to adopt, if the stop has none and its load has several there.
    pub adopt: Option<String>,
}

/// What a sync does only if it is asked to.
#[derive(Clone, Copy, Default, Serialize)]
pub struct Consent {
    pub give_up_approval: bool,
    pub rebook: bool,
    pub second_door: bool,
}

/// A request for a stop that has been parsed.
#[derive(Clone)]
pub struct StopOrder {
    pub name: StopName,
    /// As the request spells it.
    pub load: String,
    /// Its load names the stop. A cancelled stop needs one only to find an appointment that it has not adopted.
    pub order: Option<Order>,
    pub is_cancelled: bool,
    pub consent: Consent,
    pub adopt: Option<Id>,
    pub sheet: Option<InSheet>,
}

/// What a row has to go on besides its own request.
#[derive(Clone)]
pub struct InSheet {
    /// The folded names of the sheet's columns. A row leaves alone any field that its sheet has no column for.
    pub columns: Arc<BTreeSet<String>>,
    /// Every stop that the sheet has a row for.
    pub stops: Arc<BTreeSet<StopName>>,
    /// Why the facility and the time that a cancelled row gives cannot be read.
    pub slip: Option<Error>,
    /// Whether its load has a row of another stop that is refused or in doubt, and that may be for the same facility.
    pub is_beside_unread: bool,
    /// The appointments of its load that other rows are about to adopt or cancel.
    pub spoken_for: Vec<Id>,
}

impl StopOrder {
    pub fn cancelling((load, stop): (&str, &str)) -> Result<Self, Error> {
        let (name, (order, consent, adopt, sheet)) = (StopName::new(load, stop)?, Default::default());
        Ok(Self { name, load: load.into(), order, is_cancelled: true, consent, adopt, sheet })
    }

    pub fn parse((load, stop): (&str, &str), request: &StopRequest) -> Result<Self, Error> {
        let StopRequest {
            facility,
            start,
            minutes,
            door,
            details,
            private,
            latest_start,
            hold_seconds,
            load_type,
            give_up_approval,
            rebook,
            second_door,
            adopt,
        } = request.clone();
        let (named, load) = (Self::cancelling((load, stop))?, load.into());
        let booking = AppointmentRequest {
            facility,
            start,
            minutes,
            load,
            door,
            details,
            private,
            latest_start,
            hold_seconds,
            load_type,
        };
        let mut order = Order::parse(&booking, &mut Parsing::under(None))?;
        order.load = order.load.at_stop(Some(stop))?;
        let id = adopt.as_deref().and_then(Id::parse);
        require!(id.is_some() == adopt.is_some(), "`adopt` is the id of an appointment, which has 20 digits");
        let consent = Consent { give_up_approval, rebook, second_door };
        Ok(Self { order: Some(order), is_cancelled: false, consent, adopt: id, ..named })
    }

    /// A stop may get several appointments in its life, so a request key names none.
    pub fn ask<'a>(&self, request_key: Option<&'a str>) -> Result<Ask<'a>, Error> {
        let Self { name, order, is_cancelled, consent, adopt, .. } = self;
        let (order, adopt) = (order.as_ref().map(Order::canonical), adopt.map(Id::digits));
        Ok(Ask::of(request_key, &("sync", name, order, is_cancelled, consent, adopt))?.booking_several())
    }

    /// Whether an appointment with `load` can be this stop's.
    pub fn may_have(&self, load: &Load) -> bool {
        self.name.has_load(load) && !self.name.is_other_than(load)
    }

    /// What takes the place of `old`, if the stop asks for `new`. A sheet's fields keep their spelling, and so do the names of the load and
    /// the stop, once `old` is the stop's.
    pub fn load_after(&self, old: &Load, new: &Load) -> Result<Load, Error> {
        let columns = self.sheet.as_ref().map(|it| &it.columns);
        let merged = |old: Option<&DetailsText>, new: Option<&DetailsText>| {
            let [old, new] = [old, new].map(|it| it.map(DetailsText::parse).unwrap_or_default());
            let Some(columns) = columns else { return new };
            let (its, mut fields): (Details, Details) =
                old.into_iter().partition(|(name, _)| columns.contains(&folded_column(name)));
            let spelled = |name: String| {
                its.keys().find(|it| folded_column(it) == folded_column(&name)).cloned().unwrap_or(name)
            };
            fields.extend(new.into_iter().map(|(name, value)| (spelled(name), value)));
            fields
        };
        let typed = if columns.is_some_and(|it| !it.contains("load_type")) { old } else { new };
        let named = if old.stop.is_some() { old } else { new };
        Load::new(&named.load, Some(&merged(Some(&old.details), Some(&new.details))))?
            .with_private(Some(&merged(old.private.as_ref(), new.private.as_ref())))?
            .of_type(typed.load_type.as_deref())?
            .at_stop(named.stop.as_deref())
    }
}

impl Load {
    /// Whether the two differ at most in their names, and in how their numbers are spelled.
    pub fn has_fields_of(&self, other: &Self) -> bool {
        let fields = |it: &Self| (in_one_spelling(&it.details), it.private.as_ref().map(in_one_spelling));
        self.load_type == other.load_type && fields(self) == fields(other)
    }
}

impl Order {
    /// Whether `placed`, which carries `load`, has a place that this asks for. A plan may change what a type of load needs, and
    /// that binds only an appointment that changes its type.
    pub fn describes(&self, placed: &Placed, load: &Load) -> bool {
        let suits_type = || {
            let Some(plan) = &placed.site.published else { return false };
            self.wanted.fitted(&plan.schedule).is_ok_and(|(minutes, doors)| {
                minutes == Some(placed.span.minutes())
                    && doors.iter().any(|it| plan.schedule.doors[*it] == placed.door)
            })
        };
        *placed.site.id() == self.facility
            && self.wanted.is_met_by(&placed.door, placed.span)
            && (self.load.load_type.is_none() || self.load.load_type == load.load_type || suits_type())
    }
}
