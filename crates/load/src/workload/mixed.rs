//! Every kind of operation on a handful of keys, so that whatever a fault breaks is soon read by someone.

use std::collections::VecDeque;
use std::iter;

use super::{Args, Dice, Name, booking, date, half_hour};
use crate::trace::{Ask, Op};

const COUNTERS: u32 = 4;
/// The slots and counters are fresh after this many operations. Otherwise the bookings that no one
/// releases would fill the doors, and at a high rate the queue for a counter would grow without end.
const OPS_A_DAY: u64 = 200;
const READS_A_WRITE: f64 = 0.5;

struct Mix<'a> {
    args: &'a Args,
    dice: Dice,
    day: u64,
    /// The latest bookings, by id and broker.
    booked: VecDeque<(u64, u32)>,
}

pub fn ops(args: &Args, rate: f64) -> impl Iterator<Item = Op> {
    let mut mix = Mix { args, dice: Dice::new(Name::Mixed, args.seed), day: 0, booked: VecDeque::new() };
    let mut count = 0;
    iter::from_fn(move || {
        let at_ms = mix.dice.next_arrival_ms(rate * (1.0 + READS_A_WRITE), args.seconds)?;
        (mix.day, count) = (count / OPS_A_DAY, count + 1);
        let id = mix.dice.next_id();
        let mut broker = mix.dice.below(args.brokers);
        if mix.dice.chance(READS_A_WRITE / (1.0 + READS_A_WRITE)) {
            return Some(Op::new(id, at_ms, broker, mix.read(broker)));
        }
        let ask = mix.write(id, &mut broker);
        let think_ms = if mix.dice.chance(0.05) { mix.dice.below(1500).into() } else { 0 };
        Some(Op { think_ms, ..Op::new(id, at_ms, broker, ask) })
    })
}

impl Mix<'_> {
    fn read(&mut self, broker: u32) -> Ask {
        let keys = match self.dice.below(6) {
            0 => return Ask::List { folder: self.door() },
            1 => return Ask::List { folder: self.notes(broker) },
            2 | 3 => (0..COUNTERS).map(|number| self.counter(number)).collect(),
            _ => vec![self.slot(), self.note(broker)],
        };
        Ask::Get { keys, min_height: self.dice.chance(0.1).then_some(1) }
    }

    fn write(&mut self, id: u64, broker: &mut u32) -> Ask {
        let value = Some(format!("note {id}"));
        match self.dice.below(100) {
            kind @ 0..55 => {
                let earlier = if kind < 25 { self.earlier() } else { None };
                *broker = earlier.map_or(*broker, |booked| booked.1);
                match earlier {
                    Some((of, _)) if kind < 15 => Ask::Release { of },
                    _ => self.book(id, *broker, earlier.map(|booked| booked.0)),
                }
            }
            kind @ 55..75 => {
                let (to, amount) = (self.dice.below(COUNTERS), i64::from(1 + self.dice.below(9)));
                let from = (to + 1 + self.dice.below(COUNTERS - 1)) % COUNTERS;
                let transfer = (kind >= 62).then(|| (self.counter(from), -amount));
                Ask::Add { deltas: transfer.into_iter().chain([(self.counter(to), amount)]).collect() }
            }
            75..88 => {
                Ask::Put { writes: [(self.note(*broker), value.clone()), (self.note(*broker), value)].into() }
            }
            88..94 => Ask::Put { writes: [(self.note(*broker), None)].into() },
            // Each of these has a good write too, which must never be seen.
            kind => {
                let bad = match kind {
                    94..96 => (format!("@b{}/notes-s{}/n0", *broker + 1, self.args.seed), value.clone()),
                    96 => (format!("nobody/notes-s{}/n0", self.args.seed), value.clone()),
                    97 | 98 => (self.notes(*broker) + &"x".repeat(200), value.clone()),
                    _ => (self.notes(*broker) + "long", Some("x".repeat((16 << 10) + 1))),
                };
                Ask::Put { writes: [(self.note(*broker), value), bad].into() }
            }
        }
    }

    /// One of the latest bookings, which may well have been released already.
    fn earlier(&mut self) -> Option<(u64, u32)> {
        self.booked.get(self.dice.below(self.booked.len().max(1) as u32) as usize).copied()
    }

    fn book(&mut self, id: u64, broker: u32, replaces: Option<u64>) -> Ask {
        self.booked.truncate(15);
        self.booked.push_front((id, broker));
        let count = 1 + self.dice.below(3);
        let choice = |_| {
            let mut keys: Vec<_> = (0..=self.dice.below(2)).map(|_| self.slot()).collect();
            keys.dedup();
            keys
        };
        let any_of = (0..count).map(choice).collect();
        booking(self.args.seed, id, broker, any_of, replaces)
    }

    fn door(&mut self) -> String {
        format!(
            "{}/mixed-door{}-s{}/{}/",
            self.args.namespace(),
            self.dice.below(4),
            self.args.seed,
            date(self.day)
        )
    }

    fn slot(&mut self) -> String {
        self.door() + &half_hour((16 + self.dice.below(8)).into())
    }

    /// Each has a folder to itself, so that a transfer crosses shards.
    fn counter(&self, number: u32) -> String {
        format!("trailer/mixed-T{number}-s{}/{}/pallets", self.args.seed, date(self.day))
    }

    fn notes(&mut self, broker: u32) -> String {
        if self.dice.chance(0.5) {
            format!("@b{broker}/notes-s{}/", self.args.seed)
        } else {
            format!("trailer/notes-s{}/{}/", self.args.seed, date(self.day))
        }
    }

    fn note(&mut self, broker: u32) -> String {
        format!("{}n{}", self.notes(broker), self.dice.below(6))
    }
}
