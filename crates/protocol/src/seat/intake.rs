//! A gatherer's door: it checks what clients submit, and queues it so that no broker can crowd out another.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use proofs::transaction::{Rejected, SignedTransaction, TransactionId};
use proofs::{BrokerId, Height, PeerKey};

use super::Done;
use crate::ledger::weight;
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
const STRANGERS_WEIGHT_MAX: usize = 16 << 10;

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
        let weight = proofs::codec::encoded_len(&submission).max(256);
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
    queues: BTreeMap<Option<BrokerId>, (VecDeque<SignedTransaction>, usize)>,
    weight: usize,
    /// The broker that was served last.
    turn: Option<BrokerId>,
}

impl Queues {
    pub fn weight(&self) -> usize {
        self.weight
    }

    pub fn has_room(&self, broker: Option<BrokerId>) -> bool {
        let used = self.queues.get(&broker).map_or(0, |(_, weight)| *weight);
        let share =
            if broker.is_some() { QUEUE_WEIGHT / self.queues.len().max(1) } else { STRANGERS_WEIGHT_MAX };
        self.weight < 2 * QUEUE_WEIGHT && (used < share || (broker.is_some() && self.weight < QUEUE_WEIGHT))
    }

    pub fn push(&mut self, broker: Option<BrokerId>, transaction: SignedTransaction) {
        let (queue, used) = self.queues.entry(broker).or_default();
        *used += weight(&transaction);
        self.weight += weight(&transaction);
        queue.push_back(transaction);
    }

    /// Takes one from each broker in turn, until they weigh `wanted` or none is left.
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
            let Some((queue, used)) = self.queues.get_mut(&self.turn) else { break };
            let Some(transaction) = queue.pop_front() else { break };
            *used -= weight(&transaction);
            self.weight -= weight(&transaction);
            if queue.is_empty() {
                self.queues.remove(&self.turn);
            }
            taken.extend(is_undecided(transaction.id()).then_some(transaction));
        }
        taken
    }
}
