//! A store that is right by construction, to make honest histories. It runs one transaction at a time,
//! several to a block, on reads that may be some blocks old. Some of its answers go missing.

use std::collections::BTreeMap;

use harborline_load::history::{Attempt, Ending, Outcome, Record, folder_of};
use harborline_load::trace::{Ask, Follows, Op, Rows};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::Trial;

#[derive(Clone)]
pub struct Store {
    pub run: Trial,
    random: ChaCha8Rng,
    unknown_odds: f64,
    /// Each key's writes, with their heights.
    rows: BTreeMap<String, Vec<(u32, Option<String>)>>,
    /// The block being filled, and its next place.
    height: u32,
    index: u32,
    won: BTreeMap<u64, (Vec<String>, String)>,
}

/// One choice of an offer: its rank, and what it writes having read.
type Choice = (usize, Rows);

impl Store {
    pub fn new(seed: u64, unknown_odds: f64) -> Self {
        let (random, rows, won) = (ChaCha8Rng::seed_from_u64(seed), BTreeMap::new(), BTreeMap::new());
        Self { run: Trial::default(), random, unknown_odds, rows, height: 10, index: 0, won }
    }

    pub fn forget(&mut self, key: &str) {
        self.rows.remove(key);
    }

    pub fn run_all(&mut self, trace: Vec<Op>) {
        self.height += 1;
        for op in trace {
            let mut attempts = Vec::new();
            let mut lag = self.random.random_range(0..4);
            let (result, choice) = loop {
                if self.random.random_bool(0.2) {
                    (self.height, self.index) = (self.height + 1, 0);
                }
                let floor =
                    if let Ask::Get { min_height: Some(height), .. } = op.ask { height as u32 } else { 0 };
                let mut attempt =
                    Attempt { read_height: Some(floor.max(self.height - 1 - lag)), ..Attempt::default() };
                let ending = self.attempt(&op, &mut attempt);
                attempts.push(attempt);
                match ending {
                    Some(ending) => break ending,
                    None => lag = 0,
                }
            };
            if let (Ask::Book(book), Some(choice)) = (&op.ask, choice) {
                self.won.insert(op.id, (book.any_of[choice].clone(), book.value.clone()));
            }
            let (id, broker, client, name) = (op.id, op.broker, "c".into(), op.ask.name().into());
            let record = Record {
                id,
                broker,
                client,
                op: name,
                due_us: 0,
                end_us: 0,
                result,
                choice,
                attempts,
                why: None,
            };
            self.run.history.push(record);
            self.run.trace.push(op);
        }
    }

    fn value(&self, key: &str, attempt: &Attempt) -> Option<String> {
        self.rows.get(key)?.iter().rfind(|write| Some(write.0) <= attempt.read_height)?.1.clone()
    }

    fn read(&self, key: &str, attempt: &mut Attempt) -> Option<String> {
        attempt.reads.insert(key.into(), self.value(key, attempt));
        attempt.reads[key].clone()
    }

