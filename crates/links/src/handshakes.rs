//! Bounds the handshakes that are under way. One more displaces the oldest of whoever has most.
//!
//! Refusing the newest instead would let callers that never finish keep the port to themselves.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::files;
use crate::party::{Group, Party, Tier};

/// Enough for a whole pool to call at once.
const HANDSHAKES_MAX: usize = 1024;
/// With this many calls unanswered, it is worth looking for a knock in each.
const CROWD: usize = 32;

/// Each item wakes a handshake that has been displaced.
pub struct Handshakes(Mutex<fair::Queue<Tier, Group, proofs::PeerKey, Arc<Notify>>>);

/// One handshake's room, which is given back when this is dropped.
pub struct Slot {
    all: Arc<Handshakes>,
    party: Mutex<Party>,
    displaced: Arc<Notify>,
}

impl Default for Handshakes {
    fn default() -> Self {
        Self(Mutex::new(fair::Queue::new(usize::MAX)))
    }
}

impl Handshakes {
    pub fn admit(self: &Arc<Self>, party: Party) -> Slot {
        let (max, displaced) = (files::share(HANDSHAKES_MAX, 8), Arc::<Notify>::default());
        let mut all = self.0.lock();
        while let Some(heaviest) = all.heaviest().filter(|_| all.len() >= max) {
            all.remove_first(&heaviest, |_| true).inspect(|oldest| oldest.notify_one());
        }
        _ = all.push(party, displaced.clone(), 1);
        Slot { all: self.clone(), party: party.into(), displaced }
    }

    pub fn is_crowded(&self) -> bool {
        self.0.lock().weight_of_class(&Tier::Calling) >= CROWD
    }
}

impl Slot {
    pub fn party(&self) -> Party {
        *self.party.lock()
    }

    pub fn move_to(&self, party: Party) {
        let (old, mut all) = (std::mem::replace(&mut *self.party.lock(), party), self.all.0.lock());
        if let Some(own) = all.remove_first(&old, |other| Arc::ptr_eq(other, &self.displaced)) {
            _ = all.push(party, own, 1);
        }
    }

    /// The peer is about to spend cryptography on this call.
    pub fn begin(&self) {
        if let (Tier::Calling, group, key) = self.party() {
            self.move_to((Tier::Newcomer, group, key));
        }
    }

    pub async fn displaced(&self) {
        self.displaced.notified().await;
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let party = self.party();
        self.all.0.lock().remove_first(&party, |other| Arc::ptr_eq(other, &self.displaced));
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::party::ANY_KEY;

    #[test]
    fn a_flood_of_calls_displaces_neither_another_networks_call_nor_a_handshake_that_has_begun() {
        let all = Arc::<Handshakes>::default();
        let call = |from: &str| all.admit((Tier::Calling, Group::of_address(from.parse().unwrap()), ANY_KEY));
        let [other, begun, early] = ["192.0.2.1", "2001:db8::1", "2001:db8::2"].map(call);
        begun.begin();
        let _flood =
            Vec::from_iter((0..2 * HANDSHAKES_MAX).map(|nth| call(&format!("2001:db8:0:{nth:x}::"))));
        let displaced =
            [other, begun, early].each_ref().map(|slot| slot.displaced().now_or_never().is_some());
        assert_eq!(displaced, [false, false, true]);
        assert!(all.0.lock().len() <= HANDSHAKES_MAX);
    }
}
