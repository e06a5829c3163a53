//! An archivist's volumes. Each is a file of sealed pages that only grows, and a small file that says where each is.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use proofs::codec::{decode, encode};
use proofs::registry::Bundle;
use proofs::{Epoch, FederationId, Height, Shard};
use protocol::storage::archive::{Disk, Segment, Volume};

use crate::Files;
use crate::checksum::{seal, unseal};

/// A line of an index: an offset and a length.
const LINE_BYTES: u64 = 12;
const PAGE_BYTES_MAX: u32 = 256 << 20;

pub struct Volumes {
    files: Arc<dyn Files>,
    federation: FederationId,
    known: Mutex<BTreeMap<Volume, Known>>,
    suspects: Mutex<BTreeSet<Volume>>,
    failed_reads: AtomicU64,
}

#[derive(Default)]
struct Known {
    /// Where the next page goes.
    end: u64,
    /// The least lengths that the file and its index should have.
    lens: [u64; 2],
    /// Whether a page has failed to be read since the last write. One that no one repairs is suspected only once.
    has_bad_page: bool,
}

/// A pre-recovery epoch has two lines for each item, and any other bundle one.
fn line(volume: Volume, page: Segment) -> u64 {
    let each = if let Bundle::PreRecovery(_) = volume.bundle { 2 } else { 1 };
    let number = match page {
        Segment::Manifest => 0,
        Segment::Stripe(first) => each * u64::from(first) + 1,
        Segment::Block(item) => each * u64::from(item) + 2,
    };
    LINE_BYTES * number
}

impl Volumes {
    pub fn open(files: Arc<dyn Files>, federation: FederationId) -> io::Result<Self> {
        let (known, suspects, failed_reads) = Default::default();
        let volumes = Self { files, federation, known, suspects, failed_reads };
        let names = volumes.files.names()?;
        let found =
            names.iter().filter_map(|name| volumes.parse(name.strip_suffix(".index").unwrap_or(name)));
        for volume in BTreeSet::from_iter(found) {
            let lens = volumes.lens(volume)?;
            volumes.known.lock().insert(volume, Known { end: lens[0], lens, has_bad_page: false });
        }
        Ok(volumes)
    }

    fn lens(&self, volume: Volume) -> io::Result<[u64; 2]> {
        let [file, index] = self.names(volume);
        Ok([self.files.len(&file)?, self.files.len(&index)?])
    }

    /// Suspects `volume` if one of its files is shorter than it was.
    fn measure(&self, volume: Volume) -> io::Result<()> {
        let Some(least) = self.known.lock().get(&volume).map(|known| known.lens) else { return Ok(()) };
        let lens = self.lens(volume)?;
        if (lens[0] < least[0] || lens[1] < least[1])
            && let Some(known) = self.known.lock().get_mut(&volume).filter(|known| known.lens == least)
        {
            (known.end, known.lens) = (lens[0], lens);
            self.suspects.lock().insert(volume);
        }
        Ok(())
    }

    /// The page that `line` of the index leads to.
    fn read_by(&self, line: &[u8], volume: Volume, page: Segment) -> Option<Vec<u8>> {
        let (offset, len): (u64, u32) = decode(line).ok()?;
        let mut sealed = self.read_file(&self.names(volume)[0], offset, len.min(PAGE_BYTES_MAX).into())?;
        // A length that has grown would pass while its page is the last, and never again.
        (sealed.len() == len as usize).then_some(())?;
        sealed.truncate(unseal(&encode(&(self.federation, volume, page)), &sealed)?.len());
        Some(sealed)
    }

    /// Reads one of the folder's files, and counts an error.
    pub fn read_file(&self, name: &str, offset: u64, len: u64) -> Option<Vec<u8>> {
        let read = self.files.read(name, offset, len);
        read.inspect_err(|_| _ = self.failed_reads.fetch_add(1, Ordering::SeqCst)).ok()
    }

