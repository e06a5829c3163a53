//! The registry, as a client sees it: a few proved rows at a time.

use std::sync::Arc;

use proofs::registry::{Name, Registry, Sharing, Topic};
use proofs::transaction::Offer;
use proofs::{BrokerId, CertifiedHeader, Key, PeerKey, Writer};
use protocol::wire::{Answer, Cannot, Query};
use tokio::time::Instant;

use crate::ask::Pace;
use crate::client::Core;
use crate::rpc::remote::Remote;
use crate::wait::persist;
use crate::{Client, Error, Trouble};

impl Client {
    /// The registry, with only the rows of `topic` in sight. It is proved fresh.
    pub async fn registry(&self, topic: Topic) -> Result<Registry, Error> {
        self.core.fresh_height(self.core.deadline()).await?;
        self.known_registry(topic).await
    }

    /// A registry in which `is_found`, which may be an old one, or else a fresh one. So what is there is found
    /// in a stall too, and nothing is called missing on one member's word.
    pub async fn registry_showing(
        &self,
        topic: Topic,
        is_found: impl Fn(&Registry) -> bool,
    ) -> Result<Registry, Error> {
        match self.known_registry(topic).await {
            Ok(known) if is_found(&known) => Ok(known),
            Ok(_) | Err(Error::NotHeld) => self.registry(topic).await,
            Err(error) => Err(error),
        }
    }

    /// The registry as of this client's height or later, which may be long ago. It sends no transaction.
    pub async fn known_registry(&self, topic: Topic) -> Result<Registry, Error> {
        let deadline = self.core.deadline();
        match topic {
            // That no one can show the key is an answer in itself.
            Topic::Peer(_) | Topic::Place(_) => self.core.registry(topic, deadline).await,
            _ => persist(deadline, || self.core.registry(topic, deadline)).await,
        }
    }

    /// How `key`'s namespace is shared, if this client has had proof of it.
    pub fn sharing(&self, key: &Key) -> Option<Sharing> {
        self.core.sharing(key)
    }

    /// The name of a broker that this client has had proof of.
    pub fn known_name(&self, broker: BrokerId) -> Option<Name> {
        Some(self.known_broker(broker)?.0)
    }

    pub async fn broker_name(&self, broker: BrokerId) -> Result<Name, Error> {
        Ok(self.meet(broker).await?.0)
    }

    /// The sealing key that `broker` was founded or admitted with.
    pub async fn first_sealing_key(&self, broker: BrokerId) -> Result<PeerKey, Error> {
        Ok(self.meet(broker).await?.1)
    }

    fn known_broker(&self, broker: BrokerId) -> Option<(Name, PeerKey)> {
        let founder =
            self.genesis().registry().broker(broker).map(|broker| (broker.name.clone(), broker.sealing));
        founder.or_else(|| self.core.known.brokers.read().get(&broker).cloned())
    }

    async fn meet(&self, broker: BrokerId) -> Result<(Name, PeerKey), Error> {
        if self.known_broker(broker).is_none() {
            Box::pin(self.known_registry(Topic::Account(broker))).await?;
        }
        self.known_broker(broker).ok_or(Error::BadRequest("there is no such broker"))
    }

    /// The names of the broker that wrote a row, and of the peer that signed for it unless that has been revoked.
    pub async fn names(&self, writer: Writer) -> Result<(Name, Option<Name>), Error> {
        let peer =
            self.known_registry(Topic::Writer(writer)).await?.peer(writer.peer).map(|peer| peer.name.clone());
        Ok((self.broker_name(writer.broker).await?, peer))
    }
}

impl Core {
    pub async fn registry(&self, topic: Topic, deadline: Instant) -> Result<Registry, Error> {
        Ok(futures::FutureExt::boxed(self.registry_and_header(topic, deadline)).await?.0)
    }

    /// The same, with the header that commits to it.
    pub async fn registry_and_header(
        &self,
        topic: Topic,
        deadline: Instant,
    ) -> Result<(Registry, CertifiedHeader), Error> {
        let least = self.height();
        let ask = |from: Arc<Remote>| async move {
            let reply = self.ask(&from, Query::Registry(topic)).await?;
            let Answer::Registry(height, registry_proof) = reply.answer else {
                return Err(Trouble::OFF_THE_POINT);
            };
            if height < least {
                return Err(Trouble::Cannot(Cannot::Behind(height)));
            }
            let (header, registry_proof) =
                self.certify_holding((registry_proof, reply.size), &from, height, reply.advance).await?;
            let registry = registry_proof.check(header.header(), topic)?;
            match topic {
                // That cannot be proved, so others must be asked too.
                Topic::Peer(key) | Topic::Place(key) if registry.find(&key).is_none() => {
                    Err(Trouble::Cannot(Cannot::NotHeld))
                }
                _ => Ok((registry, header)),
            }
        };
        let (registry, header) = match self.ask_members(Pace::Prompt, deadline, ask).await {
            // Those who were asked may have left the pool since this client last looked.
            Err(Error::NotHeld) => {
                self.latest(deadline).await?;
                self.ask_members(Pace::Prompt, deadline, ask).await
            }
            found => found,
        }?;
        if let Topic::Account(broker) = topic {
            self.memberships.note(broker, &registry, &header);
        }
        let mut namespaces = self.known.namespaces.write();
        if namespaces.len() < registry.namespaces().len() {
            *namespaces = registry.namespaces().to_vec();
        }
        let lasting = registry.brokers().map(|(id, broker)| (id, (broker.name.clone(), broker.sealing)));
        self.known.brokers.write().extend(lasting);
        Ok((registry, header))
    }

    /// How `key`'s namespace is shared, if it is known to be.
    pub fn sharing(&self, key: &Key) -> Option<Sharing> {
        let namespaces = self.known.namespaces.read();
        namespaces.iter().find(|shared| *shared.name == *key.namespace()).map(|shared| shared.sharing)
    }

    /// Makes sure that no namespace that `offer` writes in has been declared since this client last looked.
    pub async fn learn_namespaces(&self, offer: &Offer, deadline: Instant) -> Result<(), Error> {
        let is_unknown = |key: &Key| !key.namespace().starts_with('@') && self.sharing(key).is_none();
        if offer.parts().flat_map(|part| &part.writes).any(|write| is_unknown(&write.key)) {
            Box::pin(self.registry(Topic::Writer(Writer::default()), deadline)).await?;
        }
        Ok(())
    }
}
