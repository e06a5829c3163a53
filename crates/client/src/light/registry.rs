//! The registry, as a client sees it: a few proved rows at a time.

use std::collections::BTreeSet;
use std::sync::Arc;

use async_recursion::async_recursion as boxed;
use futures::TryFutureExt;
use parking_lot::Mutex;
use proofs::registry::{Registry, Sharing, Topic};
use proofs::transaction::Offer;
use proofs::{CertifiedHeader, Key, Writer};
use protocol::wire::{Answer, Cannot, Query};
use tokio::time::Instant;

use crate::ask::Pace;
use crate::client::Core;
use crate::rpc::remote::Remote;
use crate::{Error, Trouble};

impl Core {
    #[boxed]
    pub async fn registry(&self, topic: Topic, deadline: Instant) -> Result<Registry, Error> {
        Ok(futures::FutureExt::boxed(self.registry_and_header(topic, deadline)).await?.0)
    }

    /// The same, with the header that commits to it.
    #[boxed]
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
        let unable = &Mutex::new(BTreeSet::new());
        let ask = |from: Arc<Remote>| {
            let member = from.key;
            ask(from).inspect_err(move |trouble| match trouble {
                Trouble::Cannot(Cannot::Behind(_) | Cannot::Busy) => _ = unable.lock().insert(member),
                _ => _ = unable.lock().remove(&member),
            })
        };
        let found = match self.ask_members(Pace::Prompt, deadline, ask).await {
            // Those who were asked may have left the pool since this client last looked.
            Err(Error::NotHeld) => {
                self.latest(deadline).await?;
                self.ask_members(Pace::Prompt, deadline, ask).await
            }
            found => found,
        };
        // Callers take "not held" to mean that the key is not enrolled, which a few may say while most cannot tell yet.
        if matches!((topic, &found), (Topic::Peer(_) | Topic::Place(_), Err(Error::NotHeld)))
            && self.members().are_most(unable.lock().iter().copied())
        {
            return Err(Error::Stale { height: least });
        }
        let (registry, header) = found?;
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
    #[boxed]
    pub async fn learn_namespaces(&self, offer: &Offer, deadline: Instant) -> Result<(), Error> {
        let is_unknown = |key: &Key| !key.namespace().starts_with('@') && self.sharing(key).is_none();
        if offer.parts().flat_map(|part| &part.writes).any(|write| is_unknown(&write.key)) {
            Box::pin(self.registry(Topic::Writer(Writer::default()), deadline)).await?;
        }
        Ok(())
    }
}
