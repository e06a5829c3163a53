//! Reading the archive for this peer's keeper, when no other keeper has what it lacks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use proofs::body::Body;
use proofs::bundle::{Bundle, Catalog, Contents};
use proofs::chunk::ProvenChunk;
use proofs::codec::decode;
use proofs::run::Link;
use proofs::{Epoch, Hash, Height, Key, Shard};

use super::fetch::Fetcher;
use super::snapshot::unpack;
use super::{Done, View};
use crate::effect::Urgency;
use crate::keeper;
use crate::ledger::State;
use crate::node::Context;

/// How many stripes of blocks are gathered at once, and how many of snapshots.
const STRIPES_MAX: usize = 4;

/// A place in a shard's snapshot.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bookmark {
    /// Which snapshot, once one has been begun.
    since: Option<Height>,
    item: u32,
    after: Option<Key>,
}

/// One chunk of a snapshot of the tree as of `folded`.
#[derive(Clone)]
pub struct Restored {
    pub shard: Shard,
    pub asked: Bookmark,
    pub folded: Link,
    /// There is no run after `folded` up to this height.
    pub through: Height,
    pub chunk: ProvenChunk,
    pub next: Bookmark,
}

#[derive(Default)]
pub struct Reader {
    pub blocks: BTreeSet<Height>,
    /// Each with the height at which it was asked for.
    pub chunks: BTreeMap<Shard, (Bookmark, Height)>,
}

impl Reader {
    pub fn advance(&mut self, cx: &mut Context, fetcher: &mut Fetcher, state: Option<&State>) {
        let mut next = self.blocks.first().copied();
        for _ in 0..STRIPES_MAX {
            let last = next.and_then(|first| self.read_blocks(cx, fetcher, state, first));
            next = last.and_then(|last| self.blocks.range(last.next()..).next().copied());
        }
        for shard in Vec::from_iter(self.chunks.keys().copied().take(STRIPES_MAX)) {
            self.read_chunk(cx, fetcher, state, shard);
        }
    }

    /// Works on the stripe that has block `first`, and returns its last height once that is known.
    fn read_blocks(
        &mut self,
        cx: &mut Context,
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
            let heights: Vec<_> = self.blocks.extract_if(lowest..=last, |_| true).collect();
            if heights.last() == Some(&last) {
                fetcher.forget_stripe(bundle, &items);
            }
            cx.out.work(Urgency::Archive, move || {
                let rebuilt = |height: Height| {
                    let body: Body = decode(&gathered[height.since(lowest) as usize].rebuild()?).ok()?;
                    Some(keeper::Input::Rebuilt {
                        height,
                        runs: Arc::new(body.runs(height, settings.shards)),
                    })
                };
                Done::Read(heights.into_iter().filter_map(rebuilt).collect())
            });
        }
        Some(last)
    }

    fn read_chunk(
        &mut self,
        cx: &mut Context,
        fetcher: &mut Fetcher,
        state: Option<&State>,
        shard: Shard,
    ) -> Option<()> {
        let (asked, at) = self.chunks.get(&shard)?.clone();
        let least = if asked.since.is_none() { at.previous() } else { lately(cx) };
        let view = fetcher.view(cx, state, shard, (least, least))?;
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

/// An epoch's vault and its contents, once it has closed.
fn open_epoch(
    cx: &mut Context,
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

/// The root of the shard table in a certified header, from this peer's shelf or else from the archive.
fn table_at(cx: &mut Context, fetcher: &mut Fetcher, state: Option<&State>, height: Height) -> Option<Hash> {
    cx.chain.header(height).map(|header| header.table).or_else(|| {
        let epoch = cx.federation().settings.epoch_of(height.min(cx.chain.tip().height));
        let (_, catalog) = open_epoch(cx, fetcher, state, epoch)?;
        let Contents::Epoch { blocks, .. } = catalog.contents() else { return None };
        blocks.iter().find(|(header, ..)| header.height == height).map(|(header, ..)| header.table)
    })
}

/// A height that moves seldom, and is recent enough that a vault's archivists have not all changed since.
fn lately(cx: &Context) -> Height {
    let tip = cx.chain.tip().height;
    tip.minus(tip.0 % 256 + 2)
}
