//! Whatever was written and folded, an honest keeper's proofs pass and say what the model says.

use harborline_proofs::Folder;
use harborline_proofs::chunk::Chunk;
use harborline_proofs::codec::{decode, encode};
use harborline_proofs::read::{ChangesProof, HistoryProof, KnownRuns, ListProof, ReadProof, Watched};
use harborline_proofs::trie::Sorted;
use proptest::collection::{btree_map, vec};
use proptest::prelude::*;

use super::*;

/// Few enough that keys are overwritten, and many enough that pages split, with names that extend one another.
fn any_key() -> impl Strategy<Value = Key> {
    prop_oneof!["[a-c]/[abé]{1,3}", "[d-z]/[0-3]/x"].prop_map(|text| key(&text))
}

/// One world after each of its blocks.
fn any_worlds() -> impl Strategy<Value = Vec<World>> {
    let write = (any_key(), proptest::option::weighted(0.8, "[a-z]{0,4}"));
    let writes = prop_oneof![1 => Just(Vec::new()), 4 => vec(write, 1..40)];
    vec((writes, any::<bool>()), 0..20).prop_map(|blocks| {
        let mut worlds = vec![World::new()];
        for (writes, fold) in blocks {
            let mut world = worlds[worlds.len() - 1].clone();
            world.block(writes, fold);
            worlds.push(world);
        }
        worlds
    })
}

fn any_world() -> impl Strategy<Value = World> {
    any_worlds().prop_map(|mut worlds| worlds.pop().unwrap())
}

impl std::fmt::Debug for World {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        (&self.entry.entry, &self.model).fmt(f)
    }
}

