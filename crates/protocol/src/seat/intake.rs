//! A gatherer's door: it checks what clients submit, and queues it so that no broker can crowd out another.
//!
//! Until its signature is checked, a transaction could be anyone's, and a link's key says nothing. So a link waits in
//! the porch, where all share one worker, until it has brought something new that a broker signed. From then on it is
//! let in on that broker's account.

use std::collections::BTreeMap;
use std::time::Duration;

use proofs::transaction::{BadTransaction, Rejected, SignedTransaction, TransactionId, WINDOW_BLOCKS};
use proofs::{BrokerId, Height, PeerKey};

use super::Done;
use super::shares::Shares;
use crate::effect::Urgency;
use crate::ledger::{State, checking_weight, weight};
use crate::message::Submission;
use crate::node::Context;
use crate::time::{Tick, ms};

/// Signatures are cheaper to check many at a time, so they wait for this many, or this long.
const SIFT_COUNT: usize = 256;
const SIFT_WAIT: Duration = ms(25);
/// What may be waiting for its signature to be checked, from one broker or link and from all brokers.
const SENDER_WEIGHT_MAX: usize = 2 << 20;
const DOOR_WEIGHT_MAX: usize = 16 << 20;
const PORCH_WEIGHT_MAX: usize = 8 << 20;
/// A link may have this much in the porch however full it is, for as many links as a peer takes.
const PORCH_WEIGHT_ASSURED: usize = 8 << 10;
const LINKS_MAX: usize = 4096;
/// What is checked of the porch at a time. If it is all forged, that takes a worker about 15 ms.
const PORCH_JOB_WEIGHT: usize = 64 << 10;
/// How long a broker's links stay in the porch, once one of them has brought a forgery.
const DOUBT: Duration = ms(60_000);
/// The queue is shared equally between the brokers in it once it weighs this much, and stops at twice that.
const QUEUE_WEIGHT: usize = 1 << 20;
/// Keys that are not enrolled share this much, so that they can still get a certified denial.
const STRANGERS_WEIGHT_MAX: usize = 32 << 10;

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
    /// The broker on whose account it was let in, unless it came through the porch.
    pub host: Option<BrokerId>,
    weight: usize,
}

type Unchecked = (Client, Submission, usize);

#[derive(Default)]
pub struct Door {
    waiting: Vec<(Option<BrokerId>, Unchecked)>,
    since: Tick,
    weights: BTreeMap<BrokerId, usize>,
    weight: usize,
    /// How many jobs have been started, and how many have ended. No batch waits for the porch's, so they do not count.
    pub started: u64,
    pub ended: u64,
    porch: Shares<PeerKey, Unchecked>,
    is_checking_porch: bool,
    hosts: BTreeMap<PeerKey, BrokerId>,
    doubted_until: BTreeMap<BrokerId, Tick>,
}

impl Door {
    /// Gives the submission back if there is no room for it.
    pub fn admit(&mut self, now: Tick, client: Client, submission: Submission) -> Result<(), Submission> {
        let weight = proofs::codec::encoded_len(&submission).max(checking_weight(&submission.transaction));
        if let Some(&host) = self.hosts.get(&client.key)
            && self.weight < DOOR_WEIGHT_MAX
            && let used = self.weights.entry(host).or_default()
            && *used < SENDER_WEIGHT_MAX
        {
            *used += weight;
            self.weight += weight;
            if self.waiting.is_empty() {
                self.since = now;
            }
            self.waiting.push((Some(host), (client, submission, weight)));
            return Ok(());
        }
        let (used, all) = (self.porch.weight_of(&client.key), self.porch.weight());
        let is_assured = used + weight <= PORCH_WEIGHT_ASSURED
            && all < PORCH_WEIGHT_MAX + LINKS_MAX * PORCH_WEIGHT_ASSURED;
        if !is_assured && (used >= SENDER_WEIGHT_MAX || all >= PORCH_WEIGHT_MAX) {
            return Err(submission);
        }
        self.porch.push(client.key, (client, submission, weight), weight);
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.weight == 0
    }

    /// Starts checking signatures, if enough have waited long enough or there is a `hurry`.
    pub fn sift(&mut self, cx: &mut Context, hurry: bool) {
        if !self.waiting.is_empty()
            && (hurry || self.waiting.len() >= SIFT_COUNT || cx.is_time(self.since + SIFT_WAIT))
        {
            self.started += 1;
            check(cx, std::mem::take(&mut self.waiting));
        }
    }

    pub fn sift_porch(&mut self, cx: &mut Context) {
        if self.porch.weight() > 0 && !std::mem::replace(&mut self.is_checking_porch, true) {
            check(cx, self.porch.take(PORCH_JOB_WEIGHT).into_iter().map(|each| (None, each)).collect());
        }
    }

    pub fn sifted(&mut self, now: Tick, arrivals: &[Arrival]) {
        if arrivals.iter().all(|arrival| arrival.host.is_none()) {
            return self.is_checking_porch = false;
        }
        self.ended += 1;
        for (arrival, host) in arrivals.iter().filter_map(|arrival| Some((arrival, arrival.host?))) {
            self.weight -= arrival.weight;
            self.weights.entry(host).and_modify(|used| *used -= arrival.weight);
            if matches!(arrival.transaction, Err((_, BadTransaction::BadSignature)))
                && self.doubted_until.insert(host, now + DOUBT).is_none_or(|until| until <= now)
            {
                self.hosts.retain(|_, other| *other != host);
            }
        }
    }

