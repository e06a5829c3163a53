//! How a federation whose log has stopped for good is succeeded by another.
//!
//! The new genesis is the next leaf of the same log, and carries the shard table over. So heights go on rising
//! and every row keeps its proof. Only the identity is new, so nothing signed for the one counts in the other.

use crate::genesis::Founding;
use crate::registry::{Beginning, PreRecoveryEpochs, Predecessor, Registry};
use crate::{FederationId, Generation, Genesis, Height, Leaf, Rule, Shard, trie};

/// A test federation of this name says that any rows that it began with were made up, and came from no other log.
pub const MADE_UP: &str = "dev";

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

    pub fn pre_recovery_epochs(&self) -> PreRecoveryEpochs {
        PreRecoveryEpochs::new(self.predecessor(), self.federation().settings.epoch_blocks)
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
        header.has_run_v1() || self.imported_real_rows()
    }

    /// No block after the height returned, and up to `header`, wrote any broker's [key material](crate::Key::is_key_material).
    pub fn keys_unchanged_since(&self, header: &crate::Header) -> Height {
        match header.protocol.has(Rule::DatedKeyMaterial) {
            false => header.height,
            true => header.keys_changed.max(header.v2_since).max(self.federation().settings.origin),
        }
    }

    /// Whether the log began with rows that some broker wrote.
    pub(crate) fn imported_real_rows(&self) -> bool {
        !self.is_made_up() && !self.began_empty()
    }

    fn is_made_up(&self) -> bool {
        self.founding().settings.for_tests && *self.founding().name == *MADE_UP
    }

    /// Whether no log can have come before that of `federation`. An import may be a restore, even if it has no rows.
    pub fn is_first(&self, federation: FederationId) -> bool {
        federation == self.id_at(Height(0)) && self.began_empty() && self.founding().imported.is_empty()
    }

    /// Whether this log may use another's heights again. Any import may be a restore, but rows that were made up for a
    /// test are none.
    pub fn follows_another(&self) -> bool {
        let Founding { imported, predecessor, .. } = self.founding();
        predecessor.is_some() || !imported.is_empty() && !self.is_made_up()
    }

    /// Whether a height that names no federation may be of a lost block, or of a log that this one was restored from.
    /// No recovery can prove that it lost no block. A genesis of protocol version 1 does not tell a restore from another
    /// import, so there any import counts.
    pub fn may_reuse_heights(&self) -> bool {
        match self.registry().protocol().has(Rule::Generations) {
            false => self.follows_another(),
            true => self.federation().generation > Generation(0),
        }
    }

    /// Whether no recovery of this log can have lost a certified block, even if some salvages were false.
    pub fn is_proved_whole(&self) -> bool {
        let is_proved = self.registry().protocol().has(Rule::ProvedWholeRecoveries);
        !self.may_reuse_heights() || is_proved && self.founding().v2.keeps_heights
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

    /// Whether root keys with over two-thirds of the stake in `known`, an earlier table of brokers, have signed this.
    pub fn is_signed_by_stake_of(&self, known: &Registry) -> bool {
        let signers = self.signatories().filter(|(_, has_signed)| *has_signed);
        let roots = std::collections::BTreeSet::from_iter(signers.map(|(broker, _)| broker.root));
        let stakes = || known.brokers().map(|(_, broker)| (broker.root, u64::from(broker.stake)));
        let signed: u64 = stakes().filter(|(root, _)| roots.contains(root)).map(|(_, stake)| stake).sum();
        known.broker_table().is_whole() && 3 * signed > 2 * stakes().map(|(_, stake)| stake).sum::<u64>()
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
