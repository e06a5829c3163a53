//! Asks voters whether they could vote now. One that is up may be behind, or have a wrong clock or a disk that it cannot yet trust.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use client::Client;
use links::{Channel, Event};
use proofs::{Contact, FederationId, Height, PeerKey, Time, codec};
use protocol::consensus::CLOCK_SKEW_MAX;
use protocol::wire::{Answer, AskId, Cannot, Message, Query};
use tokio::time::{Instant, interval, timeout, timeout_at};

use crate::dial::as_stranger;

const CALL_TIME_MAX: Duration = Duration::from_secs(8);
/// A proposal takes some of the skew that is allowed on its way.
const SKEW_MAX: Duration = CLOCK_SKEW_MAX.saturating_sub(Duration::from_secs(2));
const ASKING_GAP: Duration = Duration::from_millis(250);

/// The word of a voter that has caught up.
struct Reply {
    /// As it read when the calls began.
    clock: Time,
    may_vote: bool,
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
    let (began, tip) = (Instant::now(), client.tip().height);
    let wanted =
        Vec::from_iter(voters.iter().map(|it| (it, if is_enrolled(&it.key) { tip } else { Height(0) })));
    let (replies, log_time) =
        tokio::join!(call(client.genesis().id(), &wanted, began), log_time(client, began));
    let timely = before(*log_time.start(), SKEW_MAX)..=*log_time.end() + SKEW_MAX;
    Vec::from_iter(voters.iter().map(|voter| match replies.get(&voter.key) {
        Some(Reply { clock, may_vote }) => timely.contains(clock) && (*may_vote || !is_enrolled(&voter.key)),
        None => false,
    }))
}

fn before(time: Time, by: Duration) -> Time {
    Time(time.0.saturating_sub(by.as_millis() as u64))
}

/// Bounds on the log's time at the instant `at`, since this machine's clock may be wrong too. A stalled log gives none.
async fn log_time(client: &Client, at: Instant) -> RangeInclusive<Time> {
    let time = match timeout(CALL_TIME_MAX, client.fresh_height()).await {
        Ok(Ok(_)) => client.log_time(),
        _ => home::now(),
    };
    before(time, at.elapsed())..=time
}

/// Asks each of `voters` until it has reached the height that it must, or the time is up.
async fn call(
    federation: FederationId,
    voters: &[(&Contact, Height)],
    began: Instant,
) -> BTreeMap<PeerKey, Reply> {
    let (links, mut events) = as_stranger(federation, 8 * voters.len());
    let ask = |voter: &PeerKey| {
        // A voter answers the second with its height, and not before the first.
        for query in [Query::Fitness, Query::Header(Height(u64::MAX))] {
            let ask = Message::Ask { id: AskId(0), known: Height(0), query };
            links.send(voter, Channel::Urgent, codec::encode(&ask).into());
        }
    };
    let (mut awaited, mut behind) = (BTreeMap::new(), BTreeSet::new());
    for (voter, height) in voters {
        links.learn((*voter).clone());
        awaited.insert(voter.key, (*height, None));
        ask(&voter.key);
    }
    let (mut replies, mut again) = (BTreeMap::new(), interval(ASKING_GAP));
    while !awaited.is_empty() {
        let event = tokio::select! {
            event = timeout_at(began + CALL_TIME_MAX, events.recv()) => event,
            _ = again.tick() => {
                std::mem::take(&mut behind).iter().for_each(ask);
                continue;
            }
        };
        let (from, messages) = match event {
            Ok(Some(Event::Received { from, messages, .. })) => (from, messages),
            Ok(Some(Event::Down(from, _))) => {
                awaited.remove(&from);
                continue;
            }
            Ok(Some(Event::Up(_))) => continue,
            _ => break,
        };
        for (message, _) in messages.iter().filter_map(|bytes| Message::decode(bytes).ok()) {
            let (Message::Answer { answer, .. }, Some((wanted, reply))) = (message, awaited.get_mut(&from))
            else {
                continue;
            };
            match answer {
                Answer::Fitness { clock, may_vote } => {
                    *reply = Some(Reply { clock: before(clock, began.elapsed()), may_vote });
                }
                Answer::Cannot(Cannot::Behind(tip)) if tip < *wanted => _ = behind.insert(from),
                _ => replies.extend(awaited.remove(&from).and_then(|(_, reply)| Some((from, reply?)))),
            }
        }
    }
    links.close();
    replies
}

#[cfg(test)]
mod tests {
    use links::{Config, Links, Listener};
    use proofs::{Hash, SecretKey};

    use super::*;

    const FEDERATION: FederationId = FederationId(Hash::ZERO);

    /// A voter that starts at height 90, and gains `step` each time that it is asked. Unless it `is_new`, it does not say whether it is fit.
    fn voter(seed: u8, step: u64, is_new: bool) -> Contact {
        let (listener, secret) = (Listener::bind("127.0.0.1:0").unwrap(), SecretKey::from_seed([seed; 32]));
        let contact =
            Contact { key: secret.peer_key(), address: listener.address().to_string().parse().unwrap() };
        let (heard, mut events) = tokio::sync::mpsc::channel(64);
        let config = Config { listener: Some(listener), ..Config::new(secret, FEDERATION) };
        let links = Links::start(config, move |event| std::future::ready(_ = heard.try_send(event)));
        tokio::spawn(async move {
            let mut tip = Height(90);
            while let Some(event) = events.recv().await {
                let Event::Received { from, messages, .. } = event else { continue };
                for bytes in messages {
                    let Message::Ask { id, query, .. } = Message::decode(&bytes).unwrap().0 else { continue };
                    let answer = match query {
                        Query::Fitness if is_new => Answer::Fitness { clock: home::now(), may_vote: true },
                        Query::Fitness => continue,
                        _ => {
                            tip = tip.plus(step);
                            Answer::Cannot(Cannot::Behind(tip))
                        }
                    };
                    let answer = Message::Answer { id, advance: None, answer };
                    links.reply(&from, Channel::Urgent, codec::encode(&answer).into());
                }
            }
        });
        contact
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_voter_counts_only_once_it_has_caught_up_and_said_that_it_is_fit() {
        let all = [voter(1, 0, true), voter(2, 0, false), voter(3, 5, true), voter(4, 5, false)];
        let replies = call(FEDERATION, &all.each_ref().map(|it| (it, Height(100))), Instant::now()).await;
        let replies = all.map(|voter| replies.get(&voter.key));
        assert!(matches!(replies, [None, None, Some(Reply { may_vote: true, .. }), None]));
    }
}
