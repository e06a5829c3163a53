//! Standby voters, such as laptops, which are drawn only while their broker has no regular voter present.

use super::{Account, Draft, Refusal, Registry};
use crate::codec::List;
use crate::{BrokerId, PeerId};

impl Registry {
    /// A registry proof on `broker` is enough for this.
    pub fn is_standby(&self, broker: BrokerId, peer: PeerId) -> bool {
        self.account(broker).is_some_and(|account| account.has_standby(peer))
    }
}

impl Account {
    pub(super) fn has_standby(&self, peer: PeerId) -> bool {
        self.standby.binary_search(&peer).is_ok()
    }

    /// Drops the standby voters from this broker's `voters`, if a regular one of them is present.
    pub(super) fn relieve_standby<T>(&self, voters: &mut Vec<(PeerId, T)>, is_present: impl Fn(&T) -> bool) {
        if !self.standby.is_empty()
            && voters.iter().any(|(id, voter)| !self.has_standby(*id) && is_present(voter))
        {
            voters.retain(|(id, _)| !self.has_standby(*id));
        }
    }
}

impl Draft<'_> {
    /// Makes the peer that `broker` has just enrolled a standby voter, unless `broker` would then have no regular one.
    pub(super) fn stand_newest_by(&mut self, broker: BrokerId) -> Result<(), Refusal> {
        let (account, newest) = (self.account(broker)?, PeerId(self.registry.rows.peers.len() - 1));
        let voters = self.registry.peers_of(broker).filter(|(_, entry)| entry.peer.voter.is_some());
        let regular = Vec::from_iter(voters.map(|(id, _)| id).filter(|id| !account.has_standby(*id)));
        self.set_standby(broker, newest, regular.len() > 1 && regular.contains(&newest));
        Ok(())
    }

    /// `peer` must be `broker`'s, or have just been revoked.
    pub(super) fn set_standby(&mut self, broker: BrokerId, peer: PeerId, is_standby: bool) {
        let Some(account) = self.registry.account(broker) else { return };
        let mut standby = account.standby.to_vec();
        match standby.binary_search(&peer) {
            Err(index) if is_standby => standby.insert(index, peer),
            Ok(index) if !is_standby => _ = standby.remove(index),
            _ => return,
        }
        let standby = List::new(standby).expect("a broker has no more peers than that");
        self.put_account(broker, Account { standby, ..account.clone() });
    }
}
