//! Which shards this client cannot read. The log counts a keeper that has lost power as present for epochs, so only
//! asking shows that.
//!
//! A shard that has left a query unanswered is read again and again until it answers, whether or not any caller still
//! wants it. A client whose reads are answered sends nothing for this.

use std::time::Duration;

use async_recursion::async_recursion as boxed;
use futures::{StreamExt, stream};
use proofs::{Height, Key, Shard};
use protocol::wire::Cannot;
use tokio::time::{Instant, sleep};

use crate::client::Core;
use crate::{At, Client, Error, Trouble};

/// How long all of a shard's keepers get, to prove that one key is absent.
const PATIENCE: Duration = Duration::from_secs(10);
const GAP: Duration = Duration::from_secs(1);
const PROBES_AT_ONCE: usize = 32;

impl Client {
    /// Keeps [`Self::cannot_read`] true to the facts. It never returns.
    #[boxed]
    pub async fn probe_shards(self) {
        let (core, keepers) = (&self.core, &self.core.keepers);
        let probe = |shard| async move {
            match core.is_answered(shard).await {
                true => keepers.suspects.lock().remove(&shard),
                false => keepers.suspects.lock().insert(shard, true),
            };
        };
        loop {
            let suspects = Vec::from_iter(keepers.suspects.lock().keys().copied());
            if suspects.is_empty() {
                keepers.has_suspects.notified().await;
            } else {
                stream::iter(suspects).for_each_concurrent(PROBES_AT_ONCE, probe).await;
                sleep(GAP).await;
            }
        }
    }

    /// Whether no keeper answered the last probe of `shard`. There are probes only while [`Self::probe_shards`] runs.
    pub fn cannot_read(&self, shard: Shard) -> bool {
        self.core.keepers.suspects.lock().get(&shard) == Some(&true)
    }
}

impl Core {
    /// An overload is no outage, so "busy" counts as an answer.
    async fn is_answered(&self, shard: Shard) -> bool {
        if self.config.host.as_ref().is_some_and(|host| host.serves(shard)) {
            return true;
        }
        let keys = (0u64..).filter_map(|nth| format!("probe/{nth}/key").parse::<Key>().ok());
        let key = Vec::from_iter(keys.filter(|key| self.shard(&key.folder_hash()) == shard).take(1));
        matches!(
            self.read_shard(shard, &key, At::AtLeast(Height(0)), Instant::now() + PATIENCE).await,
            Ok(_)
                | Err(Error::Overloaded { .. })
                | Err(Error::Unanswered { trouble: Trouble::Cannot(Cannot::Busy), .. })
        )
    }
}
