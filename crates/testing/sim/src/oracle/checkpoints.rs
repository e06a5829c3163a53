//! Every checkpoint with its signers, those that the registry has forgotten too, and so where a route must exist.

use std::collections::{BTreeMap, BTreeSet};

use proofs::registry::{Action, Broker, CommittedAction, Registry};
use proofs::{BrokerId, Height};

struct Checkpoint {
    brokers: BTreeMap<BrokerId, Broker>,
    signers: BTreeSet<BrokerId>,
}

impl Checkpoint {
    fn unsigned(registry: &Registry) -> Self {
        let brokers = registry.brokers().map(|(id, broker)| (id, broker.clone())).collect();
        Self { brokers, signers: BTreeSet::new() }
    }

    /// Whether over half of this one's stake signed `later`, with the keys that it had here.
    fn leads_to(&self, later: &Self) -> bool {
        let has_signed =
            |id, broker: &Broker| later.signers.contains(id) && later.brokers[id].witness == broker.witness;
        let signed = self.brokers.iter().filter(|(id, broker)| has_signed(*id, broker));
        let signed: u64 = signed.map(|(_, broker)| u64::from(broker.stake)).sum();
        2 * signed > self.brokers.values().map(|broker| u64::from(broker.stake)).sum()
    }
}

/// Genesis is the first.
pub struct Checkpoints(BTreeMap<Height, Checkpoint>);

impl Checkpoints {
    pub fn new(genesis: &Registry) -> Self {
        Self(BTreeMap::from([(Height(0), Checkpoint::unsigned(genesis))]))
    }

    pub fn open(&mut self, height: Height, registry: &Registry) {
        self.0.insert(height, Checkpoint::unsigned(registry));
    }

    /// `deeds` were committed on top of `registry`.
    pub fn receive(&mut self, registry: &Registry, deeds: &[CommittedAction]) {
        for deed in deeds {
            if let Action::Cosign(height, _) = *deed.action {
                let (_, peer) = registry.find(&deed.signer).expect("only a peer cosigns");
                self.0.get_mut(&height).expect("only a landmark is cosigned").signers.insert(peer.broker);
                tracing::debug!("broker {} cosigned landmark {height}", peer.broker.0);
            }
        }
    }

    /// The first block from which signatures lead to a checkpoint at `goal` or later, or would if every broker signed
    /// one `today`. That is genesis, unless half of the stake changed its keys with no checkpoint to bridge them.
    pub fn first_leading_to(&self, goal: Height, today: &Registry) -> Height {
        let signers = today.brokers().map(|(id, _)| id).collect();
        let next = Checkpoint { signers, ..Checkpoint::unsigned(today) };
        let (mut ends, mut first) = (vec![&next], None);
        for (height, checkpoint) in self.0.iter().rev() {
            let leads_on = ends.iter().any(|end| checkpoint.leads_to(end));
            first = leads_on.then_some(*height).or(first);
            ends.extend((leads_on || *height >= goal).then_some(checkpoint));
        }
        first.unwrap_or_default()
    }
}
