//! What an operator watches. It all comes from what the peer knows already, so asking sends nothing to others.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use protocol::keeper::Progress;
use serde::Serialize;
use utoipa::ToSchema;

use super::reads::{STUCK_AFTER, status_of};
use super::room_left::DaysLeft;
use super::shapes::{Status, Stuck};
use super::{Gateway, Shared, warm_up};

pub const REVOKED: &str = "this peer has been revoked, or is not enrolled yet";

/// How often the log repeats that a stall goes on.
const REMINDER_GAP: Duration = Duration::from_secs(30);

#[derive(Serialize, ToSchema)]
pub struct Health {
    /// Why some or all bookings cannot be made through this peer now. Null while it is healthy.
    error: Option<String>,
    /// What to do about absent brokers, before they stop the log. Null while over 80% of the stake is present.
    presence_warning: Option<String>,
    /// What to do about an archive that is behind or out of room. Bookings go on meanwhile, so the status is still 200.
    archive_warning: Option<String>,
    /// What to do about a TLS port or a Unix socket that cannot be opened, or a certificate with under 30 days left.
    listener_warning: Option<String>,
    /// What to do about a disk or a budget with under 30 days left.
    room_warning: Option<String>,
    days_left: DaysLeft,
    /// When this peer's newest block was proposed, in Unix milliseconds by its leader's clock.
    block_time: u64,
    /// How long after that this peer had its certificate, by this machine's clock.
    certified_after_ms: u64,
    /// Whether the registry counts on this peer. One that is joining is given shards once it does.
    present: bool,
    in_pool: bool,
    /// Whether it has shown, since it started, that it cannot vote twice.
    may_vote: bool,
    /// How many proofs it holds that another peer voted twice.
    caught: usize,
    /// Those that this peer keeps, in order.
    shards: Vec<ShardHealth>,
    shards_in_all: usize,
}

#[derive(Serialize, ToSchema)]
struct ShardHealth {
    shard: usize,
    state: ShardState,
    /// How much of it has been copied. This is 0 while it is catching up, which it does before and after a copy.
    percent: u8,
}

#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum ShardState {
    Copying,
    CatchingUp,
    Serving,
}

/// The status, with the shards that the log thinks are kept and whose keepers no longer answer this gateway.
pub(crate) fn probed_status(gateway: &Gateway) -> Status {
    let (mut status, shards) = (status_of(gateway), gateway.config.genesis.federation().settings.shards);
    if let Some(client) = gateway.client.get() {
        let unanswered =
            shards.all().filter(|shard| client.cannot_read(*shard) && !gateway.peer.serves(*shard));
        status.unreadable_shards.extend(unanswered.map(|shard| shard.0));
        status.unreadable_shards.sort_unstable();
        status.unreadable_shards.dedup();
    }
    status
}

/// Why the peer is not healthy, if it is not. One that is still copying its shards can book, and so is healthy.
pub(crate) fn why_unhealthy(gateway: &Gateway, status: &Status) -> Option<String> {
    fault(status).or_else(|| gateway.is_warming_up.load(Relaxed).then(|| warm_up::UNDER_WAY.into()))
}

/// What is wrong with the peer or the log, if anything is.
pub fn fault(status: &Status) -> Option<String> {
    let stuck = |Stuck { why, waiting_for, may_be_moving, .. }: &Stuck| {
        let (height, seconds) = (status.height, status.age_ms / 1000);
        let names = waiting_for.join(", ");
        let whom = if names.is_empty() { names } else { format!(". It is waiting for {names}") };
        let or = if *may_be_moving {
            ". Or else this peer is catching up, or this machine's clock is fast"
        } else {
            ""
        };
        format!("the log is stuck at height {height}, which is {seconds} s old: {why}{whom}{or}")
    };
    let revoked = || status.revoked.then(|| REVOKED.into());
    status
        .trouble
        .clone()
        .or_else(|| status.stuck.as_ref().map(stuck))
        .or_else(revoked)
        .or_else(|| status.closed_at.map(|height| format!("a resolution closed this log at height {height}")))
        .or_else(|| unreadable(status))
}

