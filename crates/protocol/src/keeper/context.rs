//! What all of a keeper's shards share: the certified headers, the pool, the disk and the way out.

mod downloads;
mod feeds;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use proofs::codec::encoded_len;
use proofs::pool::{MemberId, Pool};
use proofs::seats::SEATS;
use proofs::{Contact, Height, PeerId, PeerKey, Shard, Shards};

use self::downloads::Downloads;
pub use self::feeds::{FEED_BLOCKS, FEED_PATIENCE, FETCHED_BLOCKS, Feeds, REMINDER_GAP};
use super::disk::Disk;
use super::job::Spell;
use super::{Effect, Worker};
use crate::recent::Recent;
use crate::runtime::{Origin, Tick};
use crate::wire;
use crate::wire::keeper::{Answer, Query};
use crate::wire::{AskId, Cannot, Message};

const REBUILDS_MAX: usize = 16;

/// A keeper's folds are carried by itself, or by a member of its first so many crews.
pub const CARRIER_CREWS: usize = 4;

/// The crew that `keeper` turns to at its `nth` try. The first is the one that feeds it.
pub fn crew_of(pool: &Pool, keeper: PeerId, nth: usize) -> impl ExactSizeIterator<Item = MemberId> {
    pool.crew(seat_of(keeper, nth))
}

fn seat_of(keeper: PeerId, nth: usize) -> usize {
    (keeper.0 as usize + nth * 67) % SEATS
}

pub struct Request {
    pub from: Origin,
    pub id: AskId,
    pub known: Height,
    pub query: Query,
}

pub struct Context {
    pub shards: Shards,
    pub worker: Worker,
    pub disk: Arc<dyn Disk>,
    pub key: PeerKey,
    pub id: PeerId,
    pub recent: Recent,
    pub pool: Arc<Pool>,
    pub origin: Height,
    pub rebuilding: BTreeSet<Height>,
    pub feeds: Feeds,
    pub downloads: Downloads,
    /// The last few fellows that let a query time out, for any shard, and have given no good answer since.
    pub silent: VecDeque<PeerKey>,
    /// Numbers spells and queries.
    pub serial: u64,
    pub now: Tick,
    pub wake_at: Option<Tick>,
    pub effects: Vec<Effect>,
}

impl Context {
    pub fn tip(&self) -> Height {
        self.recent.tip().height
    }

    pub fn wake_by(&mut self, tick: Tick) {
        self.wake_at = Some(self.wake_at.map_or(tick, |first| first.min(tick)));
    }

    pub fn spell(&mut self, shard: Shard) -> Spell {
        self.serial += 1;
        Spell { shard, number: self.serial }
    }

    pub fn query(&mut self, query: wire::Query) -> (AskId, Message) {
        self.serial += 1;
        let id = self.worker.ask_id(self.serial);
        (id, Message::Ask { id, known: self.tip(), query })
    }

    fn send(&mut self, to: Contact, message: Message) {
        let key = to.key;
        self.effects.extend([Effect::Learn(to), Effect::Send(key, message)]);
    }

    pub fn ask(&mut self, fellow: &Contact, query: Query) -> AskId {
        let (id, message) = self.query(wire::Query::Keeper(query));
        self.send(fellow.clone(), message);
        id
    }

    /// The answer is to take only what the fellow's line has left.
    pub fn ask_unhurried(&mut self, fellow: &Contact, query: Query) -> AskId {
        self.serial += 1;
        let id = AskId(self.worker.ask_id(self.serial).0 + AskId::UNHURRIED);
        self.send(fellow.clone(), Message::Ask { id, known: self.tip(), query: wire::Query::Keeper(query) });
        id
    }

    pub fn ask_itself(&mut self, query: Query) -> AskId {
        let (id, message) = self.query(wire::Query::Keeper(query));
        self.effects.push(Effect::Send(self.key, message));
        id
    }

    /// The first try goes to this peer if it is a member, or else to one that feeds it. Later ones go further afield.
    pub fn send_to_pool(&mut self, tries: usize, message: Message) {
        let member = self.pool.find(&self.key).filter(|_| tries == 0).or_else(|| {
            let mut crew = crew_of(&self.pool, self.id, tries);
            crew.nth(self.tip().0 as usize % crew.len())
        });
        if let Some(member) = member {
            self.send(self.pool.member(member).contact.clone(), message);
        }
    }

    pub fn rebuild(&mut self, heights: impl Iterator<Item = Height>) {
        for height in heights {
            // A block from before a recovery may never come, and must not take the place of one that would. A chain
            // asks for only a few blocks at once, which bounds those.
            let has_room =
                height <= self.origin || self.rebuilding.range(self.origin.next()..).count() < REBUILDS_MAX;
            if has_room && self.rebuilding.insert(height) {
                self.effects.push(Effect::Rebuild(height));
            }
        }
    }

    /// Sends `answer`, with the header of `height` unless that is the asker's own. If the header's votes were not
    /// checked it is left out too, and an asker that lacks it asks the node.
    pub fn answer(&mut self, request: &Request, answer: Answer, height: Option<Height>) {
        if let Err(admitted_at) = request.from.check_readable(height) {
            return self.refuse(request, Cannot::Behind(admitted_at));
        }
        let advance =
            match height.filter(|height| *height != request.known).map(|height| self.recent.get(height)) {
                Some(Some(header)) => header.is_sealed().then(|| self.recent.advance(request.known, header)),
                Some(None) => return self.refuse(request, Cannot::NotHeld),
                None => None,
            };
        let answer = wire::Answer::Keeper(answer);
        if request.id.is_forwarded() && encoded_len(&(&advance, &answer)) > wire::forward::ANSWER_BYTES_MAX {
            return self.refuse(request, Cannot::TooLarge);
        }
        self.effects
            .push(Effect::Send(request.from.link(), Message::Answer { id: request.id, advance, answer }));
    }

    pub fn refuse(&mut self, request: &Request, why: Cannot) {
        let answer = wire::Answer::Cannot(why);
        self.effects.push(Effect::Send(
            request.from.link(),
            Message::Answer { id: request.id, advance: None, answer },
        ));
    }
}