    /// Names start with the federation's, so that one which is recovered leaves its predecessor's history alone.
    fn names(&self, Volume { vault, bundle, assignment }: Volume) -> [String; 2] {
        let name = match bundle {
            Bundle::Epoch(epoch) => {
                format!("archive-{:?}-{vault}-epoch-{epoch}-{assignment}", self.federation.0)
            }
            Bundle::Snapshot(_, since) => {
                format!("archive-{:?}-{vault}-snapshot-{since}-{assignment}", self.federation.0)
            }
            Bundle::PreRecovery(number) => {
                format!("archive-{:?}-{vault}-former-{number}-{assignment}", self.federation.0)
            }
        };
        [name.clone(), name + ".index"]
    }

    fn parse(&self, name: &str) -> Option<Volume> {
        let [_, _, vault, kind, number, assignment] = Vec::from_iter(name.split('-'))[..] else {
            return None;
        };
        let vault = Shard(vault.parse().ok()?);
        let bundle = match kind {
            "epoch" => Bundle::Epoch(Epoch(number.parse().ok()?)),
            "former" => Bundle::PreRecovery(number.parse().ok()?),
            _ => Bundle::Snapshot(vault, Height(number.parse().ok()?)),
        };
        Some(Volume { vault, bundle, assignment: Height(assignment.parse().ok()?) })
            .filter(|volume| self.names(*volume)[0] == name)
    }
}

impl Disk for Volumes {
    fn bytes(&self) -> u64 {
        self.known.lock().values().map(|known| known.end).sum()
    }

    fn vaults(&self) -> Vec<Shard> {
        let mut vaults: Vec<_> = self.known.lock().keys().map(|volume| volume.vault).collect();
        vaults.dedup();
        vaults
    }

    fn volumes(&self, vault: Shard, only: Option<Bundle>) -> Vec<Volume> {
        let first = Volume { vault, bundle: only.unwrap_or(Bundle::Epoch(Epoch(0))), assignment: Height(0) };
        let is_wanted =
            |volume: &Volume| volume.vault == vault && only.is_none_or(|only| only == volume.bundle);
        self.known.lock().range(first..).map(|(volume, _)| *volume).take_while(is_wanted).collect()
    }

    fn read(&self, volume: Volume, page: Segment) -> Option<Vec<u8>> {
        let line = self.read_file(&self.names(volume)[1], line(volume, page), LINE_BYTES);
        if line.as_ref().is_some_and(|line| line.iter().all(|byte| *byte == 0)) {
            return None;
        }
        let bytes = line.and_then(|line| self.read_by(&line, volume, page));
        if bytes.is_none()
            && let Some(known) = self.known.lock().get_mut(&volume)
            && !std::mem::replace(&mut known.has_bad_page, true)
        {
            self.suspects.lock().insert(volume);
        }
        bytes
    }

    fn take_stock(&self) {
        let all = Vec::from_iter(self.known.lock().keys().copied());
        // An error shows no loss, and the volume is measured again next time.
        all.into_iter().for_each(|volume| _ = self.measure(volume));
    }

    fn take_suspects(&self) -> Vec<Volume> {
        std::mem::take(&mut *self.suspects.lock()).into_iter().collect()
    }

    fn failed_reads(&self) -> u64 {
        self.failed_reads.load(Ordering::SeqCst)
    }

    fn write(&self, volume: Volume, page: Segment, bytes: Vec<u8>) -> io::Result<()> {
        let ([file, index], sealed) =
            (self.names(volume), seal(&encode(&(self.federation, volume, page)), bytes));
        // To write at the old end of a file that has gone would hide the loss.
        self.measure(volume)?;
        let (offset, end) = {
            let mut all = self.known.lock();
            let end = &mut all.entry(volume).or_default().end;
            (std::mem::replace(end, *end + sealed.len() as u64), *end)
        };
        // A full disk is tried again and again, and must not leave a gap each time.
        self.files
            .write(&file, offset, &sealed)
            .inspect_err(|_| self.known.lock().entry(volume).or_default().end = offset)?;
        let line = line(volume, page);
        self.files.write(&index, line, &encode(&(offset, sealed.len() as u32)))?;
        if let Some(Known { lens, has_bad_page, .. }) = self.known.lock().get_mut(&volume) {
            (*lens, *has_bad_page) = ([lens[0].max(end), lens[1].max(line + LINE_BYTES)], false);
        }
        Ok(())
    }

