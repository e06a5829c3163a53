//! The ledger's state is kept with the blocks, and is as durable as they are.

use std::sync::Arc;

use fixtures::Log;
use harborline_store::{Files, Simulated, Store};
use proofs::{Height, Protocol};
use protocol::runtime::Disk;
use protocol::storage::Record;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

fn open(disk: &Simulated, log: &Log) -> Store {
    Store::open(Arc::new(disk.clone()), log.genesis.id()).unwrap().0
}

fn ready(disk: &Simulated, log: &Log) -> Store {
    let mut store = open(disk, log);
    store.apply(Disk::Ready(Protocol::V4)).unwrap();
    store
}

fn swap_wal(store: &mut Store, log: &Log) {
    store.apply(Disk::Replace(vec![Record::Snapshot(log.tip.snapshot().into())])).unwrap();
}

fn heights(store: &Store) -> Vec<Height> {
    store.block_store().spare_snapshots().iter().map(|snapshot| snapshot.height()).collect()
}

#[test]
fn a_state_outlives_a_power_cut_and_the_loss_of_every_file_but_the_blocks() {
    let log = Log::busy(3);
    for seed in 0..20 {
        let disk = Simulated::default();
        swap_wal(&mut ready(&disk, &log), &log);
        disk.lose_power(&mut ChaCha8Rng::seed_from_u64(seed));
        let others = disk.names().unwrap().into_iter().filter(|name| !name.starts_with("blocks-"));
        others.for_each(|name| disk.remove(&name).unwrap());
        assert_eq!(heights(&open(&disk, &log)), [Height(3)]);
    }
}

#[test]
fn a_file_takes_one_state_however_often_its_peer_restarts_and_another_if_that_is_damaged() {
    let (log, disk) = (Log::busy(3), Simulated::default());
    let mut store = ready(&disk, &log);
    swap_wal(&mut store, &log);
    let len = disk.len("blocks-0").unwrap();
    let mut store = open(&disk, &log);
    let has_lost = |store: &Store| {
        (0..3).for_each(|_| store.block_store().take_stock());
        store.block_store().take_loss().is_some()
    };
    (0..2).for_each(|_| swap_wal(&mut store, &log));
    assert!(disk.len("blocks-0").unwrap() == len && !has_lost(&store));

    disk.write("blocks-0", 50, &[!disk.read("blocks-0", 50, 1).unwrap()[0]]).unwrap();
    assert!(heights(&store).is_empty() && has_lost(&store));
    swap_wal(&mut store, &log);
    assert_eq!(heights(&store), [Height(3)]);
}

#[test]
fn the_spares_of_release_0_2_0_are_kept_until_the_peer_is_ready_and_the_blocks_have_a_state() {
    let (log, disk) = (Log::busy(3), Simulated::default());
    let has = |name| disk.len(name).unwrap() > 0;
    let label = || disk.read("journal", "harborline journal".len() as u64, 1).unwrap()[0];
    let mut store = open(&disk, &log);
    store.apply(Disk::Ready(Protocol::V3)).unwrap();
    swap_wal(&mut store, &log);
    assert!(has("ledger-0") && !has("blocks-0") && label() <= 5);

    store.apply(Disk::Ready(Protocol::V4)).unwrap();
    assert_eq!((label(), heights(&store)), (6, vec![Height(3)]));
    swap_wal(&mut store, &log);
    assert!(!has("ledger-0") && has("blocks-0"));
    assert_eq!(heights(&store), [Height(3)]);
}
