//! Guards a broker whose voters all stand by. Its next newcomer would share its seats, or before version 3 have them all.

use anyhow::{Result, ensure};
use operator::members::root::Root;
use proofs::registry::{Registry, Topic};
use proofs::{BrokerId, PeerId};

const REMEDY: &str = "Run `harborline voter NAME` for a peer that stays on, or add one with --voter";

/// Whether `broker` has voters besides the one that is `gone`, and none of them is regular.
fn has_only_standby(own: &Registry, broker: BrokerId, gone: Option<PeerId>) -> bool {
    let voters = own.peers_of(broker).filter(|(id, entry)| entry.peer.voter.is_some() && Some(*id) != gone);
    let mut voters = voters.peekable();
    voters.peek().is_some() && voters.all(|(id, _)| own.is_standby(broker, id))
}

/// Refuses to add a standby voter that no regular one would relieve.
pub async fn check_newcomer_stands_by(root: &Root) -> Result<()> {
    let own = root.client.known_registry(Topic::Broker(root.broker)).await?;
    ensure!(
        !has_only_standby(&own, root.broker, None),
        "nothing changed: your broker has no regular voter, so the new peer would take seats. {REMEDY}"
    );
    Ok(())
}

/// This refuses nothing, since a stolen peer's revocation must not wait.
pub fn warn_if_no_regular_is_left(own: &Registry, broker: BrokerId, gone: PeerId) {
    if has_only_standby(own, broker, Some(gone)) {
        warn!(
            "Your broker has no regular voter now, so its seats go to peers that may be switched off. {REMEDY}"
        );
    }
}
