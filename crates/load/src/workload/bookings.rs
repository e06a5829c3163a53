//! A day's trade. Each door hands out its calendar in order, so that the share of bookings that contend
//! is the same at any rate and for any length of time.

use std::collections::VecDeque;
use std::iter;

use super::{Args, Dice, Name, booking, date, half_hour};
use crate::trace::{Ask, Op};

const CITIES: [&str; 10] = ["ORD", "LAX", "DFW", "ATL", "EWR", "MEM", "SEA", "DEN", "MIA", "IND"];
const DOORS: u32 = 8_000;
const SLOTS_A_DAY: u64 = 48;
const READS_A_WRITE: f64 = 0.25;
/// A booking is moved or cancelled no sooner than this, so that the change rarely waits for its result.
const SETTLE_MS: u64 = 3_000;
const CHANGEABLE_MAX: usize = 100_000;

struct Trade<'a> {
    args: &'a Args,
    dice: Dice,
    /// For each door, its first slot that no one has asked for.
    next_slots: Vec<u64>,
    /// The latest first choice, as a door and a slot.
    latest: (u32, u64),
    /// Bookings that may yet be moved or cancelled, oldest first: time, id and broker.
    changeable: VecDeque<(u64, u64, u32)>,
}

pub fn ops(args: &Args, rate: f64) -> impl Iterator<Item = Op> {
    let mut trade = Trade {
        args,
        dice: Dice::new(Name::Bookings, args.seed),
        next_slots: vec![0; DOORS as usize],
        latest: (0, 0),
        changeable: VecDeque::new(),
    };
    iter::from_fn(move || {
        let at_ms = trade.dice.next_arrival_ms(rate * (1.0 + READS_A_WRITE), args.seconds)?;
        Some(trade.op(at_ms))
    })
}

impl Trade<'_> {
    fn op(&mut self, at_ms: u64) -> Op {
        let id = self.dice.next_id();
        let mut broker = self.dice.skewed_below(self.args.brokers);
        if self.dice.chance(READS_A_WRITE / (1.0 + READS_A_WRITE)) {
            return Op::new(id, at_ms, broker, self.read());
        }
        let mut replaces = None;
        if self.dice.chance(0.1)
            && self.changeable.front().is_some_and(|booked| booked.0 + SETTLE_MS <= at_ms)
            && let Some((_, of, owner)) = self.changeable.pop_front()
        {
            if self.dice.chance(0.5) {
                return Op::new(id, at_ms, owner, Ask::Release { of });
            }
            (broker, replaces) = (owner, Some(of));
        }
        if self.dice.chance(0.12) && self.changeable.len() < CHANGEABLE_MAX {
            self.changeable.push_back((at_ms, id, broker));
        }
        Op::new(id, at_ms, broker, booking(self.args.seed, id, broker, self.choices(id), replaces))
    }

    /// Looks at what was asked for lately at some door.
    fn read(&mut self) -> Ask {
        let door = self.dice.skewed_below(DOORS);
        let slot =
            self.next_slots[door as usize].saturating_sub(self.dice.below(2 * SLOTS_A_DAY as u32).into());
        if self.dice.chance(0.2) {
            return Ask::List { folder: self.folder(door, slot) };
        }
        let count = if self.dice.chance(0.2) { 3 } else { 1 };
        Ask::Get { keys: self.keys(door, slot, count), min_height: None }
    }

    fn choices(&mut self, id: u64) -> Vec<Vec<String>> {
        // Some want the very slot that the last booking asked for.
        let contends = self.dice.chance(0.03);
        let door = if contends { self.latest.0 } else { self.dice.skewed_below(DOORS) };
        let count =
            if self.dice.chance(if contends { 0.7 } else { 0.2 }) { 2 + self.dice.below(3) } else { 1 };
        let (slots, pallets) = match self.dice.below(100) {
            0..7 => (3, 0),
            7..10 => (1, 2 + self.dice.below(5)),
            _ => (1, 0),
        };
        let trailer = format!("trailer/T{}-{}", self.args.seed, id % 1_000_000_000);
        let choice = |rank| {
            let slot = if rank == 0 && contends { self.latest.1 } else { self.next_slots[door as usize] };
            let next = &mut self.next_slots[door as usize];
            *next = (slot + slots).max(*next);
            if rank == 0 {
                self.latest = (door, slot);
            }
            let mut keys = self.keys(door, slot, slots);
            keys.extend(
                (1..=pallets).map(|place| format!("{trailer}/{}/pallet{place:02}", date(slot / SLOTS_A_DAY))),
            );
            keys
        };
        (0..count).map(choice).collect()
    }

    fn folder(&self, door: u32, slot: u64) -> String {
        let (city, dock, door) = (CITIES[door as usize % 10], door / 10 % 100, door / 1000 + 1);
        format!(
            "{}/{city}-{dock}-door{door}-s{}/{}/",
            self.args.namespace(),
            self.args.seed,
            date(slot / SLOTS_A_DAY)
        )
    }

    fn keys(&self, door: u32, first: u64, count: u64) -> Vec<String> {
        (first..first + count).map(|slot| self.folder(door, slot) + &half_hour(slot % SLOTS_A_DAY)).collect()
    }
}
