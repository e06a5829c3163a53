//! What a member does with a submission: whether it takes it at all, and whether as a batcher or as a proxy.

use std::time::Duration;

use proofs::PeerKey;
use proofs::caller::{Caller, Class, Payer};
use proofs::transaction::{BadTransaction, Transaction};

use super::account::{Account, Purpose};
use super::batcher::{Batcher, OwnPart};
use super::clients::{Client, Refusal, busy, turn_back};
use super::ingress::{Arrival, Checker, Ingress, Unchecked, carrying_weight};
use super::proxy::{Proxy, open_pools};
use super::{Host, PART_WEIGHT, RecentOutcomes};
use crate::consensus::Schedule;
use crate::ledger::{State, weight};
use crate::runtime::{Context, Effect, Origin, Tick, ms};
use crate::wire::{Rejection, Submission};

/// A batcher starts checks at most this often for each batcher that the pool has. Each check makes one part, so a
/// leader hears from all the batchers together 2,000 times a second at most, and as often again for strangers.
const CHECK_GAP_A_BATCHER: Duration = Duration::from_micros(500);
const CHECK_GAP_MIN: Duration = ms(8);

#[derive(Default)]
pub struct Mempool {
    ingress: Ingress,
    pub batcher: Batcher,
    pub proxy: Proxy,
}

#[derive(Clone, Copy)]
enum Role {
    Batcher,
    Proxy,
}

/// For each pool that takes transactions now, whether we are one of its batchers.
fn batches(cx: &Context<impl Host>) -> impl Iterator<Item = bool> {
    open_pools(cx.chain).map(|pool| pool.find(&cx.me.key).is_some_and(|me| pool.is_batcher(me)))
}

/// What a member sends is never passed on again, so a transaction has one proxy at most.
fn role_for(cx: &Context<impl Host>, link: &PeerKey) -> Option<Role> {
    if cx.chain.is_member(link) {
        return batches(cx).any(|is_batcher| is_batcher).then_some(Role::Batcher);
    }
    match batches(cx).min()? {
        true => Some(Role::Batcher),
        // The last pool's members and the next's serve too, so that no client need switch at the very edge.
        false => cx.chain.is_member(&cx.me.key).then_some(Role::Proxy),
    }
}

/// Strangers can fill their own share at will, so that says nothing of the federation's load.
fn no_room_for(class: Class) -> Rejection {
    if Checker::of(class) == Checker::Strangers { Rejection::Crowded } else { busy(Duration::ZERO) }
}

/// A member's link is not held back, since it carries votes, and the transactions of honest clients beside a flood.
fn hold_back(cx: &mut Context<impl Host>, link: PeerKey) {
    if !cx.chain.is_member(&link) {
        cx.out.push(Effect::HoldBack(link));
    }
}

impl Mempool {
    pub fn is_batching(cx: &Context<impl Host>) -> bool {
        batches(cx).any(|is_batcher| is_batcher)
    }

    /// How long the oldest transaction has waited here, other than a stranger's, a heavy one or a throttled broker's.
    pub fn oldest_wait(&self, now: Tick) -> Duration {
        now.since(self.ingress.oldest().into_iter().chain(self.batcher.oldest()).min().unwrap_or(now))
    }

    /// How long `transaction`, or a usual one of `caller`'s, is likely to wait before a leader has it. `age` says how long
    /// one that was queued for a leader at some time has waited.
    pub fn expected_wait(
        &self,
        (now, tip): (Tick, &State),
        caller: &Caller,
        transaction: Option<&Transaction>,
        age: impl Fn(Tick) -> Duration,
    ) -> Duration {
        let usual = Account { broker: caller.broker(), author: (caller.key(), Purpose::Other) };
        let (account, weight) = transaction.map_or((usual, 0), |it| (Account::of(tip, it), weight(it)));
        let unchecked =
            self.ingress.wait_of(&caller.payer()).map(|(oldest, part)| now.since(oldest).mul_f64(part));
        let queued = self.batcher.wait_of(account, weight).map(|(oldest, part)| age(oldest).mul_f64(part));
        unchecked.unwrap_or_default() + queued.unwrap_or_default().max(self.proxy.wait_of(&caller.payer()))
    }

