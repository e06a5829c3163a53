//! A member's ingress: it checks the signatures of what is submitted, so that no sender can crowd out another.
//!
//! Until its signature is checked, a transaction could be anyone's. So it is charged to the link's verified caller, and
//! nothing that a link sends can change whose account that is. A key that brings a forgery is then checked with the strangers.

use std::collections::BTreeMap;
use std::time::Duration;

use proofs::caller::{Caller, Class, Payer};
use proofs::registry::{Action, BrokerOp};
use proofs::transaction::{BadTransaction, Rejected, SignedTransaction, Transaction};
use proofs::{BrokerId, PeerKey};

use super::Host;
use super::clients::Client;
use crate::ledger::checking_weight;
use crate::runtime::{Context, Tick, Urgency};
use crate::wire::Submission;

/// That is 8 KiB for each of as many links as a peer takes.
const UNCHECKED_WEIGHT_MAX: usize = 32 << 20;
/// How long a key that has brought a forgery stays in the strangers' checker.
const DEMOTION: Duration = Duration::from_secs(60);

/// Each checker has one job at a time. A forgery makes its whole job several times slower, and so slows only its own checker.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Checker {
    Enrolled,
    Strangers,
}

impl Checker {
    pub fn of(class: Class) -> Self {
        if class <= Class::Enrolled { Self::Enrolled } else { Self::Strangers }
    }

    /// If all of it is forged, 64 KiB takes a worker about 15 ms.
    fn job_weight(self) -> usize {
        match self {
            Self::Enrolled => 256 << 10,
            Self::Strangers => 64 << 10,
        }
    }
}

pub struct Arrival {
    pub payer: Payer,
    pub client: Client,
    pub insist: bool,
    pub transaction: Result<SignedTransaction, Rejected>,
}

pub struct Unchecked {
    pub client: Client,
    pub submission: Submission,
    pub arrived: Tick,
}

type Entry = fair::Entry<Payer, Unchecked>;

pub struct Ingress {
    queue: fair::Queue<Class, Option<BrokerId>, PeerKey, Unchecked>,
    /// By checker.
    is_checking: [bool; 2],
    check_at: [Tick; 2],
    /// When each demoted key brought its forgery. Only members' and enrolled keys get in, which bounds this.
    forgers: BTreeMap<PeerKey, Tick>,
}

impl Default for Ingress {
    fn default() -> Self {
        let queue = fair::Queue::new(UNCHECKED_WEIGHT_MAX);
        Self { queue, is_checking: [false; 2], check_at: Default::default(), forgers: BTreeMap::new() }
    }
}

/// What it costs to hold a transaction and to check its signatures.
pub fn carrying_weight(transaction: &Transaction) -> usize {
    match transaction.action().map(AsRef::as_ref) {
        // It is heavy only to carry out, and must fit the smallest share, since it may be what ends a flood.
        Some(Action::BrokerOp {
            order: BrokerOp::Revoke(_) | BrokerOp::Retire(_) | BrokerOp::RevokeStolen { .. },
            ..
        }) => transaction.encoded_len(),
        _ => transaction.encoded_len().max(checking_weight(transaction)),
    }
}

fn demoted((_, broker, key): Payer) -> Payer {
    (Class::Provisional, broker, key)
}

impl Ingress {
    /// What `caller`'s transactions are charged to.
    pub fn payer(&self, now: Tick, caller: &Caller) -> Payer {
        let payer @ (class, _, key) = caller.payer();
        let has_forged = self.forgers.get(&key).is_some_and(|at| now.since(*at) < DEMOTION);
        if has_forged && Checker::of(class) == Checker::Enrolled { demoted(payer) } else { payer }
    }

    /// Returns what there is no longer room for, which may be `unchecked` itself.
    pub fn admit(&mut self, payer: Payer, unchecked: Unchecked) -> Vec<Entry> {
        let weight = carrying_weight(&unchecked.submission.transaction);
        self.queue.push(payer, unchecked, weight)
    }

    pub fn weight_of(&self, payer: &Payer) -> usize {
        self.queue.weight_of(payer)
    }

    /// When the oldest that a member or an enrolled key has waiting here came.
    pub fn oldest(&self) -> Option<Tick> {
        let oldest = |class| Some(self.queue.oldest_of_class(class)?.arrived);
        [Class::Member, Class::Enrolled].iter().filter_map(oldest).min()
    }

    /// See [`fair::Queue::wait_of`].
    pub fn wait_of(&self, payer: &Payer) -> Option<(Tick, f64)> {
        self.queue.wait_of(payer).map(|(oldest, part)| (oldest.arrived, part))
    }

