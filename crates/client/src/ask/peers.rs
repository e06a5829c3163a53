//! Which peers there are to ask: the pool's members, and contacts that are known only on someone's word.

use std::collections::BTreeSet;
use std::sync::Arc;

use proofs::pool::{MemberId, Pool};
use proofs::{Contact, Hash};

use crate::client::Core;
use crate::rpc::ranking::PeerRanking;
use crate::rpc::remote::{Remote, Source};

impl Core {
    /// For a contact on someone's word, which replaces only another's word. Were the first to stand, a liar could put any
    /// peer out of reach by naming it early.
    pub fn meet_stranger(&self, contact: Contact) -> Arc<Remote> {
        let remote = self.remotes.note(contact, Source::Hearsay);
        self.remotes.trim_hearsay().iter().for_each(|key| self.transport.forget(key));
        remote
    }

    pub fn strangers(&self, contacts: &[Contact]) -> PeerRanking {
        PeerRanking {
            remotes: contacts.iter().map(|contact| self.meet_stranger(contact.clone())).collect(),
            pool: None,
        }
    }

    /// The members of the newest known pool to ask about the log. This client's proxies come first.
    pub fn members(&self) -> Arc<PeerRanking> {
        let pool = self.newest_pool();
        self.proxies.before(&self.remotes, &pool, self.batchers_of(&pool))
    }

    /// The members that are sure to have recent blocks' outcomes. They are few, so for all else ask [`Self::members`].
    pub fn batchers(&self) -> Arc<PeerRanking> {
        self.batchers_of(&self.newest_pool())
    }

    pub fn newest_pool(&self) -> Arc<Pool> {
        let open = self.open_epoch();
        self.trust.read().pool_by(open).unwrap_or(self.config.genesis.pool()).clone()
    }

    fn batchers_of(&self, pool: &Arc<Pool>) -> Arc<PeerRanking> {
        if let Some(order) = self.remotes.batchers.read().get(&pool.epoch()) {
            return order.clone();
        }
        let meet = |id| self.remotes.meet(pool.member(id).contact.clone());
        let remotes = batchers_to_ask(pool, self.remotes.salt).into_iter().map(meet).collect();
        let order = Arc::new(PeerRanking { remotes, pool: Some(pool.clone()) });
        let known = &mut *self.remotes.batchers.write();
        known.retain(|epoch, _| epoch.next() >= pool.epoch());
        known.insert(pool.epoch(), order.clone());
        order
    }
}

/// The batchers, shuffled by stake. Those known to be present come first.
fn batchers_to_ask(pool: &Pool, salt: Hash) -> Vec<MemberId> {
    let mut places = Vec::from_iter(pool.batchers_by_stake().iter().copied().zip(0u32..));
    places.sort_by_cached_key(|(id, nth)| (!pool.member(*id).is_present, Hash::of("order", &(salt, nth))));
    let mut seen = BTreeSet::new();
    places.into_iter().map(|(id, _)| id).filter(|id| seen.insert(*id)).collect()
}
