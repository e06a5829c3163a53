//! Access control for reads: rows, blocks and the archive go only to keys that the registry has.
//!
//! A link reads as its own key, or as the key whose [`Pass`] it has shown. That signature is checked once for the
//! link. A member of the pool then looks the key up in its own registry. Any other peer holds no registry, so it gets
//! a proof from a member and relies on that proof for a lease of some blocks. Only a block can revoke a key, so no
//! lease runs out while the log is stuck.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use links::{Caller, Links};
use parking_lot::Mutex;
use proofs::pass::Pass;
use proofs::pool::Pool;
use proofs::registry::{Registry, Topic};
use proofs::{BrokerId, Height, PeerKey};
use protocol::wire::{Advance, Answer, AskId, Cannot, Message, Question};
use protocol::{Stored, node};
use tokio::sync::{oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout, timeout_at};

use crate::post::Post;

/// A revoked key is answered for no more than 128 blocks, even by a peer that is 32 behind.
const LEASE_BLOCKS: u64 = 96;
/// A lease that is used at this age is renewed.
const RENEWAL_BLOCKS: u64 = 64;
/// A proof from further below the tip than this gives no lease.
const PROOF_BLOCKS_MAX: u64 = 32;
/// That a key is not enrolled cannot be proved, so this many members are asked before it is believed.
const MEMBERS_ASKED: usize = 3;
const ANSWER_TIME_MAX: Duration = Duration::from_secs(1);
/// The next member is asked too once one has said nothing for this long.
const HEDGE_AFTER: Duration = Duration::from_millis(150);
/// A link is not read while its question waits for a look-up. After this long it is told to ask elsewhere.
const WAIT_MAX: Duration = Duration::from_millis(500);
/// No key is looked up again this soon.
const LOOKUP_GAP: Duration = Duration::from_millis(500);
/// Twice as many as there can be links to clients.
const ENTRIES_MAX: usize = 8192;
/// Tells these questions from those of the peer's roles.
const LOOKUP_ASKS: std::ops::Range<u64> = 3 << 61..1 << 63;

type Reply = (Option<Box<Advance>>, Answer);

/// Who may read from this peer.
pub struct Readers {
    stored: Stored,
    answers_strangers: bool,
    state: Mutex<State>,
}

/// What is to be done with a link's questions.
pub enum Access {
    Granted,
    Refused(Cannot),
    /// Ask again once this look-up has ended.
    Pending(Lookup),
}

/// A look-up of one key among the pool's members.
#[derive(Clone)]
pub struct Lookup {
    need: Need,
    began: Instant,
    ended: watch::Receiver<()>,
}

/// Why a key is looked up. Each need has places of its own, so that strangers mostly crowd each other.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Need {
    /// It has been proved to be enrolled before.
    Renewal,
    /// It is new here, and has signed a pass, as a client does.
    Client,
    /// It is new here, and is a link's own, as a peer's is.
    Peer,
    /// It was not enrolled when it was last looked up.
    Appeal,
}

impl Need {
    fn places(self) -> usize {
        if self == Self::Appeal { 8 } else { 64 }
    }
}

struct State {
    tip: Height,
    pool: Arc<Pool>,
    registry: Option<Arc<Registry>>,
    /// The root keys in `registry`, which has no index of them.
    roots: HashMap<PeerKey, BrokerId>,
    /// The key that each link reads as, if it has shown a pass. A link with a bad pass reads as itself.
    passes: HashMap<PeerKey, PeerKey>,
    leases: HashMap<PeerKey, Lease>,
    /// Keys that are not proved are kept apart, since anyone can make enough to fill a table.
    refusals: HashMap<PeerKey, Lease>,
    lookups: HashMap<PeerKey, Lookup>,
    awaited: HashMap<(PeerKey, AskId), oneshot::Sender<Reply>>,
    asked: u64,
    /// The place in the pool of the member to ask first. Keeping to one member keeps this peer's links few.
    informant: usize,
}

