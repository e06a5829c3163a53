//! A batcher's one queue, which is fair among classes, then brokers, then keys.
//!
//! Each class has a quota for each payload, and room for a few payloads' worth. A class that is full takes a transaction
//! only from a sender that is lighter than its heaviest, whose newest transactions then make way.

use std::collections::HashSet;

use proofs::BrokerId;
use proofs::transaction::SignedTransaction;

use super::account::{Account, Author};
use super::{LIGHT_WEIGHT_MAX, QUEUE_WEIGHT};
use crate::ledger::{BLOCK_WEIGHT_MAX, weight};
use crate::runtime::Tick;

/// A class has room for this many quotas, and a heavy transaction is offered to this many leaders.
pub const QUEUED_PAYLOADS: u64 = 3;
/// A transaction that has missed this many payloads is rejected.
pub const MISSES_MAX: u64 = 8;
/// A broker stays throttled for this many payloads that do not name it, or a flood would pass whole after each pause.
const THROTTLED_PAYLOADS: u64 = 8;
/// Keys that are not enrolled share this much of each payload, so that they can still get a certified denial.
const STRANGERS_WEIGHT: usize = 128 << 10;
/// Enough for a few bookings.
const QUOTA_MIN: usize = 4 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Class {
    /// For each payload, one order of each root key and one copy of each approved resolution.
    Governance,
    Light,
    Heavy,
    /// The light transactions of a broker that would fill the payloads by itself.
    Throttled,
    Stranger,
}

type Sender = (Class, Option<BrokerId>, Author);

pub struct Pending {
    pub transaction: SignedTransaction,
    pub weight: usize,
    sender: Sender,
    pub arrived: Tick,
    /// How many payloads had been sealed by then.
    since: u64,
}

/// What one leader had room for, from this batcher.
#[derive(Clone, Copy)]
pub struct Room {
    pub share: usize,
    pub throttled: Option<(BrokerId, usize)>,
}

pub struct Backlog {
    queue: fair::Queue<Class, Option<BrokerId>, Author, Pending>,
    /// Of the last three leaders, any of whom may have lied.
    rooms: [Room; 3],
    /// What at least two of them say, or lately said, and how many payloads had been sealed when they last did.
    throttled: Option<(BrokerId, usize)>,
    throttled_at: u64,
    /// Beside a flood, half of the room that light transactions had before the last payload. A flood slows payloads
    /// before it is throttled, and that must not at once take away the room of those beside it.
    light_room_min: usize,
    /// How much of each class's quota has been sent for the open payload.
    used: [usize; 5],
    /// Who has had a place in [`Class::Governance`] since the last payload.
    governors: HashSet<Author>,
    payloads: u64,
    /// How many batchers share the strangers' part of a payload.
    pub batchers: usize,
}

impl Default for Backlog {
    fn default() -> Self {
        // What may end a flood goes first.
        let share = |class: &Class| if *class == Class::Governance { u32::MAX } else { 1 };
        Self {
            queue: fair::Queue::new(usize::MAX).with_shares(share, |_| 1),
            rooms: [Room { share: BLOCK_WEIGHT_MAX, throttled: None }; 3],
            throttled: None,
            throttled_at: 0,
            light_room_min: 0,
            used: [0; 5],
            governors: HashSet::new(),
            payloads: 0,
            batchers: 1,
        }
    }
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// When the oldest light transaction of a broker that is not throttled came.
    pub fn oldest(&self) -> Option<Tick> {
        Some(self.queue.oldest_of_class(&Class::Light)?.arrived)
    }

    fn heaviest_light(&self) -> usize {
        let heaviest = self.queue.heaviest_of_class(&Class::Light);
        heaviest.map_or(0, |(class, broker, _)| self.queue.weight_of_broker(&class, &broker))
    }

    /// The light weight that waits beside a broker that has most of it, and is not throttled yet.
    pub fn beside_a_flood(&self) -> usize {
        let flood = self.heaviest_light();
        Some(self.queue.weight_of_class(&Class::Light) - flood).filter(|rest| *rest < flood).unwrap_or(0)
    }

    /// See [`fair::Queue::wait_of`].
    pub fn wait_of(&self, account: Account, weight: usize) -> Option<(Tick, f64)> {
        self.queue.wait_of(&self.sender(account, weight)).map(|(oldest, part)| (oldest.arrived, part))
    }

    pub fn misses(&self, pending: &Pending) -> u64 {
        self.payloads - pending.since
    }

    fn ordinary_class(&self, broker: Option<BrokerId>, weight: usize) -> Class {
        match broker {
            None => Class::Stranger,
            Some(_) if weight > LIGHT_WEIGHT_MAX => Class::Heavy,
            Some(_) if broker == self.throttled.map(|(broker, _)| broker) => Class::Throttled,
            Some(_) => Class::Light,
        }
    }

    fn sender(&self, account @ Account { broker, author }: Account, weight: usize) -> Sender {
        let governs = account.is_governance() && !self.governors.contains(&author);
        (if governs { Class::Governance } else { self.ordinary_class(broker, weight) }, broker, author)
    }

