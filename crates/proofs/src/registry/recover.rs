//! The registry that a recovered federation starts with. Brokers and peers keep their numbers, so rows keep
//! their writers, and keepers keep their shards.

use super::{Account, Decree, Entry, Presence, Refusal, Registry};
use crate::genesis::Settings;
use crate::{BrokerId, Epoch, Leaf, PeerId, PeerKey};

/// Whom a recovery leaves behind for good.
#[derive(Clone, Debug, Default)]
pub struct Dropped {
    pub brokers: Vec<BrokerId>,
    pub peers: Vec<PeerId>,
}

impl Registry {
    /// This must be the registry that `last` left. Only the peers that are known to be `alive` are present, since
    /// drawing the dead would stop the log again. Any other is back with its first heartbeat.
    pub fn recovered(
        &self,
        settings: Settings,
        last: &Leaf,
        alive: impl Fn(&PeerKey) -> bool,
        dropped: &Dropped,
    ) -> Result<Self, Refusal> {
        let mut draft = self.draft(settings, last, last.header.time);
        dropped.peers.iter().for_each(|peer| draft.revoke(*peer));
        dropped.brokers.iter().try_for_each(|broker| draft.decree(&Decree::Remove(*broker)))?;
        draft.close_archive();
        let (mut registry, origin) = (draft.registry, draft.height);
        for (id, entry) in registry.clone().rows.peers.iter() {
            let is_present = entry.peer.address.is_some() && alive(&entry.peer.key);
            let presence = if is_present { Presence::Present(Epoch(0)) } else { Presence::Never };
            registry.put(PeerId(id), Some(Entry { presence, arrived: origin.next(), ..entry.clone() }));
        }
        for (id, account) in registry.clone().rows.accounts.iter().filter(|(_, it)| it.vacated.is_some()) {
            registry.rows.accounts.set(id, Some(Account { vacated: None, ..account.clone() }));
        }
        // They were signed for the old identity.
        registry.rows.landmarks = Default::default();
        if registry.line().is_empty() { Err(Refusal::NoVoters) } else { Ok(registry) }
    }
}
