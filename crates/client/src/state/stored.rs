//! The certified header on disk. Nothing is reported at a height until the file holds at least that height.
//!
//! The file has two slots, and a write fills one and then the other. So neither a torn write nor damage to a slot
//! loses what was reported, and two syncs a block serve every caller.
//!
//! Several processes may share the file, and any of them may be paused with its lock. So none waits for another: one that
//! finds the file locked writes a spare beside it, and a client starts from the highest header in any of them.

use std::fmt::Display;
use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use borsh::BorshDeserialize;
use parking_lot::Mutex;
use proofs::succession::BadSuccession;
use proofs::{CertifiedHeader, ClaimedHeader, FederationId, Genesis, Hash, Height, codec};
use tokio::sync::Notify;

use crate::Error;

/// A header, its frontier and a descendant's proof come to about 5 KiB at most.
const SLOT_BYTES: u64 = 8 << 10;
const SPARES: usize = 7;
const LOCK_GAP: Duration = Duration::from_millis(5);
/// How often a lock is tried before its file is read without it, and how often all are before a write fails.
pub const READ_TRIES: usize = 40;
const WRITE_TRIES: usize = 1000;
/// All that a file holds until its first header. An empty file may have lost one, and so counts as damaged.
const BLANK: &[u8] = b"no header yet\n";
/// Neither slot is sound.
const DAMAGED: ErrorKind = ErrorKind::InvalidData;
const FOREIGN: &str = "it is of another federation, so name another file";

/// Each names its federation, which may be one that has since been recovered. Heights go on rising across a recovery.
pub type Slots = [Option<(FederationId, CertifiedHeader)>; 2];

pub struct Stored {
    pub path: PathBuf,
    genesis: Arc<Genesis>,
    /// The last height that a write was tried for, and how that went.
    pub tried: Mutex<(Height, Result<(), Error>)>,
    pub changed: Notify,
}

impl Stored {
    pub fn open(path: PathBuf, genesis: &Arc<Genesis>) -> Result<(Self, Option<CertifiedHeader>), Error> {
        let newest = highest(in_use(&path), genesis)?;
        let tried = Mutex::new((newest.as_ref().map_or(Height(0), |header| header.height), Ok(())));
        let stored = Self { path, genesis: genesis.clone(), tried, changed: Notify::new() };
        // It can be reported at once, and a write may have been cut short between the slots.
        newest.iter().try_for_each(|header| stored.write(header))?;
        Ok((stored, newest))
    }

    /// A damaged file is left as it is, since it may have held a higher header than this one.
    pub fn write(&self, header: &CertifiedHeader) -> Result<(), Error> {
        for _ in 0..WRITE_TRIES {
            for each in with_spares(&self.path) {
                let mut file = Shared::open_as_any_user(&each, 1).map_err(|error| failed(&each, error))?;
                let slots = file.is_locked.then(|| file.slots(&self.genesis));
                if let Some(slots) = slots.filter(|slots| !is_damaged(slots)) {
                    let filled = slots.and_then(|slots| file.fill(slots, self.genesis.id(), header));
                    return filled.map_err(|error| failed(&each, error));
                }
            }
            std::thread::sleep(LOCK_GAP);
        }
        Err(failed(&self.path, "it and all its spares are damaged, read-only, or locked by other programs"))
    }
}

/// The header to start from, by the files at `paths`.
///
/// Being given a recovered federation's genesis is how a client accepts it, and it must lose nothing by that. Only the
/// highest header says whose stake must have signed, since a spare may be from before the brokers changed.
pub fn highest(
    paths: impl Iterator<Item = PathBuf>,
    genesis: &Genesis,
) -> Result<Option<CertifiedHeader>, Error> {
    let mut all = Vec::new();
    for path in paths {
        let slots = Shared::open_as_any_user(&path, READ_TRIES).and_then(|mut file| file.slots(genesis));
        let slots = slots.map_err(|error| failed(&path, error))?;
        all.extend(slots.into_iter().flatten().map(|slot| (path.clone(), slot)));
    }
    match all.into_iter().max_by_key(|(_, (_, header))| header.height) {
        Some((path, (old, last))) if old != genesis.id() => {
            match genesis.check_succeeds(old, last.leaf()) {
                Err(BadSuccession::OtherFederation(_)) => return Err(failed(&path, FOREIGN)),
                checked => checked.map_err(|why| failed(&path, refused(why)))?,
            }
            genesis.check_signed().map_err(|why| failed(&path, refused(why)))?;
            Ok(Some(CertifiedHeader::genesis(genesis)))
        }
        found => Ok(found.map(|(_, (_, header))| header)),
    }
}

fn refused(why: impl Display) -> io::Error {
    io::Error::other(format!("the new genesis is refused, since {why}"))
}

