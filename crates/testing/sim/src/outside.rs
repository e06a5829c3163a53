//! What surrounds the machines: the network, the queue of what is about to happen, chance, and the oracle.

use std::collections::{BTreeMap, HashMap};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::rc::Rc;
use std::sync::Arc;

use proofs::caller::Caller;
use proofs::pass::Pass;
use proofs::{Genesis, Height, PeerKey, codec};
use protocol::runtime::Origin;
use protocol::wire::{Answer, Message, Rejection, SeatMessage, keeper};
use rand_chacha::ChaCha8Rng;
use tokio::time::Instant;

use crate::Report;
use crate::cabal::Cabal;
use crate::event::{Event, Sender};
use crate::limits::Machines;
use crate::network::{MachineId, Network};
use crate::oracle::Oracle;

/// A test's own liar or network. It is shown each message, and may return others to be sent in its place.
pub type Tap = Box<dyn FnMut(MachineId, &[PeerKey], &Message) -> Option<Vec<(Vec<PeerKey>, Message)>>>;

/// All that a host acts on.
pub struct Outside {
    pub genesis: Arc<Genesis>,
    pub rng: ChaCha8Rng,
    pub network: Network,
    /// If the plan has limits, every message and job goes through these.
    pub machines: Option<Machines>,
    pub cabal: Cabal,
    pub oracle: Oracle,
    pub report: Report,
    pub(crate) began: Instant,
    /// Milliseconds since then, which is as finely as Tokio's clock ticks.
    pub now: u64,
    pub(crate) events: BTreeMap<u64, Vec<(MachineId, Event)>>,
    pub places: HashMap<PeerKey, Vec<MachineId>>,
    /// What each client's link has shown of itself.
    pub(crate) callers: HashMap<PeerKey, Caller>,
    pub tap: Option<Tap>,
    /// If a test has set this, the height at which each two keys first had need of a link, by a dial or by a message.
    pub links: Option<BTreeMap<[PeerKey; 2], Height>>,
    pub(crate) digest: DefaultHasher,
}

impl Outside {
    /// Who a peer's links would say is calling. This goes by genesis, so a key that was enrolled later stays a stranger.
    pub fn origin(&self, link: PeerKey) -> Origin {
        let caller = self.callers.get(&link).copied().unwrap_or(Caller::stranger(link));
        let known =
            caller.as_member(self.genesis.pool()).or_else(|| caller.as_enrolled(self.genesis.registry()));
        Origin { caller: known.unwrap_or(caller), ..Origin::of(link) }
    }

    pub(crate) fn show_pass(&mut self, link: PeerKey, key: &proofs::SecretKey) {
        let caller =
            Caller::stranger(link).with_pass(self.genesis.id(), &Pass::sign(self.genesis.id(), key, link));
        self.callers.insert(link, caller.expect("the pass is for this link"));
    }

    pub fn after(&mut self, ms: u64, place: MachineId, event: Event) {
        self.events.entry(self.now + ms).or_default().push((place, event));
    }

    pub fn note_link(&mut self, from: PeerKey, to: PeerKey) {
        if let Some(links) = &mut self.links {
            links.entry([from.min(to), from.max(to)]).or_insert(self.oracle.saved);
        }
    }

    pub fn send(&mut self, from: Sender, to: &[PeerKey], message: &Message) {
        to.iter().for_each(|to| self.note_link(from.1, *to));
        match self.tap.as_mut().and_then(|tap| tap(from.0, to, message)) {
            Some(others) => {
                for (to, message) in &others {
                    self.oracle.note_substitute(from.0, message);
                    self.carry(from, to, message);
                }
            }
            None => self.carry(from, to, message),
        }
    }

    /// What arrives is what the codec made of it.
    fn carry(&mut self, from: Sender, to: &[PeerKey], message: &Message) {
        let bytes = codec::encode(message);
        (self.now, from, to, &bytes).hash(&mut self.digest);
        let message = Rc::new(codec::decode::<Message>(&bytes).expect("what was encoded decodes"));
        rarity(&message).into_iter().for_each(|what| self.report.add(what, 1));
        let arrival =
            |key: &PeerKey| Event::Arrives { from, key: *key, message: message.clone(), since_ms: None };
        let mut limited = Vec::new();
        for key in to {
            if *key == from.1 {
                self.after(0, from.0, arrival(key));
                continue;
            }
            for place in
                self.places.get(key).into_iter().flatten().filter(|to| self.network.reaches(from.0, **to))
            {
                if self.machines.is_some() {
                    limited.push((*place, *key));
                    continue;
                }
                for delay in self.network.delays_ms(&mut self.rng).into_iter().flatten() {
                    let delay = delay + self.network.distances.get(place).unwrap_or(&0);
                    self.events.entry(self.now + delay).or_default().push((*place, arrival(key)));
                }
            }
        }
        if let Some(machines) = &mut self.machines {
            machines.send(from, limited, &message, &bytes);
        }
    }

    pub fn digest(&self) -> u64 {
        self.digest.finish()
    }
}

/// Messages that show a run to have reached a seldom used path.
fn rarity(message: &Message) -> Option<&'static str> {
    match message {
        Message::Seat(SeatMessage::Snapshot(_)) => Some("sent: snapshot"),
        Message::Seat(SeatMessage::WantDeltas { .. }) => Some("sent: a call for steps"),
        Message::Seat(SeatMessage::Rows(_)) => Some("sent: rows"),
        Message::Answer { answer: Answer::Keeper(keeper::Answer::Chunk(_)), .. } => Some("sent: chunk"),
        Message::Answer { answer: Answer::Share(_), .. } => Some("sent: pieces"),
        Message::Restore(..) => Some("chunks sought in the archive"),
        Message::Rejection(all) if matches!(all[..], [(_, Rejection::Busy { .. }), ..]) => Some("sent: busy"),
        _ => None,
    }
}
