//! The outcomes of the blocks that were rebuilt lately.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use proofs::outcome::Outcomes;
use proofs::transaction::WINDOW_BLOCKS;
use proofs::{CertifiedHeader, Height};
use tokio::sync::OnceCell;

/// Two windows' worth.
const REBUILT_BLOCKS_MAX: usize = 2 * (WINDOW_BLOCKS as usize + 1);

type Once = Arc<OnceCell<(CertifiedHeader, Outcomes)>>;

/// The outcomes of the blocks that were last searched. A stall leaves thousands of transactions undecided
/// together, and all of them are looked for in the same few blocks.
#[derive(Default)]
pub struct Rebuilt(Mutex<VecDeque<(Height, Once)>>);

impl Rebuilt {
    pub fn at(&self, height: Height) -> Once {
        let mut blocks = self.0.lock();
        let known = blocks.iter().position(|block| block.0 == height).and_then(|place| blocks.remove(place));
        let once = known.map(|block| block.1).unwrap_or_default();
        blocks.truncate(REBUILT_BLOCKS_MAX - 1);
        blocks.push_front((height, once.clone()));
        once
    }
}