/// What the last look-up of a key found.
struct Lease {
    proved: Result<Enrolment, Cannot>,
    looked_up: Instant,
}

/// A key was `broker`'s at this height.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Enrolment {
    height: Height,
    broker: BrokerId,
}

impl Lookup {
    /// Returns when the look-up has ended, or has taken too long.
    pub async fn wait(mut self) {
        _ = timeout_at(self.began + WAIT_MAX, self.ended.changed()).await;
    }
}

impl Lease {
    /// Whether it is due to be renewed, unless it has run out.
    fn is_old(&self, tip: Height) -> Result<bool, Cannot> {
        let age = tip.since(self.proved?.height);
        if age < LEASE_BLOCKS { Ok(age >= RENEWAL_BLOCKS) } else { Err(Cannot::Busy) }
    }
}

fn roots_in(registry: Option<&Registry>) -> HashMap<PeerKey, BrokerId> {
    let Some(registry) = registry else { return HashMap::new() };
    let all = registry.brokers().map(|(id, broker)| (broker.root, id));
    all.filter(|(key, id)| registry.is_root(*id, key)).collect()
}

impl Readers {
    pub fn new(stored: Stored, status: &node::Status, answers_strangers: bool) -> Self {
        let (passes, leases, refusals, lookups, awaited) = Default::default();
        let (tip, pool, registry) = (status.tip.height, status.pool.clone(), status.registry.clone());
        let informant = rand::random::<u16>().into();
        let roots = roots_in(registry.as_deref());
        let state = State {
            tip,
            pool,
            registry,
            roots,
            passes,
            leases,
            refusals,
            lookups,
            awaited,
            asked: 0,
            informant,
        };
        Self { stored, answers_strangers, state: Mutex::new(state) }
    }

    /// Takes in how far the node has got. A stolen key's links need never finish another message, so they lose their
    /// turns here too: at once if it was a root key, and otherwise with the next pool.
    pub fn follow(&self, links: &Links, status: &node::Status) {
        let mut state = self.state.lock();
        // To remove a broker that has no stake or witness leaves its row as it was.
        let [old, new] = [&state.registry, &status.registry]
            .map(|registry| registry.as_ref().map(|it| (it.brokers_root(), it.resolutions())));
        if old != new {
            state.roots = roots_in(status.registry.as_deref());
        }
        let is_due = old != new || state.pool.epoch() != status.pool.epoch();
        let due = if is_due { Vec::from_iter(state.passes.keys().copied()) } else { Vec::new() };
        (state.tip, state.pool, state.registry) =
            (status.tip.height, status.pool.clone(), status.registry.clone());
        drop(state);
        due.iter().for_each(|link| links.vouch(link, self.caller_of(link)));
    }

    /// Takes `message` if it is a pass or the answer to a look-up, and otherwise hands it back.
    pub fn hear(&self, links: &Links, from: PeerKey, message: Message) -> Option<Message> {
        match message {
            Message::Pass(pass) => self.show(links, from, pass),
            Message::Answer { id, advance, answer } if LOOKUP_ASKS.contains(&id.0) => {
                let waiter = self.state.lock().awaited.remove(&(from, id));
                _ = waiter?.send((advance, answer));
            }
            other => return Some(other),
        }
        None
    }

    /// Only a link's first pass is checked, so a flood of them costs nothing.
    fn show(&self, links: &Links, link: PeerKey, pass: Pass) {
        if self.state.lock().passes.contains_key(&link) {
            return;
        }
        let reader = pass.verify(self.stored.federation.id, link).unwrap_or(link);
        let passes = &mut self.state.lock().passes;
        if passes.len() >= ENTRIES_MAX {
            passes.retain(|link, _| links.is_up(link));
        }
        passes.insert(link, reader);
    }

