//! Enrols and revokes key after key while the faults strike. Each writes without a pause, and nothing that it
//! signs may commit after the block that revoked it.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Result, anyhow};
use client::Error;
use operator::members::root::Root;
use proofs::registry::{BrokerOp, Card, Topic};
use proofs::{Height, Key, SecretKey};
use tokio::time::sleep;

const PAUSE: Duration = Duration::from_secs(1);

/// Goes on for ever, counting in `revoked` the keys that it has seen write and then be denied.
pub async fn revoke_keys(root: &Root, revoked: &mut u32) -> Result<Infallible> {
    loop {
        *revoked += u32::from(revoke_one(root).await.transpose()?.is_some());
        sleep(PAUSE).await;
    }
}

/// Returns nothing if a fault got in the way.
async fn revoke_one(root: &Root) -> Option<Result<()>> {
    let (client, secret) = (&root.client, SecretKey::from_seed(rand::random()));
    let name = format!("outcast-{:08x}", rand::random::<u32>());
    let card = Card::sign((client.genesis().id(), root.broker), &secret, name.parse().ok()?, None, None);
    root.order(BrokerOp::Enrol { card, may_write: true }).await.ok()?;
    let key = secret.peer_key();
    let (id, _) = client.known_registry(Topic::Peer(key)).await.ok()?.find(&key)?;

    let own = Key::new(&format!("@{}/outcasts/{name}", client.known_name(root.broker)?)).ok()?;
    let (outcast, writes) = (client.broker(secret), [(own.clone(), name.parse().ok())]);
    let write = async || outcast.request().put(&writes).await;
    write().await.ok()?;
    let keep_writing = async {
        while write().await.is_ok() {}
        std::future::pending::<Infallible>().await
    };
    let revoked_at = tokio::select! {
        ordered = root.order(BrokerOp::Revoke(id)) => ordered.ok()?,
        never = keep_writing => match never {},
    };
    let (is_denied, mut last) = match write().await {
        Ok(done) => (false, done.position?.height),
        Err(error) => (error == Error::SignerDenied, Height(0)),
    };
    // The row also shows a write that was cut short or undecided.
    let rows = client.get(&[own], revoked_at).await.into_iter().flat_map(|read| read.rows);
    rows.for_each(|read| last = last.max(read.row().map_or(last, |row| row.position.height)));
    if last > revoked_at {
        return Some(Err(anyhow!(
            "VIOLATION: {name} was revoked at height {revoked_at}, and wrote at {last}"
        )));
    }
    is_denied.then_some(Ok(()))
}
