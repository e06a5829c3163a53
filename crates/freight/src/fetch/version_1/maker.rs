//! Who first made a facility or a run under protocol version 1.
//!
//! Version 1 let a stolen key delete a plan and its deed, and a rival then write either or both again. The present rows
//! name that rival as the owner, and only their histories show the maker. No load is sealed to such a rival. A receipt
//! and an import have no histories, so which old bookings it cannot evict follows from the present rows.

use client::Snapshot;
use proofs::claims::Page;
use proofs::read::{ProvenHistory, ProvenRow};
use proofs::registry::Sharing;
use proofs::row::Row;
use proofs::{Height, Key, Value};

use crate::model::name::Name;
use crate::model::old_keys;
use crate::model::title::{DOUBTED, Title};
use crate::replay::frozen::Era;
use crate::state::known::Maker;
use crate::{Error, Freight};

/// Any broker could delete a free key. Version 1 made nothing under a name that had been deleted in this many blocks.
const BLOCKS_SEARCHED_MAX: usize = 32;

/// `deed` as an import keeps it, if a rival may have written both it and its plan anew.
pub fn doubted(deed: Row) -> Row {
    Row { value: Value::new(DOUBTED).ok(), ..deed }
}

pub fn too_often(what: impl std::fmt::Display) -> String {
    format!(
        "{what} was deleted or written anew under protocol version 1, and its maker is not known. It needs another name"
    )
}

impl Freight {
    /// Fails if another broker than the owner of `title` may have made the facility, or the trailer's `run`.
    pub(crate) async fn check_made_by_owner(
        &self,
        snapshot: &Snapshot,
        title: &Title,
        run: Option<Page>,
    ) -> Result<(), Error> {
        let (name, owner) = (&title.resource.name, title.resource.owner);
        Err(Error::Conflict(match self.maker(snapshot, &title.id, run).await? {
            Maker::Broker(maker) if maker != owner => {
                let (maker, holder) = (self.name_of(maker).await?, self.name_of(owner).await?);
                format!(
                    "{name} was made by {maker} and deleted, and {holder} has taken its name. Ask {maker} where to book"
                )
            }
            Maker::Unknown => format!(
                "{}, in case {} has taken its name from that maker",
                too_often(name),
                self.name_of(owner).await?
            ),
            _ => return Ok(()),
        }))
    }

    /// Refuses to save `what`, which is the facility `id` or the trailer's `run`, if another broker made it.
    pub(crate) async fn check_no_other_maker(
        &self,
        snapshot: &Snapshot,
        id: &Name,
        run: Option<Page>,
        what: String,
    ) -> Result<(), Error> {
        match self.maker(snapshot, id, run).await? {
            Maker::Broker(maker) => self.check_owner(what, maker).await,
            Maker::Unknown => Err(Error::Conflict(too_often(what))),
            Maker::NoOne => Ok(()),
        }
    }

    async fn maker(&self, snapshot: &Snapshot, id: &Name, run: Option<Page>) -> Result<Maker, Error> {
        if self.era(snapshot) != Era::Frozen {
            return Ok(Maker::NoOne);
        }
        let [_, places @ ..] = Title::keys(id, run);
        if matches!(self.client().sharing(&places[0]), Some(Sharing::Held { steward: Some(_) })) {
            return Ok(Maker::NoOne);
        }
        if let Some(known) = self.known().makers.get(&places[0]) {
            return Ok(known);
        }
        let (_, maker) = Box::pin(self.find_maker(snapshot, &places)).await?;
        self.known().makers.put(places[0].clone(), maker);
        Ok(maker)
    }

    /// `places` are those of a plan and its deed. Whichever had a value first decides, and in a tie that is the deed.
    /// A known maker comes with the height of that value.
    pub(crate) async fn find_maker(
        &self,
        snapshot: &Snapshot,
        places: &[Key; 2],
    ) -> Result<(Height, Maker), Error> {
        let rows = snapshot.get(places).await?;
        if rows[1].value().is_some_and(|value| value.as_bytes() == DOUBTED) {
            return Ok((Height(0), Maker::Unknown));
        }
        let mut written = Vec::new();
        for row in rows.iter().rev().filter_map(ProvenRow::row) {
            written.push((row, self.client().history(&row.key, row.position.height).await?));
        }
        // A plan whose first writes have been forgotten may be older than any deed that was not imported.
        let is_imported = |history: &ProvenHistory| history.heights().first() == Some(&Height(0));
        if let [(_, deed), (_, plan)] = &written[..]
            && !plan.is_whole()
            && !is_imported(deed)
        {
            return Ok((Height(0), Maker::Unknown));
        }
        let are_restored = written.iter().all(|(row, _)| row.position.height == Height(0));
        // One broker wrote both of a pair that began in one block, so a row that is still its first spares that block.
        written.sort_by_key(|(row, history)| {
            let first = history.heights().first().copied();
            // A restore keeps the order of rows in their indexes.
            let order = if are_restored { row.position.index } else { 0 };
            (first, first > Some(Height(0)) && first != Some(row.position.height), order)
        });
        let mut first = None;
        for (row, history) in written {
            if first.is_none_or(|(made, _)| history.heights().first() < Some(&made)) {
                let its = self.first_holder(row, &history).await?;
                first = first.into_iter().chain(its).min_by_key(|(made, _)| *made);
            }
        }
        Ok(first.unwrap_or((Height(0), Maker::NoOne)))
    }

    /// Who first held the key whose row is now `newest`, and from which height.
    async fn first_holder(
        &self,
        newest: &Row,
        history: &ProvenHistory,
    ) -> Result<Option<(Height, Maker)>, Error> {
        let (heights, unknown) = (history.heights(), Some((Height(0), Maker::Unknown)));
        if !history.is_whole() {
            return Ok(unknown);
        }
        if newest.value.is_some() && heights.first() == Some(&newest.position.height) {
            return Ok(Some((newest.position.height, Maker::Broker(newest.writer.broker))));
        }
        // An imported row is in no block, but only its holder can have been the next to write its key.
        let imported = heights.first().filter(|first| **first == Height(0));
        for height in heights.iter().filter(|height| **height > Height(0)).take(BLOCKS_SEARCHED_MAX) {
            let is_holders = |row: &Row| row.key == newest.key && (imported.is_some() || row.value.is_some());
            if let Some(row) = self.client().any_body(*height).await?.rows(*height).find(is_holders) {
                return Ok(Some((*imported.unwrap_or(height), Maker::Broker(row.writer.broker))));
            }
        }
        Ok(unknown.filter(|_| heights.len() > BLOCKS_SEARCHED_MAX))
    }
}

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
