//! A block store that shows nothing of what has been pruned.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};

use proofs::pieces::Share;
use proofs::pool::Roster;
use proofs::{BlockId, CertifiedHeader, ClaimedHeader, Epoch, Height, Leaf};
use protocol::storage::BlockStore;

/// How far a node has let its block store be pruned.
#[derive(Default)]
pub struct Pruned(AtomicU64, AtomicU32);

impl Pruned {
    pub fn raise(&self, height: Height, epoch: Epoch) {
        self.0.fetch_max(height.0, Relaxed);
        self.1.fetch_max(epoch.0, Relaxed);
    }

    pub fn copy(&self) -> Self {
        Self(self.0.load(Relaxed).into(), self.1.load(Relaxed).into())
    }
}

/// A block store that has nothing that it was free to drop.
pub struct Bare(pub Arc<dyn BlockStore>, pub Arc<Pruned>);

impl Bare {
    fn keeps(&self, height: Height) -> Option<()> {
        (height.0 >= self.1.0.load(Relaxed).min(self.0.tip().minus(1024).0)).then_some(())
    }
}

impl BlockStore for Bare {
    fn tip(&self) -> Height {
        self.0.tip()
    }

    fn certified(&self, height: Height) -> Option<CertifiedHeader> {
        self.keeps(height).and_then(|()| self.0.certified(height))
    }

    fn header(&self, height: Height) -> Option<ClaimedHeader> {
        self.keeps(height).and_then(|()| self.0.header(height))
    }

    fn roster(&self, epoch: Epoch) -> Option<Roster> {
        self.0.roster(epoch).filter(|_| epoch.0 >= self.1.1.load(Relaxed))
    }

    fn share(&self, block: BlockId) -> Option<(Leaf, Share)> {
        self.keeps(block.height).and_then(|()| self.0.share(block))
    }

    fn take_loss(&self) -> Option<Height> {
        self.0.take_loss()
    }

    fn spare_snapshots(&self) -> Vec<protocol::ledger::StateTransfer> {
        self.0.spare_snapshots()
    }

    fn archive(&self) -> &dyn protocol::storage::archive::Disk {
        self.0.archive()
    }
}