proptest! {
    #[test]
    fn a_trie_proves_what_a_map_holds(map in btree_map(any::<[u8; 1]>(), any::<u8>(), 0..99), asked: Vec<[u8; 1]>) {
        let trie = Sorted::new(map.iter().map(|(path, leaf)| (path, *leaf)));
        let checked = trie.prove(&asked).check().unwrap();
        prop_assert_eq!(checked.root(), trie.root());
        for path in (0..=255).map(|byte| [byte]) {
            match checked.get(&path) {
                Ok(leaf) => prop_assert_eq!(leaf.as_ref(), map.get(&path)),
                Err(_) => prop_assert!(!asked.contains(&path)),
            }
        }
    }

    #[test]
    fn a_read_gives_each_key_its_newest_write(world in any_world(), keys in vec(any_key(), 1..30)) {
        let proof: ReadProof = decode(&encode(&ReadProof::prove(world.view(), &keys).unwrap())).unwrap();
        let rows = proof.check(world.root(), &keys).unwrap();
        prop_assert_eq!(rows.len(), keys.len());
        for (row, key) in rows.iter().zip(&keys) {
            prop_assert_eq!((row.key(), row.row(), row.height()), (key, world.newest(key), world.table.height()));
        }
    }

    #[test]
    fn a_reader_that_keeps_runs_reads_the_same_at_any_heights_in_any_order(
        worlds in any_worlds(),
        reads in vec((any::<prop::sample::Index>(), vec(any_key(), 1..4)), 1..12),
    ) {
        let mut known = KnownRuns::default();
        for (height, keys) in reads {
            let world = height.get(&worlds);
            let proof = ReadProof::prove_knowing(world.view(), &keys, known.stretch()).unwrap();
            let rows = proof.check_knowing(world.root(), &keys, &mut known).unwrap();
            prop_assert!(rows.iter().map(|row| row.row()).eq(keys.iter().map(|key| world.newest(key))));
        }
    }

    #[test]
    fn pages_add_up_to_the_folder(world in any_world(), folder in any_key(), limit in 1..20usize) {
        let (folder, mut after, mut listed): (Folder, _, _) = (folder.folder(), None, Vec::new());
        loop {
            let proof = ListProof::prove(world.view(), &folder, after.as_ref(), limit).unwrap();
            let page = proof.check(world.root(), &folder, after.as_ref()).unwrap();
            prop_assert!(page.rows().len() <= limit);
            listed.extend_from_slice(page.rows());
            after = page.next().cloned();
            if after.is_none() {
                break;
            }
        }
        let newest = world.model.keys().filter(|key| folder.holds(key)).filter_map(|key| world.newest(key));
        prop_assert_eq!(listed, newest.filter(|row| row.value.is_some()).cloned().collect::<Vec<_>>());
    }

    #[test]
    fn a_watch_sees_every_change(world in any_world(), key in any_key(), whole_folder: bool, back in 0..20u64) {
        let from = world.table.height().minus(back);
        let watched = if whole_folder { Watched::Folder(key.folder()) } else { Watched::Key(key.clone()) };
        let proof = ChangesProof::prove(world.view(), &watched, from).unwrap();
        let changes = proof.check(world.root(), &watched, from).unwrap();
        let is_watched = |row: &&Row| row.key == key || whole_folder && key.folder().holds(&row.key);
        let mut expected: Vec<_> = world.model.values().flatten().filter(is_watched).cloned().collect();
        expected.retain(|row| row.position.height > from);
        expected.sort_by_key(|row| row.position);
        prop_assert_eq!((changes.rows(), changes.to()), (&expected[..], world.table.height()));
    }

    #[test]
    fn a_history_has_every_height(world in any_world(), key in any_key()) {
        let history = HistoryProof::prove(world.view(), &key).unwrap().check(world.root(), &key).unwrap();
        let heights: Vec<_> = world.model.get(&key).into_iter().flatten().map(|row| row.position.height).collect();
        prop_assert_eq!((history.heights(), history.is_whole()), (&heights[..], true));
    }

    #[test]
    fn chunks_add_up_to_the_tree(world in any_world(), bytes in 0..2000usize) {
        let (mut after, mut copy) = (None, BTreeMap::new());
        loop {
            let chunk = Chunk::prove(&world.tree, &world.rows, after.as_ref(), bytes).unwrap();
            let chunk = chunk.check(world.tree.root(), after.as_ref()).unwrap();
            copy.extend(chunk.rows.into_iter().map(|kept| (kept.path.clone(), kept)));
            after = chunk.next;
            if after.is_none() {
                break;
            }
        }
        prop_assert_eq!(Tree::over(&copy).unwrap().root(), world.tree.root());
        prop_assert_eq!(copy, world.rows);
    }

    #[test]
    fn runs_made_together_are_those_made_alone(world in any_world()) {
        let (shards, height) = (harborline_proofs::Shards::new(4).unwrap(), Height(7));
        let rows: Vec<_> = world.runs.iter().flat_map(|(_, run)| run.rows()).collect();
        let alone = shards.all().map(|shard| {
            let own = rows.iter().filter(|row| shards.of(&row.key.folder_hash()) == shard);
            Run::new(shard, height, own.cloned().collect())
        });
        let alone: Vec<_> = alone.filter(|run| run.count() > 0).collect();
        let together = Run::all(Protocol::NEWEST, shards, height, &Vec::from_iter(rows.iter().map(|row| row.lend())));
        prop_assert_eq!((encode(&together), together), (encode(&alone), alone));
    }

    #[test]
    fn tables_and_runs_survive_the_wire(world in any_world()) {
        prop_assert_eq!(decode::<Table>(&encode(&world.table)).unwrap().root(), world.root());
        for (_, run) in &world.runs {
            prop_assert_eq!(decode::<Run>(&encode(run)).unwrap().summary(), run.summary());
            let keys: Vec<_> = run.rows().map(|row| row.key).collect();
            let shrunk: Vec<_> = world.runs.iter().map(|(link, run)| (*link, run.shrunk())).collect();
            let prove = |runs| ReadProof::prove(View { runs, ..world.view() }, &keys);
            prop_assert_eq!(prove(&shrunk), prove(&world.runs));
            prop_assert!(run.rows().all(|row| row.bytes() == encode(&row).len()));
        }
    }
}
