//! Scans of the rows that seats write: by a name's deed, and past runs whose filters deny the folder.

use harborline_proofs::claims::{Kind, Name, Resource};
use harborline_proofs::codec::encode;
use harborline_proofs::read::{HolderProof, KeyRange, ReadProof, Scan, ScanProof};
use harborline_proofs::row::Row;
use harborline_proofs::run::Run;
use harborline_proofs::table::Table;
use harborline_proofs::{BadProof, BrokerId, Folder, Height, Key, Protocol, Shards};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::lies::no_byte_changes_what_it_proves;
use crate::{World, key};

fn resource(label: &str, owner: u32) -> Resource {
    Resource { name: Name::new(Kind::Facility, label).unwrap(), owner: BrokerId(owner) }
}

fn deed(owner: u32) -> (Key, Option<String>) {
    (resource("f", 0).name.deed_key(), String::from_utf8(encode(&BrokerId(owner))).ok())
}

fn write(label: &str, owner: u32, name: &str) -> (Key, Option<String>) {
    (key(&format!("{}{name}", resource(label, owner).folder())), Some("x".into()))
}

fn asked(owner: u32, prefix: &str) -> Scan {
    Scan::new(vec![(KeyRange::prefix(resource("f", owner).folder(), prefix), None)]).unwrap()
}

fn by_deed(world: &World, prefix: &str) -> Scan {
    asked(0, prefix).following_deed_in(world.view()).unwrap().unwrap()
}

fn check(world: &World, proof: &ScanProof) -> Result<Vec<Row>, BadProof> {
    let scan = asked(0, "").following_deed_of(proof).unwrap();
    let ranges = scan.check_all(world.root(), std::slice::from_ref(proof))?;
    Ok(ranges.into_iter().flat_map(|range| range.rows).collect())
}

proptest! {
    #[test]
    fn a_scan_by_deed_has_the_deed_and_every_row_of_its_owner_and_no_other(
        blocks in vec((vec(("[fg]", 0..3u32, "[ab]{1,3}"), 0..6), any::<bool>()), 0..14),
        (owner, deeded_in) in (0..3u32, 0..16usize),
    ) {
        let mut world = World::new();
        for (nth, (writes, fold)) in blocks.into_iter().enumerate() {
            let writes = writes.iter().map(|(label, owner, name)| write(label, *owner, name));
            world.block(writes.chain((nth == deeded_in).then(|| deed(owner))), fold);
        }
        let folder = resource("f", owner).folder();
        let owned = world.model.keys().filter(|key| folder.holds(key)).filter_map(|key| world.newest(key));
        let expected = world.newest(&deed(0).0).map(|deed| Vec::from_iter([deed].into_iter().chain(owned).cloned()));
        let proof = ScanProof::prove(world.view(), &by_deed(&world, "")).unwrap();
        prop_assert_eq!(check(&world, &proof).unwrap(), expected.unwrap_or_default());

        for key in world.model.keys().map(std::slice::from_ref) {
            let read = ReadProof::prove(world.view(), key).unwrap().check(world.root(), key).unwrap();
            prop_assert_eq!(read[0].row(), world.newest(&key[0]));
        }
    }
}

/// Brokers 1 and 2 each have rows under the name, both folded and not.
fn rivals(owner: Option<u32>) -> World {
    let mut world = World::new();
    for (nth, name) in ["a", "b", "c", "d", "e"].into_iter().enumerate() {
        let deed = owner.filter(|_| nth == 0).map(deed);
        world.block([write("f", 1, name), write("f", 2, name)].into_iter().chain(deed), true);
    }
    world
}

