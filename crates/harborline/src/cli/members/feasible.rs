//! Refuses a resolution that the seats would refuse, before any broker is asked to sign it.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail, ensure};
use client::Client;
use operator::members::root::{Root, Signer};
use proofs::registry::{
    Applicant, Broker, GovernanceOp, Namespace, Refusal, Registry, SeatChange, Topic, is_plain,
};

/// `registry` must show every broker.
pub async fn check(client: &Client, registry: &Registry, governance_ops: &[GovernanceOp]) -> Result<()> {
    let mut brokers = Vec::from_iter(registry.brokers().map(|(_, broker)| broker));
    let mut namespaces = BTreeSet::from_iter(registry.namespaces().iter().map(|each| &*each.name));
    let (mut removed, mut stakes) = (BTreeSet::new(), BTreeMap::new());
    for governance_op in governance_ops {
        if let GovernanceOp::Remove(id) | GovernanceOp::Stake(id, _) = governance_op {
            let own = client.known_registry(Topic::Broker(*id)).await?;
            let is_member = own.account(*id).is_some_and(|it| !it.is_removed) && !removed.contains(id);
            ensure!(is_member, "{} is removed already", home::broker_name(registry, *id));
        }
        if let GovernanceOp::Admit(Applicant { broker: Broker { name, .. }, .. })
        | GovernanceOp::Declare(Namespace { name, .. }) = governance_op
        {
            ensure!(is_plain(name), "the name {:?} may have only letters, digits, '-', '_' and '.'", &**name);
        }
        if let GovernanceOp::Admit(applicant @ Applicant { broker, .. }) = governance_op {
            ensure!(applicant.is_signed(), "the card of {} is forged", broker.name);
            if let Some(other) =
                brokers.iter().find(|it| it.answers_to(&broker.name) || it.root == broker.root)
            {
                bail!("the name or the root key of {} is taken by the broker {}", broker.name, other.name);
            }
            brokers.push(broker);
        } else if let GovernanceOp::Declare(Namespace { name, .. }) = governance_op {
            ensure!(
                namespaces.insert(name),
                "{name}/ is declared already, and a namespace cannot be changed"
            );
        } else if let GovernanceOp::Remove(id) = governance_op {
            removed.insert(*id);
        } else if let GovernanceOp::Stake(id, stake) = governance_op {
            stakes.insert(*id, *stake);
        }
    }
    let keeps_stake =
        |(id, broker): &(_, &Broker)| !removed.contains(id) && *stakes.get(id).unwrap_or(&broker.stake) > 0;
    for (id, _) in registry.brokers().filter(keeps_stake) {
        let own = client.known_registry(Topic::Broker(id)).await?;
        if own.peers_of(id).any(|(_, entry)| entry.peer.voter.is_some()) {
            return Ok(());
        }
    }
    bail!(Refusal::NoVoters)
}

/// The operation that names the federation in the genesis `file` as the successor of the log of `client`.
pub async fn naming_of(client: &Client, file: &std::path::Path) -> Result<GovernanceOp> {
    let successor = home::read_draft(file)?;
    client.registry(Topic::Brokers).await?.check_may_name_successor()?;
    ensure!(
        successor.founding().v4.named_by == Some(client.genesis().id()),
        "{} was not founded on an export that this log made while it was closed, and ran protocol version {} or later",
        file.display(),
        proofs::Rule::NamedSuccessors.since()
    );
    Ok(GovernanceOp::NameSuccessor(successor.id()))
}

/// Refuses to admit a name that only resembles a broker's, which the seats would do. That broker may have been admitted
/// since the proposal was checked.
pub async fn check_no_twin(client: &Client, governance_ops: &[GovernanceOp]) -> Result<()> {
    for governance_op in governance_ops {
        let GovernanceOp::Admit(Applicant { broker: new, .. }) = governance_op else { continue };
        let registry = client.known_registry(Topic::Brokers).await?;
        if let Some((_, twin)) =
            registry.brokers().find(|(_, it)| it.name != new.name && it.answers_to(&new.name))
        {
            bail!("nothing changed: the name {} is taken by the broker {}", new.name, twin.name);
        }
    }
    Ok(())
}

/// Refuses a resolution that would stop the log. The seats know only who is present, and not who would vote.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct QuorumGuard {
    /// Skip the check that the log can go on. From protocol version 3, the seats still refuse a resolution that leaves
    /// no quorum among the brokers that are present
    #[arg(long)]
    force: bool,
}

impl QuorumGuard {
    pub async fn check(self, client: &Client, governance_ops: &[GovernanceOp]) -> Result<()> {
        let changes = Vec::from_iter(governance_ops.iter().filter_map(|each| match each {
            GovernanceOp::Remove(id) => Some((*id, SeatChange::Stake(0))),
            GovernanceOp::Stake(id, stake) => Some((*id, SeatChange::Stake(*stake))),
            // A new broker is drawn only once it has been present.
            GovernanceOp::Admit(_)
            | GovernanceOp::ForceSwitch(_)
            | GovernanceOp::PostponeSwitch(..)
            | GovernanceOp::Budget(_)
            | GovernanceOp::Declare(_)
            | GovernanceOp::NameSuccessor(_)
            | GovernanceOp::Close => None,
        }));
        let forces_switch = governance_ops.iter().any(|it| matches!(it, GovernanceOp::ForceSwitch(_)));
        if self.force || changes.is_empty() && !forces_switch {
            return Ok(());
        }
        client.fresh_height().await?;
        if forces_switch {
            operator::members::quorum::check_switch(client, &changes).await?;
        }
        operator::members::quorum::check(client, &changes).await
    }
}

/// Comes before `root` approves a resolution, so that its key signs no recovery that undoes a close.
pub fn note_approval(signer: &Signer, root: &Root, governance_ops: &[GovernanceOp]) -> Result<()> {
    match governance_ops.iter().any(|each| matches!(each, GovernanceOp::Close)) {
        true => signer.note_close(root.keys, root.client.genesis().id()),
        false => Ok(()),
    }
}

/// A newcomer signs no witness key, and `keygen` makes none. One that was put in would sign checkpoints with its stake.
pub fn check_applicants(governance_ops: &[GovernanceOp]) -> Result<()> {
    for governance_op in governance_ops {
        if let GovernanceOp::Admit(Applicant { broker, .. }) = governance_op {
            ensure!(
                broker.witness.is_none(),
                "nothing changed: {}'s card is forged, and lets another's key sign landmarks with its stake. Get the \
                 card from that broker, and propose it anew",
                broker.name.escape_debug()
            );
        }
    }
    Ok(())
}
