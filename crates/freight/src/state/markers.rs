//! Which markers a broker stored under its earlier sealing keys.

use std::collections::HashSet;

use proofs::{Hash, Key, Position};
use tokio::sync::OnceCell;

use crate::model::keys;

/// The markers that the broker had when one sealing key was announced. Every request with a key reads the announcement,
/// so no marker under another key has been stored since.
pub struct EarlierMarkers {
    pub announced: Option<Position>,
    /// Each is kept once it is listed, so a request that gives up leaves the next one less to do.
    pub folders: Vec<OnceCell<HashSet<u128>>>,
}

pub fn fingerprint(marker: &Key) -> u128 {
    u128::from_le_bytes(*Hash::of("marker", marker.as_str()).0.first_chunk().expect("a hash is longer"))
}

impl EarlierMarkers {
    pub fn new(announced: Option<Position>) -> Self {
        Self { announced, folders: (0..=u8::MAX).map(|_| OnceCell::new()).collect() }
    }

    pub fn contains(&self, marker: &Key) -> bool {
        let folder =
            keys::marker_folder_of(marker).and_then(|folder| self.folders[usize::from(folder)].get());
        folder.is_some_and(|folder| folder.contains(&fingerprint(marker)))
    }
}