    fn weight_in(&self, checker: Checker) -> usize {
        let strangers = [Class::Provisional, Class::Stranger].map(|class| self.queue.weight_of_class(&class));
        let strangers = strangers.iter().sum();
        if checker == Checker::Strangers { strangers } else { self.queue.weight() - strangers }
    }

    /// Starts checking signatures. They are cheaper many at a time, so jobs that are not full start `gap` apart.
    pub fn advance(&mut self, cx: &mut Context<impl Host>, gap: Duration) {
        for checker in [Checker::Enrolled, Checker::Strangers] {
            let waiting = self.weight_in(checker);
            let is_full = checker == Checker::Enrolled && waiting >= checker.job_weight();
            if waiting > 0
                && !self.is_checking[checker as usize]
                && (is_full || cx.is_time(self.check_at[checker as usize]))
            {
                (self.is_checking[checker as usize], self.check_at[checker as usize]) =
                    (true, cx.now.tick + gap);
                check(cx, self.take_job(checker));
            }
        }
    }

    fn take_job(&mut self, checker: Checker) -> Vec<Entry> {
        let (mut job, mut weight) = (Vec::new(), 0);
        while weight < checker.job_weight()
            && let Some(entry) = self.queue.pop_among(|class| Checker::of(*class) == checker)
        {
            weight += entry.weight;
            job.push(entry);
        }
        job
    }

    pub fn verified(&mut self, now: Tick, job: &[Arrival]) {
        let (class, ..) = job.first().expect("no job is empty").payer;
        self.is_checking[Checker::of(class) as usize] = false;
        self.forgers.retain(|_, at| now.since(*at) < DEMOTION);
        for Arrival { payer: payer @ (.., key), transaction, .. } in job {
            if Checker::of(class) == Checker::Enrolled
                && matches!(transaction, Err((_, BadTransaction::BadSignature)))
            {
                self.forgers.insert(*key, now);
                for Entry { item, weight, .. } in self.queue.remove(payer) {
                    let evicted = self.queue.push(demoted(*payer), item, weight);
                    debug_assert!(evicted.is_empty(), "the queue has just had room for these");
                }
            }
        }
    }
}

fn check(cx: &mut Context<impl Host>, job: Vec<Entry>) {
    let federation = cx.federation().id;
    // Work on the present round comes first, however much clients send.
    cx.out.work(Urgency::Soon, move || {
        let transactions = job.iter().map(|each| each.item.submission.transaction.clone()).collect();
        let checked = job.into_iter().zip(SignedTransaction::sift(federation, transactions));
        Vec::from_iter(checked.map(|(Entry { sender, item, .. }, transaction)| Arrival {
            payer: sender,
            client: item.client,
            insist: item.submission.insist,
            transaction,
        }))
    });
}

#[cfg(test)]
mod tests {
    use fixtures::{Log, found, secret, settings};
    use proofs::Height;
    use proofs::pass::Pass;

    use super::*;

    fn heavy(log: &Log) -> SignedTransaction {
        log.sign(0, &format!("@b0/a={} ", "x".repeat(16_000)).repeat(12))
    }

    fn stranger(link: u8) -> Caller {
        Caller::stranger(PeerKey([link; 32]))
    }

    fn enrolled(log: &Log, link: u8, key: &str) -> Caller {
        let pass = Pass::sign(log.genesis.id(), &secret(key), stranger(link).link());
        stranger(link)
            .with_pass(log.genesis.id(), &pass)
            .unwrap()
            .as_enrolled(log.genesis.registry())
            .unwrap()
    }

    fn admit(ingress: &mut Ingress, caller: Caller, transaction: &SignedTransaction) -> bool {
        let client = Client { key: caller.link(), known: Height(0) };
        let submission = Submission { transaction: transaction.transaction().clone(), insist: false };
        let evicted =
            ingress.admit(caller.payer(), Unchecked { client, submission, arrived: Tick::default() });
        evicted.iter().all(|each| each.sender != caller.payer())
    }

    fn links_of_next_job(ingress: &mut Ingress, checker: Checker) -> Vec<u8> {
        ingress.take_job(checker).iter().map(|each| each.item.client.key.0[0]).collect()
    }

