//! Whether a broker has been expelled, with as few questions to the registry as can show that.

use std::collections::BTreeSet;

use async_recursion::async_recursion as boxed;
use proofs::registry::Topic;
use proofs::{BrokerId, Header, Height};

use crate::state::registry::Membership;
use crate::wait::persist;
use crate::{Client, Error};

impl Client {
    /// Whether a resolution has removed `broker`, as of `header` or later.
    #[boxed]
    pub async fn is_expelled(&self, broker: BrokerId, header: &Header) -> Result<bool, Error> {
        let (core, deadline) = (&self.core, self.core.deadline());
        if let Some(count) = header.expelled {
            if core.known.expelled.read().len() < count as usize {
                let learn = || async {
                    let registry = Box::pin(self.known_registry(Topic::Expelled)).await?;
                    let dated = registry.expelled().filter_map(|id| Some((id, registry.removed_at(id)?)));
                    core.known.expelled.write().extend(dated);
                    Ok::<_, Error>(())
                };
                Box::pin(core.known.expelled_asked.get((header.height, ()), learn, |()| false)).await?;
            }
            return Ok(core.known.expelled.read().contains_key(&broker));
        }
        let known = core.memberships.0.lock().get(&broker).and_then(|known| known.is_expelled_at(header));
        if let Some(is_expelled) = known {
            return Ok(is_expelled);
        }
        let ask = || core.registry_and_header(Topic::Account(broker), deadline);
        let (registry, later) = Box::pin(persist(deadline, ask)).await?;
        Ok(matches!(Membership::of(broker, &registry, &later), Membership::Expelled(_)))
    }

    /// Every broker that [`Self::is_expelled`] has learned of from a header that counts them.
    pub fn known_expelled(&self) -> BTreeSet<BrokerId> {
        self.core.known.expelled.read().keys().copied().collect()
    }

    /// The block that removed `broker`, once [`Self::is_expelled`] has said that one has. It is 0 if the broker had gone
    /// when this log was restored.
    pub fn expelled_at(&self, broker: BrokerId) -> Option<Height> {
        let counted = self.core.known.expelled.read().get(&broker).copied();
        counted.or_else(|| match self.core.memberships.0.lock().get(&broker)? {
            Membership::Expelled(height) => Some(*height),
            _ => None,
        })
    }
}
