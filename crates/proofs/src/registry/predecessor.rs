//! What a recovered federation inherits from the one before it. [`crate::succession`] has the rules.

use std::ops::RangeInclusive;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::Registry;
use crate::codec::List;
use crate::table::Table;
use crate::{BlockId, FederationId, Hash, Height, Leaf, Shards};

/// Keepers flush lazily, so the writes of this many of the old log's last blocks are handed on with it.
pub const LAST_BLOCKS_MAX: usize = 128;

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
pub struct PreRecoveryEpochs {
    /// The height of each federation's last block.
    ends: Vec<Height>,
    epoch_blocks: u64,
    /// What the latest recovery handed on.
    last_blocks: Vec<(BlockId, Handed)>,
}

impl PreRecoveryEpochs {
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
    pub(crate) fn lineage(&self) -> impl Iterator<Item = (FederationId, Height)> {
        self.earlier.iter().copied().chain([(self.id, self.last.header.height)])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_old_block_is_in_one_former_epoch() {
        let ends = [9, 10, 19, 21].map(Height).to_vec();
        let epochs = PreRecoveryEpochs { ends, epoch_blocks: 4, last_blocks: Vec::new() };
        let all = Vec::from_iter((0..).map_while(|number| epochs.heights(number)));
        let spans = Vec::from_iter(all.iter().map(|heights| (heights.start().0, heights.end().0)));
        assert_eq!(spans, [(0, 4), (5, 8), (9, 9), (10, 10), (11, 15), (16, 19), (20, 21)]);
        for height in (0..30).map(Height) {
            let number = all.iter().position(|heights| heights.contains(&height));
            assert_eq!(epochs.with(height), number.map(|number| number as u32));
        }
    }
}
