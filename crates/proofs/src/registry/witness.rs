//! Which key signs landmarks for a broker.
//!
//! That signature counts with all of the broker's stake, so the key is one peer's voting key, which never leaves
//! that machine. No invitation carries it, and it is withdrawn in the block that retires the peer.

use super::{Account, Draft, Refusal, Registry, Voter};
use crate::{BrokerId, PeerId};

impl Registry {
    /// The peer of `broker`'s that signs its landmarks or, if none does, that should: the newest voter, since that is
    /// likely to stay the longest, and a present one if there is any.
    pub(super) fn fittest_witness(&self, broker: BrokerId) -> Option<(PeerId, Voter)> {
        let now = self.broker(broker)?.witness.as_ref();
        let voters = self.peers_of(broker).filter(|(_, entry)| entry.peer.address.is_some());
        let voters = voters.filter_map(|(id, entry)| Some((id, entry.presence, entry.peer.voter.as_ref()?)));
        let fittest =
            voters.max_by_key(|(id, presence, voter)| (now == Some(voter), presence.is_present(), *id));
        fittest.map(|(id, _, voter)| (id, voter.clone()))
    }
}

impl Draft<'_> {
    /// Gives `id` a witness if it has none, or if that was the key which has just been `retired`. Each change stays on
    /// record, so they are rationed, but a retired key is withdrawn in any case.
    pub(super) fn tend_witness(&mut self, id: BrokerId, retired: Option<Voter>) -> Result<(), Refusal> {
        let was = self.registry.broker(id).ok_or(Refusal::NoSuch)?.witness.clone();
        let Some(account) = self.account(id).ok().filter(|_| was.is_none() || was == retired) else {
            return Ok(());
        };
        let heir = self.registry.fittest_witness(id);
        if heir.as_ref().map(|(_, key)| key) == was.as_ref() {
            return Ok(());
        }
        match heir.zip(self.ration(account.witnesses_earned)) {
            Some(((peer, key), witnesses_earned)) => {
                self.put_account(id, Account { witnesses_earned, ..account });
                // A peer outside the pool looks at its broker's card only when its own entry has changed.
                self.edit(peer, |_| {})?;
                self.amend(id, |broker| broker.witness = Some(key))
            }
            None if was.is_some() => self.amend(id, |broker| broker.witness = None),
            None => Ok(()),
        }
    }
}
