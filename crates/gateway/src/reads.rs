//! Requests that change nothing.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, Query, State};
use client::{At, Client, Kind};
use proofs::seats::{QUORUM, SEATS};
use proofs::transaction::WINDOW_BLOCKS;
use proofs::{Folder, Height, Key};
use protocol::seat::SeatStatus;
use protocol::storage::AbstainReason;
use serde::Deserialize;
use tokio::time::{Instant, sleep};
use utoipa::IntoParams;

use super::body::Body;
use super::range::Bounds;
use super::refusal::Refusal;
use super::shapes::{self, Block, Keys, Listing, Reading, Readings, Status, Stuck};
use super::{Gateway, Reply, Shared};

/// Even an idle log, with a dead leader or two, has a newer block than this.
pub const STUCK_AFTER: Duration = Duration::from_secs(5);
/// How long a status waits for the peer to get a block that its gateway has shown already.
const LAG_MAX: Duration = Duration::from_secs(1);
const KEYS_MAX: usize = 1000;

#[derive(Deserialize, IntoParams)]
pub struct Since {
    /// Read no lower than this height. Without it, or with 0, the read is proved fresh or is refused.
    pub min_height: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
pub struct Fresh {
    /// Read no lower than this height. Without it, or with 0, the read is proved fresh or is refused.
    min_height: Option<u64>,
    /// Read at exactly this height, which must be one of the last 64.
    height: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
pub struct Page {
    /// Read no lower than this height. Without it, or with 0, the read is proved fresh or is refused.
    min_height: Option<u64>,
    /// Read at exactly this height, which must be one of the last 64 unless `after` is given.
    height: Option<u64>,
    /// Start after this key.
    after: Option<String>,
    /// The most rows to return. A page may end sooner.
    #[param(minimum = 1, value_type = Option<u32>)]
    limit: Option<std::num::NonZero<u32>>,
}

impl Gateway {
    /// The highest that this peer or its client has shown. No read is lower.
    pub fn floor(&self) -> Height {
        let own = self.peer.status().node.tip.height.max(self.first_height().unwrap_or_default());
        self.client.get().map_or(own, |client| client.tip().height.max(own))
    }

    /// The `min_height` to give the client for a read whose caller named `height`. If that names none then nor does
    /// this, and the client proves the read fresh.
    pub async fn least(&self, height: Option<u64>) -> Result<Height, Refusal> {
        match height.map(Height) {
            None | Some(Height(0)) => Ok(Height(0)),
            Some(height) => Ok(Box::pin(self.soon(height)).await?.max(self.floor())),
        }
    }

    /// Makes a read at the height that was asked for. One that `goes_on` with a listing may be of any age.
    async fn read<T>(
        &self,
        Fresh { min_height, height }: Fresh,
        goes_on: bool,
        read: impl AsyncFnOnce(&Client, At) -> Result<T, client::Error>,
    ) -> Result<T, Refusal> {
        let client = self.client().await?;
        let Some(exact) = height else {
            return Ok(read(client, At::AtLeast(self.least(min_height).await?)).await?);
        };
        let wanted = self.soon(Height(exact)).await?;
        if height < min_height {
            return Err(Refusal(Kind::Mismatch, "height is below min_height: give only one".into()));
        }
        let origin = self.config.genesis.federation().settings.origin;
        let is_kept = || wanted >= self.floor().minus(WINDOW_BLOCKS).max(origin);
        let found = if goes_on || is_kept() {
            read(client, At::Exactly(wanted)).await
        } else {
            Err(client::Error::NotHeld)
        };
        found.map_err(|error| match error {
            client::Error::NotHeld if wanted < origin || !goes_on && !is_kept() => {
                let why = format!(
                    "height {wanted} is not among the last {WINDOW_BLOCKS}, and will never be served again: read \
                     without `height`, or ask for a key's history"
                );
                Refusal(Kind::Mismatch, why)
            }
            error => error.into(),
        })
    }

    async fn read_keys(&self, keys: &[Key], fresh: Fresh) -> Result<Readings, Refusal> {
        let get = async |client: &Client, at| match at {
            At::AtLeast(height) => client.get(keys, height).await,
            At::Exactly(height) | At::Preferably(height) => client.get_at(keys, height).await,
        };
        let read = self.read(fresh, false, get).await?;
        self.meet_writers(Vec::from_iter(read.rows.iter().filter_map(|it| it.row()))).await?;
        let rows = read.rows.iter().map(|it| self.row(it.key(), it.row())).collect();
        Ok(Readings { height: read.header.height.0, federation: self.config.genesis.id().to_string(), rows })
    }

