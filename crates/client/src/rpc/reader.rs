//! The enrolled key that a client reads as, and the credentials by which peers know that.
//!
//! A member of the pool needs only the pass. Any other peer also needs a recent proof of enrolment. A gateway is sent
//! those by its own peer. Any other client asks a member when it first needs one, and then renews it in the background
//! for as long as it goes on reading.

use std::sync::OnceLock;
use std::time::Duration;

use async_recursion::async_recursion as boxed;
use futures::FutureExt;
use links::Links;
use parking_lot::Mutex;
use proofs::pass::Pass;
use proofs::registry::{EnrolmentClaim, EnrolmentProof, Invitation};
use proofs::{Contact, FederationId, Height, PeerKey, SecretKey, codec};
use protocol::wire::{Cannot, Message};
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::Trouble;

/// A proof that is used at this age is renewed. A gateway's own peer has sent the next by then.
const RENEWAL_BLOCKS: u64 = (EnrolmentClaim::RENEWAL_BLOCKS + EnrolmentClaim::LIFE_BLOCKS) / 2;
/// How long a read waits for a proof.
const WAIT_MAX: Duration = Duration::from_secs(1);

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

    /// Waits until a read wants a new proof, and returns the key that the proof is to be of.
    #[boxed]
    pub async fn renewal_wanted(&self) -> PeerKey {
        self.renewal_wanted.notified().await;
        self.key().expect("only a reader with a key asks for a proof")
    }

    pub fn renewed(&self, proof: Result<EnrolmentProof, Cannot>) {
        // Whoever asked meanwhile is served by this renewal.
        _ = self.renewal_wanted.notified().now_or_never();
        self.credentials.lock().failure = proof.as_ref().err().copied();
        match proof {
            Ok(proof) => self.take_proof(proof),
            Err(_) => self.renewal_ended.notify_waiters(),
        }
    }

    pub fn proved_at(&self) -> Option<Height> {
        self.state().0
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
