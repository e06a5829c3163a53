//! What follows when a round is certified: its headers are sealed.

use proofs::certificate::VoteKind;
use proofs::log::{ConsistencyProof, Subtree};
use proofs::{CertifiedHeader, ClaimedHeader};

use super::epoch_state::EpochState;
use super::{Held, Host};
use crate::runtime::Context;

/// Extends the chain up to the last block that is known to be certified, as far as we hold what that takes.
/// Returns `None` if it lacks a certificate.
pub fn seal(cx: &mut Context<impl Host>, held: &Held, duty: &EpochState) -> Option<()> {
    let ((round, last), epoch) = (duty.agreement.certified(), duty.pool.epoch());
    let certificate = |vote_kind| {
        held.wal.certificates(epoch, proofs::Round(0)).find(|each| each.statement.vote_kind == vote_kind)
    };
    let certify = *held
        .wal
        .certificates(epoch, round)
        .find(|each| each.statement.vote_kind == VoteKind::Certify(last))?;
    let path = held.blocks.path(cx.chain.tip().height, last);
    // These join the chain only together with a later header, since the tip's votes are shown to anyone.
    let mut unchecked = Vec::new();
    for step in &path {
        let id = step.leaf.id();
        let header = match certificate(VoteKind::Certify(id)) {
            Some(own) => CertifiedHeader::seal(step.leaf.clone(), *own, None),
            None => {
                if let Some(votes) = duty.deferred.votes_for(id, |from| duty.forgers.contains(from)) {
                    // The path leads from parent to child, and ends at a block that is certified.
                    let claim = ClaimedHeader { leaf: step.leaf.clone(), votes, descendant: None };
                    unchecked.push(claim.vouched(id).ok()?);
                    continue;
                }
                let find = |subtree: Subtree| path.iter().find_map(|step| step.leaf.subtree(subtree));
                let extends = ConsistencyProof::prove(id.log().0, last.log().0, find)?;
                CertifiedHeader::seal(
                    step.leaf.clone(),
                    *certificate(VoteKind::Notarize(id))?,
                    Some((certify, extends)),
                )
            }
        };
        for header in unchecked.drain(..).chain([header.ok()?]) {
            cx.chain.extend(cx.now.tick, header, cx.out);
        }
    }
    Some(())
}
