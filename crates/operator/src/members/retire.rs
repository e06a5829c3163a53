//! What the federation still needs of a peer that is being retired.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use client::{Client, Error};
use futures::{StreamExt, TryStreamExt, stream};
use gateway::shapes::Status;
use home::Home;
use proofs::pieces::PIECES_NEEDED;
use proofs::registry::{BrokerOp, Entry, Refusal, SeatChange, Topic, Vault};
use proofs::settings::Settings;
use proofs::{BrokerId, Epoch, Height, PeerId, PeerKey, Shard};
use protocol::storage::BlockStore;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::enrolment::Enrolment;
use super::quorum::next_draw_needs_former_voters;
use super::root::Root;
use super::{ASKED_AT_ONCE, PROOF_TIME_MAX};
use crate::remote::Remote;

/// How long `stop` waits to hear whether a peer is still enrolled.
const PATIENCE: Duration = Duration::from_secs(2);

/// How many of `shards` have a vault that passes `test`.
pub(super) async fn count_vaults(
    client: &Client,
    shards: impl Iterator<Item = Shard>,
    test: impl Fn(&Vault) -> bool,
) -> Result<usize> {
    let ask = async |shard| {
        anyhow::Ok(client.known_registry(Topic::Vault(shard)).await?.vault(shard).is_some_and(&test))
    };
    let passed: Vec<_> = stream::iter(shards).map(ask).buffered(ASKED_AT_ONCE).try_collect().await?;
    Ok(passed.into_iter().filter(|passed| *passed).count())
}

/// How many of `shards` could be neither read nor rebuilt now, without each peer that `goes`.
pub(super) async fn count_stranded(
    client: &Client,
    shards: impl Iterator<Item = Shard>,
    goes: impl Fn(PeerId) -> bool,
) -> Result<usize> {
    let is_stranded = async |shard| {
        if client.known_registry(Topic::Keepers(shard)).await?.serving_keepers(shard).any(|id| !goes(id)) {
            return Ok(false);
        }
        let registry = client.known_registry(Topic::Vault(shard)).await?;
        // The blocks since the shard's snapshot are spread over all of the vaults.
        let has_blocks =
            registry.archive().weakest.is_some_and(|places| usize::from(places) >= PIECES_NEEDED);
        anyhow::Ok(!(has_blocks && registry.vault(shard).is_some_and(|vault| vault.can_rebuild)))
    };
    let all: Vec<_> = stream::iter(shards).map(is_stranded).buffered(ASKED_AT_ONCE).try_collect().await?;
    Ok(all.into_iter().filter(|is_stranded| *is_stranded).count())
}

impl Root {
    pub async fn check_can_spare(&self, peer: PeerId) -> Result<()> {
        self.check_rows_outlive(peer).await?;
        self.check_log_outlives(SeatChange::Unseat(peer)).await
    }

    /// Revokes `peer` by `order`. Unless that is forced, the log checks its seats again, since other brokers may be leaving too.
    pub async fn remove(&self, peer: PeerId, order: fn(PeerId) -> BrokerOp) -> Result<Height> {
        match self.client.broker(self.keys.root()).revoke(self.broker, peer, order).await {
            Err(Error::Refused(why @ Refusal::LastVoter)) => bail!(
                "nothing changed: {why}, until the federation is recovered. Invite its successor first, or go ahead \
                 with --force"
            ),
            ordered => Ok(ordered?),
        }
    }

    /// Takes the broker out of the federation for good. Unless it `is_forced`, that must lose no rows and no quorum.
    pub async fn resign(&self, is_forced: bool) -> Result<Height> {
        if !is_forced {
            self.check_rows_outlive_all(|_| true).await?;
            self.client.fresh_height().await?;
            self.check_log_outlives(SeatChange::Resign).await?;
        }
        self.order(BrokerOp::Resign).await
    }

    /// No one copies rows from a revoked or replaced peer, and another broker's word that it has them may be a lie.
    pub async fn check_rows_outlive(&self, peer: PeerId) -> Result<()> {
        self.check_rows_outlive_all(|id| id == peer).await
    }

