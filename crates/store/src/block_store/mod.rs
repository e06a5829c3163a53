//! Headers, rosters, pieces and a few states of the ledger, found on disk without an index in memory.
//!
//! Each range of heights, or of epochs, has a file of sealed items and a small file that says where each is.
//! Both only grow, so no crash can harm what was synced, and a flipped bit costs one item. A reader believes
//! only the item's checksum, and so needs no lock against the writer. A file that is shorter than it was, or
//! has more items that fail their checksums, is reported as a loss.

mod scrub;
mod states;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use proofs::pieces::Share;
use proofs::pool::Roster;
use proofs::{BlockId, CertifiedHeader, Epoch, FederationId, Hash, Height, Leaf, codec};
use protocol::Stored;
use protocol::ledger::StateTransfer;
use protocol::storage::archive::Disk as _;
use protocol::storage::{BlockStore, BlockStoreItem};

use crate::archive::Volumes;
use crate::checksum::{CHECKSUM_BYTES, seal, unseal};
use crate::{Files, spares};

const RANGE: u64 = 1024;
const ROSTER_RANGE: u64 = 16;
/// The heights of the headers that were persisted after a gap. It only grows, since a crash may take the newest.
const LANDING: &str = "landing";
const ITEM_BYTES_MAX: u32 = 1 << 30;

#[derive(Clone, Copy, BorshSerialize)]
pub enum Title {
    Header(Height),
    Roster(Epoch),
    Share(BlockId),
    /// The ledger's state at some height in the range with this number.
    State(u64),
}

/// A line of an index.
#[derive(BorshSerialize, BorshDeserialize)]
struct IndexLine {
    title: [u8; 4],
    len: u32,
    offset: u64,
}

const PLACE_BYTES: usize = 16;

impl Title {
    pub fn of(item: &BlockStoreItem) -> Self {
        match item {
            BlockStoreItem::Header(sealed) | BlockStoreItem::UncheckedHeader(sealed) => {
                Self::Header(sealed.leaf.header.height)
            }
            BlockStoreItem::Roster(roster) => Self::Roster(roster.epoch),
            BlockStoreItem::Share(leaf, _) => Self::Share(leaf.id()),
        }
    }

    fn file(self) -> String {
        match self {
            Self::Header(height) | Self::Share(BlockId { height, .. }) => {
                format!("blocks-{}", height.0 / RANGE)
            }
            Self::State(range) => format!("blocks-{range}"),
            Self::Roster(epoch) => format!("rosters-{}", u64::from(epoch.0) / ROSTER_RANGE),
        }
    }
}

fn index_of(file: &str) -> String {
    format!("{file}.index")
}

/// The ranges of a `series` that have a file among `names`.
fn ranges_of(names: &[String], series: &str) -> BTreeSet<u64> {
    names.iter().filter_map(|name| name.strip_prefix(series)?.parse().ok()).collect()
}

pub struct Reader {
    pub files: Arc<dyn Files>,
    pub federation: FederationId,
    tip: AtomicU64,
    /// The greatest height of any pieces that were put. It may be above the tip.
    last_share: AtomicU64,
    /// The least lengths that each file and its index should have. It is held while they are measured.
    lens: Mutex<BTreeMap<String, [u64; 2]>>,
    /// The lengths that each was left with when it was last found too short.
    cuts: Mutex<BTreeMap<String, [u64; 2]>>,
    has_lost: AtomicBool,
    /// The range whose file was last given a state or seen to have one, unless something has been lost since.
    has_state_in: Mutex<Option<u64>>,
    scrub: Mutex<scrub::Scrub>,
    archive: Volumes,
    /// With whether there are more, which could not be opened.
    pub retired: OnceLock<(Vec<Stored>, bool)>,
}

impl Reader {
    fn digest(&self, title: Title) -> [u8; 32] {
        Hash::of("shelved", &(self.federation, title)).0
    }

    fn note_loss(&self) {
        *self.has_state_in.lock() = None;
        self.has_lost.store(true, Ordering::Release);
    }

    /// The lengths of `file` and its index. Notes a loss if either is shorter than it was.
    fn measure(&self, file: &str) -> io::Result<[u64; 2]> {
        let mut known = self.lens.lock();
        let lens = [self.files.len(file)?, self.files.len(&index_of(file))?];
        if let Some(least) = known.get_mut(file).filter(|least| lens[0] < least[0] || lens[1] < least[1]) {
            tracing::warn!(
                "{file} or its index has gone or was cut short, so this peer fetches what it held again"
            );
            *least = lens;
            self.cuts.lock().insert(file.to_owned(), lens);
            self.note_loss();
        }
        Ok(lens)
    }

