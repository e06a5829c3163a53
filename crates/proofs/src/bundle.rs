//! What the archive holds: an epoch's blocks or a shard's snapshot, as items that are each cut into 200 pieces.
//!
//! A bundle's manifest commits to every piece of every item, and the log commits to the manifest. So a piece can be
//! checked by itself, whoever sends it. Every archivist keeps the contents whole.

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::codec::List;
use crate::log::ConsistencyProof;
use crate::pieces::{Coded, Coding};
use crate::pool::{Pool, Roster};
use crate::registry::{Bundle, LAST_BLOCKS_MAX, pre_recovery_digest};
use crate::settings::Settings;
use crate::table::EntryProof;
use crate::{BadProof, BareHeader, CertifiedHeader, ClaimedHeader, Federation, Hash, Header, Height, Leaf};

/// Items travel and rest in stripes: as many blocks together as these allow, or a larger one alone. A chunk is
/// always alone.
pub const STRIPE_ITEMS_MAX: usize = 64;
const STRIPE_BYTES: u64 = 1 << 20;

/// A larger batch of certificates would cost under 2% less for each, and waste more if one is false.
const BATCH_HEADERS: usize = 64;

pub const CHUNKS_MAX: usize = 1 << 16;
const CHUNK_BYTES_MAX: u32 = 2 << 20;

/// Stands in a pre-recovery epoch for each block that is empty or lost, since no survivor need have pieces of those.
pub static BLANK: LazyLock<Coded> = LazyLock::new(|| Coded::new(vec![0]));

/// A claim about what a bundle holds.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Manifest {
    Epoch {
        /// The block before the first, which names the roster.
        opening: Box<Leaf>,
        roster: Roster,
        blocks: List<BareHeader, { 1 << 20 }>,
    },
    Snapshot {
        entry: Box<EntryProof>,
        chunks: List<Coding, CHUNKS_MAX>,
    },
    PreRecovery {
        first: Box<Leaf>,
        later: List<Header, { 1 << 20 }>,
        lost: List<Height, LAST_BLOCKS_MAX>,
    },
}

/// Contents that the log commits to. It does not commit to their votes, of which there can be many good sets.
#[derive(Debug)]
pub struct Catalog {
    bundle: Bundle,
    contents: Manifest,
    pool: Option<Arc<Pool>>,
    codings: Vec<Coding>,
    stripes: Vec<Range<u32>>,
}

/// An epoch's two ends, its pool, and the proof that its closing header extends the one that was walked from.
pub struct Walked {
    pub opening: CertifiedHeader,
    pub pool: Arc<Pool>,
    pub closing: CertifiedHeader,
    pub tie: ConsistencyProof,
}

impl Manifest {
    /// Room for the largest roster, and for each block's header with its own votes and a descendant's.
    pub fn epoch_bytes_max(settings: Settings) -> usize {
        (1 << 20) + 2048 * settings.epoch_blocks as usize
    }

    pub fn of_epoch(opening: Leaf, roster: Roster, headers: impl IntoIterator<Item = ClaimedHeader>) -> Self {
        let blocks = headers.into_iter().map(ClaimedHeader::bare);
        Self::Epoch { opening: opening.into(), roster, blocks: List::first_of(blocks) }
    }

    /// What the registry knows the bundle by. An epoch's is the log's root at its closing block.
    pub fn digest(&self) -> Hash {
        match self {
            Self::Epoch { opening, blocks, .. } => {
                blocks.iter().fold(opening.after(), |log, (header, ..)| log.with(header.leaf_hash())).root()
            }
            Self::Snapshot { .. } => Hash::of("snapshot", self),
            Self::PreRecovery { first, later, lost } => {
                let log = later.iter().fold(first.after(), |log, header| log.with(header.leaf_hash()));
                pre_recovery_digest(first.header.height, log.root(), lost)
            }
        }
    }

    pub fn check(self, federation: Federation, bundle: Bundle, digest: Hash) -> Result<Catalog, BadProof> {
        let settings = federation.settings;
        let (pool, codings): (_, Vec<_>) = match (&self, bundle) {
            (Self::Epoch { opening, roster, blocks }, Bundle::Epoch(epoch)) => {
                let is_that_epoch = opening.is_well_formed()
                    && opening.header.height == settings.closing(epoch.previous())
                    && blocks.len() as u64 == settings.epoch_blocks;
                BadProof::unless(is_that_epoch, "these are not that epoch's blocks")?;
                let pool = Pool::named_by(federation, roster.clone(), &opening.header)?;
                (Some(pool), blocks.iter().map(|(header, ..)| header.body).collect())
            }
            (Self::Snapshot { entry, chunks }, Bundle::Snapshot(shard, since)) => {
                let is_that_shard = entry.shard == shard && entry.height >= since && !chunks.is_empty();
                BadProof::unless(is_that_shard, "this is not that shard's snapshot")?;
                BadProof::unless(
                    since < settings.origin || entry.folded_through() >= settings.origin,
                    "the snapshot is of no use without blocks from before the recovery",
                )?;
                BadProof::unless(
                    chunks.iter().all(|chunk| chunk.len <= CHUNK_BYTES_MAX),
                    "a chunk is too large",
                )?;
                (None, chunks.to_vec())
            }
            (Self::PreRecovery { first, later, lost }, Bundle::PreRecovery(_)) => {
                BadProof::unless(first.is_well_formed(), "these are not that epoch's blocks")?;
                let coding = |header: &Header| match header.transactions == 0 || lost.contains(&header.height)
                {
                    true => BLANK.coding(),
                    false => header.body,
                };
                (None, [&first.header].into_iter().chain(later).map(coding).collect())
            }
            _ => return Err(BadProof("the contents are of another kind of bundle")),
        };
        BadProof::unless(self.digest() == digest, "the log names other contents")?;
        let stripes = stripes(&codings, if let Bundle::Snapshot(..) = bundle { 1 } else { STRIPE_ITEMS_MAX });
        Ok(Catalog { bundle, contents: self, pool, stripes, codings })
    }
}

