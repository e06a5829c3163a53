//! How an archivist answers from its disk.

use proofs::CertifiedHeader;
use proofs::bundle::{Manifest, STRIPE_ITEMS_MAX};
use proofs::codec::List;
use proofs::pieces::PIECES_NEEDED;
use proofs::registry::Bundle;
use proofs::seats::Seats;

use super::disk::{kept_manifest, volumes};
use super::packing::read_stripe;
use super::pre_recovery;
use crate::Stored;
use crate::storage::archive::Segment;
use crate::wire::Answer;
use crate::wire::archive::Query;

/// From this peer's volumes, or else from its old disks, or from its block store if `is_fit` accepts each of the epoch's
/// headers.
pub(super) fn contents(
    stored: &Stored,
    bundle: Bundle,
    mut is_fit: impl FnMut(&CertifiedHeader) -> bool,
) -> Option<Manifest> {
    let settings = stored.federation.settings;
    kept_manifest(stored, bundle).or_else(|| {
        let epoch = match bundle {
            Bundle::Epoch(epoch) => epoch,
            Bundle::PreRecovery(number) => return pre_recovery::contents(stored, number),
            Bundle::Snapshot(..) => return None,
        };
        let opening = settings.closing(epoch.previous());
        let claim = |height| Some(stored.header(height).filter(&mut is_fit)?.claim());
        let headers: Vec<_> =
            opening.next().through(settings.closing(epoch)).map(claim).collect::<Option<_>>()?;
        let (leaf, roster) = (stored.header(opening)?.leaf().clone(), stored.pool(epoch)?.roster().clone());
        Some(Manifest::of_epoch(leaf, roster, headers))
    })
}

/// Answers from this peer's volumes and, as a seat of that epoch, from its block store.
pub fn answer(stored: &Stored, query: Query) -> Option<Answer> {
    let (disk, settings) = (stored.block_store.archive(), stored.federation.settings);
    match query {
        Query::PreRecovery { block, with_pieces } => pre_recovery::answer(stored, block, with_pieces),
        Query::Manifest(Bundle::Snapshot(_, since))
        | Query::Pieces { bundle: Bundle::Snapshot(_, since), .. }
            if since < settings.origin =>
        {
            stored.block_store.retired().iter().find_map(|old| answer(old, query))
        }
        Query::Manifest(bundle) => contents(stored, bundle, CertifiedHeader::is_sealed)
            .map(|contents| Answer::Manifest(contents.into())),
        Query::Pieces { bundle, first, count } => {
            let read = |volume| read_stripe(&disk.read(volume, Segment::Stripe(first))?);
            let mut pieces: Vec<_> = volumes(stored, bundle).filter_map(read).flatten().collect();
            if let Bundle::PreRecovery(number) = bundle {
                pre_recovery::add_to_stripe(stored, number, (first, count), &mut pieces);
            } else if let Bundle::Epoch(epoch) = bundle {
                pieces.retain(|(nth, _)| *nth < count);
                // Until the epoch is safe, its seats' pieces may be all that there is, whatever a repairer has sent
                // them.
                let first_item = pieces.iter().filter(|(nth, _)| *nth == 0);
                let filed: Seats = first_item.flat_map(|(_, share)| share.seats().iter()).collect();
                let count = if filed.count() < PIECES_NEEDED { count } else { 0 };
                let opening = settings.closing(epoch.previous());
                pieces.extend((0..count.min(STRIPE_ITEMS_MAX as u8)).filter_map(|nth| {
                    let block = stored.header(opening.plus(1 + u64::from(first) + u64::from(nth)))?.id();
                    Some((nth, stored.block_store.share(block)?.1))
                }));
            }
            (!pieces.is_empty()).then(|| Answer::Pieces(List::first_of(pieces)))
        }
    }
}