    /// The items of `file` whose lines are `wanted`, newest first and still sealed.
    fn items(&self, file: String, wanted: impl Fn(&[u8]) -> bool) -> impl Iterator<Item = Vec<u8>> {
        let mut index = self.archive.read_file(&index_of(&file), 0, u64::MAX).unwrap_or_default();
        // A torn line is read as the next write will leave it, or its item could be missing now and there later.
        index.resize(index.len().next_multiple_of(PLACE_BYTES), 0);
        (0..index.len()).step_by(PLACE_BYTES).rev().filter_map(move |start| {
            let line = Some(&index[start..start + PLACE_BYTES]).filter(|line| wanted(line))?;
            let place = codec::decode::<IndexLine>(line).ok().filter(|place| place.len <= ITEM_BYTES_MAX)?;
            let sealed = self.archive.read_file(&file, place.offset, place.len.into())?;
            // A length that has grown would still give the file's last item, but only until another follows it.
            Some(sealed).filter(|sealed| sealed.len() == place.len as usize)
        })
    }

    fn find(&self, title: Title) -> Option<BlockStoreItem> {
        let digest = self.digest(title);
        let mut items = self.items(title.file(), |line| line[..4] == digest[..4]);
        items.find_map(|sealed| codec::decode(unseal(&digest, &sealed)?).ok())
    }
}

impl BlockStore for Reader {
    fn tip(&self) -> Height {
        Height(self.tip.load(Ordering::Acquire))
    }

    fn stretches(&self) -> Vec<RangeInclusive<Height>> {
        let Ok(names) = self.files.names() else { return vec![Height(0)..=self.tip()] };
        let ranges =
            ranges_of(&names, "blocks-").into_iter().take_while(|range| *range <= self.tip().0 / RANGE);
        ranges
            .map(|range| Height(range * RANGE)..=Height(range * RANGE + RANGE - 1).min(self.tip()))
            .collect()
    }

    fn certified(&self, height: Height) -> Option<CertifiedHeader> {
        match self.find(Title::Header(height))? {
            BlockStoreItem::Header(sealed) => Some(CertifiedHeader::trust(*sealed)),
            BlockStoreItem::UncheckedHeader(claim) => Some(CertifiedHeader::trust_leaf(*claim)),
            _ => None,
        }
    }

    fn roster(&self, epoch: Epoch) -> Option<Roster> {
        if let BlockStoreItem::Roster(roster) = self.find(Title::Roster(epoch))? {
            Some(*roster)
        } else {
            None
        }
    }

    fn take_stock(&self) {
        let all = Vec::from_iter(self.lens.lock().keys().cloned());
        // An error shows no loss, and the file is measured again next time.
        all.iter().for_each(|file| _ = self.measure(file));
        _ = self.scrub.lock().step(self);
        self.archive.take_stock();
    }

    fn take_loss(&self) -> Option<Height> {
        let last = || self.tip().max(Height(self.last_share.load(Ordering::Acquire)));
        self.has_lost.swap(false, Ordering::AcqRel).then(last)
    }

    fn archive(&self) -> &dyn protocol::storage::archive::Disk {
        &self.archive
    }

    fn spare_snapshots(&self) -> Vec<StateTransfer> {
        self.states().into_iter().chain(spares::read(&*self.files, self.federation)).collect()
    }

    fn retired(&self) -> &[Stored] {
        self.retired.get().map_or(&[], |(opened, _)| opened)
    }

    fn has_unopened(&self) -> bool {
        self.retired.get().is_some_and(|(_, has_unopened)| *has_unopened)
    }

    fn share(&self, block: BlockId) -> Option<(Leaf, Share)> {
        if let BlockStoreItem::Share(leaf, share) = self.find(Title::Share(block))? {
            Some((*leaf, share))
        } else {
            None
        }
    }

    fn may_have_share(&self, heights: RangeInclusive<Height>) -> bool {
        let ranges = heights.start().0 / RANGE..=heights.end().0 / RANGE;
        let files = ranges.map(|range| Title::Header(Height(range * RANGE)).file());
        // A checksum rests on a title, which is not known here. So a damaged share may count.
        files.flat_map(|file| self.items(file, |_| true)).any(|sealed| {
            let item = codec::decode(&sealed[..sealed.len().saturating_sub(CHECKSUM_BYTES)]);
            matches!(item, Ok(BlockStoreItem::Share(leaf, _)) if heights.contains(&leaf.header.height))
        })
    }
}

