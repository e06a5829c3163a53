//! Who keeps each shard, as far as this client knows.
//!
//! It goes on with the keepers that it has until one of them is gone or has given the shard up, or all fail or stay silent.
//! It then takes the list from its host, or fetches it again, proved. Those who are still waiting turn to the new one.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use parking_lot::{Mutex, RwLock};
use proofs::read::KnownRuns;
use proofs::registry::Topic;
use proofs::{Contact, Shard, Shards};
use protocol::wire::Cannot;
use protocol::wire::keeper::FRONT_KEEPERS as FRONT;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout, timeout_at};

use crate::client::{Core, until};
use crate::rpc::ask::Pace;
use crate::rpc::remote::Remote;
use crate::rpc::score::PeerRanking;
use crate::{Error, Trouble};

/// A list is fetched at most this often. The gap doubles each time that the list turns out the same: so many times when no
/// keeper answers, and more when only some fail, which one liar can bring about.
const REFRESH_GAP: Duration = Duration::from_millis(500);
const ALL_FAILED_DOUBLINGS_MAX: u32 = 3;
const ONE_FAILED_DOUBLINGS_MAX: u32 = 8;
/// Keepers that have all given no answer for this long count as failed.
const SILENCE_MAX: Duration = Duration::from_secs(2);
const REFRESH_TIME_MAX: Duration = Duration::from_secs(5);
const REFRESHES_MAX: usize = 32;

pub struct Keepers {
    shards: Vec<Listed>,
    doubted: Mutex<BTreeSet<Shard>>,
    has_doubts: Notify,
}

#[derive(Default)]
struct Listed {
    order: RwLock<Option<Arc<PeerRanking>>>,
    replaced: Notify,
    /// Held while the first list is fetched, so that those who wait for it do not each ask.
    fetching: tokio::sync::Mutex<()>,
    runs: Mutex<KnownRuns>,
    /// When it was last fetched, and how many fetches running have changed nothing.
    rest: Mutex<(Option<Instant>, u32)>,
}

impl Keepers {
    pub fn new(shards: Shards) -> Self {
        Self {
            shards: shards.all().map(|_| Listed::default()).collect(),
            doubted: Mutex::default(),
            has_doubts: Notify::new(),
        }
    }

    fn listed(&self, shard: Shard) -> &Listed {
        &self.shards[usize::from(shard.0)]
    }

    /// The shard's unfolded runs, as of the highest read that showed them all.
    pub fn runs(&self, shard: Shard) -> KnownRuns {
        self.listed(shard).runs.lock().clone()
    }

    pub fn keep_runs(&self, shard: Shard, runs: KnownRuns) {
        let kept = &mut *self.listed(shard).runs.lock();
        if runs.stretch().through > kept.stretch().through {
            *kept = runs;
        }
    }

    fn doubt(&self, shard: Shard, doublings_max: u32) {
        let (fetched, sames) = *self.listed(shard).rest.lock();
        if fetched.is_none_or(|at| at.elapsed() >= REFRESH_GAP * (1 << sames.min(doublings_max))) {
            self.doubted.lock().insert(shard);
            self.has_doubts.notify_one();
        }
    }
}

impl Core {
    /// A host's registry gives the first list.
    /// Without one the founders are the first guess, if the genesis file was read whole and they still are most of the batchers.
    /// A guess that is all wrong would have every waiting read dial them all.
    pub fn keepers_of(&self, shard: Shard) -> Arc<PeerRanking> {
        let order = &self.keepers.listed(shard).order;
        let known = order.read().clone();
        known.unwrap_or_else(|| {
            let (first, batchers) = (self.config.genesis.registry(), self.batchers());
            let founders =
                batchers.all().iter().map(|member| member.key).filter(|key| first.find(key).is_some());
            let hosts = self.host_registry();
            let registry = hosts.as_deref().or(batchers.are_most(founders).then_some(first));
            let guess = registry.into_iter().flat_map(|registry| registry.keepers(shard));
            order.write().get_or_insert_with(|| Arc::new(self.remotes.order(guess, FRONT))).clone()
        })
    }

