//! What the claims in a run's page mean. Seats accept a claim of any lanes for any minutes, but a pallet is a lane of the run
//! for the whole page.

use std::collections::BTreeSet;

use proofs::claims::{Claim, Lane, PAGE_MINUTES, Position, Target, View};

/// What decides a run's lanes.
#[derive(Clone, Copy)]
pub struct Extent<'a> {
    pub pallets: u16,
    /// The run was saved after this row of its page.
    pub after: Option<Position>,
    /// The lanes that were sold by then, unless those are all that were claimed.
    pub sold: Option<&'a BTreeSet<u16>>,
}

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

/// The pallets of the live claims that lie within `run`. No other claim is a booking.
pub fn sold_on(view: &View, run: Option<Extent>) -> BTreeSet<Lane> {
    let aboard = run.map(|run| lanes_of_run(view, run));
    lanes(view.live().filter(|claim| aboard.as_ref().is_none_or(|aboard| lies_within(claim, aboard))))
}

pub fn lies_within(claim: &Claim, lanes: &BTreeSet<Lane>) -> bool {
    claim.live.iter().flat_map(|area| area.lanes.iter()).all(|lane| lanes.contains(&lane))
}

/// The lanes of `run`: the pallets that were sold when it was saved, and then the lowest other lanes. Honest clients take no other
/// lane, and no release takes a held lane from this set.
pub fn lanes_of_run(view: &View, run: Extent) -> BTreeSet<Lane> {
    let mut lanes = lanes(view.live().filter(|claim| match claim.target {
        Target::Claim(at) => Some(at) <= run.after,
        Target::Old(_) => true,
    }));
    lanes.retain(|lane| run.sold.is_none_or(|sold| sold.contains(&lane.number())));
    let room = usize::from(run.pallets).saturating_sub(lanes.len());
    lanes.extend(Vec::from_iter(Lane::all().filter(|lane| !lanes.contains(lane)).take(room)));
    lanes
}

/// Those of a run's `lanes` that no live claim has for any minute, lowest first.
pub fn unsold(view: &View, lanes: &BTreeSet<Lane>) -> Vec<Lane> {
    lanes.iter().copied().filter(|lane| view.is_free(view.page().span(), *lane)).collect()
}
