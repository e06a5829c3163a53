//! How a federation whose log has stopped for good is succeeded by another.
//!
//! The new genesis is the next leaf of the same log, and carries the shard table over. So heights go on rising
//! and every row keeps its proof. Only the identity is new, so nothing signed for the one counts in the other.

use std::ops::RangeInclusive;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::certificate::BlockId;
use crate::codec::List;
use crate::genesis::Founding;
use crate::registry::Registry;
use crate::table::Table;
use crate::{FederationId, Generation, Genesis, Hash, Height, Leaf, Protocol, Shard, Shards, trie};

/// Keepers flush lazily, so the writes of this many of the old log's last blocks are handed on with it.
pub const LAST_BLOCKS_MAX: usize = 128;

/// A test federation of this name says that any rows that it began with were made up, and came from no other log.
pub const MADE_UP: &str = "dev";

/// What is handed on of one of the old log's last blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Handed {
    /// It has no transaction.
    Empty,
    /// Every peer is given all of it. Its transactions' ids name this federation.
    Whole(FederationId),
    /// The salvages had too few of its pieces.
    Lost,
}

/// What a shard can be filled from, with the blocks since, if no keeper has it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Beginning {
    /// It had no rows when the first federation of the log was founded.
    pub was_empty: bool,
    /// Its newest safe snapshot from before this federation.
    pub snapshot: Option<(Height, Hash)>,
}

/// What a recovered federation's genesis says of the one before it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Predecessor {
    pub id: FederationId,
    /// The last block that is kept, which may only have been notarized.
    pub last: Leaf,
    /// The blocks up to that one, oldest first.
    pub last_blocks: List<(BlockId, Handed), LAST_BLOCKS_MAX>,
    /// As the last block left it.
    pub table: Table,
    /// One for each shard.
    pub beginnings: List<Beginning, { Shards::COUNT_MAX }>,
    /// The federations before that one, oldest first, each with the height of its last block.
    pub earlier: List<(FederationId, Height), { 1 << 12 }>,
    /// The brokers of the last certified block. It is their stake that must sign.
    pub signers: Arc<Registry>,
}

/// The epochs of a log's earlier federations, numbered through from 0. Each federation's first begins with its genesis,
/// and its last ends where it stopped.
#[derive(Debug)]
pub struct FormerEpochs {
    /// The height of each federation's last block.
    ends: Vec<Height>,
    epoch_blocks: u64,
    /// What the latest recovery handed on.
    last_blocks: Vec<(BlockId, Handed)>,
}

impl FormerEpochs {
    pub fn new(old: Option<&Predecessor>, epoch_blocks: u64) -> Self {
        let ends = old.into_iter().flat_map(Predecessor::lineage).map(|(_, last)| last).collect();
        Self { ends, epoch_blocks, last_blocks: old.map_or(Vec::new(), |old| old.last_blocks.to_vec()) }
    }

    /// Each federation's heights, and its epochs' numbers.
    fn federations(&self) -> impl Iterator<Item = (RangeInclusive<Height>, RangeInclusive<u64>)> {
        self.ends.iter().scan((Height(0), 0), |next, last| {
            let (origin, first) = *next;
            *next = (last.next(), first + last.since(origin).div_ceil(self.epoch_blocks).max(1));
            Some((origin..=*last, first..=next.1 - 1))
        })
    }

    pub fn heights(&self, number: u32) -> Option<RangeInclusive<Height>> {
        let (heights, numbers) = self.federations().find(|(_, numbers)| numbers.contains(&number.into()))?;
        let nth = u64::from(number) - numbers.start();
        let opening = heights.start().plus(nth * self.epoch_blocks);
        Some(opening.plus(nth.min(1))..=opening.plus(self.epoch_blocks).min(*heights.end()))
    }

    /// The number of the one that has block `height`.
    pub fn with(&self, height: Height) -> Option<u32> {
        let (heights, numbers) = self.federations().find(|(heights, _)| heights.contains(&height))?;
        (numbers.start() + height.since(heights.start().next()) / self.epoch_blocks).try_into().ok()
    }

    pub fn handed(&self, height: Height) -> Option<BlockId> {
        self.last_blocks.iter().map(|(block, _)| *block).find(|block| block.height == height)
    }

    /// Those of `heights` that the latest recovery gave up as lost.
    pub fn lost(&self, heights: &RangeInclusive<Height>) -> List<Height, LAST_BLOCKS_MAX> {
        let lost = self.last_blocks.iter().filter(|(_, handed)| *handed == Handed::Lost);
        List::first_of(lost.map(|(block, _)| block.height).filter(|height| heights.contains(height)))
    }
}

