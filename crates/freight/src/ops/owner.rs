//! Who owns a name. A deed says so for good, and the present state alone proves it.
//!
//! Version 1 kept a deed beside each plan and each run, whose writer is the owner. Those rows are frozen. A facility that
//! has them needs no new deed, and a run that has them keeps its owner whoever comes to own its trailer.

use client::Snapshot;
use proofs::claims::{Deed, Kind, Page, Resource};
use proofs::row::Row;
use proofs::{Key, Value};

use crate::model::name::Name;
use crate::ops::frozen::{self, Era};
use crate::{Error, Freight};

/// Whose resource a name stands for.
#[derive(Clone)]
pub struct Title {
    pub id: Name,
    pub resource: Resource,
    /// Whether version 1 gave the facility or the run to this owner.
    pub is_old: bool,
    /// The plan or the run that this owner had under version 1.
    pub old_plan: Option<Row>,
    /// Whether version 1's deed is later than another broker's plan or run. Nothing is booked there, since its writer may
    /// be a rival that would read the loads.
    pub is_contested: bool,
}

impl Title {
    /// The deed, and then version 1's plan and deed, of a facility or of a trailer's run on one page.
    pub fn keys(id: &Name, run: Option<Page>) -> [Key; 3] {
        let old = run.map_or_else(|| frozen::plan_key(id), |page| frozen::run_key(id, page));
        [name_of(id, run).deed_key(), old.clone(), frozen::deed_key(&old)]
    }

    /// Stands in where no one owns the name yet.
    pub fn unrecorded(id: Name, resource: Resource) -> Self {
        Self { id, resource, is_old: false, old_plan: None, is_contested: false }
    }

    /// `rows` are those of [`Self::keys`], or only the first in a log that has no rows of version 1.
    pub fn new(id: &Name, run: Option<Page>, rows: &[Option<Row>]) -> Option<Self> {
        let row = |place: usize| rows.get(place)?.as_ref();
        let old_owner = row(2).or(row(1)).map(|row| row.writer.broker);
        let new_owner = row(0).and_then(Deed::parse).map(|Deed(resource)| resource.owner);
        let owner = if run.is_some() { old_owner.or(new_owner) } else { new_owner.or(old_owner) }?;
        let is_old = old_owner == Some(owner);
        let old_plan = row(1).filter(|plan| is_old && plan.writer.broker == owner).cloned();
        let is_late =
            |(plan, deed): (&Row, &Row)| plan.writer.broker != owner && plan.position < deed.position;
        let is_contested = is_old && row(1).zip(row(2)).is_some_and(is_late);
        Some(Self {
            id: id.clone(),
            resource: Resource { name: name_of(id, run), owner },
            is_old,
            old_plan,
            is_contested,
        })
    }
}

fn name_of(id: &Name, run: Option<Page>) -> proofs::claims::Name {
    id.of_kind(if run.is_some() { Kind::Trailer } else { Kind::Facility })
}

/// The deed that is due to the holder of the imported `row`, if that is a plan or a run of version 1. It has no value if
/// `row` has none.
pub fn deed_for(row: &Row) -> Option<Row> {
    let value = || row.value.as_ref().and(Value::new("{}").ok());
    frozen::has_deed(&row.key).then(|| Row { key: frozen::deed_key(&row.key), value: value(), ..row.clone() })
}

impl Freight {
    /// The owner of the facility `id`, or of the trailer `id`'s run on the page `run`.
    pub(crate) async fn title(
        &self,
        snapshot: &Snapshot,
        id: &Name,
        run: Option<Page>,
    ) -> Result<Option<Title>, Error> {
        Ok(self.titles(snapshot, std::slice::from_ref(id), run).await?.remove(0))
    }

    /// Fails if `title`, which is that of `what`, is contested.
    pub(crate) async fn check_uncontested(
        &self,
        title: &Title,
        what: impl FnOnce() -> String,
    ) -> Result<(), Error> {
        if !title.is_contested {
            return Ok(());
        }
        let (what, rival) = (what(), self.name_of(title.resource.owner).await?);
        Err(Error::Conflict(format!(
            "another broker made {what}, and {rival} has taken its name. It needs another name"
        )))
    }

    /// The owners of many names, in one round of reads at most.
    pub(crate) async fn titles(
        &self,
        snapshot: &Snapshot,
        ids: &[Name],
        run: Option<Page>,
    ) -> Result<Vec<Option<Title>>, Error> {
        let known = &self.known().titles;
        let recall = |id: &Name| Some(Title { id: id.clone(), ..known.get(&(name_of(id, run), run))? });
        let mut titles = Vec::from_iter(ids.iter().map(recall));
        let unknown = Vec::from_iter(ids.iter().zip(&mut titles).filter(|(_, title)| title.is_none()));
        let each = if self.era(snapshot) == Era::OnlyClaims { 1 } else { 3 };
        let keys =
            Vec::from_iter(unknown.iter().flat_map(|(id, _)| Title::keys(id, run).into_iter().take(each)));
        let rows = snapshot.rows(&keys).await?;
        for ((id, title), rows) in unknown.into_iter().zip(rows.chunks(each)) {
            *title = Title::new(id, run, rows);
            if let Some(title) = title.as_ref().filter(|_| self.era(snapshot) != Era::Unfrozen) {
                known.put((name_of(id, run), run), title.clone());
            }
        }
        Ok(titles)
    }
}
