//! A retired peer erases its keys. They had seats in old pools, and so could sign another past for whoever knows no later one.
//!
//! That cannot be undone, so it rests only on proofs: that the peer was enrolled, that it is not now, and that the
//! federation needs nothing more of it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use client::Client;
use home::Home;
use peer::Peer;
use proofs::registry::{Topic, Vault};
use proofs::{Epoch, PeerKey};
use protocol::Stored;
use protocol::storage::BlockStore;
use tokio::time::sleep;

use super::enrolment::Enrolment;
use super::handover::hand_over;
use super::retire::{count_stranded, count_vaults, unarchived_seat};

const LOOK_GAP: Duration = Duration::from_secs(2);
/// Between tries at handing over the blocks from before a recovery.
const HANDOVER_GAP: Duration = Duration::from_secs(10);
/// After its last seat, a peer that was revoked by mistake can be enrolled again for this long.
const GRACE_BLOCKS: u64 = 128;

/// Whether the registry is quickly proved to lack the peer in `home`, which it once had. The peer itself takes some
/// blocks to notice, and may not be running.
pub async fn is_proved_revoked(home: &Home) -> bool {
    let ask = async {
        let (client, _) = crate::connect(home.dir()).ok()?;
        let enrolment = Enrolment::stored(home, (client.genesis().id(), home.secrets().ok()?.key()))?;
        enrolment.has_ended(&client).await.ok()
    };
    matches!(tokio::time::timeout(LOOK_GAP, ask).await, Ok(Some(true)))
}

/// Returns once `peer`, which has `key`, is retired and has nothing left to hand on.
pub async fn until_spent(home: &Home, peer: &Peer, key: PeerKey, config: client::Config) {
    let of = (config.genesis.id(), key);
    let (mut enrolment, mut retirement) = (Enrolment::stored(home, of), None);
    loop {
        let (node, mark) = (peer.status().node, home.dir().join(Enrolment::ENDED_FILE));
        match (node.seems_revoked, mark.try_exists()) {
            (true, Ok(false)) if enrolment.is_some() => _ = home::write_private(&mark, &[]),
            (false, Ok(true)) if node.enrolled.is_some() => _ = std::fs::remove_file(&mark),
            _ => {}
        }
        if let Some(own) = node.enrolled {
            let seen = Enrolment { of, broker: own.entry.peer.broker, height: own.entry.changed };
            if enrolment.is_none_or(|old| old.broker != seen.broker && old.height < seen.height) {
                (enrolment, retirement) = (seen.store(home).ok().map(|()| seen), None);
            }
        }
        retirement = match enrolment.filter(|_| node.seems_revoked) {
            Some(enrolment) => retirement.or_else(|| {
                Some(Retirement {
                    client: Client::connect(config.clone()).ok()?,
                    block_store: peer.block_store(),
                    enrolment,
                    last_seated: None,
                })
            }),
            None => None,
        };
        if let Some(retirement) = &mut retirement
            && retirement.is_over().await.unwrap_or(false)
        {
            return;
        }
        sleep(LOOK_GAP).await;
    }
}

struct Retirement {
    client: Client,
    block_store: Arc<dyn BlockStore>,
    enrolment: Enrolment,
    /// The last epoch that may have a seat for it, once it is proved to be out of the registry.
    last_seated: Option<Epoch>,
}

impl Retirement {
    /// An old header may be from before the peer was enrolled again, so the last look is at a fresh one.
    async fn is_over(&mut self) -> Result<bool> {
        if !self.seems_over().await? {
            return Ok(false);
        }
        let (stored, (_, key)) =
            (Stored::new(self.client.genesis(), self.block_store.clone()), self.enrolment.of);
        if !hand_over(&self.client, &stored, key, stored.federation.settings.shards.all().collect()).await {
            sleep(HANDOVER_GAP).await;
            return Ok(false);
        }
        if self.client.fresh_height().await.is_err() {
            return Ok(false);
        }
        if !self.enrolment.is_unrenewed(&self.client).await? {
            self.last_seated = None;
            return Ok(false);
        }
        self.seems_over().await
    }

    async fn seems_over(&mut self) -> Result<bool> {
        let (client, Enrolment { of: (_, key), broker, height }) = (&self.client, self.enrolment);
        let (tip, settings) = (client.latest().await?, client.genesis().federation().settings);
        // This is no older than the tip, and shows every peer of the broker's.
        let own = client.known_registry(Topic::Broker(broker)).await?;
        if tip.height < height || own.find(&key).is_some() {
            self.last_seated = None;
            return Ok(false);
        }
        let last = self.last_seated.get_or_insert(client.tip().epoch.plus(2));
        // While there is no voter to draw, the old pool serves again, with its revoked members.
        if client.committee(&tip).await?.pool().find(&key).is_some() {
            *last = tip.epoch.next().max(*last);
        }
        let (last, archive) = (*last, own.archive());
        // One epoch that is lost holds `archived` back for good, and it may be none of this peer's.
        if tip.height < settings.closing(last).plus(GRACE_BLOCKS)
            || archive.archived < last
                && unarchived_seat(client, &key, Some(&self.block_store)).await?.is_some()
        {
            return Ok(false);
        }
        // Imported rows that have no snapshot may be on this disk alone.
        let needs_it = |vault: &Vault| vault.needs(&key) || archive.began_with_rows && !vault.can_rebuild;
        Ok(count_vaults(client, settings.shards.all(), needs_it).await? == 0
            && count_stranded(client, settings.shards.all(), |_| false).await? == 0)
    }
}
