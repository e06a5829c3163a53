//! Who is sent what. A block takes a few thousand votes and certificates, however large the network is.

use std::sync::Arc;

use proofs::certificate::{Statement, VoteKind};
use proofs::committee::Committee;
use proofs::pool::{LEADERS, MemberId, Pool};
use proofs::seats::SEATS;
use proofs::{Header, Height, PeerKey, Round};

use crate::consensus::LEADER_WARNING_ROUNDS;
use crate::ledger::State;
use crate::runtime::Chain;

/// With a tenth of them silent, all three are once in a thousand rounds.
pub const COLLECTORS: usize = 3;
/// With a third of them silent, all twelve are once in half a million rounds.
pub const COLLECTORS_MAX: usize = 12;

/// Who a vote goes to after `resends` timeouts: more collectors, and then the rest of the committee a few at a
/// time, so that in the end every honest seat has heard it. Seats go in the same order, since each new link costs
/// a handshake just when the network may be slow.
pub fn resent_vote(committee: &Committee, resends: u32) -> Vec<PeerKey> {
    let all = committee.collectors(SEATS);
    let (usual, rest) = all.split_at(all.len().min(COLLECTORS_MAX).min(COLLECTORS * (1 + resends as usize)));
    let turn = (resends as usize).checked_sub(COLLECTORS_MAX / COLLECTORS);
    let others = turn.into_iter().flat_map(|turn| {
        rest.iter().cycle().skip(turn * COLLECTORS % SEATS).take(COLLECTORS.min(rest.len()))
    });
    usual.iter().chain(others).map(|id| committee.pool().key(*id)).collect()
}

/// Who a collector sends a certificate to. Those who wait for it hear from every collector, and the rest of
/// the pool from one. The rest are spared a notarization, since the votes to certify will tell them as much.
pub fn certificate(pool: &Arc<Pool>, me: MemberId, statement: &Statement, tip: &State) -> Vec<PeerKey> {
    let committee = pool.committee(statement.round);
    let collectors = committee.collectors(COLLECTORS);
    let closing = pool.federation().settings.closing(pool.epoch());
    let mut waiting = committee.members();
    let place = collectors.iter().position(|id| *id == me);
    let is_awaited_by_all =
        matches!(statement.vote_kind, VoteKind::Certify(block) if block.height == closing);
    if !matches!(statement.vote_kind, VoteKind::Certify(_)) {
        // The next few leaders time their payloads by the round that this begins.
        let leaders = next_leaders(pool, statement.round, tip);
        waiting.extend(pool.committee(statement.round.next()).members().into_iter().chain(leaders));
        waiting.sort_unstable();
    }
    let is_for_all = !matches!(statement.vote_kind, VoteKind::Notarize(_));
    let is_ours = |id: MemberId| {
        let number = usize::from(id.0);
        is_awaited_by_all
            || is_for_all && place == Some(number % collectors.len())
            || pool.is_batcher(id)
            || waiting.binary_search(&id).is_ok()
    };
    let mut to: Vec<_> = pool.members().map(|(id, _)| id).filter(|id| *id != me && is_ours(*id)).collect();
    // Hundreds of messages take a while to send, so each collector starts with its own share of those who wait.
    to.sort_by_key(|id| {
        (waiting.binary_search(id).is_err(), (usize::from(id.0) + place.unwrap_or(0)) % COLLECTORS)
    });
    to.into_iter().map(|id| pool.key(id)).collect()
}

fn next_leaders(pool: &Arc<Pool>, round: Round, state: &State) -> Vec<MemberId> {
    (1..=LEADER_WARNING_ROUNDS).map(|ahead| state.leader(&pool.committee(round.plus(ahead)))).collect()
}

/// The first seat whose crew each member of `pool` is in. Leaders that are in none get seats far apart.
fn home_seats(pool: &Pool) -> Vec<usize> {
    let mut homes = Vec::from_iter((0..pool.members().len()).map(|id| id * (SEATS / LEADERS) % SEATS));
    (0..SEATS).rev().for_each(|seat| pool.crew(seat).for_each(|id| homes[usize::from(id.0)] = seat));
    homes
}

