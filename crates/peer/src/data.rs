//! The folder that holds all that a peer has stored. One process has it at a time.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use links::CannotListen;
use proofs::{CertifiedHeader, FederationId, Genesis, PeerKey, SecretKey};
use protocol::recovery::{LastBlocks, Salvage};
use protocol::runtime::Disk;
use protocol::storage::{AbstainReason, BlockStoreItem, Record};
use protocol::{Stored, keeper};
use store::rows::RowFile;
use store::{CannotOpen, Directory, Files, Store};

/// A peer that stopped for want of room waits for this much, or it would only stop again.
const ROOM_BYTES_MIN: usize = 8 << 20;

#[derive(Debug, thiserror::Error)]
pub enum CannotStart {
    #[error(transparent)]
    Lies(#[from] protocol::liar::NotForTests),
    #[error(transparent)]
    Port(#[from] CannotListen),
    #[error("another process is running the peer whose data is in {0}: stop it first")]
    Locked(PathBuf),
    #[error("cannot use {0}: {1}")]
    Data(PathBuf, CannotOpen),
    #[error("cannot start a thread: {0}")]
    Thread(io::Error),
}

/// The data that a recovery set aside, with the genesis of the federation that it is of, if that can be read.
pub struct Retired {
    pub genesis: Option<Genesis>,
    pub data: PathBuf,
}

/// One that cannot be read is done without, but is not taken for lost.
pub fn open_retired(all: &[Retired]) -> Vec<Option<Stored>> {
    let open = |Retired { genesis, data }: &Retired| {
        let opened = Store::open_retired(Arc::new(Directory(data.clone())), genesis.as_ref()?);
        opened
            .inspect_err(|error| tracing::warn!("cannot serve the old blocks in {}: {error}", data.display()))
            .ok()
    };
    all.iter().map(open).collect()
}

/// Prepares a founder's folder. Do this once for a key: it lets the peer vote without asking how it voted before.
pub fn found(data: &Path, federation: FederationId, key: PeerKey) -> Result<(), CannotStart> {
    let data = Data::lock(data)?;
    Store::found(data.files(), federation).map_err(|error| unusable(&data.path, error))?;
    data.store_of(federation, key).map(drop)
}

/// Fails if the folder is another federation's.
pub fn check(data: &Path, federation: FederationId) -> Result<(), CannotStart> {
    Data::lock(data)?.store(federation).map(drop)
}

/// If a stopped peer's folder is a copy that has yet to regain its standing, what doubt its WAL is in.
pub fn doubt_if_copied(data: &Path, federation: FederationId) -> Result<Option<AbstainReason>, CannotStart> {
    let data = Data::lock(data)?;
    let has_copied_note =
        Store::has_copied_note(&*data.files(), federation).map_err(|error| unusable(&data.path, error))?;
    let doubt = AbstainReason::of(&data.store(federation)?.1);
    Ok(doubt.filter(|doubt| has_copied_note || *doubt == AbstainReason::Copied))
}

/// Where a peer keeps its rows. A founder's may be put there before it first starts.
pub fn rows_file(data: &Path) -> PathBuf {
    data.join("rows")
}

/// What a salvage does if the disk gives an error. A recovery gives up whatever no salvage lists, and the error may pass.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Unreadable {
    Refuse,
    Skip,
}

/// Reads what a stopped peer holds of the end of the log, and names all that the disk gave an error for. If there is any
/// such thing, there is a salvage only if that is to be skipped.
pub fn salvage(
    data: &Path,
    retired: &[Retired],
    genesis: &Genesis,
    secret: &SecretKey,
    unreadable: Unreadable,
) -> Result<(Option<Salvage>, Vec<String>), CannotStart> {
    let (data, mut unread) = (Data::lock(data)?, Vec::new());
    if let Err(error) = Store::check_wal_reads(&*data.files()) {
        unread.push(format!("the journal in {}, with this peer's last votes ({error})", data.path.display()));
        if unreadable == Unreadable::Refuse {
            return Ok((None, unread));
        }
        Store::set_wal_aside(&*data.files()).map_err(|error| unusable(&data.path, error))?;
    }
    let opened =
        Store::open_to_salvage(data.files(), genesis.id()).map_err(|error| unusable(&data.path, error))?;
    let (store, wal) = data.claim(opened, secret.peer_key())?;
    store.set_retired(open_retired(retired));
    let (stored, file) = (Stored::new(genesis, store.block_store()), rows_file(&data.path));
    let rows: Box<dyn keeper::Disk> = match RowFile::open(&file) {
        Ok(rows) => Box::new(rows),
        Err(error) => {
            unread.push(format!("all of {} ({error})", file.display()));
            Box::new(keeper::MemoryDisk::default())
        }
    };
    let (salvage, shards) = Salvage::gather_readable(genesis, secret, &stored, wal, &*rows);
    unread.extend(shards.iter().map(|shard| format!("shard {} in {}", shard.0, file.display())));
    if stored.block_store.check_reads().is_err() {
        unread.push(format!("some of the blocks in {}", data.path.display()));
    }
    Ok(((unread.is_empty() || unreadable == Unreadable::Skip).then_some(salvage), unread))
}

/// Like [`found`], for a federation that is recovered from another. Unless the peer surely `has_never_voted` in it, the
/// WAL is left incomplete.
pub fn inherit(
    data: &Path,
    genesis: &Genesis,
    key: PeerKey,
    blocks: LastBlocks,
    has_never_voted: bool,
) -> Result<(), CannotStart> {
    let data = Data::lock(data)?;
    // The block store finds its tip by counting up from a header that it knows to be there.
    let first = BlockStoreItem::Header(Box::new(CertifiedHeader::genesis(genesis).sealed().clone()));
    let shares =
        blocks.into_shares().into_iter().map(|(leaf, share)| BlockStoreItem::Share(Box::new(leaf), share));
    Store::found_with(data.files(), genesis.id(), shares.chain([first]))
        .map_err(|error| unusable(&data.path, error))?;
    let (mut store, _) = data.store_of(genesis.id(), key)?;
    if !has_never_voted {
        store.apply(Disk::Replace(Vec::new())).map_err(|error| unusable(&data.path, error))?;
    }
    Ok(())
}

pub struct Data {
    path: PathBuf,
    _lock: File,
}

fn unusable(path: &Path, why: impl Into<CannotOpen>) -> CannotStart {
    CannotStart::Data(path.into(), why.into())
}

impl Data {
    pub fn lock(path: &Path) -> Result<Self, CannotStart> {
        let lock = create(path).and_then(|()| File::create(path.join("lock")));
        let lock = lock.map_err(|error| unusable(path, error))?;
        match lock.try_lock() {
            Ok(()) => Ok(Self { path: path.into(), _lock: lock }),
            Err(TryLockError::WouldBlock) => Err(CannotStart::Locked(path.into())),
            Err(TryLockError::Error(error)) => Err(unusable(path, error)),
        }
    }

