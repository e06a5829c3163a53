//! A payload that its leader has not sealed yet, and how its room is shared.
//!
//! Batchers share the leader's time for checking signatures, by their stake. Brokers share the payload, whichever
//! batchers their transactions came through.

use std::collections::{BTreeMap, HashMap, HashSet};

use proofs::codec::List;
use proofs::pool::{MemberId, Pool};
use proofs::transaction::{SignedTransaction, TransactionId};
use proofs::{BrokerId, Hash, Round};

use super::LIGHT_WEIGHT_MAX;
use super::account::{Account, Author};
use super::cap::Limits;
use crate::dissemination::INSTALMENT_WEIGHT;
use crate::ledger::{BLOCK_WEIGHT_MAX, State, weight};
use crate::wire::{INSTALMENTS_MAX, PARTS_MAX, Taken};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Class {
    /// One order of each root key, and one copy of each approved resolution.
    Governance,
    Ordinary,
}

/// A transaction's batcher, the number of its part, and its index in that part.
pub type Source = (MemberId, u8, usize);

/// A well-signed transaction.
pub struct Candidate {
    transaction: SignedTransaction,
    /// There is none for one that is in the log already, or a batcher could spend a broker's share on its history.
    account: Option<Account>,
}

impl Candidate {
    pub fn new(tip: &State, transaction: SignedTransaction) -> Self {
        let account = (!tip.has_decided(&transaction)).then(|| Account::of(tip, &transaction));
        Self { transaction, account }
    }
}

/// What one batcher has sent.
#[derive(Default)]
struct Offer {
    /// What has been let in, checked or not: of light transactions, and of heavy ones.
    weights: [usize; 2],
    /// By number. Each has the indexes of its transactions that have been checked.
    parts: BTreeMap<u8, Vec<(usize, TransactionId)>>,
    /// The weight of each broker's light transactions that this batcher was the first to send.
    brokers: HashMap<Option<BrokerId>, usize>,
    /// The same for all brokers together.
    checked: usize,
}

pub struct OpenPayload {
    offers: BTreeMap<MemberId, Offer>,
    /// What the payload has, and without a transaction what the log or an instalment has already.
    taken: HashMap<TransactionId, Option<SignedTransaction>>,
    light: fair::Queue<Class, Option<BrokerId>, Author, TransactionId>,
    heavy: BTreeMap<Option<BrokerId>, Vec<(TransactionId, usize)>>,
    /// How many instalments have been cut off, and each broker's weight in them. That is no longer in `light`.
    pub instalments: usize,
    sent: BTreeMap<Option<BrokerId>, usize>,
    /// The sum of `sent`, which a leader needs after every message that it gets.
    sent_weight: usize,
}

impl Default for OpenPayload {
    fn default() -> Self {
        let (offers, taken, heavy, instalments, sent, sent_weight) = Default::default();
        Self {
            offers,
            taken,
            light: fair::Queue::new(BLOCK_WEIGHT_MAX),
            heavy,
            instalments,
            sent,
            sent_weight,
        }
    }
}

/// The most of `cap` that a sender with `stake` can have, if each of the `others` has what it wants, or else as much for
/// its own stake. That is weighted max-min fairness.
fn share(stake: usize, others: impl Iterator<Item = (usize, usize)>, cap: usize) -> usize {
    let mut others = Vec::from_iter(others);
    others.sort_unstable_by(|(one, one_stake), (other, stake)| (one * stake).cmp(&(other * one_stake)));
    let (mut left, mut stakes) = (cap, stake + others.iter().map(|(_, stake)| stake).sum::<usize>());
    for (wanted, stake) in others {
        if wanted * stakes > left * stake {
            break;
        }
        (left, stakes) = (left - wanted, stakes - stake);
    }
    left * stake / stakes
}

/// Whether a block has room for a heavy transaction, beside the instalments that were `sent` and the other half of the cap.
fn has_room_for_heavy(sent: usize, heavy: usize, limits: Limits) -> bool {
    sent + heavy + limits.payload / 2 <= BLOCK_WEIGHT_MAX
}

impl OpenPayload {
    pub fn is_empty(&self) -> bool {
        self.light.is_empty() && self.heavy.is_empty() && self.instalments == 0
    }

