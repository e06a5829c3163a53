//! Resolutions that are proposed and approved in the log.

use std::path::Path;

use anyhow::{Context, Result, bail};
use client::{Client, Error};
use gateway::governance::resolutions::Resolution;
use operator::members::PROOF_TIME_MAX;
use operator::members::root::{Root, Signer};
use operator::{Newest, Unfinished, newest};
use proofs::BrokerId;
use proofs::codec::{List, encode};
use proofs::registry::{
    BrokerOp, GovernanceOp, OpenResolution, PROPOSED_OPS_MAX, ProposalEnd, Refusal, Registry, Topic,
};

use super::feasible::{QuorumGuard, check_applicants, note_approval};

pub async fn propose(root: &Root, governance_ops: Vec<GovernanceOp>, days: u16) -> Result<()> {
    let governance_ops = List::new(governance_ops)
        .with_context(|| format!("nothing was proposed: a proposal may make {PROPOSED_OPS_MAX} changes"))?;
    let wanted = encode(&governance_ops);
    let find = async || {
        let mut all = all(&root.client).await?.into_iter();
        anyhow::Ok(all.find(|(_, it)| it.proposer == root.broker && encode(&it.governance_ops) == wanted))
    };
    match root.order(BrokerOp::Propose { governance_ops, days }).await {
        Ok(_) => {
            let shown = async { show_own(root, find().await?.context("it has been dropped since")?.0).await };
            check_not_failed(
                shown.await.context(Unfinished("it is proposed: see `harborline resolution list`"))?,
            )
        }
        // An earlier run may have proposed it.
        Err(refusal)
            if matches!(
                refusal.downcast_ref(),
                Some(Error::Refused(Refusal::Needless | Refusal::TooManyProposals))
            ) =>
        {
            let open = find().await?.filter(|(_, proposal)| proposal.is_open(root.client.tip().time));
            show_own(root, open.ok_or(refusal)?.0).await.map(drop)
        }
        Err(error) => Err(error),
    }
}

pub async fn approve(signer: &Signer, number: u32, guard: QuorumGuard) -> Result<()> {
    let root = &signer.open().await?;
    let proposal = fetch(&root.client, number).await?;
    check_applicants(&proposal.governance_ops)?;
    if proposal.is_open(root.client.tip().time) {
        super::feasible::check_no_twin(&root.client, &proposal.governance_ops).await?;
        guard.check(&root.client, &proposal.governance_ops).await.context("nothing changed")?;
        note_approval(signer, root, &proposal.governance_ops)?;
    }
    give(root, number, BrokerOp::Approve).await
}

/// Gives an order about a proposal, and shows how the proposal then stands.
pub async fn give(root: &Root, number: u32, order: fn(u32) -> BrokerOp) -> Result<()> {
    root.order(order(number)).await?;
    check_not_failed(show_own(root, number).await.context(Unfinished("that is saved, but cannot be shown"))?)
}

fn check_not_failed(end: Option<ProposalEnd>) -> Result<()> {
    let Some(ProposalEnd::Failed(why)) = end else { return Ok(()) };
    bail!("the resolution failed and changed nothing: {why}")
}

async fn show_own(root: &Root, number: u32) -> Result<Option<ProposalEnd>> {
    let (proposal, brokers) =
        (fetch(&root.client, number).await?, root.client.known_registry(Topic::Brokers).await?);
    say!(
        "{}",
        Resolution::new((number, &proposal), root.client.tip().time, Some(root.broker), &brokers).in_words()
    );
    Ok(proposal.end)
}

pub async fn show(dir: &Path, number: u32) -> Result<()> {
    let (client, brokers, own) = look(dir).await?;
    let proposal = fetch(&client, number).await?;
    let resolution = Resolution::new((number, &proposal), client.tip().time, own, &brokers);
    say!("{}", resolution.in_words());
    for (heading, approves) in [("Approved by", true), ("Not approved by", false)] {
        let some =
            brokers.brokers().filter(|(id, it)| it.stake > 0 && proposal.is_approved_by(*id) == approves);
        say!("{heading}: {}", Vec::from_iter(some.map(|(_, broker)| &*broker.name)).join(", "));
    }
    if proposal.is_open(client.tip().time) && resolution.approved_stake >= resolution.needed_stake {
        say!(
            "The stakes have changed since the last approval. It passes when any of those brokers approves it again"
        );
    }
    Ok(())
}

pub async fn list(dir: &Path, json: bool) -> Result<()> {
    let (client, brokers, own) = look(dir).await?;
    let proposals = all(&client).await?;
    if proposals.is_empty() {
        warn!("no resolution is proposed");
    }
    for (number, proposal) in proposals.iter().rev() {
        let resolution = Resolution::new((*number, proposal), client.tip().time, own, &brokers);
        say!("{}", if json { serde_json::to_string(&resolution)? } else { resolution.in_words() });
    }
    Ok(())
}

/// A client, every broker, and the broker whose peer is in `dir`.
async fn look(dir: &Path) -> Result<(Client, Registry, Option<BrokerId>)> {
    let (client, _) = operator::caught_up(dir).await?;
    if let Newest { height, is_proved: false } = newest(&client, PROOF_TIME_MAX).await? {
        warn!("the log has not been seen to move. This is as of height {height}, and may be out of date");
    }
    let brokers = client.known_registry(Topic::Brokers).await?;
    Ok((client, brokers, home::Home::at(dir).settings().ok().map(|settings| BrokerId(settings.broker))))
}

async fn fetch(client: &Client, number: u32) -> Result<OpenResolution> {
    let topic = Topic::Governance { before: number.saturating_add(1) };
    let registry = client.registry_showing(topic, |registry| registry.proposal(number).is_some()).await?;
    let missing = || {
        format!("nothing changed: there is no resolution {number}. `harborline resolution list` shows them")
    };
    registry.proposal(number).cloned().with_context(missing)
}

/// Every proposal that the registry holds, newest first.
async fn all(client: &Client) -> Result<Vec<(u32, OpenResolution)>> {
    let (mut all, mut before) = (Vec::new(), u32::MAX);
    while before > 0 {
        let registry = client.known_registry(Topic::Governance { before }).await?;
        let page = registry.proposals_before(before);
        all.extend(page.proposals.into_iter().map(|(number, proposal)| (number, proposal.clone())));
        before = page.first;
    }
    Ok(all)
}
