//! Which markers a broker stored under its earlier sealing keys.

use client::MarkerIndex;
use proofs::Position;

/// The markers that the broker had when one sealing key was announced. Every request with a key reads the announcement,
/// so no marker under another key has been stored since.
pub struct EarlierMarkers {
    pub announced: Option<Position>,
    pub index: MarkerIndex,
}
