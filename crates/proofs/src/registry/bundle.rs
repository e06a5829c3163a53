//! The names by which the registry knows the archive's bundles. [`crate::bundle`] has their contents.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Epoch, Hash, Height, Shard, Shards};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Bundle {
    /// Its items are the blocks' bodies, in the pieces that their headers commit to.
    Epoch(Epoch),
    /// Its items are the chunks of one of the shard's trees. It is known by the block that asked for it.
    Snapshot(Shard, Height),
    /// One of the [epochs from before a recovery](crate::registry::PreRecoveryEpochs). Its items are the blocks'
    /// bodies.
    PreRecovery(u32),
}

impl Bundle {
    /// There is a vault for each shard. It takes that shard's snapshots, and its turn at the epochs.
    pub fn vault(self, shards: Shards) -> Shard {
        match self {
            Self::Epoch(epoch) => Shard((epoch.previous().0 as usize % shards.count()) as u16),
            Self::Snapshot(shard, _) => shard,
            Self::PreRecovery(number) => Shard((number as usize % shards.count()) as u16),
        }
    }
}

impl std::fmt::Display for Bundle {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Epoch(epoch) => write!(f, "epoch {epoch}"),
            Self::Snapshot(shard, _) => write!(f, "the snapshot of shard {shard}"),
            Self::PreRecovery(number) => write!(f, "epoch {} from before a recovery", u64::from(*number) + 1),
        }
    }
}

/// `root` is the log's at the pre-recovery epoch's last block.
pub(crate) fn pre_recovery_digest(first: Height, root: Hash, lost: &[Height]) -> Hash {
    Hash::of("former epoch", &(first, root, lost))
}
