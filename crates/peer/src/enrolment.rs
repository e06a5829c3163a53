//! Keeps a recent proof of this peer's own enrolment, for its calls to other peers and for its gateway.
//!
//! A member makes the proof from its registry. Any other peer asks a member, and checks the answer against its own
//! header of that height, which takes no pairing.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use links::{Channel, Links};
use parking_lot::Mutex;
use proofs::registry::{EnrolmentClaim, EnrolmentProof, Topic};
use proofs::{Height, PeerKey, codec};
use protocol::wire::{Answer, AskId, Message, Query};
use rand::seq::IteratorRandom;
use tokio::sync::{Notify, oneshot};
use tokio::time::{sleep, timeout};

use crate::readers::Readers;

/// Tells this request from those of the peer's roles.
pub const ENROLMENT_ASK: AskId = AskId(3 << 61);
const ANSWER_TIME_MAX: Duration = Duration::from_secs(1);
/// An idle peer checks its new headers about every three seconds.
const HEADER_TIME_MAX: Duration = Duration::from_secs(4);
const PAUSE_MIN: Duration = Duration::from_millis(50);
const PAUSE_MAX: Duration = Duration::from_secs(3);

pub struct Enrolment {
    links: Links,
    readers: Arc<Readers>,
    /// The member that was asked last, and who waits for its answer.
    awaited: Mutex<Option<(PeerKey, oneshot::Sender<Answer>)>>,
    /// The latest proof that was checked, as a message, and the links that are sent each new one.
    published: Mutex<(Option<Bytes>, HashSet<PeerKey>)>,
    refused: Notify,
}

fn encoded(proof: &EnrolmentProof) -> Bytes {
    codec::encode(&Message::Enrolment(Box::new(proof.clone()))).into()
}

impl Enrolment {
    pub fn new(links: Links, readers: Arc<Readers>) -> Self {
        Self {
            links,
            readers,
            awaited: Mutex::default(),
            published: Mutex::default(),
            refused: Notify::new(),
        }
    }

    /// Renews the proof for ever. `send` sends a message to one member.
    pub async fn keep_renewing(&self, send: impl Fn(PeerKey, Message)) {
        // A peer that has just started, or has been refused, may be far behind, and its own registry with it.
        let (mut held, mut pause, mut may_be_behind) = (None, Duration::ZERO, true);
        loop {
            let own = self.readers.prove(&self.links.key());
            if let Some(proof) = own.as_ref().filter(|proof| Some(proof.height) > held) {
                self.publish(encoded(proof));
                held = Some(proof.height);
            }
            if own.is_none() || may_be_behind {
                if let Some(proof) = self.fetch(&send, pause.is_zero(), held, may_be_behind).await {
                    self.publish(encoded(&proof));
                    held = Some(proof.height);
                } else if own.is_none() {
                    pause = (2 * pause).clamp(PAUSE_MIN, PAUSE_MAX);
                    sleep(pause).await;
                    continue;
                }
            }
            pause = Duration::ZERO;
            let due = held.expect("a proof has been published").plus(EnrolmentClaim::RENEWAL_BLOCKS);
            let refused = async {
                sleep(PAUSE_MAX).await;
                self.refused.notified().await
            };
            may_be_behind = tokio::select! {
                () = self.readers.reach(due) => false,
                () = refused => true,
            };
        }
    }

    /// A checked proof from one member. The present proof is of the height `held`.
    async fn fetch(
        &self,
        send: impl Fn(PeerKey, Message),
        is_first_try: bool,
        held: Option<Height>,
        may_be_behind: bool,
    ) -> Option<EnrolmentProof> {
        let (member, (waiter, answer)) = (self.pick_member(is_first_try)?, oneshot::channel());
        *self.awaited.lock() = Some((member, waiter));
        let (known, query) = (self.readers.tip(), Query::Registry(Topic::Peer(self.links.key())));
        send(member, Message::Ask { id: ENROLMENT_ASK, known, query });
        let time_max = if self.links.is_up(&member) { ANSWER_TIME_MAX } else { 2 * ANSWER_TIME_MAX };
        let Answer::Registry(height, registry_proof) = timeout(time_max, answer).await.ok()?.ok()? else {
            return None;
        };
        let proof = registry_proof.into_enrolment_proof(height);
        let claim = proof.claim().filter(|_| known.since(height) < EnrolmentClaim::LAG_BLOCKS_MAX)?;
        // A peer that is catching up cannot check a proof yet, and loses nothing by showing a false one.
        let tip = if may_be_behind { known.max(height) } else { known };
        if held.is_none_or(|held| tip.since(held) >= EnrolmentClaim::LIFE_BLOCKS) {
            self.links.set_credentials(vec![encoded(&proof)]);
        }
        timeout(HEADER_TIME_MAX, self.readers.reach(height)).await.ok()?;
        claim.check(&self.links.key(), &*self.readers.header(height)?).map(|_| proof)
    }

    /// A first try keeps to the links that exist, so that a renewal costs no handshake.
    fn pick_member(&self, is_first_try: bool) -> Option<PeerKey> {
        let (pool, rng) = (self.readers.pool(), &mut rand::rng());
        let members = pool.roster().members.iter().map(|member| &member.contact);
        let others = members.filter(|member| member.key != self.links.key());
        let linked = others.clone().filter(|member| is_first_try && self.links.is_up(&member.key));
        let member = linked.choose(rng).or_else(|| others.choose(rng))?;
        // At start-up the node has yet to fill the address book.
        if !self.links.knows(&member.key) {
            self.links.introduce(member.clone());
        }
        Some(member.key)
    }

    /// Takes `member`'s answer, or `None` if its link is down.
    pub fn answered(&self, member: PeerKey, answer: Option<Answer>) {
        let waiter = self.awaited.lock().take_if(|(asked, _)| *asked == member);
        _ = waiter.zip(answer).map(|((_, waiter), answer)| waiter.send(answer));
    }

    /// Another peer has refused the proof. It may have skipped that height, or this peer may be behind.
    pub fn refused(&self) {
        self.refused.notify_one();
    }

    fn publish(&self, proof: Bytes) {
        self.links.set_credentials(vec![proof.clone()]);
        let (latest, subscribers) = &mut *self.published.lock();
        subscribers.retain(|link| self.links.is_up(link));
        subscribers.iter().for_each(|link| self.links.send(link, Channel::Urgent, proof.clone()));
        *latest = Some(proof);
    }

    /// Sends `link` the proof, now and whenever it is renewed.
    pub fn subscribe(&self, link: PeerKey) {
        let (latest, subscribers) = &mut *self.published.lock();
        if subscribers.len() == subscribers.capacity() {
            subscribers.retain(|link| self.links.is_up(link));
            subscribers.reserve(subscribers.len());
        }
        subscribers.insert(link);
        latest.iter().for_each(|proof| self.links.send(&link, Channel::Urgent, proof.clone()));
    }
}
