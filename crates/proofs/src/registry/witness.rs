//! Which key signs checkpoints for a broker.
//!
//! That signature counts with all of the broker's stake, so the key is one peer's voting key, which never leaves
//! that machine. No invitation carries it, and it is withdrawn in the block that retires the peer.

use super::enact::REKEYS_MAX;
use super::{Account, NextRegistry, Refusal, Registry, Voter};
use crate::{BrokerId, Height, PeerId};

impl Registry {
    /// The peer of `broker`'s that signs its checkpoints or, if none does, that should: the newest voter, since that is
    /// likely to stay the longest. One that is present goes before any that is not.
    pub(super) fn fittest_witness(&self, broker: BrokerId) -> Option<(PeerId, Voter)> {
        let now = self.broker(broker)?.witness.as_ref();
        let voters = self.peers_of(broker).filter(|(_, entry)| entry.peer.address.is_some());
        let voters = voters.filter_map(|(id, entry)| Some((id, entry.presence, entry.peer.voter.as_ref()?)));
        let fittest =
            voters.max_by_key(|(id, presence, voter)| (presence.is_present(), now == Some(voter), *id));
        fittest.map(|(id, _, voter)| (id, voter.clone()))
    }
}

impl NextRegistry<'_> {
    /// Gives `id` a witness if it has none, or if that was the key which has just been `retired`. Each change stays on
    /// record, so they are rationed, but a retired key is withdrawn in any case.
    pub(super) fn tend_witness(&mut self, id: BrokerId, retired: Option<Voter>) -> Result<(), Refusal> {
        let was = self.registry.broker(id).ok_or(Refusal::NoSuch)?.witness.clone();
        let Some(account) = self.account(id).ok().filter(|_| was.is_none() || was == retired) else {
            return Ok(());
        };
        let successor = self.registry.fittest_witness(id);
        if successor.as_ref().map(|(_, key)| key) == was.as_ref() {
            return Ok(());
        }
        match successor.zip(self.ration(account.witnesses_earned)) {
            Some((successor, earned)) => self.make_witness(id, successor, earned),
            None if was.is_some() => self.amend(id, |broker| broker.witness = None),
            None => Ok(()),
        }
    }

    /// Looks at one broker in each block. If it has no witness, or that is an absent peer, a present voter takes over.
    /// Half of the ration is kept for retirements, so that laptops that come and go cannot use it up.
    pub(super) fn replace_absent_witness(&mut self) -> Option<()> {
        let registry = &self.registry;
        let id = BrokerId(self.height.0.checked_rem(registry.broker_table().len().into())? as u32);
        let was = &registry.broker(id)?.witness;
        let is_a_peers = was.is_none() || registry.peers_of(id).any(|(_, entry)| entry.peer.voter == *was);
        let (peer, key) = registry.fittest_witness(id).filter(|_| is_a_peers)?;
        (Some(&key) != was.as_ref() && registry.entry(peer)?.presence.is_present()).then_some(())?;
        let earned = self.ration(registry.account(id)?.witnesses_earned)?;
        (0..REKEYS_MAX / 2).try_fold(earned, |earned, _| self.ration(earned))?;
        self.make_witness(id, (peer, key), earned).ok()
    }

    fn make_witness(
        &mut self,
        id: BrokerId,
        (peer, key): (PeerId, Voter),
        earned: Height,
    ) -> Result<(), Refusal> {
        self.put_account(id, Account { witnesses_earned: earned, ..self.account(id)? });
        // A peer outside the pool looks at its broker's card only when its own entry has changed.
        self.edit(peer, |_| {})?;
        self.amend(id, |broker| broker.witness = Some(key))
    }
}
