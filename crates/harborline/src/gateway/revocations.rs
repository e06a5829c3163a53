//! Revocations of tokens and webhooks, which no restored folder can undo.
//!
//! A revocation holds at this gateway at once, and is noted in `revoked.toml`. It is then written to the log, in a row
//! that no token can write. After each start, the tokens and webhooks on the disk are not used until a fresh read has
//! shown that the log has no such row for them.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use axum::http::StatusCode;
use proofs::{Hash, Key, Value};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout, timeout_at};
use tokio_util::sync::CancellationToken;

use super::guard::Refusal;
use super::stored::Stored;
use super::{Gateway, tokens, webhooks};

/// How many of the latest revocations the file keeps. The log keeps them all.
const NOTED_MAX: usize = 8 * tokens::TOKENS_MAX;
const ROWS_AT_ONCE: usize = 128;
/// How long a request that must be answered in a stall too waits for the log.
const LOG_TIME_MAX: Duration = Duration::from_secs(8);
/// The pause after a failure, and after the log has denied this peer, as it does a kiosk's writes.
const PAUSE: Duration = Duration::from_secs(1);
const PAUSE_IF_DENIED: Duration = Duration::from_secs(60);

pub struct Revocations {
    /// The digests of the tokens and webhooks that are gone, each with its place in the order in which they went.
    noted: Stored<u64>,
    was_noted: Notify,
    /// Those of them that the log is known to have.
    logged: watch::Sender<BTreeSet<String>>,
    /// Cancelled once the disk has been compared with the log.
    pub checked: CancellationToken,
    started: Instant,
}

impl Revocations {
    /// Reads `file` if it exists.
    pub fn open(file: PathBuf) -> anyhow::Result<Self> {
        let (was_noted, logged, checked) = Default::default();
        Ok(Self { noted: Stored::open(file)?, was_noted, logged, checked, started: Instant::now() })
    }

    /// Whether the token or the webhook whose secret has this digest was revoked or removed.
    pub fn has(&self, digest: &str) -> bool {
        self.noted.rows().contains_key(digest)
    }

    /// Notes those that have just been. They are gone from their own file by now, so a failure does not undo that.
    pub fn note(&self, digests: &[String]) {
        if digests.is_empty() {
            return;
        }
        let add = |all: &mut BTreeMap<String, u64>| {
            let next = all.values().max().map_or(0, |last| last + 1);
            let oldest = (next + digests.len() as u64).saturating_sub(NOTED_MAX as u64);
            all.extend(digests.iter().cloned().zip(next..));
            all.retain(|_, place| *place >= oldest);
            Ok(())
        };
        if let Err(Refusal(_, why)) = self.noted.change(add) {
            tracing::warn!("only the log will have this revocation ({why})");
            _ = self.noted.change_in_memory(add);
        }
        self.was_noted.notify_one();
    }

    /// Whether the log has the revocation of `digest` within the time that a log which moves would take.
    pub async fn is_soon_logged(&self, digest: &str) -> bool {
        timeout(LOG_TIME_MAX, self.logged.subscribe().wait_for(|all| all.contains(digest))).await.is_ok()
    }

    /// Lets a list of tokens or webhooks leave out those that the log shows to be revoked, unless the log is stalled.
    pub async fn settle(&self) {
        self.is_checked(LOG_TIME_MAX).await;
    }

    /// Waits for the disk to be compared with the log, but for no longer than `patience` after the peer's start.
    pub async fn is_checked(&self, patience: Duration) -> bool {
        self.checked.is_cancelled()
            || timeout_at(self.started + patience, self.checked.cancelled()).await.is_ok()
    }
}

/// Keeps the gateway's revocations and the log's the same. A gateway with no tokens and no webhooks reads nothing.
pub async fn keep_logged(gateway: Arc<Gateway>) {
    let Revocations { was_noted, checked, .. } = &gateway.tokens.revocations;
    loop {
        let pause = match compare_with_log(&gateway).await {
            Err(Refusal(status, why)) if status != StatusCode::FORBIDDEN => {
                tracing::debug!("cannot compare the revocations with the log now: {why}");
                PAUSE
            }
            Err(_) if !checked.is_cancelled() => PAUSE_IF_DENIED,
            _ => Duration::MAX,
        };
        _ = timeout(pause, was_noted.notified()).await;
    }
}

async fn compare_with_log(gateway: &Gateway) -> Result<(), Refusal> {
    let Revocations { noted, logged, checked, .. } = &gateway.tokens.revocations;
    let unlogged =
        || Vec::from_iter(noted.rows().keys().filter(|it| !logged.borrow().contains(*it)).cloned());
    let add = |digests: &[String]| logged.send_modify(|all| all.extend(digests.iter().cloned()));
    if !checked.is_cancelled() {
        let on_disk = [gateway.tokens.digests(), webhooks::digests(gateway), unlogged()].concat();
        let mut found = Vec::new();
        for digests in on_disk.chunks(ROWS_AT_ONCE) {
            // Once there is a client, the floor is a block that was made since this start.
            let (client, places) = (gateway.client().await?, places(gateway, digests).await?);
            let rows = client.get(&places, gateway.floor()).await?.rows;
            // A row counts even if a stolen peer has deleted it.
            found.extend(digests.iter().zip(rows).filter_map(|(it, row)| row.row().map(|_| it.clone())));
        }
        tokens::drop_revoked(&gateway.tokens, &gateway.webhooks, &found);
        add(&found);
        checked.cancel();
    }
    for digests in unlogged().chunks(ROWS_AT_ONCE) {
        let revoked = Some(Value::new("revoked")?);
        let rows = places(gateway, digests).await?.into_iter().map(|place| (place, revoked.clone()));
        gateway.writer().await?.request().put(&Vec::from_iter(rows)).await?;
        add(digests);
    }
    let kept = BTreeSet::from_iter(noted.rows().keys().cloned());
    logged.send_modify(|all| all.retain(|digest| kept.contains(digest)));
    Ok(())
}

/// Their rows, whose names tell nothing of a secret, and which no one can guess so as to revoke another's token.
async fn places(gateway: &Gateway, digests: &[String]) -> Result<Vec<Key>, Refusal> {
    let broker = gateway.writer().await?.client().broker_name(gateway.broker).await?;
    let folder = crate::peer_rows::folder(&broker, "revoked")?;
    digests.iter().map(|digest| Ok(Key::new(&format!("{folder}{}", Hash::of("revoked", digest)))?)).collect()
}
