//! Handing the broker's sealing keys to those whom no invitation reaches, and moving to a new root's sealing key.

use anyhow::{Context, Result, bail, ensure};
use client::{Broker, Ending, Error};
use freight::{Keyring, Secret};
use proofs::registry::{Card, NewRoot, Order, Refusal, Topic};
use proofs::transaction::WRITES_MAX;
use proofs::{Height, Key, PeerId, PeerKey, Value};
use tokio::sync::OnceCell;

use super::root::{Keys, NO_ROOT, Root};
use crate::Unfinished;

/// How often a command starts over, because another that was run beside it has finished first.
const RESTARTS_MAX: usize = 8;

const LEFT_ENROLLED: Unfinished =
    Unfinished("the root key may still be enrolled, as the peer `grant`, until this is run again");

impl Root {
    /// Gives `order`, which enrols `key`, and then leaves the broker's keyring in its namespace, sealed to that key.
    /// Returns the height that saved the order. A key that is enrolled already needs none.
    pub async fn enrol(&self, key: PeerKey, order: Option<Order>) -> Result<Option<Height>> {
        let (ordered, root) = (OnceCell::new(), self.client.broker(self.keys.root()));
        let work = async |writer: &Broker| {
            // The order may replace the keepers that have the keyring, so that is read first.
            let (name, keyring) = self.keyring(writer).await?;
            let grant = keyring.grant(&name, key)?;
            // The log keeps a grant for good, so only a key that is enrolled gets one.
            if let Some(order) = &order {
                // It is given only once, or a refusal could hide that an undecided one was saved.
                ordered.get_or_init(|| root.order(self.broker, order.clone())).await.clone()?;
            }
            write(writer, &[grant]).await
        };
        let done = self.as_writer(work).await;
        match ordered.into_inner() {
            None => done.map(|()| None),
            Some(Ok(receipt)) => done.map(|()| Some(receipt.position().height)).context(Unfinished(
                "it is enrolled, but may lack the sealing keys. Run this again, without --replacing",
            )),
            Some(Err(doubt)) if doubt.ending() == Ending::Unknown => Err(doubt.into()),
            Some(Err(refusal)) => done.and(Err(refusal.into())),
        }
    }

    /// Replaces the broker's root key, and with it the key that loads are sealed to. Peers that are enrolled now
    /// get the new sealing key, and revoked ones do not. Returns a height by which the root key was replaced.
    ///
    /// If a run that was cut short has replaced `old` already, this root is `keys`, and does every step again.
    pub async fn rekey(&self, old: Keys, keys: Keys) -> Result<Height> {
        // The keyring is granted before the order could be refused, and that broker's peers would open the grant.
        let (root, sealing) = (keys.root().peer_key(), keys.sealing().public());
        let brokers = self.client.registry(Topic::Brokers).await?;
        ensure!(
            brokers.brokers().all(|(id, it)| id == self.broker || it.root != root && it.sealing != sealing),
            "nothing changed: that is another broker's root key. Make a new one with `harborline keygen`"
        );
        let hand_over = async |writer: &Broker| {
            let (name, mut keyring) = self.keyring(writer).await?;
            // Otherwise `old` never was this broker's, as when the two files are given the wrong way round.
            ensure!(keyring.find(old.sealing().public()).is_some(), NO_ROOT);
            keyring.add(keys.sealing());
            // The new root can open old loads before the old root is gone, however this ends.
            write(writer, &[keyring.grant(&name, sealing)?]).await.map(|()| (name, keyring))
        };
        let (name, keyring) = self.as_writer(hand_over).await?;
        let root = Some(NewRoot::sign((self.client.genesis().id(), self.broker), &keys.root()));
        let height = self.order(Order::Rekey { root, witness: None }).await.context(Unfinished(
            "the new key can open old loads, but has not been seen to replace the root key",
        ))?;

        let announce = async {
            let registry = self.client.registry(Topic::Broker(self.broker)).await?;
            let grants = registry
                .peers_of(self.broker)
                .filter_map(|(_, entry)| keyring.grant(&name, entry.peer.key).ok());
            let rows: Vec<_> = grants.chain([keys.sealing().announcement(&name)]).collect();
            Self { keys, ..self.clone() }.as_writer(async |writer| write(writer, &rows).await).await
        };
        announce.await.map(|()| height).context(Unfinished(
            "the root key is replaced, but loads may still be sealed to the old key. Run this again",
        ))
    }