    fn sync(&self, volume: Volume) -> io::Result<()> {
        self.measure(volume)?;
        self.names(volume).iter().try_for_each(|name| self.files.sync(name))?;
        self.files.sync_names()
    }

    fn remove(&self, volume: Volume) -> io::Result<()> {
        self.names(volume).iter().try_for_each(|name| self.files.remove(name))?;
        self.known.lock().remove(&volume);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Directory, Simulated};

    #[test]
    fn a_read_that_fails_is_told_from_a_page_that_is_not_there() {
        let volume = Volume { vault: Shard(0), bundle: Bundle::PreRecovery(0), assignment: Height(9) };
        for nth in 0..2 {
            let (dir, federation) = (tempfile::tempdir().unwrap(), FederationId(proofs::Hash::ZERO));
            let volumes = Volumes::open(Arc::new(Directory(dir.path().into())), federation).unwrap();
            let read = |item| (volumes.read(volume, Segment::Block(item)), volumes.failed_reads());
            assert_eq!(read(1), (None, 0));
            volumes.write(volume, Segment::Block(1), vec![7]).unwrap();
            assert_eq!([0, 1, 2].map(read), [(None, 0), (Some(vec![7]), 0), (None, 0)]);
            // A link to itself cannot be opened.
            let path = dir.path().join(&volumes.names(volume)[nth]);
            std::fs::remove_file(&path).unwrap();
            std::os::unix::fs::symlink(&path, &path).unwrap();
            assert_eq!(read(1), (None, 1));
        }
    }

    #[test]
    fn a_volume_that_has_lost_a_file_is_suspected_once_whatever_comes_upon_it() {
        let volume = Volume { vault: Shard(0), bundle: Bundle::Epoch(Epoch(1)), assignment: Height(9) };
        let finders: [&dyn Fn(&Volumes); 3] = [
            &|volumes| volumes.take_stock(),
            &|volumes| volumes.write(volume, Segment::Stripe(0), vec![7]).unwrap(),
            &|volumes| volumes.sync(volume).unwrap(),
        ];
        for (find, nth) in finders.into_iter().flat_map(|find| [(find, 0), (find, 1)]) {
            let disk = Simulated::default();
            let volumes = Volumes::open(Arc::new(disk.clone()), FederationId(proofs::Hash::ZERO)).unwrap();
            volumes.write(volume, Segment::Manifest, vec![7]).unwrap();
            disk.remove(&volumes.names(volume)[nth]).unwrap();
            for expected in [vec![volume], Vec::new()] {
                find(&volumes);
                assert_eq!(volumes.take_suspects(), expected);
            }
        }
    }

    #[test]
    fn a_length_that_has_grown_spoils_the_last_page_at_once() {
        let (disk, federation) = (Simulated::default(), FederationId(proofs::Hash::ZERO));
        let volumes = Volumes::open(Arc::new(disk.clone()), federation).unwrap();
        let volume = Volume { vault: Shard(0), bundle: Bundle::Epoch(Epoch(1)), assignment: Height(9) };
        volumes.write(volume, Segment::Manifest, vec![7]).unwrap();
        assert_eq!(volumes.read(volume, Segment::Manifest), Some(vec![7]));
        disk.write(&volumes.names(volume)[1], 9, &[1]).unwrap();
        assert_eq!(volumes.read(volume, Segment::Manifest), None);
    }
}
