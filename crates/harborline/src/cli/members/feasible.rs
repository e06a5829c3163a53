//! Refuses a resolution that the seats would refuse, before any broker is asked to sign it.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail, ensure};
use client::Client;
use proofs::registry::{Applicant, Broker, Decree, Namespace, Refusal, Registry, Topic, is_plain};

/// `registry` must show every broker.
pub async fn check(client: &Client, registry: &Registry, decrees: &[Decree]) -> Result<()> {
    let mut brokers = Vec::from_iter(registry.brokers().map(|(_, broker)| broker));
    let mut namespaces = BTreeSet::from_iter(registry.namespaces().iter().map(|each| &*each.name));
    let (mut removed, mut stakes) = (BTreeSet::new(), BTreeMap::new());
    for decree in decrees {
        if let Decree::Remove(id) | Decree::Stake(id, _) = decree {
            let own = client.known_registry(Topic::Broker(*id)).await?;
            let is_member = own.account(*id).is_some_and(|it| !it.is_removed) && !removed.contains(id);
            ensure!(is_member, "{} is removed already", home::broker_name(registry, *id));
        }
        if let Decree::Admit(Applicant { broker: Broker { name, .. }, .. })
        | Decree::Declare(Namespace { name, .. }) = decree
        {
            ensure!(is_plain(name), "the name {:?} may have only letters, digits, '-', '_' and '.'", &**name);
        }
        if let Decree::Admit(applicant @ Applicant { broker, .. }) = decree {
            ensure!(applicant.is_signed(), "the card of {} is forged", broker.name);
            if let Some(other) = brokers.iter().find(|it| it.name == broker.name || it.root == broker.root) {
                bail!("the name or the root key of {} is taken by the broker {}", broker.name, other.name);
            }
            brokers.push(broker);
        } else if let Decree::Declare(Namespace { name, .. }) = decree {
            ensure!(
                namespaces.insert(name),
                "{name}/ is declared already, and a namespace cannot be changed"
            );
        } else if let Decree::Remove(id) = decree {
            removed.insert(*id);
        } else if let Decree::Stake(id, stake) = decree {
            stakes.insert(*id, *stake);
        }
    }
    let keeps_stake =
        |(id, broker): &(_, &Broker)| !removed.contains(id) && *stakes.get(id).unwrap_or(&broker.stake) > 0;
    for (id, _) in registry.brokers().filter(keeps_stake) {
        let own = client.known_registry(Topic::Broker(id)).await?;
        if own.peers_of(id).any(|(_, entry)| entry.peer.voter.is_some()) {
            return Ok(());
        }
    }
    bail!(Refusal::NoVoters)
}
