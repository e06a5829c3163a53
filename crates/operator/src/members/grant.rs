//! The root key's grants of the broker's sealing keys to its peers.

use anyhow::{Context, Result, bail, ensure};
use client::{Broker, Ending, Error};
use freight::{Keyring, SealingKey, Secret};
use proofs::registry::{BrokerOp, Card, Refusal, Topic};
use proofs::transaction::{Read, TRANSACTION_BYTES_MAX, WRITES_MAX};
use proofs::{Height, Key, PeerId, PeerKey, Value};
use tokio::sync::OnceCell;

use super::root::Root;
use crate::Unfinished;

/// How often a command starts over, because another that was run beside it has finished first.
pub(super) const RESTARTS_MAX: usize = 8;
pub(super) const GRANTS_AT_ONCE: usize = WRITES_MAX / 8;

const LEFT_ENROLLED: Unfinished =
    Unfinished("the root key may still be enrolled, as the peer `grant`, until this is run again");

impl Root {
    /// Gives `order`, which enrols `key`, and then leaves the broker's keyring in its namespace, sealed to that key.
    /// Returns the height that saved the order. A key that is enrolled already needs none.
    pub async fn enrol(&self, key: PeerKey, order: Option<BrokerOp>) -> Result<Option<Height>> {
        let (ordered, root) = (OnceCell::new(), self.client.broker(self.keys.root()));
        let work = async |writer: &Broker| {
            let enrolled = async |name: &str| {
                if let Some(order) = &order {
                    // It is given only once, or a refusal could hide that an undecided one was saved.
                    ordered.get_or_init(|| root.order(self.broker, order.clone())).await.clone()?;
                }
                // The log keeps a grant for good, so only a key that is enrolled gets one.
                let own = self.client.registry(Topic::Broker(self.broker)).await?;
                let (id, _) = own.find(&key).context("that peer has been revoked")?;
                self.mark_readers(writer, name, &[id]).await.map(|()| vec![key])
            };
            self.grant_to(writer, enrolled).await.map(drop)
        };
        let done = self.as_writer(work).await;
        match ordered.into_inner() {
            None => done.map(|()| None),
            Some(Ok(receipt)) => done
                .map(|()| Some(receipt.position().height))
                .context(Unfinished("it is enrolled, but may lack the sealing keys. Run this again")),
            Some(Err(doubt)) if doubt.ending() == Ending::Unknown => Err(doubt.into()),
            Some(Err(refusal)) => done.and(Err(refusal.into())),
        }
    }

    /// Grants the keyring to the `named` peers, which may be kiosks, or with none to every peer that is to read loads.
    /// Returns the keys that it was granted to.
    pub async fn grant(&self, named: &[(PeerId, PeerKey)]) -> Result<Vec<PeerKey>> {
        let work = async |writer: &Broker| {
            let readers = async |name: &str| {
                if named.is_empty() {
                    return self.readers(writer, name).await;
                }
                let registry = self.client.registry(Topic::Broker(self.broker)).await?;
                let is_enrolled =
                    |(id, key): &(PeerId, PeerKey)| registry.peer(*id).is_some_and(|it| it.key == *key);
                ensure!(named.iter().all(is_enrolled), "nothing changed: that peer has been revoked");
                let (ids, keys): (Vec<_>, _) = named.iter().copied().unzip();
                self.mark_readers(writer, name, &ids).await.map(|()| keys)
            };
            self.grant_to(writer, readers).await
        };
        self.as_writer(work).await
    }

    /// A peer that has been named once is in no doubt after a later theft either.
    async fn mark_readers(&self, writer: &Broker, name: &str, peers: &[PeerId]) -> Result<()> {
        let mark = |peer: &PeerId| Ok((self.reader_mark(name, *peer)?, Value::new("true")?));
        write(writer, &peers.iter().map(mark).collect::<Result<Vec<_>>>()?).await
    }

