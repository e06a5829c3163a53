//! Handing over what is left of a pre-recovery epoch that no quorum holds whole.
//!
//! A holder gives its headers and pieces, as they are, to the vault's archivists that have failed to rebuild those
//! blocks. Nothing needs rebuilding before the holder leaves, and pieces from holders that are never up together still
//! add up. Genesis proves each remnant, so the holder needs no assignment, no entry in the registry and no enrolled
//! key.
//!
//! A block is handed over once a quorum of places has either rebuilt it or synced the holder's pieces. At least 68 of
//! those places are honest, so either they hold 68 pieces of their own or one of them has all that the holder had.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use proofs::codec::{List, encode};
use proofs::pieces::{PIECES_NEEDED, Share};
use proofs::registry::{Bundle, Missing};
use proofs::seats::Seats;
use proofs::{CertifiedHeader, Genesis, Height, Leaf};

use super::disk::partly_repaired;
use super::pre_recovery::{Leaves, Part, Trail};
use crate::storage::archive::{Disk, Segment, Volume, check_room};
use crate::wire::archive::{Handover, Remnant, Wants};
use crate::wire::{Answer, Cannot};

/// A revoked holder is a stranger to the archivists, and a stranger's message may have 1 MiB.
const REMNANT_BYTES_MAX: usize = 512 << 10;
/// A page cannot grow, so each remnant of a block goes in another volume. Only the first can come without a new piece.
const LAYERS: u64 = PIECES_NEEDED as u64 + 1;

/// What an archivist has been handed in one vault since it started: the pieces of each block that it has synced.
/// Only jobs take the lock, which also keeps two of them from writing the same page.
#[derive(Clone, Default)]
pub struct Remnants(Arc<Mutex<BTreeMap<Height, Seats>>>);

/// All that a job needs to answer a [`Handover`].
pub struct Receiver<'a> {
    pub genesis: &'a Genesis,
    pub disk: &'a dyn Disk,
    pub remnants: &'a Remnants,
    /// What the assignment that is asked has sought in vain, and what the recovery gave up as lost.
    pub missing: &'a Missing,
    pub bytes_max: u64,
}

impl Handover {
    pub fn volume(&self) -> Volume {
        let (Self::Wants(volume) | Self::Keep(volume, _)) = self;
        *volume
    }

    /// An enrolled peer's message may have 64 MiB, and a job that waits would hold all of that.
    pub(super) fn is_oversized(&self) -> bool {
        !borsh::object_length(self).is_ok_and(|bytes| bytes <= 2 * REMNANT_BYTES_MAX)
    }
}

impl Volume {
    /// Remnants belong to no assignment, so their volumes are numbered down from a height that no log reaches.
    fn layers(self) -> impl Iterator<Item = Self> {
        (0..LAYERS).map(move |layer| Self { assignment: Height(u64::MAX - layer), ..self })
    }

    pub(super) fn has_remnants(&self) -> bool {
        self.assignment.0 > u64::MAX - LAYERS
    }
}

impl Remnant {
    /// Cuts a holder's `shares` of the last block on `path` into remnants that each fit a message. There is at least one.
    pub fn cut(path: Vec<Leaf>, shares: &[Share]) -> Vec<Self> {
        let body = path.last().filter(|leaf| leaf.header.transactions > 0).map(|leaf| leaf.header.body);
        let (mut parts, mut taken) = (Vec::new(), Seats::default());
        for (body, share) in body.into_iter().flat_map(|body| shares.iter().map(move |share| (body, share))) {
            let pieces_max = (REMNANT_BYTES_MAX * PIECES_NEEDED / (body.len as usize).max(1)).max(1);
            if share.check(body).is_ok() {
                let new = Vec::from_iter(share.seats().iter().filter(|seat| taken.insert(*seat)));
                parts
                    .extend(new.chunks(pieces_max).filter_map(|it| share.only(it.iter().copied().collect())));
            }
        }
        parts.resize_with(parts.len().max(1), Share::default);
        let path = List::first_of(path);
        parts.into_iter().map(|share| Self { path: path.clone(), share }).collect()
    }

