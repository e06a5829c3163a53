//! The owner of a facility or a run, as its deeds show.

use proofs::claims::{Deed, Kind, Page, Resource};
use proofs::row::Row;
use proofs::{BrokerId, Key};

use crate::model::name::Name;
use crate::model::old_keys;

/// Whose resource a name stands for.
#[derive(Clone)]
pub struct Title {
    pub id: Name,
    pub resource: Resource,
    /// Whether version 1 gave the facility or the run to this owner.
    pub is_old: bool,
    /// The plan or the run that this owner had under version 1.
    pub old_plan: Option<Row>,
    /// The writer of version 1's deed, if that is later than this owner's plan or run. Either may be a rival that would read
    /// the loads, so nothing is booked there until the owner has shown that it is the maker, by saving again.
    pub contested_by: Option<BrokerId>,
}

impl Title {
    /// The deed, and then version 1's plan and deed, of a facility or of a trailer's run on one page.
    pub fn keys(id: &Name, run: Option<Page>) -> [Key; 3] {
        let old = run.map_or_else(|| old_keys::plan_key(id), |page| old_keys::run_key(id, page));
        [name_of(id, run).deed_key(), old.clone(), old_keys::deed_key(&old)]
    }

    /// Stands in where no one owns the name yet.
    pub fn unrecorded(id: Name, resource: Resource) -> Self {
        Self { id, resource, is_old: false, old_plan: None, contested_by: None }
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
        Some(Self {
            id: id.clone(),
            resource: Resource { name: name_of(id, run), owner },
            is_old,
            old_plan,
            contested_by,
        })
    }
}

pub fn name_of(id: &Name, run: Option<Page>) -> proofs::claims::Name {
    id.of_kind(if run.is_some() { Kind::Trailer } else { Kind::Facility })
}
