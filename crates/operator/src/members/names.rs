//! Finds a broker's peers by their names or numbers.

use anyhow::{Context, Result, ensure};
use proofs::PeerId;
use proofs::registry::{Peer, Registry, Topic};

use super::root::Root;

pub fn no_peer_named(name: &str) -> String {
    format!("nothing changed: this broker has no peer named {name}. `harborline peers` lists them")
}

impl Root {
    pub fn peers_named(&self, name: &str, registry: &Registry) -> Vec<PeerId> {
        // A peer chooses its own name, which may be another's number. So one form never means a name.
        let is_meant = |id: PeerId, peer: &Peer| match name.strip_prefix("id:") {
            Some(number) => id.to_string() == number,
            None => *peer.name == *name || id.to_string() == name,
        };
        let meant = registry.peers_of(self.broker).filter(|(id, entry)| is_meant(*id, &entry.peer));
        meant.map(|(id, _)| id).collect()
    }

    pub async fn peer(&self, name: &str) -> Result<PeerId> {
        self.find_peer(name).await?.with_context(|| no_peer_named(name))
    }

    pub async fn find_peer(&self, name: &str) -> Result<Option<PeerId>> {
        let named = |registry: &Registry| self.peers_named(name, registry);
        let registry =
            self.client.registry_showing(Topic::Broker(self.broker), |it| !named(it).is_empty()).await?;
        let mut found = named(&registry).into_iter();
        let id = found.next();
        ensure!(
            found.next().is_none(),
            "nothing changed: two peers are named {name}. Write id: and the number that `harborline peers` shows"
        );
        Ok(id)
    }
}
