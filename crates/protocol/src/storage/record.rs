//! What a peer writes to its disk, and what it can read back.
//!
//! The WAL is short and is read once, at start. The block store is long, and is looked things up in.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use proofs::certificate::{Aggregate, Evidence, Statement};
use proofs::pieces::Share;
use proofs::pool::{Pool, Roster};
use proofs::registry::PreRecoveryEpochs;
use proofs::{BlockId, CertifiedHeader, ClaimedHeader, Epoch, Federation, Genesis, Height, Leaf};

use super::archive;
use super::resume::AbstainReason;
use crate::ledger::{StateDelta, StateTransfer};

/// At how many heights a readable header is looked for. Each checkpoint sync that was cut short may take a thousand of
/// them.
const DAMAGED_MAX: usize = 16_384;

/// An entry in the WAL.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Record {
    /// This WAL has every vote of ours that could still matter. Founding writes the first.
    Complete,
    Vote(Statement),
    Certificate(Aggregate),
    Snapshot(Box<StateTransfer>),
    StateDelta(Arc<StateDelta>),
    Evidence(Box<Evidence>),
    /// Takes back an earlier `Complete`.
    Doubted(AbstainReason),
    /// The WAL may lack votes from before this block, whose header in the block store shows that they no longer matter.
    /// A peer that started from below it would come again to those rounds.
    Floor(Height),
}

impl Record {
    /// The height up to which a WAL of these `records` relies on the block store's headers.
    pub fn floor_of(records: &[Self]) -> Height {
        let floor = |record: &Self| if let Self::Floor(height) = record { *height } else { Height(0) };
        records.iter().map(floor).fold(Height(0), Ord::max)
    }
}

/// Something for the block store.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum BlockStoreItem {
    /// Headers are persisted in order of height. A peer that skips ahead leaves a gap, which it may fill later.
    Header(Box<ClaimedHeader>),
    /// An epoch's roster is persisted before its headers are.
    Roster(Box<Roster>),
    /// Our pieces of a block that we voted for. A height can have several blocks, until one is certified.
    Share(Box<Leaf>, Share),
    /// In place of a `Header`: one that is saved, with votes that have not been checked.
    UncheckedHeader(Box<ClaimedHeader>),
}

impl From<&CertifiedHeader> for BlockStoreItem {
    fn from(header: &CertifiedHeader) -> Self {
        match header.unchecked() {
            Some(claim) => Self::UncheckedHeader(Box::new(claim)),
            None => Self::Header(Box::new(header.sealed().clone())),
        }
    }
}

/// What was persisted, as far as it has been written and is undamaged. Persisting something again repairs it.
pub trait BlockStore: Send + Sync {
    /// The height of the last header, or 0.
    fn tip(&self) -> Height;
    /// Stretches of heights, in order, outside which it has no header. What a checkpoint sync has passed over need be
    /// in none.
    fn stretches(&self) -> Vec<RangeInclusive<Height>> {
        vec![Height(0)..=self.tip()]
    }
    fn certified(&self, height: Height) -> Option<CertifiedHeader>;
    /// The same header as it was persisted, whether or not its votes were checked.
    fn header(&self, height: Height) -> Option<ClaimedHeader> {
        self.certified(height).as_ref().map(CertifiedHeader::claim)
    }
    fn roster(&self, epoch: Epoch) -> Option<Roster>;
    fn share(&self, block: BlockId) -> Option<(Leaf, Share)>;
    /// False only if it has no share of any block at these `heights`, with or without its header. This may be slow.
    fn may_have_share(&self, _heights: RangeInclusive<Height>) -> bool {
        true
    }
    /// Looks for files that have gone, or have been cut short, behind this peer's back. That includes the archive's.
    fn take_stock(&self) {}
    /// If it has found such a loss of headers, rosters or pieces since the last call, the last height that it can touch.
    /// This does not read the disk.
    fn take_loss(&self) -> Option<Height> {
        None
    }
    /// Where the archivist's jobs read and write, without going through the WAL.
    fn archive(&self) -> &dyn archive::Disk;
    /// Fails if any read has so far. What seemed to be missing may then be there.
    fn check_reads(&self) -> io::Result<()> {
        match self.archive().failed_reads() {
            0 => Ok(()),
            _ => Err(io::Error::other(
                "the disk gave an error when its blocks were read. Check the disk, and try again",
            )),
        }
    }
    /// Earlier states of the ledger that the disk holds outside the WAL, in no order. This may be slow.
    fn spare_snapshots(&self) -> Vec<StateTransfer> {
        Vec::new()
    }
    /// What this peer had in the federations that this one was recovered from. It is only read.
    fn retired(&self) -> &[Stored] {
        &[]
    }
    /// Whether it has more from those federations, which could not be opened.
    fn has_unopened(&self) -> bool {
        false
    }
}

