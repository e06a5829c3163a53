//! Which shards this client cannot read. The log counts a keeper that has lost power as present for epochs, so only
//! asking shows that.
//!
//! A shard that has left a query unanswered is read again and again until it answers, whether or not any caller still
//! wants it. A client whose reads are answered sends nothing for this. If no keeper can even be reached, the client calls
//! the shard's roll, so that the log appoints others.

use std::collections::BTreeMap;
use std::time::Duration;

use async_recursion::async_recursion as boxed;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use proofs::registry::{Action, Registry, Topic};
use proofs::{Height, Key, Rule, Shard};
use protocol::wire::Cannot;
use tokio::time::{Instant, sleep, timeout};

use crate::client::Core;
use crate::{At, Client, Error, Trouble};

/// How long all of a shard's keepers get, to prove that one key is absent.
const PATIENCE: Duration = Duration::from_secs(10);
const GAP: Duration = Duration::from_secs(1);
const CALL_TIME_MAX: Duration = Duration::from_secs(5);
/// The rest after a call doubles from the first of these to the second. The fault may be this client's, and its broker has
/// only so many calls.
const CALL_RESTS: [Duration; 2] = [Duration::from_secs(60), Duration::from_secs(24 * 3600)];
const PROBES_AT_ONCE: usize = 32;

impl Client {
    /// Keeps [`Self::cannot_read`] true to the facts. It never returns.
    #[boxed]
    pub async fn probe_shards(self) {
        let (client, core, keepers) = (&self, &self.core, &self.core.keepers);
        let called = &Mutex::new(BTreeMap::<Shard, (Instant, Duration)>::new());
        let probe = |shard| async move {
            if core.is_answered(shard).await {
                keepers.suspects.lock().remove(&shard);
                called.lock().remove(&shard);
            } else {
                keepers.suspects.lock().insert(shard, true);
                let last = called.lock().get(&shard).copied();
                if last.is_none_or(|(at, rest)| at.elapsed() >= rest)
                    && timeout(CALL_TIME_MAX, client.call_roll(shard)).await == Ok(true)
                {
                    let rest = last.map_or(CALL_RESTS[0], |(_, rest)| CALL_RESTS[1].min(2 * rest));
                    called.lock().insert(shard, (Instant::now(), rest));
                }
            }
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

    /// Returns whether the log took or refused a call. A keeper that has a link is only slow or filling, and a call would add
    /// to its work.
    #[boxed]
    async fn call_roll(&self, shard: Shard) -> bool {
        let core = &self.core;
        let Some(secret) = core.reader.secret().filter(|_| core.tip().protocol.has(Rule::RollCalls)) else {
            return false;
        };
        let is_needed = |registry: Registry| {
            !registry.has_open_call(shard) && registry.keepers(shard).all(|it| !core.transport.is_up(&it.key))
        };
        core.keepers_of(shard).all().iter().all(|it| !core.transport.is_up(&it.key))
            && core.registry(Topic::Keepers(shard), core.deadline()).await.is_ok_and(is_needed)
            && matches!(
                self.broker(secret.clone()).act(Action::CallRoll(shard)).await,
                Ok(_) | Err(Error::Refused(_))
            )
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
