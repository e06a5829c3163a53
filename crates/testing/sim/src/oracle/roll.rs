//! Who is enrolled, by the actions that have committed. It checks that each was its signer's to take.

use std::collections::{BTreeMap, BTreeSet};

use proofs::registry::{Action, BrokerOp, CommittedAction, GovernanceOp, has_ready_mark};
use proofs::settings::Settings;
use proofs::{BrokerId, Epoch, Genesis, Height, PeerId, PeerKey, Writer};

pub struct Roll {
    roots: Vec<PeerKey>,
    stakes: Vec<u64>,
    /// With whether each may write.
    peers: BTreeMap<PeerKey, (Writer, bool)>,
    enrolled: u32,
    invitations: BTreeSet<PeerKey>,
    /// The peers whose addresses say that they are ready for protocol version 2.
    marked: BTreeSet<PeerKey>,
    settings: Settings,
    /// The epoch that each peer's last heartbeat named.
    heartbeats: BTreeMap<PeerKey, Epoch>,
    /// The blocks that were saved while the plan kept a peer down or cut off.
    missed: BTreeSet<(PeerKey, Height)>,
    /// The one broker that a script has enrol peers by order, and move them. No one else has cause to.
    pub odd_broker: Option<BrokerId>,
}

impl Roll {
    pub fn new(genesis: &Genesis) -> Self {
        let roots = genesis.registry().brokers().map(|(_, broker)| broker.root).collect();
        let settings = genesis.federation().settings;
        let heartbeats = genesis.registry().peers().map(|(_, peer)| (peer.key, Epoch(0))).collect();
        let mut roll = Self {
            roots,
            stakes: genesis.registry().brokers().map(|(_, broker)| broker.stake.into()).collect(),
            peers: BTreeMap::new(),
            enrolled: 0,
            invitations: BTreeSet::new(),
            settings,
            heartbeats,
            missed: BTreeSet::new(),
            marked: BTreeSet::new(),
            odd_broker: None,
        };
        genesis.registry().peers().for_each(|(_, peer)| roll.enrol(peer.broker, peer.key, peer.may_write));
        roll
    }

    pub fn writer(&self, key: &PeerKey) -> Option<Writer> {
        self.peers.get(key).and_then(|(writer, may_write)| may_write.then_some(*writer))
    }

    pub fn has_broker(&self, broker: BrokerId) -> bool {
        (broker.0 as usize) < self.roots.len()
    }

    fn enrol(&mut self, broker: BrokerId, key: PeerKey, may_write: bool) {
        let writer = Writer { broker, peer: PeerId(self.enrolled) };
        assert!(self.peers.insert(key, (writer, may_write)).is_none(), "{key} is enrolled twice");
        self.enrolled += 1;
    }

    /// A peer may speak of itself only if the block before had it. So this comes before any of a block's are taken.
    pub fn check_signer(&self, CommittedAction { signer, action, .. }: &CommittedAction) {
        let is_peers_own =
            !matches!(**action, Action::Join(..) | Action::BrokerOp { .. } | Action::Resolve(..));
        assert!(!is_peers_own || self.peers.contains_key(signer), "a stranger's {action:?} committed");
        let is_asked_for = match **action {
            Action::Move(ref address) if has_ready_mark(address) || self.marked.contains(signer) => true,
            Action::Move(_) => self.odd_broker == Some(self.peers[signer].0.broker),
            Action::BrokerOp { broker, order: BrokerOp::Enrol { .. }, .. } => self.odd_broker == Some(broker),
            _ => true,
        };
        assert!(is_asked_for, "no one in the simulation asks for {action:?}");
    }

    pub fn note_missed(&mut self, peer: PeerKey, height: Height) {
        self.missed.insert((peer, height));
    }

    /// A heartbeat is renewed after the first third of its life, and is promised a third in which to get through.
    fn was_kept_away(&self, peer: PeerKey, lapse: Height) -> bool {
        let third = self.settings.presence_blocks() / 3;
        self.missed.range((peer, lapse.minus(2 * third))..(peer, lapse)).count() as u64 >= third
    }