    /// A read waits a moment for its height, which no answer can have given if the log is then proved to be below it.
    async fn soon(&self, height: Height) -> Result<Height, Refusal> {
        let advice = format!("the log is too far from height {height} to wait: name one that an answer gave");
        if self.has_reached(height).await? { Ok(height) } else { Err(Refusal(Kind::Mismatch, advice)) }
    }

    /// Refuses a height that the log has not reached, which would otherwise be waited for.
    pub async fn reached(&self, height: Height) -> Result<(), Refusal> {
        let advice = format!("the log has not reached height {height}: ask again later");
        if self.has_reached(height).await? { Ok(()) } else { Err(Refusal(Kind::NotFound, advice)) }
    }

    /// A gateway that is only behind cannot tell, and refuses.
    pub async fn has_reached(&self, height: Height) -> Result<bool, Refusal> {
        let client = self.client().await?;
        if height <= self.floor() {
            return Ok(true);
        }
        match client.reach(height).await {
            Err(client::Error::TooNew { .. }) => Ok(false),
            reached => Ok(reached.map(|()| true)?),
        }
    }
}

/// How far this peer has got, and why the log is stuck if it is.
#[utoipa::path(get, path = "/v1/status", responses((status = 200, description = "The status", body = Status)))]
pub async fn status(State(gateway): Shared) -> Json<Status> {
    let (shown, deadline) = (gateway.floor(), Instant::now() + LAG_MAX);
    while gateway.peer.status().node.tip.height < shown && Instant::now() < deadline {
        sleep(LAG_MAX / 100).await;
    }
    let status = status_of(&gateway);
    Json(Status { serving: status.serving && status.height >= shown.0, ..status })
}

/// What `/v1/status` says now.
pub fn status_of(gateway: &Gateway) -> Status {
    let peer::Status { node, serving, trouble, has_met_another, still_for } = gateway.peer.status();
    // This machine's clock may be fast or slow.
    let by_the_log = gateway.client.get().and_then(|client| client.age_by_the_log(node.tip.time));
    let age = by_the_log.into_iter().fold(home::now().since(node.tip.time), Ord::min).max(still_for);
    let mut attendance = node.pool.roster().attendance;
    // A recovery takes the firms that gave no salvage out of the roster's count, and only the registry has them.
    let genesis = &gateway.config.genesis;
    let is_miscounted = genesis.predecessor().is_some()
        && (!genesis.registry().is_whole()
            || genesis.pool().roster().attendance.total < genesis.registry().enrolled_stake());
    if let Some(registry) = node.registry.as_ref().filter(|_| is_miscounted) {
        attendance.total = attendance.total.max(registry.enrolled_stake());
    }
    let outdated = node.outdated.map(|why| format!("This peer no longer votes or answers, since {why}."));
    let trouble = trouble.or(outdated);
    let shards = gateway.config.genesis.federation().settings.shards;
    let is_unreadable = |shard: &proofs::Shard| {
        node.registry.as_ref().is_some_and(|registry| registry.serving_keepers(*shard).next().is_none())
            && !gateway.peer.serves(*shard)
    };
    let days_left = gateway.forecast.days_left();
    Status {
        name: gateway.name.clone(),
        broker: gateway.broker_name(gateway.broker),
        federation: gateway.config.genesis.id().to_string(),
        generation: Some(gateway.config.genesis.federation().generation.0),
        closed_at: (node.registry.as_ref().and_then(|it| it.closed_at()).or(node.closed_at)).map(|at| at.0),
        height: node.tip.height.0,
        root: node.tip.id().root.to_string(),
        age_ms: age.as_millis() as u64,
        epoch: node.tip.epoch.0,
        round: node.tip.round.0,
        protocol: node.tip.protocol.0,
        newest_protocol: proofs::Protocol::known().0,
        budget_left_bytes: node.seat.budget_left,
        ready_for_protocol: node.enrolled.as_ref().map(|own| own.entry.readiness().0),
        // A disk that was rolled back has every shard, as of some old block.
        serving: serving && trouble.is_none() && !gateway.is_warming_up.load(Relaxed) && gateway.first_height().is_some_and(|first| first <= node.tip.height),
        mending: node.mending.is_some() || (node.seat.round.is_some() && !node.seat.may_vote),
        revoked: node.seems_revoked,
        present_percent: (!is_miscounted || node.registry.is_some()).then_some(attendance.percent()),
        presence_warning: attendance.is_low().then(|| {
            format!(
                "only {}% of the stake is present, and under about 65% the log may stall. Ask the absent brokers \
                 to start a voting peer, or remove them with `harborline resolution` while the log still moves",
                attendance.percent()
            )
        }),
        archive_warning: node.archive.warning(node.registry.as_deref()),
        listener_warning: gateway.listeners.warning(),
        room_warning: days_left.warning(),
        days_left,
        shards: node.enrolled.iter().flat_map(|own| &own.entry.shards).map(|shard| shard.0).collect(),
        unreadable_shards: shards.all().filter(is_unreadable).map(|shard| shard.0).collect(),
        archive: shapes::Archive {
            archived_epoch: node.archive.health.archived.0,
            overdue_epochs: node.archive.overdue_epochs,
            weakest_places: node.archive.health.weakest,
            repairing_vaults: node.archive.health.repairing,
            fragile_vaults: node.archive.health.fragile,
            snapshots: node.archive.health.snapshots,
            bytes: node.archive.bytes,
            bytes_max: node.archive.bytes_max,
            filling: node.archive.filling,
        },
        // A peer that has stopped hears no one, and so knows nothing of the log.
        stuck: (age > STUCK_AFTER && trouble.is_none()).then(|| {
            let stuck = Stuck { may_be_moving: still_for <= STUCK_AFTER, ..stuck(node.seat) };
            let moved = "some peers are now of another federation. If it was recovered, give this peer the new \
                genesis with `harborline accept`. Otherwise, ";
            if has_met_another { Stuck { why: moved.to_owned() + &stuck.why, ..stuck } } else { stuck }
        }),
        trouble,
    }
}

/// All that this peer can tell from the votes that have reached it.
fn stuck(seat: SeatStatus) -> Stuck {
    let SeatStatus {
        round,
        may_vote,
        doubt,
        is_on_duty,
        seats_heard,
        seats_empty,
        mut unheard,
        mut abstaining,
        ..
    } = seat;
    let Some(round) = round else {
        let why = "this peer hears of no new block, and is not in the pool: check its connection, and ask one that is";
        return Stuck { why: why.into(), ..Stuck::default() };
    };
    if !is_on_duty {
        let holders: Vec<_> = unheard.iter().take(5).map(|(name, _)| name.to_string()).collect();
        let why = format!(
            "this peer has no seat in round {round}, so it hears no votes: ask one of {}",
            holders.join(", ")
        );
        return Stuck { why, ..Stuck::default() };
    }
    let mut why = if seats_heard < QUORUM {
        format!(
            "round {round} needs {QUORUM} of its {SEATS} seats, and this peer has heard from only {seats_heard}"
        )
    } else {
        format!(
            "enough seats are up in round {round}, but they agree on no block: run `harborline doctor` on each"
        )
    };
    if seats_empty > 0 {
        why += &format!(". {seats_empty} seats are empty, since their brokers have no voting peer left");
    }
    if seats_empty > SEATS - QUORUM {
        why += ". That is too many: see `harborline recover`";
    }
    if !may_vote && doubt.is_none() {
        why +=
            ". This peer has just started, and will vote once enough seats have told it how it voted before";
    }
    unheard.sort();
    abstaining.sort();
    for (doubt, reason) in [
        (AbstainReason::Copied, "the folder was copied or moved"),
        (AbstainReason::Lost, "the data is old or was lost"),
    ] {
        let names = abstaining.iter().filter(|each| each.1 == doubt).map(|(name, _)| name.to_string());
        let names = Vec::from_iter(names).join(", ");
        if !names.is_empty() {
            why += &format!(". Up, but not voting until the log has moved, because {reason}: {names}");
        }
    }
    if !abstaining.is_empty() {
        why += ". First start every peer that is down, since it may hold bookings that the others lack. If the log \
            still waits, restart those that do not vote with --trust-disk, one at a time until it moves";
    }
    Stuck {
        why,
        waiting_for: unheard.iter().map(|(name, _)| name.to_string()).collect(),
        abstaining: abstaining.iter().map(|(name, _)| name.to_string()).collect(),
        ..Stuck::default()
    }
}

/// A key's newest value, or that it has none.
#[utoipa::path(
    get,
    path = "/v1/keys/{*key}",
    params(("key" = String, Path, example = "dock/ORD-17/2027-01-04/0800"), Fresh),
    responses((status = 200, description = "What was proved", body = Reading))
)]
pub async fn key(
    State(gateway): Shared,
    Path(key): Path<String>,
    Query(fresh): Query<Fresh>,
) -> Reply<Reading> {
    let Readings { height, federation, mut rows } = gateway.read_keys(&[shapes::key(&key)?], fresh).await?;
    Ok(Json(Reading { row: rows.remove(0), height, federation }))
}

