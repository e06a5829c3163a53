//! A member passes clients' small reads on to keepers, so that a client needs no link to a keeper that it seldom asks.
//!
//! The member checks no proof: the client verifies a forwarded answer like any other. Every forwarded read is answered,
//! by the keeper or by a refusal. See journal/decisions/forwarded-reads.md.

use std::collections::BTreeMap;
use std::time::Duration;

use proofs::codec::encoded_len;
use proofs::registry::Registry;
use proofs::{BrokerId, Height, PeerKey, Shards};

use crate::runtime::{Origin, Tick, ms};
use crate::wire::forward::{self, ANSWER_BYTES_MAX, Forward, RANKS};
use crate::wire::{Advance, Answer, AskId, Cannot, Message, Query};

/// An honest keeper holds a read for a second at most.
const KEEPER_TIMEOUT: Duration = ms(2500);
/// How long a keeper that has failed to answer is ranked after the others.
const SUSPICION: Duration = ms(300_000);
/// A member's share of the peak is about 40 reads in flight, and 0.5 MB a second.
const PENDING_MAX: usize = 2048;
const BYTES_A_SECOND: usize = 8 << 20;
/// Once half of either limit is used, only brokers that have used less than this part of the limit are served.
const BROKER_SHARES: usize = 32;
const BROKER_PENDING_MAX: usize = 128;
/// What a query is charged, and a proof that a keeper made and found too large to send.
const QUERY_BYTES: usize = 1 << 10;
const TOO_LARGE_BYTES: usize = 4 * ANSWER_BYTES_MAX;

/// A message, and the peer or client to send it to.
pub type Outgoing = (PeerKey, Message);

#[derive(Default)]
pub struct Forwarder {
    serial: u64,
    /// Oldest first.
    pending: BTreeMap<AskId, Pending>,
    /// Keepers that have failed to answer, and until when that is remembered.
    suspects: BTreeMap<PeerKey, Tick>,
    budget: Budget,
}

struct Pending {
    client: Origin,
    client_id: AskId,
    keeper: PeerKey,
    expires: Tick,
}

/// The bytes that each broker's reads have cost in the present second.
#[derive(Default)]
struct Budget {
    second: u64,
    total: usize,
    spent: BTreeMap<Option<BrokerId>, usize>,
}

fn is_within_share(own: usize, total: usize, limit: usize) -> bool {
    total < limit / 2 || (total < limit && own < limit / BROKER_SHARES)
}

impl Budget {
    /// Charges `broker`, unless it has had its share.
    fn spend(&mut self, now: Tick, broker: Option<BrokerId>, bytes: usize) -> bool {
        if self.second != now.0.as_secs() {
            *self = Self { second: now.0.as_secs(), ..Self::default() };
        }
        let own = self.spent.get(&broker).copied().unwrap_or(0);
        let is_allowed = is_within_share(own, self.total, BYTES_A_SECOND);
        if is_allowed {
            self.spent.insert(broker, own + bytes);
            self.total += bytes;
        }
        is_allowed
    }
}

fn refusal(client: &Origin, id: AskId, why: Cannot) -> Outgoing {
    (client.link(), Message::Answer { id, advance: None, answer: Answer::Cannot(why) })
}

impl Forwarder {
    /// The query for a keeper, or else the refusal for `client`. `registry` is this peer's, if it holds a recent one.
    pub fn handle_read(
        &mut self,
        now: Tick,
        (registry, shards): (Option<&Registry>, Shards),
        (client, client_id, known): (Origin, AskId, Height),
        Forward { rank, query }: Forward,
    ) -> Outgoing {
        if !forward::is_forwardable(&query) {
            return refusal(&client, client_id, Cannot::TooLarge);
        }
        let listed = registry.zip(query.shard(shards)).map(|(registry, shard)| registry.keepers(shard));
        let mut keepers = Vec::from_iter(listed.into_iter().flatten().take(RANKS).map(|keeper| keeper.key));
        keepers.sort_by_key(|keeper| self.suspects.get(keeper).copied().filter(|until| now < *until));
        let Some(&keeper) = keepers.get(usize::from(rank)) else {
            return refusal(&client, client_id, Cannot::NotHeld);
        };
        let own = self
            .pending
            .values()
            .filter(|each| each.client.caller.broker() == client.caller.broker())
            .count();
        let has_room = own < BROKER_PENDING_MAX && is_within_share(own, self.pending.len(), PENDING_MAX);
        if !has_room || !self.budget.spend(now, client.caller.broker(), QUERY_BYTES + encoded_len(&query)) {
            return refusal(&client, client_id, Cannot::Busy);
        }
        self.serial += 1;
        let id = AskId::forwarded(self.serial);
        self.pending.insert(id, Pending { client, client_id, keeper, expires: now + KEEPER_TIMEOUT });
        (keeper, Message::Ask { id, known, query: Query::Keeper(query) })
    }

    /// What the client is sent, if `from` is the keeper that was asked.
    pub fn handle_answer(
        &mut self,
        now: Tick,
        (from, id): (PeerKey, AskId),
        advance: Option<Box<Advance>>,
        answer: Answer,
    ) -> Option<Outgoing> {
        self.pending.get(&id).filter(|pending| pending.keeper == from)?;
        let Pending { client, client_id, .. } = self.pending.remove(&id)?;
        let bytes = encoded_len(&(&advance, &answer));
        if bytes > ANSWER_BYTES_MAX || matches!(answer, Answer::Cannot(Cannot::TooLarge)) {
            self.budget.spend(now, client.caller.broker(), TOO_LARGE_BYTES);
            return Some(refusal(&client, client_id, Cannot::TooLarge));
        }
        // The keeper has admitted only this member, which may be too far behind to know that the client is revoked.
        let height = if let Answer::Keeper(answer) = &answer { answer.height() } else { None };
        Some(match (self.budget.spend(now, client.caller.broker(), bytes), client.check_readable(height)) {
            (true, Ok(())) => (client.link(), Message::Answer { id: client_id, advance, answer }),
            (true, Err(admitted_at)) => refusal(&client, client_id, Cannot::Behind(admitted_at)),
            (false, _) => refusal(&client, client_id, Cannot::Busy),
        })
    }

    /// Refuses the reads that wait for `keeper`.
    pub fn link_down(&mut self, now: Tick, keeper: PeerKey) -> Vec<Outgoing> {
        let lost = Vec::from_iter(self.pending.extract_if(.., |_, pending| pending.keeper == keeper));
        lost.into_iter().map(|(_, pending)| self.give_up(now, pending)).collect()
    }

    /// Refuses the oldest read, if its keeper has run out of time.
    pub fn expire(&mut self, now: Tick) -> Option<Outgoing> {
        let overdue = self.pending.first_entry().filter(|oldest| oldest.get().expires <= now)?.remove();
        Some(self.give_up(now, overdue))
    }

    /// When [`Self::expire`] is next due.
    pub fn wake_at(&self) -> Option<Tick> {
        self.pending.values().next().map(|oldest| oldest.expires)
    }

    fn give_up(&mut self, now: Tick, pending: Pending) -> Outgoing {
        self.suspects.retain(|_, until| now < *until);
        self.suspects.insert(pending.keeper, now + SUSPICION);
        refusal(&pending.client, pending.client_id, Cannot::Busy)
    }
}

#[cfg(test)]
mod tests;
