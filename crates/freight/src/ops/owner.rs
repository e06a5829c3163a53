//! Who owns a name. A deed says so for good, and the present state alone proves it.
//!
//! Version 1 kept a deed beside each plan and each run, and the owner wrote the earlier of the two. Those rows are frozen.
//! A facility that has them needs no new deed, and a run that has them keeps its owner whoever comes to own its trailer.

use client::Snapshot;
use proofs::claims::Page;
use proofs::row::Row;
use proofs::{Key, Value};

use crate::model::name::Name;
use crate::model::old_keys;
use crate::model::title::{Title, name_of};
use crate::ops::frozen::Era;
use crate::{Error, Freight};

/// The deed that is due to the holder of the imported `row`, if that is a plan or a run of version 1. It has no value if
/// `row` has none.
pub fn deed_for(row: &Row) -> Option<Row> {
    let value = || row.value.as_ref().and(Value::new("{}").ok());
    old_keys::has_deed(&row.key).then(|| Row {
        key: old_keys::deed_key(&row.key),
        value: value(),
        ..row.clone()
    })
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

/// Where version 1 kept the plan of the facility `id`.
pub fn plan_key(id: &str) -> Result<Key, Error> {
    Ok(old_keys::plan_key(&Name::new("facility", id)?))
}

/// Whether version 1 kept the deed of a facility or a run under `key`.
pub fn is_deed(key: &Key) -> bool {
    key.as_str()
        .strip_suffix("/deed")
        .is_some_and(|owned| Key::new(owned).is_ok_and(|owned| old_keys::has_deed(&owned)))
}

/// Whether `key` may say who owns a facility or a run under version 1. Whoever takes it next reads the loads booked there.
pub fn confers_ownership(key: &Key) -> bool {
    matches!(
        Vec::from_iter(key.as_str().split('/'))[..],
        ["facility", _] | ["facility", _, "plan"] | ["space", _, _]
    ) || is_deed(key)
}
