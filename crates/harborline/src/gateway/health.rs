//! What an operator watches. It all comes from what the peer knows already, so asking sends nothing to others.

use axum::Json;
use axum::extract::State;
use protocol::keeper::Progress;
use serde::Serialize;
use utoipa::ToSchema;

use super::Shared;

#[derive(Serialize, ToSchema)]
pub struct Health {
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

/// How this peer is doing in each of its roles.
#[utoipa::path(get, path = "/v1/health", responses((status = 200, description = "Its health", body = Health)))]
pub async fn health(State(gateway): Shared) -> Json<Health> {
    let peer::Status { node, still_for, .. } = gateway.peer.status();
    let shards = gateway.peer.shards().into_iter().map(|(shard, progress)| {
        let (state, percent) = match progress {
            Progress::Copying { percent } => (ShardState::Copying, percent),
            Progress::CatchingUp => (ShardState::CatchingUp, 0),
            Progress::Serving => (ShardState::Serving, 100),
        };
        ShardHealth { shard: shard.0.into(), state, percent }
    });
    Json(Health {
        block_time: node.tip.time.0,
        certified_after_ms: crate::now().since(node.tip.time).saturating_sub(still_for).as_millis() as u64,
        present: node.enrolled.is_some_and(|own| own.entry.presence.is_present()),
        in_pool: node.seat.round.is_some(),
        may_vote: node.seat.may_vote,
        caught: node.seat.evidence.len(),
        shards: shards.collect(),
        shards_in_all: gateway.config.genesis.federation().settings.shards.count(),
    })
}
