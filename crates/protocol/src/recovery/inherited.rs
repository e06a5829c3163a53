//! The last blocks from before a recovery. Their committees are gone, so each peer was given all of each.

use proofs::body::Body;
use proofs::outcome::Searched;
use proofs::pieces::{Gathered, Share};
use proofs::registry::Handed;
use proofs::transaction::TransactionId;
use proofs::{BlockId, CertifiedHeader, FederationId, Genesis, Height, Leaf, codec};

use crate::storage::BlockStore;

/// Every block that a genesis hands on, each with enough of its pieces to rebuild it. The other last blocks come
/// with no pieces, since a header that was only notarized is in no block store, and it takes headers to prove older
/// ones.
pub struct LastBlocks(Vec<(Leaf, Share)>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("it lacks block {0}, or some of its pieces")]
pub struct LacksBlock(pub Height);

impl LastBlocks {
    /// Takes from `claimed` the blocks that `genesis` hands on, and nothing else.
    pub fn check(genesis: &Genesis, claimed: &[(Leaf, Share)]) -> Result<Self, LacksBlock> {
        let blocks = genesis.predecessor().into_iter().flat_map(|old| &old.last_blocks);
        let find = |(block, handed): &(BlockId, Handed)| {
            let mut named = claimed.iter().filter(|(leaf, _)| leaf.header.height == block.height);
            if let Handed::Whole(_) = handed {
                let whole = named.find(|each| open_inherited(*block, (*each).clone()).is_some());
                return Some(whole.cloned().ok_or(LacksBlock(block.height)));
            }
            let header = named.find_map(|(leaf, _)| CertifiedHeader::vouched(leaf.clone(), *block).ok())?;
            Some(Ok((header.leaf().clone(), Share::default())))
        };
        blocks.filter_map(find).collect::<Result<_, _>>().map(Self)
    }

    pub fn into_shares(self) -> Vec<(Leaf, Share)> {
        self.0
    }
}

/// Rebuilds `block`, which genesis must name, from what anyone has kept of it.
pub fn open_inherited(block: BlockId, (leaf, share): (Leaf, Share)) -> Option<(CertifiedHeader, Body)> {
    let header = CertifiedHeader::vouched(leaf, block).ok()?;
    let mut pieces = Gathered::new(header.body);
    pieces.add(share).ok()?;
    Some((header, codec::decode(&pieces.rebuild()?).ok()?))
}

/// The block at `height`, if it was handed on. One with no transactions comes without its header and its federation.
pub fn inherited(
    genesis: &Genesis,
    block_store: &dyn BlockStore,
    height: Height,
) -> Option<(Option<(CertifiedHeader, FederationId)>, Body)> {
    match genesis.predecessor()?.last_blocks.iter().find(|(block, _)| block.height == height) {
        Some((block, Handed::Whole(federation))) => {
            let (header, body) = open_inherited(*block, block_store.share(*block)?)?;
            Some((Some((header, *federation)), body))
        }
        Some((_, Handed::Lost)) => None,
        empty => (empty.is_some() || height == genesis.federation().settings.origin).then(Default::default),
    }
}

/// Looks for an earlier federation's transaction after height `after` and up to `last`, if all of those
/// blocks were handed on. Its id names that federation, so it can be in no block of the new one.
pub fn search_inherited(
    genesis: &Genesis,
    block_store: &dyn BlockStore,
    id: TransactionId,
    after: Height,
    last: Height,
) -> Option<Searched> {
    let old = genesis.predecessor()?;
    for height in after.next().through(last.min(old.last.header.height)) {
        let (Some((header, federation)), body) = inherited(genesis, block_store, height)? else { continue };
        let outcomes = body.outcomes(federation);
        if outcomes.get(&id).is_some() {
            return outcomes.tree().prove(&[id]).receipts(&header).ok()?.pop().map(Searched::Found);
        }
    }
    Some(Searched::AbsentThrough(last))
}
