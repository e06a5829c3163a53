//! A batcher's ingress: it checks the signatures of what clients submit, so that no sender can crowd out another.
//!
//! Until its signature is checked, a transaction could be anyone's, and a link's key says nothing. So a link waits in
//! the unauthenticated queue, where all share one worker, until it has brought something new that a broker signed. From
//! then on it is let in on that broker's account.
//!
//! A rival can borrow that account with a transaction that it has seen. So a forgery sends back only its own link. For a
//! while the broker's other links are checked apart, where they can slow no other broker and strangers cannot crowd them.

use std::collections::BTreeMap;
use std::time::Duration;

use proofs::registry::{Action, Order};
use proofs::transaction::{BadTransaction, Rejected, SignedTransaction};
use proofs::{BrokerId, Height, PeerKey};

use super::Host;
use super::fair_queue::FairQueue;
use crate::ledger::checking_weight;
use crate::runtime::{Context, Tick, Urgency, ms};
use crate::wire::Submission;

/// Checks start at most this often for each batcher that the pool has. Each check makes one part, so a leader hears
/// from all the batchers together 2,000 times a second at most.
const CHECK_GAP_A_BATCHER: Duration = Duration::from_micros(500);
/// Signatures are cheaper to check many at a time, so however few batchers there are, checks are this far apart.
const CHECK_GAP_MIN: Duration = ms(8);
/// This many are worth a check of their own at any time.
const CHECK_COUNT: usize = 512;
/// What may be waiting for its signature to be checked, from one broker or link and from all brokers.
const SENDER_WEIGHT_MAX: usize = 2 << 20;
const VOUCHED_WEIGHT_MAX: usize = 16 << 20;
const UNAUTHENTICATED_WEIGHT_MAX: usize = 8 << 20;
/// A link may have this much in the unauthenticated queue however full it is, for as many links as a peer takes.
const UNAUTHENTICATED_WEIGHT_ASSURED: usize = 8 << 10;
const LINKS_MAX: usize = 4096;
/// What is checked of the unauthenticated queue at a time. If it is all forged, that takes a worker about 15 ms.
const UNAUTHENTICATED_JOB_WEIGHT: usize = 64 << 10;
/// How long a broker's links stay in the doubted queue, once one of them has brought a forgery.
const DOUBT: Duration = ms(60_000);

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
    pub way: Way,
    weight: usize,
}

type Unchecked = (Client, Submission, usize);

/// The queue that a transaction waited in.
#[derive(Clone, Copy)]
pub enum Way {
    Vouched(BrokerId),
    Doubted,
    Unauthenticated,
}

/// Links that may bring forgeries, which share one worker.
#[derive(Default)]
struct Suspects {
    queue: FairQueue<PeerKey, (Way, Unchecked)>,
    is_checking: bool,
}

impl Suspects {
    fn has_room(&self, link: &PeerKey, weight: usize) -> bool {
        let (used, all) = (self.queue.weight_of(link), self.queue.weight());
        let is_assured = used + weight <= UNAUTHENTICATED_WEIGHT_ASSURED
            && all < UNAUTHENTICATED_WEIGHT_MAX + LINKS_MAX * UNAUTHENTICATED_WEIGHT_ASSURED;
        is_assured || used < SENDER_WEIGHT_MAX && all < UNAUTHENTICATED_WEIGHT_MAX
    }

    fn has_work(&self) -> bool {
        self.queue.weight() > 0 && !self.is_checking
    }
}

#[derive(Default)]
pub struct Ingress {
    waiting: Vec<(Way, Unchecked)>,
    check_at: Tick,
    weights: BTreeMap<BrokerId, usize>,
    weight: usize,
    doubted: Suspects,
    unauthenticated: Suspects,
    hosts: BTreeMap<PeerKey, BrokerId>,
    doubted_until: BTreeMap<BrokerId, Tick>,
}

