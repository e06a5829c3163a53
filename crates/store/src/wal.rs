//! One file of entries, which is read back whole or not at all.
//!
//! ```text
//! label  the format, its version, which covers the block store too, and the federation
//! marks  two lengths at which the file was synced, overwritten in turn
//! entry  a length, then that many bytes with their checksum
//! entry  ...
//! ```
//!
//! A bad entry past the marks was torn by a crash before anyone relied on it, and is dropped. A bad entry before
//! them may have been a vote that was sent, so the WAL is damaged. Without marks the two would look alike.
//! The last mark may be lost in a power cut, and then it is the [`crate::note`] that tells them apart.

use std::io;
use std::sync::Arc;

use borsh::BorshSerialize;
use proofs::{FederationId, Protocol, codec, version};

use crate::Files;
use crate::checksum::{CHECKSUM_BYTES, seal, unseal};
use crate::files::{damaged_names, set_aside};

const NAME: &str = "journal";
const NEXT: &str = "journal.next";

const MAGIC: [u8; 18] = *b"harborline journal";
const LABEL_BYTES: usize = MAGIC.len() + 2 + 32 + CHECKSUM_BYTES;
const MARK_BYTES: usize = 8 + CHECKSUM_BYTES;
const ENTRIES_AT: usize = LABEL_BYTES + 2 * MARK_BYTES;

#[derive(Debug, thiserror::Error)]
pub enum CannotOpen {
    #[error("it holds the data of another federation: use that federation's genesis file, or another folder")]
    OtherFederation,
    #[error("it is in version {0} of the format, which is too new for this program: upgrade it")]
    TooNew(u16),
    #[error(
        "its journal has a sound entry that this program cannot read, so a newer one wrote it: upgrade it"
    )]
    UnknownEntry,
    #[error(
        "it is in version {0} of the format, which this program no longer reads: remove it, and it is fetched again"
    )]
    TooOld(u16),
    #[error("it already has a journal, and only an empty folder can be a founder's")]
    NotEmpty,
    #[error(transparent)]
    Disk(#[from] io::Error),
}

pub struct Wal {
    files: Arc<dyn Files>,
    federation: FederationId,
    version: u16,
    /// Where `unwritten` goes.
    len: u64,
    unwritten: Vec<u8>,
    synced_len: u64,
    next_mark: usize,
}

fn mark(len: u64) -> Vec<u8> {
    seal(b"mark", len.to_le_bytes().into())
}

fn read_label(wal: &[u8]) -> Option<([u8; MAGIC.len()], u16, FederationId)> {
    codec::decode(unseal(b"label", wal.get(..LABEL_BYTES)?)?).ok()
}

fn read_mark(wal: &[u8], which: usize) -> Option<u64> {
    codec::decode(unseal(b"mark", wal.get(LABEL_BYTES..ENTRIES_AT)?.chunks(MARK_BYTES).nth(which)?)?).ok()
}

impl Wal {
    pub fn exists(files: &dyn Files) -> io::Result<bool> {
        Ok(files.len(NAME)? > 0)
    }

    pub fn check_reads(files: &dyn Files) -> io::Result<()> {
        files.read(NAME, 0, u64::MAX).map(drop)
    }

    /// Has the next [`Self::open`] find no WAL, as it does after it has found a damaged one.
    pub fn set_aside(files: &dyn Files) -> io::Result<()> {
        set_aside(files, NAME).and_then(|_| files.sync_names())
    }

    /// Whose WAL is there, if one of a known version is and its label is undamaged.
    pub fn federation_of(files: &dyn Files) -> io::Result<Option<FederationId>> {
        Ok(match read_label(&files.read(NAME, 0, LABEL_BYTES as u64)?) {
            Some((MAGIC, version, found)) if check_version(version).is_ok() => Some(found),
            _ => None,
        })
    }

    /// Returns the entries too: none if the WAL was missing or damaged. Fails if `decode` refuses one.
    pub fn open<T>(
        files: Arc<dyn Files>,
        federation: FederationId,
        decode: impl Fn(&[u8]) -> Option<T>,
    ) -> Result<(Self, Vec<T>), CannotOpen> {
        let bytes = files.read(NAME, 0, u64::MAX)?;
        let labelled = check_label(&bytes, federation)?;
        let version = labelled.unwrap_or(version::wal(Protocol::V1));
        let mut wal =
            Self { files, federation, version, len: 0, unwritten: Vec::new(), synced_len: 0, next_mark: 0 };
        let Some((entries, len)) = labelled.and_then(|_| parse(&bytes)) else {
            if !bytes.is_empty() {
                let kept = set_aside(&*wal.files, NAME)?;
                tracing::error!(
                    "the journal is damaged, so this peer starts as if it had none. It is kept as {kept}"
                );
            }
            wal.replace([])?;
            return Ok((wal, Vec::new()));
        };
        let entries =
            entries.into_iter().map(decode).collect::<Option<_>>().ok_or(CannotOpen::UnknownEntry)?;
        wal.len = len;
        // The other mark may be the only good one.
        wal.next_mark = usize::from(read_mark(&bytes, 1) < read_mark(&bytes, 0));
        // What follows a torn entry must not come back, and what outlived the process may not be durable yet.
        wal.files.truncate(NAME, len)?;
        wal.files.sync_names()?;
        wal.sync()?;
        Ok((wal, entries))
    }

