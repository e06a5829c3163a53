//! Pieces that repairers have sent, which wait until their bundle has been opened and they can be checked.
//!
//! Anyone can send them, so when there is no more room, whoever takes up most gives way.

use std::collections::BTreeMap;
use std::time::Duration;

use proofs::PeerKey;
use proofs::codec::{decode, encode, encoded_len};
use proofs::registry::Bundle;

use crate::runtime::{Tick, ms};
use crate::storage::archive::{Pieces, Volume};
use crate::wire::archive::Parcel;

const PARCELS_MAX: usize = 1024;
const WAIT: Duration = ms(10_000);

struct Waiting {
    from: PeerKey,
    came: Tick,
    bytes: usize,
    parcel: Packed,
}

/// A parcel whose pieces stay encoded, since a liar's may take eight times as much once decoded.
pub struct Packed {
    pub volume: Volume,
    pub first: u32,
    pieces: Vec<u8>,
}

impl Packed {
    pub fn pieces(&self) -> Option<Pieces> {
        decode(&self.pieces).ok()
    }
}

/// Oldest first.
#[derive(Default)]
pub struct Parcels(Vec<Waiting>);

impl Parcels {
    /// Keeps all within `room` bytes, and one parcel more.
    pub fn add(&mut self, now: Tick, from: PeerKey, parcel: Parcel, room: usize) {
        // Each counts for its part of the room at least, which also bounds their number.
        let bytes = encoded_len(&parcel).max(room / PARCELS_MAX);
        let mut senders = BTreeMap::from([(from, 0)]);
        self.0.iter().for_each(|each| *senders.entry(each.from).or_default() += each.bytes);
        while senders.values().sum::<usize>() >= room {
            let taken = |sender: &PeerKey| senders[sender] + if *sender == from { bytes } else { 0 };
            let heaviest = senders.keys().copied().max_by_key(|sender| (taken(sender), *sender == from));
            let others = heaviest.filter(|heaviest| *heaviest != from);
            let Some(place) = self.0.iter().rposition(|each| Some(each.from) == others) else { return };
            let dropped = self.0.remove(place);
            senders.entry(dropped.from).and_modify(|taken| *taken -= dropped.bytes);
        }
        let Parcel { volume, first, pieces } = parcel;
        let parcel = Packed { volume, first, pieces: encode(&pieces) };
        self.0.push(Waiting { from, came: now, bytes, parcel });
    }

    /// Takes out all that belong to `bundle`.
    pub fn take(&mut self, bundle: Bundle) -> impl Iterator<Item = Packed> {
        self.0.extract_if(.., move |each| each.parcel.volume.bundle == bundle).map(|each| each.parcel)
    }

    pub fn expire(&mut self, now: Tick, slowness: u32) {
        self.0.retain(|each| now.since(each.came) < WAIT * slowness);
    }
}

#[cfg(test)]
mod tests {
    use proofs::{Epoch, Height, Shard};

    use super::*;

    #[test]
    fn a_flood_of_parcels_keeps_out_no_other_senders() {
        let mut parcels = Parcels::default();
        for (sender, count) in [(1, 2 * PARCELS_MAX), (2, 100), (1, 2 * PARCELS_MAX)] {
            let volume = Volume {
                vault: Shard(0),
                bundle: Bundle::Epoch(Epoch(sender.into())),
                assignment: Height(0),
            };
            let parcel = Parcel { volume, first: 0, pieces: Default::default() };
            (0..count)
                .for_each(|_| parcels.add(Tick::default(), PeerKey([sender; 32]), parcel.clone(), 2 << 20));
        }
        let counts = [1, 2].map(|epoch| parcels.take(Bundle::Epoch(Epoch(epoch))).count());
        assert_eq!(counts, [PARCELS_MAX - 100, 100]);
    }
}
