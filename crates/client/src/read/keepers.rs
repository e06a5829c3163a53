//! Who keeps each shard, as far as this client knows.
//!
//! It goes on with the keepers that it has until one of them is gone or has given the shard up, or all fail or stay silent.
//! It then takes the list from its host, or fetches it again, proved. Those who are still waiting turn to the new one.

mod probe;

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use async_recursion::async_recursion as boxed;
use futures::StreamExt;
use proofs::registry::Topic;
use proofs::{Contact, Shard};
use protocol::wire::Cannot;
use protocol::wire::keeper::FRONT_KEEPERS as FRONT;
use tokio::time::{Instant, timeout, timeout_at};

use crate::ask::Pace;
use crate::client::Core;
use crate::rpc::ranking::PeerRanking;
use crate::rpc::remote::Remote;
use crate::state::keepers::REFRESH_GAP;
use crate::wait::until;
use crate::{Error, Trouble};

const ALL_FAILED_DOUBLINGS_MAX: u32 = 3;
const ONE_FAILED_DOUBLINGS_MAX: u32 = 8;
/// Keepers that have all given no answer for this long count as failed.
const SILENCE_MAX: Duration = Duration::from_secs(2);
const REFRESH_TIME_MAX: Duration = Duration::from_secs(5);
const REFRESHES_MAX: usize = 32;

/// A client with no host and no list of keepers takes a pool of this size to mean that the federation is small.
const SMALL_POOL_MAX: usize = 64;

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
            let guess = self.with_host(shard, guess.collect()).into_iter();
            order.write().get_or_insert_with(|| Arc::new(self.remotes.order(guess, FRONT))).clone()
        })
    }

    /// `keepers`, and then this client's host if that serves `shard`. It can be asked when no one else is in reach.
    fn with_host(&self, shard: Shard, mut keepers: Vec<Contact>) -> Vec<Contact> {
        let is_unlisted = |own: &Contact| keepers.iter().all(|keeper| keeper.key != own.key);
        let serves = self.config.host.as_ref().is_some_and(|host| host.serves(shard));
        let host = self.config.own_peer.clone().filter(|own| serves && is_unlisted(own));
        keepers.extend(host);
        keepers
    }

    /// Makes `contacts` the keepers of `shard`. Returns whether they were so already.
    fn list_keepers(&self, shard: Shard, contacts: Vec<Contact>) -> bool {
        let (listed, old) = (self.keepers.listed(shard), self.keepers_of(shard));
        let contacts = self.with_host(shard, contacts);
        let is_same = old.all().len() == contacts.len()
            && old.all().iter().all(|old| contacts.contains(&old.contact()));
        if !is_same {
            *listed.order.write() = Some(Arc::new(self.remotes.order(contacts.into_iter(), FRONT)));
            listed.replaced.notify_waiters();
        }
        is_same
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
        let all_have_failed = || {
            self.keepers.doubt(shard, ALL_FAILED_DOUBLINGS_MAX);
            self.keepers.suspect(shard);
        };
        loop {
            let keepers = self.keepers_of(shard);
            let newer = || (!Arc::ptr_eq(&self.keepers_of(shard), &keepers)).then_some(());
            let replaced = async {
                while timeout(patience, until(&listed.replaced, newer)).await.is_err() {
                    all_have_failed();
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
                    return answer.inspect_err(|_| all_have_failed());
                }
                () = replaced => {}
            }
        }
    }

    async fn refresh_keepers(&self, shard: Shard, deadline: Instant) -> Result<(), Error> {
        // The host may have filled the shard since the list was made, and the pool may be out of reach.
        self.list_keepers(
            shard,
            self.keepers_of(shard).all().iter().map(|keeper| keeper.contact()).collect(),
        );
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
        let is_same = self.list_keepers(shard, contacts);
        let rest = &mut *self.keepers.listed(shard).rest.lock();
        *rest = (Some(Instant::now()), if is_same { rest.1.saturating_add(1) } else { 0 });
        Ok(())
    }

    #[boxed]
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

    /// The members that a read of `shard` should go through. There are none if it should go straight to a keeper.
    pub fn forwarders(&self, shard: Shard) -> Vec<Arc<Remote>> {
        let keepers = self.keepers_of(shard);
        let needs_no_link = match keepers.pick(&[]) {
            Some(best) => self.transport.is_up(&best.key),
            None => self.config.host.is_none() && self.newest_pool().members().len() <= SMALL_POOL_MAX,
        };
        if needs_no_link || self.forwarding.is_busy(shard) {
            return Vec::new();
        }
        let members = self.warm_members();
        // That is so only where nearly every peer keeps every shard, and the same few links serve for all.
        let keeps = |member: &Arc<Remote>| keepers.all().iter().any(|keeper| keeper.key == member.key);
        if members.iter().all(keeps) { Vec::new() } else { members }
    }
}
