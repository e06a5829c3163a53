//! A member passes clients' small reads on to keepers, so that a client needs no link to a keeper that it seldom asks.
//!
//! The member asks the next keeper as soon as one refuses, lies or is late, and passes on the first true answer. The client
//! verifies that like any other. Every forwarded read is answered, by a keeper or by a refusal. See
//! journal/decisions/forwarded-reads.md and journal/decisions/hedging-at-members.md.

mod dialer;
mod proof;
mod ranking;

use std::collections::BTreeMap;
use std::time::Duration;

use proofs::codec::encoded_len;
use proofs::registry::Registry;
use proofs::{BrokerId, Hash, Height, PeerKey, Protocol, Shards};

pub use self::dialer::{KeeperDialer, is_busy};
use self::ranking::Ranking;
use crate::runtime::{Origin, Tick, ms};
use crate::wire::forward::{self, ANSWER_BYTES_MAX, Forward, RANKS};
use crate::wire::{Advance, Answer, AskId, Cannot, Message, Query, keeper};

/// An honest keeper holds a read for a second at most.
const KEEPER_TIMEOUT: Duration = ms(2500);
/// A member that forwards fewer reads than one in this time asks two keepers at once. It learns too slowly which keepers
/// answer, and has the capacity to spare.
const RACING_GAP: Duration = ms(50);
const RACING_BURST: u32 = 8;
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
    /// Every keeper that is asked for one read is given the same id.
    pending: BTreeMap<AskId, Pending>,
    /// When each keeper that has yet to answer was asked. Another may have answered the read meanwhile.
    asked: BTreeMap<(AskId, PeerKey), Tick>,
    ranking: Ranking,
    budget: ReadQuota,
    /// A leaky bucket of reads, which is empty at this time.
    idle_at: Tick,
    /// No timer ends before this.
    wake_at: Option<Tick>,
    outbox: Vec<Outgoing>,
}

struct Pending {
    client: Origin,
    client_id: AskId,
    known: Height,
    query: keeper::Query,
    /// Best last.
    untried: Vec<PeerKey>,
    hedge_at: Tick,
    /// What the client is told if every keeper fails.
    refusal: Cannot,
}

/// The bytes that each broker's reads have cost in the present second.
#[derive(Default)]
struct ReadQuota {
    second: u64,
    total: usize,
    spent: BTreeMap<Option<BrokerId>, usize>,
}

fn is_within_share(own: usize, total: usize, limit: usize) -> bool {
    total < limit / 2 || (total < limit && own < limit / BROKER_SHARES)
}

impl ReadQuota {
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
    /// Asks keepers for `client`, or refuses. `registry` is this peer's, if it holds a recent one.
    pub fn handle_read(
        &mut self,
        now: Tick,
        (registry, shards): (Option<&Registry>, Shards),
        (client, client_id, known): (Origin, AskId, Height),
        Forward { rank, mut query }: Forward,
    ) {
        if !forward::is_forwardable(&query) {
            return self.outbox.push(refusal(&client, client_id, Cannot::TooLarge));
        }
        let shard = proof::make_checkable(&mut query, shards);
        let listed = registry.zip(shard).map(|(registry, shard)| registry.keepers(shard));
        let mut untried = self.ranking.order(now, listed.into_iter().flatten().take(RANKS).map(|it| it.key));
        if untried.len() <= rank.into() {
            return self.outbox.push(refusal(&client, client_id, Cannot::NotHeld));
        }
        untried.rotate_left(rank.into());
        untried.reverse();
        let broker = client.caller.broker();
        let own = self.pending.values().filter(|each| each.client.caller.broker() == broker).count();
        let has_room = own < BROKER_PENDING_MAX && is_within_share(own, self.pending.len(), PENDING_MAX);
        if !has_room || !self.budget.spend(now, broker, QUERY_BYTES + encoded_len(&query)) {
            return self.outbox.push(refusal(&client, client_id, Cannot::Busy));
        }
        self.serial += 1;
        let id = AskId::forwarded(self.serial);
        let read = Pending { client, client_id, known, query, untried, hedge_at: now, refusal: Cannot::Busy };
        self.pending.insert(id, read);
        self.ask_next(now, id);
        self.idle_at = (self.idle_at.max(now) + RACING_GAP).min(now + 4 * RACING_BURST * RACING_GAP);
        if self.idle_at <= now + RACING_BURST * RACING_GAP {
            self.ask_next(now, id);
        }
    }

    fn ask_next(&mut self, now: Tick, id: AskId) -> Option<()> {
        let read = self.pending.get_mut(&id)?;
        let keeper = read.untried.pop()?;
        read.hedge_at = now + self.ranking.hedge_gap();
        self.wake_at = self.wake_at.into_iter().chain([read.hedge_at]).min();
        self.asked.insert((id, keeper), now);
        self.outbox
            .push((keeper, Message::Ask { id, known: read.known, query: Query::Keeper(read.query.clone()) }));
        Some(())
    }

    /// The keepers that have been asked for a read, and have not answered.
    fn awaited(&self, id: AskId) -> impl Iterator<Item = PeerKey> {
        self.asked.range((id, PeerKey([0; 32]))..=(id, PeerKey([0xff; 32]))).map(|((_, keeper), _)| *keeper)
    }

