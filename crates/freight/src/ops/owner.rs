//! Who owns a name. A deed says so for good, and the present state alone proves it.
//!
//! Version 1 kept a deed beside each plan and each run, and the owner wrote the earlier of the two. Those rows are frozen.
//! A facility that has them needs no new deed, and a run that has them keeps its owner whoever comes to own its trailer.

use client::Snapshot;
use proofs::claims::{Deed, Kind, Page, Resource};
use proofs::row::Row;
use proofs::{BrokerId, Key, Position, Value};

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
    /// The writer of version 1's deed, if that is later than this owner's plan or run. Either may be a rival that would read
    /// the loads, so nothing is booked there until the owner has shown that it is the maker, by saving again.
    pub contested_by: Option<BrokerId>,
    /// Where this owner's earliest row of version 1 was written, and whether an import has doubted the deed.
    since: Option<(Position, bool)>,
}

impl Title {
    /// The deed, and then version 1's plan and deed, of a facility or of a trailer's run on one page.
    pub fn keys(id: &Name, run: Option<Page>) -> [Key; 3] {
        let old = run.map_or_else(|| frozen::plan_key(id), |page| frozen::run_key(id, page));
        [name_of(id, run).deed_key(), old.clone(), frozen::deed_key(&old)]
    }

    /// Stands in where no one owns the name yet.
    pub fn unrecorded(id: Name, resource: Resource) -> Self {
        Self { id, resource, is_old: false, old_plan: None, contested_by: None, since: None }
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
            row(2).and_then(|deed| deed.value.as_ref()).is_some_and(|it| it.as_bytes() == frozen::DOUBTED);
        Some(Self {
            id: id.clone(),
            resource: Resource { name: name_of(id, run), owner },
            is_old,
            old_plan,
            contested_by,
            since: earlier.filter(|_| is_old).map(|row| (row.position, is_doubted)),
        })
    }

    /// Whether a cell or a pallet that was `written` then may be older than this owner's hold on the name. An import from
    /// version 1 keeps no order, and doubts the deed instead.
    pub fn has_inherited(&self, written: Position) -> bool {
        self.since.is_none_or(|(since, is_doubted)| {
            let order = frozen::block(written).cmp(&frozen::block(since));
            order.is_lt() || order.is_eq() && is_doubted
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

    /// Fails if `title`, which is that of `what`, is contested, and the `plan` in force is still version 1's.
    pub(crate) async fn check_uncontested(
        &self,
        title: &Title,
        plan: Option<&Row>,
        what: impl FnOnce() -> String,
    ) -> Result<(), Error> {
        let Some(rival) = title.contested_by.filter(|_| plan == title.old_plan.as_ref()) else {
            return Ok(());
        };
        let (what, owner, rival) =
            (what(), self.name_of(title.resource.owner).await?, self.name_of(rival).await?);
        Err(Error::Conflict(format!(
            "{owner} saved {what} under protocol version 1, and {rival} has taken its name. Ask {owner} to save it again"
        )))
    }

    /// The owners of many names, in one round of reads at most.
    pub(crate) async fn titles(
        &self,
        snapshot: &Snapshot,
        ids: &[Name],
        run: Option<Page>,
    ) -> Result<Vec<Option<Title>>, Error> {
        let mut titles = Vec::from_iter(ids.iter().map(|id| self.known_title(id, run)));
        let unknown = Vec::from_iter(ids.iter().zip(&mut titles).filter(|(_, title)| title.is_none()));
        let each = if self.era(snapshot) == Era::OnlyClaims { 1 } else { 3 };
        let keys =
            Vec::from_iter(unknown.iter().flat_map(|(id, _)| Title::keys(id, run).into_iter().take(each)));
        let rows = snapshot.rows(&keys).await?;
        for ((id, title), rows) in unknown.into_iter().zip(rows.chunks(each)) {
            *title = self.learn_title(snapshot, id, run, rows);
        }
        Ok(titles)
    }

    pub(crate) fn known_title(&self, id: &Name, run: Option<Page>) -> Option<Title> {
        Some(Title { id: id.clone(), ..self.known().titles.get(&(name_of(id, run), run))? })
    }

    /// [`Title::new`], for `rows` that `snapshot` has read. The title is kept if it can no longer change.
    pub(crate) fn learn_title(
        &self,
        snapshot: &Snapshot,
        id: &Name,
        run: Option<Page>,
        rows: &[Option<Row>],
    ) -> Option<Title> {
        let title = Title::new(id, run, rows)?;
        if self.era(snapshot) != Era::Unfrozen {
            self.known().titles.put((name_of(id, run), run), title.clone());
        }
        Some(title)
    }
}