/// The headers and rosters that this peer has verified, from any thread.
#[derive(Clone)]
pub struct Stored {
    pub federation: Federation,
    pub block_store: Arc<dyn BlockStore>,
    pub(crate) former: Arc<PreRecoveryEpochs>,
    genesis: CertifiedHeader,
    first_pool: Arc<Pool>,
}

impl Stored {
    pub fn new(genesis: &Genesis, block_store: Arc<dyn BlockStore>) -> Self {
        let (federation, first_pool) = (genesis.federation(), genesis.pool().clone());
        let former = Arc::new(genesis.pre_recovery_epochs());
        Self { federation, block_store, former, genesis: CertifiedHeader::genesis(genesis), first_pool }
    }

    pub fn header(&self, height: Height) -> Option<CertifiedHeader> {
        if height == self.genesis.height {
            Some(self.genesis.clone())
        } else {
            self.block_store.certified(height)
        }
    }

    /// What cannot be read back is fetched again, like anything else that is missing.
    ///
    /// A checkpoint sync that was cut short leaves a header that nothing can start from, far above the rest, so the
    /// heights between are passed over. The one at the `journal_floor` is the last to be tried.
    pub fn tip(&self, wal_floor: Height) -> CertifiedHeader {
        self.tip_and_pool(wal_floor).0
    }

    /// The same with the pool of its epoch, which a second read might not give. The genesis may be of no epoch.
    pub fn tip_and_pool(&self, wal_floor: Height) -> (CertifiedHeader, Option<Arc<Pool>>) {
        let readable = |height| {
            let tip = self.header(height).filter(|tip| tip.unchecked().is_none())?;
            self.pool(tip.epoch).map(|pool| (tip, Some(pool)))
        };
        let last = self.block_store.tip();
        let stretches = self.block_store.stretches().into_iter();
        let persisted = stretches.flat_map(|each| each.start().through(*each.end())).rev();
        persisted
            .take_while(|height| *height > self.genesis.height)
            .take(DAMAGED_MAX)
            .chain(Some(wal_floor).filter(|floor| *floor < last))
            .find_map(readable)
            .unwrap_or_else(|| (self.genesis.clone(), self.pool(self.genesis.epoch)))
    }

    pub fn pool(&self, epoch: Epoch) -> Option<Arc<Pool>> {
        if epoch <= Epoch(1) {
            return (epoch == Epoch(1)).then(|| self.first_pool.clone());
        }
        let closing = self.header(self.federation.settings.closing(epoch.previous()))?;
        Pool::verify(self.federation, self.block_store.roster(epoch)?, &closing).ok()
    }
}

impl AbstainReason {
    /// What a WAL of these `records` says of itself.
    pub fn of(records: &[Record]) -> Option<Self> {
        let mut doubt = Some(Self::Lost);
        for record in records {
            match record {
                Record::Complete => doubt = None,
                Record::Doubted(more) => doubt = doubt.max(Some(*more)),
                _ => {}
            }
        }
        doubt
    }
}
