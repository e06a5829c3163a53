//! Reading the archive for this peer's keeper or its block store, when no other keeper or seat has what it lacks.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use proofs::body::Body;
use proofs::bundle::{Catalog, Manifest};
use proofs::codec::decode;
use proofs::registry::Bundle;
use proofs::{CertifiedHeader, Epoch, Hash, Height, Shard};

use super::fetch::{Fetcher, lately};
use super::pre_recovery::{Part, survivors};
use super::snapshot::unpack;
use super::wanted::Wanted;
use super::{Done, Host, Unarchived, View};
use crate::Stored;
use crate::keeper;
use crate::keeper::Restored;
use crate::ledger::State;
use crate::runtime::{Context, Tick, Urgency, ms};
use crate::storage::BlockStoreItem;
use crate::wire::archive::Bookmark;

/// How many stripes of blocks are gathered at once for the keeper, how many for the block store, and how many of
/// snapshots.
const STRIPES_MAX: usize = 4;
/// How many blocks from before a recovery are, and for how long before others get their turn.
const PRE_RECOVERY_MAX: usize = 8;
const PRE_RECOVERY_TURN: Duration = ms(10_000);
const PERSIST_AGAIN: Duration = ms(2000);

#[derive(Default)]
pub struct Reader {
    pub blocks: BTreeMap<Height, Wanted>,
    /// An epoch whose headers or roster the block store lacks, and when they may next be read.
    pub unpersisted: Option<(Epoch, Tick)>,
    /// Those from before a recovery. Each of the first few has the time at which its turn ends.
    pub former: VecDeque<(Height, Option<Tick>)>,
    /// Each with the height at which it was asked for.
    pub chunks: BTreeMap<Shard, (Bookmark, Height)>,
}

impl Reader {
    pub fn advance(&mut self, cx: &mut Context<impl Host>, fetcher: &mut Fetcher, state: Option<&State>) {
        // The keeper does not wait behind older blocks that are being mended.
        for by_keeper in [true, false] {
            let mut last = Some(Height(0));
            for _ in 0..STRIPES_MAX {
                last = last.and_then(|last| {
                    let mut later = self.blocks.range(last.next()..);
                    let (&first, _) = later.find(|(_, wanted)| wanted.by_keeper == by_keeper)?;
                    self.read_blocks(cx, fetcher, state, first)
                });
            }
        }
        if let Some((epoch, read_at)) = &mut self.unpersisted
            && cx.is_time(*read_at)
            && let Some((_, catalog)) = open_epoch(cx, fetcher, state, *epoch)
        {
            *read_at = cx.wake_by(cx.now.tick + PERSIST_AGAIN);
            let stored = cx.chain.stored.clone();
            cx.out.work(Urgency::Archive, move || Unarchived(unpersisted(&stored, &catalog)));
        }
        for shard in Vec::from_iter(self.chunks.keys().copied().take(STRIPES_MAX)) {
            self.read_chunk(cx, fetcher, state, shard);
        }
        self.read_pre_recovery(cx, fetcher);
    }

    fn read_pre_recovery(&mut self, cx: &mut Context<impl Host>, fetcher: &mut Fetcher) {
        let (shards, mut index) = (cx.federation().settings.shards, 0);
        while let Some((height, until)) = self.former.get_mut(index).filter(|_| index < PRE_RECOVERY_MAX) {
            let (height, until) = (*height, *until.get_or_insert(cx.now.tick + PRE_RECOVERY_TURN));
            if let Some((header, pieces)) = fetcher.former(cx, height, Part::Transactions) {
                self.former.remove(index);
                cx.out.work(Urgency::Archive, move || {
                    let body = match header.transactions {
                        0 => Some(Body::default()),
                        _ => pieces.rebuild().and_then(|bytes| decode::<Body>(&bytes).ok()),
                    };
                    let runs = body.map(|body| Arc::new(body.runs(height, shards)));
                    Done::Read(Vec::from_iter(runs.map(|runs| keeper::Input::Rebuilt { height, runs })))
                });
            } else if until <= cx.now.tick {
                self.former.remove(index);
                self.former.push_back((height, None));
            } else {
                index += 1;
            }
        }
    }

    /// Works on the stripe that has block `first`, and returns its last height once that is known.
    fn read_blocks(
        &mut self,
        cx: &mut Context<impl Host>,
        fetcher: &mut Fetcher,
        state: Option<&State>,
        first: Height,
    ) -> Option<Height> {
        let settings = cx.federation().settings;
        let epoch = settings.epoch_of(first);
        let (bundle, start) = (Bundle::Epoch(epoch), settings.closing(epoch.previous()).next());
        let (view, catalog) = open_epoch(cx, fetcher, state, epoch)?;
        let items = catalog.stripe_of(first.since(start) as u32)?;
        let (lowest, last) = (start.plus(items.start.into()), start.plus(items.end.into()).previous());
        if let Some(gathered) = fetcher.stripe(cx, (&view, &catalog), &items, view.is_safe(bundle)) {
            let blocks: Vec<_> = self.blocks.extract_if(lowest..=last, |_, _| true).collect();
            if blocks.last().is_some_and(|(height, _)| *height == last) {
                fetcher.forget_stripe(bundle, &items);
            }
            cx.out.work(Urgency::Archive, move || {
                let rebuild = |(height, wanted): (Height, Wanted)| {
                    wanted.rebuild(height, &gathered[height.since(lowest) as usize], settings.shards)
                };
                Vec::from_iter(blocks.into_iter().map(rebuild))
            });
        }
        Some(last)
    }