    fn quota(&self, class: Class) -> usize {
        let share = self.rooms.iter().map(|room| room.share).fold(0, usize::max).min(BLOCK_WEIGHT_MAX);
        QUOTA_MIN.max(match (class, self.throttled) {
            (Class::Stranger, _) => STRANGERS_WEIGHT / self.batchers,
            (Class::Throttled, Some((_, quota))) => quota.min(BLOCK_WEIGHT_MAX),
            // A little more than the last shares, so that they can grow. Much more would only be sent back.
            _ => share * 9 / 8,
        })
    }

    fn room(&self, class: Class) -> usize {
        let least = match class {
            Class::Heavy => QUEUE_WEIGHT,
            Class::Light => LIGHT_WEIGHT_MAX.max(self.light_room_min),
            _ => LIGHT_WEIGHT_MAX,
        };
        (QUEUED_PAYLOADS as usize * self.quota(class)).clamp(least, QUEUE_WEIGHT)
    }

    /// Whether [`Self::push`] is likely to succeed, once the `unchecked` weight that its link sent before has come.
    pub fn has_room(&self, account: Account, weight: usize, unchecked: usize) -> bool {
        let sender @ (class, ..) = self.sender(account, weight);
        // Other classes are sent on as they come, so what is unchecked says little of their queues.
        (class != Class::Throttled || self.queue.weight_of(&sender) + unchecked < self.room(class))
            && self.queue.has_room(&sender, weight, self.room(class))
    }

    /// Returns what was evicted to make room, or nothing if there is no room.
    pub fn push(
        &mut self,
        now: Tick,
        account: Account,
        transaction: SignedTransaction,
    ) -> Option<Vec<Pending>> {
        let weight = weight(&transaction);
        let sender @ (class, _, author) = self.sender(account, weight);
        if class == Class::Stranger && weight > STRANGERS_WEIGHT {
            return None;
        }
        let pending = Pending { transaction, weight, sender, arrived: now, since: self.payloads };
        let evicted = self.queue.displace(sender, pending, weight, self.room(class))?;
        self.governors.extend((class == Class::Governance).then_some(author));
        Some(evicted.into_iter().map(|entry| entry.item).collect())
    }

    /// Puts back what was sent and is in no block, ahead of its key's others. It had room, and so evicts nothing.
    pub fn push_front(&mut self, mut pending: Pending) {
        if pending.sender.0 != Class::Governance {
            pending.sender.0 = self.ordinary_class(pending.sender.1, pending.weight);
        }
        let (sender, weight) = (pending.sender, pending.weight);
        _ = self.queue.push_front(sender, pending, weight);
    }

    /// The next transaction of a class that has some of its quota left.
    pub fn pop(&mut self) -> Option<Pending> {
        use Class::{Governance, Heavy, Light, Stranger, Throttled};
        let is_open = [Governance, Light, Heavy, Throttled, Stranger]
            .map(|class| self.used[class as usize] < self.quota(class));
        let entry = self.queue.pop_among(|class| is_open[*class as usize])?;
        self.used[entry.sender.0 as usize] += entry.weight;
        Some(entry.item)
    }

    /// Renews the quotas, for another leader's payload.
    pub fn renew(&mut self) {
        self.used[..Class::Stranger as usize].fill(0);
    }

    /// Another payload has been sealed, or has been given up. Returns what has now missed too many.
    pub fn count_payload(&mut self, room: Room) -> Vec<Pending> {
        let is_flooded = 2 * self.heaviest_light() > self.queue.weight_of_class(&Class::Light);
        self.light_room_min = if is_flooded { self.room(Class::Light) / 2 } else { 0 };
        (self.rooms, self.payloads) = ([self.rooms[1], self.rooms[2], room], self.payloads + 1);
        let named = self.rooms.map(|room| room.throttled);
        let agreed = [(0, 1), (0, 2), (1, 2)].into_iter().filter_map(|(one, other)| {
            let (one, other) = named[one].zip(named[other])?;
            (one.0 == other.0).then_some(one.max(other))
        });
        if let Some(agreed) = agreed.min() {
            (self.throttled, self.throttled_at) = (Some(agreed), self.payloads);
        } else {
            // Two lying leaders can bring this about, so the quota is one that few brokers would notice.
            let lately = self.throttled.filter(|_| self.payloads - self.throttled_at <= THROTTLED_PAYLOADS);
            self.throttled = lately.map(|(broker, quota)| (broker, quota.max(LIGHT_WEIGHT_MAX)));
        }
        self.governors.clear();
        // One stranger's transaction may outweigh the quota, as a spent invitation does. Later payloads make up for it.
        let (quota, strangers) = (self.quota(Class::Stranger), Class::Stranger as usize);
        self.used[strangers] = self.used[strangers].saturating_sub(quota);

        let mut expired = Vec::new();
        while let Some(&Pending { sender, .. }) =
            self.queue.oldest().filter(|it| self.misses(it) >= MISSES_MAX)
        {
            expired.extend(self.queue.remove_first(&sender, |_| true));
        }
        expired
    }
}

#[cfg(test)]
mod tests;