    #[test]
    fn strangers_who_fill_the_unauthenticated_queue_keep_out_neither_a_broker_nor_a_newcomer() {
        let (log, mut ingress) = (Log::default(), Ingress::default());
        let (heavy, light) = (heavy(&log), log.sign(1, "dock/a=1"));
        for link in (3..=255).map(stranger) {
            (0..600).for_each(|_| _ = admit(&mut ingress, link, &light));
        }
        assert!(!admit(&mut ingress, stranger(1), &heavy) && admit(&mut ingress, stranger(1), &light));
        assert!(admit(&mut ingress, stranger(0), &log.order(0, BrokerOp::Revoke(proofs::PeerId(0)))));
        assert!(admit(&mut ingress, enrolled(&log, 2, "b1.0"), &heavy));
        assert_eq!(links_of_next_job(&mut ingress, Checker::Enrolled), [2]);
    }

    #[test]
    fn strangers_who_fill_that_queue_with_heavy_transactions_displace_neither_a_broker_nor_a_newcomer() {
        let (log, mut ingress) = (Log::default(), Ingress::default());
        let (heavy, light) = (heavy(&log), log.sign(1, "dock/a=1"));
        for link in (3..=255).map(stranger) {
            [&heavy, &heavy, &light].into_iter().for_each(|each| _ = admit(&mut ingress, link, each));
        }
        assert!(admit(&mut ingress, stranger(1), &light));
        assert!(admit(&mut ingress, stranger(0), &log.order(0, BrokerOp::Revoke(proofs::PeerId(0)))));
        assert!(admit(&mut ingress, enrolled(&log, 2, "b1.0"), &heavy));
        (3..=255).for_each(|link| _ = admit(&mut ingress, stranger(link), &heavy));
        assert!(ingress.queue.weight() <= UNCHECKED_WEIGHT_MAX);
        assert_eq!(links_of_next_job(&mut ingress, Checker::Enrolled), [2]);
        let next = links_of_next_job(&mut ingress, Checker::Strangers);
        assert!(next.contains(&0) && next.contains(&1), "{next:?}");
    }

    #[test]
    fn a_stolen_key_on_many_links_takes_one_turn_beside_its_brokers_other_keys() {
        let (log, mut ingress) = (Log::new(found(&[(1, 2); 4], settings())), Ingress::default());
        let booking = log.sign(0, "dock/a=1");
        for thief in (10..30).map(|link| enrolled(&log, link, "b0.1")) {
            while admit(&mut ingress, thief, &booking) {}
        }
        for (link, key) in [(1, "b0.0"), (2, "b1.0")] {
            assert!(admit(&mut ingress, enrolled(&log, link, key), &booking));
        }
        let first = &links_of_next_job(&mut ingress, Checker::Enrolled)[..3];
        assert!(first.contains(&1) && first.contains(&2), "{first:?}");
    }

    #[test]
    fn a_key_that_brings_a_forgery_is_checked_with_the_strangers_for_a_while_on_all_its_links() {
        let (log, mut ingress) = (Log::new(found(&[(1, 2); 4], settings())), Ingress::default());
        let (booking, now) = (log.sign(0, "dock/a=1"), Tick::default());
        let callers = [(1, "b0.1"), (2, "b0.1"), (3, "b0.0")].map(|(link, key)| enrolled(&log, link, key));
        assert!(callers.iter().all(|caller| admit(&mut ingress, *caller, &booking)));
        let client = Client { key: callers[0].link(), known: Height(0) };
        let transaction = Err((booking.id(), BadTransaction::BadSignature));
        ingress.verified(now, &[Arrival { payer: callers[0].payer(), client, insist: false, transaction }]);
        assert_eq!(links_of_next_job(&mut ingress, Checker::Enrolled), [3]);
        assert_eq!(links_of_next_job(&mut ingress, Checker::Strangers), [1, 2]);
        let are_demoted = |at| callers.map(|it| Checker::of(ingress.payer(at, &it).0) == Checker::Strangers);
        assert_eq!([now, now + DEMOTION].map(are_demoted), [[true, true, false], [false; 3]]);
    }

    /// The links bring that broker's own transactions, which any member sees before they are in the log.
    #[test]
    fn links_that_borrow_a_brokers_account_do_not_crowd_out_its_own() {
        let log = Log::default();
        let (junk, write) = (heavy(&log), log.sign(0, &format!("@b0/a={}", "x".repeat(10_000))));
        for has_pass in [false, true] {
            let caller = |link, key| if has_pass { enrolled(&log, link, key) } else { stranger(link) };
            let mut ingress = Ingress::default();
            for link in 2..=20 {
                while admit(&mut ingress, caller(link, "b1.0"), &junk) {}
            }
            assert!(admit(&mut ingress, caller(1, "b0.0"), &write), "the broker's own write was turned back");
        }
    }
}
