//! The real transport, and the inbox that hands each message from any transport to the layer that waits for it.

use std::sync::{Arc, Weak};
use std::time::{Duration, SystemTime};

use links::{Channel, Event, Fault, Links};
use proofs::{Contact, PeerKey, SecretKey, Time, codec};
use protocol::wire::Message;

use crate::Trouble;
use crate::client::Core;
use crate::rpc::reader::Reader;
use crate::rpc::remote::Reply;
use crate::rpc::transport::Transport;

/// Questions that arrive together are answered together, which spares both ends most of their wake-ups.
const LINK_REST: Duration = Duration::from_millis(3);

/// Where a transport hands in what arrives. Call it from within the client's runtime.
#[derive(Clone)]
pub struct Inbox(pub(crate) Weak<Core>);

impl Inbox {
    /// For a message as a link brings it. What the client keeps of these is bounded by the memory that they take.
    pub fn received_encoded(&self, from: PeerKey, bytes: &[u8]) {
        match Message::decode(bytes) {
            Ok((message, size)) => self.receive(from, message, size),
            Err(_) => self.link_down(from, Fault::Misbehaved("it sent a malformed message")),
        }
    }

    /// For a message whose size its transport has bounded.
    pub fn heard(&self, from: PeerKey, message: Message) {
        self.receive(from, message, 0)
    }

    fn receive(&self, from: PeerKey, message: Message, size: usize) {
        let Some(core) = self.0.upgrade() else { return };
        if let Message::Enrolment(proof) = message {
            if core.reader.provider(&core.config.own_peer).is_some_and(|own| own.key == from) {
                core.reader.take_proof(*proof);
            }
            return;
        }
        let Some(remote) = core.remotes.get(&from) else { return };
        match message {
            Message::Answer { id, advance, answer } => {
                remote.answered(id, Reply { advance, answer, size }, &core.rooms)
            }
            Message::Receipts { advance, outcomes } => core.take_receipts(remote, advance, outcomes, size),
            Message::Allowance(service, allowance) => core.handle_allowance(&remote, service, allowance),
            Message::Rejection(all) => all.into_iter().for_each(|(id, why)| remote.rejected(id, why)),
            _ => {}
        }
    }

    pub fn link_down(&self, key: PeerKey, fault: Fault) {
        let Some(core) = self.0.upgrade() else { return };
        if !matches!(fault, Fault::Idle) {
            core.link_failed.notify_one();
        }
        if let Some(remote) = core.remotes.get(&key) {
            remote.lost(Trouble::Link(fault));
        }
    }

    fn take(&self, event: Event) {
        match event {
            Event::Received { from, messages, .. } => {
                messages.into_iter().for_each(|message| self.received_encoded(from, &message))
            }
            Event::Down(key, fault) => self.link_down(key, fault),
            Event::Up(_) => {}
        }
    }
}

/// Real sockets, and the real clock.
pub struct Network {
    links: Links,
}

impl Network {
    pub fn start(
        crate::Config { genesis, contacts, upload, own_peer, own_peer_listens, .. }: &crate::Config,
        inbox: Inbox,
        reader: Arc<Reader>,
    ) -> Arc<Self> {
        // One key is one process, and a signing key may be in use in several.
        let config = links::Config {
            contacts: contacts.clone(),
            neighbour: own_peer
                .clone()
                .zip(*own_peer_listens)
                .map(|(own, at)| links::Neighbour::new(own, at)),
            rest: LINK_REST,
            limit: upload.clone(),
            ..links::Config::new(SecretKey::from_seed(links::entropy()), genesis.id())
        };
        let links = Links::start(config, move |event| {
            inbox.take(event);
            std::future::ready(())
        });
        reader.attach(links.clone(), genesis.id());
        Arc::new(Self { links })
    }
}

impl Transport for Network {
    fn send(&self, to: &Contact, message: Message) {
        if !self.links.is_up(&to.key) {
            self.links.learn(to.clone());
        }
        // Whatever the message, a link that has shown no pass waits its turn among the strangers'.
        let lane = if matches!(message, Message::Submit { .. }) { Channel::Bulk } else { Channel::Urgent };
        self.links.send_with_credentials(&to.key, lane, codec::encode(&message).into());
    }

    fn forget(&self, peer: &PeerKey) {
        self.links.forget(peer);
    }

    fn is_up(&self, peer: &PeerKey) -> bool {
        self.links.is_up(peer)
    }

    fn is_receiving(&self, peer: &PeerKey) -> bool {
        self.links.is_receiving(peer)
    }

    fn counters(&self) -> links::Counters {
        self.links.counters()
    }

    fn time(&self) -> Time {
        Time(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64)
    }
}