/// Several keys' newest values, all as of one height.
#[utoipa::path(
    post,
    path = "/v1/reads",
    params(Fresh),
    request_body = Keys,
    responses((status = 200, description = "What was proved", body = Readings))
)]
pub async fn keys(
    State(gateway): Shared,
    Query(fresh): Query<Fresh>,
    Body(Keys { keys }): Body<Keys>,
) -> Reply<Readings> {
    if !(1..=KEYS_MAX).contains(&keys.len()) {
        return Err(Refusal::bad(format!(
            "one read has 1 to {KEYS_MAX} keys. To read more at one height, name its `height`"
        )));
    }
    let keys = keys.iter().map(|key| shapes::key(key)).collect::<Result<Vec<_>, _>>()?;
    Ok(Json(gateway.read_keys(&keys, fresh).await?))
}

/// The keys that lie directly in a folder, or a range of them.
#[utoipa::path(
    get,
    path = "/v1/folders/{*folder}",
    params(("folder" = String, Path, example = "dock/ORD-17/2027-01-04/"), Page, Bounds),
    responses((status = 200, description = "One page, proved complete", body = Listing))
)]
pub async fn folder(
    State(gateway): Shared,
    Path(folder): Path<String>,
    Query(page): Query<Page>,
    Query(bounds): Query<Bounds>,
) -> Reply<Listing> {
    let (folder, after) = (Folder::new(&folder)?, page.after.as_deref().map(shapes::key).transpose()?);
    if after.as_ref().is_some_and(|after| !folder.holds(after)) {
        return Err(Refusal(Kind::Mismatch, format!("`after` is not in {folder}: give a page's `next`")));
    }
    let limit = page.limit.map_or(usize::MAX, |limit| limit.get() as usize);
    let range = bounds.within(folder)?;
    let list = async |client: &Client, at| client.page_in(&range, after.as_ref(), at, limit).await;
    let fresh = Fresh { min_height: page.min_height, height: page.height };
    let listing = gateway.read(fresh, after.is_some(), list).await?;
    gateway.meet_writers(&listing.rows).await?;
    Ok(Json(Listing {
        height: listing.header.height.0,
        federation: gateway.config.genesis.id().to_string(),
        covers: shapes::covers(&range),
        rows: listing.rows.iter().map(|row| gateway.row(&row.key, Some(row))).collect(),
        next: listing.next.map(|key| key.to_string()),
    }))
}

