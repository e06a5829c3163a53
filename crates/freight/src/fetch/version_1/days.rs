//! The days on which protocol version 1 had any trailer's run, in a log that has switched in place.
//!
//! No row lists those days, and each has its own folder, so finding them takes a verified search of every shard. The rows
//! are frozen, so a broker searches once, and saves the result for its other programs.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use proofs::claims::Page;
use proofs::codec::{decode, encode};
use proofs::{Hash, Key, Shard, Value};
use tokio::sync::OnceCell;
use tokio::time::timeout;

use crate::model::{keys, old_keys};
use crate::state::known::Search;
use crate::{Error, Freight, SealingKey};

/// A request waits this long for the search, and is then told how far that has got.
const SEARCH_PATIENCE: Duration = Duration::from_secs(8);
const SHARDS_AT_ONCE: usize = 8;
/// About what it takes to prove that one day's folder is empty, among many.
const EMPTY_FOLDER_BYTES: usize = 400;

impl Freight {
    /// A saved result counts only if it is authenticated with the broker's `present` sealing key. No token can make one, and
    /// a thief's lapses when its peer is revoked.
    pub(crate) async fn old_days(&self, present: Option<&SealingKey>) -> Result<Vec<Page>, Error> {
        let place = keys::old_days(self.broker_name());
        let saved = self.at_tip().snapshot().await?.rows(&[place]).await?.remove(0);
        let saved = saved.and_then(|row| decode::<(Hash, Vec<u32>)>(row.value?.as_bytes()).ok());
        if let Some((_, days)) = saved.filter(|(mac, days)| self.mac_of_days(present, days) == Some(*mac)) {
            return Ok(days.into_iter().filter_map(Page::new).collect());
        }
        let search = self.clone().search_old_days(present.cloned()).boxed();
        let Search { running, found, .. } = &self.known().old_days;
        timeout(SEARCH_PATIENCE, async { running.lock().await.finish(search).await }).await.unwrap_or_else(
            |_| {
                let searched = found.get().into_iter().flatten().filter(|days| days.initialized()).count();
                let shards = self.client().genesis().federation().settings.shards.count();
                Err(client::Error::Searching { searched, shards }.into())
            },
        )
    }

    fn mac_of_days(&self, key: Option<&SealingKey>, days: &[u32]) -> Option<Hash> {
        let generation = self.client().genesis().federation().generation.0;
        key.map(|key| key.digest(&format!("old days {generation} {days:?}")))
    }

    async fn search_old_days(self, present: Option<SealingKey>) -> Result<Vec<Page>, Error> {
        let shards = self.client().genesis().federation().settings.shards;
        let searches = Vec::from_iter(shards.all().map(|shard| Box::pin(self.old_days_in(shard))));
        let pages = stream::iter(searches).buffer_unordered(SHARDS_AT_ONCE).try_concat().await?;
        let days = Vec::from_iter(pages.iter().map(|page| page.day()));
        let (place, mac) = (keys::old_days(self.broker_name()), self.mac_of_days(present.as_ref(), &days));
        if let Some(value) = mac.and_then(|mac| Value::new(encode(&(mac, &days))).ok()) {
            // Another program can search again.
            _ = Box::pin(self.broker().request().put(&[(place, Some(value))])).await;
        }
        Ok(pages.into_iter().collect())
    }

    async fn old_days_in(&self, shard: Shard) -> Result<BTreeSet<Page>, Error> {
        let (Search { found, candidates, .. }, shards) =
            (&self.known().old_days, self.client().genesis().federation().settings.shards);
        let deal = move || {
            let mut all = HashMap::<_, Vec<_>>::new();
            for page in Page::FIRST.through(old_keys::last_run_day()) {
                all.entry(shards.of(&old_keys::runs(page).hash())).or_default().push(page);
            }
            all
        };
        let search = || async {
            let (mut days, client) = (BTreeSet::new(), self.client());
            let bytes_max = old_keys::last_run_day().day() as usize * EMPTY_FOLDER_BYTES / shards.count();
            let mut add = |key: &Key| days.extend(old_keys::run_day(key));
            if !client.keys_of_shard(shard, bytes_max, &mut add).await? {
                let dealt =
                    || async { tokio::task::spawn_blocking(deal).await.expect("hashing cannot fail") };
                let pages = candidates.get_or_init(dealt).await.get(&shard).into_iter().flatten();
                let folders = Vec::from_iter(pages.copied().map(old_keys::runs));
                client.keys_of_folders(folders, &mut add).await?;
            }
            Ok::<_, Error>(days)
        };
        let found = found.get_or_init(|| vec![OnceCell::new(); shards.count()]);
        found[usize::from(shard.0)].get_or_try_init(search).await.cloned()
    }
}
