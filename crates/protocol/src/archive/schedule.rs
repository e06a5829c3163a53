//! When each stripe of a new epoch is archived, so that the work is even and no slow repairer's stripe is sent twice.
//!
//! The epoch is on its seats' disks meanwhile, so nothing hurries. The schedule counts in blocks: all archivists work out
//! the same one without a message, and it slows down when the log does.

use std::collections::BTreeMap;

use proofs::bundle::Catalog;
use proofs::pieces::PIECES_NEEDED;
use proofs::pool::Pool;
use proofs::registry::Bundle;
use proofs::seats::SEATS;
use proofs::settings::Settings;
use proofs::{Height, PeerKey};

use super::pace::{settling_blocks, stripe_bytes};

/// In a shorter epoch a repairer's turn would last under 4 s, and a distant peer's tip may be older than that.
const EPOCH_BLOCKS_MIN: u64 = 200;

pub struct Schedule {
    /// By each stripe's first item. Left out are the stripes whose first turn had passed when this peer began.
    due: BTreeMap<u32, Height>,
    turn_blocks: u64,
    /// The members that hold enough seats in every round to rebuild the epoch from their own disks.
    self_sufficient: Vec<PeerKey>,
}

impl Schedule {
    /// For a peer that begins at `tip`. Only a long epoch has one.
    ///
    /// The stripes fall due over half of the next epoch, and each repairer has a tenth. So a stripe whose three repairers
    /// all fail still has over an eighth of an epoch before it is overdue.
    pub fn of(settings: Settings, catalog: &Catalog, tip: Height) -> Option<Self> {
        let (Bundle::Epoch(epoch), Some(pool)) = (catalog.bundle(), catalog.pool()) else { return None };
        (settings.epoch_blocks >= EPOCH_BLOCKS_MIN).then_some(())?;
        let start = settings.closing(epoch).plus(if pool.is_large() { settling_blocks(settings) } else { 0 });
        let (span_blocks, turn_blocks) = (settings.epoch_blocks / 2, settings.epoch_blocks / 10);
        let (bytes, mut bytes_before, mut due) = (catalog.bytes().max(1), 0, BTreeMap::new());
        for items in catalog.stripes() {
            let at = start.plus(span_blocks * bytes_before / bytes);
            due.extend((tip < at.plus(turn_blocks)).then_some((items.start, at)));
            bytes_before += stripe_bytes(catalog, items) as u64;
        }
        Some(Self { due, turn_blocks, self_sufficient: self_sufficient(pool) })
    }

    /// Whether this peer began in time for the stripe that starts with item `first`.
    pub fn covers(&self, first: u32) -> bool {
        self.due.contains_key(&first)
    }

    /// How many repairers have had their turn at a stripe that this covers, once the stripe is due.
    pub fn turn(&self, first: u32, tip: Height) -> Option<u8> {
        let due = self.due.get(&first).filter(|due| **due <= tip)?;
        Some((tip.since(*due) / self.turn_blocks).try_into().unwrap_or(u8::MAX))
    }

    /// When the repairer whose turn it is should have sent its last parcel, which leaves a third of the turn for the way.
    pub fn sent_by(&self, first: u32, tip: Height) -> Option<Height> {
        let turns_before = u64::from(self.turn(first, tip)?);
        Some(self.due.get(&first)?.plus(turns_before * self.turn_blocks + self.turn_blocks * 2 / 3))
    }

    /// Whether `peer` rebuilds its own pieces, and is sent none. Each of four equal voters does.
    pub fn is_self_sufficient(&self, peer: &PeerKey) -> bool {
        self.self_sufficient.contains(peer)
    }
}

fn self_sufficient(pool: &Pool) -> Vec<PeerKey> {
    let sole_holder = |seat| pool.crew(seat).min().filter(|first| pool.crew(seat).all(|it| it == *first));
    let mut seats = BTreeMap::<_, usize>::new();
    (0..SEATS).filter_map(sole_holder).for_each(|member| *seats.entry(member).or_default() += 1);
    seats.retain(|_, count| *count >= PIECES_NEEDED);
    seats.into_keys().map(|member| pool.member(member).contact.key).collect()
}