    /// The op's ending, unless it must be tried again.
    fn attempt(&mut self, op: &Op, attempt: &mut Attempt) -> Option<(Ending, Option<usize>)> {
        let (choices, blind) = match self.plan(op, attempt) {
            Ok(plan) => plan,
            Err(ending) => return Some((ending, None)),
        };
        attempt.writes = choices.iter().flat_map(|choice| choice.1.clone()).chain(blind.clone()).collect();
        let is_shared = |key: &&String| ["dock/", "trailer/"].iter().any(|shared| key.starts_with(shared));
        let is_own = |key: &String| key.starts_with(&format!("@b{}/", op.broker));
        let refusal = match () {
            _ if blind
                .iter()
                .any(|row| row.0.len() > 200 || row.1.iter().any(|value| value.len() > 16384)) =>
            {
                Some((Outcome::Invalid, Ending::Invalid))
            }
            _ if !blind.keys().all(|key| is_shared(&key) || is_own(key)) => {
                Some((Outcome::Denied, Ending::Denied))
            }
            _ if self.random.random_bool(self.unknown_odds / 4.0) => Some((Outcome::Refused, Ending::Failed)),
            _ if self.random.random_bool(self.unknown_odds / 2.0) => {
                Some((Outcome::Unknown, Ending::Unknown))
            }
            _ => None,
        };
        if let Some((outcome, ending)) = refusal {
            attempt.outcome = outcome;
            return Some((ending, None));
        }

        let unchanged =
            |key| self.rows.get(key).is_none_or(|writes| writes.last().map(|w| w.0) <= attempt.read_height);
        let winner = choices
            .iter()
            .find(|choice| choice.1.keys().chain(blind.keys().filter(is_shared)).all(unchanged));
        let writes: Rows =
            winner.iter().flat_map(|choice| choice.1.clone().into_iter().chain(blind.clone())).collect();
        for (key, value) in &writes {
            self.rows.entry(key.clone()).or_default().push((self.height, value.clone()));
        }
        self.index += 1;
        if self.random.random_bool(self.unknown_odds) {
            attempt.outcome = Outcome::Unknown;
            return Some((Ending::Unknown, None));
        }
        (attempt.height, attempt.index) = (Some(self.height), Some(self.index));
        (attempt.outcome, attempt.root) = (Outcome::Conflict, Some(format!("{:064x}", self.height)));
        let (rank, read) = winner?;
        (attempt.outcome, attempt.checked, attempt.writes) =
            (Outcome::Committed, read.keys().cloned().collect(), writes);
        Some(if matches!(op.ask, Ask::Book(_)) {
            (Ending::Booked, Some(*rank))
        } else {
            (Ending::Done, None)
        })
    }

    /// Reads, and then gives the choices and the blind writes to submit, or an ending that needs none.
    fn plan(&self, op: &Op, attempt: &mut Attempt) -> Result<(Vec<Choice>, Rows), Ending> {
        let mut deletes = Rows::new();
        if let Some((keys, value)) = op.ask.follows().and_then(|id| self.won.get(&id)) {
            let held = keys.iter().filter(|key| self.read(key, attempt).as_ref() == Some(value));
            deletes.extend(held.map(|key| (key.clone(), None)));
        }
        match &op.ask {
            Ask::Book(book) => {
                let mut choices = Vec::new();
                for (rank, keys) in book.any_of.iter().enumerate() {
                    if keys.iter().all(|key| self.read(key, attempt).is_none()) {
                        let takes = keys.iter().map(|key| (key.clone(), Some(book.value.clone())));
                        choices.push((rank, takes.chain(deletes.clone()).collect()));
                    }
                }
                if choices.is_empty() { Err(Ending::Taken) } else { Ok((choices, book.also.clone())) }
            }
            Ask::Release { .. } if deletes.is_empty() => Err(Ending::Skipped),
            Ask::Release { .. } => Ok((vec![(0, deletes)], Rows::new())),
            Ask::Add { deltas } => {
                let sum = |(key, delta): (&String, &i64)| {
                    (key.clone(), self.read(key, attempt).map_or(0, |count| count.parse().unwrap()) + delta)
                };
                let sums: Vec<(_, i64)> = deltas.iter().map(sum).collect();
                let writes = sums.iter().map(|(key, sum)| (key.clone(), Some(sum.to_string()))).collect();
                if sums.iter().any(|sum| sum.1 < 0) {
                    Err(Ending::Refused)
                } else {
                    Ok((vec![(0, writes)], Rows::new()))
                }
            }
            Ask::Put { writes } => Ok((vec![(0, Rows::new())], writes.clone())),
            Ask::Get { keys, .. } => {
                keys.iter().for_each(|key| drop(self.read(key, attempt)));
                Err(Ending::Done)
            }
            Ask::List { folder } => {
                let keys = self
                    .rows
                    .range(folder.clone()..)
                    .map(|row| row.0)
                    .take_while(|key| folder_of(key) == folder);
                let rows = keys.filter_map(|key| Some((key.clone(), self.value(key, attempt)?))).collect();
                attempt.lists.insert(folder.clone(), rows);
                Err(Ending::Done)
            }
        }
    }
}
