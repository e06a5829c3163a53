//! Who is at the other end of each link. Rows, blocks and the archive go only to keys that the registry has.
//!
//! A link speaks for its own key, or for the key whose [`Pass`] it has shown. A member of the pool looks that key up in
//! its own registry. Any other peer holds no registry, so it checks the link's proof of enrolment against its own
//! header, and asks no one. The class is worked out again for each batch of messages, so it lapses on an open link too.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use links::Links;
use parking_lot::Mutex;
use proofs::caller::{Caller, InvitedCaller, ProvedCaller};
use proofs::pass::Pass;
use proofs::pool::Pool;
use proofs::registry::{EnrolmentClaim, EnrolmentProof, Invitation, Registry};
use proofs::{BrokerId, CertifiedHeader, Height, PeerKey};
use protocol::Stored;
use protocol::wire::Cannot;
use tokio::sync::watch;

/// An expired proof that is older than this is not worth a read of the disk.
const EXPIRED_BLOCKS_MAX: u64 = 4096;
/// Twice as many as there can be links to clients.
const LINKS_KEPT_MIN: usize = 8192;

pub struct Readers {
    stored: Stored,
    answers_strangers: bool,
    state: Mutex<State>,
    height: watch::Sender<Height>,
}

/// What is to be done with a link's reads.
#[derive(Debug, PartialEq, Eq)]
pub enum Access {
    Granted,
    Refused(Cannot),
    /// The link's proof is of this height, which the peer is about to reach.
    Pending(Height),
}

struct State {
    tip: CertifiedHeader,
    /// Those that a proof which has not expired may be of.
    headers: BTreeMap<Height, CertifiedHeader>,
    pool: Arc<Pool>,
    /// Whether this peer is known to be outside `pool`.
    is_outsider: bool,
    registry: Option<Arc<Registry>>,
    /// The root keys in `registry`, which has no index of them.
    roots: HashMap<PeerKey, BrokerId>,
    shown: HashMap<PeerKey, Shown>,
    /// With this many in `shown`, the links that are down are forgotten.
    shown_max: usize,
}

/// One link's credentials. Only its first pass and its first invitation are checked, so a flood of them costs nothing.
#[derive(Default)]
struct Shown {
    /// Whom the link speaks for, once it has shown a pass. A link with a bad pass speaks for itself.
    speaker: Option<Caller>,
    invited: Option<Option<Box<InvitedCaller>>>,
    has_shown_proof: bool,
    proved: Option<ProvedCaller>,
    /// A proof that waits for its header.
    claim: Option<EnrolmentClaim>,
}

fn roots_in(registry: Option<&Registry>) -> HashMap<PeerKey, BrokerId> {
    let Some(registry) = registry else { return HashMap::new() };
    let all = registry.brokers().map(|(id, broker)| (broker.root, id));
    all.filter(|(key, id)| registry.is_root(*id, key)).collect()
}

impl State {
    fn shown_by(&mut self, links: &Links, link: PeerKey) -> &mut Shown {
        if self.shown.len() >= self.shown_max {
            self.shown.retain(|link, _| links.is_up(link));
            self.shown_max = LINKS_KEPT_MIN.max(2 * self.shown.len());
        }
        self.shown.entry(link).or_default()
    }

    fn caller(&self, link: PeerKey) -> Caller {
        let shown = self.shown.get(&link);
        let speaker = shown.and_then(|shown| shown.speaker).unwrap_or(Caller::stranger(link));
        let known = speaker.as_member(&self.pool).or_else(|| match &self.registry {
            Some(registry) => (self.roots.get(&speaker.key()))
                .and_then(|broker| speaker.as_root(registry, *broker))
                .or_else(|| speaker.as_enrolled(registry))
                .or_else(|| shown?.invited.as_ref()?.as_ref()?.in_registry(registry, self.tip.time)),
            None => Some(shown?.proved?.at(self.tip.height)),
        });
        known.unwrap_or(speaker)
    }

    fn remember(&mut self, header: &CertifiedHeader) {
        self.headers.insert(header.height, header.clone());
        if self.headers.len() as u64 > EnrolmentClaim::LIFE_BLOCKS {
            self.headers.pop_first();
        }
    }
}

impl Readers {
    /// It knows no registry until the first [`Self::follow`].
    pub fn new(stored: Stored, tip: CertifiedHeader, pool: Arc<Pool>, answers_strangers: bool) -> Self {
        let ((is_outsider, registry, roots, shown), height) =
            (Default::default(), watch::Sender::new(tip.height));
        let headers = BTreeMap::from([(tip.height, tip.clone())]);
        let state =
            State { tip, headers, pool, is_outsider, registry, roots, shown, shown_max: LINKS_KEPT_MIN };
        Self { stored, answers_strangers, state: Mutex::new(state), height }
    }