impl Ingress {
    /// Gives the submission back if there is no room for it.
    pub fn admit(&mut self, client: Client, submission: Submission) -> Result<(), Submission> {
        let bytes = proofs::codec::encoded_len(&submission);
        let weight = match submission.transaction.action().map(AsRef::as_ref) {
            // It is heavy only to carry out, and must fit a link's assured room, since it may be what ends a flood.
            Some(Action::Order { order: Order::Revoke(_) | Order::Retire(_), .. }) => bytes,
            _ => bytes.max(checking_weight(&submission.transaction)),
        };
        let host = self.hosts.get(&client.key).copied();
        let is_doubted = host.is_some_and(|host| self.doubted_until.contains_key(&host));
        if let Some(host) = host.filter(|_| !is_doubted)
            && self.weight < VOUCHED_WEIGHT_MAX
            && let used = self.weights.entry(host).or_default()
            && *used < SENDER_WEIGHT_MAX
        {
            *used += weight;
            self.weight += weight;
            self.waiting.push((Way::Vouched(host), (client, submission, weight)));
            return Ok(());
        }
        let (suspects, way) = match is_doubted {
            true if self.doubted.has_room(&client.key, weight) => (&mut self.doubted, Way::Doubted),
            _ if self.unauthenticated.has_room(&client.key, weight) => {
                (&mut self.unauthenticated, Way::Unauthenticated)
            }
            _ => return Err(submission),
        };
        suspects.queue.push(client.key, (way, (client, submission, weight)), weight);
        Ok(())
    }

    /// Starts checking signatures, as soon as the pace allows.
    pub fn advance(&mut self, cx: &mut Context<impl Host>) {
        let has_work = self.doubted.has_work() || self.unauthenticated.has_work() || !self.waiting.is_empty();
        if self.waiting.len() < CHECK_COUNT && !(has_work && cx.is_time(self.check_at)) {
            return;
        }
        let batchers = cx.chain.latest_pool().batchers().len() as u32;
        self.check_at = cx.now.tick + CHECK_GAP_MIN.max(CHECK_GAP_A_BATCHER * batchers);
        if !self.waiting.is_empty() {
            check(cx, std::mem::take(&mut self.waiting));
        }
        for suspects in
            [&mut self.doubted, &mut self.unauthenticated].into_iter().filter(|each| each.has_work())
        {
            suspects.is_checking = true;
            check(cx, suspects.queue.take(UNAUTHENTICATED_JOB_WEIGHT));
        }
    }

    pub fn verified(&mut self, now: Tick, arrivals: &[Arrival]) {
        self.doubted_until.retain(|_, until| now < *until);
        for Arrival { client, transaction, way, weight, .. } in arrivals {
            let is_forged = matches!(transaction, Err((_, BadTransaction::BadSignature)));
            match *way {
                Way::Vouched(host) => {
                    self.weight -= weight;
                    self.weights.entry(host).and_modify(|used| *used -= weight);
                    self.doubted_until.extend(is_forged.then(|| (host, now + DOUBT)));
                }
                Way::Doubted => self.doubted.is_checking = false,
                Way::Unauthenticated => self.unauthenticated.is_checking = false,
            }
            if is_forged && self.hosts.remove(&client.key).is_some() {
                let queued = self.doubted.queue.remove(&client.key);
                self.admit_again(queued);
            }
        }
    }

    /// What there is no room for now is dropped, and its client sends it again.
    fn admit_again(&mut self, queued: impl Iterator<Item = (Way, Unchecked)>) {
        queued.for_each(|(_, (client, submission, _))| _ = self.admit(client, submission));
    }

    pub fn is_vouched_for(&self, link: &PeerKey) -> bool {
        self.hosts.contains_key(link)
    }

    /// `link` has brought a transaction of `broker`'s that it cannot have copied from the log.
    pub fn vouch(&mut self, link: PeerKey, broker: BrokerId) {
        if self.is_vouched_for(&link) {
            return;
        }
        // Most of them have gone, and the rest are vouched for again by their next transaction.
        if self.hosts.len() >= 2 * LINKS_MAX {
            self.hosts.clear();
        }
        self.hosts.insert(link, broker);
        let queued = self.unauthenticated.queue.remove(&link);
        self.admit_again(queued);
    }
}

fn check(cx: &mut Context<impl Host>, waiting: Vec<(Way, Unchecked)>) {
    let federation = cx.federation().id;
    // Work on the present round comes first, however much clients send.
    cx.out.work(Urgency::Soon, move || {
        let transactions = waiting.iter().map(|(_, (_, each, _))| each.transaction.clone()).collect();
        let checked = waiting.into_iter().zip(SignedTransaction::sift(federation, transactions));
        let arrivals = checked.map(|((way, (client, each, weight)), transaction)| Arrival {
            client,
            insist: each.insist,
            transaction,
            way,
            weight,
        });
        Vec::from_iter(arrivals)
    });
}