    /// One keeper has failed a read. The next is asked, and the client is refused once none is left.
    fn go_on(&mut self, now: Tick, id: AskId) {
        if self.awaited(id).next().is_none()
            && self.ask_next(now, id).is_none()
            && let Some(read) = self.pending.remove(&id)
        {
            self.outbox.push(refusal(&read.client, read.client_id, read.refusal));
        }
    }

    /// `table_at` gives the root of the shard table at the heights that this member knows. `protocol` is its tip's.
    pub fn handle_answer(
        &mut self,
        (now, protocol): (Tick, Protocol),
        (from, id): (PeerKey, AskId),
        (advance, answer): (Option<Box<Advance>>, Answer),
        table_at: impl FnOnce(Height) -> Option<Hash>,
    ) -> Option<()> {
        let asked_at = self.asked.remove(&(id, from))?;
        let read = self.pending.get_mut(&id)?;
        let (bytes, broker) = (encoded_len(&(&advance, &answer)), read.client.caller.broker());
        let is_too_large = bytes > ANSWER_BYTES_MAX || matches!(answer, Answer::Cannot(Cannot::TooLarge));
        let cost = if let Answer::Keeper(proof) = &answer { proof.cost(bytes) } else { bytes };
        // The cost is the keeper's word, and a liar must not spend all of a broker's budget with one short answer.
        let cost = if is_too_large { TOO_LARGE_BYTES } else { cost.min(TOO_LARGE_BYTES) };
        let is_paid = self.budget.spend(now, broker, cost);
        let mut is_checked = false;
        let table_at = |height| table_at(height).inspect(|_| is_checked = true);
        match &answer {
            // Other keepers would do as much work for nothing.
            _ if is_too_large => (read.refusal, read.untried) = (Cannot::TooLarge, Vec::new()),
            _ if !is_paid => (read.refusal, read.untried) = (Cannot::Busy, Vec::new()),
            Answer::Cannot(why) => read.refusal = *why,
            // A gateway of the last release could not decode it, and would blame this member.
            Answer::Keeper(proof) if proof.protocol().is_none_or(|needed| needed > protocol) => {
                self.ranking.suspect(now, from)
            }
            // The keeper has admitted only this member, which may be too far behind to know that the client is revoked.
            Answer::Keeper(proof) if let Err(admitted_at) = read.client.check_readable(proof.height()) => {
                read.refusal = Cannot::Behind(admitted_at)
            }
            Answer::Keeper(proof) if proof::may_be_true(&read.query, proof, table_at) => {
                let Pending { client, client_id, .. } = self.pending.remove(&id)?;
                self.ranking.note_answer(now.since(asked_at));
                // A made-up answer wins every race, so only one that was checked puts its keeper before the others.
                for outrun in Vec::from_iter(self.awaited(id).filter(|_| is_checked)) {
                    self.ranking.note_outrun(now, outrun);
                }
                self.outbox.push((client.link(), Message::Answer { id: client_id, advance, answer }));
            }
            _ => self.ranking.suspect(now, from),
        }
        self.go_on(now, id);
        Some(())
    }

    pub fn link_down(&mut self, now: Tick, keeper: PeerKey) {
        self.give_up(now, |asked, _| asked == keeper);
    }

    /// Stops waiting for the keepers that `has_failed` picks, given when each was asked.
    fn give_up(&mut self, now: Tick, has_failed: impl Fn(PeerKey, Tick) -> bool) {
        let failed = Vec::from_iter(self.asked.extract_if(.., |(_, keeper), at| has_failed(*keeper, *at)));
        for ((id, keeper), _) in failed {
            self.ranking.suspect(now, keeper);
            self.go_on(now, id);
        }
    }

    /// Acts on the timers that have ended, and returns all that there is to send.
    pub fn poll(&mut self, now: Tick) -> Vec<Outgoing> {
        if self.wake_at.is_some_and(|at| at <= now) {
            self.give_up(now, |_, asked_at| asked_at + KEEPER_TIMEOUT <= now);
            for id in Vec::from_iter(self.hedges().filter(|(_, at)| *at <= now).map(|(id, _)| id)) {
                if self.ranking.spend_hedge() {
                    self.ask_next(now, id);
                } else if let Some(read) = self.pending.get_mut(&id) {
                    read.hedge_at = now + self.ranking.hedge_gap();
                }
            }
            let timeouts = self.asked.values().map(|asked_at| *asked_at + KEEPER_TIMEOUT);
            self.wake_at = self.hedges().map(|(_, at)| at).chain(timeouts).min();
        }
        std::mem::take(&mut self.outbox)
    }

    fn hedges(&self) -> impl Iterator<Item = (AskId, Tick)> {
        self.pending
            .iter()
            .filter(|(_, read)| !read.untried.is_empty())
            .map(|(id, read)| (*id, read.hedge_at))
    }

    /// When [`Self::poll`] is next due.
    pub fn wake_at(&self) -> Option<Tick> {
        self.wake_at.filter(|_| !self.asked.is_empty())
    }
}

#[cfg(test)]
mod tests;
