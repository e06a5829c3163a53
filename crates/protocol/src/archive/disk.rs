//! Reading an archivist's volumes.

use proofs::Leaf;
use proofs::bundle::Manifest;
use proofs::codec::decode;
use proofs::pieces::Share;
use proofs::registry::Bundle;

use super::packing::read_manifest;
use crate::Stored;
use crate::storage::archive::{Disk, Segment, Volume};

pub(super) fn volumes(stored: &Stored, bundle: Bundle) -> impl Iterator<Item = Volume> + use<> {
    stored
        .block_store
        .archive()
        .volumes(bundle.vault(stored.federation.settings.shards), Some(bundle))
        .into_iter()
}

/// The share is empty if the block is, or if only its header could be had.
pub(super) fn partly_repaired(disk: &dyn Disk, volume: Volume, item: u32) -> Option<(Leaf, Share)> {
    decode(&disk.read(volume, Segment::Block(item))?).ok()
}

pub(super) fn kept_manifest(stored: &Stored, bundle: Bundle) -> Option<Manifest> {
    let page = |volume| stored.block_store.archive().read(volume, Segment::Manifest);
    volumes(stored, bundle).find_map(|volume| read_manifest(stored.federation, &page(volume)?))
}
