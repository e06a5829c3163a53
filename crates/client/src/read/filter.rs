//! Listing a folder that anyone may have filled with rubbish, which can take more memory than there is, and more
//! blocks than keepers hold one height for.

use std::collections::BTreeMap;

use async_recursion::async_recursion as boxed;
use futures::future::{OptionFuture, join};
use proofs::read::{ProvenChanges, Watched};
use proofs::row::Row;
use proofs::transaction::WINDOW_BLOCKS;
use proofs::{CertifiedHeader, Folder, Height, Key};
use protocol::wire::keeper::{Answer, Query, WATCH_PATIENCE};

use crate::ask::Pace;
use crate::{At, Client, Error, Listing, NameRange, Place, Trouble};

/// A listing goes on at a newer height once its own is this far behind.
const LAG_BLOCKS_MAX: u64 = WINDOW_BLOCKS / 4;

impl Client {
    /// Every key of `range` that holds a value, in order.
    #[boxed]
    pub async fn list_in(&self, range: &NameRange, min_height: Height) -> Result<Listing, Error> {
        let (rows, header) = Box::pin(self.sift_pages(range, None, At::AtLeast(min_height), Some)).await?;
        Ok(Listing { header, rows, next: None })
    }

    /// All of `folder`, given its `first` page.
    pub(crate) async fn list_on(&self, folder: &Folder, first: Listing) -> Result<Listing, Error> {
        let (range, at) = (folder.clone().into(), At::Exactly(first.header.height));
        let (rows, header) = Box::pin(self.sift_pages(&range, Some(first), at, Some)).await?;
        Ok(Listing { header, rows, next: None })
    }

    /// What `keep` makes of the rows in `folder`, or of those strictly `between` two keys, in order. They are all of the
    /// height returned, with none left out. That is higher than `at` asks for only if the listing takes many blocks.
    pub async fn sift<T>(
        &self,
        folder: &Folder,
        between: Option<(&Key, &Key)>,
        at: At,
        keep: impl Fn(Row) -> Option<T>,
    ) -> Result<(Vec<T>, Height), Error> {
        let range = between.map(|(after, before)| NameRange::strictly_between(after, before));
        let (kept, header) =
            self.sift_pages(&range.unwrap_or_else(|| folder.clone().into()), None, at, keep).await?;
        Ok((kept, header.height))
    }

    async fn sift_pages<T>(
        &self,
        range: &NameRange,
        mut first: Option<Listing>,
        mut at: At,
        keep: impl Fn(Row) -> Option<T>,
    ) -> Result<(Vec<T>, CertifiedHeader), Error> {
        let (folder, wanted, mut after, mut kept) = (range.folder(), range.keys(), None, BTreeMap::new());
        let mut take = |row: Row| {
            let key = row.key.clone();
            match Some(row).filter(|row| row.value.is_some() && wanted.holds(&row.key)).and_then(&keep) {
                Some(made) => kept.insert(key, made),
                None => kept.remove(&key),
            };
        };
        let mut pages = 0;
        let header = loop {
            let latest = OptionFuture::from((pages > 0).then(|| self.latest()));
            let page = async {
                match first.take() {
                    Some(first) => Ok(first),
                    None => self.page_in(range, after.as_ref(), at, usize::MAX).await,
                }
            };
            let (page, _) = join(page, latest).await;
            let page = page?;
            let mut height = page.header.height;
            page.rows.into_iter().for_each(&mut take);
            (after, pages) = (page.next, pages + 1);
            if after.is_none() {
                break page.header;
            }
            if self.tip().height.since(height) > LAG_BLOCKS_MAX {
                let changes = self.changes(folder, self.vouched_place(height)).await?;
                changes.rows().iter().cloned().for_each(&mut take);
                height = changes.to();
            }
            at = At::Exactly(height);
        };
        Ok((kept.into_values().collect(), header))
    }

    /// Every change in `folder` after `from`, up to some height.
    pub async fn changes(&self, folder: &Folder, from: impl Into<Place>) -> Result<ProvenChanges, Error> {
        let (core, watched) = (&self.core, Watched::Folder(folder.clone()));
        let from = core.height_of(from.into()).await?;
        let query = |_| Query::Changes { watched: watched.clone(), from };
        let check = |answer, table| match answer {
            Answer::Changes(proof) => Ok(proof.check(table, &watched, from)?),
            _ => Err(Trouble::OFF_THE_POINT),
        };
        let (shard, pace) = (core.shard(&folder.hash()), Pace::Parked(WATCH_PATIENCE));
        let deadline = core.deadline() + WATCH_PATIENCE;
        let (header, changes) =
            core.ask_keepers(shard, At::AtLeast(core.height()), pace, deadline, query, check).await?;
        core.report(header).await.map(|_| changes)
    }
}
