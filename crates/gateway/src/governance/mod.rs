//! What the federation's brokers have to decide: the switch to the next protocol version, and resolutions.
//!
//! A peer in the pool reads its own registry. Any other peer asks a member for a proof.

pub mod resolutions;

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use futures::future::try_join_all;
use proofs::registry::{Registry, Switch, Topic};
use proofs::{BrokerId, Height, Protocol, Time};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use utoipa::ToSchema;

use self::resolutions::Resolution;
use super::refusal::Refusal;
use super::{Gateway, Reply, Shared};

/// `harborline status` and `/metrics` wait for this answer, and must not hang in a stall.
const WAIT_MAX: Duration = Duration::from_secs(3);
const RESOLUTIONS_MAX: usize = 20;

#[derive(Serialize, Deserialize, ToSchema)]
pub struct Governance {
    /// Null unless this program is newer than the log, a peer is ready for a newer version, or a resolution names one.
    pub upgrade: Option<Upgrade>,
    /// Up to 20 of the resolutions that are open, newest first.
    pub resolutions: Vec<Resolution>,
    /// Whether more may be open. `harborline resolution list` shows them all.
    pub has_more: bool,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct Upgrade {
    /// The protocol version that comes next.
    pub protocol: u8,
    /// When the log will switch, in words.
    pub outlook: String,
    /// The first height under that version. Null until the switch is fixed.
    pub switch_height: Option<u64>,
    /// Whether a resolution has forced the switch, which is not fixed yet.
    pub forced: bool,
    /// Until when a resolution has put the switch off, in Unix milliseconds by the log's clock.
    pub postponed_until: Option<u64>,
    /// Null if this peer is not in the pool and the log has no count. Under protocol version 1 the log never has one.
    pub readiness: Option<Readiness>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct Readiness {
    /// In the pool, this peer's height, which its count may lag by up to eight blocks. Otherwise the last epoch's last height.
    pub counted_at: u64,
    /// The share of the present stake that is ready, rounded down.
    pub ready_percent: u8,
    /// How many brokers have a voter that is present and not ready.
    pub not_ready_count: u32,
    /// Up to 32 of those brokers, with the most stake first. `harborline peers --all` lists every peer.
    pub not_ready: Vec<String>,
}

impl Readiness {
    pub fn in_words(&self) -> String {
        let ready = format!(
            "{}% of the present stake is ready, as of height {}.",
            self.ready_percent, self.counted_at
        );
        match (
            self.not_ready.join(", "),
            (self.not_ready_count as usize).saturating_sub(self.not_ready.len()),
        ) {
            (names, _) if names.is_empty() => ready,
            (names, 0) => format!("{ready} Not ready: {names}."),
            (names, more) => format!("{ready} Not ready: {names} and {more} more."),
        }
    }
}

/// How near the log is to its next protocol version, and the resolutions that brokers have proposed.
#[utoipa::path(get, path = "/v1/governance", responses((status = 200, description = "What is being decided", body = Governance)))]
pub async fn governance(State(gateway): Shared) -> Reply<Governance> {
    Ok(Json(gateway.governance().await?))
}

impl Gateway {
    async fn governance(&self) -> Result<Governance, Refusal> {
        let node = self.peer.status().node;
        let read = async {
            let own_height = node.registry.as_ref().map(|_| node.tip.height);
            let registry = match node.registry.clone() {
                Some(whole) => whole,
                None => Arc::new(self.writer().await?.client().known_registry(Topic::GOVERNANCE).await?),
            };
            let (resolutions, has_more) =
                self.resolutions(&registry, own_height.is_some(), node.tip.time).await?;
            Ok(Governance { upgrade: self.upgrade(&registry, own_height).await?, resolutions, has_more })
        };
        timeout(WAIT_MAX, Box::pin(read))
            .await
            .map_err(|_| client::Error::Stale { height: node.tip.height })?
    }

    /// Outside the pool, a scrape sends a query only while this program is newer than the log.
    pub(super) async fn upgrade_for_metrics(&self) -> Option<Upgrade> {
        let node = self.peer.status().node;
        let is_under_way = node.registry.as_deref().is_some_and(Registry::is_upgrading);
        (is_under_way || node.tip.protocol < Protocol::known()).then_some(())?;
        self.governance().await.ok()?.upgrade
    }

    /// `registry` is whole if it comes with its height.
    async fn upgrade(&self, registry: &Registry, height: Option<Height>) -> Result<Option<Upgrade>, Refusal> {
        if !registry.is_upgrading() && registry.protocol() >= Protocol::known() {
            return Ok(None);
        }
        let count = height.map(|height| (height, registry.readiness()));
        let mut readiness = None;
        if let Some((height, count)) = count.as_ref().or(registry.recorded_readiness()) {
            readiness = Some(Readiness {
                counted_at: height.0,
                ready_percent: count.percent(),
                not_ready_count: count.unready_count,
                not_ready: try_join_all(count.unready.iter().map(|id| self.name_in(registry, *id))).await?,
            });
        }
        let (protocol, switch) = (registry.protocol().next(), registry.switch());
        let when = match switch {
            Switch::TooFewReady => "once nine-tenths of the present stake is ready".into(),
            Switch::Delayed(_) => "within eight epochs, or sooner once every present peer is ready".into(),
            Switch::Forced => {
                "once the ready voters can carry the log, since a resolution or the log before a recovery has decided that".into()
            }
            Switch::Postponed(until) => format!("no sooner than {}, by a resolution", home::date(until)),
            Switch::Fixed { first, .. } => format!("at height {first}"),
        };
        // Any liar can say that it is ready for a version that no release has.
        let is_real = readiness.as_ref().is_some_and(|count| count.ready_percent > 33);
        let warning = match is_real && protocol > Protocol::known() {
            true => " This program cannot run it: install a newer release.",
            false => "",
        };
        Ok(Some(Upgrade {
            protocol: protocol.0,
            outlook: format!("The log switches to version {protocol} {when}.{warning}"),
            switch_height: if let Switch::Fixed { first, .. } = switch { Some(first.0) } else { None },
            forced: switch == Switch::Forced,
            postponed_until: if let Switch::Postponed(until) = switch { Some(until.0) } else { None },
            readiness,
        }))
    }

    async fn resolutions(
        &self,
        registry: &Registry,
        is_whole: bool,
        now: Time,
    ) -> Result<(Vec<Resolution>, bool), Refusal> {
        let mut page = registry.proposals_before(u32::MAX);
        page.proposals.retain(|(_, proposal)| proposal.is_open(now));
        let has_more = page.first > 0 || page.proposals.len() > RESOLUTIONS_MAX;
        page.proposals.truncate(RESOLUTIONS_MAX);
        let fetched = match is_whole || page.proposals.is_empty() {
            true => None,
            false => Some(self.writer().await?.client().known_registry(Topic::Brokers).await?),
        };
        let view = |proposal| {
            Resolution::new(proposal, now, Some(self.broker), fetched.as_ref().unwrap_or(registry))
        };
        Ok((page.proposals.into_iter().map(view).collect(), has_more))
    }

    async fn name_in(&self, registry: &Registry, broker: BrokerId) -> Result<String, Refusal> {
        Ok(match registry.broker(broker) {
            Some(broker) => broker.name.to_string(),
            None => self.writer().await?.client().broker_name(broker).await?.to_string(),
        })
    }
}