#[test]
fn a_keeper_can_neither_name_another_owner_nor_hide_the_deed_or_a_run() {
    let world = rivals(Some(1));
    let lies = [
        by_deed(&rivals(Some(2)), ""),
        by_deed(&rivals(None), ""),
        by_deed(&world, "a"),
        asked(1, ""),
        Scan::new(vec![(KeyRange::only(&resource("g", 0).name.deed_key()), None)]).unwrap(),
    ];
    for lie in lies {
        assert!(check(&world, &ScanProof::prove(world.view(), &lie).unwrap()).is_err(), "{lie:?}");
    }

    // A true proof about a folder that no run has opens none.
    let since_the_fold = |owner| {
        let range = asked(owner, "").ranges()[0].0.clone();
        Scan::new(vec![(range, Some(world.entry.entry.folded.height))]).unwrap()
    };
    let unopened = ScanProof::prove(world.view(), &since_the_fold(0)).unwrap();
    assert_eq!(
        [0, 1].map(|owner| unopened.check(world.root(), &since_the_fold(owner)).is_ok()),
        [true, false]
    );

    let honest = ScanProof::prove(world.view(), &by_deed(&world, "")).unwrap();
    no_byte_changes_what_it_proves(honest, |proof| check(&world, &proof));
}

#[test]
fn a_run_of_other_facilities_claims_adds_under_100_bytes_to_a_scan() {
    // What a keeper sends under each version.
    let bytes = |world: &World| {
        let (scan, mut sent) = (by_deed(world, ""), Vec::new());
        let proof = match world.protocol {
            Protocol::V3 => ScanProof::prove(world.view(), &scan),
            _ => ScanProof::prove_densely(world.view(), &scan, false),
        };
        proof.unwrap().send(&mut sent).map(|()| sent.len()).unwrap()
    };
    for protocol in [Protocol::V3, Protocol::V4] {
        let mut world = World { protocol, ..rivals(Some(1)) };
        let before = bytes(&world);
        for block in 0..40 {
            world.block((0..24).map(|nth| write(&format!("g{block}-{nth}"), 1, "a")), false);
        }
        assert!(bytes(&world) - before < 40 * 100, "{} bytes", bytes(&world) - before);
    }
}

#[test]
fn a_names_folders_share_a_shard_with_the_deed_first_and_version_1_hashes_them_as_any_other() {
    let shards = Shards::new(Shards::COUNT_MAX).unwrap();
    let mut rows = Vec::new();
    for nth in 0..200 {
        let name = Name::new([Kind::Facility, Kind::Trailer][nth as usize % 2], &format!("f{nth}")).unwrap();
        let resource = Resource { name, owner: BrokerId(nth) };
        let keys = [resource.name.deed_key(), resource.plan_key(None)];
        let [deed, plan] = keys.each_ref().map(Key::folder_hash);
        assert!(shards.of(&deed) == shards.of(&plan) && deed < plan);
        let folder = keys[1].split().0.as_bytes();
        assert_eq!(Folder::hash_under(Protocol::V1, folder).0, *blake3::hash(folder).as_bytes());
        let (writer, position) = Default::default();
        rows.extend(keys.map(|key| Row { key, value: None, writer, position }));
    }
    let runs = Run::all(Protocol::NEWEST, shards, Height(1), &Vec::from_iter(rows.iter().map(Row::lend)));
    assert!(runs.len() > 180, "names are spread over the shards");
    assert!(runs.iter().all(|run| run.rows().all(|row| shards.of(&row.key.folder_hash()) == run.shard())));
    assert!(runs.iter().all(|run| *run == Run::new(run.shard(), run.height(), run.rows().collect())));
}

/// Version 1 let a transaction carry a proof about any key, and an audit must reach the verdict that its seats did.
#[test]
fn each_version_looks_for_a_deed_only_in_the_shard_that_it_gives_that_key() {
    let (shards, keys) = (Shards::new(Shards::COUNT_MAX).unwrap(), [deed(0).0]);
    let (table, versions) = (Table::empty(shards), [Protocol::V1, Protocol::V2]);
    for made_under in versions {
        let shard = shards.of(&Folder::hash_under(made_under, keys[0].split().0.as_bytes()));
        let world = World { entry: table.prove(shard).unwrap(), ..World::new() };
        let whole = ReadProof::prove(world.view(), &keys).unwrap();
        for proof in [whole.without_runs([0]).unwrap(), HolderProof::Whole(whole)] {
            let passes = versions.map(|protocol| proof.check_under(protocol, table.root(), &keys).is_ok());
            assert_eq!(passes, versions.map(|protocol| protocol == made_under));
        }
    }
}