    /// Takes each new header, which the disk may not have yet.
    pub fn certified(&self, header: &CertifiedHeader) {
        self.state.lock().remember(header);
    }

    /// Takes in how far the node has got. A stolen key's links need never finish another message, so they lose their
    /// turns here too: at once if it was a root key, and otherwise with the next pool, or within a proof's life.
    pub fn follow(
        &self,
        links: &Links,
        tip: &CertifiedHeader,
        pool: &Arc<Pool>,
        registry: &Option<Arc<Registry>>,
    ) {
        let mut state = self.state.lock();
        // To remove a broker that has no stake or witness leaves its row as it was.
        let [old, new] = [&state.registry, registry]
            .map(|registry| registry.as_ref().map(|it| (it.brokers_root(), it.resolutions())));
        if old != new {
            state.roots = roots_in(registry.as_deref());
            links.expect_roots(state.roots.clone());
        }
        let period =
            |tip: &CertifiedHeader, pool: &Pool| (tip.height.0 / EnrolmentClaim::LIFE_BLOCKS, pool.epoch());
        let is_due = old != new || period(&state.tip, &state.pool) != period(tip, pool);
        // The next pool's members are learnt an epoch ahead, so the two reviews that a key must fail never take one.
        if let Some(registry) = registry.as_ref().filter(|_| state.pool.epoch() != pool.epoch()) {
            links.review(|key| pool.find(key).is_some() || registry.find(key).is_some());
        }
        (state.tip, state.pool, state.registry) = (tip.clone(), pool.clone(), registry.clone());
        state.is_outsider = pool.find(&links.key()).is_none();
        state.remember(tip);
        if is_due {
            state.shown.keys().for_each(|link| links.vouch(link, state.caller(*link).payer()));
        }
        drop(state);
        links.ration_strangers(pool.find(&links.key()).is_some());
        self.height.send_if_modified(|height| std::mem::replace(height, tip.height) != tip.height);
    }

    pub fn show_pass(&self, links: &Links, link: PeerKey, pass: &Pass) {
        if self.state.lock().shown_by(links, link).speaker.is_none() {
            let stranger = Caller::stranger(link);
            let speaker = stranger.with_pass(self.stored.federation.id, pass).unwrap_or(stranger);
            self.state.lock().shown_by(links, link).speaker = Some(speaker);
        }
    }

    pub fn show_invitation(&self, links: &Links, link: PeerKey, (invitation, pass): (Invitation, Pass)) {
        if self.state.lock().shown_by(links, link).invited.is_none() {
            let invited = Caller::stranger(link).invited_by(self.stored.federation.id, invitation, &pass);
            self.state.lock().shown_by(links, link).invited = Some(invited.map(Box::new));
        }
    }

    pub fn show_proof(&self, links: &Links, link: PeerKey, proof: &EnrolmentProof) {
        // A recovery may have dropped a key that an earlier block has.
        let claim = proof.claim().filter(|_| proof.height >= self.stored.federation.settings.origin);
        let age = self.tip().since(proof.height);
        let mut state = self.state.lock();
        let shown = state.shown_by(links, link);
        let is_first = !std::mem::replace(&mut shown.has_shown_proof, true);
        shown.claim =
            claim.filter(|_| age < if is_first { EXPIRED_BLOCKS_MAX } else { EnrolmentClaim::LIFE_BLOCKS });
    }

    /// Who `link` is now.
    pub fn caller(&self, link: PeerKey) -> Caller {
        let mut state = self.state.lock();
        let tip = state.tip.height;
        if let Some(shown) = state.shown.get_mut(&link)
            && let Some(claim) = shown.claim.take_if(|claim| claim.height() <= tip)
            && shown.proved.is_none_or(|proved| proved.height() < claim.height())
        {
            let speaker = shown.speaker.unwrap_or(Caller::stranger(link));
            // The node's thread must not wait for this read of the disk.
            drop(state);
            let proved = self.header(claim.height()).and_then(|header| speaker.proved_by(&claim, &header));
            state = self.state.lock();
            state.shown.entry(link).and_modify(|shown| shown.proved = proved.or(shown.proved));
        }
        state.caller(link)
    }

    /// Who `link` is now, and whether it may read.
    pub fn access(&self, link: PeerKey) -> (Caller, Access) {
        let caller = self.caller(link);
        if self.answers_strangers || caller.may_read() {
            return (caller, Access::Granted);
        }
        let state = self.state.lock();
        let claim = state.shown.get(&link).and_then(|shown| shown.claim).filter(|_| state.registry.is_none());
        let access = match claim.map(|claim| claim.height()) {
            Some(height) if height.since(state.tip.height) <= EnrolmentClaim::LAG_BLOCKS_MAX => {
                Access::Pending(height)
            }
            None if state.is_outsider || state.registry.is_some() => Access::Refused(Cannot::NotEnrolled),
            // Clients believe a member's "not enrolled", and a member that has just started has no registry yet.
            _ => Access::Refused(Cannot::Behind(state.tip.height)),
        };
        (caller, access)
    }

