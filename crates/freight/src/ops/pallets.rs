//! What the claims in a run's page mean. Seats accept a claim of any lanes for any minutes, but a pallet is a lane of the run
//! for the whole page.

use std::collections::BTreeSet;

use proofs::claims::{Claim, Lane, PAGE_MINUTES, Position, Target, View};

/// The lanes that `claim` has for the whole page.
pub fn pallets_of(claim: &Claim) -> Vec<Lane> {
    let mut minutes = [0; Lane::COUNT];
    for area in &claim.live {
        area.lanes.iter().for_each(|lane| minutes[usize::from(lane.number())] += area.span.minutes());
    }
    claim.area.lanes.iter().filter(|lane| minutes[usize::from(lane.number())] == PAGE_MINUTES).collect()
}

/// How many pallets the live claims of a run's page have.
pub fn sold(view: &View) -> usize {
    lanes(view.live()).len()
}

fn lanes<'a>(claims: impl Iterator<Item = &'a Claim>) -> BTreeSet<Lane> {
    let mut lanes = BTreeSet::new();
    claims.for_each(|claim| lanes.extend(pallets_of(claim)));
    lanes
}

/// The lanes of a run of `size` that was saved `after` that row: the pallets of earlier claims, and then the lowest other lanes.
/// Honest clients take no other lane, and no release takes a held lane from this set.
pub fn lanes_of_run(view: &View, size: u16, after: Option<Position>) -> BTreeSet<Lane> {
    let mut lanes = lanes(view.live().filter(|claim| match claim.target {
        Target::Claim(at) => Some(at) <= after,
        Target::Old(_) => true,
    }));
    let room = usize::from(size).saturating_sub(lanes.len());
    lanes.extend(Vec::from_iter(Lane::all().filter(|lane| !lanes.contains(lane)).take(room)));
    lanes
}

/// Those of a run's `lanes` that no live claim has for any minute, lowest first.
pub fn unsold(view: &View, lanes: &BTreeSet<Lane>) -> Vec<Lane> {
    lanes.iter().copied().filter(|lane| view.is_free(view.page().span(), *lane)).collect()
}
