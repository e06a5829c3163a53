//! The enrolled key that a client reads as, and the credentials by which peers know that.
//!
//! A member of the pool needs only the pass. Any other peer also needs a recent proof of enrolment. A gateway is sent
//! those by its own peer. Any other client asks a member when it first needs one, and then renews it in the background
//! for as long as it goes on reading.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use links::Links;
use parking_lot::Mutex;
use proofs::pass::Pass;
use proofs::registry::{EnrolmentClaim, EnrolmentProof, Invitation, Topic};
use proofs::{Contact, FederationId, Height, PeerKey, SecretKey, codec};
use protocol::wire::{Cannot, Message};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::client::Core;
use crate::{Error, Trouble};

/// A proof that is used at this age is renewed. A gateway's own peer has sent the next by then.
const RENEWAL_BLOCKS: u64 = (EnrolmentClaim::RENEWAL_BLOCKS + EnrolmentClaim::LIFE_BLOCKS) / 2;
const RENEWAL_TIME_MAX: Duration = Duration::from_secs(10);
/// However many keepers refuse a proof, members are not asked for another sooner than this.
const RENEWAL_GAP: Duration = Duration::from_millis(500);
/// How long a read waits for a proof.
const WAIT_MAX: Duration = Duration::from_secs(1);
const RESUBSCRIBE_GAP: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Reader {
    secret: OnceLock<SecretKey>,
    /// Only real peers ask who reads, so only the real network has credentials.
    network: OnceLock<(Links, FederationId)>,
    credentials: Mutex<Credentials>,
    renewal_wanted: Notify,
    renewal_ended: Notify,
}

#[derive(Default)]
struct Credentials {
    pass: Option<Pass>,
    invitation: Option<(Invitation, Pass)>,
    proof: Option<EnrolmentProof>,
    /// Why the last renewal failed, if it did.
    failure: Option<Cannot>,
}

impl Reader {
    pub fn attach(&self, links: Links, federation: FederationId) {
        self.network.get_or_init(|| (links, federation));
    }

    /// Reads as `secret` from now on, unless an earlier call named another key.
    pub fn read_as(&self, secret: &SecretKey) {
        self.secret.get_or_init(|| {
            self.change(|credentials| credentials.pass = self.pass_by(secret));
            secret.clone()
        });
        if let Some(((links, _), secret)) = self.network.get().zip(self.secret()) {
            links.knock_as(secret);
        }
    }

    pub fn secret(&self) -> Option<&SecretKey> {
        self.secret.get()
    }

    /// Has members serve this client apart from strangers while it joins. `secret` is the invitation's.
    pub fn show_invitation(&self, invitation: Invitation, secret: &SecretKey) {
        self.change(|credentials| {
            credentials.invitation = self.pass_by(secret).map(|pass| (invitation, pass))
        });
    }

    /// Takes a proof that has been checked, by this client or by its own peer, unless a newer one is held.
    pub fn take_proof(&self, proof: EnrolmentProof) {
        self.change(|credentials| {
            if credentials.proof.as_ref().is_none_or(|held| held.height < proof.height) {
                (credentials.proof, credentials.failure) = (Some(proof), None);
            }
        });
        self.renewal_ended.notify_waiters();
    }

    fn pass_by(&self, secret: &SecretKey) -> Option<Pass> {
        self.network.get().map(|(links, federation)| Pass::sign(*federation, secret, links.key()))
    }

    fn change(&self, change: impl FnOnce(&mut Credentials)) {
        let Some((links, _)) = self.network.get() else { return };
        let mut credentials = self.credentials.lock();
        change(&mut credentials);
        let messages = [
            credentials.pass.map(Message::Pass),
            credentials.invitation.map(Box::new).map(Message::Invitation),
            credentials.proof.clone().map(Box::new).map(Message::Enrolment),
        ];
        links.set_credentials(
            messages.iter().flatten().map(|message| codec::encode(message).into()).collect(),
        );
    }

