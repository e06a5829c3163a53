//! Finding members that have moved. A roster has their addresses of two epochs ago.
//!
//! While no member can be reached, the client asks each of its contacts in turn for the proof of its own place in the
//! registry, which shows where that contact's fellow keepers are. No address is taken on a stranger's word, since a liar could
//! name a proxy that holds traffic back.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_recursion::async_recursion as boxed;
use proofs::registry::{Registry, Topic};
use proofs::{Contact, Height, PeerKey};
use protocol::wire::{Answer, Query};
use tokio::time::{Instant, sleep, timeout};

use crate::client::Core;
use crate::rpc::remote::Reply;
use crate::wait::STEP_TIME_MAX;
use crate::{Client, Trouble};

/// The pause before each question. The usual members may only be restarting.
const GAP: Duration = Duration::from_millis(500);

impl Client {
    /// Where the registry says that a roster's `member` is now, or else where it was. This needs no new block.
    #[boxed]
    pub async fn whereabouts(&self, member: Contact) -> Contact {
        let registry = self.core.registry(Topic::Peer(member.key), Instant::now() + STEP_TIME_MAX).await;
        registry.ok().and_then(|registry| registry.find(&member.key)?.1.contact()).unwrap_or(member)
    }
}

impl Core {
    #[boxed]
    pub async fn keep_addresses(self: Arc<Self>) {
        // The last change to each entry that an address was taken from.
        let (mut turn, mut taken) = (0_usize, BTreeMap::<PeerKey, Height>::new());
        loop {
            self.link_failed.notified().await;
            sleep(GAP).await;
            let pool = self.newest_pool();
            if pool.members().any(|(_, member)| self.transport.is_up(&member.contact.key)) {
                (turn, taken) = Default::default();
                continue;
            }
            let Some(nth) = turn.checked_rem(self.config.contacts.len()) else { return };
            turn += 1;
            let asked = timeout(STEP_TIME_MAX, self.place_of(&self.config.contacts[nth])).await;
            // An old proof is as true as a new one, so it must be newer than the addresses that it would replace.
            let drawn_from = self.settings().closing(pool.epoch().previous().previous());
            let Ok(Ok((height, registry))) = asked else { continue };
            let entries =
                registry.peers().filter_map(|(id, _)| registry.entry(id)).filter(|_| height >= drawn_from);
            for entry in entries {
                let last = taken.entry(entry.peer.key).or_default();
                *last = entry.changed.max(*last);
                if let Some(contact) = entry.peer.contact().filter(|_| entry.changed == *last) {
                    self.remotes.meet(contact);
                }
            }
        }
    }

    /// The proof's header is not tied to this client's, since a laptop may lack the blocks between. It is certified, or else
    /// shown by this client's own peer, whose word would second a checkpoint too.
    #[boxed]
    async fn place_of(&self, contact: &Contact) -> Result<(Height, Registry), Trouble> {
        let (from, topic) = (self.meet_stranger(contact.clone()), Topic::Place(contact.key));
        let Reply { advance: Some(advance), answer: Answer::Registry(_, proof), .. } =
            self.ask(&from, Query::Registry(topic)).await?
        else {
            return Err(Trouble::OFF_THE_POINT);
        };
        let header = advance.header.leaf.header.clone();
        if self.config.own_peer.as_ref().is_none_or(|own| own.key != contact.key) {
            let _turn = from.catching_up.lock().await;
            advance.header.verify(&Box::pin(self.walk_to(&from, header.epoch)).await?)?;
        }
        Ok((header.height, proof.check(&header, topic)?))
    }
}
