//! Replacing the key that a broker's loads are sealed to. That takes only rows, so the registry does not ration it.
//!
//! A new key goes into the root key's own grant first, and every later write depends on that row. So of two commands
//! that run at once, the one that began first stops, and cannot announce a key that it gave to the other's revoked peer.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use client::{Broker, Lease, Tx};
use freight::{Keyring, SealingKey};
use proofs::registry::{BrokerOp, NewRoot, Topic};
use proofs::{Hash, Height, Key, PeerId, PeerKey, Value};

use super::doubt::{Doubt, Flag};
use super::grant::{GRANTS_AT_ONCE, RESTARTS_MAX, write};
use super::root::{Keys, NO_ROOT, Root};
use crate::Unfinished;

/// A command that another has overtaken lets that one finish, by waiting up to this long.
const YIELD_MAX: Duration = Duration::from_secs(10);
/// Other machines' clocks may run a little slower than this one's.
const LEASE_SLACK: Duration = Duration::from_secs(1);

impl Root {
    /// Has every broker prove freshness for each load that it seals to this one, or lets them use leases again. Replace
    /// the sealing key afterwards, which waits until that binds them.
    pub async fn demand_fresh_proofs(&self, is_demanded: bool) -> Result<()> {
        let row = [Keyring::demand_fresh_proofs(&self.client.broker_name(self.broker).await?, is_demanded)];
        self.as_writer(async |writer: &Broker| Ok(writer.request().put(&row).await.map(drop)?)).await
    }

    /// Has loads sealed to a random new key, which only peers that are enrolled now are granted.
    pub async fn replace_sealing_key(&self) -> Result<()> {
        self.seal_to(None).await
    }

    /// Replaces the broker's root key, and with it the key that loads are sealed to. Peers that are enrolled now
    /// get the new sealing key, and revoked ones do not. Returns a height by which the root key was replaced.
    ///
    /// If a run that was cut short has replaced `old` already, this root is `keys`, and does every step again.
    /// Keys that this broker has had before are refused, unless it `may_go_back`.
    pub async fn rekey(&self, old: Keys, keys: Keys, may_go_back: bool) -> Result<Height> {
        ensure!(
            old.0 != keys.0,
            "nothing changed: both files hold the same root key. Make a new one with `harborline keygen`"
        );
        // The keyring is granted before the order could be refused, and that broker would open the grant.
        let (root, sealing) = (keys.root().peer_key(), keys.sealing().public());
        let brokers = self.client.registry(Topic::Brokers).await?;
        ensure!(
            brokers.brokers().all(|(id, it)| id == self.broker || it.root != root && it.sealing != sealing),
            "nothing changed: that is another broker's root key. Make a new one with `harborline keygen`"
        );
        let hand_over = async |writer: &Broker| {
            let (name, keyring) = self.keyring(writer).await?;
            // Otherwise `old` never was this broker's, as when the two files are given the wrong way round.
            ensure!(keyring.find(old.sealing().public()).is_some(), NO_ROOT);
            // Each root key that has replaced another was granted its broker's keyring.
            let others = brokers.brokers().filter(|(id, _)| *id != self.broker);
            let grants = Vec::from_iter(others.map(|(_, other)| Keyring::place(&other.name, root)));
            ensure!(
                self.keys.0 == keys.0 || !are_written(writer, &grants).await?.contains(&true),
                "nothing changed: that has been a broker's root key before. Make a new one with `harborline keygen`"
            );
            ensure!(
                may_go_back || self.keys.0 == keys.0 || keyring.find(sealing).is_none(),
                "nothing changed: that was your root key before, and whoever had it then would have it again. Before \
                 protocol version 4, its invitations that have not expired would work again too. Make a new one with `harborline keygen`. --force goes ahead"
            );
            // The new root can open old loads before the old root is gone, however this ends.
            write(writer, &[keyring.grant(&name, root)?]).await
        };
        self.as_writer(hand_over).await?;
        let root = Some(NewRoot::sign((self.client.genesis().id(), self.broker), &keys.root()));
        let height = self.order(BrokerOp::Rekey { root, witness: None }).await.context(Unfinished(
            "the new key can open old loads, but has not been seen to replace the root key",
        ))?;
        let new = Self { keys, ..self.clone() };
        let finish = async {
            // A command that ran beside this one may have enrolled the old root key, and can no longer revoke that.
            let own = self.client.registry(Topic::Broker(self.broker)).await?;
            let stray = own.peers_of(self.broker).find(|(_, entry)| entry.peer.key == old.root().peer_key());
            if let Some((id, _)) = stray {
                new.order_unless(proofs::registry::Refusal::NoSuch, BrokerOp::Revoke(id)).await?;
            }
            // A root key that its broker has had before may have invitations that still work.
            if !may_go_back && self.keys.0 != keys.0 {
                new.end_doubt().await?;
            }
            new.seal_to(Some(old)).await
        };
        finish.await.map(|()| height).context(Unfinished(
            "the root key is replaced, but loads may still be sealed to the old key. Run this again",
        ))
    }