    pub fn is_vouched_for(&self, link: &PeerKey) -> bool {
        self.hosts.contains_key(link)
    }

    /// `link` has brought a transaction of `broker`'s that it cannot have copied from the log.
    pub fn vouch(&mut self, now: Tick, link: PeerKey, broker: BrokerId) {
        if self.is_vouched_for(&link) || self.doubted_until.get(&broker).is_some_and(|until| now < *until) {
            return;
        }
        // Most of them have gone, and the rest are vouched for again by their next transaction.
        if self.hosts.len() >= 2 * LINKS_MAX {
            self.hosts.clear();
        }
        self.hosts.insert(link, broker);
        for (client, submission, _) in self.porch.remove(&link) {
            // There was room for it before.
            _ = self.admit(now, client, submission);
        }
    }
}

fn check(cx: &mut Context, waiting: Vec<(Option<BrokerId>, Unchecked)>) {
    let federation = cx.federation().id;
    cx.out.work(Urgency::Now, move || {
        let transactions = waiting.iter().map(|(_, (_, each, _))| each.transaction.clone()).collect();
        let checked = waiting.into_iter().zip(SignedTransaction::sift(federation, transactions));
        let arrivals = checked.map(|((host, (client, each, weight)), transaction)| Arrival {
            client,
            insist: each.insist,
            transaction,
            host,
            weight,
        });
        Done::Sifted(arrivals.collect())
    });
}

/// The broker whose share a transaction takes. One that is too old takes no broker's, since the log is full of those.
pub fn sponsor(tip: &State, transaction: &SignedTransaction) -> Option<BrokerId> {
    let broker = tip.registry.sponsor(
        &transaction.signer(),
        transaction.action().map(AsRef::as_ref),
        tip.header().time,
    );
    broker.filter(|_| tip.id.height.since(transaction.read_height()) <= WINDOW_BLOCKS)
}

/// Transactions that wait for a batch, in a queue for each broker.
#[derive(Default)]
pub struct Queues(Shares<Option<BrokerId>, SignedTransaction>);

impl Queues {
    pub fn weight(&self) -> usize {
        self.0.weight()
    }

    pub fn has_room(&self, broker: Option<BrokerId>, transaction: &SignedTransaction) -> bool {
        let used = self.0.weight_of(&broker);
        let is_within_share = match broker {
            Some(_) => self.weight() < QUEUE_WEIGHT || used < QUEUE_WEIGHT / self.0.senders().max(1),
            None => used + weight(transaction) <= STRANGERS_WEIGHT_MAX,
        };
        is_within_share && self.weight() < 2 * QUEUE_WEIGHT
    }

    pub fn push(&mut self, broker: Option<BrokerId>, transaction: SignedTransaction) {
        let weight = weight(&transaction);
        self.0.push(broker, transaction, weight);
    }

    /// Takes an equal weight from each broker in turn, until they weigh `wanted` or none is left.
    pub fn take(
        &mut self,
        wanted: usize,
        is_undecided: impl Fn(TransactionId) -> bool,
    ) -> Vec<SignedTransaction> {
        let mut taken = self.0.take(wanted);
        taken.retain(|transaction| is_undecided(transaction.id()));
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

    fn admit(door: &mut Door, link: u8, transaction: &SignedTransaction) -> bool {
        let client = Client { key: PeerKey([link; 32]), known: Height(0) };
        let submission = Submission { transaction: transaction.transaction().clone(), insist: false };
        door.admit(Tick::default(), client, submission).is_ok()
    }

    #[test]
    fn strangers_who_fill_the_porch_keep_out_neither_a_broker_nor_a_newcomer() {
        let (log, mut door) = (Log::default(), Door::default());
        let (heavy, light) = (heavy(&log), log.sign(1, "dock/a=1"));
        for link in 2..=255 {
            while admit(&mut door, link, &heavy) || admit(&mut door, link, &light) {}
        }
        assert!(!admit(&mut door, 1, &heavy) && admit(&mut door, 1, &light) && door.is_empty());
        door.vouch(Tick::default(), PeerKey([1; 32]), BrokerId(1));
        assert!(admit(&mut door, 1, &heavy));
        assert_eq!(door.waiting.len(), 2);
    }

    #[test]
    fn a_forgery_keeps_its_brokers_links_in_the_porch_for_a_while() {
        let (log, mut door, start) = (Log::default(), Door::default(), Tick::default());
        let (sound, links) = (log.sign(0, "dock/a=1"), [1, 2, 3].map(|link| PeerKey([link; 32])));
        links.iter().zip([0, 0, 1]).for_each(|(link, broker)| door.vouch(start, *link, BrokerId(broker)));
        admit(&mut door, 1, &sound);
        let (host, (client, _, weight)) = door.waiting.remove(0);
        let transaction = Err((sound.id(), BadTransaction::BadSignature));
        door.sifted(start, &[Arrival { client, insist: false, transaction, host, weight }]);
        for (now, known) in [(start, &links[2..]), (start + DOUBT, &links[1..])] {
            door.vouch(now, links[1], BrokerId(0));
            assert!(door.hosts.keys().eq(known));
        }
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
