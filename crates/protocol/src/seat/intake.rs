//! A gatherer's door: it checks what clients submit, and queues it so that no broker can crowd out another.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use proofs::transaction::{Rejected, SignedTransaction, TransactionId};
use proofs::{BrokerId, Height, PeerKey};

use super::Done;
use crate::ledger::{checking_weight, weight};
use crate::message::Submission;
use crate::node::Context;
use crate::time::{Tick, ms};

/// Signatures are cheaper to check many at a time, so they wait for this many, or this long.
const SIFT_COUNT: usize = 256;
const SIFT_WAIT: Duration = ms(25);
/// What may be waiting for its signature to be checked, from one link and from all.
const LINK_WEIGHT_MAX: usize = 2 << 20;
const DOOR_WEIGHT_MAX: usize = 16 << 20;
/// The queue is shared equally between the brokers in it once it weighs this much, and stops at twice that.
const QUEUE_WEIGHT: usize = 1 << 20;
/// Keys that are not enrolled share this much, so that they can still get a certified denial.
const STRANGERS_WEIGHT_MAX: usize = 32 << 10;
/// What each broker may take in one turn. A heavier transaction waits for several turns.
const TURN_WEIGHT: usize = 1 << 10;

/// Who submitted something, and the height that it had reached.
#[derive(Clone, Copy, Debug)]
pub struct Client {
    pub key: PeerKey,
    pub known: Height,
}

pub struct Arrival {
    pub client: Client,
    pub insist: bool,
    pub transaction: Result<SignedTransaction, Rejected>,
    weight: usize,
}

#[derive(Default)]
pub struct Door {
    waiting: Vec<(Client, Submission, usize)>,
    since: Tick,
    weights: BTreeMap<PeerKey, usize>,
    weight: usize,
    /// How many jobs have been started, and how many have ended.
    pub started: u64,
    pub ended: u64,
}

impl Door {
    /// Gives the submission back if there is no room for it.
    pub fn admit(&mut self, now: Tick, client: Client, submission: Submission) -> Result<(), Submission> {
        let weight = proofs::codec::encoded_len(&submission).max(checking_weight(&submission.transaction));
        let used = self.weights.get(&client.key).copied().unwrap_or(0);
        // A link that has sent little gets in even when others have filled the door.
        let room = if self.weight < DOOR_WEIGHT_MAX / 2 { LINK_WEIGHT_MAX } else { LINK_WEIGHT_MAX / 64 };
        if used >= room || self.weight >= DOOR_WEIGHT_MAX {
            return Err(submission);
        }
        self.weights.insert(client.key, used + weight);
        self.weight += weight;
        if self.waiting.is_empty() {
            self.since = now;
        }
        self.waiting.push((client, submission, weight));
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.weight == 0
    }

    /// Starts checking signatures, if enough have waited long enough or there is a `hurry`.
    pub fn sift(&mut self, cx: &mut Context, hurry: bool) {
        if self.waiting.is_empty()
            || !(hurry || self.waiting.len() >= SIFT_COUNT || cx.is_time(self.since + SIFT_WAIT))
        {
            return;
        }
        let (waiting, federation) = (std::mem::take(&mut self.waiting), cx.federation().id);
        self.started += 1;
        cx.out.urgent_work(move || {
            let transactions = waiting.iter().map(|(_, each, _)| each.transaction.clone()).collect();
            let arrival = |((client, each, weight), transaction): ((_, Submission, _), _)| Arrival {
                client,
                insist: each.insist,
                transaction,
                weight,
            };
            Done::Sifted(
                waiting
                    .into_iter()
                    .zip(SignedTransaction::sift(federation, transactions))
                    .map(arrival)
                    .collect(),
            )
        });
    }

    pub fn sifted(&mut self, arrivals: &[Arrival]) {
        self.ended += 1;
        for arrival in arrivals {
            self.weight -= arrival.weight;
            self.weights.entry(arrival.client.key).and_modify(|used| *used -= arrival.weight);
        }
        self.weights.retain(|_, used| *used > 0);
    }
}

/// Transactions that wait for a batch, in a queue for each broker.
#[derive(Default)]
pub struct Queues {
    queues: BTreeMap<Option<BrokerId>, Queue>,
    weight: usize,
    /// The broker that was served last.
    turn: Option<BrokerId>,
}

#[derive(Default)]
struct Queue {
    transactions: VecDeque<SignedTransaction>,
    weight: usize,
    /// What its turns have earned it and it has not taken yet.
    credit: usize,
}

impl Queues {
    pub fn weight(&self) -> usize {
        self.weight
    }

    pub fn has_room(&self, broker: Option<BrokerId>, transaction: &SignedTransaction) -> bool {
        let used = self.queues.get(&broker).map_or(0, |queue| queue.weight);
        let is_within_share = match broker {
            Some(_) => self.weight < QUEUE_WEIGHT || used < QUEUE_WEIGHT / self.queues.len().max(1),
            None => used + weight(transaction) <= STRANGERS_WEIGHT_MAX,
        };
        is_within_share && self.weight < 2 * QUEUE_WEIGHT
    }

    pub fn push(&mut self, broker: Option<BrokerId>, transaction: SignedTransaction) {
        let queue = self.queues.entry(broker).or_default();
        queue.weight += weight(&transaction);
        self.weight += weight(&transaction);
        queue.transactions.push_back(transaction);
    }

    /// Takes an equal weight from each broker in turn, until they weigh `wanted` or none is left.
    pub fn take(
        &mut self,
        wanted: usize,
        is_undecided: impl Fn(TransactionId) -> bool,
    ) -> Vec<SignedTransaction> {
        let (floor, mut taken) = (self.weight.saturating_sub(wanted), Vec::new());
        while self.weight > floor {
            let after = (std::ops::Bound::Excluded(self.turn), std::ops::Bound::Unbounded);
            let Some((broker, _)) = self.queues.range(after).next().or(self.queues.first_key_value()) else {
                break;
            };
            self.turn = *broker;
            let Some(queue) = self.queues.get_mut(&self.turn) else { break };
            queue.credit += TURN_WEIGHT;
            while queue.transactions.front().is_some_and(|next| weight(next) <= queue.credit)
                && let Some(transaction) = queue.transactions.pop_front()
            {
                let weight = weight(&transaction);
                queue.credit -= weight;
                queue.weight -= weight;
                self.weight -= weight;
                taken.extend(is_undecided(transaction.id()).then_some(transaction));
            }
            if queue.transactions.is_empty() {
                self.queues.remove(&self.turn);
            }
        }
        taken
    }
}

#[cfg(test)]
mod tests {
    use fixtures::Log;

    use super::*;

    fn heavy(log: &Log) -> SignedTransaction {
        log.sign(0, &format!("@b0/a={} ", "x".repeat(16_000)).repeat(12))
    }

    #[test]
    fn heavy_transactions_win_a_broker_no_larger_share() {
        let (log, mut queues) = (Log::default(), Queues::default());
        (0..3).for_each(|_| queues.push(Some(BrokerId(0)), heavy(&log)));
        (0..500).for_each(|_| queues.push(Some(BrokerId(1)), log.sign(1, "dock/a=1")));
        let batch = queues.take(192 << 10, |_| true);
        assert_eq!(batch.len(), 501);
    }

    #[test]
    fn a_stranger_cannot_fill_blocks_with_denials() {
        let (log, queues) = (Log::default(), Queues::default());
        assert!(queues.has_room(None, &log.sign(0, "dock/a=1")));
        assert!(!queues.has_room(None, &heavy(&log)));
        assert!(queues.has_room(Some(BrokerId(0)), &heavy(&log)));
    }
}
