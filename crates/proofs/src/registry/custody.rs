//! Who has each shard's rows at hand, as far as the registry shows.

use std::cell::RefMut;

use super::{Entry, NextRegistry, Peer, Registry};
use crate::{BrokerId, PeerId, Rule, Shard};

/// So many keepers that stay on are enough for a shard to do without its standby voters and kiosks.
const REGULAR_KEEPERS_MIN: usize = 3;

impl Peer {
    fn is_kiosk(&self) -> bool {
        self.voter.is_none() && !self.may_write
    }
}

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

    /// Whether `shard` has no keeper to read from, or could be left with too few when standby voters and kiosks are switched off.
    pub fn is_precarious(&self, shard: Shard) -> bool {
        let mut regular = self.full_keepers(shard).filter(|(id, _)| self.is_regular_voter(*id));
        self.serving_keepers(shard).next().is_none()
            || regular.nth(REGULAR_KEEPERS_MIN - 1).is_none()
                && self
                    .full_keepers(shard)
                    .any(|(id, Entry { peer, .. })| peer.is_kiosk() || self.is_standby(peer.broker, id))
    }
}

/// Kiosks lose power together, as laptops are switched off together. So from version 3 a broker's regular voters are its
/// anchors in the shards while it has a kiosk present, too.
impl NextRegistry<'_> {
    /// The present regular voters of `broker`, if they are anchors because of a kiosk.
    fn beside_kiosks(&self, broker: BrokerId) -> RefMut<'_, Vec<PeerId>> {
        let present = || self.registry.present_of(broker);
        let is_kiosk = |id| self.registry.peer(id).is_some_and(Peer::is_kiosk);
        let seek = || match self.protocol().has(Rule::OfficesKeepData) && present().any(is_kiosk) {
            true => present().filter(|id| self.registry.is_regular_voter(*id)).collect(),
            false => Vec::new(),
        };
        RefMut::map(self.beside_kiosks.borrow_mut(), |all| all.entry(broker).or_insert_with(seek))
    }

    pub(super) fn is_shard_anchor(&self, broker: BrokerId, id: PeerId) -> bool {
        self.is_anchor(broker, id) || self.beside_kiosks(broker).contains(&id)
    }

    /// Those that are present. A block may ask only after its last change to who is.
    pub(super) fn shard_anchors(&self, broker: BrokerId) -> Vec<PeerId> {
        let anchors = self.anchors(broker);
        if anchors.is_empty() { self.beside_kiosks(broker).clone() } else { anchors }
    }
}
