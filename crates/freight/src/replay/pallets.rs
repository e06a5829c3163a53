//! What the claims in a run's page mean. Seats accept a claim of any lanes for any minutes, but a pallet is a lane of the run
//! for the whole page.

use std::collections::{BTreeMap, BTreeSet};

use proofs::BrokerId;
use proofs::claims::{Claim, Lane, PAGE_MINUTES, Position, State, Target, View};

use crate::model::name::Id;

/// What decides a run's lanes.
#[derive(Clone, Copy)]
pub struct Extent<'a> {
    pub pallets: u16,
    /// The run was saved after this row of its page.
    pub after: Option<Position>,
    /// The lanes that were sold by then, unless those are all that were claimed.
    pub sold: Option<&'a BTreeSet<u16>>,
}

/// What one booking has on a run.
#[derive(Default)]
pub struct Lot {
    pub pallets: BTreeSet<Lane>,
    is_cut: bool,
    /// Why the run, as its owner last saved it, does not carry them. While one save is in force, this can only clear.
    pub left_off: Option<&'static str>,
}

/// A run's bookings, by holder and id.
pub type Lots = BTreeMap<(BrokerId, Option<Id>), Lot>;

impl Lot {
    /// Why it will not be carried as it was booked.
    pub fn loss(&self) -> Option<String> {
        let cut = "some of its pallets have been taken back, or were not booked for the whole run";
        self.is_cut.then_some(cut).or(self.left_off).map(String::from)
    }
}

/// The bookings that the broker `reader` is shown. There is no `run` if its owner has not made it usable.
///
/// A claim outside the run is either a modified client's, or a booking that the owner has left off. The page does not tell
/// which, and the owner's word cannot be taken. So its holder is always shown it, as stranded, and no one else is.
pub fn lots(view: &View, run: Option<Extent>, reader: BrokerId) -> Lots {
    let (aboard, size) = run.map(|run| (lanes_of_run(view, run), run.pallets.into())).unwrap_or_default();
    let (mut lots, mut loaded) = (Lots::new(), BTreeSet::new());
    for claim in view.live() {
        let (is_aboard, pallets) = (lies_within(claim, &aboard), pallets_of(claim));
        // A queued claim takes up room already, so that it pushes no one off when it comes to stand.
        loaded.extend(pallets.iter().copied().filter(|_| is_aboard));
        if claim.state == State::Queued || !is_aboard && claim.holder != reader {
            continue;
        }
        let lot = lots.entry((claim.holder, Id::in_tag(claim.tag))).or_default();
        lot.is_cut |= pallets.len() < claim.area.lanes.len();
        lot.pallets.extend(pallets);
        if run.is_none() {
            lot.left_off = Some("the run's owner has not kept the run usable");
        } else if !is_aboard {
            lot.left_off = Some("the run, as its owner has saved it, leaves these pallets off");
        } else if loaded.len() > size {
            lot.left_off = Some("the run's owner has sold more pallets than the run takes");
        }
    }
    lots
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

fn lies_within(claim: &Claim, lanes: &BTreeSet<Lane>) -> bool {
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
