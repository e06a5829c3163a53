//! Listing a folder that anyone may have filled with rubbish, which can take more memory than there is, and more
//! blocks than keepers hold one height for.

use std::collections::BTreeMap;

use futures::future::{OptionFuture, join};
use proofs::read::{KeyRange, ListProof, ProvenChanges, Scan, Watched};
use proofs::row::Row;
use proofs::transaction::WINDOW_BLOCKS;
use proofs::{CertifiedHeader, Folder, Height, Key};
use protocol::wire::keeper::{Answer, Query, WATCH_PATIENCE};

use crate::ask::Pace;
use crate::{At, Client, Error, Listing, Place, Trouble};

/// A listing goes on at a newer height once its own is this far behind.
const LAG_BLOCKS_MAX: u64 = WINDOW_BLOCKS / 4;

impl Client {
    /// What `keep` makes of the rows in `folder`, or of those strictly `between` two keys, in order. They are all of the
    /// height returned, with none left out. That is higher than `at` asks for only if the listing takes many blocks.
    pub async fn sift<T>(
        &self,
        folder: &Folder,
        between: Option<(&Key, &Key)>,
        at: At,
        keep: impl Fn(Row) -> Option<T>,
    ) -> Result<(Vec<T>, Height), Error> {
        let (kept, header) = self.sift_pages(folder, between, at, keep).await?;
        Ok((kept, header.height))
    }

    pub(crate) async fn sift_pages<T>(
        &self,
        folder: &Folder,
        between: Option<(&Key, &Key)>,
        mut at: At,
        keep: impl Fn(Row) -> Option<T>,
    ) -> Result<(Vec<T>, CertifiedHeader), Error> {
        let is_wanted = |key: &Key| between.is_none_or(|(start, end)| start < key && key < end);
        let (mut after, mut kept) = (between.map(|(start, _)| start.clone()), BTreeMap::new());
        let mut take = |row: Row| {
            let key = row.key.clone();
            match Some(row).filter(|row| row.value.is_some() && is_wanted(&row.key)).and_then(&keep) {
                Some(made) => kept.insert(key, made),
                None => kept.remove(&key),
            };
        };
        let mut pages = 0;
        let header = loop {
            let latest = OptionFuture::from((pages > 0).then(|| self.latest()));
            let page = async {
                match after.as_ref().zip(between) {
                    Some((after, (_, end))) => self.page_of(KeyRange::strictly_between(after, end), at).await,
                    None => self.page(folder, after.as_ref(), at, ListProof::ROWS_MAX).await,
                }
            };
            let (page, _) = join(page, latest).await;
            let page = page?;
            let mut height = page.header.height;
            page.rows.into_iter().for_each(&mut take);
            (after, pages) = (page.next.filter(is_wanted), pages + 1);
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

    /// As many of the first rows of `range` as fit in one proof, tombstones included.
    async fn page_of(&self, range: KeyRange, at: At) -> Result<Listing, Error> {
        let (core, folder) = (&self.core, range.folder().hash());
        let scan = &Scan::new(vec![(range, None)]).expect("one range is in order");
        let (header, (proven, _)) = match at {
            At::AtLeast(height) => {
                self.admit(folder, height, |at, deadline| core.scan_once(scan, at, deadline)).await?
            }
            At::Exactly(_) | At::Preferably(_) => core.scan_once(scan, at, core.deadline()).await?,
        };
        let mut ranges = Vec::new();
        let (rest, rows) = (proven.add_to(&mut ranges), ranges.remove(0).rows);
        let next = rest.and(rows.last()).map(|row| row.key.clone());
        Ok(Listing { header: core.report(header).await?, rows, next })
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