    pub fn weight(&self) -> usize {
        self.light.weight()
            + self.sent_weight
            + self.heavy.values().flatten().map(|(_, weight)| weight).sum::<usize>()
    }

    /// Whether the part is one that `batcher` may send, and has not sent before.
    pub fn open_part(&mut self, batcher: MemberId, number: u8) -> bool {
        let parts = &mut self.offers.entry(batcher).or_default().parts;
        let is_new = usize::from(number) < PARTS_MAX && !parts.contains_key(&number);
        parts.extend(is_new.then(|| (number, Vec::new())));
        is_new
    }

    /// Whether batchers with over a third of their stake have sent a part.
    pub fn has_honest_part(&self, pool: &Pool) -> bool {
        let stake: usize = self.offers.keys().map(|batcher| pool.batcher_stake(*batcher)).sum();
        3 * stake > pool.batchers_by_stake().len()
    }

    fn share_of(&self, pool: &Pool, batcher: MemberId, is_heavy: bool, cap: usize) -> usize {
        let others = self.offers.iter().filter(|(other, _)| **other != batcher);
        let others =
            others.map(|(id, offer)| (offer.weights[usize::from(is_heavy)], pool.batcher_stake(*id)));
        share(pool.batcher_stake(batcher), others.filter(|(wanted, _)| *wanted > 0), cap)
    }

    /// Returns a test of whether the next transaction of a part, which has this weight, is worth checking. Those up to
    /// the one that fills its batcher's share are.
    pub fn admitter(&mut self, pool: &Pool, batcher: MemberId, cap: usize) -> impl FnMut(usize) -> bool {
        let shares = [false, true].map(|is_heavy| self.share_of(pool, batcher, is_heavy, cap));
        let used = &mut self.offers.entry(batcher).or_default().weights;
        move |weight| {
            let kind = usize::from(weight > LIGHT_WEIGHT_MAX);
            let fits = used[kind] < shares[kind];
            used[kind] += if fits { weight } else { 0 };
            fits
        }
    }

    pub fn add(&mut self, (batcher, number, index): Source, Candidate { transaction, account }: Candidate) {
        let (id, weight, offer) =
            (transaction.id(), weight(&transaction), self.offers.entry(batcher).or_default());
        offer.parts.entry(number).or_default().push((index, id));
        // A client may have sent it through two batchers.
        if self.taken.contains_key(&id) {
            return;
        }
        self.taken.insert(id, account.map(|_| transaction));
        let Some(account @ Account { broker, author }) = account else { return };
        if weight > LIGHT_WEIGHT_MAX {
            return self.heavy.entry(broker).or_default().push((id, weight));
        }
        let governs =
            account.is_governance() && self.light.weight_of(&(Class::Governance, broker, author)) == 0;
        let class = if governs { Class::Governance } else { Class::Ordinary };
        *offer.brokers.entry(broker).or_default() += if governs { 0 } else { weight };
        offer.checked += weight;
        for evicted in self.light.push((class, broker, author), id, weight) {
            self.taken.remove(&evicted.item);
        }
    }

    /// Leaves out what `latest` has decided, and what is `pending` in earlier rounds' payloads. A client's hedge reaches
    /// a later leader than its first copy did, and would be sent to every seat again.
    ///
    /// Batchers are told that these were not taken, since those earlier rounds may yet be skipped.
    pub fn leave_out_copies(&mut self, latest: &State, pending: impl Iterator<Item = TransactionId>) {
        let count = self.taken.len();
        self.taken.retain(|_, each| !each.as_ref().is_some_and(|each| latest.has_decided(each)));
        pending.for_each(|id| _ = self.taken.remove(&id));
        if self.taken.len() == count {
            return;
        }
        self.heavy.values_mut().for_each(|all| all.retain(|(id, _)| self.taken.contains_key(id)));
        let mut light = std::mem::replace(&mut self.light, fair::Queue::new(BLOCK_WEIGHT_MAX));
        for each in std::iter::from_fn(|| light.pop()).filter(|each| self.taken.contains_key(&each.item)) {
            _ = self.light.push(each.sender, each.item, each.weight);
        }
    }