    async fn seal_to(&self, former: Option<Keys>) -> Result<()> {
        let work = async |writer: &Broker| {
            for _ in 0..RESTARTS_MAX {
                if self.try_to_seal_to(writer, former).await? {
                    return Ok(());
                }
                tokio::time::sleep(YIELD_MAX.mul_f64(rand::random())).await;
            }
            bail!("other commands keep replacing the sealing key")
        };
        self.as_writer(work).await?;
        // A lease that misses the announcement began before its receipt came. Tokio's clock is monotonic.
        let wait = Lease::TERM + LEASE_SLACK;
        warn!(
            "Waiting {} seconds, until no gateway can still seal a load to the old key. If this is cut short, run it again",
            wait.as_secs()
        );
        tokio::time::sleep(wait).await;
        Ok(())
    }

    /// Announces a new key, and returns false if another command has overtaken this one. A root key that has just
    /// replaced a `former` one announces its own sealing key, unless a revoked peer may have had that.
    async fn try_to_seal_to(&self, writer: &Broker, former: Option<Keys>) -> Result<bool> {
        let (client, root) = (writer.client(), self.keys.root().peer_key());
        let own = Keyring::place(&client.broker_name(self.broker).await?, root);
        let before = client.get(std::slice::from_ref(&own), Height(0)).await?.rows[0].value().cloned();
        let (name, held) = self.keyring(writer).await?;
        // A `revoke` under the former root key may have added a key since that was handed over.
        let mut keyring = match former {
            Some(keys) => Self { keys, ..self.clone() }.keyring(writer).await?.1,
            None => held.clone(),
        };
        held.keys().iter().for_each(|key| keyring.add(key.clone()));
        // A root's own sealing key comes last in its keyring until another key has replaced it.
        let new = match keyring.keys().last() {
            Some(last) if former.is_some() && last.public() == self.keys.sealing().public() => last.clone(),
            _ => SealingKey::from_seed(links::entropy()),
        };
        keyring.add(new.clone());

        // The second grant lets a peer that is handed only the new key open older loads.
        let first = [keyring.grant(&name, root)?, keyring.grant(&name, new.public())?];
        let write = async |rows: &[_]| write_if(writer, (&own, Some(&first[0].1)), rows).await;
        let mut granted =
            BTreeSet::from_iter(former.map(|keys| keys.root().peer_key()).into_iter().chain([root]));
        let mut grant_to_readers = async || {
            let readers = self.readers(writer, &name).await?.into_iter().filter(|key| granted.insert(*key));
            write(&Vec::from_iter(readers.filter_map(|key| keyring.grant(&name, key).ok()))).await
        };
        Ok(write_if(writer, (&own, before.as_ref()), &first).await?
            && grant_to_readers().await?
            && write(&[new.announcement(&name)]).await?
            // A peer that joined meanwhile has been handed the key that was announced then.
            && grant_to_readers().await?)
    }

    /// The peers that are to read loads, by a fresh registry: all that may write and are neither in [`Doubt`] nor flagged,
    /// and any other that `grant` has named and that is not stolen.
    pub(super) async fn readers(&self, reader: &Broker, name: &str) -> Result<Vec<PeerKey>> {
        let registry = reader.client().registry(Topic::Broker(self.broker)).await?;
        let doubt = Doubt::read(reader.client(), &registry, self.broker).await?;
        let keys = Vec::from_iter(registry.peers_of(self.broker).map(|(_, entry)| entry.peer.key));
        let peers = registry.peers_of(self.broker).zip(Flag::read(reader.client(), name, &keys).await?);
        let (mut readers, others): (Vec<_>, Vec<_>) = peers
            .filter(|(_, flag)| !flag.is_some_and(Flag::is_stolen))
            .partition(|((id, entry), flag)| entry.peer.may_write && flag.is_none() && !doubt.covers(*id));
        let marks =
            others.iter().map(|((id, _), _)| self.reader_mark(name, *id)).collect::<Result<Vec<_>>>()?;
        let marks = are_written(reader, &marks).await?;
        readers
            .extend(others.into_iter().zip(marks).filter_map(|(other, is_named)| is_named.then_some(other)));
        Ok(readers.iter().map(|((_, entry), _)| entry.peer.key).collect())
    }

    /// The row that says that `grant` or `enrol` has named a peer. A grant itself does not show that, since it outlives its key's
    /// enrolment. A peer's number is never used again in one log.
    pub(super) fn reader_mark(&self, name: &str, peer: PeerId) -> Result<Key> {
        let log = self.client.genesis().id_at(Height(0));
        Ok(Key::new(&format!("@{name}/.keys/readers/{}", Hash::of("reader", &(log, peer))))?)
    }
}

pub(super) async fn are_written(reader: &Broker, places: &[Key]) -> Result<Vec<bool>> {
    let (client, mut found) = (reader.client(), Vec::new());
    for places in places.chunks(GRANTS_AT_ONCE) {
        found.extend(
            client.get(places, client.tip().height).await?.rows.iter().map(|row| row.value().is_some()),
        );
    }
    Ok(found)
}

/// Writes `rows` in order, for as long as the key `guard` has the value `expected`. Returns whether it wrote them all.
async fn write_if(
    writer: &Broker,
    (guard, expected): (&Key, Option<&Value>),
    rows: &[(Key, Value)],
) -> Result<bool> {
    for rows in super::grant::in_transactions(rows) {
        let body = |tx: Tx| async move {
            let holds = tx.get(guard).await?.as_ref() == expected;
            rows.iter().filter(|_| holds).for_each(|(key, value)| tx.put(key.clone(), value.clone()));
            Ok(holds)
        };
        if !writer.transact(body).await?.value {
            return Ok(false);
        }
    }
    Ok(true)
}
