//! A federation's identity, and the settings that its genesis fixes.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::table::Cadence;
use crate::{Epoch, FederationId, Generation, Height, Shards};

/// A transaction commits only if it read at most this many blocks behind its block's parent.
pub const WINDOW_BLOCKS: u64 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Settings {
    pub shards: Shards,
    pub epoch_blocks: u64,
    /// How many candidates each seat has in an epoch.
    pub crew: u8,
    /// A busy shard's runs are folded this many blocks apart.
    pub fold_period: u64,
    /// A quiet shard's runs wait for up to this many periods.
    pub fold_periods_max: u8,
    pub keepers_per_shard: u8,
    /// Each shard draws a keeper by stake once in about this many blocks, at the price of one copy of its rows.
    pub keeper_term_blocks: u32,
    /// A heartbeat lasts this many epochs beyond the one that it names.
    pub presence_epochs: u8,
    /// Brokers cosign the closing root of one epoch in this many.
    pub checkpoint_epochs: u8,
    /// A leader sends its payload whole to every seat, which saves a hop, if that takes no more than this.
    pub whole_payloads_kib: u16,
    /// Only in such a federation can a peer be told to lie.
    pub for_tests: bool,
    /// The height of genesis: 0, unless the federation was recovered from another.
    pub origin: Height,
}

/// The part of genesis that every check needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Federation {
    pub id: FederationId,
    pub settings: Settings,
    pub generation: Generation,
}

impl Default for Settings {
    fn default() -> Self {
        let shards = Shards::new(1024).expect("a power of two");
        Self {
            shards,
            epoch_blocks: 1000,
            crew: 5,
            fold_period: 32,
            fold_periods_max: 16,
            keepers_per_shard: 20,
            keeper_term_blocks: 16_384,
            presence_epochs: 6,
            checkpoint_epochs: 2,
            whole_payloads_kib: 4096,
            for_tests: false,
            origin: Height(0),
        }
    }
}

impl Settings {
    pub const EPOCH_BLOCKS_MAX: u64 = 32_000;

    pub fn epoch_of(&self, height: Height) -> Epoch {
        Epoch(height.since(self.origin).div_ceil(self.epoch_blocks).try_into().unwrap_or(u32::MAX))
    }

    /// The height of `epoch`'s closing block.
    pub fn closing(&self, epoch: Epoch) -> Height {
        self.origin.plus(u64::from(epoch.0) * self.epoch_blocks)
    }

    /// The height whose block draws the pool that follows `epoch`.
    pub fn drawing(&self, epoch: Epoch) -> Height {
        self.closing(epoch).minus(self.epoch_blocks / 2)
    }

    /// When the shard table cuts a shard for a fold.
    pub fn cadence(&self) -> Cadence {
        Cadence { period: self.fold_period, turns_max: self.fold_periods_max }
    }

    /// However short the epochs are, a peer has the time to send its heartbeat many times over.
    pub fn presence_blocks(&self) -> u64 {
        (u64::from(self.presence_epochs) * self.epoch_blocks).max(60)
    }

    /// The blocks from one shard's draw of a keeper to the next shard's.
    pub fn keeper_draw_blocks(&self) -> u64 {
        u64::from(self.keeper_term_blocks).div_ceil(self.shards.count() as u64)
    }

    /// How far apart checkpoints are. However short the epochs are, brokers have the time to sign.
    pub fn checkpoint_blocks(&self) -> u64 {
        (u64::from(self.checkpoint_epochs) * self.epoch_blocks).max(24).next_multiple_of(self.epoch_blocks)
    }

    pub fn is_checkpoint(&self, height: Height) -> bool {
        height > self.origin && self.checkpoint_by(height) == height
    }

    /// The height of the last checkpoint up to `height`, or of genesis if there has been none.
    pub fn checkpoint_by(&self, height: Height) -> Height {
        height.minus(height.since(self.origin) % self.checkpoint_blocks()).max(self.origin)
    }

    /// How many blocks an archivist may go without progress, and a snapshot may take at its first try.
    pub fn archive_patience(&self) -> u64 {
        (2 * self.presence_blocks()).max(256)
    }

    /// How long nine-tenths of the stake waits for the rest to be ready for a new protocol version.
    pub fn upgrade_delay_blocks(&self) -> u64 {
        self.presence_blocks()
    }
}
