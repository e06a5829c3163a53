//! How a federation whose log has stopped for good is succeeded by another.
//!
//! The new genesis is the next leaf of the same log, and carries the shard table over. So heights go on rising
//! and every row keeps its proof. Only the identity is new, so nothing signed for the one counts in the other.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::certificate::BlockId;
use crate::codec::List;
use crate::registry::Registry;
use crate::table::Table;
use crate::{FederationId, Genesis, Hash, Height, Leaf, Shard, Shards, trie};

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
        let all = self.predecessor().into_iter();
        all.flat_map(|old| old.earlier.iter().copied().chain([(old.id, old.last.header.height)]))
    }

    /// The federation that the ids of the transactions at `height` name.
    pub fn id_at(&self, height: Height) -> FederationId {
        self.lineage().find(|(_, last)| height <= *last).map_or(self.id(), |(id, _)| id)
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
