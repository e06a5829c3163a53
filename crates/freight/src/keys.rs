//! Where everything is stored. docs/freight.md has the same layout as a table.
//!
//! A facility's plan and cells share one folder, and so one shard: a booking reads them with one proof, a day is a
//! range of that folder, and one watch follows the whole facility.

use jiff::civil::Date;
use proofs::{Folder, Key};

use crate::Error;
use crate::name::{Id, Name};
use crate::time::{Minute, parse_day};

/// The namespaces that a federation must declare as held.
pub const NAMESPACES: [&str; 2] = ["facility", "space"];

fn key(text: String) -> Key {
    Key::new(&text).expect("names are short and printable")
}

fn folder(text: String) -> Folder {
    Folder::new(&text).expect("names are short and printable")
}

pub fn facilities() -> Folder {
    folder("facility/".into())
}

/// A facility's line in the list of all facilities.
pub fn facility_entry(facility: &Name) -> Key {
    key(format!("facility/{}", facility.folded()))
}

pub fn facility(facility: &Name) -> Folder {
    folder(format!("facility/{}/", facility.folded()))
}

pub fn plan(facility: &Name) -> Key {
    key(format!("facility/{}/plan", facility.folded()))
}

/// Where the plan of the facility `id` lies.
pub fn plan_key(id: &str) -> Result<Key, Error> {
    Ok(plan(&Name::new("facility", id)?))
}

pub fn cell(facility: &Name, door: &Name, start: Minute) -> Key {
    key(format!("{} {}", before_cells(facility, start), door.folded()))
}

/// Sorts after every cell that starts before `start`, and before all the rest.
pub fn before_cells(facility: &Name, start: Minute) -> Key {
    key(format!("facility/{}/{}", facility.folded(), start.in_key()))
}

/// The door and the time that `key` stands for, if `key` is exactly what [`cell`] would make of them.
pub fn parse_cell(facility: &Name, key: &Key) -> Option<(Name, Minute)> {
    let (start, door) = key.name().split_once(' ')?;
    let (door, start) = (Name::new("door", door).ok()?, Minute::stored(start)?);
    (cell(facility, &door, start) == *key).then_some((door, start))
}

pub fn trailer_runs(day: Date) -> Folder {
    folder(format!("space/{day}/"))
}

pub fn trailer_run(trailer: &Name, day: Date) -> Key {
    key(format!("space/{day}/{}", trailer.folded()))
}

pub fn pallet(run: &Key, position: u16) -> Key {
    key(format!("{run}/{position:04}"))
}

/// The row that says who first made the plan or the run under `owned`.
pub fn deed(owned: &Key) -> Key {
    key(format!("{owned}/deed"))
}

/// Whether `key` is exactly what [`plan`] or [`trailer_run`] makes.
pub fn has_deed(key: &Key) -> bool {
    let is_name = |text| Name::new("key", text).is_ok_and(|name| name.folded() == text);
    match Vec::from_iter(key.as_str().split('/'))[..] {
        ["facility", facility, "plan"] => is_name(facility),
        ["space", day, trailer] => {
            parse_day(day).is_ok_and(|date| date.to_string() == day) && is_name(trailer)
        }
        _ => false,
    }
}

fn is_deed(key: &Key) -> bool {
    key.as_str()
        .strip_suffix("/deed")
        .is_some_and(|owned| Key::new(owned).is_ok_and(|owned| has_deed(&owned)))
}

/// Whether `key` may be one whose holder owns a facility or a run. Whoever takes it next reads the loads booked there.
pub fn confers_ownership(key: &Key) -> bool {
    matches!(
        Vec::from_iter(key.as_str().split('/'))[..],
        ["facility", _] | ["facility", _, "plan"] | ["space", _, _]
    ) || is_deed(key)
}

/// The rest lie in a broker's own namespace, where no rival can write.
pub fn appointments(broker: &str) -> Folder {
    folder(format!("@{broker}/.freight/appointments/"))
}

pub fn appointment(broker: &str, id: Id) -> Key {
    key(format!("{}{id}", appointments(broker)))
}

pub fn day(broker: &str, day: Date) -> Folder {
    folder(format!("@{broker}/.freight/days/{day}/"))
}

pub fn day_entry(broker: &str, on: Date, id: Id) -> Key {
    key(format!("{}{id}", day(broker, on)))
}

/// Whether `key` lies where some broker keeps its appointments' records, or their copies.
pub fn is_record(key: &Key) -> bool {
    let own = &key.as_str()[key.namespace().len()..];
    key.namespace().starts_with('@')
        && ["/.freight/appointments/", "/.freight/days/"].iter().any(|folder| own.starts_with(folder))
}

pub fn load(broker: &str, id: Id) -> Key {
    key(format!("@{broker}/.freight/loads/{id}"))
}

/// The seats let only the broker's root key write under `.keys/`.
pub fn seal_to(broker: &str) -> Key {
    key(format!("@{broker}/.keys/seal-to"))
}

pub fn grant(broker: &str, to: proofs::PeerKey) -> Key {
    key(format!("@{broker}/.keys/grants/{to}"))
}