    /// Whether this adds to what an archivist `has` of the block, as its [`Wants`] put it.
    pub fn adds_to(&self, has: Option<Seats>) -> bool {
        has.is_none_or(|has| has.count() < PIECES_NEEDED && has & self.share.seats() != self.share.seats())
    }

    /// The block's header, if genesis proves the header and the header proves the pieces.
    fn check(&self, genesis: &Genesis) -> Option<CertifiedHeader> {
        let (known, height) = (&mut Leaves::default(), self.path.last()?.header.height);
        let mut trail = Trail::new(genesis, known, height, Part::Header)?;
        self.path.iter().try_for_each(|leaf| trail.step(known, leaf.clone())).ok()?;
        let header = trail.header()?.clone();
        (self.share == Share::default() || self.share.check(header.body).is_ok()).then_some(header)
    }
}

impl Remnants {
    fn lock(&self) -> MutexGuard<'_, BTreeMap<Height, Seats>> {
        self.0.lock().expect("no job has panicked")
    }

    /// Frees any of the vault's volumes.
    pub(super) fn remove(&self, disk: &dyn Disk, volume: Volume) -> io::Result<()> {
        let mut synced = self.lock();
        synced.retain(|_, _| !volume.has_remnants());
        disk.remove(volume)
    }
}

