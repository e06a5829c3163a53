//! Standby voters, such as laptops, which are drawn only while their broker has no regular voter present.
//!
//! They are all switched off each evening. So from version 3 their broker's regular voters are its *anchors*, which have its
//! first place in each shard, and all of its places in the archive.

use super::{Account, NextRegistry, Refusal, Registry};
use crate::codec::List;
use crate::{BrokerId, PeerId, Rule};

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

impl NextRegistry<'_> {
    fn has_anchors(&self, broker: BrokerId) -> bool {
        self.protocol().has(Rule::OfficesKeepData)
            && self.registry.account(broker).is_some_and(|it| !it.standby.is_empty())
    }

    pub(super) fn is_anchor(&self, broker: BrokerId, id: PeerId) -> bool {
        self.has_anchors(broker) && self.registry.is_regular_voter(id)
    }

    /// Those of `broker`'s anchors that are present. A block may ask only after its last change to who is.
    pub(super) fn anchors(&self, broker: BrokerId) -> Vec<PeerId> {
        if !self.has_anchors(broker) {
            return Vec::new();
        }
        let seek = || self.registry.present_of(broker).filter(|id| self.is_anchor(broker, *id)).collect();
        self.anchors.borrow_mut().entry(broker).or_insert_with(seek).clone()
    }

    /// Makes the peer that `broker` has just enrolled a standby voter, unless it is `broker`'s only voter. Before
    /// version 3, it must have a regular one beside it.
    pub(super) fn stand_newest_by(&mut self, broker: BrokerId) -> Result<(), Refusal> {
        let (account, newest) = (self.account(broker)?, PeerId(self.registry.rows.peers.len() - 1));
        let voters = self.registry.peers_of(broker).filter(|(_, entry)| entry.peer.voter.is_some());
        let counts = |id: &PeerId| self.protocol().has(Rule::NewcomersStandBy) || !account.has_standby(*id);
        let counted = Vec::from_iter(voters.map(|(id, _)| id).filter(counts));
        self.set_standby(broker, newest, counted.len() > 1 && counted.contains(&newest));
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