/// A certified block, with its committee.
#[utoipa::path(get, path = "/v1/blocks/{height}", responses((status = 200, description = "The block", body = Block)))]
pub async fn block(State(gateway): Shared, Path(height): Path<u64>) -> Reply<Block> {
    let (height, origin) = (Height(height), gateway.config.genesis.federation().settings.origin);
    let (header, committee) = match gateway.peer.block(height) {
        _ if height < origin => {
            let words =
                format!("block {height} is from before the recovery at height {origin}: ask for a later one");
            return Err(Refusal(Kind::NotFound, words));
        }
        _ if height == origin => (proofs::CertifiedHeader::genesis(&gateway.config.genesis), None),
        Some((header, pool)) => (header.clone(), Some(pool.committee(header.sealed().votes.statement.round))),
        // A receipt can be ahead of this peer, and a peer that joined late lacks the early blocks.
        None => {
            gateway.reached(height).await?;
            let client = gateway.client().await?;
            let header = client.header(height).await?;
            (header.clone(), Some(client.committee(&header).await?))
        }
    };
    let seats =
        committee.iter().flat_map(|seats| seats.holders().map(|id| seats.pool().member(id).name.to_string()));
    let (seats, votes) = (seats.collect::<Vec<_>>(), header.sealed().votes);
    Ok(Json(Block {
        height: height.0,
        epoch: header.epoch.0,
        round: votes.statement.round.0,
        root: header.id().root.to_string(),
        time: header.time.0,
        transactions: header.transactions,
        weight: header.weight,
        body_bytes: header.body.len,
        signed: (0..seats.len()).map(|seat| votes.seats.contains(seat)).collect(),
        seats,
        signed_seats: votes.seats.count(),
    }))
}
