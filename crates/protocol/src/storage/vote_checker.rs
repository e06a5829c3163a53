//! Checks a header's votes when someone asks for them, if this peer took the header on a later one's strength.
//!
//! A peer never shows votes that it has not checked, since whoever finds them false takes it for a liar.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use proofs::pool::Pool;
use proofs::{CertifiedHeader, Epoch};

use super::record::BlockStoreItem;
use crate::Stored;

/// It reads the disk and checks signatures, so it belongs in a job.
pub struct VoteChecker<'a> {
    stored: &'a Stored,
    pools: BTreeMap<Epoch, Arc<Pool>>,
    /// The headers that were checked, sealed or else without votes. Once these are persisted, none is checked again.
    pub checked: Vec<BlockStoreItem>,
}

impl<'a> VoteChecker<'a> {
    /// `pool` is one that is at hand. Any other is read from the block store, and has its keys decoded anew.
    pub fn new(stored: &'a Stored, pool: Arc<Pool>) -> Self {
        Self { stored, pools: [(pool.epoch(), pool)].into(), checked: Vec::new() }
    }

    /// `header` with votes that can be shown, unless this peer has none or was sent false ones.
    pub fn seal(&mut self, mut header: CertifiedHeader) -> Option<CertifiedHeader> {
        if !header.is_sealed() {
            header = self.stored.header(header.height).unwrap_or(header);
        }
        if let Some(claim) = header.unchecked() {
            let pool = match self.pools.entry(header.epoch) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(unknown) => unknown.insert(self.stored.pool(header.epoch)?),
            };
            header = claim.verify(pool).unwrap_or(header);
            self.checked.push(BlockStoreItem::Header(Box::new(header.sealed().clone())));
        }
        Some(header).filter(CertifiedHeader::is_sealed)
    }
}
