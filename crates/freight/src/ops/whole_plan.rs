//! A plan that replaces another. A program that knows nothing of limits and types must not remove them by saving its hours.

use serde::Deserialize;
use serde_json::{Value, json};

use crate::model::name::Name;
use crate::model::plan::Schedule;
use crate::typed::{Reading, doors};
use crate::{Error, Freight, Plan};

/// A plan as JSON gives it. It keeps each limit, type or direction that it leaves out, and removes one that is null, false or empty.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "Value")]
pub struct WholePlan {
    pub(crate) plan: Plan,
    /// The names of the fields to remove, in order.
    pub(crate) removes: Vec<String>,
}

impl From<&Plan> for WholePlan {
    fn from(plan: &Plan) -> Self {
        Self { plan: plan.clone(), removes: Vec::new() }
    }
}

impl TryFrom<Value> for WholePlan {
    type Error = serde_json::Error;

    fn try_from(given: Value) -> Result<Self, Self::Error> {
        let (plan, empty) = (Plan::deserialize(&given)?, [json!(null), json!(false), json!({}), json!("")]);
        let removed = given.as_object().into_iter().flatten().filter(|(_, value)| empty.contains(value));
        let mut removes = Vec::from_iter(removed.map(|(name, _)| name.clone()));
        removes.sort();
        Ok(Self { plan, removes })
    }
}

impl WholePlan {
    /// The plan to save in place of `old`.
    pub(crate) fn over(&self, old: Option<&Plan>) -> Plan {
        let directions = old.map(Plan::directions).unwrap_or_default();
        let (mut new, mut old) = (self.plan.clone(), old.map(Plan::rules).unwrap_or_default());
        old.door_types.values_mut().for_each(|doors| doors.retain(|door| new.has_door(door)));
        self.keep("limit_per_day", &mut new.limit_per_day, old.limit_per_day);
        self.keep("min_notice_minutes", &mut new.min_notice_minutes, old.min_notice_minutes);
        self.keep("max_days_ahead", &mut new.max_days_ahead, old.max_days_ahead);
        self.keep("requires_approval", &mut new.requires_approval, old.requires_approval);
        self.keep("door_types", &mut new.door_types, old.door_types);
        self.keep("load_types", &mut new.load_types, old.load_types);
        self.keep("address", &mut new.address, directions.address);
        self.keep("contact", &mut new.contact, directions.contact);
        self.keep("instructions", &mut new.instructions, directions.instructions);
        new
    }

    fn keep<T: Default + PartialEq>(&self, field: &str, new: &mut T, old: T) {
        if *new == T::default() && !self.removes.iter().any(|removed| removed == field) {
            *new = old;
        }
    }
}

impl Plan {
    /// Whether `door` is among its doors, in any spelling.
    pub(crate) fn has_door(&self, door: &str) -> bool {
        let wanted = Name::new("door", door).ok();
        self.doors.iter().any(|listed| Name::new("door", listed).ok() == wanted)
    }
}

impl Freight {
    /// What a request key knows of a plan that was typed for `facility`: its canonical form, by the former reading if it has
    /// one. What is saved is [`Plan::tidied`], once the key has proved unused.
    pub(crate) async fn tidy_plan(
        &self,
        facility: &str,
        plan: &Plan,
        request_key: Option<&str>,
    ) -> Result<Plan, Error> {
        request_key.map(client::RequestKey::parse).transpose()?;
        let is_one_door =
            |door: &String| doors::expand(door, Reading::Former).is_ok_and(|doors| doors == [door.as_str()]);
        let id = Name::new("facility", facility)?;
        let read = |stored: &[String]| {
            let by = |reading| Ok(Schedule::new(id.clone(), plan.read(stored, reading)?)?.plan);
            by(Reading::Former).or_else(|_: Error| by(Reading::Present))
        };
        if plan.doors.iter().all(is_one_door) {
            return read(&[]);
        }
        match Box::pin(self.facility(facility)).await {
            Ok(stored) => read(&stored.doors),
            Err(trouble @ Error::Client(_)) => Err(trouble.under_key(request_key)),
            Err(_) => read(&[]),
        }
    }
}