#[cfg(test)]
mod tests {
    use fixtures::Log;

    use super::*;

    fn heavy(log: &Log) -> SignedTransaction {
        log.sign(0, &format!("@b0/a={} ", "x".repeat(16_000)).repeat(12))
    }

    fn admit(ingress: &mut Ingress, link: u8, transaction: &SignedTransaction) -> bool {
        let client = Client { key: PeerKey([link; 32]), known: Height(0) };
        let submission = Submission { transaction: transaction.transaction().clone(), insist: false };
        ingress.admit(client, submission).is_ok()
    }

    #[test]
    fn strangers_who_fill_the_unauthenticated_queue_keep_out_neither_a_broker_nor_a_newcomer() {
        let (log, mut ingress) = (Log::default(), Ingress::default());
        let (heavy, light) = (heavy(&log), log.sign(1, "dock/a=1"));
        for link in 2..=255 {
            while admit(&mut ingress, link, &heavy) || admit(&mut ingress, link, &light) {}
        }
        assert!(
            !admit(&mut ingress, 1, &heavy) && admit(&mut ingress, 1, &light) && ingress.waiting.is_empty()
        );
        assert!(admit(&mut ingress, 0, &log.order(0, Order::Revoke(proofs::PeerId(0)))));
        ingress.vouch(PeerKey([1; 32]), BrokerId(1));
        assert!(admit(&mut ingress, 1, &heavy));
        assert_eq!(ingress.waiting.len(), 2);
    }

    #[test]
    fn a_forgery_sends_back_its_own_link_and_keeps_its_brokers_others_apart_for_a_while() {
        let (log, mut ingress, start) = (Log::default(), Ingress::default(), Tick::default());
        let (sound, links) = (log.sign(0, "dock/a=1"), [1, 2, 3, 4].map(|link| PeerKey([link; 32])));
        links.iter().zip([0, 0, 1]).for_each(|(link, broker)| ingress.vouch(*link, BrokerId(broker)));
        let forge = |ingress: &mut Ingress, (way, (client, _, weight)): (Way, Unchecked)| {
            let transaction = Err((sound.id(), BadTransaction::BadSignature));
            ingress.verified(start, &[Arrival { client, insist: false, transaction, way, weight }]);
        };
        let senders = |ingress: &Ingress| {
            [ingress.waiting.len(), ingress.doubted.queue.senders(), ingress.unauthenticated.queue.senders()]
        };
        admit(&mut ingress, 1, &sound);
        let first = ingress.waiting.remove(0);
        forge(&mut ingress, first);
        ingress.vouch(links[3], BrokerId(0));
        assert!([1, 2, 2, 3, 4].iter().all(|link| admit(&mut ingress, *link, &sound)));
        assert_eq!(senders(&ingress), [1, 2, 1]);

        let second = ingress.doubted.queue.front(&links[1]).unwrap().clone();
        forge(&mut ingress, second);
        assert_eq!(senders(&ingress), [1, 1, 2]);

        ingress.verified(start + DOUBT, &[]);
        assert!([2, 4].iter().all(|link| admit(&mut ingress, *link, &sound)));
        assert_eq!(senders(&ingress), [2, 1, 2]);
    }

    /// A link that has forged is let in again by the next transaction that it copies, and new links are free.
    #[test]
    #[should_panic(expected = "the broker's own write was turned back")]
    fn links_that_borrow_a_brokers_account_do_not_crowd_out_its_own() {
        let (log, mut ingress) = (Log::default(), Ingress::default());
        let (junk, write) = (heavy(&log), log.sign(0, &format!("@b0/a={}", "x".repeat(10_000))));
        (1..=20).for_each(|link| ingress.vouch(PeerKey([link; 32]), BrokerId(0)));
        for link in 2..=20 {
            while admit(&mut ingress, link, &junk) {}
        }
        assert!(admit(&mut ingress, 1, &write), "the broker's own write was turned back");
    }
}
