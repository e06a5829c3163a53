//! Asks voters whether they could vote now. One that is up may have a wrong clock, or a disk that it cannot yet trust.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use client::Client;
use links::{Event, Lane};
use proofs::{Contact, FederationId, Height, PeerKey, Time, codec};
use protocol::consensus::CLOCK_SKEW_MAX;
use protocol::wire::{Answer, AskId, Message, Query};
use tokio::time::{Instant, timeout, timeout_at};

use crate::dial::as_stranger;

const CALL_TIME_MAX: Duration = Duration::from_secs(8);
/// A proposal takes some of the skew that is allowed on its way.
const SKEW_MAX: Duration = CLOCK_SKEW_MAX.saturating_sub(Duration::from_secs(2));

enum Reply {
    Down,
    /// Its `clock` is as it read when the calls began.
    Said {
        clock: Time,
        may_vote: bool,
    },
    /// It is up, and its release cannot say more.
    Up,
}

/// Whether each of `voters` would vote for the next block, by its own word. Only one that `is_enrolled` can have caught up.
pub async fn would_vote(
    client: &Client,
    voters: &[Contact],
    is_enrolled: impl Fn(&PeerKey) -> bool,
) -> Vec<bool> {
    if voters.is_empty() {
        return Vec::new();
    }
    let began = Instant::now();
    let (replies, log_time) =
        tokio::join!(call(client.genesis().id(), voters, began), log_time(client, began));
    let timely = before(*log_time.start(), SKEW_MAX)..=*log_time.end() + SKEW_MAX;
    Vec::from_iter(voters.iter().map(|voter| match replies.get(&voter.key) {
        Some(Reply::Said { clock, may_vote }) => {
            timely.contains(clock) && (*may_vote || !is_enrolled(&voter.key))
        }
        Some(Reply::Up) => true,
        Some(Reply::Down) | None => false,
    }))
}

fn before(time: Time, by: Duration) -> Time {
    Time(time.0.saturating_sub(by.as_millis() as u64))
}

/// Bounds on the log's time at the instant `at`, since this machine's clock may be wrong too. A stalled log gives none.
async fn log_time(client: &Client, at: Instant) -> RangeInclusive<Time> {
    let time = match timeout(CALL_TIME_MAX, client.fresh_height()).await {
        Ok(Ok(_)) => client.tip().time,
        _ => home::now(),
    };
    before(time, at.elapsed())..=time
}

async fn call(federation: FederationId, voters: &[Contact], began: Instant) -> BTreeMap<PeerKey, Reply> {
    let (links, mut events) = as_stranger(federation, 8 * voters.len());
    for voter in voters {
        links.learn(voter.clone());
        // Every release answers the second, and none before the first.
        for query in [Query::Fitness, Query::Header(Height(u64::MAX))] {
            let ask = Message::Ask { id: AskId(0), known: Height(0), query };
            links.send(&voter.key, Lane::Urgent, codec::encode(&ask).into());
        }
    }
    let reply = |bytes: &[u8]| match Message::decode(bytes).ok()?.0 {
        Message::Answer { answer: Answer::Fitness { clock, may_vote }, .. } => {
            Some(Reply::Said { clock: before(clock, began.elapsed()), may_vote })
        }
        Message::Answer { .. } => Some(Reply::Up),
        _ => None,
    };
    let mut replies = BTreeMap::new();
    while replies.len() < voters.len() {
        let (from, first) = match timeout_at(began + CALL_TIME_MAX, events.recv()).await {
            Ok(Some(Event::Received { from, messages, .. })) => {
                (from, messages.iter().find_map(|it| reply(it)))
            }
            Ok(Some(Event::Down(from, _))) => (from, Some(Reply::Down)),
            Ok(Some(Event::Up(_))) => continue,
            _ => break,
        };
        if let Some(first) = first {
            replies.entry(from).or_insert(first);
        }
    }
    links.close();
    replies
}
