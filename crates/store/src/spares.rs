//! Spare snapshots of the ledger's state, as release 0.2.0 keeps them. They are written until the folder leaves that release's
//! formats, and the block store keeps the state.
//!
//! Two files take turns. Neither is synced, since no vote rests on them, and a power cut can tear only the newer.

use std::io;

use proofs::{FederationId, Height, codec};
use protocol::ledger::StateTransfer;
use protocol::storage::Record;

use crate::Files;
use crate::checksum::{seal, unseal};
use crate::entry::Entry;
use crate::wal::Wal;

const NAMES: [&str; 2] = ["ledger-0", "ledger-1"];
/// The block store keeps at least four times as many blocks.
const PERIOD_BLOCKS: u64 = 512;

/// The period in which a spare was last written. The first needs one too, since a peer that has joined lacks the first headers.
#[derive(Default)]
pub struct Spares(Option<u64>);

impl Spares {
    /// Writes `snapshot` if it is the first of its period.
    pub fn offer(
        &mut self,
        files: &dyn Files,
        federation: FederationId,
        snapshot: &StateTransfer,
    ) -> io::Result<()> {
        let period = snapshot.height().0 / PERIOD_BLOCKS;
        if Some(period) <= self.0 || snapshot.height() == Height(0) {
            return Ok(());
        }
        self.0 = Some(period);
        let name = NAMES[period as usize % NAMES.len()];
        let sealed = seal(&federation.0.0, Wal::encode(snapshot));
        files.write(name, 0, &sealed)?;
        files.truncate(name, sealed.len() as u64)
    }
}

/// The block store must have a state, and have synced it.
pub fn remove(files: &dyn Files) -> io::Result<()> {
    NAMES.into_iter().try_for_each(|name| files.remove(name))
}

/// The spares that can be read now, and the snapshots that are left in damaged WALs.
pub fn read(files: &dyn Files, federation: FederationId) -> Vec<StateTransfer> {
    let read = |name| codec::decode(unseal(&federation.0.0, &files.read(name, 0, u64::MAX).ok()?)?).ok();
    let mut found = Vec::from_iter(NAMES.into_iter().filter_map(read));
    _ = Wal::visit_damaged(files, |entry| {
        if let Ok(Entry::Record(Record::Snapshot(snapshot))) = codec::decode(entry) {
            found.push(*snapshot);
        }
    });
    found
}
