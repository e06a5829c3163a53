//! What a federation takes over, besides rows, from the log whose export it imports.
//!
//! Claims hold brokers' numbers, the log's generation and its dates. So every old broker keeps its number, the generation
//! rises, and no block is dated before the export's.

use std::fs::File;
use std::io::{BufReader, Seek};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use client::export::Front;
use proofs::genesis::{Dates, FoundingV2, FoundingV4};
use proofs::registry::{Broker, Namespace, Peer, Registry, Sharing};
use proofs::settings::Settings;
use proofs::{BrokerId, FederationId, Generation, Genesis, Leaf, Protocol, Rule, Time, legacy};

use super::{Source, Verified, snapshot};

/// What a restore may lose.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Loss {
    /// Whatever the old log has confirmed since the export, or may yet confirm
    Unclosed,
}

/// What an export says of the log that it is of.
pub struct OldLog {
    pub leaf: Leaf,
    pub brokers: Vec<Broker>,
    /// For the accounts, and for whether the log was closed.
    pub registry: Registry,
    generation: Generation,
    /// Only its genesis file says.
    id: Option<FederationId>,
    /// When its generations began.
    dates: Dates,
}

impl OldLog {
    fn can_name_successor(&self) -> bool {
        self.registry.closed_at().is_some() && self.leaf.header.protocol.has(Rule::NamedSuccessors)
    }

    /// Also returns the rest of the file, which has the rows.
    pub fn open(path: &Path) -> Result<(Self, BufReader<File>)> {
        let mut file = snapshot::open(path)?;
        if let Some(export) = legacy::Export::read(&mut file) {
            let (leaf, brokers, (registry, generation)) =
                (export.leaf().clone(), export.brokers().collect(), Default::default());
            return Ok((
                Self { leaf, brokers, registry, generation, id: None, dates: Dates::default() },
                file,
            ));
        }
        file.rewind()?;
        let Front { provenance, registry, generation, dates } = Front::read::<anyhow::Error>(&mut file)?;
        let dates = dates.map(|claim| claim.dates()).unwrap_or_default();
        let brokers = registry.brokers().map(|(_, broker)| broker.clone()).collect();
        Ok((
            Self {
                leaf: provenance.leaf,
                brokers,
                registry,
                generation: generation.unwrap_or_default(),
                id: None,
                dates,
            },
            file,
        ))
    }
}

/// It is empty unless the founding is a restore.
pub struct Inheritance(Option<OldLog>);

impl Source {
    /// The log that `import` is an export of, if it is one, and the rest of the file.
    pub(super) fn old_log(&self) -> Result<Option<(OldLog, BufReader<File>)>> {
        let is_export = |path: &&Path| self.verified.is_some() || snapshot::is_one(path);
        let Some(path) = self.import.as_deref().filter(is_export) else { return Ok(None) };
        let (mut old, rest) =
            OldLog::open(path).with_context(|| format!("cannot import {}", path.display()))?;
        if let Some(Verified { root, federation, dates }) = self.verified.as_deref() {
            ensure!(old.leaf.id().root == *root, "{} changed while it was being read", path.display());
            (old.generation, old.id) = (federation.generation, Some(federation.id));
            if old.dates.is_empty() {
                old.dates = dates.clone();
            }
        }
        Ok(Some((old, rest)))
    }

    /// Refuses an export that may lack a confirmed write, unless that loss is `accepted`.
    pub fn inheritance(&self, accepted: Option<Loss>) -> Result<Inheritance> {
        let Some((old, _)) = self.old_log()? else { return Ok(Inheritance(None)) };
        let header = &old.leaf.header;
        let lost = format!(
            "The old log was not closed, so whatever it confirmed after height {}, on {}, is not in the export",
            header.height,
            home::date(header.time)
        );
        let close = "pass `harborline resolution propose FILE --close` there and export it again";
        let advice = match header.protocol {
            protocol if !protocol.has(Rule::Claims) => format!(
                "An earlier release's log cannot be closed as it is. Stop every program that writes to it before you \
                 export it, or, if it is of release 882db9df, upgrade it and then {close}"
            ),
            _ => format!("If it still runs, {close}"),
        };
        ensure!(
            old.registry.closed_at().is_some() || accepted == Some(Loss::Unclosed),
            "nothing changed, since confirmed bookings could be lost. {lost}. {advice}. For a log that cannot be \
             closed, `--accept-loss unclosed` goes ahead"
        );
        if old.registry.closed_at().is_none() {
            say!("Accepted as lost: {lost}.");
        }
        Ok(Inheritance(Some(old)))
    }
}

