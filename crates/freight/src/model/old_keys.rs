//! Where protocol version 1 kept freight's rows.

use client::KeyRange;
use jiff::civil::Date;
use jiff::tz::TimeZone;
use proofs::claims::{Label, Page};
use proofs::{Folder, Key};

use crate::model::convert::page_of;
use crate::model::keys::{folder, key};
use crate::model::name::{Id, Name};
use crate::model::time::{Minute, Span};

const PALLETS_MAX: u16 = 1000;

fn day_of(page: Page) -> Date {
    Span::of_claim(page.span()).start.wall_clock(&TimeZone::UTC).date()
}

/// Has each facility's line in the list of all facilities.
pub fn facilities() -> Folder {
    folder("facility/".into())
}

pub fn facility(facility: &Name) -> Folder {
    folder(format!("facility/{}/", facility.folded()))
}

pub fn plan_key(facility: &Name) -> Key {
    key(format!("facility/{}/plan", facility.folded()))
}

/// Sorts after every cell that starts before `start`, and before all the rest.
fn before_cells(facility: &Name, start: Minute) -> Key {
    key(format!("facility/{}/{}", facility.folded(), start.in_key()))
}

pub fn cell_key(facility: &Name, door: &Name, start: Minute) -> Key {
    key(format!("{} {}", before_cells(facility, start), door.folded()))
}

/// The keys between which lie the cells of the pages from one to another.
pub fn around_cells(facility: &Name, [first, last]: [Page; 2]) -> [Key; 2] {
    [first.span().start(), last.span().end()].map(|edge| before_cells(facility, Minute::of_claim(edge)))
}

pub fn runs(page: Page) -> Folder {
    folder(format!("space/{}/", day_of(page)))
}

/// Version 1 took no later day.
pub fn last_run_day() -> Page {
    page_of(Date::constant(9000, 12, 31))
}

/// The day of the run under `key`, if that is exactly what [`run_key`] makes of a day that version 1 took.
pub fn run_day(key: &Key) -> Option<Page> {
    let day = key.as_str().strip_prefix("space/").filter(|_| has_deed(key))?.get(..10)?;
    let day: Date = day.parse().ok()?;
    (day_of(Page::FIRST)..=day_of(last_run_day())).contains(&day).then(|| page_of(day))
}

pub fn run_key(trailer: &Name, page: Page) -> Key {
    key(format!("{}{}", runs(page), trailer.folded()))
}

/// Every position that a run of any size may have had.
pub fn pallet_keys(trailer: &Name, page: Page) -> Vec<Key> {
    let run = run_key(trailer, page);
    (1..=PALLETS_MAX).map(|position| key(format!("{run}/{position:04}"))).collect()
}

pub fn deed_key(owned: &Key) -> Key {
    key(format!("{owned}/deed"))
}

/// Whether `key` is exactly what [`plan_key`] or [`run_key`] makes.
pub fn has_deed(key: &Key) -> bool {
    let is_name = |text| Label::new(text).and_then(|label| Name::of_label(&label)).is_some();
    match Vec::from_iter(key.as_str().split('/'))[..] {
        ["facility", facility, "plan"] => is_name(facility),
        ["space", day, trailer] => {
            day.parse().is_ok_and(|date: Date| date.to_string() == day) && is_name(trailer)
        }
        _ => false,
    }
}

pub fn records(broker: &str) -> Folder {
    folder(format!("@{broker}/.freight/appointments/"))
}

pub fn record_key(broker: &str, id: Id) -> Key {
    key(format!("{}{id}", records(broker)))
}

/// The copies of the records that are filed under `day`.
pub fn records_on(broker: &str, day: Date) -> KeyRange {
    KeyRange::prefix(folder(format!("@{broker}/.freight/days/{day}/")), "")
}

/// Whether `key` lies where some broker kept its appointments' records, or their copies.
pub fn is_record(key: &Key) -> bool {
    let own = &key.as_str()[key.namespace().len()..];
    key.namespace().starts_with('@')
        && ["/.freight/appointments/", "/.freight/days/"].iter().any(|folder| own.starts_with(folder))
}
