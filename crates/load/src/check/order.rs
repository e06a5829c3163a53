//! There is one log, and each client only moves forward along it.

use std::collections::BTreeMap;

use rayon::prelude::*;

use super::fact::{Fact, NOTHING, What};
use super::violation::{Kind, Violations};
use crate::history::Record;

/// Checks that what was said of a block gives it one root, and one commit at each place.
pub fn check_block(facts: &[Fact], violations: &Violations) {
    let mut commits = Vec::new();
    let mut roots = BTreeMap::new();
    for fact in facts {
        let What::Certified { at, root, committed } = fact.what else { continue };
        commits.extend(committed.then_some((at, fact.op)));
        if root != NOTHING {
            let (first, op) = *roots.entry(at.height).or_insert((root, fact.op));
            if first != root {
                let words = format!("was shown another root for height {} than op {op} was", at.height);
                violations.add(Kind::TwoRoots, fact.op, words);
            }
        }
    }
    commits.sort_unstable();
    for pair in commits.windows(2).filter(|pair| pair[0].0 == pair[1].0) {
        let (at, other) = pair[0];
        let words = format!("committed at height {}, index {}, and so did op {other}", at.height, at.index);
        violations.add(Kind::SharedPosition, pair[1].1, words);
    }
}

/// A client began a read that turned out to be of this height, or came to know of this height.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Moment {
    at_us: u64,
    /// False sorts first, so that a read which began in the same microsecond gets the benefit of the doubt.
    knew: bool,
    height: u32,
    op: u64,
}

#[derive(Default)]
pub struct Clients(BTreeMap<String, Vec<Moment>>);

impl Clients {
    pub fn note(&mut self, record: &Record) {
        let moments = self.0.entry(record.client.clone()).or_default();
        for attempt in &record.attempts {
            let seen = [
                (attempt.start_us, false, attempt.read_height),
                (attempt.read_us.unwrap_or(attempt.end_us), true, attempt.read_height),
                (attempt.end_us, true, attempt.height),
            ];
            let moment = |(at_us, knew, height): (_, _, Option<_>)| {
                Some(Moment { at_us, knew, height: height?, op: record.id })
            };
            moments.extend(seen.into_iter().filter_map(moment));
        }
    }

    pub fn absorb(&mut self, other: Self) {
        for (client, moments) in other.0 {
            self.0.entry(client).or_default().extend(moments);
        }
    }

    pub fn check(self, violations: &Violations) {
        self.0.into_par_iter().for_each(|(client, mut moments)| {
            moments.par_sort_unstable();
            let (mut known, mut by) = (0, 0);
            for Moment { knew, height, op, .. } in moments {
                if knew && height > known {
                    (known, by) = (height, op);
                } else if !knew && height < known {
                    let words = format!(
                        "read at height {height}, after op {by} had taken client {client} to {known}"
                    );
                    violations.add(Kind::HeightWentBack, op, words);
                }
            }
        });
    }
}
