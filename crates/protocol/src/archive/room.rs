//! Saving a wiped peer's room for the bundles that it has reported, which the log counts on.
//!
//! The log does not say how large a bundle is, so no room can be set aside, and the other bundles wait. They never wait
//! for so long that the log takes the peer for stalled, or that a bundle which needs its word is held up for an epoch.

use std::collections::BTreeSet;

use proofs::registry::Bundle;
use proofs::settings::Settings;
use proofs::{Height, PeerId};

use super::view::View;
use crate::storage::archive::{Disk, Volume};

/// Besides half an epoch, the other archivists get this long to make a new bundle safe without this peer.
const NEW_BUNDLE_BLOCKS: u64 = 64;

/// Whether all that this peer reported for a vault before it started has been given room on its disk.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Room {
    /// It has not, or the disk has nothing of the vault and the log has yet to say.
    #[default]
    Needed,
    /// The disk has some of the vault, and has not been seen to lack any.
    Presumed,
    Given,
}

impl Room {
    /// All that this peer did before it started was done below the height `fresh`, so an older `view` may lack reports.
    pub fn update(&mut self, disk: &dyn Disk, (view, me): (&View, PeerId), fresh: Height) {
        if *self != Self::Given && lacks_reported(disk, view, me) {
            *self = Self::Needed;
        } else if view.height >= fresh {
            *self = Self::Given;
        }
    }
}

fn lacks_reported(disk: &dyn Disk, view: &View, me: PeerId) -> bool {
    let (vault, begun) = (&view.vault, BTreeSet::from_iter(disk.volumes(view.number, None)));
    view.answered_by(me).any(|assignment| {
        let orders = assignment.epochs.stretches(0..vault.epochs(), true).into_iter().flatten();
        let epochs = orders.map(|order| vault.epoch(view.number, order, view.shards));
        let snapshots = vault.snapshots().map(|(since, _)| Bundle::Snapshot(view.number, since));
        let mut reported = epochs.chain(snapshots.filter(|bundle| view.holds(assignment, *bundle)));
        reported.any(|bundle| {
            !begun.contains(&Volume { vault: view.number, bundle, assignment: assignment.since })
        })
    })
}

/// Whether a peer that started before the height `fresh` may still save its room at `tip`.
pub fn may_save(settings: Settings, fresh: Height, tip: Height) -> bool {
    tip.since(fresh) < settings.archive_patience() / 2
}

/// Whether `bundle` has waited for a quorum so long that it seems to need this peer.
pub fn is_urgent(settings: Settings, view: &View, bundle: Bundle) -> bool {
    let filed = match bundle {
        Bundle::Epoch(epoch) => settings.closing(epoch),
        Bundle::Snapshot(_, since) => since,
        // Its last pieces may be on disks that are about to go.
        Bundle::PreRecovery(_) => return !view.is_safe(bundle),
    };
    !view.is_safe(bundle) && view.height.since(filed) > settings.epoch_blocks / 2 + NEW_BUNDLE_BLOCKS
}
