//! The last blocks from before a recovery. Their committees are gone, so each peer was given all of each.

use proofs::body::Body;
use proofs::certificate::BlockId;
use proofs::outcome::Searched;
use proofs::pieces::{Gathered, Share};
use proofs::transaction::TransactionId;
use proofs::{CertifiedHeader, Genesis, Height, Leaf, codec};

use crate::record::Shelf;

/// The block at `height`, if it was handed on. One with no transactions comes without its header.
pub fn inherited(
    genesis: &Genesis,
    shelf: &dyn Shelf,
    height: Height,
) -> Option<(Option<CertifiedHeader>, Body)> {
    match genesis.predecessor()?.last_blocks.iter().find(|(block, _)| block.height == height) {
        Some((block, true)) => {
            let (leaf, share) = shelf.share(*block)?;
            open_inherited(*block, leaf, share).map(|(header, body)| (Some(header), body))
        }
        empty => (empty.is_some() || height == genesis.federation().settings.origin).then(Default::default),
    }
}

/// Rebuilds `block`, which genesis must name, from what anyone has kept of it.
pub fn open_inherited(block: BlockId, leaf: Leaf, share: Share) -> Option<(CertifiedHeader, Body)> {
    let header = CertifiedHeader::vouched(leaf, block).ok()?;
    let mut pieces = Gathered::new(header.body);
    pieces.add(share).ok()?;
    Some((header, codec::decode(&pieces.rebuild()?).ok()?))
}

/// Looks for one of the old federation's transactions after height `after` and up to `last`, if all of those
/// blocks were handed on. Its id names that federation, so it can be in no block of the new one.
pub fn search_inherited(
    genesis: &Genesis,
    shelf: &dyn Shelf,
    id: TransactionId,
    after: Height,
    last: Height,
) -> Option<Searched> {
    let old = genesis.predecessor()?;
    for height in after.next().through(last.min(old.last.header.height)) {
        let (header, body) = inherited(genesis, shelf, height)?;
        let outcomes = body.outcomes(old.id);
        if outcomes.get(&id).is_some() {
            return outcomes.tree().prove(&[id]).receipts(&header?).ok()?.pop().map(Searched::Found);
        }
    }
    Some(Searched::AbsentThrough(last))
}