    /// Whose key `link` has shown, if that is known to be a root key or enrolled now. This gives no right to read.
    pub fn caller_of(&self, link: &PeerKey) -> Option<Caller> {
        let state = self.state.lock();
        let reader = state.passes.get(link).unwrap_or(link);
        if let Some(broker) = state.roots.get(reader) {
            return Some(Caller::Root(*broker));
        }
        if let Some(registry) = &state.registry {
            return registry.find(reader).map(|(_, peer)| Caller::Broker(peer.broker));
        }
        let lease = state.leases.get(reader).filter(|lease| lease.is_old(state.tip).is_ok())?;
        Some(Caller::Broker(lease.proved.ok()?.broker))
    }

    /// Whether `link` may read now. This starts a look-up if one is due.
    pub fn access(self: &Arc<Self>, post: &Arc<Post>, link: PeerKey) -> Access {
        let state = &mut *self.state.lock();
        // A member sees every block anyway, and its link may be the one that brings a look-up's answer.
        if self.answers_strangers || state.pool.find(&link).is_some() {
            return Access::Granted;
        }
        let reader = state.passes.get(&link).copied().unwrap_or(link);
        if let Some(registry) = &state.registry {
            return registry.find(&reader).map_or(Access::Refused(Cannot::NotEnrolled), |_| Access::Granted);
        }
        let lease = state.leases.get(&reader).or(state.refusals.get(&reader));
        let is_old = lease.map_or(Err(Cannot::Busy), |lease| lease.is_old(state.tip));
        let is_due = is_old != Ok(false) && lease.is_none_or(|lease| lease.looked_up.elapsed() >= LOOKUP_GAP);
        let need = match lease.map(|lease| lease.proved) {
            Some(Ok(_)) => Need::Renewal,
            Some(Err(Cannot::NotEnrolled)) => Need::Appeal,
            _ if reader == link => Need::Peer,
            _ => Need::Client,
        };
        let has_place =
            || state.lookups.values().filter(|lookup| lookup.need == need).count() < need.places();
        if is_due && !state.lookups.contains_key(&reader) && has_place() {
            let (end, ended) = watch::channel(());
            state.lookups.insert(reader, Lookup { need, began: Instant::now(), ended });
            let (readers, post) = (self.clone(), post.clone());
            tokio::spawn(async move {
                readers.settle(reader, readers.look_up(&post, reader).await);
                drop(end);
            });
        }
        match (is_old, state.lookups.get(&reader)) {
            (Ok(_), _) => Access::Granted,
            (Err(_), Some(lookup)) => Access::Pending(lookup.clone()),
            (Err(why), None) => Access::Refused(why),
        }
    }

    fn settle(&self, reader: PeerKey, found: Result<Enrolment, Cannot>) {
        let State { tip, leases, refusals, lookups, .. } = &mut *self.state.lock();
        lookups.remove(&reader);
        refusals.remove(&reader);
        // A lease outlives a renewal that no one answered.
        let old = leases.remove(&reader).map(|lease| lease.proved).filter(|_| found == Err(Cannot::Busy));
        let proved = old.unwrap_or(found);
        let table = if proved.is_ok() { leases } else { refusals };
        if table.len() >= ENTRIES_MAX {
            table.retain(|_, lease| lease.is_old(*tip) == Ok(false));
        }
        if table.len() >= ENTRIES_MAX {
            table.clear();
        }
        table.insert(reader, Lease { proved, looked_up: Instant::now() });
    }

