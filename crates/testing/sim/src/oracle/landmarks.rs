//! Every landmark with its signers, those that the registry has forgotten too, and so where a route must exist.

use std::collections::{BTreeMap, BTreeSet};

use proofs::registry::{Action, Broker, Deed, Registry};
use proofs::{BrokerId, Height};

struct Landmark {
    brokers: BTreeMap<BrokerId, Broker>,
    signers: BTreeSet<BrokerId>,
}

impl Landmark {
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
pub struct Landmarks(BTreeMap<Height, Landmark>);

impl Landmarks {
    pub fn new(genesis: &Registry) -> Self {
        Self(BTreeMap::from([(Height(0), Landmark::unsigned(genesis))]))
    }

    pub fn open(&mut self, height: Height, registry: &Registry) {
        self.0.insert(height, Landmark::unsigned(registry));
    }

    /// `deeds` were committed on top of `registry`.
    pub fn hear(&mut self, registry: &Registry, deeds: &[Deed]) {
        for deed in deeds {
            if let Action::Cosign(height, _) = *deed.action {
                let (_, peer) = registry.find(&deed.signer).expect("only a peer cosigns");
                self.0.get_mut(&height).expect("only a landmark is cosigned").signers.insert(peer.broker);
                tracing::debug!("broker {} cosigned landmark {height}", peer.broker.0);
            }
        }
    }

    /// The first block from which signatures lead to a landmark at `goal` or later, or would if every broker signed
    /// one `today`. That is genesis, unless half of the stake changed its keys with no landmark to bridge them.
    pub fn first_leading_to(&self, goal: Height, today: &Registry) -> Height {
        let signers = today.brokers().map(|(id, _)| id).collect();
        let next = Landmark { signers, ..Landmark::unsigned(today) };
        let (mut ends, mut first) = (vec![&next], None);
        for (height, landmark) in self.0.iter().rev() {
            let leads_on = ends.iter().any(|end| landmark.leads_to(end));
            first = leads_on.then_some(*height).or(first);
            ends.extend((leads_on || *height >= goal).then_some(landmark));
        }
        first.unwrap_or_default()
    }
}
