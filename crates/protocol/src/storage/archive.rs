//! Where an archivist's pieces rest.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use proofs::codec::List;
use proofs::pieces::Share;
use proofs::registry::Bundle;
use proofs::{Height, Shard};

/// Shares of a stripe's items, each with its item's place in the stripe.
pub type Pieces = List<(u8, Share), { 1 << 14 }>;

/// One assignment's part of one bundle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Volume {
    pub vault: Shard,
    pub bundle: Bundle,
    /// The height at which the assignment was given.
    pub assignment: Height,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub enum Segment {
    Manifest,
    /// The stripe that starts with this item.
    Stripe(u32),
    /// One item of a pre-recovery epoch that could not be had whole, with its header.
    Block(u32),
}

/// Any thread may use it. What was damaged is never returned, and writing it again repairs it.
pub trait Disk: Send + Sync {
    /// These three do not touch the disk.
    fn bytes(&self) -> u64;
    fn vaults(&self) -> Vec<Shard>;
    fn volumes(&self, vault: Shard, only: Option<Bundle>) -> Vec<Volume>;

    fn read(&self, volume: Volume, page: Segment) -> Option<Vec<u8>>;
    /// How many reads of this peer's pieces or headers have given nothing because of an error, so far.
    fn failed_reads(&self) -> u64 {
        0
    }
    /// Looks for volumes whose files have gone, or have been cut short, behind this peer's back.
    fn take_stock(&self) {}
    /// The volumes that have shown signs of a loss since the last call. This does not touch the disk.
    fn take_suspects(&self) -> Vec<Volume> {
        Vec::new()
    }
    fn write(&self, volume: Volume, page: Segment, bytes: Vec<u8>) -> io::Result<()>;
    fn sync(&self, volume: Volume) -> io::Result<()>;
    fn remove(&self, volume: Volume) -> io::Result<()>;
}

impl Volume {
    /// Where a keeper puts the snapshot that it was asked for, until the archivists have it.
    pub(crate) fn own_snapshot(shard: Shard, since: Height) -> Self {
        Self { vault: shard, bundle: Bundle::Snapshot(shard, since), assignment: Height(0) }
    }
}

/// Fails unless the disk holds less than `bytes_max`.
pub(crate) fn check_room(disk: &dyn Disk, bytes_max: u64) -> io::Result<()> {
    match disk.bytes() < bytes_max {
        true => Ok(()),
        false => Err(io::Error::other(
            "it would pass archive_megabytes in settings.toml. Raise that, and restart the peer",
        )),
    }
}
