//! What names mean: who owns a resource's name, and which lane a door's name stands for.

use std::collections::BTreeMap;

use super::keys::{COUNTED_LANES, LABEL_END, LANES, LISTED, Reading, RowName};
use super::{Label, Lane, Name, Namings, Page, Resource};
use crate::BrokerId;
use crate::codec::decode;
use crate::row::Row;

/// Says whose resource a name means.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Deed(pub Resource);

/// A row that lists a plan. Any broker can list its own resource of any name, so check it against the name's owner.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listing {
    pub resource: Resource,
    pub page: Option<Page>,
}

/// Only the earliest naming of each name, and of each lane, counts. So no plan can change what a claim covers.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LaneNames {
    lanes: BTreeMap<Label, Lane>,
    names: BTreeMap<Lane, Label>,
}

impl Deed {
    pub fn parse(row: &Row) -> Option<Self> {
        let name = Reading(row.key.as_str()).name().filter(|name| name.deed_key() == row.key)?;
        Some(Self(Resource { name, owner: decode(row.value.as_ref()?.as_bytes()).ok()? }))
    }
}

impl Listing {
    /// From version 3 on, seats write no longer listing, since everyone who lists must fetch it.
    pub const BYTES_MAX: usize = 640;

    pub fn parse(row: &Row) -> Option<Self> {
        let (mut folder, (label, owner)) =
            (Reading(row.key.split().0), row.key.name().split_once(LABEL_END)?);
        let name = Name::new(folder.text(LISTED)?.kind()?, label)?;
        let (resource, page) = (Resource { name, owner: BrokerId(Reading(owner).number()?) }, folder.page());
        (resource.listing_key(page) == row.key).then_some(Self { resource, page })
    }
}

impl LaneNames {
    /// From version 3 on, seats put only so many names in a row, so the rows that count have under a megabyte.
    pub(super) const PER_ROW: usize = 8;
    /// Only so many of those rows count. Each that an honest owner writes names a new lane, so it never writes more.
    pub const COUNTED_ROWS: usize = Lane::COUNT;

    /// `old` are the doors of version 1's frozen plan, which are the first lanes. `rows` must include all of one
    /// resource's [`Resource::lane_names`] that count, in any order.
    pub fn new<'a>(old: impl IntoIterator<Item = Label>, rows: impl IntoIterator<Item = &'a Row>) -> Self {
        let (mut earlier, mut counted, mut all) = (BTreeMap::new(), BTreeMap::new(), Self::default());
        for row in rows {
            if let Some(name) = RowName::parse(row.key.name()).filter(|name| name.group == COUNTED_LANES) {
                counted.insert(name.position, row);
            } else if let Some(position) =
                Reading(row.key.name()).text(LANES).and_then(|it| it.position(false))
            {
                earlier.insert(position, row);
            }
        }
        let rows = earlier.into_values().chain(counted.into_values().take(Self::COUNTED_ROWS));
        let namings = rows.filter_map(|row| decode::<Namings>(row.value.as_ref()?.as_bytes()).ok());
        Lane::all().zip(old).chain(namings.flatten()).for_each(|(lane, name)| all.name(lane, name));
        all
    }

    fn name(&mut self, lane: Lane, name: Label) {
        if !self.lanes.contains_key(&name) && !self.names.contains_key(&lane) {
            self.lanes.insert(name.clone(), lane);
            self.names.insert(lane, name);
        }
    }

    pub fn lane(&self, name: &Label) -> Option<Lane> {
        self.lanes.get(name).copied()
    }

    pub fn label(&self, lane: Lane) -> Option<&Label> {
        self.names.get(&lane)
    }

    /// Gives the lowest unnamed lanes to those of `names` that have none, and returns what to publish. There is nothing
    /// if the resource has run out of lanes, or the names are too many for one plan.
    pub fn extend(&mut self, names: impl IntoIterator<Item = Label>) -> Option<Namings> {
        let (mut new, mut lanes) = (Vec::new(), Lane::all());
        for name in names {
            if self.lane(&name).is_none() {
                let lane = lanes.find(|lane| self.label(*lane).is_none())?;
                self.name(lane, name.clone());
                new.push((lane, name));
            }
        }
        Namings::new(new).ok()
    }
}