    /// The same, for every peer of this broker's that `goes`.
    async fn check_rows_outlive_all(&self, goes: impl Fn(PeerId) -> bool) -> Result<()> {
        let own = self.client.known_registry(Topic::Broker(self.broker)).await?;
        let holds = |entry: &Entry, shard: &Shard| {
            entry.shards.contains(shard) && entry.filling.iter().all(|(other, _)| other != shard)
        };
        let is_alone = |shard: &&Shard| {
            let mut fellows = own.peers_of(self.broker).filter(|(id, _)| !goes(*id));
            own.archive().began_with_rows
                && !fellows.any(|(_, entry)| entry.presence.is_present() && holds(entry, shard))
        };
        let kept = own.peers_of(self.broker).filter(|(id, _)| goes(*id)).flat_map(|(_, entry)| &entry.shards);
        let kept = std::collections::BTreeSet::from_iter(kept.copied());
        let alone = kept.iter().filter(is_alone).copied();
        let unsure = "nothing changed: cannot tell whether its rows can be spared. --force goes ahead";
        let count = count_vaults(&self.client, alone, |vault| !vault.can_rebuild).await.context(unsure)?;
        ensure!(
            count == 0,
            "nothing changed: this peer has your broker's only copy of {count} shards that the archive cannot rebuild \
             yet. Wait until they have snapshots, or go ahead with --force and rely on other brokers' keepers"
        );
        let goes = |id| goes(id) && own.peer(id).is_some_and(|peer| peer.broker == self.broker);
        let count = count_stranded(&self.client, kept.into_iter(), goes).await.context(unsure)?;
        ensure!(
            count == 0,
            "nothing changed: this peer may have the last copy of {count} shards, which no other present keeper has and \
             the archive cannot rebuild now. Leave it running until others have copied them. If it is gone for good, go \
             ahead with --force"
        );
        Ok(())
    }
}

/// What to tell whoever has just revoked the peer that had `entry`.
pub fn parting_words(entry: &Entry) -> Option<String> {
    let (places, vaults) =
        (entry.duties.iter().map(|duty| usize::from(duty.places)).sum::<usize>(), entry.duties.len());
    (places > 0).then(|| {
        format!(
            "It holds {places} places in {vaults} of the archive's vaults. Leave it running while it hands them on: \
             `harborline stop` refuses until it has"
        )
    })
}

/// The first epoch that the archive lacks, and whose pool has `key`. Only its seats have a closed epoch's blocks, and
/// one that is open, or drawn already, needs their votes too. If a closed epoch's roster cannot be had, only the
/// peer's `own` block store can show that it has no part in that epoch.
pub(super) async fn unarchived_seat(
    client: &Client,
    key: &PeerKey,
    own: Option<&Arc<dyn BlockStore>>,
) -> Result<Option<Epoch>> {
    let (tip, settings) = (client.latest().await?, client.genesis().federation().settings);
    let drawn = if tip.next_pool.is_some() { tip.epoch.next() } else { tip.epoch };
    let registry = client.known_registry(Topic::Vault(Shard(0))).await?;
    for epoch in registry.safe_epochs().lacking(1..drawn.next().0).map(Epoch) {
        let is_seated = match client.pool(epoch).await {
            Ok(pool) => pool.find(key).is_some(),
            Err(lost) => {
                let (block_store, key) = (own.filter(|_| epoch < tip.epoch).ok_or(lost)?.clone(), *key);
                spawn_blocking(move || may_have_part(&*block_store, settings, &key, epoch)).await?
            }
        };
        if is_seated {
            return Ok(Some(epoch));
        }
    }
    Ok(None)
}

/// Whether `shelf` has a roster of `epoch` that names `key`, or a piece of one of its blocks, or cannot be read.
fn may_have_part(block_store: &dyn BlockStore, settings: Settings, key: &PeerKey, epoch: Epoch) -> bool {
    let failed_before = block_store.archive().failed_reads();
    let heights = settings.closing(epoch.previous()).next()..=settings.closing(epoch);
    block_store.roster(epoch).is_some_and(|roster| roster.members.iter().any(|it| it.contact.key == *key))
        || block_store.may_have_share(heights)
        || block_store.archive().failed_reads() != failed_before
}

