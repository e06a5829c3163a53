//! Whose each imported row becomes. A broker's number means nothing outside its own federation, so rows go by its
//! name, as its own keys under `@name/` do. A row that has no place here stops the import.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::{Context, Result, bail, ensure};
use proofs::registry::{Broker, Name, Registry, Sharing};
use proofs::row::Row;
use proofs::{BrokerId, Key, Value};

use super::restore::OldLog;

/// The brokers of the federation that is being founded.
pub struct Owners<'a> {
    /// Without one, broker number N is `bN`, as in any test federation.
    registry: Option<&'a Registry>,
    numbers: HashMap<&'a str, BrokerId>,
    lost_roots: LostRoots<'a>,
    /// The brokers that a snapshot shows to have kept their root keys. Lines of JSON show nothing of that.
    kept_roots: Option<HashSet<BrokerId>>,
    /// Those of them whose old card had another sealing key, since they have replaced their first root key.
    rekeyed: BTreeMap<BrokerId, Broker>,
}

/// Which firms may come back under a new root key, and so without their sealing keys.
#[derive(Clone, Copy)]
pub enum LostRoots<'a> {
    Only(&'a [Name]),
    /// The same for a test federation, whose keys are all new. Its firms that have used only plain keys lose nothing.
    OfTest(&'a [Name]),
    /// The founders have agreed already.
    Any,
}

impl<'a> Owners<'a> {
    pub fn new(registry: Option<&'a Registry>, lost_roots: LostRoots<'a>) -> Self {
        let brokers = registry.into_iter().flat_map(Registry::brokers);
        Self {
            registry,
            numbers: brokers.map(|(id, broker)| (&*broker.name, id)).collect(),
            lost_roots,
            kept_roots: None,
            rekeyed: BTreeMap::new(),
        }
    }

    /// The version that the federation starts on.
    pub(super) fn protocol(&self) -> proofs::Protocol {
        self.registry.map_or(proofs::Protocol::NEWEST, Registry::protocol)
    }

    fn number(&self, name: &str) -> Option<BrokerId> {
        match self.registry {
            Some(_) => self.numbers.get(name).copied(),
            None => name.strip_prefix('b')?.parse().ok().map(BrokerId),
        }
    }

    /// Holds the names in a snapshot against the root keys, which say who a broker really is.
    pub fn check_same_firms(&mut self, old: &OldLog) -> Result<()> {
        let Some(new) = self.registry else { return Ok(()) };
        let mut kept = HashSet::new();
        let names: HashMap<_, _> = new.brokers().map(|(_, broker)| (broker.root, &broker.name)).collect();
        for (id, was) in (0..).map(BrokerId).zip(&old.brokers) {
            // A forgotten card must not expel a broker that has rows.
            if new.has_removed(id) && !old.registry.has_removed(id) {
                self.numbers.remove(&*was.name);
            }
            match names.get(&was.root) {
                Some(name) => {
                    ensure!(
                        **name == was.name,
                        "{name} has the root key that {0} had, and rows go by name: make its card as {0}",
                        was.name.escape_debug()
                    );
                    kept.extend(self.number(name));
                    // The cards of release 7089d78 had no sealing key.
                    let had = freight::parse_recipient(&was.sealing.to_string());
                    let has_new_card =
                        |id: &BrokerId| new.broker(*id).zip(had).is_some_and(|(now, had)| now.sealing != had);
                    self.rekeyed.extend(self.number(name).filter(has_new_card).map(|id| (id, was.clone())));
                }
                None if self.number(&was.name).is_some() => warn!(
                    "Warning: {0} gets the rows of the old {0}, whose root key was another. Check that they are one firm.",
                    was.name
                ),
                None => {}
            }
        }
        self.kept_roots = Some(kept);
        Ok(())
    }

    /// Whether the row under `key`, which is `broker`'s, is to be imported. A firm's sealing keys follow from its root
    /// key, and its loads and the request keys of freight rest on them. So a firm whose root key is new is refused,
    /// unless that loss has been accepted, and the rows that name its old keys are then left out.
    pub fn keeps(&self, key: &Key, broker: BrokerId) -> Result<bool> {
        let folder = key.as_str().strip_prefix('@').and_then(|own| own.split('/').nth(1));
        let rests_on_sealing = matches!(folder, Some(".keys" | ".freight" | ".requests"))
            && !client::is_move_note(key)
            || self.kept_roots.is_some()
                && (freight::NAMESPACES.contains(&key.namespace()) || super::is_resource(key));
        // Release 7089d78 announced a firm's new sealing key here. Its earlier keys are in rows that no later release opens.
        let has_lost_keys = key.as_str().split_once('/').is_some_and(|(_, own)| own == ".freight/seal-to");
        let has_kept_keys =
            !has_lost_keys && self.kept_roots.as_ref().is_some_and(|kept| kept.contains(&broker));
        if !rests_on_sealing || has_kept_keys {
            return Ok(true);
        }
        let found = (self.lost_roots, self.registry.and_then(|all| all.broker(broker)));
        if let (LostRoots::OfTest(lost), Some(Broker { name, .. })) = found {
            ensure!(
                lost.contains(name) || self.kept_roots.is_none() || folder == Some(".requests"),
                "{name} has {key}, and gets a new root key here. So it cannot read the old loads, and its old request \
                 keys for freight can book again. A test federation keeps its root keys if both are founded with one \
                 --seed. Otherwise `--lost-root {name}` accepts the loss"
            );
        }
        if let (LostRoots::Only(lost), Some(Broker { name, .. })) = found {
            ensure!(
                lost.contains(name) || !has_lost_keys,
                "{name} changed its root key under release 7089d78, and its earlier sealing keys cannot be carried over. \
                 It cannot read the loads from before that change, and its old request keys for freight can book \
                 again. `--lost-root {name}` accepts the loss"
            );
            ensure!(
                lost.contains(name),
                "{name} has {key}, and this file does not show that {name} has kept its root key. Under a new one, it \
                 cannot read the old loads, and its old request keys for freight can book again. Import a snapshot, make \
                 its card with the root key that it had then, and run `rekey` afterwards. If that key is gone, \
                 `--lost-root {name}` accepts the loss"
            );
        }
        Ok(folder != Some(".keys"))
    }

    /// Takes note of one of a snapshot's rows, for [`Self::missing_announcements`].
    pub fn note(&mut self, key: &Key, broker: BrokerId) {
        let own = key.as_str().strip_prefix('@').and_then(|key| key.split_once('/'));
        if matches!(own, Some((_, ".keys/seal-to" | ".freight/seal-to"))) {
            self.rekeyed.remove(&broker);
        }
    }

    /// A firm that has announced no sealing key uses the one on its card. If its `rekey` was cut short, its new card has
    /// another, under which no old request key would be found. These rows announce the one that it was using.
    pub fn missing_announcements(&self) -> Result<Vec<Row>> {
        let announce = |(id, was): (&BrokerId, &Broker)| {
            let key = Key::new(&format!("@{}/.keys/seal-to", was.name))?;
            Ok(super::first_row(key, Some(Value::new(was.sealing.to_string())?), *id))
        };
        self.rekeyed.iter().map(announce).collect()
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
        ensure!(
            owner.is_none() || owner == named.or(owner),
            "{key} is given to another broker than its owner"
        );
        let registry = self.registry.filter(|_| owner.is_none() && !super::is_resource(key));
        match registry.map(|registry| registry.sharing(key.as_str().as_bytes())) {
            Some(None) => {
                bail!("{key} is in a namespace that is not declared here: add it to --held or --open")
            }
            Some(Some(Sharing::Held { .. })) if named.is_none() => {
                bail!("{key} is in a held namespace, where it must be someone's: name its broker")
            }
            _ => Ok(broker),
        }
    }
}