pub struct Writer {
    pub reader: Arc<Reader>,
    unsynced: BTreeSet<String>,
    has_new_files: bool,
    /// Whether a header has been persisted after a gap since the last sync.
    pub has_landed: bool,
}

impl Writer {
    /// Puts back those of `copies` that a crash took, and makes all that is there durable. The WAL says that the headers
    /// once reached `floor`. A header that cannot be read passes for the log's end, so see [`BlockStore::check_reads`].
    pub fn open(
        files: Arc<dyn Files>,
        federation: FederationId,
        copies: &[BlockStoreItem],
        floor: Height,
    ) -> io::Result<Self> {
        let archive = Volumes::open(files.clone(), federation)?;
        let reader = Arc::new(Reader {
            files: files.clone(),
            federation,
            tip: AtomicU64::new(0),
            last_share: AtomicU64::new(0),
            lens: Mutex::default(),
            cuts: Mutex::default(),
            has_state_in: Mutex::default(),
            has_lost: AtomicBool::new(false),
            scrub: Mutex::default(),
            archive,
            retired: OnceLock::new(),
        });
        let mut writer = Self {
            reader: reader.clone(),
            unsynced: BTreeSet::new(),
            has_new_files: true,
            has_landed: false,
        };
        for item in copies {
            let (title, bytes) = (Title::of(item), codec::encode(item));
            if reader.find(title).is_none_or(|found| codec::encode(&found) != bytes) {
                writer.put(title, bytes)?;
            }
            writer.unsynced.insert(title.file());
        }
        let names = files.names()?;
        let ranges = |series: &str| ranges_of(&names, series);
        // The last files need not be the ones that were written last, if a checkpoint sync was cut short.
        for series in ["blocks-", "rosters-"] {
            writer.unsynced.extend(ranges(series).iter().map(|range| format!("{series}{range}")));
        }
        for file in &writer.unsynced {
            let lens = reader.measure(file)?;
            reader.lens.lock().insert(file.clone(), lens);
        }
        let landings = files.read(LANDING, 0, u64::MAX)?;
        // The last process may have died between noting one and syncing it.
        writer.has_landed = !landings.is_empty();
        let landings =
            landings.chunks_exact(size_of::<Height>()).filter_map(|bytes| codec::decode(bytes).ok());
        // A gap up to the floor is damage, which is mended later.
        let landings = landings.chain([floor, floor.next()]);
        let landing = landings.filter(|landing| reader.header(*landing).is_some()).fold(Height(0), Ord::max);
        // A disk keeps unsynced writes in any order, so the tip is where the first gap is.
        // Far less than a range is ever left unsynced, but pieces may have begun the one after the tip's.
        let tip_by = |last: u64| {
            let mut tip = Height(last.saturating_sub(2) * RANGE).previous().max(landing);
            while reader.header(tip.next()).is_some() {
                tip = tip.next();
            }
            tip
        };
        // A checkpoint sync that was cut short may have left a range that leads to no header.
        let mut tips = ranges("blocks-").into_iter().rev().map(tip_by);
        let tip = tips.find(|tip| reader.header(*tip).is_some()).unwrap_or(Height(0));
        reader.tip.store(tip.0, Ordering::Release);
        writer.sync()?;
        Ok(writer)
    }

    pub fn put(&mut self, title: Title, encoded: Vec<u8>) -> io::Result<()> {
        let (files, file, digest) = (&self.reader.files, title.file(), self.reader.digest(title));
        let (index, sealed) = (index_of(&file), seal(&digest, encoded));
        if let Title::Share(block) = title {
            self.reader.last_share.fetch_max(block.height.0, Ordering::Release);
        }
        let [offset, index_len] = self.reader.measure(&file)?;
        let line = index_len.next_multiple_of(PLACE_BYTES as u64);
        let place = IndexLine { title: std::array::from_fn(|i| digest[i]), len: sealed.len() as u32, offset };
        files.write(&file, offset, &sealed)?;
        files.write(&index, line, &codec::encode(&place))?;
        self.reader
            .lens
            .lock()
            .insert(file.clone(), [offset + sealed.len() as u64, line + PLACE_BYTES as u64]);
        self.has_new_files |= offset == 0 || index_len == 0;
        self.unsynced.insert(file);
        if let Title::Header(height) = title
            && height > Height(self.reader.tip.fetch_max(height.0, Ordering::Release)).next()
        {
            let end = files.len(LANDING)?.next_multiple_of(size_of::<Height>() as u64);
            files.write(LANDING, end, &codec::encode(&height))?;
            self.has_landed = true;
        }
        Ok(())
    }

