//! The rules that decide a block, as scenarios. See `fixtures::part` for how transactions are written.

mod budgets;
mod checkpoints;
mod claims;
mod conflicts;
mod cores;
mod following;
mod key_material;
mod laptops;
mod oddities;
mod offers;
mod presence;
mod proposals;
mod registry;
mod rights;
mod roll_calls;
mod room;
mod rotation;
mod serial;
mod snapshots;
mod stake_lines;
mod turns;
mod upgrade;
mod window;

use proofs::Height;
use proofs::outcome::{Denial, Verdict};
use proofs::registry::Refusal;

const COMMITTED: Option<Verdict> = Some(Verdict::Committed { choice: 0 });

fn conflict(name: u16, changed_at: u64) -> Option<Verdict> {
    Some(Verdict::Conflict { name, changed_at: Height(changed_at) })
}

fn refused(why: Refusal) -> Option<Verdict> {
    Some(Verdict::Denied(Denial::Action(why)))
}

/// The places of those that committed.
fn winners(verdicts: &[Option<Verdict>]) -> Vec<usize> {
    (0..verdicts.len()).filter(|at| matches!(verdicts[*at], Some(Verdict::Committed { .. }))).collect()
}
