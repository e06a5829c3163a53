//! What names mean: who owns a resource's name, and which lane a door's name stands for.

use std::collections::BTreeMap;

use super::keys::{LABEL_END, LANES, LISTED, Reading};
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
    pub fn parse(row: &Row) -> Option<Self> {
        let (mut folder, (label, owner)) =
            (Reading(row.key.split().0), row.key.name().split_once(LABEL_END)?);
        let name = Name::new(folder.text(LISTED)?.kind()?, label)?;
        let (resource, page) = (Resource { name, owner: BrokerId(Reading(owner).number()?) }, folder.page());
        (resource.listing_key(page) == row.key).then_some(Self { resource, page })
    }
}

impl LaneNames {
    /// `old` are the doors of version 1's frozen plan, which are the first lanes. `rows` must include all of one
    /// resource's [`Resource::lane_names`], in any order.
    pub fn new<'a>(old: impl IntoIterator<Item = Label>, rows: impl IntoIterator<Item = &'a Row>) -> Self {
        let parse = |row: &Row| {
            let position = Reading(row.key.name()).text(LANES)?.position(false)?;
            Some((position, decode::<Namings>(row.value.as_ref()?.as_bytes()).ok()?))
        };
        let (rows, mut all) = (BTreeMap::from_iter(rows.into_iter().filter_map(parse)), Self::default());
        Lane::all()
            .zip(old)
            .chain(rows.into_values().flatten())
            .for_each(|(lane, name)| all.name(lane, name));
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
