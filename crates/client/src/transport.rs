//! The seam between a client and the world: messages out, messages in, and the time of day.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, SystemTime};

use links::{Event, Fault, Lane, Links};
use parking_lot::Mutex;
use proofs::pass::Pass;
use proofs::{Contact, FederationId, PeerKey, SecretKey, Time, codec};
use protocol::message::{Answer, Cannot, Message};

use crate::Trouble;
use crate::client::Core;

/// Questions that arrive together are answered together, which spares both ends most of their wake-ups.
const LINK_REST: Duration = Duration::from_millis(3);

pub trait Transport: Send + Sync + 'static {
    /// Must not wait, or call the [`Inbox`]. The message may be lost.
    fn send(&self, to: &Contact, message: Message);

    /// The time of day, which tells a header's age.
    fn time(&self) -> Time;

    /// Reads in this key's name from now on, unless an earlier call named another. Only real peers ask who reads.
    fn read_as(&self, _reader: &SecretKey) {}

    /// `peer` has not got this client's pass, or may not have.
    fn forgotten_by(&self, _peer: &PeerKey) {}
}

/// Where a transport hands in what arrives. Call it from within the client's runtime.
#[derive(Clone)]
pub struct Inbox(pub(crate) Weak<Core>);

impl Inbox {
    pub fn heard(&self, from: PeerKey, message: Message) {
        let Some(core) = self.0.upgrade() else { return };
        let Some(remote) = core.remotes.get(&from) else { return };
        if let Message::Answer { answer: Answer::Cannot(Cannot::NotEnrolled), .. } = message {
            core.transport.forgotten_by(&from);
        }
        match message {
            Message::Answer { id, advance, answer } => remote.answered(id, advance, answer),
            Message::Receipts { advance, outcomes } => core.take_receipts(remote, advance, outcomes),
            Message::TurnedBack(all) => all.into_iter().for_each(|(id, why)| remote.turned_back(id, why)),
            _ => {}
        }
    }

    pub fn link_down(&self, key: PeerKey, fault: Fault) {
        let Some(core) = self.0.upgrade() else { return };
        core.transport.forgotten_by(&key);
        if let Some(remote) = core.remotes.get(&key) {
            remote.lost(Trouble::Link(fault));
        }
    }

    fn take(&self, event: Event) {
        match event {
            Event::Heard { from, messages } => {
                for message in messages {
                    match codec::decode(&message) {
                        Ok(message) => self.heard(from, message),
                        Err(_) => self.link_down(from, Fault::Misbehaved("it sent a malformed message")),
                    }
                }
            }
            Event::Down(key, fault) => self.link_down(key, fault),
            Event::Up(_) => {}
        }
    }
}

/// Real sockets, and the real clock.
pub struct Network {
    links: Links,
    federation: FederationId,
    pass: OnceLock<Pass>,
    /// The peers that have been sent the pass.
    shown: Mutex<BTreeSet<PeerKey>>,
}

impl Network {
    pub fn start(federation: FederationId, inbox: Inbox) -> Arc<Self> {
        // One key is one process, and a signing key may be in use in several.
        let config = links::Config {
            rest: LINK_REST,
            ..links::Config::new(SecretKey::from_seed(rand::random()), federation)
        };
        let links = Links::start(config, move |event| {
            inbox.take(event);
            std::future::ready(())
        });
        Arc::new(Self { links, federation, pass: OnceLock::new(), shown: Mutex::default() })
    }
}

impl Transport for Network {
    fn send(&self, to: &Contact, message: Message) {
        if !self.links.is_up(&to.key) {
            self.links.learn(to.clone());
        }
        if let (Message::Ask { question, .. }, Some(pass)) = (&message, self.pass.get())
            && question.needs_enrolment()
        {
            // The lock is held until the pass is queued, so that no other task's question can overtake the pass.
            let shown = &mut *self.shown.lock();
            if shown.insert(to.key) {
                self.links.send(&to.key, Lane::Urgent, codec::encode(&Message::Pass(*pass)).into());
            }
        }
        let lane = if matches!(message, Message::Submit { .. }) { Lane::Bulk } else { Lane::Urgent };
        self.links.send(&to.key, lane, codec::encode(&message).into());
    }

    fn read_as(&self, reader: &SecretKey) {
        self.pass.get_or_init(|| Pass::sign(self.federation, reader, self.links.key()));
    }

    fn forgotten_by(&self, peer: &PeerKey) {
        self.shown.lock().remove(peer);
    }

    fn time(&self) -> Time {
        Time(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64)
    }
}