    /// Whether an instalment may be cut off, which cannot be taken back. Instalments fill only half of a payload, so the other half
    /// is shared among all who come before the seal. No batcher or broker gets more by coming early than it could at the seal.
    pub fn has_instalment(&self, pool: &Pool, limits: Limits) -> bool {
        let with_it = (self.instalments + 1) * INSTALMENT_WEIGHT;
        if self.light.weight() < INSTALMENT_WEIGHT
            || self.instalments == INSTALMENTS_MAX
            || 2 * with_it > limits.payload
        {
            return false;
        }
        let due = |batcher| limits.payload * pool.batcher_stake(batcher) / pool.batchers_by_stake().len();
        let earned: usize = self.offers.iter().map(|(batcher, offer)| offer.checked.min(due(*batcher))).sum();
        let sent_max = self.sent_weight + INSTALMENT_WEIGHT + LIGHT_WEIGHT_MAX;
        let leaves_room = |(_, weight): &(_, usize)| has_room_for_heavy(sent_max, *weight, limits);
        earned >= with_it && self.has_honest_part(pool) && self.heavy.values().flatten().all(leaves_room) && {
            let brokers = self.sent.keys().copied().chain([self.heaviest()]);
            let (own, heaviest) =
                brokers.map(|broker| (self.weight_of(broker), broker)).max().unwrap_or_default();
            let strangers = heaviest.map_or(0, |_| self.weight_of(None));
            own <= limits.one_broker.max(self.light.weight() + self.sent_weight - own - strangers)
        }
    }

    /// Cuts off the next instalment. Brokers take turns in it.
    pub fn take_instalment(&mut self) -> Vec<SignedTransaction> {
        let (mut ids, mut total) = (HashSet::new(), 0);
        while total < INSTALMENT_WEIGHT
            && let Some(fair::Entry { sender: (_, broker, _), item, weight }) = self.light.pop()
        {
            *self.sent.entry(broker).or_default() += weight;
            total += weight;
            ids.insert(item);
        }
        self.instalments += 1;
        self.sent_weight += total;
        let checked = self.offers.values().flat_map(|offer| offer.parts.values()).flatten();
        checked
            .filter(|(_, id)| ids.contains(id))
            .filter_map(|(_, id)| self.taken.get_mut(id)?.take())
            .collect()
    }

    /// A broker's light weight, with what has been sent.
    fn weight_of(&self, broker: Option<BrokerId>) -> usize {
        self.light.weight_of_broker(&Class::Ordinary, &broker) + self.sent.get(&broker).unwrap_or(&0)
    }

    /// The broker with the most light weight that has not been sent.
    fn heaviest(&self) -> Option<BrokerId> {
        self.light.heaviest_of_class(&Class::Ordinary).and_then(|(_, broker, _)| broker)
    }

    /// The light weight of the heaviest broker other than `heaviest`.
    fn runner_up(&self, heaviest: Option<BrokerId>) -> usize {
        let brokers = self.offers.values().flat_map(|offer| offer.brokers.keys());
        let others = brokers.filter(|broker| broker.is_some() && **broker != heaviest);
        others.map(|broker| self.weight_of(*broker)).max().unwrap_or(0)
    }