    /// Shows `visit` each entry that can still be read in the WALs that were set aside as damaged.
    pub fn visit_damaged(files: &dyn Files, mut visit: impl FnMut(&[u8])) -> io::Result<()> {
        let names = files.names()?;
        for name in damaged_names(NAME).take_while(|name| names.contains(name)) {
            frames(&files.read(&name, 0, u64::MAX)?).flatten().for_each(&mut visit);
        }
        Ok(())
    }

    pub fn version(&self) -> u16 {
        self.version
    }

    /// Gives the WAL at least `version`. After a crash it has the old label or the new, with all that was synced.
    pub fn raise_version(&mut self, version: u16) -> io::Result<()> {
        if version <= self.version {
            return Ok(());
        }
        self.sync()?;
        let bytes = self.files.read(NAME, 0, u64::MAX)?;
        let (entries, _) = parse(&bytes).ok_or_else(|| io::Error::other("the journal is damaged"))?;
        self.version = version;
        self.replace(entries.into_iter().map(<[u8]>::to_vec))
    }

    /// Encodes an entry with room for its length and checksum. A buffer that grew to a snapshot's size would touch up to
    /// three times the memory.
    pub fn encode(entry: &impl BorshSerialize) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(size_of::<u32>() + codec::encoded_len(entry) + CHECKSUM_BYTES);
        entry.serialize(&mut bytes).expect("a vector takes any bytes");
        bytes
    }

    pub fn append(&mut self, entry: Vec<u8>) {
        let offset = self.len + self.unwritten.len() as u64;
        let mut sealed = seal(&offset.to_le_bytes(), entry);
        sealed.splice(..0, u32::try_from(sealed.len()).expect("an entry is under 4 GiB").to_le_bytes());
        // A snapshot is written alone, and a copy of it would be tens of megabytes.
        if self.unwritten.is_empty() {
            self.unwritten = sealed;
        } else {
            self.unwritten.extend_from_slice(&sealed);
        }
    }

    /// After this, what was appended survives the process, though not yet the machine.
    pub fn write(&mut self) -> io::Result<()> {
        self.write_to(NAME)
    }

    fn write_to(&mut self, name: &str) -> io::Result<()> {
        let bytes = std::mem::take(&mut self.unwritten);
        if !bytes.is_empty() {
            self.files.write(name, self.len, &bytes)?;
            self.len += bytes.len() as u64;
        }
        Ok(())
    }

    pub fn sync(&mut self) -> io::Result<()> {
        self.write()?;
        if self.synced_len < self.len {
            self.files.sync(NAME)?;
            self.synced_len = self.len;
            // Written only now, or it could reach the disk before what it vouches for. The next sync covers it.
            self.files.write(NAME, (LABEL_BYTES + self.next_mark * MARK_BYTES) as u64, &mark(self.len))?;
            self.next_mark ^= 1;
        }
        Ok(())
    }

    /// After a crash the WAL is either what it was, or `entries`.
    pub fn replace(&mut self, entries: impl IntoIterator<Item = Vec<u8>>) -> io::Result<()> {
        (self.len, self.unwritten) = (ENTRIES_AT as u64, Vec::new());
        self.files.truncate(NEXT, 0)?;
        for entry in entries {
            self.append(entry);
            self.write_to(NEXT)?;
        }
        let label = seal(b"label", codec::encode(&(MAGIC, self.version, self.federation)));
        self.files.write(NEXT, 0, &[label, mark(self.len), mark(self.len)].concat())?;
        self.files.sync(NEXT)?;
        self.files.rename(NEXT, NAME)?;
        self.synced_len = self.len;
        self.files.sync_names()
    }
}

fn check_version(version: u16) -> Result<u16, CannotOpen> {
    match version {
        _ if version > version::wal(Protocol::known()) => Err(CannotOpen::TooNew(version)),
        _ if version < version::wal(Protocol::V1) => Err(CannotOpen::TooOld(version)),
        _ => Ok(version),
    }
}

/// The version in the label, unless that is damaged.
fn check_label(bytes: &[u8], federation: FederationId) -> Result<Option<u16>, CannotOpen> {
    let Some((MAGIC, version, found)) = read_label(bytes) else { return Ok(None) };
    let version = check_version(version)?;
    if found == federation { Ok(Some(version)) } else { Err(CannotOpen::OtherFederation) }
}

/// Each entry that the lengths lead to, or `None` if its checksum fails.
fn frames(bytes: &[u8]) -> impl Iterator<Item = Option<&[u8]>> {
    let mut offset = ENTRIES_AT;
    std::iter::from_fn(move || {
        let (len, rest) = bytes.get(offset..)?.split_first_chunk()?;
        let sealed = rest.get(..u32::from_le_bytes(*len) as usize)?;
        let entry = unseal(&(offset as u64).to_le_bytes(), sealed);
        offset += len.len() + sealed.len();
        Some(entry)
    })
}