    async fn keyring(&self, reader: &Broker) -> Result<(String, Keyring)> {
        let name = self.client.broker_name(self.broker).await?.to_string();
        let secret = Secret::new(&self.keys.root(), Some(self.keys.sealing()));
        let keyring = secret.keyring(reader.client(), &name).await?;
        Ok((name, keyring))
    }

    /// Only the root key may write grants, and only an enrolled key can read or write rows. So the root key is
    /// enrolled for just this `work`, which must be safe to repeat.
    async fn as_writer<T>(&self, work: impl AsyncFn(&Broker) -> Result<T>) -> Result<T> {
        let (root, whose) = (self.keys.root(), (self.client.genesis().id(), self.broker));
        let card = Card::sign(whose, &root, "grant".parse()?, None, None);
        let writer = self.client.twin_reading_as(root.clone())?.broker(root);
        let mut restarts = 0;
        loop {
            // Another command may be doing the same, or may have been interrupted.
            self.order_unless(Refusal::Taken, Order::Enrol { card: card.clone(), may_write: true }).await?;
            let before = self.enrolled_as().await.context(LEFT_ENROLLED)?;
            // Whoever has a kiosk's invitation can copy the card out of the log, and enrol it with no right to write.
            if let Some((id, false)) = before
                && restarts < RESTARTS_MAX
            {
                restarts += 1;
                self.order_unless(Refusal::NoSuch, Order::Revoke(id)).await?;
                continue;
            }
            let done = work(&writer).await;
            let left = match self.enrolled_as().await {
                Ok(after)
                    if done.is_err() && (before.is_none() || before != after) && restarts < RESTARTS_MAX =>
                {
                    restarts += 1;
                    continue;
                }
                Ok(Some((id, _))) => self.order_unless(Refusal::NoSuch, Order::Revoke(id)).await,
                after => after.map(drop),
            };
            return match left {
                Ok(()) => done,
                Err(trouble) => Err(done.err().unwrap_or(trouble).context(LEFT_ENROLLED)),
            };
        }
    }

    /// The root key's number among the peers, while it has one, and whether it may write.
    async fn enrolled_as(&self) -> Result<Option<(PeerId, bool)>> {
        let key = self.keys.root().peer_key();
        match self.client.registry(Topic::Peer(key)).await {
            Err(Error::NotHeld) => Ok(None),
            registry => Ok(registry?.find(&key).map(|(id, peer)| (id, peer.may_write))),
        }
    }

    /// Brings the client past every change that was confirmed before this call. The proof is the refusal of an order
    /// to revoke no one, since a flood by the keys that are to be revoked could hold up any other.
    pub async fn see_the_present(&self) -> Result<()> {
        match self.client.broker(self.keys.root()).order(self.broker, Order::Revoke(PeerId(u32::MAX))).await {
            Ok(_) | Err(Error::Refused(Refusal::NoSuch)) => Ok(()),
            Err(Error::Undecided { .. } | Error::TooOld { .. }) => bail!(
                "nothing changed: the log has not been seen to move, so it is not known whether it can spare this \
                 peer. Try again, or go ahead with --force"
            ),
            Err(trouble) => Err(trouble.into()),
        }
    }

    /// Gives an order that may have been obeyed already, which the refusal `needless` would show.
    async fn order_unless(&self, needless: Refusal, order: Order) -> Result<()> {
        match self.client.broker(self.keys.root()).order(self.broker, order).await {
            Err(Error::Refused(why)) if why == needless => Ok(()),
            done => Ok(done.map(drop)?),
        }
    }
}

/// Writes `rows` in order.
async fn write(writer: &Broker, rows: &[(Key, Value)]) -> Result<()> {
    let rows = Vec::from_iter(rows.iter().cloned().map(|(key, value)| (key, Some(value))));
    for rows in rows.chunks(WRITES_MAX / 8) {
        writer.request().put(rows).await?;
    }
    Ok(())
}
