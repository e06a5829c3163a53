//! A page has only the start of a long note, which tells its kind. A story needs the rest, which is in the holder's copy.

use std::collections::{BTreeMap, BTreeSet};

use async_recursion::async_recursion as boxed;
use client::Snapshot;
use proofs::claims::{Entry, Resource};

use crate::Error;
use crate::model::notice::Notice;
use crate::model::remark::Remark;

/// Makes whole those of the `amendments` at `resource` that are notices or remarks.
#[boxed]
pub async fn complete(
    snapshot: &Snapshot,
    resource: &Resource,
    mut amendments: Vec<&mut Entry>,
) -> Result<(), Error> {
    amendments.retain(|it| {
        it.may_be_cut() && (Notice::in_entry(it).is_some() || Remark::valid_in(it, resource.owner).is_some())
    });
    if amendments.is_empty() {
        return Ok(());
    }
    let keys = Vec::from_iter(BTreeSet::from_iter(amendments.iter().map(|it| it.copy_key(resource))));
    let rows = Box::pin(snapshot.rows(&keys)).await?;
    let copies = rows.iter().flatten().filter_map(Entry::parse_copy);
    let copies = BTreeMap::from_iter(copies.map(|(_, copy)| (copy.position, copy)));
    for entry in amendments {
        if let Some(copy) = copies.get(&entry.position) {
            entry.clone_from(copy);
        }
    }
    Ok(())
}
