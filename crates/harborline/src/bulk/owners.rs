//! Whose each imported row becomes. A broker's number means nothing outside its own federation, so rows go by its
//! name, as its own keys under `@name/` do. A row that has no place here stops the import.

use std::collections::HashMap;

use anyhow::{Context, Result, bail, ensure};
use proofs::registry::{Registry, Right, Sharing};
use proofs::{BrokerId, Key};

/// The brokers of the federation that is being founded.
pub struct Owners<'a> {
    /// Without one, broker number N is `bN`, as in any test federation.
    registry: Option<&'a Registry>,
    numbers: HashMap<&'a str, BrokerId>,
}

impl<'a> Owners<'a> {
    pub fn new(registry: Option<&'a Registry>) -> Self {
        let brokers = registry.into_iter().flat_map(Registry::brokers);
        Self { registry, numbers: brokers.map(|(id, broker)| (&*broker.name, id)).collect() }
    }

    fn number(&self, name: &str) -> Option<BrokerId> {
        match self.registry {
            Some(_) => self.numbers.get(name).copied(),
            None => name.strip_prefix('b')?.parse().ok().map(BrokerId),
        }
    }

    /// Holds the names in a snapshot against the root keys, which say who a broker really is.
    pub fn check_same_firms(&self, old: &Registry) -> Result<()> {
        let Some(new) = self.registry else { return Ok(()) };
        let names: HashMap<_, _> = new.brokers().map(|(_, broker)| (broker.root, &broker.name)).collect();
        for (_, was) in old.brokers() {
            match names.get(&was.root) {
                Some(name) => ensure!(
                    **name == was.name,
                    "{name} has the root key that {0} had, and rows go by name: make its card as {0}",
                    was.name.escape_debug()
                ),
                None if self.number(&was.name).is_some() => warn!(
                    "Warning: {0} gets the rows of the old {0}, whose root key was another. Check that they are one firm.",
                    was.name
                ),
                None => {}
            }
        }
        Ok(())
    }

    /// The number here of the broker that `key` belongs to, which is `named` or else follows from the key.
    pub fn place(&self, key: &Key, named: Option<&str>) -> Result<BrokerId> {
        let owner = key.namespace().strip_prefix('@');
        let broker = match named.or(owner) {
            Some(name) => self.number(name).with_context(|| {
                format!(
                    "{key} is {0}'s, and there is no such broker here: add a card for {0}, with `--stake {0}=0` if it \
                     has left",
                    name.escape_debug()
                )
            })?,
            None => BrokerId(0),
        };
        match self.registry.map(|registry| registry.right(broker, key.as_str().as_bytes())) {
            Some(Right::None) if owner.is_some() => bail!("{key} is given to another broker than its owner"),
            Some(Right::None) => {
                bail!("{key} is in a namespace that is not declared here: add it to --held or --open")
            }
            Some(Right::Shared(Sharing::Held { .. })) if named.is_none() => {
                bail!("{key} is in a held namespace, where it must be someone's: name its broker")
            }
            _ => Ok(broker),
        }
    }
}
