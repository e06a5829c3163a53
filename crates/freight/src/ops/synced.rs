//! What a caller is told of a stop that has been made to match, or would be.

use std::collections::{BTreeMap, BTreeSet};

use proofs::claims::Awards;
use proofs::{Protocol, Time};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use utoipa::ToSchema;

use crate::Appointment;
use crate::error::quoted;
use crate::model::load::Load;
use crate::model::same::in_one_spelling;
use crate::model::time::Minute;
use crate::rules::adoption::Found;
use crate::rules::stop::{Act, After, Intent, StopChange};
use crate::rules::stop_order::StopOrder;

/// What was done to make a stop match.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Synced {
    pub change: StopChange,
    /// The stop's appointment. One that the facility's owner has evicted has no door, and is not booked again unasked.
    pub appointment: Option<Appointment>,
    pub differences: Vec<Difference>,
    /// Whether the stop has just taken an appointment that its load had already.
    pub adopted: bool,
    /// What a dispatcher should know of the appointment, such as what the facility's owner has done to it.
    pub notice: Option<String>,
    /// Whether its appointment is stranded, or is still to be kept at another place that the facility's owner has given it.
    #[serde(skip)]
    pub is_out_of_step: bool,
}

/// One field of a stop's appointment, before and after.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Difference {
    /// As in `start`, `details.Driver` or `private.Rate`.
    pub field: String,
    pub from: Option<String>,
    pub to: Option<String>,
}

impl std::fmt::Display for Difference {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let [from, to] = [&self.from, &self.to].map(|it| it.as_deref().unwrap_or("(none)"));
        write!(f, "{}: {from} -> {to}", self.field)
    }
}

/// Each field, after a number that gives its place in a list.
fn fields(it: &Appointment) -> BTreeMap<(usize, String), Value> {
    let Appointment { facility, start, minutes, door, state, load_type, details, private, .. } = it;
    let own = [
        ("facility", Value::from(&**facility)),
        ("start", (&**start).into()),
        ("minutes", (*minutes).into()),
        ("door", (&**door).into()),
        ("state", state.to_string().into()),
    ];
    let own = own.into_iter().chain(load_type.as_deref().map(|name| ("load_type", name.into())));
    let mut all =
        BTreeMap::from_iter(own.enumerate().map(|(nth, (name, value))| ((nth, name.into()), value)));
    for (group, fields) in [("details", details), ("private", private)] {
        if let Some(Value::Object(fields)) = fields.as_ref().map(in_one_spelling) {
            all.extend(
                fields.into_iter().map(|(name, value)| ((usize::MAX, format!("{group}.{name}")), value)),
            );
        }
    }
    all
}

fn differences(before: &Appointment, after: &Appointment) -> Vec<Difference> {
    let (before, after) = (fields(before), fields(after));
    let text = |value: &Value| value.as_str().map_or_else(|| value.to_string(), Into::into);
    let names = BTreeSet::from_iter(before.keys().chain(after.keys()));
    let changed = names.into_iter().filter(|name| before.get(name) != after.get(name));
    changed
        .map(|name| Difference {
            field: name.1.clone(),
            from: before.get(name).map(text),
            to: after.get(name).map(text),
        })
        .collect()
}

impl Synced {
    /// Of a request that made `change`, and left the stop with `appointment`.
    pub(crate) fn bare(change: StopChange, appointment: Option<Appointment>, adopted: bool) -> Self {
        let notice = appointment.as_ref().filter(|_| change != StopChange::Cancelled).and_then(|it| match (it.state, &it.stranded) {
            (state, Some(why)) if !state.holds_door() => Some(format!(
                "The stop has no door, since {why}. Give it another time, or ask for this one again (`rebook`, `--rebook`)."
            )),
            (_, Some(why)) => Some(format!("It is stranded: {why}.")),
            (state, None) => state.is_mark().then(|| format!("The facility has marked it as {state}.")),
        });
        let is_stranded = |it: &Appointment| it.state.holds_door() && it.stranded.is_some();
        let is_out_of_step = appointment.as_ref().is_some_and(is_stranded);
        Self { change, appointment, differences: Vec::new(), adopted, notice, is_out_of_step }
    }

    /// Of a request for `stop` that is carried out as `decided`, in a block of that `time` and `protocol`. Its first take is number
    /// `nth` among the `grants`.
    pub(crate) fn new(
        stop: &StopOrder,
        (intent, after): &(Intent, After),
        (grants, nth): (Awards, usize),
        (time, protocol): (Time, Protocol),
    ) -> Self {
        let now = Minute::of_block(time);
        let after = match after {
            After::Placing(it) => Some(it.granted(grants, protocol, nth, intent.load().cloned())),
            After::Standing(it) => Some(it.check(intent.load().cloned(), now)),
            After::Gone => intent.cancelled(time),
        };
        let before = intent.before.as_ref().map(|it| it.placed.check(Some(it.load.clone()), now));
        let mut synced = Self::bare(intent.change(), after, intent.is_adopting);
        let mut notices = Vec::from_iter(synced.notice.take());
        match (&intent.act, &before, &stop.order) {
            (Act::Drop, Some(Appointment { id, state, .. }), _) if intent.ending.is_none() => {
                let why = if state.holds_door() { "is over" } else { "had lost its door" };
                notices.push(format!("Nothing was cancelled, since appointment {id} {why}."));
            }
            (Act::Keep(kept), _, Some(order)) if !kept.moves && notices.is_empty() => {
                let found @ Found { placed, load, .. } = &kept.found;
                let is_owners = placed.remarks.is_moved_by_owner || found.is_moved_from(order);
                if !order.describes(placed, load) {
                    synced.is_out_of_step = is_owners && placed.is_awaited(now);
                    notices.push(match is_owners {
                        true => "The facility's owner has moved it, and it stays there.".into(),
                        false => "It has been extended, and stays so.".into(),
                    });
                }
            }
            _ => {}
        }
        // Two loads may differ only so, and this is where their firm would learn that they are taken for one.
        let spelled = intent.before.as_ref().map(|it| &it.load.load);
        let respelled = spelled.filter(|it| Load::folded(it) != Load::folded(&stop.load));
        notices.extend(
            respelled.map(|it| format!("It was booked as load {}, which counts as the same.", quoted(it))),
        );
        notices.extend(intent.beside.iter().map(|Found { placed, load, .. }| match &load.stop {
            Some(other) => format!("The load's stop {} has appointment {} at the same time.", quoted(other), placed.id),
            None => format!(
                "The stop was cancelled before. Its load's appointment {} stands: if that is not needed, cancel it by its id.",
                placed.id
            ),
        }));
        synced.notice = Some(notices.join(" ")).filter(|it| !it.is_empty());
        if let Some((before, after)) = before.as_ref().zip(synced.appointment.as_ref()) {
            synced.differences = differences(before, after);
        }
        synced
    }

    /// Whether the stop wants a door, and the facility's owner has taken that away.
    pub fn has_lost_door(&self) -> bool {
        self.change == StopChange::None && self.appointment.as_ref().is_some_and(|it| !it.state.holds_door())
    }
}
