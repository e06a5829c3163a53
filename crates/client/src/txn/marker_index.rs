//! All of a broker's markers, for finding one whose name is not known, or that no keeper may be asked for by name.

use std::collections::HashSet;

use futures::{StreamExt, TryStreamExt, stream};
use proofs::read::ListProof;
use proofs::{Folder, Hash, Height, Key};
use tokio::sync::OnceCell;

use crate::{At, Client, Error};

const FOLDERS_AT_ONCE: usize = 16;

/// Each folder is kept once it is listed, so a request that gives up leaves the next one less to do.
pub struct MarkerIndex(Vec<OnceCell<HashSet<u128>>>);

impl Default for MarkerIndex {
    fn default() -> Self {
        Self((0..=u8::MAX).map(|_| OnceCell::new()).collect())
    }
}

/// What the marker of the request key `name` is named by.
pub(crate) fn marker_number(name: &str) -> u128 {
    u128::from_be_bytes(*Hash::of("request key", name).0.first_chunk().expect("a hash is longer"))
}

/// The digits of a marker's folder and name. Freight's names are shorter, and the folder must be the first byte.
fn number_of(marker: &Key) -> Option<u128> {
    let folder = marker.as_str().rsplit('/').nth(1)?;
    u128::from_str_radix(&format!("{folder}{:0<30}", marker.name()), 16).ok()
}

impl MarkerIndex {
    /// Lists each of `broker`'s folders that is not listed yet, at `min_height` or later. Deleted markers count.
    pub async fn fill(&self, client: &Client, broker: &str, min_height: Height) -> Result<(), Error> {
        let mut lists = Vec::new();
        for (number, folder) in self.0.iter().enumerate().filter(|(_, folder)| !folder.initialized()) {
            lists.push(Box::pin(folder.get_or_try_init(move || list(client, broker, number, min_height))));
        }
        let mut lists = stream::iter(lists).buffer_unordered(FOLDERS_AT_ONCE);
        while lists.try_next().await?.is_some() {}
        Ok(())
    }

    pub fn contains(&self, marker: &Key) -> bool {
        number_of(marker).is_some_and(|number| self.has_number(number))
    }

    /// Whether it has the [marker](crate::marker_key) of `name`.
    pub fn has_name(&self, name: &str) -> bool {
        self.has_number(marker_number(name))
    }

    pub(crate) fn is_full(&self) -> bool {
        self.0.iter().all(OnceCell::initialized)
    }

    fn has_number(&self, number: u128) -> bool {
        self.0[usize::from(number.to_be_bytes()[0])].get().is_some_and(|folder| folder.contains(&number))
    }
}

async fn list(
    client: &Client,
    broker: &str,
    number: usize,
    min_height: Height,
) -> Result<HashSet<u128>, Error> {
    let folder = &Folder::new(&format!("@{broker}{}{number:02x}/", Key::MARKERS))?;
    let (core, at, mut numbers, mut after) = (&client.core, At::AtLeast(min_height), HashSet::new(), None);
    loop {
        let (_, page) =
            core.proven_page(folder, after.as_ref(), at, ListProof::ROWS_MAX, core.deadline()).await?;
        numbers.extend(page.rows().iter().map(|row| &row.key).chain(page.deleted()).filter_map(number_of));
        after = page.next().cloned();
        if after.is_none() {
            return Ok(numbers);
        }
    }
}
