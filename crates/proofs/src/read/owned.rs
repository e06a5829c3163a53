//! A scan of whichever resource a name's deed points to, for a reader that does not know the owner yet.
//!
//! The reader spells its ranges in any one of the name's resources. The keeper and the reader each put the owner's folder
//! in its place, and add the deed itself in front. So the proof passes only if its deed is true and its rows are that owner's.

use super::{KeyRange, Scan, ScanProof, View};
use crate::claims::{Deed, Resource};
use crate::filter::Probe;
use crate::row::{Path, Row};
use crate::tree::BadRows;
use crate::{Folder, Key};

impl View<'_> {
    /// The newest write to `key`, unproved.
    fn newest(&self, key: &Key) -> Result<Option<Row>, BadRows> {
        let path = Path::of(key);
        let probe = Probe::of_key(key.as_str().as_bytes(), &path);
        let mut admitting = self.unfolded().iter().rev().filter(|(_, run)| run.may_hold(probe));
        let mut newest = admitting.find_map(|(_, run)| run.within(path.span()).next()?.1.to_row());
        if newest.is_none() {
            self.rows.scan(path.span(), &mut |kept| newest.replace(kept.row).is_some())?;
        }
        Ok(newest)
    }
}

impl Scan {
    /// The key of the deed that decides whether the first range's resource counts.
    fn deed_key(&self) -> Option<Key> {
        Some(Resource::of_folder(self.ranges()[0].0.folder.as_str())?.name.deed_key())
    }

    /// The deed at `key`, and these ranges in the resource that its row names, if there is such a row.
    fn with_deed(&self, key: &Key, deed: Option<&Row>) -> Option<Self> {
        let owned = deed.filter(|row| row.key == *key).and_then(Deed::parse).map(|Deed(it)| it.folder());
        let moved = |folder: Folder| {
            self.ranges().iter().map(move |(range, _)| KeyRange { folder: folder.clone(), ..range.clone() })
        };
        let ranges = [KeyRange::only(key)].into_iter().chain(owned.into_iter().flat_map(moved));
        Self::new(ranges.map(|range| (range, None)).collect())
    }

    /// What a keeper proves when it is asked to follow the deed. There is none unless the ranges suit one resource.
    pub fn following_deed_in(&self, view: View) -> Result<Option<Self>, BadRows> {
        let Some(key) = self.deed_key() else { return Ok(None) };
        Ok(self.with_deed(&key, view.newest(&key)?.as_ref()))
    }

    /// What the reader must check that keeper's `proof` against.
    pub fn following_deed_of(&self, proof: &ScanProof) -> Option<Self> {
        self.with_deed(&self.deed_key()?, proof.rows.first())
    }
}
