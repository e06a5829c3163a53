//! A note of the peer's last vote, kept outside its data so that restoring the data does not bring it back.
//!
//! Votes go into the WAL with a *stamp*, which is a hash of them and of the stamp before. The note is one small
//! file that is named after the last stamp, and is renamed before those votes leave. A rename cannot be torn, and a
//! backup that is copied over the folder leaves the newer name in place.
//!
//! The file holds its own [`Birth`], by which a copy is told from the original. It also holds the WAL's
//! *generation*, which rises each time that the WAL is replaced, and with each vote while the note has a second
//! name. A backup of hard links can bring back the note's old name, and an old WAL, but it shares the note's contents.
//!
//! Births are only compared for being the same, so nothing here rests on a clock that goes forward.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use proofs::{FederationId, codec};

use crate::checksum::{CHECKSUM_BYTES, checksum, seal, unseal};
use crate::{Birth, Files};

const NEXT: &str = "next";
const BIRTH_BYTES: u64 = (8 + 2 * 16 + CHECKSUM_BYTES) as u64;
/// In a page of its own, so that a torn write spares the note's birth.
const GENERATION_AT: u64 = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stamp(u128);

impl Stamp {
    /// A founder's, until it votes.
    pub const FIRST: Self = Self(0);

    pub fn after(self, what: &impl BorshSerialize) -> Self {
        Self(u128::from_le_bytes(checksum(&self.0.to_le_bytes(), &codec::encode(what))))
    }

    fn name(self) -> String {
        format!("{:032x}", self.0)
    }

    fn named(name: &str) -> Option<Self> {
        u128::from_str_radix(name, 16).ok().map(Self).filter(|stamp| stamp.name() == name)
    }
}

/// What the note's folder holds.
pub struct Found {
    files: Arc<dyn Files>,
    federation: FederationId,
    /// There is one, unless the folder has been tampered with.
    pub stamps: Vec<Stamp>,
}

/// A note that is in the file that it was first written to.
pub struct VoteNote {
    files: Arc<dyn Files>,
    stamp: Stamp,
}

impl Found {
    pub fn read(files: Arc<dyn Files>, federation: FederationId) -> io::Result<Self> {
        // A rename that outlived the process may not be durable yet.
        files.sync_names()?;
        let stamps = files.names()?.iter().filter_map(|name| Stamp::named(name)).collect();
        Ok(Self { files, federation, stamps })
    }

    /// The birth that a file of this federation's says that it had.
    fn written_birth(&self, stamp: Stamp) -> io::Result<Option<Birth>> {
        let bytes = self.files.read(&stamp.name(), 0, BIRTH_BYTES)?;
        Ok(unseal(&self.federation.0.0, &bytes).and_then(|birth| codec::decode(birth).ok()))
    }

    pub fn original(&self) -> io::Result<Option<VoteNote>> {
        let [stamp] = self.stamps[..] else { return Ok(None) };
        let is_original = self.written_birth(stamp)? == Some(self.files.birth(&stamp.name())?);
        Ok(is_original.then(|| VoteNote { files: self.files.clone(), stamp }))
    }

    /// Whether the peer may have voted in this federation.
    pub fn is_used(&self) -> io::Result<bool> {
        let mut later = self.stamps.iter().filter(|stamp| **stamp != Stamp::FIRST);
        later.try_fold(false, |is_used, stamp| Ok(is_used || self.written_birth(*stamp)?.is_some()))
    }

    /// Writes a new note in place of whatever was found. `stamp` names it, given its birth.
    pub fn renew(self, stamp: impl FnOnce(Birth) -> io::Result<Stamp>) -> io::Result<VoteNote> {
        let Self { files, federation, stamps } = self;
        files.remove(NEXT)?;
        files.truncate(NEXT, 0)?;
        let birth = files.birth(NEXT)?;
        files.write(NEXT, 0, &seal(&federation.0.0, codec::encode(&birth)))?;
        files.sync(NEXT)?;
        let stamp = stamp(birth)?;
        // A backup of hard links has these very files, which would never learn of another generation.
        let empty = |old: &Stamp| files.truncate(&old.name(), 0).and_then(|()| files.sync(&old.name()));
        stamps.iter().filter(|old| **old == stamp).try_for_each(empty)?;
        files.rename(NEXT, &stamp.name())?;
        for old in stamps.iter().filter(|old| **old != stamp) {
            empty(old)?;
            files.remove(&old.name())?;
        }
        files.sync_names()?;
        Ok(VoteNote { files, stamp })
    }
}

impl VoteNote {
    pub fn stamp(&self) -> Stamp {
        self.stamp
    }

    pub fn is_linked(&self) -> io::Result<bool> {
        self.files.is_linked(&self.stamp.name())
    }

    /// The latest that a WAL is known to have had, or 0.
    pub fn generation(&self) -> io::Result<u64> {
        let bytes = self.files.read(&self.stamp.name(), GENERATION_AT, (8 + CHECKSUM_BYTES) as u64)?;
        Ok(unseal(b"generation", &bytes).and_then(|number| codec::decode(number).ok()).unwrap_or(0))
    }

    /// The WAL must have synced its `generation` first.
    pub fn follow(&self, generation: u64) -> io::Result<()> {
        if self.generation()? >= generation {
            return Ok(());
        }
        let name = self.stamp.name();
        self.files.write(&name, GENERATION_AT, &seal(b"generation", codec::encode(&generation)))?;
        self.files.sync(&name)
    }

    /// The WAL must have synced `stamp`, or a crash would make a sound WAL look old.
    pub fn advance(&mut self, stamp: Stamp) -> io::Result<()> {
        self.files.rename(&self.stamp.name(), &stamp.name())?;
        self.stamp = stamp;
        self.files.sync_names()
    }
}
