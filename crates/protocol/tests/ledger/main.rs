//! The rules that decide a block, as scenarios. See `fixtures::part` for how transactions are written.

mod conflicts;
mod following;
mod offers;
mod rights;
mod window;

use proofs::Height;
use proofs::outcome::Verdict;

const COMMITTED: Option<Verdict> = Some(Verdict::Committed { choice: 0 });

fn conflict(name: u16, changed_at: u64) -> Option<Verdict> {
    Some(Verdict::Conflict { name, changed_at: Height(changed_at) })
}

/// The places of those that committed.
fn winners(verdicts: &[Option<Verdict>]) -> Vec<usize> {
    (0..verdicts.len()).filter(|at| matches!(verdicts[*at], Some(Verdict::Committed { .. }))).collect()
}
