//! What each of a node's roles works with while one input is handled.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use proofs::bls::VotingSecret;
use proofs::registry::{Broker, Entry};
use proofs::{
    Address, CertifiedHeader, Contact, Federation, Genesis, Hash, Height, PeerId, PeerKey, SecretKey,
};

use super::chain::{Chain, Verified};
use super::effect::{Effects, Host, Urgency};
use super::time::{Now, Tick};
use crate::storage::BlockStoreItem;
use crate::wire::Message;

/// Answers that are being worked out for others. Past this, they are told to ask elsewhere.
const SERVING_MAX: usize = 32;
/// Anyone can make keys, so some of those places are kept for members of the pool.
const SERVING_STRANGERS_MAX: usize = 24;
const FAVOURS_MAX: usize = 4096;

pub struct Me {
    pub key: PeerKey,
    pub secret: SecretKey,
    pub voting: Option<VotingSecret>,
    pub entropy: Hash,
    pub serving: usize,
    /// When each peer may next be given each kind of answer that is far larger than its question.
    pub favours: BTreeMap<(PeerKey, &'static str), Tick>,
    pub genesis: Arc<Genesis>,
    pub options: Options,
}

/// A host that takes the results of the jobs that a [`Context`] starts for any role.
pub trait RoleHost: Host<Done: From<Served> + From<Verified>> {}

pub struct Context<'a, H: Host> {
    pub now: Now,
    pub me: &'a mut Me,
    pub chain: &'a mut Chain,
    pub out: &'a mut Effects<H>,
    pub wake_at: Tick,
}

impl<H: RoleHost> Context<'_, H> {
    pub fn federation(&self) -> Federation {
        self.chain.stored.federation
    }

    pub fn wake_by(&mut self, tick: Tick) -> Tick {
        self.wake_at = self.wake_at.min(tick);
        tick
    }

    /// Whether `tick` has come. If not, the node is woken when it does.
    pub fn is_time(&mut self, tick: Tick) -> bool {
        self.now.tick >= tick || self.wake_by(tick) <= self.now.tick
    }

    pub fn random(&mut self) -> u64 {
        self.me.entropy = Hash::of("entropy", &self.me.entropy);
        Hash::of("random", &self.me.entropy).number()
    }

    pub fn pick<'a, T>(&mut self, among: &'a [T]) -> Option<&'a T> {
        among.get((self.random() as usize).checked_rem(among.len())?)
    }

    pub fn some_member(&mut self) -> Contact {
        let lot = self.random() as usize;
        self.chain.some_member(lot).clone()
    }

    /// The header at `height`. If this peer skipped it, it is asked for, and is here at a later call.
    pub fn seek_header(&mut self, height: Height) -> Option<CertifiedHeader> {
        let header = self.chain.header(height);
        if header.is_none() && height < self.chain.tip().height {
            let lot = self.random() as usize;
            let again = self.chain.seek(self.now.tick, height, lot, self.out);
            self.wake_by(again);
        }
        header
    }

    /// Asks `peer`, who seems to be ahead of us, for headers.
    pub fn catch_up(&mut self, peer: PeerKey) {
        self.chain.catch_up(self.now.tick, peer, self.out);
    }

    /// Whether `peer` may have such a `favour` now. If so, it may not again until `gap` has passed.
    pub fn grants(&mut self, peer: PeerKey, favour: &'static str, gap: Duration) -> bool {
        let (now, favours) = (self.now.tick, &mut self.me.favours);
        if favours.len() >= FAVOURS_MAX {
            favours.retain(|_, until| *until > now);
        }
        let is_granted =
            favours.len() < FAVOURS_MAX && favours.get(&(peer, favour)).is_none_or(|until| *until <= now);
        favours.extend(is_granted.then_some(((peer, favour), now + gap)));
        is_granted
    }

    /// Works out messages for `asker` and the like in a job. Returns whether there was room for one.
    pub fn serve(
        &mut self,
        asker: &PeerKey,
        work: impl FnOnce() -> Vec<(PeerKey, Message)> + Send + 'static,
    ) -> bool {
        self.serve_and_persist(asker, || (work(), Vec::new()))
    }

    /// Likewise, for work that may also find something worth keeping.
    pub fn serve_and_persist(
        &mut self,
        asker: &PeerKey,
        work: impl FnOnce() -> Served + Send + 'static,
    ) -> bool {
        let has_room =
            self.me.serving < if self.chain.is_member(asker) { SERVING_MAX } else { SERVING_STRANGERS_MAX };
        if has_room {
            self.me.serving += 1;
            self.out.work(Urgency::Later, work);
        }
        has_room
    }
}

/// What not every peer has.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// Peers to ask the way, for one that comes after the first pool may have gone.
    pub contacts: Vec<Contact>,
    /// A closing header that an invitation vouched for. Nothing that was signed before it is believed.
    pub pin: Option<CertifiedHeader>,
    /// What it signs checkpoints with, while its broker's card names that key.
    pub witness: Option<VotingSecret>,
    /// Where others reach it. If the registry says otherwise, the peer corrects that.
    pub address: Option<Address>,
    /// It leaves to others whatever would make its part of the archive larger.
    pub archive_bytes_max: Option<u64>,
    /// The most that its links send. The archive keeps to a part of that.
    pub sent_bytes_per_s: Option<std::num::NonZero<u64>>,
}

/// Messages to send, and what was found on the way that is worth persisting.
pub type Served = (Vec<(PeerKey, Message)>, Vec<BlockStoreItem>);

/// What the registry says of this peer.
#[derive(Clone, Debug)]
pub struct Enrolled {
    pub id: PeerId,
    pub entry: Entry,
    pub broker: Broker,
}
