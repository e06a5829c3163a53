//! Where an archivist's pieces rest, and how it answers from there.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use proofs::bundle::{Bundle, Contents, STRIPE_ITEMS_MAX};
use proofs::codec::{List, decode};
use proofs::{CertifiedHeader, Height, Shard};

use super::{Pieces, Question};
use crate::Stored;
use crate::message::Answer;

/// One post's part of one bundle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Volume {
    pub vault: Shard,
    pub bundle: Bundle,
    /// The height at which the post was given.
    pub post: Height,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub enum Page {
    Contents,
    /// The stripe that starts with this item.
    Stripe(u32),
}

/// Any thread may use it. What was damaged is never returned, and writing it again repairs it.
pub trait Disk: Send + Sync {
    /// These three do not touch the disk.
    fn bytes(&self) -> u64;
    fn vaults(&self) -> Vec<Shard>;
    fn volumes(&self, vault: Shard, only: Option<Bundle>) -> Vec<Volume>;

    fn read(&self, volume: Volume, page: Page) -> Option<Vec<u8>>;
    fn write(&self, volume: Volume, page: Page, bytes: Vec<u8>) -> io::Result<()>;
    fn sync(&self, volume: Volume) -> io::Result<()>;
    fn remove(&self, volume: Volume) -> io::Result<()>;
}

impl Volume {
    /// Where a keeper puts the snapshot that it was asked for, until the archivists have it.
    pub(super) fn own_snapshot(shard: Shard, since: Height) -> Self {
        Self { vault: shard, bundle: Bundle::Snapshot(shard, since), post: Height(0) }
    }
}

/// Answers from this peer's volumes or, as a seat of that epoch, from its shelf.
pub fn answer(stored: &Stored, question: Question) -> Option<Answer> {
    let (disk, settings) = (stored.shelf.archive(), stored.federation.settings);
    let volumes = |bundle: Bundle| disk.volumes(bundle.vault(settings.shards), Some(bundle)).into_iter();
    let opening = |bundle| match bundle {
        Bundle::Epoch(epoch) => Some((epoch, settings.closing(epoch.previous()))),
        Bundle::Snapshot(..) => None,
    };
    match question {
        Question::Contents(bundle) => {
            let shelved = || {
                let (epoch, opening) = opening(bundle)?;
                let sealed =
                    |height| Some(stored.header(height).filter(CertifiedHeader::is_sealed)?.sealed().clone());
                let headers: Option<Vec<_>> =
                    opening.next().through(settings.closing(epoch)).map(sealed).collect();
                let (leaf, roster) =
                    (stored.header(opening)?.leaf().clone(), stored.pool(epoch)?.roster().clone());
                Some(Contents::of_epoch(leaf, roster, headers?))
            };
            let kept = volumes(bundle).find_map(|volume| decode(&disk.read(volume, Page::Contents)?).ok());
            kept.or_else(shelved).map(|contents| Answer::Contents(contents.into()))
        }
        Question::Pieces { bundle, first, count } => {
            let read = |volume| decode::<Pieces>(&disk.read(volume, Page::Stripe(first))?).ok();
            let mut pieces: Vec<_> = volumes(bundle).filter_map(read).flatten().collect();
            if let Some((_, opening)) = opening(bundle).filter(|_| pieces.is_empty()) {
                pieces.extend((0..count.min(STRIPE_ITEMS_MAX as u8)).filter_map(|nth| {
                    let block = stored.header(opening.plus(1 + u64::from(first) + u64::from(nth)))?.id();
                    Some((nth, stored.shelf.share(block)?.1))
                }));
            }
            (!pieces.is_empty()).then(|| Answer::Pieces(List::first_of(pieces)))
        }
    }
}
