//! Who has each shard's rows at hand, as far as the registry shows.

use super::{Entry, Registry};
use crate::{PeerId, Shard};

/// So many keepers that stay on are enough for a shard to do without its standby voters.
const REGULAR_KEEPERS_MIN: usize = 3;

impl Registry {
    /// The keepers that have said that they hold `shard`.
    pub(super) fn full_keepers(&self, shard: Shard) -> impl Iterator<Item = (PeerId, &Entry)> {
        let listed = self.keeper_ids(shard).iter().filter_map(|id| Some((*id, self.entry(*id)?)));
        listed.filter(move |(_, entry)| entry.filling.iter().all(|(other, _)| *other != shard))
    }

    /// Those of them that are present, and so can be read and copied from.
    pub fn serving_keepers(&self, shard: Shard) -> impl Iterator<Item = PeerId> {
        self.full_keepers(shard).filter(|(_, entry)| entry.presence.is_present()).map(|(id, _)| id)
    }

    pub fn is_regular_voter(&self, id: PeerId) -> bool {
        self.peer(id).is_some_and(|peer| peer.voter.is_some() && !self.is_standby(peer.broker, id))
    }

    /// Whether `shard` has no keeper to read from, or could be left with too few when the standby voters are switched off.
    pub fn is_precarious(&self, shard: Shard) -> bool {
        let mut regular = self.full_keepers(shard).filter(|(id, _)| self.is_regular_voter(*id));
        self.serving_keepers(shard).next().is_none()
            || regular.nth(REGULAR_KEEPERS_MIN - 1).is_none()
                && self.full_keepers(shard).any(|(id, entry)| self.is_standby(entry.peer.broker, id))
    }
}