impl Receiver<'_> {
    pub fn answer(&self, query: Handover) -> Answer {
        match query {
            Handover::Wants(_) => Answer::Wants(self.wants()),
            Handover::Keep(volume, remnant) => {
                let Some((header, item)) = self.locate(volume, &remnant) else {
                    return Answer::Cannot(Cannot::NotHeld);
                };
                self.keep((volume, item), &header, &remnant).map(|()| Answer::Kept).unwrap_or_else(|error| {
                    tracing::debug!("pieces of old block {} cannot be kept here ({error})", header.height);
                    Answer::Cannot(Cannot::Busy)
                })
            }
        }
    }

    fn wants(&self) -> Wants {
        let synced = self.remnants.lock();
        let want = |(height, has_header): (Height, bool)| {
            (height, synced.get(&height).copied().or(has_header.then(Seats::default)))
        };
        List::first_of(self.missing.blocks().map(want))
    }

    /// The header of a true `remnant` of `volume`'s epoch, and which of the epoch's items that block is.
    fn locate(&self, volume: Volume, remnant: &Remnant) -> Option<(CertifiedHeader, u32)> {
        let (header, former) = (remnant.check(self.genesis)?, self.genesis.pre_recovery_epochs());
        let number =
            former.with(header.height).filter(|number| volume.bundle == Bundle::PreRecovery(*number))?;
        let item = header.height.since(*former.heights(number)?.start()) as u32;
        Some((header, item))
    }

    fn keep(&self, (volume, item): (Volume, u32), header: &CertifiedHeader, new: &Remnant) -> io::Result<()> {
        let (disk, mut synced) = (self.disk, self.remnants.lock());
        if !self.missing.includes(header.height) || !new.adds_to(synced.get(&header.height).copied()) {
            return Ok(());
        }
        let failed_before = disk.failed_reads();
        let kept = |layer| Some((layer, partly_repaired(disk, layer, item)?.1.seats()));
        let mut pages = BTreeMap::from_iter(volume.layers().filter_map(kept));
        if disk.failed_reads() != failed_before {
            return Err(io::Error::other("a read of the disk has failed"));
        }
        let all = |pages: &BTreeMap<_, Seats>| Seats::from_iter(pages.values().flat_map(|it| it.iter()));
        let had = all(&pages);
        if new.adds_to((!pages.is_empty()).then_some(had)) {
            let lacked = new.share.seats().iter().filter(|seat| !had.contains(*seat));
            let share =
                new.share.only(lacked.take(PIECES_NEEDED - had.count()).collect()).unwrap_or_default();
            let page = encode(&(header.leaf(), &share));
            check_room(disk, self.bytes_max.saturating_sub(page.len() as u64))?;
            let layer = volume.layers().find(|layer| !pages.contains_key(layer));
            let layer = layer.ok_or_else(|| io::Error::other("every volume of remnants has a page of it"))?;
            disk.write(layer, Segment::Block(item), page)?;
            pages.insert(layer, share.seats());
        }
        // The pages that were there may be from a job that failed before its sync.
        pages.keys().try_for_each(|layer| disk.sync(*layer))?;
        synced.insert(header.height, all(&pages));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;
    use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

    use fixtures::recovered;
    use proofs::Shard;
    use proofs::pieces::{Coded, Gathered};

    use super::*;

    const POST: Volume = Volume { vault: Shard(0), bundle: Bundle::PreRecovery(0), assignment: Height(3) };

    /// Each volume's one page, and whether it is synced.
    #[derive(Default)]
    struct Pages {
        pages: Mutex<BTreeMap<Volume, (Vec<u8>, bool)>>,
        fails_to_sync: AtomicBool,
        fails_to_read: AtomicBool,
        failed_reads: AtomicU64,
    }

    impl Disk for Pages {
        fn bytes(&self) -> u64 {
            self.pages.lock().unwrap().values().map(|(page, _)| page.len() as u64).sum()
        }

        fn vaults(&self) -> Vec<Shard> {
            vec![POST.vault]
        }

        fn volumes(&self, _: Shard, _: Option<Bundle>) -> Vec<Volume> {
            self.pages.lock().unwrap().keys().copied().collect()
        }

        fn read(&self, volume: Volume, page: Segment) -> Option<Vec<u8>> {
            assert_eq!(page, Segment::Block(1));
            let fails = self.fails_to_read.load(SeqCst);
            self.failed_reads.fetch_add(fails.into(), SeqCst);
            Some(self.pages.lock().unwrap().get(&volume).filter(|_| !fails)?.0.clone())
        }

        fn failed_reads(&self) -> u64 {
            self.failed_reads.load(SeqCst)
        }

        fn write(&self, volume: Volume, _: Segment, bytes: Vec<u8>) -> io::Result<()> {
            assert!(self.pages.lock().unwrap().insert(volume, (bytes, false)).is_none(), "a page is lost");
            Ok(())
        }

        fn sync(&self, volume: Volume) -> io::Result<()> {
            if self.fails_to_sync.load(SeqCst) {
                return Err(io::Error::other("the sync failed"));
            }
            self.pages.lock().unwrap().get_mut(&volume).unwrap().1 = true;
            Ok(())
        }

        fn remove(&self, volume: Volume) -> io::Result<()> {
            self.pages.lock().unwrap().remove(&volume);
            Ok(())
        }
    }

    /// An archivist that has sought block 1 in vain.
    struct Successor {
        old: (Arc<Genesis>, Leaf, Coded),
        disk: Pages,
        remnants: Remnants,
        missing: Missing,
        bytes_max: u64,
    }

    impl Successor {
        fn new() -> Self {
            let ((disk, remnants), missing) = (Default::default(), Missing::of([(Height(1), false)]));
            Self { old: recovered(8, 1), disk, remnants, missing, bytes_max: u64::MAX }
        }

        fn receiver(&self) -> Receiver<'_> {
            let Self { old: (genesis, ..), disk, remnants, missing, bytes_max } = self;
            Receiver { genesis, disk, remnants, missing, bytes_max: *bytes_max }
        }

        fn remnant(&self, places: Range<usize>) -> Remnant {
            Remnant::cut(vec![self.old.1.clone()], &[self.old.2.share(places.collect())]).remove(0)
        }

        fn takes(&self, remnant: Remnant) -> bool {
            matches!(self.receiver().answer(Handover::Keep(POST, remnant.into())), Answer::Kept)
        }

        fn keeps(&self, places: Range<usize>) -> bool {
            self.takes(self.remnant(places))
        }

        /// How many pieces it says that it has, if it has the header.
        fn says(&self) -> Option<usize> {
            self.receiver().wants()[0].1.map(|seats| seats.count())
        }

        fn after_a_power_cut(&mut self) -> Vec<Share> {
            self.disk.pages.lock().unwrap().retain(|_, (_, is_synced)| *is_synced);
            self.remnants = Remnants::default();
            POST.layers().filter_map(|layer| Some(partly_repaired(&self.disk, layer, 1)?.1)).collect()
        }
    }

    /// Each holder repeats the pieces of all before it, as one would that wanted to fill the disk.
    #[test]
    fn pieces_that_come_one_at_a_time_add_up_to_the_block_and_none_is_stored_twice() {
        let mut successor = Successor::new();
        for count in 0..60 {
            assert!(successor.keeps(0..count) && successor.keeps(count.saturating_sub(1)..count));
            assert_eq!(successor.says(), Some(count.min(PIECES_NEEDED)));
            successor.after_a_power_cut();
        }
        let (shares, mut gathered) = (successor.after_a_power_cut(), Gathered::new(successor.old.2.coding()));
        assert_eq!(shares.iter().map(|share| share.seats().count()).sum::<usize>(), PIECES_NEEDED);
        shares.into_iter().for_each(|share| _ = gathered.add(share));
        assert_eq!(Coded::new(gathered.rebuild().unwrap()).coding(), successor.old.2.coding());
    }

    #[test]
    fn an_archivist_stores_no_more_pieces_than_rebuild_the_block() {
        let mut successor = Successor::new();
        assert!(successor.keeps(0..49) && successor.keeps(49..99));
        assert_eq!(
            Vec::from_iter(successor.after_a_power_cut().iter().map(|it| it.seats().count())),
            [49, 1]
        );
    }

    #[test]
    fn no_damaged_remnant_is_kept() {
        let successor = Successor::new();
        assert!(fixtures::damaged(&successor.remnant(7..8)).all(|remnant| !successor.takes(remnant)));
        let elsewhere = Volume { bundle: Bundle::PreRecovery(1), ..POST };
        let answer = successor.receiver().answer(Handover::Keep(elsewhere, successor.remnant(7..8).into()));
        assert!(matches!(answer, Answer::Cannot(_)) && successor.disk.bytes() == 0);
    }

    #[test]
    fn an_archivist_stores_no_remnant_of_a_block_that_it_has_rebuilt() {
        let successor = Successor { missing: Missing::of([(Height(0), false)]), ..Successor::new() };
        assert!(successor.keeps(0..9) && successor.disk.bytes() == 0);
    }

    #[test]
    fn an_archivist_does_not_say_that_it_has_kept_what_it_could_not_store() {
        let mut successor = Successor { bytes_max: 100, ..Successor::new() };
        assert_eq!((successor.keeps(0..9), successor.says()), (false, None));
        (successor.bytes_max, successor.disk.fails_to_sync) = (u64::MAX, true.into());
        assert_eq!((successor.keeps(0..9), successor.says()), (false, None));
        (successor.disk.fails_to_sync, successor.disk.fails_to_read) = (false.into(), true.into());
        assert_eq!((successor.keeps(9..12), successor.says()), (false, None));
        successor.disk.fails_to_read = false.into();
        assert_eq!((successor.keeps(0..9), successor.says()), (true, Some(9)));
        assert_eq!(successor.after_a_power_cut(), [successor.old.2.share((0..9).collect())]);
    }

    #[test]
    fn remnants_that_have_been_freed_are_wanted_again() {
        let successor = Successor::new();
        assert!(successor.keeps(0..9));
        successor.remnants.remove(&successor.disk, POST.layers().next().unwrap()).unwrap();
        assert_eq!(successor.says(), None);
    }

    #[test]
    fn a_large_block_is_cut_into_remnants_that_a_stranger_may_send() {
        let (mut leaf, coded) = (recovered(8, 1).1, Coded::new(vec![7; 12 << 20]));
        leaf.header.body = coded.coding();
        let remnants = Remnant::cut(vec![leaf; 65], &[0..30, 20..45].map(|it| coded.share(it.collect())));
        assert!(
            remnants.iter().all(|it| encode(it).len() < 1 << 20 && it.share.check(coded.coding()).is_ok())
        );
        assert!(remnants.iter().flat_map(|it| it.share.seats().iter()).eq(0..45));
        let uncut = Remnant { share: coded.share((0..5).collect()), ..remnants[0].clone() };
        let is_oversized = |remnant: &Remnant| Handover::Keep(POST, remnant.clone().into()).is_oversized();
        assert!(is_oversized(&uncut) && !remnants.iter().any(is_oversized));
    }
}