    /// Grants the keyring to the keys that `choose` finds in a fresh registry, given the broker's name.
    ///
    /// Every row is read before that. So a peer that is revoked meanwhile gets no key that replaces its own, and `choose`
    /// may replace the keepers. The grants depend on the root key's own, so they never take a newer key from a peer.
    async fn grant_to(
        &self,
        writer: &Broker,
        choose: impl AsyncFn(&str) -> Result<Vec<PeerKey>>,
    ) -> Result<Vec<PeerKey>> {
        let (client, root) = (writer.client(), self.keys.root().peer_key());
        'afresh: for _ in 0..RESTARTS_MAX {
            let before = client.place(&client.latest().await?);
            let (name, keyring) = self.keyring(writer).await?;
            let own = [Read::Key(Keyring::place(&name, root))];
            let chosen = choose(&name).await?;
            let readers = chosen.iter().copied().filter(|key| *key != root);
            for rows in
                in_transactions(&Vec::from_iter(readers.filter_map(|key| keyring.grant(&name, key).ok())))
            {
                match writer.request().submit(before, &own, &as_writes(rows)).await {
                    Err(Error::Conflict { .. } | Error::TooOld { .. }) => continue 'afresh,
                    done => done?,
                };
            }
            return Ok(chosen);
        }
        bail!("other commands keep replacing the sealing key")
    }

    /// The key that the broker's loads are sealed to. The log has a grant to it of all earlier keys.
    pub async fn announced_key(&self) -> Result<SealingKey> {
        let work = async |reader: &Broker| {
            let (_, keyring) = self.keyring(reader).await?;
            let announced = SealingKey::announced(reader.client(), self.broker).await?;
            keyring.find(announced).context("this root key was never granted its broker's sealing key")
        };
        self.as_writer(work).await
    }

    pub(super) async fn keyring(&self, reader: &Broker) -> Result<(String, Keyring)> {
        let name = self.client.broker_name(self.broker).await?.to_string();
        let secret = Secret::new(&self.keys.root(), Some(self.keys.sealing()));
        reader.client().fresh_height().await?;
        let keyring = secret.keyring(reader.client(), &name).await?;
        Ok((name, keyring))
    }

    /// Only the root key may write grants, and only an enrolled key can read or write rows. So the root key is
    /// enrolled for just this `work`, which must be safe to repeat.
    pub(super) async fn as_writer<T>(&self, work: impl AsyncFn(&Broker) -> Result<T>) -> Result<T> {
        let (root, whose) = (self.keys.root(), (self.client.genesis().id(), self.broker));
        let card = Card::sign(whose, &root, "grant".parse()?, None, None);
        let writer = self.client.twin_reading_as(root.clone())?.broker(root);
        let mut restarts = 0;
        loop {
            // Another command may be doing the same, or may have been interrupted.
            self.order_unless(Refusal::Taken, BrokerOp::Enrol { card: card.clone(), may_write: true })
                .await?;
            let before = self.enrolled_as().await.context(LEFT_ENROLLED)?;
            // Whoever has a kiosk's invitation can copy the card out of the log, and enrol it with no right to write.
            if let Some((id, false)) = before
                && restarts < RESTARTS_MAX
            {
                restarts += 1;
                self.order_unless(Refusal::NoSuch, BrokerOp::Revoke(id)).await?;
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
                Ok(Some((id, _))) => self.order_unless(Refusal::NoSuch, BrokerOp::Revoke(id)).await,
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
        match self
            .client
            .broker(self.keys.root())
            .order(self.broker, BrokerOp::Revoke(PeerId(u32::MAX)))
            .await
        {
            Ok(_) | Err(Error::Refused(Refusal::NoSuch)) => Ok(()),
            Err(Error::Undecided { .. } | Error::TooOld { .. }) => bail!(
                "nothing changed: the log has not been seen to move, so it is not known whether it can spare this \
                 peer. Try again, or go ahead with --force"
            ),
            Err(trouble) => Err(trouble.into()),
        }
    }

    /// Gives an order that may have been obeyed already, which the refusal `needless` would show.
    pub(super) async fn order_unless(&self, needless: Refusal, order: BrokerOp) -> Result<()> {
        match self.client.broker(self.keys.root()).order(self.broker, order).await {
            Err(Error::Refused(why)) if why == needless => Ok(()),
            done => Ok(done.map(drop)?),
        }
    }
}

/// Splits `rows` into parts that each fit in a transaction. A grant grows with every key that the broker has had.
pub(super) fn in_transactions(rows: &[(Key, Value)]) -> impl Iterator<Item = &[(Key, Value)]> {
    let longest = rows.iter().map(|(_, value)| value.as_bytes().len()).max().unwrap_or(0) + Key::BYTES_MAX;
    rows.chunks((TRANSACTION_BYTES_MAX / 2 / longest).min(GRANTS_AT_ONCE))
}

fn as_writes(rows: &[(Key, Value)]) -> Vec<(Key, Option<Value>)> {
    rows.iter().cloned().map(|(key, value)| (key, Some(value))).collect()
}

/// Writes `rows` in order.
pub(super) async fn write(writer: &Broker, rows: &[(Key, Value)]) -> Result<()> {
    for rows in in_transactions(rows) {
        writer.request().put(&as_writes(rows)).await?;
    }
    Ok(())
}
