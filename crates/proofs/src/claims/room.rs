//! Whether readers will count the rows that an honest client is about to sign. Seats certify rows that readers ignore, so
//! only this check makes a certified write take effect.
//!
//! Each party keeps one row in reserve for each claim that is live or that the holder may yet make, so every claim can be ended.

use super::keys::Party;
use super::{Claim, PageRows, View};
use crate::BrokerId;

/// The rows that one transaction adds to one page, about one holder.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Added {
    /// Releases of whole live claims, which may draw on the reserve.
    pub endings: usize,
    /// A holder's confirmations, and the notes that explain evictions. They may use all but the reserve.
    pub settlements: usize,
    /// Claims and every other amendment.
    pub others: usize,
}

/// Whether some rows will count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Room {
    /// They will, whatever the signer's other gateways add within the window.
    Enough,
    /// They will, if their transaction conflicts with any other row of that signer about that holder.
    IfAlone,
    Lacking,
}

impl PageRows {
    /// Whether `party` may sign the `added` rows about `holder`. `view` is this sheet's at the read height.
    pub fn room_for(&self, view: &View, holder: BrokerId, party: Party, added: Added) -> Room {
        let (counted, window) = (self.limits.counted_rows, self.limits.window_rows);
        let live = || view.live().filter(|claim| claim.holder == holder && claim.time.is_some());
        let mut left = self.rows_left(holder, party);
        if added.others > 0 {
            // A hold also needs a row to confirm it.
            let owed = |claim: &Claim| 1 + usize::from(claim.hold.is_some_and(|it| it.confirmer == party));
            let can_settle =
                |owed| party == Party::Owner || self.rows(holder, party) + owed + 2 * window <= counted;
            let fits = self.has_room(holder, party)
                && (can_settle(2 * self.rows(holder, party)) || can_settle(live().map(owed).sum()));
            return if fits { Room::Enough } else { Room::Lacking };
        }
        if added.settlements > 0 {
            let reserve = live().count() + (counted / 2).saturating_sub(self.rows(holder, Party::Holder));
            left = counted.saturating_sub(self.rows(holder, party) + reserve);
        }
        match left {
            _ if left < added.endings + added.settlements => Room::Lacking,
            _ if left < window => Room::IfAlone,
            _ => Room::Enough,
        }
    }

    /// Whether `party`'s rows about `holder` will stay within half of the count, whatever it adds within the window. Any row is
    /// then sure to count, and to leave the reserve whole.
    pub fn has_room(&self, holder: BrokerId, party: Party) -> bool {
        2 * (self.rows(holder, party) + self.limits.window_rows) <= self.limits.counted_rows
    }
}
