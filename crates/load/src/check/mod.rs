//! Judges histories against their trace, from the outside.
//!
//! Nothing here is shared with the peers or the client, so their mistakes cannot hide in it. A history
//! that some correct federation could have given always passes. Because every commit names its place in
//! the log, no search for a serial order is needed: there is one order to replay.

mod doubt;
mod fact;
mod freight;
mod meaning;
mod order;
mod replay;
mod roll;
mod rules;
mod slices;
mod verdict;
mod violation;

use std::path::PathBuf;

use anyhow::Result;
use rayon::prelude::*;

use self::doubt::Doubt;
use self::fact::{Fact, What};
use self::meaning::Judge;
use self::order::Clients;
use self::replay::Life;
use self::roll::Roll;
pub use self::rules::Rules;
use self::slices::Splitter;
pub use self::verdict::Verdict;
use self::violation::Violations;
pub use self::violation::{Found, Kind, Violation};
use crate::Part;
use crate::history::Record;
use crate::lines::{self, Lines};

/// Check histories against their trace, and exit with 1 if any promise was broken
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    pub trace: PathBuf,
    #[arg(required = true)]
    pub histories: Vec<PathBuf>,
    /// Check all that needs no other machine's history, and split the rest into this many slices
    #[arg(long, requires = "into", value_parser = clap::value_parser!(u64).range(1..))]
    pub split: Option<u64>,
    /// The folder for each slice's I.trace and I.history
    #[arg(long, requires = "split")]
    pub into: Option<PathBuf>,
    /// With --split, expect only the brokers whose number is I modulo N
    #[arg(long, value_name = "I/N", requires = "split")]
    pub part: Option<Part>,
    /// Replay only the folders and blocks whose hash is I modulo N, and leave the rest to --split
    #[arg(long, value_name = "I/N", conflicts_with = "split")]
    pub slice: Option<Part>,
    /// Start from what this file says of unknown attempts, and save what is learned there. Join the
    /// slices' files to hold them against each other
    #[arg(long, value_name = "FILE", conflicts_with = "split")]
    pub doubts: Option<PathBuf>,
    #[command(flatten)]
    pub rules: Rules,
}

impl Args {
    /// Checks everything, under a local federation's rules.
    pub fn new(trace: PathBuf, histories: Vec<PathBuf>) -> Self {
        let rules = Rules::default();
        Self { trace, histories, split: None, into: None, part: None, slice: None, doubts: None, rules }
    }
}

/// Facts are piled by folder, so that each pile can be sorted and replayed on one core.
const PILES: usize = 256;

/// What one thread drew from its share of the histories.
struct Evidence {
    piles: Vec<Vec<Fact>>,
    doubts: Vec<Doubt>,
    clients: Clients,
    committed: u64,
    reads: u64,
}

impl Default for Evidence {
    fn default() -> Self {
        Self {
            piles: vec![Vec::new(); PILES],
            doubts: Vec::new(),
            clients: Clients::default(),
            committed: 0,
            reads: 0,
        }
    }
}

/// An error means that the files could not be read. Violations are in the verdict, which prints itself.
pub fn run(args: &Args) -> Result<Verdict> {
    let histories = Lines::open_all(&args.histories)?;
    let violations = Violations::default();
    let mut verdict = Verdict::default();
    let trace = Lines::open(&args.trace)?;
    let judge = if crate::freight::is_trace(&trace)? { freight::judge } else { judge_keys };
    let roll = Roll::new(trace, args.part.unwrap_or(Part::WHOLE), &histories)?;
    roll.endings().for_each(|result| *verdict.results.entry(result).or_default() += 1);
    if args.slice.is_none() {
        roll.call(&violations);
    }
    let splitter =
        args.into.as_deref().zip(args.split).map(|(dir, count)| Splitter::new(dir, count)).transpose()?;
    judge(args, &roll, &histories, splitter.as_ref(), &violations, &mut verdict)?;
    splitter.map(Splitter::finish).transpose()?;
    verdict.violations = violations.into_kinds();
    verdict.name_keys(&histories)?;
    Ok(verdict)
}