impl Inheritance {
    /// The earliest date that the new genesis may have.
    pub fn time(&self) -> Time {
        self.0.as_ref().map_or(Time(0), |old| old.leaf.header.time)
    }

    pub fn has_broker_named(&self, name: &str) -> bool {
        self.0.iter().flat_map(|old| &old.brokers).any(|broker| *broker.name == *name)
    }

    pub fn founding(&self) -> FoundingV2 {
        let first_generation = self.0.as_ref().map(|old| old.generation.plus(1)).unwrap_or_default();
        FoundingV2 { first_generation, ..FoundingV2::default() }
    }

    /// For a federation that starts on `protocol`.
    pub fn founding_v4(&self, protocol: Protocol) -> FoundingV4 {
        let Some(old) = self.0.as_ref().filter(|_| protocol.has(Rule::NamedSuccessors)) else {
            return FoundingV4::default();
        };
        FoundingV4 { named_by: old.id.filter(|_| old.can_name_successor()), earlier_dates: old.dates.clone() }
    }

    /// The first registry. The old brokers come first, in their order, and then the other `founders`. An old broker that
    /// was expelled, or is not a founder, is listed as removed, with no stake and no peer. A namespace that is held
    /// again keeps its steward.
    pub fn registry(
        &self,
        founders: Vec<Broker>,
        peers: Vec<Peer>,
        mut namespaces: Vec<Namespace>,
        settings: Settings,
    ) -> Result<Registry> {
        for held in namespaces.iter_mut().filter(|it| it.sharing == Sharing::Held { steward: None }) {
            let was = self.0.as_ref().and_then(|old| old.registry.sharing(held.name.as_bytes()));
            held.sharing = was.filter(|was| *was != Sharing::Open).unwrap_or(held.sharing);
        }
        let found = |brokers, peers| {
            Registry::found(brokers, peers, namespaces, settings.shards, settings.keepers_per_shard)
        };
        let Some(old) = &self.0 else { return Ok(found(founders, peers)?) };
        let absent = |broker: &Broker| Broker { stake: 0, witness: None, ..broker.clone() };
        let (mut brokers, mut numbers) = (Vec::from_iter(old.brokers.iter().map(absent)), Vec::new());
        for founder in founders {
            let number = old.brokers.iter().position(|was| was.name == founder.name).unwrap_or(brokers.len());
            let id = BrokerId(number as u32);
            ensure!(!numbers.contains(&Some(id)), "{} is listed twice", founder.name);
            if old.registry.has_removed(id) {
                warn!(
                    "{} was expelled from the old federation, and stays so. Its peers are left out.",
                    founder.name
                );
                numbers.push(None);
                continue;
            }
            match brokers.get_mut(number) {
                Some(place) => *place = founder,
                None => brokers.push(founder),
            }
            numbers.push(Some(id));
        }
        let left_out = Vec::from_iter(
            (0..brokers.len() as u32).map(BrokerId).filter(|id| !numbers.contains(&Some(*id))),
        );
        let renumber = |peer: Peer| Some(Peer { broker: numbers[peer.broker.0 as usize]?, ..peer });
        let mut registry = found(brokers, peers.into_iter().filter_map(renumber).collect())?;
        registry.inherit(&old.registry, &left_out);
        Ok(registry)
    }

    /// Whether `genesis`, which another founder may have made, takes all of this over.
    pub fn is_kept_by(&self, genesis: &Genesis) -> bool {
        let is_kept = |old: &OldLog| {
            let mut successor = Registry::clone(genesis.registry());
            successor.inherit(&old.registry, &[]);
            let names = successor.brokers().map(|(_, broker)| &broker.name).take(old.brokers.len());
            successor.root() == genesis.registry().root()
                && names.eq(old.brokers.iter().map(|broker| &broker.name))
        };
        let founding = genesis.founding();
        // A genesis of an earlier version has no room to say which log must name it.
        let protocol = genesis.registry().protocol();
        let evades_naming =
            !protocol.has(Rule::NamedSuccessors) && self.0.iter().any(OldLog::can_name_successor);
        !evades_naming
            && founding.v4 == self.founding_v4(protocol)
            && founding.v2 == self.founding()
            && founding.time >= self.time()
            && self.0.iter().all(is_kept)
    }
}
