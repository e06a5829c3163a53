//! The owner of a facility or a run, as its deeds show.

use proofs::claims::{Deed, Kind, Page, Resource};
use proofs::row::Row;
use proofs::{BrokerId, Height, Key, Position};

use crate::Error;
use crate::model::name::Name;
use crate::model::old_keys;

/// The value of an imported deed whose export could not show who first wrote it.
pub const DOUBTED: &[u8] = br#"{"doubted":true}"#;

/// Whose resource a name stands for.
#[derive(Clone)]
pub struct Title {
    pub id: Name,
    pub resource: Resource,
    /// Whether any row gives the name an owner. Otherwise the reader stands in for one.
    pub is_recorded: bool,
    /// Whether version 1 gave the facility or the run to this owner.
    pub is_old: bool,
    /// The plan or the run that this owner had under version 1.
    pub old_plan: Option<Row>,
    /// The writer of version 1's deed, if that is later than this owner's plan or run. Either may be a rival that would read
    /// the loads, so nothing is booked there until the owner has shown that it is the maker, by saving again.
    pub contested_by: Option<BrokerId>,
    /// Where this owner's earliest row of version 1 was written, and whether an import has doubted the deed.
    pub since: Option<(Position, bool)>,
}

impl Title {
    /// The deed, and then version 1's plan and deed, of a facility or of a trailer's run on one page.
    pub fn keys(id: &Name, run: Option<Page>) -> [Key; 3] {
        let old = run.map_or_else(|| old_keys::plan_key(id), |page| old_keys::run_key(id, page));
        [name_of(id, run).deed_key(), old.clone(), old_keys::deed_key(&old)]
    }

    /// Stands in where no one owns the name yet.
    pub fn unrecorded(id: Name, resource: Resource) -> Self {
        Self {
            id,
            resource,
            is_recorded: false,
            is_old: false,
            old_plan: None,
            contested_by: None,
            since: None,
        }
    }

    /// `rows` are those of [`Self::keys`], or only the first in a log that has no rows of version 1.
    pub fn new(id: &Name, run: Option<Page>, rows: &[Option<Row>]) -> Option<Self> {
        let row = |place: usize| rows.get(place)?.as_ref();
        let earlier = row(2).into_iter().chain(row(1)).min_by_key(|row| row.position);
        let old_owner = earlier.map(|row| row.writer.broker);
        let new_owner = row(0).and_then(Deed::parse).map(|Deed(resource)| resource.owner);
        let owner = if run.is_some() { old_owner.or(new_owner) } else { new_owner.or(old_owner) }?;
        let is_old = old_owner == Some(owner);
        let old_plan = row(1).filter(|plan| is_old && plan.writer.broker == owner).cloned();
        let contested_by = row(2).map(|deed| deed.writer.broker).filter(|writer| is_old && *writer != owner);
        let is_doubted =
            row(2).and_then(|deed| deed.value.as_ref()).is_some_and(|it| it.as_bytes() == DOUBTED);
        Some(Self {
            id: id.clone(),
            resource: Resource { name: name_of(id, run), owner },
            is_recorded: true,
            is_old,
            old_plan,
            contested_by,
            since: earlier.filter(|_| is_old).map(|row| (row.position, is_doubted)),
        })
    }

    /// Its owner, and then any rival for the name.
    pub fn parties(&self) -> [BrokerId; 2] {
        [self.resource.owner, self.contested_by.unwrap_or(self.resource.owner)]
    }

    /// Whether its rows leave it open that another broker than its owner made it.
    pub fn may_have_other_maker(&self) -> bool {
        !self.is_old || self.contested_by.is_some()
    }

    /// Whether it is contested, and the `plan` in force is still version 1's.
    pub fn is_contested(&self, plan: Option<&Row>) -> bool {
        self.contested_by.is_some() && plan == self.old_plan.as_ref()
    }

    /// Whether a cell or a pallet that was `written` then may be older than this owner's hold on the name. An import from
    /// version 1 keeps no order, and doubts the deed instead. Any other doubt is ignored, since a restore can add one.
    pub fn has_inherited(&self, written: Position) -> bool {
        self.since.is_none_or(|(since, is_doubted)| {
            block(written) <= block(since) && (since != Position::default() || is_doubted)
        })
    }
}

/// Orders frozen rows. A restore keeps such a row's height as its index, and nothing of its order within a block.
pub fn block(at: Position) -> (Height, u32) {
    (at.height, if at.height == Height(0) { at.index } else { 0 })
}

/// Why the bookings at a facility or on a trailer are stranded, once its owner has left or been expelled.
pub fn why_abandoned(id: &Name) -> String {
    format!("the owner of {id} is no longer in the federation")
}

pub fn name_of(id: &Name, run: Option<Page>) -> proofs::claims::Name {
    id.of_kind(if run.is_some() { Kind::Trailer } else { Kind::Facility })
}

pub fn contested(what: String, [owner, rival]: [String; 2]) -> Error {
    Error::Conflict(format!(
        "{owner} saved {what} under protocol version 1, and {rival} has taken its name. Ask {owner} to save it again"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Otherwise a restore would undo an eviction, after the door had been sold again.
    #[test]
    fn a_restore_that_doubts_a_deed_changes_nothing_that_is_inherited() {
        let id = Name::new("facility", "F").unwrap();
        let title = Title::unrecorded(id.clone(), Resource { name: name_of(&id, None), owner: BrokerId(0) });
        let at = |height, index| Position { height: Height(height), index };
        let before = Title { since: Some((at(7, 1), false)), ..title.clone() };
        let after = Title { since: Some((at(0, 7), true)), ..title };
        for (height, index) in [(6, 0), (7, 0), (7, 2), (8, 0)] {
            assert_eq!(
                before.has_inherited(at(height, index)),
                after.has_inherited(at(0, height as u32)),
                "{height}"
            );
        }
    }
}