fn judge_keys(
    args: &Args,
    roll: &Roll,
    histories: &[Lines],
    splitter: Option<&Splitter>,
    violations: &Violations,
    verdict: &mut Verdict,
) -> Result<()> {
    let mut piles = vec![Vec::new(); PILES];
    let mut clients = Clients::default();
    let mut doubts = args.doubts.as_deref().map_or(Ok(Vec::new()), slices::load_doubts)?;
    for evidence in gather(args, roll, histories, splitter, violations)? {
        piles.iter_mut().zip(evidence.piles).for_each(|(pile, share)| pile.push(share));
        doubts.extend(evidence.doubts);
        clients.absorb(evidence.clients);
        verdict.committed += evidence.committed;
        verdict.reads += evidence.reads;
    }
    clients.check(violations);

    doubts.sort_unstable_by_key(Doubt::id);
    doubts.dedup_by(|next, kept| (next.id() == kept.id()).then(|| kept.meet(next)).is_some());
    replay(piles, &mut doubts, violations);
    for doubt in &doubts {
        match (doubt.may_be_in(), doubt.may_be_out) {
            (true, false) => verdict.unknown_in += 1,
            (false, true) => verdict.unknown_out += 1,
            (true, true) => verdict.unknown_open += 1,
            (false, false) => {
                let words = "had a write read, but cannot have committed as a whole at any height";
                violations.add(Kind::HalfApplied, doubt.op, words);
            }
        }
    }
    if let Some(path) = &args.doubts {
        slices::save_doubts(path, &doubts)?;
    }
    Ok(())
}

/// Judges each operation by itself, and breaks it into facts.
fn gather(
    args: &Args,
    roll: &Roll,
    histories: &[Lines],
    splitter: Option<&Splitter>,
    violations: &Violations,
) -> Result<Vec<Evidence>> {
    let slice = args.slice.unwrap_or(Part::WHOLE);
    lines::scan(histories, |evidence: &mut Evidence, _, line| {
        let record: Record = lines::parse(line)?;
        let Some(op) = roll.op_for(record.id, violations)? else {
            return Ok(());
        };
        if args.slice.is_none() {
            Judge { op: &op, record: &record, earlier: roll.earlier(&op)?, rules: &args.rules, violations }
                .judge();
            evidence.clients.note(&record);
        }
        let (facts, doubts) = fact::gather(&op, &record, &args.rules);
        if let Some(splitter) = splitter {
            return splitter.copy(Some(&op), line, facts.iter().map(|fact| fact.path.folder));
        }
        evidence.doubts.extend(doubts);
        for fact in facts.into_iter().filter(|fact| slice.holds(fact.path.folder)) {
            evidence.committed += u64::from(matches!(fact.what, What::Certified { committed: true, .. }));
            evidence.reads += u64::from(matches!(fact.what, What::Read { .. }));
            evidence.piles[(fact.path.folder >> 32) as usize % PILES].push(fact);
        }
        Ok(())
    })
}

fn replay(piles: Vec<Vec<Vec<Fact>>>, doubts: &mut [Doubt], violations: &Violations) {
    let replay_pile = |shares: Vec<Vec<Fact>>| {
        let mut facts: Vec<_> = shares.into_iter().flatten().collect();
        facts.sort_unstable_by_key(|fact| (fact.path, fact.op));
        let (mut in_doubt, mut free) = (Vec::new(), Vec::new());
        for folder in facts.chunk_by(|a, b| a.path.folder == b.path.folder) {
            order::check_block(folder, violations);
            for life in replay::lives(folder, doubts) {
                if life.is_in_doubt() {
                    in_doubt.push(life)
                } else {
                    life.check(doubts, violations, &mut free)
                }
            }
        }
        (in_doubt, free)
    };
    let (in_doubt, free): (Vec<Vec<Life>>, Vec<_>) = piles.into_par_iter().map(replay_pile).unzip();

    // What one key shows of an unknown attempt bears on its other keys, and so on other attempts.
    while in_doubt.iter().flatten().filter(|life| life.narrow(doubts)).count() > 0 {}
    let mut free = free.concat();
    in_doubt.iter().flatten().for_each(|life| life.check(doubts, violations, &mut free));

    free.sort_unstable();
    for keys in free.chunk_by(|a, b| a == b) {
        let (op, choice, count) = keys[0];
        if keys.len() == count as usize {
            violations.add(
                Kind::FreeChoicePassed,
                op,
                format!("passed over choice {choice}, which was free all along"),
            );
        }
    }
}
