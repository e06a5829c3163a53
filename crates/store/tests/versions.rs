//! The version in a WAL's label, by which an older release knows to leave the folder alone.

use std::sync::Arc;

use fixtures::Log;
use harborline_store::{Files, Simulated, Store};
use proofs::Protocol;
use proofs::pool::Roster;
use protocol::runtime::Disk;
use protocol::storage::{BlockStoreItem, Record};

/// The version of a WAL that takes a step under `before`, and then a roster of the version `after`.
fn version_after(before: Protocol, after: Protocol) -> u8 {
    let (log, disk) = (Log::busy(1), Simulated::default());
    let open = || Store::open(Arc::new(disk.clone()), log.genesis.id()).unwrap();
    let (mut store, mut step) = (open().0, log.block(1).step.clone());
    Arc::make_mut(&mut step).leaf.header.protocol = before;
    let roster = Roster { protocol: after, ..log.pool(1).roster().clone() };
    store.apply(Disk::Append(Record::StateDelta(step))).unwrap();
    store.apply(Disk::Persist(BlockStoreItem::Roster(roster.into()))).unwrap();
    store.commit().unwrap();
    assert!(matches!(open().1[..], [Record::StateDelta(_)]));
    open().0.apply(Disk::Replace(Vec::new())).unwrap();
    disk.read("journal", "harborline journal".len() as u64, 1).unwrap()[0]
}

#[test]
fn a_switch_of_protocol_version_raises_it_for_good() {
    assert_eq!(version_after(Protocol::V1, Protocol::V2), 4);
    assert_eq!(version_after(Protocol::V2, Protocol::V3), 5);
    assert_eq!(version_after(Protocol::V3, Protocol::V4), 6);
}

#[test]
fn a_log_of_version_3_keeps_the_one_that_release_0_2_0_opens() {
    assert_eq!(version_after(Protocol::V3, Protocol::V3), 5);
}