    /// Returns what kind of action it was.
    pub fn take(
        &mut self,
        height: Height,
        CommittedAction { signer, action, .. }: &CommittedAction,
    ) -> &'static str {
        match &**action {
            Action::Join(invitation, card) => {
                let terms = invitation.terms;
                assert_eq!(
                    (invitation.root, terms.key),
                    (self.roots[terms.broker.0 as usize], *signer),
                    "a stranger joined"
                );
                assert!(self.invitations.insert(terms.key), "an invitation was used twice");
                self.enrol(terms.broker, card.key, terms.may_write);
                "action: join"
            }
            Action::BrokerOp { broker, order: BrokerOp::Enrol { card, may_write }, .. } => {
                assert_eq!(self.roots[broker.0 as usize], *signer, "a stranger enrolled a peer");
                self.enrol(*broker, card.key, *may_write);
                "action: enrol"
            }
            Action::BrokerOp { broker, order: BrokerOp::Revoke(peer), .. } => {
                assert_eq!(self.roots[broker.0 as usize], *signer, "a stranger revoked a peer");
                let revoked = self
                    .peers
                    .extract_if(.., |_, (writer, _)| *writer == Writer { broker: *broker, peer: *peer });
                assert_eq!(revoked.count(), 1, "a broker revoked a peer that was not its own");
                "action: revoke"
            }
            Action::BrokerOp { broker, order: BrokerOp::Rotate(peer, card), .. } => {
                assert_eq!(self.roots[broker.0 as usize], *signer, "a stranger changed a peer's keys");
                let is_it = |writer: &Writer| *writer == Writer { broker: *broker, peer: *peer };
                let old = self.peers.extract_if(.., |_, (writer, _)| is_it(writer)).next();
                self.peers.insert(card.key, old.expect("a broker changes only its own peers' keys").1);
                "action: rotate"
            }
            Action::BrokerOp { broker, order: BrokerOp::Rekey { root, .. }, .. } => {
                let old = std::mem::replace(
                    &mut self.roots[broker.0 as usize],
                    root.map_or(*signer, |root| root.key),
                );
                assert_eq!(old, *signer, "a stranger changed a broker's keys");
                "action: rekey"
            }
            Action::Resolve(resolution, approvals) => {
                let approves = |root| approvals.iter().any(|approval| approval.root == root);
                let ayes = self.roots.iter().zip(&self.stakes).filter(|(root, _)| approves(**root));
                let ayes: u64 = ayes.map(|(_, stake)| stake).sum();
                assert!(3 * ayes > 2 * self.stakes.iter().sum::<u64>(), "too few brokers resolved something");
                for governance_op in &resolution.governance_ops {
                    match governance_op {
                        GovernanceOp::Stake(broker, stake) => {
                            self.stakes[broker.0 as usize] = (*stake).into()
                        }
                        GovernanceOp::Declare(_) | GovernanceOp::Close | GovernanceOp::Budget(_) => {}
                        _ => panic!("no one asks for {governance_op:?}"),
                    }
                }
                "action: resolve"
            }
            Action::Present(epoch) => {
                let lapses = |last| self.settings.closing(last).plus(self.settings.presence_blocks() + 1);
                match self.heartbeats.insert(*signer, *epoch).map(lapses).filter(|lapse| height > *lapse) {
                    None => "action: heartbeat",
                    Some(lapse) if self.was_kept_away(*signer, lapse) => "heartbeats of peers that were away",
                    Some(_) => "heartbeats that came late",
                }
            }
            Action::Ready(_) => "action: ready",
            Action::Leave => "action: leave",
            Action::Filled(_) => "action: filled",
            Action::Cosign(..) => "action: cosign",
            Action::Archive(..) => "action: archive",
            Action::Move(address) if has_ready_mark(address) => {
                self.marked.insert(*signer);
                "action: ready"
            }
            Action::Move(_) => {
                self.marked.remove(signer);
                "action: move"
            }
            other => panic!("no one in the simulation asks for {other:?}"),
        }
    }
}