    pub fn tip(&self) -> Height {
        *self.height.borrow()
    }

    /// Returns once the peer has reached `height`.
    pub async fn reach(&self, height: Height) {
        _ = self.height.subscribe().wait_for(|tip| *tip >= height).await;
    }

    pub fn pool(&self) -> Arc<Pool> {
        self.state.lock().pool.clone()
    }

    pub fn header(&self, height: Height) -> Option<CertifiedHeader> {
        let recent = self.state.lock().headers.get(&height).cloned();
        recent.or_else(|| self.stored.header(height).inspect(|header| self.state.lock().remember(header)))
    }

    /// A recent proof that `key` is enrolled, if this peer holds the registry.
    pub fn prove(&self, key: &PeerKey) -> Option<EnrolmentProof> {
        let state = self.state.lock();
        let (registry, oldest) =
            (state.registry.as_ref()?, state.tip.height.minus(EnrolmentClaim::LAG_BLOCKS_MAX));
        let root = registry.root();
        let (height, _) = state.headers.range(oldest..).rfind(|(_, header)| header.registry == root)?;
        registry.prove_enrolment(key, *height)
    }
}

#[cfg(test)]
mod tests {
    use fixtures::{Log, secret};
    use proofs::registry::GovernanceOp;

    use super::*;

    #[tokio::test]
    async fn a_member_calls_no_key_unenrolled_until_it_has_the_registry() {
        let (log, stranger) = (Log::default(), secret("a stranger").peer_key());
        let store = store::Store::open(Arc::new(store::Simulated::default()), log.genesis.id()).unwrap().0;
        let (tip, pool) = (CertifiedHeader::genesis(&log.genesis), log.genesis.pool().clone());
        let readers =
            Readers::new(Stored::new(&log.genesis, store.block_store()), tip.clone(), pool.clone(), false);
        let [behind, unenrolled] = [Cannot::Behind(Height(0)), Cannot::NotEnrolled].map(Access::Refused);
        assert_eq!(readers.access(stranger).1, behind);
        let access_at = |name, registry| {
            let config = links::Config::new(secret(name), log.genesis.id());
            readers.follow(&Links::start(config, |_| std::future::ready(())), &tip, &pool, &registry);
            readers.access(stranger).1
        };
        assert_eq!(access_at("b0.0", None), behind);
        assert_eq!(access_at("b0.0", Some(log.tip.registry.clone())), unenrolled);
        assert_eq!(access_at("an outsider", None), unenrolled);
    }

    #[tokio::test]
    async fn a_member_takes_a_key_that_is_neither_enrolled_nor_seated_for_a_strangers_after_two_epochs() {
        let mut log = Log::default();
        log.idle(32);
        let store = store::Store::open(Arc::new(store::Simulated::default()), log.genesis.id()).unwrap().0;
        let (tip, stored) =
            (CertifiedHeader::genesis(&log.genesis), Stored::new(&log.genesis, store.block_store()));
        let readers = Readers::new(stored, tip.clone(), log.pool(1).clone(), false);
        let links =
            Links::start(links::Config::new(secret("b0.0"), log.genesis.id()), |_| std::future::ready(()));
        let keys =
            ["b1.0", "revoked", "revoked, and still asked for pieces"].map(|name| secret(name).peer_key());
        // Nothing is sent, so nothing is dialled.
        let learn = |key| links.learn(proofs::Contact { key, address: "revoked.invalid:1".parse().unwrap() });
        keys.into_iter().for_each(learn);
        let known_in = |epoch: u64| {
            learn(keys[2]);
            readers.follow(&links, &tip, log.pool(8 * epoch), &Some(log.tip.registry.clone()));
            keys.map(|key| links.knows(&key))
        };
        assert_eq!([2, 2, 3].map(known_in), [[true; 3], [true; 3], [true, false, true]]);
    }

    #[test]
    fn the_root_key_of_a_broker_that_was_removed_has_no_turns() {
        let mut log = Log::default();
        let has_turns = |log: &Log| {
            let roots = roots_in(Some(&log.tip.registry));
            ["b2", "b3"].map(|name| roots.contains_key(&secret(name).peer_key()))
        };
        assert_eq!(has_turns(&log), [true, true]);
        log.submit(log.resolve(&[0, 1, 2], &[GovernanceOp::Remove(BrokerId(3))]));
        assert_eq!(has_turns(&log), [true, false]);
    }
}
