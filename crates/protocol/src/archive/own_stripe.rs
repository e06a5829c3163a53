//! A stripe that a voter with 50 seats rebuilds from its own block store.
//!
//! A seat lacks the odd block, which the quorum decided without it. Only those blocks are fetched: to ask for the stripe
//! would bring a megabyte for each.

use std::ops::Range;

use proofs::bundle::Catalog;
use proofs::pieces::Gathered;

use super::fetch::Fetcher;
use super::gather::Gathering;
use super::view::View;
use super::{Host, serve};
use crate::Stored;
use crate::runtime::Context;
use crate::wire::Answer;

pub struct OwnStripe {
    pub items: Range<u32>,
    /// None once it is clear that the whole stripe must be fetched.
    blocks: Option<Vec<Gathered>>,
}

impl OwnStripe {
    /// This reads the disk, so it is for a job.
    pub fn read(stored: &Stored, catalog: &Catalog, items: Range<u32>) -> Self {
        let Gathering { query, items: mut blocks, .. } = Gathering::new(catalog, &items, Vec::new());
        if let Some(Answer::Pieces(pieces)) = serve::answer(stored, query) {
            for (nth, share) in pieces {
                if let Some(block) = blocks.get_mut(usize::from(nth)).filter(|block| block.missing() > 0) {
                    // A share that is damaged leaves its block missing.
                    _ = block.add(share);
                }
            }
        }
        let lacked = blocks.iter().filter(|block| block.missing() > 0).count();
        Self { items, blocks: (lacked <= blocks.len() / 2).then_some(blocks) }
    }

    /// Enough pieces of each block, once they have come. Only seats can give a single block, so if they fail to, the
    /// whole stripe is sought, which archivists can give too.
    pub fn complete(
        &mut self,
        cx: &mut Context<impl Host>,
        fetcher: &mut Fetcher,
        (view, catalog): (&View, &Catalog),
    ) -> Option<Vec<Gathered>> {
        let bundle = catalog.bundle();
        let Some(blocks) = &mut self.blocks else {
            return fetcher.stripe(cx, (view, catalog), &self.items, false);
        };
        for (item, block) in self.items.clone().zip(&mut *blocks).filter(|(_, block)| block.missing() > 0) {
            let one = item..item + 1;
            if let Some(fetched) =
                fetcher.stripe(cx, (view, catalog), &one, false).and_then(|mut all| all.pop())
            {
                fetcher.forget_stripe(bundle, &one);
                *block = fetched;
            }
        }
        if blocks.iter().all(|block| block.missing() == 0) {
            return self.blocks.take();
        }
        if fetcher.is_in_vain(bundle) {
            self.items.clone().for_each(|item| fetcher.forget_stripe(bundle, &(item..item + 1)));
            self.blocks = None;
            return fetcher.stripe(cx, (view, catalog), &self.items, false);
        }
        None
    }
}