/// Each reason why the peer that had `key` must stay, in words.
async fn reasons_to_stay(
    client: &Client,
    (former_broker, key): (Option<BrokerId>, &PeerKey),
    has_pieces: bool,
    shards: &[u16],
) -> Result<Vec<String>> {
    // This comes first, so that a pool which is drawn meanwhile is seen below.
    let undrawn = match former_broker {
        Some(broker) => next_draw_needs_former_voters(client, broker).await?,
        None => false,
    };
    let undrawn =
        undrawn.then(|| "the log may need its votes in the next epoch, whose seats are not drawn yet".into());
    let (settings, seat) =
        (client.genesis().federation().settings, unarchived_seat(client, key, None).await?);
    let seat = seat.map(|epoch| match client.tip().height < settings.closing(epoch) {
        true => format!("the log needs its votes in epoch {epoch}, which has not closed"),
        false => format!("the archivists still need its pieces of epoch {epoch}, in which it had seats"),
    });
    let count = count_vaults(client, settings.shards.all(), |vault| vault.needs(key)).await?;
    let assignments = (count > 0).then(|| format!("{count} of the archive's vaults still need its pieces"));
    // Only the peer can read its disk. It stops by itself once its successors have all that is there.
    let may_have_more = has_pieces
        && client.genesis().predecessor().is_some()
        && count_vaults(client, settings.shards.all(), |vault| !vault.has_taken_over()).await? > 0;
    let old = may_have_more.then(|| {
        "it may have the last pieces of a block from before a recovery (it stops by itself once it has handed them over)".into()
    });
    // A revoked peer that has restarted no longer knows which shards it had.
    let kept = settings.shards.all().filter(|shard| shards.is_empty() || shards.contains(&shard.0));
    let count = count_stranded(client, kept, |_| false).await?;
    let rows = (count > 0).then(|| {
        format!(
            "it may have the last copy of {count} shards (no one copies from it unless it is enrolled again)"
        )
    });
    Ok(seat.or(undrawn).into_iter().chain(assignments).chain(old).chain(rows).collect())
}

