//! Listing a folder in a transaction. A rival can fill a shared folder until that takes more blocks than a transaction may. So a
//! request keeps a long listing, and its later attempts read only the folder's changes.

use std::collections::BTreeMap;

use async_recursion::async_recursion as boxed;
use parking_lot::Mutex;
use proofs::read::ListProof;
use proofs::{Folder, Height};
use tokio::time::Instant;

use crate::{At, Client, Error, Listing};

/// One request's listings of more than a page.
#[derive(Default)]
pub(crate) struct Listings(Mutex<BTreeMap<Folder, Listing>>);

impl Listings {
    pub fn count(&self) -> usize {
        self.0.lock().len()
    }

    /// All of `folder`, at a height that suits `at`, or at a later one if the listing takes many blocks.
    #[boxed]
    pub async fn list(
        &self,
        client: &Client,
        folder: &Folder,
        at: At,
        deadline: Instant,
    ) -> Result<Listing, Error> {
        let (At::AtLeast(height) | At::Exactly(height) | At::Preferably(height)) = at;
        let kept = self.0.lock().get(folder).filter(|kept| kept.header.height <= height).cloned();
        let mut listing = match kept {
            Some(kept) => catch_up(client, folder, kept, height, deadline).await,
            None => Err(Error::NotHeld),
        };
        if matches!(listing, Err(Error::NotHeld)) {
            let first = client.core.page(folder, None, at, ListProof::ROWS_MAX, deadline).await?;
            if first.next.is_none() {
                return Ok(first);
            }
            listing = client.list_on(folder, first).await;
        }
        listing.inspect(|listing| _ = self.0.lock().insert(folder.clone(), listing.clone()))
    }
}

async fn catch_up(
    client: &Client,
    folder: &Folder,
    kept: Listing,
    height: Height,
    deadline: Instant,
) -> Result<Listing, Error> {
    let mut rows = BTreeMap::from_iter(kept.rows.into_iter().map(|row| (row.key.clone(), row)));
    let mut reached = kept.header.height;
    while reached < height {
        let changes = client.changes(folder, client.vouched_place(reached)).await?;
        let earlier = changes.rows().iter().filter(|row| row.position.height <= height);
        rows.extend(earlier.map(|row| (row.key.clone(), row.clone())));
        reached = changes.to();
    }
    let rows = rows.into_values().filter(|row| row.value.is_some()).collect();
    Ok(Listing { header: client.core.header(height, deadline).await?, rows, next: None })
}