fn stripes(codings: &[Coding], items_max: usize) -> Vec<Range<u32>> {
    let (mut stripes, mut bytes) = (Vec::<Range<u32>>::new(), 0);
    for (item, coding) in (0..).zip(codings) {
        bytes += u64::from(coding.len);
        match stripes.last_mut().filter(|last| last.len() < items_max && bytes <= STRIPE_BYTES) {
            Some(last) => last.end += 1,
            None => {
                stripes.push(item..item + 1);
                bytes = coding.len.into();
            }
        }
    }
    stripes
}

impl Catalog {
    pub fn bundle(&self) -> Bundle {
        self.bundle
    }

    pub fn contents(&self) -> &Manifest {
        &self.contents
    }

    /// The pool that made an epoch's blocks.
    pub fn pool(&self) -> Option<&Arc<Pool>> {
        self.pool.as_ref()
    }

    /// What a snapshot's keeper claims that it is of.
    pub fn entry(&self) -> Option<&EntryProof> {
        if let Manifest::Snapshot { entry, .. } = &self.contents { Some(entry) } else { None }
    }

    /// Each stripe's items. There is at least one.
    pub fn stripes(&self) -> &[Range<u32>] {
        &self.stripes
    }

    pub fn stripe_of(&self, item: u32) -> Option<Range<u32>> {
        self.stripes.get(self.stripes.partition_point(|stripe| stripe.end <= item)).cloned()
    }

    /// `items` must be one of the stripes.
    pub fn codings(&self, items: &Range<u32>) -> &[Coding] {
        &self.codings[items.start as usize..items.end as usize]
    }

    pub fn bytes(&self) -> u64 {
        self.codings.iter().map(|coding| u64::from(coding.len)).sum()
    }

    /// An epoch's blocks, with votes that are yet to be checked.
    pub fn headers(&self) -> impl Iterator<Item = ClaimedHeader> {
        let (log, blocks) = match &self.contents {
            Manifest::Epoch { opening, blocks, .. } => (opening.after(), &blocks[..]),
            Manifest::Snapshot { .. } | Manifest::PreRecovery { .. } => Default::default(),
        };
        ClaimedHeader::following(log, blocks.iter().cloned())
    }

    /// The blocks of an epoch, be it this federation's or a former one's.
    pub fn leaves(&self) -> Vec<Leaf> {
        let Manifest::PreRecovery { first, later, .. } = &self.contents else {
            return self.headers().map(|sealed| sealed.leaf).collect();
        };
        let mut later = later.iter().cloned();
        let next = |last: &Leaf| Some(Leaf { header: later.next()?, before: last.after() });
        std::iter::successors(Some((**first).clone()), next).collect()
    }

    /// Walks from `tip`, which opens this epoch or is in it, to the epoch's end. Nothing else need vouch for the
    /// contents: `tip` commits to the roster, and the roster's votes to the closing header.
    pub fn walk_from(&self, tip: &CertifiedHeader) -> Result<Walked, BadProof> {
        let (Manifest::Epoch { opening, .. }, Some(pool)) = (&self.contents, &self.pool) else {
            return Err(BadProof("the contents are not an epoch's"));
        };
        let leaves =
            Vec::from_iter([(**opening).clone()].into_iter().chain(self.headers().map(|each| each.leaf)));
        let off_the_log = BadProof("that epoch is not on this log");
        BadProof::unless(leaves.contains(tip.leaf()), off_the_log.0)?;
        let closing = self.headers().last().ok_or(BadProof("the epoch has no block"))?.verify(pool)?;
        let tie =
            ConsistencyProof::from_leaves(tip.height, closing.height, &leaves).map_err(|_| off_the_log)?;
        let opening = CertifiedHeader::vouched((**opening).clone(), opening.id())?;
        Ok(Walked { opening, pool: pool.clone(), closing, tie })
    }

    /// Walks this epoch for a verifier that trusts only the `earlier` pool, if that pool's quorum voted in it.
    pub fn leap_from(&self, earlier: &Arc<Pool>) -> Result<Walked, BadProof> {
        let (Manifest::Epoch { opening, .. }, Some(pool)) = (&self.contents, &self.pool) else {
            return Err(BadProof("the contents are not an epoch's"));
        };
        self.walk_from(&earlier.leap_to((**opening).clone(), pool, self.headers())?)
    }

    /// Whether the votes for an epoch's last block are true, going by the epoch's own roster.
    pub fn has_closing_votes(&self) -> bool {
        self.headers().last().zip(self.pool()).is_some_and(|(closing, pool)| closing.verify(pool).is_ok())
    }

    /// Checks the votes of an epoch's headers, but for those that the caller `has_checked` before.
    pub fn check_votes(&self, has_checked: impl Fn(&ClaimedHeader) -> bool) -> Result<(), BadProof> {
        let Some(pool) = &self.pool else { return Ok(()) };
        let mut unchecked = self.headers().filter(|header| !has_checked(header)).peekable();
        while unchecked.peek().is_some() {
            ClaimedHeader::verify_all(unchecked.by_ref().take(BATCH_HEADERS).collect(), pool)?;
        }
        Ok(())
    }
}