    fn files(&self) -> Arc<dyn Files> {
        Arc::new(Directory(self.path.clone()))
    }

    fn store(&self, federation: FederationId) -> Result<(Store, Vec<Record>), CannotStart> {
        Store::open(self.files(), federation).map_err(|error| unusable(&self.path, error))
    }

    /// The same, for the peer that has `key`. A WAL speaks only for the key that it was kept for.
    pub fn store_of(
        &self,
        federation: FederationId,
        key: PeerKey,
    ) -> Result<(Store, Vec<Record>), CannotStart> {
        self.claim(self.store(federation)?, key)
    }

    fn claim(
        &self,
        (mut store, mut wal): (Store, Vec<Record>),
        key: PeerKey,
    ) -> Result<(Store, Vec<Record>), CannotStart> {
        wal.extend(store.claim(key).map_err(|error| unusable(&self.path, error))?);
        Ok((store, wal))
    }

    pub fn rows(&self) -> Result<Arc<RowFile>, CannotStart> {
        Ok(Arc::new(RowFile::open(rows_file(&self.path)).map_err(|error| unusable(&self.path, error))?))
    }

    pub fn check_room(&self) -> Result<(), CannotStart> {
        let files = self.files();
        let filled = files.write("room", 0, &vec![1; ROOM_BYTES_MIN]).and_then(|()| files.sync("room"));
        filled.and(fs::remove_file(self.path.join("room"))).map_err(|error| unusable(&self.path, error))
    }
}

/// A WAL is only as durable as the name of its folder.
fn create(path: &Path) -> io::Result<()> {
    fs::create_dir_all(path)?;
    Directory(path.join("..")).sync_names()
}
