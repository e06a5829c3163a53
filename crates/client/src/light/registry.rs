//! The registry, as a client sees it: a few proved rows at a time, and the actions that change it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use proofs::outcome::Receipt;
use proofs::registry::{
    Action, BrokerOp, Card, Invitation, Name, Namespace, Refusal, Registry, Sharing, Topic,
};
use proofs::transaction::Offer;
use proofs::{BrokerId, CertifiedHeader, Genesis, Height, Key, PeerId, PeerKey, Writer};
use protocol::wire::{Answer, Cannot, Query};
use tokio::time::{Instant, timeout};

use crate::client::{Core, persist};
use crate::rpc::ask::Pace;
use crate::rpc::remote::Remote;
use crate::txn::fate::PendingTransaction;
use crate::txn::request::committed;
use crate::{Broker, Client, Error, Ticket, Trouble};

/// How long the registry is asked about a revocation whose outcome could not be had.
const LAST_LOOK_MAX: Duration = Duration::from_secs(2);

/// What can never change once it is in the registry, and so need be asked for only once.
pub struct Known {
    namespaces: RwLock<Vec<Namespace>>,
    /// Each broker's name and first sealing key.
    brokers: RwLock<BTreeMap<BrokerId, (Name, PeerKey)>>,
    /// Only this client's own signers are looked up.
    signers: RwLock<BTreeMap<PeerKey, Writer>>,
}

impl Known {
    pub fn new(genesis: &Genesis) -> Self {
        let namespaces = RwLock::new(genesis.registry().namespaces().to_vec());
        Self { namespaces, brokers: RwLock::default(), signers: RwLock::default() }
    }
}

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

impl Broker {
    /// Signs `action` with this key, and sees it into the log.
    pub async fn act(&self, action: Action) -> Result<Receipt, Error> {
        self.act_after(action, None).await
    }

    /// The same, for an action that was decided on by what was read at `read_height`. Seats refuse a bar, or its lifting, if
    /// there has been another since.
    pub async fn act_after(&self, action: Action, read_height: Option<Height>) -> Result<Receipt, Error> {
        let (core, deadline) = (&self.client.core, self.client.core.deadline());
        let read_height = match read_height {
            Some(height) => height,
            None => core.latest(deadline).await?.height,
        };
        let drawn = core.clocks();
        let offer = Offer::to_act(core.nonce(), read_height, action);
        let signed = offer.sign(self.client.genesis().id(), &self.pen.secret)?;
        let ticket = Ticket::new(core.config.genesis.id(), signed.id(), read_height);
        let doubt = PendingTransaction { ticket, absent_through: core.height() };
        let (fate, _) = core.see_through(&signed, doubt, true, deadline).await;
        core.renew_lease(drawn, &fate);
        committed(fate, &offer, doubt.ticket)
    }

    /// Enrols the peer that `card` names. This must be the invitation's key. It may safely be tried again.
    pub async fn join(&self, invitation: Invitation, card: Card) -> Result<(), Error> {
        let (key, broker, voter) = (card.key, invitation.terms.broker, card.voter.clone());
        let is_enrolled = |registry: Registry| {
            registry.find(&key).is_some_and(|(_, peer)| peer.broker == broker && peer.voter == voter)
        };
        self.client.core.reader.show_invitation(invitation, &self.pen.secret);
        match self.act(Action::Join(invitation, card)).await {
            // If an earlier try was saved, this one is refused, or amid a flood of strangers is not even let in.
            Err(_) if self.client.known_registry(Topic::Peer(key)).await.is_ok_and(is_enrolled) => Ok(()),
            done => done.map(drop),
        }
    }

    /// Gives `broker`'s next order. This must be its root key.
    pub async fn order(&self, broker: BrokerId, order: BrokerOp) -> Result<Receipt, Error> {
        let deadline = self.client.core.deadline();
        loop {
            let registry = self.client.known_registry(Topic::Broker(broker)).await?;
            let sequence = registry.account(broker).ok_or(Error::Refused(Refusal::NoSuch))?.sequence;
            match self.act(Action::BrokerOp { broker, sequence, order: order.clone() }).await {
                Err(Error::Refused(Refusal::OutOfTurn)) if Instant::now() < deadline => {}
                done => return done,
            }
        }
    }

    /// Gives the `order` that revokes `peer`, and returns a height from which that peer is no longer enrolled.
    ///
    /// A root key may read no blocks, so it cannot search them for an outcome that the pool has forgotten. The registry
    /// still shows that the peer is gone.
    pub async fn revoke(
        &self,
        broker: BrokerId,
        peer: PeerId,
        order: fn(PeerId) -> BrokerOp,
    ) -> Result<Height, Error> {
        let undecided = match self.order(broker, order(peer)).await {
            Err(undecided @ Error::Undecided { .. }) => undecided,
            ordered => return Ok(ordered?.position().height),
        };
        let topic = Topic::Writer(Writer { broker, peer });
        let look = self.client.core.registry_and_header(topic, Instant::now() + LAST_LOOK_MAX);
        match timeout(LAST_LOOK_MAX, look).await {
            Ok(Ok((registry, header))) if registry.has_revoked(peer) => Ok(header.height),
            _ => Err(undecided),
        }
    }

    /// The broker that this key signs for.
    pub async fn id(&self) -> Result<BrokerId, Error> {
        Ok(self.writer().await?.broker)
    }

    /// Whether this key may write, as far as this client knows. A kiosk's may not.
    pub async fn may_write(&self) -> Result<bool, Error> {
        Ok(self.client.known_registry(Topic::Peer(self.key)).await?.writer(&self.key).is_some())
    }

    async fn writer(&self) -> Result<Writer, Error> {
        let find = |registry: &Registry| {
            registry.find(&self.key).map(|(peer, it)| Writer { broker: it.broker, peer })
        };
        let founder = find(self.client.genesis().registry());
        let signers = &self.client.core.known.signers;
        if let Some(known) = founder.or_else(|| signers.read().get(&self.key).copied()) {
            return Ok(known);
        }
        let registry = match Box::pin(self.client.registry_showing(Topic::Peer(self.key), |_| true)).await {
            Err(Error::NotHeld) => Err(Error::NotEnrolled),
            found => found,
        }?;
        let writer = find(&registry).ok_or(Error::NotEnrolled)?;
        signers.write().insert(self.key, writer);
        Ok(writer)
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
