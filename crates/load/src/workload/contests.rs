//! Many brokers at one instant, once a period: a race for fresh slots, or a rush on the same counters.

use rand::seq::SliceRandom;

use super::{Args, Dice, Name, Shape, booking, date, half_hour};
use crate::trace::{Ask, Op};

const SLOTS: u64 = 32;

/// In the middle of each period, so that the background is already flowing.
pub fn times_ms(args: &Args) -> impl Iterator<Item = u64> {
    let end_ms = (args.seconds * 1000.0) as u64;
    (args.period_ms.min(end_ms) / 2..end_ms).step_by(args.period_ms as usize)
}

pub fn ops(args: &Args) -> impl Iterator<Item = Op> {
    let mut dice = Dice::new(args.name, args.seed);
    times_ms(args).zip(0..).flat_map(move |(at_ms, contest)| {
        // Whoever is first in the trace is sent first, which must not always be the same broker.
        let mut brokers: Vec<u32> = (0..args.brokers).collect();
        brokers.shuffle(&mut dice.random);
        brokers.truncate(args.rivals.unwrap_or(args.brokers) as usize);
        let op = |broker| {
            let id = dice.next_id();
            let (tag, ask) = if args.name == Name::Race {
                ("race", booking(args.seed, id, broker, choices(args, contest, &mut dice), None))
            } else {
                let counter = format!("trailer/counters-s{}/c{}", args.seed, dice.below(args.counters));
                ("counter", Ask::Add { deltas: [(counter, 1)].into() })
            };
            Op { tag: Some(tag.to_owned()), ..Op::new(id, at_ms, broker, ask) }
        };
        brokers.into_iter().map(op).collect::<Vec<_>>()
    })
}

fn choices(args: &Args, contest: u64, dice: &mut Dice) -> Vec<Vec<String>> {
    let mut slots: Vec<u64> = (0..SLOTS).collect();
    match args.shape {
        Shape::Ranked => {}
        Shape::Overlapping => {
            slots.shuffle(&mut dice.random);
            slots.truncate(8);
        }
        Shape::Single => slots.truncate(1),
    }
    let folder = format!("{}/race-s{}/{}/", args.namespace(), args.seed, date(contest));
    slots.into_iter().map(|slot| vec![format!("{folder}{}", half_hour(slot + 12))]).collect()
}