/// The height from which a member of the next pool follows the state. Each starts with a snapshot, which is about 64
/// deltas and a registry, so they start over an eighth of an epoch. Any earlier, the added deltas would cost more.
pub fn warm_from(next: &Pool, member: MemberId) -> Height {
    let settings = next.federation().settings;
    let (margin, span) =
        ((settings.epoch_blocks / 32).clamp(12, 32), (settings.epoch_blocks / 8).clamp(32, 128));
    settings.closing(next.epoch().previous()).minus(margin + u64::from(member.0) % span)
}

/// Who a seat on duty passes a block's changes to: its crewmates, and those who will soon be. The next leaders
/// get them from two more seats, since a whole round would wait if its leader's crewmate were slow or lying.
pub fn step(committee: &Committee, me: MemberId, state: &State, chain: &Chain) -> Vec<PeerKey> {
    let pool = committee.pool();
    let (homes, on_duty) = (home_seats(pool), committee.members());
    let leaders = next_leaders(pool, committee.round(), state);
    let wants = |id: MemberId| {
        delta_senders(committee, homes[usize::from(id.0)], leaders.contains(&id)).any(|it| it == me)
    };
    let off_duty = pool.members().filter(|(id, _)| wants(*id) && on_duty.binary_search(id).is_err());
    let mut to: Vec<_> = off_duty.map(|(_, member)| member.contact.key).collect();
    to.extend(incoming(committee, me, state, chain));
    to
}

/// Whether the next leader proposes on this header alone. A block of a few transactions is decided at once, unless its bytes
/// are still on a slow line, and the leader's own payload should then wait for them.
pub fn is_slow_to_decide(header: &Header) -> bool {
    header.transactions >= 16
}

/// Who a seat sends the header of the block that it has decided. The next leader needs no more than that to propose, and if
/// it is on duty it gets no delta, so a whole round would wait while one slow machine decides.
pub fn header(committee: &Committee, me: MemberId, state: &State) -> Option<PeerKey> {
    let pool = committee.pool();
    let leader = state.leader(&pool.committee(committee.round().next()));
    let is_ours = is_slow_to_decide(state.header())
        && leader != me
        && committee.has(leader)
        && committee.collectors(COLLECTORS).contains(&me);
    is_ours.then(|| pool.key(leader))
}

/// Who passes a block's changes to the member with this `home` seat.
fn delta_senders(committee: &Committee, home: usize, will_lead: bool) -> impl Iterator<Item = MemberId> {
    let seats = [0, SEATS / 3, 2 * SEATS / 3].into_iter().take(if will_lead { 3 } else { 1 });
    seats.map(move |step| committee.holders()[(home + step) % SEATS])
}

/// Whether [`step`] has `from` pass the changes of `committee`'s block to `to`.
pub fn sends_delta(committee: &Committee, from: MemberId, to: MemberId, will_lead: bool) -> bool {
    let home = home_seats(committee.pool())[usize::from(to.0)];
    !committee.has(to) && delta_senders(committee, home, will_lead).any(|it| it == from)
}

/// The next pool's new members that follow the state through our seats.
pub fn incoming(committee: &Committee, me: MemberId, state: &State, chain: &Chain) -> Vec<PeerKey> {
    let pool = committee.pool();
    let Some(next) = chain.pool(pool.epoch().next()) else { return Vec::new() };
    let homes = home_seats(next);
    let warming = next.members().filter(|(id, member)| {
        committee.holders()[homes[usize::from(id.0)]] == me
            && state.id.height > warm_from(next, *id)
            && pool.find(&member.contact.key).is_none()
    });
    warming.map(|(_, member)| member.contact.key).collect()
}

/// Whether `member` is in the crew through which `newcomer` follows the state.
pub fn feeds_incoming(chain: &Chain, member: PeerKey, newcomer: PeerKey) -> bool {
    let (Some(pool), Some(next)) = (chain.pool(chain.epoch()), chain.pool(chain.epoch().next())) else {
        return false;
    };
    let home = next.find(&newcomer).map(|id| home_seats(next)[usize::from(id.0)]);
    home.is_some_and(|home| pool.crew(home).any(|id| pool.key(id) == member))
}
