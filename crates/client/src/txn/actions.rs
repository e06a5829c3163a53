//! A broker's actions on the registry, and its own place there.

use std::time::Duration;

use async_recursion::async_recursion as boxed;
use proofs::outcome::Receipt;
use proofs::registry::{Action, BrokerOp, Card, Invitation, Refusal, Registry, Topic};
use proofs::transaction::Offer;
use proofs::{BrokerId, Height, PeerId, Writer};
use tokio::time::{Instant, timeout};

use crate::ticket::PendingTransaction;
use crate::txn::request::committed;
use crate::{Broker, Error, Ticket};

/// How long the registry is asked about a revocation whose outcome could not be had.
const LAST_LOOK_MAX: Duration = Duration::from_secs(2);

impl Broker {
    /// Signs `action` with this key, and sees it into the log.
    #[boxed]
    pub async fn act(&self, action: Action) -> Result<Receipt, Error> {
        self.act_after(action, None).await
    }

    /// The same, for an action that was decided on by what was read at `read_height`. Seats refuse a bar, or its lifting, if
    /// there has been another since.
    #[boxed]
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
    #[boxed]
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
    #[boxed]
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
    #[boxed]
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
    #[boxed]
    pub async fn id(&self) -> Result<BrokerId, Error> {
        Ok(self.writer().await?.broker)
    }

    /// Whether this key may write, as far as this client knows. A kiosk's may not.
    #[boxed]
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
