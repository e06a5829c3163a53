//! One file of entries, which is read back whole or not at all.
//!
//! ```text
//! label  the format, its version and the federation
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
use proofs::{FederationId, codec};

use crate::Files;
use crate::checksum::{CHECKSUM_BYTES, seal, unseal};

const NAME: &str = "journal";
const NEXT: &str = "journal.next";
/// Kept for whoever wants to know what went wrong.
const DAMAGED: &str = "journal.damaged";

const MAGIC: [u8; 18] = *b"harborline journal";
/// Covers the block store too.
const VERSION: u16 = proofs::version::WAL;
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

    /// Whose WAL is there, if one of this version is and its label is undamaged.
    pub fn federation_of(files: &dyn Files) -> io::Result<Option<FederationId>> {
        Ok(match read_label(&files.read(NAME, 0, LABEL_BYTES as u64)?) {
            Some((MAGIC, VERSION, found)) => Some(found),
            _ => None,
        })
    }

    /// Returns the entries too: none if the WAL was missing or damaged, or if `decode` refuses one.
    pub fn open<T>(
        files: Arc<dyn Files>,
        federation: FederationId,
        decode: impl Fn(&[u8]) -> Option<T>,
    ) -> Result<(Self, Vec<T>), CannotOpen> {
        let bytes = files.read(NAME, 0, u64::MAX)?;
        let mut wal = Self { files, federation, len: 0, unwritten: Vec::new(), synced_len: 0, next_mark: 0 };
        let found = if wal.check_label(&bytes)? { parse(&bytes, decode) } else { None };
        let Some((entries, len)) = found else {
            if !bytes.is_empty() {
                tracing::error!("the journal is damaged, so this peer starts as if it had none");
                wal.files.rename(NAME, DAMAGED)?;
            }
            wal.replace([])?;
            return Ok((wal, Vec::new()));
        };
        wal.len = len;
        // The other mark may be the only good one.
        wal.next_mark = usize::from(read_mark(&bytes, 1) < read_mark(&bytes, 0));
        // What follows a torn entry must not come back, and what outlived the process may not be durable yet.
        wal.files.truncate(NAME, len)?;
        wal.files.sync_names()?;
        wal.sync()?;
        Ok((wal, entries))
    }

    /// Says whether the label is undamaged.
    fn check_label(&self, bytes: &[u8]) -> Result<bool, CannotOpen> {
        match read_label(bytes) {
            Some((MAGIC, VERSION, found)) if self.federation == found => Ok(true),
            Some((MAGIC, VERSION, _)) => Err(CannotOpen::OtherFederation),
            Some((MAGIC, version, _)) if version > VERSION => Err(CannotOpen::TooNew(version)),
            Some((MAGIC, version, _)) => Err(CannotOpen::TooOld(version)),
            _ => Ok(false),
        }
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
        let label = seal(b"label", codec::encode(&(MAGIC, VERSION, self.federation)));
        self.files.write(NEXT, 0, &[label, mark(self.len), mark(self.len)].concat())?;
        self.files.sync(NEXT)?;
        self.files.rename(NEXT, NAME)?;
        self.synced_len = self.len;
        self.files.sync_names()
    }
}

/// The entries and where they end, unless there is damage.
fn parse<T>(bytes: &[u8], decode: impl Fn(&[u8]) -> Option<T>) -> Option<(Vec<T>, u64)> {
    let synced_len = read_mark(bytes, 0).max(read_mark(bytes, 1))?;
    let entry_at = |offset: usize| {
        let (len, rest) = bytes.get(offset..)?.split_first_chunk()?;
        unseal(&(offset as u64).to_le_bytes(), rest.get(..u32::from_le_bytes(*len) as usize)?)
    };
    let (mut entries, mut offset) = (Vec::new(), ENTRIES_AT);
    while let Some(entry) = entry_at(offset) {
        entries.push(decode(entry)?);
        offset += 4 + entry.len() + CHECKSUM_BYTES;
    }
    (offset as u64 >= synced_len).then_some((entries, offset as u64))
}

#[cfg(test)]
mod tests {
    use proofs::Hash;

    use super::*;
    use crate::Simulated;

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
        relabel(VERSION + 1, 0).unwrap();
        assert!(matches!(open(&disk), Err(CannotOpen::TooNew(4))));
        relabel(VERSION - 1, 0).unwrap();
        assert!(matches!(open(&disk), Err(CannotOpen::TooOld(2))));
        relabel(VERSION, 0).unwrap();
        assert_eq!(open(&disk).unwrap().1.len(), 3);
    }

    #[test]
    fn the_format_is_pinned() {
        let digest = blake3::hash(&written().read(NAME, 0, u64::MAX).unwrap());
        assert_eq!(&digest.to_hex()[..16], "04c1bb8590b8a234");
    }
}