    pub fn handle_submit(
        &mut self,
        cx: &mut Context<impl Host>,
        (tip, outcomes): (&State, &RecentOutcomes),
        (origin, client): (Origin, Client),
        submissions: Vec<Submission>,
    ) {
        let (federation, payer, role) =
            (cx.federation().id, self.ingress.payer(cx.now.tick, &origin.caller), role_for(cx, &client.key));
        let (now, mut refused, mut unwanted) = (cx.now.tick, Vec::<Refusal>::new(), 0);
        for submission in submissions {
            let transaction = &submission.transaction;
            // One that the batcher has, or that is decided, needs no room.
            let is_known = |batcher: &Batcher, id| {
                matches!(role, Some(Role::Batcher))
                    && (batcher.has(&id) || outcomes.find(&id, transaction.read_height()).is_some())
            };
            if let Err(why) = self.check_room((now, tip), role, &payer, transaction)
                && let id = transaction.id(federation)
                && !is_known(&self.batcher, id)
            {
                unwanted += carrying_weight(transaction);
                refused.push((client.key, id, why));
                continue;
            }
            let unchecked = Unchecked { client, submission, arrived: origin.arrived.unwrap_or(now) };
            for fair::Entry { sender, item, weight } in self.ingress.admit(payer, unchecked) {
                unwanted += if sender == payer { weight } else { 0 };
                let id = item.submission.transaction.id(federation);
                refused.push((item.client.key, id, no_room_for(sender.0)));
            }
        }
        if unwanted > PART_WEIGHT {
            hold_back(cx, client.key);
        }
        turn_back(cx, refused);
    }

    /// What there will be no room for is not worth a signature check. A forger only gets its own rejected.
    fn check_room(
        &mut self,
        (now, tip): (Tick, &State),
        role: Option<Role>,
        payer: &Payer,
        transaction: &Transaction,
    ) -> Result<(), Rejection> {
        match role {
            None => Err(Rejection::NotGathering),
            Some(Role::Proxy) if !self.proxy.has_room(payer, transaction) => Err(no_room_for(payer.0)),
            Some(Role::Batcher)
                if !self.batcher.has_room(tip, transaction, self.ingress.weight_of(payer)) =>
            {
                Err(busy(self.oldest_wait(now)))
            }
            Some(_) => Ok(()),
        }
    }

    /// Takes a job's transactions on, if their signatures were good.
    pub fn verified(
        &mut self,
        cx: &mut Context<impl Host>,
        tip: &State,
        outcomes: &RecentOutcomes,
        arrivals: Vec<Arrival>,
    ) {
        self.ingress.verified(cx.now.tick, &arrivals);
        let (mut refused, mut decided) = (Vec::<Refusal>::new(), Vec::new());
        for Arrival { payer, client, insist, transaction } in arrivals {
            let transaction = match transaction {
                Ok(transaction) => transaction,
                Err((id, why)) => {
                    refused.push((client.key, id, Rejection::Invalid(why)));
                    continue;
                }
            };
            let id = transaction.id();
            let taken = match role_for(cx, &client.key) {
                None => Err(Rejection::NotGathering),
                Some(Role::Proxy) => self.proxy.take(cx, (payer, client), &transaction, no_room_for),
                Some(Role::Batcher) => match outcomes.find(&id, transaction.read_height()) {
                    Some(height) => {
                        decided.push((height, client, id));
                        continue;
                    }
                    None => check_version(tip, client, &transaction)
                        .and_then(|()| self.batcher.take(cx, tip, client, transaction, insist)),
                },
            };
            refused.extend(taken.err().map(|why| (client.key, id, why)));
        }
        self.proxy.flush(cx);
        turn_back(cx, refused);
        outcomes.send_receipts_again(cx, decided);
    }

    /// Does whatever has become possible. `schedule` is a batcher's. Returns the parts that are for our own payloads.
    pub fn advance(&mut self, cx: &mut Context<impl Host>, schedule: Option<&Schedule>) -> Vec<OwnPart> {
        let batchers = schedule.map_or(0, |schedule| schedule.pool().batchers().len() as u32);
        self.ingress.advance(cx, CHECK_GAP_MIN.max(CHECK_GAP_A_BATCHER * batchers));
        self.proxy.advance(cx);
        schedule.map(|schedule| self.batcher.advance(cx, schedule)).unwrap_or_default()
    }
}

fn check_version(tip: &State, client: Client, transaction: &Transaction) -> Result<(), Rejection> {
    if transaction.protocol() <= tip.header().protocol {
        Ok(())
    } else if client.known.max(transaction.read_height()) > tip.id.height {
        // A client that is ahead of us may have seen the switch.
        Err(Rejection::NotGathering)
    } else {
        Err(Rejection::Invalid(BadTransaction::NotUpgraded))
    }
}
