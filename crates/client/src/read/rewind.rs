//! Reading at a height that no keeper has any more, as after they have all restarted or late in a long listing: a later
//! read, less the writes since.

use async_recursion::async_recursion as boxed;
use futures::future::{Either, select};
use futures::{StreamExt, TryStreamExt, stream};
use proofs::read::ProvenRow;
use proofs::row::Path;
use proofs::transaction::WINDOW_BLOCKS;
use proofs::{Folder, Height, Key};
use protocol::wire::keeper::At;
use tokio::time::{Instant, timeout};

use crate::Error;
use crate::client::Core;
use crate::read::{Listing, Rows};

const KEYS_AT_ONCE: usize = 8;

impl Core {
    /// What `read` gives, or else what `rewind` does. A silent keeper may hold `read` up to the deadline, so both go on
    /// once a quarter of the time has passed.
    pub async fn or_rewound<T, F: Future<Output = Result<T, Error>>>(
        &self,
        read: impl Future<Output = Result<T, Error>>,
        rewind: impl FnOnce() -> F,
    ) -> Result<T, Error> {
        let mut read = Box::pin(read);
        match timeout(self.config.patience / 4, &mut read).await {
            Ok(Err(Error::NotHeld)) => Box::pin(rewind()).await,
            Ok(read) => read,
            Err(_) => match select(read, Box::pin(rewind())).await {
                Either::Left((Err(Error::NotHeld), rewind)) => rewind.await,
                Either::Right((Err(_), read)) => read.await,
                Either::Left((done, _)) | Either::Right((done, _)) => done,
            },
        }
    }

    #[boxed]
    pub async fn rewind_rows(&self, keys: &[Key], height: Height, deadline: Instant) -> Result<Rows, Error> {
        self.check_recent(height)?;
        let later = self.read(keys, At::AtLeast(height), deadline).await?;
        self.check_recent(height)?;
        let rewind = |later: ProvenRow| async move {
            match later.unchanged_since(height) {
                Some(row) => Ok(row),
                None => self.rewind(later.key().clone(), height, deadline).await,
            }
        };
        let rows = stream::iter(later.rows).map(rewind).buffered(KEYS_AT_ONCE).try_collect().await?;
        Ok(Rows { header: self.header(height, deadline).await?, rows })
    }

    #[boxed]
    pub async fn rewind_page(
        &self,
        folder: &Folder,
        after: Option<&Key>,
        height: Height,
        limit: usize,
        deadline: Instant,
    ) -> Result<Listing, Error> {
        if height < self.settings().origin {
            return Err(Error::NotHeld);
        }
        // A key that has been deleted leaves a tombstone, so a later page names every key that its range had.
        let (_, page) = self.proven_page(folder, after, At::AtLeast(height), limit, deadline).await?;
        let later = page.rows().iter().chain(page.deleted()).cloned();
        let (mut rows, changed): (Vec<_>, Vec<_>) = later.partition(|row| row.position.height <= height);
        let earlier = stream::iter(changed).map(|row| self.rewind(row.key, height, deadline));
        let earlier: Vec<_> = earlier.buffered(KEYS_AT_ONCE).try_collect().await?;
        rows.extend(earlier.iter().filter_map(ProvenRow::row).cloned());
        rows.retain(|row| row.value.is_some());
        rows.sort_by_cached_key(|row| Path::of(&row.key));
        let next = page.next().cloned();
        Ok(Listing { header: self.header(height, deadline).await?, rows, next })
    }

    fn check_recent(&self, height: Height) -> Result<(), Error> {
        let (tip, origin) = (self.height(), self.settings().origin);
        if height >= tip.minus(WINDOW_BLOCKS).max(origin) { Ok(()) } else { Err(Error::NotHeld) }
    }

    #[boxed]
    pub async fn rewind(&self, key: Key, height: Height, deadline: Instant) -> Result<ProvenRow, Error> {
        let history = self.history(&key, At::AtLeast(height), deadline).await?;
        let body = match history.last_up_to(height).filter(|written| *written > Height(0)) {
            Some(written) => Some(self.body(written, deadline).await?.1),
            None => None,
        };
        ProvenRow::by_history(&key, height, &history, |at| Some(body.as_ref()?.rows(at)))
            .ok_or(Error::NotHeld)
    }
}
