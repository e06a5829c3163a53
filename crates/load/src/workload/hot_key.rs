//! One key that every broker overwrites, as with a gate's latest status.

use std::iter;

use super::{Args, Dice, Name};
use crate::trace::{Ask, Op};

const READS_A_WRITE: f64 = 0.1;

pub fn ops(args: &Args, rate: f64) -> impl Iterator<Item = Op> {
    let mut dice = Dice::new(Name::HotKey, args.seed);
    let key = format!("{}/gate-s{}/status", args.namespace(), args.seed);
    iter::from_fn(move || {
        let at_ms = dice.next_arrival_ms(rate * (1.0 + READS_A_WRITE), args.seconds)?;
        let id = dice.next_id();
        let ask = if dice.chance(READS_A_WRITE / (1.0 + READS_A_WRITE)) {
            Ask::Get { keys: vec![key.clone()], min_height: None }
        } else {
            Ask::Put { writes: [(key.clone(), Some(format!("status {id}")))].into() }
        };
        Some(Op::new(id, at_ms, dice.below(args.brokers), ask))
    })
}