    fn read_chunk(
        &mut self,
        cx: &mut Context<impl Host>,
        fetcher: &mut Fetcher,
        state: Option<&State>,
        shard: Shard,
    ) -> Option<()> {
        let (asked, at) = self.chunks.get(&shard)?.clone();
        let least = if asked.since.is_none() { at.previous() } else { lately(cx) };
        let mut view = fetcher.view(cx, state, shard, (least, least))?;
        if let Some(former) =
            cx.me.genesis.beginning(shard).snapshot.filter(|_| view.vault.snapshot.is_none())
        {
            view = view.with_pre_recovery(former, survivors(&cx.me.genesis, cx.chain.latest_pool())).into();
        }
        let newest = view.vault.snapshot.map(|(since, _)| since);
        let Some(since) = newest.filter(|newest| asked.since.is_none_or(|since| since == *newest)) else {
            return self.chunks.remove(&shard).map(drop);
        };
        let bundle = Bundle::Snapshot(shard, since);
        let catalog = fetcher.catalog(cx, &view, bundle)?;
        let Some(items) = catalog.stripe_of(asked.item) else { return self.chunks.remove(&shard).map(drop) };
        let table = table_at(cx, fetcher, state, catalog.entry()?.height)?;
        let gathered = fetcher.stripe(cx, (&view, &catalog), &items, true)?;
        fetcher.forget_stripe(bundle, &items);
        self.chunks.remove(&shard);
        cx.out.work(Urgency::Archive, move || {
            let chunk =
                unpack(&catalog, &gathered[(asked.item - items.start) as usize], asked.after.as_ref());
            // The keeper writes these rows over its own, so it takes no one's word for the tree that they are of.
            let proof = catalog.entry().filter(|proof| proof.check(table).is_ok());
            Done::Read(Vec::from_iter(chunk.zip(proof).map(|(chunk, proof)| {
                let next = Bookmark { since: Some(since), item: asked.item + 1, after: chunk.next.clone() };
                keeper::Input::Restored(Box::new(Restored {
                    shard,
                    asked,
                    folded: proof.entry.folded,
                    through: proof.folded_through(),
                    chunk,
                    next,
                }))
            })))
        });
        Some(())
    }
}

/// An epoch's roster, and those of its headers that are not sealed in the block store. The fetcher has checked their
/// votes.
fn unpersisted(stored: &Stored, catalog: &Catalog) -> Vec<BlockStoreItem> {
    let Manifest::Epoch { opening, roster, .. } = catalog.contents() else { return Vec::new() };
    let opening = CertifiedHeader::vouched((**opening).clone(), opening.id()).ok();
    let opening = opening.filter(|opening| stored.header(opening.height).is_none());
    let is_sealed = |height| stored.header(height).is_some_and(|header| header.is_sealed());
    let headers = catalog.headers().filter(|header| !is_sealed(header.leaf.header.height));
    let headers = opening.map(|opening| opening.sealed().clone()).into_iter().chain(headers);
    headers
        .map(|header| BlockStoreItem::Header(header.into()))
        .chain([BlockStoreItem::Roster(roster.clone().into())])
        .collect()
}

/// An epoch's vault and its contents, once it has closed.
fn open_epoch(
    cx: &mut Context<impl Host>,
    fetcher: &mut Fetcher,
    state: Option<&State>,
    epoch: Epoch,
) -> Option<(Arc<View>, Arc<Catalog>)> {
    let (settings, bundle) = (cx.federation().settings, Bundle::Epoch(epoch));
    let least = lately(cx).max(settings.closing(epoch).next());
    let view = fetcher.view(cx, state, bundle.vault(settings.shards), (least, least))?;
    let catalog = fetcher.catalog(cx, &view, bundle)?;
    Some((view, catalog))
}

/// The root of the shard table in a certified header, from this peer's block store, from a member or from the archive.
pub(super) fn table_at(
    cx: &mut Context<impl Host>,
    fetcher: &mut Fetcher,
    state: Option<&State>,
    height: Height,
) -> Option<Hash> {
    if height < cx.federation().settings.origin {
        return fetcher.former(cx, height, Part::Header).map(|(header, _)| header.table);
    }
    cx.seek_header(height).map(|header| header.table).or_else(|| {
        let epoch = cx.federation().settings.epoch_of(height.min(cx.chain.tip().height));
        let (_, catalog) = open_epoch(cx, fetcher, state, epoch)?;
        let Manifest::Epoch { blocks, .. } = catalog.contents() else { return None };
        blocks.iter().find(|(header, ..)| header.height == height).map(|(header, ..)| header.table)
    })
}
