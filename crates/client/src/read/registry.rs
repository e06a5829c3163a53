//! The registry's rows and names, as programs ask for them.

use async_recursion::async_recursion as boxed;
use proofs::registry::{Name, Registry, Sharing, Topic};
use proofs::{BrokerId, Key, PeerKey, Writer};

use crate::wait::persist;
use crate::{Client, Error};

/// Why a typed name does not pick out a broker.
#[derive(Clone, Debug, thiserror::Error)]
pub enum NoOneBroker {
    #[error("there is no broker")]
    Unknown,
    #[error("spell the name exactly, since either {0} or {1} could be the broker")]
    Either(String, String),
}

impl Client {
    /// The registry, with only the rows of `topic` in sight. It is proved fresh.
    #[boxed]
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

    /// The one broker that a typed name means, or else why there is none.
    #[boxed]
    pub async fn broker_named(&self, typed: &str) -> Result<Result<BrokerId, NoOneBroker>, Error> {
        let is_exact = |all: &Registry| all.brokers().any(|(_, broker)| *broker.name == *typed.trim());
        let registry = self.registry_showing(Topic::Brokers, is_exact).await?;
        Ok(match registry.brokers_meant_by(typed)[..] {
            [] => Err(NoOneBroker::Unknown),
            [(id, _)] => Ok(id),
            [(_, one), (_, other), ..] => {
                Err(NoOneBroker::Either(one.name.to_string(), other.name.to_string()))
            }
        })
    }

    /// The registry as of this client's height or later, which may be long ago. It sends no transaction.
    #[boxed]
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

    #[boxed]
    pub async fn broker_name(&self, broker: BrokerId) -> Result<Name, Error> {
        Ok(self.meet(broker).await?.0)
    }

    /// The sealing key that `broker` was founded or admitted with.
    #[boxed]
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
    #[boxed]
    pub async fn names(&self, writer: Writer) -> Result<(Name, Option<Name>), Error> {
        let peer =
            self.known_registry(Topic::Writer(writer)).await?.peer(writer.peer).map(|peer| peer.name.clone());
        Ok((self.broker_name(writer.broker).await?, peer))
    }
}