fn with_spares(path: &Path) -> impl Iterator<Item = PathBuf> {
    let spares = (1..=SPARES).map(|nth| path.with_added_extension(nth.to_string()));
    [path.to_owned()].into_iter().chain(spares)
}

pub fn in_use(path: &Path) -> impl Iterator<Item = PathBuf> {
    with_spares(path).filter(move |each| each == path || each.try_exists().unwrap_or(true))
}

pub fn is_damaged(slots: &io::Result<Slots>) -> bool {
    slots.as_ref().is_err_and(|error| error.kind() == DAMAGED)
}

pub fn failed(path: &Path, error: impl ToString) -> Error {
    Error::HeaderFile { path: path.to_owned(), why: error.to_string() }
}

/// The header file or a spare. It may be read without its lock, since a write spoils only one slot at a time.
pub struct Shared {
    file: File,
    pub is_locked: bool,
}

impl Shared {
    pub fn open(path: &Path, lock_tries: usize) -> io::Result<Self> {
        if !path.try_exists()? {
            system::fs::create_whole(path, BLANK)?;
        }
        let file = File::options().read(true).write(true).open(path)?;
        for left in (0..lock_tries).rev() {
            match system::fs::try_lock(&file) {
                Ok(()) => return Ok(Self { file, is_locked: true }),
                Err(TryLockError::Error(error)) => return Err(error),
                Err(TryLockError::WouldBlock) if left > 0 => std::thread::sleep(LOCK_GAP),
                Err(TryLockError::WouldBlock) => {}
            }
        }
        Ok(Self { file, is_locked: false })
    }

    /// Likewise, where programs of several users share the files. One that root makes goes to the owner of its folder, and
    /// one that this user may only read counts as locked.
    fn open_as_any_user(path: &Path, lock_tries: usize) -> io::Result<Self> {
        let is_new = !path.try_exists()?;
        match Self::open(path, lock_tries) {
            Err(denied) if denied.kind() == ErrorKind::PermissionDenied => {
                Ok(Self { file: File::open(path).or(Err(denied))?, is_locked: false })
            }
            opened if is_new => opened.inspect(|_| system::fs::give_to_owner_of_folder(path)),
            opened => opened,
        }
    }

    pub fn slots(&mut self, genesis: &Genesis) -> io::Result<Slots> {
        let mut bytes = Vec::with_capacity(2 * SLOT_BYTES as usize);
        self.file.rewind()?;
        (&self.file).take(2 * SLOT_BYTES).read_to_end(&mut bytes)?;
        let slots = [0, SLOT_BYTES as usize].map(|start| {
            let (content, digest) =
                <((FederationId, ClaimedHeader), Hash)>::deserialize(&mut bytes.get(start..)?).ok()?;
            (Hash::of("stored header", &content) == digest).then_some(content)
        });
        for (federation, sealed) in slots.iter().flatten().filter(|(found, _)| *found != genesis.id()) {
            if !genesis.lineage().any(|(old, _)| old == *federation) {
                return Err(io::Error::other(FOREIGN));
            }
            let height = sealed.leaf.header.height;
            let checked = genesis.check_succeeds(*federation, &sealed.leaf);
            if genesis.id_at(height) != *federation || matches!(checked, Err(BadSuccession::Drops(_))) {
                return Err(refused(BadSuccession::Drops(height)));
            }
        }
        if bytes != BLANK && slots.iter().all(Option::is_none) {
            return Err(io::Error::new(DAMAGED, "it is damaged, so remove it to start again from genesis"));
        }
        Ok(slots.map(|slot| slot.map(|(federation, sealed)| (federation, CertifiedHeader::trust(sealed)))))
    }

    /// Brings both slots up to `header`. The lower goes first, so that the other is sound if that write is torn.
    pub fn fill(
        &mut self,
        slots: Slots,
        federation: FederationId,
        header: &CertifiedHeader,
    ) -> io::Result<()> {
        let heights = slots.map(|slot| slot.map(|(_, header)| header.height));
        let (lower, content) = (usize::from(heights[1] < heights[0]), (federation, header.sealed()));
        for slot in [lower, 1 - lower] {
            if heights[slot] < Some(header.height) {
                self.file.seek(SeekFrom::Start(slot as u64 * SLOT_BYTES))?;
                self.file.write_all(&codec::encode(&(content, Hash::of("stored header", &content))))?;
            }
            self.file.sync_data()?;
        }
        Ok(())
    }
}

/// To close the file is not enough: a child that was forked meanwhile has it open too.
impl Drop for Shared {
    fn drop(&mut self) {
        if self.is_locked {
            _ = system::fs::unlock(&self.file);
        }
    }
}