    /// The height of the proof that is held, and why the last renewal failed.
    fn state(&self) -> (Option<Height>, Option<Cannot>) {
        let credentials = self.credentials.lock();
        (credentials.proof.as_ref().map(|proof| proof.height), credentials.failure)
    }

    async fn renew(&self, must_wait: bool) {
        let ended = self.renewal_ended.notified();
        self.renewal_wanted.notify_one();
        if must_wait {
            _ = timeout(WAIT_MAX, ended).await;
        }
    }

    fn key(&self) -> Option<PeerKey> {
        self.network.get().and(self.secret()).map(SecretKey::peer_key)
    }

    /// `own_peer`, if this client reads as that peer's key.
    pub fn provider<'a>(&self, own_peer: &'a Option<Contact>) -> Option<&'a Contact> {
        own_peer.as_ref().filter(|own| Some(own.key) == self.key())
    }

    /// Runs `ask`, which needs enrolment, with a proof that is recent as of `tip` unless the peer `is_member`.
    pub async fn ask<T, F>(&self, tip: Height, is_member: bool, ask: impl Fn() -> F) -> Result<T, Trouble>
    where
        F: Future<Output = Result<T, Trouble>>,
    {
        if self.key().is_none() {
            return ask().await;
        }
        let (held, failure) = self.state();
        let age = held.map_or(u64::MAX, |height| tip.since(height));
        if !is_member && age >= RENEWAL_BLOCKS {
            self.renew(age >= EnrolmentClaim::LIFE_BLOCKS && failure.is_none()).await;
        }
        let (shown, _) = self.state();
        match ask().await {
            Err(Trouble::Cannot(Cannot::NotEnrolled)) => {}
            answer => return answer,
        }
        // The proof may have expired at a height that this client has not seen yet.
        let (held, failure) = self.state();
        if held == shown {
            self.renew(!is_member && failure.is_none()).await;
        }
        match self.state() {
            (held, _) if held != shown => ask().await,
            _ if is_member => Err(Trouble::Cannot(Cannot::NotEnrolled)),
            // Only members can tell that a key is not enrolled. Any other peer has only been shown no proof.
            (_, failure) => Err(Trouble::Cannot(failure.unwrap_or(Cannot::Busy))),
        }
    }
}

impl Core {
    pub async fn keep_enrolment(self: Arc<Self>) {
        if let Some((links, _)) = self.reader.network.get() {
            tokio::join!(self.keep_subscribed(links), self.renew_when_wanted());
        }
    }

    async fn keep_subscribed(&self, links: &Links) {
        let Some(own) = self.reader.provider(&self.config.own_peer) else { return };
        let mut held = None;
        loop {
            // A peer that has restarted has forgotten the subscription, even if something else has linked to it again.
            let before = std::mem::replace(&mut held, self.reader.state().0);
            if before == held || !links.is_up(&own.key) {
                self.transport.send(own, Message::FollowEnrolment);
            }
            sleep(RESUBSCRIBE_GAP).await;
        }
    }

    async fn renew_when_wanted(&self) {
        loop {
            self.reader.renewal_wanted.notified().await;
            let Some(key) = self.reader.key() else { continue };
            let fetch =
                Box::pin(self.registry_and_header(Topic::Peer(key), Instant::now() + RENEWAL_TIME_MAX));
            let proof = match fetch.await {
                Ok((registry, header)) => {
                    registry.prove_enrolment(&key, header.height).ok_or(Cannot::NotEnrolled)
                }
                Err(Error::NotHeld) => Err(Cannot::NotEnrolled),
                Err(_) => Err(Cannot::Busy),
            };
            // Whoever asked meanwhile is served by this renewal.
            _ = futures::FutureExt::now_or_never(self.reader.renewal_wanted.notified());
            self.reader.credentials.lock().failure = proof.as_ref().err().copied();
            match proof {
                Ok(proof) => self.reader.take_proof(proof),
                Err(_) => self.reader.renewal_ended.notify_waiters(),
            }
            sleep(RENEWAL_GAP).await;
        }
    }
}
