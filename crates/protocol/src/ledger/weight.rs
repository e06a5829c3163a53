//! What a transaction costs, in the one unit that a block is capped in.

use proofs::claims::{Claims, Guard, Take};
use proofs::transaction::{BLOCK_TRANSACTIONS_MAX, Transaction};

use super::fingerprints::BLOCK_FINGERPRINTS_MAX;

/// One cap on a block that bounds its bytes, its transactions, its part of the window and the work of checking it.
pub const BLOCK_WEIGHT_MAX: usize = 8 << 20;
const FINGERPRINT_WEIGHT: usize = BLOCK_WEIGHT_MAX.div_ceil(BLOCK_FINGERPRINTS_MAX);
/// A key with a whole proof of its holder is looked for in each of its shard's unfolded runs.
const HOLDER_WEIGHT: usize = 1024;
/// Each lane of each wish may have to be looked up. A claim's own weight covers as many as a plan has doors.
const LANE_WEIGHT: usize = 4;
const LANES_COVERED: usize = 256;

pub fn weight(transaction: &Transaction) -> usize {
    // It marks its id, and a key and a folder for each write. Looking a name up counts as much as marking one.
    let fingerprints = 1 + transaction.writes_max() + transaction.name_count();
    let key_weight = |is_whole| if is_whole { HOLDER_WEIGHT } else { FINGERPRINT_WEIGHT };
    let holders: usize = transaction.holders().map(|each| each.key_count * key_weight(each.is_whole)).sum();
    let plain = fingerprints * FINGERPRINT_WEIGHT + holders;
    let with_claims = |claims| {
        (plain + deciding_weight(claims))
            .max((1 + 2 * transaction.writes_max() + window_fingerprints(claims)) * FINGERPRINT_WEIGHT)
    };
    transaction
        .encoded_len()
        .max(transaction.claims().map_or(plain, with_claims))
        .max(checking_weight(transaction))
}

/// What it takes to check a transaction's signatures, and to carry out its action.
pub fn checking_weight(transaction: &Transaction) -> usize {
    transaction.action().map_or(1, |action| action.checks()) * (BLOCK_WEIGHT_MAX / BLOCK_TRANSACTIONS_MAX)
}

/// The sum over the takes of the most that any wish costs, given what so many lanes cost in one page.
fn granted(claims: &Claims, cost: impl Fn(&Take, usize) -> usize) -> usize {
    let most =
        |take: &Take| take.wishes.iter().map(|it| it.span().pages().count() * cost(take, it.count())).max();
    claims.takes.iter().filter_map(most).sum()
}

/// A guard or a plan's row counts as an ordinary write does. A wish, a lane's name, a page's row and that row's copy
/// have one mark each. The first guard counts only as a read if a take looks its page up anyway.
fn deciding_weight(claims: &Claims) -> usize {
    let rows = granted(claims, |_, _| 1) + claims.amendments.len() + other_rows(claims);
    let wishes = claims.takes.iter().flat_map(|take| &take.wishes);
    let lanes: usize = wishes.clone().map(|wish| wish.lanes().len()).sum();
    let namings: usize = claims.plans.iter().map(|plan| plan.lanes.len()).sum();
    let is_wished_for = |guard: &Guard| {
        let takes = claims.takes.iter().filter(|take| take.resource == guard.resource);
        takes
            .filter_map(|take| take.wishes.first())
            .any(|wish| wish.span().pages().any(|(page, _)| page == guard.page))
    };
    let guards = 2 * claims.guards.len() - usize::from(claims.guards.first().is_some_and(is_wished_for));
    (2 * rows + namings + wishes.count() + guards) * FINGERPRINT_WEIGHT
        + lanes.saturating_sub(LANES_COVERED) * LANE_WEIGHT
}

fn other_rows(claims: &Claims) -> usize {
    3 * claims.plans.len() + claims.deeds.len()
}

/// What the claims may leave in the window, at 32 bytes for each mark's weight. A footprint and its place in the index
/// count as two. A row counts as four, for its folder's mark, its copy's, and a page of its own in the index.
fn window_fingerprints(claims: &Claims) -> usize {
    let row = |footprints| 4 + 2 * footprints;
    let takes = granted(claims, |take, lanes| row(1 + lanes + usize::from(take.hold.is_some())));
    takes + (claims.amendments.len() + claims.pauses().count()) * (1 + row(2)) + 2 * other_rows(claims)
}