    /// Cuts the payload down to its limits. Returns the broker that is near the most that one may have, with that weight.
    ///
    /// One broker may have as much as all the others, less the weight that was left `unchecked` for want of time, or it could
    /// double any load. That deduction never takes it below twice the next broker.
    ///
    /// Heavy transactions have the room that light ones leave, one from each broker in an order drawn by `lot`. The
    /// first of them is taken even if there is none, so that the largest transaction gets into a busy log.
    fn trim(&mut self, limits: Limits, unchecked: usize, lot: u64) -> Option<(BrokerId, usize)> {
        let mut heavy = Vec::new();
        for (broker, all) in std::mem::take(&mut self.heavy) {
            let turn = Hash::of("heavy turn", &(lot, broker));
            heavy.extend(
                all.into_iter().enumerate().map(|(nth, (id, weight))| (nth, turn, broker, id, weight)),
            );
        }
        heavy.sort_unstable();
        let first_heavy = heavy.first().map_or(0, |(.., weight)| *weight);

        let (heaviest, sent) = (self.heaviest(), self.sent_weight);
        let (own, strangers) = (self.weight_of(heaviest), heaviest.map_or(0, |_| self.weight_of(None)));
        let (runner_up, light) = (self.runner_up(heaviest), &mut self.light);
        let sent_by = |broker| self.sent.get(&broker).copied().unwrap_or(0);
        let others = light.weight_of_class(&Class::Ordinary) + sent - own - strangers;
        let broker_max = others.saturating_sub(unchecked).max(others.min(2 * runner_up));
        let broker_max = broker_max.max(limits.one_broker);
        let is_near_its_limit = own > broker_max || 2 * own > limits.one_broker.max(others);
        let mut evicted = Vec::new();
        while light.weight_of_broker(&Class::Ordinary, &heaviest)
            > broker_max.saturating_sub(sent_by(heaviest))
        {
            evicted.extend(light.evict_of_class(&Class::Ordinary));
        }
        // The cap may have fallen since the instalments were cut.
        let room = limits.payload.saturating_sub(sent).max(limits.payload / 4);
        // A heavy transaction that came too late to keep instalments from being cut waits for the next payload.
        let kept = if sent == 0 || has_room_for_heavy(sent, first_heavy, limits) { first_heavy } else { 0 };
        evicted.extend(light.resize(room.min(BLOCK_WEIGHT_MAX.saturating_sub(kept + sent))));
        evicted.iter().for_each(|each| _ = self.taken.remove(&each.item));

        let (mut total, mut weights) = (light.weight() + sent, BTreeMap::<_, usize>::new());
        for (place, (.., broker, id, weight)) in heavy.into_iter().enumerate() {
            let own = weights
                .entry(broker)
                .or_insert_with(|| light.weight_of_broker(&Class::Ordinary, &broker) + sent_by(broker));
            let fits =
                total + weight <= limits.payload && *own + weight <= limits.one_broker.max(total - *own);
            if fits || place == 0 && total + weight <= BLOCK_WEIGHT_MAX {
                (total, *own) = (total + weight, *own + weight);
            } else {
                self.taken.remove(&id);
            }
        }
        heaviest.filter(|_| is_near_its_limit).map(|broker| (broker, broker_max.min(limits.payload)))
    }

    /// Returns what to tell each batcher.
    pub fn seal(
        &mut self,
        pool: &Pool,
        round: Round,
        limits: Limits,
        unchecked: usize,
        lot: u64,
    ) -> Vec<(MemberId, Taken)> {
        let (throttled, none) = (self.trim(limits, unchecked, lot), Offer::default());
        let offered =
            |offer: &Offer| throttled.and_then(|(broker, _)| offer.brokers.get(&Some(broker)).copied());
        let offered_by_all: usize = self.offers.values().filter_map(offered).sum();
        let answer = |&batcher: &MemberId| {
            let offer = self.offers.get(&batcher).unwrap_or(&none);
            let numbers = 0..offer.parts.keys().next_back().map_or(0, |last| last + 1);
            let parts = numbers.map(|number| self.flags(offer.parts.get(&number).map_or(&[], |part| part)));
            // If the batchers sent too much, each is to cut back in proportion. If not, each may use all that is left.
            let own = offered(offer).unwrap_or(0);
            let quota = |most: usize| {
                most.checked_sub(offered_by_all)
                    .map_or_else(|| own * most / offered_by_all, |left| own + left)
            };
            let taken = Taken {
                epoch: pool.epoch(),
                round,
                parts: List::new(parts.collect()).expect("only so many parts are let in"),
                share: self.share_of(pool, batcher, false, limits.payload) as u32,
                throttled: throttled.map(|(broker, most)| (broker, quota(most) as u32)),
            };
            (batcher, taken)
        };
        pool.batchers().iter().map(answer).collect()
    }

    fn flags<const MAX: usize>(&self, checked: &[(usize, TransactionId)]) -> List<bool, MAX> {
        let mut flags = vec![false; checked.iter().map(|(index, _)| index + 1).max().unwrap_or(0)];
        checked.iter().for_each(|(index, id)| flags[*index] = self.taken.contains_key(id));
        List::new(flags).expect("there is one for each of a part's transactions at most")
    }

    /// The sealed payload's transactions that are in no instalment, in the order of their parts, where those of one client lie together.
    pub fn into_transactions(mut self) -> Vec<SignedTransaction> {
        let checked = self.offers.values().flat_map(|offer| offer.parts.values()).flatten();
        checked.filter_map(|(_, id)| self.taken.remove(id).flatten()).collect()
    }
}

#[cfg(test)]
mod tests;