/// Refuses if the peer has been revoked, and the log or the archive still needs it.
pub async fn check_may_stop(home: &Home) -> Result<()> {
    let remote = Remote::to(home).map(Remote::impatient);
    let status = spawn_blocking(|| remote?.get::<Status>("/v1/status", &[])).await?;
    let (says_revoked, is_stalled, has_archive, shards) = match status {
        Ok(Status { trouble: None, revoked, stuck, archive, shards, .. }) => {
            (revoked, stuck.is_some_and(|it| !it.may_be_moving), Some(archive.bytes > 0), shards)
        }
        // It may only be slow to answer, so the log is asked.
        Err(_) if home.exists() && home::lock_holder(home.dir()).is_some() => {
            (home.dir().join(Enrolment::ENDED_FILE).try_exists()?, false, None, Vec::new())
        }
        // A peer that is not running, or that has failed, is handing nothing on.
        _ => return Ok(()),
    };
    let connect = || {
        // A slip in the settings must neither keep a peer running nor let it go, so genesis then names whom to ask.
        let without_settings = || {
            let genesis = std::sync::Arc::new(home::read_front(home.dir())?);
            anyhow::Ok(client::Config { pin: home.pin()?, ..client::Config::new(genesis) })
        };
        let config = crate::client_config(home.dir()).or_else(|_| without_settings())?;
        anyhow::Ok((Client::connect(config)?, home.secrets()?.key()))
    };
    let (client, key) = connect()
        .context("nothing changed: it is not known whether the log needs this peer. Mend its folder, or stop it with --force")?;
    // The client asks its own peer first.
    let patience = if has_archive.is_some() { PATIENCE } else { 2 * PROOF_TIME_MAX };
    // The peer itself takes a few blocks to be sure.
    let is_unknown = async || {
        matches!(timeout(patience, client.known_registry(Topic::Peer(key))).await, Ok(Err(Error::NotHeld)))
    };
    if !(says_revoked || !is_stalled && is_unknown().await) {
        return Ok(());
    }
    // That a member cannot show the key is only its word, and it may be behind, or lie.
    let (enrolment, mut is_proved) = (Enrolment::stored(home, (client.genesis().id(), key)), false);
    if let Some(enrolment) = enrolment {
        let has_ended = timeout(PROOF_TIME_MAX, enrolment.has_ended(&client)).await;
        if !matches!(has_ended, Ok(Ok(true))) && !says_revoked {
            return Ok(());
        }
        if matches!(timeout(PROOF_TIME_MAX, client.fresh_height()).await, Ok(Ok(_))) {
            match timeout(PROOF_TIME_MAX, enrolment.is_unrenewed(&client)).await {
                Ok(Ok(false)) => return Ok(()),
                answer => is_proved = matches!(answer, Ok(Ok(true))),
            }
        }
    }
    let standing = if is_proved { "is revoked" } else { "may have been revoked" };
    let has_pieces = has_archive != Some(false) || !home.retired_before(client.genesis()).is_empty();
    // The registry cannot tell a revoked key from one that is yet to be enrolled.
    let was_enrolled = has_archive == Some(true) || enrolment.is_some();
    let reasons = async {
        let former_broker = was_enrolled.then_some(BrokerId(home.settings()?.broker));
        reasons_to_stay(&client, (former_broker, &key), has_pieces, &shards).await
    };
    let reasons = reasons.await;
    if !was_enrolled && !reasons.as_ref().is_ok_and(|reasons| !reasons.is_empty()) {
        return Ok(());
    }
    let reasons = reasons.with_context(|| {
        format!(
            "nothing changed: this peer {standing}, and the archive may still need it. Leave it running until it stops \
             by itself, or stop it with --force"
        )
    })?;
    ensure!(
        reasons.is_empty(),
        "nothing changed: this peer {standing}, and {}. Leave it running and try again later, or stop it with --force",
        reasons.join(", and ")
    );
    if is_proved {
        warn!(
            "this peer is revoked, and its folder still has its keys, which could help to forge the past. Delete its \
             secrets.toml once two more epochs have closed, or start it again and leave it until it erases them and \
             stops by itself"
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use fixtures::{Log, secret};
    use proofs::pieces::Share;
    use protocol::runtime::Disk;
    use protocol::storage::BlockStoreItem;
    use store::{Directory, Store};

    use super::*;

    #[test]
    fn a_peer_stays_for_an_epoch_if_its_shelf_names_it_or_has_a_piece_or_cannot_be_read() {
        let (mut log, dir) = (Log::default(), tempfile::tempdir().unwrap());
        log.idle(32);
        let (settings, data) = (log.genesis.federation().settings, dir.path().join("data"));
        std::fs::create_dir(&data).unwrap();
        let (mut store, _) = Store::open(Arc::new(Directory(data.clone())), log.genesis.id()).unwrap();
        let block_store = store.block_store();
        let mut persist = |item| store.apply(Disk::Persist(item)).unwrap();
        let has_part = |name| {
            [1, 2, 3, 4].map(|it| may_have_part(&*block_store, settings, &secret(name).peer_key(), Epoch(it)))
        };
        (1..=32).for_each(|height| persist(BlockStoreItem::from(&log.certified(height))));
        assert_eq!(has_part("b0.0"), [false; 4]);

        persist(BlockStoreItem::Roster(log.pool(1).roster().clone().into()));
        assert_eq!((has_part("b0.0"), has_part("kiosk")), ([true, false, false, false], [false; 4]));

        // One epoch's first block, and another's last.
        for height in [9, 32] {
            persist(BlockStoreItem::Share(log.certified(height).leaf().clone().into(), Share::default()));
        }
        assert_eq!(has_part("kiosk"), [false, true, false, true]);

        let index = data.join("rosters-0.index");
        std::fs::remove_file(&index).unwrap();
        std::os::unix::fs::symlink(&index, &index).unwrap();
        assert_eq!(has_part("kiosk"), [true; 4]);
    }

    #[test]
    fn a_peer_stays_for_an_epoch_of_which_it_has_a_piece_though_it_has_lost_the_headers_and_the_roster() {
        let mut log = Log::default();
        log.idle(8);
        let (mut store, _) = Store::open(Arc::new(store::Simulated::default()), log.genesis.id()).unwrap();
        let piece = BlockStoreItem::Share(log.certified(5).leaf().clone().into(), Share::default());
        store.apply(Disk::Persist(piece)).unwrap();
        let (block_store, settings) = (store.block_store(), log.genesis.federation().settings);
        assert!(block_store.share(log.certified(5).id()).is_some());
        assert!(
            may_have_part(&*block_store, settings, &secret("b0.0").peer_key(), Epoch(1)),
            "it leaves with a piece that the archive lacks"
        );
    }
}
