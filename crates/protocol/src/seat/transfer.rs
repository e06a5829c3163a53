//! Fetching a snapshot a part at a time. No part is asked for until a certified header vouches for the first.

use proofs::Height;

use crate::ledger::{Gap, Patch, Snapshot, State};
use crate::message::SeatMessage;
use crate::node::Context;

#[derive(Default)]
pub struct Transfer {
    /// A snapshot that waits for the chain to have its header.
    unchecked: Option<Box<Snapshot>>,
    /// A true snapshot, and what it still lacks.
    checked: Option<(Box<Snapshot>, Option<Gap>)>,
}

impl Transfer {
    /// Takes a snapshot from a member that was asked, or from our own journal.
    pub fn begin(&mut self, snapshot: Box<Snapshot>) {
        self.unchecked = Some(snapshot);
    }

    /// Returns whether `part` filled some of the gap.
    pub fn hear(&mut self, part: &Patch) -> bool {
        let Some((snapshot, gap @ Some(_))) = &mut self.checked else { return false };
        snapshot.fill(part);
        std::mem::replace(gap, snapshot.gap()) != *gap
    }

    /// The request for the next part, while a snapshot lacks any.
    pub fn request(&self) -> Option<SeatMessage> {
        let (snapshot, gap) = self.checked.as_ref()?;
        Some(SeatMessage::WantRows(snapshot.height(), (*gap)?))
    }

    /// Forgets the snapshot being fetched, unless it is of a block after `height`.
    pub fn forget_through(&mut self, height: Height) {
        self.checked.take_if(|(snapshot, _)| snapshot.height() <= height);
    }

    pub fn give_up(&mut self) {
        self.checked = None;
    }

    /// Checks a snapshot whose header has come. Returns whether its other parts should now be fetched.
    pub fn check(&mut self, cx: &Context, tip: &State) -> bool {
        let Some(mut snapshot) = self.unchecked.take_if(|each| each.height() <= cx.chain.tip().height) else {
            return false;
        };
        let header = cx.chain.header(snapshot.height());
        if !header.is_some_and(|header| header.height > tip.id.height && snapshot.is_of(&header)) {
            return false;
        }
        snapshot.fill_from(tip);
        let gap = snapshot.gap();
        // A late answer must not undo the progress on an earlier one.
        if gap.is_some() && self.checked.is_some() {
            return false;
        }
        self.checked = Some((snapshot, gap));
        gap.is_some()
    }

    /// The state, once all of it has come.
    pub fn finish(&mut self, cx: &Context) -> Option<State> {
        let (snapshot, _) = self.checked.take_if(|(_, gap)| gap.is_none())?;
        let header = cx.chain.header(snapshot.height())?;
        snapshot.verify(cx.federation(), &header).ok()
    }
}