    /// Drops whole ranges. The last three of blocks stay, since that is where the tip is looked for.
    pub fn prune(&mut self, heights: Range<Height>, epochs: Range<Epoch>) -> io::Result<()> {
        let kept = (self.reader.tip().0 / RANGE).saturating_sub(2);
        let blocks = heights.start.0.div_ceil(RANGE)..(heights.end.0 / RANGE).min(kept);
        let rosters =
            u64::from(epochs.start.0).div_ceil(ROSTER_RANGE)..u64::from(epochs.end.0) / ROSTER_RANGE;
        let is_old = |name: &String| {
            let range = |series| name.trim_end_matches(".index").strip_prefix(series)?.parse::<u64>().ok();
            range("blocks-").is_some_and(|range| blocks.contains(&range))
                || range("rosters-").is_some_and(|range| rosters.contains(&range))
        };
        self.unsynced.retain(|name| !is_old(name));
        self.reader.lens.lock().retain(|name, _| !is_old(name));
        self.reader.cuts.lock().retain(|name, _| !is_old(name));
        let files = &self.reader.files;
        files.names()?.into_iter().filter(is_old).try_for_each(|name| files.remove(&name))
    }

    pub fn sync(&mut self) -> io::Result<()> {
        let files = &self.reader.files;
        for file in std::mem::take(&mut self.unsynced) {
            files.sync(&file)?;
            files.sync(&index_of(&file))?;
        }
        if std::mem::take(&mut self.has_landed) {
            files.sync(LANDING)?;
            self.has_new_files = true;
        }
        if std::mem::take(&mut self.has_new_files) { files.sync_names() } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::Simulated;

    #[test]
    fn a_leap_that_outlived_a_crash_outlives_a_power_cut() {
        let log = fixtures::Log::busy(3);
        for seed in 0..20 {
            let disk = Simulated::default();
            let open = || Writer::open(Arc::new(disk.clone()), log.genesis.id(), &[], Height(0)).unwrap();
            let header = BlockStoreItem::Header(Box::new(log.sealed(3)));
            open().put(Title::of(&header), codec::encode(&header)).unwrap();
            assert_eq!(open().reader.tip(), Height(3));
            disk.lose_power(&mut ChaCha8Rng::seed_from_u64(seed));
            assert_eq!(open().reader.tip(), Height(3));
        }
    }

    #[test]
    fn a_lost_file_is_reported_once_whatever_comes_upon_it_and_a_pruned_one_never() {
        let log = fixtures::Log::busy(1);
        let put = |writer: &mut Writer, height| {
            let mut sealed = log.sealed(1);
            sealed.leaf.header.height = Height(height);
            let header = BlockStoreItem::Header(sealed.into());
            writer.put(Title::of(&header), codec::encode(&header)).unwrap()
        };
        let finders: [&dyn Fn(&mut Writer); 2] =
            [&|writer| writer.reader.take_stock(), &|writer| put(writer, 2)];
        for (find, name) in finders.into_iter().flat_map(|it| [(it, "blocks-0"), (it, "blocks-0.index")]) {
            let disk = Simulated::default();
            let open =
                || Writer::open(Arc::new(disk.clone()), FederationId(Hash::ZERO), &[], Height(0)).unwrap();
            put(&mut open(), 1);
            let mut writer = open();
            put(&mut writer, 4000);
            disk.remove(name).unwrap();
            for expected in [Some(Height(4000)), None] {
                find(&mut writer);
                assert_eq!(writer.reader.take_loss(), expected);
            }
            writer.prune(Height(0)..Height(2000), Epoch(0)..Epoch(0)).unwrap();
            writer.reader.take_stock();
            assert_eq!((disk.len("blocks-0").unwrap(), writer.reader.take_loss()), (0, None));
        }
    }

    #[test]
    fn a_length_that_has_grown_spoils_the_last_item_at_once() {
        let (disk, log) = (Simulated::default(), fixtures::Log::busy(1));
        let mut writer = Writer::open(Arc::new(disk.clone()), log.genesis.id(), &[], Height(0)).unwrap();
        let header = BlockStoreItem::Header(Box::new(log.sealed(1)));
        writer.put(Title::of(&header), codec::encode(&header)).unwrap();
        assert!(writer.reader.header(Height(1)).is_some());
        disk.write("blocks-0.index", 6, &[1]).unwrap();
        assert!(writer.reader.header(Height(1)).is_none());
    }
}