/// The entries and where they end, unless there is damage.
fn parse(bytes: &[u8]) -> Option<(Vec<&[u8]>, u64)> {
    let synced_len = read_mark(bytes, 0).max(read_mark(bytes, 1))?;
    let entries = Vec::from_iter(frames(bytes).map_while(|entry| entry));
    let len =
        entries.iter().fold(ENTRIES_AT, |len, entry| len + size_of::<u32>() + entry.len() + CHECKSUM_BYTES);
    (len as u64 >= synced_len).then_some((entries, len as u64))
}

#[cfg(test)]
mod tests {
    use proofs::Hash;

    use super::*;
    use crate::Simulated;

    const DAMAGED: &str = "journal.damaged";
    const VERSION: u16 = 3;

    fn open(disk: &Simulated) -> Result<(Wal, Vec<Vec<u8>>), CannotOpen> {
        Wal::open(Arc::new(disk.clone()), FederationId(Hash::ZERO), |entry| Some(entry.to_vec()))
    }

    /// Two entries that were synced one at a time, and a third that was only written.
    fn written() -> Simulated {
        let disk = Simulated::default();
        let (mut wal, _) = open(&disk).unwrap();
        for vote in ["notarize", "certify"] {
            wal.append(vote.into());
            wal.sync().unwrap();
        }
        wal.append("skip".into());
        wal.write().unwrap();
        disk
    }

    const SYNCED_BYTES: u64 = (ENTRIES_AT + 2 * (4 + CHECKSUM_BYTES) + 15) as u64;

    #[test]
    fn a_flipped_bit_in_what_was_synced_is_never_taken_for_a_torn_tail() {
        for bit in 0..8 * written().len(NAME).unwrap() {
            let (disk, offset) = (written(), bit / 8);
            disk.write(NAME, offset, &[disk.read(NAME, offset, 1).unwrap()[0] ^ 1 << (bit % 8)]).unwrap();
            let expected = match offset {
                SYNCED_BYTES.. => 2,
                _ if (LABEL_BYTES..ENTRIES_AT).contains(&(offset as usize)) => 3,
                _ => 0,
            };
            assert_eq!(open(&disk).unwrap().1.len(), expected, "bit {bit}");
            assert_eq!(disk.len(DAMAGED).unwrap() > 0, expected == 0);
        }
    }

    #[test]
    fn a_journal_cut_short_is_torn_only_past_its_last_sync() {
        for len in 0..written().len(NAME).unwrap() {
            let disk = written();
            disk.truncate(NAME, len).unwrap();
            assert_eq!(open(&disk).unwrap().1.len(), if len < SYNCED_BYTES { 0 } else { 2 });
        }
    }

    #[test]
    fn what_followed_a_torn_entry_never_comes_back() {
        let disk = written();
        let (mut wal, _) = open(&disk).unwrap();
        let torn = disk.len(NAME).unwrap();
        ["torn", "stale"].into_iter().for_each(|entry| wal.append(entry.into()));
        wal.write().unwrap();
        disk.write(NAME, torn, &[0; 8]).unwrap();
        let (mut wal, _) = open(&disk).unwrap();
        wal.append("anew".into());
        wal.sync().unwrap();
        assert_eq!(open(&disk).unwrap().1.last().unwrap(), b"anew");
    }

    #[test]
    fn another_federation_or_version_is_refused_and_left_alone() {
        let disk = written();
        let relabel =
            |version, id| disk.write(NAME, 0, &seal(b"label", codec::encode(&(MAGIC, version, [id; 32]))));
        relabel(VERSION, 1u8).unwrap();
        assert!(matches!(open(&disk), Err(CannotOpen::OtherFederation)));
        let too_new = version::wal(Protocol::NEWEST) + 1;
        relabel(too_new, 0).unwrap();
        assert!(matches!(open(&disk), Err(CannotOpen::TooNew(found)) if found == too_new));
        relabel(VERSION - 1, 0).unwrap();
        assert!(matches!(open(&disk), Err(CannotOpen::TooOld(2))));
        relabel(VERSION, 0).unwrap();
        assert_eq!(open(&disk).unwrap().1.len(), 3);
    }

    #[test]
    fn a_sound_entry_that_cannot_be_decoded_is_not_taken_for_damage() {
        let disk = written();
        let opened = Wal::open(Arc::new(disk.clone()), FederationId(Hash::ZERO), |_| None::<()>);
        assert!(matches!(opened, Err(CannotOpen::UnknownEntry)));
        assert_eq!(open(&disk).unwrap().1.len(), 3);
    }

    #[test]
    fn the_format_is_pinned() {
        let digest = blake3::hash(&written().read(NAME, 0, u64::MAX).unwrap());
        assert_eq!(&digest.to_hex()[..16], "04c1bb8590b8a234");
    }
}
