//! A seat's part in the [read index](proofs::read_index). A false signature would let a stale read pass for fresh.

use proofs::Rule;
use proofs::pool::MemberId;
use proofs::read_index::Unvoted;

use super::Host;
use super::eligibility::Heartbeat;
use super::epoch_state::EpochState;
use crate::consensus::CLOCK_SKEW_MAX;
use crate::fresh::INDEX_GAP;
use crate::runtime::Context;
use crate::wire::SeatMessage;

/// Signs `statement`, which is of `duty`'s epoch, if it is true and its round's leader asks. Nothing is stored.
pub fn sign(
    cx: &mut Context<impl Host>,
    duty: &EpochState,
    heartbeat: &Heartbeat,
    from: MemberId,
    statement: Unvoted,
) -> Option<()> {
    let (Unvoted { epoch, round, date, .. }, now) = (statement, cx.now.wall);
    // A WAL may be an old copy, and the log needs no index to go on. So only a heartbeat shows that no vote is forgotten.
    let knows_its_votes = heartbeat.covers_from.is_some_and(|first| first <= (epoch, round));
    let is_unvoted =
        round >= duty.agreement.round() && duty.agreement.cast().all(|(cast_in, _)| cast_in != round);
    let is_true = knows_its_votes && is_unvoted && date.since(now).max(now.since(date)) <= CLOCK_SKEW_MAX;
    let is_asked = duty.pool.protocol().has(Rule::ReadIndex)
        && duty.schedule.leader_of(round) == Some(from)
        && duty.pool.committee(round).has(duty.me);
    let leader = duty.pool.key(from);
    // The network may bring two requests closer together than they were sent.
    (is_true && is_asked && cx.grants(leader, "index", INDEX_GAP / 4)).then_some(())?;
    let signature = cx.me.voting.as_ref()?.sign(&statement.digest(cx.federation().id));
    cx.out.send(leader, SeatMessage::IndexSignature(statement, signature));
    Some(())
}