/// What to say of the shards that cannot be read, if there are any.
pub fn unreadable(Status { unreadable_shards: shards, .. }: &Status) -> Option<String> {
    let (first, count) = (shards.first()?, shards.len());
    Some(format!(
        "{count} of the shards cannot be read, such as shard {first}, since no keeper that has them answers. Start the \
         peers that are down, and wipe none of them. `harborline peers --all` shows those that the log has missed"
    ))
}

/// Logs when the log stops moving, again while it stays so, and when it goes on.
pub async fn log_stalls(gateway: Arc<Gateway>) {
    // A peer that has just started has an old block, and has not yet had the time to hear of a newer one.
    tokio::time::sleep(STUCK_AFTER).await;
    let mut warned_at = None::<Instant>;
    loop {
        let status = status_of(&gateway);
        let (height, age_ms) = (status.height, status.age_ms);
        // Blocks are coming, and a lease tells old ones from a fast clock.
        if status.serving
            && status.stuck.as_ref().is_some_and(|stuck| stuck.may_be_moving)
            && let Ok(Ok(writer)) = tokio::time::timeout(STUCK_AFTER, gateway.writer()).await
        {
            writer.client().keep_lease();
        }
        if let Some(fault) = fault(&status).filter(|_| status.stuck.is_some()) {
            if warned_at.is_none_or(|at| at.elapsed() >= REMINDER_GAP) {
                tracing::warn!(height, age_ms, "{fault}");
                warned_at = Some(Instant::now());
            }
        } else if status.trouble.is_none() && warned_at.take().is_some() {
            tracing::info!(height, "the log is moving again");
        }
        // The log cannot count as stuck before its newest block is that old, so an idle peer seldom wakes for this.
        let left = STUCK_AFTER.saturating_sub(Duration::from_millis(age_ms));
        tokio::time::sleep(left.max(STUCK_AFTER / 5)).await;
    }
}

/// How this peer is doing in each of its roles. It fails while the peer cannot do its work, which for a kiosk is to read.
#[utoipa::path(get, path = "/v1/health", responses(
    (status = 200, description = "It is healthy", body = Health),
    (status = 503, description = "The log is stuck or closed, a shard cannot be read, or this peer has stopped or is revoked", body = Health),
))]
pub async fn health(State(gateway): Shared) -> (StatusCode, Json<Health>) {
    let status = probed_status(&gateway);
    let error = why_unhealthy(&gateway, &status);
    let code = if error.is_some() { StatusCode::SERVICE_UNAVAILABLE } else { StatusCode::OK };
    let peer::Status { node, still_for, .. } = gateway.peer.status();
    let shards = gateway.peer.shards().into_iter().map(|(shard, progress)| {
        let (state, percent) = match progress {
            Progress::Copying { percent } => (ShardState::Copying, percent),
            Progress::CatchingUp => (ShardState::CatchingUp, 0),
            Progress::Serving => (ShardState::Serving, 100),
        };
        ShardHealth { shard: shard.0.into(), state, percent }
    });
    let health = Health {
        error,
        presence_warning: status.presence_warning,
        archive_warning: status.archive_warning,
        listener_warning: status.listener_warning,
        room_warning: status.room_warning,
        days_left: status.days_left,
        block_time: node.tip.time.0,
        certified_after_ms: home::now().since(node.tip.time).saturating_sub(still_for).as_millis() as u64,
        present: node.enrolled.is_some_and(|own| own.entry.presence.is_present()),
        in_pool: node.seat.round.is_some(),
        may_vote: node.seat.may_vote,
        caught: node.seat.evidence.len(),
        shards: shards.collect(),
        shards_in_all: gateway.config.genesis.federation().settings.shards.count(),
    };
    (code, Json(health))
}
