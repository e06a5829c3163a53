//! All of a broker's markers, for finding one whose name is not known, or that no keeper may be asked for by name.

use std::collections::HashSet;

use async_recursion::async_recursion as boxed;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use proofs::read::ListProof;
use proofs::{Folder, Hash, Header, Height, Key, Rule};

use crate::{At, Client, Error, Fetched};

const FOLDERS_AT_ONCE: usize = 16;
const BLOCKS_AT_ONCE: usize = 4;

/// Each folder is kept once it is listed, so a request that gives up leaves the next one less to do.
pub struct MarkerIndex(Vec<Fetched<HashSet<u128>, Error>>);

impl Default for MarkerIndex {
    fn default() -> Self {
        Self((0..=u8::MAX).map(|_| Fetched::default()).collect())
    }
}

/// What the marker of the request key `name` is named by.
fn marker_number(name: &str) -> u128 {
    u128::from_be_bytes(*Hash::of("request key", name).0.first_chunk().expect("a hash is longer"))
}

/// Where the marker of `broker`'s request key `name` lies.
pub fn marker_key(broker: &str, name: &str) -> Result<Key, Error> {
    let digits = format!("{:032x}", marker_number(name));
    // Markers are spread over folders, since a folder lies in one shard.
    let (folder, rest) = digits.split_at(2);
    Ok(Key::new(&format!("@{broker}{}{folder}/{rest}", Key::MARKERS))?)
}

/// The digits of a marker's folder and name. Freight's names are shorter, and the folder must be the first byte.
fn number_of(marker: &Key) -> Option<u128> {
    let folder = marker.as_str().rsplit('/').nth(1)?;
    u128::from_str_radix(&format!("{folder}{:0<30}", marker.name()), 16).ok()
}

impl MarkerIndex {
    /// Lists each of `broker`'s folders that is not listed yet, at `min_height` or later. Deleted markers count.
    #[boxed]
    pub async fn fill(&self, client: &Client, broker: &str, min_height: Height) -> Result<(), Error> {
        let mut lists = Vec::new();
        for (number, folder) in self.0.iter().enumerate().filter(|(_, folder)| folder.get().is_none()) {
            lists.push(Box::pin(folder.get_or_fetch(move || list(client, broker, number, min_height))));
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

    fn has_number(&self, number: u128) -> bool {
        self.0[usize::from(number.to_be_bytes()[0])].get().is_some_and(|folder| folder.contains(&number))
    }
}

/// The markers of programs that lack the sealing key, if there may be any, and a height after which none was stored. This is set once
/// no more can be.
pub(crate) type KeylessMarkers = std::sync::OnceLock<Option<(Height, MarkerIndex)>>;

/// Where protocol version 1's markers may lie: in an index, or in blocks that that version has decided since.
pub(crate) struct OldMarkers {
    /// The index is of this height or later ones.
    pub listed_at: Height,
    /// Whether version 1 had ended by then.
    pub is_final: bool,
    index: MarkerIndex,
    /// The later blocks that have been read, and their markers.
    later: Mutex<(HashSet<Height>, HashSet<u128>)>,
}

impl OldMarkers {
    pub fn new(tip: &Header) -> Self {
        let (index, later) = Default::default();
        Self { listed_at: tip.height, is_final: tip.protocol.has(Rule::TrimmedRequestKeys), index, later }
    }

    pub fn is_complete(&self) -> bool {
        self.is_final && self.index.0.iter().all(|folder| folder.get().is_some())
    }

    /// Those of `heights` whose markers it lacks, even once the index is full.
    pub fn unread(&self, heights: &[Height]) -> Vec<Height> {
        let (read, _) = &*self.later.lock();
        heights.iter().copied().filter(|height| *height > self.listed_at && !read.contains(height)).collect()
    }

    /// Fills the index, and adds `broker`'s markers of the blocks at `heights`.
    #[boxed]
    pub async fn fill(&self, client: &Client, broker: &str, heights: &[Height]) -> Result<(), Error> {
        self.index.fill(client, broker, self.listed_at).await?;
        let folders = &format!("@{broker}{}", Key::MARKERS);
        let read = |height| async move {
            let body = client.any_body(height).await?;
            let own = body.rows(height).filter(|row| row.key.as_str().starts_with(folders));
            let (read, numbers) = &mut *self.later.lock();
            numbers.extend(own.filter_map(|row| number_of(&row.key)));
            read.insert(height);
            Ok(())
        };
        stream::iter(self.unread(heights)).map(read).buffer_unordered(BLOCKS_AT_ONCE).try_collect().await
    }

    pub fn has_name(&self, name: &str) -> bool {
        let number = marker_number(name);
        self.index.has_number(number) || self.later.lock().1.contains(&number)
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
        numbers.extend(page.rows().iter().chain(page.deleted()).filter_map(|row| number_of(&row.key)));
        after = page.next().cloned();
        if after.is_none() {
            return Ok(numbers);
        }
    }
}
