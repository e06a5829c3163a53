//! Whether a read goes straight to a keeper, or through one of the members that this client has links to.
//!
//! A new link costs about as much as ten forwarded reads, and also needs the shard's list of keepers. So a shard that is
//! seldom read is read through members, and a busy one directly. Members can only delay a read: when all of them have
//! failed, the keepers are asked directly. See journal/decisions/forwarded-reads.md.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use proofs::{PeerKey, Shard};
use protocol::wire::Cannot;
use protocol::wire::forward::RANKS;
use tokio::time::Instant;

use crate::flow::budget::{Retry, RetryBudget};
use crate::rpc::remote::Remote;
use crate::rpc::score::Blame;
use crate::state::bulk::{BulkReads, is_bulk};
use crate::wait::next_by;
use crate::{Error, Trouble};

/// A shard that is read more often than this is worth a link, and so is every shard of a client that is this busy.
const ONE_SHARD: Rate = Rate { gap: Duration::from_secs(2), burst: 16 };
const ALL_SHARDS: Rate = Rate { gap: Duration::from_millis(5), burst: 256 };
/// Bounds on the wait before the next member is asked too.
const HEDGE_GAP_MIN: Duration = Duration::from_millis(100);
const HEDGE_GAP_MAX: Duration = Duration::from_secs(1);
/// Members that are only slow get this long, so that an overload does not set every client dialling keepers.
const SILENCE_MAX: Duration = Duration::from_secs(4);
/// A member renews its budget for forwarded reads each second.
const BUSY_PAUSE: Duration = Duration::from_millis(600);

struct Rate {
    gap: Duration,
    burst: u32,
}

impl Rate {
    /// Adds a read to a leaky bucket that is empty at `empty_at`, and says whether the bucket holds more than a burst.
    fn is_exceeded(&self, empty_at: &mut Instant, now: Instant) -> bool {
        *empty_at = (now.max(*empty_at) + self.gap).min(now + 2 * self.burst * self.gap);
        *empty_at > now + self.burst * self.gap
    }
}

#[derive(Default)]
pub struct Forwarding {
    /// The leaky bucket of each shard, and of all together.
    buckets: Mutex<BTreeMap<Option<Shard>, Instant>>,
    /// The member that last brought a good answer. A bad one may be the keeper's fault, so no member is blamed for it.
    preferred: Mutex<Option<PeerKey>>,
    winner: Mutex<Option<PeerKey>>,
}

impl Forwarding {
    /// The member that has, since the last call, answered a read which another was asked first.
    pub fn take_winner(&self) -> Option<PeerKey> {
        self.winner.lock().take()
    }

    /// Has `member` asked first, until another answers in its place.
    pub fn prefer(&self, member: PeerKey) {
        *self.preferred.lock() = Some(member);
    }

    /// Counts a read of `shard`, and says whether there are enough to pay for a link. A bulk read is soon over, and would
    /// use most links once.
    pub fn is_busy(&self, shard: Shard) -> bool {
        let (buckets, now) = (&mut *self.buckets.lock(), Instant::now());
        ONE_SHARD.is_exceeded(buckets.entry(Some(shard)).or_insert(now), now)
            || !is_bulk() && ALL_SHARDS.is_exceeded(buckets.entry(None).or_insert(now), now)
    }

    /// Has each of `members` in turn `ask` a keeper of another rank. If none has succeeded within `patience`, or all have
    /// failed, it reads `directly` as well. Until then, a `bulk` read asks again if most members are busy.
    pub async fn read<T, F: Future<Output = Result<T, Trouble>>>(
        &self,
        mut members: Vec<Arc<Remote>>,
        (patience, retries, bulk): (Duration, &Mutex<RetryBudget>, Option<&BulkReads>),
        ask: impl Fn(Arc<Remote>, u8) -> F,
        directly: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let preferred = *self.preferred.lock();
        members.sort_by_key(|member| Some(member.key) != preferred);
        let first = members.first().map(|member| member.key);
        let mut untried = Vec::from_iter(members.into_iter().zip(0..RANKS as u8)).into_iter();
        let (mut running, mut busy, most) = (FuturesUnordered::new(), Vec::new(), untried.len() / 2 + 1);
        let give_up_at = Instant::now() + patience.min(SILENCE_MAX);
        // A hedge over a warm link, though unearned, costs far less than the new links that would follow.
        let held_until = Instant::now() + SILENCE_MAX / 2;
        while Instant::now() < give_up_at {
            let asked = Instant::now();
            let bulk_to_pause = bulk.filter(|_| untried.len() == 0 && busy.len() >= most);
            let is_hedge = !running.is_empty() && untried.len() > 0;
            let is_held = is_hedge && asked < held_until && !retries.lock().spend(asked, Retry::Query);
            let wake = match if is_held { None } else { untried.next() } {
                None if is_held => give_up_at.min(asked + HEDGE_GAP_MAX / 2),
                Some((member, rank)) => {
                    let gap = member.answer_time.lock().timeout().clamp(HEDGE_GAP_MIN, HEDGE_GAP_MAX);
                    let answer = ask(member.clone(), rank);
                    running.push(async move { (member, asked, answer.await) });
                    give_up_at.min(asked + gap)
                }
                None if let Some(bulk) = bulk_to_pause => {
                    bulk.note_busy_members();
                    give_up_at.min(asked + BUSY_PAUSE)
                }
                None if running.is_empty() => break,
                None => give_up_at,
            };
            match next_by(&mut running, wake).await {
                Some((member, asked, Ok(answer))) => {
                    member.answer_time.lock().note(Instant::now(), asked.elapsed());
                    retries.lock().note_success();
                    *self.preferred.lock() = Some(member.key);
                    if Some(member.key) != first {
                        *self.winner.lock() = Some(member.key);
                    }
                    return Ok(answer);
                }
                Some((_, _, Err(Trouble::Cannot(Cannot::TooLarge)))) => break,
                Some((member, asked, Err(trouble @ Trouble::Link(_)))) => {
                    member.standing.blame(Blame::of(&trouble), asked);
                }
                Some((member, _, Err(Trouble::Cannot(Cannot::Busy)))) => busy.push(member),
                None if bulk_to_pause.is_some() => {
                    untried = Vec::from_iter(busy.drain(..).zip(0..)).into_iter()
                }
                Some((_, _, Err(_))) | None => {}
            }
        }
        let mut late = pin!(running.filter_map(|(_, _, answer)| std::future::ready(answer.ok())));
        tokio::select! {
            biased;
            Some(answer) = late.next() => Ok(answer),
            answer = directly => answer,
        }
    }
}