    /// Like [`Self::ask_with_grace`], among whoever keeps `shard`.
    pub async fn ask_any_keeper<T, F>(
        &self,
        shard: Shard,
        (pace, grace): (Pace, Duration),
        deadline: Instant,
        ask: impl Fn(Arc<Remote>) -> F,
    ) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Trouble>>,
    {
        let (listed, ask) = (self.keepers.listed(shard), &ask);
        let silence = SILENCE_MAX.min(self.config.patience / 4).max(REFRESH_GAP);
        let patience = silence + if let Pace::Parked(longest) = pace { longest } else { Duration::ZERO };
        let ask = |from| async move {
            let is_gone =
                |trouble: &Trouble| matches!(trouble, Trouble::Link(_) | Trouble::Cannot(Cannot::NotHeld));
            ask(from).await.inspect_err(|trouble| {
                _ = is_gone(trouble).then(|| self.keepers.doubt(shard, ONE_FAILED_DOUBLINGS_MAX))
            })
        };
        loop {
            let keepers = self.keepers_of(shard);
            let newer = || (!Arc::ptr_eq(&self.keepers_of(shard), &keepers)).then_some(());
            let replaced = async {
                while timeout(patience, until(&listed.replaced, newer)).await.is_err() {
                    self.keepers.doubt(shard, ALL_FAILED_DOUBLINGS_MAX);
                }
            };
            if keepers.all().is_empty() {
                let _turn = timeout_at(deadline, listed.fetching.lock()).await;
                if newer().is_none() {
                    Box::pin(self.refresh_keepers(shard, deadline)).await?;
                }
                newer().ok_or(Error::NotHeld)?;
                continue;
            }
            tokio::select! {
                biased;
                answer = self.ask_with_grace(&keepers, (pace, grace), deadline, ask) => {
                    // Keepers that lie never say that they have been replaced.
                    return answer.inspect_err(|_| self.keepers.doubt(shard, ALL_FAILED_DOUBLINGS_MAX));
                }
                () = replaced => {}
            }
        }
    }

    async fn refresh_keepers(&self, shard: Shard, deadline: Instant) -> Result<(), Error> {
        // A host that is cut off has an old registry, so one that has brought nothing new is not relied on again.
        let is_hopeful = self.keepers.listed(shard).rest.lock().1 == 0;
        let registry = match self.host_registry().filter(|_| is_hopeful) {
            Some(registry) => registry,
            None => self.registry(Topic::Keepers(shard), deadline).await?.into(),
        };
        let mut contacts: Vec<Contact> = registry.keepers(shard).collect();
        // If the front fails, the last to be drawn are the least likely to be in league with it.
        let tenure =
            |keeper: &Contact| Some(registry.tenure(registry.find(&keeper.key)?.0, shard, self.height()));
        if let Some(rest) = contacts.get_mut(FRONT..) {
            rest.sort_by_cached_key(|keeper| Reverse(tenure(keeper)));
        }
        let (listed, old) = (self.keepers.listed(shard), self.keepers_of(shard));
        let is_same = old.all().len() == contacts.len()
            && old.all().iter().all(|old| contacts.contains(&old.contact()));
        if !is_same {
            *listed.order.write() = Some(Arc::new(self.remotes.order(contacts.into_iter(), FRONT)));
            listed.replaced.notify_waiters();
        }
        let rest = &mut *listed.rest.lock();
        *rest = (Some(Instant::now()), if is_same { rest.1.saturating_add(1) } else { 0 });
        Ok(())
    }

    pub async fn keep_keepers(self: Arc<Self>) {
        loop {
            self.keepers.has_doubts.notified().await;
            let doubted = self.keepers.doubted.lock().clone();
            let refresh = async |shard| {
                _ = self.refresh_keepers(shard, Instant::now() + REFRESH_TIME_MAX).await;
                self.keepers.doubted.lock().remove(&shard);
            };
            futures::stream::iter(doubted).for_each_concurrent(REFRESHES_MAX, refresh).await;
            self.remotes.forget_unused();
        }
    }
}