    /// A height at which `reader` is proved to be enrolled.
    async fn look_up(self: &Arc<Self>, post: &Arc<Post>, reader: PeerKey) -> Result<Enrolment, Cannot> {
        let (pool, first) = {
            let state = self.state.lock();
            (state.pool.clone(), state.informant)
        };
        let members = &pool.roster().members;
        let places =
            (first..first + members.len()).map(|place| (place, members[place % members.len()].contact.key));
        let mut places = places.filter(|(_, key)| *key != post.links.key()).take(MEMBERS_ASKED);
        let (mut verdict, mut silent, mut asks) = (Cannot::Busy, None, JoinSet::new());
        loop {
            if let Some((place, member)) = places.next() {
                let (readers, post, pool) = (self.clone(), post.clone(), pool.clone());
                asks.spawn(async move { (place, readers.ask(&post, &pool, member, reader).await) });
            }
            match timeout(HEDGE_AFTER, asks.join_next()).await {
                Ok(Some(Ok((place, Some(Some(enrolment)))))) => {
                    // Each of the others takes itself off the list of what is awaited.
                    asks.detach_all();
                    self.state.lock().informant = place;
                    return Ok(enrolment);
                }
                Ok(Some(Ok((_, Some(None))))) => verdict = Cannot::NotEnrolled,
                Ok(Some(Ok((place, None)))) => silent = silent.max(Some(place)),
                Ok(Some(Err(_))) | Err(_) => {}
                Ok(None) => break,
            }
        }
        // Otherwise three members that are down, or that lie, would shut every reader out of this peer.
        self.state.lock().informant = silent.map_or(first + 1, |place| place + 1) % members.len();
        Err(verdict)
    }

    /// What `member` shows: nothing sound, or a recent registry with `reader` in sight or not.
    async fn ask(
        &self,
        post: &Post,
        pool: &Arc<Pool>,
        member: PeerKey,
        reader: PeerKey,
    ) -> Option<Option<Enrolment>> {
        let ((waiter, reply), topic) = (oneshot::channel(), Topic::Peer(reader));
        let (id, tip) = {
            let state = &mut *self.state.lock();
            state.asked += 1;
            let id = AskId(LOOKUP_ASKS.start + state.asked);
            state.awaited.insert((member, id), waiter);
            (id, state.tip)
        };
        post.send(&[member], Message::Ask { id, known: tip, question: Question::Registry(topic) });
        let reply = timeout(ANSWER_TIME_MAX, reply).await;
        self.state.lock().awaited.remove(&(member, id));
        let (Some(advance), Answer::Registry(_, excerpt)) = reply.ok()?.ok()? else { return None };
        let (stored, pool) = (self.stored.clone(), pool.clone());
        let check = move || {
            let claimed = &advance.header.leaf.header;
            (tip.since(claimed.height) < PROOF_BLOCKS_MAX).then_some(())?;
            // A denial proves nothing, so its certificate is not worth a pairing.
            let found = excerpt.check(claimed, topic).ok()?.find(&reader).map(|(_, peer)| peer.broker);
            let Some(broker) = found else { return Some(None) };
            if stored.header(claimed.height).is_some_and(|own| *own.leaf() == advance.header.leaf) {
                return Some(Some(Enrolment { height: claimed.height, broker }));
            }
            let pool = Some(pool)
                .filter(|pool| pool.epoch() == claimed.epoch)
                .or_else(|| stored.pool(claimed.epoch))?;
            Some(Some(Enrolment { height: advance.header.verify(&pool).ok()?.height, broker }))
        };
        tokio::task::spawn_blocking(check).await.ok()?
    }
}

#[cfg(test)]
mod tests {
    use fixtures::{Log, secret};
    use proofs::registry::Decree;

    use super::*;

    #[test]
    fn the_root_key_of_a_broker_that_was_removed_has_no_turns() {
        let mut log = Log::default();
        let has_turns = |log: &Log| {
            let roots = roots_in(Some(&log.tip.registry));
            ["b2", "b3"].map(|name| roots.contains_key(&secret(name).peer_key()))
        };
        assert_eq!(has_turns(&log), [true, true]);
        log.submit(log.resolve(&[0, 1, 2], &[Decree::Remove(BrokerId(3))]));
        assert_eq!(has_turns(&log), [true, false]);
    }
}