impl Predecessor {
    fn lineage(&self) -> impl Iterator<Item = (FederationId, Height)> {
        self.earlier.iter().copied().chain([(self.id, self.last.header.height)])
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadSuccession {
    #[error("it does not recover federation {0}")]
    OtherFederation(FederationId),
    #[error("it leaves out block {0}, which is certified: draft it again, with this peer's salvage")]
    Drops(Height),
    #[error(
        "it counts the stake of other brokers than those of block {0}: it is forged, unless the brokers have \
         changed since, and then a new invitation is the way in"
    )]
    OtherBrokers(Height),
}

impl Genesis {
    /// The federations that this one was recovered from, oldest first, each with the height of its last block.
    pub fn lineage(&self) -> impl Iterator<Item = (FederationId, Height)> {
        self.predecessor().into_iter().flat_map(Predecessor::lineage)
    }

    pub fn former_epochs(&self) -> FormerEpochs {
        FormerEpochs::new(self.predecessor(), self.federation().settings.epoch_blocks)
    }

    /// The federation that the ids of the transactions at `height` name.
    pub fn id_at(&self, height: Height) -> FederationId {
        self.lineage().find(|(_, last)| height <= *last).map_or(self.id(), |(id, _)| id)
    }

    /// Whether the log's first federation had no rows when it was founded.
    pub fn began_empty(&self) -> bool {
        self.federation().settings.shards.all().all(|shard| self.beginning(shard).was_empty)
    }

    /// Whether the store under `header` may have rows that protocol version 1 wrote, in this log or in one that it imported.
    pub fn may_have_old_rows(&self, header: &crate::Header) -> bool {
        header.protocol == crate::Protocol::V1 || header.protocol_since > Height(0) || !self.began_empty()
    }

    /// Whether no log can have come before that of `federation`. An import may be a restore, even if it has no rows.
    pub fn is_first(&self, federation: FederationId) -> bool {
        federation == self.id_at(Height(0)) && self.began_empty() && self.founding().imported.is_empty()
    }

    /// Whether this log may use another's heights again. Any import may be a restore, but rows that were made up for a
    /// test are none.
    pub fn follows_another(&self) -> bool {
        let Founding { name, settings, imported, predecessor, .. } = self.founding();
        let is_made_up = settings.for_tests && **name == *MADE_UP;
        predecessor.is_some() || !imported.is_empty() && !is_made_up
    }

    /// Whether a height that names no federation may be of a lost block, or of a log that this one was restored from.
    /// A genesis of protocol version 1 records neither, so there any recovery or import counts.
    pub fn may_reuse_heights(&self) -> bool {
        match self.registry().protocol() {
            Protocol::V1 => self.follows_another(),
            _ => self.federation().generation > Generation(0) && !self.founding().v2.keeps_heights,
        }
    }

    pub fn beginning(&self, shard: Shard) -> Beginning {
        let index = usize::from(shard.0);
        match self.predecessor() {
            Some(old) => old.beginnings.get(index).copied().unwrap_or_default(),
            None => {
                let was_empty = self.founding().imported.get(index).is_none_or(|root| *root == trie::EMPTY);
                Beginning { was_empty, snapshot: None }
            }
        }
    }

    /// Whether one who believes in `trusted`, a block of `federation`, loses nothing by moving to this genesis,
    /// and would have its signatures counted by the stake that it knows of.
    pub fn check_succeeds(&self, federation: FederationId, trusted: &Leaf) -> Result<(), BadSuccession> {
        let old = self.predecessor().filter(|old| old.id == federation);
        let (old, id) = (old.ok_or(BadSuccession::OtherFederation(federation))?, trusted.id());
        let mut kept = old.last_blocks.iter().map(|(block, _)| *block).chain([old.last.id()]);
        if id.height > old.last.header.height || kept.any(|kept| kept.height == id.height && kept != id) {
            return Err(BadSuccession::Drops(id.height));
        }
        let is_known = old.signers.brokers_root() == trusted.header.brokers;
        if is_known { Ok(()) } else { Err(BadSuccession::OtherBrokers(id.height)) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_old_block_is_in_one_former_epoch() {
        let ends = [9, 10, 19, 21].map(Height).to_vec();
        let epochs = FormerEpochs { ends, epoch_blocks: 4, last_blocks: Vec::new() };
        let all = Vec::from_iter((0..).map_while(|number| epochs.heights(number)));
        let spans = Vec::from_iter(all.iter().map(|heights| (heights.start().0, heights.end().0)));
        assert_eq!(spans, [(0, 4), (5, 8), (9, 9), (10, 10), (11, 15), (16, 19), (20, 21)]);
        for height in (0..30).map(Height) {
            let number = all.iter().position(|heights| heights.contains(&height));
            assert_eq!(epochs.with(height), number.map(|number| number as u32));
        }
    }
}
