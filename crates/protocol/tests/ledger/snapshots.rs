//! Gives a log the snapshots without which no keeper is let go.

use fixtures::{Log, found};
use proofs::codec::List;
use proofs::genesis::Founding;
use proofs::registry::{Action, EpochSet, Report};
use proofs::settings::Settings;
use proofs::transaction::SignedTransaction;
use proofs::{Genesis, Hash};

/// What the peers that are `is_live` would tell the log of the archive, if they did all that they were asked at once.
pub fn archiving(log: &Log, is_live: impl Fn(&str) -> bool) -> Vec<SignedTransaction> {
    let (registry, mut said) = (&log.tip.registry, Vec::new());
    for (number, vault) in log.tip.table.shards().all().filter_map(|at| Some((at, registry.vault(at)?))) {
        let snapshots = List::first_of(vault.snapshots().map(|(since, _)| since));
        let lacking = vault.assignments.iter().filter(|assignment| {
            let held = usize::from(assignment.has_snapshot) + usize::from(assignment.has_renewal);
            let lacks_epochs = assignment.epochs.lacking(0..vault.epochs()).next().is_some();
            assignment.is_filling() && (held < snapshots.len() || lacks_epochs)
        });
        let held = lacking.map(|assignment| {
            let epochs = EpochSet::of(0..vault.epochs());
            (
                assignment.peer,
                Report::Held { assignment: assignment.since, epochs, snapshots: snapshots.clone() },
            )
        });
        let asked = vault.renewal.filter(|asked| asked.digest.is_none());
        for (id, report) in held.chain(asked.map(|it| (it.keeper, Report::Snapshot(it.since, Hash::ZERO)))) {
            let peer = registry.peer(id).filter(|peer| is_live(&peer.name));
            said.extend(peer.map(|peer| log.act(&peer.name, Action::Archive(number, report))));
        }
    }
    said
}

/// A log in which every shard has just got a snapshot. It is founded with rows, so that those are asked for early.
pub fn with_snapshots(brokers: &[(u32, u32)], settings: Settings) -> Log {
    let founding = found(brokers, settings).founding().clone();
    let imported = List::first_of(settings.shards.all().map(|shard| Hash::of("rows", &shard)));
    let mut log = Log::new(Genesis::new(Founding { imported, ..founding }).unwrap().into());
    while usize::from(log.tip.registry.archive().snapshots) < settings.shards.count() {
        let (mut said, epoch) = (archiving(&log, |_| true), log.opening().0.epoch());
        let peers = log.tip.registry.peers().filter(|_| log.tip.id.height.0 % settings.epoch_blocks == 1);
        said.extend(peers.map(|(_, peer)| log.act(&peer.name, Action::Present(epoch))));
        log.add(&said);
    }
    log
}
