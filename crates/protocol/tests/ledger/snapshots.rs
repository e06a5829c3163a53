//! Gives a log the snapshots without which no keeper is let go.

use fixtures::{Log, found};
use proofs::codec::List;
use proofs::genesis::Founding;
use proofs::registry::{Action, EpochSet, Report};
use proofs::settings::Settings;
use proofs::transaction::SignedTransaction;
use proofs::{Genesis, Hash, Shards};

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

/// A log that is founded with rows, so that snapshots are asked for early.
fn with_rows(brokers: &[(u32, u32)], settings: Settings) -> Log {
    let founding = found(brokers, settings).founding().clone();
    let imported = List::first_of(settings.shards.all().map(|shard| Hash::of("rows", &shard)));
    Log::new(Genesis::new(Founding { imported, ..founding }).unwrap().into())
}

/// A log in which every shard has just got a snapshot.
pub fn with_snapshots(brokers: &[(u32, u32)], settings: Settings) -> Log {
    let mut log = with_rows(brokers, settings);
    while usize::from(log.tip.registry.archive().snapshots) < settings.shards.count() {
        let (mut said, epoch) = (archiving(&log, |_| true), log.opening().0.epoch());
        let peers = log.tip.registry.peers().filter(|_| log.tip.id.height.0 % settings.epoch_blocks == 1);
        said.extend(peers.map(|(_, peer)| log.act(&peer.name, Action::Present(epoch))));
        log.add(&said);
    }
    log
}

/// How many snapshots are under way after 400 light blocks, if keepers `offer` them at once and archivists are slow.
fn under_way(brokers: usize, offer: bool) -> usize {
    let (shards, keepers_per_shard) = (Shards::new(256).unwrap(), 3);
    let settings =
        Settings { shards, keepers_per_shard, epoch_blocks: 20, presence_epochs: 100, ..Settings::default() };
    let mut log = with_rows(&vec![(1, 1); brokers], settings);
    let asked = |log: &Log| {
        Vec::from_iter(shards.all().filter_map(|at| Some((at, log.tip.registry.vault(at)?.renewal?))))
    };
    for height in 0..400 {
        let (registry, epoch) = (&log.tip.registry, log.opening().0.epoch());
        let peers = registry.peers().filter(|_| height == 1);
        let mut said = Vec::from_iter(peers.map(|(_, peer)| log.act(&peer.name, Action::Present(epoch))));
        for (shard, renewal) in asked(&log).into_iter().filter(|(_, it)| offer && it.digest.is_none()) {
            let offered = Action::Archive(shard, Report::Snapshot(renewal.since, Hash::ZERO));
            said.push(log.act(&registry.peer(renewal.keeper).unwrap().name, offered));
        }
        log.add(&said);
    }
    asked(&log).len()
}

#[test]
fn among_many_archivists_two_snapshots_keep_their_turns_while_they_are_inspected() {
    assert_eq!([under_way(80, true), under_way(80, false), under_way(8, true)], [2, 4, 8]);
}
