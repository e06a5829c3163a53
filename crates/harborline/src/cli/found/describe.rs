//! A genesis file in words, for those who are about to sign it.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use proofs::Genesis;
use proofs::registry::Sharing;

/// A ring of up to this many brokers is worth a warning.
const FEW: usize = 5;
/// With more brokers than this, luck in the draw can give a sixth of the stake a third of the seats.
const SMALL: usize = 20;

pub fn describe(genesis: &Genesis) -> String {
    let (registry, settings) = (genesis.registry(), genesis.federation().settings);
    // Names are a rival's words, so what could command a terminal is escaped.
    let mut lines =
        vec![format!("Federation {} is {}.", genesis.founding().name.escape_debug(), genesis.id())];
    if let Some(old) = genesis.predecessor() {
        let last = old.last.id();
        lines.push(format!(
            "It recovers {} after height {}, whose root is {}.",
            old.id, last.height, last.root
        ));
    }
    lines.push(format!(
        "It has {} shards with {} keepers each, crews of {}, and {} blocks in an epoch.",
        settings.shards.count(),
        settings.keepers_per_shard,
        settings.crew,
        settings.epoch_blocks
    ));
    if genesis.predecessor().is_none() && !genesis.founding().imported.is_empty() {
        lines.push("It starts with imported rows.".into());
    }
    if let Some(closed) = genesis.founding().v4.named_by {
        lines.push(format!("It restores {closed}, whose closed log must name it before it is signed."));
    }
    if genesis.may_reuse_heights() {
        lines.push("It may use an earlier log's heights again, so programs must send `federation` with each `read_height`.".into());
    }
    let writable =
        registry.namespaces().iter().filter(|it| !registry.has_frozen(format!("{}/", it.name).as_bytes()));
    lines.extend(writable.map(|shared| match shared.sharing {
        Sharing::Open => format!("Any broker may change any key under {}/.", shared.name),
        Sharing::Held { .. } => {
            format!("Any broker may take a free key under {}/, and then it is that broker's.", shared.name)
        }
    }));
    let signed: BTreeSet<_> =
        genesis.signatories().filter_map(|(it, has_signed)| has_signed.then_some(&it.name)).collect();
    for (id, broker) in registry.brokers() {
        let signed = match signed.contains(&broker.name) {
            true => "has signed",
            false if registry.has_removed(id) => "is removed",
            false => "has not signed",
        };
        lines.push(format!(
            "\n{} has stake {} and root key {}, and {signed}.",
            broker.name, broker.stake, broker.root
        ));
        lines.extend(registry.peers_of(id).filter_map(|(_, entry)| {
            let (name, contact) = (entry.peer.name.escape_debug(), entry.peer.contact()?.to_string());
            let presence =
                if entry.presence.is_present() { "" } else { ", has no seat until it is heard from" };
            Some(format!("  {name}, at {}{presence}", contact.escape_debug()))
        }));
    }
    let stakes =
        registry.line().into_iter().map(|each| (home::broker_name(registry, each.broker), each.stake));
    lines.extend(warning(stakes.collect()).map(|warning| format!("\n{warning}")));
    lines.join("\n")
}

fn warning(mut stakes: Vec<(String, u32)>) -> Option<String> {
    let total: u64 = stakes.iter().map(|(_, stake)| u64::from(*stake)).sum();
    let ((part, whole), margin) =
        if stakes.len() > SMALL { ((15, 100), "about 15%") } else { ((1, 3), "a third") };
    stakes.sort_by_key(|(_, stake)| Reverse(*stake));
    let mut held = 0;
    let count = 1 + stakes.iter().take(FEW).position(|(_, stake)| {
        held += u64::from(*stake);
        held * whole >= total * part
    })?;
    let names: Vec<_> = stakes[..count].iter().map(|(name, _)| name.as_str()).collect();
    let who = if count == 1 {
        format!("{} alone holds", names[0])
    } else {
        format!("{} together hold", names.join(" and "))
    };
    Some(format!(
        "Warning: {who} {}% of the stake that votes. In a federation of this size, {margin} is enough to halt the \
         log, or to fork it and have one slot booked twice. More brokers, with more equal stakes, are safer.",
        held * 100 / total
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn warned(stakes: impl IntoIterator<Item = u32>) -> Option<String> {
        let warning = warning((0..).map(|number| format!("b{number}")).zip(stakes).collect())?;
        Some(warning["Warning: ".len()..warning.find(" of the stake")?].into())
    }

    #[test]
    fn the_margin_is_a_third_among_few_brokers_and_15_percent_among_many() {
        assert_eq!(warned([1; 3]).unwrap(), "b0 alone holds 33%");
        assert_eq!(warned([1, 1, 2, 1, 1, 1]).unwrap(), "b2 and b0 together hold 42%");
        assert_eq!(warned([1; 16]), None);
        assert_eq!(warned([1; 85].into_iter().chain([15])).unwrap(), "b85 alone holds 15%");
        assert_eq!(warned([1; 90].into_iter().chain([10])), None);
    }
}
