//! An archivist's volumes. Each is a file of sealed pages that only grows, and a small file that says where each is.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use proofs::codec::{decode, encode};
use proofs::registry::Bundle;
use proofs::{Epoch, FederationId, Height, Shard};
use protocol::storage::archive::{Disk, Page, Volume};

use crate::Files;
use crate::checksum::{seal, unseal};

/// A line of an index: an offset and a length.
const LINE_BYTES: u64 = 12;
const PAGE_BYTES_MAX: u32 = 256 << 20;

pub struct Volumes {
    files: Arc<dyn Files>,
    federation: FederationId,
    /// Where the next page of each goes.
    ends: Mutex<BTreeMap<Volume, u64>>,
    failed_reads: AtomicU64,
}

/// A pre-recovery epoch has two lines for each item, and any other bundle one.
fn line(volume: Volume, page: Page) -> u64 {
    let each = if let Bundle::PreRecovery(_) = volume.bundle { 2 } else { 1 };
    let number = match page {
        Page::Manifest => 0,
        Page::Stripe(first) => each * u64::from(first) + 1,
        Page::Block(item) => each * u64::from(item) + 2,
    };
    LINE_BYTES * number
}

impl Volumes {
    pub fn open(files: Arc<dyn Files>, federation: FederationId) -> io::Result<Self> {
        let volumes = Self { files, federation, ends: Mutex::default(), failed_reads: AtomicU64::new(0) };
        for name in volumes.files.names()? {
            if let Some(volume) = volumes.parse(name.strip_suffix(".index").unwrap_or(&name)) {
                volumes.ends.lock().insert(volume, volumes.files.len(&volumes.names(volume)[0])?);
            }
        }
        Ok(volumes)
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
        self.ends.lock().values().sum()
    }

    fn vaults(&self) -> Vec<Shard> {
        let mut vaults: Vec<_> = self.ends.lock().keys().map(|volume| volume.vault).collect();
        vaults.dedup();
        vaults
    }

    fn volumes(&self, vault: Shard, only: Option<Bundle>) -> Vec<Volume> {
        let first = Volume { vault, bundle: only.unwrap_or(Bundle::Epoch(Epoch(0))), assignment: Height(0) };
        let is_wanted =
            |volume: &Volume| volume.vault == vault && only.is_none_or(|only| only == volume.bundle);
        self.ends.lock().range(first..).map(|(volume, _)| *volume).take_while(is_wanted).collect()
    }

    fn read(&self, volume: Volume, page: Page) -> Option<Vec<u8>> {
        let [file, index] = self.names(volume);
        let (offset, len): (u64, u32) =
            decode(&self.read_file(&index, line(volume, page), LINE_BYTES)?).ok()?;
        let mut sealed = self.read_file(&file, offset, len.min(PAGE_BYTES_MAX).into())?;
        // A length that has grown would pass while its page is the last, and never again.
        (sealed.len() == len as usize).then_some(())?;
        sealed.truncate(unseal(&encode(&(self.federation, volume, page)), &sealed)?.len());
        Some(sealed)
    }

    fn failed_reads(&self) -> u64 {
        self.failed_reads.load(Ordering::SeqCst)
    }

    fn write(&self, volume: Volume, page: Page, bytes: Vec<u8>) -> io::Result<()> {
        let ([file, index], sealed) =
            (self.names(volume), seal(&encode(&(self.federation, volume, page)), bytes));
        let offset = {
            let mut ends = self.ends.lock();
            let end = ends.entry(volume).or_default();
            std::mem::replace(end, *end + sealed.len() as u64)
        };
        // A full disk is tried again and again, and must not leave a gap each time.
        self.files
            .write(&file, offset, &sealed)
            .inspect_err(|_| _ = self.ends.lock().insert(volume, offset))?;
        self.files.write(&index, line(volume, page), &encode(&(offset, sealed.len() as u32)))
    }

    fn sync(&self, volume: Volume) -> io::Result<()> {
        self.names(volume).iter().try_for_each(|name| self.files.sync(name))?;
        self.files.sync_names()
    }

    fn remove(&self, volume: Volume) -> io::Result<()> {
        self.names(volume).iter().try_for_each(|name| self.files.remove(name))?;
        self.ends.lock().remove(&volume);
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
            let read = |item| (volumes.read(volume, Page::Block(item)), volumes.failed_reads());
            assert_eq!(read(1), (None, 0));
            volumes.write(volume, Page::Block(1), vec![7]).unwrap();
            assert_eq!([0, 1, 2].map(read), [(None, 0), (Some(vec![7]), 0), (None, 0)]);
            // A link to itself cannot be opened.
            let path = dir.path().join(&volumes.names(volume)[nth]);
            std::fs::remove_file(&path).unwrap();
            std::os::unix::fs::symlink(&path, &path).unwrap();
            assert_eq!(read(1), (None, 1));
        }
    }

    #[test]
    fn a_length_that_has_grown_spoils_the_last_page_at_once() {
        let (disk, federation) = (Simulated::default(), FederationId(proofs::Hash::ZERO));
        let volumes = Volumes::open(Arc::new(disk.clone()), federation).unwrap();
        let volume = Volume { vault: Shard(0), bundle: Bundle::Epoch(Epoch(1)), assignment: Height(9) };
        volumes.write(volume, Page::Manifest, vec![7]).unwrap();
        assert_eq!(volumes.read(volume, Page::Manifest), Some(vec![7]));
        disk.write(&volumes.names(volume)[1], 9, &[1]).unwrap();
        assert_eq!(volumes.read(volume, Page::Manifest), None);
    }
}
