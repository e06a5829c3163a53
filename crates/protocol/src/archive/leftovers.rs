//! A peer's volumes of pre-recovery epochs whose assignments are gone.
//!
//! The log may let a holder go that has a block which no one else does: it has only reports, and a bounded list of
//! assignments. So until a quorum holds such an epoch whole, its volume is freed only if others on the same disk have all
//! of it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use proofs::codec::decode;
use proofs::seats::Seats;

use super::disk::partly_repaired;
use crate::storage::archive::{Disk, Pieces, Segment, Volume};

/// The pieces that a volume has of each item, and whether they are in a stripe. Those stand in for no repaired ones,
/// since a stripe has a blank for a block that was given up as lost. An item with none has its header alone.
type Stock = BTreeMap<(u32, bool), Seats>;

/// Frees each of `volumes` that adds nothing to the rest. All are of one pre-recovery epoch, which has so many `items`.
pub(super) fn thin(disk: &dyn Disk, volumes: &[Volume], items: u32) -> io::Result<()> {
    let failed_before = disk.failed_reads();
    let mut stocks = BTreeMap::from_iter(volumes.iter().map(|it| (*it, stock(disk, *it, items))));
    let has_manifest = |volume: &&Volume| disk.read(**volume, Segment::Manifest).is_some();
    let catalogued = BTreeSet::from_iter(volumes.iter().filter(has_manifest));
    if disk.failed_reads() != failed_before {
        return Err(io::Error::other("a read of the disk has failed"));
    }
    for volume in volumes {
        let own = stocks.remove(volume).unwrap_or_default();
        let is_held = |(item, seats): (_, &Seats)| {
            let others = stocks.values().filter_map(|other| other.get(item).copied());
            let all = others.reduce(|all, each| all.iter().chain(each.iter()).collect());
            all.is_some_and(|all| all & *seats == *seats)
        };
        // One that shows nothing may be out of reach for a while.
        if !own.is_empty()
            && own.iter().all(is_held)
            && (!catalogued.contains(volume) || stocks.keys().any(|other| catalogued.contains(other)))
        {
            stocks.keys().try_for_each(|other| disk.sync(*other))?;
            disk.remove(*volume)?;
        } else {
            stocks.insert(*volume, own);
        }
    }
    Ok(())
}

fn stock(disk: &dyn Disk, volume: Volume, items: u32) -> Stock {
    let (mut stock, has_manifest) = (Stock::new(), disk.read(volume, Segment::Manifest).is_some());
    for item in 0..items {
        let stripe = disk.read(volume, Segment::Stripe(item));
        // Those pieces have no headers, so they stand in for no others.
        if stripe.is_some() && !has_manifest {
            return Stock::new();
        }
        let stripe = stripe.and_then(|page| decode::<Pieces>(&page).ok()).into_iter().flatten();
        let alone = partly_repaired(disk, volume, item).map(|(_, share)| ((item, false), share));
        for (key, share) in stripe.map(|(nth, share)| ((item + u32::from(nth), true), share)).chain(alone) {
            *stock.entry(key).or_default() |= share.seats();
        }
    }
    stock
}

#[cfg(test)]
mod tests {
    use std::ops::Range;
    use std::sync::Mutex;
    use std::sync::atomic::{AtomicU64, Ordering};

    use fixtures::{found, settings};
    use proofs::bundle::BLANK;
    use proofs::codec::encode;
    use proofs::pieces::Coded;
    use proofs::registry::Bundle;
    use proofs::{CertifiedHeader, Height, Shard};

    use super::*;

    /// An item, and the places whose pieces are kept.
    type Kept = (u32, Range<usize>);

    /// A volume that lists this item has the contents instead, and those places' pieces of a blank for item 0.
    const FILED: u32 = 9;

    /// What each volume has repaired. Reads of item 3 fail.
    struct PartialRepairs(Mutex<BTreeMap<Volume, Vec<Kept>>>, AtomicU64);

    impl Disk for PartialRepairs {
        fn bytes(&self) -> u64 {
            0
        }

        fn vaults(&self) -> Vec<Shard> {
            Vec::new()
        }

        fn volumes(&self, _: Shard, _: Option<Bundle>) -> Vec<Volume> {
            self.0.lock().unwrap().keys().copied().collect()
        }

        fn read(&self, volume: Volume, page: Segment) -> Option<Vec<u8>> {
            let kept = self.0.lock().unwrap()[&volume].clone();
            if let Some((_, places)) = kept.iter().find(|(item, _)| *item == FILED) {
                let stripe = encode(&Pieces::first_of([(0, BLANK.share(places.clone().collect()))]));
                return matches!(page, Segment::Manifest | Segment::Stripe(0)).then_some(stripe);
            }
            let (item, places) = kept.into_iter().find(|(item, _)| page == Segment::Block(*item))?;
            self.1.fetch_add((item == 3).into(), Ordering::SeqCst);
            let header = CertifiedHeader::genesis(&found(&[(1, 1)], settings()));
            (item != 3).then(|| encode(&(header.leaf(), Coded::new(vec![7; 99]).share(places.collect()))))
        }

        fn failed_reads(&self) -> u64 {
            self.1.load(Ordering::SeqCst)
        }

        fn write(&self, _: Volume, _: Segment, _: Vec<u8>) -> io::Result<()> {
            unreachable!("nothing is moved")
        }

        fn sync(&self, _: Volume) -> io::Result<()> {
            Ok(())
        }

        fn remove(&self, volume: Volume) -> io::Result<()> {
            self.0.lock().unwrap().remove(&volume);
            Ok(())
        }
    }

    /// Which of `volumes` are left.
    fn left(volumes: &[&[Kept]]) -> Vec<u64> {
        let volume = |assignment| Volume {
            vault: Shard(0),
            bundle: Bundle::PreRecovery(0),
            assignment: Height(assignment),
        };
        let all = (0..).map(volume).zip(volumes.iter().map(|pages| pages.to_vec()));
        let disk = PartialRepairs(Mutex::new(all.collect()), AtomicU64::new(0));
        _ = thin(&disk, &disk.volumes(Shard(0), None), 4);
        disk.volumes(Shard(0), None).iter().map(|volume| volume.assignment.0).collect()
    }

    #[test]
    fn a_volume_is_freed_only_if_the_rest_are_seen_to_have_all_of_it() {
        assert_eq!(left(&[&[(0, 0..4)], &[(0, 0..4)], &[(0, 0..4)]]), [2]);
        assert_eq!(left(&[&[(0, 1..3)], &[(0, 0..2)], &[(0, 2..4)]]), [1, 2]);
        assert_eq!(left(&[&[(0, 0..4), (1, 0..4)], &[(0, 0..4), (1, 0..0)]]), [0]);
        assert_eq!(left(&[&[(0, 0..4), (1, 0..0)], &[(0, 0..4), (2, 0..4)]]), [0, 1]);
        assert_eq!(left(&[&[], &[(0, 0..4)]]), [0, 1]);
        assert_eq!(left(&[&[(0, 0..4), (3, 0..4)], &[(0, 0..4)]]), [0, 1]);
    }

    /// A block that the recovery gave up as lost is filed as a blank, and may still be repaired.
    #[test]
    fn the_pieces_of_a_blank_do_not_stand_in_for_those_of_a_block() {
        assert_eq!(left(&[&[(0, 0..4)], &[(FILED, 0..4)]]), [0, 1]);
        assert_eq!(left(&[&[(FILED, 0..4)], &[(FILED, 0..4)]]), [1]);
    }
}
