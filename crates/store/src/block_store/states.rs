//! The ledger's state, kept once in each file of blocks.
//!
//! The state can be recomputed only from an earlier state and the blocks since. Those blocks are pruned by the file, so with a
//! state in each file, whatever is left of the log leads from a state to the tip.

use std::io;

use proofs::codec;
use protocol::ledger::StateTransfer;

use super::{RANGE, Reader, Title, Writer, ranges_of};
use crate::checksum::unseal;
use crate::wal::Wal;

/// Starts a state's item, and no [`protocol::storage::BlockStoreItem`].
const TAG: u8 = u8::MAX;
/// A state can take a hundred megabytes, and a disk has many while the archive is behind.
const READ_MAX: usize = 3;

impl Reader {
    /// The state in the file of this `range`, still sealed, if it is sound.
    fn sealed_state(&self, range: u64) -> Option<Vec<u8>> {
        let digest = self.digest(Title::State(range));
        let mut items = self.items(Title::State(range).file(), |line| line[..4] == digest[..4]);
        items.find(|sealed| unseal(&digest, sealed).is_some())
    }

    /// The newest few that are sound.
    pub(super) fn states(&self) -> Vec<StateTransfer> {
        let state = |range| {
            let sealed = self.sealed_state(range)?;
            let (TAG, snapshot) = codec::decode(unseal(&self.digest(Title::State(range)), &sealed)?).ok()?
            else {
                return None;
            };
            Some(snapshot)
        };
        let ranges = ranges_of(&self.files.names().unwrap_or_default(), "blocks-");
        ranges.into_iter().rev().filter_map(state).take(READ_MAX).collect()
    }
}

impl Writer {
    /// Puts `snapshot` in the file of its block, unless that file has a sound state already.
    pub fn offer_state(&mut self, snapshot: &StateTransfer) -> io::Result<()> {
        let range = snapshot.height().0 / RANGE;
        if self.reader.has_state_in.lock().replace(range) == Some(range)
            || self.reader.sealed_state(range).is_some()
        {
            return Ok(());
        }
        self.put(Title::State(range), Wal::encode(&(TAG, snapshot)))
    }
}
