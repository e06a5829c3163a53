//! Revocations of tokens and webhooks, which no restored folder can undo.
//!
//! A revocation holds at this gateway at once, and is noted in `revoked.toml`. It is then written to the log, in a row
//! that no token can write. After each start, the tokens and webhooks on the disk are not used until a fresh read has
//! shown that the log has no such row for them.
//!
//! A kiosk cannot write the log, and so has only that file. If the file is lost or is a copy, the kiosk cannot tell what
//! was revoked, and revokes every token and webhook on its disk.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use proofs::registry::Topic;
use proofs::{Hash, Key, Value};
use tokio::sync::{Notify, watch};
use tokio::task::block_in_place;
use tokio::time::{Instant, timeout, timeout_at};
use tokio_util::sync::CancellationToken;

use crate::refusal::Refusal;
use crate::stamp::Stamp;
use crate::stored::Stored;
use crate::{Gateway, tokens};

/// How many of the latest revocations the file keeps, besides those that the log lacks. The log keeps them all.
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
    stamp: Mutex<Stamp>,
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
        let stamp = Stamp::of(&file).into();
        Ok(Self { noted: Stored::open(file)?, stamp, was_noted, logged, checked, started: Instant::now() })
    }

    /// Whether the token or the webhook whose secret has this digest was revoked or removed.
    pub fn has(&self, digest: &str) -> bool {
        self.noted.rows().contains_key(digest)
    }

    /// Notes those that have just been. Returns whether the note is on disk, and not only in memory.
    pub fn note(&self, digests: &[String]) -> bool {
        if digests.is_empty() {
            return true;
        }
        let add = |all: &mut BTreeMap<String, u64>| {
            let next = all.values().max().map_or(0, |last| last + 1);
            let oldest = (next + digests.len() as u64).saturating_sub(NOTED_MAX as u64);
            all.extend(digests.iter().cloned().zip(next..));
            all.retain(|digest, place| *place >= oldest || !self.logged.borrow().contains(digest));
            Ok(())
        };
        let saved = block_in_place(|| self.stamp.lock().carry_over(|| self.noted.change(add)));
        if let Err(Refusal(_, why)) = &saved {
            tracing::warn!("only the log will have this revocation ({why})");
            _ = self.noted.change_in_memory(add);
        }
        self.was_noted.notify_one();
        saved.is_ok()
    }

    fn unlogged(&self) -> Vec<String> {
        self.noted.rows().keys().filter(|it| !self.logged.borrow().contains(*it)).cloned().collect()
    }

    /// Bounds the revocations that wait for the log. None can be refused or forgotten, so a new token or webhook is refused.
    pub fn check_room(&self) -> Result<(), Refusal> {
        let why = format!(
            "nothing changed: this peer has {NOTED_MAX} revocations that it has not been able to log"
        );
        (self.unlogged().len() < NOTED_MAX).then_some(()).ok_or(Refusal(client::Kind::Unavailable, why))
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
///
/// `from_disk` has the digests of those that it started with.
pub async fn keep_logged(gateway: Arc<Gateway>, from_disk: Vec<String>) {
    let Revocations { was_noted, checked, .. } = &gateway.tokens.revocations;
    loop {
        let pause = match compare_with_log(&gateway, &from_disk).await {
            Err(Refusal(kind, why)) if kind != client::Kind::Denied => {
                tracing::debug!("cannot compare the revocations with the log now: {why}");
                PAUSE
            }
            Err(_) if !checked.is_cancelled() => PAUSE_IF_DENIED,
            _ => Duration::MAX,
        };
        _ = timeout(pause, was_noted.notified()).await;
    }
}

async fn compare_with_log(gateway: &Gateway, from_disk: &[String]) -> Result<(), Refusal> {
    let revocations @ Revocations { noted, stamp, logged, checked, .. } = &gateway.tokens.revocations;
    let add = |digests: &[String]| logged.send_modify(|all| all.extend(digests.iter().cloned()));
    if !checked.is_cancelled() {
        let on_disk = [from_disk, &revocations.unlogged()].concat();
        let mut found = Vec::new();
        for digests in on_disk.chunks(ROWS_AT_ONCE) {
            // Once there is a client, the floor is a block that was made since this start.
            let (client, places) = (gateway.client().await?, places(gateway, digests).await?);
            let rows = client.get(&places, gateway.floor()).await?.rows;
            // A row counts even if a stolen peer has deleted it.
            found.extend(digests.iter().zip(rows).filter_map(|(it, row)| row.row().map(|_| it.clone())));
        }
        add(&found);
        let is_copy = !from_disk.is_empty() && stamp.lock().matches() == Some(false);
        if is_copy && !can_log(gateway).await? {
            tracing::warn!(
                "revoked.toml is lost or is a copy, and this peer cannot log revocations. So its tokens and webhooks \
                 are all revoked: make them again"
            );
            found.extend_from_slice(from_disk);
        }
        tokens::drop_revoked(&gateway.tokens, &gateway.webhooks, &found);
        block_in_place(|| stamp.lock().renew());
        checked.cancel();
    }
    for digests in revocations.unlogged().chunks(ROWS_AT_ONCE) {
        let revoked = Some(Value::new("revoked")?);
        let rows = places(gateway, digests).await?.into_iter().map(|place| (place, revoked.clone()));
        gateway.writer().await?.request().put(&Vec::from_iter(rows)).await?;
        add(digests);
    }
    let kept = BTreeSet::from_iter(noted.rows().keys().cloned());
    logged.send_modify(|all| all.retain(|digest| kept.contains(digest)));
    Ok(())
}

/// A kiosk cannot, and nor can any peer of a closed log.
async fn can_log(gateway: &Gateway) -> Result<bool, Refusal> {
    let writer = gateway.writer().await?;
    Ok(writer.may_write().await?
        && writer.client().known_registry(Topic::Broker(gateway.broker)).await?.closed_at().is_none())
}

/// Their rows, whose names tell nothing of a secret, and which no one can guess so as to revoke another's token.
async fn places(gateway: &Gateway, digests: &[String]) -> Result<Vec<Key>, Refusal> {
    let broker = gateway.writer().await?.client().broker_name(gateway.broker).await?;
    let folder = home::peer_rows::folder(&broker, "revoked")?;
    digests.iter().map(|digest| Ok(Key::new(&format!("{folder}{}", Hash::of("revoked", digest)))?)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_pushes_out_only_revocations_that_the_log_has() {
        let dir = tempfile::tempdir().unwrap();
        let revocations = Revocations::open(dir.path().join("revoked.toml")).unwrap();
        revocations.note(&["logged".into(), "waiting".into()]);
        revocations.logged.send_modify(|all| _ = all.insert("logged".into()));
        assert!(revocations.check_room().is_ok());
        revocations.note(&Vec::from_iter((0..NOTED_MAX).map(|nth| nth.to_string())));
        assert_eq!(["logged", "waiting"].map(|digest| revocations.has(digest)), [false, true]);
        assert!(revocations.check_room().is_err());
    }
}
