//! Filters that know a page, in a chain that also has the filters of protocol version 3.

use harborline_proofs::claims::{Kind, Name, Resource};
use harborline_proofs::codec::{List, decode, encode, encoded_len};
use harborline_proofs::read::{HolderProof, KeyRange, ReadProof, Scan, ScanProof};
use harborline_proofs::run::Run;
use harborline_proofs::transaction::Offer;
use harborline_proofs::{BrokerId, Folder, Key, Protocol};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::{World, key};

fn folder() -> Folder {
    Resource { name: Name::new(Kind::Facility, "f").unwrap(), owner: BrokerId(1) }.folder()
}

fn write(name: &str) -> (Key, Option<String>) {
    (key(&format!("{}{name}", folder())), Some("x".into()))
}

fn prove(world: &World, range: KeyRange) -> (ScanProof, Scan) {
    let scan = Scan::new(vec![(range, None)]).unwrap();
    (ScanProof::prove(world.view(), &scan).unwrap(), scan)
}

proptest! {
    /// The model has no filters. Names of pages, of the head and of neither come close together.
    #[test]
    fn every_range_and_key_has_all_of_its_rows_across_the_switch(
        blocks in vec((vec("[1ABClp][12]{0,3}", 0..4), prop::bool::weighted(0.1)), 1..12),
        switch in 0..12usize,
        edges in vec(("[1ABClp]?[12]{0,2}", "[12]{0,2}", "[12~]{0,2}", "[1ABClp~]?[12]{0,3}"), 16),
    ) {
        let mut world = World::new();
        for (nth, (names, fold)) in blocks.iter().enumerate() {
            world.protocol = if nth < switch { Protocol::V3 } else { Protocol::V4 };
            world.block(names.iter().map(|name| write(name)), *fold);
        }
        for (start, from, to, far) in &edges {
            for to in [format!("{start}{to}"), far.clone()] {
                let range = KeyRange::between(folder(), &format!("{start}{from}"), &to);
                let all = world.model.keys().filter(|key| range.holds(key)).filter_map(|key| world.newest(key));
                let (all, (proof, scan)) = (Vec::from_iter(all.cloned()), prove(&world, range));
                prop_assert_eq!(&scan.check_all(world.root(), &[proof]).unwrap()[0].rows, &all);
            }
        }
        for key in world.model.keys().map(std::slice::from_ref) {
            let rows = ReadProof::prove(world.view(), key).unwrap().check(world.root(), key).unwrap();
            prop_assert_eq!(rows[0].row(), world.newest(&key[0]));
        }
    }
}

/// Forty runs, each with claims on eight days.
fn busy(protocol: Protocol) -> World {
    let mut world = World { protocol, ..World::new() };
    for block in 0..40 {
        world.block((0..8).map(|day| write(&format!("E515{day}B1.h.{block}"))), false);
    }
    world
}

#[test]
fn claims_on_other_days_open_no_run() {
    let bytes = |protocol, start| encoded_len(&prove(&busy(protocol), KeyRange::prefix(folder(), start)).0);
    for start in ["E5158", "lanes", "plan"] {
        let [old, new] = [Protocol::V3, Protocol::V4].map(|protocol| bytes(protocol, start));
        assert!(new < 40 * 75 && old > 40 * 120, "{start}: {old} and {new} bytes");
    }
}

#[test]
fn a_run_keeps_its_kind_of_filter_and_the_kinds_have_different_roots() {
    let [old, new] = [Protocol::V3, Protocol::V4].map(|protocol| busy(protocol).runs.remove(0).1);
    assert_ne!(old, new);
    for run in [old, new] {
        assert_eq!(decode::<Run>(&encode(&run.shrunk())).unwrap(), run);
    }
}

/// Release 0.2.0 could not decode the block.
#[test]
fn a_transaction_that_shows_a_paged_filter_needs_version_4() {
    let (log, keys) = (fixtures::Log::default(), [key("held/a")]);
    for (protocol, needed) in [(Protocol::V3, Protocol::V1), (Protocol::V4, Protocol::V4)] {
        let proof = HolderProof::Whole(ReadProof::prove(busy(protocol).view(), &keys).unwrap());
        let holders = List::first_of([(List::first_of(keys.clone()), proof)]);
        let offer = Offer { holders, ..log.draft(0, "held/a=1").offer };
        assert_eq!(offer.sign(log.genesis.id(), &fixtures::secret("b0.0")).unwrap().protocol(), needed);
    }
}
